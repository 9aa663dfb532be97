//! Which cluster a node belongs to.
//!
//! A cluster is founded once, by an explicit act that draws its random id. The id and the current
//! [`Epoch`](hexad_model::Epoch) are in every folder and in every connection's handshake, so nodes that hold
//! different histories never exchange data. A node with an empty folder founds nothing: it waits until it can
//! reach a member, and takes the cluster's identity from there.
//!
//! - `identity` is the file in each folder.
//! - `last_commit` and `shown_commit` are the files by which a node remembers how far the log had come.
//! - `access` keeps a node's file from changing who may use the cluster by accident.
//! - `withdrawn` carries revocations through a recovery and its undoing.
//! - `discovery` asks the nodes that the configuration lists what they belong to.
//! - `witnesses` holds a voter back whose folder may be from before the cluster grew.
//! - `epochs` decides which side stops when a recovered cluster meets older nodes.
//! - `founding` is `hexad cluster init`.
//! - `survivors` holds a recovered folder back until the recovery has reached every machine.
//! - `supervision` registers a running node in the commit log, and stops one that turns out not to belong.
//! - `reachability` keeps a node unready until its peers have reached it.
//! - `upgrade` is `hexad cluster upgrade`.
//! - [`Bootstrap`] takes a process through these steps to a running [`Node`].

mod access;
mod announcement;
mod discovery;
mod epochs;
mod founding;
mod identity;
pub(crate) mod key_sharing;
pub(crate) mod last_commit;
mod reachability;
pub(crate) mod shown_commit;
mod supervision;
mod survivors;
mod upgrade;
mod withdrawn;
mod witnesses;

use std::future::ready;
use std::sync::{Arc, OnceLock};

use futures::future::BoxFuture;
use hexad_log::{Log, LoggedWrites};
use hexad_model::{Epoch, Error, Layout, Result};
use hexad_runtime::{Disk, Env};
use tokio::sync::{Mutex, OnceCell, SetOnce, watch};
use tokio::time::Instant;

use self::discovery::{AskFounding, AskPresence, AskTwin, Census};
pub use self::epochs::Recovery;
use self::epochs::{AskReminder, Contest, Standing};
pub(crate) use self::epochs::{CONTESTED_FILE, SUPERSEDED_FILE, UNTOLD_FILE};
use self::founding::{Announce, Found};
pub(crate) use self::identity::{COPY_FILE as IDENTITY_COPY_FILE, FILE as IDENTITY_FILE, FOUNDING_VERSION};
pub use self::identity::{Founding, Identity};
pub use self::upgrade::{Upgrade, UpgradeConsent};
pub use self::withdrawn::{MachineNote, Withdrawn};
use self::witnesses::AskRoster;
use crate::{Node, NodeConfig};

/// A node's process from its first moment, when it may not yet belong to any cluster.
#[derive(Clone)]
pub struct Bootstrap(Arc<Shared>);

struct Shared {
    env: Env,
    config: NodeConfig,
    started: Instant,
    /// Set once it is on the disk.
    identity: SetOnce<Identity>,
    /// Held while the empty folder is being given an identity, whether by founding or by joining.
    claiming: Mutex<()>,
    /// The cluster that this process was last told is about to be founded.
    announced: parking_lot::Mutex<Option<Epoch>>,
    /// Set once the node runs.
    log: OnceLock<Log>,
    /// What the folder held at the start. They stand in for the log until the node runs.
    saved_layout: OnceLock<Option<Arc<Layout>>>,
    saved_writes: OnceCell<LoggedWrites>,
    /// Of the nodes of the other epoch that last called on this one, the one that has come furthest.
    caller: watch::Sender<Option<Standing>>,
    /// An old node with writes that the recovery lacks, until it is known which side stops.
    reminder: watch::Sender<Option<Standing>>,
    /// Set if it is this side.
    contest: SetOnce<Contest>,
    /// Set once that is on the disk.
    contest_noted: OnceCell<()>,
    /// Held while the reason to stop is written, which several callers may bring at once.
    noting: Arc<tokio::sync::Mutex<()>>,
    machine_note: OnceLock<MachineNote>,
    /// Why the node cannot start yet.
    obstacle: watch::Sender<Option<String>>,
    /// Why the running node has been stopped.
    expulsion: SetOnce<Error>,
}

