//! A top-k that walks an ordered list, which knows nothing of snapshots, deletes or rights.

use std::cmp::Reverse;

use hexad_tests::{Cluster, wait_until};

use crate::{run, update};

const ITEMS: usize = 12_000;
const QUERY: &str = "SELECT ?x { GRAPH ?g { ?x a <urn:Item>; <urn:year> ?y } } ORDER BY";

/// The order of the names is not that of the ids, once there has been a second load.
fn name(item: usize) -> String {
    format!("<urn:i{:05}>", item * 7_919 % 100_000)
}

fn year(item: usize) -> usize {
    if item < ITEMS { item % 20 } else { 19 + item % 2 }
}

fn quads(items: impl Iterator<Item = usize>) -> String {
    let quads = |item| {
        let graph = if item % 3 == 0 { "hidden" } else { "open" };
        format!("GRAPH <urn:{graph}> {{ {} a <urn:Item>; <urn:year> {} }}\n", name(item), year(item))
    };
    items.map(quads).collect()
}

/// By name, and by year and name.
fn first(items: &[usize], count: usize) -> [Vec<usize>; 2] {
    let (mut by_name, mut by_year) = (items.to_vec(), items.to_vec());
    by_name.sort_by_key(|&item| name(item));
    by_year.sort_by_key(|&item| (Reverse(year(item)), name(item)));
    [by_name, by_year].map(|items| items[..count].to_vec())
}

/// Asks until each shard has walked a list for each order. Every answer must be right.
fn check(cluster: &Cluster, items: &[usize], at: u64, token: Option<&String>, expects_walks: bool) {
    let admin = cluster.token.as_ref();
    for (order, expected) in ["?x", "DESC(?y) ?x"].into_iter().zip(first(items, 30)) {
        let expected = Vec::from_iter(expected.into_iter().map(|item| vec![name(item)]));
        wait_until("both shards walk a list", || {
            let walks = cluster.metric(1, "hexad_top_walks_total");
            let request = hexad_tests::Request::new("POST", format!("{}/sparql", cluster.url(1)))
                .header("Authorization", &format!("Bearer {}", token.or(admin).unwrap()))
                .header("Accept", "text/tab-separated-values")
                .body("application/sparql-query", format!("{QUERY} {order} LIMIT 30"));
            assert_eq!(request.parameter("at", &at.to_string()).send().ok().rows(), expected, "{order}");
            !expects_walks || cluster.metric(1, "hexad_top_walks_total") >= walks + 2.0
        });
    }
}

#[test]
fn a_walk_is_exact_under_later_writes_in_the_past_with_a_limited_token_and_after_a_purge() {
    let (builder, admin) = Cluster::builder().nodes(1).flag("--shards=2").asking_for_tokens();
    let mut cluster = builder.set("hub_entries_min", "1000").set("flush_interval", "200ms").start();
    cluster.token = Some(admin);
    let token =
        run(&cluster, &["token", "create", "ann", "--role", "read", "--read-graph", "urn:open"]).unwrap();
    let file = cluster.dir().join("items.trig");
    for half in 0..2 {
        std::fs::write(&file, quads((half..ITEMS).step_by(2))).unwrap();
        run(&cluster, &["load", file.to_str().unwrap()]).unwrap();
    }
    let (loaded, mut items) =
        (update(&cluster, "INSERT DATA { <urn:a> <urn:b> 1 }"), Vec::from_iter(0..ITEMS));
    check(&cluster, &items, loaded, None, true);

    let (before, deleted) = (items.clone(), first(&items, 40).concat());
    items.retain(|item| !deleted.contains(item));
    items.extend(ITEMS..ITEMS + 20);
    let changes = [quads(deleted.into_iter()), quads(ITEMS..ITEMS + 20)];
    let changed =
        update(&cluster, &format!("DELETE DATA {{ {} }}; INSERT DATA {{ {} }}", changes[0], changes[1]));
    check(&cluster, &items, changed, None, true);
    check(&cluster, &before, loaded, None, false);
    let open = Vec::from_iter(items.iter().copied().filter(|item| item % 3 != 0));
    check(&cluster, &open, changed, Some(&token.trim().into()), false);

    update(&cluster, "DROP GRAPH <urn:hidden>");
    run(&cluster, &["purge"]).unwrap();
    check(&cluster, &open, update(&cluster, "INSERT DATA { <urn:a> <urn:b> 2 }"), None, true);
}
