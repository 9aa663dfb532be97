//! `SERVICE` passes bindings along, to allowed endpoints and no others.

mod content_codings;
mod credentials;
mod invalid_terms;
mod kept_connections;
mod respelled_terms;
mod row_caps;

use std::collections::{HashMap, HashSet};
use std::io::Write;
use std::sync::mpsc::{Receiver, channel};

use hexad_tests::{Builder, Cluster, Visit, web_server};

const ONE_BLANK_NODE: &str = r#"200 OK
Content-Type: application/sparql-results+json

{"head":{"vars":["b"]},"results":{"bindings":[{"b":{"type":"bnode","value":"b0"}}]}}"#;

/// Gives its URL, and the path of each request that it gets.
fn remote_endpoint() -> (String, Receiver<String>) {
    let (paths, received) = channel();
    let url = web_server(move |Visit { path, mut socket, .. }| {
        paths.send(path.clone()).unwrap();
        let reply = match path.as_str() {
            "/open/moved" => "307 Moved\nLocation: /private\n\n",
            "/open/refused" => "400 Bad Request\n\nParse error:\n  unknown function",
            "/open/closed" => return,
            "/open/cut" => &ONE_BLANK_NODE[..ONE_BLANK_NODE.len() - 3],
            _ => ONE_BLANK_NODE,
        };
        write!(socket, "HTTP/1.0 {}", reply.replace('\n', "\r\n")).unwrap();
        while path == "/open/endless" && socket.write_all(&[b' '; 1 << 16]).is_ok() {}
    });
    (url, received)
}

/// An endpoint whose `reply` takes no notice of the query. Asked whether there are more solutions, it gives none.
fn canned_endpoint(mut reply: impl FnMut(Visit) + Send + 'static) -> String {
    web_server(move |mut visit| {
        let query = percent_encoding::percent_decode(&visit.body).decode_utf8_lossy().into_owned();
        match ["?hexad_a", "COUNT", "OFFSET"].iter().any(|word| query.contains(word)) {
            false => reply(visit),
            true => write!(visit.socket, "{NO_SOLUTION}").unwrap(),
        }
    })
}

#[test]
fn only_allowed_endpoints_are_called_and_their_failures_are_not_hidden() {
    let (web, paths) = remote_endpoint();
    let ask = |cluster: &Cluster, silent: &str, path: &str| {
        cluster.query(1, &format!("SELECT * {{ SERVICE {silent} <{web}{path}> {{ ?b ?p ?o }} }}"))
    };
    assert_eq!(ask(&Cluster::start(1), "", "/open").status, 400);
    assert!(paths.try_recv().is_err());

    let allowed = ["", "/moved", "/cut", "/endless"].map(|path| format!("{web}/open{path}"));
    let cluster =
        Cluster::builder().nodes(1).memory("128MiB").set("http.services", &format!("{allowed:?}")).start();
    for path in ["/private", "/open/../private", "/open/moved", "/open/cut"] {
        assert_eq!(ask(&cluster, "", path).status, 400, "{path}");
        assert_eq!(ask(&cluster, "SILENT", path).ok().rows().len(), 1, "{path}");
    }
    assert_eq!(ask(&cluster, "SILENT", "/open/endless").status, 422);
    assert!(paths.try_iter().all(|path| path.starts_with("/open/")));

    // Through these a reader could write to the remote store.
    for path in
        ["/open/statements", "/open?update=DROP%20ALL", "/open?named-graph-uri=urn:g;update=DROP%20ALL"]
    {
        assert_eq!(ask(&cluster, "", path).status, 400, "{path}");
        assert!(paths.try_recv().is_err(), "{path}");
    }
    ask(&cluster, "", "/open?default-graph-uri=urn:g").ok();

    // Each answer has blank nodes of its own.
    let call = format!("{{ SERVICE <{web}/open> {{ ?b ?p ?o }} }}");
    assert_eq!(cluster.select(1, &format!("SELECT DISTINCT ?b {{ {call} UNION {call} }}")).len(), 2);
}

#[test]
fn a_failure_names_its_cause() {
    let (web, _paths) = remote_endpoint();
    let causes = [
        ("refused", "Parse error: unknown function"),
        ("moved", "redirects to /private"),
        ("closed", "connection"),
    ];
    let allowed = format!("{:?}", causes.map(|(path, _)| format!("{web}/open/{path}")));
    let cluster =
        Cluster::builder().nodes(1).set("http.services", &allowed).set("http.load_from", &allowed).start();
    for (path, cause) in causes {
        let url = format!("<{web}/open/{path}>");
        let service = cluster.query(1, &format!("ASK {{ SERVICE {url} {{ ?s ?p ?o }} }}")).text();
        assert!(service.contains(cause), "{service}");
        let load = cluster.update(1, &format!("LOAD {url}")).text();
        assert!(load.contains(if path == "moved" { "a place that is not allowed" } else { cause }), "{load}");
    }
}

