//! A command's exit status tells what happened to the store, even if nothing can be printed.
#![cfg(target_os = "linux")]

use std::fs::File;
use std::process::Stdio;

use hexad_tests::{Cluster, hexad};

fn full_disk() -> Stdio {
    File::options().write(true).open("/dev/full").unwrap().into()
}

fn closed_pipe() -> Stdio {
    std::io::pipe().unwrap().1.into()
}

/// Both standard output and standard error go to a `stream`.
fn status(cluster: &Cluster, token: &str, stream: fn() -> Stdio, args: &[&str]) -> Option<i32> {
    let mut command = hexad();
    command.env("HEXAD_ENDPOINT", cluster.url(1)).envs((!token.is_empty()).then_some(("HEXAD_TOKEN", token)));
    command.args(args).stdout(stream()).stderr(stream()).status().unwrap().code()
}

#[test]
fn a_change_is_reported_truly_when_its_message_is_lost() {
    let (cluster, dir) = (Cluster::start(1), tempfile::tempdir().unwrap());
    let path = |name: &str| dir.path().join(name).to_str().unwrap().to_owned();
    std::fs::write(path("good.nt"), "_:b <urn:p> <urn:o> .\n").unwrap();
    std::fs::write(path("bad.nt"), "nonsense\n").unwrap();
    for (name, stream) in [("full", full_disk as fn() -> Stdio), ("closed", closed_pipe)] {
        let status = |args: &[&str]| status(&cluster, "", stream, args);
        assert_eq!(status(&["update", "INSERT DATA { [] <urn:p> 1 }"]), Some(0), "{name}");
        assert_eq!(status(&["load", &path("good.nt")]), Some(0), "{name}");
        assert_eq!(status(&["backup", &path(name)]), Some(0), "{name}");
        assert_eq!(status(&["dump", &path(&format!("{name}.nq"))]), Some(0), "{name}");
        assert_eq!(status(&["cluster", "up", "--dir", cluster.dir().to_str().unwrap()]), Some(0), "{name}");
        assert_eq!(status(&["update", "nonsense"]), Some(1), "{name}");
        assert_eq!(status(&["load", &path("bad.nt")]), Some(1), "{name}");
    }
    assert_eq!(cluster.select(1, "SELECT * { ?s ?p ?o }").len(), 4);
}

#[test]
fn a_command_fails_if_the_output_that_is_its_purpose_is_lost() {
    let cluster = Cluster::start(1);
    cluster.update(1, "INSERT DATA { <urn:s> <urn:p> 1 }").ok();
    let commands: [&[&str]; 9] = [
        &["query", "ASK {}"],
        &["dump"],
        &["generate", "--triples", "100k"],
        &["bench", "--triples", "1M", "--print-queries"],
        &["completions", "bash"],
        &["token", "first"],
        &["token", "list"],
        &["cluster", "shards"],
        &["cluster", "status", "--dir", cluster.dir().to_str().unwrap()],
    ];
    for args in commands {
        assert_eq!(status(&cluster, "", Stdio::null, args), Some(0), "{args:?}");
        assert_eq!(status(&cluster, "", full_disk, args), Some(1), "{args:?}");
    }
    cluster.down();
    let report = ["recover", "--report", "--dir", cluster.dir().to_str().unwrap()];
    assert_eq!(
        [Stdio::null, full_disk].map(|stream| status(&cluster, "", stream, &report)),
        [Some(0), Some(1)]
    );
}

#[test]
fn a_token_that_could_not_be_printed_is_revoked() {
    let first = hexad().args(["token", "first"]).output().unwrap();
    let hash = String::from_utf8(first.stderr).unwrap().split('"').nth(1).unwrap().to_owned();
    let admin = String::from_utf8(first.stdout).unwrap();
    let cluster = Cluster::builder().nodes(1).set("http.admin_token_sha256", &format!("'{hash}'")).start();
    let create =
        |stream| status(&cluster, admin.trim(), stream, &["token", "create", "ann", "--role", "read"]);
    assert_eq!([create(full_disk), create(closed_pipe)], [Some(1); 2]);
    assert_eq!(create(Stdio::null), Some(0), "the name is free");
}
