//! An answer that an endpoint cuts without a sign is a failure, and no other answer is taken for one.

use std::io::Write;
use std::sync::mpsc::{Receiver, channel};
use std::time::{Duration, SystemTime};

use hexad_tests::{Cluster, Visit, web_server};
use oxrdf::{Dataset, GraphName, Literal, NamedNode, Quad};
use sparesults::{QueryResultsFormat, QueryResultsSerializer};
use spareval::{QueryEvaluator, QueryResults};
use spargebra::SparqlParser;

#[derive(Clone, Copy)]
struct Endpoint {
    triples: u32,
    /// How many more it has after each request.
    growth: u32,
    cap: usize,
    refused_words: &'static [&'static str],
    /// Further lines for the head of each answer.
    headers: &'static str,
    /// The number of the request that gets a 429, from 1.
    limited_request: Option<usize>,
    /// How many requests it answers, and the whole reply to each later one.
    quota: (usize, &'static str),
}

const CAPPED: Endpoint = Endpoint {
    triples: 60,
    growth: 0,
    cap: 37,
    refused_words: &[],
    headers: "",
    limited_request: None,
    quota: (usize::MAX, ""),
};

/// Gives a node, the start of a `SERVICE`, and the queries that the endpoint gets.
fn start(mut endpoint: Endpoint) -> (Cluster, String, Receiver<String>) {
    let (queries, received) = channel();
    let mut requests = 0;
    let web = web_server(move |Visit { body, mut socket, .. }| {
        requests += 1;
        if requests > endpoint.quota.0 {
            return write!(socket, "{}", endpoint.quota.1).unwrap_or(());
        }
        let query = percent_encoding::percent_decode(&body["query=".len()..]).decode_utf8().unwrap();
        queries.send(query.to_string()).ok();
        if endpoint.limited_request == Some(requests) {
            return write!(socket, "HTTP/1.0 429 Too Many Requests\r\nRetry-After: 1\r\n\r\n").unwrap_or(());
        }
        if endpoint.refused_words.iter().any(|word| query.contains(word)) {
            return write!(socket, "HTTP/1.0 400 Bad Request\r\n\r\n").unwrap();
        }
        let iri = NamedNode::new_unchecked;
        let quad = |n| Quad::new(iri("urn:s"), iri("urn:p"), Literal::from(n), GraphName::DefaultGraph);
        let (dataset, evaluator) =
            (Dataset::from_iter((0..endpoint.triples).map(quad)), QueryEvaluator::new());
        endpoint.triples += endpoint.growth;
        let query = SparqlParser::new().parse_query(&query).unwrap();
        let Ok(QueryResults::Solutions(solutions)) = evaluator.prepare(&query).execute(&dataset) else {
            panic!("{query}")
        };
        let head = format!(
            "HTTP/1.0 200 OK\r\n{}Content-Type: application/sparql-results+json\r\n\r\n",
            endpoint.headers
        )
        .into_bytes();
        let mut reply = QueryResultsSerializer::from_format(QueryResultsFormat::Json)
            .serialize_solutions_to_writer(head, solutions.variables().to_vec())
            .unwrap();
        solutions.take(endpoint.cap).for_each(|solution| reply.serialize(&solution.unwrap()).unwrap());
        socket.write_all(&reply.finish().unwrap()).unwrap();
    });
    let (cluster, service) = node_beside(&web);
    (cluster, service, received)
}

fn node_beside(web: &str) -> (Cluster, String) {
    let cluster = Cluster::builder().nodes(1).set("http.services", &format!("['{web}/']")).start();
    (cluster, format!("SERVICE <{web}/>"))
}

