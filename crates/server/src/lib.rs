//! A node's face to clients: the SPARQL protocols, access control, metrics and the workbench.
//!
//! A request reads top to bottom: `listen` accepts its connection, `routes` picks its handler, `guard` finds
//! out who sent it, `body` reads it into a `room` of reserved memory, and `protocol` or `graph_store` turns it into a
//! query or an update for the node, which `plans` may have seen before. `answer` runs a query and `results` writes its rows,
//! into a `spool` that is complete before the status line is sent. Whatever goes wrong becomes a `problem`.
//! When sockets or buffers run short, `connections` closes those whose clients are slowest.

// The proof that a connection's future is `Send` goes down through the client that `LOAD` uses.
#![recursion_limit = "256"]

mod access;
mod admin;
mod answer;
mod arrival;
mod audit;
mod body;
mod clocks;
mod coding;
mod conditions;
mod connections;
#[cfg(test)]
#[path = "../../../tests/counting_allocator.rs"]
mod counting_allocator;
mod description;
mod documents;
mod fingerprint;
mod form_timeout;
mod frames;
mod graph_store;
mod guard;
mod history;
mod hosts;
mod idempotency;
mod inference;
mod limits;
mod listen;
mod long_documents;
mod mcp;
mod metrics;
mod minted;
mod negotiation;
mod oidc;
mod origins;
mod outbound;
mod pace_clock;
mod parameters;
mod patience;
mod plans;
mod prefixes;
mod probes;
mod problem;
mod protocol;
mod reading;
mod reports;
mod resident;
pub mod results;
mod revocation;
mod room;
mod routes;
mod running;
mod schema;
mod settings;
mod sink;
mod spool;
mod streaming;
mod timing;
mod unmapped_keys;
mod unparsed;
mod unsupported;
mod validation;
mod void;
mod waiting;
mod workbench;

use std::sync::Arc;
use std::time::Duration;

use hexad_model::{Layout, Result, Role};
use hexad_node::Node;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

pub use admin::tokens::{check_token_name, new_token, parse_token_lifetime, token_hash};
pub use admin::{NOT_MEMBERS, ORDER_STUCK};
pub use audit::{AuditGap, AuditNodes, AuditPage, AuditRecord, AuditSurvey};
pub use listen::Listener;
pub use metrics::count_panic;
pub use oidc::check_provider;
pub use prefixes::PREFIXES_USED_MAX;
pub use probes::Readiness;
pub(crate) use problem::Problem;
pub use resident::resident_bytes;
pub use settings::Settings;
pub use unmapped_keys::UNMAPPED_KEYS_HEADER;
pub use validation::NOTHING_CHECKED;
pub use waiting::start_node;

pub struct Server {
    node: Arc<Node>,
    settings: Settings,
    /// `http` or `https`.
    scheme: &'static str,
    /// What relative IRIs in requests to `/sparql` are resolved against.
    sparql_iri: String,
    hosts: Arc<hosts::Hosts>,
    connections: Arc<connections::Connections>,
    known_commits: arrival::KnownCommits,
    clocks: Arc<clocks::Clocks>,
    jwts: Arc<oidc::Verifier>,
    rooms: room::Rooms,
    plans: plans::Plans,
    schema_turns: schema::Turns,
    /// One permit for each blocking thread that long documents may take.
    document_threads: Arc<tokio::sync::Semaphore>,
    /// One permit for each body of which a piece may be on its way into a spool.
    body_turns: tokio::sync::Semaphore,
    spools: Arc<spool::Spools>,
    limits: limits::Limits,
    running: running::Running,
    metrics: metrics::Metrics,
    audit: Option<audit::Audit>,
    cluster_report: reports::SharedReport,
    started: Instant,
    /// Cancelled when the node is asked to stop.
    draining: CancellationToken,
}

impl Server {
    /// Serves clients until its `stop` is cancelled, then until the requests under way are answered, or
    /// [`Settings::drain_time_max`] has passed.
    pub async fn run(self: Arc<Self>, listener: Listener) {
        admin::answer_peers(&self);
        audit::answer_peers(&self);
        if self.audit.is_none()
            && let Err(error) = audit::Audit::note_absence(self.node.env()).await
        {
            tracing::warn!(%error, "cannot note in audit/ that this node runs without http.audit_keep");
        }
        listener.serve(&self, routes::router(&self)).await;
        self.close_audit().await;
    }

