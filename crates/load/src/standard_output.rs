//! Whether standard output can be written to at all.
//!
//! The standard library hides it if not. It reports success for writes to a descriptor that is open only for reading, and
//! before `main` it puts `/dev/null` in the place of one that is closed. So we look before it does.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use hexad_model::{Error, Result};

static IS_WRITABLE: AtomicBool = AtomicBool::new(true);

/// The system's loader calls the functions in this section before `main`.
#[used]
#[cfg_attr(target_os = "linux", unsafe(link_section = ".init_array"))]
static LOOK_AT_START: extern "C" fn() = look;

extern "C" fn look() {
    // SAFETY: this only reads the descriptor's flags, and fails if it is closed.
    let flags = unsafe { libc::fcntl(libc::STDOUT_FILENO, libc::F_GETFL) };
    IS_WRITABLE.store(flags != -1 && flags & libc::O_ACCMODE != libc::O_RDONLY, Relaxed);
}

/// Fails if all that a command prints would be lost.
pub fn check_standard_output() -> Result<()> {
    match IS_WRITABLE.load(Relaxed) {
        true => Ok(()),
        false => Err(Error::Invalid("standard output is not open for writing".into())),
    }
}
