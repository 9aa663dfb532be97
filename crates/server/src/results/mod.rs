//! Answers as bytes: the four result formats, and the RDF syntaxes.
//!
//! A join repeats its terms: 100,000 paths may name only 10,000 things. The engine hands over rows as
//! indexes into a list of distinct terms, so each term is escaped once for a batch, and writing a cell is
//! one copy. Every line-like format is then the same loop with other [`Punctuation`]. RDF/XML and JSON-LD
//! have more structure and are rarely asked for, so they are written a triple at a time.
//!
//! That takes memory for the escaped terms, and for a whole row. Where there is none, or rows may be long, the batch
//! is instead written as [`Piece`]s, which take no more than the chunk that they go to.
//!
//! A format gives back exactly the terms of the answer, or the request fails. CSV is the exception that its
//! specification makes: it leaves out datatypes and language tags.

mod escape;
mod format;
mod json_ld;
mod out;
mod punctuation;
mod rdf_xml;
#[cfg(test)]
mod tests;
mod turtle;
mod unwritten;

use hexad_model::{AnswerRows, Error, Result, TermParts, TermRef};
use hexad_runtime::prefetch;

pub use format::Format;
pub(crate) use format::weighted;
pub use out::Piece;
use out::{ESCAPED_BYTES_PER_BYTE_MAX, Out};
use punctuation::Punctuation;
pub use turtle::{Namespaces, Turtle};
pub use unwritten::UnwrittenRows;

/// A batch's text is larger than the processor's caches, so a cell's term is asked for this many cells ahead.
const LOOK_AHEAD_CELLS: usize = 16;
/// The most that a format adds to a term.
const MARKUP_BYTES_MAX: usize = 96;
/// A batch whose rows could be longer than this is written piece by piece.
const WHOLE_ROW_BYTES_MAX: usize = 64 << 10;

/// What kind of answer a query has.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Shape {
    /// `SELECT`, with the names of its variables.
    Solutions(Vec<String>),
    /// `ASK`: true if there is a row.
    Boolean,
    /// `CONSTRUCT` and `DESCRIBE`: three columns.
    Triples,
}

/// Writes one answer: [`Self::begin`], then for each batch [`Self::prepare`] and either [`Self::write`] or
/// [`Self::pieces`], then [`Self::end`].
pub struct ResultWriter {
    syntax: Syntax,
    escaped: EscapedTerms,
    rows_written: u64,
}

#[derive(Clone)]
enum Syntax {
    Boolean(Format),
    Punctuated(Punctuation),
    RdfXml,
    JsonLd,
}

/// The distinct terms of the current batch, as they appear in the output.
#[derive(Default)]
struct EscapedTerms {
    text: Vec<u8>,
    /// Term `i` is `text[starts[i]..starts[i + 1]]`.
    starts: Vec<usize>,
}

impl ResultWriter {
    /// `format` is one of [`Format::offers`] for `shape`, and no [`Format::Frame`].
    pub fn new(format: Format, shape: &Shape) -> Self {
        let syntax = match (shape, format) {
            (Shape::Boolean, _) => Syntax::Boolean(format),
            (Shape::Solutions(variables), _) => Syntax::Punctuated(Punctuation::solutions(format, variables)),
            (Shape::Triples, Format::RdfXml) => Syntax::RdfXml,
            (Shape::Triples, Format::JsonLd) => Syntax::JsonLd,
            // N-Triples is also valid Turtle, TriG and N-Quads.
            (Shape::Triples, _) => Syntax::Punctuated(Punctuation::triples()),
        };
        Self { syntax, escaped: EscapedTerms::default(), rows_written: 0 }
    }

    pub fn begin(&self, out: &mut Vec<u8>) {
        match &self.syntax {
            Syntax::Punctuated(punctuation) => out.extend_from_slice(&punctuation.head),
            Syntax::RdfXml => out.extend_from_slice(rdf_xml::HEAD.as_bytes()),
            Syntax::JsonLd => out.extend_from_slice(json_ld::HEAD.as_bytes()),
            Syntax::Boolean(_) => {}
        }
    }

