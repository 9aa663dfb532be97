//! A sending that is held up must not take effect after a repeat of it has been answered.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::mpsc;

use hexad_tests::{Cluster, hexad, web_server};

use crate::{GRAPH, TURTLE, put, raw_status, values};

fn connect(url: &str) -> TcpStream {
    TcpStream::connect(url.trim_start_matches("http://")).unwrap()
}

fn status_of(mut socket: TcpStream) -> String {
    let mut status_line = [0; 12];
    socket.read_exact(&mut status_line).unwrap();
    String::from_utf8_lossy(&status_line[9..]).into()
}

fn head_of_first_put(body: &str) -> String {
    format!(
        "PUT {GRAPH} HTTP/1.1\r\nHost: localhost\r\nContent-Type: {TURTLE}\r\nIf-None-Match: *\r\n\
         Idempotency-Key: once\r\nContent-Length: {}\r\n\r\n",
        body.len()
    )
}

#[test]
fn a_refusal_holds_for_every_sending_of_its_request() {
    let cluster = Cluster::start(3);
    put(&cluster, 1, 1).send().ok();
    let body = "<urn:s> <urn:p> 2 .";
    let head = head_of_first_put(body);
    let mut first = connect(cluster.url(2));
    first.write_all(head.as_bytes()).unwrap();
    std::thread::sleep(std::time::Duration::from_secs(1));
    assert_eq!(raw_status(&cluster, &format!("{head}{body}"), false), Some(412));

    cluster.request(1, "DELETE", GRAPH).send().ok();
    first.write_all(body.as_bytes()).unwrap();
    assert_eq!((status_of(first).as_str(), values(&cluster)), ("503", vec![]));

    assert_eq!(raw_status(&cluster, &format!("{head}{body}"), false), Some(412));
    assert!(values(&cluster).is_empty());
    put(&cluster, 3, 3).header("Idempotency-Key", "once").send().ok();
}

fn raw_update(headers: &str, text: &str) -> String {
    let head = "POST /sparql HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/sparql-update";
    format!("{head}\r\n{headers}Content-Length: {}\r\n\r\n{text}", text.len())
}

#[test]
fn a_sending_that_fails_because_another_has_committed_gets_no_third_refused() {
    let cluster = Cluster::start(1);
    assert_eq!(cluster.update_request(1, "nonsense").header("Idempotency-Key", "once").send().status, 400);
    let text = "<urn:s> <urn:p> 1 .";
    let head = head_of_first_put(text);
    let sendings = [(); 3].map(|()| {
        let mut sending = connect(cluster.url(1));
        sending.write_all(head.as_bytes()).unwrap();
        sending
    });
    std::thread::sleep(std::time::Duration::from_secs(1));
    let statuses = sendings.map(|mut sending| {
        sending.write_all(text.as_bytes()).unwrap();
        status_of(sending)
    });
    assert_eq!(statuses, ["201"; 3]);
}

