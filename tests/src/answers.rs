//! Answers as RDF terms, fetched over the SPARQL protocol and compared up to the names of blank nodes.

use std::collections::{BTreeMap, HashMap};
use std::hash::{DefaultHasher, Hash, Hasher};

use anyhow::{Context, Result, ensure};
use oxrdf::{GraphName, GraphNameRef, Quad, QuadRef, Term};
use oxrdfio::{RdfFormat, RdfParser};
use sparesults::{QueryResultsFormat, QueryResultsParser, SliceQueryResultsParserOutput};

use crate::{Reply, Request};

/// From the name of a variable to its value.
pub type Solution = BTreeMap<String, Term>;

/// Rounds of telling blank nodes apart by their neighbours.
const REFINEMENTS: usize = 4;

/// Every form of answer is a list of solutions. `ASK` has one empty solution or none, and a graph has one for
/// each triple.
#[derive(Debug, Clone, Default)]
pub struct Answer(pub Vec<Solution>);

impl Answer {
    pub fn of_boolean(value: bool) -> Self {
        Self(vec![Solution::new(); value.into()])
    }

    pub fn of_quads(quads: impl IntoIterator<Item = Quad>) -> Self {
        let solution = |quad: Quad| {
            let graph = match quad.graph_name {
                GraphName::NamedNode(name) => Some(("g", name.into())),
                GraphName::BlankNode(name) => Some(("g", name.into())),
                GraphName::DefaultGraph => None,
            };
            let triple = [("s", quad.subject.into()), ("p", quad.predicate.into()), ("o", quad.object)];
            triple.into_iter().chain(graph).map(|(name, term)| (name.to_owned(), term)).collect()
        };
        Self(quads.into_iter().map(solution).collect())
    }

    pub fn of_reply(reply: &Reply) -> Result<Self> {
        Self::parse(reply.header("Content-Type").context("no Content-Type")?, &reply.body)
    }

    pub fn parse(media_type: &str, body: &[u8]) -> Result<Self> {
        let essence = media_type.split(';').next().unwrap_or_default();
        if !essence.contains("sparql-results") && !essence.contains("tab-separated") {
            let format =
                RdfFormat::from_media_type(media_type).with_context(|| format!("media type {media_type}"))?;
            return Ok(Self::of_quads(
                RdfParser::from_format(format).for_slice(body).collect::<Result<Vec<_>, _>>()?,
            ));
        }
        let format = QueryResultsFormat::from_media_type(essence).context("not a results format")?;
        Ok(match QueryResultsParser::from_format(format).for_slice(body)? {
            SliceQueryResultsParserOutput::Boolean(value) => Self::of_boolean(value),
            SliceQueryResultsParserOutput::Solutions(solutions) => {
                Self(solutions.map(|solution| Ok(Self::solution(&solution?))).collect::<Result<_>>()?)
            }
        })
    }

    pub fn solution(solution: &sparesults::QuerySolution) -> Solution {
        solution.iter().map(|(variable, term)| (variable.as_str().to_owned(), term.clone())).collect()
    }

    /// One line for each solution, in order. A blank node is named after the solutions that it is in, and theirs
    /// after the same, so that the lines do not depend on its label.
    pub fn lines(&self) -> Vec<String> {
        let mut names: HashMap<&Term, u64> = HashMap::new();
        let line = |solution: &Solution, names: &HashMap<&Term, u64>| -> String {
            let cell = |(variable, term): (&String, &Term)| match term {
                Term::BlankNode(_) => format!("?{variable}=_:{:x} ", names.get(term).unwrap_or(&0) >> 32),
                _ => format!("?{variable}={term} "),
            };
            solution.iter().map(cell).collect()
        };
        for _ in 0..REFINEMENTS {
            let mut refined: HashMap<&Term, u64> = HashMap::new();
            for solution in &self.0 {
                for (variable, term) in solution.iter().filter(|(_, term)| term.is_blank_node()) {
                    let mut hasher = DefaultHasher::new();
                    (variable, line(solution, &names)).hash(&mut hasher);
                    let name = refined.entry(term).or_default();
                    *name = name.wrapping_add(hasher.finish());
                }
            }
            names = refined;
        }
        self.0.iter().map(|solution| line(solution, &names)).collect()
    }

