//! Small files of JSON in a node's folder, which outlast damage in any one place.
//!
//! A note is the same line twice, each with a checksum. No peer has a copy of it, so it carries its own.

use hexad_model::{Error, Result};
use hexad_runtime::Disk;
use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64;

/// A space, sixteen hexadecimal digits and a line feed.
const CHECKSUM_BYTES: usize = 18;

fn checksum(json: &[u8]) -> Vec<u8> {
    format!(" {:016x}\n", xxh3_64(json)).into_bytes()
}

/// Replaces the note, durably. This blocks.
pub(crate) fn write(disk: &Disk, name: &str, value: &impl Serialize) -> Result<()> {
    let json = serde_json::to_vec(value).expect("it is plain data");
    disk.write_atomically(name, &[&json[..], &checksum(&json)].concat().repeat(2))
}

/// `None` if there is no such file. This blocks.
pub(crate) fn read<T: DeserializeOwned>(disk: &Disk, name: &str) -> Result<Option<T>> {
    let Some(bytes) = disk.read(name)? else { return Ok(None) };
    let parse = |line: &[u8]| {
        let (json, written) = line.split_last_chunk::<CHECKSUM_BYTES>()?;
        serde_json::from_slice(json).ok().filter(|_| checksum(json) == written)
    };
    // Not at the line feed, which may be the damaged byte.
    let (first, second) = bytes.split_at(bytes.len() / 2);
    let value = parse(first).or_else(|| parse(second));
    value.map(Some).ok_or_else(|| Error::Corrupt(format!("{name} fails its checksums")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_note_outlasts_any_changed_bit_and_is_never_misread() {
        let folder = tempfile::tempdir().unwrap();
        let disk = Disk::new(folder.path()).unwrap();
        write(&disk, "note", &[2, 7]).unwrap();
        let sound = disk.read("note").unwrap().unwrap();
        let read_with_flips = |places: &[usize]| {
            let mut bytes = sound.clone();
            places.iter().for_each(|&place| bytes[place] ^= 1);
            std::fs::write(folder.path().join("note"), bytes).unwrap();
            read::<[u32; 2]>(&disk, "note")
        };
        for place in 0..sound.len() {
            assert_eq!(read_with_flips(&[place]), Ok(Some([2, 7])));
        }
        assert!(matches!(read_with_flips(&[1, 1 + sound.len() / 2]), Err(Error::Corrupt(_))));
    }
}
