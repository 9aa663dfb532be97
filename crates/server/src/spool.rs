//! Where an answer waits until it is whole.
//!
//! No way of reporting a failure after `200` reaches every client, so the status line is sent only when the
//! last row is here. That also lets the engine start again on other replicas, unseen, and frees the cluster
//! before a slow client has read a byte. The start of an answer is kept in reserved memory. What does not fit
//! goes to a file without a name, which cannot outlive its answer even if the node is killed. Each chunk is
//! written while the next is being made.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use axum::body::Body;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use hexad_model::{Error, Result};
use hexad_runtime::{Env, File, Pool, Reservation};

const FOLDER: &str = "spool";
const READ_BYTES: usize = 256 << 10;
/// Spools leave this much of the disk to the log and the shards.
const DISK_BYTES_LEFT_MIN: u64 = 256 << 20;
const DISK_CHECK_INTERVAL_BYTES: u64 = 32 << 20;

/// What a node's spools share.
pub struct Spools {
    env: Env,
    disk_bytes: AtomicU64,
    disk_bytes_max: u64,
}

impl Spools {
    pub fn new(env: &Env, disk_bytes_max: u64) -> Result<Arc<Self>> {
        env.disk.remove_dir(FOLDER)?;
        env.disk.create_dir(FOLDER)?;
        Ok(Arc::new(Self { env: env.clone(), disk_bytes: AtomicU64::new(0), disk_bytes_max }))
    }

    pub fn disk_bytes(&self) -> u64 {
        self.disk_bytes.load(Relaxed)
    }

    pub fn open(self: &Arc<Self>) -> Spool {
        Spool {
            spools: self.clone(),
            chunks: VecDeque::new(),
            reservation: self.env.memory.empty(Pool::Client),
            file: None,
            writing: None,
            file_bytes: 0,
            len_bytes: 0,
        }
    }

    /// Large answers stop short of filling the pool, so that small requests always find room.
    fn has_memory_for(&self, bytes: usize) -> bool {
        let memory = &self.env.memory;
        memory.used(Pool::Client) + bytes <= memory.limit(Pool::Client) / 4 * 3
    }

    fn nameless_file(&self) -> Result<File> {
        let path = format!("{FOLDER}/{:016x}", self.env.random.u64());
        let file = self.env.disk.create(&path)?;
        self.env.disk.remove(&path)?;
        Ok(file)
    }
}

pub struct Spool {
    spools: Arc<Spools>,
    chunks: VecDeque<Vec<u8>>,
    reservation: Reservation,
    /// What follows the chunks.
    file: Option<Arc<File>>,
    /// It has the file meanwhile.
    writing: Option<BoxFuture<'static, Result<Arc<File>>>>,
    file_bytes: u64,
    len_bytes: u64,
}

impl Spool {
    /// The spool can be read once the last chunk is in.
    pub async fn push(&mut self, chunk: Vec<u8>, is_last: bool) -> Result<()> {
        let pushed = async {
            self.keep(chunk).await?;
            if is_last { self.finish_writing().await } else { Ok(()) }
        };
        pushed.await.map_err(|error| match error {
            Error::Disk(reason) => Error::OverBudget(format!("the answer cannot be spooled: {reason}")),
            other => other,
        })
    }

    async fn keep(&mut self, chunk: Vec<u8>) -> Result<()> {
        let is_small_start = self.len_bytes == 0 && chunk.capacity() < READ_BYTES / 8;
        self.len_bytes += chunk.len() as u64;
        let may_stay =
            self.file_bytes == 0 && (is_small_start || self.spools.has_memory_for(chunk.capacity()));
        if may_stay && self.reservation.try_grow(chunk.capacity()) {
            self.chunks.push_back(chunk);
            return Ok(());
        }
        self.finish_writing().await?;
        self.start_writing(chunk)
    }

    async fn finish_writing(&mut self) -> Result<()> {
        if let Some(writing) = self.writing.take() {
            self.file = Some(writing.await?);
        }
        Ok(())
    }

