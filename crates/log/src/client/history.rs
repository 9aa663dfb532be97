//! The log's part in keeping two [histories](History) apart.
//!
//! The [network](hexad_runtime::Forks) connects only nodes whose histories agree. For that it must know all that the
//! folder holds before the log sends anything, and each later commit before the node acts on it.

use std::sync::Arc;

use hexad_model::{Cause, Commit, Error, Fork, History, NodeId, Result};
use hexad_runtime::{Backing, Disk, Env};

use super::Shared;
use super::contact::TICK_INTERVAL;
use crate::storage::{Scan, ScanOptions};

/// Learns the commits in the voter's files, even if the node has lost its vote and would only remove them. It fails
/// if the rest of the folder is from another history. It changes no file, and must come before the node meets a peer.
pub async fn learn_from_entries(env: &Env) -> Result<()> {
    let scan = |disk: &Disk| {
        let options = ScanOptions { is_unreadable_damaged: false, through: Commit::MAX };
        Ok(Scan::run(&disk.read_only(), options, |_| Ok(()))?.history())
    };
    // What stays unreadable is for the voter to report. It learns the history too, when it has opened its log.
    env.read_repairable(scan).await.iter().try_for_each(|history| env.net.forks().learn_from_folder(history))
}

/// Stops the node once it has met another history to which it must give way.
pub(super) async fn give_way(shared: Arc<Shared>) {
    shared.env.halt(shared.env.net.forks().reason_to_stop().await);
}

/// The error for an answer of `node` that must not be used.
pub(super) fn another_history(node: NodeId, Fork(commit): Fork) -> Error {
    Error::Unreachable {
        node,
        cause: Cause::Failed(format!("it has another history from commit {commit} on")),
    }
}

impl Shared {
    /// Learns commits that the node has, or is about to apply. If they are of another history than the rest of what it
    /// has, the node stops.
    pub(crate) fn learn_or_halt(&self, history: &History) -> Result<()> {
        self.env.net.forks().learn_from_folder(history).inspect_err(|error| self.env.halt(error.clone()))
    }

    /// Tells the network what stands behind this node's history, until the next tick is overdue.
    pub(super) fn renew_backing(&self) {
        let backing = if !self.contact.lock().is_in_touch() {
            Backing::Nothing
        } else if self.layouts.current().placement.ruling_zone().is_some() {
            Backing::OneZone
        } else {
            Backing::TwoZones
        };
        self.env.net.forks().set_backing(backing, 2 * TICK_INTERVAL);
    }
}
