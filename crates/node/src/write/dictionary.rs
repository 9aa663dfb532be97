//! Looking terms up on their shards: one message for each shard, to whichever replica answers first.
//!
//! A write has terms on a hundred shards of a large cluster. There it goes through the relays of the
//! [groups](hexad_model::Group), each of which looks up its part as if the write were its own. So few messages
//! cross between machines, connections do not grow with the square of the nodes, and a relay's cache sees every
//! use that its zone makes of a term.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use hexad_log::Log;
use hexad_model::{Bucket, Commit, Error, Id, Layout, NodeId, Placement, Result, Shard, ShardId, TermList};
use hexad_runtime::{Env, Message, Network, TrafficClass};
use hexad_scheduler::Peers;
use hexad_scheduler::tuning::{TIMEOUT_MIN, UNAVAILABLE_AFTER};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::cache::TermCache;
use super::stragglers::Stragglers;
use super::{WriteRequest, WriteSteps};
use crate::Replicas;

/// With more shards than this, look-ups go through relays.
const DIRECT_SHARDS_MAX: usize = 48;
/// About the longest that looking up one term takes, which is added to the time after which a look-up is late.
const DELAY_PER_TERM: Duration = Duration::from_micros(50);
/// How long a shard's word that it can take writes is trusted. Until then, writes that need no terms from it
/// do not ask again.
const ALL_CLEAR_LIFETIME: Duration = Duration::from_millis(500);
/// Up to this many terms are looked up without a change of thread.
const INLINE_TERMS_MAX: usize = 4;
/// More new terms without any quad are those of a large write, and would only drive the terms of other writers out of the cache.
const CACHED_NEW_TERMS_MAX: usize = 2048;

/// What is to be found out. Sent as it is, it asks a relay to do so.
#[derive(Clone, Serialize, Deserialize)]
struct Question {
    terms: TermList,
    at_least: Commit,
    /// A bucket of each shard that the write changes.
    written: Vec<Bucket>,
    /// No id will do that was found before this commit. It is no later than `at_least`.
    #[serde(skip)]
    erased_at: Commit,
}

/// A question with its `erased_at`.
#[derive(Clone, Serialize, Deserialize)]
struct QuestionAfterErasure(Question, Commit);

impl Message for QuestionAfterErasure {
    const NAME: &'static str = "node.look_up_after_erasure";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Query;
    const CANCELLABLE: bool = true;
    type Reply = Found;
}

impl Message for Question {
    const NAME: &'static str = "node.look_up_in_group";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Query;
    const CANCELLABLE: bool = true;
    type Reply = Found;
}

/// Asks a replica.
#[derive(Clone, Serialize, Deserialize)]
struct LookUp {
    shard: ShardId,
    at_least: Commit,
    terms: TermList,
}

impl Message for LookUp {
    const NAME: &'static str = "node.look_up";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Query;
    const CANCELLABLE: bool = true;
    type Reply = Found;
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Found {
    pub ids: Vec<Option<Id>>,
    /// A commit at which none of the terms without an id had one.
    pub absent_at: Commit,
    /// How long the shard that is furthest behind asks a writer to wait.
    pub pause: Duration,
}

/// What of a question goes to one shard, or to one group.
#[derive(Clone, Default)]
struct Part {
    /// Of its terms, among the question's.
    positions: Vec<usize>,
    written: Vec<Bucket>,
}

pub(crate) struct Dictionary {
    node: NodeId,
    zone: String,
    net: Network,
    log: Log,
    peers: Peers,
    cache: TermCache,
    slow_replicas: Stragglers,
    slow_relays: Stragglers,
    /// When each shard last took a write without asking for a pause.
    all_clear: Mutex<FxHashMap<ShardId, Instant>>,
    pub steps: WriteSteps,
}

impl Dictionary {
    pub fn start(env: &Env, zone: &str, log: &Log, peers: &Peers, replicas: &Replicas) -> Arc<Self> {
        let (handler_env, handler_log, replicas) = (env.clone(), log.clone(), replicas.clone());
        let steps = WriteSteps::default();
        let handler_steps = steps.clone();
        env.net.handle(move |_, request| {
            let found = answer(handler_env.clone(), handler_log.clone(), replicas.clone(), request);
            handler_steps.clone().time("terms_of_shard", found)
        });
        let dictionary = Arc::new(Self {
            node: env.node,
            zone: zone.to_owned(),
            net: env.net.clone(),
            log: log.clone(),
            peers: peers.clone(),
            cache: TermCache::new(&env.memory),
            slow_replicas: Stragglers::default(),
            slow_relays: Stragglers::default(),
            all_clear: Mutex::default(),
            steps,
        });
        let relay = dictionary.clone();
        env.net.handle(move |_, question: Question| relay.clone().answer_as_relay(question));
        let relay = dictionary.clone();
        env.net.handle(move |_, QuestionAfterErasure(question, erased_at)| {
            relay.clone().answer_as_relay(Question { erased_at, ..question })
        });
        dictionary
    }

