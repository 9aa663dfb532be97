//! Finding hubs from the store's counts, and spreading them while the cluster runs.
//!
//! One replica of each shard looks for objects with too many entries, and has the log mark them as spreading.
//! From that commit on, new entries go to their subjects. It then sends the old entries through the log in
//! batches, each of which moves in one commit, and last says that none is left (see [`hexad_model::Hubs`]).
//!
//! Every step can be repeated, and none depends on who took the one before. So when the replica dies another
//! simply starts over, and two that both think it is their turn only waste some work.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use hexad_log::{Outcome, Record};
use hexad_model::{Commit, Error, Id, Layout, Order, Quad, Result, Shard, ShardId};
use hexad_store::{Matches, Snapshot};
use tokio::time::{Instant, sleep, timeout};

use crate::Node;

/// No object with fewer entries is worth a visit to every shard whenever it is read.
const ENTRIES_MIN: u64 = 2048;
const ENTRIES_PER_SHARD_MIN: u64 = 64;
/// Nor is one with less than this share of all quads, as its inverse. It bounds the number of hubs.
const QUADS_PER_HUB_ENTRY: u64 = 4096;
const BATCH_ENTRIES: usize = 4096;
/// With the batch size, this keeps a move to a small part of what the log can take.
const BATCH_GAP: Duration = Duration::from_millis(50);
const CALL_TIMEOUT: Duration = Duration::from_secs(10);
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
/// A replica that cannot be read this often in a row is taken out of service, which passes its turn on.
const FAILED_READS_MAX: usize = 3;

pub(crate) async fn tend(node: Arc<Node>) {
    let mut layouts = node.log().watch_layout();
    let mut failed_reads = BTreeMap::<ShardId, usize>::new();
    loop {
        let layout = layouts.borrow_and_update().clone();
        let mut outcome = Ok(());
        for shard in layout.placement.shards_of(node.env().node) {
            let failed_before = failed_reads.remove(&shard.id).unwrap_or(0);
            let Err(error) = tend_shard(&node, &layout, shard).await else { continue };
            tracing::debug!(shard = %shard.id, %error, "hubs must wait");
            match error {
                Error::Disk(_) if failed_before + 1 < FAILED_READS_MAX => {
                    failed_reads.insert(shard.id, failed_before + 1);
                }
                Error::Disk(_) => node.replicas().report_unreadable(shard.id, &error),
                _ => node.replicas().report_corrupt(shard.id, &error),
            }
            outcome = Err(error);
        }
        node.env().tasks.setbacks().note("spreading hubs", outcome);
        // A bulk load waits for the hubs that it starts, so a change of layout is looked at at once.
        let _ = timeout(node.settings().review_interval, layouts.changed()).await;
    }
}

async fn tend_shard(node: &Node, layout: &Layout, shard: &Shard) -> Result<()> {
    let is_ours = |object: Id| shard.id.contains(object.bucket());
    let spreading = layout.hubs.iter().filter(|(object, hub)| hub.spread_from.is_none() && is_ours(*object));
    let spreading: Vec<Id> = spreading.map(|(object, _)| object).collect();
    if !spreading.is_empty() {
        if is_my_turn(node, shard).await {
            spread(node, layout, shard.id, spreading).await?;
        }
        return Ok(());
    }
    if layout.placement.shards().len() == 1 || !layout.placement.splitting.is_empty() {
        return Ok(());
    }
    // A band may be mostly of objects. With those counted too, the guess errs towards fewer hubs.
    let mut objects_here = 0;
    if !layout.bands.is_empty() {
        let snapshot = node.replicas().latest_snapshot(shard.id, 0).await?;
        objects_here = node.env().tasks.blocking(move || snapshot.estimate(Order::Osp, &[])).await?.entries;
    }
    let entries_min = |quads_here: u64| {
        let (quads, shards) =
            (((quads_here + objects_here) as f64 / shard.id.share()) as u64, layout.placement.shards().len());
        let default = ENTRIES_MIN.max(ENTRIES_PER_SHARD_MIN * shards as u64).max(quads / QUADS_PER_HUB_ENTRY);
        node.settings().hub_entries_min.unwrap_or(default)
    };
    let (mut objects, swept_through) = node.replicas().heavy_objects(shard.id, entries_min).await?;
    objects.retain(|&object| is_ours(object) && layout.hubs.get(object).is_none());
    if !objects.is_empty() && is_my_turn(node, shard).await {
        if objects.iter().any(|object| object.is_inline()) && swept_through < purged_through(node).await? {
            // They may have been deleted and purged, and the layout would keep their values.
            objects.retain(|object| !object.is_inline());
        }
        if !objects.is_empty() {
            append(node, Record::StartHubs { objects }).await?;
        }
    }
    Ok(())
}

/// Asks the leader, since a node that has been away has an old layout.
async fn purged_through(node: &Node) -> Result<Commit> {
    let point = node.read_commit(Instant::now() + CALL_TIMEOUT).await?;
    Ok(node.log().layout_at_least(point.layout_version).await?.purge.through)
}

