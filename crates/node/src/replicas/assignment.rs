//! Holding what the placement assigns to this node, and letting go of the rest.
//!
//! Letting go is the dangerous half. A replica's files are deleted only when no query can still be reading
//! it, a quorum has confirmed that it is no longer assigned, and its successors in two zones have *synced*
//! everything that it was responsible for. The last matters because the log may have been trimmed on this
//! replica's word. The zone's [base](super::standing) must have passed its retirement too.
//!
//! No query can be reading a replica that has been given up if it is damaged, or if that is the first that this
//! process hears of it. So it is never repaired; it goes as soon as the other conditions hold.
//!
//! An extra is read only by queries that can start again, and its room is soon needed for the next. So it waits for
//! them only for one `demand_window`, unless it was an ordinary replica so lately that others may still read it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use hexad_model::{Commit, Layout, NodeId, Placement, Shard, ShardId};
use tokio::time::{Instant, sleep, timeout};

use super::folders::{self, Folder};
use super::{Replica, Role, Shared, last_zone};
use crate::node::confirmed_layout;
use crate::status::AskStatus;

const CALL_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) async fn follow_placement(shared: Arc<Shared>) {
    // What the log knows at first may be the founding placement, or one from an old disk.
    confirmed_layout(&shared.log).await;
    let mut layouts = shared.log.watch_layout();
    let mut layout = layouts.borrow().clone();
    // Until when each replica that was retired may be read, even if it has been wanted again since.
    let mut graces = BTreeMap::new();
    loop {
        let before = std::mem::replace(&mut layout, layouts.borrow_and_update().clone());
        assign(&shared, &before.placement, &layout, &mut graces);
        let retired = retired(&shared);
        tokio::select! {
            biased;
            changed = layouts.changed() => if changed.is_err() { return },
            () = sleep(shared.settings.review_interval), if !retired.is_empty() => {}
        }
        for (replica, at, read_until) in retired {
            let (shard, is_due) = (replica.shard, Instant::now() >= read_until || replica.store().is_none());
            // A purge does not wait for queries, which start again elsewhere.
            let is_due = is_due || layout.purge.is_erasing() || at <= layout.purge.ended_at;
            // A node that has left the cluster is in no zone, and hears of no base.
            let is_member = layout.placement.member(shared.env.node).is_some();
            let is_due = is_due && (!is_member || shared.log.has_base(at));
            if is_due && timeout(CALL_TIMEOUT, is_superseded(&shared, shard, at)).await == Ok(true) {
                delete(&shared, shard).await;
            }
        }
    }
}

fn roles(placement: &Placement, node: NodeId) -> BTreeMap<ShardId, Role> {
    let mut roles = BTreeMap::new();
    for shard in placement.shards_of(node) {
        roles.insert(shard.id, Role::Assigned);
        let halves = shard.id.halves().filter(|_| placement.splitting.contains(&shard.id));
        roles.extend(halves.into_iter().flatten().map(|half| (half, Role::HalfOf(shard.id))));
    }
    roles
}

fn assign(
    shared: &Arc<Shared>,
    before: &Placement,
    layout: &Layout,
    graces: &mut BTreeMap<ShardId, Instant>,
) {
    let mut wanted = roles(&layout.placement, shared.env.node);
    let now = Instant::now();
    graces.retain(|shard, until| *until > now && shared.held.read().contains_key(shard));
    for (shard, held) in shared.held.read().iter() {
        let mut retire = |read_for| {
            let until = graces.entry(*shard).or_insert(now);
            *until = (now + read_for).max(*until);
            Role::Retired { at: layout.version, read_until: *until }
        };
        let role = match (wanted.remove(shard), held.replica.role()) {
            (Some(role), _) | (None, role @ Role::Retired { .. }) => role,
            (None, Role::Unconfirmed) => retire(Duration::ZERO),
            (None, _) if before.is_extra(*shard, shared.env.node) => retire(shared.settings.demand_window),
            (None, _) => retire(shared.settings.query_time_max),
        };
        if held.replica.role() != role {
            held.replica.role.send_replace(role);
            // The log wants to hear what is durable from a replica that has just begun to count.
            held.replica.flush_wanted.notify_one();
            shared.report_wanted.notify_one();
        }
    }
    for (shard, role) in wanted {
        shared.hold(shard, role, None);
    }
    let is_check_due = last_zone::is_check_due(layout, &shared.zone);
    for held in shared.held.read().values() {
        held.replica.set_check_due(is_check_due && held.replica.role() == Role::Assigned);
    }
}

fn retired(shared: &Shared) -> Vec<(Arc<Replica>, Commit, Instant)> {
    let held = shared.held.read();
    let retired = held.values().filter_map(|held| match held.replica.role() {
        Role::Retired { at, read_until } => Some((held.replica.clone(), at, read_until)),
        _ => None,
    });
    retired.collect()
}

/// Whether others are now responsible for all of `shard`, and have synced it up to `retired_at`.
async fn is_superseded(shared: &Shared, shard: ShardId, retired_at: Commit) -> bool {
    let (_, layout) = confirmed_layout(&shared.log).await;
    let placement = &layout.placement;
    if roles(placement, shared.env.node).contains_key(&shard) {
        return false;
    }
    let successors = &placement.shards()[placement.index_of(shard.start)..=placement.index_of(shard.end - 1)];
    let checks = successors.iter().map(|successor| is_safe(shared, placement, successor, retired_at));
    !join_all(checks).await.contains(&false)
}

async fn is_safe(shared: &Shared, placement: &Placement, shard: &Shard, through: Commit) -> bool {
    let serving: Vec<NodeId> = shard.serving().collect();
    let zone_if_synced = async |node| {
        let status = timeout(CALL_TIMEOUT / 2, shared.env.net.call(node, AskStatus)).await.ok()?.ok()?;
        let replica = status.replicas.iter().find(|replica| replica.shard == shard.id)?;
        Some(&placement.member(node)?.zone).filter(|_| replica.durable >= through)
    };
    let zones: BTreeSet<&String> =
        join_all(serving.iter().copied().map(zone_if_synced)).await.into_iter().flatten().collect();
    zones.len() >= placement.count_zones(serving).min(2)
}

async fn delete(shared: &Shared, shard: ShardId) {
    shared.held.write().remove(&shard);
    let first_kept = shared.next_generation.load(Relaxed);
    let is_unwanted = move |folder: Folder| folder.shard == shard && folder.generation < first_kept;
    match shared.env.retry_io(move |disk| folders::remove_if(disk, is_unwanted)).await {
        Ok(()) => tracing::info!(%shard, "deleted a replica that has moved on"),
        Err(error) => {
            tracing::warn!(%shard, %error, "cannot delete a replica that has moved on, and will try again");
            let (env, gap) = (shared.env.clone(), shared.settings.review_interval);
            let retry = async move {
                while env.retry_io(move |disk| folders::remove_if(disk, is_unwanted)).await.is_err() {
                    sleep(gap).await;
                }
            };
            shared.env.tasks.spawn(retry).detach();
        }
    }
}
