//! The text that the last calls of an attempt have brought along with their rows.
//!
//! It is not put into the node's cache, which could drop it before it is used. The next such call would bring it again anyway.

use hexad_model::{Id, TermList, TermRef};
use rustc_hash::FxHashMap;

use crate::budget::Grant;

/// An entry of a table that may just have doubled.
const ENTRY_BYTES: usize = 40;

pub(crate) struct BroughtText {
    positions: FxHashMap<Id, u32>,
    terms: TermList,
    grant: Grant,
}

impl BroughtText {
    pub fn new(grant: Grant) -> Self {
        Self { positions: FxHashMap::default(), terms: TermList::default(), grant }
    }

    /// Without room it keeps nothing, and the text is fetched like any other.
    pub fn add(&mut self, ids: Vec<Id>, terms: TermList) {
        let text_bytes = self.terms.size_bytes() + terms.size_bytes();
        let bytes = 2 * text_bytes + (self.terms.len() + ids.len()) * ENTRY_BYTES;
        if ids.len() == terms.len() && self.grant.try_reserve_spillable(bytes) {
            self.positions.extend(ids.into_iter().zip(self.terms.len() as u32..));
            self.terms.append(terms);
        }
    }

    #[inline]
    pub fn get(&self, id: Id) -> Option<TermRef<'_>> {
        self.positions.get(&id).map(|&position| self.terms.get(position as usize))
    }
}
