//! Upper bounds on the memory and the work that the library takes for one piece.
//!
//! Three things can make those far larger than the text. A term's IRI may be built on another's, and is then repeated
//! in every quad. A subject's IRI is repeated in each of its quads too. And the whole active context is copied
//! whenever another context is applied, which a term with a context of its own causes each time that it is used.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use hexad_model::{Error, Result};
use json_event_parser::{JsonEvent, SliceJsonParser, WriterJsonSerializer};
use oxiri::Iri;

use super::departures::Departures;
use super::pieces::{DEPTH_MAX, Piece};
use crate::RemoteContext;
use crate::meter::Meter;

/// What our own tree, and the tables that are made from it, may take for each byte of text.
const TREE_BYTES_PER_BYTE: usize = 64;
/// What the library keeps for a key or a value: its events before and after expansion, and up to two quads.
const VALUE_BYTES: usize = 1200;
/// It is also buffered once for each object around it, and again in expanded form if that object has no `@id`.
const VALUE_BYTES_PER_OBJECT: usize = 128;
const VALUE_BYTES_PER_BLANK_NODE: usize = 1024;
/// How many IRIs those hold.
const IRIS_PER_VALUE: usize = 6;
/// What the library keeps for a key or a value of a context, in each copy of it, besides IRIs.
const DEFINITION_BYTES: usize = 400;
/// The library recurses when one term is defined by another.
const DEFINITION_DEPTH_MAX: usize = 32;
const REMOTE_CONTEXTS_MAX: usize = 4096;
/// The library refuses remote contexts that refer to each other more deeply.
const REMOTE_DEPTH_MAX: usize = 8;

pub(super) struct Cost {
    pub memory_bytes: usize,
    pub work_bytes: usize,
    /// The text of all the contexts.
    pub context_bytes: usize,
    /// Whether the piece has data that only a context could give a meaning, and no context.
    pub is_plain_json: bool,
}

/// Unlike the usual trees of JSON, it keeps keys that are repeated, as the library does.
pub(super) enum Json {
    String(String),
    Array(Vec<Json>),
    Object(Vec<(String, Json)>),
    /// A number, a boolean or null, as it is written.
    Other(String),
}

impl Json {
    fn parse(text: &[u8]) -> Result<Self, String> {
        let mut parser = SliceJsonParser::new(text);
        let first = parser.parse_next().map_err(|error| error.to_string())?;
        Self::parse_from(first, &mut parser, 0)
    }

    fn parse_from<'a>(
        first: JsonEvent<'a>,
        parser: &mut SliceJsonParser<'a>,
        depth: usize,
    ) -> Result<Self, String> {
        let next = |parser: &mut SliceJsonParser<'a>| parser.parse_next().map_err(|error| error.to_string());
        Ok(match first {
            _ if depth > DEPTH_MAX => return Err(format!("it is nested more than {DEPTH_MAX} deep")),
            JsonEvent::StartArray => {
                let mut items = Vec::new();
                loop {
                    match next(parser)? {
                        JsonEvent::EndArray => break Self::Array(items),
                        first => items.push(Self::parse_from(first, parser, depth + 1)?),
                    }
                }
            }
            JsonEvent::StartObject => {
                let mut members = Vec::new();
                while let JsonEvent::ObjectKey(key) = next(parser)? {
                    members.push((key.into_owned(), Self::parse_from(next(parser)?, parser, depth + 1)?));
                }
                Self::Object(members)
            }
            JsonEvent::String(text) => Self::String(text.into_owned()),
            JsonEvent::Number(text) => Self::Other(text.into_owned()),
            JsonEvent::Boolean(value) => Self::Other(value.to_string()),
            _ => Self::Other("null".into()),
        })
    }

    fn write(&self, out: &mut WriterJsonSerializer<Vec<u8>>) -> std::io::Result<()> {
        match self {
            Self::String(text) => out.serialize_event(JsonEvent::String(text.into())),
            // A number's text is written unchanged, so this serves for booleans and null too.
            Self::Other(text) => out.serialize_event(JsonEvent::Number(text.into())),
            Self::Array(items) => {
                out.serialize_event(JsonEvent::StartArray)?;
                items.iter().try_for_each(|item| item.write(out))?;
                out.serialize_event(JsonEvent::EndArray)
            }
            Self::Object(members) => {
                out.serialize_event(JsonEvent::StartObject)?;
                for (key, value) in members {
                    out.serialize_event(JsonEvent::ObjectKey(key.into()))?;
                    value.write(out)?;
                }
                out.serialize_event(JsonEvent::EndObject)
            }
        }
    }
}

