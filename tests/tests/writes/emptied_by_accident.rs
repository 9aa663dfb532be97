//! A write that would empty a graph only because some part of it went wrong is refused. Its deliberate twin commits, at the
//! latest with `allow-loss=true`.

use hexad_tests::{Cluster, Reply};

/// In place of a status: a 400 that changes nothing, and then a 204 with `allow-loss=true`.
const ASKS: u16 = 0;

fn asks_for_flag(reply: &Reply) -> bool {
    reply.status == 400 && reply.text().contains("allow-loss=true")
}

/// The status of an update, and the size after it. It is sent again with the flag only if it is `expected` to ask for that.
fn outcome(cluster: &Cluster, text: &str, expected: u16) -> (u16, usize) {
    let (request, size_before) =
        (|| cluster.update_request(1, &format!("PREFIX : <urn:> {text}")), size(cluster));
    let reply = request().send();
    if expected == ASKS && asks_for_flag(&reply) && size(cluster) == size_before {
        request().parameter("allow-loss", "true").send().ok();
        return (ASKS, size(cluster));
    }
    let lacks_source =
        ["there is no graph", "the default graph is empty"].iter().any(|it| reply.text().contains(it));
    assert!(reply.status == 204 || asks_for_flag(&reply) || lacks_source, "{text}: {}", reply.text());
    (reply.status, size(cluster))
}

fn size(cluster: &Cluster) -> usize {
    cluster.select(1, "SELECT * { { ?s ?p ?o } UNION { GRAPH <urn:g> { ?s ?p ?o } } }").len()
}

#[test]
fn a_silent_fill_may_fail_unless_the_request_has_emptied_its_destination() {
    let cluster = Cluster::start(1);
    let update = |text: &str| cluster.update(1, &format!("PREFIX : <urn:> {text}"));
    for (text, status, size_after) in [
        ("DROP SILENT GRAPH :g ; LOAD SILENT :typo INTO GRAPH :g", 400, 2),
        ("CLEAR DEFAULT ; LOAD SILENT :typo", 400, 2),
        ("CLEAR ALL ; INSERT DATA { GRAPH :g { :g :release 2 } } ; LOAD SILENT :typo INTO GRAPH :g", 400, 2),
        ("DELETE WHERE { GRAPH :g { ?s ?p ?o } } ; LOAD SILENT :typo INTO GRAPH :g", 400, 2),
        ("DELETE WHERE { GRAPH :g { ?s ?p ?o } } ; ADD :typo TO :g", 400, 2),
        ("DROP NAMED ; ADD SILENT :typo TO :g", 400, 2),
        ("DROP SILENT GRAPH :g ; MOVE SILENT :typo TO :g", 400, 2),
        ("CLEAR DEFAULT ; COPY SILENT :typo TO DEFAULT", 400, 2),
        ("LOAD SILENT :typo INTO GRAPH :g ; ADD :typo TO :g", 204, 2),
        ("CLEAR DEFAULT ; LOAD SILENT :typo INTO GRAPH :g ; ADD SILENT :typo TO :g", ASKS, 1),
        ("DROP SILENT GRAPH :new ; LOAD SILENT :typo INTO GRAPH :new ; ADD SILENT :typo TO :new", 204, 2),
        ("LOAD SILENT :typo INTO GRAPH :g ; DROP GRAPH :g", ASKS, 1),
        ("COPY DEFAULT TO :g ; ADD SILENT :typo TO :g", 400, 2),
        ("MOVE SILENT DEFAULT TO :g ; MOVE SILENT DEFAULT TO :g", 400, 2),
        ("COPY DEFAULT TO :g ; ADD :typo TO :g", 400, 2),
        (
            "DELETE WHERE { GRAPH :g { ?s ?p ?o } } ; ADD DEFAULT TO :g ; LOAD SILENT :typo INTO GRAPH :g",
            400,
            2,
        ),
        ("DELETE DATA { GRAPH :g { :s :p 1 } } ; ADD DEFAULT TO :g ; ADD SILENT :typo TO :g", 400, 2),
        ("ADD :inbox TO :g ; CLEAR GRAPH :inbox", 204, 2),
    ] {
        update("DROP ALL ; INSERT DATA { :s :p 0 GRAPH :g { :s :p 1 } }").ok();
        assert_eq!(outcome(&cluster, text, status), (status, size_after), "{text}");
    }
}

