//! Searches an acyclic graph from many origins at once, with one bit for each
//! (Then et al., "The More the Merrier: Efficient Multi-Source Graph Traversal", 2014).
//!
//! Components are visited in topological order. So when a component's turn comes, all the origins that reach it are
//! known, and its edges are followed once for all of them. Only components that some origin reaches are touched.

use std::collections::BinaryHeap;

use super::{Condensation, Node};

/// A set of origins, by their positions in the list that a search started from.
pub(crate) type Mask = u128;

/// One search after another, over the same graph.
pub(crate) struct Search<'a> {
    graph: &'a Condensation,
    /// For each component, the origins that are known to reach it. All are empty between two searches.
    masks: Vec<Mask>,
    /// The components whose masks are not empty.
    pending: BinaryHeap<Node>,
    /// The origins that have not had their turn, each with its own bit. The next is last.
    origins: Vec<(Node, Mask)>,
    zero_steps: bool,
}

impl<'a> Search<'a> {
    /// With `zero_steps`, an origin reaches itself even if it is on no cycle.
    pub fn new(graph: &'a Condensation, zero_steps: bool) -> Self {
        let masks = vec![0; graph.is_cyclic.len()];
        Self { graph, masks, pending: BinaryHeap::new(), origins: Vec::new(), zero_steps }
    }

    /// `origins` are different components in ascending order, as many as a [`Mask`] has bits at most.
    pub fn start(&mut self, origins: impl Iterator<Item = Node>) {
        assert!(self.pending.is_empty(), "the search before has ended");
        for (bit, origin) in origins.enumerate() {
            self.masks[origin as usize] = 1 << bit;
            self.pending.push(origin);
            self.origins.push((origin, 1 << bit));
        }
    }

    /// The next component that was visited, and the origins that reach it, of which there may be none.
    #[inline]
    pub fn next(&mut self) -> Option<(Node, Mask)> {
        let component = self.pending.pop()?;
        let mask = std::mem::take(&mut self.masks[component as usize]);
        for &successor in self.graph.successors.of(component) {
            let known = &mut self.masks[successor as usize];
            if *known == 0 {
                self.pending.push(successor);
            }
            *known |= mask;
        }
        match self.origins.pop_if(|(origin, _)| *origin == component) {
            Some((_, own)) if !self.zero_steps && !self.graph.is_cyclic[component as usize] => {
                Some((component, mask & !own))
            }
            _ => Some((component, mask)),
        }
    }
}

/// A counter for each bit of a [`Mask`]. They are stored by binary digit, so that one addition serves them all.
#[derive(Default)]
pub(crate) struct Counters {
    digits: [Mask; Node::BITS as usize],
}

impl Counters {
    /// Adds `amount` to each counter in `mask`. No counter may pass the greatest [`Node`].
    #[inline]
    pub fn add(&mut self, mask: Mask, mut amount: usize) {
        while amount != 0 {
            let (mut digit, mut carry) = (amount.trailing_zeros() as usize, mask);
            while carry != 0 {
                (self.digits[digit], carry) = (self.digits[digit] ^ carry, self.digits[digit] & carry);
                digit += 1;
            }
            amount &= amount - 1;
        }
    }

    pub fn get(&self, bit: usize) -> u64 {
        self.digits.iter().rev().fold(0, |value, digit| value << 1 | (digit >> bit & 1) as u64)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn counters_add_like_separate_numbers(additions in prop::collection::vec((any::<Mask>(), 0..1usize << 20), 0..99)) {
            let mut counters = Counters::default();
            additions.iter().for_each(|&(mask, amount)| counters.add(mask, amount));
            for bit in 0..Mask::BITS as usize {
                let own = additions.iter().filter(|(mask, _)| mask >> bit & 1 == 1);
                assert_eq!(counters.get(bit), own.map(|&(_, amount)| amount as u64).sum::<u64>());
            }
        }
    }
}
