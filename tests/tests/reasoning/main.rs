//! `infer=true` and `infer=relations`.

mod choice;
mod closure;
mod random;

use hexad_tests::{Cluster, Reply, Request};

const PREFIXES: &str = "PREFIX : <urn:> PREFIX rdf: <http://www.w3.org/1999/02/22-rdf-syntax-ns#> \
                        PREFIX rdfs: <http://www.w3.org/2000/01/rdf-schema#> PREFIX owl: <http://www.w3.org/2002/07/owl#>";

const BIOBANK: &str = "
    :Plasma rdfs:subClassOf :Specimen . :aliquotOf rdfs:subPropertyOf :derivesFrom .
    :derivesFrom a owl:TransitiveProperty; owl:inverseOf :hasDerivative .
    :s2 a :Plasma; :aliquotOf :s1; :site :Alveolus . :s1 :derivesFrom :donor . :donor owl:sameAs :patient .
    :partOf a owl:TransitiveProperty; owl:inverseOf :hasPart; rdfs:domain :Thing .
    :Alveolus rdfs:subClassOf [ owl:onProperty :partOf; owl:someValuesFrom :Lung ] .
    :Lung rdfs:subClassOf :Organ, [ owl:onProperty :partOf; owl:someValuesFrom :Airway ],
                                  [ owl:onProperty :developsFrom; owl:someValuesFrom :Bud ] .";

fn send(cluster: &Cluster, kind: &str, parameters: &str, text: &str) -> Reply {
    Request::send_until_admitted(|| {
        let request = cluster.request(1, "POST", &format!("/sparql?{parameters}"));
        let accept =
            if parameters.contains("explain") { "application/json" } else { "text/tab-separated-values" };
        request
            .header("Accept", accept)
            .body(&format!("application/sparql-{kind}"), format!("{PREFIXES} {text}"))
    })
}

fn update(cluster: &Cluster, text: &str) -> u64 {
    send(cluster, "update", "", text).ok().commit()
}

/// The rows, sorted, with `:` for `urn:` and `_` for each blank node.
#[track_caller]
fn ask(cluster: &Cluster, parameters: &str, query: &str) -> Vec<String> {
    let reply = send(cluster, "query", parameters, query);
    assert!(reply.is_ok(), "{parameters}: {query}: {}", reply.text());
    let short = |term: &str| match term.strip_prefix("<urn") {
        Some(name) => name.trim_end_matches('>').to_owned(),
        None if term.starts_with("_:") => "_".to_owned(),
        None => term.to_owned(),
    };
    let text = reply.text();
    let mut rows =
        Vec::from_iter(text.lines().skip(1).map(|row| Vec::from_iter(row.split('\t').map(short)).join(" ")));
    rows.sort();
    rows
}

fn holding(data: &str) -> Cluster {
    let cluster = Cluster::start(1);
    update(&cluster, &format!("INSERT DATA {{ {data} }}"));
    cluster
}

#[track_caller]
fn assert_refused(reply: Reply, status: u16, words: &str) {
    assert!(reply.status == status && reply.text().contains(words), "{}: {}", reply.status, reply.text());
}

