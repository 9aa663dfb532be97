//! Whole runs over HTTP, against a small store that is honest, or flaky, or wrong in one chosen way.

mod reference;

use std::collections::{HashMap, HashSet};
use std::net::SocketAddr;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, LazyLock, Mutex};

use axum::extract::{ConnectInfo, Path, State};
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use clap::Parser;
use hexad_bench::{BenchArgs, Graph};
use reference::Reference;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde_json::Value;
use tempfile::TempDir;

/// The chains are left to the oracle's own test: they take the reference store a second each.
const QUICK_CLASSES: &str = "compound-star,lookup,papers-on-compound,triangles,disease-subtree,hub-star";

static LOADED: LazyLock<Reference> = LazyLock::new(|| Reference::load(&Graph::new(100_000, 1).unwrap()));

#[derive(Clone, Copy, PartialEq)]
enum Quirk {
    None,
    /// Commits a third of the writes but answers 504, and then turns away the next try.
    LosesReplies,
    NamesNoCommits,
    /// One row of one answer.
    DropsARow,
    /// Answers rightly for the commit that it names, but that commit is old.
    ServesAnOldSnapshot,
    /// Acknowledges every write, and applies none.
    ForgetsWrites,
    RefusesTriangles,
    /// Says the opposite to every `ASK`.
    NegatesAsk,
    /// One query holds up all others until well after the run's end.
    Stalls,
    /// Answers the first query, and then none for three seconds.
    GetsOverloaded,
    IsOverloadedSince(tokio::time::Instant),
}

struct Store {
    quirk: Quirk,
    data: Reference,
    commit: u64,
    /// For each idempotency key: its commit, and how often it has come.
    keys: HashMap<String, (u64, u32)>,
    has_dropped_a_row: bool,
    tokens: HashSet<String>,
    /// The token of each that has sent a request, or else its address.
    clients: HashSet<String>,
}

impl Store {
    fn reply(&self, commit: u64, body: Vec<u8>) -> Response {
        match self.quirk {
            Quirk::NamesNoCommits => body.into_response(),
            _ => ([("hexad-commit", commit.to_string())], body).into_response(),
        }
    }

    fn query(&mut self, text: &str) -> Response {
        let mut json = self.data.query(text);
        match self.quirk {
            Quirk::ServesAnOldSnapshot => return self.reply(0, LOADED.query(text)),
            Quirk::Stalls if self.commit > 0 => {
                self.quirk = Quirk::None;
                std::thread::sleep(std::time::Duration::from_secs(7));
            }
            Quirk::GetsOverloaded => self.quirk = Quirk::IsOverloadedSince(tokio::time::Instant::now()),
            Quirk::IsOverloadedSince(began) if began.elapsed().as_secs() < 3 => {
                return StatusCode::TOO_MANY_REQUESTS.into_response();
            }
            Quirk::RefusesTriangles if text.contains("?a, ?b") => {
                return StatusCode::TOO_MANY_REQUESTS.into_response();
            }
            Quirk::NegatesAsk if text.contains("ASK") => {
                let answer: Value = serde_json::from_slice(&json).unwrap();
                json =
                    serde_json::json!({"head": {}, "boolean": answer["boolean"] == false}).to_string().into();
            }
            Quirk::DropsARow if text.contains("OPTIONAL") && !self.has_dropped_a_row => {
                let mut answer: Value = serde_json::from_slice(&json).unwrap();
                self.has_dropped_a_row =
                    answer["results"]["bindings"].as_array_mut().unwrap().pop().is_some();
                json = answer.to_string().into();
            }
            _ => {}
        }
        self.reply(self.commit, json)
    }

    fn update(&mut self, text: &str, key: &str) -> Response {
        let (commit, tries) = self.keys.entry(key.to_owned()).or_insert_with(|| {
            if self.quirk != Quirk::ForgetsWrites {
                self.data.update(text);
            }
            self.commit += 1;
            (self.commit, 0)
        });
        *tries += 1;
        match (self.quirk, *commit, *tries) {
            (Quirk::LosesReplies, commit, 1) if commit % 3 == 1 => {
                StatusCode::GATEWAY_TIMEOUT.into_response()
            }
            (Quirk::LosesReplies, commit, 2) if commit % 3 == 1 => {
                StatusCode::SERVICE_UNAVAILABLE.into_response()
            }
            (_, commit, _) => self.reply(commit, Vec::new()),
        }
    }
}

