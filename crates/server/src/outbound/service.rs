//! The requests that [`SERVICE`](https://www.w3.org/TR/sparql11-federated-query/) makes. Redirects are not followed.
//!
//! An answer is parsed as it arrives and handed on in pieces, so it may be far larger than memory.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::sync::OnceLock;
use std::time::{Duration, SystemTime};

use async_stream::try_stream;
use axum::http::{HeaderMap, HeaderName, HeaderValue, StatusCode, header};
use bytes::Bytes;
use futures::stream::BoxStream;
use hexad_model::{AnswerRows, BlankLabels, Error, Result};
use hexad_node::{FOR_UPDATE, Federation, TagCase};
use hexad_runtime::Env;
use reqwest::{Client, ClientBuilder, Response, Url, redirect};
use serde::Deserialize;
use sparesults::QueryResultsFormat;

use super::by_endpoint::ByEndpoint;
use super::credentials::Credential;
use super::parser_thread::{self, Step, THREAD_BYTES};
use super::{Credentials, Places, cause_of, codings_of, refusal_of};
use crate::documents::declared_charset;
use crate::parameters::header_text;

const ACCEPT: &str = "application/sparql-results+json, application/sparql-results+xml;q=0.8";
/// Virtuoso answers 200 with the solutions so far when it runs out of time, and says so only in this header.
const SQL_STATE: HeaderName = HeaderName::from_static("x-sql-state");
const SQL_STATE_TIMED_OUT: &str = "S1TAT";
/// It does the same when an answer reaches this many solutions.
const MAX_ROWS: HeaderName = HeaderName::from_static("x-sparql-maxrows");
/// How often, and for how long each time, a request waits for an endpoint's limit on the rate of requests.
const RATE_WAITS_MAX: usize = 2;
const RATE_WAIT_MAX: Duration = Duration::from_secs(5);

/// The endpoints whose language tags an operator has declared to be all in one case.
#[derive(Debug, Clone, Default, PartialEq, Deserialize)]
#[serde(try_from = "BTreeMap<String, String>")]
pub struct TagCases(ByEndpoint<TagCase>);

impl TryFrom<BTreeMap<String, String>> for TagCases {
    type Error = String;

    fn try_from(cases: BTreeMap<String, String>) -> Result<Self, String> {
        let parse = |endpoint: &str, case: String| match case.as_str() {
            "lower" => Ok(TagCase::Lower),
            "conventional" => Ok(TagCase::Conventional),
            _ => Err(format!("the tags of {endpoint} are \"lower\" or \"conventional\", not {case:?}")),
        };
        ByEndpoint::new(cases, parse).map(Self)
    }
}

pub struct Endpoints {
    env: Env,
    allowed: Places,
    tag_cases: TagCases,
    credentials: Credentials,
    /// Made on first use, since the system's certificate authorities take long to read.
    pooling_client: OnceLock<reqwest::Result<Client>>,
    /// Opens a connection for each request.
    reconnecting_client: OnceLock<reqwest::Result<Client>>,
}

impl Endpoints {
    pub fn new(env: &Env, allowed: Places, tag_cases: TagCases, credentials: Credentials) -> Self {
        Self {
            env: env.clone(),
            allowed,
            tag_cases,
            credentials,
            pooling_client: OnceLock::new(),
            reconnecting_client: OnceLock::new(),
        }
    }

    /// An endpoint may close a kept connection just as a request is sent on it. A query changes nothing, so it
    /// [can be repeated](https://www.rfc-editor.org/rfc/rfc9112#section-9.3.1). The pool's other connections may be as
    /// stale, so that takes a new one.
    async fn post_as(
        &self,
        endpoint: &str,
        url: &Url,
        form: &Bytes,
        authorization: Option<HeaderValue>,
    ) -> Result<Response> {
        let send_with = |client: &reqwest::Result<Client>| -> Result<_> {
            let request = client.as_ref().map_err(|why| failed(endpoint, why))?.post(url.clone());
            let credentials = authorization.clone().map(|it| (header::AUTHORIZATION, it));
            let request = request.headers(HeaderMap::from_iter(credentials));
            let request = request.header(header::CONTENT_TYPE, "application/x-www-form-urlencoded");
            Ok(request.header(header::ACCEPT, ACCEPT).body(form.clone()).send())
        };
        let response = match send_with(self.pooling_client.get_or_init(|| self.builder().build()))?.await {
            Err(error) if !error.is_connect() => send_with(self.reconnecting_client())?.await,
            response => response,
        };
        response.map_err(|error| failed(endpoint, &cause_of(&error)))
    }

