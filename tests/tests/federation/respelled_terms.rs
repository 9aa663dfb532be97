//! A term that an endpoint may spell otherwise than we do still joins.

use std::io::Write;

use hexad_tests::{Cluster, Visit, web_server};

#[test]
fn a_join_keeps_the_rows_of_terms_that_we_have_respelled() {
    for term in
        [r#"{"type":"literal","value":"tumour","xml:lang":"en-GB"}"#, r#"{"type":"uri","value":"urn:a b"}"#]
    {
        // As an engine that matches terms letter by letter, this one finds nothing for our spelling.
        let web = web_server(move |Visit { body, mut socket, .. }| {
            let query = percent_encoding::percent_decode(&body).decode_utf8().unwrap().replace('+', " ");
            let row = match query.split_once("VALUES (?") {
                None => format!(r#"{{"o":{term}}}"#),
                Some((_, values))
                    if values.contains(if term.contains("en-GB") { "@en-GB" } else { "(0 UNDEF)" }) =>
                {
                    let number = values.split(' ').next().unwrap();
                    let zero = r#"{"type":"literal","value":"0","datatype":"http://www.w3.org/2001/XMLSchema#integer"}"#;
                    format!(r#"{{"o":{term},"{number}":{zero}}}"#)
                }
                Some(_) => String::new(),
            };
            let row: Vec<serde_json::Map<_, _>> = serde_json::from_str(&format!("[{row}]")).unwrap();
            let vars = Vec::from_iter(row.iter().flat_map(|row| row.keys()));
            let answer = serde_json::json!({"head": {"vars": vars}, "results": {"bindings": row}});
            write!(
                socket,
                "HTTP/1.0 200 OK\r\nContent-Type: application/sparql-results+json\r\n\r\n{answer}"
            )
            .unwrap();
        });
        let cluster = Cluster::builder().nodes(1).set("http.services", &format!("['{web}/']")).start();
        let call = |predicate| format!("SERVICE <{web}/> {{ <urn:s> <urn:{predicate}> ?o }}");
        assert_eq!(
            cluster.select(1, &format!("SELECT * {{ {} {} }}", call("p"), call("q"))).len(),
            1,
            "{term}"
        );
    }
}

#[test]
fn each_mixture_of_spellings_has_its_own_request_and_a_solution_counts_once() {
    for wanted in [["@en-GB", "@zh-hans"], ["@en-", "@zh-"]] {
        let web = web_server(move |Visit { body, mut socket, .. }| {
            let query = percent_encoding::percent_decode(&body).decode_utf8().unwrap();
            // As Virtuoso, it finds nothing if it is sent one tag in two spellings.
            let is_found = wanted.iter().all(|tag| query.contains(tag)) && query.matches("@en-").count() == 1;
            let row = serde_json::json!({
                "a": {"type": "literal", "value": "a", "xml:lang": "en-GB"},
                "b": {"type": "literal", "value": "b", "xml:lang": "zh-hans"},
                "hexad_row_number": {"type": "literal", "value": "0", "datatype": "http://www.w3.org/2001/XMLSchema#integer"},
            });
            let (vars, rows) = (["a", "b", "hexad_row_number"], Vec::from_iter(is_found.then_some(row)));
            let answer = serde_json::json!({"head": {"vars": vars}, "results": {"bindings": rows}});
            write!(
                socket,
                "HTTP/1.0 200 OK\r\nContent-Type: application/sparql-results+json\r\n\r\n{answer}"
            )
            .unwrap();
        });
        let cluster = Cluster::builder().nodes(1).set("http.services", &format!("['{web}/']")).start();
        let values = "VALUES (?a ?b) { ('a'@en-GB 'b'@zh-Hans) }";
        let query = format!("SELECT * {{ {values} SERVICE <{web}/> {{ <urn:s> <urn:p> ?a, ?b }} }}");
        assert_eq!(cluster.select(1, &query).len(), 1, "{wanted:?}");
    }
}

/// A known issue.
#[test]
#[should_panic(expected = "[\"a\", \"b\"], true")]
fn blank_nodes_keep_their_identity_across_the_spellings_of_a_single_rows_tag() {
    // The blank node that the endpoint finds by each spelling, and whether it can take both at once.
    for (labels, takes_both, nodes) in [(["a", "b"], true, 2), (["a", "a"], true, 1), (["a", "a"], false, 1)]
    {
        let web = web_server(move |Visit { body, mut socket, .. }| {
            let query = percent_encoding::percent_decode(&body).decode_utf8().unwrap();
            let found = ["@en-gb", "@en-GB"].into_iter().zip(labels).filter(|(tag, _)| query.contains(tag));
            let mut found = Vec::from_iter(found);
            if found.len() == 2 && !takes_both {
                found.clear();
            }
            found.dedup_by_key(|(_, label)| *label);
            let rows = Vec::from_iter(found.iter().map(|(_, label)| {
                serde_json::json!({
                    "x": {"type": "bnode", "value": label},
                    "hexad_row_number": {"type": "literal", "value": "0", "datatype": "http://www.w3.org/2001/XMLSchema#integer"},
                })
            }));
            let vars = ["x", "hexad_row_number"];
            let answer = serde_json::json!({"head": {"vars": vars}, "results": {"bindings": rows}});
            write!(
                socket,
                "HTTP/1.0 200 OK\r\nContent-Type: application/sparql-results+json\r\n\r\n{answer}"
            )
            .unwrap();
        });
        let cluster = Cluster::builder().nodes(1).set("http.services", &format!("['{web}/']")).start();
        let query = format!(
            "SELECT DISTINCT ?x {{ VALUES ?l {{ 'a'@en-GB }} SERVICE <{web}/> {{ ?x <urn:p> ?l }} }}"
        );
        assert_eq!(cluster.select(1, &query).len(), nodes, "{labels:?}, {takes_both}");
    }
}
