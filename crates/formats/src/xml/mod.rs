//! An XML document as a stream of [`Event`]s, with its entities expanded and its names resolved.
//!
//! `quick-xml` cuts the text into tokens, and leaves the rest of XML to its caller: encodings and line breaks
//! (`input`), the DTD (`entities`), and the rule that a document is exactly one whole element. Namespaces are
//! kept here too, since their values may hold entities. All of it is counted by the [`Meter`].

pub(crate) mod canonical;
mod entities;
mod input;

use std::collections::{HashMap, HashSet};
use std::io::{Chain, Cursor, Read};
use std::rc::Rc;

use hexad_model::{Error, Result, is_xml_name};
use quick_xml::Reader;
use quick_xml::events::{BytesStart, Event as Token};

use self::entities::{Entities, Replacement};
use self::input::Input;
pub use self::input::{encoding_named, in_declared_charset, is_latin1};
use crate::document::BYTE_ORDER_MARK;
use crate::meter::Meter;

pub(crate) const XML_NAMESPACE: &str = "http://www.w3.org/XML/1998/namespace";
/// RDF 1.2 takes the attribute for a text's direction from here.
pub(crate) const ITS_NAMESPACE: &str = "http://www.w3.org/2005/11/its";
/// What an attribute, a declaration or an open element takes besides its text.
pub(crate) const ENTRY_BYTES: usize = 256;

pub(crate) enum Event {
    Start(Element),
    End,
    /// Some character data. The text of one element may come in many pieces.
    Text(String),
    Comment(String),
    Instruction(String),
}

pub(crate) struct Element {
    pub name: Name,
    /// Without the declarations of namespaces, and sorted by namespace and local name.
    pub attributes: Vec<(Name, String)>,
}

pub(crate) struct Name {
    /// As it is written, with its prefix.
    pub qualified: String,
    /// Empty if it has none.
    pub namespace: Rc<str>,
}

impl Name {
    pub fn prefix(&self) -> &str {
        self.qualified.split_once(':').map_or("", |(prefix, _)| prefix)
    }

    pub fn local(&self) -> &str {
        self.qualified.split_once(':').map_or(&self.qualified, |(_, local)| local)
    }
}

/// The prefixes that are in scope.
#[derive(Default)]
struct Namespaces {
    current: HashMap<String, Rc<str>>,
    /// For each open element, the prefixes that it declared and what they meant before.
    shadowed: Vec<Vec<(String, Option<Rc<str>>)>>,
}

impl Namespaces {
    fn enter(&mut self) {
        self.shadowed.push(Vec::new());
    }

    fn declare(&mut self, prefix: &str, namespace: Rc<str>) {
        let before = self.current.insert(prefix.to_owned(), namespace);
        self.shadowed.last_mut().expect("an element is open").push((prefix.to_owned(), before));
    }

    fn leave(&mut self) {
        for (prefix, before) in self.shadowed.pop().into_iter().flatten().rev() {
            match before {
                Some(namespace) => self.current.insert(prefix, namespace),
                None => self.current.remove(&prefix),
            };
        }
    }

    fn get(&self, prefix: &str) -> Option<Rc<str>> {
        self.current.get(prefix).cloned().or_else(|| match prefix {
            "" => Some(Rc::default()),
            "xml" => Some(XML_NAMESPACE.into()),
            _ => None,
        })
    }
}

/// A byte order mark, and then an entity's replacement text.
type EntityText = Chain<&'static [u8], Cursor<Rc<[u8]>>>;

/// An entity whose replacement text is being read in place of the document.
struct OpenEntity {
    tokens: Reader<EntityText>,
    /// How many elements were open at its start. As many must be open at its end.
    depth: usize,
}

pub(crate) struct XmlReader<'a, R> {
    tokens: Reader<Input<'a, R>>,
    buffer: Vec<u8>,
    entities: Entities,
    open_entities: Vec<OpenEntity>,
    namespaces: Namespaces,
    /// For each open element, the memory that is held until it ends.
    open_bytes: Vec<usize>,
    /// The memory of the last event, which is held until the next.
    event_bytes: usize,
    has_root: bool,
}

impl<'a, R: Read> XmlReader<'a, R> {
    pub fn new(bytes: R, meter: Meter<'a>) -> Result<Self> {
        Ok(Self {
            tokens: tokenizer(Input::new(bytes, meter)?),
            buffer: Vec::new(),
            entities: Entities::default(),
            open_entities: Vec::new(),
            namespaces: Namespaces::default(),
            open_bytes: Vec::new(),
            event_bytes: 0,
            has_root: false,
        })
    }

