//! The promises, as a check of a [`History`].
//!
//! Every answer names its commit, so no search for a serial order is needed. The updates are run one by one,
//! in the order of their commits, on an engine that is not ours; each query must have got exactly what that
//! engine gives at its snapshot. A lost write, a write applied twice, a refused write that shows, a lost
//! conflict and a missing or doubled row all come out as a difference there.

#[path = "../../failed_transfer.rs"]
mod failed_transfer;

use std::collections::{BTreeMap, HashSet};

use hexad_model::{Commit, Error};
use oxrdf::{Dataset, Quad, QuadRef};
use spareval::{DeleteInsertQuad, QueryEvaluator, QueryResults};
use spargebra::algebra::GraphTarget;
use spargebra::term::GraphName;
use spargebra::{GraphUpdateOperation as Operation, SparqlParser};

use crate::history::{Exchange, History, Moment, Read, Tally, Write};

type Verdict = Result<(), String>;

pub fn check(history: &History) -> Result<Tally, String> {
    let tally = errors_are_allowed(history)?;
    let commits = each_write_has_one_commit(history)?;
    commits_follow_real_time(history)?;
    // In a run that was cut short, some writes are still in doubt, so the serial order is not known.
    history.failure.clone().map_or(Ok(()), Err)?;
    answers_match_the_serial_order(history, &commits)?;
    Ok(tally)
}

/// Gives the history's tally, with the outcomes of its requests added.
pub fn errors_are_allowed(history: &History) -> Result<Tally, String> {
    let mut tally = history.tally.clone();
    for write in &history.writes {
        for sending in &write.sendings {
            match (write.reverted(), &sending.outcome) {
                // Only age excuses it. The number of an acknowledged write is never unknown.
                (Some(_), Err(Error::Gone(reason))) if !reason.contains("if there was a commit") => {
                    tally.count("reverts came too late", 1)
                }
                (Some(_), _) => error_is_allowed("reverts", &write.text, sending, &mut tally)?,
                (None, _) => error_is_allowed("updates", &write.text, sending, &mut tally)?,
            }
        }
    }
    history
        .reads
        .iter()
        .try_for_each(|read| error_is_allowed("queries", &read.text, &read.exchange, &mut tally))?;
    for Read { text, exchange } in &history.past_reads {
        match exchange.outcome {
            Err(Error::Gone(_)) => tally.count("past snapshots that were gone", 1),
            _ => error_is_allowed("queries of past snapshots", text, exchange, &mut tally)?,
        }
    }
    Ok(tally)
}

fn error_is_allowed<T>(kind: &str, text: &str, exchange: &Exchange<T>, tally: &mut Tally) -> Verdict {
    let class = match &exchange.outcome {
        Ok(_) => "succeeded",
        Err(Error::Timeout(_)) => "timed out",
        Err(Error::Conflict(_)) => "met a conflict",
        Err(
            Error::Overloaded(_)
            | Error::Unavailable(_)
            | Error::LogUnanswered(_)
            | Error::Unreachable { .. }
            | Error::Disk(_),
        ) => "were refused",
        Err(error) => return Err(format!("node {} answered `{text}` with: {error}", exchange.node)),
    };
    tally.count(&format!("{kind} {class}"), 1);
    Ok(())
}

fn each_write_has_one_commit(history: &History) -> Result<BTreeMap<Commit, &Write>, String> {
    let mut commits = BTreeMap::new();
    for write in &history.writes {
        let Some(commit) = write.commit() else { continue };
        if write.sendings.iter().any(|sending| sending.outcome.as_ref().is_ok_and(|&other| other != commit)) {
            return Err(format!("one key got two commits: {write:?}"));
        }
        if let Some(other) = commits.insert(commit, write) {
            return Err(format!("two writes got commit {commit}: {write:?} and {other:?}"));
        }
    }
    Ok(commits)
}

/// What begins after an answer has come must not be ordered before it.
fn commits_follow_real_time(history: &History) -> Verdict {
    let reads =
        || history.reads.iter().filter_map(|read| Some((read, read.exchange.outcome.as_ref().ok()?.0)));
    let sendings = history.writes.iter().flat_map(|write| &write.sendings);
    let mut known: Vec<(Moment, Commit)> =
        reads().map(|(read, commit)| (read.exchange.ended, commit)).collect();
    known.extend(sendings.filter_map(|sending| Some((sending.ended, sending.outcome.clone().ok()?))));
    known.sort_unstable();
    for index in 1..known.len() {
        known[index].1 = known[index].1.max(known[index - 1].1);
    }
    let newest_before =
        |moment| known[..known.partition_point(|&(ended, _)| ended < moment)].last().map(|known| known.1);

    for (read, commit) in reads() {
        if let Some(newest) = newest_before(read.exchange.began).filter(|&newest| commit < newest) {
            return Err(format!(
                "node {} read stale snapshot {commit} after {newest} was known",
                read.exchange.node
            ));
        }
    }
    for write in &history.writes {
        let Some(commit) = write.commit() else { continue };
        // A sending that was refused changed nothing, so it cannot be the one that made the commit.
        let first =
            write.sendings.iter().find(|sending| matches!(sending.outcome, Ok(_) | Err(Error::Timeout(_))));
        if let Some(newest) =
            first.and_then(|first| newest_before(first.began)).filter(|&newest| commit <= newest)
        {
            return Err(format!("a write got commit {commit} after {newest} was known: {write:?}"));
        }
    }
    Ok(())
}

