//! How a leader keeps the [marks and bases](crate::state::Zones) up to date, from what the nodes report.
//!
//! A zone's base rises to what all its unmarked replicas have synced, and only while the zone is whole. That takes an
//! entry, so it is done only when somebody waits for it, and an idle cluster stays idle.
//!
//! A replica that lags holds the base back, and the zone's other nodes then keep history for it. One that is short of
//! room is relieved in two steps. The lagging replica is marked, so that no further write relies on it. Then, once two
//! *other* zones could recover every write that may have, the base rises although the zone is not whole.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hexad_model::{Commit, NodeId, ShardId};
use tokio::time::Instant;

use super::Voter;
use super::acknowledgement::nth_highest;
use crate::client::standing::{Report, Standing};
use crate::state::{Condition, State, Zone, ZoneChange, zones_needed};

/// How long a zone's replicas have to flush for a node that is short of room, before they count as lagging.
const FLUSH_PATIENCE: Duration = Duration::from_secs(5);
/// A node that has not reported for this long is silent. It reports every second.
const SILENCE_MAX: Duration = Duration::from_secs(5);
// So a zone stands in only on reports that came after the relief was asked for.
const _: () = assert!(SILENCE_MAX.as_millis() <= FLUSH_PATIENCE.as_millis());

/// What a leader has been told, and what it waits for. A new leader starts afresh.
#[derive(Default)]
pub(super) struct Bases {
    /// The latest of each node.
    reports: BTreeMap<NodeId, Report>,
    /// When each member last reported, or was first missed.
    heard_at: BTreeMap<NodeId, Instant>,
    /// The nodes whose latest report has not been acted on.
    unread: BTreeSet<NodeId>,
    /// The end of the log when each node's latest report came.
    reported_at: BTreeMap<NodeId, Commit>,
    /// How far the log could be trimmed if the bases allowed it.
    pub wanted_for_trimming: Commit,
    /// For each zone, the commit that its replicas are to sync at once, because somebody waits for the base.
    urgent: BTreeMap<String, Commit>,
    /// For each zone with a node that is short of room, the base that would relieve it, and since when.
    relief: BTreeMap<String, (Commit, Instant)>,
    /// The retiring nodes whose folders nothing depends on any more.
    pub free_to_leave: Vec<NodeId>,
}

/// A replica without a mark, and how far it is known to have synced.
struct Synced {
    node: NodeId,
    shard: ShardId,
    commit: Commit,
}

impl Bases {
    /// Whether `node` is short of room, and has no store of `shard` that can go on with its feed.
    pub fn lacks_store_and_room(&self, node: NodeId, shard: ShardId) -> bool {
        self.reports.get(&node).is_some_and(|it| it.is_short_of_room && !it.stores.contains_key(&shard))
    }

    /// The marks that `node`'s report sets and clears.
    ///
    /// A report may be late, or from a process that has ended. It may then set a mark without need, but it cannot clear
    /// one that was set after it was made, since it has not applied that entry.
    fn marks_from(&self, state: &State, node: NodeId) -> Vec<ZoneChange> {
        let zone = state.layout.placement.zone_of(node).and_then(|name| state.zones.zone(name));
        let (Some(record), Some(zone)) = (state.zones.node(node), zone) else { return Vec::new() };
        let report = &self.reports[&node];
        if record.process_id != Some(report.process_id) {
            return vec![ZoneChange::Started { node, process_id: report.process_id }];
        }
        let changes = record.replicas.iter().filter_map(|(&shard, replica)| {
            match (replica.condition, report.stores.get(&shard)) {
                (Condition::Sound(id), store) if store.is_none_or(|store| store.id != id) => {
                    Some(ZoneChange::Marked { node, shard })
                }
                (Condition::Marked(at), Some(store)) if store.applied >= at && store.durable >= zone.base => {
                    Some(ZoneChange::Cleared { node, shard, store: store.id })
                }
                _ => None,
            }
        });
        changes.collect()
    }

