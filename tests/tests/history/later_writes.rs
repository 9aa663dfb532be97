//! Which later commits stand in the way of a revert.

use hexad_tests::{Cluster, Request, wait_until};

use crate::{run, update};

fn revert(cluster: &Cluster, commit: u64) -> u16 {
    cluster.request(1, "POST", &format!("/log/{commit}/revert")).send().status
}

fn revert_with(cluster: &Cluster, commit: u64, idle: impl std::fmt::Display) -> Request {
    cluster.request(1, "POST", &format!("/log/{commit}/revert?with={idle}"))
}

#[test]
fn a_revert_does_not_undo_a_later_write_that_changed_nothing() {
    // With the setting, every update goes around the log.
    for builder in [Cluster::builder(), Cluster::builder().set("logged_quads_max", "1")] {
        let cluster = builder.nodes(1).start();
        for (verb, rows) in [("INSERT", 3), ("DELETE", 0)] {
            let first = update(&cluster, &format!("{verb} DATA {{ <urn:s> <urn:p> 1, 2 }}"));
            update(&cluster, &format!("{verb} DATA {{ <urn:s> <urn:p> 2, 3 }}"));
            assert_eq!(
                (revert(&cluster, first), cluster.select(1, "SELECT * { ?s ?p ?o }").len()),
                (409, rows)
            );
        }
    }
}

#[test]
fn a_hub_that_has_spread_is_no_later_write() {
    let builder = Cluster::builder().nodes(1).flag("--shards=2");
    let cluster = builder
        .set("hub_entries_min", "8")
        .set("review_interval", "100ms")
        .set("flush_interval", "200ms")
        .start();
    let triples = String::from_iter((0..2_000).map(|n| format!("<urn:s{n}> <urn:p> <urn:hub> . ")));
    let commit = update(&cluster, &format!("INSERT DATA {{ {triples} }}"));
    wait_until("the hub has spread", || cluster.log(1).contains("spread hubs"));
    assert_eq!(revert(&cluster, commit), 204);
    assert!(cluster.select(1, "SELECT * { ?s ?p <urn:hub> }").is_empty());
}

#[test]
fn a_delete_that_found_no_graph_is_no_later_write() {
    let cluster = Cluster::start(1);
    update(&cluster, "INSERT DATA { GRAPH <urn:g> { <urn:s> <urn:p> 1 } }");
    let delete = |name, value| cluster.request(1, "DELETE", "/store?graph=urn:g").header(name, value).send();
    let deleted = delete("Idempotency-Key", "first").ok().commit();
    let listed = run(&cluster, &["log", "--json"]);
    assert_eq!([delete("Idempotency-Key", "second").status, delete("If-None-Match", "*").status], [404; 2]);
    assert_eq!(run(&cluster, &["log", "--json"]), listed);
    assert_eq!(revert(&cluster, deleted), 204);
    assert_eq!(delete("Idempotency-Key", "second").status, 404);
    assert_eq!(cluster.select(1, "SELECT * { GRAPH <urn:g> { ?s ?p ?o } }").len(), 1);
}

#[test]
fn a_refused_revert_lets_no_other_undo_its_commit() {
    let cluster = Cluster::start(1);
    let [first, second] = [(); 2].map(|()| update(&cluster, "INSERT DATA { <urn:s> <urn:p> 1 }"));
    assert_eq!([first, second, first].map(|it| revert(&cluster, it)), [409, 400, 409]);
    assert_eq!(cluster.select(1, "SELECT * { ?s ?p ?o }").len(), 1);
}

#[test]
fn a_removal_that_was_sent_again_is_reverted_with_its_repeats() {
    let cluster = Cluster::start(1);
    for removal in ["DELETE DATA { GRAPH <urn:g> { <urn:s> <urn:p> 1 } }", "DROP GRAPH <urn:g>", "DROP ALL"] {
        update(&cluster, "INSERT DATA { GRAPH <urn:g> { <urn:s> <urn:p> 1 } }");
        let [first, second, third] = [(); 3].map(|()| update(&cluster, removal));
        let listed = run(&cluster, &["log", "--json"]);
        assert_eq!(
            [first, third, first, second].map(|it| revert(&cluster, it)),
            [409, 400, 409, 400],
            "{removal}"
        );
        assert_eq!([second, third].map(|it| revert_with(&cluster, first, it).send().status), [409; 2]);
        assert_eq!(run(&cluster, &["log", "--json"]), listed);
        // Their notes go to a page.
        (0..400).for_each(|n| _ = update(&cluster, &format!("INSERT DATA {{ <urn:{first}> <urn:p> {n} }}")));
        run(
            &cluster,
            &["revert", &first.to_string(), "--with", &format!("{third},{second}"), "--timeout=100"],
        )
        .unwrap();
        assert_eq!(cluster.select(1, "SELECT * { GRAPH ?g { ?s ?p ?o } }").len(), 1);
    }
}

#[test]
fn only_a_commit_without_effect_is_taken_back_with_another() {
    let cluster = Cluster::start(1);
    let [first, repeat, other] =
        ["1", "1", "2"].map(|it| update(&cluster, &format!("INSERT DATA {{ <urn:s> <urn:p> {it} }}")));
    for wrong in [first, other, other + 1_000, 0] {
        assert_eq!(revert_with(&cluster, first, format!("{repeat},{wrong}")).send().status, 400);
    }
    let keyed = |with| revert_with(&cluster, first, with).header("Idempotency-Key", "once").send();
    assert_eq!(keyed(repeat).ok().commit(), keyed(repeat).ok().commit());
    assert_eq!(keyed(other).status, 422);
    assert_eq!(cluster.select(1, "SELECT ?o { ?s ?p ?o }"), [["2"]]);
}