/// The contexts that have been fetched for one document, by the URLs that it names.
#[derive(Default)]
pub(super) struct RemoteContexts {
    pub documents: Arc<HashMap<String, Arc<RemoteContext>>>,
}

impl RemoteContexts {
    fn get(&mut self, url: &str, meter: &mut Meter<'_>) -> Result<Arc<RemoteContext>> {
        if !self.documents.contains_key(url) {
            if self.documents.len() == REMOTE_CONTEXTS_MAX {
                return Err(Error::OverBudget(format!(
                    "the document has over {REMOTE_CONTEXTS_MAX} remote contexts"
                )));
            }
            let context = meter.fetch_context(url)?;
            meter.hold(context.text.capacity() + context.url.len() + url.len() + DEFINITION_BYTES)?;
            Arc::make_mut(&mut self.documents).insert(url.to_owned(), Arc::new(context));
        }
        Ok(self.documents[url].clone())
    }
}

/// What all the contexts of a piece say of one term, or of `@vocab` or `@base`.
#[derive(Default)]
struct Term {
    /// The longest of the strings that define it.
    own_bytes: usize,
    /// The terms that those strings may be built on.
    built_on: HashSet<String>,
    is_id: bool,
    /// How many contexts are applied each time that it is used.
    applications: usize,
}

/// All the contexts of a piece, wherever in it they apply.
struct Contexts<'a, 'm> {
    remote: &'a mut RemoteContexts,
    meter: &'a mut Meter<'m>,
    departures: &'a mut Departures,
    /// The memory for the trees of the piece and of the remote contexts so far.
    tree_bytes: usize,
    terms: HashMap<String, Term>,
    /// For each remote context, how many contexts are applied when it is.
    applications_of_remote: HashMap<String, usize>,
    /// The keys and values, their text, and the longest URL.
    values: usize,
    text_bytes: usize,
    url_bytes: usize,
    /// The values of `@vocab` and `@base` that are appended to the ones before.
    relative_bytes: usize,
}

impl Contexts<'_, '_> {
    /// Finds the contexts in data. Gives how many are applied because they are written there.
    fn find(&mut self, data: &Json, base: Option<&Iri<String>>, depth: usize) -> Result<usize> {
        let mut applications = 0_usize;
        let children: Vec<(bool, &Json)> = match data {
            Json::Array(items) => items.iter().map(|item| (false, item)).collect(),
            Json::Object(members) => members.iter().map(|(key, value)| (key == "@context", value)).collect(),
            _ => Vec::new(),
        };
        for (is_context, child) in children {
            let more =
                if is_context { self.add(child, base, depth)? } else { self.find(child, base, depth)? };
            applications = applications.saturating_add(more);
        }
        Ok(applications)
    }

    /// Notes the value of a `@context`. Gives how many contexts are applied when it is.
    fn add(&mut self, context: &Json, base: Option<&Iri<String>>, depth: usize) -> Result<usize> {
        let mut applications = 1_usize;
        self.values += 1;
        match context {
            Json::String(url) => applications = self.add_remote(url, base, depth)?.saturating_add(1),
            Json::Array(contexts) => {
                for context in contexts {
                    applications = applications.saturating_add(self.add(context, base, depth)?);
                }
            }
            Json::Object(members) => {
                for (name, value) in members {
                    let more = match name.as_str() {
                        "@import" => self.add(value, base, depth)?,
                        _ => self.add_term(name, value, base, depth)?,
                    };
                    applications = applications.saturating_add(more);
                }
            }
            Json::Other(text) => self.text_bytes += text.len(),
        }
        Ok(applications)
    }

