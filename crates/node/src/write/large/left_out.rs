//! The deletes that a large write leaves out of its files after a purge: those with an [absent](super::terms) term, and
//! [idle](crate::write::idle) ones with a number or a date.
//!
//! They stay in its lists, and are sorted and counted like the others. If one of them may find something by the time of the
//! commit, the lists are sorted again. So neither the counts nor the number of attempts tell what was left out.

use hexad_model::{Commit, Error, Id, Quad, Result, TermList};
use hexad_store::Presence;
use rustc_hash::FxHashSet;

use super::session::{NO_ANSWER, Session, pause};
use super::terms;
use crate::write::idle::{Search, has_ids, has_value, leaves_idle_out};

/// Idle deletes may fill one part in this many of a record. Further ones are stored.
const RECORD_PARTS: usize = 4;

/// What is left out, as of one commit.
#[derive(Default)]
pub(super) struct LeftOut {
    pub looked_at: Commit,
    /// The session's absent terms, and the ids that some have got since.
    terms: TermList,
    ids: Vec<Option<Id>>,
    /// They have real ids.
    pub deletes: FxHashSet<Quad>,
}

impl LeftOut {
    /// Notes those of the `deletes` that may have to be left out although their terms have ids, or get some.
    pub async fn note(session: &Session, deletes: &[Quad]) -> Result<()> {
        let count_max = session.node.log().record_bytes_max() / RECORD_PARTS / size_of::<Quad>();
        if leaves_idle_out(&session.layout) && session.idle.lock().len() < count_max {
            let quads = Vec::from_iter(deletes.iter().copied().filter(has_value));
            let (never_stored, mut idle) = (never_stored(session, quads).await?, session.idle.lock());
            let room = count_max.saturating_sub(idle.len());
            idle.extend(never_stored.into_iter().take(room));
        }
        Ok(())
    }

    pub async fn find(session: &Session) -> Result<Self> {
        if session.layout.purge.is_blank() {
            return Ok(Self::default());
        }
        let (looked_at, terms) = (session.current_layout().await?.0, session.absent.terms());
        let ids = terms::find(session, &terms).await?;
        let mut left_out = Self { looked_at, terms, ids, deletes: FxHashSet::default() };
        let noted = Vec::from_iter(
            session.idle.lock().iter().map(|quad| left_out.resolve_quad(*quad)).filter(has_ids),
        );
        left_out.deletes.extend(never_stored(session, noted).await?);
        Ok(left_out)
    }

    pub fn is_empty(&self) -> bool {
        self.deletes.is_empty() && !self.ids.contains(&None)
    }

    /// Whether files without the `earlier` deletes are still right.
    pub fn covers(&self, earlier: &Self) -> bool {
        self.ids == earlier.ids && self.deletes.is_superset(&earlier.deletes)
    }

    /// The real id of an absent term that has got one.
    #[inline]
    pub fn resolve(&self, id: Id) -> Id {
        if id.is_temporary() { self.ids[id.counter() as usize].unwrap_or(id) } else { id }
    }

    #[inline]
    pub fn resolve_quad(&self, quad: Quad) -> Quad {
        if self.ids.is_empty() { quad } else { quad.map_ids(|id| self.resolve(id)) }
    }

    /// Whether the delete of a resolved `quad` is among them.
    #[inline]
    pub fn contains(&self, quad: &Quad) -> bool {
        !has_ids(quad) || self.deletes.contains(quad)
    }

    /// The term that a temporary id stands for.
    pub fn term(&self, id: Id) -> hexad_model::TermRef<'_> {
        self.terms.get(id.counter() as usize)
    }

    pub fn absent_hashes(&self) -> impl Iterator<Item = u64> {
        self.terms.iter().zip(&self.ids).filter(|(_, id)| id.is_none()).map(|(term, _)| term.stable_hash())
    }
}

/// Asks the shards, as of the latest commit or a later one.
pub(super) async fn search<T>(
    session: &Session,
    ask: impl for<'a> Fn(Search<'a>) -> futures::future::BoxFuture<'a, Result<T>>,
) -> Result<T> {
    let Session { ref node, deadline, .. } = *session;
    loop {
        let at_least = session.current_layout().await?.0;
        match ask(Search { node, at_least, deadline, looked_at: Commit::MAX }).await {
            Err(Error::Timeout(_)) => pause(NO_ANSWER, deadline).await?,
            answer => return answer,
        }
    }
}

async fn never_stored(session: &Session, quads: Vec<Quad>) -> Result<Vec<Quad>> {
    if quads.is_empty() {
        return Ok(quads);
    }
    let presence = search(session, |mut search| {
        let quads = quads.clone();
        Box::pin(async move { search.presence_of(&quads).await })
    });
    let presence = presence.await?;
    Ok(quads
        .into_iter()
        .zip(presence)
        .filter(|(_, it)| *it == Presence::Never)
        .map(|(quad, _)| quad)
        .collect())
}
