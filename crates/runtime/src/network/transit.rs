//! In a large cluster, a query's message reaches a peer without waiting for a connection to it.
//!
//! The nodes stand in the rows of a [`Grid`]. Each keeps connections along its own row, and to one node of every other row.
//! So any two are joined by two lasting connections, through a *carrier*, which passes the encoded request on and the reply
//! back. A pair that exchanges many messages opens a connection of its own meanwhile, and uses that for as long as it is busy.
//!
//! A carrier never dials for its caller, and never holds a request. If it cannot pass one on at once it gives it back, and the
//! caller dials as it would in a small cluster. So a request is handled at most once, and a dead peer fails as it always does.
//! Only a message that [may arrive twice](Network::send_at_least_once) is sent again if its carrier fails.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use hexad_model::{Cause, Error, Format, NodeId, Result};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::TrafficClass::{self, Query};
use super::frame::{HEADER_BYTES, Kind, decode_reply, encode_request, seal, unsealed};
use super::handlers::message_type;
use super::outbound::{Conduct, Outbound};
use super::{Backing, Message, Network, RpcError};
use crate::Waiting;
use crate::waits::without_account;

/// A larger request is worth a dial.
const CARRIED_BYTES_MAX: usize = 256 << 10;
/// A peer gets a connection of its own after so many messages within that time. So many bytes count as a message too.
const BUSY_MESSAGES: usize = 20;
const BUSY_TIME: Duration = Duration::from_secs(10);
const BYTES_PER_MESSAGE: usize = 32 << 10;
/// Switches, address caches and tunnels forget a path that is quiet for half a minute, and take their time to find it again.
const PATH_LIFE: Duration = Duration::from_secs(25);

/// The nodes of a cluster, in rows of about √n. A node's column is its place in its row.
pub struct Grid {
    rows: Vec<Vec<NodeId>>,
    places: FxHashMap<NodeId, (usize, usize)>,
}

impl Grid {
    /// No node may be in two `rows`, and none of those may be empty.
    pub fn new(rows: Vec<Vec<NodeId>>) -> Self {
        let places = rows.iter().enumerate().flat_map(|(row, nodes)| {
            nodes.iter().enumerate().map(move |(column, &node)| (node, (row, column)))
        });
        Self { places: places.collect(), rows }
    }

    /// A short row begins again at its end.
    fn at(&self, row: usize, column: usize) -> NodeId {
        self.rows[row][column % self.rows[row].len()]
    }

    /// The nodes that `node` keeps connections to: those of its row and of its column. It is among them itself.
    pub fn lasting_peers(&self, node: NodeId) -> Vec<NodeId> {
        let Some(&(row, column)) = self.places.get(&node) else { return Vec::new() };
        self.rows[row].iter().copied().chain((0..self.rows.len()).map(|row| self.at(row, column))).collect()
    }

    /// The two corners between `from` and `to`. The first is in the row of `to`, and so often on its machine.
    fn carriers(&self, from: NodeId, to: NodeId) -> Option<[NodeId; 2]> {
        let (from, to) = (self.places.get(&from)?, self.places.get(&to)?);
        Some([self.at(to.0, from.1), self.at(from.0, to.1)])
    }
}

pub(super) struct Routes {
    grid: Arc<Grid>,
    is_down: Box<dyn Fn(NodeId) -> bool + Send + Sync>,
}

#[derive(Default)]
pub(super) struct Transit {
    routes: parking_lot::RwLock<Option<Arc<Routes>>>,
    /// For each peer, the messages that have been carried to it since some time.
    recent: Mutex<FxHashMap<NodeId, (usize, Instant)>>,
    /// The peer and the carrier of each request that is under way.
    awaited: Mutex<FxHashMap<(NodeId, NodeId), usize>>,
}

