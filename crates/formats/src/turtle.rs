//! Turtle and TriG, parsed by `oxttl`.
//!
//! The parser does not say what it holds: the expanded prefixes, a subject and a predicate for each open
//! bracket, and the token that it is in the middle of. So a [`Scanner`] goes over each piece of text first, and
//! works out an upper bound. The piece is parsed only once that much has been reserved.
//!
//! The parser also resolves some relative IRIs with dot segments wrongly. So each IRI that may be relative is
//! made a piece of its own, and those few are replaced by what they stand for. And it takes `true.:b` for one
//! name with an invalid prefix, so a space is put before that colon.

use std::io::Read;

use hexad_model::{Error, Result, TermParts, resolve_iri};
use oxiri::{Iri, IriParseError};
use oxrdf::{GraphName, Quad};
use oxttl::trig::LowLevelTriGParser;
use oxttl::turtle::LowLevelTurtleParser;
use oxttl::{TriGParser, TurtleParser, TurtleSyntaxError};

use crate::document::{BYTE_ORDER_MARK, parts_of, syntax_error};
use crate::meter::Meter;
use crate::plain;

const READ_BYTES: usize = 32 << 10;
/// A piece ends early once its IRIs may have expanded to this much.
const PIECE_WORK_BYTES: usize = 256 << 10;
/// What the parser keeps for an open bracket or a prefix besides their text, in vectors that may be half empty.
const ENTRY_BYTES: usize = 640;
/// The parser keeps the current line for its error messages, up to this length.
const LINE_BYTES_KEPT: usize = 8 << 20;

pub(crate) enum Parser {
    Turtle(LowLevelTurtleParser),
    TriG(LowLevelTriGParser),
}

/// The library's two parsers have the same methods, and no trait.
macro_rules! either {
    ($parser:expr, $name:ident => $call:expr) => {
        match $parser {
            Parser::Turtle($name) => $call,
            Parser::TriG($name) => $call,
        }
    };
}

impl Parser {
    pub fn turtle(base: Option<Iri<String>>) -> Result<Self> {
        let parser =
            base.into_iter().try_fold(TurtleParser::new(), |it, base| it.with_base_iri(base.as_str()));
        Ok(Self::Turtle(parser.map_err(bad_base)?.low_level()))
    }

    pub fn trig(base: Option<Iri<String>>) -> Result<Self> {
        let parser = base.into_iter().try_fold(TriGParser::new(), |it, base| it.with_base_iri(base.as_str()));
        Ok(Self::TriG(parser.map_err(bad_base)?.low_level()))
    }

    fn next_quad(&mut self) -> Option<Result<Quad, TurtleSyntaxError>> {
        match self {
            Self::Turtle(parser) => Some(parser.parse_next()?.map(|it| it.in_graph(GraphName::DefaultGraph))),
            Self::TriG(parser) => parser.parse_next(),
        }
    }

    fn base(&self) -> Option<&str> {
        either!(self, parser => parser.base_iri())
    }

    fn base_bytes(&self) -> usize {
        self.base().map_or(0, str::len)
    }

    /// Takes the rest of an IRI, from after its `<`. All that came before must have been parsed.
    fn finish_iri(&mut self, rest: &[u8]) {
        let corrected = self.base().and_then(|base| corrected_iri(base, rest));
        either!(self, parser => parser.extend_from_slice(corrected.as_ref().map_or(rest, String::as_bytes)));
    }

    fn prefix_bytes(&self) -> usize {
        either!(self, parser => parser.prefixes().map(|(name, iri)| name.len() + iri.len() + ENTRY_BYTES).sum())
    }
}

/// The rest of an IRI in its absolute form, if the parser would resolve it otherwise. Errors are left to the parser.
fn corrected_iri(base: &str, rest: &[u8]) -> Option<String> {
    let written = str::from_utf8(rest).ok()?.strip_suffix('>')?;
    let has_dot_segment = |text: &str| text.split(['/', ':', '?', '#']).any(|it| matches!(it, "." | ".."));
    if !has_dot_segment(base) && !has_dot_segment(written) && !written.contains('\\') {
        return None;
    }
    let (base, reference) = (Iri::parse_unchecked(base.to_owned()), unescaped(written)?);
    let iri = resolve_iri(&base, &reference).ok()?;
    base.resolve(&reference).ok().is_none_or(|other| other != iri).then(|| format!("{iri}>"))
}

