//! Having a source send each batch unasked, which halves the messages of a feed that keeps up.
//!
//! One call stands for many fetches, each of which begins where the last ended. Its answers come one way, until they have
//! used up a budget or one is out of the ordinary. That one is the call's reply. The budget is all the flow control there
//! is, and the source forgets the feed with the call.
//!
//! Every answer names the commit that it follows. If one is lost or overtaken, the feed just fetches as it otherwise would.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use hexad_model::{Commit, Format, NodeId, Result};
use hexad_runtime::{Message, Task, TrafficClass};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use tokio::time::Instant;

use super::{Batch, Fetch, FetchReply};
use crate::client::Shared;
use crate::entry::Slice;

/// The most that one call has sent one way, and so the most that waits for a replica which is busy.
const PUSHES_MAX: usize = 64;
const PUSHED_BYTES_MAX: usize = 96 << 10;
/// After so many subscriptions in a row have brought nothing in time, a feed fetches for this long. Its source may be unable to dial.
const MISSES_MAX: u32 = 3;
const DISTRUST_TIME: Duration = Duration::from_secs(10);

#[derive(Serialize, Deserialize)]
struct Subscribe {
    inbox: u64,
    fetch: Fetch,
}

/// The answer to a fetch of what comes `after` that commit.
#[derive(Serialize, Deserialize)]
struct Answer {
    after: Commit,
    reply: FetchReply,
}

impl Message for Subscribe {
    const NAME: &'static str = "log.subscribe";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Log;
    const CANCELLABLE: bool = true;
    const SINCE: Format = Format::V17;
    type Reply = Answer;
}

#[derive(Serialize, Deserialize)]
struct Pushed {
    inbox: u64,
    answer: Answer,
}

impl Message for Pushed {
    const NAME: &'static str = "log.pushed";
    /// So that it arrives on the threads on which replicas follow the log.
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Query;
    const IS_BRIEF: bool = true;
    const SINCE: Format = Format::V17;
    type Reply = ();
}

/// Those of a node's subscriptions, by random numbers.
#[derive(Default)]
pub(crate) struct Inboxes(Mutex<BTreeMap<u64, mpsc::UnboundedSender<Answer>>>);

pub(super) fn serve<Reply>(
    shared: &Arc<Shared>,
    reply_to: impl Fn(Fetch) -> Reply + Clone + Send + Sync + 'static,
) where
    Reply: Future<Output = Result<FetchReply>> + Send,
{
    let node = shared.clone();
    shared.env.net.handle(move |from, Subscribe { inbox, mut fetch }| {
        let (node, reply_to) = (node.clone(), reply_to.clone());
        async move {
            let (mut pushes, mut bytes) = (0, 0);
            loop {
                let answer = Answer { after: fetch.after, reply: reply_to(fetch.clone()).await? };
                let FetchReply::Batch(batch) = &answer.reply else { return Ok(answer) };
                pushes += 1;
                bytes += batch.slices.iter().map(Slice::size_bytes).sum::<usize>();
                if !batch.is_current() || pushes > PUSHES_MAX || bytes > PUSHED_BYTES_MAX {
                    return Ok(answer);
                }
                fetch.after = batch.through;
                node.env.net.send(from, Pushed { inbox, answer });
            }
        }
    });
    let node = shared.clone();
    shared.env.net.handle(move |_, Pushed { inbox, answer }| {
        node.inboxes.0.lock().get(&inbox).inspect(|inbox| _ = inbox.send(answer));
        std::future::ready(Ok(()))
    });
}

/// A feed's side of this.
#[derive(Default)]
pub(super) struct Subscriber {
    open: Option<Subscription>,
    /// How many have been given up since an answer last came one way.
    misses: u32,
    distrusts_until: Option<Instant>,
}

struct Subscription {
    shared: Arc<Shared>,
    source: NodeId,
    /// What its next answer is for.
    fetch: Fetch,
    inbox: u64,
    answers: mpsc::UnboundedReceiver<Answer>,
    call: Task<Result<Answer>>,
}

impl Subscriber {
    pub fn is_possible(&self, shared: &Shared, source: NodeId) -> bool {
        source != shared.env.node
            && shared.env.net.format().get() >= Subscribe::SINCE
            && self.distrusts_until.is_none_or(|until| until <= Instant::now())
    }

    /// The answer of `source` to `fetch`. Dropping the future loses nothing.
    pub async fn fetch(&mut self, shared: &Arc<Shared>, source: NodeId, fetch: Fetch) -> Result<FetchReply> {
        self.open.take_if(|open| open.source != source || open.fetch != fetch);
        let open = self.open.get_or_insert_with(|| Subscription::open(shared, source, fetch.clone()));
        let answer = tokio::select! {
            biased;
            Some(answer) = open.answers.recv() => {
                self.misses = 0;
                Ok(answer)
            }
            last = &mut open.call => {
                self.open = None;
                last
            }
        }?;
        if answer.after != fetch.after {
            self.open = None;
            return Ok(shared.env.net.try_call_on(TrafficClass::Feed, source, fetch).await?);
        }
        Ok(match (answer.reply, &mut self.open) {
            (FetchReply::Batch(batch), Some(open)) => FetchReply::Batch(open.with_waiting(batch)),
            (reply, _) => reply,
        })
    }

    pub fn close(&mut self) {
        self.open = None;
    }

    /// Notes that another source has answered first.
    pub fn give_up(&mut self) {
        self.misses += u32::from(self.open.is_some());
        if self.open.take().is_some() && self.misses >= MISSES_MAX {
            self.distrusts_until = Some(Instant::now() + DISTRUST_TIME);
        }
    }
}

impl Subscription {
    fn open(shared: &Arc<Shared>, source: NodeId, fetch: Fetch) -> Self {
        let (inbox, (sender, answers)) = (shared.env.random.u128() as u64, mpsc::unbounded_channel());
        shared.inboxes.0.lock().insert(inbox, sender);
        let (net, subscribe) = (shared.env.net.clone(), Subscribe { inbox, fetch: fetch.clone() });
        let call = async move { Ok(net.try_call_on(TrafficClass::Feed, source, subscribe).await?) };
        Self { shared: shared.clone(), source, fetch, inbox, answers, call: shared.env.tasks.spawn(call) }
    }

    /// Joins to `batch` those that have come meanwhile, so that a busy replica applies them as one.
    fn with_waiting(&mut self, mut batch: Batch) -> Batch {
        while let Ok(Answer { after, reply: FetchReply::Batch(later) }) = self.answers.try_recv()
            && after == batch.through
        {
            batch.slices.extend(later.slices);
            batch.terms.extend(&later.terms);
            batch = Batch { slices: batch.slices, terms: batch.terms, ..later };
        }
        self.fetch.after = batch.through;
        batch
    }
}

impl Drop for Subscription {
    fn drop(&mut self) {
        self.shared.inboxes.0.lock().remove(&self.inbox);
    }
}
