//! `hexad log`, `/changes` and `hexad revert`.

use std::collections::BTreeSet;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use hexad_tests::Cluster;
use serde_json::{Value, json};

use crate::{run, update};

/// Follows `/changes`, as lines of N-Quads.
#[derive(Default)]
struct Mirror {
    commit: u64,
    quads: BTreeSet<String>,
}

impl Mirror {
    /// Gives the number of changes.
    #[track_caller]
    fn catch_up(&mut self, cluster: &Cluster) -> usize {
        let patch = cluster.request(1, "GET", &format!("/changes?after={}", self.commit)).send().ok();
        let text = patch.text();
        let lines = text.strip_prefix("TX .\n").unwrap().strip_suffix("TC .\n").unwrap().lines();
        for line in lines.clone() {
            match line.split_once(' ').unwrap() {
                ("A", quad) => assert!(self.quads.insert(quad.into())),
                ("D", quad) => assert!(self.quads.remove(quad)),
                other => panic!("{other:?}"),
            }
        }
        self.commit = patch.commit();
        lines.count()
    }
}

fn dump(cluster: &Cluster) -> BTreeSet<String> {
    run(cluster, &["dump"]).unwrap().lines().filter(|line| !line.starts_with('#')).map(Into::into).collect()
}

fn log(cluster: &Cluster, flags: &[&str]) -> Vec<Value> {
    serde_json::from_str(&run(cluster, &[&["log", "--json"], flags].concat()).unwrap()).unwrap()
}

fn revert(cluster: &Cluster, commit: u64) -> Result<String, String> {
    run(cluster, &["revert", &commit.to_string()])
}

/// Too many for a write, so that they go around the log. Gives the commit.
fn load(cluster: &Cluster, numbers: std::ops::Range<usize>, graphs: &[&str], flags: &[&str]) -> u64 {
    let file = cluster.dir().join("release.nq");
    let line = |n: usize| format!("<urn:s{n}> <urn:p> \"text {n}\" {} .\n", graphs[n % graphs.len()]);
    std::fs::write(&file, numbers.map(line).collect::<String>()).unwrap();
    run(cluster, &[&["load", file.to_str().unwrap()], flags].concat()).unwrap();
    log(cluster, &["--limit", "1"])[0]["commit"].as_u64().unwrap()
}

#[test]
fn a_mirror_follows_loads_drops_and_reverts_and_the_log_names_their_graphs() {
    let (cluster, mut mirror) = (Cluster::builder().nodes(6).memory("128MiB").start(), Mirror::default());
    let idle = cluster.query(1, "ASK {}").ok().commit();
    let replace = ["--graph", "urn:release", "--replace"];
    let first = load(&cluster, 0..60_000, &[""], &replace);
    let edit = update(
        &cluster,
        r#"INSERT DATA { [] <urn:p> "a\"\n\\ é"@fr, 1.50, 7 . GRAPH <urn:small> { <urn:a> <urn:p> [] } }"#,
    );
    assert_eq!(mirror.catch_up(&cluster), 60_004);
    let original = dump(&cluster);
    assert!(mirror.quads == original);

    let release = load(&cluster, 100..60_200, &[""], &replace);
    let dropped = update(&cluster, "DROP GRAPH <urn:small>");
    assert_eq!(mirror.catch_up(&cluster), 301);
    assert!(revert(&cluster, first).unwrap_err().contains(&format!("commit {release} has changed")));
    assert!(revert(&cluster, edit).unwrap_err().contains("409"));
    for commit in [release, dropped] {
        revert(&cluster, commit).unwrap();
        assert!(revert(&cluster, commit).unwrap_err().contains("409"));
    }
    assert_eq!(mirror.catch_up(&cluster), 301);
    assert!(mirror.quads == original && dump(&cluster) == original);
    assert_eq!(mirror.catch_up(&cluster), 0);

    let mixed = load(&cluster, 0..60_000, &["<urn:x>", "<urn:y>", ""], &[]);
    let before = dump(&cluster);
    let large = update(&cluster, "DROP ALL");
    revert(&cluster, large).unwrap();
    assert!(dump(&cluster) == before);
    update(&cluster, "DROP NAMED");
    mirror.catch_up(&cluster);
    assert!(mirror.quads == dump(&cluster) && mirror.quads.len() == 20_003);
    let graphs = Value::from_iter(log(&cluster, &["--limit", "4"]).iter().map(|it| it["graphs"].clone()));
    let all = ["default", "urn:release", "urn:small", "urn:x", "urn:y"];
    assert_eq!(graphs, json!([["*"], all, ["*", "default"], ["default", "urn:x", "urn:y"]]));
    assert_eq!(log(&cluster, &["--graph", "urn:y"])[3]["commit"], mixed);
    assert_eq!(log(&cluster, &["--graph", "urn:rel*"]).len(), 6);

    for (path, status) in [
        ("", 400),
        ("after=999999", 400),
        (&format!("after={edit}&through={first}"), 400),
        ("after=0&graph=urn:x", 400),
    ] {
        assert_eq!(cluster.request(1, "GET", &format!("/changes?{path}")).send().status, status, "{path}");
    }
    assert!(revert(&cluster, 999_999).unwrap_err().contains("there is no commit"));
    assert!(revert(&cluster, idle).unwrap_err().contains("no triple"));
    assert_eq!(mirror.catch_up(&cluster), 0);
}

