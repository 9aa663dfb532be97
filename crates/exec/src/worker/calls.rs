//! Asks many shards at once, with one message for each cell.

use std::sync::Arc;

use futures::future::try_join_all;
use hexad_model::{Error, Result};
use hexad_runtime::Message;

use super::{Context, Engine};
use crate::protocol::{Bundle, ShardIndex};

impl Context {
    /// A future for each call. Those to other nodes come first, so that they overlap with the local work.
    pub fn calls<M: Message>(
        &self,
        mut calls: Vec<(ShardIndex, M)>,
    ) -> impl Iterator<Item = impl Future<Output = Result<(ShardIndex, M::Reply)>>> {
        let is_alone = calls.len() == 1;
        calls.sort_by_key(|(shard, _)| self.is_here(*shard));
        calls.into_iter().map(move |(shard, message)| async move {
            let reply = if is_alone {
                self.call_alone(shard, message).await
            } else {
                self.call(shard, message).await
            };
            Ok((shard, reply?))
        })
    }

    pub async fn call_each<M: Message>(
        &self,
        calls: Vec<(ShardIndex, M)>,
    ) -> Result<Vec<(ShardIndex, M::Reply)>>
    where
        Bundle<M>: Message<Reply = Vec<M::Reply>>,
    {
        let (mut direct, mut bundles) = (Vec::new(), Vec::new());
        for (head, calls) in self.header.cells.gather(self.engine.env.node, calls, |(shard, _)| *shard) {
            if calls.len() == 1 || calls.iter().any(|(shard, _)| self.is_here(*shard)) {
                direct.extend(calls);
            } else {
                bundles.push(self.call_through(head, calls));
            }
        }
        let (bundled, mut replies) =
            futures::try_join!(try_join_all(bundles), try_join_all(self.calls(direct)))?;
        replies.extend(bundled.into_iter().flatten());
        Ok(replies)
    }

    async fn call_through<M: Message>(
        &self,
        head: ShardIndex,
        calls: Vec<(ShardIndex, M)>,
    ) -> Result<Vec<(ShardIndex, M::Reply)>>
    where
        Bundle<M>: Message<Reply = Vec<M::Reply>>,
    {
        let (header, head_node) = (&self.header, self.header.node(head));
        let shards: Vec<ShardIndex> = calls.iter().map(|(shard, _)| *shard).collect();
        let calls: Vec<_> = calls.into_iter().map(|(shard, message)| (header.node(shard), message)).collect();
        calls
            .iter()
            .filter(|(node, _)| *node != head_node)
            .for_each(|(node, call)| self.measure(*node, call));
        let bundle = Bundle { attempt: header.id, calls };
        let replies = self.call(head, bundle).await?;
        if replies.len() != shards.len() {
            return Err(Error::Internal("a head answered for the wrong number of shards".into()));
        }
        let replies: Vec<_> = shards.into_iter().zip(replies).collect();
        let passed_on = replies.iter().filter(|(shard, _)| header.node(*shard) != head_node);
        passed_on.for_each(|(_, reply)| self.measure(head_node, reply));
        Ok(replies)
    }
}

/// Calls and replies are held only in passing, and are a small part of what the caller has room for.
pub(super) async fn pass_on<M: Message>(engine: Arc<Engine>, bundle: Bundle<M>) -> Result<Vec<M::Reply>> {
    let Bundle { attempt, calls } = bundle;
    try_join_all(calls.into_iter().map(|(node, call)| engine.call(attempt, node, call))).await
}
