//! Fetching the text for [star files](super::stars) from the dictionaries of all shards, in few and large messages at a low priority.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use hexad_model::{Commit, Error, Format, Id, Placement, Result, ShardId, TermList, TermRef};
use hexad_runtime::{Message, Pool, TrafficClass};
use hexad_store::{Snapshot, Stars};
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until, timeout};

use super::Shared;
use super::stars::REST_PER_WORK;

const REQUEST_IDS_MAX: usize = 8192;
/// Of text, before it is compressed.
const REPLY_BYTES_MAX: usize = 512 << 10;
/// A request, and its reply as it is read, encoded and compressed.
const CALL_BYTES: usize = 4 * REPLY_BYTES_MAX;
const ASKED_AT_ONCE_MAX: usize = 8;
/// After a reply, on a node that is being queried.
const REST_MAX: Duration = Duration::from_millis(200);
/// A replica answers one at a time, and all others may be asking it.
const CALL_TIMEOUT: Duration = Duration::from_secs(30);

/// Asks for the terms of the first of some ids, as many as suit one reply, from a replica that has applied `at_least`.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct FetchStarText {
    shard: ShardId,
    at_least: Commit,
    /// Each id less the one before.
    gaps: Vec<u64>,
}

impl Message for FetchStarText {
    const NAME: &'static str = "node.fetch_star_text";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Bulk;
    const CANCELLABLE: bool = true;
    const SINCE: Format = Format::V17;
    /// A list of strings, in postcard and then LZ4. A term that is too long is empty.
    type Reply = Bytes;
}

pub(super) fn serve(shared: &Arc<Shared>) {
    // Whoever has the turn knows when the rest after the last reply ends.
    let own = (shared.clone(), Arc::new(Mutex::new(Instant::now())));
    shared.env.net.handle(move |_, FetchStarText { shard, at_least, gaps }| {
        let (shared, turns) = own.clone();
        async move {
            let store = shared.store_at(shard, at_least).await?;
            if store.has_too_many_runs(0) {
                return Err(shared.cannot_serve(shard, "it has yet to merge its runs"));
            }
            let mut turn = turns.lock_owned().await;
            if !shared.is_unread() {
                sleep_until(*turn).await;
            }
            shared.scheduler.wait_out_congestion().await;
            let memory = shared.env.memory.reserve(Pool::Query, CALL_BYTES).await?;
            let began = Instant::now();
            let read = move || {
                let _memory = memory;
                let add = |id: &mut Id, gap: &u64| {
                    id.0 = id.0.wrapping_add(*gap);
                    Some(*id)
                };
                let ids = Vec::from_iter(gaps.iter().take(REQUEST_IDS_MAX).scan(Id(0), add));
                pack(&store.snapshot(store.applied())?, &ids)
            };
            let reply = shared.env.tasks.blocking_in_background(read).await;
            *turn = Instant::now() + REST_MAX.min(began.elapsed() * REST_PER_WORK);
            reply.map_err(|error| {
                if let (Error::Corrupt(_), Some(replica)) = (&error, shared.replica(shard)) {
                    replica.quarantine(&error);
                }
                shared.cannot_serve(shard, error)
            })
        }
    });
}

fn pack(snapshot: &Snapshot, mut ids: &[Id]) -> Result<Bytes> {
    let mut terms = TermList::default();
    while !snapshot.terms_within(ids, REPLY_BYTES_MAX, &mut terms)? {
        terms.clear();
        if ids.len() == 1 {
            terms.push(TermRef::from_encoded(""));
            break;
        }
        ids = &ids[..ids.len() / 2];
    }
    let kept =
        terms.iter().map(TermRef::encoded).map(|it| if it.len() <= Stars::TERM_BYTES_MAX { it } else { "" });
    let bytes = postcard::to_stdvec(&Vec::from_iter(kept)).expect("plain data serialises");
    Ok(lz4_flex::block::compress_prepend_size(&bytes).into())
}

/// The part of a step's memory that is for the replies on their way.
pub(super) fn replies_bytes(step_bytes: usize) -> usize {
    (step_bytes / 4).min(ASKED_AT_ONCE_MAX * CALL_BYTES)
}

/// Gives `stars` their terms. False, with only some of them, if those take over `text_bytes_max`.
pub(super) async fn fetch(
    shared: &Shared,
    stars: &mut Stars,
    replies_bytes: usize,
    text_bytes_max: usize,
) -> Result<bool> {
    let (layout, at_least) = (shared.log.layout(), stars.at());
    let placement = &layout.placement;
    let homes = Vec::from_iter((0..hexad_model::BUCKETS).map(|bucket| placement.index_of(bucket as _)));
    let mut unasked = Vec::from_iter((0..placement.shards().len()).map(|shard| (shard, Vec::new())));
    for (&id, position) in stars.ids().iter().zip(0u32..) {
        unasked[homes[usize::from(id.bucket())]].1.push((id, position));
    }
    // Or all replicas would ask the same shard at the same time.
    unasked.rotate_left(shared.env.node as usize % placement.shards().len());
    unasked.retain(|(_, wanted)| !wanted.is_empty());
    let at_once = if shared.is_unread() { (replies_bytes / CALL_BYTES).max(1) } else { 1 };
    let mut calls = FuturesUnordered::new();
    loop {
        while calls.len() < at_once
            && let Some((shard, mut wanted)) = unasked.pop()
        {
            wanted.sort_unstable();
            calls
                .push(async move { (ask(shared, placement, shard, at_least, &wanted).await, shard, wanted) });
        }
        let Some((reply, shard, mut wanted)) = calls.next().await else { return Ok(true) };
        let malformed = || Error::Internal("a shard sent malformed text for a star file".into());
        let bytes = lz4_flex::block::decompress_size_prepended(&reply?).map_err(|_| malformed())?;
        let terms = postcard::from_bytes::<Vec<&str>>(&bytes).ok();
        let terms = terms.filter(|terms| (1..=wanted.len()).contains(&terms.len())).ok_or_else(malformed)?;
        for ((_, position), term) in
            wanted.drain(..terms.len()).zip(terms).filter(|(_, term)| !term.is_empty())
        {
            if stars.text_bytes() + term.len() > text_bytes_max {
                return Ok(false);
            }
            stars.set_term(position, TermRef::from_encoded(term));
        }
        unasked.extend((!wanted.is_empty()).then_some((shard, wanted)));
    }
}

/// One replica after another. Nobody is waiting, so a slow one is not raced.
async fn ask(
    shared: &Shared,
    placement: &Placement,
    shard: usize,
    at_least: Commit,
    wanted: &[(Id, u32)],
) -> Result<Bytes> {
    let (shard, mut last) = (&placement.shards()[shard], Id(0));
    let gaps = wanted
        .iter()
        .take(REQUEST_IDS_MAX)
        .map(|&(id, _)| id.0 - std::mem::replace(&mut last, id).0)
        .collect();
    let request = FetchStarText { shard: shard.id, at_least, gaps };
    for node in shared.peers.preferred_replicas(placement, shard, &shared.zone) {
        if let Ok(Ok(reply)) = timeout(CALL_TIMEOUT, shared.env.net.call(node, request.clone())).await {
            return Ok(reply);
        }
    }
    Err(Error::Unavailable(format!("no replica of shard {} gives the text for a star file", shard.id)))
}
