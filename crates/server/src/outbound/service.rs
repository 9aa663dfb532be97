//! The requests that [`SERVICE`](https://www.w3.org/TR/sparql11-federated-query/) makes. Redirects are not followed.

use std::sync::OnceLock;

use axum::http::header;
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
            if !response.status().is_success() {
                return Err(failed(&format_args!("it answered {}", response.status())));
            }
            let media_type = header_text(response.headers(), header::CONTENT_TYPE);
            let format = media_type.and_then(QueryResultsFormat::from_media_type);
            let format = format.ok_or_else(|| failed(&"its answer is not a table of results"))?;
            let mut body = Vec::new();
            while let Some(chunk) = response.chunk().await.map_err(|error| failed(&error))? {
                // An empty solution is three bytes, and takes a cell for each column.
                reserve((body.len() + chunk.len()) * (COPIES_OF_BODY + columns.len()))?;
                body.extend_from_slice(&chunk);
            }
            let scope = self.env.random.u128();
            self.env
                .tasks
                .blocking(move || parse(&body, format, &columns, scope))
                .await
                .map_err(|why| failed(&why))
        })
    }
}

/// Blank node labels mean nothing outside their answer, so each gets `scope` in front.
fn parse(
    body: &[u8],
    format: QueryResultsFormat,
    columns: &[String],
    scope: u128,
) -> Result<AnswerRows, String> {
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
