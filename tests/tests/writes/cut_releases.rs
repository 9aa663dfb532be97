//! A document that may have been cut between two statements replaces no large graph, unless the client allows that.

use std::io::Write;

use hexad_tests::{Cluster, Visit, web_server};

const ANY: &str = "?s ?p ?o";

fn release(triples: usize) -> String {
    String::from_iter((0..triples).map(|number| format!("<urn:s{number}> <urn:p> <urn:o> .\n")))
}

fn size(cluster: &Cluster) -> usize {
    cluster.select(1, "SELECT ?s { GRAPH <urn:g> { ?s ?p ?o } }").len()
}

#[test]
fn a_put_shrinks_a_large_graph_by_a_tenth_at_most() {
    // With the second, every write is staged as a large one.
    for cluster in [Cluster::start(1), Cluster::builder().set("logged_quads_max", "1").start()] {
        let put = |triples, flag: &str| {
            let request = cluster.request(1, "PUT", &format!("/store?graph=urn:g{flag}"));
            (request.body("application/n-triples", release(triples)).send().status, size(&cluster))
        };
        assert_eq!(put(2000, ""), (201, 2000));
        assert_eq!(put(1799, ""), (400, 2000));
        assert_eq!(put(1800, ""), (204, 1800));
        assert_eq!(put(999, "&allow-loss=true"), (204, 999));
        assert_eq!(put(1, ""), (204, 1));
    }
}

#[test]
fn a_put_that_is_too_long_for_memory_is_checked_too() {
    let cluster = Cluster::builder().nodes(1).memory("128MiB").start();
    let put = |triples| {
        let request = cluster.request(1, "PUT", "/store?graph=urn:g");
        request.body("application/n-triples", release(triples)).send().status
    };
    assert_eq!([400_000, 300_000, 390_000].map(put), [201, 400, 204]);
}

#[test]
fn a_load_shrinks_a_large_graph_by_a_tenth_at_most_however_it_replaces_it() {
    let web = web_server(|Visit { mut socket, .. }| {
        let document = release(500);
        let head = "HTTP/1.0 200 OK\r\nContent-Type: application/n-triples";
        write!(socket, "{head}\r\nContent-Length: {}\r\n\r\n{document}", document.len()).unwrap();
    });
    let cluster = Cluster::builder().nodes(1).set("http.load_from", &format!("['{web}/']")).start();
    let load = format!("LOAD <{web}/release.nt> INTO GRAPH");
    let prune =
        format!("WITH <urn:g> DELETE {{ {ANY} }} WHERE {{ {ANY} MINUS {{ GRAPH <urn:new> {{ {ANY} }} }} }}");
    for (text, is_refused) in [
        (format!("CLEAR GRAPH <urn:g> ; {load} <urn:g>"), true),
        (format!("DROP ALL ; {load} <urn:g>"), true),
        (format!("DELETE WHERE {{ GRAPH <urn:g> {{ ?s ?p ?o }} }} ; {load} <urn:g>"), true),
        (format!("{load} <urn:stage> ; MOVE <urn:stage> TO <urn:g>"), true),
        (format!("{load} <urn:new> ; {prune} ; ADD <urn:new> TO <urn:g> ; DROP GRAPH <urn:new>"), true),
        (format!("{load} <urn:new> ; {prune} ; DROP GRAPH <urn:new>"), true),
        (
            format!(
                "WITH <urn:g> DELETE {{ {ANY} }} WHERE {{ {ANY} FILTER(?s != <urn:s0>) }} ; {load} <urn:g>"
            ),
            true,
        ),
        (format!("WITH <urn:g> DELETE {{ ?s <urn:absent> 1, 2 }} WHERE {{ {ANY} }} ; {load} <urn:g>"), false),
        (format!("DELETE WHERE {{ GRAPH <urn:g> {{ {ANY} }} }} ; {load} <urn:other>"), false),
        (format!("DROP GRAPH <urn:g> ; {load} <urn:other>"), false),
        (format!("DELETE DATA {{ GRAPH <urn:g> {{ <urn:s999> <urn:p> <urn:o> }} }} ; {load} <urn:g>"), false),
    ] {
        cluster.update(1, &format!("INSERT DATA {{ GRAPH <urn:g> {{ {} }} }}", release(1000))).ok();
        let reply = cluster.update(1, &text);
        assert_eq!(
            reply.status == 400 && reply.text().contains("cut short"),
            is_refused,
            "{text}: {}",
            reply.text()
        );
        if is_refused {
            assert_eq!(size(&cluster), 1000, "{text}");
            cluster.update_request(1, &text).parameter("allow-loss", "true").send().ok();
            assert_eq!(size(&cluster), 500, "{text}");
        } else {
            reply.ok();
        }
    }
}

/// The status of an `update` of a graph with 2,000 triples, and the graph's size after it. `LOAD` gives the first 1,000.
fn outcome(is_large: bool, update: &str) -> (u16, usize) {
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join("half.nt"), release(1000)).unwrap();
    let url = format!("file://{}", folder.path().display());
    let builder = Cluster::builder().nodes(1).set("http.load_from", &format!("['{url}']"));
    let cluster = if is_large { builder.set("logged_quads_max", "1") } else { builder }.start();
    cluster.update(1, &format!("INSERT DATA {{ GRAPH <urn:g> {{ {} }} }}", release(2000))).ok();
    let reply =
        cluster.update(1, &update.replace("LOAD", &format!("LOAD <{url}/half.nt> INTO GRAPH <urn:g>")));
    assert!(reply.status == 204 || reply.text().contains("cut short"), "{}", reply.text());
    (reply.status, size(&cluster))
}

#[test]
fn a_graph_is_judged_by_its_size_afterwards_whatever_the_load_repeats() {
    let trim = |triples: usize| {
        let deleted = &release(1000 + triples)[release(1000).len()..];
        format!("WITH <urn:g> DELETE {{ {deleted} }} WHERE {{}} ; LOAD")
    };
    for is_large in [false, true] {
        assert_eq!(outcome(is_large, &trim(200)), (204, 1800));
        assert_eq!(outcome(is_large, &trim(201)), (400, 2000));
    }
}

#[test]
#[should_panic(expected = "is refused needlessly")]
fn the_deletes_of_a_large_update_count_only_if_they_hit() {
    let idle = "WITH <urn:g> DELETE { ?o ?p ?s } WHERE { ?s ?p ?o } ; LOAD";
    assert_eq!(outcome(false, idle), (204, 2000));
    assert_eq!(outcome(true, idle), (204, 2000), "it is refused needlessly");
}
