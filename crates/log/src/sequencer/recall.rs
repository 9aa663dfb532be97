//! Reading the end of the log back into a new leader's memory.
//!
//! The writes that were under way when the last leader went looked their terms up before it did. Sending them
//! back would have each wait for the shards to hear of the new term, and then look again.

use hexad_model::{Result, ShardId, Side};
use raft::prelude::Entry;

use super::Sequencer;
use crate::entry::slices_of;
use crate::record::{Additions, ShardEvent};

/// About the most of the log that is read back: a second of heavy writing. No record is taken meanwhile.
pub(crate) const RECALLED_BYTES_MAX: usize = 2 << 20;

impl Sequencer {
    /// A hub's entries that only moved look like inserts, and a load's dictionary like its quads. Both can only
    /// add conflicts.
    pub(super) fn recall(&mut self, entry: &Entry) -> Result<()> {
        let (mut clears, mut deletes, mut inserts) = (Vec::new(), Vec::new(), Vec::new());
        let mut has_adoptions = false;
        for slice in slices_of(entry, ShardId::ALL) {
            let ShardEvent::Changes(changes) = slice.decode()? else {
                self.window.record_unknown(entry.index);
                has_adoptions = true;
                continue;
            };
            for (&id, term) in changes.term_ids.iter().zip(changes.terms.iter()) {
                self.terms.insert(term, id, entry.index);
            }
            // Every slice has all of the clears, and each quad is in one slice for its subject.
            clears = changes.clears;
            for (quads, entries) in [(&mut deletes, changes.deletes), (&mut inserts, changes.inserts)] {
                quads.extend(
                    entries.into_iter().filter(|&(side, _)| side == Side::Subject).map(|(_, quad)| quad),
                );
            }
        }
        self.terms.forget_excess();
        self.growth.record_write(entry.index, &clears, &inserts);
        // After the clears, which a load sends to the shards that get none of its files.
        if has_adoptions {
            self.growth.record_load(entry.index, &[], Additions::UNKNOWN);
        }
        self.window.record(entry.index, clears, deletes, inserts);
        Ok(())
    }
}
