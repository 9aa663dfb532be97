//! Sends finished files to a shard's replicas.
//!
//! Files are kept here until they are adopted. So when one replica dies early in a load and another late,
//! the first can still be given all that it missed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::channel::mpsc;
use futures::future::{abortable, join_all};
use futures::stream::FuturesUnordered;
use hexad_log::Staged;
use hexad_model::{Error, NodeId, Placement, Result, Shard, ShardId};
use hexad_node::load::ListStaged;
use hexad_node::load::confined::ListKind;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::cluster::{Cluster, RETRY_PAUSE, Reply, is_transient};
use crate::patience::{Hindrance, Patience};
use crate::progress::Stop;
use crate::scratch::Extent;
use crate::session::Session;
use crate::settings::Settings;

const PIECE_BYTES: usize = 256 << 10;
/// An upload is given up when the node has taken nothing for this long.
const STALL_MAX: Duration = Duration::from_secs(15);
/// After the last byte the node reads the file back, at no less than this pace.
const VERIFY_BYTES_PER_SECOND: u64 = 50 << 20;
/// Once one replica in each zone has the files, the zones' other copies get as long again, but at least this.
const FURTHER_COPIES_WAIT_MIN: Duration = Duration::from_secs(3);

/// How many lists of triples the smallest node takes at once from one client. A list of terms takes all their memory.
/// Other requests keep to this too, since each needs a connection.
const REQUESTS_PER_NODE_MAX: u32 = 4;
/// An upload holds under 1 MiB.
const MEMORY_BYTES_PER_UPLOAD: usize = 8 << 20;
const UPLOADS_MAX: usize = 192;
/// With many loaders a node has enough to do, and further uploads would only time out in its queue.
const UPLOADS_PER_NODE_OF_ALL_LOADERS: usize = 12;
const UPLOADS_MIN: usize = 6;

#[derive(Clone)]
pub(crate) struct BuiltFile {
    pub name: String,
    pub bytes: Extent,
}

/// Has one load's requests wait here for their turn. At a node they would be taken for stalled.
pub(crate) struct Stager<'a> {
    session: &'a Session<'a>,
    turns: Mutex<BTreeMap<NodeId, Arc<Semaphore>>>,
    uploads: Semaphore,
}

impl<'a> Stager<'a> {
    pub fn new(session: &'a Session<'a>, settings: &Settings) -> Self {
        let layout = session.cluster.layout();
        let share =
            UPLOADS_PER_NODE_OF_ALL_LOADERS * layout.placement.members().len() / layout.loads.len().max(1);
        let uploads =
            share.min(settings.memory_bytes / MEMORY_BYTES_PER_UPLOAD).clamp(UPLOADS_MIN, UPLOADS_MAX);
        Self { session, turns: Mutex::default(), uploads: Semaphore::new(uploads) }
    }

    /// Sends what is missing to every replica that answers, for all shards at once. It fails unless two zones then hold
    /// all the files of each. Whether those zones will do is for the log to say.
    pub fn stage(&self, files: &BTreeMap<ShardId, Vec<BuiltFile>>) -> Result<Vec<Staged>> {
        let cluster = self.session.cluster;
        let mut patience = None;
        loop {
            cluster.stop.check()?;
            let to_suspects = patience.is_some() || self.session.has_lacked_zones();
            let offers = files.iter().map(|(&shard, files)| self.offer(shard, files, to_suspects));
            let (offers, layout) = (cluster.runtime.block_on(join_all(offers)), cluster.layout());
            let short =
                offers.iter().filter(|(it, _)| !it.files.is_empty() && !may_be_enough(it, &layout.placement));
            let is_refused = |failures: &[Error]| !failures.iter().all(is_transient);
            let Some((Staged { shard, .. }, failures)) =
                short.max_by_key(|(_, failures)| is_refused(failures))
            else {
                return Ok(offers.into_iter().map(|(staged, _)| staged).collect());
            };
            let reasons = Vec::from_iter(failures.iter().map(Error::to_string)).join("; ");
            let reason = format!("shard {shard} cannot be stored in two zones ({reasons})");
            let hindrance = failures.iter().map(Hindrance::of).fold(Hindrance::Other, Ord::max);
            if is_refused(failures)
                || !patience.get_or_insert_with(|| Patience::new(cluster)).outlasts(&reason, hindrance)
            {
                return Err(Error::Unavailable(reason));
            }
            // Each round asks every replica, so larger clusters are asked less often.
            std::thread::sleep(RETRY_PAUSE * files.len().isqrt() as u32);
            cluster.fetch_layout(0)?;
        }
    }

