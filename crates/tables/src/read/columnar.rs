//! Parquet. Only the columns that the mapping reads are decoded.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use arrow_array::cast::AsArray;
use arrow_array::{Array, RecordBatch};
use arrow_schema::{DataType, Field, Schema, TimeUnit};
use hexad_formats::Sink;
use hexad_model::{Error, Result};
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::{
    ArrowReaderMetadata, ArrowReaderOptions, ParquetRecordBatchReader, ParquetRecordBatchReaderBuilder,
};
use parquet::basic::Encoding;
use parquet::file::FOOTER_SIZE;
use parquet::file::metadata::{ColumnChunkMetaData, FooterTail};

use super::column_types::{Meaning, Notes};
use super::{Header, Mapper, PART_BYTES, Part, Rows, cells};
use crate::{Mapping, seal};

const PART_ROWS_MAX: usize = 4096;
/// For lists, and for texts that share their starts, no size in the file tells how much a stretch of rows takes.
const UNEVEN_ROWS_MAX: usize = 16;
/// What a column's dictionary and one page take, as most writers cut them. Only the page itself tells its size.
const COLUMN_BYTES: usize = 2 << 20;
/// What a decoded value takes with its levels, however well it was encoded.
const VALUE_BYTES: usize = 24;
/// How many times its own size a footer takes once it is decoded.
const FOOTER_EXPANSION: usize = 8;

pub(super) struct Reader {
    batches: ParquetRecordBatchReader,
    /// Reads the long timestamps again, if there are any.
    nanoseconds: Option<ParquetRecordBatchReader>,
    rules: Arc<Rules>,
    header: Arc<Header>,
    memory_bytes: usize,
    file_bytes: u64,
    all_rows: u64,
    rows: u64,
}

/// How to read the columns of a batch.
struct Rules {
    meanings: Vec<Meaning>,
    /// The slots of those lists that the mapping would pair item by item.
    paired: Vec<[usize; 2]>,
}

pub(super) struct Batch {
    columns: RecordBatch,
    nanoseconds: Option<RecordBatch>,
    rules: Arc<Rules>,
}

impl Batch {
    /// Without the pages that its texts point into, which are counted with the reader.
    pub fn bytes(&self) -> usize {
        self.columns.columns().iter().map(|array| values_of(&**array).len() * VALUE_BYTES).sum()
    }
}

pub(super) fn footer_bytes(file: &File) -> usize {
    let stated = || {
        let (len, mut tail) = (file.metadata().ok()?.len(), [0; FOOTER_SIZE]);
        file.read_exact_at(&mut tail, len.checked_sub(FOOTER_SIZE as u64)?).ok()?;
        Some(FooterTail::try_new(&tail).ok()?.metadata_length()).filter(|&bytes| bytes as u64 <= len)
    };
    // Opening the file says what is wrong with it.
    stated().unwrap_or(0) * FOOTER_EXPANSION
}

fn damaged(error: impl std::fmt::Display) -> Error {
    Error::Invalid(format!(
        "this Parquet file is damaged, cut off, or of a kind that cannot be read: {error}"
    ))
}

