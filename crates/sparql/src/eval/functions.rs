//! The [functions](https://www.w3.org/TR/sparql11-query/#SparqlOps) on terms, numbers and times, whose arguments
//! have all been evaluated.

use hexad_model::{Term, TermKind, TermParts};
use oxilangtag::LanguageTag;
use oxiri::Iri;
use oxrdf::vocab::{rdf, xsd};
use oxsdatatypes::DateTime;
use xxhash_rust::xxh3::xxh3_128_with_seed;

use super::{State, cast};
use crate::Function;
use crate::value::{Meaning, Number, Value};

impl State {
    /// Not inlined, so that its large frame is not part of the recursion over an expression.
    #[inline(never)]
    pub(super) fn call(&mut self, function: &Function, arguments: &[Value<'_>]) -> Option<Value<'static>> {
        use Function as F;
        Some(match (function, arguments) {
            (F::IsNumeric, [a]) => {
                Value::Boolean(matches!(a.meaning(), Meaning::Number(_) | Meaning::LongNumber(_)))
            }
            (F::Lang, [a]) if a.kind() == TermKind::Literal => {
                text(a.as_string().and_then(|(_, language)| language).unwrap_or_default())
            }
            (F::Datatype, [a]) => Value::Owned(Term::iri(a.datatype()?)),
            (F::Iri, [a]) => self.iri(a)?,
            (F::BNode, []) => blank(self.draw()),
            // The planner adds the second argument, which is the same throughout one solution.
            (F::BNode, [label, solution]) => {
                blank(xxh3_128_with_seed([label.as_simple()?, solution.as_simple()?].concat().as_bytes(), 0))
            }
            (F::BNode, [label]) => {
                let nonce = self.row_nonce.unwrap_or_else(|| self.draw());
                self.row_nonce = Some(nonce);
                blank(nonce ^ xxh3_128_with_seed(label.as_simple()?.as_bytes(), 0))
            }
            (F::StrDt, [value, datatype]) => match datatype.meaning() {
                Meaning::Iri(iri) if iri != rdf::LANG_STRING.as_str() => {
                    Value::Owned(Term::typed(value.as_simple()?, iri))
                }
                _ => return None,
            },
            (F::StrLang, [value, language]) => {
                let language = LanguageTag::parse(language.as_simple()?.to_ascii_lowercase()).ok()?;
                Value::string(value.as_simple()?.to_owned(), Some(language.as_str()))
            }
            (F::Uuid, []) => Value::Owned(Term::iri(&format!("urn:uuid:{}", self.uuid()))),
            (F::StrUuid, []) => text(self.uuid()),
            (F::Rand, []) => Value::Number(Number::Double((self.draw() >> 75) as f64 / (1u64 << 53) as f64)),
            (F::Now, []) => Value::Owned(self.now.clone()),
            (F::UnaryPlus, [a]) => Value::Number(a.as_number()?),
            (F::UnaryMinus, [a]) => Value::Number(a.as_number()?.negate()?),
            (F::Abs, [a]) => Value::Number(a.as_number()?.abs()?),
            (F::Round, [a]) => Value::Number(a.as_number()?.round()?),
            (F::Ceil, [a]) => Value::Number(a.as_number()?.ceil()?),
            (F::Floor, [a]) => Value::Number(a.as_number()?.floor()?),
            (F::Year, [a]) => Value::integer(day(a)?.year()),
            (F::Month, [a]) => Value::integer(day(a)?.month()),
            (F::Day, [a]) => Value::integer(day(a)?.day()),
            (F::Hours, [a]) => Value::integer(date_time(a)?.hour()),
            (F::Minutes, [a]) => Value::integer(date_time(a)?.minute()),
            (F::Seconds, [a]) => Value::Number(Number::Decimal(date_time(a)?.second())),
            (F::Timezone, [a]) => Value::Owned(Term::typed(
                &date_time(a)?.timezone()?.to_string(),
                xsd::DAY_TIME_DURATION.as_str(),
            )),
            (F::Tz, [a]) => {
                text(date_time(a)?.timezone_offset().map(|zone| zone.to_string()).unwrap_or_default())
            }
            (F::Cast(datatype), [a]) => cast::cast(a, datatype)?,
            _ => self.call_on_strings(function, arguments)?,
        })
    }

    fn iri(&self, value: &Value<'_>) -> Option<Value<'static>> {
        Some(Value::Owned(match (value.meaning(), &self.base_iri) {
            (Meaning::Iri(iri), _) => Term::iri(iri),
            (Meaning::String(text), Some(base)) => Term::iri(base.resolve(text).ok()?.as_str()),
            (Meaning::String(text), None) => Term::iri(Iri::parse(text).ok()?.as_str()),
            _ => return None,
        }))
    }

    fn draw(&mut self) -> u128 {
        self.draws += 1;
        xxh3_128_with_seed(&(u128::from(self.seed) << 64 | u128::from(self.draws)).to_le_bytes(), 0)
    }

    /// A version 4 UUID.
    fn uuid(&mut self) -> String {
        let hex = format!("{:032x}", self.draw() & !(0xF << 76 | 0b11 << 62) | 4 << 76 | 0b10 << 62);
        [&hex[..8], &hex[8..12], &hex[12..16], &hex[16..20], &hex[20..]].join("-")
    }
}

pub(super) fn text(value: impl Into<String>) -> Value<'static> {
    Value::Text(value.into().into())
}

fn blank(number: u128) -> Value<'static> {
    Value::Owned(Term::new(TermParts::Blank(&format!("b{number:032x}"))))
}

fn date_time(value: &Value<'_>) -> Option<DateTime> {
    if let Meaning::DateTime(value) = value.meaning() { Some(value) } else { None }
}

/// `YEAR`, `MONTH` and `DAY` of a date are not in SPARQL 1.1, but are much used.
fn day(value: &Value<'_>) -> Option<DateTime> {
    match value.meaning() {
        Meaning::DateTime(value) => Some(value),
        Meaning::Date(value) => value.try_into().ok(),
        _ => None,
    }
}
