//! Asking a second node for the slowest twentieth of look-ups.
//!
//! A write waits for the slowest of a hundred shards, so what is a rare delay for one of them is usual for the write.
//! The failure detector waits a tenth of a second before it asks another replica, and blames the first. This asks much
//! sooner, and blames nobody. Its delay follows a quantile, so it adds the same small share of calls under any load.

use std::pin::pin;
use std::time::Duration;

use hexad_scheduler::tuning::TIMEOUT_MIN;
use parking_lot::Mutex;
use tokio::time::timeout;

/// With no more shards than this, a write seldom meets a straggler.
const UNHEDGED_SHARDS_MAX: usize = 8;
/// A node of a wide cluster takes too few writes to learn much. One that is too hasty has learnt after 40 calls at most.
const FIRST_DELAY: Duration = Duration::from_millis(5);
/// A few grains of the timers.
const DELAY_MIN: Duration = Duration::from_millis(3);
/// One call that is late undoes nineteen that were not.
const GROWTH: f64 = 1.1;
const DECAY: f64 = 0.995;

pub(super) struct Stragglers {
    delay: Mutex<Duration>,
}

impl Default for Stragglers {
    fn default() -> Self {
        Self { delay: Mutex::new(FIRST_DELAY) }
    }
}

impl Stragglers {
    /// The outcome of `usual`, unless that is late and `spare` then succeeds first. `work` is how long it may rightly
    /// take, beyond a round trip.
    pub async fn race<T, E>(
        &self,
        shards: usize,
        work: Duration,
        usual: impl Future<Output = Result<T, E>>,
        spare: impl Future<Output = Option<T>>,
    ) -> Result<T, E> {
        let mut usual = pin!(usual);
        if shards <= UNHEDGED_SHARDS_MAX {
            return usual.await;
        }
        let delay = *self.delay.lock();
        if let Ok(outcome) = timeout(work + delay, &mut usual).await {
            self.scale_delay(DECAY);
            return outcome;
        }
        self.scale_delay(GROWTH);
        tokio::select! {
            biased;
            outcome = usual => outcome,
            // After that long, `usual` asks another node itself.
            Some(reply) = spare, if delay < TIMEOUT_MIN => Ok(reply),
        }
    }

    fn scale_delay(&self, factor: f64) {
        let mut delay = self.delay.lock();
        *delay = delay.mul_f64(factor).clamp(DELAY_MIN, 2 * TIMEOUT_MIN);
    }
}

#[cfg(test)]
mod tests {
    use hexad_runtime::sim;
    use tokio::time::{Instant, sleep};

    use super::*;

    /// Of 2,000 calls, how many are hedged, and the longest wait among the later half. A spare takes 2 ms.
    fn run(millis: impl Fn(u64) -> u64) -> (usize, Duration) {
        sim::run(0, async |_| {
            let (stragglers, mut hedged, mut longest) = (Stragglers::default(), 0, Duration::ZERO);
            for call in 0..2_000 {
                let usual = async {
                    sleep(Duration::from_millis(millis(call))).await;
                    Ok::<_, ()>(())
                };
                let spare = async {
                    hedged += 1;
                    sleep(Duration::from_millis(2)).await;
                    Some(())
                };
                let began = Instant::now();
                stragglers.race(100, Duration::ZERO, usual, spare).await.unwrap();
                longest = longest.max(began.elapsed() * u32::from(call >= 1_000));
            }
            (hedged, longest)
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
}
