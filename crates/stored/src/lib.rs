//! How a type is stored and sent, so that every later version of hexad can read it.
//!
//! - [`Stored`] types are kept in *records*: an envelope of kind, version and checksum around named fields.
//! - [`named`] is those fields without the envelope, for log entries and messages, whose frames have a checksum.
//! - [`rows`] keeps a long list inside them compact.
//! - [`format_12`] reads what was stored before there were any of these.
//!
//! A reader never skips what it does not know, since a token that lost its limits would read every graph. So a new
//! field is [left out](is_default) while it has its default, and gets another value only once the cluster's format
//! allows it. docs/internals/formats.md has the recipe.
//!
//! Left out: runs and the frames of the log, whose layouts are in the store and the log.

mod envelope;
pub mod format_12;
pub mod named;
pub mod pairs;
pub mod rows;

pub use envelope::{Found, Stored, Syntax, decode_record, encode_record};

/// For `#[serde(default, skip_serializing_if = "is_default")]`, which is how a field is added to a stored type.
pub fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}
