//! Works out which shards a route takes some rows to.
//!
//! That depends only on the rows and the snapshot. So rows travel in one batch for as long as they go the
//! same way, with nothing written on them, and whoever must cut the batch addresses it again.

use std::collections::BTreeSet;

use hexad_model::{BUCKETS, Commit, HubState, Hubs, Id};

use super::Context;
use crate::physical::{Route, ShardIndex};
use crate::rows::{Batch, hash_rows};

#[derive(Default)]
pub(crate) struct Addressed {
    shards: usize,
    /// Each of these goes to its own receiver.
    rows: Batch,
    receivers: Vec<ShardIndex>,
    /// All of these go to each of `copy_to`.
    copied: Batch,
    pub copy_to: Vec<ShardIndex>,
    pub hub_rows: u64,
}

/// Tells whether an id is a hub `at` a commit. For more `ids` than hubs, it first rules out the buckets that have no hub.
fn hub_test(hubs: &Hubs, at: Commit, ids: usize) -> impl Fn(&Id) -> bool {
    let is_sifted = ids > hubs.iter().len();
    let mut buckets = [if is_sifted { 0 } else { u64::MAX }; BUCKETS / 64];
    for (hub, _) in hubs.iter().take_while(|_| is_sifted) {
        buckets[usize::from(hub.bucket()) / 64] |= 1 << (hub.bucket() % 64);
    }
    move |id| {
        buckets[usize::from(id.bucket()) / 64] >> (id.bucket() % 64) & 1 == 1
            && hubs.state(*id, at) != HubState::Plain
    }
}

impl Addressed {
    pub fn new(context: &Context, hubs: &Hubs, route: &Route, rows: Batch) -> Self {
        let shards = context.shards();
        let none = Self { shards, ..Self::default() };
        let hub_test = |rows: &Batch| hub_test(hubs, context.header.commit, rows.len);
        let homes = |rows: &Batch, var| rows.column(var).iter().map(|id| context.router.home(*id)).collect();
        match route {
            _ if rows.is_empty() => none,
            Route::Stay => Self { copied: rows, copy_to: vec![context.shard], ..none },
            Route::To(receivers) => Self { copied: rows, copy_to: receivers.clone(), ..none },
            Route::Home { var, count_hubs } => {
                let hub_rows = count_hubs
                    .then(|| hub_test(&rows))
                    .map(|is_hub| rows.column(*var).iter().filter(|id| is_hub(id)).count());
                Self { hub_rows: hub_rows.unwrap_or(0) as u64, receivers: homes(&rows, *var), rows, ..none }
            }
            Route::Object(var) => {
                let to_hub: Vec<bool> = rows.column(*var).iter().map(hub_test(&rows)).collect();
                if !to_hub.contains(&true) {
                    return Self { receivers: homes(&rows, *var), rows, ..none };
                }
                let (copied, rows) =
                    (rows.clone().filter(|row| to_hub[row]), rows.filter(|row| !to_hub[row]));
                let (copy_to, hub_rows) = ((0..shards as ShardIndex).collect(), copied.len as u64);
                Self { shards, receivers: homes(&rows, *var), rows, copied, copy_to, hub_rows }
            }
            Route::Hash { vars, shards } => {
                let receivers = hash_rows(&rows, vars, 0)
                    .into_iter()
                    .map(|hash| shards[(hash % shards.len() as u64) as usize]);
                Self { receivers: receivers.collect(), rows, ..none }
            }
        }
    }

    /// About how much each shard gets, and nothing only if it gets no row.
    pub fn bytes_by_shard(&self) -> Vec<usize> {
        let (mut bytes, row_bytes) =
            (vec![0; self.shards], self.rows.size_bytes().div_ceil(self.rows.len.max(1)));
        self.receivers.iter().for_each(|&shard| bytes[usize::from(shard)] += row_bytes);
        self.copy_to.iter().for_each(|&shard| bytes[usize::from(shard)] += self.copied.size_bytes());
        bytes
    }

    /// About how much all shards get together.
    pub fn delivered_bytes(&self) -> usize {
        self.rows.size_bytes() + self.copy_to.len() * self.copied.size_bytes()
    }

    /// The rows as they were, except in their order.
    pub fn into_rows(mut self) -> Batch {
        if !self.copied.is_empty() {
            self.rows.append(self.copied);
        }
        self.rows
    }

    /// One batch for each shard that is `via` some receiver. Copies are made only as they are asked for.
    pub fn cut<V: Fn(ShardIndex) -> ShardIndex>(
        mut self,
        via: V,
    ) -> impl Iterator<Item = (ShardIndex, Batch)> + use<V> {
        self.receivers.iter_mut().for_each(|shard| *shard = via(*shard));
        let pieces =
            if self.rows.is_empty() { Vec::new() } else { self.rows.split(self.shards, &self.receivers) };
        let mut pieces = pieces.into_iter().map(|(shard, rows)| (shard as ShardIndex, rows));
        let (mut copy_to, mut copied) = (BTreeSet::from_iter(self.copy_to.into_iter().map(via)), self.copied);
        std::iter::from_fn(move || {
            let (shard, mut rows) = pieces.next().or_else(|| Some((*copy_to.first()?, Batch::default())))?;
            if copy_to.remove(&shard) {
                rows.append(if copy_to.is_empty() { std::mem::take(&mut copied) } else { copied.clone() });
            }
            Some((shard, rows))
        })
    }
}

#[test]
fn the_same_ids_are_hubs_however_many_are_tested() {
    let ids =
        Vec::from_iter((0..3 * BUCKETS as u64).map(|payload| Id::from_parts(payload % 15 + 1, payload)));
    let mut hubs = Hubs::default();
    for (spreading_from, id) in (0..).zip(ids.iter().step_by(97)) {
        hubs.insert(*id, hexad_model::Hub { spreading_from, spread_from: None });
    }
    let expected = Vec::from_iter(ids.iter().copied().step_by(97).take(101));
    for count in [1, ids.len()] {
        assert_eq!(Vec::from_iter(ids.iter().copied().filter(hub_test(&hubs, 100, count))), expected);
    }
}
