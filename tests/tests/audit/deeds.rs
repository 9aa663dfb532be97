//! A record depends on what its request did, and not on its status.

use std::io::Write;
use std::net::TcpStream;
use std::time::Duration;

use serde_json::json;

use crate::{audited, records, run, with};

/// More refusals than get a record each.
const FLOOD: usize = 230;

#[test]
fn an_error_that_quotes_the_data_has_a_record_with_its_graph_amid_a_flood() {
    let mut cluster = audited(1);
    let writer = run(&cluster, &["token", "create", "writer", "--role=write"]);
    let pattern = "{ { SELECT (IRI(CONCAT('urn:', ?o)) AS ?all) { GRAPH <urn:donors> { ?s ?p ?o } } } SERVICE ?all { ?a ?b ?c } }";
    with(&mut cluster, Some(&writer), |cluster| {
        (0..FLOOD).for_each(|_| assert_eq!(cluster.query(1, "SELECT {").status, 400));
        for _ in 0..10 {
            let query = cluster.query(1, &format!("SELECT * {pattern}"));
            let update = cluster.update(1, &format!("INSERT {{ ?a ?b ?c }} WHERE {pattern}"));
            assert!([query, update].iter().all(|it| it.status == 400 && it.text().contains("Zyxwv")));
        }
    });
    assert_eq!(records(&cluster, &["--user=writer", "--graph=urn:donors"]).len(), 20);
}

#[test]
fn a_write_whose_client_hangs_up_has_a_record_with_its_graphs_amid_a_flood() {
    let mut cluster = audited(3);
    let writer = run(&cluster, &["token", "create", "writer", "--role=write"]);
    with(&mut cluster, Some(&writer), |cluster| {
        (0..FLOOD).for_each(|_| assert_eq!(cluster.request(1, "GET", "/admin/cluster").send().status, 403))
    });
    let text = |number| {
        format!("INSERT {{ <urn:copy> <urn:number> {number} }} WHERE {{ GRAPH <urn:donors> {{ ?s ?p ?o }} }}")
    };
    for number in 0..60 {
        let mut socket = TcpStream::connect(cluster.url(1).trim_start_matches("http://")).unwrap();
        let (token, text) = (writer.trim(), text(number));
        let request = format!(
            "POST /sparql HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {token}\r\n\
             Content-Type: application/sparql-update\r\nContent-Length: {}\r\n\r\n{text}",
            text.len()
        );
        socket.write_all(request.as_bytes()).unwrap();
        std::thread::sleep(Duration::from_millis(1).mul_f64(1.11f64.powi(number)));
    }
    let committed = cluster.select(1, "SELECT ?n { <urn:copy> <urn:number> ?n }");
    assert!(!committed.is_empty());
    for row in committed {
        let number: i32 = row[0].split(['"', '^']).find_map(|it| it.parse().ok()).unwrap();
        assert_eq!(records(&cluster, &["--graph=urn:donors", "--query", &text(number)]).len(), 1, "{number}");
    }
}

#[test]
fn a_request_that_cannot_be_parsed_is_recorded() {
    let cluster = audited(1);
    let mut socket = TcpStream::connect(cluster.url(1).trim_start_matches("http://")).unwrap();
    socket.write_all(b"GET /sparql HTTP/1.1\r\nno header\r\n\r\n").unwrap();
    assert!(std::io::read_to_string(socket).unwrap().starts_with("HTTP/1.1 400"));
    hexad_tests::wait_until("it is listed", || records(&cluster, &[]).iter().any(|it| it["status"] == 400));
}

#[test]
fn a_description_that_is_not_explained_has_only_its_graph() {
    let cluster = audited(1);
    cluster.query(1, "DESCRIBE <urn:a>").ok();
    assert_eq!(records(&cluster, &["--query=DESCRIBE <urn:a>"])[0]["graphs"], json!(["default"]));
}

#[test]
fn loads_and_backups_have_their_commits() {
    let cluster = audited(3);
    for triples in [1, 12_000] {
        let path = cluster.dir().join("donors.nt");
        let lines = (0..triples).map(|number| format!("<urn:donor:{number}> <urn:p> <urn:o> .\n"));
        std::fs::write(&path, String::from_iter(lines)).unwrap();
        run(&cluster, &["load", path.to_str().unwrap()]);
        let commit = &cluster.request(1, "GET", "/log").send().ok().json()["commits"][0]["commit"];
        let is_its_record =
            |it: &serde_json::Value| it["commit"] == *commit && it["route"] != json!("/sparql");
        assert!(records(&cluster, &[]).iter().any(is_its_record), "{triples} triples");
    }
    run(&cluster, &["backup", "--files", cluster.dir().join("backup").to_str().unwrap()]);
    let saves =
        Vec::from_iter(records(&cluster, &[]).into_iter().filter(|it| it["route"] == "/load/backup/save"));
    assert!(saves.iter().any(|it| it["commit"].is_u64()), "{saves:?}");
}
