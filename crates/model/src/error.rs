//! Failures, classified by what the client should do about them. They keep their class across the wire.

use serde::{Deserialize, Serialize};

/// The HTTP header by which a node says that it has refused a request, and changed nothing. A status alone may be a
/// proxy's, given after the request was carried out.
pub const REFUSED_HEADER: &str = "hexad-refused";

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum Error {
    /// The request does not parse. Lines and columns count from 1.
    #[error("line {line}, column {column}: {message}")]
    Syntax { message: String, line: u64, column: u64 },
    /// The request parses, but is at fault.
    #[error("{0}")]
    Invalid(String),
    /// What an update read was overwritten before it could commit.
    #[error("conflict: {0}")]
    Conflict(String),
    /// The request's idempotency key came with another request before. Nothing changed.
    #[error(
        "this Idempotency-Key belongs to another request, which made commit {commit}; nothing was changed"
    )]
    KeyReused { commit: crate::Commit },
    /// The graph is not in the state that a conditional request asked for. Nothing changed.
    #[error("the graph does not meet the request's If-Match or If-None-Match; nothing was changed")]
    PreconditionFailed,
    /// The request needs more memory or spill space than it can ever get.
    #[error("over budget: {0}")]
    OverBudget(String),
    /// Too busy now; the same request may succeed later.
    #[error("overloaded: {0}")]
    Overloaded(String),
    /// As [`Error::Overloaded`], but it may last for minutes, so the node does not wait for it to pass.
    #[error("overloaded: {0}")]
    Exhausted(String),
    /// This node did not answer, or cannot serve what it was asked for. Another replica may.
    #[error("node {node} is unreachable: {reason}")]
    Unreachable { node: crate::NodeId, reason: String },
    /// A shard or the log cannot be reached on any replica. Nothing changed.
    #[error("unavailable: {0}")]
    Unavailable(String),
    /// Out of time. The outcome of a write is unknown.
    #[error("timed out: {0}")]
    Timeout(String),
    /// Stored or received bytes fail their checksum, or a file is missing or too short. Such a file is set aside
    /// until a good copy is safe.
    #[error("corrupt data: {0}")]
    Corrupt(String),
    /// Bytes pass their checksum but do not decode, so another version of hexad wrote them. A node that finds such
    /// bytes in its own folder stops, and leaves them as they are.
    #[error("unknown format: {0}; start the version of hexad that wrote it")]
    UnknownFormat(String),
    /// An I/O error, or a full disk. It says nothing about what is stored, so the operation is tried again.
    #[error("disk error: {0}")]
    Disk(String),
    /// Our bug.
    #[error("internal error: {0}")]
    Internal(String),
    /// Several tasks of one query have filled a node's memory between them. It may fit if they run one at a time.
    #[error("over budget: {0}")]
    Crowded(String),
}

impl From<std::io::Error> for Error {
    fn from(error: std::io::Error) -> Self {
        Self::Disk(error.to_string())
    }
}