    fn add_remote(&mut self, url: &str, base: Option<&Iri<String>>, depth: usize) -> Result<usize> {
        self.text_bytes += url.len();
        let resolved = base.map_or_else(|| Iri::parse(url.to_owned()), |base| base.resolve(url));
        // The library reports a URL that is invalid, if it ever needs it.
        let Ok(url) = resolved.map(Iri::into_inner) else { return Ok(0) };
        self.meter.work(url.len())?;
        if let Some(&applications) = self.applications_of_remote.get(&url) {
            return Ok(applications);
        }
        if depth == REMOTE_DEPTH_MAX {
            return Ok(0);
        }
        let document = self.remote.get(&url, self.meter)?;
        self.tree_bytes += TREE_BYTES_PER_BYTE * document.text.len() + url.len();
        self.meter.hold_briefly(self.tree_bytes)?;
        self.url_bytes = self.url_bytes.max(document.url.len());
        let unreadable = |problem| Error::Invalid(format!("the context {url} is not JSON: {problem}"));
        let tree = Json::parse(&document.text).map_err(unreadable)?;
        self.departures.note(&tree, false);
        // Contexts may refer to each other.
        self.applications_of_remote.insert(url.clone(), 0);
        let applications = self.find(&tree, Iri::parse(document.url.clone()).ok().as_ref(), depth + 1)?;
        self.applications_of_remote.insert(url, applications);
        Ok(applications)
    }

    /// A term's own context is also applied once where the term is defined, in order to check it.
    fn add_term(
        &mut self,
        name: &str,
        definition: &Json,
        base: Option<&Iri<String>>,
        depth: usize,
    ) -> Result<usize> {
        self.count(name, &Json::Other(String::new()));
        let mut applications = 0_usize;
        self.note_string(name, name);
        match definition {
            Json::Object(members) => {
                for (key, value) in members {
                    match (key.as_str(), value) {
                        ("@context", _) => {
                            applications = applications.saturating_add(self.add(value, base, depth)?)
                        }
                        ("@id" | "@reverse" | "@type" | "@index", Json::String(text)) => {
                            self.count(key, value);
                            self.note_string(name, text);
                        }
                        _ => self.count(key, value),
                    }
                }
            }
            _ => {
                self.count("", definition);
                if let Json::String(text) = definition {
                    self.note_string(name, text);
                }
            }
        }
        let term = self.terms.entry(name.to_owned()).or_default();
        term.applications = term.applications.max(applications);
        Ok(applications)
    }

    fn count(&mut self, key: &str, value: &Json) {
        self.values += 1;
        self.text_bytes += key.len();
        match value {
            Json::String(text) => self.text_bytes += text.len(),
            Json::Other(text) => self.text_bytes += text.len(),
            Json::Array(items) => items.iter().for_each(|item| self.count("", item)),
            Json::Object(members) => members.iter().for_each(|(key, value)| self.count(key, value)),
        }
    }

    /// Notes a string from which an IRI of the term `name` may be made.
    fn note_string(&mut self, name: &str, text: &str) {
        let term = self.terms.entry(name.to_owned()).or_default();
        term.own_bytes = term.own_bytes.max(text.len());
        term.is_id |= text == "@id";
        let built_on = match text.split_once(':') {
            _ if text.starts_with('@') || name == "@language" => None,
            Some((_, rest)) if rest.starts_with("//") => None,
            Some((prefix, _)) => Some(prefix),
            None => Some(text),
        };
        term.built_on.extend(built_on.filter(|other| *other != name).map(str::to_owned));
        if matches!(name, "@vocab" | "@base") && built_on.is_some() {
            self.relative_bytes += text.len();
        }
    }
}

