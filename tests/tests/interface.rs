//! What scripts and clients rely on: the launcher, and the meaning of each status and header.

use std::io::{Read, Write};
use std::net::TcpStream;

use hexad_tests::{Cluster, NodeId, Port, hexad, wait_until};

const COUNT: &str = "SELECT (COUNT(*) AS ?n) { ?s ?p ?o }";
/// Over `numbers(1000)`, this would run for many minutes and make one row.
const ENDLESS: &str =
    "SELECT (SUM(STRLEN(SHA512(STR(?a * ?b + ?c)))) AS ?n) { ?s ?p ?a . ?t ?q ?b . ?u ?r ?c }";

fn numbers(count: usize) -> String {
    let triples: String = (0..count).map(|number| format!("<urn:s:{number}> <urn:p> {number} .\n")).collect();
    format!("INSERT DATA {{ {triples} }}")
}

fn connect_and_ask(cluster: &Cluster, parameters: &str, query: &str) -> TcpStream {
    let mut socket = TcpStream::connect(cluster.url(1).trim_start_matches("http://")).unwrap();
    let head = "Host: localhost\r\nAccept: text/csv\r\nContent-Type: application/sparql-query";
    write!(
        socket,
        "POST /sparql?{parameters} HTTP/1.1\r\n{head}\r\nContent-Length: {}\r\n\r\n{query}",
        query.len()
    )
    .unwrap();
    socket
}

fn tasks_running(cluster: &Cluster) -> f64 {
    cluster.ids().iter().map(|&id| cluster.metric(id, "hexad_tasks_running")).sum()
}

#[test]
fn status_tells_ready_from_paused_from_dead_and_up_mends_what_it_can() {
    let cluster = Cluster::start(6);
    let nodes = cluster.status();
    assert!(nodes.iter().all(|node| node.state == "ready" && node.pid.is_some() && node.data_dir.is_dir()));
    assert_eq!(nodes.iter().map(|node| node.zone.as_str()).collect::<String>(), "abcabc");
    assert_eq!(nodes.iter().filter(|node| node.voter).count(), 6);
    assert!(nodes[0].http.starts_with("http://127.0.0.1:"));
    assert!(nodes.windows(2).all(|pair| pair[0].address != pair[1].address));
    assert!(nodes[cluster.leader() as usize - 1].voter);

    cluster.pause(4);
    cluster.kill(5);
    let nodes = cluster.status();
    assert_eq!((nodes[3].state.as_str(), nodes[3].pid.is_some()), ("unreachable", true));
    assert_eq!((nodes[4].state.as_str(), nodes[4].pid), ("down", None));

    cluster.resume(4);
    std::fs::remove_dir_all(cluster.data_dir(5)).unwrap();
    cluster.up();
    assert_eq!(cluster.status()[4].state, "ready");
    assert_eq!(cluster.pid(1), nodes[0].pid, "a node that runs is left alone");

    cluster.pause(6);
    cluster.down();
    assert!(cluster.status().iter().all(|node| node.state == "down"));
    cluster.restart(2);
    assert_eq!(cluster.status().iter().filter(|node| node.pid.is_some()).count(), 1);
    assert_eq!(cluster.request(2, "GET", "/health").send().status, 200);
    assert_eq!(cluster.request(2, "GET", "/ready").send().status, 503);
}

#[test]
fn bad_flags_are_refused_before_anything_is_made() {
    let (dir, port) = (tempfile::tempdir().unwrap(), Port::reserve());
    let _taken = std::net::TcpListener::bind(("127.0.0.1", port.number)).unwrap();
    let cases = [("--memory=64MiB", "128MiB"), ("--set=hub=1", "hub"), ("--nodes=1", "try another --port")];
    for (flag, complaint) in cases {
        let mut up = hexad();
        up.args(["cluster", "up", flag, "--port", &port.number.to_string(), "--dir"]).arg(dir.path());
        let output = up.output().unwrap();
        assert_eq!(output.status.code(), Some(1));
        assert!(String::from_utf8_lossy(&output.stderr).contains(complaint), "{output:?}");
        assert!(!dir.path().join("cluster.toml").exists());
    }
}

