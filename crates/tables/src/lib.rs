//! Tables in, and data frames out. The README beside this crate has the exact rules.
//!
//! ```text
//! read      CSV, TSV and Parquet, cut into parts that any thread can map
//! mapping   a CONSTRUCT over a table's columns, run row by row with the engine's own expressions
//! ```
//!
//! Both directions keep one rule: no value is guessed at, changed or dropped without a word.

mod mapping;
mod read;

pub use mapping::Mapping;
pub use read::{Barren, PARQUET_MAGIC, Part, Quotes, Table, is_name_of_table};
