//! The pages of a query are together its answer, whichever nodes serve them.

use hexad_tests::{Builder, Cluster, NodeId, Request};

const ITEMS: usize = 240;
const PAGES: usize = 5;

/// Queries with no total order, whose `LIMIT` has to read everything.
const BLOCKING: &[&str] = &[
    "SELECT ?s { ?s <kind> ?k } ORDER BY ?k",
    "SELECT * { ?s <digit> ?d ; <next> ?t . ?t <kind> ?k } ORDER BY DESC(?d)",
    // 1, 1.0 and 01 are equal, and different terms.
    "SELECT ?one { ?s <one> ?one } ORDER BY ?one",
    "SELECT DISTINCT ?t ?d { ?s <digit> ?d ; <next> ?t } ORDER BY ?d",
    "SELECT DISTINCT ?t { ?s <digit> ?d ; <next> ?t } ORDER BY ?d",
    "SELECT ?t (COUNT(*) AS ?n) { ?s <next> ?t } GROUP BY ?t",
    "SELECT ?t (COUNT(*) AS ?n) { ?s <next> ?t } GROUP BY ?t HAVING(?n > 0) ORDER BY DESC(?n)",
    "SELECT ?u { ?s <next> ?t } GROUP BY (UCASE(STR(?t)) AS ?u)",
    "SELECT ?t (SUM(?w) AS ?sum) { ?s <next> ?t ; <weight> ?w } GROUP BY ?t ORDER BY ?sum",
    "CONSTRUCT { ?s <is> ?k } { ?s <kind> ?k } ORDER BY ?k",
];

/// Those whose first rows can be found without the rest.
const STREAMING: &[&str] = &[
    "SELECT ?s { ?s <kind> ?k }",
    "SELECT ?k { ?s <kind> ?k }",
    "SELECT REDUCED ?s ?u { ?s <next>/<next> ?u OPTIONAL { ?u <digit> 3 ; <kind> ?k } }",
    "SELECT * { { ?s <kind> ?k } UNION { ?s <digit> ?d } }",
    "SELECT DISTINCT ?t { ?s <next> ?t }",
    "SELECT (CONCAT(STR(?s), '!') AS ?new) { ?s <next> ?t }",
    "SELECT DISTINCT ?new { { SELECT (IRI(CONCAT(STR(?t), '0')) AS ?new) { ?s <next> ?t } } }",
    "SELECT ?x { ?s <next> ?t VALUES ?x { <u> <v> 'w' UNDEF <i1> } }",
    "SELECT ?t { ?s <next>+ ?t }",
    "SELECT DISTINCT ?t { ?s <next>+ ?t }",
    "SELECT DISTINCT * { ?t ^<next>* ?s FILTER(?t != <i0>) OPTIONAL { ?s <digit> 3 ; <kind> ?k } }",
    "CONSTRUCT WHERE { ?s <next> ?t }",
    "DESCRIBE ?s { ?s <kind> ?k }",
];

fn start(builder: Builder, items: usize) -> Cluster {
    let cluster = builder.nodes(3).flag("--shards=4").start();
    let item = |n: usize| {
        let (kind, digit, next, one) = (n % 3, n % 7, n / 4, ["1", "1.0", "01", "1e0"][n % 4]);
        let weight = ["0.1e0", "0.2e0", "0.3e0", "0.7e0"][n % 4];
        format!(
            "<i{n}> <kind> <k{kind}> ; <digit> {digit} ; <next> <i{next}> ; <one> {one} ; <weight> {weight} . "
        )
    };
    cluster.update(1, &format!("INSERT DATA {{ {} }}", (0..items).map(item).collect::<String>())).ok();
    cluster
}

/// Each run takes another plan, and operators have room for a few rows only, so sorting and grouping spill.
fn scrambled() -> Builder {
    Cluster::builder()
        .set("scramble_plans", "true")
        .set("operator_bytes_max", "2048")
        .set("batch_rows_max", "16")
}

/// The rows or triples of an answer.
fn lines(cluster: &Cluster, node: NodeId, query: &str) -> Vec<String> {
    let request = cluster.query_request(node, query);
    let text =
        request.header("Accept", "text/tab-separated-values, application/n-triples").send().ok().text();
    text.lines().skip(usize::from(query.starts_with("SELECT"))).map(String::from).collect()
}

