//! Measures what the workload promises about the graph, on the generator's text, read by another parser.

use std::io::{self, Read};

use hexad_bench::dice::Dice;
use hexad_bench::graph::{Kind, LG, MAX_TRIPLES, RDFS, XSD};
use hexad_bench::{Graph, Part};
use oxrdf::Term;
use oxrdfio::{RdfFormat, RdfParser};
use rustc_hash::{FxHashMap, FxHashSet};

const TYPE: &str = "http://www.w3.org/1999/02/22-rdf-syntax-ns#type";

type Index = FxHashMap<u32, Vec<u32>>;

/// A parsed graph. Terms are numbered in order of appearance.
#[derive(Default)]
struct Parsed {
    ids: FxHashMap<Term, u32>,
    terms: Vec<Term>,
    pairs: FxHashMap<String, Vec<(u32, u32)>>,
    subjects_in_file_order: Vec<u32>,
    triples: usize,
}

impl Parsed {
    fn generate(triples: u64, seed: u64) -> Parsed {
        let (reader, mut writer) = io::pipe().unwrap();
        std::thread::spawn(move || Graph::new(triples, seed).unwrap().write(Part::WHOLE, &mut writer));
        Parsed::read(reader)
    }

    fn read(text: impl Read) -> Parsed {
        let mut graph = Parsed::default();
        for quad in RdfParser::from_format(RdfFormat::NTriples).for_reader(text) {
            let quad = quad.unwrap();
            let pair = (graph.number(quad.subject.into()), graph.number(quad.object));
            graph.pairs.entry(quad.predicate.into_string()).or_default().push(pair);
            if graph.subjects_in_file_order.last() != Some(&pair.0) {
                graph.subjects_in_file_order.push(pair.0);
            }
            graph.triples += 1;
        }
        graph
    }

    fn number(&mut self, term: Term) -> u32 {
        *self.ids.entry(term).or_insert_with_key(|term| {
            self.terms.push(term.clone());
            self.terms.len() as u32 - 1
        })
    }

    fn ours(&self, name: &str) -> u32 {
        self.ids[&oxrdf::NamedNode::new_unchecked(format!("{LG}{name}")).into()]
    }

    fn pairs(&self, predicate: &str) -> &[(u32, u32)] {
        self.pairs.get(predicate).unwrap_or_else(|| &self.pairs[&format!("{LG}{predicate}")])
    }

    fn objects(&self, predicate: &str) -> Index {
        index(self.pairs(predicate).iter().copied())
    }

    fn subjects(&self, predicate: &str) -> Index {
        index(self.pairs(predicate).iter().map(|&(subject, object)| (object, subject)))
    }

    fn members(&self, class: &str) -> Vec<u32> {
        let class = self.ours(class);
        self.pairs(TYPE).iter().filter(|pair| pair.1 == class).map(|pair| pair.0).collect()
    }

    fn literals(&self, predicate: &str) -> impl Iterator<Item = &oxrdf::Literal> {
        self.pairs(predicate).iter().map(|&(_, object)| match &self.terms[object as usize] {
            Term::Literal(literal) => literal,
            other => panic!("{other} is not a literal"),
        })
    }
}

fn index(pairs: impl Iterator<Item = (u32, u32)>) -> Index {
    let mut index = Index::default();
    pairs.for_each(|(key, value)| index.entry(key).or_default().push(value));
    index
}

fn share(part: usize, whole: usize) -> f64 {
    part as f64 / whole as f64
}

#[track_caller]
fn expect(what: &str, measured: f64, bounds: impl std::ops::RangeBounds<f64>) {
    println!("{what}: {measured:.4}");
    assert!(bounds.contains(&measured), "{what} is {measured}");
}

