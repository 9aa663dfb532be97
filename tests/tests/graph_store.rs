//! What the W3C's tests of `/store` leave out: bad documents, and descriptions of the store.

use std::collections::BTreeSet;
use std::io::Read;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::Duration;

use hexad_tests::Cluster;

const XML_START: &str =
    r#"<rdf:RDF xmlns:rdf="http://www.w3.org/1999/02/22-rdf-syntax-ns#" xmlns:e="urn:e:">"#;

#[test]
fn a_bad_document_leaves_the_graph_as_it_was() {
    let cluster = Cluster::builder().nodes(1).memory("128MiB").start();
    let put = |content_type, text: &str| {
        cluster.request(1, "PUT", "/store?graph=urn:g").body(content_type, text).send()
    };
    let get =
        || cluster.request(1, "GET", "/store?graph=urn:g").header("Accept", "application/n-triples").send();
    assert_eq!(get().status, 404);
    let description = r#"<rdf:Description rdf:about="urn:s"><e:p>&a;</e:p></rdf:Description>"#;
    let xml = |entities: &str, end| format!("<!DOCTYPE r [{entities}]>{XML_START}{description}{end}");
    assert_eq!(put("application/rdf+xml", &xml(r#"<!ENTITY a "kept">"#, "</rdf:RDF>")).status, 201);

    let tenfold = |level: usize| format!("<!ENTITY e{} \"{}\">", level + 1, format!("&e{level};").repeat(10));
    let bomb = format!("<!ENTITY e0 \"x\">{}<!ENTITY a \"&e12;\">", (0..12).map(tenfold).collect::<String>());
    let long_prefix = format!("@prefix a: <urn:{}> .", "x".repeat(100_000));
    let nested_in_long_namespace = format!(
        "<!DOCTYPE r [<!ENTITY k '{}'><!ENTITY long 'urn:{}'>]>{XML_START}<p:A xmlns:p='&long;'>{}{}</p:A></rdf:RDF>",
        "x".repeat(1000),
        "&k;".repeat(500),
        "<p:p><p:A>".repeat(2000),
        "</p:A></p:p>".repeat(2000),
    );
    let cases = [
        (400, "text/turtle", "<urn:s> <urn:p> 1 .\n<urn:s> <urn:p> .".to_owned()),
        (400, "application/trig", "<urn:other> { <urn:s> <urn:p> 1 }".to_owned()),
        (400, "application/rdf+xml", xml(r#"<!ENTITY a "cut off">"#, "")),
        (400, "application/rdf+xml", String::new()),
        (400, "application/rdf+xml", "<?xml version='1.0'?>".to_owned()),
        (422, "application/rdf+xml", nested_in_long_namespace),
        (422, "application/rdf+xml", xml(&bomb, "</rdf:RDF>")),
        (422, "text/turtle", format!("{long_prefix} a:s a:p 0{} .", ",1".repeat(100_000))),
        (422, "text/turtle", format!("{long_prefix} a:s a:p {}", "[a:p ".repeat(100_000))),
        (415, "application/pdf", String::new()),
    ];
    for (index, (status, content_type, text)) in cases.into_iter().enumerate() {
        let reply = put(content_type, &text);
        assert_eq!(reply.status, status, "case {index}: {}", reply.text());
        assert!(index > 0 || reply.json()["line"] == 2);
    }
    let spaces = zstd::encode_all(std::io::repeat(b' ').take(1 << 30), 1).unwrap();
    assert_eq!(
        cluster.request(1, "PUT", "/store?graph=urn:g").body("text/turtle", spaces).send().status,
        422
    );
    let empty_gzip = cluster.request(1, "PUT", "/store?graph=urn:g").header("Content-Encoding", "gzip");
    assert_eq!(empty_gzip.body("text/turtle", "").send().status, 400);
    assert_eq!(get().text(), "<urn:s> <urn:e:p> \"kept\" .\n");
    assert!(cluster.peak_mib(1) < 128, "{} MiB", cluster.peak_mib(1));
}

#[test]
fn void_counts_triples_classes_and_properties() {
    let cluster = Cluster::start(1);
    cluster.update(1, "INSERT DATA { <urn:a> a <urn:C> ; <urn:p> 1, 2, 3 . <urn:b> a <urn:C> }").ok();
    assert_void_counts(&cluster);
}

#[test]
fn void_counts_each_triple_of_any_graph_once() {
    let cluster = Cluster::start(1);
    let named = "GRAPH <urn:g> { <urn:a> a <urn:C> ; <urn:p> 1, 2 } GRAPH <urn:h> { <urn:a> <urn:p> 2 ; a <urn:C> . <urn:b> a <urn:C> }";
    cluster.update(1, &format!("INSERT DATA {{ <urn:a> <urn:p> 3 . {named} }}")).ok();
    assert_void_counts(&cluster);
}

fn assert_void_counts(cluster: &Cluster) {
    let void = cluster.request(1, "GET", "/.well-known/void").send().ok();
    cluster.request(1, "PUT", "/store?graph=urn:void").body("text/turtle", void.body).send().ok();
    let described = "PREFIX : <http://rdfs.org/ns/void#> SELECT ?all ?things ?ps FROM <urn:void> {
        [] a :Dataset ; :sparqlEndpoint [] ; :triples ?all ;
           :classPartition [ :class <urn:C> ; :entities ?things ] ;
           :propertyPartition [ :property <urn:p> ; :triples ?ps ] }";
    assert_eq!(cluster.select(1, described), [["5", "2", "3"]]);
}

/// A write first asks whether its graph exists. Each pause makes the readers' queries wait long enough to be refused.
#[test]
fn a_write_is_not_refused_for_want_of_a_core() {
    let cluster = Cluster::builder().nodes(1).set("threads", "1").start();
    let request = |method| cluster.request(1, method, "/store?graph=urn:g");
    let write = |method| request(method).body("text/turtle", "<urn:s> <urn:p> 1 .").send().ok();
    write("PUT");
    let is_over = AtomicBool::new(false);
    thread::scope(|scope| {
        for client in 0..48 {
            let (cluster, is_over, write) = (&cluster, &is_over, &write);
            scope.spawn(move || {
                while !is_over.load(Relaxed) {
                    match client % 8 {
                        0 => write("PUT"),
                        1 => write("POST"),
                        _ => cluster.query(1, "ASK { GRAPH <urn:g> { ?s ?p ?o } }"),
                    };
                }
            });
        }
        for _ in 0..4 {
            thread::sleep(Duration::from_millis(300));
            cluster.pause(1);
            thread::sleep(Duration::from_secs(1));
            cluster.resume(1);
        }
        is_over.store(true, Relaxed);
    });
}

/// Replayed in the order of their commits, the writes must get the statuses that they got. None may be refused for the race.
#[test]
fn racing_writes_to_one_graph_get_the_statuses_of_their_commits() {
    let cluster = Cluster::start(1);
    let client = |client: usize| {
        let mut commits = Vec::new();
        for turn in 0..60 {
            let method = ["PUT", "DELETE", "POST", "DELETE", "PUT"][(client + turn) % 5];
            let (key, has_key) = (format!("{client}-{turn}"), method != "DELETE" && client.is_multiple_of(2));
            let send = || {
                let request = cluster.request(1, method, "/store?graph=urn:g");
                let request = if has_key { request.header("Idempotency-Key", &key) } else { request };
                match method {
                    "DELETE" => request.send(),
                    _ => request.body("text/turtle", format!("_:s{turn} <urn:p> {client} .")).send(),
                }
            };
            let reply = send();
            if (method, reply.status) == ("DELETE", 404) {
                continue;
            }
            let reply = reply.ok();
            if has_key {
                let repeat = send().ok();
                assert_eq!((repeat.status, repeat.commit()), (reply.status, reply.commit()));
            }
            commits.push((reply.commit(), method, reply.status));
        }
        commits
    };
    let mut commits = thread::scope(|scope| {
        let clients = [0, 1, 2, 3, 4, 5].map(|number| scope.spawn(move || client(number)));
        clients.map(|it| it.join().unwrap()).concat()
    });
    commits.sort_unstable();
    let mut exists = false;
    for (commit, method, status) in commits {
        assert!(exists || method != "DELETE", "commit {commit} deleted no graph");
        assert_eq!(status, if exists { 204 } else { 201 }, "{method} in commit {commit}");
        exists = method != "DELETE";
    }
}

#[test]
fn xml_that_may_be_an_error_page_does_not_replace_a_graph_that_has_just_come() {
    let cluster = Cluster::start(1);
    for round in 0..40 {
        let path = format!("/store?graph=urn:g{round}");
        let put = |content_type, text: &str| {
            cluster.request(1, "PUT", &path).body(content_type, text).send().status
        };
        let statuses = thread::scope(|scope| {
            let data = scope.spawn(|| put("text/turtle", "<urn:s> <urn:p> 1 ."));
            (put("application/rdf+xml", "<e:A xmlns:e='urn:e:'><e:p>x</e:p></e:A>"), data.join().unwrap())
        });
        assert!(matches!(statuses, (201, 204) | (400, 201)), "{statuses:?}");
    }
}

/// The triples differ only in their objects, and the deleters take them in the order in which they were written.
#[test]
fn deleters_do_not_starve_a_write_to_a_graph_that_never_gets_empty() {
    let cluster = Cluster::start(1);
    let member = |number: usize| format!("<urn:cohort> <urn:member> <urn:m{number}> .\n");
    let post = |numbers: std::ops::Range<usize>| {
        let text: String = numbers.map(member).collect();
        cluster.request(1, "POST", "/store?graph=urn:g").body("text/turtle", text).send().status
    };
    assert_eq!(post(0..30_000), 201);
    let is_over = AtomicBool::new(false);
    let delete = |first: usize| {
        for number in (first..29_000).step_by(4).take_while(|_| !is_over.load(Relaxed)) {
            let update = format!("DELETE DATA {{ GRAPH <urn:g> {{ {} }} }}", member(number));
            cluster.request(1, "POST", "/sparql").body("application/sparql-update", update).send();
        }
    };
    let statuses = thread::scope(|scope| {
        for first in 0..4 {
            scope.spawn(move || delete(first));
        }
        let statuses = [3, 4, 5].map(|round| post(round * 10_000..(round + 1) * 10_000));
        is_over.store(true, Relaxed);
        statuses
    });
    assert_eq!(statuses, [204; 3]);
}

#[test]
fn deleting_a_graph_that_does_not_exist_gets_a_404_and_so_does_its_repeat() {
    let cluster = Cluster::start(3);
    let request = |node, method| cluster.request(node, method, "/store?graph=urn:g");
    let delete = |node, key| request(node, "DELETE").header("Idempotency-Key", key).send().status;
    assert_eq!(delete(1, "early"), 404);
    assert_eq!(request(1, "DELETE").header("If-None-Match", "*").send().status, 404);
    assert_eq!(request(1, "DELETE").header("If-Match", "*").send().status, 412);

    assert_eq!(request(1, "PUT").body("text/turtle", "<urn:s> <urn:p> 1 .").send().status, 201);
    cluster.kill_all(&cluster.ids());
    cluster.up();
    assert_eq!(delete(2, "early"), 404);
    assert_eq!(request(3, "GET").send().status, 200, "the repeat deleted a graph that was made after it");

    let at_once = |key| {
        std::thread::scope(|scope| {
            [1, 2, 3].map(|node| scope.spawn(move || delete(node, key))).map(|it| it.join().unwrap())
        })
    };
    assert_eq!(at_once("timely"), [204; 3]);
    assert_eq!(at_once("late"), [404; 3]);
    assert_eq!(delete(1, "timely"), 204);
    let default = cluster.request(1, "DELETE", "/store?default").header("Idempotency-Key", "default");
    assert_eq!(default.send().status, 204);
}

#[test]
fn a_streamed_graph_that_comes_and_goes_is_whole_or_not_found() {
    let cluster = Cluster::start(1);
    let request = |method| cluster.request(1, method, "/store").parameter("graph", "urn:g");
    thread::scope(|scope| {
        let writer = scope.spawn(|| {
            for _ in 0..200 {
                request("PUT").body("text/turtle", "<urn:s> <urn:p> <urn:o> .").send().ok();
                request("DELETE").send().ok();
            }
        });
        while !writer.is_finished() {
            let reply = request("GET").parameter("stream", "true").send();
            assert!(
                reply.status == 404 || reply.text().contains("urn:o"),
                "{} {}",
                reply.status,
                reply.text()
            );
        }
    });
}

#[test]
fn a_post_whose_key_is_forgotten_makes_a_new_graph_and_its_repeat_names_that() {
    let [first, second] = [(); 2].map(|()| Cluster::start(1));
    let post = |cluster: &Cluster| {
        let request = cluster.request(1, "POST", "/store").header("Idempotency-Key", "hash");
        let reply = request.body("text/turtle", "[] <urn:p> 1 .").send();
        assert_eq!(reply.status, 201);
        reply.header("location").unwrap().to_owned()
    };
    // The second has the graph and not the key, as the first will in a quarter of an hour.
    let taken = post(&first);
    second.update(1, &format!("INSERT DATA {{ GRAPH <{taken}> {{ [] <urn:p> 1 }} }}")).ok();
    let new = post(&second);
    assert_ne!(new, taken);
    assert_eq!([post(&first), post(&second)], [taken, new.clone()]);
    assert_eq!(second.select(1, &format!("SELECT * {{ GRAPH <{new}> {{ ?s ?p ?o }} }}")).len(), 1);
    assert_eq!(second.select(1, "SELECT * { GRAPH ?g { ?s ?p ?o } }").len(), 2);
}

#[test]
fn turtle_has_the_prefixes_that_it_needs_and_each_subject_once() {
    let cluster = Cluster::builder().flag("--shards=4").start();
    let put = |graph: &str, text: &[u8]| {
        cluster.request(1, "PUT", "/store").parameter("graph", graph).body("text/turtle", text).send().ok()
    };
    let get = |graph: &str, format| {
        cluster.request(1, "GET", "/store").parameter("graph", graph).parameter("format", format)
    };
    put("urn:g", b"<http://e/GO_1> <http://e/p> 1, 2; a <http://www.w3.org/2002/07/owl#Class> .");
    let query = "PREFIX GO: <http://e/GO_> PREFIX owl: <http://e/> PREFIX unused: <urn:>
        CONSTRUCT { ?s ?p ?o } FROM <urn:g> { ?s ?p ?o } ORDER BY ?o";
    let text =
        cluster.query_request(1, query).send().ok().text().replace(" 2,\n        1 ", " 1,\n        2 ");
    assert_eq!(
        text,
        "@prefix GO: <http://e/GO_> .\n@prefix owl: <http://e/> .\n\n\
         GO:1 a <http://www.w3.org/2002/07/owl#Class> ;\n    owl:p 1,\n        2 .\n"
    );

    let objects = format!(
        "'01'^^xsd:int, 1.0, 'a\"'@en, rdf:type, <{0}>, <{0}-a>, <{0}a.>, <{0}1_é>",
        "http://www.w3.org/2002/07/owl#"
    );
    let mut data = "PREFIX xsd: <http://www.w3.org/2001/XMLSchema#> PREFIX rdf: <http://www.w3.org/1999/02/22-rdf-syntax-ns#>".to_owned();
    data.extend((0..1000).map(|n| format!("<urn:s{n}> rdf:value {objects}; a <urn:T> .\n")));
    put("urn:g", format!("{data} <urn:s0> rdf:value '{}' .", "\\t".repeat(50_000)).as_bytes());
    let lines = |graph| BTreeSet::from_iter(get(graph, "nt").send().ok().text().lines().map(str::to_owned));
    for stream in ["false", "true"] {
        let turtle = get("urn:g", "turtle").parameter("stream", stream).send().ok().text();
        // A stream's window is one batch, whose edges may cut a subject.
        let statements = turtle.matches("\n<urn:s").count();
        assert!(statements == 1000 || stream == "true" && statements < 1100, "{statements}");
        assert_eq!(turtle.matches("@prefix").count(), 3, "{turtle:.400}");
        put("urn:copy", turtle.as_bytes());
        assert!(lines("urn:copy") == lines("urn:g"));
    }
}