/// Each page is from another node than the one before.
fn pages(cluster: &Cluster, query: &str, rows: usize, first_offset: &str) -> Vec<String> {
    let page_rows = rows.div_ceil(PAGES) + 1;
    let page = |page: usize| {
        let offset = if page == 0 { first_offset.into() } else { format!("OFFSET {}", page * page_rows) };
        lines(cluster, page as NodeId % 3 + 1, &format!("{query} LIMIT {page_rows} {offset}"))
    };
    (0..PAGES).flat_map(page).collect()
}

fn sorted(mut lines: Vec<String>) -> Vec<String> {
    lines.sort_unstable();
    lines
}

fn assert_pages_make_the_answer(cluster: &Cluster, query: &str, first_offset: &str) {
    let whole = sorted(lines(cluster, 1, query));
    assert!(whole.len() > 2 * PAGES, "{query}");
    // A resource has five triples.
    let solutions = if query.starts_with("DESCRIBE") { whole.len() / 5 } else { whole.len() };
    assert!(sorted(pages(cluster, query, solutions, first_offset)) == whole, "{query} {first_offset}");
}

#[test]
fn pages_make_the_answer_under_any_plan() {
    let cluster = start(scrambled(), ITEMS);
    for query in STREAMING {
        assert_pages_make_the_answer(&cluster, query, "OFFSET 0");
    }
    for query in STREAMING.iter().chain(BLOCKING) {
        assert_pages_make_the_answer(&cluster, query, "");
    }
}

#[test]
fn an_ordered_or_grouped_first_page_sees_the_same_rows_of_a_limited_subquery() {
    let cluster = start(Cluster::builder().set("batch_rows_max", "16"), 6000);
    let some = "{ SELECT ?s ?t { ?s <next> ?t . ?t <kind> ?k } LIMIT 500 }";
    for query in [
        format!("SELECT ?s {{ {some} }} ORDER BY ?s"),
        format!("SELECT ?t (COUNT(*) AS ?n) {{ {some} }} GROUP BY ?t"),
    ] {
        assert!(pages(&cluster, &query, 500, "") == pages(&cluster, &query, 500, "OFFSET 0"), "{query}");
    }
}

#[test]
fn a_short_answers_first_page_needs_no_offset() {
    let cluster = start(Cluster::builder(), 60);
    for query in
        ["SELECT ?s { ?s <kind> ?k }", "SELECT DISTINCT ?t { ?s <next> ?t }", "SELECT ?s { ?s <kind> <k1> }"]
    {
        assert_pages_make_the_answer(&cluster, query, "");
    }
}

/// Without a slice these may give any of several answers, but all pages must be of the same one.
#[test]
fn a_long_answers_first_page_needs_no_offset() {
    for cluster in [start(Cluster::builder(), 6_000), start(scrambled(), 1_000)] {
        let joins = [
            "SELECT ?u { ?s <next> ?t . ?t <next> ?u }",
            "SELECT * { ?s <kind> <k1> ; ?p 3 }",
            "SELECT * { ?s ?p ?o }",
        ];
        for query in STREAMING.iter().chain(&joins).filter(|query| query.starts_with("SELECT")) {
            let all = lines(&cluster, 1, &format!("{query} OFFSET 1"));
            for rows in [2, 40] {
                assert_eq!(
                    lines(&cluster, 2, &format!("{query} LIMIT {rows}"))[1..],
                    all[..rows - 1],
                    "{query}"
                );
            }
        }
    }
}

