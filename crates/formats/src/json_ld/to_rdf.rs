//! [Gives out the quads](https://www.w3.org/TR/json-ld11-api/#deserialize-json-ld-to-rdf-algorithm) of expanded items.
//!
//! Every statement is checked alone, so a lenient reader leaves out the invalid ones and nothing else.

use std::rc::Rc;

use hexad_model::{Error, Result, TermParts};
use oxrdf::vocab::{rdf, xsd};

use super::context::ActiveContext;
use super::expansion::{Item, Kind, Node};
use super::json::Json;
use super::literals::{Decimal, write_canonical};
use crate::document::check_quad;

const RDF_JSON: &str = "http://www.w3.org/1999/02/22-rdf-syntax-ns#JSON";
/// Begins the identifiers of the blank nodes that the document does not name.
pub(super) const UNNAMED: &str = "_:#";
/// With the copies that any text is given room for, this covers escapes of six bytes in a buffer that doubles.
const CANONICAL_JSON_COPIES: usize = 3;

/// What the pieces of a document have held so far.
#[derive(Default)]
pub(super) struct Tally {
    /// Any statement, whether valid or left out.
    pub has_statements: bool,
    blank_nodes: u64,
}

/// A statement that lacks its object. A node is given by its IRI, or by `_:` and its label.
#[derive(Clone, Copy)]
struct Link<'a> {
    graph: Option<&'a str>,
    subject: &'a str,
    predicate: &'a str,
    /// The object and the subject change places.
    is_reverse: bool,
}

pub(super) struct Walk<'w, 'a, 'm> {
    pub context: &'w mut ActiveContext<'a, 'm>,
    pub tally: &'w mut Tally,
}

impl Walk<'_, '_, '_> {
    /// The `items` of a graph. Any but a node belongs to no property, and so is not part of it.
    pub fn graph(&mut self, items: &[Item], name: Option<&str>) -> Result<()> {
        for item in items {
            match item {
                Item::Node(node) => self.node(node, name, None)?,
                Item::Literal(..) => self.context.meter.note_unmapped_key("@value"),
                Item::List(_) => self.context.meter.note_unmapped_key("@list"),
            }
        }
        Ok(())
    }

    /// A node, and the statement that leads to it.
    fn node(&mut self, node: &Node, graph: Option<&str>, link: Option<Link<'_>>) -> Result<()> {
        let subject = node.id.clone().unwrap_or_else(|| self.new_blank_node());
        if let Some(link) = link {
            self.emit(link, node_parts(&subject))?;
        }
        let of_type = Link { graph, subject: &subject, predicate: rdf::TYPE.as_str(), is_reverse: false };
        node.types.iter().try_for_each(|class| self.emit(of_type, node_parts(class)))?;
        for property in &node.properties {
            let link = Link { predicate: &property.iri, is_reverse: property.is_reverse, ..of_type };
            property.values.iter().try_for_each(|value| self.value(value, link))?;
        }
        self.graph(node.graph.as_deref().unwrap_or_default(), Some(&subject))?;
        self.graph(&node.included, graph)
    }

    /// One value of a property, or one member of a list.
    fn value(&mut self, value: &Item, link: Link<'_>) -> Result<()> {
        match value {
            Item::Node(node) => self.node(node, link.graph, Some(link)),
            _ if link.is_reverse => {
                Err(self.context.invalid("only a node can be the value of a reversed property"))
            }
            Item::List(members) => self.list(members, link),
            Item::Literal(value, kind) => {
                let scope = self.context.scope();
                self.literal(value, kind, link)?;
                self.context.leave(scope);
                Ok(())
            }
        }
    }

    fn list(&mut self, members: &[Item], link: Link<'_>) -> Result<()> {
        let mut last_cell: Option<Rc<str>> = None;
        for member in members.iter().map(Some).chain([None]) {
            let cell = if member.is_some() { self.new_blank_node() } else { rdf::NIL.as_str().into() };
            let rest =
                last_cell.as_deref().map(|subject| Link { subject, predicate: rdf::REST.as_str(), ..link });
            self.emit(rest.unwrap_or(link), node_parts(&cell))?;
            if let Some(member) = member {
                self.value(member, Link { subject: &cell, predicate: rdf::FIRST.as_str(), ..link })?;
            }
            last_cell = Some(cell);
        }
        Ok(())
    }

    /// Unless it is JSON, `value` is a string, a number or a boolean. Only a string takes a language.
    fn literal(&mut self, value: &Json, kind: &Kind, link: Link<'_>) -> Result<()> {
        let datatype = if let Kind::Typed(datatype) = kind { Some(&**datatype) } else { None };
        let (text, natural_type) = match (value, kind) {
            (_, Kind::Json) => {
                self.context.make_room(CANONICAL_JSON_COPIES * value.size_bytes())?;
                let mut text = String::new();
                write_canonical(value, &mut text).ok_or_else(|| {
                    self.context.invalid("a JSON literal has a number that no double can hold")
                })?;
                return self.emit(link, TermParts::Typed { value: &text, datatype: RDF_JSON });
            }
            (Json::String(value), Kind::Typed(datatype)) => {
                return self.emit(link, TermParts::Typed { value, datatype });
            }
            (Json::String(value), Kind::Tagged(language)) => {
                return self.emit(link, TermParts::Tagged { value, language });
            }
            (Json::String(value), Kind::Plain) => return self.emit(link, TermParts::Simple(value)),
            (Json::Number(text), ..) => {
                self.context.make_room(text.len())?;
                let number = Decimal::parse(text).ok_or_else(|| {
                    self.context.invalid(format_args!("the number {text:.200} is out of range"))
                })?;
                match number.as_integer().filter(|_| datatype != Some(xsd::DOUBLE.as_str())) {
                    Some(integer) => (integer, xsd::INTEGER),
                    None => (number.as_double(), xsd::DOUBLE),
                }
            }
            _ => ((*value == Json::Boolean(true)).to_string(), xsd::BOOLEAN),
        };
        self.emit(
            link,
            TermParts::Typed { value: &text, datatype: datatype.unwrap_or(natural_type.as_str()) },
        )
    }

    fn new_blank_node(&mut self) -> Rc<str> {
        self.tally.blank_nodes += 1;
        format!("{UNNAMED}{}", self.tally.blank_nodes).into()
    }

    fn emit(&mut self, link: Link<'_>, object: TermParts<'_>) -> Result<()> {
        let (subject, predicate) = (node_parts(link.subject), TermParts::Iri(link.predicate));
        let triple =
            if link.is_reverse { [object, predicate, subject] } else { [subject, predicate, object] };
        let graph = link.graph.map(node_parts);
        self.tally.has_statements = true;
        let checked = match link.predicate {
            blank if blank.starts_with("_:") => {
                Err(Error::Invalid(format!("the blank node {blank:.200} cannot be a property")))
            }
            _ => check_quad(triple, graph),
        };
        let Err(problem) = checked else { return self.context.meter.emit(triple, graph) };
        self.context.meter.work(triple.into_iter().chain(graph).map(TermParts::text_bytes).sum())?;
        let problem = self.context.invalid(problem);
        self.context.meter.leave_out(problem)
    }
}

fn node_parts(node: &str) -> TermParts<'_> {
    node.strip_prefix("_:").map_or(TermParts::Iri(node), TermParts::Blank)
}
