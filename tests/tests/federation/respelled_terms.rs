//! A join with a `SERVICE` has the rows of a join with its whole answer, however the endpoint spells its terms.

use std::io::Write;
use std::sync::mpsc::{Receiver, channel};

use hexad_tests::{Cluster, Visit, web_server};
use oxrdf::{Dataset, Literal, Quad, Term};
use oxrdfio::{RdfFormat, RdfParser};
use sparesults::{QueryResultsFormat, QueryResultsSerializer};
use spareval::{QueryEvaluator, QueryResults};
use spargebra::SparqlParser;

const PREFIXES: &str = "PREFIX : <urn:> PREFIX xsd: <http://www.w3.org/2001/XMLSchema#>";

/// What an endpoint holds for one spelling, and the spelling that it gives back.
type Respelling = (&'static str, &'static str);

/// An endpoint that compares tags by case, and cuts its answers at `rows_max`. In `turtle`, `"a@EN"` stands for a literal
/// with that very tag. It gives its URL, and the queries that it gets.
fn endpoint(turtle: &str, respellings: &'static [Respelling], rows_max: usize) -> (String, Receiver<String>) {
    let with_tag = |mut quad: Quad| {
        if let Term::Literal(literal) = &quad.object
            && let Some((text, tag)) = literal.value().rsplit_once('@')
        {
            quad.object =
                Literal::new_language_tagged_literal_unchecked(text, spell_in_lower_case(tag)).into();
        }
        quad
    };
    let turtle = format!("{PREFIXES} {turtle}");
    let quads = RdfParser::from_format(RdfFormat::Turtle).for_slice(&turtle);
    let (dataset, (queries, received)) =
        (Dataset::from_iter(quads.map(|it| with_tag(it.unwrap()))), channel());
    let web = web_server(move |Visit { body, mut socket, .. }| {
        let text = percent_encoding::percent_decode(&body["query=".len()..]).decode_utf8().unwrap();
        queries.send(text.to_string()).ok();
        let query = SparqlParser::new().parse_query(&text.replace("@en-GB", "@en-0g0b")).unwrap();
        let evaluator = QueryEvaluator::new();
        let Ok(QueryResults::Solutions(solutions)) = evaluator.prepare(&query).execute(&dataset) else {
            panic!("{query}")
        };
        let mut answer = QueryResultsSerializer::from_format(QueryResultsFormat::Json)
            .serialize_solutions_to_writer(Vec::new(), solutions.variables().to_vec())
            .unwrap();
        solutions.take(rows_max).for_each(|solution| answer.serialize(&solution.unwrap()).unwrap());
        let answer = String::from_utf8(answer.finish().unwrap()).unwrap();
        let respellings = [("en-0g0b", "en-GB"), ("0e0n", "EN")].iter().chain(respellings);
        let answer = respellings
            .fold(answer, |it, (held, given)| it.replace(&format!("\"{held}\""), &format!("\"{given}\"")));
        write!(socket, "HTTP/1.0 200 OK\r\nContent-Type: application/sparql-results+json\r\n\r\n{answer}")
            .ok();
    });
    (format!("{web}/"), received)
}

/// The library lowers the tags of a query, so a capital is held as `0` and its letter.
fn spell_in_lower_case(tag: &str) -> String {
    let spell = |it: char| if it.is_uppercase() { format!("0{}", it.to_lowercase()) } else { it.to_string() };
    tag.chars().map(spell).collect()
}

fn node_beside(url: &str) -> Cluster {
    Cluster::builder().nodes(1).set("http.services", &format!("['{url}']")).start()
}

fn count(cluster: &Cluster, pattern: &str) -> usize {
    cluster.select(1, &format!("{PREFIXES} SELECT (COUNT(*) AS ?n) {{ {pattern} }}"))[0][0].parse().unwrap()
}

const COUNTS: &str = "SELECT (COUNT(*) AS ?n) (COUNT(DISTINCT ?x) AS ?m)";

