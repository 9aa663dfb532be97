//! Other stores' special graphs: IRIs that look like a graph's name, but there stand for the default graph, a union, or
//! a way to run the query. Here a query would find nothing in them, and an update would miss the triples that it means.

use std::collections::{HashMap, HashSet};

use hexad_model::{Error, Result};
use oxrdf::{NamedNode, Variable};
use spargebra::algebra::{Expression, Function};
use spargebra::term::NamedNodePattern;

use super::Parser;
use super::limits::NODE_BYTES;

const DEFAULT: &str =
    "for the default graph, name no graph, or write DEFAULT in an update and ?default at /store";
const UNION: &str =
    "for the union of all graphs, name no graph and send union-default-graph=true, or use GRAPH ?g";
const INFERENCE: &str = "hexad infers nothing unless you send infer=true; for all stored triples, name no graph and send union-default-graph=true";

/// The IRI, or its start and a `*`; whose it is; and what to do instead.
const SPECIAL_GRAPHS: &[(&str, &str, &str)] = &[
    ("urn:x-arq:DefaultGraph*", "Jena", DEFAULT),
    ("urn:x-arq:UnionGraph", "Jena", UNION),
    ("http://www.ontotext.com/explicit", "GraphDB", INFERENCE),
    ("http://www.ontotext.com/implicit", "GraphDB", INFERENCE),
    ("http://www.ontotext.com/readwrite", "GraphDB", INFERENCE),
    ("http://www.ontotext.com/disable-sameAs", "GraphDB", INFERENCE),
    ("http://www.ontotext.com/skip-redundant-implicit", "GraphDB", INFERENCE),
    ("http://www.ontotext.com/merge", "GraphDB", "leave it out: the graphs of FROM are always merged"),
    ("http://www.ontotext.com/count", "GraphDB", "use COUNT(*)"),
    ("http://www.ontotext.com/distinct", "GraphDB", "use DISTINCT"),
    ("http://www.ontotext.com/describe/*", "GraphDB", "use CONSTRUCT"),
    ("http://www.ontotext.com/explain*", "GraphDB", "send explain=plan"),
    ("http://www.ontotext.com/at/*", "GraphDB", "leave it out to read the latest commit"),
    ("http://www.openrdf.org/schema/sesame#nil", "RDF4J", DEFAULT),
    ("http://rdf4j.org/schema/rdf4j#nil", "RDF4J", DEFAULT),
    (
        "http://rdf4j.org/schema/rdf4j#SHACLShapeGraph",
        "RDF4J",
        "hexad validates no write; keep shapes in a file, and run `hexad validate`",
    ),
    ("tag:stardog:api:context:default", "Stardog", DEFAULT),
    ("tag:stardog:api:context:*", "Stardog", UNION),
    ("http://www.bigdata.com/rdf#nullGraph", "Blazegraph", DEFAULT),
    ("http://aws.amazon.com/neptune/vocab/v01/DefaultNamedGraph", "Neptune", DEFAULT),
    ("http://marklogic.com/semantics#default-graph", "MarkLogic", DEFAULT),
    ("http://qlever.cs.uni-freiburg.de/builtin-functions/default-graph", "QLever", DEFAULT),
    ("http://openanzo.org/namedGraphs/reserved/*", "Anzo", UNION),
    ("urn:dydra:default", "Dydra", DEFAULT),
    ("urn:dydra:named", "Dydra", UNION),
    ("urn:dydra:all", "Dydra", UNION),
    (
        "urn:x-rdflib:default",
        "rdflib",
        "for the default graph, name no graph, as Dataset(store, default_union=True) does",
    ),
];

/// Fails if `iri` is a special graph of another store.
pub fn check_graph_name(iri: &NamedNode) -> Result<()> {
    let text = iri.as_str();
    let is_named = |name: &str| name.strip_suffix('*').map_or(name == text, |start| text.starts_with(start));
    let Some((_, store, instead)) = SPECIAL_GRAPHS.iter().find(|(name, ..)| is_named(name)) else {
        return Ok(());
    };
    Err(Error::Invalid(format!(
        "{iri} is a special graph of {store}, which is not supported: {instead}. To reach quads that are stored under \
         this very name, use GRAPH ?g {{ ... }} FILTER(STR(?g) = \"{text}\")"
    )))
}

/// Finds a special graph that `VALUES` or `AS` gives to a variable of `GRAPH`, whichever of the two comes first.
#[derive(Default)]
pub(super) struct GraphVariables {
    in_graph: HashSet<Variable>,
    special: HashMap<Variable, NamedNode>,
}

impl Parser<'_, '_> {
    /// Reads an IRI that names a graph.
    pub(super) fn graph_iri(&mut self) -> Result<NamedNode> {
        let (at, iri) = (self.tokens.peek()?.at, self.iri()?);
        self.check_graph_iri(&iri, at)?;
        Ok(iri)
    }

    /// Checks the `name` after a `GRAPH`, which is written `at` that place.
    pub(super) fn check_graph(&mut self, name: &NamedNodePattern, at: usize) -> Result<()> {
        match name {
            // The other endpoint may be the store that knows it.
            _ if self.is_in_service => Ok(()),
            NamedNodePattern::NamedNode(iri) => self.check_graph_iri(iri, at),
            NamedNodePattern::Variable(variable) => {
                if self.graph_variables.in_graph.insert(variable.clone()) {
                    self.limits.spend(NODE_BYTES + variable.as_str().len())?;
                }
                self.graph_variables.special.get(variable).map_or(Ok(()), |iri| self.check_graph_iri(iri, at))
            }
        }
    }

    /// Checks a constant that is given to `variable`.
    pub(super) fn check_binding(&mut self, variable: &Variable, iri: &NamedNode, at: usize) -> Result<()> {
        let Err(error) = check_graph_name(iri) else { return Ok(()) };
        if self.graph_variables.in_graph.contains(variable) {
            return Err(self.tokens.error(at, error.to_string()));
        }
        self.limits.spend(NODE_BYTES + variable.as_str().len() + iri.as_str().len())?;
        self.graph_variables.special.insert(variable.clone(), iri.clone());
        Ok(())
    }

    /// Checks each name that `expression` can give to `variable` by the query's own constants.
    pub(super) fn check_assignment(
        &mut self,
        variable: &Variable,
        expression: &Expression,
        at: usize,
    ) -> Result<()> {
        let mut check = |choice| self.check_assignment(variable, choice, at);
        match expression {
            Expression::If(_, yes, no) => check(yes).and_then(|()| check(no)),
            Expression::Coalesce(choices) => choices.iter().try_for_each(check),
            Expression::NamedNode(iri) => self.check_binding(variable, iri, at),
            Expression::FunctionCall(Function::Iri, _) if let Some(text) = constant_text(expression) => {
                self.check_binding(variable, &NamedNode::new_unchecked(text), at)
            }
            _ => Ok(()),
        }
    }

    fn check_graph_iri(&self, iri: &NamedNode, at: usize) -> Result<()> {
        check_graph_name(iri).map_err(|error| self.tokens.error(at, error.to_string()))
    }
}

fn constant_text(expression: &Expression) -> Option<String> {
    match expression {
        Expression::Literal(literal) => Some(literal.value().to_owned()),
        Expression::NamedNode(iri) => Some(iri.as_str().to_owned()),
        Expression::FunctionCall(Function::Iri | Function::Str | Function::Concat, parts) => {
            parts.iter().map(constant_text).collect()
        }
        _ => None,
    }
}