#[test]
fn an_answer_that_is_cut_without_a_sign_fails() {
    for refused_words in [&[][..], &["COUNT"], &["COUNT", "OFFSET"]] {
        let (cluster, service, _) = start(Endpoint { refused_words, ..CAPPED });
        for values in ["", "VALUES ?s { <urn:s> <urn:t> }"] {
            let reply = cluster.query(1, &format!("SELECT * {{ {values} {service} {{ ?s <urn:p> ?o }} }}"));
            assert!(reply.status == 400 && reply.text().contains("at 37 solutions"), "{}", reply.text());
        }
        let silent = service.replace("SERVICE", "SERVICE SILENT");
        let reply = cluster.query(1, &format!("SELECT * {{ {silent} {{ ?s <urn:p> ?o }} }}"));
        assert!(reply.status == 400 && reply.text().contains("at 37 solutions"), "{}", reply.text());

        let ours = String::from_iter((0..60).map(|n| format!("<urn:s> <urn:p> {n} . ")));
        cluster.update(1, &format!("INSERT DATA {{ {ours} }}")).ok();
        let prune = format!(
            "DELETE {{ ?s ?p ?o }} WHERE {{ ?s ?p ?o MINUS {{ {service} {{ ?s ?p ?o FILTER(true) }} }} }}"
        );
        assert_eq!(cluster.update(1, &prune).status, 400);
        assert_eq!(cluster.select(1, "SELECT * { ?s ?p ?o }").len(), 60);
    }
}

#[test]
fn a_cap_of_one_solution_is_noticed_too() {
    for (triples, status) in [(7, 400), (1, 200)] {
        let (cluster, service, _) = start(Endpoint { triples, cap: 1, ..CAPPED });
        let reply = cluster.query(1, &format!("SELECT * {{ {service} {{ ?s <urn:p> ?o }} }}"));
        assert_eq!(reply.status, status, "{}", reply.text());
    }
}

#[test]
fn a_whole_answer_passes_even_at_the_cap_or_while_the_data_grows() {
    let all = "?s <urn:p> ?o";
    for (endpoint, pattern, rows) in [
        (Endpoint { triples: 36, ..CAPPED }, all, 36),
        (Endpoint { triples: 37, ..CAPPED }, all, 37),
        (Endpoint { triples: 37, refused_words: &["COUNT"], ..CAPPED }, all, 37),
        (Endpoint { triples: 27, growth: 20, ..CAPPED }, all, 27),
        (Endpoint { triples: 30, refused_words: &["COUNT", "VALUES"], ..CAPPED }, all, 30),
        (CAPPED, "SELECT * { ?s <urn:p> ?o } LIMIT 37", 37),
    ] {
        let (cluster, service, _) = start(endpoint);
        assert_eq!(cluster.select(1, &format!("SELECT * {{ {service} {{ {pattern} }} }}")).len(), rows);
    }
}

#[test]
fn an_endpoint_that_gives_longer_answers_is_tested_once_and_counts_nothing() {
    let (cluster, service, queries) = start(Endpoint { triples: 700, cap: 1000, ..CAPPED });
    let values = String::from_iter((0..700).map(|n| format!("{n} ")));
    let query = format!("SELECT * {{ VALUES ?o {{ {values} }} {service} {{ ?s <urn:p> ?o }} }}");
    assert_eq!(cluster.select(1, &query).len(), 700);
    let others = Vec::from_iter(queries.try_iter().filter(|query| !query.contains("SELECT *")));
    assert!(others.len() == 1 && !others[0].contains("urn:p"), "{others:?}");
}

#[test]
fn silent_does_not_turn_a_cut_answer_into_a_delete_of_every_row() {
    for headers in ["X-SPARQL-MaxRows: 37\r\n", ""] {
        let (cluster, service, _) = start(Endpoint { headers, ..CAPPED });
        let silent = service.replace("SERVICE", "SERVICE SILENT");
        let ours = String::from_iter((0..100).map(|n| format!("<urn:s> <urn:q> {n} . ")));
        cluster.update(1, &format!("INSERT DATA {{ {ours} }}")).ok();
        for (filter, status, left) in
            [("", 400, 100), ("FILTER(?o < 38)", 400, 100), ("FILTER(?o < 36)", 204, 64)]
        {
            let pattern = format!("{silent} {{ ?s <urn:p> ?o {filter} }} ?s <urn:q> ?o");
            let reply = cluster.update(1, &format!("DELETE {{ ?s <urn:q> ?o }} WHERE {{ {pattern} }}"));
            let rows = cluster.select(1, "SELECT * { ?s ?p ?o }").len();
            assert_eq!((reply.status, rows), (status, left), "{headers}{filter}: {}", reply.text());
        }
    }
}