#[test]
fn a_part_of_an_answer_is_not_taken_for_the_whole() {
    let xml = "200 OK\nContent-Type: application/sparql-results+xml\n\n\
               <r:sparql xmlns:r='http://www.w3.org/2005/sparql-results#'><r:head><r:variable name='b'/></r:head>\
               <r:results><r:result><r:binding name='b'><r:uri>urn:b</r:uri></r:binding></r:result>";
    let with_header = |header: &str| ONE_BLANK_NODE.replace("OK\n", &format!("OK\n{header}\n"));
    let replies = [
        (format!("{xml}</r:results></r:sparql>\n"), 200),
        (xml.to_owned(), 400),
        (format!("{xml}<r:result><r:binding name='b'>"), 400),
        ("200 OK\nContent-Type: text/tab-separated-values\n\n?b\n12".to_owned(), 400),
        (ONE_BLANK_NODE.replace("200 OK", "206 Partial Content"), 400),
        (with_header("X-SQL-State: S1TAT"), 400),
        (with_header("X-SPARQL-MaxRows: 1"), 400),
        (with_header("X-SPARQL-MaxRows: 2"), 200),
        // Members that the format does not define are no sign of a failure.
        (ONE_BLANK_NODE.replace("]}}", r#"],"ordered":true},"meta":{"time":1}}"#), 200),
    ];
    let served = replies.clone();
    let web = web_server(move |Visit { path, mut socket, .. }| {
        let (reply, _) = &served[path[1..].parse::<usize>().unwrap()];
        write!(socket, "HTTP/1.0 {}", reply.replace('\n', "\r\n")).unwrap();
    });
    let endpoints: Vec<_> = (0..replies.len()).map(|number| format!("{web}/{number}")).collect();
    let cluster = Cluster::builder().nodes(1).set("http.services", &format!("{endpoints:?}")).start();
    for (endpoint, (reply, status)) in endpoints.iter().zip(replies) {
        let query = format!("SELECT * {{ SERVICE <{endpoint}> {{ ?b ?p ?o }} }}");
        assert_eq!(cluster.query(1, &query).status, status, "{reply}");
    }
}

#[test]
fn a_json_answer_that_ends_badly_fails() {
    let endings =
        [("]}}", 200), (r#"]},"error":"out of time"}"#, 400), ("]}", 400), ("]", 400), ("]}} failed", 400)];
    let web = web_server(move |Visit { path, mut socket, .. }| {
        let reply = ONE_BLANK_NODE.replace("]}}", endings[path[1..].parse::<usize>().unwrap()].0);
        write!(socket, "HTTP/1.0 {}", reply.replace('\n', "\r\n")).unwrap();
    });
    let endpoints: Vec<_> = (0..endings.len()).map(|number| format!("{web}/{number}")).collect();
    let cluster = Cluster::builder().nodes(1).set("http.services", &format!("{endpoints:?}")).start();
    for (endpoint, (ending, status)) in endpoints.iter().zip(endings) {
        let query = format!("SELECT * {{ SERVICE <{endpoint}> {{ ?b ?p ?o }} }}");
        assert_eq!(cluster.query(1, &query).status, status, "{ending}");
    }
}

#[test]
fn an_answer_whose_head_comes_last_stays_within_the_memory_budget() {
    let web = canned_endpoint(move |Visit { path, mut socket, .. }| {
        let bindings = vec!["{}"; path[1..].parse().unwrap()].join(",");
        let body = format!(r#"{{"results":{{"bindings":[{bindings}]}},"head":{{"vars":[]}}}}"#);
        write!(socket, "HTTP/1.0 200 OK\r\nContent-Type: application/json\r\n\r\n{body}").ok();
    });
    let endpoints = [3, 2_200_000].map(|rows| format!("{web}/{rows}"));
    let cluster =
        Cluster::builder().nodes(1).memory("256MiB").set("http.services", &format!("{endpoints:?}")).start();
    let count = |endpoint| format!("SELECT (COUNT(*) AS ?n) {{ SERVICE <{endpoint}> {{ <a> <p> [] }} }}");
    assert_eq!(cluster.select(1, &count(&endpoints[0])), [["3"]]);
    let before_mib = cluster.peak_mib(1);
    assert_eq!(cluster.query(1, &count(&endpoints[1])).status, 422);
    // The text takes 6 MiB, so it is refused only after parsing. Held all at once, its solutions would take 100 MiB.
    assert!(cluster.peak_mib(1) < before_mib + 70, "from {before_mib} to {} MiB", cluster.peak_mib(1));
}

#[test]
fn the_terms_of_an_xml_answer_keep_all_their_text() {
    let terms = [
        ("<literal> a &amp; b </literal>", "' a & b '"),
        ("<literal> </literal>", "' '"),
        ("<literal xml:lang=''>a<!-- b -->c<![CDATA[<d>]]></literal>", "'ac<d>'"),
        ("<literal xml:lang='en-GB'>a\r\nb&#13;</literal>", r"'a\nb\r'@en-gb"),
        ("<literal datatype='urn:type'/>", "''^^<urn:type>"),
        (" <uri> urn:a </uri> ", "<urn:a>"),
    ];
    let web = canned_endpoint(move |Visit { mut socket, .. }| {
        let results = terms.map(|(xml, _)| format!("<result><binding name='o'>{xml}</binding></result>"));
        write!(
            socket,
            "HTTP/1.0 200 OK\r\nContent-Type: application/sparql-results+xml\r\n\r\n\
             <sparql xmlns='http://www.w3.org/2005/sparql-results#'><head><variable name='o'/></head>\
             <results>{}</results></sparql>",
            results.concat()
        )
        .unwrap();
    });
    let cluster = Cluster::builder().nodes(1).set("http.services", &format!("['{web}/']")).start();
    for (xml, term) in terms {
        let pattern = format!("SERVICE <{web}/> {{ <a> <p> ?o }} FILTER(sameTerm(?o, {term}))");
        assert_eq!(cluster.select(1, &format!("SELECT (COUNT(*) AS ?n) {{ {pattern} }}")), [["1"]], "{xml}");
    }
}

#[test]
fn bindings_are_passed_along() {
    let remote = Cluster::start(1);
    let triples =
        |count: usize, rest: &str| (0..count).map(|n| format!("<urn:{n}> {rest} . ")).collect::<String>();
    remote.update(1, &format!("INSERT DATA {{ {} }}", triples(3000, "<urn:size> 1"))).ok();
    let endpoint = format!("{}/sparql", remote.url(1));
    let builder = Cluster::builder().nodes(3).flag("--shards=3").memory("128MiB");
    let cluster = builder.set("http.services", &format!("['{endpoint}']")).start();
    cluster.update(1, &format!("INSERT DATA {{ {} }}", triples(1000, "<urn:tag> 'a', 'b'"))).ok();

    // On its own the pattern has nine million solutions, which this node has no room for.
    let service = format!("SERVICE <{endpoint}> {{ ?s <urn:size> ?size . ?t <urn:size> ?size }}");
    let pattern = format!("?s <urn:tag> ?tag BIND(?s AS ?t) {service}");
    assert_eq!(cluster.select(2, &format!("SELECT (SUM(?size) AS ?all) {{ {pattern} }}")), [["2000"]]);
    let rest = format!(
        "SELECT (COUNT(*) AS ?n) {{ ?s <urn:tag> 'a' VALUES ?t {{ <urn:0> 0 }} MINUS {{ {service} }} }}"
    );
    assert_eq!(cluster.select(2, &rest), [["1000"]]);
    cluster.update(3, &format!("INSERT {{ ?s <urn:copy> ?size }} WHERE {{ {pattern} }}")).ok();
    assert_eq!(cluster.select(1, "SELECT (COUNT(*) AS ?n) { ?s <urn:copy> 1 }"), [["1000"]]);
}

#[test]
fn the_limit_of_a_service_is_filled_once_for_all_rows() {
    let cluster =
        Cluster::builder().nodes(1).set("http.services", "['http://127.0.0.1:{port}/sparql']").start();
    let triples: String = (0..1000).map(|n| format!("<urn:{n}> <n> {n} . ")).collect();
    cluster.update(1, &format!("INSERT DATA {{ {triples} }}")).ok();
    // Each request would draw a `?draw` of its own.
    let sample = "SELECT ?s ?draw { ?s <n> ?m { BIND(STRUUID() AS ?draw) } } LIMIT 900";
    let service = format!("SERVICE <{}/sparql> {{ {sample} }}", cluster.url(1));
    for pattern in [service.clone(), format!("OPTIONAL {{ {service} }}")] {
        let query =
            format!("SELECT (COUNT(?draw) AS ?a) (COUNT(DISTINCT ?draw) AS ?b) {{ ?s <n> ?n {pattern} }}");
        assert_eq!(cluster.select(1, &query), [["900", "1"]], "{pattern}");
    }
}

#[test]
fn the_answers_for_many_rows_add_up_to_one() {
    let builder = Cluster::builder().nodes(3).flag("--shards=4");
    let cluster = builder.set("http.services", "['http://127.0.0.1:{port}/sparql']").start();
    let triples: String = (0..1500).map(|n| format!("<urn:{n}> <n> {n} ; <in> _:b{} . ", n % 3)).collect();
    cluster.update(1, &format!("INSERT DATA {{ {triples} }}")).ok();
    let endpoint = format!("<{}/sparql>", cluster.url(1));
    let draw = "{ SELECT ?s ?x { ?s <n> ?m { BIND(STRUUID() AS ?x) } } LIMIT 900 }";
    for (pattern, counts) in [
        ("SERVICE @ { ?s <in> ?x }".to_owned(), ["1500", "3"]),
        ("OPTIONAL { SERVICE SILENT @ { ?s <in> ?x } }".to_owned(), ["1500", "3"]),
        ("VALUES ?at { @ } SERVICE ?at { ?s <in> ?x }".to_owned(), ["1500", "3"]),
        ("SERVICE @ { ?s <in> ?b } BIND(?b AS ?x) FILTER(?n < 2)".to_owned(), ["2", "2"]),
        (format!("SERVICE @ {{ ?s <n> ?n {draw} }}"), ["900", "1"]),
        (format!("VALUES ?at {{ @ }} SERVICE ?at {draw}"), ["900", "1"]),
        ("SERVICE @ { ?s <n> ?n { BIND(RAND() AS ?x) } }".to_owned(), ["1500", "1"]),
        ("SERVICE @ { ?s <n> ?n BIND(NOW() AS ?x) }".to_owned(), ["1500", "1"]),
    ] {
        let pattern = pattern.replace('@', &endpoint);
        let query = format!("SELECT (COUNT(?x) AS ?a) (COUNT(DISTINCT ?x) AS ?c) {{ ?s <n> ?n {pattern} }}");
        assert_eq!(cluster.select(2, &query), [counts], "{pattern}");
    }
}

#[test]
fn silent_does_not_hide_that_a_request_was_too_large() {
    // The smaller a node's memory, the shorter the queries that it takes.
    let remote = Cluster::start(1);
    let allowed = format!("['{}/sparql']", remote.url(1));
    let cluster = Cluster::builder().nodes(1).memory("1GiB").set("http.services", &allowed).start();
    let long = "x".repeat(4000);
    for start in (0..3000).step_by(100) {
        let triples: String = (start..start + 100).map(|n| format!("<urn:{long}{n}> <in> [] . ")).collect();
        cluster.update(1, &format!("INSERT DATA {{ {triples} }}")).ok();
    }
    // With a blank node in the answers, all rows are sent again in one request.
    remote.update(1, &format!("INSERT DATA {{ <urn:{long}0> <in> [] }}")).ok();
    let query = |endpoint: &str| {
        let service = format!("SERVICE SILENT <{endpoint}/sparql> {{ ?s <in> ?b }}");
        format!("SELECT (COUNT(?b) AS ?n) {{ ?s <in> [] {service} }}")
    };
    let reply = cluster.query(1, &query(remote.url(1)));
    assert!(reply.status == 400 && reply.text().contains("3000 rows at once"), "{}", reply.text());
    assert_eq!(cluster.select(1, &query("http://127.0.0.1:1")), [["0"]]);

    // A blank node that nothing reads is no reason to send all rows at once.
    let service = format!("SERVICE <{}/sparql> {{ ?s <in> ?b }}", remote.url(1));
    assert_eq!(cluster.select(1, &format!("SELECT (COUNT(*) AS ?n) {{ ?s <in> [] {service} }}")), [["1"]]);
}

#[test]
fn an_endpoint_is_named_from_outside_its_group_or_the_query_is_refused() {
    let cluster =
        Cluster::builder().nodes(1).set("http.services", "['http://127.0.0.1:{port}/sparql']").start();
    let endpoint = format!("<{}/sparql>", cluster.url(1));
    cluster.update(1, &format!("INSERT DATA {{ <a> <at> {endpoint} ; <n> 1, 2 }}")).ok();
    let naming = [
        "?s <at> ?at".to_owned(),
        format!("BIND({endpoint} AS ?at)"),
        format!("{{}} OPTIONAL {{ SERVICE {endpoint} {{ ?s <at> ?at }} }}"),
    ];
    let query = |pattern: &str| {
        format!("SELECT (SUM(?n) AS ?sum) {{ {} }}", pattern.replace('@', "SERVICE SILENT ?at { ?s <n> ?n }"))
    };
    for naming in naming {
        for pattern in [
            "OPTIONAL { @ BIND(?n AS ?m) }",
            "OPTIONAL { @ OPTIONAL { ?s <n> ?n } }",
            "{ @ FILTER(?n = 1) } UNION { @ FILTER(?n = 2) }",
            "{ SELECT DISTINCT ?at ?n { @ } }",
            "{ VALUES ?n { 1 2 4 } FILTER EXISTS { @ } }",
            "{ VALUES ?n { 1 2 4 } BIND(EXISTS { @ } AS ?found) } FILTER(?found)",
            "{ OPTIONAL { VALUES ?n { 1 2 4 } FILTER EXISTS { @ } } }",
            "{ SELECT ?at ?n { @ } GROUP BY ?at ?n }",
        ] {
            assert_eq!(
                cluster.select(1, &query(&format!("{naming} {pattern}"))),
                [["3"]],
                "{naming} {pattern}"
            );
        }
        for pattern in [
            "MINUS { @ }",
            "{ ?s <n> [] } MINUS { VALUES ?s { <a> } FILTER NOT EXISTS { @ } }",
            "{ SELECT ?n { @ } }",
            "{ ?s <n> ?n MINUS { @ } FILTER(?n > 0) }",
            "{ SELECT ?at ?n { @ } LIMIT 5 }",
            "{ SELECT ?at ?n { VALUES ?n { 4 1 } } ORDER BY DESC(EXISTS { @ }) LIMIT 1 }",
            &format!("SERVICE {endpoint} {{ @ }}"),
            &format!("SERVICE SILENT {endpoint} {{ FILTER(?at != <x>) @ }}"),
            &format!("SERVICE SILENT {endpoint} {{ {{ ?s <at> ?at }} UNION {{ @ }} }}"),
            &format!("SERVICE SILENT {endpoint} {{ ?s <at> ?at {{ SELECT ?n {{ @ }} }} }}"),
            &format!("SERVICE SILENT {endpoint} {{ VALUES ?n {{ 1 2 4 }} FILTER EXISTS {{ @ }} }}"),
        ] {
            let reply = cluster.query(1, &query(&format!("{naming} {pattern}")));
            assert!(reply.status == 400 && reply.text().contains("?at"), "{pattern}: {}", reply.text());
        }
    }
    let reply = cluster.query(1, &query(&format!("VALUES ?at {{ {endpoint} UNDEF }} @")));
    assert!(reply.status == 400 && reply.text().contains("?at"), "{}", reply.text());
    assert_eq!(cluster.select(1, &query(&format!("@ SERVICE {endpoint} {{ ?s <at> ?at }}"))), [["3"]]);
    assert_eq!(cluster.select(1, &query(&format!("SERVICE {endpoint} {{ ?s <at> $at @ }}"))), [["3"]]);
    let chain = format!("@ SERVICE ?first {{ ?s <at> ?at }} VALUES ?first {{ {endpoint} }}");
    assert_eq!(cluster.select(1, &query(&chain)), [["3"]]);
}

#[test]
fn an_endpoint_that_its_group_has_ruled_out_is_not_called() {
    let cluster =
        Cluster::builder().nodes(1).set("http.services", "['http://127.0.0.1:{port}/sparql']").start();
    let data =
        format!("<a> <at> <{}/sparql> ; <n> 1 . <b> <at> <http://127.0.0.1:1/> ; a <Dead>", cluster.url(1));
    cluster.update(1, &format!("INSERT DATA {{ {data} }}")).ok();
    for naming in [
        "{ ?s <at> ?at FILTER NOT EXISTS { ?s a <Dead> } }",
        "?s <at> ?at MINUS { ?s a <Dead> }",
        "{ ?s <at> ?at OPTIONAL { ?s a ?kind } FILTER(!BOUND(?kind)) }",
        "{ ?s <at> ?at BIND(STR(?at) AS ?text) FILTER(STRENDS(?text, 'sparql')) } OPTIONAL { ?s <x> ?x }",
    ] {
        let call = "SERVICE ?at { ?s <n> ?n }";
        for query in
            [format!("SELECT ?n {{ {naming} {call} }}"), format!("SELECT ?n {{ {call} {{ {naming} }} }}")]
        {
            assert_eq!(cluster.select(1, &query), [["1"]], "{query}");
        }
    }
}

#[test]
fn a_service_inside_exists_is_answered_for_each_row_or_refused() {
    let cluster =
        Cluster::builder().nodes(1).set("http.services", "['http://127.0.0.1:{port}/sparql']").start();
    cluster.update(1, "INSERT DATA { <a> <n> 1 ; <p> 2 . <b> <n> 3 ; <p> 2 . <c> <n> 5 }").ok();
    let query = |test: &str| {
        let test = test.replace('@', &format!("<{}/sparql>", cluster.url(1)));
        format!("SELECT ?n {{ ?s <n> ?n FILTER EXISTS {{ {test} }} }} ORDER BY ?n")
    };
    for (test, numbers) in [
        ("SERVICE @ { ?s <p> ?k } FILTER(?k > ?n)", &["1"][..]),
        ("SERVICE @ { ?s <p> ?k FILTER(isIRI(?s) && ?k > 1 && !BOUND(?other)) }", &["1", "3"]),
        ("SERVICE @ { ?s <p> ?hexad_row_number, ?hexad_row_number_ }", &["1", "3"]),
        ("SERVICE @ { ?s <n> ?m MINUS { ?s <p> ?k } }", &["5"]),
        ("SERVICE @ { SELECT ?s { ?s <p> ?k } GROUP BY ?s HAVING(COUNT(*) = 1) }", &["1", "3"]),
        ("SERVICE @ { SELECT ?k { ?s <p> ?k } LIMIT 1 }", &["1", "3", "5"]),
        ("SELECT ?s { SERVICE @ { ?s <p> ?k } } LIMIT 1", &["1", "3"]),
        ("SERVICE @ { SELECT DISTINCT ?n { { VALUES ?n { 1 } } UNION {} } }", &["1", "3", "5"]),
        (
            "SELECT ?s { SERVICE @ { SELECT DISTINCT ?s { ?s ?p ?k } } } GROUP BY ?s HAVING(COUNT(*) = 1)",
            &["1", "3", "5"],
        ),
    ] {
        assert_eq!(cluster.select(1, &query(test)).concat(), numbers, "{test}");
    }
    for (test, variable) in [
        ("SERVICE @ { ?s <p> ?k FILTER(?k > ?n) }", "?n"),
        ("SERVICE SILENT @ { ?s <p> ?k BIND(?k - ?n AS ?d) } FILTER(?d > 0)", "?n"),
        ("SERVICE @ { ?t <p> ?k FILTER NOT EXISTS { ?t <n> ?n } }", "?n"),
        ("SERVICE @ { ?t <p> ?k OPTIONAL { ?t <n> ?n } }", "?n"),
        ("SERVICE @ { SELECT ?s { ?s <p> ?k } LIMIT 1 }", "?s"),
        ("SERVICE @ { ?s <p> ?k MINUS { VALUES ?s { UNDEF } } }", "?s"),
        ("SELECT ?n { SERVICE @ { SELECT DISTINCT ?n { { VALUES ?n { 1 } } UNION {} } } } OFFSET 1", "?n"),
        (
            "SELECT ?n { SERVICE @ { SELECT DISTINCT ?n { { VALUES ?n { 1 } } UNION {} } } } GROUP BY ?n HAVING(COUNT(*) = 2)",
            "?n",
        ),
        (
            "SERVICE @ { SELECT ?n { ?t <n> ?n { SELECT DISTINCT ?n { { ?u <n> ?n } UNION {} } } } GROUP BY ?n HAVING(COUNT(*) = 2) }",
            "?n",
        ),
        ("?s <p> ?k OPTIONAL { SERVICE @ { ?t <n> ?m FILTER(?m > ?n) } } FILTER(BOUND(?t))", "?n"),
    ] {
        let reply = cluster.query(1, &query(test));
        assert!(reply.status == 400 && reply.text().contains(variable), "{test}: {}", reply.text());
    }

    // With `?n` unbound at the endpoint, this would delete every number.
    let service = format!("SERVICE <{}/sparql> {{ ?s <p> ?k FILTER(?k > ?n) }}", cluster.url(1));
    let update = format!("DELETE {{ ?s <n> ?n }} WHERE {{ ?s <n> ?n FILTER NOT EXISTS {{ {service} }} }}");
    assert_eq!(cluster.update(1, &update).status, 400);
    assert_eq!(cluster.select(1, &query("")).concat(), ["1", "3", "5"]);
}

const NO_SOLUTION: &str = "HTTP/1.0 200 OK\r\nContent-Type: application/sparql-results+json\r\n\r\n\
                           {\"head\":{\"vars\":[]},\"results\":{\"bindings\":[]}}";

#[test]
fn silent_does_not_mix_requests_that_worked_with_requests_that_failed() {
    let mut called = HashSet::new();
    let web = web_server(move |Visit { path, mut socket, .. }| {
        let reply = if called.insert(path) { NO_SOLUTION } else { "HTTP/1.0 429 Too Many Requests\r\n\r\n" };
        write!(socket, "{reply}").unwrap();
    });
    let endpoints = [0, 1, 2].map(|number| format!("{web}/{number}"));
    let cluster =
        Cluster::builder().flag("--shards=3").set("http.services", &format!("{endpoints:?}")).start();
    let triples: String = (0..1000).map(|n| format!("<urn:{n}> <n> {n} . ")).collect();
    cluster.update(1, &format!("INSERT DATA {{ {triples} <urn:0> <m> 0 }}")).ok();
    let count =
        |pattern: String| cluster.query(1, &format!("SELECT (COUNT(*) AS ?all) {{ ?s <n> ?n {pattern} }}"));

    assert_eq!(count(format!("SERVICE SILENT <{web}/0> {{ ?s <p> ?o }}")).ok().rows(), [["1000"]]);
    let by_variable = count(format!("VALUES ?at {{ <{web}/1> }} SERVICE SILENT ?at {{ ?s <p> ?o }}"));
    assert_eq!(by_variable.ok().rows(), [["1000"]]);
    // The rows that bind `?m` and those that do not are tested apart.
    let reply = count(format!(
        "OPTIONAL {{ ?s <m> ?m }} FILTER EXISTS {{ SERVICE SILENT <{web}/2> {{ ?m <p> ?o }} }}"
    ));
    assert!(reply.status == 400 && reply.text().contains("failed others"), "{}", reply.text());
}

/// Many endpoints label blank nodes in the order of the values, so pages that are ordered by those depend on it.
#[test]
fn the_single_request_for_blank_nodes_is_the_same_from_every_node() {
    let (queries, received) = channel();
    let web = web_server(move |Visit { path, body, mut socket, .. }| {
        let query = percent_encoding::percent_decode(&body).decode_utf8().unwrap().into_owned();
        // It refuses the test for a cap on rows.
        if query.contains("?hexad_a") {
            return write!(socket, "HTTP/1.0 400 Bad Request\r\n\r\n").unwrap();
        }
        let (first, _) = query.split_once("(0 <").unwrap().1.split_once('>').unwrap();
        let subject = format!(r#"{{"type":"uri","value":"{first}"}}"#);
        queries.send((path, query)).unwrap();
        let number =
            r#"{"type":"literal","datatype":"http://www.w3.org/2001/XMLSchema#integer","value":"0"}"#;
        let reply = ONE_BLANK_NODE.replace(r#"["b"]"#, r#"["b","hexad_row_number"]"#);
        let reply =
            reply.replace(r#"[{"b""#, &format!(r#"[{{"hexad_row_number":{number},"s":{subject},"b""#));
        write!(socket, "HTTP/1.0 {}", reply.replace('\n', "\r\n")).unwrap();
    });
    let endpoints = [0, 1].map(|number| format!("{web}/{number}"));
    let builder = Cluster::builder().nodes(3).flag("--shards=4").set("scramble_plans", "true");
    let cluster = builder.set("http.services", &format!("{endpoints:?}")).start();
    let triples = String::from_iter(
        (0..600).map(|n| format!("<urn:{n}> <ref> <urn:s{n}> ; <at> <{}> . ", endpoints[n % 2])),
    );
    cluster.update(1, &format!("INSERT DATA {{ {triples} }}")).ok();
    for (endpoint, calls) in [(format!("<{web}/0>"), 1), ("?at".to_owned(), 2)] {
        let mut single_requests = HashSet::new();
        for node in [1, 2, 3].repeat(4) {
            let pattern = format!("?u <ref> ?s ; <at> ?at SERVICE {endpoint} {{ ?s <note> ?b }}");
            assert_eq!(cluster.select(node, &format!("SELECT ?b {{ {pattern} }} ORDER BY ?b")).len(), calls);
            // Each endpoint's last request is the single one.
            single_requests.extend(HashMap::<_, _>::from_iter(received.try_iter()));
        }
        assert_eq!(single_requests.len(), calls, "{endpoint}");
    }
}

#[test]
fn values_are_sent_only_where_putting_them_into_the_pattern_changes_nothing() {
    let (queries, received) = channel();
    let web = web_server(move |Visit { body, mut socket, .. }| {
        queries.send(String::from_utf8(body).unwrap()).unwrap();
        write!(socket, "{NO_SOLUTION}").unwrap();
    });
    let cluster = Cluster::builder().nodes(1).set("http.services", &format!("['{web}/']")).start();
    cluster.update(1, &format!("INSERT DATA {{ <a> <at> <{web}/> . <b> <at> <{web}/> }}")).ok();
    for (pattern, takes_values) in [
        ("?s <p> ?o . { ?o <q> ?at }", true),
        ("?s <p>/(^<q>|<r>) ?o", true),
        ("?s <p> ?o GRAPH <g> { ?o <q> ?x }", true),
        ("?s <p> ?s", false),
        ("?s <p>/<q>/^<p> ?s", false),
        ("?s <p>/<q> ?o . ?s <r>/<q> ?x", true),
        ("?s <p>+ ?o", true),
        ("?o <p>+ ?s OPTIONAL { ?o <q> ?x }", true),
        ("?s <p>+ ?o . ?o <q>+ ?x", true),
        ("?s <p>+ ?o . ?o <q>* ?x", true),
        ("?s (<p>+|^<q>+) ?o", true),
        ("{ ?s <p>+ ?o } UNION { ?s <q>+ ?o }", true),
        ("{ ?s <p>+ ?o } UNION { ?s <q> ?o } OPTIONAL { ?o <q> ?x }", true),
        ("?s <p>* ?o . ?o <q>+ ?x", false),
        ("?s <p>+ ?o . ?o <q>+ <c>", false),
        ("?s <p>+ ?o OPTIONAL { ?o <q>+ ?x }", false),
        ("?s <p>+ ?o . ?o <q> ?x", false),
        ("?s <p> ?o OPTIONAL { ?s <q> ?x } FILTER(?x = 5)", false),
        ("?s <p> ?o OPTIONAL { ?s <q> ?x } OPTIONAL { ?x <q> ?o }", false),
        ("?s <p> ?o { ?o <q> ?x } UNION { ?o <r> ?x }", false),
        ("?s <p> ?o FILTER(LANG(?o) = 'en') BIND(STR(?o) AS ?text)", true),
        ("?s <p>+/^<q> ?o", false),
        ("{ ?s <p> ?o } UNION { GRAPH ?g { ?o <q> ?s } }", true),
        ("?s <p> ?o OPTIONAL { ?s <q> ?x FILTER(?x > ?o) }", true),
        ("{ ?s <p> ?o } UNION { ?x <q> ?o }", false),
        ("?x <p> ?o OPTIONAL { ?o <q> ?s } ?s <r> ?y", false),
        ("?o <p> ?s FILTER(isIRI(?s))", false),
        ("?s <p> ?o FILTER(RAND() < 0.5)", false),
        ("?s <p> ?o FILTER NOT EXISTS { ?o <q> ?x }", false),
        ("OPTIONAL { ?s <p> ?at }", false),
        ("?s <p>* ?o", false),
        ("?s <p>* <c>", false),
        ("<c> <p>? ?s", false),
        ("?s <q> ?x; <p>* ?o", false),
        ("?x <q> ?s OPTIONAL { ?s <p>* ?o }", false),
        ("?s <p>*/<q>* <c>", false),
        ("?s (<p>*/<q>*)|<r> <c>", false),
        ("?x ?s ?y . ?s <p>* ?o", false),
        ("?s <p>* ?o OPTIONAL { ?s <q> ?x }", false),
        ("?s <p>* ?o GRAPH <g> { ?s <q> ?x }", false),
        ("?s <q> ?x GRAPH <g> { ?s <p>* ?o }", false),
        ("{ ?s <q> ?x } UNION { ?s <p>* ?o }", false),
        ("?o <p> ?x MINUS { ?s <p> ?x }", false),
        ("?s <p> ?o { FILTER(!BOUND(?s)) }", false),
        ("BIND(?s AS ?o) ?s <p> ?x", false),
        ("SELECT ?s { ?s <p> ?o }", false),
    ] {
        for call in [format!("SERVICE <{web}/> {{ {pattern} }}"), format!("SERVICE ?at {{ {pattern} }}")] {
            cluster.query(1, &format!("SELECT * {{ ?s <at> ?at {call} }}")).ok();
            let sent: Vec<bool> = received.try_iter().map(|query| query.contains("VALUES")).collect();
            assert_eq!(sent, [takes_values], "{call}");
        }
    }
}

#[test]
fn joined_paths_without_a_start_are_sent_one_variable_and_joined_on_all() {
    let (queries, received) = channel();
    let web = web_server(move |Visit { body, mut socket, .. }| {
        let query = String::from_utf8(body).unwrap();
        let uri = |name| format!(r#"{{"type":"uri","value":"urn:{name}"}}"#);
        let zero = r#"{"type":"literal","value":"0","datatype":"http://www.w3.org/2001/XMLSchema#integer"}"#;
        let solution = |(a, b)| format!(r#"{{"a":{},"b":{},"hexad_row_number":{zero}}}"#, uri(a), uri(b));
        let (names, solutions) = match query.contains("VALUES%20%3Fhexad") {
            // The test for a cap on rows.
            true => (r#""hexad_a""#, vec![format!(r#"{{"hexad_a":{zero}}}"#); 8]),
            false => {
                queries.send(query).unwrap();
                let ends = [("start", "end"), ("start", "other"), ("other", "end")];
                (r#""a","b","hexad_row_number""#, ends.map(solution).to_vec())
            }
        };
        let head = "HTTP/1.0 200 OK\r\nContent-Type: application/sparql-results+json";
        let results = format!(r#""results":{{"bindings":[{}]}}"#, solutions.join(","));
        write!(socket, "{head}\r\n\r\n{{\"head\":{{\"vars\":[{names}]}},{results}}}").unwrap();
    });
    let cluster = Cluster::builder().nodes(1).set("http.services", &format!("['{web}/']")).start();
    for (pattern, variables) in [
        ("?a <p>+ ?b", 2),
        ("?a <p>+ ?b . ?b <q>? ?c", 1),
        ("?a <p>+ ?b . ?c <q>+ ?b OPTIONAL { ?c <q> ?d }", 1),
        ("{ ?a <p>+ ?b } UNION { ?a <q> ?c . ?c <p>+ ?b }", 1),
    ] {
        let given = "VALUES (?a ?b) { (<urn:start> <urn:end>) }";
        let rows = cluster.select(1, &format!("SELECT * {{ {given} SERVICE <{web}/> {{ {pattern} }} }}"));
        let sent = received.try_recv().unwrap();
        let values = ["%3Astart", "%3Aend"].iter().filter(|it| sent.contains(**it));
        assert_eq!((values.count(), rows.len()), (variables, 1), "{sent}");
    }
}

#[test]
fn values_that_endpoints_misread_are_not_sent() {
    let (queries, received) = channel();
    let web = web_server(move |Visit { body, mut socket, .. }| {
        queries.send(String::from_utf8(body).unwrap()).unwrap();
        write!(socket, "{NO_SOLUTION}").unwrap();
    });
    let cluster = Cluster::builder().nodes(1).set("http.services", &format!("['{web}/']")).start();
    let data = r#"<urn:a> <urn:blank> [] ; <urn:text> "C:\\u006Eew" ."#;
    cluster.request(1, "PUT", "/store?default").body("text/turtle", data).send().ok();
    for (property, row) in [("blank", Some("%280%20%3Curn%3Ahexad%3Ablank%2Dnode%3E%29")), ("text", None)] {
        let query = format!("SELECT * {{ ?s <urn:{property}> ?o SERVICE <{web}/> {{ ?x <urn:p> ?o }} }}");
        assert!(cluster.select(1, &query).is_empty());
        let sent = received.try_recv().unwrap();
        assert!(
            row.map_or(!sent.contains("VALUES") && !sent.contains("FILTER"), |row| sent.contains(row)),
            "{sent}"
        );
    }
}

#[test]
fn a_solution_that_lacks_a_variable_of_the_join_is_an_error() {
    let web = canned_endpoint(|mut visit| {
        write!(visit.socket, "HTTP/1.0 {}", ONE_BLANK_NODE.replace('\n', "\r\n")).unwrap()
    });
    let cluster = Cluster::builder().nodes(1).set("http.services", &format!("['{web}/']")).start();
    cluster.update(1, "INSERT DATA { <urn:s> <urn:p> 1.5 }").ok();
    let service = format!("SERVICE SILENT <{web}/> {{ ?b <urn:p> ?o }}");
    for pattern in [format!("?s <urn:p> ?o {service}"), format!("{service} ?s <urn:p> ?o")] {
        let reply = cluster.query(1, &format!("SELECT ?s {{ {pattern} }}"));
        assert!(reply.status == 400 && reply.text().contains("without ?o"), "{}", reply.text());
    }
}

#[test]
fn a_string_finds_its_typed_spelling_at_an_endpoint_that_tells_the_two_apart() {
    // It holds only `"a"^^xsd:string`, and gives it for each row that is spelled so.
    let web = web_server(move |Visit { body, mut socket, .. }| {
        let query = percent_encoding::percent_decode(&body).decode_utf8().unwrap().into_owned();
        let xsd = "http://www.w3.org/2001/XMLSchema#";
        let typed = format!(" \"a\"^^<{xsd}string>)");
        let numbers = query.lines().filter_map(|row| row.strip_prefix('(')?.strip_suffix(&typed));
        let solutions = numbers.map(|number| {
            serde_json::json!({
                "hexad_row_number": {"type": "literal", "value": number, "datatype": format!("{xsd}integer")},
                "o": {"type": "literal", "value": "a", "datatype": format!("{xsd}string")},
            })
        });
        let bindings = serde_json::to_string(&Vec::from_iter(solutions)).unwrap();
        write!(socket, "{}", NO_SOLUTION.replace("[]}}", &format!("{bindings}}}}}"))).unwrap();
    });
    let allowed = format!("['{web}/', 'http://127.0.0.1:{{port}}/sparql']");
    let cluster = Cluster::builder().nodes(1).set("http.services", &allowed).start();
    let data = "<urn:0> <p> 'b' ; <q> 'b' ; <r> 'b' . <urn:1> <p> 'a' ; <q> 'c' ; <r> 'd' . <urn:2> <p> 'a' ; <q> 'c' ; <r> 'e'";
    cluster.update(1, &format!("INSERT DATA {{ {data} }}")).ok();
    let count = |pattern: &str| cluster.select(1, &format!("SELECT (COUNT(*) AS ?n) {{ {pattern} }}"));
    assert_eq!(count(&format!("?s <p> ?o SERVICE <{web}/> {{ <urn:x> <urn:p> ?o }}")), [["2"]]);

    // To hexad they are one term, which must be found once.
    for (rest, expected) in [("<p> ?o", "5"), ("<p> ?o ; <q> ?u", "5"), ("<p> ?o ; <q> ?u ; <r> ?v", "3")] {
        let pattern = format!("?s {rest} SERVICE <{}/sparql> {{ ?t {rest} }}", cluster.url(1));
        assert_eq!(count(&pattern), [[expected]], "{pattern}");
    }
}

/// A node that sends labels to the `web` server as bindings.
fn with_lower_case_tags(web: &str) -> Builder {
    Cluster::builder().nodes(1).set("http.service_tags", &format!("{{ '{web}/' = 'lower' }}"))
}

#[test]
fn a_literal_with_a_language_is_sent_in_a_block_of_its_own() {
    let (queries, received) = channel();
    let web = web_server(move |Visit { body, mut socket, .. }| {
        queries.send(percent_encoding::percent_decode(&body).decode_utf8().unwrap().into_owned()).unwrap();
        write!(socket, "{NO_SOLUTION}").unwrap();
    });
    let allowed = format!("['{web}/', 'http://127.0.0.1:{{port}}/sparql']");
    let cluster = with_lower_case_tags(&web).set("http.services", &allowed).start();
    let labels: String = (0..600).map(|n| format!("<urn:{n}> <p> '{n}'@en ; <in> _:b{} . ", n % 3)).collect();
    let others = "<a> <p> 1, 'a', 'NaN'^^<http://www.w3.org/2001/XMLSchema#double>";
    cluster.update(1, &format!("INSERT DATA {{ {labels} {others} }}")).ok();
    cluster.query(1, &format!("SELECT * {{ ?s <p> ?o SERVICE <{web}/> {{ ?t <p> ?o }} }}")).ok();
    let sent: String = received.try_iter().collect();
    let rows = sent.split("VALUES").filter(|block| block.contains("@en")).map(|it| it.matches("\n(").count());
    assert_eq!(Vec::from_iter(rows), [1; 600]);
    assert!(!sent.contains("NaN"));

    // With blank nodes in the answers, all rows are sent again in one request.
    for (pattern, counts) in [("?t <p> ?o", ["603", "0"]), ("?t <p> ?o ; <in> ?b", ["600", "3"])] {
        let service = format!("SERVICE <{}/sparql> {{ {pattern} }}", cluster.url(1));
        let query = format!("SELECT (COUNT(*) AS ?n) (COUNT(DISTINCT ?b) AS ?m) {{ ?s <p> ?o {service} }}");
        assert_eq!(cluster.select(1, &query), [counts], "{pattern}");
    }
}

#[test]
fn an_endpoint_is_not_sent_more_blocks_than_it_takes_and_silent_does_not_hide_it() {
    for (branches_max, status) in [(128, 200), (8, 400)] {
        let web = web_server(move |Visit { body, mut socket, .. }| {
            let branches = String::from_utf8_lossy(&body).matches("VALUES").count();
            let refusal = "HTTP/1.1 400 Bad Request\r\nContent-Length: 0\r\nConnection: close\r\n\r\n";
            write!(socket, "{}", if branches > branches_max { refusal } else { NO_SOLUTION }).unwrap();
        });
        let cluster = with_lower_case_tags(&web).set("http.services", &format!("['{web}/']")).start();
        let labels: String = (0..200).map(|n| format!("<urn:{n}> <p> '{n}'@en ; <q> '{n}' . ")).collect();
        cluster.update(1, &format!("INSERT DATA {{ {labels} }}")).ok();
        let query = format!("ASK {{ ?s <p> ?o ; <q> ?u SERVICE SILENT <{web}/> {{ ?t <p> ?o ; <q> ?u }} }}");
        let reply = cluster.query(1, &query);
        assert_eq!(reply.status, status, "{}", reply.text());
        assert!(!reply.text().contains("true"), "{}", reply.text());
    }
}

#[test]
fn silent_does_not_hide_that_an_endpoint_refuses_a_few_long_values() {
    let web = web_server(move |Visit { path, body, mut socket, .. }| {
        let has_values = String::from_utf8_lossy(&body).contains("VALUES");
        let refuses = if path == "/no-values" { has_values } else { body.len() > 2000 || !has_values };
        write!(socket, "{}", if refuses { "HTTP/1.0 413 Too Large\r\n\r\n" } else { NO_SOLUTION }).unwrap();
    });
    let endpoints = ["no-values", "short-values"].map(|path| format!("{web}/{path}"));
    let cluster = Cluster::builder().nodes(1).set("http.services", &format!("{endpoints:?}")).start();
    cluster.update(1, &format!("INSERT DATA {{ <a> <sequence> <urn:{}> }}", "ACGT".repeat(1000))).ok();
    for endpoint in endpoints {
        let query = format!("ASK {{ ?s <sequence> ?o SERVICE SILENT <{endpoint}> {{ ?t <p> ?o }} }}");
        let reply = cluster.query(1, &query);
        assert!(reply.status == 400 && reply.text().contains("answers without them"), "{}", reply.text());
    }
    // A long string goes in a filter.
    let service = format!("SERVICE SILENT <{web}/short-values> {{ ?t <p> ?o }}");
    let reply = cluster.query(1, &format!("ASK {{ VALUES ?o {{ '{}' }} {service} }}", "ACGT".repeat(1000)));
    assert!(reply.status == 400 && reply.text().contains("answers without them"), "{}", reply.text());
}

#[test]
fn a_long_string_is_sent_as_text_and_no_union_mixes_iris_with_literals() {
    let (queries, received) = channel();
    let web = web_server(move |Visit { body, mut socket, .. }| {
        queries.send(percent_encoding::percent_decode(&body).decode_utf8().unwrap().into_owned()).unwrap();
        write!(socket, "{NO_SOLUTION}").unwrap();
    });
    let cluster = with_lower_case_tags(&web).set("http.services", &format!("['{web}/']")).start();
    let long = "x".repeat(256);
    cluster.update(1, &format!("INSERT DATA {{ <a> <p> '{long}', 'b'@en, 'c'@en, <urn:c>, <urn:d> }}")).ok();
    cluster.query(1, &format!("SELECT * {{ ?s <p> ?o SERVICE <{web}/> {{ ?t <p> ?o }} }}")).ok();
    let sent: Vec<String> = received.try_iter().collect();
    assert!(!sent.iter().any(|query| query.contains("UNION") && query.contains("<urn:c>")), "{sent:?}");
    assert!(sent.iter().any(|query| query.contains("UNION")), "{sent:?}");
    let with_long = Vec::from_iter(sent.iter().filter(|query| query.contains(&long)));
    assert!(matches!(with_long[..], [only] if only.contains("STR(") && !only.contains("VALUES")), "{sent:?}");
}

#[test]
fn no_union_mixes_the_types_of_a_variable_even_in_a_single_request() {
    let (queries, received) = channel();
    let web = web_server(move |Visit { body, mut socket, .. }| {
        let query = percent_encoding::percent_decode(&body).decode_utf8().unwrap().into_owned();
        // After a failure under `SILENT`, each endpoint is asked again in a single request.
        queries.send(query).unwrap();
        write!(socket, "HTTP/1.0 500 Internal Server Error\r\n\r\n").unwrap();
    });
    let allowed = format!("['{web}/', 'http://127.0.0.1:{{port}}/sparql']");
    let cluster = with_lower_case_tags(&web).set("http.services", &allowed).start();
    let data = "<a> <p> 'a'@en ; <q> 1.5 ; <in> [] . <b> <p> 'b'@en ; <q> 5 ; <in> [] . <c> <p> 'b'@en ; <q> <urn:x> ; <in> []";
    cluster.update(1, &format!("INSERT DATA {{ {data} }}")).ok();
    let service = format!("VALUES ?at {{ <{web}/> }} SERVICE SILENT ?at {{ ?t <p> ?o ; <q> ?u }}");
    cluster.query(1, &format!("SELECT * {{ ?s <p> ?o ; <q> ?u {service} }}")).ok();
    let unions: Vec<String> = received.try_iter().filter(|query| query.contains("UNION")).collect();
    assert!(!unions.is_empty() && !unions.iter().any(|it| it.contains("#decimal")), "{unions:?}");

    // What was not sent is compared here.
    let service = format!("SERVICE <{}/sparql> {{ ?t <p> ?o ; <q> ?u ; <in> ?b }}", cluster.url(1));
    let query = format!("SELECT (COUNT(?b) AS ?n) {{ ?s <p> ?o ; <q> ?u {service} }}");
    assert_eq!(cluster.select(1, &query), [["3"]]);
}

#[test]
fn a_typed_literal_is_never_sent_as_a_binding() {
    let (queries, received) = channel();
    let web = web_server(move |Visit { body, mut socket, .. }| {
        queries.send(percent_encoding::percent_decode(&body).decode_utf8().unwrap().into_owned()).unwrap();
        write!(socket, "{NO_SOLUTION}").unwrap();
    });
    let cluster = with_lower_case_tags(&web).set("http.services", &format!("['{web}/']")).start();
    for (value, filter) in
        [("1", Some(r#"IN ("1")"#)), ("'a'^^<urn:code>", Some(r#"IN ("a")"#)), ("true", None)]
    {
        let values = format!("VALUES (?n ?label) {{ ({value} 'a'@en) }}");
        cluster.query(1, &format!("SELECT * {{ {values} SERVICE <{web}/> {{ ?t ?n ?label }} }}")).ok();
        let sent = received.try_recv().unwrap();
        assert!(sent.contains(r#"(0 "a"@en)"#) && !sent.contains("^^"), "{sent}");
        assert!(
            filter.map_or(!sent.replace("FILTER(isLiteral(?label))", "").contains("FILTER"), |filter| sent
                .contains(filter)),
            "{sent}"
        );
    }
}

#[test]
fn only_the_variables_that_explain_names_are_sent_and_the_others_are_joined_here() {
    let cluster =
        Cluster::builder().nodes(1).set("http.services", "['http://127.0.0.1:{port}/sparql']").start();
    let data =
        String::from_iter((0..600).map(|n| format!("<urn:s{n}> <urn:p> {n}; <urn:q> {} . ", n / 2 * 2)));
    cluster.update(1, &format!("INSERT DATA {{ {data} }}")).ok();
    let query = format!(
        "SELECT * {{ ?s <urn:p> ?n SERVICE <{}/sparql> {{ ?s <urn:q> ?n FILTER(?n < 400) }} }}",
        cluster.url(1)
    );
    assert_eq!(cluster.select(1, &query).len(), 200);
    let plan = cluster.query_request(1, &query).parameter("explain", "plan").send().ok().text();
    assert!(
        plan.contains(r#""values_sent_for":["?s"]"#) && plan.contains(r#""values_not_sent_for":["?n"]"#),
        "{plan}"
    );
}

#[test]
fn an_endpoint_gets_its_own_credentials_and_nobody_else_sees_them() {
    let (headers, received) = channel();
    let web = web_server(move |Visit { head, mut socket, path, .. }| {
        headers
            .send(head.iter().find_map(|line| line.strip_prefix("authorization: ")).map(str::to_owned))
            .unwrap();
        write!(socket, "{}", if path == "/refusing" { "HTTP/1.0 401 No\r\n\r\n" } else { NO_SOLUTION })
            .unwrap();
    });
    let credentials = format!(
        "{{ '{web}/a' = {{ user = 'ann', password = 'sesame' }}, '{web}/refusing' = {{ token = 'sesame' }} }}"
    );
    let builder = Cluster::builder()
        .nodes(1)
        .set("http.services", &format!("['{web}/a', '{web}/b', '{web}/refusing']"));
    let cluster = builder.set("http.service_credentials", &credentials).set("http.slow_query", "0s").start();
    let basic = Some("Basic YW5uOnNlc2FtZQ==");
    for (path, expected) in
        [("a", basic), ("a?default-graph-uri=urn:g", basic), ("b", None), ("refusing", Some("Bearer sesame"))]
    {
        let reply = cluster.query(1, &format!("SELECT * {{ SERVICE <{web}/{path}> {{ ?s ?p ?o }} }}"));
        assert_eq!(received.recv().unwrap().as_deref(), expected, "{path}");
        assert!(!reply.text().contains("sesame"));
    }
    assert!(cluster.log(1).contains("/refusing") && !cluster.log(1).contains("sesame"));
}
