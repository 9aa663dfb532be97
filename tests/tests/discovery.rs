//! The schema, at `/.well-known/void`, and `/mcp`. `clients/mcp_client.py` has a real client for that.

use hexad_tests::{Cluster, Reply};
use serde_json::{Value, json};

/// As the SIB's sparql-llm asks.
const SCHEMA: &str = "PREFIX void: <http://rdfs.org/ns/void#> PREFIX ext: <http://ldf.fi/void-ext#>
    SELECT DISTINCT ?class ?property ?object ?datatype FROM <urn:void> {
      ?cp void:class ?class; void:propertyPartition ?pp . ?pp void:property ?property .
      OPTIONAL { { ?pp void:classPartition [ void:class ?object ] } UNION { ?pp ext:datatypePartition [ ext:datatype ?datatype ] } }
    } ORDER BY ?class ?property ?object ?datatype";
const DATA: &str = "PREFIX : <urn:> INSERT DATA { :s a :Sample; :from :d; :volume 1.5
    GRAPH :donors { :d a :Donor; :allele :a } GRAPH :open { :a a :Allele; rdfs:label 'CYP2D6*4' . :b rdfs:label 'CYP2D6*41' } }";

fn void(cluster: &Cluster, parameters: &str) -> Reply {
    cluster.request(1, "GET", &format!("/.well-known/void?{parameters}")).send()
}

fn rows(cluster: &Cluster, description: Reply, query: &str) -> Vec<String> {
    cluster.request(1, "PUT", "/store?graph=urn:void").body("text/turtle", description.ok().body).send().ok();
    let short = |term: &String| term.rsplit([':', '#']).next().unwrap().trim_end_matches('>').to_owned();
    let rows = cluster.select(1, query);
    cluster.update(1, "DROP GRAPH <urn:void>").ok();
    rows.iter()
        .map(|row| Vec::from_iter(row.iter().filter(|it| !it.is_empty()).map(short)).join(" "))
        .collect()
}

#[test]
fn the_schema_has_each_graph_and_what_each_class_leads_to_as_far_as_a_token_may_read() {
    let (builder, admin) = Cluster::builder().nodes(3).flag("--shards=4").asking_for_tokens();
    let mut cluster = builder.start();
    cluster.token = Some(admin.clone());
    let commit = cluster.update(1, DATA).ok().commit();
    let all = [
        "Allele type",
        "Allele label string",
        "Donor type",
        "Donor allele Allele",
        "Sample type",
        "Sample from Donor",
        "Sample volume decimal",
    ];
    assert_eq!(rows(&cluster, void(&cluster, ""), SCHEMA), all);
    assert_eq!(rows(&cluster, void(&cluster, "graph=urn:donors"), SCHEMA), ["Donor type", "Donor allele"]);
    let graphs = "PREFIX : <http://rdfs.org/ns/void#> PREFIX sd: <http://www.w3.org/ns/sparql-service-description#>
        SELECT ?g ?n ?class FROM <urn:void> { [] sd:name ?g; sd:graph [ :triples ?n; :classPartition/:class ?class ] } ORDER BY ?g";
    assert_eq!(rows(&cluster, void(&cluster, ""), graphs), ["donors 2 Donor", "open 3 Allele"]);

    let made = cluster.hexad(&[
        "token",
        "create",
        "t",
        "--role=read",
        "--read-graph=default",
        "--endpoint",
        cluster.url(1),
    ]);
    cluster.token = Some(String::from_utf8(made.stdout).unwrap().trim().into());
    let text = void(&cluster, "").ok().text();
    assert!(text.contains("Sample") && !text.contains("onor") && !text.contains("Allele"), "{text}");
    assert_eq!(void(&cluster, "graph=urn:donors").status, 404);
    cluster.token = Some(admin);
    cluster.update(1, "CLEAR ALL").ok();
    assert_eq!(rows(&cluster, void(&cluster, &format!("at={commit}")), SCHEMA), all);
}

