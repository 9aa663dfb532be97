//! The cluster as a client sees it: any node will do for the log, and any replica for a shard.
//!
//! The callers are plain threads, so everything here blocks.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use hexad_model::{Commit, Epoch, Error, Layout, NodeId, Result, Shard, ShardId};
use hexad_node::load::{ADDRESSEE_HEADER, Call, GetEpoch, GetLayout, addressee};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::progress::Stop;

/// How long to keep trying when nothing that could answer does.
pub(crate) const PATIENCE: Duration = Duration::from_secs(30);
pub(crate) const RETRY_PAUSE: Duration = Duration::from_millis(200);
const SLOW_FAILURE: Duration = Duration::from_secs(1);
/// A node that was slow to fail is tried last for this long, so that a frozen one costs few timeouts.
const SUSPECT_FOR: Duration = Duration::from_secs(10);
/// The node that the user named, whose own id we need not know.
const ENDPOINT: NodeId = NodeId::MAX;
/// How many other nodes are asked for what any node can answer, in one round.
const STAND_INS_MAX: usize = 4;

/// Where a cluster is, and an HTTP client that carries the credentials for it.
#[derive(Clone)]
pub struct Connection {
    pub http: reqwest::Client,
    /// Any node's base URL.
    pub endpoint: String,
}

pub(crate) struct Cluster {
    pub connection: Connection,
    pub runtime: tokio::runtime::Handle,
    pub stop: Arc<Stop>,
    /// The endpoint's. Only nodes of this epoch are listened to.
    epoch: Epoch,
    layout: Mutex<Arc<Layout>>,
    failed_at: Mutex<FxHashMap<NodeId, Instant>>,
}

impl Cluster {
    pub async fn connect(mut connection: Connection) -> Result<Self> {
        connection.endpoint.truncate(connection.endpoint.trim_end_matches('/').len());
        let Connection { http, endpoint } = &connection;
        let epoch = post::<GetEpoch>(http, endpoint, None, encode(&GetEpoch)?).await?;
        let request = encode(&GetLayout { at_least: 0 })?;
        let layout = post::<GetLayout>(http, endpoint, Some(addressee(epoch, None)), request).await?;
        Ok(Self {
            connection,
            runtime: tokio::runtime::Handle::current(),
            stop: Arc::default(),
            epoch,
            layout: Mutex::new(Arc::new(layout)),
            failed_at: Mutex::default(),
        })
    }

    /// The newest that was fetched.
    pub fn layout(&self) -> Arc<Layout> {
        self.layout.lock().clone()
    }

    /// A layout that includes every change up to the commit `at_least`.
    pub fn fetch_layout(&self, at_least: Commit) -> Result<Arc<Layout>> {
        let fetched = self.ask_anyone(&GetLayout { at_least })?;
        let mut layout = self.layout.lock();
        if fetched.version > layout.version {
            *layout = Arc::new(fetched);
        }
        Ok(layout.clone())
    }

    pub fn ask_anyone<C: Call>(&self, call: &C) -> Result<C::Reply> {
        self.ask_in_turn(call, || {
            use rand::seq::IndexedRandom;
            let layout = self.layout();
            let others = layout.placement.members().choose_multiple(&mut rand::rng(), STAND_INS_MAX);
            Ok(std::iter::once(ENDPOINT).chain(others.map(|member| member.id)).collect())
        })
    }

    /// Asks a random replica, so that all of them share the work.
    pub fn ask_shard<C: Call>(&self, shard: ShardId, call: &C) -> Result<C::Reply> {
        let mut is_retry = false;
        let reply = self.ask_in_turn(call, || {
            use rand::seq::SliceRandom;
            self.stop.check()?;
            let layout = if is_retry { self.fetch_layout(0)? } else { self.layout() };
            is_retry = true;
            let mut nodes: Vec<_> =
                layout.placement.shard(shard).into_iter().flat_map(Shard::serving).collect();
            nodes.shuffle(&mut rand::rng());
            Ok(nodes)
        });
        reply.map_err(|error| match error {
            Error::Unavailable(reason) => Error::Unavailable(format!("shard {shard}: {reason}")),
            other => other,
        })
    }

