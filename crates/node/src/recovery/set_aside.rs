//! Folders that are at hand, but that a recovery is told to leave out.
//!
//! They give the recovery no data. They are evidence of what it drops: the survivors may be a zone that lagged, and
//! nothing in their own folders shows that. Only the log and the stores' manifests are read, so a large folder costs
//! little, and a damaged store does not stand in the way.

use hexad_log::recovery::{self as log, LogReport};
use hexad_log::{IntactWrites, LoggedWrites};
use hexad_model::{Commit, CommitNumber, Epoch, Error, Layout, Member, NodeId, Result, ShardId};
use hexad_runtime::Disk;
use hexad_store::Lineage;

use super::Plan;
use super::absence::has_sound_log;
use super::history::{Committed, committed_histories};
use super::noted_commits::NotedCommits;
use super::numbers::known_number;
use super::orders::dropped_orders;
use super::report::{before_recovery, read_identity};
use crate::Identity;
use crate::replicas::folders;

/// What a folder that is left out knows of the cluster's commits.
#[derive(Debug, Clone)]
pub struct SetAside {
    pub(super) identity: Identity,
    pub(super) log: LogReport,
    /// Its own epoch, or a later one that its node has met.
    latest_epoch: Epoch,
    /// What its log hides beyond these, `log` shows as a doubt.
    writes: Option<IntactWrites>,
    noted: NotedCommits,
    /// Each with the last commit that its store has synced.
    lineages: Vec<(Lineage, Commit)>,
    /// Those of its stores.
    shards: Vec<ShardId>,
}

impl SetAside {
    /// Changes nothing. `None` if no node has used the folder. This blocks.
    pub fn read(disk: &Disk) -> Result<Option<Self>> {
        let disk = &before_recovery(disk)?;
        read_identity(disk)?.map(|(identity, _)| Self::read_as(disk, identity)).transpose()
    }

    /// For a folder in the place of `member` that does not say whose it is. It counts as one of the survivors' epoch. This blocks.
    pub fn read_nameless(disk: &Disk, member: &Member, plan: &Plan) -> Result<Self> {
        let survivor = plan.reports[&plan.voter()].identity.clone();
        let identity = Identity { node: member.id, zone: member.zone.clone(), known_commit: 0, ..survivor };
        Self::read_as(&before_recovery(disk)?, identity)
    }

    fn read_as(disk: &Disk, identity: Identity) -> Result<Self> {
        let (stores, mut lineages) = (folders::list(disk)?, Vec::new());
        for folder in &stores {
            match Lineage::read(disk, &folder.path()) {
                // The voters' logs speak for every acknowledged write. A manifest only adds to them.
                Err(Error::Corrupt(_)) => {}
                lineage => lineages.extend(lineage?),
            }
        }
        Ok(Self {
            latest_epoch: identity.superseded_by(disk)?.unwrap_or(identity.epoch),
            noted: NotedCommits::read(disk, identity.epoch)?,
            identity,
            log: log::inspect(disk)?,
            writes: LoggedWrites::read(disk)?.intact(),
            lineages,
            shards: stores.iter().map(|folder| folder.shard).collect(),
        })
    }

    pub fn node(&self) -> NodeId {
        self.identity.node
    }

    fn newest_layout(&self) -> Option<&Layout> {
        self.log.layouts_known_committed().max_by_key(|layout| layout.version)
    }

    /// The last commit that any of its files shows to have been made.
    fn newest_commit(&self) -> Commit {
        let of_layout = self.newest_layout().map(|layout| layout.version);
        (self.histories().map(|history| history.through))
            .chain(of_layout)
            .chain([self.noted.shown.commit])
            .chain(self.writes.map(|writes| writes.last.commit))
            .fold(self.log.known_committed.max(self.identity.known_commit), Commit::max)
    }

    /// The last entry that it may have helped to acknowledge, although damage keeps it from showing that.
    fn last_in_doubt(&self) -> Commit {
        // Any other log counts as absent, so the operator is asked anyway about the entries that it no longer has.
        if has_sound_log(&self.identity, &self.log) {
            return self.log.doubted;
        }
        self.log.intact.pieces.iter().map(|piece| piece.last).max().unwrap_or(0).min(self.log.doubted)
    }

