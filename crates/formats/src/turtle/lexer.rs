//! The [terminals of Turtle](https://www.w3.org/TR/turtle/#terminals), read from a stream through one buffer.

use std::io::Read;

use hexad_model::{Error, Result, is_xml_name_part, is_xml_name_start, rdf_1_2};

use crate::document::BYTE_ORDER_MARK;
use crate::dump_marks::{DumpMarks, extend_line_end};
use crate::meter::Meter;

const READ_BYTES: usize = 32 << 10;
/// While it grows, the old buffer and the new one both exist. A token's text is also copied out of it, and the parser
/// keeps the text of one literal while it reads the next token.
const COPIES_OF_BUFFER: usize = 4;

/// The text of those that have one is in [`Lexer::text`], without delimiters and escapes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Token {
    Iri,
    /// `colon` is the position of the colon that ends the prefix.
    PrefixedName {
        colon: usize,
    },
    BlankLabel,
    String,
    /// What follows an `@`: a language tag or a directive.
    AtWord,
    /// A keyword, such as `a` or `PREFIX`.
    Word,
    Integer,
    Decimal,
    Double,
    /// One of `[](){},;.`, or `^` for `^^`.
    Punctuation(u8),
    /// No token begins like this, for this reason.
    Malformed(&'static str),
    /// Punctuation that only RDF 1.2 has.
    Rdf12(&'static str),
    End,
}

/// Lines and columns count from 1, and columns count characters.
#[derive(Debug, Clone, Copy)]
pub(super) struct Position {
    pub line: u64,
    pub column: u64,
}

impl Position {
    pub fn error(self, message: impl ToString) -> Error {
        Error::Syntax { message: message.to_string(), line: self.line, column: self.column }
    }

    fn pass(&mut self, bytes: &[u8]) {
        let mut last_line = bytes;
        if let Some(line_feed) = memchr::memrchr(b'\n', bytes) {
            self.line += memchr::memchr_iter(b'\n', bytes).count() as u64;
            (self.column, last_line) = (1, &bytes[line_feed + 1..]);
        }
        let is_continuation = |byte: &&u8| **byte & 0xC0 == 0x80;
        self.column += (last_line.len() - last_line.iter().filter(is_continuation).count()) as u64;
    }
}

pub(super) struct Lexer<'a, R> {
    reader: R,
    pub meter: Meter<'a>,
    buffer: Vec<u8>,
    /// The length of the buffer that the meter has counted.
    counted_bytes: usize,
    /// The first byte that is not yet part of a token, and its place in the document.
    offset: usize,
    next_position: Position,
    is_at_end: bool,
    /// The current token.
    pub token: Token,
    pub text: String,
    pub position: Position,
    /// Those among the comments so far.
    pub dump_marks: DumpMarks,
}

impl<'a, R: Read> Lexer<'a, R> {
    /// Starts at the first token.
    pub fn new(reader: R, meter: Meter<'a>) -> Result<Self> {
        let position = Position { line: 1, column: 1 };
        let mut lexer = Self {
            reader,
            meter,
            buffer: Vec::new(),
            counted_bytes: 0,
            offset: 0,
            next_position: position,
            is_at_end: false,
            token: Token::End,
            text: String::new(),
            position,
            dump_marks: DumpMarks::default(),
        };
        lexer.advance()?;
        Ok(lexer)
    }

    /// Moves to the next token. Bad syntax is a token too, so that the parser can report an earlier error first.
    pub fn advance(&mut self) -> Result<()> {
        self.skip_space()?;
        self.position = self.next_position;
        loop {
            self.text.clear();
            let rest = &self.buffer[self.offset..];
            let (token, length) = match scan(rest, &mut self.text) {
                Some(scanned) => scanned,
                None if !self.is_at_end => {
                    self.refill()?;
                    continue;
                }
                None if rest.is_empty() => (Token::End, 0),
                None => (Token::Malformed("the document ends inside a token"), rest.len()),
            };
            let bytes = &rest[..length];
            if !matches!(token, Token::String | Token::Malformed(_)) && bytes.is_ascii() {
                self.next_position.column += length as u64;
            } else {
                self.next_position.pass(bytes);
            }
            (self.token, self.offset) = (token, self.offset + length);
            return Ok(());
        }
    }

