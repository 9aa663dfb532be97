//! What a Parquet column's values mean. The list is closed: a type that is not on it is refused by its name.
//!
//! Parquet has no type for a duration, a period or many others. Writers store those as plain integers or bytes, and say
//! what they are only in a note of Arrow's or of pandas. Without that note, 90 minutes would load as 5400.

use arrow_ipc::{Field, TimeUnit, Type as NotedType};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use parquet::basic::{ConvertedType, LogicalType, Type};
use parquet::file::metadata::FileMetaData;
use parquet::schema::types::ColumnDescriptor;

/// What begins a message of Arrow's, before its length.
const CONTINUATION: [u8; 4] = [0xff; 4];
/// Arrow's extensions that mean what Parquet's own types of those names do.
const KNOWN_EXTENSIONS: [&str; 2] = ["arrow.json", "arrow.uuid"];

/// What the type of the decoded array leaves open.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Meaning {
    AsDecoded,
    /// Bytes that are UTF-8.
    Text,
    Uuid,
    TimeInUtc,
    /// A number of 10^-`digits` seconds.
    Duration {
        digits: u32,
    },
    /// The old timestamp of 96 bits, which no one of Arrow's types holds.
    LongTimestamp,
}

/// What the writer of a file has said of its columns, beyond Parquet's schema.
pub(super) struct Notes {
    arrow: Option<Vec<u8>>,
    pandas: serde_json::Value,
}

impl Notes {
    pub fn of(file: &FileMetaData) -> Result<Self, String> {
        let note = |key: &str| file.key_value_metadata()?.iter().find(|it| it.key == key)?.value.as_deref();
        let arrow = note(parquet::arrow::ARROW_SCHEMA_META_KEY).map(|text| BASE64_STANDARD.decode(text));
        // Only fastparquet writes it without Arrow's.
        let pandas =
            note("pandas").filter(|_| arrow.is_none()).map(|text| serde_json::from_str(&without_nan(text)));
        Ok(Self {
            arrow: arrow.transpose().map_err(|error| format!("Arrow's note: {error}"))?,
            pandas: pandas.transpose().map_err(|error| format!("pandas' note: {error}"))?.unwrap_or_default(),
        })
    }

    /// Arrow's description of each column. The library's own reader of these fails on the types that it lacks.
    pub fn arrow_fields(&self) -> Result<Vec<Field<'_>>, String> {
        let Some(note) = &self.arrow else { return Ok(Vec::new()) };
        let message = note.strip_prefix(&CONTINUATION).and_then(|rest| rest.get(4..)).unwrap_or(note);
        let message =
            arrow_ipc::root_as_message(message).map_err(|error| format!("Arrow's note: {error}"))?;
        Ok(message.header_as_schema().and_then(|schema| schema.fields()).into_iter().flatten().collect())
    }

    /// The error is the name of a type that no datatype holds.
    pub fn meaning(
        &self,
        name: &str,
        noted: &[Field<'_>],
        leaf: &ColumnDescriptor,
    ) -> Result<Meaning, String> {
        let own = own_meaning(leaf)?;
        if let Some(&field) = noted.iter().find(|field| field.name() == Some(name)) {
            return noted_meaning(field, leaf, own);
        }
        let mut columns = self.pandas["columns"].as_array().into_iter().flatten();
        match columns.find(|it| it["name"] == without_nan(name)).and_then(|it| it["numpy_type"].as_str()) {
            Some(noted) if ["timedelta", "period", "interval"].iter().any(|it| noted.starts_with(it)) => {
                Err(noted.into())
            }
            _ => Ok(own),
        }
    }
}

/// Python spells a missing number as no other JSON does. This changes names too, so they are compared in this form.
fn without_nan(text: &str) -> String {
    text.replace("NaN", "null")
}

fn own_meaning(leaf: &ColumnDescriptor) -> Result<Meaning, String> {
    use {ConvertedType as C, LogicalType as L};
    Ok(match (leaf.logical_type_ref(), leaf.converted_type()) {
        _ if leaf.physical_type() == Type::INT96 => Meaning::LongTimestamp,
        (Some(L::Enum | L::Json), _) | (None, C::ENUM | C::JSON) => Meaning::Text,
        (Some(L::Uuid), _) => Meaning::Uuid,
        (Some(L::Time(time)), _) if time.is_adjusted_to_u_t_c => Meaning::TimeInUtc,
        (Some(L::String | L::Integer(_) | L::Decimal(_) | L::Float16 | L::Unknown), _)
        | (Some(L::Date | L::Time(_) | L::Timestamp(_)), _)
        | (None, C::NONE | C::UTF8 | C::DECIMAL | C::DATE)
        | (None, C::TIME_MILLIS | C::TIME_MICROS | C::TIMESTAMP_MILLIS | C::TIMESTAMP_MICROS)
        | (None, C::INT_8 | C::INT_16 | C::INT_32 | C::INT_64)
        | (None, C::UINT_8 | C::UINT_16 | C::UINT_32 | C::UINT_64) => Meaning::AsDecoded,
        (Some(other), _) => return Err(format!("{other:?}")),
        (None, other) => return Err(other.to_string()),
    })
}

fn noted_meaning(field: Field<'_>, leaf: &ColumnDescriptor, own: Meaning) -> Result<Meaning, String> {
    let mut notes = field.custom_metadata().into_iter().flatten();
    let extension = notes.find(|it| it.key() == Some("ARROW:extension:name")).and_then(|it| it.value());
    if let Some(name) = extension.filter(|name| !KNOWN_EXTENSIONS.contains(name)) {
        return Err(name.into());
    }
    let is_bare = own == Meaning::AsDecoded
        && leaf.logical_type_ref().is_none()
        && leaf.converted_type() == ConvertedType::NONE;
    match field.type_type() {
        NotedType::List | NotedType::LargeList | NotedType::FixedSizeList | NotedType::ListView
            if let Some(item) = field.children().into_iter().flatten().next() =>
        {
            noted_meaning(item, leaf, own)
        }
        NotedType::Duration if let Some(duration) = field.type_as_duration() => match duration.unit() {
            _ if leaf.physical_type() != Type::INT64 => Err("Duration".into()),
            TimeUnit::SECOND => Ok(Meaning::Duration { digits: 0 }),
            TimeUnit::MILLISECOND => Ok(Meaning::Duration { digits: 3 }),
            TimeUnit::MICROSECOND => Ok(Meaning::Duration { digits: 6 }),
            TimeUnit::NANOSECOND => Ok(Meaning::Duration { digits: 9 }),
            other => Err(format!("Duration({other:?})")),
        },
        NotedType::Int if let Some(int) = field.type_as_int() => match int.bitWidth() {
            ..=64 => Ok(own),
            bits => Err(format!("Int{bits}")),
        },
        // Arrow's times have no zone, though many of its writers mark them as in UTC.
        NotedType::Time if !is_bare => Ok(Meaning::AsDecoded),
        NotedType::Date | NotedType::Timestamp | NotedType::Decimal if !is_bare => Ok(own),
        NotedType::Null | NotedType::Bool | NotedType::FloatingPoint => Ok(own),
        NotedType::Utf8 | NotedType::LargeUtf8 | NotedType::Utf8View => Ok(own),
        NotedType::Binary | NotedType::LargeBinary | NotedType::BinaryView | NotedType::FixedSizeBinary => {
            Ok(own)
        }
        other => Err(format!("{other:?}, stored as {}", leaf.physical_type())),
    }
}
