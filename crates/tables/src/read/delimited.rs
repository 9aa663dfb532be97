//! CSV and TSV.
//!
//! The csv crate never fails on a quote: one that is not closed takes the following rows into its cell. So the scan that
//! cuts the text between rows also holds the quotes to RFC 4180.

use std::io::Read;
use std::sync::Arc;

use csv::ByteRecord;
use hexad_formats::{Sink, extension, table_text};
use hexad_model::{Error, Result};
use memchr::{memchr, memchr2_iter, memrchr2};

use super::{Header, Mapper, PART_BYTES, Part, Quotes, Rows};
use crate::Mapping;

const DELIMITERS: [u8; 4] = *b",\t;|";
const ROW_BYTES_MAX: usize = 16 << 20;
/// A row is held as text, as a record and in its slots, each of which may have doubled.
const COPIES_OF_A_ROW: usize = 6;
const NOT_UTF_8: &str = "this is not UTF-8. Save the table as \"CSV UTF-8\", or convert it, as with `iconv -f WINDOWS-1252 -t UTF-8`";

#[derive(Clone, Copy)]
pub(super) struct Dialect {
    delimiter: u8,
    quotes: Quotes,
}

pub(super) struct Reader<'r> {
    text: Box<dyn Read + 'r>,
    /// What has been read, and is in no part yet. It begins with a row.
    rest: Vec<u8>,
    has_ended: bool,
    dialect: Dialect,
    header: Arc<Header>,
    lines: u64,
    rows: u64,
}

impl<'r> Reader<'r> {
    pub fn new(name: &str, text: impl Read + 'r, quotes: Quotes, mapping: &Mapping) -> Result<Self> {
        let (mut text, mut rest): (Box<dyn Read>, _) = (Box::new(table_text(text)?), Vec::new());
        let mut has_ended = fill(&mut text, &mut rest, PART_BYTES)?;
        if memrchr2(b'\n', b'\r', &rest).is_none() && !has_ended {
            has_ended = fill(&mut text, &mut rest, ROW_BYTES_MAX)?;
        }
        let usual = if matches!(extension(name).as_deref(), Some("tsv" | "tab")) { b'\t' } else { b',' };
        let mut readings = Vec::from_iter([usual].into_iter().chain(DELIMITERS).map(|delimiter| {
            let dialect = Dialect { delimiter, quotes };
            (dialect, dialect.records(&rest).into_byte_records().flatten().find(|it| !is_blank(it)))
        }));
        let width = |record: &Option<ByteRecord>| record.as_ref().map_or(0, ByteRecord::len);
        readings.sort_by_key(|(_, record)| std::cmp::Reverse(width(record)));
        let mut headers =
            readings.into_iter().map(|(dialect, record)| header(record, mapping).map(|it| (dialect, it)));
        // If none fits, the one with the most columns is the likeliest to explain why.
        let widest = headers.next().expect("there are delimiters");
        let (dialect, header) = widest.or_else(|error| headers.find(Result::is_ok).unwrap_or(Err(error)))?;
        Ok(Self { text, rest, has_ended, dialect, header: Arc::new(header), lines: 0, rows: 0 })
    }

    pub fn next(&mut self, mut reserve: impl FnMut(usize) -> Result<()>) -> Result<Option<Part>> {
        let mut wanted_bytes = PART_BYTES.max(self.rest.len());
        let end = loop {
            reserve(COPIES_OF_A_ROW * wanted_bytes)?;
            if !self.has_ended {
                let filled = fill(&mut self.text, &mut self.rest, wanted_bytes);
                self.has_ended = filled.map_err(|error| self.problem(self.rest.len(), &error.to_string()))?;
            }
            let end = self.dialect.end_of_rows(&self.rest, self.has_ended).map_err(|quote| {
                let problem = "a cell begins with a quote, but does not end with one. A quote within such a cell must \
                               be doubled. If quotes are only text in this table, pass --no-quotes";
                self.problem(quote, problem)
            })?;
            // The first part has the header, which blank lines may come before.
            let is_enough = self.lines > 0 || self.dialect.count_rows(&self.rest[..end], 1) > 0;
            if end > 0 && is_enough || self.has_ended {
                break end;
            }
            if wanted_bytes >= ROW_BYTES_MAX {
                let problem =
                    format!("this row has over {} MiB; is a quote not closed?", ROW_BYTES_MAX >> 20);
                return Err(self.problem(0, &problem));
            }
            wanted_bytes *= 2;
        };
        if end == 0 {
            return Ok(None);
        }
        let rest = self.rest.split_off(end);
        let (text, position, rows_before) = (std::mem::replace(&mut self.rest, rest), self.lines, self.rows);
        self.lines += count_lines(&text);
        if self.header.columns.row_number.is_some() {
            self.rows += self.dialect.count_rows(&text, usize::MAX) - u64::from(position == 0);
        }
        let (header, rows) = (self.header.clone(), Rows::Delimited(text, self.dialect));
        Ok(Some(Part { position, stored_bytes: 0, rows_before, header, rows }))
    }

    fn problem(&self, offset: usize, problem: &str) -> Error {
        Error::Invalid(format!("line {}: {problem}", self.lines + count_lines(&self.rest[..offset]) + 1))
    }
}

/// Reads until `buffer` has `bytes`. Returns whether the text has ended instead.
fn fill(text: &mut impl Read, buffer: &mut Vec<u8>, bytes: usize) -> Result<bool> {
    let lacking = bytes.saturating_sub(buffer.len());
    buffer.reserve_exact(lacking);
    let count = text.take(lacking as u64).read_to_end(buffer);
    Ok(count.map_err(|error| Error::Invalid(error.to_string()))? < lacking)
}

