//! Which of the backups in a place a restore takes (`journal/backup-choice.md`).
//!
//! Copies of a cluster share its id, and nothing tells the original among them. But no two histories share the number of a
//! commit, and a manifest has the numbers of its own. So the backups form trees, as commits do in Git, and each history
//! ends in a *head*. A cluster that was restored goes on from all the backups that its restore could choose from.
//!
//! Without `--at`, a restore takes a head that has the last write of every other. If there is none, it asks.

use hexad_model::{CommitNumber, Error, Result, Revoked};

use super::catalog::{Catalog, Entry, FilesManifest};
use crate::export::backup::extras::Extras;

/// A backup that no other goes on from.
pub struct Head<'a> {
    pub entry: &'a Entry,
    pub manifest: Result<FilesManifest>,
    /// Those that its cluster's restore could choose from.
    superseded: Vec<&'a Entry>,
}

impl Head<'_> {
    /// Whether its history has this commit of that cluster.
    fn has(&self, cluster_id: Option<u128>, commit: CommitNumber) -> bool {
        let Ok(manifest) = &self.manifest else { return false };
        self.entry.cluster_id.zip(cluster_id).is_none_or(|(own, other)| own == other)
            && match &manifest.numbering {
                Some(numbering) => numbering.leads_through(commit, manifest.commit),
                None => commit < manifest.commit,
            }
    }

    /// Whether it has this commit of the other backup. One from before format 16 must also have been finished later.
    fn has_from(&self, other: &Entry, commit: CommitNumber) -> bool {
        let knows_its_history = self.manifest.as_ref().is_ok_and(|it| it.numbering.is_some());
        self.has(other.cluster_id, commit) && (knows_its_history || self.entry.number >= other.number)
    }

    fn goes_on_from(&self, other: &Entry) -> bool {
        self.has_from(other, other.commit) || self.superseded.contains(&other)
    }

    /// One that cannot be read may hold anything, so it is never passed over.
    fn stands_in_for(&self, other: &Self) -> bool {
        other.manifest.as_ref().is_ok_and(|manifest| {
            self.entry == other.entry
                || manifest.quads() == 0
                || self.has_from(other.entry, other.entry.last_write)
        })
    }
}

/// All that any of them knows to be revoked. A copy may have every write, and still lack a revocation.
pub fn revoked_in_any(heads: &[Head<'_>]) -> Revoked {
    let mut revoked = Revoked::default();
    for manifest in heads.iter().rev().flat_map(|head| &head.manifest) {
        revoked.add(manifest.revoked.ids());
    }
    revoked
}

impl Catalog<'_> {
    /// The one that was finished last comes first. Few manifests are read but theirs.
    pub async fn heads(&self) -> Vec<Head<'_>> {
        let mut heads = Vec::<Head<'_>>::new();
        for entry in self.entries.iter().rev() {
            if heads.iter().any(|head| head.goes_on_from(entry)) {
                continue;
            }
            let mut head = Head { entry, manifest: self.read(entry).await, superseded: Vec::new() };
            for note in &self.notes {
                if head.has(Some(note.cluster_id), note.commit) {
                    head.superseded.extend(self.seen_by(note).await);
                }
            }
            heads.retain(|earlier| !head.goes_on_from(earlier.entry));
            heads.push(head);
        }
        heads
    }

    /// The backup that `at` names, or else the latest.
    pub async fn choose(&self, at: Option<&str>) -> Result<(FilesManifest, Extras)> {
        let heads = self.heads().await;
        let entry = match at {
            _ if heads.is_empty() => {
                return Err(Error::Invalid(format!(
                    "{} is not a whole backup: it is still being written, or was interrupted",
                    self.place.name
                )));
            }
            Some(at) => self.named(at)?,
            None => self.latest(&heads)?,
        };
        let manifest = self.read(entry).await.map_err(|error| self.choose_another(&error.to_string()))?;
        let mut revoked = manifest.revoked.clone();
        revoked.add(revoked_in_any(&heads).ids());
        let extras = Extras {
            tokens: manifest.tokens.clone(),
            revoked,
            prefixes: manifest.prefixes.clone(),
            keys: manifest.keys.clone(),
            label: Some(self.label(entry)),
        };
        Ok((manifest, extras))
    }

    /// The error lists the choices.
    pub(super) fn latest<'h>(&self, heads: &[Head<'h>]) -> Result<&'h Entry> {
        if let Some(head) = heads.iter().find(|head| heads.iter().all(|other| head.stands_in_for(other))) {
            return Ok(head.entry);
        }
        let choices = String::from_iter(heads.iter().map(|Head { entry, manifest, .. }| {
            let holds = match manifest {
                Ok(manifest) => format!("{} quads, in {}", manifest.quads(), entry.name),
                Err(error) => error.to_string(),
            };
            format!("\n  --at {}: {holds}", self.label(entry))
        }));
        Err(Error::Invalid(format!(
            "no backup in {} is known to have the writes of all the others, so a restore needs --at. These are the last \
             of each cluster, or copy of one, that has backed up there, newest first:{choices}\n\
             To restore without --at again, move the manifests that you do not want out of that place",
            self.place.name
        )))
    }

    fn named(&self, at: &str) -> Result<&Entry> {
        let is_named =
            |entry: &&Entry| [entry.commit.to_string(), full_label(entry)].iter().any(|it| it == at);
        let place = &self.place.name;
        match Vec::from_iter(self.entries.iter().filter(is_named))[..] {
            [entry] => Ok(entry),
            [] => Err(self.choose_another(&format!("{place} has no backup of commit {at}"))),
            _ => Err(self.choose_another(&format!("{place} has several backups of a commit {at}"))),
        }
    }

    fn choose_another(&self, problem: &str) -> Error {
        Error::Invalid(self.with_choices(problem))
    }

    pub fn with_choices(&self, problem: &str) -> String {
        let labels = Vec::from_iter(self.entries.iter().map(|entry| self.label(entry))).join(", ");
        format!("{problem}. Choose one of the commits [{labels}] with --at")
    }

    /// What `--at` calls it. Before format 16, histories could share a commit's number.
    fn label(&self, entry: &Entry) -> String {
        let is_shared = self.entries.iter().any(|other| other.commit == entry.commit && other != entry);
        if is_shared { full_label(entry) } else { entry.commit.to_string() }
    }
}

