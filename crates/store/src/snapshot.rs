//! One shard as it was at one commit.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use hexad_model::{Bands, Commit, GraphTarget, Id, Order, Quad, Result, ShardChanges, ShardId, TermList};
use hexad_runtime::{Memory, Pool};

use crate::clears::{CLEAR_BYTES_MAX, Clears};
use crate::derived::Shelf;
use crate::entry::Key;
use crate::memtable::Memtable;
use crate::run::{IndexRun, Runs};
use crate::scan::Request;
use crate::store::Layers;
use crate::tally::KeptCounts;
use crate::{Estimate, Matches, Scan};

/// Holds on to the runs and memtables that it reads, so flushes and compactions never disturb it.
#[derive(Clone)]
pub struct Snapshot(pub(crate) Arc<View>);

#[derive(Clone)]
pub(crate) struct View {
    pub shard: ShardId,
    pub at: Commit,
    pub applied: Commit,
    /// The layers can be read at any commit from this one to `applied`.
    pub horizon: Commit,
    pub layers: Arc<Layers>,
    /// Each counts as one more commit after `at`.
    pub overlays: Vec<Arc<Memtable>>,
    pub clears: Clears,
    /// The only graph that the reader cares about, if it has said so.
    pub graph: Option<Id>,
    pub memory: Memory,
    pub kept_counts: Arc<KeptCounts>,
    pub shelf: Arc<Shelf>,
}

impl View {
    #[inline]
    pub fn runs(&self) -> &Runs {
        &self.layers.runs
    }

    /// False if `run` has nothing that the reader cares about.
    #[inline]
    pub fn needs(&self, run: &IndexRun) -> bool {
        self.graph.is_none_or(|graph| {
            // A clear that hides a run's tombstones also hides all that they would.
            run.summary.entries_in(GraphTarget::One(graph)) != Some(0)
                && run.summary.last_commit >= self.clears.cleared_at(graph)
        })
    }

    #[inline]
    pub fn memtable_count(&self) -> usize {
        self.layers.memtables.len() + self.overlays.len()
    }

    /// The memtables and then the overlays, each with the last commit that is visible in it.
    #[inline]
    pub fn memtable(&self, index: usize) -> (&Memtable, Commit) {
        match self.layers.memtables.get(index) {
            Some(memtable) => (memtable, self.at),
            None => (&self.overlays[index - self.layers.memtables.len()], Commit::MAX),
        }
    }

    pub fn memtables(&self) -> impl Iterator<Item = &Memtable> {
        self.layers.memtables.iter().chain(&self.overlays).map(|memtable| &**memtable)
    }
}

/// The keys that start with `prefix`, and whose next column is within `next`.
fn bounds(prefix: &[Id], next: Range<Id>) -> Range<Key> {
    assert!(prefix.len() < 3);
    let key = |next: Id| {
        let mut key = [0; 3];
        key.iter_mut().zip(prefix.iter().chain([&next])).for_each(|(column, id)| *column = id.0);
        key
    };
    key(next.start)..key(next.end.max(next.start))
}

impl Snapshot {
    pub fn shard(&self) -> ShardId {
        self.0.shard
    }

    pub fn at(&self) -> Commit {
        self.0.at
    }

    /// The dictionary is not versioned: it holds every term up to this commit, which is at least [`Self::at`].
    pub fn applied(&self) -> Commit {
        self.0.applied
    }

    /// This snapshot as it would be after `changes`.
    #[must_use]
    pub fn with_overlay(&self, changes: &ShardChanges) -> Self {
        let mut view = View::clone(&self.0);
        let commit = view.at + 1 + view.overlays.len() as Commit;
        view.clears.add(commit, &changes.clears);
        let mut charge = view.memory.empty(Pool::Query);
        charge.force_grow(Self::overlay_bytes(changes));
        view.overlays.push(Arc::new(Memtable::new(&[(commit, changes)], charge)));
        Self(Arc::new(view))
    }

    /// How much query memory [`Self::with_overlay`] takes for `changes`.
    pub fn overlay_bytes(changes: &ShardChanges) -> usize {
        Memtable::bytes_for(changes) + changes.clears.len() * CLEAR_BYTES_MAX
    }

