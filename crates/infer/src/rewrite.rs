//! Replaces the triple patterns and paths of a query, apart from those that a `SERVICE` is sent.

use std::collections::BTreeSet;
use std::mem::{replace, take};

use hexad_model::{AllowedGraphs, Result};
use hexad_sparql::compose::{join, union};
use hexad_sparql::{Repetition, Reserve, has_zero_steps, name_axiom_graphs, operands_mut};
use oxrdf::{NamedNode, Variable};
use spargebra::algebra::{
    AggregateExpression, Expression, GraphPattern, OrderExpression, PropertyPathExpression as Path,
};
use spargebra::term::{NamedNodePattern, TermPattern, TriplePattern};

use crate::Ontology;
use crate::algebra::distinct;
use crate::budget::{Budget, FEW_PATTERNS_MAX};
use crate::expansion::Expansion;
use crate::matches::{Matches, Writer};
use crate::vocabulary::TYPE;
use crate::way::Role;

#[derive(Clone, Copy)]
pub struct Options<'a> {
    /// Those that the ontology was read from.
    pub axiom_graphs: &'a AllowedGraphs,
    /// Whether the query's default graph is known to hold all the axioms.
    pub has_axioms_in_default_graph: bool,
    /// `?x a ?class` needs a list of classes with all that are above them. If this is set, the list has only these.
    pub stated_classes: Option<&'a BTreeSet<NamedNode>>,
    /// All properties that stored triples have. Unless they are given, only a small expansion is within the budget.
    pub used_properties: Option<&'a BTreeSet<NamedNode>>,
}

pub struct Rewritten {
    pub pattern: GraphPattern,
    /// If the pattern depends on [`Options::stated_classes`]: a `SELECT` of all that it needs there, for the union of all graphs.
    pub stated_classes: Option<GraphPattern>,
    /// It is right only while no triple has one of these properties.
    pub unused_properties: BTreeSet<NamedNode>,
    pub has_service: bool,
}

impl Ontology {
    /// A pattern that has, on the stored triples, the solutions that this one has on their closure.
    pub fn rewrite(
        &self,
        mut pattern: GraphPattern,
        options: Options<'_>,
        reserve: Reserve<'_>,
    ) -> Result<Rewritten> {
        let mut budget = Budget::new(reserve);
        if options.used_properties.is_none() {
            budget.patterns_max = FEW_PATTERNS_MAX;
        }
        let writer = Writer {
            ontology: self,
            expansion: Expansion::new(self, options.used_properties),
            budget,
            graph: None,
            has_axioms: options.has_axioms_in_default_graph,
            axiom_graphs: name_axiom_graphs(options.axiom_graphs),
            stated_classes: options.stated_classes,
            classified: Vec::new(),
            variables: 0,
        };
        let mut walk = Walk { writer, is_counted: true, has_service: false };
        walk.pattern(&mut pattern)?;
        let stated_classes = walk.stated_classes()?;
        let (unused_properties, has_service) = (walk.writer.expansion.left_out, walk.has_service);
        Ok(Rewritten { pattern, stated_classes, unused_properties, has_service })
    }
}

struct Walk<'a> {
    writer: Writer<'a>,
    /// False inside the step of a repeated path.
    is_counted: bool,
    has_service: bool,
}

/// A subquery cannot give a blank node's value, so each becomes a variable that `*` does not stand for.
fn named(term: &TermPattern) -> TermPattern {
    match term {
        TermPattern::BlankNode(node) => Variable::new_unchecked(format!("blank-{}", node.as_str())).into(),
        _ => term.clone(),
    }
}