#[test]
fn the_log_outlasts_its_pages_and_a_restart_and_a_limited_token_sees_only_its_graphs() {
    let (builder, admin) =
        Cluster::builder().nodes(1).set("http.anonymous_role", "'read'").asking_for_tokens();
    let mut cluster = builder.start();
    assert!(run(&cluster, &["log"]).unwrap_err().contains("401"));
    cluster.token = Some(admin.clone());
    let limits = ["--read-graph", "urn:open*", "--write-graph", "urn:open1"];
    let token =
        run(&cluster, &[&["token", "create", "ann", "--role", "write"], &limits[..]].concat()).unwrap();
    let insert = |cluster: &Cluster, graphs: &[&str], n: usize| {
        let quads: String =
            graphs.iter().map(|it| format!("GRAPH <urn:{it}> {{ <urn:s> <urn:p> {n} }}")).collect();
        update(cluster, &format!("INSERT DATA {{ {quads} }}"))
    };
    let (both, read_only) = (insert(&cluster, &["open1", "donor"], 0), insert(&cluster, &["open2"], 0));
    let hidden = Vec::from_iter((0..500).map(|n| insert(&cluster, &["donor", "a", "b"], n + 1)));
    cluster.down();
    cluster.up();
    let commits =
        |listed: Vec<Value>| Vec::from_iter(listed.iter().rev().map(|it| it["commit"].as_u64().unwrap()));
    assert_eq!(commits(log(&cluster, &["--user", "admin"])), [&[both, read_only], &hidden[..]].concat());
    assert_eq!(commits(log(&cluster, &["--before", &hidden[7].to_string(), "--limit", "2"])), hidden[5..7]);

    cluster.token = Some(token.trim().into());
    let listed = log(&cluster, &[]);
    assert_eq!(
        (&listed[1]["graphs"], commits(listed.clone())),
        (&json!(["urn:open1"]), vec![both, read_only])
    );
    assert_eq!(log(&cluster, &["--graph", "urn:donor"]), [] as [Value; 0]);
    assert_eq!(Mirror::default().catch_up(&cluster), 2);
    assert!(revert(&cluster, hidden[0]).unwrap_err().contains("no triple"));
    assert!(revert(&cluster, read_only).unwrap_err().contains("403"));
    revert(&cluster, both).unwrap();

    cluster.token = Some(admin);
    assert_eq!(log(&cluster, &["--user", "ann"])[0]["graphs"], json!(["urn:open1"]));
    assert_eq!(
        cluster.select(1, "SELECT ?g { GRAPH ?g { ?s ?p 0 } } ORDER BY ?g"),
        [["<urn:donor>"], ["<urn:open2>"]]
    );
}

