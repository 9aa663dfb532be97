//! Dates, times and the partial dates, such as `xsd:gYear`, as points on one timeline.

use std::cmp::Ordering;
use std::fmt;

use oxsdatatypes::{
    Date, DateTime, DayTimeDuration, Decimal, GDay, GMonth, GMonthDay, GYear, GYearMonth, Time,
    TimezoneOffset, YearMonthDuration,
};

use super::{Duration, DurationKind, Value};

/// The datatype of a [`Moment`]. `ORDER BY` puts them in this order.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum MomentKind {
    DateTime,
    Date,
    Time,
    YearMonth,
    Year,
    MonthDay,
    Month,
    Day,
}

impl MomentKind {
    /// `datatype` is a local name in the XSD namespace.
    pub fn of(datatype: &str) -> Option<Self> {
        Some(match datatype {
            "dateTime" | "dateTimeStamp" => Self::DateTime,
            "date" => Self::Date,
            "time" => Self::Time,
            "gYearMonth" => Self::YearMonth,
            "gYear" => Self::Year,
            "gMonthDay" => Self::MonthDay,
            "gMonth" => Self::Month,
            "gDay" => Self::Day,
            _ => return None,
        })
    }

    fn datatype(self) -> &'static str {
        match self {
            Self::DateTime => "dateTime",
            Self::Date => "date",
            Self::Time => "time",
            Self::YearMonth => "gYearMonth",
            Self::Year => "gYear",
            Self::MonthDay => "gMonthDay",
            Self::Month => "gMonth",
            Self::Day => "gDay",
        }
    }
}

/// A value of one of XML Schema's date and time types.
#[derive(Debug, Clone, Copy, PartialEq)]
pub(crate) struct Moment {
    pub kind: MomentKind,
    /// Its [place on the timeline](https://www.w3.org/TR/xmlschema11-2/#vp-dt-timeOnTimeline), with fixed values
    /// in the fields that its kind lacks. The library gives all these types the same binary form.
    pub at: DateTime,
}

impl Moment {
    pub fn from_bytes(kind: MomentKind, bytes: [u8; 18]) -> Self {
        Self { kind, at: DateTime::from_be_bytes(bytes) }
    }

    /// The zone is given apart, because the library's binary form has the same bytes for `-00:01` as for no zone.
    fn with_zone(kind: MomentKind, mut bytes: [u8; 18], zone: Option<TimezoneOffset>) -> Option<Self> {
        if zone.is_some() {
            bytes[16..].copy_from_slice(&TimezoneOffset::UTC.to_be_bytes());
        }
        Some(Self { kind, at: DateTime::from_be_bytes(bytes).adjust(zone)? })
    }

    pub fn parse(spelling: &str, kind: MomentKind) -> Option<Self> {
        let parsed = match kind {
            MomentKind::DateTime => {
                spelling.parse::<DateTime>().map(|it| (it.to_be_bytes(), it.timezone_offset()))
            }
            MomentKind::Date => spelling.parse::<Date>().map(|it| (it.to_be_bytes(), it.timezone_offset())),
            MomentKind::Time => spelling.parse::<Time>().map(|it| (it.to_be_bytes(), it.timezone_offset())),
            MomentKind::YearMonth => {
                spelling.parse::<GYearMonth>().map(|it| (it.to_be_bytes(), it.timezone_offset()))
            }
            MomentKind::Year => spelling.parse::<GYear>().map(|it| (it.to_be_bytes(), it.timezone_offset())),
            // The library refuses `--02-29`. Its place on the timeline is that day of the leap year 1972.
            MomentKind::MonthDay => format!("1972-{}", spelling.strip_prefix("--")?)
                .parse::<Date>()
                .map(|it| (it.to_be_bytes(), it.timezone_offset())),
            MomentKind::Month => {
                spelling.parse::<GMonth>().map(|it| (it.to_be_bytes(), it.timezone_offset()))
            }
            MomentKind::Day => spelling.parse::<GDay>().map(|it| (it.to_be_bytes(), it.timezone_offset())),
        };
        let (bytes, zone) = parsed.ok()?;
        Self::with_zone(kind, bytes, zone)
    }

    /// Keeps the fields of `at` that `kind` has.
    fn truncate(at: DateTime, kind: MomentKind) -> Option<Self> {
        let bytes = match kind {
            MomentKind::DateTime => at.to_be_bytes(),
            MomentKind::Date => Date::try_from(at).ok()?.to_be_bytes(),
            MomentKind::Time => Time::from(at).to_be_bytes(),
            MomentKind::YearMonth => GYearMonth::try_from(at).ok()?.to_be_bytes(),
            MomentKind::Year => GYear::try_from(at).ok()?.to_be_bytes(),
            MomentKind::MonthDay => GMonthDay::from(at).to_be_bytes(),
            MomentKind::Month => GMonth::from(at).to_be_bytes(),
            MomentKind::Day => GDay::from(at).to_be_bytes(),
        };
        Self::with_zone(kind, bytes, at.timezone_offset())
    }

