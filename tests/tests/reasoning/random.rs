//! Random queries over random ontologies give what a store gives that holds the [`closure`].
//!
//! `HEXAD_ONTOLOGIES=FROM..TO` chooses the seeds.

use hexad_tests::Cluster;
use rand::prelude::*;

use crate::closure::{Axiom, Graph, SUB_CLASS, TYPE, closure, triple};
use crate::{PREFIXES, ask, update};

const QUERIES: usize = 25;
/// A chain has only properties of a lower rank, beside the one that it implies. Two properties share each rank.
const RANKS: usize = 4;

struct Generator {
    random: StdRng,
    classes: usize,
    used_properties: usize,
}

impl Generator {
    fn below(&mut self, end: usize) -> usize {
        self.random.random_range(0..end)
    }

    fn class(&mut self) -> String {
        format!(":C{}", self.below(self.classes.min(9)))
    }

    fn of_rank(&mut self, rank: usize) -> String {
        format!(":p{rank}{}", self.below(2))
    }

    fn property(&mut self) -> String {
        let rank = self.below(RANKS);
        self.of_rank(rank)
    }

    fn used_property(&mut self) -> String {
        let number = self.below(self.used_properties) * 3 % (2 * RANKS);
        format!(":p{}{}", number / 2, number % 2)
    }

    fn node(&mut self) -> String {
        if self.below(6) == 0 { self.class() } else { format!(":n{}", self.below(7)) }
    }

    fn object(&mut self) -> String {
        if self.below(10) == 0 { "\"text\"".into() } else { self.node() }
    }

    fn axiom(&mut self) -> Axiom {
        let rank = self.below(RANKS);
        let (own, peer, lower_rank) = (self.of_rank(rank), self.of_rank(rank), self.below(rank + 1));
        match self.below(20) {
            0..4 => Axiom::SubClass(self.class(), self.class()),
            4 => Axiom::SameClass(self.class(), self.class()),
            5..9 => Axiom::SubProperty(self.of_rank(lower_rank), own),
            9 if self.below(2) == 0 => Axiom::SameProperty(own, peer),
            9 => Axiom::SubProperty(own, TYPE.into()),
            10 => Axiom::Inverse(own, peer),
            11 => Axiom::Symmetric(own),
            12..14 => Axiom::Transitive(own),
            14..17 if rank > 0 => {
                let mut links = Vec::new();
                for _ in 0..=self.below(2) {
                    let rank = self.below(rank);
                    links.push((self.of_rank(rank), self.below(4) == 0));
                }
                match self.below(3) {
                    0 => links.insert(0, (own.clone(), false)),
                    1 => links.push((own.clone(), false)),
                    _ => {}
                }
                Axiom::Chain(links, own)
            }
            14..18 => Axiom::Domain(own, self.class()),
            _ => Axiom::Range(own, self.class()),
        }
    }

    fn facts(&mut self, name: &str) -> Graph {
        let mut facts = Graph::new();
        for number in 0..self.below(30) {
            facts.extend(match self.below(13) {
                0..3 => vec![triple(&self.node(), TYPE, &self.class())],
                3 | 10 => {
                    let restriction = &format!("_:{name}{number}");
                    let predicate = if self.below(4) == 0 { "owl:equivalentClass" } else { SUB_CLASS };
                    vec![
                        triple(&self.class(), predicate, restriction),
                        triple(restriction, "owl:onProperty", &self.property()),
                        triple(restriction, "owl:someValuesFrom", &self.class()),
                    ]
                }
                // These infer nothing, in any graph.
                11 => {
                    let between = &[format!("_:{name}{number}"), "owl:Thing".into()][self.below(2)];
                    let above = triple(between, SUB_CLASS, &self.class());
                    let below = between.starts_with('_').then(|| triple(&self.class(), SUB_CLASS, between));
                    below.into_iter().chain([above]).collect()
                }
                // It is never among the graphs of the axioms.
                12 if name == "g" => vec![triple(&self.class(), SUB_CLASS, &self.class())],
                _ => vec![triple(&self.node(), &self.used_property(), &self.object())],
            });
        }
        facts
    }

    fn variable(&mut self) -> String {
        format!("?{}", ["a", "b", "c"][self.below(3)])
    }

    fn or_variable(&mut self, constant: fn(&mut Self) -> String) -> String {
        match self.below(10) {
            0..3 => constant(self),
            3 => "[]".into(),
            _ => self.variable(),
        }
    }

    fn path(&mut self, depth: usize) -> String {
        match self.below(if depth == 0 { 5 } else { 13 }) {
            0 => TYPE.into(),
            1 if self.below(2) == 0 => SUB_CLASS.into(),
            1..5 => self.property(),
            5 => format!("^({})", self.path(depth - 1)),
            6..8 => format!("({}/{})", self.path(depth - 1), self.path(depth - 1)),
            8 => format!("({}|{})", self.path(depth - 1), self.path(depth - 1)),
            9 => format!("!({}|{SUB_CLASS})", self.property()),
            _ => format!("({}){}", self.path(depth - 1), ["*", "+", "?"][self.below(3)]),
        }
    }