#[test]
fn an_early_page_of_a_huge_join_is_answered() {
    let cluster = start(Cluster::builder(), 20_000);
    let huge = "SELECT * { ?a ?p ?x . ?b ?q ?y } LIMIT 10";
    for query in [
        format!("{huge} OFFSET 10"),
        format!("SELECT * {{ {{ {huge} }} FILTER(BOUND(?b)) }} ORDER BY ?a LIMIT 10"),
        "SELECT * { ?a ?p ?x . ?b ?q ?y . ?c ?r ?z } LIMIT 10".into(),
        "SELECT * { ?a ?p ?x . ?b ?q ?y . ?c ?r ?z } LIMIT 10 OFFSET 100".into(),
        "SELECT ?a { ?a ?p ?x . ?b ?q ?y . ?c ?r ?z FILTER(?y != ?z) } LIMIT 10".into(),
        "SELECT (MD5(CONCAT(STR(?a), STR(?b), STR(?c))) AS ?h) { ?a ?p ?x . ?b ?q ?y . ?c ?r ?z } LIMIT 10"
            .into(),
        "SELECT * { { ?a ?p ?x . ?b ?q ?y } UNION { ?c ?p ?x . ?d ?q ?y } } LIMIT 10".into(),
        "SELECT * { ?a (<kind>/^<kind>)+ ?b } LIMIT 10".into(),
        "SELECT * { { ?a (<next>|^<next>)* ?b } UNION { ?c <kind> ?k } } LIMIT 10".into(),
        "SELECT (?a AS ?x) (?b AS ?y) { ?a (<next>|^<next>)* ?b } LIMIT 10".into(),
        "SELECT DISTINCT (?a AS ?x) (?b AS ?y) { ?a (<next>|^<next>)* ?b } LIMIT 10".into(),
        "SELECT * { ?a (<next>|^<next>)+ ?b . ?c <kind> ?k } LIMIT 10".into(),
        "SELECT ?k { ?a (<next>|^<next>)+ ?b OPTIONAL { ?b <kind> ?k } } LIMIT 10".into(),
    ] {
        assert_eq!(lines(&cluster, 1, &query).len(), 10, "{query}");
    }
}

#[test]
fn a_page_of_a_construct_costs_nothing_for_variables_that_its_template_does_not_read() {
    let cluster = start(Cluster::builder(), 20_000);
    let query =
        "CONSTRUCT { ?s <is> ?k } { { ?s <kind> ?k } UNION { ?t <next> <i1> } OPTIONAL { ?a ?p ?x } }";
    for slice in ["LIMIT 1", "LIMIT 1 OFFSET 0"] {
        assert_eq!(lines(&cluster, 1, &format!("{query} ORDER BY DESC(?k) {slice}")).len(), 1);
    }
}

#[test]
fn pages_of_a_construct_make_the_answer_if_its_template_reads_only_some_variables() {
    let cluster = start(scrambled(), ITEMS);
    for query in [
        "CONSTRUCT { ?s <is> ?k } { ?s <next> ?a . ?a <kind> ?k }",
        "CONSTRUCT { ?s <is> ?k } { ?s <kind> ?k ; <digit> ?d ; <next> ?a } ORDER BY ?d",
        "CONSTRUCT { ?u <is> 1 } { ?s <digit> ?d BIND(IRI(CONCAT(STR(?s), '!')) AS ?u) }",
    ] {
        assert_pages_make_the_answer(&cluster, query, "OFFSET 0");
    }
}

#[test]
fn pages_agree_on_what_the_standard_leaves_open() {
    let cluster = start(scrambled(), ITEMS);
    for query in [
        "SELECT ?s ?d { { SELECT ?s { ?s <kind> ?k } LIMIT 50 } ?s <digit> ?d }",
        "SELECT (GROUP_CONCAT(STR(?s)) AS ?all) { ?s <next> ?t } GROUP BY ?t",
        "SELECT (GROUP_CONCAT(DISTINCT UCASE(STR(?s))) AS ?all) { ?s <next> ?t } GROUP BY ?t ORDER BY ?all",
        "SELECT (GROUP_CONCAT(?d) AS ?all) { { SELECT * { ?s <next> ?t ; <digit> ?d } ORDER BY ?t } } GROUP BY ?t",
        "SELECT (SAMPLE(MD5(STR(?s))) AS ?any) { ?s <next> ?t } GROUP BY ?t ORDER BY ?any",
        "SELECT (SAMPLE(?h) AS ?any) { ?s <next> ?t OPTIONAL { ?s <kind> <k1> BIND(MD5(STR(?s)) AS ?h) } } GROUP BY ?t",
    ] {
        let whole = lines(&cluster, 2, &format!("{query} OFFSET 0"));
        assert!(whole.len() > 2 * PAGES && !whole.contains(&String::new()), "{query}");
        assert_eq!(pages(&cluster, query, whole.len(), "OFFSET 0"), whole, "{query}");
    }
}

