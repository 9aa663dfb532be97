//! The ontologies that a node has read lately. Each is for one snapshot, and for the graphs that its client could read.
//!
//! Where writes never stop, each query has a new snapshot. So the axioms are taken over from another, if the log's leader says
//! that no commit between the two has written their predicates. If some have changed, the classes may still be kept.
//!
//! One request reads a large ontology while the others wait, or they would take the memory from each other.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use futures::future::OptionFuture;
use futures::{join, try_join};
use hexad_infer::{Classes, Ontology, Properties, axioms};
use hexad_model::{AllowedGraphs, Commit, Id, Result, TermList, Vintage};
use hexad_runtime::{Pool, Reservation};
use hexad_scheduler::tuning::TIMEOUT_MIN;
use parking_lot::Mutex;
use tokio::time::timeout;

use super::Inference;
use super::choice::Passed;
use super::reader::{Reader, reserve, room_bytes, still_wanted};
use crate::lowering::CancelOnDrop;
use crate::{QueryRequest, SnapshotChoice};

const ENTRIES_MAX: usize = 64;
/// The most past snapshots that are kept beside the latest, for the same graphs.
const PAST_ENTRIES_MAX: usize = 3;
/// A smaller ontology is read by each request that lacks it, since that takes less than a turn would under many writes.
const SHARED_BYTES_MIN: usize = 256 << 10;
/// They take up to one part in so many of the memory for queries.
const POOL_PARTS: usize = 8;

