//! Copies that take minutes, on disks that are half full: nothing lasting follows from anything passing, and what is optional gives way.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use hexad_log::{LoadOutcome, LoadRecord};
use hexad_model::{Band, Extra, NodeId, ShardId};
use hexad_node::load::{Call, SetBands, Upload};
use hexad_node::testing::{TestCluster, TestConfig, try_count_rows};
use hexad_runtime::sim::World;
use tokio::time::{Instant, sleep};

use crate::{for_each_seed, purge};

/// Shard `n` is on the three nodes from `3n + 1`, and the first three vote.
const NODES: NodeId = 15;
/// The triples of the first shard, which is the hot one, and of each other.
const HOT_TRIPLES: usize = 100;
const COLD_TRIPLES: usize = 500;
const NAME_BYTES: usize = 1000;
/// For the hot shard.
const COPY_TIME: Duration = Duration::from_secs(90);
const DEAD_AFTER: Duration = Duration::from_secs(20);

struct Scene<'a> {
    world: &'a World,
    cluster: TestCluster,
    /// The shard that is being asked, and how many queries come at a time.
    traffic: Cell<Option<(usize, usize)>>,
    /// Every extra that there has been, and those that were ready at some time.
    begun: RefCell<BTreeSet<(ShardId, NodeId)>>,
    finished: RefCell<BTreeSet<(ShardId, NodeId)>>,
}

impl<'a> Scene<'a> {
    /// Extras follow from work alone, unless `change` says otherwise.
    async fn start(world: &'a World, triples: [usize; 5], change: impl FnOnce(&mut TestConfig)) -> Self {
        let mut config = TestConfig::with_three_voters(NODES);
        config.settings.extra_replicas_from_ms = 1;
        config.settings.extra_replicas_from_waits_ms = 0;
        config.settings.demand_window = Duration::from_secs(5);
        config.settings.dead_after = DEAD_AFTER;
        config.settings.hub_entries_min = None;
        config.settings.copy_bytes_per_second = (triples[0] * NAME_BYTES) as u64 / COPY_TIME.as_secs();
        change(&mut config);
        let cluster = TestCluster::start_with(world, config).await;
        let shards = Vec::from_iter(cluster.layout().placement.shards().iter().map(|it| it.id));
        let band = |(index, shard): (usize, &ShardId)| Band::new(format!("<x:/{index}/"), shard.start, 512);
        SetBands(shards.iter().enumerate().map(band).collect()).answer(&cluster.node(1)).await.unwrap();
        let scene = Self {
            world,
            cluster,
            traffic: None.into(),
            begun: Default::default(),
            finished: Default::default(),
        };
        for (shard, count) in triples.into_iter().enumerate() {
            let name = |local: &str| format!("<x:/{shard}/{local}");
            scene.cluster.insert(1, &[[name("hot"), name("p"), name("o")]]).await.unwrap();
            scene.fill(shard, count).await;
        }
        sleep(Duration::from_secs(20)).await;
        scene
    }

    async fn usual(world: &'a World) -> Self {
        Self::start(world, [HOT_TRIPLES, COLD_TRIPLES, COLD_TRIPLES, COLD_TRIPLES, COLD_TRIPLES], |_| {})
            .await
    }

    async fn fill(&self, shard: usize, triples: usize) {
        let letter = |_| char::from(b'?' + self.world.random().below(64) as u8);
        let triple = |_| {
            [String::from_iter((0..NAME_BYTES).map(letter)), "q".into(), "o".into()]
                .map(|it| format!("<x:/{shard}/{it}"))
        };
        for batch in Vec::from_iter((0..triples).map(triple)).chunks(50) {
            self.cluster.insert(1, batch).await.unwrap();
        }
    }

    fn shard_bytes(&self, node: NodeId) -> u64 {
        let held = self.cluster.node(node).status().replicas;
        let is_own = |shard| self.homes().iter().any(|(it, nodes)| *it == shard && nodes.contains(&node));
        held.iter().filter(|it| is_own(it.shard)).map(|it| it.disk_bytes).sum()
    }

    /// Makes the disk so small that the node's own shard takes this share of its room.
    fn fill_disk(&self, node: NodeId, percent: u64) {
        let disk = self.world.disk(node);
        disk.set_capacity(Some(disk.used_bytes() + self.shard_bytes(node) * (100 - percent) / percent));
    }