    async fn answer_as_relay(self: Arc<Self>, question: Question) -> Result<Found> {
        let layout = self.log.layout();
        self.steps.clone().time("terms_of_group", self.ask_shards(&layout.placement, &question)).await
    }

    pub fn forget_terms(&self) {
        self.cache.clear();
    }

    /// Looks up the terms of `request` on replicas that have applied `at_least`, and the erasure at `erased_at`.
    pub(crate) async fn look_up(
        &self,
        request: &WriteRequest,
        at_least: Commit,
        erased_at: Commit,
    ) -> Result<Found> {
        let give_up = Instant::now() + UNAVAILABLE_AFTER;
        let rounds = async {
            loop {
                // Each round takes the latest placement, since a failure may come of a shard's having moved.
                let layout = self.log.layout();
                let placement = &layout.placement;
                let (terms, written) = (request.terms.terms().clone(), written_buckets(&layout, request));
                let question = Question { terms, at_least: at_least.max(erased_at), written, erased_at };
                let found = if placement.shards().len() > DIRECT_SHARDS_MAX {
                    self.ask_relays(placement, &question).await
                } else {
                    self.ask_shards(placement, &question).await
                };
                match found {
                    Err(Error::Unavailable(_)) if Instant::now() < give_up => sleep(TIMEOUT_MIN).await,
                    // Replicas that have restarted serve nothing without the log, so its outage may be the cause.
                    Err(Error::Unavailable(reason)) => {
                        let outage = self.log.status().outage.map(|outage| format!("; and {outage}"));
                        return Err(Error::Unavailable(reason + &outage.unwrap_or_default()));
                    }
                    Err(Error::Overloaded(_)) => sleep(TIMEOUT_MIN).await,
                    found => return found,
                }
            }
        };
        let late = |_| Error::Timeout("the dictionary did not answer in time".into());
        timeout_at(request.deadline, rounds).await.map_err(late)?
    }

    /// Completes `found` with the ids that the log gave to the terms that were missing.
    pub(super) fn remember(
        &self,
        request: &WriteRequest,
        found: Found,
        numbered: Vec<Id>,
        erased_at: Commit,
    ) -> Vec<Id> {
        let has_quads = !request.inserts.is_empty() || !request.deletes.is_empty();
        let is_bulk = !has_quads && numbered.len() > CACHED_NEW_TERMS_MAX;
        let (terms, mut numbered) = (request.terms.terms(), numbered.into_iter());
        if is_bulk {
            return found.ids.into_iter().filter_map(|id| id.or_else(|| numbered.next())).collect();
        }
        let ids = terms.iter().zip(found.ids).filter_map(|(term, id)| {
            // The log leaves a term that it need not store with a temporary id.
            let remember = |&id: &Id| {
                if id.is_stored() {
                    self.cache.insert(term, id, erased_at);
                }
            };
            id.or_else(|| numbered.next().inspect(remember))
        });
        ids.collect()
    }

