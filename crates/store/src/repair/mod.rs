//! Making a sound store out of a damaged one.
//!
//! The three orderings of a side hold the same versions of the same quads. So one with a damaged run is built again
//! by [sorting](mod@sort) a sound one, and every snapshot from the horizon on reads as it did. The manifest holds two
//! copies of itself.
//!
//! Only the dictionary has no second copy within the store. For that there are *donors*: other replicas of its buckets,
//! which may be damaged too. One may have the very same run, or two may have copies of it that [outvote](majority)
//! the damage. If not, a few lost pages are [patched](patch) term by term, and otherwise the [dictionary] is put together
//! by buckets. A recovery can also [rebuild] whole runs from wherever their terms are, and a whole [side] from the other side of all shards.
//!
//! No damaged folder is ever changed. The new one shares their sound runs, by hard links.

mod catch_up;
mod dictionary;
mod foreign_objects;
mod hubs;
mod majority;
mod patch;
mod rebuild;
mod side;
mod sort;
mod versions;

use std::io::Write;
use std::sync::Arc;

use hexad_model::{Commit, Error, History, Id, Order, Result, ShardId, Side, TermRef};
use hexad_runtime::{Disk, Env};

pub use self::catch_up::OrderingCopy;
use self::patch::Patch;
pub use self::patch::{TermVisitor, for_each_term_in, has_entry_with};
pub use self::rebuild::LoggedTerms;
use self::rebuild::Rebuild;
pub(crate) use self::sort::Sorter;
use self::sort::sort;
use crate::Cache;
use crate::copy::{HighestIds, ListedIds};
use crate::file::{Arrival, Sink, id_of_term_key};
use crate::folder::NewFolder;
use crate::manifest::{Lineage, Manifest};
use crate::piece::{DictionaryPiece, Piece, PieceFile, PieceName, piece_bytes, piece_name};
use crate::run::Runs;

const COPY_BYTES: u64 = 1 << 20;

/// What a failure to read a run means.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Unreadable {
    /// Nothing is known of the run, so the inspection fails.
    Fails,
    /// It has lasted, as with a bad sector.
    IsDamage,
}

/// What is left of a store that fails a check.
pub struct DamagedStore {
    env: Env,
    cache: Cache,
    manifest: Manifest,
    /// In the manifest's order.
    runs: Vec<Inspected>,
    /// The last commit at which it can lend a side. Those that it has not synced are [replayed](catch_up).
    reach: Commit,
}

/// Which pieces of a store are damaged.
pub struct Damage {
    shard: ShardId,
    pieces: Vec<PieceName>,
}

impl Damage {
    /// The files of a donor that a repair could use, going by its manifest in `dir`. It needs no others to be
    /// [inspected](DamagedStore::inspect). This blocks.
    pub fn files_wanted_from(&self, disk: &Disk, dir: &str) -> Result<Vec<String>> {
        let donor = Manifest::expect_of_shard(Manifest::read_either_copy(disk, dir)?, dir, self.shard)?;
        let is_wanted = |theirs: &&PieceName| {
            self.pieces.iter().any(|own| {
                let are_of_dictionary = own.order.is_none() && theirs.order.is_none();
                own.checksum == theirs.checksum
                    || are_of_dictionary && own.buckets_in(self.shard).overlaps(theirs.buckets_in(self.shard))
            })
        };
        Ok(donor.runs.iter().filter(is_wanted).map(|name| piece_name(name.number)).collect())
    }
}

/// A piece that the manifest lists.
struct Inspected {
    name: PieceName,
    /// The file that holds it, which may be a donor's.
    path: String,
    /// `None` if not even its root can be read.
    run: Option<Piece>,
    damage: Option<Error>,
    /// What a damaged run of the dictionary has lost, if all of that has been found.
    patch: Option<Patch>,
    /// The terms of a damaged run of the dictionary that has no patch, if all of them have been found.
    rebuild: Option<Rebuild>,
    /// Whether `run` may be on another disk, so that it has to be copied.
    is_borrowed: bool,
}

