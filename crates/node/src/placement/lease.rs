//! A voter calls itself ready only while it holds a lease from the leader.
//!
//! The leader takes the vote of a node that has been silent for `dead_after`. Without a lease, a node that came back
//! just after the leader's last question would be ready and then lose its vote, and an operator who saw every voter
//! ready would restart a cluster that has one fewer. Granting a lease starts the count of silence again, and the
//! lease ends long before that count can reach `dead_after`.

use std::sync::Arc;
use std::time::Duration;

use hexad_model::{Commit, Error, Result};
use hexad_runtime::{Message, TrafficClass};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use crate::Node;

const LEASE_MIN: Duration = Duration::from_secs(1);
const RENEWALS_PER_LEASE: u32 = 3;
const RENEWAL_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_GAP: Duration = Duration::from_millis(50);

/// Asks the leader for a lease.
#[derive(Serialize, Deserialize)]
pub(super) struct AskLease;

#[derive(Serialize, Deserialize)]
pub(super) struct Grant {
    /// The layout that holds every change of voters that was decided before the grant.
    layout_version: Commit,
    duration: Duration,
}

impl Message for AskLease {
    const NAME: &'static str = "node.lease";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    type Reply = Grant;
}

impl Grant {
    /// The lease lasts a third of `dead_after`. The rest lets a node that was ready when its network came back
    /// connect again, and answer the leader.
    pub(super) fn new(layout_version: Commit, dead_after: Duration) -> Self {
        Self { layout_version, duration: (dead_after / 3).max(LEASE_MIN) }
    }
}

/// When this node's lease ends, if it has had one.
#[derive(Default)]
pub(crate) struct Lease(Mutex<Option<Instant>>);

impl Lease {
    pub(crate) fn is_held(&self) -> bool {
        self.0.lock().is_some_and(|end| Instant::now() < end)
    }
}

/// Keeps this node's lease for as long as it is a voter.
pub(crate) async fn keep_lease(node: Arc<Node>) {
    loop {
        let layout = node.log().layout();
        if !layout.placement.member(node.env().node).is_some_and(|member| member.voter) {
            // Not `layout_at_least`, which is for versions that exist, and would have every voter asked for this one.
            let _ = node.log().watch_layout().wait_for(|next| next.version > layout.version).await;
            continue;
        }
        match timeout(RENEWAL_TIMEOUT, renew(&node)).await {
            Ok(Ok(duration)) => sleep(duration / RENEWALS_PER_LEASE).await,
            _ => sleep(RETRY_GAP).await,
        }
    }
}

async fn renew(node: &Node) -> Result<Duration> {
    // A node that can send but hears nothing is of no use, and must not keep the leader from counting it as silent.
    let status = node.log().status();
    let leader = status.leader.filter(|_| status.is_in_touch);
    let leader = leader.ok_or_else(|| Error::Unavailable("no leader is in touch".into()))?;
    // Nor must one whose disk is sick.
    if let Some(sickness) = node.env().disk.sickness() {
        return Err(Error::Disk(sickness.reason));
    }
    let asked = Instant::now();
    let grant = node.env().net.call(leader, AskLease).await?;
    node.log().layout_at_least(grant.layout_version).await?;
    *node.lease.0.lock() = Some(asked + grant.duration);
    Ok(grant.duration)
}
