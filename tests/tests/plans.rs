//! Plans that are chosen only for graphs larger than those of the differential tests: scans that are cut into key
//! ranges, range seeks, top-k before a join, and patterns that are tried on the way. Each answer is worked out here.

use std::collections::BTreeSet;

use hexad_tests::Cluster;

const PROLOGUE: &str = "PREFIX : <urn:> PREFIX xsd: <http://www.w3.org/2001/XMLSchema#> ";

fn load(cluster: &Cluster, triples: String) {
    let file = cluster.dir().join("graph.ttl");
    std::fs::write(&file, [PROLOGUE, &triples].concat()).unwrap();
    let mut load = hexad_tests::hexad();
    assert!(load.args(["load", "--endpoint", cluster.url(1)]).arg(&file).output().unwrap().status.success());
}

/// The first column of the answer, as numbers.
fn numbers(cluster: &Cluster, query: &str) -> Vec<usize> {
    let rows = cluster.select(1, &[PROLOGUE, query].concat());
    let number =
        |text: &str| text.matches(|it: char| it.is_ascii_digit()).collect::<String>().parse().unwrap();
    rows.iter().map(|row| number(&row[0])).collect()
}

fn sorted(mut numbers: Vec<usize>) -> Vec<usize> {
    numbers.sort_unstable();
    numbers
}

/// The operators of each stage, and how many rows it gave.
fn stages(cluster: &Cluster, query: &str) -> Vec<(String, u64)> {
    let request = cluster.query_request(1, &[PROLOGUE, query].concat()).parameter("explain", "analyze");
    let explanation = request.send().ok().json();
    let stages = explanation["stages"].as_array().unwrap().iter();
    stages.map(|stage| (stage["steps"].to_string(), stage["actual_rows"].as_u64().unwrap())).collect()
}

#[test]
fn a_long_scan_gives_every_row_once() {
    const ITEMS: usize = 230_000;
    let value = |item: usize| item * 7 % 1_009;
    let cluster = Cluster::builder().nodes(1).flag("--shards=1").start();
    load(&cluster, (0..ITEMS).map(|item| format!(":i{item} :value {} .\n", value(item))).collect());
    cluster
        .update(1, &format!("{PROLOGUE} DELETE DATA {{ :i1 :value 7 }}; INSERT DATA {{ :i1 :value 5000 }}"))
        .ok();
    let values = || (0..ITEMS).map(|item| if item == 1 { 5_000 } else { value(item) });

    assert_eq!(
        numbers(&cluster, "SELECT (SUM(?v) AS ?n) { ?i :value ?v FILTER(?i != :none) }"),
        [values().sum::<usize>()]
    );
    assert_eq!(numbers(&cluster, "SELECT (COUNT(DISTINCT ?i) AS ?n) { ?i :value ?v }"), [ITEMS]);
    assert_eq!(
        numbers(&cluster, "SELECT (COUNT(*) AS ?n) { ?i :value ?v } GROUP BY ?v ORDER BY ?v LIMIT 1"),
        [values().filter(|v| *v == 0).count()]
    );
    assert_eq!(
        numbers(&cluster, "SELECT DISTINCT ?v { ?i :value ?v } ORDER BY DESC(?v) LIMIT 3"),
        [5_000, 1_008, 1_007]
    );
    assert_eq!(sorted(numbers(&cluster, "SELECT ?i { ?i :value ?v }")), (0..ITEMS).collect::<Vec<_>>());
}

#[test]
fn a_narrow_range_is_sought_whatever_the_types_of_its_numbers() {
    let cluster = Cluster::builder().nodes(1).flag("--shards=2").start();
    let spelling = |item: usize| match item % 100 {
        0 => format!("{item}e0"),
        1 => format!("'{item}'^^xsd:int"),
        2 => format!("'{item}'"),
        3..30 => format!("{item}.0"),
        30..60 => format!("{item}.000"),
        _ => item.to_string(),
    };
    load(&cluster, (0..20_000).map(|item| format!(":i{item} :size {} .\n", spelling(item))).collect());
    let query = "SELECT ?i { ?i :size ?size FILTER(?size >= 15000 && 15100.5 > ?size) }";
    let expected: Vec<_> = (15_000..=15_100).filter(|item| item % 100 != 2).collect();
    assert_eq!(sorted(numbers(&cluster, query)), expected);
    assert!(stages(&cluster, query)[0].0.contains("seek a range"));
}

