//! The contents of a small file: a kind, a version, named fields, and a checksum of the bytes of all those.
//!
//! ```text
//! binary:  magic | [kind, version] | fields | checksum:8
//! text:    {"kind": …, "version": …, fields…, "checksum": "…"}
//! ```
//!
//! The checksum is judged first. Bytes that fail it are [damage](Error::Corrupt), which a node repairs. Bytes that
//! pass it and do not decode are [another version's](Error::UnknownFormat), which it must leave alone.

use hexad_model::{Error, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::{Map, Value};
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use crate::{format_12, named};

/// It begins with a zero in two bytes, which postcard never writes. So no file from before records begins like this.
const MAGIC: &[u8] = b"\x80\0hexad";

/// A type that is kept in a small file, which is replaced whole.
pub trait Stored: Serialize + DeserializeOwned {
    /// Tells it from every other stored type, for ever.
    const KIND: &'static str;
    /// Counts from 1. It rises when a field goes or changes its meaning, and not when one is added.
    const VERSION: u32;
    /// Whether the file holds the record twice, and so outlasts damage in any one place. That is for a file without
    /// which others are of no use, or which no peer can replace.
    const IS_DOUBLED: bool = false;
    const SYNTAX: Syntax = Syntax::Binary;
}

/// How a record's fields are written.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Syntax {
    /// MessagePack.
    Binary,
    /// JSON, for a file that operators read. The type must be a struct.
    Text,
}

/// What a file holds.
#[derive(Debug, PartialEq, Eq)]
pub struct Found<T> {
    pub value: T,
    /// Set if the file is [doubled](Stored::IS_DOUBLED), and only one copy is intact.
    pub damage: Option<Error>,
}

impl<T> Found<T> {
    /// Fails if any byte of the file is damaged.
    pub fn undamaged(self) -> Result<T> {
        self.damage.map_or(Ok(self.value), Err)
    }
}

/// The contents of the file that holds `value`.
pub fn encode_record<T: Stored>(value: &T) -> Vec<u8> {
    #[derive(Serialize)]
    struct Text<'a, T> {
        kind: &'a str,
        version: u32,
        #[serde(flatten)]
        value: &'a T,
    }
    let mut bytes = match T::SYNTAX {
        Syntax::Binary => {
            let mut bytes = MAGIC.to_vec();
            named::append(&mut bytes, &(T::KIND, T::VERSION));
            named::append(&mut bytes, value);
            bytes
        }
        Syntax::Text => {
            let text = Text { kind: T::KIND, version: T::VERSION, value };
            let json = serde_json::to_vec_pretty(&text).expect("a record in text is a struct of plain data");
            json.strip_suffix(b"\n}").expect("the checksum closes the object instead").to_vec()
        }
    };
    bytes.extend(T::SYNTAX.trailer(xxh3_64(&bytes)));
    if T::IS_DOUBLED {
        bytes.extend_from_within(..);
    }
    // Not all that can be encoded can be decoded: see `pairs`.
    debug_assert_eq!(decode_record::<T>(&bytes, T::KIND).err(), None);
    bytes
}

/// Reads the contents of a file, which errors call `name`.
pub fn decode_record<T: Stored>(bytes: &[u8], name: &str) -> Result<Found<T>> {
    let damaged = || Error::Corrupt(format!("{name} fails its checksum"));
    let (value, is_intact) = match T::SYNTAX.intact_copy(bytes) {
        Some((record, copies)) => (decode_intact(record), copies == 1 + usize::from(T::IS_DOUBLED)),
        None => {
            let (fields, is_intact) = format_12::other_file(T::KIND, bytes).ok_or_else(damaged)?;
            (named::decode(&fields), is_intact)
        }
    };
    match value {
        Ok(value) => Ok(Found { value, damage: (!is_intact).then(damaged) }),
        Err(Error::UnknownFormat(reason)) => {
            Err(Error::UnknownFormat(format!("{name} passes its checksum but does not decode: {reason}")))
        }
        Err(error) => Err(error),
    }
}

fn decode_intact<T: Stored>(record: &[u8]) -> Result<T> {
    let no_envelope = || Error::UnknownFormat("it names no kind and version".into());
    match T::SYNTAX {
        Syntax::Binary => {
            let body = &record[..record.len() - size_of::<u64>()];
            let Some(mut fields) = body.strip_prefix(MAGIC) else {
                return named::decode(&format_12::log_file(T::KIND, body)?);
            };
            let (kind, version): (String, u64) =
                rmp_serde::from_read(&mut fields).map_err(|_| no_envelope())?;
            check_header::<T>(&kind, version)?;
            named::decode(fields)
        }
        Syntax::Text => {
            let mut fields: Map<String, Value> = serde_json::from_slice(record).map_err(|_| no_envelope())?;
            let [kind, version, _] =
                ["kind", "version", "checksum"].map(|name| fields.remove(name).unwrap_or_default());
            let (kind, version) = kind.as_str().zip(version.as_u64()).ok_or_else(no_envelope)?;
            check_header::<T>(kind, version)?;
            named::without_unknown_fields(Value::Object(fields))
        }
    }
}

