//! Commands whose input, output or endpoint ends early. None may take a part for the whole, or report an outcome
//! that it does not know.

use std::io::{Read, Write};
use std::net::TcpListener;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};

use hexad_node::load::{Call, CountTriples, WriteQuads};
use hexad_tests::{Cluster, Request, hexad, preloadable, wait_until, web_server};
use rustix::process::{Pid, Signal, kill_process};

const REPLACE: [&str; 3] = ["load", "--graph=urn:g", "--replace"];

fn triples(count: usize) -> String {
    (0..count).map(|n| format!("<urn:s{n}> <urn:p> \"value {n}\" .\n")).collect()
}

fn size(cluster: &Cluster) -> usize {
    cluster.select(1, "SELECT * { { ?s ?p ?o } UNION { GRAPH ?g { ?s ?p ?o } } }").len()
}

fn start(endpoint: &str, args: &[&str]) -> Child {
    let mut command = hexad();
    command.env("HEXAD_ENDPOINT", endpoint).args(args);
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
}

/// Gives the command `input`, and returns what it wrote to standard error.
#[track_caller]
fn finish(mut command: Child, input: &[u8], status: i32) -> String {
    // It may have refused before it read.
    let _ = command.stdin.take().unwrap().write_all(input);
    let output = command.wait_with_output().unwrap();
    let said = String::from_utf8(output.stderr).unwrap();
    assert_eq!(output.status.code(), Some(status), "{said}");
    said
}

#[track_caller]
fn run(cluster: &Cluster, args: &[&str], input: impl AsRef<[u8]>, status: i32) -> String {
    finish(start(cluster.url(1), args), input.as_ref(), status)
}

#[test]
fn a_source_without_statements_replaces_nothing_unless_that_is_allowed() {
    let cluster = Cluster::start(1);
    let replace =
        |flags: &[&str], input: &[u8], status| run(&cluster, &[&REPLACE, flags].concat(), input, status);
    replace(&[], triples(10).as_bytes(), 0);
    assert!(replace(&[], b"", 1).contains("--allow-empty"));
    replace(&["--allow-shrink"], &zstd::encode_all(&b""[..], 1).unwrap(), 1);
    replace(&["--allow-shrink", "--format=ttl"], b"@prefix : <urn:> .", 1);
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join("a.nt"), triples(3)).unwrap();
    std::fs::write(folder.path().join("b.nt"), "").unwrap();
    assert!(replace(&[folder.path().to_str().unwrap()], b"", 1).contains("b.nt"));
    assert_eq!(size(&cluster), 10);
    replace(&["--allow-empty", "--allow-shrink"], b"", 0);
    assert_eq!(size(&cluster), 0);
}

#[test]
fn a_load_that_meets_a_signal_and_the_end_of_its_input_at_once_commits_nothing() {
    let cluster = Cluster::start(1);
    for signal in [Signal::INT, Signal::TERM].repeat(10) {
        let mut load = start(cluster.url(1), &REPLACE);
        let (pid, mut input) = (Pid::from_child(&load), load.stdin.take().unwrap());
        // More than a pipe holds, so the load is reading by the time that it is written.
        input.write_all((triples(10) + &"# padding\n".repeat(20_000)).as_bytes()).unwrap();
        let status = std::fs::read_to_string(format!("/proc/{}/status", load.id())).unwrap();
        let caught = status.lines().find_map(|line| line.strip_prefix("SigCgt:")).unwrap();
        let caught = u64::from_str_radix(caught.trim(), 16).unwrap();
        assert_eq!(caught >> (signal.as_raw() - 1) & 1, 0, "a handler could run after the commit");
        kill_process(pid, Signal::STOP).unwrap();
        kill_process(pid, signal).unwrap();
        drop(input);
        kill_process(pid, Signal::CONT).unwrap();
        assert_eq!((load.wait().unwrap().code(), size(&cluster)), (Some(1), 0));
    }
}

