//! Runs the planner against [scripted](crate::dispatch::scripted) shards, and checks the stages that it asks for.

use std::sync::Arc;
use std::time::Duration;

use hexad_model::{AllowedGraphs, GraphRule, Id, TermKind};
use hexad_plan::RowOrder;
use hexad_runtime::sim;
use hexad_scheduler::{Class, Job, Scheduler};
use tokio::time::Instant;

use super::describe::Describer;
use super::{Caches, Fragment, Planner, Query};
use crate::budget::Budget;
use crate::dispatch::scripted::{self, EntrySite, LIMITS, Record, Script};
use crate::dispatch::{Prefix, Resources};
use crate::operator::Workspace;

#[derive(Default)]
struct Case {
    /// Its IRIs are in the scheme `x:`.
    query: &'static str,
    /// A shard has one triple of this predicate, and a million of any other.
    rare: &'static str,
    /// Each subject of this one has a hundred objects, where others have two.
    wide: &'static str,
    /// What each stage gives.
    rows: &'static [u64],
    has_overlay: bool,
    /// Whether the client may read only the default graph.
    is_limited: bool,
}

impl Case {
    /// Each stage as its number of tasks and its steps, and the names of the other requests.
    fn plan(self) -> (Vec<String>, Vec<&'static str>) {
        sim::run(0, async move |world| {
            let parsed = hexad_sparql::parse_query(self.query, None).unwrap();
            let program = &hexad_plan::lower(&parsed, RowOrder::Paged, Arc::default()).unwrap();
            let constants = Vec::from_iter(
                (1..=program.constants.len() as u64).map(|it| Id::stored(TermKind::Iri, 0, it)),
            );
            let id_of = |text| (0..constants.len()).find(|&it| program.constant_text(it) == text);
            let [rare, wide] = [self.rare, self.wide].map(|text| id_of(text).map(|it| constants[it]));
            let query = Query {
                program,
                constants: constants.clone(),
                readable: if self.is_limited {
                    AllowedGraphs::new(vec![GraphRule::Default])
                } else {
                    AllowedGraphs::ALL
                },
                union_default_graph: true,
            };

            let env = world.start(1);
            let (budget, scheduler) = (Budget::new(&env, LIMITS).unwrap(), Scheduler::new(&env));
            let job =
                Job::for_query(Class::default(), Instant::now(), Instant::now() + Duration::from_secs(60), 1);
            let workspace = Workspace::new(budget.share(), 1).unwrap();
            let site = &EntrySite { workspace, dataset: query.dataset(), expressions: Default::default() };
            let entries = &|(_, prefix): &Prefix| match prefix.first().copied() {
                first if first == rare => (1, 1),
                first if first == wide => (50_000_000, 500_000),
                _ => (1_000_000, 500_000),
            };
            let rows = self.rows.iter().copied().collect();
            let mut script =
                Script { site, entries, rows, has_overlay: self.has_overlay, record: Record::default() };

            let (resources, caches) = (Resources::new(&budget, &scheduler, &job), Caches::new(&env.memory));
            let mut planner = Planner::new(query, &mut script, scripted::layout(), site, resources, &caches);
            scheduler.run(&job, planner.last_rows(&program.select)).await.unwrap();
            planner.finish().unwrap();

            let describer = Describer { program, constants: &constants };
            let describe = |(branches, route, tasks)| {
                format!(
                    "{tasks}: {}",
                    describer.steps(&Fragment { branches, ..Fragment::empty() }, &route).join("; ")
                )
            };
            (script.record.stages.into_iter().map(describe).collect(), script.record.requests.into_inner())
        })
    }
}

const CHAIN: &str = "SELECT * { ?a <x:p> ?b . ?b <x:q> ?c }";

#[test]
fn a_star_around_a_constant_is_one_task() {
    let query = "SELECT * { <x:s> <x:p> ?a ; <x:q> ?b }";
    let (stages, _) = Case { query, rows: &[4], ..Case::default() }.plan();
    assert_eq!(stages, ["1: merge Pso <x:p> <x:s> ?a; merge Pso <x:q> <x:s> ?b; return"]);
}

#[test]
fn a_chain_starts_from_its_rare_predicate() {
    let (stages, _) = Case { query: CHAIN, rare: "<x:p>", rows: &[4, 4], ..Case::default() }.plan();
    assert_eq!(
        stages,
        ["4: merge Pso <x:p> ?a ?b; send to the shard of ?b", "4: merge Pso <x:q> ?b ?c; return"]
    );
    let (stages, _) = Case { query: CHAIN, rare: "<x:q>", rows: &[4], ..Case::default() }.plan();
    assert_eq!(stages, ["4: merge Pso <x:q> ?b ?c; merge Pos <x:p> ?b ?a; return"]);
}

