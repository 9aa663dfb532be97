//! Guessing which snapshot a round will confirm, so that a query can run meanwhile.
//!
//! The guess is the newest commit that a voter has told of, with the layout that it named in the same breath. So it has been
//! made, and whatever a query learns there and leaves in a cache is true of it. But it may be stale or not yet readable, so
//! only a round can say whether a client may see it.

use hexad_model::Commit;

use super::Log;
use super::read::read_point;
use crate::record::ReadPoint;
use crate::voter::messages::News;

#[derive(Default)]
pub(super) struct Guesses {
    newest: News,
    /// A bit for each of the last guesses, which is set if it was wrong.
    misses: u32,
}

impl Guesses {
    pub fn hear(&mut self, news: News) {
        // A relay that has heard nothing yet names its follower's commit, and neither a leader nor a layout.
        if news.leader.is_some() && news.commit > self.newest.commit {
            self.newest = news;
        }
    }
}

/// A snapshot that is not confirmed.
#[derive(Debug, Clone, Copy)]
pub struct Guess {
    pub point: ReadPoint,
    /// The share of the recent ones that were right.
    pub chance: f64,
}

impl Log {
    /// What a round that starts now may give, if that has the layout of this version.
    pub fn guess(&self, layout_version: Commit) -> Option<Guess> {
        // A lone voter tells of commits that it has not synced, and so may lose.
        if !self.is_layout_current() || self.layout().placement.voters().nth(1).is_none() {
            return None;
        }
        let Guesses { newest, misses } = *self.0.guesses.lock();
        let (point, chance) = (read_point(newest, newest.commit), f64::from(misses.count_zeros()) / 32.0);
        (newest.layout_version == layout_version).then_some(Guess { point, chance })
    }

    /// Whether work at `guess` is the same as at the `confirmed` snapshot. It also counts the guess.
    pub fn judge(&self, guess: Guess, confirmed: ReadPoint) -> bool {
        let key = |point: ReadPoint| (point.commit, point.layout_version);
        let (is_right, misses) = (key(guess.point) == key(confirmed), &mut self.0.guesses.lock().misses);
        *misses = *misses << 1 | u32::from(!is_right);
        is_right
    }
}
