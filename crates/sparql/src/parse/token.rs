//! The [terminals](https://www.w3.org/TR/sparql11-query/#sparqlGrammar) of SPARQL. The longest match wins.
//!
//! In strings and IRIs, `\u` escapes are read as in Turtle and the W3C's tests. Those elsewhere are replaced beforehand.

use std::ops::Range;

use hexad_model::{Error, Result, rdf_1_2};

/// The keywords that SPARQL 1.2 adds for RDF 1.2.
const RDF_1_2_KEYWORDS: &[&str] = &[
    "VERSION",
    "TRIPLE",
    "SUBJECT",
    "PREDICATE",
    "OBJECT",
    "isTRIPLE",
    "LANGDIR",
    "hasLANG",
    "hasLANGDIR",
    "STRLANGDIR",
];

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Kind {
    Iri,
    PrefixedName,
    Blank,
    Variable,
    String,
    Language,
    Integer,
    Decimal,
    Double,
    /// A keyword, or something that is spelled like one.
    Word,
    Symbol,
    End,
}

#[derive(Debug, Clone, Copy)]
pub(super) struct Token<'a> {
    pub kind: Kind,
    /// As written, with any quotes or brackets.
    pub text: &'a str,
    /// In bytes from the start of the request.
    pub at: usize,
}

impl Token<'_> {
    /// Whether it is this symbol, or this keyword in any case.
    pub fn is(&self, text: &str) -> bool {
        self.text.eq_ignore_ascii_case(text)
    }

    pub fn is_any(&self, texts: &[&str]) -> bool {
        texts.iter().any(|text| self.is(text))
    }

    pub fn is_iri(&self) -> bool {
        matches!(self.kind, Kind::Iri | Kind::PrefixedName)
    }

    /// For error messages.
    pub fn describe(&self) -> String {
        match self.kind {
            Kind::End => "end of the request".to_owned(),
            _ => format!("`{}`", &self.text[..self.text.floor_char_boundary(60)]),
        }
    }
}

/// A cursor over a request's text, with one token of lookahead.
pub(super) struct Tokens<'a> {
    text: &'a str,
    at: usize,
    peeked: Option<Token<'a>>,
    /// No prefixed name starts before this position. Remembering it keeps `true-1true-1…`, where each word looks
    /// ahead to the end for a colon, from taking quadratic time.
    plain_until: usize,
}

impl<'a> Tokens<'a> {
    pub fn new(text: &'a str) -> Self {
        Self { text, at: if text.starts_with('\u{FEFF}') { 3 } else { 0 }, peeked: None, plain_until: 0 }
    }

