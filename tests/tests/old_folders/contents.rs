//! The quads that a cluster must hold, and the questions that show whether it does.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use hexad_tests::{Cluster, NodeId, Request};
use oxrdfio::{RdfFormat, RdfParser};
use sparesults::{QueryResultsFormat, QueryResultsParser, SliceQueryResultsParserOutput};

/// In the syntax of N-Quads. The default graph is the empty string.
pub type Quad = [String; 4];

const VARIABLES: [&str; 4] = ["s", "p", "o", "g"];
const LABEL: &str = "<urn:old:label>";
/// The objects of these are the hubs, and a term of every kind.
const TELLING_PREDICATES: [&str; 2] = ["<urn:old:kind>", "<urn:old:value>"];
/// Each term of one in so many quads is looked up.
const SAMPLE_STEP: usize = 97;

pub struct Contents(pub BTreeSet<Quad>);

pub fn parse(nquads: &[u8]) -> Vec<Quad> {
    let quads = RdfParser::from_format(RdfFormat::NQuads).for_slice(nquads).map(Result::unwrap);
    Vec::from_iter(quads.map(|quad| {
        let graph =
            if quad.graph_name.is_default_graph() { String::new() } else { quad.graph_name.to_string() };
        [quad.subject.to_string(), quad.predicate.to_string(), quad.object.to_string(), graph]
    }))
}

pub fn is_blank(term: &str) -> bool {
    term.starts_with("_:")
}

impl Contents {
    pub fn read(path: &Path) -> Self {
        let quads = BTreeSet::from_iter(parse(&std::fs::read(path).unwrap()));
        assert!(quads.len() > SAMPLE_STEP);
        Self(quads)
    }

    /// Asks every node that runs, because a query reads the replicas of its own zone.
    pub fn check(&self, cluster: &Cluster) {
        for node in cluster.ids().into_iter().filter(|&node| cluster.pid(node).is_some()) {
            check_answer(cluster, node, &in_any_graph("?s ?p ?o"), self.0.iter().cloned());
            self.check_lookups(cluster, node);
            self.check_join(cluster, node);
        }
    }

    pub fn check_dump(&self, cluster: &Cluster) {
        assert_same("the dump", parse(&crate::run(cluster, &["dump"])), self.0.iter().cloned());
    }

    /// A scan finds an entry wherever it is. A lookup finds it only if the term still has the same id and the same shard.
    fn check_lookups(&self, cluster: &Cluster, node: NodeId) {
        let sampled = self.0.iter().step_by(SAMPLE_STEP).flat_map(|quad| quad[..3].iter().enumerate());
        let telling =
            self.0.iter().filter(|quad| TELLING_PREDICATES.contains(&&*quad[1])).map(|quad| (2, &quad[2]));
        for (position, term) in
            BTreeSet::from_iter(sampled.chain(telling).filter(|(_, term)| !is_blank(term)))
        {
            let mut pattern = ["?s", "?p", "?o"];
            pattern[position] = term;
            let pattern =
                format!("{} BIND({term} AS ?{})", in_any_graph(&pattern.join(" ")), VARIABLES[position]);
            check_answer(
                cluster,
                node,
                &pattern,
                self.0.iter().filter(|quad| quad[position] == *term).cloned(),
            );
        }
    }

    /// Every blank node has a label, so this also shows that each is still one node.
    fn check_join(&self, cluster: &Cluster, node: NodeId) {
        let labelled = self.0.iter().filter(|quad| quad[1] == LABEL);
        let labels =
            BTreeMap::from_iter(labelled.map(|[subject, _, label, graph]| ((subject, graph), label)));
        let joined =
            self.0.iter().filter_map(|[s, p, o, g]| Some([s, p, labels.get(&(o, g))?, g].map(String::clone)));
        check_answer(cluster, node, &in_any_graph(&format!("?s ?p ?middle . ?middle {LABEL} ?o")), joined);
    }
}

fn in_any_graph(pattern: &str) -> String {
    format!("{{ {pattern} }} UNION {{ GRAPH ?g {{ {pattern} }} }}")
}

fn check_answer(cluster: &Cluster, node: NodeId, pattern: &str, expected: impl Iterator<Item = Quad>) {
    let query = format!("SELECT ?s ?p ?o ?g {{ {pattern} }}");
    let request = || cluster.query_request(node, &query).header("Accept", "application/sparql-results+json");
    let reply = Request::send_until_admitted(request).ok();
    let answer = QueryResultsParser::from_format(QueryResultsFormat::Json).for_slice(&reply.body).unwrap();
    let SliceQueryResultsParserOutput::Solutions(rows) = answer else { panic!("{query} gave a boolean") };
    let rows = rows.map(Result::unwrap);
    let found =
        rows.map(|row| VARIABLES.map(|name| row.get(name).map(ToString::to_string).unwrap_or_default()));
    assert_same(&format!("node {node}'s answer to {query:.200}"), found.collect(), expected);
}

/// Order and the labels of blank nodes do not count. Repeats do.
fn assert_same(what: &str, found: Vec<Quad>, expected: impl Iterator<Item = Quad>) {
    let mut surplus = BTreeMap::<Quad, i32>::new();
    for (quad, count) in found.into_iter().map(|quad| (quad, 1)).chain(expected.map(|quad| (quad, -1))) {
        *surplus.entry(quad.map(|term| if is_blank(&term) { "_:".into() } else { term })).or_default() +=
            count;
    }
    surplus.retain(|_, count| *count != 0);
    let examples = Vec::from_iter(surplus.iter().take(5));
    assert!(
        surplus.is_empty(),
        "{what} has too many or too few of {} rows, such as {examples:?}",
        surplus.len()
    );
}
