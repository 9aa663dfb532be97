//! [Term definitions](https://www.w3.org/TR/json-ld11-api/#create-term-definition).

use std::rc::Rc;

use hexad_model::{Error, Result};

use super::context::{
    ActiveContext, Base, Origin, RelativeTo, has_form_of_keyword, has_scheme, is_node, keyword, prefix_of,
};
use super::json::{Json, Members, position_of};
use crate::meter::Meter;

/// A term that is defined by another waits for that one on the stack.
const DEFINITION_DEPTH_MAX: usize = 32;
const DEFINITION_KEYS: [&str; 11] = [
    "@container",
    "@context",
    "@direction",
    "@id",
    "@index",
    "@language",
    "@nest",
    "@prefix",
    "@protected",
    "@reverse",
    "@type",
];
const CONTAINERS: [&str; 7] = ["@graph", "@id", "@index", "@language", "@list", "@set", "@type"];

#[derive(Clone, Default)]
pub(super) struct Term {
    pub meaning: Meaning,
    pub context: Option<ScopedContext>,
    pub is_protected: bool,
    /// That of the active context in which it was defined.
    pub generation: usize,
}

#[derive(Clone, Default, PartialEq, Eq)]
pub(super) struct Meaning {
    /// An IRI or a keyword, or `None` for a term that is mapped to null.
    pub iri: Option<Rc<str>>,
    pub is_prefix: bool,
    pub is_reverse: bool,
    pub coercion: Coercion,
    pub container: Container,
    /// The property that the keys of its index map are values of.
    pub index: Option<Rc<str>>,
    /// These matter only when a protected term is defined again.
    nest: Option<Rc<str>>,
    direction: Option<Json>,
}

/// What a term makes of its values.
#[derive(Clone, Default, PartialEq, Eq)]
pub(super) enum Coercion {
    /// Strings have the default language.
    #[default]
    None,
    Language(Option<Rc<str>>),
    Datatype(Rc<str>),
    Identifier(RelativeTo),
    Json,
}

/// Some of the [`CONTAINERS`], with a bit for each.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Container(u8);

impl Container {
    pub const GRAPH: Self = Self(1);
    pub const ID: Self = Self(1 << 1);
    pub const INDEX: Self = Self(1 << 2);
    pub const LANGUAGE: Self = Self(1 << 3);
    pub const LIST: Self = Self(1 << 4);
    const SET: Self = Self(1 << 5);
    pub const TYPE: Self = Self(1 << 6);

    pub fn has(self, kind: Self) -> bool {
        self.0 & kind.0 != 0
    }

    /// Whether an object under such a term maps indexes, identifiers or types to its values.
    pub fn is_map(self) -> bool {
        self.has(Self(Self::INDEX.0 | Self::ID.0 | Self::TYPE.0))
    }

    /// `None` unless the specification allows the combination.
    fn of(json: &Json) -> Option<Self> {
        let bit = |kind: &Json| match kind {
            Json::String(kind) => {
                CONTAINERS.iter().position(|it| *it == &**kind).map(|position| 1 << position)
            }
            _ => None,
        };
        let all = json.items().iter().try_fold(0u8, |all, kind| Some(all | bit(kind)?))?;
        let is_allowed = match all & !Self::SET.0 {
            rest if rest == Self::LIST.0 => all == rest,
            rest if rest == Self::GRAPH.0 | Self::ID.0 || rest == Self::GRAPH.0 | Self::INDEX.0 => true,
            rest => rest.count_ones() <= 1,
        };
        is_allowed.then_some(Self(all))
    }
}

/// A term's own context.
#[derive(Clone)]
pub(super) struct ScopedContext {
    pub json: Json,
    /// The document that it is written in.
    pub url: Base,
}

impl Term {
    /// The keyword of which it is an alias.
    pub fn keyword(&self) -> Option<&'static str> {
        keyword(self.meaning.iri.as_ref()?)
    }

    /// Whether the two differ at most in being protected.
    pub fn is_same_as(&self, other: &Self, meter: &mut Meter<'_>) -> Result<bool> {
        let [own, others] = [self, other].map(|term| term.context.as_ref().map(|context| &context.json));
        match (own, others) {
            // Shared trees are compared at once.
            (Some(Json::Object(own)), Some(Json::Object(others))) if Rc::ptr_eq(own, others) => {}
            (Some(own), Some(_)) => meter.work(own.size_bytes())?,
            _ => {}
        }
        meter.work(self.meaning.iri.as_ref().map_or(0, |iri| iri.len()))?;
        Ok(self.meaning == other.meaning && own == others)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Progress {
    Untouched,
    Begun,
    Defined,
}

/// Defines the terms of one context, each after those that it is built on.
pub(super) struct Definer<'d, 'a, 'm> {
    active: &'d mut ActiveContext<'a, 'm>,
    members: &'d Members,
    /// One for each member.
    progress: Vec<Progress>,
    depth: usize,
    origin: Origin<'d>,
    protects_all: bool,
}