#[test]
fn a_silent_load_without_a_destination_may_not_leave_a_named_graph_emptied() {
    let cluster = Cluster::start(1);
    let update = |text: &str| cluster.update(1, &format!("PREFIX : <urn:> {text}"));
    for (removal, status, size_after) in [
        ("DROP ALL", 400, 2),
        ("CLEAR NAMED", 400, 2),
        ("DROP GRAPH :g", 400, 2),
        ("DELETE WHERE { GRAPH ?g { ?s ?p ?o } }", 400, 2),
        ("DELETE DATA { GRAPH :g { :s :p 1 } }", ASKS, 1),
        ("CLEAR DEFAULT ; DROP SILENT GRAPH :new", 204, 2),
    ] {
        update("INSERT DATA { GRAPH :g { :s :p 1, 2 } }").ok();
        let text = format!("{removal} ; LOAD SILENT :typo");
        assert_eq!(outcome(&cluster, &text, status), (status, size_after), "{text}");
    }
    update("DROP ALL").ok();
    update("DROP ALL ; LOAD SILENT :typo").ok();
}

#[test]
fn a_put_of_no_triples_empties_no_graph() {
    let cluster = Cluster::start(1);
    for path in ["/store?graph=urn:g", "/store?default"] {
        let put = |triples: usize| {
            let document: String = (0..triples).map(|number| format!("<urn:s> <urn:p> {number} .")).collect();
            cluster.request(1, "PUT", path).body("text/turtle", document)
        };
        put(0).header("Idempotency-Key", path).send().ok();
        assert_eq!(size(&cluster), 0);

        put(2).send().ok();
        let reply = put(0).send();
        assert!(reply.status == 400 && reply.text().contains("DELETE"), "{} {}", reply.status, reply.text());
        for text in [" \r\n", "\u{feff}", "@prefix : <urn:> .", "# <urn:s> <urn:p> 1 ."] {
            assert_eq!(
                cluster.request(1, "PUT", path).body("text/turtle", text).send().status,
                400,
                "{text}"
            );
        }
        // A repeat is told of its first commit, whatever the graph holds by now.
        put(0).header("Idempotency-Key", path).send().ok();
        assert_eq!(size(&cluster), 2);

        put(1).send().ok();
        cluster.request(1, "DELETE", path).send().ok();
    }
}

#[test]
fn a_mistyped_parameter_does_not_turn_an_update_on_the_default_graph() {
    let cluster = Cluster::start(1);
    cluster.update(1, "INSERT DATA { <urn:s> <urn:p> 1 }").ok();
    let delete = || cluster.update_request(1, "DELETE { ?s ?p ?o } WHERE { ?s ?p ?o }");
    for name in ["using-grpah-uri", "usnig-grap", "with", "g"] {
        for graph in ["urn:g", "http://example.org/g", "<http://example.org/g>"] {
            let reply = delete().parameter(name, graph).send();
            assert!(reply.status == 400 && reply.text().contains("using-graph-uri"), "{name}={graph}");
        }
    }
    for name in ["using-graph-uri", "using-named-graph-uri"] {
        assert_eq!(delete().parameter(name, "").send().status, 400, "{name}");
    }
    for name in ["default-grpah-uri", "named-grap-uri"] {
        assert_eq!(cluster.query_request(1, "ASK {}").parameter(name, "urn:g").send().status, 400, "{name}");
    }
    assert_eq!(size(&cluster), 1);

    let of_real_clients = "format=json output=json results=json queryLn=SPARQL infer=false access-token=a:b apikey=1 \
        email=a@example.org submit=Run _=1 default-graph-uri= signal_void=on queryId=urn:uuid:1 callback=http://example.org/";
    let pairs = of_real_clients.split_whitespace().filter_map(|pair| pair.split_once('='));
    pairs.fold(delete(), |request, (name, value)| request.parameter(name, value)).send().ok();
    assert_eq!(size(&cluster), 0);
}

