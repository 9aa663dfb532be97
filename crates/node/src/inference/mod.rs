//! Reads an ontology at a request's snapshot, and has the request [rewritten](hexad_infer) by it.
//!
//! The axioms are read by ordinary queries with the client's rights, so one in a hidden graph infers nothing. The
//! rewritten query is an ordinary one too.

mod ahead;
mod cache;
mod reader;
mod rewriting;

use std::sync::Arc;

use futures::future::BoxFuture;
use hexad_exec::{AnswerSink, Explain, StagesSoFar};
use hexad_infer::axioms::{self, Ignored};
use hexad_model::{AllowedGraphs, Error, GraphRule, Result, SnapshotName};
use hexad_plan::RowOrder;
use hexad_runtime::{Pool, Reservation};
use serde_json::{Value, json};
use spargebra::Query;
use tokio::time::Instant;

use self::cache::Known;
pub(crate) use self::cache::Ontologies;
pub(crate) use self::reader::Reader;
pub(crate) use self::rewriting::{Expanded, Rewriting};
use crate::{Answer, Confirmation, Node, QueryRequest, SnapshotChoice, Statement};

const NO_AXIOMS: &str = "nothing was inferred, since no axiom was found; if the ontology is in a named graph, name that with \
                         `axioms`, as explain=plan suggests";
/// The most graphs that `explain` names for their unread axioms.
const UNREAD_GRAPHS_MAX: usize = 100;

/// What a request asks to be inferred.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Inference {
    /// The graphs that the axioms come from, as far as the client may read them.
    pub axioms: AllowedGraphs,
    /// Whether `owl:someValuesFrom` restrictions read as edges between classes.
    pub reads_relations: bool,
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
    warning: Option<&'static str>,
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
            let Prepared { reader, request, ignored, warning, _memory } =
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
                answer.warning = warning;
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
            Ok(Prepared {
                reader,
                request,
                ignored,
                warning: warning_of(&known),
                _memory: [memory, listed_memory],
            })
        })
    }

    async fn reader_for(
        &self,
        confirmed: Option<Confirmation>,
        request: &QueryRequest,
    ) -> Result<Reader<'_>> {
        let mut request = request.with_query(request.query.clone());
        let latest = match (&request.scope.snapshot, confirmed) {
            (&(SnapshotChoice::Fixed(point) | SnapshotChoice::OfWrite(point)), _) => point,
            (_, Some(latest)) => *latest.wait().await,
            _ => self.read_commit(request.deadline).await?,
        };
        let mut commit = latest.commit;
        match &mut request.scope.snapshot {
            SnapshotChoice::Past(name) => {
                commit = self.past_point(name, latest).await?.commit;
                // A tag may be deleted, and given to another commit.
                *name = SnapshotName::Number(self.number_of(commit));
            }
            snapshot @ SnapshotChoice::Latest if !request.restartable => {
                *snapshot = SnapshotChoice::Fixed(latest)
            }
            _ => {}
        }
        Ok(Reader { node: self, request, latest, commit })
    }
}

fn warning_of(known: &Known) -> Option<&'static str> {
    known.ontology.is_empty().then_some(NO_AXIOMS)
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

    fn with_query(&self, query: Statement) -> Self {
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
    /// The axioms that infer nothing, as `explain` lists them.
    async fn ignored(&self, inference: &Inference, known: &Known, memory: &mut Reservation) -> Result<Value> {
        let graphs = inference.axioms.intersection(&self.request.scope.graphs);
        let others;
        (others, *memory) = self.triples(&axioms::of_other_kinds(inference.reads_relations), &graphs).await?;
        let mut of_properties = known.ontology.properties.ignored().to_vec();
        of_properties.sort_by_cached_key(|it| it.axiom.to_string());
        let has_more = of_properties.len() + others.len() > axioms::LISTED_MAX;
        let ignored = of_properties.into_iter().chain(others.into_iter().map(Ignored::of_other_kind));
        let describe = |Ignored { axiom, why }| json!({ "axiom": axiom.to_string(), "why": why });
        Ok(json!({
            "not_honoured": Vec::from_iter(ignored.take(axioms::LISTED_MAX).map(describe)),
            "has_more": has_more,
            "unread_graphs": self.unread_graphs(inference).await?,
        }))
    }

    /// The graphs that hold axioms, and may be read, but are not among those of the axioms.
    async fn unread_graphs(&self, inference: &Inference) -> Result<Vec<String>> {
        let default = AllowedGraphs::new(vec![GraphRule::Default]).intersection(&self.request.scope.graphs);
        let has_default = !inference.axioms.allows_default()
            && !self.names_in(axioms::KINDS.clone(), &default).await?.names.is_empty();
        let named = self.names(axioms::GRAPHS.clone()).await?;
        let named = named.names.iter().filter(|graph| !inference.axioms.allows(*graph));
        let graphs = has_default.then_some("default").into_iter().chain(named.map(|graph| graph.as_str()));
        Ok(graphs.take(UNREAD_GRAPHS_MAX).map(str::to_owned).collect())
    }
}
