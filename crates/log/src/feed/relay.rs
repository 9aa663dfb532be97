//! Relays: ordinary nodes that fetch for a group of neighbouring shards, and serve their replicas in one zone.
//!
//! Each relay serves one [`hexad_model::Group`], so who relays follows from the layout alone. A relay
//! starts when it is first asked and ends when it no longer is, and it keeps only the last moments: a replica
//! that is further behind goes to a voter.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use hexad_model::{Commit, RaftTerms, Result, ShardId};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use super::upstream::Upstream;
use super::{BATCH_BYTES, Batch, Fetch, FetchReply, HOLD};
use crate::client::Shared;
use crate::entry::Slice;
use crate::voter::messages::News;

const IDLE_AFTER: Duration = Duration::from_secs(10);

/// The relays that this node runs, by group.
#[derive(Default)]
pub(crate) struct Relays(Mutex<BTreeMap<ShardId, Relay>>);

struct Relay {
    buffer: watch::Receiver<Buffer>,
    asked_at: Instant,
}

#[derive(Default)]
struct Buffer {
    /// It holds every slice after this commit, up to `news.commit`.
    after: Commit,
    slices: VecDeque<Slice>,
    terms: RaftTerms,
    bytes: usize,
    news: News,
    /// When its own source last said that it was up to date.
    current_at: Option<Instant>,
}

impl Buffer {
    fn is_fresh(&self) -> bool {
        self.current_at.is_some_and(|at| at.elapsed() < HOLD + HOLD / 2)
    }

    fn push(&mut self, batch: Batch, bytes_max: usize) {
        self.current_at = batch.is_current().then(Instant::now);
        self.news = News { commit: batch.through, ..batch.news };
        self.bytes += batch.slices.iter().map(Slice::size_bytes).sum::<usize>();
        self.slices.extend(batch.slices);
        while let Some(oldest) =
            self.slices.pop_front_if(|it| self.bytes > bytes_max || it.commit <= self.after)
        {
            self.bytes -= oldest.size_bytes();
            self.after = oldest.commit;
        }
        self.terms.extend(&batch.terms);
        // The commit after this one may not exist yet, and may turn out to be of another term.
        self.terms = self.terms.slice(self.after, Commit::MAX);
    }

    fn batch(&self, range: ShardId, after: Commit) -> Batch {
        let (through, is_fresh) = (self.news.commit.max(after), self.is_fresh());
        let mut batch =
            Batch { through, slices: Vec::new(), terms: RaftTerms::default(), news: self.news, is_fresh };
        let mut bytes = 0;
        let later = self.slices.range(self.slices.partition_point(|slice| slice.commit <= after)..);
        for slice in later.filter(|slice| slice.shard.overlaps(range)) {
            if bytes >= BATCH_BYTES && batch.slices.last().is_some_and(|last| last.commit < slice.commit) {
                batch.through = slice.commit - 1;
                break;
            }
            bytes += slice.size_bytes();
            batch.slices.push(slice.clone());
        }
        batch.terms = self.terms.slice(after + 1, batch.through);
        batch
    }
}

pub(super) async fn answer(shared: &Arc<Shared>, group: ShardId, fetch: Fetch) -> Result<FetchReply> {
    let mut buffer = {
        let mut relays = shared.relays.0.lock();
        let relay = relays.entry(group).or_insert_with(|| {
            let news = News { commit: fetch.after, ..News::default() };
            let (sender, buffer) = watch::channel(Buffer { after: fetch.after, news, ..Buffer::default() });
            shared.env.tasks.spawn_essential(run(shared.clone(), group, sender)).detach();
            Relay { buffer, asked_at: Instant::now() }
        });
        relay.asked_at = Instant::now();
        relay.buffer.clone()
    };
    let has_news = buffer.wait_for(|it| it.news.commit > fetch.after || (!fetch.wait && it.is_fresh()));
    let has_ended = timeout(HOLD, has_news).await.is_ok_and(|buffer| buffer.is_err());
    let buffer = buffer.borrow();
    if has_ended || fetch.after < buffer.after {
        return Ok(FetchReply::Gone);
    }
    Ok(FetchReply::Batch(buffer.batch(fetch.range, fetch.after)))
}

async fn run(shared: Arc<Shared>, group: ShardId, buffer: watch::Sender<Buffer>) {
    let mut upstream = Upstream::of_relay(group);
    while shared.relays.0.lock().get(&group).is_some_and(|relay| relay.asked_at.elapsed() < IDLE_AFTER) {
        let after = buffer.borrow().news.commit;
        let Ok(batch) = upstream.fetch(&shared, after).await else { break };
        buffer.send_modify(|buffer| buffer.push(batch, shared.limits.relay_bytes));
    }
    shared.relays.0.lock().remove(&group);
}

#[tokio::test]
async fn a_relay_that_holds_nothing_when_the_leader_changes_passes_on_the_new_term() {
    let mut buffer = Buffer { after: 10, ..Buffer::default() };
    for (through, starts) in [(10, &[(10, 6)][..]), (11, &[(10, 6), (11, 7)])] {
        let mut terms = RaftTerms::default();
        starts.iter().for_each(|&(commit, term)| terms.push(commit, term));
        buffer.push(
            Batch { through, slices: Vec::new(), terms, news: News::default(), is_fresh: true },
            usize::MAX,
        );
    }
    assert_eq!(buffer.batch(ShardId::ALL, 10).terms.term_at(11), Some(7));
}
