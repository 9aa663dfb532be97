//! Building a replica from a peer's checkpoint.
//!
//! A large copy takes minutes, so it pins the log at the checkpoint, and afterwards replays what it missed.
//! Several files are fetched at once, so that the network, both disks and the checksums all work at the same time.
//! Every file is checked before it counts, so that damage on one replica does not spread to the next.
//! What a copy has fetched when it loses its lender is kept for the next try.

use std::cmp::Reverse;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use hexad_model::{Cause, Commit, Error, NodeId, Placement, Result, ShardId};
use hexad_runtime::{Message, Pool};
use hexad_store::{Damage, MANIFEST_FILE, ShardStore, take_over_copied_files, verify_file};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::disk_use::folder_bytes;
use super::folders::Folder;
use super::lend::{Borrow, CHUNK_BYTES, GiveBack, LOAN_IDLE_MAX, Lent, ReadChunk};
use super::room::bytes_to_copy;
use super::{Replica, Shared};

const CALL_TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_GAP: Duration = Duration::from_millis(250);
/// Syncing as it goes keeps the commit log's own syncs from queueing behind gigabytes.
pub(super) const UNSYNCED_BYTES_MAX: u64 = 16 << 20;
/// How many files one copy fetches at a time, each with one chunk in flight.
pub(super) const STREAMS_MAX: usize = 8;
/// Those chunks may take one part in this many of the memory for background work.
const STREAMS_MEMORY_PARTS: usize = 8;
/// A node is busy while its short queries wait for a core for longer than this.
const BUSY_QUERY_DELAY: Duration = Duration::from_millis(5);
/// Its copies still go at this pace, since a shard is short of a replica until they end.
pub(crate) const BUSY_BYTES_PER_SECOND: u64 = 48 << 20;

/// The files of a copy that has been cut short are removed after this long, since nobody may ever lend the rest.
const CUT_SHORT_KEPT: Duration = Duration::from_secs(600);

/// What is left of a copy, under the unfinished name of `folder`.
#[derive(Clone, Copy)]
pub(super) struct CutShort {
    folder: Folder,
    lender: NodeId,
    at: Instant,
}

/// Slows a copy down while this node is busy, whether it sends `bytes` or receives them.
pub(super) async fn give_way(shared: &Shared, bytes: u64) {
    if shared.scheduler.short_query_delay() > BUSY_QUERY_DELAY {
        shared.busy_copy_pace.spend(bytes).await;
    }
}

/// As [`give_way`], for a chunk of `borrower`'s copy of `shard`. No data is at risk for want of an extra replica, so its copy
/// also waits out a congestion.
pub(super) async fn give_way_in_copy(shared: &Shared, shard: ShardId, borrower: NodeId, bytes: u64) {
    if shared.log.layout().placement.is_extra(shard, borrower) {
        shared.scheduler.wait_out_congestion().await;
    }
    give_way(shared, bytes).await;
}

/// Fills `folder`, under its unfinished name, from the first peer that can lend `at_least`.
pub(super) async fn copy(shared: &Shared, replica: &Replica, folder: Folder, at_least: Commit) -> Result<()> {
    let _turn = shared.builds.acquire().await;
    let mut failures = Vec::new();
    let expired = replica.cut_short_copy.lock().take_if(|it| it.at.elapsed() > CUT_SHORT_KEPT);
    if let Some(CutShort { folder, .. }) = expired {
        let disk = shared.env.disk.clone();
        shared.env.tasks.blocking(move || disk.remove_dir(folder.unfinished_path())).await?;
    }
    // Other replicas have merged their runs into other files.
    let (mut lenders, last_lender) =
        (lenders(shared, folder.shard), replica.cut_short_copy.lock().map(|it| it.lender));
    lenders.sort_by_key(|&lender| Some(lender) != last_lender || shared.peers.is_down(lender));
    for lender in lenders {
        check_wanted(replica)?;
        let started = Instant::now();
        let _in_use = shared.lenders_in_use.lock().entry(lender).or_default().clone();
        match copy_from(shared, replica, lender, folder, at_least).await {
            Ok(commit) => {
                tracing::info!(shard = %folder.shard, lender, commit, took = ?started.elapsed(), "copied a replica");
                return Ok(());
            }
            Err(error) => {
                shared.note_failed_write(replica, &error);
                failures.push(format!("node {lender}: {error}"));
            }
        }
    }
    Err(Error::Unavailable(format!("no peer can lend shard {}: {}", folder.shard, failures.join("; "))))
}

