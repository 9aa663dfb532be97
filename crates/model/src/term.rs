//! [RDF terms](https://www.w3.org/TR/rdf11-concepts/#section-rdf-graph) as single strings.
//!
//! The dictionary, the wire and the result writers all use this one encoding, so a term is never parsed or
//! escaped on its way from a disk to a socket. The first character gives the kind:
//!
//! ```text
//! <iri    _label    "simple literal    @language value    ^datatype value
//! ```
//!
//! Neither a language tag nor a datatype IRI can hold a space. `xsd:string` is written as a simple literal.

use oxrdf::vocab::xsd;
use serde::{Deserialize, Serialize};

use crate::{BUCKETS, Bucket, TermKind};

/// The longest that a term may be, with its language or datatype. It is what a node with the least memory can hold, so
/// that a backup of any cluster can be restored into any other.
pub const TERM_BYTES_MAX: usize = 2_560 << 10;

#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Term(Box<str>);

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TermRef<'a>(&'a str);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum TermParts<'a> {
    Iri(&'a str),
    Blank(&'a str),
    Simple(&'a str),
    Tagged { value: &'a str, language: &'a str },
    Typed { value: &'a str, datatype: &'a str },
}

impl<'a> TermParts<'a> {
    /// Refuses a term that is longer than [`TERM_BYTES_MAX`].
    #[inline]
    pub fn check_length(self) -> crate::Result<()> {
        let bytes = match self {
            Self::Iri(text) | Self::Blank(text) | Self::Simple(text) => text.len(),
            Self::Tagged { value, language: suffix } | Self::Typed { value, datatype: suffix } => {
                value.len() + suffix.len()
            }
        };
        if bytes > TERM_BYTES_MAX {
            return Err(crate::Error::OverBudget(format!(
                "a term has {bytes} bytes, and none may have more than {TERM_BYTES_MAX}"
            )));
        }
        Ok(())
    }

    /// Appends the encoded form.
    pub fn encode_into(self, out: &mut String) {
        out.extend(self.pieces());
    }

    /// The same term as the libraries have it.
    pub fn to_rdf(self) -> oxrdf::TermRef<'a> {
        use oxrdf::{BlankNodeRef, LiteralRef, NamedNodeRef};
        match self {
            Self::Iri(iri) => NamedNodeRef::new_unchecked(iri).into(),
            Self::Blank(label) => BlankNodeRef::new_unchecked(label).into(),
            Self::Simple(value) => LiteralRef::new_simple_literal(value).into(),
            Self::Tagged { value, language } => {
                LiteralRef::new_language_tagged_literal_unchecked(value, language).into()
            }
            Self::Typed { value, datatype } => {
                LiteralRef::new_typed_literal(value, NamedNodeRef::new_unchecked(datatype)).into()
            }
        }
    }

    /// The length of the encoded form.
    pub fn text_bytes(self) -> usize {
        self.pieces().iter().map(|piece| piece.len()).sum()
    }

    fn pieces(self) -> [&'a str; 4] {
        match self {
            Self::Iri(iri) => ["<", iri, "", ""],
            Self::Blank(label) => ["_", label, "", ""],
            Self::Simple(value) => ["\"", value, "", ""],
            Self::Tagged { value, language } => ["@", language, " ", value],
            Self::Typed { value, datatype } if datatype == xsd::STRING.as_str() => ["\"", value, "", ""],
            Self::Typed { value, datatype } => ["^", datatype, " ", value],
        }
    }
}

impl<'a> From<oxrdf::TermRef<'a>> for TermParts<'a> {
    fn from(term: oxrdf::TermRef<'a>) -> Self {
        match term {
            oxrdf::TermRef::NamedNode(iri) => Self::Iri(iri.as_str()),
            oxrdf::TermRef::BlankNode(blank) => Self::Blank(blank.as_str()),
            oxrdf::TermRef::Literal(literal) => match literal.language() {
                Some(language) => Self::Tagged { value: literal.value(), language },
                None if literal.datatype() == xsd::STRING => Self::Simple(literal.value()),
                None => Self::Typed { value: literal.value(), datatype: literal.datatype().as_str() },
            },
        }
    }
}

impl Term {
    pub fn new(parts: TermParts<'_>) -> Self {
        Self(parts.pieces().concat().into())
    }

    pub fn iri(iri: &str) -> Self {
        Self::new(TermParts::Iri(iri))
    }

    pub fn typed(value: &str, datatype: &str) -> Self {
        Self::new(TermParts::Typed { value, datatype })
    }

    pub fn from_rdf<'a>(term: impl Into<oxrdf::TermRef<'a>>) -> Self {
        Self::new(term.into().into())
    }

    #[inline]
    pub fn as_ref(&self) -> TermRef<'_> {
        TermRef(&self.0)
    }
}

