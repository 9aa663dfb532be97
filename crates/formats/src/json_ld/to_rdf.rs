//! Walks over a piece and gives out its quads. This joins the specification's
//! [expansion](https://www.w3.org/TR/json-ld11-api/#expansion-algorithm) and its
//! [conversion to RDF](https://www.w3.org/TR/json-ld11-api/#deserialize-json-ld-to-rdf-algorithm).
//!
//! Every statement is checked alone, so a lenient reader leaves out the invalid ones and nothing else.

use std::rc::Rc;

use hexad_model::{Result, TermParts, rdf_1_2};
use oxrdf::vocab::{rdf, xsd};

use super::context::{ActiveContext, RelativeTo, keyword};
use super::definition::{Coercion, Container, Term};
use super::json::{Json, Members};
use super::literals::{Decimal, write_canonical};
use crate::document::check_quad;

const RDF_JSON: &str = "http://www.w3.org/1999/02/22-rdf-syntax-ns#JSON";
/// Begins the identifiers of the blank nodes that the document does not name.
const UNNAMED: &str = "_:#";
/// With the copies that any text is given room for, this covers escapes of six bytes in a buffer that doubles.
const CANONICAL_JSON_COPIES: usize = 3;
/// What is kept for each key of an object that is being read, in a vector that may be half empty and being moved.
const KEY_BYTES: usize = 3 * size_of::<Property<'_>>();

/// What the pieces of a document have held so far.
#[derive(Default)]
pub(super) struct Tally {
    /// Any key but `@context`, `@graph` and `@id`, which are all that an empty graph is written with.
    pub has_data: bool,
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

/// A key that is mapped to an IRI.
struct Property<'j> {
    key: &'j str,
    iri: Rc<str>,
    value: &'j Json,
}

/// An object whose keys have been expanded.
#[derive(Default)]
struct Object<'j> {
    keywords: Vec<(&'static str, &'j Json)>,
    /// Those whose value is not null.
    properties: Vec<Property<'j>>,
    key_count: usize,
}

impl<'j> Object<'j> {
    fn get(&self, keyword: &str) -> Option<&'j Json> {
        self.keywords.iter().find(|(other, _)| *other == keyword).map(|(_, value)| *value)
    }

    /// Whether all its keys, mapped or not, are among these keywords.
    fn has_only(&self, keywords: &[&str]) -> bool {
        self.key_count == keywords.iter().filter(|keyword| self.get(keyword).is_some()).count()
    }
}

pub(super) struct Walk<'w, 'a, 'm> {
    pub context: &'w mut ActiveContext<'a, 'm>,
    pub tally: &'w mut Tally,
}

