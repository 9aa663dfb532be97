//! Finding the terms that no quad uses, a page at a time. Any replica can give the next page.
//!
//! A shard proposes those of its own terms that are neither a subject nor an object in it. That is only a guess, since
//! predicates, graphs and hubs are used anywhere. What decides is a scan of every shard's SPO, which has each quad once and
//! never passes one on. It counts every version that is stored, visible or not, so it needs to know nothing of snapshots.

use hexad_model::{Commit, Id, Order, Result};
use rustc_hash::FxHashMap;

use crate::codec::TermBlock;
use crate::compaction::{Input, Merger, Sorted};
use crate::entry::Key;
use crate::file::{Stream, id_of_term_key};
use crate::run::{DictionaryRun, Run};
use crate::{IdPage, IdSet, Matches, Snapshot};

impl Snapshot {
    /// See [`ShardStore::swept_through`](crate::ShardStore::swept_through).
    pub fn swept_through(&self) -> Commit {
        self.0.layers.purged.swept_through
    }

    /// The last commit that has removed terms from the dictionary, or zero.
    pub fn erased_at(&self) -> Commit {
        self.0.layers.purged.erased_at
    }

    /// Of the next `terms_max` terms on the disk that the shard had by the commit `through`, those that are no subject and no
    /// object here.
    pub fn lone_terms(&self, through: Commit, start: [u64; 3], terms_max: usize) -> Result<IdPage> {
        let mut keys = Vec::new();
        for run in &self.0.runs().dictionaries {
            keys.extend(first_keys(run, through, start[0], terms_max + 1)?);
            keys.sort_unstable();
            keys.dedup();
            keys.truncate(terms_max + 1);
        }
        let next = keys.get(terms_max).map(|&key| [key, 0, 0]);
        let mut ids = Vec::from_iter(keys.into_iter().take(terms_max).map(id_of_term_key));
        ids.sort_unstable();
        for order in [Order::Spo, Order::Osp] {
            let mut scan = self.scan(order, 1, Vec::from_iter(ids.iter().map(|&id| [id, Id(0), Id(0)])));
            let (mut matches, mut is_used) = (Matches::default(), vec![false; ids.len()]);
            while scan.next(&mut matches, 4096)? {
                matches.key.iter().for_each(|&key| is_used[key as usize] = true);
            }
            ids = ids.into_iter().zip(is_used).filter(|(_, is_used)| !is_used).map(|(id, _)| id).collect();
        }
        Ok(IdPage { ids: IdSet::from_iter(ids), next })
    }

    /// Those of `ids` that the next `entries_max` or so stored inserts have in any column. It may pass over the inserts up
    /// to the commit `after`.
    pub fn used_among(
        &self,
        ids: &IdSet,
        after: Commit,
        start: [u64; 3],
        entries_max: usize,
    ) -> Result<IdPage> {
        let mut inputs: Vec<Box<dyn Sorted>> = Vec::new();
        for run in self.0.runs().index(Order::Spo).iter().filter(|run| run.summary.last_commit >= after) {
            if let Some(Run::Index(rest)) = Run::Index(run.clone()).above(start) {
                inputs.push(Box::new(Input::new(&rest)));
            }
        }
        for memtable in self.0.memtables() {
            let entries = memtable.index(Order::Spo);
            inputs.push(Box::new(&entries[entries.partition_point(|entry| entry.key() < start)..]));
        }
        let mut unseen = FxHashMap::from_iter(ids.words.iter().map(|(&word, &bits)| (word, bits)));
        let mut used = IdSet::default();
        let (mut merged, mut count, mut previous) = (Vec::new(), 0, None::<Key>);
        let mut inputs = Merger::new(inputs);
        while inputs.next(&mut merged)? {
            for entry in &merged {
                if previous.replace(entry.key()) != Some(entry.key()) && count > entries_max {
                    return Ok(IdPage { ids: used, next: previous });
                }
                for id in entry.columns.into_iter().map(Id).filter(|_| entry.is_insert()) {
                    let (word, bit) = IdSet::place_of(id);
                    if let Some(bits) = unseen.get_mut(&word).filter(|bits| **bits & bit != 0) {
                        *bits ^= bit;
                        used.insert(id);
                    }
                }
                count += 1;
            }
        }
        Ok(IdPage { ids: used, next: None })
    }
}

/// At least the first `count` keys from `start` on of the terms up to the commit `through`, if `run` has so many.
fn first_keys(run: &DictionaryRun, through: Commit, start: u64, count: usize) -> Result<Vec<u64>> {
    let mut keys = Vec::new();
    for piece in &run.pieces {
        let mut blocks = Stream::<TermBlock>::within(start..=u64::MAX);
        while keys.len() < count
            && blocks.advance(&piece.terms)?
            && let Some((block, _)) = blocks.block(&piece.terms)?
        {
            let arrivals = (0..block.len()).map(|index| piece.arrival(block, index));
            keys.extend(arrivals.filter(|it| it.key >= start && it.commit <= through).map(|it| it.key));
        }
    }
    Ok(keys)
}
