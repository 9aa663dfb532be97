//! Tells a silent node from a slow request, so that a load does not wait out a frozen node's timeouts.
//!
//! A lookup or an upload may rightly take many seconds. So while a request is outstanding, its node is pinged, and
//! the request is given up as soon as a ping goes unanswered.

use std::sync::Arc;
use std::time::{Duration, Instant};

use hexad_model::{Error, NodeId, Result};
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::time::{sleep, timeout};

const PING_GAP: Duration = Duration::from_millis(200);
/// A replica that is wrongly passed over must later fetch the files, or copy its whole shard. So the longer a load has run, the longer
/// it waits for a ping: this part of its age, within these bounds.
const AGE_PER_PING_TIMEOUT: u32 = 10;
const PING_TIMEOUT_MIN: Duration = Duration::from_millis(800);
const PING_TIMEOUT_MAX: Duration = Duration::from_secs(15);
/// A node that answers pings, but took this long to fail a request, may be cut off from the other nodes.
const SLOW_FAILURE: Duration = Duration::from_secs(1);
/// It is then tried last for this long.
const SUSPECT_FOR: Duration = Duration::from_secs(10);

/// Which nodes are not worth waiting for.
pub(crate) struct Liveness {
    http: reqwest::Client,
    started: Instant,
    /// Those that missed a ping, and have not answered one since.
    silent: Arc<Mutex<FxHashSet<NodeId>>>,
    slow_to_fail_at: Mutex<FxHashMap<NodeId, Instant>>,
}

impl Liveness {
    pub fn new(http: reqwest::Client) -> Self {
        Self { http, started: Instant::now(), silent: Arc::default(), slow_to_fail_at: Mutex::default() }
    }

    pub fn is_suspect(&self, node: NodeId) -> bool {
        self.silent.lock().contains(&node)
            || self.slow_to_fail_at.lock().get(&node).is_some_and(|failed| failed.elapsed() < SUSPECT_FOR)
    }

    /// Has `node` tried last for a while, although it answers pings.
    pub fn note_slow(&self, node: NodeId) {
        self.slow_to_fail_at.lock().insert(node, Instant::now());
    }

    /// Awaits a request to `node`, whose URL is `base`, unless the node falls silent first.
    pub async fn watch<T>(
        &self,
        node: NodeId,
        base: &str,
        request: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let started = Instant::now();
        tokio::select! {
            biased;
            reply = request => {
                if reply.is_ok() {
                    self.silent.lock().remove(&node);
                } else if started.elapsed() > SLOW_FAILURE {
                    self.note_slow(node);
                }
                reply
            }
            () = self.silence(base) => {
                self.suspect_until_heard(node, base);
                Err(Error::Timeout(format!("{base} has fallen silent")))
            }
        }
    }

    /// Returns once a ping has gone unanswered.
    async fn silence(&self, base: &str) {
        loop {
            sleep(PING_GAP).await;
            let allowed =
                (self.started.elapsed() / AGE_PER_PING_TIMEOUT).clamp(PING_TIMEOUT_MIN, PING_TIMEOUT_MAX);
            if timeout(allowed, ping(&self.http, base)).await.is_err() {
                return;
            }
        }
    }

    fn suspect_until_heard(&self, node: NodeId, base: &str) {
        if !self.silent.lock().insert(node) {
            return;
        }
        let (http, base, silent) = (self.http.clone(), base.to_owned(), self.silent.clone());
        tokio::runtime::Handle::current().spawn(async move {
            while timeout(PING_TIMEOUT_MAX, ping(&http, &base)).await.is_err() {}
            silent.lock().remove(&node);
        });
    }
}

/// A refused connection counts as an answer, since requests to such a node cost no time.
async fn ping(http: &reqwest::Client, base: &str) {
    let _ = http.get(format!("{base}/health")).send().await;
}