#[test]
fn a_large_store_is_sampled_and_its_rare_classes_and_properties_are_still_seen() {
    let cluster = Cluster::builder().nodes(1).memory("1GiB").start();
    let file = cluster.dir().join("large.ttl");
    let common = String::from_iter((0..510_000).map(|n| format!(":s{n} a :Common; :size {n} .\n")));
    std::fs::write(
        &file,
        format!("PREFIX : <urn:> {common} :s400000 :rare :r . :r a :Rare; :size 'large' ."),
    )
    .unwrap();
    assert!(cluster.hexad(&["load", file.to_str().unwrap(), "--endpoint", cluster.url(1)]).status.success());
    for (parameters, is_sampled) in [("", true), ("exact=true", false)] {
        let reply = void(&cluster, parameters);
        assert_eq!(reply.header("hexad-warning").is_some_and(|it| it.contains("sample")), is_sampled);
        assert!(reply.text().contains("1020003"));
        assert_eq!(
            rows(&cluster, reply, SCHEMA),
            ["Common type", "Common rare Rare", "Common size integer", "Rare type", "Rare size string"]
        );
    }
}

fn call(cluster: &Cluster, tool: &str, arguments: Value) -> Reply {
    let message = json!({ "jsonrpc": "2.0", "id": 1, "method": "tools/call", "params": { "name": tool, "arguments": arguments } });
    let request = cluster.request(1, "POST", "/mcp").header("Accept", "application/json, text/event-stream");
    request.body("application/json", message.to_string()).send()
}

#[track_caller]
fn answer(cluster: &Cluster, tool: &str, arguments: Value) -> Value {
    let reply = call(cluster, tool, arguments).ok();
    let answer = reply.json()["result"]["structuredContent"].take();
    assert!(answer["commit"].is_u64() && answer["commit"] == reply.commit(), "{}", reply.text());
    answer
}

#[test]
fn a_model_only_reads_within_its_token_and_is_audited() {
    let (builder, admin) = Cluster::builder().nodes(1).set("http.audit_keep", "'1d'").asking_for_tokens();
    let mut cluster = builder.start();
    cluster.token = Some(admin.clone());
    cluster.update(1, DATA).ok();
    let everything = json!({ "query": "SELECT ?s { ?s a ?c } ORDER BY DESC(?s)" });
    for arguments in [
        json!({ "query": "CLEAR ALL" }),
        json!({ "query": "ASK {" }),
        json!({ "query": "ASK {}", "graph": "x" }),
        json!({}),
    ] {
        assert_eq!(call(&cluster, "query", arguments).ok().json()["result"]["isError"], true);
    }
    assert_eq!(
        answer(&cluster, "query", everything.clone())["rows"],
        json!([["<urn:s>"], ["<urn:d>"], ["<urn:a>"]])
    );
    assert_eq!(answer(&cluster, "query", json!({ "query": "ASK { ?s rdfs:label ?l }" }))["boolean"], true);
    assert_eq!(
        answer(&cluster, "query", json!({ "query": "DESCRIBE <urn:d>" }))["triples"]
            .as_array()
            .unwrap()
            .len(),
        2
    );
    let product = answer(
        &cluster,
        "query",
        json!({ "query": "SELECT ?a { ?a ?b ?c . ?d ?e ?f . ?g ?h ?i . ?j ?k ?l }" }),
    );
    assert_eq!((product["rows"].as_array().unwrap().len(), &product["is_cut"]), (1000, &json!(true)));

    let made = cluster.hexad(&[
        "token",
        "create",
        "model",
        "--role=read",
        "--read-graph=urn:open",
        "--endpoint",
        cluster.url(1),
    ]);
    cluster.token = Some(String::from_utf8(made.stdout).unwrap().trim().into());
    assert_eq!(answer(&cluster, "query", everything.clone())["rows"], json!([["<urn:a>"]]));
    assert_eq!(answer(&cluster, "schema", json!({}))["classes"].as_array().unwrap().len(), 1);
    let hits = answer(&cluster, "find", json!({ "name": "CYP2D6*4" }))["hits"].take();
    assert_eq!(
        json!([hits[0]["resource"], hits[0]["score"], hits[0]["class"], hits[1]]),
        json!(["<urn:a>", 1.0, "<urn:Allele>", null])
    );
    assert_eq!(answer(&cluster, "find", json!({ "name": "\" } ) OR cyp" }))["hits"], json!([]));
    cluster.token = None;
    assert_eq!(call(&cluster, "query", everything).status, 401);

    cluster.token = Some(admin);
    let audit =
        cluster.hexad(&["audit", "--json", "--user=model", "--graph=urn:open", "--endpoint", cluster.url(1)]);
    let audit = String::from_utf8(audit.stdout).unwrap();
    assert!(audit.matches("/mcp").count() == 4 && !audit.contains("\"commit\":null"), "{audit}");
}

