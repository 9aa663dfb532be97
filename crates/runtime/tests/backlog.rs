//! What the transport holds on a node of 128 MiB does not grow with the number of its peers.

use std::time::Duration;

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use hexad_model::{Error, NodeId};
use hexad_runtime::sim::{self, World};
use hexad_runtime::{Env, Message, TrafficClass};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

const MIB: usize = 1 << 20;
const SECOND: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
struct Trade {
    given: Bytes,
    wanted_bytes: usize,
    after: Duration,
}

impl Message for Trade {
    const NAME: &'static str = "trade";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Query;
    const CANCELLABLE: bool = true;
    type Reply = Bytes;
}

fn trade(given: &Bytes, wanted_bytes: usize) -> Trade {
    Trade { given: given.clone(), wanted_bytes, after: Duration::ZERO }
}

fn zeros(len: usize) -> Bytes {
    vec![0; len].into()
}

fn start(world: &World, node: NodeId) -> Env {
    let env = world.start_with_memory(node, 128 * MIB);
    env.net.handle(async |_, trade: Trade| {
        sleep(trade.after).await;
        Ok(zeros(trade.wanted_bytes))
    });
    env
}

/// The most that was leaving and arriving during `work`, in whole MiB.
async fn peaks_mib(env: &Env, work: impl Future<Output = ()>) -> (usize, usize) {
    let (mut work, mut peaks) = (Box::pin(work), (0, 0));
    while timeout(SECOND / 1000, &mut work).await.is_err() {
        let now = env.net.traffic();
        peaks = (peaks.0.max(now.bytes_leaving / MIB), peaks.1.max(now.bytes_arriving / MIB));
    }
    peaks
}

#[test]
fn rows_for_a_thousand_frozen_peers_are_bounded_and_do_not_hold_up_a_call_to_another() {
    sim::run(0, async |world| {
        let (one, _well, rows) = (start(&world, 0), start(&world, 1), zeros(MIB / 4));
        for peer in 2..1002 {
            start(&world, peer);
            world.pause(peer);
            one.net.send(peer, trade(&rows, 0));
        }
        let call =
            async { drop(timeout(SECOND, one.net.call(1, trade(&rows, MIB))).await.unwrap().unwrap()) };
        assert!(peaks_mib(&one, call).await.0 <= 16);
    });
}

#[test]
fn replies_to_peers_that_froze_after_asking_are_bounded_and_dropped_with_their_handlers() {
    sim::run(0, async |world| {
        let (one, nothing) = (start(&world, 0), Bytes::new());
        for peer in (1..=40).map(|node| start(&world, node)) {
            for after in [SECOND, SECOND, SECOND, 3600 * SECOND] {
                let (net, request) = (peer.net.clone(), Trade { after, ..trade(&nothing, MIB) });
                peer.tasks.spawn(async move { net.call(0, request).await }).detach();
            }
        }
        sleep(SECOND / 2).await;
        (1..=40).for_each(|peer| world.pause(peer));
        assert!(peaks_mib(&one, sleep(20 * SECOND)).await.0 <= 17);
        assert_eq!((one.net.traffic().bytes_leaving, one.tasks.running()), (0, 0));
    });
}

#[test]
fn a_reply_that_finds_no_room_fails_its_call() {
    sim::run(0, async |world| {
        let (one, _two, nothing) = (start(&world, 0), start(&world, 1), Bytes::new());
        let asking = |_| one.net.call(1, Trade { after: SECOND, ..trade(&nothing, 4 * MIB) });
        let replies = timeout(10 * SECOND, join_all((0..20).map(asking))).await.unwrap();
        assert!(replies.iter().all(|reply| matches!(reply, Ok(_) | Err(Error::Unreachable { node: 1, .. }))));
        assert!(replies.iter().any(Result::is_ok) && replies.iter().any(Result::is_err));
    });
}

#[test]
fn peers_that_all_call_each_other_at_once_lose_no_call() {
    sim::run(0, async |world| {
        let (nodes, rows): (Vec<_>, _) = ((0..12).map(|node| start(&world, node)).collect(), zeros(3 * MIB));
        let calls = nodes.iter().flat_map(|env| (0..12).map(|to| env.net.call(to, trade(&rows, MIB / 2))));
        let all = async { drop(timeout(10 * SECOND, try_join_all(calls)).await.unwrap().unwrap()) };
        let (leaving, arriving) = peaks_mib(&nodes[0], all).await;
        assert!(leaving <= 17 && arriving <= 9);
    });
}

#[test]
fn frames_from_many_peers_take_turns_even_if_some_freeze_in_the_middle() {
    sim::run(0, async |world| {
        let (one, rows) = (start(&world, 0), zeros(3 * MIB));
        let peers: Vec<_> = (1..=40).map(|node| start(&world, node)).collect();
        let calls = peers.iter().map(|peer| peer.net.call(0, trade(&rows, 0)));
        let freeze = async {
            while one.net.traffic().bytes_arriving < 6 * MIB {
                sleep(SECOND / 1000).await;
            }
            (1..=10).for_each(|peer| world.pause(peer));
        };
        let work = async {
            let (replies, ()) = tokio::join!(join_all(calls.skip(10)), freeze);
            assert!(replies.iter().all(Result::is_ok), "{replies:?}");
        };
        peers[..10].iter().for_each(|peer| peer.net.send(0, trade(&rows, 0)));
        assert!(peaks_mib(&one, work).await.1 <= 9);
    });
}
