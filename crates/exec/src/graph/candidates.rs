//! The values that a variable of a multiway join may still take, and their intersection with a node's neighbours.
//!
//! A list that stays the same for many intersections is worth indexing, and how many there will be is not known. So
//! each index is built once the intersections without it have cost about as much as it will:
//!
//! | with | an intersection takes |
//! | --- | --- |
//! | nothing | a binary search for each node of the shorter list |
//! | a bitmap of the list | one test for each neighbour |
//! | tallies of every node's neighbours in the list | one look-up, if it is empty or only its size is needed |

use super::{Adjacency, Node};

/// A binary search costs about as much as testing this many bits.
const PROBES_PER_SEARCH: usize = 16;
/// Tallies are made when the intersections have taken one part in so many of the steps that tallying will.
const TALLY_PARTS: usize = 8;

/// A sorted list of nodes.
#[derive(Default)]
pub(super) struct Candidates<'a> {
    /// The list is the first `own_len` of `own` if there are any, and otherwise `borrowed`.
    borrowed: &'a [Node],
    own: Vec<Node>,
    own_len: usize,
    /// What intersections with the present list have taken.
    spent_steps: usize,
    bitmap: Vec<u64>,
    is_in_bitmap: bool,
    /// For each node, `tally_base` plus the number of its neighbours in the list. Raising the base resets them all.
    /// Empty if this list is never tallied.
    tallies: Vec<u64>,
    tally_base: u64,
    /// What making them would take, once that is known.
    tally_steps: Option<usize>,
    is_tallied: bool,
}

impl<'a> Candidates<'a> {
    pub fn of(nodes: &'a [Node]) -> Self {
        Self { borrowed: nodes, ..Self::default() }
    }

    /// An empty list, which can be the output of an intersection with up to `len` neighbours.
    pub fn with_room_for(len: usize) -> Self {
        Self { own: vec![0; len + 1], ..Self::default() }
    }

    /// Must come before [`Candidates::intersect`]. The graph has this many `nodes`.
    pub fn prepare_to_intersect(&mut self, nodes: usize, may_tally: bool) {
        (self.bitmap, self.tallies) =
            (vec![0; nodes.div_ceil(64)], vec![0; if may_tally { nodes } else { 0 }]);
    }

    #[inline]
    pub fn nodes(&self) -> &[Node] {
        if self.own_len == 0 { self.borrowed } else { &self.own[..self.own_len] }
    }

    #[inline]
    pub fn replace_with(&mut self, nodes: &'a [Node]) {
        if std::mem::take(&mut self.is_in_bitmap) {
            let mut bitmap = std::mem::take(&mut self.bitmap);
            self.nodes().iter().for_each(|&node| bitmap[node as usize / 64] = 0);
            self.bitmap = bitmap;
        }
        (self.borrowed, self.own_len) = (nodes, 0);
        (self.spent_steps, self.tally_steps, self.is_tallied) = (0, None, false);
    }

    #[inline]
    pub fn is_tallied(&self) -> bool {
        self.is_tallied
    }

    /// How many of the node's neighbours are in the list, if that is known.
    #[inline]
    pub fn tally(&self, node: Node) -> Option<u64> {
        self.is_tallied.then(|| self.tallies[node as usize].saturating_sub(self.tally_base))
    }

    /// Replaces `output` with those of some node's `neighbours` that are in the list. `reversed` leads from any
    /// neighbour back to such nodes. Gives the steps that it took.
    #[inline]
    pub fn intersect(&mut self, neighbours: &[Node], reversed: &Adjacency, output: &mut Self) -> usize {
        output.replace_with(&[]);
        let len = self.nodes().len();
        let search_steps = PROBES_PER_SEARCH * len.min(neighbours.len());
        let wants_bitmap = neighbours.len() <= search_steps;
        if wants_bitmap && !self.is_in_bitmap && self.spent_steps + search_steps >= len {
            let mut bitmap = std::mem::take(&mut self.bitmap);
            self.nodes().iter().for_each(|&node| bitmap[node as usize / 64] |= 1 << (node % 64));
            (self.bitmap, self.is_in_bitmap) = (bitmap, true);
        }
        // Every node is written, and then kept or overwritten, because a branch could not be predicted.
        let (own, mut found) = (&mut output.own[..], 0);
        let steps = if wants_bitmap && self.is_in_bitmap {
            for &node in neighbours {
                own[found] = node;
                found += (self.bitmap[node as usize / 64] >> (node % 64) & 1) as usize;
            }
            neighbours.len()
        } else {
            let (shorter, longer) =
                if len < neighbours.len() { (self.nodes(), neighbours) } else { (neighbours, self.nodes()) };
            for node in shorter {
                own[found] = *node;
                found += usize::from(longer.binary_search(node).is_ok());
            }
            search_steps
        };
        output.own_len = found;
        self.spent_steps += steps;
        if self.tallies.is_empty() || self.is_tallied { steps } else { steps + self.tally_if_due(reversed) }
    }

    /// Gives the steps that it took.
    fn tally_if_due(&mut self, reversed: &Adjacency) -> usize {
        if self.tally_steps.is_none() && self.spent_steps >= self.nodes().len() {
            self.tally_steps = Some(self.nodes().iter().map(|&node| reversed.of(node).len()).sum());
        }
        let Some(steps) = self.tally_steps.filter(|&steps| steps <= TALLY_PARTS * self.spent_steps) else {
            return 0;
        };
        // No tally is larger than the number of nodes.
        self.tally_base += self.tallies.len() as u64 + 1;
        let (mut tallies, base) = (std::mem::take(&mut self.tallies), self.tally_base);
        for &neighbour in self.nodes() {
            for &node in reversed.of(neighbour) {
                tallies[node as usize] = tallies[node as usize].max(base) + 1;
            }
        }
        (self.tallies, self.is_tallied) = (tallies, true);
        steps
    }
}
