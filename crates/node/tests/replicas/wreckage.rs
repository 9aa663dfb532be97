//! Recoveries from folders in which several files are damaged at random, on several nodes at once.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hexad_log::{IdempotencyKey, KeyState, Record, TimelineChange};
use hexad_model::{Commit, Error, GraphTarget, Id, NodeId, Quad, Result, Shard, Side, TermRef};
use hexad_node::recovery::{Plan, inspect_beside};
use hexad_node::testing::{TestCluster, TestConfig};
use hexad_node::{PlacementOrder, WriteRequest};
use hexad_runtime::Env;
use hexad_runtime::sim::World;
use tokio::time::{Instant, sleep, sleep_until};

use crate::audit::{Triple, read_graph};
use crate::damage::runs_of;
use crate::for_each_seed;
use crate::lagging_zone::start_and_read;
use crate::recovery::triples;
use crate::two_zones::load_on;

const SECOND: Duration = Duration::from_secs(1);

/// A cluster, and what its clients know of it.
struct Scene {
    cluster: TestCluster,
    nodes: Vec<NodeId>,
    /// Each acknowledged write with its key, and the graph after it.
    writes: Vec<(Commit, String, BTreeSet<Triple>)>,
}

impl Scene {
    async fn new(world: &World) -> Self {
        let random = world.random();
        let mut config = match random.below(4) {
            0 => TestConfig::with_three_voters(6),
            1 => TestConfig::new(6),
            _ => TestConfig::new(3),
        };
        config.settings.log_retained_bytes = if random.chance(0.5) { 16 << 10 } else { 64 << 20 };
        config.settings.flush_interval = *random.choose(&[SECOND, 3 * SECOND, 3600 * SECOND]).unwrap();
        let nodes = Vec::from_iter(1..=config.nodes);
        Self { cluster: TestCluster::start_with(world, config).await, nodes, writes: Vec::new() }
    }

    /// A cluster whose power was cut while a hub spread, or just after.
    async fn with_a_slow_hub(world: &World) -> Self {
        let random = world.random();
        let mut config = TestConfig::with_three_voters(*random.choose(&[3, 6]).unwrap());
        config.shards = Some(*random.choose(&[2, 4, 8]).unwrap());
        config.settings.flush_interval = *random.choose(&[SECOND / 4, SECOND, 3 * SECOND]).unwrap();
        config.settings.history = Duration::ZERO;
        config.settings.query_time_max = 2 * SECOND;
        let nodes = Vec::from_iter(1..=config.nodes);
        let mut scene =
            Self { cluster: TestCluster::start_with(world, config).await, nodes, writes: Vec::new() };
        scene.make_history_with_a_slow_hub().await;
        scene
    }

    fn graph_at(&self, commit: Commit) -> BTreeSet<Triple> {
        self.writes.iter().rfind(|write| write.0 <= commit).map(|write| write.2.clone()).unwrap_or_default()
    }

    fn request(key: &str) -> WriteRequest {
        WriteRequest {
            key: Some(IdempotencyKey::new(key, 0)),
            ..WriteRequest::new(Instant::now() + 30 * SECOND)
        }
    }

    /// Inserts triples with new terms and a common object. It deletes some others, or now and then all.
    async fn write(&mut self) {
        self.write_with(Vec::new()).await;
    }

    async fn write_with(&mut self, mut inserts: Vec<Triple>) {
        let (random, mut graph) = (self.cluster.world.random(), self.graph_at(Commit::MAX));
        let key = format!("{}/", random.u64());
        let mut request = Self::request(&key);
        inserts.extend(triples(&key));
        inserts.extend((0..4).map(|part| [format!("<{key}{part}"), "<kind".into(), "<common".into()]));
        let deletes = Vec::from_iter(graph.iter().filter(|_| random.chance(0.02)).cloned());
        let mut quad = |triple: &Triple| {
            let ids = triple.each_ref().map(|term| request.terms.id(TermRef::from_encoded(term)));
            Quad { subject: ids[0], predicate: ids[1], object: ids[2], graph: Id::DEFAULT_GRAPH }
        };
        request.deletes = deletes.iter().map(&mut quad).collect();
        request.inserts = inserts.iter().map(&mut quad).collect();
        if random.chance(0.08) {
            request.clears.push(GraphTarget::One(Id::DEFAULT_GRAPH));
            graph.clear();
        }
        graph.retain(|triple| !deletes.contains(triple));
        graph.extend(inserts);
        self.writes.push((self.cluster.node(1).write(request).await.unwrap(), key, graph));
    }

