//! Strongly connected components, by Tarjan's algorithm.
//!
//! All nodes of a component reach the same nodes. Most of a social or biological network is usually one component,
//! so a closure that would take a search from each node takes one search in all.

use hexad_model::Result;

use super::{Adjacency, EdgeLists, Meter, Node, Numbering};

/// For a node that has not been visited, or has no component yet.
const NONE: u32 = u32::MAX;

/// A graph in which each strongly connected component has been contracted to one node.
pub(crate) struct Condensation {
    pub numbering: Numbering,
    /// For each node. Edges between components always lead to a lower number.
    pub component_of: Vec<Node>,
    /// From each component to its nodes.
    pub members: Adjacency,
    /// From each component to the others that it has an edge to.
    pub successors: Adjacency,
    /// Whether a component has an edge within it, so that each of its nodes reaches itself.
    pub is_cyclic: Vec<bool>,
}

impl Condensation {
    /// What building and searching it takes at most, besides the numbering.
    pub const NODE_BYTES_MAX: usize = 64;
    pub const EDGE_BYTES_MAX: usize = 16;

    pub async fn new(numbering: Numbering, graph: Adjacency, meter: &mut Meter<'_>) -> Result<Self> {
        let (component_of, members, count) = components(&graph, meter).await?;
        let members = Adjacency::new(count, members, meter).await?;

        let (mut edges, mut is_cyclic) = (EdgeLists::default(), vec![false; count]);
        // The last component that was found to have an edge to each, so that parallel edges are left out.
        let mut last_source = vec![NONE; count];
        for source in 0..count as Node {
            for &node in members.of(source) {
                for &next in graph.of(node) {
                    let target = component_of[next as usize];
                    if target == source {
                        is_cyclic[source as usize] = true;
                    } else if std::mem::replace(&mut last_source[target as usize], source) != source {
                        edges.push((source, target));
                    }
                }
                meter.charge(1 + graph.of(node).len()).await?;
            }
        }
        let successors = Adjacency::new(count, edges, meter).await?;
        Ok(Self { numbering, component_of, members, successors, is_cyclic })
    }
}

/// Gives each node's component, the pairs of a component and a member, and the number of components.
async fn components(graph: &Adjacency, meter: &mut Meter<'_>) -> Result<(Vec<Node>, EdgeLists, usize)> {
    /// A call of the recursive algorithm. A path may be millions of edges long, so the calls are kept on the heap.
    struct Visit {
        node: Node,
        followed_edges: u32,
        /// The earliest visit to a node without a component that has been reached from here.
        lowest: u32,
    }
    let (mut component_of, mut visited_at) = (vec![NONE; graph.nodes()], vec![NONE; graph.nodes()]);
    let (mut path, mut unassigned) = (Vec::<Visit>::new(), Vec::new());
    let (mut members, mut clock, mut count) = (EdgeLists::default(), 0, 0);
    for root in 0..graph.nodes() as Node {
        if visited_at[root as usize] == NONE {
            path.push(Visit { node: root, followed_edges: 0, lowest: NONE });
        }
        while let Some(visit) = path.last_mut() {
            let node = visit.node;
            if visited_at[node as usize] == NONE {
                (visited_at[node as usize], visit.lowest) = (clock, clock);
                clock += 1;
                unassigned.push(node);
            }
            if let Some(&next) = graph.of(node).get(visit.followed_edges as usize) {
                visit.followed_edges += 1;
                if visited_at[next as usize] == NONE {
                    path.push(Visit { node: next, followed_edges: 0, lowest: NONE });
                } else if component_of[next as usize] == NONE {
                    visit.lowest = visit.lowest.min(visited_at[next as usize]);
                }
            } else {
                let lowest = visit.lowest;
                path.pop();
                if lowest == visited_at[node as usize] {
                    // Nothing leads further back, so it and all that were visited since are one component.
                    while component_of[node as usize] == NONE {
                        let member = unassigned.pop().expect("the node itself is among them");
                        component_of[member as usize] = count;
                        members.push((count, member));
                    }
                    count += 1;
                } else if let Some(caller) = path.last_mut() {
                    caller.lowest = caller.lowest.min(lowest);
                }
            }
            meter.charge(4).await?;
        }
    }
    Ok((component_of, members, count as usize))
}
