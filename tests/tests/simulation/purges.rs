//! One purge after another in the usual storm, beside loads, large updates, reverts, splits and reads of the past.
//!
//! A few *ghost* terms keep being deleted and written again, in every column, so that each erasure races with their return.
//! All answers are checked against the serial order. In the end the ghosts are deleted for good, and after one more purge
//! and a power cut, no file may have their text. A second scenario loses all zones but one in the middle of a purge.

use std::cell::RefCell;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use hexad_model::{Commit, CommitNumber, SnapshotName};
use hexad_node::recovery::Plan;
use hexad_node::{Node, PlacementOrder, SnapshotChoice};
use hexad_runtime::sim::World;
use hexad_runtime::{Disk, Random};
use tokio::time::{Instant, sleep, timeout};

use crate::cluster::Cluster;
use crate::faults::Faults;
use crate::history::{History, Write};
use crate::requests::WHOLE_STORE;
use crate::scenario::{self, eventually};
use crate::{clients, decoded, disaster, past, releases, two_zones};

const STORM: Duration = Duration::from_secs(25);
const TIMEOUT: Duration = Duration::from_secs(20);
const PAUSE_MAX: Duration = Duration::from_millis(200);
const GHOSTS: u64 = 8;

fn found(world: World, seed: u64) -> Cluster {
    scenario::start_clock();
    Cluster::found_with(world, seed, |config| {
        config.settings.history = Duration::from_secs([0, 4, 4, 3600][seed as usize % 4]);
        config.settings.logged_quads_max = seed.is_multiple_of(5).then_some(4);
        config.settings.copy_bytes_per_second = config.settings.copy_bytes_per_second.max(256 << 10);
    })
    .numbering_writes()
}

pub async fn run(world: World, seed: u64) -> History {
    let cluster = found(world, seed);
    let failure = storm_and_search(&cluster).await.err();
    let panic = (cluster.world.panics() > 0).then(|| "a node's task panicked".to_owned());
    History { failure: panic.or(failure), ..cluster.history.take() }
}

pub async fn run_with_disaster(world: World, seed: u64) -> History {
    let cluster = found(world, seed);
    let failure = lose_zones_and_recover(&cluster).await.err();
    let panic = (cluster.world.panics() > 0).then(|| "a node's task panicked".to_owned());
    History { failure: panic.or(failure), tally: cluster.history.take().tally, ..History::default() }
}

async fn storm_and_search(cluster: &Cluster) -> Result<(), String> {
    eventually(cluster, "come up", async || cluster.is_whole()).await?;
    let (random, faults, until) = (&cluster.random, Faults::new(cluster), Instant::now() + STORM);
    let split = async {
        sleep(random.duration(Duration::ZERO, STORM)).await;
        faults.order(PlacementOrder::Split(random.choose(cluster.layout()?.placement.shards())?.id)).await
    };
    let loads = RefCell::new(Vec::new());
    let (.., loaded) = futures::join!(
        join_all((0..random.below(3)).map(|_| faults.keep_striking(until))),
        haunt(cluster, until),
        clients::keep_writing(cluster, until),
        past::keep_reverting(cluster, until),
        join_all((0..2).map(|_| keep_reading(cluster, until))),
        random.apart(split),
        join_all(random.chance(0.5).then(|| random.apart(releases::keep_loading(cluster, until, &loads)))),
    );
    loaded.into_iter().collect::<Result<(), _>>()?;

    cluster.ids().into_iter().for_each(|id| cluster.start(id));
    let mut writes = Vec::new();
    for load in loads.take() {
        eventually(cluster, "end a load", async || load.end().await).await?;
        writes.extend(load.as_write());
    }
    scenario::recover(cluster).await?;
    lay_ghosts(cluster).await?;
    scenario::recover(cluster).await?;
    // Only now, since clients send the history's writes again.
    cluster.history.borrow_mut().writes.extend(writes);
    Ok(())
}