fn run(cluster: &Cluster, args: &[&str]) -> String {
    let output = cluster.hexad(&[args, &["--endpoint", cluster.url(1)]].concat());
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

#[test]
fn a_biobank_finds_specimens_of_any_kind_from_any_part_of_an_organ() {
    let cluster = holding(BIOBANK);
    let query = "SELECT ?s ?from { ?s a :Specimen; :site/:partOf :Airway . ?from :hasDerivative ?s }";
    assert_eq!(ask(&cluster, "infer=relations", query), [":s2 :donor", ":s2 :s1"]);
    for parameters in ["", "infer=false", "infer=true"] {
        assert!(ask(&cluster, parameters, query).is_empty(), "{parameters}");
    }
    let wholes = "SELECT * { :Alveolus :partOf ?whole }";
    assert_eq!(ask(&cluster, "infer=relations&stream=true", wholes), [":Airway", ":Lung", ":Organ"]);
    // Not every organ has an alveolus, and a class is no member of a domain.
    assert!(
        ask(&cluster, "infer=relations", "SELECT * { { ?a :hasPart ?b } UNION { ?a a :Thing } }").is_empty()
    );

    let printed = run(&cluster, &["query", "--infer=relations", &format!("{PREFIXES} {wholes}")]);
    assert_eq!(printed.lines().count(), 4, "{printed}");
    let specimens = format!("{PREFIXES} SELECT * {{ ?s a :Specimen }}");
    assert_eq!(run(&cluster, &["query", "--infer", &specimens]), "?s\n<urn:s2>\n");
    assert_eq!(run(&cluster, &["query", "--infer", "--axioms", "default", &specimens]), "?s\n<urn:s2>\n");
    let said = |flags: &[&str]| {
        String::from_utf8(cluster.hexad(&[&["query", "--infer", &specimens], flags].concat()).stderr).unwrap()
    };
    assert!(said(&["--axioms", "urn:other"]).contains("no such graph with axioms"));
    assert_eq!(said(&[]), "");
}

#[test]
fn what_cannot_be_inferred_for_is_refused() {
    let cluster = holding(BIOBANK);
    let any = "SELECT * { ?s ?p ?o }";
    assert_refused(send(&cluster, "query", "infer=owl", any), 400, "true, relations or false");
    assert_refused(send(&cluster, "query", "infer=", any), 400, "true, relations or false");
    assert_refused(send(&cluster, "query", "axioms=urn:g", any), 400, "only with `infer`");
    assert_refused(send(&cluster, "query", "infer=true&axiom=urn:g", any), 400, "`axiom`");
    assert_refused(send(&cluster, "query", "infer=true&axioms=g", any), 400, "names no graph");
    assert_refused(send(&cluster, "query", "infer=true&format=turtle", "DESCRIBE :s2"), 400, "CONSTRUCT");
    assert_refused(cluster.request(1, "GET", "/store?default&infer=true").send(), 400, "`infer`");
    for removal in ["DELETE WHERE { ?s a :Specimen }", "INSERT DATA { :a :b :c }; DROP ALL"] {
        assert_refused(send(&cluster, "update", "infer=true", removal), 400, "may only insert");
    }
}

#[test]
fn explain_lists_the_axioms_that_infer_nothing_and_they_are_not_half_applied() {
    let cluster = holding(&format!(
        "{BIOBANK} :loop owl:propertyChainAxiom (:up :loop :down) . :x :up :y . :y :loop :z . :z :down :w .
         :broken owl:propertyChainAxiom [ rdf:first :up ] . :up rdfs:domain [ owl:unionOf (:A :B) ]; a owl:FunctionalProperty .
         :narrower rdfs:subPropertyOf rdfs:subClassOf . :A :narrower :B; owl:disjointWith :B ."
    ));
    let listed = |infer: &str| {
        let explanation =
            send(&cluster, "query", &format!("infer={infer}&explain=plan"), "ASK {}").ok().json();
        let axioms = explanation["inference"]["not_honoured"].as_array().unwrap().iter();
        let mut subjects = Vec::from_iter(
            axioms.map(|it| it["axiom"].as_str().unwrap().split(['<', '>']).nth(1).unwrap().to_owned()),
        );
        subjects.sort();
        subjects.join(" ").replace("urn:", "")
    };
    assert_eq!(listed("relations"), "A broken donor loop narrower up up");
    assert_eq!(listed("true"), "A Alveolus Lung Lung broken donor loop narrower up up");
    assert_eq!(ask(&cluster, "infer=true", "SELECT * { ?a :loop ?b }"), [":y :z"]);
    assert!(
        ask(&cluster, "infer=true", "SELECT * { { :A rdfs:subClassOf ?b } UNION { :x a ?b } }").is_empty()
    );
}

fn not_honoured(cluster: &Cluster, parameters: &str) -> serde_json::Value {
    send(cluster, "query", &format!("{parameters}&explain=plan"), "ASK {}").ok().json()["inference"].take()
}

#[test]
fn an_axiom_with_a_blank_class_is_not_half_applied() {
    let cluster = holding(
        ":A owl:equivalentClass [ owl:onProperty :p; owl:someValuesFrom :B ] . :C rdfs:subClassOf [ rdfs:subClassOf :D ] .
         :E rdfs:subClassOf :Named . :Named owl:onProperty :p; owl:someValuesFrom :B .
         :F rdfs:subClassOf [ owl:onProperty :p; owl:someValuesFrom [ rdfs:subClassOf :B ] ] .",
    );
    assert_eq!(ask(&cluster, "infer=relations", "SELECT * { ?s :p ?o }"), [""; 0]);
    assert_eq!(ask(&cluster, "infer=relations", "SELECT * { :C rdfs:subClassOf ?o }"), ["_"]);
    assert_eq!(not_honoured(&cluster, "infer=relations")["not_honoured"].as_array().unwrap().len(), 6);
}

#[test]
fn an_axiom_about_everything_is_listed_and_not_half_applied() {
    let cluster = holding(
        "owl:Thing rdfs:subClassOf :Any, [ owl:onProperty :p; owl:someValuesFrom :B ] . :All owl:equivalentClass owl:Thing .
         :A rdfs:subClassOf owl:Thing . :x a :A; :q :y . :q rdfs:subPropertyOf owl:topObjectProperty .
         owl:topObjectProperty rdfs:domain :Any .",
    );
    let listed = not_honoured(&cluster, "infer=relations");
    assert_eq!(listed["not_honoured"].as_array().unwrap().len(), 4, "{listed}");
    let thing = "<http://www.w3.org/2002/07/owl#Thing>";
    assert_eq!(ask(&cluster, "infer=relations", "SELECT * { :x a ?c }"), [":A", thing]);
    assert_eq!(ask(&cluster, "infer=relations", "SELECT ?o { :A ?p ?o }"), [":A", thing]);
}

#[test]
fn restrictions_and_hierarchies_come_from_the_graphs_of_the_other_axioms() {
    let cluster = holding(&format!(
        "GRAPH :onto {{ {BIOBANK} }} GRAPH :lab {{ :s3 :site :Alveolus }} :s4 :site :Alveolus .
         GRAPH :own {{ :Lung rdfs:subClassOf :Mine, [ owl:onProperty :partOf; owl:someValuesFrom :Leg ] . :Mine rdfs:subClassOf :M }}"
    ));
    let chosen = "infer=relations&axioms=urn:onto";
    assert_eq!(ask(&cluster, chosen, "SELECT * { ?s :site/:partOf :Airway }"), [":s4"]);
    assert_eq!(ask(&cluster, chosen, "SELECT * FROM :lab { ?s :site/:partOf :Airway }"), [":s3"]);
    assert_eq!(
        ask(&cluster, chosen, "SELECT * { GRAPH ?g { ?s :site/:partOf :Airway } }"),
        [":lab :s3", ":onto :s2"]
    );
    let united = format!("{chosen}&union-default-graph=true");
    assert_eq!(ask(&cluster, &united, "SELECT * { :Alveolus :partOf ?o }"), [":Airway", ":Lung", ":Organ"]);
    assert_eq!(ask(&cluster, &united, "SELECT * { ?s rdfs:subClassOf :M }"), [":Mine"]);
    assert_eq!(not_honoured(&cluster, chosen)["unread_graphs"], serde_json::json!(["urn:own"]));

    let wholes = "SELECT * { GRAPH :onto { :Alveolus :partOf ?o } }";
    assert_refused(send(&cluster, "query", "infer=relations", wholes), 400, "<urn:onto>, <urn:own>");

    let text = "INSERT DATA { GRAPH :onto { :Airway rdfs:subClassOf [ owl:onProperty :partOf; owl:someValuesFrom :Body ] } };
                INSERT { ?s :in :Body } WHERE { ?s :site/:partOf :Body }";
    send(&cluster, "update", chosen, text).ok();
    assert_eq!(ask(&cluster, "", "SELECT * { ?s :in :Body }"), [":s4"]);
}

#[test]
fn a_class_that_no_fact_names_is_a_node_of_the_graph_and_an_unknown_term_is_none() {
    let samples = String::from_iter((0..300).map(|n| format!(":s{n} a :Plasma . ")));
    let cluster = holding(&format!(
        "{samples} GRAPH :onto {{ :Plasma rdfs:subClassOf :Specimen . :in owl:propertyChainAxiom (:in :partOf) .
                                 :Alveolus rdfs:subClassOf [ owl:onProperty :in; owl:someValuesFrom :Lung ] }}"
    ));
    let rows = |pattern: &str| {
        ask(&cluster, "infer=relations&axioms=urn:onto", &format!("SELECT ?o {{ {pattern} }}"))
    };
    assert_eq!(rows("VALUES ?s { :Alveolus } OPTIONAL { ?s :in+ ?o }"), [":Lung"]);
    assert_eq!(rows("VALUES ?s { :Specimen } ?o (a|rdfs:subClassOf)+ ?s").len(), 300);
    assert_eq!(rows("VALUES ?s { :unknown :Lung :Specimen } ?s (:a|:b*)+ ?o"), [":Lung", ":Specimen"]);
}

