//! The varied mix is varied, and the oracle agrees with a general SPARQL engine on it and notices doctored answers.

mod reference;

use std::collections::BTreeSet;

use hexad_bench::Graph;
use hexad_bench::dice::Dice;
use hexad_bench::oracle::{Digest, Numbers, Oracle};
use hexad_bench::workload::varied::Length;
use hexad_bench::workload::{Curator, Mix, Moment, Query, Record, Shape};
use rayon::prelude::*;
use reference::Reference;
use serde_json::Value;
use spargebra::SparqlParser;

fn digest(json: &[u8], query: &Query) -> Option<Digest> {
    Digest::of_json(json, &query.layout(), Numbers::Exact).ok()
}

fn one_of_each(graph: &Graph, seed: u64) -> Vec<Query> {
    let mut dice = Dice::new(seed);
    Mix::varied(seed).entries().iter().map(|entry| entry.draw(graph, &mut dice)).collect()
}

fn is_long(query: &Query) -> bool {
    matches!(query.shape(), Shape::Varied(Length::Long, _))
}

#[test]
fn the_oracle_gives_up_only_on_queries_that_follow_too_many_edges() {
    let graph = Graph::new(100_000, 1).unwrap();
    let queries =
        Vec::from_iter(Mix::varied(3).entries().iter().map(|entry| entry.draw(&graph, &mut Dice::new(1))));
    let asked = Vec::from_iter(queries.iter().map(|query| (query, Moment::LATEST)));
    let mut oracle = Oracle::new(&graph, &Record::open(None, &graph).unwrap(), &[]).unwrap();
    let (bounded, all) = (oracle.expected_within(&asked, 100), oracle.expected_each(&asked));
    assert!((20..90).contains(&bounded.iter().flatten().count()));
    assert!(bounded.iter().zip(all).all(|(bounded, right)| bounded.is_none_or(|it| it == right)));
}

#[test]
fn every_seed_gives_its_own_hundred_templates_in_standard_sparql() {
    let graph = Graph::new(100_000, 1).unwrap();
    let texts =
        |seed| Mix::varied(seed).entries().iter().map(|entry| entry.sample(&graph)).collect::<Vec<_>>();
    assert_eq!(texts(1), texts(1));
    let all: Vec<_> = (0..50).flat_map(texts).collect();
    for text in &all {
        SparqlParser::new().parse_query(text).unwrap_or_else(|error| panic!("{error}: {text}"));
    }
    assert_eq!(all.len(), 5000);
    let different = all.iter().collect::<BTreeSet<_>>().len();
    assert!(different > 4000, "only {different} different templates");
    let features = [
        "ASK",
        "OPTIONAL",
        "LANG(",
        "UNION",
        "NOT EXISTS",
        "MINUS",
        "VALUES",
        "GROUP BY",
        "HAVING",
        "LIMIT",
        "COUNT(DISTINCT",
        "REGEX",
        "CONTAINS",
        " >= ",
        "subClassOf*",
        "subClassOf+",
        "/^",
        "?property",
    ];
    for feature in features {
        assert!(all[..500].iter().any(|text| text.contains(feature)), "five seeds have no {feature}");
    }
}

/// Compares the answers before and after some writes of each kind.
fn agree_with_spareval(graph: &Graph, queries: &[Query]) {
    let (mut store, mut record) = (Reference::load(graph), Record::open(None, graph).unwrap());
    let mut curator = Curator::new(graph, &record, Dice::new(1));
    let ask = |store: &Reference| -> Vec<_> {
        queries.par_iter().map(|query| digest(&store.query(&query.text(graph)), query).unwrap()).collect()
    };
    let before = ask(&store);
    for commit in 1..=60 {
        // Replacing comes first: the reference store refuses to delete an edge that is gone already.
        let transaction = match commit {
            _ if commit % 3 == 0 => curator.restate(),
            ..30 => curator.replace().unwrap().0,
            _ => curator.change().unwrap().0,
        };
        store.update(&transaction.text(graph));
        curator.acknowledge(&transaction);
        let write = record.sent(transaction).unwrap();
        record.committed(write, commit).unwrap();
    }
    let after = ask(&store);
    let mut oracle = Oracle::new(graph, &record, &queries.iter().collect::<Vec<_>>()).unwrap();
    for (at, answers) in [(record.moment(0), &before), (record.moment(60), &after)] {
        let expected = oracle.expected_each(&queries.iter().map(|query| (query, at)).collect::<Vec<_>>());
        for ((query, expected), answer) in queries.iter().zip(expected).zip(answers) {
            assert_eq!(expected, *answer, "at {at:?}: {}", query.text(graph));
        }
    }
    let with_rows = before.iter().filter(|answer| answer.rows > 0).count();
    assert!(with_rows > queries.len() * 3 / 4, "only {with_rows} of {} answers have rows", queries.len());
    assert!(before.iter().zip(&after).filter(|(old, new)| old != new).count() > queries.len() / 10);
}

