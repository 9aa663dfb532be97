//! Where each peer may be found.
//!
//! No one source is always right. After all hosts have moved only the configuration is, and after one has moved
//! the other nodes' configuration is stale. So every source's address is tried, beginning with the one that
//! worked last. A wrong address does no harm, because the handshake names the node that is meant.

use hexad_model::NodeId;
use parking_lot::RwLock;
use rustc_hash::FxHashMap;

/// Who says that a node is at an address. They are tried in this order.
#[derive(Clone, Copy)]
pub(super) enum Source {
    LastConnection,
    Configuration,
    Membership,
    /// The peer itself, when it last connected to this node.
    Handshake,
}

const SOURCES: usize = Source::Handshake as usize + 1;

#[derive(Default)]
pub(super) struct AddressBook(RwLock<FxHashMap<NodeId, [Option<String>; SOURCES]>>);

impl AddressBook {
    pub fn set(&self, node: NodeId, source: Source, address: &str) {
        self.0.write().entry(node).or_default()[source as usize] = Some(address.to_owned());
    }

    /// The distinct addresses of `node`, the most promising first.
    pub fn candidates(&self, node: NodeId) -> Vec<String> {
        let mut candidates = Vec::new();
        for address in self.0.read().get(&node).into_iter().flatten().flatten() {
            if !candidates.contains(address) {
                candidates.push(address.clone());
            }
        }
        candidates
    }
}