type Shared = State<Arc<Mutex<Store>>>;

async fn sparql(
    State(store): Shared,
    ConnectInfo(from): ConnectInfo<SocketAddr>,
    headers: HeaderMap,
    text: String,
) -> Response {
    // On the only blocking thread, so that requests keep their order, and no reading of the metrics waits behind them.
    #[expect(clippy::disallowed_methods, reason = "this store is no node, and has a runtime of its own")]
    let answer = tokio::task::spawn_blocking(move || {
        let mut store = store.lock().unwrap();
        let token = headers.get("authorization").map(|value| value.to_str().unwrap().to_owned());
        store.clients.insert(token.unwrap_or(from.ip().to_string()));
        match headers.get("idempotency-key") {
            Some(key) => store.update(&text, key.to_str().unwrap()),
            None => store.query(&text),
        }
    });
    answer.await.unwrap()
}

async fn make_token(State(store): Shared, Path(name): Path<String>) -> String {
    assert!(store.lock().unwrap().tokens.insert(name.clone()));
    format!(r#"{{"token": "{name}"}}"#)
}

async fn revoke_token(State(store): Shared, Path(name): Path<String>) {
    store.lock().unwrap().tokens.remove(&name);
}

async fn metrics(State(scrapes): State<Arc<AtomicU64>>) -> String {
    let count = scrapes.fetch_add(1, Relaxed) + 1;
    format!(
        "process_cpu_seconds_total {count}\nhexad_memory_peak_bytes 1e6\n\
         hexad_network_sent_bytes_total{{lane=\"a\"}} {count}0\n\
         hexad_network_sent_bytes_total{{lane=\"b\"}} {count}00\n"
    )
}

#[derive(Parser)]
struct Command {
    #[command(flatten)]
    args: BenchArgs,
}

struct Rig {
    url: String,
    folder: TempDir,
    store: Arc<Mutex<Store>>,
    _runtime: tokio::runtime::Runtime,
}

impl Rig {
    fn start(quirk: Quirk) -> Rig {
        // As `hexad` does when it starts. On busy cores each late request has a connection, with both ends in this process.
        let limit = getrlimit(Resource::Nofile);
        setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }).unwrap();
        let store = Store {
            quirk,
            data: LOADED.clone(),
            commit: 0,
            keys: HashMap::new(),
            has_dropped_a_row: false,
            tokens: HashSet::new(),
            clients: HashSet::new(),
        };
        let store = Arc::new(Mutex::new(store));
        let routes = axum::Router::new()
            .route("/sparql", post(sparql))
            .route("/metrics", get(metrics).with_state(Arc::default()))
            .route("/admin/tokens/{name}", post(make_token).delete(revoke_token))
            .with_state(store.clone())
            .into_make_service_with_connect_info::<SocketAddr>();
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(1)
            .max_blocking_threads(1)
            .enable_all()
            .build()
            .unwrap();
        let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        runtime.spawn(axum::serve(listener, routes).into_future());
        Rig { url, folder: TempDir::new().unwrap(), store, _runtime: runtime }
    }

    /// `DIR` in `more` stands for the rig's folder. An error comes back as its text.
    fn run(&self, more: &str) -> Result<Value, String> {
        let only = if more.contains("--only") { String::new() } else { format!("--only {QUICK_CLASSES}") };
        let line = format!(
            "bench --triples 100k --endpoint {} {only} --rate 50 --write-rate 5000 \
             --warm-up 0.2 --duration 2 --out DIR/report {more}",
            self.url
        );
        let words =
            line.split_whitespace().map(|word| word.replace("DIR", self.folder.path().to_str().unwrap()));
        Command::parse_from(words).args.run().map(|()| self.report()).map_err(|error| format!("{error:#}"))
    }

    fn report(&self) -> Value {
        serde_json::from_slice::<Value>(&std::fs::read(self.folder.path().join("report.json")).unwrap())
            .unwrap()["runs"][0]
            .take()
    }

    #[track_caller]
    fn expect_void(&self, fault: &str) {
        assert!(self.run("").unwrap_err().contains("void"));
        let faults = self.report()["verdict"]["faults"].to_string();
        assert!(faults.contains(fault), "{faults}");
    }
}