impl Bootstrap {
    /// Touches neither the folder nor the network.
    pub fn new(env: Env, config: NodeConfig) -> Self {
        assert_eq!(config.me.id, env.node, "a node runs on its own machine");
        for seed in config.seeds.iter().chain([&config.me]) {
            env.net.set_configured_address(seed.id, &seed.peer_address);
        }
        if config.access.admin_token_sha256.is_some() {
            env.net.admission().turn_tokens_on();
        }
        Self(Arc::new(Shared {
            env,
            config,
            started: Instant::now(),
            identity: SetOnce::new(),
            claiming: Mutex::default(),
            announced: parking_lot::Mutex::default(),
            log: OnceLock::new(),
            saved_layout: OnceLock::new(),
            saved_writes: OnceCell::new(),
            caller: watch::Sender::default(),
            reminder: watch::Sender::default(),
            contest: SetOnce::new(),
            contest_noted: OnceCell::new(),
            noting: Arc::default(),
            machine_note: OnceLock::new(),
            obstacle: watch::Sender::default(),
            expulsion: SetOnce::new(),
        }))
    }

    /// The machine that it runs on.
    pub fn env(&self) -> &Env {
        &self.0.env
    }

    /// The epoch of its folder, once that has been read or has joined a cluster.
    pub fn epoch(&self) -> Option<Epoch> {
        self.0.identity.get().map(|identity| identity.epoch)
    }

