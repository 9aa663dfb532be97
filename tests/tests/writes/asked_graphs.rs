//! Every way to ask `GRAPH ?x` for two graphs, in every place where it can stand. The update must commit with the right result
//! if both exist, and must be refused if one does not, which the test knows by construction.

use hexad_tests::Cluster;

const DATA: &str = "DROP ALL ; INSERT DATA { GRAPH :g { :s :p 1, 2, 3 } GRAPH :a { :s :p 1 } GRAPH :b { :s :p 2 }
    GRAPH :other { :s :p 3 } GRAPH :meta { :job :reads :a, :NAME ; :version 'a', 'NAME' . :a a :Release . :b a :Release } }";

/// Each finds the triples of `:a` and `:NAME`. `READ(?x)` stands for a form of `GRAPH ?x { ?s ?p ?o }`.
const ASKINGS: &[&str] = &[
    "VALUES ?x { :a :NAME } READ(?x)",
    "READ(?x) VALUES ?x { :a :NAME }",
    "VALUES ?n { 'a' 'NAME' } BIND(IRI(CONCAT('urn:', ?n)) AS ?x) READ(?x)",
    "VALUES ?n { 'a' 'NAME' } BIND(COALESCE(?unset, IRI(CONCAT('urn:', ?n))) AS ?x) READ(?x)",
    "VALUES ?n { 'a' 'NAME' } BIND(IRI(CONCAT('urn:', ?n)) AS ?x) READ(?x) GRAPH :meta { ?x a :Release }",
    "VALUES ?n { 'a' 'NAME' } BIND(IRI(CONCAT('urn:', ?n)) AS ?x) BIND(?x AS ?w) READ(?x) GRAPH ?w { ?s ?p ?o }",
    "GRAPH :meta { :job :reads ?x } READ(?x)",
    "GRAPH ?m { :job :reads ?x } READ(?x)",
    "OPTIONAL { GRAPH :meta { :job :reads ?x } } READ(?x)",
    "READ(?x) GRAPH :meta { :job :reads ?x }",
    "READ(?x) { SELECT ?x { GRAPH :meta { :job :reads ?x } } }",
    "READ(?x) GRAPH :meta { :job :reads ?w } FILTER(?x = ?w)",
    "READ(?x) GRAPH :meta { :job :version ?n } FILTER(STR(?x) = CONCAT('urn:', ?n))",
    "READ(?x) BIND(STRAFTER(STR(?x), ':') AS ?n) GRAPH :meta { :job :version ?n }",
    "READ(?x) FILTER(?x IN (:a, IRI('urn:NAME')))",
    "READ(?x) FILTER(STRAFTER(STR(?x), ':') IN ('a', 'NAME'))",
    "READ(?x) FILTER(STRENDS(STR(?x), ':a') || STRENDS(STR(?x), ':NAME'))",
    "READ(?x) BIND(STR(?x) AS ?n) FILTER(?n = 'urn:a' || ?n = 'urn:NAME' || ?o = 99)",
    "READ(?x) BIND(?x = :a || ?x = IRI('urn:NAME') AS ?ok) FILTER(?ok)",
    "READ(?x) GRAPH :meta { ?x a :Release } FILTER(?x = :a || ?x = IRI('urn:NAME'))",
    "VALUES (?u ?w) { (:a :NAME) } READ(?x) FILTER(?x = ?u || sameTerm(?x, ?w))",
    "{ READ(?x) FILTER(?x = :a) } UNION { READ(?x) FILTER(CONTAINS(STR(?x), ':NAME')) }",
];

const READS: &[&str] = &[
    "GRAPH ?x { ?s ?p ?o }",
    "{ GRAPH ?x { ?s ?p ?o } } UNION { GRAPH ?x { ?s :none ?o } }",
    "{ SELECT DISTINCT ?s ?p ?o (?y AS ?x) { GRAPH ?y { ?s ?p ?o } } }",
    "{ SELECT ?s ?p ?o ?x { GRAPH ?x { ?s ?p ?o . ?s ?p ?n } } GROUP BY ?s ?p ?o ?x }",
    "{ GRAPH ?y { ?s ?p ?o } BIND(?y AS ?x) }",
];

