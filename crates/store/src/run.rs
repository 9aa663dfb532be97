//! Runs, and the seven lists in which a shard keeps them.
//!
//! A run is a sequence of [pieces](crate::piece) with rising keys. A merge replaces its inputs a piece at a time, so a list may
//! look like this, in memory and in the manifest alike:
//!
//! ```text
//!                          floor
//! output   [ 7 ][ 8 ][ 9 ]   │
//! input                  [ 2 │  ][ 3 ][ 4 ]
//! input       [ 5            │        ][ 6 ]
//! ```
//!
//! What an input has below its *floor* is in the output, and nobody reads it again. Every key still has its versions in order
//! of age along the list, so readers need not know that a merge is under way.

use std::sync::{Arc, OnceLock};

use hexad_model::{Bucket, Commit, GraphTarget, Order};
use smallvec::SmallVec;

use crate::Cache;
use crate::cache::FilterCharge;
use crate::entry::{Key, precedes};
use crate::file::{Rank, Summary, bucket_of_term_key};
use crate::filter::{Filter, FilterKeys};
use crate::piece::{DictionaryPiece, IndexPiece, Piece, PieceName};

pub(crate) struct IndexRun {
    pub order: Order,
    /// Of all its pieces, with what is below the floor. Only the pieces know their heavy objects.
    pub summary: Arc<Summary>,
    /// Never empty.
    pub pieces: SmallVec<[Arc<IndexPiece>; 1]>,
    /// For each piece, its last key and how much of the run there is up to its end.
    ends: SmallVec<[(Key, Rank); 1]>,
    pub floor: Option<Key>,
    filter: OnceLock<Arc<RunFilter>>,
}

/// A run's Bloom filter. It cannot be evicted, and counts against the cache.
pub(crate) struct RunFilter {
    pub filter: Filter,
    _charge: FilterCharge,
}

impl RunFilter {
    /// An empty filter for a run of these [sizes](IndexRun::sizes), unless filters have used up their share of the cache.
    pub fn new(order: Order, sizes: [usize; 3], cache: &Cache) -> Option<Self> {
        Self::for_keys(FilterKeys::Prefixes, Filter::bytes_for(order, sizes), cache)
    }

    pub fn for_keys(keys: FilterKeys, bytes: usize, cache: &Cache) -> Option<Self> {
        cache
            .charge_filter(bytes)
            .map(|charge| Self { filter: Filter::for_keys(keys, bytes), _charge: charge })
    }
}

impl IndexRun {
    fn new(
        pieces: SmallVec<[Arc<IndexPiece>; 1]>,
        floor: Option<Key>,
        filter: Option<Arc<RunFilter>>,
    ) -> Self {
        let summary = match &pieces[..] {
            [only] => only.summary.clone(),
            _ => Arc::new(Summary::of_all(pieces.iter().map(|piece| &*piece.summary))),
        };
        let ends = pieces.iter().scan(Rank::default(), |end, piece| {
            *end = *end + piece.table.end();
            Some((piece.table.index_pages().last()?, *end))
        });
        let filter = filter.map_or_else(OnceLock::new, OnceLock::from);
        Self { order: pieces[0].order, summary, ends: ends.collect(), pieces, floor, filter }
    }

    #[inline]
    pub fn filter(&self) -> Option<&Filter> {
        self.filter.get().map(|held| &held.filter)
    }

    /// Gives it a filter of all its keys, unless it has one.
    pub fn set_filter(&self, filter: RunFilter) {
        self.filter.get_or_init(|| Arc::new(filter));
    }

    /// The position of the first piece that ends at or after `key`, or the number of pieces.
    #[inline]
    pub fn piece_at(&self, key: &Key) -> usize {
        self.ends.partition_point(|(last, _)| precedes(last, key))
    }

    #[inline]
    pub fn last_key_of(&self, piece: usize) -> Key {
        self.ends[piece].0
    }

    /// How much the pieces before the one at this position hold.
    pub fn rank_before(&self, piece: usize) -> Rank {
        self.ends[..piece].last().map_or_else(Rank::default, |(_, end)| *end)
    }

