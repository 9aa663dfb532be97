//! Lending a checkpoint to a peer that is building a replica.
//!
//! A loan pins the checkpoint's files, so that compaction cannot take them away in mid-copy. Pinned files hold
//! disk space, so a loan lapses soon after its borrower stops reading. The staged files of a bulk load are lent
//! too, at the same pace. They need no loan, since a node keeps them while a peer is behind.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use hexad_log::LoadId;
use hexad_model::{Commit, Error, NodeId, Result, ShardId};
use hexad_runtime::{Message, Pool, TrafficClass};
use hexad_store::Checkpoint;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::pace::Pace;
use super::{Shared, folders, upkeep};

const CHUNK_BYTES: usize = 512 << 10;
const LOANS_MAX: usize = 8;
/// Borrowers share the lender's pace, so a crowd would all finish late while the shard's other replicas stood idle.
/// Those that are turned away ask another, and the first to finish become lenders themselves. Two are allowed, so
/// that a slow one cannot keep the rest waiting.
const LOANS_PER_SHARD_MAX: usize = 2;
const LOAN_IDLE_MAX: Duration = Duration::from_secs(20);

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
}

struct Loan {
    id: u64,
    checkpoint: Arc<Checkpoint>,
    last_read: Instant,
}

impl Loan {
    /// A borrower that waits for the lender's pace is not idle. Its call holds the checkpoint meanwhile.
    fn is_idle(&self) -> bool {
        Arc::strong_count(&self.checkpoint) == 1 && self.last_read.elapsed() >= LOAN_IDLE_MAX
    }
}

pub(super) fn serve(shared: &Arc<Shared>) {
    let pace = Pace::new(shared.settings.copy_bytes_per_second);
    let lender = Arc::new(Lender { shared: shared.clone(), pace, loans: Mutex::default() });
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

impl Lender {
    async fn lend(self: Arc<Self>, borrower: NodeId, request: Borrow) -> Result<Lent> {
        let (shared, Borrow { shard, at_least, takes_damaged }) = (&self.shared, request);
        let key = (borrower, shard);
        // It is checked again below. Checking now spares a flush for a borrower that is turned away.
        self.check_room(&self.loans.lock(), key)?;
        let is_out_of_service = shared.replica(shard).is_some_and(|replica| replica.store().is_none());
        let checkpoint = Arc::new(if takes_damaged && is_out_of_service {
            self.checkpoint_of_damaged(shard).await?
        } else {
            self.checkpoint(shard, at_least).await?
        });

        let id = shared.env.random.u64();
        let lent = Lent { loan: id, commit: checkpoint.commit(), files: checkpoint.files() };
        let mut loans = self.loans.lock();
        self.check_room(&loans, key)?;
        loans.insert(key, Loan { id, checkpoint, last_read: Instant::now() });
        shared.env.tasks.spawn(self.clone().end_when_idle(key, id)).detach();
        Ok(lent)
    }

    async fn checkpoint(&self, shard: ShardId, at_least: Commit) -> Result<Checkpoint> {
        let shared = &self.shared;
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

    /// Fails if there are too many loans beside the one that `key` names.
    fn check_room(&self, loans: &BTreeMap<(NodeId, ShardId), Loan>, key: (NodeId, ShardId)) -> Result<()> {
        let others = || loans.keys().filter(|&&other| other != key);
        if others().count() >= LOANS_MAX || others().filter(|it| it.1 == key.1).count() >= LOANS_PER_SHARD_MAX
        {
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
        let (read, bytes) = (checkpoint.clone(), self.chunk_bytes() as usize);
        let chunk = env.tasks.blocking(move || read.read_at(&name, offset, bytes)).await?;
        self.pace.spend(chunk.len() as u64).await;
        if let Some(loan) = self.loans.lock().get_mut(&(borrower, shard)) {
            loan.last_read = Instant::now();
        }
        Ok(chunk.into())
    }

    async fn read_staged(self: Arc<Self>, request: ReadStaged) -> Result<StagedChunk> {
        let (ReadStaged { load, shard, name, offset }, env) = (request, &self.shared.env);
        let _memory = env.memory.reserve(Pool::Background, 2 * CHUNK_BYTES).await?;
        let (disk, bytes) = (env.disk.clone(), self.chunk_bytes());
        let read = move || -> Result<_> {
            let file = crate::load::open_staged(&disk, load, shard, &name)?;
            let file_bytes = file.len()?;
            let mut chunk = vec![0; file_bytes.saturating_sub(offset).min(bytes) as usize];
            file.read_at(offset, &mut chunk)?;
            Ok(StagedChunk { file_bytes, chunk: chunk.into() })
        };
        let reply = env.tasks.blocking(read).await?;
        self.pace.spend(reply.chunk.len() as u64).await;
        Ok(reply)
    }

    /// At a slow pace a whole chunk would outlast the borrower's patience, and the copy would start again for ever.
    fn chunk_bytes(&self) -> u64 {
        self.shared.settings.copy_bytes_per_second.clamp(1, CHUNK_BYTES as u64)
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
