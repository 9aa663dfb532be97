//! The ids of a large write's terms.
//!
//! After a purge, any new term may be an erased one, and a write that merely deletes or reads it must not bring it back.
//! Such a term is left [`Absent`], and its deletes are [left out](super::left_out). The log then commits only if it still has no id.

use hexad_model::{Error, GraphTarget, Id, Quad, Result, TermList, TermRef};
use hexad_runtime::{Pool, Reservation};
use parking_lot::Mutex;

use super::PARTS_AT_ONCE;
use super::session::{NO_ANSWER, Session, pause};
use crate::Node;
use crate::write::idle::{cleared_graphs, columns, leaves_idle_out};
use crate::write::{Placeholders, WriteRequest};

/// The hashes of absent terms may fill one part in this many of a record. Further terms are numbered.
const RECORD_PARTS: usize = 2;
/// Of an absent term: in a list that grows, and in the commit's.
const TERM_COPIES: usize = 3;

/// Which new terms a large write numbers.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Numbering {
    #[default]
    All,
    Inserted,
}

/// Terms that had no id, and have been given none.
pub(super) struct Absent(Mutex<(Placeholders, Reservation)>);

impl Absent {
    pub fn new(node: &Node) -> Self {
        Self(Mutex::new((Placeholders::default(), node.env().memory.empty(Pool::Query))))
    }

    /// Its position, unless there is no room.
    fn add(&self, term: TermRef<'_>, count_max: usize) -> Option<u64> {
        let (terms, memory) = &mut *self.0.lock();
        let (count, bytes) = (terms.terms().len(), terms.terms().size_bytes() + term.encoded().len());
        let mut fits =
            || count < count_max && memory.try_resize(TERM_COPIES * (bytes + count * size_of::<u64>()));
        terms.get(term).or_else(|| fits().then(|| terms.id(term))).map(Id::counter)
    }

