//! A write does what was sent or is refused: idempotency keys, conditions, parameters, and bodies that are missing.

mod asked_graphs;
mod cut_releases;
mod emptied_by_accident;
mod late_sendings;
mod other_stores;
mod proxies_and_repeats;

use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};

use hexad_tests::{Cluster, NodeId, Request, Visit, wait_until, web_server};

const TURTLE: &str = "text/turtle";
const GRAPH: &str = "/store?graph=urn:g";

fn put(cluster: &Cluster, node: NodeId, value: u32) -> Request {
    cluster.request(node, "PUT", GRAPH).body(TURTLE, format!("<urn:s> <urn:p> {value} ."))
}

fn values(cluster: &Cluster) -> Vec<String> {
    cluster.select(1, "SELECT (STR(?o) AS ?v) { GRAPH ?g { ?s ?p ?o } } ORDER BY ?o").concat()
}

fn form(boundary: &str, document: &str) -> (String, String) {
    let head = "Content-Disposition: form-data; name=\"file\"; filename=\"a.ttl\"";
    let body = format!("--{boundary}\r\n{head}\r\n\r\n{document}\r\n--{boundary}--\r\n");
    (format!("multipart/form-data; boundary={boundary}"), body)
}

/// Sends these very bytes and then ends the stream. The status is `None` if the node hung up without one.
fn raw_status(cluster: &Cluster, request: &str, ends: bool) -> Option<u16> {
    let mut socket = TcpStream::connect(cluster.url(1).trim_start_matches("http://")).unwrap();
    socket.write_all(request.as_bytes()).unwrap();
    if ends {
        socket.shutdown(Shutdown::Write).unwrap();
    }
    let mut status_line = [0; 12];
    socket.read_exact(&mut status_line).ok()?;
    String::from_utf8_lossy(&status_line[9..]).parse().ok()
}

#[test]
fn a_key_repeats_its_own_request_and_refuses_any_other() {
    let cluster = Cluster::start(3);
    let keyed = |request: Request, key: &str| request.header("Idempotency-Key", key).send();
    let text = "INSERT { GRAPH <urn:u> { [] <p> 1 } } WHERE {}";
    let update = keyed(cluster.update_request(1, text), "update").ok().commit();
    let replace = keyed(put(&cluster, 1, 2), "put").ok().commit();
    let upload = |node, boundary| {
        let (content_type, body) = form(boundary, "[] <urn:p> 3 .");
        let reply = keyed(cluster.request(node, "POST", "/store").body(&content_type, body), "post").ok();
        (reply.commit(), reply.header("Location").unwrap().to_owned())
    };
    let uploaded = upload(1, "one");

    for has_restarted in [false, true] {
        if has_restarted {
            cluster.kill_all(&cluster.ids());
            cluster.up();
        }
        assert_eq!(
            keyed(cluster.update_request(2, text).parameter("timeout", "30"), "update").commit(),
            update
        );
        assert_eq!(keyed(put(&cluster, 3, 2), "put").commit(), replace);
        assert_eq!(upload(2, "two"), uploaded);
        let same_body = |method, path| cluster.request(2, method, path).body(TURTLE, "<urn:s> <urn:p> 2 .");
        let others = [
            ("update", cluster.update_request(2, "DROP ALL")),
            ("update", cluster.update_request(2, "CREATE GRAPH <urn:u>")),
            ("update", cluster.update_request(2, "LOAD <file:///nowhere.ttl>")),
            ("update", cluster.update_request(2, text).parameter("using-graph-uri", "urn:g")),
            ("update", put(&cluster, 2, 2)),
            ("put", put(&cluster, 2, 4)),
            ("put", put(&cluster, 2, 2).header("If-Match", "*")),
            ("put", same_body("POST", GRAPH)),
            ("put", same_body("PUT", "/store?graph=urn:other")),
            ("put", cluster.request(2, "DELETE", GRAPH)),
            ("post", same_body("POST", "/store")),
        ];
        for (index, (key, request)) in others.into_iter().enumerate() {
            let reply = keyed(request, key);
            assert_eq!(reply.status, 422, "case {index}: {}", reply.text());
        }
        assert_eq!(values(&cluster), ["\"1\"", "\"2\"", "\"3\""]);
    }
}

