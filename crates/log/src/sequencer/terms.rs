//! The terms that were numbered lately, so that two writers who both missed a term get the same id for it.

use std::collections::VecDeque;

use hashbrown::HashTable;
use hexad_model::{Commit, Id, TermList, TermRef};

/// The memory is given up a generation at a time, so about this share of it is in use.
const GENERATIONS: usize = 4;

/// An id, a slot in the table, and the slack of both.
const BYTES_PER_TERM: usize = 24;

pub(super) struct RecentTerms {
    generations: VecDeque<Generation>,
    forgotten_through: Commit,
    bytes_max: usize,
}

#[derive(Default)]
struct Generation {
    terms: TermList,
    ids: Vec<Id>,
    positions: HashTable<u32>,
    newest: Commit,
}

impl RecentTerms {
    pub fn new(forgotten_through: Commit, bytes_max: usize) -> Self {
        Self { generations: VecDeque::new(), forgotten_through, bytes_max }
    }

    /// Every term that a later commit numbered is remembered.
    pub fn forgotten_through(&self) -> Commit {
        self.forgotten_through
    }

    pub fn get(&self, term: TermRef<'_>) -> Option<Id> {
        let hash = term.stable_hash();
        self.generations.iter().find_map(|generation| {
            let position =
                generation.positions.find(hash, |&at| generation.terms.get(at as usize) == term)?;
            Some(generation.ids[*position as usize])
        })
    }

    pub fn insert(&mut self, term: TermRef<'_>, id: Id, commit: Commit) {
        if self.generations.back().is_none_or(|newest| newest.size_bytes() >= self.bytes_max / GENERATIONS) {
            self.generations.push_back(Generation::default());
        }
        let Generation { terms, ids, positions, newest } =
            self.generations.back_mut().expect("one was added");
        positions
            .insert_unique(term.stable_hash(), ids.len() as u32, |&at| terms.get(at as usize).stable_hash());
        terms.push(term);
        ids.push(id);
        *newest = commit;
    }

    /// Called between records, never within one, which must find all of its own terms.
    pub fn forget_excess(&mut self) {
        while self.size_bytes() > self.bytes_max
            && let Some(oldest) = self.generations.pop_front()
        {
            self.forgotten_through = oldest.newest;
        }
    }

    pub fn size_bytes(&self) -> usize {
        self.generations.iter().map(Generation::size_bytes).sum()
    }
}

impl Generation {
    fn size_bytes(&self) -> usize {
        self.terms.size_bytes() + self.ids.len() * BYTES_PER_TERM
    }
}
