//! Parquet. Only the columns that the mapping reads are decoded.

use std::collections::BTreeSet;
use std::fs::File;
use std::ops::Range;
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
use parquet::basic::Type;

use super::{Header, Mapper, PART_BYTES, Part, Rows, cells};
use crate::Mapping;

const PART_ROWS_MAX: usize = 4096;
/// What a column's dictionary and one page take, as most writers cut them. Only the page itself tells its size.
const COLUMN_BYTES: usize = 2 << 20;

pub(super) struct Reader {
    batches: ParquetRecordBatchReader,
    header: Arc<Header>,
    memory_bytes: usize,
    file_bytes: u64,
    all_rows: u64,
    rows: u64,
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
        let (fields, leaves) = (plain.schema().fields(), plain.parquet_schema());
        let headings = Vec::from_iter(fields.iter().map(|field| field.name().clone()));
        let mut columns = mapping.columns(&headings)?;
        // A batch has its columns in the file's order.
        columns.slots.sort_by_key(|&(_, column)| column);
        for field in columns.slots.iter().map(|&(_, column)| &fields[column]) {
            let item = if let DataType::List(item) = field.data_type() { item } else { field };
            if item.data_type().is_nested() {
                return Err(Error::Invalid(format!(
                    "the column {:?} holds {}; a mapping reads only values and lists of values",
                    field.name(),
                    field.data_type()
                )));
            }
        }
        let mask = ProjectionMask::roots(leaves, columns.slots.iter().map(|&(_, column)| column));

        let (mut memory_bytes, mut row_bytes, mut all_rows) = (0, 1, 0);
        for group in plain.metadata().row_groups() {
            let read = group.columns().iter().enumerate().filter(|(leaf, _)| mask.leaf_included(*leaf));
            let sizes = Vec::from_iter(read.map(|(_, chunk)| chunk.uncompressed_size().max(0) as usize));
            let rows = group.num_rows().max(0) as usize;
            memory_bytes = memory_bytes.max(sizes.iter().map(|&bytes| bytes.min(COLUMN_BYTES)).sum());
            row_bytes =
                row_bytes.max(sizes.iter().fold(0usize, |all, &it| all.saturating_add(it)) / rows.max(1));
            all_rows = u64::saturating_add(all_rows, rows as u64);
        }

        let of_96_bits =
            (0..leaves.num_columns()).filter(|&leaf| leaves.column(leaf).physical_type() == Type::INT96);
        let of_96_bits = BTreeSet::from_iter(of_96_bits.map(|leaf| leaves.get_column_root_idx(leaf)));
        let decoded =
            fields.iter().enumerate().map(|(column, field)| as_decoded(field, of_96_bits.contains(&column)));
        let schema = Schema::new(Vec::from_iter(decoded));
        let metadata =
            ArrowReaderMetadata::try_new(plain.metadata().clone(), options.with_schema(schema.into()));
        let file_bytes = file.metadata().map_err(damaged)?.len();
        let batches = ParquetRecordBatchReaderBuilder::new_with_metadata(file, metadata.map_err(damaged)?)
            .with_projection(mask)
            .with_batch_size((PART_BYTES / row_bytes).clamp(1, PART_ROWS_MAX))
            .build()
            .map_err(damaged)?;
        let (header, memory_bytes) = (
            Arc::new(Header { headings, columns, unit: "row" }),
            memory_bytes + plain.metadata().memory_size(),
        );
        Ok(Self { batches, header, memory_bytes, file_bytes, all_rows, rows: 0 })
    }

    pub fn next(&mut self, mut reserve: impl FnMut(usize) -> Result<()>) -> Result<Option<Part>> {
        reserve(self.memory_bytes)?;
        // The library trusts some of a file's numbers. The reader is not used again after an error.
        let next = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| self.batches.next()));
        let Some(batch) = next.map_err(|_| damaged("its decoder failed"))?.transpose().map_err(damaged)?
        else {
            let problem = || damaged(format_args!("it gives {} of its {} rows", self.rows, self.all_rows));
            return if self.rows == self.all_rows { Ok(None) } else { Err(problem()) };
        };
        let (position, count) = (self.rows, batch.num_rows() as u64);
        self.rows += count;
        let stored_bytes = (self.file_bytes as f64 * count as f64 / self.all_rows as f64) as u64;
        let (header, rows) = (self.header.clone(), Rows::Columnar(batch));
        Ok(Some(Part { position, stored_bytes, rows_before: position, header, rows }))
    }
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
    items: Range<usize>,
}

pub(super) fn map(batch: &RecordBatch, rows_before: u64, mapper: &mut Mapper<'_, impl Sink>) -> Result<()> {
    let (mut lists, header) = (Vec::new(), mapper.header);
    for (row, place) in (0..batch.num_rows()).zip(rows_before + 1..) {
        mapper.begin_row();
        lists.clear();
        for (array, &(slot, column)) in batch.columns().iter().zip(&header.columns.slots) {
            let (values, items) = match array.as_list_opt::<i32>() {
                Some(list) if list.is_null(row) => (&**array, 0..0),
                Some(list) => (
                    &**list.values(),
                    list.value_offsets()[row] as usize..list.value_offsets()[row + 1] as usize,
                ),
                None => (&**array, row..row + 1),
            };
            let cell = Cell { slot, column, values, items };
            match cell.items.len() {
                0 => mapper.run.slot(slot).clear(),
                1 => cell.set(cell.items.start, place, mapper)?,
                _ => lists.push(cell),
            }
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
        cells::set(mapper.run.slot(self.slot), self.values, item).ok_or_else(|| {
            let problem =
                format!("this value of the type {} has no datatype in RDF", self.values.data_type());
            mapper.problem(place, Some(self.column), &problem)
        })
    }
}
