//! The connections to the peer port that have yet to show a certificate.
//!
//! Anybody who can reach the port can open these, and each holds a file descriptor and up to 16 KiB of TLS
//! handshake. Refusing new ones at a limit would let a stranger shut out real peers, so an old one makes way instead.
//! A peer whose handshake is ended dials again and ends another's, so the limit leaves room for all of a cluster's at once.

use std::net::IpAddr;

use rustc_hash::FxHashMap;
use rustix::process::{Resource, getrlimit};

use super::TrafficClass;
use crate::{Descriptors, Task};

/// One handshake is allowed for each so much of the memory budget.
const BUDGET_BYTES_PER_HANDSHAKE: usize = 1 << 20;
/// Even a small node may be dialled by many peers at once.
const HANDSHAKES_MIN: usize = 128;
/// For the sake of a large cluster, there may be one for each so much. They then take an eighth of the budget at most.
const BUDGET_BYTES_PER_HANDSHAKE_MIN: usize = 128 << 10;

/// The tasks that run TLS handshakes, oldest first, each with the address that it came from.
pub(super) struct Strangers {
    handshakes: Vec<(IpAddr, Task<()>)>,
    budget_bytes: usize,
    for_files: usize,
}

impl Strangers {
    pub fn new(budget_bytes: usize) -> Self {
        let for_files =
            Descriptors::Handshakes.limit(getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX));
        Self { handshakes: Vec::new(), budget_bytes, for_files: for_files as usize }
    }

    fn handshakes_max(&self, nodes: usize) -> usize {
        let for_peers =
            (nodes * TrafficClass::ALL.len()).min(self.budget_bytes / BUDGET_BYTES_PER_HANDSHAKE_MIN);
        (self.budget_bytes / BUDGET_BYTES_PER_HANDSHAKE)
            .max(HANDSHAKES_MIN)
            .max(for_peers)
            .min(self.for_files)
    }

    /// Adds a handshake. If that makes too many for a cluster of so many `nodes`, it ends the oldest of the address that has the most.
    pub fn add(&mut self, address: IpAddr, handshake: Task<()>, nodes: usize) {
        self.handshakes.retain(|(_, task)| !task.is_finished());
        self.handshakes.push((address, handshake));
        if self.handshakes.len() <= self.handshakes_max(nodes) {
            return;
        }
        let mut counts = FxHashMap::<IpAddr, usize>::default();
        for (address, _) in &self.handshakes {
            *counts.entry(*address).or_default() += 1;
        }
        let most = counts.values().max();
        let oldest = self.handshakes.iter().position(|(address, _)| counts.get(address) == most);
        drop(self.handshakes.remove(oldest.expect("some address has the most")));
    }
}
