//! The relations of a cyclic pattern, laid out so that a join can take its variables in any order.
//!
//! A sorted adjacency array is a trie of two levels. Each relation has one for either direction.

use hexad_model::{Id, Result};
use serde::{Deserialize, Serialize};

use super::{Adjacency, EdgeLists, Meter, Node};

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

pub(crate) struct Tries {
    pub shape: Shape,
    /// Of each node.
    pub ids: Vec<Id>,
    /// For each relation, from subjects to objects and from objects to subjects.
    relations: Vec<[Adjacency; 2]>,
    /// For each variable, the nodes that meet its restrictions and have all the edges that it needs.
    pub domains: Vec<Vec<Node>>,
    pub degree_max: usize,
}

impl Tries {
    pub const EDGE_BYTES_MAX: usize = 16;

    /// What a node takes, besides its numbering.
    pub fn node_bytes_max(shape: &Shape) -> usize {
        size_of::<Node>() * (2 * shape.relations + 2 * shape.vars() + 1)
    }

    /// No relation that an edge of `shape` names may hold a pair twice.
    pub async fn new(
        shape: Shape,
        ids: Vec<Id>,
        edges: Vec<EdgeLists>,
        meter: &mut Meter<'_>,
    ) -> Result<Self> {
        let mut relations = Vec::new();
        for edges in edges {
            // Reversing the edges also sorts each list.
            let backward = Adjacency::new(ids.len(), edges, meter).await?.reversed(meter).await?;
            relations.push([backward.reversed(meter).await?, backward]);
        }
        let (mut domains, mut degree_max) = (Vec::new(), 0);
        for var in 0..shape.vars() {
            let own_edges = shape.edges.iter().filter_map(|edge| {
                Some(&relations[edge.relation][edge.ends.iter().position(|&end| end == var)?])
            });
            let restrictions = shape.restrictions.iter().filter(|(restricted, _)| *restricted == var);
            let needed: Vec<&Adjacency> =
                own_edges.chain(restrictions.map(|&(_, relation)| &relations[relation][0])).collect();
            let mut domain = Vec::new();
            for node in 0..ids.len() as Node {
                let degrees = needed.iter().map(|adjacency| adjacency.of(node).len());
                if degrees
                    .inspect(|&degree| degree_max = degree_max.max(degree))
                    .fold(true, |all, degree| all & (degree > 0))
                {
                    domain.push(node);
                }
                meter.charge(needed.len()).await?;
            }
            domains.push(domain);
        }
        Ok(Self { shape, ids, relations, domains, degree_max })
    }

    /// For each edge between two variables, what leads from a value of `known` to the values of `wanted`.
    pub fn between(&self, known: usize, wanted: usize) -> impl Iterator<Item = &Adjacency> {
        self.shape.edges.iter().filter_map(move |edge| {
            let direction = [[known, wanted], [wanted, known]].iter().position(|ends| *ends == edge.ends)?;
            Some(&self.relations[edge.relation][direction])
        })
    }
}
