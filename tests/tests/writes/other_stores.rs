//! A request that was written for another store is met or refused. It never gets a 2xx for something else.

use hexad_tests::{Cluster, Request};

const SELECT: &str = "/sparql?query=SELECT*%7B%3Fs%3Fp%3Fo%7D";
const CONSTRUCT: &str = "/sparql?query=CONSTRUCT+WHERE%7B%3Fs%3Fp%3Fo%7D";

#[track_caller]
fn assert_refused(request: Request, status: u16, advice: &str, case: &str) {
    let reply = request.send();
    assert!(
        reply.status == status && reply.text().contains(advice),
        "{case}: {} {}",
        reply.status,
        reply.text()
    );
}

#[test]
fn format_chooses_the_answers_format_ahead_of_accept() {
    let cluster = Cluster::start(1);
    let get = |path: &str, parameters: &str| cluster.request(1, "GET", &format!("{path}&{parameters}"));
    let check = |path: &str, cases: &[(&str, &str)]| {
        for (parameters, media_type) in cases {
            let reply = get(path, parameters).header("Accept", "text/plain").send().ok();
            assert_eq!(
                reply.header("Content-Type").unwrap().split(';').next(),
                Some(*media_type),
                "{path} {parameters}"
            );
        }
    };
    let rows = [
        ("format=csv", "text/csv"),
        ("output=CSV&stream=true", "text/csv"),
        ("format=json&output=json&results=json", "application/sparql-results+json"),
        ("format=application/sparql-results+json", "application/sparql-results+json"),
        ("format=xml", "application/sparql-results+xml"),
        ("output=sparql&format=srx", "application/sparql-results+xml"),
        ("format=srj", "application/sparql-results+json"),
        ("format=tsv&format=text/tab-separated-values", "text/tab-separated-values"),
        ("format=&output=auto", "text/tab-separated-values"),
        ("format=json&explain=plan", "application/json"),
    ];
    check(SELECT, &rows);
    let triples = [
        ("format=turtle", "text/turtle"),
        ("format=n3", "text/turtle"),
        ("format=xml", "application/rdf+xml"),
        ("format=rdf+xml", "application/rdf+xml"),
        ("format=rdf%2Bxml&format=application/rdf%2Bxml", "application/rdf+xml"),
        ("format=json", "application/ld+json"),
        ("output=json-ld&output=application/ld%2Bjson%2Capplication/x-json%2Bld", "application/ld+json"),
    ];
    for path in [CONSTRUCT, "/store?default", "/sparql?", "/.well-known/void?"] {
        check(path, &triples);
    }
    get(CONSTRUCT, "").header("Accept", "TEXT/*").send().ok();
    for (path, parameters, status, advice) in [
        (SELECT, "format=xlsx", 400, "csv, tsv"),
        (SELECT, "format=csv&output=json", 400, "keep one"),
        (SELECT, "Format=csv", 400, "`format`"),
        (SELECT, "accept=text/csv", 400, "`format`"),
        (SELECT, "format=text/html", 406, "text/csv"),
        (SELECT, "format=turtle", 406, "text/csv"),
        (SELECT, "format=csv&explain=plan", 406, "format=json"),
        (CONSTRUCT, "format=csv", 406, "text/turtle"),
    ] {
        assert_refused(get(path, parameters), status, advice, parameters);
    }
}

