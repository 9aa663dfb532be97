//! A search that asks for more than one set of words: phrases, alternatives, and a name's other spellings.
//!
//! Each alternative has words that an index can find. So a query becomes one search for each, and [`Names::first_fit`] gives
//! every text to only one of those.

mod mixed;

use self::mixed::Mixed;
use crate::search::{SearchError, TEXT_BYTES_MAX, is_katakana};
use crate::{SCORE_DIGITS, Search, Spelling, Words, plain_words};

const ALTERNATIVES_MAX: usize = 64;
/// Below any text that has just the words as they were typed.
const RESPELT_SCORE_MAX: u64 = 10u64.pow(SCORE_DIGITS as u32) - 3;
const GREEK: [(&str, &str); 9] = [
    ("alpha", "α"),
    ("beta", "β"),
    ("gamma", "γ"),
    ("delta", "δ"),
    ("epsilon", "ε"),
    ("zeta", "ζ"),
    ("theta", "θ"),
    ("kappa", "κ"),
    ("lambda", "λ"),
];

const RESPELLINGS: [Respelling; 3] = [split_number, join_number, swap_greek];

/// The alternatives in which all names are spelt in one way, and then the others.
pub struct Names(Vec<Alternative>, Vec<Mixed>);

struct Alternative {
    /// In Lucene's syntax, without quotes.
    query: String,
    /// For [`Search::parse`].
    words: String,
    search: Search,
    spelling: Spelling,
    phrases: Vec<Phrase>,
    is_respelt: bool,
}

struct Phrase {
    /// Folded words, each after a space. A last space says that the last is whole.
    words: String,
    /// Whether it may begin or end within a run of katakana, which can be a compound.
    splits_katakana: bool,
}

/// A name, and those parts of it whose words must follow each other.
#[derive(Clone, PartialEq)]
struct Written {
    query: String,
    phrases: Vec<String>,
}

impl Names {
    pub fn parse(query: &str) -> Result<Self, SearchError> {
        if query.len() > TEXT_BYTES_MAX {
            return Err(SearchError::TooLong);
        }
        let typed = alternatives(query)?.into_iter().map(Written::of).collect::<Result<Vec<_>, _>>()?;
        let mut all = typed.iter().map(|it| Alternative::new(it, false)).collect::<Result<Vec<_>, _>>()?;
        for written in typed.iter().flat_map(|it| RESPELLINGS.map(|how| it.respelt(how))).flatten() {
            // It may have grown too long.
            all.extend(Alternative::new(&written, true));
        }
        Ok(Self(all, typed.iter().filter_map(Mixed::new).collect()))
    }

    /// Finds only what a node of format 17 does, so that the two can share a query.
    #[must_use]
    pub fn in_format_17(mut self) -> Self {
        self.0.iter_mut().flat_map(|it| &mut it.phrases).for_each(|phrase| phrase.splits_katakana = false);
        Self(self.0, Vec::new())
    }

    /// The text for [`Search::parse`] of each alternative.
    pub fn words(&self) -> impl ExactSizeIterator<Item = &str> {
        let uniform = self.0.iter().map(|it| it.words.as_str());
        Vec::from_iter(uniform.chain(self.1.iter().flat_map(Mixed::words))).into_iter()
    }

    /// The text for [`Spelling::of_search`], if the first alternative's words are all that was typed.
    pub fn plain(&self) -> Option<&str> {
        let (first, others) = self.0.split_first()?;
        (first.phrases.is_empty() && others.iter().all(|it| it.is_respelt)).then_some(&first.query)
    }

    pub fn first_fit(&mut self, text: &str) -> Option<usize> {
        self.0.iter_mut().position(|it| it.fits(text)).or_else(|| Some(self.first_mixed_fit(text)?.0))
    }

    fn first_mixed_fit(&mut self, text: &str) -> Option<(usize, Alternative)> {
        let mut earlier = self.0.len();
        self.1.iter_mut().find_map(|mixed| {
            let fit = mixed.fit(text).map(|(position, alternative)| (earlier + position, alternative));
            earlier += mixed.words().len();
            fit
        })
    }