#[test]
fn a_string_in_a_filter_is_sought() {
    let cluster = Cluster::builder().nodes(1).flag("--shards=2").start();
    load(&cluster, (0..5_000).map(|item| format!(":i{item} :name 'n{item}', 'n{item}'@en .\n")).collect());
    let query = "SELECT ?i { ?i :name ?name FILTER(?name IN ('n7', 'n9'@en, 'absent')) }";
    assert_eq!(sorted(numbers(&cluster, query)), [7, 9]);
    assert!(stages(&cluster, query).iter().all(|(steps, _)| !steps.contains("filter")));
}

#[test]
fn an_equality_that_a_filter_hides_is_sought() {
    let cluster = Cluster::builder().nodes(1).flag("--shards=2").start();
    let (size, day) = (
        ["", ".0", "e0"],
        ["-01-01'^^xsd:date", "-12-31T23:59:59Z'^^xsd:dateTime", "-06-01T00:00:00+02:00'^^xsd:dateTime"],
    );
    // One in fifty is held by the dictionary.
    let kind = |item: usize| if item % 50 == 7 { 2 } else { item / 100 % 2 };
    let triples = |item| {
        let (size, day) = (size[kind(item)], day[kind(item)]);
        format!(":i{item} a :Item; :size {item}{size}; :day '{}{day} .\n", 1950 + item % 100)
    };
    load(&cluster, (0..10_000).map(triples).collect());
    let of_year = |year| Vec::from_iter((year..10_000).step_by(100));
    for (pattern, expected) in [
        ("?i :size ?n FILTER(?n IN (3, 103, 7, 4.0, 4.5))", vec![3, 4, 7, 103]),
        ("?i :day ?d FILTER(YEAR(?d) = 1960)", of_year(10)),
        ("?i :day ?d FILTER(YEAR(?d) = 1957)", of_year(7)),
        ("?i a :Item OPTIONAL { ?i :size ?n } FILTER(?n = 103)", vec![103]),
    ] {
        let query = format!("SELECT ?i {{ {pattern} }}");
        assert_eq!(sorted(numbers(&cluster, &query)), expected, "{pattern}");
        assert!(stages(&cluster, &query)[0].0.contains("seek a range"), "{pattern}");
    }
    let query = "SELECT ?n { ?i :size ?n FILTER(STR(?i) = 'urn:i12') }";
    assert_eq!(numbers(&cluster, query), [12]);
    assert!(stages(&cluster, query).iter().all(|(steps, _)| !steps.contains("filter")));
}

#[test]
fn labels_and_projected_text_come_last() {
    const LINKS: usize = 60_000;
    let cluster = Cluster::builder().nodes(1).flag("--shards=2").start();
    // A thing has no label, one or two.
    let labels =
        (0..900).flat_map(|thing| (0..thing % 3).map(move |it| format!(":t{thing} :label 'l{it}' .\n")));
    load(
        &cluster,
        (0..LINKS).map(|link| format!(":i{link} :about :t{} .\n", link % 900)).chain(labels).collect(),
    );
    for (label, least) in [("?t :label ?l", 0), ("OPTIONAL { ?t :label ?l }", 1)] {
        let query = format!("SELECT (COUNT(?i) AS ?n) {{ ?i :about ?t . {label} }} GROUP BY ?t ?l");
        let counts = (0..900).flat_map(|thing| vec![(LINKS - thing).div_ceil(900); (thing % 3).max(least)]);
        assert_eq!(sorted(numbers(&cluster, &query)), sorted(counts.collect()));
        let steps: String = stages(&cluster, &query).into_iter().map(|(steps, _)| steps).collect();
        assert!(steps.find("group by").unwrap() < steps.find("label").unwrap(), "{steps}");
    }

    // It has far more text than one piece takes.
    let query = "SELECT (CONCAT(STRAFTER(STR(?i), ':'), '-of-some-length') AS ?x) (STR(?t) AS ?y) ?i { ?i :about ?t }";
    let row = |link| {
        [format!("\"i{link}-of-some-length\""), format!("\"urn:t{}\"", link % 900), format!("<urn:i{link}>")]
            .to_vec()
    };
    let rows = cluster.select(1, &[PROLOGUE, query].concat());
    assert!(rows.len() == LINKS && BTreeSet::from_iter(rows) == (0..LINKS).map(row).collect());
    assert!(stages(&cluster, query).iter().all(|(steps, _)| !steps.contains("bind")));
}

