//! Edges as adjacency arrays (compressed sparse rows) over densely numbered nodes.

use hexad_model::{Id, Result};
use rustc_hash::FxHashMap;

use super::Meter;

/// A node's number: its position in [`Numbering::ids`].
pub(crate) type Node = u32;

/// Edges are collected in pieces of this many, so that no vector is ever copied to grow.
const PIECE_EDGES: usize = 8 << 10;

/// Gives each id that it meets the next number.
#[derive(Default)]
pub(crate) struct Numbering {
    numbers: FxHashMap<Id, Node>,
    pub ids: Vec<Id>,
    last_source: Node,
}

impl Numbering {
    /// What one node takes at most, while the table or the list is being moved to a larger one.
    pub const NODE_BYTES_MAX: usize = 80;

    pub fn len(&self) -> usize {
        self.ids.len()
    }

    #[inline]
    fn insert(&mut self, id: Id) -> Node {
        *self.numbers.entry(id).or_insert_with(|| {
            self.ids.push(id);
            self.ids.len() as Node - 1
        })
    }

    /// Numbers both ends of an edge. Edges mostly come sorted by where they leave from, which saves a look-up.
    #[inline]
    pub fn insert_edge(&mut self, from: Id, to: Id) -> (Node, Node) {
        if self.ids.get(self.last_source as usize) != Some(&from) {
            self.last_source = self.insert(from);
        }
        (self.last_source, self.insert(to))
    }

    #[inline]
    pub fn get(&self, id: Id) -> Option<Node> {
        self.numbers.get(&id).copied()
    }
}

/// Edges in the order in which they came.
#[derive(Default)]
pub(crate) struct EdgeLists {
    pieces: Vec<Vec<(Node, Node)>>,
}

impl EdgeLists {
    #[inline]
    pub fn push(&mut self, (from, to): (Node, Node)) {
        match self.pieces.last_mut() {
            Some(piece) if piece.len() < PIECE_EDGES => piece.push((from, to)),
            _ => self.pieces.push(vec![(from, to)]),
        }
    }
}

/// The neighbours of node `n` are `targets[starts[n]..starts[n + 1]]`.
pub(crate) struct Adjacency {
    starts: Vec<u32>,
    targets: Vec<Node>,
}

impl Adjacency {
    /// A counting sort of `edges`, which leave from the nodes `0..nodes`. Each list keeps their order.
    pub async fn new(nodes: usize, edges: EdgeLists, meter: &mut Meter<'_>) -> Result<Self> {
        // Each node's count is kept two places on. Summing makes the next place its start, and filling its end.
        let mut starts = vec![0u32; nodes + 2];
        for piece in &edges.pieces {
            piece.iter().for_each(|&(from, _)| starts[from as usize + 2] += 1);
            meter.charge(piece.len()).await?;
        }
        (1..starts.len()).for_each(|node| starts[node] += starts[node - 1]);
        let mut targets = vec![0; starts[nodes + 1] as usize];
        for piece in edges.pieces {
            for &(from, to) in &piece {
                let next = &mut starts[from as usize + 1];
                targets[*next as usize] = to;
                *next += 1;
            }
            meter.charge(2 * piece.len()).await?;
        }
        starts.pop();
        Ok(Self { starts, targets })
    }

    /// The same edges in the other direction. Each list is sorted.
    pub async fn reversed(&self, meter: &mut Meter<'_>) -> Result<Self> {
        let mut starts = vec![0u32; self.nodes() + 2];
        for targets in self.targets.chunks(PIECE_EDGES) {
            targets.iter().for_each(|&to| starts[to as usize + 2] += 1);
            meter.charge(targets.len()).await?;
        }
        (1..starts.len()).for_each(|node| starts[node] += starts[node - 1]);
        let mut targets = vec![0; self.targets.len()];
        for from in 0..self.nodes() as Node {
            for &to in self.of(from) {
                let next = &mut starts[to as usize + 1];
                targets[*next as usize] = from;
                *next += 1;
            }
            meter.charge(1 + 2 * self.of(from).len()).await?;
        }
        starts.pop();
        Ok(Self { starts, targets })
    }

    pub fn nodes(&self) -> usize {
        self.starts.len() - 1
    }

    #[inline]
    pub fn of(&self, node: Node) -> &[Node] {
        &self.targets[self.starts[node as usize] as usize..self.starts[node as usize + 1] as usize]
    }
}