#[test]
fn a_request_that_is_incomplete_or_not_understood_destroys_nothing() {
    let cluster = Cluster::start(1);
    put(&cluster, 1, 1).send().ok();
    let replace = |content_type: &str, body: &str| cluster.request(1, "PUT", GRAPH).body(content_type, body);
    let delete = |path: &str| cluster.request(1, "DELETE", path);
    let (form_type, empty_file) = form("b", "");
    let whole_form = form("b", "<urn:s> <urn:p> 2 .").1;
    let requests = [
        replace(&form_type, "--b--\r\n"),
        replace(&form_type, ""),
        replace("application/rdf+xml", ""),
        replace("application/rdf+xml", "<?xml version=\"1.0\"?>\n<!-- nothing -->"),
        replace(&form_type, &empty_file),
        replace(&form_type, whole_form.trim_end_matches("\r\n--b--\r\n")),
        replace(TURTLE, "").header("Content-Encoding", "gzip"),
        put(&cluster, 1, 2).header("Content-Range", "bytes 0-18/100"),
        put(&cluster, 1, 2).header("If-Unmodified-Since", "Sat, 29 Oct 1994 19:43:31 GMT"),
        put(&cluster, 1, 2).header("If-Match", "unquoted"),
        put(&cluster, 1, 2).parameter("explain", "plan"),
        put(&cluster, 1, 2).parameter("append", "true"),
        cluster
            .request(1, "POST", GRAPH)
            .body(TURTLE, "<urn:s> <urn:p> 2 .")
            .header("X-HTTP-Method-Override", "DELETE"),
        delete(GRAPH).parameter("explain", "plan"),
        delete(GRAPH).parameter("s", "urn:other"),
        delete(GRAPH).parameter("graph", "urn:g"),
        delete(GRAPH).body(TURTLE, "<urn:other> <urn:p> 1 ."),
        delete("/store?default=false"),
        cluster.update_request(1, "DROP ALL").header("If-Match", "\"old\""),
    ];
    for (index, request) in requests.into_iter().enumerate() {
        let reply = request.send();
        assert_eq!(reply.status, 400, "case {index}: {}", reply.text());
    }

    let head =
        |version| format!("PUT {GRAPH} HTTP/{version}\r\nHost: localhost\r\nContent-Type: {TURTLE}\r\n");
    let update =
        "POST /sparql HTTP/1.0\r\nContent-Type: application/sparql-update\r\n\r\nDROP ALL".to_owned();
    let no_chunks = head("1.1") + "Transfer-Encoding: chunked\r\n\r\n0\r\n\r\n";
    for request in [head("1.0") + "\r\n<urn:s> <urn:p> 2 .", head("1.1") + "\r\n", no_chunks, update] {
        assert_eq!(raw_status(&cluster, &request, false), Some(411), "{request}");
    }
    for rest in
        ["Content-Length: 99\r\n\r\n<urn:s> <urn:p> 2 .", "Transfer-Encoding: chunked\r\n\r\n1\r\n \r\n"]
    {
        assert!(matches!(raw_status(&cluster, &(head("1.1") + rest), true), None | Some(400)), "{rest}");
    }
    assert_eq!(values(&cluster), ["\"1\""]);

    assert_eq!(raw_status(&cluster, &(head("1.1") + "Content-Length: 0\r\n\r\n"), false), Some(400));
    assert_eq!(values(&cluster), ["\"1\""]);
}

#[test]
fn a_conditional_request_goes_by_the_graphs_contents() {
    let cluster = Cluster::start(3);
    let get = |node| cluster.request(node, "GET", GRAPH);
    let tag = |node| get(node).send().ok().header("ETag").unwrap().to_owned();
    assert_eq!(put(&cluster, 1, 1).header("If-Match", "*").send().status, 412);
    assert_eq!(put(&cluster, 1, 1).header("If-None-Match", "*").send().status, 201);
    assert_eq!(put(&cluster, 2, 9).header("If-None-Match", "*").send().status, 412);

    let first = tag(1);
    cluster.update(1, "INSERT DATA { <urn:elsewhere> <urn:p> 0 }").ok();
    assert_eq!(tag(2), first);
    assert_eq!(get(3).header("If-None-Match", &first).send().status, 304);
    assert_eq!(
        get(3).header("If-None-Match", &first).header("Accept", "application/rdf+xml").send().status,
        200
    );
    assert_eq!(put(&cluster, 2, 9).header("If-Match", &format!("W/{first}")).send().status, 412);
    assert_eq!(put(&cluster, 2, 9).header("If-None-Match", &first).send().status, 412);

    let second =
        || put(&cluster, 3, 2).header("If-Match", &format!("\"x\", {first}")).header("Idempotency-Key", "k");
    let commit = second().send().ok().commit();
    assert_eq!(second().send().ok().commit(), commit, "its own commit does not fail its condition");
    assert_eq!(get(1).header("If-Match", &first).send().status, 412);
    assert_eq!(cluster.request(1, "DELETE", GRAPH).header("If-Match", &first).send().status, 412);
    assert_eq!(values(&cluster), ["\"2\""]);
    cluster.request(1, "DELETE", GRAPH).header("If-Match", &tag(1)).send().ok();
    assert!(values(&cluster).is_empty());
}

