//! Reads an ontology at a request's snapshot, and has the request [rewritten](hexad_infer) by it.
//!
//! The axioms are read by ordinary queries with the client's rights, so one in a hidden graph infers nothing. The
//! rewritten query is an ordinary one too.

mod ahead;
mod cache;
mod choice;
mod reader;
mod rewriting;

use std::sync::Arc;

use futures::future::BoxFuture;
use hexad_exec::{AnswerSink, Explain, StagesSoFar};
use hexad_infer::axioms::{self, Ignored};
use hexad_model::{AllowedGraphs, Error, GraphRule, Result};
use hexad_plan::RowOrder;
use hexad_runtime::{Pool, Reservation};
use oxrdf::NamedNode;
use parking_lot::Mutex;
use serde_json::{Value, json};
use spargebra::Query;
use tokio::time::Instant;

use self::cache::Known;
pub(crate) use self::cache::Ontologies;
pub use self::choice::Chooser;
pub(crate) use self::reader::Reader;
use self::reader::{reserve, room_bytes};
pub(crate) use self::rewriting::{Expanded, Rewriting};
use crate::{Answer, Confirmation, Node, QueryRequest, Statement};

const NO_AXIOMS: &str = "nothing was inferred, since no axiom was found; if the ontology is in a named graph, name that with \
                         `axioms`, as explain=plan suggests";
/// `explain` cuts each term of an axiom after so many characters, since its escapes can make it many times as long.
const TERM_CHARS_MAX: usize = 300;
/// What one listed axiom takes, as a value and as text.
const LISTED_BYTES: usize = 1 << 10;
/// The most graphs that `explain` names for their unread axioms.
const UNREAD_GRAPHS_MAX: usize = 100;

/// What a request asks to be inferred.
#[derive(Debug, Clone)]
pub struct Inference {
    /// The graphs that the axioms come from, as far as the client may read them.
    pub axioms: AllowedGraphs,
    /// Whether `owl:someValuesFrom` restrictions read as edges between classes.
    pub reads_relations: bool,
    pub chooser: Chooser,
    pub remarks: Arc<Remarks>,
}

/// What reasoning has found out on the way, whether or not its request then succeeds.
#[derive(Debug, Default)]
pub struct Remarks {
    named_graphs: Mutex<Vec<GraphRule>>,
    warning: Mutex<Option<&'static str>>,
}

impl Remarks {
    /// The graphs that the client is told to have axioms.
    pub fn named_graphs(&self) -> Vec<GraphRule> {
        self.named_graphs.lock().clone()
    }

    /// Why the outcome may not be the one that the client means.
    pub fn warning(&self) -> Option<&'static str> {
        *self.warning.lock()
    }

    fn name(&self, graphs: impl IntoIterator<Item = GraphRule>) {
        *self.named_graphs.lock() = graphs.into_iter().collect();
    }

    fn note_axioms(&self, known: &Known) {
        *self.warning.lock() = known.ontology.is_empty().then_some(NO_AXIOMS);
    }
}

impl Inference {
    pub(crate) fn has_only_default_graph(&self) -> bool {
        self.axioms.rules() == Some(&[GraphRule::Default])
    }
}

/// A query that also matches what follows from the axioms.
pub struct Inferring {
    pub query: Query,
    pub order: RowOrder,
    pub inference: Inference,
}

struct Prepared<'a> {
    reader: Reader<'a>,
    /// With the rewritten query.
    request: QueryRequest,
    /// What `explain` is to say of the axioms.
    ignored: Option<Value>,
    _memory: [Reservation; 2],
}

impl Node {
    /// As [`Node::query_from`]. If a failure moves one of its queries to a later snapshot, all of them are run again.
    pub(crate) async fn infer<S: AnswerSink>(
        &self,
        mut confirmed: Option<Confirmation>,
        stages_so_far: Option<Arc<StagesSoFar>>,
        (request, inferring): (&QueryRequest, &Arc<Inferring>),
        deadline: Instant,
        new_sink: impl Fn() -> Result<S> + Copy,
    ) -> Result<Answer<S>> {
        if let Query::Describe { .. } = inferring.query {
            return Err(Error::Invalid(
                "DESCRIBE gives only stored triples, so it cannot have `infer`; write a CONSTRUCT".into(),
            ));
        }
        if let Some(answer) = self.infer_ahead(&confirmed, (request, inferring), deadline, new_sink).await? {
            return Ok(answer);
        }
        loop {
            let Prepared { reader, request, ignored, _memory } =
                match self.prepare_inference(confirmed.take(), request, inferring).await {
                    Err(Error::Conflict(_)) => continue,
                    prepared => prepared?,
                };
            let latest = reader.confirmation();
            let mut answer =
                self.admit_and_run(latest, stages_so_far.clone(), &request, deadline, new_sink).await?;
            if answer.commit == reader.commit {
                if let Some((explanation, ignored)) = answer.explain.as_mut().zip(ignored) {
                    explanation["inference"] = ignored;
                }
                answer.warning = inferring.inference.remarks.warning();
                return Ok(answer);
            }
        }
    }