async fn lose_zones_and_recover(cluster: &Cluster) -> Result<(), String> {
    let Cluster { world, random, .. } = cluster;
    eventually(cluster, "come up", async || cluster.is_whole()).await?;
    let survivors = cluster.zone_of(cluster.any_id());
    let erased_at = || cluster.layout().map_or(0, |layout| layout.purge.erased_at);
    let doom = async {
        sleep(random.duration(Duration::ZERO, STORM / 3)).await;
        if random.chance(0.5) {
            world.isolate(*random.choose(&survivors).expect("a zone has nodes"));
        }
        let before = erased_at();
        while erased_at() == before {
            sleep(Duration::from_millis(1)).await;
        }
        sleep(random.duration(Duration::ZERO, PAUSE_MAX / [1, 40][random.below(2) as usize])).await;
    };
    tokio::select! {
        biased;
        _ = timeout(STORM, random.apart(doom)) => {}
        () = haunt(cluster, Instant::now() + 2 * STORM) => {}
    }
    cluster.ids().into_iter().for_each(|id| world.crash(id));
    world.heal();
    let acknowledged = cluster.history.borrow().writes.iter().filter_map(Write::commit).max().unwrap_or(0);
    two_zones::check(cluster, acknowledged, if cluster.has_one_zone() { 1 } else { 2 })?;

    // Without its log, the zone goes back to what all its stores have synced, which may be before an erasure.
    for &id in survivors.iter().take(if random.chance(0.5) { usize::MAX } else { 0 }) {
        remove_folder(&world.start(id).disk, hexad_log::recovery::VOTER_FOLDER)?;
        world.kill(id);
    }
    let plan = disaster::reports(world, &survivors).and_then(|reports| Plan::new(&reports));
    let plan = plan.map_err(|error| format!("a recovery was refused: {error}"))?;
    disaster::apply(world, &plan, &survivors, None).map_err(|error| format!("a recovery failed: {error}"))?;
    cluster.ids().into_iter().filter(|id| !survivors.contains(id)).for_each(|id| world.disk(id).wipe());
    cluster.ids().into_iter().for_each(|id| cluster.start(id));
    eventually(cluster, "become whole after the recovery", async || cluster.is_whole()).await?;

    // If replicas disagreed on a term, it would have two ids, or one without text.
    write(cluster, &format!("INSERT DATA {{ {} }}", all_quads())).await?;
    for id in cluster.ids() {
        for text in [WHOLE_STORE[0], WHOLE_STORE[1], &format!("SELECT * {{ {} }}", all_quads())] {
            eventually(cluster, "spell every triple", async || clients::read(cluster, text, id).await)
                .await?;
        }
        if !matches!(&cluster.history.borrow().reads.last().expect("it has read").exchange.outcome, Ok((_, rows)) if rows.len() == 1)
        {
            return Err(format!("node {id} does not find what was written after the recovery"));
        }
    }
    if begin(cluster).await {
        return Err("a purge began beside the folders from before the recovery".into());
    }
    for node in cluster.running() {
        remove_folder(&node.env().disk, "before-recovery")?;
    }
    lay_ghosts(cluster).await
}

fn remove_folder(disk: &Disk, path: &str) -> Result<(), String> {
    let parent = path.rsplit_once('/').map_or("", |(parent, _)| parent);
    disk.remove_dir(path).and_then(|()| disk.sync_dir(parent)).map_err(disaster::unreadable)
}

/// The only quad that has this ghost.
fn quad(ghost: u64) -> String {
    match ghost % 4 {
        0 => format!("<e0> <says> 'ghost{ghost}' . "),
        1 => format!("<ghost{ghost}> <haunts> <e1> . "),
        2 => format!("<e2> <ghost{ghost}> <e3> . "),
        _ => format!("GRAPH <ghost{ghost}> {{ <e4> <haunts> <e5> }} "),
    }
}

fn all_quads() -> String {
    (0..GHOSTS).map(quad).collect()
}

fn update(random: &Random) -> String {
    let quad = quad(random.below(GHOSTS));
    match random.below(8) {
        0 | 1 => format!("INSERT DATA {{ {quad} }}"),
        // The second operation must see the first through an overlay, which holds ids.
        2 => format!(
            "INSERT DATA {{ {quad} }} ; INSERT {{ <e6> <saw> {} }} WHERE {{ {quad} }}",
            random.below(1 << 40)
        ),
        _ => format!("DELETE DATA {{ {quad} }}"),
    }
}

fn query(random: &Random) -> String {
    let (ghost, literal) = (random.below(GHOSTS), random.below(GHOSTS / 4) * 4);
    match random.below(6) {
        0 => WHOLE_STORE[random.below(2) as usize].to_owned(),
        // A constant and a computed term are equal only if they get one id.
        1 | 2 => format!(
            "SELECT (COUNT(DISTINCT ?name) AS ?count) {{ {{ VALUES ?name {{ 'ghost{literal}' }} }}
             UNION {{ ?writer <did> ?n BIND(CONCAT('ghost', STR(?n - ?n + {literal})) AS ?name) }} }}"
        ),
        _ => format!("SELECT (COUNT(*) AS ?count) {{ {} }}", quad(ghost)),
    }
}

/// Adds a write to the history, and gives its number.
fn new_write(cluster: &Cluster, operations: &str) -> usize {
    let writes = &mut cluster.history.borrow_mut().writes;
    let text = format!("{operations} ; INSERT DATA {{ <medium> <did> {} }}", writes.len());
    writes.push(Write { text, sendings: Vec::new() });
    writes.len() - 1
}

async fn write(cluster: &Cluster, operations: &str) -> Result<(), String> {
    let number = new_write(cluster, operations);
    eventually(cluster, "take a write", async || clients::send(cluster, number, cluster.any_id()).await).await
}

