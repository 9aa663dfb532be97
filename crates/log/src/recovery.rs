//! Giving the log a new start on the disks that are left, while every node is stopped.
//!
//! One survivor becomes the only voter. Its log is kept to its very end, since an entry that was not yet known
//! to be committed here may have been acknowledged elsewhere, and one more entry brings in the new layout. Only
//! entries whose numbers some survivor knows to belong to a later term are dropped.

use std::sync::Arc;

use hexad_model::{Commit, Error, Id, Layout, NodeId, Result};
use hexad_runtime::Disk;
use raft::prelude::Entry;
use serde::{Deserialize, Serialize};

use crate::client::{LAYOUT_FILE, TERM_STARTS_FILE, TermStarts, read_term_starts};
use crate::entry::{Effect, effect_of, encode_payload};
use crate::loads::LoadRecord;
use crate::state::{FOUNDING_COMMIT, LayoutChange, State};
use crate::storage::{
    self, Ballot, Base, FOLDER, Job, Opened, Position, Writer, read_checked, write_checked,
};

/// What one node's folder holds of the log.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Remains {
    entries: Option<Entries>,
    /// The entries that were not known to be committed.
    unsettled: Vec<Position>,
    term_starts: TermStarts,
    /// The layout that its last entry brings in, if [`restart`] wrote that.
    pub restarted_with: Option<Arc<Layout>>,
    /// The layout at the end of its entries, and the one that it saved.
    pub layouts: Vec<Arc<Layout>>,
}

impl Remains {
    /// What this folder can replay, in view of what `all` the survivors have heard.
    pub fn entries<'a>(&self, all: impl Iterator<Item = &'a Self>) -> Option<Entries> {
        let entries = self.entries?;
        let starts: Vec<_> = all.flat_map(|other| &other.term_starts).collect();
        let is_overtaken =
            |it: &Position| starts.iter().any(|&(&term, &first)| it.term < term && it.index >= first);
        let first_dropped = self.unsettled.iter().find(|entry| is_overtaken(entry));
        Some(first_dropped.map_or(entries, |entry| Entries { last: entry.index - 1, ..entries }))
    }
}

/// The commits that a voter can replay.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entries {
    /// The term of its last entry, and that entry's number, even if it is not to be replayed.
    pub end: (u64, Commit),
    pub last: Commit,
    /// A replica must have synced this commit to go on from the log.
    pub trimmed_through: Commit,
}

/// How the log goes on. It is the same for every survivor.
#[derive(Debug, Clone)]
pub struct Restart {
    /// The only voter.
    pub voter: NodeId,
    /// Its entries, if they are kept. If not, the log begins again just before `layout`, without the
    /// idempotency keys.
    pub entries: Option<Entries>,
    /// Its version is the first new commit.
    pub layout: Arc<Layout>,
    /// Ids that some dictionary holds, and that must not be given out again.
    pub used_ids: Vec<Id>,
}

/// It cuts a damaged log at the damage, as a start of the node would.
pub fn inspect(disk: &Disk) -> Result<Remains> {
    let mut remains = Remains {
        entries: None,
        unsettled: Vec::new(),
        term_starts: read_term_starts(disk),
        restarted_with: None,
        layouts: Vec::new(),
    };
    remains.layouts.extend(read_checked(disk, LAYOUT_FILE).unwrap_or_default());
    if let Some((opened, state, last)) = read_through(disk, Commit::MAX)? {
        let trimmed_through = Some(opened.store.base()).filter(|&base| base > FOUNDING_COMMIT).unwrap_or(0);
        remains.entries = Some(Entries { end: (last.term, last.index), last: last.index, trimmed_through });
        let unsettled = opened.store.cached(opened.applied + 1, Commit::MAX, usize::MAX).unwrap_or_default();
        remains.unsettled =
            unsettled.iter().map(|entry| Position { term: entry.term, index: entry.index }).collect();
        let last_entry = opened.store.read(last.index, last.index)?.and_then(|mut entries| entries.pop());
        if let Some(entry) = last_entry
            && let Some(LoadRecord::Expire { idle_since: Commit::MAX }) = effect_of(&entry)?.load
        {
            remains.restarted_with = Some(state.layout.clone());
        }
        remains.layouts.push(state.layout);
    }
    Ok(remains)
}

/// The log, the state at `through` or at its end, and its end.
fn read_through(disk: &Disk, through: Commit) -> Result<Option<(Opened, State, Position)>> {
    if !disk.exists(FOLDER) {
        return Ok(None);
    }
    let mut opened = storage::open(disk, true)?;
    let Some(mut state) = opened.state.take() else { return Ok(None) };
    for entry in opened.store.cached(opened.applied + 1, through, usize::MAX).unwrap_or_default() {
        state.apply(entry.index, &effect_of(&entry)?);
    }
    let last = opened.store.last();
    Ok(Some((opened, state, last)))
}

/// Rewrites one survivor's files. If it is cut short, it can be run again.
pub fn restart(disk: &Disk, node: NodeId, restart: &Restart) -> Result<()> {
    let Restart { voter, entries, layout, used_ids } = restart;
    disk.create_dir("log")?;
    if node != *voter || entries.is_none() {
        disk.remove_dir(FOLDER)?;
        disk.sync_dir("log")?;
    }
    if node == *voter {
        if entries.is_none() {
            disk.create_dir(FOLDER)?;
            let position = Position { term: 1, index: layout.version - 1 };
            Base { position, state: State::founding(&layout.placement) }.write(disk)?;
        }
        append_layout(disk, layout, entries.map_or(layout.version - 1, |entries| entries.end.1), used_ids)?;
    }
    disk.remove(TERM_STARTS_FILE)?;
    write_checked(disk, LAYOUT_FILE, layout)
}

/// It takes the place of any entries from its own number up to `end`.
fn append_layout(disk: &Disk, layout: &Layout, end: Commit, used_ids: &[Id]) -> Result<()> {
    let changed = || Error::Invalid("the commit log has changed since it was inspected".into());
    let (_, state, last) = read_through(disk, Commit::MAX)?.ok_or_else(changed)?;
    if last.index == layout.version && *state.layout == *layout {
        return Ok(());
    } else if !(layout.version - 1..=end).contains(&last.index) {
        return Err(changed());
    }
    let (opened, state, _) = read_through(disk, layout.version - 1)?.ok_or_else(changed)?;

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
    // No other entry does this, so it also marks this one.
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
