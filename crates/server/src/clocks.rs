//! The time by which tokens expire, and the audit is dated. One machine's clock may be wrong, so a node also asks the voters for theirs.

use std::future::ready;
use std::time::{Duration, SystemTime};

use futures::future::join_all;
use hexad_model::Member;
use hexad_node::Node;
use hexad_runtime::{Env, Message, TrafficClass};
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, MutexGuard};
use tokio::time::{Instant, timeout};

const ASK_INTERVAL: Duration = Duration::from_secs(10);
/// Requests whose tokens expire wait this long in each interval, while a voter is frozen.
const ANSWER_TIME_MAX: Duration = Duration::from_millis(250);
/// Clocks that differ by no more than this agree.
pub const TOLERANCE: Duration = Duration::from_secs(2);

#[derive(Serialize, Deserialize)]
struct AskTime;

impl Message for AskTime {
    const NAME: &'static str = "server.time";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    type Reply = SystemTime;
}

/// A time, and when it was that time.
#[derive(Clone, Copy)]
pub struct Reading(SystemTime, Instant);

impl Reading {
    pub fn now(self) -> SystemTime {
        self.0 + self.1.elapsed()
    }
}

#[derive(Default)]
struct Readings {
    asked_at: Option<Instant>,
    /// The last median of a majority.
    median: Option<Reading>,
    /// The last time on which a majority agreed. Of two that answer, the median may be the one that is wrong.
    consensus: Option<Reading>,
}

pub struct Clocks(Mutex<Readings>);

impl Clocks {
    pub fn new(env: &Env) -> Self {
        let clock = env.clock;
        env.net.handle(move |_, AskTime| ready(Ok(clock.now())));
        Self(Mutex::default())
    }

    /// The median of the voters' clocks, or this node's own until most of them have answered once.
    pub async fn agreed(&self, node: &Node) -> SystemTime {
        self.read(node, ASK_INTERVAL).await.median.map_or_else(|| node.env().clock.now(), Reading::now)
    }

    /// The last time on which most voters agreed. Until they have, each call asks them.
    pub async fn consensus(&self, node: &Node) -> Option<Reading> {
        let interval = self.0.lock().await.consensus.map_or(Duration::ZERO, |_| ASK_INTERVAL);
        self.read(node, interval).await.consensus
    }

    async fn read(&self, node: &Node, interval: Duration) -> MutexGuard<'_, Readings> {
        let (mut readings, env) = (self.0.lock().await, node.env());
        if readings.asked_at.is_none_or(|at| at.elapsed() >= interval) {
            let ask = async |voter: &Member| {
                let time = timeout(ANSWER_TIME_MAX, env.net.call(voter.id, AskTime)).await.ok()?.ok()?;
                Some(Reading(time, Instant::now()))
            };
            let began = Instant::now();
            let answers = join_all(node.log().layout().placement.voters().map(ask)).await;
            let mut times = Vec::from_iter(answers.iter().flatten());
            times.sort_unstable_by_key(|it| it.0);
            if 2 * times.len() > answers.len() {
                readings.median = Some(*times[times.len() / 2]);
            }
            // If this node was paused meanwhile, the answers are old.
            let majorities = times.windows(answers.len() / 2 + 1).filter(|_| began.elapsed() < TOLERANCE);
            let agreeing = majorities.filter(|it| it[it.len() - 1].0 <= it[0].0 + TOLERANCE);
            readings.consensus = agreeing.map(|it| *it[it.len() / 2]).next().or(readings.consensus);
            readings.asked_at = Some(Instant::now());
        }
        readings
    }

    /// How long it is until `end`. `None` if that has come, by the voters' clocks or by this node's.
    pub async fn left_until(&self, node: &Node, end: SystemTime) -> Option<Duration> {
        let now = self.agreed(node).await.max(node.env().clock.now());
        end.duration_since(now).ok().filter(|left| !left.is_zero())
    }
}