impl Reader {
    pub fn new(file: File, mapping: &Mapping) -> Result<Self> {
        // Without Arrow's own notes, each of Parquet's types comes as one type of array.
        let options = ArrowReaderOptions::new().with_skip_arrow_metadata(true);
        let plain = ArrowReaderMetadata::load(&file, options.clone()).map_err(damaged)?;
        let described = plain.metadata().file_metadata();
        if !seal::is_intact(&file, described.created_by()).map_err(damaged)? {
            return Err(damaged("its bytes are not those that hexad wrote"));
        }
        let notes = Notes::of(described).map_err(damaged)?;
        let noted = notes.arrow_fields().map_err(damaged)?;
        let (fields, leaves) = (plain.schema().fields(), plain.parquet_schema());
        let headings = Vec::from_iter(fields.iter().map(|field| field.name().clone()));
        let mut columns = mapping.columns(&headings)?;
        // A batch has its columns in the file's order.
        columns.slots.sort_by_key(|&(_, column)| column);
        let mut meanings = Vec::new();
        for &(_, column) in &columns.slots {
            let field = &fields[column];
            let item = if let DataType::List(item) = field.data_type() { item } else { field };
            if item.data_type().is_nested() {
                return Err(Error::Invalid(format!(
                    "the column {:?} holds {}; a mapping reads only values and lists of values",
                    field.name(),
                    field.data_type()
                )));
            }
            let leaf = (0..leaves.num_columns()).find(|&leaf| leaves.get_column_root_idx(leaf) == column);
            let leaf = leaves.column(leaf.ok_or_else(|| damaged("a column has no values"))?);
            meanings.push(notes.meaning(field.name(), &noted, &leaf).map_err(|name| {
                Error::Invalid(format!(
                    "the column {:?} has the type {name:.100}, which no datatype of RDF holds exactly; write it as text",
                    field.name()
                ))
            })?);
        }
        let lists = columns.slots.iter().filter(|(_, column)| fields[*column].data_type().is_nested());
        let lists = Vec::from_iter(lists.map(|&(slot, _)| slot));
        let pairs = (0..lists.len()).flat_map(|second| (0..second).map(move |first| [first, second]));
        let paired = pairs.map(|pair| pair.map(|at| lists[at])).filter(|&pair| mapping.pairs(pair)).collect();
        let mask = ProjectionMask::roots(leaves, columns.slots.iter().map(|&(_, column)| column));

        let (mut memory_bytes, mut row_bytes, mut all_rows) = (0, 1, 0);
        let mut rows_max = PART_ROWS_MAX;
        for group in plain.metadata().row_groups() {
            let read = group.columns().iter().enumerate().filter(|(leaf, _)| mask.leaf_included(*leaf));
            let is_uneven = |chunk: &ColumnChunkMetaData| {
                chunk.num_values().saturating_sub(group.num_rows()) > (PART_BYTES / VALUE_BYTES) as i64
                    || chunk.encodings().any(|encoding| encoding == Encoding::DELTA_BYTE_ARRAY)
            };
            if read.clone().any(|(_, chunk)| is_uneven(chunk)) {
                rows_max = UNEVEN_ROWS_MAX;
            }
            let sizes =
                Vec::from_iter(read.clone().map(|(_, chunk)| chunk.uncompressed_size().max(0) as usize));
            let decoded =
                read.map(|(_, chunk)| (chunk.num_values().max(0) as usize).saturating_mul(VALUE_BYTES));
            let rows = group.num_rows().max(0) as usize;
            memory_bytes = memory_bytes.max(sizes.iter().map(|&bytes| bytes.min(COLUMN_BYTES)).sum());
            row_bytes =
                row_bytes.max(sizes.into_iter().chain(decoded).fold(0, usize::saturating_add) / rows.max(1));
            all_rows = u64::saturating_add(all_rows, rows as u64);
        }

        let long =
            columns.slots.iter().zip(&meanings).filter(|(_, meaning)| **meaning == Meaning::LongTimestamp);
        let long = Vec::from_iter(long.map(|(&(_, column), _)| column));
        let decoded =
            fields.iter().enumerate().map(|(column, field)| as_decoded(field, long.contains(&column)));
        let schema = Schema::new(Vec::from_iter(decoded));
        let metadata =
            ArrowReaderMetadata::try_new(plain.metadata().clone(), options.with_schema(schema.into()));
        let file_bytes = file.metadata().map_err(damaged)?.len();
        let open = |metadata, mask| {
            ParquetRecordBatchReaderBuilder::new_with_metadata(file.try_clone().map_err(damaged)?, metadata)
                .with_projection(mask)
                .with_batch_size((PART_BYTES / row_bytes).clamp(1, rows_max))
                .build()
                .map_err(damaged)
        };
        let batches = open(metadata.map_err(damaged)?, mask)?;
        let nanoseconds = (!long.is_empty())
            .then(|| open(plain.clone(), ProjectionMask::roots(leaves, long.iter().copied())))
            .transpose()?;
        let rules = Arc::new(Rules { meanings, paired });
        let (header, memory_bytes) = (
            Arc::new(Header { headings, columns, unit: "row" }),
            memory_bytes + row_bytes.saturating_sub(COLUMN_BYTES) + plain.metadata().memory_size(),
        );
        Ok(Self { batches, nanoseconds, rules, header, memory_bytes, file_bytes, all_rows, rows: 0 })
    }

    pub fn next(&mut self, mut reserve: impl FnMut(usize) -> Result<()>) -> Result<Option<Part>> {
        reserve(self.memory_bytes)?;
        let Some(columns) = next_batch(&mut self.batches)? else {
            let problem = || damaged(format_args!("it gives {} of its {} rows", self.rows, self.all_rows));
            return if self.rows == self.all_rows { Ok(None) } else { Err(problem()) };
        };
        let (position, count) = (self.rows, columns.num_rows() as u64);
        self.rows += count;
        let stored_bytes = (self.file_bytes as f64 * count as f64 / self.all_rows as f64) as u64;
        let nanoseconds = self.nanoseconds.as_mut().map(next_batch).transpose()?.flatten();
        let batch = Batch { columns, nanoseconds, rules: self.rules.clone() };
        reserve(self.memory_bytes + if batch.bytes() > PART_BYTES { batch.bytes() } else { 0 })?;
        let (header, rows) = (self.header.clone(), Rows::Columnar(batch));
        Ok(Some(Part { position, stored_bytes, rows_before: position, header, rows }))
    }
}