#[test]
fn rows_are_ruled_out_before_they_multiply() {
    const ITEMS: usize = 8_000;
    let cluster = Cluster::builder().nodes(1).flag("--shards=4").start();
    let triples = |item: usize| {
        let links: String = (1..=5).map(|step| format!("; :next :i{}", (item * 5 + step) % ITEMS)).collect();
        let name = if item % 40 == 7 { "; :name 'a', 'b'" } else { "" };
        let flag = if item.is_multiple_of(2) { "; :flag true" } else { "" };
        format!(":i{item} a :Item, :kind{item}; :size {item} {links} {name} {flag} .\n")
    };
    load(&cluster, (0..ITEMS).map(triples).collect());
    let next = |item: usize| (1..=5).map(move |step| (item * 5 + step) % ITEMS);

    // Most of the largest have no name, so the first candidates are not enough.
    let largest =
        "SELECT DISTINCT ?size { ?i :size ?size; :name ?name; a :Item } ORDER BY DESC(?size) LIMIT 3";
    assert_eq!(numbers(&cluster, largest), [7_967, 7_927, 7_887]);

    // The filter is tried while the rows are on the shard of `?a`, and they do not come back to it.
    let chain = "SELECT ?c { :i3 :next ?a . ?a :next ?b . ?b :next ?c FILTER NOT EXISTS { ?a :flag true } }";
    let expected = next(3).filter(|a| a % 2 == 1).flat_map(next).flat_map(next).collect();
    assert_eq!(sorted(numbers(&cluster, chain)), sorted(expected));
    assert_eq!(stages(&cluster, chain).len(), 3);

    let negation = "SELECT ?c { :i3 :next ?a . ?a :next ?b . ?b :next ?c OPTIONAL { ?a :size ?size FILTER(?size < 18) } FILTER(!BOUND(?size)) }";
    let expected = next(3).filter(|a| *a >= 18).flat_map(next).flat_map(next).collect();
    assert_eq!(sorted(numbers(&cluster, negation)), sorted(expected));
    assert!(stages(&cluster, negation)[1].0.contains("exists"));

    // The few solutions of the inner pattern are found first, and no stage sees all the items.
    let semijoin = "SELECT ?i { ?i a :Item FILTER EXISTS { ?other :next ?i . :i3 :next ?other } }";
    assert_eq!(
        sorted(numbers(&cluster, semijoin)),
        Vec::from_iter(BTreeSet::from_iter(next(3).flat_map(next)))
    );
    assert!(stages(&cluster, semijoin).iter().all(|(_, rows)| *rows < 100));

    // The class is a hub, so the few items are tested for it, although most classes have one member.
    let typed = "SELECT ?b { :i3 :next ?a . ?a :next ?b . ?b a/:kindOf* :Item }";
    assert_eq!(sorted(numbers(&cluster, typed)), sorted(next(3).flat_map(next).collect()));
    assert!(stages(&cluster, typed).iter().all(|(_, rows)| *rows < 100));

    let neighbours = "SELECT ?b { :i3 :next ?a { ?a :next ?b } UNION { ?b :next ?a } }";
    let previous = |item: usize| (0..ITEMS).filter(move |&other| next(other).any(|it| it == item));
    let expected = next(3).flat_map(|a| next(a).chain(previous(a))).collect();
    assert_eq!(sorted(numbers(&cluster, neighbours)), sorted(expected));
    assert_eq!(stages(&cluster, neighbours).len(), 2);
}

/// Whether each stage ran by direct calls, and the totals.
fn dispatch(cluster: &Cluster, node: u32, query: &str) -> (Vec<bool>, serde_json::Value) {
    let request = cluster.query_request(node, &[PROLOGUE, query].concat()).parameter("explain", "analyze");
    let explanation = request.send().ok().json();
    let stages = explanation["stages"].as_array().unwrap().iter();
    (stages.map(|stage| stage["direct"] == true).collect(), explanation["totals"].clone())
}

