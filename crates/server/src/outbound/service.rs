//! The requests that [`SERVICE`](https://www.w3.org/TR/sparql11-federated-query/) makes. Redirects are not followed.

use std::io::{Cursor, Read};
use std::sync::OnceLock;

use axum::http::{HeaderName, StatusCode, header};
use futures::future::BoxFuture;
use hexad_formats::read_xml_solutions;
use hexad_model::{AnswerRows, Error, Result, TermParts, valid_blank_label};
use hexad_node::Federation;
use hexad_runtime::Env;
use oxrdf::Term;
use reqwest::{Client, redirect};
use serde::Deserialize;
use serde_json::value::RawValue;
use sparesults::{QueryResultsFormat, QueryResultsParser, ReaderQueryResultsParserOutput};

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

/// A JSON answer with just its `head` and its `bindings`, in that order.
///
/// Endpoints write the members in any order, and add their own. The results parser refuses any that follow the
/// bindings, and if the head comes last it holds all solutions at once, in many times the memory of their text.
fn head_then_bindings(json: &[u8]) -> serde_json::Result<impl Read> {
    #[derive(Deserialize)]
    struct Answer<'a> {
        #[serde(borrow)]
        head: &'a RawValue,
        results: Results<'a>,
    }
    #[derive(Deserialize)]
    struct Results<'a> {
        #[serde(borrow)]
        bindings: &'a RawValue,
    }
    let json = json.strip_prefix("\u{feff}".as_bytes()).unwrap_or(json);
    let Answer { head, results } = serde_json::from_slice(json)?;
    let start = format!(r#"{{"head":{head},"results":{{"bindings":"#);
    Ok(Cursor::new(start).chain(results.bindings.get().as_bytes()).chain(&b"}}"[..]))
}

/// Gives `on_solution` the values of the variables `names` in each solution.
fn read_json_solutions(
    json: &[u8],
    names: &[String],
    mut on_solution: impl FnMut(&[Option<Term>]) -> Result<()>,
) -> Result<()> {
    fn invalid(error: impl ToString) -> Error {
        Error::Invalid(error.to_string())
    }
    let json = head_then_bindings(json).map_err(invalid)?;
    let parsed =
        QueryResultsParser::from_format(QueryResultsFormat::Json).for_reader(json).map_err(invalid)?;
    let ReaderQueryResultsParserOutput::Solutions(solutions) = parsed else {
        return Err(invalid("it sent a boolean"));
    };
    for solution in solutions {
        let solution = solution.map_err(invalid)?;
        on_solution(&names.iter().map(|name| solution.get(name.as_str()).cloned()).collect::<Vec<_>>())?;
    }
    Ok(())
}

/// Blank node labels mean nothing outside their answer, so each gets `scope` in front.
fn parse(body: &[u8], format: QueryResultsFormat, columns: &[String], scope: u128) -> Result<AnswerRows> {
    let mut answer = AnswerRows { width: columns.len(), ..AnswerRows::default() };
    let add = |solution: &[Option<Term>]| {
        for term in solution.iter().map(Option::as_ref) {
            answer.cells.push(term.map_or(AnswerRows::UNBOUND, |_| answer.terms.len() as u32));
            match term.map(|term| TermParts::from(term.as_ref())) {
                Some(TermParts::Blank(label)) => answer
                    .terms
                    .push_parts(TermParts::Blank(&format!("s{scope:032x}{}", valid_blank_label(label)))),
                Some(parts) => {
                    parts.check()?;
                    answer.terms.push_parts(parts);
                }
                None => {}
            }
        }
        answer.rows += 1;
        Ok(())
    };
    match format {
        QueryResultsFormat::Xml => read_xml_solutions(body, columns, add)?,
        _ => read_json_solutions(body, columns, add)?,
    }
    Ok(answer)
}
