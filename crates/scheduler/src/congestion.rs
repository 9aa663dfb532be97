//! Spells in which short queries wait so long that flushes, merges and writers should give way to them.
//!
//! After a restart or a repair, everything wants the cores at once. Clients that find their queries slow send them again,
//! and that keeps the cores full when the cause has passed. Putting the other work off for some seconds ends such a spell.
//! It cannot end a real overload, so a spell may last only [`CONGESTION_TIME_MAX`], and calm time earns that back.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::peers::faded;
use crate::tuning::{CONGESTED_DELAY, CONGESTION_HALF_LIFE, CONGESTION_TIME_MAX};
use crate::waits::averaged;

/// Longer waits would only take longer to be forgotten.
const DELAY_MAX: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct Congestion(Mutex<State>);

#[derive(Default)]
struct State {
    /// The average wait, and when it was last updated.
    delay: Option<(Duration, Instant)>,
    /// The congested time until then, less the calm time.
    spent: Duration,
}

impl Congestion {
    /// Notes a job of a short query that has so far `waited` this long.
    pub fn record(&self, waited: Duration, now: Instant) {
        let state = &mut *self.0.lock();
        let delay = faded(state.delay, CONGESTION_HALF_LIFE);
        let elapsed = state.delay.map_or(Duration::ZERO, |(_, at)| now - at);
        state.spent = match delay >= CONGESTED_DELAY {
            true => (state.spent + elapsed).min(CONGESTION_TIME_MAX),
            false => state.spent.saturating_sub(elapsed),
        };
        state.delay = Some((averaged(delay, waited).min(DELAY_MAX), now));
    }

    /// How long short queries wait, during a spell.
    pub fn delay(&self) -> Option<Duration> {
        let state = self.0.lock();
        let delay = faded(state.delay, CONGESTION_HALF_LIFE);
        (delay >= CONGESTED_DELAY && state.spent < CONGESTION_TIME_MAX).then_some(delay)
    }
}

#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn a_spell_lasts_ten_seconds_at_most_and_calm_time_earns_them_back() {
    let congestion = Congestion::default();
    // For how many of so many seconds there is a spell.
    let seconds_of_spell = async |seconds: u32, waited: Duration| {
        let mut hundredths = 0;
        for _ in 0..seconds * 100 {
            congestion.record(waited, Instant::now());
            hundredths += u32::from(congestion.delay().is_some());
            tokio::time::advance(Duration::from_millis(10)).await;
        }
        (hundredths + 50) / 100
    };
    for (calm_seconds, spell_seconds) in [(5, 10), (4, 4), (60, 10)] {
        assert_eq!(seconds_of_spell(calm_seconds, CONGESTED_DELAY / 2).await, 0);
        assert_eq!(seconds_of_spell(60, 2 * CONGESTED_DELAY).await, spell_seconds);
    }
}
