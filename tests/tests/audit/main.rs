//! The audit of reads.

mod deeds;
mod gaps;
mod keeping;

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use hexad_tests::{Builder, Cluster, preloadable, wait_until};
use serde_json::{Value, json};

const DATA: &str = "INSERT DATA { <urn:a> <urn:p> 1 GRAPH <urn:donors> { <urn:d> <urn:name> 'Zyxwv' } GRAPH <urn:open> { <urn:o> <urn:p> 2 } }";

fn audited(nodes: usize) -> Cluster {
    audited_with(Cluster::builder().nodes(nodes))
}

fn audited_with(builder: Builder) -> Cluster {
    let (builder, admin) = builder.set("http.audit_keep", "'90d'").asking_for_tokens();
    let mut cluster = builder.start();
    cluster.token = Some(admin);
    cluster.update(1, DATA).ok();
    cluster
}

fn run(cluster: &Cluster, args: &[&str]) -> String {
    let output = cluster.hexad(&[args, &["--endpoint", cluster.url(1)]].concat());
    assert!(output.status.success(), "{args:?}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

struct Listed {
    is_success: bool,
    records: Vec<Value>,
    remarks: String,
}

fn list(cluster: &Cluster, filter: &[&str]) -> Listed {
    let output = cluster.hexad(&[&["audit", "--json", "--endpoint", cluster.url(1)], filter].concat());
    let records =
        serde_json::Deserializer::from_slice(&output.stdout).into_iter().map(Result::unwrap).collect();
    Listed {
        is_success: output.status.success(),
        records,
        remarks: String::from_utf8(output.stderr).unwrap(),
    }
}

fn records(cluster: &Cluster, filter: &[&str]) -> Vec<Value> {
    let listed = list(cluster, filter);
    assert!(listed.is_success, "{filter:?}: {}", listed.remarks);
    listed.records
}

/// Reads the graph `urn:read:NUMBER`.
fn read(cluster: &Cluster, node: u32, number: usize) {
    cluster.query(node, &format!("ASK {{ GRAPH <urn:read:{number}> {{ ?s ?p ?o }} }}")).ok();
}

/// The numbers of the listed [`read`]s.
fn reads(cluster: &Cluster) -> Vec<usize> {
    let number = |it: &Value| it["graphs"][0].as_str()?.strip_prefix("urn:read:")?.parse().ok();
    records(cluster, &[]).iter().filter_map(number).collect()
}

fn folder(cluster: &Cluster, node: u32) -> PathBuf {
    cluster.data_dir(node).join("audit")
}

fn on_disk(cluster: &Cluster, node: u32) -> String {
    text_below(&folder(cluster, node))
}

/// A node that runs replaces its small files, so their drafts may go while they are listed.
fn text_below(path: &std::path::Path) -> String {
    if path.is_dir() {
        return std::fs::read_dir(path).unwrap().map(|entry| text_below(&entry.unwrap().path())).collect();
    }
    match std::fs::read(path) {
        Err(error)
            if error.kind() == std::io::ErrorKind::NotFound
                && path.extension().is_some_and(|it| it == "tmp") =>
        {
            String::new()
        }
        bytes => String::from_utf8_lossy(&bytes.unwrap()).into_owned(),
    }
}

/// Runs `work` with another token.
fn with<T>(cluster: &mut Cluster, token: Option<&str>, work: impl FnOnce(&Cluster) -> T) -> T {
    let own = std::mem::replace(&mut cluster.token, token.map(|it| it.trim().into()));
    let outcome = work(cluster);
    cluster.token = own;
    outcome
}

#[test]
fn each_route_that_gives_data_leaves_a_record_with_its_graphs() {
    let mut cluster = audited(3);
    cluster.update(1, "INSERT DATA { GRAPH <urn:donors> { <urn:Twin> rdfs:subClassOf <urn:Donor> } }").ok();
    let reader = run(&cluster, &["token", "create", "reader", "--role=read"]);
    let all = json!(["default", "*"]);
    let query = |text: &str| ("/sparql", format!("query={}", text.replace(' ', "+")));
    let get = |path, parameters: &str| (path, parameters.to_owned());
    let cases = [
        (query("ASK { ?s ?p ?o }"), json!(["default"])),
        (query("ASK { ?s ?p ?o }&union-default-graph=true"), all.clone()),
        (query("ASK { GRAPH ?g { } }"), json!(["*"])),
        (query("SELECT * FROM %3Curn:open%3E { ?s ?p ?o }&stream=true"), json!(["urn:open"])),
        (query("ASK { GRAPH ?g { ?s ?p ?o } }&named-graph-uri=urn:open"), json!(["urn:open"])),
        (
            query("ASK { FILTER EXISTS { GRAPH %3Curn:donors%3E { ?s %3Curn:p%3E* ?o } } }"),
            json!(["urn:donors"]),
        ),
        (query("ASK { ?s a ?c }&infer=true&axioms=urn:donors"), json!(["default", "urn:donors"])),
        (query("DESCRIBE %3Curn:a%3E&explain=analyze"), all.clone()),
        (get("/store", "graph=urn:donors"), json!(["urn:donors"])),
        (get("/changes", "after=0"), all.clone()),
        (get("/.well-known/void", ""), all.clone()),
    ];
    let commits = with(&mut cluster, Some(&reader), |cluster| {
        let send = |(number, ((path, parameters), _)): (usize, &((&str, String), Value))| {
            let parameters = parameters.replace('{', "%7B").replace('}', "%7D");
            cluster
                .request(number as u32 % 3 + 1, "GET", &format!("{path}?{parameters}"))
                .send()
                .ok()
                .commit()
        };
        let commits = Vec::from_iter(cases.iter().enumerate().map(send));
        let shapes = "<urn:S> <http://www.w3.org/ns/shacl#targetNode> <urn:d> .";
        cluster.request(2, "POST", "/shacl?graph=urn:donors").body("text/turtle", shapes).send().ok();
        cluster.request(3, "GET", "/log").send().ok();
        commits
    });
    let found = records(&cluster, &["--user=reader"]);
    assert_eq!(found.len(), cases.len() + 2, "{found:#?}");
    for ((((path, parameters), graphs), commit), record) in cases.iter().zip(commits).zip(&found) {
        let given = json!([record["route"], record["status"], record["commit"], record["graphs"]]);
        assert_eq!(given, json!([path, 200, commit, graphs]), "{parameters}");
    }
    assert_eq!(
        json!([found[11]["route"], found[11]["graphs"], found[12]["graphs"]]),
        json!(["/shacl", ["urn:donors"], all])
    );
    assert_eq!(records(&cluster, &["--user=reader", "--graph=urn:open"]).len(), 8);
    assert_eq!(
        records(&cluster, &["--user=reader", "--since", found[11]["time"].as_str().unwrap()]).len(),
        2
    );
    assert_eq!(records(&cluster, &["--query=ASK { ?s ?p ?o }", "--since=1h"]).len(), 2);

    run(&cluster, &["dump", cluster.dir().join("dump.nq").to_str().unwrap()]);
    run(&cluster, &["backup", "--files", cluster.dir().join("backup").to_str().unwrap()]);
    cluster
        .update(2, "INSERT { ?s ?p ?o } WHERE { GRAPH <urn:donors> { ?s ?p ?o FILTER(?o = 'Zyxwv') } }")
        .ok();
    let found = records(&cluster, &["--user=admin", "--graph=urn:donors"]);
    let routes = BTreeSet::from_iter(found.iter().map(|it| it["route"].as_str().unwrap()));
    assert!(routes.is_superset(&["/load/quads", "/load/backup/save", "/sparql"].into()), "{routes:?}");
    assert!(found.iter().any(|it| it["route"] == "/load/quads" && it["commit"].is_u64()));
    assert!(run(&cluster, &["purge"]).contains("still name graphs"));
    assert!((1..=3).all(|node| !on_disk(&cluster, node).contains("Zyxwv")));
}

#[test]
fn refusals_and_changes_of_tokens_are_recorded_and_only_an_administrator_reads_them() {
    let mut cluster = audited(1);
    let limited = run(&cluster, &["token", "create", "limited", "--role=read", "--read-graph=urn:open"]);
    with(&mut cluster, Some(&limited), |cluster| {
        cluster.query(1, "ASK { GRAPH ?g { ?s ?p ?o } }").ok();
        assert_eq!(cluster.update(1, "CLEAR ALL").status, 403);
        assert_eq!(cluster.request(1, "GET", "/admin/audit/1").send().status, 403);
    });
    with(&mut cluster, Some("wrong"), |cluster| assert_eq!(cluster.query(1, "ASK {}").status, 401));
    run(&cluster, &["token", "revoke", "limited"]);
    let brief = |it: &Value| {
        format!("{} {} {} {}", it["user"], it["route"], it["status"], it["graphs"]).replace('"', "")
    };
    let found = Vec::from_iter(
        records(&cluster, &[]).iter().map(brief).filter(|it| it.contains("limited") || it.contains("401")),
    );
    assert_eq!(
        found,
        [
            "admin /admin/limited-tokens/limited 102 []",
            "admin /admin/limited-tokens/limited 201 []",
            "limited /sparql 200 [urn:open]",
            "limited /sparql 403 []",
            "limited /admin/audit/1 403 []",
            "127.0.0.1 /sparql 401 []",
            "admin /admin/tokens/limited 102 []",
            "admin /admin/tokens/limited 204 []",
        ]
    );
    assert!(!on_disk(&cluster, 1).contains(limited.trim()));
}

#[test]
fn a_flood_of_refusals_is_counted() {
    let mut cluster = audited(1);
    let reader = run(&cluster, &["token", "create", "reader", "--role=read"]);
    let began = Instant::now();
    with(&mut cluster, None, |cluster| {
        (0..1500).for_each(|_| assert_eq!(cluster.query(1, "ASK {}").status, 401))
    });
    with(&mut cluster, Some(&reader), |cluster| assert_eq!(cluster.update(1, "CLEAR ALL").status, 403));
    let refused = Vec::from_iter(records(&cluster, &[]).into_iter().filter(|it| it["status"] == 401));
    assert_eq!(refused.iter().map(|it| it["count"].as_u64().unwrap_or(1)).sum::<u64>(), 1500);
    assert!(refused.len() as u64 <= 205 + began.elapsed().as_secs());
    assert_eq!(records(&cluster, &["--user=reader"])[0]["route"], "/sparql");
}

#[test]
fn every_answer_that_left_has_its_record_after_a_kill_and_a_silent_node_is_named() {
    let cluster = audited(3);
    let ask = |_| cluster.request(3, "GET", "/store?graph=urn:donors").send().ok();
    std::thread::scope(|scope| (0..8).for_each(|_| _ = scope.spawn(|| (0..200).map(ask).for_each(drop))));
    cluster.kill(3);
    let output = cluster.hexad(&["audit", "--endpoint", cluster.url(1)]);
    let said = String::from_utf8(output.stderr).unwrap();
    assert!(
        !output.status.success()
            && said.contains("node 3")
            && !said.contains("node 2")
            && !output.stdout.is_empty(),
        "{said}"
    );

    let last = hexad_tests::contents(&folder(&cluster, 3))
        .into_iter()
        .rfind(|it| it.0.extension().is_some() && it.0.parent() == Some(&folder(&cluster, 3)))
        .unwrap();
    std::fs::write(last.0, [&last.1[..], b"{\"time\":\"20"].concat()).unwrap();
    cluster.restart(3);
    cluster.wait_ready();
    ask(0);
    assert_eq!(
        records(&cluster, &["--graph=urn:donors"]).iter().filter(|it| it["route"] == "/store").count(),
        1601
    );
}

#[test]
fn the_list_says_which_records_left_with_a_disk_or_a_node() {
    let cluster = audited(4);
    let remarks = |since: &str| {
        let output = cluster.hexad(&["audit", "--since", since, "--endpoint", cluster.url(1)]);
        assert!(output.status.success());
        String::from_utf8(output.stderr).unwrap()
    };
    let read = || {
        cluster.request(3, "GET", "/store?graph=urn:donors").send().ok();
        records(&cluster, &["--graph=urn:donors"]).pop().unwrap()["time"].as_str().unwrap().to_owned()
    };
    let time = read();
    assert_eq!(remarks(&time), "");

    cluster.kill(3);
    std::fs::remove_dir_all(cluster.data_dir(3)).unwrap();
    cluster.up_with(&["--replaces-lost-disk"]);
    assert!(remarks(&time).contains("when the records of node 3 begin"));
    let time = read();
    assert_eq!(remarks(&time), "");

    assert!(run(&cluster, &["cluster", "retire", "4"]).contains("audit/"));
    assert!(remarks(&time).contains("node 4, which has been retired"));
}

#[test]
fn a_node_that_cannot_record_gives_out_no_data_until_it_can() {
    let cluster = audited(1);
    let (folder, moved) = (folder(&cluster, 1), cluster.dir().join("moved"));
    std::fs::rename(&folder, &moved).unwrap();
    std::fs::write(&folder, "").unwrap();
    for path in ["/store?graph=urn:donors", "/store?graph=urn:donors&stream=true", "/changes?after=0"] {
        let reply = cluster.request(1, "GET", path).send();
        assert!(reply.status == 503 && reply.text().contains("audit"), "{}", reply.text());
    }
    assert_eq!(cluster.update(1, "CLEAR ALL").status, 503);
    assert!(
        !cluster
            .hexad(&["token", "create", "t", "--role=read", "--endpoint", cluster.url(1)])
            .status
            .success()
    );
    assert_eq!(cluster.metric(1, "hexad_audit_failing"), 1.0);
    cluster.request(1, "GET", "/admin/cluster").send().ok();

    std::fs::remove_file(&folder).unwrap();
    assert!(cluster.request(1, "GET", "/store?graph=urn:donors").send().ok().text().contains("Zyxwv"));
    assert!(on_disk(&cluster, 1).contains("urn:donors"));
}

/// The audit's key is not read while the file that `SLOW_MARKER` names exists.
const SLOW_KEY: &str = r#"
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread64(int file, void *bytes, size_t count, off64_t offset) {
    char link[32], path[4096] = "";
    sprintf(link, "/proc/self/fd/%d", file);
    if (readlink(link, path, 4000) > 0 && strstr(path, "/audit/key"))
        while (access(getenv("SLOW_MARKER"), F_OK) == 0) usleep(10000);
    return syscall(SYS_pread64, file, bytes, count, offset);
}"#;

/// Runs `test` on a node with the tag `old`, which has just started. It opens its audit once the given file is removed.
fn before_the_audit_is_open(test: impl FnOnce(&Cluster, PathBuf)) {
    let folder = tempfile::tempdir().unwrap();
    let (library, marker) = (preloadable(folder.path(), SLOW_KEY), folder.path().join("slow"));
    let (builder, admin) = Cluster::builder().nodes(1).set("http.audit_keep", "'90d'").asking_for_tokens();
    let mut cluster = builder.env("LD_PRELOAD", library).env("SLOW_MARKER", &marker).start();
    cluster.token = Some(admin);
    run(&cluster, &["tag", "create", "old"]);
    cluster.kill(1);
    std::fs::write(&marker, "").unwrap();
    cluster.restart(1);
    test(&cluster, marker);
}

#[test]
fn requests_that_come_before_the_audit_is_open_are_recorded_and_probes_do_not_wait() {
    before_the_audit_is_open(|cluster, marker| {
        let stranger = hexad_tests::Request::new("GET", format!("{}/metrics", cluster.url(1)));
        let cases = [
            ("DELETE", "/tags/old", 204),
            ("GET", "/prefixes", 200),
            ("GET", "/admin/shards", 200),
            ("GET", "/log", 200),
        ]
        .map(|(method, path, status)| (cluster.request(1, method, path), path, status));
        std::thread::scope(|scope| {
            for (request, path, status) in cases.into_iter().chain([(stranger, "/metrics", 401)]) {
                scope.spawn(move || {
                    assert_eq!(request.send().status, status, "{path}");
                    let record = format!(r#""route":"{path}","status":{status}"#);
                    assert!(on_disk(cluster, 1).contains(&record), "{path} was answered without a record");
                });
            }
            let began = Instant::now();
            cluster.request(1, "GET", "/health").send().ok();
            // A node that has just started may rightly say that it is not ready.
            assert_eq!(cluster.request(1, "GET", "/ready").send().json()["id"], 1);
            assert!(began.elapsed() < Duration::from_secs(5));
            // It gives the others time to arrive.
            std::thread::sleep(Duration::from_secs(1));
            std::fs::remove_file(marker).unwrap();
        });
    });
}

#[test]
fn a_node_whose_audit_never_opens_is_still_administered() {
    before_the_audit_is_open(|cluster, marker| {
        std::thread::scope(|scope| {
            scope.spawn(|| assert_eq!(cluster.query(1, "ASK {}").status, 503));
            assert_eq!(cluster.request(1, "DELETE", "/tags/old").send().status, 204);
        });
        cluster.kill(1);
        std::fs::remove_file(marker).unwrap();
        std::fs::remove_dir_all(folder(cluster, 1)).unwrap();
        std::fs::write(folder(cluster, 1), "").unwrap();
        cluster.restart(1);
        assert_eq!(cluster.query(1, "ASK {}").status, 503);
        run(cluster, &["tag", "create", "new"]);
        cluster.request(1, "GET", "/admin/cluster").send().ok();
    });
}

#[test]
fn records_go_after_their_time_and_without_the_setting_there_are_none() {
    let cluster = Cluster::builder().nodes(1).set("http.audit_keep", "'2s'").start();
    cluster.query(1, "ASK { GRAPH <urn:donors> { } }").ok();
    let has_it = || {
        std::process::Command::new("grep")
            .args(["-rqs", "urn:donors"])
            .arg(folder(&cluster, 1))
            .status()
            .unwrap()
            .success()
    };
    assert!(has_it());
    wait_until("its file is removed", || !has_it());

    let cluster = Cluster::start(1);
    cluster.query(1, "ASK {}").ok();
    let output = cluster.hexad(&["audit", "--endpoint", cluster.url(1)]);
    assert!(
        !folder(&cluster, 1).exists()
            && String::from_utf8(output.stderr).unwrap().contains("http.audit_keep")
    );
}