    pub fn peek(&mut self) -> Result<Token<'a>> {
        if let Some(token) = self.peeked {
            return Ok(token);
        }
        let token = self.next()?;
        self.peeked = Some(token);
        Ok(token)
    }

    pub fn next(&mut self) -> Result<Token<'a>> {
        if let Some(token) = self.peeked.take() {
            return Ok(token);
        }
        let space = &self.text[self.at..][..space_bytes(&self.text[self.at..])];
        if let Some(start) = space.find('#')
            && let Some(refusal) = super::options::refusal_of_comments(space)
        {
            return Err(self.error(self.at + start, refusal));
        }
        self.at += space.len();
        let (at, rest) = (self.at, &self.text[self.at..]);
        let (kind, bytes) = match rest.starts_with(|first| is_letter(first) || first == ':') {
            true => self.name(rest),
            false => scan(rest).map_err(|message| self.error(at, message))?,
        };
        self.at += bytes;
        Ok(Token { kind, text: &rest[..bytes], at })
    }

    /// The kind and length of the word or prefixed name at the cursor, with which `text` begins.
    fn name(&mut self, text: &str) -> (Kind, usize) {
        if self.at >= self.plain_until {
            let prefix = name_bytes(text, false);
            if let Some(local) = text[prefix..].strip_prefix(':') {
                let has_local =
                    local.starts_with(|first| starts_label(first) || matches!(first, ':' | '%' | '\\'));
                return (
                    Kind::PrefixedName,
                    prefix + 1 + if has_local { name_bytes(local, true) } else { 0 },
                );
            }
            self.plain_until = self.at + prefix;
        }
        let word = &text[..text.find(|part| !is_name_part(part) || part == '-').unwrap_or(text.len())];
        // `LIMIT10` is two tokens.
        let is_limit = |keyword: &&str| {
            word.get(..keyword.len()).is_some_and(|start| start.eq_ignore_ascii_case(keyword))
        };
        (Kind::Word, ["LIMIT", "OFFSET"].into_iter().find(is_limit).unwrap_or(word).len())
    }

    /// Passes the next token if it is this symbol or keyword.
    pub fn take(&mut self, text: &str) -> Result<bool> {
        let matches = self.peek()?.is(text);
        self.peeked = self.peeked.filter(|_| !matches);
        Ok(matches)
    }

    /// Passes the next token, which must be this symbol or keyword.
    pub fn require(&mut self, text: &str) -> Result<()> {
        match self.next()? {
            token if token.is(text) => Ok(()),
            token => Err(self.unexpected(token, &format!("`{text}`"))),
        }
    }

    /// The next token, which must be of this kind.
    pub fn expect(&mut self, kind: Kind, expected: &str) -> Result<Token<'a>> {
        match self.next()? {
            token if token.kind == kind => Ok(token),
            token => Err(self.unexpected(token, expected)),
        }
    }

    /// Passes a `+` or `-`, even if it begins a number: `?a -1` is a subtraction.
    pub fn take_sign(&mut self) -> Result<Option<char>> {
        let token = self.peek()?;
        let sign = token.text.chars().next().filter(|first| matches!(first, '+' | '-'));
        if sign.is_some() {
            (self.at, self.peeked) = (token.at + 1, None);
        }
        Ok(sign)
    }

    /// The text from `start` up to the first token that has not been passed.
    pub fn text_since(&self, start: usize) -> &'a str {
        &self.text[start..self.peeked.map_or(self.at, |token| token.at)]
    }

    /// A second cursor over the same text, at a token that was read before.
    pub fn rewound_to(&self, token: Token<'a>) -> Self {
        Self { text: self.text, at: token.at, peeked: None, plain_until: 0 }
    }

    pub fn unexpected(&self, token: Token<'_>, expected: &str) -> Error {
        self.error(token.at, format!("unexpected {}: expected {expected}", token.describe()))
    }

    pub fn error(&self, at: usize, message: impl Into<String>) -> Error {
        let before = &self.text[..at];
        let column = before.chars().rev().take_while(|&character| character != '\n').count() as u64 + 1;
        let message = self.rdf_1_2_at(at).map_or_else(|| message.into(), rdf_1_2::refusal);
        Error::Syntax { message, line: before.matches('\n').count() as u64 + 1, column }
    }

    /// The syntax of RDF 1.2 that the parser has stumbled over, if that is what it is.
    fn rdf_1_2_at(&self, at: usize) -> Option<&'static str> {
        let (bytes, rest) = (self.text.as_bytes(), &self.text[at..]);
        let (word, after) = rest.split_at(count(rest.as_bytes(), |byte| byte.is_ascii_alphabetic()));
        // Without an argument, `subject` is more likely a variable that lacks its `?`.
        let openers: &[char] = if word.eq_ignore_ascii_case("VERSION") { &['"', '\''] } else { &['('] };
        let has_argument = after.trim_start().starts_with(openers);
        let keyword =
            RDF_1_2_KEYWORDS.iter().find(|keyword| has_argument && keyword.eq_ignore_ascii_case(word));
        // The first half of a symbol may have been taken for `{` or `<`.
        let symbol =
            [at, at.saturating_sub(1)].into_iter().find_map(|start| rdf_1_2::symbol_at(&bytes[start..]));
        symbol.or(keyword.copied())
    }
}