#[test]
fn an_empty_default_graph_replaces_no_graph() {
    let cluster = Cluster::start(1);
    let update = |text: &str| cluster.update(1, &format!("PREFIX : <urn:> {text}"));
    let publish = |triples: usize| {
        let data: String = (0..triples).map(|number| format!(":s :p {number} . ")).collect();
        update(&format!("INSERT DATA {{ {data} }} ; MOVE DEFAULT TO :g")).ok();
    };
    publish(1);
    for (text, status) in [
        ("MOVE DEFAULT TO :g", 400),
        ("COPY DEFAULT TO :g", 400),
        ("CLEAR GRAPH :g ; ADD SILENT DEFAULT TO :g", 400),
        ("DROP GRAPH :g ; MOVE SILENT DEFAULT TO :g", 400),
        ("MOVE SILENT DEFAULT TO :g", 204),
        ("ADD DEFAULT TO :g", 204),
    ] {
        let reply = update(text);
        assert_eq!((reply.status, size(&cluster)), (status, 1), "{text}: {}", reply.text());
        let advice = if text.contains("SILENT") { "allow-loss=true" } else { "DROP GRAPH <urn:g>" };
        assert!(status == 204 || reply.text().contains(advice), "{text}: {}", reply.text());
    }
    update("MOVE DEFAULT TO :new").ok();
}

#[test]
fn a_graph_is_not_removed_after_a_mistyped_copy_of_it() {
    let cluster = Cluster::start(1);
    let update = |text: &str| cluster.update(1, &format!("PREFIX : <urn:> {text}"));
    update("INSERT DATA { :s :p 0 GRAPH :g { :s :p 1, 2 } }").ok();
    for removal in ["DELETE WHERE { GRAPH :g { ?s ?p ?o } }", "COPY DEFAULT TO :g", "MOVE DEFAULT TO :g"] {
        let reply = update(&format!("ADD :typo TO :spare ; {removal}"));
        assert_eq!((reply.status, size(&cluster)), (400, 3), "{removal}");
    }
}

/// Checks each update's status, and the size of `:g` after it. A `#` stands for a staging graph that lacks a part.
fn assert_outcomes(cases: &[(&str, u16, usize)]) {
    assert_outcomes_on(&Cluster::start(1), cases);
}

fn assert_outcomes_on(cluster: &Cluster, cases: &[(&str, u16, usize)]) {
    let update = |text: &str| cluster.update(1, &format!("PREFIX : <urn:> {text}"));
    let staged = "ADD :a TO :stage ; LOAD SILENT :typo INTO GRAPH :stage";
    let mut wrong = Vec::new();
    for &(text, status, size_after) in cases {
        update("DROP ALL ; INSERT DATA { GRAPH :a { :s :p 0 } GRAPH :g { :s :p 1, 2 } }").ok();
        let outcome = outcome(cluster, &text.replace('#', staged), status);
        wrong.extend((outcome != (status, size_after)).then_some((text, outcome)));
    }
    assert!(wrong.is_empty(), "{wrong:?}");
}

