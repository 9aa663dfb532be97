//! One variable's column: which type holds all of its terms, and their array.

use std::borrow::Cow;
use std::sync::Arc;

use arrow_array::builder::StringBuilder;
use arrow_array::types::{
    Date32Type, Decimal128Type, Float32Type, Float64Type, Int64Type, Time64MicrosecondType,
    TimestampMicrosecondType, TimestampNanosecondType,
};
use arrow_array::{ArrayRef, ArrowPrimitiveType, BooleanArray, PrimitiveArray, StringArray};
use arrow_schema::{DataType, TimeUnit};
use hexad_model::{TermParts, TermRef};

use super::value::{DIGITS_MAX, Value, XSD};

/// A longer name of a type is not put in the schema.
const NOTED_TYPE_BYTES_MAX: usize = 256;

/// What all the terms so far have in common.
#[derive(Default)]
pub(super) struct Column {
    first_type: Option<String>,
    is_mixed: bool,
    has_gaps: bool,
    /// Whether any term has no [`Value`], or one that cannot stand beside the others.
    is_text: bool,
    first_value: Option<Value>,
    /// The most digits before and after a number's point.
    whole_digits: u8,
    scale: u8,
    exceeds_64_bits: bool,
    has_nanoseconds: bool,
}

/// A term's type is these two texts together. IRIs and blank nodes share one, since `_:` tells them apart.
fn type_of(term: TermParts<'_>) -> [&str; 2] {
    match term {
        TermParts::Iri(_) | TermParts::Blank(_) => ["", "node"],
        TermParts::Simple(_) => ["xsd:", "string"],
        TermParts::Tagged { language, .. } => ["@", language],
        TermParts::Typed { datatype, .. } => {
            datatype.strip_prefix(XSD).map_or(["", datatype], |it| ["xsd:", it])
        }
    }
}

impl Column {
    pub fn add(&mut self, term: Option<TermRef<'_>>) {
        self.has_gaps |= term.is_none();
        let Some(term) = term.filter(|_| !self.is_mixed).map(TermRef::parts) else { return };
        let [start, rest] = type_of(term);
        // A long datatype counts as mixed, or a wide answer would keep one for each column.
        self.is_mixed = rest.len() > NOTED_TYPE_BYTES_MAX
            || self.first_type.get_or_insert_with(|| [start, rest].concat()).strip_prefix(start)
                != Some(rest);
        self.is_text = self.is_text || self.is_mixed || Value::of(term).is_none_or(|value| !self.fit(value));
    }

    /// Widens the column for `value`. Returns false if it cannot be.
    fn fit(&mut self, value: Value) -> bool {
        let first = *self.first_value.get_or_insert(value);
        let count = |digits: i128| digits.unsigned_abs().checked_ilog10().map_or(0, |log| log as u8 + 1);
        match value {
            Value::Integer(number) => {
                self.exceeds_64_bits |= i64::try_from(number).is_err();
                self.whole_digits = self.whole_digits.max(count(number));
            }
            Value::Decimal { digits, scale } => {
                self.whole_digits = self.whole_digits.max(count(digits).saturating_sub(scale));
                self.scale = self.scale.max(scale);
            }
            // pandas refuses the whole frame for a finer one.
            Value::Time { nanoseconds } => return nanoseconds % 1000 == 0,
            Value::Moment { nanoseconds, has_zone } => {
                self.has_nanoseconds |= nanoseconds % 1000 != 0;
                // pandas takes the least number for a missing one.
                self.exceeds_64_bits |= nanoseconds.unsigned_abs() > i64::MAX as u128;
                let is_alike = matches!(first, Value::Moment { has_zone: first, .. } if first == has_zone);
                return is_alike && !(self.has_nanoseconds && self.exceeds_64_bits);
            }
            Value::Boolean(_) | Value::Float(_) | Value::Double(_) | Value::Date { .. } => {}
        }
        self.whole_digits + self.scale <= DIGITS_MAX
    }

    pub fn is_mixed(&self) -> bool {
        self.is_mixed
    }

    pub fn has_gaps(&self) -> bool {
        self.has_gaps
    }

    pub fn sole_type(&self) -> Option<&str> {
        self.first_type.as_deref().filter(|_| !self.is_mixed)
    }

