//! A turn for a large write. It takes seconds, so beside a steady writer of what it reads, each attempt would conflict.
//!
//! After a conflict, the leader has such writers wait for about as long as the next attempt takes. Nothing rests on that
//! but progress: the attempt is checked like any other.

use hexad_model::{Id, Quad};

use super::PatternIndex;
use crate::loads::LoadId;
use crate::record::{ReadPattern, Write};

/// Well within the default timeout, so that writers are slowed and not refused.
const CLAIM_MS_MAX: u64 = 30_000;
/// The next attempt may take this many times as long as the last.
const SLACK: u64 = 4;
/// The most that it may take to open its load. Its client may have given up.
const OPENING_MS_MAX: u64 = 5000;
/// Between two claims, for those who have waited.
const GAP_MS: u64 = 500;

#[derive(Default)]
pub(super) struct Claim {
    patterns: Vec<ReadPattern>,
    index: PatternIndex,
    /// That of the attempt that failed.
    load: LoadId,
    opens_by_ms: u64,
    ends_ms: u64,
}

impl Claim {
    /// `write` has met a conflict, when its `load` had been open for `took_ms`.
    pub fn note_conflict(&mut self, write: &Write, load: LoadId, took_ms: u64, time_ms: u64) {
        if let Some(reads) = &write.reads
            && took_ms < CLAIM_MS_MAX
            && time_ms >= self.ends_ms + GAP_MS
        {
            *self = Self {
                patterns: reads.patterns.clone(),
                index: reads.patterns.iter().copied().collect(),
                load,
                opens_by_ms: time_ms + OPENING_MS_MAX.min(SLACK * took_ms),
                ends_ms: time_ms + CLAIM_MS_MAX.min(SLACK * took_ms),
            };
        }
    }

    /// `write` is a large one. A small one with the same reads is somebody else's.
    pub fn note_commit(&mut self, write: &Write, time_ms: u64) {
        if write.reads.as_ref().is_some_and(|reads| reads.patterns == self.patterns) {
            self.end(time_ms);
        }
    }

    /// Whether the small `write` must wait, while these `loads` are open.
    pub fn holds_back(
        &mut self,
        write: &Write,
        resolve: impl Fn(Id) -> Id + Copy,
        loads: &[LoadId],
        time_ms: u64,
    ) -> bool {
        if self.patterns.is_empty() {
            return false;
        }
        if time_ms >= self.ends_ms || (time_ms >= self.opens_by_ms && loads.last() < Some(&self.load)) {
            self.end(time_ms);
        }
        let is_read = |quad: &Quad| self.index.matches(quad.map_ids(resolve));
        write.clears.iter().any(|target| self.index.reads_graph(target.map_ids(resolve)))
            || write.deletes.iter().chain(&write.inserts).any(is_read)
    }

    fn end(&mut self, time_ms: u64) {
        *self = Self { ends_ms: self.ends_ms.min(time_ms), ..Self::default() };
    }
}