fn check_contents(graph: &Parsed) {
    let entities = graph.members("Entity").len();
    assert_eq!(entities, graph.subjects_in_file_order.len());
    assert_eq!(entities, Kind::ALL.iter().map(|kind| graph.members(kind.name()).len()).sum::<usize>());
    assert_eq!(entities, graph.pairs(&format!("{RDFS}label")).len() + graph.pairs("title").len());
    assert_eq!(entities, graph.subjects("accession").len());
    let languages: FxHashSet<_> = graph.literals("synonym").map(|text| text.language().unwrap()).collect();
    assert!(languages.len() >= 4);
    for (predicate, datatype) in [("year", "integer"), ("mass", "decimal"), ("published", "date")] {
        assert!(
            graph.literals(predicate).all(|value| value.datatype().as_str() == format!("{XSD}{datatype}"))
        );
    }
    assert!(graph.literals("abstract").filter(|text| text.value().len() > 1000).count() > 10);
    for pairs in graph.pairs.values() {
        assert_eq!(pairs.iter().collect::<FxHashSet<_>>().len(), pairs.len(), "a triple is repeated");
    }
    expect("distinct terms for each triple", share(graph.terms.len(), graph.triples), 0.15..);
}

fn check_hierarchy(graph: &Parsed) {
    let parents = graph.objects(&format!("{RDFS}subClassOf"));
    let depth =
        |disease| std::iter::successors(Some(disease), |child| Some(parents.get(child)?[0])).count() - 1;
    let depths: Vec<_> = graph.members("Disease").into_iter().map(depth).collect();
    assert_eq!(depths.iter().filter(|&&depth| depth == 0).count(), 1);
    assert_eq!(depths.iter().max(), Some(&8));
}

fn check_types(graph: &Parsed) {
    expect("share of types", share(graph.pairs(TYPE).len(), graph.triples), 0.28..=0.32);
    assert!(graph.objects(TYPE).values().all(|classes| (4..=10).contains(&classes.len())));
    // Zipf, flattened at the top because an entity has each class only once.
    let size = |rank| graph.members(&format!("PaperClass{rank}")).len();
    expect("4th class over 16th", share(size(4), size(16)), 2.5..6.0);
    expect("1st class over 4th", share(size(1), size(4)), 2.5..6.0);
}

/// Counts paths backwards from the trials, so that every gene is walked.
fn check_chain(graph: &Parsed) {
    let hops = [
        graph.objects("encodes"),
        graph.objects("interactsWith"),
        graph.subjects("targets"),
        graph.subjects("mentions"),
        graph.objects("reportsOn"),
    ];
    let genes = graph.members("Gene");
    let paths_of_length = |length: usize| -> Vec<u64> {
        let mut paths = vec![1; graph.terms.len()];
        for hop in hops[..length].iter().rev() {
            let mut longer = vec![0; paths.len()];
            for (&from, next) in hop {
                longer[from as usize] = next.iter().map(|&to| paths[to as usize]).sum();
            }
            paths = longer;
        }
        genes.iter().map(|&gene| paths[gene as usize]).collect()
    };
    let totals: Vec<f64> = (0..=5).map(|length| paths_of_length(length).iter().sum::<u64>() as f64).collect();
    for hop in 1..=5 {
        expect(&format!("fan-out of hop {hop}"), totals[hop] / totals[hop - 1], 8.0..=12.0);
    }
    expect("paths from a gene", totals[5] / totals[0], 70_000.0..140_000.0);
    let mut paths = paths_of_length(5);
    paths.sort_unstable();
    expect("p99 over median", paths[paths.len() * 99 / 100] as f64 / paths[paths.len() / 2] as f64, 3.0..);
}

fn check_skew(graph: &Parsed) {
    let top_share = |predicate| {
        share(graph.subjects(predicate).values().map(Vec::len).max().unwrap(), graph.pairs(predicate).len())
    };
    expect("top compound's share of mentions", top_share("mentions"), 0.005..);
    expect("top disease's share of conditions", top_share("condition"), 0.01..);
    for (class, predicate) in
        [("Compound", "synonym"), ("Protein", "synonym"), ("Paper", "published"), ("Trial", "enrolment")]
    {
        let (members, present) = (graph.members(class), graph.objects(predicate));
        let missing = members.iter().filter(|member| !present.contains_key(member)).count();
        expect(&format!("{class} without {predicate}"), share(missing, members.len()), 0.27..0.40);
    }
    let (approved, synonyms) = (graph.objects("approved"), graph.objects("synonym"));
    assert!(graph.members("Withdrawn").iter().all(|compound| approved.contains_key(compound)));
    assert!(approved.keys().all(|compound| synonyms.contains_key(compound)));
}

