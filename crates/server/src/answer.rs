//! Running a parsed query or update on the node, and making the response.

use std::sync::Arc;

use axum::body::Body;
use axum::http::request::Parts;
use axum::http::{HeaderName, HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use hexad_log::{IdempotencyKey, ReadPoint};
use hexad_model::{AnswerRows, CommitNumber, Error, SnapshotName};
use hexad_node::{
    AnswerSink, Confirmation, Explain, GraphDigest, QueryRequest, ReadScope, SnapshotChoice, StagesSoFar,
    UpdateRequest,
};
use hexad_runtime::Wait;
use hexad_sparql::Update;
use tokio::sync::{SetOnce, mpsc};
use tokio::time::Instant;

use crate::access::{Check, Client};
use crate::audit::Note;
use crate::coding::{Coding, Compressor};
use crate::connections::Connection;
use crate::frames::Frame;
use crate::idempotency::Written;
use crate::parameters::{Parameters, header_list};
use crate::plans::Parsed;
use crate::results::{Format, Namespaces, Shape, Turtle};
use crate::room::Room;
use crate::running::Job;
use crate::sink::{Destination, Sink, Streamed};
use crate::streaming::{self, SentText};
use crate::timing::Timing;
use crate::{Problem, Server, negotiation, unsupported};

pub const COMMIT: HeaderName = HeaderName::from_static("hexad-commit");
const DELETES: HeaderName = HeaderName::from_static("hexad-deletes");
const INSERTS: HeaderName = HeaderName::from_static("hexad-inserts");
pub const WARNING: HeaderName = HeaderName::from_static("hexad-warning");
const SERVER_TIMING: HeaderName = HeaderName::from_static("server-timing");
const QUERY_ID: HeaderName = HeaderName::from_static("hexad-query-id");
/// How many headers an answer has, with those that every response gets.
const HEADERS_USUAL: usize = 12;

/// A query, and how its client wants the answer.
pub struct Question {
    job: Arc<Job>,
    request: QueryRequest,
    check: Option<Check>,
    /// The latest snapshot, if the log has been asked for it.
    confirmed: Option<Confirmation>,
    shape: Arc<Shape>,
    format: Format,
    /// The prefixes to use, if the format has any.
    namespaces: Option<Arc<Namespaces>>,
    coding: Option<Coding>,
    wants_digest: bool,
    /// Whether the client is told what the query waited for.
    shows_timing: bool,
    connection: Connection,
    _room: Option<Room>,
}

impl Question {
    /// Takes the last of the `parameters` that apply to a query, and refuses what is left if it matters.
    pub fn new(
        server: &Server,
        job: Arc<Job>,
        Parsed { statement, shape }: Parsed,
        room: Option<Room>,
        head: &Parts,
        parameters: &mut Parameters,
    ) -> Result<Self, Problem> {
        let explain = match parameters.take("explain")?.as_deref() {
            None => Explain::No,
            Some("plan") => Explain::Plan,
            Some("analyze") => Explain::Analyze,
            Some(other) => {
                return Err(Problem::bad_request(format!("`explain` is plan or analyze, not {other:?}")));
            }
        };
        let streams = streaming::is_asked_for(parameters, head)? && explain == Explain::No;
        let formats = parameters.take_formats();
        let format = if explain != Explain::No {
            negotiation::require_json(&formats)?;
            Format::offers(&shape)[0]
        } else if let Some(format) = negotiation::by_parameter(&shape, &formats)? {
            format
        } else {
            negotiation::by_header(&shape, &header_list(&head.headers, header::ACCEPT))?
        };
        // A data frame begins with its types, which only the last row settles.
        let is_frame = matches!(format, Format::Frame(_));
        let streams = streams && !is_frame;
        let union = parameters.take_flag("union-default-graph")?;
        let at = parameters.take("at")?.map(|name| name.parse()).transpose()?;
        let wants_timing = parameters.take_flag("timing")?.unwrap_or(false) || explain == Explain::Analyze;
        parameters.refuse_unsupported("a query")?;
        unsupported::refuse_headers(&head.headers)?;
        let request = QueryRequest {
            id: job.id,
            query: statement,
            union_default_graph: union.unwrap_or(server.settings.union_default_graph),
            deadline: job.deadline,
            explain,
            restartable: !streams,
            client: job.client.to_string(),
            scope: ReadScope {
                snapshot: at.map_or(SnapshotChoice::Latest, SnapshotChoice::Past),
                graphs: Client::of(head).graphs.read.clone(),
            },
            overlay: None,
            held_bytes: room.as_ref().map_or(0, Room::query_pool_bytes),
            held_up: Client::of(head).held_up,
        };
        Note::of(server, head).inspect(|note| match explain {
            Explain::No => note.statement(&request.query, request.union_default_graph),
            // Its estimates count the triples of every graph.
            Explain::Plan | Explain::Analyze => note.reads(hexad_model::AllowedGraphs::ALL),
        });
        // The check of a token confirms the snapshot.
        job.account.charge(Wait::Snapshot, request.held_up);
        // The waits of each node would tell of the other graphs.
        let shows_timing = wants_timing && request.scope.graphs.is_all();
        // Parquet is compressed already, and Arrow is for those who would not wait for that.
        let coding = Coding::accepted(&head.headers).filter(|_| !is_frame);
        let namespaces = matches!(format, Format::Turtle | Format::TriG).then(|| {
            // The job keeps the start of its text, which is where prefixes are declared.
            let (layout, declared) = (server.node.log().layout(), hexad_sparql::declared_prefixes(&job.text));
            let stored = layout.prefixes.0.iter().map(|(name, iri)| (name.as_str(), iri.as_str()));
            Arc::new(Namespaces::new(stored.chain(declared)))
        });
        Ok(Self {
            job,
            namespaces,
            request,
            check: Client::of(head).check.clone(),
            confirmed: None,
            shape,
            format,
            coding,
            wants_digest: false,
            shows_timing,
            connection: Connection::of(head),
            _room: room,
        })
    }

    /// Has the triples of the answer hashed. Returns false if it is streamed or explained, and so cannot be.
    pub fn ask_for_digest(&mut self) -> bool {
        self.wants_digest = self.request.restartable && self.request.explain == Explain::No;
        self.wants_digest
    }

    async fn confirmation(&mut self) -> Option<Confirmation> {
        if let Some(check) = self.check.take() {
            self.confirmed = check.snapshot(&self.connection).await;
        }
        self.confirmed.clone()
    }

    /// Confirms the snapshot of a streamed answer, once, so that other queries can read it too.
    pub async fn snapshot(&mut self, server: &Server) -> Result<ReadPoint, Problem> {
        let asked_at = Instant::now();
        let latest = match self.confirmation().await {
            Some(confirmation) => *confirmation.wait().await,
            None => server.node.read_commit(self.job.deadline).await?,
        };
        self.confirmed = Some(Arc::new(SetOnce::new_with(Some(latest))));
        server.node.log().layout_at_least(latest.layout_version).await?;
        self.request.held_up += asked_at.elapsed();
        let SnapshotChoice::Past(name) = &mut self.request.scope.snapshot else { return Ok(latest) };
        let point = server.node.past_point(name, latest).await?;
        // A tag may be deleted, and given to another commit.
        *name = SnapshotName::Number(server.node.number_of(point.commit));
        Ok(point)
    }

    /// The response, and its digest if that was asked for.
    pub async fn answer(self, server: &Arc<Server>) -> (Response, Option<GraphDigest>) {
        let (job, shows_timing) = (self.job.clone(), self.shows_timing);
        let outcome = if self.request.restartable {
            let shared = server.clone();
            job.supervise(server, async move { self.spooled(&shared).await }).await
        } else {
            self.streamed(server).await.map(|response| (response, None))
        };
        let (response, digest) = outcome.unwrap_or_else(|problem| (problem.into_response(), None));
        let timing = shows_timing.then(|| [(SERVER_TIMING, Timing::of(&job.account).to_string())]);
        (([(QUERY_ID, job.id_text())], timing, response).into_response(), digest)
    }

    async fn spooled(mut self, server: &Server) -> Result<(Response, Option<GraphDigest>), Problem> {
        let confirmed = self.confirmation().await;
        let explains = self.request.explain != Explain::No;
        let new_sink = || {
            let destination = match explains {
                true => Destination::Nowhere,
                false => Destination::Spool {
                    spool: server.spools.open(&self.connection),
                    coding: self.coding,
                    compressor: None,
                },
            };
            let memory = &server.node.env().memory;
            let sink = match (self.format, &*self.shape) {
                (Format::Frame(format), Shape::Solutions(variables)) => {
                    let frame = Frame::new(format, variables, server.spools.open(&self.connection), memory);
                    Sink::of_frame(frame, destination, memory)
                }
                _ => Sink::new(self.format, &self.shape, destination, memory)
                    .with_turtle(self.namespaces.clone().map(Turtle::new)),
            };
            Ok(Digesting { sink, digest: self.wants_digest.then(GraphDigest::default) })
        };
        let analyzes = self.request.explain == Explain::Analyze;
        let so_far = analyzes.then(Arc::<StagesSoFar>::default);
        let answer = server.node.query_from(confirmed, so_far.clone(), self.request, new_sink).await;
        let mut answer =
            answer.map_err(|error| Problem::from(error).with_members(so_far.and_then(|it| it.take())))?;
        if let Some(analysis) = answer.explain.as_mut().filter(|_| analyzes && self.shows_timing) {
            analysis["waits"] = Timing::of(&self.job.account).to_json();
        }
        let (Digesting { sink, digest }, commit) = (answer.sink, server.node.number_of(answer.commit));
        let Destination::Spool { spool, compressor, .. } = sink.finish().await? else {
            let json =
                serde_json::to_vec(&answer.explain).map_err(|error| Error::Internal(error.to_string()))?;
            let body = server.spools.respond_with(&self.connection, json).await?;
            let media_type = [(header::CONTENT_TYPE, "application/json")];
            return Ok((([(COMMIT, commit.0)], media_type, body).into_response(), None));
        };
        let length = [(header::CONTENT_LENGTH, spool.len_bytes())];
        let response = respond(self.format, commit, compressor.map(|it| it.coding()), spool.into_body());
        let warning = answer.warning.map(|text| [(WARNING, text)]);
        Ok(((length, warning, response).into_response(), digest))
    }

    async fn streamed(mut self, server: &Arc<Server>) -> Result<Response, Problem> {
        let read_point = self.snapshot(server).await?;
        let (format, commit, connection) =
            (self.format, server.node.number_of(read_point.commit), self.connection.clone());
        if let SnapshotChoice::Latest = self.request.scope.snapshot {
            self.request.scope.snapshot = SnapshotChoice::Fixed(read_point);
        }

        self.job.check_may_begin(server)?;
        let coding = self.coding;
        let write = |client| self.stream_to(server.clone(), client);
        let body =
            streaming::body(server, connection, coding.map(Compressor::new), SentText::of(format), write);
        Ok(respond(format, commit, coding, body.await?))
    }

    async fn stream_to(self, server: Arc<Server>, sender: mpsc::Sender<Streamed>) -> Result<(), Problem> {
        let Self { job, request, shape, format, namespaces, connection, _room: room, .. } = self;
        let node = server.node.clone();
        let run = async move {
            let _room = room;
            let destination = || Destination::Stream {
                client: sender.clone(),
                connection: connection.clone(),
                permit: None,
            };
            let turtle = || namespaces.clone().map(Turtle::new);
            let new_sink =
                || Ok(Sink::new(format, &shape, destination(), &node.env().memory).with_turtle(turtle()));
            Ok(node.query(request, new_sink).await?.sink)
        };
        // Only the rows are under the deadline: the end of a whole answer may wait for its client.
        Ok(job.supervise(&server, run).await?.finish().await.map(drop)?)
    }
}

fn respond(format: Format, commit: CommitNumber, coding: Option<Coding>, body: Body) -> Response {
    let mut response = Response::new(body);
    let headers = response.headers_mut();
    headers.reserve(HEADERS_USUAL);
    headers.insert(header::CONTENT_TYPE, HeaderValue::from_static(format.content_type()));
    headers.insert(header::VARY, HeaderValue::from_static("Accept, Accept-Encoding"));
    headers.insert(COMMIT, commit.0.into());
    if let Some(coding) = coding {
        headers.insert(header::CONTENT_ENCODING, HeaderValue::from_static(coding.name()));
    }
    response
}

/// The request to run an update, if its `key` is new. The `rooms` hold its memory.
pub fn update_request(
    job: &Job,
    client: &Client,
    update: Update,
    rooms: &[Room],
    key: Option<IdempotencyKey>,
) -> UpdateRequest {
    UpdateRequest {
        id: job.id,
        update,
        key,
        precondition: None,
        rights: client.graphs.clone(),
        union_default_graph: false,
        allow_loss: false,
        inference: None,
        client: job.client.to_string(),
        deadline: job.deadline,
        held_bytes: rooms.iter().map(Room::query_pool_bytes).sum(),
    }
}

/// Runs all of a write as `job`, so that it is listed and can be cancelled while it still reads its documents.
pub async fn write(
    server: &Server,
    job: &Arc<Job>,
    work: impl Future<Output = Result<Response, Problem>> + Send + 'static,
) -> Response {
    ([(QUERY_ID, job.id_text())], job.supervise(server, work).await).into_response()
}

impl IntoResponse for Written<CommitNumber> {
    fn into_response(self) -> Response {
        let status = if self.was_graph_absent { StatusCode::CREATED } else { StatusCode::NO_CONTENT };
        let counts = self.counts.map(|counts| [(DELETES, counts.deletes), (INSERTS, counts.inserts)]);
        (status, [(COMMIT, self.commit.0)], counts, crate::unmapped_keys::Header(self.unmapped_keys), ())
            .into_response()
    }
}

/// Passes rows on to `sink`, and hashes them if there is a `digest`.
struct Digesting<S> {
    sink: S,
    digest: Option<GraphDigest>,
}

impl<S: AnswerSink> AnswerSink for Digesting<S> {
    async fn rows(&mut self, batch: AnswerRows) -> Result<(), Error> {
        if let Some(digest) = &mut self.digest {
            digest.add(&batch);
        }
        self.sink.rows(batch).await
    }
}
