//! The time that blocking work takes, during which other tasks run and the node may crash.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

use crate::Random;

const CHANCE: f64 = 0.3;
const USUAL_LONGEST: Duration = Duration::from_millis(8);

#[derive(Clone)]
pub(crate) struct Delays {
    random: Random,
    longest: Arc<Mutex<Duration>>,
}

impl Delays {
    pub fn new(random: Random) -> Self {
        Self { random, longest: Arc::new(Mutex::new(USUAL_LONGEST)) }
    }

    pub fn set_longest(&self, longest: Option<Duration>) {
        *self.longest.lock() = longest.unwrap_or(USUAL_LONGEST);
    }

    pub async fn wait(&self) {
        if self.random.chance(CHANCE) {
            let longest = *self.longest.lock();
            tokio::time::sleep(self.random.duration(Duration::ZERO, longest)).await;
        }
    }
}
