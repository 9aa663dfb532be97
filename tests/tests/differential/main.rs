//! Random queries and updates over random graphs, on real clusters, against the specification.
//!
//! Each answer must be the one that `reference` gives. That in turn must be spareval's, and Apache Jena's if it is
//! installed, except where they are known to depart from the specification. A failure is shrunk, and printed as a
//! line for `cases.txt`.
//!
//! | variable | meaning |
//! | --- | --- |
//! | `HEXAD_FUZZ_QUERIES` | how many answers each test compares |
//! | `HEXAD_FUZZ_SEED` | the first graph; each later one takes the next seed |
//! | `HEXAD_JENA` | a Java class path with Jena on it; on Debian, `/usr/share/java/*` with `libapache-jena-java` |

mod departures;
mod distinct;
#[path = "../../failed_transfer.rs"]
mod failed_transfer;
mod generate;
mod graphs;
mod hops;
mod libraries;
mod limited;
mod reference;
mod refills;
mod requests;
mod scans;
mod shrink;
mod summaries;
mod templates;
mod tops;
mod totals;
mod world;

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use generate::Generator;
use hexad_model::Band;
use hexad_node::load::{Call, SetBands};
use hexad_tests::answers::{Answer, Endpoint, data_block};
use hexad_tests::{Builder, Cluster};
use libraries::Libraries;
use oxrdf::{Dataset, GraphNameRef, QuadRef};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use reference::{Expected, Verdict};
use spargebra::SparqlParser;
use world::World;

/// For `cases.txt`, and the examples in `departures`.
const PROLOGUE: &str = "BASE <http://e/> PREFIX : <> PREFIX xsd: <http://www.w3.org/2001/XMLSchema#> ";
const QUERIES_BY_DEFAULT: usize = 400;
const SHRINK_TRIES: usize = 8;
const FAILURES_MAX: usize = 8;
const REQUESTS_PER_WORLD: usize = 100;
const REQUESTS_PER_UPDATE: usize = 10;

#[test]
fn one_node() -> Result<()> {
    Fuzzer::on(Cluster::builder().nodes(1))?.run("1 node", 1)
}

/// With plans that only large graphs would get: partitioned joins, any order of joins.
#[test]
fn three_nodes() -> Result<()> {
    Fuzzer::on(Cluster::builder().nodes(3).flag("--shards=5").set("scramble_plans", "true"))?
        .run("3 nodes", 2)
}

#[test]
fn twelve_nodes() -> Result<()> {
    Fuzzer::on(Cluster::builder().nodes(12))?.run("12 nodes", 3)
}

/// Enough nodes in one zone for cells, with rows going by every way between them.
#[test]
fn cells() -> Result<()> {
    let builder = Cluster::builder().nodes(13).flag("--zones=1").set("scramble_plans", "true");
    Fuzzer::on(builder)?.run("cells", 5)
}

/// Scrambling makes a fifth of the calls twice, on other replicas and heads, and delays their replies at random. With batches
/// of four rows, the task that loses has mostly sent some.
#[test]
fn stand_ins() -> Result<()> {
    let builder = Cluster::builder().nodes(12).set("scramble_plans", "true");
    let mut fuzzer = Fuzzer::on(builder.set("batch_rows_max", "4"))?;
    fuzzer.run("stand-ins", 7)?;
    let cluster = fuzzer.cluster.as_ref().context("no cluster")?;
    ensure!(cluster.metric(1, "hexad_repeated_calls_total") > 0.0, "no call was repeated");
    Ok(())
}

/// Each kind of term is on a few shards of its own, so no shard is a sample of the others.
#[test]
fn bands() -> Result<()> {
    let mut fuzzer =
        Fuzzer::on(Cluster::builder().nodes(6).flag("--shards=9").set("scramble_plans", "true"))?;
    let namespaces = (0..200).map(|it| format!("<http://e/{it}/n"));
    let prefixes = namespaces.chain(["_", "\"", "@en", "^"].map(String::from));
    let band = |(prefix, index): (String, u16)| Band::new(prefix, index * 301 % 4096, 32 << (index % 6));
    let call = postcard::to_stdvec(&SetBands(prefixes.zip(0..).map(band).collect()))?;
    let cluster = fuzzer.cluster.as_ref().context("no cluster")?;
    cluster.request(1, "POST", SetBands::PATH).bare_body(call).send().ok();
    fuzzer.run("bands", 6)
}

