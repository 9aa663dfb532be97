//! A voter that cannot open its log, for a bad sector or a full disk.
//!
//! After a cold start the others wait for every voter's answer to their [survey](super::survey). So this one answers from
//! what it can read, as a voter would whose entries are all damaged: it offers none, and says how far they went. That
//! changes no file, and the others go on only if they have all that it may have helped to commit.

use hexad_model::Commit;
use hexad_runtime::Disk;

use super::messages::SurveyReply;
use super::survey::ask_voters;
use crate::client::Shared;
use crate::storage::{Position, Scan, ScanOptions};

/// What the files of a log that cannot be opened still show.
#[derive(Clone, Copy)]
pub(crate) struct Unopened {
    term: u64,
    /// The last entry that the voter can have acknowledged.
    synced: Position,
    committed: Commit,
}

impl Unopened {
    /// `None` if the folder cannot be read at all, or does not speak for its voter. This blocks.
    pub fn read(disk: &Disk) -> Option<Self> {
        let options = ScanOptions { is_unreadable_damaged: true, through: Commit::MAX };
        let scan = Scan::run(&disk.read_only(), options, |_| Ok(())).ok()?;
        let synced = scan.synced_max().max(scan.end());
        let committed = scan.known_committed.max(scan.hard_state.lost_through);
        let is_stand_in = scan.end() < scan.hard_state.stand_in_until;
        (synced.index > 0 && !is_stand_in).then_some(Self { term: scan.hard_state.term, synced, committed })
    }

    pub fn answer_survey(self, shared: &Shared) -> SurveyReply {
        SurveyReply {
            term: self.term,
            lost_through: self.committed,
            lost_entry: Some(self.synced),
            is_abstaining: true,
            layout_version: shared.layouts.current().version,
            incarnations: shared.incarnations.vector(),
            ..SurveyReply::default()
        }
    }

    /// Whether the other voters can replace this log, although they may be too few to elect a leader without it.
    pub async fn is_replaceable(self, shared: &Shared) -> bool {
        let voters = shared.layouts.voters();
        let replies = ask_voters(shared, &voters).await;
        let is_sound = |reply: &&SurveyReply| {
            reply.lost_entry.is_none() && !reply.is_stand_in && reply.last.index >= self.committed.max(1)
        };
        let sound = Vec::from_iter(replies.values().filter(is_sound));
        sound.len() * 2 >= voters.len() || sound.iter().any(|reply| reply.last >= self.synced)
    }
}
