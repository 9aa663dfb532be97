//! Serving feeds from a voter's log: from memory for those that keep up, and from the disk for the rest.

use std::sync::Arc;

use hexad_model::{RaftTerms, Result};
use tokio::sync::Semaphore;
use tokio::time::timeout;

use super::{BATCH_BYTES, Batch, Fetch, FetchKept, FetchReply, HOLD, push, relay};
use crate::client::Shared;
use crate::entry::{Slice, slices_of};
use crate::state::FOUNDING_COMMIT;

/// How many lagging feeds read the disk at once.
const READERS_MAX: usize = 2;
/// About the most of the log that is searched for one answer.
const SEARCHED_BYTES_MAX: usize = 8 << 20;

pub(crate) fn serve(shared: &Arc<Shared>) {
    let (node, readers) = (shared.clone(), Arc::new(Semaphore::new(READERS_MAX)));
    let reply = move |fetch: Fetch, takes_kept| {
        let (node, readers) = (node.clone(), readers.clone());
        async move {
            let bytes_max = fetch.slice_bytes_max;
            let reply = match fetch.group {
                Some(group) => relay::answer(&node, group, fetch).await?,
                None => answer(&node, &readers, fetch, takes_kept).await?,
            };
            if let FetchReply::Batch(batch) = &reply
                && let Some(slice) = batch.slices.iter().find(|slice| slice.event.len() > bytes_max)
            {
                return Ok(FetchReply::TooLarge(slice.commit));
            }
            Ok(reply)
        }
    };
    let (own_reply, pushed_reply) = (reply.clone(), reply.clone());
    push::serve(shared, move |fetch| pushed_reply(fetch, false));
    shared.env.net.handle(move |_, fetch: Fetch| own_reply(fetch, false));
    shared.env.net.handle(move |_, FetchKept(fetch)| reply(fetch, true));
}

async fn answer(
    shared: &Shared,
    readers: &Arc<Semaphore>,
    fetch: Fetch,
    takes_kept: bool,
) -> Result<FetchReply> {
    let mut voter = shared.voter()?;
    if !voter.view.borrow().is_voting {
        return Err(shared.unreachable("its copy of the commit log is catching up"));
    }
    // One that is asked not to wait is still kept until there is something to say.
    let has_news =
        voter.view.wait_for(|view| view.news.commit > fetch.after || (!fetch.wait && view.is_fresh));
    if timeout(HOLD, has_news).await.is_ok_and(|view| view.is_err()) {
        return Err(shared.unreachable("its voter has stopped"));
    }
    let view = voter.view.borrow().clone();
    // Only an old copy of a lone voter can lack a layout, and it may have gone on alone. It is about to stop.
    if view.is_alone && fetch.layout_version > view.news.layout_version {
        return Err(shared.unreachable("its copy of the commit log is from before other voters joined"));
    }
    // A replica that is so far behind catches up sooner from a copy, if it can get one.
    if !takes_kept
        && fetch.after < view.trimmable
        && Some(fetch.after) < voter.store.trim_point(view.trimmable, 0)
    {
        return Ok(FetchReply::Gone);
    }
    let last = view.news.commit;
    let mut batch = Batch {
        through: fetch.after,
        slices: Vec::new(),
        terms: RaftTerms::default(),
        news: view.news,
        is_fresh: view.is_fresh,
    };
    if fetch.after < FOUNDING_COMMIT {
        batch.through = FOUNDING_COMMIT;
    }
    // As in Raft, the term of the commit before lets the caller check that it has followed the same history.
    if let Some(term) = voter.store.term_of_entry(fetch.after).filter(|_| fetch.after <= last) {
        batch.terms.push(fetch.after, term);
    }

    let (mut batch_bytes, mut searched_bytes) = (0, 0);
    while batch.through < last && batch_bytes < BATCH_BYTES && searched_bytes < SEARCHED_BYTES_MAX {
        let first = batch.through + 1;
        let cached = voter.store.cached(first, last, BATCH_BYTES);
        let is_from_disk = cached.is_none();
        let (entries, _reading) = match cached {
            Some(entries) => (Some(entries), None),
            None => {
                // The permit goes with the read, which runs to its end even if the caller has turned to another source.
                let (reading, store) = (readers.clone().acquire_owned().await.ok(), voter.store.clone());
                shared.env.tasks.blocking(move || store.read(first, last).map(|read| (read, reading))).await?
            }
        };
        let Some(entries) = entries else { return Ok(FetchReply::Gone) };
        for entry in &entries {
            batch.terms.push(entry.index, entry.term);
            for mut slice in slices_of(entry, fetch.range) {
                if is_from_disk {
                    // Or each small slice would keep all that was read with it in memory.
                    slice.event = slice.event.to_vec().into();
                }
                batch_bytes += Slice::size_bytes(&slice);
                batch.slices.push(slice);
            }
            searched_bytes += crate::entry::size_bytes(entry);
            batch.through = entry.index;
        }
    }
    Ok(FetchReply::Batch(batch))
}
