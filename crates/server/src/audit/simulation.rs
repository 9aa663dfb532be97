//! Clients read, hang up and flood, while nodes crash and disks fail, are damaged, go back in time or are lost. Then the list is
//! checked against what the clients got. `HEXAD_SEEDS` chooses the runs.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, Bytes, to_bytes};
use axum::http::Request;
use futures::future::join_all;
use hexad_model::NodeId;
use hexad_node::testing::{TestCluster, TestConfig};
use hexad_runtime::sim::{self, World};
use tokio::time::{Instant, sleep, timeout};

use super::{AuditGap, AuditNodes, AuditPage, AuditRecord, AuditSurvey, time_text};
use crate::arrival::SentAfter;
use crate::{Listener, Server, Settings, guard, routes};

const NODES: NodeId = 6;
const ANSWERS_MIN: usize = 50;
const SECOND: Duration = Duration::from_secs(1);

struct Run<'a> {
    world: &'a World,
    cluster: TestCluster,
    listener: &'a Listener,
    servers: RefCell<BTreeMap<NodeId, Arc<Server>>>,
    last_number: Cell<u64>,
    /// By the graph that each has read.
    answers: RefCell<BTreeMap<String, Answer>>,
}

struct Answer {
    node: NodeId,
    asked: String,
    answered: String,
    at: Instant,
}

#[derive(Clone, Copy, PartialEq)]
enum Faults {
    /// Nothing that was synced is lost.
    Passing,
    /// Also one disk at a time is damaged, goes back to an old image, or is lost.
    Lasting,
}

