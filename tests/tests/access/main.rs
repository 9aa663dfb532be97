//! Each door is shut: no token, the wrong role, a revoked token, a page from another origin, a stranger on
//! the peer port, and listening beyond loopback by mistake.

mod blank_labels;
mod commands;
mod graphs;
mod jwts;
mod launcher;
mod origins;
mod peers;
mod policy;
mod revocations;
mod stalled_loads;
mod under_way;

use std::io::Write;
use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use hexad_tests::{Builder, Cluster, Port, Request, first_token, hexad, wait_until};

const INSERT: &str = "INSERT DATA { <urn:s> <urn:p> <urn:o> }";
const ANYTHING: &str = "ASK { ?s ?p ?o }";

/// A cluster that asks for tokens, and its first administrator's.
fn locked() -> (Builder, String) {
    Cluster::builder().asking_for_tokens()
}

/// Runs `hexad cluster up`, and gives its complaint if it fails.
fn try_up(cluster: &Cluster, flags: &[&str]) -> Result<(), String> {
    let (dir, owner) = (cluster.dir().to_str().unwrap(), format!("--owner={}", std::process::id()));
    let output = cluster.hexad(&[&["cluster", "up", "--dir", dir, &owner, "--wait=120"], flags].concat());
    if output.status.success() { Ok(()) } else { Err(String::from_utf8_lossy(&output.stderr).into()) }
}

fn create(cluster: &Cluster, admin: &str, name: &str, role: &str) -> String {
    let output = cluster.hexad(&["token", "create", name, "--role", role, "--token", admin]);
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap().trim().to_owned()
}

fn with(token: &str, request: Request) -> Request {
    if token.is_empty() { request } else { request.header("Authorization", &format!("Bearer {token}")) }
}

#[test]
fn each_role_opens_its_own_doors_and_no_others() {
    let (builder, admin) = locked();
    let cluster = builder.start();
    let [reader, writer] = ["read", "write"].map(|role| create(&cluster, &admin, role, role));
    let triple = || "<urn:s> <urn:p> <urn:o> .";
    // The statuses for no token, an unknown one, a reader, a writer and an administrator.
    let doors: [(&dyn Fn() -> Request, _); 10] = [
        (&|| cluster.request(2, "GET", "/ready"), [200, 200, 200, 200, 200]),
        (&|| cluster.query_request(2, ANYTHING), [401, 401, 200, 200, 200]),
        (&|| cluster.request(2, "GET", "/metrics"), [401, 401, 200, 200, 200]),
        (&|| cluster.request(2, "GET", "/store?default"), [401, 401, 200, 200, 200]),
        (&|| cluster.update_request(2, INSERT), [401, 401, 403, 204, 204]),
        (
            &|| cluster.request(2, "PUT", "/store?default").body("text/turtle", triple()),
            [401, 401, 403, 204, 204],
        ),
        (&|| cluster.request(2, "DELETE", "/store?default"), [401, 401, 403, 204, 204]),
        (&|| cluster.request(2, "GET", "/admin/cluster"), [401, 401, 403, 403, 200]),
        (&|| cluster.request(2, "POST", "/admin/tokens/mine?role=admin"), [401, 401, 403, 403, 201]),
        (
            &|| cluster.request(2, "POST", "/load/named-layout").body("text/plain", [0]),
            [401, 401, 403, 403, 200],
        ),
    ];
    for (index, (request, expected)) in doors.into_iter().enumerate() {
        let statuses =
            ["", "guess", &reader, &writer, &admin].map(|token| with(token, request()).send().status);
        assert_eq!(statuses, expected, "door {index}");
    }

    let mut curl = Command::new("curl");
    curl.args([
        "--silent",
        "--output",
        "/dev/null",
        "--fail",
        "--anyauth",
        "--user",
        &format!("anybody:{reader}"),
        "--data",
        "query=ASK{}",
    ]);
    assert!(
        curl.arg(format!("{}/sparql", cluster.url(3))).status().unwrap().success(),
        "Basic, when challenged"
    );

    let mut grep = Command::new("grep");
    let found = grep.args(["-rqF", "-e", &reader, "-e", &admin]).arg(cluster.dir()).status().unwrap();
    assert_eq!(found.code(), Some(1), "no token is written to disk");
}

