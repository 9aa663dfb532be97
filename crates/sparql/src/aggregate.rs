//! [Set functions](https://www.w3.org/TR/sparql11-query/#setFunctions) as partial results that merge, so that
//! each shard folds its own rows and only one small state for each group travels.
//!
//! `COUNT` and `SAMPLE` pass over an unbound value. For the others it is an error, and makes the result
//! unbound. `DISTINCT` is not done here: equal values must first meet, which is the engine's work.

use std::cmp::Ordering;

use hexad_model::{Error, Format, Id, Inline, Result, Term, TermParts, TermRef};
use serde::{Deserialize, Serialize};
use spargebra::algebra::AggregateFunction;
use xxhash_rust::xxh3::xxh3_64;

use crate::exact_sum::ExactSum;
use crate::float_sum::FloatSum;
use crate::value::{Arithmetic, Meaning, Number, Value, check_digits, check_string_size};
use crate::{Computed, compare_head, ordinal, sort_key};

#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum AggregateKind {
    Count,
    Sum,
    Avg,
    Min,
    Max,
    Sample,
    GroupConcat {
        separator: String,
    },
    /// A `SAMPLE` that is the same in every run even among temporary ids, at the price of reading their text.
    LeastSample,
    /// `SUM` and `AVG` as they are [computed](Self::exact).
    ExactSum,
    ExactAvg,
    /// What is computed for `Min`, `Max` and `LeastSample` from format 18 on. Between equal values, such as `0` and `-0`,
    /// their terms decide. Ids would not do: a computed value has none, or gets one in the order of arrival.
    MinByTerm,
    MaxByTerm,
    LeastSampleByTerm,
}

impl AggregateKind {
    pub fn compile(function: &AggregateFunction) -> Result<Self> {
        Ok(match function {
            AggregateFunction::Count => Self::Count,
            AggregateFunction::Sum => Self::Sum,
            AggregateFunction::Avg => Self::Avg,
            AggregateFunction::Min => Self::Min,
            AggregateFunction::Max => Self::Max,
            AggregateFunction::Sample => Self::Sample,
            AggregateFunction::GroupConcat { separator } => {
                Self::GroupConcat { separator: separator.as_deref().unwrap_or(" ").to_owned() }
            }
            AggregateFunction::Custom(name) => {
                return Err(Error::Invalid(format!("the aggregate {name} is not supported")));
            }
        })
    }

    /// The way to compute it that does not depend on the order of the rows.
    pub fn exact(&self, format: Format) -> Self {
        match self {
            Self::Min if format >= Format::V18 => Self::MinByTerm,
            Self::Max if format >= Format::V18 => Self::MaxByTerm,
            Self::LeastSample if format >= Format::V18 => Self::LeastSampleByTerm,
            Self::Sum => Self::ExactSum,
            Self::Avg => Self::ExactAvg,
            _ => self.clone(),
        }
    }

    pub fn is_total(&self) -> bool {
        matches!(self, Self::Sum | Self::Avg | Self::ExactSum | Self::ExactAvg)
    }

    /// Whether [`Accumulator::add`] needs the terms of ids that are not inline.
    pub fn needs_terms(&self) -> bool {
        !matches!(self, Self::Count | Self::Sample)
    }
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Accumulator(State);

#[derive(Debug, Clone, Serialize, Deserialize)]
enum State {
    Count(u128),
    Total {
        /// Of the integers and decimals.
        sum: Sum,
        floats: Option<FloatSum>,
        count: u128,
        is_average: bool,
    },
    Extreme {
        best: Kept,
        key: Vec<u8>,
        is_max: bool,
        skips_unbound: bool,
        /// Only one that takes values needs to know, and none that is sent does.
        #[serde(skip)]
        is_by_term: bool,
    },
    Sample(Kept),
    /// Each value so far, and a separator after each.
    Concat {
        text: String,
        separator: String,
    },
    Failed,
    ExactTotal {
        sum: Sum,
        floats: Option<ExactSum>,
        count: u128,
        is_average: bool,
    },
}

/// A running total.
#[derive(Debug, Clone, Serialize, Deserialize)]
enum Sum {
    Short(Number),
    /// An integer or decimal with more digits than a [`Number`] holds.
    Long(Term),
}

impl Sum {
    #[inline]
    fn value(&self) -> Value<'_> {
        match self {
            Self::Short(number) => Value::Number(*number),
            Self::Long(term) => Value::Borrowed(Id::UNBOUND, term.as_ref()),
        }
    }