#[test]
fn a_query_leaves_direct_calls_when_its_rows_grow_and_returns_when_they_dwindle() {
    const ITEMS: usize = 30_000;
    let cluster = Cluster::builder().nodes(3).flag("--zones=1").flag("--shards=12").start();
    // The average subject has one item, so the first stage is expected to be small.
    let item =
        |item| format!(":all :has :i{item} . :s{item} :has :i{item} . :i{item} :value {} .\n", item % 7);
    load(&cluster, (0..ITEMS).map(item).collect());

    let few = "SELECT ?v { :s12 :has ?i . ?i :value ?v }";
    let many = "SELECT (COUNT(*) AS ?n) { :all :has ?i . ?i :value ?v } GROUP BY ?v ORDER BY ?v";
    for node in 1..=3 {
        assert_eq!(dispatch(&cluster, node, few).0, [true, true]);
        assert_eq!(dispatch(&cluster, node, many).0, [true, false, true]);
    }
    assert_eq!(numbers(&cluster, few), [5]);
    let count = |value| (0..ITEMS).filter(|item| item % 7 == value).count();
    assert_eq!(numbers(&cluster, many), Vec::from_iter((0..7).map(count)));
}

#[test]
fn one_call_serves_all_the_shards_of_a_node_and_brings_their_text() {
    let cluster = Cluster::builder().nodes(2).flag("--zones=1").flag("--shards=16").start();
    load(&cluster, (0..200).map(|item| format!(":i{item} :value {item} .\n")).collect());
    // The node learns the predicate's id, and no text.
    assert_eq!(numbers(&cluster, "SELECT (COUNT(*) AS ?n) { ?i :value ?v }"), [200]);
    let query = "SELECT ?i { ?i :value ?v }";
    assert_eq!(dispatch(&cluster, 1, query).1["messages"], 2);
    assert_eq!(sorted(numbers(&cluster, query)), Vec::from_iter(0..200));
}

#[test]
fn a_walk_needs_no_stage_while_its_predicate_is_unchanged_and_sees_every_kind_of_change() {
    let cluster = Cluster::builder().nodes(3).flag("--zones=1").flag("--shards=6").start();
    let update = |text: &str| drop(cluster.update(2, &[PROLOGUE, text].concat()).ok());
    let up = |link: &str| format!("SELECT ?up {{ :n1 :{link}+ ?up }}");
    let reads_edges = |node, link| {
        let request = cluster.query_request(node, &[PROLOGUE, &up(link)].concat());
        request.parameter("explain", "analyze").send().ok().json()["stages"].to_string().contains(link)
    };
    // Each case has a predicate of its own, so that it begins with a copy that is exact.
    type Case<'a> = (&'a str, &'a dyn Fn(), &'a [usize]);
    let cases: [Case<'_>; 5] = [
        ("inserted", &|| update("INSERT DATA { :n3 :inserted :n4 }"), &[2, 3, 4]),
        ("deleted", &|| update("DELETE DATA { :n2 :deleted :n3 }"), &[2]),
        ("cleared", &|| update("CLEAR DEFAULT"), &[]),
        (
            "loaded",
            &|| {
                load(
                    &cluster,
                    (0..30_000).map(|item| format!(":n3 :loaded :n5 . :i{item} :value 1 .\n")).collect(),
                )
            },
            &[2, 3, 5],
        ),
        (
            "overlaid",
            &|| {
                update(
                    "INSERT DATA { :n3 :overlaid :n6 }; INSERT { :n6 :overlaid :n7 } WHERE { :n1 :overlaid+ :n6 }",
                )
            },
            &[2, 3, 6, 7],
        ),
    ];
    for (link, change, expected) in cases {
        update(&format!(
            "INSERT DATA {{ :n1 :{link} :n2 . :n2 :{link} :n3 GRAPH :g {{ :n1 :{link} :n9 }} }}"
        ));
        assert!(reads_edges(1, link));
        // It gets the first node's copy, unless the leader is too slow to vouch for that.
        hexad_tests::wait_until("another node has a copy", || !reads_edges(3, link));
        update(&format!("INSERT DATA {{ :{link} :unrelated 1 }}"));
        hexad_tests::wait_until("the leader has vouched for the copy", || !reads_edges(1, link));
        assert_eq!(sorted(numbers(&cluster, &up(link))), [2, 3]);
        assert_eq!(numbers(&cluster, &format!("SELECT ?up {{ GRAPH :g {{ :n1 :{link}+ ?up }} }}")), [9]);
        assert_eq!(sorted(numbers(&cluster, &format!("SELECT ?down {{ ?down :{link}+ :n3 }}"))), [1, 2]);
        change();
        assert_eq!(sorted(numbers(&cluster, &up(link))), expected, "{link}");
    }
}

