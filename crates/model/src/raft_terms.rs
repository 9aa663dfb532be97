//! Which Raft term each commit was made in.
//!
//! A commit's number alone does not say which history it belongs to: a deposed leader may hold other entries under
//! the same numbers. Its number and term together do, by Raft's Log Matching Property. So every store keeps the terms
//! of its commits, and a recovery compares them with those of a surviving log.

use serde::{Deserialize, Serialize};

use crate::Commit;

/// The Raft terms of a run of consecutive commits. Where the run ends is for its holder to know.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RaftTerms {
    /// Each term with its first commit in the run. Both numbers increase.
    starts: Vec<(Commit, u64)>,
}

impl RaftTerms {
    /// Records the term of the run's next commit. A commit that is recorded already changes nothing.
    pub fn push(&mut self, commit: Commit, term: u64) {
        if self.starts.last().is_none_or(|&(first, last_term)| commit > first && term > last_term) {
            self.starts.push((commit, term));
        }
    }

    /// Appends a run that begins within this one, or directly after it.
    pub fn extend(&mut self, later: &Self) {
        later.starts.iter().for_each(|&(commit, term)| self.push(commit, term));
    }

    /// The term of `commit`, which must not be past the end of the run. `None` if it is before the run.
    pub fn term_at(&self, commit: Commit) -> Option<u64> {
        let later = self.starts.partition_point(|&(first, _)| first <= commit);
        later.checked_sub(1).map(|position| self.starts[position].1)
    }

    /// The run's first commit, unless it is empty.
    pub(crate) fn first(&self) -> Option<Commit> {
        self.starts().next()
    }

    /// The first commit of each term, in order.
    pub(crate) fn starts(&self) -> impl Iterator<Item = Commit> {
        self.starts.iter().map(|&(first, _)| first)
    }

    /// The part of the run from `first` to `last`.
    pub fn slice(&self, first: Commit, last: Commit) -> Self {
        let at_first = self.term_at(first).map(|term| (first, term));
        let later = self.starts[self.starts.partition_point(|&(start, _)| start <= first)..].iter().copied();
        Self { starts: at_first.into_iter().chain(later).filter(|&(start, _)| start <= last).collect() }
    }

    /// Shortens the run to the commits of its last `count` terms.
    pub fn keep_last(&mut self, count: usize) {
        self.starts.drain(..self.starts.len().saturating_sub(count));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slices_can_be_joined_again_even_if_they_overlap() {
        let mut whole = RaftTerms::default();
        (3..).zip([2, 2, 2, 5, 6, 6]).for_each(|(commit, term)| whole.push(commit, term));
        assert_eq!([2, 3, 5, 6, 8].map(|it| whole.term_at(it)), [None, Some(2), Some(2), Some(5), Some(6)]);

        let mut joined = whole.slice(0, 6);
        assert_eq!(joined.term_at(8), Some(5));
        joined.extend(&whole.slice(4, 8));
        assert_eq!(joined, whole);

        whole.keep_last(2);
        assert_eq!([5, 6].map(|it| whole.term_at(it)), [None, Some(5)]);
    }
}
