//! XPath's own names for SPARQL's functions, such as [`fn:substring`](https://www.w3.org/TR/xpath-functions-31/#func-substring).
//! Queries that were written for Jena or Virtuoso use them.

use std::ops::RangeInclusive;

use spargebra::algebra::Function;

const NAMESPACE: &str = "http://www.w3.org/2005/xpath-functions#";

/// The built-in function that `iri` names, and how many arguments it takes.
pub(crate) fn built_in(iri: &str) -> Option<(Function, RangeInclusive<usize>)> {
    Some(match iri.strip_prefix(NAMESPACE)? {
        "string" => (Function::Str, 1..=1),
        "string-length" => (Function::StrLen, 1..=1),
        "substring" => (Function::SubStr, 2..=3),
        "substring-before" => (Function::StrBefore, 2..=2),
        "substring-after" => (Function::StrAfter, 2..=2),
        "upper-case" => (Function::UCase, 1..=1),
        "lower-case" => (Function::LCase, 1..=1),
        "starts-with" => (Function::StrStarts, 2..=2),
        "ends-with" => (Function::StrEnds, 2..=2),
        "contains" => (Function::Contains, 2..=2),
        "concat" => (Function::Concat, 0..=usize::MAX),
        "encode-for-uri" => (Function::EncodeForUri, 1..=1),
        "matches" => (Function::Regex, 2..=3),
        "replace" => (Function::Replace, 3..=4),
        "abs" => (Function::Abs, 1..=1),
        "ceiling" => (Function::Ceil, 1..=1),
        "floor" => (Function::Floor, 1..=1),
        "round" => (Function::Round, 1..=1),
        "year-from-dateTime" | "year-from-date" => (Function::Year, 1..=1),
        "month-from-dateTime" | "month-from-date" => (Function::Month, 1..=1),
        "day-from-dateTime" | "day-from-date" => (Function::Day, 1..=1),
        "hours-from-dateTime" => (Function::Hours, 1..=1),
        "minutes-from-dateTime" => (Function::Minutes, 1..=1),
        "seconds-from-dateTime" => (Function::Seconds, 1..=1),
        "timezone-from-dateTime" => (Function::Timezone, 1..=1),
        _ => return None,
    })
}