fn run(seed: u64, test: impl AsyncFnOnce(&Run<'_>)) {
    let sockets = tokio::runtime::Builder::new_current_thread().enable_io().build().unwrap();
    let listener = &sockets.block_on(async { Listener::bind(([127, 0, 0, 1], 0).into(), None) }).unwrap();
    println!("seed {seed}");
    sim::run(seed, async |world| {
        let cluster = TestCluster::start_with(&world, TestConfig::with_three_voters(NODES)).await;
        let (servers, last_number, answers) = Default::default();
        let run = Run {
            world: &world,
            cluster: cluster.replacing_lost_disks(),
            listener,
            servers,
            last_number,
            answers,
        };
        (1..=NODES).for_each(|id| run.serve(id));
        test(&run).await;
    });
}

impl Run<'_> {
    fn any_node(&self) -> NodeId {
        1 + self.world.random().below(NODES.into()) as NodeId
    }

    fn serve(&self, id: NodeId) {
        let settings = Settings { audit_keep: Some(Duration::from_hours(90 * 24)), ..Settings::default() };
        let server = Server::new(self.cluster.node(id), settings, self.listener, Default::default()).unwrap();
        super::answer_peers(&server);
        self.servers.borrow_mut().insert(id, server);
    }

    async fn restart(&self, id: NodeId) {
        self.cluster.restart(id).await.unwrap();
        self.serve(id);
    }

    fn now(&self) -> String {
        time_text(self.cluster.node(1).env().clock.now())
    }

    /// From the address that ends in `client`, which hangs up after `patience`.
    async fn get(&self, node: NodeId, client: u8, uri: &str, patience: Duration) -> Option<(u16, Bytes)> {
        let server = self.servers.borrow()[&node].clone();
        let registration = server.connections.register([127, 0, 0, client].into());
        let request = Request::get(uri).extension(SentAfter(0)).extension(registration.connection.clone());
        let tasks = server.node.env().tasks.clone();
        let exchange = async move {
            let (head, body) =
                guard::handle(&server, &routes::router(&server), request.body(Body::empty()).unwrap())
                    .await
                    .into_parts();
            (head.status.as_u16(), to_bytes(body, usize::MAX).await.unwrap())
        };
        timeout(patience, tasks.spawn(exchange)).await.ok()
    }

    /// A graph that is absent gets a 404, which tells of it as well as a 200 would.
    async fn keep_reading(&self, patience_max: Duration) {
        loop {
            let (node, asked, random) = (self.any_node(), self.now(), self.world.random());
            self.last_number.update(|number| number + 1);
            let graph = format!("urn:read:{}", self.last_number.get());
            let patience = random.duration(Duration::ZERO, patience_max);
            if let Some((404, _)) = self.get(node, 1, &format!("/store?graph={graph}"), patience).await {
                self.answers
                    .borrow_mut()
                    .insert(graph, Answer { node, asked, answered: self.now(), at: Instant::now() });
            }
            self.get(node, 2, "/nowhere", SECOND / 100).await;
            sleep(random.duration(Duration::ZERO, SECOND / 2)).await;
        }
    }

    /// Gives the node if its disk has failed to take what it was given.
    async fn passing_fault(&self) -> Option<NodeId> {
        let (node, random) = (self.any_node(), self.world.random());
        let (disk, outage) = (self.world.disk(node), sleep(random.duration(SECOND / 10, 5 * SECOND)));
        let kind = random.below(7);
        match kind {
            0 => self.world.crash(node),
            1 => self.world.kill(node),
            2 => {
                let server = self.servers.borrow()[&node].clone();
                server.close_audit().await;
                self.world.kill(node);
            }
            3 => self.world.isolate(node),
            4 => disk.stall(true),
            5 => disk.fail_syncs(true),
            _ => disk.stop_process_after(random.below(20)),
        }
        outage.await;
        self.world.rejoin(node);
        disk.stall(false);
        disk.fail_syncs(false);
        if kind == 6 {
            self.world.crash(node);
        }
        if !self.world.is_running(node) {
            self.restart(node).await;
        }
        matches!(kind, 4 | 5).then_some(node)
    }

    /// Gives the node, and when its newest records were lost.
    async fn lasting_fault(&self) -> (NodeId, Instant) {
        let (node, random) = (self.any_node(), self.world.random());
        let disk = self.world.disk(node);
        self.cluster.wait_ready().await;
        self.world.kill(node);
        let image = disk.image();
        self.restart(node).await;
        // The copies of the last fault have been made again by then.
        sleep(45 * SECOND).await;
        self.world.crash(node);
        let lost_at = Instant::now();
        match random.below(2) {
            0 => disk.wipe(),
            _ => disk.restore(&image),
        }
        self.restart(node).await;
        (node, lost_at)
    }

    /// As `hexad audit` does.
    async fn list(&self) -> (Vec<AuditRecord>, Vec<AuditGap>) {
        let get = async |uri: &str| {
            let (status, body) = self.get(1, 1, uri, 60 * SECOND).await.unwrap();
            assert_eq!(status, 200, "{uri}: {body:?}");
            body
        };
        let nodes: AuditNodes = serde_json::from_slice(&get("/admin/audit").await).unwrap();
        let (mut survey, mut records) = (AuditSurvey::default(), Vec::new());
        let mut pages = Vec::from_iter(nodes.members.iter().map(|&node| (node, None, "0-0".to_owned())));
        while let Some((holder, copies_of, after)) = pages.pop() {
            let copies = copies_of.map(|node| format!("&copies-of={node}")).unwrap_or_default();
            let page: AuditPage =
                serde_json::from_slice(&get(&format!("/admin/audit/{holder}?after={after}{copies}")).await)
                    .unwrap();
            pages.extend(
                page.holdings
                    .iter()
                    .flat_map(|it| &it.copies)
                    .map(|&node| (holder, Some(node), "0-0".into())),
            );
            pages.extend(page.next.clone().map(|next| (holder, copies_of, next)));
            records.extend(survey.take(copies_of.unwrap_or(holder), page));
            self.world.random().shuffle(&mut pages);
        }
        (records, survey.gaps(&nodes, ""))
    }

    async fn check(&self, faults: Faults) {
        let mut losses = Vec::new();
        let mut failed_disks = Vec::new();
        let break_things = async {
            // Faults can keep the clients from most answers, and then the run goes on.
            for _ in (0..20).take_while(|&round| round < 3 || self.answers.borrow().len() <= ANSWERS_MIN) {
                for _ in 0..4 {
                    let began = self.now();
                    failed_disks.extend(self.passing_fault().await.map(|node| (node, began, self.now())));
                }
                if faults == Faults::Lasting {
                    losses.push(self.lasting_fault().await);
                }
            }
        };
        tokio::select! {
            biased;
            () = break_things => {}
            _ = join_all([SECOND / 100, 5 * SECOND, 5 * SECOND].map(|patience| self.keep_reading(patience))) => {}
        }
        self.cluster.wait_ready().await;
        sleep(45 * SECOND).await;
        if faults == Faults::Lasting {
            let disk = self.world.disk(self.any_node());
            disk.files()
                .iter()
                .filter(|path| path.ends_with(".jsonl"))
                .for_each(|path| _ = disk.corrupt(path));
        }

        let ((records, gaps), answers) = (self.list().await, self.answers.take());
        let mut counts = BTreeMap::<&str, usize>::new();
        records.iter().flat_map(|it| &it.graphs).for_each(|graph| *counts.entry(graph).or_default() += 1);
        assert!(answers.len() > ANSWERS_MIN && counts.values().all(|&count| count == 1), "{counts:?}");
        for (graph, answer) in answers.iter().filter(|(graph, _)| !counts.contains_key(graph.as_str())) {
            let was_new = losses
                .iter()
                .any(|&(node, at)| node == answer.node && (at - SECOND..=at).contains(&answer.at));
            let covers = |gap: &AuditGap| {
                gap.node == answer.node
                    && gap.from.as_ref().is_none_or(|from| *from <= answer.answered)
                    && gap.until.as_ref().is_none_or(|until| *until >= answer.asked)
            };
            assert!(
                was_new && gaps.iter().any(covers),
                "{graph} at {} of node {}, {was_new}: {gaps:#?}",
                answer.asked,
                answer.node
            );
        }
        // A disk that fails may lose the records of requests that got no answer, and the list rightly says so.
        if faults == Faults::Passing {
            let is_excused = |gap: &AuditGap| {
                failed_disks.iter().any(|(node, began, ended)| {
                    *node == gap.node
                        && gap.from.as_ref().is_none_or(|from| from <= ended)
                        && gap.until.as_ref().is_none_or(|until| until >= began)
                })
            };
            assert!(gaps.iter().all(|gap| !gap.is_certain() || is_excused(gap)), "{gaps:#?}");
        }
    }
}