fn header(record: Option<ByteRecord>, mapping: &Mapping) -> Result<Header> {
    let record = record
        .ok_or_else(|| Error::Invalid("it is empty, and a table begins with its columns' names".into()))?;
    let headings = record.iter().map(|cell| str::from_utf8(cell).map(str::to_owned));
    let headings: Vec<_> =
        headings.collect::<Result<_, _>>().map_err(|_| Error::Invalid(format!("its header: {NOT_UTF_8}")))?;
    let columns = mapping.columns(&headings).map_err(|error| {
        Error::Invalid(format!(
            "{error}. They come from the first line, so remove any title or comment above them"
        ))
    })?;
    Ok(Header { headings, columns, unit: "line" })
}

/// Spreadsheets save the empty rows between and below their data.
fn is_blank(record: &ByteRecord) -> bool {
    record.as_slice().trim_ascii_start().is_empty()
}

/// A line ends in a line feed, a carriage return, or both.
fn count_lines(text: &[u8]) -> u64 {
    memchr2_iter(b'\n', b'\r', text).filter(|&at| !text[at..].starts_with(b"\r\n")).count() as u64
}

impl Dialect {
    fn records(self, text: &[u8]) -> csv::Reader<&[u8]> {
        let mut builder = csv::ReaderBuilder::new();
        builder.delimiter(self.delimiter).quoting(self.quotes == Quotes::Enclose);
        builder.has_headers(false).flexible(true).from_reader(text)
    }

    fn count_rows(self, text: &[u8], most: usize) -> u64 {
        self.records(text).into_byte_records().flatten().filter(|it| !is_blank(it)).take(most).count() as u64
    }

    /// Where the last whole row of `text` ends. The error is the offset of a quote whose cell does not end with one.
    fn end_of_rows(self, text: &[u8], is_all: bool) -> Result<usize, usize> {
        // A line feed may be yet to come.
        let text = if is_all { text } else { text.strip_suffix(b"\r").unwrap_or(text) };
        let is_border = |byte: u8| [self.delimiter, b'\n', b'\r'].contains(&byte);
        let next_quote = |from: usize| memchr(b'"', &text[from..]).map(|at| from + at);
        let (mut at, mut end) = (0, 0);
        loop {
            let quote = if self.quotes == Quotes::Enclose { next_quote(at) } else { None };
            if let Some(line_break) = memrchr2(b'\n', b'\r', &text[at..quote.unwrap_or(text.len())]) {
                end = at + line_break + 1;
            }
            let Some(opening) = quote else { return Ok(if is_all { text.len() } else { end }) };
            at = opening + 1;
            let mut is_in_cell = opening == 0 || is_border(text[opening - 1]);
            while is_in_cell {
                let Some(closing) = next_quote(at) else {
                    return if is_all { Err(opening) } else { Ok(end) };
                };
                at = closing + 1;
                match text.get(at) {
                    Some(b'"') => at += 1,
                    Some(&byte) if !is_border(byte) => return Err(opening),
                    _ => is_in_cell = false,
                }
            }
        }
    }
}

pub(super) fn map(
    text: &[u8],
    dialect: Dialect,
    lines_before: u64,
    mapper: &mut Mapper<'_, impl Sink>,
) -> Result<()> {
    let (mut records, mut record, header) = (dialect.records(text), ByteRecord::new(), mapper.header);
    let (mut is_at_header, mut counted_bytes, mut lines) = (lines_before == 0, 0, lines_before);
    // Somebody who types a table may follow each delimiter with a space.
    let is_spaced = header.headings.len() > 1 && header.headings[1..].iter().all(|it| it.starts_with(' '));
    while records.read_byte_record(&mut record).map_err(|error| Error::Internal(error.to_string()))? {
        if is_blank(&record) || std::mem::take(&mut is_at_header) {
            continue;
        }
        let mut line = || {
            let start = record.position().map_or(0, |position| position.byte() as usize);
            let start = start + text[start..].iter().take_while(|byte| b"\r\n".contains(byte)).count();
            lines += count_lines(&text[std::mem::replace(&mut counted_bytes, start)..start]);
            lines + 1
        };
        mapper.begin_row();
        if let Some(problem) = misfit(&record, header) {
            mapper.leave_out(line(), None, &problem)?;
            continue;
        }
        for &(slot, column) in &header.columns.slots {
            let cell = str::from_utf8(&record[column])
                .map_err(|_| mapper.problem(line(), Some(column), NOT_UTF_8))?;
            let cell = if is_spaced { cell.trim_start_matches(' ') } else { cell };
            if is_spaced && dialect.quotes == Quotes::Enclose && record[column].starts_with(b" \"") {
                return Err(mapper.problem(
                    line(),
                    Some(column),
                    "remove the space before this cell's quote",
                ));
            }
            mapper.run.slot(slot).set_text(cell);
        }
        let mapped = mapper.run.map(mapper.sink);
        mapper.end_row(mapped, line)?;
    }
    Ok(())
}

/// Why a record is not a row of its table.
fn misfit(record: &ByteRecord, Header { headings, .. }: &Header) -> Option<String> {
    if record.len() != headings.len() {
        return Some(format!("the header has {} cells, but this row has {}", headings.len(), record.len()));
    }
    let is_heading = |(cell, heading): (&[u8], &String)| {
        cell.strip_prefix("\u{feff}".as_bytes()).unwrap_or(cell) == heading.as_bytes()
    };
    // In a single column, a value may well be the word that heads it.
    (headings.len() > 1 && record.iter().zip(headings).all(is_heading))
        .then(|| "this is the header again; load tables as files of their own, not joined end to end".into())
}
