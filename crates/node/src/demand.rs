//! How much queries ask of each replica, so that the busiest shards get [extra ones](hexad_model::Extra).

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::cpu_use::BusyShare;

/// What a call costs beside its whole morsels: its two messages, and the work of a small task.
pub(crate) const READ_COST: Duration = Duration::from_micros(200);
/// One long query says nothing of the next, so no task counts for more.
const TASK_COST_MAX: Duration = Duration::from_millis(20);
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
    /// The recent and the lasting one.
    shares: Mutex<[BusyShare; 2]>,
}

impl DemandMeter {
    pub fn new() -> Self {
        Self {
            work_us: 0.into(),
            since: Instant::now(),
            shares: Mutex::new([BusyShare::new(), BusyShare::new()]),
        }
    }

    pub fn add(&self, work: Duration) {
        self.work_us.fetch_add(work.min(TASK_COST_MAX).as_micros() as u64, Relaxed);
    }

    pub fn read(&self, window: Duration) -> Demand {
        let (work, memory) =
            (Duration::from_micros(self.work_us.load(Relaxed)), window.saturating_mul(LASTING_WINDOWS));
        let [recent, lasting] = &mut *self.shares.lock();
        let (recent, lasting) = (recent.read(work, window), lasting.read(work, memory));
        let micros = |share: f64| (share * 1e6) as u32;
        Demand { recent: micros(recent), lasting: (self.since.elapsed() >= memory).then(|| micros(lasting)) }
    }
}
