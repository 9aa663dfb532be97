//! Whole clusters of real nodes on simulated machines, for tests.
//!
//! ```
//! use hexad_node::testing::TestCluster;
//!
//! hexad_runtime::sim::run(1, async |world| {
//!     let cluster = TestCluster::start(&world, 3).await;
//!     cluster.insert(1, &[["<a", "<knows", "<b"]]).await.unwrap();
//!     world.kill(1);
//!     cluster.insert(2, &[["<b", "<name", "\"B"]]).await.unwrap();
//! });
//! ```
//!
//! Faults come from the [`World`]. Terms are written in the encoding of [`hexad_model::Term`].

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use hexad_model::{
    AccessPolicy, AnswerRows, Commit, CopyCount, Id, Layout, Member, NodeId, Quad, Result, TermList, TermRef,
};
use hexad_runtime::Env;
use hexad_runtime::sim::World;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};

use crate::{
    AnswerSink, Bootstrap, Explain, Node, NodeConfig, NodeState, QueryRequest, Settings, WriteRequest,
    choose_voters,
};

/// In simulated time, which costs little.
const PATIENCE: Duration = Duration::from_secs(120);
const POLL: Duration = Duration::from_millis(20);

#[derive(Debug, Clone)]
pub struct TestConfig {
    /// They are numbered from 1, and dealt out to the zones in turn.
    pub nodes: u32,
    pub zones: u32,
    pub shards: Option<usize>,
    /// The founders that vote, in place of the usual choice.
    pub voters: Option<Vec<NodeId>>,
    pub copies: CopyCount,
    pub memory_bytes: usize,
    pub access: AccessPolicy,
    pub settings: Settings,
    pub replaces_lost_disk: bool,
}

impl TestConfig {
    /// Settings with which a few hundred triples make hubs, flushes and runs of several files, and trim the log.
    pub fn new(nodes: u32) -> Self {
        let settings = Settings {
            query_time_max: Duration::from_secs(60),
            hub_entries_min: Some(32),
            flush_interval: Duration::from_secs(1),
            log_retained_bytes: 16 << 10,
            piece_bytes_min: 1 << 10,
            review_interval: Duration::from_millis(500),
            founding_delay: Duration::ZERO,
            ..Settings::default()
        };
        Self {
            nodes,
            zones: nodes.min(3),
            shards: None,
            voters: None,
            copies: CopyCount::default(),
            memory_bytes: 256 << 20,
            access: AccessPolicy::default(),
            settings,
            replaces_lost_disk: false,
        }
    }

    /// Only nodes 1 to 3 vote, so a test can fail any of the others and still have a commit log.
    pub fn with_three_voters(nodes: u32) -> Self {
        let config = Self::new(nodes);
        Self { settings: Settings { voters_max: 3, ..config.settings }, ..config }
    }

    pub fn member(&self, id: NodeId) -> Member {
        Member {
            id,
            zone: format!("zone{}", (id - 1) % self.zones + 1),
            peer_address: format!("node{id}:1"),
            http: format!("http://node{id}"),
            voter: false,
            memory_bytes: self.memory_bytes,
        }
    }

    /// The configuration of a founder or, past their number, of a node that joins.
    pub fn node(&self, id: NodeId) -> NodeConfig {
        let mut founders: Vec<Member> = (1..=self.nodes).map(|id| self.member(id)).collect();
        choose_voters(&mut founders, self.settings.voters_max);
        if let Some(voters) = &self.voters {
            founders.iter_mut().for_each(|founder| founder.voter = voters.contains(&founder.id));
        }
        NodeConfig {
            seeds: (1..=self.nodes.max(id)).map(|id| self.member(id)).collect(),
            cluster: World::CLUSTER.into(),
            me: founders.get(id as usize - 1).cloned().unwrap_or_else(|| self.member(id)),
            founders,
            shards: self.shards,
            copies: self.copies,
            access: self.access.clone(),
            settings: self.settings.clone(),
            replaces_lost_disk: self.replaces_lost_disk,
        }
    }
}

