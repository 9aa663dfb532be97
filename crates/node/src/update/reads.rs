//! Which quads a `WHERE` clause depends on. Naming too few would lose updates; naming too many starves it.
//!
//! Each triple pattern is a read. But in `<a> :author ?x . ?x :name ?n`, the second one matches every name
//! in the store, and any stream of new people would conflict with it. Only the names of `<a>`'s authors
//! matter. So a variable gets a [`Domain`], a small query for all the values that it can usefully take, and a
//! read is narrowed to those. The domain itself cannot change unnoticed, because its patterns are reads too.
//!
//! A domain may be passed into a sub-pattern only where dropping the rows outside it changes nothing: never
//! into a `LIMIT`, and into `OPTIONAL`, `MINUS` and `EXISTS` only for variables that their left side binds.

use std::collections::BTreeMap;
use std::sync::Arc;

use hexad_infer::axioms;
use hexad_sparql::{axiom_graphs, has_zero_steps, operands};
use oxrdf::vocab::rdf;
use spargebra::algebra::{
    AggregateExpression, Expression, GraphPattern, OrderExpression, PropertyPathExpression as Path,
    QueryDataset,
};
use spargebra::term::{GroundTerm, NamedNode, NamedNodePattern, TermPattern, TriplePattern, Variable};

/// Beyond this many hops from a constant, a variable gets no domain.
const HOPS_MAX: usize = 6;
/// Only this many triples of a join are compared at each step, so that a huge one takes linear time.
const RANKED_TRIPLES_MAX: usize = 32;
/// The known domains are copied for each part of a pattern, so only this many variables of a scope get one.
const DOMAINS_MAX: usize = 256;
/// The names of variables and graphs are copied many times too. A variable with a longer name gets no domain, and a
/// graph with one is taken for any graph. Both only make the reads wider.
const NAME_BYTES_MAX: usize = 512;

/// The quads with these terms; `None` matches anything.
#[derive(Debug, Clone)]
pub(super) struct Read {
    pub subject: Option<GroundTerm>,
    pub predicate: Option<NamedNode>,
    pub object: Option<GroundTerm>,
    pub graphs: Graphs,
    /// Of those quads, only the ones with this end in the domain matter.
    pub narrowed: Option<(End, Arc<Domain>)>,
    /// Whether it is a triple pattern as the request wrote it. Other reads are inferred, from paths and `GRAPH`.
    pub is_written: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum End {
    Subject,
    Object,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) enum Graphs {
    Default,
    One(NamedNode),
    AnyNamed,
}

impl Graphs {
    fn named(iri: &NamedNode) -> Self {
        if iri.as_str().len() <= NAME_BYTES_MAX { Self::One(iri.clone()) } else { Self::AnyNamed }
    }
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Domain {
    Listed(Vec<GroundTerm>),
    /// The values at `end` of a triple pattern's matches, with its other end in the domain `from`.
    Matched {
        triple: TriplePattern,
        graph: Option<NamedNodePattern>,
        end: End,
        from: Option<Arc<Domain>>,
    },
}

impl Domain {
    fn hops(&self) -> usize {
        match self {
            Self::Matched { from: Some(from), .. } => from.hops() + 1,
            _ => 0,
        }
    }

