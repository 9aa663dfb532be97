//! The [active context](https://www.w3.org/TR/json-ld11-api/#context-processing-algorithm), and the expansion of IRIs.
//!
//! There is one table of terms, which is changed in place. Each change is logged, and undone when the walk leaves the
//! [scope](ActiveContext::scope) that made it. So applying a context costs its own size, and never that of the table.

use std::collections::HashMap;
use std::fmt::Display;
use std::rc::Rc;

use hexad_model::{Error, Result, resolve_iri};
use oxiri::Iri;

use super::definition::{Definer, Meaning, ScopedContext, Term};
use super::json::{Json, Members};
use super::pieces::Lines;
use crate::meter::Meter;

const REMOTE_CONTEXTS_MAX: usize = 4096;
/// How deeply remote contexts may include each other. This also ends a circle of them.
const REMOTE_DEPTH_MAX: usize = 8;
/// A place in the table and one in the log, which may be half empty and being moved.
const SLOT_BYTES: usize = 256;
/// What a definition or an IRI takes besides its text.
const ALLOCATION_BYTES: usize = 160;
/// Resolving an IRI, or escaping the label of a blank node, takes this many copies for a moment.
const COPIES_OF_IRI: usize = 8;
/// A look-up or a small allocation takes about as long as copying this much.
const STEP_WORK_BYTES: usize = 8;

const KEYWORDS: [&str; 23] = [
    "@base",
    "@container",
    "@context",
    "@direction",
    "@graph",
    "@id",
    "@import",
    "@included",
    "@index",
    "@json",
    "@language",
    "@list",
    "@nest",
    "@none",
    "@prefix",
    "@propagate",
    "@protected",
    "@reverse",
    "@set",
    "@type",
    "@value",
    "@version",
    "@vocab",
];

pub(super) type Base = Option<Rc<Iri<String>>>;

/// The value of `@context` in each document that has been fetched, and where it was found, by the URL that names it.
pub(super) type RemoteContexts = HashMap<String, (Json, Base)>;

/// What a relative IRI is relative to.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum RelativeTo {
    Base,
    /// It may be a term too.
    Vocabulary,
    VocabularyOrBase,
}

/// Where a context is written, which decides what it may do.
#[derive(Clone, Copy)]
pub(super) struct Origin<'a> {
    /// The document that holds it.
    pub url: &'a Base,
    /// How many remote contexts lead to it.
    pub remote_depth: usize,
    /// Whether no other context is in force. Only then may it add, change or remove aliases of keywords.
    pub is_outermost: bool,
    /// Whether it is a term's own context, which may redefine protected terms.
    pub is_scoped: bool,
    /// Whether it is met for the first time, so that the contexts of its terms have not been checked.
    pub is_new: bool,
}

/// All of the active context but its terms.
#[derive(Clone, Default, PartialEq, Eq)]
struct Defaults {
    base: Base,
    /// The specification ignores the `@base` of a remote context, and some processors do not.
    is_base_disputed: bool,
    /// Whether the base was written as a relative IRI. Processors disagree on another that is relative to it.
    is_base_relative: bool,
    vocabulary: Option<Rc<str>>,
    language: Option<Rc<str>>,
    has_context: bool,
}

/// The state of reading one piece.
pub(super) struct ActiveContext<'a, 'm> {
    pub meter: &'a mut Meter<'m>,
    lines: Lines,
    document_url: Base,
    remote: &'a mut RemoteContexts,
    defaults: Defaults,
    terms: HashMap<Rc<str>, Rc<Term>>,
    /// Each term that has been changed, with the definition that it had before.
    undo_log: Vec<(Rc<str>, Option<Rc<Term>>)>,
    /// The greatest length that the log has had. Neither it nor the table ever shrinks.
    slots: usize,
    /// The memory of the definitions and IRIs that the open scopes have made.
    held_bytes: usize,
}

