//! Writes that can each be found again by itself, and the check that none is lost and that there is one history.
//!
//! A recovery may drop the last commits and use their numbers again, so there is no serial order to replay. Instead
//! each write inserts triples of its own on several shards, and each read lists all the writes that it can see.

use std::collections::{BTreeMap, BTreeSet};

use hexad_model::{Commit, Epoch, NodeId, RandomId};

use super::Verdict;
use crate::clients;
use crate::cluster::Cluster;
use crate::history::{Exchange, History, Moment, Write};
use crate::requests::BASE;

const PARTS: usize = 3;
/// The same rows, from the subjects' side and from an object's.
const QUERIES: [&str; 2] =
    ["SELECT ?s ?o { ?s <p> ?o }", "SELECT ?s ?o { ?s <kind> <Common> OPTIONAL { ?s <p> ?o } }"];

/// What the operator has done knowingly.
#[derive(Default)]
pub struct Exceptions {
    /// The cluster that the operator means to run.
    pub cluster: Option<RandomId>,
    /// Clusters that were founded while all of its disks were away, and when.
    pub second_clusters: BTreeMap<RandomId, Moment>,
    /// In the order of time.
    pub losses: Vec<Loss>,
}

/// Commits after `last_kept` that were made before `moment` may be gone from then on. No node ran at that moment.
#[derive(Debug, Clone)]
pub struct Loss {
    pub moment: Moment,
    pub last_kept: Commit,
}

/// Whether it succeeded.
pub async fn write(cluster: &Cluster, id: NodeId) -> bool {
    insert(cluster, id, "").await
}

/// A write of another cluster, which no answer may ever show.
pub async fn write_foreign(cluster: &Cluster) {
    insert(cluster, cluster.any_id(), "foreign").await;
}

async fn insert(cluster: &Cluster, id: NodeId, prefix: &str) -> bool {
    let number = cluster.history.borrow().writes.len();
    let part = |part| format!("<s{prefix}{number}/{part}> <p> <o{number}/{part}> ; <kind> <Common> . ");
    let text = format!("INSERT DATA {{ {} }}", (0..PARTS).map(part).collect::<String>());
    cluster.history.borrow_mut().writes.push(Write { text, sendings: Vec::new() });
    clients::send(cluster, number, id).await
}

/// Whether it succeeded.
pub async fn read(cluster: &Cluster, id: NodeId) -> bool {
    clients::read(cluster, cluster.random.choose(&QUERIES).expect("there are some"), id).await
}

/// A request that succeeded.
#[derive(Debug)]
struct Observation {
    node: NodeId,
    epoch: Epoch,
    began: Moment,
    ended: Moment,
    commit: Commit,
    seen: Seen,
}

#[derive(Debug)]
enum Seen {
    Acknowledgement(usize),
    /// All the writes in the snapshot.
    Answer(BTreeSet<usize>),
}

impl Observation {
    fn new<T>(exchange: &Exchange<T>, commit: Commit, seen: Seen) -> Self {
        let Exchange { node, began, ended, .. } = *exchange;
        Self {
            node,
            epoch: exchange.epoch.expect("a node that answers is running"),
            began,
            ended,
            commit,
            seen,
        }
    }

    fn describe(&self) -> String {
        let what = match &self.seen {
            Seen::Acknowledgement(number) => format!("acknowledged write {number}"),
            Seen::Answer(writes) => format!("answered with {} writes", writes.len()),
        };
        format!("node {} {what} at commit {} of {}", self.node, self.commit, self.epoch)
    }
}

pub fn check(history: &History, exceptions: &Exceptions) -> Verdict {
    let all = observations(history)?;
    only_one_history_answers(&all, exceptions)?;
    let of_cluster = |id| all.iter().filter(move |it| Some(it.epoch.cluster_id) == id);
    for &second in exceptions.second_clusters.keys() {
        is_one_history(of_cluster(Some(second)).collect())?;
    }
    // Up to each loss there is one history. After it, that history goes on without the commits that were given up.
    let mut kept: Vec<&Observation> = of_cluster(exceptions.cluster).collect();
    for loss in &exceptions.losses {
        is_one_history(kept.iter().copied().filter(|it| it.began < loss.moment).collect())?;
        kept.retain(|it| it.began > loss.moment || it.commit <= loss.last_kept);
    }
    is_one_history(kept)
}

