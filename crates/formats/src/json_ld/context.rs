//! The [active context](https://www.w3.org/TR/json-ld11-api/#context-processing-algorithm), and the expansion of IRIs.
//!
//! There is one table of terms, which is changed in place. Each change is logged, and undone when the walk leaves the
//! [scope](ActiveContext::scope) that made it. So applying a context costs its own size, and never that of the table.
//! A null context begins a new *generation*, which hides the terms of the others. And a context that does not propagate
//! leaves a [`Mark`], to which [`ActiveContext::restore`] goes back by more such changes.

use std::collections::HashMap;
use std::fmt::Display;
use std::rc::Rc;

use hexad_model::{Error, Result, resolve_iri};
use oxiri::Iri;

use super::definition::{Definer, ScopedContext, Term};
use super::json::{Json, Members, position_of};
use super::pieces::Lines;
use crate::meter::Meter;

const REMOTE_CONTEXTS_MAX: usize = 4096;
/// How deeply remote contexts may include each other. This also ends a circle of them.
const REMOTE_DEPTH_MAX: usize = 8;
/// A place in the table and one in the log, which may be half empty and being moved.
const SLOT_BYTES: usize = 256;
/// What a definition or an IRI takes besides its text.
const ALLOCATION_BYTES: usize = 192;
/// Resolving an IRI takes this many copies for a moment.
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
    /// Whether it may redefine protected terms, as a property's own context may.
    pub overrides: bool,
    /// Whether it also holds in the nodes further in, unless it says otherwise.
    pub propagates: bool,
    /// Whether it is met for the first time, so that the contexts of its terms have not been checked.
    pub is_new: bool,
}

/// All of the active context but its terms.
#[derive(Clone, Default)]
struct Defaults {
    base: Base,
    vocabulary: Option<Rc<str>>,
    language: Option<Rc<str>>,
    generation: usize,
    protected_terms: usize,
    /// What holds in the nodes further in, if that is not this context.
    previous: Option<Rc<Mark>>,
}