/// Operators have room for a few rows, and batches hold four, so these small graphs spill and split.
#[test]
fn spilling() -> Result<()> {
    let builder =
        Cluster::builder().nodes(3).flag("--shards=4").memory("128MiB").set("scramble_plans", "true");
    let mut fuzzer = Fuzzer::on(builder.set("operator_bytes_max", "256").set("batch_rows_max", "4"))?;
    fuzzer.run("spilling", 4)?;
    fuzzer.load(&store_of(PROLOGUE, ":a :p 1, 2, 3, 4, 5, 6, 7, 8, 9")?)?;
    let analyzing = Endpoint { parameters: "explain=analyze", ..fuzzer.endpoint().context("no cluster")? };
    let analysis = analyzing.fetch("SELECT DISTINCT * { ?s ?p ?o , ?other } ORDER BY ?o", "*/*")?.json();
    ensure!(analysis["totals"]["spilled_bytes"].as_u64() > Some(0), "nothing spills: {analysis}");
    Ok(())
}

#[test]
fn old_bugs_stay_fixed() -> Result<()> {
    let mut fuzzer =
        Fuzzer::on(Cluster::builder().nodes(3).flag("--shards=4").set("scramble_plans", "true"))?;
    for case in include_str!("cases.txt").lines().filter(|line| !line.is_empty() && !line.starts_with('#')) {
        let (request, data) = case.rsplit_once(" ON").context("a request and its data")?;
        let store = store_of(PROLOGUE, data)?;
        // Many times, since a bug may need one plan of several.
        for _ in 0..20 {
            fuzzer.load(&store)?;
            fuzzer.check(&[PROLOGUE, request].concat(), &store).with_context(|| case.to_owned())?;
        }
    }
    assert!(!fuzzer.counts.keys().any(|what| what.starts_with("not run")));
    Ok(())
}

/// Random queries seldom end a chain with a test of a class that is a hub, and then are seldom planned to bring it to the rows.
#[test]
fn chains_that_end_in_a_class() -> Result<()> {
    let mut fuzzer =
        Fuzzer::on(Cluster::builder().nodes(3).flag("--shards=3").set("scramble_plans", "true"))?;
    let mut random = StdRng::seed_from_u64(number("HEXAD_FUZZ_SEED", 0) as u64);
    let mut triples = |count: usize, links: bool| -> String {
        let triple =
            |_| match (random.random_range(0..40), random.random_range(0..40), random.random_range(0..8)) {
                (from, to, 0) if links => format!(":n{from} :p {to} . "),
                (from, to, 1..5) if links => format!(":n{from} :p :n{to} . "),
                (member, _, 5) => format!("GRAPH :g {{ :n{member} a :C }} "),
                (member, _, _) => format!(":n{member} a :C . "),
            };
        (0..count).map(triple).collect()
    };
    let mut store = store_of(PROLOGUE, &triples(200, true))?;
    fuzzer.load(&store)?;
    let chain = "VALUES ?a { :n1 :n2 :n3 } ?a :p ?b . ?b :p ?c . ?c a :C";
    let queries = [
        format!("SELECT * {{ {chain} }}"),
        format!("SELECT DISTINCT ?a {{ {chain} }}"),
        format!("SELECT ?b (COUNT(*) AS ?n) {{ {chain} }} GROUP BY ?b"),
        format!("SELECT ?a ?c {{ {chain} FILTER(?b != ?c) ?b a :C }}"),
    ];
    for _ in 0..20 {
        for query in queries.iter().cycle().take(24) {
            fuzzer.check(&[PROLOGUE, query].concat(), &store).with_context(|| query.clone())?;
        }
        let update = format!(
            "{PROLOGUE} DELETE DATA {{ {} }}; INSERT DATA {{ {} }}",
            triples(4, false),
            triples(8, false)
        );
        store = fuzzer.check(&update, &store)?.context("the update was not run")?;
    }
    Ok(())
}

fn number(name: &str, default: usize) -> usize {
    std::env::var(name).map_or(default, |value| value.parse().expect("a number"))
}

fn store_of(prologue: &str, data: &str) -> Result<Dataset> {
    let update = SparqlParser::new().parse_update(&format!("{prologue} INSERT DATA {{ {data} }}"))?;
    Ok(reference::apply(&update, &Dataset::new()).expect("inserting data is never open or too large"))
}

struct Fuzzer {
    cluster: Option<Cluster>,
    requests: u32,
    libraries: Libraries,
    counts: BTreeMap<String, usize>,
}

