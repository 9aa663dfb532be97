//! How much computing a node can do at once, and how much a piece of work has done.
//!
//! A real machine reads the thread's CPU clock, which stands still while the kernel runs somebody else. A
//! simulation has no such clock, so it reckons the cost from the rows that the work reports.

use std::cell::Cell;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::Handle;

use crate::threads::{serves_sockets, without_stalling_sockets};

/// In a simulation, the cost of being woken and handling a message, and that of each row.
const SIMULATED_WAKE_COST: Duration = Duration::from_micros(20);
const SIMULATED_ROW_COST: Duration = Duration::from_nanos(30);

/// Reading the thread's CPU clock is a system call, and most morsels are too short to be worth two. Work that ends
/// within this time is taken to have had its core throughout.
const CPU_CLOCK_RESOLUTION: Duration = Duration::from_micros(400);
/// The clock is read again after this much short work. What else the thread does meanwhile, which is about as much, may be
/// charged to the next long work that loses its core.
const UNREAD_WORK_MAX: Duration = Duration::from_micros(500);

thread_local! {
    /// What this thread's CPU clock last showed, and how much short work has been measured since.
    static LAST_READING: Cell<(Duration, Duration)> = const { Cell::new((Duration::ZERO, Duration::MAX)) };
    static GIVE_UP_CORE: Cell<Option<fn()>> = const { Cell::new(None) };
}

/// A node's processor.
#[derive(Clone, Default)]
pub struct Cpu(Option<Arc<Mutex<Simulated>>>);

#[derive(Default)]
struct Simulated {
    /// Computing takes this many times its cost. With zero it takes no time.
    slowness: u32,
    /// Time that has been used and not yet waited for, because timers count whole milliseconds.
    owed: Duration,
    /// The share of its time that the host is said to take.
    steal: f64,
}

impl Cpu {
    pub(crate) fn simulated() -> Self {
        Self(Some(Arc::default()))
    }

    pub(crate) fn set_slowness(&self, slowness: u32) {
        self.0.as_ref().expect("only a simulation sets the speed").lock().slowness = slowness;
    }

    pub(crate) fn set_steal(&self, share: f64) {
        self.0.as_ref().expect("only a simulation sets the steal").lock().steal = share;
    }

    pub(crate) fn simulated_steal(&self) -> Option<f64> {
        self.0.as_ref().map(|simulated| simulated.lock().steal)
    }

    /// How many threads should compute at once. It must be called on an ordinary thread.
    pub fn cores(&self) -> usize {
        crate::threads::cores(&Handle::current())
    }

    /// The CPU time of the whole process so far. In a simulation it is zero.
    pub fn process_time(&self) -> Duration {
        if self.0.is_some() {
            return Duration::ZERO;
        }
        clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
    }

    /// Runs `work`, and gives the CPU time that it took, apart from [`Cpu::simulated_cost`].
    pub fn measure<T>(&self, work: impl FnOnce() -> T) -> (T, Duration) {
        if self.0.is_some() {
            return (work(), SIMULATED_WAKE_COST);
        }
        let (reading, work_since) = LAST_READING.get();
        let before = if work_since < UNREAD_WORK_MAX { reading + work_since } else { thread_time() };
        let began = Instant::now();
        let (output, elapsed) = (work(), began.elapsed());
        if elapsed < CPU_CLOCK_RESOLUTION {
            let (reading, work_since) = LAST_READING.get();
            LAST_READING.set((reading, work_since + elapsed));
            return (output, elapsed);
        }
        (output, thread_time().saturating_sub(before).min(elapsed))
    }

    /// Says what the calling thread does before it next waits for the disk, if anything. The thread's other tasks
    /// go on in any case. `give_up_core` lets another job compute meanwhile.
    pub fn before_disk_wait(&self, give_up_core: Option<fn()>) {
        GIVE_UP_CORE.set(give_up_core);
    }

    /// What handling `rows` costs in a simulation. On a real machine it is zero, since the clock counts it.
    pub fn simulated_cost(&self, rows: usize) -> Duration {
        let rows = u32::try_from(rows).unwrap_or(u32::MAX);
        if self.0.is_some() { SIMULATED_ROW_COST * rows } else { Duration::ZERO }
    }

    /// In a simulation, lets the time pass that work of this `cost` would have taken.
    pub async fn simulate(&self, cost: Duration) {
        let Some(simulated) = &self.0 else { return };
        let due = {
            let simulated = &mut *simulated.lock();
            simulated.owed += cost * simulated.slowness;
            let due = Duration::from_millis(simulated.owed.as_millis() as u64);
            simulated.owed -= due;
            due
        };
        if !due.is_zero() {
            tokio::time::sleep(due).await;
        }
    }
}

/// Runs `read`, unless `try_read` can do the same without waiting for the disk. See [`Cpu::before_disk_wait`].
pub(crate) fn read_without_stalling_others(
    buffer: &mut [u8],
    try_read: impl FnOnce(&mut [u8]) -> bool,
    read: impl FnOnce(&mut [u8]) -> std::io::Result<()>,
) -> std::io::Result<()> {
    let read = |buffer: &mut [u8]| {
        let _waiting = crate::Wait::Disk.begin();
        read(buffer)
    };
    if !serves_sockets() {
        return read(buffer);
    }
    if try_read(buffer) {
        return Ok(());
    }
    if let Some(give_up_core) = GIVE_UP_CORE.take() {
        give_up_core();
    }
    without_stalling_sockets(|| read(buffer))
}

fn thread_time() -> Duration {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    let reading = Duration::new(time.tv_sec as u64, time.tv_nsec as u32);
    LAST_READING.set((reading, Duration::ZERO));
    reading
}
