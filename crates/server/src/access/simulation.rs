//! Tokens are made, used, revoked and outlived, while nodes crash, freeze and are cut off. `HEXAD_SEEDS` chooses the runs.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, to_bytes};
use axum::http::Request;
use futures::future::join_all;
use hexad_model::NodeId;
use hexad_node::testing::{TestCluster, TestConfig};
use hexad_runtime::sim::{self, World};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::arrival::SentAfter;
use crate::{Listener, Server, Settings, guard, routes, token_hash};

const NODES: NodeId = 6;
const SECOND: Duration = Duration::from_secs(1);
const LIFETIME: Duration = Duration::from_secs(8);
const TOKENS_PER_USER: usize = 5;
const ADMIN: &str = "first";

struct Run<'a> {
    world: &'a World,
    cluster: TestCluster,
    listener: &'a Listener,
    servers: RefCell<BTreeMap<NodeId, Arc<Server>>>,
    /// How many requests were answered as from a valid token, and how many as from one that has ended.
    counts: [Cell<usize>; 2],
}

impl Run<'_> {
    fn any_node(&self) -> NodeId {
        1 + (self.world.random().u64() % u64::from(NODES)) as NodeId
    }

    fn serve(&self, id: NodeId) {
        let server =
            Server::new(self.cluster.node(id), Settings::default(), self.listener, Default::default());
        self.servers.borrow_mut().insert(id, server.unwrap());
    }

    /// The status and the body, unless a fault kept the request from an answer.
    async fn send(
        &self,
        node: NodeId,
        token: &str,
        method: &str,
        uri: &str,
        form: &str,
    ) -> Option<(u16, String)> {
        let (server, address) = (self.servers.borrow()[&node].clone(), SocketAddr::from(([127, 0, 0, 1], 1)));
        let is_form = !form.starts_with("SELECT");
        let media_type =
            if is_form { "application/x-www-form-urlencoded" } else { "application/sparql-query" };
        let registration = server.connections.register(address.ip());
        let request = (Request::builder().method(method).uri(uri))
            .header("authorization", format!("Bearer {token}"))
            .header("content-type", media_type)
            .header("accept", "text/csv")
            .extension(SentAfter(0))
            .extension(registration.connection.clone())
            .body(Body::from(form.to_owned()));
        let exchange = server.node.env().tasks.clone().spawn(async move {
            let response = guard::handle(&server, &routes::router(&server), request.unwrap()).await;
            (response.status().as_u16(), to_bytes(response.into_body(), usize::MAX).await.unwrap())
        });
        let (status, body) = timeout(10 * SECOND, exchange).await.ok()?;
        (![429, 503, 504].contains(&status)).then(|| (status, String::from_utf8_lossy(&body).into()))
    }

    /// The token must work in a request that ends before `valid_until`, and in none that begins after `ended_by`.
    async fn try_everywhere(&self, token: &str, valid_until: Instant, ended_by: Instant) {
        let doors = [
            // These two begin before their token has been checked.
            ("SELECT DISTINCT ?g { GRAPH ?g { ?s ?p ?o } }", 200),
            ("SELECT nonsense", 400),
            ("query=SELECT DISTINCT ?g { GRAPH ?g { ?s ?p ?o } }", 200),
            (
                "update=INSERT { GRAPH <urn:own:1> { ?s ?p ?o } } WHERE { GRAPH <urn:other> { ?s ?p ?o } }",
                204,
            ),
            ("update=DROP GRAPH <urn:other>", 403),
        ];
        let knock = async |node| {
            for (form, due) in doors {
                let has_ended = Instant::now() >= ended_by;
                let Some((status, body)) = self.send(node, token, "POST", "/sparql", form).await else {
                    continue;
                };
                let is_shut = has_ended || status == 401 && Instant::now() >= valid_until;
                assert_eq!(status, if is_shut { 401 } else { due }, "node {node}, {form}: {body}");
                assert!(status != 200 || body == "g\r\nurn:own:1\r\n", "node {node} shows {body}");
                self.counts[usize::from(is_shut)].update(|count| count + 1);
            }
        };
        join_all((1..=NODES).map(knock)).await;
    }

    async fn use_tokens(&self, user: &str, revokes: bool) {
        for number in 0..TOKENS_PER_USER {
            let (name, valid_until) = (format!("{user}{number}"), Instant::now() + LIFETIME);
            let uri =
                format!("/admin/limited-tokens/{name}?role=write&write-graph=urn:own:*&expires={LIFETIME:?}");
            let Some((201, body)) = self.send(self.any_node(), ADMIN, "POST", &uri, "").await else {
                continue;
            };
            let (token, mut ended_by) = (body.split('"').nth(3).unwrap(), Instant::now() + LIFETIME);
            self.try_everywhere(token, valid_until, ended_by).await;
            let uri = format!("/admin/tokens/{name}");
            if revokes && let Some((204, _)) = self.send(self.any_node(), ADMIN, "DELETE", &uri, "").await {
                ended_by = Instant::now();
            }
            sleep_until(ended_by).await;
            self.try_everywhere(token, ended_by, ended_by).await;
            sleep(3 * SECOND).await;
        }
    }

    async fn break_nodes(&self) {
        loop {
            let (node, random) = (self.any_node(), self.world.random());
            let outage = sleep(random.duration(SECOND / 10, 6 * SECOND));
            match random.u64() % 3 {
                0 => {
                    self.world.crash(node);
                    outage.await;
                    self.cluster.restart(node).await.unwrap();
                    self.serve(node);
                }
                1 => {
                    self.world.pause(node);
                    outage.await;
                    self.world.resume(node);
                }
                _ => {
                    self.world.isolate(node);
                    outage.await;
                    self.world.rejoin(node);
                }
            }
            sleep(random.duration(Duration::ZERO, 2 * SECOND)).await;
        }
    }
}

#[test]
fn no_fault_widens_a_token_or_lengthens_its_life() {
    let sockets = tokio::runtime::Builder::new_current_thread().enable_io().build().unwrap();
    let listener = &sockets.block_on(async { Listener::bind(([127, 0, 0, 1], 0).into(), None) }).unwrap();
    for seed in sim::seeds(0..4) {
        sim::run(seed, async |world| {
            let mut config = TestConfig::with_three_voters(NODES);
            config.access.admin_token_sha256 = Some(token_hash(ADMIN));
            let (cluster, (servers, counts)) =
                (TestCluster::start_with(&world, config).await, Default::default());
            let run = Run { world: &world, cluster, listener, servers, counts };
            (1..=NODES).for_each(|id| run.serve(id));
            let data = "update=INSERT DATA { GRAPH <urn:own:1> { [] a 1 } GRAPH <urn:other> { [] a 2 } }";
            assert_eq!(run.send(1, ADMIN, "POST", "/sparql", data).await.unwrap().0, 204);
            let users =
                join_all([run.use_tokens("a", true), run.use_tokens("b", true), run.use_tokens("c", false)]);
            tokio::select! {
                biased;
                _ = users => {}
                () = run.break_nodes() => {}
            }
            assert!(run.counts.iter().all(|count| count.get() > 20), "seed {seed}: {:?}", run.counts);
        });
    }
}
