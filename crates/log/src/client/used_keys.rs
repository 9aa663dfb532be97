//! Taking the idempotency keys out of one log and putting them into another, for a backup and its restore.

use futures::future::try_join_all;
use hexad_model::{Commit, Error, Result};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::{Log, append};
use crate::record::{IdempotencyKey, Outcome, Record};
use crate::state::{IdempotencyKeys, Key, KeyUse};
use crate::voter::keys::FetchKeys;

/// The hash of a key's name, and the fingerprint of the request that has used it. That is 0 if the key was only refused,
/// which makes a later sending look for its verdict.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct UsedKey {
    pub name: u128,
    pub fingerprint: u64,
}

/// A few thousand used keys at most, and with the last of those the refused ones.
#[derive(Debug, Serialize, Deserialize)]
pub struct UsedKeys {
    pub keys: Vec<UsedKey>,
    /// If there may be more, they are of the commits after this.
    pub rest_after: Option<Commit>,
}

/// Where the leader has the first keys after some commit.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum NextKeys {
    /// In the file of this name.
    Filed(Commit),
    /// These are the last, each with its commit, and all that were lately refused.
    Latest(Vec<(Commit, UsedKey)>),
}

impl NextKeys {
    pub(crate) fn after(commit: Commit, keys: &IdempotencyKeys, refused: impl Iterator<Item = Key>) -> Self {
        let refused = refused.map(|name| (0, UsedKey { name: name.bits(), fingerprint: 0 }));
        let latest =
            || Self::Latest(keys.recent.open_keys().filter_map(with_commit).chain(refused).collect());
        keys.file_names().find(|&name| name > commit).map_or_else(latest, Self::Filed)
    }
}

/// The keys of small loads have no fingerprint. A loader's calls name their cluster, so no other takes them.
fn with_commit((name, KeyUse { commit, fingerprint }): (Key, KeyUse)) -> Option<(Commit, UsedKey)> {
    (fingerprint != 0).then(|| (commit, UsedKey { name: name.bits(), fingerprint }))
}

impl Log {
    /// The first of the keys that the log remembers from the commits after `after` and up to `through`.
    pub async fn used_keys(&self, after: Commit, through: Commit, deadline: Instant) -> Result<UsedKeys> {
        let (found, rest_after) = match self.append(Record::ReadKeysAfter(after), deadline).await? {
            Outcome::KeysAfter(NextKeys::Latest(keys)) => (keys, None),
            Outcome::KeysAfter(NextKeys::Filed(name)) => {
                let leader = self.leader().ok_or_else(|| self.0.unreachable("it knows of no leader"))?;
                let generation = self.0.env.net.call(leader, FetchKeys { name }).await?;
                let rest_after = if name < through { name } else { Commit::MAX };
                (generation.keys.iter().copied().filter_map(with_commit).collect(), Some(rest_after))
            }
            Outcome::Refused(reason) => return Err(Error::Invalid(reason)),
            other => {
                return Err(Error::Internal(format!("the log was asked for its keys, and said {other:?}")));
            }
        };
        let is_wanted =
            |(commit, key): &(Commit, UsedKey)| after < *commit && *commit <= through || key.fingerprint == 0;
        Ok(UsedKeys { keys: found.into_iter().filter(is_wanted).map(|(_, key)| key).collect(), rest_after })
    }

    /// Uses up each of these keys that is unused, in a commit that its request then gets for an answer.
    pub async fn use_keys(&self, keys: &[UsedKey], deadline: Instant) -> Result<()> {
        let use_up = |&UsedKey { name, fingerprint }: &UsedKey| {
            let key = IdempotencyKey { name: Key::new(name), fingerprint, unused_through: None };
            append::ask_for_key(&self.0, Record::WithdrawSendings(key), deadline)
        };
        try_join_all(keys.iter().map(use_up)).await.map(drop)
    }
}
