//! The clients of [shelves](crate::shelf): the Graph Store Protocol, `CLEAR`, `DROP`, bulk loads and releases.

use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, Instant};

use rand::prelude::*;

use super::client::Endpoint;
use super::{Clients, PATIENCE, User, eventually, load};
use crate::history::{Change, Failure, Promise, Role};
use crate::question::Question;
use crate::shelf::{Deed, SMALL_ITEMS, Shelf, TRIPLES_PER_ITEM};

const SHELVES_READ: usize = 4;
/// Enough for loads on both sides of 10,000 triples, beyond which a load waits for a split.
const RELEASE_ITEMS: u64 = 5_000;

impl Clients<'_> {
    fn new_shelf(&self, items: u64) -> Shelf {
        let shelf = Shelf { serial: self.serial.fetch_add(1, Relaxed), items, has_releases: false };
        self.shelves.lock().push(shelf);
        shelf
    }

    pub(super) fn new_twins(&self) -> [Shelf; 2] {
        let even = self.serial.fetch_add(3, Relaxed).next_multiple_of(2);
        let twins = [even, even + 1].map(|serial| Shelf { serial, items: RELEASE_ITEMS, has_releases: true });
        self.shelves.lock().extend(twins);
        twins
    }

    /// Says whether the node gave the graph, or said that there is none.
    pub(super) fn fetch_shelf(&self, from: &Endpoint, shelf: Shelf) -> bool {
        let outcome = self.client().read(from, Question::Shelf(shelf), shelf.is_large(), PATIENCE);
        matches!(outcome, Ok(()) | Err(Failure::Status { code: 404, .. }))
    }

    pub(super) fn audit_shelves(&self, from: &Endpoint, patience: Duration) {
        let shelves = self.shelves.lock().clone();
        if !shelves.into_iter().all(|shelf| eventually(patience, || self.fetch_shelf(from, shelf))) {
            let what = format!("node {} gives every shelf in the end", from.node);
            self.recorder.observe(Promise::Available, what, false);
        }
    }
}

impl User<'_> {
    pub(super) fn keep_small_shelves(&mut self) {
        while self.goes_on() {
            let shelf = self.all.new_shelf(SMALL_ITEMS);
            let mut resendable = Vec::new();
            for version in 1.. {
                let (change, sent_at) = (Change::Shelve { shelf, version }, Instant::now());
                let keyed = self.random.random_bool(0.9);
                if !self.settle(change, keyed) || !self.goes_on() {
                    break;
                }
                resendable.extend(keyed.then_some((change, sent_at)));
                self.perhaps_resend(&mut resendable);
            }
        }
    }

    /// A large load is in flight most of the time. Each that commits is read back whole, and then dropped.
    pub(super) fn keep_large_shelves(&mut self) {
        self.all.wait_for_the_main_jobs_graph();
        while self.goes_on() {
            let shelf = self.all.new_shelf(self.all.options.load_triples / TRIPLES_PER_ITEM);
            for version in 1.. {
                let change = Change::Shelve { shelf, version };
                let is_done = match shelf.deed(version) {
                    Deed::Load => self.load_and_read_back(shelf, change),
                    _ => self.settle(change, true),
                };
                if !is_done || !self.goes_on() {
                    break;
                }
            }
        }
    }

    /// A load that is refused is tried again. One whose outcome is unknown ends its shelf.
    fn load_and_read_back(&mut self, shelf: Shelf, change: Change) -> bool {
        loop {
            let to = self.choose_node();
            let reply = load::load(self.all, &to, change, None, PATIENCE);
            match reply.expect("the binary ran before") {
                Ok(_) => break,
                Err(failure) if failure.promises_no_change() && self.goes_on() => {}
                Err(_) => return false,
            }
        }
        while self.goes_on() && !self.all.fetch_shelf(&self.choose_node(), shelf) {}
        true
    }

    /// Replaces two graphs in step, so that both loads bring the same new terms at the same moment. If the cluster has
    /// tokens, the second uses one of the `write` role, which makes its loads confined.
    pub(super) fn publish_releases(&mut self) {
        let mut token = None;
        while self.all.options.token().is_some() && token.is_none() && self.goes_on() {
            token = self.all.create_token(&self.choose_node(), Role::Write).ok().map(|(_, token)| token);
        }
        let mut rival = self.all.user(self.random.random(), None);
        while self.goes_on() {
            let [first, second] = self.all.new_twins();
            for version in 1.. {
                let are_done = thread::scope(|scope| {
                    let other = scope.spawn(|| rival.publish(second, version, token.as_deref()));
                    self.publish(first, version, None) & other.join().expect("clients do not panic")
                });
                if !are_done || !self.goes_on() {
                    break;
                }
            }
        }
    }

    /// Says whether the step was acknowledged. One load in ten is killed if it takes long, which leaves it in doubt.
    pub(super) fn publish(&mut self, shelf: Shelf, version: u64, token: Option<&str>) -> bool {
        let change = Change::Shelve { shelf, version };
        if !shelf.deed(version).is_load() {
            return self.settle(change, true);
        }
        loop {
            let is_cut = self.random.random_bool(0.1);
            let allowed =
                if is_cut { Duration::from_millis(self.random.random_range(10..500)) } else { PATIENCE };
            let reply = load::load(self.all, &self.choose_node(), change, token, allowed);
            match reply.expect("the binary ran before") {
                Err(failure) if failure.promises_no_change() && self.goes_on() => {}
                reply => return reply.is_ok(),
            }
        }
    }

    pub(super) fn read_shelves(&mut self, large: bool) {
        self.read_latest(|shelf| shelf.is_large() == large && !shelf.has_releases);
    }

    pub(super) fn read_releases(&mut self) {
        self.read_latest(|shelf| shelf.has_releases);
    }

    fn read_latest(&mut self, is_wanted: impl Fn(&Shelf) -> bool) {
        while self.goes_on() {
            let mut shelves = self.all.shelves.lock().clone();
            shelves.retain(&is_wanted);
            let latest = &shelves[shelves.len().saturating_sub(SHELVES_READ)..];
            let Some(&shelf) = latest.choose(&mut self.random) else { continue };
            let question = match shelf.is_large() {
                true => Question::Tagged(shelf, self.random.random_range(9..11)),
                false if shelf.has_releases && self.random.random() => Question::Respelled(shelf),
                false if self.random.random() => Question::Tagged(shelf, self.random.random_range(0..2)),
                false => Question::Shelf(shelf),
            };
            let (to, timeout) = (self.choose_node(), self.choose_timeout());
            let failure = self.client.read(&to, question, self.random.random_bool(0.15), timeout).err();
            self.note(
                &to,
                failure.filter(|failure| !matches!(failure, Failure::Status { code: 404, .. })).as_ref(),
            );
        }
    }
}
