//! Making the [notes](crate::Notes) of writes, and storing them as pages.

use std::time::SystemTime;

use hexad_model::{Commit, GraphTarget, Id, Term};

use super::{Draft, Proposal, Sequencer, Verdict};
use crate::record::{Authorship, Outcome, Record, Remarks, Write};
use crate::{CommitNote, GraphsPage};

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
        let (Authorship { name, loaded_graphs }, reverts) = match record.without_warrant() {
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
    /// Those of a load's files, if its sender has listed them all.
    pub(super) fn loaded_graphs(&self) -> Option<Vec<GraphTarget>> {
        self.effect.note.as_ref().filter(|note| !note.has_more_graphs).map(|note| note.graphs.clone())
    }

    /// Those that a load's files may change.
    pub(super) fn loaded_targets(&self) -> impl Iterator<Item = GraphTarget> + use<> {
        self.loaded_graphs().unwrap_or_else(|| vec![GraphTarget::All]).into_iter()
    }

    pub(super) fn note_clears(&mut self, clears: &[GraphTarget]) {
        self.note_graphs(clears.iter().copied().filter(|it| !matches!(it, GraphTarget::One(_))));
        self.note_graphs(clears.iter().copied());
    }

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
        // It has the last commit in it, so it is new.
        let (page, mut draft) = (self.state.notes.full_page()?, self.draft(time_ms));
        draft.effect.page_of_notes = Some(self.store_new_term(&page, &mut draft).ok()?);
        Some(self.finish(draft))
    }

    pub(super) fn list_graphs(
        &mut self,
        commit: Commit,
        graphs: &[Id],
        next: Option<Id>,
        is_first: bool,
        draft: &mut Draft,
    ) -> Verdict {
        let earlier_list = self.state.notes.graph_list;
        if earlier_list.is_some_and(|(listed, _)| listed >= commit) {
            return Err(Outcome::Refused("its graphs are listed already".into()));
        }
        let page = GraphsPage { stored_at: draft.commit, graphs: graphs.to_vec(), next, earlier_list };
        let id = self.store_new_term(&page.to_term(), draft)?;
        draft.effect.graph_list = is_first.then_some((commit, id));
        Ok(Outcome::Committed { commit: draft.commit, ids: vec![id] })
    }

    fn store_new_term(&mut self, term: &Term, draft: &mut Draft) -> Result<Id, Outcome> {
        let terms = [term.as_ref()].into_iter().collect();
        match self.write(
            &Write { terms, looked_up_at: Commit::MAX, ..Write::default() },
            None,
            None,
            Remarks::default(),
            draft,
        )? {
            Outcome::Committed { ids, .. } => Ok(ids[0]),
            other => Err(other),
        }
    }
}
