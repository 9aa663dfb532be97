//! Statistics for a cluster with bands, where no shard is a fair sample.
//!
//! A range has to be counted on every shard, and no query does that. The [keeper], which is the attempt's replica of the
//! middle shard, counts for its whole copy of the graph, and keeps its counts current. A node that lacks a count asks the
//! keeper, and is then also given those that others have asked for most. A count that has only aged is used as it is, and
//! fetched again behind the query. A count only steers plans, so an old or lost one costs only time.

mod keeper;
mod shelf;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use hexad_model::{Bucket, Commit, Id, Order, Result, TermKind};
use hexad_runtime::{Message, TrafficClass};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use self::keeper::Keeper;
use self::shelf::{Age, DatedTally, Shelf};
use crate::physical::ShardIndex;
use crate::worker::{Context, Worker};

/// How often a node fetches its stale counts, and how often it takes the popular ones.
const FETCH_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct Question {
    pub order: Order,
    /// Padded with [`Id::UNBOUND`].
    pub prefix: [Id; 3],
    /// Whether entries count only if their next column is a term of the dictionary.
    pub is_for_stored: bool,
}

impl Question {
    pub fn about_objects(predicate: Id, is_for_stored: bool) -> Self {
        Self { order: Order::Pos, prefix: [predicate, Id::UNBOUND, Id::UNBOUND], is_for_stored }
    }
}

#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Tally {
    pub entries: u64,
    /// Of the column after the prefix.
    pub distinct: u64,
    /// A bucket of the shard that has the most entries, and how many those are.
    pub densest: (Bucket, u64),
}

type Tallies = Vec<(Question, DatedTally<Duration>)>;

#[derive(Clone, Serialize, Deserialize)]
struct FetchTallies {
    wanted: Vec<Question>,
    layout_version: Commit,
    takes_popular: bool,
}

/// From a node of format 16, whose keeper did not count.
#[derive(Serialize, Deserialize)]
struct OfferTallies(Tallies);

impl Message for FetchTallies {
    const NAME: &'static str = "query.FetchTallies";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Query;
    type Reply = Tallies;
}

super::repeatable!(FetchTallies);

impl Message for OfferTallies {
    const NAME: &'static str = "query.OfferTallies";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Query;
    type Reply = ();
}

/// What a node has fetched for its own queries.
#[derive(Default)]
struct Known {
    shelf: Shelf,
    /// Queries have used these since the last fetch, although they were stale.
    stale: BTreeSet<Question>,
    fetched_at: Option<Instant>,
}

impl Known {
    /// Moves the `wanted` questions that it can answer to `found`, and says what to ask the keeper, if anything.
    fn look_up(
        &mut self,
        wanted: &mut Vec<Question>,
        layout_version: Commit,
        found: &mut FxHashMap<Question, Tally>,
    ) -> Option<FetchTallies> {
        let now = Instant::now();
        wanted.retain(|&question| {
            // No index has such an id, and it means another term in each query.
            if question.prefix.iter().any(|id| id.is_temporary()) {
                found.insert(question, Tally::default());
                return false;
            }
            let Some(dated) = self.shelf.consult(&question) else { return true };
            match dated.age(layout_version, now) {
                Age::Void => return true,
                Age::Stale if self.stale.len() < Shelf::TALLIES_MAX => drop(self.stale.insert(question)),
                Age::Stale | Age::Fresh => {}
            }
            found.insert(question, dated.tally);
            false
        });
        if wanted.is_empty() && self.stale.is_empty() {
            return None;
        }
        let is_due = self.fetched_at.is_none_or(|at| now >= at + FETCH_INTERVAL);
        self.fetched_at = if is_due { Some(now) } else { self.fetched_at };
        let wanted = match wanted.is_empty() {
            true if is_due => std::mem::take(&mut self.stale),
            true => return None,
            false => wanted.iter().copied().collect(),
        };
        Some(FetchTallies { wanted: wanted.into_iter().collect(), layout_version, takes_popular: is_due })
    }
}

/// The tallies that one node knows.
pub(crate) struct Census {
    known: Arc<Mutex<Known>>,
    keeper: Arc<Keeper>,
}

impl Census {
    pub fn start(worker: &Arc<Worker>) -> Self {
        Self { known: Arc::default(), keeper: Keeper::start(worker) }
    }

    /// One tally for each of the `wanted` questions, and none of the popular ones that came with them.
    pub(super) async fn tallies(
        &self,
        context: &Context,
        mut wanted: Vec<Question>,
    ) -> Result<FxHashMap<Question, Tally>> {
        let mut found = FxHashMap::default();
        let request = self.known.lock().look_up(&mut wanted, context.header.layout_version, &mut found);
        let Some(request) = request else { return Ok(found) };
        // The first shards are on the voters, which have enough to do.
        let keeper = (context.shards() / 2) as ShardIndex;
        if wanted.is_empty() {
            let (env, known, node) = (&context.worker.env, self.known.clone(), context.header.node(keeper));
            let net = env.net.clone();
            let fetch = async move { net.call(node, request).await.map(|it| known.lock().shelf.add(&it)) };
            env.tasks.spawn(fetch).detach();
            return Ok(found);
        }
        // Boxed, because it is large, and would make every future above it so.
        let fetched = Box::pin(self.fetch(context, keeper, request)).await?;
        self.known.lock().shelf.add(&fetched);
        let fetched = FxHashMap::from_iter(fetched.into_iter().map(|(question, it)| (question, it.tally)));
        // On a shelf that is overrun, a count can be gone before it is read.
        found.extend(wanted.into_iter().map(|it| (it, fetched.get(&it).copied().unwrap_or_default())));
        Ok(found)
    }

    /// A keeper of format 16 leaves out what it lacks. This node then counts in its place.
    async fn fetch(&self, context: &Context, keeper: ShardIndex, request: FetchTallies) -> Result<Tallies> {
        let (mut wanted, layout_version) = (request.wanted.clone(), request.layout_version);
        let mut tallies = context.call(keeper, request).await?;
        wanted.retain(|question| tallies.iter().all(|(answered, _)| answered != question));
        if !wanted.is_empty() {
            let request = FetchTallies { wanted, layout_version, takes_popular: false };
            tallies.extend(self.keeper.clone().answer(request).await?);
        }
        Ok(tallies)
    }
}

/// The ids of the dictionary's terms.
pub(crate) fn stored_ids() -> std::ops::Range<Id> {
    Id(0)..Id::temporary(TermKind::Iri, 0, 0)
}
