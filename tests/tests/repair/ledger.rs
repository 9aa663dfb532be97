//! Clients that write numbered entries and count them back, while the test does its worst to the cluster.
//!
//! An entry is one update of several triples that land on different shards, one of them with a hub as its
//! object. Every answer must show each entry whole or not at all, and exactly those committed up to the
//! snapshot that it names.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::thread::{scope, sleep};
use std::time::Duration;

use hexad_tests::{Cluster, NodeId, Reply, wait_until};

const WRITERS: usize = 3;
const PARTS: u64 = 4;
/// The branches read by subject, by object, through a hub, and by a join.
const QUERY: &str = "SELECT ?entry (COUNT(*) AS ?count) {
    { ?entry <urn:has> ?part } UNION { ?part <urn:of> ?entry } UNION { ?entry a <urn:Entry> }
    UNION { ?entry a <urn:Entry>; <urn:has> ?part . ?part <urn:of> ?entry }
} GROUP BY ?entry";
const ROWS_PER_ENTRY: u64 = 3 * PARTS + 1;
const GAP: Duration = Duration::from_millis(20);

pub struct Ledger<'a> {
    cluster: &'a Cluster,
    /// The nodes that clients talk to.
    doors: &'a [NodeId],
    is_over: AtomicBool,
    next: AtomicU64,
    /// The commit of each entry that was acknowledged.
    commits: Mutex<BTreeMap<u64, u64>>,
    /// Entries whose update was refused, and so changed nothing.
    refused: Mutex<BTreeSet<u64>>,
    answers: Mutex<Vec<(u64, BTreeSet<u64>)>>,
    failures: Mutex<Vec<String>>,
}

/// Runs `faults` under load, and checks what the clients saw. Gives the requests that failed.
pub fn under_load(cluster: &Cluster, doors: &[NodeId], faults: impl FnOnce(&Ledger)) -> Vec<String> {
    struct EndsClients<'a>(&'a AtomicBool);
    impl Drop for EndsClients<'_> {
        fn drop(&mut self) {
            self.0.store(true, Relaxed);
        }
    }
    let ledger = Ledger {
        cluster,
        doors,
        is_over: false.into(),
        next: 0.into(),
        commits: Mutex::default(),
        refused: Mutex::default(),
        answers: Mutex::default(),
        failures: Mutex::default(),
    };
    scope(|threads| {
        let _even_on_panic = EndsClients(&ledger.is_over);
        for _ in 0..WRITERS {
            threads.spawn(|| ledger.repeat(|door| ledger.write(door)));
        }
        threads.spawn(|| ledger.repeat(|door| _ = ledger.read(door)));
        faults(&ledger);
    });
    cluster.wait_ready();
    // A node reads from its own zone, so this reaches every replica.
    for node in cluster.status().iter().filter(|node| node.state == "ready") {
        assert!(ledger.read(node.id), "{:?}", ledger.failures.lock().unwrap().last());
    }
    ledger.check();
    ledger.failures.into_inner().unwrap()
}

impl Ledger<'_> {
    /// Waits for `count` more entries to be acknowledged, and for an answer.
    pub fn entries(&self, count: usize) {
        let progress = || (self.commits.lock().unwrap().len(), self.answers.lock().unwrap().len());
        let (entries, answers) = progress();
        wait_until("updates and queries go through", || {
            progress().0 >= entries + count && progress().1 > answers
        });
    }

    fn repeat(&self, request: impl Fn(NodeId)) {
        for &door in self.doors.iter().cycle().take_while(|_| !self.is_over.load(Relaxed)) {
            request(door);
            sleep(GAP);
        }
    }

    fn write(&self, door: NodeId) {
        let entry = self.next.fetch_add(1, Relaxed);
        let part = |part| {
            format!(
                "<urn:{entry}> <urn:has> <urn:{entry}:{part}> . <urn:{entry}:{part}> <urn:of> <urn:{entry}> ."
            )
        };
        let parts: String = (0..PARTS).map(part).collect();
        let reply =
            self.cluster.update(door, &format!("INSERT DATA {{ <urn:{entry}> a <urn:Entry> . {parts} }}"));
        if self.has_succeeded(&reply) {
            self.commits.lock().unwrap().insert(entry, reply.commit());
        } else if ![0, 504].contains(&reply.status) {
            self.refused.lock().unwrap().insert(entry);
        }
    }

    fn read(&self, door: NodeId) -> bool {
        let acknowledged = self.commits.lock().unwrap().values().copied().max().unwrap_or(0);
        let reply = self.cluster.query(door, QUERY);
        if !self.has_succeeded(&reply) {
            return false;
        }
        assert!(reply.commit() >= acknowledged, "snapshot {} lacks commit {acknowledged}", reply.commit());
        let mut entries = BTreeSet::new();
        for row in reply.rows() {
            assert_eq!(
                row[1],
                ROWS_PER_ENTRY.to_string(),
                "{} is not whole at commit {}",
                row[0],
                reply.commit()
            );
            assert!(entries.insert(row[0]["<urn:".len()..].trim_end_matches('>').parse().unwrap()));
        }
        self.answers.lock().unwrap().push((reply.commit(), entries));
        true
    }

    fn has_succeeded(&self, reply: &Reply) -> bool {
        assert!(
            [0, 429, 503, 504].contains(&reply.status) || reply.is_ok(),
            "{}: {}",
            reply.status,
            reply.text()
        );
        if !reply.is_ok() {
            self.failures.lock().unwrap().push(format!("{}: {}", reply.status, reply.text()));
        }
        reply.is_ok()
    }

    fn check(&self) {
        let mut answers = self.answers.lock().unwrap();
        answers.sort_by_key(|(snapshot, _)| *snapshot);
        for (snapshot, entries) in answers.iter() {
            for (entry, commit) in self.commits.lock().unwrap().iter() {
                assert_eq!(
                    entries.contains(entry),
                    commit <= snapshot,
                    "entry {entry} of commit {commit}, at {snapshot}"
                );
            }
            assert!(entries.is_disjoint(&self.refused.lock().unwrap()), "a refused update took effect");
        }
        // This also covers the entries whose outcome their writers never learnt.
        for ((older, before), (newer, after)) in answers.iter().zip(&answers[1..]) {
            assert!(before.is_subset(after) && (older < newer || before == after), "from {older} to {newer}");
        }
    }
}