    async fn make_history(&mut self) {
        let cluster = self.cluster.clone();
        let random = cluster.world.random();
        for _ in 0..random.below(30) {
            let placement = cluster.layout().placement.clone();
            let shard = random.choose(placement.shards()).unwrap();
            match random.below(20) {
                0 => {
                    let order = PlacementOrder::Split(shard.id);
                    let _ = cluster.node(1).order(&order, Instant::now() + 30 * SECOND).await;
                }
                1 if placement.splitting.is_empty() => {
                    load_on(&cluster, shard.id, shard.serving().collect()).await.unwrap();
                }
                2 => {
                    cluster.restart(cluster.leader().unwrap()).await.unwrap();
                    cluster.wait_ready().await;
                }
                3..7 => sleep(random.duration(Duration::ZERO, 2 * SECOND)).await,
                _ => self.write().await,
            }
        }
        self.write().await;
        sleep(*random.choose(&[Duration::ZERO, SECOND / 5, 2 * SECOND]).unwrap()).await;
        self.cut_power();
    }

    /// Holds up the spreading of a hub for a long time. It may go on just before the power is cut, and a node may lag.
    async fn make_history_with_a_slow_hub(&mut self) {
        let cluster = self.cluster.clone();
        let (world, random, placement) =
            (&cluster.world, cluster.world.random(), cluster.layout().placement.clone());
        let mover = |shard: &Shard| shard.serving().nth(usize::from(shard.id.start) % 3).unwrap();
        let shard = placement.shards().iter().rfind(|shard| mover(shard) > 2).unwrap();
        let mut names = (0..).map(|number| format!("<hub{number}"));
        let hub = names.find(|name| shard.id.contains(TermRef::from_encoded(name).hashed_bucket())).unwrap();
        let member = |_| [format!("<member{}", random.below(400)), "<in".into(), hub.clone()];
        self.write_with((0..200).map(member).collect()).await;
        while cluster.layout().hubs.iter().all(|(object, _)| !shard.id.contains(object.bucket())) {
            sleep(Duration::from_micros(200)).await;
        }
        world.disk(mover(shard)).starve(true);
        let (goes_on_at, lags_from) = (40 + random.below(20), 30 + random.below(40));
        for round in 0..50 {
            if round == goes_on_at {
                world.disk(mover(shard)).starve(false);
            }
            if round == lags_from && self.nodes.contains(&4) {
                world.crash(4);
            }
            self.write_with((0..3).map(member).collect()).await;
            sleep(random.duration(Duration::ZERO, SECOND / 2)).await;
        }
        self.cut_power();
        world.disk(mover(shard)).starve(false);
    }

    fn cut_power(&self) {
        self.nodes.iter().for_each(|&node| self.cluster.world.crash(node));
    }

    /// Damages a few kinds of file, each on most nodes. Says what it has done.
    fn damage(&self) -> String {
        const KINDS: [&str; 12] = [
            ".segment",
            ".segment",
            "/synced",
            "/base",
            "/layout",
            "/manifest",
            ".run",
            "dictionary",
            "loads/",
            "/committed",
            "/ballot",
            "log/",
        ];
        let (world, random) = (&self.cluster.world, self.cluster.world.random());
        let dictionaries = Vec::from_iter(self.nodes.iter().map(|&node| runs_of(world, node, None)));
        let mut lines = Vec::new();
        for _ in 0..=random.below(6) {
            let (kind, share) = (*random.choose(&KINDS).unwrap(), *random.choose(&[0.6, 1.0, 1.0]).unwrap());
            let common = random.chance(0.5).then(|| random.below(6));
            for (&node, dictionary) in self.nodes.iter().zip(&dictionaries).filter(|_| random.chance(share)) {
                let mut files = world.disk(node).files();
                files.retain(|file| !file.starts_with("before-recovery"));
                files.retain(|file| file.contains(kind) || kind == "dictionary" && dictionary.contains(file));
                let chosen = if random.chance(0.5) { files.last() } else { random.choose(&files) };
                let Some(file) = chosen else { continue };
                let how = common.unwrap_or_else(|| random.below(6));
                lines.push(format!(
                    "{node}:{file}:{}",
                    ["flip", "flip", "hole", "zero", "cut", "rm"][how as usize]
                ));
                // Its copy would make up for any damage to the note.
                if file.ends_with("/synced") {
                    world.disk(node).edit(file.replace("/synced", "/last-synced"), Vec::clear);
                }
                if how == 5 {
                    let disk = world.start(node).disk;
                    disk.remove(file).and_then(|()| disk.sync_dir(file.rsplit_once('/').unwrap().0)).unwrap();
                    continue;
                }
                world.disk(node).edit(file, |bytes| {
                    let at = random.below(bytes.len().max(1) as u64) as usize;
                    match how {
                        0 | 1 => bytes.get_mut(at).into_iter().for_each(|byte| *byte ^= 1),
                        2 => bytes.iter_mut().skip(at).take(512).for_each(|byte| *byte = 0),
                        3 => bytes.fill(0),
                        _ => bytes.truncate(at),
                    }
                });
            }
        }
        lines.join(" ")
    }

