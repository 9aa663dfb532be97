//! A lock that may be held for as long as a disk stalls.
//!
//! A call to the disk sees to it that other threads serve its pool's sockets and timers. If those then waited for a
//! plain lock that the caller holds, none would be left.

use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};

use crate::threads::without_stalling_sockets;

/// Most waits are far shorter, and are not worth a further thread.
const BRIEF_WAIT: Duration = Duration::from_millis(20);

/// A mutex whose holder may call the disk. Waiting for it holds up no socket and no timer.
#[derive(Default)]
pub struct DiskMutex<T>(Mutex<T>);

impl<T> DiskMutex<T> {
    pub const fn new(value: T) -> Self {
        Self(Mutex::new(value))
    }

    pub fn lock(&self) -> MutexGuard<'_, T> {
        self.0.try_lock_for(BRIEF_WAIT).unwrap_or_else(|| without_stalling_sockets(|| self.0.lock()))
    }
}
