//! How long a wait this node lets a new query in for. That depends on whether the queue is likely to drain by itself.
//!
//! ```text
//! a backlog    queries come no faster than the node has served them before    any, for BACKLOG_TIME_MAX
//! a surge      they keep coming faster, or that time is used up               WAIT_MAX
//! an overload  many of them are being refused                                 down to OVERLOAD_WAIT_MAX
//! ```
//!
//! After an election, a hedge or a host's hiccup, queries wait as long as at the start of an overload. Only what
//! *arrives* tells the two apart. And once many queries have to be refused anyway, a long queue serves no more of them
//! than a short one, so those that are admitted may as well be answered promptly.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::tuning::{
    BACKLOG_TIME_MAX, CALM_WINDOW, FLOOD_QUERIES_MIN, OVERLOAD_REFUSED_SHARE, OVERLOAD_WAIT_MAX,
    PROVEN_RATE_HALF_LIFE, SHARE_HALF_LIFE, SURGE_TIME_MIN, SURGE_TIMES_PROVEN, WAIT_MAX,
};

pub(crate) struct Tolerance(Mutex<State>);

struct State {
    window: Window,
    /// The most queries a second in a window without long waits. It fades.
    proven_rate: f64,
    /// How many more have lately come than that rate allows, and when that was first and last more than chance.
    excess: f64,
    excessive: Option<(Instant, Instant)>,
    /// Whether a surge has made a queue since the last calm window.
    has_surge_queued: bool,
    /// How many have lately come, and how many of them were refused. Both fade.
    arrived: f64,
    refused: f64,
    arrived_at: Instant,
    /// For how long there have been long waits. Calm windows are taken off it.
    backlog_time: Duration,
    long_wait_at: Option<Instant>,
}

/// The queries of one [`CALM_WINDOW`].
struct Window {
    began: Instant,
    queries: u32,
    is_calm: bool,
}

fn kept(elapsed: Duration, half_life: Duration) -> f64 {
    (-elapsed.div_duration_f64(half_life)).exp2()
}

impl State {
    fn end_window(&mut self, now: Instant) {
        let length = now - self.window.began;
        self.proven_rate *= kept(length, PROVEN_RATE_HALF_LIFE);
        if self.window.is_calm {
            self.has_surge_queued = false;
            self.proven_rate = self.proven_rate.max(f64::from(self.window.queries) / length.as_secs_f64());
        }
        // A window lasts until the next query, and the time beyond its usual length was idle.
        let calm_time = if self.window.is_calm { length } else { length - CALM_WINDOW };
        self.backlog_time = self.backlog_time.saturating_sub(calm_time);
        self.window = Window { began: now, queries: 0, is_calm: true };
    }

    fn is_surge(&self) -> bool {
        self.excessive.is_some_and(|(first, last)| last - first >= SURGE_TIME_MIN)
    }

    fn wait_max(&self) -> Duration {
        let refused_share = self.refused / self.arrived.max(FLOOD_QUERIES_MIN);
        WAIT_MAX - (WAIT_MAX - OVERLOAD_WAIT_MAX).mul_f64((refused_share / OVERLOAD_REFUSED_SHARE).min(1.0))
    }
}

impl Tolerance {
    pub fn new() -> Self {
        let now = Instant::now();
        Self(Mutex::new(State {
            window: Window { began: now, queries: 0, is_calm: true },
            proven_rate: 0.0,
            excess: 0.0,
            excessive: None,
            has_surge_queued: false,
            arrived: 0.0,
            refused: 0.0,
            arrived_at: now,
            backlog_time: Duration::ZERO,
            long_wait_at: None,
        }))
    }