/// A `LOAD` gets a 403 while an earlier sending is held up, behind another request or else on its way to the node.
fn refuse_while_a_sending_is_held_up(has_arrived: bool) {
    let (folder, web) = (tempfile::tempdir().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
    let (allowed, outside) = (folder.path().join("allowed"), folder.path().join("outside.ttl"));
    let (file, slow) = (allowed.join("data.ttl"), format!("http://{}", web.local_addr().unwrap()));
    std::fs::create_dir(&allowed).unwrap();
    std::fs::write(&outside, "<urn:s> <urn:p> 1 .").unwrap();
    std::os::unix::fs::symlink(&outside, &file).unwrap();
    let places = format!("['file://{}', '{slow}']", allowed.display());
    let cluster = Cluster::builder().nodes(1).set("http.load_from", &places).start();
    let load = format!("LOAD <file://{}> INTO GRAPH <urn:g>", file.display());
    let request = raw_update("Idempotency-Key: once\r\nConnection: close\r\n", &load);
    let (early, late) = request.split_at(if has_arrived { request.len() } else { 0 });

    let mut first = connect(cluster.url(1));
    first.write_all((raw_update("", &format!("LOAD <{slow}/slow.ttl>")) + early).as_bytes()).unwrap();
    let fetch = web.accept().unwrap();
    assert_eq!(raw_status(&cluster, &request, false), Some(403));
    assert_eq!(cluster.update_request(1, "nonsense").header("Idempotency-Key", "once").send().status, 400);
    std::fs::rename(outside, file).unwrap();
    drop((web, fetch));
    first.write_all(late.as_bytes()).unwrap();
    let answers = std::io::read_to_string(first).unwrap();
    assert!(values(&cluster).is_empty(), "it was applied after its refusal");
    assert!(answers.contains("HTTP/1.1 403"), "{answers}");
    assert_eq!(raw_status(&cluster, &request.replace("once", "anew"), false), Some(204));
}

#[test]
fn a_refusal_holds_for_a_sending_that_waits_in_a_node() {
    refuse_while_a_sending_is_held_up(true);
}

#[test]
fn a_refusal_holds_for_a_sending_that_has_reached_no_node() {
    refuse_while_a_sending_is_held_up(false);
}

#[test]
fn a_sending_that_another_has_overtaken_does_not_report_its_own_counts() {
    // With the setting, every update goes around the log.
    for builder in [Cluster::builder(), Cluster::builder().set("logged_quads_max", "1")] {
        let cluster = builder.nodes(1).start();
        cluster.update(1, "INSERT DATA { <urn:s> <urn:p> 1, 2 }").ok();
        let text = "INSERT { ?s <urn:p> [] } WHERE { ?s <urn:p> ?o }";
        let mut slow = connect(cluster.url(1));
        let head = "POST /sparql HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nIdempotency-Key: once";
        write!(
            slow,
            "{head}\r\nContent-Type: application/sparql-update\r\nContent-Length: {}\r\n\r\n",
            text.len()
        )
        .unwrap();
        std::thread::sleep(std::time::Duration::from_secs(1));
        let quick = cluster.update_request(1, text).header("Idempotency-Key", "once").send().ok();
        assert_eq!(quick.header("hexad-inserts"), Some("2"));

        slow.write_all(text.as_bytes()).unwrap();
        let answer = std::io::read_to_string(slow).unwrap().to_lowercase();
        assert!(answer.contains(&format!("hexad-commit: {}", quick.commit())), "{answer}");
        assert!(!answer.contains("hexad-inserts:"), "{answer}");
    }
}

/// A proxy for the node at `url`, and all that each of its connections sent.
fn recording_proxy(url: &str) -> (String, mpsc::Receiver<Vec<u8>>) {
    let (listener, url) = (TcpListener::bind("127.0.0.1:0").unwrap(), url.to_owned());
    let (address, (record, records)) = (listener.local_addr().unwrap(), mpsc::channel());
    std::thread::spawn(move || {
        for mut client in listener.incoming().flatten() {
            let (mut node, record) = (connect(&url), record.clone());
            let (mut from, mut to) = (node.try_clone().unwrap(), client.try_clone().unwrap());
            std::thread::spawn(move || std::io::copy(&mut from, &mut to));
            std::thread::spawn(move || {
                let (mut sent, mut buffer) = (Vec::new(), [0; 4096]);
                while let Ok(len @ 1..) = client.read(&mut buffer) {
                    sent.extend(&buffer[..len]);
                    node.write_all(&buffer[..len]).unwrap();
                }
                record.send(sent)
            });
        }
    });
    (format!("http://{address}"), records)
}

#[test]
fn a_late_call_of_a_restore_does_not_bring_a_prefix_back() {
    let (cluster, folder) = (Cluster::start(1), tempfile::tempdir().unwrap());
    let run = |endpoint: &str, args: &[&str]| {
        let output = hexad().args(args).args(["--endpoint", endpoint]).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stdout).unwrap()
    };
    let (node, backup) = (cluster.url(1), folder.path().join("backup"));
    put(&cluster, 1, 1).send().ok();
    run(node, &["prefix", "set", "late", "urn:late:"]);
    run(node, &["backup", "--files", backup.to_str().unwrap()]);
    run(node, &["prefix", "delete", "late"]);
    let (proxy, records) = recording_proxy(node);
    run(&proxy, &["restore", "--no-data", backup.to_str().unwrap()]);
    run(node, &["prefix", "delete", "late"]);

    let start = b"POST /load/backup/add-prefix";
    let call = records
        .iter()
        .find_map(|sent| Some(sent[sent.windows(start.len()).position(|it| it == start)?..].to_vec()));
    let mut late = connect(node);
    late.write_all(&call.unwrap()).unwrap();
    assert_eq!(status_of(late), "200");
    assert!(!run(node, &["prefix", "list"]).contains("urn:late:"));
}

#[test]
fn an_order_without_an_answer_exits_with_3() {
    let silent = web_server(|mut visit| {
        if visit.path == "/admin/date" {
            visit
                .socket
                .write_all(b"HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: 1\r\n\r\n7")
                .unwrap();
        }
    });
    for (args, code) in
        [(&["tag", "delete", "a"][..], 3), (&["token", "revoke", "a"], 3), (&["tag", "list"], 1)]
    {
        let output = hexad().args(args).args(["--endpoint", &silent]).output().unwrap();
        assert_eq!(output.status.code(), Some(code), "{output:?}");
    }
}

