//! [The specification's evaluation rules](https://www.w3.org/TR/sparql11-query/#sparqlAlgebraEval), word for word:
//! bottom up, by nested loops, on terms. It shares no code with the engine.
//!
//! It is here because a library cannot say when the specification leaves an answer open (a `LIMIT` that cuts
//! through a tie), and because each library departs from the specification somewhere. It notes when a query comes
//! near such a [`Departure`]; everywhere else the libraries must agree with it, which is what checks it in turn.

mod asked_names;
mod decimals;
mod durations;
mod expressions;
mod forms;
mod losses;
mod modifiers;
mod paths;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeSet, HashMap};

pub use forms::{Expected, apply, spell_out_self_transfers};
use hexad_tests::answers::Solution;
pub use losses::{Losses, Verdict};
use oxrdf::{Dataset, Graph, GraphNameRef, NamedNode, NamedOrBlankNode, Term, Triple, TripleRef};
use spargebra::algebra::{GraphPattern, QueryDataset};
use spargebra::term::{NamedNodePattern, TermPattern, TriplePattern};

use crate::departures::Departure;

const STEPS_MAX: usize = 400_000;
const ROWS_MAX: usize = 4000;

/// Why a query has no answer to compare with.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Unusable {
    TooLarge,
    /// The specification allows several.
    Open,
}

type Result<T> = std::result::Result<T, Unusable>;

struct Reference<'a> {
    store: &'a Dataset,
    default: Graph,
    named: HashMap<Term, Graph>,
    base: Option<NamedNode>,
    steps: Cell<usize>,
    departures: RefCell<BTreeSet<Departure>>,
    has_zero_steps_between_variables: Cell<bool>,
}

/// Where a pattern is evaluated: its active graph, and the values that `EXISTS` has substituted.
#[derive(Clone, Copy)]
struct Place<'a> {
    graph: &'a Graph,
    outer: &'a Solution,
}

impl<'a> Reference<'a> {
    fn new(store: &'a Dataset, from: Option<&QueryDataset>, base: Option<&str>) -> Self {
        let base = base.map(NamedNode::new_unchecked);
        let mut reference = Self {
            store,
            default: Graph::new(),
            named: HashMap::new(),
            base,
            steps: Cell::new(0),
            departures: RefCell::default(),
            has_zero_steps_between_variables: Cell::new(false),
        };
        for quad in store {
            let name: Option<Term> = match quad.graph_name {
                GraphNameRef::NamedNode(iri) => Some(iri.into_owned().into()),
                GraphNameRef::BlankNode(node) => Some(node.into_owned().into()),
                GraphNameRef::DefaultGraph => None,
            };
            let is_among =
                |graphs: &[NamedNode]| matches!(&name, Some(Term::NamedNode(iri)) if graphs.contains(iri));
            let is_default = from.map_or(name.is_none(), |from| is_among(&from.default));
            if is_default && !reference.default.insert(quad) {
                reference.note(Departure::TripleInSeveralDefaultGraphs);
            }
            if from.and_then(|from| from.named.as_deref()).is_none_or(is_among)
                && let Some(name) = name
            {
                reference.named.entry(name).or_default().insert(quad);
            }
        }
        for name in from.iter().flat_map(|from| from.named.iter().flatten()) {
            reference.named.entry(name.clone().into()).or_default();
        }
        reference
    }

    fn note(&self, departure: Departure) {
        self.departures.borrow_mut().insert(departure);
    }

    fn spend(&self, steps: usize) -> Result<()> {
        self.steps.set(self.steps.get() + steps);
        if self.steps.get() > STEPS_MAX { Err(Unusable::TooLarge) } else { Ok(()) }
    }

    fn solve(&self, pattern: &GraphPattern) -> Result<Vec<Solution>> {
        self.pattern(pattern, Place { graph: &self.default, outer: &Solution::new() })
    }

