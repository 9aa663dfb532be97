//! Making the [notes](crate::Notes) of writes, and storing them as pages.

use std::time::SystemTime;

use hexad_model::{Commit, GraphTarget};

use super::{Draft, Proposal, Sequencer};
use crate::CommitNote;
use crate::record::{Authorship, Outcome, Record, Write};

/// A JWT's subject can be as long as its provider likes.
const AUTHOR_BYTES_MAX: usize = 256;

/// What a record's sender says of it.
pub(crate) struct Provenance {
    pub(super) note: CommitNote,
    pub(super) reverts: Option<Commit>,
}

impl Provenance {
    /// `None` unless it has an author. The sequencer adds the graphs that it sees.
    pub fn of(record: &Record, now: SystemTime) -> Option<Self> {
        let (Authorship { name, loaded_graphs }, reverts) = match record {
            Record::Authored(authorship, _) => (authorship, None),
            Record::Revert(authorship, commit, _) => (authorship, Some(*commit)),
            _ => return None,
        };
        let mut note = CommitNote {
            unix_ms: now.duration_since(SystemTime::UNIX_EPOCH).map_or(0, |since| since.as_millis() as u64),
            author: name[..name.floor_char_boundary(AUTHOR_BYTES_MAX)].to_owned(),
            graphs: Vec::new(),
            has_more_graphs: loaded_graphs.is_none(),
        };
        note.add_graphs(loaded_graphs.iter().flatten().copied().map(GraphTarget::One));
        Some(Self { note, reverts })
    }
}

impl Draft {
    pub(super) fn note_graphs(&mut self, graphs: impl IntoIterator<Item = GraphTarget>) {
        if let Some(note) = &mut self.effect.note {
            note.add_graphs(graphs);
        }
    }
}

impl Sequencer {
    /// An entry that stores the latest notes as a term, if the last commit has filled their page.
    pub fn store_full_page(&mut self, time_ms: u64) -> Option<Proposal> {
        // Then the last commit is no change of voters, which nothing may follow at once.
        self.state.notes.latest().last().filter(|(commit, _)| *commit == self.last)?;
        let terms = [self.state.notes.full_page()?.as_ref()].into_iter().collect();
        // It has the last commit in it, so it is new.
        let (write, mut draft) =
            (Write { terms, looked_up_at: Commit::MAX, ..Write::default() }, self.draft(time_ms));
        let Ok(Outcome::Committed { ids, .. }) = self.write(&write, None, &mut draft) else { return None };
        draft.effect.page_of_notes = Some(ids[0]);
        Some(self.finish(draft))
    }
}
