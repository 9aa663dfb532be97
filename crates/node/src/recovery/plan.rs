//! Choosing the commit that the cluster goes on from, and the replicas that it keeps.
//!
//! It is the newest commit that *every* shard can reach, so each write is either there whole or not at all. Nearly
//! always that is the last commit in a surviving voter's log, which the replicas replay. If that log is missing, or behind
//! the replicas, it is the newest commit that all shards have synced. A replica that is further on holds parts of
//! writes, and is rolled back. A running zone sees to it that there is such a commit: see `replicas::standing`.
//! If logs are damaged, what is [salvaged](super::salvage) of them counts as further logs.
//!
//! If the commit can be reached only with a store that has lost the places of a hub's entries, the recovery puts all
//! hubs' entries with their subjects, in every store and every snapshot. The new layout says that they have always been there.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hexad_log::LoadId;
use hexad_log::recovery::{Entries, Restart};
use hexad_model::{
    Commit, CommitNumber, Epoch, Error, Hub, Hubs, Layout, Member, NodeId, Placement, RaftTerms, Replica,
    Result, Shard, ShardId, Timeline,
};

use super::absence::has_sound_log;
use super::history::{Usable, committed_histories, usable_part};
use super::holders::{Holder, Shortfall, Target};
use super::numbers::known_number;
use super::report::{DamagedStoreReport, Report, StoreReport};
use super::salvage::{self, KeySources};
use crate::membership::FOUNDING_VERSION;
use crate::{Identity, Recovery};

/// What a recovery does to each surviving folder.
#[derive(Debug, Clone)]
pub struct Plan {
    /// The last commit that is kept.
    pub commit: Commit,
    /// The last commit that some survivor knows of. If it is later than `commit`, the commits between are lost.
    pub newest_seen: Commit,
    /// What clients have called that one, if the survivors know.
    pub newest_seen_number: Option<CommitNumber>,
    /// Other reasons why the survivors may hold writes that the plan drops, such as damaged files.
    pub doubts: Vec<String>,
    /// What is damaged in the stores that hold nothing beyond `commit`, and that the plan does without.
    pub harmless_damage: Vec<String>,
    /// The epoch that the recovery begins.
    pub epoch: Epoch,
    /// What every folder notes of the recovery.
    pub(super) recovery: Recovery,
    pub(super) reports: BTreeMap<NodeId, Report>,
    /// The newest layout that the survivors know to be committed.
    pub(super) last_layout: Layout,
    /// The replicas that are kept.
    pub(super) holders: Vec<Holder>,
    /// The shards of which no survivor has a store that its log can bring up to date.
    pub(super) lacking: Vec<ShardId>,
    /// As [`Target::spreads_hubs`].
    pub(super) spreads_hubs: bool,
    /// For each node, the bulk loads of the kept history of which it has staged files.
    pub(super) kept_loads: BTreeMap<NodeId, BTreeSet<LoadId>>,
    pub(super) restart: Restart,
    /// `None` unless the commit is that of a salvaged log.
    pub(super) salvaged_keys: Option<KeySources>,
}

/// A commit to go on from.
#[derive(Clone, Copy)]
struct Cut<'a> {
    /// The commit's Raft term.
    term: u64,
    commit: Commit,
    source: Source<'a>,
}

