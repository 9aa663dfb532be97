//! What tells one cluster's history of commits from every other.

use std::fmt;

use serde::{Deserialize, Serialize};

/// 128 random bits, written in hexadecimal.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct RandomId(pub u128);

impl fmt::Display for RandomId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}", self.0)
    }
}

impl From<RandomId> for String {
    fn from(id: RandomId) -> Self {
        id.to_string()
    }
}

impl TryFrom<String> for RandomId {
    type Error = std::num::ParseIntError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        u128::from_str_radix(&text, 16).map(Self)
    }
}

/// A stretch of one cluster's life in which each commit number has one meaning.
///
/// Founding a cluster begins its first epoch. A recovery may drop commits and use their numbers again, so it
/// begins another. Nodes exchange data only within an epoch.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Epoch {
    /// Drawn when the cluster is founded, and never changed.
    pub cluster_id: RandomId,
    /// 1 at the founding, and higher after each recovery.
    pub number: u32,
    /// Tells apart two recoveries from the same epoch, which get the same number. Zero in the first epoch.
    pub recovery_id: RandomId,
}

impl Epoch {
    /// The epoch in which a cluster is founded.
    pub fn first(cluster_id: RandomId) -> Self {
        Self { cluster_id, number: 1, recovery_id: RandomId::default() }
    }

    /// The epoch that a recovery from this one begins.
    pub fn next(self, recovery_id: RandomId) -> Self {
        Self { number: self.number + 1, recovery_id, ..self }
    }

    /// Whether a recovery began this epoch.
    pub fn is_recovered(self) -> bool {
        self.number > 1
    }

    /// Whether this is a later epoch of the same cluster.
    pub fn supersedes(self, other: Self) -> bool {
        self.cluster_id == other.cluster_id && self.number > other.number
    }
}

impl fmt::Display for Epoch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "cluster {}, epoch {}", self.cluster_id, self.number)?;
        if self.is_recovered() {
            write!(f, " (recovery {:08x})", self.recovery_id.0 as u32)?;
        }
        Ok(())
    }
}