#[test]
fn of_rivals_with_one_condition_exactly_one_writes() {
    let cluster = Cluster::start(3);
    let mut condition = ("If-None-Match", "*".to_owned());
    for round in 0..10 {
        let statuses: Vec<u16> = std::thread::scope(|scope| {
            let rival = |number: u32| {
                let request =
                    put(&cluster, 1 + number % 3, round * 10 + number).header(condition.0, &condition.1);
                scope.spawn(|| request.send().status)
            };
            (0..8).map(rival).collect::<Vec<_>>().into_iter().map(|rival| rival.join().unwrap()).collect()
        });
        assert_eq!(statuses.iter().filter(|status| **status == 412).count(), 7, "{statuses:?}");
        let winner = statuses.iter().position(|status| *status < 300).unwrap() as u32;
        assert_eq!(values(&cluster), [format!("\"{}\"", round * 10 + winner)]);
        let reply = cluster.request(1, "GET", GRAPH).send().ok();
        condition = ("If-Match", reply.header("ETag").unwrap().to_owned());
    }
}

/// Each client reads a counter and puts back one more, under a condition and a key, while leaders are killed.
#[test]
fn conditional_writes_lose_and_repeat_no_increment_while_nodes_crash() {
    let cluster = Cluster::start(3);
    put(&cluster, 1, 0).send().ok();
    let (is_over, increments) = (AtomicBool::new(false), AtomicU32::new(0));
    // Tries the nodes in turn until the outcome is known.
    let settle = |first: u32, request: &dyn Fn(NodeId) -> Request| {
        let (mut turn, mut settled) = (first, None);
        wait_until("some node answers", || {
            turn += 1;
            let reply = request(1 + turn % 3).parameter("timeout", "2").send();
            settled = Some(reply).filter(|reply| !matches!(reply.status, 0 | 409 | 429 | 503 | 504));
            settled.is_some()
        });
        settled.unwrap()
    };
    let client = |client: u32| {
        for number in (0..).take_while(|_| !is_over.load(Relaxed)) {
            let get = |node| cluster.request(node, "GET", GRAPH).header("Accept", "application/n-triples");
            let read = settle(number, &get).ok();
            let next = read.text().split('"').nth(1).unwrap().parse::<u32>().unwrap() + 1;
            let (tag, key) = (read.header("ETag").unwrap(), format!("{client}-{number}"));
            let write = |node, value| {
                put(&cluster, node, value).header("If-Match", tag).header("Idempotency-Key", &key)
            };
            let written = settle(number + client, &|node| write(node, next));
            if written.status != 412 {
                increments.fetch_add(1, Relaxed);
                assert_eq!(settle(number + 1, &|node| write(node, next)).commit(), written.ok().commit());
                assert_eq!(settle(number + 2, &|node| write(node, 0)).status, 422);
            }
        }
    };
    std::thread::scope(|scope| {
        for number in 0..6 {
            scope.spawn(move || client(number));
        }
        let crashes = scope.spawn(|| {
            for _ in 0..3 {
                let (before, leader) = (increments.load(Relaxed), cluster.leader());
                wait_until("the counter goes up", || increments.load(Relaxed) > before + 20);
                cluster.kill(leader);
                wait_until("it goes up without the old leader", || increments.load(Relaxed) > before + 40);
                cluster.up();
            }
        });
        let outcome = crashes.join();
        is_over.store(true, Relaxed);
        outcome.unwrap();
    });
    assert_eq!(values(&cluster), [format!("\"{}\"", increments.into_inner())]);
}