    /// This snapshot with the overlays of `other`, which is of the same shard and commit. They share one index.
    #[must_use]
    pub fn with_overlays_of(&self, other: &Self) -> Self {
        assert_eq!((self.shard(), self.at()), (other.shard(), other.at()));
        Self(Arc::new(View {
            applied: self.0.applied,
            horizon: self.0.horizon,
            layers: self.0.layers.clone(),
            ..View::clone(&other.0)
        }))
    }

    /// This snapshot for a reader that keeps only the quads of `graph`. Its scans and estimates leave out the runs
    /// that have none, and scans pass over such blocks too. What they give of other graphs is meaningless: it may be
    /// incomplete, or long deleted.
    #[must_use]
    pub fn for_graph(&self, graph: Id) -> Self {
        Self(Arc::new(View { graph: Some(graph), ..View::clone(&self.0) }))
    }

    /// The quads whose first `prefix_len` columns in `order` are one of `keys`. The keys are sorted and
    /// distinct, and zero in their other columns; so a scan of everything takes one key of zeros.
    pub fn scan(&self, order: Order, prefix_len: usize, keys: impl Into<Arc<Vec<[Id; 3]>>>) -> Scan {
        let keys = keys.into();
        debug_assert!(keys.iter().all(|key| key[prefix_len..].iter().all(|id| id.0 == 0)));
        Scan::new(Request { view: self.0.clone(), order, prefix_len, keys, bounds: None })
    }

    /// The quads that start with `prefix`, which has at most two columns, and whose next column is within `next`.
    pub fn scan_range(&self, order: Order, prefix: &[Id], next: Range<Id>) -> Scan {
        self.scan_between(order, prefix.len(), bounds(prefix, next))
    }

    pub(crate) fn scan_between(&self, order: Order, prefix_len: usize, bounds: Range<Key>) -> Scan {
        let keys = Arc::new(vec![bounds.start.map(Id)]);
        Scan::new(Request { view: self.0.clone(), order, prefix_len, keys, bounds: Some(bounds) })
    }

    /// A page of the quads whose subjects are here, in SPO order: up to `max_quads` that follow `after`.
    pub fn quads_after(&self, after: Option<Quad>, max_quads: usize) -> Result<Vec<Quad>> {
        let start = after.map_or([0; 3], |quad| [quad.subject.0, quad.predicate.0, quad.object.0]);
        let (mut scan, mut matches) =
            (self.scan_between(Order::Spo, 0, start..[u64::MAX; 3]), Matches::default());
        let mut quads = Vec::new();
        while quads.len() < max_quads && scan.next(&mut matches, max_quads - quads.len())? {
            let rows = (0..matches.len()).map(|row| matches.columns.each_ref().map(|column| column[row]));
            quads.extend(rows.map(|row| Order::Spo.quad(row)).filter(|quad| Some(*quad) > after));
        }
        Ok(quads)
    }

    /// The size of the range that starts with `prefix`, from two seeks in each layer.
    pub fn estimate(&self, order: Order, prefix: &[Id]) -> Result<Estimate> {
        crate::estimate::estimate(&self.0, order, prefix)
    }

    /// The size of what [`Self::scan_range`] would read.
    pub fn estimate_range(&self, order: Order, prefix: &[Id], next: Range<Id>) -> Result<Estimate> {
        crate::estimate::estimate_between(&self.0, order, prefix.len(), Some(bounds(prefix, next)))
    }

    /// Rising values of the column after `prefix` that cut its range into at most `parts` of about the same size.
    /// They come from the directory of the run that has most of the range, so a short range is not cut.
    pub fn split_points(&self, order: Order, prefix: &[Id], parts: usize) -> Result<Vec<Id>> {
        crate::estimate::split_points(&self.0, order, prefix.len(), bounds(prefix, Id(0)..Id::MAX), parts)
    }

    /// The id of each term that this shard's dictionary holds, in a cluster with these `bands`.
    pub fn ids_of(&self, terms: &TermList, bands: &Bands) -> Result<Vec<Option<Id>>> {
        crate::dictionary::ids_of(&self.0, terms, |position, hash| {
            bands.bucket_by_hash(terms.get(position).encoded(), hash)
        })
    }

    /// As [`Snapshot::ids_of`], for terms that are known to have had no id at the commit `absent_at`. It passes older runs by.
    pub fn ids_of_new(&self, terms: &TermList, bands: &Bands, absent_at: Commit) -> Result<Vec<Option<Id>>> {
        let mut dictionaries = self.0.runs().dictionaries.clone();
        dictionaries.retain(|run| run.pieces.iter().any(|piece| piece.inventory().last_commit() > absent_at));
        let runs = Arc::new(Runs { dictionaries, ..Runs::default() });
        let layers = Arc::new(Layers { runs, ..Layers::clone(&self.0.layers) });
        Self(Arc::new(View { layers, ..View::clone(&self.0) })).ids_of(terms, bands)
    }

