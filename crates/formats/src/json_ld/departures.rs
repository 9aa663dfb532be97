//! Refuses the documents for which the library would give other triples than the specification does.
//!
//! Contexts are not processed here, so what any context of a piece says of a term is taken to hold in all of it.
//! That may refuse a document which the library would read correctly, but never the other way round.

use std::collections::{BTreeSet, HashSet};

use hexad_model::TermParts;
use oxrdf::{Quad, TermRef};

use super::cost::Json;
use super::unmapped::Keys;
use crate::document::parts_of;

/// What the contexts and the data of one piece hold that the library may read wrongly.
#[derive(Default)]
pub(super) struct Departures {
    pub keys: Keys,
    /// The terms whose container is `@type`.
    type_maps: HashSet<String>,
    /// Likewise for `@id`, `@list` and `@graph`.
    id_maps: HashSet<String>,
    list_terms: HashSet<String>,
    graph_terms: HashSet<String>,
    /// A term that is reversed either outside its own context or inside it.
    self_reversing_term: Option<String>,
    /// The terms that have a context of their own.
    scoped_terms: HashSet<String>,
    type_aliases: HashSet<String>,
    index_aliases: HashSet<String>,
    /// The terms whose strings are identifiers, and the terms that are mapped to null.
    identifier_terms: HashSet<String>,
    null_terms: HashSet<String>,
    /// The terms whose `@type` is `@none`, and those whose `@type` is `@json`.
    untyped_terms: HashSet<String>,
    json_terms: HashSet<String>,
    has_language: bool,
    /// The terms that the library takes for prefixes, although an object defines them without `@prefix`.
    false_prefixes: BTreeSet<String>,
    /// What comes before the colon of each string that could be a compact IRI.
    used_prefixes: HashSet<String>,
    base_with_dots: Option<String>,
    has_host_with_dots: bool,
    has_number_of_21_digits: bool,
}

impl Departures {
    /// Notes the IRI against which references may be resolved.
    pub fn note_base(&mut self, base: &str) {
        let folder = before_query(base).rsplit_once('/').map_or("", |(folder, _)| folder);
        if has_dot_segment(folder) {
            self.base_with_dots = Some(base.to_owned());
        }
    }

    /// Notes all of a piece, or of a remote context.
    pub fn note(&mut self, json: &Json, is_in_context: bool) {
        match json {
            Json::String(text) => self.note_reference(text),
            Json::Other(text) => self.has_number_of_21_digits |= is_whole_with_21_digits(text),
            Json::Array(items) => items.iter().for_each(|item| self.note(item, is_in_context)),
            Json::Object(members) => {
                for (key, value) in members {
                    if is_in_context {
                        self.note_definition(key, value);
                    }
                    self.note_reference(key);
                    self.note(value, is_in_context || key == "@context");
                }
            }
        }
    }

    fn note_reference(&mut self, text: &str) {
        self.has_host_with_dots |= text.starts_with("//") && has_dot_segment(text);
        if let Some((prefix, suffix)) = text.split_once(':')
            && !suffix.starts_with("//")
            && !self.used_prefixes.contains(prefix)
        {
            self.used_prefixes.insert(prefix.to_owned());
        }
    }

    fn note_definition(&mut self, name: &str, definition: &Json) {
        self.keys.define(name, definition);
        self.has_language |= name == "@language" && !is_null(definition);
        if !name.starts_with('@') {
            let mapping = member(definition, "@id").unwrap_or(definition);
            for (terms, belongs) in [
                (&mut self.null_terms, is_null(mapping)),
                (&mut self.index_aliases, names(mapping, "@index")),
                (&mut self.identifier_terms, names(mapping, "@id")),
            ] {
                terms.extend(belongs.then(|| name.to_owned()));
            }
        }
        match definition {
            // The library does remove the dot segments of a base that is only a path.
            Json::String(base) if name == "@base" && (base.contains(':') || base.starts_with("//")) => {
                self.note_base(base);
            }
            Json::Object(_) => {
                let says = |key, keyword| member(definition, key).is_some_and(|it| names(it, keyword));
                let context = member(definition, "@context");
                for (terms, belongs) in [
                    (&mut self.type_maps, says("@container", "@type")),
                    (&mut self.id_maps, says("@container", "@id")),
                    (&mut self.list_terms, says("@container", "@list")),
                    (&mut self.graph_terms, says("@container", "@graph")),
                    (&mut self.type_aliases, says("@id", "@type")),
                    (&mut self.identifier_terms, says("@type", "@id") || says("@type", "@vocab")),
                    (&mut self.untyped_terms, says("@type", "@none")),
                    (&mut self.json_terms, says("@type", "@json")),
                    (&mut self.scoped_terms, context.is_some()),
                ] {
                    terms.extend(belongs.then(|| name.to_owned()));
                }
                if let (Some(Json::String(iri)), None) =
                    (member(definition, "@id"), member(definition, "@prefix"))
                    && iri.ends_with([':', '/', '?', '#', '[', ']', '@'])
                {
                    self.false_prefixes.insert(name.to_owned());
                }
                let is_reversed = |definition| member(definition, "@reverse").is_some();
                let mut inner = context.into_iter().flat_map(items).filter_map(|it| member(it, name));
                if inner.any(|inner| is_reversed(inner) != is_reversed(definition)) {
                    self.self_reversing_term = Some(name.to_owned());
                }
            }
            _ if names(definition, "@type") => _ = self.type_aliases.insert(name.to_owned()),
            _ => {}
        }
    }