#[test]
fn an_update_from_a_pipe_leaves_time_for_the_signal_that_may_have_ended_it() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut update =
        start(&format!("http://{}", listener.local_addr().unwrap()), &["update", "--allow-removal"]);
    let mut input = update.stdin.take().unwrap();
    // More than a pipe holds, so the command is reading by the time that it is written.
    input.write_all(("DROP ALL ".to_owned() + &"# padding\n".repeat(20_000)).as_bytes()).unwrap();
    let ended = Instant::now();
    drop(input);
    drop(listener.accept().unwrap());
    assert!(ended.elapsed() >= Duration::from_millis(200));
    update.wait().unwrap();
}

/// Starts a command under `nohup`, and hangs up on it while it reads `text`.
fn hang_up_on(cluster: &Cluster, args: &[&str], text: &str) -> Child {
    let mut nohup = Command::new("nohup");
    nohup.arg(hexad().get_program()).args(args).env("HEXAD_ENDPOINT", cluster.url(1));
    nohup.env_remove("HEXAD_TOKEN").env_remove("HEXAD_CA");
    let mut command =
        nohup.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    // More than a pipe holds, so the command is reading by the time that it is written.
    command
        .stdin
        .as_ref()
        .unwrap()
        .write_all((text.to_owned() + &"# padding\n".repeat(20_000)).as_bytes())
        .unwrap();
    kill_process(Pid::from_child(&command), Signal::HUP).unwrap();
    command.stdin.as_mut().unwrap().write_all("# padding\n".repeat(20_000).as_bytes()).unwrap();
    command
}

#[test]
fn under_nohup_a_stream_is_whole_only_if_it_has_outlived_the_hangup() {
    let cluster = Cluster::start(1);
    run(&cluster, &REPLACE, triples(100), 0);
    assert!(finish(hang_up_on(&cluster, &REPLACE, &triples(10)), b"", 1).contains("SIGHUP"));
    assert!(finish(hang_up_on(&cluster, &["update"], "DROP ALL ;"), b"", 1).contains("SIGHUP"));
    assert_eq!(size(&cluster), 100);

    let load = hang_up_on(&cluster, &[&REPLACE[..], &["--allow-shrink"]].concat(), &triples(10));
    std::thread::sleep(Duration::from_millis(2_100));
    finish(load, "# padding\n".repeat(200_000).as_bytes(), 0);
    assert_eq!(size(&cluster), 10);
}

#[test]
fn under_nohup_a_producer_that_was_silent_at_the_hangup_may_send_the_rest_at_once() {
    let cluster = Cluster::start(1);
    let mut nohup = Command::new("nohup");
    nohup.arg(hexad().get_program()).args(REPLACE).env("HEXAD_ENDPOINT", cluster.url(1));
    nohup.env_remove("HEXAD_TOKEN").env_remove("HEXAD_CA");
    let load = nohup.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    load.stdin.as_ref().unwrap().write_all((triples(10) + &"# padding\n".repeat(20_000)).as_bytes()).unwrap();
    // The load empties the pipe, and waits in a read.
    std::thread::sleep(Duration::from_secs(1));
    kill_process(Pid::from_child(&load), Signal::HUP).unwrap();
    std::thread::sleep(Duration::from_secs(6));
    finish(load, "# padding\n".repeat(200_000).as_bytes(), 0);
    assert_eq!(size(&cluster), 10);
}

#[test]
fn an_update_that_is_sent_again_during_an_outage_is_not_told_that_nothing_changed() {
    let cluster = Cluster::start(3);
    let (keyed, text) = (["update", "--idempotency-key=K"], "INSERT DATA { <urn:s> <urn:p> 1 }");
    run(&cluster, &keyed, text, 0);
    run(&cluster, &[&keyed[..], &["--allow-removal"]].concat(), "DROP ALL", 1);
    run(&cluster, &["update", "--idempotency-key=L"], "INSERT nonsense", 1);
    cluster.kill_all(&[2, 3]);
    wait_until("the node has missed the log", || cluster.query(1, "ASK {}").status == 503);
    assert!(run(&cluster, &keyed, text, 3).contains("an earlier one"));
    cluster.kill(1);
    run(&cluster, &keyed, text, 3);
    run(&cluster, &["update"], text, 1);
}