    fn skip_space(&mut self) -> Result<()> {
        loop {
            match self.buffer.get(self.offset) {
                None if self.is_at_end => return Ok(()),
                None => {
                    self.refill()?;
                    continue;
                }
                Some(b'\n') => self.next_position = Position { line: self.next_position.line + 1, column: 0 },
                Some(b'#') => {
                    self.skip_comment()?;
                    continue;
                }
                // Files that are joined end to end leave a mark between two statements.
                Some(0xEF) if self.buffer.len() < self.offset + BYTE_ORDER_MARK.len() && !self.is_at_end => {
                    self.refill()?;
                    continue;
                }
                Some(0xEF) if self.buffer[self.offset..].starts_with(BYTE_ORDER_MARK) => {
                    self.offset += BYTE_ORDER_MARK.len();
                    continue;
                }
                Some(b' ' | b'\t' | b'\r') => {}
                Some(_) => return Ok(()),
            }
            self.offset += 1;
            self.next_position.column += 1;
        }
    }

    /// Stops at the line break, of which there is one after the text's last byte.
    fn skip_comment(&mut self) -> Result<()> {
        let mut end = Vec::new();
        loop {
            let rest = &self.buffer[self.offset..];
            let line_break = memchr::memchr2(b'\n', b'\r', rest);
            let piece = &rest[..line_break.unwrap_or(rest.len())];
            extend_line_end(&mut end, piece);
            self.offset += piece.len();
            self.next_position.column += piece.len() as u64;
            if line_break.is_some() {
                self.dump_marks.note(&end);
                return Ok(());
            }
            self.refill()?;
        }
    }

    /// An unfinished token is scanned again from its start. So the buffer grows by half, which keeps that linear.
    #[cold]
    fn refill(&mut self) -> Result<()> {
        self.buffer.drain(..std::mem::take(&mut self.offset));
        let kept = self.buffer.len();
        let wanted = kept + READ_BYTES.max(kept / 2);
        self.meter.hold(COPIES_OF_BUFFER * wanted.saturating_sub(self.counted_bytes))?;
        self.counted_bytes = self.counted_bytes.max(wanted);
        self.buffer.reserve_exact(wanted - kept);
        self.buffer.resize(wanted, 0);
        let filled = kept + self.meter.read(&mut self.reader, &mut self.buffer[kept..])?;
        self.buffer.truncate(filled);
        if filled < wanted {
            // With this, every whole token is followed by a byte that is not part of it.
            self.buffer.push(b'\n');
            self.is_at_end = true;
        }
        Ok(())
    }
}

/// The token at the start of `bytes` and its length, or `None` if they end before that can be told.
#[inline]
fn scan(bytes: &[u8], text: &mut String) -> Option<(Token, usize)> {
    Some(match *bytes.first()? {
        b'<' | b'{' | b'~' if let Some(symbol) = rdf_1_2::symbol_at(bytes) => {
            (Token::Rdf12(symbol), symbol.len())
        }
        b'<' => {
            let end = memchr::memchr3(b'>', b'\n', b'\r', bytes)?;
            match bytes[end] {
                b'>' => (unescape(&bytes[1..end], Token::Iri, text), end + 1),
                _ => (Token::Malformed("an IRI is not closed on its line"), end),
            }
        }
        quote @ (b'"' | b'\'') => scan_string(bytes, quote, text)?,
        b'.' if !bytes.get(1)?.is_ascii_digit() => (Token::Punctuation(b'.'), 1),
        b'0'..=b'9' | b'+' | b'-' | b'.' => {
            let (token, length) = scan_number(bytes)?;
            (unescape(&bytes[..length], token, text), length)
        }
        byte @ (b'[' | b']' | b'(' | b')' | b'{' | b'}' | b',' | b';') => (Token::Punctuation(byte), 1),
        b'^' if *bytes.get(1)? == b'^' => (Token::Punctuation(b'^'), 2),
        b'@' => {
            // `en_US` is one invalid language tag, but in a list a blank node's label may follow a tag at once.
            let end = end_of(bytes, 1, |byte| byte.is_ascii_alphanumeric() || matches!(byte, b'-' | b'_'))?;
            let end = end - usize::from(bytes[end - 1..=end] == *b"_:");
            (unescape(&bytes[1..end], Token::AtWord, text), end)
        }
        b'_' if *bytes.get(1)? == b':' => {
            let end = without_final_dots(bytes, end_of(bytes, 2, is_name_byte)?);
            let token = unescape(&bytes[2..end], Token::BlankLabel, text);
            let is_valid = is_name(text, |first| is_xml_name_start(first) || first.is_ascii_digit());
            (if is_valid { token } else { Token::Malformed("a blank node's label is not valid") }, end)
        }
        b':' | b'a'..=b'z' | b'A'..=b'Z' | 0x80.. => scan_name(bytes, text)?,
        _ => (Token::Malformed("no token begins with this character"), 1),
    })
}

