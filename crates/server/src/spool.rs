//! Where an answer, or a request's body, waits until it is whole.
//!
//! No way of reporting a failure after `200` reaches every client, so the status line is sent only when the
//! last row is here. That also lets the engine start again on other replicas, unseen, and frees the cluster
//! before a slow client has read a byte. The start of an answer is kept in reserved memory. What does not fit
//! goes to a [`ScratchFile`]. Each chunk is written while the next is being made. Large batches of rows stay [unwritten](UnwrittenRows)
//! until they are read.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::Duration;

use axum::body::Body;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use hexad_model::{Error, Result};
use hexad_runtime::{Env, Pool, Reservation, ScratchFile};
use tokio::time::timeout;
use xxhash_rust::xxh3::Xxh3Default;

use crate::connections::{Connection, Hold, Resource};
use crate::results::UnwrittenRows;
use crate::sink::{CHUNK_BYTES, CHUNK_CAPACITY_BYTES};

const FOLDER: &str = "spool";
/// The file is read back in the first of these sizes that there is memory for, and otherwise in small pieces.
const READ_BYTES: [usize; 2] = [1 << 20, 256 << 10];
/// Handing a write to another thread costs about as much as writing 100 kB, so chunks are written this many at a time
/// if there is memory for them to wait in.
const CHUNKS_PER_WRITE: usize = 8;
/// A first chunk of less than this is never written to disk. It counts among its connection's buffers.
pub const SMALL_BYTES: usize = 32 << 10;
/// Spools leave this much of the disk to the log and the shards.
const DISK_BYTES_LEFT_MIN: u64 = 256 << 20;
const DISK_CHECK_INTERVAL_BYTES: u64 = 32 << 20;
/// A read that has waited this long, or a multiple of it, is given up if the disk is sick.
const READ_PATIENCE: Duration = Duration::from_secs(3);

/// What a node's spools share.
pub struct Spools {
    env: Env,
    memory_bytes: AtomicUsize,
    disk_bytes: AtomicU64,
    disk_bytes_max: u64,
}

impl Spools {
    pub fn new(env: &Env, disk_bytes_max: u64) -> Result<Arc<Self>> {
        env.disk.remove_dir(FOLDER)?;
        // A node on a full disk still serves reads, and most of them need no file.
        if let Err(error) = env.disk.create_dir(FOLDER) {
            tracing::warn!(%error, "nothing can be spooled until the disk has room");
        }
        Ok(Arc::new(Self {
            env: env.clone(),
            memory_bytes: AtomicUsize::new(0),
            disk_bytes: AtomicU64::new(0),
            disk_bytes_max,
        }))
    }

    pub fn disk_bytes(&self) -> u64 {
        self.disk_bytes.load(Relaxed)
    }

    /// What the spool takes is counted against `connection`, which may be closed for it if its client is slow.
    pub fn open(self: &Arc<Self>, connection: &Connection) -> Spool {
        Spool {
            small_chunk: connection.hold(Resource::BufferBytes, 0),
            disk_space: connection.hold(Resource::SpoolBytes, 0),
            read_bytes: 0,
            sent_chunk_bytes: 0,
            spools: self.clone(),
            chunks: VecDeque::new(),
            reservation: self.env.memory.empty(Pool::Client),
            file: None,
            writing: None,
            unwritten: Vec::new(),
            file_bytes: 0,
            checksums: None,
            len_bytes: 0,
        }
    }

    /// A response whose `body` waits in a spool. The caller need have memory for the body only until this returns.
    pub async fn respond_with(self: &Arc<Self>, connection: &Connection, body: Vec<u8>) -> Result<Response> {
        let mut spool = self.open(connection);
        spool.push(body, true).await?;
        Ok(([(header::CONTENT_LENGTH, spool.len_bytes())], spool.into_body()).into_response())
    }

    /// Spools stop short of filling the pool, so that requests always find room however slow other clients are.
    fn has_memory_for(&self, bytes: usize) -> bool {
        let limit = self.env.memory.limit(Pool::Client);
        self.env.memory.used(Pool::Client) + bytes <= limit / 4 * 3
            && self.memory_bytes.load(Relaxed) + bytes <= limit / 8 * 3
    }

