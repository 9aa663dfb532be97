//! `/store`: the [Graph Store Protocol](https://www.w3.org/TR/sparql11-http-rdf-update/).
//!
//! Each request becomes the query or update that the specification says it is equal to, and so has the same
//! promises. Empty graphs are not recorded: a named graph exists while it holds a triple. Whether it existed
//! is asked just before a write, and chooses only the status.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::{Request, State};
use axum::http::request::Parts;
use axum::http::{HeaderValue, Method, StatusCode, header};
use axum::response::Response;
use axum::routing::any;
use axum::{Extension, Router};
use hexad_model::{AnswerRows, Error};
use hexad_node::{AnswerSink, Explain, QueryRequest};
use oxrdf::NamedNode;
use spargebra::term::GraphName;
use spargebra::{GraphUpdateOperation, Update};

use crate::access::Client;
use crate::answer::{self, Question};
use crate::parameters::{self, Parameters};
use crate::room::Room;
use crate::running::{Job, Kind};
use crate::{Problem, Role, Server, body, documents, routes};

pub fn routes() -> Router<Arc<Server>> {
    Router::new().route("/store", any(handle)).route("/store/{*graph}", any(handle))
}

struct Operation<'a> {
    server: &'a Arc<Server>,
    head: &'a Parts,
    job: Job,
    graph: GraphName,
    /// Whether we chose the graph's name.
    is_minted: bool,
}

async fn handle(
    State(server): State<Arc<Server>>,
    Extension(client): Extension<Client>,
    request: Request,
) -> Result<Response, Problem> {
    let arrived = client.arrived;
    let (head, body) = request.into_parts();
    let kind = match head.method {
        Method::GET | Method::HEAD => Kind::Query,
        Method::PUT | Method::POST | Method::DELETE => Kind::Update,
        _ => return Err(routes::method_not_allowed(&head.method)),
    };
    if kind == Kind::Update {
        client.require(Role::Write)?;
    }
    let mut parameters = Parameters::of_url(&head)?;
    let deadline = server.deadline(arrived, parameters.take_timeout()?);
    let (graph, is_minted) = identify(&server, &head, &mut parameters)?;
    let job = Job::new(&server, kind, &client.name, &format!("{} {graph}", head.method), arrived, deadline);
    let operation = Operation { server: &server, head: &head, job, graph, is_minted };
    match head.method {
        Method::GET | Method::HEAD => operation.get(parameters).await,
        Method::DELETE => operation.delete().await,
        _ => operation.put_or_post(body).await,
    }
}

fn identify(
    server: &Server,
    head: &Parts,
    parameters: &mut Parameters,
) -> Result<(GraphName, bool), Problem> {
    let own = |path: &str| parameters::own_url(server, &head.headers, path).map(GraphName::from);
    let is_direct = head.uri.path() != "/store";
    match (parameters.take("graph")?, parameters.take("default")?, is_direct) {
        (Some(iri), None, false) => Ok((parameters::iri("graph", iri)?.into(), false)),
        (None, Some(_), false) => Ok((GraphName::DefaultGraph, false)),
        (None, None, true) => Ok((own(head.uri.path())?, false)),
        (None, None, false) if head.method == Method::POST => {
            // Made from the key, so that a request that is sent again is told the same name.
            let key = parameters::idempotency_key(&head.headers)?;
            let seed = key.unwrap_or_else(|| server.node.env().random.u128().to_string());
            let name = format!("urn:hexad:graph:{}", &crate::token_hash(&seed)[..32]);
            Ok((NamedNode::new_unchecked(name).into(), true))
        }
        _ => Err(Problem::bad_request("name one graph: /store?default, /store?graph=IRI or /store/PATH")),
    }
}

impl Operation<'_> {
    /// A pattern that matches all of the graph.
    fn pattern(&self) -> String {
        match &self.graph {
            GraphName::NamedNode(iri) => format!("{{ GRAPH {iri} {{ ?s ?p ?o }} }}"),
            GraphName::DefaultGraph => "{ ?s ?p ?o }".into(),
        }
    }

    fn not_found(&self) -> Problem {
        Problem::new(StatusCode::NOT_FOUND, format!("there is no graph {}", self.graph))
    }

    async fn get(self, mut parameters: Parameters) -> Result<Response, Problem> {
        let query = hexad_sparql::parse_query(&format!("CONSTRUCT {{ ?s ?p ?o }} {}", self.pattern()), None)?;
        // What PUT and DELETE replace is the real default graph, so that is what GET shows.
        parameters.take("union-default-graph")?;
        parameters.add("union-default-graph", "false".into());
        if !self.exists().await? {
            return Err(self.not_found());
        }
        let question = Question::new(self.server, self.job.clone(), query, None, self.head, &mut parameters)?;
        match question.answer(self.server).await {
            (_, Some(0)) if self.graph != GraphName::DefaultGraph => Err(self.not_found()),
            (response, _) => Ok(response),
        }
    }

    async fn delete(self) -> Result<Response, Problem> {
        // With a key this may be a second sending, which must get the first one's answer.
        if parameters::idempotency_key(&self.head.headers)?.is_none() && !self.exists().await? {
            return Err(self.not_found());
        }
        let operations = vec![self.drop_graph()];
        answer::commit(self.server, self.job, Update { base_iri: None, operations }, self.head).await
    }

    async fn put_or_post(self, body: Body) -> Result<Response, Problem> {
        let (bytes, room) = body::read(self.server, &self.head.headers, body, self.job.deadline).await?;
        let documents = documents::in_body(&self.head.headers, bytes.into()).await?;
        let base = match &self.graph {
            GraphName::NamedNode(iri) if !self.is_minted => iri.clone(),
            _ => parameters::own_url(self.server, &self.head.headers, "/store")?,
        };
        let graph = self.graph.clone();
        let parse = move |room: &mut Room| documents::parse(&documents, &base, &graph, room);
        let (data, _room) = body::parse(self.server, room, parse).await?;

        let is_new = self.is_minted || !self.exists().await?;
        let replaced = (self.head.method == Method::PUT).then(|| self.drop_graph());
        let operations = replaced.into_iter().chain([GraphUpdateOperation::InsertData { data }]).collect();
        let update = Update { base_iri: None, operations };
        let mut response = answer::commit(self.server, self.job, update, self.head).await?;
        if is_new && response.status().is_success() {
            *response.status_mut() = StatusCode::CREATED;
            if let (true, GraphName::NamedNode(iri)) = (self.is_minted, &self.graph) {
                response
                    .headers_mut()
                    .extend(HeaderValue::from_str(iri.as_str()).map(|iri| (header::LOCATION, iri)));
            }
        }
        Ok(response)
    }

    fn drop_graph(&self) -> GraphUpdateOperation {
        GraphUpdateOperation::Drop { silent: true, graph: self.graph.clone().into() }
    }

    async fn exists(&self) -> Result<bool, Problem> {
        if self.graph == GraphName::DefaultGraph {
            return Ok(true);
        }
        let request = QueryRequest {
            id: self.job.id,
            query: Arc::new(hexad_sparql::parse_query(&format!("ASK {}", self.pattern()), None)?),
            union_default_graph: false,
            deadline: self.job.deadline,
            explain: Explain::No,
            restartable: true,
            client: self.job.client.clone(),
            at: None,
            overlay: None,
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