    fn start_writing(&mut self, chunk: Vec<u8>) -> Result<()> {
        let (spools, file, bytes) = (self.spools.clone(), self.file.take(), chunk.len() as u64);
        let check_disk = self.file_bytes % DISK_CHECK_INTERVAL_BYTES + bytes >= DISK_CHECK_INTERVAL_BYTES;
        self.file_bytes += bytes;
        if spools.disk_bytes.fetch_add(bytes, Relaxed) + bytes > spools.disk_bytes_max {
            let most = spools.disk_bytes_max;
            return Err(Error::Disk(format!("this node's spools hold {most} bytes; try stream=true")));
        }
        let write = move || {
            if check_disk && spools.env.disk.free_bytes()? < DISK_BYTES_LEFT_MIN {
                return Err(Error::Disk("the disk is nearly full; try stream=true".into()));
            }
            let file = file.map_or_else(|| spools.nameless_file().map(Arc::new), Ok)?;
            file.append(&chunk).map(|()| file)
        };
        let tasks = self.spools.env.tasks.clone();
        let mut writing = async move { tasks.blocking(write).await }.boxed();
        // The first poll hands it to a thread. A spawned task would not start until this one paused.
        match writing.as_mut().now_or_never() {
            Some(file) => self.file = Some(file?),
            None => self.writing = Some(writing),
        }
        Ok(())
    }

    /// Whether a chunk is on its way to the file.
    pub fn is_writing(&self) -> bool {
        self.writing.is_some()
    }

    pub fn len_bytes(&self) -> u64 {
        self.len_bytes
    }

    /// Memory is given back as the client reads.
    pub fn into_body(self) -> Body {
        Body::from_stream(futures::stream::try_unfold((self, 0), async |(mut spool, offset)| {
            if let Some(chunk) = spool.chunks.pop_front() {
                spool.reservation.shrink(chunk.capacity());
                return Ok(Some((Bytes::from(chunk), (spool, offset))));
            }
            let Some(file) = spool.file.clone().filter(|_| offset < spool.file_bytes) else {
                return Ok(None);
            };
            if offset == 0 {
                spool.reservation.force_grow(READ_BYTES);
            }
            let mut chunk = vec![0; (spool.file_bytes - offset).min(READ_BYTES as u64) as usize];
            let read = move || file.read_at(offset, &mut chunk).map(|()| chunk);
            let chunk = spool.spools.env.tasks.blocking(read).await?;
            let offset = offset + chunk.len() as u64;
            Ok::<_, Error>(Some((Bytes::from(chunk), (spool, offset))))
        }))
    }
}

impl Drop for Spool {
    fn drop(&mut self) {
        self.spools.disk_bytes.fetch_sub(self.file_bytes, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CHUNK_BYTES: usize = 100_000;

    #[tokio::test]
    async fn an_answer_larger_than_memory_comes_back_whole_and_leaves_nothing() {
        let folder = tempfile::tempdir().unwrap();
        let env = Env::offline(1, folder.path(), 128 << 20).unwrap();
        let spools = Spools::new(&env, 64 << 20).unwrap();
        let mut spool = spools.open();
        let mut expected = Vec::new();
        for byte in 0..=255 {
            expected.extend(vec![byte; CHUNK_BYTES]);
            spool.push(vec![byte; CHUNK_BYTES], byte == 255).await.unwrap();
        }
        assert!(spools.disk_bytes() > 0 && env.memory.used(Pool::Client) > 0);
        assert_eq!(env.disk.list(FOLDER).unwrap(), [""; 0]);
        assert_eq!(spool.len_bytes(), expected.len() as u64);
        assert!(axum::body::to_bytes(spool.into_body(), usize::MAX).await.unwrap() == expected);
        assert_eq!((spools.disk_bytes(), env.memory.used(Pool::Client)), (0, 0));
    }

    #[tokio::test]
    async fn an_answer_larger_than_the_quota_is_refused() {
        let folder = tempfile::tempdir().unwrap();
        let env = Env::offline(1, folder.path(), 128 << 20).unwrap();
        let spools = Spools::new(&env, 1 << 20).unwrap();
        let mut spool = spools.open();
        let fill = async {
            for _ in 0..256 {
                spool.push(vec![0; CHUNK_BYTES], false).await?;
            }
            Ok(())
        };
        assert!(matches!(fill.await, Err(Error::OverBudget(_))));
        drop(spool);
        assert_eq!(spools.disk_bytes(), 0);
    }
}
