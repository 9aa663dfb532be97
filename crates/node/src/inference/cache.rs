//! The ontologies that a node has read lately. Each is for one snapshot, and for the graphs that its client could read.
//!
//! Where writes never stop, each query has a new snapshot. The axioms about properties are few, and are read again. A large
//! hierarchy of classes is taken over from another snapshot, if the log's leader says that no commit between the two has
//! written its predicates.

use std::sync::Arc;

use futures::future::try_join_all;
use futures::try_join;
use hexad_infer::{Classes, Ontology, Properties, axioms};
use hexad_model::{AllowedGraphs, Commit, Id, Result, TermList};
use hexad_runtime::{Pool, Reservation};
use hexad_scheduler::tuning::TIMEOUT_MIN;
use parking_lot::Mutex;
use tokio::time::timeout;

use super::Inference;
use super::reader::{Reader, reserve};

const ENTRIES_MAX: usize = 64;
/// They take up to one part in so many of the memory for queries.
const POOL_PARTS: usize = 8;

#[derive(PartialEq)]
struct Key {
    axioms: AllowedGraphs,
    reads_relations: bool,
}

pub(crate) struct Known {
    key: Key,
    commit: Commit,
    pub ontology: Ontology,
    /// The ids that [`axioms::CLASS_PREDICATES`] had before the classes were read. A purge can change them.
    class_predicates: Vec<Option<Id>>,
    memory: Reservation,
}

impl Known {
    pub fn size_bytes(&self) -> usize {
        self.memory.bytes()
    }
}

/// The one that was used last is last.
#[derive(Default)]
pub(crate) struct Ontologies(Mutex<Vec<Arc<Known>>>);

impl Ontologies {
    pub fn forget(&self) {
        self.0.lock().clear();
    }

    fn get(&self, key: &Key) -> Option<Arc<Known>> {
        let mut entries = self.0.lock();
        let position = entries.iter().position(|known| known.key == *key)?;
        entries[position..].rotate_left(1);
        entries.last().cloned()
    }

    fn put(&self, known: Arc<Known>, bytes_max: usize) {
        let mut entries = self.0.lock();
        entries.retain(|other| other.key != known.key);
        entries.push(known);
        let mut bytes: usize = entries.iter().map(|it| it.memory.bytes()).sum();
        while bytes > bytes_max || entries.len() > ENTRIES_MAX {
            bytes -= entries.remove(0).memory.bytes();
        }
    }
}

impl Reader<'_> {
    pub async fn ontology(&self, inference: &Inference) -> Result<Arc<Known>> {
        let (node, readable) = (self.node, &self.request.scope.graphs);
        let key = Key {
            axioms: inference.axioms.intersection(readable),
            reads_relations: inference.reads_relations,
        };
        let (is_committed, purge) = (self.request.overlay.is_none(), node.log().layout().purge);
        let earlier = node.ontologies.get(&key).filter(|_| is_committed);
        if let Some(known) = earlier.as_ref().filter(|known| known.commit == self.commit) {
            return Ok(known.clone());
        }

        let restricted = async {
            match inference.reads_relations {
                true => Ok(self.names_in(axioms::RESTRICTED.clone(), &key.axioms).await?.names.clone()),
                false => Ok(Default::default()),
            }
        };
        let ((classes, class_predicates), properties, restricted) =
            try_join!(self.classes(&key.axioms, earlier), self.properties(&key.axioms), restricted)?;
        let (ontology, memory) = (Ontology { classes, properties, restricted }, &node.env().memory);
        let (mut held, bytes_max) = (memory.overhead(Pool::Query), memory.limit(Pool::Query) / POOL_PARTS);
        reserve(&mut held, ontology.size_bytes(), self.room_bytes())?;
        let is_kept = is_committed && held.bytes() <= bytes_max;
        let known = Arc::new(Known { key, commit: self.commit, ontology, class_predicates, memory: held });
        // It may hold text that a purge has erased meanwhile.
        if is_kept && node.log().layout().purge == purge {
            node.ontologies.put(known.clone(), bytes_max);
        }
        Ok(known)
    }

    async fn properties(&self, graphs: &AllowedGraphs) -> Result<Properties> {
        let ((triples, mut memory), room_bytes) =
            (self.triples(&axioms::PROPERTIES, graphs).await?, self.room_bytes());
        let read_bytes = memory.bytes();
        let build = move || {
            Properties::new(&triples, &mut |bytes| reserve(&mut memory, read_bytes + bytes, room_bytes))
        };
        self.node.env().tasks.blocking(build).await
    }

    async fn classes(
        &self,
        graphs: &AllowedGraphs,
        earlier: Option<Arc<Known>>,
    ) -> Result<(Arc<Classes>, Vec<Option<Id>>)> {
        let mut predicates = Vec::new();
        // How long it takes would tell a limited client of hidden writes.
        if self.request.scope.graphs.is_all()
            && earlier.as_ref().is_none_or(|it| it.ontology.classes.is_large())
        {
            let mut terms = TermList::default();
            axioms::CLASS_PREDICATES
                .iter()
                .for_each(|&name| terms.push_parts(oxrdf::TermRef::from(name).into()));
            let at_least = earlier.as_ref().map_or(0, |it| it.commit).max(self.latest.commit);
            predicates = self.node.find(&terms, at_least, self.request.deadline).await?.ids;
            if let Some(earlier) = earlier.filter(|it| it.class_predicates == predicates)
                && self.are_unchanged(&predicates, earlier.commit).await
            {
                return Ok((earlier.ontology.classes.clone(), predicates));
            }
        }
        let (triples, memory) = self.triples(&axioms::CLASSES, graphs).await?;
        let build = move || (Classes::new(&triples), memory);
        Ok((Arc::new(self.node.env().tasks.blocking(build).await.0), predicates))
    }

    /// Whether the triples of these `predicates` are known to be those of the `other` snapshot. One without an id has none.
    async fn are_unchanged(&self, predicates: &[Option<Id>], other: Commit) -> bool {
        let ask = |&predicate| async move {
            let snapshots = self.node.log().unchanged(predicate).await;
            snapshots.filter(|it| it.contains(&other) && it.contains(&self.commit)).ok_or(())
        };
        matches!(timeout(TIMEOUT_MIN, try_join_all(predicates.iter().flatten().map(ask))).await, Ok(Ok(_)))
    }
}
