//! The system's limits, checked before hundreds of processes run into them in hundreds of ways.

use anyhow::{Result, ensure};
use rustix::process::{Resource, geteuid, getrlimit};

/// A connection to and from each peer on each traffic class, if it comes to that.
const FILES_PER_PEER: u64 = 4;
const FILES_BESIDES_PEERS: u64 = 256;
/// Its main thread, the allocator's guard, and a few for the disk while it starts.
const THREADS_BESIDES_WORKERS: u64 = 5;
const IDLE_NODE_KIB: u64 = 10 << 10;

pub fn check(starting: usize, cluster_nodes: usize, worker_threads: usize) -> Result<()> {
    let files = cluster_nodes as u64 * FILES_PER_PEER + FILES_BESIDES_PEERS;
    let threads = starting as u64 * (worker_threads as u64 + THREADS_BESIDES_WORKERS);
    let processes = getrlimit(Resource::Nproc).current.filter(|_| !geteuid().is_root());
    let available_kib = read("/proc/meminfo", "MemAvailable:");
    let limits = [
        ("open files for each node", files, getrlimit(Resource::Nofile).current, "ulimit -Hn"),
        ("threads", threads, processes, "ulimit -u"),
        ("threads", threads, read("/proc/sys/kernel/threads-max", ""), "sysctl kernel.threads-max"),
        ("threads", threads, read("/proc/sys/kernel/pid_max", ""), "sysctl kernel.pid_max"),
        ("threads", threads, control_group_tasks_max(), "the control group's pids.max (systemd's TasksMax)"),
        ("KiB of memory even when idle", starting as u64 * IDLE_NODE_KIB, available_kib, "MemAvailable"),
    ];
    for (what, needed, limit, name) in limits {
        let limit = limit.unwrap_or(u64::MAX);
        ensure!(needed <= limit, "these {starting} nodes need {needed} {what}, but {name} is {limit}");
    }
    Ok(())
}

/// The number after `label` in a file of the kernel's.
fn read(path: &str, label: &str) -> Option<u64> {
    std::fs::read_to_string(path).ok()?.split_once(label)?.1.split_whitespace().next()?.parse().ok()
}

fn control_group_tasks_max() -> Option<u64> {
    let groups = std::fs::read_to_string("/proc/self/cgroup").ok()?;
    let own = std::path::Path::new(groups.lines().find_map(|line| line.strip_prefix("0::"))?);
    own.ancestors().filter_map(|group| read(&format!("/sys/fs/cgroup{}/pids.max", group.display()), "")).min()
}
