//! The claim that lets only one backup in N-Quads finish in a place.
//!
//! No clock can tell a dead backup from a slow one. So a new backup takes an unfinished one's claim over, and that one,
//! if it lives, stops before its next write. Its uploads may still arrive, so the new one's parts have other names.

use bytes::Bytes;
use hexad_model::{Error, Result};
use hexad_node::backup::Place;

use super::manifest::{MANIFEST, Manifest, is_part_name, manifest_name};

/// Exists while a backup is being written, and holds that backup's random id.
pub(super) const CLAIM: &str = "unfinished";

/// The right to write to a place.
pub(super) struct Claim<'a> {
    place: &'a Place,
    id: Bytes,
    /// Whether the store refuses to create a file that exists.
    honours_conditions: bool,
    /// Ends the names of this backup's parts, before their extensions. It is empty if no other backup's upload can
    /// replace them or be in their way, and has the claim's id otherwise.
    pub tag: String,
}

impl<'a> Claim<'a> {
    /// Claims a place that is empty, or holds only an unfinished backup.
    pub async fn take(place: &'a Place) -> Result<Self> {
        let not_empty = || {
            Error::Invalid(format!("cannot back up to {}: it is not empty; choose a new name", place.name))
        };
        let is_used = place.has_any(|_| true).await?;
        let is_foreign = |name: &str| name != CLAIM && (name.contains('/') || !is_part_name(name));
        if is_used && (place.get(CLAIM).await?.is_none() || place.has_any(is_foreign).await?) {
            return Err(not_empty());
        }
        let id = format!("{:032x}", rand::random::<u128>());
        let content = Bytes::from(format!("{id}\n"));
        let create = || place.create(CLAIM, content.clone());
        // A request that was sent twice finds its own file, so the content decides.
        let is_first = create().await.is_ok() && place.get(CLAIM).await?.as_ref() == Some(&content);
        if !is_first {
            place.put(CLAIM, content.clone()).await?;
        }
        // Some stores refuse the condition, and some ignore it. Only one that will not create the claim again is trusted.
        let honours_conditions = create().await == Ok(false);
        let tag = if is_first && honours_conditions { String::new() } else { format!("-{id}") };
        let claim = Self { place, id: content, honours_conditions, tag };
        claim.check().await?;
        // Another backup may have finished since the first look.
        if place.files().await?.iter().any(|(name, _)| is_foreign(name)) {
            claim.release().await;
            return Err(not_empty());
        }
        Ok(claim)
    }

    /// Writes a file, unless the claim has been lost.
    pub async fn put(&self, name: &str, bytes: Bytes) -> Result<()> {
        self.check().await?;
        if !self.honours_conditions {
            return self.place.put(name, bytes).await;
        }
        let is_ours =
            self.place.create(name, bytes.clone()).await? || self.place.get(name).await? == Some(bytes);
        if is_ours { Ok(()) } else { Err(self.lost()) }
    }

    /// Makes the backup whole, and deletes what unfinished ones have left.
    pub async fn finish(self, manifest: &Manifest) -> Result<()> {
        let json = serde_json::to_vec_pretty(manifest).expect("plain data").into();
        let name = if self.honours_conditions { MANIFEST.into() } else { manifest_name(&self.tag) };
        let parts = || manifest.parts.iter().map(|part| &part.name);
        // Also before the manifest, since only a backup without one can be taken up again.
        self.check_has(parts()).await?;
        self.put(&name, json).await?;
        self.check_has(parts().chain([&name])).await?;
        if !self.honours_conditions {
            // Whoever takes the claim after this will see the manifest, and withdraw. So only one backup gets further.
            self.check().await?;
        }
        if let Err(error) = self.delete_other_parts(manifest).await {
            eprintln!("warning: parts that the manifest does not list may be left: {error}");
        }
        self.release().await;
        Ok(())
    }

    /// A file may have gone to a bare mount point, or have been deleted since.
    async fn check_has(&self, mut names: impl Iterator<Item = &String>) -> Result<()> {
        let files = std::collections::BTreeMap::from_iter(self.place.files().await?);
        let Some(name) = names.find(|&name| !files.contains_key(name)) else { return Ok(()) };
        let place = &self.place.name;
        Err(Error::Invalid(format!(
            "{place} lacks {name}: it was unmounted or emptied, or another backup has taken it over"
        )))
    }

    async fn delete_other_parts(&self, manifest: &Manifest) -> Result<()> {
        let own = std::collections::BTreeSet::from_iter(manifest.parts.iter().map(|part| &part.name));
        for (name, _) in self.place.files().await? {
            if is_part_name(&name) && !own.contains(&name) {
                self.place.delete(&name).await?;
            }
        }
        Ok(())
    }

    /// Deletes the claim, if it is still ours. If that fails it is left behind, which is harmless beside a whole backup.
    async fn release(self) {
        if self.check().await.is_ok() {
            let _ = self.place.delete(CLAIM).await;
        }
    }

    async fn check(&self) -> Result<()> {
        if self.place.get(CLAIM).await?.as_ref() == Some(&self.id) { Ok(()) } else { Err(self.lost()) }
    }

    fn lost(&self) -> Error {
        Error::Invalid(format!(
            "cannot back up to {}: another backup has taken it over, or it was emptied; choose a new name",
            self.place.name
        ))
    }
}

#[cfg(test)]
mod tests {
    use object_store::memory::InMemory;

    use super::*;

    #[tokio::test]
    async fn a_backup_that_has_lost_its_claim_neither_writes_nor_deletes() {
        for is_emptied in [true, false] {
            let place = Place::in_store("s3://b/p", Box::new(InMemory::new()));
            let lost = Claim::take(&place).await.unwrap();
            if is_emptied {
                place.delete(CLAIM).await.unwrap();
            }
            let held = Claim::take(&place).await.unwrap();
            assert_eq!(held.tag.is_empty(), is_emptied);
            let part = "part-0.nq.zst";
            held.put(part, "second".into()).await.unwrap();
            assert!(lost.put(part, "first".into()).await.is_err());
            // An upload that was held up after its check of the claim.
            assert_eq!(place.create(part, "first".into()).await, Ok(false));
            assert!(lost.finish(&Manifest::new(hexad_model::CommitNumber(1), 0, Vec::new())).await.is_err());
            held.check().await.unwrap();
            held.release().await;
            assert_eq!(place.files().await.unwrap(), [(part.to_owned(), 6)]);
        }
    }
}
