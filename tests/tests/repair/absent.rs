//! Whole-cluster restarts in which one voter's machine stays away.

use std::fs;
use std::path::{Path, PathBuf};

use hexad_node::load::{ADDRESSEE_HEADER, Call, GetHistory, ReadCommit, addressee};
use hexad_tests::{Cluster, NodeId, wait_until};

use crate::files_under;
use crate::ledger::under_load;

pub const COUNT: &str = "SELECT ?p (COUNT(*) AS ?n) { ?s ?p ?o } GROUP BY ?p ORDER BY ?p";

/// The files of a node that is stopped.
pub struct Image(Vec<(PathBuf, Vec<u8>)>);

impl Image {
    pub fn of(folder: &Path) -> Self {
        Self(files_under(folder).into_iter().map(|path| (path.clone(), fs::read(path).unwrap())).collect())
    }

    pub fn restore(&self, folder: &Path) {
        fs::remove_dir_all(folder).unwrap();
        for (path, bytes) in &self.0 {
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, bytes).unwrap();
        }
    }
}

pub fn insert(cluster: &Cluster, at: NodeId, predicate: &str, count: usize) {
    for number in 0..count {
        let update = format!("INSERT DATA {{ <urn:{number}> <urn:{predicate}> 1 }}");
        wait_until("a write goes through", || cluster.update(at, &update).is_ok());
    }
}

/// Waits until node `at` names the `missing` machines, and then sends it a write. It must refuse every request.
fn assert_waits(cluster: &Cluster, at: NodeId, missing: &[NodeId]) {
    let names_them = || {
        let reply = cluster.query(at, COUNT);
        assert!(!reply.is_ok(), "it must not guess");
        let names = |id| reply.text().contains(&format!("node {id} (zone "));
        reply.status == 503 && missing.iter().all(names) && reply.text().contains("`hexad recover`")
    };
    wait_until("the error names the missing machines", names_them);
    assert_eq!(cluster.update(at, "INSERT DATA { <urn:0> <urn:refused> 1 }").status, 503);
    wait_until("the error still names them", names_them);
}

#[test]
fn the_default_cluster_waits_for_one_machine_while_a_zone_is_old_or_empty() {
    let cluster = Cluster::start(6);
    under_load(&cluster, &cluster.ids(), |ledger| {
        ledger.entries(20);
        cluster.kill_all(&[2, 5]);
        let images = [2, 5].map(|id| (id, Image::of(cluster.data_dir(id))));
        cluster.up();
        for (away, is_empty) in [(1, false), (6, true)] {
            ledger.entries(30);
            cluster.kill_all(&cluster.ids());
            for (id, image) in &images {
                let folder = cluster.data_dir(*id);
                if is_empty { fs::remove_dir_all(folder).unwrap() } else { image.restore(folder) }
            }
            cluster
                .ids()
                .into_iter()
                .filter(|&id| id != away)
                .for_each(|id| cluster.up_with(&[&format!("--only={id}"), "--replaces-lost-disk"]));
            assert_waits(&cluster, 3, &[away]);
            cluster.up();
            ledger.entries(30);
        }
    });
}

#[test]
fn three_nodes_wait_for_the_one_that_alone_holds_some_writes_and_name_it() {
    let cluster = Cluster::builder().nodes(3).set("flush_interval", "100ms").start();
    insert(&cluster, 1, "kept", 5);
    cluster.kill(2);
    let image = Image::of(cluster.data_dir(2));
    cluster.up();
    cluster.kill(3);
    insert(&cluster, 1, "rare", 20);
    cluster.pause(1);
    cluster.kill(2);
    image.restore(cluster.data_dir(2));
    [2, 3].into_iter().for_each(|id| cluster.restart(id));

    assert_waits(&cluster, 2, &[1]);
    let status = cluster.hexad(&["cluster", "status", "--dir", cluster.dir().to_str().unwrap()]).stdout;
    assert!(String::from_utf8(status).unwrap().contains("node 1 (zone a, "));
    // No command and no request ends the wait.
    assert!(
        !cluster
            .hexad(&["cluster", "resume", "--without", "1", "--endpoint", cluster.url(2)])
            .status
            .success()
    );
    assert!(!cluster.request(2, "POST", "/admin/resume?without=1").send().is_ok());

    // It wakes with its connections open, and ahead of the others.
    cluster.resume(1);
    cluster.wait_ready();
    insert(&cluster, 3, "new", 3);
    for id in 1..=3 {
        assert_eq!(
            cluster.select(id, COUNT),
            [["<urn:kept>", "5"], ["<urn:new>", "3"], ["<urn:rare>", "20"]]
        );
    }
}

/// The three replicas of a shard are half of the voters, so the other shard stops with it.
#[test]
fn the_default_cluster_names_the_nodes_of_a_shard_that_is_down_and_serves_again_when_they_return() {
    let cluster = Cluster::start(6);
    insert(&cluster, 1, "kept", 20);
    cluster.kill_all(&[1, 2, 3]);
    assert_waits(&cluster, 4, &[1, 2, 3]);
    assert!(cluster.query(4, COUNT).text().contains("no replica of shard 0000-2048"));
    cluster.up();
    for id in 1..=6 {
        assert_eq!(cluster.select(id, COUNT), [["<urn:kept>", "20"]]);
    }
}

/// A loader keeps term ids from commits that a recovery may drop. If it went on, it would commit quads whose ids
/// name no term, or another.
#[test]
fn a_load_that_began_before_a_recovery_is_not_listened_to_after_it() {
    let cluster = Cluster::start(3);
    let addressee_now = || {
        let reply = cluster.request(2, "POST", GetHistory::PATH).bare_body(Vec::new()).send().ok();
        addressee(postcard::from_bytes(&reply.body).unwrap(), None)
    };
    let call = |addressee: &str| {
        let request = cluster.request(2, "POST", ReadCommit::PATH).header(ADDRESSEE_HEADER, addressee);
        request.bare_body(Vec::new()).send()
    };
    let before = addressee_now();
    call(&before).ok();

    cluster.down();
    fs::remove_dir_all(cluster.data_dir(1)).unwrap();
    let recovered = cluster.hexad(&["recover", "--give-up-absent", "--dir", cluster.dir().to_str().unwrap()]);
    let says_what_goes = String::from_utf8_lossy(&recovered.stdout).contains("only the absent folders hold");
    assert!(recovered.status.success() && says_what_goes, "{recovered:?}");
    cluster.up();

    wait_until("a new load is answered", || call(&addressee_now()).is_ok());
    let refusal = call(&before);
    assert!(refusal.status == 503 && refusal.text().contains("the call was for"), "{}", refusal.status);
}
