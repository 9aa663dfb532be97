//! The [grammar of RDF/XML](https://www.w3.org/TR/rdf-syntax-grammar/#section-Infoset-Grammar).
//!
//! Elements alternate between nodes and their properties. Each open element has a [`Frame`] that says what it
//! may contain, and a triple is given out as soon as its object is known, so memory follows the depth of the
//! document and not its length. An attribute or a text that the grammar has no place for is an error.

use std::collections::HashSet;
use std::io::Read;
use std::rc::Rc;

use hexad_model::{
    RDF_NAMESPACE, Result, Term, TermParts, is_rdf_xml_syntax_name, is_xml_name, rdf_1_2, resolve_iri,
};
use oxiri::Iri;
use oxrdf::NamedNodeRef;
use oxrdf::vocab::rdf;
use xxhash_rust::xxh3::xxh3_128;

use crate::document::check_quad;
use crate::foreign::is_root_of_error_page;
use crate::meter::Meter;
use crate::plain::is_plain_iri;
use crate::xml::canonical::Canonical;
use crate::xml::{ENTRY_BYTES, Element, Event, ITS_NAMESPACE, Name, XML_NAMESPACE, XmlReader, is_space};

/// No `rdf:ID` may be used twice. A dump can have billions, so only this many are remembered. A repeat that is
/// missed means what it appears to mean.
const IDS_REMEMBERED_MAX: usize = 100_000;
const REMEMBERED_ID_BYTES: usize = 48;
const XSI_NAMESPACE: &str = "http://www.w3.org/2001/XMLSchema-instance";

/// What an element inherits from those around it.
#[derive(Clone)]
struct Scope {
    base: Option<Rc<Iri<String>>>,
    language: Option<Rc<str>>,
}

struct Frame {
    scope: Scope,
    content: Content,
    held_bytes: usize,
}

/// What an open element may contain.
enum Content {
    /// The document itself: `rdf:RDF`, or a single node element.
    Root,
    /// Any number of node elements.
    Nodes,
    /// The property elements of `subject`. `members` counts the `rdf:li` among them.
    Properties { subject: Term, members: u64 },
    /// A text, or one node element.
    Object { statement: Statement, datatype: Option<String>, text: String },
    /// The node elements of a list. `link` is the statement that leads to the next cell.
    Collection { link: Statement },
    /// Any XML.
    XmlLiteral { statement: Statement, xml: Box<Canonical> },
    /// Nothing more, because the property has its object.
    Nothing,
}

/// A triple that lacks its object.
struct Statement {
    subject: Term,
    predicate: String,
    /// The IRI from `rdf:ID`, under which the triple is reified.
    id: Option<String>,
}

/// An element's attributes, by what they mean.
#[derive(Default)]
struct Attributes {
    id: Option<String>,
    node_id: Option<String>,
    about: Option<String>,
    resource: Option<String>,
    datatype: Option<String>,
    parse_type: Option<String>,
    properties: Vec<(Name, String)>,
}

impl Attributes {
    /// Whether these would name or describe a node. Documents in use put hints for XML's own tools on `rdf:RDF`,
    /// such as `xsi:schemaLocation`, and those say nothing about the graph.
    fn has_meaning_in_rdf(&self) -> bool {
        let Self { id, node_id, about, resource, datatype, parse_type, properties } = self;
        [id, node_id, about, resource, datatype, parse_type].iter().any(|value| value.is_some())
            || properties.iter().any(|(name, _)| !matches!(&*name.namespace, "" | XSI_NAMESPACE))
    }
}

struct Parser<'a, R> {
    xml: XmlReader<'a, R>,
    frames: Vec<Frame>,
    /// The memory that has been counted for the element that is being opened.
    new_frame_bytes: usize,
    ids: HashSet<u128>,
    blank_nodes: u64,
    is_lenient: bool,
    /// Whether the root has the name of an error page's, and no element or attribute so far has been one of RDF's own.
    may_be_error_page: bool,
    /// Whether any element or attribute so far has been written in RDF's namespace, which no XML is by chance.
    has_rdf_name: bool,
}