    /// Adds it before the `floats` are rounded, since it may cancel most of them.
    fn added_to(&self, mut floats: ExactSum) -> Option<Number> {
        // It is promoted first, as by `+`, so that `0.1` cancels `-0.1e0`.
        let zero = Meaning::Number(floats.typed(0.0));
        let Value::Number(promoted) = Arithmetic::Add.apply(self.value().meaning(), zero).ok()?? else {
            return None;
        };
        floats.add(promoted, 1);
        Some(floats.total())
    }

    /// The `SUM` or `AVG` of `count` values, given the sum of the `floats` and doubles among them.
    fn finish(&self, floats: Option<Number>, count: u128, is_average: bool) -> Option<Value<'_>> {
        let mut total = self.value();
        if let Some(floats) = floats {
            total = Arithmetic::Add.apply(total.meaning(), Meaning::Number(floats)).ok()??;
        }
        if is_average && count > 0 {
            let count = Value::integer(i128::try_from(count).ok()?);
            total = Arithmetic::Divide.apply(total.meaning(), count.meaning()).ok()??;
        }
        Some(total)
    }
}

/// One of the values, or an unbound id until there is one. It has its text if its id is [`Id::nameless`].
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
struct Kept {
    id: Id,
    text: Option<Term>,
}

impl Kept {
    fn new(id: Id, term: Option<TermRef<'_>>) -> Self {
        Self { id, text: term.filter(|term| id == Id::nameless(term.kind())).map(TermRef::to_owned) }
    }

    fn heap_bytes(&self) -> usize {
        self.text.as_ref().map_or(0, |text| text.as_ref().encoded().len())
    }
}

impl Accumulator {
    pub fn new(kind: &AggregateKind) -> Self {
        use AggregateKind as K;
        Self(match kind {
            AggregateKind::Count => State::Count(0),
            AggregateKind::Sum | AggregateKind::Avg => State::Total {
                sum: Sum::Short(Number::Integer(0)),
                floats: None,
                count: 0,
                is_average: *kind == AggregateKind::Avg,
            },
            AggregateKind::ExactSum | AggregateKind::ExactAvg => State::ExactTotal {
                sum: Sum::Short(Number::Integer(0)),
                floats: None,
                count: 0,
                is_average: *kind == AggregateKind::ExactAvg,
            },
            K::Min | K::Max | K::LeastSample | K::MinByTerm | K::MaxByTerm | K::LeastSampleByTerm => {
                State::Extreme {
                    best: Kept::default(),
                    key: Vec::new(),
                    is_max: matches!(kind, K::Max | K::MaxByTerm),
                    skips_unbound: matches!(kind, K::LeastSample | K::LeastSampleByTerm),
                    is_by_term: matches!(kind, K::MinByTerm | K::MaxByTerm | K::LeastSampleByTerm),
                }
            }
            AggregateKind::Sample => State::Sample(Kept::default()),
            AggregateKind::GroupConcat { separator } => {
                State::Concat { text: String::new(), separator: separator.clone() }
            }
        })
    }

