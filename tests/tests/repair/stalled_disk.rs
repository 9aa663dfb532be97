//! A node whose reads of the disk block, while its process goes on answering.

use std::fs;
use std::io::Write;
use std::net::TcpStream;
use std::time::Duration;

use hexad_tests::{Cluster, NodeId, preloadable, wait_until};

/// Reads of a node's files block while its folder holds a file called `stalled`, and take 0.7 s while it holds one called `slow`.
/// Nothing is in the page cache.
const STALLING_READS: &str = r#"
#define _GNU_SOURCE
#include <errno.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <stdio.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>
/* The reads that try the page cache bypass the C library. */
__attribute__((constructor)) static void miss_the_page_cache(void) {
    struct sock_filter filter[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0),
        BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_preadv2, 1, 0),
        BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW),
        BPF_STMT(BPF_RET, SECCOMP_RET_ERRNO | EAGAIN),
    };
    prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
    prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){4, filter});
}
ssize_t pread64(int file, void *bytes, size_t count, off64_t offset) {
    char link[32], path[4096] = "", *shards;
    sprintf(link, "/proc/self/fd/%d", file);
    if (readlink(link, path, 4000) > 0 && (shards = strstr(path, "/shards/"))) {
        strcpy(shards, "/stalled");
        while (access(path, F_OK) == 0) usleep(10000);
        strcpy(shards, "/slow");
        if (access(path, F_OK) == 0) usleep(700000);
    }
    return syscall(SYS_pread64, file, bytes, count, offset);
}"#;

/// It reads every term, which are more than a node has cached.
const SCAN: &str = "SELECT ?s { ?s ?p ?o FILTER (STRENDS(STR(?o), ':value77')) }";

/// Six nodes that hold a bulk load. The disk of node 1 has stalled, and node 4 is the other node of its zone.
fn with_a_stalled_disk(test: impl FnOnce(&Cluster)) {
    with_a_marked_disk("stalled", 20_000, test);
}

fn with_a_marked_disk(marker: &str, size: usize, test: impl FnOnce(&Cluster)) {
    let folder = tempfile::tempdir().unwrap();
    let library = preloadable(folder.path(), STALLING_READS);
    let cluster = Cluster::builder().nodes(6).set("threads", "1").env("LD_PRELOAD", library).start();
    let triples: String = (0..size).map(|it| format!("<urn:s{it}> <urn:p> <urn:value{it}> .\n")).collect();
    let path = folder.path().join("data.nt");
    fs::write(&path, triples).unwrap();
    let loaded = cluster.hexad(&["load", path.to_str().unwrap()]);
    assert!(loaded.status.success(), "{}", String::from_utf8_lossy(&loaded.stderr));
    wait_until("node 1 has the load", || cluster.query(1, "ASK { <urn:s1> ?p ?o }").is_ok());
    cluster.wait_ready();

    let marker = cluster.data_dir(1).join(marker);
    fs::write(&marker, "").unwrap();
    test(&cluster);
    fs::remove_file(marker).unwrap();
    cluster.wait_ready();
}

fn readiness(cluster: &Cluster, node: NodeId) -> String {
    cluster.request(node, "GET", "/ready").send().text()
}

#[test]
fn queries_go_round_a_node_whose_disk_has_stalled() {
    with_a_stalled_disk(|cluster| {
        wait_until("node 1 is not ready", || {
            assert_eq!(cluster.select(4, SCAN).len(), 1);
            let update =
                "INSERT { ?s <urn:seen> 1 } WHERE { ?s <urn:p> ?o FILTER (STRENDS(STR(?o), ':value77')) }";
            cluster.update(4, update).ok();
            // On a busy machine, node 4 may have other reasons to avoid node 1.
            cluster.query_request(1, SCAN).parameter("timeout", "1").send();
            readiness(cluster, 1).contains("its disk has not answered")
        });
    });
}

/// At node 1's pace, the scan would take minutes.
#[test]
fn queries_go_round_a_node_whose_reads_are_slow() {
    with_a_marked_disk("slow", 100_000, |cluster| {
        cluster.query_request(4, SCAN).parameter("timeout", "30").send().ok();
    });
}

/// More requests block than the node has threads. Each is answered all the same, while the disk stays stalled.
#[test]
fn a_request_that_waits_for_the_disk_ends_at_its_timeout() {
    with_a_stalled_disk(|cluster| {
        wait_until("node 1 is not ready", || {
            std::thread::scope(|scope| {
                for number in 0..6 {
                    scope.spawn(move || {
                        let update = format!("DELETE WHERE {{ <urn:s{number}999> <urn:none> ?o }}");
                        let request = if number % 2 == 0 {
                            cluster.query_request(1, SCAN)
                        } else {
                            cluster.update_request(1, &update)
                        };
                        let reply = request.parameter("timeout", "1").send();
                        assert!([200, 204, 429, 503, 504].contains(&reply.status), "{}", reply.text());
                    });
                }
            });
            readiness(cluster, 1).contains("its disk has not answered")
        });
    });
}

/// The call `STALLED_CALL` blocks on the files whose path contains `STALLED_PATHS`, while the file `STALL_MARKER` exists.
const STALLING_CALLS: &str = r#"
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static void stall(const char *call, int file) {
    char link[32], path[4096] = "";
    if (strcmp(call, getenv("STALLED_CALL"))) return;
    sprintf(link, "/proc/self/fd/%d", file);
    if (readlink(link, path, 4000) > 0 && strstr(path, getenv("STALLED_PATHS")))
        while (access(getenv("STALL_MARKER"), F_OK) == 0) usleep(10000);
}
ssize_t write(int file, const void *bytes, size_t count) {
    stall("write", file);
    return syscall(SYS_write, file, bytes, count);
}
ssize_t pread64(int file, void *bytes, size_t count, off64_t offset) {
    stall("read", file);
    return syscall(SYS_pread64, file, bytes, count, offset);
}"#;

