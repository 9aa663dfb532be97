//! Keeps what is under a key that no context maps out of the graph.
//!
//! The library drops such a key, but still gives the types and the lists below it. And beside a top-level `@graph`, the
//! key makes the library put all of that graph's triples in a graph with a blank name. So keys that are surely unmapped
//! are removed before the library reads a piece. If another turns out to be unmapped where it matters, that is an error.

use std::collections::{HashMap, HashSet};

use super::cost::Json;

/// What any of a piece's contexts may make of a term.
#[derive(Clone, Copy, Default)]
struct Role {
    /// Its value may be a map, whose keys are not terms.
    is_map: bool,
    /// Its value may be a JSON literal.
    is_literal: bool,
    /// It may give a type or a list.
    is_type_or_list: bool,
    is_graph: bool,
}

impl Role {
    fn add(&mut self, definition: &Json) {
        match definition {
            Json::String(keyword) => self.add_keyword(keyword),
            Json::Array(items) => items.iter().for_each(|item| self.add(item)),
            Json::Object(members) => {
                for (key, value) in members {
                    match (key.as_str(), value) {
                        ("@container", Json::String(it)) if it == "@set" => {}
                        ("@container", Json::String(it)) if it == "@list" => self.add(value),
                        ("@container", _) => {
                            self.is_map = true;
                            self.add(value);
                        }
                        ("@id" | "@type", _) => self.add(value),
                        _ => {}
                    }
                }
            }
            Json::Other(_) => {}
        }
    }

    fn add_keyword(&mut self, keyword: &str) {
        self.is_literal |= matches!(keyword, "@value" | "@json");
        self.is_type_or_list |= matches!(keyword, "@type" | "@list");
        self.is_graph |= keyword == "@graph";
    }
}

/// The keys of one piece.
#[derive(Default)]
pub(super) struct Keys {
    roles: HashMap<String, Role>,
    /// A vocabulary maps every key.
    has_vocabulary: bool,
    /// The keys that were kept, and that the library would read wrongly if they were unmapped.
    must_be_mapped: HashSet<String>,
    has_removed_any: bool,
}

impl Keys {
    /// Notes one entry of a context.
    pub fn define(&mut self, name: &str, definition: &Json) {
        self.has_vocabulary |= name == "@vocab";
        if !name.starts_with('@') {
            self.roles.entry(name.to_owned()).or_default().add(definition);
        }
    }

    fn role(&self, key: &str) -> Role {
        let mut role = self.roles.get(key).copied().unwrap_or_default();
        role.add_keyword(key);
        role
    }

    pub fn may_be_graph(&self, key: &str) -> bool {
        self.role(key).is_graph
    }

    /// Removes the keys that are surely unmapped, once all contexts are defined. Gives whether there were any.
    pub fn remove_unmapped(&mut self, piece: &mut Json) -> bool {
        if let Json::Object(members) = piece
            && members.iter().any(|(key, _)| self.role(key).is_graph)
        {
            // A property whose value is null does not make the top object a node either.
            let count = members.len();
            members.retain(|(key, value)| {
                key.starts_with('@')
                    || self.role(key).is_literal
                    || !matches!(value, Json::Other(it) if it == "null")
            });
            self.has_removed_any |= members.len() < count;
            self.must_be_mapped.extend(members.iter().map(|(key, _)| key.clone()));
        }
        self.visit(piece, Role::default());
        self.has_removed_any
    }

    /// `json` is the value of a key with the role `outer`. Gives whether it may hold a type or a list.
    fn visit(&mut self, json: &mut Json, outer: Role) -> bool {
        let mut has_type_or_list = false;
        match json {
            Json::Array(items) => {
                for item in items {
                    has_type_or_list |= self.visit(item, Role { is_map: false, ..outer });
                }
            }
            Json::Object(members) => {
                if !(self.has_vocabulary || outer.is_map || outer.is_literal) {
                    let count = members.len();
                    members.retain(|(key, _)| {
                        key.starts_with('@') || key.contains(':') || self.roles.contains_key(key)
                    });
                    self.has_removed_any |= members.len() < count;
                }
                for (key, value) in members.iter_mut().filter(|(key, _)| key != "@context") {
                    let role = self.role(key);
                    let is_below =
                        self.visit(value, Role { is_literal: role.is_literal || outer.is_literal, ..role });
                    if is_below && !self.must_be_mapped.contains(key) {
                        self.must_be_mapped.insert(key.clone());
                    }
                    has_type_or_list |= is_below || role.is_type_or_list;
                }
            }
            _ => {}
        }
        has_type_or_list
    }

    /// Checks a key that the library has found to be unmapped.
    pub fn check_unmapped(&self, key: &str) -> Result<(), String> {
        if self.must_be_mapped.contains(key) {
            return Err(format!(
                "the key {key:.200} is mapped only in a part of the document; elsewhere, remove it or map it to null"
            ));
        }
        Ok(())
    }
}