#[test]
fn a_missing_source_costs_no_graph_by_way_of_another() {
    assert_outcomes(&[
        ("# ; MOVE :stage TO :g", 400, 2),
        ("# ; CLEAR GRAPH :g ; ADD :stage TO :g", 400, 2),
        ("# ; MOVE :stage TO :next ; COPY SILENT :next TO :g", 400, 2),
        ("# ; ADD :stage TO :g ; DROP GRAPH :stage", 204, 3),
        ("# ; MOVE :stage TO :new ; ADD :a TO :stage ; MOVE :stage TO :g", ASKS, 1),
        ("LOAD SILENT :typo INTO GRAPH :b ; MOVE SILENT :b TO :a ; ADD :a TO :b ; MOVE :b TO :g", ASKS, 1),
        ("ADD :a TO :stage ; ADD DEFAULT TO :stage ; MOVE :stage TO :g", 400, 2),
        ("MOVE DEFAULT TO :new ; DROP GRAPH :g", 400, 2),
        ("MOVE SILENT DEFAULT TO :new ; DROP GRAPH :g", ASKS, 0),
        ("MOVE :a TO :new ; ADD DEFAULT TO :g", ASKS, 2),
        ("CLEAR GRAPH :g ; ADD :g TO :g", 400, 2),
        ("CLEAR GRAPH :g ; COPY SILENT :g TO :g", 400, 2),
        ("CLEAR GRAPH :a ; MOVE :g TO :g ; COPY :new TO :new", ASKS, 2),
        ("ADD :a TO :stage ; ADD SILENT :typo TO :stage ; MOVE :stage TO :g", 400, 2),
        ("COPY SILENT :typo TO :stage ; ADD :a TO :stage ; COPY :stage TO :g", 400, 2),
        ("ADD SILENT :typo TO :a ; MOVE :a TO :g", 400, 2),
        ("ADD SILENT :typo TO :a ; COPY :a TO :g ; DROP GRAPH :a", 400, 2),
        ("LOAD SILENT :typo INTO GRAPH :a ; COPY :a TO :g", 400, 2),
        ("# ; DELETE WHERE { GRAPH :g { ?s :p ?o } } ; ADD :stage TO :g", 400, 2),
        ("CLEAR GRAPH :g ; INSERT DATA { GRAPH :g { :s :version 2, 3 } } ; COPY :g TO :g", 400, 2),
    ]);
}

#[test]
fn a_copy_that_is_written_with_a_pattern_needs_its_source_too() {
    let refused = [
        "CLEAR GRAPH :g ; INSERT { GRAPH :g { ?s ?p ?o } } WHERE { GRAPH :typo { ?s ?p ?o } }",
        "DELETE WHERE { GRAPH :g { ?s ?p ?o } } ; WITH :g INSERT { ?a ?b ?c } USING :typo WHERE { ?a ?b ?c }",
        "DELETE WHERE { GRAPH ?g { ?s ?p ?o } } ; INSERT { GRAPH :g { ?s ?p ?o } } WHERE { ?s ?p ?o }",
        "CLEAR GRAPH :g ; WITH :g INSERT { ?s ?p ?o } USING :a WHERE { GRAPH :a { ?s ?p ?o } }",
        "WITH :g DELETE { ?s ?p ?o } INSERT { ?a ?b ?c } WHERE { { ?s ?p ?o } UNION { GRAPH :typo { ?a ?b ?c } } }",
        "WITH :stage INSERT { ?s ?p ?o } USING :a USING :typo WHERE { ?s ?p ?o } ; MOVE :stage TO :g",
        "ADD :a TO :b ; INSERT { GRAPH :b { ?s ?p ?o } } WHERE { GRAPH :typo { ?s ?p ?o } } ; MOVE :b TO :g",
        "# ; CLEAR GRAPH :g ; WITH :g INSERT { ?s ?p ?o . :g :at ?t } USING :stage WHERE { ?s ?p ?o BIND(1 AS ?t) }",
    ];
    assert_outcomes(&refused.map(|text| (text, 400, 2)));
}