/// Each leaves in `:g` the triples that `ASKING` finds.
const UPDATES: &[&str] = &[
    "PRUNE FILTER NOT EXISTS { ASKING } }",
    "PRUNE MINUS { ASKING } }",
    "PRUNE OPTIONAL { ASKING } FILTER(!BOUND(?x)) }",
    "PRUNE BIND(EXISTS { ASKING } AS ?kept) FILTER(!?kept || ?o = 99) }",
    "DELETE { GRAPH ?x { ?s ?p ?o } } WHERE { BIND(:g AS ?x) GRAPH ?x { ?s ?p ?o } MINUS { SELECT ?s ?p ?o { ASKING } } }",
    "DELETE DATA { GRAPH :g { :s :p 2, 3 } } ; INSERT { GRAPH :g { ?s ?p ?o } } WHERE { ASKING }",
];

#[test]
fn a_graph_that_is_asked_for_must_exist_however_the_clause_asks() {
    let cluster = Cluster::start(1);
    let update = |text: &str| cluster.update(1, &format!("PREFIX : <urn:> {text}"));
    let mut wrong = Vec::new();
    for (name, expected) in [("typo", (400, 3)), ("b", (204, 2))] {
        let data = DATA.replace("NAME", name);
        update(&data).ok();
        for asking in ASKINGS {
            for (read, place) in READS.iter().flat_map(|read| UPDATES.iter().map(move |it| (read, it))) {
                let text = place
                    .replace("PRUNE", "DELETE { GRAPH :g { ?s ?p ?o } } WHERE { GRAPH :g { ?s ?p ?o }")
                    .replace("ASKING", &asking.replace("READ(?x)", &format!("{{ {read} }}")))
                    .replace("NAME", name);
                let reply = update(&text);
                let left = cluster.select(1, "SELECT * { GRAPH <urn:g> { ?s ?p ?o } }").len();
                let said = reply.text();
                let is_judged =
                    reply.status == 204 || said.contains("allow-loss") && !said.contains("be checked");
                if (reply.status, left) != expected || !is_judged {
                    wrong.push(format!("{text}\n  {} leaves {left}: {said}", reply.status));
                }
                if reply.status == 204 {
                    update("INSERT DATA { GRAPH :g { :s :p 1, 2, 3 } }").ok();
                }
            }
        }
    }
    assert!(wrong.is_empty(), "{} are wrong:\n{}", wrong.len(), wrong.join("\n"));
}

