//! Sends finished files to a shard's replicas.
//!
//! Files are kept here until they are adopted. So when one replica dies early in a load and another late,
//! the first can still be given all that it missed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use hexad_log::Staged;
use hexad_model::{Error, NodeId, Placement, Result, Shard, ShardId};
use hexad_node::load::ListStaged;
use hexad_node::load::confined::ListKind;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::cluster::{Cluster, PATIENCE, RETRY_PAUSE, Reply, is_transient};
use crate::scratch::Extent;
use crate::session::Session;

const PIECE_BYTES: usize = 256 << 10;
/// An upload is given up when the node has taken nothing for this long.
const STALL_MAX: Duration = Duration::from_secs(15);
/// After the last byte the node reads the file back, at no less than this pace.
const VERIFY_BYTES_PER_SECOND: u64 = 50 << 20;
/// Once one replica in each zone has the files, the zones' other copies get as long again, but at least this.
const FURTHER_COPIES_WAIT_MIN: Duration = Duration::from_secs(3);

/// How many lists of triples the smallest node takes at once from one client. A list of terms takes all their memory.
const LISTS_AT_ONCE: u32 = 4;

/// Has a confined load's lists wait here for their turn at each node. There they would be taken for stalled.
#[derive(Default)]
pub(crate) struct UploadTurns(Mutex<BTreeMap<NodeId, Arc<Semaphore>>>);

impl UploadTurns {
    /// `None` at once for a file that is not a list.
    async fn wait(&self, node: NodeId, name: &str) -> Option<OwnedSemaphorePermit> {
        let weight = if ListKind::of_name(name).ok()? == ListKind::Terms { LISTS_AT_ONCE } else { 1 };
        let new = || Arc::new(Semaphore::new(LISTS_AT_ONCE as usize));
        let turns = self.0.lock().entry(node).or_insert_with(new).clone();
        turns.acquire_many_owned(weight).await.ok()
    }
}

pub(crate) struct BuiltFile {
    pub name: String,
    pub bytes: Extent,
}

/// Sends what is missing to every replica that answers. It fails unless two zones then hold all the files. Whether the
/// same two hold all the rest is for the log to say.
pub(crate) fn stage(session: &Session<'_>, shard: ShardId, files: &[BuiltFile]) -> Result<Staged> {
    let cluster = session.cluster;
    let mut short_since = None;
    loop {
        cluster.stop.check()?;
        let (staged, failures) =
            offer(session, shard, files, short_since.is_some() || session.has_lacked_zones());
        if files.is_empty() || may_be_enough(&staged, &cluster.layout().placement) {
            return Ok(staged);
        }
        let is_refused = failures.iter().any(|failure| !is_transient(failure));
        if is_refused || short_since.get_or_insert_with(Instant::now).elapsed() > PATIENCE {
            let failures: Vec<String> = failures.iter().map(Error::to_string).collect();
            let reason = format!("shard {shard} cannot be stored in two zones ({})", failures.join("; "));
            return Err(Error::Unavailable(reason));
        }
        std::thread::sleep(RETRY_PAUSE);
        cluster.fetch_layout(0)?;
    }
}

/// Whether the files are with serving replicas in two zones, or in the only zone that serves the shard.
fn may_be_enough(staged: &Staged, placement: &Placement) -> bool {
    let serving = || placement.shard(staged.shard).into_iter().flat_map(Shard::serving);
    let holding = placement.count_zones(serving().filter(|node| staged.holders.contains(node)));
    holding >= placement.count_zones(serving()).clamp(1, 2)
}

/// Sends a file ahead, while others are still being built. [`stage`] makes up for whatever fails here.
pub(crate) fn send_ahead(session: &Session<'_>, shard: ShardId, file: &BuiltFile) {
    let cluster = session.cluster;
    let nodes = replicas(cluster, shard).into_iter().filter(|&node| !cluster.liveness.is_suspect(node));
    send_to(cluster, shard, nodes.collect(), async |node| upload(session, node, shard, file).await);
}

fn replicas(cluster: &Cluster, shard: ShardId) -> Vec<NodeId> {
    let layout = cluster.layout();
    layout
        .placement
        .shard(shard)
        .into_iter()
        .flat_map(|shard| &shard.replicas)
        .map(|replica| replica.node)
        .collect()
}

fn offer(
    session: &Session<'_>,
    shard: ShardId,
    files: &[BuiltFile],
    to_suspects: bool,
) -> (Staged, Vec<Error>) {
    let (cluster, offered_after) = (session.cluster, session.layout_known_through());
    let nodes = replicas(cluster, shard)
        .into_iter()
        .filter(|&node| to_suspects || !cluster.liveness.is_suspect(node));
    let outcomes = send_to(cluster, shard, nodes.filter(|_| !files.is_empty()).collect(), async |node| {
        let held = cluster.ask(node, &ListStaged { load: session.load, shard }).await?;
        for file in files.iter().filter(|file| !held.contains(&file.name)) {
            upload(session, node, shard, file).await?;
        }
        Ok(())
    });
    let names = files.iter().map(|file| file.name.clone()).collect();
    let mut staged = Staged { shard, files: names, holders: Vec::new(), offered_after };
    let mut failures = Vec::new();
    for (node, outcome) in outcomes {
        match outcome {
            Ok(()) => staged.holders.push(node),
            Err(error) => failures.push(error),
        }
    }
    (staged, failures)
}

/// Runs `send` for all of `nodes` at once. Those that are left behind must later fetch the files from a peer.
fn send_to(
    cluster: &Cluster,
    shard: ShardId,
    nodes: Vec<NodeId>,
    send: impl AsyncFn(NodeId) -> Result<()>,
) -> Vec<(NodeId, Result<()>)> {
    let outcomes =
        cluster.runtime.block_on(without_stragglers(&cluster.layout().placement, shard, &nodes, send));
    let left_behind = nodes.into_iter().filter(|node| outcomes.iter().all(|(ended, _)| ended != node));
    left_behind.for_each(|node| cluster.liveness.note_slow(node));
    outcomes
}

/// Waits for every zone, but not for a node that is far slower than another copy in its own zone.
async fn without_stragglers(
    placement: &Placement,
    shard: ShardId,
    nodes: &[NodeId],
    send: impl AsyncFn(NodeId) -> Result<()>,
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
    let _turn = session.cluster.upload_turns.wait(node, &file.name).await;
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
    let watchdog = async {
        while Instant::now() < *due.lock() {
            tokio::time::sleep(RETRY_PAUSE).await;
            session.cluster.stop.check()?;
        }
        Err(Error::Unavailable(format!("{base} stopped taking {}", file.name)))
    };
    let sending = async {
        tokio::select! {
            reply = Reply::to(&base, request.body(reqwest::Body::wrap_stream(pieces))) => reply?.check_receipt(&base),
            stalled = watchdog => stalled,
        }
    };
    session.cluster.liveness.watch(node, &base, sending).await
}

#[cfg(test)]
mod tests {
    use hexad_model::{Member, Replica};

    use super::*;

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