#[derive(Clone, PartialEq)]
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

    fn last_snapshot(&self) -> Commit {
        *self.snapshots.lock().end()
    }

    fn holds_at(&self, commit: Commit) -> bool {
        self.snapshots.lock().contains(&commit)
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

/// Whoever holds it may read. It has what was read last, which may be too large to be kept for later requests.
type Turn = tokio::sync::Mutex<Option<Arc<Known>>>;

#[derive(Default)]
pub(crate) struct Ontologies {
    /// The one that was used last is last.
    entries: Mutex<Vec<Arc<Known>>>,
    /// Readers of the past have their own, so that they hold up no others.
    turns: Mutex<Vec<(Key, bool, Weak<Turn>)>>,
    reads: AtomicU64,
}

impl Ontologies {
    pub fn forget(&self) {
        self.entries.lock().clear();
    }

    /// That of the latest snapshot that was read for such a request.
    pub fn last_for(&self, request: &QueryRequest, inference: &Inference) -> Option<Arc<Known>> {
        self.nearest(&request.overlay.is_none().then(|| Key::of(request, inference))?, Commit::MAX)
    }

    /// The likeliest to hold at the `commit`: the last one that begins no later, or else the first.
    fn nearest(&self, key: &Key, commit: Commit) -> Option<Arc<Known>> {
        let mut entries = self.entries.lock();
        let rank = |known: &Known| {
            let first = *known.snapshots.lock().start();
            (!known.holds_at(commit), first > commit, first.abs_diff(commit))
        };
        let own = entries.iter().enumerate().filter(|(_, known)| known.key == *key);
        let (position, _) = own.min_by_key(|(_, known)| rank(known))?;
        entries[position..].rotate_left(1);
        entries.last().cloned()
    }

    /// What is of the past makes room first.
    fn put(&self, known: Arc<Known>, bytes_max: usize) {
        let mut entries = self.entries.lock();
        let key = known.key.clone();
        entries.push(known);
        let is_past = |entries: &[Arc<Known>], known: &Known| {
            entries.iter().any(|it| it.key == known.key && it.last_snapshot() > known.last_snapshot())
        };
        if entries.iter().filter(|it| it.key == key).count() > 1 + PAST_ENTRIES_MAX {
            let past = entries.iter().position(|it| it.key == key && is_past(&entries, it));
            let position = past.or(entries.iter().position(|it| it.key == key));
            entries.remove(position.expect("some have this key"));
        }
        let mut bytes: usize = entries.iter().map(|it| it.memory.bytes()).sum();
        while bytes > bytes_max || entries.len() > ENTRIES_MAX {
            let position = entries.iter().position(|it| is_past(&entries, it)).unwrap_or(0);
            bytes -= entries.remove(position).memory.bytes();
        }
    }

    fn turn(&self, key: &Key, is_past: bool) -> Arc<Turn> {
        let mut turns = self.turns.lock();
        turns.retain(|(.., turn)| turn.strong_count() > 0);
        let mut own = turns.iter().filter(|it| it.0 == *key && it.1 == is_past);
        own.find_map(|(.., turn)| turn.upgrade()).unwrap_or_else(|| {
            let turn = Arc::default();
            turns.push((key.clone(), is_past, Arc::downgrade(&turn)));
            turn
        })
    }
}

impl crate::Node {
    /// How often it has read the axioms of an ontology.
    pub fn axiom_reads(&self) -> u64 {
        self.ontologies.reads.load(Relaxed)
    }
}

impl Reader<'_> {
    pub(super) async fn cached_ontology(&self, inference: &Inference) -> Result<Arc<Known>> {
        let key = Key::of(&self.request, inference);
        if self.request.overlay.is_some() {
            return self.read(key, None, Vec::new(), 0).await;
        }
        let ontologies = &self.node.ontologies;
        let mut earlier = ontologies.nearest(&key, self.commit);
        let mut freshness = self.freshness_of(inference, earlier.as_ref()).await?;
        let may_be_large = earlier.as_ref().is_none_or(|it| it.size_bytes() >= SHARED_BYTES_MIN);
        let must_wait = may_be_large && matches!(freshness, Freshness::Outdated { .. });
        let is_past = matches!(self.request.scope.snapshot, SnapshotChoice::Past(_));
        let turn = must_wait.then(|| ontologies.turn(&key, is_past));
        let mut last_read = OptionFuture::from(turn.as_deref().map(Turn::lock)).await;
        if let Some(last_read) = &last_read {
            let newer = last_read.as_ref().filter(|it| it.holds_at(self.commit)).cloned();
            let newer = newer.or_else(|| ontologies.nearest(&key, self.commit));
            if newer.as_ref().map(Arc::as_ptr) != earlier.as_ref().map(Arc::as_ptr) {
                earlier = newer;
                freshness = self.freshness_of(inference, earlier.as_ref()).await?;
            }
        }
        let (ids, unchanged) = match freshness {
            Freshness::Holds(known) => return Ok(known),
            Freshness::Outdated { ids, unchanged } => (ids, unchanged),
        };
        last_read.iter_mut().for_each(|it| **it = None);
        let known = self.read(key, earlier.filter(|_| unchanged > 0), ids, unchanged).await?;
        last_read.iter_mut().for_each(|it| **it = Some(known.clone()));
        Ok(known)
    }

    /// With what [`Self::compare`] has found out about the `earlier` one.
    async fn read(
        &self,
        key: Key,
        earlier: Option<Arc<Known>>,
        ids: Vec<Ids>,
        unchanged: usize,
    ) -> Result<Arc<Known>> {
        let node = self.node;
        let is_committed = self.request.overlay.is_none();
        let unless_changed = |count| earlier.as_ref().filter(|_| unchanged >= count);
        node.ontologies.reads.fetch_add(1, Relaxed);
        let classes = async {
            match unless_changed(axioms::CLASS_PREDICATES.len()) {
                Some(known) => Ok(known.ontology.classes.clone()),
                None => self.classes(&key.axioms).await,
            }
        };

        let restricted = async {
            match key.reads_relations {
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
        if let Some(known) = earlier.filter(|known| known.holds_at(self.commit)) {
            return Ok(Freshness::Holds(known.clone()));
        }
        let (ids, unchanged) = self.compare(inference, earlier.map(Arc::as_ref)).await?;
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
        let guard = CancelOnDrop::default();
        let still_wanted = still_wanted(&guard);
        let build = move || {
            Properties::new(&triples, &mut |bytes| {
                still_wanted().and_then(|()| reserve(&mut memory, read_bytes + bytes, room_bytes))
            })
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