#[test]
fn a_revoked_token_is_refused_everywhere_even_by_a_node_that_was_down() {
    let (builder, admin) = locked();
    let cluster = builder.nodes(4).start();
    let [kept, revoked] = ["kept", "revoked"].map(|name| create(&cluster, &admin, name, "read"));
    let status = |token, id| with(token, cluster.request(id, "GET", "/metrics")).send().status;
    assert_eq!(cluster.ids().iter().map(|&id| status(&revoked, id)).collect::<Vec<_>>(), [200; 4]);

    cluster.kill(4);
    assert!(cluster.hexad(&["token", "revoke", "revoked", "--token", &admin]).status.success());
    assert_eq!([1, 2, 3].map(|id| status(&revoked, id)), [401; 3]);
    cluster.restart(4);
    assert_ne!(status(&revoked, 4), 200);

    cluster.down();
    cluster.up();
    for id in cluster.ids() {
        assert_eq!((status(&kept, id), status(&revoked, id)), (200, 401));
    }
}

#[test]
fn a_node_that_slept_through_a_revocation_does_not_trust_what_it_remembers() {
    let (builder, admin) = locked();
    let cluster = builder.nodes(4).start();
    let token = create(&cluster, &admin, "revoked", "read");
    let status = || with(&token, cluster.request(4, "GET", "/metrics")).send().status;
    assert_eq!(status(), 200);

    cluster.pause(4);
    assert!(cluster.hexad(&["token", "revoke", "revoked", "--token", &admin]).status.success());
    (1..4).for_each(|id| cluster.pause(id));
    cluster.resume(4);
    assert_eq!(status(), 503);
    (1..4).for_each(|id| cluster.resume(id));
    wait_until("the token is refused", || status() == 401);
}

/// A token is checked with the log, and a stream gets its snapshot early. So both meet an outage before admission sees them.
#[test]
fn queries_that_waited_out_an_outage_for_a_token_or_a_stream_give_way_to_new_ones() {
    let (builder, admin) = locked();
    let cluster = builder.start();
    let reader = create(&cluster, &admin, "reader", "read");
    let answered_at = |token: &str, streams: &str| {
        let request = with(token, cluster.query_request(1, ANYTHING)).parameter("stream", streams);
        request.send().is_ok().then(Instant::now)
    };
    // On busy cores the election may take so long that the old queries fail, which shows nothing.
    wait_until("the old queries are answered well after the new one", || {
        [2, 3].into_iter().for_each(|id| cluster.pause(id));
        thread::scope(|scope| {
            let old = [(&reader, "false"), (&admin, "true")]
                .map(|(token, streams)| scope.spawn(|| answered_at(token, streams)));
            thread::sleep(Duration::from_secs(2));
            [2, 3].into_iter().for_each(|id| cluster.resume(id));
            let earliest = answered_at(&admin, "false").map(|at| at + Duration::from_millis(300));
            old.map(|it| it.join().unwrap()).iter().all(|&at| earliest.is_some() && at > earliest)
        })
    });
}

#[test]
fn a_page_from_a_listed_origin_may_read_but_not_write() {
    let cluster = Cluster::builder().nodes(1).set("http.allowed_origins", "['http://example.org']").start();
    let from = |origin, request: Request| request.header("Origin", origin).send();
    let form = || {
        cluster
            .request(1, "POST", "/sparql")
            .body("application/x-www-form-urlencoded", format!("update={INSERT}"))
    };
    for origin in ["http://example.org", "null", "http://127.0.0.1:1"] {
        assert_eq!(from(origin, form()).status, 403);
        assert_eq!(
            from(origin, cluster.request(1, "POST", "/store?default").body("text/plain", "")).status,
            403
        );
        assert_eq!(from(origin, cluster.request(1, "DELETE", "/admin/nodes/1")).status, 403);
    }
    assert_eq!(from("http://example.org", form().header("Host", "example.org")).status, 403, "DNS rebinding");

    let read = from("http://example.org", cluster.query_request(1, ANYTHING)).ok();
    assert_eq!(
        (read.header("Access-Control-Allow-Origin"), &read.json()["boolean"]),
        (Some("http://example.org"), &false.into())
    );
    let preflight = cluster.request(1, "OPTIONS", "/sparql").header("Access-Control-Request-Method", "POST");
    let preflight =
        from("http://example.org", preflight.header("Access-Control-Request-Headers", "content-type"));
    assert_eq!(preflight.ok().header("Access-Control-Allow-Headers"), Some("content-type"));
    from(cluster.url(1), form()).ok();
}