impl Walk<'_, '_, '_> {
    /// Gives out the quads of a whole piece.
    pub fn document(&mut self, document: &Json) -> Result<()> {
        let Json::Object(members) = document else { return self.graph(document, None) };
        self.apply_context_of(document)?;
        let object = self.expand_keys(members)?;
        let has_no_node =
            object.properties.is_empty() && object.get("@id").or(object.get("@index")).is_none();
        let may_vanish =
            |keyword| object.get(keyword).is_some_and(|it| keyword == "@reverse" || it.items().is_empty());
        let has_more = object.keywords.iter().any(|(keyword, _)| !matches!(*keyword, "@context" | "@graph"));
        match object.get("@graph").filter(|_| has_no_node) {
            // Processors disagree on whether such a key makes the graph a named one.
            Some(_) if may_vanish("@reverse") || may_vanish("@type") => Err(self
                .context
                .unsupported("a @reverse or an empty @type beside a top @graph that has no @id")),
            Some(nodes) if !has_more => self.graph(nodes, None),
            _ => self.node(&object, None, None),
        }
    }

    fn apply_context_of(&mut self, object: &Json) -> Result<()> {
        object.get("@context").map_or(Ok(()), |context| self.context.apply_embedded(context))
    }

    /// The nodes of a graph.
    fn graph(&mut self, nodes: &Json, name: Option<&str>) -> Result<()> {
        // Each node may repeat a large context, such as that of schema.org, which is then applied once.
        for neighbours in nodes.items().chunk_by(|one, other| one.get("@context") == other.get("@context")) {
            let shared = self.context.scope();
            self.apply_context_of(&neighbours[0])?;
            for node in neighbours {
                let Json::Object(members) = node else {
                    return Err(self.context.invalid("only objects can be in the top array or in a @graph"));
                };
                let scope = self.context.scope();
                let object = self.expand_keys(members)?;
                self.node(&object, name, None)?;
                self.context.leave(scope);
            }
            self.context.leave(shared);
        }
        Ok(())
    }

    fn expand_keys<'j>(&mut self, members: &'j Members) -> Result<Object<'j>> {
        let mut object = Object { key_count: members.len(), ..Object::default() };
        self.context.hold(KEY_BYTES * members.len())?;
        for (key, value) in members {
            self.context.refuse_rdf_1_2(key)?;
            if key.starts_with('@') && keyword(key).is_none() {
                return Err(self
                    .context
                    .unsupported(format_args!("the key {key:.200}, which is no keyword")));
            }
            let iri = self.context.expand(key, RelativeTo::Vocabulary)?;
            let keyword = iri.as_deref().and_then(keyword);
            self.tally.has_data |= !matches!(keyword, Some("@context" | "@graph" | "@id"));
            match (keyword, iri) {
                (Some(keyword), _) if keyword != "@type" && object.get(keyword).is_some() => {
                    return Err(self
                        .context
                        .invalid(format_args!("two keys of an object stand for {keyword}")));
                }
                (Some(keyword), _) => object.keywords.push((keyword, value)),
                (None, Some(iri)) if iri.contains(':') && *value != Json::Null => {
                    object.properties.push(Property { key, iri, value });
                }
                // A key that no context maps is not part of the graph, and nor is what is below it.
                (None, _) if *value != Json::Null && self.context.term(key)?.is_none() => {
                    self.context.meter.note_unmapped_key(key);
                }
                // A null, as the value or in the context, drops it on purpose.
                (None, _) => {}
            }
        }
        match object.get("@index") {
            None | Some(Json::String(_)) => Ok(object),
            Some(_) => Err(self.context.invalid("an @index must be a string")),
        }
    }

    /// A node object, and the statement that leads to it.
    fn node(&mut self, object: &Object<'_>, graph: Option<&str>, link: Option<Link<'_>>) -> Result<()> {
        let subject = match object.get("@id") {
            Some(Json::String(id)) => self.identifier(id, RelativeTo::Base)?,
            Some(Json::Object(_)) => {
                return Err(self.context.invalid(rdf_1_2::refusal("an object as an @id")));
            }
            Some(_) => return Err(self.context.invalid("an @id must be a string")),
            None => self.new_blank_node(),
        };
        if let Some(link) = link {
            self.emit(link, node_parts(&subject))?;
        }
        let of_type = Link { graph, subject: &subject, predicate: rdf::TYPE.as_str(), is_reverse: false };
        for &(keyword, value) in &object.keywords {
            match (keyword, value) {
                ("@context" | "@id" | "@index", _) => {}
                ("@type", _) => {
                    for class in value.items() {
                        let scope = self.context.scope();
                        let class = self.type_iri(class)?;
                        self.emit(of_type, node_parts(&class))?;
                        self.context.leave(scope);
                    }
                }
                ("@graph", _) => self.graph(value, Some(&subject))?,
                ("@reverse", Json::Object(members)) => {
                    let reversed = self.expand_keys(members)?;
                    if let Some((keyword, _)) = reversed.keywords.first() {
                        return Err(self.context.unsupported(format_args!("{keyword} in a @reverse")));
                    }
                    self.properties(&reversed, Link { is_reverse: true, ..of_type })?;
                }
                ("@reverse", _) => return Err(self.context.invalid("a @reverse must be an object")),
                ("@value" | "@list", _) => {
                    return Err(self
                        .context
                        .invalid(format_args!("a {keyword} must be the value of a property")));
                }
                _ => return Err(self.context.unsupported(format_args!("{keyword} in a node"))),
            }
        }
        self.properties(object, of_type)
    }

    /// `from` gives all but the predicate.
    fn properties(&mut self, object: &Object<'_>, from: Link<'_>) -> Result<()> {
        for &Property { key, ref iri, value } in &object.properties {
            let (scope, term) = (self.context.scope(), self.context.term(key)?.unwrap_or_default());
            let link =
                Link { predicate: iri, is_reverse: from.is_reverse != term.meaning.is_reverse, ..from };
            match (term.meaning.container, value) {
                (Container::Language, Json::Object(members)) => self.language_map(members, link)?,
                (Container::List, _) if !self.is_list_object(value) => {
                    let inner = self.enter_values(key, &term, value)?;
                    self.list(value.items(), Values { key, term: &inner, may_nest: true }, link)?;
                }
                (container, _) => {
                    let inner = self.enter_values(key, &term, value)?;
                    let values = Values { key, term: &inner, may_nest: container == Container::List };
                    value.items().iter().try_for_each(|item| self.value(item, values, link))?;
                }
            }
            self.context.leave(scope);
        }
        Ok(())
    }

    /// Aliases are the same in all of a node, so this does not depend on the contexts further in.
    fn is_list_object(&self, value: &Json) -> bool {
        matches!(value, Json::Object(members) if members.iter().any(|(key, _)| self.context.stands_for(key, "@list")))
    }

    /// Applies the context of the property `key`, and gives the definition that it then has.
    fn enter_values(&mut self, key: &str, term: &Rc<Term>, values: &Json) -> Result<Rc<Term>> {
        let Some(context) = &term.context else { return Ok(term.clone()) };
        self.context.apply_scoped(context)?;
        let inner = self.context.term(key)?.unwrap_or_default();
        if inner.meaning.is_reverse != term.meaning.is_reverse {
            // The specification takes the direction from outside that context, and the usual processors from inside.
            return Err(self
                .context
                .unsupported(format_args!("a term whose own context reverses it, as {key:.200} does")));
        }
        let has_objects = values.items().iter().any(|item| matches!(item, Json::Object(_) | Json::Array(_)));
        if let Some(second) = inner.context.as_ref().filter(|_| has_objects) {
            self.context.dispute_second_application(second)?;
        }
        Ok(inner)
    }

    /// One value of a property, or one member of a list.
    fn value(&mut self, value: &Json, values: Values<'_>, link: Link<'_>) -> Result<()> {
        let scope = self.context.scope();
        match (value, &values.term.meaning.coercion) {
            (Json::Null, _) => {}
            (Json::Array(_), _) => {
                return Err(self.context.unsupported(format_args!(
                    "an array in an array, unless its term's @container is @list, as under {:.200}",
                    values.key
                )));
            }
            (Json::Object(members), _) => {
                self.apply_context_of(value)?;
                let object = self.expand_keys(members)?;
                match (object.get("@value"), object.get("@list")) {
                    (Some(value), _) => self.value_object(&object, value, link)?,
                    (_, Some(members)) => self.list_object(&object, members, values, link)?,
                    (None, None) => self.node(&object, link.graph, Some(link))?,
                }
            }
            (Json::String(text), Coercion::Identifier(relative_to)) => {
                let node = self.identifier(text, *relative_to)?;
                self.emit(link, node_parts(&node))?;
            }
            (_, Coercion::Datatype(datatype)) => self.literal(value, Some(datatype), None, link)?,
            (_, Coercion::Language(language)) => self.literal(value, None, language.as_deref(), link)?,
            _ => self.literal(value, None, self.context.default_language().as_deref(), link)?,
        }
        self.context.leave(scope);
        Ok(())
    }

    fn list_object(
        &mut self,
        object: &Object<'_>,
        members: &Json,
        values: Values<'_>,
        link: Link<'_>,
    ) -> Result<()> {
        if !object.has_only(&["@list", "@index"]) || *members == Json::Null {
            return Err(self
                .context
                .unsupported("a @list that is null, or has another key than @index beside it"));
        }
        // Its members are values of the same property, whose context is applied to them again.
        let term = self.context.term(values.key)?.unwrap_or_default();
        let inner = self.enter_values(values.key, &term, members)?;
        let may_nest = values.may_nest && term.meaning.container == Container::List;
        self.list(members.items(), Values { term: &inner, may_nest, ..values }, link)
    }

    fn list(&mut self, members: &[Json], values: Values<'_>, link: Link<'_>) -> Result<()> {
        if link.is_reverse {
            return Err(self.context.invalid("a list cannot be the value of a reversed property"));
        }
        let may_nest = values.may_nest && values.term.meaning.container == Container::List;
        let mut last_cell: Option<Rc<str>> = None;
        for member in members.iter().filter(|member| **member != Json::Null).map(Some).chain([None]) {
            let cell = if member.is_some() { self.new_blank_node() } else { rdf::NIL.as_str().into() };
            let rest =
                last_cell.as_deref().map(|subject| Link { subject, predicate: rdf::REST.as_str(), ..link });
            self.emit(rest.unwrap_or(link), node_parts(&cell))?;
            let first = Link { subject: &cell, predicate: rdf::FIRST.as_str(), ..link };
            match member {
                Some(Json::Array(members)) if may_nest => self.list(members, values, first)?,
                Some(member) => self.value(member, values, first)?,
                None => {}
            }
            last_cell = Some(cell);
        }
        Ok(())
    }

    fn language_map(&mut self, members: &Members, link: Link<'_>) -> Result<()> {
        for (key, texts) in members {
            let is_none = self.context.stands_for(key, "@none");
            let language = self.context.lower_case(key)?;
            for text in texts.items().iter().filter(|text| **text != Json::Null) {
                if !matches!(text, Json::String(_)) || key.starts_with('@') && !is_none {
                    return Err(self
                        .context
                        .invalid("a language map must have languages as keys and strings as values"));
                }
                self.literal(text, None, Some(&*language).filter(|_| !is_none), link)?;
            }
        }
        Ok(())
    }

    fn value_object(&mut self, object: &Object<'_>, value: &Json, link: Link<'_>) -> Result<()> {
        if !object.has_only(&["@value", "@type", "@language", "@index"]) {
            return Err(self
                .context
                .unsupported("other keys than @type, @language and @index beside a @value"));
        }
        let is_scalar = !matches!(value, Json::Null | Json::Array(_) | Json::Object(_));
        match (object.get("@type"), object.get("@language")) {
            (Some(Json::String(datatype)), None) if self.context.stands_for(datatype, "@json") => {
                self.context.make_room(CANONICAL_JSON_COPIES * value.size_bytes())?;
                let mut text = String::new();
                write_canonical(value, &mut text)
                    .ok_or_else(|| self.context.invalid("a JSON literal has a number that no double can hold"))?;
                self.emit(link, TermParts::Typed { value: &text, datatype: RDF_JSON })
            }
            (Some(datatype), None) if is_scalar => {
                let datatype = self.type_iri(datatype)?;
                self.literal(value, Some(&datatype), None, link)
            }
            (None, Some(Json::String(language))) if matches!(value, Json::String(_)) => {
                let language = self.context.lower_case(language)?;
                self.literal(value, None, Some(&language), link)
            }
            (None, None) if is_scalar => self.literal(value, None, None, link),
_ if *value == Json::Null => Err(self.context.unsupported("a @value that is null")),
            _ => Err(self.context.invalid(
                "a @value must be a string with a @language, or a string, a number or a boolean with at most a @type",
            )),
        }
    }

    /// `value` is a string, a number or a boolean. Only a string takes the language.
    fn literal(
        &mut self,
        value: &Json,
        datatype: Option<&str>,
        language: Option<&str>,
        link: Link<'_>,
    ) -> Result<()> {
        let (text, natural_type) = match (value, datatype, language) {
            (Json::String(value), Some(datatype), _) => {
                return self.emit(link, TermParts::Typed { value, datatype });
            }
            (Json::String(value), None, Some(language)) => {
                return self.emit(link, TermParts::Tagged { value, language });
            }
            (Json::String(value), None, None) => return self.emit(link, TermParts::Simple(value)),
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

    /// What a value of `@type` stands for.
    fn type_iri(&mut self, written: &Json) -> Result<Rc<str>> {
        let Json::String(name) = written else {
            return Err(self.context.invalid("a @type must be a string"));
        };
        if self.context.term(name)?.is_some_and(|term| term.context.is_some()) {
            return Err(self
                .context
                .unsupported(format_args!("a type that has its own context, as {name:.200} does")));
        }
        self.identifier(name, RelativeTo::VocabularyOrBase)
    }

    /// The node that `text` stands for.
    fn identifier(&mut self, text: &Rc<str>, relative_to: RelativeTo) -> Result<Rc<str>> {
        match self.context.expand(text, relative_to)? {
            Some(node) if keyword(&node).is_none() && !node.starts_with(UNNAMED) => {
                // A label is copied on its way to the sink.
                self.context.make_room(node.strip_prefix("_:").map_or(0, str::len))?;
                Ok(node)
            }
            _ => Err(self
                .context
                .invalid(format_args!("{text:.200} stands for no IRI, so it cannot name a node"))),
        }
    }

    fn new_blank_node(&mut self) -> Rc<str> {
        self.tally.blank_nodes += 1;
        format!("{UNNAMED}{}", self.tally.blank_nodes).into()
    }

    fn emit(&mut self, link: Link<'_>, object: TermParts<'_>) -> Result<()> {
        let (subject, predicate) = (node_parts(link.subject), TermParts::Iri(link.predicate));
        let triple = match object {
            _ if !link.is_reverse => [subject, predicate, object],
            TermParts::Iri(_) | TermParts::Blank(_) => [object, predicate, subject],
            _ => return Err(self.context.invalid("a literal cannot be the value of a reversed property")),
        };
        let graph = link.graph.map(node_parts);
        self.tally.has_statements = true;
        let Err(problem) = check_quad(triple, graph) else { return self.context.meter.emit(triple, graph) };
        self.context.meter.work(triple.into_iter().chain(graph).map(TermParts::text_bytes).sum())?;
        let problem = self.context.invalid(problem);
        self.context.meter.leave_out(problem)
    }
}

/// The property whose values are being read.
#[derive(Clone, Copy)]
struct Values<'a> {
    key: &'a str,
    /// Its definition, once its own context has been applied.
    term: &'a Term,
    /// Whether its container was `@list` before that.
    may_nest: bool,
}

fn node_parts(node: &str) -> TermParts<'_> {
    node.strip_prefix("_:").map_or(TermParts::Iri(node), TermParts::Blank)
}