impl<'a> TermRef<'a> {
    /// Wraps what [`TermRef::encoded`] gave.
    #[inline]
    pub fn from_encoded(encoded: &'a str) -> Self {
        Self(encoded)
    }

    #[inline]
    pub fn encoded(self) -> &'a str {
        self.0
    }

    #[inline]
    pub fn parts(self) -> TermParts<'a> {
        let rest = self.0.get(1..).unwrap_or_default();
        let split = || rest.split_once(' ').unwrap_or((rest, ""));
        match self.0.as_bytes().first() {
            Some(b'<') => TermParts::Iri(rest),
            Some(b'_') => TermParts::Blank(rest),
            Some(b'@') => {
                let (language, value) = split();
                TermParts::Tagged { value, language }
            }
            Some(b'^') => {
                let (datatype, value) = split();
                TermParts::Typed { value, datatype }
            }
            _ => TermParts::Simple(rest),
        }
    }

    #[inline]
    pub fn kind(self) -> TermKind {
        match self.0.as_bytes().first() {
            Some(b'<') => TermKind::Iri,
            Some(b'_') => TermKind::Blank,
            _ => TermKind::Literal,
        }
    }

    /// A hash that is part of the storage format: it never changes.
    #[inline]
    pub fn stable_hash(self) -> u64 {
        xxhash_rust::xxh3::xxh3_64(self.0.as_bytes())
    }

    /// Its bucket in a cluster without bands. Only [`Bands::bucket`](crate::Bands::bucket) is right in every cluster.
    #[inline]
    pub fn hashed_bucket(self) -> Bucket {
        (self.stable_hash() % BUCKETS as u64) as Bucket
    }

    pub fn to_owned(self) -> Term {
        Term(self.0.into())
    }

    pub fn to_rdf(self) -> oxrdf::TermRef<'a> {
        self.parts().to_rdf()
    }
}

/// Many terms in two allocations.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TermList {
    text: String,
    ends: Vec<u32>,
}

impl TermList {
    /// Both lists in one, without spare capacity.
    pub fn concat(first: &Self, second: &Self) -> Self {
        let text = [first.text.as_str(), &second.text].concat();
        assert!(u32::try_from(text.len()).is_ok(), "a term list holds less than 4 GiB");
        let shifted = second.ends.iter().map(|end| end + first.text.len() as u32);
        Self { text, ends: first.ends.iter().copied().chain(shifted).collect() }
    }

    #[inline]
    pub fn push(&mut self, term: TermRef<'_>) {
        self.text.push_str(term.0);
        self.end_term();
    }

    /// Adds the term whose encoding is these two texts together.
    #[inline]
    pub fn push_halves(&mut self, [first, second]: [&str; 2]) {
        self.text.push_str(first);
        self.text.push_str(second);
        self.end_term();
    }

    pub fn append(&mut self, other: Self) {
        if self.is_empty() {
            *self = other;
            return;
        }
        let start = self.text.len() as u32;
        self.text.push_str(&other.text);
        assert!(u32::try_from(self.text.len()).is_ok(), "a term list holds less than 4 GiB");
        self.ends.extend(other.ends.iter().map(|end| start + end));
    }

    pub fn reserve(&mut self, terms: usize, text_bytes: usize) {
        self.ends.reserve(terms);
        self.text.reserve(text_bytes);
    }

    pub fn push_parts(&mut self, parts: TermParts<'_>) {
        parts.encode_into(&mut self.text);
        self.end_term();
    }

    #[inline]
    fn end_term(&mut self) {
        self.ends.push(u32::try_from(self.text.len()).expect("a term list holds less than 4 GiB"));
    }

    #[inline]
    pub fn get(&self, index: usize) -> TermRef<'_> {
        let start = if index == 0 { 0 } else { self.ends[index - 1] };
        TermRef(self.text.get(start as usize..self.ends[index] as usize).unwrap_or_default())
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = TermRef<'_>> {
        (0..self.len()).map(|index| self.get(index))
    }

    pub fn len(&self) -> usize {
        self.ends.len()
    }

    pub fn is_empty(&self) -> bool {
        self.ends.is_empty()
    }

    pub fn size_bytes(&self) -> usize {
        self.text.len() + size_of_val(self.ends.as_slice())
    }

    pub fn clear(&mut self) {
        self.text.clear();
        self.ends.clear();
    }
}

impl<'a> FromIterator<TermRef<'a>> for TermList {
    fn from_iter<I: IntoIterator<Item = TermRef<'a>>>(terms: I) -> Self {
        let mut list = Self::default();
        terms.into_iter().for_each(|term| list.push(term));
        list
    }
}
