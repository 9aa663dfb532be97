//! An answer as a *data frame*: an Arrow stream, or a Parquet file.
//!
//! Both begin with their columns' types, and only the last row can tell whether a type fits a whole column. So an answer
//! passes twice. First each batch goes to a [`Survey`], while the caller keeps its rows as *cells*: each term's encoding, or
//! nothing if it is unbound, and then [`CELL_END`]. Then those go to a [`FrameWriter`], in pieces of any size.

mod column;
mod value;

use std::collections::HashMap;
use std::sync::Arc;

use arrow_array::{RecordBatch, RecordBatchOptions};
use arrow_ipc::writer::StreamWriter;
use arrow_schema::{DataType, Field, Schema, SchemaRef};
use hexad_model::{AnswerRows, Error, Result, TermRef};
use parquet::arrow::ArrowWriter;
use parquet::basic::Compression;
use parquet::file::properties::WriterProperties;
use serde_json::json;
use xxhash_rust::xxh3::Xxh3;

use self::column::Column;
use crate::seal;

/// UTF-8 never holds this byte.
pub const CELL_END: u8 = 0xFF;
/// A record batch ends with the row that takes it to this many bytes of cells, or to this many cells.
const BATCH_BYTES: usize = 512 << 10;
const BATCH_CELLS: usize = 32 << 10;
/// A batch is held as cells, as arrays, in the encoder and in the output, and the last two may have doubled.
const COPIES_OF_A_BATCH: usize = 6;
/// The most that one cell takes beside its text.
const CELL_BYTES: usize = 64;
/// What Parquet's writer takes for a column before it has a value, and keeps of each row group for the footer.
const PARQUET_COLUMN_BYTES: usize = 64 << 10;
const PARQUET_FOOTER_BYTES: usize = 2 << 10;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum FrameFormat {
    Arrow,
    Parquet,
}

/// Finds the type of each column.
pub struct Survey {
    names: Vec<String>,
    columns: Vec<Column>,
    rows: u64,
}

impl Survey {
    pub fn new(names: &[String]) -> Self {
        Self { names: names.to_vec(), columns: names.iter().map(|_| Column::default()).collect(), rows: 0 }
    }

    pub fn add(&mut self, batch: &AnswerRows) {
        self.rows += batch.rows as u64;
        for row in 0..batch.rows {
            self.columns.iter_mut().zip(batch.row(row)).for_each(|(column, term)| column.add(term));
        }
    }

    /// What a writer needs before it has a row.
    pub fn writer_bytes(&self, format: FrameFormat) -> usize {
        let fields = self.columns.len() + self.columns.iter().filter(|column| column.is_mixed()).count();
        if format == FrameFormat::Parquet { fields * PARQUET_COLUMN_BYTES } else { 0 }
    }

    /// The variables, and then `NAME.type` for each whose terms are of several types.
    fn schema(&self) -> Schema {
        let named = || self.names.iter().zip(&self.columns);
        let values = named().map(|(name, column)| {
            let note = column.sole_type().map(|it| ("rdf.type".to_owned(), it.to_owned()));
            Field::new(name, column.data_type(), true).with_metadata(HashMap::from_iter(note))
        });
        let types = named()
            .filter(|(_, column)| column.is_mixed())
            .map(|(name, _)| Field::new(format!("{name}.type"), DataType::Utf8, true));
        // Left to itself, pandas makes floats of integers with gaps, and so rounds the large ones.
        let nullable = named().filter(|(_, column)| column.has_gaps()).filter_map(|(name, column)| {
            let (plain, nullable) = match column.data_type() {
                DataType::Int64 => ("int64", "Int64"),
                DataType::Boolean => ("bool", "boolean"),
                _ => return None,
            };
            Some(json!({"name": name, "field_name": name, "pandas_type": plain, "numpy_type": nullable, "metadata": null}))
        });
        let pandas = json!({"index_columns": [], "column_indexes": [], "columns": Vec::from_iter(nullable)});
        let notes = HashMap::from([("pandas".to_owned(), pandas.to_string())]);
        Schema::new_with_metadata(Vec::from_iter(values.chain(types)), notes)
    }
}

/// The second pass.
pub struct FrameWriter {
    survey: Survey,
    schema: SchemaRef,
    encoder: Encoder,
    /// The cells that are in no batch yet, and where each of them ends.
    cells: Vec<u8>,
    ends: Vec<usize>,
}

enum Encoder {
    Arrow(StreamWriter<Vec<u8>>),
    Parquet { writer: ArrowWriter<Vec<u8>>, group_bytes: usize, checksum: Box<Xxh3> },
}

fn internal(error: impl std::fmt::Display) -> Error {
    Error::Internal(format!("a data frame cannot be written: {error}"))
}

