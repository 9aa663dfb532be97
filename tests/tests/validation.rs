//! `hexad validate` and `/shacl`. `clients/shacl.py` compares their verdicts with the W3C's and with pySHACL's.

use hexad_tests::{Cluster, Reply, Request};

const PREFIXES: &str = "PREFIX : <urn:> PREFIX sh: <http://www.w3.org/ns/shacl#> PREFIX xsd: <http://www.w3.org/2001/XMLSchema#>";
const CONSENT: &str =
    ":S sh:targetClass :Sample; sh:property [ sh:path :consent; sh:minCount 1; sh:datatype xsd:date ] .";

fn update(cluster: &Cluster, text: &str) -> u64 {
    cluster.update(1, &format!("{PREFIXES} {text}")).ok().commit()
}

fn validate(cluster: &Cluster, parameters: &str, shapes: &str) -> Reply {
    Request::send_until_admitted(|| {
        cluster
            .request(1, "POST", &format!("/shacl?{parameters}"))
            .body("text/turtle", format!("{PREFIXES} {shapes}"))
    })
}

#[track_caller]
fn results(reply: Reply) -> usize {
    let (reply, count) = (reply.ok(), |reply: &Reply| reply.text().matches("a sh:ValidationResult").count());
    assert_eq!(reply.header("hexad-conforms") == Some("true"), reply.text().contains("sh:conforms true"));
    count(&reply)
}

#[test]
fn a_release_is_published_only_once_it_conforms() {
    let cluster = Cluster::builder().nodes(3).flag("--shards=4").start();
    let file = cluster.dir().join("shapes.ttl");
    std::fs::write(&file, format!("{PREFIXES} {CONSENT}")).unwrap();
    let run = |args: &[&str]| {
        let start = ["validate", "--endpoint", cluster.url(2), "--shapes", file.to_str().unwrap()];
        let output = cluster.hexad(&[&start, args].concat());
        (output.status.code().unwrap(), String::from_utf8(output.stdout).unwrap())
    };
    let broken = update(
        &cluster,
        "INSERT DATA { GRAPH :staging { :a a :Plasma . :b a :Sample; :consent '2020-02-30'^^xsd:date } GRAPH :onto { :Plasma rdfs:subClassOf :Sample } }",
    );
    let (status, report) = run(&["--graph=urn:staging", "--graph=urn:onto"]);
    assert!(
        status == 1
            && report.contains("sh:focusNode <urn:a>")
            && report.contains("sh:DatatypeConstraintComponent"),
        "{report}"
    );
    assert!(!run(&["--graph=urn:staging"]).1.contains("<urn:a>"));

    update(
        &cluster,
        "DROP GRAPH :staging; INSERT DATA { GRAPH :staging { :b a :Sample; :consent '2020-02-29'^^xsd:date } }",
    );
    assert_eq!(run(&["--graph=urn:staging"]).0, 0);
    assert_eq!(run(&["--graph=union", &format!("--at={broken}")]).0, 1);
    for error in ["--graph=urn:stagign", "--at=no-such-tag", "--misspelt"] {
        assert_eq!(run(&[error]), (2, String::new()), "{error}");
    }
    update(&cluster, "MOVE :staging TO :samples");
    cluster.kill(3);
    assert_eq!(run(&["--graph=urn:samples"]).0, 0);
}