#[test]
fn add_stores_what_follows_in_the_graph_itself_and_from_an_empty_one() {
    let cluster = holding(&format!("GRAPH :onto {{ {BIOBANK} }} GRAPH :samples {{ :s a :Plasma }}"));
    send(&cluster, "update", "infer=true&axioms=urn:onto", "ADD :samples TO :samples").ok();
    assert_eq!(ask(&cluster, "", "SELECT * { GRAPH :samples { :s a ?c } }"), [":Plasma", ":Specimen"]);
    send(&cluster, "update", "infer=relations&axioms=urn:onto", "ADD DEFAULT TO :edges").ok();
    assert_eq!(ask(&cluster, "", "SELECT * { GRAPH :edges { :Lung :partOf ?o } }"), [":Airway"]);
}

/// Enough classes below `:Top` for a node to keep them across snapshots.
fn many_classes(count: usize) -> String {
    String::from_iter((1..count).map(|n| format!(":C{n} rdfs:subClassOf :C{} . ", (n - 1) / 8)))
        + ":C0 rdfs:subClassOf :Top ."
}

#[test]
fn each_snapshot_has_its_own_axioms_and_a_purge_leaves_none_behind() {
    let cluster = holding(&format!("{} :x a :C199 . :y a :Other; :p :z .", many_classes(200)));
    let members = |at: &str| ask(&cluster, &format!("infer=true{at}"), "SELECT * { ?s a :Top }").join(" ");
    let mut snapshots = Vec::new();
    for (change, expected) in [
        ("INSERT DATA { :w :q 1 }", ":x"),
        ("INSERT DATA { :w a :C5 }", ":w :x"),
        ("INSERT DATA { :Other owl:equivalentClass :C7 }", ":w :x :y"),
        ("INSERT DATA { :p rdfs:range :C9 }", ":w :x :y :z"),
        ("DELETE WHERE { :C199 rdfs:subClassOf ?c }", ":w :y :z"),
        ("DELETE WHERE { :Other owl:equivalentClass ?c }", ":w :z"),
    ] {
        snapshots.push((update(&cluster, change), expected));
        assert_eq!(members(""), expected, "{change}");
    }
    for (commit, expected) in snapshots.iter().rev().chain(&snapshots) {
        assert_eq!(members(&format!("&at={commit}")), *expected);
    }

    assert_eq!(members(&format!("&at={}", snapshots[2].0)), ":w :x :y");
    run(&cluster, &["purge"]);
    assert_eq!(members(""), ":w :z");
    assert_eq!(send(&cluster, "query", &format!("infer=true&at={}", snapshots[2].0), "ASK {}").status, 410);
    update(&cluster, "CLEAR DEFAULT; INSERT DATA { :w a :C5 }");
    assert_eq!(members(""), "");
}

