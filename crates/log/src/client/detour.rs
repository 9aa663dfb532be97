//! Reaching the leader through another voter, when only the direct link is cut.
//!
//! The voter confirms a snapshot in a round of its own, which starts after the question arrived and so after
//! the caller called. It passes a record on unchanged, with its name and its term.

use std::sync::Arc;
use std::time::Duration;

use hexad_model::{Commit, Error, NodeId, Result};
use hexad_runtime::{Message, RpcError, TrafficClass};
use serde::{Deserialize, Serialize};

use super::Shared;
use super::sharing::confirm_for_another;
use crate::voter::messages::{Append, AppendReply, News};

/// Its answer is a confirmed snapshot: the leader's news, and its last readable commit.
#[derive(Serialize, Deserialize)]
pub(super) struct Confirm;

impl Message for Confirm {
    const NAME: &'static str = "log.confirm";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    const CANCELLABLE: bool = true;
    type Reply = (News, Commit);
}

#[derive(Serialize, Deserialize)]
struct Forward {
    leader: NodeId,
    append: Append,
}

impl Message for Forward {
    const NAME: &'static str = "log.forward";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Log;
    type Reply = AppendReply;
}

pub(super) async fn send(
    shared: &Shared,
    through: Option<NodeId>,
    leader: NodeId,
    append: Append,
) -> Result<AppendReply, RpcError> {
    match through {
        None => shared.env.net.try_call(leader, append).await,
        Some(voter) => shared.env.net.try_call(voter, Forward { leader, append }).await,
    }
}

pub(super) fn serve(shared: &Arc<Shared>) {
    let node = shared.clone();
    shared.env.net.handle(move |_, Confirm| {
        let node = node.clone();
        async move { confirm_for_another(&node, Duration::ZERO).await }
    });
    let net = shared.env.net.clone();
    shared.env.net.handle(move |_, Forward { leader, append }| {
        let net = net.clone();
        async move {
            match net.try_call(leader, append).await {
                Err(RpcError::NotSent(_)) => Ok(AppendReply::NotTaken),
                Err(RpcError::Failed(Error::Unreachable { .. })) => Ok(AppendReply::Unknown),
                reply => Ok(reply?),
            }
        }
    });
}