fn check_what_queries_expect(graph: &Parsed) {
    let three = graph.ids[&oxrdf::Literal::from(3).into()];
    let (phases, recruiting) = (graph.objects("phase"), &graph.subjects("status")[&graph.ours("Recruiting")]);
    let wanted = recruiting.iter().filter(|trial| phases[trial] == [three]).count();
    expect("recruiting for phase 3", share(wanted, phases.len()), 0.01..0.03);
    let partners = graph.objects("interactsWith");
    let has_triangle = |own: &&Vec<u32>| own.iter().any(|a| partners[a].iter().any(|b| own.contains(b)));
    expect(
        "proteins in a triangle",
        share(partners.values().filter(has_triangle).count(), partners.len()),
        0.6..,
    );
}

/// If links ignored an order, 2% of them would join entities within 1% of each other in it.
fn check_no_locality(graph: &Parsed) {
    let mut by_name = graph.members("Protein");
    by_name.sort_by_cached_key(|&protein| graph.terms[protein as usize].to_string());
    let orders = [
        ("name", &by_name, &["interactsWith"][..]),
        (
            "file",
            &graph.subjects_in_file_order,
            &["encodes", "interactsWith", "targets", "mentions", "reportsOn"],
        ),
    ];
    for (name, order, predicates) in orders {
        let places: FxHashMap<_, _> = order.iter().enumerate().map(|(place, id)| (id, place)).collect();
        for predicate in predicates {
            let pairs = graph.pairs(predicate);
            let near =
                pairs.iter().filter(|(from, to)| places[from].abs_diff(places[to]) <= order.len() / 100);
            expect(&format!("{predicate} near by {name}"), share(near.count(), pairs.len()), ..0.035);
        }
    }
}

fn check(triples: u64, seed: u64) {
    let graph = Parsed::generate(triples, seed);
    expect("size over that asked for", share(graph.triples, triples as usize), 0.98..1.02);
    check_contents(&graph);
    check_hierarchy(&graph);
    check_types(&graph);
    check_chain(&graph);
    check_skew(&graph);
    check_what_queries_expect(&graph);
    check_no_locality(&graph);
}

#[test]
fn the_smallest_graphs_have_the_promised_shape() {
    (1..=3).for_each(|seed| check(100_000, seed));
}

#[test]
fn a_million_triples_have_the_promised_shape() {
    check(1_000_000, 1);
}

#[test]
#[ignore = "holds the whole graph: about 10 GB, and several minutes"]
fn a_hundred_million_triples_have_the_promised_shape() {
    check(100_000_000, 1);
}

fn text(triples: u64, seed: u64, part: &str) -> Vec<u8> {
    let mut text = Vec::new();
    Graph::new(triples, seed).unwrap().write(part.parse().unwrap(), &mut text).unwrap();
    text
}

#[test]
fn parts_join_into_the_whole_and_only_the_seed_changes_it() {
    let whole = text(100_000, 7, "1/1");
    assert!(whole == (1..=7).flat_map(|part| text(100_000, 7, &format!("{part}/7"))).collect::<Vec<_>>());
    assert!(text(100_000, 7, "0/7") == text(100_000, 7, "7/7"));
    assert!(whole != text(100_000, 8, "1/1"));
    assert!(["8/7", "1/0", "3", "a/b"].iter().all(|part| part.parse::<Part>().is_err()));
}

/// Results are comparable only while the graph stays the same.
#[test]
fn the_graph_has_not_changed() {
    let checksum =
        text(100_000, 1, "1/1").iter().fold(Dice::new(0), |sum, &byte| sum.fork(byte.into())).bits();
    assert_eq!(checksum, 14_828_976_289_698_187_861);
}

#[test]
fn a_part_of_the_largest_graph_keeps_its_hubs_and_its_mix() {
    let graph = Parsed::read(&text(MAX_TRIPLES, 1, "54321/80000")[..]);
    expect("size of the part", share(graph.triples, 500_000), 0.98..1.02);
    check_types(&graph);
    check_skew(&graph);
}
