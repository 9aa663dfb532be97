//! Triples as [RDF/XML](https://www.w3.org/TR/rdf-syntax-grammar/), one `rdf:Description` for each.
//!
//! RDF/XML cannot hold every graph: a predicate must end in an XML name, and a literal must be XML text. Such
//! a triple is an error, and is never written in a form that would read back as something else.

use hexad_model::{
    RDF_NAMESPACE, Result, TermParts, is_rdf_xml_syntax_name, is_xml_name, is_xml_name_part,
    is_xml_name_start,
};

use super::escape::{check_xml_text, xml_text};
use super::inexpressible;
use super::out::Out;

pub const HEAD: &str = "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n<rdf:RDF xmlns:rdf=\"http://www.w3.org/1999/02/22-rdf-syntax-ns#\">\n";
pub const TAIL: &str = "</rdf:RDF>\n";

/// XML allows no prefix to be bound to these.
const RESERVED_NAMESPACES: [&str; 2] =
    ["http://www.w3.org/2000/xmlns/", "http://www.w3.org/XML/1998/namespace"];

pub fn write<'t>(
    subject: TermParts<'t>,
    predicate: &'t str,
    object: TermParts<'t>,
    out: &mut Out<'_, 't>,
) -> Result<()> {
    let (namespace, local) = split(predicate)
        .ok_or_else(|| inexpressible(format!("RDF/XML cannot spell the predicate <{predicate:.200}>")))?;
    check_xml_text(object)?;
    out.put(["<rdf:Description"]);
    node("rdf:about", subject, out);
    let prefix = if namespace == RDF_NAMESPACE { "rdf:" } else { "p:" };
    out.put(["><", prefix, local]);
    if namespace != RDF_NAMESPACE {
        attribute("xmlns:p", namespace, out);
    }
    match object {
        TermParts::Iri(_) | TermParts::Blank(_) => node("rdf:resource", object, out),
        TermParts::Tagged { language, .. } => attribute("xml:lang", language, out),
        TermParts::Typed { datatype, .. } => attribute("rdf:datatype", datatype, out),
        TermParts::Simple(_) => {}
    }
    out.put([">"]);
    if let TermParts::Simple(value) | TermParts::Tagged { value, .. } | TermParts::Typed { value, .. } =
        object
    {
        out.escaped(value, xml_text);
    }
    out.put(["</", prefix, local, "></rdf:Description>\n"]);
    Ok(())
}

/// Splits a predicate into a namespace and a local name. An ASCII name is preferred, because many parsers
/// follow an old edition of XML that allows fewer characters in names.
fn split(predicate: &str) -> Option<(&str, &str)> {
    if let Some(local) = predicate.strip_prefix(RDF_NAMESPACE).filter(|local| is_xml_name(local)) {
        return (!is_rdf_xml_syntax_name(local)).then_some((RDF_NAMESPACE, local));
    }
    [true, false].into_iter().find_map(|is_ascii_only| {
        let is_part =
            |character: char| is_xml_name_part(character) && (character.is_ascii() || !is_ascii_only);
        let name_parts_start = predicate.trim_end_matches(is_part).len();
        (predicate[name_parts_start..].match_indices(is_xml_name_start))
            .map(|(offset, _)| predicate.split_at(name_parts_start + offset))
            .find(|(namespace, _)| !RESERVED_NAMESPACES.contains(namespace))
    })
}

fn node<'t>(iri_attribute: &'t str, node: TermParts<'t>, out: &mut Out<'_, 't>) {
    match node {
        TermParts::Iri(iri) => attribute(iri_attribute, iri, out),
        TermParts::Blank(label) => {
            // A label may begin with a digit, and a name in XML may not. Labels that begin with the added
            // character get it too, so that no two become the same.
            let start = if label.starts_with(|first: char| first.is_ascii_digit() || first == '_') {
                "_"
            } else {
                ""
            };
            out.put([" rdf:nodeID=\"", start, label, "\""]);
        }
        _ => unreachable!("a literal is not a node"),
    }
}

fn attribute<'t>(name: &'t str, value: &'t str, out: &mut Out<'_, 't>) {
    out.put([" ", name, "=\""]);
    out.escaped(value, xml_text);
    out.put(["\""]);
}