    /// The best of any alternative.
    pub fn score(&mut self, text: &str) -> Option<u64> {
        let score = |it: &mut Alternative| {
            let words = it.fits(text).then(|| it.search.score(text))??;
            Some(it.spelling.rescore(text, words).min(if it.is_respelt {
                RESPELT_SCORE_MAX
            } else {
                u64::MAX
            }))
        };
        self.0.iter_mut().filter_map(score).max().or_else(|| score(&mut self.first_mixed_fit(text)?.1))
    }

    /// How many words a text is compared with.
    pub fn size(&self) -> usize {
        let uniform = self.0.iter().map(|it| it.search.words().len() + it.phrases.len());
        uniform.chain(self.1.iter().map(Mixed::size)).sum()
    }
}

impl Alternative {
    fn new(Written { query, phrases }: &Written, is_respelt: bool) -> Result<Self, SearchError> {
        let words = plain_words(query)?;
        let phrases =
            phrases.iter().map(|it| Phrase::of(it, it.ends_with('*') && !it.ends_with(r"\*"))).collect();
        let (search, spelling) = (Search::parse(&words)?, Spelling::of_search(query));
        Ok(Self { query: query.clone(), words, search, spelling, phrases, is_respelt })
    }

    fn fits(&mut self, text: &str) -> bool {
        self.search.matches(text) && {
            let whole = if self.phrases.is_empty() { String::new() } else { Phrase::of(text, false).words };
            self.phrases.iter().all(|phrase| whole.contains(phrase.sought()))
        }
    }
}

impl Phrase {
    fn of(text: &str, is_unfinished: bool) -> Self {
        let mut folded = String::new();
        Words::default()
            .for_each(text, |word| folded.extend([" ", &String::from_utf8_lossy(word).to_ascii_lowercase()]));
        Self { words: if is_unfinished { folded } else { folded + " " }, splits_katakana: true }
    }

    fn sought(&self) -> &str {
        let is_open = |word: Option<&str>| self.splits_katakana && word.is_some_and(is_katakana);
        let words = || self.words.split_ascii_whitespace();
        let sought = if is_open(words().next()) { self.words.trim_ascii_start() } else { &self.words };
        if is_open(words().next_back()) { sought.trim_ascii_end() } else { sought }
    }
}

/// The characters with their places, and whether each stands for itself, since it is quoted or escaped.
fn scan(query: &str) -> impl Iterator<Item = (usize, char, bool)> {
    let (mut is_quoted, mut is_escaped) = (false, false);
    query.char_indices().map(move |(at, character)| {
        let is_literal = is_escaped || (is_quoted && character != '"');
        is_quoted ^= character == '"' && !is_escaped;
        is_escaped = character == '\\' && !is_escaped;
        (at, character, is_literal)
    })
}

/// Whether its brackets close, and none before it opens.
fn is_balanced(query: &str) -> bool {
    let depth = scan(query).try_fold(0usize, |depth, it| match it {
        (_, '(', false) => Some(depth + 1),
        (_, ')', false) => depth.checked_sub(1),
        _ => Some(depth),
    });
    depth == Some(0)
}

/// The parts between the `OR`s. Beside `AND`, or inside brackets, Lucene would group them otherwise.
fn alternatives(query: &str) -> Result<Vec<&str>, SearchError> {
    let inside =
        query.trim().strip_prefix('(').and_then(|it| it.strip_suffix(')')).filter(|it| is_balanced(it));
    let (text, mut parts, mut start) = (inside.unwrap_or(query), Vec::new(), 0);
    for (at, ..) in scan(text).filter(|&(_, character, is_literal)| character == ' ' && !is_literal) {
        if at >= start && [" OR ", " || "].iter().any(|or| text[at..].starts_with(or)) {
            parts.push(&text[start..at]);
            start = at + " OR".len();
        }
    }
    if parts.is_empty() {
        return Ok(vec![query]);
    }
    parts.push(&text[start..]);
    let requires =
        |part: &&str| part.split_whitespace().any(|it| ["AND", "&&"].contains(&it) || it.starts_with('+'));
    match parts.iter().all(|part| is_balanced(part)) && !parts.iter().any(requires) {
        true if parts.len() > ALTERNATIVES_MAX => Err(SearchError::TooManyAlternatives(ALTERNATIVES_MAX)),
        true => Ok(parts.into_iter().map(str::trim).collect()),
        false => Err(SearchError::Operator("OR beside AND or +, or inside brackets")),
    }
}

