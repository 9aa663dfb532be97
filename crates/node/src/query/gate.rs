//! Bounds the wide queries that run at once in a zone.
//!
//! A node's own admission sees only the queries that it coordinates. With hundreds of entry nodes each sees one
//! or two, while every wide query loads all the shards. So before its first wide stage, an attempt takes a place
//! at its zone's *gate*: the first node of that zone among its replicas, which it was about to need anyway.
//!
//! A burst then waits in one [`Queue`], and the queries that run stay fast. That is also what tames clients who
//! repeat a slow request: the copy stands behind the original, and is withdrawn before it has cost anything.
//!
//! Nothing but speed depends on a gate, so it keeps no lasting state, and needs no election.

use std::sync::Arc;
use std::time::Duration;

use hexad_model::{Error, NodeId, Result};
use hexad_runtime::{ClientKey, Env, Health, Lane, Message, Task};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::queue::Queue;

/// A place is taken back from a query that runs this many times longer than most, so that neither a hog nor a
/// dead node keeps others out. A fixed lease would let queries in at a fixed rate, however slow they had become.
const LEASE_FACTOR: u32 = 4;
const LEASE_MIN: Duration = Duration::from_millis(500);
const LEASE_MAX: Duration = Duration::from_secs(8);
const PLACES_PER_THREAD: usize = 2;
const PLACES_MIN: usize = 8;
/// Every stage waits for its slowest shard, so the more there are, the more queries it takes to keep them busy.
const SHARDS_PER_PLACE: usize = 16;

/// How many wide queries are worth running at once.
pub(super) fn places(threads: usize, shards: usize) -> usize {
    (threads * PLACES_PER_THREAD).max(shards / SHARDS_PER_PLACE).max(PLACES_MIN)
}

/// Answered when the ticket has a place.
#[derive(Serialize, Deserialize)]
struct Enter {
    ticket: u64,
    client: ClientKey,
    /// Of the query.
    age: Duration,
}

impl Message for Enter {
    const NAME: &'static str = "gate.enter";
    const LANE: Lane = Lane::Control;
    const CANCELLABLE: bool = true;
    type Reply = ();
}

#[derive(Serialize, Deserialize)]
struct Leave {
    ticket: u64,
    /// `None` if it never had a place.
    took: Option<Duration>,
}

impl Message for Leave {
    const NAME: &'static str = "gate.leave";
    const LANE: Lane = Lane::Control;
    type Reply = ();
}

pub(super) struct Gate {
    env: Env,
    queue: Queue,
    /// By ticket. Each task holds a place, and frees it when it is dropped.
    leases: Mutex<FxHashMap<u64, Task<()>>>,
    lease: Mutex<Duration>,
}

impl Gate {
    /// Any node may be asked to be a gate.
    pub fn start(env: &Env, places: impl Fn() -> usize + Send + Sync + 'static) {
        let gate = Arc::new(Self {
            env: env.clone(),
            queue: Queue::new(places()),
            leases: Mutex::default(),
            lease: Mutex::new(LEASE_MIN),
        });
        let this = gate.clone();
        env.net.handle(move |_, enter| {
            this.queue.grow_to(places());
            this.clone().admit(enter)
        });
        env.net.handle(move |_, Leave { ticket, took }| {
            took.inspect(|&took| gate.adapt_lease(took));
            gate.take_back(ticket);
            std::future::ready(Ok(()))
        });
    }

    async fn admit(self: Arc<Self>, Enter { ticket, client, age }: Enter) -> Result<()> {
        let refusal = || Error::Overloaded("too many wide queries are waiting in this zone".into());
        let place = self.queue.enter(client, age).await.ok_or_else(refusal)?;
        let (gate, length) = (self.clone(), *self.lease.lock());
        let lease = self.env.tasks.spawn(async move {
            let _place = place;
            sleep(length).await;
            gate.take_back(ticket);
        });
        self.leases.lock().insert(ticket, lease);
        Ok(())
    }

    /// A small step up or down for each query follows their median, which a few hogs cannot move.
    fn adapt_lease(&self, took: Duration) {
        let mut lease = self.lease.lock();
        let next = if took > *lease / LEASE_FACTOR { *lease * 9 / 8 } else { *lease * 8 / 9 };
        *lease = next.clamp(LEASE_MIN, LEASE_MAX);
    }

    fn take_back(&self, ticket: u64) {
        self.leases.lock().remove(&ticket);
    }
}