    /// Marks the replicas of the silent nodes that have been given up, or whose places are being taken. The disk of such a
    /// node may be gone for good, so it counts for no write, even if there is no room to build its replicas again.
    fn marks_of_abandoned(&mut self, state: &State) -> Vec<ZoneChange> {
        let placement = &state.layout.placement;
        let mut abandoned = placement.given_up.clone();
        for shard in placement.shards() {
            for builder in placement.builders(shard) {
                abandoned.extend(
                    shard.serving().filter(|&it| placement.copy_of(it) == placement.copy_of(builder)),
                );
            }
        }
        self.heard_at.retain(|&node, _| placement.member(node).is_some());
        placement.members().iter().for_each(|it| _ = self.heard_at.entry(it.id).or_insert_with(Instant::now));
        abandoned.retain(|node| self.heard_at[node].elapsed() > SILENCE_MAX);
        let marks = abandoned.into_iter().flat_map(|node| {
            let replicas = state.zones.node(node).into_iter().flat_map(|record| &record.replicas);
            let sound = replicas.filter(|(_, replica)| matches!(replica.condition, Condition::Sound(_)));
            sound.map(move |(&shard, _)| ZoneChange::Marked { node, shard })
        });
        marks.collect()
    }

    /// The reports of the members of a zone.
    fn reports_in<'a>(&'a self, state: &'a State, zone: &'a str) -> impl Iterator<Item = &'a Report> {
        let members = state.layout.placement.members().iter().filter(move |member| member.zone == zone);
        members.filter_map(|member| self.reports.get(&member.id))
    }

    /// The zone's replicas that have no mark. Each has synced the base at least.
    fn synced_in(&self, state: &State, name: &str, zone: &Zone) -> Vec<Synced> {
        let mut synced = Vec::new();
        for node in state.layout.placement.members().iter().filter(|it| it.zone == name).map(|it| it.id) {
            for (&shard, replica) in state.zones.node(node).into_iter().flat_map(|record| &record.replicas) {
                let Condition::Sound(id) = replica.condition else { continue };
                let store = self.reports.get(&node).and_then(|report| report.stores.get(&shard));
                let durable = store.filter(|store| store.id == id).map_or(0, |store| store.durable);
                synced.push(Synced { node, shard, commit: durable.max(zone.base) });
            }
        }
        synced
    }

    /// Whether each of the zone's unmarked replicas has reported lately. A silent one may have lost its disk.
    fn hears_all_of(&self, state: &State, name: &str, zone: &Zone) -> bool {
        self.synced_in(state, name, zone).iter().all(|Synced { node, .. }| {
            self.reports.contains_key(node)
                && self.heard_at.get(node).is_some_and(|at| at.elapsed() <= SILENCE_MAX)
        })
    }

    /// Starts, goes on with or ends the relief of a zone's nodes that are short of room.
    fn review_relief(&mut self, state: &State, name: &str, zone: &Zone) {
        let pressed = self.reports_in(state, name).filter(|report| report.is_short_of_room);
        let wanted = pressed.map(|report| report.wanted_base.max(state.trimmable)).max();
        // A relief that has been given lingers, so that a disk that stays full does not keep the zone flushing.
        let is_over = |&(commit, since): &(Commit, Instant)| {
            wanted.is_none() || (zone.base >= commit && since.elapsed() > FLUSH_PATIENCE)
        };
        if self.relief.get(name).is_some_and(is_over) {
            self.relief.remove(name);
        }
        if let Some(wanted) = wanted.filter(|&wanted| wanted > zone.base) {
            self.relief.entry(name.to_owned()).or_insert((wanted, Instant::now()));
        }
    }
}

/// The retiring nodes that have handed everything over, each with its zone and the commit at which it had.
fn released_nodes(state: &State) -> impl Iterator<Item = (NodeId, &str, Commit)> {
    let placement = &state.layout.placement;
    placement.draining.iter().filter_map(|&node| {
        let (member, record) = (placement.member(node)?, state.zones.node(node)?);
        (!member.voter && record.replicas.is_empty()).then_some((
            node,
            member.zone.as_str(),
            record.released_at,
        ))
    })
}

