//! Tells a commit log that is out of reach from one whose voters, or whose caller, hardly get a core.
//!
//! The log's client gives up after a fixed time, and cannot know why nobody answered. The failure detector can.

use std::time::Duration;

use hexad_log::{ReadPoint, Warrant};
use hexad_model::{Error, NodeId, Result};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::Node;

/// A write that meets overload tries again after this long, and this often at most, as an update does.
const RETRY_GAP: Duration = Duration::from_millis(250);
const TRIES_MAX: u32 = 40;

/// Writers are slowed, not refused. So this repeats a `step` that comes before a write, while overload makes it fail
/// and there is time for another try. The step must change nothing.
pub async fn despite_overload<T, F>(deadline: Instant, step: impl Fn() -> F) -> Result<T>
where
    F: Future<Output = Result<T>>,
{
    for _ in 1..TRIES_MAX {
        let began = Instant::now();
        match step().await {
            Err(Error::Overloaded(_)) if Instant::now() + RETRY_GAP + began.elapsed() * 2 < deadline => {}
            outcome => return outcome,
        }
        sleep(RETRY_GAP).await;
    }
    step().await
}

impl Node {
    /// The snapshot for a client's request.
    pub async fn read_commit(&self, deadline: Instant) -> Result<ReadPoint> {
        match timeout_at(deadline, self.log().read_commit()).await {
            Ok(outcome) => self.unless_log_is_late(outcome, deadline).await,
            Err(_) => Err(self.out_of_time("waiting for the commit log")),
        }
    }

    /// A snapshot for a write to read, before it commits.
    pub async fn permitted_snapshot(&self, deadline: Instant) -> Result<ReadPoint> {
        self.if_permitted(self.read_commit(deadline).await?).await
    }

    /// Fails if the client's rights ended before `at`. The check at the commit is too late for what a write reads, since
    /// its errors and its `SERVICE` calls tell of that.
    pub(crate) async fn if_permitted(&self, at: ReadPoint) -> Result<ReadPoint> {
        if let Some(warrant) = Warrant::current() {
            warrant.check(&*self.log().layout_at_least(at.layout_version).await?)?;
            warrant.check_expiry()?;
        }
        Ok(at)
    }

    /// The error for a request that has met its deadline, and has changed nothing. If the log is out of reach, it names
    /// the machines, as it would have with more time. Otherwise it is a timeout with this `detail`.
    pub fn out_of_time(&self, detail: &str) -> Error {
        match self.log().hold_up() {
            None => Error::Timeout(detail.into()),
            // There is no time left to find out whether the voters are only short of cores.
            Some(hold_up) if self.peers().is_crowded() => Error::Timeout(format!("{detail}; {hold_up}")),
            Some(hold_up) => Error::LogUnanswered(hold_up),
        }
    }

    /// Turns a failure to reach the log into overload, if pings are late and a majority of the voters is alive, in
    /// touch and able to vote. Both errors say that nothing has changed.
    pub async fn unless_log_is_late<T>(&self, outcome: Result<T>, deadline: Instant) -> Result<T> {
        let error = match outcome {
            Err(error @ Error::LogUnanswered(_)) if self.peers().is_crowded() => error,
            outcome => return outcome,
        };
        let mut voters: Vec<NodeId> = self.log().layout().placement.voters().map(|voter| voter.id).collect();
        let (majority, time_max) = (voters.len() / 2 + 1, (deadline - Instant::now()) * 3 / 4);
        // These answer their pings, but more cores would not help them. The error says what would.
        let hindered = self.log().hindered_voters();
        voters.retain(|voter| !hindered.contains(voter));
        let has_majority = Box::pin(timeout(time_max, self.can_meet(majority, &voters))).await;
        let not_lost = || voters.iter().filter(|&&voter| !self.peers().is_lost(voter)).count();
        if !has_majority.unwrap_or_else(|_| not_lost() >= majority) {
            return Err(error);
        }
        Err(Error::Overloaded("the nodes are so short of cores that the commit log answers too late".into()))
    }

    /// Whether `majority` of the `voters` answer this node, unless they say that they do not answer each other.
    async fn can_meet(&self, majority: usize, voters: &[NodeId]) -> bool {
        let alive = async { self.peers().are_alive(majority, voters).await.then_some(()).ok_or(()) };
        let joined = async { (!self.peers().are_parted(majority, voters).await).then_some(()).ok_or(()) };
        tokio::try_join!(biased; alive, joined).is_ok()
    }
}