/// Replaces `\u` and `\U` escapes, which are all that an IRI may have.
fn unescaped(written: &str) -> Option<String> {
    let mut parts = written.split('\\');
    let mut text = parts.next()?.to_owned();
    for part in parts {
        let (digits, rest) = match part.split_at_checked(1)? {
            ("u", rest) => rest.split_at_checked(4)?,
            ("U", rest) => rest.split_at_checked(8)?,
            _ => return None,
        };
        let code = u32::from_str_radix(digits, 16).ok().filter(|_| !digits.starts_with('+'))?;
        text.push(char::from_u32(code)?);
        text.push_str(rest);
    }
    Some(text)
}

fn bad_base(error: IriParseError) -> Error {
    Error::Invalid(format!("the base is not an IRI: {error}"))
}

pub(crate) fn read(mut text: impl Read, mut parser: Parser, mut meter: Meter<'_>) -> Result<()> {
    meter.hold(2 * READ_BYTES)?;
    let mut buffer = vec![0; READ_BYTES];
    let mut scanner = Scanner { base_bytes: parser.base_bytes(), ..Scanner::default() };
    let mut prefix_bytes_measured = 0;
    let mut is_at_start = true;
    let mut relative_iri = Vec::new();
    while let count @ 1.. = meter.read(&mut text, &mut buffer)? {
        let mut rest = &buffer[..count];
        if std::mem::take(&mut is_at_start) {
            rest = rest.strip_prefix(BYTE_ORDER_MARK).unwrap_or(rest);
        }
        while !rest.is_empty() {
            let piece;
            let is_of_relative_iri = scanner.is_in_relative_iri;
            (piece, rest) = rest.split_at(scanner.scan(rest));
            meter.work(std::mem::take(&mut scanner.work_bytes))?;
            meter.hold_briefly(scanner.held_bytes())?;
            if is_of_relative_iri {
                relative_iri.extend_from_slice(piece);
                if scanner.is_in_relative_iri {
                    continue;
                }
                parser.finish_iri(&relative_iri);
                relative_iri.clear();
            } else {
                either!(&mut parser, parser => parser.extend_from_slice(piece));
            }
            if std::mem::take(&mut scanner.needs_space) {
                either!(&mut parser, parser => parser.extend_from_slice(b" "));
            }
            // The parser starts an unfinished token over at each try, which would take quadratic time.
            if scanner.token_bytes > piece.len() {
                continue;
            }
            drain(&mut parser, &mut meter)?;
            // The scanner's bounds only grow, so they are replaced by the truth. Prefixes are added up only
            // when their bound has doubled, which keeps the time linear.
            scanner.base_bytes = parser.base_bytes();
            if scanner.prefix_bytes > 2 * prefix_bytes_measured + READ_BYTES {
                prefix_bytes_measured = parser.prefix_bytes();
                scanner.prefix_bytes = prefix_bytes_measured;
            }
        }
    }
    parser.finish_iri(&relative_iri);
    // At the very end of its input the parser misreads some names, so the text always ends in a line break.
    either!(&mut parser, parser => parser.extend_from_slice(b"\n"));
    either!(&mut parser, parser => parser.end());
    drain(&mut parser, &mut meter)
}

fn drain(parser: &mut Parser, meter: &mut Meter<'_>) -> Result<()> {
    while let Some(quad) = parser.next_quad() {
        let quad = quad.map_err(|error| syntax_error(&error, 0))?;
        let (triple, graph) = parts_of(&quad);
        // The parser checks IRIs as they are written, but not all that it makes from a prefix or a base.
        for term in triple.into_iter().chain(graph) {
            if let TermParts::Iri(iri) | TermParts::Typed { datatype: iri, .. } = term
                && !plain::is_plain_iri(iri)
            {
                term.check()?;
            }
        }
        meter.emit(triple, graph)?;
    }
    Ok(())
}

#[derive(Default, Clone, Copy, PartialEq, Eq)]
enum State {
    #[default]
    BetweenTokens,
    /// In a prefixed name, a keyword, a number or a label.
    Word,
    /// In a word that so far is the first `length` bytes of `true.` or `false.`.
    Boolean {
        value: bool,
        length: u8,
    },
    Comment,
    Iri,
    /// After one or two opening quotes, when it is not yet known which kind of string this is.
    Opening {
        quote: u8,
        count: u8,
    },
    ShortString {
        quote: u8,
    },
    LongString {
        quote: u8,
        closing_count: u8,
    },
}

/// What is left of `true.` or `false.` after `length` bytes.
fn rest_of_boolean(value: bool, length: u8) -> &'static [u8] {
    &if value { "true." } else { "false." }.as_bytes()[usize::from(length)..]
}

