//! Where each peer may be found.
//!
//! No one source is always right. After all hosts have moved only the configuration is, and after one has moved
//! the other nodes' configuration is stale. So every source's address is tried, beginning with the one that
//! worked last. A wrong address does no harm, because the handshake names the node that is meant.
//!
//! A copy of a cluster has the same names, though, and its membership still has the original's addresses. Only its
//! configuration is its own. So any other address is *hearsay*, and a peer that is dialled on hearsay lets the caller in
//! only if it knows the caller's own address.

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

/// One node's addresses, by source.
type Addresses = [Option<String>; SOURCES];

fn is_listed(addresses: &Addresses) -> bool {
    addresses[Source::Configuration as usize].is_some() || addresses[Source::Membership as usize].is_some()
}

#[derive(Default)]
pub(super) struct AddressBook(RwLock<FxHashMap<NodeId, Addresses>>);

impl AddressBook {
    pub fn set(&self, node: NodeId, source: Source, address: &str) {
        self.0.write().entry(node).or_default()[source as usize] = Some(address.to_owned());
    }

    pub fn nodes(&self) -> usize {
        self.0.read().len()
    }

    /// The nodes that are known only because they connected to this one.
    pub fn unlisted(&self) -> Vec<NodeId> {
        let book = self.0.read();
        let mut nodes: Vec<NodeId> = book.keys().copied().filter(|node| !is_listed(&book[node])).collect();
        nodes.sort_unstable();
        nodes
    }

    /// Whether the configuration or the membership has an address for `node`.
    pub fn is_listed(&self, node: NodeId) -> bool {
        self.0.read().get(&node).is_some_and(is_listed)
    }

    /// Whether any source has `node` at `address`.
    pub fn has(&self, node: NodeId, address: &str) -> bool {
        self.0.read().get(&node).into_iter().flatten().flatten().any(|known| known == address)
    }

    /// As [`Self::has`], without the membership.
    pub fn has_at_first_hand(&self, node: NodeId, address: &str) -> bool {
        let sources = [Source::LastConnection, Source::Configuration, Source::Handshake];
        self.0.read().get(&node).is_some_and(|addresses| {
            sources.iter().any(|&source| addresses[source as usize].as_deref() == Some(address))
        })
    }

    /// The members that have connected to this node from the addresses that the membership has for them, by number.
    pub fn confirmed(&self) -> Vec<(NodeId, String)> {
        let confirmed = |(&node, addresses): (&NodeId, &Addresses)| {
            let address = addresses[Source::Handshake as usize].as_ref()?;
            let is_listed = addresses[Source::Membership as usize].as_ref() == Some(address);
            is_listed.then(|| (node, address.clone()))
        };
        let mut members: Vec<_> = self.0.read().iter().filter_map(confirmed).collect();
        members.sort_unstable();
        members
    }

    /// Whether `own` has a configuration, and that does not have `node` at `address`.
    pub fn is_hearsay(&self, own: NodeId, node: NodeId, address: Option<&str>) -> bool {
        let book = self.0.read();
        let configured = |node| book.get(&node)?[Source::Configuration as usize].as_deref();
        configured(own).is_some() && configured(node) != address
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
