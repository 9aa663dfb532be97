//! Finds the cycles among a group's triple patterns.
//!
//! Variables are the nodes of a small graph, and a pattern that has one as its subject and another as its object is
//! an edge. Joining one pattern at a time suits a tree. In a cycle it can make far more rows than the answer has.

use smallvec::SmallVec;

use crate::order::ATOMS_MAX;
use crate::{Triple, Var, VarSet};

impl Triple {
    /// Its subject and its object, if those are two different variables and it has no other.
    pub fn edge(&self) -> Option<[Var; 2]> {
        let (subject, object) = (self.subject.var()?, self.object.var()?);
        (subject != object && self.vars().count() == 2).then_some([subject, object])
    }
}

/// The positions of some connected patterns that lie on cycles, or on paths between cycles. Empty if there are none,
/// or if the group is too large to be planned as a whole.
pub fn cyclic_core(triples: &[Triple]) -> Vec<usize> {
    if triples.len() > ATOMS_MAX {
        return Vec::new();
    }
    let mut edges: SmallVec<[(usize, [Var; 2]); 8]> = triples
        .iter()
        .enumerate()
        .filter_map(|(position, triple)| Some((position, triple.edge()?)))
        .collect();
    // An edge with an end of its own is on no cycle, and removing it may expose another.
    loop {
        let (mut seen, mut shared) = (VarSet::default(), VarSet::default());
        for var in edges.iter().flat_map(|(_, ends)| *ends) {
            if seen.contains(var) { &mut shared } else { &mut seen }.insert(var);
        }
        if seen == shared {
            break;
        }
        edges.retain(|(_, ends)| ends.iter().all(|&var| shared.contains(var)));
    }
    let mut connected: VarSet = edges.first().into_iter().flat_map(|(_, ends)| *ends).collect();
    for _ in 0..edges.len() {
        for (_, ends) in &edges {
            if ends.iter().any(|&var| connected.contains(var)) {
                connected.extend(*ends);
            }
        }
    }
    edges.iter().filter(|(_, ends)| connected.contains(ends[0])).map(|&(position, _)| position).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Graph, Slot};

    fn core(edges: &[[Var; 2]]) -> Vec<usize> {
        let triple = |&[subject, object]: &[Var; 2]| Triple {
            subject: Slot::Var(subject),
            predicate: Slot::Const(0),
            object: Slot::Var(object),
            graph: Graph::Default,
        };
        cyclic_core(&edges.iter().map(triple).collect::<Vec<_>>())
    }

    #[test]
    fn a_tree_has_no_core() {
        assert!(core(&[[0, 1], [1, 2], [3, 1], [3, 4], [4, 4]]).is_empty());
    }

    #[test]
    fn tails_and_separate_cycles_are_left_out() {
        assert_eq!(core(&[[4, 3], [3, 0], [0, 1], [5, 6], [2, 1], [6, 5], [2, 0]]), [2, 4, 6]);
    }
}