/// Follows just enough of the syntax to tell IRIs and brackets from the insides of strings and comments.
#[derive(Default)]
struct Scanner {
    state: State,
    is_escaped: bool,
    /// Whether the last piece ended with a boolean and a dot, and the next begins with a colon.
    needs_space: bool,
    /// Whether the current token is an IRI that was not seen to begin with a scheme.
    is_in_relative_iri: bool,
    relative_iri_bytes_max: usize,
    /// The last four bytes of the last word, in lower case. Zero once another token has followed.
    word_end: [u8; 4],
    word_bytes: usize,
    token_bytes: usize,
    token_bytes_max: usize,
    line_bytes: usize,
    line_bytes_max: usize,
    base_bytes: usize,
    prefix_bytes: usize,
    longest_prefix_bytes: usize,
    /// The longest IRI or label inside the innermost open bracket, and the same for each bracket around it.
    level_iri_bytes: usize,
    outer_iri_bytes: Vec<usize>,
    /// What the brackets around the innermost one hold, and the most that all have held.
    nest_bytes: usize,
    nest_bytes_max: usize,
    work_bytes: usize,
}

impl Scanner {
    fn held_bytes(&self) -> usize {
        // A token is in the parser's buffer, and is unescaped into a string. Both grow by doubling.
        let token_bytes = self.token_bytes_max.max(self.token_bytes);
        let line_bytes = self.line_bytes_max.max(self.line_bytes).min(LINE_BYTES_KEPT);
        // A relative IRI is gathered, and there are several copies of it while it is resolved.
        2 * line_bytes
            + 4 * token_bytes
            + 6 * self.relative_iri_bytes_max
            + self.base_bytes
            + self.prefix_bytes
            + self.nest_bytes_max
    }

    /// Scans a piece from the start of `text`, and returns its length.
    fn scan(&mut self, text: &[u8]) -> usize {
        let mut scanned = 0;
        while self.work_bytes <= PIECE_WORK_BYTES {
            scanned += self.skip_inside_token(&text[scanned..]);
            let Some(&byte) = text.get(scanned) else { break };
            if let State::Boolean { value, length } = self.state {
                match rest_of_boolean(value, length).first() {
                    Some(&next) if next == byte => self.state = State::Boolean { value, length: length + 1 },
                    None if byte == b':' => {
                        self.end_token();
                        self.needs_space = true;
                        break;
                    }
                    _ => self.state = State::Word,
                }
            }
            let was_in_iri = self.state == State::Iri;
            self.step(byte);
            scanned += 1;
            self.line_bytes += 1;
            if byte == b'\n' {
                self.line_bytes_max = self.line_bytes_max.max(std::mem::take(&mut self.line_bytes));
            }
            if was_in_iri != (self.state == State::Iri) {
                let is_relative = !was_in_iri && !starts_with_scheme(&text[scanned..]);
                if std::mem::replace(&mut self.is_in_relative_iri, is_relative) != is_relative {
                    break;
                }
            }
        }
        if self.is_in_relative_iri {
            self.note_relative_iri();
        }
        scanned
    }

    fn note_relative_iri(&mut self) {
        self.relative_iri_bytes_max = self.relative_iri_bytes_max.max(self.base_bytes + self.token_bytes);
    }

    /// Passes over bytes that only make the current token longer, as most do, and returns their number.
    #[inline]
    fn skip_inside_token(&mut self, text: &[u8]) -> usize {
        let end = match self.state {
            _ if self.is_escaped => return 0,
            State::Word => text.iter().position(|&byte| ENDS_RUN_OF_WORD[usize::from(byte)]),
            State::Iri => memchr::memchr2(b'>', b'\\', text),
            State::ShortString { quote } | State::LongString { quote, closing_count: 0 } => {
                memchr::memchr2(quote, b'\\', text)
            }
            _ => return 0,
        };
        let count = end.unwrap_or(text.len());
        if self.state == State::Word {
            text[count.saturating_sub(4)..count].iter().for_each(|&byte| self.extend_word(byte));
        }
        self.token_bytes += count;
        self.line_bytes += count;
        count
    }