#[test]
fn a_shape_that_cannot_be_checked_is_an_error() {
    let cluster = Cluster::start(1);
    update(&cluster, "INSERT DATA { :a a :Sample; :p 'x' }");
    let doubling = String::from_iter((0..30).map(|n| format!(":D{n} sh:and (:D{0} :D{0}) . ", n + 1)));
    for (shapes, words) in [
        ("sh:sparql [ sh:select 'SELECT $this {}' ]", "sh:sparql is not in SHACL Core"),
        ("sh:property [ sh:path :p; sh:mincount 1 ]", "the shape for <urn:p>, in the shape <urn:S>"),
        ("sh:property [ sh:path :p; sh:node :S ]", "leads back to itself"),
        ("sh:property :Elsewhere", "has no sh:path"),
        ("sh:property [ sh:path _:loop ] . _:loop sh:inversePath _:loop", "contains itself"),
        ("sh:property [ sh:path :p; sh:minCount 'one' ]", "whole number"),
        ("sh:property [ sh:path :p; sh:pattern '(' ]", "regular expression"),
        ("sh:in :list", "list is malformed"),
        (":own 1 . :Own sh:parameter [ sh:path :own ]", "<urn:own> belongs to a constraint component"),
        ("sh:class :C . :T sh:target [ a sh:SPARQLTarget ]", "sh:target is not"),
    ] {
        let reply = validate(&cluster, "default", &format!(":S sh:targetClass :Sample; {shapes} ."));
        assert!(reply.status == 400 && reply.text().contains(words), "{shapes}: {}", reply.text());
    }
    for (shapes, words) in [
        (":T sh:TargetClass :Sample; sh:class :C", "sh:TargetClass is no property"),
        (
            ":Sample a sh:Nodeshape, <http://www.w3.org/2000/01/rdf-schema#Class>; sh:class :C",
            "sh:Nodeshape is no class",
        ),
        (":T a sh:nodeKind", "sh:nodeKind is no class"),
        (":T sh:NodeShape :Sample", "sh:NodeShape is no property"),
        (":S sh:severity sh:Eror", "sh:Eror is no term"),
        (":T <https://www.w3.org/ns/shacl#targetClass> :Sample", "not in SHACL's namespace"),
        (":S sh:node :Elsewhere", "has no shape <urn:Elsewhere>"),
        (":S sh:and (:Elsewhere) . :Elsewhere :label 'x'", "has no shape <urn:Elsewhere>"),
        (
            ":S sh:property [ sh:path :p; sh:qualifiedValueShape :Elsewhere; sh:qualifiedMinCount 1 ]",
            "has no shape",
        ),
        (":S sh:node _:hasID . _:hasId sh:class :C", "a blank node that is no shape"),
        (":T a <NodeShape>", "not in SHACL's namespace"),
        (":T <http://www.w3c.org/ns/SHACL#targetClass> :Sample", "not in SHACL's namespace"),
        (":S sh:closed 'True'^^xsd:boolean", "true or false"),
        (":T sh:targetClass <Sample>; sh:class :C", "<Sample> is a relative IRI"),
        (":S sh:property [ sh:path <#p>; sh:maxCount 0 ]", "<#p> is a relative IRI"),
    ] {
        let reply = validate(
            &cluster,
            "default",
            &format!(":S sh:targetClass :Sample; sh:nodeKind sh:IRI . {shapes} ."),
        );
        assert!(reply.status == 400 && reply.text().contains(words), "{shapes}: {}", reply.text());
    }
    let lacks_a_key = r#"{ "@context": { "sh": "http://www.w3.org/ns/shacl#" }, "sh:targetClass": { "@id": "urn:Sample" },
                           "sh:property": { "sh:path": { "@id": "urn:q" }, "sh:maxCount": 1, "minCount": 1 } }"#;
    let reply = cluster.request(1, "POST", "/shacl?default").body("application/ld+json", lacks_a_key).send();
    assert!(reply.status == 400 && reply.text().contains("minCount"), "{}", reply.text());
    for slip in [
        lacks_a_key.replace("\"minCount", "\"ex:minCount"),
        lacks_a_key.replace("\"minCount", "\"sh:minCount").replace("urn:", "ex:"),
    ] {
        let reply = cluster.request(1, "POST", "/shacl?default").body("application/ld+json", slip).send();
        assert!(reply.status == 400 && reply.text().contains("the prefix of ex:"), "{}", reply.text());
    }
    let importing = "<#S> sh:targetClass :Sample; sh:nodeKind sh:IRI; <http://www.w3.org/2002/07/owl#imports> sh:, :more .";
    assert!(
        validate(&cluster, "default", importing).ok().header("hexad-warning").unwrap().contains("<urn:more>")
    );
    let huge = validate(
        &cluster,
        "default",
        &format!(":S sh:targetClass :Sample; sh:node :D0 . {doubling} :D30 sh:class :C ."),
    );
    assert!([400, 422].contains(&huge.status), "{}", huge.text());
    for (parameters, shapes) in
        [("default", ""), ("default", ":a :b :c ."), ("", CONSENT), ("default&infer=true", CONSENT)]
    {
        assert_eq!(validate(&cluster, parameters, shapes).status, 400, "{parameters}: {shapes}");
    }
    assert_eq!(
        results(validate(
            &cluster,
            "default",
            ":S sh:targetClass :Sample; sh:deactivated true; sh:sparql [] ."
        )),
        0
    );
    update(&cluster, "INSERT DATA { :Plasma <http://www.w3.org/2000/01/rdf-schema#subClassOf> :Unused }");
    for target in ["targetClass :Smaple", "targetClass :Unused", "targetSubjectsOf :q", "targetObjectsOf :q"]
    {
        let idle = validate(&cluster, "default", &format!(":S sh:{target}; sh:nodeKind sh:Literal ."));
        assert!(
            idle.header("hexad-warning").is_some_and(|it| it.contains("nothing was checked")),
            "{target}"
        );
    }
}

