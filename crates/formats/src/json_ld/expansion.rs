//! [Expansion](https://www.w3.org/TR/json-ld11-api/#expansion-algorithm). The numbers in comments are those of its steps.
//!
//! Its result has only what RDF keeps: no indexes and no directions, and sets are plain vectors.

use std::rc::Rc;

use hexad_model::{Result, rdf_1_2};

use super::context::{ActiveContext, Mark, RelativeTo, keyword};
use super::definition::{Coercion, Container, Term};
use super::json::{Json, Members};
use super::to_rdf::UNNAMED;

/// What an entry of a vector takes, while that is half empty and being moved.
const ENTRY_BYTES: usize = 3 * size_of::<Item>();
/// What a shared text takes besides its characters.
const TEXT_BYTES: usize = 32;

pub(super) enum Item {
    Node(Box<Node>),
    Literal(Json, Kind),
    List(Vec<Item>),
}

pub(super) enum Kind {
    Plain,
    Tagged(Rc<str>),
    Typed(Rc<str>),
    Json,
}

/// Its identifiers may be invalid, which costs only the statements that have them.
#[derive(Default)]
pub(super) struct Node {
    pub id: Option<Rc<str>>,
    pub types: Vec<Rc<str>>,
    pub properties: Vec<Property>,
    pub graph: Option<Vec<Item>>,
    pub included: Vec<Item>,
    /// Whether it has a key that an object which only stands for a graph does not, even one without values.
    has_more_than_graph: bool,
    has_index: bool,
    has_type: bool,
}

impl Node {
    fn is_graph_but_for_empty_type(&self) -> bool {
        let has_statements = !(self.types.is_empty() && self.properties.is_empty());
        self.graph.is_some() && self.has_type && !has_statements && self.id.is_none() && !self.has_index
    }
}

pub(super) struct Property {
    pub iri: Rc<str>,
    pub is_reverse: bool,
    pub values: Vec<Item>,
}

/// Only the first can be a list without being the member of another.
enum Expanded {
    One(Item),
    Array(Vec<Item>),
    Null,
}

impl Expanded {
    fn into_items(self) -> Vec<Item> {
        match self {
            Self::One(item) => vec![item],
            Self::Array(items) => items,
            Self::Null => Vec::new(),
        }
    }
}

/// Where an element stands: the specification's *active property*.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Place<'j> {
    /// At the top, or in a `@graph` or an `@included`.
    Free,
    Reverse,
    Under(&'j str),
    /// Directly in an index, identifier or type map, which has chosen the context.
    InMap(&'j str),
}

/// The entries of an object, and of those that are nested in it.
#[derive(Default)]
struct Entries<'j> {
    node: Node,
    /// The keywords that it has, with their values as they are written.
    keywords: Vec<(&'static str, &'j Json)>,
    /// Those of its `@list` or `@set`.
    members: Option<Expanded>,
}

impl<'j> Entries<'j> {
    fn get(&self, keyword: &str) -> Option<&'j Json> {
        self.keywords.iter().find(|(other, _)| *other == keyword).map(|(_, value)| *value)
    }

    fn has_only(&self, keywords: &[&str]) -> bool {
        self.node.properties.is_empty() && self.keywords.iter().all(|(keyword, _)| keywords.contains(keyword))
    }
}

/// Which keys a document has had so far, besides `@context`, `@graph` and `@id`. An empty graph is written with only those.
#[derive(Default)]
pub(super) struct Keys {
    pub has_known: bool,
    pub has_unknown: bool,
}

pub(super) struct Expander<'e, 'a, 'm> {
    pub context: &'e mut ActiveContext<'a, 'm>,
    pub keys: &'e mut Keys,
}

