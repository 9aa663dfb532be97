//! A message whose own connection is not open may borrow another to the same peer.
//!
//! Traffic classes are kept apart only so that none waits for another, and a dial is a longer wait than any of those. Above
//! all, questions about a peer that is late must not need a connection of their own. It would look silent until that was open,
//! and a cluster that is short of cores would answer by opening twice as many.

use std::sync::Arc;
use std::time::Duration;

use hexad_model::NodeId;
use tokio::time::sleep;

use super::TrafficClass::{self, Control, Feed, Log, Query};
use super::outbound::Outbound;
use super::{Message, Network, RpcError};

/// Records may be large, so they go among the heartbeats only if their own connection takes longer than this to open.
const RECORDS_BORROW_AFTER: Duration = Duration::from_millis(100);
/// A ping that waits behind more than this might look like a silence.
const BORROWED_QUEUE_BYTES_MAX: usize = 64 << 10;
/// A slow handshake shows that cores are short. In a large cluster the next that can wait does so this many times as long.
const REST_PER_LEISURELY_OPENING: u32 = 20;

impl Network {
    /// The connection that a message of type `M`, which belongs on `own`, takes now.
    fn lane_for<M: Message>(&self, to: NodeId, own: TrafficClass) -> TrafficClass {
        if !M::WATCHES_QUERIES {
            return own;
        }
        let lane = self.lane_for_watching(to, own);
        // In a large cluster every pair would have a second connection after one bad minute.
        let is_worth_a_dial = |it: Arc<Outbound>| {
            it.is_open() && (!self.0.transit.is_on() || it.outbox.queued_bytes() > BORROWED_QUEUE_BYTES_MAX)
        };
        if lane != own && self.existing(to, lane).is_some_and(is_worth_a_dial) {
            self.open_at_leisure(to, own);
        }
        lane
    }

    /// As [`Self::lane_for`], for a one-way message. Those of the log are Raft's, which sends again and needs no order.
    pub(super) fn lane_for_send<M: Message>(&self, to: NodeId) -> TrafficClass {
        let is_slow = |it: Arc<Outbound>| !it.is_open() && it.began.elapsed() > RECORDS_BORROW_AFTER;
        if M::TRAFFIC_CLASS == Log && self.existing(to, Log).is_some_and(is_slow) && self.is_open(to, Control)
        {
            return Control;
        }
        self.lane_for::<M>(to, M::TRAFFIC_CLASS)
    }

    /// As [`Self::lane_for`], for a call.
    pub(super) async fn lane_for_call<M: Message>(
        &self,
        to: NodeId,
        own: TrafficClass,
    ) -> Result<TrafficClass, RpcError> {
        if matches!(own, Log | Feed)
            && !self.is_open(to, own)
            && let Some(control) = self.existing(to, Control).filter(|it| it.is_open())
        {
            let connection = self.connection(to, own);
            // The dial may have met a cut. A record that is sent into that has an unknown outcome, and not a refusal.
            // Boxed, since it is part of every call's future.
            let is_only_slow = Box::pin(async {
                sleep(RECORDS_BORROW_AFTER).await;
                control.round_trip().await;
            });
            tokio::select! {
                biased;
                opened = connection.opened.wait() => opened.clone().map_err(RpcError::NotSent)?,
                () = is_only_slow => return Ok(Control),
            }
        }
        Ok(self.lane_for::<M>(to, own))
    }

    /// The connection for queries, if that is further on than `own`.
    pub(super) fn lane_for_watching(&self, to: NodeId, own: TrafficClass) -> TrafficClass {
        let progress = |class| self.existing(to, class).map(|connection| connection.is_open());
        if progress(Query) > progress(own) { Query } else { own }
    }

    /// Dials, unless the last connection that was opened this way has yet to open, or was slow to.
    pub(super) fn open_at_leisure(&self, to: NodeId, traffic_class: TrafficClass) {
        let mut last = self.0.opening_at_leisure.lock();
        let times = if self.0.transit.is_on() { REST_PER_LEISURELY_OPENING } else { 0 };
        let has_rested = |last: &Arc<Outbound>| {
            last.opening_ended_at().is_some_and(|at| at.elapsed() >= (at - last.began) * times)
        };
        if self.existing(to, traffic_class).is_none() && last.as_ref().is_none_or(has_rested) {
            *last = Some(self.connection(to, traffic_class));
        }
    }

    pub(super) fn is_open(&self, to: NodeId, traffic_class: TrafficClass) -> bool {
        self.existing(to, traffic_class).is_some_and(|connection| connection.is_open())
    }

    pub(super) fn existing(&self, to: NodeId, traffic_class: TrafficClass) -> Option<Arc<Outbound>> {
        self.0.outbound.read().get(&(to, traffic_class)).cloned()
    }
}
