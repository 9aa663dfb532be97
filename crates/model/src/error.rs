//! Failures, classified by what the client should do about them. They keep their class and their cause across the
//! wire. A message is only for people: whatever a decision depends on is a variant or a field.

use serde::{Deserialize, Serialize};

/// The HTTP header by which a node says that it has refused a request, and changed nothing. A status alone may be a
/// proxy's, given after the request was carried out.
pub const REFUSED_HEADER: &str = "hexad-refused";
/// The HTTP header by which a client says that it did not send its idempotency key before the last recovery.
pub const NEW_KEY_HEADER: &str = "hexad-new-key";

/// Beside [`NEW_KEY_HEADER`] in an answer: the recovery was at least this many milliseconds ago.
pub const RECOVERY_AGE_HEADER: &str = "hexad-recovery-age";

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
    KeyReused { commit: crate::CommitNumber },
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
    #[error("node {node} is unreachable: {cause}")]
    Unreachable { node: crate::NodeId, cause: Cause },
    /// A shard or the log cannot be reached on any replica. Nothing changed.
    #[error("unavailable: {0}")]
    Unavailable(String),
    /// As [`Error::Unavailable`], but all that is known is that the commit log did not answer in time. Voters that are
    /// short of cores cause that too. [`Error::is_unavailable`] covers both.
    #[error("unavailable: {0}")]
    LogUnanswered(String),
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
    /// The client has no right to do this. Nothing changed.
    #[error("{0}")]
    Forbidden(String),
    /// The past snapshot that was asked for is no longer kept.
    #[error("{0}")]
    Gone(String),
    /// A `SERVICE` works, but has reached its limit on solutions or requests, which `SILENT` must not hide. It leaves that
    /// operator as [`Error::Invalid`], and so is never sent.
    #[error("{0}")]
    #[serde(skip)]
    Capped(String),
}

impl Error {
    /// Whether a shard or the log is out of reach, for whatever reason. Nothing has changed then.
    pub fn is_unavailable(&self) -> bool {
        matches!(self, Self::Unavailable(_) | Self::LogUnanswered(_))
    }
}

/// Why a node is [unreachable](Error::Unreachable). If no replica does better, this decides whether the client is told
/// of overload or of an outage.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum Cause {
    /// It has handled the request, but has no room for the reply. That cannot be an [`Error::Overloaded`], which says
    /// that nothing has changed.
    #[error("its queues are full")]
    QueuesFull,
    /// Its replica is sound and is applying commits, but more slowly than they come.
    #[error("cannot serve shard {shard}: it has not yet applied commit {commit}")]
    Behind { shard: crate::ShardId, commit: crate::Commit },
    /// It answers, but its disk takes no spill.
    #[error("it cannot spill: {0}")]
    CannotSpill(String),
    /// It is silent or broken, or does not have what it was asked for.
    #[error("{0}")]
    Failed(String),
}

impl Cause {
    /// Whether the node only has too much work, and so is worth waiting for.
    pub fn is_overload(&self) -> bool {
        match self {
            Self::QueuesFull | Self::Behind { .. } => true,
            Self::CannotSpill(_) | Self::Failed(_) => false,
        }
    }
}

impl From<std::io::Error> for Error {
    fn from(error: std::io::Error) -> Self {
        Self::Disk(error.to_string())
    }
}
