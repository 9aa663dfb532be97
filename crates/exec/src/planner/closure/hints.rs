//! Copies of small hierarchies and of the tops of large ones, from which a walk guesses where it will go.
//!
//! Unless a copy is known to be [exact](super::exact), it only chooses which nodes' edges are read from the shards
//! together, and the answer comes from those edges alone. So a wrong guess costs another round, and never a wrong row.

use std::hash::{Hash, Hasher};
use std::sync::Arc;
use std::time::Duration;

use hexad_model::{Id, Result};
use hexad_plan::{Graph, Kind, Plan, Slot, Var};
use hexad_runtime::{CacheShare, Memory, Pool, Reservation};
use parking_lot::Mutex;
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{OptionsBuilder, Weighter};
use rustc_hash::{FxBuildHasher, FxHasher};
use tokio::time::Instant;

use super::Path;
use super::edges::Edges;
use super::exact::Validity;
use crate::dispatch::{EdgeCopy, SHARED_EDGES_MAX};
use crate::physical::GraphSet;
use crate::planner::{Fragment, Planner};
use crate::rows::Batch;

/// A copy may have one edge for so much of their memory. It then takes about a third of that.
const EDGE_BYTES: usize = 48;
const ENTRY_BYTES: usize = 256;
/// A copy is made once the rounds that it could have saved are worth its edges, at this many for each round.
const ROUND_EDGES: f64 = 16_384.0;
/// What a walk wastes, in rounds, if its copy guesses well and is no longer exact. It is little, since a new copy of
/// a predicate that is written all the time would be no better.
const INEXACT_ROUNDS: f64 = 1.0 / 32.0;
/// However fast a hierarchy changes, it is copied no more often than this.
const COPY_INTERVAL: Duration = Duration::from_secs(1);
/// A query reads so many in about a tenth of a second.
const TOP_EDGES_MAX: usize = 512 << 10;
/// Each node reads a large hierarchy for itself, and all come to want it at once. So each waits for a random time, of up to so long
/// for each edge and each node that a query reads (journal/work-at-size.md).
const EDGE_DELAY: Duration = Duration::from_nanos(400);

/// The edges of one step, in one direction, as they once were.
pub(super) struct Hierarchy {
    pub edges: Edges,
    /// `None` unless the step is one predicate.
    pub validity: Option<Validity>,
    /// Set if it is only the [top](super::top): the sorted nodes that are known to have no edge.
    roots: Option<Vec<Id>>,
    reservation: Reservation,
}

impl Hierarchy {
    pub fn is_whole(&self) -> bool {
        self.roots.is_none()
    }

    /// Whether it has all the edges that left `node`. Otherwise it has none of them.
    pub fn covers(&self, node: Id) -> bool {
        let is_covered = |roots: &Vec<Id>| {
            roots.binary_search(&node).is_ok() || self.edges.neighbours(node).next().is_some()
        };
        self.roots.as_ref().is_none_or(is_covered)
    }

    fn has_ended(&self) -> bool {
        self.validity.as_ref().is_some_and(Validity::has_ended)
    }
}

#[derive(Clone, Default)]
struct Entry {
    hierarchy: Option<Arc<Hierarchy>>,
    account: Arc<Mutex<Account>>,
}

#[derive(Default)]
struct Account {
    /// Since the last try at a copy.
    wasted_rounds: f64,
    /// The next try is no sooner.
    due_at: Option<Instant>,
    has_waited: bool,
}

#[derive(Clone)]
struct EntryWeight;

impl Weighter<u64, Entry> for EntryWeight {
    fn weight(&self, _: &u64, entry: &Entry) -> u64 {
        (ENTRY_BYTES + entry.hierarchy.as_ref().map_or(0, |hierarchy| hierarchy.reservation.bytes())) as u64
    }
}

/// One node's copies, by a hash of their step.
pub(crate) struct Hints {
    cache: Cache<u64, Entry, EntryWeight, FxBuildHasher>,
}

impl Hints {
    pub fn new(memory: &Memory) -> Self {
        let bytes = CacheShare::Hierarchies.bytes_max(memory);
        // With one shard, a single copy may take most of the room.
        let options = OptionsBuilder::new()
            .shards(1)
            .estimated_items_capacity(64)
            .weight_capacity(bytes as u64)
            .build()
            .expect("both capacities are set");
        let cache = Cache::with_options(options, EntryWeight, FxBuildHasher, DefaultLifecycle::default());
        Self { cache }
    }
}