impl Inspected {
    /// Its damage, unless that has been made up for.
    fn loss(&self) -> Option<&Error> {
        self.damage.as_ref().filter(|_| self.patch.is_none() && self.rebuild.is_none())
    }
}

impl DamagedStore {
    /// Reads every file in `dir`, and changes nothing. Without a manifest, that is [`Error::Corrupt`]. This blocks.
    pub fn inspect(
        env: &Env,
        dir: &str,
        shard: ShardId,
        cache: &Cache,
        unreadable: Unreadable,
    ) -> Result<Self> {
        let manifest = Manifest::read_either_copy(&env.disk, dir)?;
        let manifest = Manifest::expect_of_shard(manifest, dir, shard)?;
        let mut runs = Vec::new();
        for name in &manifest.runs {
            let opened = Piece::open_listed(&env.disk, dir, name, cache);
            let damage = match opened.clone().and_then(|run| run.verify()) {
                Ok(()) => None,
                Err(error @ Error::Corrupt(_)) => Some(error),
                Err(error @ Error::Disk(_)) if unreadable == Unreadable::IsDamage => Some(error),
                Err(error) => return Err(error),
            };
            // A repair passes over only what is damaged, so the bad sectors must show as that.
            let opened = match (&damage, unreadable) {
                (Some(_), Unreadable::IsDamage) => {
                    Piece::open_listed(&env.disk.with_unreadable_as_damage(), dir, name, cache)
                }
                _ => opened,
            };
            runs.push(Inspected {
                name: name.clone(),
                path: format!("{dir}/{}", piece_name(name.number)),
                run: opened.ok(),
                damage,
                patch: None,
                rebuild: None,
                is_borrowed: false,
            });
        }
        Ok(Self { env: env.clone(), cache: cache.clone(), reach: manifest.durable, manifest, runs })
    }

    pub fn shard(&self) -> ShardId {
        self.manifest.shard
    }

    /// The disk that it was found on.
    pub fn disk(&self) -> &Disk {
        &self.env.disk
    }

    /// The last commit that the store has synced.
    pub fn durable(&self) -> Commit {
        self.manifest.durable
    }

    /// The oldest commit that it can be rolled back to.
    pub fn horizon(&self) -> Commit {
        self.manifest.horizon
    }

    pub fn retained(&self) -> crate::Retained {
        self.manifest.retained()
    }

    /// Where its commits came from.
    pub fn lineage(&self) -> Lineage {
        self.manifest.lineage.clone()
    }

    /// The commits that it has synced.
    pub fn history(&self) -> History {
        History::new(&self.manifest.lineage.terms, self.durable())
    }

    /// No lower than [`ShardStore::highest_ids`](crate::ShardStore::highest_ids) after a repair. This blocks.
    pub fn highest_ids(&self, donors: &[Self], listed_by: ListedIds) -> Result<Vec<Id>> {
        let mut highest = HighestIds::default();
        for Inspected { run, damage, .. } in self.dictionary_sources(donors)?.iter().flat_map(|it| &it.runs) {
            let Some(Piece::Dictionary(run)) = run else { continue };
            for read in run.terms.all_blocks() {
                match read {
                    // Its terms are in a patch, a rebuild or a donor.
                    Err(Error::Corrupt(_)) if damage.is_some() => {}
                    read => {
                        read.and_then(|(block, symbols)| highest.note_block(&block, &symbols, listed_by))?
                    }
                }
            }
        }
        let mut note = |arrival: Arrival, text: &str| {
            highest.note_term(id_of_term_key(arrival.key), TermRef::from_encoded(text), listed_by);
            Ok(())
        };
        for Inspected { patch, rebuild, run, .. } in &self.runs {
            match (rebuild, patch, run) {
                (Some(rebuild), ..) => rebuild.for_each_term(&mut note)?,
                (None, Some(patch), Some(Piece::Dictionary(run))) => patch.for_each_term(run, &mut note)?,
                _ => {}
            }
        }
        Ok(highest.into_vec())
    }