#[test]
fn the_launcher_does_not_write_to_somebody_elses_files() {
    for name in ["unfounded", "run/1.toml", "run/1.pid", "logs/1.log"] {
        let (dir, port) = (tempfile::tempdir().unwrap(), Port::reserve());
        let file = dir.path().join(name);
        std::fs::create_dir_all(file.parent().unwrap()).unwrap();
        std::fs::write(&file, "somebody's").unwrap();
        let mut up = hexad();
        up.args(["cluster", "up", "--nodes=1", "--port", &port.number.to_string(), "--dir"]).arg(dir.path());
        let output = up.arg(format!("--owner={}", std::process::id())).output().unwrap();
        assert!(String::from_utf8_lossy(&output.stderr).contains("is not hexad's"), "{output:?}");
        assert_eq!(std::fs::read_to_string(file).unwrap(), "somebody's");
    }
}

#[test]
fn a_running_nodes_log_is_rotated_each_time_that_it_is_full() {
    let cluster = Cluster::builder().nodes(1).set("http.slow_query", "0s").start();
    let path = cluster.dir().join("logs/1.log");
    for round in ["first", "second"] {
        let mut log = std::fs::File::options().append(true).open(&path).unwrap();
        log.write_all(format!("{round} filling\n{}", "\n".repeat(16 << 20)).as_bytes()).unwrap();
        cluster.query(1, &format!("ASK {{}} # {round} query")).ok();
        wait_until("the query is logged", || cluster.log(1).contains(&format!("{round} query")));
        assert!(cluster.log(1).len() < 1 << 20);
        let older = std::fs::read_to_string(path.with_added_extension("1")).unwrap();
        assert!(older.contains(&format!("{round} filling")) && older.len() < 17 << 20);
    }
}

#[test]
fn a_new_node_has_the_series_that_alerts_must_see_before_anything_fails() {
    let metrics = Cluster::start(1).request(1, "GET", "/metrics").send().text();
    assert!(metrics.contains("hexad_http_responses_total{status=\"500\"} 0"), "{metrics}");
    let shards_of = |name| Vec::from_iter(metrics.lines().filter_map(|line| line.strip_prefix(name)));
    assert_eq!(shards_of("hexad_shard_replicas").len(), 1);
    assert_eq!(shards_of("hexad_shard_replicas"), shards_of("hexad_replica_current"));
}

#[test]
fn commits_are_named_and_a_resent_update_applies_once() {
    let cluster = Cluster::start(3);
    let send =
        |id| cluster.update_request(id, "INSERT DATA { [] <urn:p> 1 }").header("Idempotency-Key", "k").send();
    let commit = send(1).ok().commit();
    assert_eq!(send(2).ok().commit(), commit);
    cluster.down();
    cluster.up();
    assert_eq!(send(3).ok().commit(), commit);

    let answer = cluster.query(2, COUNT).ok();
    assert_eq!(answer.rows(), [["1"]]);
    assert!(answer.commit() >= commit);
    assert_eq!(answer.header("Content-Length"), Some(answer.body.len().to_string().as_str()));
}

#[test]
fn faulty_requests_get_a_problem_that_says_why_and_change_nothing() {
    let cluster = Cluster::builder().nodes(1).memory("128MiB").start();
    let post = |content_type, body: &[u8]| cluster.request(1, "POST", "/sparql").body(content_type, body);
    let mut bomb = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::best());
    bomb.write_all(&vec![b' '; 30 << 20]).unwrap();
    let cases = [
        (400, cluster.query_request(1, "SELECT *\n{ ?s ?p }")),
        (400, cluster.query_request(1, "ASK {}").parameter("timeout", "-1")),
        (400, cluster.update_request(1, &numbers(1)).parameter("explain", "plan")),
        (400, cluster.request(1, "GET", "/sparql").parameter("update", &numbers(1))),
        (400, post("application/sparql-update", b"INSERT DATA { <urn:s> <urn:p> '\xff' }")),
        (400, post("application/x-www-form-urlencoded", b"update=INSERT+DATA+{<urn:s>+<urn:p>+'%FF'}")),
        (404, cluster.request(1, "GET", "/nothing")),
        (405, cluster.request(1, "PUT", "/sparql")),
        (406, cluster.query_request(1, "ASK {}").header("Accept", "image/png")),
        (413, post("application/sparql-update", &vec![b' '; 30 << 20])),
        (413, post("application/sparql-update", &bomb.finish().unwrap()).header("Content-Encoding", "gzip")),
        (415, post("text/plain", b"ASK {}")),
    ];
    for (index, (status, request)) in cases.into_iter().enumerate() {
        let reply = request.send();
        assert_eq!(reply.status, status, "case {index}: {}", reply.text());
        assert_eq!(reply.header("Content-Type"), Some("application/problem+json"));
        assert_eq!(reply.json()["status"], status);
        if index == 0 {
            assert!(reply.json()["line"] == 2 && reply.json()["column"].is_u64(), "{}", reply.text());
        }
    }
    assert_eq!(cluster.select(1, COUNT), [["0"]]);
}

