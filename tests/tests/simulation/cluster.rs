//! The simulated machines and the nodes that run on them.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

use hexad_model::{Commit, CommitNumber, Error, Layout, Member, NodeId, Result};
use hexad_node::testing::TestConfig;
use hexad_node::{Bootstrap, Identity, Node, NodeConfig, Settings};
use hexad_runtime::sim::{DiskImage, World};
use hexad_runtime::{Pool, Random};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

use crate::history::History;
use crate::site::Site;

const NODES_MAX: NodeId = 9;

/// A node once it has started, or why it has not.
type Process = Arc<Mutex<Result<Arc<Node>>>>;

pub struct Cluster {
    pub world: World,
    pub random: Random,
    pub history: RefCell<History>,
    pub site: RefCell<Site>,
    /// The number that came with each write's answer, in runs whose clients name commits.
    pub numbers: Option<Arc<Mutex<BTreeMap<Commit, CommitNumber>>>>,
    config: TestConfig,
    is_founded: Arc<AtomicBool>,
    /// What a node that has just started holds of the memory for requests.
    standing_bytes: Arc<AtomicUsize>,
    /// The latest process of every machine that has been used.
    machines: RefCell<BTreeMap<NodeId, Process>>,
    /// Each with the machines that its file listed.
    bootstraps: RefCell<BTreeMap<NodeId, (Bootstrap, Vec<Member>)>>,
    /// The machines that have come back with an empty folder, and whose disk the operator has taken for lost.
    replaced: RefCell<BTreeMap<NodeId, NewDisk>>,
}

#[derive(PartialEq)]
enum NewDisk {
    Unused,
    /// The machine's latest process was started on it.
    Filling,
    /// A process has been ready on it.
    Filled,
}

impl Cluster {
    /// With thresholds so low that a few hundred triples make hubs, trim the log and outlive old versions.
    pub fn found(world: World, seed: u64) -> Self {
        Self::found_with(world, seed, |_| {})
    }

    /// As [`Cluster::found`], but `adjust` has the last word on what the seed has chosen.
    pub fn found_with(world: World, seed: u64, adjust: impl FnOnce(&mut TestConfig)) -> Self {
        let cluster = Self { is_founded: Arc::default(), ..Self::unfounded(world, seed, adjust) };
        cluster.founders().for_each(|id| cluster.start(id));
        cluster
    }

    /// No node runs yet, and none founds the cluster unless it is told to.
    pub fn unfounded(world: World, seed: u64, adjust: impl FnOnce(&mut TestConfig)) -> Self {
        let random = world.random().fork();
        let pick = |options: &[u64]| *random.choose(options).expect("there are some");
        let mut config = TestConfig::new(match seed % 20 {
            // Voters that have heirs, and a node that has no peer to cover up what it loses.
            15 => 15,
            16 => 1,
            _ => pick(&[3, 3, 3, 4, 5, 6, 6, 7]) as u32,
        });
        config.shards = Some(pick(&[1, 2, 3, 4]) as usize);
        config.settings = Settings {
            hub_entries_min: Some(pick(&[6, 12, 32])),
            flush_interval: Duration::from_millis(pick(&[200, 1000, 5000])),
            log_retained_bytes: pick(&[2 << 10, 16 << 10, 1 << 20]),
            dead_after: Duration::from_secs(pick(&[3, 6, 120])),
            history: Duration::ZERO,
            query_time_max: Duration::from_secs(pick(&[6, 60])),
            // Slow copies give faults the time to strike in the middle of a move.
            copy_bytes_per_second: pick(&[2 << 10, 16 << 10, 48 << 20]),
            scramble_plans: random.chance(0.3),
            batch_rows_max: pick(&[2, 16, 4096]) as usize,
            operator_bytes_max: pick(&[512, 1 << 20, 1 << 20]) as usize,
            piece_bytes_min: [64, 256, 2 << 20][seed as usize % 3],
            ..config.settings
        };
        adjust(&mut config);
        tracing::info!(?config, "founding");
        Self {
            world,
            random,
            config,
            site: RefCell::default(),
            numbers: None,
            is_founded: Arc::new(true.into()),
            standing_bytes: Arc::new(usize::MAX.into()),
            history: RefCell::default(),
            machines: RefCell::default(),
            bootstraps: RefCell::default(),
            replaced: RefCell::default(),
        }
    }

    pub fn founders(&self) -> impl Iterator<Item = NodeId> + use<> {
        1..=self.config.nodes
    }

