//! The idempotency keys of the writes in a backup, so that one which is sent again to the restored cluster applies once.

use std::time::{SystemTime, UNIX_EPOCH};

use hexad_log::{UsedKey, UsedKeys};
use hexad_model::{Commit, Error, Result};
use hexad_node::backup::{AddKeys, GetKeys};
use serde::{Deserialize, Serialize};

use crate::cluster::Cluster;

const NAME_DIGITS: usize = 32;

#[derive(Clone, Serialize, Deserialize)]
pub struct SavedKeys {
    /// Only for people. Two machines' clocks cannot tell whether a write may still be repeated.
    saved_at_unix_s: u64,
    /// Each is a name and a fingerprint, in hexadecimal digits.
    keys: Vec<String>,
}

fn now_unix_s() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_secs())
}

impl SavedKeys {
    /// Those of the commits up to `through`. `None` if there are none, or the cluster cannot list them: a log that has
    /// stopped must not cost a backup whose quads have been read.
    pub fn fetch(cluster: &Cluster, through: Commit) -> Option<Self> {
        let warn = |error: &Error| eprintln!("warning: this backup has no idempotency keys: {error}");
        Self::try_fetch(cluster, through).inspect_err(warn).ok()?
    }

    fn try_fetch(cluster: &Cluster, through: Commit) -> Result<Option<Self>> {
        let (mut keys, mut next) = (Vec::new(), (cluster.layout().format >= GetKeys::SINCE).then_some(0));
        while let Some(after) = next {
            let UsedKeys { keys: found, rest_after } =
                cluster.ask_anyone_briefly(&GetKeys { after, through })?;
            keys.extend(found.iter().map(|key| format!("{:0NAME_DIGITS$x}{:x}", key.name, key.fingerprint)));
            next = rest_after;
        }
        Ok((!keys.is_empty()).then(|| Self { saved_at_unix_s: now_unix_s(), keys }))
    }

    /// Call it only once the backup's quads are in the cluster, since a repeat is then told that its write is there.
    pub fn restore(&self, cluster: &Cluster) -> Result<()> {
        cluster.layout().format.require(GetKeys::SINCE, "restoring idempotency keys")?;
        self.keys.chunks(AddKeys::KEYS_MAX).try_for_each(|texts| {
            let keys = texts.iter().map(|text| parse(text)).collect::<Option<_>>();
            let keys =
                keys.ok_or_else(|| Error::Corrupt("the backup's idempotency keys do not decode".into()))?;
            cluster.ask_anyone(&AddKeys(keys))
        })
    }
}

fn parse(text: &str) -> Option<UsedKey> {
    let (name, fingerprint) = text.split_at_checked(NAME_DIGITS)?;
    Some(UsedKey {
        name: u128::from_str_radix(name, 16).ok()?,
        fingerprint: u64::from_str_radix(fingerprint, 16).ok()?,
    })
}
