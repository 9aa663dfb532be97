//! `/store`: the [Graph Store Protocol](https://www.w3.org/TR/sparql11-http-rdf-update/).
//!
//! Each request becomes the query or update that the specification says it is equal to, and so has the same
//! promises. Empty graphs are not recorded: a named graph exists while it holds a triple. Whether it
//! [existed](Existence) chooses a write's status, and is checked with the commit, as [conditions] are.
//!
//! A `POST` that names no graph, in a syntax that can, adds a *dataset*: each statement goes to the graph that it names.
//!
//! A `PUT` or a `DELETE` destroys a whole graph, so a write that holds anything we do not understand is refused.

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, Bytes};
use axum::http::request::Parts;
use axum::http::{HeaderValue, Method, StatusCode, header};
use axum::response::{IntoResponse, Response};
use hexad_log::ReadPoint;
use hexad_model::{AnswerRows, Error, GraphRights};
use hexad_node::{
    AnswerSink, Existence, Explain, Precondition, QueryRequest, ReadScope, SnapshotChoice, StagedWrite,
    UpdateRequest, Updated, despite_overload, graph_name, writer_name,
};
use hexad_sparql::Update;
use oxrdf::NamedNode;
use oxrdfio::RdfFormat;
use spargebra::term::{GraphName, Quad};

use crate::access::Client;
use crate::answer::{self, Question};
use crate::body::Received;
use crate::documents::{Parsed, Stored, Target};
use crate::idempotency::{ClientKey, RequestKey, Written, contend_once};
use crate::long_documents::{self, LongDocument};
use crate::minted;
use crate::parameters::{self, Parameters};
use crate::results::Shape;
use crate::room::Room;
use crate::running::{Job, Kind};
use crate::spool::Contents;
use crate::{Problem, Role, Server, body, conditions, documents, routes};

const HAS_NO_TRIPLE: &str = "a document has no triple, as when its file is missing or its producer has failed, and the \
                             graph has some; to remove them all, send DELETE to this URL";

struct Operation<'a> {
    server: &'a Arc<Server>,
    head: &'a Parts,
    job: Arc<Job>,
    /// For a dataset it is the default graph, which always exists.
    graph: GraphName,
    is_dataset: bool,
    allow_loss: bool,
}

/// Those of a `PUT` or `POST`.
enum Triples<'a> {
    Parsed(Vec<Quad>, Room),
    Staged(&'a StagedWrite),
}

pub async fn handle(server: &Arc<Server>, head: Parts, body: Body) -> Result<Response, Problem> {
    let client = Client::of(&head).clone();
    match head.method {
        Method::GET | Method::HEAD => read(server, &client, &head).await,
        Method::PUT | Method::POST | Method::DELETE => write(server, &client, head, body).await,
        _ => Err(routes::method_not_allowed(&head.method)),
    }
}

async fn read(server: &Arc<Server>, client: &Client, head: &Parts) -> Result<Response, Problem> {
    let mut parameters = Parameters::of_url(head)?;
    let deadline = server.deadline(client.arrived, parameters.take_timeout()?);
    let graph = named_graph(server, head, &mut parameters)?.ok_or_else(no_graph_named)?;
    let job = Job::new(
        server,
        Kind::Query,
        &client.name,
        &format!("{} {graph}", head.method),
        client.arrived,
        deadline,
    );
    Operation { server, head, job, graph, is_dataset: false, allow_loss: false }.get(parameters).await
}

async fn write(server: &Arc<Server>, client: &Client, head: Parts, body: Body) -> Result<Response, Problem> {
    client.require(Role::Write)?;
    let mut parameters = Parameters::of_url(&head)?;
    let deadline = server.deadline(client.arrived, parameters.take_timeout()?);
    let named = named_graph(server, &head, &mut parameters);
    if let (Some(note), Ok(Some(graph))) = (crate::audit::Note::of(server, &head), &named) {
        note.graphs(hexad_model::AllowedGraphs::new(vec![match graph {
            GraphName::NamedNode(iri) => hexad_model::GraphRule::Iri(iri.as_str().into()),
            GraphName::DefaultGraph => hexad_model::GraphRule::Default,
        }]));
    }
    let text = match &named {
        Ok(Some(graph)) => format!("{} {graph}", head.method),
        _ => format!("{} /store", head.method),
    };
    let job = Job::new(server, Kind::Update, &client.name, &text, client.arrived, deadline);
    let for_work = (server.clone(), job.clone());
    let work = async move {
        let (server, job) = for_work;
        run_write(&server, &head, body, parameters, named, &job).await
    };
    Ok(answer::write(server, &job, work).await)
}