    /// A pattern, and its variable that takes the domain's values. Its variables are all new, since those of
    /// two hops may come from different scopes.
    pub fn pattern(&self) -> (GraphPattern, Variable) {
        let variable = |name: &str| Variable::new_unchecked(format!("{name}{}", self.hops()));
        let value = variable("value");
        let (triple, graph, end, from) = match self {
            Self::Matched { triple, graph, end, from } => (triple, graph, end, from),
            Self::Listed(terms) => {
                let bindings = terms.iter().map(|term| vec![Some(term.clone())]).collect();
                return (GraphPattern::Values { variables: vec![value.clone()], bindings }, value);
            }
        };
        let renamed = |name: &NamedNodePattern, role| match name {
            NamedNodePattern::Variable(_) => variable(role).into(),
            constant => constant.clone(),
        };
        let mut hop = TriplePattern { predicate: renamed(&triple.predicate, "predicate"), ..triple.clone() };
        let (near, far) = match end {
            End::Subject => (&mut hop.object, &mut hop.subject),
            End::Object => (&mut hop.subject, &mut hop.object),
        };
        *far = value.clone().into();
        let before = from.as_ref().map(|from| from.pattern());
        if let Some((_, key)) = &before {
            *near = key.clone().into();
        }
        let mut pattern = GraphPattern::Bgp { patterns: vec![hop] };
        if let Some(graph) = graph {
            pattern = GraphPattern::Graph { name: renamed(graph, "graph"), inner: Box::new(pattern) };
        }
        if let Some((before, _)) = before {
            pattern = GraphPattern::Join { left: Box::new(before), right: Box::new(pattern) };
        }
        (pattern, value)
    }
}

pub(super) fn reads_of(pattern: &GraphPattern, dataset: Option<&QueryDataset>) -> Vec<Read> {
    let default_graphs = match dataset.map(|dataset| dataset.default.as_slice()) {
        None => Graphs::Default,
        Some([only]) => Graphs::named(only),
        Some(_) => Graphs::AnyNamed,
    };
    let mut walk = Walk { default_graphs, reads: Vec::new(), calls_service: false };
    walk.pattern(pattern, None, &Domains::new());
    walk.reads
}

pub(super) fn calls_service(pattern: &GraphPattern) -> bool {
    let mut walk = Walk { default_graphs: Graphs::Default, reads: Vec::new(), calls_service: false };
    walk.pattern(pattern, None, &Domains::new());
    walk.calls_service
}

/// By the name of a variable, or of a blank node, which acts as one.
type Domains = BTreeMap<String, Arc<Domain>>;
/// The innermost `GRAPH`.
type Graph<'a> = Option<&'a NamedNodePattern>;

struct Walk {
    default_graphs: Graphs,
    reads: Vec<Read>,
    calls_service: bool,
}

impl Walk {
    /// Notes the reads of `pattern`, whose rows matter only if they agree with `given`. Gives domains for
    /// variables that all its rows bind.
    fn pattern(&mut self, pattern: &GraphPattern, graph: Graph<'_>, given: &Domains) -> Domains {
        match pattern {
            GraphPattern::Bgp { .. }
            | GraphPattern::Join { .. }
            | GraphPattern::Graph { .. }
            | GraphPattern::Values { .. } => self.conjunction(pattern, graph, given),
            GraphPattern::Path { subject, path, object } => {
                // Zero steps match every node of the graph, so any triple can matter. The one exception that
                // we make is for zero steps of the whole path, which start from a constant.
                let has_constant_end = name(subject).is_none() || name(object).is_none();
                let unpinned = match path {
                    Path::ZeroOrMore(step) | Path::ZeroOrOne(step) if has_constant_end => step,
                    _ => path,
                };
                if has_zero_steps(unpinned) {
                    self.whole_graph(None, graph);
                }
                self.path(path, graph);
                Domains::new()
            }
            GraphPattern::LeftJoin { left, right, expression } => {
                let bound = self.pattern(left, graph, given);
                self.pattern(right, graph, &bound);
                expression.iter().for_each(|expression| self.expression(expression, graph, &bound));
                bound
            }
            GraphPattern::Minus { left, right } => {
                let bound = self.pattern(left, graph, given);
                self.pattern(right, graph, &bound);
                bound
            }
            GraphPattern::Union { left, right } => {
                self.pattern(left, graph, given);
                self.pattern(right, graph, given);
                Domains::new()
            }
            GraphPattern::Filter { expr, inner } => {
                let mut given = given.clone();
                add_equalities(expr, &mut given);
                let bound = self.pattern(inner, graph, &given);
                self.expression(expr, graph, &bound);
                bound
            }
            GraphPattern::Extend { inner, variable, expression } => {
                let mut bound = self.pattern(inner, graph, given);
                self.expression(expression, graph, &bound);
                let constant = match expression {
                    Expression::NamedNode(iri) => iri.clone().into(),
                    Expression::Literal(literal) => literal.clone().into(),
                    _ => return bound,
                };
                add_domains(&mut bound, [(variable.to_string(), Arc::new(Domain::Listed(vec![constant])))]);
                bound
            }
            GraphPattern::OrderBy { inner, expression } => {
                let bound = self.pattern(inner, graph, given);
                for OrderExpression::Asc(key) | OrderExpression::Desc(key) in expression {
                    self.expression(key, graph, &bound);
                }
                bound
            }
            GraphPattern::Project { inner, variables } => {
                only(&self.pattern(inner, graph, &only(given, variables)), variables)
            }
            GraphPattern::Distinct { inner } | GraphPattern::Reduced { inner } => {
                self.pattern(inner, graph, given)
            }
            GraphPattern::Slice { inner, .. } => self.pattern(inner, graph, &Domains::new()),
            GraphPattern::Group { inner, variables, aggregates } => {
                let bound = self.pattern(inner, graph, &only(given, variables));
                for (_, aggregate) in aggregates {
                    if let AggregateExpression::FunctionCall { expr, .. } = aggregate {
                        self.expression(expr, graph, &bound);
                    }
                }
                only(&bound, variables)
            }
            GraphPattern::Service { .. } => {
                self.calls_service = true;
                Domains::new()
            }
        }
    }

