//! The backups by files in one place. Each has a manifest, which is written last: without one, chunks are no backup.
//!
//! A manifest is named `backup-NUMBER-commit-COMMIT-ID-write-WRITE-cluster-CLUSTER.manifest`. The number orders them, since they may be
//! of several clusters. The random id keeps two backups that begin together from sharing a name. An older snapshot may
//! be finished later, so one cluster's backups in a row are ordered by their commits instead.
//!
//! A place belongs to the cluster that made its latest backup. A restore leaves the note `restored-CLUSTER-after-NUMBER`,
//! which lets the restored cluster take the place over, for as long as no other backup is made there.
//! Copies share an id, so one that knows its commit also leaves that name with `-commit-COMMIT`.
//! If two clusters write one number at once, nothing tells which of them was refused, so neither's backup is the latest.
//!
//! A copy of a cluster's folders has its id too. So a backup is followed only by a cluster that has its last write. If that
//! lacks its commit, their histories have parted since, and their commits cannot be compared. It skips a number to say so.
//! If each has a write that the other lacks, nothing tells the copy from the original. The one that is refused leaves the
//! note `forked-CLUSTER`, and then no backup of that cluster is restored unless it is named.

use std::collections::BTreeSet;

use hexad_model::{
    BUCKETS, Band, Commit, CommitNumber, Error, Id, RandomId, Result, Revoked, Timeline, Tokens,
};
use hexad_node::backup::{MARKER, Place, ShardBackup};
use hexad_stored::{Stored, Syntax, decode_record, encode_record};
use serde::{Deserialize, Serialize};

use crate::export::backup::extras::{Extras, OwnPrefixes};

const RESTORE_NOTE: &str = "restored-";
const FORK_NOTE: &str = "forked-";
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

    /// Whether it may lack a commit of a cluster with the same id.
    pub fn may_lack(&self, commit: Commit, number: CommitNumber) -> bool {
        number > self.commit || self.numbering.as_ref().is_none_or(|own| own.number_of(commit) != number)
    }

    /// Whether it is known to lack the write with this number, of which 0 stands for none.
    fn lacks(&self, write: CommitNumber) -> bool {
        let commit = self.numbering.as_ref().filter(|_| write.0 > 0).map(|own| own.end_before(write));
        commit.is_some_and(|commit| commit.ok().is_none_or(|commit| self.may_lack(commit, write)))
    }

    fn has_each_bucket_once(&self) -> bool {
        let end = self.shards.iter().try_fold(0, |end, it| (it.shard.start == end).then_some(it.shard.end));
        end.map(usize::from) == Some(BUCKETS)
    }
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Entry {
    number: u64,
    commit: CommitNumber,
    name: String,
    /// Version 0.2.0 did not name it.
    cluster_id: Option<u128>,
    /// Nothing was written after this, up to `commit`.
    last_write: CommitNumber,
}

impl Entry {
    fn of_name(name: &str) -> Option<Self> {
        let (number, rest) =
            name.strip_prefix("backup-")?.strip_suffix(".manifest")?.split_once("-commit-")?;
        let first_number = |text: &str| text.split_once('-')?.0.parse().ok();
        let commit = first_number(rest)?;
        Some(Self {
            number: number.parse().ok()?,
            commit,
            last_write: rest.split_once("-write-").and_then(|(_, it)| first_number(it)).unwrap_or(commit),
            name: name.into(),
            cluster_id: rest.split_once("-cluster-").and_then(|(_, id)| u128::from_str_radix(id, 16).ok()),
        })
    }
}

fn fork_note(cluster_id: u128) -> String {
    format!("{FORK_NOTE}{cluster_id:032x}")
}

pub struct Catalog<'a> {
    place: &'a Place,
    /// Oldest first.
    entries: Vec<Entry>,
    notes: BTreeSet<String>,
}

