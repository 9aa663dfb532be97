//! The ontologies that a node has read lately. Each is for one snapshot, and for the graphs that its client could read.
//!
//! Where writes never stop, each query has a new snapshot. So the axioms are taken over from another, if the log's leader says
//! that no commit between the two has written their predicates. If some have changed, the classes may still be kept.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use futures::{join, try_join};
use hexad_infer::{Classes, Ontology, Properties, axioms};
use hexad_model::{AllowedGraphs, Commit, Id, Result, TermList, Vintage};
use hexad_runtime::{Pool, Reservation};
use hexad_scheduler::tuning::TIMEOUT_MIN;
use parking_lot::Mutex;
use tokio::time::timeout;

use super::Inference;
use super::choice::Passed;
use super::reader::{Reader, reserve, room_bytes};
use crate::QueryRequest;

const ENTRIES_MAX: usize = 64;
/// They take up to one part in so many of the memory for queries.
const POOL_PARTS: usize = 8;

#[derive(PartialEq)]
struct Key {
    axioms: AllowedGraphs,
    reads_relations: bool,
}

impl Key {
    fn of(request: &QueryRequest, inference: &Inference) -> Self {
        let axioms = inference.axioms.intersection(&request.scope.graphs);
        Self { axioms, reads_relations: inference.reads_relations }
    }
}

/// Those of one of [`axioms::read`]. `None` if a term has no id, so that there is no such triple. A purge can change them.
type Ids = Option<(Id, Option<Id>)>;

pub(crate) struct Known {
    key: Key,
    /// All of these have the same axioms.
    snapshots: Mutex<RangeInclusive<Commit>>,
    pub ontology: Ontology,
    /// Those of the triples that were read, from before that.
    ids: Vec<Ids>,
    pub(super) passed: Passed,
    memory: Reservation,
}

impl Known {
    pub fn size_bytes(&self) -> usize {
        self.memory.bytes()
    }
}

pub(super) enum Freshness {
    Holds(Arc<Known>),
    /// With what [`Reader::compare`] gives.
    Outdated {
        ids: Vec<Ids>,
        unchanged: usize,
    },
}

/// The one that was used last is last. With them is how often any has been read.
#[derive(Default)]
pub(crate) struct Ontologies(Mutex<Vec<Arc<Known>>>, AtomicU64);

impl Ontologies {
    pub fn forget(&self) {
        self.0.lock().clear();
    }

