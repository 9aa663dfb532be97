//! What an expression works on. A [`Value`] is a term in whichever form was cheapest to get, and keeps its
//! spelling: `COALESCE(01)` is `01`. Its [`Meaning`] is what operators compare.

mod arithmetic;
mod duration;
mod long_number;
mod meaning;
mod moment;
mod number;

use std::borrow::Cow;

pub(crate) use arithmetic::Unary;
pub(crate) use duration::{Duration, DurationKind};
use hexad_model::{Error, Id, Inline, Term, TermKind, TermParts, TermRef};
pub(crate) use long_number::{LongNumber, check_digits};
pub(crate) use meaning::Meaning;
pub use meaning::is_ill_typed;
pub(crate) use moment::{Moment, MomentKind};
pub use number::Arithmetic;
pub(crate) use number::{Digits, Number, integer_range};
use oxrdf::vocab::{rdf, xsd};
use serde::{Deserialize, Serialize};

pub(crate) const XSD: &str = "http://www.w3.org/2001/XMLSchema#";

/// The longest string that a query may build.
pub const STRING_BYTES_MAX: usize = 4 << 20;

pub(crate) fn check_string_size(bytes: usize) -> Result<(), Error> {
    if bytes > STRING_BYTES_MAX {
        return Err(Error::OverBudget(format!("the query builds a string of over {STRING_BYTES_MAX} bytes")));
    }
    Ok(())
}

/// The value of an expression or an aggregate.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Computed {
    /// An inline value, or an id from the row.
    Id(Id),
    /// Never a term that could be inline. The dictionary may or may not hold it.
    Term(Term),
}