impl<'a, 'm> ActiveContext<'a, 'm> {
    /// The context at the top of a piece, in a document whose own URL is `base`.
    pub fn new(base: Base, lines: Lines, remote: &'a mut RemoteContexts, meter: &'a mut Meter<'m>) -> Self {
        Self {
            meter,
            lines,
            remote,
            defaults: Defaults { base: base.clone(), ..Defaults::default() },
            document_url: base,
            terms: HashMap::new(),
            undo_log: Vec::new(),
            slots: 0,
            held_bytes: 0,
        }
    }

    /// Gives its memory back, and tells about how large the contexts of the piece were.
    pub fn finish(self) -> usize {
        self.meter.release(self.held_bytes + self.slots * SLOT_BYTES);
        self.slots * ALLOCATION_BYTES
    }

    /// The error for what is not JSON-LD.
    pub fn invalid(&self, problem: impl Display) -> Error {
        self.lines.error(problem)
    }

    /// The error for a feature of JSON-LD that is outside the subset.
    pub fn unsupported(&self, feature: impl Display) -> Error {
        self.lines.error(format_args!(
            "hexad does not read JSON-LD with {feature}; expand or flatten the document first, or convert it to N-Quads"
        ))
    }

    /// Fails if `key` stands for something that RDF 1.1 has no place for, so that no conversion would help.
    pub fn refuse_rdf_1_2(&self, key: &str) -> Result<()> {
        match key {
            "@annotation" | "@direction" | "@reifies" | "@triple" => {
                Err(self.invalid(hexad_model::rdf_1_2::refusal(key)))
            }
            _ => Ok(()),
        }
    }

    /// Notes the state, for [`Self::leave`].
    pub fn scope(&self) -> Scope {
        Scope {
            defaults: self.defaults.clone(),
            log_length: self.undo_log.len(),
            held_bytes: self.held_bytes,
        }
    }

    /// Undoes the contexts that were applied in a scope. The IRIs that were expanded in it must be dropped too.
    pub fn leave(&mut self, scope: Scope) {
        for (name, previous) in self.undo_log.drain(scope.log_length..).rev() {
            match previous {
                Some(previous) => self.terms.insert(name, previous),
                None => self.terms.remove(&name),
            };
        }
        self.defaults = scope.defaults;
        self.meter.release(std::mem::replace(&mut self.held_bytes, scope.held_bytes) - scope.held_bytes);
    }

    /// Counts memory that is in use until its scope is left.
    pub fn hold(&mut self, bytes: usize) -> Result<()> {
        self.held_bytes += bytes;
        self.meter.hold(bytes)
    }

    /// Counts a text that is about to be made, and that lasts until its scope is left.
    pub fn make_room(&mut self, text_bytes: usize) -> Result<()> {
        self.hold(ALLOCATION_BYTES + text_bytes)?;
        self.meter.hold_briefly(COPIES_OF_IRI * text_bytes)?;
        self.meter.work(STEP_WORK_BYTES + text_bytes)
    }

    /// That of strings whose term says nothing of it.
    pub fn default_language(&self) -> Option<Rc<str>> {
        self.defaults.language.clone()
    }

    /// The value of `@vocab`, expanded.
    pub fn vocabulary(&self) -> Option<Rc<str>> {
        self.defaults.vocabulary.clone()
    }

    /// The definition of a term that is being used.
    pub fn term(&mut self, name: &str) -> Result<Option<Rc<Term>>> {
        self.meter.work(STEP_WORK_BYTES + name.len())?;
        match self.terms.get(name) {
            Some(term) if term.is_disputed => Err(self.unsupported(format_args!(
                "a property whose own context gives {name:.200} another meaning when it is applied twice"
            ))),
            term => Ok(term.cloned()),
        }
    }

    /// Whether `text` is this keyword, or an alias of it.
    pub fn stands_for(&self, text: &str, keyword: &str) -> bool {
        text == keyword || self.terms.get(text).is_some_and(|term| term.keyword() == Some(keyword))
    }

    /// Removes a term until its scope is left, and gives the definition that it had. [`Self::set_term`] must follow.
    pub fn take_term(&mut self, name: &Rc<str>) -> Result<Option<Rc<Term>>> {
        if self.undo_log.len() == self.slots {
            self.slots += 1;
            self.meter.hold(SLOT_BYTES)?;
        }
        self.meter.work(name.len())?;
        let previous = self.terms.remove(name);
        self.undo_log.push((name.clone(), previous.clone()));
        Ok(previous)
    }

