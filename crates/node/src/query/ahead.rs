//! Running a query at a guessed snapshot, while the log confirms the real one. That hides a round trip.
//!
//! Nothing comes of the work until the confirmed commit and layout have turned out to be exactly the guessed ones: no row,
//! no error, and no blame for a node. Otherwise it starts no further stage, and the query starts again beside it. All that is
//! left of it is the text that it has brought into the cache, and the calls that it has planned, which the second run makes all
//! at once (journal/running-ahead.md).

use std::pin::{Pin, pin};
use std::time::Duration;

use futures::future::{Either, MaybeDone, select};
use hexad_exec::Stake;
use hexad_plan::Program;
use tokio::time::timeout;

use super::{QueryRequest, SnapshotChoice};

/// A log that takes longer is in trouble, and the queries that pile up for it should hold no memory.
const CONFIRMATION_TIME_MAX: Duration = Duration::from_millis(100);

/// Whether all that the query does can be thrown away unseen.
pub(super) fn leaves_no_trace(request: &QueryRequest, program: &Program) -> bool {
    request.may_run_ahead() && !program.has_service
}

impl QueryRequest {
    /// Whether it reads the latest snapshot, and can be run again.
    pub(crate) fn may_run_ahead(&self) -> bool {
        matches!(self.scope.snapshot, SnapshotChoice::Latest) && self.restartable && self.overlay.is_none()
    }
}

/// Waits for `main`, and lets `other` get on meanwhile.
pub(crate) async fn beside<T>(main: impl Future<Output = T>, other: impl Future<Output = ()> + Unpin) -> T {
    match select(pin!(main), other).await {
        Either::Left((output, _)) => output,
        Either::Right(((), main)) => main.await,
    }
}

/// Runs `work` beside `is_right`, which is polled first, and settles the `stake` by that. If that is won, the work goes on to its
/// end. If it is lost in good time, the work is left to wind down.
pub(super) async fn keep_if<F: Future>(
    is_right: impl Future<Output = bool>,
    stake: &Stake,
    mut work: Pin<&mut MaybeDone<F>>,
) -> Option<F::Output> {
    let verdict = beside(timeout(CONFIRMATION_TIME_MAX, is_right), work.as_mut()).await;
    stake.settle(verdict == Ok(true));
    if verdict.is_err() {
        work.set(MaybeDone::Gone);
    }
    if !stake.is_won() {
        return None;
    }
    work.as_mut().await;
    work.take_output()
}

/// Lets the work of a wrong guess end the calls that it has begun. Dropping it would have every head told.
pub(super) async fn wind_down<F: Future>(mut work: Pin<&mut MaybeDone<F>>) {
    if matches!(*work, MaybeDone::Future(_)) {
        let _ = timeout(CONFIRMATION_TIME_MAX, work.as_mut()).await;
    }
    work.set(MaybeDone::Gone);
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicUsize;
    use std::sync::atomic::Ordering::SeqCst;

    use futures::StreamExt;
    use futures::stream::{self, BoxStream};
    use hexad_exec::{AnswerSink, Federation};
    use hexad_model::{AnswerRows, Result};
    use hexad_runtime::sim;
    use tokio::time::{Instant, sleep};

    use super::*;
    use crate::testing::{TestCluster, count_rows, query_request, try_count_rows};

    const ONE_WAY: Duration = Duration::from_millis(3);

    #[test]
    fn a_right_guess_saves_a_round_trip() {
        struct Discard;
        impl AnswerSink for Discard {
            async fn rows(&mut self, _: AnswerRows) -> Result<()> {
                Ok(())
            }
        }
        sim::run(1, async |world| {
            let cluster = TestCluster::start(&world, 6).await;
            cluster.insert(1, &[["<x:s", "<x:p", "<x:o"]]).await.unwrap();
            world.set_delay(ONE_WAY, ONE_WAY);
            let time = async |restartable| {
                let (node, began) = (cluster.node(2), Instant::now());
                for _ in 0..50 {
                    let request =
                        QueryRequest { restartable, ..query_request(&node, "SELECT * { ?s ?p ?o }") };
                    node.query(request, || Ok(Discard)).await.unwrap();
                }
                began.elapsed() / 50
            };
            let (ahead, in_turn) = (time(true).await, time(false).await);
            assert!(ahead + ONE_WAY / 2 < in_turn, "{ahead:?} against {in_turn:?}");
        });
    }

    #[test]
    fn a_node_that_has_not_heard_of_a_write_still_answers_with_it() {
        for seed in sim::seeds(0..2) {
            sim::run(seed, async |world| {
                let cluster = TestCluster::start(&world, 6).await;
                for written in 1..=12 {
                    let writer = cluster.leader().unwrap();
                    let reader = writer % 6 + 1;
                    // These keep most guesses right.
                    for _ in 0..8 {
                        assert_eq!(count_rows(&cluster.node(reader), "?s ?p ?o").await, written - 1);
                    }
                    world.pause(reader);
                    let commit = cluster.insert(writer, &[[&format!("<x:s{written}"), "<x:p", "<x:o"]]).await;
                    world.resume(reader);
                    assert!(cluster.node(reader).log().known_commit() < commit.unwrap());
                    assert_eq!(count_rows(&cluster.node(reader), "?s ?p ?o").await, written);
                    sleep(Duration::from_secs(1)).await;
                }
            });
        }
    }

    #[test]
    fn without_a_confirmation_nothing_is_answered_and_no_service_is_called() {
        static CALLS: AtomicUsize = AtomicUsize::new(0);
        struct Counting;
        impl Federation for Counting {
            fn select<'a>(
                &'a self,
                _: &'a str,
                _: String,
                _: Vec<String>,
                _: &'a mut (dyn FnMut(usize) -> Result<()> + Send),
            ) -> BoxStream<'a, Result<AnswerRows>> {
                CALLS.fetch_add(1, SeqCst);
                stream::empty().boxed()
            }
        }
        sim::run(1, async |world| {
            let node = TestCluster::start(&world, 3).await.node(1);
            node.federate(Counting);
            let ask = || {
                futures::future::join(
                    try_count_rows(&node, "VALUES ?a { 1 }"),
                    try_count_rows(&node, "SERVICE <http://x.example/> { ?s ?p ?o }"),
                )
            };
            assert_eq!((ask().await, CALLS.load(SeqCst)), ((Ok(1), Ok(0)), 1));
            world.isolate(1);
            assert!(matches!((ask().await, CALLS.load(SeqCst)), ((Err(_), Err(_)), 1)));
        });
    }
}
