//! What a request has waited for, on all the nodes that worked on it.
//!
//! A request has an [`Account`], which its tasks inherit. Each wait is charged for its length, less whatever was charged
//! meanwhile. So waits that overlap count once, a wait within another counts before the outer one, and of a hundred calls
//! the last to be answered pays for the time that it was alone. A peer keeps an account for each call of a query, and
//! sends it back with the reply. The call's charge is then divided as the peer's time was.

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use hexad_model::NodeId;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

tokio::task_local! {
    static CURRENT: Option<Account>;
}

fn current() -> Option<Account> {
    CURRENT.try_with(Option::clone).ok().flatten()
}

/// What a request can wait for. The list is part of the format.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Wait {
    /// Computing, and whatever has no other name.
    #[default]
    Work,
    /// To be let in, or for its turn.
    Admission,
    /// For the log to confirm which commit is the latest.
    Snapshot,
    /// For a connection to open.
    Connection,
    /// From sending a call until its reply is read, less the time that its handler took.
    Network,
    /// For a call that was given up, or failed.
    Unanswered,
    /// For a replica to have the snapshot's commit.
    Feed,
    /// In the scheduler's queue.
    Core,
    Disk,
    /// For a streamed answer to be taken.
    Client,
}

impl Wait {
    pub const ALL: [Self; 10] = [
        Self::Work,
        Self::Admission,
        Self::Snapshot,
        Self::Connection,
        Self::Network,
        Self::Unanswered,
        Self::Feed,
        Self::Core,
        Self::Disk,
        Self::Client,
    ];

    pub fn name(self) -> &'static str {
        match self {
            Self::Work => "work",
            Self::Admission => "admission",
            Self::Snapshot => "snapshot",
            Self::Connection => "connection",
            Self::Network => "network",
            Self::Unanswered => "unanswered",
            Self::Feed => "feed",
            Self::Core => "core",
            Self::Disk => "disk",
            Self::Client => "client",
        }
    }

    /// Charges the current account, if there is one, for the time until the result is dropped.
    pub fn begin(self) -> Waiting {
        Waiting::begin(self, None)
    }

    /// Charges the current account for the time that `step` takes.
    pub async fn during<F: Future>(self, step: F) -> F::Output {
        let _waiting = self.begin();
        step.await
    }
}

/// The largest single charge.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Longest {
    pub micros: u32,
    pub wait: Wait,
    pub node: NodeId,
}

/// Where the time of a request, or of one of its calls, went. Times are in microseconds.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spent {
    /// By [`Wait`]. They add up to the time that has passed.
    micros: [u32; Wait::ALL.len()],
    pub longest: Longest,
}

impl Spent {
    pub fn on(&self, wait: Wait) -> Duration {
        Duration::from_micros(self.micros[wait as usize].into())
    }

    pub fn total(&self) -> Duration {
        Duration::from_micros(self.total_micros())
    }

    fn total_micros(&self) -> u64 {
        self.micros.iter().copied().map(u64::from).sum()
    }

    fn add(&mut self, wait: Wait, node: NodeId, micros: u64) {
        let micros = u32::try_from(micros).unwrap_or(u32::MAX);
        self.micros[wait as usize] = self.micros[wait as usize].saturating_add(micros);
        self.note(Longest { micros, wait, node });
    }

    fn note(&mut self, charge: Longest) {
        if charge.micros > self.longest.micros {
            self.longest = charge;
        }
    }

    /// Adds `other`, cut down in proportion so that it comes to `micros`.
    fn add_part_of(&mut self, other: &Self, micros: u64) {
        let whole = other.total_micros().max(micros).max(1);
        let part = |of: u32| (u128::from(of) * u128::from(micros) / u128::from(whole)) as u32;
        for (sum, &added) in self.micros.iter_mut().zip(&other.micros) {
            *sum = sum.saturating_add(part(added));
        }
        self.note(Longest { micros: part(other.longest.micros), ..other.longest });
    }
}

#[derive(Clone)]
pub struct Account(Arc<Books>);

struct Books {
    node: NodeId,
    began: Instant,
    entries: Mutex<Entries>,
}

#[derive(Default)]
struct Entries {
    spent: Spent,
    /// The charges for calls once more, by the names of their messages.
    calls: Vec<(&'static str, Duration)>,
}

fn micros_since(instant: Instant) -> u64 {
    instant.elapsed().as_micros() as u64
}

impl Account {
    /// For a request that came to `node` at the time `began`.
    pub fn new(node: NodeId, began: Instant) -> Self {
        Self(Arc::new(Books { node, began, entries: Mutex::default() }))
    }

    /// Makes this the current account while `work` runs, and that of the tasks which it starts.
    pub fn scope<F: Future>(&self, work: F) -> impl Future<Output = F::Output> + use<F> {
        CURRENT.scope(Some(self.clone()), work)
    }

    /// For a wait that was over before the account was opened.
    pub fn charge(&self, wait: Wait, time: Duration) {
        self.0.entries.lock().spent.add(wait, self.0.node, time.as_micros() as u64);
    }

    /// Up to now.
    pub fn spent(&self) -> Spent {
        let mut spent = self.0.entries.lock().spent.clone();
        spent.add(Wait::Work, self.0.node, micros_since(self.0.began).saturating_sub(spent.total_micros()));
        spent
    }

    /// How much of the time went to this node's calls to others, by the names of their messages.
    pub fn calls(&self) -> Vec<(&'static str, Duration)> {
        self.0.entries.lock().calls.clone()
    }
}

/// Gives the current account to `work`, which is to run in another task.
pub(crate) fn inherit<T: 'static>(work: BoxFuture<'static, T>) -> BoxFuture<'static, T> {
    match current() {
        None => work,
        account => Box::pin(CURRENT.scope(account, work)),
    }
}

