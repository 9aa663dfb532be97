//! The requests that [`SERVICE`](https://www.w3.org/TR/sparql11-federated-query/) makes. Redirects are not followed.

use std::sync::OnceLock;

use axum::http::{HeaderName, StatusCode, header};
use futures::future::BoxFuture;
use hexad_model::{AnswerRows, Error, Result, TermParts, valid_blank_label};
use hexad_node::Federation;
use hexad_runtime::Env;
use reqwest::{Client, redirect};
use sparesults::{QueryResultsFormat, QueryResultsParser, SliceQueryResultsParserOutput};

use super::Places;
use crate::parameters::header_text;

const ACCEPT: &str = "application/sparql-results+json, application/sparql-results+xml;q=0.8";
/// The body in a vector that may be half empty, and its terms likewise.
const COPIES_OF_BODY: usize = 4;
/// Virtuoso answers 200 with the solutions so far when it runs out of time, and says so only in this header.
const SQL_STATE: HeaderName = HeaderName::from_static("x-sql-state");
const SQL_STATE_TIMED_OUT: &str = "S1TAT";
/// It does the same when an answer reaches this many solutions.
const MAX_ROWS: HeaderName = HeaderName::from_static("x-sparql-maxrows");

pub struct Endpoints {
    env: Env,
    allowed: Places,
    /// Made on first use, since the system's certificate authorities take long to read.
    client: OnceLock<reqwest::Result<Client>>,
}

impl Endpoints {
    pub fn new(env: &Env, allowed: Places) -> Self {
        Self { env: env.clone(), allowed, client: OnceLock::new() }
    }

    fn client(&self) -> Result<&Client, &reqwest::Error> {
        self.client.get_or_init(|| self.allowed.client(redirect::Policy::none())).as_ref()
    }
}

impl Federation for Endpoints {
    fn select<'a>(
        &'a self,
        endpoint: &'a str,
        query: String,
        columns: Vec<String>,
        reserve: &'a mut (dyn FnMut(usize) -> Result<()> + Send),
    ) -> BoxFuture<'a, Result<AnswerRows>> {
        Box::pin(async move {
            let failed =
                |why: &dyn std::fmt::Display| Error::Invalid(format!("SERVICE <{endpoint}> failed: {why}"));
            let url = self.allowed.admit_endpoint(endpoint);
            let url = url.ok_or_else(|| failed(&"it is not an endpoint that `http.services` allows"))?;
            // More endpoints take a form than take the bare query.
            let form = format!(
                "query={}",
                percent_encoding::utf8_percent_encode(&query, percent_encoding::NON_ALPHANUMERIC)
            );
            reserve(form.len())?;
            let request = self.client().map_err(|why| failed(why))?.post(url).header(header::ACCEPT, ACCEPT);
            let request =
                request.header(header::CONTENT_TYPE, "application/x-www-form-urlencoded").body(form);
            let mut response = request.send().await.map_err(|error| failed(&error))?;
            if !response.status().is_success() || response.status() == StatusCode::PARTIAL_CONTENT {
                return Err(failed(&format_args!("it answered {}", response.status())));
            }
            if header_text(response.headers(), SQL_STATE) == Some(SQL_STATE_TIMED_OUT) {
                return Err(failed(&"it ran out of time, and sent only a part of its answer"));
            }
            let rows_max =
                header_text(response.headers(), MAX_ROWS).and_then(|rows| rows.parse::<usize>().ok());
            let media_type = header_text(response.headers(), header::CONTENT_TYPE);
            // In the other formats, an answer that was cut off looks like a whole one.
            let format = media_type
                .and_then(QueryResultsFormat::from_media_type)
                .filter(|format| matches!(format, QueryResultsFormat::Json | QueryResultsFormat::Xml))
                .ok_or_else(|| failed(&"its answer is not a table of results in JSON or XML"))?;
            let mut body = Vec::new();
            while let Some(chunk) = response.chunk().await.map_err(|error| failed(&error))? {
                // An empty solution is three bytes, and takes a cell for each column.
                reserve((body.len() + chunk.len()) * (COPIES_OF_BODY + columns.len()))?;
                body.extend_from_slice(&chunk);
            }
            let scope = self.env.random.u128();
            let parsed = self.env.tasks.blocking(move || parse(&body, format, &columns, scope)).await;
            let answer = parsed.map_err(|why| failed(&why))?;
            if rows_max.is_some_and(|rows_max| answer.rows >= rows_max) {
                return Err(failed(&format_args!("it stopped at its limit of {} solutions", answer.rows)));
            }
            Ok(answer)
        })
    }
}

/// Whether the last end tag is `</sparql>`, with any prefix. The XML parser takes the end of its input for the end of
/// the results, so it would not notice that an endpoint broke off.
fn closes_its_root(xml: &[u8]) -> bool {
    let Some(start) = xml.windows(2).rposition(|pair| pair == b"</") else { return false };
    let tag = &xml[start + 2..];
    let Some(length) = tag.iter().position(|&byte| byte == b'>') else { return false };
    tag[..length].trim_ascii_end().rsplit(|&byte| byte == b':').next() == Some(b"sparql")
}

/// Blank node labels mean nothing outside their answer, so each gets `scope` in front.
fn parse(
    body: &[u8],
    format: QueryResultsFormat,
    columns: &[String],
    scope: u128,
) -> Result<AnswerRows, String> {
    if format == QueryResultsFormat::Xml && !closes_its_root(body) {
        return Err("its answer was cut off".into());
    }
    let parsed =
        QueryResultsParser::from_format(format).for_slice(body).map_err(|error| error.to_string())?;
    let SliceQueryResultsParserOutput::Solutions(solutions) = parsed else {
        return Err("it sent a boolean".into());
    };
    let mut answer = AnswerRows { width: columns.len(), ..AnswerRows::default() };
    for solution in solutions {
        let solution = solution.map_err(|error| error.to_string())?;
        for term in columns.iter().map(|name| solution.get(name.as_str())) {
            answer.cells.push(term.map_or(AnswerRows::UNBOUND, |_| answer.terms.len() as u32));
            match term.map(|term| TermParts::from(term.as_ref())) {
                Some(TermParts::Blank(label)) => answer
                    .terms
                    .push_parts(TermParts::Blank(&format!("s{scope:032x}{}", valid_blank_label(label)))),
                Some(parts) => {
                    parts.check().map_err(|error| error.to_string())?;
                    answer.terms.push_parts(parts);
                }
                None => {}
            }
        }
        answer.rows += 1;
    }
    Ok(answer)
}
