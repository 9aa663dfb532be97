//! The main mix's eleven classes of query: their shares, limits, constants and text.

use super::Shape;
use super::varied::Instance;
use crate::dice::Dice;
use crate::graph::{Entity, Graph, Kind, LATEST_YEAR, LG, Link, RDFS, YEARS};

const BATCH_PROTEINS: usize = 200;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, clap::ValueEnum)]
pub enum Class {
    CompoundStar,
    Lookup,
    PapersOnCompound,
    GeneToTrials,
    GeneToDisease,
    EvidenceCount,
    AllPaths,
    PipelineBatch,
    Triangles,
    DiseaseSubtree,
    HubStar,
}

impl Class {
    pub const ALL: [Class; 11] = [
        Class::CompoundStar,
        Class::Lookup,
        Class::PapersOnCompound,
        Class::GeneToTrials,
        Class::GeneToDisease,
        Class::EvidenceCount,
        Class::AllPaths,
        Class::PipelineBatch,
        Class::Triangles,
        Class::DiseaseSubtree,
        Class::HubStar,
    ];

    pub fn share_percent(self) -> u64 {
        match self {
            Class::CompoundStar => 30,
            Class::GeneToTrials => 15,
            Class::Lookup | Class::PapersOnCompound => 10,
            Class::GeneToDisease | Class::PipelineBatch => 8,
            Class::DiseaseSubtree => 6,
            Class::EvidenceCount | Class::Triangles => 5,
            Class::HubStar => 2,
            Class::AllPaths => 1,
        }
    }

    /// What its 99th percentile may be.
    pub fn limit_ms(self) -> f64 {
        match self {
            Class::CompoundStar | Class::Lookup => 100.0,
            Class::AllPaths => 2000.0,
            _ => 1000.0,
        }
    }

    fn columns(self) -> &'static [&'static str] {
        match self {
            Class::CompoundStar => &["l", "f", "m", "p", "pl", "s"],
            Class::Lookup => &["e", "p", "o"],
            Class::PapersOnCompound => &["paper", "y", "title"],
            Class::GeneToTrials => &["t", "label"],
            Class::GeneToDisease => &["g", "p1", "p2", "c", "paper", "t"],
            Class::EvidenceCount => &["c", "n"],
            Class::AllPaths => &["c", "t"],
            Class::PipelineBatch => &["p", "c", "m"],
            Class::Triangles => &["a", "b"],
            Class::DiseaseSubtree => &["ph", "n"],
            Class::HubStar => &["x", "title"],
        }
    }

    /// The form of its answers.
    pub fn layout(self) -> Layout<'static> {
        let is_ordered = matches!(self, Class::PapersOnCompound | Class::EvidenceCount | Class::HubStar);
        Layout { columns: self.columns().to_vec(), is_ordered }
    }
}

/// The form of an answer.
pub struct Layout<'a> {
    /// An `ASK` has none.
    pub columns: Vec<&'a str>,
    /// Whether the order of the rows is part of the answer.
    pub is_ordered: bool,
}

impl std::fmt::Display for Class {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.pad(clap::ValueEnum::to_possible_value(self).expect("no class is hidden").get_name())
    }
}

/// A class of the main mix with its constants, which are entities' numbers, or a query of the varied mix.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Query {
    CompoundStar { compound: u32 },
    Lookup { entity: Entity },
    PapersOnCompound { compound: u32 },
    GeneToTrials { gene: u32 },
    GeneToDisease { gene: u32, disease: u32 },
    EvidenceCount { gene: u32 },
    AllPaths { gene: u32 },
    PipelineBatch { proteins: Vec<u32> },
    Triangles { protein: u32 },
    DiseaseSubtree { disease: u32 },
    HubStar { year: u32, journal: u32 },
    Varied(Instance),
}

/// The text of one query of a class, always the same for a graph.
pub fn sample_query(graph: &Graph, class: Class) -> String {
    Query::draw(graph, class, &mut Dice::new(graph.seed())).text(graph)
}

impl Query {
    pub fn draw(graph: &Graph, class: Class, dice: &mut Dice) -> Query {
        let mut draw = |kind| graph.draw(kind, dice);
        match class {
            Class::CompoundStar => Query::CompoundStar { compound: draw(Kind::Compound) },
            Class::Lookup => Query::Lookup { entity: graph.draw_any(dice) },
            Class::PapersOnCompound => {
                Query::PapersOnCompound { compound: graph.draw_target(Link::Mentions, dice) }
            }
            Class::GeneToTrials => Query::GeneToTrials { gene: draw(Kind::Gene) },
            Class::GeneToDisease => {
                Query::GeneToDisease { gene: draw(Kind::Gene), disease: draw(Kind::Disease) }
            }
            Class::EvidenceCount => Query::EvidenceCount { gene: draw(Kind::Gene) },
            Class::AllPaths => Query::AllPaths { gene: draw(Kind::Gene) },
            Class::PipelineBatch => {
                // Even the smallest graph has over twice as many proteins as a batch.
                let mut proteins = Vec::with_capacity(BATCH_PROTEINS);
                while proteins.len() < BATCH_PROTEINS {
                    let protein = draw(Kind::Protein);
                    if !proteins.contains(&protein) {
                        proteins.push(protein);
                    }
                }
                Query::PipelineBatch { proteins }
            }
            Class::Triangles => Query::Triangles { protein: draw(Kind::Protein) },
            Class::DiseaseSubtree => Query::DiseaseSubtree { disease: draw(Kind::Disease) },
            Class::HubStar => Query::HubStar {
                year: LATEST_YEAR - dice.zipf(YEARS.into()) as u32,
                journal: graph.draw_journal(dice),
            },
        }
    }

