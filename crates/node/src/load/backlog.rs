//! Keeping loads from outrunning the merges of the runs that they add.
//!
//! Each load adds a run to each list of each shard, however small it is, and each run is an open file. So a load's
//! commit, and the adoption of its terms, wait while a replica that would adopt them has too many.
//!
//! It is queries that suffer from many runs. So a node that no query reads takes hundreds more, and merges them afterwards.
//! Otherwise the last of many loaders would wait until one core had merged nearly the whole shard.
//!
//! One slow replica holds up nobody while two other zones keep up. It takes further runs as far as its memory allows, and then
//! falls behind its feed until it has merged them.
//!
//! Loads that ask at the same moment would all pass. So where the open loads could together use up a node's files, they
//! commit in turns, each when the one before it has been adopted.

use std::collections::{BTreeMap, BTreeSet};
use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use hexad_log::Staged;
use hexad_model::{Commit, NodeId, Order, Placement, Shard, ShardId};
use hexad_runtime::{Disk, Env, Message, Network, TrafficClass};
use hexad_store::ShardStore;
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, MutexGuard};
use tokio::time::{Instant, timeout};

use crate::Node;

/// A replica that does not answer in this time holds up no load.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
/// Nor does one that has not adopted the last load after this time.
const ADOPTION_TIMEOUT: Duration = Duration::from_secs(30);
/// One for each ordering, and the dictionary's.
const RUNS_PER_LOAD: usize = Order::ALL.len() + 1;
/// Loads take turns if runs might take one in this many of the files that a node may open. Sockets need the others.
const SCARCE_PARTS: u64 = 2;
/// They also wait for every merge that is overdue while runs take one in this many.
const CROWDED_PARTS: u64 = 4;

/// The commit of the last load that has had its turn at this node, and when it was made.
type LastTurn = Option<(Commit, Instant)>;

/// Is held by the one load that this node is committing, while files are scarce.
#[derive(Default)]
pub(crate) struct CommitTurn(Mutex<LastTurn>);

/// Asks a node whether it can adopt a further load.
#[derive(Serialize, Deserialize)]
struct AskBacklog {
    /// The commit of the load before it.
    after: Commit,
}

#[derive(Serialize, Deserialize)]
struct Backlog {
    /// The shards that should take none yet.
    busy: Vec<ShardId>,
    are_files_scarce: bool,
}

impl Message for AskBacklog {
    const NAME: &'static str = "load.backlog";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    type Reply = Backlog;
}

fn run_count(stores: &[Arc<ShardStore>]) -> u64 {
    stores.iter().map(|store| store.run_count() as u64).sum()
}

/// Whether a node's `stores` would hold too many files open after so many further `loads`, if they merged nothing.
pub(crate) fn are_files_scarce(disk: &Disk, stores: &[Arc<ShardStore>], loads: usize) -> bool {
    run_count(stores) + (loads * stores.len() * RUNS_PER_LOAD) as u64 > disk.open_files_max() / SCARCE_PARTS
}

pub(crate) fn report_backlog(node: &Arc<Node>) {
    let (replicas, log, disk) = (node.replicas().clone(), node.log().clone(), node.env().disk.clone());
    node.env().net.handle(move |_, AskBacklog { after }| {
        let allowed_runs = replicas.allowed_runs();
        let stores = replicas.writable_stores();
        let are_files_scarce = are_files_scarce(&disk, &stores, log.layout().loads.len());
        let is_crowded = run_count(&stores) > disk.open_files_max() / CROWDED_PARTS;
        let busy = stores.iter().filter(|store| {
            store.has_too_many_runs(allowed_runs)
                || are_files_scarce && store.applied() < after
                || is_crowded && store.is_compaction_overdue()
        });
        let busy = Vec::from_iter(busy.map(|store| store.shard()));
        busy.iter().for_each(|&shard| replicas.wake_compaction(shard));
        ready(Ok(Backlog { busy, are_files_scarce }))
    });
}

