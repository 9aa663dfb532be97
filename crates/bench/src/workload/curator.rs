//! Decides what to write next.
//!
//! No triple is inserted twice or deleted twice, and an edge is deleted only after its insertion was
//! acknowledged. So writers may race freely, and the oracle needs just two moments for any edge.
//!
//! [`Curator::change`] grows the graph. [`Curator::replace`] keeps its size and its proportions: it deletes an
//! old entity for each new one of the same kind.

use std::ops::Range;

use anyhow::{Result, ensure};
use rustc_hash::FxHashSet;

use super::{Edge, Outcome, Record, Transaction, WRITTEN_KINDS};
use crate::dice::Dice;
use crate::graph::{Entity, Graph, Kind, Link, Status};

const MIN_TRIPLES: u64 = 10;
const MAX_TRIPLES: u64 = 5000;
/// The last entity and its deletes may overshoot the size drawn, by less than this.
const OVERSHOOT_TRIPLES: u64 = 60;
const INSERTS_PER_DELETE: u64 = 19;
/// An edge that is drawn may be gone already. If all these tries are, the delete stays owed.
const VICTIM_TRIES: usize = 20;
/// A written entity is replaced only once this many percent of its kind have been written after it, so that
/// a store cannot cancel the insert and the delete in memory. It is also the most that the kind grows by.
const YOUNG_PERCENT: u32 = 1;

pub struct Curator {
    graph: Graph,
    dice: Dice,
    next_numbers: [u32; 3],
    /// For each of [`WRITTEN_KINDS`], the new entities that are known to be in the store.
    acknowledged: [Vec<u32>; 3],
    deleted: FxHashSet<Edge>,
    retired: FxHashSet<Entity>,
    /// For each of [`WRITTEN_KINDS`], how far [`Curator::choose_retiree`] has come in its order.
    retirees_passed: [u32; 3],
    /// Inserts that no delete has been set against yet.
    unmatched_inserts: u64,
}

impl Curator {
    /// Carries on from the writes in `record`.
    pub fn new(graph: &Graph, record: &Record, dice: Dice) -> Curator {
        let mut curator = Curator {
            graph: graph.clone(),
            dice: dice.fork(record.writes().len() as u64),
            next_numbers: WRITTEN_KINDS.map(|kind| graph.count(kind)),
            acknowledged: Default::default(),
            deleted: FxHashSet::default(),
            retired: FxHashSet::default(),
            retirees_passed: [0; 3],
            unmatched_inserts: 0,
        };
        for (transaction, outcome) in record.writes() {
            if let Transaction::Change { born, deleted, retired } = transaction {
                for (next, numbers) in curator.next_numbers.iter_mut().zip(born) {
                    *next = numbers.end.max(*next);
                }
                curator.deleted.extend(deleted);
                curator.retired.extend(retired);
            }
            if let Outcome::Committed(_) = outcome {
                curator.acknowledge(transaction);
            }
        }
        curator
    }

    pub fn acknowledge(&mut self, transaction: &Transaction) {
        if let Transaction::Change { born, .. } = transaction {
            for (known, numbers) in self.acknowledged.iter_mut().zip(born) {
                known.extend(numbers.clone());
            }
        }
    }

    pub fn restate(&mut self) -> Transaction {
        let paper = self.graph.draw(Kind::Paper, &mut self.dice);
        Transaction::Restate { paper, status: Status::draw(&mut self.dice) }
    }

    /// A transaction, and how many triples it inserts and deletes.
    pub fn change(&mut self) -> Result<(Transaction, u64)> {
        let wanted = self.draw_size(OVERSHOOT_TRIPLES);
        let mut born = self.next_numbers.map(|next| next..next);
        let mut deleted = Vec::new();
        let mut inserts = 0;
        let is_short = |inserts, deleted: &Vec<Edge>| inserts + (deleted.len() as u64) < wanted;
        while is_short(inserts, &deleted) {
            let (_, entity) = self.new_entity(&mut born)?;
            self.graph.describe(entity, |_, _| {
                inserts += 1;
                self.unmatched_inserts += 1;
            });
            while self.unmatched_inserts >= INSERTS_PER_DELETE && is_short(inserts, &deleted) {
                let Some(edge) = self.choose_victim() else { break };
                self.unmatched_inserts -= INSERTS_PER_DELETE;
                deleted.push(edge);
            }
        }
        self.next_numbers = born.clone().map(|numbers| numbers.end);
        let triples = inserts + deleted.len() as u64;
        Ok((Transaction::Change { born, deleted, retired: Vec::new() }, triples))
    }

    /// A transaction that deletes as many entities as it adds, and how many triples it inserts and deletes.
    pub fn replace(&mut self) -> Result<(Transaction, u64)> {
        let wanted = self.draw_size(2 * OVERSHOOT_TRIPLES);
        let mut born = self.next_numbers.map(|next| next..next);
        let (mut retired, mut triples) = (Vec::new(), 0);
        while triples < wanted {
            let (slot, new) = self.new_entity(&mut born)?;
            let old = self.choose_retiree(slot);
            for entity in old.into_iter().chain([new]) {
                self.graph.describe(entity, |_, _| triples += 1);
            }
            retired.extend(old);
        }
        self.next_numbers = born.clone().map(|numbers| numbers.end);
        Ok((Transaction::Change { born, deleted: Vec::new(), retired }, triples))
    }