    pub fn terms(&self) -> TermList {
        self.0.lock().0.terms().clone()
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Need {
    Nothing,
    LookUp,
    Number,
}

/// What each term of a list needs.
struct Needs {
    of_term: Vec<Need>,
    /// Before format 17, the list of commits would tell a limited token which names hidden graphs use, if some had no id.
    of_graphs: Need,
}

impl Needs {
    fn new(Session { node, layout, numbering, .. }: &Session, terms: &TermList, least: Need) -> Option<Self> {
        if *numbering == Numbering::All || layout.purge.is_blank() {
            return None;
        }
        let needs_names = node.hides_graphs(layout) && !leaves_idle_out(layout);
        Some(Self {
            of_term: vec![least; terms.len()],
            of_graphs: if needs_names { Need::Number } else { Need::LookUp },
        })
    }

    fn raise(&mut self, ids: impl Iterator<Item = Id>, need: Need) {
        for position in ids.filter(|id| id.is_temporary()).map(|id| id.counter() as usize) {
            self.of_term[position] = need.max(self.of_term[position]);
        }
    }

    fn add_clears(&mut self, clears: &[GraphTarget]) {
        self.raise(cleared_graphs(clears), self.of_graphs);
    }

    /// An absent term gets a temporary id with its own bucket, whose counter is its position among the `absent`.
    async fn meet(mut self, session: &Session, terms: &TermList, absent: &Absent) -> Result<Vec<Id>> {
        let with = |needs: &[Need], need| Vec::from_iter((0..terms.len()).filter(|&it| needs[it] == need));
        let list = |positions: &[usize]| TermList::from_iter(positions.iter().map(|&it| terms.get(it)));
        let count_max = session.node.log().record_bytes_max() / RECORD_PARTS / size_of::<u64>();
        let mut ids = Vec::from_iter(terms.iter().map(|term| Id::nameless(term.kind())));
        let positions = with(&self.of_term, Need::LookUp);
        for (id, position) in find(session, &list(&positions)).await?.into_iter().zip(positions) {
            let term = terms.get(position);
            let stand_in = |counter| Id::temporary(term.kind(), session.layout.bands.bucket(term), counter);
            match id.or_else(|| absent.add(term, count_max).map(stand_in)) {
                Some(id) => ids[position] = id,
                None => self.of_term[position] = Need::Number,
            }
        }
        let positions = with(&self.of_term, Need::Number);
        for (id, position) in intern(session, &list(&positions)).await?.into_iter().zip(positions) {
            ids[position] = id;
        }
        Ok(ids)
    }
}

/// The ids of the `terms` of some changes.
pub(super) async fn of_changes(
    session: &Session,
    terms: &TermList,
    clears: &[GraphTarget],
    deletes: &[Quad],
    inserts: &[Quad],
) -> Result<Vec<Id>> {
    let Some(mut needs) = Needs::new(session, terms, Need::Nothing) else {
        return intern(session, terms).await;
    };
    needs.raise(inserts.iter().flat_map(columns), Need::Number);
    needs.raise(deletes.iter().flat_map(columns), Need::LookUp);
    needs.raise(deletes.iter().map(|quad| quad.graph), needs.of_graphs);
    needs.add_clears(clears);
    needs.meet(session, terms, &session.absent).await
}

/// The ids of the terms of a commit's clears and reads. An absent term gets the id by which the log knows it.
pub(super) async fn of_commit(
    session: &Session,
    request: &WriteRequest,
    needs_names: bool,
) -> Result<Vec<Id>> {
    let terms = request.terms.terms();
    let Some(mut needs) = Needs::new(session, terms, Need::LookUp) else {
        return intern(session, terms).await;
    };
    if needs_names {
        needs.of_graphs = Need::Number;
    }
    needs.add_clears(&request.clears);
    let ids = needs.meet(session, terms, &Absent::new(&session.node)).await?;
    Ok(terms
        .iter()
        .zip(ids)
        .map(|(term, id)| if id.is_temporary() { hexad_log::unstored(term) } else { id })
        .collect())
}

/// The ids that `terms` have at the latest commit, or a later one.
pub(super) async fn find(session: &Session, terms: &TermList) -> Result<Vec<Option<Id>>> {
    let mut ids = Vec::with_capacity(terms.len());
    while ids.len() < terms.len() {
        let (some, newest) = (some_of(session, terms, ids.len()), session.current_layout().await?.0);
        let found = match session.node.find(&some, newest, session.deadline).await {
            Err(Error::Timeout(_)) => {
                pause(NO_ANSWER, session.deadline).await?;
                continue;
            }
            found => found?,
        };
        ids.extend(found.ids);
    }
    Ok(ids)
}

/// The ids of any number of terms, which are numbered if they are new.
pub(super) async fn intern(session: &Session, terms: &TermList) -> Result<Vec<Id>> {
    let (node, deadline, mut ids) = (&session.node, session.deadline, Vec::with_capacity(terms.len()));
    while ids.len() < terms.len() {
        let some = some_of(session, terms, ids.len());
        ids.extend(loop {
            match node.intern(&some, deadline).await {
                // To number terms twice does no harm.
                Err(Error::Timeout(_)) => pause(NO_ANSWER, deadline).await?,
                Err(Error::Overloaded(reason)) => pause(&reason, deadline).await?,
                outcome => break outcome?,
            }
        });
    }
    Ok(ids)
}

/// As many from `start` on as go into one call.
fn some_of(session: &Session, terms: &TermList, start: usize) -> TermList {
    let bytes_max = session.node.log().record_bytes_max() / (2 * PARTS_AT_ONCE);
    let mut rest = (start..terms.len()).map(|position| terms.get(position)).peekable();
    let mut some = TermList::from_iter(rest.next());
    while let Some(term) = rest.next_if(|term| some.size_bytes() + term.encoded().len() < bytes_max) {
        some.push(term);
    }
    some
}
