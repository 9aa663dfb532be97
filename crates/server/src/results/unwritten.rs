//! Rows that become text only while their answer is being sent.
//!
//! Once its terms are escaped, a batch cannot fail to be written, and its length can be counted. Writing it is then a large part of
//! the node's work for a long answer, mostly for fresh memory. So that is done while the network is busy with the chunks before
//! (journal/long-answers.md).

use hexad_model::{AnswerRows, TermList};

use super::{ResultWriter, Syntax};

pub struct UnwrittenRows {
    /// What comes before them.
    start: Vec<u8>,
    writer: ResultWriter,
    /// Without its terms, which the writer has.
    batch: AnswerRows,
    next_row: usize,
}

impl ResultWriter {
    /// How many bytes [`Self::write`] would give for the whole prepared `batch`, if that can be told without writing it.
    pub fn text_bytes(&self, batch: &AnswerRows) -> Option<usize> {
        let Syntax::Punctuated(punctuation) = &self.syntax else { return None };
        let mut bytes = 0;
        for row in 0..batch.rows {
            punctuation.write_row(
                self.rows_written == 0 && row == 0,
                &batch.cells[row * batch.width..][..batch.width],
                &mut bytes,
                |text, bytes| *bytes += text.len(),
                |cell, bytes| *bytes += self.escaped.get(cell).len(),
            );
        }
        Some(bytes)
    }

    /// The memory that the prepared `batch` takes if it is [put off](Self::put_off).
    pub fn unwritten_bytes(&self, batch: &AnswerRows) -> usize {
        self.escaped.text.capacity()
            + self.escaped.starts.capacity() * size_of::<usize>()
            + batch.cells.capacity() * size_of::<u32>()
    }

    /// Takes the place of [`Self::write`], for a batch that has [`Self::text_bytes`].
    pub fn put_off(&mut self, start: Vec<u8>, batch: AnswerRows) -> UnwrittenRows {
        let escaped = std::mem::take(&mut self.escaped);
        let writer = Self { syntax: self.syntax.clone(), escaped, rows_written: self.rows_written };
        self.rows_written += batch.rows as u64;
        let batch = AnswerRows { terms: TermList::default(), ids: Vec::new(), ..batch };
        UnwrittenRows { start, writer, batch, next_row: 0 }
    }
}

impl UnwrittenRows {
    /// Writes the next ones, until they end or `out` holds `full_bytes`. Returns whether any are left.
    pub fn write_some(&mut self, out: &mut Vec<u8>, full_bytes: usize) -> bool {
        out.append(&mut self.start);
        let written = self.writer.write(&self.batch, self.next_row, out, full_bytes);
        self.next_row = written.expect("punctuation and escaped terms are only copied");
        self.next_row < self.batch.rows
    }
}
