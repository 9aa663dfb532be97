//! Recognises what [RDF 1.2](https://www.w3.org/TR/rdf12-concepts/) adds to the syntaxes, so that every parser refuses it
//! in the same words. To a parser of RDF 1.1 it looks like damage, or worse, like other statements.

use std::fmt::Display;

/// The message for `syntax` that RDF 1.1 does not have.
pub fn refusal(syntax: impl Display) -> String {
    format!(
        "{syntax} belongs to RDF 1.2 (RDF-star), and hexad reads only RDF 1.1; write it without versions, directions, \
         triple terms and annotations, and describe a triple with rdf:subject, rdf:predicate and rdf:object"
    )
}

/// The punctuation of RDF 1.2 with which some Turtle, N-Triples or SPARQL begins.
#[inline]
pub fn symbol_at(text: &[u8]) -> Option<&'static str> {
    ["<<", "{|", "~"].into_iter().find(|symbol| text.starts_with(symbol.as_bytes()))
}

/// Whether a language tag in lower case ends with the direction of its text.
pub fn has_direction(tag: &str) -> bool {
    tag.ends_with("--ltr") || tag.ends_with("--rtl")
}
