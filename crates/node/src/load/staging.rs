//! Staged files wait in `loads/<load>/<shard>/`. One has its name only once it is whole, checked and synced.
//!
//! A confined load's file has an empty one beside it, whose name ends in `=` and the sum of its triples.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use hexad_log::{LoadId, Log};
use hexad_model::{Commit, Error, GraphTarget, Result, ShardId};
use hexad_runtime::{Disk, Env, File, MESSAGE_BYTES_MAX};
use hexad_store::ShardStore;

use super::Grant;
use super::confined::{Encoder, TripleSum};
use crate::Node;

pub(crate) const FOLDER: &str = "loads";

const NAME_BYTES_MAX: usize = 64;
pub(super) const BUFFER_BYTES: usize = 256 << 10;
/// What the HTTP library holds of an upload, beside our own buffer.
const CONNECTION_BYTES: usize = 512 << 10;
/// The memory for any upload.
pub(super) const UPLOAD_BYTES: usize = BUFFER_BYTES + CONNECTION_BYTES;
/// Far more than a loader has threads, each of which may send a dictionary. A folder is listed whole.
const FILES_PER_SHARD_MAX: usize = 4096;
/// Syncing as it goes keeps one huge sync from holding up the commit log's.
pub(super) const SYNC_EVERY_BYTES: u64 = 16 << 20;
/// A load leaves this much of the disk to the log and to the writes that were acknowledged already.
const FREE_BYTES_MIN: u64 = 64 << 20;
/// A term is held whole, and a few times over, by whatever reads or merges it. So it may be only this part of
/// the memory budget, which is a little more than the largest write.
const TERM_BUDGET_PARTS: usize = 50;

pub(crate) fn load_folder(load: LoadId) -> PathBuf {
    Path::new(FOLDER).join(load.to_string())
}

pub(super) fn shard_folder(load: LoadId, shard: ShardId) -> PathBuf {
    load_folder(load).join(shard.to_string())
}

fn is_staged_name(name: &str) -> bool {
    (1..=NAME_BYTES_MAX).contains(&name.len()) && name.bytes().all(|byte| byte.is_ascii_alphanumeric())
}

fn check_name(name: &str) -> Result<()> {
    if is_staged_name(name) {
        Ok(())
    } else {
        Err(Error::Invalid(format!("{name:?} cannot be a staged file")))
    }
}

/// The free bytes that a load needs to write so much more.
pub(crate) fn bytes_to_stage(size_bytes: u64) -> u64 {
    size_bytes.saturating_add(FREE_BYTES_MIN)
}

/// Fails unless a load may write so much more. This blocks.
pub(crate) fn check_room(disk: &Disk, size_bytes: u64) -> Result<()> {
    let free_bytes = disk.free_bytes()?;
    if free_bytes < bytes_to_stage(size_bytes) {
        return Err(Error::Disk(format!("no room for {size_bytes} bytes: {free_bytes} are free")));
    }
    Ok(())
}

/// The names of the whole, synced files. This blocks.
pub(crate) fn list(disk: &Disk, load: LoadId, shard: ShardId) -> Result<Vec<String>> {
    let folder = shard_folder(load, shard);
    let mut names = disk.list(&folder)?;
    names.retain(|name| is_staged_name(name));
    if !names.is_empty() {
        // An upload that was cut off may have named its file and not yet synced the name.
        disk.sync_dir(&folder)?;
    }
    Ok(names)
}

/// The files of a confined load, each with the sum of its triples.
pub(super) fn list_sums(disk: &Disk, load: LoadId, shard: ShardId) -> Result<BTreeMap<String, TripleSum>> {
    let files: BTreeSet<String> = list(disk, load, shard)?.into_iter().collect();
    let sum_of = |name: &String| {
        let (file, sum) = name.split_once('=')?;
        Some((files.get(file)?.clone(), sum.parse().ok()?))
    };
    Ok(disk.list(shard_folder(load, shard))?.iter().filter_map(sum_of).collect())
}

/// Every staged file that passes its checksums. This blocks.
pub(crate) fn intact_files(disk: &Disk) -> Result<Vec<(LoadId, ShardId, String)>> {
    let mut files = Vec::new();
    for load in disk.list(FOLDER)?.iter().filter_map(|name| name.parse().ok()) {
        for shard in disk.list(load_folder(load))?.iter().filter_map(|name| name.parse().ok()) {
            let folder = shard_folder(load, shard);
            for name in disk.list(&folder)?.into_iter().filter(|name| is_staged_name(name)) {
                match hexad_store::verify_file(disk, folder.join(&name), usize::MAX) {
                    Ok(()) => files.push((load, shard, name)),
                    Err(Error::Corrupt(_)) => {}
                    Err(error) => return Err(error),
                }
            }
        }
    }
    Ok(files)
}