#[derive(Clone, Copy)]
enum Source<'a> {
    /// This voter's entries lead up to the commit.
    Log(NodeId, &'a Entries),
    /// These intact entries of damaged logs lead up to the commit.
    Salvage(&'a Entries, Usable),
    /// This store has synced the commit.
    Store(&'a StoreReport),
}

/// The reports, and what follows from all of them together.
struct Survivors<'a> {
    reports: &'a BTreeMap<NodeId, Report>,
    logs: Vec<(NodeId, &'a Entries, Usable)>,
    salvaged: Vec<(&'a Entries, Usable)>,
    founding: Layout,
}

/// The first layout after a cut, and the replicas that it names.
struct Outcome {
    layout: Layout,
    holders: Vec<Holder>,
    spreads_hubs: bool,
}

impl Plan {
    /// Fails if the reports contradict each other, or if there is no commit that every shard can reach.
    pub fn new(reports: &[Report]) -> Result<Self> {
        let mut epoch = Identity::epoch_after_recovery(reports.iter().map(|it| (&it.identity, it.nonce)))?;
        // A folder stays stopped while its epoch is lower than one that it has met.
        epoch.number =
            reports.iter().filter_map(|it| Some(it.superseded_by?.number)).fold(epoch.number, u32::max);
        let founding = reports[0].identity.founding.layout(reports[0].identity.epoch)?;
        let (reports, mut doubts) = (by_node(reports)?, Vec::new());
        let histories = committed_histories(reports.values())?;
        let logs = reports.iter().filter_map(|(&node, report)| {
            let entries = report.log.entries.as_ref()?;
            Some((node, entries, usable_part(entries, Some(&report.log), &histories, &reports)))
        });
        let mut survivors =
            Survivors { reports: &reports, logs: logs.collect(), salvaged: Vec::new(), founding };
        let salvaged = salvage::salvaged_logs(&reports, &histories, survivors.committed_layouts()[0]);
        survivors.salvaged.extend(
            salvaged.iter().map(|entries| (entries, usable_part(entries, None, &histories, &reports))),
        );

        let cuts = survivors.cuts();
        let best = cuts.iter().take_while(|cut| (cut.term, cut.commit) == (cuts[0].term, cuts[0].commit));
        let best_end = best.map(Cut::end_of_source).max();
        let newest = cuts.first().map(|&cut| (cut, survivors.outcome_of(cut)));
        let reached = newest.iter().find(|(_, outcome)| outcome.is_ok()).map(|(cut, _)| cut.commit);
        let is_made_up_for =
            |store: &DamagedStoreReport| reached.is_some_and(|commit| survivors.ends_by(store, commit));
        let mut harmless_damage = Vec::new();
        for (node, report) in &reports {
            // Damage to a log hides no write, if the best log holds or overrules all that it can have acknowledged.
            let may_hide_writes = report.log.acknowledged_at_most.is_none_or(|last| Some(last) > best_end);
            let (harmless, harmful): (Vec<_>, Vec<_>) =
                report.damaged_stores.iter().partition(|store| is_made_up_for(store));
            harmless_damage.extend(harmless.iter().map(|store| format!("node {node}: {}", store.damage)));
            let of_log = report.log.damage.iter().filter(|_| may_hide_writes);
            let damage = of_log.chain(harmful.iter().map(|store| &store.damage)).chain(&report.damage);
            let damage = damage.chain(&report.noted.unreadable);
            doubts.extend(damage.map(|damage| format!("node {node}: {damage}")));
        }
        let (newest, outcome) =
            newest.ok_or_else(|| refusal("the folders hold neither a log nor a shard", &doubts))?;
        let mut lacking = Vec::new();
        let (cut, Outcome { mut layout, holders, spreads_hubs }) = match outcome {
            Ok(outcome) => (newest, outcome),
            // What keeps the shards from the newest commit says best what is missing.
            Err(Shortfall { error: missing, shards }) => {
                let older = cuts[1..].iter().find_map(|&cut| Some((cut, survivors.outcome_of(cut).ok()?)));
                let (cut, outcome) = older.ok_or_else(|| refusal(&missing.to_string(), &doubts))?;
                if (newest.term, newest.commit) > (cut.term, cut.commit) {
                    doubts.insert(0, missing.to_string());
                    // Without a log, stores that lack nothing still end at different commits.
                    if !matches!(newest.source, Source::Store(_)) {
                        lacking = shards;
                    }
                }
                (cut, outcome)
            }
        };
        let confirmed = survivors.last_confirmed(cut);
        if confirmed < cut.commit {
            doubts.push(format!(
                "the note of which entries are committed (log/voter/synced) is damaged. The commits from {} to {} may \
                 have been acknowledged, so they are kept even with --roll-back, but they may also be writes that were refused",
                layout.timeline.number_of(confirmed + 1),
                layout.timeline.number_of(cut.commit)
            ));
        }
        // The folder that held such a shard may only have been left out, and may know of later commits.
        let damaged = reports.values().flat_map(|report| &report.damaged_stores);
        let at_hand: BTreeSet<ShardId> = damaged.filter(|it| is_made_up_for(it)).map(|it| it.shard).collect();
        let absent = holders.iter().filter(|it| it.folder.is_none() && !at_hand.contains(&it.shard));
        lacking.extend(absent.clone().map(|holder| holder.shard));
        doubts.extend(absent.map(|holder| {
            format!("there is no surviving replica of shard {}, so it is rebuilt from the log", holder.shard)
        }));
        if doubts.is_empty() {
            doubts.extend(survivors.doubt_about_lost_notes());
        }
        let committed = histories.iter().map(|history| history.through);
        let committed =
            committed.chain(reports.values().map(|it| it.log.known_committed.max(it.identity.known_commit)));
        let last_layout = survivors.committed_layouts()[0].clone();
        let shown = reports.values().map(|it| it.noted.shown.commit);
        let newest_seen = committed.chain(shown).chain([last_layout.version]).fold(cut.commit, Commit::max);
        let all_shown = Vec::from_iter(reports.values().map(|it| it.noted.shown));
        let newest_seen_number = known_number(newest_seen, &last_layout, &histories, &all_shown);
        if layout.format >= Timeline::SINCE {
            let holds = |commit| holders.iter().all(|it| it.retained.contains(commit));
            let oldest = holders.iter().map(|it| it.retained.oldest).max();
            let now_us = reports.values().map(|report| report.unix_us).max().unwrap_or(0);
            let timeline = Arc::make_mut(&mut layout.timeline);
            let lost =
                timeline.recover(cut.commit, newest_seen, now_us, oldest.unwrap_or(cut.commit + 1), holds);
            doubts.extend(lost.iter().map(|tag| format!("the snapshot with the tag {tag} would be lost")));
        }

        let store_terms = histories.iter().filter_map(|history| history.terms.term_at(Commit::MAX));
        let newest_term = store_terms.chain(reports.values().map(|report| report.log.term)).fold(1, u64::max);
        let all_stores = reports.values().flat_map(|report| &report.stores);
        let voter = layout.placement.voters().next().expect("the layout was given a voter").id;
        let (salvaged_ids, salvaged_keys) = match cut.source {
            Source::Salvage(log, _) => {
                (salvage::new_ids(&reports, log), Some(KeySources::new(&reports, log, voter, cut.commit)))
            }
            Source::Log(..) | Source::Store(_) => (Vec::new(), None),
        };
        let is_written_anew = |holder: &&Holder| spreads_hubs || holder.durable > cut.commit;
        let restart = Restart {
            voter,
            keeps_entries: matches!(cut.source, Source::Log(..)),
            term: newest_term + 1,
            previous_term: cut.term,
            founding: survivors.founding.placement.clone(),
            rewritten: holders.iter().filter(is_written_anew).map(|it| it.shard).collect(),
            layout: Arc::new(layout),
            used_ids: all_stores.flat_map(|store| &store.highest_ids).copied().chain(salvaged_ids).collect(),
        };
        let commit = cut.commit;
        // A load is named by the commit that opened it.
        let loads_of = |report: &Report| {
            report.staged.iter().map(|file| file.0).filter(|&load| load <= commit).collect()
        };
        let kept_loads = reports.iter().map(|(&node, report)| (node, loads_of(report))).collect();
        let former = &reports.values().next().expect("there is a report").identity;
        let previous = former.recovery.clone();
        let mut recovery = Recovery {
            from: former.epoch,
            commit,
            term: cut.term,
            survivors: reports.keys().copied().collect(),
            follows_no_write: previous
                .as_ref()
                .is_some_and(|it| survivors.has_refused_writes_since(it.commit, cut)),
            earlier: Vec::new(),
        };
        previous.into_iter().for_each(|previous| recovery.follow(previous, restart.keeps_entries));
        Ok(Self {
            commit,
            newest_seen,
            newest_seen_number,
            doubts,
            harmless_damage,
            epoch,
            recovery,
            reports,
            last_layout,
            holders,
            lacking,
            spreads_hubs,
            kept_loads,
            restart,
            salvaged_keys,
        })
    }

    /// What clients have called a commit from before the recovery.
    pub fn number_of(&self, commit: Commit) -> CommitNumber {
        // The entries that are kept may have a later leader's numbers than the last layout that is known to be committed.
        let layout = if commit <= self.commit { &self.restart.layout } else { &self.last_layout };
        layout.timeline.number_of(commit)
    }

    /// Whether the plan is sure to keep every write of which the survivors hold any part.
    pub fn keeps_everything(&self) -> bool {
        self.newest_seen == self.commit && self.doubts.is_empty()
    }

    /// Whether a survivor's log is replayed. If not, the writes that the shards had yet to sync are lost.
    pub fn replays_log(&self) -> bool {
        self.restart.keeps_entries || self.salvaged_keys.is_some()
    }

    /// The first snapshot that is left, if mending the stores costs earlier ones that have no tag.
    pub fn shortens_history_to(&self) -> Option<CommitNumber> {
        let timeline = &self.restart.layout.timeline;
        (timeline.floor() > self.last_layout.timeline.floor()).then(|| timeline.number_of(timeline.floor()))
    }

    /// Whether the hubs' entries are written anew in every store, which takes room on every survivor.
    pub fn spreads_hubs(&self) -> bool {
        self.spreads_hubs
    }

    /// The survivors that were being retired, and stay members because their zones have no others left.
    pub fn cancelled_retirements(&self) -> Vec<NodeId> {
        let placement = &self.restart.layout.placement;
        let cancelled = self.last_layout.placement.draining.difference(&placement.draining);
        cancelled.copied().filter(|&node| placement.member(node).is_some()).collect()
    }

    /// Whether the idempotency key of every commit that is kept is kept too.
    pub fn keeps_keys(&self) -> bool {
        self.restart.keeps_entries || self.salvaged_keys.as_ref().is_some_and(|keys| keys.is_complete)
    }

    /// Whether the recovered cluster is in one zone, and takes no writes until it has a second. Unless
    /// [told otherwise](Self::set_single_copy), that is so if the cluster did not keep a single copy before.
    pub fn awaits_second_zone(&self) -> bool {
        self.restart.layout.awaits_second_zone
    }

    /// Says whether the survivors take writes while they are all in one zone.
    pub fn set_single_copy(&mut self, is_wanted: bool) {
        let layout = Arc::make_mut(&mut self.restart.layout);
        let awaits_second_zone = !is_wanted && layout.placement.is_one_zone();
        // Each machine is told by itself. Those that were told differently must not take this for one recovery.
        self.epoch.recovery_id.0 ^= u128::from(awaits_second_zone != layout.awaits_second_zone);
        layout.awaits_second_zone = awaits_second_zone;
    }

    /// The format that the recovered cluster runs in.
    pub fn format(&self) -> hexad_model::Format {
        self.restart.layout.format
    }

    /// The Raft term of the last commit that is kept.
    pub fn term(&self) -> u64 {
        self.recovery.term
    }

    /// The nodes whose folders take part.
    pub fn survivors(&self) -> &[NodeId] {
        &self.recovery.survivors
    }

    /// The node whose folder holds the log from now on.
    pub fn voter(&self) -> NodeId {
        self.restart.voter
    }
}

impl Cut<'_> {
    /// The term and the number of the last entry that its source has.
    fn end_of_source(&self) -> (u64, Commit) {
        match self.source {
            Source::Log(_, entries) | Source::Salvage(entries, _) => entries.end(),
            Source::Store(_) => (self.term, self.commit),
        }
    }
}

/// Says that there is no commit to go on from, and names the damage that may be the cause.
fn refusal(missing: &str, damage: &[String]) -> Error {
    let damage: String = damage.iter().map(|damage| format!("\n  {damage}")).collect();
    Error::Unavailable(format!("there is no commit that every shard can reach\n  {missing}{damage}"))
}

fn by_node(reports: &[Report]) -> Result<BTreeMap<NodeId, Report>> {
    let mut by_node = BTreeMap::new();
    for report in reports {
        let node = report.identity.node;
        if by_node.insert(node, report.clone()).is_some_and(|other| !other.is_same_as(report)) {
            return Err(Error::Invalid(format!("there are two different reports on node {node}")));
        }
    }
    Ok(by_node)
}

impl<'a> Survivors<'a> {
    /// Every commit that the cluster might go on from, best first. That is Raft's order, by term and then by
    /// number, since a longer log of an earlier term may lack acknowledged writes.
    fn cuts(&self) -> Vec<Cut<'a>> {
        let cut = |terms: &RaftTerms, commit, source| Cut {
            term: terms.term_at(commit).unwrap_or(0),
            commit,
            source,
        };
        let of_logs = self.logs.iter().flat_map(|&(node, log, usable)| {
            // A replica that lacks the files of a bulk load can still replay all that came before it.
            let loads = log.adoptions.iter().filter(|adoption| {
                adoption.commit <= usable.last
                    && log.layouts.iter().any(|it| it.loads.contains(&adoption.load))
            });
            let ends: BTreeSet<Commit> =
                loads.map(|it| it.commit - 1).chain([usable.confirmed, usable.last]).collect();
            ends.into_iter().map(move |end| cut(&log.terms, end, Source::Log(node, log)))
        });
        let of_salvaged = self.salvaged.iter().flat_map(|&(log, usable)| {
            let before_loads = log.adoptions.iter().map(|it| it.commit - 1).filter(|&end| end < usable.last);
            let ends: BTreeSet<Commit> = before_loads.chain([usable.confirmed, usable.last]).collect();
            let ends = ends.into_iter().filter(|&end| end >= FOUNDING_VERSION);
            ends.map(move |end| cut(&log.terms, end, Source::Salvage(log, usable)))
        });
        let stores = self.reports.values().flat_map(|report| &report.stores);
        let of_stores =
            stores.map(|store| cut(&store.lineage.terms, store.last_commit(), Source::Store(store)));
        // The sort is stable, so a log, which has the idempotency keys, comes before a store at the same commit.
        let mut cuts: Vec<_> = of_logs.chain(of_salvaged).chain(of_stores).collect();
        cuts.sort_by_key(|cut| Reverse((cut.term, cut.commit)));
        cuts
    }

    /// Whether a damaged store is known to have had no commit beyond `commit`.
    fn ends_by(&self, store: &DamagedStoreReport, commit: Commit) -> bool {
        if let Some((_, durable)) = store.lineage {
            return durable <= commit;
        }
        // Without its manifest, only the parent of a split is: it takes no commits once its halves serve.
        let layout = self.committed_layouts()[0];
        let is_half = |shard: &Shard| shard.id != store.shard && store.shard.covers(shard.id);
        layout.version <= commit && layout.placement.shards().iter().any(is_half)
    }

    /// The last commit of the source of `cut` that is known to have been made.
    fn last_confirmed(&self, cut: Cut<'_>) -> Commit {
        match cut.source {
            Source::Log(voter, _) => self.logs.iter().find(|it| it.0 == voter).map_or(0, |it| it.2.confirmed),
            Source::Salvage(_, usable) => usable.confirmed,
            Source::Store(_) => cut.commit,
        }
    }

    /// Whether the zone that was recovered at `commit` has awaited a second one all the way to `cut`. Only a recovery
    /// makes it wait, so the newest layouts speak for those before them.
    fn has_refused_writes_since(&self, commit: Commit, cut: Cut<'_>) -> bool {
        let committed = self.committed_layouts()[0];
        let later = match cut.source {
            Source::Log(_, entries) | Source::Salvage(entries, _) => &entries.layouts[..],
            Source::Store(_) => &[],
        };
        committed.version > commit
            && committed.awaits_second_zone
            && later.iter().all(|layout| layout.version <= committed.version || layout.awaits_second_zone)
    }

    /// A log that has lost its last files looks whole, and only its note shows that it is not. Each acknowledged write is
    /// noted in two zones, so the notes of one may be lost if all the others' are at hand. With fewer, those may be
    /// of the zone that lagged.
    fn doubt_about_lost_notes(&self) -> Option<String> {
        let placement = &self.committed_layouts()[0].placement;
        let voters = placement.voters().filter_map(|voter| self.reports.get(&voter.id));
        // One that has voted since the founding cannot be waiting to begin its log.
        let is_founding_voter = |node| self.founding.placement.voters().any(|voter| voter.id == node);
        let (noted, lost): (Vec<_>, Vec<_>) = voters
            // One that has only just started on an empty folder holds nothing to lose.
            .filter(|report| report.has_been_in_use())
            .filter(|report| !report.log.has_never_voted || is_founding_voter(report.identity.node))
            .filter(|report| !report.log.has_discarded_log)
            // A start writes a new note into a folder that has lost its log, and that says nothing of the old one.
            .partition(|report| report.log.has_note && !report.identity.has_lost_log);
        let zone = &lost.first()?.identity.zone;
        let is_in_zone = |report: &&Report| report.identity.zone == *zone;
        let is_noted =
            |node| noted.iter().any(|it| it.identity.node == node && has_sound_log(&it.identity, &it.log));
        let has_all_others = placement.voters().all(|voter| voter.zone == *zone || is_noted(voter.id));
        (!lost.iter().all(is_in_zone) || noted.iter().all(is_in_zone) || !has_all_others).then(|| {
            format!(
                "the note of how far the commit log went (log/voter/synced) is missing or damaged on nodes {:?}, so \
                 nothing shows that its last entries are not missing too",
                Vec::from_iter(lost.iter().map(|report| report.identity.node))
            )
        })
    }

    /// The layouts that are known to be committed, newest first.
    fn committed_layouts(&self) -> Vec<&Layout> {
        let saved = self.reports.values().flat_map(|report| &report.log.layouts);
        let logs = self.logs.iter().map(|&(_, entries, usable)| (entries, usable));
        let of_logs = logs.chain(self.salvaged.iter().copied()).flat_map(|(entries, usable)| {
            entries.layouts.iter().filter(move |layout| layout.version <= usable.confirmed)
        });
        let mut layouts: Vec<&Layout> =
            saved.chain(of_logs).map(Arc::as_ref).chain([&self.founding]).collect();
        layouts.sort_by_key(|layout| Reverse(layout.version));
        layouts
    }

    /// Fails unless every shard can reach `cut`.
    fn outcome_of(&self, cut: Cut<'a>) -> Result<Outcome, Shortfall> {
        let committed = self.committed_layouts();
        // The layouts of the history that is kept, newest first. A log's last entries may not be the committed ones.
        let layouts: Vec<&Layout> = match cut.source {
            Source::Log(_, entries) => {
                entries.layouts.iter().rev().map(Arc::as_ref).filter(|it| it.version <= cut.commit).collect()
            }
            // Its own layouts are those after the newest that the folders hold.
            Source::Salvage(entries, _) => {
                let own = entries.layouts.iter().rev().map(Arc::as_ref).filter(|it| it.version <= cut.commit);
                own.chain(committed.iter().copied()).collect()
            }
            Source::Store(store) if committed[0].version >= store.lineage.layout_version => committed.clone(),
            // Without it, nothing says which objects were hubs, and so where their entries are.
            Source::Store(_) => {
                return Err(Error::Unavailable(format!(
                    "no survivor holds the layout as of entry {} of the log",
                    cut.commit
                ))
                .into());
            }
        };
        let newest = layouts[0];
        let latest = if committed[0].version > newest.version { committed[0] } else { newest };
        let mut members = self.members(cut, &[&layouts[..], &committed[..]].concat())?;
        let former = self.former_members(&members);
        let candidates = [&members[..], &former[..]].concat();
        let old = layouts.iter().find(|layout| layout.version <= cut.commit).unwrap_or(&newest);
        let log = match cut.source {
            Source::Log(node, entries) => Some((node, entries)),
            Source::Salvage(entries, _) => {
                members.iter().find(|it| it.voter).map(|voter| (voter.id, entries))
            }
            Source::Store(_) => None,
        };
        let mut copies = newest.placement.copies.clone();
        copies.retain(|node| members.iter().any(|member| member.id == node));
        let has_erased_hubs = cut.commit < newest.hubs.known_from();
        let mut target = Target {
            commit: cut.commit,
            log,
            is_salvaged: matches!(cut.source, Source::Salvage(..)),
            spreads_hubs: has_erased_hubs,
            has_erased_hubs,
            members: &candidates,
            copies: &copies,
            timeline: &latest.timeline,
            reports: self.reports,
        };
        let holders = target.holders(old.placement.shards()).or_else(|_| {
            target.spreads_hubs = true;
            target.holders(old.placement.shards())
        })?;
        let spreads_hubs = target.spreads_hubs;
        members.extend(former.into_iter().filter(|it| holders.iter().any(|holder| holder.node == it.id)));
        members.sort_by_key(|member| member.id);
        let shard = |holders: &[Holder]| Shard {
            id: holders[0].shard,
            replicas: holders.iter().map(|holder| Replica { node: holder.node, serving: true }).collect(),
        };
        let shards = holders.chunk_by(|a, b| a.shard == b.shard).map(shard).collect();

        // A hub's history is in every later layout, until a purge erases it.
        let always = Hub { spreading_from: FOUNDING_VERSION, spread_from: Some(FOUNDING_VERSION) };
        let mut hubs = Hubs::default();
        hubs.erase(&[], newest.hubs.known_from().min(cut.commit));
        for (object, hub) in newest.hubs.iter().filter(|(_, hub)| hub.spreading_from <= cut.commit) {
            let spread_from = hub.spread_from.filter(|&from| from <= cut.commit);
            hubs.insert(object, if spreads_hubs { always } else { Hub { spread_from, ..hub } });
        }
        holders.iter().flat_map(|it| &it.inline_hubs).for_each(|&object| hubs.insert(object, always));
        let mut placement = Placement::new(members, shards);
        placement.copies = copies;
        // No zone is given up by an order from a time when there were more.
        let draining = &latest.placement.draining;
        let staying = Vec::from_iter(placement.members().iter().filter(|it| !draining.contains(&it.id)));
        let has_heir = |&node: &NodeId| staying.iter().any(|it| placement.zone_of(node) == Some(&it.zone));
        placement.draining = draining.iter().copied().filter(has_heir).collect();
        let layout = Layout {
            version: cut.commit + 1,
            awaits_second_zone: placement.is_one_zone()
                && [newest, committed[0]]
                    .iter()
                    .any(|it| it.awaits_second_zone || !it.placement.is_one_zone()),
            placement: Arc::new(placement),
            hubs: Arc::new(hubs),
            loads: Vec::new(),
            bands: newest.bands.in_force_by(cut.commit + 1),
            purge: latest.purge.recovered(cut.commit),
            // The stores may hold runs of a format whose commit is dropped.
            format: self
                .reports
                .values()
                .map(|it| it.identity.format)
                .fold(newest.format.max(committed[0].format), Ord::max),
            // What has been ordered stays so, even if that commit is dropped. Above all, a revoked token does.
            tokens: latest.tokens.clone(),
            revoked: latest.revoked.clone(),
            is_protected: latest.is_protected,
            access: latest.access.clone(),
            retired: latest.retired.clone(),
            timeline: latest.timeline.clone(),
            prefixes: latest.prefixes.clone(),
        };
        Ok(Outcome { layout, holders, spreads_hubs })
    }

    /// The survivors that are members, one of them as the voter.
    fn members(&self, cut: Cut<'_>, layouts: &[&Layout]) -> Result<Vec<Member>> {
        let member = |&node: &NodeId| layouts.iter().find_map(|layout| layout.placement.member(node));
        let mut members: Vec<Member> = self.reports.keys().filter_map(member).cloned().collect();
        let voter = match cut.source {
            Source::Log(node, _) => Some(node),
            // The one that has most of the idempotency keys in its own folder.
            Source::Salvage(..) => members.iter().map(|member| member.id).max_by_key(|node| {
                let log = &self.reports[node].log;
                (log.entries.as_ref().map(|own| own.committed), log.intact.pieces.last().map(|it| it.last))
            }),
            Source::Store(_) => members.first().map(|member| member.id),
        };
        members.iter_mut().for_each(|member| member.voter = Some(member.id) == voter);
        if !members.iter().any(|member| member.voter) {
            return Err(Error::Unavailable("the folders are not those of the cluster's members".into()));
        }
        Ok(members)
    }

    /// The survivors that are not among `members`. One that has just been drained may still hold the zone's newest
    /// replica of a shard. Its addresses are left empty, since it registers them when it starts, as after a move.
    fn former_members(&self, members: &[Member]) -> Vec<Member> {
        let others = self.reports.iter().filter(|(id, _)| !members.iter().any(|member| member.id == **id));
        let member = |(&id, report): (&NodeId, &Report)| Member {
            id,
            zone: report.identity.zone.clone(),
            peer_address: String::new(),
            http: String::new(),
            voter: false,
            memory_bytes: hexad_model::MEMORY_BYTES_MIN,
        };
        others.map(member).collect()
    }
}
