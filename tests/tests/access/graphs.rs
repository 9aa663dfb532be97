//! Tokens that are limited to graphs, or in time. Random queries and updates are among the differential tests.

use std::process::Output;

use hexad_log::SizeBound;
use hexad_model::Term;
use hexad_node::load::WriteLoad;
use hexad_tests::{Builder, Cluster, Reply, Request, wait_until};

use crate::{locked, with};

const OWN: &str =
    "GRAPH <urn:lab:1> { <urn:a> <urn:p> <urn:b> } GRAPH <urn:public> { <urn:b> <urn:p> <urn:c> }";
const HIDDEN: &str =
    "<urn:c> <urn:p> <urn:secret> GRAPH <urn:donors> { <urn:c> <urn:p> <urn:secret>, 'secret' }";
const CURATOR: &str = "--role=write --read-graph=urn:public --read-graph=urn:lab:* --write-graph=urn:lab:*";
const TRIPLE: &str = "<urn:s> <urn:p> <urn:o> .";

struct Site {
    cluster: Cluster,
    admin: String,
}

impl Site {
    fn start(change: impl FnOnce(Builder) -> Builder) -> Self {
        let (builder, admin) = locked();
        let site = Self { cluster: change(builder).start(), admin };
        site.insert(OWN);
        site
    }

    fn hexad(&self, token: &str, command: &str) -> Output {
        self.cluster.hexad(&Vec::from_iter(command.split(' ').chain(["--token", token])))
    }

    fn token(&self, name: &str, flags: &str) -> String {
        let output = self.hexad(&self.admin, &format!("token create {name} {flags}"));
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stdout).unwrap().trim().to_owned()
    }

    fn insert(&self, data: &str) {
        self.update(&self.admin, &format!("INSERT DATA {{ {data} }}")).ok();
    }

    fn update(&self, token: &str, text: &str) -> Reply {
        with(token, self.cluster.update_request(2, text)).send()
    }

    fn select(&self, token: &str, node: u32, text: &str) -> String {
        let request = || {
            with(token, self.cluster.query_request(node, text)).header("Accept", "text/tab-separated-values")
        };
        Request::send_until_admitted(request).ok().rows().concat().join(" ")
    }

    /// Each graph with its number of triples.
    fn sizes(&self, token: &str) -> String {
        let pattern = "{ ?s ?p ?o BIND(0 AS ?g) } UNION { GRAPH ?g { ?s ?p ?o } }";
        self.select(token, 3, &format!("SELECT ?g (COUNT(*) AS ?n) {{ {pattern} }} GROUP BY ?g ORDER BY ?g"))
    }

    fn store(&self, token: &str, method: &str, graph: &str) -> Request {
        with(token, self.cluster.request(1, method, &format!("/store?{graph}")))
    }

    /// Gives the complaint, if it fails.
    fn load(&self, token: &str, flags: &str, triples: usize) -> Result<(), String> {
        let file = self.cluster.dir().join("input.nt");
        std::fs::write(
            &file,
            String::from_iter((0..triples).map(|n| format!("<urn:s{n}> <urn:p> <urn:o> .\n"))),
        )
        .unwrap();
        let output = self.hexad(token, &format!("load {flags} {}", file.display()));
        if output.status.success() { Ok(()) } else { Err(String::from_utf8_lossy(&output.stderr).into()) }
    }
}