/// This blocks.
pub(crate) fn is_staged(disk: &Disk, load: LoadId, shard: ShardId, name: &str) -> Result<bool> {
    Ok(is_staged_name(name) && disk.exists(shard_folder(load, shard).join(name))?)
}

/// This blocks.
pub(crate) fn open_staged(disk: &Disk, load: LoadId, shard: ShardId, name: &str) -> Result<File> {
    check_name(name)?;
    disk.open(shard_folder(load, shard).join(name))
}

/// The shards for which `load` has a folder here, and the size of all their files. This blocks.
pub(super) fn measure(disk: &Disk, load: LoadId) -> Result<(Vec<ShardId>, u64)> {
    let shards = Vec::from_iter(disk.list(load_folder(load))?.iter().filter_map(|name| name.parse().ok()));
    let mut bytes = 0;
    for &shard in &shards {
        for name in disk.list(shard_folder(load, shard))?.iter().filter(|name| is_staged_name(name)) {
            bytes += open_staged(disk, load, shard, name)?.len()?;
        }
    }
    Ok((shards, bytes))
}

/// Durably removes the staged files of every load that is not `kept`. This blocks.
pub(crate) fn remove_all_but(disk: &Disk, kept: &BTreeSet<LoadId>) -> Result<()> {
    let loads = disk.list(FOLDER)?.into_iter().filter_map(|name| name.parse().ok());
    loads.filter(|load| !kept.contains(load)).try_for_each(|load| disk.remove_dir(load_folder(load)))?;
    if disk.exists(FOLDER)? { disk.sync_dir(FOLDER) } else { Ok(()) }
}

/// Makes staged files part of `store` from `commit` on. It fails if this replica missed or lost any of them.
pub(crate) fn adopt(
    store: &ShardStore,
    commit: Commit,
    load: LoadId,
    files: &[String],
    clears: &[GraphTarget],
) -> Result<()> {
    files.iter().try_for_each(|name| check_name(name))?;
    let folder = shard_folder(load, store.shard());
    let paths: Vec<PathBuf> = files.iter().map(|name| folder.join(name)).collect();
    match store.adopt(commit, &paths, clears.iter().copied()) {
        // The other replicas' disks may be as full as this one, and every read of the shard needs the commit.
        Err(error @ Error::Disk(_)) => {
            store.adopt_in_memory(commit, &paths, clears.iter().copied()).or(Err(error))
        }
        adopted => adopted,
    }
}

/// A file on its way in. If it is dropped before [`Upload::finish`], nothing is left of it.
pub struct Upload {
    env: Env,
    partial: Arc<Partial>,
    buffer: Vec<u8>,
    unsynced_bytes: u64,
    /// In a confined load, this makes the file out of the bytes that come. Otherwise they are the file.
    encoder: Option<Box<Encoder>>,
    _memory: Grant,
}

/// The file under a name of its own, so that a repeated upload cannot mix its bytes with a stalled one's.
pub(crate) struct Partial {
    disk: Disk,
    pub file: File,
    /// Where it goes when it is whole.
    path: PathBuf,
}

impl Partial {
    /// Begins the staged file `name`, if the disk has room for it. This blocks.
    pub fn create(
        env: &Env,
        log: &Log,
        (load, shard): (LoadId, ShardId),
        name: &str,
        size_bytes: u64,
    ) -> Result<Self> {
        check_name(name)?;
        let (disk, folder) = (env.disk.clone(), shard_folder(load, shard));
        // A load is named by a commit. The saved layout says of which history, should the folder meet another.
        log.sync_layout(load)?;
        check_room(&disk, size_bytes)?;
        let files = disk.list(&folder)?.len();
        // This syncs every folder above it. A file is there only once that has been done.
        if files == 0 {
            disk.create_dir(&folder)?;
        }
        if files >= FILES_PER_SHARD_MAX {
            return Err(Error::Invalid(format!("load {load} has too many files for shard {shard}")));
        }
        let file = disk.create(folder.join(format!("{name}.{:016x}", env.random.u64())))?;
        Ok(Self { disk, file, path: folder.join(name) })
    }

    fn folder(&self) -> &Path {
        self.path.parent().expect("a staged file is in a folder")
    }

    /// Checks and syncs the file, and gives it its name. This blocks.
    pub fn finish(&self, term_bytes_max: usize) -> Result<()> {
        self.file.sync()?;
        hexad_store::verify_file(&self.disk, self.file.path(), term_bytes_max)?;
        self.disk.rename(self.file.path(), &self.path)?;
        self.disk.sync_dir(self.folder())
    }
}

impl Drop for Partial {
    fn drop(&mut self) {
        // What cannot be removed now goes with the load's folder.
        let _ = self.disk.remove(self.file.path());
    }
}