    /// The stores that a repair takes the dictionary from.
    fn dictionary_sources<'a>(&'a self, donors: &'a [Self]) -> Result<Vec<&'a Self>> {
        let ranges = match self.damage_to(None) {
            Some(damage) => dictionary::sources(self, donors)?.ok_or_else(|| damage.clone())?,
            None => Vec::new(),
        };
        let is_used = |donor: &&Self| ranges.iter().any(|&(_, source)| std::ptr::eq(source, *donor));
        Ok(donors.iter().filter(is_used).chain([self]).collect())
    }

    /// Looks for the entries that the dictionary has lost: in its own pages, in those of `donors`, and among what
    /// `offer_terms` gives, which must be terms of the store's [history](Self::history). This blocks.
    pub fn patch_dictionary(
        &mut self,
        donors: &[Self],
        offer_terms: impl Fn(TermVisitor<'_>) -> Result<()>,
    ) -> Result<()> {
        let history = self.history();
        let donors = donors.iter().filter(|donor| donor.history().agrees_with(&history).is_ok());
        let lent = Vec::from_iter(donors.flat_map(Self::dictionary_pieces));
        let offer_all = |visit: TermVisitor<'_>| {
            for run in &lent {
                patch::for_each_readable_term(run, |commit, id, term| {
                    visit(commit, id, term);
                    Ok(())
                })?;
            }
            offer_terms(visit)
        };
        let mut room_bytes = patch::BYTES_MAX;
        self.runs.iter_mut().for_each(|own| own.patch = None);
        for own in self.runs.iter_mut().filter(|own| own.damage.is_some()) {
            if let Some(Piece::Dictionary(run)) = &own.run {
                own.patch = Patch::find(run, &mut room_bytes, offer_all)?;
            }
        }
        Ok(())
    }

    /// Looks for all terms of the dictionary's runs that are left without a [patch](Self::patch_dictionary), in the same
    /// places, but for those that the store has `erased`. That takes more memory than a running node can spare. This blocks.
    pub fn rebuild_dictionary_runs(
        &mut self,
        donors: &[Self],
        logged: LoggedTerms,
        erased: &std::sync::Arc<std::collections::BTreeSet<Id>>,
    ) -> Result<()> {
        let history = self.history();
        let donors = donors.iter().filter(|donor| donor.history().agrees_with(&history).is_ok());
        let sources = Vec::from_iter([&*self].into_iter().chain(donors).flat_map(Self::dictionary_pieces));
        for own in self.runs.iter_mut().filter(|own| own.loss().is_some()) {
            if let Some(inventory) = own.name.inventory {
                own.rebuild = Rebuild::find(
                    own.name.buckets_in(self.manifest.shard),
                    inventory,
                    &sources,
                    logged.clone(),
                    erased.clone(),
                )?;
            }
        }
        Ok(())
    }

    pub fn damage(&self) -> Damage {
        let damaged = self.runs.iter().filter(|own| own.damage.is_some());
        Damage { shard: self.shard(), pieces: damaged.map(|own| own.name.clone()).collect() }
    }

    /// Uses the sound runs of `donor` in place of the damaged ones that had the same bytes. This blocks.
    pub fn take_identical_runs(&mut self, donor: &Self) -> Result<()> {
        self.use_identical_runs(donor, false)
    }

    /// As [`Self::take_identical_runs`], from a donor on any disk. A repair copies them.
    pub fn borrow_identical_runs(&mut self, donor: &Self) -> Result<()> {
        self.use_identical_runs(donor, true)
    }

