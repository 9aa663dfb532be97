//! Reads shapes. Whatever could change a verdict, and is not understood, is an error.

use hexad_model::{Error, Result};
use hexad_sparql::Reserve;
use oxrdf::vocab::{rdf, rdfs, xsd};
use oxrdf::{Literal, NamedNode, NamedNodeRef, TermRef, Triple};
use rustc_hash::{FxHashMap, FxHashSet};
use spargebra::algebra::Function;
use spargebra::term::GroundTerm;

use crate::budget::{Budget, term_bytes};
use crate::graph::{Graph, invalid, local_name};
use crate::path::Path;
use crate::shapes::*;
use crate::{BASE_IRI, SH, vocabulary};

/// They have no bearing on validation, or are read with the parameter that they belong to.
const PASSED_OVER: &str = "path severity message deactivated flags ignoredProperties qualifiedValueShape \
                           qualifiedValueShapesDisjoint name description order group defaultValue prefixes declare";
const OWL_CLASS: NamedNodeRef<'_> = NamedNodeRef::new_unchecked("http://www.w3.org/2002/07/owl#Class");
const IMPORTS: NamedNodeRef<'_> = NamedNodeRef::new_unchecked("http://www.w3.org/2002/07/owl#imports");
const VERSION_IRI: NamedNodeRef<'_> = NamedNodeRef::new_unchecked("http://www.w3.org/2002/07/owl#versionIRI");
/// A term of a shape is held here, and twice while a result is written with it.
const TERM_COPIES: usize = 3;

impl Shapes {
    /// The `triples` must have been read with the [`BASE_IRI`].
    pub fn read(triples: &[Triple], reserve: Reserve<'_>) -> Result<Self> {
        let mut budget = Budget::new(reserve);
        let graph = &Graph::new(triples, &mut budget)?;
        let mut reader = Reader::new(graph, budget);
        for triple in triples {
            let subject = triple.subject.as_ref().into();
            if let Err(error) = vocabulary::check(triple)
                && !reader.flag(subject, "deactivated").unwrap_or(false)
            {
                reader.open_outwards_from(subject);
                return Err(reader.refusal(error));
            }
        }
        let mut has_shape = !reader.declared.is_empty();
        for Triple { subject, predicate, object } in triples {
            let subject = subject.as_ref().into();
            let name = local_name(predicate.as_ref()).unwrap_or_default();
            if name == "entailment" {
                return Err(invalid(format!(
                    "sh:entailment {:.200} is not supported; store what follows, and remove it",
                    object.to_string()
                )));
            }
            has_shape |= name.starts_with("target") || ["path", "property"].contains(&name);
            if name.starts_with("target") || reader.is_own_target(subject) {
                reader.shape(subject).map_err(|error| reader.refusal(error))?;
            }
        }
        // It may be the wrong file, or what a failed export has left, and everything would conform.
        if !has_shape {
            return Err(invalid("the document holds no shape"));
        }
        Ok(Self { all: reader.shapes, missing_import: missing_import(graph) })
    }
}

fn missing_import(graph: &Graph<'_>) -> Option<NamedNode> {
    let objects = |predicate| {
        graph.triples.iter().filter(move |it| it.predicate == predicate).map(|it| it.object.as_ref())
    };
    let versions = FxHashSet::from_iter(objects(VERSION_IRI));
    let missing = objects(IMPORTS).filter(|&it| graph.about(it).is_empty() && !versions.contains(&it));
    missing
        .filter_map(|it| iri(it).ok())
        .find(|it| it.as_str().trim_end_matches('#') != SH.trim_end_matches('#'))
}

struct Reader<'a, 'g, 'r> {
    graph: &'g Graph<'a>,
    budget: Budget<'r>,
    shapes: Vec<Shape>,
    ids: FxHashMap<TermRef<'a>, ShapeId>,
    /// By their first cell.
    lists: FxHashMap<TermRef<'a>, List>,
    /// The shapes that are being read, from the outside in. An error leaves them here.
    open: Vec<TermRef<'a>>,
    /// The shapes that have each property shape.
    parents: FxHashMap<TermRef<'a>, Vec<TermRef<'a>>>,
    /// The parameters of the document's own constraint components.
    custom: FxHashSet<TermRef<'a>>,
    /// The nodes whose type says that they are shapes.
    declared: FxHashSet<TermRef<'a>>,
    classes: FxHashSet<TermRef<'a>>,
}

