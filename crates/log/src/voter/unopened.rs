//! A voter that cannot open its log, for a bad sector or a full disk.
//!
//! After a cold start the others wait for every voter's answer to their [survey](super::survey). So this one answers from
//! what it can read, as a voter would whose entries are all damaged: it offers none, and says how far they went. That
//! changes no file. It does so only while another voter has all that its own note names, since the others may be old copies.

use hexad_model::Commit;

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
    /// Whether another voter's log is as new as that.
    pub is_covered: bool,
    /// Whether half of the voters have sound logs, with every entry that this one has noted as committed.
    is_outvoted: bool,
}

impl Unopened {
    /// Reads the folder, and asks the other voters. `None` if its note cannot be read, or does not speak for its voter.
    pub async fn examine(shared: &Shared) -> Option<Self> {
        let disk = shared.env.disk.read_only();
        let options = ScanOptions { is_unreadable_damaged: true, through: Commit::MAX };
        let scan = shared.env.tasks.blocking(move || Scan::run(&disk, options, |_| Ok(()))).await.ok()?;
        let synced = scan.synced_max().max(scan.end());
        let committed = scan.known_committed.max(scan.hard_state.lost_through);
        let term = scan.hard_state.term;
        if !scan.has_own_note() || synced.index == 0 || scan.end() < scan.hard_state.stand_in_until {
            return None;
        }
        drop(scan);

        let voters = shared.layouts.voters();
        let replies = ask_voters(shared, &voters).await;
        let is_sound = |reply: &&SurveyReply| {
            reply.lost_entry.is_none() && !reply.is_stand_in && reply.last.index >= committed.max(1)
        };
        let sound = Vec::from_iter(replies.values().filter(is_sound));
        let is_covered = sound.iter().any(|reply| reply.last >= synced);
        Some(Self { term, synced, committed, is_covered, is_outvoted: sound.len() * 2 >= voters.len() })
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

    /// Whether the other voters could go on if its files were damaged, although they may be too few to elect a leader alone.
    pub fn is_replaceable(self) -> bool {
        self.is_covered || self.is_outvoted
    }
}
