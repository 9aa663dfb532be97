//! How a shard's files lie in a place: cut into chunks, each named by its SHA-256.
//!
//! A store's files never change, so a later backup finds most of its chunks there. And a name has only one right
//! content, so no upload harms another backup, however late it arrives. The list of a shard's files is a chunk too.

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use hexad_model::{Commit, Error, NodeId, Order, Result, ShardId};
use hexad_runtime::Env;
use hexad_store::{Cache, MANIFEST_FILE, PartialCopy, Snapshot};
use hexad_stored::{Stored, decode_record};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use super::jobs::RestoreWidth;
use super::{Place, PlaceAddress};
use crate::load::check_room;

/// The file that every place with such backups has.
pub const MARKER: &str = "hexad-backups";
/// A chunk is held in memory. With another size, no chunk of an earlier backup would be used again.
pub(super) const CHUNK_BYTES: usize = 2 << 20;
/// How many chunks a job has on their way, for each of its turns.
pub(super) const CHUNKS_AT_ONCE: usize = 2;
const CHECKS_AT_ONCE: usize = 32;

/// One shard of a backup.
#[derive(Clone, Serialize, Deserialize)]
pub struct ShardBackup {
    pub shard: ShardId,
    /// Whose files they are. Those of another replica hold the same in other bytes.
    pub node: NodeId,
    pub quads: u64,
    pub size_bytes: u64,
    /// The chunk that lists its files.
    pub list_sha256: String,
}

#[derive(Serialize, Deserialize)]
pub(super) struct BackupFiles {
    /// The files may hold later commits too.
    pub commit: Commit,
    /// The name of a file, and the checksum of its next chunk.
    pub chunks: Vec<(String, String)>,
}

impl Stored for BackupFiles {
    const KIND: &'static str = "backup-files";
    const VERSION: u32 = 1;
}

impl ShardBackup {
    /// Fails unless its node has written it to this very place.
    pub async fn check_is_in(&self, place: &Place) -> Result<()> {
        let found = place.get(&chunk_path(&self.list_sha256)).await?;
        found.map(drop).ok_or_else(|| not_shared(self.node, &place.name, "what it wrote is not there"))
    }

    /// Fails unless every one of its chunks is in the place.
    pub async fn check_is_whole(&self, place: &Place) -> Result<()> {
        let lost = |path: &str| {
            Error::Invalid(format!(
                "{}/{path} has gone since it was written, so no backup was made. Was the place unmounted or deleted?",
                place.name
            ))
        };
        let path = chunk_path(&self.list_sha256);
        let list = place.get(&path).await?.ok_or_else(|| lost(&path))?;
        let BackupFiles { chunks, .. } = decode_record(&list, &path)?.value;
        let check = async |path: String| if place.has(&path).await? { Ok(()) } else { Err(lost(&path)) };
        let checks = chunks.iter().map(|(_, sha256)| check(chunk_path(sha256)));
        stream::iter(checks).buffer_unordered(CHECKS_AT_ONCE).try_collect().await
    }

    /// Copies its files to `folder`, checks them, and opens the shard as the backup has it.
    pub async fn download(
        &self,
        place: &Place,
        env: &Env,
        folder: String,
        cache: &Cache,
    ) -> Result<Snapshot> {
        self.download_lists(all_lists().collect(), place, env, folder, cache).await
    }

    /// As [`Self::download`], but the snapshot has only these of [`all_lists`].
    pub(super) async fn download_lists(
        &self,
        lists: Vec<Option<Order>>,
        place: &Place,
        env: &Env,
        folder: String,
        cache: &Cache,
    ) -> Result<Snapshot> {
        let list = read_chunk(place, env, &self.list_sha256).await?;
        let BackupFiles { commit, mut chunks } = decode_record(&list, &chunk_path(&self.list_sha256))?.value;
        let (disk, path) = (env.disk.clone(), folder.clone());
        env.tasks.blocking(move || disk.remove_dir(&path).and_then(|()| disk.create_dir(path))).await?;
        download_chunks(
            chunks.extract_if(.., |(name, _)| name == MANIFEST_FILE).collect(),
            place,
            env,
            &folder,
        )
        .await?;

        let (disk, path, shard, size_bytes) = (env.disk.clone(), folder.clone(), self.shard, self.size_bytes);
        let choose = move || {
            let copy = PartialCopy::begin(&disk, path, shard, &lists)?;
            let files = copy.files();
            chunks.retain(|(name, _)| files.contains(name));
            check_room(&disk, size_bytes.min((chunks.len() * CHUNK_BYTES) as u64)).map(|()| (copy, chunks))
        };
        let (copy, chunks) = env.tasks.blocking(choose).await?;
        download_chunks(chunks, place, env, &folder).await?;
        let (own_env, cache) = (env.clone(), cache.clone());
        env.tasks.blocking(move || copy.open(&own_env, &cache, commit)).await
    }
}

