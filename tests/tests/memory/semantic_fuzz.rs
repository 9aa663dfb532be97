//! Random shapes, ontologies and calls, made of parts that are long, shared, deep or malformed, for a node with the least memory.
//! Each gets an answer or a clear refusal in time. The node stays within its budget, and comes to rest.
//!
//! `HEXAD_FUZZ_SEEDS=FROM..TO` chooses the seeds.

use std::time::{Duration, Instant};

use hexad_tests::{Cluster, Request};
use rand::prelude::*;
use serde_json::json;

use crate::{PREFIXES, assert_comes_to_rest, assert_within_budget, at_once, pieces, small_node};

const TIMEOUT: &str = "1";
/// With room for a busy machine.
const TIME_MAX: Duration = Duration::from_secs(10);
/// Each request is sent so many times at once, since what one leaves uncounted may be too little to show.
const CLIENTS: usize = 3;
const PARAMETERS: &str = "node not and or xone property in languageIn hasValue class datatype nodeKind pattern flags path \
    minCount maxCount minLength minInclusive equals disjoint lessThan closed ignoredProperties uniqueLang qualifiedValueShape \
    qualifiedMinCount qualifiedValueShapesDisjoint message severity deactivated targetNode targetClass targetSubjectsOf";

struct Generator(StdRng);