    /// Empties most runs of the dictionary on every node. Says which.
    fn empty_dictionary_runs(&self) -> String {
        let (world, mut lines) = (&self.cluster.world, Vec::new());
        for &node in &self.nodes {
            let mut runs = runs_of(world, node, None);
            runs.retain(|run| run.starts_with("shards/") && world.random().chance(0.8));
            for run in runs {
                world.disk(node).edit(&run, Vec::clear);
                lines.push(format!("{node}:{run}"));
            }
        }
        lines.join(" ")
    }

    /// Empties the runs of one side in most shards, on every node, and some runs of the other side. Says which.
    fn empty_a_side(&self) -> String {
        let (world, random, mut lines) = (&self.cluster.world, self.cluster.world.random(), Vec::new());
        let lost = *random.choose(&Side::BOTH).unwrap();
        let spared = *random.choose(&["shards/0000", "shards/2048", "none", "none"]).unwrap();
        for (&node, side) in self.nodes.iter().flat_map(|node| Side::BOTH.map(|side| (node, side))) {
            let mut orders = side.orders();
            random.shuffle(&mut orders);
            let count = if side == lost { orders.len() } else { random.below(3) as usize };
            for run in orders[..count].iter().flat_map(|&order| runs_of(world, node, Some(order))) {
                if run.starts_with("shards/") && !run.starts_with(spared) {
                    world.disk(node).edit(&run, Vec::clear);
                    lines.push(format!("{node}:{run}"));
                }
            }
        }
        lines.join(" ")
    }

    /// Empties the runs of the object side in most shards, on every node.
    fn empty_object_sides(&self) {
        let (world, mut is_lost) = (&self.cluster.world, BTreeMap::new());
        for (&node, order) in self.nodes.iter().flat_map(|node| Side::Object.orders().map(|it| (node, it))) {
            for run in runs_of(world, node, Some(order)) {
                let Some(name) = run.strip_prefix("shards/") else { continue };
                let shard = name[.."0000-2048".len()].to_owned();
                if *is_lost.entry(shard).or_insert_with(|| world.random().chance(0.8)) {
                    world.disk(node).edit(&run, Vec::clear);
                }
            }
        }
    }

    /// Does what `hexad recover --roll-back` does. With `cut_short`, a node loses power after that many writes.
    fn recover(&self, cut_short: Option<(NodeId, u64)>) -> Result<(Plan, Result<()>)> {
        let world = &self.cluster.world;
        let envs: Vec<Env> = self.nodes.iter().map(|&node| world.start(node)).collect();
        let at_hand = Vec::from_iter(envs.iter().map(|env| env.disk.read_only()));
        let reports = envs.iter().map(|env| Ok(inspect_beside(env, &at_hand)?.expect("the folder was used")));
        let reports = reports.collect::<Result<Vec<_>>>()?;
        let plan = Plan::new(&reports)?;
        cut_short.into_iter().for_each(|(node, writes)| world.disk(node).stop_process_after(writes));
        let mut folders = envs.iter().zip(&reports);
        let applied = folders.try_for_each(|(env, it)| plan.apply_with_logs(env, it, &at_hand).map(drop));
        self.cut_power();
        Ok((plan, applied))
    }

