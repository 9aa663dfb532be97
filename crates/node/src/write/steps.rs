//! Where the time of a write goes, for whoever keeps the node's metrics.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use tokio::time::Instant;

type Observer = Box<dyn Fn(&'static str, Duration) + Send + Sync>;

#[derive(Clone, Default)]
pub struct WriteSteps(Arc<OnceLock<Observer>>);

impl WriteSteps {
    /// Has `observer` told the name and the duration of every step. Only the first call counts.
    pub fn observe_with(&self, observer: impl Fn(&'static str, Duration) + Send + Sync + 'static) {
        self.0.get_or_init(|| Box::new(observer));
    }

    /// Notes `work` as that `step`, unless it is dropped.
    pub async fn time<T>(self, step: &'static str, work: impl Future<Output = T>) -> T {
        let (began, output) = (Instant::now(), work.await);
        self.note(step, began);
        output
    }

    /// Notes that `step` has just ended.
    pub fn note(&self, step: &'static str, began: Instant) {
        self.0.get().inspect(|observer| observer(step, began.elapsed()));
    }
}
