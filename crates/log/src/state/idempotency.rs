//! Clients' idempotency keys, of which ten minutes' worth may be millions.
//!
//! The state holds only the latest. Each generation of them goes to a [file](crate::storage::KeyFiles) when it is
//! sealed, and the state lists the files until they expire. Both follow from the entries alone, so every voter
//! has the same files under the same names.
//!
//! A request may wait for any time in a paused node, so a key that is not found need not be new. Each file therefore
//! notes the first commit after its keys' ten minutes. A request whose node knew that commit before it arrived was sent
//! too late to repeat any of them. Any other is refused once the file has expired.
//!
//! A recovery from damaged logs may keep writes without their keys. Those keys count as expired early, and until their
//! promise has ended, a key that is not found is taken for new only on its sender's word.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use hexad_model::Commit;
use serde::{Deserialize, Serialize};

use super::recent::{GENERATION_KEYS, Generation, KeyUse, OPEN_KEY_BYTES, RecentKeys, SEALED_KEY_BYTES};
use crate::record::IdempotencyKey;

/// The promise is ten minutes; the rest allows for a leader whose clock runs fast.
const PROMISE_MS: u64 = 630_000;
/// In the time that is left, every running node hears that the promise has ended, and looks up the keys that it holds.
pub(super) const KEY_LIFE_MS: u64 = 660_000;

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
    /// The [`KeyFile::promise_end`] of that file, and of the generation that is not sealed yet.
    expired_promise_end: Commit,
    open_promise_end: Option<Commit>,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
struct KeyFile {
    /// The last commit of its generation.
    name: Commit,
    newest_ms: u64,
    keys: usize,
    /// The first commit that was made when all its keys were older than is promised.
    promise_end: Option<Commit>,
}

impl IdempotencyKeys {
    /// Takes one commit, and gives a generation if that is now to be filed.
    pub fn apply(
        &mut self,
        key: Option<IdempotencyKey>,
        commit: Commit,
        time_ms: u64,
    ) -> Option<Arc<Generation>> {
        for file in self.files.iter_mut().take_while(|file| is_past_promise(file.newest_ms, time_ms)) {
            file.promise_end.get_or_insert(commit);
        }
        if self.is_open_past_promise(time_ms) {
            self.open_promise_end.get_or_insert(commit);
        }
        let promise_end = self.open_promise_end.take_if(|_| key.is_some());
        let sealed = key.and_then(|IdempotencyKey { name, fingerprint, .. }| {
            self.recent.insert(name, KeyUse { commit, fingerprint }, time_ms)
        });
        let file = |it: &Generation| KeyFile {
            name: it.last,
            newest_ms: it.newest_ms,
            keys: it.keys.len(),
            promise_end,
        };
        self.files.extend(sealed.as_deref().map(file));

        let oldest_ms = time_ms.saturating_sub(KEY_LIFE_MS);
        while let Some(expired) = self.files.pop_front_if(|file| file.newest_ms < oldest_ms) {
            self.expired_through = expired.name;
            self.expired_promise_end = expired.promise_end.unwrap_or(commit);
        }
        self.recent.keep(OVERLAP_GENERATIONS, oldest_ms);
        sealed.filter(|generation| generation.last > self.expired_through)
    }

    /// Whether the promise on some keys has ended by `time_ms`, and no commit marks that yet. An idle log then makes one,
    /// or the requests that come next would all look as old as its last commit.
    pub fn awaits_commit(&self, time_ms: u64) -> bool {
        let mut ended = self.files.iter().take_while(|file| is_past_promise(file.newest_ms, time_ms));
        ended.any(|file| file.promise_end.is_none())
            || (self.is_open_past_promise(time_ms) && self.open_promise_end.is_none())
    }

    fn is_open_past_promise(&self, time_ms: u64) -> bool {
        self.recent.open_newest_ms().is_some_and(|newest_ms| is_past_promise(newest_ms, time_ms))
    }

    /// Whether it still has every key that a request may repeat which was sent after the commit `sent_after`.
    pub fn remembers_for(&self, sent_after: Commit) -> bool {
        sent_after >= self.expired_promise_end
    }

    /// Notes that some keys of the commits up to `commit` are lost. The log's time must begin again at 0.
    ///
    /// No key expires by itself so early, so this needs no field of its own, and works in every format.
    pub fn lose_some_through(&mut self, commit: Commit) {
        self.expired_promise_end = commit;
        self.open_promise_end = None;
        self.files.iter_mut().for_each(|file| (file.newest_ms, file.promise_end) = (0, None));
        self.recent.restart_time();
    }

    /// For how long after `time_ms` a request may still repeat a key that was [lost](Self::lose_some_through).
    pub fn loss_left(&self, time_ms: u64) -> Option<Duration> {
        PROMISE_MS.checked_sub(time_ms).filter(|_| self.expired_promise_end > 0).map(Duration::from_millis)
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

fn is_past_promise(used_ms: u64, time_ms: u64) -> bool {
    used_ms + PROMISE_MS < time_ms
}