#[test]
fn a_label_joins_with_each_spelling_of_its_tag_and_with_no_other_term() {
    let data = ":a :p 'x@EN', 'y@en-GB', 'y@en-gb', 'ö@EN', 'x@de', 'x', 'urn:x@en', :x . _:b :p 'y@en-GB' . _:c :p 'y@en-gb' .
                :s :q :a, _:b, _:c ; :list ('y@en-GB'), ('y@en-gb'), ('x@EN') .";
    let (url, queries) = endpoint(data, &[], usize::MAX);
    let cluster = node_beside(&url);
    for (values, pattern, rows) in [
        ("'x'@en", "?s :p ?l", 1),
        ("'y'@en-GB", "?s :p ?l", 4),
        ("'y'@en-GB", ":a :p ?l", 2),
        ("'y'@en-GB", "[] :p ?l", 4),
        ("'y'@en-GB", ":s :q/:p ?l", 4),
        ("'y'@en-GB", ":s :q [ :p ?l ]", 4),
        ("'y'@en-GB 'x'@en", ":s :list (?l)", 3),
        ("'x'@en 'x'@en 'x'@de 'x'@fr 'ö'@en 'x' :x", "?s :p ?l", 6),
        ("'y'@en-GB :x 'x' 1.5", "?s :p ?l", 6),
        ("'y'@en-GB UNDEF", "?s :p ?l", 14),
    ] {
        let join = format!("VALUES ?l {{ {values} }} SERVICE <{url}> {{ {pattern} }}");
        assert_eq!(count(&cluster, &join), rows, "{join}");
        // Blank nodes that are read take a single request.
        assert_eq!(cluster.select(1, &format!("{PREFIXES} SELECT * {{ {join} }}")).len(), rows, "{join}");
    }
    let pairs = "VALUES (?s ?l) { (:a 'x'@en) (:a 'y'@en-GB) (:a 'z'@en) (:s 'x'@en) }";
    assert_eq!(count(&cluster, &format!("{pairs} SERVICE <{url}> {{ ?s :p ?l }}")), 3);
    assert!(!queries.try_iter().any(|query| query.contains('@')));
}

#[test]
fn a_value_joins_by_the_spelling_that_the_endpoint_gives_back() {
    // As Virtuoso does, it matches and filters by one spelling, and answers with another.
    let respellings = &[("true", "1"), ("7.2500001", "7.25"), ("1e999", "INF")];
    let data = ":a :p true, '7.2500001'^^xsd:double, '1e999'^^xsd:double, 1.50, 5, 05, 'C50'^^:code .";
    let (url, _) = endpoint(data, respellings, usize::MAX);
    let cluster = node_beside(&url);
    for (values, rows) in [
        ("'1'^^xsd:boolean", 1),
        ("'7.25'^^xsd:double", 1),
        ("'INF'^^xsd:double '-INF'^^xsd:double", 1),
        ("1.50 1.5", 1),
        ("5 05 +5", 2),
        ("'C50'^^:code 'C50'^^:other 'C50'", 1),
        // These are other terms than those in its answer.
        ("true 7.25e0", 0),
    ] {
        assert_eq!(
            count(&cluster, &format!("VALUES ?v {{ {values} }} SERVICE <{url}> {{ :a :p ?v }}")),
            rows,
            "{values}"
        );
    }
    let by_value = format!("VALUES ?v {{ true 7.25e0 }} SERVICE <{url}> {{ :a :p ?w }} FILTER(?v = ?w)");
    assert_eq!(count(&cluster, &by_value), 2);
}

#[test]
fn a_string_joins_with_no_token_at_an_endpoint_that_matches_by_value() {
    // As Jena 4's in-memory model does, it finds any string of the same value for a binding, and gives the binding back.
    let (own_terms, _) =
        endpoint(":a :p 'x' . :b :p 'x'^^xsd:token . :c :p 'y'^^xsd:token .", &[], usize::MAX);
    let (values, _) = endpoint(
        ":a :p 'x', 'x'^^xsd:normalizedString . :b :p 'x', 'x'^^xsd:normalizedString . :c :p 'y', 'y'^^xsd:normalizedString .",
        &[],
        usize::MAX,
    );
    let by_value = web_server(move |Visit { body, mut socket, .. }| {
        let has = |word: &[u8]| body.windows(word.len()).any(|it| it == word);
        let url = if has(b"VALUES") && !has(b"UNDEF") { &values } else { &own_terms };
        let answer = ureq::post(url).send(&body[..]).unwrap().body_mut().read_to_string().unwrap();
        write!(socket, "HTTP/1.0 200 OK\r\nContent-Type: application/sparql-results+json\r\n\r\n{answer}")
            .ok();
    }) + "/";
    let cluster = node_beside(&by_value);
    for (values, rows) in [("'x'", 1), ("'y'", 0), ("'x' 'y' 'z' :x", 1), ("'x'^^xsd:token 'y'", 1)] {
        let join = format!("VALUES ?l {{ {values} }} SERVICE <{by_value}> {{ ?s :p ?l }}");
        assert_eq!(count(&cluster, &join), rows, "{join}");
    }
}

#[test]
fn an_endpoint_that_matches_terms_gets_strings_as_bindings_and_is_tried_once() {
    let data = String::from_iter((0..600).map(|n| format!(":s{n} :p '{n}', '{n}'^^xsd:token . ")));
    let (url, queries) = endpoint(&data, &[], usize::MAX);
    let values = String::from_iter((0..600).map(|n| format!("'{n}' ")));
    let join = format!("VALUES ?l {{ {values} }} SERVICE <{url}> {{ ?s :p ?l }}");
    assert_eq!(count(&node_beside(&url), &join), 600);
    let sent = String::from_iter(queries.try_iter());
    assert_eq!((sent.matches("normalizedString").count(), sent.contains("STR(")), (1, false));
}

