//! How much memory the process holds that the kernel cannot reclaim. Only Linux says.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering};

/// The kernel's own high-water mark includes the pages of files, so we keep one from our samples.
static PEAK_BYTES: AtomicU64 = AtomicU64::new(0);

/// `RssAnon`. We map no shared memory.
pub fn resident_bytes() -> Option<u64> {
    // Kept open: it is read often, and must still be readable when descriptors have run out.
    static PAGES: LazyLock<Option<File>> = LazyLock::new(|| File::open("/proc/self/statm").ok());
    let mut line = [0; 128];
    let length = PAGES.as_ref()?.read_at(&mut line, 0).ok()?;
    let mut counts = str::from_utf8(&line[..length]).ok()?.split(' ').skip(1).map(str::parse::<u64>);
    let (resident, of_files) = (counts.next()?.ok()?, counts.next()?.ok()?);
    let bytes = resident.saturating_sub(of_files) * rustix::param::page_size() as u64;
    PEAK_BYTES.fetch_max(bytes, Ordering::Relaxed);
    Some(bytes)
}

pub fn peak_bytes() -> u64 {
    PEAK_BYTES.load(Ordering::Relaxed)
}