impl Fuzzer {
    /// Hubs form, and runs are flushed and compacted, all through the test.
    fn on(builder: Builder) -> Result<Self> {
        let builder = builder
            .set("hub_entries_min", "8")
            .set("review_interval", "100ms")
            .set("flush_interval", "200ms");
        let builder = builder.set("http.services", "['http://127.0.0.1:{port}/sparql']");
        Ok(Self { cluster: Some(builder.start()), ..Self::without_cluster()? })
    }

    fn without_cluster() -> Result<Self> {
        Ok(Self { cluster: None, requests: 0, libraries: Libraries::start()?, counts: BTreeMap::new() })
    }

    /// Each node in turn.
    fn endpoint(&mut self) -> Option<Endpoint> {
        self.requests += 1;
        let cluster = self.cluster.as_ref()?;
        Some(Endpoint::new(cluster.url(1 + self.requests % cluster.ids().len() as u32)))
    }

    fn count(&mut self, what: &str) {
        *self.counts.entry(what.to_owned()).or_default() += 1;
    }

    /// Tests with different `stream`s see different graphs.
    fn run(&mut self, name: &str, stream: u64) -> Result<()> {
        let queries = number("HEXAD_FUZZ_QUERIES", QUERIES_BY_DEFAULT);
        let mut failures = 0;
        for seed in number("HEXAD_FUZZ_SEED", 0) as u64.. {
            if failures == FAILURES_MAX || self.counts.get("queries").is_some_and(|count| *count >= queries) {
                break;
            }
            if let Err(error) = self.run_world(stream << 32 | seed) {
                println!("{name}, seed {seed}: {error:#}");
                failures += 1;
            }
        }
        println!("{name}: {:?}", self.counts);
        ensure!(failures == 0, "{failures} requests went wrong");
        Ok(())
    }

    fn run_world(&mut self, seed: u64) -> Result<()> {
        let mut random = StdRng::seed_from_u64(seed);
        let world = World::new(&mut random);
        let mut store = store_of(&world.prologue, &world.data(world.quads, true, &mut random))?;
        self.load(&store)?;
        for request in 1..=REQUESTS_PER_WORLD {
            let generator = Generator::new(&world, random.random());
            let text =
                if request % REQUESTS_PER_UPDATE == 0 { generator.update() } else { generator.query() };
            match self.check(&[&world.prologue, &*text].concat(), &store) {
                Ok(Some(updated)) => store = updated,
                Ok(None) => {}
                Err(error) => return Err(self.shrink(&world.prologue, &text, &store, &error)),
            }
        }
        Ok(())
    }

    fn load(&mut self, store: &Dataset) -> Result<()> {
        self.endpoint().map_or(Ok(()), |endpoint| endpoint.replace_contents(store))
    }

    /// Runs a query or an update on a cluster that holds `store`. Returns the new store after an update.
    fn check(&mut self, text: &str, store: &Dataset) -> Result<Option<Dataset>> {
        // To the model the two are the same, but it would take a `DROP` and an `ADD` for spargebra's form of a `COPY`.
        let modelled = text.replace("DROP SILENT ", "CLEAR SILENT ");
        let update = SparqlParser::new().parse_update(&reference::spell_out_self_transfers(&modelled));
        match (SparqlParser::new().parse_query(text), update) {
            (Ok(query), _) if text.ends_with(generate::UNION_MARK) => {
                let mut merged = store.clone();
                merged.extend(
                    store.iter().map(|quad| QuadRef { graph_name: GraphNameRef::DefaultGraph, ..quad }),
                );
                self.check_query(text, &query, &merged, "union-default-graph=true").map(|()| None)
            }
            (Ok(query), _) => self.check_query(text, &query, store, "").map(|()| None),
            (_, Ok(update)) => self.check_update(text, &update, store),
            (Err(error), _) => bail!("the generator: {error}"),
        }
    }