    /// Signs in, if the endpoint has credentials.
    async fn post(&self, endpoint: &str, url: &Url, form: &Bytes) -> Result<Response> {
        let credential = self.credentials.of(endpoint);
        let response = self.post_as(endpoint, url, form, credential.and_then(Credential::header)).await?;
        let Some(password @ Credential::Password { .. }) = credential else { return Ok(response) };
        if response.status() != StatusCode::UNAUTHORIZED {
            return Ok(response);
        }
        // Virtuoso gives its challenge only to a request that has no credentials.
        let challenge = match response.headers().contains_key(header::WWW_AUTHENTICATE) {
            true => None,
            false => Some(self.post_as(endpoint, url, form, None).await?),
        };
        match password.answer_to(challenge.as_ref().unwrap_or(&response)) {
            Some(answer) => self.post_as(endpoint, url, form, Some(answer)).await,
            None => Ok(response),
        }
    }

    /// Passes on `text` that quotes the endpoint, unless that has been sent credentials. It may repeat them in any form.
    fn quoting(&self, endpoint: &str, text: &dyn Display, in_our_words: &dyn Display) -> String {
        match self.credentials.of(endpoint) {
            Some(_) => format!("{in_our_words} (its own words are not shown, since it was sent credentials)"),
            None => text.to_string(),
        }
    }

    fn builder(&self) -> ClientBuilder {
        self.allowed.client(redirect::Policy::none())
    }

    fn reconnecting_client(&self) -> &reqwest::Result<Client> {
        self.reconnecting_client.get_or_init(|| self.builder().pool_max_idle_per_host(0).build())
    }

    /// One `SERVICE` can take several requests, so a limit on their rate may be our own doing.
    async fn post_within_rate(&self, endpoint: &str, url: Url, form: Bytes) -> Result<Response> {
        for _ in 0..RATE_WAITS_MAX {
            let response = self.post(endpoint, &url, &form).await?;
            let wait = retry_after(response.headers()).filter(|&wait| wait <= RATE_WAIT_MAX);
            let Some(wait) = wait.filter(|_| asks_to_wait(&response)) else { return Ok(response) };
            drop(response);
            tokio::time::sleep(wait).await;
        }
        self.post(endpoint, &url, &form).await
    }

    /// Sends the query, and checks all that the headers of the response tell.
    async fn send(
        &self,
        endpoint: &str,
        query: String,
        reserve: &mut (dyn FnMut(usize) -> Result<()> + Send),
    ) -> Result<(Response, QueryResultsFormat)> {
        let failed = |why: &dyn Display| failed(endpoint, why);
        let url = self.allowed.admit_endpoint(endpoint);
        let url = url.ok_or_else(|| failed(&"it is not an endpoint that `http.services` allows"))?;
        // More endpoints take a form than take the bare query.
        let form = format!(
            "query={}",
            percent_encoding::utf8_percent_encode(&query, percent_encoding::NON_ALPHANUMERIC)
        );
        reserve(form.len())?;
        let response = self.post_within_rate(endpoint, url, form.into()).await?;
        let status = response.status();
        if !status.is_success() || status == StatusCode::PARTIAL_CONTENT {
            let error = if asks_to_wait(&response) { Error::Capped } else { Error::Invalid };
            let refusal = self.quoting(endpoint, &refusal_of(response).await, &status);
            return Err(error(format!("SERVICE <{endpoint}> failed: it answered {refusal}")));
        }
        if header_text(response.headers(), SQL_STATE) == Some(SQL_STATE_TIMED_OUT) {
            return Err(failed(&"it ran out of time, and sent only a part of its answer"));
        }
        // The endpoint has the solutions, so `SILENT` must not go on without them.
        if let Some(coding) = codings_of(&response).first() {
            let why = format!("its answer has the content coding {coding:.40}, which was not asked for");
            let why = self.quoting(endpoint, &why, &"its answer has a content coding that was not asked for");
            return Err(Error::Capped(format!("SERVICE <{endpoint}> failed: {why}")));
        }
        // In the other formats, an answer that was cut off looks like a whole one.
        let format = header_text(response.headers(), header::CONTENT_TYPE)
            .and_then(QueryResultsFormat::from_media_type)
            .filter(|format| matches!(format, QueryResultsFormat::Json | QueryResultsFormat::Xml))
            .ok_or_else(|| failed(&"its answer is not a table of results in JSON or XML"))?;
        Ok((response, format))
    }
}