#[test]
fn a_large_answer_is_the_same_spooled_compressed_or_streamed() {
    let cluster = Cluster::builder().memory("128MiB").start();
    cluster.update(1, &numbers(700)).ok();
    let ask = || cluster.query_request(2, "SELECT * { ?s ?p ?a . ?t ?q ?b }").header("Accept", "text/csv");
    let sorted = |text: &str| {
        let mut lines: Vec<String> = text.lines().map(String::from).collect();
        lines.sort_unstable();
        lines
    };
    let spooled = ask().send().ok();
    assert!(spooled.body.len() as f64 > 10e6, "more than the memory for answers");
    assert_eq!(spooled.header("Content-Length"), Some(spooled.body.len().to_string().as_str()));
    let expected = sorted(&spooled.text());
    assert_eq!(expected.len(), 700 * 700 + 1);

    for (stream, coding) in [("false", "gzip"), ("true", "gzip"), ("false", "zstd"), ("true", "zstd")] {
        let compressed = ask().parameter("stream", stream).header("Accept-Encoding", coding).send().ok();
        assert_eq!(compressed.header("Content-Encoding"), Some(coding));
        assert_eq!(compressed.header("Content-Length").is_none(), stream == "true");
        assert!(compressed.commit() >= spooled.commit());
        let text = match coding {
            "gzip" => std::io::read_to_string(flate2::read::GzDecoder::new(&compressed.body[..])),
            _ => std::io::read_to_string(zstd::Decoder::new(&compressed.body[..]).unwrap()),
        };
        assert!(sorted(&text.unwrap()) == expected, "stream={stream}, {coding}");
    }
    wait_until("the spool is empty", || cluster.metric(2, "hexad_spool_bytes") == 0.0);
}

#[test]
fn a_stream_that_fails_ends_in_an_invalid_line_and_no_last_chunk() {
    let cluster = Cluster::start(1);
    cluster.update(1, &numbers(1000)).ok();
    let mut socket = connect_and_ask(&cluster, "stream=true", "SELECT * { ?s ?p ?a . ?t ?q ?b }");
    let mut start = [0; 12];
    socket.read_exact(&mut start).unwrap();
    assert_eq!(&start, b"HTTP/1.1 200");

    // The answer is far longer than the socket's buffers, so the query is still running.
    let overview = cluster.request(1, "GET", "/admin/cluster").send().ok().json();
    let id = overview["nodes"][0]["report"]["requests"][0]["id"].as_str().unwrap();
    cluster.request(1, "DELETE", &format!("/admin/nodes/1/requests/{id}")).send().ok();
    let rest = std::io::read_to_string(socket).unwrap();
    assert!(rest.ends_with("\"<< this answer is incomplete: an administrator cancelled this query\n\r\n"));
}

#[test]
fn a_query_ends_on_every_node_when_its_client_hangs_up_or_its_time_is_up() {
    let cluster = Cluster::builder().set("shards", "3").start();
    cluster.update(1, &numbers(1000)).ok();

    let socket = connect_and_ask(&cluster, "timeout=600", ENDLESS);
    wait_until("the query runs", || tasks_running(&cluster) > 0.0);
    drop(socket);
    wait_until("it has stopped", || {
        tasks_running(&cluster) + cluster.metric(1, "hexad_requests_running") == 0.0
    });

    assert_eq!(cluster.query_request(1, ENDLESS).parameter("timeout", "1.5").send().status, 504);
    wait_until("it has stopped", || tasks_running(&cluster) == 0.0);
    assert!(cluster.log(1).lines().any(|line| line.contains("slow_query") && line.contains(ENDLESS)));
}

