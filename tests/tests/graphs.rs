//! Closures and cycles on graphs that are too large for the differential tests' reference, against plain loops.

use std::collections::BTreeSet;

use hexad_tests::{Builder, Cluster, Request};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde_json::Value;

const NODES: usize = 700;

/// For each node, the nodes that it has an edge to.
type Graph = Vec<BTreeSet<usize>>;

/// A few hubs have most of the edges. Few edges lead to a higher number, so there are many components.
fn skewed_graph(edges: usize) -> Graph {
    let (mut graph, mut random) = (vec![BTreeSet::new(); NODES], StdRng::seed_from_u64(1));
    for _ in 0..edges {
        let [a, b] = [(); 2].map(|()| (random.random::<f64>().powi(3) * NODES as f64) as usize);
        let (from, to) = if random.random_ratio(1, 8) { (a.min(b), a.max(b)) } else { (a.max(b), a.min(b)) };
        graph[from].insert(to);
    }
    graph
}

fn start(builder: Builder, graph: &Graph) -> Cluster {
    let cluster = builder.start();
    let edges = graph
        .iter()
        .enumerate()
        .flat_map(|(from, all)| all.iter().map(move |to| format!("<n{from}> <p> <n{to}> . ")));
    cluster.update(1, &format!("INSERT DATA {{ {} }}", edges.collect::<String>())).ok();
    cluster
}

/// One shard, several on several nodes, and several that have no room for the edges.
fn clusters(graph: &Graph) -> impl Iterator<Item = Cluster> {
    let many = || Cluster::builder().nodes(3).flag("--zones=1").flag("--shards=5");
    let builders = [Cluster::builder().nodes(1), many(), many().set("operator_bytes_max", "50000")];
    builders.into_iter().map(|builder| start(builder, graph))
}

fn select(cluster: &Cluster, query: &str) -> Vec<Vec<String>> {
    let request = || cluster.query_request(1, query).header("Accept", "text/tab-separated-values");
    Request::send_until_admitted(request).ok().rows()
}

fn explain(cluster: &Cluster, query: &str, how: &str) -> Value {
    Request::send_until_admitted(|| cluster.query_request(1, query).parameter("explain", how)).ok().json()
}

fn count(cluster: &Cluster, pattern: &str) -> usize {
    select(cluster, &format!("SELECT (COUNT(*) AS ?n) {{ {pattern} }}"))[0][0].parse().unwrap()
}

fn stages(cluster: &Cluster, query: &str) -> Vec<Value> {
    let analysis = explain(cluster, query, "analyze");
    analysis["stages"].as_array().unwrap().clone()
}

fn reached_from(graph: &Graph, origin: usize) -> BTreeSet<usize> {
    let (mut reached, mut stack) = (BTreeSet::new(), vec![origin]);
    while let Some(node) = stack.pop() {
        stack.extend(graph[node].iter().filter(|&&next| reached.insert(next)));
    }
    reached
}

/// The ways to take `steps` steps from `from` to each node.
fn walks(graph: &Graph, from: usize, steps: usize) -> Vec<usize> {
    let mut ways: Vec<usize> = (0..NODES).map(|node| usize::from(node == from)).collect();
    for _ in 0..steps {
        let before = std::mem::replace(&mut ways, vec![0; NODES]);
        graph
            .iter()
            .zip(before)
            .for_each(|(targets, count)| targets.iter().for_each(|&to| ways[to] += count));
    }
    ways
}

/// The ways to pick `size` of the `candidates` in turn, so that each has an edge to all later ones.
fn cliques(graph: &Graph, candidates: &BTreeSet<usize>, size: usize) -> usize {
    match size {
        1 => candidates.len(),
        _ => candidates.iter().map(|&node| cliques(graph, &(candidates & &graph[node]), size - 1)).sum(),
    }
}

#[test]
fn closures_with_no_fixed_end_are_exact() {
    let graph = skewed_graph(2_000);
    let reached: Vec<_> = (0..NODES).map(|origin| reached_from(&graph, origin)).collect();
    let pairs: usize = reached.iter().map(BTreeSet::len).sum();
    let on_cycles = (0..NODES).filter(|&node| reached[node].contains(&node)).count();
    let into_zero = reached.iter().filter(|reached| reached.contains(&0)).count();
    for cluster in clusters(&graph) {
        assert_eq!(count(&cluster, "?x <p>+ ?y"), pairs);
        assert_eq!(count(&cluster, "?x <p>+ ?x"), on_cycles);
        assert_eq!(count(&cluster, "?x <p>+ ?y FILTER(?x != ?y)"), pairs - on_cycles);
        assert_eq!(count(&cluster, "?x <p>+ ?y FILTER(STRENDS(STR(?y), 'n0'))"), into_zero);
    }
}

#[test]
fn cycles_and_cliques_are_exact() {
    let graph = skewed_graph(3_000);
    let closed_walks = |steps| (0..NODES).map(|node| walks(&graph, node, steps)[node]).sum::<usize>();
    for cluster in clusters(&graph) {
        assert_eq!(count(&cluster, "?a <p> ?b . ?b <p> ?c . ?c <p> ?a"), closed_walks(3));
        assert_eq!(count(&cluster, "?a <p> ?b . ?b <p> ?c . ?c <p> ?d . ?d <p> ?a"), closed_walks(4));
        assert_eq!(count(&cluster, "?a <p>/<p>/<p>/<p>/<p> ?a"), closed_walks(5));
        let clique = "?a <p> ?b, ?c, ?d . ?b <p> ?c, ?d . ?c <p> ?d";
        let expected = cliques(&graph, &(0..NODES).collect(), 4);
        assert_eq!(count(&cluster, clique), expected);
        assert_eq!(select(&cluster, &format!("SELECT * {{ {clique} }}")).len(), expected);
    }
}