impl<'d, 'a, 'm> Definer<'d, 'a, 'm> {
    /// Defines the members of a context whose keys do not look like keywords, and `@type`, which may be protected.
    pub fn define_all(
        active: &'d mut ActiveContext<'a, 'm>,
        members: &'d Members,
        origin: Origin<'d>,
        protects_all: bool,
    ) -> Result<()> {
        let progress = vec![Progress::Untouched; members.len()];
        let mut definer = Self { active, members, progress, depth: 0, origin, protects_all };
        members.iter().try_for_each(|(name, _)| definer.define(name))
    }

    /// Defines `name` if it is a term of this context, and has not been defined yet.
    fn define(&mut self, name: &str) -> Result<()> {
        let Some(index) =
            position_of(self.members, name).filter(|_| name == "@type" || !has_form_of_keyword(name))
        else {
            return Ok(());
        };
        match self.progress[index] {
            Progress::Defined => return Ok(()),
            Progress::Untouched if self.depth < DEFINITION_DEPTH_MAX => {}
            _ => {
                return Err(self.active.invalid(format_args!(
                    "terms are defined by each other over {DEFINITION_DEPTH_MAX} deep, or in a circle, as {name:.200} is"
                )));
            }
        }
        let name = &self.members[index].0;
        (self.progress[index], self.depth) = (Progress::Begun, self.depth + 1);
        let previous = self.active.take_term(name)?;
        let term = self.term(index)?;
        (self.progress[index], self.depth) = (Progress::Defined, self.depth - 1);

        let Some(mut term) = term.or_else(|| previous.as_deref().cloned()) else { return Ok(()) };
        if let Some(previous) = previous.filter(|previous| previous.is_protected && !self.origin.overrides) {
            if !term.is_same_as(&previous, self.active.meter)? {
                return Err(self.invalid(name, "is protected, and cannot be given another meaning"));
            }
            term.is_protected = true;
        }
        self.active.set_term(name, term)
    }

    fn invalid(&self, name: &str, problem: &str) -> Error {
        self.active.invalid(format_args!("the term {name:.200} {problem}"))
    }

    /// `None` for one that stands for what only looks like a keyword, which the specification ignores.
    fn term(&mut self, index: usize) -> Result<Option<Term>> {
        let (name, definition) = &self.members[index];
        let id = match definition {
            Json::Null | Json::String(_) if !name.is_empty() => Some(definition),
            Json::Object(members) if !name.is_empty() => {
                if let Some((key, _)) = members.iter().find(|(key, _)| !DEFINITION_KEYS.contains(&&**key)) {
                    self.active.refuse_rdf_1_2(key)?;
                    return Err(self.invalid(name, &format!("cannot have {key:.200} in its definition")));
                }
                definition.get("@id")
            }
            _ => {
                return Err(
                    self.invalid(name, "needs a name, and a string, an object or null as its definition")
                );
            }
        };
        let reverse = definition.get("@reverse");
        let iri = match (id, reverse) {
            (None, Some(Json::String(text))) if has_form_of_keyword(text) => return Ok(None),
            (None, Some(Json::String(text))) => Some(self.node(name, text)?),
            (Some(Json::Null), None) => None,
            (Some(Json::String(text)), None) if has_form_of_keyword(text) && keyword(text).is_none() => {
                return Ok(None);
            }
            (Some(Json::String(text)), None) if text != name => Some(self.mapping(index, text)?),
            (Some(Json::String(_)) | None, None) => Some(self.implied_mapping(name)?),
            _ => return Err(self.invalid(name, "needs one string as its @id or its @reverse")),
        };
        let is_word = !name.contains([':', '/']);
        let is_keyword = iri.as_deref().and_then(keyword).is_some();
        let is_prefix = match (definition.get("@prefix"), definition) {
            (Some(Json::Boolean(is_prefix)), _) if is_word && !(is_keyword && *is_prefix) => *is_prefix,
            (Some(_), _) => return Err(self.invalid(name, "cannot have this @prefix")),
            (None, Json::String(text)) if is_word && text != name => iri.as_ref().is_some_and(|iri| {
                iri.ends_with([':', '/', '?', '#', '[', ']', '@']) || iri.starts_with("_:")
            }),
            (None, _) => false,
        };
        let is_protected = match definition.get("@protected") {
            Some(Json::Boolean(is_protected)) => *is_protected,
            Some(_) => return Err(self.invalid(name, "needs true or false as its @protected")),
            None => self.protects_all,
        };
        let container = match definition.get("@container") {
            None | Some(Json::Null) => Some(Container::default()),
            Some(kinds) => Container::of(kinds),
        };
        let may_be_reversed =
            |container: &Container| container.0 & !(Container::SET.0 | Container::INDEX.0) == 0;
        let container = container.filter(|it| reverse.is_none() || may_be_reversed(it));
        let container = container.ok_or_else(|| self.invalid(name, "cannot have this @container"))?;
        let coercion = match self.coercion(name, definition)? {
            coercion @ Coercion::Identifier(_) => coercion,
            _ if container.has(Container::TYPE) && definition.get("@type").is_some() => {
                return Err(self.invalid(name, "is a map of types, so its @type can only be @id or @vocab"));
            }
            _ if container.has(Container::TYPE) => Coercion::Identifier(RelativeTo::Base),
            coercion => coercion,
        };
        let index = match definition.get("@index") {
            None => None,
            Some(Json::String(property)) if container.has(Container::INDEX) && !property.starts_with('@') => {
                Some(property.clone())
            }
            Some(_) => {
                return Err(self.invalid(name, "can have an @index only as the property of an index map"));
            }
        };
        let nest = match definition.get("@nest") {
            None => None,
            Some(Json::String(nest)) if reverse.is_none() && keyword(nest).is_none_or(|it| it == "@nest") => {
                Some(nest.clone())
            }
            Some(_) => return Err(self.invalid(name, "cannot have this @nest")),
        };
        let direction = definition.get("@direction").cloned();
        direction.iter().try_for_each(|direction| self.active.check_direction(direction))?;
        let context = definition
            .get("@context")
            .map(|json| ScopedContext { json: json.clone(), url: self.origin.url.clone() });
        let is_reverse = reverse.is_some();
        let meaning = Meaning { iri, is_prefix, is_reverse, coercion, container, index, nest, direction };
        Ok(Some(Term { meaning, context, is_protected, generation: 0 }))
    }