fn number(report: &Value, path: &str) -> f64 {
    report.pointer(path).and_then(Value::as_f64).unwrap_or_else(|| panic!("no {path} in {report}"))
}

#[test]
fn each_client_has_an_address_of_its_own_or_a_token_that_is_revoked_afterwards() {
    for credentials in ["", "--token first"] {
        let rig = Rig::start(Quirk::None);
        let report = rig.run(&format!("--only lookup --clients 12 {credentials}")).unwrap();
        assert_eq!(number(&report, "/queries/errors"), 0.0);
        let store = rig.store.lock().unwrap();
        assert_eq!(store.clients.len(), 12 + 1, "the writers are one more: {:?}", store.clients);
        assert!(store.tokens.is_empty());
    }
}

#[test]
fn an_honest_store_passes_again_and_again_with_its_record() {
    let rig = Rig::start(Quirk::None);
    let report = rig.run("--record DIR/writes").unwrap();
    assert!(number(&report, "/verdict/checked") >= number(&report, "/queries/count"));
    assert!(number(&report, "/queries/count") > 50.0 && number(&report, "/queries/errors") == 0.0);
    assert_eq!(number(&report, "/nodes/0/sent_to_peers_bytes"), 110.0 * number(&report, "/nodes/0/cpu_s"));
    assert!(std::fs::read_to_string(rig.folder.path().join("report.svg")).unwrap().ends_with("</svg>\n"));

    // As if the run had been killed while it noted its last acknowledgement.
    let record = rig.folder.path().join("writes");
    let text = std::fs::read_to_string(&record).unwrap();
    std::fs::write(&record, &text[..text.len() - 5]).unwrap();
    rig.run("--record DIR/writes").unwrap();
    let serial = rig.run("--record DIR/writes --mode serial --rounds 3").unwrap();
    assert_eq!(number(&serial, "/verdict/checked"), 18.0);

    assert!(rig.run("").unwrap_err().contains("does not hold this graph"));
    assert!(rig.run("--record DIR/writes --seed 2").unwrap_err().contains("belongs to a graph"));
    assert!(rig.run("--record DIR/report.json").unwrap_err().contains("some other file"));
}

#[test]
fn the_report_has_the_metrics_of_a_store_that_is_behind_with_its_queries() {
    let report = Rig::start(Quirk::Stalls).run("--only lookup").unwrap();
    assert!(number(&report, "/nodes/0/cpu_s") > 0.0);
}

#[test]
fn the_varied_mix_is_checked_and_reported_by_class_and_by_template() {
    let report = Rig::start(Quirk::None).run("--mix varied --mix-seed 2 --only short").unwrap();
    let count = number(&report, "/queries/count");
    assert!(number(&report, "/verdict/checked") >= count && number(&report, "/queries/errors") == 0.0);
    assert_eq!(
        (&report["classes"][0]["class"], number(&report, "/classes/0/count")),
        (&"short".into(), count)
    );
    assert_eq!(report["templates"][0]["template"], "short-1");
    assert_eq!(
        report["templates"].as_array().unwrap().iter().map(|each| number(each, "/count")).sum::<f64>(),
        count
    );
}

#[test]
fn a_sample_has_every_template_that_ran_and_a_wrong_ask_voids_the_run() {
    let rig = Rig::start(Quirk::NegatesAsk);
    assert!(rig.run("--mix varied --only short --check 20").unwrap_err().contains("void"));
    let report = rig.report();
    assert!(report["verdict"]["faults"].to_string().contains("ASK"));
    for template in report["templates"].as_array().unwrap() {
        assert_eq!(number(template, "/checked"), number(template, "/count").min(20.0));
    }
    assert_eq!(number(&report, "/classes/0/wrong"), number(&report, "/verdict/wrong"));
}

