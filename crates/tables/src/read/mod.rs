//! Reads a table in [`Part`]s. One thread cuts them, in order, and any thread can map them.

mod cells;
mod column_types;
mod columnar;
mod delimited;

use std::fs::File;
use std::io::Read;
use std::sync::Arc;

use hexad_formats::{Sink, extension};
use hexad_model::{Error, Result};
use oxrdf::vocab::xsd;

use crate::Mapping;
use crate::mapping::{Columns, Run};

/// How a Parquet file begins.
pub const PARQUET_MAGIC: &[u8] = b"PAR1";
/// About how much of a table is in one part.
const PART_BYTES: usize = 512 << 10;

/// Whether a name such as `samples.csv.gz` is that of a table.
pub fn is_name_of_table(name: &str) -> bool {
    matches!(extension(name).as_deref(), Some("csv" | "tsv" | "tab" | "parquet"))
}

/// What `"` means in CSV and TSV.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Quotes {
    /// A cell that begins with one goes on until the closing one, as in RFC 4180.
    #[default]
    Enclose,
    AreText,
}

pub struct Table<'r>(Reader<'r>);

enum Reader<'r> {
    Delimited(delimited::Reader<'r>),
    Columnar(columnar::Reader),
}

/// Some whole rows.
pub struct Part {
    /// How many lines, or rows of Parquet, are before it.
    pub position: u64,
    /// Its share of a Parquet file. A text's reader sees for itself how much has been read.
    pub stored_bytes: u64,
    /// Counted only if the mapping reads `?ROWNUM`.
    rows_before: u64,
    header: Arc<Header>,
    rows: Rows,
}

enum Rows {
    Delimited(Vec<u8>, delimited::Dialect),
    Columnar(columnar::Batch),
}

struct Header {
    headings: Vec<String>,
    columns: Columns,
    /// What a place in the table is called: a line or a row.
    unit: &'static str,
}

/// What has become of some rows.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Tally {
    pub rows: u64,
    /// Those of which a lenient sink has been told a problem.
    pub invalid: u64,
    pub barren: Barren,
}

/// The rows that gave no triple although nothing was wrong with them, as when a key is empty or a `FILTER` is false.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Barren {
    pub count: u64,
    first: Option<(u64, &'static str)>,
}

impl<'r> Table<'r> {
    /// CSV or TSV. The delimiter is the one that finds the mapping's columns in the first line, or else that of `name`.
    pub fn delimited(name: &str, text: impl Read + 'r, quotes: Quotes, mapping: &Mapping) -> Result<Self> {
        delimited::Reader::new(name, text, quotes, mapping).map(Reader::Delimited).map(Self)
    }

    /// About what [`Self::parquet`] needs to hold the description at the end of this file.
    pub fn footer_bytes(file: &File) -> usize {
        columnar::footer_bytes(file)
    }

    pub fn parquet(file: File, mapping: &Mapping) -> Result<Self> {
        columnar::Reader::new(file, mapping).map(Reader::Columnar).map(Self)
    }

    /// `reserve` is asked for the memory that the reader needs in all.
    pub fn next(&mut self, reserve: impl FnMut(usize) -> Result<()>) -> Result<Option<Part>> {
        match &mut self.0 {
            Reader::Delimited(reader) => reader.next(reserve),
            Reader::Columnar(reader) => reader.next(reserve),
        }
    }
}

impl Part {
    /// Whether it is far larger than usual, for a long row.
    pub fn is_long(&self) -> bool {
        let bytes = match &self.rows {
            Rows::Delimited(text, _) => text.len(),
            Rows::Columnar(batch) => batch.bytes(),
        };
        bytes > 4 * PART_BYTES
    }

    /// Gives its triples to `sink`. `mapping` is the one that its table was opened with.
    pub fn map(&self, mapping: &Mapping, sink: &mut impl Sink) -> Result<Tally> {
        let (run, tally) = (Run::new(mapping)?, Tally::default());
        let mut mapper =
            Mapper { run, sink, header: &self.header, rows: self.rows_before, tally, is_invalid: false };
        match &self.rows {
            Rows::Delimited(text, dialect) => delimited::map(text, *dialect, self.position, &mut mapper)?,
            Rows::Columnar(batch) => columnar::map(batch, self.position, &mut mapper)?,
        }
        Ok(mapper.tally)
    }
}

impl Tally {
    pub fn add(&mut self, other: Self) {
        self.rows += other.rows;
        self.invalid += other.invalid;
        self.barren.add(other.barren);
    }
}

impl Barren {
    pub fn add(&mut self, other: Self) {
        self.count += other.count;
        self.first = self.first.into_iter().chain(other.first).min();
    }

    pub fn warning(&self) -> Option<String> {
        let (first, unit) = self.first?;
        Some(match self.count {
            1 => format!("{unit} {first} gave no triple"),
            count => format!("{count} rows gave no triple, from {unit} {first} on"),
        })
    }
}

/// Maps the rows of one part, and says where each problem is.
struct Mapper<'a, S> {
    run: Run<'a>,
    sink: &'a mut S,
    header: &'a Header,
    rows: u64,
    tally: Tally,
    /// Whether the current row has had a problem.
    is_invalid: bool,
}

impl<S: Sink> Mapper<'_, S> {
    fn begin_row(&mut self) {
        self.rows += 1;
        self.tally.rows += 1;
        self.is_invalid = false;
        self.run.begin_row();
        if let Some(slot) = self.header.columns.row_number {
            self.run.slot(slot).set_typed(self.rows, xsd::INTEGER.as_str());
        }
    }

    /// `place` gives the number of its line, which takes time, and so is asked for only when it is needed.
    fn end_row(&mut self, mapped: Result<()>, mut place: impl FnMut() -> u64) -> Result<()> {
        if let Err(Error::OverBudget(problem)) = mapped {
            return Err(self.problem(place(), None, &problem));
        }
        mapped?;
        if self.run.is_barren() {
            self.tally.barren.count += 1;
            self.tally.barren.first.get_or_insert_with(|| (place(), self.header.unit));
        }
        for (slot, problem) in self.run.take_problems() {
            let column = self.header.columns.slots.iter().find(|(it, _)| Some(*it) == slot);
            self.leave_out(place(), column.map(|&(_, column)| column), &problem)?;
        }
        Ok(())
    }

    fn leave_out(&mut self, place: u64, column: Option<usize>, problem: &str) -> Result<()> {
        let problem = self.problem(place, column, problem);
        if !self.sink.is_lenient() {
            return Err(problem);
        }
        self.tally.invalid += u64::from(!std::mem::replace(&mut self.is_invalid, true));
        self.sink.left_out(problem);
        Ok(())
    }

    fn problem(&self, place: u64, column: Option<usize>, problem: &str) -> Error {
        let Header { headings, unit, .. } = self.header;
        let column =
            column.map(|at| format!(", column {} ({:.60})", at + 1, headings[at].escape_debug().to_string()));
        Error::Invalid(format!("{unit} {place}{}: {problem}", column.unwrap_or_default()))
    }
}