    #[inline]
    fn step(&mut self, byte: u8) {
        self.token_bytes += 1;
        if std::mem::take(&mut self.is_escaped) {
            return;
        }
        match (self.state, byte) {
            (State::Comment, b'\n' | b'\r') => self.end_token(),
            (State::Comment, _) => {}
            (State::Opening { quote, count: 1 }, _) if byte == quote => {
                self.state = State::Opening { quote, count: 2 };
            }
            (State::Opening { quote, count: 1 }, _) => {
                (self.state, self.is_escaped) = (State::ShortString { quote }, byte == b'\\');
            }
            (State::Opening { quote, .. }, _) if byte == quote => {
                self.state = State::LongString { quote, closing_count: 0 };
            }
            // Two quotes were an empty string.
            (State::Opening { .. }, _) => {
                self.end_token();
                self.start_token(byte);
            }
            (State::LongString { quote, closing_count: 2 }, _) if byte == quote => self.end_token(),
            (State::LongString { quote, closing_count }, _) => {
                let closing_count = if byte == quote { closing_count + 1 } else { 0 };
                (self.state, self.is_escaped) = (State::LongString { quote, closing_count }, byte == b'\\');
            }
            (State::ShortString { .. } | State::Iri | State::Word, b'\\') => self.is_escaped = true,
            (State::ShortString { quote }, _) if byte == quote => self.end_token(),
            (State::Iri, b'>') => self.end_iri(),
            (State::ShortString { .. } | State::Iri, _) => {}
            (State::Boolean { .. }, _) => self.extend_word(byte),
            (State::Word, _) if !is_delimiter(byte) => self.extend_word(byte),
            (State::Word, _) => {
                self.word_bytes = self.token_bytes;
                self.note_iri(self.longest_prefix_bytes + self.word_bytes);
                self.end_token();
                self.start_token(byte);
            }
            (State::BetweenTokens, _) => self.start_token(byte),
        }
    }

    fn start_token(&mut self, byte: u8) {
        self.token_bytes = 0;
        match byte {
            b'#' => self.state = State::Comment,
            b'<' => self.state = State::Iri,
            b'"' | b'\'' => (self.state, self.word_end) = (State::Opening { quote: byte, count: 1 }, [0; 4]),
            b'[' | b'(' => {
                self.nest_bytes += 2 * self.level_iri_bytes + ENTRY_BYTES;
                self.nest_bytes_max = self.nest_bytes_max.max(self.nest_bytes);
                self.outer_iri_bytes.push(std::mem::take(&mut self.level_iri_bytes));
            }
            b']' | b')' => {
                if let Some(iri_bytes) = self.outer_iri_bytes.pop() {
                    self.nest_bytes -= 2 * iri_bytes + ENTRY_BYTES;
                    self.level_iri_bytes = iri_bytes;
                }
            }
            _ if is_delimiter(byte) => {}
            _ => {
                self.state = match byte {
                    b't' | b'f' => State::Boolean { value: byte == b't', length: 1 },
                    _ => State::Word,
                };
                self.extend_word(byte);
            }
        }
    }

    fn extend_word(&mut self, byte: u8) {
        let [_, second, third, fourth] = self.word_end;
        self.word_end = [second, third, fourth, byte.to_ascii_lowercase()];
    }

    /// Every declaration of a base follows `base`, and every one of a prefix follows a colon. So do a few other
    /// IRIs, which only makes the bounds larger until they are next measured.
    fn end_iri(&mut self) {
        if self.is_in_relative_iri {
            self.note_relative_iri();
        }
        let iri_bytes = self.base_bytes + self.token_bytes;
        match &std::mem::take(&mut self.word_end) {
            b"base" => self.base_bytes = iri_bytes,
            [.., b':'] => {
                self.prefix_bytes += self.word_bytes + iri_bytes + ENTRY_BYTES;
                self.longest_prefix_bytes = self.longest_prefix_bytes.max(iri_bytes);
            }
            _ => {}
        }
        self.note_iri(iri_bytes);
        self.end_token();
    }

    fn note_iri(&mut self, bytes: usize) {
        self.work_bytes += bytes;
        self.level_iri_bytes = self.level_iri_bytes.max(bytes);
        // The graph, the subject, the predicate and the object, and their copies in a quad.
        self.nest_bytes_max = self.nest_bytes_max.max(self.nest_bytes + 8 * bytes);
    }

    fn end_token(&mut self) {
        self.token_bytes_max = self.token_bytes_max.max(std::mem::take(&mut self.token_bytes));
        self.state = State::BetweenTokens;
    }
}

fn starts_with_scheme(text: &[u8]) -> bool {
    text.iter().find(|byte| !byte.is_ascii_alphanumeric()) == Some(&b':')
}

/// The bytes at which [`Scanner::step`] has to look when they come in a word.
const ENDS_RUN_OF_WORD: [bool; 256] = {
    let (mut table, mut byte) = ([false; 256], 0_u8);
    while byte < 128 {
        table[byte as usize] = is_delimiter(byte) || byte == b'\\';
        byte += 1;
    }
    table
};

#[inline]
const fn is_delimiter(byte: u8) -> bool {
    matches!(
        byte,
        0..=b' ' | b'#' | b'<' | b'"' | b'\'' | b'[' | b']' | b'(' | b')' | b'{' | b'}' | b',' | b';'
    )
}
