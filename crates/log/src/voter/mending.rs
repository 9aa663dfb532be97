//! Filling the holes in a damaged log from the other voters' files, when there is no leader to do it.
//!
//! A log ends at its first damaged entry, and the rest is set aside. If that has happened to every voter that holds the
//! newest commits, none can be elected. So each looks at what all of them have set aside, and if that
//! [carries its own log on](crate::storage::continuation), it stops, appends it, and starts again.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use hexad_model::{Commit, Error, NodeId, Result};
use hexad_runtime::{Message, TrafficClass};
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use tokio::time::timeout;

use super::{Handle, Input};
use crate::client::Shared;
use crate::storage::{self, OnDamage, Position, Stretch, Writer};

/// Longer than an election usually takes.
const PAUSE_MIN: Duration = Duration::from_secs(2);
/// A look may read the whole log, so those that find nothing come further and further apart.
const PAUSE_MAX: Duration = Duration::from_secs(8);
/// A listing may read a log of several GiB.
const LIST_TIMEOUT: Duration = Duration::from_secs(300);
const READ_TIMEOUT: Duration = Duration::from_secs(10);

/// Asks for the intact entries in a voter's files, from about `first` on.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct ListStretches {
    first: Commit,
    /// Without this, only the files that were set aside are read. Nearly always there are none.
    with_log: bool,
}

impl Message for ListStretches {
    const NAME: &'static str = "log.list-stretches";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Bulk;
    type Reply = Vec<Stretch>;
}

#[derive(Serialize, Deserialize)]
struct ReadStretch(Stretch);

impl Message for ReadStretch {
    const NAME: &'static str = "log.read-stretch";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Bulk;
    type Reply = Bytes;
}

/// The entries that a voter is to append, and who has them.
pub(super) struct Mending {
    after: Position,
    stretches: Vec<(NodeId, Stretch)>,
}

pub(super) fn serve(shared: &Arc<Shared>) {
    // A listing holds a segment in memory.
    let (this, turns) = (shared.clone(), Arc::new(Semaphore::new(1)));
    shared.env.net.handle(move |_, ListStretches { first, with_log }| {
        let (env, turns, commit) = (this.env.clone(), turns.clone(), last_commit(&this));
        async move {
            let (_turn, disk) = (turns.acquire().await, env.disk.clone());
            let mut stretches =
                env.tasks.blocking(move || storage::list_stretches(&disk, first, with_log)).await?.stretches;
            stretches.iter_mut().for_each(|stretch| stretch.confirm(commit.unwrap_or_default()));
            Ok(stretches)
        }
    });
    let env = shared.env.clone();
    shared.env.net.handle(move |_, ReadStretch(stretch)| {
        let (env, disk) = (env.clone(), env.disk.clone());
        async move { env.tasks.blocking(move || stretch.read(&disk)).await }
    });
}

/// No frame shows the last entry to be committed, but the voter may know it.
fn last_commit(shared: &Shared) -> Option<Position> {
    let voter = shared.voter().ok()?;
    let index = voter.view.borrow().news.commit;
    Some(Position { term: voter.store.term_of_entry(index)?, index })
}

/// Stops the voter as soon as there is something to mend its log with.
pub(super) async fn watch(shared: Arc<Shared>, mut voter: Handle) {
    let mut pause = PAUSE_MIN;
    while voter.view.wait_for(|view| !view.is_fresh).await.is_ok() {
        if timeout(pause, voter.view.wait_for(|view| view.is_fresh)).await.is_ok() {
            pause = PAUSE_MIN;
            continue;
        }
        if let Some(mending) = look(&shared, &voter).await {
            let _ = voter.inputs.send(Input::Mend(mending)).await;
        }
        pause = (pause * 2).min(PAUSE_MAX);
    }
}

async fn look(shared: &Shared, voter: &Handle) -> Option<Mending> {
    // A voter without a Raft snapshot has no log to carry on. It lends its entries to those that have.
    let end = Some(voter.store.last()).filter(|end| end.index > 0)?;
    let question = ListStretches { first: end.index, with_log: false };
    let voters = shared.layouts.voters();
    let set_aside = list(shared, &voters, question).await;
    // Only by taking the others' entries can a voter whose end is unknown find out whether they are all that it had.
    let may_go_on = voter.store.is_end_unknown || set_aside.iter().any(|(_, stretch)| stretch.end() > end);
    if !may_go_on || shared.read_commit().await.is_ok() {
        return None;
    }
    let held = list(shared, &voters, ListStretches { with_log: true, ..question }).await;
    let stretches = storage::continuation(end, held);
    (!stretches.is_empty()).then_some(Mending { after: end, stretches })
}

async fn list(shared: &Shared, voters: &[NodeId], question: ListStretches) -> Vec<(NodeId, Stretch)> {
    let ask = async |&node: &NodeId| {
        let stretches = timeout(LIST_TIMEOUT, shared.env.net.call(node, question)).await;
        let stretches = stretches.ok().and_then(Result::ok).unwrap_or_default();
        stretches.into_iter().map(move |stretch| (node, stretch))
    };
    join_all(voters.iter().map(ask)).await.into_iter().flatten().collect()
}

/// Appends the entries to the log, whose voter must have stopped. A failure leaves it with some of them.
pub(super) async fn mend(shared: &Shared, Mending { after, stretches }: Mending) -> Result<()> {
    let (tasks, disk) = (&shared.env.tasks, shared.env.disk.clone());
    let store = tasks.blocking(move || storage::open(&disk, OnDamage::SetAside)).await?.store;
    if store.last() != after {
        return Ok(());
    }
    tracing::warn!(after = after.index, "mending the commit log with entries from the voters' damaged files");
    let mut writer = Writer::new(store, shared.config.segment_bytes);
    for (holder, stretch) in stretches {
        let read = timeout(READ_TIMEOUT, shared.env.net.call(holder, ReadStretch(stretch.clone()))).await;
        let bytes =
            read.map_err(|_| Error::Timeout(format!("node {holder} does not send its entries")))??;
        let append = move || writer.run(&stretch.parse(&bytes)?).map(|()| writer);
        writer = tasks.blocking(append).await?;
    }
    Ok(())
}