    /// For memory that only saves time, and is held only while the disk is at work.
    fn has_spare_memory_for(&self, bytes: usize) -> bool {
        self.env.memory.used(Pool::Client) + bytes <= self.env.memory.limit(Pool::Client) / 2
    }

    fn new_file(&self) -> Result<ScratchFile> {
        let path = format!("{FOLDER}/{:016x}", self.env.random.u64());
        let file = ScratchFile::create(self.env.disk.clone(), path)?;
        file.try_unlink().map(|()| file)
    }
}

/// A disk that fails is this node's fault and not the request's, and no shard is out of reach.
fn blame_node(error: Error) -> Error {
    match error {
        Error::Disk(reason) | Error::Corrupt(reason) => {
            Error::Exhausted(format!("this node cannot spool it: {reason}; try another node, or stream=true"))
        }
        other => other,
    }
}

pub struct Spool {
    spools: Arc<Spools>,
    chunks: VecDeque<Held>,
    reservation: Reservation,
    small_chunk: Hold,
    disk_space: Hold,
    /// What follows the chunks.
    file: Option<Arc<ScratchFile>>,
    /// It has the file meanwhile.
    writing: Option<BoxFuture<'static, Result<Arc<ScratchFile>>>>,
    /// Chunks that go to the file with the next write, each with its memory.
    unwritten: Vec<(Vec<u8>, Reservation)>,
    file_bytes: u64,
    /// Boxed, since most spools have no file.
    checksums: Option<Box<Checksums>>,
    len_bytes: u64,
    /// How much of the file has been read back.
    read_bytes: u64,
    sent_chunk_bytes: usize,
}

/// A part of a spool that is in memory.
enum Held {
    Chunk(Vec<u8>),
    Rows { rows: Box<UnwrittenRows>, reserved_bytes: usize },
}

/// Of what has been written to a spool's file, and of what has been read back.
#[derive(Default)]
struct Checksums {
    written: Xxh3Default,
    read: Xxh3Default,
}

impl Spool {
    /// The spool can be read once the last chunk is in.
    pub async fn push(&mut self, chunk: Vec<u8>, is_last: bool) -> Result<()> {
        let pushed = async {
            self.keep(chunk, is_last).await?;
            if is_last { self.finish_writing().await } else { Ok(()) }
        };
        pushed.await.map_err(blame_node)
    }

    /// Takes the `rows` that make `text_bytes` and take `held_bytes` until then, if it has the memory for either. So an answer
    /// goes to the disk, and counts against its quota, as it would as text.
    pub fn try_push_rows(
        &mut self,
        text_bytes: usize,
        held_bytes: usize,
        rows: impl FnOnce() -> UnwrittenRows,
    ) {
        let reserved_bytes = text_bytes.max(held_bytes + CHUNK_CAPACITY_BYTES);
        if self.file_bytes == 0 && self.try_reserve(reserved_bytes) {
            self.len_bytes += text_bytes as u64;
            self.chunks.push_back(Held::Rows { rows: Box::new(rows()), reserved_bytes });
        }
    }

    async fn keep(&mut self, chunk: Vec<u8>, is_last: bool) -> Result<()> {
        let is_small_start = self.len_bytes == 0 && chunk.capacity() < SMALL_BYTES;
        self.len_bytes += chunk.len() as u64;
        if is_small_start {
            self.small_chunk.resize(chunk.capacity() as u64);
        } else if self.file_bytes > 0 || !self.try_reserve(chunk.capacity()) {
            // The chunks at the start have filled the spools' share of memory, so these take from the rest of the pool.
            let may_wait = self.file_bytes > 0 && !is_last && self.unwritten.len() + 1 < CHUNKS_PER_WRITE;
            let mut memory = self.spools.env.memory.empty(Pool::Client);
            if may_wait
                && self.spools.has_spare_memory_for(chunk.capacity())
                && memory.try_grow(chunk.capacity())
            {
                self.unwritten.push((chunk, memory));
                return Ok(());
            }
            self.finish_writing().await?;
            return self.start_writing(chunk);
        }
        self.chunks.push_back(Held::Chunk(chunk));
        Ok(())
    }