    /// What `text` stands for in a definition.
    fn expand(&mut self, text: &Rc<str>) -> Result<Option<Rc<str>>> {
        self.define(text)?;
        if let Some((prefix, _)) = prefix_of(text) {
            self.define(prefix)?;
        }
        self.active.expand(text, RelativeTo::Vocabulary)
    }

    /// The absolute IRI or the blank node that `text` stands for in the definition of `name`.
    fn node(&mut self, name: &str, text: &Rc<str>) -> Result<Rc<str>> {
        let iri = self.expand(text)?.filter(|iri| is_node(iri));
        iri.ok_or_else(|| {
            self.invalid(name, &format!("is defined with {text:.200}, which is not an absolute IRI"))
        })
    }

    /// The keyword or the IRI that the member at `index` is mapped to by its `@id`.
    fn mapping(&mut self, index: usize, id: &Rc<str>) -> Result<Rc<str>> {
        let name = &self.members[index].0;
        let mapping = match self.expand(id)? {
            Some(mapping) if has_scheme(&mapping) || keyword(&mapping).is_some_and(|it| it != "@context") => {
                mapping
            }
            _ => self.node(name, id)?,
        };
        if name.contains('/') || name.match_indices(':').any(|(colon, _)| 0 < colon && colon + 1 < name.len())
        {
            self.progress[index] = Progress::Defined;
            if self.expand(name)?.as_ref() != Some(&mapping) {
                return Err(self.invalid(name, "looks like an IRI, so it cannot stand for another"));
            }
        }
        Ok(mapping)
    }

    /// The IRI of a term that has no `@id`.
    fn implied_mapping(&mut self, name: &Rc<str>) -> Result<Rc<str>> {
        let iri = match prefix_of(name) {
            Some((prefix, suffix)) => {
                self.define(prefix)?;
                match self.active.term(prefix)? {
                    None => Some(name.clone()),
                    // Unlike elsewhere, any term serves as a prefix here.
                    Some(term) => {
                        term.meaning.iri.as_ref().map(|iri| self.active.join(iri, suffix)).transpose()?
                    }
                }
            }
            None if is_node(name) || &**name == "@type" => return Ok(name.clone()),
            None => {
                self.active.vocabulary().map(|vocabulary| self.active.join(&vocabulary, name)).transpose()?
            }
        };
        iri.filter(|iri| is_node(iri)).ok_or_else(|| self.invalid(name, "has no IRI; give it an @id"))
    }

    fn coercion(&mut self, name: &str, definition: &Json) -> Result<Coercion> {
        Ok(match (definition.get("@type"), definition.get("@language")) {
            (Some(Json::String(written)), _) => match self.expand(written)? {
                Some(kind) if &*kind == "@id" => Coercion::Identifier(RelativeTo::Base),
                Some(kind) if &*kind == "@vocab" => Coercion::Identifier(RelativeTo::VocabularyOrBase),
                Some(kind) if &*kind == "@json" => Coercion::Json,
                Some(kind) if &*kind == "@none" => Coercion::None,
                Some(datatype) if has_scheme(&datatype) => Coercion::Datatype(datatype),
                _ => {
                    return Err(self.invalid(
                        name,
                        &format!("has the @type {written:.200}, which is not an absolute IRI"),
                    ));
                }
            },
            (None, Some(Json::String(language))) => {
                Coercion::Language(Some(self.active.lower_case(language)?))
            }
            (None, Some(Json::Null)) => Coercion::Language(None),
            (None, None) => Coercion::None,
            _ => return Err(self.invalid(name, "needs a string as its @type or its @language")),
        })
    }
}