/// Lets a load with these files commit, or says why it should not yet. If it is given a turn, it notes its commit there.
pub(crate) async fn admit<'a>(
    node: &'a Node,
    staged: &[Staged],
) -> Result<Option<MutexGuard<'a, LastTurn>>, String> {
    let not_its_turn = || "other loads are committing, and open files are scarce".to_owned();
    let last = *node.load_turn.0.try_lock().map_err(|_| not_its_turn())?;
    let after = last.filter(|(_, made)| made.elapsed() < ADOPTION_TIMEOUT).map_or(0, |(commit, _)| commit);
    if !ask_holders(node, staged, after).await? {
        return Ok(None);
    }
    // The answers are out of date if another load has had a turn meanwhile.
    node.load_turn.0.try_lock().ok().filter(|turn| **turn == last).map(Some).ok_or_else(not_its_turn)
}

/// Lets shards adopt a load's dictionaries, or says why they should not yet. They take no turns, since a load adopts those
/// of many shards at once.
pub(super) async fn admit_terms(node: &Node, staged: &[Staged]) -> Result<(), String> {
    let staged = Vec::from_iter(staged.iter().filter(|it| !it.files.is_empty()).cloned());
    ask_holders(node, &staged, 0).await.map(drop)
}

/// Fails if a holder of the files should take none yet, and otherwise says whether any is short of open files.
async fn ask_holders(node: &Node, staged: &[Staged], after: Commit) -> Result<bool, String> {
    let placement = &node.log().layout().placement;
    // A further copy or an extra replica that is slow holds nobody up.
    let pacers = |staged: &Staged| {
        let sets_pace = |&holder: &NodeId| {
            placement.member(holder).is_some()
                && placement.copies.number_of(holder) == 0
                && !placement.is_extra(staged.shard, holder)
        };
        Vec::from_iter(staged.holders.iter().copied().filter(sets_pace))
    };
    let backlogs = ask(&node.env().net, staged.iter().flat_map(pacers).collect(), after).await;
    for staged in staged {
        let shard = staged.shard;
        let is_spare = do_two_zones_keep_up(placement, shard, &backlogs);
        let holds_up = |it: &Backlog| it.busy.contains(&shard) && (it.are_files_scarce || !is_spare);
        if let Some(holder) = pacers(staged).into_iter().find(|it| backlogs.get(it).is_some_and(holds_up)) {
            return Err(format!("node {holder} is merging what earlier loads added to shard {shard}"));
        }
    }
    Ok(backlogs.values().any(|backlog| backlog.are_files_scarce))
}

/// Whether this node's replica of `shard` may fall behind. Peers that say so will not, so a shard never stops altogether.
pub(crate) async fn do_peers_keep_up(env: &Env, placement: &Placement, shard: ShardId) -> bool {
    let serving = placement.shard(shard).into_iter().flat_map(Shard::serving);
    let backlogs = ask(&env.net, serving.filter(|&node| node != env.node).collect(), 0).await;
    do_two_zones_keep_up(placement, shard, &backlogs)
}

fn do_two_zones_keep_up(placement: &Placement, shard: ShardId, backlogs: &BTreeMap<NodeId, Backlog>) -> bool {
    let keeps_up = |node: &NodeId| backlogs.get(node).is_some_and(|it| !it.busy.contains(&shard));
    placement.count_zones(placement.shard(shard).into_iter().flat_map(Shard::serving).filter(keeps_up)) >= 2
}

/// The backlogs of those of `nodes` that answer.
async fn ask(net: &Network, nodes: BTreeSet<NodeId>, after: Commit) -> BTreeMap<NodeId, Backlog> {
    let ask = async |node| {
        Some((node, timeout(ANSWER_TIMEOUT, net.call(node, AskBacklog { after })).await.ok()?.ok()?))
    };
    join_all(nodes.into_iter().map(ask)).await.into_iter().flatten().collect()
}