impl Walk<'_> {
    fn pattern(&mut self, pattern: &mut GraphPattern) -> Result<()> {
        use GraphPattern as P;
        let (inner, expressions): (_, Vec<&mut Expression>) = match pattern {
            P::Values { .. } => return Ok(()),
            P::Service { .. } => {
                self.has_service = true;
                return Ok(());
            }
            P::Bgp { .. } | P::Path { .. } => return self.leaf(pattern),
            P::Graph { name: NamedNodePattern::Variable(_), inner } if matches!(&**inner, P::Bgp { patterns } if !patterns.is_empty()) =>
            {
                return self.leaf(pattern);
            }
            P::Graph { inner, .. } => {
                let had_axioms = replace(&mut self.writer.has_axioms, false);
                self.pattern(inner)?;
                self.writer.has_axioms = had_axioms;
                return Ok(());
            }
            P::Join { left, right } | P::Union { left, right } | P::Minus { left, right } => {
                self.pattern(left)?;
                (right, Vec::new())
            }
            P::LeftJoin { left, right, expression } => {
                self.pattern(left)?;
                (right, expression.iter_mut().collect())
            }
            P::Filter { inner, expr: expression } | P::Extend { inner, expression, .. } => {
                (inner, vec![expression])
            }
            P::OrderBy { inner, expression: keys } => (
                inner,
                keys.iter_mut().map(|(OrderExpression::Asc(key) | OrderExpression::Desc(key))| key).collect(),
            ),
            P::Group { inner, aggregates, .. } => {
                let arguments = aggregates.iter_mut().filter_map(|(_, aggregate)| match aggregate {
                    AggregateExpression::FunctionCall { expr, .. } => Some(expr),
                    AggregateExpression::CountSolutions { .. } => None,
                });
                (inner, arguments.collect())
            }
            P::Project { inner, .. }
            | P::Distinct { inner }
            | P::Reduced { inner }
            | P::Slice { inner, .. } => (inner, Vec::new()),
        };
        self.pattern(inner)?;
        let mut unread = expressions;
        while let Some(expression) = unread.pop() {
            match expression {
                Expression::Exists(pattern) => self.pattern(pattern)?,
                _ => unread.extend(operands_mut(expression)),
            }
        }
        Ok(())
    }

    /// Apart from [`Self::pattern`], whose frame is on the stack once for each level of the query.
    #[inline(never)]
    fn leaf(&mut self, pattern: &mut GraphPattern) -> Result<()> {
        *pattern = match take(pattern) {
            GraphPattern::Bgp { patterns } => self.triples(&patterns)?,
            GraphPattern::Path { subject, path, object } => {
                self.path(&named(&subject), &path, &named(&object))?
            }
            // As a column of each stored triple, the graph costs nothing. Around a subquery, it takes stages for each graph.
            GraphPattern::Graph { name: NamedNodePattern::Variable(name), mut inner } => {
                self.writer.graph = Some(name);
                let had_axioms = replace(&mut self.writer.has_axioms, false);
                self.leaf(&mut inner)?;
                (self.writer.graph, self.writer.has_axioms) = (None, had_axioms);
                *inner
            }
            other => other,
        };
        Ok(())
    }

    fn triples(&mut self, triples: &[TriplePattern]) -> Result<GraphPattern> {
        let (mut stored, mut parts) = (Vec::new(), Vec::new());
        for TriplePattern { subject, predicate, object } in triples {
            let triple = TriplePattern {
                subject: named(subject),
                predicate: predicate.clone(),
                object: named(object),
            };
            match self.writer.matches(&triple)? {
                Matches::Stored => stored.push(triple),
                Matches::Repeated(pattern) if self.is_counted => {
                    let graph = self.writer.graph.clone().map(TermPattern::from);
                    parts.push(distinct(
                        pattern,
                        [triple.subject, triple.predicate.into(), triple.object].into_iter().chain(graph),
                    ));
                }
                Matches::Distinct(pattern) | Matches::Repeated(pattern) => parts.push(pattern),
            }
        }
        let stored =
            (!stored.is_empty()).then(|| self.writer.in_graph(GraphPattern::Bgp { patterns: stored }));
        Ok(join(stored.into_iter().chain(parts)))
    }

    fn triple(
        &mut self,
        subject: &TermPattern,
        predicate: NamedNodePattern,
        object: &TermPattern,
    ) -> Result<GraphPattern> {
        self.triples(&[TriplePattern { subject: subject.clone(), predicate, object: object.clone() }])
    }

    /// Takes it apart as [the standard](https://www.w3.org/TR/sparql11-query/#defn_evalPP_predicate) does.
    fn path(&mut self, subject: &TermPattern, path: &Path, object: &TermPattern) -> Result<GraphPattern> {
        Ok(match path {
            Path::NamedNode(property) => self.triple(subject, property.clone().into(), object)?,
            Path::Reverse(inner) => self.path(object, inner, subject)?,
            Path::Sequence(first, second) => {
                let middle = self.writer.fresh().into();
                join([self.path(subject, first, &middle)?, self.path(&middle, second, object)?])
            }
            Path::Alternative(a, b) => {
                union(vec![self.path(subject, a, object)?, self.path(subject, b, object)?])
            }
            Path::NegatedPropertySet(excluded) => {
                let property = self.writer.fresh();
                let inner = Box::new(self.triple(subject, property.clone().into(), object)?);
                let is_excluded = Expression::In(
                    Box::new(property.into()),
                    excluded.iter().cloned().map(Into::into).collect(),
                );
                GraphPattern::Filter { expr: Expression::Not(Box::new(is_excluded)), inner }
            }
            Path::ZeroOrMore(inner) | Path::OneOrMore(inner) | Path::ZeroOrOne(inner) => {
                let [from, to] = Repetition::ends().map(TermPattern::from);
                let was_counted = replace(&mut self.is_counted, false);
                let step = &self.path(&from, inner, &to)?;
                self.is_counted = was_counted;
                let are_variables = [subject, object].iter().all(|it| matches!(it, TermPattern::Variable(_)));
                let new_nodes = if are_variables && has_zero_steps(path) { self.new_nodes()? } else { None };
                let paths = Repetition {
                    subject,
                    object,
                    step,
                    zero_steps: !matches!(path, Path::OneOrMore(_)),
                    many_steps: !matches!(path, Path::ZeroOrOne(_)),
                    further_nodes: new_nodes.as_ref(),
                    is_joined: false,
                };
                paths.to_pattern()
            }
        })
    }

    /// In no steps, a path leads from each node of the graph to itself. A class may be one only by an inferred type, or
    /// by the edge of a restriction.
    fn new_nodes(&mut self) -> Result<Option<GraphPattern>> {
        if self.writer.has_axioms {
            return Ok(None);
        }
        let class = TermPattern::from(Repetition::node());
        let Ontology { classes, properties, restricted } = self.writer.ontology;
        let mut arms = Vec::new();
        if !self.writer.is_only_stated(&class) {
            let uppers =
                classes.0.items().iter().filter(|class| classes.0.directly_below(class).next().is_some());
            let uppers =
                BTreeSet::from_iter(uppers.chain(properties.domains.iter().map(|(domain, _)| domain)));
            let list = self.writer.values([&Repetition::node()], uppers.into_iter().map(|it| [it]))?;
            let member = self.writer.fresh().into();
            arms.push(join([list, self.writer.of_type(&member, &class)?]));
        }
        if !restricted.is_empty() {
            arms.push(self.writer.ends_of_edges(&class)?);
        }
        Ok((!arms.is_empty()).then(|| union(arms)))
    }

    fn stated_classes(&mut self) -> Result<Option<GraphPattern>> {
        let mut subjects = take(&mut self.writer.classified);
        if subjects.is_empty() || self.writer.stated_classes.is_none() {
            return Ok(None);
        }
        if subjects.iter().any(|subject| matches!(subject, TermPattern::Variable(_))) {
            subjects = vec![self.writer.fresh().into()];
        }
        subjects.dedup();
        let (class, way) = (TermPattern::from(self.writer.fresh()), self.writer.way_of(&Role::of(TYPE))?);
        let arms = subjects.iter().map(|subject| self.writer.along(subject, &way, &class));
        Ok(Some(distinct(union(arms.collect::<Result<_>>()?), [class])))
    }
}
