//! What is above and below a class or a property. A hierarchy may have cycles.
//!
//! Everything comes in the order of its text, so a query is rewritten alike on every node, whatever the ids of its terms.

use hexad_model::Result;
use oxrdf::{NamedNode, NamedOrBlankNode, Term, Triple};
use rustc_hash::FxHashSet;

use crate::budget::{Budget, name_bytes};
use crate::vocabulary::EQUIVALENT_CLASS;

#[derive(Clone, Copy)]
pub(crate) enum Direction {
    Up,
    Down,
}

pub(crate) struct Hierarchy<T> {
    /// Sorted, as the pairs of positions are.
    items: Vec<T>,
    upwards: Vec<(u32, u32)>,
    downwards: Vec<(u32, u32)>,
}

impl<T: Ord + Clone> Hierarchy<T> {
    /// Each pair has the lower one first.
    pub fn new(pairs: &[(&T, &T)]) -> Self {
        let mut items = Vec::from_iter(pairs.iter().flat_map(|&(lower, upper)| [lower, upper]));
        items.sort_unstable();
        items.dedup();
        let position = |item| items.partition_point(|&other| other < item) as u32;
        let mut upwards =
            Vec::from_iter(pairs.iter().map(|&(lower, upper)| (position(lower), position(upper))));
        upwards.sort_unstable();
        upwards.dedup();
        let mut downwards = Vec::from_iter(upwards.iter().map(|&(lower, upper)| (upper, lower)));
        downwards.sort_unstable();
        Self { items: items.into_iter().cloned().collect(), upwards, downwards }
    }

    pub fn items(&self) -> &[T] {
        &self.items
    }

    pub fn edges_bytes(&self) -> usize {
        2 * size_of_val(&self.upwards[..])
    }

    fn next_to(&self, position: u32, direction: Direction) -> impl Iterator<Item = u32> {
        let edges = match direction {
            Direction::Up => &self.upwards,
            Direction::Down => &self.downwards,
        };
        let from = &edges[edges.partition_point(|edge| edge.0 < position)..];
        from.iter().take_while(move |edge| edge.0 == position).map(|edge| edge.1)
    }

    pub fn directly_below(&self, item: &T) -> impl Iterator<Item = &T> {
        let position = self.items.binary_search(item).ok();
        let below = position.into_iter().flat_map(|it| self.next_to(it as u32, Direction::Down));
        below.map(|position| &self.items[position as usize])
    }

    /// Sorted, and with the `start`.
    pub fn reach<'a>(
        &'a self,
        start: &'a T,
        direction: Direction,
        budget: &mut Budget<'_>,
    ) -> Result<Vec<&'a T>> {
        let Ok(start) = self.items.binary_search(start) else { return Ok(vec![start]) };
        let (mut found, mut seen, mut done) = (vec![start as u32], FxHashSet::from_iter([start as u32]), 0);
        while let Some(&position) = found.get(done) {
            done += 1;
            for next in self.next_to(position, direction) {
                budget.follow(1)?;
                found.extend(seen.insert(next).then_some(next));
            }
        }
        found.sort_unstable();
        Ok(found.into_iter().map(|position| &self.items[position as usize]).collect())
    }
}

/// The hierarchy of the named classes.
pub struct Classes(pub(crate) Hierarchy<NamedNode>);

impl Classes {
    /// From the answer to [`CLASSES`](crate::axioms::CLASSES).
    pub fn new(axioms: &[Triple]) -> Self {
        let mut pairs = Vec::new();
        for Triple { subject, predicate, object } in axioms {
            if let (NamedOrBlankNode::NamedNode(lower), Term::NamedNode(upper)) = (subject, object) {
                pairs.push((lower, upper));
                pairs.extend((*predicate == EQUIVALENT_CLASS).then_some((upper, lower)));
            }
        }
        Self(Hierarchy::new(&pairs))
    }

    /// Whether it costs more to go through all of it than to ask the store one more question.
    pub fn is_large(&self) -> bool {
        self.0.items.len() > 128
    }

    pub(crate) fn size_bytes(&self) -> usize {
        self.0.items.iter().map(name_bytes).sum::<usize>() + self.0.edges_bytes()
    }
}
