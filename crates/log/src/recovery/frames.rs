//! Every intact entry in a folder, whether or not its log still reaches it.
//!
//! A log ends at its first damaged frame, and is of no use without its Raft snapshot. The frames behind the damage, and
//! those in files that were set aside, are as good as any: an index and a Raft term name one entry, in every log.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use hexad_model::{Commit, Error, History, Hubs, Id, RaftTerms, Result, ShardId};
use hexad_runtime::Disk;
use raft::prelude::Entry;
use serde::{Deserialize, Serialize};

use super::Adoption;
use crate::entry::{effect_of, slices_of};
use crate::feed::narrow::events_for;
use crate::record::{ShardEvent, Tick};
use crate::state::{FOUNDING_COMMIT, LayoutChange};
use crate::storage::{self, Listing, Stretch};

/// Where a folder's intact entries are.
pub struct Frames {
    disk: Disk,
    /// By term, and then by first index.
    stretches: Vec<Stretch>,
    /// As [`Listing::unreadable`].
    pub(super) unreadable: Vec<String>,
}

/// What a plan has to know of a folder's [`Frames`].
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Intact {
    /// By term, and then by first index.
    pub pieces: Vec<Piece>,
    /// Of each kind and bucket, the highest id that the entries give to a term.
    pub highest_ids: Vec<Id>,
}

/// Intact entries of one Raft term that follow each other.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Piece {
    pub term: u64,
    pub first: Commit,
    pub last: Commit,
    /// The term of the entry before the first.
    pub(super) previous_term: u64,
    /// The last commit that their frames show to be final.
    pub(super) committed: Commit,
    pub(super) changes: Vec<LayoutChange>,
    pub(super) adoptions: Vec<Adoption>,
}

impl Piece {
    /// Adds `piece` to a list that is built in the order of terms and first indexes, as part of the last if it can.
    pub(super) fn add_to(pieces: &mut Vec<Self>, piece: Self) {
        let Some(known) = pieces.last_mut().filter(|it| it.term == piece.term && piece.first <= it.last + 1)
        else {
            return pieces.push(piece);
        };
        let end = known.last;
        known.changes.extend(piece.changes.into_iter().filter(|change| change.version > end));
        known.adoptions.extend(piece.adoptions.into_iter().filter(|adoption| adoption.commit > end));
        (known.last, known.committed) = (end.max(piece.last), known.committed.max(piece.committed));
    }
}

impl Frames {
    /// Reads all files of entries, and changes none. This blocks.
    pub fn find(disk: &Disk) -> Result<Self> {
        let disk = disk.read_only();
        let Listing { mut stretches, unreadable } = storage::all_stretches(&disk)?;
        stretches.sort_by_key(|stretch| (stretch.end().term, stretch.before().index));
        Ok(Self { disk, stretches, unreadable })
    }

    /// This blocks.
    pub fn summarize(&self) -> Result<Intact> {
        let (mut pieces, mut highest_ids) = (Vec::new(), BTreeMap::new());
        for stretch in &self.stretches {
            let (job, before, end) =
                (stretch.parse(&stretch.read(&self.disk)?)?, stretch.before(), stretch.end());
            let (mut changes, mut adoptions) = (Vec::new(), Vec::new());
            for entry in &job.entries {
                let effect = effect_of(entry)?;
                changes.extend(effect.layout);
                adoptions.extend(Adoption::all_in(entry)?);
                for id in effect.new_ids {
                    let highest = highest_ids.entry((id.tag(), id.bucket())).or_insert(id);
                    *highest = id.max(*highest);
                }
            }
            let (term, first, last) = (end.term, before.index + 1, end.index);
            let (previous_term, committed) = (before.term, job.committed);
            Piece::add_to(
                &mut pieces,
                Piece { term, first, last, previous_term, committed, changes, adoptions },
            );
        }
        Ok(Intact { pieces, highest_ids: highest_ids.into_values().collect() })
    }

    /// Passes a shard's part of each of `commits` to `apply`, in order, as its feed would. This blocks.
    ///
    /// `terms` tell those commits from a deposed leader's entries. `hubs` must be those of a layout that is no older.
    pub fn replay(
        &self,
        shard: ShardId,
        commits: RangeInclusive<Commit>,
        terms: &RaftTerms,
        hubs: &Hubs,
        mut apply: impl FnMut(Tick) -> Result<()>,
    ) -> Result<()> {
        self.read(commits, terms, |entry| {
            let unfit = || {
                Error::Invalid(format!("the bulk load in entry {} does not fit shard {shard}", entry.index))
            };
            let events =
                events_for(shard, &Vec::from_iter(slices_of(entry, shard)), hubs)?.ok_or_else(unfit)?;
            let mut terms = RaftTerms::default();
            terms.push(entry.index, entry.term);
            apply(Tick {
                through: entry.index,
                events,
                layout_version: entry.index,
                is_current: false,
                terms,
            })
        })
    }

    /// Visits what the intact entries of `history` do to a shard, or to one that overlaps it, in no order. This blocks.
    pub fn for_each_event(
        &self,
        shard: ShardId,
        history: &History,
        mut visit: impl FnMut(Commit, ShardId, ShardEvent) -> Result<()>,
    ) -> Result<()> {
        // A deposed leader may have given the same ids to other terms. If the history no longer says, the latest leader comes first.
        let may_be_committed = |it: &&Entry| {
            it.index <= history.through()
                && history.terms().term_at(it.index).is_none_or(|term| term == it.term)
        };
        for stretch in self.stretches.iter().rev() {
            for entry in stretch.parse(&stretch.read(&self.disk)?)?.entries.iter().filter(may_be_committed) {
                effect_of(entry)?;
                slices_of(entry, shard)
                    .try_for_each(|slice| visit(entry.index, slice.shard, slice.decode()?))?;
            }
        }
        Ok(())
    }

    /// Visits the entries that have these numbers and `terms`, in order. It fails if one is missing.
    pub(super) fn read(
        &self,
        commits: RangeInclusive<Commit>,
        terms: &RaftTerms,
        mut visit: impl FnMut(&Entry) -> Result<()>,
    ) -> Result<()> {
        // The founding commit has no entry.
        let mut next = (FOUNDING_COMMIT + 1).max(*commits.start());
        let is_wanted = |index, term| commits.contains(&index) && terms.term_at(index) == Some(term);
        // Terms never fall, so the stretches come in the order in which they are needed.
        for stretch in &self.stretches {
            let (before, end) = (stretch.before(), stretch.end());
            if !(before.index + 1..=end.index).contains(&next) || !is_wanted(next, end.term) {
                continue;
            }
            for entry in &stretch.parse(&stretch.read(&self.disk)?)?.entries {
                if entry.index == next && is_wanted(next, entry.term) {
                    effect_of(entry)?;
                    visit(entry)?;
                    next += 1;
                }
            }
        }
        if commits.contains(&next) {
            return Err(Error::Invalid("the commit log has changed since it was inspected".into()));
        }
        Ok(())
    }
}