    fn pattern(&self, pattern: &GraphPattern, place: Place<'_>) -> Result<Vec<Solution>> {
        use GraphPattern as P;
        let mut rows = Vec::new();
        match pattern {
            P::Bgp { patterns } => {
                rows.push(Solution::new());
                for triple in patterns {
                    rows = self.join(&rows, &self.triple(triple, place)?)?;
                }
            }
            P::Path { subject, path, object } => {
                let (start, end) = (constant(subject, place), constant(object, place));
                let pairs = self.path(path, start.as_ref(), end.as_ref(), place.graph)?;
                rows.extend(
                    pairs
                        .into_iter()
                        .filter_map(|(start, end)| bind([(subject, start), (object, end)], place)),
                );
            }
            P::Join { left, right } => {
                rows = self.join(&self.pattern(left, place)?, &self.pattern(right, place)?)?
            }
            P::Union { left, right } => {
                rows = [self.pattern(left, place)?, self.pattern(right, place)?].concat()
            }
            P::LeftJoin { left, right, expression } => {
                let right = self.pattern(right, place)?;
                for row in self.pattern(left, place)? {
                    let before = rows.len();
                    for joined in self.join(std::slice::from_ref(&row), &right)? {
                        if expression
                            .as_ref()
                            .map_or(Ok(true), |condition| self.passes(condition, &joined, place))?
                        {
                            rows.push(joined);
                        }
                    }
                    if rows.len() == before {
                        rows.push(row);
                    }
                }
            }
            P::Minus { left, right } => {
                let mut variables = BTreeSet::new();
                left.on_in_scope_variable(|variable| variables.extend([variable.as_str()]));
                // A substituted variable is still one that the two sides share, as in both libraries.
                let mut shares_outer = false;
                right.on_in_scope_variable(|variable| {
                    shares_outer |=
                        variables.contains(variable.as_str()) && place.outer.contains_key(variable.as_str());
                });
                if !place.outer.is_empty() {
                    self.note(Departure::MinusInExists);
                }
                let (left, right) = (self.pattern(left, place)?, self.pattern(right, place)?);
                if left.iter().any(|row| variables.iter().any(|name| !row.contains_key(*name))) {
                    self.note(Departure::MinusWithUnbound);
                }
                self.spend(left.len() * right.len())?;
                let removes = |a: &Solution, b: &Solution| {
                    compatible(a, b) && (shares_outer || a.keys().any(|key| b.contains_key(key)))
                };
                rows.extend(left.into_iter().filter(|row| !right.iter().any(|other| removes(row, other))));
            }
            P::Filter { expr, inner } => {
                for row in self.pattern(inner, place)? {
                    if self.passes(expr, &row, place)? {
                        rows.push(row);
                    }
                }
            }
            P::Extend { inner, variable, expression } => {
                for mut row in self.pattern(inner, place)? {
                    let value = self.value(expression, &row, place)?;
                    // A variable that `EXISTS` has substituted cannot be set, only compared.
                    match place.outer.get(variable.as_str()) {
                        Some(outer) => {
                            self.note(Departure::AssignmentToOuterVariable);
                            rows.extend(value.is_none_or(|value| value == *outer).then_some(row));
                        }
                        None => {
                            row.extend(value.map(|value| (variable.as_str().to_owned(), value)));
                            rows.push(row);
                        }
                    }
                }
            }
            P::Values { variables, bindings } => {
                for terms in bindings {
                    let cells = variables.iter().zip(terms);
                    let row = cells
                        .filter_map(|(name, term)| Some((name.as_str().into(), term.clone()?.into())))
                        .collect();
                    rows.extend(Some(row).filter(|row| compatible(row, place.outer)));
                }
            }
            P::Graph { name, inner } => {
                self.note_graph(name, inner);
                for (term, graph) in &self.named {
                    if let Some(named) = bind([(&name.clone().into(), term.clone())], place) {
                        rows.extend(self.join(&self.pattern(inner, Place { graph, ..place })?, &[named])?);
                    }
                }
            }
            P::Group { inner, variables, aggregates } => {
                let place = Place { outer: &modifiers::project(place.outer, variables), ..place };
                rows = self.group(self.pattern(inner, place)?, variables, aggregates, place)?;
            }
            P::Project { .. }
            | P::Distinct { .. }
            | P::Reduced { .. }
            | P::Slice { .. }
            | P::OrderBy { .. } => {
                rows = self.select(pattern, place)?.exact()?;
            }
            // The endpoint is the cluster itself. Which of its blank nodes are the same depends on how it is asked.
            P::Service { inner, .. } => {
                rows = Self::new(self.store, None, self.base.as_ref().map(NamedNode::as_str)).solve(inner)?;
                if rows.iter().flatten().any(|(_, term)| term.is_blank_node()) {
                    return Err(Unusable::Open);
                }
            }
        }
        self.spend(rows.len())?;
        if rows.len() > ROWS_MAX { Err(Unusable::TooLarge) } else { Ok(rows) }
    }