impl Generator {
    fn pick<'a>(&mut self, choices: &[&'a str]) -> &'a str {
        choices.choose(&mut self.0).unwrap()
    }

    fn count(&mut self) -> usize {
        *[1, 2, 3, 30, 30, 300, 1500].choose(&mut self.0).unwrap()
    }

    /// It is short in Turtle or for a node to hold, and long once it is spelt out or expanded.
    fn term(&mut self) -> String {
        match self.0.random_range(0..6) {
            0 => format!("'{}'", "\u{1}".repeat(20 * self.count())),
            1 => "long:".into(),
            2 => self.count().to_string(),
            _ => self.pick(&[":p0", ":C0", "true", "'(a|b)*c'", "'x'@en", "[]", "rdf:nil"]).into(),
        }
    }

    fn prefixes(&mut self) -> String {
        format!("{PREFIXES} PREFIX long: <urn:{}> ", "x".repeat(10 * self.count()))
    }

    fn constraint(&mut self, level: usize) -> String {
        let inner = format!(":L{}", level + 1);
        match self.0.random_range(0..16) {
            0 => format!("sh:{} {}", PARAMETERS.split(' ').choose(&mut self.0).unwrap(), self.term()),
            1..3 => format!("sh:{} ({inner} {inner})", self.pick(&["and", "or", "xone"])),
            3 => format!("sh:{} {inner}", self.pick(&["node", "not"])),
            4..7 => format!("sh:property [ sh:path {}; sh:node {inner} ]", self.pick(&[":p0", "_:path0"])),
            7 => "sh:property [ sh:path _:path0; sh:in :list; sh:minCount 2 ]".into(),
            8 => "sh:in [ rdf:first 1; rdf:rest :list ]".into(),
            9 => "sh:property [ sh:path :p0; sh:closed true; sh:ignoredProperties :names ]".into(),
            10..12 => format!(
                "sh:property [ sh:path :p0; sh:qualifiedValueShape [ sh:node {inner} ]; sh:qualifiedMinCount 2;
                               sh:qualifiedValueShapesDisjoint true ]"
            ),
            12 => "sh:property :Shared".into(),
            13 => "sh:property [ sh:path :p1; sh:property :Shared ]".into(),
            _ => "sh:property [ sh:path [ sh:zeroOrMorePath :p0 ]; sh:class long:; sh:uniqueLang true ]".into(),
        }
    }

    fn shapes(&mut self) -> String {
        let mut text = self.prefixes();
        let member = self.pick(&["long:", ":code", "1", "'a'@en"]);
        text += &format!(":list rdf:first :n0; rdf:rest ({}) .", pieces(self.count(), |_| member.into()));
        text +=
            &format!(":names rdf:first :p0; rdf:rest ({}) .", pieces(self.count(), |n| format!("long:{n}")));
        let doublings = self.0.random_range(0..7);
        text +=
            &pieces(doublings, |n| format!("_:path{n} sh:alternativePath (_:path{0} _:path{0}) .", n + 1));
        text += &format!("_:path{doublings} sh:{} long: .", self.pick(&["inversePath", "zeroOrOnePath"]));
        text += &format!(
            ":Shared sh:path :p0; sh:maxCount 0; sh:message '{}' .",
            "\u{1}".repeat(100 * self.count())
        );
        let levels = *[1, 1, 2, 3, 12, 40].choose(&mut self.0).unwrap();
        for level in 0..levels {
            let constraint = self.constraint(level);
            let copies = if level < 2 { self.count() } else { 2 };
            text += &pieces(copies, |_| format!(":L{level} {constraint} ."));
            text += &format!(":L{level} {} .", self.constraint(level));
        }
        text + &format!(":L{levels} sh:nodeKind sh:IRI . :L0 sh:targetClass :C0; sh:targetSubjectsOf :p0 .")
    }

    /// Axioms, and facts that fit them.
    fn store(&mut self) -> String {
        let mut text = self.prefixes();
        for _ in 0..self.0.random_range(1..6) {
            let term = self.term();
            let kind = self.0.random_range(0..13);
            text += &pieces(self.count(), |n| match kind {
                0 => format!(":C{} rdfs:subClassOf :C{n} .", n + 1),
                1 => format!("long:{n} owl:equivalentClass :C0 ."),
                2 => format!(":p{} rdfs:subPropertyOf :p{n}; a owl:TransitiveProperty .", n + 1),
                3 => format!(":p{n} owl:propertyChainAxiom (:p{0} :p{0}) .", n + 1),
                4 => format!(":p0 owl:propertyChainAxiom (:p0 long:{n}) ."),
                5 => format!(":p{n} rdfs:domain :C{n}; rdfs:range long:; owl:inverseOf :q{n} ."),
                6 => format!(
                    ":C{n} rdfs:subClassOf [ owl:onProperty :p{}; owl:someValuesFrom :C{} ] .",
                    n % 3,
                    n + 1
                ),
                7 => format!(":p{n} owl:sameAs {term}; rdfs:domain {term} ."),
                8 => format!(":p{n} owl:propertyChainAxiom _:loop . _:loop rdf:first :p0; rdf:rest _:loop ."),
                9 => format!(":n{n} a {term}, :C{n}; long:{n} :n0 ."),
                10 => format!(":n0 a long:{n}; :p{n} :n0 ."),
                _ => format!(":n{n} a :C{}; :p0 :n{}; :p1 {term} .", n % 7, n + 1),
            });
        }
        text + ":n0 a :C0; :p0 :n1 . :C1 rdfs:subClassOf :C0 ."
    }

    fn pattern(&mut self) -> String {
        let verbs = ["a", "?p", ":p0", ":p0*", "(a|:p0*)+", "!:p1", "rdfs:subClassOf", "^:q0/a"];
        let (subject, verb, object) =
            (self.pick(&["?s", ":n0"]), self.pick(&verbs), self.pick(&["?o", ":C0"]));
        pieces(self.count().min(30), |n| format!("{subject} {verb} {object} . ?s :p{n} ?o ."))
    }
}

fn seeds() -> std::ops::Range<u64> {
    let seeds = std::env::var("HEXAD_FUZZ_SEEDS").unwrap_or_else(|_| "0..12".into());
    let (from, to) = seeds.split_once("..").expect("HEXAD_FUZZ_SEEDS is FROM..TO");
    from.parse().unwrap()..to.parse().unwrap()
}

