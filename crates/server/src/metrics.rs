//! `/metrics`, in Prometheus's text format. Requests are counted as they end; everything else is read from
//! the node at the moment of the scrape, so an idle node spends nothing on it.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use axum::Extension;
use axum::extract::State;
use axum::http::StatusCode;
use axum::response::Response;
use hexad_node::{Node, NodeState, ReplicaState};
use hexad_runtime::Pool;
use prometheus::core::Collector;
use prometheus::proto::MetricFamily;
use prometheus::{GaugeVec, HistogramOpts, HistogramVec, IntCounter, IntCounterVec, Opts, TextEncoder};

use crate::access::Client;
use crate::connections::Connection;
use crate::running::Kind;
use crate::{Problem, Server, reports, resident};

const WELL_FORMED: &str = "metrics have valid names";
const DURATION_BUCKETS_SECONDS: [f64; 14] =
    [0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.5, 5.0, 15.0, 60.0];

static PANICS: AtomicU64 = AtomicU64::new(0);

/// For the process's hook, which also sees the panics of libraries' own tasks and threads.
pub fn count_panic() {
    PANICS.fetch_add(1, Relaxed);
}

pub struct Metrics {
    responses: IntCounterVec,
    jobs: IntCounterVec,
    durations: HistogramVec,
    write_steps: HistogramVec,
    pub sent_bytes: IntCounter,
}

impl Metrics {
    pub fn new(node: &Node) -> Self {
        let counter =
            |name, help, labels| IntCounterVec::new(Opts::new(name, help), labels).expect(WELL_FORMED);
        let durations = HistogramOpts::new("hexad_request_duration_seconds", "From arrival to the last row.");
        let responses = counter("hexad_http_responses_total", "Responses on any path.", &["status"]);
        // Prometheus sees no increase in a series that begins at 1.
        for status in ["429", "500", "503", "504"] {
            responses.with_label_values(&[status]);
        }
        let steps = HistogramOpts::new("hexad_write_step_seconds", "What writes waited for here.");
        let write_steps =
            HistogramVec::new(steps.buckets(DURATION_BUCKETS_SECONDS.into()), &["step"]).expect(WELL_FORMED);
        let observed = write_steps.clone();
        node.write_steps
            .observe_with(move |step, time| observed.with_label_values(&[step]).observe(time.as_secs_f64()));
        Self {
            responses,
            write_steps,
            jobs: counter("hexad_requests_total", "Queries and updates that were run.", &["kind", "status"]),
            durations: HistogramVec::new(durations.buckets(DURATION_BUCKETS_SECONDS.into()), &["kind"])
                .expect(WELL_FORMED),
            sent_bytes: IntCounter::new("hexad_http_sent_bytes_total", "To clients.").expect(WELL_FORMED),
        }
    }

    pub fn count_response(&self, status: StatusCode) {
        self.responses.with_label_values(&[status.as_str()]).inc();
    }

    pub fn count_job(&self, kind: Kind, status: Option<StatusCode>, elapsed: Duration) {
        self.jobs
            .with_label_values(&[kind.name(), status.as_ref().map_or("abandoned", StatusCode::as_str)])
            .inc();
        self.durations.with_label_values(&[kind.name()]).observe(elapsed.as_secs_f64());
    }
}

pub async fn scrape(
    State(server): State<Arc<Server>>,
    Extension(connection): Extension<Connection>,
    Extension(client): Extension<Client>,
) -> Result<Response, Problem> {
    client.require_all_graphs("metrics show the size of the store and its traffic")?;
    let Metrics { responses, jobs, durations, write_steps, sent_bytes } = &server.metrics;
    let mut page = Page(
        [
            responses.collect(),
            jobs.collect(),
            durations.collect(),
            write_steps.collect(),
            sent_bytes.collect(),
        ]
        .concat(),
    );
    add_node(&mut page, &server);
    add_resources(&mut page, &server);
    page.0.retain(|family| !family.get_metric().is_empty());
    let text = TextEncoder::new().encode_to_string(&page.0).expect(WELL_FORMED);
    Ok(reports::respond(&connection, "text/plain; version=0.0.4; charset=utf-8", text.into()))
}

