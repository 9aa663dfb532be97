//! The oracle agrees with a general SPARQL engine at every commit, and tells a wrong answer from a right one.

mod reference;

use hexad_bench::dice::Dice;
use hexad_bench::graph::{Entity, Kind, Link, Status};
use hexad_bench::oracle::{Digest, Numbers, Oracle};
use hexad_bench::workload::{Curator, Edge, Moment, Query, Record, Shape, Transaction};
use hexad_bench::{Class, Graph};
use rayon::prelude::*;
use reference::Reference;
use serde_json::{Value, json};

fn digest(json: &[u8], query: &Query) -> Digest {
    Digest::of_json(json, &query.layout(), Numbers::Exact).unwrap()
}

/// Random queries, and those that reach what random ones seldom do: limits, the root, written entities.
fn queries(graph: &Graph) -> Vec<Query> {
    let mut dice = Dice::new(5);
    let mut queries = Vec::new();
    for class in Class::ALL {
        let is_chain = matches!(
            class,
            Class::GeneToTrials | Class::GeneToDisease | Class::EvidenceCount | Class::AllPaths
        );
        queries.extend((0..if is_chain { 1 } else { 12 }).map(|_| Query::draw(graph, class, &mut dice)));
    }
    let root =
        (0..graph.count(Kind::Disease)).find(|&disease| graph.links(Link::SubClassOf, disease).is_empty());
    queries.push(Query::DiseaseSubtree { disease: root.unwrap() });
    queries.push(Query::HubStar { year: 2025, journal: 0 });
    for kind in Kind::ALL {
        let numbers = graph.count(kind) - 20..graph.count(kind) + 20;
        queries.extend(numbers.map(|number| Query::Lookup { entity: Entity::new(kind, number) }));
    }
    queries.extend((0..graph.count(Kind::Compound)).map(|compound| Query::PapersOnCompound { compound }));
    queries
}

#[test]
fn it_agrees_with_spareval_before_between_and_after_writes() {
    let graph = Graph::new(100_000, 3).unwrap();
    let (mut store, queries) = (Reference::load(&graph), queries(&graph));
    let mut record = Record::open(None, &graph).unwrap();
    let mut curator = Curator::new(&graph, &record, Dice::new(1));
    let (mut answers, mut commit) = (Vec::new(), 0);
    for round in 0..3 {
        let at = record.moment(commit);
        answers.par_extend(
            queries.par_iter().map(|query| (query, at, digest(&store.query(&query.text(&graph)), query))),
        );
        for _ in 0..if round < 2 { 20 } else { 0 } {
            // Three writes race: the first is refused, and the others commit in the opposite order.
            let racing = [curator.change().unwrap().0, curator.change().unwrap().0, curator.restate()];
            let writes = racing.clone().map(|transaction| record.sent(transaction).unwrap());
            record.refused(writes[0]).unwrap();
            for index in [2, 1] {
                commit += 1;
                store.update(&racing[index].text(&graph));
                record.committed(writes[index], commit).unwrap();
                curator.acknowledge(&racing[index]);
            }
        }
    }
    let mut oracle = Oracle::new(&graph, &record, &queries.iter().collect::<Vec<_>>()).unwrap();
    for &(query, at, answer) in &answers {
        assert_eq!(oracle.expected(query, at), answer, "at {at:?}: {}", query.text(&graph));
    }
    for class in Class::ALL {
        let of_class = || answers.iter().filter(move |(query, ..)| query.shape() == Shape::Main(class));
        assert!(of_class().any(|(.., answer)| answer.rows > 0), "{class} is always empty");
        let is_changed =
            of_class().any(|&(query, _, answer)| oracle.expected(query, Moment::LATEST) != answer);
        assert_eq!(is_changed, class != Class::Triangles, "whether writes change {class}");
    }
    assert!(answers.iter().any(
        |(query, _, answer)| query.shape() == Shape::Main(Class::PapersOnCompound) && answer.rows == 100
    ));
}

#[test]
fn a_where_clause_sees_exactly_the_commits_before_its_own() {
    let graph = Graph::new(100_000, 1).unwrap();
    let trial = graph.links(Link::ReportsOn, 0)[0];
    let status = if graph.progress(trial).1 == Status::Active { Status::Completed } else { Status::Active };
    let restate = Transaction::Restate { paper: 0, status };
    let born =
        [Kind::Paper, Kind::Compound, Kind::Trial].map(|kind| graph.count(kind)..graph.count(kind) + 1);
    let unlink =
        Transaction::Change { born, deleted: vec![Edge(Link::ReportsOn, 0, trial)], retired: Vec::new() };
    let query = Query::Lookup { entity: Entity::new(Kind::Trial, trial) };
    let loaded = Reference::load(&graph);
    let [early, late] = [[&restate, &unlink], [&unlink, &restate]].map(|order| {
        let (mut store, mut record) = (loaded.clone(), Record::open(None, &graph).unwrap());
        for (commit, transaction) in (1..).zip(order) {
            store.update(&transaction.text(&graph));
            let write = record.sent(transaction.clone()).unwrap();
            record.committed(write, commit).unwrap();
        }
        let expected = Oracle::new(&graph, &record, &[&query]).unwrap().expected(&query, Moment::LATEST);
        assert_eq!(expected, digest(&store.query(&query.text(&graph)), &query));
        expected
    });
    assert_ne!(early, late);
}

