//! The backups by files in one place. Each has a manifest, which is written last: without one, chunks are no backup.
//!
//! A manifest is named `backup-NUMBER-commit-COMMIT-ID-cluster-CLUSTER.manifest`. The number orders them, since they may be
//! of several clusters. The random id keeps two backups that begin together from sharing a name.
//!
//! A place belongs to the cluster that made its latest backup. A restore leaves the note `restored-CLUSTER-after-NUMBER`,
//! which lets the restored cluster take the place over, for as long as no other backup is made there.

use std::collections::BTreeSet;

use hexad_model::{BUCKETS, Band, Commit, Error, Id, RandomId, Result, Revoked, Tokens};
use hexad_node::backup::{MARKER, Place, ShardBackup};
use hexad_stored::{Stored, Syntax, decode_record, encode_record};
use serde::{Deserialize, Serialize};

use crate::export::backup::extras::{Extras, OwnPrefixes};

const NOTE_PREFIX: &str = "restored-";
const MARKER_TEXT: &str =
    "`hexad backup --files` writes here. Its backups share their chunks, so delete none of those.\n";

/// It may gain fields, as any record may.
#[derive(Serialize, Deserialize)]
pub struct FilesManifest {
    pub commit: Commit,
    pub shards: Vec<ShardBackup>,
    /// None of them was spreading.
    pub hubs: Vec<Id>,
    pub tokens: Tokens,
    /// Whether it took a token to read the cluster.
    pub needs_token: bool,
    /// The ids mean nothing without them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub bands: Vec<Band>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub prefixes: OwnPrefixes,
    #[serde(default, skip_serializing_if = "Revoked::is_empty")]
    pub revoked: Revoked,
}

impl Stored for FilesManifest {
    const KIND: &'static str = "backup";
    const VERSION: u32 = 1;
    const SYNTAX: Syntax = Syntax::Text;
}

impl FilesManifest {
    pub fn quads(&self) -> u64 {
        self.shards.iter().map(|shard| shard.quads).sum()
    }

    fn has_each_bucket_once(&self) -> bool {
        let end = self.shards.iter().try_fold(0, |end, it| (it.shard.start == end).then_some(it.shard.end));
        end.map(usize::from) == Some(BUCKETS)
    }
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Entry {
    number: u64,
    commit: Commit,
    name: String,
    /// Version 0.2.0 did not name it.
    cluster_id: Option<u128>,
}

impl Entry {
    fn of_name(name: &str) -> Option<Self> {
        let (number, rest) =
            name.strip_prefix("backup-")?.strip_suffix(".manifest")?.split_once("-commit-")?;
        Some(Self {
            number: number.parse().ok()?,
            commit: rest.split_once('-')?.0.parse().ok()?,
            name: name.into(),
            cluster_id: rest.split_once("-cluster-").and_then(|(_, id)| u128::from_str_radix(id, 16).ok()),
        })
    }

    /// Names the note which says that a cluster was restored while this backup was the latest.
    fn restore_note(&self, RandomId(cluster_id): RandomId) -> String {
        format!("{NOTE_PREFIX}{cluster_id:032x}-after-{:06}", self.number)
    }
}

pub struct Catalog<'a> {
    place: &'a Place,
    /// Oldest first.
    entries: Vec<Entry>,
    restore_notes: BTreeSet<String>,
}

impl<'a> Catalog<'a> {
    /// `None` if no backup by files was ever begun there.
    pub async fn find(place: &'a Place) -> Result<Option<Self>> {
        let files = place.files().await?;
        let mut entries = Vec::from_iter(files.iter().filter_map(|(name, _)| Entry::of_name(name)));
        entries.sort_unstable();
        let is_one = !entries.is_empty() || files.iter().any(|(name, _)| name == MARKER);
        let restore_notes =
            files.into_iter().map(|(name, _)| name).filter(|it| it.starts_with(NOTE_PREFIX)).collect();
        Ok(is_one.then_some(Self { place, entries, restore_notes }))
    }

