//! What a node asks of the operating system: threads, files, and somewhere to log.

use std::io::IsTerminal;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tracing_subscriber::EnvFilter;

use crate::log_writer::LogWriter;

/// A busy thread's stack and its cache of the allocator's come to a megabyte or two, which nobody reserves.
const BUDGET_BYTES_PER_THREAD: usize = 16 << 20;
/// Linux then gives any other thread nine times the share of one of this process's.
const GIVING_WAY_NICENESS: i32 = 10;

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
        tracing::error!(%panic, backtrace = %std::backtrace::Backtrace::capture(), "a bug");
    }));
    Ok(())
}