fn observations(history: &History) -> Result<Vec<Observation>, String> {
    let mut all = Vec::new();
    for (number, write) in history.writes.iter().enumerate() {
        let acknowledged = write.sendings.first().zip(write.commit());
        all.extend(
            acknowledged.map(|(it, commit)| Observation::new(it, commit, Seen::Acknowledgement(number))),
        );
    }
    let row = |number, part| format!("<{BASE}s{number}/{part}> <{BASE}o{number}/{part}> ");
    let parts = (0..history.writes.len()).flat_map(|number| (0..PARTS).map(move |part| (number, part)));
    let owners: BTreeMap<String, usize> = parts.map(|(number, part)| (row(number, part), number)).collect();
    for exchange in history.reads.iter().map(|read| &read.exchange) {
        let Ok((commit, rows)) = &exchange.outcome else { continue };
        let (node, cluster_id) = (exchange.node, exchange.epoch.map(|epoch| epoch.cluster_id));
        let mut writes = BTreeSet::new();
        for row in rows {
            let number =
                *owners.get(row).ok_or_else(|| format!("node {node} answered {row}, which nobody wrote"))?;
            writes.insert(number);
        }
        if rows.iter().collect::<BTreeSet<_>>().len() != rows.len() || rows.len() != writes.len() * PARTS {
            let (rows, writes) = (rows.len(), writes.len());
            return Err(format!(
                "node {node} answered {rows} rows for {writes} writes of {PARTS}, at commit {commit}"
            ));
        }
        for &number in &writes {
            let write = &history.writes[number];
            let was_sent_here =
                write.sendings.iter().all(|it| it.epoch.map(|it| it.cluster_id) == cluster_id);
            if !was_sent_here || (write.commit().is_none() && !write.is_in_doubt()) {
                return Err(format!(
                    "node {node} shows a write that was refused, or sent elsewhere: {write:?}"
                ));
            }
        }
        all.push(Observation::new(exchange, *commit, Seen::Answer(writes)));
    }
    Ok(all)
}

/// An epoch is silent once a later one has answered, and a second cluster once the real one has answered again.
fn only_one_history_answers(all: &[Observation], exceptions: &Exceptions) -> Verdict {
    let is_real = |epoch: Epoch| Some(epoch.cluster_id) == exceptions.cluster;
    for epoch in all.iter().map(|it| it.epoch).collect::<BTreeSet<_>>() {
        let last = all.iter().filter(|it| it.epoch == epoch).max_by_key(|it| it.began).expect("it is of one");
        let founded = exceptions.second_clusters.get(&epoch.cluster_id);
        if founded.is_none() && !is_real(epoch) {
            return Err(format!("{}, which is not this cluster", last.describe()));
        }
        let replaces_it = |other: &&Observation| match founded {
            Some(&founded) => is_real(other.epoch) && other.began > founded,
            None => is_real(other.epoch) && other.epoch != epoch && other.epoch.number >= epoch.number,
        };
        if let Some(other) = all.iter().filter(replaces_it).find(|other| other.ended < last.began) {
            return Err(format!("two histories answer: {}, after {}", last.describe(), other.describe()));
        }
    }
    Ok(())
}

/// Whether one growing set of writes, numbered by its commits, explains all of these in the order of real time.
fn is_one_history(mut observations: Vec<&Observation>) -> Verdict {
    let conflict = |what: &str, one: &Observation, other: &Observation| {
        Err(format!("{what}: {}, but {}", one.describe(), other.describe()))
    };
    let is_answer = |it: &Observation| matches!(it.seen, Seen::Answer(_));
    observations.sort_by_key(|it| (it.commit, is_answer(it)));
    for (index, &earlier) in observations.iter().enumerate() {
        for &later in &observations[index + 1..] {
            let is_same_commit = earlier.commit == later.commit;
            match (&earlier.seen, &later.seen) {
                (Seen::Acknowledgement(number), Seen::Answer(writes)) if !writes.contains(number) => {
                    return conflict("a write is lost", earlier, later);
                }
                (Seen::Answer(writes), Seen::Acknowledgement(number)) if writes.contains(number) => {
                    return conflict("a write shows before its commit", later, earlier);
                }
                (Seen::Acknowledgement(_), Seen::Acknowledgement(_)) if is_same_commit => {
                    return conflict("a commit number is used twice", earlier, later);
                }
                _ => {}
            }
            if later.ended < earlier.began && !(is_same_commit && is_answer(earlier)) {
                return conflict("time goes backwards", later, earlier);
            }
        }
    }
    let answers = observations.iter().filter_map(|&it| match &it.seen {
        Seen::Answer(writes) => Some((it, writes)),
        Seen::Acknowledgement(_) => None,
    });
    for ((earlier, few), (later, many)) in answers.clone().zip(answers.skip(1)) {
        if !few.is_subset(many) || (earlier.commit == later.commit && few != many) {
            return conflict("two answers are from different histories", earlier, later);
        }
    }
    Ok(())
}
