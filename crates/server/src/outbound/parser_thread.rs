//! Parses the answer of a `SERVICE` as it arrives, on a thread of its own.
//!
//! The readers block while they wait for input. On the node's few shared threads, slow endpoints would hold up
//! everything else. Each thread is paid for from the query's memory, which bounds their number.

use std::cell::RefCell;
use std::io::{self, Read};

use bytes::Bytes;
use hexad_formats::read_xml_solutions;
use hexad_model::{AnswerRows, BlankLabels, Error, Result, TermParts, valid_blank_label};
use oxrdf::Term;
use sparesults::QueryResultsFormat;
use tokio::sync::mpsc;

use super::json_solutions::read_json_solutions;

/// What a reader holds of one solution, in a vector that may be half empty, and the terms that it makes likewise.
const COPIES_OF_BODY: usize = 4;
/// A piece of this size takes about a millisecond to parse.
const PIECE_BYTES: usize = 64 << 10;
/// What a cell or a solution counts for in a piece, even if it is empty.
const SOLUTION_CELL_BYTES: usize = 16;
/// The part of its stack that the thread uses, its buffers, and a piece that is on its way.
pub(super) const THREAD_BYTES: usize = 4 * PIECE_BYTES;

/// What the parser asks of the task that has the response.
pub(super) enum Step {
    /// The reply is the next chunk of the body, which is empty at its end.
    Read,
    /// The parser needs this much memory in all. The reply is empty, and comes once it is reserved.
    Reserve(usize),
    Piece(AnswerRows),
    /// The last piece and whether any bytes were no character, or why the answer is not valid.
    End(Result<(AnswerRows, bool)>),
}

/// Starts a parser, and gives its steps and the way to reply to them. It stops when those are dropped.
///
/// Blank node labels mean nothing outside their answer, so each gets `scope` in front. With `new_labels`, the endpoint's
/// own are not kept, since they may tell how many other nodes it has.
pub(super) fn start(
    format: QueryResultsFormat,
    charset: Option<String>,
    columns: Vec<String>,
    scope: u128,
    new_labels: Option<BlankLabels>,
) -> io::Result<(mpsc::Receiver<Step>, mpsc::Sender<Bytes>)> {
    let ((steps, step_receiver), (reply_sender, replies)) = (mpsc::channel(1), mpsc::channel(1));
    let parser = RefCell::new(Parser {
        steps,
        replies,
        scope,
        new_labels,
        piece: AnswerRows { width: columns.len(), ..AnswerRows::default() },
        chunk: Bytes::new(),
        unparsed_bytes: 0,
        peak_unparsed_bytes: 0,
        xml_reader_bytes: 0,
        reserved_bytes: 0,
    });
    std::thread::Builder::new().name("service-answer".into()).spawn(move || {
        let add = |solution: &[Option<Term>], may_send| parser.borrow_mut().add(solution, may_send);
        let outcome = if format == QueryResultsFormat::Xml {
            let reserve = |bytes| {
                let mut parser = parser.borrow_mut();
                parser.xml_reader_bytes = bytes;
                parser.reserve()
            };
            read_xml_solutions(Body(&parser), charset, &columns, reserve, |solution| add(solution, true))
        } else {
            // Solutions that come before the head are held until it has come, so they must fit in memory.
            read_json_solutions(Body(&parser), charset.as_deref(), &columns, add)
        };
        let Parser { steps, piece, .. } = parser.into_inner();
        steps.blocking_send(Step::End(outcome.map(|has_replaced| (piece, has_replaced)))).ok();
    })?;
    Ok((step_receiver, reply_sender))
}

struct Parser {
    steps: mpsc::Sender<Step>,
    replies: mpsc::Receiver<Bytes>,
    scope: u128,
    new_labels: Option<BlankLabels>,
    piece: AnswerRows,
    /// What is left of the last chunk.
    chunk: Bytes,
    /// The input that has come since the last solution, and the most that it has been, as buffers do not shrink.
    unparsed_bytes: usize,
    peak_unparsed_bytes: usize,
    xml_reader_bytes: usize,
    reserved_bytes: usize,
}

impl Parser {
    fn send(&self, step: Step) -> Result<()> {
        self.steps.blocking_send(step).map_err(|_| abandoned())
    }

    fn ask(&mut self, step: Step) -> Result<Bytes> {
        self.send(step)?;
        self.replies.blocking_recv().ok_or_else(abandoned)
    }

    fn piece_bytes(&self) -> usize {
        self.piece.terms.size_bytes() + SOLUTION_CELL_BYTES * (self.piece.rows + self.piece.cells.len())
    }

    /// Reserves somewhat more than is needed, so that it seldom has to ask.
    fn reserve(&mut self) -> Result<()> {
        let needed = THREAD_BYTES
            + COPIES_OF_BODY * self.peak_unparsed_bytes
            + self.xml_reader_bytes
            + 2 * self.piece_bytes();
        if needed > self.reserved_bytes {
            self.reserved_bytes = needed + PIECE_BYTES;
            self.ask(Step::Reserve(self.reserved_bytes))?;
        }
        Ok(())
    }

    fn read(&mut self, length_max: usize) -> Result<Bytes> {
        if self.chunk.is_empty() {
            self.chunk = self.ask(Step::Read)?;
            self.unparsed_bytes += self.chunk.len();
            self.peak_unparsed_bytes = self.peak_unparsed_bytes.max(self.unparsed_bytes);
            self.reserve()?;
        }
        Ok(self.chunk.split_to(length_max.min(self.chunk.len())))
    }

    /// Adds a solution to the piece, and sends that if it is full and `may_send`.
    fn add(&mut self, solution: &[Option<Term>], may_send: bool) -> Result<()> {
        let (piece, scope) = (&mut self.piece, self.scope);
        for term in solution.iter().map(Option::as_ref) {
            piece.cells.push(term.map_or(AnswerRows::UNBOUND, |_| piece.terms.len() as u32));
            match term.map(|term| TermParts::from(term.as_ref())) {
                Some(TermParts::Blank(label)) => {
                    let label = match &self.new_labels {
                        Some(labels) => format!("s{scope:032x}{}", labels.of(label.as_bytes())),
                        None => format!("s{scope:032x}{}", valid_blank_label(label)),
                    };
                    piece.terms.push_parts(TermParts::Blank(&label));
                }
                Some(parts) => piece.terms.push_remote(parts),
                None => {}
            }
        }
        piece.rows += 1;
        self.unparsed_bytes = self.chunk.len();
        self.reserve()?;
        if may_send && self.piece_bytes() > PIECE_BYTES {
            let empty = AnswerRows { width: self.piece.width, ..AnswerRows::default() };
            let full = std::mem::replace(&mut self.piece, empty);
            self.send(Step::Piece(full))?;
        }
        Ok(())
    }
}

/// Only unwinds the reader: nobody is left to see it.
fn abandoned() -> Error {
    Error::Invalid("the answer is no longer wanted".into())
}

/// The body of the response, as the readers take it.
struct Body<'a>(&'a RefCell<Parser>);

impl Read for Body<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let bytes = self.0.borrow_mut().read(buffer.len()).map_err(io::Error::other)?;
        buffer[..bytes.len()].copy_from_slice(&bytes);
        Ok(bytes.len())
    }
}
