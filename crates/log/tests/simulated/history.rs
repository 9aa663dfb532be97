//! All that the clients of the log were told during a run, checked against itself and the promises.

use std::collections::{BTreeMap, BTreeSet};

use hexad_log::{ShardEvent, Tick};
use hexad_model::{Commit, Id, Quad, ShardId, Term};

use crate::cluster::inserted_by;

#[derive(Default)]
pub struct History {
    /// Tells the writers and readers to stop.
    pub is_over: bool,
    /// The newest commit that has been acknowledged or read.
    pub newest: Commit,
    pub acknowledged: BTreeMap<Quad, Commit>,
    /// Writes of which the client was told that nothing had changed.
    pub refused: BTreeSet<Quad>,
    /// What each shard's feeds have delivered, and up to where.
    shards: BTreeMap<ShardId, (Commit, BTreeMap<Commit, ShardEvent>)>,
    delivered: BTreeMap<Quad, Commit>,
    ids: BTreeMap<Term, Id>,
    terms: BTreeMap<Id, Term>,
    /// The terms that a feed has delivered.
    dictionary: BTreeSet<Term>,
}

impl History {
    /// Every feed of a shard must deliver the same events.
    pub fn deliver(&mut self, shard: ShardId, after: Commit, tick: Tick) {
        let (through, events) = self.shards.entry(shard).or_default();
        assert!(after <= *through && after <= tick.through);
        let (old, new): (Vec<_>, Vec<_>) = tick.events.into_iter().partition(|(commit, _)| commit <= through);
        let expected = events.range(after + 1..).take_while(|(commit, _)| **commit <= tick.through);
        let expected: Vec<_> = expected.map(|(&commit, event)| (commit, event.clone())).collect();
        assert_eq!(old, expected, "two feeds of shard {shard} disagree after commit {after}");
        *through = tick.through.max(*through);
        events.extend(new.iter().cloned());

        for (commit, event) in new {
            for quad in inserted_by(&event) {
                let earlier = self.delivered.insert(quad, commit);
                assert_eq!(earlier, None, "a write was committed again at {commit}");
            }
            let ShardEvent::Changes(changes) = event else { continue };
            for (&id, term) in changes.term_ids.iter().zip(changes.terms.iter()) {
                assert!(self.dictionary.insert(term.to_owned()), "{term:?} was numbered twice");
                self.number(term.to_owned(), id);
            }
        }
    }

    pub fn number(&mut self, term: Term, id: Id) {
        assert_eq!(*self.ids.entry(term.clone()).or_insert(id), id, "{term:?} has two ids");
        assert_eq!(*self.terms.entry(id).or_insert(term.clone()), term, "{id:?} has two terms");
    }

    pub fn through(&self, shard: ShardId) -> Commit {
        self.shards.get(&shard).map_or(0, |(through, _)| *through)
    }

    pub fn has_term(&self, term: &Term) -> bool {
        self.dictionary.contains(term)
    }

    /// Once every shard has been delivered up to `newest`.
    pub fn check(&self) {
        for (quad, commit) in &self.acknowledged {
            assert_eq!(self.delivered.get(quad), Some(commit), "an acknowledged write is missing");
        }
        for quad in &self.refused {
            assert_eq!(self.delivered.get(quad), None, "a refused write was committed");
        }
        assert!(
            self.ids.keys().all(|term| self.dictionary.contains(term)),
            "an id was given but not delivered"
        );
    }
}
