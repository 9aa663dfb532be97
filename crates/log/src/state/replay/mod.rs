//! What an entry does is part of the format. A voter that starts replays its entries, and must come to the state that
//! it had, and that the others have, whichever version of hexad each of them runs.
//!
//! `bca937f.zst` holds 4,000 random entries of every kind in format 12. With them are the answers that the code of that
//! time gave to the records of loads, and a Raft snapshot after every hundred. Never make it again: a record that is to
//! do something else is a new kind of record.

use std::collections::HashSet;
use std::mem::discriminant;

use hexad_stored::{Found, decode_record, encode_record, named, rows};
use raft::prelude::Entry;

use super::State;
use crate::entry::{effect_of, encode_payload};
use crate::loads::LoadOutcome;
use crate::storage::RaftSnapshot;

/// The payload of an entry, its answer if it is a load's, and the file of the Raft snapshot after it.
type Commit = (Vec<u8>, Option<LoadOutcome>, Option<Vec<u8>>);

fn read_snapshot(file: &[u8]) -> RaftSnapshot {
    decode_record(file, "base").and_then(Found::undamaged).unwrap()
}

/// The wording of a reason may change.
fn without_reason(mut outcome: LoadOutcome) -> LoadOutcome {
    if let LoadOutcome::Wait(reason) | LoadOutcome::TooFewZones(reason) | LoadOutcome::Refused(reason) =
        &mut outcome
    {
        reason.clear();
    }
    outcome
}

#[test]
fn old_entries_give_the_answers_and_the_states_that_they_gave_when_they_were_made() {
    let bytes = zstd::decode_all(&include_bytes!("bca937f.zst")[..]).unwrap();
    let commits: Vec<Commit> = rows::decode(&bytes).unwrap();
    let mut state: State = read_snapshot(commits[0].2.as_ref().unwrap()).state;
    let (mut kinds_of_outcome, mut snapshots) = (HashSet::new(), 0);
    for (commit, (payload, old_outcome, old_snapshot)) in (1..).zip(commits).skip(1) {
        // Both the effect and the state go through today's format too, so that it is seen to lose nothing.
        let decode =
            |payload: Vec<u8>| effect_of(&Entry { data: payload.into(), ..Entry::default() }).unwrap();
        let effect = decode(encode_payload(&decode(payload), &[]));

        let outcome = effect.load.clone().map(|record| state.clone().apply_load(commit, record).0);
        kinds_of_outcome.extend(outcome.as_ref().map(discriminant));
        assert_eq!(outcome.map(without_reason), old_outcome.map(without_reason), "commit {commit}");
        state.apply(commit, &effect);

        if let Some(old) = old_snapshot.as_deref().map(read_snapshot) {
            assert!(named::encode(&state) == named::encode(&old.state), "the state after commit {commit}");
            state = read_snapshot(&encode_record(&RaftSnapshot { state, ..old })).state;
            snapshots += 1;
        }
    }
    // That is every kind of outcome.
    assert_eq!((kinds_of_outcome.len(), snapshots), (11, 40));
}