impl Transit {
    pub fn is_on(&self) -> bool {
        self.routes.read().is_some()
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Manner {
    Send,
    Call,
    CancellableCall,
}

#[derive(Clone, Serialize, Deserialize)]
struct Carry {
    to: NodeId,
    message_type: u32,
    manner: Manner,
    request: Bytes,
}

#[derive(Serialize, Deserialize)]
enum Carried {
    /// It is empty for a message that goes one way.
    Reply(Bytes),
    /// The request has not left the carrier.
    GivenBack(Bytes),
}

impl Message for Carry {
    const NAME: &'static str = "network.Carry";
    const TRAFFIC_CLASS: TrafficClass = Query;
    const CANCELLABLE: bool = true;
    const IS_BRIEF: bool = true;
    const SINCE: Format = Format::V17;
    type Reply = Carried;
}

/// Lists a request among the awaited until it is dropped.
struct Awaited<'a>(&'a Transit, (NodeId, NodeId));

impl Drop for Awaited<'_> {
    fn drop(&mut self) {
        let awaited = &mut *self.0.awaited.lock();
        let count = awaited.get_mut(&self.1).expect("it is listed");
        *count -= 1;
        if *count == 0 {
            awaited.remove(&self.1);
        }
    }
}

/// A caller knows only of its peer, and goes round that whichever of the two has failed.
fn blaming(peer: NodeId, error: Error) -> Error {
    match error {
        Error::Unreachable { node, cause: Cause::Failed(why) } if node != peer => {
            Error::Unreachable { node: peer, cause: Cause::Failed(format!("through node {node}: {why}")) }
        }
        Error::Unreachable { cause, .. } => Error::Unreachable { node: peer, cause },
        error => error,
    }
}

impl Network {
    /// Carries the messages of others from now on.
    pub fn carry_for_peers(&self) {
        let network = self.clone();
        self.handle(move |_, carry: Carry| network.clone().pass_on(carry));
    }

    /// Uses carriers from now on, except those that are down, or with no `grid` stops using any.
    pub fn set_grid(
        &self,
        grid: Option<Arc<Grid>>,
        is_down: impl Fn(NodeId) -> bool + Send + Sync + 'static,
    ) {
        *self.0.transit.routes.write() =
            grid.map(|grid| Arc::new(Routes { grid, is_down: Box::new(is_down) }));
    }

    /// Whether a query's message to `to` can leave without waiting for a dial.
    pub fn reaches_at_once(&self, to: NodeId) -> bool {
        self.is_open(to, Query) || self.carrier_on(Query, to).is_some()
    }

    /// The carriers through which replies from `to` are awaited. If one is silent, those will not come.
    pub fn carriers_awaited(&self, to: NodeId) -> Vec<NodeId> {
        self.0.transit.awaited.lock().keys().filter(|(peer, _)| *peer == to).map(|(_, it)| *it).collect()
    }

    /// The connection to a carrier, if a message of type `M` that belongs on `own` had better take one.
    pub(super) fn carrier_for<M: Message>(&self, own: TrafficClass, to: NodeId) -> Option<Arc<Outbound>> {
        if own == Query || M::WATCHES_QUERIES { self.carrier_on(own, to) } else { None }
    }

    fn carrier_on(&self, own: TrafficClass, to: NodeId) -> Option<Arc<Outbound>> {
        let warm = |peer, class| self.existing(peer, class).filter(|it| it.was_used_within(PATH_LIFE));
        if !self.0.transit.is_on()
            || warm(to, Query).or_else(|| warm(to, own)).is_some()
            || self.format().get() < Carry::SINCE
        {
            return None;
        }
        let routes = self.0.transit.routes.read().clone()?;
        let others = routes.grid.carriers(self.0.node, to)?.into_iter().filter(|&it| it != to);
        others.filter_map(|it| warm(it, Query)).find(|it| !(routes.is_down)(it.peer))
    }

    pub(super) async fn call_through<M: Message>(
        &self,
        carrier: Arc<Outbound>,
        to: NodeId,
        message: M,
        waiting: Waiting,
    ) -> Result<M::Reply, RpcError> {
        let manner = if M::CANCELLABLE { Manner::CancellableCall } else { Manner::Call };
        carrier.outbox.has_room().await;
        self.0.leaving.has_room_for(0).await;
        let request = self.encode(&message)?;
        drop(message);
        let reply = self.carry(carrier, Carry::new::<M>(to, manner, request), !M::WATCHES_QUERIES).await?;
        let (reply, spent) = decode_reply::<M>(&reply)?;
        waiting.answered(None, spent);
        Ok(reply?)
    }

