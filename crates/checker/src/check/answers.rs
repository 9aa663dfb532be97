//! Each answer must show the lanes at the versions that its commit implies, and exactly the rows of those.
//!
//! A lane's writer moves on only when a step is acknowledged, so only its last step can be in doubt. That one
//! may take effect or not, but at a single commit: no snapshot may lack it once an earlier one has had it.

use std::collections::BTreeMap;
use std::fmt::Debug;

use super::model::Model;
use super::{History, Verdict};
use crate::history::{Answer, Change, Promise, Read};
use crate::lane::Lane;
use crate::question::Scope;

#[derive(Default)]
pub struct Steps {
    /// Of versions 1, 2, 3 …
    pub commits: Vec<u64>,
    /// The snapshots that had, and that lacked, the step after those.
    first_with: Option<u64>,
    last_without: Option<u64>,
}

impl Steps {
    pub fn due(&self, snapshot: u64) -> u64 {
        self.commits.partition_point(|&commit| commit <= snapshot) as u64
    }

    pub fn note_with(&mut self, snapshot: u64) {
        self.first_with = Some(self.first_with.map_or(snapshot, |first| first.min(snapshot)));
    }

    pub fn note_without(&mut self, snapshot: u64) {
        self.last_without = self.last_without.max(Some(snapshot));
    }

    pub fn check_doubt(&self, owner: impl Debug, verdict: &mut Verdict) {
        if let (Some(with), Some(without)) = (self.first_with, self.last_without)
            && with <= without
        {
            verdict.broken(
                Promise::Snapshot,
                format!("{owner:?}'s last step is in commit {with} but not in {without}"),
            );
        }
    }
}

pub fn check(history: &History, verdict: &mut Verdict) {
    let mut lanes = BTreeMap::<Lane, Steps>::new();
    for (change, fate) in &history.fates {
        if let Change::Step { lane, .. } = change {
            lanes.entry(*lane).or_default().commits.extend(fate.commit);
        }
    }

    let mut model = Model::default();
    let is_of_lanes = |read: &Read| matches!(read.question.scope(), Scope::One(_) | Scope::All | Scope::Base);
    for (read, answer) in history.answers().filter(|(read, _)| is_of_lanes(read)) {
        if let Err((promise, what)) = check_answer(history, &mut lanes, &mut model, read, answer) {
            verdict.broken(
                promise,
                format!("{:?} at commit {} {what}: {:?}", read.question, answer.commit, read.call),
            );
        }
    }

    for (lane, steps) in lanes {
        steps.check_doubt(lane, verdict);
    }
}

fn check_answer(
    history: &History,
    lanes: &mut BTreeMap<Lane, Steps>,
    model: &mut Model,
    read: &Read,
    answer: &Answer,
) -> Result<(), (Promise, String)> {
    let versions: BTreeMap<Lane, u64> = answer.numbers.iter().map(|&(lane, at)| (Lane(lane), at)).collect();
    let scope = read.question.scope();
    let is_asked = |lane: Lane| scope == Scope::All || scope == Scope::One(lane);
    if versions.len() < answer.numbers.len()
        || versions.keys().any(|&lane| !is_asked(lane) || !lanes.contains_key(&lane))
    {
        return Err((Promise::Exact, format!("has versions to spare, {:?}", answer.numbers)));
    }

    for (&lane, steps) in lanes.iter_mut().filter(|(lane, _)| is_asked(**lane)) {
        let shown = versions.get(&lane).copied().unwrap_or(0);
        let due = steps.due(answer.commit);
        let wrong = |promise| Err((promise, format!("shows {lane:?} at version {shown}, not {due}")));
        let is_last_acknowledged = due == steps.commits.len() as u64;
        if shown < due {
            return wrong(Promise::Durable);
        } else if shown == due {
            if is_last_acknowledged {
                steps.note_without(answer.commit);
            }
            continue;
        }
        match history.fates.get(&Change::Step { lane, version: shown }).map(|fate| fate.possible_from_us) {
            Some(None) => return wrong(Promise::RefusedChangesNothing),
            Some(Some(from_us)) if is_last_acknowledged && from_us <= read.call.end_us => {
                steps.note_with(answer.commit)
            }
            _ => return wrong(Promise::Snapshot),
        }
    }

    let due = model.rows(read.question, &versions);
    if answer.rows == due {
        Ok(())
    } else {
        Err((Promise::Exact, format!("has {:?}, not {due:?}", answer.rows)))
    }
}
