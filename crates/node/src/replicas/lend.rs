//! Lending a checkpoint to a peer that is building a replica.
//!
//! A loan pins the checkpoint's files, so that compaction cannot take them away in mid-copy. Pinned files hold
//! disk space, so a loan lapses soon after its borrower stops reading. The staged files of a bulk load are lent
//! too, at the same pace. They need no loan, since a node keeps them while a peer is behind.
//!
//! Borrowers share the lender's pace, so two would both finish late. One that has finished is a lender itself, and
//! the replicas grow fastest if each serves one borrower at a time. A loan is therefore exclusive for as long as its
//! borrower keeps up with the pace. Those that are turned away ask another replica, and then ask again.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use hexad_log::LoadId;
use hexad_model::{Commit, Error, NodeId, Result, ShardId};
use hexad_runtime::{Message, Pool, TrafficClass};
use hexad_store::Checkpoint;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, sleep_until};

use super::pace::Pace;
use super::{Shared, copy, folders, upkeep};

pub(super) const CHUNK_BYTES: usize = 512 << 10;
const LOANS_MAX: usize = 8;
/// A second is allowed beside one that is not exclusive, so that a slow borrower cannot keep the rest waiting.
const LOANS_PER_SHARD_MAX: usize = 2;
/// A loan stays exclusive for at most this long without a read.
const EXCLUSIVE_IDLE_MAX: Duration = Duration::from_secs(1);
pub(super) const LOAN_IDLE_MAX: Duration = Duration::from_secs(20);

