//! The four ways in which format 12 kept a small file. Each function gives the named fields of what the file holds.

use hexad_model::{Error, Result};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use super::{types, with_names};
use crate::named;

/// The log's files end with the checksum that a binary record has, so `body` has passed that.
pub(crate) fn log_file(kind: &str, body: &[u8]) -> Result<Vec<u8>> {
    match kind {
        "raft-snapshot" => with_names::<types::RaftSnapshot>(body),
        "ballot" => with_names::<types::HardState>(body),
        "commit-index" => with_names::<u64>(body),
        "idempotency-keys" => with_names::<types::Generation>(body),
        "incarnations" => with_names::<types::Incarnations>(body),
        "layout" => with_names::<types::SavedLayout>(body),
        _ => Err(Error::UnknownFormat("it names no kind and version".into())),
    }
}

/// Also says whether the whole file is intact. `None` if no part is, or if it is not in this format.
pub(crate) fn other_file(kind: &str, file: &[u8]) -> Option<(Vec<u8>, bool)> {
    match kind {
        "manifest" => manifest(file),
        "identity" => identity(file).map(|identity| (named::encode(&identity), true)),
        "superseded" => note(file, |note: types::Superseded| note),
        "contested" => note(file, |lacks| types::Contested { lacks }),
        "untold" => note(file, |note: types::Standing| note),
        "recovery" => note(file, |note: types::Progress| note),
        _ => None,
    }
}

/// Two copies, each with a footer, and then a footer for them both.
fn manifest(file: &[u8]) -> Option<(Vec<u8>, bool)> {
    let is_intact = before_footer(file).and_then(before_footer).is_some();
    // The file may have been cut short, so its length does not say where the copies end.
    let mut bodies = (0..=file.len()).filter_map(|end| before_footer(&file[..end]));
    Some((bodies.find_map(|body| with_names::<types::Manifest>(body).ok())?, is_intact))
}

/// What the footer at the end of `bytes` covers, if both are intact.
fn before_footer(bytes: &[u8]) -> Option<&[u8]> {
    const STORAGE_FORMAT: u32 = 4;
    let (bytes, footer) = bytes.strip_suffix(b"hexadsto")?.split_last_chunk::<20>()?;
    let len = *footer.first_chunk()?;
    let body = &bytes[bytes.len().checked_sub(u32::from_le_bytes(len) as usize)?..];
    let mut expected = [&len[..], &xxh3_64(body).to_le_bytes(), &STORAGE_FORMAT.to_le_bytes()].concat();
    expected.extend((xxh3_64(&expected) as u32).to_le_bytes());
    (expected == footer).then_some(body)
}

/// The same line of JSON twice, each with a checksum.
fn note<T: DeserializeOwned, U: Serialize>(file: &[u8], convert: impl Fn(T) -> U) -> Option<(Vec<u8>, bool)> {
    let parse = |line: &[u8]| {
        let (json, checksum) = line.split_last_chunk::<18>()?;
        serde_json::from_slice(json)
            .ok()
            .filter(|_| format!(" {:016x}\n", xxh3_64(json)).as_bytes() == checksum)
    };
    let (first, second) = file.split_at(file.len() / 2);
    Some((named::encode(&convert(parse(first).or_else(|| parse(second))?)), first == second))
}

/// Whether a node of format 12 would take these bytes for its identity, or for the copy of that.
pub fn is_identity(file: &[u8]) -> bool {
    identity(file).is_some()
}

/// JSON, with a checksum of all fields but the cluster's name. In the copy, a checksum of all the bytes follows.
fn identity(file: &[u8]) -> Option<types::Identity> {
    #[derive(Deserialize)]
    struct File {
        format: u32,
        #[serde(flatten)]
        identity: types::Identity,
        checksum: String,
    }
    let copied =
        file.split_last_chunk().filter(|(json, checksum)| xxh3_128(json).to_le_bytes() == **checksum);
    let File { format, identity, checksum } = serde_json::from_slice(copied.map_or(file, |it| it.0)).ok()?;
    let fields = (
        &identity.epoch,
        identity.node,
        &identity.zone,
        identity.known_commit,
        identity.has_joined,
        identity.is_original,
        identity.has_lost_log,
        &identity.given_up,
        &identity.founding,
        &identity.recovery,
    );
    let expected = format!("{:032x}", xxh3_128(&serde_json::to_vec(&fields).ok()?));
    (format == super::FORMAT.0 && checksum == expected).then_some(identity)
}