#[test]
fn a_dump_that_is_cut_between_two_lines_is_refused_by_every_reader() {
    let cluster = Cluster::start(1);
    run(&cluster, &["load"], triples(100), 0);
    let dump = String::from_utf8(cluster.hexad(&["dump"]).stdout).unwrap();
    cluster.update(1, "DROP ALL").ok();
    let cut: String = dump.split_inclusive('\n').take(50).collect();
    for flag in ["--format=nq", "--format=ttl", "--lenient"] {
        assert!(run(&cluster, &["load", flag], &cut, 1).contains("cut off"));
    }
    assert!(
        run(&cluster, &["load", "--format=ttl"], format!("PREFIX : <urn:>\n{cut}"), 1).contains("cut off")
    );
    let put = cluster.request(1, "PUT", "/store?default").body("application/n-triples", cut);
    assert_eq!((put.send().status, size(&cluster)), (400, 0));
    run(&cluster, &["load"], dump, 0);
    assert_eq!(size(&cluster), 100);
}

#[test]
fn a_command_whose_reader_goes_away_fails() {
    let cluster = Cluster::start(1);
    run(&cluster, &["load"], triples(20_000), 0);
    for args in [&["dump"][..], &["query", "SELECT * { ?s ?p ?o }"], &["generate", "--triples=1M"]] {
        let mut command = start(cluster.url(1), args);
        command.stdout.take().unwrap().read_exact(&mut [0; 1000]).unwrap();
        assert_eq!(command.wait().unwrap().code(), Some(1), "{args:?}");
    }
}

#[test]
fn a_command_whose_output_is_not_open_for_writing_fails() {
    let cluster = Cluster::start(1);
    let status = |command: &str| {
        let mut shell = Command::new("sh");
        shell.args(["-c", &format!("exec \"$0\" {command}")]).arg(hexad().get_program());
        shell.env("HEXAD_ENDPOINT", cluster.url(1)).current_dir(cluster.dir()).output().unwrap().status.code()
    };
    for command in ["dump", "query 'ASK {}'", "generate --triples=100k"] {
        for (output, expected) in [(">&-", 1), ("<&- >&-", 1), ("1</dev/null", 1), ("1<>/dev/null", 0)] {
            assert_eq!(status(&format!("{command} {output}")), Some(expected), "{command} {output}");
        }
    }
    assert_eq!(status("dump all.nq >&-"), Some(0));
    assert_eq!(status("load all.nq >&-"), Some(0));
}

#[test]
fn a_backup_is_loaded_only_as_one_whole_stream() {
    let cluster = Cluster::builder().nodes(1).set("shards", "4").start();
    // Text that does not compress, so that there are several parts.
    let noise = || (0..150).map(|_| format!("{:032x}", rand::random::<u128>())).collect::<String>();
    let person = |n| format!("<urn:s{n}> <urn:lives> _:a{n} .\n_:a{n} <urn:in> \"{}\" .\n", noise());
    run(&cluster, &["load"], (0..5000).map(person).collect::<String>(), 0);
    let folder = cluster.dir().join("backup");
    let place = folder.to_str().unwrap();
    run(&cluster, &["backup", place], "", 0);
    cluster.update(1, "DROP ALL").ok();

    assert!(run(&cluster, &["load", place], "", 1).contains("hexad restore"));
    let parts: Vec<_> =
        (0..).map_while(|n| std::fs::read(folder.join(format!("part-{n:06}.nq.zst"))).ok()).collect();
    assert!(parts.len() > 1);
    for part in &parts {
        run(&cluster, &["load"], part, 1);
    }
    assert_eq!(size(&cluster), 0);
    run(&cluster, &["load"], parts.concat(), 0);
    assert_eq!(cluster.select(1, "SELECT ?s { ?s <urn:lives>/<urn:in> ?place }").len(), 5000);

    // A late upload of an earlier backup to the same place.
    std::fs::write(folder.join(format!("part-{:06}.nq.zst", parts.len())), &parts[0]).unwrap();
    cluster.update(1, "DROP ALL").ok();
    run(&cluster, &["restore", place], "", 0);
    assert_eq!(size(&cluster), 10_000);
}