/// Ghosts come and go, and purges follow each other.
async fn haunt(cluster: &Cluster, until: Instant) {
    let random = &cluster.random;
    let keep_writing = async |_| {
        cluster
            .repeat(until, async || {
                clients::send(cluster, new_write(cluster, &update(random)), cluster.any_id()).await;
                sleep(random.duration(Duration::ZERO, 2 * PAUSE_MAX)).await;
            })
            .await;
    };
    let keep_purging = async {
        let mut erased_at = 0;
        while Instant::now() < until {
            let purge = cluster.layout().map(|layout| layout.purge).unwrap_or_default();
            cluster.count("erasures amid writes", usize::from(purge.erased_at > erased_at));
            erased_at = erased_at.max(purge.erased_at);
            if !purge.is_erasing() || random.chance(0.01) {
                begin(cluster).await;
            }
            sleep(random.duration(Duration::ZERO, PAUSE_MAX)).await;
        }
    };
    // A slow network leaves more time between a look-up and its use.
    cluster.world.set_delay(random.duration(Duration::from_millis(1), PAUSE_MAX / 8), PAUSE_MAX / 4);
    futures::join!(join_all((0..3).map(keep_writing)), random.apart(keep_purging));
}

async fn keep_reading(cluster: &Cluster, until: Instant) {
    let (random, mut seen) = (&cluster.random, Vec::<(Commit, CommitNumber)>::new());
    cluster
        .repeat(until, async || {
            let past = seen.iter().rev().nth(random.below(10) as usize).filter(|_| random.chance(0.3));
            let snapshot = past.map_or(SnapshotChoice::Latest, |&(_, number)| {
                SnapshotChoice::Past(SnapshotName::Number(number))
            });
            seen.extend(clients::read_at(cluster, &query(random), cluster.any_id(), snapshot).await);
            sleep(random.duration(Duration::ZERO, PAUSE_MAX)).await;
        })
        .await;
}

async fn begin(cluster: &Cluster) -> bool {
    let begin = |node: Arc<Node>| async move { node.begin_purge(Instant::now() + TIMEOUT).await };
    cluster
        .on(cluster.any_id(), TIMEOUT, begin)
        .await
        .inspect_err(|error| tracing::info!(%error, "no purge"))
        .is_ok()
}

/// After a cold start, entries that were never committed can hold a purge up. Its refusal says to remove them.
async fn remove_overruled(cluster: &Cluster) -> Result<(), String> {
    for node in cluster.running() {
        let disk = &node.env().disk;
        for name in disk.list("overruled").map_err(|it| it.to_string())? {
            let path = format!("overruled/{name}");
            let numbers: Vec<u64> = name.split('-').filter_map(|it| it.parse().ok()).collect();
            let committed = node.env().net.forks().with_history(|it| it.terms().term_at(numbers[0]));
            if committed.is_none_or(|term| term.abs_diff(numbers[2]) <= 1 << 12) {
                return Err(format!("no cold start explains {path}: that commit has the term {committed:?}"));
            }
            let refusal = node.begin_purge(Instant::now() + TIMEOUT).await;
            if !refusal.as_ref().is_err_and(|error| error.to_string().contains(&path)) {
                return Err(format!("a purge does not name {path}: {refusal:?}"));
            }
            disk.remove(path).and_then(|()| disk.sync_dir("overruled")).map_err(|it| it.to_string())?;
            cluster.count("files of overruled entries", 1);
        }
    }
    Ok(())
}

/// Deletes them, purges, cuts the power, and searches every file of every member.
async fn lay_ghosts(cluster: &Cluster) -> Result<(), String> {
    write(cluster, &format!("DELETE DATA {{ {} }}", all_quads())).await?;
    if haunted_files(cluster, &cluster.ids())?.is_empty() {
        return Err("the search finds nothing even before the purge".into());
    }
    remove_overruled(cluster).await?;
    eventually(cluster, "begin a purge", async || begin(cluster).await).await?;
    let waits = RefCell::new(Ok(Vec::new()));
    let is_done = async || {
        let ask = |node: Arc<Node>| async move { node.purge_waits(Instant::now() + TIMEOUT).await };
        let answer = cluster.on(cluster.any_id(), TIMEOUT, ask).await;
        let is_done = answer.as_ref().is_ok_and(Vec::is_empty);
        *waits.borrow_mut() = answer;
        is_done
    };
    eventually(cluster, "end a purge", is_done).await.map_err(|failure| format!("{waits:?}: {failure}"))?;
    let members =
        Vec::from_iter(cluster.layout().expect("it runs").placement.members().iter().map(|it| it.id));
    members.iter().for_each(|&id| cluster.world.crash(id));
    let files = haunted_files(cluster, &members)?;
    if files.is_empty() { Ok(()) } else { Err(format!("deleted text is left in {files:?}")) }
}

fn haunted_files(cluster: &Cluster, ids: &[hexad_model::NodeId]) -> Result<Vec<String>, String> {
    let mut files = Vec::new();
    for &id in ids {
        let found =
            decoded::files_with("ghost", &cluster.world.disk(id).contents()).map_err(disaster::unreadable)?;
        files.extend(found.into_iter().map(|path| format!("{id}:{}", path.display())));
    }
    Ok(files)
}