/// `named` is what [`named_graph`] has taken from the `parameters`.
async fn run_write(
    server: &Arc<Server>,
    head: &Parts,
    body: Body,
    mut parameters: Parameters,
    named: Result<Option<GraphName>, Problem>,
    job: &Arc<Job>,
) -> Result<Response, Problem> {
    let key = ClientKey::look_up(server, head, job.deadline);
    // Most clients do not hear a refusal until they have sent their body, so that is read first.
    let long_format = long_documents::format_of(&head.headers).filter(|_| head.method != Method::DELETE);
    let (bytes, room, long, _spool) =
        match body::receive(server, head, body, job.deadline, long_format.is_some()).await {
            Ok(Received::InRoom(bytes, room)) => (bytes, room, None, None),
            Ok(Received::Long(text, spool)) => {
                (Vec::new(), server.rooms.empty(&job.client, job.deadline), Some(text), Some(spool))
            }
            Err(problem) => return Err(key.refuse_unread(server, problem).await),
        };
    let understood = async {
        let named = named?;
        let allow_loss =
            head.method == Method::PUT && parameters.take_spelled_flag("allow-loss")?.unwrap_or(false);
        parameters.refuse_unknown("a write to /store")?;
        conditions::refuse_unsupported(&head.headers)?;
        let documents = if head.method != Method::DELETE {
            if long.is_none() {
                body::refuse_missing(&head.headers, &bytes)?;
            }
            documents::in_body(&head.headers, bytes.into()).await?
        } else if bytes.is_empty() {
            Vec::new()
        } else {
            let detail = "DELETE removes a whole graph and takes no body; to remove triples, use DELETE DATA at /sparql";
            return Err(Problem::bad_request(detail));
        };
        let is_dataset = named.is_none()
            && head.method == Method::POST
            && documents.iter().all(|document| document.format.supports_datasets());
        if is_dataset {
            conditions::refuse_conditional(&head.headers, "a POST of a whole dataset")?;
        }
        Ok((named, documents, is_dataset, allow_loss))
    };
    let (named, documents, is_dataset, allow_loss) = match understood.await {
        Ok(understood) => understood,
        Err(problem) => return Err(Box::pin(key.refuse_parameters(server, problem)).await),
    };
    let key = request_key(server, key, head, named.as_ref(), allow_loss, &documents, long.clone()).await?;
    let key = key.as_ref();

    let is_minted = named.is_none() && !is_dataset;
    let graph = match named {
        Some(graph) => graph,
        None if is_dataset => GraphName::DefaultGraph,
        None if head.method == Method::POST => minted::name(server, key).into(),
        None => return Err(no_graph_named()),
    };
    let mut operation = Operation { server, head, job: job.clone(), graph, is_dataset, allow_loss };
    let may_rename = is_minted && key.is_some();
    let write = async {
        if !is_dataset {
            operation.rights().require_write(graph_name(&operation.graph))?;
        }
        if may_rename && (!operation.is_readable() || operation.has_triples().await?) {
            operation.graph = minted::name(server, None).into();
            operation.rights().require_write(graph_name(&operation.graph))?;
        }
        if head.method == Method::DELETE {
            return operation.delete(key).await;
        }
        let Some(format) = long_format else {
            return operation.put_or_post(documents, room, key, is_minted).await;
        };
        let document = match long {
            Some(text) => LongDocument { format, text, held_bytes: 0 },
            None => {
                let bytes = documents[0].bytes.clone();
                match operation.put_or_post(documents, room, key, is_minted).await {
                    // Its text fits in memory, and its triples do not.
                    Err(problem) if problem.status == StatusCode::UNPROCESSABLE_ENTITY => {}
                    outcome => return outcome,
                }
                LongDocument { format, held_bytes: bytes.len(), text: bytes.into() }
            }
        };
        Box::pin(operation.put_or_post_long(document, key, is_minted)).await
    };
    let written = contend_once(server, key, write).await?;
    if head.method == Method::DELETE && written.was_graph_absent {
        return Err(operation.not_found());
    }
    // Only a repeat has no counts. Any other has just written the graph itself.
    if may_rename && written.counts.is_none() {
        let name = Box::pin(minted::written_by(server, written.commit, job.deadline)).await?;
        operation.graph = name.unwrap_or_else(|| minted::name(server, key)).into();
    }
    let mut response = written.into_response();
    if let (true, GraphName::NamedNode(iri)) = (is_minted, &operation.graph) {
        response.headers_mut().extend(HeaderValue::from_str(iri.as_str()).map(|iri| (header::LOCATION, iri)));
    }
    Ok(response)
}

