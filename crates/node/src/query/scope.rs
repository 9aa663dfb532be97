//! What a query may see: one snapshot, and some of its graphs.

use hexad_log::ReadPoint;
use hexad_model::{AllowedGraphs, SnapshotName};

/// To a query, nothing outside its scope exists.
#[derive(Debug, Clone)]
pub struct ReadScope {
    pub snapshot: SnapshotChoice,
    /// By the client's rights of now, however old the snapshot is.
    pub graphs: AllowedGraphs,
}

impl ReadScope {
    /// All graphs, with every write that has been acknowledged.
    pub const LATEST: Self = Self { snapshot: SnapshotChoice::Latest, graphs: AllowedGraphs::ALL };
}

#[derive(Debug, Clone)]
pub enum SnapshotChoice {
    /// Each attempt has the log confirm one.
    Latest,
    /// As [`Self::Latest`], to learn whether this earlier one is kept, and where.
    Past(SnapshotName),
    /// Every attempt reads this one, as when a streamed answer has named its commit.
    Fixed(ReadPoint),
    /// As [`Self::Fixed`], for a query that is part of a write. Under overload it waits, where others are refused.
    OfWrite(ReadPoint),
}