    /// Fails if the place holds something else.
    pub async fn find_or_begin(place: &'a Place) -> Result<Self> {
        // In this order, since another backup may begin here meanwhile.
        let (is_used, found) = (place.has_any(|_| true).await?, Self::find(place).await?);
        if is_used && found.is_none() {
            return Err(Error::Invalid(format!(
                "cannot back up to {}: it is not empty, and holds no backup by files; choose a new name",
                place.name
            )));
        }
        if place.get(MARKER).await?.is_none() {
            place.put(MARKER, MARKER_TEXT.into()).await?;
        }
        Ok(found.unwrap_or(Self { place, entries: Vec::new(), restore_notes: BTreeSet::new() }))
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// Whether this cluster made the latest backup, or was restored from here since. A backup that names no cluster is
    /// known by its commit.
    pub fn belongs_to(&self, cluster_id: RandomId, has_commit: impl Fn(Commit) -> bool) -> bool {
        self.entries.last().is_none_or(|latest| {
            latest.cluster_id.map_or_else(|| has_commit(latest.commit), |id| id == cluster_id.0)
                || self.restore_notes.contains(&latest.restore_note(cluster_id))
        })
    }

    pub async fn note_restore(&self, cluster_id: RandomId) -> Result<()> {
        let latest = self.entries.last().expect("a backup was restored");
        self.place.put(&latest.restore_note(cluster_id), "This cluster may back up here next.\n".into()).await
    }

    /// The backup of the commit `at`, or else the latest. A damaged one is never passed over for an older.
    pub async fn read(&self, at: Option<Commit>) -> Result<FilesManifest> {
        let place = &self.place.name;
        let commits = Vec::from_iter(self.entries.iter().map(|entry| entry.commit));
        let choose =
            |problem| Error::Invalid(format!("{problem}. Choose one of the commits {commits:?} with --at"));
        let Some(entry) = self.entries.iter().rfind(|entry| at.is_none_or(|at| entry.commit == at)) else {
            return Err(match at.filter(|_| !commits.is_empty()) {
                Some(at) => choose(format!("{place} has no backup of commit {at}")),
                None => Error::Invalid(format!(
                    "{place} is not a whole backup: it is still being written, or was interrupted"
                )),
            });
        };
        let (bytes, path) =
            (self.place.get(&entry.name).await?.unwrap_or_default(), format!("{place}/{}", entry.name));
        match decode_record::<FilesManifest>(&bytes, &path).map(|found| found.value) {
            Ok(manifest) if manifest.commit == entry.commit && manifest.has_each_bucket_once() => {
                Ok(manifest)
            }
            Ok(_) | Err(Error::Corrupt(_)) => Err(choose(format!("{path} is damaged, or has been edited"))),
            Err(error) => Err(error),
        }
    }

    /// Those of `manifest`, with what the latest sound backup knows to have been revoked since.
    pub async fn extras(&self, manifest: &FilesManifest) -> Result<Extras> {
        let mut revoked = manifest.revoked.clone();
        for entry in self.entries.iter().rev().take_while(|entry| entry.commit != manifest.commit) {
            match self.read(Some(entry.commit)).await {
                // That it is damaged may be the very reason why an older one is restored.
                Err(Error::Invalid(_) | Error::UnknownFormat(_)) => {}
                later => {
                    revoked.add(later?.revoked.ids());
                    break;
                }
            }
        }
        Ok(Extras { tokens: manifest.tokens.clone(), revoked, prefixes: manifest.prefixes.clone() })
    }

    /// Makes a backup whole. It ranks after those that were whole when the catalog was read.
    pub async fn add(&self, manifest: &FilesManifest, RandomId(cluster_id): RandomId) -> Result<()> {
        assert!(manifest.has_each_bucket_once());
        for shard in &manifest.shards {
            shard.check_is_whole(self.place).await?;
        }
        let number = self.entries.last().map_or(0, |entry| entry.number).saturating_add(1);
        let (commit, id) = (manifest.commit, rand::random::<u32>());
        let name = format!("backup-{number:06}-commit-{commit}-{id:08x}-cluster-{cluster_id:032x}.manifest");
        self.place.put(&name, encode_record(manifest).into()).await?;
        // Of two clusters that back up at once, at least one sees the other's manifest here.
        let is_rival =
            |entry: &Entry| entry.number >= number && entry.cluster_id.is_some_and(|id| id != cluster_id);
        if Self::find(self.place).await?.is_some_and(|now| now.entries.iter().any(is_rival)) {
            self.place.delete(&name).await?;
            return Err(Error::Invalid(format!(
                "another cluster has backed up to {} meanwhile, so no backup was made; choose a new place",
                self.place.name
            )));
        }
        // The manifest may have gone to a bare mount point, or to a place that was deleted after the check above.
        if !self.place.has(MARKER).await? || !self.place.has(&name).await? {
            let place = &self.place.name;
            return Err(Error::Invalid(format!("{place} was unmounted or deleted, so no backup was made")));
        }
        Ok(())
    }
}