/// The zones that will still have a node when the retiring ones have left.
fn staying_zones(state: &State) -> BTreeSet<&str> {
    let placement = &state.layout.placement;
    let staying = placement.members().iter().filter(|member| !placement.draining.contains(&member.id));
    staying.map(|member| member.zone.as_str()).collect()
}

/// Whether a retiring node of `zone` may be given up with its folder, which holds nothing after `released_at`.
///
/// Its zone's stores must have synced that much. If the zone is leaving too, or cannot be relied on to become whole,
/// those of two other zones will do, or of the only one that stays.
fn is_free_to_leave(state: &State, zone: &str, released_at: Commit) -> bool {
    let Some(own) = state.zones.zone(zone) else { return false };
    let staying = staying_zones(state);
    let others =
        state.zones.iter().filter(|&(name, it)| name != zone && staying.contains(name) && it.is_whole());
    let is_safe_elsewhere = nth_highest(others.map(|(_, it)| it.base), staying.len().min(2)) >= released_at;
    own.base >= released_at || (is_safe_elsewhere && !(own.is_whole() && staying.contains(zone)))
}

impl Voter {
    /// Keeps a node's report for the next tick, and answers with what is committed.
    pub(super) fn take_report(&mut self, node: NodeId, report: Report) -> Option<Standing> {
        let last = self.last().index;
        let (leader, state) = (self.leader.as_mut()?, self.state.as_ref()?);
        let name = state.layout.placement.zone_of(node)?;
        let record = state.zones.node(node)?;
        let is_recorded = record.process_id == Some(report.process_id);
        let sound = record.replicas.iter().filter_map(|(&shard, replica)| match replica.condition {
            Condition::Sound(store) if is_recorded => Some((shard, store)),
            _ => None,
        });
        // A repetition in an idle cluster would only make the next tick go through all members again.
        let is_log_same = leader.bases.reported_at.insert(node, last) == Some(last);
        if !is_log_same || leader.bases.reports.get(&node) != Some(&report) {
            leader.bases.unread.insert(node);
        }
        leader.bases.reports.insert(node, report);
        leader.bases.heard_at.insert(node, Instant::now());
        Some(Standing {
            is_recorded,
            sound: sound.collect(),
            base: state.zones.zone(name)?.base,
            flush_through: leader.bases.urgent.get(name).copied().unwrap_or(0),
        })
    }

    /// Acts on the latest reports. A base rises only part of the way to what is wanted if `is_housekeeping`, or it
    /// would take an entry for every flush in the zone.
    pub(super) fn review_zones(&mut self, is_housekeeping: bool) {
        if !self.shared.config.has_replicas || !self.can_keep_house() {
            return;
        }
        let Some(leader) = &mut self.leader else { return };
        let unread = std::mem::take(&mut leader.bases.unread);
        if unread.is_empty() && !is_housekeeping {
            return;
        }
        let marks =
            unread.into_iter().flat_map(|node| leader.bases.marks_from(leader.sequencer.state(), node));
        let mut marks: Vec<ZoneChange> = marks.collect();
        if is_housekeeping {
            marks.extend(leader.bases.marks_of_abandoned(leader.sequencer.state()));
        }
        // In an entry of their own, so that the bases are worked out over the replicas that this clears.
        self.propose_zone_changes(marks);
        self.review_waiters();
        let Some(leader) = &self.leader else { return };
        let state = leader.sequencer.state();
        let bases = state
            .zones
            .iter()
            .flat_map(|(name, zone)| self.raise_base(&leader.bases, state, name, zone, is_housekeeping));
        self.propose_zone_changes(bases.collect());
    }

    fn propose_zone_changes(&mut self, changes: Vec<ZoneChange>) {
        let Some(leader) = self.leader.as_mut().filter(|_| !changes.is_empty()) else { return };
        tracing::debug!(?changes, "marks and bases change");
        let proposal = leader.sequencer.change_zones(changes, leader.time_ms());
        self.propose(proposal);
    }

