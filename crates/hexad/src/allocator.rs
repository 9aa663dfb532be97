//! The allocator, and keeping what it holds back within the node's budget.
//!
//! Reservations bound the memory that is in use, but the budget is about the memory that is resident, and an
//! allocator keeps freed pages for later. One that keeps a heap for each thread ends up with the sum of every
//! thread's worst moment: we measured eight times what was in use (journal/allocator.md). So all threads
//! share a few of jemalloc's arenas, and a thread of its own has freed pages returned at once whenever the
//! process nears its budget. Further from it they are kept, which saves a third of the processor time.

use std::ffi::CStr;
use std::ptr::null_mut;
use std::time::Duration;

/// Return freed pages when this much of the budget is resident.
const PURGE_ABOVE_PERCENT: u64 = 70;
/// About the fastest that a node touches new pages. It tells how long the guard may look away.
const GROWTH_BYTES_PER_SECOND: f64 = 1e9;
const IDLE_BELOW_PARTS: u64 = 8;
const LOOK_INTERVAL_SECONDS: (f64, f64) = (0.005, 1.0);

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// jemalloc reads this string, by this name, before `main`.
#[unsafe(export_name = "_rjem_malloc_conf")]
static OPTIONS: &[u8; 30] = b"narenas:4,dirty_decay_ms:5000\0";

/// Not a task: it is needed most when the node is too busy to run one.
pub fn guard(budget_bytes: usize) -> std::io::Result<()> {
    let mark_bytes = budget_bytes as u64 / 100 * PURGE_ABOVE_PERCENT;
    let watch = move || {
        while let Some(resident_bytes) = hexad_server::resident_bytes() {
            // 4096 means all arenas. Left alone, they age their freed pages only while they are being used.
            command(if resident_bytes > mark_bytes { c"arena.4096.purge" } else { c"arena.4096.decay" });
            let safe_seconds = mark_bytes.saturating_sub(resident_bytes) as f64 / GROWTH_BYTES_PER_SECOND;
            let (shortest, longest) = LOOK_INTERVAL_SECONDS;
            // A thousand idle nodes may share a machine, and one that holds so little has freed little.
            let is_idle = resident_bytes < mark_bytes / IDLE_BELOW_PARTS;
            let seconds = if is_idle { longest } else { safe_seconds.clamp(shortest, longest) };
            std::thread::sleep(Duration::from_secs_f64(seconds));
        }
    };
    std::thread::Builder::new().name("hexad-memory".into()).spawn(watch).map(drop)
}

fn command(name: &CStr) {
    // SAFETY: the name is a C string, and with null pointers nothing is read or written.
    let status = unsafe { tikv_jemalloc_sys::mallctl(name.as_ptr(), null_mut(), null_mut(), null_mut(), 0) };
    assert_eq!(status, 0, "jemalloc knows {name:?}");
}

#[test]
fn jemalloc_has_read_our_options_and_knows_our_commands() {
    let (mut arenas, mut size) = (0u32, size_of::<u32>());
    // SAFETY: `opt.narenas` is an unsigned int, and `size` says so.
    unsafe {
        tikv_jemalloc_sys::mallctl(
            c"opt.narenas".as_ptr(),
            (&raw mut arenas).cast(),
            &mut size,
            null_mut(),
            0,
        )
    };
    assert_eq!(arenas, 4);
    command(c"arena.4096.purge");
    command(c"arena.4096.decay");
}
