//! Each reading of a [shelf](crate::shelf) must be of the version that its commit implies.
//!
//! As with lanes, only the last step can be in doubt, and it takes effect at one commit or never. A 404 names no
//! commit, so it is held against real time: the shelf must have been empty at some moment of the request.

use std::collections::BTreeMap;

use super::answers::Steps;
use super::{History, Verdict};
use crate::history::{Answer, Call, Change, Digest, Failure, Promise, Read};
use crate::question::{Question, Scope};
use crate::shelf::{Deed, Shelf};

/// How far back a wrong answer is looked for, to tell a lost write from wrong rows.
const VERSIONS_BACK: u64 = 2;

pub fn check(history: &History, verdict: &mut Verdict) {
    let mut shelves = BTreeMap::<Shelf, Steps>::new();
    for (change, fate) in &history.fates {
        if let Change::Shelve { shelf, .. } = change {
            shelves.entry(*shelf).or_default().commits.extend(fate.commit);
        }
    }
    let mut known = BTreeMap::new();
    for read in history.reads.iter().chain(&history.copied) {
        let Scope::Shelf(shelf) = read.question.scope() else { continue };
        let rows = |version| {
            *known.entry((read.question, version)).or_insert_with(|| match read.question {
                Question::Tagged(_, tag) => shelf.tagged(version, tag),
                Question::Respelled(_) => shelf.notes(version),
                _ => shelf.triples(version),
            })
        };
        let outcome = match &read.reply {
            Ok(answer) => check_answer(history, shelf, shelves.entry(shelf).or_default(), rows, read, answer),
            Err(Failure::Status { code: 404, .. }) if !may_be_empty(history, shelf, read.call) => {
                Err((Promise::Durable, "got a 404, but was never empty meanwhile".into()))
            }
            Err(_) => Ok(()),
        };
        if let Err((promise, what)) = outcome {
            verdict.broken(promise, format!("{:?} {what}: {:?}", read.question, read.call));
        }
    }
    for (shelf, steps) in &shelves {
        steps.check_doubt(shelf, verdict);
    }
    check_evidence(history, verdict);
    check_release_evidence(history, verdict);
}

fn check_answer(
    history: &History,
    shelf: Shelf,
    steps: &mut Steps,
    mut rows: impl FnMut(u64) -> Digest,
    read: &Read,
    answer: &Answer,
) -> Result<(), (Promise, String)> {
    let due = steps.due(answer.commit);
    let is_last_acknowledged = due == steps.commits.len() as u64;
    let wrong = |promise, what: &str| {
        Err((promise, format!("at commit {} {what}, not version {due}", answer.commit)))
    };
    match (answer.rows == rows(due), answer.rows == rows(due + 1)) {
        (true, false) if is_last_acknowledged => steps.note_without(answer.commit),
        (true, _) => {}
        (false, true) => match history.fates.get(&Change::Shelve { shelf, version: due + 1 }) {
            Some(fate) if fate.possible_from_us.is_none() => {
                return wrong(Promise::RefusedChangesNothing, "shows a step that was refused");
            }
            Some(fate) if is_last_acknowledged && fate.possible_from_us <= Some(read.call.end_us) => {
                steps.note_with(answer.commit)
            }
            _ => return wrong(Promise::Snapshot, "shows the next step"),
        },
        _ if (due.saturating_sub(VERSIONS_BACK)..due).any(|old| answer.rows == rows(old)) => {
            return wrong(Promise::Durable, "shows an older step");
        }
        _ => return wrong(Promise::Exact, &format!("has {:?}", answer.rows)),
    }
    Ok(())
}

fn may_be_empty(history: &History, shelf: Shelf, call: Call) -> bool {
    let step = |version| Change::Shelve { shelf, version };
    let (mut oldest, mut newest) = (0, 0);
    for (version, (_, fate)) in (1..).zip(history.fates.range(step(1)..step(u64::MAX))) {
        if fate.acknowledged_us.is_some_and(|at_us| at_us < call.start_us) {
            oldest = version;
        }
        if fate.possible_from_us.is_some_and(|from_us| from_us <= call.end_us) {
            newest = version;
        }
    }
    (oldest..=newest).any(|version| shelf.is_empty(version))
}

/// Each shelf must have been read whole after its last step, and if there were large loads, one must have met a fault.
fn check_evidence(history: &History, verdict: &mut Verdict) {
    let mut unread = BTreeMap::new();
    let mut deeds = BTreeMap::<Deed, u64>::new();
    for (change, fate) in &history.fates {
        if let (&Change::Shelve { shelf, version }, Some(at_us)) = (change, fate.acknowledged_us) {
            unread.insert(shelf, at_us);
            *deeds.entry(shelf.deed(version)).or_default() += 1;
        }
    }
    for read in &history.reads {
        if let (Question::Shelf(shelf), Ok(_) | Err(Failure::Status { code: 404, .. })) =
            (read.question, &read.reply)
            && unread.get(&shelf).is_some_and(|&at_us| at_us < read.call.start_us)
        {
            unread.remove(&shelf);
        }
    }
    for shelf in unread.keys() {
        verdict.broken(Promise::Evidence, format!("{shelf:?} was not read after its last step"));
    }
    if !deeds.is_empty() {
        verdict.notes.push(format!("steps of shelves acknowledged: {deeds:?}"));
    }

    let is_load = |change| matches!(change, Change::Shelve { shelf, version } if shelf.is_large() && shelf.deed(version) == Deed::Load);
    let loads: Vec<_> = history.writes.iter().filter(|write| is_load(write.change)).collect();
    if !loads.is_empty() {
        let struck: Vec<_> = loads.iter().filter(|load| history.meets_a_fault(load.call)).collect();
        let committed = struck.iter().filter(|load| load.reply.is_ok()).count();
        let what = format!(
            "{} large loads, of which {} were in flight as a fault began, and {committed} of those committed",
            loads.len(),
            struck.len()
        );
        verdict.require(what, committed > 0);
    }
}

/// If graphs were replaced at all, both a small and a larger release must have committed.
fn check_release_evidence(history: &History, verdict: &mut Verdict) {
    let (mut tried, mut small, mut larger, mut struck) = (0, 0, 0, 0);
    for write in &history.writes {
        let Change::Shelve { shelf, version } = write.change else { continue };
        if shelf.deed(version) == Deed::Replace {
            tried += 1;
            struck += usize::from(history.meets_a_fault(write.call));
            let committed = if shelf.is_small_step(version) { &mut small } else { &mut larger };
            *committed += usize::from(write.reply.is_ok());
        }
    }
    if tried > 0 {
        let what = format!(
            "{tried} releases, of which {struck} were in flight as a fault began; {small} small and {larger} larger ones committed"
        );
        verdict.require(what, small > 0 && larger > 0);
    }
}