#[test]
fn asking_for_the_past_for_inference_or_for_another_dataset_is_refused() {
    let cluster = Cluster::start(1);
    let requests = || {
        [
            cluster.request(1, "GET", SELECT),
            cluster.request(1, "GET", "/store?default"),
            cluster.request(1, "GET", "/.well-known/void"),
            cluster.update_request(1, "INSERT DATA { <urn:s> <urn:p> 1 }"),
            cluster.request(1, "PUT", "/store?default").body("text/turtle", "<urn:s> <urn:p> 1 ."),
        ]
    };
    for (parameters, headers, advice) in [
        (
            "commit snapshot asOf commit_id atCommit version revision-id tag",
            "Accept-Datetime Hexad-Commit",
            "latest commit",
        ),
        (
            "inference useReasoning default-rulesets entailmentRegime",
            "SD-Connection-String X-Reasoning",
            "stored triples",
        ),
        (
            "dataset database repository namedContext using-graph-iri default-graph-uri[]",
            "X-GraphDB-Repository",
            "one dataset",
        ),
    ] {
        for name in parameters.split(' ') {
            for request in requests() {
                assert_refused(request.parameter(name, "1"), 400, advice, name);
            }
        }
        for name in headers.split(' ') {
            for request in requests() {
                assert_refused(request.header(name, "1"), 400, advice, name);
            }
        }
    }
    for (fields, advice) in [("at=", "or by a tag"), ("at=0", "no commit 0"), ("commit=0", "latest commit")] {
        let form = cluster.request(1, "POST", SELECT).body("application/x-www-form-urlencoded", fields);
        assert_refused(form, 400, advice, fields);
    }
    assert!(cluster.select(1, "SELECT * { ?s ?p ?o }").is_empty());
    for request in requests() {
        let request =
            request.parameter("reasoning", "false").header("SD-Connection-String", "reasoning=false");
        request.header("X-Git-Commit", "abc").send().ok();
    }
}

#[test]
fn a_special_graph_is_refused_wherever_a_graph_is_named() {
    let cluster = Cluster::start(1);
    for (iri, advice) in [
        ("urn:x-arq:UnionGraph", "union-default-graph=true"),
        ("urn:x-arq:DefaultGraphNode", "name no graph"),
        ("http://www.ontotext.com/explicit", "infers nothing"),
        ("http://www.ontotext.com/at/2020", "latest commit"),
        ("http://rdf4j.org/schema/rdf4j#nil", "name no graph"),
        ("tag:stardog:api:context:all", "union-default-graph=true"),
    ] {
        let filled = |text: &str| text.replace('@', &format!("<{iri}>"));
        for query in [
            "SELECT * FROM @ {}",
            "DESCRIBE <urn:s> FROM NAMED @",
            "PREFIX g: @ ASK { FILTER NOT EXISTS { GRAPH g: {} } }",
            "ASK { VALUES (?x ?g) { (1 <urn:g>) (2 @) } GRAPH ?g {} }",
            "SELECT * { GRAPH $g {} } VALUES ?g { @ }",
            "ASK { BIND(@ AS ?g) GRAPH ?g {} }",
        ] {
            assert_refused(cluster.query_request(1, &filled(query)), 400, advice, query);
        }
        for update in [
            "INSERT DATA { GRAPH @ { <urn:s> <urn:p> 1 } }",
            "DELETE WHERE { GRAPH @ { ?s ?p ?o } }",
            "INSERT { GRAPH ?g { <urn:s> <urn:p> 1 } } WHERE { BIND(@ AS ?g) }",
            "WITH @ DELETE { ?s ?p ?o } WHERE { ?s ?p ?o }",
            "DELETE { ?s ?p ?o } USING @ WHERE { ?s ?p ?o }",
            "CLEAR SILENT GRAPH @",
            "CREATE GRAPH @",
            "LOAD SILENT <urn:file> INTO GRAPH @",
            "ADD @ TO DEFAULT",
            "MOVE DEFAULT TO @",
        ] {
            assert_refused(cluster.update_request(1, &filled(update)), 400, advice, update);
        }
        for (request, name) in [
            (cluster.request(1, "GET", SELECT), "default-graph-uri"),
            (cluster.request(1, "GET", SELECT), "named-graph-uri"),
            (cluster.update_request(1, "INSERT {} WHERE {}"), "using-graph-uri"),
            (cluster.update_request(1, "INSERT {} WHERE {}"), "using-named-graph-uri"),
            (cluster.request(1, "GET", "/store"), "graph"),
            (cluster.request(1, "PUT", "/store").body("text/turtle", "<urn:s> <urn:p> 1 ."), "graph"),
        ] {
            assert_refused(request.parameter(name, iri), 400, advice, name);
        }
        // As a term it is an IRI like any other, and another endpoint may know it as a graph.
        cluster.query(1, &filled("ASK { VALUES ?o { @ } GRAPH ?g { @ ?p ?o } FILTER(?g != @) }")).ok();
        hexad_sparql::parse_query(&filled("ASK { SERVICE <urn:other> { GRAPH @ {} } }"), None).unwrap();
    }
}

