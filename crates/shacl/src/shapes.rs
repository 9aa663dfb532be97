//! Reads shapes. Whatever could change a verdict, and is not understood, is an error.

use hexad_model::{Error, Result};
use oxrdf::vocab::{rdf, rdfs, xsd};
use oxrdf::{Literal, NamedNode, NamedNodeRef, Term, TermRef, Triple};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::SH;
use crate::graph::{Graph, Reading, local_name};
use crate::path::Path;

/// How deep one shape may lie inside another.
pub(crate) const NESTING_MAX: usize = 32;
/// They have no bearing on validation, or are read with the parameter that they belong to.
const PASSED_OVER: &str = "path severity message deactivated flags ignoredProperties qualifiedValueShape \
                           qualifiedValueShapesDisjoint name description order group defaultValue prefixes declare";
const OWL_CLASS: NamedNodeRef<'_> = NamedNodeRef::new_unchecked("http://www.w3.org/2002/07/owl#Class");

/// A place among [`Shapes::all`].
pub(crate) type ShapeId = usize;

/// The shapes that have targets, and all that they refer to.
pub struct Shapes {
    pub(crate) all: Vec<Shape>,
}

pub(crate) struct Shape {
    pub node: Term,
    pub targets: Vec<Target>,
    /// Only a property shape has one.
    pub path: Option<Path>,
    pub severity: NamedNode,
    pub messages: Vec<Literal>,
    /// Each with the local name of its parameter. A deactivated shape has none.
    pub constraints: Vec<(String, Constraint)>,
}

#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) enum Target {
    Node(Term),
    Class(NamedNode),
    SubjectsOf(NamedNode),
    ObjectsOf(NamedNode),
}

pub(crate) enum Constraint {
    /// Each value node must pass it.
    Each(Test),
    MinCount(u64, Option<Qualifier>),
    MaxCount(u64, Option<Qualifier>),
    HasValue(Term),
    UniqueLang,
    Equals(NamedNode),
    Disjoint(NamedNode),
    /// With SPARQL's operator.
    LessThan(&'static str, NamedNode),
    /// With the properties that are allowed.
    Closed(Vec<NamedNode>),
    Property(ShapeId),
}

pub(crate) enum Test {
    Class(NamedNode),
    Datatype(NamedNode),
    /// Any of these functions of SPARQL.
    NodeKind(&'static [&'static str]),
    /// With SPARQL's operator, as the next.
    Range(&'static str, Literal),
    Length(&'static str, u64),
    /// With its flags.
    Pattern(Literal, Literal),
    LanguageIn(Vec<Literal>),
    In(Vec<Term>),
    Not(ShapeId),
    And(Vec<ShapeId>),
    Or(Vec<ShapeId>),
    Xone(Vec<ShapeId>),
}

/// Only the value nodes count that conform to the `shape`, and to none of its `siblings`.
pub(crate) struct Qualifier {
    pub shape: ShapeId,
    pub siblings: Vec<ShapeId>,
}

impl Shapes {
    pub fn read(triples: &[Triple]) -> Result<Self> {
        let graph = &Graph::new(triples);
        let mut reader = Reader::new(graph);
        let mut has_shape = false;
        for Triple { subject, predicate, object } in triples {
            let subject = subject.as_ref().into();
            let name = local_name(predicate.as_ref()).unwrap_or_default();
            if name == "entailment" {
                return Err(Error::Invalid(format!(
                    "sh:entailment {object} is not supported; store what follows, and remove it"
                )));
            }
            let is_typed = *predicate == rdf::TYPE && is_declared_shape(graph, subject);
            has_shape |= is_typed || name.starts_with("target") || ["path", "property"].contains(&name);
            if name.starts_with("target") || (is_typed && is_class(graph, subject)) {
                reader.shape(subject).map_err(|why| reader.refusal(why))?;
            }
        }
        // It may be the wrong file, or what a failed export has left, and everything would conform.
        if !has_shape {
            return Err(Error::Invalid("the document holds no shape".into()));
        }
        Ok(Self { all: reader.shapes })
    }
}

fn is_declared_shape<'a>(graph: &Graph<'a>, node: TermRef<'a>) -> bool {
    let is_shape = |class: &TermRef<'_>| matches!(class, TermRef::NamedNode(it) if matches!(local_name(*it), Some("NodeShape" | "PropertyShape")));
    graph.classes_of(node).iter().any(is_shape)
}

/// OWL's own vocabulary makes `owl:Class` a subclass of `rdfs:Class`, and other validators take that as known.
fn is_class<'a>(graph: &Graph<'a>, node: TermRef<'a>) -> bool {
    let classes = graph.classes_of(node);
    classes.contains(&rdfs::CLASS.into()) || classes.contains(&OWL_CLASS.into())
}

