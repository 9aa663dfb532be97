//! Counts with their dates, as a keeper holds them and as any other node does.

use std::time::Duration;

use hexad_model::Commit;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::{Question, Tallies, Tally};

/// A count is fresh for as long as it would take to double at this rate, within these bounds.
const ENTRIES_PER_SECOND: f64 = 100.0;
const FRESH_SECONDS: [f64; 2] = [10.0, 600.0];
/// Then it is stale for so long.
const STALE_TIME: Duration = Duration::from_secs(30);
/// A bulk load can change any count at once. It changes the layout too, which cuts a count's life to this part.
const LIFE_PARTS_AFTER_LOAD: u32 = 20;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Age {
    Fresh,
    /// It is used, and replaced meanwhile.
    Stale,
    /// A better one is worth waiting for.
    Void,
}

/// A tally, and for how long it holds. `Time` is an instant in a node's memory, and a duration on the wire.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct DatedTally<Time> {
    pub tally: Tally,
    layout_version: Commit,
    /// While the layout is that one, and afterwards.
    until: [Time; 2],
}

impl DatedTally<Duration> {
    /// One that has just been counted. If it is not `whole`, it has the shortest life.
    pub fn new(tally: Tally, layout_version: Commit, is_whole: bool) -> Self {
        let seconds = if is_whole { tally.entries as f64 / ENTRIES_PER_SECOND } else { 0.0 };
        let life = Duration::from_secs_f64(seconds.clamp(FRESH_SECONDS[0], FRESH_SECONDS[1]));
        Self { tally, layout_version, until: [life, life / LIFE_PARTS_AFTER_LOAD] }
    }
}

impl DatedTally<Instant> {
    pub fn age(&self, layout_version: Commit, now: Instant) -> Age {
        let is_outdated = layout_version > self.layout_version && now >= self.until[1];
        if is_outdated || now >= self.until[0] + STALE_TIME {
            Age::Void
        } else if now >= self.until[0] {
            Age::Stale
        } else {
            Age::Fresh
        }
    }

    pub fn sent(self, now: Instant) -> DatedTally<Duration> {
        let Self { tally, layout_version, until } = self;
        DatedTally { tally, layout_version, until: until.map(|until| until - now) }
    }
}

/// Each tally has a count of its uses, and the least used give way.
#[derive(Default)]
pub(super) struct Shelf(FxHashMap<Question, (DatedTally<Instant>, u32)>);

impl Shelf {
    pub const TALLIES_MAX: usize = 2_048;

    pub fn get(&self, question: &Question) -> Option<DatedTally<Instant>> {
        self.0.get(question).map(|(dated, _)| *dated)
    }

    /// As [`Self::get`], and counts as a use.
    pub fn consult(&mut self, question: &Question) -> Option<DatedTally<Instant>> {
        let (dated, uses) = self.0.get_mut(question)?;
        *uses = uses.saturating_add(1);
        Some(*dated)
    }

    pub fn add(&mut self, tallies: &Tallies) {
        let now = Instant::now();
        for &(question, DatedTally { tally, layout_version, until }) in tallies {
            if self.0.len() >= Self::TALLIES_MAX && !self.0.contains_key(&question) {
                self.forget_half();
            }
            let dated = DatedTally { tally, layout_version, until: until.map(|left| now + left) };
            self.0.entry(question).or_insert((dated, 0)).0 = dated;
        }
    }

    /// The most used come first.
    pub fn by_popularity(&self) -> Vec<(Question, DatedTally<Instant>)> {
        let mut all = Vec::from_iter(&self.0);
        all.sort_unstable_by_key(|(question, (_, uses))| (!uses, **question));
        all.into_iter().map(|(question, (dated, _))| (*question, *dated)).collect()
    }

    fn forget_half(&mut self) {
        self.by_popularity()[Self::TALLIES_MAX / 2..].iter().for_each(|(it, _)| _ = self.0.remove(it));
        self.0.values_mut().for_each(|(_, uses)| *uses /= 2);
    }
}
