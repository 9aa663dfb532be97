//! The relations of a cyclic pattern, laid out so that a join can take its variables in any order.
//!
//! A sorted adjacency array is a trie of two levels. Each relation has one for either direction.

use hexad_model::{Id, Result};

use super::{Adjacency, EdgeLists, Meter, Node};
use crate::physical::Shape;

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
