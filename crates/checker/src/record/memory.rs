//! Watches a node's memory from outside, through the kernel's own figures.

use std::time::Duration;

use crate::history::{Event, NodeId, Recorder};

const INTERVAL: Duration = Duration::from_millis(10);

/// Records each new peak, to the nearest MiB above. Returns when the process has ended.
pub fn watch(recorder: &Recorder, node: NodeId, pid: u32, budget_bytes: u64) {
    let mut peak_mib = 0;
    while let Some(bytes) = resident_bytes(pid) {
        if bytes.div_ceil(1 << 20) > peak_mib {
            peak_mib = bytes.div_ceil(1 << 20);
            recorder.add(&Event::Memory { node, bytes, budget_bytes });
        }
        std::thread::sleep(INTERVAL);
    }
}

/// What the kernel cannot reclaim. A process that has ended has no such figure, even before it is reaped.
pub fn resident_bytes(pid: u32) -> Option<u64> {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let kib = |name| -> Option<u64> { status.split_once(name)?.1.split_whitespace().next()?.parse().ok() };
    Some((kib("RssAnon:")? + kib("RssShmem:")?) << 10)
}
