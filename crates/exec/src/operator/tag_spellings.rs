//! Some endpoints tell our `en-gb` from their `en-GB`, so a [`SERVICE`](super::service) is asked for both.
//!
//! Both go in one request, where the labels of blank nodes can be compared, but under two numbers: Virtuoso garbles the
//! solutions of two that share one. An endpoint that ignores case gives each solution twice, and the copy is left out here.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::Hash;

use hexad_model::{Result, TermParts, TermRef};
use hexad_plan::Var;
use xxhash_rust::xxh3::Xxh3Default;

use crate::budget::Grant;

/// What a solution takes in [`Seen`].
const SEEN_BYTES: usize = 56;

/// One way to write a row's tags. Those in lower case sort first.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Spelling {
    pub capitalised: Vec<Var>,
    pub row: u32,
}

impl Spelling {
    /// Every mixture for these `rows`, sorted. `varies` says whether a row has two spellings for one of `vars`.
    pub fn all(rows: &[u32], vars: &[Var], varies: impl Fn(Var, u32) -> bool) -> Vec<Self> {
        let mut all = Vec::from_iter(rows.iter().map(|&row| Self { capitalised: Vec::new(), row }));
        for &var in vars {
            let mut more = Vec::from_iter(all.iter().filter(|it| varies(var, it.row)).cloned());
            more.iter_mut().for_each(|it| it.capitalised.push(var));
            all.append(&mut more);
        }
        all.sort_unstable();
        all
    }
}

/// Keeps an endpoint that lowers all tags from doubling its answer, which it might then cut.
/// Virtuoso lowers the tag that `STRLANG` makes, but not a constant's.
pub(super) fn spelling_filter(row_number: &str, spellings: &[Spelling]) -> String {
    const KEEPS_CAPITALS: &str = r#"LANG(STRLANG("a", "de-AT")) != "de-at""#;
    let Some(first) = spellings.iter().position(|it| !it.capitalised.is_empty()) else {
        return String::new();
    };
    format!("FILTER(?{row_number} < {first} && ?{row_number} >= -{first} || {KEEPS_CAPITALS}) ")
}

/// A short value that differs wherever that of the variable `name` does.
pub(super) fn digest_of(name: &str) -> String {
    let kind = format!(r#"LCASE(LANG(?{name})), COALESCE(STR(DATATYPE(?{name})), "")"#);
    format!("IF(isLiteral(?{name}), CONCAT(MD5(STR(?{name})), {kind}), ?{name})")
}

pub(super) fn has_two_spellings(term: TermRef<'_>) -> bool {
    let TermParts::Tagged { language, .. } = term.parts() else { return false };
    conventional(language) != language
}

/// `text` is a term as a query writes it.
pub(super) fn capitalise_tag(text: &mut String) {
    if let Some((literal, tag)) = text.rsplit_once('@') {
        *text = format!("{literal}@{}", conventional(tag));
    }
}

/// With the capitals of [RFC 5646](https://www.rfc-editor.org/rfc/rfc5646#section-2.1.1), as in `zh-Hant-TW`.
fn conventional(tag: &str) -> String {
    let (mut spelled, mut is_extension) = (String::new(), false);
    for (index, subtag) in tag.split_inclusive('-').enumerate() {
        let len = subtag.trim_end_matches('-').len();
        let capitals = match len {
            _ if index == 0 || is_extension || !subtag.is_ascii() => 0,
            2 => 2,
            4 => 1,
            _ => 0,
        };
        is_extension |= len == 1;
        spelled.extend([&subtag[..capitals].to_ascii_uppercase(), &subtag[capitals..]]);
    }
    spelled
}

/// Which spellings have found which solutions of one answer. A spelling is named by its position in the request.
pub(super) struct Seen {
    /// By a hash of the row and the solution. There is none if no row has two spellings.
    solutions: Option<BTreeMap<u128, Finders>>,
    grant: Grant,
}

struct Finders {
    /// Its solutions count.
    earliest: u32,
    least: u32,
}

impl Seen {
    pub fn new(grant: Grant, spellings: &[Spelling]) -> Self {
        Self { solutions: spellings.iter().any(|it| !it.capitalised.is_empty()).then(BTreeMap::new), grant }
    }

    /// Whether no other spelling of the `row` has found this solution first.
    pub fn is_new<'a>(
        &mut self,
        spelling: usize,
        row: u32,
        solution: impl Iterator<Item = Option<TermRef<'a>>>,
    ) -> Result<bool> {
        let Some(solutions) = &mut self.solutions else { return Ok(true) };
        let (spelling, mut hasher) = (spelling as u32, Xxh3Default::new());
        row.hash(&mut hasher);
        solution.for_each(|term| term.map(|it| it.encoded()).hash(&mut hasher));
        self.grant.reserve_required((solutions.len() + 1) * SEEN_BYTES, "the answer of a SERVICE")?;
        let finders =
            solutions.entry(hasher.digest128()).or_insert(Finders { earliest: spelling, least: spelling });
        finders.least = finders.least.min(spelling);
        Ok(finders.earliest == spelling)
    }

    /// Those of the request's `spellings` that together find every solution.
    pub fn needed(&self, spellings: &[Spelling]) -> Vec<Spelling> {
        let Some(solutions) = &self.solutions else { return spellings.to_vec() };
        let positions = BTreeSet::from_iter(solutions.values().map(|it| it.least as usize));
        positions.into_iter().map(|it| spellings[it].clone()).collect()
    }
}