/// The character for which the `\u` or `\U` escape at the start of `text` stands, and the escape's length.
pub(super) fn code_point(text: &str) -> Option<(char, usize)> {
    let end = match text.as_bytes() {
        [b'\\', b'u', ..] => 6,
        [b'\\', b'U', ..] => 10,
        _ => return None,
    };
    let hex = text.get(2..end).filter(|hex| !hex.starts_with('+'))?;
    Some((char::from_u32(u32::from_str_radix(hex, 16).ok()?)?, end))
}

/// The [escapes](https://www.w3.org/TR/sparql11-query/#codepointEscape) outside strings, IRIs and comments.
pub(super) fn bare_escapes(text: &str) -> impl Iterator<Item = (Range<usize>, char)> {
    let mut at = 0;
    std::iter::from_fn(move || {
        loop {
            at += match *text.as_bytes().get(at)? {
                b'\\' if let Some((character, bytes)) = code_point(&text[at..]) => {
                    at += bytes;
                    return Some((at - bytes..at, character));
                }
                b'\\' => 2,
                b'#' => space_bytes(&text[at..]),
                b'<' | b'"' | b'\'' => scan(&text[at..]).ok()?.1,
                _ => 1,
            };
        }
    })
}

pub(super) fn without_bare_escapes(text: &str) -> String {
    let (mut plain, mut copied_to) = (String::with_capacity(text.len()), 0);
    for (escape, character) in bare_escapes(text) {
        plain.push_str(&text[copied_to..escape.start]);
        plain.push(character);
        copied_to = escape.end;
    }
    plain + &text[copied_to..]
}

fn space_bytes(text: &str) -> usize {
    let mut is_comment = false;
    count(text.as_bytes(), |byte| {
        is_comment = byte == b'#' || is_comment && !matches!(byte, b'\n' | b'\r');
        is_comment || matches!(byte, b' ' | b'\t' | b'\n' | b'\r')
    })
}

fn count(bytes: &[u8], mut test: impl FnMut(u8) -> bool) -> usize {
    bytes.iter().position(|&byte| !test(byte)).unwrap_or(bytes.len())
}

/// The kind and length of the token with which `text` begins, unless that is a word or a prefixed name.
fn scan(text: &str) -> Result<(Kind, usize), &'static str> {
    let bytes = text.as_bytes();
    Ok(match bytes {
        [] => (Kind::End, 0),
        [b'<', rest @ ..] => {
            let inside = count(rest, |byte| {
                byte > b' ' && !matches!(byte, b'<' | b'>' | b'"' | b'{' | b'}' | b'|' | b'^' | b'`')
            });
            match rest.get(inside) {
                Some(b'>') => (Kind::Iri, inside + 2),
                _ => (Kind::Symbol, 1 + usize::from(rest.starts_with(b"="))),
            }
        }
        [b'"' | b'\'', ..] => (Kind::String, string_bytes(bytes).ok_or("this string is not closed")?),
        [b'?' | b'$', ..] if text[1..].starts_with(starts_label) => {
            let name = text[1..].find(|character| !is_name_part(character) || character == '-');
            (Kind::Variable, name.map_or(text.len(), |name| name + 1))
        }
        [b'_', b':', ..] if text[2..].starts_with(starts_label) => {
            (Kind::Blank, 2 + name_bytes(&text[2..], false))
        }
        [b'@', rest @ ..] => {
            (Kind::Language, 1 + count(rest, |byte| byte.is_ascii_alphanumeric() || byte == b'-'))
        }
        [b'>' | b'!', b'=', ..] | [b'|', b'|', ..] | [b'&', b'&', ..] | [b'^', b'^', ..] => (Kind::Symbol, 2),
        [b'0'..=b'9' | b'+' | b'-' | b'.', ..] => number(bytes).unwrap_or((Kind::Symbol, 1)),
        [symbol, ..] if b"{}()[];,*/|^?!=>".contains(symbol) => (Kind::Symbol, 1),
        // These come with text that was copied from a web page or a word processor.
        [0xC2, 0xA0, ..] => return Err("unexpected character: a no-break space; write an ordinary one"),
        [0xE2, 0x80, 0x98..=0x9F, ..] => {
            return Err("unexpected character: a curly quotation mark; write \" or '");
        }
        _ => return Err("unexpected character"),
    })
}