/// The serving replicas, best first. Last comes one other member, at random: if they are all behind or gone,
/// a node that has lately given the shard up may still have it.
pub(super) fn lenders(shared: &Shared, shard: ShardId) -> Vec<NodeId> {
    let placement = shared.log.layout().placement.clone();
    let serving =
        placement.shard(shard).map(|shard| shared.peers.preferred_replicas(&placement, shard, &shared.zone));
    let mut lenders = serving.unwrap_or_default();
    let allotted = allotted_lender(&placement, shard, shared.env.node);
    // Each lender has one pace for all that it lends, so copies that run at once go faster from several.
    lenders.sort_by_cached_key(|node| {
        let own_copies = shared.lenders_in_use.lock().get(node).map_or(1, Arc::strong_count) - 1;
        let copies = own_copies + copies_by_neighbours(&placement, *node, shared.env.node);
        (
            shared.peers.is_down(*node),
            placement.zone_of(*node) != Some(&shared.zone),
            copies,
            Some(*node) != allotted,
        )
    });
    // A shard that has extras is busy, and its own replicas are the busiest of all.
    let ready = placement.extras_of(shard).filter(|it| it.is_ready && !shared.peers.is_down(it.node));
    let mut ready = Vec::from_iter(ready.map(|it| it.node));
    ready.sort_by_key(|&node| placement.zone_of(node) != Some(&shared.zone));
    lenders.splice(..0, ready);
    let other = shared.env.random.choose(placement.members()).map(|member| member.id);
    lenders.extend(other.filter(|other| !lenders.contains(other)));
    lenders.retain(|&node| node != shared.env.node);
    lenders
}

/// In a zone with several copies, lenders are dealt out in turn: its own if it has any, or else those of other zones.
/// Copies that run at once would otherwise all prefer the same one.
fn allotted_lender(placement: &Placement, shard: ShardId, borrower: NodeId) -> Option<NodeId> {
    let index = placement.shards().iter().position(|it| it.id == shard)?;
    let (near, far): (Vec<_>, Vec<_>) = (placement.shards()[index].replicas.iter())
        .map(|it| (it.node, it.serving))
        .partition(|&(node, _)| placement.zone_of(node) == placement.zone_of(borrower));
    let own = near.iter().position(|&(node, _)| node == borrower).filter(|_| near.len() > 1)?;
    let deal = |nodes: &[(NodeId, bool)], turn: usize| Some(nodes[turn.checked_rem(nodes.len())?].0);
    let (serving, new): (Vec<_>, Vec<_>) = near.iter().copied().partition(|&(_, is_serving)| is_serving);
    match new.iter().position(|&(node, _)| node == borrower) {
        Some(rank) if !serving.is_empty() => deal(&serving, index + rank),
        // One that has served is catching up, as all of its zone may be.
        _ => deal(&far, index * near.len() + own),
    }
}

/// How many replicas that `lender` serves are being built in its zone, other than by `borrower`. Those ask it first.
fn copies_by_neighbours(placement: &Placement, lender: NodeId, borrower: NodeId) -> usize {
    let is_neighbour =
        |node: NodeId| node != borrower && placement.zone_of(node) == placement.zone_of(lender);
    let served = placement.shards().iter().filter(|shard| shard.serving().any(|node| node == lender));
    served.flat_map(|shard| placement.builders(shard)).filter(|&node| is_neighbour(node)).count()
}

