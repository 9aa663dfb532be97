//! Values with the names of their fields and variants, as MessagePack.
//!
//! As `#[serde(with = "named")]` it lets one field of a positional message grow as a stored type does.

use std::io;

use bytes::Bytes;
use hexad_model::{Error, Result};
use serde::de::{DeserializeOwned, Error as _};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// A value that has named fields, in a message that has none.
#[derive(Debug, Serialize, Deserialize)]
#[serde(transparent, bound(serialize = "T: Serialize", deserialize = "T: DeserializeOwned"))]
pub struct Named<T>(#[serde(with = "self")] pub T);

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    append(&mut bytes, value);
    bytes
}

pub fn append(bytes: &mut Vec<u8>, value: &impl Serialize) {
    rmp_serde::encode::write_named(bytes, value).expect("plain data can be encoded");
}

/// The length of what [`encode`] would give, without the memory for it.
pub fn size_bytes(value: &impl Serialize) -> usize {
    struct Count(usize);
    impl io::Write for Count {
        fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
            self.0 += bytes.len();
            Ok(bytes.len())
        }

        fn flush(&mut self) -> io::Result<()> {
            Ok(())
        }
    }
    let mut count = Count(0);
    rmp_serde::encode::write_named(&mut count, value).expect("plain data can be encoded");
    count.0
}

/// Decodes bytes that are known to be intact. An unknown field or variant is [`Error::UnknownFormat`].
pub fn decode<T: DeserializeOwned>(mut bytes: &[u8]) -> Result<T> {
    let value = without_unknown_fields(&mut rmp_serde::Deserializer::new(&mut bytes))?;
    if !bytes.is_empty() {
        return Err(Error::UnknownFormat("bytes follow its last field".into()));
    }
    Ok(value)
}

pub(crate) fn without_unknown_fields<'de, T: Deserialize<'de>>(from: impl Deserializer<'de>) -> Result<T> {
    let mut unknown = None;
    let value = serde_ignored::deserialize(from, |path| _ = unknown.get_or_insert_with(|| path.to_string()));
    match unknown {
        Some(field) => Err(Error::UnknownFormat(format!("unknown field `{field}`"))),
        None => value.map_err(|error| Error::UnknownFormat(error.to_string())),
    }
}

pub fn serialize<S: Serializer>(value: &impl Serialize, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(&encode(value))
}

pub fn deserialize<'de, T: DeserializeOwned, D: Deserializer<'de>>(deserializer: D) -> Result<T, D::Error> {
    decode(&Bytes::deserialize(deserializer)?).map_err(D::Error::custom)
}