    /// Nobody waits for the outcome.
    pub(super) fn send_through<M: Message>(&self, carrier: Arc<Outbound>, to: NodeId, request: Vec<u8>) {
        let (network, held) = (self.clone(), self.0.leaving.hold(request.len()));
        let carry = Carry::new::<M>(to, Manner::Send, request);
        let send = async move {
            let _held = held;
            let _ = network.carry(carrier, carry, !M::WATCHES_QUERIES).await;
        };
        without_account(|| self.0.tasks.in_pool(Query.caller_pool()).spawn(send).detach());
    }

    /// Sends `message` one way once there is room. It is lost only if a connection to `to` breaks, and may arrive twice: if its
    /// carrier fails or `falls_silent`, it takes another way. Otherwise `to` would blame this node, and nobody the carrier.
    pub async fn send_at_least_once<M: Message, F: Future + Send>(
        &self,
        to: NodeId,
        message: M,
        falls_silent: impl Fn(NodeId) -> F + Send + 'static,
    ) -> Result<()> {
        let Some(first) = self.carrier_for::<M>(M::TRAFFIC_CLASS, to).filter(|_| to != self.0.node) else {
            return self.send_when_room(to, message).await;
        };
        first.outbox.has_room().await;
        self.0.leaving.has_room_for(0).await;
        let request = self.encode(&message)?;
        let (network, held) = (self.clone(), self.0.leaving.hold(request.len()));
        let carry = Carry::new::<M>(to, Manner::Send, request);
        let send = async move {
            let (_held, mut next, mut tried) = (held, Some(first), Vec::new());
            while let Some(carrier) = next {
                tried.push(carrier.peer);
                let silence = falls_silent(carrier.peer);
                tokio::select! {
                    biased;
                    outcome = network.carry(carrier, carry.clone(), true) => if outcome.is_ok() { return },
                    _ = silence => {}
                }
                next = network.carrier_on(Query, to).filter(|it| !tried.contains(&it.peer));
            }
            let own = network.connection(to, Query);
            let _ = network.deliver(&own, carry.message_type, Manner::Send, carry.request).await;
        };
        without_account(|| self.0.tasks.in_pool(Query.caller_pool()).spawn(send).detach());
        Ok(())
    }

    /// Only work makes a pair busy. Pings are many when cores are short, which is no time for handshakes.
    async fn carry(&self, carrier: Arc<Outbound>, carry: Carry, is_work: bool) -> Result<Bytes, RpcError> {
        let Carry { to, message_type: inner_type, manner, .. } = carry;
        let mut request = carry.request.clone();
        if request.len() <= CARRIED_BYTES_MAX {
            let (transit, outer) = (&self.0.transit, encode_request(&carry)?);
            let outer_bytes = outer.len();
            if let Ok(call) = carrier.call(message_type::<Carry>(), outer, Conduct::of::<Carry>()) {
                self.0.sent.count(outer_bytes);
                drop((carry, request));
                *transit.awaited.lock().entry((to, carrier.peer)).or_default() += 1;
                let _awaited = Awaited(transit, (to, carrier.peer));
                let answer = async { decode_reply::<Carry>(call.reply().await?.payload())?.0 };
                match answer.await.map_err(|error| blaming(to, error))? {
                    Carried::Reply(reply) => {
                        if is_work {
                            self.count_carried(to, outer_bytes + reply.len());
                        }
                        return Ok(reply);
                    }
                    Carried::GivenBack(given_back) => request = given_back,
                }
            }
        }
        loop {
            match self.deliver(&self.connection(to, Query), inner_type, manner, request).await? {
                Carried::Reply(reply) => return Ok(reply),
                Carried::GivenBack(unsent) => request = unsent,
            }
            tokio::task::yield_now().await;
        }
    }

