//! Fences off a process once another one has registered under its node's number, at another address.
//!
//! An address alone cannot tell the two apart: a node that has just moved also calls from an address that the
//! log does not list. So a process is fenced only if it *has* registered, and a later layout lists its node
//! elsewhere.

use std::io;

use hexad_model::{Commit, NodeId};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tokio::sync::{SetOnce, watch};

/// Where one version of the layout has a node.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Registration {
    pub layout_version: Commit,
    pub address: String,
}

impl Registration {
    pub fn replaces(&self, earlier: &Self) -> bool {
        self.layout_version > earlier.layout_version && self.address != earlier.address
    }
}

#[derive(Default)]
struct Members {
    latest: FxHashMap<NodeId, Registration>,
    /// How many changes of address this process has seen.
    moves: u64,
    /// What `moves` was just after each node's last change of address.
    last_move: FxHashMap<NodeId, u64>,
}

#[derive(Default)]
pub(super) struct Fencing {
    /// Notifies only when an address changes.
    members: watch::Sender<Members>,
    /// This process's own registration, once a quorum has confirmed it.
    pub own: SetOnce<Registration>,
    /// The address of the process that has replaced this one.
    pub replaced_by: SetOnce<String>,
}

impl Fencing {
    pub fn latest(&self, node: NodeId) -> Option<Registration> {
        self.members.borrow().latest.get(&node).cloned()
    }

    pub fn record(&self, node: NodeId, registration: Registration) {
        self.members.send_if_modified(|members| {
            let old = members.latest.insert(node, registration.clone());
            let has_moved = old.is_some_and(|old| old.address != registration.address);
            if has_moved {
                members.moves += 1;
                members.last_move.insert(node, members.moves);
            }
            has_moved
        });
    }

    /// Call it before a connection's handshake, so that no move falls between the two.
    pub fn watch_moves(&self) -> Moves {
        let members = self.members.subscribe();
        let seen = members.borrow().moves;
        Moves { members, seen }
    }
}

/// The changes of address since a connection was begun.
pub(super) struct Moves {
    members: watch::Receiver<Members>,
    seen: u64,
}

impl Moves {
    /// Fails once `peer` has registered at another address than the connection's. The next handshake then decides
    /// whether the process at the other end is still that node.
    pub async fn moved_away(&mut self, peer: NodeId, address: Option<&str>) -> io::Result<()> {
        let has_left = |members: &Members| {
            members.last_move.get(&peer).is_some_and(|&last| last > self.seen)
                && Some(members.latest[&peer].address.as_str()) != address
        };
        let _ = self.members.wait_for(has_left).await;
        Err(io::Error::other("the node has registered at another address"))
    }
}
