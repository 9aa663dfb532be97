//! The requests that [`SERVICE`](https://www.w3.org/TR/sparql11-federated-query/) makes. Redirects are not followed.
//!
//! An answer is parsed as it arrives and handed on in pieces, so it may be far larger than memory.

use std::fmt::Display;
use std::io;
use std::pin::pin;
use std::sync::OnceLock;

use async_stream::try_stream;
use axum::http::{HeaderName, StatusCode, header};
use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{Stream, TryStreamExt};
use hexad_model::{AnswerRows, Error, Result, TermParts, valid_blank_label};
use hexad_node::Federation;
use hexad_runtime::Env;
use parking_lot::Mutex;
use reqwest::{Client, Response, redirect};
use sparesults::{
    QueryResultsFormat, QueryResultsParser, QuerySolution, TokioAsyncReaderQueryResultsParserOutput,
};
use tokio_util::io::StreamReader;

use super::Places;
use crate::parameters::header_text;

const ACCEPT: &str = "application/sparql-results+json, application/sparql-results+xml;q=0.8";
/// What the parser holds, in a vector that may be half empty, and the terms that it makes of that likewise.
const COPIES_OF_BODY: usize = 4;
/// A piece of this size takes about a millisecond to parse.
const PIECE_BYTES: usize = 64 << 10;
/// What a cell or a solution counts for in a piece, even if it is empty.
const SOLUTION_CELL_BYTES: usize = 16;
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
        let request = self.client().map_err(|why| failed(why))?.post(url).header(header::ACCEPT, ACCEPT);
        let request = request.header(header::CONTENT_TYPE, "application/x-www-form-urlencoded").body(form);
        let response = request.send().await.map_err(|error| failed(&error))?;
        if !response.status().is_success() || response.status() == StatusCode::PARTIAL_CONTENT {
            return Err(failed(&format_args!("it answered {}", response.status())));
        }
        if header_text(response.headers(), SQL_STATE) == Some(SQL_STATE_TIMED_OUT) {
            return Err(failed(&"it ran out of time, and sent only a part of its answer"));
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
            let (intake, scope) = (Mutex::new(Intake::new(format, reserve)), self.env.random.u128());
            // The parser hides why its input failed, and a lack of memory is not the endpoint's fault.
            let refused = |why: &dyn Display| intake.lock().refusal.take().unwrap_or_else(|| failed(endpoint, why));
            let mut body = pin!(chunks(&mut response, &intake));
            let reader = StreamReader::new(body.as_mut());
            let parsed = QueryResultsParser::from_format(format).for_tokio_async_reader(reader).await;
            let mut solutions = match parsed.map_err(|error| refused(&error))? {
                TokioAsyncReaderQueryResultsParserOutput::Solutions(solutions) => solutions,
                TokioAsyncReaderQueryResultsParserOutput::Boolean(_) => Err(failed(endpoint, &"it sent a boolean"))?,
            };
            intake.lock().keep_what_is_held();

            let new_piece = || AnswerRows { width: columns.len(), ..AnswerRows::default() };
            let (mut piece, mut rows) = (new_piece(), 0);
            while let Some(solution) = solutions.next().await {
                let solution = solution.map_err(|error| refused(&error))?;
                push_solution(&mut piece, &solution, &columns, scope).map_err(|why| failed(endpoint, &why))?;
                intake.lock().note_solution();
                rows += 1;
                if piece.terms.size_bytes() + SOLUTION_CELL_BYTES * (piece.rows + piece.cells.len()) > PIECE_BYTES {
                    yield std::mem::replace(&mut piece, new_piece());
                }
            }
            drop(solutions);
            while body.try_next().await.map_err(|error| refused(&error))?.is_some() {}
            if intake.lock().is_cut_off() {
                Err(failed(endpoint, &"its answer was cut off"))?;
            }
            if rows_max.is_some_and(|rows_max| rows >= rows_max) {
                Err(failed(endpoint, &format!("it stopped at its limit of {rows} solutions")))?;
            }
            yield piece;
        })
    }
}

fn failed(endpoint: &str, why: &dyn Display) -> Error {
    Error::Invalid(format!("SERVICE <{endpoint}> failed: {why}"))
}

