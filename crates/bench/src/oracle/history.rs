//! The record of writes, turned into "was this there at that moment?".

use anyhow::{Result, bail};
use rustc_hash::FxHashMap;

use crate::graph::{Entity, Graph, Kind, Link, Status};
use crate::workload::{Edge, Moment, Outcome, Record, Transaction, WRITTEN_KINDS};

pub struct History {
    generated: [u32; 6],
    /// For each kind, when each entity beyond the generated ones was inserted, if ever.
    births: [Vec<Option<Moment>>; 6],
    deletions: FxHashMap<Edge, Moment>,
    /// When entities were deleted whole.
    retirements: FxHashMap<Entity, Moment>,
    /// For each trial, its changes of status in order.
    statuses: FxHashMap<u32, Vec<(Moment, Status)>>,
}

impl History {
    pub fn new(graph: &Graph, record: &Record) -> Result<History> {
        let mut committed = Vec::new();
        for (write, (transaction, outcome)) in record.writes().iter().enumerate() {
            match outcome {
                Outcome::Committed(moment) => committed.push((*moment, transaction)),
                Outcome::Refused => {}
                Outcome::Unknown => {
                    bail!("no answer can be checked: the outcome of write {write} is unknown")
                }
            }
        }
        committed.sort_by_key(|&(moment, _)| moment);
        let mut history = History {
            generated: Kind::ALL.map(|kind| graph.count(kind)),
            births: Default::default(),
            deletions: FxHashMap::default(),
            retirements: FxHashMap::default(),
            statuses: FxHashMap::default(),
        };
        for (moment, transaction) in committed {
            history.apply(graph, moment, transaction);
        }
        Ok(history)
    }

    fn apply(&mut self, graph: &Graph, moment: Moment, transaction: &Transaction) {
        match *transaction {
            Transaction::Change { ref born, ref deleted, ref retired } => {
                for (kind, numbers) in WRITTEN_KINDS.into_iter().zip(born) {
                    let place = |number| (number - graph.count(kind)) as usize;
                    let births = &mut self.births[kind as usize];
                    births.resize(births.len().max(place(numbers.end)), None);
                    births[place(numbers.start)..place(numbers.end)].fill(Some(moment));
                }
                self.deletions.extend(deleted.iter().map(|&edge| (edge, moment)));
                self.retirements.extend(retired.iter().map(|&entity| (entity, moment)));
            }
            // Its WHERE clause must have seen exactly the commits before its own: serializability.
            Transaction::Restate { paper, status } => {
                for trial in graph.links(Link::ReportsOn, paper) {
                    if self.has_edge(Edge(Link::ReportsOn, paper, trial), moment) {
                        self.statuses.entry(trial).or_default().push((moment, status));
                    }
                }
            }
        }
    }

    /// No entity of the kind has a number this high, at any moment.
    pub fn count_ever(&self, kind: Kind) -> u32 {
        self.generated[kind as usize] + self.births[kind as usize].len() as u32
    }

    pub fn has_entity(&self, entity: Entity, at: Moment) -> bool {
        if self.retirements.get(&entity).is_some_and(|&retirement| retirement <= at) {
            return false;
        }
        let Some(place) = entity.number.checked_sub(self.generated[entity.kind as usize]) else {
            return true;
        };
        matches!(self.births[entity.kind as usize].get(place as usize), Some(&Some(birth)) if birth <= at)
    }

    /// `edge` must be one that the generator makes.
    pub fn has_edge(&self, edge: Edge, at: Moment) -> bool {
        let Edge(link, subject, _) = edge;
        self.has_entity(Entity::new(link.subject(), subject), at)
            && self.deletions.get(&edge).is_none_or(|&deletion| at < deletion)
    }

    /// The trial's status, if a write has set it.
    pub fn status(&self, trial: u32, at: Moment) -> Option<Status> {
        let changes = self.statuses.get(&trial)?;
        changes[..changes.partition_point(|change| change.0 <= at)].last().map(|change| change.1)
    }
}