#[test]
fn a_page_from_another_origin_cannot_use_a_password_that_the_browser_remembers() {
    let (builder, admin) = locked();
    let cluster = builder.nodes(1).start();
    let url = format!("{}/sparql?query=ASK%7B%7D", cluster.url(1));
    let is_answered = |headers: &[&str]| {
        let mut curl = Command::new("curl");
        curl.args(["--silent", "--fail", "--user", &format!("anybody:{admin}"), &url]);
        curl.args(headers.iter().flat_map(|header| ["--header", header])).output().unwrap().status.success()
    };
    assert!(!is_answered(&["Sec-Fetch-Site: cross-site", "Sec-Fetch-Dest: script"]));
    assert!(!is_answered(&["Sec-Fetch-Site: same-site", "Sec-Fetch-Dest: iframe"]));
    assert!(!is_answered(&["Origin: http://example.org"]));
    assert!(is_answered(&["Sec-Fetch-Site: cross-site", "Sec-Fetch-Dest: document"]), "a link");
    assert!(is_answered(&["Sec-Fetch-Site: same-origin", "Sec-Fetch-Dest: empty"]));

    let update = cluster.update_request(1, INSERT).header("Origin", "http://example.org");
    with(&admin, update.header("Sec-Fetch-Site", "cross-site")).send().ok();
}

#[test]
fn a_tokens_name_cannot_make_another_request() {
    let (builder, admin) = locked();
    let cluster = builder.nodes(1).start();
    let bob = create(&cluster, &admin, "bob", "read");
    for command in [
        &["create", "eve?role=admin#", "--role", "read"][..],
        &["revoke", "bob#2"],
        &["revoke", "../tokens/bob"],
    ] {
        let output = cluster.hexad(&[&["token"], command, &["--token", &admin]].concat());
        assert!(!output.status.success(), "{command:?}");
    }
    with(&bob, cluster.query_request(1, ANYTHING)).send().ok();
}

#[test]
fn other_users_of_the_machine_cannot_read_the_data_or_the_logs() {
    let cluster = Cluster::start(1);
    for folder in ["node-1", "logs"] {
        let mode = cluster.dir().join(folder).metadata().unwrap().permissions().mode();
        assert_eq!(mode & 0o077, 0, "{folder}");
    }
}

#[test]
fn a_cluster_without_tokens_answers_nothing_under_a_strangers_name() {
    let cluster = Cluster::builder().nodes(1).set("http.allowed_hosts", "['rdf.example.org']").start();
    for path in ["/admin/tokens", "/metrics", "/sparql?query=ASK%7B%7D", "/store?default", "/ready", "/"] {
        let status = |host| cluster.request(1, "GET", path).header("Host", host).send().status;
        for host in ["evil.test", "evil.test:7878", "localhost.evil.test", "127.0.0.1.evil.test", "evil"] {
            assert_eq!(status(host), 403, "{path} at {host}");
        }
        for host in ["localhost:7878", "127.0.0.1", "[::1]:7878", "RDF.example.org"] {
            assert_eq!(status(host), 200, "{path} at {host}");
        }
    }
}

#[test]
fn under_a_strangers_name_only_a_token_administers() {
    let (builder, admin) = locked();
    let cluster = builder.nodes(1).set("http.anonymous_role", "'admin'").start();
    let list = || cluster.request(1, "GET", "/admin/tokens").header("Host", "evil.test");
    assert_eq!(list().send().status, 403);
    with(&admin, list()).send().ok();
}

