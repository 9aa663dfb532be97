//! A request does not get fewer rows because it reads its axioms from the wrong graphs.

use hexad_tests::Cluster;
use serde_json::{Value, json};

use crate::{PREFIXES, ask, assert_refused, holding, run, send, update};

const SPECIMENS: &str = "SELECT * { ?s a :Specimen }";
const COHORT: &str = "INSERT { GRAPH :cohort { ?s a :Eligible } } WHERE { ?s a :Specimen }";

fn call_tool(cluster: &Cluster, mut arguments: Value) -> Value {
    arguments["query"] = format!("{PREFIXES} {SPECIMENS}").into();
    let params = json!({ "name": "query", "arguments": arguments });
    let call = json!({ "jsonrpc": "2.0", "id": 1, "method": "tools/call", "params": params });
    let request = cluster.request(1, "POST", "/mcp").header("Accept", "application/json, text/event-stream");
    request.body("application/json", call.to_string()).send().ok().json()["result"].take()
}

#[test]
fn axioms_in_a_graph_that_nobody_has_chosen_are_named_in_a_refusal() {
    let cluster = holding(":Serum rdfs:subClassOf :Specimen . :a a :Serum . :b a :Plasma");
    for _ in 0..2 {
        assert_eq!(ask(&cluster, "infer=true", SPECIMENS), [":a"]);
    }
    for axiom in
        [":Plasma rdfs:subClassOf :Specimen", ":p a owl:TransitiveProperty", ":p rdfs:range :Specimen"]
    {
        let commit = update(&cluster, &format!("INSERT DATA {{ GRAPH :onto {{ {axiom} }} }}"));
        for parameters in
            ["infer=true", "infer=relations", "infer=true&stream=true", "infer=true&explain=plan"]
        {
            assert_refused(send(&cluster, "query", parameters, SPECIMENS), 400, "<urn:onto>");
        }
        assert_refused(send(&cluster, "update", "infer=true", COHORT), 400, "<urn:onto>");
        let result = call_tool(&cluster, json!({ "infer": "true" }));
        assert!(result["isError"] == true && result.to_string().contains("<urn:onto>"), "{result}");
        assert_eq!(ask(&cluster, &format!("infer=true&at={}", commit - 1), SPECIMENS), [":a"]);
        assert_eq!(ask(&cluster, "infer=true&axioms=default", SPECIMENS), [":a"]);
        update(&cluster, "DROP GRAPH :onto");
        assert_eq!(ask(&cluster, "infer=true", SPECIMENS), [":a"]);
    }
    let brings_its_own =
        format!("INSERT DATA {{ GRAPH :onto {{ :Plasma rdfs:subClassOf :Specimen }} }}; {COHORT}");
    assert_refused(send(&cluster, "update", "infer=true", &brings_its_own), 400, "<urn:onto>");
    send(&cluster, "update", "infer=true&axioms=default&axioms=urn:onto", &brings_its_own).ok();
    assert_eq!(ask(&cluster, "", "SELECT ?s { GRAPH :cohort { ?s ?p ?o } }"), [":a", ":b"]);
}

#[test]
fn each_graph_that_a_request_names_must_have_axioms() {
    let cluster =
        holding("GRAPH :onto:a { :Serum rdfs:subClassOf :Specimen } GRAPH :facts { :x :p :y } :a a :Serum");
    for chosen in ["urn:onto:a", "urn:onto:*", "*", "*&axioms=default", "urn:onto:a&axioms=urn:on*"] {
        assert_eq!(ask(&cluster, &format!("infer=true&axioms={chosen}"), SPECIMENS), [":a"], "{chosen}");
    }
    for idle in ["urn:onto:b", "urn:facts", "urn:other:*", "default"] {
        let parameters = format!("infer=true&axioms=urn:onto:a&axioms={idle}");
        assert_refused(send(&cluster, "query", &parameters, SPECIMENS), 400, &format!("names {idle},"));
        assert_refused(send(&cluster, "update", &parameters, COHORT), 400, &format!("names {idle},"));
    }
    update(&cluster, "DROP GRAPH :onto:a");
    for chosen in ["urn:onto:a", "*&axioms=default"] {
        let reply = send(&cluster, "query", &format!("infer=true&axioms={chosen}"), SPECIMENS);
        assert_refused(reply, 400, "no such graph with axioms");
    }
}

#[test]
fn once_the_operator_has_chosen_no_writer_can_make_a_request_fail() {
    let cluster = Cluster::builder().nodes(1).set("http.axiom_graphs", "['default']").start();
    update(&cluster, "INSERT DATA { :a a :Specimen GRAPH :own { :Plasma rdfs:subClassOf :Specimen } }");
    let reply = send(&cluster, "query", "infer=true", SPECIMENS).ok();
    assert!(reply.header("hexad-warning").unwrap().contains("no axiom was found"));
    let output = cluster.hexad(&["query", "--infer", &format!("{PREFIXES} {SPECIMENS}")]);
    assert!(String::from_utf8_lossy(&output.stderr).contains("no axiom was found"));
    let result = call_tool(&cluster, json!({ "infer": "true" }));
    assert!(
        result["structuredContent"]["warning"].as_str().unwrap().contains("no axiom was found"),
        "{result}"
    );
    let output =
        cluster.hexad(&["update", "--infer", &format!("{PREFIXES} {COHORT}"), "--endpoint", cluster.url(1)]);
    assert!(
        output.status.success() && String::from_utf8_lossy(&output.stderr).contains("no axiom was found")
    );
}

#[test]
fn a_hidden_graph_acts_as_an_absent_one_and_the_audit_has_a_graph_that_is_named() {
    let (builder, admin) = Cluster::builder().nodes(1).set("http.audit_keep", "'90d'").asking_for_tokens();
    let mut cluster = builder.start();
    cluster.token = Some(admin.clone());
    update(
        &cluster,
        "INSERT DATA { :Serum rdfs:subClassOf :Specimen . :a a :Serum GRAPH :secret { :A rdfs:subClassOf :B } }",
    );
    let create =
        |name, graphs: &[&str]| run(&cluster, &[&["token", "create", name, "--role=read"], graphs].concat());
    let limited = create("lab", &["--read-graph=default", "--read-graph=urn:open*"]);
    let reader = create("reader", &[]);
    for _ in 0..2 {
        cluster.token = Some(limited.trim().into());
        assert_eq!(ask(&cluster, "infer=true", SPECIMENS), [":a"]);
        let [hidden, absent] = ["urn:secret", "urn:absent"].map(|graph| {
            let reply = send(&cluster, "query", &format!("infer=true&axioms={graph}"), SPECIMENS);
            (reply.status, reply.text().replace(graph, ""))
        });
        assert!(hidden == absent && hidden.0 == 400, "{hidden:?} {absent:?}");
        cluster.token = Some(reader.trim().into());
        assert_refused(send(&cluster, "query", "infer=true", SPECIMENS), 400, "<urn:secret>");
    }
    cluster.token = Some(admin);
    let records = run(&cluster, &["audit", "--json", "--user=reader", "--graph=urn:secret"]);
    assert_eq!(records.lines().count(), 2, "{records}");
}
