//! [Casts](https://www.w3.org/TR/sparql11-query/#FunctionMapping): those that SPARQL requires, and those to
//! dates, times and the types derived from `xsd:integer`. A cast gives the canonical spelling.

use hexad_model::Term;

use super::functions::text;
use crate::value::{Meaning, Number, Value, XSD, integer_range};

/// `datatype` is a local name in the XSD namespace.
pub(crate) fn is_cast(datatype: &str) -> bool {
    matches!(datatype, "string" | "boolean" | "decimal" | "float" | "double" | "dateTime" | "date" | "time")
        || integer_range(datatype).is_some()
}

pub(super) fn cast(value: &Value<'_>, datatype: &str) -> Option<Value<'static>> {
    let typed = |spelling: String| Value::Owned(Term::typed(&spelling, &[XSD, datatype].concat()));
    let source = match value.meaning() {
        Meaning::Number(number) if datatype == "string" => return Some(text(number.to_string())),
        Meaning::Boolean(value) if datatype == "string" => return Some(text(value.to_string())),
        _ if datatype == "string" => return value.spelling().map(text),
        Meaning::String(spelling) => {
            Meaning::parse(spelling.trim_matches([' ', '\t', '\r', '\n']), datatype)?
        }
        Meaning::Boolean(value) => Meaning::Number(Number::Integer(value.into())),
        meaning => meaning,
    };
    Some(match (source, datatype) {
        (Meaning::Boolean(value), _) => Value::Boolean(value),
        (Meaning::Number(number), "boolean") => Value::Boolean(number.truth()),
        (Meaning::Number(number), "decimal") => Value::Number(number.to_decimal()?),
        (Meaning::Number(number), "float") => Value::Number(Number::Float(number.to_float())),
        (Meaning::Number(number), "double") => Value::Number(Number::Double(number.to_double())),
        (Meaning::Number(number), "integer") => Value::integer(number.to_integer()?),
        (Meaning::Number(number), _) => {
            let range = integer_range(datatype)?;
            typed(number.to_integer().filter(|integer| range.contains(integer))?.to_string())
        }
        (Meaning::LongNumber(_), "boolean") => Value::Boolean(true),
        (Meaning::LongNumber(spelling), "decimal") => typed(spelling.to_owned()),
        (Meaning::LongNumber(spelling), "float") => Value::Number(Number::Float(spelling.parse().ok()?)),
        (Meaning::LongNumber(spelling), "double") => Value::Number(Number::Double(spelling.parse().ok()?)),
        (Meaning::LongNumber(spelling), "integer") => {
            let whole =
                spelling.split('.').next().filter(|whole| whole.ends_with(|c: char| c.is_ascii_digit()));
            whole
                .unwrap_or("0")
                .parse::<i128>()
                .map_or_else(|_| whole.map(|w| typed(w.into())), |w| Some(Value::integer(w)))?
        }
        (Meaning::DateTime(value), "dateTime") => typed(value.to_string()),
        (Meaning::DateTime(value), "date") => typed(oxsdatatypes::Date::try_from(value).ok()?.to_string()),
        (Meaning::DateTime(value), "time") => typed(oxsdatatypes::Time::from(value).to_string()),
        (Meaning::Date(value), "dateTime") => {
            typed(oxsdatatypes::DateTime::try_from(value).ok()?.to_string())
        }
        (Meaning::Date(value), "date") => typed(value.to_string()),
        (Meaning::Time(value), "time") => typed(value.to_string()),
        _ => return None,
    })
}