#[cfg(test)]
mod tests {
    use hexad_runtime::sim::{self, World};

    use super::*;
    use crate::testing::{TestCluster, TestConfig};

    const SECOND: Duration = Duration::from_secs(1);

    async fn freeze_voters(world: &World, observer: &Node, time: Duration) {
        (1..=3).for_each(|voter| world.pause(voter));
        (1..=3).for_each(|voter| observer.peers().check(voter));
        sleep(time).await;
        (1..=3).for_each(|voter| world.resume(voter));
        sleep(SECOND).await;
    }

    /// The voters hardly run for a while, and then not at all for `stop`.
    fn read_after_starving(stop: Duration) -> Result<ReadPoint> {
        sim::run(1, async |world| {
            let cluster = TestCluster::start_with(&world, TestConfig::with_three_voters(6)).await;
            let node = cluster.node(4);
            let freeze = |time| freeze_voters(&world, &node, time);
            for _ in 0..3 {
                freeze(2 * SECOND).await;
            }
            tokio::join!(biased; freeze(stop), node.read_commit(Instant::now() + 60 * SECOND)).1
        })
    }

    #[test]
    fn voters_that_are_late_are_overload_and_lost_ones_are_an_outage() {
        let late = read_after_starving(SECOND * 9 / 2);
        assert!(matches!(late, Err(Error::Overloaded(_))), "{late:?}");
        let lost = read_after_starving(20 * SECOND);
        assert!(matches!(lost, Err(Error::LogUnanswered(_))), "{lost:?}");
    }

    #[test]
    fn a_write_waits_for_voters_that_are_late() {
        sim::run(1, async |world| {
            let cluster = TestCluster::start_with(&world, TestConfig::with_three_voters(6)).await;
            let node = cluster.node(4);
            for _ in 0..3 {
                freeze_voters(&world, &node, 2 * SECOND).await;
            }
            let deadline = Instant::now() + 60 * SECOND;
            let read = || node.read_commit(deadline);
            let freeze = freeze_voters(&world, &node, SECOND * 9 / 2);
            let ((), query, write) = tokio::join!(biased; freeze, read(), despite_overload(deadline, read));
            assert!(matches!(query, Err(Error::Overloaded(_))) && write.is_ok(), "{query:?}, {write:?}");
        });
    }

    #[test]
    fn a_log_that_waits_for_a_dead_voter_is_an_outage_even_while_pings_are_late() {
        sim::run(1, async |world| {
            let cluster = TestCluster::start_with(&world, TestConfig::with_three_voters(6)).await;
            let node = cluster.node(4);
            for _ in 0..3 {
                freeze_voters(&world, &node, 2 * SECOND).await;
            }
            (1..=3).for_each(|voter| world.kill(voter));
            for voter in [1, 2] {
                cluster.launch(voter).await.unwrap();
            }
            let outcome = node.read_commit(Instant::now() + 60 * SECOND).await;
            assert!(node.peers().is_crowded() && node.peers().are_alive(2, &[1, 2]).await);
            assert!(
                matches!(&outcome, Err(Error::LogUnanswered(it)) if it.contains("node 3 (")),
                "{outcome:?}"
            );
        });
    }

    #[test]
    fn voters_that_are_cut_off_only_from_each_other_are_an_outage_even_while_pings_are_late() {
        sim::run(1, async |world| {
            let cluster = TestCluster::start_with(&world, TestConfig::with_three_voters(6)).await;
            let node = cluster.node(4);
            for _ in 0..3 {
                freeze_voters(&world, &node, 2 * SECOND).await;
            }
            for (from, to) in [(1, 2), (1, 3), (2, 1), (2, 3), (3, 1), (3, 2)] {
                world.cut(from, to);
            }
            sleep(2 * SECOND).await;
            let outcome = node.read_commit(Instant::now() + 60 * SECOND).await;
            assert!(node.peers().is_crowded() && node.peers().are_alive(3, &[1, 2, 3]).await);
            assert!(matches!(outcome, Err(Error::LogUnanswered(_))), "{outcome:?}");
        });
    }
}
