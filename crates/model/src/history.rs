//! Telling two histories of one cluster apart.
//!
//! Voters that all start on old copies of their disks cannot know it, and give commit numbers that were used already
//! to other commits. They do so in Raft terms of their own, which they draw at random. Within one term there is one
//! leader, so two nodes that have the same term at a commit agree on everything up to it.

use serde::{Deserialize, Serialize};

use crate::{Commit, RaftTerms};

/// The Raft terms of the commits that somebody knows to have been made. It may lack the earliest.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    terms: RaftTerms,
    through: Commit,
}

/// Two histories have given this number, and all later ones, to different commits.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fork(pub Commit);

impl History {
    /// The commits up to `through` of a run that has these terms.
    pub fn new(terms: &RaftTerms, through: Commit) -> Self {
        let terms = terms.slice(0, through);
        if terms.first().is_some() { Self { terms, through } } else { Self::default() }
    }

    /// Adds the next commit.
    pub fn push(&mut self, commit: Commit, term: u64) {
        self.terms.push(commit, term);
        self.through = commit;
    }

    /// The terms of all its commits.
    pub fn terms(&self) -> &RaftTerms {
        &self.terms
    }

    /// The last commit, or 0 if there is none.
    pub fn through(&self) -> Commit {
        self.through
    }

    /// The term of the last commit, or 0 if there is none.
    pub fn last_term(&self) -> u64 {
        self.terms.term_at(self.through).unwrap_or(0)
    }

    /// The part up to `last`.
    pub fn up_to(&self, last: Commit) -> Self {
        Self::new(&self.terms, last.min(self.through))
    }

    /// The part from `first` on, and at least the last commit.
    pub fn since(&self, first: Commit) -> Self {
        Self { terms: self.terms.slice(first.min(self.through), self.through), through: self.through }
    }

    /// The part in the last `count` terms.
    pub fn recent(&self, count: usize) -> Self {
        let mut recent = self.clone();
        recent.terms.keep_last(count);
        recent
    }

    /// Fails if the two have different terms at a commit that both know.
    pub fn agrees_with(&self, other: &Self) -> Result<(), Fork> {
        let Some((own_first, other_first)) = self.terms.first().zip(other.terms.first()) else {
            return Ok(());
        };
        let (first, last) = (own_first.max(other_first), self.through.min(other.through));
        let differs = |&commit: &Commit| self.terms.term_at(commit) != other.terms.term_at(commit);
        // This runs for every read, and nearly always ends here.
        if first > last || !differs(&last) {
            return Ok(());
        }
        let starts = self.terms.starts().chain(other.terms.starts()).filter(|&start| start >= first);
        Err(Fork(starts.filter(differs).min().unwrap_or(last)))
    }

    /// Takes on the later commits of `other`, unless that is another history. If it begins after a gap, the commits
    /// before the gap are forgotten.
    pub fn merge(&mut self, other: &Self) -> Result<(), Fork> {
        self.agrees_with(other)?;
        if other.through <= self.through {
            return Ok(());
        }
        let next = self.through + 1;
        match other.terms.term_at(next) {
            // Terms never fall.
            Some(term) if term < self.last_term() => return Err(Fork(next)),
            Some(_) => self.terms.extend(&other.terms.slice(next, other.through)),
            None => self.terms.clone_from(&other.terms),
        }
        self.through = other.through;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn history(of_each_commit: &[u64]) -> History {
        let mut terms = RaftTerms::default();
        (1..).zip(of_each_commit).for_each(|(commit, &term)| terms.push(commit, term));
        History::new(&terms, of_each_commit.len() as Commit)
    }

    #[test]
    fn two_histories_part_at_their_first_difference_whichever_is_longer_or_in_a_later_term() {
        let (common, first, second) = (history(&[1, 2]), history(&[1, 2, 2, 2, 9]), history(&[1, 2, 2, 7]));
        for (one, other) in [(&first, &second), (&second, &first)] {
            assert_eq!(one.agrees_with(other), Err(Fork(4)));
            assert_eq!(one.agrees_with(&common), Ok(()));
            assert_eq!(one.clone().merge(other), Err(Fork(4)));
        }
        assert_eq!(first.agrees_with(&second.since(9)), Err(Fork(4)));
        assert_eq!(first.up_to(3).agrees_with(&second), Ok(()));
    }

    #[test]
    fn a_gap_is_never_filled_with_a_guess() {
        let whole = history(&[1, 2, 3, 4, 5]);
        let (mut joined, mut with_gap) = (whole.up_to(2), whole.up_to(2));
        joined.merge(&whole.since(3)).unwrap();
        with_gap.merge(&whole.recent(1)).unwrap();
        assert_eq!((joined, with_gap), (whole.clone(), whole.since(5)));
    }
}
