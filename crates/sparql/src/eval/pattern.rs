//! [XPath regular expressions](https://www.w3.org/TR/xpath-functions/#regex-syntax), run by an automaton.
//!
//! An automaton never backtracks, so `(a+)+$` costs no more than `a`. What can explode is its size, as in
//! `(a{1000}){1000}`, and that is refused. So are back-references, which no automaton can match. At worst a search
//! keeps every position of the pattern alive at every byte of the text, and it is charged for that beforehand.

use hexad_model::{Error, Result};
use regex_automata::meta::Regex;
use regex_automata::util::captures::Captures;
use regex_syntax::ParserBuilder;
use regex_syntax::ast::ErrorKind;
use regex_syntax::hir::{Hir, HirKind};

use super::work::Work;
use crate::value::check_string_size;

const PATTERN_BYTES_MAX: usize = 32 << 10;
/// A class, such as `\w`, can stand for kilobytes of character ranges.
const CLASSES_MAX: usize = 512;
const NESTING_MAX: u32 = 48;
const AUTOMATON_BYTES_MAX: usize = 2 << 20;
const SEARCH_CACHE_BYTES_MAX: usize = 256 << 10;
const CACHED_PATTERNS_MAX: usize = 8;
const STEPS_PER_BYTE_COMPILED: usize = 16;

/// The patterns last used. Most are constants, but one may come from the row.
#[derive(Default)]
pub(super) struct Cache {
    entries: Vec<Entry>,
}

struct Entry {
    pattern: String,
    flags: String,
    /// `None` if the pattern or its flags are invalid, which is a SPARQL error.
    compiled: Option<Compiled>,
}

struct Compiled {
    regex: Regex,
    /// Its characters and classes, with repetitions written out.
    positions: usize,
    /// Whether the search for each match may run on to the end of the text.
    is_unbounded: bool,
}

impl Cache {
    pub fn is_match(
        &mut self,
        work: &mut Work,
        text: &str,
        pattern: &str,
        flags: &str,
    ) -> Result<Option<bool>> {
        Ok(self.get(work, text, pattern, flags)?.map(|compiled| compiled.regex.is_match(text)))
    }

    pub fn replace(
        &mut self,
        work: &mut Work,
        text: &str,
        pattern: &str,
        with: &str,
        flags: &str,
    ) -> Result<Option<String>> {
        let compiled = self.get(work, text, pattern, flags)?.filter(|compiled| !compiled.regex.is_match(""));
        let Some(Compiled { regex, is_unbounded, .. }) = compiled else { return Ok(None) };
        let pieces = if flags.contains('q') { Some(vec![Piece::Text(with)]) } else { pieces(with, regex) };
        let Some(pieces) = pieces else { return Ok(None) };
        let (mut replaced, mut end) = (String::new(), 0);
        for captures in regex.captures_iter(text) {
            let Some(found) = captures.get_match() else { break };
            work.spend(pieces.len() + if *is_unbounded { text.len() - end } else { 0 })?;
            replaced.push_str(&text[end..found.start()]);
            end = found.end();
            for piece in &pieces {
                replaced.push_str(piece.text(text, &captures));
                check_string_size(replaced.len())?;
            }
        }
        Ok(Some(replaced + &text[end..]))
    }

    pub fn held_bytes(&self) -> usize {
        let compiled = self.entries.iter().filter_map(|entry| entry.compiled.as_ref());
        compiled.map(Compiled::size_bytes).sum()
    }

    /// Charges for one search of `text`.
    fn get(&mut self, work: &mut Work, text: &str, pattern: &str, flags: &str) -> Result<Option<&Compiled>> {
        let found = self.entries.iter().position(|entry| entry.pattern == pattern && entry.flags == flags);
        if found.is_none() {
            // Replacing the newest keeps the others useful when a row needs more than fit.
            self.entries.truncate(CACHED_PATTERNS_MAX - 1);
            let compiled = compile(pattern, flags)?;
            work.spend(
                compiled.as_ref().map_or(0, |new| new.regex.memory_usage() * STEPS_PER_BYTE_COMPILED),
            )?;
            work.demand_toll();
            self.entries.push(Entry { pattern: pattern.to_owned(), flags: flags.to_owned(), compiled });
        }
        let compiled = self.entries[found.unwrap_or(self.entries.len() - 1)].compiled.as_ref();
        work.spend(compiled.map_or(0, |compiled| compiled.positions.saturating_mul(text.len())))?;
        Ok(compiled)
    }
}

impl Compiled {
    /// A search that reports groups keeps the span of each at each position.
    fn size_bytes(&self) -> usize {
        self.regex.memory_usage() + SEARCH_CACHE_BYTES_MAX + self.group_bytes()
    }

    fn group_bytes(&self) -> usize {
        self.regex.memory_usage() * self.regex.captures_len()
    }
}

fn compile(pattern: &str, flags: &str) -> Result<Option<Compiled>> {
    let too_large =
        || Error::OverBudget("a regular expression is too large once its repetitions are written out".into());
    let is_class = |pair: &&[u8]| pair[0] == b'[' || pair[0] == b'\\' && pair[1].is_ascii_alphabetic();
    let classes = pattern.as_bytes().windows(2).filter(is_class).count();
    if pattern.len() + flags.len() > PATTERN_BYTES_MAX || classes > CLASSES_MAX {
        return Err(too_large());
    }
    if !flags.chars().all(|flag| "smixq".contains(flag)) {
        return Ok(None);
    }
    let translated = if flags.contains('q') {
        regex_syntax::escape(pattern)
    } else {
        translate(pattern, flags.contains('x'))?
    };
    let mut parser = ParserBuilder::new();
    parser.dot_matches_new_line(flags.contains('s')).multi_line(flags.contains('m'));
    let tree =
        match parser.case_insensitive(flags.contains('i')).nest_limit(NESTING_MAX).build().parse(&translated)
        {
            Ok(tree) => tree,
            Err(regex_syntax::Error::Parse(error))
                if matches!(error.kind(), ErrorKind::NestLimitExceeded(_)) =>
            {
                return Err(too_large());
            }
            Err(_) => return Ok(None),
        };
    let limits = Regex::config()
        .nfa_size_limit(Some(AUTOMATON_BYTES_MAX))
        .hybrid_cache_capacity(SEARCH_CACHE_BYTES_MAX);
    let regex = Regex::builder().configure(limits).build_from_hir(&tree).map_err(|_| too_large())?;
    let compiled = Compiled {
        regex,
        positions: positions(&tree),
        is_unbounded: tree.properties().maximum_len().is_none(),
    };
    if compiled.group_bytes() > 4 * AUTOMATON_BYTES_MAX { Err(too_large()) } else { Ok(Some(compiled)) }
}

fn positions(tree: &Hir) -> usize {
    let own = match tree.kind() {
        HirKind::Literal(literal) => literal.0.len(),
        HirKind::Repetition(repetition) => {
            return positions(&repetition.sub)
                .saturating_mul(repetition.max.unwrap_or(repetition.min).max(1) as usize);
        }
        _ => 1,
    };
    tree.kind().subs().iter().map(positions).fold(own, usize::saturating_add)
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
    fn text(&self, searched: &'a str, captures: &Captures) -> &'a str {
        match self {
            Self::Text(text) => text,
            Self::Group(group) => captures.get_group(*group).map_or("", |span| &searched[span]),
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
