//! The first start on folders of format 12, on simulated disks, cut short before each of its writes and syncs in turn.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use hexad_log::KeyState;
use hexad_model::NodeId;
use hexad_node::testing::{TestCluster, TestConfig, count_rows};
use hexad_node::{Bootstrap, Identity, NodeConfig};
use hexad_runtime::{Disk, sim};
use sha2::{Digest, Sha256};
use tokio::time::{Instant, sleep};

use crate::archive::OldFolder;
use crate::as_sparql;
use crate::contents::is_blank;

const NODES: [NodeId; 3] = [1, 2, 3];
/// By then the nodes have elected a leader, replayed the log, and flushed.
const FIRST_START: Duration = Duration::from_secs(6);

struct Scene {
    old: OldFolder,
    files: BTreeMap<NodeId, BTreeMap<String, Vec<u8>>>,
    configs: BTreeMap<NodeId, NodeConfig>,
}

impl Scene {
    fn new(name: &str) -> Self {
        let old = OldFolder::at_a_free_port(name);
        let files = |node| {
            let dir = old.cluster.data_dir(node);
            let relative = |path: &Path| path.strip_prefix(dir).unwrap().to_str().unwrap().to_owned();
            (
                node,
                hexad_tests::contents(dir)
                    .into_iter()
                    .map(|(path, bytes)| (relative(&path), bytes))
                    .collect(),
            )
        };
        let config = |node| {
            let Identity { cluster, founding, .. } =
                Identity::read(&Disk::new(old.cluster.data_dir(node)).unwrap()).unwrap().unwrap();
            let (me, seeds) = (founding.members[node as usize - 1].clone(), founding.members);
            (
                node,
                NodeConfig { cluster, me, seeds, access: founding.access, ..TestConfig::new(3).node(node) },
            )
        };
        Self { files: NODES.map(files).into(), configs: NODES.map(config).into(), old }
    }

    fn fill_disks(&self, world: &sim::World) {
        for (&node, files) in &self.files {
            let disk = world.start(node).disk;
            for (path, bytes) in files {
                disk.create_dir(Path::new(path).parent().unwrap()).unwrap();
                disk.write_atomically(path, bytes).unwrap();
            }
        }
    }

    /// Each process stops before its write or sync of that number.
    fn launch(&self, cluster: &TestCluster, stop_after: u64) {
        for (&node, config) in &self.configs {
            let (cluster, env) =
                (cluster.clone(), cluster.world.start_with_memory(node, config.me.memory_bytes));
            cluster.world.disk(node).stop_process_after(stop_after);
            let bootstrap = Bootstrap::new(env.clone(), config.clone());
            env.tasks.spawn(async move { drop(cluster.start_node(&bootstrap).await) }).detach();
        }
    }

    /// As long as the old version might start on a folder, it must find all its files as it left them.
    fn check_identity_came_first(&self, world: &sim::World) {
        for (&node, old) in &self.files {
            let now = world.disk(node).contents();
            let is_data = |(path, _): &(&String, &Vec<u8>)| !path.starts_with("identity.");
            if ["identity.json", "identity.copy"].iter().any(|&name| now[name] == old[name]) {
                assert!(now.iter().filter(is_data).eq(old.iter().filter(is_data)), "node {node} has written");
            }
        }
    }

    async fn check_is_whole(&self, cluster: &TestCluster) {
        let quads = &self.old.contents.0;
        let sample = quads.iter().step_by(40).filter(|quad| !quad.iter().any(|term| is_blank(term)));
        let sample =
            Vec::from_iter(sample.map(|quad| format!("{{ {} }}", as_sparql(std::slice::from_ref(quad)))));
        for node in cluster.running() {
            assert_eq!(count_rows(&node, "{ ?s ?p ?o } UNION { GRAPH ?g { ?s ?p ?o } }").await, quads.len());
            assert_eq!(count_rows(&node, &sample.join(" UNION ")).await, sample.len());
        }
        for write in &self.old.facts.keyed_writes {
            let (log, deadline) = (cluster.node(1).log().clone(), Instant::now() + FIRST_START);
            // As the server names the key of a client without a token.
            let name = String::from_iter(
                Sha256::digest(format!("anonymous {}", write.key)).iter().map(|it| format!("{it:02x}")),
            );
            let state = log.look_up_key(&name, log.known_commit(), deadline).await;
            assert!(
                matches!(state, Ok(KeyState::Used { commit, .. }) if commit == write.commit),
                "{state:?}"
            );
        }
        assert!(cluster.insert(1, &[["<urn:s", "<urn:p", "<urn:o"]]).await.unwrap() > self.old.facts.commit);
    }

    /// Whether some node got as far as that write.
    fn cut_short(&self, write: u64, is_power_cut: bool) -> bool {
        sim::run(write, async |world| {
            self.fill_disks(&world);
            let cluster = TestCluster::stopped(&world, TestConfig::new(3));
            self.launch(&cluster, write);
            sleep(FIRST_START).await;
            let was_cut = NODES.iter().any(|&node| !world.is_running(node));
            NODES
                .into_iter()
                .for_each(|node| if is_power_cut { world.crash(node) } else { world.kill(node) });
            self.check_identity_came_first(&world);

            self.launch(&cluster, u64::MAX);
            let ready = || cluster.running().iter().filter(|node| node.is_ready()).count();
            cluster.wait_until("every node is ready", || ready() == NODES.len()).await;
            self.check_is_whole(&cluster).await;
            was_cut
        })
    }
}

fn cut_short_everywhere(name: &str, is_power_cut: bool) {
    let scene = Scene::new(name);
    let writes = (0..2000).take_while(|&write| scene.cut_short(write, is_power_cut)).count();
    eprintln!("the first start has {writes} writes and syncs");
    assert!((50..2000).contains(&writes));
}

#[test]
fn a_power_cut_loses_no_write_that_only_the_log_has() {
    cut_short_everywhere("bca937f/killed", true);
}

#[test]
fn a_kill_loses_nothing_and_adds_nothing_of_an_open_load() {
    cut_short_everywhere("bca937f/open_load", false);
}