    /// Notes for which bases somebody is waiting, and which retiring nodes need wait no longer.
    fn review_waiters(&mut self) {
        let Some(state) = &self.state else { return };
        // A voter whose log begins after the base counts for no write.
        let voters = state.layout.placement.voters();
        let mut waits: Vec<(&str, Commit)> =
            voters.filter_map(|it| Some((it.zone.as_str(), self.heard_from(it)?.trimmed_through))).collect();
        let for_purge = self.leader.as_ref().map_or(0, |leader| leader.sequencer.purge_needs.trimmed_through);
        waits.extend(
            state.zones.iter().filter(|(_, zone)| zone.base < for_purge).map(|(name, _)| (name, for_purge)),
        );
        let Some(bases) = self.leader.as_mut().map(|leader| &mut leader.bases) else { return };
        bases.reports.retain(|&node, _| state.zones.node(node).is_some());
        bases.reported_at.retain(|node, _| bases.reports.contains_key(node));
        bases.free_to_leave.clear();
        for (node, zone, released_at) in released_nodes(state) {
            if is_free_to_leave(state, zone, released_at) {
                bases.free_to_leave.push(node);
            } else {
                waits.extend(state.zones.iter().map(|(name, _)| (name, released_at)));
            }
        }
        bases.urgent.clear();
        for (name, zone) in state.zones.iter() {
            bases.review_relief(state, name, zone);
            let in_zone = waits.iter().filter(|wait| wait.0 == name).map(|wait| wait.1);
            let asked = bases.reports_in(state, name).map(|it| it.urgent_base).filter(|&it| it > zone.base);
            let urgent = in_zone.chain(asked).chain(bases.relief.get(name).map(|relief| relief.0)).max();
            bases.urgent.extend(urgent.map(|commit| (name.to_owned(), commit)));
        }
    }

    /// The changes that take one zone's base towards what is wanted of it.
    fn raise_base(
        &self,
        bases: &Bases,
        state: &State,
        name: &str,
        zone: &Zone,
        is_housekeeping: bool,
    ) -> Vec<ZoneChange> {
        let wanted = bases.reports_in(state, name).map(|report| report.wanted_base);
        let wanted = wanted.chain(bases.urgent.get(name).copied());
        let wanted = wanted.fold(bases.wanted_for_trimming.max(state.trimmable), Commit::max);
        if wanted <= zone.base {
            return Vec::new();
        }
        let synced = bases.synced_in(state, name, zone);
        let lowest = synced.iter().map(|replica| replica.commit).fold(self.applied, Commit::min);
        let raise = || vec![ZoneChange::Base { zone: name.to_owned(), commit: lowest }];
        if zone.is_whole() && (lowest >= wanted || (lowest > zone.base && is_housekeeping)) {
            return raise();
        }

        let overdue = bases.relief.get(name).filter(|(_, since)| since.elapsed() > FLUSH_PATIENCE);
        let Some(&(relief, _)) = overdue.filter(|relief| relief.0 > zone.base) else { return Vec::new() };
        let needed = zones_needed(&state.layout.placement);
        // Only whole zones count here. The others may lack the very shards whose history this one gives up.
        let stands_in = |other: &str, zone: &Zone| {
            other != name && zone.is_whole() && bases.hears_all_of(state, other, zone)
        };
        if self.available_zones(state).iter().filter(|(other, it)| stands_in(other, it)).count() < needed {
            return Vec::new();
        }
        let elsewhere = self.recoverable(state).into_iter().filter(|(other, (it, _))| stands_in(other, it));
        let safe_elsewhere = nth_highest(elsewhere.map(|(_, (_, commit))| commit), needed).min(self.applied);
        if lowest < relief {
            let lagging = synced.into_iter().filter(|replica| replica.commit < relief);
            lagging.map(|Synced { node, shard, .. }| ZoneChange::Marked { node, shard }).collect()
        } else if zone.is_whole() || safe_elsewhere >= zone.broken_at {
            raise()
        } else {
            Vec::new()
        }
    }
}