#[test]
fn a_patch_that_no_spool_holds_can_be_streamed() {
    let cluster =
        Cluster::builder().nodes(1).memory("128MiB").set("http.spool_bytes_max", "16000000").start();
    let graph = format!("<urn:{}>", "g".repeat(1000));
    let commit = load(&cluster, 0..60_000, &[&graph], &[]);
    let changes = |parameters: &str| cluster.request(1, "GET", &format!("/changes?{parameters}")).send();
    assert_eq!(changes("after=0").status, 422);
    let patch = changes(&format!("after=0&through={commit}&stream=true")).ok();
    assert_eq!((patch.commit(), patch.text().lines().count()), (commit, 60_002));
    assert!(patch.text().ends_with("\nTC .\n"));
    assert_eq!(changes("after=nothing&stream=true").status, changes("after=nothing").status);
}

#[test]
fn slow_readers_of_streamed_patches_hold_up_no_revert_and_no_list() {
    let cluster = Cluster::builder().nodes(1).memory("128MiB").start();
    load(&cluster, 0..60_000, &[&format!("<urn:{}>", "g".repeat(1000))], &[]);
    let mistake = update(&cluster, "INSERT DATA { <urn:a> <urn:p> 1 }");
    let mut socket = TcpStream::connect(cluster.url(1).trim_start_matches("http://")).unwrap();
    write!(socket, "GET /changes?after=0&stream=true&timeout=600 HTTP/1.1\r\nHost: localhost\r\n\r\n")
        .unwrap();
    let mut status = [0; 12];
    socket.read_exact(&mut status).unwrap();
    assert_eq!(&status, b"HTTP/1.1 200");
    std::thread::spawn(move || {
        while socket.read(&mut [0; 16 << 10]).is_ok_and(|bytes| bytes > 0) {
            std::thread::sleep(Duration::from_millis(100));
        }
    });
    cluster.request(1, "GET", "/log?timeout=30").send().ok();
    cluster.request(1, "POST", &format!("/log/{mistake}/revert?timeout=30")).send().ok();
    let patch = cluster.request(1, "GET", &format!("/changes?after={mistake}&timeout=30")).send().ok();
    assert_eq!(patch.text().lines().count(), 3);
}

#[test]
fn a_header_that_would_be_ignored_is_refused() {
    let cluster = Cluster::builder().nodes(1).start();
    let commit = update(&cluster, "INSERT DATA { <urn:a> <urn:p> 1 }");
    let past = "Sat, 29 Oct 1994 19:43:31 GMT";
    for (name, value) in
        [("If-Match", "\"1\""), ("If-Unmodified-Since", past), ("Content-Range", "bytes 0-1/9")]
    {
        let revert = cluster.request(1, "POST", &format!("/log/{commit}/revert"));
        assert_eq!(revert.header(name, value).send().status, 400, "{name}");
    }
    assert_eq!(dump(&cluster).len(), 1);
    assert_eq!(
        cluster.request(1, "GET", "/changes?after=0").header("Accept-Datetime", past).send().status,
        400
    );
}

#[test]
fn a_condition_on_what_has_no_entity_tag_is_refused() {
    let cluster = Cluster::builder().nodes(1).start();
    update(&cluster, "INSERT DATA { <urn:a> <urn:p> 1 }");
    cluster.request(1, "POST", "/tags/kept").send().ok();
    let status = |method, path, name, tag| cluster.request(1, method, path).header(name, tag).send().status;
    for (method, path) in [("POST", "/tags/new"), ("DELETE", "/tags/kept"), ("POST", "/admin/purge")] {
        for name in ["If-Match", "If-None-Match", "If-Unmodified-Since"] {
            assert_eq!(status(method, path, name, "\"1\""), 400, "{method} {path} with {name}");
        }
    }
    for path in
        ["/tags", "/changes?after=0", "/log", "/sparql?query=ASK%7B%7D", "/sparql", "/.well-known/void"]
    {
        assert_eq!(status("GET", path, "If-Match", "\"1\""), 400, "{path}");
        assert_eq!(status("GET", path, "If-Match", "*"), 200, "{path}");
        assert_eq!(status("GET", path, "If-None-Match", "\"1\""), 200, "{path}");
    }
    let tags = cluster.request(1, "GET", "/tags").send();
    assert!(tags.text().contains("kept") && !tags.text().contains("new"));
}
