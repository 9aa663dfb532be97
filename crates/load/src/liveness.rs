//! Tells a silent node from a slow request, so that a load does not wait out a frozen node's timeouts.
//!
//! A lookup or an upload may rightly take many seconds. So while a request is outstanding, its node is pinged, and
//! the request is given up as soon as a ping goes unanswered.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use hexad_model::{Error, Member, NodeId, Result};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::{sleep, timeout};

/// The gap between a request's pings doubles, or they would add most to the work of a node that is behind already.
const PING_GAP_MIN: Duration = Duration::from_millis(200);
const PING_GAP_MAX: Duration = Duration::from_secs(3);
/// A replica that is wrongly passed over must later fetch the files, or copy its whole shard. So the longer a load has run, the longer
/// it waits for a ping: this part of its age, within these bounds.
const AGE_PER_PING_TIMEOUT: u32 = 10;
const PING_TIMEOUT_MIN: Duration = Duration::from_millis(800);
const PING_TIMEOUT_MAX: Duration = Duration::from_secs(15);
/// A node that answers pings, but took this long to fail a request, may be cut off from the other nodes.
const SLOW_FAILURE: Duration = Duration::from_secs(1);
/// It is then tried last for this long.
const SUSPECT_FOR: Duration = Duration::from_secs(10);
/// A roll call may have to open hundreds of connections.
const ROLL_CALL_TIMEOUT_MIN: Duration = Duration::from_secs(3);
const ROLL_CALL_LIFETIME: Duration = Duration::from_secs(8);

/// Which nodes are not worth waiting for.
pub(crate) struct Liveness {
    http: reqwest::Client,
    started: Instant,
    /// Those that missed a ping, and have not answered one since. Each has the time of its last miss.
    silent: Arc<Mutex<FxHashMap<NodeId, Instant>>>,
    /// The longest that an answer to a ping has taken. If this machine or the network is busy, every node seems slow.
    slowest_ping: Arc<Mutex<Duration>>,
    slow_to_fail_at: Mutex<FxHashMap<NodeId, Instant>>,
    last_roll_call: tokio::sync::Mutex<Option<(Instant, Vec<NodeId>)>>,
}

impl Liveness {
    pub fn new(http: reqwest::Client) -> Self {
        Self {
            http,
            started: Instant::now(),
            silent: Arc::default(),
            slowest_ping: Arc::default(),
            slow_to_fail_at: Mutex::default(),
            last_roll_call: Default::default(),
        }
    }

    pub fn is_suspect(&self, node: NodeId) -> bool {
        self.silent.lock().contains_key(&node)
            || self.slow_to_fail_at.lock().get(&node).is_some_and(|failed| failed.elapsed() < SUSPECT_FOR)
    }

    pub fn has_stalled_since(&self, node: NodeId, since: Instant) -> bool {
        [&self.silent, &self.slow_to_fail_at].iter().any(|failures| failures.lock().get(&node) > Some(&since))
    }

    /// Those of `members` that answer no ping. Threads that ask at about the same time share one round.
    pub async fn roll_call(&self, members: &[Member]) -> Vec<NodeId> {
        let mut last = self.last_roll_call.lock().await;
        if let Some((_, silent)) = last.as_ref().filter(|(ended, _)| ended.elapsed() < ROLL_CALL_LIFETIME) {
            return silent.clone();
        }
        let ask = async |member: &Member| {
            let answer = timeout(
                self.ping_timeout(ROLL_CALL_TIMEOUT_MIN),
                ping(&self.http, member.http.trim_end_matches('/')),
            );
            (answer.await != Ok(true)).then_some(member.id)
        };
        let silent = Vec::from_iter(join_all(members.iter().map(ask)).await.into_iter().flatten());
        *last = Some((Instant::now(), silent.clone()));
        silent
    }

    /// Whether a node runs at the URL `base`, whether or not it can serve. A proxy that has none behind it does not pass.
    pub async fn is_healthy(&self, base: &str) -> bool {
        let request = self.http.get(format!("{}/health", base.trim_end_matches('/')));
        request.timeout(ROLL_CALL_TIMEOUT_MIN).send().await.is_ok_and(|reply| reply.status().is_success())
    }

    fn ping_timeout(&self, at_least: Duration) -> Duration {
        at_least.max(2 * *self.slowest_ping.lock()).clamp(PING_TIMEOUT_MIN, PING_TIMEOUT_MAX)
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
                if matches!(reply, Ok(_) | Err(Error::Overloaded(_))) {
                    self.silent.lock().remove(&node);
                } else if started.elapsed() > SLOW_FAILURE {
                    self.note_slow(node);
                }
                reply
            }
            pinged_at = self.silence(base) => {
                self.suspect_until_heard(node, base, pinged_at);
                Err(Error::Timeout(format!("{base} has fallen silent")))
            }
        }
    }

    /// Returns once a ping has gone unanswered, with the time at which that was sent.
    async fn silence(&self, base: &str) -> Instant {
        let mut gap = PING_GAP_MIN;
        loop {
            sleep(gap).await;
            let (sent, allowed) =
                (Instant::now(), self.ping_timeout(self.started.elapsed() / AGE_PER_PING_TIMEOUT));
            // A refused connection counts as an answer, since requests to such a node cost no time.
            if timeout(allowed, ping(&self.http, base)).await.is_err() {
                return sent;
            }
            note_answer(&self.slowest_ping, sent);
            gap = PING_GAP_MAX.min(2 * gap);
        }
    }

    fn suspect_until_heard(&self, node: NodeId, base: &str, pinged_at: Instant) {
        if self.silent.lock().insert(node, Instant::now()).is_some() {
            return;
        }
        let (http, base) = (self.http.clone(), base.to_owned());
        let (silent, slowest_ping) = (self.silent.clone(), self.slowest_ping.clone());
        tokio::runtime::Handle::current().spawn(async move {
            while timeout(PING_TIMEOUT_MAX, ping(&http, &base)).await.is_err() {}
            note_answer(&slowest_ping, pinged_at);
            silent.lock().remove(&node);
        });
    }
}

fn note_answer(slowest_ping: &Mutex<Duration>, pinged_at: Instant) {
    let mut slowest = slowest_ping.lock();
    *slowest = pinged_at.elapsed().max(*slowest);
}

/// Whether anything answered.
async fn ping(http: &reqwest::Client, base: &str) -> bool {
    http.get(format!("{base}/health")).send().await.is_ok()
}