#[test]
fn a_request_waits_if_the_test_for_a_cap_has_used_up_the_rate() {
    let (cluster, service, _) = start(Endpoint { triples: 5, limited_request: Some(3), ..CAPPED });
    let silent = service.replace("SERVICE", "SERVICE SILENT");
    let query = format!("SELECT * {{ {service} {{ ?s <urn:p> ?a }} {silent} {{ ?s <urn:p> ?b }} }}");
    assert_eq!(cluster.select(1, &query).len(), 25);
}

#[test]
fn a_503_that_names_a_time_is_waited_for_and_not_hidden() {
    let mut is_first = true;
    let web = web_server(move |Visit { path, mut socket, .. }| {
        let wait = if path == "/short" { 1 } else { 60 };
        _ = match wait > 1 || std::mem::take(&mut is_first) {
            true => write!(socket, "HTTP/1.0 503 Busy\r\nRetry-After: {wait}\r\n\r\n"),
            false => write!(socket, "{}", super::NO_SOLUTION),
        };
    });
    let cluster =
        Cluster::builder().nodes(1).set("http.services", &format!("['{web}/short', '{web}/long']")).start();
    let query =
        |path| cluster.query(1, &format!("SELECT * {{ SERVICE SILENT <{web}/{path}> {{ ?s ?p ?o }} }}"));
    assert_eq!((query("short").ok().rows().len(), query("long").status), (0, 400));
}

#[test]
fn silent_does_not_hide_a_rate_that_stays_used_up() {
    let web = web_server(|mut visit| {
        _ = write!(visit.socket, "HTTP/1.0 429 Too Many Requests\r\nRetry-After: 60\r\n\r\n");
    });
    let (cluster, service) = node_beside(&web);
    cluster.update(1, "INSERT DATA { <urn:s> <urn:q> 1 }").ok();
    let silent = service.replace("SERVICE", "SERVICE SILENT");
    let pattern = format!("?s <urn:q> ?o {silent} {{ ?s <urn:p> ?o }}");
    let reply = cluster.update(1, &format!("DELETE {{ ?s <urn:q> ?o }} WHERE {{ {pattern} }}"));
    assert_eq!((reply.status, cluster.select(1, "SELECT * { ?s ?p ?o }").len()), (400, 1));
}

#[test]
fn a_quota_that_the_test_for_a_cap_has_used_up_costs_no_triple() {
    for refusal in [
        "HTTP/1.0 429 No\r\n\r\n",
        "HTTP/1.0 503 No\r\n\r\n",
        "HTTP/1.0 403 No\r\n\r\n",
        "HTTP/1.0 200 OK\r\n\r\nNo",
        "",
    ] {
        let (cluster, service, _) = start(Endpoint { triples: 5, quota: (2, refusal), ..CAPPED });
        let ours = String::from_iter((0..100).map(|n| format!("<urn:s> <urn:q> {n} . ")));
        cluster.update(1, &format!("INSERT DATA {{ {ours} }}")).ok();
        let (iri, pattern) = (&service["SERVICE ".len()..], "{ ?s <urn:p> ?o }");
        let (silent, delete) = (format!("SERVICE SILENT {iri} {pattern}"), "DELETE { ?s <urn:q> ?o } WHERE");
        let mark = format!("INSERT {{ ?s <urn:old> ?o }} WHERE {{ ?s <urn:q> ?o {silent} }}");
        // The first uses the quota up between two of its own calls.
        for update in [
            format!("{delete} {{ ?s <urn:q> ?o {{ {silent} }} UNION {{ {silent} }} }}"),
            format!("{delete} {{ ?s <urn:q> ?o {silent} }}"),
            format!("{delete} {{ {silent} ?s <urn:q> ?o }}"),
            format!("{delete} {{ ?s <urn:q> ?o FILTER EXISTS {{ {silent} }} }}"),
            format!("{delete} {{ ?s <urn:q> ?o VALUES ?at {{ {iri} }} SERVICE SILENT ?at {pattern} }}"),
            format!("{mark}; DELETE WHERE {{ ?s <urn:old> ?o ; <urn:q> ?o }}"),
            format!("CLEAR DEFAULT; INSERT {{ ?s <urn:q> ?o }} WHERE {{ {silent} }}"),
        ] {
            let reply = cluster.update(1, &update);
            let rows = cluster.select(1, "SELECT * { ?s ?p ?o }").len();
            assert_eq!((reply.status, rows), (400, 100), "{refusal}{update}: {}", reply.text());
            assert!(reply.text().contains(iri), "{}", reply.text());
        }

        // Those that delete nothing go on.
        let guarded = format!("?s <urn:q> ?o SERVICE SILENT {iri} {{ ?s <urn:p> ?x }} FILTER(?x = ?o)");
        cluster.update(1, &format!("{delete} {{ {guarded} }}")).ok();
        cluster.update(1, &mark).ok();
        assert_eq!(cluster.select(1, "SELECT * { ?s ?p ?o }").len(), 200);
    }
}

