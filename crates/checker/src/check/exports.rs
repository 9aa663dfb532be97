//! An export must be the generated graph plus the text of every write of the main job up to its commit.
//!
//! The job inserts no triple twice and deletes only what is there, so digests can simply be added up. If it ever
//! did otherwise, this check would fail, not pass.

use std::collections::BTreeMap;

use super::{History, Verdict};
use crate::history::{Change, Digest, Event, Promise};
use crate::question::Question;

pub fn check(history: &History, events: &[Event], verdict: &mut Verdict) {
    let mut effects = BTreeMap::new();
    for event in events {
        if let &Event::Effect { key, deleted, inserted } = event {
            let commit = history.fates.get(&Change::Job { key }).and_then(|fate| fate.commit);
            effects.insert(key, (commit, deleted, inserted));
        }
    }

    let last_commit = effects.values().filter_map(|effect| effect.0).max();
    for (read, answer) in history.answers().filter(|(read, _)| read.question == Question::Export) {
        let (mut found, mut due) = (answer.rows, Digest::default());
        for &(commit, deleted, inserted) in effects.values() {
            if commit.is_some_and(|commit| commit <= answer.commit) {
                found.merge(deleted);
                due.merge(inserted);
            }
        }
        if found != due {
            let promise = if found.count < due.count { Promise::Durable } else { Promise::Exact };
            let surplus = found.count as i64 - due.count as i64;
            let evidence = format!("the export of commit {} differs, by {surplus:+} triples", answer.commit);
            verdict.broken(promise, format!("{evidence}: {:?}", read.call));
        }
    }
    let mut final_exports = 0;
    for (read, answer) in history.served().filter(|(read, _)| read.question == Question::Export) {
        final_exports += usize::from(Some(answer.commit) >= last_commit);
        verdict.notes.push(format!("node {} exported {} triples", read.call.node, answer.rows.count));
    }
    if final_exports == 0 && !effects.is_empty() {
        verdict.broken(Promise::Evidence, "the main job's graph was not read after its last write".into());
    }
}