#[test]
fn a_small_node_cuts_a_schema_with_very_many_links_and_says_so() {
    let cluster = Cluster::builder().nodes(1).memory("128MiB").start();
    let classes = String::from_iter((0..200).map(|n| format!(", :C{n}")));
    let properties = String::from_iter((0..40).map(|n| format!("; :p{n} 1")));
    cluster
        .update(1, &format!("PREFIX : <urn:> INSERT DATA {{ :a a :C {classes}; :link :a {properties} }}"))
        .ok();
    assert!(void(&cluster, "").ok().header("hexad-warning").unwrap().contains("cut"));
}

#[test]
fn no_stored_predicate_keeps_a_large_store_from_being_sampled() {
    let cluster = Cluster::builder().nodes(1).memory("1GiB").start();
    let numbers = Vec::from_iter((0..1000).map(|n| n.to_string())).join(",");
    let mut data = String::from_iter((0..1001).map(|n| format!("<urn:s{n}> <urn:p> {numbers} .\n")));
    let predicates = ["<http://jena.apache.org/text#query>", "<http://jena.apache.org/ARQ/list#member>"];
    data.extend(predicates.map(|predicate| format!("<urn:a> a {predicate}; {predicate} <urn:a> .\n")));
    let file = cluster.dir().join("data.ttl");
    std::fs::write(&file, data).unwrap();
    assert!(cluster.hexad(&["load", file.to_str().unwrap()]).status.success());
    let schema = answer(&cluster, "schema", json!({}));
    assert!(schema["remarks"].to_string().contains("sample"), "{schema}");
    for predicate in predicates {
        assert_eq!(
            schema["classes"][0]["properties"][predicate].as_array().map(Vec::len),
            Some(2),
            "{schema}"
        );
    }
}

#[test]
fn no_version_is_agreed_on_that_has_batches() {
    let cluster = Cluster::start(1);
    for (asked, agreed) in [("2025-03-26", "2024-11-05"), ("2025-06-18", "2025-06-18")] {
        let client = json!({ "protocolVersion": asked, "capabilities": {}, "clientInfo": { "name": "test", "version": "1" } });
        let message = json!({ "jsonrpc": "2.0", "id": 1, "method": "initialize", "params": client });
        let request =
            cluster.request(1, "POST", "/mcp").header("Accept", "application/json, text/event-stream");
        let reply = request.body("application/json", message.to_string()).send().ok();
        assert_eq!(reply.json()["result"]["protocolVersion"], agreed);
    }
}

#[test]
fn a_resource_with_many_labels_is_one_hit_and_an_unknown_class_is_an_error() {
    let cluster = Cluster::start(1);
    let labels = String::from_iter((0..200).map(|n| format!(", 'BRCA1'@x-l{n}")));
    let data = format!(
        "<urn:gene> a <urn:Gene>; <urn:label> 'BRCA1' {labels} . <urn:protein> <urn:label> 'BRCA1 protein'"
    );
    cluster.update(1, &format!("INSERT DATA {{ {data} }}")).ok();
    let found = answer(&cluster, "find", json!({ "name": "BRCA1" }));
    let resources = Vec::from_iter(found["hits"].as_array().unwrap().iter().map(|hit| &hit["resource"]));
    assert!(resources == ["<urn:gene>", "<urn:protein>"] && found["is_cut"] == false, "{found}");
    assert_eq!(answer(&cluster, "schema", json!({ "class": "urn:Gene" }))["classes"][0]["members"], 1);
    assert_eq!(call(&cluster, "schema", json!({ "class": "ex:Gene" })).json()["result"]["isError"], true);
}