#[test]
fn a_source_may_be_missing_if_that_costs_no_triple_or_the_loss_is_allowed() {
    assert_outcomes(&[
        ("# ; CLEAR ALL ; INSERT DATA { GRAPH :stage { :s :p 9 } } ; MOVE :stage TO :g", ASKS, 1),
        ("# ; DELETE WHERE { GRAPH :stage { ?s ?p ?o } } ; ADD :a TO :stage ; MOVE :stage TO :g", ASKS, 1),
        ("MOVE :g TO :t ; MOVE :t TO :g ; MOVE :g TO :g", 204, 2),
        ("ADD SILENT :typo TO :g ; MOVE :g TO :h ; MOVE :h TO :g", 204, 2),
        ("COPY :g TO :stage ; ADD SILENT :typo TO :stage ; ADD :a TO :stage ; MOVE :stage TO :g", 204, 3),
        ("MOVE SILENT :typo TO :a ; COPY :a TO :g", ASKS, 1),
        ("ADD :a TO :t ; ADD SILENT :inbox TO :t ; ADD :t TO :a ; COPY :a TO :g", ASKS, 1),
        ("MOVE SILENT :old TO :older ; MOVE :g TO :old ; MOVE :a TO :g", ASKS, 1),
        (
            "WITH :b INSERT { ?s ?p ?o } WHERE { GRAPH :a { ?s ?p ?o } MINUS { GRAPH :no { ?s ?p ?o } } } ; MOVE :b TO :g",
            ASKS,
            1,
        ),
        (
            "WITH :b INSERT { ?s ?p ?o } WHERE { GRAPH :a { ?s ?p ?o } OPTIONAL { GRAPH :no { ?s :q ?n } } } ; MOVE :b TO :g",
            ASKS,
            1,
        ),
        ("CLEAR GRAPH :g ; INSERT { GRAPH :g { ?s a :Open } } WHERE { GRAPH :inbox { ?s ?p ?o } }", ASKS, 0),
        ("CLEAR GRAPH :g ; WITH :g INSERT { ?s ?p ?o } USING :inbox WHERE { ?s a :Open ; ?p ?o }", ASKS, 0),
        (
            "WITH :inbox DELETE { ?s ?p ?o } INSERT { GRAPH :a { ?s ?p ?o } } WHERE { ?s ?p ?o } ; \
             CLEAR GRAPH :g ; WITH :g INSERT { ?s ?p ?o } USING :a WHERE { ?s ?p ?o }",
            ASKS,
            1,
        ),
        (
            "DELETE WHERE { GRAPH :g { ?s :p ?o } } ; WITH :g INSERT { ?s ?p ?o } USING :inbox WHERE { ?s ?p ?o }",
            ASKS,
            0,
        ),
        ("WITH :a INSERT { ?s :flag true } USING :inbox WHERE { ?s :p ?o } ; MOVE :a TO :g", ASKS, 1),
    ]);
}

#[test]
fn a_rewrite_does_not_make_up_for_a_missing_source() {
    let rewrite = "DELETE { ?s ?p ?o } INSERT { ?s ?p ?n } WHERE { ?s ?p ?o BIND(?o AS ?n) }";
    let refused = [
        &format!("# ; WITH :stage {rewrite} ; MOVE :stage TO :g"),
        &format!("# ; MOVE :stage TO :g ; WITH :g {rewrite}"),
        &format!("ADD :a TO :b ; ADD SILENT :typo TO :b ; WITH :b {rewrite} ; MOVE :b TO :g"),
        "# ; MOVE :stage TO :g ; \
         DELETE { GRAPH ?g { ?s ?p ?o } } INSERT { GRAPH ?g { ?s ?p 7 } } WHERE { GRAPH ?g { ?s ?p ?o } }",
        "# ; MOVE :stage TO :g ; WITH :b INSERT { ?s :q ?o } USING :g WHERE { ?s :p ?o } ; MOVE :b TO :g",
        "LOAD SILENT :typo INTO GRAPH :b ; CLEAR GRAPH :g ; \
         WITH :g INSERT { ?s ?p ?o } USING :b WHERE { ?s ?p ?o FILTER(!isBlank(?s)) }",
    ];
    assert_outcomes(&refused.map(|text| (text, 400, 2)));
}