#[test]
fn no_reply_changes_when_hidden_graphs_are_filled() {
    let site = Site::start(|builder| builder.set("http.services", "['http://127.0.0.1:{port}/sparql']"));
    let (cluster, token) = (&site.cluster, site.token("curator", CURATOR));
    let service = format!("SELECT * {{ SERVICE SILENT <{}/sparql> {{ ?s ?p ?o }} }}", cluster.url(1));
    let queries = [
        "SELECT * { ?s ?p ?o }",
        "SELECT * { GRAPH ?g {} }",
        "SELECT (COUNT(*) AS ?n) { GRAPH ?g { ?s <urn:p> ?o . ?s ?q ?x } }",
        "SELECT * { GRAPH <urn:donors> { ?s ?p 'secret' } }",
        "SELECT * FROM <urn:donors> FROM NAMED <urn:donors> { { ?s ?p ?o } UNION { GRAPH ?g { ?s <urn:p>* ?o } } }",
        "SELECT * { <urn:a> <urn:p>+ ?o }",
        "SELECT * { ?s <urn:p>? ?o }",
        "DESCRIBE <urn:c>",
        &service,
    ];
    let mut paths = Vec::from(
        [
            "/sparql",
            "/.well-known/void",
            "/.well-known/void?union-default-graph=true",
            "/store?default",
            "/store?graph=urn:donors",
            "/store?graph=urn:donors&stream=true",
            "/store?graph=urn:donors&explain=plan",
            "/store?graph=urn:public",
            "/store?graph=urn:public&explain=analyze",
            "/metrics",
            "/admin/cluster",
        ]
        .map(|path| (path.to_owned(), None)),
    );
    for option in [
        "union-default-graph=false",
        "union-default-graph=true",
        "stream=true",
        "explain=plan",
        "explain=analyze",
        "timing=true",
    ] {
        paths.extend(queries.map(|query| (format!("/sparql?{option}"), Some(query))));
    }
    let observe = |(path, query): &(String, Option<&str>)| {
        let request = |token| {
            with(
                token,
                query.iter().fold(cluster.request(1, "GET", path), |it, query| it.parameter("query", query)),
            )
        };
        // This leaves its plan, statistics, paths and texts in the caches.
        request(&site.admin).send();
        let reply = Request::send_until_admitted(|| {
            request(&token).header("Accept", "text/csv, application/n-triples")
        });
        let commit = format!("\"commit\":{}", reply.header("Hexad-Commit").unwrap_or_default());
        assert_eq!(reply.header("Server-Timing"), None, "{path}");
        let text = reply.text().replace(&commit, "");
        let mut words = Vec::from_iter(text.split_whitespace().filter(|it| !it.starts_with("_:")));
        words.sort_unstable();
        format!("{path} {query:?}: {} {:?} {words:?}", reply.status, reply.header("ETag"))
    };
    let before = Vec::from_iter(paths.iter().map(observe));
    assert!(before.iter().filter(|it| it.contains(": 200 ")).count() >= 5 * queries.len() + 6, "{before:#?}");
    assert!(!before.concat().contains("estimated_rows"));
    site.insert(HIDDEN);
    paths.iter().zip(before).for_each(|(path, before)| assert_eq!(observe(path), before));
    for command in ["dump", "token list", &format!("backup {}/backup", cluster.dir().display())] {
        assert!(String::from_utf8_lossy(&site.hexad(&token, command).stderr).contains("403"), "{command}");
    }
}