/// Each plan, and each entry node, has the rows arrive in another order.
#[test]
fn no_aggregate_depends_on_the_order_of_arrival() {
    let cluster = start(scrambled(), ITEMS);
    let zero = "ROUND((?w - 0.25e0) / 2)";
    let noon = "xsd:dateTime(CONCAT('2020-01-01T1', STR(?d), ':00:00+0', STR(?d), ':00'))";
    let mut queries = Vec::new();
    for (function, value) in ["MIN", "MAX", "SAMPLE"].into_iter().flat_map(|it| [(it, zero), (it, noon)]) {
        let rows = "?s <next> ?t ; <weight> ?w ; <digit> ?d";
        let key = "GROUP BY (UCASE(STR(?t)) AS ?name)";
        queries.push(format!("SELECT ?name ({function}({value}) AS ?x) {{ {rows} }} {key}"));
        queries.push(format!("SELECT ?name ({function}(?v) AS ?x) {{ {rows} BIND({value} AS ?v) }} {key}"));
    }
    for slice in ["", "LIMIT 700"] {
        queries.push(format!(
            "SELECT ?name (GROUP_CONCAT(?w) AS ?all) {{
               {{ SELECT ?t {{ ?s <next> ?t . ?u <next> ?t ; <kind> ?k FILTER(?k != <k1>) }} ORDER BY ?t {slice} }}
               ?v <next> ?t ; <weight> ?w
             }} GROUP BY (UCASE(STR(?t)) AS ?name)"
        ));
    }
    for query in &queries {
        let whole = lines(&cluster, 2, &format!("{query} OFFSET 0"));
        assert!(whole.len() > 2 * PAGES, "{query}");
        for _ in 0..2 {
            assert!(pages(&cluster, query, whole.len(), "OFFSET 0") == whole, "{query}");
        }
    }
}

#[test]
fn a_random_column_does_not_move_its_row() {
    let cluster = start(scrambled(), ITEMS);
    for columns in [
        "(RAND() AS ?r) (BNODE() AS ?b) (CONCAT('#', STR(?s)) AS ?id)",
        "(CONCAT(STRUUID(), '#', STR(?s)) AS ?id)",
    ] {
        let rows = pages(&cluster, &format!("SELECT {columns} {{ ?s <kind> ?k }}"), ITEMS, "OFFSET 0");
        let mut ids = sorted(rows.iter().map(|row| row.rsplit_once('#').unwrap().1.to_owned()).collect());
        ids.dedup();
        assert_eq!(ids.len(), ITEMS, "{columns}");
    }
}

#[test]
fn pages_that_are_ordered_by_a_new_blank_node_of_each_row_make_the_answer() {
    let cluster = start(scrambled(), ITEMS);
    for query in [
        "SELECT ?s { ?s <kind> ?k BIND(BNODE(STR(?k)) AS ?b) } ORDER BY ?b",
        "SELECT ?s { ?s <kind> ?k BIND(BNODE() AS ?a) BIND(?a AS ?b) FILTER(?s != <i1>) } ORDER BY DESC(?b) ?k",
        "SELECT ?s { ?s <kind> ?k } ORDER BY ?k BNODE()",
        "SELECT ?t { { SELECT DISTINCT ?t (BNODE() AS ?b) { ?s <next> ?t } GROUP BY ?t } } ORDER BY ?b",
        "SELECT ?s ?d { { ?s <kind> ?k BIND(BNODE() AS ?b) } UNION { ?s <digit> ?d } } ORDER BY ?b",
    ] {
        assert_pages_make_the_answer(&cluster, query, "");
    }

    // Rows without a node still come first, and those that share one stay together.
    let some =
        "SELECT (BOUND(?b) AS ?has) { ?s <digit> ?d BIND(BNODE(IF(?d = 3, 0, '')) AS ?b) } ORDER BY ?b ?s";
    let has_node = pages(&cluster, some, ITEMS, "");
    assert!(has_node.is_sorted() && has_node[0] != has_node[ITEMS - 1], "{has_node:?}");
    let shared = "SELECT ?s { ?s <kind> ?k BIND(BNODE() AS ?b) ?s ?p ?o } ORDER BY ?b ?p LIMIT 9999";
    let mut subjects = lines(&cluster, 1, shared);
    subjects.dedup();
    assert_eq!(subjects.len(), ITEMS);
}