impl Node {
    /// The ids that a write would find for `terms`; `None` for one that was in no commit up to `at`.
    pub async fn look_up(&self, terms: &TermList, at: Commit, deadline: Instant) -> Result<Vec<Option<Id>>> {
        let mut request = WriteRequest::new(deadline);
        let placeholders: Vec<Id> = terms.iter().map(|term| request.terms.id(term)).collect();
        let found = self.dictionary.look_up(&request, at, self.log().layout().purge.erased_at).await?.ids;
        let resolve = |id: Id| if id.is_temporary() { found[id.counter() as usize] } else { Some(id) };
        Ok(placeholders.into_iter().map(resolve).collect())
    }
}

#[derive(Clone)]
pub struct TestCluster {
    pub world: World,
    pub config: TestConfig,
    nodes: Arc<Mutex<BTreeMap<NodeId, Arc<Node>>>>,
    /// The processes from [`TestCluster::launch`] whose nodes have not started.
    launched: Arc<Mutex<BTreeMap<NodeId, Env>>>,
}

impl TestCluster {
    pub async fn start(world: &World, nodes: u32) -> Self {
        Self::start_with(world, TestConfig::new(nodes)).await
    }

    /// A cluster of which no node has been started.
    pub fn stopped(world: &World, config: TestConfig) -> Self {
        Self { world: world.clone(), config, nodes: Arc::default(), launched: Arc::default() }
    }

    /// Founds a cluster, and returns once every node is ready.
    pub async fn start_with(world: &World, config: TestConfig) -> Self {
        let cluster = Self::stopped(world, config);
        let nodes: Vec<Bootstrap> = (1..=cluster.config.nodes).map(|id| cluster.boot(id)).collect();
        let starts = try_join_all(nodes.iter().map(|node| cluster.start_node(node)));
        let (started, ()) = futures::join!(starts, nodes[0].found_when_possible());
        started.expect("a node starts on an empty disk");
        cluster.wait_ready().await;
        cluster
    }

    /// The same cluster, in the hands of an operator who starts nodes with `--replaces-lost-disk`.
    pub fn replacing_lost_disks(&self) -> Self {
        Self { config: TestConfig { replaces_lost_disk: true, ..self.config.clone() }, ..self.clone() }
    }

    /// Starts a node on whatever its disk holds, after killing it if it runs. A new id joins the cluster.
    /// On an empty disk, this waits until some member can be reached, and panics if none ever can.
    pub async fn restart(&self, id: NodeId) -> Result<Arc<Node>> {
        let started = timeout(PATIENCE, self.start_node(&self.boot(id))).await;
        started.unwrap_or_else(|_| panic!("gave up waiting until node {id} finds its cluster"))
    }

    /// As [`TestCluster::restart`], but if the node has to wait for others, it goes on waiting in the background.
    pub async fn launch(&self, id: NodeId) -> Result<()> {
        let bootstrap = self.boot(id);
        let (cluster, process) = (self.clone(), bootstrap.clone());
        let (sender, started) = oneshot::channel();
        let start = async move {
            if let Err(Err(error)) = sender.send(cluster.start_node(&process).await) {
                panic!("node {id} failed to start after it had waited: {error}");
            }
        };
        self.launched.lock().insert(id, bootstrap.env().clone());
        bootstrap.env().tasks.spawn(start).detach();
        tokio::select! {
            biased;
            started = started => started.expect("nothing kills it meanwhile").map(drop),
            _ = bootstrap.obstacle() => Ok(()),
        }
    }

    /// Starts a process on the node's machine, with a configuration that lists every node so far.
    pub fn boot(&self, id: NodeId) -> Bootstrap {
        let last = self.nodes.lock().keys().copied().fold(id, NodeId::max);
        let config = NodeConfig { seeds: self.config.node(last).seeds, ..self.config.node(id) };
        Bootstrap::new(self.world.start_with_memory(id, self.config.memory_bytes), config)
    }

    /// Starts the node of a process, and counts it among this cluster's.
    pub async fn start_node(&self, bootstrap: &Bootstrap) -> Result<Arc<Node>> {
        let id = bootstrap.env().node;
        let node = bootstrap.start().await.inspect_err(|_| self.world.kill(id))?;
        self.launched.lock().remove(&id);
        self.nodes.lock().insert(id, node.clone());
        Ok(node)
    }

    /// The node's latest process, which may have been killed.
    pub fn node(&self, id: NodeId) -> Arc<Node> {
        self.nodes.lock()[&id].clone()
    }