    /// The lasting replicas, with those that are being built. A shard that is splitting has none.
    fn homes(&self) -> Vec<(ShardId, Vec<NodeId>)> {
        let placement = &self.cluster.layout().placement;
        let nodes = |shard: &hexad_model::Shard| {
            let all =
                shard.replicas.iter().map(|it| it.node).filter(|_| !placement.splitting.contains(&shard.id));
            (shard.id, all.filter(|&node| !placement.is_extra(shard.id, node)).collect())
        };
        placement.shards().iter().map(nodes).collect()
    }

    fn extras(&self) -> Vec<Extra> {
        self.cluster.layout().placement.extras.clone()
    }

    fn is_copying(&self, node: NodeId) -> bool {
        self.world.disk(node).files().iter().any(|path| path.contains(".part/"))
    }

    /// Runs `story` beside the traffic, which comes through the voters.
    async fn play(&self, story: impl Future<Output = ()>) {
        let background = async {
            loop {
                for Extra { shard, node, is_ready, .. } in self.extras() {
                    self.begun.borrow_mut().insert((shard, node));
                    self.finished.borrow_mut().extend(is_ready.then_some((shard, node)));
                }
                let (shard, at_once) = self.traffic.get().unwrap_or_default();
                let pattern = format!("<x:/{shard}/hot> <x:/{shard}/p> []");
                let ask = async |node| {
                    let count = try_count_rows(&self.cluster.node(node), &pattern).await;
                    assert_eq!(count.unwrap_or(1), 1);
                };
                futures::join!(
                    join_all((1..=3).cycle().take(3 * at_once).map(ask)),
                    sleep(Duration::from_millis(100))
                );
            }
        };
        tokio::select! {
            biased;
            () = story => {}
            () = background => {}
        }
    }

    /// Asks the hot shard until extras are being copied, and returns one.
    async fn begin_extras(&self) -> Extra {
        self.traffic.set(Some((0, 1)));
        let copied = || self.extras().into_iter().rfind(|it| self.is_copying(it.node));
        self.cluster.wait_until("an extra is being copied", || copied().is_some()).await;
        let extra = copied().unwrap();
        sleep(Duration::from_secs(5)).await;
        extra
    }

    async fn finish_extras(&self) {
        // A lender shares its pace among its borrowers.
        for _ in 0..8 * COPY_TIME.as_secs() {
            if self.extras().iter().all(|it| it.is_ready) {
                return;
            }
            sleep(Duration::from_secs(1)).await;
        }
        panic!("the extras are not finished: {:?}", self.extras());
    }

    /// Runs `story`, in which no shard may split or move.
    async fn without_lasting_change(&self, story: impl Future<Output = ()>) {
        let before = self.homes();
        let watch = async {
            loop {
                sleep(Duration::from_millis(200)).await;
                assert_eq!(self.homes(), before);
            }
        };
        tokio::select! {
            biased;
            () = self.play(story) => {}
            () = watch => {}
        }
    }
}

#[test]
fn copies_restarts_and_other_files_that_come_and_go_split_and_move_no_shard() {
    for_each_seed(async |world| {
        let scene = Scene::usual(world).await;
        (4..=9).for_each(|node| scene.fill_disk(node, 60));
        let story = async {
            scene.begin_extras().await;
            assert!(scene.extras().iter().any(|it| it.node <= 9), "{:?}", scene.extras());
            for _ in 0..10 {
                let node = 4 + world.random().below(6) as NodeId;
                match world.random().below(4) {
                    0 => {
                        world.kill(node);
                        scene.cluster.restart(node).await.unwrap();
                    }
                    // As a spool would, or another program's file.
                    1 => {
                        let disk = scene.cluster.node(node).env().disk.clone();
                        let bytes = vec![0; scene.shard_bytes(node) as usize / 5];
                        disk.create("spool").unwrap().append(&bytes).unwrap();
                        sleep(Duration::from_secs(15)).await;
                        disk.remove("spool").unwrap();
                    }
                    2 => scene.traffic.set(Some((world.random().below(2) as usize, 1))),
                    _ => scene.traffic.set(None),
                }
                sleep(Duration::from_secs(30)).await;
            }
        };
        scene.without_lasting_change(story).await;
    });
}

#[test]
fn a_node_that_stays_crowded_is_relieved_once_that_has_lasted() {
    for_each_seed(async |world| {
        let scene = Scene::usual(world).await;
        let before = scene.homes();
        scene.fill_disk(NODES, 75);
        scene.without_lasting_change(sleep(Duration::from_secs(40))).await;
        scene.cluster.wait_until("its shard moves", || scene.homes() != before).await;
    });
}

