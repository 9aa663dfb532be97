//! Clients' idempotency keys, of which ten minutes' worth may be millions.
//!
//! The state holds only the latest. Each generation of them goes to a [file](crate::storage::KeyFiles) when it is
//! sealed, and the state lists the files until they expire. Both follow from the entries alone, so every voter
//! has the same files under the same names.

use std::collections::VecDeque;
use std::sync::Arc;

use hexad_model::Commit;
use serde::{Deserialize, Serialize};

use super::recent::{GENERATION_KEYS, Generation, KeyUse, OPEN_KEY_BYTES, RecentKeys, SEALED_KEY_BYTES};
use crate::record::IdempotencyKey;

/// The promise is ten minutes; the rest allows for a leader whose clock runs fast.
const KEY_LIFE_MS: u64 = 11 * 60 * 1000;

/// A generation stays in the state for a while after it is filed, so that a write whose key was looked for in
/// the files just before need not look again.
const OVERLAP_GENERATIONS: usize = 1;

/// The most memory that the latest keys take, in a leader's two copies of the state.
pub(crate) const RECENT_BYTES_MAX: usize =
    2 * GENERATION_KEYS * (OPEN_KEY_BYTES + OVERLAP_GENERATIONS * SEALED_KEY_BYTES);

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct IdempotencyKeys {
    pub recent: RecentKeys,
    /// Oldest first.
    files: VecDeque<KeyFile>,
    /// The name of the last file that has expired.
    expired_through: Commit,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
struct KeyFile {
    /// The last commit of its generation.
    name: Commit,
    newest_ms: u64,
    keys: usize,
}

impl IdempotencyKeys {
    /// Takes one commit, and gives a generation if that is now to be filed.
    pub fn apply(
        &mut self,
        key: Option<IdempotencyKey>,
        commit: Commit,
        time_ms: u64,
    ) -> Option<Arc<Generation>> {
        let sealed = key.and_then(|IdempotencyKey { name, fingerprint }| {
            self.recent.insert(name, KeyUse { commit, fingerprint }, time_ms)
        });
        let file = |it: &Generation| KeyFile { name: it.last, newest_ms: it.newest_ms, keys: it.keys.len() };
        self.files.extend(sealed.as_deref().map(file));

        let oldest_ms = time_ms.saturating_sub(KEY_LIFE_MS);
        while let Some(expired) = self.files.pop_front_if(|file| file.newest_ms < oldest_ms) {
            self.expired_through = expired.name;
        }
        self.recent.keep(OVERLAP_GENERATIONS, oldest_ms);
        sealed.filter(|generation| generation.last > self.expired_through)
    }

    pub fn file_names(&self) -> impl Iterator<Item = Commit> {
        self.files.iter().map(|file| file.name)
    }

    pub fn expired_through(&self) -> Commit {
        self.expired_through
    }

    /// How many keys are in the files that a commit at `time_ms` would leave.
    pub fn filed_at(&self, time_ms: u64) -> usize {
        self.files.iter().filter(|file| file.newest_ms + KEY_LIFE_MS >= time_ms).map(|file| file.keys).sum()
    }
}
