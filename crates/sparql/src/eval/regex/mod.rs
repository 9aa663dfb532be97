//! `REGEX` and `REPLACE`, with [XPath's regular expressions](https://www.w3.org/TR/xpath-functions-31/#regex-syntax).
//!
//! A pattern is parsed once (`syntax`) and can be run in two ways. A finite automaton (`automaton`) is fast, but
//! cannot be interrupted, so it is used when even its worst case is short. A backtracking matcher (`backtrack`)
//! takes all the rest: back-references, large repetitions, and long patterns on long texts. It counts its steps,
//! and fails the query when the row's limit is reached.

mod automaton;
mod backtrack;
mod class;
mod required;
mod syntax;

use std::ops::Range;

use hexad_model::{Error, Result};
use regex_automata::Input;
use regex_automata::meta::Regex;

use self::backtrack::Program;
pub(crate) use self::class::case_variants;
pub(crate) use self::required::{required_texts, required_words};
use self::syntax::{Flags, SyntaxError};
use super::work::Work;
use crate::value::check_string_size;

/// Room for patterns that come from the row, beyond one for each call in the expression.
const SPARE_CACHE_ENTRIES: usize = 7;
const CACHE_BYTES_MAX: usize = 8 << 20;
const STEPS_PER_BYTE_PARSED: usize = 256;
const STEPS_PER_BYTE_COMPILED: usize = 16;
/// An automaton's step usually takes a nanosecond, but can take this many times as long.
const AUTOMATON_SLOWDOWN_MAX: usize = 16;

/// Searching for a word in any case takes time in proportion to both lengths, and is not metered.
const WORD_BYTES_MAX: usize = 32;
const WORD_TEXT_BYTES_MAX: usize = 4 << 10;

/// Where a match and then each of its groups lie in the text.
type Spans = Vec<Option<Range<usize>>>;

/// Fails with the reason if a pattern or its flags are invalid.
pub(crate) fn check(pattern: &str, flags: &str) -> Result<()> {
    match syntax::check(pattern, flags) {
        Ok(()) => Ok(()),
        Err(SyntaxError::TooLarge) => Err(too_large()),
        Err(error @ SyntaxError::Flag(_)) => {
            Err(Error::Invalid(format!("the flags of a regular expression are invalid: {error}")))
        }
        Err(error) => {
            Err(Error::Invalid(format!("the regular expression \"{pattern:.200}\" is invalid: {error}")))
        }
    }
}

/// The answer, if the pattern is only a short word to search for, as most are. Compiling it would take longer than
/// searching thousands of labels.
fn contains_word(text: &str, pattern: &str, flags: &str) -> Option<bool> {
    let is_word = (1..=WORD_BYTES_MAX).contains(&pattern.len())
        && pattern.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b' ');
    match flags {
        "" if is_word => Some(text.contains(pattern)),
        // Some other letters, such as the Kelvin sign, have an ASCII letter as their lower case.
        "i" if is_word && text.len() <= WORD_TEXT_BYTES_MAX && text.is_ascii() => {
            let (word, first) = (pattern.as_bytes(), pattern.as_bytes()[0] | 0x20);
            let mut windows = text.as_bytes().windows(word.len());
            Some(windows.any(|window| window[0] | 0x20 == first && window.eq_ignore_ascii_case(word)))
        }
        _ => None,
    }
}

fn too_large() -> Error {
    Error::OverBudget("a regular expression is too large once its repetitions are written out".into())
}

/// The compiled patterns of one evaluator. Most are constants, but one may come from the row.
pub(super) struct Cache {
    entries: Vec<Entry>,
    entries_max: usize,
}

struct Entry {
    pattern: String,
    flags: String,
    size_bytes: usize,
    /// `None` if the pattern or its flags are invalid, which is a SPARQL error.
    compiled: Option<Compiled>,
}

impl Cache {
    /// For an expression with this many calls of `REGEX` and `REPLACE`.
    pub fn new(calls: usize) -> Self {
        Self { entries: Vec::new(), entries_max: calls + SPARE_CACHE_ENTRIES }
    }

    /// [`fn:matches`](https://www.w3.org/TR/xpath-functions-31/#func-matches). `None` is a SPARQL error.
    pub fn is_match(
        &mut self,
        work: &mut Work,
        text: &str,
        pattern: &str,
        flags: &str,
    ) -> Result<Option<bool>> {
        if let Some(found) = contains_word(text, pattern, flags) {
            return Ok(Some(found));
        }
        self.get(work, pattern, flags)?.map(|compiled| compiled.is_match(text, work)).transpose()
    }

