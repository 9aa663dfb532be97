//! The time by which clients keep pace. It leaves out what the node itself loses while it is paused or starved of cores,
//! since their bytes then wait unread through no fault of theirs.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// While a tick is overdue, the clock runs this many times slower. If it stopped, events would lose their order.
const SLOWDOWN: u32 = 10_000;

/// It slows down by itself, because a node that wakes up may serve many sockets before it gets to its tick.
#[derive(Default)]
pub struct PaceClock(Mutex<State>);

#[derive(Default)]
struct State {
    /// When the next tick is overdue.
    due: Option<Instant>,
    /// What had been left out by the last tick.
    lost: Duration,
}

impl State {
    fn lost_by(&self, now: Instant) -> Duration {
        let overdue = self.due.map_or(Duration::ZERO, |due| now.saturating_duration_since(due));
        self.lost + overdue - overdue / SLOWDOWN
    }
}

impl PaceClock {
    /// It can be compared only with other readings of this clock.
    pub fn now(&self) -> Instant {
        let state = self.0.lock();
        let now = Instant::now();
        now - state.lost_by(now)
    }

    /// Notes that the node is running, and will tick again `within` this time unless it is held up.
    pub fn tick(&self, within: Duration) {
        let mut state = self.0.lock();
        let now = Instant::now();
        *state = State { due: Some(now + within), lost: state.lost_by(now) };
    }
}