impl<'a, 'g, 'r> Reader<'a, 'g, 'r> {
    fn new(graph: &'g Graph<'a>, budget: Budget<'r>) -> Self {
        let mut parents = FxHashMap::<_, Vec<_>>::default();
        let mut parameters = FxHashSet::default();
        for Triple { subject, predicate, object } in graph.triples {
            match local_name(predicate.as_ref()) {
                Some("property") => parents.entry(object.as_ref()).or_default().push(subject.as_ref().into()),
                Some("parameter") => _ = parameters.insert(object.as_ref()),
                _ => {}
            }
        }
        Self {
            graph,
            budget,
            shapes: Vec::new(),
            ids: FxHashMap::default(),
            lists: FxHashMap::default(),
            open: Vec::new(),
            parents,
            custom: parameters.into_iter().flat_map(|it| graph.values(it, "path")).collect(),
            declared: graph
                .members_of(|class| matches!(local_name(class), Some("NodeShape" | "PropertyShape"))),
            // OWL's own vocabulary makes `owl:Class` a subclass of `rdfs:Class`, and other validators take that as known.
            classes: graph.members_of(|class| [rdfs::CLASS, OWL_CLASS].contains(&class)),
        }
    }

    fn is_own_target(&self, node: TermRef<'a>) -> bool {
        self.declared.contains(&node) && self.classes.contains(&node)
    }

    /// For an error in a shape that is not being read.
    fn open_outwards_from(&mut self, node: TermRef<'a>) {
        self.open = self.parents.get(&node).map(|parents| parents[0]).into_iter().chain([node]).collect();
    }