/// The graph that the URL names, if it names one.
fn named_graph(
    server: &Server,
    head: &Parts,
    parameters: &mut Parameters,
) -> Result<Option<GraphName>, Problem> {
    let is_direct = head.uri.path() != "/store";
    match (parameters.take("graph")?, parameters.take_flag("default")?.unwrap_or(false), is_direct) {
        (Some(iri), false, false) => Ok(Some(parameters::graph("graph", iri)?.into())),
        (None, true, false) => Ok(Some(GraphName::DefaultGraph)),
        (None, false, true) => Ok(Some(parameters::stable_iri(server, head.uri.path())?.into())),
        (None, false, false) => Ok(None),
        _ => Err(no_graph_named()),
    }
}

fn no_graph_named() -> Problem {
    Problem::bad_request("name one graph: /store?default, /store?graph=IRI or /store/PATH")
}

/// The fingerprint covers the documents and not the body, since a form gets a new boundary each time it is sent.
///
/// A `long` text takes the place of the one document's bytes.
async fn request_key(
    server: &Server,
    key: ClientKey,
    head: &Parts,
    graph: Option<&GraphName>,
    allow_loss: bool,
    documents: &[Stored],
    long: Option<Contents>,
) -> Result<Option<RequestKey>, Problem> {
    let graph = graph.map(ToString::to_string).unwrap_or_default();
    let mut parts = vec![head.method.as_str().as_bytes(), graph.as_bytes()];
    parts.extend(allow_loss.then_some(b"allow-loss".as_slice()));
    for name in ["if-match", "if-none-match"] {
        parts.extend(head.headers.get_all(name).iter().flat_map(|value| [name.as_bytes(), value.as_bytes()]));
    }
    let copy = |text: &str| Bytes::copy_from_slice(text.as_bytes());
    let texts = Vec::from_iter(documents.iter().flat_map(|Stored { format, charset, bytes }| {
        [copy(format.media_type()), copy(charset.as_deref().unwrap_or_default()), bytes.clone()]
    }));
    if long.is_none() && !texts.iter().any(|text| hexad_formats::is_compressed(text)) {
        parts.extend(texts.iter().map(|text| &text[..]));
        return key.for_request(&parts).await;
    }
    let in_memory = texts.len() - usize::from(long.is_some());
    let last = texts.into_iter().take(in_memory).map(Contents::from).chain(long).collect();
    key.for_request_with(&parts, Some((last, server))).await
}

