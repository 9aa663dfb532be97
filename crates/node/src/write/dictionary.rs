//! Looking terms up on their shards: one message for each shard, to whichever replica answers first.

use std::time::Duration;

use futures::future::try_join_all;
use futures::stream::{FuturesUnordered, StreamExt};
use hexad_log::Log;
use hexad_model::{Commit, Error, Id, NodeId, Placement, Result, ShardId, TermList};
use hexad_runtime::{Env, Health, Lane, Message};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout_at};

use super::WriteRequest;
use super::cache::TermCache;
use crate::Replicas;

/// How long a replica has before the next one is asked as well, and how much longer for each term.
const HEDGE_DELAY: Duration = Duration::from_millis(60);
const HEDGE_DELAY_PER_TERM: Duration = Duration::from_micros(50);
/// A write meets the slowest of many shards, and a replica that is outrun is avoided by queries too.
const SHARDS_PER_HEDGE_DELAY: usize = 32;
const HEDGE_DELAYS_MAX: usize = 8;
/// How long a shard may go on failing on every replica before the caller is told.
const UNAVAILABLE_AFTER: Duration = Duration::from_secs(2);
const RETRY_GAP: Duration = Duration::from_millis(100);
/// How long a shard's word that it can take writes is trusted. Until then, writes that need no terms from it
/// do not ask again.
const ALL_CLEAR_LIFETIME: Duration = Duration::from_millis(500);
/// Up to this many terms are looked up without a change of thread.
const INLINE_TERMS_MAX: usize = 4;

#[derive(Clone, Serialize, Deserialize)]
struct LookUp {
    shard: ShardId,
    at_least: Commit,
    terms: TermList,
    is_for_write: bool,
}

#[derive(Serialize, Deserialize)]
struct LookedUp {
    ids: Vec<Option<Id>>,
    applied: Commit,
    pause: Duration,
}

impl Message for LookUp {
    const NAME: &'static str = "node.look_up";
    const LANE: Lane = Lane::Query;
    const CANCELLABLE: bool = true;
    type Reply = LookedUp;
}

#[derive(Clone, Copy)]
pub(super) enum Purpose<'a> {
    Read,
    Write(&'a WriteRequest),
}

pub(super) struct Found {
    pub ids: Vec<Option<Id>>,
    /// A commit at which none of the terms without an id had one.
    pub absent_at: Commit,
    /// How long the most strained shard asks a writer to wait.
    pub pause: Duration,
}

pub(crate) struct Dictionary {
    env: Env,
    zone: String,
    log: Log,
    health: Health,
    cache: TermCache,
    /// When each shard last took a write without asking for a pause.
    all_clear: Mutex<FxHashMap<ShardId, Instant>>,
}

impl Dictionary {
    pub fn start(env: &Env, zone: &str, log: &Log, health: &Health, replicas: &Replicas) -> Self {
        let (handler_env, replicas) = (env.clone(), replicas.clone());
        env.net.handle(move |_, request| answer(handler_env.clone(), replicas.clone(), request));
        Self {
            env: env.clone(),
            zone: zone.to_owned(),
            log: log.clone(),
            health: health.clone(),
            cache: TermCache::new(&env.memory),
            all_clear: Mutex::default(),
        }
    }

    /// Looks up `terms`, none of which is inline, on replicas that have applied `at_least`.
    pub(super) async fn look_up(
        &self,
        terms: &TermList,
        at_least: Commit,
        purpose: Purpose<'_>,
        deadline: Instant,
    ) -> Result<Found> {
        let give_up = Instant::now() + UNAVAILABLE_AFTER;
        let rounds = async {
            loop {
                // Each round takes the latest placement, since a failure may come of a shard's having moved.
                match self.look_up_once(&self.log.layout().placement, terms, at_least, purpose).await {
                    Err(Error::Unavailable(_)) if Instant::now() < give_up => sleep(RETRY_GAP).await,
                    Err(Error::Overloaded(_)) => sleep(RETRY_GAP).await,
                    found => return found,
                }
            }
        };
        let late = |_| Error::Timeout("the dictionary did not answer in time".into());
        timeout_at(deadline, rounds).await.map_err(late)?
    }

    /// Completes `found` with the ids that the log gave to the terms that were missing.
    pub(super) fn remember(&self, terms: &TermList, found: Found, numbered: Vec<Id>) -> Vec<Id> {
        let mut numbered = numbered.into_iter();
        let ids = terms.iter().zip(found.ids).filter_map(|(term, id)| {
            id.or_else(|| numbered.next().inspect(|&id| self.cache.insert(term, id)))
        });
        ids.collect()
    }