/// Prints the name of whatever is synced.
const SYNC_WATCHER: &str = r#"
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int file) {
    char link[64], name[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (readlink(link, name, sizeof name - 1) > 0) fprintf(stderr, "synced %s\n", name);
    return syscall(SYS_fsync, file);
}"#;

#[test]
fn a_backup_syncs_the_name_of_every_folder_that_it_makes() {
    let cluster = Cluster::start(1);
    let top = cluster.dir().canonicalize().unwrap();
    let mut backup = hexad();
    backup.args(["backup", "--endpoint", cluster.url(1)]).arg(top.join("week/monday"));
    let output = backup.env("LD_PRELOAD", preloadable(&top, SYNC_WATCHER)).output().unwrap();
    let said = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.success(), "{said}");
    for folder in [top.join("week/monday"), top.join("week"), top] {
        assert!(said.contains(&format!("synced {}\n", folder.display())), "{said}");
    }
}

#[test]
fn a_dump_syncs_the_name_of_a_folder_that_was_made_for_it() {
    let cluster = Cluster::start(1);
    let top = cluster.dir().canonicalize().unwrap();
    std::fs::create_dir(top.join("monday")).unwrap();
    let mut dump = hexad();
    dump.args(["dump", "--endpoint", cluster.url(1)]).arg(top.join("monday/all.nq"));
    let output = dump.env("LD_PRELOAD", preloadable(&top, SYNC_WATCHER)).output().unwrap();
    let said = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.success(), "{said}");
    for folder in [top.join("monday"), top] {
        assert!(said.contains(&format!("synced {}\n", folder.display())), "{said}");
    }
}

/// Passes requests on to the node, which it stops once it holds any triple. From then on it answers with `status`.
fn failing_proxy(status: u16) -> (String, Arc<Cluster>) {
    let cluster = Arc::new(Cluster::start(1));
    let behind = Arc::downgrade(&cluster);
    let mut has_committed = false;
    let url = web_server(move |mut visit| {
        let Some(cluster) = behind.upgrade() else { return };
        let mut reply = (status, Vec::new());
        if !has_committed {
            let media_type = if visit.path.starts_with("/sparql") {
                "application/sparql-update"
            } else {
                "application/octet-stream"
            };
            let passed = Request::new("POST", format!("{}{}", cluster.url(1), visit.path))
                .body(media_type, visit.body)
                .send();
            has_committed = size(&cluster) > 0;
            if has_committed {
                cluster.kill(1);
            } else {
                reply = (passed.status, passed.body);
            }
        }
        let (status, body) = reply;
        let head =
            format!("HTTP/1.1 {status} X\r\nconnection: close\r\ncontent-length: {}\r\n\r\n", body.len());
        let _ = visit.socket.write_all(&[head.as_bytes(), &body].concat());
    });
    (url, cluster)
}

#[test]
fn a_proxys_refusal_leaves_the_outcome_unknown() {
    for status in [503, 429, 408] {
        let (proxy, _cluster) = failing_proxy(status);
        let said = finish(start(&proxy, &["update"]), b"INSERT DATA { [] <urn:p> 1 }", 3);
        assert!(said.contains("--idempotency-key"), "{said}");
    }
    let (proxy, _cluster) = failing_proxy(403);
    finish(start(&proxy, &["load"]), triples(10).as_bytes(), 3);
}

