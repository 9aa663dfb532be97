//! Backward edges for the varied mix, gathered on demand.
//!
//! Which ones a template needs depends on what its earlier hops find. So its queries are evaluated with what
//! has been gathered, they report what they missed, and one pass over the generator for each predicate
//! gathers that for all of them. A query is complete after one such round for each of its backward hops.

use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};

use super::history::History;
use super::inbound::Inbound;
use crate::graph::{Entity, Graph, Kind, Link, Predicate};
use crate::workload::varied::Term;

/// Predicates and objects whose subjects are needed.
pub type Wanted = FxHashSet<(Predicate, Term)>;

/// Subjects that ever had a predicate and object, at any moment.
#[derive(Default)]
pub struct Backward {
    /// What each round gathered.
    links: FxHashMap<Link, Vec<Inbound>>,
    literals: FxHashMap<(Predicate, Term), Vec<Entity>>,
}

impl Backward {
    /// `None` if they have not been gathered.
    pub fn subjects(&self, predicate: Predicate, object: &Term) -> Option<impl Iterator<Item = Entity>> {
        let subjects = match (predicate.link(), object) {
            (Some(link), Term::Entity(object)) => {
                let round = self.links.get(&link)?.iter().find(|round| round.covers(object.number))?;
                round.subjects(object.number).map(|number| Entity::new(link.subject(), number)).collect()
            }
            _ => self.literals.get(&(predicate, object.clone()))?.clone(),
        };
        Some(subjects.into_iter())
    }

    pub fn gather(&mut self, graph: &Graph, history: &History, wanted: Wanted) {
        let mut links = FxHashMap::<Link, Vec<u32>>::default();
        let mut literals = FxHashMap::<Predicate, FxHashSet<Term>>::default();
        for (predicate, object) in wanted {
            match (predicate.link(), object) {
                (Some(link), Term::Entity(object)) => links.entry(link).or_default().push(object.number),
                (_, literal) => _ = literals.entry(predicate).or_default().insert(literal),
            }
        }
        for (link, mut objects) in links {
            // The hierarchy is small, and a path down it would otherwise take a round for each level.
            if link == Link::SubClassOf {
                objects = (0..graph.count(Kind::Disease)).collect();
            }
            let subjects = history.count_ever(link.subject());
            let round = Inbound::gather(subjects, &objects, |subject| graph.links(link, subject));
            self.links.entry(link).or_default().push(round);
        }
        for (predicate, values) in literals {
            self.gather_literals(graph, history, predicate, values);
        }
    }

    /// Two entities can have the same label or synonym, even entities of different kinds, so all are tried.
    fn gather_literals(
        &mut self,
        graph: &Graph,
        history: &History,
        predicate: Predicate,
        values: FxHashSet<Term>,
    ) {
        let entities = Kind::ALL.into_par_iter().flat_map(|kind| {
            (0..history.count_ever(kind)).into_par_iter().map(move |number| Entity::new(kind, number))
        });
        let matches = |entity| {
            let mut found = Vec::new();
            graph.attribute(entity, predicate, |value| {
                found.extend(values.get(&Term::of_attribute(value)).map(|term| (term.clone(), entity)))
            });
            found
        };
        let found: Vec<_> = entities.flat_map_iter(matches).collect();
        self.literals.extend(values.into_iter().map(|value| ((predicate, value), Vec::new())));
        for (value, entity) in found {
            self.literals.entry((predicate, value)).or_default().push(entity);
        }
    }
}