    pub fn running(&self) -> Vec<Arc<Node>> {
        self.nodes.lock().values().filter(|node| !node.env().tasks.is_shut_down()).cloned().collect()
    }

    pub fn leader(&self) -> Option<NodeId> {
        self.running().iter().map(|node| node.status()).find(|status| status.leader).map(|status| status.id)
    }

    /// The newest layout that any running node knows.
    pub fn layout(&self) -> Arc<Layout> {
        let layouts = self.running().into_iter().map(|node| node.log().layout());
        layouts.max_by_key(|layout| layout.version).expect("a node is running")
    }

    /// A node that has not yet heard that it was given a vote calls itself ready, but is not.
    pub async fn wait_ready(&self) {
        let is_ready = |node: &Arc<Node>| {
            let status = node.status();
            let is_voter = self.layout().placement.member(status.id).is_some_and(|member| member.voter);
            status.state == NodeState::Ready && status.voter == is_voter
        };
        let have_started = || self.launched.lock().values().all(|env| env.tasks.is_shut_down());
        self.wait_until("every running node is ready", || {
            have_started() && self.running().iter().all(is_ready)
        })
        .await;
    }

    /// Panics with every node's status if `holds` never does.
    pub async fn wait_until(&self, what: &str, mut holds: impl FnMut() -> bool) {
        let deadline = Instant::now() + PATIENCE;
        while !holds() {
            if Instant::now() > deadline {
                let statuses: Vec<String> =
                    self.running().iter().map(|node| format!("{:?}", node.status())).collect();
                panic!(
                    "gave up waiting until {what}:\n{}\n{:?}",
                    statuses.join("\n"),
                    self.layout().placement
                );
            }
            sleep(POLL).await;
        }
    }

    /// Inserts triples into the default graph, through node `id`.
    pub async fn insert(&self, id: NodeId, triples: &[[impl AsRef<str>; 3]]) -> Result<Commit> {
        self.change(id, &triples[..0], triples).await
    }

    pub async fn change<T: AsRef<str>>(
        &self,
        id: NodeId,
        deletes: &[[T; 3]],
        inserts: &[[T; 3]],
    ) -> Result<Commit> {
        let mut request = WriteRequest::new(Instant::now() + Duration::from_secs(30));
        let mut quad = |triple: &[T; 3]| {
            let ids = triple.each_ref().map(|term| request.terms.id(TermRef::from_encoded(term.as_ref())));
            Quad { subject: ids[0], predicate: ids[1], object: ids[2], graph: Id::DEFAULT_GRAPH }
        };
        request.deletes = deletes.iter().map(&mut quad).collect();
        request.inserts = inserts.iter().map(&mut quad).collect();
        self.node(id).write(request).await
    }
}

/// The number of rows that match `pattern`, whose relative IRIs begin with `x:/`. The query must succeed.
pub async fn count_rows(node: &Node, pattern: &str) -> usize {
    try_count_rows(node, pattern).await.expect("the query succeeds")
}

/// As [`count_rows`], for a query that may fail.
pub async fn try_count_rows(node: &Node, pattern: &str) -> Result<usize> {
    try_count_rows_as(node, "test".into(), pattern).await
}

/// As [`try_count_rows`], for the client with this name.
pub async fn try_count_rows_as(node: &Node, client: String, pattern: &str) -> Result<usize> {
    struct Count(usize);
    impl AnswerSink for Count {
        async fn rows(&mut self, batch: AnswerRows) -> Result<()> {
            self.0 += batch.rows;
            Ok(())
        }
    }
    let request = QueryRequest { client, ..query_request(node, &format!("SELECT * {{ {pattern} }}")) };
    Ok(node.query(request, || Ok(Count(0))).await?.sink.0)
}

pub fn query_request(node: &Node, text: &str) -> QueryRequest {
    let query = hexad_sparql::parse_query(text, Some("x:/"));
    QueryRequest {
        id: node.env().random.u64(),
        query: query.expect("the pattern parses").into(),
        union_default_graph: false,
        deadline: Instant::now() + Duration::from_secs(30),
        explain: Explain::No,
        restartable: true,
        client: "test".into(),
        scope: crate::ReadScope::LATEST,
        overlay: None,
        held_bytes: 0,
        held_up: Duration::ZERO,
    }
}