#[test]
fn a_class_or_a_seed_of_the_other_mix_is_refused() {
    let rig = Rig::start(Quirk::None);
    assert!(rig.run("--only short").unwrap_err().contains("compound-star"));
    assert!(rig.run("--mix varied --only lookup").unwrap_err().contains("short, medium, long"));
    assert!(rig.run("--mix-seed 3").unwrap_err().contains("needs --mix varied"));
}

#[test]
fn steady_writes_are_checked_and_a_later_run_carries_on_from_them() {
    let rig = Rig::start(Quirk::None);
    rig.run("--record DIR/writes --writes steady").unwrap();
    rig.run("--record DIR/writes --writes steady").unwrap();
    rig.run("--record DIR/writes").unwrap();
    assert!(std::fs::read_to_string(rig.folder.path().join("writes")).unwrap().contains("retired"));
}

#[test]
fn writes_without_a_reply_are_settled_by_sending_them_again() {
    let rig = Rig::start(Quirk::LosesReplies);
    let report = rig.run("").unwrap();
    assert!(report["errors"].to_string().contains("504") && number(&report, "/writes/errors") == 0.0);
}

#[test]
fn a_store_that_names_no_commits_is_checked_after_the_writes() {
    let report = Rig::start(Quirk::NamesNoCommits).run("").unwrap();
    assert!(number(&report, "/classes/5/checked") >= 20.0);
}

#[test]
fn one_missing_row_voids_the_run() {
    Rig::start(Quirk::DropsARow).expect_void("compound-star at commit");
}

#[test]
fn saved_answers_of_several_runs_are_checked_later() {
    let [saving, checking] =
        ["--save-answers", "--check-saved"].map(|flag| format!("--record DIR/writes {flag} DIR/saved"));
    let rig = Rig::start(Quirk::None);
    let report = rig.run(&saving).unwrap();
    rig.run(&format!("{saving} --mix varied --mix-seed 7 --only short")).unwrap();
    let saved = std::fs::read_to_string(rig.folder.path().join("saved")).unwrap();
    assert!(saved.lines().count() as f64 > number(&report, "/queries/count"));
    rig.run(&checking).unwrap();
    assert!(rig.run("--record DIR/absent --check-saved DIR/saved").unwrap_err().contains("names no file"));

    let rig = Rig::start(Quirk::DropsARow);
    rig.run(&saving).unwrap();
    assert!(rig.run(&checking).unwrap_err().contains("void"));
}

#[test]
fn a_run_beside_another_needs_no_record_of_its_writes() {
    let rig = Rig::start(Quirk::None);
    rig.run("").unwrap();
    assert!(rig.run("").unwrap_err().contains("does not hold this graph"));
    let report = rig.run("--beside-another").unwrap();
    assert!(number(&report, "/queries/count") > 0.0 && report["writes"].is_null());
}

#[test]
fn an_old_snapshot_voids_the_run() {
    Rig::start(Quirk::ServesAnOldSnapshot).expect_void("had been seen before it was asked");
}

#[test]
fn lost_writes_void_the_run() {
    Rig::start(Quirk::ForgetsWrites).expect_void("should have");
}

#[test]
fn a_refused_query_is_infinitely_slow() {
    let report = Rig::start(Quirk::RefusesTriangles).run("").unwrap();
    assert_eq!((&report["queries"]["p99_ms"], &report["kept_up"]), (&Value::Null, &Value::Bool(false)));
    assert_eq!(report["classes"][3]["errors"], report["classes"][3]["count"]);
    assert_eq!(report["refused"]["count"], report["classes"][3]["count"]);
}

#[test]
fn failover_hides_a_dead_endpoint_and_says_so() {
    let report = Rig::start(Quirk::None).run("--endpoint http://127.0.0.1:1 --failover 30").unwrap();
    assert!(number(&report, "/queries/errors") == 0.0 && number(&report, "/failovers") > 0.0);
}

#[test]
fn an_audit_outlasts_an_overload() {
    let report = Rig::start(Quirk::GetsOverloaded).run("--only lookup").unwrap();
    assert_eq!(number(&report, "/queries/errors"), 0.0);
}