    /// Escapes the terms of a new batch, if `reserve` grants the memory for that. Returns whether [`Self::write`] may be
    /// used for it. Fails if the format cannot hold one of the terms.
    pub fn prepare(&mut self, batch: &AnswerRows, reserve: impl FnOnce(usize) -> bool) -> Result<bool> {
        let longest_bytes = batch.terms.iter().map(|term| term.encoded().len()).max().unwrap_or(0);
        let term_bytes_max = ESCAPED_BYTES_PER_BYTE_MAX * longest_bytes + MARKUP_BYTES_MAX;
        let Syntax::Punctuated(punctuation) = &self.syntax else {
            // RDF/XML has a predicate's name twice.
            return Ok(4 * term_bytes_max <= WHOLE_ROW_BYTES_MAX);
        };
        if punctuation.is_xml {
            check_xml_text(batch)?;
        }
        // Enough unless much of the text needs escapes.
        let text_bytes = batch.terms.size_bytes() + batch.terms.len() * MARKUP_BYTES_MAX / 2 + term_bytes_max;
        if punctuation.row_bytes() + batch.width * term_bytes_max > WHOLE_ROW_BYTES_MAX
            || !reserve(text_bytes + (batch.terms.len() + 1) * size_of::<usize>())
        {
            return Ok(false);
        }
        let (mut text, mut starts) =
            (Vec::with_capacity(text_bytes), Vec::with_capacity(batch.terms.len() + 1));
        starts.push(0);
        for term in batch.terms.iter() {
            if text.len() + term_bytes_max > text_bytes {
                return Ok(false);
            }
            (punctuation.escape)(term.parts(), &mut Out::Buffer(&mut text));
            starts.push(text.len());
        }
        self.escaped = EscapedTerms { text, starts };
        Ok(true)
    }

    /// The next row of the answer, which is the batch's `row`.
    pub fn pieces<'t>(&'t mut self, batch: &'t AnswerRows, row: usize) -> Result<Vec<Piece<'t>>> {
        let (is_first, mut pieces) = (self.rows_written == 0, Vec::new());
        self.rows_written += 1;
        self.syntax.write_row(is_first, batch, row, &mut Out::Pieces(&mut pieces))?;
        Ok(pieces)
    }

    /// Writes the prepared batch from `first_row` on, until it ends or `out` holds `full_bytes`. Returns the
    /// first row that was not written. A small batch can be a huge text, if it repeats a long literal.
    pub fn write(
        &mut self,
        batch: &AnswerRows,
        first_row: usize,
        out: &mut Vec<u8>,
        full_bytes: usize,
    ) -> Result<usize> {
        let mut row = first_row;
        while row < batch.rows && out.len() < full_bytes {
            let is_first = self.rows_written == 0;
            if let Syntax::Punctuated(punctuation) = &self.syntax {
                let cells = row * batch.width..(row + 1) * batch.width;
                cells.clone().for_each(|cell| self.escaped.prefetch(&batch.cells[cell..]));
                let copy = |cell, out: &mut Vec<u8>| out.extend_from_slice(self.escaped.get(cell));
                punctuation.write_row(is_first, &batch.cells[cells], out, put_short, copy);
            } else {
                self.syntax.write_row(is_first, batch, row, &mut Out::Buffer(out))?;
            }
            self.rows_written += 1;
            row += 1;
        }
        Ok(row)
    }

    /// Frees what [`Self::prepare`] has reserved memory for.
    pub fn forget_batch(&mut self) {
        self.escaped = EscapedTerms::default();
    }