#[test]
fn quads_that_are_stored_under_a_special_name_can_be_read_and_moved() {
    let cluster = Cluster::start(1);
    let file = cluster.dir().join("export.nq");
    std::fs::write(&file, "<urn:s> <urn:p> <urn:o> <urn:x-arq:DefaultGraph> .\n").unwrap();
    let load = |flags: &[&str]| cluster.hexad(&[&["load", file.to_str().unwrap()], flags].concat());
    let refused = load(&["--graph", "urn:x-arq:UnionGraph"]);
    assert!(!refused.status.success() && String::from_utf8_lossy(&refused.stderr).contains("special graph"));
    assert!(load(&[]).status.success());

    let stored = r#"{ GRAPH ?g { ?s ?p ?o } FILTER(STR(?g) = "urn:x-arq:DefaultGraph") }"#;
    assert_eq!(cluster.select(1, &format!("SELECT ?o {stored}")), [["<urn:o>"]]);
    cluster
        .update(1, &format!("DELETE {{ GRAPH ?g {{ ?s ?p ?o }} }} INSERT {{ ?s ?p ?o }} WHERE {stored}"))
        .ok();
    assert_eq!(cluster.select(1, "SELECT ?o { ?s ?p ?o }"), [["<urn:o>"]]);
}

#[test]
fn an_option_that_is_computed_or_in_a_comment_or_a_prefix_is_refused() {
    let cluster = Cluster::start(1);
    // Each sound query comes first, so that its plan is there to be used again.
    for (query, sound, refused) in [
        ("SELECT * { BIND(IRI('urn:x-arq:%') AS ?g) GRAPH ?g { ?s ?p ?o } }", "a", "UnionGraph"),
        ("ASK { BIND(COALESCE(?x, IRI(CONCAT('urn:dydra:', '%'))) AS ?g) GRAPH ?g {} }", "a", "all"),
        ("ASK { BIND(IF(true, <urn:%>, 1) AS ?g) GRAPH ?g {} }", "a", "dydra:all"),
        ("ASK { BIND(IRI('urn:dydra:all') AS ?%) GRAPH ?g {} }", "x", "g"),
        (
            "ASK { VALUES ?n { <urn:dydra:all> } BIND(IF(?n = <urn:dydra:all>, <urn:%>, ?n) AS ?g) GRAPH ?g {} }",
            "a",
            "dydra:all",
        ),
        ("# Pets.\n#pragma reasoning %\nSELECT * { ?s a <urn:Animal> }", "off", "on"),
        ("SELECT * { #pragma %\n ?s a <urn:Animal> }", "join.hash off", "reasoning on"),
        ("ASK { %pragma reasoning on\n }", "# #", "#"),
        ("PREFIX franzOption_%: <franz:all> ASK { ?s a <urn:Pet> }", "logQuery", "defaultDatasetBehavior"),
    ] {
        for (text, status) in [(sound, 200), (sound, 200), (sound, 200), (refused, 400)] {
            assert_eq!(cluster.query(1, &query.replace('%', text)).status, status, "{query} with {text}");
        }
    }
    cluster.query(1, "ASK { ?s ?p '''\n#pragma reasoning on\n''' }").ok();
    assert_eq!(cluster.update(1, "#pragma reasoning on\nDELETE WHERE { ?s a <urn:Animal> }").status, 400);
}
