//! The shape of a cyclic pattern.

use serde::{Deserialize, Serialize};

/// The most variables that a [`Shape`] may have.
pub(crate) const VARS_MAX: usize = 12;

/// A connected pattern. Its variables and its relations are numbered from zero.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Shape {
    pub relations: usize,
    pub edges: Vec<Edge>,
    /// Pairs of a variable and a relation. The variable must be a node that the relation has an edge from.
    pub restrictions: Vec<(usize, usize)>,
    /// For each variable, whether anything reads it afterwards.
    pub is_read: Vec<bool>,
    /// Whether it matters how often a row occurs.
    pub counted: bool,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Edge {
    pub relation: usize,
    /// The variables of its subject and its object.
    pub ends: [usize; 2],
}

impl Shape {
    pub fn vars(&self) -> usize {
        self.is_read.len()
    }

    pub fn are_adjacent(&self, a: usize, b: usize) -> bool {
        self.edges.iter().any(|edge| edge.ends == [a, b] || edge.ends == [b, a])
    }

    pub fn is_restricted(&self, var: usize) -> bool {
        self.restrictions.iter().any(|&(restricted, _)| restricted == var)
    }

    /// How many of the first variables of `order` must be listed. The solutions for the others need only be counted.
    pub fn listed(&self, order: &[usize]) -> usize {
        1 + order.iter().rposition(|&var| self.is_read[var]).unwrap_or(0)
    }

    /// The last depth before `depth` whose variable bears on those after `depth`.
    pub fn last_dependency(&self, order: &[usize], depth: usize) -> Option<usize> {
        let later = &order[depth + 1..];
        order[..depth].iter().rposition(|&var| later.iter().any(|&other| self.are_adjacent(var, other)))
    }

    /// Whether the values for the depth `later` stay the same while the variable before `depth` takes all its own.
    /// They then meet the neighbours of so many nodes at `depth` that it may pay to tally those in advance.
    pub fn tallies(&self, order: &[usize], depth: usize, later: usize) -> bool {
        depth > 0 && !self.are_adjacent(order[depth - 1], order[later])
    }

    /// Whether the count for a value at `depth` may be needed again, because it does not depend on the value before.
    pub fn repeats_counts(&self, order: &[usize], depth: usize) -> bool {
        let is_counted = (self.listed(order)..order.len()).contains(&(depth + 1));
        is_counted && self.last_dependency(order, depth).map_or(0, |last| last + 1) < depth
    }
}
