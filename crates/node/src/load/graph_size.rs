//! How many triples a graph has, which a loader asks before it replaces them.
//!
//! A store's own estimates will not do: they count other graphs' entries, and releases that are replaced but not yet
//! merged away. So this is a query, which reads one snapshot and outlasts splits and lost replicas.

use std::sync::Arc;
use std::time::Duration;

use hexad_model::{AnswerRows, Error, Inline, Result};
use oxrdf::{NamedNode, Variable};
use serde::{Deserialize, Serialize};
use spargebra::Query;
use spargebra::algebra::{AggregateExpression, GraphPattern};
use spargebra::term::TriplePattern;
use tokio::time::Instant;

use super::Call;
use crate::{
    AnswerSink, Explain, Node, QueryRequest, ReadScope, SnapshotChoice, despite_overload, writer_name,
};

/// A release with fewer triples than this share of the graph that it replaces may have been cut.
pub const KEPT_PERCENT_MIN: u64 = 90;

/// The exact number of triples in a named graph, with every write that was acknowledged before the call.
#[derive(Serialize, Deserialize)]
pub struct CountTriples {
    pub graph_iri: String,
}

impl Call for CountTriples {
    const PATH: &'static str = "/load/triples";
    /// The nodes' `query_time_max` bounds it too.
    const TIMEOUT: Duration = Duration::from_secs(3600);
    /// The name is copied into the query's syntax tree, its plan and its look-ups.
    const BYTES_PER_CALL_BYTE: usize = 8;
    type Reply = u64;

    async fn answer(self, node: &Node) -> Result<u64> {
        let graph = NamedNode::new(self.graph_iri)
            .map_err(|error| Error::Invalid(format!("the graph's name is not an IRI: {error}")))?;
        let (query, deadline) = (Arc::new(count_of(graph)), Instant::now() + Self::TIMEOUT);
        let count = async || {
            let request = QueryRequest {
                id: node.env().random.u64(),
                query: crate::Statement::Parsed(query.clone()),
                union_default_graph: false,
                deadline,
                explain: Explain::No,
                restartable: true,
                client: writer_name("hexad load"),
                // As part of a write it waits under overload, and is not refused.
                scope: ReadScope {
                    snapshot: SnapshotChoice::OfWrite(node.read_commit(deadline).await?),
                    ..ReadScope::LATEST
                },
                overlay: None,
                held_bytes: 0,
                held_up: Duration::ZERO,
            };
            node.query(request, || Ok(Count(None))).await
        };
        let Count(count) = despite_overload(deadline, count).await?.sink;
        count.ok_or_else(|| Error::Internal("a count gave no number".into()))
    }
}

/// `SELECT (COUNT(*) AS ?count) { GRAPH <graph> { ?s ?p ?o } }`
fn count_of(graph: NamedNode) -> Query {
    let [s, p, o, count] = ["s", "p", "o", "count"].map(Variable::new_unchecked);
    let patterns = vec![TriplePattern { subject: s.into(), predicate: p.into(), object: o.into() }];
    let triples = GraphPattern::Graph { name: graph.into(), inner: Box::new(GraphPattern::Bgp { patterns }) };
    let aggregates = vec![(count.clone(), AggregateExpression::CountSolutions { distinct: false })];
    let group = GraphPattern::Group { inner: Box::new(triples), variables: Vec::new(), aggregates };
    let pattern = GraphPattern::Project { inner: Box::new(group), variables: vec![count] };
    Query::Select { dataset: None, pattern, base_iri: None }
}

struct Count(Option<u64>);

impl AnswerSink for Count {
    async fn rows(&mut self, rows: AnswerRows) -> Result<()> {
        for term in (0..rows.rows).flat_map(|row| rows.row(row)).flatten() {
            if let Some(Inline::Integer(count)) = Inline::id_of(term).and_then(Inline::from_id) {
                self.0 = count.try_into().ok();
            }
        }
        Ok(())
    }
}