/// It spills, and has a quarter of a million rows.
const JOIN: &str = "SELECT * { ?s ?p ?o . ?t ?p ?o }";

/// Small nodes that log every query, and on which `call` blocks for `paths`.
fn while_calls_block(nodes: usize, call: &str, paths: &str, test: impl FnOnce(&Cluster)) {
    let folder = tempfile::tempdir().unwrap();
    let (library, marker) = (preloadable(folder.path(), STALLING_CALLS), folder.path().join("stalled"));
    let builder = Cluster::builder().nodes(nodes).memory("128MiB").set("threads", "1");
    let builder = builder.set("operator_bytes_max", "65536").set("http.slow_query", "0s");
    let builder = builder.env("LD_PRELOAD", library).env("STALL_MARKER", &marker);
    let cluster = builder.env("STALLED_CALL", call).env("STALLED_PATHS", paths).start();
    let triples: String =
        (0..5_000).map(|it| format!("<urn:s{it}> <urn:p> <urn:s{}> .\n", it % 100)).collect();
    cluster.update(1, &format!("INSERT DATA {{ {triples} }}")).ok();

    fs::write(&marker, "").unwrap();
    test(&cluster);
    fs::remove_file(marker).unwrap();
    cluster.wait_ready();
}

fn assert_node_1_answers(cluster: &Cluster) {
    for _ in 0..6 {
        let reply = cluster.query_request(1, JOIN).parameter("timeout", "1").send();
        assert!([200, 429, 503, 504].contains(&reply.status), "{}", reply.text());
        assert_ne!(cluster.request(1, "GET", "/ready").send().status, 0);
    }
}

/// Batches from two shards go to one inbox, whose lock is held while it spills.
#[test]
fn a_node_answers_while_a_spill_blocks() {
    while_calls_block(6, "write", "/node-1/spill", assert_node_1_answers);
}

#[test]
fn a_node_answers_while_its_log_file_blocks() {
    while_calls_block(1, "write", "/logs/1.log", assert_node_1_answers);
}

#[test]
fn an_answer_that_cannot_be_read_back_from_a_stalled_disk_breaks_off() {
    while_calls_block(1, "read", "/node-1/spool", |cluster| {
        let wide = "SELECT * { ?s ?p ?o BIND (CONCAT(STR(?s), ?x) AS ?y) }";
        let reply = cluster.query(1, &wide.replace("?x", &format!("'{}'", "x".repeat(5_000))));
        assert!(
            reply.status == 0 && !reply.text().contains("timeout"),
            "{} {:.200}",
            reply.status,
            reply.text()
        );
    });
}

/// Two such bodies do not fit in the spools' memory, and the first is never finished.
#[test]
fn a_body_that_cannot_be_spooled_to_a_stalled_disk_ends_at_its_timeout() {
    while_calls_block(1, "write", "/node-1/spool", |cluster| {
        let text = format!("INSERT DATA {{}} {}", " ".repeat(2_500_000));
        let mut unfinished = TcpStream::connect(cluster.url(1).trim_start_matches("http://")).unwrap();
        let head = "POST /sparql?timeout=600 HTTP/1.1\r\nHost: localhost\r\nContent-Length: 2600000\r\n\r\n";
        unfinished.set_write_timeout(Some(Duration::from_secs(5))).unwrap();
        let _ = unfinished.write_all(format!("{head}{text}").as_bytes());
        for _ in 0..3 {
            let reply = cluster.update_request(1, &text).parameter("timeout", "2").send();
            assert!([204, 429, 503, 504].contains(&reply.status), "{} {}", reply.status, reply.text());
        }
    });
}

/// No folder can be made while the file `FULL_MARKER` exists.
const FULL_FOR_FOLDERS: &str = r#"
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
int mkdir(const char *path, mode_t mode) {
    if (access(path, F_OK) != 0 && access(getenv("FULL_MARKER"), F_OK) == 0) return errno = ENOSPC, -1;
    return syscall(SYS_mkdirat, AT_FDCWD, path, mode);
}"#;

#[test]
fn a_node_starts_on_a_disk_that_has_no_room_for_a_folder() {
    let folder = tempfile::tempdir().unwrap();
    let (library, marker) = (preloadable(folder.path(), FULL_FOR_FOLDERS), folder.path().join("full"));
    let builder = Cluster::builder().nodes(1).memory("128MiB");
    let cluster = builder.env("LD_PRELOAD", library).env("FULL_MARKER", &marker).start();
    let triples: String = (0..2_000).map(|it| format!("<urn:s{it}> <urn:p> <urn:o> .\n")).collect();
    cluster.update(1, &format!("INSERT DATA {{ {triples} }}")).ok();
    cluster.kill(1);
    fs::write(&marker, "").unwrap();
    cluster.up();
    assert_eq!(cluster.select(1, "SELECT * { ?s ?p ?o }").len(), 2_000);

    fs::remove_file(marker).unwrap();
    let wide = format!("SELECT * {{ ?s ?p ?o BIND (CONCAT(STR(?s), '{}') AS ?y) }}", "x".repeat(5_000));
    assert_eq!(cluster.select(1, &wide).len(), 2_000);
}

#[test]
fn the_launcher_starts_the_other_nodes_beside_a_folder_that_blocks() {
    while_calls_block(3, "read", "/node-1/identity", |cluster| {
        cluster.kill(2);
        cluster.restart(2);
    });
}
