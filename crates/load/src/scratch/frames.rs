//! How an extent lies in its file: as frames of a fixed size, each followed by its checksum. The last may be shorter.
//!
//! The runs that are built from these bytes get valid checksums of their own, so this is the only place where a byte
//! that the disk has changed can be noticed. No byte is given out before its frame has been checked.

use std::io;
use std::ops::Range;

use crc32fast::Hasher;

const FRAME_BYTES: usize = 4 << 10;
const CHECKSUM_BYTES: usize = size_of::<u32>();
const STORED_FRAME_BYTES: usize = FRAME_BYTES + CHECKSUM_BYTES;

/// What an extent of `len` bytes takes in its file.
pub(super) const fn stored_len(len: u64) -> u64 {
    len + len.div_ceil(FRAME_BYTES as u64) * CHECKSUM_BYTES as u64
}

/// It covers the frame's place, so that neither a hole nor a write that went astray passes.
fn checksum_for(place: u64) -> Hasher {
    let mut checksum = Hasher::new();
    checksum.update(&place.to_le_bytes());
    checksum
}

/// Cuts the bytes of one extent into frames, as they come.
pub(super) struct Framer {
    pub start: u64,
    pub len: u64,
    /// Where the next stored byte belongs.
    pub end: u64,
    checksum: Hasher,
}

impl Framer {
    pub fn new(start: u64) -> Self {
        Self { start, len: 0, end: start, checksum: checksum_for(start) }
    }

    /// What to store for the next `bytes`, and where.
    pub fn encode(&mut self, mut bytes: &[u8], is_last: bool) -> (u64, Vec<u8>) {
        let mut stored = Vec::with_capacity(stored_len(bytes.len() as u64) as usize + CHECKSUM_BYTES);
        loop {
            let filled = self.len as usize % FRAME_BYTES;
            let piece = bytes.split_off(..bytes.len().min(FRAME_BYTES - filled)).expect("it is within them");
            stored.extend_from_slice(piece);
            self.checksum.update(piece);
            self.len += piece.len() as u64;
            let filled = filled + piece.len();
            if filled == FRAME_BYTES || is_last && filled > 0 {
                let next = checksum_for(self.end + (stored.len() + CHECKSUM_BYTES) as u64);
                stored.extend(std::mem::replace(&mut self.checksum, next).finalize().to_le_bytes());
            }
            if bytes.is_empty() {
                let place = self.end;
                self.end += stored.len() as u64;
                return (place, stored);
            }
        }
    }
}

/// Fills `out` with the bytes from `from` on, of the extent that is `stored` there.
pub(super) fn read(
    stored: Range<u64>,
    from: u64,
    mut out: &mut [u8],
    read_exact_at: impl Fn(&mut [u8], u64) -> io::Result<()>,
) -> io::Result<()> {
    const FRAMES_AT_ONCE: usize = 16;
    let mut place = stored.start + from / FRAME_BYTES as u64 * STORED_FRAME_BYTES as u64;
    let mut skipped = from as usize % FRAME_BYTES;
    let mut frames = Vec::new();
    while !out.is_empty() {
        let count = (skipped + out.len()).div_ceil(FRAME_BYTES).min(FRAMES_AT_ONCE);
        frames.resize((stored.end - place).min((count * STORED_FRAME_BYTES) as u64) as usize, 0);
        read_exact_at(&mut frames, place)?;
        for frame in frames.chunks(STORED_FRAME_BYTES) {
            let (bytes, expected) = frame.split_last_chunk().expect("a frame ends with its checksum");
            let mut checksum = checksum_for(place);
            checksum.update(bytes);
            if checksum.finalize().to_le_bytes() != *expected {
                return Err(io::Error::other("the disk has given back other bytes than were written"));
            }
            let bytes = &bytes[std::mem::take(&mut skipped)..];
            let filled = out.split_off_mut(..bytes.len().min(out.len())).expect("it is within them");
            filled.copy_from_slice(&bytes[..filled.len()]);
            place += frame.len() as u64;
        }
    }
    Ok(())
}
