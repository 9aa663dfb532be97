//! The benchmark's graph, as a function: nothing is stored, and any fact can be computed by itself.
//!
//! An entity is a kind and a number. Each of its fields has a random stream of its own, named by the seed,
//! the entity and the field. So parts of the graph can be made on different machines, and the oracle can ask
//! for one paper's mentions without making its title. Numbers from [`Graph::count`] upwards are the entities
//! that the benchmark's writes add; they link to the first ones, with the same skew.
//!
//! Popularity, names and the order of the file are unrelated permutations of the numbers, so that no store
//! gains locality by accident.

mod attributes;
mod links;
mod names;
mod ntriples;
mod prose;
mod triples;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

pub use attributes::{LATEST_YEAR, Status, YEARS};
pub use links::{Link, Targets};
pub use ntriples::{Part, push_triple};
pub use triples::{CLASSES_PER_KIND, LG, Predicate, RDFS, Value, XSD};

use crate::dice::Dice;
use crate::shuffle::Shuffle;

pub const MIN_TRIPLES: u64 = 100_000;
pub const MAX_TRIPLES: u64 = 40_000_000_000;

/// What 1,000 entities come to on average. A test holds the generator to it.
const TRIPLES_PER_1000_ENTITIES: u64 = 21_080;
/// Each kind has names for at least this many entities beyond those generated.
const SPARE_NAMES: u64 = 1 << 26;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Kind {
    Gene,
    Protein,
    Compound,
    Paper,
    Trial,
    Disease,
}

impl Kind {
    pub const ALL: [Kind; 6] =
        [Kind::Gene, Kind::Protein, Kind::Compound, Kind::Paper, Kind::Trial, Kind::Disease];

    /// These fix the two backward hops of the chain: 20 compounds with 5 targets each make 10 for each
    /// of 10 proteins, and 50 papers with 4 mentions each make 10 for each of 20 compounds.
    fn percent_of_entities(self) -> u64 {
        [4, 10, 20, 50, 15, 1][self as usize]
    }

    /// The predicate of its human-readable name.
    pub fn label(self) -> Predicate {
        if self == Kind::Paper { Predicate::Title } else { Predicate::Label }
    }

    /// The local name of its class.
    pub fn name(self) -> &'static str {
        ["Gene", "Protein", "Compound", "Paper", "Trial", "Disease"][self as usize]
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Entity {
    pub kind: Kind,
    pub number: u32,
}

impl Entity {
    pub fn new(kind: Kind, number: u32) -> Entity {
        Entity { kind, number }
    }
}

/// Names an entity's random streams.
#[derive(Clone, Copy)]
enum Field {
    Classes,
    Label,
    Synonyms,
    Measures,
    Year,
    Journal,
    Progress,
    Details,
    Links,
}

/// Names the random streams that belong to no entity.
#[derive(Clone, Copy)]
enum Stream {
    Entities,
    Names,
    Popularity,
    Modules,
    Interest,
    Words,
}

#[derive(Debug, Clone)]
pub struct Graph {
    triples: u64,
    seed: u64,
    counts: [u32; 6],
    entity_dice: Dice,
    /// For each kind: number to the serial in its accession.
    names: [Shuffle; 6],
    /// For each link: rank by in-degree to number.
    popularity: [Shuffle; 7],
    /// A protein's number to its place among the modules, within which proteins interact closely.
    modules: Shuffle,
    /// For each kind, and then for all entities together: rank by how often it is asked about to number.
    interest: [Shuffle; 7],
    words: prose::Words,
}

impl Graph {
    /// A graph of `triples` triples, give or take 2% at the smallest size and far less above it.
    pub fn new(triples: u64, seed: u64) -> Result<Graph> {
        ensure!(
            (MIN_TRIPLES..=MAX_TRIPLES).contains(&triples),
            "a graph has from {MIN_TRIPLES} to {MAX_TRIPLES} triples, not {triples}"
        );
        let entities = triples * 1000 / TRIPLES_PER_1000_ENTITIES;
        let counts = Kind::ALL.map(|kind| (entities * kind.percent_of_entities()).div_ceil(100));
        let dice = |stream: Stream| Dice::new(seed).fork(stream as u64);
        let shuffle = |count, stream, index: usize| Shuffle::new(count, dice(stream).fork(index as u64));
        Ok(Graph {
            triples,
            seed,
            counts: counts.map(|count| count as u32),
            entity_dice: dice(Stream::Entities),
            names: std::array::from_fn(|kind| {
                shuffle((counts[kind] + SPARE_NAMES).next_power_of_two(), Stream::Names, kind)
            }),
            popularity: Link::ALL
                .map(|link| shuffle(counts[link.object() as usize], Stream::Popularity, link as usize)),
            modules: shuffle(counts[Kind::Protein as usize], Stream::Modules, 0),
            interest: std::array::from_fn(|kind| {
                shuffle(counts.get(kind).copied().unwrap_or(counts.iter().sum()), Stream::Interest, kind)
            }),
            words: prose::Words::new(dice(Stream::Words)),
        })
    }

    pub fn triples(&self) -> u64 {
        self.triples
    }

    pub fn seed(&self) -> u64 {
        self.seed
    }

    /// How many entities of this kind are generated.
    pub fn count(&self, kind: Kind) -> u32 {
        self.counts[kind as usize]
    }

    /// How many entities of this kind there can be, with those that writes add.
    pub fn capacity(&self, kind: Kind) -> u32 {
        self.names[kind as usize].count() as u32
    }

    /// A constant for a query: Zipf over all entities of the kind.
    ///
    /// Diseases are ranked by their trials, since a disease with none would make most answers empty.
    pub fn draw(&self, kind: Kind, dice: &mut Dice) -> u32 {
        let ranking = match kind {
            Kind::Disease => &self.popularity[Link::Condition as usize],
            _ => &self.interest[kind as usize],
        };
        ranking.forward(dice.zipf(ranking.count())) as u32
    }

    /// The paper that queries name least often but for `place` others.
    pub fn least_asked_paper(&self, place: u32) -> u32 {
        let ranking = &self.interest[Kind::Paper as usize];
        ranking.forward(ranking.count() - 1 - u64::from(place)) as u32
    }

    /// A constant for a query: Zipf over the entities of all kinds.
    pub fn draw_any(&self, dice: &mut Dice) -> Entity {
        let ranking = &self.interest[Kind::ALL.len()];
        let mut number = ranking.forward(dice.zipf(ranking.count())) as u32;
        for kind in Kind::ALL {
            if number < self.count(kind) {
                return Entity::new(kind, number);
            }
            number -= self.count(kind);
        }
        unreachable!("the ranking covers exactly the entities");
    }

    fn dice(&self, entity: Entity, field: Field) -> Dice {
        self.entity_dice.fork(u64::from(entity.number) << 16 | (entity.kind as u64) << 8 | field as u64)
    }
}
