//! How a request has travelled.

use std::io::Write;

use hexad_tests::Cluster;

#[test]
fn the_description_names_the_endpoint_that_a_proxy_was_asked_for() {
    let cluster = Cluster::start(1);
    let request = cluster.request(1, "GET", "/sparql").header("Accept", "application/n-triples");
    let request =
        request.header("X-Forwarded-Proto", "https").header("X-Forwarded-Host", "kg.example, inner");
    let description = request.header("X-Forwarded-Prefix", "/hexad/").send().ok().text();
    assert!(description.contains("#endpoint> <https://kg.example/hexad/sparql>"), "{description}");
}

#[test]
fn a_repeat_may_be_compressed_anew() {
    let (cluster, document) = (Cluster::start(1), b"<urn:s> <urn:p> [] .");
    let compressed_at = |time| {
        let mut file = flate2::GzBuilder::new().mtime(time).write(Vec::new(), flate2::Compression::fast());
        file.write_all(document).unwrap();
        file.finish().unwrap()
    };
    for body in [compressed_at(1), compressed_at(2), document.to_vec()] {
        let request = cluster.request(1, "POST", "/store?graph=urn:g").header("Idempotency-Key", "once");
        assert_eq!(request.body("text/turtle", body).send().status, 201);
    }
    assert_eq!(cluster.select(1, "SELECT * { GRAPH <urn:g> { ?s ?p ?o } }").len(), 1);
}