    /// The parts of a join may be taken in any order, so we go outwards from the constants.
    fn conjunction(&mut self, pattern: &GraphPattern, graph: Graph<'_>, given: &Domains) -> Domains {
        let (mut triples, mut others, mut bound) = (Vec::new(), Vec::new(), Domains::new());
        let mut parts = vec![(pattern, graph)];
        while let Some((part, graph)) = parts.pop() {
            match part {
                GraphPattern::Bgp { patterns } => {
                    triples.extend(patterns.iter().map(|triple| (triple, graph)))
                }
                GraphPattern::Join { left, right } => parts.extend([(&**right, graph), (&**left, graph)]),
                GraphPattern::Graph { name, .. } if let Some(graphs) = axiom_graphs(name) => {
                    self.reads.extend(super::inference::reads_in(&graphs, axioms::walked()));
                }
                GraphPattern::Graph { name, inner } => {
                    // Otherwise its rows depend on whether the graph exists, and so on any of its triples.
                    if !needs_a_triple(inner) {
                        self.whole_graph(None, Some(name));
                    }
                    parts.push((inner, Some(name)));
                }
                GraphPattern::Values { variables, bindings } => {
                    for (column, variable) in variables.iter().enumerate() {
                        let terms: Option<_> = bindings.iter().map(|row| row[column].clone()).collect();
                        add_domains(
                            &mut bound,
                            terms.map(|terms| (variable.to_string(), Arc::new(Domain::Listed(terms)))),
                        );
                    }
                }
                _ => others.push((part, graph)),
            }
        }

        let mut known = given.clone();
        add_domains(&mut known, bound.clone());
        let mut others = others.into_iter();
        loop {
            let nearest =
                triples.iter().map(|(triple, _)| distance(triple, &known)).zip(0..RANKED_TRIPLES_MAX).min();
            // A triple that is tied to nothing waits, in case another part gives it a domain.
            let found = match nearest {
                Some((distance, index)) if distance < Distance::Class || others.len() == 0 => {
                    let (triple, graph) = triples.swap_remove(index);
                    self.triple(triple, graph, &known)
                }
                _ => match others.next() {
                    Some((part, graph)) => self.pattern(part, graph, &known),
                    None => return bound,
                },
            };
            add_domains(&mut known, found.clone());
            add_domains(&mut bound, found);
        }
    }

    fn triple(&mut self, triple: &TriplePattern, graph: Graph<'_>, known: &Domains) -> Domains {
        let ends = [(End::Subject, &triple.subject), (End::Object, &triple.object)];
        let domain = |term| known.get(&name(term)?).cloned();
        let narrowed = ends.iter().find_map(|&(end, term)| Some((end, domain(term)?)));
        let is_tied = narrowed.is_some() || ends.iter().any(|(_, term)| name(term).is_none());
        let from = narrowed.as_ref().map(|(_, domain)| domain.clone());
        let is_near = from.as_ref().is_none_or(|from| from.hops() < HOPS_MAX)
            && graph.is_none_or(|graph| name_bytes(graph) <= NAME_BYTES_MAX);
        let found = ends.iter().filter_map(|&(end, term)| {
            let matched =
                || Domain::Matched { triple: triple.clone(), graph: graph.cloned(), end, from: from.clone() };
            Some((name(term)?, domain(term).or_else(|| (is_tied && is_near).then(|| Arc::new(matched())))?))
        });
        let found = found.collect();

        let predicate = match &triple.predicate {
            NamedNodePattern::NamedNode(iri) => Some(iri.clone()),
            NamedNodePattern::Variable(_) => None,
        };
        let (subject, object) = (constant(&triple.subject), constant(&triple.object));
        let narrowed = narrowed.filter(|_| subject.is_none());
        self.reads.push(Read {
            subject,
            predicate,
            object,
            graphs: self.graphs(graph),
            narrowed,
            is_written: true,
        });
        found
    }

    fn path(&mut self, path: &Path, graph: Graph<'_>) {
        match path {
            Path::NamedNode(predicate) => self.whole_graph(Some(predicate), graph),
            Path::NegatedPropertySet(_) => self.whole_graph(None, graph),
            Path::Reverse(inner)
            | Path::ZeroOrMore(inner)
            | Path::OneOrMore(inner)
            | Path::ZeroOrOne(inner) => {
                self.path(inner, graph);
            }
            Path::Sequence(left, right) | Path::Alternative(left, right) => {
                self.path(left, graph);
                self.path(right, graph);
            }
        }
    }

    fn expression(&mut self, expression: &Expression, graph: Graph<'_>, bound: &Domains) {
        if let Expression::Exists(pattern) = expression {
            self.pattern(pattern, graph, bound);
        }
        operands(expression).into_iter().for_each(|operand| self.expression(operand, graph, bound));
    }