    /// The one that was read last for such a request, at whatever snapshot.
    pub fn last_for(&self, request: &QueryRequest, inference: &Inference) -> Option<Arc<Known>> {
        let key = request.overlay.is_none().then(|| Key::of(request, inference))?;
        let mut entries = self.0.lock();
        let position = entries.iter().position(|known| known.key == key)?;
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

impl crate::Node {
    /// How often it has read the axioms of an ontology.
    pub fn axiom_reads(&self) -> u64 {
        self.ontologies.1.load(Relaxed)
    }
}

impl Reader<'_> {
    pub(super) async fn cached_ontology(&self, inference: &Inference) -> Result<Arc<Known>> {
        let (node, key) = (self.node, Key::of(&self.request, inference));
        let is_committed = self.request.overlay.is_none();
        let earlier = node.ontologies.last_for(&self.request, inference);
        let (ids, unchanged) = match self.freshness_of(inference, earlier.as_ref()).await? {
            Freshness::Holds(known) => return Ok(known),
            Freshness::Outdated { ids, unchanged } => (ids, unchanged),
        };
        let unless_changed = |count| earlier.as_ref().filter(|_| unchanged >= count);
        node.ontologies.1.fetch_add(1, Relaxed);
        let classes = async {
            match unless_changed(axioms::CLASS_PREDICATES.len()) {
                Some(known) => Ok(known.ontology.classes.clone()),
                None => self.classes(&key.axioms).await,
            }
        };

        let restricted = async {
            match inference.reads_relations {
                true => Ok(self.names_in(axioms::RESTRICTED.clone(), &key.axioms).await?.names.clone()),
                false => Ok(Default::default()),
            }
        };
        let (classes, properties, restricted) = try_join!(classes, self.properties(&key.axioms), restricted)?;
        let (ontology, memory) = (Ontology { classes, properties, restricted }, &node.env().memory);
        let (mut held, bytes_max) = (memory.overhead(Pool::Query), memory.limit(Pool::Query) / POOL_PARTS);
        reserve(&mut held, ontology.size_bytes(), room_bytes(self.node))?;
        let is_kept = is_committed && held.bytes() <= bytes_max;
        let known = Arc::new(Known {
            key,
            snapshots: Mutex::new(self.commit..=self.commit),
            ontology,
            ids,
            passed: Passed::default(),
            memory: held,
        });
        // It may hold text that a purge has erased meanwhile.
        if is_kept && !node.log().layout().purge.outdates(Vintage::Triples(self.latest.commit)) {
            node.ontologies.put(known.clone(), bytes_max);
        }
        Ok(known)
    }

    /// Whether an `earlier` ontology is that of this snapshot too.
    pub(super) async fn freshness_of(
        &self,
        inference: &Inference,
        earlier: Option<&Arc<Known>>,
    ) -> Result<Freshness> {
        if let Some(known) = earlier.filter(|known| known.snapshots.lock().contains(&self.commit)) {
            return Ok(Freshness::Holds(known.clone()));
        }
        let (ids, unchanged) = match self.request.overlay {
            None => self.compare(inference, earlier.map(Arc::as_ref)).await?,
            Some(_) => Default::default(),
        };
        let Some(known) = earlier.filter(|_| unchanged >= ids.len().max(1)) else {
            return Ok(Freshness::Outdated { ids, unchanged });
        };
        let mut snapshots = known.snapshots.lock();
        *snapshots = self.commit.min(*snapshots.start())..=self.commit.max(*snapshots.end());
        Ok(Freshness::Holds(known.clone()))
    }

    async fn properties(&self, graphs: &AllowedGraphs) -> Result<Properties> {
        let ((triples, mut memory), room_bytes) =
            (self.triples(&axioms::PROPERTIES, graphs).await?, room_bytes(self.node));
        let read_bytes = memory.bytes();
        let build = move || {
            Properties::new(&triples, &mut |bytes| reserve(&mut memory, read_bytes + bytes, room_bytes))
        };
        self.node.env().tasks.blocking(build).await
    }

    async fn classes(&self, graphs: &AllowedGraphs) -> Result<Arc<Classes>> {
        let (triples, memory) = self.triples(&axioms::CLASSES, graphs).await?;
        let build = move || (Classes::new(&triples), memory);
        Ok(Arc::new(self.node.env().tasks.blocking(build).await.0))
    }

    /// The ids that [`axioms::read`] has now, and how many of the first are known to have the triples that they had `earlier`.
    async fn compare(&self, inference: &Inference, earlier: Option<&Known>) -> Result<(Vec<Ids>, usize)> {
        let (read, mut terms) = (|| axioms::read(inference.reads_relations), TermList::default());
        let names =
            BTreeSet::from_iter(read().flat_map(|(predicate, object)| [predicate].into_iter().chain(object)));
        names.iter().for_each(|&name| terms.push_parts(oxrdf::TermRef::from(name).into()));
        let (other, old_ids) = earlier.map_or((0, &[][..]), |it| (*it.snapshots.lock().end(), &it.ids));
        let stretches = async {
            let asked = Vec::from_iter(old_ids.iter().flatten().copied());
            if asked.is_empty() {
                None
            } else {
                timeout(TIMEOUT_MIN, self.node.log().each_unchanged(asked)).await.ok()?
            }
        };
        let (found, stretches) =
            join!(self.node.find(&terms, other.max(self.latest.commit), self.request.deadline), stretches);
        let found = BTreeMap::from_iter(names.into_iter().zip(found?.ids));
        let ids = Vec::from_iter(read().map(|(predicate, object)| match object {
            None => Some((found[&predicate]?, None)),
            Some(object) => Some((found[&predicate]?, Some(found[&object]?))),
        }));
        let mut stretches = stretches.into_iter().flatten();
        let mut has_both =
            || stretches.next().is_some_and(|it| it.contains(&other) && it.contains(&self.commit));
        let unchanged = ids
            .iter()
            .zip(old_ids)
            .take_while(|(new, old)| new == old && (old.is_none() || has_both()))
            .count();
        Ok((ids, unchanged))
    }
}
