//! From a document's bytes to the characters that XML is defined on: decoded to UTF-8, with every line break
//! turned into a line feed, and without the control characters that XML forbids.

use std::io::{self, BufRead, Read};

use encoding_rs::{Decoder, DecoderResult, Encoding, UTF_8, UTF_16BE, UTF_16LE, WINDOWS_1252};
use hexad_model::{Error, Result};

use crate::document::BYTE_ORDER_MARK;
use crate::meter::Meter;

const READ_BYTES: usize = 16 << 10;
/// The tokenizer gathers each token in a buffer that grows by doubling, and the token is then copied.
const COPIES_OF_TOKEN: usize = 3;

enum Decoding {
    /// Nothing has been read yet.
    Unknown,
    /// `encoding_rs` follows the browsers, which read ISO-8859-1 as Windows-1252. XML does not.
    Latin1,
    Other(Decoder),
}

pub(super) struct Input<'a, R> {
    pub meter: Meter<'a>,
    /// The tokenizer passes on only I/O errors, so the real one waits here.
    pub failure: Option<Error>,
    /// The length of the token so far. Whoever takes a token sets it to zero.
    pub token_bytes: usize,
    pub takes_any_character: bool,
    /// Whether U+FFFD has taken the place of something that is no character.
    pub has_replaced: bool,
    /// What its media type says, as for [`in_declared_charset`].
    pub charset: Option<String>,
    bytes: R,
    decoding: Decoding,
    raw: Vec<u8>,
    text: Vec<u8>,
    consumed: usize,
    is_at_end: bool,
    is_version_1_1: bool,
    follows_carriage_return: bool,
    line: u64,
    column: u64,
}

impl<'a, R: Read> Input<'a, R> {
    pub fn new(bytes: R, mut meter: Meter<'a>) -> Result<Self> {
        meter.hold(8 * READ_BYTES)?;
        Ok(Self {
            meter,
            failure: None,
            token_bytes: 0,
            takes_any_character: false,
            has_replaced: false,
            charset: None,
            bytes,
            decoding: Decoding::Unknown,
            raw: vec![0; READ_BYTES],
            text: Vec::new(),
            consumed: 0,
            is_at_end: false,
            is_version_1_1: false,
            follows_carriage_return: false,
            line: 1,
            column: 1,
        })
    }

    /// A syntax error at the place that has been reached.
    pub fn error(&self, message: impl ToString) -> Error {
        Error::Syntax { message: message.to_string(), line: self.line, column: self.column }
    }

    fn refill(&mut self) -> Result<()> {
        self.meter.hold_briefly(COPIES_OF_TOKEN * (self.token_bytes + READ_BYTES))?;
        let count = self.meter.read(&mut self.bytes, &mut self.raw)?;
        let raw = &self.raw[..count];
        self.is_at_end = count < READ_BYTES;
        let is_at_start = matches!(self.decoding, Decoding::Unknown);
        if is_at_start {
            self.decoding = detect(raw, self.charset.as_deref()).map_err(|problem| self.error(problem))?;
        }
        let mut problem = None;
        let mut decoded = match &mut self.decoding {
            Decoding::Other(decoder) if self.takes_any_character => {
                let mut decoded =
                    String::with_capacity(decoder.max_utf8_buffer_length(count).expect("a small buffer"));
                let (_, read, has_replaced) = decoder.decode_to_string(raw, &mut decoded, self.is_at_end);
                self.has_replaced |= has_replaced;
                assert_eq!(read, count, "there is room for all of it");
                decoded
            }
            Decoding::Other(decoder) => {
                let capacity = decoder.max_utf8_buffer_length_without_replacement(count);
                let mut decoded = String::with_capacity(capacity.expect("a small buffer"));
                let (outcome, _) =
                    decoder.decode_to_string_without_replacement(raw, &mut decoded, self.is_at_end);
                if outcome != DecoderResult::InputEmpty {
                    problem = Some(format!("the text is not valid {}", decoder.encoding().name()));
                }
                decoded
            }
            _ => encoding_rs::mem::decode_latin1(raw).into_owned(),
        };
        self.is_version_1_1 |= is_at_start && declared(decoded.as_bytes(), "version") == Some("1.1");
        if self.is_version_1_1 {
            // XML 1.1 has two more line breaks. Only the first of them pairs with a carriage return before it.
            decoded = decoded.replace('\u{85}', "\n").replace('\u{2028}', "\r\n");
        }
        self.text.clear();
        self.consumed = 0;
        for &byte in decoded.as_bytes() {
            match (byte, std::mem::replace(&mut self.follows_carriage_return, byte == b'\r')) {
                (b' '.., _) | (b'\t', _) | (b'\n', false) => self.text.push(byte),
                (b'\r', _) => self.text.push(b'\n'),
                (b'\n', true) => {}
                _ if self.takes_any_character => self.text.push(byte),
                _ => {
                    problem = Some(format!("XML does not allow the character U+{byte:04X}"));
                    break;
                }
            }
        }
        let Some(problem) = problem else { return Ok(()) };
        // The text ends where the problem is, so this moves the line and the column there.
        self.consume(self.text.len());
        Err(self.error(problem))
    }
}

