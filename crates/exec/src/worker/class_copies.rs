//! How a task gets every shard's part of a class, exactly as it is at the query's snapshot.
//!
//! Each task asks each shard, and names the set that its node has from before. The shard answers with its [set of the runs
//! alone](Snapshot::members), unless that is the same, and with what its memtables change. So most answers are short,
//! and no copy is ever trusted without its shard's word.

use std::sync::Arc;

use futures::future::try_join_all;
use hexad_model::{Id, Order, Result};
use hexad_runtime::{Message, TrafficClass};
use hexad_store::{Class, Domain, Matches, MemberSet, Snapshot};
use serde::{Deserialize, Serialize};

use super::{Context, Worker};
use crate::budget::SMALL_BYTES;
use crate::operator::Copies;
use crate::physical::{ShardIndex, Test};
use crate::protocol::Target;
use crate::rows::Batch;

/// A shard's answer has this much for each row that is to be tested, at most, and no more than this in all.
const ANSWER_BYTES_PER_ROW_MAX: usize = 64;
const ANSWER_BYTES_MAX: usize = 4 << 20;
const CHANGE_BYTES: usize = 16;
/// A row that is shipped and then sought costs this many times as much as one that is only sought.
const SHIPPED_ROW_COST: u64 = 4;
/// A shard seeks this many ids in one call.
const SOUGHT_IDS_MAX: usize = 4 << 10;

/// Answered with `None` if the shard has no set to give.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct CopyClass {
    target: Target,
    prefix: [Id; 2],
    graph: Id,
    tag: u64,
    /// How many rows the caller expects to test against this shard's part.
    rows: u32,
    /// The digest of the set that the caller has.
    known: Option<u128>,
    /// For the set, and as much again for the changes.
    max_bytes: usize,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ClassCopy {
    /// `None` if it is the one that the caller has.
    set: Option<Arc<MemberSet>>,
    /// One column of ids, each to be added if its weight is 1 and otherwise removed, in their order.
    changes: Batch,
}

/// Answered with those of `ids` that are members. Both are one sorted column.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct SeekMembers {
    target: Target,
    prefix: [Id; 2],
    graph: Id,
    ids: Batch,
}

impl Message for CopyClass {
    const NAME: &'static str = "query.CopyClass";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Query;
    type Reply = Option<ClassCopy>;
}

impl Message for SeekMembers {
    const NAME: &'static str = "query.SeekMembers";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Query;
    type Reply = Batch;
}

crate::dispatch::repeatable!(CopyClass, SeekMembers);

impl CopyClass {
    fn class(&self) -> Class {
        let domain = Domain { tag: self.tag, buckets: self.target.shard };
        Class { order: Order::Pos, prefix: self.prefix, graph: Some(self.graph), domain }
    }
}

pub(super) fn serve(worker: &Arc<Worker>) {
    worker.serve(|worker, call: CopyClass| {
        let priority = call.target.priority;
        worker.clone().run_call(call.target.shard, priority, async move {
            worker.read(call.target, |it| copy_class(&call, it)).await
        })
    });
    worker.serve(|worker, call: SeekMembers| {
        let priority = call.target.priority;
        worker.clone().run_call(call.target.shard, priority, async move {
            worker.read(call.target, |it| seek_members(&call, it)).await
        })
    });
}

fn copy_class(call: &CopyClass, snapshot: &Snapshot) -> Result<Option<ClassCopy>> {
    let Some(changes) = snapshot.changes(Order::Pos, call.prefix, call.graph, call.max_bytes / CHANGE_BYTES)
    else {
        return Ok(None);
    };
    let Some(members) = snapshot.members(call.class(), u64::from(call.rows) * SHIPPED_ROW_COST)? else {
        return Ok(None);
    };
    let set = members.shared().clone();
    let (ids, weights): (Vec<_>, _) = changes.into_iter().map(|(id, adds)| (id, u64::from(adds))).unzip();
    let changes = Batch { len: ids.len(), columns: vec![(0, ids)], weights: Some(weights), notes: None };
    let fits = set.size_bytes() <= call.max_bytes;
    Ok(fits.then(|| ClassCopy {
        set: call.known.is_none_or(|known| known != set.digest()).then_some(set),
        changes,
    }))
}