#[test]
fn a_source_that_is_rightly_empty_needs_the_flag() {
    let keep = "INSERT { GRAPH :keep { ?s :note ?o } } WHERE { GRAPH :g { ?s :note ?o } }";
    let fill = "INSERT { GRAPH :g { ?s ?p ?o } } WHERE";
    let refill = format!("CLEAR GRAPH :g ; {fill}");
    let subjects = "SELECT DISTINCT ?s { GRAPH :inbox { ?s ?p ?o } }";
    assert_outcomes(&[
        (
            &format!("{keep} ; COPY :a TO :g ; {fill} {{ GRAPH :keep {{ ?s ?p ?o }} }} ; DROP GRAPH :keep"),
            ASKS,
            1,
        ),
        (&format!("{keep} ; COPY :a TO :b ; ADD SILENT :keep TO :b ; MOVE :b TO :g"), ASKS, 1),
        (&format!("{refill} {{ {{ ?s ?p ?o }} UNION {{ GRAPH ?x {{ ?s ?p ?o }} }} }}"), ASKS, 1),
        (&format!("{refill} {{ {{ {subjects} }} BIND(:is AS ?p) BIND(:open AS ?o) }}"), ASKS, 0),
        ("COPY :a TO :stage ; COPY SILENT :override TO :stage ; MOVE :stage TO :g", ASKS, 1),
        (&format!("COPY :a TO :g ; DELETE {{ ?s ?p ?o }} {fill} {{ ?s ?p ?o }}"), ASKS, 1),
        (&format!("CLEAR GRAPH :g ; DELETE {{ ?s ?p ?o }} {fill} {{ ?s ?p ?o }}"), 400, 2),
        ("MOVE SILENT :new TO :a ; MOVE :a TO :g", ASKS, 1),
        (
            &format!("LOAD SILENT :typo INTO GRAPH :a ; {refill} {{ GRAPH :a {{ ?s :p 0 ; ?p ?o }} }}"),
            ASKS,
            1,
        ),
        (
            &format!("# ; {refill} {{ GRAPH :a {{ ?s ?p ?o }} OPTIONAL {{ GRAPH :stage {{ ?s :q ?n }} }} }}"),
            ASKS,
            1,
        ),
        (&format!("{refill} {{ SELECT * {{ GRAPH :typo {{ ?s ?p ?o }} }} }}"), 400, 2),
        (
            "WITH :b INSERT { ?s ?p ?o } USING :typo WHERE { ?s ?p ?o } ; \
             CLEAR GRAPH :g ; WITH :g INSERT { ?s ?p ?o } USING :b WHERE { ?s ?p ?o }",
            400,
            2,
        ),
    ]);
}

fn assert_table_holds(cluster: &Cluster) {
    let words = [
        ("REFILL", "CLEAR GRAPH :g ; FILL"),
        ("DRAIN", "DELETE { ?s ?p ?o } FILL WHERE { ?s ?p ?o }"),
        ("FILL", "INSERT { GRAPH :g { ?s ?p ?o } }"),
        ("REWRITE", "DELETE { ?s ?p ?o } INSERT { ?s ?p ?n } WHERE { ?s ?p ?o BIND(?o + 10 AS ?n) }"),
        ("PRUNE", "DELETE { GRAPH :g { ?s ?p ?o } } WHERE { GRAPH :g { ?s ?p ?o }"),
        ("LACKED", "FILTER NOT EXISTS { GRAPH ?x { ?s ?p ?o } }"),
        ("FAIL", "LOAD SILENT :missing INTO GRAPH"),
        (
            "TRIM",
            "WITH :g DELETE { ?s ?p ?o } WHERE { ?s ?p ?o FILTER NOT EXISTS { GRAPH :typo { ?s ?p ?o } } }",
        ),
    ];
    let table = include_str!("missing_sources.txt").to_owned();
    let table = words.iter().fold(table, |table, (word, text)| table.replace(word, text));
    let rows = table.lines().filter(|line| !line.is_empty() && !line.starts_with('#'));
    let status = |row: &str| if row.starts_with("ask") { ASKS } else { row[..3].parse().unwrap() };
    let cases = rows.map(|row| (&row[6..], status(row), row[4..5].parse().unwrap()));
    assert_outcomes_on(cluster, &Vec::from_iter(cases));
}