struct Reader<'a, 'g> {
    graph: &'g Graph<'a>,
    shapes: Vec<Shape>,
    ids: FxHashMap<TermRef<'a>, ShapeId>,
    /// The shapes that are being read, from the outside in. An error leaves them here.
    open: Vec<TermRef<'a>>,
    /// The shapes that have each property shape.
    parents: FxHashMap<TermRef<'a>, Vec<TermRef<'a>>>,
    /// The parameters of the document's own constraint components.
    custom: FxHashSet<TermRef<'a>>,
}

impl<'a, 'g> Reader<'a, 'g> {
    fn new(graph: &'g Graph<'a>) -> Self {
        let (mut parents, mut custom) = (FxHashMap::<_, Vec<_>>::default(), FxHashSet::default());
        for Triple { subject, predicate, object } in graph.triples {
            match local_name(predicate.as_ref()) {
                Some("property") => parents.entry(object.as_ref()).or_default().push(subject.as_ref().into()),
                Some("parameter") => custom.extend(graph.values(object.as_ref(), "path")),
                _ => {}
            }
        }
        Self { graph, shapes: Vec::new(), ids: FxHashMap::default(), open: Vec::new(), parents, custom }
    }

    fn refusal(&self, why: String) -> Error {
        let name = |&node: &TermRef<'a>| match self.graph.values(node, "path")[..] {
            _ if node.is_named_node() => format!("the shape {node}"),
            [path @ TermRef::NamedNode(_)] => format!("the shape for {path}"),
            _ => "a shape without a name".into(),
        };
        let outwards = Vec::from_iter(self.open.iter().rev().take(4).map(name)).join(", in ");
        Error::Invalid(format!("nothing was validated, since hexad cannot check {outwards}: {why}"))
    }

    fn shape(&mut self, node: TermRef<'a>) -> Reading<ShapeId> {
        if let Some(&id) = self.ids.get(&node) {
            return Ok(id);
        }
        if node.is_literal() {
            return Err(format!("{node} stands in the place of a shape"));
        }
        if self.open.contains(&node) {
            return Err("it leads back to itself, and SHACL gives that no meaning. Use sh:class in the place of sh:node, and let \
                        the shape target that class"
                .into());
        }
        if self.open.len() == NESTING_MAX {
            return Err(too_deep());
        }
        self.open.push(node);
        let shape = self.read_shape(node)?;
        self.open.pop();
        self.ids.insert(node, self.shapes.len());
        self.shapes.push(shape);
        Ok(self.shapes.len() - 1)
    }

    fn read_shape(&mut self, node: TermRef<'a>) -> Reading<Shape> {
        let graph = self.graph;
        let mut shape = Shape {
            node: node.into_owned(),
            targets: Vec::new(),
            path: None,
            severity: NamedNode::new_unchecked(format!("{SH}Violation")),
            messages: Vec::new(),
            constraints: Vec::new(),
        };
        if self.flag(node, "deactivated")? {
            return Ok(shape);
        }
        shape.path = graph.value(node, "path")?.map(|path| Path::read(graph, path)).transpose()?;
        shape.severity = graph.value(node, "severity")?.map_or(Ok(shape.severity), iri)?;
        shape.messages = graph.values(node, "message").into_iter().map(literal).collect::<Reading<_>>()?;
        if let TermRef::NamedNode(class) = node
            && is_declared_shape(graph, node)
            && is_class(graph, node)
        {
            shape.targets.push(Target::Class(class.into_owned()));
        }
        for &(predicate, value) in graph.about(node) {
            match local_name(predicate) {
                Some("targetNode") => shape.targets.push(Target::Node(constant(value)?)),
                Some("targetClass") => shape.targets.push(Target::Class(iri(value)?)),
                Some("targetSubjectsOf") => shape.targets.push(Target::SubjectsOf(iri(value)?)),
                Some("targetObjectsOf") => shape.targets.push(Target::ObjectsOf(iri(value)?)),
                Some(name) if PASSED_OVER.split(' ').any(|it| it == name) => {}
                Some(name @ ("minCount" | "maxCount" | "uniqueLang" | "lessThan" | "lessThanOrEquals"))
                    if shape.path.is_none() =>
                {
                    return Err(format!("sh:{name} needs a sh:path"));
                }
                Some(name) => {
                    shape
                        .constraints
                        .extend(self.constraint(node, name, value)?.map(|it| (name.to_owned(), it)));
                }
                None if self.custom.contains(&predicate.into()) => {
                    return Err(format!(
                        "{predicate} belongs to a constraint component that is not in SHACL Core"
                    ));
                }
                None => {}
            }
        }
        if shape.path.is_none()
            && graph
                .objects(node, rdf::TYPE)
                .iter()
                .any(|it| it.to_string() == format!("<{SH}PropertyShape>"))
        {
            return Err("a property shape needs a sh:path".into());
        }
        Ok(shape)
    }

    /// `None` if this parameter constrains nothing.
    fn constraint(
        &mut self,
        node: TermRef<'a>,
        name: &str,
        value: TermRef<'a>,
    ) -> Reading<Option<Constraint>> {
        Ok(Some(match name {
            "minCount" => Constraint::MinCount(count(value)?, None),
            "maxCount" => Constraint::MaxCount(count(value)?, None),
            "qualifiedMinCount" | "qualifiedMaxCount" => {
                let Some(qualifier) = self.qualifier(node)? else { return Ok(None) };
                let bound =
                    if name == "qualifiedMinCount" { Constraint::MinCount } else { Constraint::MaxCount };
                bound(count(value)?, Some(qualifier))
            }
            "hasValue" => Constraint::HasValue(constant(value)?),
            "uniqueLang" | "closed" if !self.flag(node, name)? => return Ok(None),
            "uniqueLang" => Constraint::UniqueLang,
            "closed" => Constraint::Closed(self.allowed_properties(node)?),
            "equals" => Constraint::Equals(iri(value)?),
            "disjoint" => Constraint::Disjoint(iri(value)?),
            "lessThan" => Constraint::LessThan("<", iri(value)?),
            "lessThanOrEquals" => Constraint::LessThan("<=", iri(value)?),
            "property"
                if self.graph.values(value, "path").is_empty() && !self.flag(value, "deactivated")? =>
            {
                return Err(format!(
                    "its sh:property {value} has no sh:path. Is it in a file that was not sent?"
                ));
            }
            "property" => Constraint::Property(self.shape(value)?),
            _ => Constraint::Each(self.test(node, name, value)?),
        }))
    }

    fn test(&mut self, node: TermRef<'a>, name: &str, value: TermRef<'a>) -> Reading<Test> {
        let graph = self.graph;
        Ok(match name {
            "class" => Test::Class(iri(value)?),
            "datatype" => Test::Datatype(iri(value)?),
            "nodeKind" => Test::NodeKind(match local_name(iri(value)?.as_ref()) {
                Some("IRI") => &["isIRI"],
                Some("BlankNode") => &["isBlank"],
                Some("Literal") => &["isLiteral"],
                Some("BlankNodeOrIRI") => &["isBlank", "isIRI"],
                Some("BlankNodeOrLiteral") => &["isBlank", "isLiteral"],
                Some("IRIOrLiteral") => &["isIRI", "isLiteral"],
                _ => return Err(format!("{value} is no sh:nodeKind")),
            }),
            "minExclusive" => Test::Range(">", literal(value)?),
            "minInclusive" => Test::Range(">=", literal(value)?),
            "maxExclusive" => Test::Range("<", literal(value)?),
            "maxInclusive" => Test::Range("<=", literal(value)?),
            "minLength" => Test::Length(">=", count(value)?),
            "maxLength" => Test::Length("<=", count(value)?),
            "pattern" => {
                Test::Pattern(text(value)?, graph.value(node, "flags")?.map_or(Ok("".into()), text)?)
            }
            "languageIn" => {
                Test::LanguageIn(graph.list(value)?.into_iter().map(text).collect::<Reading<_>>()?)
            }
            "in" => Test::In(graph.list(value)?.into_iter().map(constant).collect::<Reading<_>>()?),
            "not" => Test::Not(self.shape(value)?),
            "node" => Test::And(vec![self.shape(value)?]),
            "and" => Test::And(self.shapes(graph.list(value)?)?),
            "or" => Test::Or(self.shapes(graph.list(value)?)?),
            "xone" => Test::Xone(self.shapes(graph.list(value)?)?),
            _ => return Err(format!("sh:{name} is not in SHACL Core. Remove it, or set sh:deactivated")),
        })
    }

    fn shapes(&mut self, nodes: Vec<TermRef<'a>>) -> Reading<Vec<ShapeId>> {
        nodes.into_iter().map(|node| self.shape(node)).collect()
    }

    /// The standard has only `true` turn a flag on, and not `"1"^^xsd:boolean`.
    fn flag(&self, node: TermRef<'a>, name: &str) -> Reading<bool> {
        match self.graph.value(node, name)? {
            None => Ok(false),
            Some(TermRef::Literal(flag)) if flag.datatype() == xsd::BOOLEAN => Ok(flag.value() == "true"),
            Some(other) => Err(format!("sh:{name} is true or false, not {other}")),
        }
    }

    fn qualifier(&mut self, node: TermRef<'a>) -> Reading<Option<Qualifier>> {
        let graph = self.graph;
        let Some(own) = graph.value(node, "qualifiedValueShape")? else { return Ok(None) };
        let mut siblings = Vec::new();
        if self.flag(node, "qualifiedValueShapesDisjoint")? {
            let peers =
                self.parents.get(&node).into_iter().flatten().flat_map(|&it| graph.values(it, "property"));
            siblings
                .extend(peers.flat_map(|it| graph.values(it, "qualifiedValueShape")).filter(|&it| it != own));
        }
        Ok(Some(Qualifier { shape: self.shape(own)?, siblings: self.shapes(siblings)? }))
    }

    fn allowed_properties(&self, node: TermRef<'a>) -> Reading<Vec<NamedNode>> {
        let graph = self.graph;
        let ignored = graph.value(node, "ignoredProperties")?.map_or(Ok(Vec::new()), |it| graph.list(it))?;
        let paths = graph.values(node, "property").into_iter().flat_map(|it| graph.values(it, "path"));
        paths.filter(TermRef::is_named_node).chain(ignored).map(iri).collect()
    }
}

pub(crate) fn too_deep() -> String {
    format!("shapes lie inside each other over {NESTING_MAX} deep")
}

fn iri(value: TermRef<'_>) -> Reading<NamedNode> {
    NamedNode::try_from(value.into_owned()).map_err(|_| format!("{value} stands where an IRI must"))
}

fn literal(value: TermRef<'_>) -> Reading<Literal> {
    Literal::try_from(value.into_owned()).map_err(|_| format!("{value} stands where a literal must"))
}

fn text(value: TermRef<'_>) -> Reading<Literal> {
    Ok(literal(value)?.value().into())
}

fn count(value: TermRef<'_>) -> Reading<u64> {
    let count =
        literal(value).ok().filter(|it| it.datatype() != xsd::STRING).and_then(|it| it.value().parse().ok());
    count.ok_or_else(|| format!("{value} stands where a whole number must"))
}

fn constant(value: TermRef<'_>) -> Reading<Term> {
    match value {
        TermRef::BlankNode(_) => Err("a blank node of the shapes cannot name a node of the data".into()),
        _ => Ok(value.into_owned()),
    }
}
