//! `/shacl`: [validates](hexad_shacl) a graph at one snapshot, by the shapes in the request's body.

use std::sync::Arc;

use axum::body::Body;
use axum::http::request::Parts;
use axum::http::{HeaderName, header};
use axum::response::{IntoResponse, Response};
use futures::{StreamExt, TryStreamExt, stream};
use hexad_model::Error;
use hexad_runtime::{Pool, Reservation};
use hexad_shacl::{Check, Probed, Shapes, report};
use oxrdf::Triple;
use spargebra::term::GraphName;

use crate::access::Client;
use crate::answer::{COMMIT, WARNING};
use crate::connections::Connection;
use crate::parameters::{self, Parameters};
use crate::reading::{Data, Reading, hold};
use crate::running::{Job, Kind};
use crate::{Problem, Server, body, conditions, documents};

const CONFORMS: HeaderName = HeaderName::from_static("hexad-conforms");
const RESULTS_USUAL: usize = 10_000;
const RESULTS_MAX: usize = 1_000_000;
/// Each query uses all shards, so a few fill the gaps between each other's stages.
const QUERIES_AT_ONCE: usize = 3;
/// The shapes take this many times the memory of their triples, while they are read.
const SHAPES_COPIES: usize = 3;

struct Validation {
    reading: Reading,
    data: Data,
    shapes: Arc<Shapes>,
}

#[derive(Default)]
struct Findings {
    results: Vec<String>,
    is_cut: bool,
}

pub async fn handle(server: &Arc<Server>, head: &Parts, body: Body) -> Result<Response, Problem> {
    let (client, mut parameters) = (Client::of(head), Parameters::of_url(head)?);
    let deadline = server.deadline(client.arrived, parameters.take_timeout()?);
    let (bytes, room) = body::read(server, head, body, deadline).await?;
    let data = Data::take(&mut parameters)?.ok_or_else(|| {
        Problem::bad_request("name the data: /shacl?default, /shacl?graph=IRI or /shacl?graph=union")
    })?;
    let at = parameters.take("at")?.map(|name| name.parse()).transpose()?;
    let limit = parameters.take("limit")?.map_or(Some(RESULTS_USUAL), |it| it.parse().ok());
    let limit = limit.filter(|&it| it <= RESULTS_MAX);
    let limit = limit
        .ok_or_else(|| Problem::bad_request(format!("`limit` is a number of results up to {RESULTS_MAX}")))?;
    parameters.refuse_unknown("a validation")?;
    conditions::refuse_if_match(&head.headers)?;
    if let Some(note) = crate::audit::Note::of(server, head) {
        note.text(&bytes);
        note.reads(data.graphs());
    }
    let documents = documents::in_body(&head.headers, bytes.into()).await?;
    let base = parameters::stable_iri(server, head.uri.path())?;

    let text = format!("POST {}", head.uri);
    let job = Job::new(server, Kind::Query, &client.name, &text, client.arrived, deadline);
    let for_work = (server.clone(), job.clone(), client.graphs.read.clone(), Connection::of(head));
    let work = async move {
        let (server, job, graphs, connection) = for_work;
        let reading = Reading::open(&server, &job, graphs, at).await?;
        let (env, parsed) = (
            server.node.env(),
            documents::parse(
                &server,
                documents,
                base,
                documents::Target::Graph(GraphName::DefaultGraph),
                false,
                room,
            )
            .await?,
        );
        let mut memory = env.memory.empty(Pool::Query);
        hold(&mut memory, SHAPES_COPIES * parsed.size_bytes, 8 * reading.bytes_max())?;
        let read = move || {
            let triples = parsed.quads.into_iter().map(|it| Triple::new(it.subject, it.predicate, it.object));
            Shapes::read(&Vec::from_iter(triples)).map(|shapes| (shapes, memory))
        };
        let (shapes, _shapes_memory) = env.tasks.blocking(read).await?;
        let validation = Validation { reading, data, shapes: Arc::new(shapes) };
        validation.data.refuse_absent(&validation.reading).await?;
        let (checks, _checks_memory) = validation.checks(&server).await?;
        let mut memory = env.memory.empty(Pool::Query);
        let has_no_checks = checks.is_empty();
        let Findings { results, is_cut } = validation.run(checks, limit, &mut memory).await?;

        let remark = match (is_cut, has_no_checks) {
            (true, _) => {
                Some(format!("the report is cut after {} results, and there are more", results.len()))
            }
            (_, true) => Some(
                "nothing was checked, since no shape with a constraint targets a node of this graph".into(),
            ),
            _ => None,
        };
        let conforms = results.is_empty() && !is_cut;
        let text = report::document(conforms, &results, remark.as_deref());
        let headers = [
            (header::CONTENT_TYPE, "text/turtle; charset=utf-8".into()),
            (COMMIT, validation.reading.commit.0.to_string()),
            (CONFORMS, conforms.to_string()),
        ];
        let body = server.spools.respond_with(&connection, text.into_bytes()).await?;
        Ok((headers, remark.map(|it| [(WARNING, it)]), body).into_response())
    };
    job.supervise(server, work).await
}

impl Validation {
    async fn checks(&self, server: &Server) -> Result<(Vec<Check>, Reservation), Error> {
        let (mut probed, query) =
            (Probed::default(), self.data.select("DISTINCT ?above ?used", &self.shapes.probe()));
        let mut found = self.reading.select_all(query, self.data.is_union()).await?;
        found.rows.drain(..).for_each(|row| probed.add(row));
        let (env, shapes, bytes_max) = (server.node.env(), self.shapes.clone(), 4 * self.reading.bytes_max());
        let mut memory = env.memory.empty(Pool::Query);
        let compile =
            move || Ok((shapes.checks(&probed, &mut |bytes| hold(&mut memory, bytes, bytes_max))?, memory));
        env.tasks.blocking(compile).await
    }

    /// It stops at the first result that the report has no room for.
    async fn run(
        &self,
        checks: Vec<Check>,
        limit: usize,
        memory: &mut Reservation,
    ) -> Result<Findings, Error> {
        let answer = |check: Check| async move {
            let query = format!(
                "{} LIMIT {}",
                self.data.select(&format!("DISTINCT {}", check.columns), &check.pattern),
                limit + 1
            );
            Ok::<_, Error>((self.reading.select(query, self.data.is_union()).await?, check))
        };
        let mut answers = stream::iter(checks).map(answer).buffered(QUERIES_AT_ONCE);
        let (mut findings, bytes_max) = (Findings::default(), 4 * self.reading.bytes_max());
        while !findings.is_cut
            && let Some((found, check)) = answers.try_next().await?
        {
            let first = findings.results.len();
            findings.is_cut = found.is_cut;
            for row in &found.rows {
                let result = report::result(&self.shapes, &check, row);
                // The document is a second copy.
                let bytes = memory.bytes() + result.capacity() + 2 * result.len();
                if findings.results.len() == limit || bytes > bytes_max {
                    findings.is_cut = true;
                    break;
                }
                hold(memory, bytes, bytes_max)?;
                findings.results.push(result);
                tokio::task::consume_budget().await;
            }
            findings.results[first..].sort_unstable();
        }
        Ok(findings)
    }
}
