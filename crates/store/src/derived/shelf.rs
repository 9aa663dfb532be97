//! Which structures a store has, and which it makes and drops.

use std::any::Any;
use std::hash::BuildHasher;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use hashbrown::HashTable;
use hexad_model::{Order, Result};
use hexad_runtime::{CacheShare, Pool, Reservation};
use parking_lot::Mutex;
use rustc_hash::FxBuildHasher;

use super::iri_places::terms_in;
use super::{Derived, Made, Recipe, Source, TERM_WORK};
use crate::gauge::Share;
use crate::run::Run;
use crate::snapshot::View;
use crate::{Cache, ShardStore};

/// Nothing is priced before it would have saved this much.
const WORK_MIN: u64 = 8 << 10;
/// A reader makes no structure that takes more.
const READER_WORK_MAX: u64 = 384 << 10;
/// Each review forgets one part in so many of what has been saved.
const FORGOTTEN_PARTS: u64 = 16;
/// At each review a structure pays one unit of work for so many bytes, which is about what they would save in the cache of blocks.
const BYTES_PER_RENT: u64 = 256;
/// It pays so much at least that it outlasts no more idle reviews than these.
const IDLE_REVIEWS_MAX: u64 = 1800;
/// After a refusal, it is tried again when it has saved so many times as much, or in as many reviews as that takes to forget.
const REFUSED_TIMES: u64 = 16;
/// One structure displaces another only if it saves so many times as much for each byte.
const DISPLACING_TIMES: f64 = 2.0;
/// A store notes one recipe for so much of the cache, and takes so much for each.
const CACHE_BYTES_PER_SLOT: usize = 256 << 10;
const SLOT_BYTES: usize = 256;
const SLOTS_MIN: usize = 64;
const SLOTS_MAX: usize = 4096;
/// Room is made in the cache for so much at a time.
const CHARGED_BYTES_MAX: usize = 256 << 10;

pub(crate) struct Shelf {
    slots: Mutex<HashTable<Slot>>,
    cache: Cache,
    /// Counts the look-ups, if the cache [scrambles](Cache::scrambling) them.
    draws: AtomicU64,
}

struct Slot {
    hash: u64,
    recipe: Arc<dyn AnyRecipe>,
    /// What it has lately saved, or would have.
    saved: u64,
    /// How much that must be before it is priced again.
    due: u64,
    made: Option<Arc<Made>>,
    /// What that has saved and not yet paid as rent, up to its own work. So it is dropped once keeping it idle has cost as much as
    /// making it again would.
    credit: u64,
    /// Alive while somebody is making it.
    maker: Weak<()>,
    _charge: Reservation,
}

impl Slot {
    fn worth(&self) -> Option<f64> {
        self.made.as_ref().map(|made| self.saved as f64 / made.bytes.max(1) as f64)
    }

    /// False if it has no structure, or that has run out of credit.
    fn pay_rent(&mut self) -> bool {
        let Some(made) = &self.made else { return false };
        let work = made.work.max(WORK_MIN);
        let rent = (made.bytes / BYTES_PER_RENT).max(work.div_ceil(IDLE_REVIEWS_MAX));
        self.credit = self.credit.saturating_sub(rent).min(work);
        self.credit > 0
    }

    /// The right to make it, if that is due and nobody else is at it.
    fn claim(&mut self) -> Option<Claim> {
        (self.saved >= self.due.max(WORK_MIN) && self.maker.strong_count() == 0).then(|| {
            let alive = Arc::new(());
            self.maker = Arc::downgrade(&alive);
            Claim { hash: self.hash, recipe: self.recipe.clone(), saved: self.saved, _alive: alive }
        })
    }
}

struct Claim {
    hash: u64,
    recipe: Arc<dyn AnyRecipe>,
    saved: u64,
    _alive: Arc<()>,
}

/// A [`Recipe`] of any type.
trait AnyRecipe: Any + Send + Sync {
    fn source(&self, view: &View) -> Option<Source>;
    fn price(&self, source: &Source) -> Result<Option<u64>>;
    fn follow(&self, source: &Source, work: u64, room: Room<'_>) -> Result<Option<Made>>;
}

impl<R: Recipe> AnyRecipe for R {
    fn source(&self, view: &View) -> Option<Source> {
        Source::of(view, self.list(), self.has_young_runs())
    }

