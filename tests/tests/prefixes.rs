//! Requests may use the stored prefixes without declaring them.

use hexad_tests::Cluster;

fn prefix(cluster: &Cluster, args: &[&str]) -> Result<String, String> {
    let output = cluster.hexad(&[&["prefix"], args, &["--endpoint", cluster.url(1)]].concat());
    let text = |bytes| String::from_utf8(bytes).unwrap();
    if output.status.success() { Ok(text(output.stdout)) } else { Err(text(output.stderr)) }
}

#[test]
fn a_change_holds_on_every_node_at_once_and_after_a_restart() {
    let cluster = Cluster::start(3);
    cluster.update(2, "INSERT DATA { <urn:0:a> rdfs:label 'zero' . <urn:1:a> rdfs:label 'one' }").ok();
    let query = "\u{FEFF}SELECT ?l { wp:a rdfs:label ?l }";
    assert!(cluster.query(1, query).text().contains("`wp:a`: the prefix is not declared"));

    // The same text has another meaning each time, whatever plans are cached.
    for (round, label) in ["\"zero\"", "\"one\"", "\"zero\""].into_iter().enumerate() {
        cluster.pause(3);
        prefix(&cluster, &["set", "wp:", &format!("<urn:{}:>", round % 2)]).unwrap();
        cluster.resume(3);
        for node in [3, 2, 1] {
            assert_eq!(cluster.select(node, query), [[label]]);
        }
    }
    assert_eq!(cluster.select(2, "PREFIX wp: <urn:1:> SELECT ?l { wp:a rdfs:label ?l }"), [["\"one\""]]);

    assert_eq!(cluster.select(2, r"SELECT ?l { w\u0070:\u0061 rdfs:label ?l }"), [["\"zero\""]]);

    prefix(&cluster, &["delete", "foaf"]).unwrap();
    prefix(&cluster, &["set", ":", "urn:1:"]).unwrap();
    cluster.kill_all(&cluster.ids());
    cluster.up();
    let listed = prefix(&cluster, &["list"]).unwrap();
    assert!(listed.contains("urn:0:") && listed.contains("skos:") && !listed.contains("foaf"), "{listed}");
    assert_eq!(cluster.select(3, "SELECT ?l { :a rdfs:label ?l }"), [["\"one\""]]);
    assert_eq!(cluster.query(3, "ASK { ?s foaf:name ?o }").status, 400);
}

#[test]
fn errors_keep_their_places_and_bad_prefixes_are_refused() {
    let cluster = Cluster::start(1);
    for (query, line, column) in [("ASK { ?s rdf:type ?o ?x }", 1, 22), ("ASK { ?s rdf:type\n ex:o }", 2, 2)]
    {
        let problem = cluster.query(1, query).json();
        assert_eq!((&problem["line"], &problem["column"]), (&line.into(), &column.into()), "{problem}");
    }
    for (args, reason) in [
        (["set", "1a", "urn:a"].as_slice(), "cannot be a prefix"),
        (&["set", "a:b", "urn:a"], "cannot be a prefix"),
        (&["set", "a", "relative/"], "not an absolute IRI"),
        (&["set", "a", "urn:a> PREFIX rdf: <urn:b"], "not an absolute IRI"),
        (&["set", "a", &format!("urn:{}", "a".repeat(40_000))], "too long"),
        (&["delete", "a"], "there is no prefix a:"),
    ] {
        let refusal = prefix(&cluster, args).unwrap_err();
        assert!(refusal.contains(reason), "{refusal}");
    }
    assert_eq!(prefix(&cluster, &["list"]).unwrap().matches("http://").count(), 7);
}