    /// As [`Snapshot::ids_of`], for the `terms` of these `ids`. A term that was numbered twice gives its first id.
    pub fn first_ids(&self, ids: &[Id], terms: &TermList) -> Result<Vec<Option<Id>>> {
        crate::dictionary::ids_of(&self.0, terms, |position, _| ids[position].bucket())
    }

    /// One of these stored ids for which this shard's dictionary holds no term, if there is one.
    pub fn id_without_term(&self, ids: &[Id]) -> Result<Option<Id>> {
        crate::dictionary::id_without_term(&self.0, ids)
    }

    /// Appends the term of each id, which may come in any order. An id that is not here is an error.
    pub fn terms_of(&self, ids: &[Id], out: &mut TermList) -> Result<()> {
        self.terms_within(ids, usize::MAX, out).map(drop)
    }

    /// A commit by which the shard had the terms of `ids`, which it has now. It is the snapshot's own, unless a term may be newer.
    pub fn known_by(&self, mut ids: impl Iterator<Item = Id>) -> Commit {
        let view = &*self.0;
        if ids.any(|id| view.memtables().any(|it| it.terms.term(crate::file::term_key(id)).is_some())) {
            return view.applied;
        }
        let commits = view.runs().dictionary_pieces().map(|piece| piece.last_commit());
        commits.fold(view.at.max(self.erased_at()), Commit::max).min(view.applied)
    }

    /// Gives `wants_more` the position of each of the `ids` with ever longer starts of its term's encoding, until that
    /// returns false. It passes over terms that are not in this shard's runs, and may stop before the end of a term.
    pub fn read_heads(&self, ids: &[Id], wants_more: impl FnMut(usize, &[u8]) -> bool) -> Result<()> {
        crate::dictionary::read_heads(&self.0, ids, wants_more)
    }

    /// As [`Self::terms_of`], but it gives up and returns false once the terms pass `max_bytes`, having appended
    /// none or the first few. While it works it holds them twice. One long call is faster than several short ones.
    pub fn terms_within(&self, ids: &[Id], max_bytes: usize, out: &mut TermList) -> Result<bool> {
        crate::dictionary::terms_of(&self.0, ids, max_bytes, out)
    }

    /// The named graphs that have a visible quad with its subject here, sorted. There may be millions, so
    /// `reserve` is told how many bytes they take as they are found, and may refuse.
    pub fn graphs(&self, mut reserve: impl FnMut(usize) -> Result<()>) -> Result<Vec<Id>> {
        // The layers know which graphs they mention, but not whether those quads are visible. So scan, and
        // stop as soon as every graph that is mentioned has been seen.
        let candidate_count = self.mentioned_graphs().map(|graphs| graphs.len());
        let mut graphs = BTreeSet::new();
        let mut scan = self.scan(Order::Pso, 0, vec![[Id(0); 3]]);
        let mut matches = Matches::default();
        while Some(graphs.len()) != candidate_count && scan.next(&mut matches, 4096)? {
            matches.columns[3].dedup();
            graphs.extend(matches.columns[3].iter().copied().filter(|graph| *graph != Id::DEFAULT_GRAPH));
            // Once in a tree that is at least half full, and once in the list.
            reserve(graphs.len() * 3 * size_of::<Id>())?;
        }
        Ok(graphs.into_iter().collect())
    }

    /// Whether every run lists the graphs that it mentions.
    pub fn has_few_graphs(&self) -> bool {
        self.0.runs().index(Order::Pso).iter().all(|run| run.summary.graphs.is_some())
    }

    /// `None` if some run has too many to list.
    fn mentioned_graphs(&self) -> Option<BTreeSet<Id>> {
        let mut graphs = BTreeSet::new();
        for run in self.0.runs().index(Order::Pso) {
            graphs.extend(run.summary.graphs.as_ref()?.iter().map(|(graph, _)| *graph));
        }
        for entry in self.0.memtables().flat_map(|memtable| memtable.index(Order::Pso)) {
            graphs.insert(entry.graph());
        }
        graphs.remove(&Id::DEFAULT_GRAPH);
        Some(graphs)
    }
}