#[test]
fn a_slow_query_has_one_id_in_the_logs_of_the_nodes_that_worked_on_it() {
    let cluster = Cluster::builder().nodes(6).set("shards", "1").start();
    cluster.update(1, &numbers(1000)).ok();
    let shards = cluster.request(1, "GET", "/admin/shards").send().ok().json();
    let holders: Vec<NodeId> = serde_json::from_value(shards[0]["serving"].clone()).unwrap();
    let entry = cluster.ids().into_iter().find(|id| !holders.contains(id)).unwrap();
    // Only a task of a second or more is logged, and on a busy machine one may start late.
    wait_until("the entry and a replica have logged the same query", || {
        let reply = cluster.query_request(entry, ENDLESS).parameter("timeout", "2").send();
        let id = reply.header("Hexad-Query-Id").unwrap();
        wait_until("it has stopped", || tasks_running(&cluster) == 0.0);
        let has_logged = |&node: &NodeId| {
            let lines = serde_json::Deserializer::from_reader(std::io::Cursor::new(cluster.log(node)));
            lines.into_iter::<serde_json::Value>().flatten().any(|line| line["query_id"] == id)
        };
        has_logged(&entry) && holders.iter().any(has_logged)
    });
}

#[test]
fn a_client_that_stops_reading_loses_its_answer() {
    let cluster = Cluster::builder().nodes(1).memory("128MiB").set("http.patience", "3s").start();
    cluster.update(1, &numbers(1000)).ok();
    let mut socket = connect_and_ask(&cluster, "", "SELECT * { ?s ?p ?a . ?t ?q ?b }");
    socket.read_exact(&mut [0]).unwrap();
    wait_until("the spool is let go", || cluster.metric(1, "hexad_spool_bytes") == 0.0);
    assert!(std::io::read_to_string(socket).unwrap().lines().count() < 1000 * 1000);
}

#[test]
fn the_command_line_takes_text_from_anywhere_and_points_at_mistakes() {
    let cluster = Cluster::start(1);
    assert!(cluster.hexad(&["update", &numbers(2)]).status.success());
    let file = cluster.dir().join("count.rq");
    std::fs::write(&file, COUNT).unwrap();
    assert_eq!(cluster.hexad(&["query", COUNT]).stdout, b"?n\n2\n");
    assert_eq!(cluster.hexad(&["query", "--format=csv", file.to_str().unwrap()]).stdout, b"n\r\n2\r\n");
    let mut piped = hexad();
    piped.args(["query", "--endpoint", cluster.url(1)]).stdin(std::fs::File::open(&file).unwrap());
    assert_eq!(piped.output().unwrap().stdout, b"?n\n2\n");

    let mistake = cluster.hexad(&["query", "SELECT *\n{ ?s nope:p ?o }"]);
    assert_eq!(mistake.status.code(), Some(1));
    let complaint = String::from_utf8(mistake.stderr).unwrap();
    assert!(complaint.ends_with("    2 | { ?s nope:p ?o }\n      |      ^\n"), "{complaint}");
}

#[test]
fn resident_memory_keeps_to_the_budget_when_many_clients_write_and_read_at_once() {
    let cluster = Cluster::builder().nodes(1).memory("128MiB").set("threads", "8").start();
    cluster.update(1, &numbers(300)).ok();
    let client = |client: usize| {
        for round in 0..4 {
            let triple =
                |n| format!("<urn:c:{client}:{round}:{n}> <urn:q> \"some text about number {n}\" .\n");
            let write = cluster
                .update(1, &format!("INSERT DATA {{ {} }}", (0..3000).map(triple).collect::<String>()));
            let read = cluster.query_request(1, "SELECT * { ?s <urn:p> ?a . ?t <urn:p> ?b }").send();
            for reply in [write, read] {
                assert!(reply.is_ok() || reply.status == 429, "{}: {}", reply.status, reply.text());
            }
        }
    };
    std::thread::scope(|threads| (0..24).for_each(|index| drop(threads.spawn(move || client(index)))));
    assert!(!cluster.select(1, "SELECT ?s { ?s <urn:q> ?o } LIMIT 1").is_empty(), "every write was refused");
    let peak_mib = cluster.metric(1, "hexad_memory_peak_bytes") / f64::from(1 << 20);
    assert!((20.0..=128.0).contains(&peak_mib), "{peak_mib} MiB");
}

#[test]
fn the_demo_shows_two_answers_and_stops_every_node_on_ctrl_c() {
    use std::io::BufRead;

    let port = Port::reserve();
    let mut demo = hexad();
    demo.args(["demo", "--port", &port.number.to_string()]).stdout(std::process::Stdio::piped());
    let mut demo = demo.spawn().unwrap();
    let lines = std::io::BufReader::new(demo.stdout.as_mut().unwrap()).lines().map(Result::unwrap);
    let shown: Vec<String> = lines.take_while(|line| !line.contains("Ctrl-C")).collect();
    rustix::process::kill_process(rustix::process::Pid::from_child(&demo), rustix::process::Signal::INT)
        .unwrap();
    assert!(demo.wait().unwrap().success());
    assert_eq!(shown.iter().filter(|line| line.starts_with("5 rows in")).count(), 2, "{shown:#?}");
    assert!((1..=6).all(|node| TcpStream::connect((format!("127.0.0.{node}"), port.number)).is_err()));
}

