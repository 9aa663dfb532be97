//! Index entries in a scratch file. They take the least room when they are sorted.
//!
//! An entry is a two-byte header with four lengths, and then each column XORed with the one above it, without
//! its leading zero bytes. The tag is rotated to the bottom first, so that a stored id is a small number.

use std::io::Write;

use hexad_model::{Id, Result};

use crate::scratch::{Extent, Scratch};

pub(super) type Entry = [u64; 4];

pub(super) const BUFFER_BYTES: usize = 32 << 10;
/// Every column is read and written as eight bytes, whatever its length.
const ENTRY_BYTES_MAX: usize = 2 + size_of::<Entry>();
const TAG_BITS: u32 = u64::BITS - Id::PAYLOAD_BITS;

pub(super) struct SortedWriter<'a> {
    scratch: &'a mut Scratch,
    buffer: Vec<u8>,
    filled: usize,
    previous: Entry,
}

impl<'a> SortedWriter<'a> {
    pub fn new(scratch: &'a mut Scratch) -> Self {
        let buffer = vec![0; BUFFER_BYTES + ENTRY_BYTES_MAX];
        Self { scratch, buffer, filled: 0, previous: [0; 4] }
    }

    #[inline(always)]
    pub fn push(&mut self, entry: Entry) -> Result<()> {
        let out = &mut self.buffer[self.filled..][..ENTRY_BYTES_MAX];
        let (mut header, mut end) = (0u16, 2);
        for (column, (id, above)) in entry.into_iter().zip(self.previous).enumerate() {
            let difference = (id ^ above).rotate_left(TAG_BITS);
            let len = 8 - difference.leading_zeros() as usize / 8;
            out[end..end + 8].copy_from_slice(&difference.to_le_bytes());
            header |= (len as u16) << (4 * column);
            end += len;
        }
        out[..2].copy_from_slice(&header.to_le_bytes());
        self.previous = entry;
        self.filled += end;
        if self.filled >= BUFFER_BYTES {
            (&*self.scratch).write_all(&self.buffer[..self.filled])?;
            self.filled = 0;
        }
        Ok(())
    }

    pub fn finish(self) -> Result<Extent> {
        (&*self.scratch).write_all(&self.buffer[..self.filled])?;
        Ok(self.scratch.end_stream()?)
    }
}

pub(super) fn write(scratch: &mut Scratch, entries: &[Entry]) -> Result<Extent> {
    let mut writer = SortedWriter::new(scratch);
    entries.iter().try_for_each(|entry| writer.push(*entry))?;
    writer.finish()
}

pub(super) struct SortedReader {
    unread: Extent,
    /// Always followed by [`ENTRY_BYTES_MAX`] of padding, from `end` on.
    buffer: Vec<u8>,
    position: usize,
    end: usize,
    previous: Entry,
}

impl SortedReader {
    pub fn new(extent: Extent) -> Self {
        Self { unread: extent, buffer: Vec::new(), position: 0, end: 0, previous: [0; 4] }
    }

    #[inline(always)]
    pub fn next(&mut self) -> Result<Option<Entry>> {
        if self.end - self.position < ENTRY_BYTES_MAX {
            self.refill()?;
            if self.end == 0 {
                return Ok(None);
            }
        }
        let bytes = &self.buffer[self.position..][..ENTRY_BYTES_MAX];
        let header = u16::from_le_bytes([bytes[0], bytes[1]]);
        let mut end = 2;
        for (column, id) in self.previous.iter_mut().enumerate() {
            let len = usize::from(header >> (4 * column) & 15);
            let word = u64::from_le_bytes(bytes[end..end + 8].try_into().expect("eight bytes"));
            let mask = ((1u128 << (8 * len)) - 1) as u64;
            *id ^= (word & mask).rotate_right(TAG_BITS);
            end += len;
        }
        self.position += end;
        Ok(Some(self.previous))
    }

    #[cold]
    fn refill(&mut self) -> Result<()> {
        self.buffer.truncate(self.end);
        self.buffer.drain(..self.position);
        self.buffer.reserve_exact(BUFFER_BYTES.min(self.unread.len() as usize) + ENTRY_BYTES_MAX);
        self.unread.take_front(BUFFER_BYTES, &mut self.buffer)?;
        (self.position, self.end) = (0, self.buffer.len());
        self.buffer.extend([0; ENTRY_BYTES_MAX]);
        Ok(())
    }
}
