//! Parquet's values as literals, each with the datatype that holds it exactly.

use std::fmt::{self, Display};

use arrow_array::cast::AsArray;
use arrow_array::temporal_conversions::{duration_ns_to_duration, timestamp_us_to_datetime};
use arrow_array::types::{
    Date32Type, Decimal128Type, Decimal256Type, Float16Type, Float32Type, Float64Type, Int8Type, Int16Type,
    Int32Type, Int64Type, Time32MillisecondType, Time64MicrosecondType, Time64NanosecondType,
    TimestampMicrosecondType, TimestampMillisecondType, TimestampNanosecondType, UInt8Type, UInt16Type,
    UInt32Type, UInt64Type,
};
use arrow_array::{Array, ArrowPrimitiveType};
use arrow_schema::{DataType, TimeUnit};
use oxrdf::NamedNodeRef;
use oxrdf::vocab::xsd;
use oxsdatatypes::{DayTimeDuration, Decimal, Double, Float};

use super::column_types::Meaning;
use crate::mapping::Slot;

fn number<T: ArrowPrimitiveType>(array: &dyn Array, row: usize) -> T::Native {
    array.as_primitive::<T>().value(row)
}

/// Puts the value at `row` into `slot`. `None` if no datatype holds it.
///
/// A long timestamp is decoded to the microsecond, and a second time as `nanoseconds`, which wrap around.
pub(super) fn set(
    slot: &mut Slot,
    array: &dyn Array,
    nanoseconds: Option<&dyn Array>,
    meaning: Meaning,
    row: usize,
) -> Option<()> {
    if array.is_null(row) || array.data_type().is_null() {
        slot.clear();
        return Some(());
    }
    if let Some(texts) = array.as_string_view_opt() {
        slot.set_text(texts.value(row));
        return Some(());
    }
    match meaning {
        Meaning::AsDecoded => set_as_decoded(slot, array, row, "")?,
        Meaning::TimeInUtc => set_as_decoded(slot, array, row, "Z")?,
        Meaning::Text => slot.set_text(str::from_utf8(array.as_binary_view_opt()?.value(row)).ok()?),
        Meaning::Uuid => {
            let hex = hexadecimal(array.as_fixed_size_binary_opt()?.value(row)).to_string().to_lowercase();
            slot.set_text(&[&hex[..8], &hex[8..12], &hex[12..16], &hex[16..20], &hex[20..]].join("-"));
        }
        Meaning::Duration { digits } => {
            let seconds =
                Decimal::new(array.as_primitive_opt::<Int64Type>()?.value(row).into(), digits).ok()?;
            slot.set_typed(DayTimeDuration::new(seconds), xsd::DAY_TIME_DURATION.as_str());
        }
        Meaning::LongTimestamp => {
            let microseconds = number::<TimestampMicrosecondType>(array, row);
            let rest = number::<TimestampNanosecondType>(nanoseconds?, row)
                .wrapping_sub(microseconds.wrapping_mul(1000));
            let moment =
                timestamp_us_to_datetime(microseconds)?.checked_add_signed(duration_ns_to_duration(rest))?;
            slot.set_typed(unsigned(format!("{}T{}", moment.date(), moment.time())), xsd::DATE_TIME.as_str());
        }
    }
    Some(())
}

/// `zone` follows a time of day.
fn set_as_decoded(slot: &mut Slot, array: &dyn Array, row: usize, zone: &str) -> Option<()> {
    let mut put = |value: &dyn Display, datatype: NamedNodeRef<'_>| slot.set_typed(value, datatype.as_str());
    match array.data_type() {
        DataType::Boolean => put(&array.as_boolean().value(row), xsd::BOOLEAN),
        DataType::Int8 => put(&number::<Int8Type>(array, row), xsd::INTEGER),
        DataType::Int16 => put(&number::<Int16Type>(array, row), xsd::INTEGER),
        DataType::Int32 => put(&number::<Int32Type>(array, row), xsd::INTEGER),
        DataType::Int64 => put(&number::<Int64Type>(array, row), xsd::INTEGER),
        DataType::UInt8 => put(&number::<UInt8Type>(array, row), xsd::INTEGER),
        DataType::UInt16 => put(&number::<UInt16Type>(array, row), xsd::INTEGER),
        DataType::UInt32 => put(&number::<UInt32Type>(array, row), xsd::INTEGER),
        DataType::UInt64 => put(&number::<UInt64Type>(array, row), xsd::INTEGER),
        DataType::Float16 => put(&Float::from(number::<Float16Type>(array, row).to_f32()), xsd::FLOAT),
        DataType::Float32 => put(&Float::from(number::<Float32Type>(array, row)), xsd::FLOAT),
        DataType::Float64 => put(&Double::from(number::<Float64Type>(array, row)), xsd::DOUBLE),
        DataType::Decimal128(..) => {
            put(&array.as_primitive::<Decimal128Type>().value_as_string(row), xsd::DECIMAL)
        }
        DataType::Decimal256(..) => {
            put(&array.as_primitive::<Decimal256Type>().value_as_string(row), xsd::DECIMAL)
        }
        DataType::Date32 => {
            put(&unsigned(array.as_primitive::<Date32Type>().value_as_date(row)?.to_string()), xsd::DATE);
        }
        DataType::Timestamp(unit, zone) => {
            let moment = match unit {
                // DuckDB writes its infinities so. In the other units they are beyond any year.
                TimeUnit::Nanosecond
                    if number::<TimestampNanosecondType>(array, row).unsigned_abs()
                        >= i64::MAX.unsigned_abs() =>
                {
                    None
                }
                TimeUnit::Nanosecond => {
                    array.as_primitive::<TimestampNanosecondType>().value_as_datetime(row)
                }
                TimeUnit::Microsecond => {
                    array.as_primitive::<TimestampMicrosecondType>().value_as_datetime(row)
                }
                _ => array.as_primitive_opt::<TimestampMillisecondType>()?.value_as_datetime(row),
            }?;
            let zone = if zone.is_some() { "Z" } else { "" };
            put(&unsigned(format!("{}T{}{zone}", moment.date(), moment.time())), xsd::DATE_TIME);
        }
        DataType::Time32(unit) | DataType::Time64(unit) => {
            let time = match unit {
                TimeUnit::Nanosecond => array.as_primitive::<Time64NanosecondType>().value_as_time(row),
                TimeUnit::Microsecond => array.as_primitive::<Time64MicrosecondType>().value_as_time(row),
                _ => array.as_primitive_opt::<Time32MillisecondType>()?.value_as_time(row),
            }?;
            put(&format_args!("{time}{zone}"), xsd::TIME);
        }
        DataType::BinaryView => put(&hexadecimal(array.as_binary_view().value(row)), xsd::HEX_BINARY),
        DataType::FixedSizeBinary(_) => {
            put(&hexadecimal(array.as_fixed_size_binary().value(row)), xsd::HEX_BINARY)
        }
        _ => return None,
    }
    Some(())
}

/// ISO 8601 puts a plus before a year of five digits, and XML Schema does not.
fn unsigned(date: String) -> String {
    date.strip_prefix('+').map(str::to_owned).unwrap_or(date)
}

fn hexadecimal(bytes: &[u8]) -> impl Display {
    fmt::from_fn(move |out| bytes.iter().try_for_each(|byte| write!(out, "{byte:02X}")))
}
