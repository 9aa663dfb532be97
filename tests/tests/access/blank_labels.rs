//! The label of a blank node tells nothing of the others that were written with it.

use std::collections::BTreeSet;

use hexad_tests::Cluster;

use crate::locked;

const NODES: usize = 12;

fn start() -> Cluster {
    let (builder, admin) = locked();
    let mut cluster = builder.start();
    cluster.token = Some(admin);
    cluster
}

/// A counter, or a document's own numbering, would leave the labels alike in all but a few places.
#[track_caller]
fn assert_unrelated(cluster: &Cluster, graph: &str) {
    let labels =
        cluster.select(1, &format!("SELECT ?s {{ GRAPH <urn:{graph}> {{ ?s <urn:p> ?o }} }}")).concat();
    assert_eq!(BTreeSet::from_iter(&labels).len(), NODES, "{graph}");
    for pair in labels.windows(2) {
        let differing = pair[0].bytes().zip(pair[1].bytes()).filter(|(one, other)| one != other).count();
        assert!(differing > 12, "{graph}: {pair:?}");
    }
}

fn renew(cluster: &Cluster) {
    let page = include_str!("../../../docs/running/upgrading.md");
    let recipe = page.split_once("```sparql\n").unwrap().1.split_once("```").unwrap().0;
    let output = cluster.hexad(&["update", "--allow-loss", recipe]);
    assert!(output.status.success(), "{output:?}");
}

fn each(text: impl Fn(usize) -> String) -> String {
    (0..NODES).map(text).collect()
}

#[test]
fn no_way_in_numbers_its_blank_nodes() {
    let cluster = start();
    let anonymous = each(|n| format!("[] <urn:p> {n} . "));
    let labelled = each(|n| format!("_:b{n} <urn:p> \"{n}\" .\n"));
    let json = format!("[{} {{}}]", each(|n| format!("{{\"urn:p\": {n}}},")));
    let xml = format!(
        "<r:RDF xmlns:r='http://www.w3.org/1999/02/22-rdf-syntax-ns#' xmlns:u='urn:'>{}</r:RDF>",
        each(|n| format!("<r:Description><u:p>{n}</u:p></r:Description>"))
    );
    for (graph, media_type, text) in [
        ("turtle", "text/turtle", &anonymous),
        ("lines", "application/n-triples", &labelled),
        ("json", "application/ld+json", &json),
        ("xml", "application/rdf+xml", &xml),
    ] {
        cluster
            .request(1, "POST", &format!("/store?graph=urn:{graph}"))
            .body(media_type, text.clone())
            .send()
            .ok();
        assert_unrelated(&cluster, graph);
    }

    let rows = "GRAPH <urn:lines> { ?s <urn:p> ?o }";
    for (graph, update) in [
        ("data", format!("INSERT DATA {{ GRAPH <urn:data> {{ {anonymous} }} }}")),
        ("template", format!("INSERT {{ GRAPH <urn:template> {{ [] <urn:p> ?o }} }} WHERE {{ {rows} }}")),
        (
            "made",
            format!(
                "INSERT {{ GRAPH <urn:made> {{ ?b <urn:p> ?o }} }} WHERE {{ {rows} BIND(BNODE() AS ?b) }}"
            ),
        ),
    ] {
        cluster.update(1, &update).ok();
        assert_unrelated(&cluster, graph);
    }

    let file = |name: &str, text: &str| {
        std::fs::write(cluster.dir().join(name), text).unwrap();
        cluster.dir().join(name).display().to_string()
    };
    let mapping = format!("--mapping={}", file("rows.rq", "CONSTRUCT { [] <urn:p> ?n } {}"));
    let table = file("rows.csv", &format!("n\n{}", each(|n| format!("{n}\n"))));
    for (graph, arguments) in [("file", vec![file("a.ttl", &anonymous)]), ("table", vec![table, mapping])] {
        let command = ["load".into(), format!("--graph=urn:{graph}")].into_iter().chain(arguments);
        let command = Vec::from_iter(command);
        let output = cluster.hexad(&Vec::from_iter(command.iter().map(String::as_str)));
        assert!(output.status.success(), "{output:?}");
        assert_unrelated(&cluster, graph);
    }
}

#[test]
fn the_manuals_update_renews_every_label_and_keeps_the_graph() {
    let cluster = start();
    renew(&cluster);
    let data =
        "_:a <urn:p> _:b, 1 . <urn:s> <urn:p> _:a GRAPH <urn:g> { _:b <urn:q> _:c, _:a . <urn:s> <urn:p> 2 }";
    cluster.update(1, &format!("INSERT DATA {{ {data} }}")).ok();
    let all = "{ ?s ?p ?o } UNION { GRAPH ?g { ?s ?p ?o } }";
    let terms = || cluster.select(1, &format!("SELECT ?s ?o {{ {all} }}")).concat();
    let labels = || BTreeSet::from_iter(terms().into_iter().filter(|term| term.starts_with("_:")));
    let before = labels();
    renew(&cluster);
    assert_eq!((before.len(), labels().len(), terms().len()), (3, 3, 12));
    assert!(labels().is_disjoint(&before));
    let linked = "<urn:s> <urn:p> ?a . ?a <urn:p> ?b, 1 GRAPH <urn:g> { ?b <urn:q> ?c, ?a FILTER(?c != ?a) }";
    assert_eq!(cluster.select(1, &format!("SELECT ?c {{ {linked} }}")).len(), 1);
}

#[test]
fn the_manuals_update_renews_the_names_of_graphs_too() {
    let cluster = start();
    let path = cluster.dir().join("said.trig");
    std::fs::write(&path, "_:g <urn:saidBy> <urn:ann> . _:g { <urn:s> <urn:p> 1 }").unwrap();
    assert!(cluster.hexad(&["load", path.to_str().unwrap()]).status.success());
    let said = || cluster.select(1, "SELECT ?g { ?g <urn:saidBy> ?who GRAPH ?g { ?s ?p 1 } }");
    let before = said();
    renew(&cluster);
    assert!(said().len() == 1 && said() != before, "{:?}", said());
}
