//! Reads the suite's files, which refer to each other by the IRIs at which the W3C publishes them.

use std::path::{Path, PathBuf};
use std::rc::Rc;

use anyhow::{Context, Result};
use oxrdf::vocab::rdf;
use oxrdf::{Graph, NamedNodeRef, NamedOrBlankNode, Quad, Term, Triple};
use oxrdfio::{RdfFormat, RdfParser};

pub const MF: &str = "http://www.w3.org/2001/sw/DataAccess/tests/test-manifest#";
/// In the URL of a remote endpoint, what comes before the name of the graph that holds its data.
pub const REMOTE_GRAPH: &str = "default-graph-uri=";
const PUBLISHED_AT: &str = "https://w3c.github.io/rdf-tests/sparql/";

const PREFIXES: &[(&str, &str)] = &[
    ("mf", MF),
    ("qt", "http://www.w3.org/2001/sw/DataAccess/tests/test-query#"),
    ("rs", "http://www.w3.org/2001/sw/DataAccess/tests/result-set#"),
    ("ut", "http://www.w3.org/2009/sparql/tests/test-update#"),
    ("ht", "http://www.w3.org/2011/http#"),
    ("cnt", "http://www.w3.org/2011/content#"),
    ("sd", "http://www.w3.org/ns/sparql-service-description#"),
    ("rdf", "http://www.w3.org/1999/02/22-rdf-syntax-ns#"),
    ("rdfs", "http://www.w3.org/2000/01/rdf-schema#"),
];

pub struct Suite {
    folder: PathBuf,
    cluster_url: String,
}

impl Suite {
    pub fn new(checkout: &Path, cluster_url: &str) -> Self {
        Self { folder: checkout.join("sparql"), cluster_url: cluster_url.to_owned() }
    }

    pub fn text(&self, iri: &str) -> Result<String> {
        let path =
            self.folder.join(iri.strip_prefix(PUBLISHED_AT).with_context(|| format!("{iri} is not a file"))?);
        let mut text = std::fs::read_to_string(&path).with_context(|| path.display().to_string())?;
        // The cluster plays each remote endpoint too, from a graph of its own.
        for host in
            ["example.org", "example1.org", "example2.org"].into_iter().filter(|_| iri.contains("/service/"))
        {
            let played = format!("{}/sparql?{REMOTE_GRAPH}urn:{host}", self.cluster_url);
            text = text.replace(&format!("http://{host}/sparql"), &played);
        }
        Ok(text)
    }

    /// Its blank nodes are fresh.
    pub fn quads(&self, iri: &str) -> Result<Vec<Quad>> {
        let format = iri.rsplit('.').next().and_then(RdfFormat::from_extension).context("not an RDF file")?;
        let parser = RdfParser::from_format(format).with_base_iri(iri)?.rename_blank_nodes();
        Ok(parser.for_slice(&self.text(iri)?).collect::<Result<_, _>>()?)
    }

    /// The tests of these manifests and all that they include, each named by its folder and its fragment.
    pub fn tests(&self, manifests: &[&str]) -> Result<Vec<(String, Node)>> {
        let mut pending: Vec<_> = manifests.iter().rev().map(|path| [PUBLISHED_AT, path].concat()).collect();
        let mut tests = Vec::new();
        while let Some(iri) = pending.pop() {
            let folder = iri[PUBLISHED_AT.len()..].rsplit_once('/').unwrap_or_default().0;
            for manifest in Node::instances(self.quads(&iri)?, "mf:Manifest") {
                pending.extend(
                    manifest.list("mf:include").iter().rev().map(|included| included.text().to_owned()),
                );
                let name =
                    |test: &Node| format!("{folder}/{}", test.text().rsplit('#').next().unwrap_or_default());
                tests.extend(manifest.list("mf:entries").into_iter().map(|test| (name(&test), test)));
            }
        }
        Ok(tests)
    }
}

/// A term, and the graph in which to follow its properties. These are written `prefix:name`.
#[derive(Clone)]
pub struct Node {
    graph: Rc<Graph>,
    pub term: Term,
}

impl Node {
    pub fn instances(quads: Vec<Quad>, class: &str) -> Vec<Self> {
        let graph: Rc<Graph> = Rc::new(quads.into_iter().map(Triple::from).collect());
        let class = expand(class);
        let subjects = graph.subjects_for_predicate_object(rdf::TYPE, NamedNodeRef::new_unchecked(&class));
        subjects.map(|subject| Self { graph: graph.clone(), term: subject.into_owned().into() }).collect()
    }

    pub fn all(&self, property: &str) -> Vec<Self> {
        let Ok(subject) = NamedOrBlankNode::try_from(self.term.clone()) else { return Vec::new() };
        let property = expand(property);
        let objects =
            self.graph.objects_for_subject_predicate(&subject, NamedNodeRef::new_unchecked(&property));
        objects.map(|object| Self { graph: self.graph.clone(), term: object.into_owned() }).collect()
    }

    pub fn get(&self, property: &str) -> Option<Self> {
        self.all(property).pop()
    }

    pub fn one(&self, property: &str) -> Result<Self> {
        self.get(property).with_context(|| format!("{} has no {property}", self.term))
    }

    /// The members of the collection that is the property's value.
    pub fn list(&self, property: &str) -> Vec<Self> {
        let cells = std::iter::successors(self.get(property), |cell| cell.get("rdf:rest"));
        cells.filter_map(|cell| cell.get("rdf:first")).collect()
    }

    pub fn kind(&self) -> String {
        self.get("rdf:type").map(|kind| kind.text().to_owned()).unwrap_or_default()
    }

    pub fn text(&self) -> &str {
        match &self.term {
            Term::NamedNode(iri) => iri.as_str(),
            Term::BlankNode(node) => node.as_str(),
            Term::Literal(literal) => literal.value(),
        }
    }
}

fn expand(name: &str) -> String {
    let (prefix, local) = name.split_once(':').expect("a prefixed name");
    [PREFIXES.iter().find(|(known, _)| *known == prefix).expect("a known prefix").1, local].concat()
}