impl FrameWriter {
    /// A row group of Parquet is held until it takes `group_bytes`.
    pub fn new(survey: Survey, format: FrameFormat, group_bytes: usize) -> Result<Self> {
        if survey.columns.is_empty() && format == FrameFormat::Parquet {
            return Err(Error::Invalid("Parquet cannot hold an answer that has no variable".into()));
        }
        let schema = Arc::new(survey.schema());
        let encoder = match format {
            FrameFormat::Arrow => {
                Encoder::Arrow(StreamWriter::try_new(Vec::new(), &schema).map_err(internal)?)
            }
            FrameFormat::Parquet => {
                let properties = WriterProperties::builder()
                    .set_compression(Compression::SNAPPY)
                    .set_created_by(seal::unsealed_name())
                    .build();
                let writer = ArrowWriter::try_new(Vec::new(), schema.clone(), Some(properties));
                Encoder::Parquet { writer: writer.map_err(internal)?, group_bytes, checksum: Box::default() }
            }
        };
        Ok(Self { survey, schema, encoder, cells: Vec::new(), ends: Vec::new() })
    }

    /// The most that it holds from now until it has taken `more` cells and its output has been taken.
    pub fn bytes_needed(&self, more: &[u8]) -> usize {
        let cells = self.ends.len() + memchr::memchr_iter(CELL_END, more).count();
        let batch_bytes = COPIES_OF_A_BATCH * (self.cells.len() + more.len()) + cells * CELL_BYTES;
        let Encoder::Parquet { writer, .. } = &self.encoder else { return batch_bytes };
        let footer_bytes =
            writer.flushed_row_groups().len() * self.schema.fields().len() * PARQUET_FOOTER_BYTES;
        // A row group is copied to the output when it ends.
        let group_bytes = writer.memory_size() + 2 * writer.in_progress_size();
        batch_bytes + footer_bytes + group_bytes + self.survey.writer_bytes(FrameFormat::Parquet)
    }

    /// Takes the next bytes of the cells, and gives what output there is by now.
    pub fn push(&mut self, more: &[u8]) -> Result<Vec<u8>> {
        self.ends.extend(memchr::memchr_iter(CELL_END, more).map(|at| self.cells.len() + at));
        self.cells.extend_from_slice(more);
        if self.cells.len() >= BATCH_BYTES || self.ends.len() >= BATCH_CELLS {
            self.write_batch(self.ends.len() / self.survey.columns.len())?;
        }
        Ok(self.take_output())
    }

    /// The rest of the output.
    pub fn finish(mut self) -> Result<Vec<u8>> {
        // Rows without variables have no cells.
        let rows =
            self.ends.len().checked_div(self.survey.columns.len()).unwrap_or(self.survey.rows as usize);
        self.write_batch(rows)?;
        if self.survey.rows > 0 || !self.cells.is_empty() {
            return Err(internal("its cells are not those that were surveyed"));
        }
        match self.encoder {
            Encoder::Arrow(writer) => writer.into_inner().map_err(internal),
            Encoder::Parquet { writer, checksum, .. } => {
                let mut tail = writer.into_inner().map_err(internal)?;
                seal::seal(*checksum, &mut tail);
                Ok(tail)
            }
        }
    }

    fn take_output(&mut self) -> Vec<u8> {
        match &mut self.encoder {
            Encoder::Arrow(writer) => std::mem::take(writer.get_mut()),
            Encoder::Parquet { writer, checksum, .. } => {
                checksum.update(writer.inner());
                std::mem::take(writer.inner_mut())
            }
        }
    }

    fn write_batch(&mut self, rows: usize) -> Result<()> {
        if rows == 0 {
            return Ok(());
        }
        let (columns, mut start) = (&self.survey.columns, 0);
        let terms = self.ends[..rows * columns.len()].iter().map(|&end| {
            let cell =
                str::from_utf8(&self.cells[std::mem::replace(&mut start, end + 1)..end]).map_err(internal)?;
            Ok((!cell.is_empty()).then(|| TermRef::from_encoded(cell)))
        });
        let terms = terms.collect::<Result<Vec<_>>>()?;
        let of =
            |column: usize| terms[column..].iter().step_by(columns.len()).map(|it| it.map(TermRef::parts));
        let values = columns.iter().enumerate().map(|(at, column)| column.values(of(at)));
        let types = (0..columns.len()).filter(|&at| columns[at].is_mixed()).map(|at| column::types(of(at)));
        let options = RecordBatchOptions::new().with_row_count(Some(rows));
        let batch =
            RecordBatch::try_new_with_options(self.schema.clone(), values.chain(types).collect(), &options);
        let batch = batch.map_err(internal)?;

        self.ends.drain(..rows * columns.len());
        self.ends.iter_mut().for_each(|end| *end -= start);
        self.cells = self.cells.split_off(start);
        self.survey.rows = self.survey.rows.wrapping_sub(rows as u64);
        match &mut self.encoder {
            Encoder::Arrow(writer) => writer.write(&batch).map_err(internal),
            Encoder::Parquet { writer, group_bytes, .. } => {
                writer.write(&batch).map_err(internal)?;
                if writer.in_progress_size() >= *group_bytes {
                    writer.flush().map_err(internal)
                } else {
                    Ok(())
                }
            }
        }
    }
}
