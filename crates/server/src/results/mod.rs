//! Answers as bytes: the four result formats, and the RDF syntaxes.
//!
//! A join repeats its terms: 100,000 paths may name only 10,000 things. The engine hands over rows as
//! indexes into a list of distinct terms, so each term is escaped once for a batch, and writing a cell is
//! one copy. Every line-like format is then the same loop with other [`Punctuation`]. RDF/XML and JSON-LD
//! have more structure and are rarely asked for, so they are written a triple at a time.
//!
//! A format gives back exactly the terms of the answer, or the request fails. CSV is the exception that its
//! specification makes: it leaves out datatypes and language tags.

mod escape;
mod format;
mod json_ld;
mod punctuation;
mod rdf_xml;
#[cfg(test)]
mod tests;

use hexad_model::{AnswerRows, Error, Result, TermParts, TermRef};
use hexad_runtime::prefetch;

pub use format::Format;
pub(crate) use format::weighted;
use punctuation::Punctuation;

/// A batch's text is larger than the processor's caches, so a cell's term is asked for this many cells ahead.
const LOOK_AHEAD_CELLS: usize = 16;
const PREFETCH_TERM_BYTES: usize = 96;
/// What a format adds to a term, as a rule.
const MARKUP_BYTES_EXPECTED: usize = 32;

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

/// Writes one answer: [`Self::begin`], then [`Self::prepare`] and [`Self::write`] for each batch, then
/// [`Self::end`].
pub struct ResultWriter {
    syntax: Syntax,
    escaped: EscapedTerms,
    rows_written: u64,
}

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
    /// `format` is one of [`Format::offers`] for `shape`.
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

    /// Escapes the terms of a new batch. Fails if the format cannot hold one of them.
    pub fn prepare(&mut self, batch: &AnswerRows) -> Result<()> {
        let Syntax::Punctuated(punctuation) = &self.syntax else { return Ok(()) };
        if punctuation.is_xml {
            check_xml_text(batch)?;
        }
        let EscapedTerms { text, starts } = &mut self.escaped;
        text.clear();
        starts.clear();
        text.reserve(batch.terms.size_bytes() + batch.terms.len() * MARKUP_BYTES_EXPECTED);
        starts.reserve(batch.terms.len() + 1);
        starts.push(0);
        for term in batch.terms.iter() {
            (punctuation.escape)(term.parts(), text);
            starts.push(text.len());
        }
        Ok(())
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
            match &mut self.syntax {
                Syntax::Boolean(_) => {}
                Syntax::RdfXml => {
                    let (subject, predicate, object) = triple(batch, row)?;
                    rdf_xml::write(subject, predicate, object, out)?;
                }
                Syntax::JsonLd => {
                    let (subject, predicate, object) = triple(batch, row)?;
                    json_ld::write(self.rows_written == 0, subject, predicate, object, out);
                }
                Syntax::Punctuated(punctuation) => {
                    let cells = &batch.cells[row * batch.width..][..batch.width];
                    let escaped = &self.escaped;
                    escaped.prefetch(&batch.cells[row * batch.width..], batch.width);
                    punctuation.write_row(self.rows_written == 0, cells, |cell| escaped.get(cell), out);
                }
            }
            self.rows_written += 1;
            row += 1;
        }
        Ok(row)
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

    /// The memory that it holds between batches.
    pub fn size_bytes(&self) -> usize {
        self.escaped.text.capacity() + self.escaped.starts.capacity() * size_of::<usize>()
    }
}

impl EscapedTerms {
    /// Asks for the text of `count` of the coming cells, and for the places of as many beyond those.
    #[inline]
    fn prefetch(&self, cells: &[u32], count: usize) {
        let ahead = |distance: usize| cells.iter().skip(distance).take(count).map(|&cell| cell as usize);
        ahead(2 * LOOK_AHEAD_CELLS).for_each(|cell| prefetch(self.starts.as_ptr().wrapping_add(cell), 1));
        for start in ahead(LOOK_AHEAD_CELLS).filter_map(|cell| self.starts.get(cell)) {
            prefetch(self.text.as_ptr().wrapping_add(*start), PREFETCH_TERM_BYTES);
        }
    }

    #[inline]
    fn get(&self, index: u32) -> &[u8] {
        &self.text[self.starts[index as usize]..self.starts[index as usize + 1]]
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
