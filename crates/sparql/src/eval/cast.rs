//! [Casts](https://www.w3.org/TR/sparql11-query/#FunctionMapping): those that SPARQL requires, and those to dates,
//! times, durations and the types derived from `xsd:integer`. A cast gives the canonical form of the value.

use super::functions::text;
use crate::value::{Digits, DurationKind, Meaning, MomentKind, Number, Value, XSD, integer_range};

/// What XML Schema strips from both ends of a spelling.
const WHITESPACE: [char; 4] = [' ', '\t', '\r', '\n'];

/// `datatype` is a local name in the XSD namespace.
pub(crate) fn is_cast(datatype: &str) -> bool {
    matches!(datatype, "string" | "boolean" | "decimal" | "float" | "double" | "anyURI")
        || integer_range(datatype).is_some()
        || MomentKind::of(datatype).is_some()
        || DurationKind::of(datatype).is_some()
}

pub(super) fn cast(value: &Value<'_>, datatype: &str) -> Option<Value<'static>> {
    let source = match (value.meaning(), datatype) {
        (_, "string") => return to_string(value).map(text),
        (Meaning::String(spelling) | Meaning::Iri(spelling), "anyURI") => {
            return Some(Value::typed(spelling.trim_matches(WHITESPACE), datatype));
        }
        (Meaning::Unknown, "anyURI") if value.datatype()?.strip_prefix(XSD) == Some(datatype) => {
            return Some(Value::typed(&value.spelling()?, datatype));
        }
        (Meaning::String(spelling), _) => Meaning::parse(spelling.trim_matches(WHITESPACE), datatype)?,
        (meaning, _) => meaning,
    };
    match source {
        Meaning::Boolean(value) => cast_number(Meaning::Number(Number::Integer(value.into())), datatype),
        Meaning::Number(_) | Meaning::LongNumber(_) => cast_number(source, datatype),
        Meaning::Moment(moment) => {
            let moment = moment.cast(MomentKind::of(datatype)?)?;
            let lacks_zone = datatype == "dateTimeStamp" && moment.at.timezone_offset().is_none();
            (!lacks_zone).then(|| Value::typed(&moment.to_string(), datatype))
        }
        Meaning::Duration(duration) => Some(duration.cast(DurationKind::of(datatype)?).into_value()),
        _ => None,
    }
}

/// XPath's [cast to a string](https://www.w3.org/TR/xpath-functions-31/#casting-to-string). Unlike `STR`, it
/// spells the value, and not the term.
fn to_string(value: &Value<'_>) -> Option<String> {
    Some(match value.meaning() {
        Meaning::Boolean(value) => value.to_string(),
        Meaning::Number(number) => number.to_string(),
        Meaning::LongNumber(number) => number.digits.to_string(),
        Meaning::Moment(moment) => moment.to_string(),
        Meaning::Duration(duration) => duration.to_string(),
        Meaning::Unknown => match value.datatype()?.strip_prefix(XSD) {
            Some("hexBinary") => value.spelling()?.to_ascii_uppercase(),
            Some("base64Binary") => value.spelling()?.replace(WHITESPACE, ""),
            _ => value.spelling()?.into_owned(),
        },
        _ => value.spelling()?.into_owned(),
    })
}

fn cast_number(source: Meaning<'_>, datatype: &str) -> Option<Value<'static>> {
    match (source, datatype) {
        (_, "boolean") => source.truth().map(Value::Boolean),
        (_, "double") => source.to_double().map(|value| Value::Number(Number::Double(value))),
        (Meaning::Number(number), "float") => Some(Value::Number(Number::Float(number.to_float()))),
        (Meaning::LongNumber(number), "float") => number.promote(Number::Float(0.0)).map(Value::Number),
        (Meaning::Number(number), "integer") if let Some(integer) = number.to_integer() => {
            Some(Value::integer(integer))
        }
        _ if datatype == "decimal" || integer_range(datatype).is_some() => {
            let spelling = source.to_exact_spelling()?;
            let digits = Digits::parse(&spelling)?;
            let spelling = if datatype == "decimal" { digits } else { digits.truncate() }.to_string();
            // Parsing it again checks the range of a derived type.
            Meaning::parse(&spelling, datatype)?;
            Some(Value::typed(&spelling, datatype))
        }
        _ => None,
    }
}
