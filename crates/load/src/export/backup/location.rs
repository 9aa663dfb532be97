//! The folder or S3 prefix that holds a backup, and the claim that lets only one backup write to it.

use std::path::PathBuf;

use bytes::Bytes;
use futures::TryStreamExt;
use hexad_model::{Error, Result};
use object_store::aws::AmazonS3Builder;
use object_store::local::LocalFileSystem;
use object_store::path::{self, Path};
use object_store::prefix::PrefixStore;
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt, PutMode};

/// Exists while a backup is being written, and holds that backup's random id.
pub(super) const CLAIM: &str = "unfinished";

/// A folder, or a prefix in a bucket.
pub(super) struct Location {
    pub name: String,
    store: Box<dyn ObjectStore>,
    /// Its path, unless it is in a bucket.
    folder: Option<PathBuf>,
}

/// The right to write to a location.
pub(super) struct Claim<'a> {
    location: &'a Location,
    id: Bytes,
    /// Whether the store can create a file only if it is absent.
    can_create: bool,
    /// Ends the names of this backup's files, before their extensions. It is empty if the store keeps a late upload from
    /// replacing another backup's file, and has the claim's id otherwise.
    pub tag: String,
}

impl Location {
    pub fn open(name: &str) -> Result<Self> {
        Self::open_with(name, |prefix| Path::parse(prefix))
    }

    /// Opens a backup that exists. Early versions percent-encoded characters such as `~` and `ä` in an S3 prefix,
    /// so that spelling is tried if there is nothing under the prefix as it is written.
    pub async fn find(name: &str) -> Result<Self> {
        let encoded = Self::open_with(name, |prefix| Ok(Path::from(prefix)))?;
        let as_written = Self::open(name);
        if let Ok(location) = &as_written
            && !location.files().await?.is_empty()
        {
            return as_written;
        }
        if encoded.files().await.is_ok_and(|files| !files.is_empty()) { Ok(encoded) } else { as_written }
    }

    fn open_with(name: &str, path_of: fn(&str) -> Result<Path, path::Error>) -> Result<Self> {
        let failed = |error| Error::Invalid(format!("{name}: {error}"));
        let store: Box<dyn ObjectStore> = match name.split_once("://") {
            Some(("s3", rest)) => {
                let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
                let prefix = path_of(prefix).map_err(|error| failed(error.into()))?;
                let bucket = AmazonS3Builder::from_env().with_bucket_name(bucket).build().map_err(failed)?;
                Box::new(PrefixStore::new(bucket, prefix))
            }
            Some(_) => {
                return Err(Error::Invalid(format!("{name} is neither a folder nor s3://BUCKET/PREFIX")));
            }
            None => Box::new(LocalFileSystem::new_with_prefix(name).map_err(failed)?.with_fsync(true)),
        };
        let folder = (!name.contains("://")).then(|| name.into());
        Ok(Self { name: name.trim_end_matches('/').to_owned(), store, folder })
    }

    pub async fn get(&self, name: &str) -> object_store::Result<Bytes> {
        self.store.get(&Path::from(name)).await?.bytes().await
    }

    /// The names and sizes of its files, without those in subfolders.
    pub async fn files(&self) -> Result<Vec<(String, u64)>> {
        if let Some(folder) = &self.folder {
            return files_in(folder).map_err(|error| self.unlistable(error));
        }
        let listing = self.store.list_with_delimiter(None).await.map_err(|error| self.unlistable(error))?;
        Ok(listing
            .objects
            .into_iter()
            .filter(is_file)
            .map(|file| (file.location.to_string(), file.size))
            .collect())
    }