#[test]
fn a_triangle_and_a_clique_get_a_multiway_join_on_many_shards() {
    let cluster =
        start(Cluster::builder().nodes(4).flag("--zones=1").flag("--shards=8"), &skewed_graph(3_000));
    for pattern in ["?a <p> ?b . ?b <p> ?c . ?c <p> ?a", "?a <p> ?b, ?c, ?d . ?b <p> ?c, ?d . ?c <p> ?d"] {
        let stages = stages(&cluster, &format!("SELECT (COUNT(*) AS ?n) {{ {pattern} }}"));
        assert!(
            stages.iter().any(|stage| stage["steps"].to_string().contains("multiway join")),
            "{stages:?}"
        );
    }
}

/// The sample depends only on the edges, so each graph gives one of its own, and none is left to chance.
#[test]
fn the_size_of_a_cycle_is_estimated_from_a_sample() {
    for edges in (3_000..3_800).step_by(100) {
        let cluster = start(Cluster::builder().nodes(1), &skewed_graph(edges));
        let query = "SELECT * { ?a <p> ?b, ?c, ?d . ?b <p> ?c, ?d . ?c <p> ?d }";
        let stages = stages(&cluster, query);
        let join = stages.iter().find(|stage| stage["steps"].to_string().contains("multiway join")).unwrap();
        let error = join["estimated_rows"].as_f64().unwrap() / join["actual_rows"].as_f64().unwrap();
        assert!((0.2..5.0).contains(&error), "{join}");

        let plan = explain(&cluster, query, "plan");
        let planned = plan["joins"][0][0]["estimated_rows"].as_f64().unwrap();
        assert!((0.2..5.0).contains(&(planned / join["actual_rows"].as_f64().unwrap())), "{plan}");
        assert_eq!(planned, join["estimated_rows"].as_f64().unwrap(), "the two samples differ");
    }
}

#[test]
fn a_walk_in_a_hierarchy_takes_one_stage_and_sees_every_write() {
    let chain: Graph = (0..20).map(|node| BTreeSet::from([node + 1])).collect();
    let cluster = start(Cluster::builder().nodes(3).flag("--zones=1").flag("--shards=5"), &chain);
    for query in ["SELECT * { <n0> <p>* ?above }", "SELECT * { ?below <p>* <n20> }"] {
        assert_eq!(select(&cluster, query).len(), 21);
        // The second returns the rows.
        assert!(stages(&cluster, query).len() <= 2, "{:?}", stages(&cluster, query));
    }
    cluster
        .update(
            2,
            "DELETE DATA { <n10> <p> <n11> } ; INSERT DATA { <n5> <p> <a> . <a> <p> <b> . <b> <p> <n18> }",
        )
        .ok();
    assert_eq!(count(&cluster, "<n0> <p>* ?above"), 11 + 2 + 3);
    assert_eq!(count(&cluster, "?below <p>* <n20>"), 10 + 2 + 6);
}

#[test]
fn a_walk_up_a_hierarchy_that_no_node_can_copy_asks_only_for_its_last_levels() {
    const CLASSES: usize = 70_000;
    let parents =
        |node: usize| [(node - 1) / 3].into_iter().chain(node.is_multiple_of(10).then(|| node / 3 - 1));
    let mut tree = Graph::from_iter(
        (0..CLASSES).map(|node| if node == 0 { [].into() } else { parents(node).collect() }),
    );
    let cluster =
        start(Cluster::builder().nodes(3).flag("--zones=1").flag("--shards=5").memory("128MiB"), &Vec::new());
    for nodes in Vec::from_iter(0..CLASSES).chunks(2_000) {
        let edges = nodes
            .iter()
            .flat_map(|&from| tree[from].iter().map(move |to| format!("<n{from}> <p> <n{to}> . ")));
        cluster.update(1, &format!("INSERT DATA {{ {} }}", edges.collect::<String>())).ok();
    }
    let check = |tree: &Graph| {
        for node in (0..CLASSES).step_by(1_777).chain([2, 20]) {
            let above = select(&cluster, &format!("SELECT * {{ <n{node}> <p>+ ?above }}"));
            let number =
                |row: &Vec<String>| row[0].rsplit('n').next().unwrap().trim_end_matches('>').parse().unwrap();
            assert_eq!(BTreeSet::from_iter(above.iter().map(number)), reached_from(tree, node), "{node}");
        }
    };
    let stages_from = |node| stages(&cluster, &format!("SELECT * {{ <n{node}> <p>* ?above }}")).len();
    assert!(stages_from(CLASSES - 1) > 10);
    check(&tree);
    assert!((2..=5).contains(&stages_from(CLASSES - 2)), "{}", stages_from(CLASSES - 2));

    // One edge of the top goes, and the root gets one that leads out of it.
    cluster.update(2, "DELETE DATA { <n6> <p> <n1> } ; INSERT DATA { <n0> <p> <n69000> }").ok();
    (tree[6], tree[0]) = ([].into(), [69_000].into());
    check(&tree);
}