fn seek_members(call: &SeekMembers, snapshot: &Snapshot) -> Result<Batch> {
    let (ids, [first, second]) = (call.ids.column(0), call.prefix);
    let mut scan = snapshot.scan(Order::Pos, 3, Vec::from_iter(ids.iter().map(|&id| [first, second, id])));
    let (mut matches, mut members) = (Matches::default(), Vec::new());
    while scan.next(&mut matches, SOUGHT_IDS_MAX)? {
        let found = matches.key.iter().zip(&matches.columns[3]).filter(|(_, graph)| **graph == call.graph);
        members.extend(found.map(|(key, _)| ids[*key as usize]));
    }
    Ok(Batch::blank(members.len()).bind([(0, members)]))
}

impl Context {
    pub(super) async fn copy_class(&self, test: &Test, tag: u64) -> Result<Copies> {
        let (shards, mut grant) = (self.shards(), self.grant());
        let mut max_bytes = (test.rows as usize)
            .saturating_mul(ANSWER_BYTES_PER_ROW_MAX)
            .clamp(SMALL_BYTES, ANSWER_BYTES_MAX);
        // An answer has a set and changes, and the set is then copied to apply them.
        while max_bytes > 0 && !grant.try_reserve_spillable(3 * shards * max_bytes) {
            max_bytes /= 2;
        }
        let ask = async |shard: ShardIndex| -> Result<Option<Arc<MemberSet>>> {
            let (target, rows) = (self.target(shard), test.rows / shards as u32);
            let call = CopyClass {
                target,
                prefix: test.prefix,
                graph: test.graph,
                tag,
                rows,
                known: None,
                max_bytes,
            };
            let (class, classes) = (call.class(), &self.worker.class_copies);
            let known = classes.latest(class);
            let call = CopyClass { known: known.as_ref().map(|set| set.digest()), ..call };
            let (from, Some(ClassCopy { set: sent, changes })) = self.ask(shard, call, None).await? else {
                return Ok(None);
            };
            sent.iter().filter(|_| from != self.worker.env.node).for_each(|set| classes.keep(class, set));
            let Some(mut set) = sent.or(known) else { return Ok(None) };
            let ids = changes.column(0);
            let changes = ids.iter().enumerate().map(|(row, id)| (*id, changes.weight(row) == 1));
            let fits = ids.is_empty() || Arc::make_mut(&mut set).change(changes, |bytes| bytes <= max_bytes);
            Ok(fits.then_some(set))
        };
        let sets = try_join_all((0..shards as ShardIndex).map(ask)).await?;
        grant.reserve_required(sets.iter().flatten().map(|set| set.size_bytes()).sum(), "testing a class")?;
        Ok(Copies::new(tag, self.header.routes.iter().map(|(shard, _)| *shard).zip(sets).collect(), grant))
    }

    pub(super) async fn seek_members(&self, test: &Test, mut ids: Vec<Id>) -> Result<Vec<Id>> {
        ids.sort_unstable();
        ids.dedup();
        let mut members = Vec::new();
        for ids in ids.chunks(SOUGHT_IDS_MAX) {
            let homes: Vec<_> = ids.iter().map(|id| self.router.home(*id)).collect();
            let parts = Batch::blank(ids.len()).bind([(0, ids.to_vec())]).split(self.shards(), &homes);
            let calls = parts.into_iter().map(|(shard, ids)| {
                let target = self.target(shard as ShardIndex);
                self.call(
                    shard as ShardIndex,
                    SeekMembers { target, prefix: test.prefix, graph: test.graph, ids },
                )
            });
            try_join_all(calls).await?.iter().for_each(|found| members.extend_from_slice(&found.column(0)));
        }
        members.sort_unstable();
        Ok(members)
    }
}