#[test]
fn a_subquery_can_be_paged() {
    let cluster = start(scrambled(), ITEMS);
    let query =
        |slice: &str| format!("SELECT * {{ {{ SELECT ?s {{ ?s <kind> ?k }} {slice} }} ?s <digit> ?d }}");
    let page = |page: NodeId| lines(&cluster, page + 1, &query(&format!("OFFSET {} LIMIT 100", 100 * page)));
    assert_eq!(sorted((0..3).flat_map(page).collect()), sorted(lines(&cluster, 1, &query(""))));

    let first = "SELECT ?s { ?s <kind> ?k } ORDER BY DESC(?s) LIMIT 50";
    assert_eq!(pages(&cluster, &format!("SELECT * {{ {first} }}"), 50, ""), lines(&cluster, 1, first));
}

/// These pages end beyond what a task keeps in memory for a top-k.
#[test]
fn late_pages_ship_no_more_than_each_shards_first_rows() {
    let cluster = start(Cluster::builder(), 400);
    let query = "SELECT ?s ?t { ?s <kind> ?k . ?t <digit> ?d }";
    assert_pages_make_the_answer(&cluster, query, "OFFSET 0");
    let shipped = |slice: &str| {
        let request = cluster.query_request(1, &format!("{query} {slice}")).parameter("explain", "analyze");
        let stages = request.send().ok().json()["stages"].clone();
        stages.as_array().unwrap().last().unwrap()["actual_rows"].as_u64().unwrap()
    };
    assert!(shipped("LIMIT 10 OFFSET 10000") < 400 * 400 / 2);
    assert!(shipped("LIMIT 10") <= 40);
}

/// Shards judge rows by the first bytes of terms in their runs, and a late page is enclosed by a sample.
#[test]
fn tops_and_late_pages_by_text_are_slices_of_the_whole_order() {
    let label = |n: usize| {
        let text = format!("{}{}", "long start ".repeat(n % 4 * 5), n * 7919 % 9973);
        match n % 7 {
            0 => format!("<urn:{}>", text.replace(' ', "-")),
            1 => format!("\"{text}\"@en-gb"),
            2 => format!("\"{}\"^^<http://www.w3.org/2001/XMLSchema#integer>", n % 500),
            3 => format!("\"{text}\"^^<urn:type>"),
            _ => format!("\"{text}\""),
        }
    };
    let triples: String =
        (0..14_000).map(|n| format!("<urn:i{}> <urn:label> {} .\n", n / 2, label(n))).collect();
    for (builder, is_scrambled) in
        [(Cluster::builder(), false), (Cluster::builder().set("scramble_plans", "true"), true)]
    {
        let cluster = builder.nodes(2).flag("--zones=1").start();
        let file = cluster.dir().join("labels.nt");
        std::fs::write(&file, &triples).unwrap();
        assert!(
            hexad_tests::hexad()
                .args(["load", "-q", "--endpoint", cluster.url(1)])
                .arg(&file)
                .status()
                .unwrap()
                .success()
        );
        for (columns, order) in
            [("*", "ORDER BY ?l"), ("?l", "ORDER BY DESC(?l)"), ("?s", "ORDER BY DESC(?s) ?l"), ("?s", "")]
        {
            let query = format!("SELECT {columns} {{ ?s <urn:label> ?l }} {order}");
            let whole = lines(&cluster, 1, &format!("{query} OFFSET 0"));
            for (offset, limit) in [(0, 10), (2_500, 40), (10_500, 30), (13_990, 30), (20_000, 5)] {
                let page = lines(&cluster, 2, &format!("{query} LIMIT {limit} OFFSET {offset}"));
                assert!(page.iter().eq(whole.iter().skip(offset).take(limit)), "{query} at {offset}");
            }
            if !is_scrambled {
                let request = cluster.query_request(1, &format!("{query} LIMIT 10 OFFSET 10500"));
                let stages = request.parameter("explain", "analyze").send().ok().json()["stages"].clone();
                let last = stages.as_array().unwrap().last().unwrap();
                assert!(last["actual_rows"].as_u64().unwrap() < 4_000, "{stages}");
            }
        }
    }
}