#[test]
fn an_idempotency_key_belongs_to_its_token() {
    let (builder, admin) = locked();
    let cluster = builder.nodes(1).start();
    let send = |token: &str| {
        let update = cluster.update_request(1, "INSERT DATA { [] <urn:p> 1 }");
        with(token, update.header("Idempotency-Key", "k")).send().ok().commit()
    };
    let [ann, bob] = ["ann", "bob"].map(|name| create(&cluster, &admin, name, "write"));
    let commits = [send(&ann), send(&bob)];
    assert_ne!(commits[0], commits[1]);
    assert_eq!([send(&ann), send(&bob)], commits);

    assert!(cluster.hexad(&["token", "revoke", "ann", "--token", &admin]).status.success());
    assert!(send(&create(&cluster, &admin, "ann", "write")) > commits[1], "a new token under an old name");
}

#[test]
fn one_clients_limit_does_not_touch_another() {
    let (builder, admin) = locked();
    let cluster = builder.nodes(1).set("http.client_requests_per_second", "2").start();
    let [greedy, modest] = ["greedy", "modest"].map(|name| create(&cluster, &admin, name, "read"));
    wait_until("the greedy client is refused", || {
        let reply = with(&greedy, cluster.query_request(1, ANYTHING)).send();
        reply.status == 429 && reply.header("Retry-After").is_some()
    });
    with(&modest, cluster.query_request(1, ANYTHING)).send().ok();
}

#[test]
fn a_reader_cannot_take_the_memory_or_the_disk_that_writers_wait_in() {
    let (builder, admin) = locked();
    let builder = builder.nodes(1).memory("128MiB").set("http.anonymous_role", "'read'");
    let cluster = builder.set("http.spool_bytes_max", "16000000").start();
    let update = |token: &str, text: &str, padding_bytes| {
        let request = cluster.request(1, "POST", "/sparql?timeout=20");
        let text = text.to_owned() + &" ".repeat(padding_bytes);
        with(token, request.body("application/sparql-update", text)).send()
    };
    let numbers: String = (0..3_000).map(|n| format!("<n{n}> <v> {n} . ")).collect();
    update(&admin, &format!("INSERT DATA {{ {numbers} }}"), 0).ok();

    // The first holds the reader's memory while it runs, so the others wait on disk.
    let endless = "ASK { ?a <v> ?x . ?b <v> ?y . ?c <v> ?z FILTER(?x + ?y + ?z = -1) }";
    let text = endless.to_owned() + &" ".repeat(1_000_000);
    let send_query = || {
        let mut socket = TcpStream::connect(cluster.url(1).trim_start_matches("http://")).unwrap();
        let head = "POST /sparql?timeout=600 HTTP/1.1\r\nContent-Type: application/sparql-query";
        let _ =
            socket.write_all(format!("{head}\r\nContent-Length: {}\r\n\r\n{text}", text.len()).as_bytes());
        socket
    };
    let mut crowd = vec![send_query()];
    wait_until("the query runs", || cluster.metric(1, "hexad_tasks_running") > 0.0);
    assert_eq!(update("", INSERT, 2_900_000).status, 401, "without waiting for memory");

    wait_until("the reader's queries are refused", || {
        crowd.push(send_query());
        let request = cluster.request(1, "POST", "/sparql?timeout=0.1");
        let reply = request.body("application/sparql-query", text.clone()).send();
        cluster.metric(1, "hexad_spool_bytes") > 10e6
            && !reply.text().contains("no memory came free")
            && reply.status == 429
    });
    update(&admin, INSERT, 2_000_000).ok();
}

