//! A client with a write token begins the calls and uploads of a load, and never finishes them.

use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;

use hexad_log::{LoadId, LoadOutcome, LoadRecord, LoadStep};
use hexad_tests::{Cluster, wait_until};

use crate::{ANYTHING, INSERT, create, locked, with};

/// Opens a load, and takes it to where it may send triples.
fn open_load(cluster: &Cluster, token: &str) -> LoadId {
    let append = |record: LoadRecord| {
        let request = cluster.request(1, "POST", "/confined/load/log").header("Hexad-Graph", "urn:own");
        let reply = with(token, request.bare_body(postcard::to_stdvec(&record).unwrap())).send().ok();
        postcard::from_bytes(&reply.body).unwrap()
    };
    let LoadOutcome::Done(load) = append(LoadRecord::Open { token: 1 }) else { panic!() };
    append(LoadRecord::Step(load, LoadStep::PinHubs(Vec::new())));
    load
}

fn begin(cluster: &Cluster, token: &str, method_and_path: &str, length: usize) -> TcpStream {
    let mut socket = TcpStream::connect(cluster.url(1).trim_start_matches("http://")).unwrap();
    let headers =
        format!("Authorization: Bearer {token}\r\nHexad-Graph: urn:own\r\nContent-Length: {length}");
    socket.write_all(format!("{method_and_path} HTTP/1.1\r\n{headers}\r\n\r\n").as_bytes()).unwrap();
    socket.set_nonblocking(true).unwrap();
    socket
}

fn begin_upload(cluster: &Cluster, token: &str, load: LoadId) -> TcpStream {
    begin(cluster, token, &format!("PUT /confined/load/files/{load}/0/4096/spo{:048}", 0), 1 << 20)
}

/// Whether the node has answered or hung up. The socket must not block.
pub fn has_ended(mut socket: &TcpStream) -> bool {
    !socket.read(&mut [0]).is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
}

/// A node that lets a load be silent for as long as the test takes.
fn start(patience: &str) -> (Cluster, String, String) {
    let (builder, admin) = locked();
    let cluster =
        builder.nodes(1).memory("128MiB").set("load_timeout", "1h").set("http.patience", patience).start();
    let writer = create(&cluster, &admin, "writer", "write");
    (cluster, admin, writer)
}

#[test]
fn stalled_uploads_and_calls_leave_memory_for_other_clients() {
    let (cluster, admin, writer) = start("10min");
    let (load, other) = (open_load(&cluster, &writer), create(&cluster, &admin, "other", "write"));
    let mut crowd: Vec<_> = (0..100).map(|_| begin_upload(&cluster, &writer, load)).collect();
    crowd.extend((0..20).map(|_| begin(&cluster, &writer, "POST /confined/load/ids", 100_000)));
    wait_until("the node has had enough of them", || crowd.iter().any(has_ended));

    with(&admin, cluster.update_request(1, INSERT)).send().ok();
    with(&admin, cluster.query_request(1, ANYTHING)).send().ok();
    let file = cluster.dir().join("other.nt");
    std::fs::write(&file, (0..2_000).map(|n| format!("<urn:s{n}> <urn:p> <urn:o> .\n")).collect::<String>())
        .unwrap();
    let loaded = cluster.hexad(&["load", "--graph=urn:other", "--token", &other, file.to_str().unwrap()]);
    assert!(loaded.status.success(), "{loaded:?}");
}

#[test]
fn an_administrators_stalled_calls_leave_memory_for_other_clients() {
    let (cluster, admin, writer) = start("10min");
    // A call ends after five seconds, and one that has is made again.
    let lengths = [100_000, 3_000, 30].map(|length| [length; 120]).concat();
    let call = |&length: &usize| begin(&cluster, &admin, "POST /load/log", length);
    let mut crowd: Vec<_> = lengths.iter().map(call).collect();
    for _ in 0..10 {
        for (socket, length) in crowd.iter_mut().zip(&lengths).filter(|(socket, _)| has_ended(socket)) {
            *socket = call(length);
        }
        // Neither may wait for the calls to end.
        with(&writer, cluster.update_request(1, INSERT)).parameter("timeout", "3").send().ok();
        with(&writer, cluster.query_request(1, ANYTHING)).parameter("timeout", "3").send().ok();
    }
}

#[test]
fn an_upload_that_trickles_is_ended() {
    let (cluster, _, writer) = start("3s");
    let mut upload = begin_upload(&cluster, &writer, open_load(&cluster, &writer));
    wait_until("the upload is ended", || upload.write_all(&[1]).is_err() || has_ended(&upload));
}