/// The longest that a term's IRI can be, apart from the vocabulary and the base, and whether it may stand for `@id`.
/// `None` if it is built on too long a chain of terms, or on itself.
fn expand<'t>(
    terms: &'t HashMap<String, Term>,
    name: &'t str,
    depth: usize,
    known: &mut HashMap<&'t str, Expansion>,
) -> Option<Expansion> {
    let Some(term) = terms.get(name) else { return Some(Expansion::default()) };
    if let Some(&expansion) = known.get(name) {
        return Some(expansion);
    }
    let mut expansion = Expansion { bytes: term.own_bytes, is_id: term.is_id, depth: 0 };
    for other in &term.built_on {
        let other = expand(terms, other, Some(depth + 1).filter(|&it| it <= DEFINITION_DEPTH_MAX)?, known)?;
        expansion.bytes = expansion.bytes.max(term.own_bytes + other.bytes);
        expansion.is_id |= other.is_id;
        expansion.depth = expansion.depth.max(other.depth + 1);
    }
    known.insert(name, expansion);
    (expansion.depth <= DEFINITION_DEPTH_MAX).then_some(expansion)
}

#[derive(Clone, Copy, Default)]
struct Expansion {
    bytes: usize,
    is_id: bool,
    /// The length of the longest chain of terms that it is built on.
    depth: usize,
}

/// The size of a piece's data.
#[derive(Default)]
struct Data {
    values: usize,
    /// What the objects around the values buffer.
    buffered_bytes: usize,
    depth: usize,
    /// The longest key, or value that may be a subject.
    name_bytes: usize,
    applications: usize,
    /// Whether it has a key that is not a keyword, or a value outside any object.
    has_plain_data: bool,
}

/// Where in a piece a value is.
#[derive(Clone, Copy, Default)]
struct Place<'a> {
    key: &'a str,
    depth: usize,
    /// What the objects around it buffer for each value.
    buffered_bytes: usize,
}

impl Data {
    fn add(
        &mut self,
        value: &Json,
        place: Place<'_>,
        terms: &HashMap<String, Term>,
        known: &HashMap<&str, Expansion>,
    ) {
        let applications_of = |name: &str| terms.get(name).map_or(0, |term| term.applications);
        let is_id = |key: &str| key == "@id" || known.get(key).is_some_and(|term| term.is_id);
        self.values += 1;
        self.has_plain_data |= place.key.is_empty() && matches!(value, Json::String(_) | Json::Other(_));
        self.buffered_bytes += place.buffered_bytes;
        self.depth = self.depth.max(place.depth);
        self.applications = self.applications.saturating_add(applications_of(place.key));
        let inside = Place { depth: place.depth + 1, ..place };
        match value {
            Json::String(text) => {
                // It may be a type, which can have a context too.
                self.applications = self.applications.saturating_add(applications_of(text));
                if is_id(place.key) {
                    self.name_bytes = self.name_bytes.max(text.len());
                }
            }
            Json::Array(items) => items.iter().for_each(|item| self.add(item, inside, terms, known)),
            Json::Object(members) => {
                // An alias of `@id` does not count, since it may not apply here.
                let is_named = |(key, id): &(String, Json)| {
                    key == "@id" && matches!(id, Json::String(id) if !id.starts_with('@'))
                };
                let own_bytes = if members.iter().any(is_named) {
                    VALUE_BYTES_PER_OBJECT
                } else {
                    VALUE_BYTES_PER_BLANK_NODE
                };
                for (key, value) in members.iter().filter(|(key, _)| key != "@context") {
                    self.name_bytes = self.name_bytes.max(key.len());
                    self.has_plain_data |= !key.starts_with('@');
                    self.add(
                        value,
                        Place { key, buffered_bytes: place.buffered_bytes + own_bytes, ..inside },
                        terms,
                        known,
                    );
                }
            }
            Json::Other(_) => {}
        }
    }
}