fn check(cluster: &Cluster, what: &str, request: impl Fn() -> Request + Sync) {
    let began = Instant::now();
    for reply in at_once(CLIENTS, || request().parameter("timeout", TIMEOUT).send()) {
        let is_clear = [200, 204, 400, 409, 413, 422, 429, 504].contains(&reply.status);
        assert!(
            is_clear && !reply.text().contains("internal error"),
            "{what}: {} {:.500}",
            reply.status,
            reply.text()
        );
    }
    assert!(began.elapsed() < TIME_MAX, "{what} took {:?}", began.elapsed());
    assert!(cluster.peak_mib(1) < 128, "{what} took the node to {} MiB", cluster.peak_mib(1));
}

fn assert_unharmed(cluster: &Cluster) {
    assert_comes_to_rest(cluster, "the last request");
    assert_within_budget(cluster, 1);
    assert!(!cluster.log(1).contains("panicked"), "{}", cluster.log(1));
}

#[test]
fn no_shapes_harm_a_node() {
    let cluster = small_node();
    let facts = pieces(300, |n| format!(":n{n} a :C0; :p0 :n{}; :p1 :n0, 'a'@en .", n + 1));
    cluster.update(1, &format!("{PREFIXES} INSERT DATA {{ {facts} }}")).ok();
    for seed in seeds() {
        let mut generator = Generator(StdRng::seed_from_u64(seed));
        for _ in 0..3 {
            let shapes = generator.shapes();
            let request = || cluster.request(1, "POST", "/shacl?default").body("text/turtle", shapes.clone());
            check(&cluster, &format!("seed {seed}"), request);
        }
    }
    assert_unharmed(&cluster);
}

#[test]
fn no_ontology_harms_a_node_that_infers_describes_it_or_serves_a_model() {
    let cluster = small_node();
    let file = cluster.dir().join("store.ttl");
    for seed in seeds() {
        let mut generator = Generator(StdRng::seed_from_u64(seed));
        std::fs::write(&file, generator.store()).unwrap();
        hexad_tests::wait_until("the store is emptied", || cluster.update(1, "DROP ALL").is_ok());
        let loaded = cluster.hexad(&["load", file.to_str().unwrap()]);
        assert!(loaded.status.success(), "seed {seed}: {loaded:?}");

        let infer = generator.pick(&["true", "relations"]);
        let query = format!("{PREFIXES} SELECT * {{ {} }}", generator.pattern());
        let update =
            format!("{PREFIXES} INSERT {{ GRAPH :out {{ ?s :is 1 }} }} WHERE {{ {} }}", generator.pattern());
        for (kind, text, more) in
            [("query", &query, ""), ("query", &query, "&explain=plan"), ("update", &update, "")]
        {
            check(&cluster, &format!("seed {seed}, {kind}{more}"), || {
                let request = cluster.request(1, "POST", &format!("/sparql?infer={infer}{more}"));
                request.body(&format!("application/sparql-{kind}"), text.clone())
            });
        }
        let path = format!("/.well-known/void?exact={}", generator.pick(&["true", "false"]));
        let accepted = generator.pick(&[
            "text/turtle",
            "application/n-triples",
            "application/rdf+xml",
            "application/ld+json",
        ]);
        let prefix = format!("/{}", "x".repeat(5 * generator.count()));
        check(&cluster, &format!("seed {seed}, the schema"), || {
            cluster.request(1, "GET", &path).header("Accept", accepted).header("X-Forwarded-Prefix", &prefix)
        });
        for (tool, arguments) in [
            ("query", json!({ "query": query, "infer": infer })),
            ("query", json!({ "query": "CONSTRUCT { ?s ?p ?o, ?b } { ?s ?p ?o . ?a ?q ?b }" })),
            ("schema", json!({})),
            ("find", json!({ "name": generator.term().repeat(generator.count().min(5)) })),
        ] {
            let params = json!({ "name": tool, "arguments": arguments });
            let call =
                json!({ "jsonrpc": "2.0", "id": 1, "method": "tools/call", "params": params }).to_string();
            check(&cluster, &format!("seed {seed}, the tool {tool}"), || {
                let request = cluster
                    .request(1, "POST", "/mcp")
                    .header("Accept", "application/json, text/event-stream");
                request.body("application/json", call.clone())
            });
        }
    }
    assert_unharmed(&cluster);
}
