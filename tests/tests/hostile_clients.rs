//! Clients that send or read slowly, or not at all. None may keep another client from being served.

use std::io::{Read, Write};
use std::net::TcpStream;

use flate2::Compression;
use flate2::write::GzEncoder;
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

/// Reads one response, which must be a problem, and gives its status.
fn read_problem(socket: &mut TcpStream) -> u16 {
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") {
        let mut byte = [0];
        socket.read_exact(&mut byte).unwrap();
        head.push(byte[0].to_ascii_lowercase().into());
    }
    assert!(head.contains("content-type: application/problem+json"), "{head}");
    let length = head.lines().find_map(|line| line.strip_prefix("content-length: ")).unwrap();
    let mut body = vec![0; length.parse().unwrap()];
    socket.read_exact(&mut body).unwrap();
    let problem: serde_json::Value = serde_json::from_slice(&body).unwrap();
    assert_eq!(problem["status"].to_string(), head[9..12]);
    head[9..12].parse().unwrap()
}

#[test]
fn a_head_that_cannot_be_parsed_gets_a_problem_too() {
    let cluster = start();
    let get = |path: &str, headers: &str| format!("GET {path} HTTP/1.1\r\nHost: localhost\r\n{headers}\r\n");
    let cases = [
        ("NOT HTTP AT ALL\r\n\r\n".to_owned(), 400),
        (get("/sparql", "Content-Length: many\r\n"), 400),
        (get(&format!("/sparql?query={}", "x".repeat(66_000)), ""), 414),
        (get("/sparql", &"A: b\r\n".repeat(200)), 431),
    ];
    for (request, status) in cases {
        assert_eq!(read_problem(&mut send(&cluster, &request)), status);
        let mut reused = send(&cluster, &(get("/sparql?query=nonsense", "") + &request));
        assert_eq!([(); 2].map(|()| read_problem(&mut reused)), [400, status]);
    }
}

/// If the refusal had waited for the rest of the body, the node would have given the connection up by the time it came.
#[test]
fn a_body_that_stalls_does_not_delay_its_refusal() {
    let cluster = start();
    let (start, rest) = ("ASK ", "{ nonsense }");
    let request = post("", "query", start.len() + rest.len(), start);
    let cases = [
        (request.replace("timeout=600", "timeout=1"), 504),
        (request.replace("Host:", "Content-Encoding: br\r\nHost:"), 415),
        (request.replace("Host: ", "Host: stranger.example\r\nX-Was: "), 403),
    ];
    for (request, status) in cases {
        let mut socket = send(&cluster, &request);
        assert_eq!(read_problem(&mut socket), status);
        socket.write_all((rest.to_owned() + &post("", "query", start.len(), start)).as_bytes()).unwrap();
        assert_eq!(read_problem(&mut socket), 400);
    }
}

/// The body is more than the sockets hold, and the client writes all of it before it reads.
#[test]
fn a_request_that_is_refused_for_its_head_can_still_send_its_body() {
    let cluster = start();
    let body = " ".repeat(12 << 20);
    let cases = [
        ("POST /nowhere", 404),
        ("PATCH /sparql", 405),
        ("POST /sparql?timeout=soon", 400),
        ("PUT /store?default&timeout=soon", 400),
    ];
    for (line, status) in cases {
        let head = format!("{line} HTTP/1.1\r\nHost: localhost\r\nContent-Length: {}\r\n\r\n", body.len());
        let mut socket = send(&cluster, &head);
        socket.write_all(body.as_bytes()).expect(line);
        assert_eq!(read_problem(&mut socket), status);
    }
}

/// A few hundred bytes of each body inflate to a quarter of a megabyte.
#[test]
fn compressed_bodies_that_arrive_together_are_inflated_in_turns() {
    let cluster = start();
    let mut encoder = GzEncoder::new(Vec::new(), Compression::best());
    encoder.write_all(&vec![b' '; 1 << 20]).unwrap();
    let body = encoder.finish().unwrap();
    let headers = "Content-Encoding: gzip\r\nConnection: close\r\nHost:";
    let request = [post("", "query", body.len(), "").replace("Host:", headers).as_bytes(), &body].concat();
    let mut crowd: Vec<_> = (0..CROWD).map(|_| send(&cluster, "")).collect();
    cluster.pause(1);
    crowd.iter_mut().for_each(|socket| _ = socket.write_all(&request));
    cluster.resume(1);
    // Each is refused in one way or another.
    crowd.iter_mut().for_each(|socket| _ = socket.read_to_end(&mut Vec::new()));
    assert_others_are_served(&cluster);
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