/// Also fetches the remote contexts that the piece names, checks the piece for `departures`, and removes its unmapped keys.
pub(super) fn of(
    piece: &mut Piece,
    base: Option<&Iri<String>>,
    remote: &mut RemoteContexts,
    departures: &mut Departures,
    meter: &mut Meter<'_>,
) -> Result<Cost> {
    let tree_bytes = TREE_BYTES_PER_BYTE * piece.text.len();
    meter.hold_briefly(tree_bytes)?;
    let mut tree = Json::parse(&piece.text).map_err(|problem| piece.error(problem))?;
    let base_bytes = base.map_or(0, |base| base.as_str().len());
    let mut contexts = Contexts {
        remote,
        meter,
        departures,
        tree_bytes,
        terms: HashMap::new(),
        applications_of_remote: HashMap::new(),
        values: 0,
        text_bytes: 0,
        url_bytes: base_bytes,
        relative_bytes: 0,
    };
    let mut data = Data { applications: contexts.find(&tree, base, 0)?, ..Data::default() };
    contexts.departures.note(&tree, false);
    contexts.departures.check_piece(&tree).map_err(|problem| piece.error(problem))?;
    let mut known = HashMap::new();
    for name in contexts.terms.keys() {
        let too_deep = || {
            piece.error(format!(
                "terms are defined by each other over {DEFINITION_DEPTH_MAX} deep, or in a circle"
            ))
        };
        expand(&contexts.terms, name, 0, &mut known).ok_or_else(too_deep)?;
    }
    data.add(&tree, Place::default(), &contexts.terms, &known);
    if contexts.departures.keys.remove_unmapped(&mut tree) {
        let mut text = WriterJsonSerializer::new(Vec::new());
        tree.write(&mut text)?;
        piece.text = text.finish()?;
    }

    // On the way to any value, at most two contexts are applied for each level, and a few for remote ones.
    let nested_applications = data.applications.min(2 * data.depth + REMOTE_DEPTH_MAX);
    // A context that is written in place applies once on that way, and others may apply again and again.
    let has_scoped_contexts = contexts.terms.values().any(|term| term.applications > 0);
    let may_repeat = has_scoped_contexts || !contexts.applications_of_remote.is_empty();
    let relative_bytes = contexts.relative_bytes * if may_repeat { nested_applications } else { 1 };
    let bytes_of = |name| known.get(name).map_or(0, |term| term.bytes);
    let start_bytes = bytes_of("@vocab") + bytes_of("@base") + base_bytes + relative_bytes;
    let iri_bytes = start_bytes + known.values().map(|term| term.bytes).max().unwrap_or(0);
    let context_copy_bytes =
        contexts.values * (DEFINITION_BYTES + iri_bytes + contexts.url_bytes) + contexts.text_bytes;
    let value_bytes = VALUE_BYTES + IRIS_PER_VALUE * (iri_bytes + data.name_bytes);
    let data_bytes = data.values * value_bytes + data.buffered_bytes + 6 * piece.text.len();
    // A context that does not propagate, such as a type's, keeps a copy of the one before it.
    let may_keep_previous = has_scoped_contexts || contexts.terms.contains_key("@propagate");
    let copies = nested_applications * if may_keep_previous { 2 } else { 1 };
    // The library also holds the contexts as they are written, and as it has fetched them.
    let memory_bytes = data_bytes.saturating_add(context_copy_bytes.saturating_mul(copies + 2));
    let copied_bytes = data.applications.saturating_mul(contexts.text_bytes);
    Ok(Cost {
        memory_bytes,
        work_bytes: copied_bytes.saturating_add(data.values * (iri_bytes + data.name_bytes)),
        context_bytes: contexts.text_bytes,
        is_plain_json: data.has_plain_data && data.applications == 0,
    })
}