    /// Adds a value that occurs `times` times. For `COUNT(*)`, any bound id will do. Fails only if
    /// `GROUP_CONCAT` passes [`STRING_BYTES_MAX`](crate::STRING_BYTES_MAX), or a sum has too many digits.
    #[inline]
    pub fn add(&mut self, id: Id, term: Option<TermRef<'_>>, times: u64) -> Result<()> {
        match &mut self.0 {
            _ if times == 0 => {}
            State::Count(count) => *count += u128::from(if id.is_bound() { times } else { 0 }),
            State::Sample(sample) if id > sample.id => *sample = Kept::new(id, term),
            State::Sample(_) | State::Failed => {}
            State::Extreme { skips_unbound: true, .. } if !id.is_bound() => {}
            _ if !id.is_bound() => self.0 = State::Failed,
            State::Total { .. } | State::ExactTotal { .. } => {
                self.add_summand(Value::of(id, term).expect("the id is bound").meaning(), times)?
            }
            State::Extreme { best, .. } if id == best.id && id.is_inline() => {}
            State::Extreme { best, is_max, .. }
                if ordinal(id)
                    .zip(ordinal(best.id))
                    .is_some_and(|(new, old)| if *is_max { new < old } else { new > old }) => {}
            State::Extreme { best, key, is_max, is_by_term, .. } => {
                // The candidate's key goes after the best one, to share its allocation.
                let best_bytes = key.len();
                sort_key(id, term, key);
                // Only typed literals have several spellings, and the id of an inline one is its spelling.
                if let Some(term) = term.filter(|_| *is_by_term && !id.is_inline())
                    && matches!(term.parts(), TermParts::Typed { .. })
                {
                    key.extend(xxh3_64(term.encoded().as_bytes()).to_be_bytes());
                }
                if is_better((&key[best_bytes..], id), (&key[..best_bytes], best.id), *is_max) {
                    key.drain(..best_bytes);
                    *best = Kept::new(id, term);
                } else {
                    key.truncate(best_bytes);
                }
            }
            State::Concat { text, separator } => match Value::of(id, term).as_ref().and_then(Value::spelling)
            {
                Some(spelling) => {
                    let added_bytes = (spelling.len() + separator.len()).saturating_mul(times as usize);
                    check_string_size(added_bytes.saturating_add(text.len()))?;
                    // It is repeated in place, by doubling, since a copy would not be reserved.
                    let (start, end) = (text.len(), text.len() + added_bytes);
                    text.reserve(added_bytes);
                    text.extend([&spelling, separator.as_str()]);
                    while text.len() < end {
                        text.extend_from_within(start..text.len().min(start + end - text.len()));
                    }
                }
                None => self.0 = State::Failed,
            },
        }
        Ok(())
    }

    /// As [`Self::add`], if `id` is an inline integer that needs no more than a comparison or an addition. It then allocates nothing.
    #[inline]
    pub fn try_add_integer(&mut self, id: Id, times: u64) -> bool {
        let Some(Inline::Integer(value)) = Inline::from_id(id) else { return false };
        match &mut self.0 {
            State::ExactTotal { sum: Sum::Short(Number::Integer(sum)), count, .. } => {
                let Some(total) = sum.checked_add(i128::from(value) * i128::from(times)) else {
                    return false;
                };
                (*sum, *count) = (total, *count + u128::from(times));
                true
            }
            // The ids of integers sort as their values do.
            State::Extreme { best, is_max, .. } => {
                id.tag() == best.id.tag() && if *is_max { id <= best.id } else { id >= best.id }
            }
            _ => false,
        }
    }

    /// As [`Self::add`], for a `SUM` or an `AVG`.
    #[inline]
    pub(crate) fn add_summand(&mut self, meaning: Meaning<'_>, times: u64) -> Result<()> {
        let (sum, count) = match (&mut self.0, meaning) {
            _ if times == 0 => return Ok(()),
            (
                State::ExactTotal { floats, count, .. },
                Meaning::Number(number @ (Number::Float(_) | Number::Double(_))),
            ) => {
                floats.get_or_insert_default().add(number, times);
                *count += u128::from(times);
                return Ok(());
            }
            (State::Total { floats, count, .. }, Meaning::Number(number))
                if let Some(more) = FloatSum::of(number, times) =>
            {
                floats.get_or_insert_default().add(more);
                *count += u128::from(times);
                return Ok(());
            }
            (State::Total { sum, count, .. } | State::ExactTotal { sum, count, .. }, _) => (sum, count),
            _ => return Ok(()),
        };
        // Nearly every sum stays short, and can be kept in place.
        if let (Sum::Short(sum), Meaning::Number(number)) = (sum, meaning)
            && let Some(product) = match times {
                1 => Some(number),
                _ => number.apply(Arithmetic::Multiply, Number::Integer(times.into())),
            }
            && let Some(total) = sum.apply(Arithmetic::Add, product)
        {
            (*sum, *count) = (total, *count + u128::from(times));
            return Ok(());
        }
        let product = Arithmetic::Multiply.apply(meaning, Value::integer(times).meaning())?;
        self.add_to_total(product.as_ref().map_or(Meaning::Unknown, Value::meaning), times.into())
    }

    /// Whether it is a `MIN` or a `MAX` that has a value.
    pub fn has_extreme(&self) -> bool {
        matches!(&self.0, State::Extreme { best, .. } if best.id.is_bound())
    }

    /// Whether its [extreme](Self::has_extreme) beats every term whose encoding starts with `head`. `None` if more would tell.
    #[inline]
    pub fn beats(&self, head: &[u8]) -> Option<bool> {
        let State::Extreme { key, is_max, .. } = &self.0 else { return Some(false) };
        let order = compare_head(head, false, key);
        order.is_ne().then_some(order.is_lt() == *is_max)
    }