#[test]
fn a_first_page_of_few_distinct_rows_among_many_needs_no_offset() {
    let cluster = Cluster::start(3);
    let links = (0..4000).flat_map(|n| {
        (0..if n == 7 { 900 } else { 1 })
            .map(move |k| format!("<s{n}> <cites> <s{}> . ", (n * 7919 + k * 13) % 4000))
    });
    cluster.update(1, &format!("INSERT DATA {{ {} }}", String::from_iter(links))).ok();
    let query = "SELECT DISTINCT ?a { ?b <cites> ?a, ?c FILTER(STR(?c) <= STR(?a)) } LIMIT 500";
    assert!(lines(&cluster, 1, query) == lines(&cluster, 2, &format!("{query} OFFSET 0")));
}

/// Inserts many triples, and waits until the replicas have caught up.
fn load(cluster: &Cluster, triples: impl Iterator<Item = String>) {
    for part in Vec::from_iter(triples).chunks(20_000) {
        let update = format!("INSERT DATA {{ {} }}", part.concat());
        Request::send_until_admitted(|| cluster.update_request(1, &update)).ok();
    }
    for node in cluster.ids() {
        Request::send_until_admitted(|| cluster.query_request(node, "SELECT (COUNT(*) AS ?n) { ?s ?p ?o }"))
            .ok();
    }
}

/// There are fewer studies than a page has rows, and each has thousands of samples, of which a filter leaves few.
#[test]
fn a_first_page_of_few_subjects_needs_no_offset() {
    let cluster = Cluster::builder().nodes(3).flag("--shards=6").start();
    let studies = (0..20).map(|n| format!("<study{n}> <kind> <Study> . "));
    let samples = (0..100_000)
        .map(|n| format!("<study{}> <sample> <s{n}> . <s{n}> <donor> <d{}> . ", n % 20, n * 31 % 50_000));
    let consents = (0..50_000).filter(|n| n % 101 != 0).map(|n| format!("<d{n}> <consent> 1 . "));
    load(&cluster, studies.chain(samples).chain(consents));
    let query = "SELECT ?study ?d ?s { ?study <kind> <Study> ; <sample> ?s . ?s <donor> ?d FILTER NOT EXISTS { ?d <consent> ?c } }";
    let whole = sorted(lines(&cluster, 1, query));
    let mut rows = lines(&cluster, 2, &format!("{query} LIMIT 100"));
    rows.extend(lines(&cluster, 3, &format!("{query} LIMIT 1000 OFFSET 100")));
    assert!(whole.len() > 900 && sorted(rows) == whole);
}

/// No variable is a subject in both arms, and the rows cannot come in the order of both ends.
#[test]
fn a_first_page_of_a_union_needs_no_offset() {
    const COUNT: usize = 60_000;
    let cluster = Cluster::builder().nodes(2).flag("--zones=1").start();
    load(&cluster, (0..COUNT).map(|n| format!("<s{n}> <cites> <s{}> . ", n * 7919 % COUNT)));
    for end in ["?a", "?c"] {
        let query =
            format!("SELECT {end} {{ {{ ?a <cites> ?b . ?b <cites> ?c }} UNION {{ ?x <absent> ?y }} }}");
        let mut rows = lines(&cluster, 1, &format!("{query} LIMIT 100"));
        rows.extend(lines(&cluster, 2, &format!("{query} LIMIT {COUNT} OFFSET 100")));
        assert!(sorted(rows) == sorted(lines(&cluster, 1, &query)), "{query}");
    }
}

