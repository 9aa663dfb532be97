//! Removing a voter without thinning out the copies of what is committed.
//!
//! Raft lets a voter help to commit its own removal. Of three voters, the entries up to that one may then be
//! on the leader and on the voter that leaves, and so in effect on one disk. Raft does not mind, since it
//! trusts disks. Here the leader stops counting a voter as soon as its removal is in the log, so the removal
//! commits only when a majority of those that stay holds it, and everything before it.

use hexad_model::Commit;
use protobuf::Message as _;
use raft::prelude::{ConfChange, ConfChangeType, Entry, EntryType, Message, MessageType};

/// The last entry of the log that removes a voter, and that voter's Raft id.
#[derive(Default)]
pub(super) struct Removal(Option<(Commit, u64)>);

impl Removal {
    /// Looks at entries that have just been appended, perhaps in place of others.
    pub fn note(&mut self, entries: &[Entry]) {
        self.0.take_if(|(index, _)| entries.first().is_some_and(|first| first.index <= *index));
        for entry in entries.iter().filter(|entry| entry.get_entry_type() == EntryType::EntryConfChange) {
            let change = ConfChange::parse_from_bytes(&entry.data).ok();
            let removal = change.filter(|change| change.change_type == ConfChangeType::RemoveNode);
            self.0 = removal.map(|removal| (entry.index, removal.node_id));
        }
    }

    /// Of an even number of voters, any majority less one is a majority of the rest already.
    pub fn discounts(&self, message: &Message, applied: Commit, voters: usize) -> bool {
        message.get_msg_type() == MessageType::MsgAppendResponse
            && !voters.is_multiple_of(2)
            && self.0.is_some_and(|(index, voter)| index > applied && voter == message.from)
    }
}
