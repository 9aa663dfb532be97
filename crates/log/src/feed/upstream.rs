//! Choosing whom a feed asks, and racing another source when that one is late.
//!
//! Silence alone means nothing, since the log may be idle. But queries tell a node of commits, and a source
//! that has not delivered a commit that is known to exist is late. So an idle feed sends almost nothing, and
//! a wanted one leaves a frozen source after about 15 ms.
//!
//! On busy machines every source is late, and a thousand replicas must not answer that by turning to the voters.
//! So a feed's [patience](super::patience) grows until few fetches outlast it, and it goes back to a source as soon as that
//! has caught up.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use hexad_model::{Commit, NodeId, ShardId};
use hexad_runtime::{Task, TrafficClass};
use tokio::time::{Instant, sleep, sleep_until};

use super::patience::{LATE_AFTER, Patience};
use super::push::Subscriber;
use super::{Batch, Fetch, FetchKept, FetchReply, HOLD};
use crate::client::Shared;
use crate::record::Trimmed;

/// The pauses between the questions to a source that was left.
const RECHECK_GAP_MIN: Duration = Duration::from_millis(50);
const RECHECK_GAP_MAX: Duration = Duration::from_secs(3);
/// Once every source has been asked, those that are still silent get this long. One whose disk blocks never answers.
const SILENCE_MAX: Duration = Duration::from_secs(20);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
struct Source {
    node: NodeId,
    /// Set if it is asked as a relay.
    group: Option<ShardId>,
}

/// The first commit whose slice is larger than the caller would take.
struct TooLarge(Commit);

pub(super) struct Upstream {
    range: ShardId,
    is_relay: bool,
    /// Whether it has caught up with a source, and has not been told since that it is behind.
    is_current: bool,
    /// Whether it asks with [`FetchKept`].
    pub takes_kept: bool,
    /// The sources, best first, and the layout version and the leader that they follow from.
    ranking: ((Commit, Option<NodeId>), Vec<Source>),
    /// Sources that are asked last, each until its task has seen it catch up.
    left: Vec<(Source, Task<()>)>,
    patience: Patience,
    /// Whether it may have its best source send batches unasked, while it is current.
    pub may_subscribe: bool,
    pub subscriber: Subscriber,
}

impl Upstream {
    pub fn of_replica(range: ShardId) -> Self {
        Self {
            range,
            is_relay: false,
            is_current: false,
            takes_kept: false,
            ranking: Default::default(),
            left: Vec::new(),
            patience: Patience::of_replica(),
            may_subscribe: false,
            subscriber: Subscriber::default(),
        }
    }

    pub fn of_relay(group: ShardId) -> Self {
        Self { is_relay: true, patience: Patience::of_relay(), ..Self::of_replica(group) }
    }

    /// Whether it is current, and has a relay.
    pub fn follows_relay(&self) -> bool {
        self.is_current && self.ranking.1.first().is_some_and(|source| source.group.is_some())
    }

    /// The next batch after `after`, from whichever source has it first.
    pub async fn fetch(&mut self, shared: &Arc<Shared>, after: Commit) -> Result<Batch, Trimmed> {
        match self.fetch_within(shared, after, shared.limits.slice_bytes()).await? {
            Ok(batch) => Ok(batch),
            // Its replicas then ask a voter themselves.
            Err(_) if self.is_relay => Err(Trimmed),
            Err(TooLarge(commit)) => {
                shared.env.halt(hexad_model::Error::OverBudget(format!(
                    "this node has yet to apply commit {commit}, which is too large for its memory. Start it with \
                     the memory that it had before, and lower that once it has been ready for `flush_interval`"
                )));
                std::future::pending().await
            }
        }
    }

    /// As [`Upstream::fetch`], but `None` if the batch has a slice that not every shard could hold at once.
    pub async fn fetch_usual(
        &mut self,
        shared: &Arc<Shared>,
        after: Commit,
    ) -> Result<Option<Batch>, Trimmed> {
        Ok(self.fetch_within(shared, after, shared.limits.usual_slice_bytes()).await?.ok())
    }