    fn whole_graph(&mut self, predicate: Option<&NamedNode>, graph: Graph<'_>) {
        let (predicate, graphs) = (predicate.cloned(), self.graphs(graph));
        self.reads.push(Read {
            subject: None,
            predicate,
            object: None,
            graphs,
            narrowed: None,
            is_written: false,
        });
    }

    fn graphs(&self, graph: Graph<'_>) -> Graphs {
        match graph {
            None => self.default_graphs.clone(),
            Some(NamedNodePattern::NamedNode(iri)) => Graphs::named(iri),
            Some(NamedNodePattern::Variable(_)) => Graphs::AnyNamed,
        }
    }
}

/// What ties a triple pattern down, from what usually leaves the fewest matches to what leaves the most.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Distance {
    Subject,
    Literal,
    Object,
    Class,
    Free,
}

fn distance(triple: &TriplePattern, known: &Domains) -> Distance {
    // This is asked again and again of a triple that waits for its turn, so a long name is not copied.
    let is_tied = |term: &TermPattern| match term {
        TermPattern::Variable(variable) if variable.as_str().len() > NAME_BYTES_MAX => false,
        TermPattern::BlankNode(node) if node.as_str().len() > NAME_BYTES_MAX => false,
        _ => name(term).is_none_or(|name| known.contains_key(&name)),
    };
    match (&triple.predicate, &triple.object) {
        _ if is_tied(&triple.subject) => Distance::Subject,
        (_, object) if !is_tied(object) => Distance::Free,
        (_, TermPattern::Literal(_)) => Distance::Literal,
        (NamedNodePattern::NamedNode(predicate), _) if *predicate == rdf::TYPE => Distance::Class,
        _ => Distance::Object,
    }
}

fn name(term: &TermPattern) -> Option<String> {
    matches!(term, TermPattern::Variable(_) | TermPattern::BlankNode(_)).then(|| term.to_string())
}

fn constant(term: &TermPattern) -> Option<GroundTerm> {
    match term {
        TermPattern::NamedNode(iri) => Some(iri.clone().into()),
        TermPattern::Literal(literal) => Some(literal.clone().into()),
        TermPattern::Variable(_) | TermPattern::BlankNode(_) => None,
    }
}

/// Adds as many of the `new` domains as the limits allow.
fn add_domains(domains: &mut Domains, new: impl IntoIterator<Item = (String, Arc<Domain>)>) {
    for (name, domain) in new {
        if name.len() <= NAME_BYTES_MAX && domains.len() < DOMAINS_MAX {
            domains.insert(name, domain);
        }
    }
}

fn name_bytes(graph: &NamedNodePattern) -> usize {
    match graph {
        NamedNodePattern::NamedNode(iri) => iri.as_str().len(),
        NamedNodePattern::Variable(variable) => variable.as_str().len(),
    }
}

fn only(domains: &Domains, variables: &[Variable]) -> Domains {
    let names = variables.iter().map(Variable::to_string);
    names.filter_map(|name| domains.get(&name).map(|domain| (name, domain.clone()))).collect()
}

/// Domains from `?x = <a>` and `?x IN (<a>, <b>)`. Literals give none, since many spellings are equal.
fn add_equalities(filter: &Expression, domains: &mut Domains) {
    let (left, candidates) = match filter {
        Expression::And(left, right) => {
            return [left, right].iter().for_each(|side| add_equalities(side, domains));
        }
        Expression::Equal(left, right) | Expression::SameTerm(left, right) => {
            (left, std::slice::from_ref(&**right))
        }
        Expression::In(left, list) => (left, list.as_slice()),
        _ => return,
    };
    let iri = |candidate: &Expression| match candidate {
        Expression::NamedNode(iri) => Some(iri.clone().into()),
        _ => None,
    };
    if let (Expression::Variable(variable), Some(iris)) = (&**left, candidates.iter().map(iri).collect()) {
        add_domains(domains, [(variable.to_string(), Arc::new(Domain::Listed(iris)))]);
    }
}

/// Whether `pattern` surely has no rows in an empty graph.
fn needs_a_triple(pattern: &GraphPattern) -> bool {
    match pattern {
        GraphPattern::Bgp { patterns } => !patterns.is_empty(),
        GraphPattern::Path { path, .. } => !has_zero_steps(path),
        GraphPattern::Join { left, right } => needs_a_triple(left) || needs_a_triple(right),
        GraphPattern::Union { left, right } => needs_a_triple(left) && needs_a_triple(right),
        GraphPattern::LeftJoin { left: inner, .. }
        | GraphPattern::Minus { left: inner, .. }
        | GraphPattern::Filter { inner, .. }
        | GraphPattern::Extend { inner, .. } => needs_a_triple(inner),
        _ => false,
    }
}

#[cfg(test)]
mod tests;