#[test]
fn an_offset_under_a_key_that_differs_between_runs_is_refused() {
    let cluster = start(Cluster::builder(), 100);
    cluster.update(1, "INSERT { GRAPH <g> { ?s ?p ?o } } WHERE { ?s ?p ?o }").ok();
    for query in [
        "SELECT * { ?s <digit> ?d BIND(BNODE(STR(?s)) AS ?b) ?s <kind> ?k } ORDER BY ?b ?s",
        "SELECT * { GRAPH ?g { SELECT ?s (BNODE() AS ?b) { ?s <digit> ?d } } } ORDER BY ?b ?s",
        "SELECT ?s { ?s <digit> ?d OPTIONAL { ?s <kind> ?k BIND(BNODE() AS ?b) } } ORDER BY COALESCE(?b, ?s)",
        "SELECT (COUNT(*) AS ?n) { ?s <digit> ?d } GROUP BY (BNODE() AS ?b) ORDER BY ?b",
        "SELECT ?s (MIN(RAND()) AS ?r) { ?s <digit> ?d } GROUP BY ?s ORDER BY DESC(?r)",
        "SELECT ?s { ?s <digit> ?d } ORDER BY ?d RAND()",
        "SELECT ?s { ?s <digit> ?d BIND(UUID() AS ?u) BIND(STR(?u) AS ?t) } ORDER BY ?t",
        "SELECT ?s { ?s <digit> ?d } ORDER BY EXISTS { ?s <kind> ?k FILTER(RAND() < 0.5) }",
        "SELECT * { SELECT ?s { ?s <digit> ?d } ORDER BY STRUUID() LIMIT 50 }",
        "CONSTRUCT { ?s <is> ?d } { ?s <digit> ?d } ORDER BY RAND()",
    ] {
        let refusal = cluster.query(1, &format!("{query} LIMIT 10 OFFSET 10"));
        assert!(
            refusal.status == 400 && refusal.text().contains("ORDER BY MD5("),
            "{query}: {}",
            refusal.text()
        );
        for sample in ["LIMIT 10", "LIMIT 10 OFFSET 0"] {
            assert_eq!(lines(&cluster, 1, &format!("{query} {sample}")).len(), 10, "{query} {sample}");
        }
    }
    for query in [
        "SELECT ?s { ?s <digit> ?d } ORDER BY MD5(CONCAT('any seed', STR(?s)))",
        "SELECT ?s { ?s <digit> ?d } ORDER BY (YEAR(NOW()) - ?d)",
        "SELECT ?t { ?s <next> ?t BIND(BNODE() AS ?b) } GROUP BY ?t ORDER BY COUNT(?b)",
        "SELECT ?s { ?s <digit> ?d BIND(RAND() AS ?unused) } ORDER BY ?d",
    ] {
        assert_pages_make_the_answer(&cluster, query, "");
    }
}

/// Finding the first rows in several evaluations would give them several nodes.
#[test]
fn the_rows_of_a_page_share_a_new_blank_node_that_is_joined() {
    let cluster = start(Cluster::builder(), 6_000);
    let query = "SELECT ?b ?s { { BIND(BNODE() AS ?b) } ?s <next> ?t FILTER(MD5(STR(?s)) < '4') } LIMIT 50";
    let rows = cluster.select(1, query);
    assert!(rows.len() == 50 && rows.iter().all(|row| row[0] == rows[0][0]), "{rows:?}");
}

#[test]
fn order_any_lets_a_limit_take_any_rows() {
    let cluster = start(Cluster::builder(), 6_000);
    let query = "SELECT ?s ?t { ?s <next> ?t } LIMIT 10";
    let stages =
        |request: Request| request.parameter("explain", "analyze").send().ok().json()["stages"].to_string();
    let form =
        |body: String| cluster.request(1, "POST", "/sparql").body("application/x-www-form-urlencoded", body);
    // The first fills the cache of plans, and a long query has no place in it.
    for text in [query.into(), format!("{query} #{}", "x".repeat(5_000))] {
        let request = || cluster.tsv_request(1, &text);
        let is_sorted =
            |request: Request| stages(request.header("Accept", "application/json")).contains("top 10");
        assert!(is_sorted(cluster.query_request(1, &text)));
        assert!(!is_sorted(cluster.query_request(1, &text).parameter("order", "any")));
        assert!(!is_sorted(form(format!("order=any&query={text}"))));
        assert!(is_sorted(cluster.query_request(1, &text)));
        assert_eq!(request().parameter("order", "any").send().ok().rows().len(), 10);
    }
    // An `OFFSET` still asks for a page.
    let first = cluster.tsv_request(2, &format!("{query} OFFSET 0")).parameter("order", "any").send().ok();
    assert_eq!(first.rows(), cluster.select(1, query));

    let command = ["query", "--endpoint", cluster.url(1), "--order", "any", "--explain", "analyze", query];
    let output = hexad_tests::hexad().args(command).output().unwrap();
    assert!(output.status.success() && !String::from_utf8_lossy(&output.stdout).contains("top 10"));
    assert_eq!(cluster.query_request(1, query).parameter("order", "desc").send().status, 400);
    assert_eq!(cluster.update_request(1, "CLEAR ALL").parameter("order", "any").send().status, 400);
}