    async fn fetch_within(
        &mut self,
        shared: &Arc<Shared>,
        after: Commit,
        slice_bytes_max: usize,
    ) -> Result<Result<Batch, TooLarge>, Trimmed> {
        loop {
            if let Some(fetched) = self.race(shared, after, slice_bytes_max).await? {
                self.is_current = fetched.as_ref().map_or(self.is_current, Batch::is_current);
                self.takes_kept &= !self.is_current;
                return Ok(fetched);
            }
            self.is_current = false;
            sleep(shared.retry_pause()).await;
        }
    }

    /// Asks each source at most once. `None` if none of them had anything to say.
    async fn race(
        &mut self,
        shared: &Arc<Shared>,
        after: Commit,
        slice_bytes_max: usize,
    ) -> Result<Option<Result<Batch, TooLarge>>, Trimmed> {
        let (sources, range, wait) = (self.sources(shared), self.range, self.is_current);
        let traffic_class = if self.is_relay { TrafficClass::Log } else { TrafficClass::Feed };
        let net = &shared.env.net;
        let takes_kept = self.takes_kept;
        let subscribes = (self.may_subscribe && wait && !takes_kept)
            && sources.first() == self.ranking.1.first()
            && sources.first().is_some_and(|best| self.subscriber.is_possible(shared, best.node));
        if !subscribes {
            self.subscriber.close();
        }
        let mut subscriber = Some(&mut self.subscriber).filter(|_| subscribes);
        let mut ask = |(rank, source): (usize, Source)| {
            let (subscriber, layout_version) = (subscriber.take(), shared.layouts.current().version);
            let fetch = Fetch { range, after, wait, group: source.group, layout_version, slice_bytes_max };
            async move {
                let reply = match subscriber {
                    Some(subscriber) => subscriber.fetch(shared, source.node, fetch).await,
                    None if takes_kept => net
                        .try_call_on(traffic_class, source.node, FetchKept(fetch))
                        .await
                        .map_err(Into::into),
                    None => net.try_call_on(traffic_class, source.node, fetch).await.map_err(Into::into),
                };
                (rank, reply)
            }
        };
        let mut untried = sources.iter().copied().enumerate();
        let mut calls: FuturesUnordered<_> = untried.next().map(&mut ask).into_iter().collect();
        let asks_relay = sources.first().is_some_and(|source| source.group.is_some());
        let mut is_gone = false;
        let mut asked_leader =
            shared.leader().filter(|led| sources.first().is_some_and(|it| it.node == led.0));
        while !calls.is_empty() {
            let patience = self.patience.get(wait, asks_relay);
            let reply = tokio::select! {
                biased;
                reply = calls.next() => reply,
                // Queries have just waited out an election, which this source is likely to have caused.
                () = shared.leader_after(asked_leader.map_or(0, |(_, term)| term)), if asked_leader.is_some() => {
                    asked_leader = None;
                    calls.extend(untried.next().map(&mut ask));
                    continue;
                }
                () = lateness(shared, after, wait, patience), if untried.len() > 0 => None,
                () = sleep(SILENCE_MAX), if untried.len() == 0 => break,
            };
            match reply {
                Some((rank, Ok(FetchReply::Batch(batch)))) => {
                    shared.hear_from(sources[rank].node, batch.news);
                    if batch.through > after || batch.is_current() {
                        if batch.is_fresh {
                            shared.note_fed();
                        }
                        self.patience.note_delivery();
                        drop(calls);
                        if rank > 0 {
                            self.subscriber.give_up();
                        }
                        // One that is not fresh delivers, but late. The next may do better.
                        self.leave(shared, &sources[..rank + usize::from(!batch.is_fresh)], patience);
                        return Ok(Some(Ok(batch)));
                    }
                }
                Some((rank, Ok(FetchReply::Gone))) => is_gone |= sources[rank].group.is_none(),
                Some((_, Ok(FetchReply::TooLarge(commit)))) => return Ok(Some(Err(TooLarge(commit)))),
                Some((_, Err(_))) => {}
                None => self.patience.note_late(patience),
            }
            calls.extend(untried.next().map(&mut ask));
        }
        if is_gone { Err(Trimmed) } else { Ok(None) }
    }

