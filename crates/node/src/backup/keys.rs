//! Idempotency keys on their way into a backup, and out of one.

use hexad_log::{UsedKey, UsedKeys};
use hexad_model::{Commit, Error, Format, Result};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::Node;
use crate::load::Call;

/// See [`hexad_log::Log::used_keys`].
#[derive(Serialize, Deserialize)]
pub struct GetKeys {
    pub after: Commit,
    pub through: Commit,
}

impl GetKeys {
    pub const SINCE: Format = Format::V18;
}

impl Call for GetKeys {
    const PATH: &'static str = "/load/backup/keys";
    /// One generation of used keys and all refused ones, as they are fetched and sent on.
    const WORKING_BYTES: usize = 3 << 20;
    type Reply = UsedKeys;

    async fn answer(self, node: &Node) -> Result<UsedKeys> {
        node.log().used_keys(self.after, self.through, Instant::now() + Self::TIMEOUT).await
    }
}

/// See [`hexad_log::Log::use_keys`].
#[derive(Serialize, Deserialize)]
pub struct AddKeys(pub Vec<UsedKey>);

impl AddKeys {
    /// Each is an append of its own, and all of a call's are under way at once.
    pub const KEYS_MAX: usize = 256;
}

impl Call for AddKeys {
    const PATH: &'static str = "/load/backup/add-keys";
    const WORKING_BYTES: usize = Self::KEYS_MAX << 12;
    type Reply = ();

    async fn answer(self, node: &Node) -> Result<()> {
        if self.0.len() > Self::KEYS_MAX {
            return Err(Error::Invalid(format!("a call has at most {} keys", Self::KEYS_MAX)));
        }
        node.log().use_keys(&self.0, Instant::now() + Self::TIMEOUT).await
    }
}
