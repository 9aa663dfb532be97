//! Cuts N-Triples and N-Quads into blocks of whole lines, which can be parsed apart. No other syntax can be
//! cut safely: a line break there may be inside a literal, and a prefix may be redefined at any point.

use std::io::Read;

use hexad_model::Result;

use crate::broken_statements::BrokenStatements;
use crate::foreign::refuse_wide_encoding;
use crate::meter::{fill, unreadable};

/// A line is held in its block, and once more as parsed terms.
const COPIES_OF_BLOCK: usize = 2;

/// Whole lines of a document.
pub struct Block {
    pub text: Vec<u8>,
    pub lines_before: u64,
}

/// Cuts a text into blocks.
pub struct Blocks<R> {
    reader: R,
    block_bytes: usize,
    /// The unfinished line at the end of the last read.
    rest: Vec<u8>,
    lines: u64,
    /// For a lenient reader.
    broken_statements: Option<BrokenStatements>,
}

impl<R: Read> Blocks<R> {
    /// Blocks have about `block_bytes`, unless a line is longer.
    pub(crate) fn new(reader: R, block_bytes: usize, broken_statements: Option<BrokenStatements>) -> Self {
        Self { reader, block_bytes, rest: Vec::new(), lines: 0, broken_statements }
    }

    /// The lines in the blocks so far.
    pub fn lines(&self) -> u64 {
        self.lines
    }

    /// `text` is a buffer to reuse. `reserve` is told how much memory the block needs, and may refuse.
    pub fn next(
        &mut self,
        mut text: Vec<u8>,
        mut reserve: impl FnMut(usize) -> Result<()>,
    ) -> Result<Option<Block>> {
        let mut filled = self.rest.len();
        reserve(COPIES_OF_BLOCK * (filled + self.block_bytes))?;
        text.resize(filled + self.block_bytes, 0);
        text[..filled].copy_from_slice(&self.rest);
        let end = loop {
            filled += fill(&mut self.reader, &mut text[filled..]).map_err(unreadable)?;
            if filled < text.len() {
                break filled;
            }
            // A final carriage return may be the first half of a line break.
            let whole = text.strip_suffix(b"\r").unwrap_or(&text);
            if let Some(position) = memchr::memrchr2(b'\n', b'\r', whole) {
                break position + 1;
            }
            // Growing by a part of the length keeps the search above linear.
            let longer = filled + filled.div_ceil(4);
            reserve(COPIES_OF_BLOCK * longer)?;
            text.resize(longer, 0);
        };
        self.rest.clear();
        self.rest.extend_from_slice(&text[end..filled]);
        text.truncate(end);
        let lines_before = self.lines;
        if lines_before == 0 {
            refuse_wide_encoding(&text)?;
        }
        if let Some(broken_statements) = &mut self.broken_statements {
            broken_statements.check(&text, lines_before)?;
            if end == 0 {
                broken_statements.check_end()?;
            }
        }
        self.lines += match memchr::memchr_iter(b'\n', &text).count() {
            0 => memchr::memchr_iter(b'\r', &text).count(),
            line_feeds => line_feeds,
        } as u64;
        Ok((end > 0).then_some(Block { text, lines_before }))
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
            let mut blocks = Blocks::new(text.as_bytes(), block_bytes, None);
            let mut seen = String::new();
            while let Some(block) = blocks.next(b"stale".to_vec(), |_| Ok(())).unwrap() {
                prop_assert!(seen.is_empty() || seen.ends_with(line_break));
                prop_assert_eq!(block.lines_before, seen.matches(line_break).count() as u64);
                seen += str::from_utf8(&block.text).unwrap();
            }
            prop_assert_eq!(seen, text);
        }
    }
}