    fn leave(&mut self, shared: &Arc<Shared>, sources: &[Source], patience: Duration) {
        for &source in sources {
            let watcher = match self.left.iter().position(|(other, _)| *other == source) {
                Some(position) => self.left.remove(position).1,
                None => shared.env.tasks.spawn(catches_up(shared.clone(), source, self.range, patience)),
            };
            self.left.push((source, watcher));
        }
    }

    /// Those that were left come last, in the order in which they were.
    fn sources(&mut self, shared: &Shared) -> Vec<Source> {
        self.rank(shared);
        let ranking = &self.ranking.1;
        self.left.retain(|(source, watcher)| ranking.contains(source) && !watcher.is_finished());
        // A relay holds only the last moments, and begins where its first replica stands.
        let mut sources: Vec<Source> =
            ranking.iter().copied().filter(|source| self.is_current || source.group.is_none()).collect();
        sources.sort_by_key(|source| self.left.iter().position(|(left, _)| left == source));
        sources
    }

    /// This node's own voter; a relay; a voter of this zone; any voter. Every request waits for the leader, so it is the last
    /// of its zone.
    fn rank(&mut self, shared: &Shared) {
        let layout = shared.layouts.current();
        let leader = shared.leader().map(|(leader, _)| leader).or(self.ranking.0.1);
        if self.ranking.0 == (layout.version, leader) {
            return;
        }
        let (me, placement) = (shared.env.node, &layout.placement);
        let mut voters = shared.layouts.voters();
        shared.env.random.shuffle(&mut voters);
        let is_far = |voter| placement.zone_of(voter) != placement.zone_of(me);
        voters.sort_by_key(|&voter| (voter != me, is_far(voter), Some(voter) == leader));
        let replicas: usize = placement.shards().iter().map(|shard| shard.replicas.len()).sum();
        let wants_relay =
            !self.is_relay && replicas > shared.config.direct_feeds_max && !voters.contains(&me);
        let groups = placement.zone_of(me).filter(|_| wants_relay).map(|zone| placement.groups(zone));
        let group = groups.into_iter().flatten().find(|group| group.buckets.covers(self.range));
        let relay = group.and_then(|group| Some(Source { node: group.relay?, group: Some(group.buckets) }));
        let voters = voters.into_iter().map(|node| Source { node, group: None });
        self.ranking = ((layout.version, leader), relay.into_iter().chain(voters).collect());
    }
}

/// Completes when the sources that have been asked should have answered.
async fn lateness(shared: &Shared, after: Commit, may_wait: bool, patience: Duration) {
    if may_wait {
        let silent_until = Instant::now() + HOLD + LATE_AFTER;
        let mut known = shared.known_commit.subscribe();
        tokio::select! {
            biased;
            _ = known.wait_for(|&known| known > after) => {}
            () = sleep_until(silent_until) => {}
        }
    }
    sleep(patience).await;
}

/// Completes when `source` promptly says that it has every commit that this node knew of when it asked.
async fn catches_up(shared: Arc<Shared>, source: Source, range: ShardId, patience: Duration) {
    let (mut gap, slice_bytes_max) = (RECHECK_GAP_MIN, shared.limits.slice_bytes());
    loop {
        sleep(shared.env.random.duration(gap / 2, gap)).await;
        let (after, asked_at) = (*shared.known_commit.borrow(), Instant::now());
        let layout_version = shared.layouts.current().version;
        let fetch = Fetch { range, after, wait: false, group: source.group, layout_version, slice_bytes_max };
        let reply = shared.env.net.call(source.node, fetch);
        if let Ok(FetchReply::Batch(batch)) = reply.await
            && batch.is_fresh
            && batch.news.commit >= after
            && asked_at.elapsed() < patience
        {
            return;
        }
        gap = (gap * 2).min(RECHECK_GAP_MAX);
    }
}
