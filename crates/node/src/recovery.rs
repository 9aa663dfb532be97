//! Rebuilding a cluster from the folders that survive, when too few voters are left to go on.
//!
//! All nodes are stopped. Each survivor is [inspected](inspect), the reports make one [`Plan`], and the plan is
//! [applied](Plan::apply) to each folder. The plan follows from the reports alone, so that every machine can work
//! it out for itself.
//!
//! The cluster goes on from the newest commit that *every* shard can reach. Nearly always that is the end of a
//! surviving voter's log, which the replicas replay. If that log is missing, or behind the replicas, it is the
//! newest commit that all shards have synced; a replica that is further on holds parts of writes, and is
//! rolled back.
//!
//! The result is a cluster of the survivors, with one voter, in a new epoch. That keeps out old nodes,
//! whose later commits have numbers that are now used again. Empty nodes join it as they would any other.

use std::collections::BTreeMap;
use std::sync::Arc;

use hexad_log::recovery::{self as log, Entries, Remains, Restart};
use hexad_model::{
    Commit, Epoch, Error, Hub, Hubs, Id, Layout, Member, NodeId, Placement, RandomId, Replica, Result, Shard,
    ShardId,
};
use hexad_runtime::Env;
use hexad_store::Cache;
use serde::{Deserialize, Serialize};

use crate::Identity;
use crate::replicas::folders::{self, Folder};

/// What one folder holds.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Report {
    pub identity: Identity,
    /// Drawn for this report. The new epoch is made from all of them, so no other recovery has the same.
    nonce: RandomId,
    log: Remains,
    stores: Vec<StoreReport>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
struct StoreReport {
    shard: ShardId,
    durable: Commit,
    horizon: Commit,
    highest_ids: Vec<Id>,
}

#[derive(Debug, Clone)]
pub struct Plan {
    /// The last commit that is kept.
    pub commit: Commit,
    /// The last commit of which some survivor holds a part. If it is later than `commit`, that part is lost.
    pub newest_seen: Commit,
    /// The epoch that the recovery begins.
    pub epoch: Epoch,
    survivors: Vec<Identity>,
    restart: Restart,
}

/// `None` if no node has used the folder. A store that cannot be read is left out. This blocks.
pub fn inspect(env: &Env) -> Result<Option<Report>> {
    let Some(identity) = Identity::read(&env.disk)? else { return Ok(None) };
    let mut stores = Vec::new();
    for folder in folders::recover(&env.disk)? {
        let report = folder.open(env, &Cache::new(&env.memory)).and_then(|store| {
            let (durable, horizon) = (store.durable(), store.horizon());
            Ok(StoreReport { shard: folder.shard, durable, horizon, highest_ids: store.highest_ids()? })
        });
        match report {
            Err(error @ Error::Corrupt(_)) => tracing::warn!(shard = %folder.shard, %error, "left out"),
            report => stores.push(report?),
        }
    }
    Ok(Some(Report { identity, nonce: RandomId(env.random.u128()), log: log::inspect(&env.disk)?, stores }))
}

/// A commit to go on from, and the voter whose entries lead up to it, if any do.
#[derive(Clone, Copy)]
struct Cut {
    commit: Commit,
    log: Option<(NodeId, Entries)>,
}

impl Cut {
    fn is_reached_by(self, store: &StoreReport) -> bool {
        let replayed_from = self.log.map_or(self.commit, |(_, entries)| entries.trimmed_through);
        store.durable >= replayed_from && store.horizon <= self.commit
    }
}

impl Plan {
    /// It fails if the reports are not of one cluster and epoch, or if some shard cannot be recovered.
    pub fn new(reports: &[Report]) -> Result<Self> {
        let epoch = Identity::epoch_after_recovery(reports.iter().map(|it| (&it.identity, it.nonce)))?;
        // This stands in for a layout if the survivors have none.
        let founding = Layout::new(0, reports[0].identity.founding.placement()?);
        let reports: BTreeMap<NodeId, &Report> = reports.iter().map(|it| (it.identity.node, it)).collect();
        let mut layouts: Vec<&Layout> =
            reports.values().flat_map(|it| &it.log.layouts).map(|it| &**it).collect();
        layouts.push(&founding);
        layouts.sort_by_key(|layout| std::cmp::Reverse(layout.version));

        let remains = || reports.values().map(|report| &report.log);
        let logs = reports.iter().filter_map(|(&node, report)| Some((node, report.log.entries(remains())?)));
        let best_log = logs.max_by_key(|(_, entries)| entries.end);
        let log_cut = best_log.map(|log @ (_, entries)| Cut { commit: entries.last, log: Some(log) });
        let synced = || reports.values().flat_map(|report| &report.stores).map(|store| store.durable);
        let mut cuts: Vec<Cut> = log_cut.into_iter().collect();
        cuts.extend(synced().filter(|&commit| commit > 0).map(|commit| Cut { commit, log: None }));
        cuts.sort_by_key(|cut| std::cmp::Reverse(cut.commit));

        let mut attempts = cuts.iter().map(|&cut| Ok((cut, layout_at(cut, &reports, &layouts)?)));
        let nothing = || Err(Error::Unavailable("the folders hold neither a log nor a shard".into()));
        // If none will do, the newest says best what is missing.
        let mut best = || {
            attempts
                .next()
                .unwrap_or_else(nothing)
                .or_else(|error| attempts.find_map(Result::ok).ok_or(error))
        };
        let (cut, layout, newest_seen) = match begun(&reports) {
            Some((cut, layout)) => (cut, layout, synced().fold(cut.commit, Commit::max)),
            None => best().map(|(cut, layout)| (cut, layout, cuts[0].commit))?,
        };

        let stores = reports.values().flat_map(|report| &report.stores);
        let voter = layout.placement.voters().next().map(|member| member.id);
        Ok(Self {
            commit: cut.commit,
            newest_seen,
            epoch,
            survivors: reports.values().map(|report| report.identity.clone()).collect(),
            restart: Restart {
                voter: voter.expect("the layout was given a voter"),
                entries: cut.log.map(|(_, entries)| entries),
                layout: Arc::new(layout),
                used_ids: stores.flat_map(|store| &store.highest_ids).copied().collect(),
            },
        })
    }