#[test]
fn a_proxys_page_is_not_taken_for_the_commit_of_a_load() {
    let cluster = Cluster::start(1);
    for page in ["<html>Down for maintenance</html>", "1"] {
        let node = cluster.url(1).to_owned();
        let proxy = web_server(move |mut visit| {
            let mut body = page.as_bytes().to_vec();
            if !visit.path.ends_with(WriteQuads::PATH) {
                body = Request::new("POST", format!("{node}{}", visit.path))
                    .bare_body(visit.body)
                    .send()
                    .ok()
                    .body;
            }
            let head =
                format!("HTTP/1.1 200 OK\r\nconnection: close\r\ncontent-length: {}\r\n\r\n", body.len());
            let _ = visit.socket.write_all(&[head.as_bytes(), &body].concat());
        });
        finish(start(&proxy, &["load"]), triples(10).as_bytes(), 3);
    }
    assert_eq!(size(&cluster), 0);
}

#[test]
fn every_sending_of_a_small_load_names_a_commit_from_before_the_first() {
    let cluster = Cluster::start(1);
    cluster.update(1, "INSERT DATA { <urn:s> <urn:p> 1 }").ok();
    let commit = cluster.latest_position();
    let (sender, dates) = std::sync::mpsc::channel();
    let mut writes = 0;
    let proxy = web_server(move |mut visit| {
        let Some(url) = visit.path.contains("/load/").then_some(&visit.path) else { return };
        let body = Request::new("POST", url.clone()).bare_body(visit.body).send().body;
        if url.ends_with(WriteQuads::PATH) {
            let date = visit.head.iter().find_map(|line| line.strip_prefix("hexad-sent-after: "));
            sender.send(date.map(|date| date.parse::<u64>().unwrap())).unwrap();
            writes += 1;
            // The first answer is lost.
            if writes == 1 {
                return;
            }
        }
        let head = format!("HTTP/1.1 200 OK\r\nconnection: close\r\ncontent-length: {}\r\n\r\n", body.len());
        let _ = visit.socket.write_all(&[head.as_bytes(), &body].concat());
    });
    let mut load = hexad();
    load.args(["load", "--endpoint", cluster.url(1)]);
    load.env("http_proxy", &proxy).env("HTTP_PROXY", &proxy).env("NO_PROXY", "<-loopback>");
    let load = load.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    finish(load, triples(10).as_bytes(), 0);
    let dates = Vec::from_iter(dates.try_iter());
    assert!(
        dates.len() >= 2 && dates.iter().all(|&date| date >= Some(commit) && date == dates[0]),
        "{dates:?}"
    );
}

#[test]
fn commands_end_when_their_node_is_frozen() {
    // The kernel takes its connections, as it does a frozen node's.
    let frozen = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", frozen.local_addr().unwrap());
    let update = "INSERT DATA { <urn:s> <urn:p> 1 }";
    let commands = [
        (&["query", "ASK {}", "--timeout=1"][..], 1),
        (&["query", "ASK {}"], 1),
        (&["update", update, "--timeout=1"], 3),
        (&["update", update], 3),
        (&["cluster", "shards"], 1),
        (&["token", "list"], 1),
    ];
    for (mut command, status) in commands.map(|(args, status)| (start(&url, args), status)) {
        wait_until("the command has ended", || command.try_wait().unwrap().is_some());
        assert_eq!(command.wait().unwrap().code(), Some(status));
    }
}

