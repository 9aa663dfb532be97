//! `#[serde(with = "rows")]` keeps a long list among named fields as postcard, since names would double its size.
//! The type of its rows can then never change: other rows need another field.

use bytes::Bytes;
use serde::de::{DeserializeOwned, Error as _};
use serde::ser::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// `None` unless the bytes are exactly one value. Any that are left over are a field that this version does not know.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    match postcard::take_from_bytes(bytes) {
        Ok((value, [])) => Some(value),
        _ => None,
    }
}

pub fn serialize<S: Serializer>(rows: &impl Serialize, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(&postcard::to_stdvec(rows).map_err(S::Error::custom)?)
}

pub fn deserialize<'de, T: DeserializeOwned, D: Deserializer<'de>>(deserializer: D) -> Result<T, D::Error> {
    decode(&Bytes::deserialize(deserializer)?).ok_or_else(|| D::Error::custom("its rows do not decode"))
}