#[test]
fn accidents_are_refused_however_they_are_spelt_and_their_sound_twins_commit() {
    assert_table_holds(&Cluster::start(1));
}

#[test]
fn a_large_update_is_judged_by_its_different_triples() {
    let cluster = Cluster::builder().set("logged_quads_max", "1").start();
    let (fail, fill) = ("LOAD SILENT :typo ;", "INSERT { GRAPH :g { ?s ?p ?o } }");
    let rewrite =
        "DELETE { GRAPH ?x { ?s ?p ?o } } INSERT { GRAPH ?x { ?s ?p ?n } } WHERE { GRAPH ?x { ?s ?p ?o }";
    assert_outcomes_on(
        &cluster,
        &[
            (&format!("{fail} DELETE WHERE {{ GRAPH ?x {{ ?s ?p ?o }} }}"), ASKS, 0),
            (&format!("{fail} {rewrite} BIND(?o AS ?n) }}"), 204, 2),
            (&format!("{fail} {rewrite} BIND(?o + 10 AS ?n) }}"), ASKS, 2),
            (&format!("{rewrite} BIND(?o + 10 AS ?n) }}"), 204, 2),
            (&format!("{rewrite} BIND(7 AS ?n) }}"), ASKS, 1),
            (&format!("{rewrite} }}"), ASKS, 0),
            (
                &format!(
                    "{fail} INSERT {{ GRAPH :t {{ ?s ?p ?o }} }} USING :g WHERE {{ ?s ?p ?o }} ; DROP GRAPH :t"
                ),
                204,
                2,
            ),
            (
                &format!(
                    "DROP NAMED ; {fill} WHERE {{ VALUES (?s ?p ?o) {{ (:s :p 5) (:s :p 6) }} }} ; {fail}"
                ),
                ASKS,
                2,
            ),
            (
                "CLEAR GRAPH :g ; INSERT { GRAPH :g { :s :p ?o } GRAPH :h { :s :p ?n } } \
                 WHERE { GRAPH ?x { ?s ?p ?o } VALUES ?n { 1 2 3 } }",
                ASKS,
                1,
            ),
        ],
    );
}

#[test]
fn a_triple_that_is_stored_between_the_check_and_the_commit_is_not_removed() {
    let cluster = Cluster::start(3);
    for round in 0..100 {
        let data = format!("DATA {{ GRAPH <urn:g> {{ <urn:s> <urn:p> {round} }} }}");
        std::thread::scope(|scope| {
            scope.spawn(|| cluster.update(2, &format!("INSERT {data}")).ok());
            let reply = cluster.update(1, &format!("LOAD SILENT <urn:typo> ; DELETE {data}"));
            assert!(reply.status == 204 || asks_for_flag(&reply), "{}", reply.text());
        });
    }
    // Each delete has come first and found nothing, or has been refused.
    assert_eq!(size(&cluster), 100);
}

#[test]
fn one_typo_among_many_sources_is_found() {
    let sources = "{ GRAPH :a { ?s ?p ?o } } UNION ".repeat(256);
    let refill = "CLEAR GRAPH :g ; INSERT { GRAPH :g { ?s ?p ?o } } WHERE";
    assert_outcomes(&[(&format!("{refill} {{ {sources} {{ GRAPH :typo {{ ?s ?p ?o }} }} }}"), 400, 2)]);
}