#[test]
fn a_write_outside_its_graphs_is_forbidden_and_changes_nothing() {
    let site = Site::start(|builder| builder);
    site.insert(HIDDEN);
    let (token, before) = (site.token("curator", CURATOR), site.sizes(&site.admin));
    for update in [
        "INSERT DATA { <urn:s> <urn:p> 1 }",
        "DELETE DATA { GRAPH <urn:nowhere> { <urn:s> <urn:p> 1 } }",
        "WITH <urn:donors> DELETE { ?s ?p ?o } WHERE { ?s ?p ?o }",
        "DELETE WHERE { GRAPH ?g { ?s ?p ?o } }",
        "INSERT { GRAPH ?g { <urn:s> <urn:p> 1 } } WHERE { BIND(IRI('urn:donors') AS ?g) }",
        "INSERT { GRAPH ?g { <urn:s> <urn:p> 1 } } WHERE { BIND(BNODE() AS ?g) }",
        "DROP SILENT GRAPH <urn:donors>",
        "CLEAR DEFAULT",
        "DROP ALL",
        "CLEAR SILENT NAMED",
        "CREATE GRAPH <urn:donors>",
        "COPY <urn:lab:1> TO <urn:public>",
        "COPY DEFAULT TO <urn:lab:1>",
        "MOVE SILENT <urn:donors> TO <urn:lab:1>",
        "MOVE <urn:public> TO <urn:lab:1>",
        "LOAD SILENT <urn:document> INTO GRAPH <urn:donors>",
    ] {
        let reply =
            site.update(&token, &format!("INSERT DATA {{ GRAPH <urn:lab:2> {{ {TRIPLE} }} }} ; {update}"));
        assert_eq!(reply.status, 403, "{update}: {}", reply.text());
    }
    for graph in ["graph=urn:donors", "graph=urn:nowhere", "graph=urn:public", "default"] {
        for (method, body) in [("PUT", TRIPLE), ("PUT", " "), ("POST", TRIPLE), ("DELETE", "")] {
            let request = || site.store(&token, method, graph).body("text/turtle", body);
            assert_eq!([request(), request().header("If-Match", "*")].map(|it| it.send().status), [403; 2]);
        }
    }
    assert_eq!(site.store(&token, "POST", "").body("text/turtle", TRIPLE).send().status, 403);
    assert_eq!(site.update(&token, "COPY <urn:donors> TO <urn:lab:1>").status, 400);
    assert_eq!(site.sizes(&site.admin), before);

    site.update(&token, "COPY <urn:public> TO <urn:lab:2> ; MOVE <urn:lab:1> TO <urn:lab:3>").ok();
    assert_eq!(site.sizes(&token), "<urn:lab:2> 1 <urn:lab:3> 1 <urn:public> 1");
    site.update(&site.token("one", "--role=write --write-graph=urn:lab:2"), "DROP ALL").ok();
    assert_eq!(site.sizes(&token), "<urn:lab:3> 1 <urn:public> 1");
    site.update(&site.token("many", "--role=write --write-graph=urn:lab:*"), "DROP ALL").ok();
    assert_eq!(site.sizes(&site.admin), "<urn:donors> 2 <urn:public> 1 0 1");
}

#[test]
fn a_dataset_is_posted_in_one_commit_if_the_token_may_write_each_of_its_graphs() {
    let site = Site::start(|builder| builder.memory("128MiB"));
    let (token, before) = (site.token("curator", CURATOR), site.sizes(&site.admin));
    let post = |token: &str, syntax, text: &str| site.store(token, "POST", "").body(syntax, text).unhurried();
    let long = String::from_iter(
        (0..200_000).map(|n| format!("<urn:s{n}> <urn:p> <urn:o> <urn:lab:{}> .\n", 4 + n % 2)),
    );
    for own in ["<urn:s> <urn:p> <urn:o> <urn:lab:2> .\n", &long] {
        for (graph, status) in
            [("<urn:public>", 403), ("", 403), ("_:g", 400), ("<urn:x-arq:DefaultGraph>", 400)]
        {
            let reply =
                post(&token, "application/n-quads", &format!("{own}<urn:s> <urn:p> <urn:o> {graph} ."))
                    .send();
            assert_eq!(reply.status, status, "{graph}: {}", reply.text());
        }
    }
    let trig = format!("<urn:lab:2> {{ {TRIPLE} _:x <urn:p> 1 }} <urn:lab:3> {{ _:x <urn:p> 2 }}");
    assert_eq!(post(&token, "application/trig", &trig).header("If-None-Match", "*").send().status, 400);
    assert_eq!(site.sizes(&site.admin), before);

    let keyed = || post(&token, "application/trig", &trig).header("Idempotency-Key", "nanopub").send();
    let (first, again) = (keyed(), keyed());
    assert_eq!((first.status, first.header("Location"), first.commit()), (204, None, again.commit()));
    assert_eq!(
        post(&token, "application/n-quads", &long).send().ok().header("Hexad-Inserts"),
        Some("200000")
    );
    let json = r#"[{"@id": "urn:lab:6", "@graph": {"urn:p": 1}}, {"urn:p": 1}]"#;
    post(&site.admin, "application/ld+json", json).send().ok();
    assert_eq!(
        site.sizes(&site.admin),
        "<urn:lab:1> 1 <urn:lab:2> 2 <urn:lab:3> 1 <urn:lab:4> 100000 <urn:lab:5> 100000 <urn:lab:6> 1 <urn:public> 1 0 1"
    );
}