/// Rewrites a run of letters and digits, and what follows it, if it has another spelling. It gives that and the bytes that it replaces.
type Respelling = fn(&str, &str) -> Option<(String, usize)>;

impl Written {
    fn of(alternative: &str) -> Result<Self, SearchError> {
        let (mut query, mut phrases, mut opened, mut is_escaped) = (String::new(), Vec::new(), None, false);
        for (at, character, is_literal) in scan(alternative) {
            match (character, opened) {
                ('"', None) if !is_literal => {
                    query.extend(query.ends_with(char::is_alphanumeric).then_some(' '));
                    opened = Some(query.len());
                }
                ('"', Some(start)) if !is_literal => {
                    phrases.push(query[start..].to_owned());
                    query.push(' ');
                    opened = None;
                }
                _ if is_escaped || character == '\\' => query.push(character),
                (_, Some(_)) if character.is_ascii_punctuation() => query.extend(['\\', character]),
                // `OR` and `NOT` are words there.
                (_, Some(_)) => query.push(character.to_ascii_lowercase()),
                ('*', None) if is_in_allele(&alternative[..at], &alternative[at + 1..]) => {
                    query.push_str(r"\*")
                }
                _ => query.push(character),
            }
            is_escaped = character == '\\' && !is_escaped;
        }
        if opened.is_some() {
            Err(SearchError::Operator("an odd number of \""))
        } else {
            Ok(Self { query, phrases })
        }
    }

    /// `None` if that changes nothing. The words that one was split into must stay together.
    fn respelt(&self, mut how: impl FnMut(&str, &str) -> Option<(String, usize)>) -> Option<Self> {
        let mut phrases = Vec::new();
        let mut apply = |mut rest: &str| {
            let mut respelt = String::new();
            while let Some(start) = rest.find(char::is_alphanumeric) {
                let (before, run) = rest.split_at(start);
                let (run, after) =
                    run.split_at(run.find(|it: char| !it.is_alphanumeric()).unwrap_or(run.len()));
                let (other, len) = how(run, after).unwrap_or_else(|| (run.to_owned(), run.len()));
                rest = &rest[start + len..];
                phrases.extend(
                    other.contains('-').then(|| other.clone() + if rest.starts_with('*') { "*" } else { "" }),
                );
                respelt.extend([before, &other]);
            }
            respelt + rest
        };
        let (query, typed) = (apply(&self.query), Vec::from_iter(self.phrases.iter().map(|it| apply(it))));
        phrases.extend(typed);
        (query != self.query).then_some(Self { query, phrases })
    }
}

/// As in `CYP2D6*4` and `HLA-A*02:01`. Between two letters, it is meant as a wildcard.
fn is_in_allele(before: &str, after: &str) -> bool {
    let is_digit = |it: char| it.is_ascii_digit();
    (before.ends_with(char::is_alphanumeric) && after.starts_with(is_digit))
        || (before.ends_with(is_digit) && after.starts_with(char::is_alphanumeric))
}

/// `IL6` as `IL-6`. After one letter, as in `C3262`, the number is an identifier's.
fn split_number(run: &str, _: &str) -> Option<(String, usize)> {
    let (letters, number) =
        run.split_at(run.find(|it: char| !it.is_ascii_alphabetic()).filter(|&len| len > 1)?);
    number.starts_with(|it: char| it.is_ascii_digit()).then(|| (format!(r"{letters}\-{number}"), run.len()))
}

/// `IL-6` as `IL6`.
fn join_number(run: &str, after: &str) -> Option<(String, usize)> {
    let number = after.strip_prefix('\\').unwrap_or(after).strip_prefix('-')?;
    let len = number.find(|it: char| !it.is_alphanumeric()).unwrap_or(number.len());
    let fits =
        run.bytes().all(|it| it.is_ascii_alphabetic()) && number.starts_with(|it: char| it.is_ascii_digit());
    fits.then(|| (format!("{run}{}", &number[..len]), run.len() + after.len() - number.len() + len))
}

