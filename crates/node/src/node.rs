//! Starting a node, and the parts that it is made of.

use std::future::ready;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use hexad_log::{Log, LogConfig, ReadPoint};
use hexad_model::{Layout, Result};
use hexad_runtime::Env;
use hexad_scheduler::{Health, Peers, Scheduler};
use tokio::time::sleep;

use crate::membership::last_commit::LastCommit;
use crate::query::Queries;
use crate::status::AskStatus;
use crate::write::Dictionary;
use crate::{Bootstrap, Identity, NodeConfig, Replicas, Settings, hubs, placement};

const LOG_RETRY_GAP: Duration = Duration::from_millis(250);
const DISK_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Its tasks keep it running until [`Env::shutdown`].
pub struct Node {
    env: Env,
    config: NodeConfig,
    identity: Identity,
    log: Log,
    peers: Peers,
    replicas: Replicas,
    pub(crate) dictionary: Arc<Dictionary>,
    pub write_steps: crate::write::WriteSteps,
    pub(crate) held_back: crate::write::HeldBack,
    pub(crate) queries: Queries,
    pub(crate) ontologies: crate::inference::Ontologies,
    pub(crate) backup_jobs: crate::backup::BackupJobs,
    pub(crate) large_write_turn: Arc<tokio::sync::Semaphore>,
    pub(crate) history_readers: crate::history::Readers,
    pub(crate) jwt_rules: crate::history::JwtRules,
    pub(crate) purging: crate::purge::Purging,
    pub(crate) load_quotas: crate::load::Quotas,
    pub(crate) load_turn: crate::load::CommitTurn,
    pub(crate) cpu_use: parking_lot::Mutex<crate::cpu_use::CpuUse>,
    /// What a quorum said was committed, once this node had started and was a member.
    pub(crate) arrival: OnceLock<ReadPoint>,
    /// Whether its peers have shown that they can dial this process.
    pub(crate) is_reached: std::sync::atomic::AtomicBool,
    /// Set once the node has found that only an operator can put its cluster in a format that is served.
    pub(crate) needs_operator: OnceLock<()>,
    /// Set before the first request, if the folder had such a note.
    pub(crate) withdrawn: OnceLock<crate::Withdrawn>,
    pub(crate) last_commit: Arc<LastCommit>,
    pub(crate) new_addresses: placement::NewAddresses,
    pub(crate) lease: placement::Lease,
    pub(crate) pending_votes: placement::PendingVotes,
    /// As of its last review, while it leads the log.
    pub(crate) stalled_repairs: parking_lot::Mutex<Vec<placement::StalledRepair>>,
}

impl Node {
    /// Starts a node as [`Bootstrap::start`] does. On an empty folder, that waits until there is a cluster to join.
    pub async fn start(env: Env, config: NodeConfig) -> Result<Arc<Self>> {
        Bootstrap::new(env, config).start().await
    }