#[test]
fn an_update_that_deletes_does_not_trust_an_answer_that_could_not_be_tested() {
    let remote = "{ ?s <urn:p> ?o FILTER(true) }";
    let prune =
        format!("DELETE {{ ?s ?p ?o }} WHERE {{ ?s <urn:q> ?o ; ?p ?o MINUS {{ SERVICE {remote} }} }}");
    let refill = format!("CLEAR DEFAULT; INSERT {{ ?s <urn:q> ?o }} WHERE {{ SERVICE {remote} }}");
    let limited = |refusal| Endpoint { quota: (1, refusal), ..CAPPED };
    let without = |refused_words, cap| Endpoint { refused_words, cap, ..CAPPED };
    for (endpoint, status, left) in [
        (limited("HTTP/1.0 429 No\r\nRetry-After: 60\r\n\r\n"), 400, 62),
        (limited("HTTP/1.0 503 No\r\n\r\n"), 400, 62),
        (limited(""), 400, 62),
        (without(&["hexad_a"], 37), 400, 62),
        (without(&["hexad_a"], 1000), 204, 60),
        (without(&["hexad_a", "COUNT"], 1000), 204, 60),
        (Endpoint { headers: "X-SPARQL-MaxRows: 61\r\n", cap: 61, ..CAPPED }, 204, 60),
    ] {
        for (update, silent) in [(&prune, "SERVICE"), (&refill, "SERVICE SILENT")] {
            let (cluster, service, _) = start(endpoint);
            let ours = String::from_iter((0..62).map(|n| format!("<urn:s> <urn:q> {n} . ")));
            cluster.update(1, &format!("INSERT DATA {{ {ours} }}")).ok();
            let reply = cluster.update(1, &update.replace("SERVICE", &service.replace("SERVICE", silent)));
            let rows = cluster.select(1, "SELECT * { ?s ?p ?o }").len();
            assert_eq!((reply.status, rows), (status, left), "{update}: {}", reply.text());
            assert!(status == 204 || reply.text().contains("37 solutions is whole"), "{}", reply.text());
        }
    }
}