/// Fills `folder`, under its unfinished name, from `lender`, and returns the commit that it then holds.
pub(super) async fn copy_from(
    shared: &Shared,
    replica: &Replica,
    lender: NodeId,
    folder: Folder,
    at_least: Commit,
) -> Result<Commit> {
    let shard = folder.shard;
    let lent = call(shared, lender, Borrow { shard, at_least, takes_damaged: false }).await?;
    *replica.pin.lock() = Some(shared.log.pin(shard, lent.commit));
    let transfer =
        Transfer { shared, replica, lender, folder, loan: lent.loan, verifies: true, began: Instant::now() };
    let fetched = transfer.fetch_all(lent.files).await;
    shared.env.net.send(lender, GiveBack { shard, loan: lent.loan });
    fetched?;
    // Opening checks the manifest, and that each file is the one that it lists.
    let (env, cache) = (shared.env.clone(), shared.cache.clone());
    let open =
        move || ShardStore::open(&env, &folder.unfinished_path(), shard, &cache).map(|it| it.lineage());
    let layout_version = shared.env.tasks.blocking(open).await?.layout_version;
    // That layout is synced before the folder gets its name.
    shared.log.hear_of_layout(layout_version, lender);
    shared.log.layout_at_least(layout_version).await?;
    Ok(lent.commit)
}

/// Fills `folder`, under its unfinished name, with those files of the replica on `lender` that may help to repair `damage`,
/// whether they are sound or not.
pub(super) async fn copy_for_repair(
    shared: &Shared,
    replica: &Replica,
    lender: NodeId,
    folder: Folder,
    damage: Damage,
) -> Result<()> {
    let (shard, disk) = (folder.shard, shared.env.disk.clone());
    let Lent { loan, mut files, .. } =
        call(shared, lender, Borrow { shard, at_least: 0, takes_damaged: true }).await?;
    let transfer = Transfer { shared, replica, lender, folder, loan, verifies: false, began: Instant::now() };
    let fetch = async {
        transfer.begin().await?;
        transfer.fetch(files.extract_if(.., |(name, _)| name == MANIFEST_FILE).collect()).await?;
        let wanted = move || damage.files_wanted_from(&disk, &folder.unfinished_path());
        let wanted = shared.env.tasks.blocking(wanted).await?;
        files.retain(|(name, _)| wanted.contains(name));
        transfer.fetch(files).await
    };
    let fetched = fetch.await;
    shared.env.net.send(lender, GiveBack { shard, loan });
    fetched
}

/// Files of one loan on their way into `folder`, under its unfinished name.
struct Transfer<'a> {
    shared: &'a Shared,
    replica: &'a Replica,
    lender: NodeId,
    folder: Folder,
    loan: u64,
    /// Whether a damaged file fails the transfer.
    verifies: bool,
    began: Instant,
}