    fn use_identical_runs(&mut self, donor: &Self, is_borrowed: bool) -> Result<()> {
        for own in self.runs.iter_mut().filter(|own| own.damage.is_some()) {
            // The checksum of a run's root covers every page of it.
            let is_same =
                |theirs: &&Inspected| theirs.damage.is_none() && theirs.name.checksum == own.name.checksum;
            let Some(theirs) = donor.runs.iter().find(is_same) else { continue };
            let (dir, _) = theirs.path.rsplit_once('/').expect("a run is in a folder");
            let run = Piece::open(
                &donor.env.disk,
                dir,
                theirs.name.number,
                own.name.adopted_at,
                own.name.buckets,
                &self.cache,
            )?;
            own.is_borrowed = is_borrowed;
            (own.path, own.run, own.damage, own.patch) = (theirs.path.clone(), Some(run), None, None);
        }
        Ok(())
    }

    /// Mends the damaged runs of which two `donors` have damaged copies, in new files in the folder `scratch`. This blocks.
    pub fn outvote_damage(&mut self, donors: &[Self], scratch: &str) {
        let disk = &self.env.disk;
        for own in self.runs.iter_mut().filter(|own| own.damage.is_some()) {
            let copy_in = |donor: &'_ Self| {
                Some(donor.runs.iter().find(|theirs| theirs.name.checksum == own.name.checksum)?.path.clone())
            };
            let [.., second, third] = &Vec::from_iter(donors.iter().filter_map(copy_in))[..] else {
                continue;
            };
            let path = format!("{scratch}/{}", piece_name(own.name.number));
            let voted = disk
                .create_dir(scratch)
                .and_then(|()| majority::write(disk, [&own.path, second, third], &path))
                .and_then(|()| Piece::open_listed(disk, scratch, &own.name, &self.cache));
            // After any failure, the run is as damaged as before.
            if let Ok(run) = voted.and_then(|run| run.verify().map(|()| run)) {
                (own.path, own.run, own.damage, own.patch) = (path, Some(run), None, None);
            }
        }
    }

    /// Fails, and names a damaged file, if some of its contents are intact neither here nor in `donors`. This blocks.
    pub fn check_repairable(&self, donors: &[Self]) -> Result<()> {
        self.check_repairable_without(None, donors)
    }

    /// Whether a repair needs no donor. This blocks.
    pub fn is_repairable_alone(&self) -> Result<bool> {
        Ok(self.lasting_damage(None, &[])?.is_none())
    }

    fn check_repairable_without(&self, left_out: Option<Side>, donors: &[Self]) -> Result<()> {
        self.lasting_damage(left_out, donors)?.cloned().map_or(Ok(()), Err)
    }

    /// The first damage that nothing makes up for, other than to the side that is `left_out`. It fails if it cannot tell.
    fn lasting_damage(&self, left_out: Option<Side>, donors: &[Self]) -> Result<Option<&Error>> {
        for Inspected { name, damage, .. } in &self.runs {
            if let Some((order, damage)) = name.order.zip(damage.as_ref())
                && Some(order.side()) != left_out
                && self.sound_order_of(order.side()).is_none()
            {
                return Ok(Some(damage));
            }
        }
        let Some(damage) = self.damage_to(None) else { return Ok(None) };
        Ok(dictionary::sources(self, donors)?.is_none().then_some(damage))
    }

    /// Writes a sound store with the same history into `dir`, in place of anything there. This blocks.
    pub fn repair(&self, dir: &str, donors: &[Self]) -> Result<()> {
        self.repair_without(None, dir, donors)
    }

    /// The side that is `left_out` has no sound ordering, and stays empty.
    fn repair_without(&self, left_out: Option<Side>, dir: &str, donors: &[Self]) -> Result<()> {
        self.check_repairable_without(left_out, donors)?;
        let disk = &self.env.disk;
        disk.remove_dir(dir)?;
        disk.create_dir(dir)?;
        let mut manifest = Manifest { runs: Vec::new(), ..self.manifest.clone() };
        for kept in self.runs.iter().filter(|run| self.damage_to(run.name.order).is_none()) {
            if kept.damage.is_some() {
                // Under a new number, since peers that copy a store go by the names of its runs.
                manifest.runs.push(self.write_again(kept, dir, manifest.next_run_number)?);
                manifest.next_run_number += 1;
                continue;
            }
            let path = format!("{dir}/{}", piece_name(kept.name.number));
            if let Some(run) = kept.run.as_ref().filter(|_| kept.is_borrowed) {
                copy(run.file(), Sink::create(disk, &path)?)?;
                Piece::open_listed(disk, dir, &kept.name, &self.cache)?.verify()?;
            } else {
                disk.hard_link(&kept.path, &path)?;
            }
            manifest.runs.push(kept.name.clone());
        }

        let mut folder = NewFolder { disk, cache: &self.cache, dir, next_number: manifest.next_run_number };
        let (runs, piece_bytes) = (self.opened_runs(), self.piece_bytes());
        for order in Order::ALL.into_iter().filter(|&order| self.damage_to(Some(order)).is_some()) {
            if let Some(source) = self.sound_order_of(order.side()) {
                let sorted = sort(&self.env, &mut folder, runs.index(source), order, piece_bytes)?;
                manifest.runs.extend(sorted.names());
            }
        }
        if let Some(damage) = self.damage_to(None) {
            let sources = dictionary::sources(self, donors)?.ok_or_else(|| damage.clone())?;
            manifest
                .runs
                .extend(dictionary::write(&sources, &mut folder, self.durable(), piece_bytes)?.names());
        }
        manifest.next_run_number = folder.next_number;
        manifest.write(disk, dir)
    }

    /// Writes a damaged run of the dictionary whose loss has been made up for.
    fn write_again(&self, damaged: &Inspected, dir: &str, number: u64) -> Result<PieceName> {
        let sink = Sink::create(&self.env.disk, &format!("{dir}/{}", piece_name(number)))?;
        match (&damaged.rebuild, &damaged.patch, &damaged.run) {
            (Some(rebuild), ..) => rebuild.write(sink)?,
            (None, Some(patch), Some(Piece::Dictionary(run))) => patch.write(run, sink)?,
            _ => unreachable!("a damaged run is kept only with a patch or a rebuild"),
        }
        // Its terms have their commits now, even if it was the file of a load.
        let run = Piece::open(&self.env.disk, dir, number, 0, None, &self.cache)?;
        if run.file().name.inventory != damaged.name.inventory {
            return Err(Error::Disk(format!("the terms of {} have changed during its repair", damaged.path)));
        }
        Ok(PieceName { number, checksum: run.file().name.checksum, adopted_at: 0, ..damaged.name.clone() })
    }

    /// The runs whose roots can be read. A list of them is whole unless there is [damage to it](Self::damage_to).
    fn opened_runs(&self) -> Runs {
        Runs::of_listed(&Vec::from_iter(self.runs.iter().map(|it| (&it.name, it.run.clone()))))
    }

    /// Those whose roots can be read.
    fn dictionary_pieces(&self) -> Vec<Arc<DictionaryPiece>> {
        self.opened_runs().dictionary_pieces().cloned().collect()
    }

    /// The size of the pieces that a repair writes.
    fn piece_bytes(&self) -> u64 {
        piece_bytes(self.opened_runs().bytes(), &self.env.disk, &self.cache)
    }

    /// The first damage to the runs of an ordering, or with `None`, to those of the dictionary that has not been made up for.
    fn damage_to(&self, order: Option<Order>) -> Option<&Error> {
        self.runs.iter().filter(|run| run.name.order == order).find_map(Inspected::loss)
    }

    /// All orderings of a side hold the same entries.
    fn sound_order_of(&self, side: Side) -> Option<Order> {
        side.orders().into_iter().find(|&order| self.damage_to(Some(order)).is_none())
    }
}

fn copy(run: &PieceFile, mut sink: Sink) -> Result<()> {
    for offset in (0..run.bytes).step_by(COPY_BYTES as usize) {
        let mut bytes = vec![0; COPY_BYTES.min(run.bytes - offset) as usize];
        run.file.read_at(offset, &mut bytes)?;
        sink.write_all(&bytes).map_err(|error| Error::Disk(error.to_string()))?;
    }
    sink.finish()
}
