//! Which snapshots a store can still give: all from some commit on, and before that those with a tag.
//!
//! ```text
//!    tag         tag           oldest ─────────── horizon ─────────── applied
//!     ●           ●              ●●●●●●●●●●●●●●●●●●●●●●●●●●●●●●●●●●●●●●●●●
//! ```
//!
//! No reader can tell apart the commits between two of those, so a merge rounds each up to the next. The *horizon* says
//! more: from there on the store can also be rolled back or split.

use std::ops::Range;
use std::sync::Arc;

use hexad_model::{Commit, Hub, Layout, Timeline};
use serde::{Deserialize, Serialize};

use crate::ShardStore;

/// It only ever narrows.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retained {
    /// Every snapshot from this one on.
    pub oldest: Commit,
    /// Rising.
    pub(crate) tagged: Arc<[Commit]>,
    /// The version of the layout that `tagged` is from. An older one, as a node has when it copies a store, lacks some.
    pub(crate) layout_version: Commit,
}

impl Retained {
    pub fn from(oldest: Commit) -> Self {
        Self { oldest, ..Self::default() }
    }

    pub(crate) fn new(oldest: Commit, tagged: impl Iterator<Item = Commit>, layout_version: Commit) -> Self {
        let mut tagged = Vec::from_iter(tagged.filter(|&commit| commit < oldest));
        tagged.sort_unstable();
        tagged.dedup();
        let layout_version = if tagged.is_empty() { 0 } else { layout_version };
        Self { oldest, tagged: tagged.into(), layout_version }
    }

    pub fn contains(&self, commit: Commit) -> bool {
        commit >= self.oldest || self.tagged.binary_search(&commit).is_ok()
    }

    /// Whether it has a snapshot from before `commit`.
    pub fn begins_before(&self, commit: Commit) -> bool {
        self.first_with(0) < commit
    }

    /// Whether `hub` is spreading in one of the snapshots up to `last`.
    pub fn sees_spreading(&self, hub: Hub, last: Commit) -> bool {
        let first = self.first_with(hub.spreading_from);
        first <= last && hub.spread_from.is_none_or(|spread| first < spread)
    }

    /// For a store that ends at `at`, without the history up to the last spreading that had ended by then. The tags of
    /// `layout` stay, unless a hub was spreading at them.
    pub fn without_spreading(&self, layout: &Layout, at: Commit) -> Self {
        let ends = layout.hubs.iter().filter_map(|(_, hub)| hub.spread_from).filter(|&end| end <= at);
        let stays =
            |&tag: &Commit| self.contains(tag) && layout.hubs.last_commit_without_spreading(tag) == tag;
        let tagged = self.tagged.iter().chain(layout.timeline.tags().values()).copied().filter(stays);
        Self::new(ends.fold(self.oldest, Commit::max), tagged, self.layout_version.max(layout.version))
            .through(at)
    }

    /// The first snapshot that holds `commit`.
    pub(crate) fn first_with(&self, commit: Commit) -> Commit {
        let next_tag = self.tagged.get(self.tagged.partition_point(|&tag| tag < commit));
        next_tag.map_or(self.oldest, |&tag| tag.min(self.oldest)).max(commit)
    }

    /// Whether a snapshot among `commits` has a tag.
    pub(crate) fn has_tag_within(&self, commits: Range<Commit>) -> bool {
        let next_tag = self.tagged.get(self.tagged.partition_point(|&tag| tag < commits.start));
        next_tag.is_some_and(|tag| commits.contains(tag))
    }

    /// For a store that is cut back to the commit `at`.
    pub(crate) fn through(&self, at: Commit) -> Self {
        Self::new(self.oldest.min(at), self.tagged.iter().copied(), self.layout_version.min(at))
    }

    /// The snapshots that are in both.
    pub(crate) fn shared_with(&self, other: &Self) -> Self {
        let tagged = self.tagged.iter().chain(&*other.tagged).copied();
        Self::new(
            self.oldest.max(other.oldest),
            tagged.filter(|&commit| self.contains(commit) && other.contains(commit)),
            self.layout_version.max(other.layout_version),
        )
    }
}

impl ShardStore {
    /// The snapshots that can be taken, up to the commit that is applied.
    pub fn retained(&self) -> Retained {
        self.state.lock().retained.clone()
    }

    /// Lets compaction forget the history before `commit`. Snapshots that exist are not affected.
    pub fn set_horizon(&self, commit: Commit) {
        let mut state = self.state.lock();
        state.horizon = commit.min(state.applied).max(state.horizon);
        state.retained = Retained::from(state.horizon);
    }

    /// As [`Self::set_horizon`], but the snapshots that `layout` keeps stay.
    pub fn set_horizon_within(&self, commit: Commit, layout: &Layout) {
        let mut state = self.state.lock();
        state.horizon = commit.min(state.applied).max(state.horizon);
        let (timeline, has_floor) = (&layout.timeline, layout.format >= Timeline::SINCE);
        // A layout without a floor may have been followed by one that has it.
        if layout.version
            >= if has_floor { state.retained.layout_version } else { state.lineage.layout_version }
        {
            let oldest = if has_floor { state.horizon.min(timeline.floor()) } else { state.horizon };
            let wanted = Retained::new(oldest, timeline.tags().values().copied(), layout.version);
            // A split must be able to tell which of a hub's entries had moved, in a snapshot from while they were moving.
            let hubs = layout
                .hubs
                .iter()
                .map(|(_, hub)| hub)
                .filter(|&hub| has_floor && wanted.sees_spreading(hub, Commit::MAX));
            let tagged = wanted.tagged.iter().copied().chain(hubs.map(|hub| hub.spreading_from - 1));
            state.retained = state.retained.shared_with(&Retained::new(oldest, tagged, layout.version));
        }
    }
}
