//! Making up for the loss of all three orderings of a side.
//!
//! Each quad is on the subject side of one shard and on the object side of one. So what a store has lost is on the other side of
//! all shards together, with its [versions](super::versions). The repaired store ends at a commit that they all have, and replays the rest.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use hexad_model::{BUCKETS, Commit, HubState, Hubs, Order, Quad, Result, ShardId, Side};

use super::versions::NewSide;
use super::{DamagedStore, OrderingCopy};
use crate::manifest::Manifest;
use crate::{Retained, ShardStore, Snapshot};

impl DamagedStore {
    /// The side of which no ordering is sound, if that is all that stands in the way of a repair. This blocks.
    pub fn lost_side(&self, donors: &[Self]) -> Result<Option<Side>> {
        match Side::BOTH.into_iter().find(|&side| self.sound_order_of(side).is_none()) {
            Some(side) => Ok(self.lasting_damage(Some(side), donors)?.is_none().then_some(side)),
            None => Ok(None),
        }
    }

    /// The newest commit at which `donors`, which may be of any shards, hold all that this one has lost of `side`. `fit` gives the last commit, up to the one
    /// that it is given, at which the caller knows where each quad belongs.
    pub fn last_commit_to_rebuild(
        &self,
        side: Side,
        donors: &[Self],
        fit: impl Fn(Commit) -> Commit,
    ) -> Option<Commit> {
        let ends = donors.iter().map(|store| store.reach.min(self.durable()));
        let ends = BTreeSet::from_iter(ends.map(fit));
        let readable = ends.into_iter().rev().filter(|&at| at >= self.horizon().max(1));
        readable.into_iter().find(|&at| self.holders_of_every_quad(side, donors, at).is_some())
    }

    /// The snapshots that the store has once `side` is rebuilt at the commit `at`.
    pub fn retained_with_side(&self, side: Side, donors: &[Self], at: Commit) -> Retained {
        let holders = self.holders_of_every_quad(side, donors, at).expect("the caller has found this commit");
        holders.iter().fold(self.retained(), |all, (it, _)| all.shared_with(&it.retained())).through(at)
    }

    /// As [`Self::repair`], for a store that has [lost](Self::lost_side) `side`. The new one ends at the commit `at`, and has
    /// no snapshot but those `retained`. In one in which one of the `hubs` spreads, its object side is as if that had ended.
    /// `replay` gives the [expected](Self::expect_replay) commits of the donor with that index to a copy of it. This blocks.
    pub fn repair_side(
        &self,
        dir: &str,
        donors: &[Self],
        side: Side,
        (at, retained): (Commit, &Retained),
        hubs: &Hubs,
        replay: impl Fn(usize, &OrderingCopy) -> Result<()>,
    ) -> Result<()> {
        let (disk, shard, scratch) = (&self.env.disk, self.manifest.shard, &format!("{dir}.scratch"));
        let holders = self.holders_of_every_quad(side, donors, at).expect("the caller has found this commit");
        self.repair_without(Some(side), scratch, donors)?;
        ShardStore::open_existing(&self.env, scratch, shard, &self.cache)?.derive(
            dir,
            shard,
            at,
            |_, _| true,
        )?;
        let mut manifest = Manifest::expect_of_shard(Manifest::read(disk, dir)?, dir, shard)?;
        manifest.retained =
            manifest.retained.map(|_| self.retained_with_side(side, donors, at).shared_with(retained));

        disk.remove_dir(scratch)?;
        disk.create_dir(scratch)?;
        let read = |donor: &Self, order: Order| {
            if at <= donor.durable() {
                return donor.snapshot(at);
            }
            let index = donors.iter().position(|it| std::ptr::eq(it, donor)).expect("it is a donor");
            self.caught_up(donor, order, at, format!("{scratch}/{index}-{order:?}"), |copy| {
                replay(index, copy)
            })
        };
        let sources = holders.into_iter().map(|(holder, order)| Ok((read(holder, order)?, order)));
        let belongs = |quad: Quad, at| {
            let is_with_object = side == Side::Object && hubs.state(quad.object, at) == HubState::Plain;
            shard.contains(if is_with_object { quad.object } else { quad.subject }.bucket())
        };
        let (env, cache, piece_bytes) = (&self.env, &self.cache, self.piece_bytes());
        NewSide { env, cache, dir, manifest, side, hubs, piece_bytes }.write(sources, belongs)?;
        disk.remove_dir(scratch)
    }

    /// Stores of the same history whose shards cover each bucket once, each with a sound ordering of the side other than `lost`.
    fn holders_of_every_quad<'a>(
        &self,
        lost: Side,
        stores: &'a [Self],
        at: Commit,
    ) -> Option<Vec<(&'a Self, Order)>> {
        let side = if lost == Side::Subject { Side::Object } else { Side::Subject };
        cover(self.readable_at(side, stores, at))
    }

    /// Those of `stores` that are of the same history and can be read at `at`, each with a sound ordering of `side`.
    fn readable_at<'a>(&self, side: Side, stores: &'a [Self], at: Commit) -> Vec<(&'a Self, Order)> {
        let is_fit = |store: &&Self| {
            let term_in = |it: &Self| it.manifest.lineage.terms.term_at(at.min(store.durable()));
            (store.horizon()..=store.reach).contains(&at) && term_in(store) == term_in(self)
        };
        stores.iter().filter(is_fit).filter_map(|it| Some((it, it.sound_order_of(side)?))).collect()
    }

    /// Only its sound orderings may be read.
    fn snapshot(&self, at: Commit) -> Result<Snapshot> {
        ShardStore::with_runs(&self.env, "", self.manifest.clone(), self.opened_runs(), &self.cache)
            .snapshot(at)
    }
}

/// Those of `stores` that cover each bucket once.
fn cover(mut stores: Vec<(&DamagedStore, Order)>) -> Option<Vec<(&DamagedStore, Order)>> {
    // Two shards are either disjoint or nested, so taking the widest at each bucket finds a cover if there is one.
    stores.sort_by_key(|(store, _)| (store.manifest.shard.start, Reverse(store.manifest.shard.end)));
    let mut covered = 0;
    stores.retain(|(store, _)| {
        let ShardId { start, end } = store.manifest.shard;
        let is_next = start == covered;
        covered = if is_next { end } else { covered };
        is_next
    });
    (usize::from(covered) == BUCKETS).then_some(stores)
}
