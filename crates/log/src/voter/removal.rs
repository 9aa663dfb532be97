//! Removing a voter without thinning out the copies of what is committed.
//!
//! Raft lets a voter help to commit its own removal. Of three voters, the entries up to that one may then be
//! on the leader and on the voter that leaves, and so in effect on one disk. Raft does not mind, since it
//! trusts disks. Here the leader stops counting a voter as soon as its removal is in the log, so the removal
//! commits only when a majority of those that stay holds it, and everything before it.

use std::collections::BTreeMap;

use hexad_model::Commit;
use protobuf::Message as _;
use raft::Raft;
use raft::prelude::{ConfChange, ConfChangeType, Entry, EntryType, Message, MessageType};

use crate::state::majority;
use crate::storage::RaftStorage;

/// The last entry of the log that removes a voter, if there is one.
#[derive(Default)]
pub(super) struct Removal(Option<Pending>);

struct Pending {
    index: Commit,
    /// A Raft id.
    voter: u64,
    /// If that voter leads: the followers that hold its whole log, each with the term in which it said so.
    holders: BTreeMap<u64, u64>,
}

impl Removal {
    /// Looks at entries that have just been appended, perhaps in place of others.
    pub fn note(&mut self, entries: &[Entry]) {
        self.0.take_if(|pending| entries.first().is_some_and(|first| first.index <= pending.index));
        for entry in entries.iter().filter(|entry| entry.get_entry_type() == EntryType::EntryConfChange) {
            let change = ConfChange::parse_from_bytes(&entry.data).ok();
            let removal = change.filter(|change| change.change_type == ConfChangeType::RemoveNode);
            self.0 =
                removal.map(|it| Pending { index: entry.index, voter: it.node_id, holders: BTreeMap::new() });
        }
    }

    /// Forgets what this voter has acknowledged.
    pub fn forget(&mut self, voter: u64) {
        self.0.iter_mut().for_each(|pending| _ = pending.holders.remove(&voter));
    }

    /// Whether Raft must not see this acknowledgement. One that is dropped is asked for again.
    pub fn discounts(&mut self, message: &Message, raft: &Raft<RaftStorage>) -> bool {
        let voters = raft.prs().iter().len();
        let Some(pending) = self.0.as_mut().filter(|pending| pending.index > raft.raft_log.applied) else {
            return false;
        };
        // Of an even number of voters, any majority less one is a majority of the rest already.
        if message.get_msg_type() != MessageType::MsgAppendResponse || voters.is_multiple_of(2) {
            return false;
        }
        if pending.voter != raft.id {
            return pending.voter == message.from;
        }
        // It was elected with its own removal in its log, and Raft always counts the leader. Only the entry that
        // began its term can commit anything, so acknowledgements of that wait until there are enough without it.
        if message.reject || message.term != raft.term || message.index < raft.raft_log.last_index() {
            return false;
        }
        pending.holders.insert(message.from, message.term);
        pending.holders.values().filter(|&&term| term == raft.term).count() < majority(voters - 1)
    }
}