/// Runs `hexad tag` through a proxy, and gives the request that it sent with this `method`.
fn recorded_order(node: &str, args: &[&str], method: &str) -> Vec<u8> {
    let ((proxy, records), start) = (recording_proxy(node), format!("{method} /tags"));
    tag(&proxy, args);
    records.iter().find(|sent| sent.starts_with(start.as_bytes())).unwrap()
}

fn tag(endpoint: &str, args: &[&str]) -> bool {
    hexad().arg("tag").args(args).args(["--endpoint", endpoint]).output().unwrap().status.success()
}

fn send_late(node: &str, request: &[u8]) -> String {
    let mut late = connect(node);
    late.write_all(request).unwrap();
    status_of(late)
}

#[test]
fn an_order_that_is_held_up_before_its_node_does_not_undo_a_later_one() {
    let cluster = Cluster::start(1);
    let node = cluster.url(1);
    assert!(tag(node, &["create", "release"]));
    let order = recorded_order(node, &["delete", "release"], "DELETE");
    assert!(tag(node, &["create", "release"]));
    assert_eq!(send_late(node, &order), "503", "the later tag went");
}

#[test]
fn an_order_that_is_held_up_before_its_node_is_not_carried_out_after_its_refusal() {
    let cluster = Cluster::start(1);
    let node = cluster.url(1);
    let order = recorded_order(node, &["create", "release", "--at", "draft"], "POST");
    assert!(tag(node, &["create", "draft"]));
    assert_eq!(send_late(node, &order), "503");
}

#[test]
fn a_keyed_update_that_other_writes_keep_from_committing_is_asked_to_come_again() {
    let cluster = Cluster::start(1);
    let numbers = Vec::from_iter((0..40).map(|it| it.to_string())).join(",");
    cluster.update(1, &format!("INSERT DATA {{ <urn:s> <urn:p> {numbers} }}")).ok();
    let slow = "INSERT { <urn:t> <urn:q> ?n } WHERE { SELECT (SUM(?a * ?b + ?c) AS ?n) { <urn:s> <urn:p> ?a, ?b, ?c } }";
    let send = |key: usize| {
        cluster.update_request(1, slow).header("Idempotency-Key", &key.to_string()).send().status
    };
    let refused = std::thread::scope(|scope| {
        let refused = scope.spawn(|| (0..20).map(|key| (key, send(key))).find(|&(_, status)| status != 204));
        while !refused.is_finished() {
            cluster.update(1, "INSERT DATA { <urn:s> <urn:p> 0 }").ok();
        }
        refused.join().unwrap()
    });
    if let Some((key, status)) = refused {
        assert_ne!(status, 409, "it is final, but another sending with this key would commit");
        assert_eq!(send(key), 204);
    }
}

#[test]
fn refused_parameters_do_not_say_that_a_used_key_has_changed_nothing() {
    let cluster = Cluster::start(1);
    let request = raw_update("Idempotency-Key: once\r\n", "INSERT DATA { <urn:s> <urn:p> 1 }");
    let refused = request.replace("/sparql ", "/sparql?using-graph-uri= ");
    assert_eq!(
        [&refused, &request, &refused].map(|it| raw_status(&cluster, it, false)),
        [400, 204, 504].map(Some)
    );
}

#[test]
fn refused_headers_do_not_say_that_a_graph_write_or_a_revert_has_changed_nothing() {
    let cluster = Cluster::start(1);
    let commit = cluster.update(1, "INSERT DATA { GRAPH <urn:g> { <urn:s> <urn:p> 1 } }").ok().commit();
    cluster.update(1, "INSERT DATA { GRAPH <urn:h> { <urn:s> <urn:p> 1 } }").ok();
    for (method, path) in [("DELETE", "/store?graph=urn:h"), ("POST", &format!("/log/{commit}/revert"))] {
        let request = || cluster.request(1, method, path).header("Idempotency-Key", method);
        let refused = || request().header("If-Unmodified-Since", "Thu, 01 Jan 2026 00:00:00 GMT");
        assert_eq!([refused(), request(), refused()].map(|it| it.send().status), [400, 204, 504], "{path}");
    }
}

#[test]
fn a_body_that_breaks_off_says_nothing_against_its_other_sendings() {
    let (cluster, body) = (Cluster::start(1), "<urn:s> <urn:p> 1 .");
    let send = |part: &str| {
        let mut socket = connect(cluster.url(1));
        socket.write_all((head_of_first_put(body) + part).as_bytes()).unwrap();
        if part != body {
            std::thread::sleep(std::time::Duration::from_millis(500));
            socket.shutdown(std::net::Shutdown::Write).unwrap();
        }
        status_of(socket)
    };
    assert_eq!([&body[..5], body, &body[..5]].map(send), ["408", "201", "504"]);
}