fn add_node(page: &mut Page, server: &Server) {
    let status = server.node.status();
    page.gauge(
        "hexad_ready",
        "1 if it is current with all it should hold.",
        (status.state == NodeState::Ready).into(),
    );
    page.gauge("hexad_voter", "1 if it votes on the commit log.", status.voter.into());
    page.gauge("hexad_leader", "1 if it leads the commit log.", status.leader.into());
    page.gauge(
        "hexad_commit",
        "The newest commit that it has heard of.",
        server.node.number_of(status.commit).0,
    );
    let tasks = server.node.tasks_running() as u64;
    page.gauge("hexad_tasks_running", "Pieces of any node's queries that run here.", tasks);
    page.gauge("hexad_spilled_bytes", "The size of queries' spill files.", server.node.spilled_bytes());
    let [walks, failed_walks] = server.node.top_walks().map(|count| count as f64);
    page.counter(
        "hexad_top_walks_total",
        "Tasks that took the rows of an ORDER BY from an ordered list.",
        walks,
    );
    page.counter(
        "hexad_top_walks_failed_total",
        "Tasks that found too few rows there, and scanned.",
        failed_walks,
    );
    let scans = server.node.purge_scans() as f64;
    page.counter(
        "hexad_purge_scans_total",
        "Scans of the whole store that it has asked for in purges.",
        scans,
    );
    let failed = server.node.failed_attempts() as f64;
    page.counter("hexad_failed_attempts_total", "Queries that were begun again on other replicas.", failed);
    page.counter(
        "hexad_axiom_reads_total",
        "Readings of an ontology, for `infer`.",
        server.node.axiom_reads() as f64,
    );
    let is_failing = server.audit.as_ref().is_some_and(crate::audit::Audit::is_failing);
    page.gauge(
        "hexad_audit_failing",
        "1 if it cannot write its audit, and so gives out no data.",
        is_failing.into(),
    );
    let repeated = server.node.peers().repeated_calls() as f64;
    page.counter("hexad_repeated_calls_total", "Calls of queries that went to a second node.", repeated);
    page.gauge(
        "hexad_requests_running",
        "Queries and updates that entered here.",
        server.running.count() as u64,
    );

    // A shard whose replicas are all down has no other series. From every node, these would grow with the square of the cluster.
    if status.voter {
        let layout = server.node.log().layout();
        let shards =
            layout.placement.shards().iter().map(|it| (it.id.to_string(), it.serving().count() as u64));
        page.gauges(
            "hexad_shard_replicas",
            "How many are meant to serve it. Only voters say.",
            "shard",
            shards,
        );
    }
    page.gauges(
        "hexad_shards_not_rebuilt",
        "Lost replicas that nobody is rebuilding. Only the leader counts them.",
        "cause",
        server.node.stalled_shard_counts(),
    );

    page.fractional_gauges(
        "hexad_replica_demand_cores",
        "Its recent work for queries.",
        "shard",
        status.replicas.iter().map(|it| (it.shard.to_string(), f64::from(it.demand.recent) / 1e6)),
    );
    let mut each_replica = |name, help, value: &dyn Fn(&hexad_node::ReplicaStatus) -> u64| {
        page.gauges(name, help, "shard", status.replicas.iter().map(|it| (it.shard.to_string(), value(it))));
    };
    each_replica("hexad_replica_current", "1 if it serves queries.", &|it| {
        (it.state == ReplicaState::Current).into()
    });
    each_replica("hexad_replica_faulty", "1 if a file is corrupt, or the disk full.", &|it| {
        it.problem.is_some().into()
    });
    each_replica("hexad_replica_lag_commits", "Not yet applied.", &|it| {
        status.commit.saturating_sub(it.applied)
    });
    each_replica("hexad_replica_durable_commit", "The last commit that it has synced.", &|it| {
        server.node.number_of(it.durable).0
    });
    each_replica("hexad_replica_disk_bytes", "The size of its files.", &|it| it.disk_bytes);
    let runs = server.node.replicas().longest_list() as u64;
    page.gauge(
        "hexad_replica_runs_max",
        "The most runs that a scan reads. It falls as loads are merged.",
        runs,
    );
    page.gauge(
        "hexad_derived_bytes",
        "The part of the cache that holds lists, columns and bitmaps for frequent joins.",
        server.node.replicas().derived_bytes(),
    );
    let (unindexed_bytes, word_bytes) = server.node.replicas().unindexed_and_word_bytes();
    page.gauge(
        "hexad_search_index_bytes",
        "The size of the word files, which speed up text:query.",
        word_bytes,
    );
    page.gauge(
        "hexad_search_unindexed_bytes",
        "Terms that wait for those, and are scanned.",
        unindexed_bytes,
    );
}

