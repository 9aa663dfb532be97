//! A fixed number of places, shared fairly among clients.
//!
//! Each client that waits has a line of its own, and the lines take turns, so a client that sends a hundred
//! requests delays another's by one place at a time. Within a line the lowest rank goes first, and equal
//! ranks go in order of arrival. The queue refuses nobody, but it can say how long a newcomer would wait.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::Instant;
use xxhash_rust::xxh3::xxh3_64;

use crate::MovingAverage;

/// The time that a place is held is averaged over about this many holders.
const HOLDERS_AVERAGED: u32 = 32;

/// Two clients whose names hash alike merely share a line.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct ClientKey(u16);

impl ClientKey {
    pub fn of(name: &str) -> Self {
        Self(xxh3_64(name.as_bytes()) as u16)
    }
}

pub struct FairQueue(Arc<Mutex<State>>);

struct State {
    places: usize,
    taken: usize,
    /// The next to be served is in front. None is empty.
    lines: VecDeque<Line>,
    arrivals: u64,
    /// When somebody last arrived to find nobody waiting.
    empty_at: Instant,
    usual_hold: MovingAverage<HOLDERS_AVERAGED>,
}

struct Line {
    client: ClientKey,
    /// By rank, and then by arrival.
    waiters: BTreeMap<(u64, u64), oneshot::Sender<()>>,
}

/// What a newcomer can expect.
pub struct Outlook {
    /// All of its own client's waiters, and those of others who would be served before it.
    pub in_line: usize,
    pub wait: Duration,
    pub usual_hold: Duration,
    /// How long there has been a line without a break.
    pub has_stood: Duration,
}

/// Goes to the next in line when it is dropped.
#[must_use]
pub struct Place {
    state: Arc<Mutex<State>>,
    /// Its position in a line, until it is served.
    ticket: Option<(ClientKey, (u64, u64))>,
    since: Instant,
}

impl FairQueue {
    pub fn new(places: usize) -> Self {
        let (lines, usual_hold) = Default::default();
        Self(Arc::new(Mutex::new(State {
            places: places.max(1),
            taken: 0,
            lines,
            arrivals: 0,
            empty_at: Instant::now(),
            usual_hold,
        })))
    }

    /// Dropping the future leaves the line.
    pub async fn enter(&self, client: ClientKey, rank: u64) -> Place {
        let mut place = Place { state: self.0.clone(), ticket: None, since: Instant::now() };
        let served = {
            let mut state = self.0.lock();
            if state.lines.is_empty() {
                state.empty_at = place.since;
            }
            if state.taken < state.places {
                state.taken += 1;
                return place;
            }
            state.arrivals += 1;
            let (position, (sender, served)) = ((rank, state.arrivals), oneshot::channel());
            match state.lines.iter_mut().find(|line| line.client == client) {
                Some(line) => drop(line.waiters.insert(position, sender)),
                None => state.lines.push_back(Line { client, waiters: [(position, sender)].into() }),
            }
            place.ticket = Some((client, position));
            served
        };
        served.await.expect("a waiter leaves its line only to be served, or by being dropped");
        (place.ticket, place.since) = (None, Instant::now());
        place
    }

    pub fn outlook(&self, client: ClientKey, rank: u64) -> Outlook {
        let state = self.0.lock();
        let (own, others): (Vec<_>, Vec<_>) = state.lines.iter().partition(|line| line.client == client);
        let before = own.first().map_or(0, |line| line.waiters.range(..=(rank, u64::MAX)).count());
        let turns: usize = others.iter().map(|line| line.waiters.len().min(before + 1)).sum();
        Outlook {
            in_line: own.first().map_or(0, |line| line.waiters.len()) + turns,
            wait: state.usual_hold.get() * (before + turns) as u32 / state.places as u32,
            usual_hold: state.usual_hold.get(),
            has_stood: if state.lines.is_empty() { Duration::ZERO } else { state.empty_at.elapsed() },
        }
    }

    /// Places are never taken away.
    pub fn grow_to(&self, places: usize) {
        let mut state = self.0.lock();
        while state.places < places {
            (state.places, state.taken) = (state.places + 1, state.taken + 1);
            state.pass_on();
        }
    }
}

impl State {
    /// False if it has been served already.
    fn leave_line(&mut self, client: ClientKey, position: (u64, u64)) -> bool {
        let line = self.lines.iter_mut().find(|line| line.client == client);
        let was_waiting = line.is_some_and(|line| line.waiters.remove(&position).is_some());
        self.lines.retain(|line| !line.waiters.is_empty());
        was_waiting
    }

    fn pass_on(&mut self) {
        let Some(mut line) = self.lines.pop_front() else { return self.taken -= 1 };
        let (_, next) = line.waiters.pop_first().expect("no line is empty");
        // If the waiter is being dropped just now, its `Place` finds that it was served, and passes it on.
        let _ = next.send(());
        if !line.waiters.is_empty() {
            self.lines.push_back(line);
        }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let mut state = self.state.lock();
        match self.ticket {
            Some((client, position)) if state.leave_line(client, position) => return,
            Some(_) => {}
            None => state.usual_hold.add(self.since.elapsed()),
        }
        state.pass_on();
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::join_all;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn clients_take_turns_and_each_ones_lowest_rank_goes_first() {
        let (queue, order) = (FairQueue::new(1), Mutex::new(Vec::new()));
        let visit = async |(client, rank)| {
            let _place = queue.enter(ClientKey::of(client), rank).await;
            order.lock().push((client, rank));
            tokio::time::sleep(Duration::from_millis(1)).await;
        };
        join_all([("a", 9), ("a", 3), ("a", 2), ("a", 1), ("b", 7), ("b", 8)].map(visit)).await;
        assert_eq!(*order.lock(), [("a", 9), ("a", 1), ("b", 7), ("a", 2), ("b", 8), ("a", 3)]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_waiter_that_gives_up_loses_no_place_even_if_it_was_just_served() {
        let (queue, client) = (FairQueue::new(1), ClientKey::default());
        let holder = queue.enter(client, 0).await;
        let [mut served, mut unserved] = [(); 2].map(|()| Box::pin(queue.enter(client, 0)));
        assert!((&mut served).now_or_never().is_none() && (&mut unserved).now_or_never().is_none());
        assert_eq!([client, ClientKey::of("other")].map(|client| queue.outlook(client, 0).in_line), [2, 1]);
        drop(holder);
        drop(unserved);
        drop(served);
        let only = queue.enter(client, 0).now_or_never();
        assert!(only.is_some() && queue.enter(client, 0).now_or_never().is_none());
    }
}