impl Operation<'_> {
    /// A pattern that matches all of the graph.
    fn pattern(&self) -> String {
        match &self.graph {
            GraphName::NamedNode(iri) => format!("{{ GRAPH {iri} {{ ?s ?p ?o }} }}"),
            GraphName::DefaultGraph => "{ ?s ?p ?o }".into(),
        }
    }

    fn rights(&self) -> &GraphRights {
        &Client::of(self.head).graphs
    }

    fn target(&self) -> Target {
        if self.is_dataset {
            Target::Dataset(self.rights().clone())
        } else {
            Target::Graph(self.graph.clone())
        }
    }

    /// The default graph always exists. A client that writes a graph blindly is not told whether that does.
    fn may_be_absent(&self) -> bool {
        self.graph != GraphName::DefaultGraph && self.is_readable()
    }

    fn is_readable(&self) -> bool {
        self.rights().read.allows(graph_name(&self.graph))
    }

    fn not_found(&self) -> Problem {
        Problem::new(StatusCode::NOT_FOUND, format!("there is no graph {}", self.graph))
    }

    async fn get(self, mut parameters: Parameters) -> Result<Response, Problem> {
        // A CONSTRUCT would look for repeats, which one graph cannot have, and so scatter each subject's triples.
        let query = hexad_sparql::parse_query(&format!("SELECT ?s ?p ?o {}", self.pattern()), None)?;
        let query = crate::plans::Parsed { statement: query.into(), shape: Arc::new(Shape::Triples) };
        // What PUT and DELETE replace is the real default graph, so that is what GET shows.
        if parameters.take_flag("union-default-graph")? == Some(true) {
            return Err(Problem::bad_request("/store shows one graph; union-default-graph is for /sparql"));
        }
        parameters.add("union-default-graph", "false".into());
        let mut question =
            Question::new(self.server, self.job.clone(), query, None, self.head, &mut parameters)?;
        if !question.ask_for_digest() {
            conditions::refuse_conditional(&self.head.headers, "a streamed or explained answer")?;
            let at = question.snapshot(self.server).await?;
            if self.graph != GraphName::DefaultGraph && !self.ask(&self.pattern(), at).await? {
                return Err(self.not_found());
            }
        }
        match question.answer(self.server).await {
            (_, Some(digest)) if digest.triples == 0 && self.graph != GraphName::DefaultGraph => {
                Err(self.not_found())
            }
            (response, Some(digest)) => {
                conditions::tag_answer(&self.head.headers, &self.graph, &digest, response)
            }
            (response, None) => Ok(response),
        }
    }

    async fn delete(&self, key: Option<&RequestKey>) -> Result<Written, Problem> {
        let precondition = conditions::precondition(&self.head.headers, &self.graph)?;
        // A 404 commits its key too, or a late repeat would delete a graph that was made after that answer. And a
        // condition is checked after the graph's existence, and must have its turn to fail.
        let may_refuse_early = key.is_none() && precondition.is_none();
        let existence = self.may_be_absent().then(|| Existence {
            graph: self.graph.clone(),
            refusal_if_empty: may_refuse_early.then_some(Error::PreconditionFailed),
            refusal_unless_empty: None,
            key_if_empty: key.map(|key| key.for_log(true)),
            is_void_if_empty: true,
        });
        let update = Update { operations: vec![self.drop_graph()], has_document: false };
        let request = answer::update_request(
            &self.job,
            Client::of(self.head),
            update,
            &[],
            key.map(|key| key.for_log(false)),
        );
        match self.server.node.update_graph(UpdateRequest { precondition, ..request }, existence).await {
            Err(Error::PreconditionFailed) if may_refuse_early => Err(self.not_found()),
            Err(error) => Err(error.into()),
            Ok(Updated { commit, was_graph_empty, .. }) => Ok(Written::new(commit, was_graph_empty)),
        }
    }

    /// `is_minted` says that we chose the graph's name.
    async fn put_or_post(
        &self,
        documents: Vec<Stored>,
        room: Room,
        key: Option<&RequestKey>,
        is_minted: bool,
    ) -> Result<Written, Problem> {
        let precondition = conditions::precondition(&self.head.headers, &self.graph)?;
        let base = self.base(is_minted)?;
        // Only XML can be RDF by chance, and only a compressed document can be empty unseen. So only those are worth a
        // further look at the graph.
        let is_doubtful = documents.iter().any(|document| {
            document.format == RdfFormat::RdfXml || hexad_formats::is_compressed(&document.bytes)
        });
        let is_put = self.head.method == Method::PUT;
        let replaces_graph = is_put && is_doubtful && (!self.is_readable() || self.has_triples().await?);
        let Parsed { quads: data, room, doubt, has_empty, unmapped_keys, .. } =
            documents::parse(self.server, documents, base, self.target(), replaces_graph, room).await?;
        let has_empty = has_empty || data.is_empty();
        if is_put && has_empty {
            self.rights()
                .require_read(graph_name(&self.graph), "a PUT of an empty document, unlike a DELETE,")?;
        }
        // The commit checks this, since another write may fill the graph until then.
        let doubt = has_empty.then_some(HAS_NO_TRIPLE).or(doubt).filter(|_| is_put);
        let written = self.insert(Triples::Parsed(data, room), precondition, doubt, key, is_minted).await?;
        Ok(Written { unmapped_keys, ..written })
    }

    async fn put_or_post_long(
        &self,
        document: LongDocument,
        key: Option<&RequestKey>,
        is_minted: bool,
    ) -> Result<Written, Problem> {
        let precondition = conditions::precondition(&self.head.headers, &self.graph)?;
        let (base, room) =
            (self.base(is_minted)?, self.server.rooms.empty(&self.job.client, self.job.deadline));
        let staged = long_documents::stage(self.server, document, &base, self.target(), room).await?;
        self.insert(Triples::Staged(&staged), precondition, None, key, is_minted).await
    }

    fn base(&self, is_minted: bool) -> Result<NamedNode, Problem> {
        match &self.graph {
            GraphName::NamedNode(iri) if !is_minted => Ok(iri.clone()),
            _ => parameters::stable_iri(self.server, "/store"),
        }
    }

    /// Commits a `PUT` or `POST`. With a `doubt`, that is refused unless the graph is empty.
    async fn insert(
        &self,
        triples: Triples<'_>,
        precondition: Option<Precondition>,
        doubt: Option<&str>,
        key: Option<&RequestKey>,
        is_minted: bool,
    ) -> Result<Written, Problem> {
        // A graph whose name we chose is always new.
        let may_be_new = !is_minted && self.may_be_absent();
        let existence = (may_be_new || doubt.is_some()).then(|| Existence {
            graph: self.graph.clone(),
            refusal_if_empty: None,
            refusal_unless_empty: doubt.map(|reason| Error::Invalid(reason.into())),
            key_if_empty: key.map(|key| key.for_log(may_be_new)),
            is_void_if_empty: false,
        });
        let request = |insertion, rooms: &[Room]| {
            let replaced = (self.head.method == Method::PUT).then(|| self.drop_graph());
            let operations = [replaced, insertion].into_iter().flatten().collect();
            let update = Update { operations, has_document: true };
            let key = key.map(|key| key.for_log(is_minted));
            UpdateRequest {
                precondition,
                allow_loss: self.allow_loss,
                ..answer::update_request(&self.job, Client::of(self.head), update, rooms, key)
            }
        };
        let node = &self.server.node;
        let Updated { commit, was_graph_empty, counts } = match triples {
            Triples::Parsed(data, room) => {
                let rooms = [room];
                node.update_graph(
                    request(Some(hexad_sparql::Operation::InsertData { data }), &rooms),
                    existence,
                )
                .await?
            }
            Triples::Staged(staged) => node.put_document(request(None, &[]), existence, staged).await?,
        };
        Ok(Written { counts, ..Written::new(commit, is_minted || may_be_new && was_graph_empty) })
    }

    fn drop_graph(&self) -> hexad_sparql::Operation {
        hexad_sparql::Operation::Drop { silent: true, graph: self.graph.clone().into() }
    }

    async fn has_triples(&self) -> Result<bool, Problem> {
        self.matches(&self.pattern()).await
    }

    async fn matches(&self, pattern: &str) -> Result<bool, Problem> {
        let ask =
            async || self.ask(pattern, self.server.node.permitted_snapshot(self.job.deadline).await?).await;
        Ok(despite_overload(self.job.deadline, ask).await?)
    }

    async fn ask(&self, pattern: &str, at: ReadPoint) -> Result<bool, Error> {
        // A write asks as an update's `WHERE` clause does, which waits for a core where a query would be refused. A read
        // asks as its stream does.
        let (client, snapshot) = match self.job.kind {
            Kind::Query => (self.job.client.to_string(), SnapshotChoice::Fixed(at)),
            Kind::Update => (writer_name(&self.job.client), SnapshotChoice::OfWrite(at)),
        };
        let request = QueryRequest {
            id: self.job.id,
            query: hexad_sparql::parse_query(&format!("ASK {pattern}"), None)?.into(),
            union_default_graph: false,
            deadline: self.job.deadline,
            explain: Explain::No,
            restartable: true,
            client,
            scope: ReadScope { snapshot, graphs: self.rights().read.clone() },
            overlay: None,
            held_bytes: 0,
            held_up: Duration::ZERO,
        };
        Ok(self.server.node.query(request, || Ok(AnyRow(false))).await?.sink.0)
    }
}

struct AnyRow(bool);

impl AnswerSink for AnyRow {
    async fn rows(&mut self, batch: AnswerRows) -> Result<(), Error> {
        self.0 |= batch.rows > 0;
        Ok(())
    }
}