#[test]
fn guessed_tokens_do_not_keep_the_operator_out_during_an_outage() {
    let (builder, admin) = locked();
    let cluster = builder.memory("128MiB").start();
    [2, 3].into_iter().for_each(|id| cluster.pause(id));
    let guess = |_| {
        let mut socket = TcpStream::connect(cluster.url(1).trim_start_matches("http://")).unwrap();
        let _ = socket.write_all(b"GET /metrics HTTP/1.1\r\nAuthorization: Bearer guess\r\n\r\n");
        socket.set_nonblocking(true).unwrap();
        socket
    };
    let mut crowd = Vec::new();
    wait_until("the node is full of requests that wait for the log", || {
        // Guesses that have been answered are replaced.
        crowd.retain(|socket: &TcpStream| socket.peek(&mut [0]).is_err());
        crowd.extend((crowd.len()..480).map(guess));
        with(&admin, cluster.request(1, "GET", "/metrics")).send().status == 429
    });
    with(&admin, cluster.request(1, "GET", "/admin/cluster")).send().ok();
    [2, 3].into_iter().for_each(|id| cluster.resume(id));
}

/// Three TLS records with the start of a greeting that is announced as 65,280 bytes.
fn unfinished_handshake() -> Vec<u8> {
    [&[0x16, 3, 1, 0x40, 0][..], &[1, 0, 0xff, 0], &[0; 0x4000 - 4]].concat().repeat(3)
}

#[test]
fn strangers_on_the_peer_port_do_not_fill_a_nodes_memory() {
    let folder = tempfile::tempdir().unwrap();
    let certificates = format!("--certificates={}", folder.path().display());
    let cluster = Cluster::builder().memory("128MiB").flag(&certificates).start();
    let port = cluster.url(1).rsplit(':').next().unwrap();
    let peer_address = format!("{}:{port}", cluster.status()[0].address);
    let stall = |_| {
        let mut socket = TcpStream::connect(&peer_address).unwrap();
        let _ = socket.write_all(&unfinished_handshake());
        socket
    };
    let before_mib = cluster.peak_mib(1);
    let _crowd: Vec<_> = (0..900).map(stall).collect();

    cluster.kill(2);
    cluster.up();
    let ca = folder.path().join("ca.pem");
    assert!(cluster.hexad(&["update", INSERT, "--ca", ca.to_str().unwrap()]).status.success());
    assert!(cluster.peak_mib(1) < before_mib + 32, "from {before_mib} to {} MiB", cluster.peak_mib(1));
}

#[test]
fn an_overlong_tls_handshake_is_ended_and_not_kept() {
    let folder = tempfile::tempdir().unwrap();
    let builder = Cluster::builder().nodes(1).set("http.patience", "10min");
    let cluster = builder.flag(&format!("--certificates={}", folder.path().display())).start();
    let mut socket = TcpStream::connect(cluster.url(1).trim_start_matches("https://")).unwrap();
    let _ = socket.write_all(&unfinished_handshake());
    socket.set_nonblocking(true).unwrap();
    wait_until("the node hangs up", || stalled_loads::has_ended(&socket));
}

#[test]
fn a_node_will_not_listen_beyond_loopback_without_credentials() {
    let (dir, port) = (tempfile::tempdir().unwrap(), Port::reserve());
    let [on_loopback, on_all] =
        ["127.0.0.1", "0.0.0.0"].map(|host| format!("--peers=a={host}:{}", port.number));
    for flags in [vec![on_loopback.as_str(), "--listen=0.0.0.0"], vec![&on_all, "--listen=127.0.0.1"]] {
        let output =
            hexad().args(["node", "--cluster=c", "--dir"]).arg(dir.path()).args(flags).output().unwrap();
        assert!(
            String::from_utf8_lossy(&output.stderr).contains("refusing to listen on 0.0.0.0"),
            "{output:?}"
        );
    }
}

/// Ends with its value.
struct Joiner(Child);

impl Joiner {
    /// A fourth node that knows all that is in the cluster's file, but has these certificates.
    fn start(cluster: &Cluster, certificates: Option<&Path>) -> Self {
        let file = std::fs::read_to_string(cluster.dir().join("cluster.toml")).unwrap();
        let file: String =
            file.split_inclusive('\n').filter(|line| !line.starts_with("certificates")).collect();
        let port = cluster.url(1).rsplit(':').next().unwrap();
        let machine =
            format!("zone = 'a'\nhost = '127.0.9.1'\nhttp_host = '127.0.9.2'\njoins = true\nport = {port}");
        let path = cluster.dir().join("joiner.toml");
        std::fs::write(&path, format!("{file}\n[[machines]]\n{machine}\npeer_port = {port}")).unwrap();
        let mut node = hexad();
        node.args(["node", "--id=4", "--config"]).arg(path).arg("--dir").arg(cluster.dir().join("joiner"));
        node.args(certificates.map(|folder| format!("--certificates={}", folder.display())));
        Self(node.stderr(Stdio::null()).spawn().unwrap())
    }
}

