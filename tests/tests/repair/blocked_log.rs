//! A node whose log is a pipe that nobody reads.

use std::io::Read;
use std::process::{Child, Stdio};
use std::time::Duration;

use hexad_tests::{Cluster, hexad, wait_until};
use rustix::process::{Pid, Signal, kill_process};

/// Node 1 of a cluster, started by hand. It logs every query.
struct PipedNode(Child);

impl PipedNode {
    fn start(cluster: &Cluster) -> Self {
        cluster.kill(1);
        let mut node = hexad();
        node.args(["node", "--id=1", "--set=http.slow_query=0s", "--config"]);
        node.arg(cluster.dir().join("cluster.toml")).arg("--dir").arg(cluster.data_dir(1));
        let node = Self(node.stderr(Stdio::piped()).spawn().unwrap());
        wait_until("the node is ready", || cluster.request(1, "GET", "/ready").send().is_ok());
        node
    }
}

impl Drop for PipedNode {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// More than the pipe and the node's queue hold together.
const QUERIES: usize = 600;

fn overfill_the_log(cluster: &Cluster) {
    let query = format!("ASK {{ <urn:{}> ?p ?o }}", "x".repeat(1_000));
    (0..QUERIES).for_each(|_| drop(cluster.query(1, &query).ok()));
}

#[test]
fn a_node_that_stops_writes_its_waiting_lines_and_counts_those_that_it_dropped() {
    let cluster = Cluster::start(1);
    let mut node = PipedNode::start(&cluster);
    overfill_the_log(&cluster);
    kill_process(Pid::from_child(&node.0), Signal::INT).unwrap();
    wait_until("the node has stopped serving", || cluster.request(1, "GET", "/health").send().status == 0);
    std::thread::sleep(Duration::from_millis(200));

    let mut log = String::new();
    node.0.stderr.take().unwrap().read_to_string(&mut log).unwrap();
    let lines: Vec<serde_json::Value> = log.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    let dropped_in = |line: &serde_json::Value| -> Option<usize> {
        line["message"].as_str()?.strip_suffix(" lines were dropped while the log was blocked")?.parse().ok()
    };
    let dropped: usize = lines.iter().filter_map(dropped_in).sum();
    let written = log.lines().filter(|line| line.contains("urn:xxx")).count();
    assert!(written < QUERIES && written + dropped >= QUERIES, "{written} written, {dropped} dropped");
}

/// Until it has ended it keeps its folder locked, and no supervisor starts it again.
#[test]
fn a_node_that_fails_ends_although_it_cannot_say_why() {
    let (_unread, mut pipe) = std::io::pipe().unwrap();
    let log = pipe.try_clone().unwrap();
    // This ends when the reader is dropped.
    std::thread::spawn(move || std::io::copy(&mut std::io::repeat(b'\n'), &mut pipe));
    let cluster = Cluster::start(1);
    // Its port is taken.
    let mut twin = hexad();
    twin.args(["node", "--id=1", "--config"]).arg(cluster.dir().join("cluster.toml"));
    let mut twin = PipedNode(twin.arg("--dir").arg(cluster.data_dir(1)).stderr(log).spawn().unwrap());
    wait_until("the node has ended", || twin.0.try_wait().unwrap().is_some());
    assert_eq!(twin.0.wait().unwrap().code(), Some(1));
}