    async fn assert_every_replica_is_exact(&self) {
        self.assert_every_replica_is_exact_at(self.cluster.node(1).log().read_commit().await.unwrap().commit)
            .await;
    }

    /// Reads the snapshots with these `tags`, and that of each write which the cluster keeps.
    async fn assert_history_is_exact(&self, tags: &BTreeMap<String, Commit>) {
        let timeline = self.cluster.layout().timeline.clone();
        assert!(!tags.is_empty() && tags.keys().all(|name| timeline.tags().contains_key(name)));
        let writes = self.writes.iter().map(|write| write.0).filter(|&commit| timeline.keeps(commit));
        for commit in writes.chain(tags.values().copied()) {
            self.assert_every_replica_is_exact_at(commit).await;
        }
    }

    /// Reads the graph from each replica of each shard.
    async fn assert_every_replica_is_exact_at(&self, at: Commit) {
        let (cluster, layout) = (&self.cluster, self.cluster.layout());
        for turn in 0..3 {
            let mut snapshots = Vec::new();
            for shard in layout.placement.shards() {
                let holder = cluster.node(shard.serving().take(turn + 1).last().unwrap());
                snapshots.push(holder.replicas().snapshot(shard.id, at).await.unwrap());
            }
            assert!(read_graph(&layout, at, &snapshots).unwrap() == self.graph_at(at));
        }
    }
}

#[test]
fn whatever_is_damaged_a_recovery_is_exact_and_admits_any_loss() {
    assert_recoveries_are_exact(Scene::damage);
}

/// The cluster may be older than a key's life, and a restart or a second recovery may come in between.
#[test]
fn for_ten_minutes_after_a_recovery_no_key_of_a_kept_write_is_taken_for_new() {
    for_each_seed(async |world| {
        let (mut config, random) = (TestConfig::new(3), world.random());
        config.settings.log_retained_bytes = 64 << 20;
        let cluster = TestCluster::start_with(world, config).await;
        let mut scene = Scene { cluster, nodes: vec![1, 2, 3], writes: Vec::new() };
        sleep(*random.choose(&[Duration::ZERO, 700 * SECOND]).unwrap()).await;
        // Every store syncs this write, and every log then loses it.
        scene.write().await;
        sleep(5 * SECOND).await;
        scene.make_history().await;
        let key = scene.writes[0].1.as_bytes();
        for disk in scene.nodes.iter().map(|&node| world.disk(node)) {
            let first = disk.files().into_iter().filter(|name| name.ends_with(".segment")).min().unwrap();
            disk.edit(&first, |bytes| {
                let at = bytes.windows(key.len()).position(|it| it == key).unwrap();
                bytes[at] ^= 1;
            });
        }
        for round in 0..=random.below(2) {
            let (plan, applied) = scene.recover(None).unwrap();
            applied.unwrap();
            assert_eq!((plan.keeps_everything(), plan.keeps_keys()), (true, round > 0));
            start_and_read(&scene.cluster, &scene.nodes).await;
            sleep(10 * SECOND).await;
            scene.cut_power();
        }
        let look_up = async |key: &str| {
            let log = scene.cluster.node(1).log().clone();
            log.look_up_key(key, log.known_commit(), Instant::now() + 30 * SECOND).await
        };
        let started = Instant::now();
        start_and_read(&scene.cluster, &scene.nodes).await;
        for at in [started, started + 520 * SECOND] {
            sleep_until(at).await;
            for (_, key, _) in &scene.writes {
                let state = look_up(key).await;
                assert!(matches!(state, Ok(KeyState::Used { .. }) | Err(Error::Unavailable(_))), "{state:?}");
            }
        }
        sleep_until(started + 660 * SECOND).await;
        scene.cut_power();
        start_and_read(&scene.cluster, &scene.nodes).await;
        assert!(matches!(look_up("new").await, Ok(KeyState::Unused { .. })));
    });
}

#[test]
fn whichever_runs_of_the_dictionaries_are_lost_a_recovery_is_exact_and_admits_any_loss() {
    assert_recoveries_are_exact(Scene::empty_dictionary_runs);
}

#[test]
fn whichever_side_is_lost_a_recovery_is_exact_and_admits_any_loss() {
    assert_recoveries_are_exact(Scene::empty_a_side);
}