#[test]
fn axioms_are_read_again_only_after_a_commit_that_may_have_changed_them() {
    let cluster = holding(":A rdfs:subClassOf :Top . :x :p :y . :y :p :z . :q a owl:TransitiveProperty .");
    let reads_of = |query: &str, expected: &str| {
        let before = cluster.metric(1, "hexad_axiom_reads_total");
        assert_eq!(ask(&cluster, "infer=relations", query).join(" "), expected);
        cluster.metric(1, "hexad_axiom_reads_total") - before
    };
    let (members, ends) = ("SELECT * { ?s a :Top }", "SELECT * { :x :p ?o }");
    assert_eq!(reads_of(members, ""), 1.0);
    update(&cluster, "INSERT DATA { :a a :A; :p 1 }");
    assert_eq!((reads_of(members, ":a"), reads_of(ends, ":y")), (0.0, 0.0));
    for (change, expected) in [
        ("INSERT DATA { :p a owl:TransitiveProperty }", ":y :z"),
        ("DELETE DATA { :p a owl:TransitiveProperty }", ":y"),
        // No term has had an id.
        ("INSERT DATA { :p a owl:SymmetricProperty . :w :p :x }", ":w :y"),
        ("INSERT DATA { :x rdfs:subClassOf [ owl:onProperty :p; owl:someValuesFrom :B ] }", ":B :w :y"),
    ] {
        update(&cluster, change);
        assert_eq!(reads_of(ends, expected), 1.0, "{change}");
    }
}