#[test]
fn a_graph_that_it_may_only_write_shows_nothing_and_keeps_its_guards() {
    let site = Site::start(|builder| builder);
    site.insert(HIDDEN);
    let token = site.token("clinic", "--role=write --read-graph=urn:public --write-graph=urn:donors*");
    for graph in ["urn:donors", "urn:donors2"] {
        let store = |method| site.store(&token, method, &format!("graph={graph}"));
        assert_eq!(store("PUT").header("If-None-Match", "*").body("text/turtle", TRIPLE).send().status, 403);
        assert_eq!(store("PUT").body("text/turtle", " ").send().status, 403);
        assert_eq!(site.update(&token, &format!("MOVE <{graph}> TO <urn:donors3>")).status, 403);
        let lost_refill = format!("DROP GRAPH <{graph}> ; LOAD SILENT <urn:document> INTO GRAPH <{graph}>");
        assert_eq!(site.update(&token, &lost_refill).status, 400);
        assert!(
            site.load(&token, &format!("--replace --graph={graph}"), 1)
                .unwrap_err()
                .contains("--allow-shrink")
        );
        assert_eq!(store("POST").body("text/turtle", TRIPLE).send().status, 204);
        assert_eq!(store("GET").send().status, 404);
        site.update(
            &token,
            &format!("DELETE WHERE {{ GRAPH <{graph}> {{ ?s ?p ?o }} }} ; CREATE GRAPH <{graph}>"),
        )
        .ok();
    }
    assert_eq!(site.store(&token, "DELETE", "graph=urn:donors3").send().status, 204);
    assert!(site.sizes(&site.admin).starts_with("<urn:donors> 3 <urn:donors2> 1 <urn:lab:1>"));
}

#[test]
fn a_graph_that_it_may_only_write_is_a_missing_source_even_if_the_update_writes_to_it() {
    let site = Site::start(|builder| builder);
    site.insert("GRAPH <urn:genes> { <urn:s> <urn:p> 1 } GRAPH <urn:lab> { <urn:s> <urn:keep> true }");
    let token = site
        .token("lab", "--role=write --read-graph=urn:genes --write-graph=urn:genes --write-graph=urn:lab");
    let (delete, fill) =
        ("DELETE { GRAPH <urn:genes> { ?s ?p ?o } }", "{ GRAPH <urn:lab> { <urn:s> <urn:keep> true } }");
    let clause = "WHERE { GRAPH <urn:genes> { ?s ?p ?o } FILTER NOT EXISTS { GRAPH <urn:lab> { ?s <urn:keep> true } } }";
    for text in
        [format!("INSERT DATA {fill} ; {delete} {clause}"), format!("{delete} INSERT {fill} {clause}")]
    {
        assert_eq!(site.update(&token, &text).status, 400, "{text}");
    }
}

#[test]
fn a_load_keeps_to_the_tokens_graphs_and_sees_no_dictionary() {
    let site = Site::start(|builder| builder);
    let curator = site.token("curator", CURATOR);
    let pipeline =
        site.token("pipeline", "--role=write --read-graph=* --read-graph=default --write-graph=urn:lab:*");
    for (token, triples) in [(&curator, 1), (&pipeline, 2), (&curator, 2_000), (&pipeline, 20_000)] {
        assert!(site.load(token, "--graph=urn:public", triples).unwrap_err().contains("403"));
        site.load(token, "--replace --graph=urn:lab:1", triples).unwrap();
        assert_eq!(site.sizes(&site.admin), format!("<urn:lab:1> {triples} <urn:public> 1"));
    }
    assert!(site.load(&curator, "--graph=urn:lab:2", 20_000).unwrap_err().contains("/store?graph="));
    use hexad_node::load::{Call, IdsOf, ListStaged};
    for path in [IdsOf::PATH, ListStaged::PATH, hexad_log::LoadRecord::PATH] {
        let request =
            site.cluster.request(1, "POST", &format!("/confined{path}")).header("hexad-graph", "urn:lab:1");
        assert_eq!(with(&curator, request).send().status, 403, "{path}");
    }
}

