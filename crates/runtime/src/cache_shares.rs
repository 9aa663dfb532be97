//! The most that each cache may take of [`Pool::Cache`].
//!
//! They grow by force, and the cache of blocks evicts to make up for it. It has whatever they leave. So their limits together
//! must not pass the pool's.

use crate::{Memory, Pool};

/// Shares are counted in so many parts of the pool.
const PARTS: usize = 64;
/// Room for over 100,000 verdicts, unless that is over a quarter of the pool. Their cache forgets all when it is full.
const VERDICTS_BYTES_MIN: usize = 4 << 20;

#[derive(Debug, Clone, Copy)]
pub enum CacheShare {
    /// Adjacency lists and bitmaps, of all of a node's stores. They have what the others leave.
    DerivedStructures,
    BloomFilters,
    /// Whether a token may read a graph.
    Verdicts,
    /// The sizes of groups.
    Counts,
    /// The ids of terms that have been written lately.
    TermIds,
    /// The text of ids that have been read lately.
    Texts,
    /// The edges that a coordinator guesses a path's walk from.
    Hierarchies,
    /// Such edges that other nodes have offered.
    EdgeCopies,
    /// The members of classes.
    MemberSets,
    Plans,
    CheckedJwts,
}

impl CacheShare {
    const FIXED: [Self; 10] = [
        Self::BloomFilters,
        Self::Verdicts,
        Self::Counts,
        Self::TermIds,
        Self::Texts,
        Self::Hierarchies,
        Self::EdgeCopies,
        Self::MemberSets,
        Self::Plans,
        Self::CheckedJwts,
    ];

    pub fn bytes_max(self, memory: &Memory) -> usize {
        let pool_bytes = memory.limit(Pool::Cache);
        let parts = |count: usize| pool_bytes * count / PARTS;
        match self {
            Self::DerivedStructures => {
                pool_bytes - Self::FIXED.iter().map(|it| it.bytes_max(memory)).sum::<usize>()
            }
            Self::BloomFilters => parts(6),
            Self::Verdicts => VERDICTS_BYTES_MIN.clamp(parts(2), parts(16)),
            Self::Counts | Self::TermIds | Self::Texts | Self::Hierarchies | Self::MemberSets => parts(4),
            Self::EdgeCopies | Self::Plans => parts(2),
            Self::CheckedJwts => parts(1),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn together_they_fit_in_the_pool_and_leave_the_derived_structures_a_fair_part() {
        for (budget_mib, percent_min) in [(128, 25), (256, 35), (1 << 10, 45), (64 << 10, 45)] {
            let memory = Memory::new(budget_mib << 20);
            let pool_bytes = memory.limit(Pool::Cache);
            let derived_bytes = CacheShare::DerivedStructures.bytes_max(&memory);
            let fixed_bytes: usize = CacheShare::FIXED.iter().map(|it| it.bytes_max(&memory)).sum();
            assert!(fixed_bytes + derived_bytes <= pool_bytes, "{budget_mib} MiB");
            assert!(
                100 * derived_bytes >= percent_min * pool_bytes,
                "{budget_mib} MiB: {derived_bytes} of {pool_bytes}"
            );
        }
    }
}
