//! Answers that are far longer than the terms that they are made of.

use std::io::Write;
use std::net::TcpStream;

use hexad_model::{Quad, ShardId};
use hexad_node::load::{Call, QuadsAfter, TermsOf};
use hexad_tests::Cluster;

use crate::{assert_within_budget, load, pieces, small_node};

#[test]
fn a_row_that_repeats_a_long_literal_is_escaped_piece_by_piece() {
    let cluster = small_node();
    let text = "\u{1}é".repeat(100_000);
    cluster.update(1, &format!("INSERT DATA {{ <s> <text> '{text}' }}")).ok();
    let columns = pieces(60, |n| format!("(?o AS ?c{n})"));
    let query = format!("SELECT {columns} {{ VALUES ?o {{ '{}' }} }}", "\u{1}".repeat(200_000));
    assert!(cluster.query_request(1, &query).send().ok().body.len() > 60 * 6 * 200_000);
    assert_within_budget(&cluster, 1);

    let answer = cluster.query_request(1, "SELECT ?o { ?s ?p ?o }").send().ok().json();
    assert!(answer["results"]["bindings"][0]["o"]["value"] == text);
}

#[test]
fn a_data_frame_of_any_length_keeps_to_the_budget_and_too_long_a_row_is_refused() {
    let cluster = small_node();
    load(&cluster, &pieces(1500, |n| format!("<urn:s{n}> <urn:p> '{n}{}' .\n", "x".repeat(100))));
    let long = pieces(60, |n| format!("(?o AS ?c{n})"));
    let long = format!("SELECT {long} {{ VALUES ?o {{ '{}' }} }}", "x".repeat(200_000));
    for (format, end) in [("arrow", b"\0\0\0\0"), ("parquet", b"PAR1")] {
        let ask = |query| cluster.query_request(1, query).parameter("format", format).unhurried().send();
        let frame = ask(
            "SELECT ?a (CONCAT(?b, STR(?c)) AS ?text) { ?a ?p ?b . { SELECT ?c { ?c ?q ?d } LIMIT 200 } }",
        );
        let frame = frame.ok().body;
        assert!(frame.len() > 1 << 20 && frame.ends_with(end), "{format}");
        assert_eq!(ask(&long).status, 422);
        assert_eq!(ask("ASK {}").status, 406);
    }
    assert_within_budget(&cluster, 1);
}

/// Streams that nobody reads each hold two pieces of their answers.
#[test]
fn numbers_are_reserved_before_they_are_spelled_out() {
    let cluster = Cluster::builder().nodes(1).flag("--shards=1").memory("128MiB").start();
    load(&cluster, &pieces(12_000, |n| format!("<urn:s{n}> <urn:p> 1000000000{n:05}000 .\n")));
    let query = format!("SELECT {} {{ ?s ?p ?o }}", pieces(40, |n| format!("(?o + {n} AS ?v{n})")));
    let address = cluster.url(1).trim_start_matches("http://");
    let ask = |_| {
        let mut connection = TcpStream::connect(address).unwrap();
        let request = format!(
            "POST /sparql?stream=true HTTP/1.1\r\nHost: {address}\r\nContent-Type: application/sparql-query\r\n\
             Content-Length: {}\r\n\r\n{query}",
            query.len()
        );
        connection.write_all(request.as_bytes()).unwrap();
        connection.peek(&mut [0]).unwrap();
        connection
    };
    let before_mib = cluster.resident_mib(1);
    let _connections: Vec<_> = (0..6).map(ask).collect();
    // The pools for queries and for clients have 40 MiB together.
    let taken_mib = cluster.resident_mib(1).saturating_sub(before_mib);
    assert!(taken_mib < 45, "the answers took {taken_mib} MiB");
}

#[test]
fn a_long_literal_reads_back_from_every_format() {
    let cluster = small_node();
    let literal = format!("\"{}\"", " <é>\\\"&\\n".repeat(5_000));
    cluster.update(1, &format!("INSERT DATA {{ <urn:s> <urn:p> {literal} }}")).ok();
    for format in ["application/rdf+xml", "application/ld+json", "application/n-triples"] {
        let document = cluster.request(1, "GET", "/store?default").header("Accept", format).send().ok().body;
        cluster.request(1, "PUT", "/store?graph=urn:copy").body(format, document).send().ok();
        assert!(
            cluster.select(1, "SELECT ?o { GRAPH <urn:copy> { ?s ?p ?o } }") == [[&*literal]],
            "{format}"
        );
    }
    let csv = cluster.query_request(1, "SELECT ?o { ?s ?p ?o }").header("Accept", "text/csv").send().ok();
    assert!(csv.text() == format!("o\r\n\"{}\"\r\n", " <é>\"\"&\n".repeat(5_000)));
}

/// A dump's calls, from a client that does not read. There are several on each connection, since the kernel takes the
/// first answer.
#[test]
fn the_long_terms_of_a_dump_that_does_not_read_stay_within_the_budget() {
    const CALLS: usize = 4;
    let (cluster, long) = (small_node(), "x".repeat(2_500_000));
    load(&cluster, &format!("<urn:s> <urn:p> '{long}' ."));
    let (shard, at) = (ShardId::ALL, cluster.latest_position());
    let call = postcard::to_stdvec(&QuadsAfter { shard, at, after: None }).unwrap();
    let page = cluster.request(1, "POST", QuadsAfter::PATH).bare_body(call).send().ok().body;
    let ids = vec![postcard::from_bytes::<Vec<Quad>>(&page).unwrap()[0].object];

    let call = postcard::to_stdvec(&TermsOf { shard, at, ids }).unwrap();
    let address = cluster.url(1).trim_start_matches("http://");
    let ask = |_| {
        let mut connection = TcpStream::connect(address).unwrap();
        for number in 1..=CALLS {
            let (path, bytes, then) =
                (TermsOf::PATH, call.len(), if number == CALLS { "close" } else { "keep-alive" });
            let head = format!(
                "POST {path} HTTP/1.1\r\nHost: {address}\r\nConnection: {then}\r\nContent-Length: {bytes}\r\n\r\n"
            );
            connection.write_all(&[head.as_bytes(), &call].concat()).unwrap();
        }
        // Until its first answer has begun.
        connection.peek(&mut [0]).unwrap();
        connection
    };
    let connections: Vec<_> = (0..64).map(ask).collect();
    // The node may close those that it has waited for too long.
    let read = |mut connection| std::io::copy(&mut connection, &mut std::io::sink()).unwrap_or(0) as usize;
    assert!(connections.into_iter().rev().map(read).max().unwrap() > CALLS * long.len());
    assert_within_budget(&cluster, 1);
    assert!(cluster.hexad(&["dump"]).stdout.len() > long.len());
}