/// Finds the encoding [from the first bytes](https://www.w3.org/TR/xml/#sec-guessing).
fn detect(start: &[u8], charset: Option<&str>) -> Result<Decoding, String> {
    let encoding = match (Encoding::for_bom(start), start) {
        (Some((encoding, _)), _) => encoding,
        (None, [b'<', 0, ..]) => UTF_16LE,
        (None, [0, b'<', ..]) => UTF_16BE,
        (None, _) => match charset.or_else(|| declared(start, "encoding")) {
            None => UTF_8,
            Some(label) => match encoding_named(label) {
                Some(encoding) if is_latin1(encoding, label) => return Ok(Decoding::Latin1),
                // The declaration could be read as ASCII, so the text is not UTF-16, whatever it says.
                Some(encoding) if encoding == UTF_16LE || encoding == UTF_16BE => UTF_8,
                Some(encoding) => encoding,
                None => return Err(format!("the encoding {label} is unknown; use UTF-8")),
            },
        },
    };
    Ok(Decoding::Other(encoding.new_decoder_with_bom_removal()))
}

/// ASCII is read as UTF-8, which includes it. Browsers read it as Windows-1252, and that would garble a document
/// that was called ASCII because its first lines are.
pub fn encoding_named(label: &str) -> Option<&'static Encoding> {
    let is_ascii =
        ["us-ascii", "ascii", "ansi_x3.4-1968"].iter().any(|name| name.eq_ignore_ascii_case(label));
    if is_ascii { Some(UTF_8) } else { Encoding::for_label_no_replacement(label.as_bytes()) }
}

/// Whether `label` means ISO 8859-1 itself, which [`encoding_named`] gives as Windows-1252.
pub fn is_latin1(encoding: &Encoding, label: &str) -> bool {
    encoding == WINDOWS_1252 && !label.ends_with("1252")
}

/// An XML document whose media type came with a `charset`, which
/// [overrules its own declaration](https://www.rfc-editor.org/rfc/rfc7303#section-3.2). The result begins with
/// a byte order mark, which does the same for the reader. It is at most three times as long.
pub fn in_declared_charset(document: &[u8], charset: &str) -> Result<Vec<u8>> {
    let text = match encoding_named(charset) {
        _ if Encoding::for_bom(document).is_some() => return Ok(document.to_vec()),
        None => return Err(Error::Invalid(format!("the charset {charset} is unknown; use UTF-8"))),
        // The reader finds the byte order by itself.
        Some(_) if charset.eq_ignore_ascii_case("utf-16") => return Ok(document.to_vec()),
        Some(encoding) if is_latin1(encoding, charset) => encoding_rs::mem::decode_latin1(document),
        Some(encoding) => (encoding.decode_without_bom_handling_and_without_replacement(document))
            .ok_or_else(|| Error::Invalid(format!("the text is not valid {charset}")))?,
    };
    Ok([BYTE_ORDER_MARK, text.as_bytes()].concat())
}

/// The value that the XML declaration gives to `name`.
fn declared<'a>(start: &'a [u8], name: &str) -> Option<&'a str> {
    let declaration =
        start.trim_ascii_start().strip_prefix(b"<?xml").filter(|rest| !rest.starts_with(b"-"))?;
    let declaration = str::from_utf8(&declaration[..memchr::memchr(b'>', declaration)?]).ok()?;
    declaration.split_once(name)?.1.split(['"', '\'']).nth(1)
}

impl<R: Read> BufRead for Input<'_, R> {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        while self.consumed == self.text.len() && !self.is_at_end {
            if let Err(error) = self.refill() {
                self.failure = Some(error);
                return Err(io::ErrorKind::InvalidData.into());
            }
        }
        Ok(&self.text[self.consumed..])
    }

    fn consume(&mut self, count: usize) {
        let text = &self.text[self.consumed..][..count];
        let line_start = memchr::memrchr(b'\n', text).map_or(0, |position| position + 1);
        if line_start > 0 {
            self.line += memchr::memchr_iter(b'\n', text).count() as u64;
            self.column = 1;
        }
        let starts_character = |byte: &&u8| **byte & 0xC0 != 0x80;
        self.column += text[line_start..].iter().filter(starts_character).count() as u64;
        self.consumed += count;
        self.token_bytes += count;
    }
}

impl<R: Read> Read for Input<'_, R> {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        let count = self.fill_buf()?.read(out)?;
        self.consume(count);
        Ok(count)
    }
}
