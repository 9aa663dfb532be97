//! When an update needs `allow-loss`, by the manual: "Missing sources" in `docs/using/http.md`, and "Graphs that do not
//! exist" in the server's README. It leaves out `LOAD`, `SERVICE`, large updates and graphs that may only be written.

use std::collections::HashSet;

use oxrdf::{Dataset, GraphName, NamedNode, Quad, Term, Variable};
use spargebra::algebra::{
    AggregateExpression, Expression, GraphPattern, GraphTarget, OrderExpression, QueryDataset,
};
use spargebra::term::{GraphNamePattern, NamedNodePattern};
use spargebra::{GraphUpdateOperation as Operation, SparqlParser, Update};

use super::Result;
use super::asked_names::{Asked, asked_by};
use super::forms::{changes, is_target};
use crate::failed_transfer;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Verdict {
    Commits,
    Either(Doubt),
    BreaksFirstRule,
    BreaksSecondRule,
}

/// The manual or this model leaves the first and the third case open. In the others, hexad departs from its words.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Doubt {
    /// A clause reads an empty graph that only a template with `GRAPH ?g` could write to.
    VariableTarget,
    /// A clause reads a graph that the request writes to, but that `USING` leaves out. hexad refuses.
    LeftOutTarget,
    /// Which graphs `GRAPH ?g` reads depends on parts of the clause that are tangled with others, so that [`asked_by`] has no answer.
    VariableSource,
    /// Beside a missing source, a delete of a quad with a blank node removes nothing. hexad may take it for a loss.
    IdleBlankDelete,
}

impl Verdict {
    pub fn of(update: &Update, store: &Dataset) -> Result<Self> {
        let mut losses = Losses::new(store);
        losses.run(update)?;
        Ok(losses.verdict())
    }

    pub fn allows(self, is_refused: bool) -> bool {
        matches!(self, Self::Either(_)) || is_refused == (self != Self::Commits)
    }
}

/// What an operation has done to a graph, or to several.
enum Step {
    Cleared(GraphTarget),
    InsertedData(GraphName),
    /// An `INSERT … WHERE` or a transfer could write here.
    Refilled(GraphNamePattern),
}

/// The operations of one request so far.
pub struct Losses {
    old: Dataset,
    store: Dataset,
    /// The old quads that were never cleared or deleted.
    kept: Dataset,
    /// The quads with a blank node that were to be deleted, whether they were stored or not.
    blank_deletes: Vec<Quad>,
    steps: Vec<Step>,
    lacks_source: bool,
    doubt: Option<Doubt>,
    second_rule_applies: bool,
    /// An `INSERT` has looked its graphs up, and found no name.
    is_unfed: bool,
}

impl Losses {
    pub fn new(store: &Dataset) -> Self {
        Self {
            old: store.clone(),
            store: store.clone(),
            kept: store.clone(),
            blank_deletes: Vec::new(),
            steps: Vec::new(),
            lacks_source: false,
            doubt: None,
            second_rule_applies: false,
            is_unfed: false,
        }
    }

    pub fn run(&mut self, update: &Update) -> Result<()> {
        for (index, operation) in update.operations.iter().enumerate() {
            if failed_transfer::begins(&update.operations[index..], &self.store) {
                continue;
            }
            let (deletes, inserts) = changes(operation, update, &self.store)?;
            match operation {
                Operation::Clear { graph, .. } | Operation::Drop { graph, .. } => {
                    self.steps.push(Step::Cleared(graph.clone()));
                }
                Operation::InsertData { .. } => {
                    self.steps.extend(inserts.iter().map(|it| Step::InsertedData(it.graph_name.clone())));
                }
                Operation::DeleteInsert { delete, insert, using, pattern } => {
                    let filled = insert.iter().map(|quad| &quad.graph_name);
                    if let Some(source) = source_of_transfer(operation) {
                        self.lacks_source |= self.store.graph(&source).is_empty();
                    } else {
                        let written = delete.iter().map(|quad| &quad.graph_name).chain(filled.clone());
                        self.read(pattern, using.as_ref(), &Vec::from_iter(written), !insert.is_empty());
                        self.second_rule_applies |= !insert.is_empty() && inserts.is_empty();
                    }
                    self.steps.extend(filled.cloned().map(Step::Refilled));
                }
                _ => {}
            }
            for quad in &deletes {
                self.kept.remove(quad);
                self.store.remove(quad);
            }
            let has_blank = |it: &Quad| {
                it.subject.is_blank_node() || it.object.is_blank_node() || it.graph_name.is_blank_node()
            };
            self.blank_deletes.extend(deletes.into_iter().filter(has_blank));
            self.store.extend(inserts);
        }
        Ok(())
    }