/// Appends to a file that is on its way in.
pub(super) struct PartialWriter(Arc<Partial>);

impl Write for PartialWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.file.append(bytes).map_err(io::Error::other)?;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// The longest term that this node can hold. It is a little above [`hexad_model::TERM_BYTES_MAX`] at the least, and only
/// the backup of an older version brings terms between the two.
pub(super) fn term_bytes_max(env: &Env) -> usize {
    (env.memory.budget() / TERM_BUDGET_PARTS).min(MESSAGE_BYTES_MAX / 4)
}

impl Upload {
    /// Begins a finished store file, from a client that is trusted with its contents.
    pub async fn begin(
        node: &Node,
        load: LoadId,
        shard: ShardId,
        name: &str,
        size_bytes: u64,
    ) -> Result<Self> {
        let memory = node.load_quotas.for_admin_upload(UPLOAD_BYTES).await?;
        Self::begin_with(node, load, shard, name, size_bytes, memory).await
    }

    /// `memory` covers [`UPLOAD_BYTES`], and the encoder if there is to be one.
    pub(super) async fn begin_with(
        node: &Node,
        load: LoadId,
        shard: ShardId,
        name: &str,
        size_bytes: u64,
        memory: Grant,
    ) -> Result<Self> {
        check_name(name)?;
        if !node.log().layout_at_least(load).await?.loads.contains(&load) {
            return Err(Error::Unavailable(format!("load {load} has ended")));
        }
        node.replicas().make_room_for_load(bytes_to_stage(size_bytes)).await;
        let env = node.env().clone();
        let (own_env, log, name) = (env.clone(), node.log().clone(), name.to_owned());
        let create = move || Partial::create(&own_env, &log, (load, shard), &name, size_bytes);
        let partial = Arc::new(env.tasks.blocking(create).await?);
        Ok(Self {
            env,
            partial,
            buffer: Vec::with_capacity(BUFFER_BYTES),
            unsynced_bytes: 0,
            encoder: None,
            _memory: memory,
        })
    }

    /// Has the file made by an encoder, which is given the file to write to.
    pub(super) fn encoded_by(self, encoder: impl FnOnce(BufWriter<PartialWriter>) -> Encoder) -> Self {
        let file = BufWriter::with_capacity(BUFFER_BYTES, PartialWriter(self.partial.clone()));
        Self { encoder: Some(Box::new(encoder(file))), ..self }
    }

    /// Takes the next bytes that the client has sent.
    pub async fn append(&mut self, bytes: Bytes) -> Result<()> {
        let mut rest = &bytes[..];
        while !rest.is_empty() {
            let (now, later) = rest.split_at(rest.len().min(BUFFER_BYTES - self.buffer.len()));
            self.buffer.extend_from_slice(now);
            rest = later;
            if self.buffer.len() == BUFFER_BYTES {
                self.write_buffer().await?;
            }
        }
        Ok(())
    }

    async fn write_buffer(&mut self) -> Result<()> {
        let (partial, mut buffer) = (self.partial.clone(), std::mem::take(&mut self.buffer));
        self.unsynced_bytes = (self.unsynced_bytes + buffer.len() as u64) % SYNC_EVERY_BYTES;
        let is_sync_due = self.unsynced_bytes == 0;
        let mut encoder = self.encoder.take();
        let write = move || -> Result<_> {
            match &mut encoder {
                Some(encoder) => encoder.push(&buffer)?,
                None => partial.file.append(&buffer)?,
            }
            if is_sync_due {
                partial.file.sync()?;
            }
            buffer.clear();
            Ok((buffer, encoder))
        };
        (self.buffer, self.encoder) = self.env.tasks.blocking_in_background(write).await?;
        match &mut self.encoder {
            Some(encoder) => encoder.check_ids().await,
            None => Ok(()),
        }
    }

    /// Checks and syncs the file, and gives it its name. This must not be called after an error.
    pub async fn finish(mut self) -> Result<()> {
        self.write_buffer().await?;
        let Self { env, partial, encoder, _memory, .. } = self;
        let term_bytes_max = term_bytes_max(&env);
        let seal = move || {
            if let Some(encoder) = encoder {
                let Partial { disk, path, .. } = &*partial;
                // The sum is durable first. A loader would not send again a file that was there without it.
                disk.create(format!("{}={}", path.display(), encoder.finish()?))?.sync()?;
                disk.sync_dir(partial.folder())?;
            }
            partial.finish(term_bytes_max).map_err(|error| match error {
                Error::UnknownFormat(reason) => {
                    Error::Invalid(format!("{reason}; load with the cluster's version"))
                }
                error => error,
            })
        };
        env.tasks.blocking_in_background(seal).await
    }
}
