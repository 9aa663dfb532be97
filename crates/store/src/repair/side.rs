//! Making up for the loss of all three orderings of a side.
//!
//! Each quad is on the subject side of one shard and on the object side of one. So what a store has lost is on the other side of
//! all shards together. Those have merged their versions away at different times, so only the state at one commit can be had, and
//! the repaired store replays the rest.
//!
//! While a hub spreads, each of its entries is on the object side of one of two shards. So it was this store's if the other lacks it.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use hexad_model::{BUCKETS, Commit, Id, Order, Quad, Result, ShardId, Side};

use super::sort::sort;
use super::{DamagedStore, OrderingCopy};
use crate::file::Sink;
use crate::folder::NewFolder;
use crate::manifest::Manifest;
use crate::run::{Run, Runs};
use crate::{Matches, ShardStore, Snapshot};

const SCAN_ROWS: usize = 4096;

impl DamagedStore {
    /// The side of which no ordering is sound, if that is all that stands in the way of a repair. This blocks.
    pub fn lost_side(&self, donors: &[Self]) -> Option<Side> {
        let side = Side::BOTH.into_iter().find(|&side| self.sound_order_of(side).is_none())?;
        self.check_repairable_without(Some(side), donors).is_ok().then_some(side)
    }

    /// The newest commit at which `donors`, which may be of any shards, hold all that this one has lost of `side`. `fit` gives the last commit, up to the one
    /// that it is given, at which the caller knows where each quad belongs. At others, the other shards must still have `side`.
    pub fn last_commit_to_rebuild(
        &self,
        side: Side,
        donors: &[Self],
        fit: impl Fn(Commit) -> Commit,
    ) -> Option<Commit> {
        let ends = donors.iter().map(|store| store.reach.min(self.durable()));
        let with_neighbours = ends.clone().filter(|&at| self.neighbours(side, donors, at).is_some());
        let ends = BTreeSet::from_iter(ends.map(fit).chain(with_neighbours));
        let readable = ends.into_iter().rev().filter(|&at| at >= self.horizon().max(1));
        readable.into_iter().find(|&at| self.holders_of_every_quad(side, donors, at).is_some())
    }

    /// As [`Self::repair`], for a store that has [lost](Self::lost_side) `side`. The new one ends at the commit `at`, and has no
    /// history. `belongs` says which quads that side had then, or with `None`, that it had one unless another shard does.
    /// `replay` gives the [expected](Self::expect_replay) commits of the donor with that index to a copy of it. This blocks.
    pub fn repair_side(
        &self,
        dir: &str,
        donors: &[Self],
        side: Side,
        at: Commit,
        belongs: impl Fn(Quad) -> Option<bool>,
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
        manifest.retained = None;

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
        let open = |(store, order): (&Self, Order)| Ok((store.manifest.shard, read(store, order)?, order));
        let neighbours = self.neighbours(side, donors, at);
        let neighbours =
            neighbours.map(|it| it.into_iter().map(open).collect::<Result<Vec<_>>>()).transpose()?;
        let belongs = |quad: Quad| match belongs(quad) {
            Some(is_here) => Ok(is_here),
            None => {
                is_in_any(neighbours.as_ref().expect("this commit was chosen for them"), quad).map(|it| !it)
            }
        };
        let mut folder = NewFolder { disk, cache: &self.cache, dir: scratch, next_number: 0 };
        let (mut sorted, first_order, piece_bytes) = (Runs::default(), side.orders()[0], self.piece_bytes());
        // The holders' sound orderings may differ, so the quads are first brought into one.
        for (holder, order) in holders {
            write_quads(&read(holder, order)?, order, belongs, folder.create()?)?;
            let found = Runs::from_iter(Run::of(folder.adopt_created(at)?));
            sorted.extend(sort(&self.env, &mut folder, found.index(order), first_order, piece_bytes)?.iter());
        }
        let mut folder = NewFolder { dir, next_number: manifest.next_run_number, ..folder };
        for order in side.orders() {
            let rebuilt = sort(&self.env, &mut folder, sorted.index(first_order), order, piece_bytes)?;
            manifest.runs.extend(rebuilt.names());
        }
        manifest.next_run_number = folder.next_number;
        manifest.write(disk, dir)?;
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
        cover(self.readable_at(side, stores, at), None)
    }

    /// Likewise for the buckets that are not this store's, each with a sound ordering of `side`.
    fn neighbours<'a>(&self, side: Side, stores: &'a [Self], at: Commit) -> Option<Vec<(&'a Self, Order)>> {
        cover(self.readable_at(side, stores, at), Some(self.manifest.shard))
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
    pub(super) fn snapshot(&self, at: Commit) -> Result<Snapshot> {
        ShardStore::with_runs(&self.env, "", self.manifest.clone(), self.opened_runs(), &self.cache)
            .snapshot(at)
    }
}

/// Writes the quads of the ordering `order` that `belongs` accepts, as a run.
pub(super) fn write_quads(
    snapshot: &Snapshot,
    order: Order,
    belongs: impl Fn(Quad) -> Result<bool>,
    sink: Sink,
) -> Result<()> {
    let mut writer = sink.into_run(order);
    let (mut scan, mut matches) = (snapshot.scan(order, 0, vec![[Id(0); 3]]), Matches::default());
    while scan.next(&mut matches, SCAN_ROWS)? {
        for row in (0..matches.len()).map(|row| matches.columns.each_ref().map(|column| column[row])) {
            if belongs(order.quad(row))? {
                writer.push(row)?;
            }
        }
    }
    writer.finish()?.finish()
}

/// Those of `stores` that cover each bucket once, apart from those of `gap`.
fn cover(
    mut stores: Vec<(&DamagedStore, Order)>,
    gap: Option<ShardId>,
) -> Option<Vec<(&DamagedStore, Order)>> {
    stores.retain(|(store, _)| gap.is_none_or(|gap| !gap.overlaps(store.manifest.shard)));
    // Two shards are either disjoint or nested, so taking the widest at each bucket finds a cover if there is one.
    stores.sort_by_key(|(store, _)| (store.manifest.shard.start, Reverse(store.manifest.shard.end)));
    let past_gap = |bucket| gap.filter(|gap| gap.start == bucket).map_or(bucket, |gap| gap.end);
    let mut covered = past_gap(0);
    stores.retain(|(store, _)| {
        let ShardId { start, end } = store.manifest.shard;
        let is_next = start == covered;
        covered = if is_next { past_gap(end) } else { covered };
        is_next
    });
    (usize::from(covered) == BUCKETS).then_some(stores)
}

/// Whether the shard of the quad's subject or object is among `shards`, and has it in the given ordering.
fn is_in_any(shards: &[(ShardId, Snapshot, Order)], quad: Quad) -> Result<bool> {
    let has_an_end =
        |shard: ShardId| [quad.subject, quad.object].iter().any(|id| shard.contains(id.bucket()));
    for (_, snapshot, order) in shards.iter().filter(|(shard, ..)| has_an_end(*shard)) {
        let [triple @ .., graph] = order.key(quad);
        let (mut scan, mut matches) = (snapshot.scan(*order, 3, vec![triple]), Matches::default());
        while scan.next(&mut matches, SCAN_ROWS)? {
            if matches.columns[3].contains(&graph) {
                return Ok(true);
            }
        }
    }
    Ok(false)
}