#[test]
fn nor_does_a_limited_token_read_them_again_and_each_change_counts_at_once_on_every_node() {
    let (builder, admin) = Cluster::builder().nodes(3).asking_for_tokens();
    let mut cluster = builder.start();
    cluster.token = Some(admin.clone());
    update(&cluster, "INSERT DATA { :A rdfs:subClassOf :Top . :a a :A . :b a :B }");
    let limited = run(&cluster, &["token", "create", "lab", "--role=read", "--read-graph=default"]);
    let (body, kind) = (format!("{PREFIXES} SELECT * {{ ?s a :Top }}"), "application/sparql-query");
    for (change, members, reads) in [
        ("INSERT DATA { :c a :A }", 2, Some(1.0)),
        ("INSERT DATA { :d a :A }", 3, Some(0.0)),
        ("INSERT DATA { GRAPH :hidden { :e a :A } }", 3, Some(0.0)),
        ("INSERT DATA { GRAPH :hidden { :B rdfs:subClassOf :Top } }", 3, None),
        ("INSERT DATA { :B rdfs:subClassOf :A }", 4, Some(1.0)),
        ("DELETE DATA { :A rdfs:subClassOf :Top }", 0, Some(1.0)),
    ] {
        cluster.token = Some(admin.clone());
        update(&cluster, change);
        // A node whose leader is slow to answer reads them again anyway.
        let mut fewest = f64::MAX;
        for node in 1..=3 {
            cluster.token = Some(admin.clone());
            let before = cluster.metric(node, "hexad_axiom_reads_total");
            cluster.token = Some(limited.trim().to_owned());
            let request =
                || cluster.request(node, "POST", "/sparql?infer=true&axioms=*&axioms=default&format=tsv");
            let answer = Request::send_until_admitted(|| request().body(kind, body.clone())).ok().text();
            assert_eq!(answer.lines().count() - 1, members, "{change}");
            cluster.token = Some(admin.clone());
            fewest = fewest.min(cluster.metric(node, "hexad_axiom_reads_total") - before);
        }
        assert!(reads.is_none_or(|reads| reads == fewest), "{change}: {fewest}");
    }
}

#[test]
fn an_axiom_counts_only_in_a_graph_that_is_chosen_and_may_be_read() {
    let (builder, admin) =
        Cluster::builder().nodes(1).set("http.axiom_graphs", "['urn:onto:*']").asking_for_tokens();
    let mut cluster = builder.start();
    cluster.token = Some(admin.clone());
    update(
        &cluster,
        "INSERT DATA { :A rdfs:subClassOf :OfDefault . GRAPH :lab { :x a :A . :A rdfs:subClassOf :OfLab }
                       GRAPH :onto:open { :A rdfs:subClassOf :Open; owl:disjointWith :Open }
                       GRAPH :onto:secret { :A rdfs:subClassOf :Secret; owl:disjointWith :Secret . :y a :A } }",
    );
    let limited = run(
        &cluster,
        &["token", "create", "lab", "--role=read", "--read-graph=urn:lab", "--read-graph=urn:onto:o*"],
    );
    let classes = |cluster: &Cluster, axioms: &str| {
        ask(cluster, &format!("infer=relations{axioms}"), "SELECT ?c { GRAPH :lab { :x a ?c } }").join(" ")
    };
    for _ in 0..2 {
        cluster.token = Some(admin.clone());
        assert_eq!(classes(&cluster, ""), ":A :Open :Secret");
        assert_eq!(classes(&cluster, "&axioms=default&axioms=urn:lab"), ":A :OfDefault :OfLab");
        cluster.token = Some(limited.trim().to_owned());
        assert_eq!(classes(&cluster, ""), ":A :Open");
        assert_eq!(classes(&cluster, "&axioms=*&axioms=default"), ":A :OfLab :Open");
        let hidden = send(&cluster, "query", "infer=relations&axioms=urn:onto:secret", "ASK {}");
        assert_refused(hidden, 400, "no such graph with axioms");
    }
    assert_eq!(ask(&cluster, "infer=true&union-default-graph=true", "SELECT * { ?s a :Open }"), [":x"]);
    let explanation =
        send(&cluster, "query", "infer=true&explain=analyze", "SELECT * { GRAPH ?g { ?s ?p ?o } }")
            .ok()
            .text();
    assert!(explanation.contains("Open") && !explanation.contains("Secret"), "{explanation}");
}