/// An earlier state of the active context, in a scope that is still open.
pub(super) struct Mark {
    defaults: Defaults,
    log_length: usize,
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
    generations: usize,
    /// The memory of the definitions and IRIs that the open scopes have made, and of what outlasts them.
    held_bytes: usize,
    kept_bytes: usize,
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
            generations: 0,
            held_bytes: 0,
            kept_bytes: 0,
        }
    }

    /// Gives its memory back, and tells about how large the contexts of the piece were.
    pub fn finish(self) -> usize {
        self.meter.release(self.held_bytes + self.kept_bytes + self.slots * SLOT_BYTES);
        self.slots * ALLOCATION_BYTES
    }

    /// The error for what is not JSON-LD.
    pub fn invalid(&self, problem: impl Display) -> Error {
        self.lines.error(problem)
    }

    /// Fails if `key` stands for something that RDF 1.1 has no place for, so that no conversion would help.
    pub fn refuse_rdf_1_2(&self, key: &str) -> Result<()> {
        match key {
            "@annotation" | "@reifies" | "@triple" => Err(self.invalid(hexad_model::rdf_1_2::refusal(key))),
            _ => Ok(()),
        }
    }

    /// Checks the value of a `@direction`, which RDF 1.1 does not keep.
    pub fn check_direction(&mut self, direction: &Json) -> Result<()> {
        match direction {
            Json::Null => {}
            Json::String(text) if matches!(&**text, "ltr" | "rtl") => {
                self.meter.note_unmapped_key("@direction")
            }
            _ => return Err(self.invalid("a @direction must be ltr or rtl")),
        }
        Ok(())
    }

    /// Notes the state, for [`Self::restore`].
    pub fn mark(&self) -> Mark {
        Mark { defaults: self.defaults.clone(), log_length: self.undo_log.len() }
    }

    /// Notes the state, for [`Self::leave`].
    pub fn scope(&self) -> Scope {
        Scope { mark: self.mark(), held_bytes: self.held_bytes }
    }

    /// Undoes the contexts that were applied in a scope. The IRIs that were expanded in it must be dropped too, or [kept](Self::keep).
    pub fn leave(&mut self, Scope { mark, held_bytes }: Scope) {
        for (name, previous) in self.undo_log.drain(mark.log_length..).rev() {
            match previous {
                Some(previous) => self.terms.insert(name, previous),
                None => self.terms.remove(&name),
            };
        }
        self.defaults = mark.defaults;
        self.meter.release(std::mem::replace(&mut self.held_bytes, held_bytes) - held_bytes);
    }

    /// Is as it was at `mark`, until the scope is left.
    pub fn restore(&mut self, mark: &Mark) -> Result<()> {
        for position in (mark.log_length..self.undo_log.len()).rev() {
            let (name, earlier) = self.undo_log[position].clone();
            self.take_term(&name)?;
            self.terms.extend(earlier.map(|term| (name, term)));
        }
        self.defaults = mark.defaults.clone();
        Ok(())
    }

    /// Drops the contexts that do not propagate, until the scope is left.
    pub fn revert(&mut self) -> Result<()> {
        self.defaults.previous.clone().map_or(Ok(()), |previous| self.restore(&previous))
    }

    pub fn can_revert(&self) -> bool {
        self.defaults.previous.is_some()
    }

    /// Counts memory that is in use until the piece ends.
    pub fn keep(&mut self, bytes: usize) -> Result<()> {
        self.kept_bytes += bytes;
        self.meter.hold(bytes)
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
        Ok(self.terms.get(name).filter(|term| term.generation == self.defaults.generation).cloned())
    }

    /// The keyword that `text` is, or is an alias of.
    pub fn keyword_of(&mut self, text: &str) -> Result<Option<&'static str>> {
        Ok(keyword(text).or(self.term(text)?.and_then(|term| term.keyword())))
    }

    /// Removes a term until its scope is left, and gives the definition that it had.
    pub fn take_term(&mut self, name: &Rc<str>) -> Result<Option<Rc<Term>>> {
        if self.undo_log.len() == self.slots {
            self.slots += 1;
            self.meter.hold(SLOT_BYTES)?;
        }
        self.meter.work(STEP_WORK_BYTES + name.len())?;
        let previous = self.terms.remove(name);
        self.undo_log.push((name.clone(), previous.clone()));
        let previous = previous.filter(|term| term.generation == self.defaults.generation);
        if previous.as_ref().is_some_and(|term| term.is_protected) {
            // While a state is being restored, the count is not that of the table.
            self.defaults.protected_terms = self.defaults.protected_terms.saturating_sub(1);
        }
        Ok(previous)
    }

    /// Defines a term that has been taken.
    pub fn set_term(&mut self, name: &Rc<str>, term: Term) -> Result<()> {
        self.make_room(0)?;
        self.defaults.protected_terms += usize::from(term.is_protected);
        self.terms.insert(name.clone(), Rc::new(Term { generation: self.defaults.generation, ..term }));
        Ok(())
    }

    /// Applies the `@context` of a node.
    pub fn apply_embedded(&mut self, context: &Json) -> Result<()> {
        let url = &self.document_url.clone();
        self.apply(context, Origin { url, remote_depth: 0, overrides: false, propagates: true, is_new: true })
    }

    /// Applies the context of a term that is used as a property, if it has one.
    pub fn apply_property(&mut self, term: Option<&Term>) -> Result<()> {
        self.apply_scoped(term, true)
    }

    /// Applies the context of a term that is used as a type, if it has one.
    pub fn apply_type(&mut self, term: Option<&Term>) -> Result<()> {
        self.apply_scoped(term, false)
    }

    fn apply_scoped(&mut self, term: Option<&Term>, is_property: bool) -> Result<()> {
        let Some(ScopedContext { json, url }) = term.and_then(|term| term.context.as_ref()) else {
            return Ok(());
        };
        let (overrides, propagates) = (is_property, is_property);
        self.apply(json, Origin { url, remote_depth: 0, overrides, propagates, is_new: false })
    }

    /// Tries out the contexts of the terms that `members` has defined, since a bad one is an error even if it is never used.
    fn check_scoped_contexts(&mut self, members: &Members, origin: Origin<'_>) -> Result<()> {
        let terms = members.iter().filter(|(name, _)| !has_form_of_keyword(name));
        for context in terms.filter_map(|(_, definition)| definition.get("@context")) {
            let scope = self.scope();
            self.apply(context, Origin { overrides: true, propagates: true, ..origin })?;
            self.leave(scope);
        }
        Ok(())
    }

    fn apply(&mut self, contexts: &Json, mut origin: Origin<'_>) -> Result<()> {
        // The specification passes over it in an array, where the usual processors follow the first context's.
        if let Some(Json::Boolean(propagates)) = contexts.items().first().and_then(|it| it.get("@propagate"))
        {
            origin.propagates = *propagates;
        }
        if !origin.propagates && self.defaults.previous.is_none() {
            self.hold(ALLOCATION_BYTES)?;
            self.defaults.previous = Some(Rc::new(self.mark()));
        }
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
                Json::Null if self.defaults.protected_terms > 0 && !origin.overrides => {
                    return Err(self.invalid("a null context would remove protected terms"));
                }
                Json::Null => {
                    self.generations += 1;
                    self.defaults = Defaults {
                        base: self.document_url.clone(),
                        generation: self.generations,
                        previous: self.defaults.previous.take().filter(|_| !origin.propagates),
                        ..Defaults::default()
                    };
                }
                _ => return Err(self.invalid("a context must be an object, a URL or null")),
            }
        }
        Ok(())
    }

    /// The `members` of a context, with those of the one that it imports wherever it has none of its own.
    fn with_imported(
        &mut self,
        members: &Members,
        import: &Json,
        url: &Base,
    ) -> Result<Vec<(Rc<str>, Json)>> {
        let Json::String(import) = import else { return Err(self.invalid("an @import must be a URL")) };
        let imported = match self.fetch(import, url)?.0 {
            Json::Object(imported) if position_of(&imported, "@import").is_none() => imported,
            _ => {
                return Err(
                    self.invalid("an imported context must be one object, without an @import of its own")
                );
            }
        };
        let count = members.len() + imported.len();
        self.hold(2 * count * size_of::<(Rc<str>, Json)>())?;
        self.meter.work(count * STEP_WORK_BYTES)?;
        let mut merged = [members, &imported].concat();
        merged.sort_by(|one, other| one.0.cmp(&other.0));
        merged.dedup_by(|later, earlier| later.0 == earlier.0);
        Ok(merged)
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
        let import =
            position_of(members, "@import").map(|at| self.with_imported(members, &members[at].1, origin.url));
        let (merged, mut is_protected) = (import.transpose()?, false);
        let members = merged.as_deref().unwrap_or(members);
        // The keys are sorted, so the base is set before the vocabulary that may be relative to it.
        for (key, value) in members.iter().filter(|(key, _)| has_form_of_keyword(key)) {
            self.meter.work(STEP_WORK_BYTES + key.len())?;
            match (&**key, value) {
                ("@version", Json::Number(version)) if &**version == "1.1" => {}
                ("@protected", Json::Boolean(value)) => is_protected = *value,
                ("@propagate", Json::Boolean(_)) | ("@import", _) => {}
                // Only a document may say what its own IRIs are relative to.
                ("@base", _) if origin.remote_depth > 0 => {}
                ("@base", Json::Null) => self.defaults.base = None,
                ("@base", Json::String(base)) => self.set_base(base)?,
                ("@vocab", Json::Null) => self.defaults.vocabulary = None,
                ("@vocab", Json::String(vocabulary)) => self.set_vocabulary(vocabulary)?,
                ("@language", Json::Null) => self.defaults.language = None,
                ("@language", Json::String(language)) => {
                    self.defaults.language = Some(self.lower_case(language)?)
                }
                ("@direction", _) => self.check_direction(value)?,
                ("@type", Json::Object(entries)) if is_definition_of_type(entries) => {}
                _ if keyword(key).is_some() => {
                    return Err(self.invalid(format_args!("a context cannot have this {key}")));
                }
                // The specification ignores what only looks like a keyword.
                _ => self.refuse_rdf_1_2(key)?,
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
        let base = if has_scheme(reference) { reference.clone() } else { self.resolve(reference)? };
        if !has_scheme(&base) {
            return Err(self.invalid(format_args!("the @base {base:.200} is not an absolute IRI")));
        }
        self.make_room(base.len())?;
        // Under one that is invalid, each relative IRI is invalid where it is used.
        self.defaults.base = Iri::parse(base.to_string()).ok().map(Rc::new);
        Ok(())
    }

    fn set_vocabulary(&mut self, written: &Rc<str>) -> Result<()> {
        let vocabulary = self.expand(written, RelativeTo::VocabularyOrBase)?.filter(|iri| is_node(iri));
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
        let Some(base) = self.defaults.base.clone() else { return Ok(reference.clone()) };
        self.make_room(base.len() + reference.len())?;
        Ok(resolve_iri(&base, reference).map_or_else(|_| reference.clone(), |iri| iri.as_str().into()))
    }
}

/// What [`ActiveContext::leave`] goes back to.
#[must_use]
pub(super) struct Scope {
    mark: Mark,
    held_bytes: usize,
}

/// Whether these are all that a context may say of `@type` itself. None of it matters for RDF.
fn is_definition_of_type(entries: &Members) -> bool {
    !entries.is_empty()
        && entries.iter().all(|(key, value)| match (&**key, value) {
            ("@container", Json::String(container)) => &**container == "@set",
            ("@protected", Json::Boolean(_)) => true,
            _ => false,
        })
}

/// Whether `text` begins as an absolute IRI or the identifier of a blank node does.
pub(super) fn is_node(text: &str) -> bool {
    has_scheme(text) || text.starts_with("_:")
}

/// `text`, if it is one of JSON-LD's keywords.
pub(super) fn keyword(text: &str) -> Option<&'static str> {
    text.starts_with('@').then(|| KEYWORDS.into_iter().find(|&keyword| keyword == text))?
}

pub(super) fn has_form_of_keyword(text: &str) -> bool {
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