    pub fn shape(&self) -> Shape {
        Shape::Main(match self {
            Query::CompoundStar { .. } => Class::CompoundStar,
            Query::Lookup { .. } => Class::Lookup,
            Query::PapersOnCompound { .. } => Class::PapersOnCompound,
            Query::GeneToTrials { .. } => Class::GeneToTrials,
            Query::GeneToDisease { .. } => Class::GeneToDisease,
            Query::EvidenceCount { .. } => Class::EvidenceCount,
            Query::AllPaths { .. } => Class::AllPaths,
            Query::PipelineBatch { .. } => Class::PipelineBatch,
            Query::Triangles { .. } => Class::Triangles,
            Query::DiseaseSubtree { .. } => Class::DiseaseSubtree,
            Query::HubStar { .. } => Class::HubStar,
            Query::Varied(query) => return Shape::Varied(query.template.length, query.template.rank),
        })
    }

    /// The form of its answer.
    pub fn layout(&self) -> Layout<'_> {
        match (self, self.shape()) {
            (Query::Varied(Instance { template, .. }), _) => {
                Layout { columns: template.columns(), is_ordered: template.is_ordered() }
            }
            (_, Shape::Main(class)) => class.layout(),
            (_, Shape::Varied(..)) => unreachable!("only a varied query has a varied shape"),
        }
    }

    pub fn text(&self, graph: &Graph) -> String {
        format!("PREFIX lg: <{LG}>\nPREFIX rdfs: <{RDFS}>\n{}\n", self.select(graph))
    }

    fn select(&self, graph: &Graph) -> String {
        let iri = |kind, number| format!("<{}>", graph.iri(Entity::new(kind, number)));
        let chain = |gene| {
            let g = iri(Kind::Gene, gene);
            format!(
                "{g} a lg:Gene; lg:encodes ?p1 .
  ?p1 lg:interactsWith ?p2 .
  ?c a lg:Compound; lg:targets ?p2 .
  ?paper lg:mentions ?c; lg:reportsOn ?t .
  ?t a lg:Trial ."
            )
        };
        match *self {
            Query::Varied(ref query) => query.text(graph),
            Query::CompoundStar { compound } => format!(
                "SELECT ?l ?f ?m ?p ?pl ?s WHERE {{
  {c} a lg:Compound; rdfs:label ?l; lg:formula ?f; lg:mass ?m; lg:targets ?p .
  ?p rdfs:label ?pl
  OPTIONAL {{ {c} lg:synonym ?s }}
}}",
                c = iri(Kind::Compound, compound)
            ),
            Query::Lookup { entity } => {
                let mut accession = String::new();
                graph.push_accession(entity, &mut accession);
                format!("SELECT ?e ?p ?o WHERE {{ ?e lg:accession \"{accession}\"; ?p ?o }}")
            }
            Query::PapersOnCompound { compound } => format!(
                "SELECT ?paper ?y ?title WHERE {{
  ?paper lg:mentions {}; a lg:Paper; lg:year ?y; lg:title ?title
}} ORDER BY DESC(?y) ?paper LIMIT 100",
                iri(Kind::Compound, compound)
            ),
            Query::GeneToTrials { gene } => format!(
                "SELECT DISTINCT ?t ?label WHERE {{
  {}
  ?t lg:phase 3; lg:status lg:Recruiting; rdfs:label ?label
}}",
                chain(gene)
            ),
            Query::GeneToDisease { gene, disease } => format!(
                "SELECT ({} AS ?g) ?p1 ?p2 ?c ?paper ?t WHERE {{\n  {}\n  ?t lg:condition {}\n}}",
                iri(Kind::Gene, gene),
                chain(gene),
                iri(Kind::Disease, disease)
            ),
            Query::EvidenceCount { gene } => format!(
                "SELECT ?c (COUNT(*) AS ?n) WHERE {{\n  {}\n}} GROUP BY ?c ORDER BY DESC(?n) ?c LIMIT 20",
                chain(gene)
            ),
            Query::AllPaths { gene } => format!("SELECT ?c ?t WHERE {{\n  {}\n}}", chain(gene)),
            Query::PipelineBatch { ref proteins } => format!(
                "SELECT ?p ?c ?m WHERE {{
  VALUES ?p {{ {} }}
  ?c lg:targets ?p; lg:mass ?m
  FILTER(?m < 500)
  FILTER NOT EXISTS {{ ?c a lg:Withdrawn }}
}}",
                proteins.iter().map(|&protein| iri(Kind::Protein, protein)).collect::<Vec<_>>().join(" ")
            ),
            Query::Triangles { protein } => format!(
                "SELECT ?a ?b WHERE {{\n  {} lg:interactsWith ?a, ?b .\n  ?a lg:interactsWith ?b\n}}",
                iri(Kind::Protein, protein)
            ),
            Query::DiseaseSubtree { disease } => format!(
                "SELECT ?ph (COUNT(*) AS ?n) WHERE {{
  ?d rdfs:subClassOf* {} .
  ?t lg:condition ?d; lg:phase ?ph
}} GROUP BY ?ph",
                iri(Kind::Disease, disease)
            ),
            Query::HubStar { year, journal } => {
                let mut j = String::new();
                graph.push_journal_iri(journal, &mut j);
                format!(
                    "SELECT ?x ?title WHERE {{
  ?x a lg:Entity, lg:Paper; lg:year {year}; lg:journal <{j}>; lg:title ?title
}} ORDER BY ?x LIMIT 1000"
                )
            }
        }
    }
}
