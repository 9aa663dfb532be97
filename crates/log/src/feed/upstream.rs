//! Choosing whom a feed asks, and racing another source when that one is late.
//!
//! Silence alone means nothing, since the log may be idle. But queries tell a node of commits, and a source
//! that has not delivered a commit that is known to exist is late. So an idle feed sends almost nothing, and
//! a wanted one leaves a frozen source within a fraction of a second.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use hexad_model::{Commit, NodeId, ShardId};
use tokio::time::{Instant, sleep, sleep_until};

use super::relay::relay_for;
use super::{Batch, Fetch, FetchReply, HOLD};
use crate::client::Shared;
use crate::record::Trimmed;

/// How long a source may take over a commit that is known to exist.
const LATE_AFTER: Duration = Duration::from_millis(150);
/// The same for a source that was late before, so that trying it again costs little if it still is.
const TRIAL_LATE_AFTER: Duration = Duration::from_millis(30);
/// How long a source that stood in for a better one is kept, before that one gets another chance.
const STAND_IN_FOR: Duration = Duration::from_secs(3);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
struct Source {
    node: NodeId,
    /// Set if it is asked as a relay.
    group: Option<ShardId>,
}

pub(super) struct Upstream {
    range: ShardId,
    may_use_relay: bool,
    /// Whether it has caught up with a source, and has not been told since that it is behind.
    is_current: bool,
    /// The sources, best first, and the layout version that they follow from.
    ranking: (Commit, Vec<Source>),
    /// A source that did better than the best, and since when.
    stand_in: Option<(Source, Instant)>,
}

impl Upstream {
    pub fn of_replica(range: ShardId) -> Self {
        Self { range, may_use_relay: true, is_current: false, ranking: (0, Vec::new()), stand_in: None }
    }

    pub fn of_relay(group: ShardId) -> Self {
        Self { may_use_relay: false, ..Self::of_replica(group) }
    }

    /// The next batch after `after`, from whichever source has it first.
    pub async fn fetch(&mut self, shared: &Shared, after: Commit) -> Result<Batch, Trimmed> {
        loop {
            if let Some(batch) = self.race(shared, after).await? {
                self.is_current = batch.is_current();
                return Ok(batch);
            }
            self.is_current = false;
            sleep(shared.retry_pause()).await;
        }
    }

    /// Asks each source at most once. `None` if none of them had anything to say.
    async fn race(&mut self, shared: &Shared, after: Commit) -> Result<Option<Batch>, Trimmed> {
        let mut sources = self.sources(shared);
        let best = sources.first().copied();
        let mut on_trial = false;
        if let Some((stand_in, since)) = self.stand_in.filter(|(stand_in, _)| sources.contains(stand_in)) {
            sources.retain(|&source| source != stand_in);
            on_trial = since.elapsed() >= STAND_IN_FOR && !sources.is_empty();
            sources.insert(usize::from(on_trial), stand_in);
        }

        let (range, wait) = (self.range, self.is_current);
        let ask = |source: Source| async move {
            let fetch = Fetch { range, after, wait, group: source.group };
            (source, shared.env.net.call(source.node, fetch).await)
        };
        let mut sources = sources.into_iter();
        let mut calls: FuturesUnordered<_> = sources.next().map(ask).into_iter().collect();
        let mut patience = if on_trial { TRIAL_LATE_AFTER } else { LATE_AFTER };
        let mut is_gone = false;
        while !calls.is_empty() {
            let reply = tokio::select! {
                biased;
                reply = calls.next() => reply,
                () = lateness(shared, after, wait, patience), if sources.len() > 0 => None,
            };
            match reply {
                Some((source, Ok(FetchReply::Batch(batch)))) => {
                    shared.hear_from(source.node, batch.news);
                    if batch.through > after || batch.is_current() {
                        self.note_winner(shared, source, best, on_trial, &batch);
                        return Ok(Some(batch));
                    }
                }
                Some((source, Ok(FetchReply::Gone))) => is_gone |= source.group.is_none(),
                Some((_, Err(_))) | None => {}
            }
            calls.extend(sources.next().map(ask));
            patience = LATE_AFTER;
        }
        if is_gone { Err(Trimmed) } else { Ok(None) }
    }

    fn note_winner(
        &mut self,
        shared: &Shared,
        winner: Source,
        best: Option<Source>,
        on_trial: bool,
        batch: &Batch,
    ) {
        let now = Instant::now();
        if !batch.is_fresh {
            // It delivers, but late. The next one may do better.
            let ranking = &self.ranking.1;
            let next = ranking.iter().skip_while(|&&source| source != winner).nth(1);
            self.stand_in = next.map(|&next| (next, now));
            return;
        }
        shared.note_fed();
        self.stand_in = match self.stand_in {
            _ if Some(winner) == best => None,
            Some((stand_in, since)) if stand_in == winner && !on_trial => Some((winner, since)),
            _ => Some((winner, now)),
        };
    }

    /// This node's own voter; a relay; a voter of this zone; any voter.
    fn sources(&mut self, shared: &Shared) -> Vec<Source> {
        let layout = shared.layouts.current();
        if self.ranking.0 != layout.version {
            let (me, placement) = (shared.env.node, &layout.placement);
            let zone_of = |node| placement.member(node).map(|member| member.zone.as_str());
            let mut voters = shared.layouts.voters();
            shared.env.random.shuffle(&mut voters);
            voters.sort_by_key(|&voter| (voter != me, zone_of(voter) != zone_of(me)));
            let replicas: usize = placement.shards().iter().map(|shard| shard.replicas.len()).sum();
            let wants_relay =
                self.may_use_relay && replicas > shared.config.direct_feeds_max && !voters.contains(&me);
            let relay =
                zone_of(me).filter(|_| wants_relay).and_then(|zone| relay_for(placement, zone, self.range));
            let relay = relay.map(|(node, group)| Source { node, group: Some(group) });
            let voters = voters.into_iter().map(|node| Source { node, group: None });
            self.ranking = (layout.version, relay.into_iter().chain(voters).collect());
        }
        // A relay holds only the last moments, and begins where its first replica stands.
        self.ranking.1.iter().copied().filter(|source| self.is_current || source.group.is_none()).collect()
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