    fn refusal(&self, error: Error) -> Error {
        let Error::Invalid(why) = error else { return error };
        let name = |&node: &TermRef<'a>| match self.graph.value(node, "path") {
            _ if node.is_named_node() => format!("the shape {:.200}", node.to_string()),
            Ok(Some(TermRef::NamedNode(path))) => format!("the shape for {:.200}", path.to_string()),
            _ => "a shape without a name".into(),
        };
        let outwards = Vec::from_iter(self.open.iter().rev().take(4).map(name)).join(", in ");
        invalid(format!("nothing was validated, since hexad cannot check {outwards}: {why:.1000}"))
    }

    fn shape(&mut self, node: TermRef<'a>) -> Result<ShapeId> {
        if let Some(&id) = self.ids.get(&node) {
            return Ok(id);
        }
        if node.is_literal() {
            return Err(invalid(format!("{node} stands in the place of a shape")));
        }
        // The standard takes it for a shape that everything conforms to.
        if self.graph.parameters(node).is_empty() && !self.declared.contains(&node) {
            return Err(invalid(match node {
                TermRef::NamedNode(_) => {
                    format!("the document has no shape {node}. Is it mistyped, or in a file that was not sent?")
                }
                _ => "it names a blank node that is no shape. Correct the label, or give an empty shape the type sh:NodeShape".into(),
            }));
        }
        if self.open.contains(&node) {
            return Err(invalid(
                "it leads back to itself, and SHACL gives that no meaning. Use sh:class in the place of sh:node, and let \
                 the shape target that class",
            ));
        }
        if self.open.len() == NESTING_MAX {
            return Err(invalid(too_deep()));
        }
        self.open.push(node);
        self.budget.spend(2 * size_of::<Shape>() + TERM_COPIES * term_bytes(node))?;
        let shape = self.read_shape(node)?;
        self.open.pop();
        self.ids.insert(node, self.shapes.len());
        self.shapes.push(shape);
        Ok(self.shapes.len() - 1)
    }

    fn read_shape(&mut self, node: TermRef<'a>) -> Result<Shape> {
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
        for &(_, value) in graph.parameters(node) {
            self.budget.spend(TERM_COPIES * term_bytes(value))?;
        }
        shape.path =
            graph.value(node, "path")?.map(|path| Path::read(graph, path, &mut self.budget)).transpose()?;
        shape.severity = graph.value(node, "severity")?.map_or(Ok(shape.severity), any_iri)?;
        shape.messages = graph.values(node, "message").map(literal).collect::<Result<_>>()?;
        if node.is_named_node() && self.is_own_target(node) {
            shape.targets.push(Target::Class(iri(node)?));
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
                    return Err(invalid(format!("sh:{name} needs a sh:path")));
                }
                Some(name) => {
                    let constraint = self.constraint(node, name, value)?;
                    shape.constraints.extend(constraint.map(|it| (name.to_owned(), it)));
                }
                None if self.custom.contains(&predicate.into()) => {
                    return Err(invalid(format!(
                        "{predicate} belongs to a constraint component that is not in SHACL Core"
                    )));
                }
                None => {}
            }
        }
        let is_property_shape =
            |class| matches!(class, TermRef::NamedNode(it) if local_name(it) == Some("PropertyShape"));
        if shape.path.is_none() && graph.objects(node, rdf::TYPE).any(is_property_shape) {
            return Err(invalid("a property shape needs a sh:path"));
        }
        Ok(shape)
    }

    /// `None` if this parameter constrains nothing.
    fn constraint(
        &mut self,
        node: TermRef<'a>,
        name: &str,
        value: TermRef<'a>,
    ) -> Result<Option<Constraint>> {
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
            "lessThan" => Constraint::LessThan(Order::Less, iri(value)?),
            "lessThanOrEquals" => Constraint::LessThan(Order::AtMost, iri(value)?),
            "property"
                if self.graph.values(value, "path").len() == 0 && !self.flag(value, "deactivated")? =>
            {
                return Err(invalid(format!(
                    "its sh:property {value} has no sh:path. Is it in a file that was not sent?"
                )));
            }
            "property" => Constraint::Property(self.shape(value)?),
            _ => Constraint::Each(self.test(node, name, value)?),
        }))
    }

    fn test(&mut self, node: TermRef<'a>, name: &str, value: TermRef<'a>) -> Result<Test> {
        Ok(match name {
            "class" => Test::Class(iri(value)?),
            "datatype" => Test::Datatype(iri(value)?),
            "nodeKind" => Test::NodeKind(match local_name(iri(value)?.as_ref()) {
                Some("IRI") => vec![Function::IsIri],
                Some("BlankNode") => vec![Function::IsBlank],
                Some("Literal") => vec![Function::IsLiteral],
                Some("BlankNodeOrIRI") => vec![Function::IsBlank, Function::IsIri],
                Some("BlankNodeOrLiteral") => vec![Function::IsBlank, Function::IsLiteral],
                Some("IRIOrLiteral") => vec![Function::IsIri, Function::IsLiteral],
                _ => return Err(invalid(format!("{value} is no sh:nodeKind"))),
            }),
            "minExclusive" => Test::Range(Order::Greater, literal(value)?),
            "minInclusive" => Test::Range(Order::AtLeast, literal(value)?),
            "maxExclusive" => Test::Range(Order::Less, literal(value)?),
            "maxInclusive" => Test::Range(Order::AtMost, literal(value)?),
            "minLength" => Test::Length(Order::AtLeast, count(value)?),
            "maxLength" => Test::Length(Order::AtMost, count(value)?),
            "pattern" => {
                let flags = self.graph.value(node, "flags")?.map_or(Ok("".into()), text)?;
                self.budget.spend(term_bytes(&flags))?;
                Test::Pattern(text(value)?, flags)
            }
            "languageIn" => Test::LanguageIn(self.list(value, literal)?),
            "in" => Test::In(self.list(value, constant)?),
            "not" => Test::Not(self.shape(value)?),
            "node" => Test::And(vec![self.shape(value)?]),
            "and" => Test::And(self.listed_shapes(value)?),
            "or" => Test::Or(self.listed_shapes(value)?),
            "xone" => Test::Xone(self.listed_shapes(value)?),
            _ => {
                return Err(invalid(format!(
                    "sh:{name} is not in SHACL Core. Remove it, or set sh:deactivated"
                )));
            }
        })
    }

    /// Each member must pass the `check`.
    fn list<T>(&mut self, first: TermRef<'a>, check: fn(TermRef<'_>) -> Result<T>) -> Result<List> {
        let members = self.graph.list(first, &mut self.budget)?;
        for &member in &members {
            self.budget.work(term_bytes(member))?;
            check(member)?;
        }
        if !self.lists.contains_key(&first) {
            let list = self.constants(members)?;
            self.lists.insert(first, list);
        }
        Ok(self.lists[&first].clone())
    }

    fn constants(&mut self, terms: impl IntoIterator<Item = TermRef<'a>>) -> Result<List> {
        terms
            .into_iter()
            .map(|term| self.budget.spend(term_bytes(term)).and_then(|()| constant(term)))
            .collect()
    }

    fn listed_shapes(&mut self, first: TermRef<'a>) -> Result<Vec<ShapeId>> {
        let members = self.graph.list(first, &mut self.budget)?;
        self.shapes(members)
    }

    fn shapes(&mut self, nodes: Vec<TermRef<'a>>) -> Result<Vec<ShapeId>> {
        self.budget.spend(2 * nodes.len() * size_of::<(TermRef<'_>, ShapeId)>())?;
        nodes.into_iter().map(|node| self.shape(node)).collect()
    }

    /// The standard has only `true` turn a flag on, and not `"1"^^xsd:boolean`.
    fn flag(&self, node: TermRef<'a>, name: &str) -> Result<bool> {
        match self.graph.value(node, name)? {
            None => Ok(false),
            Some(TermRef::Literal(flag))
                if flag.datatype() == xsd::BOOLEAN && ["true", "false", "1", "0"].contains(&flag.value()) =>
            {
                Ok(flag.value() == "true")
            }
            Some(other) => Err(invalid(format!("sh:{name} is true or false, not {other}"))),
        }
    }

    fn qualifier(&mut self, node: TermRef<'a>) -> Result<Option<Qualifier>> {
        let graph = self.graph;
        let Some(own) = graph.value(node, "qualifiedValueShape")? else { return Ok(None) };
        let mut siblings = Vec::new();
        if self.flag(node, "qualifiedValueShapesDisjoint")? {
            let mut seen = FxHashSet::from_iter([own]);
            let parents = self.parents.get(&node).into_iter().flatten();
            for peer in parents.flat_map(|&it| graph.values(it, "property")) {
                let shapes = graph.values(peer, "qualifiedValueShape");
                self.budget.work(1 + shapes.len())?;
                siblings.extend(shapes.filter(|&it| seen.insert(it)));
            }
        }
        Ok(Some(Qualifier { shape: self.shape(own)?, siblings: self.shapes(siblings)? }))
    }

    fn allowed_properties(&mut self, node: TermRef<'a>) -> Result<[List; 2]> {
        let graph = self.graph;
        let mut paths = Vec::new();
        for property in graph.values(node, "property") {
            paths.extend(graph.values(property, "path").filter(TermRef::is_named_node));
            self.budget.work(1 + graph.values(property, "path").len())?;
        }
        let ignored = graph.value(node, "ignoredProperties")?.unwrap_or(rdf::NIL.into());
        Ok([self.constants(paths)?, self.list(ignored, iri)?])
    }
}

fn any_iri(value: TermRef<'_>) -> Result<NamedNode> {
    NamedNode::try_from(value.into_owned()).map_err(|_| invalid(format!("{value} stands where an IRI must")))
}

/// One that is to be found in the data.
pub(crate) fn iri(value: TermRef<'_>) -> Result<NamedNode> {
    let iri = any_iri(value)?;
    match iri.as_str().strip_prefix(BASE_IRI) {
        Some(relative) => Err(invalid(format!(
            "<{relative}> is a relative IRI, which would match nothing in the data. Write it in full, or declare the base \
             that the data was loaded with"
        ))),
        None => Ok(iri),
    }
}

fn literal(value: TermRef<'_>) -> Result<Literal> {
    let TermRef::Literal(literal) = value else {
        return Err(invalid(format!("{value} stands where a literal must")));
    };
    iri(literal.datatype().into()).map(|_| literal.into_owned())
}

fn text(value: TermRef<'_>) -> Result<Literal> {
    Ok(literal(value)?.value().into())
}

fn count(value: TermRef<'_>) -> Result<u64> {
    let count =
        literal(value).ok().filter(|it| it.datatype() != xsd::STRING).and_then(|it| it.value().parse().ok());
    count.ok_or_else(|| invalid(format!("{value} stands where a whole number must")))
}

fn constant(value: TermRef<'_>) -> Result<GroundTerm> {
    match value {
        TermRef::BlankNode(_) => Err(invalid("a blank node of the shapes cannot name a node of the data")),
        TermRef::NamedNode(_) => iri(value).map(Into::into),
        TermRef::Literal(_) => literal(value).map(Into::into),
    }
}