    fn draw_size(&mut self, overshoot_triples: u64) -> u64 {
        // The product of a uniform fraction and a fourth power has a mean of a tenth.
        let span = self.dice.below(MAX_TRIPLES - MIN_TRIPLES - overshoot_triples);
        MIN_TRIPLES + self.dice.skewed(span, 4)
    }

    /// Adds an entity to `born`, and returns it with its kind's index in [`WRITTEN_KINDS`].
    fn new_entity(&mut self, born: &mut [Range<u32>; 3]) -> Result<(usize, Entity)> {
        // The same proportions as in the graph.
        let slot = self.dice.weighted(&[(59, 0), (23, 1), (18, 2)]);
        let entity = Entity::new(WRITTEN_KINDS[slot], born[slot].end);
        ensure!(entity.number < self.graph.capacity(entity.kind), "no names are left for new entities");
        born[slot].end += 1;
        Ok((slot, entity))
    }

    /// The next entity to delete: generated papers first, and then written entities, the oldest first.
    ///
    /// Generated compounds and trials stay, because papers link to them. So does the half of the generated
    /// papers that queries name most, or more and more answers would be empty as the run went on.
    fn choose_retiree(&mut self, slot: usize) -> Option<Entity> {
        let kind = WRITTEN_KINDS[slot];
        let generated = if kind == Kind::Paper { self.graph.count(kind) / 2 } else { 0 };
        let young = (self.graph.count(kind) / 100 * YOUNG_PERCENT) as usize;
        let written = &self.acknowledged[slot][..self.acknowledged[slot].len().saturating_sub(young)];
        loop {
            let place = self.retirees_passed[slot];
            let number = match place.checked_sub(generated) {
                None => self.graph.least_asked_paper(place),
                Some(index) => *written.get(index as usize)?,
            };
            self.retirees_passed[slot] += 1;
            // An earlier run may have deleted it.
            if self.retired.insert(Entity::new(kind, number)) {
                return Some(Entity::new(kind, number));
            }
        }
    }

    /// An edge of the chain, old or new, so that deletes change answers too.
    fn choose_victim(&mut self) -> Option<Edge> {
        (0..VICTIM_TRIES).find_map(|_| {
            let (link, slot) = self.dice.weighted(&[
                (62, (Link::ReportsOn, 0)),
                (25, (Link::Mentions, 0)),
                (13, (Link::Targets, 1)),
            ]);
            let (generated, written) = (self.graph.count(link.subject()), &self.acknowledged[slot]);
            let place = self.dice.below(u64::from(generated) + written.len() as u64) as u32;
            let subject = place.checked_sub(generated).map_or(place, |index| written[index as usize]);
            let edge = Edge(link, subject, self.dice.pick(&self.graph.links(link, subject)));
            let is_retired = self.retired.contains(&Entity::new(link.subject(), subject));
            (!is_retired && self.deleted.insert(edge)).then_some(edge)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn transactions_have_the_promised_sizes_and_deletes() {
        let graph = Graph::new(100_000, 1).unwrap();
        let mut curator = Curator::new(&graph, &Record::open(None, &graph).unwrap(), Dice::new(1));
        let (mut sizes, mut deletes) = (Vec::new(), 0);
        for _ in 0..5000 {
            let (transaction, triples) = curator.change().unwrap();
            let text = transaction.text(&graph);
            let count = |text: &str| text.lines().filter(|line| line.ends_with(" .")).count() as u64;
            assert_eq!(count(&text), triples);
            deletes += count(text.split_once("INSERT DATA").unwrap().0);
            sizes.push(triples);
            curator.acknowledge(&transaction);
        }
        sizes.sort_unstable();
        let total: u64 = sizes.iter().sum();
        assert!((10..=12).contains(&sizes[0]) && (4500..=5000).contains(&sizes[4999]), "{sizes:?}");
        assert!((470..=550).contains(&(total / 5000)), "a mean of {}", total / 5000);
        assert!((49..=50).contains(&(deletes * 1000 / total)), "{deletes} deletes in {total}");
    }

    #[test]
    fn replacing_the_graph_many_times_over_keeps_its_size() {
        let graph = Graph::new(100_000, 1).unwrap();
        let mut curator = Curator::new(&graph, &Record::open(None, &graph).unwrap(), Dice::new(1));
        let mut generated = Vec::new();
        graph.write(crate::Part::WHOLE, &mut generated).unwrap();
        let mut held: FxHashSet<_> =
            String::from_utf8(generated).unwrap().lines().map(String::from).collect();
        let size = held.len();
        for _ in 0..2000 {
            let (transaction, triples) = curator.replace().unwrap();
            let text = transaction.text(&graph);
            let (deletes, inserts) = text.split_once("INSERT DATA").unwrap();
            let is_triple = |line: &&str| line.ends_with(" .");
            assert!(deletes.lines().filter(is_triple).all(|line| held.remove(line)));
            assert!(inserts.lines().filter(is_triple).all(|line| held.insert(line.to_owned())));
            assert_eq!(text.lines().filter(is_triple).count() as u64, triples);
            assert!((MIN_TRIPLES..=MAX_TRIPLES).contains(&triples));
            assert!(held.len().abs_diff(size) < size / 30, "{} triples from {size}", held.len());
            curator.acknowledge(&transaction);
        }
    }
}