#[test]
fn whichever_object_sides_are_lost_while_a_hub_spreads_a_recovery_keeps_everything() {
    for_each_seed(async |world| {
        let (mut scene, random) = (Scene::with_a_slow_hub(world).await, world.random());
        scene.empty_object_sides();
        if random.chance(0.5) {
            // Those of the first zone.
            scene.nodes.retain(|node| node % 3 == 1);
        }

        let cut_short = (*random.choose(&scene.nodes).unwrap(), random.below(600));
        let _ = scene.recover(Some(cut_short)).unwrap();
        let (plan, applied) = scene.recover(None).unwrap();
        applied.unwrap();
        assert!(plan.keeps_everything());
        assert!(start_and_read(&scene.cluster, &scene.nodes).await == scene.graph_at(Commit::MAX));
        sleep(10 * SECOND).await;
        scene.cluster.wait_ready().await;
        scene.assert_every_replica_is_exact().await;
    });
}

/// Tags the last commit now and then.
async fn keep_tagging(cluster: &TestCluster, tags: &mut BTreeMap<String, Commit>) {
    for number in 0.. {
        sleep(cluster.world.random().duration(Duration::ZERO, 2 * SECOND)).await;
        let log = cluster.node(1).log().clone();
        let (name, commit) = (format!("v{number}"), log.known_commit());
        let tag = Record::Timeline(TimelineChange::AddTag { name: name.clone(), commit });
        if log.append(tag, Instant::now() + SECOND).await.is_ok() {
            tags.insert(name, commit);
        }
    }
}

/// The stores have merged their versions differently, and a hub may spread in some of the snapshots. A split must keep them too.
#[test]
fn a_side_that_is_built_again_has_every_snapshot_that_was_kept() {
    for has_slow_hub in [false, true] {
        for_each_seed(async |world| {
            let (mut config, random) = (TestConfig::with_three_voters(6), world.random());
            config.shards = Some(*random.choose(&[2, 4]).unwrap());
            config.settings.flush_interval = SECOND / 4;
            config.settings.history = *random.choose(&[Duration::ZERO, 3600 * SECOND]).unwrap();
            config.settings.query_time_max = 2 * SECOND;
            let cluster = TestCluster::start_with(world, config).await;
            let mut scene =
                Scene { cluster: cluster.clone(), nodes: Vec::from_iter(1..=6), writes: Vec::new() };
            let mut tags = BTreeMap::new();
            let history = async {
                if has_slow_hub {
                    return scene.make_history_with_a_slow_hub().await;
                }
                for _ in 0..50 {
                    scene.write().await;
                    sleep(SECOND / 4).await;
                }
                scene.make_history().await;
            };
            tokio::select! { biased; () = history => {}, () = keep_tagging(&cluster, &mut tags) => {} }
            scene.empty_a_side();

            let (plan, applied) = scene.recover(None).unwrap();
            applied.unwrap();
            assert!(plan.keeps_everything() && plan.shortens_history_to().is_none(), "{:?}", plan.doubts);
            assert!(start_and_read(&cluster, &scene.nodes).await == scene.graph_at(Commit::MAX));
            sleep(10 * SECOND).await;
            scene.assert_history_is_exact(&tags).await;

            let shard = random.choose(cluster.layout().placement.shards()).unwrap().id;
            cluster.node(1).order(&PlacementOrder::Split(shard), Instant::now() + 30 * SECOND).await.unwrap();
            let has_split = || cluster.layout().placement.shards().iter().all(|it| it.id != shard);
            cluster.wait_until("the shard has split", has_split).await;
            sleep(10 * SECOND).await;
            scene.assert_history_is_exact(&tags).await;
        });
    }
}

/// The second recovery is of a cluster whose hubs the first has spread.
#[test]
fn whatever_is_damaged_beside_the_object_sides_of_a_spreading_hub_a_recovery_is_exact() {
    for_each_seed(async |world| {
        let (mut scene, random) = (Scene::with_a_slow_hub(world).await, world.random());
        for _ in 0..2 {
            let acknowledged = scene.writes.last().unwrap().0;
            scene.empty_object_sides();
            println!("{}", scene.damage());
            let cut_short = (*random.choose(&scene.nodes).unwrap(), random.below(600));
            if let Err(Error::Unavailable(_)) = scene.recover(Some(cut_short)) {
                return;
            }
            let (plan, applied) = scene.recover(None).unwrap();
            applied.unwrap();
            assert!(plan.commit >= acknowledged || !plan.keeps_everything(), "a write is lost unannounced");

            scene.writes.retain(|write| write.0 <= plan.commit);
            assert!(start_and_read(&scene.cluster, &scene.nodes).await == scene.graph_at(plan.commit));
            sleep(10 * SECOND).await;
            scene.cluster.wait_ready().await;
            scene.write().await;
            scene.assert_every_replica_is_exact().await;
            scene.make_history().await;
        }
    });
}

