//! The procedures of docs/running/ that change a running cluster, carried out under load.

use std::sync::RwLock;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};

use hexad_tests::{Cluster, NodeId, wait_until};

const PAIRS: &str = "SELECT (COUNT(*) AS ?n) { ?a <urn:next> ?b . ?b <urn:value> ?v }";

/// A writer and two readers, who use any node that a load balancer would, and expect no failure at all.
struct Load<'a> {
    cluster: &'a Cluster,
    /// Read-locked for the length of a request, so a node is out of use once it has been taken off.
    in_use: RwLock<Vec<NodeId>>,
    written: AtomicU64,
    read: AtomicU64,
    is_over: AtomicBool,
}

impl<'a> Load<'a> {
    fn during(cluster: &'a Cluster, procedure: impl FnOnce(&Self)) {
        let (written, read, is_over) = Default::default();
        let load = Self { cluster, in_use: RwLock::new(cluster.ids()), written, read, is_over };
        std::thread::scope(|threads| {
            let _ends_the_load = Ending(&load.is_over);
            for client in [Self::write, Self::read, Self::read] {
                let load = &load;
                threads.spawn(move || {
                    let _ends_the_load = Ending(&load.is_over);
                    for turn in (0..).take_while(|_| !load.is_over.load(SeqCst)) {
                        let nodes = load.in_use.read().unwrap();
                        client(load, nodes[turn % nodes.len()]);
                    }
                });
            }
            load.let_it_run();
            procedure(&load);
            load.let_it_run();
        });
    }

    fn write(&self, node: NodeId) {
        let n = self.written.load(SeqCst);
        let pair = format!("INSERT DATA {{ <urn:a{n}> <urn:next> <urn:b{n}> . <urn:b{n}> <urn:value> {n} }}");
        self.cluster.update(node, &pair).ok();
        self.written.fetch_add(1, SeqCst);
    }

    fn read(&self, node: NodeId) {
        let least = self.written.load(SeqCst);
        let count: u64 = self.cluster.select(node, PAIRS)[0][0].parse().unwrap();
        assert!(
            (least..=self.written.load(SeqCst) + 1).contains(&count),
            "{count} pairs, of at least {least}"
        );
        self.read.fetch_add(1, SeqCst);
    }

    fn let_it_run(&self) {
        let goals = [&self.written, &self.read].map(|count| (count, count.load(SeqCst) + 20));
        wait_until("the clients have got on", || {
            self.is_over.load(SeqCst) || goals.iter().all(|(count, goal)| count.load(SeqCst) >= *goal)
        });
    }

    fn avoid(&self, nodes: &[NodeId]) {
        *self.in_use.write().unwrap() =
            self.cluster.ids().into_iter().filter(|id| !nodes.contains(id)).collect();
    }
}

struct Ending<'a>(&'a AtomicBool);

impl Drop for Ending<'_> {
    fn drop(&mut self) {
        self.0.store(true, SeqCst);
    }
}

#[test]
fn a_rolling_restart_fails_no_request_at_the_other_nodes() {
    let cluster = Cluster::start(6);
    Load::during(&cluster, |load| {
        for id in cluster.ids() {
            load.avoid(&[id]);
            cluster.terminate(id);
            assert!(cluster.log(id).contains("drained"));
            load.let_it_run();
            cluster.up();
        }
    });
}

#[test]
fn a_request_under_way_is_answered_before_its_node_stops() {
    use std::io::{Read, Write};

    let cluster = Cluster::start(3);
    let mut socket = std::net::TcpStream::connect(cluster.url(1).trim_start_matches("http://")).unwrap();
    write!(
        socket,
        "POST /sparql HTTP/1.1\r\nContent-Type: application/sparql-query\r\nContent-Length: 6\r\n\
         Expect: 100-continue\r\n\r\n"
    )
    .unwrap();
    // The node says this once a handler is waiting for the body.
    let mut interim = [0; 25];
    socket.read_exact(&mut interim).unwrap();
    assert_eq!(&interim, b"HTTP/1.1 100 Continue\r\n\r\n");
    write!(socket, "ASK").unwrap();
    std::thread::scope(|threads| {
        threads.spawn(|| cluster.terminate(1));
        wait_until("it takes no new clients", || cluster.request(1, "GET", "/ready").send().status == 0);
        write!(socket, " {{}}").unwrap();
        let answer = std::io::read_to_string(&socket).unwrap();
        assert!(answer.starts_with("HTTP/1.1 200") && answer.contains("true"), "{answer}");
    });
}

#[test]
fn every_founding_node_can_be_replaced_while_the_cluster_serves() {
    let mut cluster = Cluster::builder().set("shards", "2").set("review_interval", "300ms").start();
    cluster.grow_to(6);
    Load::during(&cluster, |load| {
        load.avoid(&[1, 2, 3]);
        let retired =
            cluster.hexad(&["cluster", "retire", "--dir", cluster.dir().to_str().unwrap(), "1", "2", "3"]);
        assert!(retired.status.success(), "{retired:?}");
    });
    let pairs = cluster.select(4, PAIRS);
    cluster.down();
    cluster.up();
    let nodes: Vec<_> = cluster.status().iter().map(|node| (node.id, node.voter)).collect();
    assert_eq!(nodes, [(4, true), (5, true), (6, true)]);
    assert_eq!(cluster.select(5, PAIRS), pairs);
}

#[test]
fn orders_for_copies_and_splits_say_what_they_wait_for() {
    let cluster = Cluster::builder().nodes(6).set("shards", "1").set("voters_max", "3").start();
    let order = |path: &str| cluster.request(cluster.leader(), "POST", path).send().ok().text();
    let shards = cluster.request(1, "GET", "/admin/shards").send().ok().json();
    let split = format!("/admin/shards/{}/split", shards[0]["shard"].as_str().unwrap());
    assert!(order(&split).contains("build its halves"));
    assert!(order("/admin/copies/2").contains("being built"));
}
