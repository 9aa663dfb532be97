//! A shared folder that hangs for the nodes, as a hard NFS mount does.

use std::process::Stdio;
use std::time::Duration;

use hexad_tests::{Cluster, hexad, preloadable};
use rustix::process::{Pid, Signal, kill_process};

const HANGING_PATHS: &str = r#"
#define _GNU_SOURCE
#include <dlfcn.h>
#include <string.h>
#include <unistd.h>

char *realpath(const char *path, char *out) {
    while (strstr(path, "hung-share")) sleep(1);
    return ((char *(*)(const char *, char *)) dlsym(RTLD_NEXT, "realpath"))(path, out);
}
"#;

#[test]
fn it_holds_up_only_backups() {
    let folder = tempfile::tempdir().unwrap();
    let builder = Cluster::builder().nodes(1).memory("8GiB").set("shards", "12");
    let cluster = builder.env("LD_PRELOAD", preloadable(folder.path(), HANGING_PATHS)).start();
    // These leave more calls behind than a node has threads for its own disk.
    for _ in 0..4 {
        let mut backup = hexad();
        backup
            .args(["backup", "--files", "--endpoint", cluster.url(1)])
            .arg(folder.path().join("hung-share"));
        let mut backup = backup.stderr(Stdio::null()).spawn().unwrap();
        std::thread::sleep(Duration::from_secs(2));
        kill_process(Pid::from_child(&backup), Signal::TERM).unwrap();
        assert!(!backup.wait().unwrap().success());
    }
    let triples =
        String::from_iter((0..1000).map(|number| format!("<urn:s{number}> <urn:p> 'new {number}' . ")));
    cluster.update(1, &format!("INSERT DATA {{ {triples} }}")).ok();
    assert_eq!(crate::dump(&cluster).len(), 1000);
}