impl Drop for Joiner {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

#[test]
fn with_certificates_clients_use_tls_and_strangers_cannot_join() {
    let folders = tempfile::tempdir().unwrap();
    let [ours, theirs] = ["ours", "theirs"].map(|name| folders.path().join(name));
    let cluster = Cluster::builder().flag(&format!("--certificates={}", ours.display())).start();
    let ca = ours.join("ca.pem");
    assert!(cluster.hexad(&["update", INSERT, "--ca", ca.to_str().unwrap()]).status.success());
    assert!(!cluster.hexad(&["query", ANYTHING]).status.success(), "nobody else vouches for it");
    assert_eq!(Request::new("GET", cluster.url(1).replace("https", "http") + "/health").send().status, 0);

    let members = || {
        let mut curl = Command::new("curl");
        curl.args(["--silent", "--cacert"]).arg(&ca).arg(format!("{}/admin/cluster", cluster.url(1)));
        let overview: serde_json::Value = serde_json::from_slice(&curl.output().unwrap().stdout).unwrap();
        overview["nodes"].as_array().unwrap().len()
    };
    let refusals = || {
        cluster.ids().iter().map(|&id| cluster.log(id).matches("refused a connection").count()).sum::<usize>()
    };
    for folder in [&ours, &theirs] {
        assert!(
            hexad()
                .args(["certificates", "127.0.9.1", "--dir"])
                .arg(folder)
                .output()
                .unwrap()
                .status
                .success()
        );
    }
    // The stranger trusts us as well as its own authority, so it is our side that has to refuse.
    let both = [&ours, &theirs].map(|folder| std::fs::read(folder.join("ca.pem")).unwrap());
    std::fs::write(theirs.join("ca.pem"), both.concat()).unwrap();
    for certificates in [None, Some(theirs.as_path())] {
        let before = refusals();
        let _stranger = Joiner::start(&cluster, certificates);
        wait_until("the stranger has been refused a few times", || refusals() >= before + 3);
        assert_eq!(members(), 3);
    }
    let _friend = Joiner::start(&cluster, Some(&ours));
    wait_until("the same node has joined with our certificate", || members() == 4);
}

#[test]
fn the_command_in_the_503_retires_a_lost_member_with_the_first_token_while_the_log_is_down() {
    let (builder, admin) = locked();
    let cluster = builder.nodes(7).start();
    let writer = create(&cluster, &admin, "writer", "write");
    with(&writer, cluster.update_request(1, "INSERT DATA { <x:s> <x:p> 1 }")).send().ok();
    cluster.kill_all(&cluster.ids());
    cluster.up_with(&["--only=1,2,3,4,5,6"]);

    let count = || with(&writer, cluster.query_request(2, "SELECT (COUNT(*) AS ?n) { ?s ?p ?o }")).send();
    let mut command = None;
    hexad_tests::wait_until("the 503 gives a command", || {
        command = count()
            .text()
            .split('`')
            .find_map(|it| it.strip_prefix("hexad cluster retire"))
            .map(String::from);
        command.is_some()
    });
    let command = format!("cluster retire{}", command.unwrap());
    let run =
        |flags: &[&str]| cluster.hexad(&Vec::from_iter(command.split(' ').chain(flags.iter().copied())));
    assert!(!run(&[]).status.success() && !run(&["--token", &writer]).status.success());
    assert_eq!(count().status, 503);

    let output = run(&["--token", &admin]);
    assert!(String::from_utf8_lossy(&output.stdout).contains("retired = [7]"), "{output:?}");
    assert_eq!(count().ok().json()["results"]["bindings"][0]["n"]["value"], "1");
}