#[test]
fn a_hot_spot_that_moves_faster_than_a_copy_gets_no_extra_and_one_that_is_begun_is_finished() {
    for_each_seed(async |world| {
        let scene = Scene::start(world, [HOT_TRIPLES; 5], |_| {}).await;
        let story = async {
            for turn in 0..8 {
                scene.traffic.set(Some((turn % 2, 1)));
                sleep(COPY_TIME / 4).await;
            }
            assert_eq!(*scene.begun.borrow(), BTreeSet::new());
            scene.begin_extras().await;
            let begun = scene.begun.borrow().clone();
            scene.traffic.set(Some((1, 1)));
            while !scene.finished.borrow().is_superset(&begun) {
                let now = BTreeSet::from_iter(scene.extras().iter().map(|it| (it.shard, it.node)));
                assert!(begun.iter().all(|it| now.contains(it) || scene.finished.borrow().contains(it)));
                sleep(Duration::from_secs(1)).await;
            }
        };
        scene.without_lasting_change(story).await;
    });
}

#[test]
fn by_default_only_queries_that_wait_for_cores_bring_extras() {
    for_each_seed(async |world| {
        let by_default = |config: &mut TestConfig| {
            config.settings.extra_replicas_from_waits_ms =
                hexad_node::Settings::default().extra_replicas_from_waits_ms;
            config.settings.copy_bytes_per_second *= 6;
        };
        let scene = Scene::start(world, [HOT_TRIPLES; 5], by_default).await;
        let story = async {
            scene.traffic.set(Some((4, 2)));
            sleep(COPY_TIME).await;
            assert_eq!(*scene.begun.borrow(), BTreeSet::new());
            (13..=NODES).for_each(|node| world.set_slowness(node, 3000));
            scene.traffic.set(Some((4, 12)));
            scene.cluster.wait_until("extras are begun", || !scene.extras().is_empty()).await;
        };
        scene.without_lasting_change(story).await;
    });
}

#[test]
fn a_purge_does_not_wait_for_extras_and_a_restart_amid_a_later_copy_is_no_missed_purge() {
    for_each_seed(async |world| {
        let scene = Scene::usual(world).await;
        let story = async {
            scene.begin_extras().await;
            let node = scene.cluster.node(1);
            for verb in ["INSERT", "DELETE"] {
                purge::update(&node, &format!("{verb} DATA {{ <donor> <name> 'withdrawn' }}")).await.unwrap();
            }
            let began = Instant::now();
            node.begin_purge(purge::deadline()).await.unwrap();
            while let waits @ [_, ..] = &node.purge_waits(purge::deadline()).await.unwrap()[..] {
                assert!(began.elapsed() < COPY_TIME / 3, "{waits:?}");
                sleep(Duration::from_secs(1)).await;
            }

            let host = scene.begin_extras().await.node;
            world.kill(host);
            scene.cluster.launch(host).await.unwrap();
            sleep(Duration::from_secs(8)).await;
            assert!(scene.is_copying(host));
            assert!(scene.cluster.node(host).is_ready() && !scene.cluster.node(host).is_purging_itself());
        };
        scene.without_lasting_change(story).await;
    });
}

/// Stages a file on `node` that fits there only without its extra, or a shard that has moved away.
async fn stage_beside_extra(scene: &Scene<'_>, node: NodeId) -> hexad_model::Result<()> {
    const LEFT_BY_LOADS_BYTES: u64 = 64 << 20;
    let (disk, file_bytes) = (scene.world.disk(node), 1 << 20);
    disk.set_capacity(Some(disk.used_bytes() + LEFT_BY_LOADS_BYTES + file_bytes - 10_000));
    let opened = LoadRecord::Open { token: scene.world.random().u64() }.answer(&scene.cluster.node(1)).await;
    let Ok(LoadOutcome::Done(load)) = opened else { panic!("{opened:?}") };
    let shard = scene.cluster.node(node).status().replicas[0].shard;
    Upload::begin(&scene.cluster.node(node), load, shard, "run", file_bytes).await.map(drop)
}

fn with_quick_copies(config: &mut TestConfig) {
    config.settings.copy_bytes_per_second *= 20;
}

