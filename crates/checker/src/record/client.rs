//! One request at a time, each written to the history with whatever came back.

use std::io::{self, BufRead, BufReader};
use std::time::Duration;

use ureq::http::{self, Method, Response};
use ureq::{Agent, AsSendBody, Body};

use crate::history::{Answer, Call, Change, Digest, Event, Failure, NodeId, Read, Recorder, Write};
use crate::lane::NAMESPACE;
use crate::main_job::triples;
use crate::question::{COLUMNS, Question};
use crate::shelf::{self, Deed, Shelf};
use crate::ticket;

/// How long after a request's own `timeout` the client hangs up.
const GRACE: Duration = Duration::from_secs(1);
const N_TRIPLES: &str = "application/n-triples";

#[derive(Debug, Clone)]
pub struct Endpoint {
    pub node: NodeId,
    pub url: String,
}

/// What to send, to whichever node.
pub struct Request {
    method: Method,
    /// With a `?`, so that more parameters can follow.
    path: String,
    headers: Vec<(&'static str, String)>,
    body: Option<String>,
}

impl Request {
    pub fn bare(method: Method, path: String) -> Self {
        Self { method, path, headers: Vec::new(), body: None }
    }

    /// `kind` is `query` or `update`.
    pub fn sparql(kind: &str, text: String) -> Self {
        let request = Self { body: Some(text), ..Self::bare(Method::POST, "/sparql?".into()) };
        request.with("Content-Type", format!("application/sparql-{kind}"))
    }

    pub fn triples(method: Method, path: String, text: String) -> Self {
        Self { body: Some(text), ..Self::bare(method, path) }.with("Content-Type", N_TRIPLES)
    }

    pub fn at(self, snapshot: &str) -> Self {
        Self { path: format!("{}&at={snapshot}", self.path), ..self }
    }

    pub fn with(mut self, header: &'static str, value: impl Into<String>) -> Self {
        self.headers.push((header, value.into()));
        self
    }

    fn shelve(shelf: Shelf, version: u64) -> Self {
        let (graph, path) = (shelf.iri(), format!("/store?graph={}", shelf.iri()));
        let update = |text| Self::sparql("update", text);
        match shelf.deed(version) {
            Deed::Put => Self::triples(Method::PUT, path, shelf.filling(version)),
            Deed::Post => Self::triples(Method::POST, path, shelf.filling(version)),
            Deed::Delete => Self::bare(Method::DELETE, path),
            Deed::Clear => update(format!("CLEAR GRAPH <{graph}>")),
            Deed::Drop => update(format!("DROP GRAPH <{graph}>")),
            Deed::Refill => update(format!(
                "DROP SILENT GRAPH <{graph}>; INSERT DATA {{ GRAPH <{graph}> {{\n{}}} }}",
                shelf.filling(version)
            )),
            Deed::Load | Deed::Replace => unreachable!("that is a command"),
        }
    }
}

pub struct Client<'a> {
    recorder: &'a Recorder,
    agent: Agent,
    pub is_graph_shared: bool,
    token: Option<String>,
    grace: Duration,
}

impl<'a> Client<'a> {
    pub fn new(recorder: &'a Recorder, is_graph_shared: bool, token: Option<String>) -> Self {
        let config = Agent::config_builder().http_status_as_error(false).proxy(None).max_idle_connections(32);
        Self { recorder, agent: config.build().into(), is_graph_shared, token, grace: GRACE }
    }

    pub fn with_grace(self, grace: Duration) -> Self {
        Self { grace, ..self }
    }

    pub fn write(
        &self,
        to: &Endpoint,
        change: Change,
        keyed: bool,
        timeout: Duration,
    ) -> Result<u64, Failure> {
        let update = |text| Request::sparql("update", text);
        let (request, key) = match change {
            Change::Step { lane, version } => {
                (update(lane.step(version).as_update()), format!("step-{}-{version}", lane.0))
            }
            Change::Draw { ticket } => (update(ticket::draw(ticket)), format!("draw-{ticket}")),
            Change::Shelve { shelf, version } => {
                (Request::shelve(shelf, version), format!("shelve-{}-{version}", shelf.serial))
            }
            Change::Note { serial } => (
                update(format!(
                    "PREFIX : <{NAMESPACE}> INSERT DATA {{ GRAPH :notes {{ [] :note {serial} }} }}"
                )),
                format!("note-{serial}"),
            ),
            Change::Job { .. } => unreachable!("the main job sends its own writes"),
        };
        let send = |request: Request, key: String| {
            let request = if keyed { request.with("Idempotency-Key", key) } else { request };
            let start_us = self.recorder.now_us();
            let reply = self.send(to, &request, timeout).and_then(|response| commit(&response));
            self.recorder.add(&Event::Write(Write {
                call: self.call(to, start_us),
                change,
                reply: reply.clone(),
            }));
            reply
        };
        match (change, send(request, key.clone())) {
            // The flag is sent only on demand, since earlier versions refuse it.
            (Change::Shelve { shelf, version }, Err(failure))
                if shelf.is_refused_as_cut(version, &failure) =>
            {
                // The second sending would hide it if the refused one had been applied.
                self.read(to, Question::Shelf(shelf), false, timeout).ok();
                let mut request = Request::shelve(shelf, version);
                request.path += "&allow-loss=true";
                send(request, key + "-shrinks")
            }
            (_, reply) => reply,
        }
    }

