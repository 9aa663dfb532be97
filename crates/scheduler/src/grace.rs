//! Tells the backlog that a fault leaves from an overload, by whether more queries are coming than usual.
//!
//! After an election or a hedge, queries wait as long as at the start of an overload. But they come no faster than
//! the node has lately served them with ease, so the backlog will drain, and nobody need be refused. That is given a few
//! seconds, since the fault may also have taken cores away for good.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::peers::faded;
use crate::tuning::{
    CALM_WINDOW, FLOOD_QUERIES_MIN, GRACE_MAX, PROVEN_RATE_HALF_LIFE, QUEUE_DELAY_MAX, SPELL_GAP_MAX,
    SURGE_TIMES_PROVEN,
};

#[derive(Default)]
pub(crate) struct Grace(Mutex<State>);

#[derive(Default)]
struct State {
    /// When the queries of this [`CALM_WINDOW`] began to be counted, and how many there are.
    window: Option<(Instant, u32)>,
    /// The most queries a second in a window without long waits. It fades.
    proven_rate: f64,
    /// How many more have lately come than that rate allows, and when the last did.
    excess: f64,
    arrived_at: Option<Instant>,
    /// When queries first and last met waits that are too long, in the latest spell of that.
    spell: Option<(Instant, Instant)>,
}

impl State {
    /// An excess up to this may be chance, or the first queries of a flood.
    fn excess_max(&self) -> f64 {
        FLOOD_QUERIES_MIN + self.proven_rate * QUEUE_DELAY_MAX.as_secs_f64()
    }
}

impl Grace {
    /// Counts a query that asks to be admitted.
    pub fn count(&self) {
        let (state, now) = (&mut *self.0.lock(), Instant::now());
        let (began, queries) = *state.window.get_or_insert((now, 0));
        if now - began < CALM_WINDOW {
            state.window = Some((began, queries + 1));
        } else {
            let was_calm = state.spell.is_none_or(|(_, last)| last < began);
            let rate = if was_calm { f64::from(queries) / (now - began).as_secs_f64() } else { 0.0 };
            let kept = faded(Some((Duration::from_secs(1), began)), PROVEN_RATE_HALF_LIFE).as_secs_f64();
            (state.proven_rate, state.window) = (rate.max(state.proven_rate * kept), Some((now, 1)));
        }
        let gap = now - state.arrived_at.replace(now).unwrap_or(now);
        let allowed = SURGE_TIMES_PROVEN * state.proven_rate * gap.as_secs_f64();
        state.excess = ((state.excess - allowed).max(0.0) + 1.0).min(1.5 * state.excess_max());
    }

    /// Notes that a query would wait too long, and says whether that is likely to pass by itself.
    pub fn covers_long_wait(&self) -> bool {
        let (state, now) = (&mut *self.0.lock(), Instant::now());
        let first =
            state.spell.filter(|&(_, last)| now - last <= SPELL_GAP_MAX).map_or(now, |(first, _)| first);
        state.spell = Some((first, now));
        state.proven_rate > 0.0 && state.excess <= state.excess_max() && now - first <= GRACE_MAX
    }
}

#[tokio::test(start_paused = true)]
async fn long_waits_are_borne_for_some_seconds_at_a_proven_rate_and_not_at_a_higher_one() {
    // For how many of so many seconds long waits are covered.
    async fn covered(grace: &Grace, rate: u32, seconds: u32, are_waits_long: bool) -> u32 {
        let mut covered = 0;
        for _ in 0..rate * seconds {
            grace.count();
            covered += u32::from(are_waits_long && grace.covers_long_wait());
            tokio::time::advance(Duration::from_secs(1) / rate).await;
        }
        covered / rate
    }
    let grace = Grace::default();
    assert_eq!(covered(&grace, 100, 5, true).await, 0, "no rate is proven");
    for (rate, seconds) in [(100, 3), (125, 3), (400, 0), (100, 3)] {
        covered(&grace, 100, 6, false).await;
        assert_eq!(covered(&grace, rate, 8, true).await, seconds, "at {rate}/s");
    }
}