    /// For a node that is about to end. If it has an audit, it answers nothing afterwards.
    pub async fn close_audit(&self) {
        if let Some(audit) = &self.audit {
            audit.stop().await;
        }
    }

    pub fn new(
        node: Arc<Node>,
        settings: Settings,
        listener: &Listener,
        stop: CancellationToken,
    ) -> Result<Arc<Self>> {
        let env = node.env();
        node.federate(outbound::Endpoints::new(
            env,
            settings.services.clone(),
            settings.service_tags.clone(),
            settings.service_credentials.clone(),
        ));
        let capacity = listen::capacity(&env.memory, &settings);
        let connections = connections::Connections::new(capacity, &env.memory);
        node.set_requests(connections.clone());
        let clocks = Arc::new(clocks::Clocks::new(env));
        Ok(Arc::new(Self {
            scheme: listener.scheme(),
            sparql_iri: format!("{}sparql", settings.base_iri.as_str()),
            hosts: hosts::Hosts::new(&settings, listener),
            connections,
            // A start that was paused may have left old requests in the listener's backlog.
            known_commits: arrival::KnownCommits::new(listener.is_new()),
            jwts: oidc::Verifier::new(env, settings.oidc_key_age_max),
            rooms: room::Rooms::new(&env.memory, capacity.sockets as usize),
            plans: plans::Plans::new(&env.memory),
            schema_turns: schema::Turns::new(&env.memory),
            document_threads: Arc::new(tokio::sync::Semaphore::new(documents::THREADS_MAX)),
            body_turns: body::turns(&env.memory),
            spools: spool::Spools::new(env, settings.spool_bytes_max)?,
            limits: limits::Limits::default(),
            running: running::Running::default(),
            metrics: metrics::Metrics::new(&node),
            audit: settings.audit_keep.map(|keep| audit::Audit::start(&node, &clocks, keep)),
            clocks,
            cluster_report: reports::SharedReport::new(),
            started: Instant::now(),
            draining: stop,
            settings,
            node,
        }))
    }

    /// It never lies beyond the time for which old versions are kept.
    fn deadline(&self, arrived: Instant, timeout: Option<Duration>) -> Instant {
        arrived + timeout.unwrap_or(self.settings.timeout).min(self.node.settings().query_time_max)
    }

    /// Commits an administrator's change to the layout.
    async fn commit(&self, record: hexad_log::Record) -> Result<()> {
        use hexad_log::Outcome;
        match self.node.log().append(record, self.deadline(Instant::now(), None)).await? {
            Outcome::Committed { .. } | Outcome::Repeated { .. } => Ok(()),
            Outcome::Refused(reason) => Err(hexad_model::Error::Invalid(reason)),
            other => Err(hexad_model::Error::Internal(format!("the log answered a setting with {other:?}"))),
        }
    }

    /// A layout that holds every change made before the call.
    async fn confirmed_layout(&self) -> Result<Arc<Layout>> {
        let log = self.node.log();
        log.layout_at_least(log.read_commit().await?.layout_version).await
    }
}

#[cfg(test)]
mod tests {
    use std::net::{IpAddr, Ipv4Addr, SocketAddr};

