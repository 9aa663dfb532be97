//! The cache of text, which each node has for its own shards' terms and for those that it fetches.

use hexad_exec::AnswerSink;
use hexad_model::{AnswerRows, Result};
use hexad_node::Node;
use hexad_node::testing::{TestCluster, query_request};
use hexad_runtime::sim;

#[derive(Default)]
struct Texts(Vec<String>);

impl AnswerSink for Texts {
    async fn rows(&mut self, batch: AnswerRows) -> Result<()> {
        let terms = (0..batch.rows).flat_map(|row| batch.row(row)).flatten();
        self.0.extend(terms.map(|term| term.to_rdf().to_string()));
        Ok(())
    }
}

async fn texts(node: &Node, query: &str) -> Vec<String> {
    let mut texts = node.query(query_request(node, query), || Ok(Texts::default())).await.unwrap().sink.0;
    texts.sort();
    texts
}

#[test]
fn cached_fetched_and_computed_terms_each_keep_their_own_text() {
    sim::run(1, async |world| {
        let cluster = TestCluster::start(&world, 6).await;
        let triple = |n: usize| [format!("<x:s{n:03}"), format!("<x:p{}", n % 3), "<x:o".into()];
        cluster.insert(1, &Vec::from_iter((0..900).map(triple))).await.unwrap();
        let subjects = |step| Vec::from_iter((0..900).step_by(step).map(|n| format!("<x:s{n:03}>")));
        for node in cluster.running() {
            assert_eq!(texts(&node, "SELECT ?s { ?s <x:p0> ?o }").await, subjects(3));
            assert_eq!(texts(&node, "SELECT ?s { ?s ?p ?o }").await, subjects(1));
            // One computed term has the same temporary id in every query, if it is in the same bucket.
            for suffix in 0..200 {
                let query = format!("SELECT (IRI(CONCAT(STR(?o), '{suffix}')) AS ?t) {{ <x:s000> ?p ?o }}");
                assert_eq!(texts(&node, &query).await, [format!("<x:o{suffix}>")]);
            }
        }
    });
}
