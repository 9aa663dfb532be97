//! Whole HTTP requests against a model of the store: updates of several operations, each with its own prologue;
//! the protocol's datasets; idempotency keys; and the Graph Store protocol with its conditions.
//!
//! The model runs each operation alone, parsed by itself, so it shares nothing with the way in which a node folds
//! a request into one commit. After every request, accepted or refused, the cluster must hold what the model does.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Context, Result, ensure};
use hexad_tests::answers::{Answer, Endpoint, data_block};
use hexad_tests::{Cluster, Reply, Request};
use oxrdf::{Dataset, Graph, GraphName, NamedNode};
use oxrdfio::{RdfFormat, RdfSerializer};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use spargebra::algebra::QueryDataset;
use spargebra::{GraphUpdateOperation, Query, SparqlParser};

use crate::generate::{Generator, SELF, UNION_MARK};
use crate::reference::{self, Expected};
use crate::world::{GRAPHS_ASKED_FOR, World, pick};
use crate::{number, store_of};

const REQUESTS_BY_DEFAULT: usize = 400;
const REQUESTS_PER_WORLD: usize = 40;
/// The cluster's `http.base_iri`.
const CLUSTER_BASE: &str = "http://e/";

#[test]
fn requests_do_what_the_protocols_say() -> Result<()> {
    fuzz_on(Cluster::builder(), false)
}

#[test]
fn requests_do_the_same_when_their_writes_commit_as_loads() -> Result<()> {
    fuzz_on(Cluster::builder().set("logged_quads_max", "2"), true)
}

fn fuzz_on(builder: hexad_tests::Builder, are_updates_large: bool) -> Result<()> {
    let builder = builder.nodes(3).flag("--shards=4").set("scramble_plans", "true");
    let builder =
        builder.set("hub_entries_min", "8").set("review_interval", "100ms").set("flush_interval", "200ms");
    let cluster = builder.set("http.base_iri", &format!("'{CLUSTER_BASE}'")).start();
    let worlds = number("HEXAD_FUZZ_QUERIES", REQUESTS_BY_DEFAULT).div_ceil(REQUESTS_PER_WORLD);
    let (mut counts, mut failures) = (BTreeMap::new(), 0);
    for seed in (number("HEXAD_FUZZ_SEED", 0) as u64..).take(worlds) {
        if let Err(error) = Session::run(&cluster, are_updates_large, seed, &mut counts) {
            println!("requests, seed {seed}: {error:#}");
            failures += 1;
        }
    }
    println!("requests: {counts:?}");
    ensure!(failures == 0, "{failures} requests went wrong");
    Ok(())
}

/// The requests on one random graph.
struct Session<'a> {
    cluster: &'a Cluster,
    /// Each of their deletes then counts as hitting a stored triple.
    are_updates_large: bool,
    world: World,
    random: StdRng,
    store: Dataset,
    /// The last entity tag that was seen of a graph, and its triples at that time.
    tags: HashMap<GraphName, (String, Graph)>,
    /// The last idempotency key that made a commit, and the kind of its request.
    used_key: Option<(String, &'static str)>,
    counts: &'a mut BTreeMap<String, usize>,
}