    /// Claims a location that is empty. Of several backups that try at once, at most one succeeds.
    pub async fn claim(&self) -> Result<Claim<'_>> {
        let mut files = self.store.list(None).try_filter(|object| std::future::ready(is_file(object)));
        if files.try_next().await.map_err(|error| self.unlistable(error))?.is_some() {
            let is_unfinished = self.get(CLAIM).await.is_ok();
            return Err(if is_unfinished { self.claimed_by_another() } else { self.not_empty() });
        }
        let id = format!("{:032x}", rand::random::<u128>());
        let mut claim =
            Claim { location: self, id: format!("{id}\n").into(), can_create: true, tag: String::new() };
        let (path, content) = (Path::from(CLAIM), claim.id.clone());
        let create = || self.store.put_opts(&path, content.clone().into(), PutMode::Create.into());
        match create().await {
            // A request that was sent twice finds its own file, so the content decides.
            Ok(_) | Err(object_store::Error::AlreadyExists { .. }) => {}
            // Some stores and file systems cannot create a file only if it is absent. The last claim then
            // stands, and the other backups notice before their next write.
            Err(_) if self.get(CLAIM).await.is_err() => {
                self.put(CLAIM, claim.id.clone()).await?;
                claim.can_create = false;
            }
            Err(_) => {}
        }
        claim.check().await?;
        // Some stores accept the condition and ignore it. Only one that refuses to create the claim again is trusted.
        if !claim.can_create || !matches!(create().await, Err(object_store::Error::AlreadyExists { .. })) {
            claim.tag = format!("-{id}");
        }
        // A whole backup may have come and gone since the first look.
        if self.files().await?.iter().any(|(name, _)| name != CLAIM) {
            claim.release().await;
            return Err(self.not_empty());
        }
        Ok(claim)
    }

    async fn put(&self, name: &str, bytes: Bytes) -> Result<()> {
        let put = self.store.put(&Path::from(name), bytes.into()).await;
        put.map(drop).map_err(|error| self.unwritable(name, error))
    }

    /// Writes a file, unless another has that name.
    async fn create(&self, name: &str, bytes: Bytes) -> Result<()> {
        match self.store.put_opts(&Path::from(name), bytes.clone().into(), PutMode::Create.into()).await {
            Ok(_) => Ok(()),
            // A request that was sent twice finds its own file.
            Err(object_store::Error::AlreadyExists { .. })
                if self.get(name).await.is_ok_and(|it| it == bytes) =>
            {
                Ok(())
            }
            Err(error) => Err(self.unwritable(name, error)),
        }
    }

    fn unwritable(&self, name: &str, error: object_store::Error) -> Error {
        Error::Disk(format!("{}/{name}: {error}", self.name))
    }

    fn unlistable(&self, error: impl std::fmt::Display) -> Error {
        Error::Invalid(format!("cannot list {}: {error}", self.name))
    }

    fn not_empty(&self) -> Error {
        Error::Invalid(format!("cannot back up to {}: it is not empty", self.name))
    }

    fn claimed_by_another(&self) -> Error {
        Error::Invalid(format!(
            "{}; another backup is being written there, or failed or was interrupted; choose a new name",
            self.not_empty()
        ))
    }
}

/// The library cannot list a folder in which any name has a control character or is not UTF-8. Such a file, like
/// the `Icon\r` that macOS adds, must not keep a backup from being restored.
fn files_in(folder: &std::path::Path) -> std::io::Result<Vec<(String, u64)>> {
    let mut files = Vec::new();
    for entry in folder.read_dir()? {
        let entry = entry?;
        let name = entry.file_name().to_string_lossy().into_owned();
        // While the library writes a file, it calls it `NAME#1`.
        if !name.contains('#')
            && let Ok(metadata) = entry.path().metadata()
            && metadata.is_file()
        {
            files.push((name, metadata.len()));
        }
    }
    Ok(files)
}

/// S3's consoles and tools create a folder as an empty object that is named for the prefix itself.
fn is_file(object: &ObjectMeta) -> bool {
    object.size > 0 || !object.location.as_ref().is_empty()
}

impl Claim<'_> {
    /// Writes a file, unless the claim has been lost: somebody may have emptied the location, and started anew.
    pub async fn put(&self, name: &str, bytes: Vec<u8>) -> Result<()> {
        self.check().await?;
        match self.can_create {
            true => self.location.create(name, bytes.into()).await,
            false => self.location.put(name, bytes.into()).await,
        }
    }

    /// Deletes the claim, if it is still ours. If that fails it is left behind, which is harmless beside a whole backup.
    pub async fn release(self) {
        if self.check().await.is_ok() {
            let _ = self.location.store.delete(&Path::from(CLAIM)).await;
        }
    }

    async fn check(&self) -> Result<()> {
        match self.location.get(CLAIM).await {
            Ok(id) if id == self.id => Ok(()),
            Ok(_) => Err(self.location.claimed_by_another()),
            Err(error) => Err(Error::Disk(format!("cannot back up to {}: {error}", self.location.name))),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use object_store::memory::InMemory;

    use super::*;

    #[tokio::test]
    async fn a_backup_whose_prefix_was_emptied_and_claimed_again_neither_writes_nor_deletes() {
        let bucket = Arc::new(InMemory::new());
        let open = || Location {
            name: "s3://b/p".into(),
            store: Box::new(PrefixStore::new(bucket.clone(), "p")),
            folder: None,
        };
        let (first, second) = (open(), open());
        let lost = first.claim().await.unwrap();
        assert!(second.claim().await.is_err());

        bucket.delete(&Path::from("p/unfinished")).await.unwrap();
        let held = second.claim().await.unwrap();
        held.put("part", b"second".into()).await.unwrap();
        assert!(lost.put("part", b"first".into()).await.is_err());
        // An upload that was held up after its check of the claim.
        assert!(first.create("part", "first".into()).await.is_err());
        lost.release().await;
        held.release().await;
        assert_eq!(first.files().await.unwrap(), [("part".to_owned(), 6)]);
    }
}