    /// How many distinct values its first column has, how many its first two have, and how many entries there are.
    pub fn sizes(&self) -> [usize; 3] {
        [self.summary.distinct_firsts, self.rank_before(self.pieces.len()).pairs, self.summary.entries]
            .map(|count| count as usize)
    }

    /// Whether a clear might hide any of its entries.
    pub fn is_touched_by(&self, commit: Commit, target: GraphTarget) -> bool {
        self.summary.first_commit < commit && self.summary.entries_in(target) != Some(0)
    }

    pub fn bytes(&self) -> u64 {
        self.pieces.iter().map(|piece| piece.file.bytes).sum()
    }
}

pub(crate) struct DictionaryRun {
    /// Never empty. No bucket is in two of them.
    pub pieces: Vec<Arc<DictionaryPiece>>,
    /// The first term key of a bucket.
    floor: Option<Key>,
}

impl DictionaryRun {
    /// The first bucket that is not below the floor.
    pub fn first_bucket(&self) -> Bucket {
        self.floor.map_or(0, |[key, ..]| bucket_of_term_key(key))
    }

    /// Deals `items`, which are in the order of their buckets, out among the pieces that may have them.
    pub fn deal<'a, T>(
        &self,
        mut items: &'a [T],
        bucket_of: impl Fn(&T) -> Bucket,
    ) -> impl Iterator<Item = (&DictionaryPiece, &'a [T])> {
        let mut pieces = &self.pieces[..];
        items = &items[items.partition_point(|item| bucket_of(item) < self.first_bucket())..];
        std::iter::from_fn(move || {
            let bucket = bucket_of(items.first()?);
            pieces = &pieces[pieces.partition_point(|piece| piece.last_bucket < bucket)..];
            let piece = pieces.first()?;
            let count = items.partition_point(|item| bucket_of(item) <= piece.last_bucket);
            Some((&**piece, items.split_off(..count)?))
        })
    }

    pub fn bytes(&self) -> u64 {
        self.pieces.iter().map(|piece| piece.file.bytes).sum()
    }
}

#[derive(Clone)]
pub(crate) enum Run {
    Index(Arc<IndexRun>),
    Dictionary(Arc<DictionaryRun>),
}

impl Run {
    /// The run of those `pieces` that have a key at or above `floor`, if any has.
    pub fn new(
        pieces: impl IntoIterator<Item = Piece>,
        floor: Option<Key>,
        filter: Option<Arc<RunFilter>>,
    ) -> Option<Self> {
        let (mut of_index, mut of_dictionary) = (SmallVec::new(), Vec::new());
        for piece in pieces.into_iter().filter(|it| it.last_key() >= Some(floor.unwrap_or_default())) {
            match piece {
                Piece::Index(piece) => of_index.push(piece),
                Piece::Dictionary(piece) => of_dictionary.push(piece),
            }
        }
        match (of_index.is_empty(), of_dictionary.is_empty()) {
            (true, true) => None,
            (false, true) => Some(Self::Index(Arc::new(IndexRun::new(of_index, floor, filter)))),
            (true, false) => Some(Self::Dictionary(Arc::new(DictionaryRun { pieces: of_dictionary, floor }))),
            (false, false) => unreachable!("a run's pieces are of one list"),
        }
    }

    /// `None` if the piece is empty.
    pub fn of(piece: Piece) -> Option<Self> {
        Self::new([piece], None, None)
    }

    /// What is left of it from `floor` on.
    pub fn above(&self, floor: Key) -> Option<Self> {
        let filter = if let Self::Index(run) = self { run.filter.get().cloned() } else { None };
        Self::new(self.pieces(), self.floor().max(Some(floor)), filter)
    }

    pub fn pieces(&self) -> SmallVec<[Piece; 1]> {
        match self {
            Self::Index(run) => run.pieces.iter().cloned().map(Piece::Index).collect(),
            Self::Dictionary(run) => run.pieces.iter().cloned().map(Piece::Dictionary).collect(),
        }
    }