    /// Checks a piece, once it and its remote contexts have been noted.
    pub fn check_piece(&self, piece: &Json) -> Result<(), String> {
        if let Some(base) = &self.base_with_dots {
            return Err(format!(
                "in JSON-LD, hexad needs a base without . and .. segments, unlike {base:.200}"
            ));
        }
        if let Some(term) = &self.self_reversing_term {
            return Err(format!(
                "hexad cannot follow a term whose own context reverses it, as {term:.200} does"
            ));
        }
        if let Some(term) = self.false_prefixes.iter().find(|&term| self.used_prefixes.contains(term)) {
            return Err(format!(
                "{term:.200} is used as a prefix, so hexad needs its definition to be a string or to say @prefix"
            ));
        }
        if let Json::Object(members) = piece
            && members.iter().any(|(key, _)| key == "@index" || self.index_aliases.contains(key))
            && members.iter().any(|(key, _)| self.keys.may_be_graph(key))
            && member(piece, "@id").is_none()
        {
            return Err("hexad needs a top @graph that has an @index to have an @id too".into());
        }
        self.check_containers(piece, false)
    }

    /// Refuses a value of which the library would lose a part, or for which it would make up a blank node.
    fn check_value(&self, term: &str, value: &Json) -> Result<(), String> {
        if self.has_language && self.untyped_terms.contains(term) {
            return Err(format!("hexad cannot give a default language to {term:.200}, whose @type is @none"));
        }
        if self.json_terms.contains(term) && self.list_terms.contains(term) {
            return Err(format!("hexad cannot read {term:.200} as both @json and a @list"));
        }
        let is_identifier = term == "@id" || self.identifier_terms.contains(term);
        for item in items(value).iter().filter(|_| is_identifier) {
            if let Json::String(text) = item
                && (has_form_of_keyword(text) || term != "@id" && self.null_terms.contains(text))
            {
                return Err(format!(
                    "{text:.200} stands for no IRI, so it cannot be the value of {term:.200}"
                ));
            }
        }
        Ok(())
    }

    /// Refuses a value that does not have the shape of its term's container, where the library misreads that.
    fn check_shape(&self, term: &str, value: &Json) -> Result<(), String> {
        let is_object = |json: &Json| matches!(json, Json::Object(_));
        let is_scalar = |json: &Json| matches!(json, Json::String(_) | Json::Other(_)) && !is_null(json);
        let shape = match value {
            Json::Array(items)
                if items.iter().any(is_object)
                    && (self.id_maps.contains(term) || self.type_maps.contains(term)) =>
            {
                "a map, and not an array of nodes"
            }
            _ if self.list_terms.contains(term)
                && (member(value, "@set").is_some() || member(value, "@value").is_some_and(is_null)) =>
            {
                "a list, and not a @set or a null @value"
            }
            _ if self.graph_terms.contains(term) && items(value).iter().any(is_scalar) => "made of nodes",
            _ => return Ok(()),
        };
        Err(format!("because of its @container, hexad needs the value of {term:.200} to be {shape}"))
    }

