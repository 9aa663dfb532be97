//! The allocator, and keeping what it holds back within the node's budget.
//!
//! Reservations bound the memory that is in use, but the budget is about the memory that is resident, and an
//! allocator keeps freed pages for later. One that keeps a heap for each thread ends up with the sum of every
//! thread's worst moment: we measured eight times what was in use (journal/allocator.md). So all threads
//! share a few of jemalloc's arenas, and a thread of its own has freed pages returned at once whenever the
//! process nears its budget. Further from it they are kept, which saves a third of the processor time.
//!
//! That thread is one among many, and on busy cores the others free pages faster than it can return them. So near the
//! budget they return their larger pieces themselves. It may not even get a core before they have gone from far below
//! the budget to beyond it, so they always return pieces that are large beside the budget. On a small node each also
//! caches only tiny allocations, and a few small ones.
//!
//! What is still resident then, beyond all that the node has counted, is counted too. So memory that is fragmented, or
//! that somebody has underestimated, is taken from the cache and from queries.
//!
//! A query mostly waits for memory, and half of that wait can be the translation of addresses. So a node with a
//! large budget begins with huge pages, and returns nothing, since that would break them up. The first time
//! that it nears its budget it stops asking for them, for good: the kernel would fill the holes that returned
//! pages leave in them, and the allocator could not return those again.

use std::ffi::{CStr, CString};
use std::ptr::null_mut;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use hexad_runtime::{Memory, Unpooled};

/// Return freed pages when this much of the budget is resident.
const PURGE_ABOVE_PERCENT: u64 = 70;
/// About the fastest that a node touches new pages. It tells how long the guard may look away.
const GROWTH_BYTES_PER_SECOND: f64 = 1e9;
/// Huge pages are touched about this many times as fast.
const HUGE_PAGE_SPEED: f64 = 8.0;
/// Huge pages need a budget of this much, and some more for each thread, whose stack may take one too.
const HUGE_PAGES_BUDGET_BYTES_MIN: usize = 1 << 30;
const HUGE_PAGES_BUDGET_BYTES_PER_THREAD: usize = 64 << 20;
/// The arenas that threads share, as in [`OPTIONS`].
const ARENAS: usize = 4;
/// A thread that frees a piece of this size returns it at once: near the budget, and otherwise.
const RETURNED_BYTES_MIN: (usize, usize) = (16 << 10, 8 << 20);
/// So does one that frees this part of the budget.
const RETURNED_PARTS: usize = 256;
/// Without huge pages, a thread caches no larger allocations. With the default of 32 KiB, each kept a megabyte.
const THREAD_CACHED_BYTES_MAX: usize = 14 << 10;
/// How many it then caches of each of the larger sizes: enough for one request's futures, and 200 KiB in all.
const THREAD_CACHED_COUNTS: &CStr = c"1025-4096:4|4097-14336:2";
/// What an idle node takes.
const IDLE_BYTES: usize = 4 << 20;
const IDLE_BELOW_PARTS: u64 = 8;
const LOOK_INTERVAL_SECONDS: (f64, f64) = (0.005, 1.0);

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// jemalloc reads this string, by this name, before `main`. It always asks for huge pages, so that
/// [`allow_huge_pages`] alone decides. By default a thread would trim its cache after every few requests.
#[cfg(target_os = "linux")]
#[unsafe(export_name = "_rjem_malloc_conf")]
static OPTIONS: &[u8; 90] =
    b"narenas:4,tcache_gc_incr_bytes:1048576,dirty_decay_ms:5000,thp:always,metadata_thp:always\0";
#[cfg(not(target_os = "linux"))]
#[unsafe(export_name = "_rjem_malloc_conf")]
static OPTIONS: &[u8; 59] = b"narenas:4,tcache_gc_incr_bytes:1048576,dirty_decay_ms:5000\0";

/// This runs before jemalloc has touched a page. Two huge ones would double the size of an idle node.
#[cfg(target_os = "linux")]
#[used]
#[unsafe(link_section = ".init_array.00099")]
static AT_START: extern "C" fn() = {
    extern "C" fn refuse_huge_pages() {
        allow_huge_pages(false);
    }
    refuse_huge_pages
};

/// Counts what the process holds besides its reservations, once it has been given the node's [`Memory`].
#[derive(Clone, Default)]
pub struct Guard(Arc<OnceLock<(Memory, Unpooled)>>);

impl Guard {
    pub fn count_against(&self, memory: &Memory) {
        self.0.get_or_init(|| (memory.clone(), memory.unpooled()));
    }

    /// `held_bytes` is what is resident, if all freed pages have just been returned.
    fn count(&self, held_bytes: Option<u64>) {
        let Some((memory, own)) = self.0.get() else { return };
        let counted_bytes = memory.total_bytes().saturating_sub(own.bytes());
        let uncounted_bytes = (held_bytes.unwrap_or(0) as usize).saturating_sub(counted_bytes);
        own.set(uncounted_bytes.max(IDLE_BYTES + hexad_runtime::threads_bytes()));
    }
}

