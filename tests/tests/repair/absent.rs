//! Whole-cluster restarts in which one voter's machine stays away.

use std::fs;
use std::path::{Path, PathBuf};

use hexad_node::load::{ADDRESSEE_HEADER, Call, GetHistory, ReadCommit, addressee};
use hexad_tests::{Cluster, NodeId, wait_until};

use crate::files_under;
use crate::ledger::under_load;

const COUNT: &str = "SELECT ?p (COUNT(*) AS ?n) { ?s ?p ?o } GROUP BY ?p ORDER BY ?p";

/// The files of a node that is stopped.
struct Image(Vec<(PathBuf, Vec<u8>)>);

impl Image {
    fn of(folder: &Path) -> Self {
        Self(files_under(folder).into_iter().map(|path| (path.clone(), fs::read(path).unwrap())).collect())
    }

    fn restore(&self, folder: &Path) {
        fs::remove_dir_all(folder).unwrap();
        for (path, bytes) in &self.0 {
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, bytes).unwrap();
        }
    }
}

fn insert(cluster: &Cluster, at: NodeId, predicate: &str, count: usize) {
    for number in 0..count {
        let update = format!("INSERT DATA {{ <urn:{number}> <urn:{predicate}> 1 }}");
        wait_until("a write goes through", || cluster.update(at, &update).is_ok());
    }
}

#[test]
fn the_default_cluster_restarts_without_one_machine_while_a_zone_is_old_or_empty() {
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
            cluster.ids().into_iter().filter(|&id| id != away).for_each(|id| cluster.restart(id));
            ledger.entries(30);
            cluster.up();
        }
    });
}

#[test]
fn three_nodes_name_the_command_that_goes_on_without_one_which_then_sets_aside_what_it_alone_held() {
    let cluster = Cluster::builder().nodes(3).set("flush_interval", "100ms").start();
    insert(&cluster, 1, "kept", 5);
    cluster.kill(2);
    let image = Image::of(cluster.data_dir(2));
    cluster.up();
    cluster.kill(3);
    insert(&cluster, 1, "lost", 20);
    cluster.pause(1);
    cluster.kill(2);
    image.restore(cluster.data_dir(2));
    [2, 3].into_iter().for_each(|id| cluster.restart(id));

    let mut detail = String::new();
    wait_until("the error names a command", || {
        let reply = cluster.query(2, COUNT);
        assert!(!reply.is_ok(), "it must not guess");
        detail = reply.text();
        reply.status == 503 && detail.contains("cluster resume")
    });
    assert!(detail.contains("node 1 (zone a, "), "{detail}");
    let status = cluster.hexad(&["cluster", "status", "--dir", cluster.dir().to_str().unwrap()]).stdout;
    assert!(String::from_utf8(status).unwrap().contains("--without 1`"));

    let command = detail.split('`').find(|part| part.starts_with("hexad ")).unwrap();
    let resumed = cluster.hexad(&Vec::from_iter(command.split(' ').skip(1)));
    assert!(
        resumed.status.success() && String::from_utf8_lossy(&resumed.stdout).contains("risk"),
        "{resumed:?}"
    );
    insert(&cluster, 3, "new", 3);

    // It wakes with its connections open, and ahead of the others.
    cluster.resume(1);
    wait_until("node 1 has set its log aside", || cluster.data_dir(1).join("set-aside/1/log/voter").is_dir());
    cluster.wait_ready();
    for id in 1..=3 {
        assert_eq!(cluster.select(id, COUNT), [["<urn:kept>", "5"], ["<urn:new>", "3"]]);
    }
}

/// A loader keeps term ids from commits that a resumption may drop. If it went on, it would commit quads whose ids
/// name no term, or another.
#[test]
fn a_load_that_began_before_a_resumption_is_not_listened_to_after_it() {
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
    [2, 3].into_iter().for_each(|id| cluster.restart(id));
    let resume = ["cluster", "resume", "--without", "1", "--endpoint", cluster.url(2)];
    wait_until("the cluster has resumed", || cluster.hexad(&resume).status.success());

    wait_until("a new load is answered", || call(&addressee_now()).is_ok());
    let refusal = call(&before);
    assert!(refusal.status == 503 && refusal.text().contains("the call was for"), "{}", refusal.status);
}
