//! `/shacl`: [validates](hexad_shacl) a graph at one snapshot, by the shapes in the request's body.

use std::sync::Arc;

use axum::body::Body;
use axum::http::request::Parts;
use axum::http::{HeaderName, header};
use axum::response::{IntoResponse, Response};
use futures::{StreamExt, TryStreamExt, stream};
use hexad_model::{Error, Role};
use hexad_node::Rows;
use hexad_runtime::{Pool, Reservation};
use hexad_shacl::{BASE_IRI, Check, Probed, Shapes, Violations, report};
use hexad_sparql::compose;
use oxrdf::{NamedNode, Triple};
use oxrdfio::RdfFormat;
use tokio::sync::Semaphore;

use crate::access::Client;
use crate::answer::{COMMIT, WARNING};
use crate::connections::Connection;
use crate::documents::{Parsed, Target};
use crate::parameters::Parameters;
use crate::reading::{Data, Reading, hold};
use crate::running::{Job, Kind};
use crate::{Problem, Server, body, conditions, documents};

const CONFORMS: HeaderName = HeaderName::from_static("hexad-conforms");
/// A report has this warning if it passes only because nothing was checked.
pub const NOTHING_CHECKED: &str =
    "nothing was checked, since no shape with a constraint targets a node of this graph";
const RESULTS_USUAL: usize = 10_000;
const RESULTS_MAX: usize = 1_000_000;
/// Each query uses all shards, so a few fill the gaps between each other's stages.
const QUERIES_AT_ONCE: usize = 3;

struct Validation {
    reading: Reading,
    data: Data,
    shapes: Arc<Shapes>,
    probed: Arc<Probed>,
    /// A constraint takes one, or all if it is so large that others would take its memory.
    places: Semaphore,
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
    // The default graph is the one that a query sees.
    let is_union =
        parameters.take_flag("union-default-graph")?.unwrap_or(server.settings.union_default_graph);
    let data = if is_union && matches!(data, Data::Default) { Data::Union } else { data };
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
    let has_json_ld = documents.iter().any(|it| matches!(it.format, RdfFormat::JsonLd { .. }));
    let target = Target::Shapes { may_fetch_contexts: client.require(Role::Write).is_ok() };

    let text = format!("POST {}", head.uri);
    let job = Job::new(server, Kind::Query, &client.name, &text, client.arrived, deadline);
    let for_work = (server.clone(), job.clone(), client.graphs.read.clone(), Connection::of(head));
    let work = async move {
        let (server, job, graphs, connection) = for_work;
        let reading = Reading::open(&server, &job, graphs, at).await?;
        let base = NamedNode::new_unchecked(BASE_IRI);
        let parsed = documents::parse(&server, documents, base, target, false, room).await?;
        let (shapes, _shapes_memory) = read_shapes(&reading, parsed, has_json_ld).await?;
        data.refuse_absent(&reading).await?;
        let found = reading.select_all(&data, shapes.probe()).await?;
        let mut probed = Probed::default();
        found.iter().for_each(|row| probed.add(row));
        let validation = Validation {
            reading,
            data,
            shapes: Arc::new(shapes),
            probed: Arc::new(probed),
            places: Semaphore::new(QUERIES_AT_ONCE),
        };
        let (checks, _checks_memory) = validation
            .compile(QUERIES_AT_ONCE, |shapes, probed, reserve| shapes.checks(probed, reserve))
            .await?;
        let mut memory = server.node.env().memory.empty(Pool::Query);
        let Findings { results, is_cut } = validation.run(&checks, limit, &mut memory).await?;

        let conforms = results.is_empty() && !is_cut;
        let mut remarks = Vec::new();
        if is_cut {
            remarks.push(format!("the report is cut after {} results, and there are more", results.len()));
        } else if conforms && !validation.has_any_target(&checks).await? {
            remarks.push(NOTHING_CHECKED.into());
        }
        remarks.extend(validation.shapes.missing_import.iter().map(|import| {
            let import = String::from_iter(import.as_str().escape_default().take(200));
            format!("owl:imports is not followed, so any shapes of <{import}> and of other imports were not checked")
        }));
        let remark = (!remarks.is_empty()).then(|| remarks.join("; "));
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

async fn read_shapes(
    reading: &Reading,
    parsed: Parsed,
    has_json_ld: bool,
) -> Result<(Shapes, Reservation), Error> {
    if let Some(key) = parsed.unmapped_keys.iter().next() {
        return Err(Error::Invalid(format!(
            "nothing was validated, since no @context maps the key {key:?}, which may be a constraint; map it, or remove it"
        )));
    }
    let read = move |reserve: hexad_sparql::Reserve<'_>| {
        let Parsed { quads, room: _room, .. } = parsed;
        let triples = quads.into_iter().map(|it| Triple::new(it.subject, it.predicate, it.object));
        let triples = Vec::from_iter(triples);
        if has_json_ld {
            hexad_shacl::refuse_undefined_prefixes(&triples)?;
        }
        Shapes::read(&triples, reserve)
    };
    reading.compute(8 * reading.bytes_max(), read).await
}

impl Validation {
    async fn compile<T: Send + 'static>(
        &self,
        places: usize,
        work: impl FnOnce(&Shapes, &Probed, hexad_sparql::Reserve<'_>) -> Result<T, Error> + Send + 'static,
    ) -> Result<(T, Reservation), Error> {
        let shapes = self.shapes.clone();
        let probed = self.probed.clone();
        self.reading
            .compute(4 * self.reading.bytes_max() * places / QUERIES_AT_ONCE, move |reserve| {
                work(&shapes, &probed, reserve)
            })
            .await
    }

