//! Carrying a copy of a log on past entries that are intact nowhere, but that the stores have synced.
//!
//! Each is replaced by the adoption of a file that no node has, as for a store that is rolled back. So a replica that
//! lacks the commit cannot get past it by replaying, and is copied from one that has it.

use hexad_model::{Commit, History, Layout, Result};
use hexad_runtime::Disk;
use raft::prelude::Entry;

use super::inspect;
use crate::config::SEGMENT_BYTES;
use crate::entry::{Effect, effect_of, encode_payload};
use crate::record::ShardEvent;
use crate::state::FOUNDING_COMMIT;
use crate::storage::{self, Job, Position, Stretch, Writer};

/// Carries the log on with the intact entries in its own files, past each hole that lies within `synced`. The files
/// may be hard links, since none is changed in place. This blocks.
///
/// Gives the commit that every store must have synced to go on from this log, or 0 if it has skipped nothing. A lost
/// entry may have changed the layout. The log then ends before the next such change, with a layout that is older than
/// the stores', and must not be used.
pub fn skip_holes(disk: &Disk, synced: &History) -> Result<Commit> {
    let Some(mut layout) = inspect(disk)?.entries.and_then(|mut entries| entries.layouts.pop()) else {
        return Ok(0);
    };
    let store = storage::open_shared(disk)?.store;
    let (mut end, mut writer, mut needed) = (store.last(), Writer::new(store, SEGMENT_BYTES), 0);
    let held = storage::list_stretches(disk, end.index, true)?;
    let is_synced = |entry: &Position| {
        entry.index == FOUNDING_COMMIT
            || (entry.index <= synced.through() && synced.terms().term_at(entry.index) == Some(entry.term))
    };
    loop {
        for ((), stretch) in storage::continuation(end, held.iter().map(|it| ((), it.clone())).collect()) {
            let job = stretch.parse(&stretch.read(disk)?)?;
            for entry in &job.entries {
                let effect = effect_of(entry)?;
                match effect.layout {
                    Some(change) if change.from_version != layout.version => return Ok(needed),
                    Some(change) => layout = change.apply(&layout).into(),
                    None => {}
                }
                // A load's ids follow from counters that a lost entry may have moved. Only the stores can tell them.
                if needed > 0 && effect.load.is_some() {
                    needed = entry.index;
                }
            }
            writer.run(&job)?;
            end = stretch.end();
        }

        let hole_end =
            held.iter().map(Stretch::before).filter(|it| it.index > end.index).filter(is_synced).min();
        let Some(hole_end) = hole_end.filter(|_| is_synced(&end)) else { return Ok(needed) };
        let stand_in =
            |index| Some(stand_in(Position { term: synced.terms().term_at(index)?, index }, &layout));
        let Some(entries) = (end.index + 1..=hole_end.index).map(stand_in).collect() else {
            return Ok(needed);
        };
        writer.run(&Job { entries, previous_term: end.term, committed: hole_end.index, ..Job::default() })?;
        (end, needed) = (hole_end, hole_end.index);
    }
}

/// The entry that takes the place of a lost one, which may have been a write.
fn stand_in(Position { term, index }: Position, layout: &Layout) -> Entry {
    let adoption = ShardEvent::Adopt { load: index, files: vec!["damaged".into()], cleared_graph: None };
    let events = Vec::from_iter(layout.placement.shards().iter().map(|shard| (shard.id, adoption.clone())));
    let data = encode_payload(&Effect { is_write: true, ..Effect::default() }, &events).into();
    Entry { term, index, data, ..Entry::default() }
}