    fn price(&self, source: &Source) -> Result<Option<u64>> {
        self.work(&source.snapshot)
    }

    fn follow(&self, source: &Source, work: u64, mut room: Room<'_>) -> Result<Option<Made>> {
        let Some(value) = self.make(&source.snapshot, &mut room)? else { return Ok(None) };
        let name = |run: &Run| -> Weak<dyn Any + Send + Sync> {
            match run {
                Run::Index(run) => Arc::downgrade(run) as _,
                Run::Dictionary(run) => Arc::downgrade(run) as _,
            }
        };
        Ok(Some(Made {
            graph: self.graph(&value),
            value: Arc::new(value),
            list: self.list(),
            runs: source.runs.iter().map(name).collect(),
            at: source.at,
            is_of_all_runs: self.has_young_runs(),
            work,
            bytes: room.bytes,
            _charges: room.charges,
        }))
    }
}

/// The memory of a structure that is being made.
pub(crate) struct Room<'a> {
    shelf: &'a Shelf,
    saved: u64,
    bytes: u64,
    charges: Vec<(Reservation, Share)>,
}

impl Room<'_> {
    /// Whether so many more `bytes` could be taken now.
    pub fn has(&self, bytes: u64) -> bool {
        self.displaced(&self.shelf.slots.lock(), bytes).is_some()
    }

    /// Takes so many more `bytes`, if need be from structures that are worth less.
    pub fn take(&mut self, bytes: u64) -> bool {
        let (cache, mut slots) = (&self.shelf.cache, self.shelf.slots.lock());
        let Some(worth) = self.displaced(&slots, bytes) else { return false };
        let displaced = slots.iter_mut().filter(|slot| slot.worth().is_some_and(|it| it <= worth));
        let (dropped, share) =
            (Vec::from_iter(displaced.map(|slot| slot.made.take())), cache.derived_gauge().add(bytes));
        drop((slots, dropped));
        // Readers wait while the cache evicts, and this may be a thread of low priority.
        let mut charge = cache.charge(0);
        for start in (0..bytes).step_by(CHARGED_BYTES_MAX) {
            let step = cache.charge(CHARGED_BYTES_MAX.min((bytes - start) as usize));
            let step_bytes = step.bytes();
            drop(step);
            charge.force_grow(step_bytes);
        }
        self.charges.push((charge, share));
        self.bytes += bytes;
        true
    }

    /// The greatest worth among the structures that would have to go for `bytes`. `None` if that would be too great.
    fn displaced(&self, slots: &HashTable<Slot>, bytes: u64) -> Option<f64> {
        let (cache, memory) = (&self.shelf.cache, self.shelf.cache.memory());
        let budget =
            if memory.is_short_of(0) { 0 } else { CacheShare::DerivedStructures.bytes_max(memory) as u64 };
        let mut lacking = cache.derived_bytes().saturating_add(bytes).saturating_sub(budget);
        if lacking == 0 {
            return Some(-1.0);
        }
        let worth_max = self.saved as f64 / (self.bytes as f64 + bytes as f64) / DISPLACING_TIMES;
        let mut others =
            Vec::from_iter(slots.iter().filter_map(|slot| Some((slot.worth()?, slot.made.as_ref()?.bytes))));
        others.sort_by(|a, b| a.0.total_cmp(&b.0));
        let last = others.into_iter().find(|(_, bytes)| {
            lacking = lacking.saturating_sub(*bytes);
            lacking == 0
        });
        last.map(|(worth, _)| worth).filter(|worth| *worth < worth_max)
    }
}

impl Shelf {
    pub fn new(cache: &Cache) -> Self {
        Self { slots: Mutex::default(), cache: cache.clone(), draws: 0.into() }
    }

    /// Whether the least reader should ask for structures.
    pub fn is_scrambled(&self) -> bool {
        self.cache.is_scrambling()
    }

    fn slots_max(&self) -> usize {
        (self.cache.memory().limit(Pool::Cache) / CACHE_BYTES_PER_SLOT).clamp(SLOTS_MIN, SLOTS_MAX)
    }

