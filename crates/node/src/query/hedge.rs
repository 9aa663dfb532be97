//! Hedged queries, as in "The tail at scale": one that has taken longer than 95% of recent ones is started
//! again in another zone, and the first to finish counts. At most one query in twenty is hedged.

use std::time::Duration;

use hexad_model::Result;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

const SHARE: f64 = 0.05;
const SAVED_MAX: f64 = 20.0;
/// How far one query moves the estimate of the percentile.
const STEP: f64 = 0.1;

pub(super) struct Hedging(Mutex<State>);

struct State {
    delay: Duration,
    saved: f64,
}

impl Hedging {
    pub fn new() -> Self {
        Self(Mutex::new(State { delay: Duration::from_millis(100), saved: SAVED_MAX }))
    }

    /// `run` is told whether it is the hedge.
    pub async fn race<T, F: Future<Output = Result<T>>>(&self, run: impl Fn(bool) -> F) -> Result<T> {
        let (began, delay, mut first) = (Instant::now(), self.0.lock().delay, Box::pin(run(false)));
        let outcome = match timeout(delay, &mut first).await {
            Ok(outcome) => outcome,
            Err(_) if !self.spend() => first.await,
            Err(_) => tokio::select! {
                biased;
                outcome = first => outcome,
                Ok(answer) = Box::pin(run(true)) => Ok(answer),
            },
        };
        let mut state = self.0.lock();
        let change = if began.elapsed() > delay { 1.0 - SHARE } else { -SHARE };
        state.delay = state.delay.mul_f64(1.0 + STEP * change);
        state.saved = SAVED_MAX.min(state.saved + SHARE);
        outcome
    }

    fn spend(&self) -> bool {
        let mut state = self.0.lock();
        let can = state.saved >= 1.0;
        state.saved -= f64::from(u8::from(can));
        can
    }
}