    /// Runs `build`, and meanwhile sends the files that it passes to its argument. They wait on disk, so it is never held
    /// up. [`Self::stage`] makes up for whatever fails here.
    pub fn sending_ahead<T>(
        &self,
        build: impl FnOnce(&(dyn Fn(ShardId, &BuiltFile) + Sync)) -> Result<T>,
    ) -> Result<T> {
        let cluster = self.session.cluster;
        let (queue, queued) = mpsc::unbounded::<(ShardId, BuiltFile)>();
        let (sending, abort) = abortable(queued.for_each_concurrent(None, |(shard, file)| async move {
            send_to(cluster, shard, false, |node| self.upload(node, shard, &file)).await;
        }));
        std::thread::scope(|scope| {
            scope.spawn(|| cluster.runtime.block_on(sending));
            build(&move |shard, file| drop(queue.unbounded_send((shard, file.clone()))))
                .inspect_err(|_| abort.abort())
        })
    }

    async fn offer(&self, shard: ShardId, files: &[BuiltFile], to_suspects: bool) -> (Staged, Vec<Error>) {
        let Session { cluster, load, .. } = *self.session;
        let (names, offered_after) =
            (files.iter().map(|file| file.name.clone()).collect(), self.session.layout_known_through());
        let (mut staged, mut failures) =
            (Staged { shard, files: names, holders: Vec::new(), offered_after }, Vec::new());
        if files.is_empty() {
            return (staged, failures);
        }
        let complete = |node| async move {
            let held = self.in_turn(node, 1, cluster.ask(node, &ListStaged { load, shard })).await?;
            for file in files {
                if !held.contains(&file.name) {
                    self.upload(node, shard, file).await?;
                }
            }
            Ok(())
        };
        for (node, outcome) in send_to(cluster, shard, to_suspects, complete).await {
            match outcome {
                Ok(()) => staged.holders.push(node),
                Err(error) => failures.push(error),
            }
        }
        (staged, failures)
    }

    async fn upload(&self, node: NodeId, shard: ShardId, file: &BuiltFile) -> Result<()> {
        let is_alone = matches!(ListKind::of_name(&file.name), Ok(ListKind::Terms));
        let send = async {
            let _memory = self.uploads.acquire().await;
            // Boxed, since thousands may be waiting for their turn.
            Box::pin(upload(self.session, node, shard, file)).await
        };
        self.in_turn(node, if is_alone { REQUESTS_PER_NODE_MAX } else { 1 }, send).await
    }

    async fn in_turn<T>(
        &self,
        node: NodeId,
        weight: u32,
        request: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let new = || Arc::new(Semaphore::new(REQUESTS_PER_NODE_MAX as usize));
        let (turns, queued_at) = (self.turns.lock().entry(node).or_insert_with(new).clone(), Instant::now());
        let _turn = turns.acquire_many(weight).await;
        // Or all that wait for a frozen node would find that out one after another.
        if self.session.cluster.liveness.has_stalled_since(node, queued_at) {
            return Err(Error::Timeout(format!("node {node} has stalled")));
        }
        request.await
    }
}

/// Whether the files are with serving replicas in two zones, or in the only zone that serves the shard.
fn may_be_enough(staged: &Staged, placement: &Placement) -> bool {
    let serving = || placement.shard(staged.shard).into_iter().flat_map(Shard::serving);
    let holding = placement.count_zones(serving().filter(|node| staged.holders.contains(node)));
    holding >= placement.count_zones(serving()).clamp(1, 2)
}

/// Runs `send` for all of the shard's replicas at once. Those that are left behind must later fetch the files from a peer.
async fn send_to<F: Future<Output = Result<()>>>(
    cluster: &Cluster,
    shard: ShardId,
    to_suspects: bool,
    send: impl Fn(NodeId) -> F,
) -> Vec<(NodeId, Result<()>)> {
    let placement = &cluster.layout().placement;
    let mut nodes =
        placement.shard(shard).map_or(Vec::new(), |shard| shard.replicas.iter().map(|it| it.node).collect());
    nodes.retain(|&node| to_suspects || !cluster.liveness.is_suspect(node));
    let outcomes = without_stragglers(placement, shard, &nodes, send).await;
    let left_behind = nodes.into_iter().filter(|node| outcomes.iter().all(|(ended, _)| ended != node));
    left_behind.for_each(|node| cluster.liveness.note_slow(node));
    outcomes
}