/// Asks for a fresh checkpoint, in place of any that the caller has of this shard.
#[derive(Serialize, Deserialize)]
pub(super) struct Borrow {
    pub shard: ShardId,
    pub at_least: Commit,
    /// Whether a replica that is out of service will do, with whatever damage it has.
    pub takes_damaged: bool,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Lent {
    pub loan: u64,
    pub commit: Commit,
    /// Names and lengths, with the manifest last.
    pub files: Vec<(String, u64)>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct ReadChunk {
    pub shard: ShardId,
    pub loan: u64,
    pub name: String,
    pub offset: u64,
}

#[derive(Serialize, Deserialize)]
pub(super) struct GiveBack {
    pub shard: ShardId,
    pub loan: u64,
}

/// Asks for a chunk of a load's staged file.
#[derive(Serialize, Deserialize)]
pub(super) struct ReadStaged {
    pub load: LoadId,
    pub shard: ShardId,
    pub name: String,
    pub offset: u64,
}

#[derive(Serialize, Deserialize)]
pub(super) struct StagedChunk {
    pub file_bytes: u64,
    pub chunk: Bytes,
}

impl Message for ReadStaged {
    const NAME: &'static str = "node.read_staged";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Bulk;
    const CANCELLABLE: bool = true;
    type Reply = StagedChunk;
}

impl Message for Borrow {
    const NAME: &'static str = "node.borrow";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Bulk;
    type Reply = Lent;
}

impl Message for ReadChunk {
    const NAME: &'static str = "node.read_chunk";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Bulk;
    const CANCELLABLE: bool = true;
    type Reply = Bytes;
}

impl Message for GiveBack {
    const NAME: &'static str = "node.give_back";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Bulk;
    type Reply = ();
}

struct Lender {
    shared: Arc<Shared>,
    pace: Pace,
    loans: Mutex<BTreeMap<(NodeId, ShardId), Loan>>,
    /// Only a node's first loan of a shard is exclusive, or one whose copies keep failing could starve the others.
    ever_lent: Mutex<BTreeSet<(NodeId, ShardId)>>,
}

struct Loan {
    id: u64,
    checkpoint: Arc<Checkpoint>,
    last_read: Instant,
    /// Until then, the shard is lent to no other node. `None` for a loan that is never exclusive.
    exclusive_until: Option<Instant>,
    /// When its latest wait for the pace ends.
    waits_until: Instant,
}

impl Loan {
    /// A borrower that waits for the lender's pace is not idle. Its call holds the checkpoint meanwhile.
    fn is_idle(&self) -> bool {
        Arc::strong_count(&self.checkpoint) == 1 && self.last_read.elapsed() >= LOAN_IDLE_MAX
    }

    fn is_exclusive(&self) -> bool {
        self.exclusive_until.is_some_and(|until| Instant::now() < until)
    }

    /// Credits the borrower with a wait for the lender's pace. It keeps up if such waits are four fifths of its time.
    /// Below that, two at a time would multiply the replicas faster.
    fn note_wait(&mut self, ends_at: Instant) {
        // Its calls wait side by side, and no moment counts twice.
        let begins_at = std::mem::replace(&mut self.waits_until, ends_at).max(Instant::now());
        let credit = ends_at.saturating_duration_since(begins_at) * 5 / 4;
        self.exclusive_until =
            self.exclusive_until.map(|until| (until + credit).min(ends_at + EXCLUSIVE_IDLE_MAX));
    }
}

pub(super) fn serve(shared: &Arc<Shared>) {
    let pace = Pace::new(shared.settings.copy_bytes_per_second);
    let lender = Arc::new(Lender {
        shared: shared.clone(),
        pace,
        loans: Mutex::default(),
        ever_lent: Mutex::default(),
    });
    let this = lender.clone();
    shared.env.net.handle(move |from, request| this.clone().lend(from, request));
    let this = lender.clone();
    shared.env.net.handle(move |from, request| this.clone().read(from, request));
    let this = lender.clone();
    shared.env.net.handle(move |_, request| this.clone().read_staged(request));
    shared.env.net.handle(move |from, GiveBack { shard, loan }| {
        lender.end_if((from, shard), loan, |_| true);
        std::future::ready(Ok(()))
    });
}

pub(super) async fn checkpoint(shared: &Shared, shard: ShardId, at_least: Commit) -> Result<Checkpoint> {
    let store = shared.store_at(shard, at_least).await?;
    let replica = shared.replica(shard).ok_or_else(|| shared.cannot_serve(shard, "it has just gone"))?;
    // The newer the checkpoint, the surer it is that the log still goes on from there.
    upkeep::flush(shared, &replica, &store).await;
    let checkpoint = shared.env.tasks.blocking(move || store.checkpoint()).await;
    if checkpoint.commit() < at_least {
        return Err(shared.cannot_serve(shard, "it cannot flush"));
    }
    Ok(checkpoint)
}

impl Lender {
    async fn lend(self: Arc<Self>, borrower: NodeId, request: Borrow) -> Result<Lent> {
        let (shared, Borrow { shard, at_least, takes_damaged }) = (&self.shared, request);
        let key = (borrower, shard);
        // It is checked again below. Checking now spares a flush for a borrower that is turned away.
        self.check_room(&self.loans.lock(), key, takes_damaged)?;
        let is_out_of_service = shared.replica(shard).is_some_and(|replica| replica.store().is_none());
        let checkpoint = Arc::new(if takes_damaged && is_out_of_service {
            self.checkpoint_of_damaged(shard).await?
        } else {
            checkpoint(shared, shard, at_least).await?
        });

        let id = shared.env.random.u64();
        let lent = Lent { loan: id, commit: checkpoint.commit(), files: checkpoint.files() };
        let mut loans = self.loans.lock();
        self.check_room(&loans, key, takes_damaged)?;
        let now = Instant::now();
        let exclusive_until = self.ever_lent.lock().insert(key).then_some(now + EXCLUSIVE_IDLE_MAX);
        loans.insert(key, Loan { id, checkpoint, last_read: now, exclusive_until, waits_until: now });
        shared.env.tasks.spawn_essential(self.clone().end_when_idle(key, id)).detach();
        Ok(lent)
    }

    /// Of the shard's folder that has synced the most.
    async fn checkpoint_of_damaged(&self, shard: ShardId) -> Result<Checkpoint> {
        let disk = self.shared.env.disk.clone();
        let newest = move || {
            let folders = folders::list(&disk).ok()?.into_iter().filter(|folder| folder.shard == shard);
            let checkpoints =
                folders.filter_map(|folder| Checkpoint::of_damaged(&disk, &folder.path(), shard).ok());
            checkpoints.max_by_key(Checkpoint::commit)
        };
        let newest = self.shared.env.tasks.blocking(newest).await;
        newest.ok_or_else(|| self.shared.cannot_serve(shard, "nothing of it can be read"))
    }

    /// Fails if there are too many loans beside the one that `key` names, or an exclusive one of its shard. A repair
    /// does not wait for that, since it may need this very replica's files.
    fn check_room(
        &self,
        loans: &BTreeMap<(NodeId, ShardId), Loan>,
        key: (NodeId, ShardId),
        is_repair: bool,
    ) -> Result<()> {
        let others = || loans.iter().filter(|&(&other, _)| other != key);
        let of_shard = || others().filter(|(other, _)| other.1 == key.1).map(|(_, loan)| loan);
        let is_full = others().count() >= LOANS_MAX || of_shard().count() >= LOANS_PER_SHARD_MAX;
        if is_full || (!is_repair && of_shard().any(Loan::is_exclusive)) {
            return Err(Error::Overloaded(format!(
                "node {} is lending all that it can",
                self.shared.env.node
            )));
        }
        Ok(())
    }

    async fn read(self: Arc<Self>, borrower: NodeId, request: ReadChunk) -> Result<Bytes> {
        let (ReadChunk { shard, loan: id, name, offset }, env) = (request, &self.shared.env);
        let checkpoint = match self.loans.lock().get_mut(&(borrower, shard)) {
            Some(loan) if loan.id == id => {
                loan.last_read = Instant::now();
                loan.checkpoint.clone()
            }
            _ => return Err(self.shared.cannot_serve(shard, "the loan has lapsed")),
        };
        // Once as read, and once as sent.
        let _memory = env.memory.reserve(Pool::Background, 2 * CHUNK_BYTES).await?;
        let (read, bytes) = (checkpoint.clone(), self.chunk_bytes(copy::STREAMS_MAX) as usize);
        let chunk = env.tasks.blocking(move || read.read_at(&name, offset, bytes)).await?;
        let paid_at = self.pace.book(chunk.len() as u64);
        if let Some(loan) = self.loans.lock().get_mut(&(borrower, shard)) {
            loan.note_wait(paid_at);
        }
        sleep_until(paid_at).await;
        copy::give_way_in_copy(&self.shared, shard, borrower, chunk.len() as u64).await;
        if let Some(loan) = self.loans.lock().get_mut(&(borrower, shard)) {
            loan.last_read = Instant::now();
        }
        Ok(chunk.into())
    }

    async fn read_staged(self: Arc<Self>, request: ReadStaged) -> Result<StagedChunk> {
        let (ReadStaged { load, shard, name, offset }, env) = (request, &self.shared.env);
        let _memory = env.memory.reserve(Pool::Background, 2 * CHUNK_BYTES).await?;
        let (disk, bytes) = (env.disk.clone(), self.chunk_bytes(1));
        let read = move || -> Result<_> {
            let file = crate::load::open_staged(&disk, load, shard, &name)?;
            let file_bytes = file.len()?;
            let mut chunk = vec![0; file_bytes.saturating_sub(offset).min(bytes) as usize];
            file.read_at(offset, &mut chunk)?;
            Ok(StagedChunk { file_bytes, chunk: chunk.into() })
        };
        let reply = env.tasks.blocking(read).await?;
        self.pace.spend(reply.chunk.len() as u64).await;
        copy::give_way(&self.shared, reply.chunk.len() as u64).await;
        Ok(reply)
    }

    /// At a slow pace a whole chunk would outlast the borrower's patience, and the copy would start again for ever.
    fn chunk_bytes(&self, streams: usize) -> u64 {
        (self.shared.settings.copy_bytes_per_second / streams as u64).clamp(1, CHUNK_BYTES as u64)
    }

    async fn end_when_idle(self: Arc<Self>, key: (NodeId, ShardId), id: u64) {
        loop {
            sleep(LOAN_IDLE_MAX).await;
            if self.end_if(key, id, Loan::is_idle) {
                return;
            }
        }
    }

    /// Says whether the loan is over, for whatever reason.
    fn end_if(&self, key: (NodeId, ShardId), id: u64, should_end: impl Fn(&Loan) -> bool) -> bool {
        let mut loans = self.loans.lock();
        match loans.get(&key).filter(|loan| loan.id == id) {
            Some(loan) => should_end(loan) && loans.remove(&key).is_some(),
            None => true,
        }
    }
}