    /// Defines a term that has been taken.
    pub fn set_term(&mut self, name: &Rc<str>, term: Term) -> Result<()> {
        self.make_room(0)?;
        self.terms.insert(name.clone(), Rc::new(term));
        Ok(())
    }

    /// Applies the `@context` of a node.
    pub fn apply_embedded(&mut self, context: &Json) -> Result<()> {
        let url = self.document_url.clone();
        let is_outermost = !std::mem::replace(&mut self.defaults.has_context, true);
        self.apply(
            context,
            Origin { url: &url, remote_depth: 0, is_outermost, is_scoped: false, is_new: true },
        )
    }

    /// Applies a term's own context.
    pub fn apply_scoped(&mut self, ScopedContext { json, url, is_remote }: &ScopedContext) -> Result<()> {
        self.apply(
            json,
            Origin {
                url,
                remote_depth: usize::from(*is_remote),
                is_outermost: false,
                is_scoped: true,
                is_new: false,
            },
        )
    }

    /// The specification applies a property's context to an object once. The usual processors apply it at the key, and
    /// then what it has made of the property's context at the object. This is called after the first of those, and
    /// marks all that the second would change, so that using it is an error.
    pub fn dispute_second_application(&mut self, second: &ScopedContext) -> Result<()> {
        let scope = self.scope();
        self.apply_scoped(second)?;
        let defaults = self.defaults.clone();
        let names = self.undo_log[scope.log_length..].iter().map(|(name, _)| name);
        let changes: Vec<_> = names.map(|name| (name.clone(), self.terms[name].clone())).collect();
        self.leave(scope);
        if (&defaults.vocabulary, &defaults.language) != (&self.defaults.vocabulary, &self.defaults.language)
        {
            return Err(self.unsupported(
                "a property whose own context gives another @vocab or @language when it is applied twice",
            ));
        }
        self.defaults.is_base_disputed |= defaults.is_base_disputed || defaults.base != self.defaults.base;
        for (name, changed) in changes {
            let is_same = match self.terms.get(&name) {
                Some(term) => term.is_same_as(&changed, self.meter)?,
                None => false,
            };
            if !is_same {
                // An alias stays one, since inner contexts cannot change those.
                let meaning = Meaning { iri: changed.keyword().map(Rc::from), ..Meaning::default() };
                self.take_term(&name)?;
                self.set_term(&name, Term { is_disputed: true, meaning, ..Term::default() })?;
            }
        }
        Ok(())
    }

    /// Tries out the contexts of the terms that `members` has defined, since a bad one is an error even if it is never used.
    fn check_scoped_contexts(&mut self, members: &Members, origin: Origin<'_>) -> Result<()> {
        for context in members.iter().filter_map(|(_, definition)| definition.get("@context")) {
            let scope = self.scope();
            self.apply(context, Origin { is_outermost: false, is_scoped: true, ..origin })?;
            self.leave(scope);
        }
        Ok(())
    }

    fn apply(&mut self, contexts: &Json, origin: Origin<'_>) -> Result<()> {
        for context in contexts.items() {
            self.meter.work(STEP_WORK_BYTES)?;
            match context {
                Json::Object(members) => self.apply_object(members, origin)?,
                Json::String(url) => {
                    if origin.remote_depth == REMOTE_DEPTH_MAX {
                        return Err(self.invalid(format_args!(
                            "remote contexts include each other over {REMOTE_DEPTH_MAX} deep, or in a circle"
                        )));
                    }
                    let (context, url) = self.fetch(url, origin.url)?;
                    self.apply(
                        &context,
                        Origin { url: &url, remote_depth: origin.remote_depth + 1, ..origin },
                    )?;
                }
                Json::Null => return Err(self.unsupported("a context that is null")),
                _ => return Err(self.invalid("a context must be an object or a URL")),
            }
        }
        Ok(())
    }