impl Expander<'_, '_, '_> {
    /// The items of a piece's default graph.
    pub fn document(&mut self, document: &Json) -> Result<Vec<Item>> {
        Ok(match self.element(document, Place::Free)? {
            // By the specification that makes it a named graph, and by the usual processors it does not.
            Expanded::One(Item::Node(node)) if node.is_graph_but_for_empty_type() => {
                return Err(self
                    .context
                    .invalid("an empty @type beside a top @graph is ambiguous; remove it"));
            }
            Expanded::One(Item::Node(node))
                if node.id.is_none() && !node.has_more_than_graph && !node.has_index =>
            {
                node.graph.unwrap_or_default()
            }
            other => other.into_items(),
        })
    }

    fn term_at(&mut self, place: Place<'_>) -> Result<Option<Rc<Term>>> {
        match place {
            Place::Under(key) | Place::InMap(key) => self.context.term(key),
            Place::Free | Place::Reverse => Ok(None),
        }
    }

    fn element(&mut self, element: &Json, place: Place<'_>) -> Result<Expanded> {
        self.context.keep(ENTRY_BYTES)?;
        let (scope, term) = (self.context.scope(), self.term_at(place)?);
        let expanded = match element {
            Json::Null => Expanded::Null,
            Json::Array(items) if place == Place::Free => Expanded::Array(self.free_items(items)?),
            Json::Array(items) => {
                let is_list = term.is_some_and(|term| term.meaning.container.has(Container::LIST));
                let mut all = Vec::with_capacity(items.len());
                for item in items.iter() {
                    match self.element(item, place)? {
                        Expanded::Array(members) if is_list => all.push(Item::List(members)),
                        other => all.extend(other.into_items()),
                    }
                }
                Expanded::Array(all)
            }
            Json::Object(members) => {
                // 7 to 9.
                if self.context.can_revert()
                    && !matches!(place, Place::InMap(_))
                    && self.is_new_node(members)?
                {
                    self.context.revert()?;
                }
                self.context.apply_property(term.as_deref())?;
                self.apply_context_of(element)?;
                self.object(members, place)?
            }
            _ => {
                self.keys.has_unknown |= place == Place::Free;
                self.context.apply_property(term.as_deref())?;
                let term = self.term_at(place)?;
                Expanded::One(self.scalar(element, term.as_deref())?)
            }
        };
        self.context.leave(scope);
        Ok(expanded)
    }

    /// Each node of a graph may repeat a large context, such as that of schema.org, which is then applied once.
    fn free_items(&mut self, items: &[Json]) -> Result<Vec<Item>> {
        let mut all = Vec::with_capacity(items.len());
        let is_shared = |one: &Json, other: &Json| {
            one.get("@context").is_some() && one.get("@context") == other.get("@context")
        };
        for neighbours in items.chunk_by(is_shared) {
            if let [only] = neighbours {
                all.extend(self.element(only, Place::Free)?.into_items());
                continue;
            }
            let shared = self.context.scope();
            self.context.revert()?;
            self.apply_context_of(&neighbours[0])?;
            for node in neighbours {
                let Json::Object(members) = node else { unreachable!("only an object has a context") };
                self.context.keep(ENTRY_BYTES)?;
                let scope = self.context.scope();
                all.extend(self.object(members, Place::Free)?.into_items());
                self.context.leave(scope);
            }
            self.context.leave(shared);
        }
        Ok(all)
    }

    fn apply_context_of(&mut self, object: &Json) -> Result<()> {
        object.get("@context").map_or(Ok(()), |context| self.context.apply_embedded(context))
    }

    /// Whether an object is neither a value nor only a reference.
    fn is_new_node(&mut self, members: &Members) -> Result<bool> {
        for (key, _) in members {
            match self.context.keyword_of(key)? {
                Some("@value") => return Ok(false),
                Some("@id") if members.len() == 1 => return Ok(false),
                _ => {}
            }
        }
        Ok(true)
    }

    /// [Value expansion](https://www.w3.org/TR/json-ld11-api/#value-expansion).
    fn scalar(&mut self, value: &Json, term: Option<&Term>) -> Result<Item> {
        let kind = match (value, term.map_or(&Coercion::None, |term| &term.meaning.coercion)) {
            (Json::String(text), Coercion::Identifier(relative_to)) => {
                let id = Some(self.identifier(text, *relative_to)?);
                return self.boxed(Node { id, ..Node::default() });
            }
            (_, Coercion::Json) => Kind::Json,
            (_, Coercion::Datatype(datatype)) => Kind::Typed(self.kept(datatype.clone())?),
            (_, Coercion::Language(language)) => self.tagged(language.clone())?,
            _ => self.tagged(self.context.default_language())?,
        };
        Ok(Item::Literal(value.clone(), kind))
    }

    /// An object whose own context has been applied: 10 to 19.
    fn object(&mut self, members: &Members, place: Place<'_>) -> Result<Expanded> {
        let before_types = self.context.mark();
        self.apply_types(members)?;
        let mut entries = Entries::default();
        self.entries(members, place, &before_types, &mut entries)?;

        if let Some(value) = entries.get("@value") {
            return self.value_object(value, entries);
        }
        if let Some(members) = entries.members.take() {
            let is_list = entries.has_only(&["@list", "@index"]);
            return match is_list || entries.has_only(&["@set", "@index"]) {
                true if is_list => Ok(Expanded::One(Item::List(members.into_items()))),
                true => Ok(members),
                false => Err(self.context.invalid("a @list or a @set can have only an @index beside it")),
            };
        }
        if entries.get("@language").is_some() && entries.has_only(&["@language"]) {
            return Ok(Expanded::Null);
        }
        entries.node.has_more_than_graph |= !entries.has_only(&["@graph", "@id", "@index", "@reverse"]);
        entries.node.has_type = entries.get("@type").is_some();
        entries.node.has_index = entries.get("@index").is_some();
        self.boxed(entries.node).map(Expanded::One)
    }

    /// 11. Each type is looked up before any of their contexts is applied.
    fn apply_types(&mut self, members: &Members) -> Result<()> {
        let mut scoped = Vec::new();
        for (key, types) in members {
            if self.context.keyword_of(key)? != Some("@type") {
                continue;
            }
            let first = scoped.len();
            for class in types.items() {
                if let Json::String(name) = class
                    && let Some(term) = self.context.term(name)?.filter(|term| term.context.is_some())
                {
                    self.context.hold(ENTRY_BYTES)?;
                    scoped.push((name, term));
                }
            }
            scoped[first..].sort_unstable_by_key(|(name, _)| *name);
        }
        scoped.iter().try_for_each(|(_, term)| self.context.apply_type(Some(term)))
    }

    /// 13 and 14.
    fn entries<'j>(
        &mut self,
        members: &'j Members,
        place: Place<'_>,
        before_types: &Mark,
        entries: &mut Entries<'j>,
    ) -> Result<()> {
        for (key, value) in members.iter().filter(|(key, _)| &**key != "@context") {
            self.context.refuse_rdf_1_2(key)?;
            let iri = self.context.expand(key, RelativeTo::Vocabulary)?;
            match (iri.as_deref().and_then(keyword), iri) {
                (Some(keyword), _) if place == Place::Reverse => {
                    return Err(self
                        .context
                        .invalid(format_args!("a @reverse cannot have {keyword} as a key")));
                }
                (Some("@nest"), _) => self.nested(key, value, place, before_types, entries)?,
                (Some(keyword), _) => self.keyword(keyword, value, place, before_types, entries)?,
                (None, Some(iri)) if iri.contains(':') => {
                    self.keys.has_known |= *value != Json::Null || iri == *key;
                    self.keys.has_unknown |= *value == Json::Null;
                    self.property(key, iri, value, &mut entries.node)?;
                }
                // A key that no context maps is not part of the graph, and nor is what is below it.
                (None, _) => {
                    self.keys.has_unknown = true;
                    // A null, as the value or in the context, drops it on purpose.
                    if *value != Json::Null && self.context.term(key)?.is_none() {
                        self.context.meter.note_unmapped_key(key);
                    }
                }
            }
        }
        Ok(())
    }

    fn nested<'j>(
        &mut self,
        key: &str,
        value: &'j Json,
        place: Place<'_>,
        before_types: &Mark,
        entries: &mut Entries<'j>,
    ) -> Result<()> {
        let (scope, term) = (self.context.scope(), self.context.term(key)?);
        self.context.apply_property(term.as_deref())?;
        for nested in value.items() {
            let had_value = entries.get("@value").is_some();
            if let Json::Object(members) = nested {
                self.entries(members, place, before_types, entries)?;
            }
            if !matches!(nested, Json::Object(_)) || !had_value && entries.get("@value").is_some() {
                return Err(self.context.invalid("a @nest must hold objects that have no @value"));
            }
        }
        self.context.leave(scope);
        Ok(())
    }

    /// 13.4.
    fn keyword<'j>(
        &mut self,
        keyword: &'static str,
        value: &'j Json,
        place: Place<'_>,
        before_types: &Mark,
        entries: &mut Entries<'j>,
    ) -> Result<()> {
        self.keys.has_known |= !matches!(keyword, "@graph" | "@id");
        let is_repeated = entries.get(keyword).is_some();
        if is_repeated && !matches!(keyword, "@included" | "@type") {
            return Err(self.context.invalid(format_args!("two keys of an object stand for {keyword}")));
        }
        let node = &mut entries.node;
        match (keyword, value) {
            ("@id", Json::String(id)) => node.id = Some(self.identifier(id, RelativeTo::Base)?),
            ("@id", Json::Object(_)) => {
                return Err(self.context.invalid(rdf_1_2::refusal("an object as an @id")));
            }
            ("@type", _) => {
                let scope = self.context.scope();
                self.context.restore(before_types)?;
                for class in value.items() {
                    let Json::String(name) = class else {
                        return Err(self.context.invalid("a @type must be a string"));
                    };
                    node.types.push(match self.context.keyword_of(name)? {
                        Some(json @ "@json") => self.kept(json.into())?,
                        _ => self.identifier(name, RelativeTo::VocabularyOrBase)?,
                    });
                    self.context.keep(ENTRY_BYTES)?;
                }
                self.context.leave(scope);
            }
            ("@graph", _) => node.graph = Some(self.element(value, Place::Free)?.into_items()),
            ("@included", _) => {
                let nodes = self.element(value, Place::Free)?.into_items();
                if !nodes.iter().all(|item| matches!(item, Item::Node(_))) {
                    return Err(self.context.invalid("an @included must hold nodes"));
                }
                node.included.extend(nodes);
            }
            ("@list" | "@set", _) => entries.members = Some(self.members(keyword, value, place)?),
            ("@reverse", Json::Object(_)) => {
                if let Expanded::One(Item::Node(reversed)) = self.element(value, Place::Reverse)? {
                    let turned =
                        |property: Property| Property { is_reverse: !property.is_reverse, ..property };
                    node.properties.extend(reversed.properties.into_iter().map(turned));
                }
            }
            ("@direction", Json::String(_)) => self.context.check_direction(value)?,
            ("@language" | "@index", Json::String(_)) | ("@value", _) => {}
            ("@reverse", _) => return Err(self.context.invalid("a @reverse must be an object")),
            ("@id" | "@language" | "@index" | "@direction", _) => {
                return Err(self.context.invalid(format_args!("the value of {keyword} must be a string")));
            }
            // The others mean something only in a context.
            _ => self.context.meter.note_unmapped_key(keyword),
        }
        entries.keywords.extend((!is_repeated).then_some((keyword, value)));
        Ok(())
    }

    /// 13.4.11 and 13.4.12: the `value` of a `@list` or a `@set`. What is ambiguous is told by what it expands to.
    fn members(&mut self, keyword: &str, value: &Json, place: Place<'_>) -> Result<Expanded> {
        let place = if let Place::InMap(key) = place { Place::Under(key) } else { place };
        let has_lists = self.term_at(place)?.is_some_and(|term| term.meaning.container.has(Container::LIST));
        if let ("@list", Json::Array(items), false) = (keyword, value, has_lists) {
            let mut all = Vec::with_capacity(items.len());
            for item in items.iter() {
                match self.element(item, place)? {
                    // The specification flattens it, and the usual processors make a list of lists.
                    Expanded::Array(_) => {
                        return Err(self.context.invalid(
                            "a @set or an array in a @list is ambiguous; write a list in a list with @list",
                        ));
                    }
                    other => all.extend(other.into_items()),
                }
            }
            return Ok(Expanded::Array(all));
        }
        match self.element(value, place)? {
            // The specification makes an empty list of it, and the usual processors a blank node.
            Expanded::Null => Err(self
                .context
                .invalid(format_args!("a {keyword} that stands for null is ambiguous; write []"))),
            members => Ok(members),
        }
    }

    /// 15.
    fn value_object(&mut self, value: &Json, entries: Entries<'_>) -> Result<Expanded> {
        if !entries.has_only(&["@value", "@type", "@index"])
            && !entries.has_only(&["@value", "@language", "@direction", "@index"])
        {
            return Err(self
                .context
                .invalid("a @value can have only a @type or a @language, and an @index, beside it"));
        }
        let kind = match (entries.get("@type"), &entries.node.types[..], entries.get("@language"), value) {
            (Some(Json::String(_)), [datatype], ..) if &**datatype == "@json" => Kind::Json,
            (.., Json::Null) => return Ok(Expanded::Null),
            (.., Json::Array(_) | Json::Object(_)) => {
                return Err(self
                    .context
                    .invalid("a @value can be an array or an object only if its @type is @json"));
            }
            (Some(Json::String(_)), [datatype], ..) => Kind::Typed(datatype.clone()),
            (Some(_), ..) => return Err(self.context.invalid("the @type of a @value must be one string")),
            (None, _, Some(Json::String(language)), Json::String(_)) => {
                let language = self.context.lower_case(language)?;
                self.tagged(Some(language))?
            }
            (None, _, Some(_), _) => return Err(self.context.invalid("only a string can have a @language")),
            (None, _, None, _) => Kind::Plain,
        };
        Ok(Expanded::One(Item::Literal(value.clone(), kind)))
    }

    /// 13.5 to 13.14.
    fn property(&mut self, key: &str, iri: Rc<str>, value: &Json, node: &mut Node) -> Result<()> {
        let term = self.context.term(key)?.unwrap_or_default();
        let container = term.meaning.container;
        let expanded = match value {
            _ if term.meaning.coercion == Coercion::Json => {
                self.context.keep(ENTRY_BYTES)?;
                Expanded::One(Item::Literal(value.clone(), Kind::Json))
            }
            Json::Object(members) if container.has(Container::LANGUAGE) => {
                Expanded::Array(self.language_map(members)?)
            }
            Json::Object(members) if container.is_map() => Expanded::Array(self.map(key, &term, members)?),
            _ => self.element(value, Place::Under(key))?,
        };
        let values = match expanded {
            Expanded::Null => return Ok(()),
            Expanded::One(list @ Item::List(_)) if container.has(Container::LIST) => vec![list],
            _ if container.has(Container::LIST) => {
                self.context.keep(ENTRY_BYTES)?;
                vec![Item::List(expanded.into_items())]
            }
            _ if container.has(Container::GRAPH) && !container.is_map() => expanded
                .into_items()
                .into_iter()
                .map(|item| self.in_new_graph(item))
                .collect::<Result<_>>()?,
            _ => expanded.into_items(),
        };
        self.add(node, iri, term.meaning.is_reverse, values)
    }

    fn add(&mut self, node: &mut Node, iri: Rc<str>, is_reverse: bool, values: Vec<Item>) -> Result<()> {
        self.context.keep(ENTRY_BYTES)?;
        node.properties.push(Property { iri: self.kept(iri)?, is_reverse, values });
        node.has_more_than_graph = true;
        Ok(())
    }

    /// 13.7.
    fn language_map(&mut self, members: &Members) -> Result<Vec<Item>> {
        let mut all = Vec::new();
        for (key, texts) in members {
            let is_none = self.context.keyword_of(key)? == Some("@none");
            let language = Some(self.context.lower_case(key)?).filter(|_| !is_none);
            for text in texts.items().iter().filter(|text| **text != Json::Null) {
                if !matches!(text, Json::String(_)) {
                    return Err(self.context.invalid("a language map must have strings as its values"));
                }
                self.context.keep(ENTRY_BYTES)?;
                all.push(Item::Literal(text.clone(), self.tagged(language.clone())?));
            }
        }
        Ok(all)
    }

    /// 13.8: a map of indexes, identifiers or types, under the `term` that `key` is.
    fn map(&mut self, key: &str, term: &Term, members: &Members) -> Result<Vec<Item>> {
        let (container, mut all) = (term.meaning.container, Vec::new());
        for (index, values) in members {
            let scope = self.context.scope();
            if container.has(Container::TYPE) {
                self.context.revert()?;
                let class = self.context.term(index)?;
                self.context.apply_type(class.as_deref())?;
            }
            let items = self.element(values, Place::InMap(key))?.into_items();
            self.context.leave(scope);

            let is_meaningless = container.has(Container::INDEX) && term.meaning.index.is_none()
                || self.context.keyword_of(index)? == Some("@none");
            for mut item in items {
                let is_graph =
                    matches!(&item, Item::Node(node) if node.graph.is_some() && !node.has_more_than_graph);
                if container.has(Container::GRAPH) && !is_graph {
                    item = self.in_new_graph(item)?;
                }
                match &mut item {
                    _ if is_meaningless => {}
                    Item::Node(node) => self.add_index(index, term, node)?,
                    _ => {
                        return Err(self
                            .context
                            .invalid(format_args!("the map {key:.200} can hold only nodes")));
                    }
                }
                self.context.keep(ENTRY_BYTES)?;
                all.push(item);
            }
        }
        Ok(all)
    }

    /// Gives a node what its `index` in a map says of it.
    fn add_index(&mut self, index: &Rc<str>, map: &Term, node: &mut Node) -> Result<()> {
        let scope = self.context.scope();
        if let Some(property) = &map.meaning.index {
            let (iri, term) =
                (self.identifier(property, RelativeTo::Vocabulary)?, self.context.term(property)?);
            let value = self.scalar(&Json::String(index.clone()), term.as_deref())?;
            self.context.keep(ENTRY_BYTES)?;
            self.add(node, iri, false, vec![value])?;
        } else if map.meaning.container.has(Container::TYPE) {
            self.context.keep(ENTRY_BYTES)?;
            node.types.push(self.identifier(index, RelativeTo::VocabularyOrBase)?);
        } else if node.id.is_none() {
            node.id = Some(self.identifier(index, RelativeTo::Base)?);
        }
        self.context.leave(scope);
        Ok(())
    }

    fn in_new_graph(&mut self, item: Item) -> Result<Item> {
        self.context.keep(ENTRY_BYTES)?;
        self.boxed(Node { graph: Some(vec![item]), ..Node::default() })
    }

    fn boxed(&mut self, node: Node) -> Result<Item> {
        // Its vectors begin with room for four entries.
        let spare_bytes = if node.properties.is_empty() { 0 } else { size_of::<Property>() };
        self.context.keep(size_of::<Node>() + spare_bytes)?;
        Ok(Item::Node(Box::new(node)))
    }

    fn tagged(&mut self, language: Option<Rc<str>>) -> Result<Kind> {
        language.map_or(Ok(Kind::Plain), |language| self.kept(language).map(Kind::Tagged))
    }

    /// Counts a text that outlasts the scope in which it was made.
    fn kept(&mut self, text: Rc<str>) -> Result<Rc<str>> {
        self.context.keep(TEXT_BYTES + text.len()).map(|()| text)
    }

    /// The node that `text` stands for. If there is none, the result is an invalid IRI that says so.
    fn identifier(&mut self, text: &Rc<str>, relative_to: RelativeTo) -> Result<Rc<str>> {
        let node = match self.context.expand(text, relative_to)? {
            Some(node) if keyword(&node).is_none() && !node.starts_with(UNNAMED) => node,
            _ => self.context.join("what stands for no IRI: ", text)?,
        };
        self.kept(node)
    }
}