    /// Opens a folder whose identity has been checked, without waiting for any other node.
    pub(crate) async fn open(env: Env, config: NodeConfig, identity: Identity) -> Result<Arc<Self>> {
        env.retry_io(crate::recovery::make_final).await?;
        let last_commit = LastCommit::start(&env, identity.epoch);
        let is_newcomer = !identity.has_joined && !identity.is_original;
        let was_recovered = is_newcomer
            && identity.epoch.is_recovered()
            && env.retry_io(crate::recovery::was_recovered).await?;
        let epoch = identity.epoch;
        // As with `last-commit`, the rest of the folder speaks if this cannot be read.
        let shown = env
            .retry_io(move |disk| crate::membership::shown_commit::read(disk, epoch))
            .await
            .unwrap_or_default();
        let log_config = LogConfig {
            known_commit: identity.known_commit,
            shown_commit: shown.commit,
            is_folder_new: identity.has_lost_log || is_newcomer,
            is_folder_empty: is_newcomer && !was_recovered,
            replaces_lost_disk: config.replaces_lost_disk,
            has_replicas: true,
            founding_format: identity.founding.format,
            cluster_id: identity.epoch.cluster_id,
            ..LogConfig::new(identity.founding.placement()?)
        };
        let retained_bytes = config.settings.log_retained_bytes;
        // The log is trimmed by whole segments, so a small log needs small ones.
        let segment_bytes = log_config.segment_bytes.min(retained_bytes / 4);
        let log =
            Log::start(env.for_control_plane(), LogConfig { retained_bytes, segment_bytes, ..log_config })
                .await?;

        let zone = &config.me.zone;
        let scheduler = Scheduler::new(&env);
        let waits = scheduler.clone();
        log.give_way_to_reads(move || waits.congestion().unwrap_or_else(|| waits.short_query_delay()));
        let peers = Peers::start(&env, &scheduler);
        let replicas = Replicas::start(&env, zone, &config.settings, &log, &scheduler, &peers).await?;
        let queries = Queries::start(&env, &config.settings, &log, &scheduler, &peers, &replicas)?;
        let dictionary = Dictionary::start(&env, zone, &log, &peers, &replicas);
        let node = Arc::new(Self {
            backup_jobs: crate::backup::BackupJobs::new(&env.memory),
            large_write_turn: Arc::new(tokio::sync::Semaphore::new(1)),
            held_back: crate::write::HeldBack::new(&env.memory),
            new_addresses: Default::default(),
            history_readers: crate::history::Readers::new(&env.memory),
            jwt_rules: Default::default(),
            purging: crate::purge::Purging::default(),
            load_quotas: crate::load::Quotas::new(&env),
            load_turn: crate::load::CommitTurn::default(),
            cpu_use: crate::cpu_use::CpuUse::new(env.cpu.cores()).into(),
            env,
            config,
            identity,
            log,
            peers,
            replicas,
            write_steps: dictionary.steps.clone(),
            dictionary,
            queries,
            ontologies: Default::default(),
            arrival: OnceLock::new(),
            is_reached: false.into(),
            needs_operator: OnceLock::new(),
            withdrawn: OnceLock::new(),
            last_commit,
            lease: placement::Lease::default(),
            pending_votes: placement::PendingVotes::default(),
            stalled_repairs: Default::default(),
        });

        let (net, tasks) = (&node.env.net, &node.env.tasks);
        let this = node.clone();
        net.handle(move |_, AskStatus| ready(Ok(this.status())));
        let this = node.clone();
        node.peers.report_health(move || {
            let lag = this.replicas().lag().max(this.env.disk.query_delay().unwrap_or_default());
            let is_ready = this.is_fit_to_serve();
            Health { is_ready, is_outrun: !is_ready && this.is_only_outrun(), lag }
        });
        tasks.spawn_essential(check_disk(node.env.clone(), node.replicas.clone())).detach();
        tasks.spawn_essential(watch_for_sick_disk(node.env.clone())).detach();
        tasks.spawn_essential(crate::neighbours::keep_connected(node.clone())).detach();
        node.spawn_once_served(placement::control(node.clone()));
        crate::history::answer_peers(&node);
        crate::purge::start(&node);
        crate::load::answer_peers(&node);
        crate::membership::key_sharing::answer_peers(&node);
        crate::load::report_backlog(&node);
        crate::load::give_turns(&node);
        node.spawn_once_served(crate::load::let_loads_overtake(node.clone()));
        node.spawn_once_served(placement::keep_lease(node.clone()));
        node.spawn_once_served(crate::load::expire_abandoned(node.clone()));
        node.spawn_once_served(crate::load::expire_overlong(node.clone()));
        tasks.spawn_essential(crate::load::remove_ended(node.clone())).detach();
        node.spawn_once_served(crate::history::keep_raising_floor(node.clone()));
        node.spawn_once_served(hubs::tend(node.clone()));
        Ok(node)
    }

    pub fn env(&self) -> &Env {
        &self.env
    }

    pub fn config(&self) -> &NodeConfig {
        &self.config
    }

    /// Which cluster and epoch the node belongs to, as its folder said at the start.
    pub fn identity(&self) -> &Identity {
        &self.identity
    }

    pub fn settings(&self) -> &Settings {
        &self.config.settings
    }

    pub fn log(&self) -> &Log {
        &self.log
    }

    pub fn peers(&self) -> &Peers {
        &self.peers
    }

    pub fn replicas(&self) -> &Replicas {
        &self.replicas
    }
}

async fn check_disk(env: Env, replicas: Replicas) {
    loop {
        let (disk, replicas) = (env.disk.clone(), replicas.clone());
        let check = move || {
            disk.check_health();
            replicas.quarantine_those_without_folder();
        };
        env.tasks.blocking(check).await;
        sleep(DISK_CHECK_INTERVAL).await;
    }
}

/// A task of its own, since the check blocks when the disk does.
async fn watch_for_sick_disk(env: Env) {
    let mut was_sick = false;
    loop {
        sleep(DISK_CHECK_INTERVAL).await;
        let sickness = env.disk.sickness();
        match &sickness {
            Some(sickness) if !was_sick => tracing::error!("this node is not ready: {}", sickness.reason),
            None if was_sick => tracing::info!("the disk works again"),
            _ => {}
        }
        was_sick = sickness.is_some();
        if was_sick || env.disk.query_stall().is_some() {
            env.tasks.wake_stranded();
        }
    }
}

/// A commit that a quorum confirms from now on, and a layout that is no older. It waits for as long as it takes.
pub(crate) async fn confirmed_layout(log: &Log) -> (ReadPoint, Arc<Layout>) {
    loop {
        if let Ok(point) = log.read_commit().await
            && let Ok(layout) = log.layout_at_least(point.layout_version).await
        {
            return (point, layout);
        }
        sleep(LOG_RETRY_GAP).await;
    }
}
