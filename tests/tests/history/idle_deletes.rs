//! After a purge, a delete that finds nothing stores nothing, and tells a limited token nothing of hidden graphs.

use std::path::PathBuf;

use hexad_tests::{Builder, Cluster, contents};
use serde_json::{Value, json};

use crate::{decoded, run, update};

/// The graphs that the list of commits has for the latest one. A limited token is not shown a commit without any.
fn graphs_of(cluster: &Cluster, commit: u64) -> Value {
    let listed: Value = serde_json::from_str(&run(cluster, &["log", "--json"]).unwrap()).unwrap();
    if listed[0]["commit"] == commit { listed[0]["graphs"].clone() } else { json!([]) }
}

fn start_with_tokens(builder: Builder) -> (Cluster, String) {
    let (builder, admin) = builder.nodes(1).asking_for_tokens();
    let mut cluster = builder.start();
    cluster.token = Some(admin);
    let create =
        "token create ann --role=write --read-graph=urn:lab:* --write-graph=urn:lab:* --write-graph=urn:drop";
    let ann = run(&cluster, &Vec::from_iter(create.split(' '))).unwrap().trim().to_owned();
    (cluster, ann)
}

/// With the setting, every update of several quads goes around the log.
fn small_and_large() -> [Builder; 2] {
    [Cluster::builder(), Cluster::builder().set("logged_quads_max", "1")]
}

#[test]
fn no_removal_stores_an_erased_number_name_or_text_again() {
    for builder in small_and_large() {
        let (mut cluster, ann) = start_with_tokens(builder);
        let data = "DATA { GRAPH <urn:lab:1> { <urn:a> <urn:p> 86753098675309, 'zebulon' }
                           GRAPH <urn:lab:zebulon> { <urn:a> <urn:p> <urn:a>, 1 } }";
        update(&cluster, "INSERT DATA { GRAPH <urn:lab:1> { <urn:a> <urn:p> 1 } }");
        update(&cluster, &format!("INSERT {data}"));
        update(&cluster, &format!("DELETE {data}"));
        run(&cluster, &["purge"]).unwrap();
        for token in [cluster.token.clone(), Some(ann)] {
            cluster.token = token;
            assert_eq!(cluster.update(1, &format!("DELETE {data}")).ok().header("Hexad-Deletes"), Some("4"));
            update(&cluster, &format!("DROP SILENT GRAPH <urn:lab:zebulon> ; DELETE {data}"));
            update(&cluster, "DROP SILENT GRAPH <urn:lab:zebulon>");
        }
        assert_eq!(cluster.select(1, "SELECT ?o { GRAPH ?g { ?s ?p ?o } }"), [["1"]]);
        cluster.down();
        for erased in ["86753098675309", "zebulon"] {
            let files = decoded::files_with(erased, &contents(cluster.data_dir(1))).unwrap();
            assert_eq!(files, [] as [PathBuf; 0], "{erased}");
        }
    }
}

#[test]
fn a_removal_that_finds_nothing_still_stands_in_the_way_of_a_revert() {
    let delete = "DELETE DATA { GRAPH <urn:lab:1> { <urn:a> <urn:p> 1, 2 } }";
    let drop = "DROP SILENT GRAPH <urn:lab:1>";
    for builder in small_and_large() {
        let (cluster, _) = start_with_tokens(builder.set("flush_interval", "50ms"));
        run(&cluster, &["purge"]).unwrap();
        for (round, [first, second]) in
            [[delete, delete], [delete, drop], [drop, delete], [drop, drop]].iter().enumerate()
        {
            let spell = |text: &str| text.replace("urn:a", &format!("urn:{round}"));
            update(&cluster, &spell(&delete.replace("DELETE", "INSERT")));
            let removed = update(&cluster, &spell(first));
            assert_eq!(graphs_of(&cluster, removed), json!(["urn:lab:1"]));
            update(&cluster, &spell(second));
            let refusal = run(&cluster, &["revert", &removed.to_string()]).unwrap_err();
            assert!(refusal.contains("409"), "{refusal}");
        }
    }
}

#[test]
fn a_limited_token_gets_the_same_whether_or_not_a_hidden_graph_has_its_guess() {
    for builder in small_and_large() {
        let (mut cluster, ann) = start_with_tokens(builder);
        update(
            &cluster,
            "INSERT DATA { GRAPH <urn:donors> { <urn:lab:ann> a <urn:Withdrawn> } GRAPH <urn:lab:1> { <urn:a> <urn:p> 1, 2 } }",
        );
        run(&cluster, &["purge"]).unwrap();
        cluster.token = Some(ann);
        let each = "WHERE { GRAPH <urn:lab:1> { <urn:a> <urn:p> ?o } }";
        for (text, graphs) in [
            ("DROP SILENT GRAPH GUESS".to_owned(), json!([])),
            ("DELETE DATA { GRAPH GUESS { <urn:a> <urn:p> <urn:a>, <urn:p> } }".to_owned(), json!([])),
            (format!("DELETE {{ GRAPH GUESS {{ <urn:a> <urn:p> ?o }} }} {each}"), json!([])),
            (
                "DELETE DATA { GRAPH <urn:lab:1> { GUESS <urn:p> <urn:a>, <urn:p> } }".to_owned(),
                json!(["urn:lab:1"]),
            ),
            (
                "DELETE { GRAPH <urn:lab:1> { ?s <urn:p> GUESS } } WHERE { VALUES ?s { <urn:a> <urn:p> } }"
                    .to_owned(),
                json!(["urn:lab:1"]),
            ),
        ] {
            let [stored, unknown] = ["<urn:lab:ann>", "<urn:lab:bob>"].map(|guess| {
                let text = text.replace("GUESS", guess);
                let beside_failure =
                    cluster.update(1, &format!("LOAD SILENT <urn:typo> INTO GRAPH <urn:lab:2> ; {text}"));
                let reply = cluster.update(1, &text).ok();
                (
                    graphs_of(&cluster, reply.commit()),
                    reply.header("Hexad-Deletes").map(str::to_owned),
                    beside_failure.status,
                )
            });
            assert_eq!((&stored, &stored.0), (&unknown, &graphs), "{text}");
        }
    }
}