    /// Notes that the structure saves so much `work`. Gives it if it holds for `view`, or else perhaps the right to make it.
    fn ask<R: Recipe>(&self, view: &View, recipe: &R, work: u64) -> Result<Arc<Made>, Option<Claim>> {
        let (hash, mut slots) = (FxBuildHasher.hash_one(recipe), self.slots.lock());
        let is_it = |slot: &Slot| (&*slot.recipe as &dyn Any).downcast_ref() == Some(recipe);
        if work > 0 && slots.find(hash, is_it).is_none() && slots.len() < self.slots_max() {
            // The cache evicts for it when it next takes a block.
            let mut charge = self.cache.memory().empty(Pool::Cache);
            charge.force_grow(SLOT_BYTES);
            let (recipe, maker) = (Arc::new(*recipe), Weak::new());
            let slot = Slot { hash, recipe, saved: 0, due: 0, made: None, credit: 0, maker, _charge: charge };
            slots.insert_unique(hash, slot, |slot| slot.hash);
        }
        let slot = slots.find_mut(hash, is_it).ok_or(None)?;
        slot.saved = slot.saved.saturating_add(work);
        slot.credit = slot.credit.saturating_add(work);
        match &slot.made {
            Some(made) if made.holds_for(view) => Ok(made.clone()),
            // A reader of the past leaves the present's alone.
            Some(made) if made.at > view.at => Err(None),
            _ if work == 0 || slot.due > READER_WORK_MAX => Err(None),
            _ => Err(slot.claim()),
        }
    }

    /// Makes a structure of `source`, if it has been paid for and takes at most `work_max`.
    fn make(&self, claim: &Claim, source: &Source, work_max: u64) -> Result<Option<Arc<Made>>> {
        let Some(work) = claim.recipe.price(source)? else { return Ok(None) };
        let is_tried = work <= claim.saved.min(work_max);
        let room = Room { shelf: self, saved: claim.saved, bytes: 0, charges: Vec::new() };
        let made = if is_tried { claim.recipe.follow(source, work, room)?.map(Arc::new) } else { None };
        let mut slots = self.slots.lock();
        let Some(slot) = slots.find_mut(claim.hash, |slot| Arc::ptr_eq(&slot.recipe, &claim.recipe)) else {
            return Ok(made);
        };
        slot.due = if is_tried && made.is_none() { slot.saved.saturating_mul(REFUSED_TIMES) } else { work };
        if made.is_some() {
            // So runs that keep changing cost at most twice what their structures save.
            slot.saved = slot.saved.saturating_sub(work / 2);
            slot.credit = u64::MAX;
            let replaced = std::mem::replace(&mut slot.made, made.clone());
            drop((slots, replaced));
        }
        Ok(made)
    }

    /// Drops what is stale or idle, and the less useful half if memory is short.
    fn weed(&self, latest: &View) {
        let (mut slots, mut dropped) = (self.slots.lock(), Vec::new());
        let median = |mut values: Vec<f64>| {
            values.sort_by(f64::total_cmp);
            values.get(values.len() / 2).copied().unwrap_or(-1.0)
        };
        let is_short = self.cache.memory().is_short_of(0);
        let worth_min = median(slots.iter().filter(|_| is_short).filter_map(Slot::worth).collect());
        // New recipes need slots to show their worth in.
        let is_crowded = slots.len() >= self.slots_max();
        let saved_min = median(slots.iter().filter(|_| is_crowded).map(|slot| slot.saved as f64).collect());
        slots.retain(|slot| {
            let is_kept = slot.saved as f64 > saved_min && slot.worth().is_none_or(|it| it > worth_min);
            slot.saved -= slot.saved.div_ceil(FORGOTTEN_PARTS);
            slot.due -= slot.due / FORGOTTEN_PARTS;
            let has_paid = is_kept && slot.pay_rent();
            // A reader may just have made one of later runs than `latest` has.
            let is_current = |made: &Made| made.holds_for(latest) || made.at > latest.at;
            dropped.extend(slot.made.take_if(|made| !has_paid || !is_current(made)));
            is_kept && (slot.saved > 0 || slot.made.is_some())
        });
        slots.shrink_to_fit(|slot| slot.hash);
        drop((slots, dropped));
    }
}

