//! Tables in, and data frames out. The README beside this crate has the exact rules.
//!
//! ```text
//! read      CSV, TSV and Parquet, cut into parts that any thread can map
//! mapping   a CONSTRUCT over a table's columns, run row by row with the engine's own expressions
//! frame     an answer as Arrow or Parquet, each column with the type that fits all of it
//! ```
//!
//! Both directions keep one rule: no value is guessed at, changed or dropped without a word.

mod frame;
mod mapping;
mod read;
mod seal;

pub use frame::{CELL_END, FrameFormat, FrameWriter, Survey};
pub use mapping::Mapping;
pub use read::{Barren, PARQUET_MAGIC, Part, Quotes, Table, Tally, is_name_of_table};