/// A place at a gate, which is given back when this is dropped.
pub(super) struct Ticket {
    env: Env,
    gate: NodeId,
    number: u64,
    placed_at: Option<Instant>,
}

impl Ticket {
    pub async fn take(
        env: &Env,
        health: &Health,
        gate: NodeId,
        client: ClientKey,
        age: Duration,
        patience: Duration,
    ) -> Result<Self> {
        // Made first, in case the caller gives up while the place is on its way.
        let mut ticket = Self { env: env.clone(), gate, number: env.random.u64(), placed_at: None };
        health.call(gate, Enter { ticket: ticket.number, client, age }, patience).await?;
        ticket.placed_at = Some(Instant::now());
        Ok(ticket)
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        let took = self.placed_at.map(|at| at.elapsed());
        self.env.net.send(self.gate, Leave { ticket: self.number, took });
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use hexad_runtime::sim;
    use tokio::time::timeout;

    use super::*;

    const PLACES: usize = 2;
    const PATIENCE: Duration = Duration::from_secs(1);

    /// Node 1 is the gate.
    fn visitor(world: &sim::World) -> impl AsyncFn(&str) -> Result<Ticket> {
        let (gate, env) = (world.start(1), world.start(2));
        Health::start(&gate, || 1);
        Gate::start(&gate, || PLACES);
        let health = Health::start(&env, || 1);
        async move |client| {
            Ticket::take(&env, &health, 1, ClientKey::of(client), Duration::ZERO, PATIENCE).await
        }
    }

    #[test]
    fn a_place_comes_back_with_its_ticket_or_at_the_end_of_its_lease() {
        sim::run(1, async |world| {
            let (take, began) = (visitor(&world), Instant::now());
            let (first, _kept) = (take("a").await.unwrap(), take("a").await.unwrap());
            assert!(timeout(LEASE_MIN / 4, take("a")).await.is_err());
            drop(first);
            let _third = take("a").await.unwrap();
            assert!(began.elapsed() < LEASE_MIN, "the one that gave up has left the line");
            take("a").await.unwrap();
            assert!(began.elapsed() >= LEASE_MIN);
        });
    }

    #[test]
    fn when_every_query_is_slow_none_loses_its_place() {
        sim::run(1, async |world| {
            let (take, slow) = (visitor(&world), LEASE_MIN * 2);
            for _ in 0..30 {
                let _ticket = take("a").await.unwrap();
                sleep(slow).await;
            }
            let _tickets = (take("a").await.unwrap(), take("a").await.unwrap());
            assert!(timeout(slow, take("a")).await.is_err());
        });
    }

    #[test]
    fn a_new_gate_bounds_a_flood_that_keeps_its_places_and_leaves_room_for_another_client() {
        sim::run(1, async |world| {
            let (take, began) = (visitor(&world), Instant::now());
            let flood = join_all((0..1_100).map(async |_| (take("flood").await, began.elapsed())));
            let other = async {
                sleep(LEASE_MIN * 3 / 2).await;
                take("other").await
            };
            let (flood, other) = tokio::join!(flood, other);
            let refusals = flood.iter().filter(|(ticket, _)| matches!(ticket, Err(Error::Overloaded(_))));
            let at_once = refusals.filter(|(_, after)| *after < LEASE_MIN).count();
            assert_eq!(at_once, 1_100 - PLACES - 1_024);
            assert!(other.is_ok());
        });
    }

    #[test]
    fn a_flood_is_refused_at_once_and_leaves_room_for_another_client() {
        sim::run(1, async |world| {
            let (take, hold) = (visitor(&world), LEASE_MIN / 5);
            let visit = async |client| {
                let began = Instant::now();
                let ticket = take(client).await;
                let waited = began.elapsed();
                sleep(hold).await;
                (ticket.map(drop), waited)
            };
            for _ in 0..100 {
                visit("flood").await.0.unwrap();
            }
            let other = async {
                sleep(hold / 2).await;
                visit("other").await
            };
            let (flood, (other, waited)) = tokio::join!(join_all((0..100).map(|_| visit("flood"))), other);
            let refusals = flood.iter().filter(|(outcome, _)| matches!(outcome, Err(Error::Overloaded(_))));
            assert!(refusals.clone().all(|(_, waited)| *waited < hold));
            let served = flood.iter().filter(|(outcome, _)| outcome.is_ok()).count();
            assert_eq!((served, refusals.count()), (23, 77), "a second's worth may wait");
            assert!(other.is_ok() && waited < 2 * hold);
        });
    }
}
