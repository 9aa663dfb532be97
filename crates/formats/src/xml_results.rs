//! Reads solutions in the [SPARQL results XML format](https://www.w3.org/TR/rdf-sparql-XMLres/).
//!
//! The `sparesults` crate trims the white space of literals, and takes a document that is cut off for a whole one.

use std::io::Read;

use hexad_model::{Result, TermParts};
use oxrdf::{BlankNode, Literal, NamedNode, Term};

use crate::Sink;
use crate::meter::Meter;
use crate::xml::{Element, Event, XML_NAMESPACE, XmlReader};

/// Gives `on_solution` the values of the variables `names` in each solution. It must check that the terms are valid.
/// `reserve` is told how much memory the reader needs in all, and may refuse it.
///
/// On an error, the solutions that it has been given are not the whole answer.
pub fn read_xml_solutions(
    document: impl Read,
    names: &[String],
    reserve: impl FnMut(usize) -> Result<()>,
    mut on_solution: impl FnMut(&[Option<Term>]) -> Result<()>,
) -> Result<()> {
    let mut limit = MemoryLimit(reserve);
    let mut xml = XmlReader::new(document, Meter::new(&mut limit))?;
    let (mut open, mut has_results) = (Vec::<Element>::new(), false);
    let (mut text, mut solution) = (String::new(), vec![None; names.len()]);
    // The text and attributes that have been read since the last solution.
    let mut held_bytes = 0;
    while let Some(event) = xml.next()? {
        match event {
            Event::Start(element) => {
                let parent = open.last().map(|parent| parent.name.local());
                match (parent, element.name.local()) {
                    (None, "sparql")
                    | (Some("sparql"), "head")
                    | (Some("head"), "variable" | "link")
                    | (Some("results"), "result")
                    | (Some("binding"), "uri" | "bnode" | "literal") => {}
                    (Some("result"), "binding") if attribute(&element, "", "name").is_some() => {}
                    (Some("sparql"), "results") => has_results = true,
                    (_, name) => return Err(xml.error(format!("<{name:.200}> is out of place in solutions"))),
                }
                open.push(element);
                text.clear();
            }
            Event::Text(piece) => {
                xml.meter().hold(piece.len())?;
                held_bytes += piece.len();
                text.push_str(&piece);
            }
            Event::End => {
                let element = open.pop().expect("the reader pairs each end with a start");
                if element.name.local() == "result" {
                    on_solution(&solution)?;
                    solution.fill(None);
                    xml.meter().release(std::mem::take(&mut held_bytes));
                } else if let Some(binding) = open.last().filter(|parent| parent.name.local() == "binding") {
                    let name = attribute(binding, "", "name");
                    let bytes = element.attributes.iter().map(|(_, value)| value.len()).sum();
                    xml.meter().hold(bytes)?;
                    held_bytes += bytes;
                    if let Some(column) = names.iter().position(|wanted| Some(wanted.as_str()) == name) {
                        solution[column] = Some(term(&element, &text));
                    }
                }
            }
            Event::Comment(_) | Event::Instruction(_) => {}
        }
    }
    if has_results { Ok(()) } else { Err(xml.error("the document has no <results>")) }
}

fn term(element: &Element, text: &str) -> Term {
    let language = attribute(element, XML_NAMESPACE, "lang").filter(|tag| !tag.is_empty());
    match (element.name.local(), language, attribute(element, "", "datatype")) {
        ("uri", ..) => NamedNode::new_unchecked(text.trim_ascii()).into(),
        ("bnode", ..) => BlankNode::new_unchecked(text.trim_ascii()).into(),
        (_, Some(tag), _) => {
            Literal::new_language_tagged_literal_unchecked(text, tag.to_ascii_lowercase()).into()
        }
        (_, None, Some(datatype)) => {
            Literal::new_typed_literal(text, NamedNode::new_unchecked(datatype)).into()
        }
        (_, None, None) => Literal::new_simple_literal(text).into(),
    }
}

fn attribute<'a>(element: &'a Element, namespace: &str, local: &str) -> Option<&'a str> {
    let found =
        element.attributes.iter().find(|(name, _)| &*name.namespace == namespace && name.local() == local);
    found.map(|(_, value)| value.as_str())
}

/// Passes on the reader's requests for memory.
struct MemoryLimit<F>(F);

impl<F: FnMut(usize) -> Result<()>> Sink for MemoryLimit<F> {
    fn quad(&mut self, _: [TermParts<'_>; 3], _: Option<TermParts<'_>>) -> Result<()> {
        unreachable!("solutions are not quads")
    }

    fn reserve(&mut self, bytes: usize) -> Result<()> {
        (self.0)(bytes)
    }
}