#[test]
fn an_update_inserts_what_follows_and_sees_its_own_axioms() {
    let cluster = holding(BIOBANK);
    let text = "INSERT { GRAPH :out { ?s :is :specimen } } WHERE { ?s a :Specimen };
                INSERT DATA { :Specimen rdfs:subClassOf :Material };
                INSERT { GRAPH :out { ?s :is [] } } WHERE { ?s a :Material; :derivesFrom :donor }";
    let keyed = |parameters: &str| {
        let request =
            cluster.request(1, "POST", &format!("/sparql?{parameters}")).header("Idempotency-Key", "k");
        request.body("application/sparql-update", format!("{PREFIXES} {text}")).send()
    };
    assert_eq!(keyed("infer=true").ok().commit(), keyed("infer=true").ok().commit());
    assert!(["", "infer=relations", "infer=true&axioms=urn:g"].iter().all(|other| !keyed(other).is_ok()));
    assert_eq!(ask(&cluster, "", "SELECT ?s ?o { GRAPH :out { ?s :is ?o } }"), [":s2 :specimen", ":s2 _"]);

    run(
        &cluster,
        &[
            "update",
            "--infer=relations",
            &format!("{PREFIXES} INSERT {{ :s2 :in ?o }} WHERE {{ :s2 :site/:partOf ?o }}"),
        ],
    );
    assert_eq!(ask(&cluster, "", "SELECT * { :s2 :in ?o }"), [":Airway", ":Lung", ":Organ"]);
}

#[test]
fn an_update_runs_again_if_an_axiom_or_a_fact_behind_its_matches_has_changed() {
    let (arrivals, arrived) = std::sync::mpsc::channel();
    let (releases, released) = std::sync::mpsc::channel::<()>();
    let gate = hexad_tests::web_server(move |mut visit| {
        arrivals.send(()).ok();
        released.recv().ok();
        let answer = r#"{"head":{"vars":[]},"results":{"bindings":[{}]}}"#;
        let reply =
            format!("HTTP/1.0 200 OK\r\nContent-Type: application/sparql-results+json\r\n\r\n{answer}");
        std::io::Write::write_all(&mut visit.socket, reply.as_bytes()).ok();
    });
    let cluster = Cluster::builder().nodes(1).set("http.services", &format!("['{gate}/']")).start();
    update(
        &cluster,
        "INSERT DATA { GRAPH :onto { :A rdfs:subClassOf :Top . :p a owl:TransitiveProperty } :x a :A; :p :y . :z a :B }",
    );
    let chains = String::from_iter((0..60).map(|n| format!(":far owl:propertyChainAxiom (:p :link{n}) . ")));
    update(&cluster, &format!("INSERT DATA {{ GRAPH :onto {{ {chains} }} }}"));
    for (pattern, rival, expected) in [
        ("?s a :Top", "GRAPH :onto { :B rdfs:subClassOf :A }", ":x :z"),
        ("?s a :Top", ":w a :B", ":w :x :z"),
        (":x :p ?s", ":y :p :v", ":v :y"),
        // So many chains are left out while nothing has their links.
        (":x :far ?s", ":y :link7 :u", ":u"),
    ] {
        let text = format!(
            "INSERT {{ GRAPH :out {{ ?s :is 1 }} }} WHERE {{ SERVICE <{gate}/> {{ :a :b :c }} {pattern} }}"
        );
        std::thread::scope(|scope| {
            let sent = scope.spawn(|| send(&cluster, "update", "infer=true&axioms=urn:onto", &text).ok());
            arrived.recv().unwrap();
            update(&cluster, &format!("INSERT DATA {{ {rival} }}"));
            releases.send(()).unwrap();
            while !sent.is_finished() {
                if arrived.recv_timeout(std::time::Duration::from_millis(20)).is_ok() {
                    releases.send(()).unwrap();
                }
            }
        });
        assert_eq!(ask(&cluster, "", "SELECT ?s { GRAPH :out { ?s :is 1 } }").join(" "), expected, "{rival}");
        update(&cluster, "DROP GRAPH :out");
    }
}

