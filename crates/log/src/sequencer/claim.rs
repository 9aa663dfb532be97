//! A turn for a large write. It takes seconds, so beside a steady writer of what it reads, each attempt would conflict.
//!
//! After a conflict, the leader has such writes and loads wait for as long as its sender says that it is trying again.
//! A sender that will not say so gets a guessed time, in which only small writes wait.
//! Nothing rests on that but progress: the attempt is checked like any other.

use std::time::Duration;

use hexad_model::{Format, GraphTarget, Id, Layout, Quad};

use super::PatternIndex;
use crate::loads::{LoadId, LoadOutcome};
use crate::record::{Outcome, ReadPattern, Write};

/// Within the default timeout, so that writers are slowed and not refused.
pub const TURN_MAX: Duration = Duration::from_secs(50);
/// Before it, no sender says that it is still trying, nor which writes are its own.
pub const TURNS_KEPT_SINCE: Format = Format::V17;
/// A sender that is silent for so long has given up.
const SILENCE_MS_MAX: u64 = 3000;
/// In a turn that is not kept, the next attempt may take this many times as long as the last, so long at most, and so long to
/// open its load.
const SLACK: u64 = 4;
const GUESSED_MS_MAX: u64 = 30_000;
const OPENING_MS_MAX: u64 = 5000;
/// Between two claims, for those who have waited.
const GAP_MS: u64 = 500;

#[derive(Default)]
pub(super) struct Claim {
    patterns: Vec<ReadPattern>,
    index: PatternIndex,
    /// The load of the request's first attempt that failed.
    owner: LoadId,
    is_kept: bool,
    lapses_ms: u64,
    ends_ms: u64,
}

impl Claim {
    /// A `write` of this `owner` has met a conflict, when its load had been open for `took_ms`.
    pub fn note_conflict(&mut self, write: &Write, owner: LoadId, took_ms: u64, is_kept: bool, time_ms: u64) {
        let Some(reads) = &write.reads else { return };
        let max_ms = if is_kept { TURN_MAX.as_millis() as u64 } else { GUESSED_MS_MAX };
        if self.is_kept && self.owner != owner && time_ms >= self.lapses_ms {
            self.end(self.lapses_ms);
        }
        if took_ms < max_ms && time_ms >= self.ends_ms + GAP_MS {
            (self.owner, self.is_kept) = (owner, is_kept);
            (self.lapses_ms, self.ends_ms) = match self.is_kept {
                true => (time_ms + SILENCE_MS_MAX, time_ms + max_ms),
                false => {
                    (time_ms + OPENING_MS_MAX.min(SLACK * took_ms), time_ms + max_ms.min(SLACK * took_ms))
                }
            };
        }
        if self.owner == owner {
            (self.patterns, self.index) = (reads.patterns.clone(), reads.patterns.iter().copied().collect());
        }
    }

    pub fn keep(&mut self, owner: LoadId, time_ms: u64) {
        if self.owner == owner {
            self.lapses_ms = time_ms + SILENCE_MS_MAX;
        }
    }

    /// Of a write that was sent in this `turn`.
    pub fn note_commit(&mut self, turn: Option<LoadId>, time_ms: u64) {
        if turn == Some(self.owner) {
            self.end(time_ms);
        }
    }

    /// In a turn that is not kept, a large write is known by its reads.
    pub fn note_large_commit(&mut self, write: &Write, turn: LoadId, time_ms: u64) {
        let is_alike = !self.is_kept && write.reads.as_ref().is_some_and(|it| it.patterns == self.patterns);
        self.note_commit(Some(if is_alike { self.owner } else { turn }), time_ms);
    }

    /// Fails if the small `write` must wait.
    pub fn let_write_pass(
        &mut self,
        write: &Write,
        turn: Option<LoadId>,
        resolve: impl Fn(Id) -> Id + Copy,
        layout: &Layout,
        time_ms: u64,
    ) -> Result<(), Outcome> {
        self.let_pass(turn, layout, time_ms, |index| {
            write.clears.iter().any(|target| index.reads_graph(target.map_ids(resolve)))
                || write
                    .deletes
                    .iter()
                    .chain(&write.inserts)
                    .any(|it: &Quad| index.matches(it.map_ids(resolve)))
        })
    }

    /// Fails if a load or a large write that changes these `graphs` must wait.
    pub fn let_load_pass(
        &mut self,
        mut graphs: impl Iterator<Item = GraphTarget>,
        turn: Option<LoadId>,
        layout: &Layout,
        time_ms: u64,
    ) -> Result<(), Outcome> {
        let is_kept = self.is_kept;
        self.let_pass(turn, layout, time_ms, |index| is_kept && graphs.any(|it| index.reads_graph(it)))
    }

    fn let_pass(
        &mut self,
        turn: Option<LoadId>,
        layout: &Layout,
        time_ms: u64,
        is_read: impl FnOnce(&PatternIndex) -> bool,
    ) -> Result<(), Outcome> {
        if self.patterns.is_empty() || turn == Some(self.owner) || !is_read(&self.index) {
            return Ok(());
        }
        let may_be_trying = !self.is_kept && layout.loads.last() >= Some(&self.owner);
        if time_ms >= self.ends_ms || (time_ms >= self.lapses_ms && !may_be_trying) {
            self.end(time_ms);
            return Ok(());
        }
        Err(Outcome::Load(LoadOutcome::Wait("a large update that reads these triples has its turn".into())))
    }

    fn end(&mut self, time_ms: u64) {
        *self = Self { ends_ms: self.ends_ms.min(time_ms), ..Self::default() };
    }
}
