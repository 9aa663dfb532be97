//! Finding a named graph among the others, through the [tables of its subjects](crate::file::Extras).

use std::ops::Range;

use hexad_model::{Id, Order, Result};

use crate::Snapshot;
use crate::entry::{Entry, Key};

impl Snapshot {
    /// Pairs of one of the sorted named `graphs` and a subject here that may have a quad in it, sorted. They include all that do.
    ///
    /// `accepts` is told how many there are at most, as that number grows, and before they take memory. Each seek that finds
    /// none counts as one. `None` if it says no, or if a file of an older format may have some.
    pub fn subjects_in(
        &self,
        graphs: &[Id],
        mut accepts: impl FnMut(usize) -> bool,
    ) -> Result<Option<Vec<(Id, Id)>>> {
        assert!(graphs.is_sorted() && graphs.first() != Some(&Id::DEFAULT_GRAPH));
        let view = &*self.0;
        let (mut count, mut pairs) = (0, Vec::new());
        let pieces = view.runs().index(Order::Spo).iter().flat_map(|run| &run.pieces);
        for piece in pieces.filter(|piece| piece.summary.first_commit <= view.at) {
            let listed = piece.summary.graphs.as_deref();
            let may_have = |graph: &&Id| {
                listed.is_none_or(|listed| listed.binary_search_by_key(*graph, |(graph, _)| *graph).is_ok())
                    && piece.summary.last_commit >= view.clears.cleared_at(**graph)
            };
            for &graph in graphs.iter().filter(may_have) {
                let (Some(extras), keys) = (&piece.extras, keys_of(graph)) else { return Ok(None) };
                for (_, table) in extras.graph_tables.iter().filter(|(least, _)| *least <= graph) {
                    if table.index_pages().last() < Some(keys.start) {
                        continue;
                    }
                    let found = (table.rank(&keys.end)?.entries - table.rank(&keys.start)?.entries) as usize;
                    count += found.max(1);
                    if !accepts(count) {
                        return Ok(None);
                    }
                    if found > 0 {
                        table.for_each_block(&keys, |block, entries| {
                            pairs.extend(entries.map(|entry| (graph, Id(block.third(entry)))));
                        })?;
                    }
                }
            }
        }
        let is_wanted = |entry: &&Entry| {
            graphs.binary_search(&entry.graph()).is_ok()
                && entry.is_insert()
                && !view.clears.hide(entry, &mut None)
        };
        for entry in view.memtables().flat_map(|memtable| memtable.index(Order::Spo)).filter(is_wanted) {
            let pair = (entry.graph(), Id(entry.columns[0]));
            if pairs.last() != Some(&pair) {
                count += 1;
                if !accepts(count) {
                    return Ok(None);
                }
                pairs.push(pair);
            }
        }
        pairs.sort_unstable();
        pairs.dedup();
        Ok(Some(pairs))
    }
}

fn keys_of(graph: Id) -> Range<Key> {
    [graph.0, 0, 0]..[graph.0, 1, 0]
}
