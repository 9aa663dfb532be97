//! Counts the memory and the work that reading one document takes.
//!
//! A short text can stand for a long one: an entity can be made of entities, and a prefix or a base is repeated
//! in every IRI that uses it. So readers count bytes as they expand, before they allocate them.

use std::io::{self, Read};

use hexad_model::{Error, Result, TermParts};

use crate::document::leave_out;
use crate::{RemoteContext, Sink};

/// Any document may expand to this much.
const EXPANDED_BYTES_FREE: u64 = 64 << 20;
/// Beyond that, it may expand to this many times its own length. Real documents stay below 100.
const EXPANSION_RATIO_MAX: u64 = 1000;
/// The sink is called at least once for this much work, so that it can stop a reader whose time is up.
const WORK_BYTES_PER_CALL: u64 = 256 << 10;
/// Memory is reserved this far ahead, so that the sink is not asked for every element.
const RESERVATION_STEP_BYTES: usize = 16 << 10;

pub(crate) struct Meter<'a> {
    sink: &'a mut dyn Sink,
    held_bytes: usize,
    /// The most that has been asked of the sink. It never goes down, as buffers keep their capacity.
    reserved_bytes: usize,
    text_bytes: u64,
    work_bytes: u64,
    work_bytes_at_last_call: u64,
}

impl<'a> Meter<'a> {
    pub fn new(sink: &'a mut dyn Sink) -> Self {
        Self {
            sink,
            held_bytes: 0,
            reserved_bytes: 0,
            text_bytes: 0,
            work_bytes: 0,
            work_bytes_at_last_call: 0,
        }
    }

    /// Reads more of the document's text, until `buffer` is full or the text ends.
    pub fn read(&mut self, text: &mut impl Read, buffer: &mut [u8]) -> Result<usize> {
        let count = fill(text, buffer).map_err(unreadable)?;
        self.text_bytes += count as u64;
        self.work(count)?;
        Ok(count)
    }

    /// Counts memory that stays in use until it is released.
    pub fn hold(&mut self, bytes: usize) -> Result<()> {
        self.held_bytes += bytes;
        self.hold_briefly(0)
    }

    pub fn release(&mut self, bytes: usize) {
        self.held_bytes -= bytes;
    }

    /// Makes sure that there is room for `bytes` besides what is held.
    pub fn hold_briefly(&mut self, bytes: usize) -> Result<()> {
        let needed = self.held_bytes.saturating_add(bytes);
        if needed > self.reserved_bytes {
            self.reserved_bytes = needed.saturating_add(RESERVATION_STEP_BYTES);
            self.sink.reserve(self.reserved_bytes)?;
        }
        Ok(())
    }

    /// Counts bytes that are copied, compared or checked.
    pub fn work(&mut self, bytes: usize) -> Result<()> {
        self.work_bytes = self.work_bytes.saturating_add(bytes as u64);
        if self.work_bytes - self.work_bytes_at_last_call < WORK_BYTES_PER_CALL {
            return Ok(());
        }
        self.work_bytes_at_last_call = self.work_bytes;
        if self.work_bytes > EXPANDED_BYTES_FREE + EXPANSION_RATIO_MAX * self.text_bytes {
            return Err(Error::OverBudget(format!(
                "the document's entities, prefixes or bases expand it more than {EXPANSION_RATIO_MAX} times"
            )));
        }
        self.sink.reserve(self.reserved_bytes)
    }

    /// Whether invalid statements are left out, rather than errors.
    pub fn is_lenient(&self) -> bool {
        self.sink.is_lenient()
    }

    /// Whether the quads take the place of others.
    pub fn replaces_graph(&self) -> bool {
        self.sink.replaces_graph()
    }

    /// Reports an invalid statement, which is an error unless the sink is lenient.
    pub fn leave_out(&mut self, problem: Error) -> Result<()> {
        leave_out(self.sink, problem)
    }

    /// Tells the sink of a JSON-LD key whose value is dropped.
    pub fn note_unmapped_key(&mut self, key: &str) {
        self.sink.note_unmapped_key(key);
    }

    /// Asks the sink for a JSON-LD context.
    pub fn fetch_context(&mut self, url: &str) -> Result<RemoteContext> {
        self.sink.fetch_context(url)
    }

    /// Gives the sink a quad.
    pub fn emit(&mut self, triple: [TermParts<'_>; 3], graph: Option<TermParts<'_>>) -> Result<()> {
        self.work(triple.into_iter().chain(graph).map(TermParts::text_bytes).sum())?;
        self.sink.quad(triple, graph)
    }
}

/// A document that cannot be read is the request's fault, and not that of a node's disk.
pub(crate) fn unreadable(error: io::Error) -> Error {
    Error::Invalid(format!("the document cannot be read: {error}"))
}

/// Reads until `buffer` is full or the input ends.
pub(crate) fn fill(reader: &mut impl Read, buffer: &mut [u8]) -> io::Result<usize> {
    let mut filled = 0;
    while filled < buffer.len() {
        match reader.read(&mut buffer[filled..]) {
            Ok(0) => break,
            Ok(count) => filled += count,
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            Err(error) => return Err(error),
        }
    }
    Ok(filled)
}
