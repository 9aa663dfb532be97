//! Shows an update's queries the changes of its earlier operations, which are not committed yet.
//!
//! One operation runs several queries, each with many tasks, and the changes can fill a good part of a node's
//! memory. So they exist once on each node. The entry node cuts them into a slice for each shard. A tiny slice
//! travels with every task. Any other is fetched by the first task that needs it, and its node keeps it, indexed,
//! until the entry node drops the overlay.
//!
//! An overlay is registered like an attempt, so that it is also freed like one if the entry node dies.

use std::sync::Arc;

use hexad_model::{Commit, Error, GraphTarget, Layout, NodeId, Quad, Result, ShardChanges};
use hexad_runtime::Pool;
use hexad_store::Snapshot;
use rustc_hash::{FxHashMap, FxHashSet};

use super::{Context, Worker};
use crate::budget::Share;
use crate::protocol::{AttemptId, FetchSlice, Finish, OverlaySlice, SliceId};

/// A slice with up to this many changes costs less to send and index for each task than to fetch.
const INLINE_CHANGES_MAX: usize = 64;

/// What earlier operations of an update have changed, but not yet committed. Clears apply first, then deletes.
#[derive(Debug, Clone, Default)]
pub struct Overlay {
    pub clears: Vec<GraphTarget>,
    pub deletes: Vec<Quad>,
    pub inserts: Vec<Quad>,
}

/// An [`Overlay`] that queries can read. Dropping it frees its copies on all nodes.
pub struct SharedOverlay {
    worker: Arc<Worker>,
    pub(crate) id: AttemptId,
    changes: Overlay,
    /// Remembers, from one query to the next, how much memory the request holds on this node.
    _share: Arc<Share>,
}

/// The entry node's record of an overlay.
#[derive(Default)]
pub(super) struct Offer {
    /// A slice for each shard, by layout version and snapshot. Those change only if an attempt is retried.
    slices: FxHashMap<(Commit, Commit), Vec<Arc<ShardChanges>>>,
    /// The nodes that have fetched a slice.
    holders: FxHashSet<NodeId>,
}

impl Worker {
    pub fn share_overlay(self: &Arc<Self>, changes: Overlay, request_bytes: usize) -> SharedOverlay {
        let nonce = self.env.random.u64();
        let id = AttemptId { entry: self.env.node, nonce, overlay: Some(nonce) };
        let share = {
            let mut attempts = self.attempts.lock();
            attempts.running.insert(id, Box::new(drop));
            attempts.share(id, &self.budget)
        };
        share.add_request_bytes(request_bytes);
        self.overlays.lock().insert(id, Offer::default());
        SharedOverlay { worker: self.clone(), id, changes, _share: share }
    }

    pub(super) fn offered_slice(&self, request: FetchSlice) -> Result<Arc<ShardChanges>> {
        let FetchSlice { overlay, slice: SliceId { layout_version, commit, shard }, node } = request;
        let mut overlays = self.overlays.lock();
        let slice = overlays.get_mut(&overlay).and_then(|offer| {
            offer.holders.insert(node);
            offer.slices.get(&(layout_version, commit))?.get(usize::from(shard)).cloned()
        });
        slice.ok_or_else(|| self.cannot("the update has ended"))
    }
}

impl SharedOverlay {
    /// What the tasks of each of the layout's shards are told of the changes.
    pub(crate) fn slices(&self, layout: &Layout, commit: Commit) -> Vec<OverlaySlice> {
        let key = (layout.version, commit);
        let known = self.worker.overlays.lock()[&self.id].slices.get(&key).cloned();
        let slices = known.unwrap_or_else(|| {
            let slices = self.split(layout, commit);
            self.worker.overlays.lock().entry(self.id).or_default().slices.insert(key, slices.clone());
            slices
        });
        let describe = |slice: Arc<ShardChanges>| {
            if slice.clears.len() + slice.deletes.len() + slice.inserts.len() <= INLINE_CHANGES_MAX {
                return OverlaySlice::Inline(slice);
            }
            OverlaySlice::AtEntry {
                bytes: size_of_val(&*slice.clears)
                    + size_of_val(&*slice.deletes)
                    + size_of_val(&*slice.inserts),
                index_bytes: Snapshot::overlay_bytes(&slice),
            }
        };
        slices.into_iter().map(describe).collect()
    }

    fn split(&self, layout: &Layout, commit: Commit) -> Vec<Arc<ShardChanges>> {
        let Overlay { clears, deletes, inserts } = &self.changes;
        let complete = |mut slice: ShardChanges| {
            slice.deletes.shrink_to_fit();
            slice.inserts.shrink_to_fit();
            Arc::new(ShardChanges { clears: clears.clone(), ..slice })
        };
        let slices = ShardChanges::split(&layout.placement, &layout.hubs, commit, deletes, inserts);
        slices.into_iter().map(complete).collect()
    }
}

impl Drop for SharedOverlay {
    fn drop(&mut self) {
        let worker = &self.worker;
        let offer = worker.overlays.lock().remove(&self.id).unwrap_or_default();
        worker.forget(self.id, false);
        // This is not batched like the ends of attempts, because the next operation needs the room.
        for node in offer.holders.into_iter().filter(|&node| node != worker.env.node) {
            worker.env.net.send(node, Finish { attempts: vec![(self.id, Vec::new())], abandoned: false });
        }
    }
}

/// `snapshot`, of the task's shard, as it would be after the update's earlier operations.
pub(super) async fn lay_over(context: &Context, snapshot: Snapshot, slice: OverlaySlice) -> Result<Snapshot> {
    let (bytes, index_bytes) = match slice {
        OverlaySlice::Inline(changes) => return Ok(snapshot.with_overlay(&changes)),
        OverlaySlice::AtEntry { bytes, index_bytes } => (bytes, index_bytes),
    };
    let (worker, header) = (&context.worker, &context.header);
    let (overlay, node) = (header.id.of_overlay(), worker.env.node);
    let slice =
        SliceId { layout_version: header.layout_version, commit: header.commit, shard: context.shard };
    let state = worker.state(overlay)?;
    let cell = state.overlaid.lock().entry(slice).or_default().clone();
    let fetch = async || {
        // The entry node reads its own slice in place.
        let needed_bytes = index_bytes + if node == overlay.entry { 0 } else { bytes };
        let mut reservation = (worker.env.memory.try_reserve(Pool::Query, needed_bytes))
            .ok_or_else(|| state.share.refusal(needed_bytes, "the changes of the earlier operations"))?;
        let changes =
            worker.call(Some(header.id), overlay.entry, FetchSlice { overlay, slice, node }).await?;
        // The snapshot has a reservation of its own for the index.
        reservation.shrink(index_bytes);
        state.share.add_request_bytes(index_bytes);
        Ok::<_, Error>(snapshot.with_overlay(&changes))
    };
    // The task keeps its own snapshot, whose dictionary may know more terms than the first task's.
    Ok(snapshot.with_overlays_of(cell.get_or_try_init(fetch).await?))
}