    fn fetch(&mut self, reference: &str, base: &Base) -> Result<(Json, Base)> {
        self.make_room(base.as_ref().map_or(0, |base| base.len()) + reference.len())?;
        let url = match base {
            Some(base) => resolve_iri(base, reference),
            None => Iri::parse(reference.to_owned()),
        };
        let url = url
            .map_err(|error| self.invalid(format_args!("the context {reference:.200} is no URL: {error}")))?;
        if let Some(known) = self.remote.get(url.as_str()) {
            return Ok(known.clone());
        }
        if self.remote.len() == REMOTE_CONTEXTS_MAX {
            return Err(Error::OverBudget(format!(
                "the document has over {REMOTE_CONTEXTS_MAX} remote contexts"
            )));
        }
        let document = self.meter.fetch_context(&url)?;
        // This, and the tree, are kept for all of the document's pieces.
        self.meter.hold(SLOT_BYTES + document.text.capacity() + document.url.len() + url.len())?;
        let unreadable = |problem| Error::Invalid(format!("the context {url} cannot be read: {problem}"));
        let (tree, _) = Json::parse(&document.text, self.meter, &unreadable)?;
        let context = tree.get("@context").ok_or_else(|| unreadable("it has no @context".into()))?;
        let fetched = (context.clone(), Iri::parse(document.url).ok().map(Rc::new));
        self.remote.insert(url.into_inner(), fetched.clone());
        Ok(fetched)
    }

    fn apply_object(&mut self, members: &Members, origin: Origin<'_>) -> Result<()> {
        let mut is_protected = false;
        // The keys are sorted, so the base is set before the vocabulary that may be relative to it.
        for (key, value) in members.iter().filter(|(key, _)| key.starts_with('@')) {
            match (&**key, value) {
                ("@version", Json::Number(version)) if &**version == "1.1" => {}
                ("@protected", Json::Boolean(value)) => is_protected = *value,
                ("@base", Json::Null | Json::String(_)) if origin.remote_depth > 0 => {
                    self.defaults.is_base_disputed = true;
                }
                ("@base", Json::Null) => (self.defaults.base, self.defaults.is_base_disputed) = (None, false),
                ("@base", Json::String(base)) => self.set_base(base)?,
                ("@vocab", Json::Null) => self.defaults.vocabulary = None,
                ("@vocab", Json::String(vocabulary)) => self.set_vocabulary(vocabulary)?,
                ("@language", Json::Null) => self.defaults.language = None,
                ("@language", Json::String(language)) => {
                    self.defaults.language = Some(self.lower_case(language)?)
                }
                ("@version" | "@protected" | "@base" | "@vocab" | "@language", _) => {
                    return Err(
                        self.invalid(format_args!("the {key} of a context has a value that it cannot have"))
                    );
                }
                _ => {
                    self.refuse_rdf_1_2(key)?;
                    // The specification ignores what only looks like a keyword.
                    if keyword(key).is_some() || !has_form_of_keyword(key) {
                        return Err(self.unsupported(format_args!("{key:.200} in a context")));
                    }
                }
            }
        }
        Definer::define_all(self, members, origin, is_protected)?;
        // Remote contexts name each other in circles, so those further away are checked only where they are used.
        if origin.is_new && origin.remote_depth <= 1 {
            self.check_scoped_contexts(members, origin)?;
        }
        Ok(())
    }

    fn set_base(&mut self, reference: &Rc<str>) -> Result<()> {
        let is_relative = !has_scheme(reference);
        let base = if is_relative { self.resolve(reference)? } else { reference.clone() };
        self.make_room(base.len())?;
        let base = Iri::parse(base.to_string()).map_err(|error| {
            self.invalid(format_args!("the @base {base:.200} is not an absolute IRI: {error}"))
        })?;
        self.defaults.base = Some(Rc::new(base));
        self.defaults.is_base_disputed = is_relative && self.defaults.is_base_relative;
        self.defaults.is_base_relative = is_relative;
        Ok(())
    }

    fn set_vocabulary(&mut self, written: &Rc<str>) -> Result<()> {
        let vocabulary = self.expand(written, RelativeTo::VocabularyOrBase)?.filter(|iri| has_scheme(iri));
        let Some(vocabulary) = vocabulary else {
            return Err(self.invalid(format_args!("the @vocab {written:.200} is not an absolute IRI")));
        };
        self.defaults.vocabulary = Some(vocabulary);
        Ok(())
    }

