//! [XPath regular expressions](https://www.w3.org/TR/xpath-functions/#regex-syntax), run by an automaton.
//!
//! An automaton never backtracks, so `(a+)+$` costs no more than `a`. What can explode is its size, as in
//! `(a{1000}){1000}`, and that is refused. So are back-references, which no automaton can match.

use hexad_model::{Error, Result};
use regex::{Captures, Regex, RegexBuilder};

use crate::value::check_string_size;

const PATTERN_BYTES_MAX: usize = 64 << 10;
const AUTOMATON_BYTES_MAX: usize = 2 << 20;
const SEARCH_CACHE_BYTES_MAX: usize = 256 << 10;
const CACHED_PATTERNS_MAX: usize = 8;

/// The patterns last used. Most are constants, but one may come from the row.
#[derive(Default)]
pub(super) struct Cache {
    entries: Vec<Entry>,
}

struct Entry {
    pattern: String,
    flags: String,
    /// `None` if the pattern or its flags are invalid, which is a SPARQL error.
    regex: Option<Regex>,
}

impl Cache {
    pub fn is_match(&mut self, text: &str, pattern: &str, flags: &str) -> Result<Option<bool>> {
        Ok(self.get(pattern, flags)?.map(|regex| regex.is_match(text)))
    }

    pub fn replace(&mut self, text: &str, pattern: &str, with: &str, flags: &str) -> Result<Option<String>> {
        let Some(regex) = self.get(pattern, flags)?.filter(|regex| !regex.is_match("")) else {
            return Ok(None);
        };
        let pieces = if flags.contains('q') { Some(vec![Piece::Text(with)]) } else { pieces(with, regex) };
        let Some(pieces) = pieces else { return Ok(None) };
        let (mut replaced, mut end) = (String::new(), 0);
        for captures in regex.captures_iter(text) {
            replaced.push_str(&text[end..captures.get_match().start()]);
            end = captures.get_match().end();
            for piece in &pieces {
                replaced.push_str(piece.text(&captures));
                check_string_size(replaced.len())?;
            }
        }
        Ok(Some(replaced + &text[end..]))
    }

    fn get(&mut self, pattern: &str, flags: &str) -> Result<Option<&Regex>> {
        let found = self.entries.iter().position(|entry| entry.pattern == pattern && entry.flags == flags);
        if found.is_none() {
            // Replacing the newest keeps the others useful when a row needs more than fit.
            self.entries.truncate(CACHED_PATTERNS_MAX - 1);
            let regex = compile(pattern, flags)?;
            self.entries.push(Entry { pattern: pattern.to_owned(), flags: flags.to_owned(), regex });
        }
        Ok(self.entries[found.unwrap_or(self.entries.len() - 1)].regex.as_ref())
    }
}

fn compile(pattern: &str, flags: &str) -> Result<Option<Regex>> {
    let too_large =
        || Error::OverBudget("a regular expression is too large once its repetitions are written out".into());
    if pattern.len() + flags.len() > PATTERN_BYTES_MAX {
        return Err(too_large());
    }
    if !flags.chars().all(|flag| "smixq".contains(flag)) {
        return Ok(None);
    }
    let translated =
        if flags.contains('q') { regex::escape(pattern) } else { translate(pattern, flags.contains('x'))? };
    let built = RegexBuilder::new(&translated)
        .dot_matches_new_line(flags.contains('s'))
        .multi_line(flags.contains('m'))
        .case_insensitive(flags.contains('i'))
        .size_limit(AUTOMATON_BYTES_MAX)
        .dfa_size_limit(SEARCH_CACHE_BYTES_MAX)
        .build();
    match built {
        Err(regex::Error::CompiledTooBig(_)) => Err(too_large()),
        built => Ok(built.ok()),
    }
}

/// Rewrites what the two syntaxes spell differently.
fn translate(pattern: &str, drop_spaces: bool) -> Result<String> {
    let (mut translated, mut class_depth) = (String::new(), 0);
    let mut rest = pattern.chars().peekable();
    while let Some(character) = rest.next() {
        match character {
            '\\' => match rest.next() {
                Some('1'..='9') => {
                    return Err(Error::Invalid(
                        "back-references in regular expressions are not supported".into(),
                    ));
                }
                Some('i') => translated.push_str(r"[\p{L}_:]"),
                Some('I') => translated.push_str(r"[^\p{L}_:]"),
                Some('c') => translated.push_str(r"[\w.:\-]"),
                Some('C') => translated.push_str(r"[^\w.:\-]"),
                escaped => translated.extend(['\\'].into_iter().chain(escaped)),
            },
            ' ' | '\t' | '\r' | '\n' if drop_spaces && class_depth == 0 => {}
            '-' if class_depth > 0 && rest.peek() == Some(&'[') => translated.push_str("--"),
            '&' | '~' if class_depth > 0 => translated.extend(['\\', character]),
            _ => {
                class_depth += i32::from(character == '[') - i32::from(character == ']' && class_depth > 0);
                translated.push(character);
            }
        }
    }
    Ok(translated)
}

enum Piece<'a> {
    Text(&'a str),
    Group(usize),
}

impl<'a> Piece<'a> {
    fn text(&self, captures: &Captures<'a>) -> &'a str {
        match self {
            Self::Text(text) => text,
            Self::Group(group) => captures.get(*group).map_or("", |found| found.as_str()),
        }
    }
}

/// Splits a replacement. `$` takes as many digits as still name a group; `\` escapes only `$` and itself.
fn pieces<'a>(mut rest: &'a str, regex: &Regex) -> Option<Vec<Piece<'a>>> {
    let mut pieces = Vec::new();
    while let Some(at) = rest.find(['$', '\\']) {
        pieces.push(Piece::Text(&rest[..at]));
        let after = &rest[at + 1..];
        let mut bytes = 1;
        if rest[at..].starts_with('\\') {
            pieces.push(Piece::Text(after.get(..1).filter(|escaped| ["$", "\\"].contains(escaped))?));
        } else {
            let group = |digits: usize| after.get(..digits)?.parse::<usize>().ok();
            while bytes < 4 && group(bytes + 1).is_some_and(|group| group < regex.captures_len()) {
                bytes += 1;
            }
            pieces.push(Piece::Group(group(1).and(group(bytes))?));
        }
        rest = &after[bytes..];
    }
    pieces.push(Piece::Text(rest));
    Some(pieces)
}
