//! Cuts a JSON-LD document into small documents that together mean the same.
//!
//! A top array is cut between its members. So is the `@graph` of a top object that has only `@context` and `@id`
//! besides, and each piece then repeats those. Any other document is one piece.

use std::io::Read;

use hexad_model::{Error, Result};
use json_event_parser::{JsonEvent, LowLevelJsonParser};

use super::DEPTH_MAX;
use crate::meter::Meter;

const READ_BYTES: usize = 32 << 10;
const PIECE_BYTES: usize = 16 << 10;
/// Keys may follow `@graph` and change its meaning, so its text is kept until the end, up to this size. Beyond that,
/// if `@context` came first, it is taken for granted that no key follows.
const GRAPH_BYTES_KEPT: usize = 16 << 20;

/// A part of a document that is a document itself.
pub(super) struct Piece {
    pub text: Vec<u8>,
    pub lines: Lines,
}

/// The first and the last line of a piece's members, in the whole document.
#[derive(Clone, Copy)]
pub(super) struct Lines([u64; 2]);

impl Lines {
    /// A piece's tree does not know where in it each value was written.
    pub fn error(self, problem: impl std::fmt::Display) -> Error {
        let Self([first, last]) = self;
        let message = if first < last {
            format!("{problem}, between lines {first} and {last}")
        } else {
            problem.to_string()
        };
        Error::Syntax { message, line: first, column: 1 }
    }
}

/// As much of a JSON event as cutting needs.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Event {
    OpenArray,
    OpenObject,
    Close,
    Key(Key),
    Scalar,
    End,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Key {
    Context,
    Id,
    Graph,
    Other,
}

/// Checks the syntax of JSON, and keeps its text until that is taken.
struct Tokenizer<R> {
    reader: R,
    parser: LowLevelJsonParser,
    buffer: Vec<u8>,
    /// The text from `taken` to `parsed` belongs to events that have been given out.
    taken: usize,
    parsed: usize,
    counted_bytes: usize,
    is_at_end: bool,
    line: u64,
}

impl<R: Read> Tokenizer<R> {
    fn next(&mut self, meter: &mut Meter<'_>) -> Result<Event> {
        loop {
            let rest = &self.buffer[self.parsed..];
            let result = self.parser.parse_next(rest, self.is_at_end);
            self.line += memchr::memchr_iter(b'\n', &rest[..result.consumed_bytes]).count() as u64;
            self.parsed += result.consumed_bytes;
            return Ok(match result.event {
                None if result.consumed_bytes > 0 || self.is_at_end => continue,
                None => {
                    self.refill(meter)?;
                    continue;
                }
                Some(Err(error)) => {
                    let (message, start) = (error.message().to_owned(), error.location().start);
                    return Err(Error::Syntax { message, line: start.line + 1, column: start.column + 1 });
                }
                Some(Ok(JsonEvent::StartArray)) => Event::OpenArray,
                Some(Ok(JsonEvent::StartObject)) => Event::OpenObject,
                Some(Ok(JsonEvent::EndArray | JsonEvent::EndObject)) => Event::Close,
                Some(Ok(JsonEvent::ObjectKey(key))) => Event::Key(match &*key {
                    "@context" => Key::Context,
                    "@id" => Key::Id,
                    "@graph" => Key::Graph,
                    _ => Key::Other,
                }),
                Some(Ok(JsonEvent::Eof)) => Event::End,
                Some(Ok(_)) => Event::Scalar,
            });
        }
    }

    fn refill(&mut self, meter: &mut Meter<'_>) -> Result<()> {
        self.buffer.drain(..self.taken);
        self.parsed -= std::mem::take(&mut self.taken);
        let kept = self.buffer.len();
        let wanted = kept + READ_BYTES.max(kept / 2);
        // The buffer, the one that it outgrows, and a string that is being unescaped.
        meter.hold(4 * wanted.saturating_sub(self.counted_bytes))?;
        self.counted_bytes = self.counted_bytes.max(wanted);
        self.buffer.reserve_exact(wanted - kept);
        self.buffer.resize(wanted, 0);
        let filled = kept + meter.read(&mut self.reader, &mut self.buffer[kept..])?;
        self.buffer.truncate(filled);
        self.is_at_end = filled < wanted;
        Ok(())
    }

    /// Passes over the rest of the value that began with `first`.
    fn finish_value(&mut self, first: Event, meter: &mut Meter<'_>) -> Result<()> {
        let mut depth = usize::from(matches!(first, Event::OpenArray | Event::OpenObject));
        while depth > 0 {
            match self.next(meter)? {
                Event::OpenArray | Event::OpenObject => depth += 1,
                Event::Close => depth -= 1,
                _ => {}
            }
        }
        Ok(())
    }

    /// The text of the events since the last call, without the separators before them.
    fn take(&mut self) -> &[u8] {
        let text = &self.buffer[std::mem::replace(&mut self.taken, self.parsed)..self.parsed];
        let is_separator = |byte: &u8| byte.is_ascii_whitespace() || *byte == b',';
        &text[text.iter().take_while(|byte| is_separator(byte)).count()..]
    }
}

/// Members of an array or an object, with commas between them.
#[derive(Default)]
struct Members {
    text: Vec<u8>,
    lines: [u64; 2],
}

impl Members {
    /// The text grows by doubling.
    const COPIES: usize = 3;

    fn push(&mut self, text: &[u8], lines: [u64; 2], meter: &mut Meter<'_>) -> Result<()> {
        let before = self.text.len();
        meter.hold(Self::COPIES * (text.len() + usize::from(before > 0)))?;
        self.text.extend((before > 0).then_some(b','));
        self.text.extend_from_slice(text);
        self.lines = [if before > 0 { self.lines[0] } else { lines[0] }, lines[1]];
        Ok(())
    }
}

