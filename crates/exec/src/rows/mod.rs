//! Rows of ids, and the structures that hold many of them.

mod batch;
mod bitmap;
mod buffer;
mod codec;
mod order;
mod table;

pub(crate) use batch::{Batch, Notes, add};
pub(crate) use bitmap::{Extent, RankedBitmap, select};
pub(crate) use buffer::{Buffer, SpillFile};
pub(crate) use order::{distinct, sorted_rows};
pub(crate) use table::{SievedTable, Table, hash_rows};