    fn triple_pattern(&mut self) -> String {
        let orders = [SUB_CLASS, "owl:equivalentClass", "rdfs:subPropertyOf", "owl:equivalentProperty"];
        let (predicate, object): (String, fn(&mut Self) -> String) = match self.below(12) {
            0..3 => (TYPE.into(), Self::class),
            3 => (orders[self.below(4)].into(), Self::class),
            4 => (["?p", "?p", "?a"][self.below(3)].into(), Self::object),
            5..7 => (self.path(2), Self::object),
            _ => (self.property(), Self::object),
        };
        format!("{} {predicate} {} .", self.or_variable(Self::node), self.or_variable(object))
    }

    fn group(&mut self, depth: usize) -> String {
        let first = self.triple_pattern();
        match self.below(if depth == 0 { 4 } else { 12 }) {
            0..3 => first,
            3..5 => format!("{first} {}", self.triple_pattern()),
            5 => format!("{first} OPTIONAL {{ {} }}", self.group(depth - 1)),
            6 => format!("{first} MINUS {{ {} }}", self.group(depth - 1)),
            7 => format!(
                "{first} FILTER {} EXISTS {{ {} }}",
                ["", "NOT"][self.below(2)],
                self.group(depth - 1)
            ),
            8 => format!("{{ {first} }} UNION {{ {} }}", self.group(depth - 1)),
            9 => format!("VALUES {} {{ {} {} }} {first}", self.variable(), self.node(), self.class()),
            _ => format!(
                "GRAPH {} {{ {} }}",
                ["?g", "?g", ":g", ":axioms"][self.below(4)],
                self.group(depth - 1)
            ),
        }
    }

    fn query(&mut self) -> String {
        match (self.below(8), self.group(2)) {
            (0, group) => {
                format!("SELECT ?a (COUNT(*) AS ?n) (COUNT(DISTINCT *) AS ?m) {{ {group} }} GROUP BY ?a")
            }
            (1, group) => format!("SELECT DISTINCT ?a {{ {group} }}"),
            (2, group) => format!("SELECT * {{ {group} }} LIMIT 100000"),
            (_, group) => format!("SELECT * {{ {group} }}"),
        }
    }
}

/// Walks from origins that only the axioms name, or nothing at all.
impl Generator {
    /// Properties that follow from themselves, and restrictions on them, for classes that no fact has.
    fn recursions(&mut self) -> (Vec<Axiom>, Graph) {
        let mut axioms = Vec::new();
        let mut restrictions = Graph::new();
        for number in 0..4 {
            let rank = 1 + self.below(RANKS - 1);
            let own = self.of_rank(rank);
            let lower_rank = self.below(rank);
            let link = self.of_rank(lower_rank);
            let mut links = vec![(own.clone(), false), (link.clone(), false)];
            links.rotate_left(self.below(2));
            axioms.push(Axiom::Chain(links, own.clone()));
            axioms.extend((self.below(2) == 0).then(|| Axiom::Transitive(own.clone())));
            axioms.push(Axiom::SubClass(self.class(), self.unnamed_class()));
            for (part, property) in [own, link].iter().enumerate() {
                let restriction = &format!("_:recursion{number}x{part}");
                restrictions.extend([
                    triple(&self.origin_class(), SUB_CLASS, restriction),
                    triple(restriction, "owl:onProperty", property),
                    triple(restriction, "owl:someValuesFrom", &self.origin_class()),
                ]);
            }
        }
        (axioms, restrictions)
    }

    fn unnamed_class(&mut self) -> String {
        format!(":U{}", self.below(4))
    }

    fn origin_class(&mut self) -> String {
        if self.below(4) == 0 { self.class() } else { self.unnamed_class() }
    }

    fn origin(&mut self) -> String {
        match self.below(6) {
            0 => ":unknown".into(),
            1 => self.node(),
            _ => self.origin_class(),
        }
    }

    fn walk(&mut self) -> String {
        let path = match self.below(4) {
            0 => self.property(),
            1 => self.path(3),
            _ => format!("({}){}", self.path(2), ["*", "+", "?"][self.below(3)]),
        };
        let walk = format!("{} {path} {}", ["?a", "?b"][self.below(2)], ["?a", "?b", "?c"][self.below(3)]);
        let origins = format!("VALUES ?a {{ {} {} {} }}", self.origin(), self.origin(), self.origin());
        let group = match self.below(8) {
            0..2 => format!("{origins} {walk}"),
            2..4 => format!("{origins} OPTIONAL {{ {walk} }}"),
            4 => format!("{origins} FILTER EXISTS {{ {walk} }}"),
            5 => format!("{walk} FILTER(?a = {})", self.origin()),
            6 => format!("GRAPH :axioms {{ ?a {SUB_CLASS} [] }} {walk}"),
            _ => format!("{} {} ?a . {walk}", self.origin(), self.path(1)),
        };
        match self.below(4) {
            0 => format!("SELECT * {{ GRAPH {} {{ {group} }} }}", ["?g", ":g"][self.below(2)]),
            _ => format!("SELECT * {{ {group} }}"),
        }
    }
}

