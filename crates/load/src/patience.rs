//! How long a client keeps trying, and what it says meanwhile.
//!
//! A load may have hours of work behind it, so it outlasts nodes that are slow, busy or silent: until the cluster has
//! given a silent one up, and for a minute more. Any other failure is unlikely to pass by itself, and gets less time.

use std::time::{Duration, Instant};

use hexad_model::Error;

use crate::cluster::Cluster;

/// How long to keep trying when no slow or silent node explains the failures.
pub(crate) const UNEXPLAINED_MAX: Duration = Duration::from_secs(30);
pub(crate) const AFTER_GIVING_UP: Duration = Duration::from_secs(60);
/// A shorter wait is not worth a word.
pub(crate) const UNMENTIONED_MAX: Duration = Duration::from_secs(3);
const REVIEW_GAP: Duration = Duration::from_secs(10);

/// What a failure says of the cluster. Of several, the greatest counts.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Hindrance {
    Other,
    /// A node has said that it has too much to do.
    Busy,
    /// A node is behind, or has not answered in time.
    Slow,
}

impl Hindrance {
    pub fn of(error: &Error) -> Self {
        match error {
            Error::Overloaded(_) => Self::Busy,
            Error::Timeout(_) => Self::Slow,
            _ => Self::Other,
        }
    }
}

/// One wait.
pub(crate) struct Patience<'a> {
    cluster: &'a Cluster,
    started: Instant,
    /// When slow or silent nodes last explained it.
    explained_at: Instant,
    next_review: Instant,
}

impl<'a> Patience<'a> {
    pub fn new(cluster: &'a Cluster) -> Self {
        let started = Instant::now();
        Self { cluster, started, explained_at: started, next_review: started + UNMENTIONED_MAX }
    }

    /// Whether to try again after this `failure`.
    pub fn outlasts(&mut self, failure: &str, hindrance: Hindrance) -> bool {
        if Instant::now() >= self.next_review {
            let (cluster, layout) = (self.cluster, self.cluster.layout());
            let members = layout.placement.members();
            // A busy cluster is not helped by a ping from each of its loaders to each of its nodes.
            let silent = match hindrance {
                Hindrance::Busy => Vec::new(),
                _ => cluster.runtime.block_on(cluster.liveness.roll_call(members)),
            };
            let reason = match silent.len() {
                0 => failure.to_owned(),
                all if all == members.len() => format!("no node answers ({failure})"),
                _ => format!("nodes {silent:?} are silent ({failure})"),
            };
            cluster.say_waiting(&reason);
            if silent.len() < members.len() && (hindrance != Hindrance::Other || !silent.is_empty()) {
                self.explained_at = Instant::now();
            }
            let waited = self.started.elapsed();
            if waited > AFTER_GIVING_UP && waited - AFTER_GIVING_UP > cluster.dead_after {
                return false;
            }
            self.next_review = Instant::now() + REVIEW_GAP;
        }
        // A job that has been told to stop still asks how its load ended, but not for minutes.
        let since = if self.cluster.stop.check().is_ok() { self.explained_at } else { self.started };
        since.elapsed() <= UNEXPLAINED_MAX
    }
}