    async fn ask_shards(&self, placement: &Placement, question: &Question) -> Result<Found> {
        let (found, parts) =
            self.divide(question, placement.shards().len(), |bucket| placement.index_of(bucket));
        let is_clear = |shard: &Shard| {
            self.all_clear.lock().get(&shard.id).is_some_and(|since| since.elapsed() < ALL_CLEAR_LIFETIME)
        };
        let parts = placement.shards().iter().zip(parts);
        let due = parts.filter(|(shard, part)| {
            !part.positions.is_empty() || !(part.written.is_empty() || is_clear(shard))
        });
        let calls = due.map(|(shard, part)| async move {
            let request =
                LookUp { shard: shard.id, at_least: question.at_least, terms: part.terms(question) };
            let replicas = self.peers.preferred_replicas(placement, shard, &self.zone);
            let usual = self.peers.first_answer(&replicas, request.clone(), part.work());
            let spare = |rank| self.ask_spare(replicas.get(rank), &request);
            let reply = self.slow_replicas.race(placement.shards().len(), part.work(), usual, spare).await;
            let reply =
                reply.map_err(|failures| self.all_failed(&format!("shard {}", shard.id), failures))?;
            let reply = self.second_opinion(&replicas, request, part.work(), reply).await;
            if reply.pause.is_zero() {
                self.all_clear.lock().insert(shard.id, Instant::now());
            } else {
                self.all_clear.lock().remove(&shard.id);
            }
            Ok::<_, Error>((part, reply))
        });
        Ok(self.gather(question, found, try_join_all(calls).await?))
    }

    /// The answer of `node`, if there is one. Whether a writer must pause is left to the usual order of asking.
    async fn ask_spare<M: Message<Reply = Found> + Clone>(
        &self,
        node: Option<&NodeId>,
        request: &M,
    ) -> Option<Found> {
        self.net.call(*node?, request.clone()).await.ok().filter(|found| found.pause.is_zero())
    }

    /// If `reply` asks for a pause, asks the replicas after the first as well, and gives the reply that asks for
    /// less. So a single replica that has fallen behind slows nobody, while two do. It waits no longer than the pause.
    async fn second_opinion(
        &self,
        replicas: &[NodeId],
        request: LookUp,
        work: Duration,
        reply: Found,
    ) -> Found {
        if reply.pause.is_zero() {
            return reply;
        }
        match timeout(reply.pause, self.peers.first_answer(&replicas[1..], request, work)).await {
            Ok(Ok(other)) if other.pause < reply.pause => other,
            _ => reply,
        }
    }

    async fn ask_relays(&self, placement: &Placement, question: &Question) -> Result<Found> {
        let groups = placement.groups(&self.zone);
        let (found, parts) = self
            .divide(question, groups.len(), |bucket| groups.partition_point(|it| it.buckets.end <= bucket));
        let due = groups
            .iter()
            .zip(parts)
            .filter(|(_, part)| !part.positions.is_empty() || !part.written.is_empty());
        let calls = due.map(|(group, part)| async move {
            // Any node can stand in for a relay: best one on the group's machine in another zone, at last this.
            let middle =
                &placement.shards()[placement.index_of(group.buckets.start.midpoint(group.buckets.end))];
            let mut nodes: Vec<NodeId> = self.peers.preferred_replicas(placement, middle, &self.zone);
            if let Some(relay) = group.relay {
                nodes.retain(|&node| placement.machine_of(node) != placement.machine_of(relay));
                nodes.insert(if self.peers.is_down(relay) { nodes.len() } else { 0 }, relay);
            }
            nodes.extend(Some(self.node).filter(|node| !nodes.contains(node)));
            let written = part.written.clone();
            let request = Question { terms: part.terms(question), written, ..*question };
            let (shards, work) = (placement.shards().len(), part.work());
            let reply = match question.erased_at {
                0 => self.ask_relay(&nodes, request, shards, work).await,
                at => self.ask_relay(&nodes, QuestionAfterErasure(request, at), shards, work).await,
            };
            Ok::<_, Error>((
                part,
                reply.map_err(|failures| self.all_failed(&format!("buckets {}", group.buckets), failures))?,
            ))
        });
        Ok(self.gather(question, found, try_join_all(calls).await?))
    }

    async fn ask_relay<M: Message<Reply = Found> + Clone>(
        &self,
        nodes: &[NodeId],
        request: M,
        shards: usize,
        work: Duration,
    ) -> Result<Found, Vec<Error>> {
        // The relay may itself have to ask a second replica.
        let usual = self.peers.first_answer(nodes, request.clone(), work + self.peers.timeout());
        self.slow_relays.race(shards, work, usual, |rank| self.ask_spare(nodes.get(rank), &request)).await
    }