impl Planner<'_> {
    /// The best copy of the path's edges that is worth having. `was_wrong` says that the last one has cost a round.
    pub(super) async fn hierarchy(
        &mut self,
        path: &Path<'_>,
        was_wrong: bool,
    ) -> Result<Option<Arc<Hierarchy>>> {
        let (key, cache) = (self.key_of(path), &self.caches.hints.cache);
        let (entry, wasted_rounds) = match cache.get(&key) {
            Some(entry) if was_wrong => (entry, 1.0),
            Some(entry) if entry.hierarchy.as_deref().is_some_and(Hierarchy::has_ended) => {
                (entry, self.tuned(INEXACT_ROUNDS))
            }
            Some(entry) => return Ok(entry.hierarchy),
            None => {
                let entry = Entry::default();
                cache.insert(key, entry.clone());
                (entry, 1.0)
            }
        };
        entry.account.lock().wasted_rounds += wasted_rounds;
        let (edges, edges_max) = (self.estimate_edges(path).await?, self.copied_edges_max());
        if edges > edges_max as f64 || !self.is_copy_due(&entry, edges) {
            return Ok(entry.hierarchy);
        }
        let hierarchy = self.copy_hierarchy(path, edges_max).await?;
        Ok(self.keep_copy(key, entry, hierarchy))
    }

    /// Copies the top of a hierarchy that is too large, once that is due. A walk has just found these `roots`, which are sorted.
    pub(super) async fn review_top(&mut self, path: &Path<'_>, roots: Vec<Id>) -> Result<()> {
        let (key, edges_max) = (self.key_of(path), self.copied_edges_max());
        let (Some(set), Some(entry)) = (self.edge_set(path), self.caches.hints.cache.get(&key)) else {
            return Ok(());
        };
        let top_edges_max = edges_max.min(TOP_EDGES_MAX);
        if !entry.hierarchy.as_deref().is_none_or(Hierarchy::has_ended)
            || self.estimate_edges(path).await? <= edges_max as f64
            || !self.is_copy_due(&entry, top_edges_max as f64)
        {
            return Ok(());
        }
        let Some(rows) = self.read_top(path, &roots, top_edges_max).await? else { return Ok(()) };
        let validity = Some(Validity::new(set, self.layout.commit));
        let top = self.lay_out(rows.rows, rows.read(), [path.from, path.to], validity).await?;
        self.keep_copy(key, entry, top.map(|top| Hierarchy { roots: Some(roots), ..top }));
        Ok(())
    }

    fn copied_edges_max(&self) -> usize {
        let edges = self.caches.hints.cache.capacity() as f64 / EDGE_BYTES as f64;
        self.tuned(edges).min(edges) as usize
    }

    /// Whether this query is to copy so many `edges` now.
    fn is_copy_due(&self, entry: &Entry, edges: f64) -> bool {
        let (mut account, now) = (entry.account.lock(), Instant::now());
        if account.due_at.is_some_and(|due_at| now < due_at)
            || edges.max(ROUND_EDGES) > account.wasted_rounds * ROUND_EDGES
        {
            return false;
        }
        if edges > SHARED_EDGES_MAX as f64 && !std::mem::replace(&mut account.has_waited, true) {
            let longest = EDGE_DELAY.mul_f64(edges * self.dispatcher.spread().nodes as f64);
            account.due_at = Some(now + self.site.env().random.duration(Duration::ZERO, longest));
            return false;
        }
        *account = Account { due_at: Some(now + COPY_INTERVAL), ..Account::default() };
        true
    }

    /// Returns the new `copy`, or the old one if there is none.
    fn keep_copy(&self, key: u64, entry: Entry, copy: Option<Hierarchy>) -> Option<Arc<Hierarchy>> {
        let (Some(copy), cache) = (copy.map(Arc::new), &self.caches.hints.cache) else {
            return entry.hierarchy;
        };
        if copy.reservation.bytes() + ENTRY_BYTES < cache.capacity() as usize {
            cache.insert(key, Entry { hierarchy: Some(copy.clone()), ..entry });
        }
        Some(copy)
    }

    /// Gets all the step's edges, unless they are more than `edges_max` or memory is short.
    async fn copy_hierarchy(&mut self, path: &Path<'_>, edges_max: usize) -> Result<Option<Hierarchy>> {
        let (set, read_at) = (self.edge_set(path), self.layout.commit);
        if let Some((set, committed)) = set.zip(self.dispatcher.committed())
            && let Some(copy) = committed.fetch_edges(set).await?
            && let validity = Validity::new(set, copy.read_at)
            && self.is_exact(&validity, path).await
        {
            return self
                .lay_out(copy.edges.len, [Ok(copy.edges.clone())].into_iter(), [0, 1], Some(validity))
                .await;
        }

        let edges = self.step(Fragment::unit(), path, path.edge()).await?;
        let Some(rows) = self.collect_if_few(edges, &path.edge(), edges_max).await? else { return Ok(None) };
        if let Some((set, committed)) = set.zip(self.dispatcher.committed())
            && rows.rows <= SHARED_EDGES_MAX
        {
            let mut edges = Batch::default();
            for batch in rows.clone().read() {
                let batch = batch?;
                let ends = [path.from, path.to].map(|var| batch.column(var).into_owned());
                edges.append(Batch::blank(batch.len).bind(ends.into_iter().enumerate()));
            }
            committed.offer_edges(set, EdgeCopy { read_at, edges });
        }
        let validity = set.map(|set| Validity::new(set, read_at));
        self.lay_out(rows.rows, rows.read(), [path.from, path.to], validity).await
    }

    /// The `batches` have so many `rows`, each an edge. `None` if memory is short.
    async fn lay_out(
        &self,
        rows: usize,
        batches: impl Iterator<Item = Result<Batch>>,
        [from, to]: [Var; 2],
        validity: Option<Validity>,
    ) -> Result<Option<Hierarchy>> {
        let mut grant = self.site.grant();
        if !grant.try_reserve_spillable(rows * Edges::PEAK_EDGE_BYTES) {
            return Ok(None);
        }
        let (mut ends, mut next) = (vec![Id::UNBOUND; 2 * rows], 0);
        for batch in batches {
            let batch = batch?;
            for (start, var) in [(next, from), (rows + next, to)] {
                ends[start..][..batch.len].copy_from_slice(&batch.column(var));
            }
            next += batch.len;
            self.site.pace(batch.len).await?;
        }
        // The grant goes along, since the work goes on if the query is abandoned.
        let lay_out = move || (Edges::new(&ends), grant);
        let (edges, _grant) = match rows {
            ..=SHARED_EDGES_MAX => lay_out(),
            _ => self.site.env().tasks.blocking_for_request(true, lay_out).await,
        };
        // The block cache evicts to make up for it.
        let mut reservation = self.resources.memory().empty(Pool::Cache);
        reservation.force_grow(edges.size_bytes());
        Ok(Some(Hierarchy { edges, validity, roots: None, reservation }))
    }

    /// Is the same for the same step in any query. If two steps share a key, they only guess badly.
    fn key_of(&self, path: &Path<'_>) -> u64 {
        let mut hasher = FxHasher::default();
        let mut plans: Vec<&Plan> = vec![&path.closure.step];
        let role = |slot: Slot| match slot {
            Slot::Const(constant) => self.constants[constant],
            Slot::Var(var) => Id(u64::from(var == path.from) + 2 * u64::from(var == path.to)),
        };
        while let Some(plan) = plans.pop() {
            match &plan.kind {
                Kind::Group(group) => {
                    for triple in &group.triples {
                        [triple.subject, triple.predicate, triple.object].map(role).hash(&mut hasher);
                    }
                    plans.extend(&group.members);
                }
                Kind::Union(branches) => plans.extend(branches),
                Kind::Closure(inner) => plans.push(&inner.step),
                _ => {}
            }
        }
        match (path.closure.graph, self.default_graphs.within(self.site.scope().dataset)) {
            (Graph::Default, Some(GraphSet::Among(graphs))) => graphs.hash(&mut hasher),
            (Graph::Default, _) => self.readable.hash(&mut hasher),
            (Graph::Axioms, _) => (&self.program.dataset.axioms, &self.readable).hash(&mut hasher),
            (Graph::Current, _) => self.current_graph.hash(&mut hasher),
            (Graph::Named(slot), _) => (role(slot), &self.readable).hash(&mut hasher),
        }
        hasher.finish()
    }
}