fn add_resources(page: &mut Page, server: &Server) {
    let env = server.node.env();
    let pools = |bytes: &dyn Fn(Pool) -> usize| {
        Pool::ALL.map(|pool| (format!("{pool:?}").to_lowercase(), bytes(pool) as u64))
    };
    page.gauge("hexad_memory_budget_bytes", "What the process may hold.", env.memory.budget() as u64);
    page.gauges("hexad_memory_limit_bytes", "A pool's share.", "pool", pools(&|pool| env.memory.limit(pool)));
    page.gauges("hexad_memory_reserved_bytes", "A pool's use.", "pool", pools(&|pool| env.memory.used(pool)));
    if let Some(bytes) = resident::resident_bytes() {
        page.gauge(
            "hexad_memory_resident_bytes",
            "What the kernel cannot reclaim: RssAnon and RssShmem.",
            bytes,
        );
        page.gauge(
            "hexad_memory_peak_bytes",
            "The most that was resident in any sample.",
            resident::peak_bytes(),
        );
    }
    page.gauge(
        "hexad_disk_free_bytes",
        "Room on the disk of the node's folder.",
        env.disk.checked_free_bytes(),
    );
    page.gauge("hexad_spool_bytes", "Answers that wait on disk.", server.spools.disk_bytes());

    let traffic = env.net.traffic();
    page.counter("hexad_network_sent_messages_total", "To other nodes.", traffic.messages_sent as f64);
    page.counter(
        "hexad_network_received_messages_total",
        "From other nodes.",
        traffic.messages_received as f64,
    );
    page.counter("hexad_network_sent_bytes_total", "To other nodes.", traffic.bytes_sent as f64);
    page.counter("hexad_network_received_bytes_total", "From other nodes.", traffic.bytes_received as f64);
    let datagrams = traffic.datagrams_received as f64;
    page.counter("hexad_network_received_datagrams_total", "Messages that came by UDP.", datagrams);
    let help = Opts::new("hexad_network_received_requests_total", "Calls and one-way messages.");
    let requests = IntCounterVec::new(help, &["type"]).expect(WELL_FORMED);
    for (name, count) in env.net.requests_received() {
        requests.with_label_values(&[name]).inc_by(count);
    }
    page.0.extend(requests.collect());
    page.counter("hexad_panics_total", "Tasks that met a bug.", PANICS.load(Relaxed) as f64);
    page.gauge(
        "hexad_failing_jobs",
        "Background jobs that keep failing.",
        env.tasks.setbacks().lasting() as u64,
    );
    page.counter("process_cpu_seconds_total", "User and system time.", env.cpu.process_time().as_secs_f64());
}

struct Page(Vec<MetricFamily>);

impl Page {
    fn gauge(&mut self, name: &str, help: &str, value: u64) {
        let gauge = prometheus::Gauge::new(name, help).expect(WELL_FORMED);
        gauge.set(value as f64);
        self.0.extend(gauge.collect());
    }

    fn gauges(
        &mut self,
        name: &str,
        help: &str,
        label: &str,
        values: impl IntoIterator<Item = (String, u64)>,
    ) {
        self.fractional_gauges(
            name,
            help,
            label,
            values.into_iter().map(|(labelled, value)| (labelled, value as f64)),
        );
    }

    fn fractional_gauges(
        &mut self,
        name: &str,
        help: &str,
        label: &str,
        values: impl IntoIterator<Item = (String, f64)>,
    ) {
        let gauges = GaugeVec::new(Opts::new(name, help), &[label]).expect(WELL_FORMED);
        values.into_iter().for_each(|(labelled, value)| gauges.with_label_values(&[labelled]).set(value));
        self.0.extend(gauges.collect());
    }

    fn counter(&mut self, name: &str, help: &str, value: f64) {
        let counter = prometheus::Counter::new(name, help).expect(WELL_FORMED);
        counter.inc_by(value);
        self.0.extend(counter.collect());
    }
}