/// A write, and what the model says of it.
struct Write {
    method: &'static str,
    path: &'static str,
    parameters: Vec<(&'static str, String)>,
    headers: Vec<(&'static str, String)>,
    body: Option<(String, String)>,
    /// The store afterwards, or the status of the refusal.
    outcome: Result<Dataset, u16>,
}

impl<'a> Session<'a> {
    fn run(
        cluster: &'a Cluster,
        are_updates_large: bool,
        seed: u64,
        counts: &'a mut BTreeMap<String, usize>,
    ) -> Result<()> {
        let mut random = StdRng::seed_from_u64(seed);
        let world = World::new(&mut random);
        let store = store_of(&world.prologue, &world.data(world.quads.min(200), true, &mut random))?;
        Endpoint::new(cluster.url(1)).replace_contents(&store)?;
        let mut session = Self {
            cluster,
            are_updates_large,
            world,
            random,
            store,
            tags: HashMap::new(),
            used_key: None,
            counts,
        };
        for _ in 0..REQUESTS_PER_WORLD {
            match session.random.random_range(0..10) {
                0 => session.query()?,
                1 | 2 => session.get_graph()?,
                3..6 => {
                    let write = session.graph_write()?;
                    session.check(&write)?;
                }
                _ => match session.update()? {
                    Some(write) => session.check(&write)?,
                    None => session.count("updates that the model cannot run"),
                },
            }
        }
        Ok(())
    }

    fn count(&mut self, what: &str) {
        *self.counts.entry(what.to_owned()).or_default() += 1;
    }

    fn chance(&mut self, percent: u32) -> bool {
        self.random.random_ratio(percent, 100)
    }

    fn request(&mut self, method: &str, path: &str, parameters: &[(&str, String)]) -> Request {
        let request = self.cluster.request(self.random.random_range(1..=3), method, path);
        parameters.iter().fold(request, |request, (name, value)| request.parameter(name, value))
    }

    fn namespace(&self) -> &str {
        self.world.prologue.split(['<', '>']).nth(1).expect("the prologue begins with a base")
    }

    fn graph_iri(&mut self) -> NamedNode {
        let name = pick(GRAPHS_ASKED_FOR, &mut self.random);
        NamedNode::new_unchecked(name.replace(':', self.namespace()))
    }

    /// A dataset of at least one graph, and the parameters that give it.
    fn dataset(&mut self, names: [&'static str; 2]) -> (QueryDataset, Vec<(&'static str, String)>) {
        let (mut graphs, mut parameters) = ([Vec::new(), Vec::new()], Vec::new());
        for _ in 0..self.random.random_range(1..5) {
            let (kind, graph) = (self.random.random_range(0..2), self.graph_iri());
            // A graph that is named twice counts once.
            parameters.push((names[kind], graph.as_str().to_owned()));
            if !graphs[kind].contains(&graph) {
                graphs[kind].push(graph);
            }
        }
        let [default, named] = graphs;
        (QueryDataset { default, named: Some(named) }, parameters)
    }

    /// The protocol's dataset replaces the query's own.
    fn query(&mut self) -> Result<()> {
        let form = Generator::new(&self.world, self.random.random()).query();
        let text = [&self.world.prologue, form.trim_end_matches(UNION_MARK)].concat();
        let (given, parameters) = self.dataset(["default-graph-uri", "named-graph-uri"]);
        let mut query = SparqlParser::new().parse_query(&text)?;
        let (Query::Select { dataset, .. }
        | Query::Ask { dataset, .. }
        | Query::Construct { dataset, .. }
        | Query::Describe { dataset, .. }) = &mut query;
        *dataset = Some(given);
        let Some(expected) = Expected::of(&query, &self.store).ok().filter(|_| !text.contains(SELF)) else {
            return Ok(());
        };
        self.count("queries");
        let request =
            self.request("POST", "/sparql", &parameters).header("Accept", Endpoint::JSON_OR_TRIPLES);
        let reply = request.body("application/sparql-query", &*text).send();
        let checked = answer_of(&reply).and_then(|answer| expected.check(&answer));
        checked.with_context(|| format!("{parameters:?} {text} ON {}", data_block(&self.store)))
    }

    /// `None` if the specification leaves the outcome open, or it is too large.
    fn update(&mut self) -> Result<Option<Write>> {
        let given = self.chance(35).then(|| self.dataset(["using-graph-uri", "using-named-graph-uri"]));
        let (mut store, mut losses, mut is_refused) =
            (self.store.clone(), reference::Losses::new(&self.store), false);
        let (mut prologues, mut texts) = (String::new(), Vec::new());
        for index in 0..self.random.random_range(1..6) {
            let prologue = if index == 0 { self.world.prologue.clone() } else { self.prologue() };
            let operation = self.operation(index);
            prologues += &prologue;
            texts.push(prologue + &operation);

            let modelled = reference::spell_out_self_transfers(&operation);
            let mut update = SparqlParser::new().parse_update(&[&*prologues, &modelled].concat())?;
            // These have no `WHERE` clause, although spargebra gives them one.
            let is_transfer = ["ADD", "COPY", "MOVE"].iter().any(|verb| operation.starts_with(verb));
            match (update.operations.first_mut(), &given) {
                (Some(GraphUpdateOperation::DeleteInsert { using, .. }), Some((dataset, _)))
                    if !is_transfer =>
                {
                    is_refused |= using.replace(dataset.clone()).is_some();
                }
                (Some(GraphUpdateOperation::Create { graph, .. }), _) => {
                    is_refused |= !store.graph(&*graph).is_empty();
                    continue;
                }
                _ => {}
            }
            match losses.run(&update).and_then(|()| reference::apply(&update, &store)) {
                Ok(updated) if updated.len() < 1000 => store = updated,
                _ => return Ok(None),
            }
        }

        let mut parameters = given.map_or_else(Vec::new, |(_, parameters)| parameters);
        // Of the updates that must need the flag, about half go without it.
        let verdict = losses.verdict();
        self.count(&format!("updates: {verdict:?}"));
        if !verdict.allows(false) && store.len() % 2 == 0 {
            is_refused = true;
        } else if verdict.allows(true) || self.are_updates_large {
            parameters.push(("allow-loss", "true".into()));
        }
        let body = if self.chance(30) {
            parameters.push(("update", texts.join(" ; ")));
            let encode = |text: &str| text.replace('%', "%25").replace('&', "%26").replace('+', "%2B");
            let fields: Vec<_> =
                parameters.drain(..).map(|(name, value)| format!("{name}={}", encode(&value))).collect();
            ("application/x-www-form-urlencoded".to_owned(), fields.join("&"))
        } else {
            ("application/sparql-update".to_owned(), texts.join(" ; "))
        };
        let outcome = if is_refused { Err(400) } else { Ok(store) };
        Ok(Some(Write {
            method: "POST",
            path: "/sparql",
            parameters,
            headers: Vec::new(),
            body: Some(body),
            outcome,
        }))
    }

    /// A new base leaves the prefixes as they were, unless they are declared again.
    fn prologue(&mut self) -> String {
        let namespace = self.namespace().to_owned();
        match self.random.random_range(0..10) {
            0 | 1 => format!("BASE <{namespace}other/> "),
            2 => format!("PREFIX : <{namespace}other/> "),
            3 => "PREFIX : <> ".to_owned(),
            4 | 5 => self.world.prologue.clone(),
            _ => String::new(),
        }
    }

    /// Besides the usual operations, some that show which base they have, and which nodes and graphs exist.
    fn operation(&mut self, index: usize) -> String {
        let place = |random: &mut StdRng| pick(&["DEFAULT", ":g", "GRAPH <h>", ":new"], random);
        let in_graph = |random: &mut StdRng| pick(&["", "", "GRAPH :new", "GRAPH :g"], random);
        let random = &mut self.random;
        let node = pick(&[":fresh", ":fresh", "<fresh>", ":n1"], random);
        match random.random_range(0..16) {
            0 => format!("INSERT {{ <n0> :any ?o }} WHERE {{ BIND( IRI( 'n{index}' ) AS ?o ) }}"),
            1 => format!("INSERT DATA {{ {node} :k{index} <n2> }}"),
            2 => format!("INSERT DATA {{ GRAPH {} {{ :n2 :k {node} }} }}", pick(&[":new", ":g"], random)),
            3 => format!("DELETE {{ ?s ?p ?o }} WHERE {{ ?s ?p ?o FILTER( {node} IN ( ?s , ?o ) ) }}"),
            4..7 => {
                let (graph, path) = (in_graph(random), path(3, random));
                let pattern =
                    if random.random() { format!("{node} {path} ?o") } else { format!("?o {path} {node}") };
                format!(
                    "INSERT {{ :n0 :seen ?n }} WHERE {{ SELECT ( COUNT( * ) AS ?n ) {{ {graph} {{ {pattern} }} }} }}"
                )
            }
            7 => "INSERT { :n0 :graph ?g } WHERE { GRAPH ?g { } }".to_owned(),
            8 | 9 => format!(
                "{} SILENT {} TO {}",
                pick(&["ADD", "COPY", "MOVE"], random),
                place(random),
                place(random)
            ),
            10 if random.random() => "CREATE GRAPH :new".to_owned(),
            _ => Generator::new(&self.world, random.random()).operation(index),
        }
    }

    /// A graph, and the path and parameters that name it.
    fn graph(&mut self) -> (GraphName, &'static str, Vec<(&'static str, String)>) {
        let direct = NamedNode::new_unchecked(format!("{CLUSTER_BASE}store/genes"));
        let iri = match self.random.random_range(0..6) {
            0 => return (GraphName::DefaultGraph, "/store?default", Vec::new()),
            1 => return (direct.into(), "/store/genes", Vec::new()),
            2 => direct,
            _ => self.graph_iri(),
        };
        (iri.clone().into(), "/store", vec![("graph", iri.into_string())])
    }

    fn triples_of(&self, graph: &GraphName) -> Graph {
        self.store.graph(graph).iter().collect()
    }

    fn get_graph(&mut self) -> Result<()> {
        let (graph, path, parameters) = self.graph();
        let reply = self.request("GET", path, &parameters).header("Accept", "application/n-triples").send();
        let triples = self.triples_of(&graph);
        self.count(&format!("GET {}", reply.status));
        if triples.is_empty() && !graph.is_default_graph() {
            ensure!(reply.status == 404, "GET {graph}: status {}", reply.status);
            return Ok(());
        }
        let quads = triples.iter().map(|triple| triple.into_owned().in_graph(GraphName::DefaultGraph));
        answer_of(&reply)?.check_equals(&Answer::of_quads(quads)).with_context(|| format!("GET {graph}"))?;
        self.tags.insert(graph, (reply.header("ETag").context("no ETag")?.to_owned(), triples));
        Ok(())
    }

    fn graph_write(&mut self) -> Result<Write> {
        let (graph, path, parameters) = self.graph();
        let method = *["PUT", "PUT", "POST", "POST", "DELETE"].choose(&mut self.random).unwrap();
        let (before, mut store) = (self.triples_of(&graph), self.store.clone());
        if method != "POST" {
            for triple in &before {
                store.remove(triple.in_graph(&graph));
            }
        }
        let mut body = None;
        if method != "DELETE" {
            // Each document has blank nodes of its own.
            let mut documents = Vec::new();
            for _ in 0..if self.chance(25) { 2 } else { 1 } {
                let block = self.world.data(self.random.random_range(1..20), true, &mut self.random);
                let triples: Graph =
                    store_of(&self.world.prologue, &block)?.iter().map(oxrdf::TripleRef::from).collect();
                store.extend(triples.iter().map(|triple| triple.in_graph(&graph)));
                documents.push(self.document(&triples)?);
            }
            body = Some(if documents.len() == 1 { documents.remove(0) } else { form(&documents) });
        }

        let exists = !before.is_empty() || graph.is_default_graph();
        let (mut headers, mut holds) = (Vec::new(), true);
        for (name, must_match) in [("If-Match", true), ("If-None-Match", false)] {
            if self.chance(25) {
                let (value, matches) = match self.tags.get(&graph).filter(|_| self.random.random_ratio(3, 4))
                {
                    Some((tag, tagged)) => (tag.clone(), *tagged == before),
                    None => ("*".to_owned(), exists),
                };
                headers.push((name, value));
                holds &= matches == must_match;
            }
        }
        let is_emptied = method == "PUT" && !before.is_empty() && store.graph(&graph).is_empty();
        let outcome = if is_emptied {
            Err(400)
        } else if holds {
            Ok(store)
        } else {
            Err(412)
        };
        Ok(Write { method, path, parameters, headers, body, outcome })
    }

    /// The media type and the text.
    fn document(&mut self, triples: &Graph) -> Result<(String, String)> {
        let format =
            *[RdfFormat::Turtle, RdfFormat::NTriples, RdfFormat::RdfXml].choose(&mut self.random).unwrap();
        let mut serializer = RdfSerializer::from_format(format).for_writer(Vec::new());
        triples.iter().try_for_each(|triple| serializer.serialize_triple(triple))?;
        Ok((format.media_type().to_owned(), String::from_utf8(serializer.finish()?)?))
    }

    fn check(&mut self, write: &Write) -> Result<()> {
        let Write { method, path, parameters, headers, body, .. } = write;
        let description = format!("{method} {path} {parameters:?} {headers:?} {body:?}");
        let before = data_block(&self.store).replace('\n', " ");
        let checked = self.send_and_compare(write);
        checked.with_context(|| format!("{description} ON {before}").replace(self.namespace(), ":"))
    }

    fn send_and_compare(&mut self, write: &Write) -> Result<()> {
        // A request can be spelled in several ways, so a key is reused only with another method or at another route.
        let kind = if write.path == "/sparql" { "update" } else { write.method };
        let reused = self.used_key.clone().filter(|(_, first_kind)| *first_kind != kind);
        let new_key = format!("{:x}", self.random.random::<u128>());
        let (key, extra, refusal) = match (self.random.random_range(0..20), reused) {
            (0, Some((key, _))) if write.outcome.is_ok() => (Some(key), None, Some(422)),
            (1, _) => (
                None,
                [("explain", "plan"), ("reasoning", "true"), ("default-graph-uri", "urn:g")]
                    .choose(&mut self.random),
                Some(400),
            ),
            (2, _) => (None, Some(&("format", "json")), None),
            (3..11, _) => (Some(new_key), None, None),
            _ => (None, None, None),
        };
        let send = |session: &mut Self| {
            let request = session.request(write.method, write.path, &write.parameters);
            let request = extra.iter().fold(request, |request, (name, value)| request.parameter(name, value));
            let request =
                write.headers.iter().fold(request, |request, (name, value)| request.header(name, value));
            let request = key.iter().fold(request, |request, key| request.header("Idempotency-Key", key));
            write
                .body
                .iter()
                .fold(request, |request, (media_type, text)| request.body(media_type, &**text))
                .send()
        };

        let reply = send(self);
        self.count(&format!("{kind} {}", reply.status));
        match refusal.map_or(write.outcome.clone(), Err) {
            Err(status) => {
                ensure!(reply.status == status, "status {}, not {status}: {}", reply.status, reply.text())
            }
            Ok(store) if reply.status == 404 => {
                ensure!(write.method == "DELETE" && store == self.store, "status 404")
            }
            Ok(store) => {
                ensure!(reply.is_ok(), "status {}: {}", reply.status, reply.text());
                self.store = store;
                if let Some(key) = &key {
                    let again = send(self);
                    ensure!(again.is_ok() && again.commit() == reply.commit(), "sent again: {again:?}");
                    self.used_key = Some((key.clone(), kind));
                }
            }
        }
        let expected = Answer::of_quads(self.store.iter().map(|quad| quad.into_owned()));
        Endpoint::new(self.cluster.url(self.random.random_range(1..=3))).contents()?.check_equals(&expected)
    }
}

/// A path in which steps of length zero are common, at every depth.
fn path(depth: u32, random: &mut StdRng) -> String {
    if depth == 0 {
        return pick(&[":p", ":none", "( :none ) ?", "( :q ) ?", "( :r ) *"], random);
    }
    let (first, second) = (path(depth - 1, random), path(random.random_range(0..depth), random));
    match random.random_range(0..8) {
        0 => first,
        1 => format!("( {first} ) {}", pick(&["?", "*", "+"], random)),
        2 => format!("^( {first} )"),
        3 | 4 => format!("( {first} | {second} )"),
        _ => format!("( {first} / {second} )"),
    }
}

/// The media type and the text of a form that holds these documents.
fn form(documents: &[(String, String)]) -> (String, String) {
    let part = |(media_type, text): &(String, String)| {
        format!(
            "--part\r\nContent-Disposition: form-data; name=\"file\"\r\nContent-Type: {media_type}\r\n\r\n{text}\r\n"
        )
    };
    let parts: String = documents.iter().map(part).collect();
    ("multipart/form-data; boundary=part".to_owned(), parts + "--part--\r\n")
}

fn answer_of(reply: &Reply) -> Result<Answer> {
    ensure!(reply.is_ok(), "status {}: {}", reply.status, reply.text());
    Answer::of_reply(reply)
}