#[derive(Debug, Clone)]
pub(crate) enum Value<'a> {
    Inline(Id),
    /// A term from a row, or a constant, whose id is [`Id::UNBOUND`].
    Borrowed(Id, TermRef<'a>),
    Owned(Term),
    /// A simple literal.
    Text(Cow<'a, str>),
    Number(Number),
    Boolean(bool),
}

impl<'a> Value<'a> {
    /// `term` is needed unless `id` is inline or unbound.
    #[inline]
    pub fn of(id: Id, term: Option<TermRef<'a>>) -> Option<Self> {
        if id.is_inline() {
            return Some(Self::Inline(id));
        }
        id.is_bound().then(|| Self::Borrowed(id, term.expect("a stored id comes with its term")))
    }

    pub fn integer(value: impl Into<i128>) -> Self {
        Self::Number(Number::Integer(value.into()))
    }

    /// `datatype` is a local name in the XSD namespace.
    pub fn typed(spelling: &str, datatype: &str) -> Self {
        Self::Owned(Term::typed(spelling, &[XSD, datatype].concat()))
    }

    /// A simple literal, or one with a language tag.
    pub fn string(value: String, language: Option<&str>) -> Self {
        match language {
            Some(language) => Self::Owned(Term::new(TermParts::Tagged { value: &value, language })),
            None => Self::Text(value.into()),
        }
    }

    /// `None` for the literals that have not been spelled out.
    #[inline]
    fn parts(&self) -> Option<TermParts<'_>> {
        match self {
            Self::Borrowed(_, term) => Some(term.parts()),
            Self::Owned(term) => Some(term.as_ref().parts()),
            Self::Text(text) => Some(TermParts::Simple(text)),
            Self::Inline(_) | Self::Number(_) | Self::Boolean(_) => None,
        }
    }

    #[inline]
    pub fn meaning(&self) -> Meaning<'_> {
        match self {
            Self::Inline(id) => Meaning::of_inline(inline(*id)),
            Self::Number(number) => Meaning::Number(*number),
            Self::Boolean(value) => Meaning::Boolean(*value),
            Self::Borrowed(_, term) => Meaning::of(term.parts()),
            Self::Owned(term) => Meaning::of(term.as_ref().parts()),
            Self::Text(text) => Meaning::String(text),
        }
    }

    /// The length of a term that is held as text.
    #[inline]
    pub fn text_bytes(&self) -> usize {
        match self {
            Self::Borrowed(_, term) => term.encoded().len(),
            Self::Owned(term) => term.as_ref().encoded().len(),
            Self::Text(text) => text.len(),
            Self::Inline(_) | Self::Number(_) | Self::Boolean(_) => 0,
        }
    }

    pub fn kind(&self) -> TermKind {
        match self.parts() {
            Some(TermParts::Iri(_)) => TermKind::Iri,
            Some(TermParts::Blank(_)) => TermKind::Blank,
            _ => TermKind::Literal,
        }
    }

    /// What `STR` gives: `None` for a blank node.
    pub fn spelling(&self) -> Option<Cow<'_, str>> {
        match self {
            Self::Inline(id) => Some(inline(*id).to_string().into()),
            Self::Number(number) => Some(number.to_string().into()),
            Self::Boolean(value) => Some(if *value { "true" } else { "false" }.into()),
            _ => spelling(self.parts()?).map(Cow::Borrowed),
        }
    }

    /// `STR`, without a copy where there need not be one.
    pub fn into_text(self) -> Option<Self> {
        Some(Self::Text(match self {
            Self::Text(text) => text,
            Self::Borrowed(_, term) => spelling(term.parts())?.into(),
            _ => self.spelling()?.into_owned().into(),
        }))
    }

    pub fn datatype(&self) -> Option<&str> {
        match self {
            Self::Inline(id) => Some(inline(*id).datatype()),
            Self::Number(number) => Some(number.datatype()),
            Self::Boolean(_) => Some(xsd::BOOLEAN.as_str()),
            _ => match self.parts()? {
                TermParts::Iri(_) | TermParts::Blank(_) => None,
                TermParts::Simple(_) => Some(xsd::STRING.as_str()),
                TermParts::Tagged { .. } => Some(rdf::LANG_STRING.as_str()),
                TermParts::Typed { datatype, .. } => Some(datatype),
            },
        }
    }

    /// The text and language of a [string literal](https://www.w3.org/TR/sparql11-query/#func-string).
    pub fn as_string(&self) -> Option<(&str, Option<&str>)> {
        match self.parts()? {
            TermParts::Simple(value) => Some((value, None)),
            TermParts::Tagged { value, language } => Some((value, Some(language))),
            _ => None,
        }
    }

    pub fn as_simple(&self) -> Option<&str> {
        self.as_string().and_then(|(value, language)| language.is_none().then_some(value))
    }

    /// The [effective boolean value](https://www.w3.org/TR/sparql11-query/#ebv).
    #[inline]
    pub fn truth(&self) -> Option<bool> {
        match self.meaning() {
            Meaning::Unknown => {
                let datatype = self.datatype()?.strip_prefix(XSD)?;
                let is_misspelt = matches!(datatype, "boolean" | "decimal" | "float" | "double")
                    || integer_range(datatype).is_some();
                is_misspelt.then_some(false)
            }
            meaning => meaning.truth(),
        }
    }

    pub fn is_same_term(&self, other: &Value<'_>) -> bool {
        match (self.parts(), other.parts()) {
            (Some(a), Some(b)) => a == b,
            _ => self.datatype() == other.datatype() && self.spelling() == other.spelling(),
        }
    }

    /// The `=` operator. Two literals that differ are not known to be unequal unless both are understood.
    #[inline]
    pub fn equals(&self, other: &Value<'_>) -> Option<bool> {
        match (self.meaning(), other.meaning()) {
            (Meaning::Unknown, Meaning::Iri(_) | Meaning::Blank(_) | Meaning::Tagged { .. })
            | (Meaning::Iri(_) | Meaning::Blank(_) | Meaning::Tagged { .. }, Meaning::Unknown) => Some(false),
            (Meaning::Unknown, _) | (_, Meaning::Unknown) => self.is_same_term(other).then_some(true),
            (a, b) => a.equals(&b),
        }
    }

    pub fn into_computed(self) -> Computed {
        let id = match &self {
            Self::Inline(id) | Self::Borrowed(id, _) => id.is_bound().then_some(*id),
            Self::Boolean(value) => Inline::Boolean(*value).id(),
            Self::Number(Number::Integer(value)) => {
                i64::try_from(*value).ok().and_then(|value| Inline::Integer(value).id())
            }
            _ => None,
        };
        if let Some(id) = id {
            return Computed::Id(id);
        }
        let term = match self {
            Self::Owned(term) => term,
            _ => self.parts().map(Term::new).unwrap_or_else(|| {
                Term::typed(&self.spelling().unwrap_or_default(), self.datatype().unwrap_or_default())
            }),
        };
        Inline::id_of(term.as_ref()).map_or(Computed::Term(term), Computed::Id)
    }
}

#[inline]
fn inline(id: Id) -> Inline {
    Inline::from_id(id).expect("the id is inline")
}

fn spelling(parts: TermParts<'_>) -> Option<&str> {
    match parts {
        TermParts::Blank(_) => None,
        TermParts::Iri(value) | TermParts::Simple(value) => Some(value),
        TermParts::Tagged { value, .. } | TermParts::Typed { value, .. } => Some(value),
    }
}