    /// The node whose folder holds the log from now on. Apply the plan to it first, so that a recovery that is
    /// cut short finds the same plan again.
    pub fn voter(&self) -> NodeId {
        self.restart.voter
    }

    /// Rewrites one survivor's folder. If it is cut short, it can be run again. This blocks.
    pub fn apply(&self, env: &Env) -> Result<()> {
        let is_ours = |it: &Identity| {
            self.survivors
                .iter()
                .any(|ours| ours.node == it.node && [ours.epoch, self.epoch].contains(&it.epoch))
        };
        let identity = Identity::read(&env.disk)?.filter(is_ours);
        let identity = identity.ok_or_else(|| Error::Invalid("no report is about this folder".into()))?;
        if identity.epoch == self.epoch {
            return Ok(());
        }
        for folder in folders::recover(&env.disk)? {
            self.roll_back(env, folder)?;
        }
        log::restart(&env.disk, identity.node, &self.restart)?;
        identity.recovered_into(self.epoch).write(&env.disk)
    }

    fn roll_back(&self, env: &Env, folder: Folder) -> Result<()> {
        let next = Folder { generation: folder.generation + 1, ..folder };
        match folder.open(env, &Cache::new(&env.memory)) {
            Ok(store) if store.durable() <= self.commit => Ok(()),
            Ok(store) if store.horizon() <= self.commit => {
                store.derive(&next.unfinished_path(), folder.shard, self.commit, |_, _| true)?;
                next.finish(&env.disk)
            }
            // The plan does not count on this one, and it must never be taken for a replica of the new history.
            Ok(_) | Err(Error::Corrupt(_)) => folders::remove_before(&env.disk, next),
            Err(error) => Err(error),
        }
    }
}

/// The plan of a recovery that was cut short after the voter's log. Its new entry must not be taken for the old
/// history's, of which another folder may still hold a commit of that number.
fn begun(reports: &BTreeMap<NodeId, &Report>) -> Option<(Cut, Layout)> {
    reports.iter().find_map(|(&node, report)| {
        let (layout, entries) = (report.log.restarted_with.as_deref()?, report.log.entries([].into_iter())?);
        let has_all = layout.placement.members().iter().all(|member| reports.contains_key(&member.id));
        has_all.then(|| (Cut { commit: layout.version - 1, log: Some((node, entries)) }, layout.clone()))
    })
}

/// The first layout after `cut`, if every shard can reach it. `layouts` are newest first.
fn layout_at(cut: Cut, reports: &BTreeMap<NodeId, &Report>, layouts: &[&Layout]) -> Result<Layout> {
    let old = layouts.iter().find(|layout| layout.version <= cut.commit).expect("the founding is at 0");
    let member = |node| layouts.iter().find_map(|layout| layout.placement.member(node));
    let mut members: Vec<Member> = reports.keys().filter_map(|&node| member(node).cloned()).collect();
    let voter = cut.log.map(|(node, _)| node).or(members.first().map(|member| member.id));
    members.iter_mut().for_each(|member| member.voter = Some(member.id) == voter);
    if !members.iter().any(|member| member.voter) {
        return Err(Error::Unavailable("the folders are not those of the cluster's members".into()));
    }

    let mut shards = Vec::new();
    for id in old.placement.shards().iter().map(|shard| shard.id) {
        let mut holders: Vec<(Commit, &Member)> = Vec::new();
        for member in &members {
            let stores =
                reports[&member.id].stores.iter().filter(|it| it.shard == id && cut.is_reached_by(it));
            holders.extend(stores.map(|store| (store.durable, member)));
        }
        holders.sort_by_key(|&(durable, member)| (&member.zone, std::cmp::Reverse(durable)));
        holders.dedup_by_key(|(_, member)| &member.zone);
        if holders.is_empty() {
            return Err(Error::Unavailable(format!(
                "no surviving replica of shard {id} can reach commit {}",
                cut.commit
            )));
        }
        let replicas = holders.iter().map(|(_, member)| Replica { node: member.id, serving: true }).collect();
        shards.push(Shard { id, replicas });
    }

    // A hub's history is in every later layout.
    let mut hubs = Hubs::default();
    for (object, hub) in layouts[0].hubs.iter().filter(|(_, hub)| hub.spreading_from <= cut.commit) {
        hubs.insert(object, Hub { spread_from: hub.spread_from.filter(|&from| from <= cut.commit), ..hub });
    }
    let placement = Arc::new(Placement::new(members, shards));
    Ok(Layout {
        version: cut.commit + 1,
        placement,
        hubs: Arc::new(hubs),
        loads: Vec::new(),
        tokens: layouts[0].tokens.clone(),
    })
}