    async fn look_up_once(
        &self,
        placement: &Placement,
        terms: &TermList,
        at_least: Commit,
        purpose: Purpose<'_>,
    ) -> Result<Found> {
        let ids = terms.iter().map(|term| self.cache.get(term)).collect();
        let mut found = Found { ids, absent_at: Commit::MAX, pause: Duration::ZERO };

        // For each shard that is to be asked, the positions of its terms.
        let mut asked: Vec<Option<Vec<usize>>> = vec![None; placement.shards().len()];
        for (position, term) in
            terms.iter().enumerate().filter(|(position, _)| found.ids[*position].is_none())
        {
            asked[placement.index_of(term.bucket())].get_or_insert_default().push(position);
        }
        if let Purpose::Write(request) = purpose {
            self.add_written_shards(placement, request, &found.ids, &mut asked);
        }

        let is_for_write = matches!(purpose, Purpose::Write(_));
        let calls = placement.shards().iter().zip(asked).filter_map(|(shard, positions)| {
            let positions = positions?;
            let terms = positions.iter().map(|&position| terms.get(position)).collect();
            let request = LookUp { shard: shard.id, at_least, terms, is_for_write };
            let replicas = self.health.preferred_replicas(placement, shard, &self.zone);
            Some(async move { Ok::<_, Error>((shard.id, positions, self.ask(replicas, request).await?)) })
        });
        for (shard, positions, reply) in try_join_all(calls).await? {
            for (position, id) in positions.into_iter().zip(reply.ids) {
                found.ids[position] = id;
                match id {
                    Some(id) => self.cache.insert(terms.get(position), id),
                    None => found.absent_at = found.absent_at.min(reply.applied),
                }
            }
            found.pause = found.pause.max(reply.pause);
            if is_for_write && reply.pause.is_zero() {
                self.all_clear.lock().insert(shard, Instant::now());
            } else if is_for_write {
                self.all_clear.lock().remove(&shard);
            }
        }
        Ok(found)
    }

    /// Adds the shards that `request` writes to, and that have not lately said that they can take it.
    fn add_written_shards(
        &self,
        placement: &Placement,
        request: &WriteRequest,
        ids: &[Option<Id>],
        asked: &mut [Option<Vec<usize>>],
    ) {
        let now = Instant::now();
        let is_due: Vec<bool> = {
            let all_clear = self.all_clear.lock();
            let is_clear =
                |shard| all_clear.get(shard).is_some_and(|&since| now < since + ALL_CLEAR_LIFETIME);
            let shards = placement.shards().iter().zip(&*asked);
            shards.map(|(shard, asked)| asked.is_none() && !is_clear(&shard.id)).collect()
        };
        if !is_due.contains(&true) {
            return;
        }
        let ends =
            request.deletes.iter().chain(&request.inserts).flat_map(|quad| [quad.subject, quad.object]);
        for id in ends.filter_map(|id| if id.is_temporary() { ids[id.counter() as usize] } else { Some(id) })
        {
            let index = placement.index_of(id.bucket());
            if is_due[index] {
                asked[index].get_or_insert_default();
            }
        }
    }

    /// Asks the replicas in turn, without waiting long for any, and takes the first answer.
    async fn ask(&self, replicas: Vec<NodeId>, request: LookUp) -> Result<LookedUp> {
        let steps =
            (self.log.layout().placement.shards().len() / SHARDS_PER_HEDGE_DELAY).clamp(1, HEDGE_DELAYS_MAX);
        let hedge_delay = HEDGE_DELAY * steps as u32 + HEDGE_DELAY_PER_TERM * request.terms.len() as u32;
        let mut calls = FuturesUnordered::new();
        let mut untried = replicas.iter().copied().enumerate();
        let mut failures = Vec::new();
        loop {
            if let Some((rank, node)) = untried.next() {
                let call = self.env.net.call(node, request.clone());
                calls.push(async move { (rank, call.await) });
            }
            tokio::select! {
                biased;
                answer = calls.next() => match answer {
                    Some((rank, Ok(reply))) => {
                        replicas[..rank].iter().for_each(|&outrun| self.health.report_failure(outrun));
                        return Ok(reply);
                    }
                    Some((_, Err(error @ Error::OverBudget(_)))) => return Err(error),
                    Some((rank, Err(error))) => {
                        self.health.report_failure(replicas[rank]);
                        failures.push(error);
                    }
                    None => return Err(all_failed(request.shard, &failures)),
                },
                () = sleep(hedge_delay), if untried.len() > 0 => {}
            }
        }
    }
}

/// A replica that is only outrun is worth waiting for.
fn all_failed(shard: ShardId, failures: &[Error]) -> Error {
    let reasons: Vec<String> = failures.iter().map(Error::to_string).collect();
    let message = format!("shard {shard}: {}", reasons.join("; "));
    let is_outrun = failures.iter().any(|error| matches!(error, Error::Overloaded(_)));
    if is_outrun { Error::Overloaded(message) } else { Error::Unavailable(message) }
}

async fn answer(env: Env, replicas: Replicas, request: LookUp) -> Result<LookedUp> {
    let LookUp { shard, at_least, terms, is_for_write } = request;
    let pause = if is_for_write { replicas.writers_pause(shard)? } else { Duration::ZERO };
    let snapshot = replicas.latest_snapshot(shard, at_least).await;
    let snapshot = snapshot.map_err(|error| {
        if replicas.is_outrun(shard) { Error::Overloaded(error.to_string()) } else { error }
    })?;
    let applied = snapshot.applied();
    let ids = if terms.len() <= INLINE_TERMS_MAX {
        snapshot.ids_of(&terms)
    } else {
        env.tasks.blocking(move || snapshot.ids_of(&terms)).await
    };
    let ids = ids.inspect_err(|error| replicas.report_corrupt(shard, error))?;
    Ok(LookedUp { ids, applied, pause })
}
