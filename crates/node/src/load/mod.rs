//! A node's part in a bulk load, which is small on purpose.
//!
//! The client parses, sorts and writes finished store files on its own cores. A node passes the client's
//! records to the log, answers questions about terms, keeps the files that it is sent, and links them into a
//! shard when the log says so. None of that needs memory in proportion to the load, or takes much from queries.

mod calls;
mod janitor;
mod staging;

pub use calls::{
    ADDRESSEE_HEADER, Call, CountQuads, GetEpoch, GetLayout, IdsOf, ListStaged, QuadsAfter, ReadCommit,
    TermsOf, addressee,
};
pub(crate) use janitor::{expire_abandoned, remove_ended};
pub use staging::Upload;
pub(crate) use staging::{FOLDER, adopt, intact_files, remove_all_but};
