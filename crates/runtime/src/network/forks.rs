//! Keeping apart the nodes of one epoch that hold different [histories](History).
//!
//! Each node keeps here the history of all that it holds or has heard of, and the handshake compares the two. So a
//! folder of another history gets no message that could change it, and sends none that could mislead. A peer that is
//! ahead cannot be judged yet. Its connection is closed if this node goes on to other commits than those.
//!
//! Neither a higher term nor a later commit says which history is right. A node goes on only if voters in two zones
//! back it, and none do the other. Otherwise those that serve stop, the rest wait, and an operator chooses.

use std::io;
use std::time::Duration;

use hexad_model::{Error, Fork, History, NodeId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{SetOnce, watch};
use tokio::time::Instant;

/// How many terms a handshake carries. The side that is ahead judges by its whole history, so a few would do.
const TERMS_SENT_MAX: usize = 32;
/// Longer than a node that waits takes to dial all of its peers again.
const RIVAL_REMEMBERED_FOR: Duration = Duration::from_secs(5);

/// What stands behind a node's history at this moment.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Backing {
    /// The node is out of touch with a leader, and so serves nothing.
    Nothing,
    /// Voters of one zone, which may be old copies from before the other zones joined.
    OneZone,
    /// A quorum that spans two zones.
    TwoZones,
}

/// What a node says of its history in a handshake.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Claim {
    history: History,
    backing: Backing,
}

/// This node's history, and the other one that it has met, if any.
pub struct Forks {
    node: NodeId,
    own: watch::Sender<History>,
    /// With the time at which it lapses.
    backing: Mutex<(Backing, Instant)>,
    /// The latest peer of another history, and when it was met.
    rival: Mutex<Option<(NodeId, Fork, Instant)>>,
    reason_to_stop: SetOnce<Error>,
}

impl Forks {
    pub(super) fn new(node: NodeId) -> Self {
        Self {
            node,
            own: watch::Sender::default(),
            backing: Mutex::new((Backing::Nothing, Instant::now())),
            rival: Mutex::default(),
            reason_to_stop: SetOnce::new(),
        }
    }

    /// Looks at this node's history.
    pub fn with_history<T>(&self, look: impl FnOnce(&History) -> T) -> T {
        look(&self.own.borrow())
    }

    pub fn watch_history(&self) -> watch::Receiver<History> {
        self.own.subscribe()
    }

    /// Adds committed history, which must be done before the node acts on it. It fails, and adds nothing, if that is
    /// another history than the node's.
    pub fn learn(&self, history: &History) -> Result<(), Fork> {
        let mut outcome = Ok(());
        self.own.send_if_modified(|own| {
            let before = own.through();
            outcome = own.merge(history);
            own.through() > before
        });
        outcome
    }

    /// As [`Forks::learn`], for what the node's own folder holds. The error is a reason to stop the node.
    pub fn learn_from_folder(&self, history: &History) -> Result<(), Error> {
        self.learn(history).map_err(|Fork(commit)| {
            Error::Invalid(format!(
                "this folder holds commit {commit}, and another part of it, or the cluster, has given that number to \
                 another. Move this folder aside and keep it, since it may hold the only copy of some writes"
            ))
        })
    }

    /// Says what backs this node. That lapses after `time`, so a process that was frozen wakes without it.
    pub fn set_backing(&self, backing: Backing, time: Duration) {
        *self.backing.lock() = (backing, Instant::now() + time);
    }

    /// Why the log must not be started, if a node of another history has been met in the last few seconds.
    pub fn rivalry(&self) -> Option<String> {
        let (peer, fork, met_at) = (*self.rival.lock())?;
        (met_at.elapsed() < RIVAL_REMEMBERED_FOR).then(|| {
            format!(
                "{}. One of the two went on from old copies of the voters' disks. Stop every node, move the folders of \
                 one history aside and keep them, and start the nodes again",
                self.describe(peer, fork)
            )
        })
    }

    /// Completes when this node must stop because of another history, or its cluster's format, with the reason.
    pub async fn reason_to_stop(&self) -> Error {
        self.reason_to_stop.wait().await.clone()
    }

    pub(super) fn backing(&self) -> Backing {
        let (backing, lapses_at) = *self.backing.lock();
        if Instant::now() < lapses_at { backing } else { Backing::Nothing }
    }

    pub(super) fn claim(&self) -> Claim {
        Claim { history: self.own.borrow().recent(TERMS_SENT_MAX), backing: self.backing() }
    }

    /// Fails if `claim` is of another history.
    pub(super) fn judge(&self, claim: &Claim) -> Result<(), Fork> {
        self.own.borrow().agrees_with(&claim.history)
    }

    /// Acts on a peer of another history that this node has dialled.
    pub(super) fn meet_callee(&self, peer: NodeId, fork: Fork, claim: &Claim) {
        *self.rival.lock() = Some((peer, fork, Instant::now()));
        if claim.backing == Backing::TwoZones || self.backing() == Backing::OneZone {
            self.stop(peer, fork);
        }
    }

    /// Acts on one that has dialled this node. That may be a copy made for a drill, so its word counts for less: it
    /// stops only a node that may itself be an old copy, and would go on serving as one.
    pub(super) fn meet_caller(&self, peer: NodeId, fork: Fork) {
        if self.backing() == Backing::OneZone {
            self.stop(peer, fork);
        }
    }

    pub(super) fn stop_for(&self, reason: Error) {
        let _ = self.reason_to_stop.set(reason);
    }

    fn stop(&self, peer: NodeId, fork: Fork) {
        self.stop_for(Error::Invalid(format!(
            "{}. One of the two went on from old copies of the voters' disks. Move this folder aside and keep it, since \
             it may hold the only copy of some writes; or, to go on with this history, do that with the folders of the other",
            self.describe(peer, fork)
        )));
    }

    /// Completes if this node's history turns out to part from what a peer claimed when it connected.
    pub(super) async fn parted_from(&self, claim: Option<Claim>) -> io::Result<()> {
        if let Some(Claim { history: theirs, .. }) = claim {
            let is_decided =
                |own: &History| own.through() >= theirs.through() || own.agrees_with(&theirs).is_err();
            let _ = self.own.subscribe().wait_for(is_decided).await;
            let parted =
                |Fork(commit)| io::Error::other(format!("it has another history from commit {commit} on"));
            self.own.borrow().agrees_with(&theirs).map_err(parted)?;
        }
        std::future::pending().await
    }

    pub(super) fn describe(&self, peer: NodeId, Fork(commit): Fork) -> String {
        format!("nodes {} and {peer} hold different histories, which part at commit {commit}", self.node)
    }
}