    /// Adds all that `other`, which is of the same kind, has seen.
    pub fn merge(&mut self, other: Self) -> Result<()> {
        match (&mut self.0, other.0) {
            (State::Failed, _) | (_, State::Failed) => self.0 = State::Failed,
            (State::Count(count), State::Count(more)) => *count += more,
            (State::Sample(sample), State::Sample(other)) if other.id > sample.id => *sample = other,
            (State::Sample(_), State::Sample(_)) => {}
            (State::Total { floats, .. }, State::Total { sum, floats: more, count, .. }) => {
                more.into_iter().for_each(|more| floats.get_or_insert_default().add(more));
                self.add_to_total(sum.value().meaning(), count)?
            }
            (State::ExactTotal { floats, .. }, State::ExactTotal { sum, floats: more, count, .. }) => {
                more.iter().for_each(|more| floats.get_or_insert_default().merge(more));
                self.add_to_total(sum.value().meaning(), count)?
            }
            (
                State::Extreme { best, key, is_max, .. },
                State::Extreme { best: other, key: other_key, .. },
            ) => {
                if other.id.is_bound() && is_better((&other_key, other.id), (key, best.id), *is_max) {
                    (*best, *key) = (other, other_key);
                }
            }
            (State::Concat { text, .. }, State::Concat { text: more, .. }) => {
                check_string_size(text.len() + more.len())?;
                text.push_str(&more);
            }
            _ => return Err(Error::Internal("merged two kinds of aggregate".into())),
        }
        Ok(())
    }

    /// Adds `subtotal`, which is the sum of this many values.
    fn add_to_total(&mut self, subtotal: Meaning<'_>, values: u128) -> Result<()> {
        let (State::Total { sum, count, .. } | State::ExactTotal { sum, count, .. }) = &mut self.0 else {
            return Ok(());
        };
        *count += values;
        match Arithmetic::Add.apply(sum.value().meaning(), subtotal)? {
            Some(Value::Number(total)) => *sum = Sum::Short(total),
            Some(Value::Owned(total)) => {
                // The limit on digits is met here, where it can fail the query, and not in the final division.
                check_digits(Meaning::of(total.as_ref().parts()))?;
                *sum = Sum::Long(total);
            }
            _ => self.0 = State::Failed,
        }
        Ok(())
    }

    pub fn heap_bytes(&self) -> usize {
        match &self.0 {
            State::Extreme { key, best, .. } => key.capacity() + best.heap_bytes(),
            State::Total { sum, .. } => sum.value().text_bytes(),
            State::ExactTotal { sum, floats, .. } => {
                sum.value().text_bytes() + floats.as_ref().map_or(0, ExactSum::heap_bytes)
            }
            State::Sample(sample) => sample.heap_bytes(),
            State::Concat { text, separator } => text.capacity() + separator.len(),
            _ => 0,
        }
    }

    /// `None` leaves the variable unbound.
    pub fn finish(&self) -> Option<Computed> {
        let value = match &self.0 {
            State::Count(count) => Value::integer(i128::try_from(*count).ok()?),
            State::Total { sum, floats, count, is_average } => {
                sum.finish(floats.map(FloatSum::total), *count, *is_average)?
            }
            State::ExactTotal { sum, floats: None, count, is_average } => {
                sum.finish(None, *count, *is_average)?
            }
            State::ExactTotal { sum, floats: Some(floats), count, is_average } => {
                let total = Sum::Short(sum.added_to(floats.clone())?);
                return total.finish(None, *count, *is_average).map(Value::into_computed);
            }
            State::Extreme { best: Kept { id, text }, .. } | State::Sample(Kept { id, text }) => {
                return text.clone().map(Computed::Term).or(id.is_bound().then_some(Computed::Id(*id)));
            }
            State::Concat { text, separator } => {
                Value::Text(text.strip_suffix(separator).unwrap_or(text).into())
            }
            State::Failed => return None,
        };
        Some(value.into_computed())
    }
}

/// Ties of the keys go by id.
fn is_better(candidate: (&[u8], Id), best: (&[u8], Id), is_max: bool) -> bool {
    !best.1.is_bound() || candidate.cmp(&best) == if is_max { Ordering::Greater } else { Ordering::Less }
}
