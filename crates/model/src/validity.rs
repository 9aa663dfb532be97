//! The one definition of a valid term.
//!
//! A term is valid if N-Quads can spell it and a strict parser reads that back as the same term. Every way into
//! the store admits only such terms, so a dump can always be loaded and a backup can always be restored. The
//! text of a literal is never at fault: `"abc"^^xsd:integer` is a valid term with no value.

use std::borrow::Cow;

use oxilangtag::LanguageTag;
use oxiri::Iri;
use oxrdf::vocab::rdf;

use crate::{Error, Result, TermParts, rdf_1_2};

/// The namespace that `rdf:` stands for.
pub const RDF_NAMESPACE: &str = "http://www.w3.org/1999/02/22-rdf-syntax-ns#";

impl TermParts<'_> {
    /// Fails with [`Error::Invalid`], and says why, unless this is a valid term.
    pub fn check(self) -> Result<()> {
        let problem = match self {
            Self::Typed { datatype, .. } if datatype == rdf::LANG_STRING.as_str() => {
                "a literal of type rdf:langString needs a language tag".to_owned()
            }
            Self::Iri(iri) | Self::Typed { datatype: iri, .. } => match Iri::parse(iri) {
                Ok(_) => return Ok(()),
                Err(error) => format!("<{iri:.200}> is not an absolute IRI: {error}"),
            },
            Self::Blank(label) if !is_blank_label(label) => {
                format!("_:{label:.200} is not a blank node label")
            }
            Self::Tagged { language, .. } if rdf_1_2::has_direction(language) => {
                rdf_1_2::refusal(format_args!("@{language:.200}"))
            }
            Self::Tagged { language, .. } if !is_language_tag(language) => {
                format!("{language:.200} is not a language tag")
            }
            Self::Blank(_) | Self::Simple(_) | Self::Tagged { .. } => return Ok(()),
        };
        Err(Error::Invalid(problem))
    }
}

/// Well-formed by BCP 47, in lower case. The library allows empty subtags after `x-`, and N-Quads does not.
fn is_language_tag(tag: &str) -> bool {
    has_plain_subtags(tag) && LanguageTag::parse(tag).is_ok()
}

/// Whether it fits [`LANGTAG`](https://www.w3.org/TR/turtle/#grammar-production-LANGTAG), in lower case.
pub(crate) fn has_plain_subtags(tag: &str) -> bool {
    let is_subtag = |subtag: &str| {
        !subtag.is_empty() && subtag.bytes().all(|byte| byte.is_ascii_lowercase() || byte.is_ascii_digit())
    };
    tag.split('-').all(is_subtag)
        && tag.bytes().take_while(|&byte| byte != b'-').all(|byte| byte.is_ascii_lowercase())
}

/// <https://www.w3.org/TR/turtle/#grammar-production-BLANK_NODE_LABEL>
fn is_blank_label(label: &str) -> bool {
    label.starts_with(|first: char| is_xml_name_start(first) || first.is_ascii_digit())
        && label.chars().all(is_xml_name_part)
        && !label.ends_with('.')
}

/// `label` itself if it is valid, and otherwise a valid label that no other invalid one is given.
pub fn valid_blank_label(label: &str) -> Cow<'_, str> {
    if is_blank_label(label) {
        return label.into();
    }
    let digits = label.bytes().map(|byte| format!("{byte:02x}"));
    std::iter::once("renamed".to_owned()).chain(digits).collect::<String>().into()
}

/// Whether `text` is an [NCName](https://www.w3.org/TR/xml-names/#NT-NCName): an XML name without a colon.
pub fn is_xml_name(text: &str) -> bool {
    text.starts_with(is_xml_name_start) && text.chars().all(is_xml_name_part)
}

/// Whether an NCName may begin with `character`.
pub fn is_xml_name_start(character: char) -> bool {
    matches!(character,
        'a'..='z' | 'A'..='Z' | '_' | '\u{C0}'..='\u{D6}' | '\u{D8}'..='\u{F6}' | '\u{F8}'..='\u{2FF}'
        | '\u{370}'..='\u{37D}' | '\u{37F}'..='\u{1FFF}' | '\u{200C}'..='\u{200D}' | '\u{2070}'..='\u{218F}'
        | '\u{2C00}'..='\u{2FEF}' | '\u{3001}'..='\u{D7FF}' | '\u{F900}'..='\u{FDCF}' | '\u{FDF0}'..='\u{FFFD}'
        | '\u{10000}'..='\u{EFFFF}')
}

/// Whether an NCName may hold `character`.
pub fn is_xml_name_part(character: char) -> bool {
    is_xml_name_start(character)
        || matches!(character, '0'..='9' | '-' | '.' | '\u{B7}' | '\u{300}'..='\u{36F}' | '\u{203F}'..='\u{2040}')
}

/// Whether `rdf:local` is [part of the syntax](https://www.w3.org/TR/rdf-syntax-grammar/#section-grammar-productions)
/// of RDF/XML, which therefore cannot state a triple with that predicate.
pub fn is_rdf_xml_syntax_name(local: &str) -> bool {
    const CURRENT: [&str; 9] =
        ["RDF", "ID", "about", "parseType", "resource", "nodeID", "datatype", "Description", "li"];
    const WITHDRAWN: [&str; 3] = ["aboutEach", "aboutEachPrefix", "bagID"];
    CURRENT.contains(&local) || WITHDRAWN.contains(&local)
}
