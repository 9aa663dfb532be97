//! How long a feed's source may take over a commit that is known to exist.
//!
//! Queries wait for feeds, so the time is short. But it doubles with each source that is late, and only twenty deliveries
//! halve it again. That is the budget: however busy the machines are, about one fetch in twenty is raced.

use std::time::Duration;

use tokio::time::Instant;

/// The least for a feed that is catching up, whose source may have to read its disk.
pub(super) const LATE_AFTER: Duration = Duration::from_millis(150);
/// The twentieth root of a half.
const DECAY: f64 = 0.966;
/// With few writes there are few deliveries, so the time also begins again when none has been late for this long.
const CALM_AFTER: Duration = Duration::from_secs(5);

pub(super) struct Patience {
    least: Duration,
    /// Going from one voter to another adds little to their load, and an outage makes fetches late too.
    most_with_voter: Duration,
    /// The present time, and when a source was last late.
    raised: Option<(Duration, Instant)>,
}

impl Patience {
    pub fn of_replica() -> Self {
        Self { least: Duration::from_millis(15), most_with_voter: 2 * LATE_AFTER, raised: None }
    }

    /// A relay must leave its source before the replicas leave the relay.
    pub fn of_relay() -> Self {
        Self { least: Duration::from_millis(8), most_with_voter: Duration::from_millis(100), raised: None }
    }

    pub fn get(&self, is_current: bool, asks_relay: bool) -> Duration {
        let least = if is_current { self.least } else { self.most_with_voter / 2 };
        let most = self.most_with_voter * if asks_relay { 4 } else { 1 };
        let raised = self.raised.filter(|(_, late_at)| late_at.elapsed() < CALM_AFTER);
        raised.map_or(least, |(time, _)| time.clamp(least, most))
    }

    /// Notes that a source has outlasted `time`.
    pub fn note_late(&mut self, time: Duration) {
        self.raised = Some((2 * time, Instant::now()));
    }

    pub fn note_delivery(&mut self) {
        self.raised.iter_mut().for_each(|(time, _)| *time = time.mul_f64(DECAY));
    }
}

#[tokio::test(start_paused = true)]
async fn few_fetches_are_raced_when_all_are_slow() {
    for slowest in [20, 90, 400] {
        let (mut patience, mut raced) = (Patience::of_replica(), 0);
        for fetch in 0..2_000 {
            let (time, allowed) =
                (Duration::from_millis(1 + fetch * 7_919 % slowest), patience.get(true, true));
            tokio::time::sleep(time).await;
            if time > allowed {
                patience.note_late(allowed);
                raced += 1;
            }
            patience.note_delivery();
        }
        assert!((1..140).contains(&raced), "{raced} of up to {slowest} ms");
    }
}
