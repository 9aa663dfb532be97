//! Refuses the records that some member could not hold. A replica cannot refuse a commit, so the leader must.
//!
//! A commit has to fit in the member with the least memory. Its clears count once for each shard, since every shard's
//! slice lists them all.
//!
//! A shard also keeps each clear in memory, until no snapshot can need what it hides and a merge has removed that.
//! Only the members know when that is. So they report their [`ClearRoom`], and the leader subtracts the clears that it
//! has let in since.

use std::collections::VecDeque;

use hexad_model::{Commit, Error, GraphTarget, Result};

use super::{Decision, Provenance, Sequencer};
use crate::loads::{LoadRecord, LoadStep};
use crate::record::{Record, Remarks};
use crate::state::Key;

/// How many clears a new leader lets in before the members have reported. With tags it lets in none: they might never
/// be forgotten, and each election would add more.
const UNREPORTED_CLEARS_MAX: usize = 256;
/// One part in this many of the room is kept for writes with few clears, such as a `PUT`.
const KEPT_PARTS: usize = 4;
const FEW_CLEARS_MAX: usize = 16;

/// How many clears there is memory for, if each goes to every shard.
#[derive(Debug, Clone, Copy, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct ClearRoom {
    /// If no shard kept any.
    pub capacity: usize,
    /// Beside those of the commits up to `counted_through`.
    pub free: usize,
    pub counted_through: Commit,
}

impl ClearRoom {
    /// The room of a node that holds no shard.
    pub const UNLIMITED: Self = Self { capacity: usize::MAX, free: usize::MAX, counted_through: Commit::MAX };

    /// The room that both of two nodes have.
    #[must_use]
    pub fn shared_with(self, other: Self) -> Self {
        Self {
            capacity: self.capacity.min(other.capacity),
            free: self.free.min(other.free),
            counted_through: self.counted_through.min(other.counted_through),
        }
    }
}

/// The clears of this term that some member may not have counted yet. There are no more than there was room for.
#[derive(Default)]
pub(super) struct RecentClears {
    by_commit: VecDeque<(Commit, usize)>,
    total: usize,
}

impl RecentClears {
    fn add(&mut self, commit: Commit, count: usize) {
        self.by_commit.push_back((commit, count));
        self.total += count;
    }

    fn check_room(&mut self, count: usize, room: Option<ClearRoom>, has_tags: bool) -> Result<()> {
        let Some(ClearRoom { capacity, free, counted_through }) = room else {
            if has_tags || self.total + count > UNREPORTED_CLEARS_MAX {
                return Err(Error::Overloaded(
                    "the nodes have yet to say how many graphs may be cleared".into(),
                ));
            }
            return Ok(());
        };
        while let Some((_, counted)) = self.by_commit.pop_front_if(|(commit, _)| *commit <= counted_through) {
            self.total -= counted;
        }
        let kept = if count > FEW_CLEARS_MAX { capacity / KEPT_PARTS } else { 0 };
        if count > capacity - kept {
            return Err(Error::OverBudget(format!(
                "the nodes have memory to clear or drop {} graphs at a time, and this names more; split it",
                capacity - kept
            )));
        }
        if self.total + count > free.saturating_sub(kept) {
            return Err(Error::Exhausted(
                "the nodes remember as many cleared, dropped and replaced graphs as their memory allows; each is \
                 forgotten after `history` or `query_time_max`, whichever is longer, unless a tag is older than it"
                    .into(),
            ));
        }
        Ok(())
    }
}

impl Sequencer {
    /// Decides on a record for which there is no [`Sequencer::earlier_commit`], or fails if a member could not hold it.
    /// `room` is what the members have last reported to this leader.
    pub fn decide_if_it_fits(
        &mut self,
        request: Key,
        (record, remarks): (&Record, Remarks<'_>),
        provenance: Option<Provenance>,
        time_ms: u64,
        room: Option<ClearRoom>,
    ) -> Result<Decision> {
        let (placement, clears) = (&self.state.layout.placement, self.count_clears(record));
        self.limits.check_commit(placement, record.size_bytes(), "use `hexad load`")?;
        if let Record::Write(write) | Record::BoundedWrite(write, _) | Record::WriteBeside(write, _) = record
        {
            write.terms.iter().try_for_each(|term| term.parts().check_length())?;
        }
        if clears == 0 {
            return self.decide(request, (record, remarks), provenance, time_ms);
        }
        let copied_bytes = clears * (placement.shards().len() - 1) * size_of::<GraphTarget>();
        let advice = "clear or drop fewer graphs at a time";
        self.limits.check_commit(placement, record.size_bytes() + copied_bytes, advice)?;
        self.clears.check_room(clears, room, !self.state.layout.timeline.tags().is_empty())?;
        let decision = self.decide(request, (record, remarks), provenance, time_ms)?;
        if let Decision::Propose(proposal, _) = &decision {
            self.clears.add(proposal.commit, clears);
        }
        Ok(decision)
    }

    /// How many clears the record gives each shard.
    fn count_clears(&self, record: &Record) -> usize {
        match record {
            Record::Write(write)
            | Record::BoundedWrite(write, _)
            | Record::WriteBeside(write, _)
            | Record::LargeWrite(write, _)
            | Record::LargeWriteWith(write, ..) => self.delivered_clears(write).count(),
            Record::Load(LoadRecord::Step(_, LoadStep::ClearAtCommit(_))) => 1,
            _ => 0,
        }
    }
}