    /// [`fn:replace`](https://www.w3.org/TR/xpath-functions-31/#func-replace). `None` is a SPARQL error.
    pub fn replace(
        &mut self,
        work: &mut Work,
        text: &str,
        pattern: &str,
        replacement: &str,
        flags: &str,
    ) -> Result<Option<String>> {
        let Some(compiled) = self.get(work, pattern, flags)? else { return Ok(None) };
        let pieces = match compiled.flags.literal {
            true => Some(vec![Piece::Text(replacement)]),
            false => {
                let pieces_max = 2 * replacement.matches(['$', '\\']).count() + 1;
                work.hold(pieces_max * size_of::<Piece<'_>>())?;
                pieces(replacement, compiled.groups, pieces_max)
            }
        };
        let Some(pieces) = pieces else { return Ok(None) };
        if compiled.is_match("", work)? {
            return Ok(None);
        }
        let (mut replaced, mut copied, mut from) = (String::new(), 0, 0);
        while let Some(spans) = compiled.find(text, from, work)? {
            let found = spans[0].clone().expect("a match has a span");
            work.spend(pieces.len() + spans.len())?;
            append(&mut replaced, &text[copied..found.start], work)?;
            for piece in &pieces {
                let piece = match piece {
                    Piece::Text(text) => text,
                    Piece::Group(group) => {
                        spans.get(*group).cloned().flatten().map_or("", |span| &text[span])
                    }
                };
                append(&mut replaced, piece, work)?;
            }
            (copied, from) = (found.end, found.end);
            // `\b` can match nothing in a text that is not empty, and must not do so twice in one place.
            if found.is_empty() {
                let Some(next) = text[from..].chars().next() else { break };
                from += next.len_utf8();
            }
        }
        append(&mut replaced, &text[copied..], work)?;
        Ok(Some(replaced))
    }

    pub fn held_bytes(&self) -> usize {
        self.entries.iter().map(|entry| entry.size_bytes).sum()
    }

    fn get(&mut self, work: &mut Work, pattern: &str, flags: &str) -> Result<Option<&Compiled>> {
        let found = self.entries.iter().position(|entry| entry.pattern == pattern && entry.flags == flags);
        work.spend(found.unwrap_or(self.entries.len()))?;
        if found.is_none() {
            // Replacing the newest keeps the others useful when a row needs more than fit.
            while self.entries.len() >= self.entries_max || self.held_bytes() > CACHE_BYTES_MAX {
                self.entries.pop();
            }
            work.demand_toll();
            let compiled = Compiled::new(pattern, flags, work)?;
            let size_bytes = pattern.len() + flags.len() + compiled.as_ref().map_or(0, Compiled::size_bytes);
            self.entries.push(Entry { pattern: pattern.into(), flags: flags.into(), size_bytes, compiled });
            work.make_room(self.held_bytes())?;
        }
        Ok(self.entries[found.unwrap_or(self.entries.len() - 1)].compiled.as_ref())
    }
}

struct Compiled {
    program: Program,
    automaton: Option<Regex>,
    flags: Flags,
    groups: usize,
}

impl Compiled {
    fn new(pattern: &str, flags: &str, work: &mut Work) -> Result<Option<Self>> {
        work.spend(pattern.len() * STEPS_PER_BYTE_PARSED)?;
        let tree_bytes = pattern.len() * syntax::TREE_BYTES_PER_BYTE;
        work.make_room(tree_bytes)?;
        let pattern = match syntax::parse(pattern, flags) {
            Ok(pattern) => pattern,
            Err(SyntaxError::TooLarge) => return Err(too_large()),
            Err(SyntaxError::Flag(_) | SyntaxError::Pattern { .. }) => return Ok(None),
        };
        let program = Program::compile(&pattern, work)?;
        let automaton = match work.make_room(tree_bytes + automaton::building_bytes(&program)) {
            Ok(()) => automaton::build(&pattern, &program),
            // This node will never have the room, and the backtracking matcher can do without.
            Err(Error::OverBudget(_)) => None,
            Err(error) => return Err(error),
        };
        // An automaton that turned out too large has cost time as well.
        let built_bytes = automaton.as_ref().map_or(program.size_bytes(), Regex::memory_usage);
        work.spend(built_bytes * STEPS_PER_BYTE_COMPILED)?;
        Ok(Some(Self { program, automaton, flags: pattern.flags, groups: pattern.groups as usize }))
    }

