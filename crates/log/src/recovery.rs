//! Giving the log a new start on the disks that are left, while every node is stopped.
//!
//! One survivor becomes the only voter. Its log is kept to its very end, since an entry that was not yet known
//! to be committed here may have been acknowledged elsewhere, and one more entry brings in the new layout.

use std::sync::Arc;

use hexad_model::{Commit, Error, Id, Layout, NodeId, Result};
use hexad_runtime::Disk;
use raft::prelude::Entry;
use serde::{Deserialize, Serialize};

use crate::client::LAYOUT_FILE;
use crate::entry::{Effect, effect_of, encode_payload};
use crate::loads::LoadRecord;
use crate::state::{FOUNDING_COMMIT, LayoutChange, State};
use crate::storage::{
    self, Ballot, Base, FOLDER, Job, Opened, Position, Writer, read_checked, write_checked,
};

/// What one node's folder holds of the log.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Remains {
    pub entries: Option<Entries>,
    /// The layout at the end of its entries, and the one that it saved.
    pub layouts: Vec<Arc<Layout>>,
}

/// The commits that a voter can replay.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entries {
    pub last_term: u64,
    pub last: Commit,
    /// A replica must have synced this commit to go on from the log.
    pub trimmed_through: Commit,
}

/// How the log goes on. It is the same for every survivor.
#[derive(Debug, Clone)]
pub struct Restart {
    /// The only voter.
    pub voter: NodeId,
    /// Whether its entries are kept. If not, the log begins again just before `layout`, without the
    /// idempotency keys.
    pub keeps_entries: bool,
    /// Its version is the first new commit.
    pub layout: Arc<Layout>,
    /// Ids that some dictionary holds, and that must not be given out again.
    pub used_ids: Vec<Id>,
}

/// It cuts a damaged log at the damage, as a start of the node would.
pub fn inspect(disk: &Disk) -> Result<Remains> {
    let mut remains = Remains { entries: None, layouts: Vec::new() };
    remains.layouts.extend(read_checked(disk, LAYOUT_FILE).unwrap_or_default());
    if let Some((opened, state, last)) = read_to_end(disk)? {
        let trimmed_through = Some(opened.store.base()).filter(|&base| base > FOUNDING_COMMIT).unwrap_or(0);
        remains.entries = Some(Entries { last_term: last.term, last: last.index, trimmed_through });
        remains.layouts.push(state.layout);
    }
    Ok(remains)
}

fn read_to_end(disk: &Disk) -> Result<Option<(Opened, State, Position)>> {
    if !disk.exists(FOLDER) {
        return Ok(None);
    }
    let mut opened = storage::open(disk, true)?;
    let Some(mut state) = opened.state.take() else { return Ok(None) };
    for entry in opened.store.cached(opened.applied + 1, Commit::MAX, usize::MAX).unwrap_or_default() {
        state.apply(entry.index, &effect_of(&entry)?);
    }
    let last = opened.store.last();
    Ok(Some((opened, state, last)))
}

/// Rewrites one survivor's files. If it is cut short, it can be run again.
pub fn restart(disk: &Disk, node: NodeId, restart: &Restart) -> Result<()> {
    let Restart { voter, keeps_entries, layout, used_ids } = restart;
    disk.create_dir("log")?;
    if node != *voter || !keeps_entries {
        disk.remove_dir(FOLDER)?;
        disk.sync_dir("log")?;
    }
    if node == *voter {
        if !keeps_entries {
            disk.create_dir(FOLDER)?;
            let position = Position { term: 1, index: layout.version - 1 };
            Base { position, state: State::founding(&layout.placement) }.write(disk)?;
        }
        append_layout(disk, layout, used_ids)?;
    }
    write_checked(disk, LAYOUT_FILE, layout)
}

fn append_layout(disk: &Disk, layout: &Layout, used_ids: &[Id]) -> Result<()> {
    let changed = || Error::Invalid("the commit log has changed since it was inspected".into());
    let (opened, state, last) = read_to_end(disk)?.ok_or_else(changed)?;
    if last.index == layout.version && *state.layout == *layout {
        return Ok(());
    } else if last.index + 1 != layout.version {
        return Err(changed());
    }

    let is_new =
        |id: &Id| id.kind().is_some_and(|kind| id.counter() >= state.counters.get(kind, id.bucket()));
    let mut new_ids: Vec<Id> = used_ids.iter().copied().filter(is_new).collect();
    new_ids.sort_unstable();
    let change = LayoutChange::new(&state.layout, layout.version)
        .with_placement(&state.layout.placement, &layout.placement)
        .with_hubs(layout.hubs.iter().collect())
        .with_loads(Vec::new());
    let names = state.layout.tokens.keys().chain(layout.tokens.keys());
    let change = names.fold(change, |change, name| change.with_token(name, layout.tokens.get(name).cloned()));
    let abort_loads = LoadRecord::Expire { idle_since: Commit::MAX };
    let effect = Effect { new_ids, layout: Some(change), load: Some(abort_loads), ..Effect::default() };

    let term = opened.ballot.term + 1;
    let data = encode_payload(&effect, &[]).into();
    Writer::new(opened.store, u64::MAX).run(&Job {
        ballot: Some(Ballot { term, ..Ballot::default() }),
        entries: vec![Entry { term, index: layout.version, data, ..Entry::default() }],
        committed: layout.version,
        ..Job::default()
    })
}