    /// Boxed, since the queries that it runs lead back here.
    fn prepare_inference<'a>(
        &'a self,
        confirmed: Option<Confirmation>,
        request: &'a QueryRequest,
        inferring: &'a Arc<Inferring>,
    ) -> BoxFuture<'a, Result<Prepared<'a>>> {
        Box::pin(async move {
            let inference = &inferring.inference;
            let reader = self.reader_for(confirmed, request).await?;
            let known = reader.ontology(inference).await?;
            let expanded =
                Rewriting::for_query(known.clone(), request, inferring).of_query(&reader, inferring).await?;
            let mut listed_memory = self.env().memory.empty(Pool::Query);
            let ignored = match request.explain {
                Explain::No => None,
                _ => Some(reader.ignored(inference, &known, &mut listed_memory).await?),
            };
            let (request, memory) = reader.request.rewritten(inferring, expanded);
            Ok(Prepared { reader, request, ignored, _memory: [memory, listed_memory] })
        })
    }

    async fn reader_for(
        &self,
        confirmed: Option<Confirmation>,
        request: &QueryRequest,
    ) -> Result<Reader<'_>> {
        Reader::open(self, confirmed, request.with_query(request.query.clone())).await
    }
}

impl QueryRequest {
    /// With the query that has the `expanded` pattern. The reservation must last as long.
    fn rewritten(&self, inferring: &Inferring, expanded: Expanded) -> (Self, Reservation) {
        let mut query = inferring.query.clone();
        let (Query::Select { pattern, .. }
        | Query::Ask { pattern, .. }
        | Query::Construct { pattern, .. }
        | Query::Describe { pattern, .. }) = &mut query;
        *pattern = expanded.rewritten.pattern;
        let statement =
            if inferring.order == RowOrder::Any { Statement::Unordered } else { Statement::Parsed };
        let mut request = self.with_query(statement(Arc::new(query)));
        request.held_bytes += expanded.memory.bytes();
        (request, expanded.memory)
    }

    pub(crate) fn with_query(&self, query: Statement) -> Self {
        Self {
            query,
            client: self.client.clone(),
            scope: self.scope.clone(),
            overlay: self.overlay.clone(),
            ..*self
        }
    }
}

impl Reader<'_> {
    /// The axioms of the graphs that were chosen, if that choice holds.
    pub(crate) async fn ontology(&self, inference: &Inference) -> Result<Arc<Known>> {
        let known = self.cached_ontology(inference).await?;
        let readable = &self.request.scope.graphs;
        if !known.passed.has(inference, readable) {
            self.check_choice(inference).await?;
            known.passed.add(inference, readable);
        }
        inference.remarks.note_axioms(&known);
        Ok(known)
    }

    /// The axioms that infer nothing, as `explain` lists them.
    async fn ignored(&self, inference: &Inference, known: &Known, memory: &mut Reservation) -> Result<Value> {
        let graphs = inference.axioms.intersection(&self.request.scope.graphs);
        let (others, _others_memory) =
            self.triples(&axioms::of_other_kinds(inference.reads_relations), &graphs).await?;
        let mut of_properties = Vec::from_iter(known.ontology.properties.ignored());
        of_properties.sort_by_key(|it| it.order());
        let others = Vec::from_iter(others.into_iter().map(Ignored::of_other_kind));
        let has_more = of_properties.len() + others.len() > axioms::LISTED_MAX;
        let mut listed = Vec::new();
        for ignored in of_properties.into_iter().chain(&others).take(axioms::LISTED_MAX) {
            let axiom = ignored.abridged(TERM_CHARS_MAX);
            reserve(memory, memory.bytes() + LISTED_BYTES + 4 * axiom.len(), room_bytes(self.node))?;
            listed.push(json!({ "axiom": axiom, "why": ignored.why }));
            tokio::task::consume_budget().await;
        }
        let unread = self.unread_graphs(inference).await?;
        let mut explanation = json!({
            "has_more": has_more,
            "unread_graphs": Vec::from_iter(unread.iter().map(GraphRule::to_string)),
        });
        explanation["not_honoured"] = listed.into();
        inference.remarks.name(unread);
        Ok(explanation)
    }

    /// The graphs that hold axioms, and may be read, but are not among those of the axioms.
    async fn unread_graphs(&self, inference: &Inference) -> Result<Vec<GraphRule>> {
        let has_default = !inference.axioms.allows_default() && self.default_graph_has_axioms().await?;
        let named = self.graphs_with_axioms(&AllowedGraphs::ALL, None).await?;
        let named = (named.into_iter().filter_map(|graph| NamedNode::try_from(graph).ok()))
            .filter(|graph| !inference.axioms.allows(graph))
            .map(|graph| GraphRule::Iri(graph.into_string()));
        Ok(has_default
            .then_some(GraphRule::Default)
            .into_iter()
            .chain(named)
            .take(UNREAD_GRAPHS_MAX)
            .collect())
    }
}