#[test]
fn the_manuals_recipe_publishes_no_release_that_is_wrong_unchecked_or_shrunk() {
    let cluster = Cluster::start(1);
    let manual = include_str!("../../docs/using/validation.md");
    let recipe = manual.rsplit("```sh").next().unwrap().split("```").next().unwrap();
    let script = format!("hexad() {{ {:?} \"$@\"; }}; {recipe}", hexad_tests::binary());
    std::fs::write(cluster.dir().join("shapes.ttl"), format!("{PREFIXES} {CONSENT}")).unwrap();
    let dated = ":consent '2020-02-29'^^xsd:date";
    for (count, statements, published) in [
        (100, format!("a :Sample; {dated}"), "200"),
        (110, "a :Sample; :consent 'no'".into(), "200"),
        (110, "a :Smaple; :consent 'no'".into(), "200"),
        (5, format!("a :Sample; {dated}"), "200"),
        (95, format!("a :Sample; {dated}"), "190"),
    ] {
        let release = String::from_iter((0..count).map(|n| format!(":s{n} {statements} .\n")));
        std::fs::write(cluster.dir().join("release.ttl"), format!("{PREFIXES} {release}")).unwrap();
        let mut shell = std::process::Command::new("sh");
        let output = shell
            .args(["-c", &script])
            .current_dir(cluster.dir())
            .env("HEXAD_ENDPOINT", cluster.url(1))
            .output();
        let size = "SELECT (COUNT(*) AS ?n) { GRAPH <http://example.org/samples> { ?s ?p ?o } }";
        assert_eq!(cluster.select(1, size), [[published]], "{count} {statements}: {output:?}");
    }
}

#[test]
fn the_default_graph_is_the_one_that_queries_see() {
    let cluster = Cluster::builder().nodes(1).set("http.union_default_graph", "true").start();
    update(
        &cluster,
        "INSERT DATA { :a a :Sample; :consent '2020-02-29'^^xsd:date GRAPH :lab { :b a :Sample } }",
    );
    for (parameters, count) in
        [("default", 1), ("graph=default", 1), ("default&union-default-graph=false", 0)]
    {
        assert_eq!(results(validate(&cluster, parameters, CONSENT)), count, "{parameters}");
    }
}

#[test]
fn a_predicate_that_means_something_in_a_query_is_an_ordinary_one_in_a_shape() {
    let cluster = Cluster::start(1);
    for predicate in ["<http://jena.apache.org/text#query>", "<http://jena.apache.org/ARQ/list#member>"] {
        let data = format!("<urn:a> a <urn:Sample>; {predicate} 'x' .");
        cluster.request(1, "PUT", "/store?default").body("text/turtle", data).send().ok();
        for constraint in
            [format!("sh:path {predicate}; sh:hasValue 'y'"), format!("sh:path :p; sh:equals {predicate}")]
        {
            let shapes = format!(":S sh:targetSubjectsOf {predicate}; {constraint} .");
            assert_eq!(results(validate(&cluster, "default", &shapes)), 1, "{shapes}");
        }
    }
}

#[test]
fn a_long_list_of_numbers_is_checked_and_so_is_the_text_of_binary_values() {
    let cluster = Cluster::start(1);
    update(
        &cluster,
        "INSERT DATA { :a :n 7, 4999, 5000, 07, 7.0, '7', 'x'@en; :hex 'xyz'^^xsd:hexBinary, '0aF1'^^xsd:hexBinary }",
    );
    let numbers = String::from_iter((0..5000).map(|n| format!("{n} ")));
    let listed = format!("sh:in ({numbers} 'x'@en :absent)");
    assert_eq!(
        results(validate(&cluster, "default", &format!(":S sh:targetNode :a; sh:path :n; {listed} ."))),
        4
    );
    let nested = format!(":S sh:targetNode 12, 6000, :absent; sh:not [ {listed} ] .");
    assert_eq!(results(validate(&cluster, "default", &nested)), 2);
    let binary = ":S sh:targetNode :a; sh:path :hex; sh:datatype xsd:hexBinary .";
    assert_eq!(results(validate(&cluster, "default", binary)), 1);
}

