//! The backups by files in one place. Each has a manifest, which is written last: without one, chunks are no backup.
//!
//! A manifest is named `backup-NUMBER-commit-COMMIT-ID-write-WRITE-cluster-CLUSTER.manifest`. The number counts them as they
//! are finished, and the random id keeps two that finish together from sharing a name. No file is ever replaced, so a place
//! takes backups from any cluster. Which of them is the latest is decided only when one is restored, in `choice`.
//!
//! A restore leaves the note `restored-CLUSTER-commit-COMMIT`, which lists the manifests that it could choose from.

use std::collections::BTreeSet;

use hexad_model::{BUCKETS, Band, CommitNumber, Error, Id, RandomId, Result, Revoked, Timeline, Tokens};
use hexad_node::backup::{MARKER, Place, ShardBackup};
use hexad_stored::{Stored, Syntax, decode_record, encode_record};
use serde::{Deserialize, Serialize};

use crate::export::backup::extras::OwnPrefixes;
use crate::export::backup::keys::SavedKeys;

const MARKER_TEXT: &str =
    "`hexad backup --files` writes here. Its backups share their chunks, so delete none of those.\n";

/// It may gain fields, as any record may.
#[derive(Serialize, Deserialize)]
pub struct FilesManifest {
    pub commit: CommitNumber,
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
    /// The numbers of its history's commits, from format 16 on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub numbering: Option<Timeline>,
    /// From format 18 on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub keys: Option<SavedKeys>,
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

/// What a manifest's name says.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct Entry {
    pub number: u64,
    pub commit: CommitNumber,
    pub id: String,
    pub name: String,
    /// Version 0.2.0 did not name it.
    pub cluster_id: Option<u128>,
    /// Nothing was written after this, up to `commit`.
    pub last_write: CommitNumber,
}

impl Entry {
    fn of_name(name: &str) -> Option<Self> {
        let fields = name.strip_suffix(".manifest").filter(|it| it.starts_with("backup-"))?;
        let commit = field(fields, "commit")?;
        Some(Self {
            number: field(fields, "backup")?.parse().ok()?,
            id: fields.split('-').nth(4)?.into(),
            name: name.into(),
            cluster_id: cluster_in(fields, "cluster"),
            last_write: field(fields, "write").unwrap_or(commit).parse().ok()?,
            commit: commit.parse().ok()?,
        })
    }
}

/// What the name of a restore's note says.
pub struct RestoreNote {
    name: String,
    pub cluster_id: u128,
    /// The restore's own.
    pub commit: CommitNumber,
    /// Notes used to list no manifests, and had the number of the last one in their name.
    after: Option<u64>,
}

impl RestoreNote {
    fn of_name(name: &str) -> Option<Self> {
        Some(Self {
            name: name.into(),
            cluster_id: cluster_in(name, "restored")?,
            commit: field(name, "commit")?.parse().ok()?,
            after: field(name, "after").and_then(|number| number.parse().ok()),
        })
    }
}

/// The word that follows `key` in a name.
fn field<'a>(name: &'a str, key: &str) -> Option<&'a str> {
    name.split('-').skip_while(|&word| word != key).nth(1)
}

fn cluster_in(name: &str, key: &str) -> Option<u128> {
    u128::from_str_radix(field(name, key)?, 16).ok()
}

pub struct Catalog<'a> {
    pub(super) place: &'a Place,
    /// In the order in which they were finished.
    pub(super) entries: Vec<Entry>,
    pub(super) notes: Vec<RestoreNote>,
}

impl<'a> Catalog<'a> {
    /// `None` if no backup by files was ever begun there.
    pub async fn find(place: &'a Place) -> Result<Option<Self>> {
        let files = place.files().await?;
        let mut entries = Vec::from_iter(files.iter().filter_map(|(name, _)| Entry::of_name(name)));
        entries.sort_unstable();
        let notes = files.iter().filter_map(|(name, _)| RestoreNote::of_name(name)).collect();
        let is_one = !entries.is_empty() || files.iter().any(|(name, _)| name == MARKER);
        Ok(is_one.then_some(Self { place, entries, notes }))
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
        Ok(found.unwrap_or(Self { place, entries: Vec::new(), notes: Vec::new() }))
    }

    pub(super) async fn read(&self, entry: &Entry) -> Result<FilesManifest> {
        let bytes = self.place.get(&entry.name).await?.unwrap_or_default();
        let path = format!("{}/{}", self.place.name, entry.name);
        match decode_record::<FilesManifest>(&bytes, &path).map(|found| found.value) {
            Ok(manifest) if manifest.commit == entry.commit && manifest.has_each_bucket_once() => {
                Ok(manifest)
            }
            Ok(_) | Err(Error::Corrupt(_)) => {
                Err(Error::Invalid(format!("{path} is damaged, or has been edited")))
            }
            Err(error) => Err(error),
        }
    }

    /// Says that the restore with this commit could choose from the backups in this catalog.
    pub async fn note_restore(&self, RandomId(cluster_id): RandomId, commit: CommitNumber) -> Result<()> {
        let names = String::from_iter(self.entries.iter().flat_map(|entry| [&entry.name, "\n"]));
        self.place.put(&format!("restored-{cluster_id:032x}-commit-{commit}"), names.into()).await
    }

    /// The backups that a restore could choose from. If its note cannot be read, later restores only ask more often.
    pub(super) async fn seen_by(&self, note: &RestoreNote) -> Vec<&Entry> {
        let text = self.place.get(&note.name).await.inspect_err(|error| eprintln!("warning: {error}"));
        let text = text.unwrap_or_default().unwrap_or_default();
        let names = BTreeSet::from_iter(text.split(|&byte| byte == b'\n'));
        let is_seen =
            |entry: &&Entry| names.contains(entry.name.as_bytes()) || Some(entry.number) <= note.after;
        self.entries.iter().filter(is_seen).collect()
    }

    /// Makes a backup whole. Returns the catalog that has it.
    pub async fn add(
        &self,
        manifest: &FilesManifest,
        RandomId(cluster_id): RandomId,
        last_write: CommitNumber,
    ) -> Result<Self> {
        assert!(manifest.has_each_bucket_once());
        for shard in &manifest.shards {
            shard.check_is_whole(self.place).await?;
        }
        let gone =
            || Error::Invalid(format!("{} was unmounted or deleted, so no backup was made", self.place.name));
        // Others may have finished meanwhile.
        let Self { entries, notes, .. } = Self::find(self.place).await?.ok_or_else(gone)?;
        let used = entries.iter().map(|entry| entry.number).chain(notes.iter().filter_map(|note| note.after));
        let number = used.max().unwrap_or(0).saturating_add(1);
        let (commit, id) = (manifest.commit, rand::random::<u32>());
        let name = format!(
            "backup-{number:06}-commit-{commit}-{id:08x}-write-{last_write}-cluster-{cluster_id:032x}.manifest"
        );
        self.place.put(&name, encode_record(manifest).into()).await?;
        // The manifest may have gone to a bare mount point, or to a place that was deleted after the check above.
        if !self.place.has(MARKER).await? || !self.place.has(&name).await? {
            return Err(gone());
        }
        Self::find(self.place).await?.ok_or_else(gone)
    }
}