    /// A node that is out of touch with the log may not know that its two peers hold different [histories](super::Forks).
    async fn pass_on(self, Carry { to, message_type, manner, request }: Carry) -> Result<Carried> {
        let may_carry = self.0.forks.backing() != Backing::Nothing && !self.0.leaving.is_crowded();
        match self.existing(to, Query).filter(|it| may_carry && it.is_open()) {
            Some(connection) => Ok(self.deliver(&connection, message_type, manner, request).await?),
            None => Ok(Carried::GivenBack(request)),
        }
    }

    /// Gives the request back if the connection has just closed for being idle.
    async fn deliver(
        &self,
        connection: &Arc<Outbound>,
        message_type: u32,
        manner: Manner,
        request: Bytes,
    ) -> Result<Carried, RpcError> {
        let frame = unsealed(&request);
        self.0.sent.count(frame.len());
        if let Manner::Send = manner {
            connection.push(seal(frame, Kind::Send, message_type, 0));
            return Ok(Carried::Reply(Bytes::new()));
        }
        let conduct =
            Conduct { is_cancellable: matches!(manner, Manner::CancellableCall), may_overtake: true };
        let Ok(call) = connection.call(message_type, frame, conduct) else {
            return Ok(Carried::GivenBack(request));
        };
        drop(request);
        Ok(Carried::Reply(call.reply().await?.into_payload()))
    }

    fn count_carried(&self, to: NodeId, bytes: usize) {
        let now = Instant::now();
        let is_busy = {
            let recent = &mut *self.0.transit.recent.lock();
            let (messages, since) = recent.entry(to).or_insert((0, now));
            if now - *since > BUSY_TIME {
                (*messages, *since) = (0, now);
            }
            *messages += 1 + bytes / BYTES_PER_MESSAGE;
            *messages >= BUSY_MESSAGES
        };
        if is_busy {
            match self.existing(to, Query) {
                Some(connection) => connection.keep_alive(PATH_LIFE),
                None => self.open_at_leisure(to, Query),
            }
        }
    }
}

