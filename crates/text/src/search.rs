//! A search: some words that a text must all have, in any order.
//!
//! A score depends on nothing but the search and the text. Weighing words by their rarity would make it differ between
//! replicas and between snapshots, and tell a client about graphs that it may not read.

use memchr::memmem::{self, Finder};
use serde::{Deserialize, Serialize};

use crate::Words;
use crate::unspaced::Runs;

/// A score is a whole number of units with this many decimal places.
pub const SCORE_DIGITS: u8 = 6;
/// Each has a bit in a `u64`.
const WORDS_MAX: usize = 64;
pub(crate) const TEXT_BYTES_MAX: usize = 4 << 10;
/// It cannot have more than [`WORDS_MAX`].
const PART_BYTES_MAX: usize = 2 * WORDS_MAX;

#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Word {
    /// Folded, in UTF-8.
    pub text: Vec<u8>,
    /// Whether a word that only begins like this will do.
    pub is_prefix: bool,
}

impl Word {
    #[inline]
    fn matches(&self, word: &[u8]) -> bool {
        let len = self.text.len();
        (word.len() == len || (self.is_prefix && word.len() > len))
            && word[..len].eq_ignore_ascii_case(&self.text)
    }

    /// Unicode's rules keep a run of katakana together, although it may be a compound of several words.
    fn is_katakana(&self) -> bool {
        str::from_utf8(&self.text).is_ok_and(is_katakana)
    }

    fn matches_part_of(&self, word: &[u8]) -> bool {
        if self.is_katakana() { memmem::find(word, &self.text).is_some() } else { self.matches(word) }
    }
}

pub(crate) fn is_katakana(word: &str) -> bool {
    word.starts_with(|it| matches!(it, '\u{30A0}'..='\u{30FF}' | '\u{31F0}'..='\u{31FF}'))
}

/// Words that a text has if it holds `part`, or if `is_at_start` begins with it, even if only once it is in lower case.
pub fn words_within(part: &str, is_at_start: bool) -> Vec<Word> {
    // Only ASCII is sure to be cut here as it is there.
    let is_separator = |byte: &u8| byte.is_ascii() && !byte.is_ascii_alphanumeric();
    let part = &part.as_bytes()[..part.len().min(PART_BYTES_MAX)];
    let word = |piece: &[u8]| {
        let len = piece.iter().take_while(|byte| byte.is_ascii_alphanumeric()).count();
        let is_prefix = !piece.get(len).is_some_and(is_separator);
        (len > 0).then(|| Word { text: piece[..len].to_ascii_lowercase(), is_prefix })
    };
    part.split_inclusive(is_separator).skip(usize::from(!is_at_start)).filter_map(word).collect()
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum SearchError {
    #[error("it has no word to search for")]
    Empty,
    #[error("it has more than {WORDS_MAX} words, or more than {TEXT_BYTES_MAX} bytes")]
    TooLong,
    #[error(r"`*` can stand only at the end of a word. If it is part of a name, write `\\*` in the string")]
    Wildcard,
    #[error("it has more than {0} alternatives; list the names in VALUES, and search for that variable")]
    TooManyAlternatives(usize),
    /// Lucene would take it for an operator, and so find something else.
    #[error(
        "`{0}` is not supported: a search finds all its words in any order, and `word*` finds a prefix. If the sign is part of a name, put the name in double quotes"
    )]
    Operator(&'static str),
}

pub struct Search {
    words: Vec<Word>,
    has_katakana: bool,
    runs: Runs,
    /// Finds the longest word.
    longest: Finder<'static>,
    cutter: Words,
    lowered: Vec<u8>,
}

impl Search {
    pub fn parse(text: &str) -> Result<Self, SearchError> {
        if text.len() > TEXT_BYTES_MAX {
            return Err(SearchError::TooLong);
        }
        let (mut words, mut cutter) = (Vec::new(), Words::default());
        for piece in text.split_whitespace().filter(|piece| *piece != "AND") {
            let mut parts = piece.split('*').peekable();
            while let Some(part) = parts.next() {
                let before = words.len();
                cutter.for_each(part, |word| {
                    words.push(Word { text: word.to_ascii_lowercase(), is_prefix: false })
                });
                if let Some(next) = parts.peek() {
                    let last =
                        words[before..].last_mut().filter(|_| !next.starts_with(char::is_alphanumeric));
                    last.ok_or(SearchError::Wildcard)?.is_prefix = true;
                }
            }
        }
        Ok(Self { runs: Runs::of(text), ..Self::of(words)? })
    }

    pub fn of(mut words: Vec<Word>) -> Result<Self, SearchError> {
        // Longest first, which is likely to be rarest first.
        words.sort_unstable_by(|a, b| b.text.len().cmp(&a.text.len()).then_with(|| a.cmp(b)));
        words.dedup();
        if words.len() > WORDS_MAX {
            return Err(SearchError::TooLong);
        }
        let longest = Finder::new(&words.first().ok_or(SearchError::Empty)?.text).into_owned();
        let has_katakana = words.iter().any(Word::is_katakana);
        Ok(Self {
            words,
            has_katakana,
            runs: Runs::default(),
            longest,
            cutter: Words::default(),
            lowered: Vec::new(),
        })
    }

    pub fn words(&self) -> &[Word] {
        &self.words
    }

