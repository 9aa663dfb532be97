//! The load that a large write opens, and the memory and the turn that it holds meanwhile.

use std::sync::Arc;
use std::time::Duration;

use hexad_log::{LoadId, LoadOutcome, LoadRecord, LoadStep};
use hexad_model::{Commit, Error, Layout, Quad, Result};
use hexad_runtime::{Memory, Pool, Reservation, Task};
use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::terms::{Absent, Numbering};
use super::{Sender, Turn};
use crate::Node;
use crate::load::Call;

/// A large write holds one part in this many of the query memory.
const MEMORY_PARTS: usize = 4;
/// The request's own query may be what holds the memory. An update that keeps failing so by itself is refused for good.
const MEMORY_WAIT_MAX: Duration = Duration::from_secs(1);
const HEARTBEAT: Duration = Duration::from_millis(500);
const RETRY_PAUSE: Duration = Duration::from_millis(200);
/// It stops waiting this long before its deadline, so that it can still say why, and that nothing changed.
const LAST_TRY_MARGIN: Duration = Duration::from_secs(1);

/// An open load, which is kept from expiring.
pub(super) struct Session {
    pub node: Arc<Node>,
    pub load: LoadId,
    /// Its shards and hubs stay as they are while the load is open.
    pub layout: Arc<Layout>,
    pub deadline: Instant,
    pub memory: Reservation,
    pub numbering: Numbering,
    pub absent: Absent,
    /// See [`LeftOut::note`](super::left_out::LeftOut::note).
    pub idle: Mutex<FxHashSet<Quad>>,
    _heartbeat: Task<()>,
    pub turn: Turn,
    /// A node runs one large write at a time.
    pub place: Arc<OwnedSemaphorePermit>,
}

/// Waits for a part of the query memory. Beside the request's own query, or others', it takes less, down to half of that.
async fn reserve(memory: &Memory, held_bytes: usize) -> Result<Reservation> {
    let (wanted_bytes, limit) = (memory.limit(Pool::Query) / MEMORY_PARTS, memory.limit(Pool::Query));
    if held_bytes + wanted_bytes > limit {
        return Err(Error::OverBudget(
            "this update needs more memory than a node has for it; split it, or use a bulk load".into(),
        ));
    }
    match memory.try_reserve(Pool::Query, wanted_bytes) {
        Some(reservation) => Ok(reservation),
        None => timeout(MEMORY_WAIT_MAX, memory.reserve(Pool::Query, wanted_bytes / 2))
            .await
            .map_err(|_| Error::Overloaded("there is no memory for a large update just now".into()))?,
    }
}

impl Session {
    pub async fn open(
        node: &Arc<Node>,
        held_bytes: usize,
        Sender { numbering, turn }: Sender,
        deadline: Instant,
    ) -> Result<Self> {
        let (env, log) = (node.env(), node.log());
        let room = async {
            let place = match turn.place() {
                Some(place) => place,
                None => {
                    node.large_write_turn.clone().acquire_owned().await.expect("it is never closed").into()
                }
            };
            Ok::<_, Error>((place, reserve(&env.memory, held_bytes).await?))
        };
        let busy = |_| Error::Overloaded("this node is busy with another large update".into());
        let (place, memory) = timeout_at(deadline - LAST_TRY_MARGIN, room).await.map_err(busy)??;

        // It may have to wait for a purge or a split, which waits for an open load, which waits for this turn.
        let silence = turn.fall_silent().await;
        let load = take(node, LoadRecord::Open { token: env.random.u64() }, deadline).await?;
        drop(silence);
        let own_node = node.clone();
        let _heartbeat = env.tasks.spawn(async move {
            loop {
                sleep(HEARTBEAT).await;
                let _ = LoadRecord::Step(load, LoadStep::Heartbeat).answer(&own_node).await;
            }
        });
        let mut session = Self {
            node: node.clone(),
            load,
            layout: log.layout(),
            deadline,
            memory,
            numbering,
            absent: Absent::new(node),
            idle: Mutex::default(),
            _heartbeat,
            turn,
            place,
        };
        take(node, LoadRecord::Step(load, LoadStep::PinHubs(Vec::new())), deadline).await?;
        session.layout = session.current_layout().await?.1;
        Ok(session)
    }

    /// A commit that has been made, and a layout with every change up to it.
    pub async fn current_layout(&self) -> Result<(Commit, Arc<Layout>)> {
        let point = self.node.read_commit(self.deadline).await?;
        Ok((point.newest, self.node.log().layout_at_least(point.layout_version).await?))
    }

    /// Tells threads, which nothing else can stop, that the work is in vain.
    pub fn check_alive(&self) -> Result<()> {
        if self.node.log().layout().loads.contains(&self.load) { Ok(()) } else { Err(aborted()) }
    }

    /// Ends the load, and gives its commit if that came first.
    pub async fn abort(&self) -> Result<Option<Commit>> {
        let record = hexad_log::Record::Load(LoadRecord::Step(self.load, LoadStep::Abort));
        match self.node.log().append(record, self.deadline).await {
            Ok(hexad_log::Outcome::Load(LoadOutcome::Committed(commit))) => Ok(Some(commit)),
            Ok(hexad_log::Outcome::Load(LoadOutcome::Aborted)) => Ok(None),
            _ => Err(Error::Timeout(
                "the commit log did not answer; the update may or may not have been committed".into(),
            )),
        }
    }
}

/// Aborts a load that is still open when it is dropped. Threads may hold the [`Session`] for longer, until they notice that.
pub(super) struct AbortOnDrop(pub Arc<Session>);

impl Drop for AbortOnDrop {
    fn drop(&mut self) {
        let (node, record) = (self.0.node.clone(), LoadRecord::Step(self.0.load, LoadStep::Abort));
        if self.0.check_alive().is_ok() {
            // If this fails, the load expires.
            self.0.node.env().tasks.spawn(async move { drop(record.answer(&node).await) }).detach();
        }
    }
}

/// Takes a step that may be repeated, as soon as the log allows it. Returns its commit.
async fn take(node: &Node, record: LoadRecord, deadline: Instant) -> Result<Commit> {
    loop {
        match record.clone().answer(node).await {
            Ok(LoadOutcome::Done(commit)) => return Ok(commit),
            Err(Error::Timeout(_)) => pause(NO_ANSWER, deadline).await?,
            Ok(LoadOutcome::Wait(reason)) | Err(Error::Overloaded(reason)) => {
                pause(&reason, deadline).await?
            }
            Ok(_) => return Err(aborted()),
            Err(error) => return Err(error),
        }
    }
}

/// Why a step before the commit has timed out. Its own error calls the outcome unknown, but the update has changed nothing.
pub(super) const NO_ANSWER: &str = "the commit log or a shard did not answer; nothing was changed";

/// Waits before another try, or fails for this `reason` if no time is left for one.
pub(super) async fn pause(reason: &str, deadline: Instant) -> Result<()> {
    if Instant::now() + RETRY_PAUSE + LAST_TRY_MARGIN >= deadline {
        return Err(Error::Unavailable(format!("a large update could not go on in time: {reason}")));
    }
    sleep(RETRY_PAUSE).await;
    Ok(())
}

pub(super) fn aborted() -> Error {
    Error::Unavailable(
        "the commit log heard nothing of this large update for too long, and gave it up".into(),
    )
}