    pub fn verdict(&self) -> Verdict {
        let removes_triple = self.old.iter().any(|quad| !self.store.contains(quad));
        let graphs: HashSet<_> = self.old.iter().map(|quad| quad.graph_name.into_owned()).collect();
        let is_refilled = |graph: &GraphName| {
            self.since_clear(graph).any(|it| matches!(it, Step::Refilled(to) if could_be(to, graph)))
        };
        let starves = self.is_unfed
            && self
                .old
                .iter()
                .any(|quad| !self.store.contains(quad) && is_refilled(&quad.graph_name.into_owned()));
        let shrinks = |graph: &GraphName| {
            self.kept.graph(graph).is_empty()
                && is_refilled(graph)
                && self.store.graph(graph).len() < self.old.graph(graph).len()
        };
        if self.lacks_source && removes_triple || starves {
            Verdict::BreaksFirstRule
        } else if self.second_rule_applies && graphs.iter().any(shrinks) {
            Verdict::BreaksSecondRule
        } else if let Some(doubt) = self.doubt.filter(|_| removes_triple) {
            Verdict::Either(doubt)
        } else if (self.lacks_source || self.is_unfed || self.doubt.is_some())
            && self.blank_deletes.iter().any(|it| !self.store.contains(it))
        {
            Verdict::Either(Doubt::IdleBlankDelete)
        } else {
            Verdict::Commits
        }
    }

    fn since_clear(&self, graph: &GraphName) -> impl Iterator<Item = &Step> {
        let clears = |step: &Step| matches!(step, Step::Cleared(target) if is_target(target, graph.as_ref()));
        self.steps.iter().rev().take_while(move |step| !clears(step))
    }

    fn read(
        &mut self,
        pattern: &GraphPattern,
        using: Option<&QueryDataset>,
        written: &[&GraphNamePattern],
        inserts: bool,
    ) {
        let clause = Clause::of(pattern);
        self.second_rule_applies |= !clause.variables.is_empty();
        let using_named = using.and_then(|it| it.named.as_deref());
        let mut named = clause.named.clone();
        let has_named_graph = match using_named {
            Some(listed) => !listed.is_empty(),
            None => self.store.iter().any(|quad| !quad.graph_name.is_default_graph()),
        };
        for variable in &clause.variables {
            if written.contains(&&variable.clone().into()) {
                self.doubt = self.doubt.or(clause.local.contains(variable).then_some(Doubt::VariableSource));
                continue;
            }
            named.extend(using_named.into_iter().flatten().cloned());
            named.extend(clause.given.iter().filter(|it| it.0 == *variable).map(|it| it.1.clone()));
            let text = pattern.to_string();
            let count = |text: &str, word: &str| text.matches(word).count();
            let is_free = count(&text, &variable.to_string()) == count(&text, &format!("GRAPH {variable}"));
            if is_free && (has_named_graph || using_named.is_some() || !text.contains("UNION")) {
                self.lacks_source |= !has_named_graph;
            } else if let Some(Asked { names, is_tested }) =
                asked_by(variable, pattern, inserts, using, &self.store)
            {
                self.lacks_source |= names.is_empty() && is_tested;
                self.is_unfed |= names.is_empty() && inserts;
                named.extend(names);
            } else if !only_lists(variable, pattern) {
                self.doubt = Some(Doubt::VariableSource);
            }
        }
        for iri in named {
            let is_left_out = using_named.is_some_and(|it| !it.contains(&iri));
            self.read_graph(iri.into(), is_left_out, written);
        }
        match using {
            _ if !clause.has_bare_triple => {}
            Some(using) if !using.default.is_empty() => {
                using.default.iter().for_each(|iri| self.read_graph(iri.clone().into(), false, written));
            }
            _ => self.read_graph(GraphName::DefaultGraph, using.is_some(), written),
        }
    }

