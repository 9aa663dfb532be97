//! How much queries ask of each replica, so that the busiest shards get [extra ones](hexad_model::Extra).

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::cpu_use::BusyShare;

/// What a call costs beside its job, mostly for its two messages.
pub(crate) const READ_COST: Duration = Duration::from_micros(150);
/// One long query says nothing of the next, so no call counts for more.
const TASK_COST_MAX: Duration = Duration::from_millis(100);
/// The recent demand is the median of so many parts of a window. A burst, as on cold caches, is not worth a copy.
const SAMPLES: usize = 9;
/// The lasting demand has a memory of so many windows.
const LASTING_WINDOWS: u32 = 40;

/// In microseconds of work a second.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Demand {
    /// In about the last `demand_window`.
    pub recent: u32,
    /// Over a much longer time, once the replica has been there for that long.
    pub lasting: Option<u32>,
}

pub(crate) struct DemandMeter {
    work_us: AtomicU64,
    since: Instant,
    readings: Mutex<Readings>,
}

struct Readings {
    /// Shares of time, the newest first.
    samples: [f64; SAMPLES],
    sampled_at: Instant,
    /// All that had been done by then.
    work: Duration,
    lasting: BusyShare,
}

impl DemandMeter {
    pub fn new() -> Self {
        let since = Instant::now();
        let readings = Readings {
            samples: [0.0; SAMPLES],
            sampled_at: since,
            work: Duration::ZERO,
            lasting: BusyShare::new(),
        };
        Self { work_us: 0.into(), since, readings: readings.into() }
    }

    pub fn add(&self, work: Duration) {
        self.work_us.fetch_add(work.min(TASK_COST_MAX).as_micros() as u64, Relaxed);
    }

    pub fn read(&self, window: Duration) -> Demand {
        self.read_total(Duration::from_micros(self.work_us.load(Relaxed)), window)
    }

    /// As [`DemandMeter::read`], for a caller that keeps the sum of all `work` itself.
    pub fn read_total(&self, work: Duration, window: Duration) -> Demand {
        let memory = window.saturating_mul(LASTING_WINDOWS);
        let readings = &mut *self.readings.lock();
        let elapsed = readings.sampled_at.elapsed();
        if elapsed > window / SAMPLES as u32 {
            readings.samples.rotate_right(1);
            readings.samples[0] = work.saturating_sub(readings.work).div_duration_f64(elapsed);
            (readings.sampled_at, readings.work) = (Instant::now(), work);
        }
        let recent = *readings.samples.clone().select_nth_unstable_by(SAMPLES / 2, f64::total_cmp).1;
        let lasting = readings.lasting.read(work, memory);
        let micros = |share: f64| (share * 1e6) as u32;
        Demand { recent: micros(recent), lasting: (self.since.elapsed() >= memory).then(|| micros(lasting)) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_burst_is_no_demand_and_a_lasting_rise_is() {
        let (meter, mut seen) = (DemandMeter::new(), Vec::new());
        for work_ms in [100, 100, 100, 0, 0, 0, 0, 0, 0, 0, 0, 0, 50, 50, 50, 50, 50] {
            meter.add(Duration::from_millis(work_ms));
            tokio::time::sleep(Duration::from_secs(2)).await;
            seen.push(meter.read(Duration::from_secs(15)).recent);
        }
        assert_eq!(seen, [&[0; 16][..], &[25_000]].concat());
    }
}
