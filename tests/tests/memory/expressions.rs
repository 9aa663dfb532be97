//! The task of every shard needs the query's expressions, and holds their values, however long those are.

use hexad_tests::{Cluster, wait_until};

use crate::{peak_mib_during, pieces, select_patiently};

/// Gives each of 4,000 subjects a text.
fn insert_texts(cluster: &Cluster) {
    let update = format!("INSERT DATA {{ {} }}", pieces(4_000, |n| format!("<urn:s{n}> <urn:p> 'x{n}' .")));
    wait_until("the update is taken", || cluster.update(1, &update).is_ok());
}

/// Counts all the texts, with a filter that has a list of so many numbers, and never needs to go through it.
fn count_with_list_of(numbers: usize) -> String {
    let list = pieces(numbers, |n| format!("{n},"));
    format!("SELECT (COUNT(*) AS ?n) {{ ?s <urn:p> ?o FILTER(STRLEN(?o) > 0 || STRLEN(?o) IN ({list} 0)) }}")
}

/// Counts all the texts, with a filter that has 4 MB of constants. Its tasks wait for the text of other shards.
fn count_with_long_constants() -> String {
    let (long, list) = ("a".repeat(100_000), pieces(40, |n| format!("long:{n},")));
    let filter = format!("STRLEN(CONCAT(STR(?s), ?o)) > 0 || ?o IN ({list} 0)");
    format!("PREFIX long: <urn:{long}> SELECT (COUNT(*) AS ?n) {{ ?s <urn:p> ?o FILTER({filter}) }}")
}

fn node_of_many_shards() -> Cluster {
    let builder = Cluster::builder().nodes(1).flag("--shards=256").memory("128MiB");
    let cluster = builder.set("threads", "8").start();
    insert_texts(&cluster);
    cluster
}

#[test]
fn the_tasks_of_one_node_share_a_long_expression() {
    let cluster = node_of_many_shards();
    let peak_mib = peak_mib_during(&cluster, &[1], || {
        assert_eq!(select_patiently(&cluster, 1, &count_with_long_constants()), [["4000"]]);
    });
    assert!(peak_mib < 128, "the node took {peak_mib} MiB");
}

#[test]
fn the_copies_of_a_long_expression_that_go_to_another_node_stay_within_its_budget() {
    let cluster = Cluster::builder().nodes(4).flag("--zones=2").flag("--shards=128").memory("128MiB").start();
    insert_texts(&cluster);
    let peak_mib = peak_mib_during(&cluster, &cluster.ids(), || {
        assert_eq!(select_patiently(&cluster, 1, &count_with_long_constants()), [["4000"]]);
    });
    assert!(peak_mib < 128, "a node took {peak_mib} MiB");
}

/// The query is short, but each task makes a text of 3 MB, and all wait for one shard to number it.
#[test]
fn long_values_that_wait_for_their_ids_are_reserved() {
    let cluster = node_of_many_shards();
    let long = format!("REPLACE('{}', 'a', '{}')", "a".repeat(300), "b".repeat(10_000));
    let query = format!(
        "SELECT (COUNT(DISTINCT ?long) AS ?n) {{ ?s <urn:p> ?o BIND(IF(BOUND(?o), {long}, 0) AS ?long) }}"
    );
    let peak_mib = peak_mib_during(&cluster, &[1], || {
        for _ in 0..8 {
            let status = cluster.query_request(1, &query).parameter("timeout", "2").send().status;
            assert!([200, 422, 429, 504].contains(&status), "{status}");
        }
    });
    assert!(peak_mib < 128, "the node took {peak_mib} MiB");
}

/// Every thread makes, copies and frees texts of megabytes, faster than the allocator's guard can look.
#[test]
fn long_values_stay_within_the_budget_whatever_is_done_with_them() {
    let cluster = node_of_many_shards();
    let long_of = |piece: &str| {
        format!(
            "IF(BOUND(?o), REPLACE('{}', 'a', '{}'), 0)",
            "a".repeat(300),
            piece.repeat(10_000 / piece.len())
        )
    };
    let (long, references) = (long_of("b"), long_of(r"\\$1"));
    let queries = [
        format!("SELECT (GROUP_CONCAT({long}) AS ?all) {{ ?s <urn:p> ?o }} GROUP BY ?s"),
        format!("SELECT (MAX({long}) AS ?most) {{ ?s <urn:p> ?o }} GROUP BY ?s"),
        format!("SELECT ?s {{ ?s <urn:p> ?o }} ORDER BY ({long}) LIMIT 1"),
        format!("BASE <http://e/> SELECT ?s {{ ?s <urn:p> ?o FILTER(isBlank(IRI({long}))) }}"),
        format!("SELECT ?s {{ ?s <urn:p> ?o FILTER(REPLACE(?o, 'y', {references}) = '') }}"),
    ];
    let peak_mib = peak_mib_during(&cluster, &[1], || {
        for query in queries.iter().cycle().take(3 * queries.len()) {
            let status = cluster.query_request(1, query).parameter("timeout", "2").send().status;
            assert!([200, 422, 429, 504].contains(&status), "{status}");
        }
    });
    assert!(peak_mib < 128, "the node took {peak_mib} MiB");
}

/// Each task may need a piece of keyed rows at the same moment, and all those pieces must fit.
#[test]
fn a_sort_on_long_keys_spills_on_a_small_node_with_many_shards() {
    let cluster = Cluster::builder().nodes(1).flag("--shards=32").memory("128MiB").start();
    insert_texts(&cluster);
    let key = format!("CONCAT(?o, '!{}')", "y".repeat(20_000));
    let query = format!("SELECT ?o {{ ?s <urn:p> ?o }} ORDER BY ({key}) OFFSET 3999");
    assert_eq!(select_patiently(&cluster, 1, &query), [[r#""x999""#]]);
}

#[test]
fn a_large_node_sends_no_expression_that_a_small_one_could_not_hold() {
    let builder = Cluster::builder().nodes(6).flag("--shards=16").memory("128MiB");
    let cluster = builder.set("voter_memory", "8GiB").set("voters_max", "3").start();
    insert_texts(&cluster);
    let (voters, small): (Vec<_>, Vec<_>) = cluster.status().into_iter().partition(|node| node.voter);
    let small: Vec<_> = small.iter().map(|node| node.id).collect();
    let peak_mib = peak_mib_during(&cluster, &small, || {
        let mut reply = None;
        let query = count_with_list_of(600_000);
        wait_until("it is admitted", || reply.insert(cluster.query(voters[0].id, &query)).status != 429);
        let refusal = reply.unwrap();
        assert!(refusal.status == 422 && refusal.text().contains("smallest node"), "{}", refusal.text());
        assert_eq!(select_patiently(&cluster, voters[0].id, &count_with_list_of(100_000)), [["4000"]]);
    });
    assert!(peak_mib < 128, "a small node took {peak_mib} MiB");
}