    /// Reads on where a character is not allowed: a control character stays, and what is no character becomes U+FFFD.
    pub fn taking_any_character(mut self) -> Self {
        self.tokens.get_mut().takes_any_character = true;
        self
    }

    pub fn has_replaced(&self) -> bool {
        self.tokens.get_ref().has_replaced
    }

    /// The charset of its media type overrules its own declaration.
    pub fn in_charset(mut self, charset: Option<String>) -> Self {
        self.tokens.get_mut().charset = charset;
        self
    }

    pub fn meter(&mut self) -> &mut Meter<'a> {
        &mut self.tokens.get_mut().meter
    }

    /// A syntax error at the end of the last event.
    pub fn error(&self, message: impl ToString) -> Error {
        self.tokens.get_ref().error(message)
    }

    /// The next event of the root element. `None` comes only at the end of a whole document.
    pub fn next(&mut self) -> Result<Option<Event>> {
        let mut buffer = std::mem::take(&mut self.buffer);
        let event = loop {
            let event_bytes = std::mem::take(&mut self.event_bytes);
            self.meter().release(event_bytes);
            self.tokens.get_mut().token_bytes = 0;
            buffer.clear();
            let token = match self.open_entities.last_mut() {
                Some(entity) => entity.tokens.read_event_into(&mut buffer),
                None => self.tokens.read_event_into(&mut buffer),
            };
            let token = token
                .map_err(|error| self.tokens.get_mut().failure.take().unwrap_or_else(|| self.error(error)))?;
            if token == Token::Eof && self.open_entities.is_empty() {
                break None;
            }
            self.hold_for_event(3 * token.len())?;
            if let Some(event) = self.event_of(token)? {
                break Some(event);
            }
        };
        self.buffer = buffer;
        match event {
            None if !self.has_root => Err(self.error("the document has no element")),
            None if !self.open_bytes.is_empty() => Err(self.error("the document ends inside an element")),
            event => Ok(event),
        }
    }

    fn event_of(&mut self, token: Token<'_>) -> Result<Option<Event>> {
        let is_in_root = !self.open_bytes.is_empty();
        Ok(Some(match token {
            Token::Start(_) if self.has_root && !is_in_root => {
                return Err(self.error("the document has a second root element"));
            }
            Token::Start(tag) => Event::Start(self.start(&tag)?),
            Token::End(_) => {
                let bytes = self.open_bytes.pop().expect("the tokenizer matches end tags to start tags");
                self.meter().release(bytes);
                self.namespaces.leave();
                Event::End
            }
            Token::Text(text) if is_in_root => Event::Text(text.into_inner().into_owned()),
            Token::CData(text) if is_in_root => Event::Text(text.into_inner().into_owned()),
            Token::Comment(text) if is_in_root => Event::Comment(text.into_inner().into_owned()),
            Token::PI(text) if is_in_root => Event::Instruction(text.into_inner().into_owned()),
            Token::GeneralRef(name) if is_in_root => return self.reference(&name),
            Token::Eof => {
                let entity = self.open_entities.pop();
                if entity.is_some_and(|entity| entity.depth != self.open_bytes.len()) {
                    return Err(self.error("an entity ends inside an element"));
                }
                return Ok(None);
            }
            Token::DocType(text) if !self.has_root => {
                return self.entities.declare(&text, self.tokens.get_mut()).map(|()| None);
            }
            Token::Decl(_) if !self.has_root => return Ok(None),
            Token::Comment(_) | Token::PI(_) => return Ok(None),
            Token::Text(text) if text.chars().all(is_space) => return Ok(None),
            Token::Decl(_) | Token::DocType(_) => return Err(self.error("a declaration must come first")),
            _ => return Err(self.error("there is text outside the root element")),
        }))
    }

    fn reference(&mut self, name: &str) -> Result<Option<Event>> {
        match self.entities.resolve(name, self.tokens.get_mut())? {
            Replacement::Character(character) => Ok(Some(Event::Text(character.into()))),
            Replacement::Text(text) if !text.contains(['<', '&']) => {
                self.hold_for_event(text.len())?;
                Ok(Some(Event::Text(text.to_string())))
            }
            Replacement::Text(_) if self.open_entities.len() >= entities::DEPTH_MAX => {
                Err(self.error(entities::TOO_DEEP))
            }
            Replacement::Text(text) => {
                // The tokenizer drops a first U+FEFF, and that must not be the entity's own.
                let tokens = tokenizer(BYTE_ORDER_MARK.chain(Cursor::new(text.into())));
                self.open_entities.push(OpenEntity { tokens, depth: self.open_bytes.len() });
                Ok(None)
            }
        }
    }

    fn start(&mut self, tag: &BytesStart<'_>) -> Result<Element> {
        self.has_root = true;
        self.namespaces.enter();
        // The tokenizer keeps the name, to match the end tag.
        let mut open_bytes = 2 * tag.name().0.len() + ENTRY_BYTES;
        self.meter().hold(open_bytes)?;
        let (mut written, mut declared) = (Vec::new(), HashSet::new());
        // The tokenizer's own check for repeated attributes is left to the sort below.
        for attribute in tag.attributes().with_checks(false) {
            let attribute = attribute.map_err(|error| self.error(error))?;
            let (name, mut value) = (attribute.key.0, String::new());
            self.entities.expand_attribute(&attribute.value, 0, &mut value, self.tokens.get_mut())?;
            if self.entities.is_tokenized(tag.name().0, name) {
                self.meter().hold_briefly(3 * value.len())?;
                let tokens = value.split(' ').filter(|token| !token.is_empty());
                value = tokens.flat_map(|token| [" ", token]).skip(1).collect();
            }
            self.hold_for_event(name.len() + value.capacity() + ENTRY_BYTES)?;
            match name.strip_prefix("xmlns:").or((name == "xmlns").then_some("")) {
                Some(prefix) if !declared.insert(prefix) => {
                    return Err(self.error(format!("the attribute {name} is given twice")));
                }
                Some("xml") if value != XML_NAMESPACE => {
                    return Err(self.error("the prefix xml cannot be given another namespace"));
                }
                Some(prefix) => {
                    let bytes = 2 * prefix.len() + value.len() + ENTRY_BYTES;
                    open_bytes += bytes;
                    self.meter().hold(bytes)?;
                    self.namespaces.declare(prefix, value.into());
                }
                None => written.push((name, value)),
            }
        }
        self.open_bytes.push(open_bytes);

        let mut attributes = Vec::with_capacity(written.len());
        for (name, value) in written {
            attributes.push((self.resolve(name, false)?, value));
        }
        let order = |(a, _): &(Name, String), (b, _): &(Name, String)| {
            (&a.namespace, a.local()).cmp(&(&b.namespace, b.local()))
        };
        attributes.sort_unstable_by(order);
        if let Some(pair) = attributes.windows(2).find(|pair| order(&pair[0], &pair[1]).is_eq()) {
            return Err(self.error(format!("the attribute {} is given twice", pair[0].0.qualified)));
        }
        Ok(Element { name: self.resolve(tag.name().0, true)?, attributes })
    }

    fn resolve(&mut self, qualified: &str, is_element: bool) -> Result<Name> {
        let namespace = match qualified.split_once(':') {
            // The default namespace does not apply to attributes.
            None if is_xml_name(qualified) && !is_element => Rc::default(),
            None if is_xml_name(qualified) => self.namespaces.get("").unwrap_or_default(),
            Some((prefix, local)) if is_xml_name(prefix) && is_xml_name(local) => {
                (self.namespaces.get(prefix))
                    .filter(|namespace| !namespace.is_empty())
                    .ok_or_else(|| self.error(format!("the prefix {prefix} is not declared")))?
            }
            _ => return Err(self.error(format!("{qualified} is not a name in XML"))),
        };
        // Whoever uses the name compares its namespace or copies it.
        self.meter().work(namespace.len() + ENTRY_BYTES)?;
        Ok(Name { qualified: qualified.to_owned(), namespace })
    }

    fn hold_for_event(&mut self, bytes: usize) -> Result<()> {
        self.event_bytes += bytes;
        self.meter().hold(bytes)
    }
}

fn tokenizer<R>(text: R) -> Reader<R> {
    let mut tokens = Reader::from_reader(text);
    tokens.config_mut().expand_empty_elements = true;
    tokens
}

pub(crate) fn is_space(character: char) -> bool {
    matches!(character, ' ' | '\t' | '\n' | '\r')
}
