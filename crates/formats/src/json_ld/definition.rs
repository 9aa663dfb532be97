//! [Term definitions](https://www.w3.org/TR/json-ld11-api/#create-term-definition).

use std::rc::Rc;

use hexad_model::{Error, Result};

use super::context::{ActiveContext, Base, Origin, RelativeTo, has_scheme, keyword, prefix_of};
use super::json::{Json, Members, position_of};
use crate::meter::Meter;

/// A term that is defined by another waits for that one on the stack.
const DEFINITION_DEPTH_MAX: usize = 32;
const DEFINITION_KEYS: [&str; 8] =
    ["@container", "@context", "@id", "@language", "@prefix", "@protected", "@reverse", "@type"];

#[derive(Default)]
pub(super) struct Term {
    pub meaning: Meaning,
    pub context: Option<ScopedContext>,
    pub is_protected: bool,
    /// Processors disagree on what it means here, so it may not be used.
    pub is_disputed: bool,
}

#[derive(Default, PartialEq, Eq)]
pub(super) struct Meaning {
    /// An IRI or a keyword, or `None` for a term that is mapped to null.
    pub iri: Option<Rc<str>>,
    pub is_prefix: bool,
    pub is_reverse: bool,
    pub coercion: Coercion,
    pub container: Container,
}