#[test]
fn names_do_not_depend_on_the_node_or_the_host_header() {
    let cluster = Cluster::builder().nodes(3).set("http.base_iri", "'https://rdf.example.org/'").start();
    cluster.request(1, "PUT", "/store/genes").body(TURTLE, "<#a> <p> 1 .").send().ok();
    cluster.request(2, "GET", "/store/genes").header("Host", "localhost").send().ok();
    cluster.request(2, "POST", "/store?default").body(TURTLE, "<a> <p> 1 .").send().ok();
    cluster.update(3, "INSERT DATA { <a> <p> 1 }").ok();
    assert_eq!(cluster.select(1, "SELECT ?s { ?s <p> 1 }"), [["<https://rdf.example.org/a>"]]);
    assert_eq!(
        cluster.select(3, "SELECT ?g { GRAPH ?g { ?s ?p ?o } }"),
        [["<https://rdf.example.org/store/genes>"]]
    );
}

#[test]
fn a_parameter_that_would_change_the_meaning_is_refused_and_others_are_ignored() {
    let cluster = Cluster::start(1);
    let at_first = format!("at={}", cluster.query(1, "ASK {}").ok().commit());
    put(&cluster, 1, 1).send().ok();
    let with = |parameter: &str, request: Request| {
        let (name, value) = parameter.split_once('=').unwrap();
        request.parameter(name, value).send().status
    };
    let query = || cluster.query_request(1, "ASK {}");
    let update = || cluster.update_request(1, "INSERT DATA { <urn:s> <urn:p> 1 }");
    let get = || cluster.request(1, "GET", GRAPH);
    let meaningful = [
        "inference=true",
        "reasoning=1",
        "includeInferred=true",
        "at=999999",
        "limit=1",
        "$s=<urn:s>",
        "graph=urn:g",
        "default_graph_uri=urn:g",
        "baseURI=urn:b",
        "queryLn=serql",
        "dry-run=",
        "query=ASK {}",
    ];
    for parameter in meaningful {
        assert_eq!(
            [query(), update(), get()].map(|request| with(parameter, request)),
            [400; 3],
            "{parameter}"
        );
    }
    assert_eq!([query(), update(), get()].map(|request| with(&at_first, request)), [200, 400, 404]);
    for parameter in ["using-graph-uri=urn:g", "using-named-graph-uri=urn:g"] {
        assert_eq!([query(), update(), get()].map(|request| with(parameter, request)), [400, 204, 400]);
    }
    for parameter in ["default-graph-uri=urn:g", "named-graph-uri=urn:g", "union-default-graph=true"] {
        assert_eq!([query(), update(), get()].map(|request| with(parameter, request)), [200, 400, 400]);
    }
    let twice = cluster.request(1, "POST", "/sparql?timeout=1");
    assert_eq!(twice.body("application/x-www-form-urlencoded", "query=ASK{}&timeout=2").send().status, 400);

    let harmless = ["format=json", "output=json", "results=json", "infer=false", "_=17"];
    for parameter in
        harmless.into_iter().chain(["default-graph-uri=", "queryLn=SPARQL", "limit=0", "app=mine"])
    {
        assert_eq!(
            [query(), update(), get()].map(|request| with(parameter, request)),
            [200, 204, 200],
            "{parameter}"
        );
    }
    for parameter in harmless {
        assert_eq!(with(parameter, put(&cluster, 1, 1)), 204, "{parameter}");
    }
}

#[test]
fn the_protocols_dataset_applies_only_to_where_clauses() {
    let cluster = Cluster::start(1);
    let cases = [
        ("ADD :a TO :b", "a1 b1 b2 c3"),
        ("COPY :a TO :b", "a1 b1 c3"),
        ("MOVE :a TO :b", "b1 c3"),
        ("MOVE DEFAULT TO :b", "a1 b0 c3"),
        ("CLEAR DEFAULT ; DROP GRAPH :b", "a1 c3"),
        ("INSERT { GRAPH :b { ?s ?p ?o } } WHERE { ?s ?p ?o }", "a1 b2 b3 c3"),
    ];
    for (operation, expected) in cases {
        let reset = "PREFIX : <urn:> DROP ALL ;
            INSERT DATA { :s :p 0 GRAPH :a { :s :p 1 } GRAPH :b { :s :p 2 } GRAPH :c { :s :p 3 } }";
        cluster.update(1, reset).ok();
        let update = cluster.update_request(1, &format!("PREFIX : <urn:> {operation}"));
        update.parameter("using-graph-uri", "urn:c").send().ok();
        let all =
            "SELECT (CONCAT(SUBSTR(STR(?g), 5), STR(?o)) AS ?v) { GRAPH ?g { ?s ?p ?o } } ORDER BY ?g ?o";
        assert_eq!(cluster.select(1, all).concat().join(" ").replace('"', ""), expected, "{operation}");
    }
}