fn full_label(entry: &Entry) -> String {
    format!("{}-{}", entry.commit, entry.id)
}

#[cfg(test)]
mod tests {
    use hexad_model::{ShardId, Tokens};
    use hexad_node::backup::{Place, ShardBackup};
    use object_store::memory::InMemory;

    use super::*;

    /// Restores from manifests of version 0.2.0, each with a number and a commit. Gives the index of the one that is taken.
    async fn choose_old(backups: &[(u64, u64)], at: Option<&str>) -> Result<u64, String> {
        let place = Place::in_store("place", Box::new(InMemory::new()));
        for (index, &(number, commit)) in backups.iter().enumerate() {
            let manifest = FilesManifest {
                keys: None,
                commit: CommitNumber(commit),
                shards: vec![ShardBackup {
                    shard: ShardId::ALL,
                    node: 1,
                    quads: index as u64 + 1,
                    size_bytes: 0,
                    list_sha256: String::new(),
                }],
                hubs: Vec::new(),
                tokens: Tokens::default(),
                needs_token: false,
                bands: Vec::new(),
                prefixes: Vec::new(),
                revoked: Revoked::default(),
                numbering: None,
            };
            let name = format!("backup-{number:06}-commit-{commit}-{index:08x}.manifest");
            place.put(&name, hexad_stored::encode_record(&manifest).into()).await.unwrap();
        }
        let chosen = Catalog::find(&place).await.unwrap().unwrap().choose(at).await;
        chosen.map(|(manifest, _)| manifest.quads() - 1).map_err(|error| error.to_string())
    }

    #[tokio::test]
    async fn old_manifests_ask_if_their_numbers_and_commits_disagree() {
        assert_eq!(choose_old(&[(1, 5), (2, 9), (2, 12)], None).await, Ok(2));
        let overlapping = [(1, 5), (2, 9), (1, 12)];
        let asked = choose_old(&overlapping, None).await.unwrap_err();
        assert!(
            asked.contains("--at 9:") && asked.contains("--at 12:") && !asked.contains("--at 5"),
            "{asked}"
        );
        assert_eq!(choose_old(&overlapping, Some("12")).await, Ok(2));
    }

    #[tokio::test]
    async fn old_manifests_of_one_commit_number_can_be_told_apart() {
        for at in [None, Some("7")] {
            let asked = choose_old(&[(1, 7), (2, 7)], at).await.unwrap_err();
            assert!(asked.contains("7-00000000") && asked.contains("7-00000001"), "{asked}");
        }
        assert_eq!(choose_old(&[(1, 7), (2, 7)], Some("7-00000000")).await, Ok(0));
        assert_eq!(choose_old(&[(1, 7), (2, 7)], Some("7-00000001")).await, Ok(1));
    }
}