/// What a term makes of the strings that are its values.
#[derive(Clone, Default, PartialEq, Eq)]
pub(super) enum Coercion {
    /// They have the default language.
    #[default]
    None,
    Language(Option<Rc<str>>),
    Datatype(Rc<str>),
    Identifier(RelativeTo),
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Container {
    /// Also a term without a container, which means the same in RDF.
    #[default]
    Set,
    List,
    Language,
}

/// A term's own context.
#[derive(Clone)]
pub(super) struct ScopedContext {
    pub json: Json,
    /// The document that it is written in, and whether that is a remote context.
    pub url: Base,
    pub is_remote: bool,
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
    /// Defines the members of a context whose keys do not begin with `@`.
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
        let Some(index) = position_of(self.members, name).filter(|_| !name.starts_with('@')) else {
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
        let mut term = self.term(index)?;
        (self.progress[index], self.depth) = (Progress::Defined, self.depth - 1);

        if !self.origin.is_outermost && term.keyword() != previous.as_deref().and_then(Term::keyword) {
            return Err(self.active.unsupported(format_args!(
                "an inner context that adds, changes or removes an alias of a keyword, as with {name:.200}"
            )));
        }
        if let Some(previous) = previous.filter(|previous| previous.is_protected && !self.origin.is_scoped) {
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

    fn term(&mut self, index: usize) -> Result<Term> {
        let (name, definition) = &self.members[index];
        let id = match definition {
            Json::Null | Json::String(_) if !name.is_empty() => Some(definition),
            Json::Object(members) if !name.is_empty() => {
                if let Some((key, _)) = members.iter().find(|(key, _)| !DEFINITION_KEYS.contains(&&**key)) {
                    self.active.refuse_rdf_1_2(key)?;
                    return Err(self
                        .active
                        .unsupported(format_args!("{key:.200} in the definition of {name:.200}")));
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
            (None, Some(Json::String(text))) => Some(self.iri(name, text)?),
            (Some(Json::Null), None) => None,
            (Some(Json::String(text)), None) if text != name => Some(self.mapping(index, text)?),
            (Some(Json::String(_)) | None, None) => Some(self.implied_mapping(name)?),
            _ => return Err(self.invalid(name, "needs one string as its @id or its @reverse")),
        };
        let is_word = !name.contains([':', '/']);
        let is_keyword = iri.as_deref().and_then(keyword).is_some();
        let is_prefix = match (definition.get("@prefix"), definition) {
            (Some(Json::Boolean(is_prefix)), _) if is_word && !(is_keyword && *is_prefix) => *is_prefix,
            (Some(_), _) => return Err(self.invalid(name, "cannot have this @prefix")),
            (None, Json::String(text)) if is_word && text != name => {
                iri.as_ref().is_some_and(|iri| iri.ends_with([':', '/', '?', '#', '[', ']', '@']))
            }
            (None, _) => false,
        };
        let is_protected = match definition.get("@protected") {
            Some(Json::Boolean(is_protected)) => *is_protected,
            Some(_) => return Err(self.invalid(name, "needs true or false as its @protected")),
            None => self.protects_all,
        };
        let (coercion, container) = (self.coercion(name, definition)?, self.container(name, definition)?);
        let context = definition.get("@context").map(|json| ScopedContext {
            json: json.clone(),
            url: self.origin.url.clone(),
            is_remote: self.origin.remote_depth > 0,
        });
        if is_keyword && (context.is_some() || container != Container::Set) {
            return Err(self.active.unsupported(format_args!(
                "a context or a container for an alias of a keyword, as for {name:.200}"
            )));
        }
        if reverse.is_some() && (container != Container::Set || is_prefix) {
            return Err(
                self.invalid(name, "is reversed, so it can be neither a prefix, a list nor a language map")
            );
        }
        let meaning = Meaning { iri, is_prefix, is_reverse: reverse.is_some(), coercion, container };
        Ok(Term { meaning, context, is_protected, is_disputed: false })
    }

    /// What `text` stands for in a definition.
    fn expand(&mut self, text: &Rc<str>) -> Result<Option<Rc<str>>> {
        self.define(text)?;
        if let Some((prefix, _)) = prefix_of(text) {
            self.define(prefix)?;
        }
        self.active.expand(text, RelativeTo::Vocabulary)
    }

    /// The absolute IRI that `text` stands for in the definition of `name`.
    fn iri(&mut self, name: &str, text: &Rc<str>) -> Result<Rc<str>> {
        let iri = self.expand(text)?.filter(|iri| has_scheme(iri));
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
            _ => self.iri(name, id)?,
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
        let iri = match name.split_once(':').filter(|(prefix, _)| !prefix.is_empty()) {
            Some((prefix, suffix)) => {
                self.define(prefix)?;
                match self.active.term(prefix)? {
                    None => Some(name.clone()),
                    // Unlike elsewhere, any term serves as a prefix here.
                    Some(term) => match term.meaning.iri.as_ref().filter(|_| !suffix.starts_with("//")) {
                        Some(namespace) => Some(self.active.join(namespace, suffix)?),
                        None => None,
                    },
                }
            }
            None => {
                self.active.vocabulary().map(|vocabulary| self.active.join(&vocabulary, name)).transpose()?
            }
        };
        iri.filter(|iri| has_scheme(iri)).ok_or_else(|| self.invalid(name, "has no IRI; give it an @id"))
    }

    fn coercion(&mut self, name: &str, definition: &Json) -> Result<Coercion> {
        Ok(match (definition.get("@type"), definition.get("@language")) {
            (Some(Json::String(datatype)), _) => match self.expand(datatype)?.as_deref().and_then(keyword) {
                Some("@id") => Coercion::Identifier(RelativeTo::Base),
                Some("@vocab") => Coercion::Identifier(RelativeTo::VocabularyOrBase),
                Some(other) => {
                    return Err(self
                        .active
                        .unsupported(format_args!("{other} as the @type of the term {name:.200}")));
                }
                None => Coercion::Datatype(self.iri(name, datatype)?),
            },
            (None, Some(Json::String(language))) => {
                Coercion::Language(Some(self.active.lower_case(language)?))
            }
            (None, Some(Json::Null)) => Coercion::Language(None),
            (None, None) => Coercion::None,
            _ => return Err(self.invalid(name, "needs a string as its @type or its @language")),
        })
    }

    fn container(&self, name: &str, definition: &Json) -> Result<Container> {
        let is = |json: &Json, kind: &str| matches!(json, Json::String(text) if &**text == kind);
        Ok(match definition.get("@container").map_or(&[Json::Null][..], Json::items) {
            [Json::Null] => Container::Set,
            [kind] if is(kind, "@set") => Container::Set,
            [kind] if is(kind, "@list") => Container::List,
            [kind] if is(kind, "@language") => Container::Language,
            [one, other]
                if is(one, "@language") && is(other, "@set") || is(one, "@set") && is(other, "@language") =>
            {
                Container::Language
            }
            _ => {
                return Err(self.active.unsupported(format_args!(
                    "another @container than @set, @list or @language, as for {name:.200}"
                )));
            }
        })
    }
}