#[test]
fn an_extra_gives_its_room_to_a_load_and_does_not_come_back_at_once() {
    for_each_seed(async |world| {
        let scene = Scene::start(world, [HOT_TRIPLES; 5], with_quick_copies).await;
        let story = async {
            let host = scene.begin_extras().await.node;
            scene.finish_extras().await;
            stage_beside_extra(&scene, host).await.unwrap();
            sleep(Duration::from_secs(60)).await;
            assert!(scene.extras().iter().all(|it| it.node != host));
        };
        scene.without_lasting_change(story).await;
    });
}

#[test]
fn a_shard_that_has_moved_away_gives_its_room_to_a_load() {
    for_each_seed(async |world| {
        let change = |config: &mut TestConfig| {
            with_quick_copies(config);
            config.settings.query_time_max = Duration::from_secs(600);
        };
        let scene = Scene::start(world, [HOT_TRIPLES; 5], change).await;
        scene.fill_disk(NODES, 75);
        let has_moved = || scene.homes().iter().all(|(_, nodes)| !nodes.contains(&NODES));
        scene.cluster.wait_until("its shard has moved", has_moved).await;
        stage_beside_extra(&scene, NODES).await.unwrap();
    });
}

#[test]
fn an_extra_gives_its_room_to_a_large_update() {
    const LEFT_BY_UPDATES_BYTES: u64 = 256 << 20;
    for_each_seed(async |world| {
        let change = |config: &mut TestConfig| {
            with_quick_copies(config);
            config.settings.logged_quads_max = Some(50);
        };
        let scene = Scene::start(world, [HOT_TRIPLES; 5], change).await;
        let story = async {
            let host = scene.begin_extras().await.node;
            scene.finish_extras().await;
            let disk = world.disk(host);
            disk.set_capacity(Some(disk.used_bytes() + LEFT_BY_UPDATES_BYTES - 1000));
            let update = format!(
                "INSERT DATA {{ {} }}",
                String::from_iter((0..60).map(|it| format!("<a> <b> {it} . ")))
            );
            purge::update(&scene.cluster.node(host), &update).await.unwrap();
            assert!(scene.extras().iter().all(|it| it.node != host));
        };
        scene.without_lasting_change(story).await;
    });
}

#[test]
fn an_extra_that_may_be_its_zones_last_copy_gives_way_to_nothing() {
    for_each_seed(async |world| {
        let triples = [HOT_TRIPLES; 5];
        let scene = Scene::start(world, triples, with_quick_copies).await;
        let story = async {
            scene.traffic.set(Some((4, 1)));
            scene.cluster.wait_until("there are extras", || scene.extras().len() >= 3).await;
            scene.finish_extras().await;
            let heirs = Vec::from_iter(scene.extras().into_iter().filter(|it| it.node % 3 == NODES % 3));
            world.kill(NODES);
            scene.traffic.set(None);
            stage_beside_extra(&scene, heirs[0].node).await.unwrap_err();
            assert!(scene.extras().iter().any(|it| it.node == heirs[0].node));
            let has_inherited = || {
                let layout = scene.cluster.layout();
                layout.placement.shards()[4].serving().any(|node| heirs.iter().any(|it| it.node == node))
            };
            scene.cluster.wait_until("an extra serves", has_inherited).await;
        };
        scene.play(story).await;
    });
}

#[test]
fn lost_shards_are_rebuilt_whole_in_the_room_that_extras_had() {
    for_each_seed(async |world| {
        let scene = Scene::start(world, [COLD_TRIPLES; 5], with_quick_copies).await;
        let zone = [3, 6, 9, 12, 15];
        zone[1..].iter().for_each(|&node| scene.fill_disk(node, 36));
        let story = async {
            scene.traffic.set(Some((4, 4)));
            let hosts =
                || Vec::from_iter(scene.extras().iter().map(|it| it.node).filter(|it| zone.contains(it)));
            scene.cluster.wait_until("the zone has two extras", || hosts().len() == 2).await;
            scene.finish_extras().await;
            scene.traffic.set(None);
            // The voter, whose disk is large, and the other node that has neither the hot shard nor an extra.
            let dead = Vec::from_iter(zone.into_iter().filter(|it| *it != NODES && !hosts().contains(it)));
            dead.iter().for_each(|&node| world.kill(node));
            let is_whole = || {
                let layout = scene.cluster.layout();
                layout.placement.shards().iter().all(|it| it.serving().all(|node| !dead.contains(&node)))
            };
            scene.cluster.wait_until("the zone is whole", is_whole).await;
            assert_eq!(scene.homes().len(), 5);
        };
        scene.play(story).await;
    });
}