/// The body of an answer, each chunk of which has passed through `intake`.
fn chunks<'a>(
    response: &'a mut Response,
    intake: &'a Mutex<Intake<'_>>,
) -> impl Stream<Item = io::Result<Bytes>> {
    try_stream! {
        while let Some(chunk) = response.chunk().await.map_err(io::Error::other)? {
            let admitted = intake.lock().admit(&chunk);
            admitted?;
            yield chunk;
        }
    }
}

/// Watches the bytes on their way to the parser, which holds all that it has been given until it has a solution.
struct Intake<'a> {
    reserve: &'a mut (dyn FnMut(usize) -> Result<()> + Send),
    refusal: Option<Error>,
    /// Since the last solution, and of that, in the last chunk.
    held_bytes: usize,
    chunk_bytes: usize,
    /// The most that it has held. The parser's buffer does not shrink.
    peak_bytes: usize,
    /// What the parser may keep to the end.
    kept_bytes: usize,
    /// Of an answer in XML: all from its last end tag on.
    tail: Option<Vec<u8>>,
}

impl<'a> Intake<'a> {
    fn new(format: QueryResultsFormat, reserve: &'a mut (dyn FnMut(usize) -> Result<()> + Send)) -> Self {
        let tail = (format == QueryResultsFormat::Xml).then(Vec::new);
        Self { reserve, refusal: None, held_bytes: 0, chunk_bytes: 0, peak_bytes: 0, kept_bytes: 0, tail }
    }

    fn admit(&mut self, chunk: &[u8]) -> io::Result<()> {
        (self.held_bytes, self.chunk_bytes) = (self.held_bytes + chunk.len(), chunk.len());
        self.peak_bytes = self.peak_bytes.max(self.held_bytes);
        if let Err(error) =
            (self.reserve)(COPIES_OF_BODY * (self.peak_bytes + self.kept_bytes) + 2 * PIECE_BYTES)
        {
            self.refusal = Some(error);
            return Err(io::ErrorKind::OutOfMemory.into());
        }
        if let Some(tail) = &mut self.tail {
            // An end tag may begin with the last byte of the chunk before.
            let searched = tail.len().saturating_sub(1);
            tail.extend_from_slice(chunk);
            if let Some(start) = tail[searched..].windows(2).rposition(|pair| pair == b"</") {
                tail.drain(..searched + start);
            }
        }
        Ok(())
    }

    /// For when the head has been read. In JSON it may follow the solutions, and the parser then has them all.
    fn keep_what_is_held(&mut self) {
        self.kept_bytes = self.held_bytes;
    }

    fn note_solution(&mut self) {
        self.held_bytes = self.chunk_bytes;
    }

    /// The XML parser takes the end of its input for the end of the results, so it would not notice that an endpoint
    /// broke off. The last end tag must be `</sparql>`, with any prefix.
    fn is_cut_off(&self) -> bool {
        let Some(tail) = &self.tail else { return false };
        let Some(tag) = tail.strip_prefix(b"</") else { return true };
        let Some(length) = tag.iter().position(|&byte| byte == b'>') else { return true };
        tag[..length].trim_ascii_end().rsplit(|&byte| byte == b':').next() != Some(b"sparql")
    }
}

/// Blank node labels mean nothing outside their answer, so each gets `scope` in front.
fn push_solution(
    answer: &mut AnswerRows,
    solution: &QuerySolution,
    columns: &[String],
    scope: u128,
) -> Result<(), String> {
    for term in columns.iter().map(|name| solution.get(name.as_str())) {
        answer.cells.push(term.map_or(AnswerRows::UNBOUND, |_| answer.terms.len() as u32));
        match term.map(|term| TermParts::from(term.as_ref())) {
            Some(TermParts::Blank(label)) => {
                answer
                    .terms
                    .push_parts(TermParts::Blank(&format!("s{scope:032x}{}", valid_blank_label(label))));
            }
            Some(parts) => {
                parts.check().map_err(|error| error.to_string())?;
                answer.terms.push_parts(parts);
            }
            None => {}
        }
    }
    answer.rows += 1;
    Ok(())
}
