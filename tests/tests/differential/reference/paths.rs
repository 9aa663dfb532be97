//! [Property paths](https://www.w3.org/TR/sparql11-query/#PropertyPathPatterns), as multisets of pairs of ends.

use std::collections::HashSet;

use oxrdf::{Graph, Term};
use spargebra::algebra::PropertyPathExpression as Path;

use super::{Reference, Result};
use crate::departures::Departure;

type Pairs = Vec<(Term, Term)>;

impl Reference<'_> {
    /// An end that is `None` is a variable.
    pub(super) fn path(
        &self,
        path: &Path,
        start: Option<&Term>,
        end: Option<&Term>,
        graph: &Graph,
    ) -> Result<Pairs> {
        let pairs = self.pairs(path, start, end, graph)?;
        if self.has_zero_steps_between_variables.get()
            && self.departures.borrow().contains(&Departure::ZeroStepsFromAbsentTerm)
        {
            self.note(Departure::ZeroStepsFromAbsentValue);
        }
        if pairs.iter().collect::<HashSet<_>>().len() < pairs.len() {
            self.note(Departure::PathWithSeveralRoutes);
        }
        Ok(pairs)
    }

    fn pairs(&self, path: &Path, start: Option<&Term>, end: Option<&Term>, graph: &Graph) -> Result<Pairs> {
        let pairs: Pairs = match path {
            Path::NamedNode(iri) => {
                let triples = self.matches(graph, start, Some(&iri.clone().into()), end)?;
                triples.into_iter().map(|triple| (triple.subject.into(), triple.object)).collect()
            }
            Path::NegatedPropertySet(excluded) => {
                let triples = self.matches(graph, start, None, end)?.into_iter();
                triples
                    .filter(|t| !excluded.contains(&t.predicate))
                    .map(|t| (t.subject.into(), t.object))
                    .collect()
            }
            Path::Reverse(inner) => {
                self.pairs(inner, end, start, graph)?.into_iter().map(|(a, b)| (b, a)).collect()
            }
            Path::Alternative(a, b) => {
                [self.pairs(a, start, end, graph)?, self.pairs(b, start, end, graph)?].concat()
            }
            Path::Sequence(a, b) => {
                let (first, second) = (self.pairs(a, start, None, graph)?, self.pairs(b, None, end, graph)?);
                self.spend(first.len() * second.len())?;
                let onward = |(from, via): &(Term, Term)| -> Pairs {
                    second
                        .iter()
                        .filter(|next| next.0 == *via)
                        .map(|next| (from.clone(), next.1.clone()))
                        .collect()
                };
                first.iter().flat_map(onward).collect()
            }
            Path::ZeroOrOne(step) | Path::ZeroOrMore(step) | Path::OneOrMore(step) => {
                if let (None, Some(end)) = (start, end) {
                    let reached = self.reach(path, &Path::Reverse(step.clone()), end, graph)?;
                    return Ok(reached.into_iter().map(|start| (start, end.clone())).collect());
                }
                if start.is_none() && !matches!(path, Path::OneOrMore(_)) {
                    self.has_zero_steps_between_variables.set(true);
                }
                let mut pairs = Vec::new();
                for start in start.map_or_else(|| nodes(graph), |start| [start.clone()].into()) {
                    let reached = self.reach(path, step, &start, graph)?.into_iter();
                    pairs.extend(
                        reached.filter(|to| end.is_none_or(|end| end == to)).map(|to| (start.clone(), to)),
                    );
                }
                pairs
            }
        };
        self.spend(pairs.len())?;
        Ok(pairs)
    }

    fn reach(&self, closure: &Path, step: &Path, start: &Term, graph: &Graph) -> Result<HashSet<Term>> {
        let mut reached = HashSet::new();
        if !matches!(closure, Path::OneOrMore(_)) {
            reached.insert(start.clone());
            if self.matches(graph, Some(start), None, None)?.is_empty()
                && graph.triples_for_object(start).next().is_none()
            {
                self.note(Departure::ZeroStepsFromAbsentTerm);
            }
        }
        let mut pending = vec![start.clone()];
        while let Some(from) = pending.pop() {
            for (_, to) in self.pairs(step, Some(&from), None, graph)? {
                if reached.insert(to.clone()) && !matches!(closure, Path::ZeroOrOne(_)) {
                    pending.push(to);
                }
            }
        }
        Ok(reached)
    }
}

fn nodes(graph: &Graph) -> HashSet<Term> {
    graph.iter().flat_map(|triple| [triple.subject.into_owned().into(), triple.object.into_owned()]).collect()
}