#[test]
fn an_empty_graph_block_in_delete_where_needs_its_graph() {
    let cluster = Cluster::builder().nodes(1).start();
    for (pattern, left) in [
        ("GRAPH <urn:absent> {} <urn:a> <urn:p> ?o", 1),
        ("<urn:a> <urn:p> ?o GRAPH ?o { } .", 1),
        ("<urn:a> <urn:p> ?o GRAPH <urn:g> {} GRAPH <urn:absent> {}", 1),
        ("GRAPH <urn:g> {}", 1),
        ("GRAPH <urn:g> {} <urn:a> <urn:p> ?o", 0),
        ("<urn:a> <urn:p> ?o GRAPH ?g {}", 0),
    ] {
        cluster.update(1, "INSERT DATA { <urn:a> <urn:p> <urn:b> GRAPH <urn:g> { <urn:a> <urn:p> 1 } }").ok();
        cluster.update(1, &format!("DELETE WHERE {{ {pattern} }}")).ok();
        assert_eq!(cluster.select(1, "SELECT * { ?s ?p ?o }").len(), left, "{pattern}");
        assert_eq!(cluster.select(1, "SELECT * { GRAPH ?g { ?s ?p ?o } }").len(), 1, "{pattern}");
    }
}

#[test]
fn each_operation_keeps_its_own_base() {
    let cluster = Cluster::start(1);
    let insert = "INSERT { <urn:a> <urn:z> ?o } WHERE { BIND(IRI('x') AS ?o) }";
    cluster
        .update(
            1,
            &format!("BASE <http://one/> {insert} ; BASE <http://two/> {insert} ; BASE <http://three/>"),
        )
        .ok();
    assert_eq!(
        cluster.select(1, "SELECT ?o { ?s ?p ?o } ORDER BY ?o").concat(),
        ["<http://one/x>", "<http://two/x>"]
    );
}

#[test]
fn a_path_sees_the_nodes_that_earlier_operations_add() {
    let cluster = Cluster::start(1);
    for path in ["(:p?/:q?|:zz)", "^(:p?/:q?)", "(:p?/:q?)+", "(:p*/:q*|:zz)"] {
        let text = format!(
            "PREFIX : <urn:> DROP ALL ; INSERT DATA {{ :new :k 1 }} ; INSERT {{ :r :z ?o }} WHERE {{ :new {path} ?o }}"
        );
        cluster.update(1, &text).ok();
        assert_eq!(cluster.select(1, "SELECT ?o { <urn:r> <urn:z> ?o }"), [["<urn:new>"]], "{path}");
    }
}

#[test]
fn copying_or_moving_a_graph_that_does_not_exist_destroys_nothing() {
    let cluster = Cluster::start(1);
    cluster.update(1, "INSERT DATA { GRAPH <urn:new> { <urn:s> <urn:p> 1 } }").ok();
    let rename = || cluster.update_request(1, "MOVE <urn:new> TO <urn:g>");
    let commit = rename().header("Idempotency-Key", "rename").send().ok().commit();

    assert_eq!(rename().header("Idempotency-Key", "rename").send().ok().commit(), commit);
    assert_eq!(rename().send().status, 400);
    for text in ["COPY <urn:typo> TO <urn:g>", "MOVE <urn:g> TO <urn:h> ; MOVE <urn:g> TO <urn:h>"] {
        assert_eq!(cluster.update(1, text).status, 400, "{text}");
    }
    cluster
        .update(1, "ADD SILENT <urn:typo> TO <urn:g> ; MOVE <urn:g> TO <urn:h> ; MOVE <urn:h> TO <urn:g>")
        .ok();
    assert_eq!(values(&cluster), ["\"1\""]);
}