    /// Fails, and shows the difference, unless the two are the same multiset.
    pub fn check_equals(&self, expected: &Self) -> Result<()> {
        let mut surplus: BTreeMap<String, i64> = BTreeMap::new();
        self.lines().into_iter().for_each(|line| *surplus.entry(line).or_default() += 1);
        expected.lines().into_iter().for_each(|line| *surplus.entry(line).or_default() -= 1);
        let differences = surplus.iter().filter(|(_, count)| **count != 0);
        let shown: String =
            differences.take(8).map(|(line, count)| format!("\n  {count:+} {line}")).collect();
        ensure!(shown.is_empty(), "got {} rows and expected {}:{shown}", self.0.len(), expected.0.len());
        Ok(())
    }
}

/// One node's `/sparql`.
#[derive(Clone)]
pub struct Endpoint {
    /// The node's base URL.
    pub url: String,
    /// The URL's query string, for every request.
    pub parameters: &'static str,
}

impl Endpoint {
    pub const JSON_OR_TRIPLES: &str = "application/sparql-results+json, application/n-triples";

    pub fn new(url: &str) -> Self {
        Self { url: url.to_owned(), parameters: "" }
    }

    /// These clusters suffer no faults, so even a 503 is a failure. It is sent again only if it was not admitted for want
    /// of a core, which other tests may be using.
    pub fn post(&self, content_type: &str, accept: &str, text: &str) -> Reply {
        let url = format!("{}/sparql?{}", self.url, self.parameters);
        Request::send_until_admitted(|| {
            Request::new("POST", &url).header("Accept", accept).body(content_type, text)
        })
    }

    pub fn fetch(&self, query: &str, accept: &str) -> Result<Reply> {
        successful(self.post("application/sparql-query", accept, query))
    }

    pub fn query(&self, query: &str) -> Result<Answer> {
        Answer::of_reply(&self.fetch(query, Self::JSON_OR_TRIPLES)?)
    }

    pub fn update(&self, update: &str) -> Result<()> {
        successful(self.post("application/sparql-update", "*/*", update)).map(drop)
    }

    pub fn replace_contents<'a>(
        &self,
        quads: impl IntoIterator<Item = impl Into<QuadRef<'a>>>,
    ) -> Result<()> {
        self.update(&format!("DROP ALL ; INSERT DATA {{ {} }}", data_block(quads)))
    }

    /// Every quad in the store, in the form of [`Answer::of_quads`].
    pub fn contents(&self) -> Result<Answer> {
        self.query("SELECT * { { ?s ?p ?o } UNION { GRAPH ?g { ?s ?p ?o } } }")
    }
}

fn successful(reply: Reply) -> Result<Reply> {
    ensure!(reply.is_ok(), "status {}: {}", reply.status, reply.text());
    Ok(reply)
}

/// The quads as the inside of an `INSERT DATA` or `DELETE DATA` block.
pub fn data_block<'a>(quads: impl IntoIterator<Item = impl Into<QuadRef<'a>>>) -> String {
    let line = |QuadRef { subject, predicate, object, graph_name }: QuadRef<'_>| match graph_name {
        GraphNameRef::DefaultGraph => format!("{subject} {predicate} {object} .\n"),
        _ => format!("GRAPH {graph_name} {{ {subject} {predicate} {object} }}\n"),
    };
    quads.into_iter().map(Into::into).map(line).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blank_nodes_are_compared_by_their_links_and_not_their_labels() {
        let graph = |text: &str| Answer::parse("text/turtle", text.as_bytes()).unwrap();
        let chain = graph("_:a <x:p> _:b . _:b <x:p> 1 .");
        assert!(graph("_:y <x:p> 1 . _:x <x:p> _:y .").check_equals(&chain).is_ok());
        assert!(graph("_:a <x:p> _:b . _:a <x:p> 1 .").check_equals(&chain).is_err());
        assert!(graph("_:a <x:p> _:b . _:b <x:p> 01 .").check_equals(&chain).is_err());
        assert!(graph("_:a <x:p> 1 . _:b <x:p> 2 .").check_equals(&graph("_:a <x:p> 1, 2 .")).is_err());
    }
}
