//! Several names in one search, of which a text may spell each in its own way.
//!
//! The combinations are too many to list. So the index is asked for each spelling of the first name, and only those
//! combinations are tried whose names a text has.

use super::{Alternative, RESPELLINGS, Written};
use crate::{Search, plain_words};

/// Only a text that has most names in both spellings, and still does not fit, comes near it.
const COMBINATIONS_MAX: usize = 256;

pub(super) struct Mixed {
    typed: Written,
    /// There are at least two.
    names: Vec<Name>,
}

struct Name {
    /// As it was typed, and then as each respelling that applies gives it.
    spellings: Vec<String>,
    /// For each of those, the text for [`Search::parse`], and that search.
    searches: Vec<(String, Search)>,
}

/// The spellings of the name that begins with `run`, each with the bytes that it replaces.
fn spellings_at(run: &str, after: &str) -> Vec<(String, usize)> {
    let others = RESPELLINGS.iter().filter_map(|how| how(run, after));
    [(run.to_owned(), run.len())].into_iter().chain(others).collect()
}

/// Each with the `*` that follows it.
fn starred(run: &str, after: &str) -> Vec<String> {
    let with_star = |(text, len): (String, usize)| {
        let is_prefix = after[len - run.len()..].starts_with('*');
        text + if is_prefix { "*" } else { "" }
    };
    spellings_at(run, after).into_iter().map(with_star).collect()
}

impl Mixed {
    pub fn new(typed: &Written) -> Option<Self> {
        let mut found = Vec::new();
        typed.respelt(|run, after| {
            let spellings = starred(run, after);
            found.extend((spellings.len() > 1 && !found.contains(&spellings)).then_some(spellings));
            None
        });
        let name = |spellings: Vec<String>| {
            let search = |spelling: &String| {
                let words = plain_words(spelling).ok()?;
                Search::parse(&words).ok().map(|search| (words, search))
            };
            Some(Name { searches: spellings.iter().map(search).collect::<Option<_>>()?, spellings })
        };
        let names = Vec::from_iter(found.into_iter().filter_map(name));
        (names.len() > 1).then(|| Self { typed: typed.clone(), names })
    }

    /// Any text that fits has one of these sets of words.
    pub fn words(&self) -> impl ExactSizeIterator<Item = &str> {
        self.names[0].searches.iter().map(|(words, _)| words.as_str())
    }

    /// The first combination that `text` fits, after the position of its [words](Self::words).
    pub fn fit(&mut self, text: &str) -> Option<(usize, Alternative)> {
        let mut present = Vec::new();
        for Name { searches, .. } in &mut self.names {
            let found = Vec::from_iter((0..searches.len()).filter(|&at| searches[at].1.matches(text)));
            present.push(Some(found).filter(|found| !found.is_empty())?);
        }
        let combinations = present.iter().fold(1usize, |all, found| all.saturating_mul(found.len()));
        (0..combinations.min(COMBINATIONS_MAX)).find_map(|mut number| {
            let chosen = Vec::from_iter(present.iter().map(|found| {
                let spelling = found[number % found.len()];
                number /= found.len();
                spelling
            }));
            let written = self.typed.respelt(|run, after| {
                let spellings = starred(run, after);
                let name = self.names.iter().position(|name| name.spellings == spellings)?;
                Some(spellings_at(run, after).swap_remove(chosen[name]))
            })?;
            let mut alternative = Alternative::new(&written, true).ok()?;
            alternative.fits(text).then_some((chosen[0], alternative))
        })
    }

    pub fn size(&self) -> usize {
        self.names.iter().map(|name| name.searches.len()).sum()
    }
}
