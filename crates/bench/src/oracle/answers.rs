//! Each class of the main mix, as loops.
//!
//! Type patterns need no test: a link's subject and object always have their kind's class, and a class is
//! deleted only with its whole entity, to which nothing links.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use super::{Oracle, Row, Unanswered, templates};
use crate::graph::{Entity, Kind, LATEST_YEAR, LG, Link, Predicate, Status, Value, YEARS};
use crate::workload::{Edge, Moment, Query};

pub(super) type Emit<'a> = &'a mut dyn FnMut(&Row);

/// One number for a year of a journal.
pub fn volume(year: u32, journal: u32) -> u32 {
    journal * YEARS + (LATEST_YEAR - year)
}

fn iri(text: &str) -> Option<Value<'_>> {
    Some(Value::Iri(text))
}

fn text(text: &str) -> Option<Value<'_>> {
    Some(Value::Text(text))
}

fn integer(digits: &str) -> Option<Value<'_>> {
    Some(Value::Typed(digits, "integer"))
}

fn decimal(digits: &str) -> Option<Value<'_>> {
    Some(Value::Typed(digits, "decimal"))
}

/// The graph as it was at one moment.
pub(super) struct Snapshot<'a> {
    pub oracle: &'a Oracle<'a>,
    pub at: Moment,
}

impl Oracle<'_> {
    /// Fails, with no rows, for a query of the varied mix that needs more backward edges, or too many.
    pub(super) fn answer(&self, query: &Query, at: Moment, emit: Emit) -> Result<(), Unanswered> {
        let graph = Snapshot { oracle: self, at };
        match *query {
            Query::CompoundStar { compound } => graph.compound_star(compound, emit),
            Query::Lookup { entity } => graph.lookup(entity, emit),
            Query::PapersOnCompound { compound } => graph.papers_on_compound(compound, emit),
            Query::GeneToTrials { gene } => graph.gene_to_trials(gene, emit),
            Query::GeneToDisease { gene, disease } => graph.gene_to_disease(gene, disease, emit),
            Query::EvidenceCount { gene } => graph.evidence_count(gene, emit),
            Query::AllPaths { gene } => graph.all_paths(gene, emit),
            Query::PipelineBatch { ref proteins } => graph.pipeline_batch(proteins, emit),
            Query::Triangles { protein } => graph.triangles(protein, emit),
            Query::DiseaseSubtree { disease } => graph.disease_subtree(disease, emit),
            Query::HubStar { year, journal } => graph.hub_star(year, journal, emit),
            Query::Varied(ref query) => return templates::answer(&graph, query, emit),
        }
        Ok(())
    }
}