impl Federation for Endpoints {
    fn tag_case(&self, endpoint: &str) -> Option<TagCase> {
        self.tag_cases.0.of(endpoint).copied()
    }

    fn select<'a>(
        &'a self,
        endpoint: &'a str,
        query: String,
        columns: Vec<String>,
        reserve: &'a mut (dyn FnMut(usize) -> Result<()> + Send),
    ) -> BoxStream<'a, Result<AnswerRows>> {
        Box::pin(try_stream! {
            let (mut response, format) = self.send(endpoint, query, reserve).await?;
            let rows_max = header_text(response.headers(), MAX_ROWS).and_then(|rows| rows.parse::<usize>().ok());
            reserve(THREAD_BYTES)?;
            let charset = declared_charset(response.headers());
            let is_for_update = columns.iter().any(|name| name == FOR_UPDATE);
            let new_labels = is_for_update.then(|| BlankLabels::new(self.env.random.u128()));
            let (mut steps, replies) = parser_thread::start(format, charset, columns, self.env.random.u128(), new_labels)
                .map_err(|error| Error::Overloaded(format!("no thread can read the answer of a SERVICE: {error}")))?;
            let mut rows = 0;
            let (last_piece, has_replaced) = loop {
                let reply = match steps.recv().await.expect("the parser's last step is its end") {
                    Step::Read => next_chunk(&mut response).await.map_err(|error| failed(endpoint, &cause_of(&error)))?,
                    Step::Reserve(bytes) => reserve(bytes).map(|()| Bytes::new())?,
                    Step::Piece(piece) => {
                        rows += piece.rows;
                        yield piece;
                        continue;
                    }
                    Step::End(outcome) => {
                        break outcome.map_err(|error| failed(endpoint, &self.quoting(endpoint, &error, &"its answer is not valid")))?
                    }
                };
                replies.send(reply).await.expect("the parser waits for the reply");
            };
            rows += last_piece.rows;
            if rows_max.is_some_and(|rows_max| rows >= rows_max) {
                Err(Error::Capped(format!("SERVICE <{endpoint}> failed: it stopped at its limit of {rows} solutions")))?;
            }
            if has_replaced && is_for_update {
                Err(Error::Capped(format!(
                    "SERVICE <{endpoint}> failed: its answer has bytes that are no character, so an update cannot rely on its \
                     text. A query shows them as U+FFFD; leave those rows out inside the SERVICE"
                )))?;
            }
            yield last_piece;
        })
    }
}

/// Whether an endpoint says that a graph which it has constructed may lack triples. Its limit counts solutions, which a
/// graph does not show.
pub(super) fn is_marked_as_partial(headers: &HeaderMap) -> bool {
    header_text(headers, SQL_STATE) == Some(SQL_STATE_TIMED_OUT) || headers.contains_key(MAX_ROWS)
}

/// Whether the endpoint works, and says when it will take the request.
fn asks_to_wait(response: &Response) -> bool {
    matches!(response.status(), StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE)
        && response.headers().contains_key(header::RETRY_AFTER)
}

/// The wait that [`Retry-After`](https://www.rfc-editor.org/rfc/rfc9110#section-10.2.3) asks for.
fn retry_after(headers: &HeaderMap) -> Option<Duration> {
    let text = header_text(headers, header::RETRY_AFTER)?;
    let until = |date: SystemTime| date.duration_since(SystemTime::now()).unwrap_or_default();
    text.parse().map(Duration::from_secs).or_else(|_| httpdate::parse_http_date(text).map(until)).ok()
}

fn failed(endpoint: &str, why: &dyn Display) -> Error {
    Error::Invalid(format!("SERVICE <{endpoint}> failed: {why}"))
}

/// The next bytes of the body. They are empty only at its end.
async fn next_chunk(response: &mut Response) -> reqwest::Result<Bytes> {
    loop {
        match response.chunk().await? {
            Some(chunk) if chunk.is_empty() => {}
            chunk => return Ok(chunk.unwrap_or_default()),
        }
    }
}
