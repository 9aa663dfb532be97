//! Clients that send or read slowly, or not at all. None may keep another client from being served.

use std::io::{Read, Write};
use std::net::TcpStream;

use hexad_tests::{Cluster, wait_until};

const MEMORY_MIB: u64 = 128;
/// More than a node of that size has connections for, and fewer than a process may usually open.
const CROWD: usize = 600;

/// Nothing is given up on for being slow, so only making way can let others in.
fn start() -> Cluster {
    Cluster::builder().nodes(1).memory(&format!("{MEMORY_MIB}MiB")).set("http.patience", "10min").start()
}

/// Connects and sends `text`. The node may have hung up already, which is its right.
fn send(cluster: &Cluster, text: &str) -> TcpStream {
    let mut socket = TcpStream::connect(cluster.url(1).trim_start_matches("http://")).unwrap();
    let _ = socket.write_all(text.as_bytes());
    socket
}

fn post(parameters: &str, kind: &str, announced_bytes: usize, body: &str) -> String {
    format!(
        "POST /sparql?timeout=600&{parameters} HTTP/1.1\r\nHost: localhost\r\n\
         Content-Type: application/sparql-{kind}\r\nContent-Length: {announced_bytes}\r\n\r\n{body}"
    )
}

fn insert_numbers(cluster: &Cluster, count: usize) {
    let triples: String = (0..count).map(|n| format!("<n{n}> <v> {n} . ")).collect();
    let request = cluster.update_request(1, &format!("INSERT DATA {{ {triples} }}"));
    request.parameter("timeout", "20").send().ok();
}

#[track_caller]
fn assert_others_are_served(cluster: &Cluster) {
    cluster.request(1, "GET", "/health").send().ok();
    insert_numbers(cluster, 2_000);
    cluster.query_request(1, "ASK { ?s <v> 7 }").parameter("timeout", "20").send().ok();
    assert!(cluster.peak_mib(1) < MEMORY_MIB, "{} MiB", cluster.peak_mib(1));
}

#[test]
fn silent_connections_make_way() {
    let cluster = start();
    let _crowd: Vec<_> = (0..CROWD).map(|_| send(&cluster, "")).collect();
    assert_others_are_served(&cluster);
}

#[test]
fn requests_with_huge_heads_and_no_body_make_way() {
    let cluster = start();
    let parameters = format!("a={}&", "x".repeat(60)).repeat(990);
    let _crowd: Vec<_> = (0..CROWD).map(|_| send(&cluster, &post(&parameters, "query", 10, ""))).collect();
    assert_others_are_served(&cluster);
}

#[test]
fn bodies_that_are_announced_but_not_finished_hold_up_nobody() {
    let cluster = start();
    let mut crowd = Vec::new();
    for kind in ["query", "update"] {
        for (announced_bytes, sent_bytes) in
            [(10_000, 1), (250_000, 1), (250_000, 249_999), (1_500_000, 1_499_999)]
        {
            let request = post("", kind, announced_bytes, &" ".repeat(sent_bytes));
            let count = if sent_bytes == 1 { 40 } else { 10 };
            crowd.extend((0..count).map(|_| send(&cluster, &request)));
        }
    }
    assert_others_are_served(&cluster);
}

/// With the node's memory taken by unfinished bodies, this one goes through a file.
#[test]
fn a_body_that_waited_on_disk_arrives_whole() {
    let cluster = start();
    let request = post("", "update", 1_000_000, &" ".repeat(999_999));
    let _crowd: Vec<_> = (0..12).map(|_| send(&cluster, &request)).collect();
    insert_numbers(&cluster, 10_000);
    assert_eq!(
        cluster.select(1, "SELECT (COUNT(*) AS ?n) (SUM(?v) AS ?sum) { ?s <v> ?v }"),
        [["10000", "49995000"]]
    );
}

/// Each of these queries would run until its client had read an answer that is far more than the kernel buffers.
#[test]
fn streams_that_are_not_read_make_way() {
    let cluster = start();
    insert_numbers(&cluster, 2_000);
    let query = "SELECT * { ?a <v> ?b . ?c <v> ?d }";
    let stall = |_| {
        let (mut socket, mut status) =
            (send(&cluster, &post("stream=true", "query", query.len(), query)), [0; 12]);
        socket.read_exact(&mut status).unwrap();
        assert_eq!(String::from_utf8_lossy(&status), "HTTP/1.1 200");
        socket
    };
    let _crowd: Vec<_> = (0..8).map(stall).collect();
    wait_until("most of the streams are closed", || cluster.metric(1, "hexad_requests_running") <= 2.0);
    assert_others_are_served(&cluster);
}