#[test]
fn a_query_or_an_insert_does_not_trust_it_either() {
    let quota = (1, "HTTP/1.0 429 No\r\nRetry-After: 60\r\n\r\n");
    let one_row = "HTTP/1.0 200 OK\r\nContent-Type: application/sparql-results+json\r\n\r\n\
                   {\"head\":{\"vars\":[]},\"results\":{\"bindings\":[{}]}}";
    for endpoint in [
        Endpoint { quota, ..CAPPED },
        Endpoint { quota: (1, one_row), ..CAPPED },
        Endpoint { refused_words: &["COUNT", "VALUES", "OFFSET"], ..CAPPED },
    ] {
        for (is_query, silent) in [(true, "SERVICE"), (true, "SERVICE SILENT"), (false, "SERVICE SILENT")] {
            let (cluster, service, _) = start(endpoint);
            let pattern = format!("WHERE {{ {} {{ ?s <urn:p> ?o }} }}", service.replace("SERVICE", silent));
            let reply = match is_query {
                true => cluster.query(1, &format!("SELECT * {pattern}")),
                false => cluster.update(1, &format!("INSERT {{ ?s <urn:q> ?o }} {pattern}")),
            };
            assert!(
                reply.status == 400 && reply.text().contains("37 solutions is whole"),
                "{}",
                reply.text()
            );
        }
    }

    // One solution needs no second answer.
    let (cluster, service, _) = start(Endpoint { triples: 1, quota, ..CAPPED });
    assert_eq!(cluster.select(1, &format!("SELECT * {{ {service} {{ ?s <urn:p> ?o }} }}")).len(), 1);
}

#[test]
fn a_request_waits_until_the_date_that_retry_after_gives() {
    let (mut free_at, (refusals, refused)) = (None, channel());
    let web = web_server(move |Visit { mut socket, .. }| {
        let date = free_at
            .get_or_insert_with(|| httpdate::HttpDate::from(SystemTime::now() + Duration::from_secs(3)));
        if SystemTime::now() < SystemTime::from(*date) {
            refusals.send(()).unwrap();
            return write!(socket, "HTTP/1.0 429 No\r\nRetry-After: {date}\r\n\r\n").unwrap();
        }
        write!(socket, "HTTP/1.0 {}", super::ONE_BLANK_NODE.replace('\n', "\r\n")).unwrap();
    });
    let (cluster, service) = node_beside(&web);
    assert_eq!(cluster.select(1, &format!("SELECT * {{ {service} {{ ?b ?p ?o }} }}")).len(), 1);
    assert!(refused.try_iter().count() > 0);
}

#[test]
fn a_delete_does_not_go_on_without_an_endpoint_that_fails_in_the_handshake_of_tls() {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let (cluster, service) = node_beside(&format!("https://{}", listener.local_addr().unwrap()));
    std::thread::spawn(move || listener.incoming().for_each(drop));
    cluster.update(1, "INSERT DATA { <urn:s> <urn:q> 1 }").ok();
    let pattern =
        format!("?s <urn:q> ?o {} {{ ?s <urn:p> ?o }}", service.replace("SERVICE", "SERVICE SILENT"));
    let reply = cluster.update(1, &format!("DELETE {{ ?s <urn:q> ?o }} WHERE {{ {pattern} }}"));
    assert_eq!(
        (reply.status, cluster.select(1, "SELECT * { ?s ?p ?o }").len()),
        (400, 1),
        "{}",
        reply.text()
    );
}

#[test]
fn a_delete_goes_on_without_a_silent_endpoint_only_if_the_loss_is_allowed() {
    // Nothing can listen on port 0, and the other endpoint is not allowed.
    let (cluster, _) = node_beside("http://127.0.0.1:0");
    for endpoint in ["http://127.0.0.1:0/", "urn:elsewhere"] {
        cluster.update(1, "INSERT DATA { <urn:s> <urn:q> 1 }").ok();
        let pattern = format!("?s <urn:q> ?o OPTIONAL {{ SERVICE SILENT <{endpoint}> {{ ?s <urn:p> ?x }} }}");
        let delete =
            || cluster.update_request(1, &format!("DELETE {{ ?s <urn:q> ?o }} WHERE {{ {pattern} }}"));
        let refusal = delete().send().text();
        assert!(refusal.contains(endpoint) && refusal.contains("allow-loss=true"), "{refusal}");
        assert_eq!(cluster.select(1, "SELECT * { ?s ?p ?o }").len(), 1);
        delete().parameter("allow-loss", "true").send().ok();
        assert!(cluster.select(1, "SELECT * { ?s ?p ?o }").is_empty());
    }
}