#[test]
fn the_demo_keeps_a_write_from_before_its_own_load() {
    use std::io::BufRead;

    for waits_for_load in [true, false] {
        let (port, temporary) = (Port::reserve(), tempfile::tempdir().unwrap());
        let mut demo = hexad();
        demo.args(["demo", "--nodes=3", "--port", &port.number.to_string()]).env("TMPDIR", temporary.path());
        let mut demo = demo.stdout(std::process::Stdio::piped()).spawn().unwrap();
        let mut lines = std::io::BufReader::new(demo.stdout.take().unwrap()).lines().map(Result::unwrap);
        let endpoint = format!("--endpoint=http://127.0.0.1:{}", port.number);
        let update = ["update", "INSERT DATA { <urn:mine> <urn:p> 1 }", &endpoint];
        hexad_tests::wait_until("the demo takes a write", || {
            hexad().args(update).output().unwrap().status.success()
        });
        assert!(!waits_for_load || lines.any(|line| line.contains("Ctrl-C")));
        let pid = rustix::process::Pid::from_child(&demo);
        rustix::process::kill_process(pid, rustix::process::Signal::INT).unwrap();
        assert!(demo.wait().unwrap().success());
        assert!(
            temporary.path().read_dir().unwrap().any(|it| it.unwrap().path().join("cluster.toml").exists())
        );
    }
}

#[test]
fn the_demo_keeps_its_folder_only_if_its_user_has_written() {
    use std::io::BufRead;

    for (verb, text, kept) in [("query", "ASK {}", 0), ("update", "INSERT DATA { <urn:mine> <urn:p> 1 }", 1)]
    {
        let (port, temporary) = (Port::reserve(), tempfile::tempdir().unwrap());
        let mut demo = hexad();
        demo.args(["demo", "--nodes=3", "--triples=100000", "--port", &port.number.to_string()]);
        let mut demo =
            demo.env("TMPDIR", temporary.path()).stdout(std::process::Stdio::piped()).spawn().unwrap();
        let mut lines = std::io::BufReader::new(demo.stdout.take().unwrap()).lines().map(Result::unwrap);
        assert!(lines.any(|line| line.contains("Ctrl-C")));
        let endpoint = format!("--endpoint=http://127.0.0.1:{}", port.number);
        assert!(hexad().args([verb, text, &endpoint]).output().unwrap().status.success());
        let pid = rustix::process::Pid::from_child(&demo);
        rustix::process::kill_process(pid, rustix::process::Signal::INT).unwrap();
        assert!(demo.wait().unwrap().success());

        let left = Vec::from_iter(temporary.path().read_dir().unwrap().map(|entry| entry.unwrap().path()));
        assert_eq!(left.len(), kept, "{verb}");
        if let [folder] = &left[..] {
            assert!(lines.any(|line| line.contains(folder.to_str().unwrap())));
            let moved = tempfile::tempdir().unwrap();
            std::fs::rename(folder, &moved).unwrap();
            let cluster = Cluster::stopped_in(moved, port, None);
            cluster.up();
            assert_eq!(cluster.select(1, "SELECT * { <urn:mine> ?p ?o }").len(), 1);
        }
    }
}

#[test]
fn a_query_says_what_it_waited_for_if_it_is_asked_to() {
    let cluster = Cluster::start(6);
    assert_eq!(cluster.update_request(1, &numbers(100)).send().status, 204);
    let ask = |path: &str| cluster.request(1, "GET", path).parameter("query", "SELECT * { ?s ?p ?o }").send();
    assert_eq!(ask("/sparql").header("Server-Timing"), None);
    let reply = ask("/sparql?timing=true");
    let header = reply.header("Server-Timing").unwrap();
    for metric in ["total;dur=", ", work;dur=", ", longest;desc="] {
        assert!(header.contains(metric), "{header}");
    }
    let analysis: serde_json::Value = serde_json::from_str(&ask("/sparql?explain=analyze").text()).unwrap();
    assert!(analysis["waits"]["calls_ms"].as_object().is_some_and(|calls| !calls.is_empty()), "{analysis}");
}
