//! The manifest says what a whole backup consists of, and a restore believes it only after checking it.

use hexad_model::{Band, CommitNumber};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::extras::{Extras, OwnPrefixes};
use super::keys::SavedKeys;

/// Version 1 had no checksum of its own, and is still read.
const FORMAT_VERSION: u32 = 2;
pub(super) const MANIFEST: &str = "manifest.json";
const PART_PREFIX: &str = "part-";
const PART_SUFFIX: &str = ".nq.zst";

#[derive(Serialize, Deserialize)]
pub(super) struct Manifest {
    format_version: u32,
    pub commit: CommitNumber,
    pub quads: u64,
    pub parts: Vec<Part>,
    /// The checksum of the three fields above.
    xxh3: Option<String>,
    /// Whether it took a token to read the cluster. Earlier versions did not always say.
    pub needs_token: Option<bool>,
    /// The cluster's. The parts do not depend on them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub bands: Vec<Band>,
    /// With a checksum of their own, since earlier versions would not take them into the other.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    prefixes: Option<(OwnPrefixes, String)>,
    /// Likewise.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    keys: Option<(SavedKeys, String)>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Part {
    pub name: String,
    pub size_bytes: u64,
    pub xxh3: String,
}

impl Part {
    /// Describes the part with this number and content, of the backup with this tag.
    pub fn new(number: usize, tag: &str, bytes: &[u8]) -> Self {
        Self { name: part_name(number, tag), size_bytes: bytes.len() as u64, xxh3: checksum(bytes) }
    }

    pub fn matches(&self, bytes: &[u8]) -> bool {
        checksum(bytes) == self.xxh3
    }
}

impl Manifest {
    pub fn new(commit: CommitNumber, quads: u64, parts: Vec<Part>) -> Self {
        let manifest = Self {
            format_version: FORMAT_VERSION,
            commit,
            quads,
            parts,
            xxh3: None,
            needs_token: None,
            bands: Vec::new(),
            prefixes: None,
            keys: None,
        };
        Self { xxh3: Some(manifest.checksum()), ..manifest }
    }

    pub fn set_prefixes(&mut self, prefixes: OwnPrefixes) {
        self.prefixes = (!prefixes.is_empty()).then(|| (prefixes.clone(), checksum_of(&prefixes)));
    }

    pub fn set_keys(&mut self, keys: Option<SavedKeys>) {
        self.keys = keys.map(|keys| (keys.clone(), checksum_of(&keys)));
    }

    pub fn extras(&self) -> Extras {
        let keys = self.keys.clone().map(|(keys, _)| keys);
        Extras { prefixes: self.prefixes.clone().unwrap_or_default().0, keys, ..Extras::default() }
    }

    /// Reads a manifest, and checks it against itself and against the names and sizes of the `files` beside it.
    /// The error says what is wrong.
    pub fn read(json: &[u8], files: &[(String, u64)]) -> Result<Self, String> {
        #[derive(Deserialize)]
        struct Version {
            format_version: u32,
        }
        let unreadable = |error| format!("its manifest cannot be read: {error}");
        let Version { format_version } = serde_json::from_slice(json).map_err(unreadable)?;
        if !(1..=FORMAT_VERSION).contains(&format_version) {
            return Err(format!("it has format {format_version}, which this hexad does not know"));
        }
        let manifest: Self = serde_json::from_slice(json).map_err(unreadable)?;
        let may_lack_checksum = format_version == 1 && manifest.xxh3.is_none();
        let has_damaged_prefixes =
            manifest.prefixes.as_ref().is_some_and(|(it, xxh3)| checksum_of(it) != *xxh3);
        let has_damaged_keys = manifest.keys.as_ref().is_some_and(|(it, xxh3)| checksum_of(it) != *xxh3);
        if !may_lack_checksum && manifest.xxh3 != Some(manifest.checksum())
            || has_damaged_prefixes
            || has_damaged_keys
        {
            return Err("its manifest is damaged, or has been edited".into());
        }

        let mut unlisted: std::collections::BTreeMap<_, _> = files
            .iter()
            .filter(|(name, _)| is_part_name(name))
            .map(|(name, size)| (name.as_str(), *size))
            .collect();
        let first = manifest
            .parts
            .first()
            .and_then(|part| part.name.strip_prefix(PART_PREFIX)?.strip_suffix(PART_SUFFIX));
        let tag = first.unwrap_or_default().trim_start_matches(|it: char| it.is_ascii_digit());
        for (number, part) in manifest.parts.iter().enumerate() {
            let name = part_name(number, tag);
            if part.name != name {
                return Err(format!("its manifest lists {} where {name} should be", part.name));
            }
            match unlisted.remove(name.as_str()) {
                None => return Err(format!("{name} is missing")),
                Some(size) if size != part.size_bytes => {
                    return Err(format!("{name} is damaged: it has {size} bytes, not {}", part.size_bytes));
                }
                Some(_) => {}
            }
        }
        // A late upload of an earlier backup can add a part. A manifest with a checksum is known not to have lost it.
        match unlisted.keys().next() {
            Some(name) if may_lack_checksum => Err(format!("its manifest does not list {name}")),
            _ => Ok(manifest),
        }
    }

    fn checksum(&self) -> String {
        checksum_of(&(self.commit, self.quads, &self.parts))
    }
}

pub(super) fn is_part_name(name: &str) -> bool {
    name.starts_with(PART_PREFIX) && name.ends_with(PART_SUFFIX)
}

fn part_name(number: usize, tag: &str) -> String {
    format!("{PART_PREFIX}{number:06}{tag}{PART_SUFFIX}")
}

pub(super) fn manifest_name(tag: &str) -> String {
    format!("manifest{tag}.json")
}

/// The tag of the backup whose manifest has this name, if it is the name of one.
pub(super) fn tag_of_manifest(name: &str) -> Option<&str> {
    let tag = name.strip_prefix("manifest")?.strip_suffix(".json")?;
    let is_id = |id: &str| id.len() == 32 && id.bytes().all(|byte| byte.is_ascii_hexdigit());
    (tag.is_empty() || tag.strip_prefix('-').is_some_and(is_id)).then_some(tag)
}

fn checksum_of(value: &impl Serialize) -> String {
    checksum(&serde_json::to_vec(value).expect("plain data"))
}

fn checksum(bytes: &[u8]) -> String {
    format!("{:016x}", xxh3_64(bytes))
}
