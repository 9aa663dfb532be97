//! Putting the intact entries of several folders together, without a Raft snapshot to begin from.
//!
//! Each frame has the term of the entry before it, so pieces that fit are part of one leader's log (Raft's log
//! matching). A chain begins behind an entry that is intact nowhere, and is of use to the stores that have synced that.

use std::collections::BTreeSet;
use std::sync::Arc;

use hexad_model::{Commit, Layout, RaftTerms};

use super::Entries;
use super::frames::Piece;
use crate::state::{FOUNDING_COMMIT, LayoutChange};

/// Intact entries that follow each other in some leader's log.
pub struct Chain {
    /// Without layouts. The terms include that of the entry before the first.
    pub entries: Entries,
    changes: Vec<LayoutChange>,
}

impl Chain {
    /// The longest chains that `pieces` make.
    pub fn all_of<'a>(pieces: impl Iterator<Item = &'a Piece>) -> Vec<Self> {
        let (mut pieces, mut joined) = (Vec::from_iter(pieces), Vec::new());
        pieces.sort_by_key(|piece| (piece.term, piece.first));
        pieces.into_iter().for_each(|piece| Piece::add_to(&mut joined, piece.clone()));

        let before = |later: &Piece| {
            let holds_it = |it: &&Piece| (it.first..=it.last).contains(&(later.first - 1));
            joined.iter().filter(|it| it.term == later.previous_term).find(holds_it)
        };
        let continued = BTreeSet::from_iter(joined.iter().map(|it| (it.previous_term, it.first - 1)));
        let ends = joined.iter().filter(|it| !continued.contains(&(it.term, it.last)));
        ends.map(|end| Self::of(&Vec::from_iter(std::iter::successors(Some(end), |it| before(it))))).collect()
    }

    /// `pieces` are newest first. Each is used up to where the one after it begins.
    fn of(pieces: &[&Piece]) -> Self {
        let oldest = pieces.last().expect("a chain has an end");
        let mut terms = RaftTerms::default();
        terms.push(oldest.first - 1, oldest.previous_term);
        let trimmed_through = if oldest.first - 1 > FOUNDING_COMMIT { oldest.first - 1 } else { 0 };
        let entries = Entries { trimmed_through, terms, ..Entries::default() };
        let mut chain = Self { entries, changes: Vec::new() };
        for piece in pieces.iter().rev() {
            chain.truncate(piece.first - 1);
            let entries = &mut chain.entries;
            (entries.last, entries.committed) = (piece.last, entries.committed.max(piece.committed));
            entries.terms.push(piece.first, piece.term);
            entries.adoptions.extend_from_slice(&piece.adoptions);
            chain.changes.extend_from_slice(&piece.changes);
        }
        chain
    }

    /// Leaves out the entries after `last`.
    pub fn truncate(&mut self, last: Commit) {
        let entries = &mut self.entries;
        (entries.last, entries.committed) = (entries.last.min(last), entries.committed.min(last));
        entries.terms = entries.terms.slice(0, last);
        entries.adoptions.retain(|adoption| adoption.commit <= last);
        self.changes.retain(|change| change.version <= last);
    }

    /// The layouts that its entries make after `known`, a layout of the same history, oldest first.
    ///
    /// `None` if a lost entry may have changed `known`. No change before the chain is later than `newest_before`.
    pub fn layouts_after(&self, known: &Layout, newest_before: Commit) -> Option<Vec<Arc<Layout>>> {
        let mut layouts: Vec<Arc<Layout>> = Vec::new();
        for change in self.changes.iter().filter(|change| change.version > known.version) {
            let before = layouts.last().map_or(known, Arc::as_ref);
            if change.from_version != before.version {
                return None;
            }
            layouts.push(Arc::new(change.apply(before)));
        }
        (!layouts.is_empty() || newest_before <= known.version).then_some(layouts)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each piece is its first and last index, its term, and the term before it. Each chain is where it begins, and the
    /// terms of its entries.
    fn chains(pieces: &[(Commit, Commit, u64, u64)]) -> Vec<(Commit, Vec<u64>)> {
        let piece = |&(first, last, term, previous_term)| {
            let (changes, adoptions) = (Vec::new(), Vec::new());
            Piece { term, first, last, previous_term, committed: 0, changes, adoptions }
        };
        let describe = |Chain { entries, .. }| {
            let first = entries.trimmed_through + 1;
            (first, Vec::from_iter((first..=entries.last).filter_map(|it| entries.terms.term_at(it))))
        };
        Chain::all_of(Vec::from_iter(pieces.iter().map(piece)).iter()).into_iter().map(describe).collect()
    }

    #[test]
    fn pieces_are_joined_across_terms_and_never_across_a_lost_entry() {
        assert_eq!(chains(&[(5, 6, 2, 2), (6, 7, 2, 2), (8, 8, 3, 2)]), [(5, vec![2, 2, 2, 3])]);
        assert_eq!(chains(&[(5, 6, 2, 2), (8, 8, 2, 2)]), [(5, vec![2, 2]), (8, vec![2])]);
    }

    #[test]
    fn a_deposed_leaders_entries_are_a_chain_of_their_own_and_fill_no_hole() {
        assert_eq!(chains(&[(5, 8, 2, 2), (7, 7, 3, 2)]), [(5, vec![2, 2, 2, 2]), (5, vec![2, 2, 3])]);
        assert_eq!(chains(&[(5, 8, 2, 2), (8, 9, 3, 3)]), [(5, vec![2, 2, 2, 2]), (8, vec![3, 3])]);
    }
}