#[test]
fn limits_are_listed_and_outlast_a_restart_and_a_recovery() {
    let site = Site::start(|builder| builder);
    let (cluster, admin) = (&site.cluster, &site.admin);
    for (flags, complaint) in [
        ("--role=admin --read-graph=urn:a", "give the write role"),
        ("--role=read --write-graph=urn:a", "give the write role"),
        ("--role=read --read-graph=", "absolute IRI"),
        ("--role=read --expires=30", "30d"),
    ] {
        let output = site.hexad(admin, &format!("token create bad {flags}"));
        assert!(String::from_utf8_lossy(&output.stderr).contains(complaint), "{output:?}");
    }
    for path in ["tokens/bad?role=read&read-graph=urn:a", "limited-tokens/bad?role=read&read_graph=urn:a"] {
        assert_eq!(with(admin, cluster.request(1, "POST", &format!("/admin/{path}"))).send().status, 400);
    }
    let reader =
        site.token("reader", "--role=write --read-graph=urn:lab:* --read-graph=urn:x#&y --expires=30d");
    let brief = site.token("brief", "--role=admin --expires=1s");
    let list = String::from_utf8(site.hexad(admin, "token list").stdout).unwrap();
    let list = Vec::from_iter(list.split_whitespace()).join(" ");
    assert!(
        list.contains("reader ┆ write ┆ urn:x#&y urn:lab:* ┆ none ┆ 2") && !list.contains("bad"),
        "{list}"
    );
    let has_expired = || with(&brief, cluster.query_request(3, "ASK {}")).send().text().contains("expired");
    wait_until("the token has expired", has_expired);
    for recovers in [false, true] {
        cluster.down();
        if recovers {
            let output = cluster.hexad(&["recover", "--dir", cluster.dir().to_str().unwrap()]);
            assert!(output.status.success(), "{output:?}");
        }
        cluster.up();
        assert!(has_expired());
        assert_eq!(site.sizes(&reader), "<urn:lab:1> 1");
        assert_eq!(site.update(&reader, "DROP GRAPH <urn:lab:1>").status, 403);
    }
}

#[test]
fn a_prefix_finds_its_graphs_among_100_000_on_the_smallest_nodes() {
    let site = Site::start(|builder| builder.memory("128MiB"));
    let file = site.cluster.dir().join("donors.nq");
    let quad = |n: usize| {
        format!("<urn:d{n}> <urn:site> \"{0}\" <http://example.org/site/{0}/donor/{n}> .\n", n % 4)
    };
    std::fs::write(&file, String::from_iter((0..100_000).map(quad))).unwrap();
    assert!(site.hexad(&site.admin, &format!("load {}", file.display())).status.success());
    let count = "SELECT (COUNT(DISTINCT ?g) AS ?n) (COUNT(DISTINCT ?o) AS ?sites) { GRAPH ?g { ?s ?p ?o } }";
    let all = site.token("all", "--role=read --read-graph=http://example.org/site/*");
    let one = site.token("one", "--role=write --write-graph=http://example.org/site/2/*");
    for node in [1, 2, 3, 1] {
        assert_eq!([site.select(&all, node, count), site.select(&one, node, count)], ["100000 4", "25000 1"]);
    }
    // So many rows are tested against a bitmap, which is filled by a scan of its own. This token's graphs are not yet judged.
    let donors = String::from_iter((0..20_000).map(|n| format!("<urn:d{n}> ")));
    let query = format!("SELECT (COUNT(*) AS ?n) {{ VALUES ?s {{ {donors} }} ?s <urn:site> '2' }}");
    let token = site.token("some", "--role=read --read-graph=http://example.org/site/2/donor/1*");
    let request = || with(&token, site.cluster.query_request(1, &query)).parameter("format", "tsv");
    let reply = Request::send_until_admitted(|| request().parameter("union-default-graph", "true"));
    let visible = (0..20_000).filter(|n| n % 4 == 2 && n.to_string().starts_with('1')).count();
    assert_eq!(reply.ok().rows(), [[visible.to_string()]]);
    site.update(&one, "INSERT DATA { GRAPH <http://example.org/site/2/new> { [] <urn:site> '2' } }").ok();
    assert_eq!(site.select(&one, 1, count), "25001 1");
    site.update(
        &site.token("few", "--role=write --write-graph=http://example.org/site/2/donor/99*"),
        "DROP NAMED",
    )
    .ok();
    let dropped = (0..100_000).filter(|n| n % 4 == 2 && n.to_string().starts_with("99")).count();
    assert_eq!(site.select(&all, 1, count), format!("{} 4", 100_001 - dropped));
    assert!((1..=3).all(|node| site.cluster.resident_mib(node) <= 128));
}