/// For starting a task that serves other requests too.
pub(crate) fn without_account<T>(start: impl FnOnce() -> T) -> T {
    CURRENT.sync_scope(None, start)
}

/// A wait that is under way. It is charged when it is dropped.
#[must_use]
pub struct Waiting(Option<Open>);

struct Open {
    account: Account,
    wait: Wait,
    /// The peer and the message's name.
    call: Option<(NodeId, &'static str)>,
    began: Instant,
    charged_before_micros: u64,
}

impl Waiting {
    pub(crate) const NOTHING: Self = Self(None);

    pub(crate) fn begin(wait: Wait, call: Option<(NodeId, &'static str)>) -> Self {
        Self(current().map(|account| {
            let charged_before_micros = account.0.entries.lock().spent.total_micros();
            Open { account, wait, call, began: Instant::now(), charged_before_micros }
        }))
    }

    /// Ends the wait for a call. It waited for its connection until `sent`, and its handler's time went as in `there`.
    pub(crate) fn answered(mut self, sent: Option<Instant>, mut there: Spent) {
        let Some(open) = self.0.take() else { return };
        let (node, unsent) = (open.node(), sent.map_or(Duration::ZERO, |sent| sent - open.began));
        there.add(Wait::Connection, node, unsent.as_micros() as u64);
        there.add(Wait::Network, node, micros_since(open.began).saturating_sub(there.total_micros()));
        open.close(|spent, micros| spent.add_part_of(&there, micros));
    }
}

impl Open {
    fn node(&self) -> NodeId {
        self.call.map_or(self.account.0.node, |(node, _)| node)
    }

    fn close(&self, charge: impl FnOnce(&mut Spent, u64)) {
        let Entries { spent, calls } = &mut *self.account.0.entries.lock();
        let micros =
            micros_since(self.began).saturating_sub(spent.total_micros() - self.charged_before_micros);
        charge(spent, micros);
        let Some((_, name)) = self.call else { return };
        match calls.iter_mut().find(|(known, _)| *known == name) {
            Some((_, time)) => *time += Duration::from_micros(micros),
            None => calls.push((name, Duration::from_micros(micros))),
        }
    }
}

impl Drop for Waiting {
    fn drop(&mut self) {
        if let Some(open) = &self.0 {
            open.close(|spent, micros| spent.add(open.wait, open.node(), micros));
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use hexad_model::Format;
    use tokio::time::{sleep, timeout};

    use super::*;
    use crate::{Env, Message, TrafficClass, sim};

    /// The last node of the `way` waits for its feed.
    #[derive(Serialize, Deserialize)]
    struct Pass {
        way: Vec<NodeId>,
        feed_ms: u64,
    }

    impl Message for Pass {
        const NAME: &'static str = "pass";
        const TRAFFIC_CLASS: TrafficClass = TrafficClass::Query;
        type Reply = ();
    }

    async fn pass(env: Env, Pass { way, feed_ms }: Pass) -> hexad_model::Result<()> {
        let Some((&next, rest)) = way.split_first() else {
            Wait::Feed.during(sleep(Duration::from_millis(feed_ms))).await;
            return Ok(());
        };
        env.net.call(next, Pass { way: rest.into(), feed_ms }).await
    }

    fn start(world: &sim::World, format: Format) -> Env {
        let envs = [1, 2, 3, 4].map(|node| world.start(node));
        for env in &envs {
            let own = env.clone();
            env.net.format().raise(format);
            env.net.handle(move |_, message| Box::pin(pass(own.clone(), message)));
        }
        envs[0].clone()
    }

    /// Node 4, which is reached through node 3, is the slowest. The calls are made by a task of their own.
    async fn spent_on_two_calls(env: &Env, patience_ms: u64) -> (Spent, Duration) {
        let (account, began) = (Account::new(1, Instant::now()), Instant::now());
        let calls = [(vec![2], 100), (vec![3, 4], 900)]
            .map(|(way, feed_ms)| pass(env.clone(), Pass { way, feed_ms }));
        let calls = timeout(Duration::from_millis(patience_ms), join_all(calls));
        _ = account.scope(async { env.tasks.spawn(calls).await }).await;
        (account.spent(), began.elapsed())
    }

    #[test]
    fn the_slowest_of_several_calls_is_traced_to_the_node_and_the_cause_behind_it() {
        sim::run(1, async |world| {
            let (spent, elapsed) = spent_on_two_calls(&start(&world, Format::V17), 2000).await;
            assert_eq!((spent.longest.wait, spent.longest.node), (Wait::Feed, 4));
            assert!((850..=900).contains(&spent.on(Wait::Feed).as_millis()), "{spent:?}");
            assert!(!spent.on(Wait::Connection).is_zero(), "{spent:?}");
            assert_eq!(spent.total(), elapsed);
        });
    }

    #[test]
    fn a_call_that_is_given_up_names_its_node() {
        sim::run(1, async |world| {
            let (spent, _) = spent_on_two_calls(&start(&world, Format::V17), 500).await;
            assert_eq!((spent.longest.wait, spent.longest.node), (Wait::Unanswered, 3));
        });
    }

    #[test]
    fn in_format_16_no_peer_sends_its_account() {
        sim::run(1, async |world| {
            let (spent, _) = spent_on_two_calls(&start(&world, Format::V16), 2000).await;
            assert_eq!((spent.longest.wait, spent.longest.node), (Wait::Network, 3));
            assert!(spent.on(Wait::Feed).is_zero());
        });
    }
}