/// To be called before any other thread starts. The guard is not a task: it is needed most when the node is too
/// busy to run one.
pub fn guard(budget_bytes: usize, threads: usize) -> std::io::Result<Guard> {
    let mark_bytes = budget_bytes as u64 / 100 * PURGE_ABOVE_PERCENT;
    let mut has_huge_pages = cfg!(target_os = "linux")
        && budget_bytes >= HUGE_PAGES_BUDGET_BYTES_MIN + threads * HUGE_PAGES_BUDGET_BYTES_PER_THREAD;
    if has_huge_pages {
        keep_freed_pages();
        allow_huge_pages(true);
    } else {
        hexad_runtime::prepare_threads_with(shrink_thread_cache);
    }
    let large_bytes = RETURNED_BYTES_MIN.1.min(budget_bytes / RETURNED_PARTS);
    create_arenas();
    return_pieces_from(large_bytes);
    let guard = Guard::default();
    let (counter, mut was_near) = (guard.clone(), false);
    let watch = move || {
        while let Some(resident_bytes) = hexad_server::resident_bytes() {
            let is_near = resident_bytes > mark_bytes;
            if is_near && std::mem::take(&mut has_huge_pages) {
                allow_huge_pages(false);
            }
            if std::mem::replace(&mut was_near, is_near) != is_near {
                return_pieces_from(if is_near { RETURNED_BYTES_MIN.0 } else { large_bytes });
            }
            // 4096 means all arenas. Left alone, they age their freed pages only while they are being used.
            command(if is_near { c"arena.4096.purge" } else { c"arena.4096.decay" });
            counter.count(is_near.then(hexad_server::resident_bytes).flatten());
            std::thread::sleep(time_to_look_away(resident_bytes, mark_bytes, has_huge_pages));
        }
    };
    std::thread::Builder::new().name("hexad-memory".into()).spawn(watch).map(|_| guard)
}

fn time_to_look_away(resident_bytes: u64, mark_bytes: u64, has_huge_pages: bool) -> Duration {
    let (shortest, longest) = LOOK_INTERVAL_SECONDS;
    let safe_seconds = mark_bytes.saturating_sub(resident_bytes) as f64 / GROWTH_BYTES_PER_SECOND;
    let seconds = if has_huge_pages {
        safe_seconds / HUGE_PAGE_SPEED
    } else if resident_bytes < mark_bytes / IDLE_BELOW_PARTS {
        // A thousand idle nodes may share a machine, and one that holds so little has freed little.
        longest
    } else {
        safe_seconds
    };
    Duration::from_secs_f64(seconds.clamp(shortest, longest))
}

fn allow_huge_pages(_is_allowed: bool) {
    #[cfg(target_os = "linux")]
    let _ = rustix::thread::disable_transparent_huge_pages(!_is_allowed);
}

/// In the first arena, and in those that later threads will make.
fn keep_freed_pages() {
    for name in [c"arena.0.dirty_decay_ms", c"arenas.dirty_decay_ms"] {
        let mut never = -1isize;
        // SAFETY: the name is a C string, and its setting is an `ssize_t`, as the length says.
        let status = unsafe {
            let value = (&raw mut never).cast();
            tikv_jemalloc_sys::mallctl(name.as_ptr(), null_mut(), null_mut(), value, size_of::<isize>())
        };
        assert_eq!(status, 0, "jemalloc knows {name:?}");
    }
}

fn shrink_thread_cache() {
    assert!(
        set(c"thread.tcache.ncached_max.write", THREAD_CACHED_COUNTS.as_ptr()),
        "jemalloc knows the setting"
    );
    assert!(set(c"thread.tcache.max", THREAD_CACHED_BYTES_MAX), "jemalloc knows the setting");
}

/// An arena exists, and takes settings, only once a thread has used it. This thread ends up in the first one.
fn create_arenas() {
    for arena in (0..ARENAS as u32).rev() {
        assert!(set(c"thread.arena", arena), "jemalloc has that many arenas");
    }
}

/// Returns how many arenas took the setting.
fn return_pieces_from(bytes: usize) -> usize {
    let name =
        |arena| CString::new(format!("arena.{arena}.oversize_threshold")).expect("it has no zero byte");
    (0..ARENAS).filter(|&arena| set(&name(arena), bytes)).count()
}

/// False if jemalloc has no such setting.
fn set<T: Copy>(name: &CStr, mut value: T) -> bool {
    let value = (&raw mut value).cast();
    // SAFETY: the name is a C string, and jemalloc reads no more of the value than the length says.
    unsafe { tikv_jemalloc_sys::mallctl(name.as_ptr(), null_mut(), null_mut(), value, size_of::<T>()) == 0 }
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
    assert_eq!(arenas as usize, ARENAS);
    create_arenas();
    assert_eq!(return_pieces_from(RETURNED_BYTES_MIN.1), ARENAS);
    shrink_thread_cache();
    command(c"arena.4096.purge");
    command(c"arena.4096.decay");
    keep_freed_pages();
}

#[test]
fn the_guard_counts_threads_and_whatever_else_is_resident_against_the_budget() {
    let (guard, memory) = (Guard::default(), Memory::new(128 << 20));
    guard.count_against(&memory);
    let _threads = hexad_runtime::ordinary_threads(1, false).unwrap();
    while hexad_runtime::threads_bytes() == 0 {
        std::thread::yield_now();
    }
    guard.count(None);
    assert!(memory.total_bytes() > IDLE_BYTES && !memory.is_short_of(0));
    guard.count(Some(120 << 20));
    assert!(memory.total_bytes() == 120 << 20 && memory.is_short_of(0));
}

#[test]
#[cfg(target_os = "linux")]
fn a_process_begins_without_huge_pages() {
    assert_eq!(rustix::thread::transparent_huge_pages_are_disabled(), Ok(true));
}