    /// A language tag as it is stored.
    pub fn lower_case(&mut self, language: &str) -> Result<Rc<str>> {
        self.make_room(language.len())?;
        Ok(language.to_ascii_lowercase().into())
    }

    /// [Expands](https://www.w3.org/TR/json-ld11-api/#iri-expansion) `text` to a keyword, an IRI that may be relative or
    /// invalid, or the identifier of a blank node. `None` if it stands for nothing.
    pub fn expand(&mut self, text: &Rc<str>, relative_to: RelativeTo) -> Result<Option<Rc<str>>> {
        if has_form_of_keyword(text) {
            self.meter.work(text.len())?;
            return Ok(keyword(text).map(|_| text.clone()));
        }
        if let Some(term) = self.term(text)?
            && (relative_to != RelativeTo::Base || term.keyword().is_some())
        {
            return Ok(term.meaning.iri.clone());
        }
        if let Some((prefix, suffix)) = prefix_of(text)
            && let Some(term) = self.term(prefix)?.filter(|term| term.meaning.is_prefix)
            && let Some(namespace) = &term.meaning.iri
        {
            return self.join(namespace, suffix).map(Some);
        }
        let has_authority =
            text.split_once(':').is_some_and(|(start, rest)| !start.is_empty() && rest.starts_with("//"));
        if has_scheme(text) || text.starts_with("_:") || has_authority {
            return Ok(Some(text.clone()));
        }
        match (relative_to, self.vocabulary()) {
            (RelativeTo::Base, _) | (RelativeTo::VocabularyOrBase, None) => self.resolve(text).map(Some),
            (_, Some(vocabulary)) => self.join(&vocabulary, text).map(Some),
            (RelativeTo::Vocabulary, None) => Ok(Some(text.clone())),
        }
    }

    /// One text after the other.
    pub fn join(&mut self, start: &str, end: &str) -> Result<Rc<str>> {
        self.make_room(start.len() + end.len())?;
        Ok([start, end].concat().into())
    }

    /// A reference that cannot be resolved stays as it is, and is found to be invalid where it is used.
    fn resolve(&mut self, reference: &Rc<str>) -> Result<Rc<str>> {
        if self.defaults.is_base_disputed {
            return Err(self.unsupported(format_args!(
                "a relative IRI, {reference:.200}, under a @base that is in a remote context, or relative and applied more than once"
            )));
        }
        let Some(base) = self.defaults.base.clone() else { return Ok(reference.clone()) };
        self.make_room(base.len() + reference.len())?;
        Ok(resolve_iri(&base, reference).map_or_else(|_| reference.clone(), |iri| iri.as_str().into()))
    }
}

/// What [`ActiveContext::leave`] goes back to.
#[must_use]
pub(super) struct Scope {
    defaults: Defaults,
    log_length: usize,
    held_bytes: usize,
}

/// `text`, if it is one of JSON-LD's keywords.
pub(super) fn keyword(text: &str) -> Option<&'static str> {
    text.starts_with('@').then(|| KEYWORDS.into_iter().find(|&keyword| keyword == text))?
}

fn has_form_of_keyword(text: &str) -> bool {
    text.strip_prefix('@')
        .is_some_and(|name| !name.is_empty() && name.bytes().all(|it| it.is_ascii_alphabetic()))
}

/// The two parts of what may be a [compact IRI](https://www.w3.org/TR/json-ld11/#compact-iris).
pub(super) fn prefix_of(text: &str) -> Option<(&str, &str)> {
    text.split_once(':').filter(|(prefix, suffix)| !matches!(*prefix, "" | "_") && !suffix.starts_with("//"))
}

/// Whether `text` begins as an absolute IRI does.
pub(super) fn has_scheme(text: &str) -> bool {
    let scheme =
        text.bytes().take_while(|byte| byte.is_ascii_alphanumeric() || b"+-.".contains(byte)).count();
    text.starts_with(|first: char| first.is_ascii_alphabetic()) && text[scheme..].starts_with(':')
}