#[test]
fn every_answer_is_listed_once_whatever_befalls_the_processes() {
    sim::seeds(0..6).for_each(|seed| run(seed, async |run| run.check(Faults::Passing).await));
}

#[test]
fn a_lost_disk_loses_only_its_last_moment_and_the_list_says_so() {
    sim::seeds(0..4).for_each(|seed| run(seed, async |run| run.check(Faults::Lasting).await));
}

#[test]
fn a_client_that_would_fill_the_disk_is_refused_and_others_are_served() {
    run(0, async |run| {
        let disk = run.world.disk(4);
        disk.set_capacity(Some(disk.used_bytes() + (72 << 20)));
        sleep(11 * SECOND).await;
        let graphs =
            String::from_iter((0..100).map(|number| format!("&default-graph-uri=urn:{number:0100}")));
        let (uri, mut served) = (format!("/sparql?query=ASK%7B?s?p?o%7D{graphs}"), 0);
        let status = loop {
            match run.get(4, 7, &uri, 60 * SECOND).await.unwrap().0 {
                200 => served += 1,
                status => break status,
            }
        };
        assert!(status == 429 && served > 300, "{status} after {served}");
        assert_eq!(run.get(4, 8, &uri, 60 * SECOND).await.unwrap().0, 200);
        let (records, _) = run.list().await;
        assert_eq!(records.iter().filter(|it| &*it.user == "127.0.0.7" && it.status == 200).count(), served);
    });
}
