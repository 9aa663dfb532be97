//! A large cluster under steady traffic, of which a whole machine falls silent.
//!
//! `HEXAD_MACHINES=39 cargo test -p hexad-log --test simulated machines -- --nocapture` gives the figures for
//! 975 nodes.

use std::sync::Arc;
use std::time::Duration;

use hexad_log::{LogConfig, Record};
use hexad_model::{NodeId, Placement};
use hexad_runtime::sim::{self, World};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::cluster::{Cluster, SECOND, insert, placement};
use crate::feeds::follow_everywhere;

const NODES_PER_MACHINE: u32 = 25;
const MILLISECOND: Duration = Duration::from_millis(1);

/// Machine `m` is in zone `m % 3`. The first node of each of the first five votes.
fn machine_of(node: NodeId) -> u32 {
    node / (3 * NODES_PER_MACHINE) * 3 + node % 3
}

async fn start(world: World) -> Cluster {
    let machines = std::env::var("HEXAD_MACHINES").map_or(9, |count| count.parse().unwrap());
    let plain = placement(machines * NODES_PER_MACHINE, 0);
    let mut members = plain.members().to_vec();
    for member in &mut members {
        member.peer_address = format!("machine{}:{}", machine_of(member.id), member.id);
        member.voter = machine_of(member.id) < 5 && member.id % (3 * NODES_PER_MACHINE) < 3;
    }
    world.set_delay(MILLISECOND, 3 * MILLISECOND);
    Cluster::start_with(world, LogConfig::new(Placement::new(members, plain.shards().to_vec())), 256 << 20)
        .await
}

/// The longest of each kind of wait, and the messages of a second.
#[derive(Debug, Default, Clone, Copy)]
struct Outcome {
    snapshot: Duration,
    feed: Duration,
    append: Duration,
    messages: u64,
    messages_of_busiest: u64,
}

/// Each second has 100 writes, and 50 queries that wait for every replica of a zone, but for those that are `spared`.
async fn traffic(cluster: &Cluster, spared: impl Fn(NodeId) -> bool, fault: impl FnOnce()) -> Outcome {
    const SECONDS: u64 = 4;
    let replicas = Arc::new(follow_everywhere(cluster));
    let users: Vec<NodeId> = cluster.ids().into_iter().filter(|&node| !spared(node)).collect();
    let logs: Arc<Vec<_>> = Arc::new(users.iter().map(|&node| (node, cluster.log(node).clone())).collect());
    sleep(SECOND).await;
    let sent = || cluster.nodes.values().map(|(env, _)| env.net.traffic().messages_sent).collect::<Vec<_>>();
    let (outcome, before, mut fault) = (Arc::new(Mutex::new(Outcome::default())), sent(), Some(fault));
    let mut requests = Vec::new();
    for number in 0..100 * SECONDS {
        sleep(10 * MILLISECOND).await;
        if let Some(fault) = fault.take_if(|_| number == 100) {
            fault();
        }
        let entry = *cluster.world.random().choose(&users).unwrap();
        let (env, log) = cluster.nodes[&entry].clone();
        let (writer, result, started) = (log.clone(), outcome.clone(), Instant::now());
        requests.push(env.tasks.spawn(async move {
            writer.append(Record::Write(insert(number)), started + 10 * SECOND).await.unwrap();
            let longest = &mut result.lock().append;
            *longest = started.elapsed().max(*longest);
        }));
        let (result, replicas, logs) = (outcome.clone(), replicas.clone(), logs.clone());
        let query = async move {
            let commit = log.read_commit().await.unwrap().commit;
            let confirmed = Instant::now();
            let zone = || logs.iter().filter(|(node, _)| node % 3 == entry % 3);
            zone().for_each(|(_, log)| log.expect(commit));
            for &(node, _) in zone() {
                replicas[node as usize].clone().wait_for(|&through| through >= commit).await.unwrap();
            }
            let mut result = result.lock();
            result.snapshot = result.snapshot.max(confirmed - started);
            result.feed = result.feed.max(confirmed.elapsed());
        };
        requests.extend((number % 2 == 0).then(|| env.tasks.spawn(query)));
    }
    let messages: Vec<u64> =
        sent().into_iter().zip(before).map(|(now, then)| (now - then) / SECONDS).collect();
    futures::future::join_all(requests).await;
    let (all, busiest) = (messages.iter().sum(), messages.into_iter().max().unwrap());
    Outcome { messages: all, messages_of_busiest: busiest, ..*outcome.lock() }
}

/// Freezes the machines that `choose` picks, given the leader's.
fn with_frozen(what: &str, choose: fn(u32, u32) -> bool) -> Outcome {
    sim::run(1, async |world| {
        let cluster = start(world).await;
        let leaders = machine_of(cluster.leader());
        let is_frozen = |node| choose(machine_of(node), leaders);
        let freeze =
            || cluster.ids().into_iter().filter(|&it| is_frozen(it)).for_each(|it| cluster.world.pause(it));
        let outcome = traffic(&cluster, is_frozen, freeze).await;
        println!("{what}: {outcome:?}");
        outcome
    })
}

#[test]
fn a_frozen_machine_holds_up_no_feed_of_another() {
    let healthy = with_frozen("nothing", |_, _| false);
    let frozen = with_frozen("a machine without a voter", |machine, _| machine == 6);
    assert!(frozen.feed < 20 * MILLISECOND && frozen.messages <= healthy.messages);
}

#[test]
fn the_relays_leave_a_frozen_voter_before_their_replicas_leave_them() {
    let frozen = with_frozen("a follower's machine", |machine, leaders| machine == (leaders + 2) % 5);
    assert!(frozen.feed < 100 * MILLISECOND && frozen.snapshot < 50 * MILLISECOND);
    // A relay sends 40 ticks a second to each of 24 replicas.
    assert!(frozen.messages_of_busiest < 1_100);
}

#[test]
fn everybody_hears_of_the_next_leader_at_once() {
    let machine = with_frozen("the leader's machine", |machine, leaders| machine == leaders);
    assert!(machine.snapshot < 700 * MILLISECOND && machine.feed < 100 * MILLISECOND);
    let zone = with_frozen("the leader's zone", |machine, leaders| machine % 3 == leaders % 3);
    assert!(zone.snapshot < 800 * MILLISECOND && zone.feed < 100 * MILLISECOND);
}