    use axum::body::Body;
    use axum::http::{Request, StatusCode};
    use hexad_log::Record;
    use hexad_model::Token;
    use hexad_node::testing::{TestCluster, TestConfig};
    use hexad_runtime::sim;
    use tokio::time::sleep;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);
    const CLIENT: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 1);

    fn request(
        method: &str,
        uri: &str,
        token: &str,
        connection: &connections::Connection,
    ) -> axum::http::request::Builder {
        Request::builder()
            .method(method)
            .uri(uri)
            .header("authorization", format!("Bearer {token}"))
            .extension(arrival::SentAfter(0))
            .extension(connection.clone())
    }

    fn writer_token(secret: &str) -> Token {
        Token::unlimited(token_hash(secret), Role::Write)
    }

    async fn status_of(server: &Arc<Server>, method: &str, token: &str) -> StatusCode {
        let registration = server.connections.register(CLIENT.ip());
        let request = request(method, "/store?graph=urn:g", token, &registration.connection)
            .header("content-type", "text/turtle");
        let body = if method == "GET" { Body::empty() } else { Body::from("<urn:s> <urn:p> 1 .") };
        guard::handle(server, &routes::router(server), request.body(body).unwrap()).await.status()
    }

    /// Its node does not vote, and knows the tokens `first` and `writer`.
    fn with_server<T>(test: impl AsyncFnOnce(&sim::World, &Arc<Server>) -> T) -> T {
        let sockets = tokio::runtime::Builder::new_current_thread().enable_io().build().unwrap();
        let listener = sockets.block_on(async { Listener::bind(([127, 0, 0, 1], 0).into(), None) }).unwrap();
        sim::run(1, async |world| {
            let mut config = TestConfig::with_three_voters(6);
            config.access.admin_token_sha256 = Some(token_hash("first"));
            let cluster = TestCluster::start_with(&world, config).await;
            let node = cluster.node(4);
            let record = Record::SetToken { name: "writer".into(), token: Some(writer_token("writer")) };
            node.log().append(record, Instant::now() + 60 * SECOND).await.unwrap();
            let server =
                Server::new(node.clone(), Settings::default(), &listener, Default::default()).unwrap();
            test(&world, &server).await
        })
    }

    /// The statuses of a `GET` and a `PUT` that arrive as the voters stop for longer than the log's client waits.
    fn statuses_beside_late_voters(token: &str) -> (StatusCode, StatusCode) {
        with_server(async |world, server| {
            let node = &server.node;
            let freeze = async |time| {
                (1..=3).for_each(|voter| world.pause(voter));
                (1..=3).for_each(|voter| node.peers().check(voter));
                sleep(time).await;
                (1..=3).for_each(|voter| world.resume(voter));
                sleep(SECOND).await;
            };
            for _ in 0..3 {
                freeze(2 * SECOND).await;
            }
            assert!(node.is_layout_current());
            let (read, write) = (status_of(server, "GET", token), status_of(server, "PUT", token));
            let ((), read, write) = tokio::join!(biased; freeze(SECOND * 9 / 2), read, write);
            (read, write)
        })
    }

    /// A write is acknowledged after the token has been checked, and before the handler sees the body.
    #[test]
    fn a_query_reads_the_snapshot_of_its_tokens_check_only_if_it_had_arrived_whole() {
        for is_body_late in [false, true] {
            with_server(async |_, server| {
                let registration = server.connections.register(CLIENT.ip());
                let (send_body, body) = tokio::sync::oneshot::channel();
                let request = request("POST", "/sparql", "writer", &registration.connection)
                    .header("content-type", "application/sparql-query")
                    .body(Body::from_stream(futures::stream::once(body)));
                let write = async {
                    sleep(SECOND).await;
                    let record =
                        Record::SetToken { name: "other".into(), token: Some(writer_token("other")) };
                    server.node.log().append(record, Instant::now() + SECOND).await.unwrap();
                    let written =
                        server.node.number_of(server.node.log().read_commit().await.unwrap().commit);
                    registration.connection.count_received(usize::from(is_body_late));
                    send_body.send("ASK {}").unwrap();
                    written
                };
                let router = routes::router(server);
                let (response, written) =
                    tokio::join!(biased; guard::handle(server, &router, request.unwrap()), write);
                let read: hexad_model::CommitNumber =
                    response.headers()["hexad-commit"].to_str().unwrap().parse().unwrap();
                assert_eq!(read >= written, is_body_late);
            });
        }
    }

    /// The first token is not checked with the log.
    #[test]
    fn a_write_waits_for_late_voters_to_ask_whether_its_graph_exists() {
        assert_eq!(
            statuses_beside_late_voters("first"),
            (StatusCode::TOO_MANY_REQUESTS, StatusCode::CREATED)
        );
    }

    #[test]
    fn a_write_waits_for_late_voters_to_check_its_token() {
        assert_eq!(
            statuses_beside_late_voters("writer"),
            (StatusCode::TOO_MANY_REQUESTS, StatusCode::CREATED)
        );
    }
}