#[test]
fn a_search_neither_finds_nor_is_ranked_by_hidden_graphs() {
    let site = Site::start(|builder| builder.set("scramble_plans", "true"));
    site.insert("GRAPH <urn:public> { <urn:b> <urn:p> 'open secret' }");
    let token = site.token("curator", CURATOR);
    let search = "(?s ?score ?literal) <http://jena.apache.org/text#query> ('secret' 1)";
    let queries = [
        format!("SELECT ?s ?score FROM <urn:public> FROM <urn:donors> {{ {search} }}"),
        format!("SELECT ?s ?score {{ {{ {search} }} UNION {{ GRAPH ?g {{ {search} }} }} }}"),
    ];
    for hidden in ["", HIDDEN] {
        site.insert(hidden);
        for query in queries.iter().cycle().take(40) {
            assert_eq!(site.select(&token, 1, query), "<urn:b> 0.600000", "{query}");
        }
    }
    assert_eq!(site.select(&site.admin, 1, &queries[0]), "<urn:c> 1.000000");
}

#[test]
fn the_calls_of_a_small_load_tell_nothing_of_hidden_graphs() {
    let (builder, admin) = locked();
    let site = Site { cluster: builder.flag("--shards=4").start(), admin };
    let file = site.cluster.dir().join("hidden.nq");
    let quad = |n| format!("<http://secret/{}/{n}> <urn:p> <urn:o> <urn:donors:{}> .\n", n % 3, n % 2);
    std::fs::write(&file, String::from_iter((0..60_000).map(quad))).unwrap();
    let with_file = |command| {
        let output = site.hexad(&site.admin, &format!("{command} {}", file.display()));
        assert!(output.status.success(), "{output:?}");
    };
    with_file("cluster bands");
    site.insert(OWN);
    let curator = site.token("curator", CURATOR);
    let call = |path: &str, body: Vec<u8>| {
        let request = with(&curator, site.cluster.request(1, "POST", &format!("/confined/load/{path}")));
        request.header("Hexad-Graph", "urn:lab:1").body("application/octet-stream", body).send()
    };
    site.insert("GRAPH <urn:lab:1> { <urn:a> <urn:p> 2 }");
    // A bound names a position in the log, which is not a commit's number.
    let ready = site.cluster.request(2, "GET", "/ready").send().ok().text();
    let snapshot = serde_json::from_str::<serde_json::Value>(&ready).unwrap()["commit"].as_u64().unwrap();
    with_file("load");
    let replace = |triples_max: u64| {
        let load = WriteLoad {
            key: triples_max.into(),
            replaced_graph: Some(Term::iri("urn:lab:1")),
            bound: Some(SizeBound { snapshot, triples: 2, triples_max }),
            terms: vec![Term::iri("urn:lab:1")],
            quads: vec![([0; 3], Some(0))],
        };
        call("write-load", postcard::to_stdvec(&load).unwrap()).status
    };
    let has_bands = String::from_utf8_lossy(&call("named-layout", vec![0]).ok().body).contains("secret");
    assert_eq!((has_bands, replace(1), replace(2)), (false, 409, 200));
}

#[test]
fn writes_to_a_hidden_graph_do_not_conflict_with_a_read_of_it() {
    let site = Site::start(|builder| builder);
    let curator = site.token("curator", CURATOR);
    let numbers = String::from_iter((0..400).map(|n| format!("{n} ")));
    let slow = format!(
        "VALUES ?a {{ {numbers} }} VALUES ?b {{ {numbers} }} FILTER(MD5(CONCAT(STR(?a), STR(?b))) = '')"
    );
    let probe = format!(
        "INSERT {{ GRAPH <urn:lab:1> {{ {TRIPLE} }} }} WHERE {{ {{ {slow} }} UNION {{ {HIDDEN} }} }}"
    );
    std::thread::scope(|scope| {
        let probing = scope.spawn(|| site.update(&curator, &probe).status);
        while !probing.is_finished() {
            site.insert(HIDDEN);
        }
        assert_eq!(probing.join().unwrap(), 204);
    });
}

