//! How long something has lately been taking. Waits and limits follow it, so that they suit any machine.

use std::time::Duration;

/// Over about the last `SAMPLES`. It starts from zero.
#[derive(Debug, Clone, Copy, Default)]
pub struct MovingAverage<const SAMPLES: u32>(Duration);

impl<const SAMPLES: u32> MovingAverage<SAMPLES> {
    pub fn add(&mut self, sample: Duration) {
        self.0 = (self.0 * (SAMPLES - 1) + sample) / SAMPLES;
    }

    pub fn get(self) -> Duration {
        self.0
    }
}
