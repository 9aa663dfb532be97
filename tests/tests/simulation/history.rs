//! What clients sent and got back. It is all that the checker sees.

use std::collections::BTreeMap;
use std::fmt;

use hexad_model::{Commit, Epoch, Error, NodeId};

/// A count of the events so far, which orders them more finely than the clock does.
pub type Moment = u64;

#[derive(Debug, Default, PartialEq)]
pub struct History {
    pub now: Moment,
    pub writes: Vec<Write>,
    pub reads: Vec<Read>,
    /// Those that named their snapshot.
    pub past_reads: Vec<Read>,
    pub tally: Tally,
    /// Why the run was cut short, if it was.
    pub failure: Option<String>,
}

impl History {
    pub fn tick(&mut self) -> Moment {
        self.now += 1;
        self.now
    }
}

/// One update, sent once or more under one idempotency key.
#[derive(Debug, PartialEq)]
pub struct Write {
    pub text: String,
    pub sendings: Vec<Exchange<Commit>>,
}

#[derive(Debug, PartialEq)]
pub struct Read {
    pub text: String,
    /// The snapshot, and each row as text.
    pub exchange: Exchange<(Commit, Vec<String>)>,
}

#[derive(Debug, PartialEq)]
pub struct Exchange<T> {
    pub node: NodeId,
    /// The cluster and epoch that the node belonged to, if it was running.
    pub epoch: Option<Epoch>,
    pub began: Moment,
    pub ended: Moment,
    /// A node that died or never answered counts as a timeout.
    pub outcome: Result<T, Error>,
}

impl Write {
    /// The commit that it undoes, if it is no SPARQL update.
    pub fn reverted(&self) -> Option<Commit> {
        self.text.strip_prefix("REVERT ")?.parse().ok()
    }

    pub fn commit(&self) -> Option<Commit> {
        self.sendings.iter().find_map(|sending| sending.outcome.clone().ok())
    }

    /// Whether it may or may not have been committed.
    pub fn is_in_doubt(&self) -> bool {
        self.commit().is_none()
            && self.sendings.iter().any(|sending| matches!(sending.outcome, Err(Error::Timeout(_))))
    }
}

/// How often things happened, to show that a passing run tested something.
#[derive(Debug, Clone, Default, PartialEq)]
pub struct Tally(BTreeMap<String, usize>);

impl Tally {
    pub fn count(&mut self, what: &str, times: usize) {
        *self.0.entry(what.to_owned()).or_default() += times;
    }

    pub fn add(&mut self, other: Self) {
        other.0.iter().for_each(|(what, &times)| self.count(what, times));
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|(what, times)| write!(f, "\n{times:>10} {what}"))
    }
}