#[test]
fn no_stage_follows_one_without_rows() {
    let (stages, _) = Case { query: CHAIN, rare: "<x:p>", rows: &[0], ..Case::default() }.plan();
    assert_eq!(stages, ["4: merge Pso <x:p> ?a ?b; send to the shard of ?b"]);
}

#[test]
fn the_word_files_are_not_searched_under_an_overlay() {
    let query = "SELECT * { ?s <x:label> ?l FILTER(STRSTARTS(?l, 'asthma ')) }";
    let (stages, requests) = Case { query, rows: &[4], ..Case::default() }.plan();
    assert_eq!(stages, ["4: merge equal (?l); merge Pos <x:label> ?l ?s; filter on ?l; return"]);
    assert_eq!(requests, ["estimate", "estimate_search"]);
    let (stages, requests) = Case { query, rows: &[4], has_overlay: true, ..Case::default() }.plan();
    assert_eq!(stages, ["4: merge Pos <x:label> ?l ?s; filter on ?l; return"]);
    assert_eq!(requests, ["estimate"]);
}

#[test]
fn a_limited_client_gets_a_plan_that_owes_nothing_to_statistics() {
    let plan =
        |rare| Case { query: CHAIN, rare, rows: &[4, 4, 4], is_limited: true, ..Case::default() }.plan();
    let (stages, requests) = plan("<x:p>");
    assert_eq!(
        stages[..2],
        ["4: merge Pso <x:p> ?a ?b; slice; keep", "4: merge Pso <x:q> ?b ?c; slice; keep"]
    );
    assert!(requests.is_empty(), "{requests:?}");
    assert_eq!(plan("<x:q>").0, stages);
}

/// The position of the first stage that has the `step`.
fn stage_with(stages: &[String], step: &str) -> usize {
    stages.iter().position(|stage| stage.contains(step)).unwrap_or_else(|| panic!("no {step} in {stages:#?}"))
}

#[test]
fn a_filter_on_text_waits_neither_for_a_hop_nor_for_other_filters_on_text() {
    let query = "SELECT ?c { <x:s> <x:p> ?a . ?a <x:title> ?t; <x:q> ?b . ?b <x:label> ?l; <x:name> ?c
        FILTER(CONTAINS(?t, 'x')) FILTER(CONTAINS(?l, 'y')) FILTER(CONTAINS(?c, 'z')) }";
    let (stages, _) = Case { query, rows: &[50_000; 9], ..Case::default() }.plan();
    assert!(stage_with(&stages, "filter on ?t") < stage_with(&stages, "<x:label>"), "{stages:#?}");
}

#[test]
fn only_the_first_groups_get_their_labels() {
    let query = "SELECT ?b ?l (COUNT(*) AS ?n) { ?a <x:p> ?b . ?b <x:label> ?l . <x:s> <x:q>/<x:q> ?a }
        GROUP BY ?b ?l ORDER BY DESC(?n) LIMIT 5";
    let (stages, _) =
        Case { query, wide: "<x:q>", rows: &[100, 10_000, 20_000, 20], ..Case::default() }.plan();
    let steps = Vec::from_iter(stages[stages.len() - 1].split("; ").map(String::from));
    let [grouping, ranking, label] = ["group by", "best first", "<x:label>"].map(|it| stage_with(&steps, it));
    assert!(grouping < ranking && ranking < label, "{stages:#?}");
}

#[test]
fn distinct_values_of_many_groups_are_moved_once_unless_they_could_swamp_a_task() {
    let query =
        "SELECT ?b (COUNT(DISTINCT ?a) AS ?n) { <x:s> <x:q> ?a . ?a <x:p> ?c . ?c <x:r> ?b } GROUP BY ?b";
    let [few, many] =
        [&[50_000; 5], &[1_000_000; 5]].map(|rows| Case { query, rows, ..Case::default() }.plan().0);
    assert_eq!([few.len(), many.len()], [4, 5], "{few:#?} {many:#?}");
}

#[test]
fn the_arms_of_a_union_share_the_way_to_their_centre() {
    let query = "SELECT ?b { <x:s> <x:q> ?a . ?a <x:p> ?b
        { ?b <x:label> ?l FILTER(CONTAINS(?l, 'x')) } UNION { ?b <x:name> ?n FILTER(CONTAINS(?n, 'y')) } }";
    let (stages, _) = Case { query, rows: &[50_000; 9], ..Case::default() }.plan();
    let journeys = stages.iter().filter(|stage| stage.ends_with("send to the shard of ?b"));
    assert_eq!(journeys.count(), 1, "{stages:#?}");
}

#[test]
fn many_rows_are_ranked_beside_their_text() {
    let query = "SELECT ?a { <x:s> <x:q> ?a . ?a <x:label> ?l } ORDER BY ?l LIMIT 5";
    let (stages, _) = Case { query, rows: &[50_000, 50_000, 20], ..Case::default() }.plan();
    assert_eq!(stage_with(&stages, "send to the shard of ?l") + 1, stage_with(&stages, "top 5"));
}
