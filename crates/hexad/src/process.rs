//! What a node asks of the operating system: threads, files, and somewhere to log.

use std::io::IsTerminal;
use std::time::Duration;

use rustix::process::{Pid, Resource, Rlimit, getrlimit, setrlimit};
use rustix::time::{ClockId, clock_gettime};
use tracing_subscriber::EnvFilter;

use crate::log_writer::LogWriter;

/// A busy thread's stack and its cache of the allocator's come to a megabyte or two, which nobody reserves.
const BUDGET_BYTES_PER_THREAD: usize = 16 << 20;
/// Linux then gives any other thread nine times the share of one of this process's.
const GIVING_WAY_NICENESS: i32 = 10;
/// Enough to load some hundred thousand triples.
const UNHINDERED_CPU_SECONDS: i64 = 1;
const CPU_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// How many threads of a node may compute at once. A query keeps to one zone's replicas, a third of the nodes, so
/// each node may use three times its share of the cores.
pub fn worker_threads(nodes_on_machine: usize, budget_bytes: usize) -> usize {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    (cores * 3).div_ceil(nodes_on_machine).min(cores).min(threads_max(budget_bytes))
}

/// The most threads that a node with this budget has memory for.
pub fn threads_max(budget_bytes: usize) -> usize {
    (budget_bytes / BUDGET_BYTES_PER_THREAD).max(1)
}

/// No process may raise its own priority, so the less urgent lower theirs. Threads that start later inherit it.
pub fn give_way() {
    let _ = rustix::process::nice(GIVING_WAY_NICENESS);
}

/// Gives way once the process has computed for [`UNHINDERED_CPU_SECONDS`]. Beside eight busy threads, one that gives way
/// gets a 75th of the core, and a small job would take a minute.
pub fn give_way_once_busy() {
    std::thread::spawn(|| {
        while clock_gettime(ClockId::ProcessCPUTime).tv_sec < UNHINDERED_CPU_SECONDS {
            std::thread::sleep(CPU_POLL_INTERVAL);
        }
        let Ok(niceness) = rustix::process::nice(GIVING_WAY_NICENESS) else { return };
        // On Linux each thread has its own. The second round finds those that were started during the first.
        let threads = (0..2).flat_map(|_| std::fs::read_dir("/proc/self/task")).flatten().flatten();
        for thread in threads.filter_map(|thread| Pid::from_raw(thread.file_name().to_str()?.parse().ok()?)) {
            let _ = rustix::process::setpriority_process(Some(thread), niceness);
        }
    });
}

/// The usual soft limit is 1,024, for the sake of `select`, which nothing here calls.
pub fn raise_open_files_limit() {
    let limit = getrlimit(Resource::Nofile);
    let _ = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });
}

/// To standard error: plain on a terminal, and otherwise one JSON object on each line. `HEXAD_LOG` filters.
/// `file` is for [`LogWriter::start`].
pub fn start_logging(file: Option<std::path::PathBuf>) -> std::io::Result<()> {
    LogWriter::start(file)?;
    let filter = EnvFilter::try_from_env("HEXAD_LOG").unwrap_or_else(|_| EnvFilter::new("info"));
    let logger = tracing_subscriber::fmt().with_env_filter(filter).with_writer(|| LogWriter);
    let logger = logger.log_internal_errors(false);
    if std::io::stderr().is_terminal() {
        logger.init();
    } else {
        logger.json().flatten_event(true).with_span_list(false).init();
    }
    std::panic::set_hook(Box::new(|panic| {
        hexad_server::count_panic();
        tracing::error!(%panic, backtrace = %std::backtrace::Backtrace::capture(), "a bug");
    }));
    Ok(())
}
