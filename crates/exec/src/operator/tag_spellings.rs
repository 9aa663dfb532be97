//! Some endpoints tell our `en-gb` from their `en-GB`, so a [`SERVICE`](super::service) is asked for both.
//!
//! Each spelling has its own request, since Virtuoso garbles or loses the solutions of one that has both. An endpoint that
//! ignores case then gives its solutions twice, and the copies are left out here.

use std::collections::BTreeMap;

use hexad_model::{Id, Result, TermKind, TermParts, TermRef};
use xxhash_rust::xxh3::Xxh3Default;

use crate::budget::Grant;

/// What a solution takes in [`Seen`].
const SEEN_BYTES: usize = 48;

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

/// A hash of each solution, with the number of the first answer that had it.
pub(super) struct Seen {
    solutions: BTreeMap<u128, u8>,
    answers: u8,
    grant: Grant,
}

impl Seen {
    pub fn new(grant: Grant) -> Self {
        Self { solutions: BTreeMap::new(), answers: 0, grant }
    }

    pub fn end_answer(&mut self) {
        self.answers += 1;
    }

    /// Whether no earlier answer had this solution for these rows. A blank node has another label in each.
    pub fn is_new(&mut self, rows: &[u32], solution: impl Iterator<Item = Id>) -> Result<bool> {
        let ids = solution.map(|id| if id.kind() == Some(TermKind::Blank) { Id::MAX.0 } else { id.0 });
        let mut hasher = Xxh3Default::new();
        ids.chain(rows.iter().map(|&row| row.into())).for_each(|it| hasher.update(&it.to_le_bytes()));
        self.grant.reserve_required((self.solutions.len() + 1) * SEEN_BYTES, "the answer of a SERVICE")?;
        Ok(*self.solutions.entry(hasher.digest128()).or_insert(self.answers) == self.answers)
    }
}