#[test]
fn a_proxys_page_is_not_taken_for_the_receipt_of_a_file() {
    let cluster = Cluster::start(1);
    let proxy = web_server(move |mut visit| {
        let mut body = b"<html>Down for maintenance</html>".to_vec();
        if visit.path.contains("/load/") && !visit.path.contains("/load/files/") {
            body = Request::new("POST", visit.path).bare_body(visit.body).send().body;
        }
        let head = format!("HTTP/1.1 200 OK\r\nconnection: close\r\ncontent-length: {}\r\n\r\n", body.len());
        let _ = visit.socket.write_all(&[head.as_bytes(), &body].concat());
    });
    let mut load = hexad();
    load.args(["load", "--endpoint", cluster.url(1)]);
    load.env("http_proxy", &proxy).env("HTTP_PROXY", &proxy).env("NO_PROXY", "<-loopback>");
    let load = load.stdin(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    assert!(finish(load, triples(1000).as_bytes(), 1).contains("does not answer like a node"));
    assert_eq!(size(&cluster), 0);
}

#[test]
#[ignore = "it waits for 45 s"]
fn a_load_outlasts_uploads_that_stall_again_and_again() {
    let (cluster, mut first_upload, mut stalled) = (Cluster::start(1), None, Vec::new());
    let proxy = web_server(move |mut visit| {
        let is_upload = visit.path.contains("/load/files/");
        if is_upload && first_upload.get_or_insert_with(std::time::Instant::now).elapsed().as_secs() < 40 {
            return stalled.push(visit.socket);
        }
        let (mut status, mut body) = (200, Vec::new());
        if visit.path.contains("/load/") {
            let reply =
                Request::new(if is_upload { "PUT" } else { "POST" }, visit.path).bare_body(visit.body).send();
            (status, body) = (reply.status, reply.body);
        }
        let head =
            format!("HTTP/1.1 {status} X\r\nconnection: close\r\ncontent-length: {}\r\n\r\n", body.len());
        let _ = visit.socket.write_all(&[head.as_bytes(), &body].concat());
    });
    let mut load = hexad();
    load.args(["load", "--endpoint", cluster.url(1)]);
    load.env("http_proxy", &proxy).env("HTTP_PROXY", &proxy).env("NO_PROXY", "<-loopback>");
    let load = load.stdin(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    assert!(finish(load, triples(1000).as_bytes(), 0).contains("stopped taking"));
    assert_eq!(size(&cluster), 1000);
}

#[test]
fn a_proxys_page_is_taken_neither_for_an_answer_nor_for_a_revocation() {
    let proxy = web_server(|mut visit| {
        write!(visit.socket, "HTTP/1.0 200 OK\r\nContent-Length: 14\r\n\r\nPlease log in.").unwrap();
    });
    for args in [&["query", "ASK {}"][..], &["token", "revoke", "ann"]] {
        assert!(finish(start(&proxy, args), b"", 1).contains("is it hexad?"));
    }
}

#[test]
fn a_repeat_that_has_no_time_left_is_not_told_that_nothing_changed() {
    let (cluster, text) = (Cluster::start(1), "INSERT DATA { <urn:s> <urn:p> 1 }");
    run(&cluster, &["update", "--idempotency-key=K"], text, 0);
    run(&cluster, &["update", "--idempotency-key=K", "--timeout=0"], text, 3);
    run(&cluster, &["update", "--timeout=0"], text, 1);
}

#[test]
fn a_timeout_of_billions_of_years_is_as_good_as_none() {
    run(&Cluster::start(1), &["query", "--timeout=1e19"], "ASK {}", 0);
}

#[test]
fn a_release_of_under_nine_tenths_replaces_nothing_unless_that_is_allowed() {
    let cluster = Cluster::builder().nodes(1).set("shards", "3").start();
    let replace =
        |flags: &[&str], input: &str, status| run(&cluster, &[&REPLACE, flags].concat(), input, status);
    // Neither other graphs nor earlier releases count.
    run(&cluster, &["load", "--graph=urn:other"], triples(3000), 0);
    (0..2).for_each(|_| _ = replace(&[], &triples(2000), 0));

    let one_invalid = triples(1800).replace("<urn:s7>", "<urn:s 7>");
    for (flags, input, distinct) in [
        (&[][..], triples(20), 20),
        (&[], triples(20).repeat(2), 20),
        (&[], triples(1799), 1799),
        (&[], triples(700).repeat(3), 700),
        (&["--lenient"], one_invalid, 1799),
        (&["--allow-empty"], String::new(), 0),
    ] {
        let said = replace(flags, &input, 1);
        let sizes = format!("has {distinct} distinct triples, which is under 90% of the 2000 in <urn:g>");
        assert!(said.contains(&sizes) && said.contains("add --allow-shrink"), "{said}");
    }
    assert!(replace(&["--allow-shrink"], "", 1).contains("--allow-empty"));
    assert_eq!(size(&cluster), 3000 + 2000);

    replace(&[], &triples(1800), 0);
    replace(&["--allow-shrink"], &triples(1001), 0);
    replace(&[], &triples(1), 1);
    replace(&[], &triples(1000), 0);
    replace(&[], &triples(899), 1);
    replace(&["--allow-shrink"], &triples(2), 0);
    replace(&[], &triples(1), 1);
    replace(&["--allow-shrink"], &triples(1), 0);
    assert_eq!(size(&cluster), 3000 + 1);
}

#[test]
fn a_release_is_compared_with_what_its_graph_has_grown_to_meanwhile() {
    let cluster = Cluster::start(1);
    for stump in [10, 600] {
        cluster.update(1, "DROP ALL").ok();
        let mut slow = start(cluster.url(1), &REPLACE);
        // More than a pipe holds, so the load has begun to read.
        slow.stdin.as_mut().unwrap().write_all("# a comment\n".repeat(100_000).as_bytes()).unwrap();
        run(&cluster, &REPLACE, triples(2000), 0);
        assert!(finish(slow, triples(stump).as_bytes(), 1).contains("--allow-shrink"));
        assert_eq!(size(&cluster), 2000);
    }
}

/// Starts a replacement behind a proxy that runs `meanwhile` after each count of the graph, before the loader hears of it.
fn replace_with_a_gap(cluster: &Cluster, mut meanwhile: impl FnMut(&str) + Send + 'static) -> Child {
    let node = cluster.url(1).to_owned();
    let proxy = web_server(move |mut visit| {
        let method = visit.head[0].split(' ').next().unwrap();
        let reply = Request::new(method, visit.path.clone()).bare_body(visit.body).send();
        if visit.path.ends_with(CountTriples::PATH) {
            meanwhile(&node);
        }
        let (status, length) = (reply.status, reply.body.len());
        let refusal =
            if status == 409 { format!("{}: 1\r\n", hexad_model::REFUSED_HEADER) } else { String::new() };
        let head =
            format!("HTTP/1.1 {status} X\r\n{refusal}connection: close\r\ncontent-length: {length}\r\n\r\n");
        let _ = visit.socket.write_all(&[head.as_bytes(), &reply.body].concat());
    });
    let mut load = hexad();
    load.args(REPLACE).args(["--endpoint", cluster.url(1)]);
    load.env("http_proxy", &proxy).env("HTTP_PROXY", &proxy).env("NO_PROXY", "<-loopback>");
    load.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
}

#[test]
fn a_graph_that_grows_between_its_count_and_the_commit_is_counted_again() {
    let cluster = Cluster::start(1);
    // Each path of the stump meets each path of the load that overtakes it.
    for (stump, growth) in [(10, 400), (10, 2000), (600, 400), (600, 2000)] {
        cluster.update(1, "DROP ALL").ok();
        run(&cluster, &REPLACE, triples(stump).replace("urn:p", "urn:q"), 0);
        let grow = move |node: &str| _ = finish(start(node, &REPLACE[..2]), triples(growth).as_bytes(), 0);
        let said = finish(replace_with_a_gap(&cluster, grow), triples(stump).as_bytes(), 1);
        assert!(said.contains(&format!("of the {} in", stump + growth)), "{said}");
        assert_eq!(size(&cluster), stump + growth);
    }
}

#[test]
fn small_writes_and_loads_of_other_graphs_after_every_count_hold_up_no_release() {
    let cluster = Cluster::start(1);
    for release in [10, 2000, 2000] {
        let write = |node: &str| {
            finish(start(node, &REPLACE[..2]), b"<urn:s> <urn:q> <urn:o> .", 0);
            finish(start(node, &["load"]), triples(1500).as_bytes(), 0);
        };
        finish(replace_with_a_gap(&cluster, write), triples(release).as_bytes(), 0);
        assert_eq!(size(&cluster), 1500 + release);
    }
}

#[test]
fn a_writer_to_the_graph_does_not_keep_a_whole_release_from_replacing_it() {
    let cluster = Cluster::start(1);
    std::thread::scope(|scope| {
        let loader = scope.spawn(|| (0..3).for_each(|_| _ = run(&cluster, &REPLACE, triples(2000), 0)));
        while !loader.is_finished() {
            for verb in ["INSERT", "DELETE"] {
                cluster.update(1, &format!("{verb} DATA {{ GRAPH <urn:g> {{ <urn:s> <urn:p> 1 }} }}")).ok();
            }
        }
    });
    assert_eq!(size(&cluster), 2000);
}

#[test]
fn an_update_whose_producer_dies_after_the_removal_is_not_sent() {
    let cluster = Cluster::start(1);
    run(&cluster, &REPLACE, triples(3), 0);
    for half in [
        "DROP GRAPH <urn:g> ;",
        "DROP SILENT GRAPH <urn:g> ; CREATE GRAPH <urn:g> ;",
        "CLEAR ALL ; # and now the new release\nPREFIX : <relative>\n",
        "INSERT DATA { <a> <b> 1 } ; DELETE WHERE { GRAPH <urn:g> { ?s ?p ?o } };\n",
    ] {
        assert!(run(&cluster, &["update"], half, 1).contains("leave that `;` out"), "{half}");
        assert!(run(&cluster, &["update", half], "", 1).contains("leave that `;` out"), "{half}");
        assert_eq!(size(&cluster), 3, "{half}");
    }
    for (whole, left) in [("DROP ALL ; INSERT DATA { <a> <b> 1 } ;", 1), ("DROP ALL # not cut;", 0)] {
        run(&cluster, &["update", "--allow-removal"], whole, 0);
        assert_eq!(size(&cluster), left, "{whole}");
    }
}

#[test]
fn a_piped_update_removes_nothing_without_the_users_word() {
    let cluster = Cluster::start(1);
    run(&cluster, &REPLACE, triples(3), 0);
    for start in [
        "DROP GRAPH <urn:g>",
        "CLEAR ALL ; INSERT DATA { <a> rdf:value 1 }",
        "DELETE WHERE { GRAPH <urn:g> { ?s ?p ?o } }",
        "DELETE DATA { <a> <b> 1 }",
        "INSERT DATA { <a> <b> 1 } ; MOVE DEFAULT TO <urn:g>",
    ] {
        assert!(run(&cluster, &["update"], start, 1).contains("--allow-removal"), "{start}");
        run(&cluster, &["update"], format!("\u{feff}{start}"), 1);
        assert_eq!(size(&cluster), 3, "{start}");
    }
    let file = cluster.dir().join("drop.ru");
    std::fs::write(&file, "DROP ALL").unwrap();
    let mut update = hexad();
    update.args(["update", "--endpoint", cluster.url(1)]).stdin(std::fs::File::open(file).unwrap());
    assert!(update.status().unwrap().success());
    assert_eq!(size(&cluster), 0);
}

#[test]
fn a_retirement_that_fails_after_its_nodes_were_declared_lost_is_in_doubt() {
    let node = web_server(|mut visit| {
        let status = if visit.path.contains("/admin/lost") { "204 No Content" } else { "409 Conflict" };
        let _ = write!(visit.socket, "HTTP/1.1 {status}\r\nconnection: close\r\ncontent-length: 0\r\n\r\n");
    });
    for (flags, status) in [(&["--lost"][..], 3), (&[], 1)] {
        let args = [&["cluster", "retire", "--endpoint", &node, "7"], flags].concat();
        assert!(finish(start(&node, &args), b"", status).contains("409"));
    }
}