#[test]
fn no_task_asks_every_shard_for_text() {
    const ITEMS: usize = 3_000;
    const NODES: u64 = 10;
    let cluster = Cluster::builder().nodes(NODES as usize).flag("--zones=1").start();
    let name = |item: usize| format!("n{:04}", item * 7 % ITEMS);
    let triples = |item| format!(":i{item} :name '{}'; :value {item} .\n", name(item));
    load(&cluster, (0..ITEMS).map(triples).collect());

    let mut by_name = Vec::from_iter(0..ITEMS);
    by_name.sort_by_key(|&item| name(item));
    let test = "?i :name ?name FILTER(STRSTARTS(?name, 'n000'))";
    for query in [
        "SELECT ?i { ?i :value ?v; :name ?name } ORDER BY ?name LIMIT 10".to_owned(),
        format!("SELECT ?i {{ ?i :value ?v FILTER EXISTS {{ {test} }} }}"),
        format!("SELECT ?i {{ ?i :value ?v {{ {test} }} UNION {{ ?i :value -1 }} }}"),
    ] {
        assert_eq!(sorted(numbers(&cluster, &query)), sorted(by_name[..10].to_vec()));
        let messages = dispatch(&cluster, 1, &query).1["messages"].as_u64().unwrap();
        assert!(messages < 2 * NODES * (NODES - 1), "{messages} for {query}");
    }
}

#[test]
fn a_few_rows_are_joined_on_the_entry_node() {
    let cluster = Cluster::builder().nodes(3).flag("--zones=1").flag("--shards=12").start();
    let triples =
        |item| format!(":all :has :i{item} . :i{item} :next :j{item} . :j{item} :value {} .\n", item % 2);
    load(&cluster, (0..40).map(triples).collect());
    let query = "SELECT ?i { :all :has ?i FILTER NOT EXISTS { ?i :next/:value 1 } }";
    assert_eq!(sorted(numbers(&cluster, query)), Vec::from_iter((0..40).step_by(2)));
    let request = cluster.query_request(1, &[PROLOGUE, query].concat()).parameter("explain", "analyze");
    let explanation = request.send().ok().json();
    let last = explanation["stages"].as_array().unwrap().last().unwrap();
    assert!(last["steps"][0].as_str().unwrap().starts_with("exists join"), "{last}");
    assert_eq!((&last["tasks"], &last["messages"]), (&1.into(), &0.into()));
}

#[test]
fn a_look_up_takes_its_constant_along_and_so_is_one_call() {
    const ITEMS: usize = 200;
    let cluster = Cluster::builder().nodes(2).flag("--zones=1").set("hub_entries_min", "8").start();
    load(&cluster, (0..ITEMS).map(|item| format!(":i{item} :value {item}; :kind :common .\n")).collect());
    assert_eq!(numbers(&cluster, "SELECT (COUNT(*) AS ?n) { ?i :value ?v; :kind ?k }"), [ITEMS]);
    assert_eq!(numbers(&cluster, "SELECT ?i { ?i :kind :common }").len(), ITEMS);
    for item in 0..20 {
        assert_eq!(numbers(&cluster, &format!("SELECT ?v {{ :i{item} :value ?v }}")), [item]);
        // An id that is fetched by itself is asked for again by the attempt, if there is none.
        let absent = dispatch(&cluster, 1, &format!("SELECT ?v {{ :absent{item} :value ?v }}")).1;
        assert!(absent["messages"].as_u64().unwrap() <= 2, "{absent}");
    }
    assert_eq!(numbers(&cluster, "SELECT ?i { :i77 :value ?v . ?i :value ?v FILTER(?i = :i77) }"), [77]);
}

