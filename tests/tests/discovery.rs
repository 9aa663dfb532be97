//! The schema, at `/.well-known/void`.

use hexad_tests::{Cluster, Reply};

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