#[test]
fn a_commit_of_many_graphs_does_not_tell_whether_a_hidden_graph_has_used_a_dropped_name() {
    let site = Site::start(|builder| builder);
    site.insert("GRAPH <urn:donors> { <urn:lab:ann> a <urn:Withdrawn> }");
    let curator = site.token("curator", CURATOR);
    let inserts =
        String::from_iter((0..1024).map(|it| format!("GRAPH <urn:lab:{it}> {{ <urn:s> <urn:p> 1 }}")));
    let drops = String::from_iter((0..1024).map(|it| format!("DROP SILENT GRAPH <urn:lab:{it}>;")));
    for update in [
        format!("DROP SILENT GRAPH <urn:lab:ann>; INSERT DATA {{ {inserts} }}"),
        format!("DROP SILENT GRAPH <urn:lab:bob>; INSERT DATA {{ {inserts} }}"),
        format!("{drops} DROP SILENT GRAPH <urn:lab:cy>"),
    ] {
        site.update(&curator, &update).ok();
        let log: serde_json::Value =
            serde_json::from_slice(&site.hexad(&curator, "log --json").stdout).unwrap();
        assert_eq!(log[0]["more_graphs"], true, "{update:.40}");
    }
}

#[test]
fn the_log_lists_a_drop_whether_or_not_a_hidden_graph_has_used_the_name() {
    let site = Site::start(|builder| builder);
    site.insert("GRAPH <urn:donors> { <urn:lab:ann> a <urn:Withdrawn> }");
    let curator = site.token("curator", CURATOR);
    for graph in ["urn:lab:ann", "urn:lab:bob"] {
        site.update(&curator, &format!("DROP SILENT GRAPH <{graph}>")).ok();
        let log = String::from_utf8(site.hexad(&curator, "log --json").stdout).unwrap();
        assert!(log.contains(graph), "{log}");
    }
}

#[test]
fn a_limited_tokens_joins_start_small_and_stop_early() {
    let site = Site::start(|builder| builder);
    let curator = site.token("curator", CURATOR);
    let patient =
        |n| format!("<urn:p{n}> <urn:status> \"active patient\" .\n<urn:p{n}> <urn:kind> <urn:human> .\n");
    let folder = tempfile::tempdir().unwrap();
    let file = folder.path().join("patients.nt");
    std::fs::write(&file, String::from_iter((0..100_000).map(patient))).unwrap();
    assert!(site.hexad(&site.admin, &format!("load --graph urn:lab:1 {}", file.display())).status.success());
    let pairs =
        "?a <urn:kind> ?k ; <urn:status> 'active patient' . ?b <urn:kind> ?k ; <urn:status> 'active patient'";
    for (rest, cells) in [(". ?m <urn:p> ?a . ?n <urn:p> ?b } }", 0), ("} } LIMIT 10", 20)] {
        let answer =
            site.select(&curator, 1, &format!("SELECT ?a ?b {{ GRAPH <urn:lab:1> {{ {pairs} {rest}"));
        assert_eq!(answer.split_whitespace().count(), cells);
    }
}

