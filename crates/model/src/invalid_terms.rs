//! What becomes of the invalid terms in another endpoint's answer.
//!
//! One such term must not cost the answer its other rows, and must not vanish from its own. So it stays as it is if every
//! syntax can write it. Otherwise a valid term in [`NAMESPACE`] takes its place, and holds all of its text. Neither kind
//! may be stored.

use std::borrow::Cow;

use oxiri::Iri;
use oxrdf::vocab::rdf;
use oxrdf::{Literal, NamedNode};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};

use crate::validity::has_plain_subtags;
use crate::{Error, Result, TermList, TermParts};

const NAMESPACE: &str = "urn:hexad:invalid-";
const ENCODED: &AsciiSet = &NON_ALPHANUMERIC.remove(b':').remove(b'/').remove(b'.').remove(b'-').remove(b'_');

impl TermList {
    /// Adds an IRI or a literal from another endpoint, or what takes its place.
    pub fn push_remote(&mut self, term: TermParts<'_>) {
        match term {
            TermParts::Iri(iri) => self.push_parts(TermParts::Iri(&writable_iri(iri))),
            TermParts::Tagged { value, language } if !has_plain_subtags(language) => {
                self.push_parts(TermParts::Typed { value, datatype: &marked("language", language) });
            }
            TermParts::Typed { value, datatype } if datatype == rdf::LANG_STRING.as_str() => {
                self.push_parts(TermParts::Typed { value, datatype: &marked("language", "") });
            }
            TermParts::Typed { value, datatype } => {
                self.push_parts(TermParts::Typed { value, datatype: &writable_iri(datatype) });
            }
            _ => self.push_parts(term),
        }
    }
}

impl TermParts<'_> {
    /// Fails if this is, or takes the place of, an invalid term of another endpoint.
    pub fn check_remote(self) -> Result<()> {
        match self {
            Self::Iri(iri) | Self::Typed { datatype: iri, .. } if iri.starts_with(NAMESPACE) => {
                Err(Error::Invalid(format!("<{iri:.200}> marks a term that is not valid")))
            }
            _ => self.check(),
        }
    }
}

/// The literal that an answer describes, which may be invalid. `None` if its parts contradict each other.
pub fn remote_literal(
    value: &str,
    language: Option<&str>,
    direction: Option<&str>,
    datatype: Option<&str>,
) -> Option<oxrdf::Term> {
    let tagged = |tag: &str| Literal::new_language_tagged_literal_unchecked(value, tag.to_ascii_lowercase());
    let literal = match (language.filter(|tag| !tag.is_empty()), direction, datatype) {
        (Some(tag), Some(direction), _) => tagged(&format!("{tag}--{direction}")),
        (Some(tag), None, _) if datatype.is_none_or(|it| it == rdf::LANG_STRING.as_str()) => tagged(tag),
        (None, None, Some(datatype)) => Literal::new_typed_literal(value, NamedNode::new_unchecked(datatype)),
        (None, None, None) => Literal::new_simple_literal(value),
        _ => return None,
    };
    Some(literal.into())
}

/// Takes the place of something that is no IRI, literal or blank node at all, and was `written` so.
pub fn unreadable_term(written: &str) -> oxrdf::Term {
    Literal::new_typed_literal(written, NamedNode::new_unchecked(format!("{NAMESPACE}term"))).into()
}

/// It must fit [`IRIREF`](https://www.w3.org/TR/turtle/#grammar-production-IRIREF), and have a scheme, or a reader would
/// resolve it.
fn writable_iri(iri: &str) -> Cow<'_, str> {
    let has_scheme = iri.find(':').is_some_and(|colon| Iri::parse(&iri[..=colon]).is_ok());
    let is_forbidden =
        |byte| matches!(byte, 0..=b' ' | b'<' | b'>' | b'"' | b'{' | b'}' | b'|' | b'^' | b'`' | b'\\');
    if has_scheme && !iri.bytes().any(is_forbidden) { iri.into() } else { marked("iri", iri).into() }
}

fn marked(kind: &str, text: &str) -> String {
    format!("{NAMESPACE}{kind}:{}", utf8_percent_encode(text, ENCODED))
}
