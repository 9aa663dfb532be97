//! A purge removes what has been deleted from every file. This is what the log records of it.
//!
//! It is the only thing that takes a term out of a dictionary. The id is not given out again, so it never means another
//! term. But the term gets a new id if it is written again, so **an id that was found by its text holds only until the next
//! erasure**. `journal/purge.md` lists who keeps such ids, and how each is fenced.

use serde::{Deserialize, Serialize};

use crate::{Commit, Format, HubState, Id, Layout};

/// How far the latest purge has come. All is zero in a cluster that has had none.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Purge {
    /// It removes what had been deleted by this commit.
    pub through: Commit,
    pub began_at: Commit,
    /// The last [`Erasure`], of this purge or an earlier one.
    pub erased_at: Commit,
    /// When a purge last had no term left to erase. Nodes may then still have old files to remove.
    pub ended_at: Commit,
}

/// What a cache, a derived file or an answer has taken from the stores, and as of which commit. Whatever keeps such a thing
/// keeps this with it, and gives it up once a purge [outdates](Purge::outdates) it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Vintage {
    /// Ids that were found by their text.
    Ids(Commit),
    /// Anything that shows which terms belong together. A purge that erases no term removes triples all the same.
    Triples(Commit),
}

impl Purge {
    /// Whether this purge, or an earlier one, may have removed some of what was taken.
    pub fn outdates(&self, vintage: Vintage) -> bool {
        match vintage {
            Vintage::Ids(commit) => commit < self.erased_at,
            Vintage::Triples(commit) => commit < self.began_at,
        }
    }

    pub fn is_blank(&self) -> bool {
        *self == Self::default()
    }

    pub fn is_erasing(&self) -> bool {
        self.ended_at < self.began_at
    }

    pub fn has_ended(&self) -> bool {
        !self.is_blank() && !self.is_erasing()
    }

    /// No commit after the result has used a term that was erased by the `latest`. It does not tell whether any was erased.
    pub fn spares_after(&self, latest: Commit) -> Commit {
        if self.is_erasing() { latest } else { self.ended_at.max(self.erased_at).min(latest) }
    }

    /// After a recovery that goes on from `last_kept`. A store that is rolled back does not regain its terms, so the
    /// first new commit counts as an erasure. A purge whose end is dropped goes on.
    pub fn recovered(self, last_kept: Commit) -> Self {
        if self.is_blank() {
            return self;
        }
        Self {
            through: self.through.min(last_kept),
            began_at: self.began_at.min(last_kept + 1),
            erased_at: last_kept + 1,
            ended_at: if self.ended_at <= last_kept { self.ended_at } else { 0 },
        }
    }
}

/// One shard's slice of a commit that removes terms.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Erasure {
    pub ids: Vec<Id>,
    /// No snapshot from this one on uses them, and none of those that are `tagged`. Any other may.
    pub floor: Commit,
    pub tagged: Vec<Commit>,
    /// The shard can no longer be rolled back to before this commit. It is at least the floor.
    pub horizon: Commit,
}

impl Layout {
    /// The snapshots that stores keep for a tag on `commit`: its own, and the one before each hub that was then spreading.
    pub fn snapshots_kept_for(&self, commit: Commit) -> impl Iterator<Item = Commit> {
        let spreading =
            self.hubs.iter().filter(move |&(id, _)| self.hubs.state(id, commit) == HubState::Spreading);
        spreading.map(|(_, hub)| hub.spreading_from - 1).chain([commit])
    }

    /// After a purge the log must be trimmed past this commit.
    pub fn last_purged_commit(&self) -> Commit {
        let Purge { through, erased_at, ended_at, began_at } = self.purge;
        // Until then the layout had the text of their prefixes.
        let hashed_at = if self.bands.is_empty() { 0 } else { began_at };
        if self.format >= Format::V16 { through.max(hashed_at).max(erased_at.min(ended_at)) } else { through }
    }

    /// The [`Erasure::horizon`] that one would have now. A recovery thus never goes back to before the purge began.
    pub fn erasure_horizon(&self) -> Commit {
        self.timeline.floor().max(self.purge.began_at)
    }
}