#[test]
fn only_the_write_role_can_have_a_node_fetch_a_context() {
    let (visits, visited) = std::sync::mpsc::channel();
    let site = hexad_tests::web_server(move |mut visit| {
        visits.send(()).unwrap();
        let context = r#"{ "@context": { "sh": "http://www.w3.org/ns/shacl#" } }"#;
        let reply = format!("HTTP/1.0 200 OK\r\nContent-Type: application/ld+json\r\n\r\n{context}");
        std::io::Write::write_all(&mut visit.socket, reply.as_bytes()).ok();
    });
    let (builder, admin) =
        Cluster::builder().nodes(1).set("http.load_from", &format!("['{site}/']")).asking_for_tokens();
    let mut cluster = builder.start();
    let shapes = format!(r#"{{ "@context": "{site}/context", "sh:targetNode": 1, "sh:minLength": 1 }}"#);
    for (role, status, fetches) in [("read", 403, 0), ("write", 200, 1)] {
        cluster.token = Some(admin.clone());
        let made = cluster.hexad(&["token", "create", role, "--role", role, "--endpoint", cluster.url(1)]);
        cluster.token = Some(String::from_utf8(made.stdout).unwrap().trim().into());
        let reply =
            cluster.request(1, "POST", "/shacl?default").body("application/ld+json", shapes.clone()).send();
        assert_eq!((reply.status, visited.try_iter().count()), (status, fetches), "{}", reply.text());
    }
}

#[test]
fn the_text_of_shapes_and_data_stays_text() {
    let cluster = Cluster::start(1);
    let awkward = r#""\\u0022 \" } ) \n # '""#;
    update(&cluster, &format!("INSERT DATA {{ :a :p {awkward}, 01 }}"));
    let shape =
        |list: &str| format!(":S sh:targetNode :a; sh:path :p; sh:in ({list}); sh:message {awkward} .");
    assert_eq!(results(validate(&cluster, "default", &shape(&format!("{awkward} 01")))), 0);
    let report = validate(&cluster, "default", &shape("1")).ok().text();
    cluster.request(1, "PUT", "/store?graph=urn:report").body("text/turtle", report).send().ok();
    let same =
        "SELECT (COUNT(*) AS ?n) { <urn:a> ?p ?o GRAPH ?g { [] <http://www.w3.org/ns/shacl#value> ?o } }";
    assert_eq!(cluster.select(1, same), [["2"]]);
}

#[test]
fn a_report_is_bounded_and_says_when_it_is_cut() {
    let cluster = Cluster::builder().nodes(1).memory("128MiB").start();
    update(
        &cluster,
        &format!("INSERT DATA {{ {} }}", String::from_iter((0..30).map(|n| format!(":s{n} a :Sample . ")))),
    );
    for (limit, count, is_cut) in [(30, 30, false), (29, 29, true), (0, 0, true)] {
        let reply = validate(&cluster, &format!("default&limit={limit}"), CONSENT);
        assert_eq!(
            (reply.header("hexad-warning").is_some(), reply.text().contains("is cut")),
            (is_cut, is_cut)
        );
        assert_eq!(reply.header("hexad-conforms"), Some("false"));
        assert_eq!(results(reply), count);
    }
    for n in 0..30 {
        update(&cluster, &format!("INSERT DATA {{ :s{n} :consent '{n}{}' }}", "x".repeat(500_000)));
    }
    let reply = validate(&cluster, "default", CONSENT).ok();
    assert!(reply.text().contains("is cut") && reply.text().len() < 8 << 20);
}

#[test]
fn a_token_validates_only_what_it_may_read() {
    let (builder, admin) = Cluster::builder().nodes(1).asking_for_tokens();
    let mut cluster = builder.start();
    cluster.token = Some(admin);
    update(
        &cluster,
        "INSERT DATA { GRAPH :open { :a a :Sample } GRAPH :secret { :b a :Sample . :a :consent 'no' } }",
    );
    assert!(validate(&cluster, "graph=union", CONSENT).text().contains("\"no\""));
    let made = cluster.hexad(&[
        "token",
        "create",
        "t",
        "--role=read",
        "--read-graph=urn:open",
        "--endpoint",
        cluster.url(1),
    ]);
    cluster.token = Some(String::from_utf8(made.stdout).unwrap().trim().into());
    let report = validate(&cluster, "graph=union", CONSENT).ok().text();
    assert!(
        report.contains("MinCount") && !report.contains("<urn:b>") && !report.contains("\"no\""),
        "{report}"
    );
    assert_eq!(
        ["graph=urn:secret", "graph=urn:absent"].map(|it| validate(&cluster, it, CONSENT).status),
        [404; 2]
    );
    assert_eq!(validate(&cluster, "default", CONSENT).status, 403);
    cluster.token = None;
    assert_eq!(validate(&cluster, "graph=urn:open", CONSENT).status, 401);
}

#[test]
fn large_constraints_do_not_take_the_memory_from_each_other() {
    let cluster = Cluster::builder().nodes(1).memory("128MiB").start();
    let targets = Vec::from_iter((0..8000).map(|n| format!(":n{n}"))).join(",");
    let properties =
        String::from_iter((0..3).map(|n| format!("; sh:property [ sh:path :p{n}; sh:maxCount 1 ]")));
    update(&cluster, "INSERT DATA { :n7 :p2 1, 2 }");
    assert_eq!(
        results(validate(&cluster, "default", &format!(":S sh:targetNode {targets} {properties} ."))),
        1
    );
}
