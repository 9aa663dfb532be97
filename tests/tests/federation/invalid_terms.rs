//! An invalid term in an endpoint's answer costs no row, not even its own, and is never stored.

use std::io::Write;

use hexad_tests::answers::Answer;
use hexad_tests::{Cluster, Visit, web_server};

/// A term in JSON and in XML, and what becomes of it.
const TERMS: &[(&[u8], &[u8], &str)] = &[
    (
        br#"{"type":"literal","value":"a","xml:lang":"zh-classical"}"#,
        b"<literal xml:lang='zh-classical'>a</literal>",
        r#""a"@zh-classical"#,
    ),
    (br#"{"type":"uri","value":"http://e/5%#a#b"}"#, b"<uri>http://e/5%#a#b</uri>", "<http://e/5%#a#b>"),
    (br#"{"type":"uri","value":"http://e/a> b"}"#, b"<uri>http://e/a> b</uri>", "<urn:hexad:invalid-iri:http://e/a%3E%20b>"),
    (br#"{"type":"uri","value":"relative"}"#, b"<uri>relative</uri>", "<urn:hexad:invalid-iri:relative>"),
    (
        br#"{"type":"literal","value":"a","xml:lang":"en_US"}"#,
        b"<literal xml:lang='en_US'>a</literal>",
        r#""a"^^<urn:hexad:invalid-language:en_us>"#,
    ),
    (
        br#"{"type":"literal","value":"a","xml:lang":"ar","its:dir":"rtl"}"#,
        b"<literal xml:lang='ar' xmlns:its='http://www.w3.org/2005/11/its' its:dir='rtl'>a</literal>",
        r#""a"^^<urn:hexad:invalid-language:ar--rtl>"#,
    ),
    (
        br#"{"type":"literal","value":"a","datatype":"http://www.w3.org/1999/02/22-rdf-syntax-ns#langString"}"#,
        b"<literal datatype='http://www.w3.org/1999/02/22-rdf-syntax-ns#langString'>a</literal>",
        r#""a"^^<urn:hexad:invalid-language:>"#,
    ),
    (br#"{"type":"literal","value":"a","datatype":"x y"}"#, b"<literal datatype='x y'>a</literal>", r#""a"^^<urn:hexad:invalid-iri:x%20y>"#),
    (
        br#"{"type":"literal","value":"a","xml:lang":"en","datatype":"urn:t"}"#,
        b"<literal xml:lang='en' datatype='urn:t'>a</literal>",
        "^^<urn:hexad:invalid-term>",
    ),
    (
        br#"{"type":"triple","value":{"subject":{"type":"uri","value":"urn:s"}}}"#,
        b"<triple><subject><uri>urn:s</uri></subject></triple>",
        "^^<urn:hexad:invalid-term>",
    ),
    (br#"{"type":"literal","value":"\ud800"}"#, b"<literal>a <i>b</i></literal>", "^^<urn:hexad:invalid-term>"),
];

/// These make the document itself ill-formed, but give valid terms.
const CHARACTERS: &[(&[u8], &[u8], &str)] = &[
    (b"{\"type\":\"literal\",\"value\":\"\\\"\x01\"}", b"<literal>\"\x01</literal>", r#"'"\u0001'"#),
    (
        b"{\"type\":\"literal\",\"value\":\"a\xffb\xff\"}",
        b"<literal>a\xffb&#xD800;</literal>",
        r"'a\uFFFDb\uFFFD'",
    ),
];

/// Gives a node, and for each term two endpoints whose answers have it between two good rows.
fn start(terms: &'static [(&[u8], &[u8], &str)]) -> (Cluster, Vec<(String, &'static str)>) {
    let web = super::canned_endpoint(move |Visit { path, mut socket, .. }| {
        let (format, number) = path[1..].split_once('/').unwrap();
        let (json, xml, _) = terms[number.parse::<usize>().unwrap()];
        let body: [&[u8]; 3] = match format {
            "json" => [
                br#"{"head":{},"results":{"bindings":[{"o":{"type":"uri","value":"e:1"}},{"o":"#,
                json,
                br#"},{"o":{"type":"uri","value":"e:2"}}]}}"#,
            ],
            _ => [
                b"<sparql><head/><results><result><binding name='o'><uri>e:1</uri></binding></result><result><binding name='o'>",
                xml,
                b"</binding></result><result><binding name='o'><uri>e:2</uri></binding></result></results></sparql>",
            ],
        };
        write!(socket, "HTTP/1.0 200 OK\r\nContent-Type: application/sparql-results+{format}\r\n\r\n")
            .unwrap();
        socket.write_all(&body.concat()).unwrap();
    });
    let of_term =
        |number: usize| ["json", "xml"].map(|format| (format!("{web}/{format}/{number}"), terms[number].2));
    let endpoints: Vec<_> = (0..terms.len()).flat_map(of_term).collect();
    let allowed: Vec<_> =
        endpoints.iter().map(|(url, _)| url.as_str()).chain(["http://127.0.0.1:{port}/sparql"]).collect();
    (Cluster::builder().nodes(1).set("http.services", &format!("{allowed:?}")).start(), endpoints)
}

#[test]
fn every_row_is_kept_and_no_invalid_term_is_stored() {
    let (cluster, endpoints) = start(TERMS);
    cluster.update(1, "INSERT DATA { <e:1> <p> 1 }").ok();
    for (endpoint, expected) in endpoints {
        for silent in ["", "SILENT"] {
            let service = format!("SERVICE {silent} <{endpoint}> {{ <a> <p> ?o }}");
            let rows = cluster.select(1, &format!("SELECT ?o {{ {service} }}")).concat();
            assert!(
                matches!(&rows[..], [a, bad, b] if a == "<e:1>" && bad.ends_with(expected) && b == "<e:2>"),
                "{rows:?}"
            );

            // An endpoint that is sent such a term refuses the whole request.
            let onward =
                format!("SELECT ?n {{ {service} SERVICE <{}/sparql> {{ ?o <p> ?n }} }}", cluster.url(1));
            assert_eq!(cluster.select(1, &onward), [["1"]], "{expected}");

            let refusal = cluster.update(1, &format!("INSERT {{ <a> <q> ?o }} WHERE {{ {service} }}"));
            assert!(refusal.status == 400 && refusal.text().contains("FILTER"), "{}", refusal.text());
        }
        let service = format!("SERVICE <{endpoint}> {{ <a> <p> ?o }}");
        if expected.contains("urn:hexad:") {
            let request = cluster.query_request(1, &format!("CONSTRUCT {{ <a> <q> ?o }} {{ {service} }}"));
            let graph = Answer::of_reply(&request.header("Accept", "text/turtle").send().ok()).unwrap();
            assert_eq!(graph.0.len(), 3);
        }
        let filter = "FILTER(STRSTARTS(STR(?o), 'e:'))";
        cluster.update(1, &format!("INSERT {{ <a> <q> ?o }} WHERE {{ {service} {filter} }}")).ok();
        assert_eq!(cluster.select(1, "SELECT ?o { <a> <q> ?o }").len(), 2);
    }
}

#[test]
fn a_character_that_the_format_forbids_costs_no_row() {
    let (cluster, endpoints) = start(CHARACTERS);
    for (endpoint, expected) in endpoints {
        let query = format!(
            "SELECT (sameTerm(?o, {expected}) AS ?is) {{ SERVICE SILENT <{endpoint}> {{ <a> <p> ?o }} }}"
        );
        assert_eq!(cluster.select(1, &query).concat(), ["false", "true", "false"], "{endpoint}");
    }
}

#[test]
fn an_answer_in_xml_is_read_in_the_charset_of_its_media_type() {
    let web = web_server(|Visit { path, mut socket, .. }| {
        let media_type = format!("application/sparql-results+xml; charset={}", &path[1..]);
        write!(socket, "HTTP/1.0 200 OK\r\nContent-Type: {media_type}\r\n\r\n").unwrap();
        let binding = b"<binding name='o'><literal>Sj\xf6gren</literal></binding>";
        let body = [&b"<sparql><head/><results><result>"[..], binding, b"</result></results></sparql>"];
        socket.write_all(&body.concat()).unwrap();
    });
    let endpoints = ["ISO-8859-1", "unknown"].map(|charset| format!("{web}/{charset}"));
    let cluster = Cluster::builder().nodes(1).set("http.services", &format!("{endpoints:?}")).start();
    let [latin, unknown] = endpoints.map(|it| format!("SELECT ?o {{ SERVICE <{it}> {{ <a> <p> ?o }} }}"));
    assert_eq!(cluster.select(1, &latin), [["\"Sjögren\""]]);
    assert_eq!(cluster.query(1, &unknown).status, 400);
}

#[test]
fn an_answer_in_json_is_read_in_the_charset_of_its_media_type() {
    let web = web_server(|Visit { path, mut socket, .. }| {
        let media_type = format!("application/sparql-results+json; charset={}", &path[1..]);
        write!(socket, "HTTP/1.0 200 OK\r\nContent-Type: {media_type}\r\n\r\n").unwrap();
        let start = br#"{"head":{"vars":["o"]},"results":{"bindings":[{"o":{"type":"literal","value":""#;
        // The node may have hung up, for a charset that it does not know.
        socket.write_all(&[&start[..], b"Sj\xf6gren\x80\"}}]}}"].concat()).ok();
    });
    let endpoints = ["ISO-8859-1", "windows-1252", "unknown"].map(|charset| format!("{web}/{charset}"));
    let cluster = Cluster::builder().nodes(1).set("http.services", &format!("{endpoints:?}")).start();
    let [latin, windows, unknown] = endpoints
        .map(|it| format!("SELECT (ENCODE_FOR_URI(?o) AS ?e) {{ SERVICE <{it}> {{ <a> <p> ?o }} }}"));
    assert_eq!(cluster.select(1, &latin), [["\"Sj%C3%B6gren%C2%80\""]]);
    assert_eq!(cluster.select(1, &windows), [["\"Sj%C3%B6gren%E2%82%AC\""]]);
    assert_eq!(cluster.query(1, &unknown).status, 400);
}

#[test]
fn an_update_stores_no_text_whose_bytes_were_no_character() {
    const TEXTS: &[(&[u8], &[u8], &str)] = &[
        (b"{\"type\":\"literal\",\"value\":\"caf\xe9\"}", b"<literal>caf\xe9</literal>", "400"),
        (b"{\"type\":\"literal\",\"value\":\"\xff\"}", b"<literal>&#xD800;</literal>", "400"),
        // The endpoint itself has this character.
        (br#"{"type":"literal","value":"\ufffd"}"#, b"<literal>\xef\xbf\xbd</literal>", "204"),
    ];
    let (cluster, endpoints) = start(TEXTS);
    for (endpoint, status) in endpoints {
        let service = format!("SERVICE SILENT <{endpoint}> {{ <a> <p> ?o }}");
        let reply = cluster.update(1, &format!("INSERT {{ <a> <q> ?o }} WHERE {{ {service} }}"));
        assert_eq!(reply.status.to_string(), status, "{endpoint}");
        assert_eq!(cluster.select(1, "SELECT ?o { <a> <q> ?o }").is_empty(), status == "400");
    }
}

#[test]
fn an_update_does_not_store_the_endpoints_label_of_a_blank_node() {
    let (cluster, endpoints) =
        start(&[(br#"{"type":"bnode","value":"node17"}"#, b"<bnode>node17</bnode>", "")]);
    for (endpoint, _) in endpoints {
        let service = format!("SERVICE <{endpoint}> {{ <a> <p> ?o }} FILTER(isBlank(?o))");
        cluster.update(1, &format!("INSERT {{ <a> <q> ?o }} WHERE {{ {service} }}")).ok();
    }
    let labels = cluster.select(1, "SELECT ?o { <a> <q> ?o }").concat();
    assert!(labels.len() == 2 && !labels.concat().contains("node17"), "{labels:?}");
}
