//! Knows the right answer to any of the benchmark's queries, at any commit, without holding the graph.
//!
//! Forward edges and attributes are computed when they are wanted. Backward edges are not, so the oracle is
//! built for a known set of queries: it streams each link once, keeping only the edges into what those
//! queries can reach ([`inbound`]). The record of writes says when each edge was there ([`history`]).
//! Each class is then a few nested loops ([`answers`]), with no SPARQL anywhere. A template of the varied mix
//! is evaluated from its syntax tree ([`templates`]), and gathers backward edges as it finds that it needs
//! them ([`backward`]).
//!
//! Answers are compared by [`Digest`], so that a run need not keep them.

mod answers;
mod backward;
mod census;
mod digest;
mod history;
mod inbound;
mod results;
mod table;
mod templates;

use std::collections::BTreeMap;

use anyhow::Result;
use rayon::prelude::*;
use rustc_hash::FxHashMap;

pub use digest::Digest;
pub use results::Numbers;

use crate::graph::{Graph, Kind, Link, Value};
use crate::workload::{Moment, Query, Record};
use backward::{Backward, Wanted};
use digest::Digester;
use history::History;
use inbound::Inbound;

/// A row's values, in the order of its query's columns.
type Row<'a> = [Option<Value<'a>>];

const DIFFERENCES_SHOWN: usize = 10;

pub struct Oracle<'a> {
    graph: &'a Graph,
    history: History,
    inbound: FxHashMap<Link, Inbound>,
    /// Papers by year and journal.
    volumes: Inbound,
    backward: Backward,
    /// It gives up a query of the varied mix that follows more.
    edges_max: u64,
}

enum Unanswered {
    Wants(Wanted),
    TooLarge,
}

impl<'a> Oracle<'a> {
    /// An oracle that can answer `queries`. Every write in the record must have a known outcome.
    pub fn new(graph: &'a Graph, record: &Record, queries: &[&Query]) -> Result<Oracle<'a>> {
        let history = History::new(graph, record)?;
        let (mut genes, mut proteins, mut compounds) = (Vec::new(), Vec::new(), Vec::new());
        let (mut diseases, mut volumes) = (Vec::new(), Vec::new());
        for query in queries {
            match **query {
                Query::GeneToTrials { gene }
                | Query::GeneToDisease { gene, .. }
                | Query::EvidenceCount { gene }
                | Query::AllPaths { gene } => genes.push(gene),
                Query::PapersOnCompound { compound } => compounds.push(compound),
                Query::PipelineBatch { proteins: ref batch } => proteins.extend(batch),
                Query::DiseaseSubtree { disease } => diseases.push(disease),
                Query::HubStar { year, journal } => volumes.push(answers::volume(year, journal)),
                Query::CompoundStar { .. }
                | Query::Lookup { .. }
                | Query::Triangles { .. }
                | Query::Varied(_) => {}
            }
        }
        let gather = |link: Link, wanted: &[u32]| {
            Inbound::gather(history.count_ever(link.subject()), wanted, |subject| graph.links(link, subject))
        };
        let forward = |link, from| {
            distinct(distinct(from).into_iter().flat_map(|one| graph.links(link, one)).collect())
        };

        let partners = forward(Link::InteractsWith, forward(Link::Encodes, genes));
        proteins.extend(&partners);
        let targets = gather(Link::Targets, &proteins);
        compounds.extend(partners.iter().flat_map(|&protein| targets.subjects(protein)));
        let mentions = gather(Link::Mentions, &compounds);

        let all_diseases = if diseases.is_empty() { 0..0 } else { 0..graph.count(Kind::Disease) };
        let children = gather(Link::SubClassOf, &all_diseases.collect::<Vec<_>>());
        let subtrees: Vec<_> =
            distinct(diseases).into_iter().flat_map(|root| children.closure(root)).collect();
        let conditions = gather(Link::Condition, &subtrees);

        let volumes = Inbound::gather(history.count_ever(Kind::Paper), &volumes, |paper| {
            [answers::volume(graph.year(paper), graph.journal(paper))]
        });
        let inbound = FxHashMap::from_iter([
            (Link::Targets, targets),
            (Link::Mentions, mentions),
            (Link::SubClassOf, children),
            (Link::Condition, conditions),
        ]);
        Ok(Oracle { graph, history, inbound, volumes, backward: Backward::default(), edges_max: u64::MAX })
    }

    /// The right answer to one query.
    pub fn expected(&mut self, query: &Query, at: Moment) -> Digest {
        self.expected_each(&[(query, at)])[0]
    }

    /// The right answers to many queries, which share the passes over the generator.
    pub fn expected_each(&mut self, queries: &[(&Query, Moment)]) -> Vec<Digest> {
        self.expected_within(queries, u64::MAX).into_iter().flatten().collect()
    }

    /// As [`Oracle::expected_each`], but with `None` for a query of the varied mix that follows over `edges_max` edges.
    pub fn expected_within(&mut self, queries: &[(&Query, Moment)], edges_max: u64) -> Vec<Option<Digest>> {
        self.edges_max = edges_max;
        let mut digests = vec![None; queries.len()];
        loop {
            let try_one = |(digest, &(query, at)): (&mut Option<Option<Digest>>, &(&Query, Moment))| {
                let mut digester = Digester::new(&query.layout());
                *digest = Some(match self.answer(query, at, &mut |row| digester.add(row)) {
                    Ok(()) => Some(digester.finish()),
                    Err(Unanswered::TooLarge) => None,
                    Err(Unanswered::Wants(missing)) => return Some(missing),
                });
                None
            };
            let pending = digests.par_iter_mut().zip(queries).filter(|(digest, _)| digest.is_none());
            let wanted: Wanted = pending.filter_map(try_one).reduce(Wanted::default, |mut all, more| {
                all.extend(more);
                all
            });
            if wanted.is_empty() {
                self.edges_max = u64::MAX;
                return digests.into_iter().flatten().collect();
            }
            self.backward.gather(self.graph, &self.history, wanted);
        }
    }

    /// Some of the rows that `json` lacks or has in excess, a line for each.
    pub fn differences(
        &mut self,
        query: &Query,
        at: Moment,
        json: &[u8],
        numbers: Numbers,
    ) -> Result<Vec<String>> {
        let mut excess = BTreeMap::<String, i64>::new();
        let mut count = |row: &Row, times| *excess.entry(spell(row)).or_default() += times;
        while let Err(Unanswered::Wants(wanted)) = self.answer(query, at, &mut |row| count(row, -1)) {
            self.backward.gather(self.graph, &self.history, wanted);
        }
        results::read_rows(json, &query.layout().columns, numbers, &mut |row| count(row, 1))?;
        let wrong = excess.iter().filter(|(_, times)| **times != 0).take(DIFFERENCES_SHOWN);
        Ok(wrong.map(|(row, times)| format!("{times:+}{row}")).collect())
    }
}

fn spell(row: &Row) -> String {
    let mut text = String::new();
    for value in row {
        text.push(' ');
        match value {
            Some(value) => value.push_ntriples(&mut text),
            None => text.push_str("UNDEF"),
        }
    }
    text
}

fn distinct(mut numbers: Vec<u32>) -> Vec<u32> {
    numbers.sort_unstable();
    numbers.dedup();
    numbers
}