#[test]
fn a_silent_copy_or_move_from_a_graph_that_does_not_exist_changes_nothing() {
    let cluster = Cluster::start(1);
    let cases = [
        ("COPY SILENT :typo TO :b", "0 a1 b2"),
        ("MOVE SILENT :typo TO :b", "0 a1 b2"),
        ("COPY SILENT :typo TO DEFAULT ; MOVE SILENT :typo TO DEFAULT", "0 a1 b2"),
        // Each line is a request.
        ("MOVE SILENT :a TO :b\nMOVE SILENT :a TO :b", "0 b1"),
        ("MOVE SILENT :a TO :c ; MOVE SILENT :a TO :c", "0 b2 c1"),
        ("DELETE DATA { GRAPH :a { :s :p 1 } } ; COPY SILENT :a TO :b", "0 b2"),
        ("INSERT DATA { GRAPH :c { :s :p 3 } } ; MOVE SILENT :c TO :b", "0 a1 b3"),
        // The operations around it still run.
        ("CLEAR DEFAULT ; COPY SILENT :typo TO :b ; DROP GRAPH :a", "b2"),
        ("MOVE SILENT :typo TO :b ; DROP GRAPH :a ; COPY SILENT :b TO :c", "0 b2 c2"),
        ("CLEAR DEFAULT ; COPY SILENT DEFAULT TO :b", "a1 b2"),
    ];
    for (operations, expected) in cases {
        let reset = "DROP ALL ; INSERT DATA { :s :p 0 GRAPH :a { :s :p 1 } GRAPH :b { :s :p 2 } }";
        for text in [reset].into_iter().chain(operations.lines()) {
            // The removals beside a skipped operation are meant.
            let allow_loss = text.contains(" ; ").to_string();
            cluster
                .update_request(1, &format!("PREFIX : <urn:> {text}"))
                .parameter("allow-loss", &allow_loss)
                .send()
                .ok();
        }
        let all = "SELECT (CONCAT(COALESCE(SUBSTR(STR(?g), 5), ''), STR(?o)) AS ?v)
            { { ?s ?p ?o } UNION { GRAPH ?g { ?s ?p ?o } } } ORDER BY ?v";
        assert_eq!(cluster.select(1, all).concat().join(" ").replace('"', ""), expected, "{operations}");
    }
}

#[test]
fn a_copy_or_move_that_is_written_out_with_add_needs_its_source_too() {
    let cluster = Cluster::start(1);
    put(&cluster, 1, 1).send().ok();
    for text in
        ["CLEAR GRAPH <urn:g> ; ADD <urn:typo> TO <urn:g>", "ADD <urn:typo> TO <urn:h> ; DROP GRAPH <urn:g>"]
    {
        assert_eq!(cluster.update(1, text).status, 400, "{text}");
    }
    let text = "ADD SILENT <urn:typo> TO <urn:h> ; ADD <urn:g> TO <urn:h> ; DROP GRAPH <urn:g>";
    cluster.update_request(1, text).parameter("allow-loss", "true").send().ok();
    assert_eq!(values(&cluster), ["\"1\""]);
}

#[test]
fn an_update_that_can_never_fit_is_not_told_to_try_again() {
    let cluster = Cluster::builder().nodes(1).memory("128MiB").start();
    let text = format!("INSERT {{ <urn:s> <urn:p> '{}' }} WHERE {{}}", "x".repeat(2_800_000));
    assert_eq!(cluster.update(1, &text).status, 422);
}

#[test]
fn an_update_stops_filling_in_its_templates_when_its_client_hangs_up() {
    let cluster = Cluster::start(1);
    let triples: String = (0..500).map(|n| format!("<urn:s{n}> <urn:p> {n} . ")).collect();
    cluster.update(1, &format!("INSERT DATA {{ {triples} }}")).ok();
    let reserved = || {
        let page = cluster.request(1, "GET", "/metrics").send().ok().text();
        let bytes =
            page.lines().find_map(|line| line.strip_prefix("hexad_memory_reserved_bytes{pool=\"query\"} "));
        bytes.unwrap().parse::<u64>().unwrap()
    };
    let idle = reserved();

    // Billions of quads, each of which is left out because it has an unbound variable.
    let template = "?a ?b ?unbound . ".repeat(20_000);
    let text = format!("DELETE {{ {template} }} WHERE {{ ?a <urn:p> ?x . ?b <urn:p> ?y }}");
    let mut socket = TcpStream::connect(cluster.url(1).trim_start_matches("http://")).unwrap();
    let head =
        "POST /sparql?timeout=600 HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/sparql-update";
    let requests = || cluster.metric(1, "hexad_requests_running");
    write!(socket, "{head}\r\nContent-Length: {}\r\n\r\n{text}", text.len()).unwrap();
    let mut polls = 0;
    wait_until("it has its solutions", || {
        polls =
            if requests() > 0.0 && cluster.metric(1, "hexad_tasks_running") == 0.0 { polls + 1 } else { 0 };
        polls == 10
    });
    drop(socket);
    wait_until("it has let go of them", || reserved() <= idle);
}

