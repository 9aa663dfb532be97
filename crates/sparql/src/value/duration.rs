//! [Durations](https://www.w3.org/TR/xmlschema11-2/#duration): a number of months and a number of seconds.

use std::cmp::Ordering;
use std::fmt;
use std::sync::LazyLock;

use oxsdatatypes::{DateTime, DayTimeDuration, Decimal, YearMonthDuration};

use super::moment::shift;
use super::{Arithmetic, Meaning, Number, Value};

/// One duration is shorter than another if it ends sooner from each of these.
static REFERENCE_STARTS: LazyLock<[DateTime; 4]> = LazyLock::new(|| {
    ["1696-09-01", "1697-02-01", "1903-03-01", "1903-07-01"]
        .map(|day| format!("{day}T00:00:00Z").parse().expect("the day exists"))
});

/// The datatype of a [`Duration`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum DurationKind {
    General,
    YearMonth,
    DayTime,
}

impl DurationKind {
    /// `datatype` is a local name in the XSD namespace.
    pub fn of(datatype: &str) -> Option<Self> {
        [Self::General, Self::YearMonth, Self::DayTime].into_iter().find(|kind| kind.datatype() == datatype)
    }

    fn datatype(self) -> &'static str {
        match self {
            Self::General => "duration",
            Self::YearMonth => "yearMonthDuration",
            Self::DayTime => "dayTimeDuration",
        }
    }
}

/// The months and the seconds never have opposite signs.
#[derive(Debug, Clone, Copy, PartialEq)]
pub(crate) struct Duration {
    pub kind: DurationKind,
    pub months: i64,
    pub seconds: Decimal,
}

impl Duration {
    pub fn parse(spelling: &str, kind: DurationKind) -> Option<Self> {
        // The library allows a `T` with nothing after it, and XML Schema does not.
        if spelling.ends_with('T') {
            return None;
        }
        let parsed: oxsdatatypes::Duration = match kind {
            DurationKind::General => spelling.parse().ok()?,
            DurationKind::YearMonth => spelling.parse::<YearMonthDuration>().ok()?.into(),
            DurationKind::DayTime => spelling.parse::<DayTimeDuration>().ok()?.into(),
        };
        let months = parsed.years() * 12 + parsed.months();
        let seconds = DayTimeDuration::try_from(parsed.checked_sub(YearMonthDuration::new(months))?).ok()?;
        Some(Self { kind, months, seconds: seconds.as_seconds() })
    }

    fn new(kind: DurationKind, months: i64, seconds: Decimal) -> Option<Self> {
        // The least values have no opposite, which their spelling needs.
        months.checked_neg().zip(seconds.checked_neg())?;
        oxsdatatypes::Duration::new(months, seconds).ok().map(|_| Self { kind, months, seconds })
    }

    /// The library's form, which has the days, hours and other fields.
    pub fn fields(self) -> oxsdatatypes::Duration {
        oxsdatatypes::Duration::new(self.months, self.seconds).expect("the signs agree")
    }

    /// Drops the part that `kind` lacks.
    pub fn cast(self, kind: DurationKind) -> Self {
        let months = if kind == DurationKind::DayTime { 0 } else { self.months };
        let seconds = if kind == DurationKind::YearMonth { Decimal::default() } else { self.seconds };
        Self { kind, months, seconds }
    }

    pub fn equals(self, other: Self) -> bool {
        (self.months, self.seconds) == (other.months, other.seconds)
    }

    /// `None` if the order depends on the month, as for `P1M` and `P30D`.
    pub fn compare(self, other: Self) -> Option<Ordering> {
        let (by_months, by_seconds) = (self.months.cmp(&other.months), self.seconds.cmp(&other.seconds));
        if by_months != by_seconds.reverse() || by_months.is_eq() {
            return Some(by_months.then(by_seconds));
        }
        let orders = REFERENCE_STARTS.map(|start| {
            shift(start, self.months, self.seconds)?.partial_cmp(&shift(start, other.months, other.seconds)?)
        });
        orders[0].filter(|first| first.is_ne() && orders.iter().all(|order| *order == Some(*first)))
    }

    pub fn negate(self) -> Option<Self> {
        Self::new(self.kind, self.months.checked_neg()?, self.seconds.checked_neg()?)
    }

    /// `None` on overflow, and for a result such as a month less a day, which no duration can express.
    pub fn add(self, other: Self) -> Option<Self> {
        let kind = if self.kind == other.kind { self.kind } else { DurationKind::General };
        Self::new(kind, self.months.checked_add(other.months)?, self.seconds.checked_add(other.seconds)?)
    }

    /// Multiplies or divides by a number. Months are rounded to the nearest.
    pub fn scale(self, operator: Arithmetic, factor: Meaning<'_>) -> Option<Self> {
        if let Meaning::Number(number) = factor
            && number.to_double().is_infinite()
        {
            return if operator == Arithmetic::Divide {
                Self::new(self.kind, 0, Decimal::default())
            } else {
                None
            };
        }
        // Going through a decimal keeps the digits that a double would lose from a long duration.
        let factor = factor.to_exact_spelling()?;
        let factor = Meaning::parse(&factor, "decimal")?;
        let scale = |amount: Number| operator.apply(Meaning::Number(amount), factor).ok()?;
        let months = scale(Number::Integer(self.months.into()))?;
        let months = to_decimal(&months)?.checked_add(Decimal::new(5, 1).ok()?)?.checked_floor()?;
        let months = Number::Decimal(months).to_integer()?.try_into().ok()?;
        Self::new(self.kind, months, to_decimal(&scale(Number::Decimal(self.seconds))?)?)
    }

    /// `self / other`, if both are in months only or both in seconds only.
    pub fn ratio(self, other: Self) -> Option<Value<'static>> {
        let amounts = if self.months == 0 && other.months == 0 {
            [self, other].map(|duration| Number::Decimal(duration.seconds))
        } else if [self, other].iter().all(|duration| duration.seconds == Decimal::default()) {
            [self, other].map(|duration| Number::Integer(duration.months.into()))
        } else {
            return None;
        };
        Arithmetic::Divide.apply(Meaning::Number(amounts[0]), Meaning::Number(amounts[1])).ok()?
    }

    pub fn into_value(self) -> Value<'static> {
        Value::typed(&self.to_string(), self.kind.datatype())
    }
}

/// Cuts an exact number off after the 18 fraction digits that seconds can have.
fn to_decimal(number: &Value<'_>) -> Option<Decimal> {
    let spelling = number.spelling()?;
    let end = spelling.find('.').map_or(spelling.len(), |point| spelling.len().min(point + 19));
    spelling[..end].parse().ok()
}

/// The canonical form.
impl fmt::Display for Duration {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.kind {
            DurationKind::YearMonth => YearMonthDuration::new(self.months).fmt(f),
            DurationKind::General | DurationKind::DayTime => self.fields().fmt(f),
        }
    }
}