    pub fn end(self, out: &mut Vec<u8>) -> Result<()> {
        match self.syntax {
            Syntax::Boolean(format) => {
                out.extend(punctuation::boolean(format, self.rows_written > 0).bytes())
            }
            Syntax::Punctuated(punctuation) => out.extend_from_slice(punctuation.tail),
            Syntax::RdfXml => out.extend_from_slice(rdf_xml::TAIL.as_bytes()),
            Syntax::JsonLd => out.extend_from_slice(json_ld::TAIL.as_bytes()),
        }
        Ok(())
    }
}

impl Syntax {
    /// Each term is escaped where it is used.
    fn write_row<'t>(
        &'t self,
        is_first: bool,
        batch: &'t AnswerRows,
        row: usize,
        out: &mut Out<'_, 't>,
    ) -> Result<()> {
        match self {
            Self::Boolean(_) => {}
            Self::RdfXml => {
                let (subject, predicate, object) = triple(batch, row)?;
                rdf_xml::write(subject, predicate, object, out)?;
            }
            Self::JsonLd => {
                let (subject, predicate, object) = triple(batch, row)?;
                json_ld::write(is_first, subject, predicate, object, out);
            }
            Self::Punctuated(punctuation) => punctuation.write_row(
                is_first,
                &batch.cells[row * batch.width..][..batch.width],
                out,
                |text, out| out.put([text]),
                |cell, out| (punctuation.escape)(batch.terms.get(cell as usize).parts(), out),
            ),
        }
        Ok(())
    }
}

impl EscapedTerms {
    /// Asks for the text of one of the coming `cells`, and for the place of one beyond that.
    #[inline]
    fn prefetch(&self, cells: &[u32]) {
        let Some(&far) = cells.get(2 * LOOK_AHEAD_CELLS) else { return };
        prefetch(self.starts.as_ptr().wrapping_add(far as usize), 1);
        if let Some(&[start, end, ..]) = self.starts.get(cells[LOOK_AHEAD_CELLS] as usize..) {
            prefetch(self.text.as_ptr().wrapping_add(start), 1);
            prefetch(self.text.as_ptr().wrapping_add(end), 1);
        }
    }

    #[inline]
    fn get(&self, index: u32) -> &[u8] {
        &self.text[self.starts[index as usize]..self.starts[index as usize + 1]]
    }
}

/// Most punctuation is too short to pay for a call that copies it.
#[inline(always)]
fn put_short(text: &str, out: &mut Vec<u8>) {
    match *text.as_bytes() {
        [] => {}
        [byte] => out.push(byte),
        _ => out.extend_from_slice(text.as_bytes()),
    }
}

/// A batch may list terms that none of its rows uses, and those are no reason to refuse it.
fn check_xml_text(batch: &AnswerRows) -> Result<()> {
    let check = |term: TermRef<'_>| escape::check_xml_text(term.parts());
    (batch.terms.iter().try_for_each(check))
        .or_else(|_| (0..batch.rows).flat_map(|row| batch.row(row)).flatten().try_for_each(check))
}

fn triple(batch: &AnswerRows, row: usize) -> Result<(TermParts<'_>, &str, TermParts<'_>)> {
    let mut terms = batch.row(row).flatten().map(TermRef::parts);
    match (terms.next(), terms.next(), terms.next()) {
        (
            Some(subject @ (TermParts::Iri(_) | TermParts::Blank(_))),
            Some(TermParts::Iri(predicate)),
            Some(object),
        ) => Ok((subject, predicate, object)),
        _ => Err(Error::Internal("a constructed row is not a triple".into())),
    }
}

fn inexpressible(reason: impl std::fmt::Display) -> Error {
    Error::Invalid(format!("the format asked for cannot hold this answer: {reason}; ask for JSON or Turtle"))
}

/// The last line of a streamed answer that failed. It opens a string that it never closes, which JSON, CSV,
/// TSV and Turtle refuse, and holds `<<`, which XML refuses.
pub fn invalid_line(reason: &str) -> String {
    format!("\"<< this answer is incomplete: {}\n", reason.replace(['"', '\n', '\r'], " "))
}