fn answers_match_the_serial_order(history: &History, commits: &BTreeMap<Commit, &Write>) -> Verdict {
    let mut reads: Vec<(Commit, &Vec<String>, &Read)> = Vec::new();
    for read in history.reads.iter().chain(&history.past_reads) {
        reads.extend(read.exchange.outcome.as_ref().ok().map(|(commit, rows)| (*commit, rows, read)));
    }
    reads.sort_by_key(|&(commit, ..)| commit);

    let (mut dataset, mut writes) = (Dataset::new(), commits.iter().peekable());
    let mut changed = commits.values().any(|write| write.reverted().is_some()).then(BTreeMap::new);
    for (snapshot, rows, read) in reads {
        while let Some((&commit, write)) = writes.next_if(|&(&commit, _)| commit <= snapshot) {
            match &mut changed {
                Some(changed) => apply_or_revert(&mut dataset, commit, write, changed)?,
                None => apply(&mut dataset, &write.text),
            }
        }
        let mut surplus = BTreeMap::<String, i64>::new();
        rows.iter().for_each(|row| *surplus.entry(row.clone()).or_default() += 1);
        evaluate(&dataset, &read.text).into_iter().for_each(|row| *surplus.entry(row).or_default() -= 1);
        surplus.retain(|_, count| *count != 0);
        if !surplus.is_empty() {
            let (node, text, some) =
                (read.exchange.node, &read.text, surplus.iter().take(6).collect::<Vec<_>>());
            return Err(format!(
                "node {node} gave a wrong answer at {snapshot} to `{text}`; rows too many: {some:?}"
            ));
        }
    }
    Ok(())
}

/// `changed` has the quads that each commit so far has added or removed.
fn apply_or_revert(
    dataset: &mut Dataset,
    commit: Commit,
    write: &Write,
    changed: &mut BTreeMap<Commit, HashSet<Quad>>,
) -> Verdict {
    let quads = |dataset: &Dataset| HashSet::<Quad>::from_iter(dataset.iter().map(QuadRef::into_owned));
    let before = quads(dataset);
    if let Some(reverted) = write.reverted() {
        let undone = &changed[&reverted];
        if let Some((later, _)) = changed.range(reverted + 1..).find(|(_, quads)| !quads.is_disjoint(undone))
        {
            return Err(format!(
                "commit {commit} has reverted {reverted}, whose quads {later} had changed again"
            ));
        }
        undone.iter().for_each(|quad| _ = dataset.remove(quad) || dataset.insert(quad));
    } else {
        apply(dataset, &write.text);
    }
    changed.insert(commit, &before ^ &quads(dataset));
    Ok(())
}

fn parser() -> SparqlParser {
    SparqlParser::new().with_base_iri(crate::requests::BASE).expect("it is an IRI")
}

fn evaluate(dataset: &Dataset, text: &str) -> Vec<String> {
    let [search, filter] = crate::requests::SEARCH;
    let query = parser().parse_query(&text.replace(search, filter)).expect("it parses");
    let Ok(QueryResults::Solutions(solutions)) = QueryEvaluator::new().prepare(&query).execute(dataset)
    else {
        panic!("`{text}` is no SELECT");
    };
    let rows = solutions.map(|solution| {
        row_text(
            solution
                .expect("it evaluates")
                .values()
                .iter()
                .map(|term| term.as_ref().map(oxrdf::Term::as_ref)),
        )
    });
    rows.collect()
}

pub fn row_text<'a>(terms: impl Iterator<Item = Option<oxrdf::TermRef<'a>>>) -> String {
    terms.map(|term| term.map_or("- ".to_owned(), |term| format!("{term} "))).collect()
}

fn apply(dataset: &mut Dataset, text: &str) {
    let graph = |name: GraphName| match name {
        GraphName::NamedNode(iri) => iri.into(),
        GraphName::DefaultGraph => oxrdf::GraphName::DefaultGraph,
    };
    let operations = parser().parse_update(text).expect("it parses").operations;
    for (index, operation) in operations.iter().cloned().enumerate() {
        if failed_transfer::begins(&operations[index..], dataset) {
            continue;
        }
        let (mut deletes, mut inserts) = (Vec::new(), Vec::new());
        match operation {
            Operation::InsertData { data } => {
                inserts.extend(
                    data.into_iter()
                        .map(|q| Quad::new(q.subject, q.predicate, q.object, graph(q.graph_name))),
                );
            }
            Operation::DeleteData { data } => {
                deletes.extend(
                    data.into_iter()
                        .map(|q| Quad::new(q.subject, q.predicate, q.object, graph(q.graph_name))),
                );
            }
            Operation::Drop { graph: GraphTarget::NamedNode(iri), .. } => {
                deletes.extend(dataset.quads_for_graph_name(&iri).map(QuadRef::into_owned));
            }
            Operation::DeleteInsert { delete, insert, using, pattern } => {
                let evaluator = QueryEvaluator::new();
                let update = evaluator.prepare_delete_insert(delete, insert, None, using, &pattern);
                for change in update.execute(&*dataset).expect("it evaluates") {
                    match change.expect("it evaluates") {
                        DeleteInsertQuad::Delete(quad) => deletes.push(quad),
                        DeleteInsertQuad::Insert(quad) => inserts.push(quad),
                    }
                }
            }
            other => panic!("clients do not send {other}"),
        }
        deletes.iter().for_each(|quad| _ = dataset.remove(quad));
        dataset.extend(inserts);
    }
}