#[test]
fn an_iri_with_dot_segments_is_sent_as_text() {
    let iris = ["<http://e/x/../a>", "<http://e/./a>", "<http://e/a/.?q>", "<http://e/a>"];
    let (url, queries) = endpoint(&format!(":s :p {} .", iris.join(", ")), &[], usize::MAX);
    let join = format!("VALUES ?o {{ {} }} SERVICE <{url}> {{ :s :p ?o }}", iris.join(" "));
    assert_eq!(count(&node_beside(&url), &join), 4);
    // Jena would remove those segments from a binding.
    let sent = String::from_iter(queries.try_iter());
    assert_eq!(iris.map(|iri| sent.contains(iri)), [false, false, false, true], "{sent}");
}

#[test]
fn a_join_keeps_the_rows_of_an_invalid_iri() {
    let (url, _) = endpoint(":s :p :a-b ; :q :a-b .", &[("urn:a-b", "urn:a b")], usize::MAX);
    let pattern = format!("SERVICE <{url}> {{ :s :p ?o }} SERVICE <{url}> {{ :s :q ?o }}");
    assert_eq!(count(&node_beside(&url), &pattern), 1);
}

#[test]
fn many_labels_of_blank_nodes_join_unless_their_own_solutions_are_cut() {
    // It has 1,000 labels, two to a node, of which the last 300 are sought.
    let tag = |n| if n % 3 == 0 { "en-gb" } else { "en-GB" };
    let data = String::from_iter((0..1000).map(|n| format!("_:b{} :p '{n}@{}' . ", n / 2, tag(n))));
    let values = String::from_iter((700..1000).map(|n| format!("'{n}'@en-GB ")));
    for rows_max in [301, 280] {
        let (url, _) = endpoint(&data, &[], rows_max);
        let cluster = node_beside(&url);
        for service in ["SERVICE", "SERVICE SILENT"] {
            let query =
                format!("{COUNTS} {{ VALUES ?l {{ {values} }} {service} <{url}> {{ ?x <urn:p> ?l }} }}");
            match rows_max > 300 {
                true => assert_eq!(cluster.select(1, &query), [["300", "150"]]),
                false => assert!(cluster.query(1, &query).text().contains("cuts long answers")),
            }
        }
    }
}

#[test]
fn a_label_is_sent_as_a_binding_in_the_case_that_an_operator_has_declared() {
    for (case, tag) in [("lower", "en-gb"), ("conventional", "en-GB")] {
        let (url, queries) = endpoint(&format!(":a :p 'x@{tag}', 'x@de' ."), &[], usize::MAX);
        let builder = Cluster::builder().nodes(1).set("http.services", &format!("['{url}']"));
        let cluster = builder.set("http.service_tags", &format!("{{ '{url}' = '{case}' }}")).start();
        let pattern =
            format!("VALUES ?l {{ 'x'@EN-gb }} SERVICE <{url}?default-graph-uri=urn:g> {{ ?s :p ?l }}");
        assert_eq!(count(&cluster, &pattern), 1);
        let sent = String::from_iter(queries.try_iter());
        assert!(sent.contains(&format!("\"x\"@{tag}")) && !sent.contains("STR("), "{sent}");
    }
}

#[test]
fn what_a_blank_node_of_the_pattern_matches_need_not_fit_in_memory_or_on_disk() {
    let remote = Cluster::builder().nodes(1).memory("1GiB").start();
    let insert = |data: String| remote.update(1, &format!("INSERT DATA {{ {data} }}")).ok();
    insert("<urn:wide> <urn:l> 'wide'@en-GB; <urn:0> 1, [], <urn:x>. <urn:many> <urn:l> 'many'@en-GB".into());
    for n in 0..5 {
        insert(format!("<urn:wide> <urn:{n}> '{}'", "x".repeat(2_000_000)));
        insert(String::from_iter(
            (0..100).map(|m| format!("<urn:many> <urn:0> '{n} {m}{}' . ", "x".repeat(30_000))),
        ));
    }
    let endpoint = format!("{}/sparql", remote.url(1));
    let builder = Cluster::builder().nodes(1).memory("128MiB").set("spill_bytes_max", "1000000");
    let cluster = builder.set("http.services", &format!("['{endpoint}']")).start();
    let counts =
        [("wide", "; <urn:1> []; <urn:2> []; <urn:3> []; <urn:4> []"), ("many", "")].map(|(label, more)| {
            let service = format!("SERVICE <{endpoint}> {{ ?x <urn:l> ?l; <urn:0> [] {more} }}");
            let reply =
                cluster.query(1, &format!("{COUNTS} {{ VALUES ?l {{ '{label}'@en-GB }} {service} }}"));
            if reply.status == 200 { reply.rows()[0][0].to_string() } else { reply.text().to_string() }
        });
    assert_eq!(counts, ["4", "500"]);
}