/// `TNF-alpha` as `TNF-α`, and the other way.
fn swap_greek(run: &str, _: &str) -> Option<(String, usize)> {
    let mut pairs = GREEK.into_iter().flat_map(|(name, letter)| [(name, letter), (letter, name)]);
    pairs.find(|(own, _)| own.eq_ignore_ascii_case(run)).map(|(_, other)| (other.into(), run.len()))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn names_are_found_as_they_are_typed_and_the_best_comes_first() {
        for (query, found, missed) in [
            ("CYP2D6*4", &["CYP2D6*4", "CYP2D6 exon 4"][..], &["CYP2D6*41", "CYP2D6"][..]),
            ("HLA-A*02:01", &["HLA-A*02:01", "HLA-A*01:02"], &["HLA-B*02:01"]),
            ("IL6", &["il6", "IL-6", "IL-6 receptor"], &["IL-2, exon 6", "IL-61"]),
            ("il6*", &["IL6", "IL-6", "IL-6R"], &["IL-2, exon 6"]),
            ("IL-6", &["IL-6", "IL 6", "IL6"], &["IL61"]),
            ("TNF-alpha", &["TNF-alpha", "TNF-α"], &["TNF-β"]),
            ("IL6 BRCA1", &["IL6 BRCA1", "IL-6 BRCA1", "BRCA-1 binds IL6"], &["IL-6 BRCA2", "IL-1 BRCA-6"]),
            ("IL-6 COVID-19*", &["IL-6 COVID-19", "IL6 in COVID-19s"], &["IL6"]),
            (
                r#""TNF-alpha and IL6""#,
                &["TNF-alpha and IL6", "TNF-α and IL-6 in sepsis"],
                &["IL-6 and TNF-α"],
            ),
            (
                "IL1 IL2 IL3 IL4 IL5 IL6 IL7 IL8 IL9 beta",
                &["IL1 IL2 IL3 IL4 IL5 IL6 IL7 IL8 IL9 beta", "IL-1 IL2 IL-3 IL4 IL-5 IL6 IL-7 IL8 IL9 β"],
                &["IL-1 IL2 IL-3 IL4 IL-5 IL6 IL-7 IL8 β"],
            ),
            (
                r#""インフルエンザ""#,
                &["インフルエンザ", "インフルエンザウイルス", "トリインフルエンザウイルス"],
                &["インフル"],
            ),
            ("β-catenin", &["β-catenin", "beta-catenin"], &[]),
            (
                r#""small cell" lung"#,
                &["Small cell lung", "lung, small-céll type"],
                &["cell small lung", "small cells lung cell"],
            ),
            (r#""carcinoma, NOT otherwise""#, &["carcinoma, NOT otherwise"], &["carcinoma otherwise"]),
            (
                r#"(IL6 OR "a OR b" || lung cancer)"#,
                &["IL6", "IL-6", "cancer of the lung", "only a or b, and no other"],
                &["b or a", "lung"],
            ),
        ] {
            let mut names = Names::parse(query).unwrap();
            let scores = Vec::from_iter(found.iter().map(|text| names.score(text).expect(text)));
            assert!(scores[0] == 1_000_000 && scores.is_sorted_by(|a, b| a > b), "{query}: {scores:?}");
            assert!(missed.iter().all(|text| names.first_fit(text).is_none()), "{query}");
        }
    }

    #[test]
    fn what_lucene_would_read_differently_is_still_refused() {
        for query in [
            "te*t",
            "a AND b OR c",
            "+a OR b",
            "a (b OR c)",
            "OR a",
            "a OR",
            r#""a b"~2"#,
            r#"-"a b" c"#,
            r#"a "b"#,
            r#"label:"a""#,
        ] {
            assert!(Names::parse(query).is_err(), "{query}");
        }
    }

    proptest! {
        #[test]
        fn a_search_without_the_new_forms_keeps_its_hits_and_any_hit_has_its_alternatives_words(
            query in r#"([aβ16 "*()\\-]|il|OR| OR ){1,8}"#,
            text in "([aβ16 -]|il|beta){0,6}",
        ) {
            let earlier = plain_words(&query).and_then(|words| Search::parse(&words)).map(|mut it| it.matches(&text));
            let mut names = Names::parse(&query);
            let fit = names.as_mut().ok().and_then(|names| names.first_fit(&text));
            prop_assert!(earlier.is_err() || names.is_ok());
            prop_assert!(earlier != Ok(true) || fit == Some(0));
            if let (Ok(names), Some(fit)) = (names, fit) {
                prop_assert!(Search::parse(names.words().nth(fit).unwrap()).unwrap().matches(&text));
            }
        }
    }
}