    async fn has_any_target(&self, checks: &[Check]) -> Result<bool, Error> {
        for alike in checks.chunk_by(Check::has_targets_of) {
            let check = alike[0].clone();
            let (query, memory) = self
                .compile(QUERIES_AT_ONCE, move |shapes, probed, reserve| {
                    shapes.first_target(&check, probed, reserve)
                })
                .await?;
            let found = self.reading.select(&self.data, query, memory.bytes()).await?;
            if found.count > 0 || found.is_cut {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// All of them, or at least one more than the `limit`, unless the last answer is cut.
    async fn violations(&self, check: Check, limit: usize) -> Result<Vec<(Rows, Violations)>, Error> {
        let compile = |places: usize| {
            let check = check.clone();
            async move {
                let taken = self.places.acquire_many(places as u32).await;
                let compiled = self
                    .compile(places, move |shapes, probed, reserve| shapes.queries(&check, probed, reserve));
                compiled.await.map(|compiled| (compiled, taken))
            }
        };
        let ((queries, memory), _places) = match compile(1).await {
            Err(Error::OverBudget(_)) => compile(QUERIES_AT_ONCE).await?,
            compiled => compiled?,
        };
        let mut answers = Vec::new();
        let mut rows = 0;
        let mut bytes = 0;
        for (query, violations) in queries {
            let mut found =
                self.reading.select(&self.data, compose::limit(query, limit + 1), memory.bytes()).await?;
            rows += found.count;
            bytes += found.memory.bytes();
            found.is_cut |= bytes > 2 * self.reading.bytes_max();
            let is_enough = found.is_cut || rows > limit;
            answers.push((found, violations));
            if is_enough {
                break;
            }
        }
        Ok(answers)
    }

    /// It stops at the first result that the report has no room for.
    async fn run(&self, checks: &[Check], limit: usize, memory: &mut Reservation) -> Result<Findings, Error> {
        let answers =
            stream::iter(0..checks.len()).map(|number| self.violations(checks[number].clone(), limit));
        let mut answers = answers
            .buffered(QUERIES_AT_ONCE)
            .map_ok(|it| stream::iter(it).map(Ok::<_, Error>))
            .try_flatten()
            .boxed();
        let (mut findings, bytes_max) = (Findings::default(), 4 * self.reading.bytes_max());
        while !findings.is_cut
            && let Some((found, violations)) = answers.try_next().await?
        {
            let first = findings.results.len();
            findings.is_cut = found.is_cut;
            for row in found.iter() {
                let result = report::result(&self.shapes, violations, row);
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
