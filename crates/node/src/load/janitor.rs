//! Ends the loads that their clients abandoned, and removes what ended loads staged.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use hexad_log::{LoadId, LoadOutcome, LoadRecord};
use hexad_model::{Commit, Error, Layout, Result};
use hexad_runtime::Disk;
use tokio::time::{Instant, sleep, timeout};

use super::Call;
use super::kept::Kept;
use super::staging::{FOLDER, load_folder, shard_folder};
use crate::{Node, Replicas};

/// The leader looks this many times within one timeout.
const CHECKS_PER_TIMEOUT: u32 = 4;
/// New loads wait for a split, and that waits for the open ones. The first of those to take this long lets the new
/// ones in. Each further one gets twice as long, up to the maximum.
const SPLIT_PATIENCE_MIN: Duration = Duration::from_secs(15);
const SPLIT_PATIENCE_MAX: Duration = Duration::from_secs(480);

/// Runs on every node, and acts only on the leader.
///
/// The log has no clock. So the leader makes and notes a commit now and then, and when a note is old enough,
/// it has the log abort the loads that have taken no step since.
pub(crate) async fn expire_abandoned(node: Arc<Node>) {
    let period = node.settings().load_timeout / CHECKS_PER_TIMEOUT;
    let mut notes = VecDeque::new();
    loop {
        sleep(period).await;
        let is_needed = node.log().status().is_leader && !node.log().layout().loads.is_empty();
        // While the log was out of reach, a client that is alive could not say so either.
        let late = |_| Err(Error::Timeout("the commit log did not answer".into()));
        let checked = if is_needed {
            timeout(period, check(&node, &mut notes)).await.unwrap_or_else(late)
        } else {
            Ok(())
        };
        if node.env().tasks.setbacks().note("ending abandoned loads", checked).is_none() || !is_needed {
            notes.clear();
        }
    }
}

async fn check(node: &Node, notes: &mut VecDeque<Commit>) -> Result<()> {
    let is_due = notes.len() >= CHECKS_PER_TIMEOUT as usize;
    // Even while none is due, a commit is needed to tell the heartbeats before a note from those after it.
    let idle_since = notes.pop_front_if(|_| is_due).unwrap_or(0);
    // Each round but the last aborts a load.
    loop {
        if let LoadOutcome::Done(commit) = (LoadRecord::Expire { idle_since }).answer(node).await? {
            notes.push_back(commit);
            return Ok(());
        }
    }
}

/// Runs on every node, so that a new leader knows the loads' ages too. Only the leader acts.
pub(crate) async fn expire_overlong(node: Arc<Node>) {
    let settings = node.settings();
    let mut first_seen = BTreeMap::<LoadId, Instant>::new();
    let mut expired_through = 0;
    loop {
        sleep(settings.load_timeout / CHECKS_PER_TIMEOUT).await;
        let seen = |&load| (load, first_seen.get(&load).copied().unwrap_or_else(Instant::now));
        first_seen = node.log().layout().loads.iter().map(seen).collect();
        let overlong =
            first_seen.iter().rfind(|(_, since)| since.elapsed() > settings.confined_load_time_max);
        if let Some((&opened_by, _)) = overlong
            && opened_by > expired_through
            && node.log().status().is_leader
            && let outcome = (LoadRecord::ExpireConfined { opened_by }).answer(&node).await
            && node.env().tasks.setbacks().note("ending overlong loads", outcome).is_some()
        {
            expired_through = opened_by;
        }
    }
}

/// Runs on every node, and acts only on the leader. A dump keeps its load open for as long as its reader takes.
pub(crate) async fn let_loads_overtake(node: Arc<Node>) {
    let holding_up_a_split =
        |layout: &Layout| layout.loads.first().copied().filter(|_| !layout.placement.splitting.is_empty());
    let mut layouts = node.log().watch_layout();
    let mut patience = SPLIT_PATIENCE_MIN;
    loop {
        let layout = layouts.borrow_and_update().clone();
        if layout.placement.splitting.is_empty() {
            patience = SPLIT_PATIENCE_MIN;
        }
        let Some(load) = holding_up_a_split(&layout) else {
            let _ = layouts.changed().await;
            continue;
        };
        let has_made_way = |layout: &Arc<Layout>| holding_up_a_split(layout) != Some(load);
        let wait = patience;
        // This is repeated, since the record may fail, or the lead change hands.
        while timeout(wait, layouts.wait_for(has_made_way)).await.is_err() {
            if node.log().status().is_leader {
                let outcome = LoadRecord::AllowOvertaking(load).answer(&node).await;
                node.env().tasks.setbacks().note("letting loads overtake a split", outcome);
            }
            // Or loads that each take longer than the patience could overlap for ever, and the split never come.
            patience = (wait * 2).min(SPLIT_PATIENCE_MAX);
        }
    }
}

/// Runs on every node. It goes by what is on the disk, so it also cleans up after a crash.
pub(crate) async fn remove_ended(node: Arc<Node>) {
    let mut kept = Kept::default();
    loop {
        sleep(node.settings().review_interval).await;
        if let Err(error) = sweep(&node, &mut kept).await {
            tracing::warn!(%error, "staged files could not be removed");
        }
    }
}

async fn sweep(node: &Node, kept: &mut Kept) -> Result<()> {
    let disk = node.env().disk.clone();
    let names = node.env().tasks.blocking(move || disk.list(FOLDER)).await?;
    let layout = node.log().layout();
    let has_ended = |load: &LoadId| *load <= layout.version && !layout.loads.contains(load);
    let ended = names.iter().filter_map(|name| name.parse().ok()).filter(has_ended).collect();
    for load in kept.review(node, &layout, ended).await {
        if let Some(ended_by) = kept.release(node, &layout, load) {
            // A node that has left the cluster is in no zone, and hears of no base.
            let is_member = layout.placement.member(node.env().node).is_some();
            let may_be_needed = is_member && node.log().standing().base < layout.version;
            let (disk, replicas) = (node.env().disk.clone(), node.replicas().clone());
            let remove = move || match may_be_needed && may_be_replayed(&disk, &replicas, load, ended_by)? {
                true => Ok(false),
                false => disk.remove_dir(load_folder(load)).map(|()| true),
            };
            if !node.env().tasks.blocking(remove).await? {
                // A base rises only if somebody asks for it.
                node.log().has_base(layout.version);
            }
        }
    }
    Ok(())
}

/// Whether a recovery may have to replay the load on a folder from before it. This blocks.
fn may_be_replayed(disk: &Disk, replicas: &Replicas, load: LoadId, ended_by: Commit) -> Result<bool> {
    for shard in replicas.left_behind_by(load, ended_by)? {
        if disk.exists(shard_folder(load, shard))? {
            return Ok(true);
        }
    }
    Ok(false)
}