impl View {
    /// The structure that `recipe` names, if there is one that holds for this view. It saves the caller so much `work`.
    pub(crate) fn derived<R: Recipe>(&self, recipe: &R, mut work: u64) -> Result<Option<Derived<R::Output>>> {
        let shelf = &*self.shelf;
        if shelf.is_scrambled() && work > 0 {
            // Multiples of the golden ratio, which fall in with no period of the readers'.
            if shelf.draws.fetch_add(1, Relaxed).wrapping_mul(0x9E37_79B9_7F4A_7C15) > u64::MAX / 4 * 3 {
                return Ok(None);
            }
            work = work.max(READER_WORK_MAX);
        }
        let made = match shelf.ask(self, recipe, work) {
            Ok(made) => Some(made),
            Err(claim) => match claim.and_then(|claim| Some((recipe.source(self)?, claim))) {
                Some((source, claim)) => shelf.make(&claim, &source, READER_WORK_MAX)?,
                None => None,
            },
        };
        Ok(made.map(|made| Derived {
            value: made.value.clone().downcast().expect("a recipe has one kind of output"),
            made,
        }))
    }

    /// What a seek in one ordering takes. A block that is not in the cache must be read and checked first.
    pub(crate) fn seek_work(&self) -> u64 {
        if self.fits_cache() { super::SEEK_WORK } else { UNCACHED_SEEK_WORK }
    }

    /// What reading so many scattered `terms` takes.
    pub(super) fn text_work(&self, terms: u64) -> u64 {
        let blocks = if self.fits_cache() { 0 } else { terms.min(terms_in(self) / BLOCK_TERMS) };
        terms * TERM_WORK + blocks * UNCACHED_BLOCK_WORK
    }

    /// Whether the cache could hold the orderings that joins use.
    fn fits_cache(&self) -> bool {
        let joined = [Order::Pso, Order::Pos].into_iter().flat_map(|order| self.runs().index(order));
        let entries: u64 = joined.map(|run| run.summary.entries).sum();
        entries * JOINED_ENTRY_BYTES <= self.memory.limit(Pool::Cache) as u64
    }
}

/// About what an entry of PSO or POS takes in its block.
const JOINED_ENTRY_BYTES: u64 = 3;
const UNCACHED_SEEK_WORK: u64 = 128;
/// About how many terms a block of the dictionary has, and what it takes to fetch one from the operating system's memory.
const BLOCK_TERMS: u64 = 128;
const UNCACHED_BLOCK_WORK: u64 = 1024;

impl ShardStore {
    /// Whether [`Self::review_derived`] has anything to do.
    pub fn has_recipes(&self) -> bool {
        !self.shelf.slots.lock().is_empty()
    }

    /// Drops the derived structures that are stale or idle, and makes those that have been paid for. To be called every few
    /// seconds. Returns how many there then are.
    pub fn review_derived(&self) -> Result<usize> {
        let shelf = &*self.shelf;
        let mut recipes =
            Vec::from_iter(shelf.slots.lock().iter().map(|it| (it.saved, it.hash, it.recipe.clone())));
        recipes.sort_by_key(|(saved, hash, _)| std::cmp::Reverse((*saved, *hash)));
        shelf.weed(&self.snapshot(self.applied())?.0);
        for (_, hash, recipe) in recipes {
            let mut slots = shelf.slots.lock();
            let Some(slot) = slots.find_mut(hash, |slot| Arc::ptr_eq(&slot.recipe, &recipe)) else {
                continue;
            };
            let runs = slot.made.as_ref().map_or(0, |made| made.runs.len());
            let Some(claim) = slot.claim() else { continue };
            drop(slots);
            // One that holds is made again only if young runs have grown old.
            if let Some(source) = recipe.source(&self.snapshot(self.applied())?.0)
                && source.runs.len() > runs
            {
                shelf.make(&claim, &source, u64::MAX)?;
            }
        }
        Ok(shelf.slots.lock().iter().filter(|slot| slot.made.is_some()).count())
    }
}
