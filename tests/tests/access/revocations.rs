//! No way back in time brings a revoked token back.

use hexad_tests::{Cluster, wait_until};

use crate::{ANYTHING, INSERT, create, first_token, locked, try_up, with};

#[track_caller]
pub fn run(cluster: &Cluster, args: &[&str]) -> String {
    let output = cluster.hexad(args);
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap().trim().to_owned()
}

/// Its requests and commands carry its first token.
pub fn start(nodes: usize) -> Cluster {
    let (builder, admin) = locked();
    let mut cluster = builder.nodes(nodes).start();
    cluster.token = Some(admin);
    cluster
}

fn leaver_and_stayer(cluster: &Cluster) -> [String; 2] {
    ["leaver", "stayer"].map(|name| create(cluster, cluster.token.as_ref().unwrap(), name, "read"))
}

fn statuses<const N: usize>(cluster: &mut Cluster, node: u32, tokens: &[String; N]) -> [u16; N] {
    let admin = cluster.token.take();
    let statuses = tokens.each_ref().map(|it| with(it, cluster.query_request(node, ANYTHING)).send().status);
    cluster.token = admin;
    statuses
}

fn recover(cluster: &Cluster, flags: &[&str]) {
    cluster.down();
    run(cluster, &[&["recover", "--roll-back", "--dir", cluster.dir().to_str().unwrap()], flags].concat());
}

#[test]
fn a_restore_leaves_out_what_the_cluster_or_a_later_backup_knows_to_be_revoked() {
    let mut cluster = start(1);
    let (tokens, place) = (leaver_and_stayer(&cluster), cluster.dir().join("backup").display().to_string());
    let other_place = format!("{place}-other");
    cluster.update(1, INSERT).ok();
    for place in [&place, &other_place] {
        run(&cluster, &["backup", "--files", place]);
    }
    let mut names =
        std::fs::read_dir(&place).unwrap().map(|it| it.unwrap().file_name().into_string().unwrap());
    let first = names.find_map(|name| Some(name.split_once("-commit-")?.1.split_once('-')?.0.to_owned()));
    cluster.update(1, "DROP ALL").ok();
    run(&cluster, &["token", "revoke", "leaver"]);
    for flag in ["--quiet", "--no-data"] {
        run(&cluster, &["restore", flag, &place]);
        assert_eq!(statuses(&mut cluster, 1, &tokens), [401, 200]);
    }

    run(&cluster, &["backup", "--files", &place]);
    let mut new = start(1);
    run(&new, &["restore", "--at", &first.unwrap(), &place]);
    run(&new, &["restore", "--no-data", &other_place]);
    assert_eq!(statuses(&mut new, 1, &tokens), [401, 200]);
}

#[test]
fn a_recovery_keeps_a_revocation_that_only_the_folders_set_aside_know() {
    let mut cluster = start(3);
    let tokens = leaver_and_stayer(&cluster);
    cluster.update(3, INSERT).ok();
    assert_eq!(statuses(&mut cluster, 3, &tokens), [200, 200]);
    cluster.terminate(3);
    wait_until("the others go on", || cluster.update(1, INSERT).is_ok());
    run(&cluster, &["token", "revoke", "leaver"]);
    recover(&cluster, &["--zone=c"]);
    cluster.up();
    for node in [3, 1] {
        assert_eq!(statuses(&mut cluster, node, &tokens), [401, 200]);
    }
}

#[test]
fn a_recovery_keeps_the_revocations_of_a_nameless_folder_unless_it_is_a_strangers() {
    let stranger = start(1);
    (0..100).for_each(|_| drop(stranger.update(1, INSERT).ok()));
    stranger.down();
    let mut cluster = start(3);
    let tokens = leaver_and_stayer(&cluster);
    cluster.update(3, INSERT).ok();
    cluster.terminate(3);
    wait_until("the others go on", || cluster.update(1, INSERT).is_ok());
    run(&cluster, &["token", "revoke", "leaver"]);
    cluster.down();
    std::fs::remove_dir_all(cluster.data_dir(2)).unwrap();
    std::fs::rename(stranger.data_dir(1), cluster.data_dir(2)).unwrap();
    let files =
        [1, 2].into_iter().flat_map(|node| std::fs::read_dir(cluster.data_dir(node)).unwrap().flatten());
    for file in files.filter(|it| it.file_name().to_string_lossy().contains("identity")) {
        std::fs::remove_file(file.path()).unwrap();
    }
    recover(&cluster, &["--zone=c", "--give-up-absent"]);
    cluster.up();
    assert_eq!(statuses(&mut cluster, 3, &tokens), [401, 200]);
}

#[test]
fn undoing_a_recovery_keeps_revocations_and_a_new_first_token() {
    let mut cluster = start(1);
    let ([leaver, stayer], (hash, new_admin)) = (leaver_and_stayer(&cluster), first_token());
    let path = cluster.dir().join("cluster.toml");
    let old_file = std::fs::read(&path).unwrap();
    recover(&cluster, &[]);
    let new_policy = [&format!("--set=http.admin_token_sha256='{hash}'"), "--set=http.access_version=1"];
    try_up(&cluster, &new_policy).unwrap();
    let old_admin = cluster.token.replace(new_admin).unwrap();
    run(&cluster, &["token", "revoke", "leaver"]);
    recover(&cluster, &["--undo"]);

    std::fs::write(path, old_file).unwrap();
    assert!(try_up(&cluster, &[]).unwrap_err().contains("not what the cluster has in force"));
    try_up(&cluster, &new_policy).unwrap();
    assert_eq!(statuses(&mut cluster, 1, &[leaver, stayer, old_admin]), [401, 200, 401]);
}

/// As on a machine whose own disk was away during the recovery. The survivor has missed the revocation.
#[test]
fn undoing_a_recovery_keeps_a_revocation_that_only_folders_which_joined_since_know() {
    let mut cluster = start(3);
    let tokens = leaver_and_stayer(&cluster);
    cluster.update(3, INSERT).ok();
    cluster.down();
    let (dir, away) = (cluster.dir().to_owned(), tempfile::tempdir_in(cluster.dir()).unwrap());
    let exchange = |node: u32, from: &std::path::Path, to: &std::path::Path| {
        let name = format!("node-{node}");
        std::fs::rename(from.join(&name), to.join(&name)).unwrap();
    };
    [1, 2].into_iter().for_each(|node| exchange(node, &dir, away.path()));
    recover(&cluster, &["--give-up-absent"]);
    cluster.up();
    cluster.terminate(3);
    wait_until("the others go on", || cluster.update(1, INSERT).is_ok());
    run(&cluster, &["token", "revoke", "leaver"]);
    cluster.down();

    exchange(3, &dir, away.path());
    recover(&cluster, &["--undo"]);
    let (survivor, file) = (away.path().join("node-3"), dir.join("cluster.toml"));
    let [survivor, file] = [&survivor, &file].map(|path| path.to_str().unwrap());
    run(&cluster, &["recover", "--undo", "--roll-back", "--dir", survivor, "--config", file]);
    (1..=3).for_each(|node| exchange(node, away.path(), &dir));
    cluster.up();
    for node in 1..=3 {
        assert_eq!(statuses(&mut cluster, node, &tokens), [401, 200]);
    }
}