#[test]
fn with_a_prefix_a_read_of_any_graph_conflicts_only_with_writes_that_it_could_see() {
    let site = Site::start(|builder| builder);
    let curator = site.token("curator", CURATOR);
    let numbers = String::from_iter((0..300).map(|n| format!("{n} ")));
    let slow = format!(
        "VALUES ?a {{ {numbers} }} VALUES ?b {{ {numbers} }} FILTER(MD5(CONCAT(STR(?a), STR(?b))) = '')"
    );
    let probe = format!(
        "INSERT {{ GRAPH <urn:lab:1> {{ ?g <urn:seen> 1 }} }} WHERE {{ {{ {slow} }} UNION {{ GRAPH ?g {{ <urn:ann> a 1 }} }} }}"
    );
    let beside = |graph: &dyn Fn(usize) -> String, writes| {
        std::thread::scope(|scope| {
            let probing = scope.spawn(|| site.update(&curator, &probe));
            for n in (0..writes).take_while(|_| !probing.is_finished()) {
                site.insert(&format!("GRAPH <{}> {{ <urn:ann> a 1 }}", graph(n)));
            }
            probing.join().unwrap()
        })
    };
    assert_eq!(beside(&|n| format!("urn:hidden:{}", n % 3), usize::MAX).status, 204);

    let commit = beside(&|n| format!("urn:lab:new{n}"), 10).commit();
    let unseen = "SELECT ?g { GRAPH ?g { <urn:ann> a 1 } FILTER(STRSTARTS(STR(?g), 'urn:lab:')) \
                  FILTER NOT EXISTS { GRAPH <urn:lab:1> { ?g <urn:seen> 1 } } }";
    let request = site.cluster.query_request(1, unseen).parameter("at", &commit.to_string());
    let reply = with(&site.admin, request).header("Accept", "text/tab-separated-values").send();
    assert!(reply.ok().rows().is_empty());
}

#[test]
fn a_row_that_fails_under_a_limit_does_so_whatever_its_id() {
    let site = Site::start(|builder| builder);
    let curator = site.token("curator", CURATOR);
    let triples =
        |names: std::ops::Range<u32>| String::from_iter(names.map(|n| format!("<urn:n{n}> <urn:q> 1 . ")));
    site.insert(&format!("GRAPH <urn:donors> {{ {} }}", triples(0..4)));
    for names in [8..30_000, 0..8] {
        site.insert(&format!("GRAPH <urn:lab:1> {{ {} }}", triples(names)));
    }
    let long = "a".repeat(3000);
    for n in 0..8 {
        let filter = format!("STRLEN(REPLACE(IF(?s = <urn:n{n}>, '{long}', ''), 'a', '{long}')) >= 0");
        let pattern = format!("{{ GRAPH <urn:lab:1> {{ ?s <urn:q> ?o }} FILTER({filter}) }}");
        let statuses = [format!("SELECT * {pattern} LIMIT 1"), format!("ASK {pattern}")].map(|query| {
            Request::send_until_admitted(|| with(&curator, site.cluster.query_request(1, &query))).status
        });
        assert_eq!(statuses, [422; 2], "subject {n}");
    }
}

#[test]
fn a_refusal_for_a_missing_source_tells_nothing_of_hidden_graphs() {
    let site = Site::start(|builder| builder);
    let token = site.token(
        "feeder",
        "--role=write --read-graph=urn:lab:* --write-graph=urn:lab:* --write-graph=urn:donors",
    );
    let replies = || {
        [
            "LOAD SILENT <urn:typo> INTO GRAPH <urn:lab:2> ; DROP GRAPH <urn:donors>",
            "ADD <urn:lab:2> TO <urn:lab:3> ; DELETE DATA { GRAPH <urn:donors> { <urn:c> <urn:p> 'secret' } }",
            "CLEAR GRAPH <urn:donors> ; INSERT { GRAPH <urn:donors> { ?s ?p ?o } } WHERE { GRAPH ?g { ?s ?p ?o } }",
            "DELETE { GRAPH <urn:lab:1> { ?s ?p ?o } } WHERE { GRAPH <urn:lab:1> { ?s ?p ?o } MINUS { GRAPH <urn:donors> { ?o ?p [] } } }",
            "DROP ALL ; LOAD SILENT <urn:typo> INTO GRAPH <urn:lab:2>",
        ]
        .map(|text| site.update(&token, text))
        .map(|reply| (reply.status, reply.text()))
    };
    let without_hidden = replies();
    assert!(without_hidden.iter().all(|(_, text)| text.contains("allow-loss=true")), "{without_hidden:?}");
    site.insert(HIDDEN);
    assert_eq!(replies(), without_hidden);
}
