//! Conditional writes: `If-Match` and `If-None-Match` on one graph.
//!
//! A graph's version is a hash of its triples. So it is the same on every node, nothing is stored for it, and it
//! stays valid across restarts, restores and writes to other graphs. The price is that a write which names a
//! version reads the whole graph.

use hexad_model::{AnswerRows, Result};
use spargebra::term::GraphName;
use xxhash_rust::xxh3::xxh3_128_with_seed;

use crate::AnswerSink;

/// A hash of a set of triples, which does not depend on the order in which they come.
#[derive(Debug, Clone, Copy, Default)]
pub struct GraphDigest {
    pub triples: u64,
    /// The sum of the triples' hashes.
    pub version: u128,
}

impl GraphDigest {
    /// Adds rows of a subject, a predicate and an object.
    pub fn add(&mut self, batch: &AnswerRows) {
        for row in 0..batch.rows {
            // Each term's hash seeds the next, so that a term counts together with its position and its row.
            let hash = batch.row(row).flatten().fold(0, |before: u128, term| {
                xxh3_128_with_seed(term.encoded().as_bytes(), before as u64) ^ before.rotate_left(32)
            });
            self.version = self.version.wrapping_add(hash);
        }
        self.triples += batch.rows as u64;
    }
}

impl AnswerSink for GraphDigest {
    async fn rows(&mut self, batch: AnswerRows) -> Result<()> {
        self.add(&batch);
        Ok(())
    }
}

/// The value of an `If-Match` or `If-None-Match` header.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum GraphVersions {
    /// `*`: the graph exists.
    Any,
    /// The graph exists, and has one of these [versions](GraphDigest::version).
    Listed(Vec<u128>),
}

/// A condition on one graph, under which an update may commit.
#[derive(Debug, Clone)]
pub struct Precondition {
    pub graph: GraphName,
    pub if_match: Option<GraphVersions>,
    pub if_none_match: Option<GraphVersions>,
}

impl Precondition {
    /// Whether it takes all of the graph's triples to decide. Otherwise the first is enough.
    pub(super) fn needs_digest(&self) -> bool {
        [&self.if_match, &self.if_none_match].into_iter().flatten().any(|it| *it != GraphVersions::Any)
    }

    /// Whether a graph with this digest meets the condition.
    pub fn holds(&self, digest: &GraphDigest) -> bool {
        let exists = digest.triples > 0 || self.graph == GraphName::DefaultGraph;
        let matches = |versions: &GraphVersions| match versions {
            GraphVersions::Any => exists,
            GraphVersions::Listed(versions) => exists && versions.contains(&digest.version),
        };
        self.if_match.as_ref().is_none_or(matches) && !self.if_none_match.as_ref().is_some_and(matches)
    }
}