    fn read_graph(&mut self, graph: GraphName, is_left_out: bool, written: &[&GraphNamePattern]) {
        if !is_left_out && !self.store.graph(&graph).is_empty() {
            return;
        }
        let (mut targets, mut is_excused) = (written.to_vec(), false);
        for step in self.since_clear(&graph) {
            match step {
                Step::InsertedData(it) => is_excused |= *it == graph,
                Step::Refilled(target) => targets.push(target),
                Step::Cleared(_) => {}
            }
        }
        is_excused |= targets.iter().any(|it| names(it, &graph));
        if !is_excused && !targets.iter().any(|it| could_be(it, &graph)) {
            self.lacks_source = true;
        } else if is_left_out {
            self.doubt = Some(Doubt::LeftOutTarget);
        } else if !is_excused {
            self.doubt = Some(Doubt::VariableTarget);
        }
    }
}

/// Whether a clause is no more than `GRAPH ?g { triples }` and one list of names for `?g`.
fn only_lists(variable: &Variable, clause: &GraphPattern) -> bool {
    use {Expression as E, GraphPattern as P};
    let is_read = |it: &P| matches!(it, P::Graph { name, inner } if *name == variable.clone().into() && matches!(**inner, P::Bgp { .. }));
    let (is_iri, is_variable) =
        (|it: &E| matches!(it, E::NamedNode(_)), |it: &E| *it == variable.clone().into());
    match clause {
        P::Filter { expr, inner } if is_read(inner) => match expr {
            E::Equal(left, right) => is_variable(left) && is_iri(right),
            E::In(left, list) => is_variable(left) && !list.is_empty() && list.iter().all(is_iri),
            _ => false,
        },
        P::Join { left, right } if is_read(right) => match &**left {
            P::Extend { inner, variable: name, expression } => {
                name == variable && **inner == P::default() && is_iri(expression)
            }
            P::Values { variables, bindings } => {
                *variables == [variable.clone()]
                    && bindings
                        .iter()
                        .all(|row| matches!(row[0].clone().map(Term::from), Some(Term::NamedNode(_))))
            }
            _ => false,
        },
        _ => false,
    }
}

fn names(target: &GraphNamePattern, graph: &GraphName) -> bool {
    match target {
        GraphNamePattern::NamedNode(iri) => *graph == iri.clone().into(),
        GraphNamePattern::DefaultGraph => graph.is_default_graph(),
        GraphNamePattern::Variable(_) => false,
    }
}

fn could_be(target: &GraphNamePattern, graph: &GraphName) -> bool {
    names(target, graph) || matches!(target, GraphNamePattern::Variable(_)) && !graph.is_default_graph()
}

/// spargebra's rewriting of each kind of transfer has an `ADD` in it.
fn source_of_transfer(operation: &Operation) -> Option<GraphName> {
    let Operation::DeleteInsert { insert, pattern, .. } = operation else { return None };
    let (from, to) = (failed_transfer::source(pattern), &insert.first()?.graph_name);
    let add = SparqlParser::new().parse_update(&format!("ADD {from} TO {to}")).ok()?;
    (add.operations.first() == Some(operation)).then_some(from)
}

/// What a `WHERE` clause says about graphs.
#[derive(Default)]
struct Clause {
    /// Whether a triple pattern is outside every `GRAPH`.
    has_bare_triple: bool,
    /// What follows `GRAPH`.
    named: Vec<NamedNode>,
    variables: Vec<Variable>,
    /// Those of the `variables` that a subquery keeps to itself, so that no template can mean them.
    local: Vec<Variable>,
    /// By `VALUES`, `BIND`, `=` or `IN`.
    given: Vec<(Variable, NamedNode)>,
}

