//! Triples as [expanded JSON-LD](https://www.w3.org/TR/json-ld11/#expanded-document-form), one node object for
//! each. Readers merge the objects that have the same `@id`, so the writer need remember nothing.

use hexad_model::TermParts;

use super::escape::backslashed;
use super::out::Out;

pub const HEAD: &str = "[";
pub const TAIL: &str = "\n]\n";

pub fn write<'t>(
    is_first: bool,
    subject: TermParts<'t>,
    predicate: &'t str,
    object: TermParts<'t>,
    out: &mut Out<'_, 't>,
) {
    out.put([if is_first { "\n{" } else { ",\n{" }]);
    entries(subject, out);
    out.put([",\"", predicate, "\":[{"]);
    entries(object, out);
    out.put(["}]}"]);
}

/// Only the text of a literal can hold a character that JSON must escape.
fn entries<'t>(term: TermParts<'t>, out: &mut Out<'_, 't>) {
    let (value, qualifier) = match term {
        TermParts::Iri(iri) => return out.put(["\"@id\":\"", iri, "\""]),
        TermParts::Blank(label) => return out.put(["\"@id\":\"_:", label, "\""]),
        TermParts::Simple(value) => (value, ["", ""]),
        TermParts::Tagged { value, language } => (value, ["\",\"@language\":\"", language]),
        TermParts::Typed { value, datatype } => (value, ["\",\"@type\":\"", datatype]),
    };
    out.put(["\"@value\":\""]);
    out.escaped(value, backslashed);
    out.put(qualifier);
    out.put(["\""]);
}
