//! Machines that are given by name, with a name server that is slow or silent.

use hexad_tests::{Port, Request, hexad, preloadable, wait_until};

/// Says that `nodeN.test` is 127.1.0.N, after 1.2 s, and never while the file `$SILENCE` exists.
const SLOW_RESOLVER: &str = r#"
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int getaddrinfo(const char *host, const char *port, const struct addrinfo *hints, struct addrinfo **found) {
    char address[32];
    int node;
    if (host && sscanf(host, "node%d.test", &node) == 1) {
        do usleep(1200000); while (access(getenv("SILENCE"), F_OK) == 0);
        snprintf(address, sizeof address, "127.1.0.%d", node);
        host = address;
    }
    return ((__typeof__(&getaddrinfo))dlsym(RTLD_NEXT, "getaddrinfo"))(host, port, hints, found);
}"#;

#[test]
fn a_cluster_works_while_its_name_server_is_slow_or_silent() {
    let (folder, reserved) = (tempfile::tempdir().unwrap(), Port::reserve());
    let (path, port) = (|name| folder.path().join(name), reserved.number);
    let machine = |(node, zone)| {
        format!(
            "[[machines]]\nzone = '{zone}'\nhost = 'node{node}.test'\nhttp_host = '127.0.0.{node}'\n\
             port = {port}\npeer_port = {port}\n"
        )
    };
    let machines: String = (1..).zip(["a", "b", "c"]).map(machine).collect();
    std::fs::write(path("cluster.toml"), format!("cluster = 'named'\nmemory = '128MiB'\n{machines}"))
        .unwrap();
    let mut up = hexad();
    up.env("LD_PRELOAD", preloadable(folder.path(), SLOW_RESOLVER)).env("SILENCE", path("silence"));
    up.args(["cluster", "up", "--wait=120", &format!("--owner={}", std::process::id())]);
    let output =
        up.arg("--dir").arg(path("data")).arg("--config").arg(path("cluster.toml")).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));

    // The first write through each node dials connections of a kind that it has not needed yet.
    std::fs::write(path("silence"), "").unwrap();
    for node in 1..=3 {
        let update = || Request::new("POST", format!("http://127.0.0.{node}:{port}/sparql"));
        let text = format!(
            "INSERT {{ <urn:s{node}> <urn:p> ?n }} WHERE {{ SELECT (COUNT(*) AS ?n) {{ ?s ?p ?o }} }}"
        );
        wait_until("an update commits", || update().body("application/sparql-update", &*text).send().is_ok());
    }
    assert!(hexad().args(["cluster", "down", "--dir"]).arg(path("data")).status().unwrap().success());
}

#[test]
fn requests_that_wait_for_a_silent_name_server_leave_no_threads_behind() {
    let (folder, port) = (tempfile::tempdir().unwrap(), Port::reserve());
    let mut up = hexad();
    up.env("LD_PRELOAD", preloadable(folder.path(), SLOW_RESOLVER)).env("SILENCE", folder.path());
    up.args(["cluster", "up", "--nodes=1", "--set=http.load_from=['http://node1.test/']", "--dir"]);
    up.arg(folder.path().join("data")).arg(format!("--port={}", port.number));
    assert!(up.arg(format!("--owner={}", std::process::id())).output().unwrap().status.success());
    let pid = std::fs::read_to_string(folder.path().join("data/run/1.pid")).unwrap();
    let threads = || std::fs::read_dir(format!("/proc/{}/task", pid.trim())).unwrap().count();

    let before = threads();
    for _ in 0..100 {
        let load = Request::new("POST", format!("http://127.0.0.1:{}/sparql?timeout=0.02", port.number));
        assert!(load.body("application/sparql-update", "LOAD <http://node1.test/a.nt>").send().status >= 400);
    }
    let after = threads();
    hexad().args(["cluster", "down", "--dir"]).arg(folder.path().join("data")).output().unwrap();
    assert!(after < before + 50, "{before} threads became {after}");
}