    /// XPath's [casts](https://www.w3.org/TR/xpath-functions-31/#casting-to-datetimes) among these types.
    pub fn cast(self, kind: MomentKind) -> Option<Self> {
        match (self.kind, kind) {
            _ if self.kind == kind => Some(self),
            (MomentKind::Date, MomentKind::Time) => None,
            (MomentKind::DateTime | MomentKind::Date, _) => Self::truncate(self.at, kind),
            _ => None,
        }
    }

    pub fn year(self) -> Option<i64> {
        use MomentKind::{Date, DateTime, Year, YearMonth};
        matches!(self.kind, DateTime | Date | YearMonth | Year).then(|| self.at.year())
    }

    pub fn month(self) -> Option<u8> {
        use MomentKind::{Date, DateTime, Month, MonthDay, YearMonth};
        matches!(self.kind, DateTime | Date | YearMonth | MonthDay | Month).then(|| self.at.month())
    }

    pub fn day(self) -> Option<u8> {
        use MomentKind::{Date, DateTime, Day, MonthDay};
        matches!(self.kind, DateTime | Date | MonthDay | Day).then(|| self.at.day())
    }

    /// `None` unless it has hours, minutes and seconds.
    pub fn time_of_day(self) -> Option<DateTime> {
        matches!(self.kind, MomentKind::DateTime | MomentKind::Time).then_some(self.at)
    }

    /// Only moments of one kind compare. One without a time zone is neither before nor after one that has a zone
    /// and is within fourteen hours of it.
    #[inline]
    pub fn compare(self, other: Self) -> Option<Ordering> {
        if self.kind == other.kind { self.at.partial_cmp(&other.at) } else { None }
    }

    fn has_arithmetic(self) -> bool {
        matches!(self.kind, MomentKind::DateTime | MomentKind::Date | MomentKind::Time)
    }

    /// `self - earlier`. XPath supplies a missing time zone, which here is UTC, so `NOW() - ?born` has a value.
    pub fn since(self, earlier: Self) -> Option<Duration> {
        // As in Jena, a date and a dateTime may be mixed. The date stands for its first moment.
        let are_alike = (self.kind == MomentKind::Time) == (earlier.kind == MomentKind::Time);
        if !(are_alike && self.has_arithmetic() && earlier.has_arithmetic()) {
            return None;
        }
        let utc = Some(TimezoneOffset::UTC);
        let seconds = self.at.adjust(utc)?.checked_sub(earlier.at.adjust(utc)?)?.as_seconds();
        Some(Duration { kind: DurationKind::DayTime, months: 0, seconds })
    }

    pub fn add(self, duration: Duration) -> Option<Self> {
        if !self.has_arithmetic() || self.kind == MomentKind::Time && duration.kind == DurationKind::YearMonth
        {
            return None;
        }
        Self::truncate(shift(self.at, duration.months, duration.seconds)?, self.kind)
    }

    pub fn into_value(self) -> Value<'static> {
        Value::typed(&self.to_string(), self.kind.datatype())
    }
}

/// Adds the months, moving back to the month's last day if need be, and then the seconds. The library's method
/// for both at once steps through the days a month at a time, which takes hours for a long enough duration.
pub(super) fn shift(at: DateTime, months: i64, seconds: Decimal) -> Option<DateTime> {
    at.checked_add_year_month_duration(YearMonthDuration::new(months))?
        .checked_add_day_time_duration(DayTimeDuration::new(seconds))
}

/// The canonical form.
impl fmt::Display for Moment {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        // These conversions cannot overflow, as the moment was made from a value of the same type.
        match self.kind {
            MomentKind::DateTime => self.at.fmt(f),
            MomentKind::Date => Date::try_from(self.at).map_err(|_| fmt::Error)?.fmt(f),
            MomentKind::Time => Time::from(self.at).fmt(f),
            MomentKind::YearMonth => GYearMonth::try_from(self.at).map_err(|_| fmt::Error)?.fmt(f),
            MomentKind::Year => GYear::try_from(self.at).map_err(|_| fmt::Error)?.fmt(f),
            MomentKind::MonthDay => GMonthDay::from(self.at).fmt(f),
            MomentKind::Month => GMonth::from(self.at).fmt(f),
            MomentKind::Day => GDay::from(self.at).fmt(f),
        }
    }
}