/// Waits for every zone, but not for a node that is far slower than another copy in its own zone.
async fn without_stragglers<F: Future<Output = Result<()>>>(
    placement: &Placement,
    shard: ShardId,
    nodes: &[NodeId],
    send: impl Fn(NodeId) -> F,
) -> Vec<(NodeId, Result<()>)> {
    let (started, send) = (tokio::time::Instant::now(), &send);
    let mut sending: FuturesUnordered<_> =
        nodes.iter().map(|&node| async move { (node, send(node).await) }).collect();
    let mut outcomes: Vec<(NodeId, Result<()>)> = Vec::new();
    let is_serving = |node| placement.shard(shard).is_some_and(|it| it.serving().any(|other| other == node));
    let can_go_on = |outcomes: &[(NodeId, Result<()>)], node: NodeId| {
        outcomes.iter().any(|(ended, outcome)| {
            *ended == node
                || (outcome.is_ok()
                    && is_serving(*ended)
                    && placement.zone_of(*ended) == placement.zone_of(node))
        })
    };
    while !nodes.iter().all(|&node| can_go_on(&outcomes, node)) {
        outcomes.extend(sending.next().await);
    }
    let deadline = tokio::time::Instant::now() + started.elapsed().max(FURTHER_COPIES_WAIT_MIN);
    while let Ok(Some(outcome)) = tokio::time::timeout_at(deadline, sending.next()).await {
        outcomes.push(outcome);
    }
    outcomes
}

async fn upload(session: &Session<'_>, node: NodeId, shard: ShardId, file: &BuiltFile) -> Result<()> {
    let base = session.cluster.url_of(node)?;
    let due = Arc::new(Mutex::new(Instant::now() + STALL_MAX));
    let verify_time = Duration::from_secs(file.bytes.len() / VERIFY_BYTES_PER_SECOND);
    let pieces =
        futures::stream::try_unfold((file.bytes.clone(), due.clone()), move |(mut rest, due)| async move {
            let mut piece = Vec::new();
            rest.take_front(PIECE_BYTES, &mut piece)?;
            *due.lock() =
                Instant::now() + STALL_MAX + if rest.len() == 0 { verify_time } else { Duration::ZERO };
            std::io::Result::Ok((!piece.is_empty()).then_some((piece, (rest, due))))
        });
    let path = format!("/load/files/{}/{}/{}/{}", session.load, shard.start, shard.end, file.name);
    let request = session.cluster.put(node, &base, &path).header("content-length", file.bytes.len());
    let watchdog = fail_when_overdue(&due, &session.cluster.stop, &base, &file.name);
    let sending = async {
        tokio::select! {
            reply = Reply::to(&base, request.body(reqwest::Body::wrap_stream(pieces))) => reply?.check_receipt(&base),
            stalled = watchdog => stalled,
        }
    };
    session.cluster.liveness.watch(node, &base, sending).await
}

async fn fail_when_overdue(due: &Mutex<Instant>, stop: &Stop, base: &str, name: &str) -> Result<()> {
    while Instant::now() < *due.lock() {
        tokio::time::sleep(RETRY_PAUSE).await;
        stop.check()?;
    }
    Err(Error::Timeout(format!("{base} stopped taking {name}")))
}

#[cfg(test)]
mod tests {
    use hexad_model::{Member, Replica};

    use super::*;

    /// `a_load_outlasts_uploads_that_stall_again_and_again` shows what follows from that, in real time.
    #[tokio::test]
    async fn a_stalled_upload_earns_the_patience_for_a_slow_node() {
        let stalled = fail_when_overdue(&Instant::now().into(), &Stop::default(), "node", "spo").await;
        assert!(Hindrance::of(&stalled.unwrap_err()) == Hindrance::Slow);
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_zone_is_waited_for_but_a_slow_further_copy_is_not() {
        let member = |(id, zone): (NodeId, &str)| Member {
            id,
            zone: zone.into(),
            peer_address: String::new(),
            http: String::new(),
            voter: false,
            memory_bytes: 256 << 20,
        };
        let members = (0..).zip(["a", "a", "b", "b", "c"]).map(member).collect();
        let replicas = (0..5).map(|node| Replica { node, serving: true }).collect();
        let placement = Placement::new(members, vec![Shard { id: ShardId::ALL, replicas }]);
        // Node 2 fails at once, which leaves zone b to node 3.
        let send = async |node: NodeId| {
            tokio::time::sleep(Duration::from_secs([1, 3600, 0, 100, 20][node as usize])).await;
            if node == 2 { Err(Error::Unavailable("it is down".into())) } else { Ok(()) }
        };
        let outcomes = without_stragglers(&placement, ShardId::ALL, &[0, 1, 2, 3, 4], send).await;
        assert_eq!(Vec::from_iter(outcomes.iter().map(|(node, _)| *node)), [2, 0, 4, 3]);
    }
}