#[test]
fn a_look_up_may_find_other_things_than_graphs_where_a_missing_one_can_only_spare_triples() {
    let cluster = Cluster::start(1);
    let update = |text: &str| cluster.update(1, &format!("PREFIX : <urn:> {text}"));
    let data = "DROP ALL ; INSERT DATA { GRAPH :g { :s :p 1 . :t :p 2 } GRAPH :r { :s :retracted 5 }
        GRAPH :meta { :r :by :ann ; :at 2 . :paper :by :ann ; :at 1 } }";
    let mut wrong = Vec::new();
    for (status, text) in [
        (204, "REMOVE WHERE { SELECT ?s ?o { READ LOOK_UP } ORDER BY ?s ?o LIMIT 100 }"),
        (400, "REMOVE WHERE { SELECT ?s ?o { READ LOOK_UP } ORDER BY ?at LIMIT 1 }"),
        (
            400,
            "DELETE { GRAPH :meta { ?x :at ?at } } WHERE { SELECT * { READ LOOK_UP } ORDER BY ?at LIMIT 1 }",
        ),
        (204, "REMOVE INSERT { GRAPH :g { ?s :old ?o } } WHERE { READ LOOK_UP }"),
        (400, "REMOVE INSERT { GRAPH :g { ?s :p ?why } } WHERE { READ LOOK_UP }"),
        (400, "CLEAR GRAPH :old ; REMOVE INSERT { GRAPH :old { ?s :p ?o } } WHERE { READ LOOK_UP }"),
        (204, "REMOVE INSERT { GRAPH :g { ?s :draft ?flag } } WHERE { READ FLAG }"),
        (400, "REMOVE INSERT { GRAPH :g { ?s :p ?why } } WHERE { READ FLAG FILTER(?flag) }"),
        (400, "REMOVE INSERT { GRAPH :g { ?s :p ?why } } WHERE { READ FLAG VALUES ?flag { true } }"),
    ] {
        update(data).ok();
        let reply = update(
            &text
                .replace("REMOVE", "DELETE { GRAPH :g { ?s :p ?o } }")
                .replace("READ", "GRAPH :g { ?s :p ?o } GRAPH ?x { ?s :retracted ?why }")
                .replace("LOOK_UP", "GRAPH :meta { ?x :by :ann ; :at ?at }")
                .replace("FLAG", "BIND(STRENDS(STR(?x), ':r') || STRENDS(STR(?x), ':tmp') AS ?flag)"),
        );
        let left = cluster.select(1, "SELECT * { GRAPH <urn:g> { ?s <urn:p> ?o } }").len();
        let is_judged = status == 204 || reply.text().contains("allow-loss");
        if (reply.status, left) != (status, if status == 204 { 1 } else { 2 }) || !is_judged {
            wrong.push(format!("{text}\n  {} leaves {left}: {}", reply.status, reply.text()));
        }
    }
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
}

/// The status of an update that deletes from `:g`. The catalogue names one graph that exists, and `:absent`.
fn status_of(text: &str) -> u16 {
    let cluster = Cluster::start(1);
    let update = |text: &str| cluster.update(1, &format!("PREFIX : <urn:> {text}"));
    let catalogue = ":a :by :ann . :absent :by :ann . :next :is :absent . :last :is :a";
    update(&format!(
        "INSERT DATA {{ GRAPH :g {{ :s :p 1 }} GRAPH :a {{ :s :is :ok }} GRAPH :meta {{ {catalogue} }} }}"
    ))
    .ok();
    update(&format!("DELETE {{ GRAPH :g {{ ?s ?p ?o }} }} WHERE {{ GRAPH :g {{ ?s ?p ?o }} {text} }}")).status
}

#[test]
#[should_panic(expected = "is refused needlessly")]
fn a_look_up_inside_exists_may_find_other_things_than_graphs() {
    let test = "FILTER EXISTS { GRAPH ?x { ?s :is :ok } GRAPH :meta { ?x :by :ann } }";
    assert_eq!(status_of(test), 204, "it is refused needlessly");
}

fn status_if_named_by(aggregate: &str, release: &str) -> u16 {
    let read = format!("SELECT ?s ({aggregate} AS ?y) {{ GRAPH ?x {{ ?s :is :ok }} }} GROUP BY ?s");
    status_of(&format!("MINUS {{ {{ {read} }} GRAPH :meta {{ {release} :is ?y }} }}"))
}

#[test]
fn an_aggregate_that_picks_a_name_asks_for_a_graph_as_that_name_does() {
    for aggregate in ["SAMPLE(?x)", "MIN(?x)", "MAX(?x)"] {
        assert_eq!([":next", ":last"].map(|it| status_if_named_by(aggregate, it)), [400, 204], "{aggregate}");
    }
}

#[test]
#[should_panic(expected = "empties the graph")]
fn so_does_one_that_computes_a_name() {
    assert_eq!(status_if_named_by("IRI(MAX(STR(?x)))", ":next"), 400, "it empties the graph");
}
