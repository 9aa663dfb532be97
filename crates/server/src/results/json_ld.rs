//! Triples as [expanded JSON-LD](https://www.w3.org/TR/json-ld11/#expanded-document-form), one node object for
//! each. Readers merge the objects that have the same `@id`, so the writer need remember nothing.

use hexad_model::TermParts;

use super::escape::{backslashed, put};

pub const HEAD: &str = "[";
pub const TAIL: &str = "\n]\n";

pub fn write(
    is_first: bool,
    subject: TermParts<'_>,
    predicate: &str,
    object: TermParts<'_>,
    out: &mut Vec<u8>,
) {
    put(out, [if is_first { "\n{" } else { ",\n{" }]);
    entries(subject, out);
    put(out, [",\"", predicate, "\":[{"]);
    entries(object, out);
    put(out, ["}]}"]);
}

/// Only the text of a literal can hold a character that JSON must escape.
fn entries(term: TermParts<'_>, out: &mut Vec<u8>) {
    let (value, qualifier) = match term {
        TermParts::Iri(iri) => return put(out, ["\"@id\":\"", iri, "\""]),
        TermParts::Blank(label) => return put(out, ["\"@id\":\"_:", label, "\""]),
        TermParts::Simple(value) => (value, ["", ""]),
        TermParts::Tagged { value, language } => (value, ["\",\"@language\":\"", language]),
        TermParts::Typed { value, datatype } => (value, ["\",\"@type\":\"", datatype]),
    };
    put(out, ["\"@value\":\""]);
    backslashed(value, out);
    put(out, qualifier);
    put(out, ["\""]);
}
