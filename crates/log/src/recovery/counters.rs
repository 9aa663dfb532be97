//! Which ids had been given out by some commit. A dictionary that has a term for each of them has lost none.

use hexad_model::{Commit, History, Result, ShardId};
use hexad_runtime::Disk;

use crate::entry::effect_of;
use crate::loads::ShardCounters;
use crate::state::State;
use crate::storage::{Scan, ScanOptions, Scanned};

/// A shard's counters after the last commit of `history`, from a log in one of `folders`. This blocks.
///
/// The ids below them are all that a store with that history can need, and none of them gets its term later. It gives
/// `None` if that is not certain.
pub fn counters_after(folders: &[Disk], shard: ShardId, history: &History) -> Result<Option<ShardCounters>> {
    let (commit, mut counters) = (history.through(), None);
    for disk in folders {
        let (mut state, mut has_unlogged_terms) = (None::<State>, false);
        let options = ScanOptions { is_unreadable_damaged: false, through: Commit::MAX };
        Scan::run(&disk.read_only(), options, |scanned| {
            match (scanned, &mut state) {
                (Scanned::Snapshot(snapshot), state) => *state = Some(snapshot.state.clone()),
                (Scanned::Entry(entry), Some(state)) if entry.index <= commit => {
                    state.apply_entry(entry, &effect_of(entry)?);
                }
                // A recovery lists the ids that dictionaries have from commits which it dropped. This store may have been
                // one of those, and later writes may use them.
                (Scanned::Entry(entry), _) => {
                    let effect = effect_of(entry)?;
                    has_unlogged_terms |= effect.layout.is_some() && !effect.new_ids.is_empty();
                }
                (Scanned::Applied { .. }, _) => {}
            }
            Ok(())
        })?;
        if has_unlogged_terms {
            return Ok(None);
        }
        // The Raft snapshot of a log that began again has neither counters nor a history, so it is passed over here.
        let is_at_commit = |state: &State| {
            commit > 0
                && (state.history.through(), state.history.last_term()) == (commit, history.last_term())
        };
        // An open load may have ids whose terms come later, and a write may give one of those terms another id first.
        if let Some(state) = state.filter(|state| is_at_commit(state) && state.layout.loads.is_empty()) {
            counters = Some(ShardCounters::new(shard, |kind, bucket| state.counters.get(kind, bucket)));
        }
    }
    Ok(counters)
}
