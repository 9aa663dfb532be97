//! Format 12, the last without versions or names. Its bytes are read wherever they turn up, and never written, but for
//! the answers that stop a forgotten node.
//!
//! They can turn up at any time: a clean stop leaves entries in the log, and files come back from `before-recovery` and
//! with old disks. They are decoded with [copies](types) of the types of that time. A copy has the names that format 13
//! began with, so encoding it with those gives bytes that every later version reads. Nothing here ever has to change.

mod files;
mod types;

use hexad_model::{Error, Format, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub use self::files::is_identity;
pub(crate) use self::files::{log_file, other_file};
use crate::{named, rows};

pub const FORMAT: Format = Format(12);
/// The number in the greeting of a node of this format.
pub const HANDSHAKE: u32 = 8;

/// The named fields of a `T` that was written without names.
fn with_names<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> Result<Vec<u8>> {
    let unknown = || Error::UnknownFormat("it has no envelope, and is not in format 12".into());
    rows::decode::<T>(bytes).map(|value| named::encode(&value)).ok_or_else(unknown)
}

/// The named fields of the effect of a log entry.
pub fn effect(bytes: &[u8]) -> Result<Vec<u8>> {
    with_names::<types::Effect>(bytes)
}

/// The questions by which a node of this format finds out that its cluster was recovered without it.
#[derive(Debug, Clone, Copy)]
pub enum Question {
    Presence,
    Standing,
}

impl Question {
    /// Each with the name of its message.
    pub const ALL: [(Self, &str); 2] = [(Self::Presence, "node.presence"), (Self::Standing, "node.standing")];

    /// The named fields of the question, as such a node has sent it.
    pub fn request(self, bytes: &[u8]) -> Result<Vec<u8>> {
        match self {
            Self::Presence => with_names::<types::AskPresence>(bytes),
            Self::Standing => with_names::<types::Standing>(bytes),
        }
    }

    /// What such a node expects for an answer with these named fields. Those that it does not know are left out.
    pub fn reply(self, fields: &[u8]) -> Result<Vec<u8>> {
        fn without_names<T: Serialize + DeserializeOwned>(fields: &[u8]) -> Result<Vec<u8>> {
            let value: T =
                rmp_serde::from_slice(fields).map_err(|it| Error::UnknownFormat(it.to_string()))?;
            Ok(postcard::to_stdvec(&Ok::<T, ()>(value)).expect("plain data can be encoded"))
        }
        match self {
            Self::Presence => without_names::<types::Presence>(fields),
            Self::Standing => without_names::<Option<types::Standing>>(fields),
        }
    }
}
