//! Shapes that share their parts, or take long to read.

use std::io::Write;
use std::net::TcpStream;
use std::time::Duration;

use hexad_tests::{Cluster, Reply};

use crate::{PREFIXES, assert_comes_to_rest, assert_within_budget, pieces, small_node};

fn validate(cluster: &Cluster, parameters: &str, shapes: &str) -> Reply {
    let request = cluster.request(1, "POST", &format!("/shacl?default&{parameters}"));
    request.body("text/turtle", format!("{PREFIXES}{shapes}")).send()
}

#[test]
fn many_shapes_may_name_one_long_list() {
    let cluster = small_node();
    cluster.update(1, "INSERT DATA { <urn:sample> a <urn:Sample>; <urn:p0> <urn:other> }").ok();
    let list = format!(":codes rdf:first :code; rdf:rest ({}) .", pieces(2500, |n| format!(":code{n}")));
    for (constraint, status) in [
        ("sh:in :codes", 200),
        ("sh:closed true; sh:ignoredProperties :codes", 200),
        ("sh:in [ rdf:first :own; rdf:rest :codes ]", 422),
    ] {
        let shapes = pieces(1200, |n| format!("; sh:property [ sh:path :p{n}; {constraint} ]"));
        let reply =
            validate(&cluster, "timeout=600", &format!("{list} :S sh:targetClass :Sample {shapes} ."));
        assert_eq!(reply.status, status, "{constraint}: {}", reply.text());
        assert_within_budget(&cluster, 1);
    }
}

#[test]
fn a_deep_hierarchy_among_the_shapes_is_gone_through_once() {
    let cluster = Cluster::builder().nodes(1).memory("1GiB").start();
    let hierarchy = pieces(20_000, |n| format!(":x{n} a :K0 . :K{n} rdfs:subClassOf :K{} .", n + 1));
    validate(&cluster, "timeout=20", &format!(":S sh:targetNode 1; sh:minLength 1 . {hierarchy}")).ok();
}

#[test]
fn reading_shapes_ends_with_its_timeout_and_when_its_client_leaves() {
    let cluster = Cluster::builder().nodes(1).memory("2GiB").start();
    // Each shape has each member of the list checked.
    let list = format!(":codes rdf:first :code; rdf:rest ({}) .", pieces(20_000, |n| format!(":code{n}")));
    let shapes = format!("{list} {}", pieces(20_000, |n| format!(":S{n} sh:targetNode 1; sh:in :codes .")));
    assert_eq!(validate(&cluster, "timeout=2", &shapes).status, 504);
    assert_comes_to_rest(&cluster, "a timeout");

    let address = cluster.url(1).trim_start_matches("http://");
    let body = format!("{PREFIXES}{shapes}");
    let head = format!("Host: {address}\r\nContent-Type: text/turtle\r\nContent-Length: {}", body.len());
    let mut socket = TcpStream::connect(address).unwrap();
    write!(socket, "POST /shacl?default HTTP/1.1\r\n{head}\r\n\r\n{body}").unwrap();
    let before = cluster.cpu_time(1);
    hexad_tests::wait_until("the shapes are being read", || {
        cluster.cpu_time(1) > before + Duration::from_secs(1)
    });
    drop(socket);
    assert_comes_to_rest(&cluster, "its client left");
}