    /// Starts a node, unless it is running or the operator keeps it off. A new id joins the cluster.
    ///
    /// A machine whose disk has been emptied gets `--replaces-lost-disk` until it has been ready, since it may be stopped again
    /// before it has caught up. No other does, so a start that needs the flag without cause fails the run.
    pub fn start(&self, id: NodeId) {
        let has_run = self.machines.borrow().contains_key(&id) && self.is_founded.load(Relaxed);
        if has_run && self.world.disk(id).files().is_empty() {
            self.declare_lost(id);
        }
        if let Some(disk @ NewDisk::Filling) = self.replaced.borrow_mut().get_mut(&id)
            && self.machines.borrow()[&id].lock().as_ref().is_ok_and(|node| node.is_ready())
        {
            *disk = NewDisk::Filled;
            self.count("new disks whose flag was taken off", 1);
        }
        let is_declared = self.replaced.borrow().get(&id).is_some_and(|disk| *disk != NewDisk::Filled);
        self.start_declaring(id, is_declared);
    }

    fn declare_lost(&self, id: NodeId) {
        self.replaced.borrow_mut().insert(id, NewDisk::Unused);
    }

    /// Puts an old copy in place of a machine's disk. One that had not joined yet is an empty folder but for its name.
    pub fn restore_disk(&self, id: NodeId, image: &DiskImage) {
        self.world.disk(id).restore(image);
        if self.identity(id).is_some_and(|identity| !identity.has_joined && !identity.is_original) {
            tracing::info!(id, "the copy is from before the node joined");
            self.declare_lost(id);
        } else if self.replaced.borrow().contains_key(&id) {
            // The copy may be from before its new disk had caught up.
            self.declare_lost(id);
        }
    }

    pub fn identity(&self, id: NodeId) -> Option<Identity> {
        serde_json::from_slice(&self.world.disk(id).contents().remove("identity.json")?).ok()
    }

    /// As [`Cluster::start`], with or without `--replaces-lost-disk`.
    pub fn start_declaring(&self, id: NodeId, replaces_lost_disk: bool) {
        let site = self.site.borrow();
        if self.world.is_running(id) || site.held.contains(&id) || site.retired.contains(&id) {
            return;
        }
        // The cluster's file lists every machine so far.
        let config = site.node_config(&self.config, id, id.max(self.last_id()));
        let config = NodeConfig { replaces_lost_disk, ..config };
        let env = self.world.start(id);
        let bootstrap = Bootstrap::new(env.clone(), config.clone());
        self.bootstraps.borrow_mut().insert(id, (bootstrap.clone(), config.seeds));
        // The operator repeats `hexad cluster init` at the first node until another node has joined.
        let is_founded = self.is_founded.clone();
        if id == 1 && !is_founded.load(Relaxed) {
            let founder = bootstrap.clone();
            env.tasks.spawn(async move { founder.found_when_possible().await }).detach();
        }
        let process = Arc::new(Mutex::new(Err(Error::Unavailable("it is starting".into()))));
        self.machines.borrow_mut().insert(id, process.clone());
        let standing_bytes = self.standing_bytes.clone();
        if let Some(disk @ NewDisk::Unused) = self.replaced.borrow_mut().get_mut(&id) {
            *disk = NewDisk::Filling;
        }
        let starting = env.tasks.clone().spawn(async move {
            let started = bootstrap.start().await;
            is_founded.fetch_or(started.is_ok() && id != 1, Relaxed);
            started.iter().for_each(|node| _ = standing_bytes.fetch_min(request_bytes(node), Relaxed));
            *process.lock() = started.inspect_err(|_| env.shutdown());
        });
        starting.detach();
    }

    /// Its writes are answered only once they have their numbers, as over HTTP.
    pub fn numbering_writes(self) -> Self {
        Self { numbers: Some(Arc::default()), ..self }
    }

    pub fn has_one_zone(&self) -> bool {
        self.config.zones == 1
    }

    /// An id for a node that is to join, while the cluster may still grow.
    pub fn next_id(&self) -> Option<NodeId> {
        Some(self.last_id() + 1).filter(|&id| id <= NODES_MAX.max(self.config.nodes + 2))
    }

    fn last_id(&self) -> NodeId {
        self.machines.borrow().keys().copied().max().unwrap_or(0)
    }

    pub fn ids(&self) -> Vec<NodeId> {
        let site = self.site.borrow();
        self.machines.borrow().keys().copied().filter(|id| !site.retired.contains(id)).collect()
    }