#[inline]
fn end_of(bytes: &[u8], start: usize, belongs: impl Fn(u8) -> bool) -> Option<usize> {
    Some(start + bytes[start..].iter().position(|&byte| !belongs(byte))?)
}

/// Bytes beyond ASCII are judged later, as characters.
#[inline]
fn is_name_byte(byte: u8) -> bool {
    const IS_NAME_BYTE: [bool; 256] = {
        let (mut table, mut index) = ([true; 256], 0_u8);
        while index < 0x80 {
            table[index as usize] = index.is_ascii_alphanumeric() || matches!(index, b'_' | b'-' | b'.');
            index += 1;
        }
        table
    };
    IS_NAME_BYTE[usize::from(byte)]
}

fn is_name(text: &str, may_start: impl Fn(char) -> bool) -> bool {
    text.starts_with(may_start)
        && (text.is_ascii() || text.chars().all(|it| it.is_ascii() || is_xml_name_part(it)))
}

/// A name may have dots inside it, but a dot at its end ends the statement.
fn without_final_dots(bytes: &[u8], end: usize) -> usize {
    bytes[..end].iter().rposition(|&byte| byte != b'.').map_or(0, |last| last + 1)
}

/// A prefixed name or a keyword.
fn scan_name(bytes: &[u8], text: &mut String) -> Option<(Token, usize)> {
    let colon = without_final_dots(bytes, end_of(bytes, 0, is_name_byte)?);
    if bytes[colon] != b':' {
        return Some((unescape(&bytes[..colon], Token::Word, text), colon));
    }
    let mut end = colon + 1;
    if !matches!(bytes.get(end)?, b'-' | b'.') {
        loop {
            let stop = end_of(bytes, end, |byte| is_name_byte(byte) || byte == b':')?;
            end = match bytes[stop] {
                b'%' if bytes.get(stop + 1)?.is_ascii_hexdigit()
                    && bytes.get(stop + 2)?.is_ascii_hexdigit() =>
                {
                    stop + 3
                }
                b'\\' if b"_~.-!$&'()*+,;=/?#@%".contains(bytes.get(stop + 1)?) => stop + 2,
                b'%' | b'\\' => return Some((Token::Malformed("a name has a bad escape"), stop + 1)),
                _ => {
                    end = end.max(without_final_dots(bytes, stop));
                    break;
                }
            };
        }
    }
    let Ok(name) = str::from_utf8(&bytes[..end]) else { return Some((NOT_UTF_8, end)) };
    if !name.is_ascii() {
        let is_valid =
            |part: &str| part.is_empty() || is_name(part, |it| it.is_ascii() || is_xml_name_start(it));
        if !is_valid(&name[..colon]) || !is_valid(&name[colon + 1..]) {
            return Some((Token::Malformed("a name has a character that names cannot have"), end));
        }
    }
    text.reserve_exact(name.len());
    match memchr::memchr(b'\\', name.as_bytes()) {
        Some(_) => text.extend(name.split('\\')),
        None => text.push_str(name),
    }
    Some((Token::PrefixedName { colon }, end))
}