/// Damages a cluster and recovers it, twice.
fn assert_recoveries_are_exact(damage: impl Fn(&Scene) -> String) {
    for_each_seed(async |world| {
        let (mut scene, random, mut keeps_keys) = (Scene::new(world).await, world.random(), true);
        for _ in 0..2 {
            scene.make_history().await;
            let acknowledged = scene.writes.last().unwrap().0;
            let damage = damage(&scene);
            println!("{damage}");
            // Voters that have lost their last entries together with their notes are old copies, and would go on.
            if random.chance(0.3) && !damage.contains("/synced") {
                let boots = Vec::from_iter(scene.nodes.iter().map(|&node| scene.cluster.boot(node)));
                let starts = futures::future::join_all(boots.iter().map(|it| scene.cluster.start_node(it)));
                let _ = futures::join!(
                    tokio::time::timeout(5 * SECOND, starts),
                    sleep(random.duration(Duration::ZERO, 8 * SECOND))
                );
                scene.cut_power();
            }
            let cut_short = (*random.choose(&scene.nodes).unwrap(), random.below(150));
            let first = match scene.recover(Some(cut_short)) {
                Ok((plan, _)) => plan,
                Err(Error::Unavailable(_)) => return,
                Err(error) => panic!("{error}"),
            };
            let (plan, applied) = scene.recover(None).unwrap();
            applied.unwrap();
            assert_eq!((first.commit, first.keeps_everything()), (plan.commit, plan.keeps_everything()));
            assert!(
                plan.commit >= acknowledged || !plan.keeps_everything(),
                "a write is lost, and nobody is told"
            );

            scene.writes.retain(|write| write.0 <= plan.commit);
            assert!(start_and_read(&scene.cluster, &scene.nodes).await == scene.graph_at(plan.commit));
            sleep(10 * SECOND).await;
            scene.cluster.wait_ready().await;
            keeps_keys &= plan.keeps_keys();
            if let Some((commit, key, _)) = scene.writes.last().filter(|_| keeps_keys) {
                assert_eq!(scene.cluster.node(1).write(Scene::request(key)).await, Ok(*commit));
            }
            scene.write().await;
            scene.assert_every_replica_is_exact().await;
        }
    });
}

/// The history may have splits, loads and a recovery, and the power is cut during the replay. About half of them come back.
#[test]
fn shards_that_are_built_again_from_the_log_are_exact() {
    for_each_seed(async |world| {
        let (mut scene, random) = (Scene::new(world).await, world.random());
        scene.make_history().await;
        if random.chance(0.4) {
            println!("{}", scene.damage());
            let Ok((plan, _)) = scene.recover(None) else { return };
            scene.writes.retain(|write| write.0 <= plan.commit);
            start_and_read(&scene.cluster, &scene.nodes).await;
            sleep(10 * SECOND).await;
            scene.make_history().await;
        }
        let (cluster, are_manifests_lost) = (&scene.cluster, random.chance(0.3));
        for &node in &scene.nodes {
            let mut files = world.disk(node).files();
            files.retain(|file| file.starts_with("shards/"));
            files.retain(|file| file.ends_with(".run") || are_manifests_lost && file.ends_with("/manifest"));
            files.iter().for_each(|file| _ = world.disk(node).edit(file, |bytes| bytes.fill(0)));
        }
        for pause in [random.duration(Duration::ZERO, 3 * SECOND), 40 * SECOND] {
            scene.cut_power();
            let boots = Vec::from_iter(scene.nodes.iter().map(|&node| cluster.boot(node)));
            let starts = futures::future::join_all(boots.iter().map(|it| cluster.start_node(it)));
            let _ = futures::join!(tokio::time::timeout(pause, starts), sleep(pause));
        }
        if scene.nodes.iter().all(|&node| cluster.node(node).is_ready()) {
            scene.write().await;
            scene.assert_every_replica_is_exact().await;
        }
    });
}