/// A shard's lists of runs: the dictionary, and one for each ordering.
pub(super) fn all_lists() -> impl Iterator<Item = Option<Order>> {
    [None].into_iter().chain(Order::ALL.map(Some))
}

async fn download_chunks(
    chunks: Vec<(String, String)>,
    place: &Place,
    env: &Env,
    folder: &str,
) -> Result<()> {
    let read = |(name, sha256): (String, String)| async move {
        read_chunk(place, env, &sha256).await.map(|bytes| (name, bytes))
    };
    let mut chunks = stream::iter(chunks).map(read).buffered(RestoreWidth::of(env).chunks).boxed();
    let mut open = None::<(String, hexad_runtime::File)>;
    while let Some((name, bytes)) = chunks.try_next().await? {
        let (disk, path) = (env.disk.clone(), format!("{folder}/{name}"));
        let append = move || {
            let same = open.filter(|(open, _)| *open == path);
            let file = same.map_or_else(|| disk.create(&path), |(_, file)| Ok(file))?;
            file.append(&bytes).map(|()| (path, file))
        };
        open = Some(env.tasks.blocking(append).await?);
    }
    Ok(())
}

/// Opens, on a node, the place that a client has named.
pub(super) async fn open_shared(address: &PlaceAddress, env: &Env) -> Result<Place> {
    let place = address.clone().open(&env.tasks).await;
    let place = place.map_err(|error| not_shared(env.node, &address.name, error))?;
    match place.get(MARKER).await {
        Ok(Some(_)) => Ok(place),
        Ok(None) => Err(not_shared(env.node, &place.name, format!("it finds no file {MARKER} there"))),
        Err(error) => Err(not_shared(env.node, &place.name, error)),
    }
}

fn not_shared(node: NodeId, place: &str, reason: impl std::fmt::Display) -> Error {
    Error::Invalid(format!(
        "node {node} does not share {place} ({reason}). Use a bucket that every node reaches, or a folder that they have at \
         that path and may use: run the command as their user, and under systemd name the folder in ReadWritePaths. \
         Otherwise back up without --files, or restore with --on-client"
    ))
}

/// Returns the chunk's checksum, and how many bytes it added to the place.
pub(super) async fn write_chunk(place: &Place, env: &Env, bytes: Bytes) -> Result<(String, u64)> {
    let (sha256, size_bytes) = (sha256_of(env, bytes.clone()).await, bytes.len() as u64);
    let path = chunk_path(&sha256);
    // Its name alone is not trusted, or one damaged chunk would spoil every later backup as well.
    if place.get(&path).await?.as_ref() == Some(&bytes) {
        return Ok((sha256, 0));
    }
    place.put(&path, bytes).await.map(|()| (sha256, size_bytes))
}

async fn read_chunk(place: &Place, env: &Env, sha256: &str) -> Result<Bytes> {
    let path = chunk_path(sha256);
    let problem = match place.get(&path).await? {
        Some(bytes) if sha256_of(env, bytes.clone()).await == sha256 => return Ok(bytes),
        Some(_) => "damaged",
        None => "missing",
    };
    Err(Error::Invalid(format!(
        "the backup is not whole: {}/{path} is {problem}. Choose another with --at COMMIT",
        place.name
    )))
}

async fn sha256_of(env: &Env, bytes: Bytes) -> String {
    let digest = env.tasks.blocking_in_background(move || Sha256::digest(&bytes)).await;
    digest.iter().map(|byte| format!("{byte:02x}")).collect()
}

/// A large store has a million chunks, which are too many for one folder.
fn chunk_path(sha256: &str) -> String {
    format!("chunks/{sha256:.2}/{sha256}")
}