/// The turn is the first serving replica's that is in good health. Shards differ in who comes first.
async fn is_my_turn(node: &Node, shard: &Shard) -> bool {
    let mut serving: Vec<_> = shard.serving().collect();
    let first = usize::from(shard.id.start) % serving.len();
    serving.rotate_left(first);
    // A bulk load waits for its hubs, and must not wait for a further copy.
    let layout = node.log().layout();
    serving.sort_by_key(|&replica| layout.placement.copies.number_of(replica));
    for replica in serving {
        if replica == node.env().node {
            return true;
        }
        if node.peers().is_ready(replica, PROBE_TIMEOUT).await {
            return false;
        }
    }
    false
}

async fn spread(node: &Node, layout: &Layout, shard: ShardId, mut objects: Vec<Id>) -> Result<()> {
    objects.sort_unstable();
    // Every entry that will ever be with these objects is in this snapshot, since they began to spread before.
    let snapshot = node.replicas().latest_snapshot(shard, layout.version).await?;
    let keys: Vec<_> = objects.iter().map(|&object| [object, Id::UNBOUND, Id::UNBOUND]).collect();
    let (scanned_at, mut scan) = (snapshot.at(), snapshot.scan(Order::Osp, 1, keys));
    let mut moved = 0;
    loop {
        let next = move || {
            let mut matches = Matches::default();
            scan.next(&mut matches, BATCH_ENTRIES).map(|has_more| (scan, has_more.then_some(matches)))
        };
        let matches;
        (scan, matches) = node.env().tasks.blocking(next).await?;
        let Some(Matches { key, columns: [_, subjects, predicates, graphs], .. }) = matches else { break };
        let quads = key.iter().enumerate().map(|(row, &key)| Quad {
            subject: subjects[row],
            predicate: predicates[row],
            object: objects[key as usize],
            graph: graphs[row],
        });
        // Even those whose subject is here too: the half of a split may be following, and must see them move.
        moved += key.len();
        move_entries(node, shard, scanned_at, quads.collect()).await?;
    }
    let hubs = objects.len();
    append(node, Record::FinishHubs { objects }).await?;
    tracing::info!(%shard, hubs, moved, "spread hubs");
    Ok(())
}

/// Moves those of `quads` that are still here. A move is an insert, so moving a quad that a writer has just
/// deleted would bring it back. The log refuses a batch that might, and it is read again in halves.
async fn move_entries(node: &Node, shard: ShardId, scanned_at: Commit, quads: Vec<Quad>) -> Result<()> {
    let mut batches = vec![quads];
    while let Some(batch) = batches.pop().filter(|batch| !batch.is_empty()) {
        // The replica may have been rebuilt from a peer that has yet to get these quads.
        let snapshot = node.replicas().latest_snapshot(shard, scanned_at).await?;
        let read_at = snapshot.at();
        let mut quads = node.env().tasks.blocking(move || still_visible(&snapshot, &batch)).await?;
        if !quads.is_empty()
            && append(node, Record::MoveHubEntries { read_at, quads: quads.clone() }).await?
                == Appended::Conflict
        {
            let second_half = quads.split_off(quads.len() / 2);
            batches.extend([second_half, quads].into_iter().filter(|half| !half.is_empty()));
        }
        sleep(BATCH_GAP).await;
    }
    Ok(())
}

/// `quads` are in the order OSP.
fn still_visible(snapshot: &Snapshot, quads: &[Quad]) -> Result<Vec<Quad>> {
    let mut keys: Vec<[Id; 3]> =
        quads.iter().map(|quad| [quad.object, quad.subject, quad.predicate]).collect();
    keys.dedup();
    let mut scan = snapshot.scan(Order::Osp, 3, keys.clone());
    let (mut matches, mut visible) = (Matches::default(), Vec::new());
    while scan.next(&mut matches, BATCH_ENTRIES)? {
        visible.extend(matches.key.iter().zip(&matches.columns[3]).map(|(&key, &graph)| {
            let [object, subject, predicate] = keys[key as usize];
            Quad { subject, predicate, object, graph }
        }));
    }
    // The scan also finds the same triples in graphs that belong to another batch.
    visible.retain(|&quad| {
        quads.binary_search_by_key(&Order::Osp.key(quad), |&other| Order::Osp.key(other)).is_ok()
    });
    Ok(visible)
}

#[derive(PartialEq, Eq)]
enum Appended {
    Committed,
    Conflict,
}

async fn append(node: &Node, record: Record) -> Result<Appended> {
    match node.log().append(record, Instant::now() + CALL_TIMEOUT).await? {
        Outcome::Committed { .. } | Outcome::Repeated { .. } => Ok(Appended::Committed),
        Outcome::Conflict => Ok(Appended::Conflict),
        refusal => Err(Error::Unavailable(format!("the log answered {refusal:?}"))),
    }
}