    fn ask_in_turn<C: Call>(
        &self,
        call: &C,
        mut round: impl FnMut() -> Result<Vec<NodeId>>,
    ) -> Result<C::Reply> {
        let request = encode(call)?;
        let started = Instant::now();
        let mut failure = Error::Unavailable("no node serves it".into());
        loop {
            let mut nodes = round()?;
            nodes.sort_by_key(|&node| self.is_suspect(node));
            for node in nodes {
                match self.runtime.block_on(self.post_to::<C>(node, request.clone())) {
                    Err(error @ Error::Unavailable(_)) => failure = error,
                    reply => return reply,
                }
                if started.elapsed() > PATIENCE {
                    break;
                }
            }
            if started.elapsed() > PATIENCE {
                return Err(failure);
            }
            std::thread::sleep(RETRY_PAUSE);
        }
    }

    /// One try at one node.
    pub async fn ask<C: Call>(&self, node: NodeId, call: &C) -> Result<C::Reply> {
        self.post_to::<C>(node, encode(call)?).await
    }

    async fn post_to<C: Call>(&self, node: NodeId, request: Bytes) -> Result<C::Reply> {
        let (url, addressee) = (self.url_of(node)?, self.addressee(node));
        self.watch(node, post::<C>(&self.connection.http, &url, Some(addressee), request)).await
    }

    /// The value of [`ADDRESSEE_HEADER`] in a request to `node`.
    pub fn addressee(&self, node: NodeId) -> String {
        addressee(self.epoch, Some(node).filter(|&node| node != ENDPOINT))
    }

    /// Suspects `node` if a request to it is slow to fail. One that fails at once costs nothing to try again.
    pub async fn watch<T>(&self, node: NodeId, request: impl Future<Output = Result<T>>) -> Result<T> {
        let started = Instant::now();
        let reply = request.await;
        if reply.is_err() && started.elapsed() > SLOW_FAILURE {
            self.failed_at.lock().insert(node, Instant::now());
        }
        reply
    }

    pub fn url_of(&self, node: NodeId) -> Result<String> {
        match self.layout().placement.member(node) {
            Some(member) => Ok(member.http.trim_end_matches('/').to_owned()),
            None if node == ENDPOINT => Ok(self.connection.endpoint.clone()),
            None => Err(Error::Unavailable(format!("node {node} has left the cluster"))),
        }
    }

    pub fn is_suspect(&self, node: NodeId) -> bool {
        self.failed_at.lock().get(&node).is_some_and(|failed| failed.elapsed() < SUSPECT_FOR)
    }
}

fn encode(call: &impl Call) -> Result<Bytes> {
    postcard::to_stdvec(call).map(Bytes::from).map_err(|error| Error::Internal(error.to_string()))
}

async fn post<C: Call>(
    http: &reqwest::Client,
    base: &str,
    addressee: Option<String>,
    body: Bytes,
) -> Result<C::Reply> {
    let mut request = http.post(format!("{base}{}", C::PATH)).timeout(C::TIMEOUT).body(body);
    if let Some(addressee) = addressee {
        request = request.header(ADDRESSEE_HEADER, addressee);
    }
    let reply = send(base, request).await?;
    let strange = |_| Error::Invalid(format!("{base} does not answer like a node of this version of hexad"));
    postcard::from_bytes(&reply).map_err(strange)
}

/// Whatever another node or a later try might do better is [`Error::Unavailable`].
pub(crate) async fn send(base: &str, request: reqwest::RequestBuilder) -> Result<Bytes> {
    let broken = |error: reqwest::Error| {
        let causes = std::iter::successors(Some(&error as &dyn std::error::Error), |cause| cause.source());
        Error::Unavailable(format!("{base}: {}", causes.last().unwrap_or(&error)))
    };
    let response = request.header("content-type", "application/octet-stream").send().await.map_err(broken)?;
    let status = response.status();
    let body = response.bytes().await.map_err(broken)?;
    if status.is_success() {
        return Ok(body);
    }
    let problem: serde_json::Value = serde_json::from_slice(&body).unwrap_or_default();
    let message = format!("{base} answered {status}: {}", problem["detail"].as_str().unwrap_or("no details"));
    let is_our_fault = status.is_client_error() && status != reqwest::StatusCode::TOO_MANY_REQUESTS;
    Err(if is_our_fault { Error::Invalid(message) } else { Error::Unavailable(message) })
}