#[test]
fn the_changes_of_earlier_operations_are_not_copied_for_every_arm_of_a_union() {
    let cluster = Cluster::builder().nodes(6).memory("128MiB").start();
    let chain: String = (0..240).map(|n| format!("<urn:n{n}> <urn:p> <urn:n{}> . ", n + 1)).collect();
    cluster.update(1, &format!("INSERT DATA {{ {chain} }}")).ok();

    let arms: Vec<_> = (0..130).map(|n| format!("{{ <urn:n{n}> ?p ?o . ?o <urn:p> ?next }}")).collect();
    let text = format!(
        "INSERT {{ ?a ?b ?c }} WHERE {{ ?a <urn:p> ?b . ?c <urn:p> ?d }} ;
         INSERT {{ GRAPH <urn:g> {{ <urn:s> <urn:p> ?n }} }} WHERE {{ SELECT (COUNT(*) AS ?n) {{ {} }} }} ;
         CLEAR DEFAULT",
        arms.join(" UNION ")
    );
    cluster.update(1, &text).ok();
    assert_eq!(values(&cluster), [format!("\"{}\"", 130 * 241)]);
    for node in cluster.ids() {
        assert!(cluster.peak_mib(node) < 128, "{} MiB", cluster.peak_mib(node));
    }
}

#[test]
fn a_part_of_a_form_is_read_in_its_own_charset_or_refused() {
    let cluster = Cluster::start(1);
    let upload = |content_type: &str, document: &str| {
        let head = format!("Content-Disposition: form-data; name=\"file\"\r\nContent-Type: {content_type}");
        let body = format!("--b\r\n{head}\r\n\r\n{document}\r\n--b--\r\n");
        cluster.request(1, "PUT", GRAPH).body("multipart/form-data; boundary=b", body).send()
    };
    let xml = "<?xml version='1.0' encoding='ISO-8859-1'?><e:a xmlns:e='e:' e:p='é'/>";
    upload("application/rdf+xml; charset=utf-8", xml).ok();
    assert_eq!(upload("text/turtle; charset=iso-8859-1", "<urn:s> <urn:p> 'é' .").status, 415);
    let quoted = "text/turtle\r\nContent-Transfer-Encoding: quoted-printable";
    assert_eq!(upload(quoted, "<urn:s> <urn:p> '=C3=A9' .").status, 415);
    assert_eq!(cluster.select(1, "SELECT ?s { GRAPH ?g { ?s ?p 'é' } }").len(), 1);
}

#[test]
fn the_graph_names_of_many_operations_are_counted() {
    let cluster = Cluster::builder().nodes(1).memory("128MiB").start();
    for (operation, count) in [("DROP GRAPH p:# ;", 5_000), ("MOVE p:# TO p:x ;", 2_000)] {
        let operations: String = (0..count).map(|n| operation.replace('#', &n.to_string())).collect();
        let reply = cluster.update(1, &format!("PREFIX p: <urn:{}> {operations}", "x".repeat(4_000)));
        assert_eq!(reply.status, 422, "{operation}");
        // The node is otherwise idle, so one request must leave room for everything else.
        assert!(cluster.peak_data_mib(1) < 62, "{operation}: {} MiB", cluster.peak_data_mib(1));
    }
}

#[test]
fn with_a_union_default_graph_an_update_acts_on_what_a_query_finds_or_is_refused() {
    let cluster = Cluster::builder().nodes(1).flag("--union-default-graph").start();
    cluster
        .update(1, "INSERT DATA { <a> <p> 1, 2 GRAPH <g> { <a> <p> 3, 4, 5 } GRAPH <h> { <a> <q> 6 } }")
        .ok();
    let objects = || cluster.select(1, "SELECT ?o { ?s ?p ?o } ORDER BY ?o").concat();
    for text in [
        "DELETE { GRAPH <g> { ?s ?p ?o } } WHERE { GRAPH <g> { ?s ?p ?o } FILTER NOT EXISTS { ?s <q> [] } }",
        "INSERT { GRAPH <g> { <a> <p> ?n } } WHERE { SELECT (COUNT(*) AS ?n) { <a> <p>+ ?o } }",
        "DELETE WHERE { ?s <q> ?o }",
        "DELETE { ?s ?p ?o } USING <g> WHERE { ?s ?p ?o }",
        "DELETE DATA { <a> <p> 1, 3 }",
        "COPY DEFAULT TO <g>",
        "ADD DEFAULT TO <g>",
        "MOVE SILENT <g> TO DEFAULT",
        "CLEAR DEFAULT",
        "DROP SILENT DEFAULT",
    ] {
        let reply = cluster.update(1, text);
        assert!(reply.status == 400 && reply.text().contains("union"), "{text}: {}", reply.text());
    }
    assert_eq!(objects(), ["1", "2", "3", "4", "5", "6"]);

    cluster.update(1, "DELETE DATA { <a> <p> 1 GRAPH <g> { <a> <p> 3 } }").ok();
    cluster
        .update(1, "WITH <g> DELETE { ?s ?p 4 } WHERE { ?s ?p 4 } ; DELETE WHERE { GRAPH ?g { ?s <q> ?o } }")
        .ok();
    assert_eq!(objects(), ["2", "5"]);
    cluster
        .update_request(1, "DELETE WHERE { ?s ?p ?o }")
        .parameter("union-default-graph", "false")
        .send()
        .ok();
    cluster.request(1, "PUT", "/store?default").body(TURTLE, "<a> <p> 7 .").send().ok();
    assert_eq!(objects(), ["5", "7"]);
}