    fn check_query(
        &mut self,
        text: &str,
        query: &spargebra::Query,
        store: &Dataset,
        parameters: &'static str,
    ) -> Result<()> {
        let expected = match Expected::of(query, store) {
            Ok(expected) => expected,
            Err(why) => {
                self.count(&format!("not run: {why:?}"));
                return Ok(());
            }
        };
        self.count("queries");
        if text.contains(generate::SELF) {
            self.count("queries with SERVICE");
        }
        if expected.exact.as_ref().is_none_or(|answer| !answer.0.is_empty()) {
            self.count("queries with rows");
        }
        for library in self.libraries.present().into_iter().filter(|_| !text.contains(generate::SELF)) {
            if !expected.departures.iter().any(|departure| departure.excuses(library)) {
                let answer = self.libraries.answer(library, text, query, store);
                let Some(answer) = answer? else {
                    self.count(&format!("queries that {library:?} threw on"));
                    continue;
                };
                expected.check(&answer).with_context(|| format!("{library:?}"))?;
                self.count(&format!("queries also on {library:?}"));
            }
        }
        let Some(endpoint) = self.endpoint() else { return Ok(()) };
        let own_url = self.cluster.as_ref().map_or("", |cluster| cluster.url(1));
        Endpoint { parameters, ..endpoint }
            .query(&text.replace(generate::SELF, &format!("<{own_url}/sparql>")))
            .and_then(|answer| expected.check(&answer))
            .context("hexad")
    }

    fn check_update(
        &mut self,
        text: &str,
        update: &spargebra::Update,
        store: &Dataset,
    ) -> Result<Option<Dataset>> {
        let updated =
            reference::apply(update, store).ok().filter(|updated| updated.len() < 2 * store.len() + 100);
        let Some(updated) = updated else { return Ok(None) };
        self.count("updates");
        let verdict = Verdict::of(update, store).expect("it has been applied");
        self.count(&format!("updates: {verdict:?}"));
        if let Some((writer, reader)) = self.endpoint().zip(self.endpoint()) {
            let expected = Answer::of_quads(updated.iter().map(|quad| quad.into_owned()));
            let outcome = match writer.update(text) {
                Err(error) if format!("{error:#}").contains("allow-loss=true") => {
                    ensure!(verdict.allows(true), "needless refusal: {error:#}");
                    let unchanged = Answer::of_quads(store.iter().map(|quad| quad.into_owned()));
                    reader.contents()?.check_equals(&unchanged).context("hexad, after a refusal")?;
                    self.count(&format!("updates refused: {verdict:?}"));
                    Endpoint { parameters: "allow-loss=true", ..writer }.update(text)
                }
                Ok(()) if !verdict.allows(false) => {
                    Err(anyhow::anyhow!("committed, although it {verdict:?}"))
                }
                outcome => outcome,
            };
            outcome.and_then(|()| reader.contents()?.check_equals(&expected)).context("hexad")?;
        }
        Ok(Some(updated))
    }

    fn shrink(
        &mut self,
        prologue: &str,
        text: &str,
        store: &Dataset,
        error: &anyhow::Error,
    ) -> anyhow::Error {
        // Who is at fault, and whether by a wrong answer or a refusal.
        let kind = |error: &anyhow::Error| format!("{error:#}").split(' ').take(2).collect::<String>();
        let (culprit, counts) = (kind(error), self.counts.clone());
        let (mut loaded, mut last) = (None, format!("{error:#}"));
        let (text, store) = shrink::shrink(text, store, |text, store| {
            let text = [prologue, text].concat();
            let is_update = SparqlParser::new().parse_update(&text).is_ok();
            if is_update || loaded.as_ref() != Some(store) {
                loaded = self.load(store).ok().filter(|()| !is_update).map(|()| store.clone());
            }
            // Scrambled plans differ from one try to the next.
            let tries = if is_update { 1 } else { SHRINK_TRIES };
            let error = (0..tries)
                .find_map(|_| self.check(&text, store).err())
                .filter(|error| kind(error) == culprit);
            error.map(|error| last = format!("{error:#}")).is_some()
        });
        self.counts = counts;
        let namespace = prologue.split(['<', '>']).nth(1).unwrap_or_default();
        let data = data_block(&store).replace('\n', " ").replace(namespace, "http://e/");
        anyhow::anyhow!("{}\n{text} ON {}", last.replace(namespace, ":"), abbreviate(&data))
    }
}

fn abbreviate(data: &str) -> String {
    let word = |word: &str| match word.strip_suffix('>') {
        Some(iri) if iri.contains("<http://e/") => iri.replace("<http://e/", ":"),
        Some(iri) if iri.contains("XMLSchema#") => iri.replace("<http://www.w3.org/2001/XMLSchema#", "xsd:"),
        Some(iri) if iri.ends_with("#type") => "a".to_owned(),
        _ => word.to_owned(),
    };
    data.split_whitespace().map(word).collect::<Vec<_>>().join(" ")
}

/// Needs no cluster, so it is the quick way to check a change to the reference or the generator.
#[test]
fn the_libraries_agree_with_the_reference() -> Result<()> {
    Fuzzer::without_cluster()?.run("no cluster", 0)
}