    /// What the latest version of the cluster's file lists.
    pub fn listed(&self) -> Vec<Member> {
        self.site.borrow().listed(&self.config, self.last_id())
    }

    /// A machine's process, even while its node is still starting.
    pub fn bootstrap(&self, id: NodeId) -> Option<Bootstrap> {
        self.bootstraps.borrow().get(&id).filter(|_| self.world.is_running(id)).map(|it| it.0.clone())
    }

    /// Whether the file that a machine's process has read gives an address that has changed since.
    pub fn knows_an_old_address(&self, id: NodeId) -> bool {
        let is_old = |seed: &Member| *seed != self.site.borrow().member(&self.config, seed.id);
        self.bootstraps.borrow()[&id].1.iter().any(is_old)
    }

    pub fn any_id(&self) -> NodeId {
        *self.random.choose(&self.ids()).expect("there are nodes")
    }

    pub fn zone_of(&self, id: NodeId) -> Vec<NodeId> {
        let zone = |id| self.site.borrow().member(&self.config, id).zone;
        self.ids().into_iter().filter(|&other| zone(other) == zone(id)).collect()
    }

    pub fn node(&self, id: NodeId) -> Result<Arc<Node>> {
        let node = self.machines.borrow()[&id].lock().clone()?;
        if self.world.is_running(id) { Ok(node) } else { Err(Error::Unavailable("it is down".into())) }
    }

    pub fn running(&self) -> Vec<Arc<Node>> {
        self.ids().into_iter().filter_map(|id| self.node(id).ok()).collect()
    }

    pub fn leader(&self) -> Option<NodeId> {
        let statuses = self.running().into_iter().map(|node| node.status());
        statuses.filter(|status| status.leader).max_by_key(|status| status.commit).map(|status| status.id)
    }

    /// The newest that any running node knows.
    pub fn layout(&self) -> Option<Arc<Layout>> {
        self.running().iter().map(|node| node.log().layout()).max_by_key(|layout| layout.version)
    }

    /// Whether every member runs and is ready under one layout, in which every replica has been built.
    pub fn is_whole(&self) -> bool {
        let Some(layout) = self.layout() else { return false };
        let is_ready = |node: Arc<Node>| node.is_ready() && node.log().layout().version == layout.version;
        layout.placement.members().iter().all(|member| self.node(member.id).is_ok_and(is_ready))
            && layout.placement.shards().iter().all(|shard| {
                shard.replicas.iter().all(|it| layout.placement.readable(shard).any(|node| node == it.node))
            })
    }

    /// Whether no request has left a task or a reservation behind.
    pub fn is_idle(&self) -> bool {
        let is_idle = |node: &Arc<Node>| {
            node.tasks_running() == 0 && request_bytes(node) == self.standing_bytes.load(Relaxed)
        };
        self.running().iter().all(is_idle)
    }

    /// Runs a request as one of the node's own tasks, so that it is paused and killed with the node.
    pub async fn on<T, F>(
        &self,
        id: NodeId,
        patience: Duration,
        request: impl FnOnce(Arc<Node>) -> F,
    ) -> Result<T>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let node = self.node(id).map_err(|error| Error::Unavailable(error.to_string()))?;
        let (sender, answer) = oneshot::channel();
        let running = request(node.clone());
        let _cancelled_on_hanging_up =
            node.env().tasks.spawn(async move { drop(sender.send(running.await)) });
        match timeout(patience, answer).await {
            Ok(Ok(outcome)) => outcome,
            Ok(Err(_)) | Err(_) => Err(Error::Timeout("the node did not answer".into())),
        }
    }

    /// Repeats an actor's `step`. The actor and each of its steps draw from streams of their own, so a seed gives it the
    /// same steps in the same order, however long they take and whatever the others do.
    pub async fn repeat(&self, until: Instant, mut step: impl AsyncFnMut()) {
        let steps = async {
            while Instant::now() < until {
                self.random.apart(step()).await;
            }
        };
        self.random.apart(steps).await
    }

    pub fn count(&self, what: &str, times: usize) {
        self.history.borrow_mut().tally.count(what, times);
    }

    pub fn describe(&self) -> String {
        let statuses = self
            .ids()
            .into_iter()
            .map(|id| format!("\n  {id}: {:?}", self.node(id).map(|node| node.status())));
        format!(
            "{}\n  {:?}",
            statuses.collect::<String>(),
            self.layout().map(|layout| layout.placement.clone())
        )
    }
}

fn request_bytes(node: &Node) -> usize {
    node.env().memory.used(Pool::Query) + node.env().memory.used(Pool::Client)
}
