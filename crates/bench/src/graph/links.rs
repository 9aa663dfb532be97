//! The edges between entities: how many leave each one, and where they go.
//!
//! Where an edge goes is a rank, drawn from a mixture, and then the link's own permutation of ranks. Plain
//! Zipf will not do: it gives the top compound 7% of all mentions, and leaves the typical chain far short of
//! its 100,000 paths. So a Pareto body carries the chain, and a thin Zipf head makes the hubs.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::{Entity, Field, Graph, Kind, Predicate};
use crate::dice::Dice;

/// The distinct objects of one subject and link.
pub type Targets = SmallVec<[u32; 36]>;

const MODULE_PROTEINS: u64 = 16;
const HIERARCHY_DEPTH: u32 = 8;
const TOP_COMPOUND_PER_MILLE: u64 = 6;
const TOP_DISEASE_PER_MILLE: u64 = 12;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Link {
    Encodes,
    InteractsWith,
    Targets,
    Mentions,
    ReportsOn,
    Condition,
    SubClassOf,
}

impl Link {
    pub const ALL: [Link; 7] = [
        Link::Encodes,
        Link::InteractsWith,
        Link::Targets,
        Link::Mentions,
        Link::ReportsOn,
        Link::Condition,
        Link::SubClassOf,
    ];

    pub fn subject(self) -> Kind {
        self.signature().0
    }

    pub fn predicate(self) -> Predicate {
        self.signature().1
    }

    pub fn object(self) -> Kind {
        self.signature().2
    }

    fn signature(self) -> (Kind, Predicate, Kind) {
        match self {
            Link::Encodes => (Kind::Gene, Predicate::Encodes, Kind::Protein),
            Link::InteractsWith => (Kind::Protein, Predicate::InteractsWith, Kind::Protein),
            Link::Targets => (Kind::Compound, Predicate::Targets, Kind::Protein),
            Link::Mentions => (Kind::Paper, Predicate::Mentions, Kind::Compound),
            Link::ReportsOn => (Kind::Paper, Predicate::ReportsOn, Kind::Trial),
            Link::Condition => (Kind::Trial, Predicate::Condition, Kind::Disease),
            Link::SubClassOf => (Kind::Disease, Predicate::SubClassOf, Kind::Disease),
        }
    }

    fn out_degree(self, dice: &mut Dice) -> u64 {
        match self {
            // A mean of 10, with a tail.
            Link::Encodes | Link::InteractsWith | Link::ReportsOn => {
                if dice.chance(9, 10) {
                    dice.between(4, 13)
                } else {
                    dice.between(14, 33)
                }
            }
            Link::Targets => dice.between(1, 9),
            Link::Mentions => dice.between(1, 7),
            Link::Condition => dice.between(1, 2),
            Link::SubClassOf => 1 + u64::from(dice.chance(1, 10)),
        }
    }
}

impl Graph {
    /// The objects of `subject`, as generated.
    pub fn links(&self, link: Link, subject: u32) -> Targets {
        let mut dice = self.dice(Entity::new(link.subject(), subject), Field::Links).fork(link as u64);
        let degree = link.out_degree(&mut dice);
        let mut targets = Targets::new();
        // Drawing again after a repeat keeps the mean degree; the bound is for a disease near the root,
        // which may have fewer possible parents than its degree.
        for _ in 0..4 * degree {
            let target = match link {
                Link::SubClassOf => self.draw_parent(subject, &mut dice),
                Link::InteractsWith if dice.chance(2, 5) => self.draw_from_module(subject, &mut dice),
                _ => Some(self.draw_target(link, &mut dice)),
            };
            let is_loop = |target| link.subject() == link.object() && target == subject;
            targets.extend(target.filter(|target| !is_loop(*target) && !targets.contains(target)));
            if targets.len() as u64 == degree {
                break;
            }
        }
        targets
    }

    /// An object for `link`, in proportion to its in-degree.
    pub fn draw_target(&self, link: Link, dice: &mut Dice) -> u32 {
        let ranking = &self.popularity[link as usize];
        let count = ranking.count();
        let rank = match link {
            Link::Mentions => rank_with_hubs(count, TOP_COMPOUND_PER_MILLE, dice),
            Link::Condition => rank_with_hubs(count, TOP_DISEASE_PER_MILLE, dice),
            // Half are uniform. Otherwise the fan-out of a small graph would hang on whether one protein
            // happened to be popular for two links.
            _ if dice.chance(1, 2) => dice.below(count),
            _ => dice.skewed(count, 2),
        };
        ranking.forward(rank) as u32
    }

    /// Edges within a small module are what closes triangles.
    fn draw_from_module(&self, protein: u32, dice: &mut Dice) -> Option<u32> {
        let first = self.modules.forward(protein.into()) / MODULE_PROTEINS * MODULE_PROTEINS;
        let place = first + dice.below(MODULE_PROTEINS);
        (place < self.modules.count()).then(|| self.modules.backward(place) as u32)
    }

    /// Diseases stand in levels that widen geometrically from one root. A parent is on the level above.
    fn draw_parent(&self, disease: u32, dice: &mut Dice) -> Option<u32> {
        let places = &self.popularity[Link::SubClassOf as usize];
        let place = places.backward(disease.into());
        let mut above = 0..1;
        if place == 0 {
            return None;
        }
        for level in 1..HIERARCHY_DEPTH {
            let end = level_end(places.count(), level).max(above.end + 1);
            if place < end {
                break;
            }
            above = above.end..end;
        }
        Some(places.forward(dice.between(above.start, above.end - 1)) as u32)
    }
}

/// `count` to the power `level / 8`. Square roots and products are exact in IEEE 754, and so portable.
fn level_end(count: u64, level: u32) -> u64 {
    let growth = (count as f64).sqrt().sqrt().sqrt();
    (0..level).fold(1.0, |end, _| end * growth) as u64
}

/// A rank from a Pareto body, mixed with just enough Zipf that rank 0 gets its share at any size.
fn rank_with_hubs(count: u64, top_per_mille: u64, dice: &mut Dice) -> u64 {
    // Zipf gives rank 0 one part in the harmonic number, which is below 0.7 * log2(count) + 1.3.
    let harmonic_tenths = 7 * u64::from(count.ilog2()) + 13;
    if dice.chance(top_per_mille * harmonic_tenths, 10_000) {
        dice.zipf(count)
    } else {
        dice.skewed(count, 2)
    }
}
