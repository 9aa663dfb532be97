//! Fitting slices to a range of buckets other than the shard that they were cut for.
//!
//! The halves of a split follow the log before they are in the placement, and the whole after it has left.

use hexad_model::{Commit, Erasure, HubState, Hubs, Quad, Result, ShardChanges, ShardId, Side};

use crate::entry::Slice;
use crate::record::ShardEvent;

/// One event for each commit. A load's files cannot be cut, so a range that they do not fit gets `None`.
/// Nor can a slice that may have entries of an erased hub.
pub(crate) fn events_for(
    range: ShardId,
    slices: &[Slice],
    hubs: &Hubs,
) -> Result<Option<Vec<(Commit, ShardEvent)>>> {
    let mut events = Vec::new();
    for slices in slices.chunk_by(|a, b| a.commit == b.commit) {
        let commit = slices[0].commit;
        if slices[0].shard == range {
            events.push((commit, slices[0].decode()?));
            continue;
        }
        if commit <= hubs.known_from() && slices.iter().any(|slice| !range.covers(slice.shard)) {
            return Ok(None);
        }
        let (mut fitted, mut erasure) = (ShardChanges::default(), None::<Erasure>);
        for slice in slices {
            let changes = match slice.decode()? {
                ShardEvent::Changes(changes) => changes,
                ShardEvent::Adopt { .. } => return Ok(None),
                ShardEvent::Erase(mut part) => {
                    let ids =
                        std::mem::take(&mut part.ids).into_iter().filter(|id| range.contains(id.bucket()));
                    erasure.get_or_insert(part).ids.extend(ids);
                    continue;
                }
            };
            add_within(range, changes, |quad| hubs.state(quad.object, commit), &mut fitted, slice.shard);
        }
        events.extend(erasure.map(|erasure| (commit, ShardEvent::Erase(erasure))));
        if !fitted.is_empty() {
            events.push((commit, ShardEvent::Changes(fitted)));
        }
    }
    Ok(Some(events))
}

/// Adds what [`ShardChanges::split`] would have given to `range`, out of what it gave to `shard`.
fn add_within(
    range: ShardId,
    changes: ShardChanges,
    state_of: impl Fn(Quad) -> HubState,
    fitted: &mut ShardChanges,
    shard: ShardId,
) {
    for (&id, term) in changes.term_ids.iter().zip(changes.terms.iter()) {
        if range.contains(id.bucket()) {
            fitted.term_ids.push(id);
            fitted.terms.push(term);
        }
    }
    fitted.clears = changes.clears;
    for (entries, is_insert) in [(changes.deletes, false), (changes.inserts, true)] {
        for (side, quad) in entries {
            let is_here = |bucket| range.contains(bucket) && shard.contains(bucket);
            let (has_subject, has_object) = (is_here(quad.subject.bucket()), is_here(quad.object.bucket()));
            let state = state_of(quad);
            let is_with_object = side == Side::Object && state == HubState::Plain;
            if range.covers(shard) || if is_with_object { has_object } else { has_subject } {
                if is_insert { &mut fitted.inserts } else { &mut fitted.deletes }.push((side, quad));
            } else if side == Side::Object && state == HubState::Spreading && has_object {
                fitted.deletes.push((side, quad));
            }
        }
    }
}

#[test]
fn a_slice_from_before_a_hub_was_erased_is_not_cut() {
    let data = crate::entry::encode_payload(
        &Default::default(),
        &[(ShardId::ALL, ShardEvent::Changes(ShardChanges::default()))],
    );
    let ([half, _], mut hubs) = (ShardId::ALL.halves().unwrap(), Hubs::default());
    hubs.erase(&[], 5);
    let fits = |range, index| {
        let entry = raft::prelude::Entry { index, data: data.clone().into(), ..Default::default() };
        events_for(range, &Vec::from_iter(crate::entry::slices_of(&entry, range)), &hubs).unwrap().is_some()
    };
    assert_eq!([fits(half, 5), fits(half, 6), fits(ShardId::ALL, 5)], [false, true, true]);
}
