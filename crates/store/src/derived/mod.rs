//! Derived structures: decoded copies of a part of the runs, in a shape that some reader finds quicker (journal/derived-structures.md).
//!
//! A structure is made of the first runs of one list. Nothing is older than those, so it has no tombstones and no old versions.
//! Its reader lays the later runs and the memtables over it. Runs never change, so one rule says when it may be used: the
//! snapshot's list begins with the same runs, it sees all of them, and it sees the same clears of the structure's graph.
//!
//! Readers say what a structure saves them, or would have saved. It is made once that has paid for it: on the spot if that takes
//! a millisecond or two, and otherwise by a [review](ShardStore::review_derived) in the background. All of a node's structures
//! share one budget, in which those that save the most for each byte stay. No answer depends on any of them.
//!
//! Work is counted in the time that it takes to read one entry in passing, some five nanoseconds.

mod classes;
mod iri_places;
mod iri_ranks;
mod iris;
mod lists;
mod ordered;
mod shelf;

use std::any::Any;
use std::hash::Hash;
use std::ops::Deref;
use std::sync::{Arc, Weak};

use hexad_model::{Commit, Id, Order, Result};
use hexad_runtime::Reservation;

pub use self::classes::{Class, Unsettled};
pub use self::iri_ranks::IriRanks;
pub(crate) use self::iris::IriSlots;
pub(crate) use self::lists::{Lists, lists_for};
pub use self::ordered::{Collation, MemberKey, Ordered, OrderedList, OrderedRange};
pub(crate) use self::shelf::{Room, Shelf};
use crate::Snapshot;
use crate::gauge::Share;
use crate::run::{Run, Runs};
use crate::snapshot::View;
use crate::store::Layers;

/// The last runs of a list are young for as long as they together have less than one part in this many of it.
const YOUNG_PARTS: u64 = 16;
/// Sorting and seeking a row takes as much work as this, if its block is in the cache.
pub const SEEK_WORK: u64 = 16;
/// And reading a term, and making its sort key.
const TERM_WORK: u64 = 32;
/// A query waits for its own work, while a structure is made in the background. And the largest hubs, which set the slowest waits,
/// are asked for too seldom to pay for one otherwise. So what a top-k saves counts this many times.
pub const TAIL_WEIGHT: u64 = 8;

/// Names one structure of a store, and makes it.
pub(crate) trait Recipe: Copy + Eq + Hash + Send + Sync + 'static {
    type Output: Send + Sync + 'static;

    /// The list of runs that it is made of. `None` is the dictionary.
    fn list(&self) -> Option<Order>;

    /// Whether it is made of the young runs too, and so lasts only until the next flush.
    fn has_young_runs(&self) -> bool {
        false
    }

    /// About how much work [`Self::make`] would take. `None` if it cannot be made now.
    fn work(&self, runs: &Snapshot) -> Result<Option<u64>>;

    /// `runs` has only the runs that it is to be made of, and the dictionary. It takes its memory from `room` before it allocates
    /// that. `None` if it has been refused, or if the entries do not suit it.
    fn make(&self, runs: &Snapshot, room: &mut Room<'_>) -> Result<Option<Self::Output>>;

    /// The graph of all its entries, if they have one. A clear of another then does it no harm.
    fn graph(&self, _: &Self::Output) -> Option<Id> {
        None
    }
}

/// A structure that holds for the snapshot that gave it. Its memory stays charged for as long as anybody has this.
pub struct Derived<T> {
    value: Arc<T>,
    made: Arc<Made>,
}

impl<T> Derived<T> {
    /// It stands in for this many of the first runs of its list.
    pub(crate) fn runs(&self) -> usize {
        self.made.runs.len()
    }

    /// The structure without its charge, for one who pays for it otherwise.
    pub fn shared(&self) -> &Arc<T> {
        &self.value
    }
}

impl<T> Deref for Derived<T> {
    type Target = T;

    #[inline]
    fn deref(&self) -> &T {
        &self.value
    }
}

struct Made {
    value: Arc<dyn Any + Send + Sync>,
    list: Option<Order>,
    /// They keep no file open, and keep their addresses from being used again.
    runs: Vec<Weak<dyn Any + Send + Sync>>,
    /// The last commit that is in those runs, or that has cleared anything before it was made.
    at: Commit,
    graph: Option<Id>,
    is_of_all_runs: bool,
    work: u64,
    bytes: u64,
    _charges: Vec<(Reservation, Share)>,
}

impl Made {
    fn holds_for(&self, view: &View) -> bool {
        fn begins_with<T>(list: &[Arc<T>], made: &Made) -> bool {
            let is_same =
                |(run, ours): (&Arc<T>, &Weak<_>)| std::ptr::addr_eq(Arc::as_ptr(run), ours.as_ptr());
            (list.len() == made.runs.len() || list.len() > made.runs.len() && !made.is_of_all_runs)
                && list.iter().zip(&made.runs).all(is_same)
        }
        let Some(order) = self.list else { return begins_with(&view.runs().dictionaries, self) };
        // A store remembers a clear for as long as it has a run that the clear touches. An overlay's comes after the snapshot.
        let cleared_at = self.graph.map_or(view.clears.latest(), |graph| view.clears.cleared_at(graph));
        cleared_at <= self.at && self.at <= view.at && begins_with(view.runs().index(order), self)
    }
}

/// What a structure would now be made of.
struct Source {
    snapshot: Snapshot,
    runs: Vec<Run>,
    at: Commit,
}

impl Source {
    /// `None` if there are no runs, or if what `view` sees of them is particular to it.
    fn of(view: &View, list: Option<Order>, has_young_runs: bool) -> Option<Self> {
        let mut runs = view.runs().list(list);
        if !has_young_runs {
            runs.truncate(old_runs(&runs));
        }
        let mut kept = Runs::from_iter(runs.iter().cloned());
        // A structure of the dictionary gets only the runs that it names, so that it cannot outlast any text that it has.
        if list.is_some() {
            kept.dictionaries.clone_from(&view.runs().dictionaries);
        }
        let last_commits =
            list.iter().flat_map(|order| kept.index(*order)).map(|run| run.summary.last_commit);
        let at = last_commits.max().map_or(0, |last| last.max(view.clears.latest()));
        if runs.is_empty() || at > view.at {
            return None;
        }
        let (purged, hidden) = (view.layers.purged.clone(), view.layers.hidden.clone());
        let layers = Arc::new(Layers { runs: Arc::new(kept), purged, hidden, ..Layers::default() });
        let view = View { layers, overlays: Vec::new(), graph: None, ..view.clone() };
        Some(Self { snapshot: Snapshot(Arc::new(view)), runs, at })
    }
}

/// How many runs of a list are not young. Those are seldom merged.
fn old_runs(runs: &[Run]) -> usize {
    let (young_bytes_max, mut bytes) = (runs.iter().map(Run::bytes).sum::<u64>() / YOUNG_PARTS, 0);
    let young = runs.iter().rev().take_while(|run| {
        bytes += run.bytes();
        bytes < young_bytes_max
    });
    runs.len() - young.count()
}