fn replace_contents(cluster: &Cluster, [default, axioms, other]: &[Graph; 3]) {
    let text = |graph: &Graph| String::from_iter(graph.iter().map(|triple| triple.join(" ") + " .\n"));
    let [default, axioms, other] = [default, axioms, other].map(text);
    update(
        cluster,
        &format!("DROP ALL; INSERT DATA {{ {default} GRAPH :axioms {{ {axioms} }} GRAPH :g {{ {other} }} }}"),
    );
}

#[derive(Clone, Copy, PartialEq)]
enum Draw {
    Anything,
    Walks,
}

fn check(seed: u64, draw: Draw, inferring: &Cluster, reference: &Cluster) {
    // One in four has enough classes to be asked which of them are in use.
    let mut generator = Generator {
        random: StdRng::seed_from_u64(seed),
        classes: if seed % 4 == 3 { 140 } else { 6 },
        used_properties: [8, 4, 2][seed as usize % 3],
    };
    let mut axioms = Vec::from_iter((0..3 + generator.below(24)).map(|_| generator.axiom()));
    axioms
        .extend((9..generator.classes).map(|class| Axiom::SubClass(format!(":C{class}"), generator.class())));
    let [mut reads_relations, mut is_apart, is_union] = [2, 3, 5].map(|odds| generator.below(odds) == 0);
    let mut graphs = ["d", "a", "g"].map(|name| generator.facts(name));
    if draw == Draw::Walks {
        reads_relations |= generator.below(2) == 0;
        is_apart |= generator.below(4) > 0;
        let (recursions, restrictions) = generator.recursions();
        axioms.truncate(6);
        axioms.extend(recursions);
        graphs[usize::from(is_apart)].extend(restrictions);
    }
    graphs[usize::from(is_apart)]
        .extend(axioms.iter().enumerate().flat_map(|(number, axiom)| axiom.triples(number)));
    replace_contents(inferring, &graphs);
    let stored = format!("{graphs:?}");
    let stated = graphs[usize::from(is_apart)].clone();
    if is_union {
        graphs[0] = graphs.iter().flatten().cloned().collect();
    }
    // A named graph without triples does not exist.
    let closed = |number: usize| match &graphs[number] {
        facts if facts.is_empty() && number > 0 => Graph::new(),
        facts => closure(facts, &axioms, &stated, reads_relations),
    };
    replace_contents(reference, &[0, 1, 2].map(closed));

    let parameters = format!(
        "infer={}&union-default-graph={is_union}{}",
        if reads_relations { "relations" } else { "true" },
        if is_apart { "&axioms=urn:axioms" } else { "&axioms=default" }
    );
    let all = ["SELECT * { ?s ?p ?o }", "SELECT * { GRAPH ?g { ?s ?p ?o } }"].map(str::to_owned);
    let drawn = (0..QUERIES).map(|_| if draw == Draw::Walks { generator.walk() } else { generator.query() });
    for query in all.into_iter().chain(drawn) {
        let (given, expected) = (ask(inferring, &parameters, &query), ask(reference, "", &query));
        let surplus = |a: &[String], b: &[String]| {
            let count = |rows: &[String], row| {
                rows.partition_point(|it| it <= row) - rows.partition_point(|it| it < row)
            };
            Vec::from_iter(a.iter().filter(|&row| count(a, row) > count(b, row)).take(5).cloned())
        };
        assert!(
            given == expected,
            "seed {seed}, {parameters}: {PREFIXES} {query}\ntoo many: {:?}\ntoo few: {:?}\n{axioms:?}\n{stored}",
            surplus(&given, &expected),
            surplus(&expected, &given)
        );
    }
}

fn check_seeds(inferring: &Cluster, draw: Draw, first: u64) {
    let seeds = std::env::var("HEXAD_ONTOLOGIES").unwrap_or_else(|_| "0..16".into());
    let (from, to) = seeds.split_once("..").expect("HEXAD_ONTOLOGIES is FROM..TO");
    let reference = Cluster::start(1);
    (from.parse::<u64>().unwrap()..to.parse().unwrap())
        .for_each(|seed| check(first + seed, draw, inferring, &reference));
}

fn scrambling() -> Cluster {
    Cluster::builder().nodes(3).flag("--shards=4").set("scramble_plans", "true").start()
}

#[test]
fn queries_give_what_a_store_with_the_closure_gives() {
    check_seeds(&Cluster::start(1), Draw::Anything, 0);
}

#[test]
fn so_they_do_among_shards_and_by_any_plan() {
    check_seeds(&scrambling(), Draw::Anything, 1_000_000);
}

#[test]
fn so_do_walks_from_classes_that_no_fact_names() {
    check_seeds(&Cluster::start(1), Draw::Walks, 2_000_000);
}

#[test]
fn so_do_those_walks_among_shards_and_by_any_plan() {
    check_seeds(&scrambling(), Draw::Walks, 3_000_000);
}