/// Members come and go in memtables, in runs and by a clear, so every copy of the class is out of date at some point.
#[test]
fn a_class_is_tested_exactly_at_each_snapshot_of_a_graph_that_is_being_written() {
    const ITEMS: usize = 3_000;
    const GROUPS: usize = 400;
    let builder = Cluster::builder().nodes(2).flag("--zones=1").set("hub_entries_min", "400");
    let cluster = builder.set("review_interval", "100ms").set("flush_interval", "300ms").start();
    let update = |text: String| cluster.update(2, &[PROLOGUE, &text].concat()).ok();
    let items_of = |group: usize| (0..150).map(move |step| (group * 37 + step * 19) % ITEMS);
    // No copy speaks of blank nodes, so they are sought.
    let name = |item: usize| format!("{}:i{item}", if item % 50 == 3 { "_" } else { "" });
    let mut members: BTreeSet<usize> = (0..ITEMS).filter(|item| item % 3 == 0).collect();
    let graph = |members: &BTreeSet<usize>| {
        let links = (0..GROUPS).flat_map(|group| items_of(group).map(move |item| (group, item)));
        let triples = links.map(|(group, item)| format!(":g{group} :has {} .\n", name(item)));
        triples
            .chain((0..GROUPS).map(|group| format!(":root :group :g{group} .\n")))
            .chain((0..ITEMS).map(|item| format!("{} :number {item} .\n", name(item))))
            .chain(members.iter().map(|&item| format!("{} a :Member .\n", name(item))))
            .collect::<String>()
    };
    // Other groups and members make it too costly to start from the class.
    let others = |group: usize| {
        (0..100).map(move |step| format!(":y{group} :has :x{} .\n", (group * 100 + step) % 20_000))
    };
    let others = (0..1_200).flat_map(|group| others(group).chain([format!(":z :group :y{group} .\n")]));
    let others: String = others.chain((0..20_000).map(|item| format!(":x{item} a :Member .\n"))).collect();
    load(&cluster, graph(&members) + &others);
    update("INSERT { GRAPH :other { ?i a :Member } } WHERE { ?i :number ?n FILTER(?n < 900) }".into());

    let chain = ":root :group ?g . ?g :has ?i . ?i a :Member";
    let counts = format!("SELECT (COUNT(*) AS ?n) {{ {chain} }} GROUP BY ?g");
    let filtered = format!("SELECT ?g {{ {chain} FILTER(?i != ?g) }}");
    let listed = format!("SELECT (COUNT(DISTINCT ?i) AS ?n) {{ {chain} }}");
    let tests_here =
        |query: &str| stages(&cluster, query).iter().any(|(steps, _)| steps.contains("test here"));
    hexad_tests::wait_until("the class is a hub", || tests_here(&counts));
    for query in [&filtered, &listed] {
        assert!(tests_here(query), "{:?}", stages(&cluster, query));
    }

    for round in 0..9 {
        let paths = |group| items_of(group).filter(|item| members.contains(item));
        assert_eq!(
            sorted(numbers(&cluster, &counts)),
            sorted((0..GROUPS).map(|it| paths(it).count()).collect())
        );
        let groups = (0..GROUPS).flat_map(|group| paths(group).map(move |_| group));
        assert_eq!(sorted(numbers(&cluster, &filtered)), Vec::from_iter(groups));
        assert_eq!(numbers(&cluster, &listed), [BTreeSet::from_iter((0..GROUPS).flat_map(paths)).len()]);
        // These rows are on their own shards already.
        let at_home = "SELECT ?n { ?i :number ?n FILTER EXISTS { ?i a :Member } }";
        assert_eq!(sorted(numbers(&cluster, at_home)), Vec::from_iter(members.iter().copied()));

        let (gone, new) = (round * 90..round * 90 + 200, round * 130..round * 130 + 100);
        members.retain(|item| !gone.contains(item));
        members.extend(new.clone());
        let within = |items: std::ops::Range<_>| {
            format!("?i :number ?n FILTER(?n >= {} && ?n < {})", items.start, items.end)
        };
        update(match round {
            7 => format!("CLEAR DEFAULT; INSERT DATA {{ {} }}", graph(&members)),
            _ => format!(
                "DELETE {{ ?i a :Member }} WHERE {{ {} }}; INSERT {{ ?i a :Member }} WHERE {{ {} }}",
                within(gone),
                within(new)
            ),
        });
    }
}

#[test]
fn an_analysis_that_runs_out_of_time_gives_its_stages_so_far() {
    let cluster = Cluster::builder().nodes(2).flag("--zones=1").start();
    let triples: String = (0..300).map(|n| format!("<s{n}> <p> {n} . ")).collect();
    cluster.update(1, &format!("INSERT DATA {{ {triples} }}")).ok();
    let query = "SELECT (COUNT(*) AS ?n) { ?a <p> ?w . ?b <p> ?x . ?c <p> ?y . ?d <p> ?z FILTER(?w * ?x + ?y = -?z) }";
    let reply =
        cluster.query_request(1, query).parameter("explain", "analyze").parameter("timeout", "2").send();
    assert_eq!(reply.status, 504, "{}", reply.text());
    let problem = reply.json();
    let (last, earlier) = problem["stages"].as_array().unwrap().split_last().unwrap();
    assert!(
        last["finished"] == false && last["steps"].is_array() && last["time_ms"].is_number(),
        "{problem}"
    );
    assert!(!earlier.is_empty() && earlier.iter().all(|stage| stage["actual_rows"].is_u64()), "{problem}");
}