#[test]
fn after_a_drop_of_all_graphs_the_one_that_is_not_put_back_is_found() {
    let cluster = Cluster::start(1);
    let insert = |graphs| {
        let data =
            String::from_iter((0..graphs).map(|it| format!("GRAPH <urn:g{it}> {{ <urn:s> <urn:p> 1 }} ")));
        format!("INSERT DATA {{ {data} }}")
    };
    cluster.update(1, &insert(300)).ok();
    let replace =
        |graphs| cluster.update(1, &format!("DROP ALL ; LOAD SILENT <urn:typo> ; {}", insert(graphs)));
    let refusal = replace(299).text();
    assert!(
        ["<urn:g299>", "<urn:typo>", "allow-loss=true"].iter().all(|it| refusal.contains(it)),
        "{refusal}"
    );
    assert!(asks_for_flag(&replace(0)));
    replace(300).ok();
}

#[test]
fn the_flag_is_taken_from_a_url_a_form_or_a_command_and_belongs_to_a_keys_request() {
    let cluster = Cluster::start(1);
    let text = "DROP GRAPH <urn:g> ; LOAD SILENT <urn:typo>";
    let keyed =
        |flag| cluster.update_request(1, text).parameter("allow-loss", flag).header("Idempotency-Key", "k");
    let form = format!("update={}&allow-loss=true", text.replace(' ', "+"));
    let senders: [&dyn Fn() -> bool; 3] = [
        &|| keyed("true").send().status == 204,
        &|| {
            cluster
                .request(1, "POST", "/sparql")
                .body("application/x-www-form-urlencoded", &*form)
                .send()
                .status
                == 204
        },
        &|| cluster.hexad(&["update", "--allow-loss", text]).status.success(),
    ];
    cluster.update(1, "INSERT DATA { GRAPH <urn:g> { <urn:s> <urn:p> 1 } }").ok();
    // A refusal under a key does not hold for the same text with the flag.
    assert!(asks_for_flag(&keyed("false").send()));
    // This is what a script sends if its variable is not set.
    assert_eq!((keyed("").send().status, size(&cluster)), (400, 1));
    for send in senders {
        cluster.update(1, "INSERT DATA { GRAPH <urn:g> { <urn:s> <urn:p> 1 } }").ok();
        assert_eq!((cluster.hexad(&["update", text]).status.code(), size(&cluster)), (Some(1), 1));
        assert!(send() && size(&cluster) == 0);
    }
    assert_eq!([keyed("true"), keyed("false")].map(|it| it.send().status), [204, 422]);
    // One URL may serve for updates and for queries.
    cluster.query_request(1, "ASK {}").parameter("allow-loss", "true").send().ok();
}

#[test]
fn an_update_with_a_hole_of_zero_bytes_changes_nothing() {
    let cluster = Cluster::start(1);
    let insert = |text: String| cluster.update(1, &format!("INSERT DATA {{ <urn:s> <urn:p> '{text}' }}"));
    insert("\\u0000".repeat(600)).ok();
    insert("\0".repeat(511)).ok();
    let hole = "\0".repeat(512);
    for reply in [cluster.update(1, &format!("DROP ALL ; # The new rel{hole}")), insert(hole)] {
        assert_eq!((reply.status, size(&cluster)), (400, 2));
        assert!(reply.text().contains("zero bytes"), "{}", reply.text());
    }
}

#[test]
fn a_form_with_one_empty_file_replaces_no_graph() {
    let cluster = Cluster::start(1);
    let part = "--B\r\nContent-Disposition: form-data; name=\"f\"; filename=\"part.ttl\"\r\n\r\n";
    let form = format!("{part}<urn:s> <urn:p> 1 .\r\n{part}\r\n--B--\r\n");
    let send = |method| {
        cluster
            .request(1, method, "/store?graph=urn:g")
            .body("multipart/form-data; boundary=B", &*form)
            .send()
            .status
    };
    assert_eq!(["PUT", "PUT", "POST"].map(send), [201, 400, 204]);
}
