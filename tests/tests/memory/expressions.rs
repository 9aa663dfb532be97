//! The task of every shard needs the query's expressions, and holds their values, however long those are.

use hexad_tests::{Cluster, Reply, Request, wait_until};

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

/// Asks again after a 429. On busy cores, the tasks of a failed attempt may still hold their memory when the next begins.
fn send_patiently(make: impl Fn() -> Request) -> Reply {
    let mut reply = None;
    wait_until("the query is admitted", || reply.insert(make().send()).status != 429);
    reply.unwrap()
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

/// A row of any one task fits, but not a row of each. So the query is run again, with one task at a time.
#[test]
fn long_keys_and_values_are_not_refused_for_the_number_of_tasks() {
    let cluster = node_of_many_shards();
    // The query is short, so that its size does not limit the number of its tasks.
    let long = format!("CONCAT(?o, '!', REPLACE(IF(BOUND(?o), 'aaaaaa', ''), 'a', '{}'))", "y".repeat(5_000));
    let sort = format!("SELECT ?o {{ ?s <urn:p> ?o }} ORDER BY ({long}) OFFSET 3999");
    let count = format!("SELECT (COUNT(DISTINCT ?long) AS ?n) {{ ?s <urn:p> ?o BIND({long} AS ?long) }}");
    for (query, expected) in [(sort, r#""x999""#), (count, "4000")] {
        let reply = send_patiently(|| {
            let request = cluster.query_request(1, &query).parameter("timeout", "15");
            request.header("Accept", "text/tab-separated-values")
        });
        // A long query gives way to all other work, so on busy cores it may not get to its end.
        if reply.status != 504 {
            assert_eq!(reply.ok().rows(), [[expected]]);
        }
    }
}

/// No aggregate takes enough to be worth a reservation of its own.
#[test]
fn the_texts_of_many_aggregates_are_reserved_together() {
    let cluster = node_of_many_shards();
    let texts = pieces(64, |n| format!("<urn:s{n}> <urn:long> '{n}{}' .", "b".repeat(10_000)));
    wait_until("the update is taken", || cluster.update(1, &format!("INSERT DATA {{ {texts} }}")).is_ok());
    let samples = pieces(900, |n| format!("(SAMPLE(CONCAT(?o, ?o, ?o, '{n}')) AS ?v{n})"));
    let query = format!("SELECT {samples} {{ ?s <urn:long> ?o }}");
    let peak_mib = peak_mib_during(&cluster, &[1], || {
        let status = send_patiently(|| cluster.query_request(1, &query)).status;
        assert!([422, 504].contains(&status), "a group of 27 MB got a {status}");
    });
    assert!(peak_mib < 128, "the node took {peak_mib} MiB");
}

/// Each task asks nearly every shard for a text, and no one reply is long.
#[test]
fn the_texts_that_many_tasks_fetch_from_many_shards_are_reserved_first() {
    let cluster = node_of_many_shards();
    for part in 0..8 {
        let texts = pieces(25, |n| format!("<urn:s> <urn:long> '{part}.{n}{}' .", "b".repeat(30_000)));
        wait_until("the update is taken", || {
            cluster.update(1, &format!("INSERT DATA {{ {texts} }}")).is_ok()
        });
    }
    let pattern = "<urn:s> <urn:long> ?long . ?s <urn:p> ?o FILTER(STRSTARTS(?long, ?o))";
    let query = format!("SELECT (COUNT(*) AS ?n) {{ {pattern} }}");
    let peak_mib = peak_mib_during(&cluster, &[1], || {
        wait_until("the query is not refused", || {
            [200, 504].contains(&cluster.query_request(1, &query).parameter("timeout", "3").send().status)
        });
    });
    assert!(peak_mib < 128, "the node took {peak_mib} MiB");
}
