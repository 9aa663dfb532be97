//! The terms that were numbered lately, so that two writers who both missed a term get the same id for it.

use std::collections::VecDeque;

use hashbrown::HashTable;
use hexad_model::{Commit, Id, TermList, TermRef};

/// The memory is given up a generation at a time, so about this share of it is in use.
const GENERATIONS: usize = 4;

/// An id, a slot in the table, and the slack of both.
const BYTES_PER_TERM: usize = 28;

pub(super) struct RecentTerms {
    generations: VecDeque<Generation>,
    forgotten_through: Commit,
    bytes_max: usize,
}

#[derive(Default)]
struct Generation {
    terms: TermList,
    ids: Vec<Id>,
    /// With a part of each hash, so that neither a miss nor a growing table reads any text.
    positions: HashTable<(Fingerprint, u32)>,
    newest: Commit,
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct Fingerprint(u32);

impl Fingerprint {
    fn of(term: TermRef<'_>) -> Self {
        Self((term.stable_hash() >> 32) as u32)
    }

    /// A table takes bits from both ends.
    fn hash(self) -> u64 {
        u64::from(self.0) << 32 | u64::from(self.0)
    }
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
        let wanted = Fingerprint::of(term);
        self.generations.iter().find_map(|Generation { terms, ids, positions, .. }| {
            let (_, at) =
                positions.find(wanted.hash(), |&(it, at)| it == wanted && terms.get(at as usize) == term)?;
            Some(ids[*at as usize])
        })
    }

    pub fn has_hash(&self, stable_hash: u64) -> bool {
        let wanted = Fingerprint((stable_hash >> 32) as u32);
        self.generations.iter().any(|Generation { terms, positions, .. }| {
            let is_it =
                |&(it, at): &(_, u32)| it == wanted && terms.get(at as usize).stable_hash() == stable_hash;
            positions.find(wanted.hash(), is_it).is_some()
        })
    }

    pub fn insert(&mut self, term: TermRef<'_>, id: Id, commit: Commit) {
        if self.generations.back().is_none_or(|newest| newest.size_bytes() >= self.bytes_max / GENERATIONS) {
            self.generations.push_back(Generation::default());
        }
        let Generation { terms, ids, positions, newest } =
            self.generations.back_mut().expect("one was added");
        let fingerprint = Fingerprint::of(term);
        positions.insert_unique(fingerprint.hash(), (fingerprint, ids.len() as u32), |(it, _)| it.hash());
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
