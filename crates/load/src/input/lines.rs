//! Cuts N-Triples and N-Quads into blocks of whole lines, which can be parsed apart. No other syntax can be
//! cut safely: a line break there may be inside a literal, and a prefix may be redefined at any point.

use std::cell::Cell;
use std::io::{self, BufRead, BufReader, Read};

/// A line is held whole, so input without line breaks must be refused at some point.
const LINE_BYTES_MAX: usize = 64 << 20;

pub(crate) struct Block {
    pub text: Vec<u8>,
    pub lines_before: u64,
}

pub(crate) struct Blocks<R> {
    reader: R,
    block_bytes: usize,
    /// The unfinished line at the end of the last read.
    rest: Vec<u8>,
    lines: u64,
}

impl<R: Read> Blocks<R> {
    pub fn new(reader: R, block_bytes: usize) -> Self {
        Self { reader, block_bytes, rest: Vec::new(), lines: 0 }
    }

    /// The lines in the blocks so far.
    pub fn lines(&self) -> u64 {
        self.lines
    }

    /// `text` is a buffer to reuse.
    pub fn next(&mut self, mut text: Vec<u8>) -> io::Result<Option<Block>> {
        let mut filled = self.rest.len();
        text.resize(filled + self.block_bytes, 0);
        text[..filled].copy_from_slice(&self.rest);
        let end = loop {
            filled += fill(&mut self.reader, &mut text[filled..])?;
            if filled < text.len() {
                break filled;
            }
            // A final carriage return may be the first half of a line break.
            let whole = text.strip_suffix(b"\r").unwrap_or(&text);
            if let Some(position) = memchr::memrchr2(b'\n', b'\r', whole) {
                break position + 1;
            }
            if filled > LINE_BYTES_MAX {
                return Err(io::Error::other(format!("a line is longer than {LINE_BYTES_MAX} bytes")));
            }
            text.resize(2 * filled, 0);
        };
        self.rest.clear();
        self.rest.extend_from_slice(&text[end..filled]);
        text.truncate(end);
        let lines_before = self.lines;
        self.lines += match memchr::memchr_iter(b'\n', &text).count() {
            0 => memchr::memchr_iter(b'\r', &text).count(),
            line_feeds => line_feeds,
        } as u64;
        Ok((end > 0).then_some(Block { text, lines_before }))
    }
}

/// Reads until `buffer` is full or the input ends.
fn fill(reader: &mut impl Read, buffer: &mut [u8]) -> io::Result<usize> {
    let mut filled = 0;
    while filled < buffer.len() {
        match reader.read(&mut buffer[filled..]) {
            Ok(0) => break,
            Ok(count) => filled += count,
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            Err(error) => return Err(error),
        }
    }
    Ok(filled)
}

/// Gives a parser one line at a time, and notes which. The RDF/XML parser does not say where it failed.
pub(crate) struct LineByLine<'a, R> {
    reader: BufReader<R>,
    line: &'a Cell<u64>,
    is_at_line_start: bool,
}

impl<'a, R: Read> LineByLine<'a, R> {
    pub fn new(reader: R, line: &'a Cell<u64>) -> Self {
        Self { reader: BufReader::with_capacity(64 << 10, reader), line, is_at_line_start: true }
    }
}

impl<R: Read> Read for LineByLine<'_, R> {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        let text = self.reader.fill_buf()?;
        let text = &text[..text.len().min(out.len())];
        let line_end = memchr::memchr(b'\n', text);
        let len = line_end.map_or(text.len(), |position| position + 1);
        out[..len].copy_from_slice(&text[..len]);
        self.reader.consume(len);
        if len > 0 && std::mem::replace(&mut self.is_at_line_start, line_end.is_some()) {
            self.line.set(self.line.get() + 1);
        }
        Ok(len)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn blocks_are_whole_lines_with_their_numbers(
            lines in prop::collection::vec("[a-z]{0,20}", 0..30),
            line_break in prop::sample::select(vec!["\n", "\r\n", "\r"]),
            block_bytes in 1usize..40,
        ) {
            let text = lines.join(line_break);
            let mut blocks = Blocks::new(text.as_bytes(), block_bytes);
            let mut seen = String::new();
            while let Some(block) = blocks.next(b"stale".to_vec()).unwrap() {
                prop_assert!(seen.is_empty() || seen.ends_with(line_break));
                prop_assert_eq!(block.lines_before, seen.matches(line_break).count() as u64);
                seen += str::from_utf8(&block.text).unwrap();
            }
            prop_assert_eq!(seen, text);
        }
    }
}