#[test]
fn a_repeat_that_is_over_its_clients_limit_is_not_told_that_nothing_changed() {
    let cluster = Cluster::builder().nodes(1).set("http.client_requests_per_second", "1").start();
    let send = |key: &str| put(&cluster, 1, 1).header("Idempotency-Key", key).send();
    wait_until("the write commits", || send("first").status == 201);
    wait_until("a repeat is over the limit", || {
        let reply = send("first");
        assert_ne!(reply.status, 429);
        reply.status == 504
    });
    wait_until("a new write is refused", || send(&rand::random::<u64>().to_string()).status == 429);
}

#[test]
fn a_repeat_gets_the_first_answer_whatever_has_changed_since() {
    let mut contexts = [r#"{"@context": {"p": "urn:p"}}"#].into_iter();
    let web = web_server(move |Visit { mut socket, .. }| {
        let Some(context) = contexts.next() else { return };
        write!(socket, "HTTP/1.0 200 OK\r\nContent-Type: application/ld+json\r\n\r\n{context}").unwrap();
    });
    let cluster = Cluster::builder().nodes(1).set("http.load_from", &format!("['{web}']")).start();
    let send = |request: Request, key| {
        let reply = request.header("Idempotency-Key", key).send().ok();
        (reply.status, reply.commit())
    };
    let document = format!(r#"{{"@context": "{web}/context", "@id": "urn:s", "p": 1}}"#);
    let create = || send(cluster.request(1, "PUT", GRAPH).body("application/ld+json", &*document), "create");
    let replace = || send(put(&cluster, 1, 2), "replace");
    let (created, replaced) = (create(), replace());
    assert_eq!((created.0, replaced.0), (201, 204));
    assert_eq!(create(), created);
    cluster.update(1, "DROP GRAPH <urn:g>").ok();
    assert_eq!(replace(), replaced);
    assert!(values(&cluster).is_empty());

    // A node with more memory could have taken this one.
    let too_large = |key: &str| {
        let head = format!(
            "Host: localhost\r\nIdempotency-Key: {key}\r\nExpect: 100-continue\r\nContent-Length: 9999999999"
        );
        raw_status(&cluster, &format!("PUT {GRAPH} HTTP/1.1\r\n{head}\r\n\r\n"), false).unwrap()
    };
    assert!((400..500).contains(&too_large("new")));
    assert_eq!(too_large("replace"), 504);
}

#[test]
fn a_proxy_can_neither_keep_an_answer_nor_mistake_a_broken_stream_for_a_whole_one() {
    let cluster = Cluster::start(1);
    assert_eq!(cluster.request(1, "GET", GRAPH).send().header("cache-control"), Some("no-cache"));
    put(&cluster, 1, 1).send().ok();
    for path in [GRAPH, "/sparql?query=ASK%7B%7D", "/ready"] {
        assert_eq!(cluster.request(1, "GET", path).send().ok().header("cache-control"), Some("no-cache"));
    }

    // Without chunks, only a length can tell the end of an answer from the death of its node.
    let mut socket = TcpStream::connect(cluster.url(1).trim_start_matches("http://")).unwrap();
    write!(socket, "GET {GRAPH}&stream=true HTTP/1.0\r\n\r\n").unwrap();
    let mut reply = String::new();
    socket.read_to_string(&mut reply).unwrap();
    assert!(reply.starts_with("HTTP/1.0 200") && reply.contains("Content-Length:"), "{reply}");
}