    /// A replica that is only outrun, or late, is worth waiting for.
    fn all_failed(&self, what: &str, mut failures: Vec<Error>) -> Error {
        if let Some(error) = failures.pop_if(|error| matches!(error, Error::OverBudget(_))) {
            return error;
        }
        let reasons: Vec<String> = failures.iter().map(Error::to_string).collect();
        let message = format!("{what}: {}", reasons.join("; "));
        let is_overload = failures.iter().any(|error| match error {
            Error::Unreachable { node, cause } => cause.is_overload() || self.peers.is_late(*node),
            error => matches!(error, Error::Overloaded(_)),
        });
        if is_overload { Error::Overloaded(message) } else { Error::Unavailable(message) }
    }

    /// What the cache knows, and the rest in `count` parts.
    fn divide(
        &self,
        question: &Question,
        count: usize,
        index_of: impl Fn(Bucket) -> usize,
    ) -> (Found, Vec<Part>) {
        let ids: Vec<Option<Id>> =
            question.terms.iter().map(|term| self.cache.get(term, question.erased_at)).collect();
        let (mut parts, layout) = (vec![Part::default(); count], self.log.layout());
        for (position, term) in
            question.terms.iter().enumerate().filter(|(position, _)| ids[*position].is_none())
        {
            parts[index_of(layout.bands.bucket(term))].positions.push(position);
        }
        for &bucket in &question.written {
            parts[index_of(bucket)].written.push(bucket);
        }
        (Found { ids, absent_at: Commit::MAX, pause: Duration::ZERO }, parts)
    }

    fn gather(&self, question: &Question, mut found: Found, replies: Vec<(Part, Found)>) -> Found {
        for (part, reply) in replies {
            for (position, id) in part.positions.into_iter().zip(reply.ids) {
                found.ids[position] = id;
                match id {
                    Some(id) => self.cache.insert(question.terms.get(position), id, question.erased_at),
                    None => found.absent_at = found.absent_at.min(reply.absent_at),
                }
            }
            found.pause = found.pause.max(reply.pause);
        }
        found
    }
}

impl Part {
    fn terms(&self, question: &Question) -> TermList {
        self.positions.iter().map(|&position| question.terms.get(position)).collect()
    }

    fn work(&self) -> Duration {
        DELAY_PER_TERM * self.positions.len() as u32
    }
}

/// One bucket of each shard that `request` writes to.
fn written_buckets(layout: &Layout, request: &WriteRequest) -> Vec<Bucket> {
    let Layout { placement, bands, .. } = layout;
    let (terms, shards) = (request.terms.terms(), placement.shards());
    let (mut buckets, mut is_listed) = (Vec::new(), vec![false; shards.len()]);
    for id in request.deletes.iter().chain(&request.inserts).flat_map(|quad| [quad.subject, quad.object]) {
        let bucket =
            if id.is_temporary() { bands.bucket(terms.get(id.counter() as usize)) } else { id.bucket() };
        if !std::mem::replace(&mut is_listed[placement.index_of(bucket)], true) {
            buckets.push(bucket);
            if buckets.len() == shards.len() {
                break;
            }
        }
    }
    buckets
}

async fn answer(env: Env, log: Log, replicas: Replicas, request: LookUp) -> Result<Found> {
    let LookUp { shard, at_least, terms } = request;
    let pause = replicas.writers_pause(shard)?;
    let snapshot = replicas.latest_snapshot(shard, at_least).await;
    let snapshot = snapshot.map_err(|error| {
        if replicas.is_outrun(shard) { Error::Overloaded(error.to_string()) } else { error }
    })?;
    let (mut absent_at, bands) = (snapshot.applied(), log.layout().bands.clone());
    // A writer that has not heard of the bands asks the wrong shard, which can speak only of the time before them.
    if !bands.is_empty() && terms.iter().any(|term| !shard.contains(bands.bucket(term))) {
        absent_at = absent_at.min(bands.since() - 1);
    }
    // Nothing bounds how many threads would block here on a disk that has stalled.
    let ids = if terms.len() <= INLINE_TERMS_MAX && env.disk.query_stall().is_none() {
        snapshot.ids_of(&terms, &bands)
    } else {
        env.tasks.blocking(move || snapshot.ids_of(&terms, &bands)).await
    };
    let ids = ids.inspect_err(|error| replicas.report_corrupt(shard, error))?;
    Ok(Found { ids, absent_at, pause })
}

#[cfg(test)]
mod tests {
    use hexad_model::{Band, Cause, TermRef};
    use hexad_runtime::sim;

    use super::*;
    use crate::load::{Call, SetBands};
    use crate::testing::{TestCluster, TestConfig};