#[test]
fn its_census_of_classes_agrees_with_spareval_at_each_commit() {
    let graph = Graph::new(100_000, 1).unwrap();
    let (mut store, mut record) = (Reference::load(&graph), Record::open(None, &graph).unwrap());
    let mut curator = Curator::new(&graph, &record, Dice::new(1));
    let star = "SELECT ?c (COUNT(*) AS ?n) { ?x a <http://example.org/lifegraph/Entity>, ?c } GROUP BY ?c";
    let mut answers = vec![store.query(star)];
    for (commit, (transaction, _)) in (1..).zip([curator.change().unwrap(), curator.replace().unwrap()]) {
        store.update(&transaction.text(&graph));
        let write = record.sent(transaction).unwrap();
        record.committed(write, commit).unwrap();
        answers.push(store.query(star));
    }
    let oracle = Oracle::new(&graph, &record, &[]).unwrap();
    for (commit, answer) in (0..).zip(answers) {
        let answer: Value = serde_json::from_slice(&answer).unwrap();
        let counts = answer["results"]["bindings"].as_array().unwrap().iter().map(|row| {
            let [class, count] = ["c", "n"].map(|column| row[column]["value"].as_str().unwrap().to_owned());
            (class, count.parse().unwrap())
        });
        assert_eq!(oracle.census(record.moment_of(commit)), counts.collect());
    }
}

#[test]
fn it_will_not_guess_at_a_write_whose_outcome_is_unknown() {
    let graph = Graph::new(100_000, 1).unwrap();
    let mut record = Record::open(None, &graph).unwrap();
    record.sent(Transaction::Restate { paper: 0, status: Status::Active }).unwrap();
    assert!(Oracle::new(&graph, &record, &[]).is_err());
}

#[test]
fn any_change_to_an_answer_changes_its_digest() {
    let row = |c: &str, n: &str| {
        let count =
            json!({"type": "literal", "value": n, "datatype": "http://www.w3.org/2001/XMLSchema#integer"});
        json!({"c": {"type": "uri", "value": c}, "n": count})
    };
    let read = |class: Class, numbers, rows: &[Value]| {
        let renamed = json!({"head": {"vars": ["c", "n"]}, "results": {"bindings": rows}})
            .to_string()
            .replace("\"n\"", &format!("\"{}\"", class.layout().columns[1]));
        Digest::of_json(renamed.as_bytes(), &class.layout(), numbers).ok()
    };
    let with = |path: &str, value: Value| {
        let mut changed = row("a", "1");
        *changed.pointer_mut(path).unwrap() = value;
        changed
    };
    let (a, b) = (|| row("a", "1"), || row("b", "2"));
    let int = with("/n/datatype", json!("http://www.w3.org/2001/XMLSchema#int"));
    for class in [Class::EvidenceCount, Class::AllPaths] {
        let right = read(class, Numbers::Exact, &[a(), a(), b(), b()]);
        assert!(right.is_some());
        let wrong = [
            vec![a(), b(), b()],
            vec![a(), a(), b(), b(), b()],
            vec![b(), b(), b(), b()],
            vec![a(), row("a", "2"), row("b", "1"), b()],
            vec![row("a", "01"), a(), b(), b()],
            vec![with("/c/type", json!("literal")), a(), b(), b()],
            vec![json!({"c": a()["c"]}), a(), b(), b()],
            vec![int.clone(), a(), b(), b()],
        ];
        for rows in wrong {
            assert_ne!(read(class, Numbers::Exact, &rows), right, "{rows:?}");
        }
        assert_eq!(read(class, Numbers::Exact, &[b(), a(), a(), b()]) == right, !class.layout().is_ordered);
        assert_eq!(read(class, Numbers::ByValue, &[int.clone(), a(), b(), b()]), right);
    }
    assert!(
        Digest::of_json(
            br#"{"head":{"vars":["c","t"]},"results":{"bindings":["#,
            &Class::AllPaths.layout(),
            Numbers::Exact
        )
        .is_err()
    );
}

/// Prints what a run's check costs at full size.
#[test]
#[ignore = "takes a minute of CPU"]
fn it_answers_a_sample_of_two_billion_triples() {
    let graph = Graph::new(2_000_000_000, 1).unwrap();
    let mut dice = Dice::new(1);
    let queries: Vec<_> =
        Class::ALL.repeat(30).into_iter().map(|class| Query::draw(&graph, class, &mut dice)).collect();
    let began = std::time::Instant::now();
    let record = Record::open(None, &graph).unwrap();
    let mut oracle = Oracle::new(&graph, &record, &queries.iter().collect::<Vec<_>>()).unwrap();
    println!("gathered after {:.1?}", began.elapsed());
    let asked: Vec<_> = queries.iter().map(|query| (query, Moment::LATEST)).collect();
    let rows: Vec<_> = oracle.expected_each(&asked).iter().map(|digest| digest.rows).collect();
    println!("answered after {:.1?}", began.elapsed());
    let paths: u64 = rows.iter().skip(Class::AllPaths as usize).step_by(Class::ALL.len()).sum();
    assert!((60_000..160_000).contains(&(paths / 30)), "{paths} paths from 30 genes");
}