#[test]
fn a_class_may_have_a_hundred_thousand_subclasses() {
    let cluster = Cluster::builder().nodes(1).memory("1GiB").start();
    let members = String::from_iter((0..1000).map(|n| format!(":x{n} a :C{} . ", 99_999 - n)));
    let file = cluster.dir().join("data.ttl");
    std::fs::write(&file, format!("{PREFIXES} {} {members}", many_classes(100_000))).unwrap();
    run(&cluster, &["load", file.to_str().unwrap()]);
    assert_eq!(ask(&cluster, "infer=true", "SELECT (COUNT(*) AS ?n) { ?s a :Top }"), ["1000"]);
    assert_eq!(ask(&cluster, "infer=true", "SELECT * { :x0 a ?c }").len(), 8);
    assert_eq!(ask(&cluster, "infer=true", "SELECT (COUNT(*) AS ?n) { ?s a ?c }"), ["8000"]);
}

#[test]
fn an_expansion_that_is_too_large_is_refused_and_the_node_carries_on() {
    let doubling = (1..40).map(|n| format!(":p{n} owl:propertyChainAxiom (:p{0} :p{0} :q) . ", n - 1));
    let cluster = holding(&format!("{} :x :p0 :x; :q :x .", String::from_iter(doubling)));
    for property in [":p12", ":p22", ":p39", "?p"] {
        assert_refused(
            send(&cluster, "query", "infer=true", &format!("ASK {{ ?s {property} ?o }}")),
            422,
            "`axioms`",
        );
    }
    assert_eq!(ask(&cluster, "infer=true", "SELECT * { ?s :p3 ?o }"), [":x :x"]);

    // No chain can match without its last link, unless an earlier operation brings that.
    update(&cluster, "DELETE DATA { :x :q :x }");
    assert!(ask(&cluster, "infer=true", "SELECT * { ?s :p22 ?o }").is_empty());
    let text = "INSERT DATA { :x :q :x }; INSERT { ?s :found ?o } WHERE { ?s :p6 ?o }";
    send(&cluster, "update", "infer=true", text).ok();
    assert_eq!(ask(&cluster, "", "SELECT * { ?s :found ?o }"), [":x :x"]);
}

#[test]
fn answers_stay_whole_while_a_node_fails() {
    let cluster = Cluster::builder().nodes(3).flag("--shards=4").start();
    update(&cluster, &format!("INSERT DATA {{ {BIOBANK} }}"));
    std::thread::scope(|scope| {
        for round in 0..20 {
            if round == 5 {
                scope.spawn(|| cluster.kill(3));
            }
            let keyed = || {
                let text = format!(
                    "{PREFIXES} INSERT DATA {{ :K{round} rdfs:subClassOf :Plasma . :k{round} a :K{round} }}"
                );
                cluster.update_request(1, &text).header("Idempotency-Key", &round.to_string())
            };
            hexad_tests::wait_until("the write is taken", || keyed().send().is_ok());
            assert_eq!(ask(&cluster, "infer=true", "SELECT * { ?s a :Specimen }").len(), round + 2);
        }
    });
}

#[test]
fn a_load_names_the_imports_that_it_lacks() {
    let cluster = Cluster::start(1);
    let file = cluster.dir().join("main.ttl");
    let ontologies =
        ":main owl:imports :absent, :held, :release . :held a owl:Ontology; owl:versionIRI :release .";
    std::fs::write(&file, format!("{PREFIXES} {ontologies}")).unwrap();
    let output = cluster.hexad(&["load", file.to_str().unwrap()]);
    let said = String::from_utf8(output.stderr).unwrap();
    assert!(
        output.status.success() && said.matches("imports <").count() == 1 && said.contains("<urn:absent>"),
        "{said}"
    );
}
