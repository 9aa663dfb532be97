//! The keys of JSON-LD that were dropped since no context maps them, as far as their sender is told.

use std::collections::BTreeSet;

const KEYS_MAX: usize = 20;

/// The first few different ones, each cut to 200 characters.
#[derive(Default)]
pub struct UnmappedKeys(BTreeSet<String>);

impl UnmappedKeys {
    /// Whether the key is new, and had room.
    pub fn note(&mut self, key: &str) -> bool {
        !self.is_full() && self.0.insert(format!("{key:.200}"))
    }

    /// Whether there may have been others.
    pub fn is_full(&self) -> bool {
        self.0.len() == KEYS_MAX
    }

    pub fn iter(&self) -> impl Iterator<Item = &str> {
        self.0.iter().map(String::as_str)
    }
}