    fn size_bytes(&self) -> usize {
        self.program.size_bytes() + self.automaton.as_ref().map_or(0, automaton::size_bytes)
    }

    /// The automaton, if it gives XPath's answer for this text and the row can afford its worst case.
    fn automaton_for(&self, text: &str, from: usize, work: &mut Work) -> Option<&Regex> {
        // The library sees one more line after a final newline, and XPath does not.
        let sees_extra_line = self.flags.multi_line && text.ends_with('\n');
        let steps = self.program.len().saturating_mul(text.len() - from);
        self.automaton.as_ref().filter(|_| !sees_extra_line && work.try_spend(steps, AUTOMATON_SLOWDOWN_MAX))
    }

    fn is_match(&self, text: &str, work: &mut Work) -> Result<bool> {
        match self.automaton_for(text, 0, work) {
            Some(automaton) => Ok(automaton.is_match(text)),
            None => Ok(self.program.find(text, 0, work)?.is_some()),
        }
    }

    fn find(&self, text: &str, from: usize, work: &mut Work) -> Result<Option<Spans>> {
        let Some(automaton) = self.automaton_for(text, from, work) else {
            return self.program.find(text, from, work);
        };
        let mut captures = automaton.create_captures();
        automaton.search_captures(&Input::new(text).range(from..), &mut captures);
        Ok(captures.is_match().then(|| captures.iter().map(|span| span.map(|span| span.range())).collect()))
    }
}

/// Reserves first, and twice the length, since a string that grows may be moved.
fn append(string: &mut String, piece: &str, work: &mut Work) -> Result<()> {
    let bytes = string.len() + piece.len();
    check_string_size(bytes)?;
    work.make_room(2 * bytes)?;
    string.push_str(piece);
    Ok(())
}

/// A part of a replacement.
enum Piece<'a> {
    Text(&'a str),
    Group(usize),
}

/// Splits a replacement, or returns `None` if it is invalid. A backslash escapes only `$` and itself. `$` takes
/// digits for as long as the number is below ten or names a group.
fn pieces(mut rest: &str, groups: usize, pieces_max: usize) -> Option<Vec<Piece<'_>>> {
    let mut pieces = Vec::with_capacity(pieces_max);
    while let Some(at) = rest.find(['$', '\\']) {
        pieces.push(Piece::Text(&rest[..at]));
        let is_escape = rest[at..].starts_with('\\');
        rest = &rest[at + 1..];
        if is_escape {
            pieces.push(Piece::Text(rest.get(..1).filter(|escaped| ["$", "\\"].contains(escaped))?));
            rest = &rest[1..];
            continue;
        }
        let mut group = None;
        while let Some(digit) = rest.chars().next().and_then(|next| next.to_digit(10))
            && let number = group.unwrap_or(0) * 10 + digit as usize
            && number <= groups.max(9)
        {
            (group, rest) = (Some(number), &rest[1..]);
        }
        pieces.push(Piece::Group(group?));
    }
    pieces.push(Piece::Text(rest));
    Some(pieces)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn pattern() -> impl Strategy<Value = String> {
        let atom = r"[abé.^$]|\\[wWsb]|\[\^?(a|a-c|é\\s)(-\[b\])?\]".boxed();
        atom.prop_recursive(4, 16, 3, |inner| {
            prop_oneof![
                (inner.clone(), inner.clone()).prop_map(|(a, b)| a + &b),
                (inner.clone(), inner.clone()).prop_map(|(a, b)| format!("({a}|{b})")),
                (inner, r"([?*+]|\{[01],2\})\??").prop_map(|(a, times)| format!("({a}){times}")),
            ]
        })
    }

    #[test]
    fn a_long_list_of_words_in_any_case_gets_an_automaton() {
        let words: Vec<_> = (0..500).map(|number| format!("{number}transferase")).collect();
        let compiled = Compiled::new(&words.join("|"), "i", &mut Work::default()).unwrap().unwrap();
        assert!(compiled.automaton.is_some());
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(1024))]

        #[test]
        fn both_matchers_find_a_match_in_the_same_place(
            pattern in pattern(),
            flags in "s?m?i?",
            text in "[abcAÉé \n]{0,8}[ab]",
        ) {
            let work = &mut Work::default();
            let compiled = Compiled::new(&pattern, &flags, work).unwrap().unwrap();
            let start = |spans: Option<Spans>| Some(spans?[0].clone()?.start);
            let backtracked = start(compiled.program.find(&text, 0, work).unwrap());
            prop_assert_eq!(start(compiled.find(&text, 0, work).unwrap()), backtracked);
        }
    }
}
