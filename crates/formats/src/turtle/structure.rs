//! Signs that bad Turtle holds a directive, a graph's brace or the end of an earlier string, which a lenient reader must not skip.

use super::lexer::Token;

const KEYWORDS: [&str; 2] = ["prefix", "base"];
const QUOTES: [u8; 2] = [b'"', b'\''];

/// Watches the tokens of one statement. What it sees matters only if the statement turns out to be bad.
pub(super) struct StructureWatch {
    has_graphs: bool,
    /// Whether the last token could have been meant as a directive's keyword.
    follows_keyword: bool,
    has_seen_structure: bool,
    /// For each of [`QUOTES`] whose last string was not closed, whether anything has been accepted since.
    open_strings: [Option<bool>; 2],
}

impl StructureWatch {
    pub fn new(has_graphs: bool) -> Self {
        Self { has_graphs, follows_keyword: false, has_seen_structure: false, open_strings: [None; 2] }
    }

    /// Notes that a statement or a directive has been taken for valid.
    pub fn note_accepted(&mut self) {
        self.open_strings.iter_mut().flatten().for_each(|has_accepted| *has_accepted = true);
    }

    /// A string that is not closed on its line may have line breaks in it. If the next such quote looks like its end,
    /// then what was accepted in between was only its text.
    fn pass_quote(&mut self, token: Token, written: &[u8]) {
        let Some(kind) = QUOTES.iter().position(|quote| written.first() == Some(quote)) else { return };
        let is_end = written.get(1).is_none_or(|next| b" \t@^.;,])".contains(next));
        let open = &mut self.open_strings[kind];
        self.has_seen_structure |= is_end && *open == Some(true);
        let is_start = matches!(token, Token::Unclosed(_)) && !(is_end && open.is_some());
        *open = is_start.then_some(false);
    }

    /// Whether a token that was passed since the last call may have been part of a directive, or hidden a brace.
    pub fn take(&mut self) -> bool {
        self.follows_keyword = false;
        std::mem::take(&mut self.has_seen_structure)
    }

    /// Notes a token that the parser has passed. `is_first` if it begins its line or its statement.
    pub fn pass(&mut self, token: Token, written: &[u8], is_first: bool) {
        self.pass_quote(token, written);
        let is_namespace = matches!(token, Token::PrefixedName { colon } if colon + 1 == written.len());
        let name = written.strip_prefix(b"@").unwrap_or(written);
        let is_keyword = |keyword: &&str| keyword.as_bytes().eq_ignore_ascii_case(name);
        self.has_seen_structure |= match token {
            Token::Word | Token::AtWord => KEYWORDS.iter().any(is_keyword),
            Token::String | Token::Malformed(_) | Token::Unclosed(_) => self.hides_structure(&written[1..]),
            Token::Iri => self.follows_keyword || self.hides_structure(&written[1..]),
            _ => self.follows_keyword && is_namespace,
        };
        self.follows_keyword = match token {
            // Any word may be a misspelt keyword.
            Token::Word | Token::AtWord => is_first && written != b"a",
            // A prefix before an IRI is probably being declared, whatever has become of the keyword.
            _ => is_namespace,
        };
    }

    /// Whether the inside of a string or an IRI, whose end may be missing, looks as if it had swallowed a directive, or
    /// braces that do not pair up.
    pub fn hides_structure(&self, inside: &[u8]) -> bool {
        let ends_with_keyword = |text: &[u8]| {
            let text = text.trim_ascii_end();
            KEYWORDS.iter().any(|it| starts_with_keyword(&text[text.len().saturating_sub(it.len())..], it))
        };
        let mut start = 0;
        let has_directive = memchr::memchr_iter(b'<', inside).any(|bracket| {
            let before = inside[std::mem::replace(&mut start, bracket)..bracket].trim_ascii_end();
            // A prefix's name may stand between the keyword and the IRI.
            let Some(before) = before.strip_suffix(b":") else { return ends_with_keyword(before) };
            let space = before.iter().rposition(u8::is_ascii_whitespace).unwrap_or(0);
            ends_with_keyword(before) || ends_with_keyword(&before[..space])
        });
        let open_braces = || {
            memchr::memchr2_iter(b'{', b'}', inside).try_fold(0_usize, |open, at| {
                if inside[at] == b'{' { Some(open + 1) } else { open.checked_sub(1) }
            })
        };
        has_directive || self.has_graphs && open_braces() != Some(0)
    }
}

fn starts_with_keyword(text: &[u8], keyword: &str) -> bool {
    text.get(..keyword.len()).is_some_and(|start| start.eq_ignore_ascii_case(keyword.as_bytes()))
}
