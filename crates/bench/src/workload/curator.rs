//! Decides what to write next.
//!
//! No triple is inserted twice or deleted twice, and an edge is deleted only after its insertion was
//! acknowledged. So writers may race freely, and the oracle needs just two moments for any edge.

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

pub struct Curator {
    graph: Graph,
    dice: Dice,
    next_numbers: [u32; 3],
    /// For each of [`WRITTEN_KINDS`], the new entities that are known to be in the store.
    acknowledged: [Vec<u32>; 3],
    deleted: FxHashSet<Edge>,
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
            unmatched_inserts: 0,
        };
        for (transaction, outcome) in record.writes() {
            if let Transaction::Change { born, deleted } = transaction {
                for (next, numbers) in curator.next_numbers.iter_mut().zip(born) {
                    *next = numbers.end.max(*next);
                }
                curator.deleted.extend(deleted);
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
        // The product of a uniform fraction and a fourth power has a mean of a tenth.
        let span = self.dice.below(MAX_TRIPLES - MIN_TRIPLES - OVERSHOOT_TRIPLES);
        let wanted = MIN_TRIPLES + self.dice.skewed(span, 4);
        let mut born = self.next_numbers.map(|next| next..next);
        let mut deleted = Vec::new();
        let mut inserts = 0;
        let is_short = |inserts, deleted: &Vec<Edge>| inserts + (deleted.len() as u64) < wanted;
        while is_short(inserts, &deleted) {
            // The same proportions as in the graph.
            let slot = self.dice.weighted(&[(59, 0), (23, 1), (18, 2)]);
            let entity = Entity::new(WRITTEN_KINDS[slot], born[slot].end);
            ensure!(entity.number < self.graph.capacity(entity.kind), "no names are left for new entities");
            born[slot].end += 1;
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
        Ok((Transaction::Change { born, deleted }, triples))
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
            self.deleted.insert(edge).then_some(edge)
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
}