impl Transfer<'_> {
    /// Empties the folder.
    async fn begin(&self) -> Result<()> {
        let (disk, path) = (self.shared.env.disk.clone(), self.folder.unfinished_path());
        self.shared
            .env
            .tasks
            .blocking(move || disk.remove_dir(&path).and_then(|()| disk.create_dir(&path)))
            .await
    }

    /// Fetches a whole checkpoint. For the replica's own shard, it goes on from the last copy that was cut short.
    async fn fetch_all(&self, mut files: Vec<(String, u64)>) -> Result<()> {
        let Self { shared, replica, lender, folder, .. } = *self;
        self.begin().await?;
        if folder.shard != replica.shard {
            return self.fetch(files).await;
        }
        self.fetch(files.extract_if(.., |(name, _)| name == MANIFEST_FILE).collect()).await?;
        let (earlier, disk) = (replica.cut_short_copy.lock().take(), shared.env.disk.clone());
        if let Some(from) = earlier.map(|it| it.folder.unfinished_path()) {
            let take_over = move || {
                take_over_copied_files(&disk, &from, &folder.unfinished_path()).and(disk.remove_dir(&from))
            };
            shared.env.tasks.blocking(take_over).await?;
        }
        let fetched = self.fetch(files).await;
        // After a fault of this disk or a damaged file, the folder cannot be trusted.
        if let Err(Error::Unreachable { .. } | Error::Unavailable(_)) = fetched
            && replica.role().is_wanted()
        {
            let (kept, disk) = (shared.new_folder(folder.shard), shared.env.disk.clone());
            shared
                .env
                .tasks
                .blocking(move || disk.rename(folder.unfinished_path(), kept.unfinished_path()))
                .await?;
            *replica.cut_short_copy.lock() = Some(CutShort { folder: kept, lender, at: Instant::now() });
        }
        fetched
    }

    /// `files` are names and lengths. The folder may have the beginnings of some.
    async fn fetch(&self, mut files: Vec<(String, u64)>) -> Result<()> {
        let (env, disk, path) =
            (&self.shared.env, self.shared.env.disk.clone(), self.folder.unfinished_path());
        let fetched_bytes = env.tasks.blocking(move || folder_bytes(&disk, Path::new(&path))).await?;
        let bytes: u64 = files.iter().map(|(_, len)| len).sum();
        let is_extra = self.replica.role().is_extra();
        if !is_extra {
            self.shared.make_room(bytes_to_copy(bytes).saturating_sub(fetched_bytes)).await;
        }
        let disk = env.disk.clone();
        let free_bytes = env.tasks.blocking(move || disk.free_bytes()).await? + fetched_bytes;
        if bytes_to_copy(bytes) > free_bytes {
            // The zone gives up no history for an extra.
            if !is_extra {
                *self.shared.found_no_room_at.lock() = Some(Instant::now());
            }
            return Err(Error::Disk(format!("no room for {bytes} bytes: {free_bytes} are free")));
        }
        let streams =
            (env.memory.limit(Pool::Background) / STREAMS_MEMORY_PARTS / CHUNK_BYTES).clamp(1, STREAMS_MAX);
        // Two nodes that lend to each other would wait for this memory for ever. Few replicas are built at a time.
        let mut charge = env.memory.empty(Pool::Background);
        charge.force_grow(streams * CHUNK_BYTES);
        // Or the largest might be left to travel alone at the end.
        files.sort_by_key(|&(_, len)| Reverse(len));
        // No stream is dropped when another fails. Its call to the disk would go on, and could land in the next try's folder.
        let failure = Mutex::new(None);
        let fetch = |(name, len): (String, u64)| {
            let failure = &failure;
            async move {
                if let Err(error) = self.fetch_file(&name, len, failure).await {
                    // It counts even if the lender was lost first, since a failed sync must not be tried again.
                    let is_own = matches!(error, Error::Disk(_) | Error::Corrupt(_));
                    let mut failure = failure.lock();
                    *failure = failure.take().filter(|_| !is_own).or(Some(error));
                }
            }
        };
        stream::iter(files).for_each_concurrent(streams, fetch).await;
        failure.into_inner().map_or(Ok(()), Err)
    }

    /// It gives up once another stream has set `failure`.
    async fn fetch_file(&self, name: &str, len: u64, failure: &Mutex<Option<Error>>) -> Result<()> {
        let Self { shared, replica, lender, folder, loan, verifies, began } = *self;
        let (tasks, path) = (&shared.env.tasks, format!("{}/{name}", folder.unfinished_path()));
        if name.contains('/') {
            return Err(Error::Corrupt(format!("a checkpoint lists {name}, which is outside its folder")));
        }
        let check_going_on = || failure.lock().clone().map_or_else(|| check_wanted(replica), Err);
        check_going_on()?;
        let (disk, created) = (shared.env.disk.clone(), path.clone());
        let open = move || {
            if !disk.exists(&created)? {
                return Ok((disk.create(created)?, 0));
            }
            let file = disk.open(created)?;
            file.sync().and(file.len()).map(|len| (file, len))
        };
        let (file, mut offset) = tasks.blocking(open).await?;
        let (file, mut synced) = (Arc::new(file), offset);
        while offset < len {
            // A new loan may have other files, so this one is worth more patience the further it has got.
            let gives_up_at = Instant::now() + (began.elapsed() / 2).min(LOAN_IDLE_MAX);
            let chunk = loop {
                check_going_on()?;
                let read = ReadChunk { shard: folder.shard, loan, name: name.into(), offset };
                match call(shared, lender, read).await {
                    Err(Error::Unreachable { .. }) if Instant::now() + RETRY_GAP < gives_up_at => {
                        sleep(RETRY_GAP).await
                    }
                    reply => break reply?,
                }
            };
            let (written, chunk_bytes) = (file.clone(), chunk.len() as u64);
            if chunk_bytes == 0 {
                return Err(Error::Corrupt(format!("{name} ends at byte {offset} of {len}")));
            }
            tasks.blocking(move || written.append(&chunk)).await?;
            offset += chunk_bytes;
            if offset >= len.min(synced + UNSYNCED_BYTES_MAX) {
                let (_turn, file) = (shared.copy_syncs.acquire().await, file.clone());
                tasks.blocking(move || file.sync()).await?;
                synced = offset;
            }
            give_way_in_copy(shared, folder.shard, shared.env.node, chunk_bytes).await;
        }
        // At once, while the operating system still has it in memory.
        if verifies && name != MANIFEST_FILE {
            let disk = shared.env.disk.clone();
            tasks.blocking(move || verify_file(&disk, path, usize::MAX)).await?;
        }
        Ok(())
    }
}