impl<'a> Catalog<'a> {
    /// `None` if no backup by files was ever begun there.
    pub async fn find(place: &'a Place) -> Result<Option<Self>> {
        let files = place.files().await?;
        let mut entries = Vec::from_iter(files.iter().filter_map(|(name, _)| Entry::of_name(name)));
        entries.sort_unstable();
        let in_a_row = |a: &Entry, b: &Entry| {
            a.cluster_id.is_some() && a.cluster_id == b.cluster_id && b.number - a.number <= 1
        };
        for run in entries.chunk_by_mut(in_a_row) {
            run.sort_by_key(|entry| entry.commit);
        }
        let is_one = !entries.is_empty() || files.iter().any(|(name, _)| name == MARKER);
        let is_note = |name: &String| name.starts_with(RESTORE_NOTE) || name.starts_with(FORK_NOTE);
        let notes = files.into_iter().map(|(name, _)| name).filter(is_note).collect();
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
        Ok(found.unwrap_or(Self { place, entries: Vec::new(), notes: BTreeSet::new() }))
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    fn last_number(&self) -> u64 {
        self.entries.iter().map(|entry| entry.number).max().unwrap_or(0)
    }

    fn clusters_at(&self, number: u64) -> BTreeSet<u128> {
        self.entries.iter().filter(|it| it.number == number).filter_map(|it| it.cluster_id).collect()
    }

    /// Names the note which says that a cluster was restored after the backups that are here now.
    fn restore_note(&self, RandomId(cluster_id): RandomId) -> String {
        format!("{RESTORE_NOTE}{cluster_id:032x}-after-{:06}", self.last_number())
    }

    /// Whether this cluster was restored from here after the latest backup. If no note names a commit, its id must do.
    pub fn was_restored_since(
        &self,
        cluster_id: RandomId,
        has_commit: impl Fn(CommitNumber) -> bool,
    ) -> bool {
        let note = self.restore_note(cluster_id);
        let commit_in = |name: &String| name.strip_prefix(&note)?.strip_prefix("-commit-")?.parse().ok();
        let commits = Vec::from_iter(self.notes.iter().filter_map(commit_in));
        self.notes.contains(&note) && (commits.is_empty() || commits.into_iter().any(has_commit))
    }

    /// Whether this cluster made the latest backup, or was restored from here since. A backup that names no cluster is
    /// known by its commit.
    pub fn belongs_to(&self, cluster_id: RandomId, has_commit: impl Fn(CommitNumber) -> bool) -> bool {
        let last = self.clusters_at(self.last_number());
        // Of several at once, the one that had the place before keeps it.
        let kept = &last & &self.clusters_at(self.last_number().saturating_sub(1));
        let owners = if kept.is_empty() { last } else { kept };
        owners.contains(&cluster_id.0)
            || self.was_restored_since(cluster_id, &has_commit)
            || self.entries.last().is_none_or(|it| it.cluster_id.is_none() && has_commit(it.commit))
    }

    /// The commit and the last write of the backup that a new one with this id would follow.
    pub fn latest_of(&self, RandomId(cluster_id): RandomId) -> Option<(CommitNumber, CommitNumber)> {
        let own = self.entries.iter().rfind(|entry| entry.cluster_id == Some(cluster_id))?;
        self.clusters_at(self.last_number()).contains(&cluster_id).then_some((own.commit, own.last_write))
    }

    /// That of a backup which outranks all that are here, or else all but its own cluster's later snapshots.
    pub fn next_number(&self, outranks_all: bool) -> u64 {
        self.last_number().saturating_add(1 + u64::from(outranks_all))
    }

    /// That of the first backup which `earlier` lacks, and whose snapshot `is_later` in this cluster's history. A slower
    /// backup shares it, and so ranks below it even if it names no cluster.
    pub fn number_of_overtaker(
        &self,
        earlier: &Self,
        RandomId(cluster_id): RandomId,
        is_later: impl Fn(CommitNumber) -> bool,
    ) -> Option<u64> {
        let own = self.entries.iter().filter(|it| it.cluster_id.is_none_or(|id| id == cluster_id));
        own.filter(|it| is_later(it.commit) && !earlier.entries.contains(it)).map(|it| it.number).min()
    }

    /// The commits of the backups with this id that `earlier` lacks.
    pub fn commits_since(&self, earlier: &Self, RandomId(cluster_id): RandomId) -> BTreeSet<CommitNumber> {
        let own = self.entries.iter().filter(|it| it.cluster_id == Some(cluster_id));
        own.filter(|it| !earlier.entries.contains(it)).map(|it| it.commit).collect()
    }

    pub async fn note_restore(&self, cluster_id: RandomId, commit: Option<CommitNumber>) -> Result<()> {
        let (note, text) = (self.restore_note(cluster_id), "This cluster may back up here next.\n");
        if let Some(commit) = commit {
            self.place.put(&format!("{note}-commit-{commit}"), text.into()).await?;
        }
        self.place.put(&note, text.into()).await
    }

    pub async fn note_fork(&self, RandomId(cluster_id): RandomId) -> Result<()> {
        let text = "Two copies of this cluster have taken different writes, so a restore needs --at.\n";
        self.place.put(&fork_note(cluster_id), text.into()).await
    }

    /// As `read`, but the latest must also be beyond doubt.
    pub async fn choose(&self, at: Option<CommitNumber>) -> Result<FilesManifest> {
        let manifest = self.read(at).await?;
        match self.entries.last().and_then(|entry| entry.cluster_id).map(fork_note) {
            Some(note) if at.is_none() && self.notes.contains(&note) => Err(Error::Invalid(format!(
                "two copies of one cluster have taken different writes, and the backup of one was refused. The latest in \
                 {place}, of commit {}, may be the wrong one's. Choose one of the commits {:?} with --at. If the one that \
                 was refused does not matter, delete {place}/{note}",
                manifest.commit,
                self.commits(),
                place = self.place.name
            ))),
            _ if at.is_none() && self.rivals_of_latest(&manifest).any(|it| manifest.lacks(it.last_write)) => {
                Err(Error::Invalid(format!(
                    "two copies of one cluster have backed up to {} at once, and the latest, of commit {}, lacks a write \
                     of the other. Choose one of the commits {:?} with --at",
                    self.place.name,
                    manifest.commit,
                    self.commits()
                )))
            }
            _ => Ok(manifest),
        }
    }

    /// The backups with the latest one's id that it may not have seen. Its command may have ended before it left a note.
    fn rivals_of_latest(&self, manifest: &FilesManifest) -> impl Iterator<Item = &Entry> {
        let first = manifest.numbering.as_ref().map(|own| own.number_of(1));
        self.entries.split_last().into_iter().flat_map(move |(latest, others)| {
            // It may have skipped a number. But it need not have the writes of a backup from before its restore.
            let skipped =
                move |it: &Entry| latest.number.saturating_sub(it.number) == 1 && Some(it.commit) >= first;
            others.iter().filter(move |it| {
                it.cluster_id == latest.cluster_id && (it.number >= latest.number || skipped(it))
            })
        })
    }

    fn commits(&self) -> Vec<CommitNumber> {
        self.entries.iter().map(|entry| entry.commit).collect()
    }

    /// The backup of the commit `at`, or else the latest. A damaged one is never passed over for an older.
    pub async fn read(&self, at: Option<CommitNumber>) -> Result<FilesManifest> {
        let place = &self.place.name;
        let commits = self.commits();
        let choose =
            |problem| Error::Invalid(format!("{problem}. Choose one of the commits {commits:?} with --at"));
        if at.is_none() && self.clusters_at(self.last_number()).len() > 1 {
            return Err(choose(format!("several clusters made the latest backups in {place} at once")));
        }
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

    /// Makes a backup whole. It fails if another cluster has made one since the catalog was read.
    pub async fn add(
        &self,
        manifest: &FilesManifest,
        RandomId(cluster_id): RandomId,
        number: u64,
        last_write: CommitNumber,
    ) -> Result<()> {
        assert!(manifest.has_each_bucket_once());
        for shard in &manifest.shards {
            shard.check_is_whole(self.place).await?;
        }
        let (commit, id) = (manifest.commit, rand::random::<u32>());
        let name = format!(
            "backup-{number:06}-commit-{commit}-{id:08x}-write-{last_write}-cluster-{cluster_id:032x}.manifest"
        );
        let place = &self.place.name;
        let is_rival = |entry: &Entry| {
            entry.number > self.last_number() && entry.cluster_id.is_some_and(|id| id != cluster_id)
        };
        let has_rival = |now: Option<Self>| now.is_some_and(|now| now.entries.iter().any(is_rival));
        let overtaken = Error::Invalid(format!(
            "another cluster has backed up to {place} meanwhile, so no backup was made; choose a new place"
        ));
        if has_rival(Self::find(self.place).await?) {
            return Err(overtaken);
        }
        self.place.put(&name, encode_record(manifest).into()).await?;
        // Of two clusters that get this far at once, at least one sees the other's manifest here.
        if has_rival(Self::find(self.place).await?) {
            if let Err(error) = self.place.delete(&name).await {
                eprintln!("warning: until the next backup there, a restore needs --at: {error}");
            }
            return Err(overtaken);
        }
        // The manifest may have gone to a bare mount point, or to a place that was deleted after the check above.
        if !self.place.has(MARKER).await? || !self.place.has(&name).await? {
            return Err(Error::Invalid(format!("{place} was unmounted or deleted, so no backup was made")));
        }
        Ok(())
    }
}