    /// Words that every text has which it [`matches`](Self::matches). Of katakana, only the first byte of the compound is known.
    pub fn required_words(&self) -> Vec<Word> {
        let widened = |word: &Word| match word.is_katakana() {
            true => Word { text: word.text[..1].to_vec(), is_prefix: true },
            false => word.clone(),
        };
        self.words.iter().map(widened).collect()
    }

    /// Whether `text` has all the words, and each run of Thai or kana in one piece.
    pub fn matches(&mut self, text: &str) -> bool {
        self.may_match(text) && self.score(text).is_some() && self.runs.are_in(text)
    }

    pub fn has_words(&mut self, text: &str) -> bool {
        self.may_match(text) && self.score_by(text, Word::matches).is_some()
    }

    /// Rules most texts out several times as fast as they could be cut into words.
    fn may_match(&mut self, text: &str) -> bool {
        const LOWERED_BYTES_MAX: usize = 32 << 10;
        if text.len() > LOWERED_BYTES_MAX || !text.is_ascii() {
            return true;
        }
        self.lowered.clear();
        self.lowered.extend(text.bytes().map(|byte| byte.to_ascii_lowercase()));
        self.longest.find(&self.lowered).is_some()
    }

    /// The share of the letters in `text` that the search accounts for, above 0 and up to 1, or `None` if a word is missing.
    /// A word that occurs again counts half, so only a text that is nothing but the words gets 1.
    pub fn score(&mut self, text: &str) -> Option<u64> {
        let whole = self.score_by(text, Word::matches);
        if whole.is_none() && self.has_katakana { self.score_by(text, Word::matches_part_of) } else { whole }
    }

    fn score_by(&mut self, text: &str, matches: impl Fn(&Word, &[u8]) -> bool) -> Option<u64> {
        let (mut found, mut all_halves, mut matched_halves) = (0u64, 0, 0);
        self.cutter.for_each(text, |word| {
            let mut best = 0;
            for (index, wanted) in self.words.iter().enumerate().filter(|(_, wanted)| matches(wanted, word)) {
                best = best.max(letters(&wanted.text) * if found & 1 << index == 0 { 2 } else { 1 });
                found |= 1 << index;
            }
            (all_halves, matched_halves) = (all_halves + 2 * letters(word), matched_halves + best);
        });
        let has_all = found.count_ones() as usize == self.words.len();
        has_all.then(|| (matched_halves * 10u64.pow(SCORE_DIGITS.into())).div_ceil(all_halves))
    }
}

#[inline]
fn letters(word: &[u8]) -> u64 {
    word.iter().filter(|byte| **byte & 0xC0 != 0x80).count() as u64
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn score(search: &str, text: &str) -> Option<u64> {
        Search::parse(search).unwrap().score(text)
    }

    #[test]
    fn a_text_scores_by_how_much_of_it_was_asked_for() {
        assert_eq!(score("syndrome AND SJÖGREN", "Sjogren syndrome"), Some(1_000_000));
        assert_eq!(score("sjogren", "Sjögren's syndrome"), Some(437_500));
        assert_eq!(score("sjog*", "Sjögren's syndrome"), Some(250_000));
        assert_eq!(score("ab", "ab ab"), Some(750_000));
        assert_eq!(score("a* ab", "ab"), Some(1_000_000));
        assert_eq!(score("sjog", "Sjögren"), None);
        assert_eq!(score("sjogren disease", "Sjögren syndrome"), None);
    }

    #[test]
    fn a_search_needs_some_words_and_has_stars_only_behind_them() {
        let many = Vec::from_iter((0..65).map(|number| number.to_string())).join(" ");
        for search in ["", " - ", "*", "*itis", "a*b", "a**", &many] {
            assert!(Search::parse(search).is_err(), "{search}");
        }
    }

    #[test]
    fn a_run_of_thai_or_kana_is_found_only_in_one_piece() {
        for (search, text) in
            [("ยา", "กินยา"), ("がん", "肺か\u{3099}んの"), ("ガン", "ｶﾞﾝ"), ("がん 肺", "肺がん")]
        {
            assert!(Search::parse(search).unwrap().matches(text), "{search} in {text}");
        }
        for (search, text) in
            [("ยา", "ชาย"), ("ปู", "ปู่"), ("がん", "まんが"), ("ガン", "カン"), ("かん", "がん")]
        {
            assert!(!Search::parse(search).unwrap().matches(text), "{search} in {text}");
        }
    }

    proptest! {
        #[test]
        fn a_text_has_the_words_within_any_part_of_it(text in "[aKİi\u{212A}\u{301}\u{AD}é製1 '’-]{0,10}", from in 0..4usize, len in 0..9usize) {
            for spelling in [text.clone(), text.to_lowercase()] {
                let part = String::from_iter(spelling.chars().skip(from).take(len));
                if let Ok(mut search) = Search::of(words_within(&part, from == 0)) {
                    prop_assert!(search.matches(&text), "{part}");
                }
            }
        }

        #[test]
        fn the_quick_test_rules_out_no_match(search in "[abÄ]{1,2}\\*?( [aB]{1,2})?", text in "[abABä -]{0,10}") {
            let mut search = Search::parse(&search).unwrap();
            prop_assert_eq!(search.matches(&text), search.score(&text).is_some());
        }
    }
}