fn string_bytes(bytes: &[u8]) -> Option<usize> {
    let quote = bytes[0];
    let quotes = if bytes.starts_with(&[quote; 3]) { 3 } else { 1 };
    let mut at = quotes;
    loop {
        match *bytes.get(at)? {
            b'\\' => at += 2,
            b'\n' | b'\r' if quotes == 1 => return None,
            byte if byte == quote && bytes[at..].starts_with(&bytes[..quotes]) => return Some(at + quotes),
            _ => at += 1,
        }
    }
}

fn number(bytes: &[u8]) -> Option<(Kind, usize)> {
    let digits = |at: usize| count(&bytes[at..], |byte| byte.is_ascii_digit());
    let is = |at: usize, any: &[u8]| usize::from(bytes.get(at).is_some_and(|byte| any.contains(byte)));
    let sign = is(0, b"+-");
    let whole = digits(sign);
    let point = is(sign + whole, b".");
    let fraction = digits(sign + whole + point);
    let end = sign + whole + point + fraction;
    let marker = is(end, b"eE") * (1 + is(end + 1, b"+-"));
    match (whole, fraction, digits(end + marker)) {
        (0, 0, _) => None,
        (.., exponent @ 1..) => Some((Kind::Double, end + marker + exponent)),
        (_, 0, _) => Some((Kind::Integer, sign + whole)),
        _ => Some((Kind::Decimal, end)),
    }
}

/// A name may hold dots, but not end with one. A local name may also hold colons and escapes.
fn name_bytes(text: &str, is_local: bool) -> usize {
    let (mut at, mut end) = (0, 0);
    while let Some(character) = text[at..].chars().next() {
        at += match text.as_bytes()[at..] {
            _ if is_name_part(character) || character == '.' => character.len_utf8(),
            [b':', ..] if is_local => 1,
            [b'%', high, low, ..] if is_local && high.is_ascii_hexdigit() && low.is_ascii_hexdigit() => 3,
            [b'\\', escaped, ..] if is_local && b"_~.-!$&'()*+,;=/?#@%".contains(&escaped) => 2,
            _ => break,
        };
        if character != '.' {
            end = at;
        }
    }
    end
}

/// `PN_CHARS_BASE`.
fn is_letter(character: char) -> bool {
    matches!(character,
        'A'..='Z' | 'a'..='z' | '\u{C0}'..='\u{D6}' | '\u{D8}'..='\u{F6}' | '\u{F8}'..='\u{2FF}'
        | '\u{370}'..='\u{37D}' | '\u{37F}'..='\u{1FFF}' | '\u{200C}'..='\u{200D}' | '\u{2070}'..='\u{218F}'
        | '\u{2C00}'..='\u{2FEF}' | '\u{3001}'..='\u{D7FF}' | '\u{F900}'..='\u{FDCF}' | '\u{FDF0}'..='\u{FFFD}'
        | '\u{10000}'..='\u{EFFFF}')
}

fn starts_label(character: char) -> bool {
    character.is_ascii_digit() || character == '_' || is_letter(character)
}

/// `PN_CHARS`.
fn is_name_part(character: char) -> bool {
    starts_label(character)
        || matches!(character, '-' | '\u{B7}' | '\u{300}'..='\u{36F}' | '\u{203F}'..='\u{2040}')
}
