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
//! them only for one `demand_window`, unless it was an ordinary replica so lately that others may still read it, and not at all
//! if its room is wanted. No write and no zone has counted on it, so it need not wait for the base either, which stands still
//! during the very repair that may need its room. It stays only while it may be its zone's last copy, or the cluster's second.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use hexad_model::{Commit, Layout, NodeId, Placement, Shard, ShardId};
use tokio::time::{Instant, sleep, timeout};

use super::folders::{self, Folder};
use super::replica::{Contents, Kind};
use super::{Replica, Role, Shared, last_zone};
use crate::node::confirmed_layout;
use crate::status::AskStatus;
use crate::{ReplicaState, ReplicaStatus};

const CALL_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) async fn follow_placement(shared: Arc<Shared>) {
    // What the log knows at first may be the founding placement, or one from an old disk.
    confirmed_layout(&shared.log).await;
    let mut layouts = shared.log.watch_layout();
    // Until when each replica that was retired may be read, even if it has been wanted again since.
    let mut graces = BTreeMap::new();
    loop {
        let layout = layouts.borrow_and_update().clone();
        assign(&shared, &layout, &mut graces);
        let retired = retired(&shared);
        tokio::select! {
            biased;
            changed = layouts.changed() => if changed.is_err() { return },
            () = sleep(shared.settings.review_interval), if !retired.is_empty() => {}
        }
        for (replica, at, read_until) in retired {
            // Neither a purge nor a load that lacks room waits for queries, which start again elsewhere.
            let is_unread = Instant::now() >= read_until
                || !matches!(replica.contents(), Contents::Built(_))
                || layout.purge.is_erasing()
                || at <= layout.purge.ended_at
                || shared.does_load_lack_room()
                || (replica.role().is_extra() && shared.is_room_wanted());
            if is_unread
                && timeout(2 * CALL_TIMEOUT, is_spare(&shared, &layout, &replica, at)).await == Ok(true)
            {
                delete(&shared, replica.shard).await;
            }
        }
    }
}

/// Whether neither a write nor a recovery can need `replica`, which was retired `at` that commit.
async fn is_spare(shared: &Shared, layout: &Layout, replica: &Replica, at: Commit) -> bool {
    // A node that has left the cluster is in no zone, and hears of no base.
    let has_base = |commit| layout.placement.member(shared.env.node).is_none() || shared.log.has_base(commit);
    if has_base(at) && is_superseded(shared, replica.shard, |it| it.durable >= at, None).await {
        return true;
    }
    let lasted_until = replica.lasted_until.load(Relaxed);
    if !replica.role().is_extra() || !has_base(lasted_until) {
        return false;
    }
    match replica.contents() {
        Contents::Unbuilt(_) if lasted_until == 0 => {
            !roles(&confirmed_layout(&shared.log).await.1.placement, shared.env.node)
                .contains_key(&replica.shard)
        }
        Contents::Unbuilt(_) | Contents::Lost | Contents::Built(_) => {
            let is_sound = |it: &ReplicaStatus| {
                it.state == ReplicaState::Current && !it.is_marked && it.durable >= lasted_until
            };
            is_superseded(shared, replica.shard, is_sound, Some(&shared.zone)).await
        }
    }
}

fn roles(placement: &Placement, node: NodeId) -> BTreeMap<ShardId, Role> {
    let mut roles = BTreeMap::new();
    for shard in placement.shards_of(node) {
        let kind = if placement.is_extra(shard.id, node) { Kind::Extra } else { Kind::Lasting };
        roles.insert(shard.id, Role::Assigned(kind));
        let halves = shard.id.halves().filter(|_| placement.splitting.contains(&shard.id));
        roles.extend(halves.into_iter().flatten().map(|half| (half, Role::HalfOf(shard.id))));
    }
    roles
}

fn assign(shared: &Arc<Shared>, layout: &Layout, graces: &mut BTreeMap<ShardId, Instant>) {
    let mut wanted = roles(&layout.placement, shared.env.node);
    let now = Instant::now();
    graces.retain(|shard, until| *until > now && shared.held.read().contains_key(shard));
    for (shard, held) in shared.held.read().iter() {
        let mut retire = |read_for, was| {
            let until = graces.entry(*shard).or_insert(now);
            *until = (now + read_for).max(*until);
            Role::Retired { at: layout.version, read_until: *until, was }
        };
        let role = match (wanted.remove(shard), held.replica.role()) {
            (Some(role), _) | (None, role @ Role::Retired { .. }) => role,
            (None, Role::Unconfirmed) => retire(Duration::ZERO, Kind::Lasting),
            (None, Role::Assigned(Kind::Extra)) => retire(shared.settings.demand_window, Kind::Extra),
            (None, Role::Assigned(Kind::Lasting) | Role::HalfOf(_)) => {
                retire(shared.settings.query_time_max, Kind::Lasting)
            }
        };
        if held.replica.role() != role {
            if role.is_extra() && !held.replica.role().is_extra() {
                held.replica.lasted_until.store(layout.version, Relaxed);
                // Now, while the zone is whole.
                shared.log.hasten_base(layout.version);
            }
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
        held.replica.set_check_due(is_check_due && held.replica.role().is_assigned());
    }
}

fn retired(shared: &Shared) -> Vec<(Arc<Replica>, Commit, Instant)> {
    let held = shared.held.read();
    let retired = held.values().filter_map(|held| match held.replica.role() {
        Role::Retired { at, read_until, .. } => Some((held.replica.clone(), at, read_until)),
        _ => None,
    });
    retired.collect()
}

/// Whether others are now responsible for all of `shard`, and are `good` in two zones, of which one is `zone` if that is given.
async fn is_superseded(
    shared: &Shared,
    shard: ShardId,
    is_good: impl Fn(&ReplicaStatus) -> bool,
    zone: Option<&String>,
) -> bool {
    let (_, layout) = confirmed_layout(&shared.log).await;
    let placement = &layout.placement;
    if roles(placement, shared.env.node).contains_key(&shard) {
        return false;
    }
    let successors = &placement.shards()[placement.index_of(shard.start)..=placement.index_of(shard.end - 1)];
    let checks = successors.iter().map(|successor| is_safe(shared, placement, successor, &is_good, zone));
    !join_all(checks).await.contains(&false)
}

async fn is_safe(
    shared: &Shared,
    placement: &Placement,
    shard: &Shard,
    is_good: &impl Fn(&ReplicaStatus) -> bool,
    zone: Option<&String>,
) -> bool {
    let serving: Vec<NodeId> = shard.serving().collect();
    let zone_if_good = async |node| {
        let status = timeout(CALL_TIMEOUT / 2, shared.env.net.call(node, AskStatus)).await.ok()?.ok()?;
        let replica = status.replicas.iter().find(|replica| replica.shard == shard.id)?;
        Some(&placement.member(node)?.zone).filter(|_| is_good(replica))
    };
    let zones: BTreeSet<&String> =
        join_all(serving.iter().copied().map(zone_if_good)).await.into_iter().flatten().collect();
    zones.len() >= placement.count_zones(serving).min(2) && zone.is_none_or(|zone| zones.contains(zone))
}

async fn delete(shared: &Shared, shard: ShardId) {
    shared.expect_room();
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