    fn try_reserve(&mut self, bytes: usize) -> bool {
        let is_reserved = self.spools.has_memory_for(bytes) && self.reservation.try_grow(bytes);
        if is_reserved {
            self.spools.memory_bytes.fetch_add(bytes, Relaxed);
        }
        is_reserved
    }

    fn release(&mut self, bytes: usize) {
        self.spools.memory_bytes.fetch_sub(bytes.min(self.reservation.bytes()), Relaxed);
        self.reservation.shrink(bytes);
    }

    async fn finish_writing(&mut self) -> Result<()> {
        if let Some(writing) = self.writing.take() {
            self.file = Some(writing.await?);
        }
        Ok(())
    }

    fn start_writing(&mut self, chunk: Vec<u8>) -> Result<()> {
        let mut chunks = std::mem::take(&mut self.unwritten);
        chunks.push((chunk, self.spools.env.memory.empty(Pool::Client)));
        let bytes = chunks.iter().map(|(chunk, _)| chunk.len() as u64).sum();
        let checksums = self.checksums.get_or_insert_default();
        chunks.iter().for_each(|(chunk, _)| checksums.written.update(chunk));
        let (spools, file) = (self.spools.clone(), self.file.take());
        let check_disk = self.file_bytes % DISK_CHECK_INTERVAL_BYTES + bytes >= DISK_CHECK_INTERVAL_BYTES;
        self.file_bytes += bytes;
        self.disk_space.resize(self.file_bytes);
        if spools.disk_bytes.fetch_add(bytes, Relaxed) + bytes > spools.disk_bytes_max {
            let most = spools.disk_bytes_max;
            return Err(Error::OverBudget(format!(
                "there is no room to spool it: this node's spools hold {most} bytes; try stream=true"
            )));
        }
        let write = move || {
            if check_disk && spools.env.disk.free_bytes()? < DISK_BYTES_LEFT_MIN {
                return Err(Error::Disk("the disk is nearly full; try stream=true".into()));
            }
            let file = file.map_or_else(|| spools.new_file().map(Arc::new), Ok)?;
            chunks.into_iter().try_for_each(|(chunk, _memory)| file.append(&chunk)).map(|()| file)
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

    /// How much of it is on disk.
    pub fn file_bytes(&self) -> u64 {
        self.file_bytes
    }

    pub fn len_bytes(&self) -> u64 {
        self.len_bytes
    }

    /// Reads the next piece back, and gives up its memory.
    pub async fn next_chunk(&mut self) -> Result<Option<Vec<u8>>> {
        if let Some((chunk, reserved_bytes)) = self.take_held() {
            // Each chunk is counted until the next is asked for, since a slow reader keeps it that long.
            let sent_bytes = std::mem::replace(&mut self.sent_chunk_bytes, reserved_bytes);
            self.release(sent_bytes);
            return Ok(Some(chunk));
        }
        let Some(file) = self.file.clone().filter(|_| self.read_bytes < self.file_bytes) else {
            return Ok(None);
        };
        self.release(usize::MAX);
        let piece_bytes =
            READ_BYTES.into_iter().find(|&bytes| self.try_reserve(bytes)).unwrap_or(SMALL_BYTES / 2);
        let offset = self.read_bytes;
        let mut chunk = vec![0; (self.file_bytes - offset).min(piece_bytes as u64) as usize];
        self.read_bytes += chunk.len() as u64;
        let read = move || file.read_at(offset, &mut chunk).map(|()| chunk);
        let spools = self.spools.clone();
        let env = &spools.env;
        let mut reading = pin!(env.tasks.blocking(read));
        // An answer is read back after its request's timeout has ceased to count, so nothing else would end this wait.
        loop {
            if let Ok(chunk) = timeout(READ_PATIENCE, reading.as_mut()).await {
                return chunk.and_then(|chunk| self.checked(chunk)).map(Some).map_err(blame_node);
            }
            if let Some(sickness) = env.disk.sickness() {
                return Err(blame_node(Error::Disk(sickness.reason)));
            }
        }
    }

    /// The next chunk from memory, and how much of the reservation goes with it.
    fn take_held(&mut self) -> Option<(Vec<u8>, usize)> {
        match self.chunks.pop_front()? {
            Held::Chunk(chunk) => {
                let reserved_bytes = chunk.capacity();
                Some((chunk, reserved_bytes))
            }
            Held::Rows { mut rows, reserved_bytes } => {
                let mut chunk = Vec::with_capacity(CHUNK_CAPACITY_BYTES);
                if !rows.write_some(&mut chunk, CHUNK_BYTES) {
                    return Some((chunk, reserved_bytes));
                }
                self.chunks.push_front(Held::Rows { rows, reserved_bytes });
                Some((chunk, 0))
            }
        }
    }

    /// Holds the file's last piece back if any of it has changed. An answer then falls short of its `Content-Length`.
    fn checked(&mut self, piece: Vec<u8>) -> Result<Vec<u8>> {
        let checksums = self.checksums.get_or_insert_default();
        checksums.read.update(&piece);
        if self.read_bytes == self.file_bytes && checksums.read.digest() != checksums.written.digest() {
            return Err(Error::Corrupt("its disk gave back other bytes than were written".into()));
        }
        Ok(piece)
    }

    /// All that has been pushed, to be read any number of times. The spool counts it for as long as it is kept.
    pub fn take_contents(&mut self) -> Contents {
        let written = self.checksums.as_ref().map_or(0, |checksums| checksums.written.digest());
        Contents {
            chunks: std::iter::from_fn(|| self.take_held()).map(|(chunk, _)| chunk.into()).collect(),
            file: self.file.clone().map(|file| (file, 0..self.file_bytes, written)),
            checksum: Box::default(),
        }
    }

    /// Memory is given back as the client reads.
    pub fn into_body(self) -> Body {
        Body::from_stream(futures::stream::try_unfold(self, async |mut spool| {
            Ok::<_, Error>(spool.next_chunk().await?.map(|chunk| (Bytes::from(chunk), spool)))
        }))
    }
}

/// The rest of a spool. Reading it blocks, and fails at the end if its file has changed.
#[derive(Clone)]
pub struct Contents {
    chunks: VecDeque<Bytes>,
    /// With what is left to read, and the checksum of it all.
    file: Option<(Arc<ScratchFile>, Range<u64>, u64)>,
    checksum: Box<Xxh3Default>,
}

impl Contents {
    pub fn len_bytes(&self) -> u64 {
        let in_file = self.file.as_ref().map_or(0, |(_, rest, _)| rest.end - rest.start);
        in_file + self.chunks.iter().map(|chunk| chunk.len() as u64).sum::<u64>()
    }
}

impl From<Bytes> for Contents {
    fn from(bytes: Bytes) -> Self {
        Self { chunks: [bytes].into(), file: None, checksum: Box::default() }
    }
}

impl io::Read for Contents {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.chunks.pop_front_if(|chunk| chunk.is_empty()).is_some() {}
        if let Some(chunk) = self.chunks.front_mut() {
            return (&chunk.split_to(chunk.len().min(buffer.len()))[..]).read(buffer);
        }
        let Some((file, rest, written)) = &mut self.file else { return Ok(0) };
        let len = (rest.end - rest.start).min(buffer.len() as u64) as usize;
        file.read_at(rest.start, &mut buffer[..len]).map_err(io::Error::other)?;
        self.checksum.update(&buffer[..len]);
        rest.start += len as u64;
        if rest.is_empty() && self.checksum.digest() != *written {
            return Err(io::Error::other("this node's disk gave back other bytes than were written"));
        }
        Ok(len)
    }
}

impl Drop for Spool {
    fn drop(&mut self) {
        self.spools.disk_bytes.fetch_sub(self.file_bytes, Relaxed);
        self.spools.memory_bytes.fetch_sub(self.reservation.bytes(), Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use hexad_runtime::sim::{self, ReadFaults};

    use super::*;
    use crate::connections::tests::lone_connection;

    const CHUNK_BYTES: usize = 100_000;

    #[tokio::test]
    async fn an_answer_larger_than_memory_comes_back_whole_and_leaves_nothing() {
        let folder = tempfile::tempdir().unwrap();
        let env = Env::offline(1, folder.path(), 128 << 20).unwrap();
        let spools = Spools::new(&env, 64 << 20).unwrap();
        let mut spool = spools.open(&lone_connection());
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
    async fn answers_that_are_read_slowly_leave_memory_for_requests() {
        let folder = tempfile::tempdir().unwrap();
        let env = Env::offline(1, folder.path(), 128 << 20).unwrap();
        let (spools, mut half_read) = (Spools::new(&env, 1 << 30).unwrap(), Vec::new());
        for _ in 0..200 {
            let mut spool = spools.open(&lone_connection());
            spool.push(vec![0; 3 * CHUNK_BYTES], true).await.unwrap();
            spool.next_chunk().await.unwrap();
            half_read.push(spool);
        }
        assert!(env.memory.used(Pool::Client) < env.memory.limit(Pool::Client) / 2);
    }

    #[tokio::test]
    async fn a_disk_that_fails_is_not_held_against_the_request() {
        let folder = tempfile::tempdir().unwrap();
        let env = Env::offline(1, folder.path(), 128 << 20).unwrap();
        let spools = Spools::new(&env, u64::MAX).unwrap();
        // A folder that is only missing would be made again.
        std::fs::remove_dir(folder.path().join(FOLDER)).unwrap();
        std::fs::write(folder.path().join(FOLDER), "").unwrap();
        let error = spools.open(&lone_connection()).push(vec![0; 16 << 20], true).await.unwrap_err();
        assert_eq!(crate::Problem::from(error).status, 429);
    }

    #[test]
    fn a_body_that_cannot_be_read_back_is_no_outage() {
        sim::run(1, async |world| {
            let spools = Spools::new(&world.start_with_memory(1, 128 << 20), u64::MAX).unwrap();
            let mut spool = spools.open(&lone_connection());
            spool.push(vec![0; 16 << 20], true).await.unwrap();
            world.disk(1).fail_reads(ReadFaults::Random(1.0));
            assert_eq!(crate::Problem::from(spool.next_chunk().await.unwrap_err()).status, 429);

            // The file ends too soon.
            world.disk(1).fail_reads(ReadFaults::None);
            spool.read_bytes = spool.file_bytes;
            spool.file_bytes += 1;
            assert_eq!(crate::Problem::from(spool.next_chunk().await.unwrap_err()).status, 429);
        });
    }

    #[test]
    fn a_file_that_has_changed_is_not_read_back_whole() {
        sim::run(1, async |world| {
            let spools = Spools::new(&world.start_with_memory(1, 128 << 20), u64::MAX).unwrap();
            let mut spool = spools.open(&lone_connection());
            let mut bytes = vec![0; 16 << 20];
            spool.push(bytes.clone(), true).await.unwrap();
            bytes[1] = 1;
            let changed = spools.new_file().unwrap();
            changed.append(&bytes).unwrap();
            spool.file = Some(Arc::new(changed));
            let mut read_bytes = 0;
            let error = loop {
                match spool.next_chunk().await {
                    Ok(chunk) => read_bytes += chunk.expect("the change was not noticed").len(),
                    Err(error) => break error,
                }
            };
            assert!(read_bytes < bytes.len() && crate::Problem::from(error).status == 429);
        });
    }

    #[tokio::test]
    async fn an_answer_larger_than_the_quota_is_refused() {
        let folder = tempfile::tempdir().unwrap();
        let env = Env::offline(1, folder.path(), 128 << 20).unwrap();
        let spools = Spools::new(&env, 1 << 20).unwrap();
        let mut spool = spools.open(&lone_connection());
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