impl Clause {
    fn of(pattern: &GraphPattern) -> Self {
        let mut clause = Self::default();
        clause.pattern(pattern);
        clause
    }

    fn pattern(&mut self, pattern: &GraphPattern) {
        use GraphPattern as P;
        match pattern {
            P::Bgp { patterns } => self.has_bare_triple |= !patterns.is_empty(),
            P::Path { .. } => self.has_bare_triple = true,
            P::Graph { name, inner } => {
                match name {
                    NamedNodePattern::NamedNode(iri) => self.named.push(iri.clone()),
                    NamedNodePattern::Variable(variable) => self.variables.push(variable.clone()),
                }
                let outside = self.has_bare_triple;
                self.pattern(inner);
                self.has_bare_triple = outside;
            }
            P::Join { left, right } | P::Union { left, right } | P::Minus { left, right } => {
                [left, right].into_iter().for_each(|it| self.pattern(it));
            }
            P::LeftJoin { left, right, expression } => {
                [left, right].into_iter().for_each(|it| self.pattern(it));
                expression.iter().for_each(|it| self.expression(it));
            }
            P::Filter { expr, inner } => {
                self.expression(expr);
                self.pattern(inner);
            }
            P::Extend { inner, variable, expression } => {
                self.give(&variable.clone().into(), expression);
                self.expression(expression);
                self.pattern(inner);
            }
            P::Values { variables, bindings } => {
                for (variable, value) in bindings.iter().flat_map(|row| variables.iter().zip(row)) {
                    if let Some(Term::NamedNode(iri)) = value.clone().map(Term::from) {
                        self.given.push((variable.clone(), iri));
                    }
                }
            }
            P::OrderBy { inner, expression } => {
                for OrderExpression::Asc(key) | OrderExpression::Desc(key) in expression {
                    self.expression(key);
                }
                self.pattern(inner);
            }
            P::Group { inner, aggregates, .. } => {
                for (_, aggregate) in aggregates {
                    if let AggregateExpression::FunctionCall { expr, .. } = aggregate {
                        self.expression(expr);
                    }
                }
                self.pattern(inner);
            }
            P::Project { inner, variables } => {
                let start = self.variables.len();
                self.pattern(inner);
                self.local
                    .extend(self.variables[start..].iter().filter(|it| !variables.contains(it)).cloned());
            }
            P::Distinct { inner } | P::Reduced { inner } | P::Slice { inner, .. } => {
                self.pattern(inner);
            }
            P::Service { .. } => unreachable!("the generator puts none in an update"),
        }
    }

    fn expression(&mut self, expression: &Expression) {
        use Expression as E;
        let operands: Vec<&Expression> = match expression {
            E::NamedNode(_) | E::Literal(_) | E::Variable(_) | E::Bound(_) => return,
            E::Exists(pattern) => return self.pattern(pattern),
            E::Equal(a, b) => {
                self.give(a, b);
                self.give(b, a);
                vec![a, b]
            }
            E::In(a, list) => {
                list.iter().for_each(|it| self.give(a, it));
                list.iter().chain([&**a]).collect()
            }
            E::Or(a, b) | E::And(a, b) | E::SameTerm(a, b) => vec![a, b],
            E::Greater(a, b) | E::GreaterOrEqual(a, b) | E::Less(a, b) | E::LessOrEqual(a, b) => vec![a, b],
            E::Add(a, b) | E::Subtract(a, b) | E::Multiply(a, b) | E::Divide(a, b) => vec![a, b],
            E::UnaryPlus(a) | E::UnaryMinus(a) | E::Not(a) => vec![a],
            E::If(a, b, c) => vec![a, b, c],
            E::Coalesce(list) | E::FunctionCall(_, list) => list.iter().collect(),
        };
        operands.into_iter().for_each(|it| self.expression(it));
    }

    fn give(&mut self, variable: &Expression, value: &Expression) {
        if let (Expression::Variable(variable), Expression::NamedNode(iri)) = (variable, value) {
            self.given.push((variable.clone(), iri.clone()));
        }
    }
}
