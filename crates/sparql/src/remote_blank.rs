//! The labels of the blank nodes that a `SERVICE` gives: `r`, a hash of the call, the scope, and the endpoint's label.
//!
//! The scope keeps the nodes of two answers apart. It is random, so no order may depend on it, or pages would overlap.

use std::borrow::Cow;
use std::ops::Range;

use hexad_model::{Term, TermParts, TermRef};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// Where a label has its scope, which is `s` and 32 digits.
const SCOPE: Range<usize> = 17..50;

/// Sorts the blank nodes of one `SERVICE` apart from those that another gives the same labels.
pub struct RemoteBlanks(u64);

impl RemoteBlanks {
    pub fn new(endpoint: &str, pattern: &str) -> Self {
        Self(xxh3_64_with_seed(pattern.as_bytes(), xxh3_64(endpoint.as_bytes())))
    }

    /// `None` unless `term` is a blank node. Its label begins with its scope.
    pub fn relabel(&self, term: TermRef<'_>) -> Option<Term> {
        let TermParts::Blank(label) = term.parts() else { return None };
        Some(Term::new(TermParts::Blank(&format!("r{:016x}{label}", self.0))))
    }
}

/// What is the same in every run. Any other label is given back whole.
pub(crate) fn without_scope(label: &str) -> Cow<'_, str> {
    match label.get(SCOPE) {
        Some(scope) if label.starts_with('r') && scope.starts_with('s') => {
            [&label[..SCOPE.start], &label[SCOPE.end..]].concat().into()
        }
        _ => label.into(),
    }
}
