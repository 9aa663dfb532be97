//! Asking a second node, and then a third, for the look-ups that are late.
//!
//! A write waits for the slowest of a hundred shards, so what is a rare delay for one of them is usual for the write.
//! The failure detector waits a tenth of a second before it asks another replica, and blames the first. This asks much
//! sooner, and blames nobody. A call is late once it has taken some times as long as the median. But the delay never falls
//! below a quantile, so it adds a bounded share of calls under any load (journal/feeds-and-look-ups-at-width.md).

use std::time::Duration;

use hexad_scheduler::tuning::TIMEOUT_MIN;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

/// With no more shards than this, a write seldom meets a straggler.
const UNHEDGED_SHARDS_MAX: usize = 8;
/// A node of a wide cluster takes too few writes to learn much. One that is too hasty has learnt after 40 calls at most.
const FIRST_DELAY: Duration = Duration::from_millis(5);
/// A few grains of the timers.
const DELAY_MIN: Duration = Duration::from_millis(3);
const MEDIANS_PER_DELAY: f64 = 2.5;
/// Virtual machines lose their cores for a tenth of the time, so a twentieth would not reach those calls.
const HEDGED_SHARE_MAX: f64 = 0.2;
/// How far one call moves an estimate, as a logarithm.
const STEP: f64 = 0.1;
/// The median's steps shrink to this, or a quick spell would have the usual calls after it hedged.
const MEDIAN_STEP_MIN: f64 = 0.005;
const MEDIAN_STEP_DECAY: f64 = 0.99;

pub(super) struct Stragglers {
    /// The times that half of the calls exceed, and that [`HEDGED_SHARE_MAX`] of them do.
    quantiles: Mutex<[Duration; 2]>,
    median_step: Mutex<f64>,
}

impl Default for Stragglers {
    fn default() -> Self {
        Self {
            quantiles: Mutex::new([FIRST_DELAY.div_f64(MEDIANS_PER_DELAY), FIRST_DELAY]),
            median_step: Mutex::new(STEP),
        }
    }
}

impl Stragglers {
    /// The outcome of `usual`, unless that is late and `spare(1)` or `spare(2)` then succeeds first. `work` is how long it may
    /// rightly take, beyond a round trip.
    pub async fn race<T, E, Spare: Future<Output = Option<T>>>(
        &self,
        shards: usize,
        work: Duration,
        usual: impl Future<Output = Result<T, E>>,
        spare: impl Fn(usize) -> Spare,
    ) -> Result<T, E> {
        if shards <= UNHEDGED_SHARDS_MAX {
            return usual.await;
        }
        let (began, [median, least]) = (Instant::now(), *self.quantiles.lock());
        let delay = median.mul_f64(MEDIANS_PER_DELAY).max(least).max(DELAY_MIN);
        let ask = async |rank: usize| {
            sleep((work + delay) * rank as u32).await;
            spare(rank).await
        };
        let outcome = tokio::select! {
            biased;
            outcome = usual => outcome,
            // After that long, `usual` asks another node itself.
            Some(reply) = ask(1), if delay < TIMEOUT_MIN => Ok(reply),
            Some(reply) = ask(2), if 2 * delay < TIMEOUT_MIN => Ok(reply),
        };
        self.note(began.elapsed().saturating_sub(work));
        outcome
    }

    /// A call that a spare has ended took longer than both quantiles, which is all that they need to know.
    fn note(&self, time: Duration) {
        let mut median_step = self.median_step.lock();
        *median_step = MEDIAN_STEP_MIN.max(*median_step * MEDIAN_STEP_DECAY);
        let rules = [(0.5, *median_step), (HEDGED_SHARE_MAX, STEP)];
        for (quantile, (share, step)) in self.quantiles.lock().iter_mut().zip(rules) {
            let step = step * (f64::from(time > *quantile) - share);
            *quantile = quantile.mul_f64(step.exp()).clamp(DELAY_MIN / 4, 2 * TIMEOUT_MIN);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::future::join_all;
    use hexad_runtime::sim;

    use super::*;

    /// Of 2,000 calls, how many are hedged, and the longest wait among the later half. A spare takes 2 ms.
    fn run(millis: impl Fn(u64) -> u64) -> (usize, Duration) {
        sim::run(0, async |_| {
            let (stragglers, hedged, mut longest) = (Stragglers::default(), Cell::new(0), Duration::ZERO);
            for call in 0..2_000 {
                let usual = async {
                    sleep(Duration::from_millis(millis(call))).await;
                    Ok::<_, ()>(())
                };
                let spare = async |_| {
                    hedged.update(|it| it + 1);
                    sleep(Duration::from_millis(2)).await;
                    Some(())
                };
                let began = Instant::now();
                stragglers.race(100, Duration::ZERO, usual, spare).await.unwrap();
                longest = longest.max(began.elapsed() * u32::from(call >= 1_000));
            }
            (hedged.get(), longest)
        })
    }

    #[test]
    fn a_rare_straggler_is_not_waited_for() {
        let (hedged, longest) = run(|call| if call % 100 == 0 { 80 } else { 2 });
        assert!(hedged == 20 && longest < Duration::from_millis(10), "{hedged} {longest:?}");
    }

    #[test]
    fn few_calls_are_hedged_when_all_are_slow() {
        for slowest in [20, 90, 400] {
            let (hedged, _) = run(|call| 1 + call * 7_919 % slowest);
            assert!(hedged < 140, "{hedged} of up to {slowest} ms");
        }
    }

    #[test]
    fn the_share_of_hedged_calls_is_bounded_however_many_stall() {
        let (hedged, _) = run(|call| if call % 5 < 2 { 20 + call * 7_919 % 60 } else { 2 });
        assert!(hedged < 450, "{hedged}");
    }

    #[test]
    fn a_hundred_shards_answer_soon_although_each_stalls_for_a_tenth_of_its_calls() {
        sim::run(0, async |world| {
            let (stragglers, random, calls) = (Stragglers::default(), world.random(), Cell::new(0));
            let call = async |_| {
                calls.update(|it| it + 1);
                let millis = if random.chance(0.1) { 10 + random.below(70) } else { 2 + random.below(2) };
                sleep(Duration::from_millis(millis)).await;
                Some(())
            };
            let began = Instant::now();
            for _ in 0..200 {
                let ask = |_| stragglers.race(100, Duration::ZERO, async { call(0).await.ok_or(()) }, &call);
                join_all((0..100).map(ask)).await;
            }
            let (mean, calls) = (began.elapsed() / 200, calls.get() / 200);
            println!("{mean:?}, {calls} calls");
            assert!(mean < Duration::from_millis(25) && calls < 115, "{mean:?}, {calls} calls");
        });
    }
}