#[test]
fn the_oracle_agrees_with_spareval_before_and_after_writes() {
    let graph = Graph::new(100_000, 3).unwrap();
    let mut queries = one_of_each(&graph, 1);
    queries.retain(|query| !is_long(query));
    agree_with_spareval(&graph, &queries);
}

#[test]
#[ignore = "the reference store takes minutes over the long templates"]
fn the_oracle_agrees_with_spareval_on_every_template_of_several_seeds() {
    let graph = Graph::new(100_000, 4).unwrap();
    agree_with_spareval(&graph, &(2..5).flat_map(|seed| one_of_each(&graph, seed)).collect::<Vec<_>>());
}

/// Every way in which this answer can be spoiled.
fn doctored(answer: &Value, is_ordered: bool) -> Vec<Value> {
    if let Some(truth) = answer["boolean"].as_bool() {
        return vec![serde_json::json!({"head": {}, "boolean": !truth}), serde_json::json!({"head": {}})];
    }
    let rows = answer["results"]["bindings"].as_array().unwrap();
    let Some(column) = rows.first().and_then(|row| row.as_object()?.keys().next()) else { return Vec::new() };
    let with = |change: &dyn Fn(&mut Vec<Value>)| {
        let mut changed = answer.clone();
        change(changed["results"]["bindings"].as_array_mut().unwrap());
        changed
    };
    let mut spoiled = vec![
        with(&|rows| _ = rows.pop()),
        with(&|rows| rows.push(rows[0].clone())),
        with(&|rows| {
            rows[0][column]["value"] = format!("{}0", rows[0][column]["value"].as_str().unwrap()).into()
        }),
        with(&|rows| rows[0][column]["xml:lang"] = "la".into()),
        with(&|rows| _ = rows[0].as_object_mut().unwrap().remove(column)),
    ];
    if let Some(other) = rows.iter().position(|row| *row != rows[0]) {
        spoiled.push(with(&|rows| rows[0] = rows[other].clone()));
        spoiled.extend(is_ordered.then(|| with(&|rows| rows.swap(0, other))));
    }
    spoiled
}

#[test]
fn no_doctored_answer_is_accepted() {
    let graph = Graph::new(100_000, 1).unwrap();
    let (store, record) = (Reference::load(&graph), Record::open(None, &graph).unwrap());
    let (mut oracle, mut caught) = (Oracle::new(&graph, &record, &[]).unwrap(), 0);
    for query in one_of_each(&graph, 1).iter().filter(|query| !is_long(query)) {
        let (text, expected) = (query.text(&graph), Some(oracle.expected(query, Moment::LATEST)));
        let json = store.query(&text);
        assert_eq!(digest(&json, query), expected, "{text}");
        for answer in doctored(&serde_json::from_slice(&json).unwrap(), text.contains("ORDER BY")) {
            assert_ne!(digest(answer.to_string().as_bytes(), query), expected, "{text}\n{answer}");
            caught += 1;
        }
    }
    assert!(caught > 300, "only {caught} answers were doctored");
}

/// Prints what a run's check costs at full size.
#[test]
#[ignore = "takes minutes of CPU"]
fn the_oracle_answers_a_sample_of_two_billion_triples() {
    let (graph, mix, mut dice) = (Graph::new(2_000_000_000, 1).unwrap(), Mix::varied(1), Dice::new(1));
    let entries = mix.entries().iter().cycle().take(3000);
    let queries: Vec<_> = entries.map(|entry| entry.draw(&graph, &mut dice)).collect();
    let began = std::time::Instant::now();
    let mut oracle = Oracle::new(&graph, &Record::open(None, &graph).unwrap(), &[]).unwrap();
    let answers =
        oracle.expected_each(&queries.iter().map(|query| (query, Moment::LATEST)).collect::<Vec<_>>());
    println!("answered after {:.1?}", began.elapsed());
    assert!(answers.iter().filter(|answer| answer.rows > 0).count() > 2250);
}
