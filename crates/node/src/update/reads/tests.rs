//! Reads are right if no change outside them can alter the answer. That is tried on random patterns, with
//! another engine, so that it holds of SPARQL and not just of our planner.

use hexad_runtime::Random;
use oxrdf::{Dataset, GraphName, Quad, Term};
use spareval::{QueryEvaluator, QueryResults};
use spargebra::Query;

use super::*;

fn parse(text: &str) -> GraphPattern {
    match hexad_sparql::parse_query(&format!("SELECT * {{ {text} }}"), Some("x:/")) {
        Ok(Query::Select { pattern, .. }) => pattern,
        other => panic!("{text}: {other:?}"),
    }
}

fn solutions(pattern: &GraphPattern, dataset: &Dataset) -> Vec<Vec<Option<Term>>> {
    let query = Query::Select { dataset: None, pattern: pattern.clone(), base_iri: None };
    let evaluator = QueryEvaluator::new().without_optimizations();
    let Ok(QueryResults::Solutions(rows)) = evaluator.prepare(&query).execute(dataset) else {
        unreachable!()
    };
    let mut rows: Vec<_> = rows.map(|row| row.unwrap().values().to_vec()).collect();
    rows.sort_by_cached_key(|row| format!("{row:?}"));
    rows
}

fn covers(read: &Read, quad: &Quad, dataset: &Dataset) -> bool {
    let (subject, object) = (Term::from(quad.subject.clone()), &quad.object);
    let is =
        |wanted: &Option<GroundTerm>, term: &Term| wanted.clone().is_none_or(|it| Term::from(it) == *term);
    let is_in_graph = match &read.graphs {
        Graphs::Default => quad.graph_name.is_default_graph(),
        Graphs::One(iri) => quad.graph_name == iri.clone().into(),
        Graphs::AnyNamed => !quad.graph_name.is_default_graph(),
    };
    let is_in_domain = |(end, domain): &(End, Arc<Domain>)| {
        let (pattern, variable) = domain.pattern();
        let values = GraphPattern::Project { inner: Box::new(pattern), variables: vec![variable] };
        solutions(&values, dataset)
            .contains(&vec![Some(if *end == End::Subject { &subject } else { object }.clone())])
    };
    is_in_graph
        && is(&read.subject, &subject)
        && is(&read.object, object)
        && read.predicate.as_ref().is_none_or(|predicate| *predicate == quad.predicate)
        && read.narrowed.as_ref().is_none_or(is_in_domain)
}

fn quad(subject: &str, predicate: &str, object: &str, graph: &str) -> Quad {
    let iri = |name| NamedNode::new_unchecked(format!("x:/{name}"));
    let graph = if graph.is_empty() { GraphName::DefaultGraph } else { iri(graph).into() };
    Quad::new(iri(subject), iri(predicate), iri(object), graph)
}

fn random_quad(random: &Random) -> Quad {
    let pick = |names: &[&'static str]| *random.choose(names).unwrap();
    let node = || pick(&["a", "b", "c", "d"]);
    quad(node(), pick(&["p", "q"]), node(), pick(&["", "", "", "", "g", "h"]))
}

fn random_path(random: &Random, depth: u32) -> String {
    let inner = || random_path(random, depth - 1);
    match if depth == 0 { 0 } else { random.below(9) } {
        0 => random.choose(&["<p>", "<p>", "<none>", "<none>", "<q>", "!<p>"]).unwrap().to_string(),
        1 => format!("({})+", inner()),
        2 => format!("({})*", inner()),
        3 | 4 => format!("({})?", inner()),
        5 => format!("^({})", inner()),
        6 => format!("({}|{})", inner(), inner()),
        _ => format!("({}/{})", inner(), inner()),
    }
}

fn random_pattern(random: &Random, depth: u32) -> String {
    let pick = |names: &[&'static str]| *random.choose(names).unwrap();
    let variable = || pick(&["?x", "?y", "?z"]);
    let term = || if random.chance(0.7) { variable() } else { pick(&["<a>", "<b>"]) };
    let inner = || random_pattern(random, depth - 1);
    match if depth == 0 { random.below(6) } else { random.below(20) } {
        0..=3 => format!("{} {} {} .", term(), pick(&["<p>", "<q>", "<p>", "<q>", "?v"]), term()),
        4 => format!("{} {} {} .", term(), random_path(random, 3), term()),
        5 => format!("VALUES {} {{ <a> {} }}", variable(), pick(&["", "<c>", "UNDEF"])),
        6..=9 => format!("{{ {} }} {{ {} }}", inner(), inner()),
        10 | 11 => format!("{} OPTIONAL {{ {} }}", inner(), inner()),
        12 => format!("{} MINUS {{ {} }}", inner(), inner()),
        13 => format!("{{ {} }} UNION {{ {} }}", inner(), inner()),
        14 => format!("{} FILTER {} EXISTS {{ {} }}", inner(), pick(&["", "NOT"]), inner()),
        15 => format!("{} FILTER({} {})", inner(), variable(), pick(&["= <a>", "IN (<a>, <b>)", "!= <a>"])),
        16 => format!("GRAPH {} {{ {} }}", pick(&["<g>", "?g"]), inner()),
        17 => format!("{{ SELECT {} {{ {} }} }}", variable(), inner()),
        18 => format!("{{ SELECT ?x {{ {} }} ORDER BY DESC(?x) LIMIT 1 }}", inner()),
        _ => format!("{{ SELECT ?x (COUNT(*) AS ?n) {{ {} }} GROUP BY ?x }}", inner()),
    }
}

#[test]
fn no_change_outside_the_reads_alters_the_answer() {
    let mut narrowed = 0;
    for seed in 0..4000 {
        let random = Random::from_seed(seed);
        let text = random_pattern(&random, 3);
        let (pattern, before): (_, Dataset) = (parse(&text), (0..14).map(|_| random_quad(&random)).collect());
        let reads = reads_of(&pattern, None);
        narrowed += reads.iter().filter(|read| read.narrowed.is_some()).count();
        let mut after = before.clone();
        for quad in (0..40).map(|_| random_quad(&random)) {
            if !reads.iter().any(|read| covers(read, &quad, &before)) && !after.remove(&quad) {
                after.insert(&quad);
            }
        }
        assert_eq!(
            solutions(&pattern, &before),
            solutions(&pattern, &after),
            "seed {seed}: {text}\n{reads:?}"
        );
    }
    assert!(narrowed > 1000, "only {narrowed} reads were narrowed");
}

#[test]
fn an_update_of_one_entity_does_not_read_the_others() {
    let dataset = Dataset::from_iter([quad("a", "p", "b", ""), quad("b", "q", "c", "")]);
    for text in [
        "?b <q> ?c . <a> <p> ?b",
        "<a> <p> [ <q> ?c ]",
        "<a> <p> ?b OPTIONAL { ?b <q> ?c }",
        "<a> <p> ?b FILTER NOT EXISTS { ?b <q> ?c }",
        "?b <q> ?c VALUES ?b { <b> }",
        "BIND(<b> AS ?b) ?b <q> ?c",
        "?b <q> ?c FILTER(?b = <b>)",
        "?b a <Class> ; <q> ?c . ?a <p> ?b ; <key> 'k'. VALUES ?a { <a> }",
    ] {
        let reads = reads_of(&parse(text), None);
        let is_read = |quad: Quad| reads.iter().any(|read| covers(read, &quad, &dataset));
        assert!(is_read(quad("b", "q", "new", "")) && !is_read(quad("other", "q", "c", "")), "{text}");
    }
}