/// The members of the array that is being cut, and what to do with them.
struct Cutter<F> {
    /// The top object's other members.
    header: Members,
    pending: Vec<Members>,
    pending_bytes: usize,
    piece_bytes: usize,
    take_piece: F,
}

impl<F: FnMut(&Piece, &mut Meter<'_>) -> Result<usize>> Cutter<F> {
    /// Reads the members of an array. Whenever more than `kept_bytes` are pending they are given out, and then it is
    /// true that they were.
    fn read_array(
        &mut self,
        tokens: &mut Tokenizer<impl Read>,
        kept_bytes: usize,
        is_graph: bool,
        meter: &mut Meter<'_>,
    ) -> Result<bool> {
        let mut has_given_out = false;
        loop {
            tokens.take();
            let first = tokens.next(meter)?;
            if first == Event::Close {
                tokens.take();
                return Ok(has_given_out);
            }
            let first_line = tokens.line;
            tokens.finish_value(first, meter)?;
            if self.pending.last().is_none_or(|last| last.text.len() >= self.piece_bytes) {
                if has_given_out || self.pending_bytes > kept_bytes {
                    self.give_out(is_graph, meter)?;
                    has_given_out = true;
                }
                self.pending.push(Members::default());
            }
            let (lines, text) = ([first_line, tokens.line], tokens.take());
            self.pending_bytes += text.len();
            self.pending.last_mut().expect("one was added").push(text, lines, meter)?;
        }
    }

    /// Makes a piece of each pending group of members, or of as many neighbours as are worth the context's cost.
    fn give_out(&mut self, is_graph: bool, meter: &mut Meter<'_>) -> Result<()> {
        self.pending_bytes = 0;
        let mut groups = std::mem::take(&mut self.pending).into_iter();
        while let Some(mut members) = groups.next() {
            while members.text.len() < self.piece_bytes
                && let Some(more) = groups.next()
            {
                members.push(&more.text, more.lines, meter)?;
                meter.release(Members::COPIES * more.text.len());
            }
            let comma: &[u8] = if self.header.text.is_empty() { b"" } else { b"," };
            let parts: &[&[u8]] = match is_graph {
                true => &[b"{", &self.header.text, comma, br#""@graph":["#, &members.text, b"]}"],
                false => &[b"[", &members.text, b"]"],
            };
            let piece = Piece { text: parts.concat(), lines: Lines(members.lines) };
            // Each piece has its contexts processed again, so it should be no smaller than they are.
            let context_bytes = (self.take_piece)(&piece, meter)?.max(self.header.text.len());
            self.piece_bytes = PIECE_BYTES.max(context_bytes / 4);
            meter.release(Members::COPIES * members.text.len());
        }
        Ok(())
    }

    fn read_object(&mut self, tokens: &mut Tokenizer<impl Read>, meter: &mut Meter<'_>) -> Result<()> {
        let first_line = tokens.line;
        let (mut has_context, mut has_graph, mut can_be_cut, mut has_given_out) = (false, false, true, false);
        tokens.take();
        while let Event::Key(key) = tokens.next(meter)? {
            if has_given_out {
                let message = "in so large a document, @graph must be the last key".into();
                return Err(Error::Syntax { message, line: tokens.line, column: 1 });
            }
            let first = tokens.next(meter)?;
            if key == Key::Graph && first == Event::OpenArray && !std::mem::replace(&mut has_graph, true) {
                let kept_bytes = if has_context && can_be_cut { GRAPH_BYTES_KEPT } else { usize::MAX };
                has_given_out = self.read_array(tokens, kept_bytes, true, meter)?;
                continue;
            }
            tokens.finish_value(first, meter)?;
            let lines = [first_line, tokens.line];
            self.header.push(tokens.take(), lines, meter)?;
            has_context |= key == Key::Context;
            can_be_cut &= matches!(key, Key::Context | Key::Id);
        }
        if self.pending.is_empty() {
            let piece = Piece {
                text: [b"{", &*self.header.text, b"}"].concat(),
                lines: Lines([first_line, tokens.line]),
            };
            return (self.take_piece)(&piece, meter).map(drop);
        }
        if !can_be_cut {
            self.piece_bytes = usize::MAX;
        }
        self.give_out(true, meter)
    }
}

/// Calls `take_piece` with each piece. It answers with the size of the piece's contexts.
pub(super) fn cut(
    reader: impl Read,
    meter: &mut Meter<'_>,
    take_piece: impl FnMut(&Piece, &mut Meter<'_>) -> Result<usize>,
) -> Result<()> {
    let parser = LowLevelJsonParser::new().with_max_stack_size(DEPTH_MAX);
    let mut tokens = Tokenizer {
        reader,
        parser,
        buffer: Vec::new(),
        taken: 0,
        parsed: 0,
        counted_bytes: 0,
        is_at_end: false,
        line: 1,
    };
    let mut cutter = Cutter {
        header: Members::default(),
        pending: Vec::new(),
        pending_bytes: 0,
        piece_bytes: PIECE_BYTES,
        take_piece,
    };
    tokens.refill(meter)?;
    match tokens.next(meter)? {
        Event::OpenObject => cutter.read_object(&mut tokens, meter)?,
        Event::OpenArray => {
            cutter.read_array(&mut tokens, 0, false, meter)?;
            cutter.give_out(false, meter)?;
        }
        _ => {
            return Err(Error::Syntax {
                message: "JSON-LD is an object or an array".into(),
                line: tokens.line,
                column: 1,
            });
        }
    }
    // This fails if anything follows.
    tokens.next(meter).map(drop)
}