    const PAUSE: Duration = Duration::from_secs(2);

    #[test]
    fn writers_pause_for_two_replicas_that_are_behind_but_not_for_one() {
        sim::run(0, async |world| {
            let cluster = TestCluster::start(&world, 3).await;
            for behind in 1..=3 {
                let node = cluster.node(behind);
                let (env, replicas) = (node.env().clone(), node.replicas().clone());
                let log = node.log().clone();
                node.env().net.handle(move |_, request: LookUp| {
                    let found = answer(env.clone(), log.clone(), replicas.clone(), request);
                    async move { Ok(Found { pause: PAUSE, ..found.await? }) }
                });
                let mut paused_writers = 0;
                for writer in 1..=3 {
                    let start = Instant::now();
                    cluster.insert(writer, &[[&format!("<s{behind}{writer}"), "<p", "<o"]]).await.unwrap();
                    paused_writers += u32::from(start.elapsed() >= PAUSE);
                }
                let expected = [0..=0, 1..=2, 3..=3][behind as usize - 1].clone();
                assert!(expected.contains(&paused_writers), "{paused_writers} paused, with {behind} behind");
            }
        });
    }

    #[test]
    fn a_shard_that_is_asked_by_hash_does_not_deny_a_term_of_another_band() {
        sim::run(0, async |world| {
            let config = TestConfig { shards: Some(2), ..TestConfig::new(3) };
            let cluster = TestCluster::start_with(&world, config).await;
            let (node, term) = (cluster.node(1), TermRef::from_encoded("<a/1"));
            let placement = &cluster.layout().placement;
            let by_hash = placement.shards()[placement.index_of(term.hashed_bucket())].id;
            let band = Band::new("<a/", by_hash.end % 4096, 64);
            SetBands(vec![band]).answer(&node).await.unwrap();
            let written = cluster.insert(2, &[["<a/1", "<p", "<o"]]).await.unwrap();

            let request = LookUp { shard: by_hash, at_least: written, terms: [term].into_iter().collect() };
            let found = answer(node.env().clone(), node.log().clone(), node.replicas().clone(), request);
            let Found { ids, absent_at, .. } = found.await.unwrap();
            assert!(ids == [None] && absent_at < written, "{ids:?} at {absent_at}");
        });
    }

    /// The outcome of a write whose look-ups the last shard's replicas refuse for `cause`, for longer than an outage takes to show.
    fn write_while_refused(cause: Cause, are_starved: bool) -> Result<Commit> {
        sim::run(1, async |world| {
            let cluster = TestCluster::start_with(&world, TestConfig::with_three_voters(6)).await;
            let refused_until = Instant::now() + 5 * UNAVAILABLE_AFTER;
            for id in 4..=6 {
                let (env, replicas) = (cluster.node(id).env().clone(), cluster.node(id).replicas().clone());
                let (cause, log) = (cause.clone(), cluster.node(id).log().clone());
                cluster.node(id).env().net.handle(move |_, request: LookUp| {
                    let (found, cause) =
                        (answer(env.clone(), log.clone(), replicas.clone(), request), cause.clone());
                    async move {
                        if Instant::now() < refused_until {
                            return Err(Error::Unreachable { node: id, cause });
                        }
                        found.await
                    }
                });
            }
            let starve = async {
                while are_starved && Instant::now() < refused_until {
                    (4..=6).for_each(|node| world.pause(node));
                    sleep(Duration::from_millis(500)).await;
                    (4..=6).for_each(|node| world.resume(node));
                    sleep(Duration::from_millis(10)).await;
                }
            };
            let triples = Vec::from_iter((0..20).map(|it| [format!("<s{it}"), "<p".into(), "<o".into()]));
            tokio::join!(biased; starve, cluster.insert(1, &triples)).1
        })
    }

    #[test]
    fn a_write_waits_for_replicas_that_have_too_much_work_but_not_for_broken_ones() {
        write_while_refused(Cause::QueuesFull, false).unwrap();
        write_while_refused(Cause::Behind { shard: "2048-4096".parse().unwrap(), commit: 17 }, false)
            .unwrap();
        write_while_refused(Cause::Failed("its connection has fallen silent".into()), true).unwrap();
        let error = write_while_refused(Cause::Failed("its disk is full".into()), false).unwrap_err();
        assert!(matches!(error, Error::Unavailable(_)), "{error}");
    }
}