pub(crate) fn read(text: impl Read, base: Option<Iri<String>>, meter: Meter<'_>) -> Result<()> {
    let scope = Scope { base: base.map(Rc::new), language: None };
    let mut parser = Parser {
        is_lenient: meter.is_lenient(),
        xml: XmlReader::new(text, meter)?,
        frames: vec![Frame { scope, content: Content::Root, held_bytes: 0 }],
        new_frame_bytes: 0,
        ids: HashSet::new(),
        blank_nodes: 0,
        may_be_error_page: false,
        has_rdf_name: false,
    };
    while let Some(event) = parser.xml.next()? {
        parser.take(event)?;
    }
    // Such a page often fits the grammar by chance, as a description of blank nodes.
    if parser.may_be_error_page {
        return Err(parser.xml.error(
            "this is an error page, as a failed download leaves; if it is data, put it in an rdf:RDF",
        ));
    }
    if !parser.has_rdf_name && parser.xml.meter().replaces_graph() {
        return Err(parser.xml.error(
            "nothing in this XML is in RDF's namespace, so it may be an error page, and replaces no graph; if it is \
             data, put it in an rdf:RDF",
        ));
    }
    Ok(())
}

impl<R: Read> Parser<'_, R> {
    fn take(&mut self, event: Event) -> Result<()> {
        let frame = self.frames.last_mut().expect("the document's own frame is never removed");
        match (&mut frame.content, event) {
            (Content::XmlLiteral { xml, .. }, event)
                if xml.is_inside_element() || !matches!(event, Event::End) =>
            {
                xml.write(event, self.xml.meter())
            }
            (_, Event::Start(element)) => self.start(element),
            (_, Event::End) => self.end(),
            (Content::Object { text, .. }, Event::Text(more)) => {
                // Twice, because the string grows by doubling.
                frame.held_bytes += 2 * more.len();
                self.xml.meter().hold(2 * more.len())?;
                text.push_str(&more);
                Ok(())
            }
            (_, Event::Text(text)) if !text.chars().all(is_space) => {
                Err(self.xml.error("there is text where only elements may be"))
            }
            (_, Event::Text(_) | Event::Comment(_) | Event::Instruction(_)) => Ok(()),
        }
    }

    fn start(&mut self, element: Element) -> Result<()> {
        let mut parent = self.frames.pop().expect("the document's own frame is never removed");
        let mut scope = parent.scope.clone();
        self.hold(2 * ENTRY_BYTES)?;
        if matches!(parent.content, Content::Root) {
            self.may_be_error_page = is_root_of_error_page(&element.name.namespace, element.name.local());
        }
        let is_rdf_name = |name: &Name| &*name.namespace == RDF_NAMESPACE;
        self.has_rdf_name = self.has_rdf_name
            || is_rdf_name(&element.name)
            || element.attributes.iter().any(|(name, _)| is_rdf_name(name));
        let attributes = self.classify(element.attributes, &mut scope)?;
        let name = self.iri_of(&element.name)?;
        self.may_be_error_page &= rdf_name(&name).is_none();
        let content = match &mut parent.content {
            Content::Root if rdf_name(&name) == Some("RDF") => {
                if attributes.has_meaning_in_rdf() {
                    return Err(self.xml.error("rdf:RDF cannot have attributes that describe a node"));
                }
                Content::Nodes
            }
            Content::Properties { subject, members } => {
                let predicate = match rdf_name(&name) {
                    Some("li") => {
                        *members += 1;
                        format!("{RDF_NAMESPACE}_{members}")
                    }
                    _ => self.allowed(name, "a property")?,
                };
                self.hold(subject.as_ref().encoded().len())?;
                self.property(subject.clone(), predicate, attributes, &scope)?
            }
            _ => {
                let subject = self.node(name, attributes, &scope)?;
                self.attach(&subject, &mut parent.content)?;
                Content::Properties { subject, members: 0 }
            }
        };
        let held_bytes = std::mem::take(&mut self.new_frame_bytes);
        self.frames.extend([parent, Frame { scope, content, held_bytes }]);
        Ok(())
    }

    fn end(&mut self) -> Result<()> {
        let Frame { scope, content, held_bytes } = self.frames.pop().expect("an element is open");
        match content {
            Content::Object { statement, datatype: Some(datatype), text } => {
                let literal = TermParts::Typed { value: &text, datatype: &datatype };
                self.check_early(literal)?;
                self.state(&statement, literal)?;
            }
            Content::Object { statement, text, .. } => self.state(&statement, scope.literal(&text))?,
            Content::Collection { link } => self.state(&link, iri(rdf::NIL))?,
            Content::XmlLiteral { statement, xml } => {
                self.state(
                    &statement,
                    TermParts::Typed { value: &xml.text, datatype: rdf::XML_LITERAL.as_str() },
                )?;
                self.xml.meter().release(xml.held_bytes);
            }
            Content::Root | Content::Nodes | Content::Properties { .. } | Content::Nothing => {}
        }
        self.xml.meter().release(held_bytes);
        Ok(())
    }

    /// Opens a [node element](https://www.w3.org/TR/rdf-syntax-grammar/#nodeElement), and returns its subject.
    fn node(&mut self, name: String, attributes: Attributes, scope: &Scope) -> Result<Term> {
        let Attributes { id, node_id, about, resource: None, datatype: None, parse_type: None, properties } =
            attributes
        else {
            return Err(self.xml.error("a node cannot have rdf:resource, rdf:datatype or rdf:parseType"));
        };
        let subject = match (id, node_id, about) {
            (Some(id), None, None) => Term::iri(&self.id(&id, scope, "both describe one resource")?.0),
            (None, Some(label), None) => self.labelled_node(&label)?,
            (None, None, Some(about)) => Term::iri(&self.resolve(&about, scope)?),
            (None, None, None) => self.new_node(),
            _ => return Err(self.xml.error("a node can have only one of rdf:ID, rdf:nodeID and rdf:about")),
        };
        if rdf_name(&name) != Some("Description") {
            let class = self.allowed(name, "a node")?;
            self.emit([subject.as_ref().parts(), iri(rdf::TYPE), TermParts::Iri(&class)])?;
        }
        self.describe(&subject, properties, scope)?;
        Ok(subject)
    }

    /// Makes a node the object of the property element around it, if there is one.
    fn attach(&mut self, node: &Term, parent: &mut Content) -> Result<()> {
        match parent {
            Content::Root | Content::Nodes => {}
            Content::Object { statement, datatype: None, text } if text.chars().all(is_space) => {
                self.state(statement, node.as_ref().parts())?;
                *parent = Content::Nothing;
            }
            Content::Collection { link } => {
                let cell = self.new_node();
                self.state(link, cell.as_ref().parts())?;
                self.emit([cell.as_ref().parts(), iri(rdf::FIRST), node.as_ref().parts()])?;
                *link = Statement { subject: cell, predicate: rdf::REST.as_str().to_owned(), id: None };
            }
            _ => return Err(self.xml.error("the property around this element already has a value")),
        }
        Ok(())
    }

    /// Opens a [property element](https://www.w3.org/TR/rdf-syntax-grammar/#propertyElt).
    fn property(
        &mut self,
        subject: Term,
        predicate: String,
        attributes: Attributes,
        scope: &Scope,
    ) -> Result<Content> {
        let Attributes { id, node_id, about: None, resource, datatype, parse_type, properties } = attributes
        else {
            return Err(self.xml.error("a property cannot have rdf:about; rdf:resource names its object"));
        };
        let id = id.map(|id| self.id(&id, scope, "this statement is not reified")).transpose()?;
        let statement =
            Statement { subject, predicate, id: id.and_then(|(id, is_new)| is_new.then_some(id)) };
        let is_bare = properties.is_empty();
        let object = match (parse_type.as_deref(), datatype, resource, node_id) {
            (Some("Resource"), None, None, None) if is_bare => {
                let subject = self.new_node();
                self.state(&statement, subject.as_ref().parts())?;
                return Ok(Content::Properties { subject, members: 0 });
            }
            (Some("Collection"), None, None, None) if is_bare => {
                return Ok(Content::Collection { link: statement });
            }
            // Any other value is read as "Literal".
            (Some(_), None, None, None) if is_bare => {
                return Ok(Content::XmlLiteral { statement, xml: Box::default() });
            }
            (None, datatype, None, None) if is_bare => {
                let datatype = datatype.map(|datatype| self.resolve(&datatype, scope)).transpose()?;
                return Ok(Content::Object { statement, datatype, text: String::new() });
            }
            (None, None, Some(resource), None) => Term::iri(&self.resolve(&resource, scope)?),
            (None, None, None, Some(label)) => self.labelled_node(&label)?,
            (None, None, None, None) => self.new_node(),
            _ => return Err(self.xml.error("this property's attributes contradict each other")),
        };
        self.state(&statement, object.as_ref().parts())?;
        self.describe(&object, properties, scope)?;
        Ok(Content::Nothing)
    }

    /// Sorts an element's attributes by their meaning, and applies `xml:base` and `xml:lang` to `scope`.
    fn classify(&mut self, written: Vec<(Name, String)>, scope: &mut Scope) -> Result<Attributes> {
        let mut attributes = Attributes::default();
        for (mut name, value) in written {
            if &*name.namespace == XML_NAMESPACE {
                match name.local() {
                    "base" => {
                        // Even a lenient reader cannot tell what the IRIs under an invalid base were meant to be.
                        let base = Iri::parse(self.resolve(&value, scope)?);
                        scope.base = Some(Rc::new(base.map_err(|error| self.xml.error(error))?));
                    }
                    "lang" => scope.language = self.language(value)?,
                    _ => {}
                }
                continue;
            }
            // XML reserves these names, and RDF/XML ignores them.
            if name.qualified.get(..3).is_some_and(|start| start.eq_ignore_ascii_case("xml")) {
                continue;
            }
            // The first version of RDF/XML allowed these without a namespace.
            if matches!(name.qualified.as_str(), "ID" | "about" | "resource" | "parseType" | "type") {
                name.namespace = RDF_NAMESPACE.into();
            }
            // The grammar of RDF 1.1 would take these for properties, and a triple term for an XML literal.
            if is_of_rdf_1_2(&name, &value) {
                return Err(self
                    .xml
                    .error(rdf_1_2::refusal(format_args!("{:.200}=\"{value:.200}\"", name.qualified))));
            }
            // XHTML has a `type` of its own.
            self.may_be_error_page &= &*name.namespace != RDF_NAMESPACE || name.qualified == "type";
            let slot = match (&*name.namespace == RDF_NAMESPACE).then(|| name.local()) {
                Some("ID") => &mut attributes.id,
                Some("nodeID") => &mut attributes.node_id,
                Some("about") => &mut attributes.about,
                Some("resource") => &mut attributes.resource,
                Some("datatype") => &mut attributes.datatype,
                Some("parseType") => &mut attributes.parse_type,
                _ => {
                    attributes.properties.push((name, value));
                    continue;
                }
            };
            if slot.replace(value).is_some() {
                return Err(self.xml.error(format!("the attribute {} is given twice", name.qualified)));
            }
        }
        Ok(attributes)
    }

    /// Gives out the triples of [property attributes](https://www.w3.org/TR/rdf-syntax-grammar/#propertyAttr).
    fn describe(&mut self, subject: &Term, properties: Vec<(Name, String)>, scope: &Scope) -> Result<()> {
        for (name, value) in properties {
            let predicate = self.iri_of(&name)?;
            let predicate = self.allowed(predicate, "an attribute")?;
            let class = (predicate == rdf::TYPE.as_str()).then(|| self.resolve(&value, scope)).transpose()?;
            let object = class.as_deref().map_or_else(|| scope.literal(&value), TermParts::Iri);
            self.emit([subject.as_ref().parts(), TermParts::Iri(&predicate), object])?;
        }
        Ok(())
    }

    /// Gives out a triple, and its [reification](https://www.w3.org/TR/rdf-syntax-grammar/#section-Reification).
    fn state(&mut self, statement: &Statement, object: TermParts<'_>) -> Result<()> {
        let (subject, predicate) = (statement.subject.as_ref().parts(), TermParts::Iri(&statement.predicate));
        self.emit([subject, predicate, object])?;
        let Some(id) = &statement.id else { return Ok(()) };
        [
            (rdf::TYPE, iri(rdf::STATEMENT)),
            (rdf::SUBJECT, subject),
            (rdf::PREDICATE, predicate),
            (rdf::OBJECT, object),
        ]
        .into_iter()
        .try_for_each(|(property, value)| self.emit([TermParts::Iri(id), iri(property), value]))
    }

    fn emit(&mut self, triple: [TermParts<'_>; 3]) -> Result<()> {
        if self.is_lenient
            && let Err(problem) = check_quad(triple, None)
        {
            let problem = self.xml.error(problem);
            return self.xml.meter().leave_out(problem);
        }
        self.xml.meter().emit(triple, None)
    }

    /// Checks a term where it is written. A lenient reader checks each triple instead, and leaves out only those.
    fn check_early(&self, term: TermParts<'_>) -> Result<()> {
        if self.is_lenient { Ok(()) } else { term.check().map_err(|error| self.xml.error(error)) }
    }

    fn iri_of(&mut self, name: &Name) -> Result<String> {
        if name.namespace.is_empty() {
            return Err(self
                .xml
                .error(format!("{} has no namespace, which RDF/XML requires", name.qualified)));
        }
        self.hold(name.namespace.len() + name.qualified.len())?;
        self.checked([&name.namespace, name.local()].concat())
    }

    fn allowed(&self, name: String, role: &str) -> Result<String> {
        match rdf_name(&name) {
            Some(local) if is_rdf_xml_syntax_name(local) => {
                Err(self.xml.error(format!("rdf:{local} cannot be the name of {role}")))
            }
            _ => Ok(name),
        }
    }

    fn resolve(&mut self, reference: &str, scope: &Scope) -> Result<String> {
        // An absolute IRI stays as it is written, as in the other syntaxes.
        let is_absolute = is_plain_iri(reference) || Iri::parse(reference).is_ok();
        let base = scope.base.as_ref().filter(|_| !is_absolute);
        self.hold(2 * (base.map_or(0, |base| base.as_str().len()) + reference.len()))?;
        match base.map(|base| resolve_iri(base, reference)) {
            Some(Ok(iri)) => Ok(iri.into_inner()),
            _ if is_absolute => Ok(reference.to_owned()),
            _ => self.checked(reference.to_owned()),
        }
    }

    fn checked(&self, iri: String) -> Result<String> {
        if !is_plain_iri(&iri) {
            self.check_early(TermParts::Iri(&iri))?;
        }
        Ok(iri)
    }

    /// An empty `xml:lang` means no language.
    fn language(&mut self, mut tag: String) -> Result<Option<Rc<str>>> {
        if tag.is_empty() {
            return Ok(None);
        }
        self.hold(tag.len())?;
        tag.make_ascii_lowercase();
        self.check_early(TermParts::Tagged { value: "", language: &tag })?;
        Ok(Some(tag.into()))
    }

    /// The IRI that an `rdf:ID` stands for, and whether it is new. A lenient reader reports the `effect` of a repeat.
    fn id(&mut self, id: &str, scope: &Scope, effect: &str) -> Result<(String, bool)> {
        if !is_xml_name(id) {
            return Err(self.xml.error(format!("rdf:ID cannot be {id:?}")));
        }
        let iri = self.resolve(&format!("#{id}"), scope)?;
        let hash = xxh3_128(iri.as_bytes());
        if self.ids.contains(&hash) {
            let effect = if self.is_lenient { format!(", so {effect}") } else { String::new() };
            let problem = self.xml.error(format!("the rdf:ID {id} is used twice{effect}"));
            return self.xml.meter().leave_out(problem).map(|()| (iri, false));
        }
        if self.ids.len() < IDS_REMEMBERED_MAX {
            self.xml.meter().hold(REMEMBERED_ID_BYTES)?;
            self.ids.insert(hash);
        }
        Ok((iri, true))
    }

    fn labelled_node(&mut self, name: &str) -> Result<Term> {
        if !is_xml_name(name) {
            return Err(self.xml.error(format!("rdf:nodeID cannot be {name:?}")));
        }
        self.hold(2 * name.len())?;
        Ok(Term::new(TermParts::Blank(name)))
    }

    /// Its label is a number, which no `rdf:nodeID` can be.
    fn new_node(&mut self) -> Term {
        self.blank_nodes += 1;
        Term::new(TermParts::Blank(&self.blank_nodes.to_string()))
    }

    /// Counts text that is about to be built, and that lasts at most as long as the element being opened.
    fn hold(&mut self, bytes: usize) -> Result<()> {
        self.new_frame_bytes += bytes;
        self.xml.meter().work(bytes)?;
        self.xml.meter().hold(bytes)
    }
}

impl Scope {
    fn literal<'a>(&'a self, value: &'a str) -> TermParts<'a> {
        match &self.language {
            Some(language) => TermParts::Tagged { value, language },
            None => TermParts::Simple(value),
        }
    }
}

fn is_of_rdf_1_2(attribute: &Name, value: &str) -> bool {
    matches!(
        (&*attribute.namespace, attribute.local(), value),
        (RDF_NAMESPACE, "version" | "annotation" | "annotationNodeID", _)
            | (RDF_NAMESPACE, "parseType", "Triple")
            | (ITS_NAMESPACE, "dir" | "version", _)
    )
}

fn rdf_name(iri: &str) -> Option<&str> {
    iri.strip_prefix(RDF_NAMESPACE)
}

fn iri(name: NamedNodeRef<'_>) -> TermParts<'_> {
    TermParts::Iri(name.as_str())
}