    fn note_graph(&self, name: &NamedNodePattern, inner: &GraphPattern) {
        let is_missing =
            matches!(name, NamedNodePattern::NamedNode(iri) if !self.named.contains_key(&iri.clone().into()));
        let is_plain = matches!(inner, GraphPattern::Bgp { patterns } if !patterns.is_empty());
        if !is_plain && (is_missing || matches!(name, NamedNodePattern::Variable(_))) {
            self.note(Departure::GraphAroundMoreThanTriples);
        }
    }

    fn triple(&self, pattern: &TriplePattern, place: Place<'_>) -> Result<Vec<Solution>> {
        let TriplePattern { subject, predicate, object } = pattern;
        let predicate = predicate.clone().into();
        let [s, p, o] = [subject, &predicate, object].map(|term| constant(term, place));
        let found = self.matches(place.graph, s.as_ref(), p.as_ref(), o.as_ref())?.into_iter();
        let row = |t: Triple| {
            bind([(subject, t.subject.into()), (&predicate, t.predicate.into()), (object, t.object)], place)
        };
        Ok(found.filter_map(row).collect())
    }

    fn matches(
        &self,
        graph: &Graph,
        s: Option<&Term>,
        p: Option<&Term>,
        o: Option<&Term>,
    ) -> Result<Vec<Triple>> {
        let candidates: Vec<TripleRef<'_>> = match (s.cloned().map(NamedOrBlankNode::try_from), p, o) {
            (Some(Ok(subject)), ..) => graph.triples_for_subject(&subject).collect(),
            (_, _, Some(object)) => graph.triples_for_object(object).collect(),
            (_, Some(Term::NamedNode(predicate)), _) => graph.triples_for_predicate(predicate).collect(),
            _ => graph.iter().collect(),
        };
        self.spend(1 + candidates.len())?;
        let fits = |triple: &TripleRef<'_>| {
            let terms = [(s, triple.subject.into()), (p, triple.predicate.into()), (o, triple.object)];
            terms.into_iter().all(|(wanted, term)| wanted.is_none_or(|wanted| wanted.as_ref() == term))
        };
        Ok(candidates.into_iter().filter(fits).map(TripleRef::into_owned).collect())
    }

    fn join(&self, left: &[Solution], right: &[Solution]) -> Result<Vec<Solution>> {
        self.spend(left.len() * right.len())?;
        let pairs =
            left.iter().flat_map(|a| right.iter().filter(|b| compatible(a, b)).map(move |b| merge(a, b)));
        let rows: Vec<_> = pairs.take(ROWS_MAX + 1).collect();
        self.spend(10 * rows.len())?;
        if rows.len() > ROWS_MAX { Err(Unusable::TooLarge) } else { Ok(rows) }
    }
}

fn compatible(a: &Solution, b: &Solution) -> bool {
    a.iter().all(|(name, term)| b.get(name).is_none_or(|other| other == term))
}

fn merge(a: &Solution, b: &Solution) -> Solution {
    a.iter().chain(b).map(|(name, term)| (name.clone(), term.clone())).collect()
}

fn constant(pattern: &TermPattern, place: Place<'_>) -> Option<Term> {
    match pattern {
        TermPattern::NamedNode(iri) => Some(iri.clone().into()),
        TermPattern::Literal(literal) => Some(literal.clone().into()),
        TermPattern::Variable(variable) => place.outer.get(variable.as_str()).cloned(),
        TermPattern::BlankNode(_) => None,
    }
}

/// A blank node in a pattern is a variable that cannot be selected.
fn bind<const N: usize>(pairs: [(&TermPattern, Term); N], place: Place<'_>) -> Option<Solution> {
    let mut row = Solution::new();
    for (pattern, term) in pairs {
        let earlier = constant(pattern, place)
            .or_else(|| row.insert(pattern.to_string().trim_start_matches('?').to_owned(), term.clone()));
        if earlier.is_some_and(|earlier| earlier != term) {
            return None;
        }
    }
    Some(row)
}
