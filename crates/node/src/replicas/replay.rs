//! Building a replica from the commit log alone, when it is damaged beyond repair and no peer can lend another.
//!
//! An empty store follows the feed from the start, as on an empty disk. While it is in service, peers are lent it in
//! place of the damaged folder, which they may need for their own repairs. So the feed is first read through, to see
//! that the store will get to its end.

use std::time::Duration;

use hexad_log::ShardEvent;
use hexad_model::ShardId;
use tokio::time::timeout;

use super::folders::Folder;
use super::stores::Stores;
use super::{Replica, Shared};

/// While the feed is silent, a peer that has come back is the better hope.
const TICK_TIMEOUT: Duration = Duration::from_secs(5);

/// An empty folder, if the replica's own are beyond repair and the log holds all of the shard.
pub(super) async fn begin_again(shared: &Shared, replica: &Replica, stores: &mut Stores) -> Option<Folder> {
    if !replica.role().is_assigned() || replica.store().is_some() || !stores.is_replay_due() {
        return None;
    }
    let shard = replica.shard;
    let pin = shared.log.pin(shard, 0);
    if !log_holds_all_of(shared, shard).await? {
        stores.note_replay_tried();
        return None;
    }
    let fresh = shared.new_folder(shard);
    shared.finish(fresh, shared.create(fresh).await).await.ok()?;
    stores.note_replay_tried();
    *replica.pin.lock() = Some(pin);
    tracing::warn!(%shard, "no replica can be repaired, so this one is built again from the commit log");
    Some(fresh)
}

/// False if a bulk load went around the log. `None` if the log is silent or trimmed: a voter that is down may have more.
async fn log_holds_all_of(shared: &Shared, shard: ShardId) -> Option<bool> {
    let mut feed = shared.log.follow(shard, 0);
    loop {
        let tick = timeout(TICK_TIMEOUT, feed.next()).await.ok()?.ok()?;
        let has_load = tick.events.iter().any(|(_, event)| matches!(event, ShardEvent::Adopt { .. }));
        if has_load || tick.is_current {
            return Some(!has_load);
        }
    }
}