/// A replica that has been given up stops copying, and so leaves the lender's bandwidth to those that are needed.
pub(super) fn check_wanted(replica: &Replica) -> Result<()> {
    if replica.role().is_wanted() {
        return Ok(());
    }
    Err(Error::Unavailable(format!("shard {} is no longer assigned to this node", replica.shard)))
}

pub(super) async fn call<M: Message>(shared: &Shared, lender: NodeId, message: M) -> Result<M::Reply> {
    let silent = || Error::Unreachable { node: lender, cause: Cause::Failed("it does not answer".into()) };
    match timeout(CALL_TIMEOUT, shared.env.net.call(lender, message)).await {
        // It must not be taken for a fault of this node's disk.
        Ok(Err(Error::Disk(reason))) => {
            Err(Error::Unreachable { node: lender, cause: Cause::Failed(reason) })
        }
        Ok(reply) => reply,
        Err(_) => Err(silent()),
    }
}

#[cfg(test)]
mod tests {
    use hexad_model::{Member, Shard};

    use super::*;

    #[test]
    fn a_lender_counts_as_busy_while_another_node_of_its_zone_builds_one_of_its_shards() {
        let member = |(id, zone): (NodeId, &str)| Member {
            id,
            zone: zone.into(),
            peer_address: format!("node{id}:1"),
            http: format!("http://node{id}"),
            voter: true,
            memory_bytes: 1 << 30,
        };
        let replicas = [(1, true), (2, true), (3, false), (4, false)];
        let replicas = replicas.map(|(node, serving)| hexad_model::Replica { node, serving }).into();
        let members = [(1, "a"), (2, "b"), (3, "c"), (4, "a")].map(member).into();
        let placement =
            Placement::new(members, vec![Shard { id: ShardId { start: 0, end: 4096 }, replicas }]);
        let copies = |(lender, borrower)| copies_by_neighbours(&placement, lender, borrower);
        assert_eq!([(1, 3), (2, 3), (1, 4)].map(copies), [1, 0, 0]);
    }
}
