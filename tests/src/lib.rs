//! A harness for clusters of real processes, driven only through the command line and HTTP.
//!
//! ```no_run
//! let cluster = hexad_tests::Cluster::start(3);
//! cluster.update(1, "INSERT DATA { <urn:a> <urn:p> 1 }").ok();
//! cluster.kill(1);
//! assert_eq!(cluster.select(2, "SELECT ?o { <urn:a> ?p ?o }"), [["1"]]);
//! ```
//!
//! Everything blocks, so a test reads as a script and makes its load with plain threads. Tests may run in
//! parallel, even from different processes.

pub mod answers;
mod binary;
mod cluster;
mod http;
mod web;

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

pub use binary::{binary, hexad, preloadable};
pub use cluster::{Builder, Cluster, NodeId, NodeStatus, Port, first_token};
pub use http::{Reply, Request};
pub use web::{Visit, web_server};

/// Not a limit that is tested: only how long a test may hang, on a slow machine, before it fails.
const PATIENCE: Duration = Duration::from_secs(120);

/// The lines of a dump, without the comments that begin and end it.
pub fn quad_lines(dump: &str) -> impl Iterator<Item = &str> {
    dump.lines().filter(|line| !line.starts_with("# hexad dump "))
}

/// Every file within `folder`.
pub fn contents(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let of = |path: PathBuf| {
        if path.is_dir() { contents(&path) } else { [(path.clone(), fs::read(path).unwrap())].into() }
    };
    paths.flat_map(of).collect()
}

pub fn wait_until(what: &str, mut holds: impl FnMut() -> bool) {
    let start = Instant::now();
    while !holds() {
        assert!(start.elapsed() < PATIENCE, "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(50));
    }
}