    /// What clients have called one of its commits. Each leader draws its own numbers, which the survivors may not know.
    fn number_of(&self, commit: Commit, plan: &Plan, kept: &[Committed<'_>]) -> Option<CommitNumber> {
        let later = self.newest_layout().filter(|layout| layout.version > plan.last_layout.version);
        let histories = Vec::from_iter(self.histories().chain(kept.iter().copied()));
        known_number(commit, later.unwrap_or(&plan.last_layout), &histories, &[self.noted.shown])
    }

    fn histories(&self) -> impl Iterator<Item = Committed<'_>> {
        let stores = self.lineages.iter().map(|(lineage, durable)| (&lineage.terms, *durable));
        let stores = stores.chain([(self.noted.seen.terms(), self.noted.seen.through())]);
        Committed::all_in(self.node(), stores, &self.log)
    }

    fn contradicts(&self, others: &[Committed<'_>]) -> bool {
        self.histories().any(|own| others.iter().any(|other| own.contradicts(other)))
    }

    /// The commit up to which its log proves that nothing was written after `commit`.
    fn idle_through(&self, commit: Commit) -> Option<Commit> {
        self.writes.filter(|writes| writes.last.commit <= commit).map(|writes| writes.through)
    }
}

impl Plan {
    /// One line for each of `folders` that has a shard which the survivors lack, and that could take part instead.
    ///
    /// Writes go on while no zone has every shard, so to do without such a folder may undo far more than the last few.
    pub fn shards_left_out_in(&self, folders: &[SetAside]) -> Result<Vec<String>> {
        let kept = committed_histories(self.reports.values())?;
        let usable =
            folders.iter().filter(|it| it.identity.epoch == self.recovery.from && !it.contradicts(&kept));
        let left_out_in = |folder: &SetAside| {
            let shard = self.lacking.iter().find(|&&it| folder.shards.iter().any(|own| own.overlaps(it)))?;
            Some(format!(
                "no surviving replica of shard {shard} is complete, but node {} (zone {}) has one",
                folder.node(),
                folder.identity.zone
            ))
        };
        Ok(usable.filter_map(left_out_in).collect())
    }

    /// One line for each of `folders` that has commits which the plan drops, and which a client may have made.
    pub fn losses_in(&self, folders: &[SetAside]) -> Result<Vec<String>> {
        let epoch = self.recovery.from;
        let kept = committed_histories(self.reports.values())?;
        // Elections and bookkeeping make commits too, and even a clean stop leaves some zone without the last of those.
        let of_epoch = folders.iter().filter(|folder| folder.identity.epoch == epoch);
        let idle_through =
            of_epoch.filter_map(|it| it.idle_through(self.commit)).fold(self.commit, Commit::max);
        let orders_in = |folder: &SetAside| {
            let later = folder
                .newest_layout()
                .filter(|it| folder.identity.epoch == epoch && it.version > self.commit)?;
            let orders = dropped_orders(&self.restart.layout, later, self.commit);
            (!orders.is_empty()).then(|| {
                format!(
                    "has other tokens, tags or settings as of commit {}: {}",
                    later.timeline.number_of(later.version),
                    orders.join(", ")
                )
            })
        };
        let loss_in = |folder: &SetAside| {
            let (latest, newest) = (folder.latest_epoch, folder.newest_commit());
            let commits = if latest.cluster_id != epoch.cluster_id {
                None
            } else if latest != epoch && latest.number >= epoch.number {
                Some(format!("knows of {latest}, of which the survivors have nothing"))
            } else if folder.identity.epoch != epoch {
                // An earlier recovery has given it up already.
                None
            } else if folder.contradicts(&kept) {
                Some("holds other commits than the survivors do, under the same numbers".to_owned())
            } else if newest > idle_through {
                Some(match [self.commit + 1, newest].map(|commit| folder.number_of(commit, self, &kept)) {
                    [Some(first), Some(last)] => format!("has the commits from {first} to {last}"),
                    _ => "has the commits of a later leader, whose numbers it does not know".to_owned(),
                })
            } else if folder.last_in_doubt() > idle_through {
                Some("has a damaged log, which may have acknowledged later writes".to_owned())
            } else {
                folder.noted.unreadable.first().map(|doubt| format!("is damaged: {doubt}"))
            };
            let loss = commits.into_iter().chain(orders_in(folder)).reduce(|a, b| format!("{a}, and {b}"))?;
            Some(format!(
                "node {} (zone {}), whose folder is set aside, {loss}",
                folder.node(),
                folder.identity.zone
            ))
        };
        Ok(folders.iter().filter_map(loss_in).collect())
    }
}