impl Snapshot<'_> {
    pub(super) fn objects(&self, link: Link, subject: u32) -> impl Iterator<Item = u32> {
        let is_there =
            move |&object: &u32| self.oracle.history.has_edge(Edge(link, subject, object), self.at);
        self.oracle.graph.links(link, subject).into_iter().filter(is_there)
    }

    fn subjects(&self, link: Link, object: u32) -> impl Iterator<Item = u32> {
        let is_there =
            move |&subject: &u32| self.oracle.history.has_edge(Edge(link, subject, object), self.at);
        self.oracle.inbound[&link].subjects(object).filter(is_there)
    }

    fn iri(&self, kind: Kind, number: u32) -> String {
        self.oracle.graph.iri(Entity::new(kind, number))
    }

    fn label(&self, kind: Kind, number: u32) -> String {
        let mut label = String::new();
        self.oracle.graph.push_label(Entity::new(kind, number), &mut label);
        label
    }

    fn phase(&self, trial: u32) -> u32 {
        self.oracle.graph.progress(trial).0
    }

    pub(super) fn status(&self, trial: u32) -> Status {
        self.oracle.history.status(trial, self.at).unwrap_or_else(|| self.oracle.graph.progress(trial).1)
    }

    fn mass(&self, compound: u32) -> String {
        let mass = self.oracle.graph.chemistry(compound).mass_millidaltons;
        format!("{}.{:03}", mass / 1000, mass % 1000)
    }

    /// Calls `visit` with the first protein, second protein, compound, paper and trial of every path.
    fn chain(&self, gene: u32, mut visit: impl FnMut([u32; 5])) {
        for first in self.objects(Link::Encodes, gene) {
            for second in self.objects(Link::InteractsWith, first) {
                for compound in self.subjects(Link::Targets, second) {
                    for paper in self.subjects(Link::Mentions, compound) {
                        for trial in self.objects(Link::ReportsOn, paper) {
                            visit([first, second, compound, paper, trial]);
                        }
                    }
                }
            }
        }
    }

    fn compound_star(&self, compound: u32, emit: Emit) {
        let (mut formula, mut synonyms) = (String::new(), Vec::new());
        self.oracle.graph.describe(Entity::new(Kind::Compound, compound), |predicate, value| {
            match (predicate, value) {
                (Predicate::Formula, Value::Text(text)) => formula.push_str(text),
                (Predicate::Synonym, Value::Tagged(text, tag)) => {
                    synonyms.push((text.to_owned(), tag.to_owned()))
                }
                _ => {}
            }
        });
        let mut synonyms: Vec<_> =
            synonyms.iter().map(|(text, tag)| Some(Value::Tagged(text, tag))).collect();
        if synonyms.is_empty() {
            synonyms.push(None);
        }
        let (label, mass) = (self.label(Kind::Compound, compound), self.mass(compound));
        for protein in self.objects(Link::Targets, compound) {
            let (p, pl) = (self.iri(Kind::Protein, protein), self.label(Kind::Protein, protein));
            for &synonym in &synonyms {
                emit(&[text(&label), text(&formula), decimal(&mass), iri(&p), text(&pl), synonym]);
            }
        }
    }

    fn lookup(&self, entity: Entity, emit: Emit) {
        if !self.oracle.history.has_entity(entity, self.at) {
            return;
        }
        let subject = self.oracle.graph.iri(entity);
        let mut emit =
            |predicate: Predicate, object: Value| emit(&[iri(&subject), iri(predicate.iri()), Some(object)]);
        self.oracle.graph.describe(entity, |predicate, object| {
            if predicate == Predicate::Status {
                emit(predicate, Value::Iri(&format!("{LG}{}", self.status(entity.number).name())));
            } else if Link::ALL.iter().all(|link| link.predicate() != predicate) {
                emit(predicate, object);
            }
        });
        for link in Link::ALL.into_iter().filter(|link| link.subject() == entity.kind) {
            for object in self.objects(link, entity.number) {
                emit(link.predicate(), Value::Iri(&self.iri(link.object(), object)));
            }
        }
    }

    fn papers_on_compound(&self, compound: u32, emit: Emit) {
        let key = |paper| (Reverse(self.oracle.graph.year(paper)), self.iri(Kind::Paper, paper), paper);
        let mut papers: Vec<_> = self.subjects(Link::Mentions, compound).map(key).collect();
        papers.sort_unstable();
        for (Reverse(year), name, paper) in papers.into_iter().take(100) {
            emit(&[iri(&name), integer(&year.to_string()), text(&self.label(Kind::Paper, paper))]);
        }
    }

    fn gene_to_trials(&self, gene: u32, emit: Emit) {
        let mut trials = BTreeSet::new();
        self.chain(gene, |[.., trial]| {
            if self.phase(trial) == 3 && self.status(trial) == Status::Recruiting {
                trials.insert(trial);
            }
        });
        for trial in trials {
            emit(&[iri(&self.iri(Kind::Trial, trial)), text(&self.label(Kind::Trial, trial))]);
        }
    }

    fn gene_to_disease(&self, gene: u32, disease: u32, emit: Emit) {
        self.chain(gene, |[first, second, compound, paper, trial]| {
            if self.objects(Link::Condition, trial).any(|condition| condition == disease) {
                emit(&[
                    iri(&self.iri(Kind::Gene, gene)),
                    iri(&self.iri(Kind::Protein, first)),
                    iri(&self.iri(Kind::Protein, second)),
                    iri(&self.iri(Kind::Compound, compound)),
                    iri(&self.iri(Kind::Paper, paper)),
                    iri(&self.iri(Kind::Trial, trial)),
                ]);
            }
        });
    }

    fn evidence_count(&self, gene: u32, emit: Emit) {
        let mut counts = BTreeMap::<u32, u64>::new();
        self.chain(gene, |[_, _, compound, ..]| *counts.entry(compound).or_default() += 1);
        let key = |(compound, count)| (Reverse(count), self.iri(Kind::Compound, compound));
        let ranked: BTreeSet<_> = counts.into_iter().map(key).collect();
        for (Reverse(count), name) in ranked.into_iter().take(20) {
            emit(&[iri(&name), integer(&count.to_string())]);
        }
    }

    fn all_paths(&self, gene: u32, emit: Emit) {
        self.chain(gene, |[_, _, compound, _, trial]| {
            emit(&[iri(&self.iri(Kind::Compound, compound)), iri(&self.iri(Kind::Trial, trial))]);
        });
    }

    fn pipeline_batch(&self, proteins: &[u32], emit: Emit) {
        for &protein in proteins {
            let p = self.iri(Kind::Protein, protein);
            for compound in self.subjects(Link::Targets, protein) {
                let chemistry = self.oracle.graph.chemistry(compound);
                if chemistry.mass_millidaltons < 500_000 && !chemistry.is_withdrawn {
                    emit(&[iri(&p), iri(&self.iri(Kind::Compound, compound)), decimal(&self.mass(compound))]);
                }
            }
        }
    }

    fn triangles(&self, protein: u32, emit: Emit) {
        let partners: Vec<_> = self.objects(Link::InteractsWith, protein).collect();
        for &a in &partners {
            for b in self.objects(Link::InteractsWith, a).filter(|b| partners.contains(b)) {
                emit(&[iri(&self.iri(Kind::Protein, a)), iri(&self.iri(Kind::Protein, b))]);
            }
        }
    }

    fn disease_subtree(&self, root: u32, emit: Emit) {
        let mut counts = BTreeMap::<u32, u64>::new();
        for disease in self.oracle.inbound[&Link::SubClassOf].closure(root) {
            for trial in self.subjects(Link::Condition, disease) {
                *counts.entry(self.phase(trial)).or_default() += 1;
            }
        }
        for (phase, count) in counts {
            emit(&[integer(&phase.to_string()), integer(&count.to_string())]);
        }
    }

    fn hub_star(&self, year: u32, journal: u32, emit: Emit) {
        let is_there =
            |&paper: &u32| self.oracle.history.has_entity(Entity::new(Kind::Paper, paper), self.at);
        let papers = self.oracle.volumes.subjects(volume(year, journal)).filter(is_there);
        let by_name: BTreeSet<_> = papers.map(|paper| (self.iri(Kind::Paper, paper), paper)).collect();
        for (name, paper) in by_name.into_iter().take(1000) {
            emit(&[iri(&name), text(&self.label(Kind::Paper, paper))]);
        }
    }
}
