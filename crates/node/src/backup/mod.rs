//! A node's part in a backup by files, and in its restore. The data goes between the nodes and the place, and the
//! client only directs them.
//!
//! ```text
//! place    a shared folder or an S3 prefix
//! share    the threads that call a shared folder
//! chunks   how a shard's files lie there
//! jobs     work that outlasts the call that asks for it
//! save     a replica writes its files
//! stage    a replica makes a load's files of a backup's
//! extras   the part of the layout that comes along
//! keys     the idempotency keys that come along
//! last_write  what tells a cluster from an old copy of it
//! ```

mod chunks;
mod extras;
mod jobs;
mod keys;
mod last_write;
mod place;
mod save;
mod share;
mod stage;

pub use chunks::{MARKER, ShardBackup};
pub use extras::{AddPrefix, AddRevoked, AddToken, CALL_NAME_HEADER, GetRevoked, GetTokens, Order, Protect};
pub(crate) use jobs::BackupJobs;
pub use jobs::JobOutcome;
pub use keys::{AddKeys, GetKeys};
pub use last_write::GetLastWrite;
pub use place::{Place, PlaceAddress};
pub use save::SaveShard;
pub use stage::{StageBackup, StagedBackup};