fn check_header<T: Stored>(kind: &str, version: u64) -> Result<()> {
    if (kind, version) == (T::KIND, T::VERSION.into()) {
        return Ok(());
    }
    Err(Error::UnknownFormat(format!(
        "it is version {version} of {kind:?}, and this version of hexad reads version {} of {:?}",
        T::VERSION,
        T::KIND
    )))
}

impl Syntax {
    /// What ends a record whose other bytes have this checksum. Its length is fixed.
    fn trailer(self, checksum: u64) -> Vec<u8> {
        match self {
            Self::Binary => checksum.to_le_bytes().into(),
            Self::Text => format!(",\n  \"checksum\": \"{checksum:016x}\"\n}}\n").into(),
        }
    }

    fn is_intact(self, record: &[u8]) -> bool {
        let Some(end) = record.len().checked_sub(self.trailer(0).len()) else { return false };
        record[end..] == self.trailer(xxh3_64(&record[..end]))
    }

    /// A record in `file` that passes its checksum. With it comes the number of copies that make up the file, or 0 if
    /// there is anything else in it.
    pub(crate) fn intact_copy(self, file: &[u8]) -> Option<(&[u8], usize)> {
        if self.is_intact(file) {
            return Some((file, 1));
        }
        let (first, second) = file.split_at(file.len() / 2);
        if let Some(record) = [first, second].into_iter().find(|half| self.is_intact(half)) {
            return Some((record, if first == second { 2 } else { 0 }));
        }
        // The file may have been cut short, and then its length does not say where the first copy ends.
        let (mut body, trailer_bytes) = (Xxh3::new(), self.trailer(0).len());
        let is_trailer = |next: &[u8]| {
            let trailer = self.trailer(body.digest());
            body.update(&next[..1]);
            next == trailer
        };
        file.windows(trailer_bytes).position(is_trailer).map(|end| (&file[..end + trailer_bytes], 0))
    }
}

#[cfg(test)]
mod tests {
    use serde::Deserialize;

    use super::*;
    use crate::is_default;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Note<const IS_TEXT: bool, const VERSION: u32, Inner> {
        inner: Inner,
    }

    impl<const IS_TEXT: bool, const VERSION: u32, Inner: Serialize + DeserializeOwned> Stored
        for Note<IS_TEXT, VERSION, Inner>
    {
        const KIND: &'static str = "note";
        const VERSION: u32 = VERSION;
        const IS_DOUBLED: bool = true;
        const SYNTAX: Syntax = if IS_TEXT { Syntax::Text } else { Syntax::Binary };
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Before {
        role: u32,
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct After {
        #[serde(default, skip_serializing_if = "is_default")]
        graphs: Vec<u32>,
        role: u32,
    }

    fn outlasts_damage<const IS_TEXT: bool>() {
        let note = Note::<IS_TEXT, 1, _> { inner: Before { role: 7 } };
        let sound = encode_record(&note);
        let read = |bytes: &[u8]| decode_record::<Note<IS_TEXT, 1, Before>>(bytes, "note");
        let is_saved = |bytes: &[u8]| read(bytes).is_ok_and(|it| it.value == note && it.damage.is_some());
        assert_eq!(read(&sound).and_then(Found::undamaged).as_ref(), Ok(&note));
        for (place, bit) in (0..sound.len()).flat_map(|place| (0..8).map(move |bit| (place, 1 << bit))) {
            let mut bytes = sound.clone();
            bytes[place] ^= bit;
            assert!(is_saved(&bytes), "byte {place}");
            bytes[(place + sound.len() / 2) % sound.len()] ^= bit;
            assert!(matches!(read(&bytes), Err(Error::Corrupt(_))), "byte {place} of both copies");
        }
        for cut in (0..sound.len()).map(|len| &sound[..len]) {
            let is_lost = matches!(read(cut), Err(Error::Corrupt(_)));
            assert!(if cut.len() < sound.len() / 2 { is_lost } else { is_saved(cut) }, "{} bytes", cut.len());
        }
    }

    #[test]
    fn a_doubled_record_outlasts_damage_in_one_place_and_is_never_misread() {
        outlasts_damage::<false>();
        outlasts_damage::<true>();
    }

    fn grows<const IS_TEXT: bool>() {
        let before = encode_record(&Note::<IS_TEXT, 1, _> { inner: Before { role: 7 } });
        let after = |graphs| Note::<IS_TEXT, 1, _> { inner: After { graphs, role: 7 } };
        assert_eq!(encode_record(&after(vec![])), before);
        assert_eq!(decode_record(&before, "note").and_then(Found::undamaged), Ok(after(vec![])));

        let refusal = |bytes: Vec<u8>| match decode_record::<Note<IS_TEXT, 1, Before>>(&bytes, "note") {
            Err(Error::UnknownFormat(reason)) => reason,
            other => panic!("{other:?}"),
        };
        assert!(refusal(encode_record(&after(vec![1]))).contains("inner.graphs"));
        let later = Note::<IS_TEXT, 2, _> { inner: Before { role: 7 } };
        assert!(refusal(encode_record(&later)).contains("version 2"));
    }

    #[test]
    fn a_new_field_changes_no_byte_until_it_is_used_and_is_then_refused_by_an_old_reader() {
        grows::<false>();
        grows::<true>();
    }
}