    pub fn data_type(&self) -> DataType {
        let unit = if self.has_nanoseconds { TimeUnit::Nanosecond } else { TimeUnit::Microsecond };
        match self.first_value.filter(|_| !self.is_text) {
            None => DataType::Utf8,
            Some(Value::Boolean(_)) => DataType::Boolean,
            Some(Value::Integer(_)) if !self.exceeds_64_bits => DataType::Int64,
            Some(Value::Integer(_) | Value::Decimal { .. }) => {
                DataType::Decimal128(DIGITS_MAX, self.scale as i8)
            }
            Some(Value::Float(_)) => DataType::Float32,
            Some(Value::Double(_)) => DataType::Float64,
            Some(Value::Date { .. }) => DataType::Date32,
            Some(Value::Time { .. }) => DataType::Time64(TimeUnit::Microsecond),
            Some(Value::Moment { has_zone, .. }) => DataType::Timestamp(unit, has_zone.then(|| "UTC".into())),
        }
    }

    /// The array of some of the terms that have been added.
    pub fn values<'t>(&self, terms: impl Iterator<Item = Option<TermParts<'t>>> + Clone) -> ArrayRef {
        let (data_type, divisor) = (self.data_type(), if self.has_nanoseconds { 1 } else { 1000 });
        if data_type == DataType::Utf8 {
            let text_bytes = terms.clone().flatten().map(|term| term.text_bytes() + 1).sum();
            let mut texts = StringBuilder::with_capacity(terms.size_hint().0, text_bytes);
            terms.for_each(|term| texts.append_option(term.map(text_of)));
            return Arc::new(texts.finish());
        }
        let values = terms.map(|term| Value::of(term?));
        let whole = |value| match value {
            Value::Boolean(truth) => truth.into(),
            Value::Integer(number) => number,
            Value::Decimal { digits, scale } => digits * 10i128.pow((self.scale - scale).into()),
            Value::Float(number) => number.to_bits().into(),
            Value::Double(number) => number.to_bits().into(),
            Value::Date { days } => days.into(),
            Value::Time { nanoseconds } => i128::from(nanoseconds) / divisor,
            Value::Moment { nanoseconds, .. } => nanoseconds / divisor,
        };
        let (values, long) = (values.map(|value| value.map(whole)), |bits| bits as i64);
        match data_type {
            DataType::Boolean => Arc::new(BooleanArray::from_iter(values.map(|it| it.map(|bit| bit == 1)))),
            DataType::Int64 => array::<Int64Type>(data_type, values, long),
            DataType::Float32 => array::<Float32Type>(data_type, values, |bits| f32::from_bits(bits as u32)),
            DataType::Float64 => array::<Float64Type>(data_type, values, |bits| f64::from_bits(bits as u64)),
            DataType::Date32 => array::<Date32Type>(data_type, values, |days| days as i32),
            DataType::Time64(_) => array::<Time64MicrosecondType>(data_type, values, long),
            DataType::Timestamp(TimeUnit::Nanosecond, _) => {
                array::<TimestampNanosecondType>(data_type, values, long)
            }
            DataType::Timestamp(..) => array::<TimestampMicrosecondType>(data_type, values, long),
            _ => array::<Decimal128Type>(data_type, values, |digits| digits),
        }
    }
}

fn array<T: ArrowPrimitiveType>(
    data_type: DataType,
    values: impl Iterator<Item = Option<i128>>,
    native: impl Fn(i128) -> T::Native,
) -> ArrayRef {
    Arc::new(PrimitiveArray::<T>::from_iter(values.map(|value| value.map(&native))).with_data_type(data_type))
}

/// As in CSV.
fn text_of(term: TermParts<'_>) -> Cow<'_, str> {
    match term {
        TermParts::Blank(label) => format!("_:{label}").into(),
        TermParts::Iri(text) | TermParts::Simple(text) => text.into(),
        TermParts::Tagged { value, .. } | TermParts::Typed { value, .. } => value.into(),
    }
}

/// The array that goes with the texts of a mixed column.
pub(super) fn types<'t>(terms: impl Iterator<Item = Option<TermParts<'t>>>) -> ArrayRef {
    Arc::new(StringArray::from_iter(terms.map(|term| term.map(|term| type_of(term).concat()))))
}
