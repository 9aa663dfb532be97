//! The queries that a node has admitted and that have not ended, and from them a forecast of how long one more would take.
//!
//! A wait is measured only once it is over. If queries come six times as fast as they are served, two seconds of them
//! have been admitted by the time that the first has waited 350 ms. Their number, over the rate at which they end, shows
//! that at once (Little's law), whichever node is the bottleneck.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use crate::tuning::{FORECAST_ENDS_MIN, SAMPLES_AVERAGED, THROUGHPUT_HALF_LIFE};
use crate::{Class, ClientKey};

#[derive(Clone, Default)]
pub(crate) struct InFlight(Arc<Mutex<FxHashMap<u8, Level>>>);

#[derive(Default)]
struct Level {
    /// How many each client has in flight, if any.
    queries: FxHashMap<ClientKey, u32>,
    /// How many have lately ended, and for how long there were any in flight. Both fade.
    ended: f64,
    busy_seconds: f64,
    updated_at: Option<Instant>,
}

impl Level {
    /// Measured waits outlast their queue, and would leave the cores idle or have the node answer nobody.
    fn goes_by_measured_waits(&self, class: Class) -> bool {
        self.ended < FORECAST_ENDS_MIN && !(class.is_short() && self.queries.is_empty())
    }

    /// How long a new query of `client` would take.
    fn forecast(&self, client: ClientKey) -> Duration {
        // Clients take turns, so none gets more queries through meanwhile than this one does.
        let turns = self.queries.get(&client).unwrap_or(&0) + 1;
        let queries: u32 = self.queries.values().map(|&queries| queries.min(turns)).sum();
        // Where only a few have ended, that may be chance.
        let ended = self.ended + f64::from(SAMPLES_AVERAGED);
        Duration::from_secs_f64(f64::from(queries) * self.busy_seconds / ended)
    }
}

/// Counts a query as in flight until it is dropped.
pub(crate) struct Counted {
    all: InFlight,
    class: Class,
}

impl InFlight {
    pub fn count(&self, class: Class) -> Counted {
        self.with_level(class, |level| *level.queries.entry(class.client).or_default() += 1);
        Counted { all: self.clone(), class }
    }

    pub fn has_any_of(&self, client: ClientKey) -> bool {
        self.0.lock().values().any(|level| level.queries.contains_key(&client))
    }

    /// Whether a query of `class` goes by measured waits, which show a queue only once it is seconds long.
    pub fn goes_by_measured_waits(&self, class: Class) -> bool {
        self.with_level(class, |level| level.goes_by_measured_waits(class))
    }

    /// How long a new query of `class` would wait, where others like it have been `measured` to.
    pub fn expected_wait(&self, class: Class, measured: Duration) -> Duration {
        let own = self.with_level(class, |level| {
            let counted = if level.goes_by_measured_waits(class) { measured } else { Duration::ZERO };
            level.forecast(class.client).max(counted)
        });
        // A costly query is never let in while a cheaper one would be refused.
        let forecast_at = |level| self.with_level(Class { level, ..class }, |it| it.forecast(class.client));
        (0..class.level).map(forecast_at).fold(own, Duration::max)
    }

    fn with_level<T>(&self, class: Class, work: impl FnOnce(&mut Level) -> T) -> T {
        let mut levels = self.0.lock();
        let (level, now) = (levels.entry(class.level).or_default(), Instant::now());
        let elapsed = now - level.updated_at.replace(now).unwrap_or(now);
        let kept = (-elapsed.div_duration_f64(THROUGHPUT_HALF_LIFE)).exp2();
        (level.ended, level.busy_seconds) = (level.ended * kept, level.busy_seconds * kept);
        if !level.queries.is_empty() {
            // The time that has elapsed, with each moment of it faded by its own age.
            level.busy_seconds += (1.0 - kept) * THROUGHPUT_HALF_LIFE.as_secs_f64() / std::f64::consts::LN_2;
        }
        work(level)
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        self.all.with_level(self.class, |level| {
            level.ended += 1.0;
            let queries = level.queries.get_mut(&self.class.client).expect("it was counted");
            *queries -= 1;
            if *queries == 0 {
                level.queries.remove(&self.class.client);
            }
        });
    }
}
