//! The checksum of a Parquet file that hexad has written. The library cannot give pages checksums of their own.
//!
//! It covers every byte, with its own digits as zeros, and stands in the name of the file's writer. A program that writes
//! the table again replaces that name, whereas it would copy a note along with the schema.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use memchr::memmem;
use parquet::file::properties::DEFAULT_CREATED_BY;
use xxhash_rust::xxh3::Xxh3;

const MARK: &str = " (build hexad-xxh3-";
const BLANK: &str = "0000000000000000";
/// Only a few bytes for each column follow the writer's name.
const TAIL_BYTES: u64 = 1 << 20;

/// The writer's name, with room for the checksum.
pub(crate) fn unsealed_name() -> String {
    format!("{DEFAULT_CREATED_BY}{MARK}{BLANK})")
}

fn digits_in(tail: &[u8]) -> Option<Range<usize>> {
    let start = memmem::rfind(tail, MARK.as_bytes())? + MARK.len();
    Some(start..start + BLANK.len()).filter(|digits| digits.end <= tail.len())
}

/// Writes the checksum into the `tail` of a file, whose earlier bytes have gone into `checksum`.
pub(crate) fn seal(mut checksum: Xxh3, tail: &mut [u8]) {
    checksum.update(tail);
    let digits = digits_in(tail).expect("the footer names the writer");
    tail[digits].copy_from_slice(format!("{:016x}", checksum.digest()).as_bytes());
}

/// Whether a file with this writer's name is as hexad sealed it. Any other writer's is taken to be.
pub(crate) fn is_intact(file: &File, writer: Option<&str>) -> io::Result<bool> {
    if !writer.is_some_and(|name| name.contains(MARK)) {
        return Ok(true);
    }
    let len = file.metadata()?.len();
    let (mut checksum, mut piece) = (Xxh3::new(), Vec::new());
    let tail_start = len.saturating_sub(TAIL_BYTES);
    for start in (0..tail_start).step_by(TAIL_BYTES as usize) {
        piece.resize(TAIL_BYTES.min(tail_start - start) as usize, 0);
        file.read_exact_at(&mut piece, start)?;
        checksum.update(&piece);
    }
    piece.resize((len - tail_start) as usize, 0);
    file.read_exact_at(&mut piece, tail_start)?;
    let Some(digits) = digits_in(&piece) else { return Ok(false) };
    let found = piece[digits.clone()].to_vec();
    piece[digits.clone()].copy_from_slice(BLANK.as_bytes());
    seal(checksum, &mut piece);
    Ok(piece[digits] == found)
}
