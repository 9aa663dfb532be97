//! What the routes share that [read](Reader) one snapshot with several queries, and work on the rows themselves.

use std::sync::Arc;

use axum::http::StatusCode;
use hexad_log::Warrant;
use hexad_model::{AllowedGraphs, CommitNumber, Error, GraphRule, Result, SnapshotName};
use hexad_node::{
    Bound, Explain, Node, QueryRequest, Question, ReadScope, Reader, Rows, SnapshotChoice, Statement,
    despite_overload,
};
use hexad_runtime::{Pool, Reservation};
use hexad_sparql::{Reserve, compose};
use oxrdf::NamedNode;
use spargebra::Query;
use spargebra::algebra::{GraphPattern, QueryDataset};
use tokio_util::sync::CancellationToken;

use crate::parameters::{self, Parameters};
use crate::running::Job;
use crate::{Problem, Server};

/// One answer may take one part in so many of the memory for queries.
const POOL_PARTS: usize = 16;

#[derive(Clone)]
pub struct Reading {
    pub server: Arc<Server>,
    pub job: Arc<Job>,
    reader: Arc<Reader<Arc<Node>>>,
    pub commit: CommitNumber,
}

/// The graphs that are read as one.
pub enum Data {
    Default,
    Union,
    Merged(Vec<NamedNode>),
}

impl Data {
    /// `None` if the request names none. `graph=default` and `graph=union` are as Fuseki spells them.
    pub fn take(parameters: &mut Parameters) -> Result<Option<Self>, Problem> {
        let is_default = parameters.take_flag("default")?.unwrap_or(false);
        let graphs = Vec::from_iter(parameters.take_all("graph"));
        Ok(Some(match (is_default, &graphs[..]) {
            (false, []) => return Ok(None),
            (true, []) => Self::Default,
            (true, _) => return Err(Problem::bad_request("send `default` or `graph`, not both")),
            (false, [only]) if only == "default" => Self::Default,
            (false, [only]) if only == "union" => Self::Union,
            _ => Self::Merged(
                graphs.into_iter().map(|it| parameters::graph("graph", it)).collect::<Result<_, _>>()?,
            ),
        }))
    }

    fn named(&self) -> &[NamedNode] {
        if let Self::Merged(graphs) = self { graphs } else { &[] }
    }

    pub fn is_union(&self) -> bool {
        matches!(self, Self::Union)
    }

    pub fn graphs(&self) -> AllowedGraphs {
        match self {
            Self::Default => AllowedGraphs::new(vec![GraphRule::Default]),
            Self::Union => AllowedGraphs::ALL,
            Self::Merged(graphs) => {
                AllowedGraphs::new(graphs.iter().map(|it| GraphRule::Iri(it.as_str().into())).collect())
            }
        }
    }

    fn query(&self, pattern: GraphPattern) -> Query {
        let dataset = QueryDataset { default: self.named().to_vec(), named: Some(Vec::new()) };
        Query::Select { dataset: (!self.named().is_empty()).then_some(dataset), pattern, base_iri: None }
    }

    /// Neither a mistyped name nor a hidden graph may pass for an empty one.
    pub async fn refuse_absent(&self, reading: &Reading) -> Result<(), Problem> {
        if matches!(self, Self::Default) && !reading.reader.readable().allows_default() {
            return Err(
                Error::Forbidden("this token may not read the default graph; name another".into()).into()
            );
        }
        for graph in self.named() {
            let exists = GraphPattern::Graph { name: graph.clone().into(), inner: Box::default() };
            if reading.select(&Self::Default, compose::select(exists, []), 0).await?.count == 0 {
                return Err(Problem::new(StatusCode::NOT_FOUND, format!("there is no graph {graph}")));
            }
        }
        Ok(())
    }
}

impl Reading {
    pub async fn open(
        server: &Arc<Server>,
        job: &Arc<Job>,
        graphs: AllowedGraphs,
        at: Option<SnapshotName>,
    ) -> Result<Self> {
        let request = QueryRequest {
            id: job.id,
            query: Data::Default.query(GraphPattern::default()).into(),
            union_default_graph: false,
            deadline: job.deadline,
            explain: Explain::No,
            restartable: false,
            client: job.client.to_string(),
            scope: ReadScope { snapshot: at.map_or(SnapshotChoice::Latest, SnapshotChoice::Past), graphs },
            overlay: None,
            held_bytes: 0,
            held_up: Default::default(),
        };
        let reader = Arc::new(Reader::open(server.node.clone(), None, request).await?);
        let commit = reader.commit_number().await?;
        Ok(Self { server: server.clone(), job: job.clone(), reader, commit })
    }

    /// The most memory that one answer takes.
    pub fn bytes_max(&self) -> usize {
        self.server.node.env().memory.limit(Pool::Query) / POOL_PARTS
    }

    /// Does `work` on another thread, and gives its outcome with the memory that it has reserved, up to `bytes_max`.
    /// Once this future is dropped, the reserve refuses.
    pub async fn compute<T: Send + 'static>(
        &self,
        bytes_max: usize,
        work: impl FnOnce(Reserve<'_>) -> Result<T> + Send + 'static,
    ) -> Result<(T, Reservation)> {
        let env = self.server.node.env();
        let mut memory = env.memory.empty(Pool::Query);
        let is_over = CancellationToken::new();
        let _ends_work = is_over.clone().drop_guard();
        let work = move || {
            let outcome = work(&mut |bytes| match is_over.is_cancelled() {
                true => Err(Error::Timeout("the request has ended".into())),
                false => hold(&mut memory, bytes, bytes_max),
            });
            Ok((outcome?, memory))
        };
        env.tasks.blocking(work).await
    }

    /// The rows of a `SELECT`, for which the caller holds `held_bytes`. A `LIMIT` may take any rows.
    ///
    /// It has a task of its own, so that queries which are awaited together are not all coordinated on one core.
    pub async fn select(&self, data: &Data, pattern: GraphPattern, held_bytes: usize) -> Result<Rows> {
        let this = self.clone();
        let statement = Statement::Unordered(Arc::new(data.query(pattern)));
        let is_union = data.is_union();
        let work = async move { this.run(statement, is_union, held_bytes).await };
        self.server.node.env().tasks.spawn(Warrant::scope(Warrant::current(), work)).await
    }

    /// As [`Self::select`], for an answer of which no row may be missing.
    pub async fn select_all(&self, data: &Data, pattern: GraphPattern) -> Result<Rows> {
        let rows = self.select(data, pattern, 0).await?;
        if rows.is_cut { Err(too_large(self.bytes_max())) } else { Ok(rows) }
    }

    pub async fn run(&self, statement: Statement, is_union: bool, held_bytes: usize) -> Result<Rows> {
        let bound = Bound::Cut(self.bytes_max());
        let question = Question { statement, is_union, graphs: AllowedGraphs::ALL, held_bytes, bound };
        // One refusal would waste all the queries before it.
        despite_overload(self.job.deadline, || self.reader.ask(&question)).await
    }
}

fn too_large(bytes_max: usize) -> Error {
    Error::OverBudget(format!(
        "this request needs more than the {} MiB that this node gives it",
        bytes_max >> 20
    ))
}

/// Makes the reservation hold at least `bytes`.
pub fn hold(memory: &mut Reservation, bytes: usize, bytes_max: usize) -> Result<()> {
    if bytes > bytes_max {
        return Err(too_large(bytes_max));
    }
    match bytes <= memory.bytes() || memory.try_resize(bytes) {
        true => Ok(()),
        false => Err(Error::Overloaded("there is no memory for this request just now".into())),
    }
}
