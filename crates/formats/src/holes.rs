//! Refuses a text with a *hole*: the run of zero bytes that a download leaves where a piece has not come.
//!
//! Any number of statements may be missing there. In a literal or a comment, the grammar would not notice.

use std::io::{self, Read};

use hexad_model::{Error, Result};

/// The smallest sector of a disk.
const HOLE_BYTES_MIN: u64 = 512;

/// Fails if the text of an update has a hole.
pub fn refuse_hole_in_update(text: &str) -> Result<()> {
    match io::copy(&mut WithoutHoles::new(text.as_bytes()), &mut io::sink()) {
        Ok(_) => Ok(()),
        Err(hole) => Err(Error::Invalid(format!("the update is damaged: {hole}"))),
    }
}

pub(crate) struct WithoutHoles<R> {
    text: R,
    offset: u64,
    /// The offsets of the latest run of zero bytes.
    zeros: std::ops::Range<u64>,
}

impl<R> WithoutHoles<R> {
    pub fn new(text: R) -> Self {
        Self { text, offset: 0, zeros: 0..0 }
    }
}

impl<R: Read> Read for WithoutHoles<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.text.read(buffer)?;
        for at in memchr::memchr_iter(0, &buffer[..count]).map(|at| self.offset + at as u64) {
            let start = if at == self.zeros.end { self.zeros.start } else { at };
            self.zeros = start..at + 1;
            if at + 1 - start >= HOLE_BYTES_MIN {
                return Err(io::Error::other(format!(
                    "at byte {start} it has a run of zero bytes, as an unfinished download leaves; fetch it again, or \
                     if they are meant, write them as \\u0000"
                )));
            }
        }
        self.offset += count as u64;
        Ok(count)
    }
}