fn next_batch(batches: &mut ParquetRecordBatchReader) -> Result<Option<RecordBatch>> {
    // The library trusts some of a file's numbers. The reader is not used again after an error.
    let next = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| batches.next()));
    next.map_err(|_| damaged("its decoder failed"))?.transpose().map_err(damaged)
}

/// The items of all its lists, or else the array itself.
fn values_of(array: &dyn Array) -> &dyn Array {
    array.as_list_opt::<i32>().map_or(array, |list| &**list.values())
}

/// The type of array to decode a column into.
fn as_decoded(field: &Field, has_96_bits: bool) -> Field {
    field.clone().with_data_type(match field.data_type() {
        // Views point into the pages, so a long value that a dictionary repeats in every row is held once.
        DataType::Utf8 => DataType::Utf8View,
        DataType::Binary => DataType::BinaryView,
        // Spark writes these. As nanoseconds, the years before 1678 and after 2261 would wrap around.
        DataType::Timestamp(_, zone) if has_96_bits => {
            DataType::Timestamp(TimeUnit::Microsecond, zone.clone())
        }
        DataType::List(item) => DataType::List(as_decoded(item, has_96_bits).into()),
        other => other.clone(),
    })
}

/// One column of a row: the array that has its values, and which they are.
struct Cell<'a> {
    slot: usize,
    column: usize,
    values: &'a dyn Array,
    nanoseconds: Option<&'a dyn Array>,
    meaning: Meaning,
    items: Range<usize>,
}

pub(super) fn map(batch: &Batch, rows_before: u64, mapper: &mut Mapper<'_, impl Sink>) -> Result<()> {
    let (mut lists, header) = (Vec::new(), mapper.header);
    for (row, place) in (0..batch.columns.num_rows()).zip(rows_before + 1..) {
        mapper.begin_row();
        lists.clear();
        let mut finer = batch.nanoseconds.iter().flat_map(RecordBatch::columns);
        let columns = batch.columns.columns().iter().zip(&batch.rules.meanings);
        for ((array, &meaning), &(slot, column)) in columns.zip(&header.columns.slots) {
            let items = match array.as_list_opt::<i32>() {
                Some(list) if list.is_null(row) => 0..0,
                Some(list) => list.value_offsets()[row] as usize..list.value_offsets()[row + 1] as usize,
                None => row..row + 1,
            };
            let nanoseconds = (meaning == Meaning::LongTimestamp)
                .then(|| finer.next())
                .flatten()
                .map(|it| values_of(&**it));
            let cell = Cell { slot, column, values: values_of(&**array), nanoseconds, meaning, items };
            match cell.items.len() {
                0 => mapper.run.slot(slot).clear(),
                1 => cell.set(cell.items.start, place, mapper)?,
                _ => lists.push(cell),
            }
        }
        let heading =
            |slot| lists.iter().find(|list| list.slot == slot).map(|list| &header.headings[list.column]);
        if let Some((one, other)) =
            batch.rules.paired.iter().find_map(|&[one, other]| heading(one).zip(heading(other)))
        {
            let problem = format!(
                "the columns {one:?} and {other:?} both have lists, and the mapping would pair each item of one with \
                 each of the other. Give each pair a row of its own, as `explode` does"
            );
            return Err(mapper.problem(place, None, &problem));
        }
        let mapped = map_each(&lists, place, mapper);
        mapper.end_row(mapped, || place)?;
    }
    Ok(())
}

/// Maps the row once for each combination of its lists' items.
fn map_each(lists: &[Cell<'_>], place: u64, mapper: &mut Mapper<'_, impl Sink>) -> Result<()> {
    let Some((list, rest)) = lists.split_first() else { return mapper.run.map(mapper.sink) };
    list.items
        .clone()
        .try_for_each(|item| list.set(item, place, mapper).and_then(|()| map_each(rest, place, mapper)))
}

impl Cell<'_> {
    fn set(&self, item: usize, place: u64, mapper: &mut Mapper<'_, impl Sink>) -> Result<()> {
        cells::set(mapper.run.slot(self.slot), self.values, self.nanoseconds, self.meaning, item).ok_or_else(
            || {
                let problem =
                    format!("this value of the type {} has no datatype in RDF", self.values.data_type());
                mapper.problem(place, Some(self.column), &problem)
            },
        )
    }
}