    pub fn count_arrival(&self) {
        let (state, now) = (&mut *self.0.lock(), Instant::now());
        if now - state.window.began >= CALM_WINDOW {
            state.end_window(now);
        }
        state.window.queries += 1;
        let gap = now - std::mem::replace(&mut state.arrived_at, now);
        let kept = kept(gap, SHARE_HALF_LIFE);
        (state.arrived, state.refused) = (state.arrived * kept + 1.0, state.refused * kept);

        // What was sent while this node or a client stood still comes all at once. The excess is capped just above what
        // chance explains, so that such a burst is forgotten before it has lasted long enough to be a surge.
        let by_chance = FLOOD_QUERIES_MIN + state.proven_rate * SURGE_TIME_MIN.as_secs_f64() / 2.0;
        let allowed = SURGE_TIMES_PROVEN * state.proven_rate * gap.as_secs_f64();
        state.excess = ((state.excess - allowed).max(0.0) + 1.0).min(1.25 * by_chance);
        // A busy node reads its requests in fits and starts, so a short lull ends no surge.
        state
            .excessive
            .take_if(|&mut (_, last)| now - last > SURGE_TIME_MIN / 2 && state.excess <= by_chance);
        if state.excess > by_chance {
            state.excessive.get_or_insert((now, now)).1 = now;
        }
    }

    /// Notes that the zone's queries have had long waits for this long. Among hundreds of nodes, too few enter here to show that.
    pub fn note_long_waits(&self, lasted: Duration) {
        let state = &mut *self.0.lock();
        state.backlog_time = state.backlog_time.max(lasted.min(BACKLOG_TIME_MAX));
    }

    pub fn count_refusal(&self) {
        self.0.lock().refused += 1.0;
    }

    /// Whether a surge has made a queue, and still lasts.
    pub fn blames_surge(&self) -> bool {
        let state = self.0.lock();
        state.has_surge_queued && state.is_surge()
    }

    /// Notes that a query would `wait` for this long, and says whether it is let in.
    pub fn bears(&self, wait: Duration) -> bool {
        let state = &mut *self.0.lock();
        state.has_surge_queued |= wait > OVERLOAD_WAIT_MAX && state.is_surge();
        if wait <= state.wait_max() {
            return true;
        }
        let now = Instant::now();
        let gap = state.long_wait_at.replace(now).map(|before| now - before);
        let lasted = gap.filter(|&gap| gap <= CALM_WINDOW).unwrap_or_default();
        state.backlog_time = (state.backlog_time + lasted).min(BACKLOG_TIME_MAX);
        state.window.is_calm = false;
        state.backlog_time < BACKLOG_TIME_MAX && !state.has_surge_queued
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// For how many of so many `seconds` queries that would `wait` are let in.
    async fn borne(tolerance: &Tolerance, rate: u32, seconds: u32, wait: Duration) -> u32 {
        let mut borne = 0;
        for _ in 0..rate * seconds {
            tolerance.count_arrival();
            match tolerance.bears(wait) {
                true => borne += 1,
                false => tolerance.count_refusal(),
            }
            advance(SECOND / rate).await;
        }
        borne / rate
    }

    #[tokio::test(start_paused = true)]
    async fn long_waits_are_borne_for_some_seconds_at_a_proven_rate_and_not_at_a_higher_one() {
        let tolerance = Tolerance::new();
        assert_eq!(borne(&tolerance, 100, 5, 2 * SECOND).await, 0, "no rate is proven");
        for (rate, seconds) in [(100, 5), (125, 5), (400, 0), (500, 0), (100, 5)] {
            borne(&tolerance, 100, 10, Duration::ZERO).await;
            assert_eq!(borne(&tolerance, rate, 8, 2 * SECOND).await, seconds, "at {rate}/s");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn queries_that_come_together_after_a_hiccup_are_no_surge() {
        for rate in [25, 500] {
            let tolerance = Tolerance::new();
            borne(&tolerance, rate, 10, Duration::ZERO).await;
            advance(2 * SECOND).await;
            (0..2 * rate).for_each(|_| tolerance.count_arrival());
            assert_eq!(borne(&tolerance, rate, 3, 2 * SECOND).await, 3, "at {rate}/s");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_wait_of_a_second_is_borne_for_ever_unless_many_queries_are_being_refused() {
        let tolerance = Tolerance::new();
        assert_eq!(borne(&tolerance, 100, 30, WAIT_MAX).await, 30);
        borne(&tolerance, 500, 1, 2 * SECOND).await;
        assert!(tolerance.bears(OVERLOAD_WAIT_MAX) && !tolerance.bears(2 * OVERLOAD_WAIT_MAX));
        borne(&tolerance, 100, 3, Duration::ZERO).await;
        assert_eq!(borne(&tolerance, 100, 30, WAIT_MAX * 9 / 10).await, 30);
    }
}
