//! Reads solutions in the [SPARQL results XML format](https://www.w3.org/TR/rdf-sparql-XMLres/).
//!
//! The `sparesults` crate trims the white space of literals, and takes a document that is cut off for a whole one.

use std::io::Read;

use hexad_model::{Result, TermParts, remote_literal, unreadable_term};
use oxrdf::{BlankNode, NamedNode, Term};

use crate::Sink;
use crate::meter::Meter;
use crate::xml::{Element, Event, ITS_NAMESPACE, XML_NAMESPACE, XmlReader};

/// Gives `on_solution` the values of the variables `names` in each solution. The terms may be invalid.
/// `reserve` is told how much memory the reader needs in all, and may refuse it. It gives whether U+FFFD has taken the place
/// of something that is no character.
///
/// On an error, the solutions that it has been given are not the whole answer.
pub fn read_xml_solutions(
    document: impl Read,
    charset: Option<String>,
    names: &[String],
    reserve: impl FnMut(usize) -> Result<()>,
    mut on_solution: impl FnMut(&[Option<Term>]) -> Result<()>,
) -> Result<bool> {
    let mut limit = MemoryLimit(reserve);
    let mut xml =
        XmlReader::new(document, Meter::new(&mut limit))?.in_charset(charset).taking_any_character();
    let (mut open, mut has_results) = (Vec::<Element>::new(), false);
    let mut solution = vec![None; names.len()];
    // The text and attributes that have been read since the last solution.
    let mut held_bytes = 0;
    while let Some(event) = xml.next()? {
        match event {
            Event::Start(element)
                if let Some(binding) = open.last().filter(|it| it.name.local() == "binding") =>
            {
                let (term, bytes) = read_term(&mut xml, &element)?;
                held_bytes += bytes;
                let name = attribute(binding, "", "name");
                if let Some(column) = names.iter().position(|wanted| Some(wanted.as_str()) == name) {
                    solution[column] = Some(term);
                }
            }
            Event::Start(element) => {
                let parent = open.last().map(|parent| parent.name.local());
                match (parent, element.name.local()) {
                    (None, "sparql")
                    | (Some("sparql"), "head")
                    | (Some("head"), "variable" | "link")
                    | (Some("results"), "result") => {}
                    (Some("result"), "binding") if attribute(&element, "", "name").is_some() => {}
                    (Some("sparql"), "results") => has_results = true,
                    (_, name) => return Err(xml.error(format!("<{name:.200}> is out of place in solutions"))),
                }
                open.push(element);
            }
            Event::End => {
                let element = open.pop().expect("the reader pairs each end with a start");
                if element.name.local() == "result" {
                    on_solution(&solution)?;
                    solution.fill(None);
                    xml.meter().release(std::mem::take(&mut held_bytes));
                }
            }
            Event::Text(_) | Event::Comment(_) | Event::Instruction(_) => {}
        }
    }
    if has_results { Ok(xml.has_replaced()) } else { Err(xml.error("the document has no <results>")) }
}

/// Reads up to the end of the element of a term, which has just begun. Gives the term, and the memory that is held for it.
fn read_term(xml: &mut XmlReader<'_, impl Read>, element: &Element) -> Result<(Term, usize)> {
    let (mut content, mut inner_names, mut has_markup) = (String::new(), Vec::new(), false);
    let attribute_bytes =
        element.attributes.iter().map(|(name, value)| name.qualified.len() + value.len()).sum();
    xml.meter().hold(attribute_bytes)?;
    while let Some(event) = xml.next()? {
        let piece = match event {
            Event::Start(inner) => {
                has_markup = true;
                inner_names.push(inner.name.qualified.clone());
                start_tag(&inner)
            }
            Event::End => match inner_names.pop() {
                Some(name) => format!("</{name}>"),
                None => break,
            },
            Event::Text(text) => text,
            Event::Comment(_) | Event::Instruction(_) => continue,
        };
        xml.meter().hold(piece.len())?;
        content.push_str(&piece);
    }
    let term = match element.name.local() {
        _ if has_markup => None,
        "uri" => Some(NamedNode::new_unchecked(content.trim_ascii()).into()),
        "bnode" => Some(BlankNode::new_unchecked(content.trim_ascii()).into()),
        "literal" => remote_literal(
            &content,
            attribute(element, XML_NAMESPACE, "lang"),
            attribute(element, ITS_NAMESPACE, "dir"),
            attribute(element, "", "datatype"),
        ),
        _ => None,
    };
    let as_written =
        || unreadable_term(&format!("{}{content}</{}>", start_tag(element), element.name.qualified));
    Ok((term.unwrap_or_else(as_written), attribute_bytes + content.len()))
}

/// For people to read.
fn start_tag(element: &Element) -> String {
    let attributes = element.attributes.iter().map(|(name, value)| format!(" {}={value:?}", name.qualified));
    format!("<{}{}>", element.name.qualified, attributes.collect::<String>())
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
