//! The [functions](https://www.w3.org/TR/sparql11-query/#SparqlOps) on terms, numbers and times, whose arguments
//! have all been evaluated.

use hexad_model::{BlankLabels, Term, TermKind, TermParts, resolve_iri};
use xxhash_rust::xxh3::xxh3_128_with_seed;

use super::{State, cast};
use crate::Function;
use crate::value::{Meaning, Number, Unary, Value};

/// Resolving an IRI goes segment by segment, and a segment can be one byte long.
const STEPS_PER_BYTE_RESOLVED: usize = 16;
/// Resolving joins the paths, removes their dot segments, and puts the IRI together.
const RESOLVING_COPIES: usize = 3;

impl State {
    /// Not inlined, so that its large frame is not part of the recursion over an expression.
    #[inline(never)]
    pub(super) fn call(&mut self, function: &Function, arguments: &[Value<'_>]) -> Option<Value<'static>> {
        use Function as F;
        if matches!(function, F::Iri | F::BNode | F::StrDt | F::StrLang | F::Cast(_)) {
            // These copy their arguments, by way of one more copy at most.
            self.make_room(2 * arguments.iter().map(Value::text_bytes).sum::<usize>())?;
        }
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
                Meaning::Iri(datatype) => valid(TermParts::Typed { value: value.as_simple()?, datatype })?,
                _ => return None,
            },
            (F::StrLang, [value, language]) => {
                let language = &language.as_simple()?.to_ascii_lowercase();
                valid(TermParts::Tagged { value: value.as_simple()?, language })?
            }
            (F::Uuid, []) => Value::Owned(Term::iri(&format!("urn:uuid:{}", self.uuid()))),
            (F::StrUuid, []) => text(self.uuid()),
            (F::Rand, []) => Value::Number(Number::Double((self.draw() >> 75) as f64 / (1u64 << 53) as f64)),
            (F::Now, []) => Value::Owned(self.now.clone()),
            (F::UnaryPlus, [a]) => self.within_limits(Unary::Plus.apply(a.meaning()))??,
            (F::UnaryMinus, [a]) => self.within_limits(Unary::Minus.apply(a.meaning()))??,
            (F::Abs, [a]) => self.within_limits(Unary::Abs.apply(a.meaning()))??,
            (F::Round, [a]) => self.within_limits(Unary::Round.apply(a.meaning()))??,
            (F::Ceil, [a]) => self.within_limits(Unary::Ceil.apply(a.meaning()))??,
            (F::Floor, [a]) => self.within_limits(Unary::Floor.apply(a.meaning()))??,
            (F::Year | F::Month | F::Day | F::Hours | F::Minutes | F::Seconds | F::Timezone | F::Tz, [a]) => {
                field(function, a.meaning())?
            }
            (F::Math(function), _) => {
                let doubles: Option<Vec<_>> = arguments.iter().map(|a| a.meaning().to_double()).collect();
                Value::Number(Number::Double(function.apply(&doubles?)?))
            }
            (F::HasWords | F::HasWordsAndRuns | F::WordsScore, [text, words]) => {
                self.search(function, text, words.as_simple()?, None)?
            }
            (F::SpellingScore, [text, words, query]) => {
                self.search(function, text, words.as_simple()?, Some(query.as_simple()?))?
            }
            (F::FirstFit | F::BestScore | F::FirstMixedFit | F::BestMixedScore, [text, .., query]) => {
                self.names(function, text, query.as_simple()?)?
            }
            (F::Cast(datatype), [a]) => cast::cast(a, datatype)?,
            _ => self.call_on_strings(function, arguments)?,
        })
    }

    fn iri(&mut self, value: &Value<'_>) -> Option<Value<'static>> {
        match (value.meaning(), &self.base_iri) {
            (Meaning::Iri(iri), _) => Some(Value::Owned(Term::iri(iri))),
            (Meaning::String(text), Some(base)) => {
                // Resolving reads the whole base, however little of it the result keeps.
                let spent = self.work.spend(base.as_str().len() * STEPS_PER_BYTE_RESOLVED);
                let room = self.work.make_room(RESOLVING_COPIES * (base.as_str().len() + text.len()));
                let resolved = spent.and(room).map(|()| resolve_iri(base, text));
                let resolved = self.within_limits(resolved)?;
                valid(TermParts::Iri(resolved.ok()?.as_str()))
            }
            (Meaning::String(text), None) => valid(TermParts::Iri(text)),
            _ => None,
        }
    }

    fn draw(&mut self) -> u128 {
        self.draws += 1;
        // An update may store it, and a hash that can be undone would give away how many were drawn before.
        BlankLabels::new(self.seed.into()).hash(&self.draws.to_le_bytes())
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

/// A term that could not be written out and read back is an error of the expression.
fn valid(term: TermParts<'_>) -> Option<Value<'static>> {
    term.check().is_ok().then(|| Value::Owned(Term::new(term)))
}

fn blank(number: u128) -> Value<'static> {
    Value::Owned(Term::new(TermParts::Blank(&format!("b{number:032x}"))))
}

/// `YEAR` and its relatives. SPARQL defines them on `xsd:dateTime`. Here they take any date or time that has the
/// field, and durations.
fn field(function: &Function, value: Meaning<'_>) -> Option<Value<'static>> {
    use Function as F;
    let seconds = |seconds| Value::Number(Number::Decimal(seconds));
    Some(match (function, value) {
        (F::Year, Meaning::Moment(moment)) => Value::integer(moment.year()?),
        (F::Month, Meaning::Moment(moment)) => Value::integer(moment.month()?),
        (F::Day, Meaning::Moment(moment)) => Value::integer(moment.day()?),
        (F::Hours, Meaning::Moment(moment)) => Value::integer(moment.time_of_day()?.hour()),
        (F::Minutes, Meaning::Moment(moment)) => Value::integer(moment.time_of_day()?.minute()),
        (F::Seconds, Meaning::Moment(moment)) => seconds(moment.time_of_day()?.second()),
        (F::Timezone, Meaning::Moment(moment)) => {
            Value::typed(&moment.at.timezone()?.to_string(), "dayTimeDuration")
        }
        (F::Tz, Meaning::Moment(moment)) => {
            text(moment.at.timezone_offset().map(|zone| zone.to_string()).unwrap_or_default())
        }
        (F::Year, Meaning::Duration(duration)) => Value::integer(duration.fields().years()),
        (F::Month, Meaning::Duration(duration)) => Value::integer(duration.fields().months()),
        (F::Day, Meaning::Duration(duration)) => Value::integer(duration.fields().days()),
        (F::Hours, Meaning::Duration(duration)) => Value::integer(duration.fields().hours()),
        (F::Minutes, Meaning::Duration(duration)) => Value::integer(duration.fields().minutes()),
        (F::Seconds, Meaning::Duration(duration)) => seconds(duration.fields().seconds()),
        _ => return None,
    })
}