impl Carry {
    fn new<M: Message>(to: NodeId, manner: Manner, request: Vec<u8>) -> Self {
        Self {
            to,
            message_type: message_type::<M>(),
            manner,
            request: Bytes::from(request).slice(HEADER_BYTES..),
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::mpsc;
    use tokio::time::{sleep, timeout};

    use super::*;
    use crate::Env;
    use crate::sim::{self, World};

    const SECOND: Duration = Duration::from_secs(1);

    /// Is answered with the node that it came from, unless it is to wait.
    #[derive(Serialize, Deserialize)]
    struct Who {
        waits: bool,
    }

    impl Message for Who {
        const NAME: &'static str = "who";
        const TRAFFIC_CLASS: TrafficClass = Query;
        const CANCELLABLE: bool = true;
        type Reply = NodeId;
    }

    /// The rows are nodes 1 and 2, and nodes 3 and 4. No further connection opens within two seconds.
    async fn square(world: &World) -> Vec<Env> {
        let (grid, nodes) =
            (Arc::new(Grid::new(vec![vec![1, 2], vec![3, 4]])), [1, 2, 3, 4].map(|it| world.start(it)));
        for Env { net, node, .. } in &nodes {
            net.format().raise(Carry::SINCE);
            net.forks().set_backing(Backing::TwoZones, 1_000 * SECOND);
            net.carry_for_peers();
            net.set_grid(Some(grid.clone()), |_| false);
            net.handle(
                async |from, Who { waits }| if waits { std::future::pending().await } else { Ok(from) },
            );
            for peer in grid.lasting_peers(*node).into_iter().filter(|peer| peer != node) {
                net.connect(peer, Query).await.unwrap();
            }
        }
        world.set_dial_time(2 * SECOND);
        nodes.into()
    }

    async fn sender_seen_by_4(net: &Network) -> NodeId {
        net.call(4, Who { waits: false }).await.unwrap()
    }

    #[test]
    fn a_call_is_carried_until_its_pair_is_busy_and_again_once_that_is_quiet() {
        sim::run(1, async |world| {
            let (nodes, began) = (square(&world).await, Instant::now());
            for _ in 0..2 * BUSY_MESSAGES {
                assert_eq!(sender_seen_by_4(&nodes[0].net).await, 3);
            }
            assert!(began.elapsed() < SECOND);
            sleep(5 * SECOND).await;
            assert_eq!(sender_seen_by_4(&nodes[0].net).await, 1);
            for _ in 0..4 {
                sleep(PATH_LIFE / 3).await;
                nodes[0].net.keep_open(3, Query, Duration::ZERO);
            }
            assert_eq!(sender_seen_by_4(&nodes[0].net).await, 3);
        });
    }

    #[test]
    fn pings_open_no_connection_and_a_slow_handshake_puts_off_the_next() {
        #[derive(Serialize, Deserialize)]
        struct Watch;
        impl Message for Watch {
            const NAME: &'static str = "watch";
            const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
            const WATCHES_QUERIES: bool = true;
            type Reply = ();
        }
        sim::run(1, async |world| {
            let nodes = square(&world).await;
            nodes.iter().for_each(|node| node.net.handle(async |_, Watch| Ok(())));
            for peer in [2, 4].repeat(2 * BUSY_MESSAGES) {
                nodes[0].net.call(peer, Watch).await.unwrap();
            }
            assert_eq!(world.slow_dials(), 0);

            nodes[0].net.open_at_leisure(4, Query);
            for (rest, is_dialled) in [(10, false), (40, true)] {
                sleep(rest * SECOND).await;
                nodes[0].net.open_at_leisure(4, TrafficClass::Control);
                assert_eq!(nodes[0].net.existing(4, TrafficClass::Control).is_some(), is_dialled);
            }
        });
    }

    #[test]
    fn a_carrier_that_is_down_is_gone_round_and_one_that_is_out_of_touch_gives_the_request_back() {
        sim::run(1, async |world| {
            let nodes = square(&world).await;
            let grid = Arc::new(Grid::new(vec![vec![1, 2], vec![3, 4]]));
            nodes[0].net.set_grid(Some(grid), |carrier| carrier == 3);
            assert_eq!(sender_seen_by_4(&nodes[0].net).await, 2);
            nodes[1].net.forks().set_backing(Backing::Nothing, SECOND);
            assert_eq!(sender_seen_by_4(&nodes[0].net).await, 1);
        });
    }

    #[test]
    fn a_dead_peer_is_named_and_not_its_carrier() {
        sim::run(1, async |world| {
            let nodes = square(&world).await;
            world.kill(4);
            sleep(SECOND).await;
            let outcome = nodes[0].net.try_call(4, Who { waits: false }).await;
            assert!(matches!(outcome, Err(RpcError::NotSent(Error::Unreachable { node: 4, .. }))));
        });
    }

    #[test]
    fn a_dropped_call_is_cancelled_at_its_peer_and_a_one_way_message_arrives_once() {
        sim::run(1, async |world| {
            let (nodes, (sender, mut events)) = (square(&world).await, mpsc::unbounded_channel());
            struct Ending(mpsc::UnboundedSender<bool>, bool);
            impl Drop for Ending {
                fn drop(&mut self) {
                    let _ = self.0.send(self.1);
                }
            }
            nodes[3].net.handle(move |from, Who { waits }| {
                let ending = Ending(sender.clone(), waits);
                async move {
                    let _ending = ending;
                    if waits { std::future::pending().await } else { Ok(from) }
                }
            });
            let net = &nodes[0].net;
            let call = async { _ = timeout(SECOND / 4, net.call(4, Who { waits: true })).await };
            let look = async { assert_eq!(net.carriers_awaited(4), [3]) };
            tokio::join!(biased; call, look);
            sleep(SECOND / 4).await;
            net.send_at_least_once(4, Who { waits: false }, |_| std::future::pending::<()>()).await.unwrap();
            sleep(SECOND / 4).await;
            assert_eq!(Vec::from_iter(std::iter::from_fn(|| events.try_recv().ok())), [true, false]);
            assert!(net.carriers_awaited(4).is_empty());
        });
    }
}
