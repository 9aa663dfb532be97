//! Which terms a dictionary run holds, in a few bytes.
//!
//! The manifest has a copy of each run's inventory. So if a run is lost whole, a recovery knows which terms to look for
//! elsewhere, and can prove that it has found them all.
//!
//! Their ids would not tell: a bulk load reserves its ids long before it brings their terms, or never does, so the ids of a run can
//! have any pattern. But terms reach all replicas in the same order, and only neighbouring runs are merged. So every run holds
//! one unbroken stretch of that order, and every copy of a term records its place in it. A piece of a run holds what that
//! stretch has in a range of buckets, which the manifest names.

use hexad_model::{Commit, ShardId};
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use super::bucket_of_term_key;

/// A term's place in the order in which terms reach a shard.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Arrival {
    /// The commit that added the term.
    pub commit: Commit,
    /// Its term key. A bulk load may bring several files in one commit, in the order of their buckets.
    pub key: u64,
}

/// Two runs have the same inventory if they hold the same terms, however they were written.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Inventory {
    first: Arrival,
    last: Arrival,
    /// Covers each id with its text and its commit.
    #[serde(with = "postcard::fixint::le")]
    digest: u64,
}

impl Inventory {
    pub const EMPTY: Self = Self {
        first: Arrival { commit: Commit::MAX, key: u64::MAX },
        last: Arrival { commit: 0, key: 0 },
        digest: 0,
    };

    /// Terms may come in any order.
    pub fn add(&mut self, arrival: Arrival, term: &str) {
        let hash = XxHash3_64::oneshot_with_seed(arrival.key, term.as_bytes());
        self.digest = self.digest.wrapping_add(hash.wrapping_mul(weight_of(arrival.commit)));
        (self.first, self.last) = (self.first.min(arrival), self.last.max(arrival));
    }

    /// What the inventory of a bulk load's file becomes once its commit is known. The file says 0 for every term.
    pub fn adopted_at(self, commit: Commit) -> Self {
        Self {
            first: Arrival { commit, ..self.first },
            last: Arrival { commit, ..self.last },
            digest: self.digest.wrapping_mul(weight_of(commit)),
        }
    }

    /// Whether the shard's term of this arrival is in the run.
    pub fn contains(&self, arrival: Arrival) -> bool {
        (self.first..=self.last).contains(&arrival)
    }

    /// Whether two runs of one shard have a term in common.
    pub fn overlaps(&self, other: &Self) -> bool {
        self.first <= other.last && other.first <= self.last
    }

    /// The buckets that its terms lie in, if they are all of one commit, as those of a bulk load's file are.
    pub fn buckets(&self) -> Option<ShardId> {
        let [start, last] = [self.first, self.last].map(|arrival| bucket_of_term_key(arrival.key));
        (self.first.commit == self.last.commit).then_some(ShardId { start, end: last + 1 })
    }

    pub fn last_commit(&self) -> Commit {
        self.last.commit
    }
}

/// A factor, so that a load's digest can be given its commit without reading a term. It is odd, so that no bit of a hash is lost.
fn weight_of(commit: Commit) -> u64 {
    commit << 1 | 1
}
