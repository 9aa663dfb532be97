//! The time that blocking work takes, during which other tasks run and the node may crash.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;

use crate::Random;

const CHANCE: f64 = 0.3;
const USUAL_LONGEST: Duration = Duration::from_millis(8);
const STALL_POLL: Duration = Duration::from_millis(50);

#[derive(Clone)]
pub(crate) struct Delays {
    random: Random,
    longest: Arc<Mutex<Duration>>,
    is_stalled: Arc<AtomicBool>,
}

impl Delays {
    pub fn new(random: Random) -> Self {
        Self { random, longest: Arc::new(Mutex::new(USUAL_LONGEST)), is_stalled: Arc::default() }
    }

    pub fn set_stalled(&self, is_stalled: bool) {
        self.is_stalled.store(is_stalled, Relaxed);
    }

    pub fn set_longest(&self, longest: Option<Duration>) {
        *self.longest.lock() = longest.unwrap_or(USUAL_LONGEST);
    }

    pub async fn wait(&self) {
        while self.is_stalled.load(Relaxed) {
            tokio::time::sleep(STALL_POLL).await;
        }
        if self.random.chance(CHANCE) {
            let longest = *self.longest.lock();
            tokio::time::sleep(self.random.duration(Duration::ZERO, longest)).await;
        }
    }
}