    /// Checks the folder, and starts the node. Call it once.
    ///
    /// On an empty folder it first waits, for as long as it takes, until the cluster is founded or a member can
    /// be reached. It fails, without changing the folder's files, if they are from another cluster, epoch or history.
    pub fn start(&self) -> BoxFuture<'_, Result<Arc<Node>>> {
        // Boxed, or each crate that awaits it would compile much of the node again.
        Box::pin(async {
            tokio::select! {
                biased;
                contest = self.0.contest.wait() => Err(self.leave(contest).await),
                reason = self.env().net.forks().reason_to_stop() => Err(reason),
                started = self.check_and_open() => started,
            }
        })
    }

    async fn check_and_open(&self) -> Result<Arc<Node>> {
        let Shared { env, config, .. } = &*self.0;
        let survivors = env.retry_io(crate::recovery::check_finished).await?;
        hexad_log::refuse_oversized_entries(env).await?;
        let own = config.clone();
        let found = env.read_repairable(move |disk| Identity::read_own(disk, &own)).await?;
        self.answer_survivors(found.as_ref().map(|identity| identity.epoch));
        let is_of_format_12 = found.is_some() && env.read_repairable(Identity::admits_format_12).await?;
        if let Some(identity) = &found {
            self.enter_format(identity.format);
            // A recovery keeps the cluster's format.
            if identity.has_joined || env.retry_io(crate::recovery::was_recovered).await? {
                env.net.admission().trust_format();
            }
            if !is_of_format_12 {
                self.repair_identity(identity.clone()).await;
            }
            self.wait_for_survivors(identity.epoch, &survivors).await;
            // Before any peer is told of the epoch, since that is when they compare histories.
            let mut histories = crate::replicas::folders::histories(env).await?;
            histories.extend(env.read_repairable(hexad_log::saved_history).await?);
            histories.iter().try_for_each(|history| env.net.forks().learn_from_folder(history))?;
            hexad_log::learn_from_entries(env).await?;
            last_commit::learn(env, identity.epoch).await?;
            if identity.recovery.is_some() {
                self.read_reminder().await?;
            }
        }
        let saved = env.read_repairable(hexad_log::saved_layout).await?;
        self.0.saved_layout.get_or_init(|| saved.clone());
        // In this order. A node must never say that it is empty when it is not. And a peer that sees a later epoch asks
        // about it at once, and may stop for good if it gets no answer.
        let epoch = found.as_ref().map(|identity| identity.epoch);
        found.into_iter().for_each(|it| self.0.identity.set(it).expect("a folder is given one identity"));
        self.answer_peers();
        epoch.into_iter().for_each(|epoch| env.net.set_epoch(epoch));
        let mut identity = self.join().await.clone();
        self.go_on_telling(&identity).await?;
        if identity.epoch.is_recovered() && !identity.has_joined {
            identity.given_up = self.other_seeds();
        }
        let withdrawn = self.read_withdrawn(identity.epoch.cluster_id).await?;
        config
            .access
            .check_against(access::latest(identity.access_policy(saved.as_deref()), withdrawn.as_ref()))?;
        let (census, roster) = self.check_against_peers(&mut identity).await?;
        identity.known_commit = identity.known_commit.max(census.newest_commit(identity.epoch));
        self.check_is_not_running(identity.epoch, &census).await?;
        self.wait_until_uncontested().await;

        // Only now, since a stranger's own cluster may still need the folder as it is.
        if is_of_format_12 {
            let moved = identity.clone();
            env.retry_io(move |disk| moved.leave_format_12(disk)).await?;
        }
        self.note_if_log_is_gone(&mut identity).await?;

        let node = Node::open(env.clone(), config.clone(), identity).await?;
        if let Some(withdrawn) = withdrawn {
            node.withdrawn.get_or_init(|| withdrawn);
        }
        node.log().hear_of_layout(roster.version, roster.node);
        census.tell_layouts(&node);
        self.0.log.get_or_init(|| node.log().clone());
        env.tasks.spawn_essential(self.clone().supervise(node.clone())).detach();
        Ok(node)
    }

    /// A log that has been removed from a folder is as lost as one that went with its disk. So such a folder counts as
    /// new, and its voter as a stand-in, until a quorum has answered it. That is saved, since it is about to get a log.
    async fn note_if_log_is_gone(&self, identity: &mut Identity) -> Result<()> {
        let is_voter = self.layout().is_some_and(|it| it.placement.voters().any(|it| it.id == identity.node));
        let is_founder = identity.founding.members.iter().any(|it| it.id == identity.node);
        let is_gone = move |disk: &Disk| match (is_voter, is_founder) {
            (true, _) => hexad_log::is_log_gone(disk),
            // Without `log` the layout is gone too, and so is any sign that the node had been given a vote.
            (false, false) => Ok(disk.list("log")?.is_empty()),
            // The founding's layout is not saved, so here an empty `log` is what an old copy would have.
            (false, true) => Ok(!disk.exists("log")?),
        };
        if identity.has_joined && !identity.has_lost_log && self.env().retry_io(is_gone).await? {
            identity.has_lost_log = true;
            if let Err(error) = self.save(identity.clone()).await {
                tracing::warn!(%error, "cannot note that this folder has lost its log");
            }
        }
        Ok(())
    }

    /// Why [`Bootstrap::start`] is waiting for other nodes, in words for an operator. This returns only once it is.
    pub async fn obstacle(&self) -> String {
        let mut obstacle = self.0.obstacle.subscribe();
        let found = obstacle.wait_for(Option::is_some).await.expect("this holds the sender");
        found.clone().unwrap_or_default()
    }

    /// Waits until the node has been shut down because it does not belong to the cluster, and gives the reason.
    pub async fn expelled(&self) -> Error {
        self.0.expulsion.wait().await.clone()
    }

    /// The newest layout that this process has. `None` while the folder is empty.
    fn layout(&self) -> Option<Arc<Layout>> {
        let saved = || self.0.saved_layout.get()?.clone();
        let founding =
            || self.0.identity.get().and_then(|it| it.founding.layout(it.epoch).ok()).map(Arc::new);
        self.0.log.get().map(Log::layout).or_else(saved).or_else(founding)
    }

    fn answer_peers(&self) {
        let net = &self.0.env.net;
        let this = self.clone();
        net.handle(move |_, AskRoster| ready(Ok(this.roster())));
        let this = self.clone();
        net.handle(move |_, theirs: Standing| {
            let this = this.clone();
            async move { Ok(this.answer_standing(theirs).await) }
        });
        let this = self.clone();
        net.handle(move |_, AskReminder| ready(Ok(this.0.reminder.borrow().clone())));
        let this = self.clone();
        net.handle(move |_, AskPresence| ready(Ok(this.presence())));
        let this = self.clone();
        net.handle(move |_, AskFounding| ready(Ok(this.founding_for_joiner())));
        let this = self.clone();
        net.handle(move |from, AskTwin(address)| {
            let this = this.clone();
            async move { Ok(this.find_twin(from, address).await) }
        });
        let this = self.clone();
        net.handle(move |_, Announce(epoch)| {
            *this.0.announced.lock() = Some(epoch);
            let this = this.clone();
            async move {
                let (_claiming, disk) = (this.0.claiming.lock().await, this.0.env.disk.clone());
                this.0.env.tasks.blocking(move || announcement::note(&disk, epoch)).await
            }
        });
        let this = self.clone();
        net.handle(move |_, request: Found| {
            let this = this.clone();
            async move { this.found_here(request).await }
        });
    }

    /// Waits until the folder has an identity: one that it had, a member's, or that of a cluster founded here.
    async fn join(&self) -> &Identity {
        loop {
            if let Some(identity) = self.0.identity.get() {
                return identity;
            }
            if let Err(error) = self.try_to_join().await {
                self.report_obstacle(error.to_string());
                tokio::select! {
                    biased;
                    _ = self.0.identity.wait() => {}
                    () = self.pause_before_joining() => {}
                }
            }
        }
    }

    async fn try_to_join(&self) -> Result<()> {
        let census = Census::of_sample(self).await;
        let Some((member, epoch)) = census.member_to_join() else {
            let proof = (self.0.config.access.admin_token_sha256.as_ref())
                .map_or("", |_| ". With tokens and no certificates, that node needs the same peers.key");
            return Err(Error::Unavailable(format!(
                "this node's folder is empty, and it can reach no member of the cluster, and so no commit log. If the \
                 cluster is new, found it with `hexad cluster init`; otherwise start a node that holds its data{proof}. \
                 A cluster that an earlier version runs must be in format {} first",
                hexad_model::Format::OLDEST_SERVED
            )));
        };
        let (founding, recovery) = self.ask_founding(member, epoch).await?;
        let _claiming = self.0.claiming.lock().await;
        if self.0.identity.get().is_none() {
            let identity = Identity::new(&self.0.config, epoch, founding, census.newest_commit(epoch));
            let is_original = *self.0.announced.lock() == Some(epoch);
            self.claim(Identity { is_original, recovery, ..identity }).await?;
            tracing::info!(through = member, "joining {epoch}");
        }
        Ok(())
    }

    /// Gives the empty folder its identity. The caller holds `claiming`.
    async fn claim(&self, identity: Identity) -> Result<()> {
        // The node may have waited long for its cluster since it found the folder empty.
        self.0.env.retry_io(Identity::require_unused).await?;
        let disk = self.0.env.disk.clone();
        self.adopt(self.0.env.tasks.blocking(move || announcement::replace_with(&disk, identity)).await?);
        Ok(())
    }

    async fn save(&self, identity: Identity) -> Result<()> {
        let disk = self.0.env.disk.clone();
        self.0.env.tasks.blocking(move || identity.write(&disk)).await
    }

    fn adopt(&self, identity: Identity) {
        self.enter_format(identity.format);
        self.0.env.net.set_epoch(identity.epoch);
        self.0.identity.set(identity).expect("a folder is given one identity");
    }

    /// Writes the identity again if its file or the copy is damaged.
    async fn repair_identity(&self, identity: Identity) {
        let disk = self.env().disk.clone();
        if let Err(error) = self.env().tasks.blocking(move || identity.repair(&disk)).await {
            tracing::debug!(%error, "cannot check this folder's identity");
        }
    }

    fn report_obstacle(&self, obstacle: String) {
        if self.0.obstacle.send_replace(Some(obstacle.clone())).as_ref() != Some(&obstacle) {
            tracing::warn!("{obstacle}");
        }
    }
}