fn scan_number(bytes: &[u8]) -> Option<(Token, usize)> {
    let digits_from = |start| end_of(bytes, start, |byte| byte.is_ascii_digit());
    let after_sign = |at: usize| Some(at + usize::from(matches!(bytes.get(at)?, b'+' | b'-')));
    // The end of an exponent that begins here, if one does.
    let exponent_at = |at: usize| -> Option<Option<usize>> {
        if !matches!(bytes.get(at)?, b'e' | b'E') {
            return Some(None);
        }
        let start = after_sign(at + 1)?;
        Some(Some(digits_from(start)?).filter(|&end| end > start))
    };
    let start = after_sign(0)?;
    let point = digits_from(start)?;
    let end = if bytes[point] == b'.' { digits_from(point + 1)? } else { point };
    let (has_whole, has_fraction) = (point > start, end > point + 1);
    Some(match exponent_at(end)? {
        _ if !has_whole && !has_fraction => (Token::Malformed("a number has no digits"), 1),
        Some(end) => (Token::Double, end),
        None if has_fraction => (Token::Decimal, end),
        None => (Token::Integer, point),
    })
}

fn scan_string(bytes: &[u8], quote: u8, text: &mut String) -> Option<(Token, usize)> {
    let starts_three_quotes =
        |at: usize| Some(bytes[at] == quote && *bytes.get(at + 1)? == quote && *bytes.get(at + 2)? == quote);
    let is_long = starts_three_quotes(0)?;
    let quotes = if is_long { 3 } else { 1 };
    let mut end = quotes;
    loop {
        end += memchr::memchr3(quote, b'\\', b'\n', bytes.get(end..)?)?;
        match bytes[end] {
            b'\\' => end += 2,
            b'\n' if !is_long => return Some((UNCLOSED_STRING, end)),
            _ if is_long && !starts_three_quotes(end)? => end += 1,
            _ => break,
        }
    }
    let content = &bytes[quotes..end];
    if !is_long && memchr::memchr(b'\r', content).is_some() {
        return Some((UNCLOSED_STRING, end));
    }
    Some((unescape(content, Token::String, text), end + quotes))
}

const UNCLOSED_STRING: Token = Token::Malformed("a string is not closed on its line");
const NOT_UTF_8: Token = Token::Malformed("the text is not UTF-8");

/// Puts the text of `token` into `text`. Only a string may have other escapes than `\u` and `\U`.
#[inline]
fn unescape(bytes: &[u8], token: Token, text: &mut String) -> Token {
    let Ok(mut rest) = str::from_utf8(bytes) else { return NOT_UTF_8 };
    text.reserve_exact(rest.len());
    while let Some(backslash) = memchr::memchr(b'\\', rest.as_bytes()) {
        text.push_str(&rest[..backslash]);
        let (character, after) = match escaped(&rest[backslash + 1..], token == Token::String) {
            Some(unescaped) => unescaped,
            // It is still clear where the IRI ends, and the backslash makes it an invalid one.
            None if token == Token::Iri => ('\\', &rest[backslash + 1..]),
            None => return Token::Malformed("an escape is not valid"),
        };
        text.push(character);
        rest = after;
    }
    text.push_str(rest);
    token
}

/// What the start of `text` stands for after a backslash, and the rest.
fn escaped(text: &str, is_in_string: bool) -> Option<(char, &str)> {
    let (letter, rest) = text.split_at_checked(1)?;
    let (digits, rest) = match letter {
        "u" => rest.split_at_checked(4)?,
        "U" => rest.split_at_checked(8)?,
        _ => {
            let index = r#"tbnrf"'\"#.find(letter).filter(|_| is_in_string)?;
            return Some((b"\t\x08\n\r\x0c\"'\\"[index].into(), rest));
        }
    };
    let code = u32::from_str_radix(digits, 16).ok().filter(|_| !digits.starts_with('+'))?;
    Some((char::from_u32(code)?, rest))
}
