//! A search that asks for more than one set of words: phrases, alternatives, and a name's other spellings.
//!
//! Each alternative has words that an index can find. So a query becomes one search for each, and [`Names::first_fit`] gives
//! every text to only one of those.

use crate::search::{SearchError, TEXT_BYTES_MAX};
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

pub struct Names(Vec<Alternative>);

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

/// Folded words, each after a space. A last space says that the last is whole.
struct Phrase(String);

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
        for written in typed
            .iter()
            .flat_map(|it| [split_number, join_number, swap_greek].map(|how| it.respelt(how)))
            .flatten()
        {
            // It may have grown too long.
            all.extend(Alternative::new(&written, true));
        }
        Ok(Self(all))
    }

    /// The text for [`Search::parse`] of each alternative.
    pub fn words(&self) -> impl ExactSizeIterator<Item = &str> {
        self.0.iter().map(|it| it.words.as_str())
    }

    /// The text for [`Spelling::of_search`], if the first alternative's words are all that was typed.
    pub fn plain(&self) -> Option<&str> {
        let (first, others) = self.0.split_first()?;
        (first.phrases.is_empty() && others.iter().all(|it| it.is_respelt)).then_some(&first.query)
    }

    pub fn first_fit(&mut self, text: &str) -> Option<usize> {
        self.0.iter_mut().position(|it| it.fits(text))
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
        self.0.iter_mut().filter_map(score).max()
    }

    /// How many words a text is compared with.
    pub fn size(&self) -> usize {
        self.0.iter().map(|it| it.search.words().len() + it.phrases.len()).sum()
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
            let whole = if self.phrases.is_empty() { String::new() } else { Phrase::of(text, false).0 };
            self.phrases.iter().all(|phrase| whole.contains(&phrase.0))
        }
    }
}

impl Phrase {
    fn of(text: &str, is_unfinished: bool) -> Self {
        let mut folded = String::new();
        Words::default()
            .for_each(text, |word| folded.extend([" ", &String::from_utf8_lossy(word).to_ascii_lowercase()]));
        Self(if is_unfinished { folded } else { folded + " " })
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
    fn respelt(&self, how: Respelling) -> Option<Self> {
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
