//! Whether a removal would find anything, now or in a snapshot that is still kept.

use hexad_model::{Id, Order, Quad, Result};
use serde::{Deserialize, Serialize};

use crate::entry::Entry;
use crate::{Matches, Snapshot};

const ORDER: Order = Order::Spo;
const SCAN_ROWS: usize = 4096;

/// Which of a shard's snapshots have a quad.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Presence {
    Now,
    /// Some earlier one may.
    Earlier,
    /// None that is kept, so no revert can bring it back.
    Never,
}

impl Snapshot {
    /// The `quads` must have their subjects here, and this snapshot must be the latest. This blocks.
    pub fn presence_of(&self, quads: &[Quad]) -> Result<Vec<Presence>> {
        let mut sorted = Vec::from_iter(quads.iter().map(|&quad| ORDER.key(quad).map(|id| id.0)));
        sorted.sort_unstable();
        sorted.dedup();
        let are_visible = self.holds(&sorted)?;
        let presence = |&quad: &Quad| {
            let columns = ORDER.key(quad).map(|id| id.0);
            if sorted.binary_search(&columns).is_ok_and(|at| are_visible[at]) {
                return Ok(Presence::Now);
            }
            Ok(if self.has_insert_of(columns)? { Presence::Earlier } else { Presence::Never })
        };
        quads.iter().map(presence).collect()
    }

    /// Whether `graph` has a quad with its subject here. This blocks.
    pub fn has_quad_in(&self, graph: Id) -> Result<bool> {
        let (mut scan, mut matches) =
            (self.for_graph(graph).scan(ORDER, 0, vec![[Id(0); 3]]), Matches::default());
        while scan.next(&mut matches, SCAN_ROWS)? {
            if matches.columns[3].contains(&graph) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// For each of some quads, which are sorted and distinct in SPO, whether this snapshot has it.
    pub(crate) fn holds(&self, quads: &[[u64; 4]]) -> Result<Vec<bool>> {
        let mut keys = Vec::from_iter(quads.iter().map(|&[a, b, c, _]| [a, b, c].map(Id)));
        keys.dedup();
        let (keys, mut is_held) = (std::sync::Arc::new(keys), vec![false; quads.len()]);
        let (mut scan, mut matches) = (self.scan(ORDER, 3, keys.clone()), Matches::default());
        while !keys.is_empty() && scan.next(&mut matches, SCAN_ROWS)? {
            for (&key, graph) in matches.key.iter().zip(&matches.columns[3]) {
                let [a, b, c] = keys[key as usize];
                if let Ok(index) = quads.binary_search(&[a.0, b.0, c.0, graph.0]) {
                    is_held[index] = true;
                }
            }
        }
        Ok(is_held)
    }

    /// Whether any layer has an insert of this quad, whatever hides it.
    fn has_insert_of(&self, columns: [u64; 4]) -> Result<bool> {
        let [a, b, c, _] = columns;
        let has_it = |entries: &[Entry]| {
            let from = &entries[entries.partition_point(|entry| entry.columns < columns)..];
            from.iter().take_while(|entry| entry.columns == columns).any(Entry::is_insert)
        };
        let mut is_found = self.0.memtables().any(|memtable| has_it(memtable.index(ORDER)));
        let (keys, mut buffer, mut entries) = ([a, b, c]..[a, b, c + 1], Default::default(), Vec::new());
        for run in self.0.runs().index(ORDER).iter().filter(|run| run.floor <= Some(keys.start)) {
            let pieces = run.piece_at(&keys.start)..run.pieces.len().min(run.piece_at(&keys.end) + 1);
            for piece in &run.pieces[pieces] {
                piece.table.for_each_block(&keys, |block, within| {
                    block.read_some(within, piece.adopted_stamp(), &mut buffer, &mut entries);
                    is_found |= has_it(&entries);
                })?;
            }
        }
        Ok(is_found)
    }
}