    fn check_containers(&self, json: &Json, is_type_map: bool) -> Result<(), String> {
        match json {
            Json::Array(items) => items.iter().try_for_each(|item| self.check_containers(item, false)),
            Json::Object(members) => {
                for (key, value) in members.iter().filter(|(key, _)| key != "@context") {
                    self.check_shape(key, value)?;
                    self.check_value(key, value)?;
                    // The library treats a type map's key as one more `@type` of the node. So the key's context
                    // does not reach nested nodes, and does not come before the node's own context and types.
                    if is_type_map && self.scoped_terms.contains(key) && !self.is_flat(value) {
                        return Err(format!(
                            "hexad cannot apply the context of {key:.200}, as a type map's key, to a node that has \
                             nested nodes, types or a context; expand the document first"
                        ));
                    }
                    self.check_containers(value, self.type_maps.contains(key))?;
                }
                Ok(())
            }
            _ => Ok(()),
        }
    }

    /// Whether these nodes have only values and references, and neither types nor a context.
    fn is_flat(&self, nodes: &Json) -> bool {
        match nodes {
            Json::Array(items) => items.iter().all(|item| self.is_flat(item)),
            Json::Object(members) => members.iter().all(|(key, value)| {
                key != "@context" && key != "@type" && !self.type_aliases.contains(key) && is_leaf(value)
            }),
            _ => true,
        }
    }

    /// Checks a quad that the library gave. Only here is it known whether a string was an IRI, or a number a literal.
    pub fn check_quad(&self, quad: &Quad) -> Result<(), String> {
        if self.has_host_with_dots
            && let Some(iri) = iris_of(quad).find(|iri| has_dot_segment(iri))
        {
            return Err(format!(
                "in JSON-LD, hexad needs a reference that begins with // to have no . or .. segment, unlike {iri:.200}"
            ));
        }
        match quad.object.as_ref() {
            TermRef::Literal(literal) if self.has_number_of_21_digits && literal.value().ends_with("E20") => {
                Err(format!(
                    "in JSON-LD, hexad needs a whole number of 21 digits, such as {:.200}, to be a string with a @type",
                    literal.value()
                ))
            }
            _ => Ok(()),
        }
    }
}

fn iris_of(quad: &Quad) -> impl Iterator<Item = &str> {
    let (triple, graph) = parts_of(quad);
    triple.into_iter().chain(graph).filter_map(|term| match term {
        TermParts::Iri(iri) | TermParts::Typed { datatype: iri, .. } => Some(iri),
        _ => None,
    })
}

/// The items of an array, or any other value alone.
fn items(json: &Json) -> &[Json] {
    if let Json::Array(items) = json { items } else { std::slice::from_ref(json) }
}

fn member<'a>(json: &'a Json, name: &str) -> Option<&'a Json> {
    let Json::Object(members) = json else { return None };
    members.iter().find(|(key, _)| key == name).map(|(_, value)| value)
}

fn names(json: &Json, keyword: &str) -> bool {
    items(json).iter().any(|item| matches!(item, Json::String(text) if text == keyword))
}

fn has_form_of_keyword(text: &str) -> bool {
    text.strip_prefix('@')
        .is_some_and(|name| !name.is_empty() && name.bytes().all(|it| it.is_ascii_alphabetic()))
}

fn is_null(json: &Json) -> bool {
    matches!(json, Json::Other(text) if text == "null")
}

/// Whether these are values or bare references, which a type's context reaches even if it does not propagate.
fn is_leaf(json: &Json) -> bool {
    match json {
        Json::Array(items) => items.iter().all(is_leaf),
        Json::Object(members) => {
            members.iter().any(|(key, _)| key == "@value") || members.iter().all(|(key, _)| key == "@id")
        }
        _ => true,
    }
}

fn before_query(iri: &str) -> &str {
    &iri[..iri.find(['?', '#']).unwrap_or(iri.len())]
}

fn has_dot_segment(iri: &str) -> bool {
    let iri = before_query(iri);
    let after_scheme = iri.split_once(':').filter(|(scheme, _)| !scheme.contains('/'));
    after_scheme.map_or(iri, |(_, rest)| rest).split('/').any(|segment| matches!(segment, "." | ".."))
}

/// The specification makes a whole number below 10^21 an integer, and the library only one below 10^20.
/// No double of that size has a fraction.
fn is_whole_with_21_digits(number: &str) -> bool {
    let (mantissa, exponent) = number.split_once(['e', 'E']).unwrap_or((number, "0"));
    let mantissa = mantissa.trim_start_matches('-');
    let point = mantissa.find('.').unwrap_or(mantissa.len());
    let Some(zeros) = mantissa.bytes().filter(|&byte| byte != b'.').position(|byte| byte != b'0') else {
        return false;
    };
    exponent.parse::<i64>() == Ok(21 + zeros as i64 - point as i64)
}
