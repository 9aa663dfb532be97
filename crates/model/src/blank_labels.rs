//! The labels of new blank nodes.
//!
//! A client may see some of a write's blank nodes and not others. If labels were counted, or kept the numbers that a
//! document gave them, the gaps would tell it how many are hidden. So a label is a keyed hash, whose key is kept nowhere.

use std::fmt::{self, Display};

use siphasher::sip128::SipHasher24;

/// Labels the blank nodes of one document or request, apart from all others.
#[derive(Debug, Clone, Copy)]
pub struct BlankLabels(SipHasher24);

impl BlankLabels {
    /// The length of every label.
    pub const LABEL_BYTES: usize = 33;

    pub fn new(random: u128) -> Self {
        Self(SipHasher24::new_with_key(&random.to_le_bytes()))
    }

    /// The same for the same `name`.
    pub fn of(&self, name: &[u8]) -> impl Display + use<> {
        let hash = self.hash(name);
        fmt::from_fn(move |out| write!(out, "b{hash:032x}"))
    }

    /// The number that [`Self::of`] spells.
    pub fn hash(&self, name: &[u8]) -> u128 {
        self.0.hash(name).as_u128()
    }
}
