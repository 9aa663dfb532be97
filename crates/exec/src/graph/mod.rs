//! Graph algorithms over edges that fit in one node's memory.
//!
//! Closures and cyclic joins visit each edge many times. Through the indexes every visit is a seek, and usually a
//! message. So where the edges are few enough, they are read once, copied to some shards, and laid out as adjacency
//! arrays over densely numbered nodes. Each of those shards then computes its own share of the answer.
//!
//! ```text
//! adjacency    numbers the nodes, and builds the arrays
//! components   strongly connected components, and the acyclic graph between them
//! reach        bit-parallel search of that graph
//! tries        the relations of a cyclic pattern, in both directions
//! sampling     estimates their join, and orders its variables
//! multiway     the worst-case optimal join
//! candidates   the intersections that it is made of
//! ```

mod adjacency;
mod candidates;
mod components;
mod multiway;
mod reach;
mod sampling;
mod tries;

use hexad_model::Result;

pub(crate) use self::adjacency::{Adjacency, EdgeLists, Node, Numbering};
pub(crate) use self::components::Condensation;
pub(crate) use self::multiway::{Multiway, Part};
pub(crate) use self::reach::{Counters, Mask, Search};
pub(crate) use self::sampling::{JoinOrder, choose_order};
pub(crate) use self::tries::Tries;
use crate::operator::Site;

/// Following an edge in memory costs about this many times less than handling a row.
const STEPS_PER_ROW: usize = 8;
/// A small part of a morsel.
const STEPS_PER_PAUSE: usize = 16 << 10;

/// Counts an algorithm's steps, and lets the scheduler interrupt it now and then.
pub(crate) struct Meter<'a> {
    site: &'a dyn Site,
    steps: usize,
}

impl<'a> Meter<'a> {
    pub fn new(site: &'a dyn Site) -> Self {
        Self { site, steps: 0 }
    }

    /// Fails if the query has been abandoned or is out of time.
    #[inline]
    pub async fn charge(&mut self, steps: usize) -> Result<()> {
        self.steps += steps;
        if self.steps < STEPS_PER_PAUSE {
            return Ok(());
        }
        self.site.pace(std::mem::take(&mut self.steps) / STEPS_PER_ROW).await
    }
}
