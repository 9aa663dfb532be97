//! A set of edges as arrays over its sorted ids. It is made without hashing, and takes 16 bytes for an edge of a tree.

use hexad_model::Id;

use crate::graph::Node;
use crate::rows::distinct;

pub(super) struct Edges {
    /// A node's number is its position here.
    ids: Vec<Id>,
    /// For each node, where its targets begin.
    starts: Vec<u32>,
    targets: Vec<Node>,
}

impl Edges {
    /// The most that it takes for each edge while it is made.
    pub const PEAK_EDGE_BYTES: usize = 144;

    /// `ends` has where each edge leads from, and then where each leads to.
    pub fn new(ends: &[Id]) -> Self {
        let (ids, numbers) = distinct(ends);
        let (from, to) = numbers.split_at(ends.len() / 2);
        // Each node's place first holds where its targets end, and comes down to their start as they are filled in.
        let (mut starts, mut targets) = (vec![0; ids.len() + 1], vec![0; to.len()]);
        from.iter().for_each(|&node| starts[node as usize] += 1);
        (1..starts.len()).for_each(|node| starts[node] += starts[node - 1]);
        for (&from, &to) in from.iter().zip(to).rev() {
            starts[from as usize] -= 1;
            targets[starts[from as usize] as usize] = to;
        }
        Self { ids: ids.into_vec(), starts, targets }
    }

    pub fn size_bytes(&self) -> usize {
        self.ids.capacity() * size_of::<Id>() + size_of_val(&*self.starts) + size_of_val(&*self.targets)
    }

    pub fn nodes(&self) -> usize {
        self.ids.len()
    }

    fn node(&self, id: Id) -> Option<Node> {
        self.ids.binary_search(&id).ok().map(|node| node as Node)
    }

    fn targets_of(&self, node: Node) -> &[Node] {
        &self.targets[self.starts[node as usize] as usize..self.starts[node as usize + 1] as usize]
    }

    pub fn neighbours(&self, id: Id) -> impl Iterator<Item = Id> {
        let nodes = self.node(id).map_or(&[][..], |node| self.targets_of(node));
        nodes.iter().map(|&node| self.ids[node as usize])
    }

    /// The nodes that `origins` lead to, other than those themselves. `None` if that takes more than `edges_max` edges.
    pub fn reached_from(&self, origins: &[Id], edges_max: usize) -> Option<impl Iterator<Item = Id>> {
        let mut is_queued = vec![0u64; self.ids.len().div_ceil(64)];
        let mut is_new = |&node: &Node| {
            let (word, bit) = (&mut is_queued[node as usize / 64], 1 << (node % 64));
            std::mem::replace(word, *word | bit) & bit == 0
        };
        let mut queue: Vec<Node> =
            origins.iter().filter_map(|&id| self.node(id)).filter(&mut is_new).collect();
        let (origins, mut next, mut edges) = (queue.len(), 0, 0);
        while let Some(&node) = queue.get(next) {
            let neighbours = self.targets_of(node);
            (next, edges) = (next + 1, edges + neighbours.len());
            if edges > edges_max {
                return None;
            }
            queue.extend(neighbours.iter().copied().filter(&mut is_new));
        }
        Some(queue.into_iter().skip(origins).map(|node| self.ids[node as usize]))
    }
}

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn each_node_has_its_targets_in_the_order_in_which_they_came(
        pairs in proptest::collection::vec([0..40u64, 0..40], 0..400),
        gap in proptest::sample::select(vec![1, 1 << 20, 1 << 50]),
    ) {
        let ends = Vec::from_iter((0..2).flat_map(|end| pairs.iter().map(move |pair| Id(pair[end] * gap))));
        let edges = Edges::new(&ends);
        for node in 0..41 {
            let expected = pairs.iter().filter(|pair| pair[0] == node).map(|pair| Id(pair[1] * gap));
            assert!(edges.neighbours(Id(node * gap)).eq(expected));
        }
    }
}
