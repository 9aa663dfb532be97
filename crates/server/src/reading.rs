//! Several queries on one snapshot, with a client's rights, whose rows the server itself works on.

use std::sync::Arc;

use axum::http::StatusCode;
use hexad_log::{ReadPoint, Warrant};
use hexad_model::{AllowedGraphs, AnswerRows, CommitNumber, Error, GraphRule, Result, SnapshotName};
use hexad_node::{AnswerSink, Explain, QueryRequest, ReadScope, SnapshotChoice, Statement, despite_overload};
use hexad_runtime::{Pool, Reservation};
use oxrdf::{NamedNode, Term};
use tokio::sync::SetOnce;

use crate::parameters::{self, Parameters};
use crate::running::Job;
use crate::{Problem, Server};

/// What a cell takes beside its text, in a vector that may be half empty, and in what is then made of it.
const CELL_BYTES: usize = 3 * size_of::<Term>();
/// One answer may take one part in so many of the memory for queries.
const POOL_PARTS: usize = 16;

#[derive(Clone)]
pub struct Reading {
    server: Arc<Server>,
    job: Arc<Job>,
    scope: ReadScope,
    latest: ReadPoint,
    pub commit: CommitNumber,
}

pub struct Rows {
    pub rows: Vec<Vec<Option<Term>>>,
    /// Whether further rows were dropped, for lack of room.
    pub is_cut: bool,
    memory: Reservation,
    bytes_max: usize,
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

    pub fn select(&self, columns: &str, pattern: &str) -> String {
        let from = String::from_iter(self.named().iter().map(|graph| format!("FROM {graph} ")));
        format!("SELECT {columns} {from}{{ {pattern} }}")
    }

    /// Neither a mistyped name nor a hidden graph may pass for an empty one.
    pub async fn refuse_absent(&self, reading: &Reading) -> Result<(), Problem> {
        if matches!(self, Self::Default) && !reading.scope.graphs.allows_default() {
            return Err(
                Error::Forbidden("this token may not read the default graph; name another".into()).into()
            );
        }
        for graph in self.named() {
            let query = format!("SELECT ?any {{ GRAPH {graph} {{ }} }}");
            if reading.select_all(query, false).await?.rows.is_empty() {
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
        let node = &server.node;
        let latest = node.read_commit(job.deadline).await?;
        node.log().layout_at_least(latest.layout_version).await?;
        let (commit, snapshot) = match at {
            None => (node.number_of(latest.commit), SnapshotChoice::Fixed(latest)),
            // A tag may be deleted, and given to another commit.
            Some(name) => {
                let commit = node.number_of(node.past_point(&name, latest).await?.commit);
                (commit, SnapshotChoice::Past(SnapshotName::Number(commit)))
            }
        };
        Ok(Self {
            server: server.clone(),
            job: job.clone(),
            scope: ReadScope { snapshot, graphs },
            latest,
            commit,
        })
    }

    /// The most memory that one answer takes.
    pub fn bytes_max(&self) -> usize {
        self.server.node.env().memory.limit(Pool::Query) / POOL_PARTS
    }

    /// A `LIMIT` may take any rows. The default graph is the union of all if `is_union`.
    ///
    /// It has a task of its own, so that queries which are awaited together are not all coordinated on one core.
    pub async fn select(&self, text: String, is_union: bool) -> Result<Rows> {
        let this = self.clone();
        let work = async move { this.parse_and_run(text, is_union).await };
        self.server.node.env().tasks.spawn(Warrant::scope(Warrant::current(), work)).await
    }

    async fn parse_and_run(&self, text: String, is_union: bool) -> Result<Rows> {
        let node = &self.server.node;
        let (mut memory, bytes_max) = (node.env().memory.empty(Pool::Query), self.bytes_max());
        let parse = move || {
            let query = hexad_sparql::parse_query_within(&text, None, &mut |bytes| {
                hold(&mut memory, bytes, 4 * bytes_max)
            })?;
            Ok::<_, Error>((Arc::new(query), memory))
        };
        let (query, memory) = node.env().tasks.blocking(parse).await?;
        self.run(Statement::Unordered(query), is_union, memory.bytes()).await
    }

    /// The caller holds `held_bytes` for the `statement`.
    pub async fn run(&self, statement: Statement, is_union: bool, held_bytes: usize) -> Result<Rows> {
        let (node, job, bytes_max) = (&self.server.node, &self.job, self.bytes_max());
        let run = || {
            let request = QueryRequest {
                id: job.id,
                query: statement.clone(),
                union_default_graph: is_union,
                deadline: job.deadline,
                explain: Explain::No,
                restartable: true,
                client: job.client.to_string(),
                scope: self.scope.clone(),
                overlay: None,
                held_bytes,
                held_up: Default::default(),
            };
            let new_sink = move || {
                Ok(Rows {
                    rows: Vec::new(),
                    is_cut: false,
                    memory: node.env().memory.empty(Pool::Query),
                    bytes_max,
                })
            };
            node.query_from(Some(Arc::new(SetOnce::new_with(Some(self.latest)))), None, request, new_sink)
        };
        // One refusal would waste all the queries before it.
        Ok(despite_overload(job.deadline, run).await?.sink)
    }

    /// As [`Self::select`], for an answer of which no row may be missing.
    pub async fn select_all(&self, text: String, is_union: bool) -> Result<Rows> {
        let rows = self.select(text, is_union).await?;
        if rows.is_cut { Err(too_large(rows.bytes_max)) } else { Ok(rows) }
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

impl Rows {
    pub fn size_bytes(&self) -> usize {
        self.memory.bytes()
    }
}

impl AnswerSink for Rows {
    async fn rows(&mut self, batch: AnswerRows) -> Result<()> {
        for row in 0..batch.rows {
            let row_bytes =
                batch.row(row).map(|cell| CELL_BYTES + 2 * cell.map_or(0, |it| it.encoded().len()));
            let bytes = self.memory.bytes() + row_bytes.sum::<usize>();
            self.is_cut |= bytes > self.bytes_max;
            if self.is_cut {
                break;
            }
            hold(&mut self.memory, bytes, self.bytes_max)?;
            self.rows.push(batch.row(row).map(|cell| cell.map(|term| term.to_rdf().into_owned())).collect());
        }
        Ok(())
    }
}