    pub fn read(
        &self,
        to: &Endpoint,
        question: Question,
        stream: bool,
        timeout: Duration,
    ) -> Result<(), Failure> {
        let query = || Request::sparql("query", question.text(self.is_graph_shared));
        let mut request = match question {
            Question::Shelf(shelf) => {
                Request::bare(Method::GET, format!("/store?graph={}", shelf.iri())).with("Accept", N_TRIPLES)
            }
            Question::Export => query().with("Accept", N_TRIPLES),
            _ => query().with("Accept", "text/csv"),
        };
        request.path += if stream { "&stream=true" } else { "" };
        let start_us = self.recorder.now_us();
        let reply = self.send(to, &request, timeout).and_then(|response| {
            let (commit, body) = (commit(&response)?, BufReader::new(response.into_body().into_reader()));
            let rows = match question {
                Question::Shelf(_) => triples::digest_by(body, shelf::add_line),
                Question::Export => triples::digest(body),
                _ => return parse(commit, body),
            };
            let rows = rows.map_err(|error| Failure::Lost(error.to_string()))?;
            Ok(Answer { commit, numbers: Vec::new(), rows })
        });
        let outcome = reply.as_ref().map(|_| ()).map_err(Failure::clone);
        let (call, timeout_us) = (self.call(to, start_us), Some(timeout.as_micros() as u64));
        self.recorder.add(&Event::Read(Read { call, question, timeout_us, reply }));
        outcome
    }

    pub fn is_idle(&self, node: &Endpoint) -> bool {
        let metrics = self.get(node, "/metrics", 10 * GRACE);
        metrics.is_some_and(|text| text.lines().any(|line| line == "hexad_tasks_running 0"))
    }

    /// The body of a successful reply. Nothing is recorded.
    pub fn get(&self, from: &Endpoint, path: &str, allowed: Duration) -> Option<String> {
        let response =
            self.exchange(&format!("{}{path}", from.url), &Request::bare(Method::GET, path.into()), allowed);
        response.ok()?.body_mut().read_to_string().ok()
    }

    /// Any status but a success is a failure. Nothing is recorded.
    pub fn send(
        &self,
        to: &Endpoint,
        request: &Request,
        timeout: Duration,
    ) -> Result<Response<Body>, Failure> {
        let url = format!("{}{}&timeout={}", to.url, request.path, timeout.as_secs_f64()).replace("?&", "?");
        self.exchange(&url, request, timeout + self.grace)
    }

    fn exchange(&self, url: &str, request: &Request, allowed: Duration) -> Result<Response<Body>, Failure> {
        let token = self.token.as_ref().map(|token| ("Authorization", format!("Bearer {token}")));
        let head = (request.headers.iter().chain(&token))
            .fold(http::Request::builder(), |head, (name, value)| head.header(*name, value))
            .method(&request.method)
            .uri(url);
        let outcome = match &request.body {
            Some(text) => self.run(head.body(text.as_str()), allowed),
            None => self.run(head.body(()), allowed),
        };
        let mut response = outcome.map_err(|error| match error {
            ureq::Error::Io(error) if error.kind() == io::ErrorKind::ConnectionRefused => Failure::NotSent,
            error => Failure::Lost(error.to_string()),
        })?;
        if response.status().is_success() {
            return Ok(response);
        }
        let body = response.body_mut().read_to_string().map_err(|error| Failure::Lost(error.to_string()))?;
        Err(Failure::Status { code: response.status().as_u16(), body })
    }

    fn run(
        &self,
        request: http::Result<http::Request<impl AsSendBody>>,
        allowed: Duration,
    ) -> Result<Response<Body>, ureq::Error> {
        self.agent.run(self.agent.configure_request(request?).timeout_global(Some(allowed)).build())
    }

    pub fn call(&self, to: &Endpoint, start_us: u64) -> Call {
        Call { node: to.node, start_us, end_us: self.recorder.now_us() }
    }
}

pub fn commit(response: &Response<Body>) -> Result<u64, Failure> {
    let commit = response.headers().get("Hexad-Commit").and_then(|value| value.to_str().ok()?.parse().ok());
    commit.ok_or_else(|| Failure::Malformed("no Hexad-Commit".into()))
}

/// A body that ends cleanly is taken for a whole answer, as any client would take it.
pub(super) fn parse(commit: u64, body: impl BufRead) -> Result<Answer, Failure> {
    let mut answer = Answer { commit, numbers: Vec::new(), rows: Digest::default() };
    let mut strange = None;
    for (index, line) in body.lines().enumerate() {
        let line = line.map_err(|error| Failure::Lost(error.to_string()))?;
        if let Some(row) = line.strip_prefix(",,") {
            match row.split_once(',') {
                Some((subject, rest)) if subject.starts_with("_:") => answer.rows.add(&format!("_:,{rest}")),
                _ => answer.rows.add(row),
            }
        } else if let Some(pair) = key_and_number(&line) {
            answer.numbers.push(pair);
        } else if index > 0 || line != COLUMNS {
            // Read on: a streamed answer that fails writes such a line, and then breaks the connection.
            strange = Some(line);
        }
    }
    strange.map_or(Ok(answer), |line| Err(Failure::Malformed(line)))
}

/// A key is a number, or an IRI that ends with one.
fn key_and_number(line: &str) -> Option<(u64, u64)> {
    let (key, number) = line.strip_suffix(",,,")?.split_once(',')?;
    Some((key.rsplit('-').next()?.parse().ok()?, number.parse().ok()?))
}