    pub fn floor(&self) -> Option<Key> {
        match self {
            Self::Index(run) => run.floor,
            Self::Dictionary(run) => run.floor,
        }
    }

    pub fn last_piece(&self) -> Piece {
        match self {
            Self::Index(run) => Piece::Index(run.pieces[run.pieces.len() - 1].clone()),
            Self::Dictionary(run) => Piece::Dictionary(run.pieces[run.pieces.len() - 1].clone()),
        }
    }

    /// That of its last piece, which it keeps while its floor rises.
    pub fn number(&self) -> u64 {
        self.last_piece().number()
    }

    pub fn bytes(&self) -> u64 {
        match self {
            Self::Index(run) => run.bytes(),
            Self::Dictionary(run) => run.bytes(),
        }
    }

    /// How the manifest lists it.
    pub fn names(&self) -> impl Iterator<Item = PieceName> + use<> {
        let floor = self.floor();
        self.pieces().into_iter().enumerate().map(move |(position, piece)| PieceName {
            continues_run: position > 0,
            floor: floor.filter(|_| position == 0),
            ..piece.file().name.clone()
        })
    }
}

/// A list for each ordering and one for the dictionary, each oldest first. They are compacted separately.
#[derive(Clone, Default)]
pub(crate) struct Runs {
    pub indexes: [Vec<Arc<IndexRun>>; 6],
    pub dictionaries: Vec<Arc<DictionaryRun>>,
}

impl Runs {
    /// The runs of a manifest, from those of its pieces that could be opened.
    pub fn of_listed(listed: &[(&PieceName, Option<Piece>)]) -> Self {
        let runs = listed.chunk_by(|_, (next, _)| next.continues_run).filter_map(|of_run| {
            Run::new(of_run.iter().filter_map(|(_, piece)| piece.clone()), of_run[0].0.floor, None)
        });
        runs.collect()
    }

    #[inline]
    pub fn index(&self, order: Order) -> &[Arc<IndexRun>] {
        &self.indexes[order as usize]
    }

    /// The runs of an ordering, or with `None`, those of the dictionary.
    pub fn list(&self, order: Option<Order>) -> Vec<Run> {
        match order {
            Some(order) => self.index(order).iter().cloned().map(Run::Index).collect(),
            None => self.dictionaries.iter().cloned().map(Run::Dictionary).collect(),
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = Run> {
        let indexes = self.indexes.iter().flatten().cloned().map(Run::Index);
        indexes.chain(self.dictionaries.iter().cloned().map(Run::Dictionary))
    }

    pub fn pieces(&self) -> impl Iterator<Item = Piece> {
        self.iter().flat_map(|run| run.pieces())
    }

    pub fn dictionary_pieces(&self) -> impl Iterator<Item = &Arc<DictionaryPiece>> {
        self.dictionaries.iter().flat_map(|run| &run.pieces)
    }

    pub fn names(&self) -> Vec<PieceName> {
        self.iter().flat_map(|run| run.names()).collect()
    }

    pub fn bytes(&self) -> u64 {
        let of_indexes = self.indexes.iter().flatten().map(|run| run.bytes());
        of_indexes.chain(self.dictionaries.iter().map(|run| run.bytes())).sum()
    }

    /// The length of the longest list.
    pub fn depth(&self) -> usize {
        self.indexes.iter().map(Vec::len).fold(self.dictionaries.len(), usize::max)
    }
}

/// Adds each run as the newest of its list.
impl Extend<Run> for Runs {
    fn extend<I: IntoIterator<Item = Run>>(&mut self, runs: I) {
        for run in runs {
            match run {
                Run::Index(run) => self.indexes[run.order as usize].push(run),
                Run::Dictionary(run) => self.dictionaries.push(run),
            }
        }
    }
}

impl FromIterator<Run> for Runs {
    fn from_iter<I: IntoIterator<Item = Run>>(runs: I) -> Self {
        let mut all = Self::default();
        all.extend(runs);
        all
    }
}
