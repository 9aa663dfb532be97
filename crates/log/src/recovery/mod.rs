//! The commit log's part in a disaster recovery: reporting what a folder holds, and giving the log a new start.
//!
//! One survivor becomes the only voter. It keeps its entries as far as the plan says, and one more entry brings in
//! the new layout. If the logs are too damaged for that, their intact [entries](Frames) are [chained](Chain), and the
//! log [begins again](NewBase).

mod chains;
mod frames;
mod new_base;

use std::sync::Arc;

use hexad_model::{
    BUCKETS, Commit, Error, History, Id, Layout, NodeId, Placement, RaftTerms, Result, ShardId,
};
use hexad_runtime::Disk;
use raft::prelude::Entry;
use serde::{Deserialize, Serialize};

pub use self::chains::Chain;
pub use self::frames::{Frames, Intact, Piece};
pub use self::new_base::NewBase;
use crate::client::SavedLayout;
use crate::entry::{Effect, effect_of, encode_payload, slices_of};
use crate::incarnation;
use crate::loads::{LoadId, LoadRecord};
use crate::record::ShardEvent;
use crate::state::{FOUNDING_COMMIT, LayoutChange};
use crate::storage::{self, HardState, Job, RaftSnapshot, Scan, ScanOptions, Scanned, Writer};

/// The folder, within a node's, that holds all of the log's files.
pub const FOLDER: &str = "log";
/// The folder that holds a voter's entries.
pub const VOTER_FOLDER: &str = storage::FOLDER;

/// What one node's folder holds of the log.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogReport {
    /// `None` unless the node is a voter whose Raft snapshot is intact.
    pub entries: Option<Entries>,
    /// The highest Raft term that the voter has taken part in.
    pub term: u64,
    /// The last commit that the folder shows to have been made, even if it no longer holds it.
    pub known_committed: Commit,
    /// Its own entries up to this one are shown to be committed.
    pub confirmed: Commit,
    /// The entries up to this one may have been noted as committed, in a record that was lost to damage.
    pub doubted: Commit,
    /// Layouts that are known to be committed.
    pub layouts: Vec<Arc<Layout>>,
    /// The history that led to the layout which the node has saved.
    pub saved_history: History,
    /// The files of entries that are damaged.
    pub damage: Vec<String>,
    /// All entries that are intact, even those that damage has cut off from `entries`.
    pub intact: Intact,
    /// The term and the number of the last entry that the voter can have acknowledged, unless damage hides that too.
    pub acknowledged_at_most: Option<(u64, Commit)>,
    /// Whether there is a note of how far the log went, which lacks no more than a crash can take from it.
    pub has_note: bool,
    /// Whether the log's other files show that the node has never run a voter, and so has no note to lose.
    pub has_never_voted: bool,
    /// Whether the node has discarded its log on losing its vote, and has not begun another. It has no note to lose either.
    pub has_discarded_log: bool,
    /// Whether the voter has replaced a lost disk, and has yet to fetch all that this may have held.
    pub is_refilling: bool,
}

/// The entries that a voter can replay.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entries {
    /// A replica must have synced this commit to go on from the log.
    pub trimmed_through: Commit,
    /// The entries after this one may never have been committed.
    pub committed: Commit,
    pub last: Commit,
    pub terms: RaftTerms,
    /// Oldest first: those in which a bulk load was open, the one at `committed`, and those of the later entries.
    pub layouts: Vec<Arc<Layout>>,
    pub adoptions: Vec<Adoption>,
}

/// A commit of a bulk load. A replica can replay it only if it has these staged files.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Adoption {
    pub commit: Commit,
    pub load: LoadId,
    pub shard: ShardId,
    pub files: Vec<String>,
}

/// How the log goes on. It is the same for every survivor.
#[derive(Debug, Clone)]
pub struct Restart {
    /// The only voter.
    pub voter: NodeId,
    /// Whether its entries before `layout` are kept. If not, the log begins again from a [`NewBase`].
    pub keeps_entries: bool,
    /// The Raft term of the first new commit. It is higher than any that a survivor knows of.
    pub term: u64,
    /// The Raft term of the last commit that is kept.
    pub previous_term: u64,
    /// The placement that the cluster was founded with.
    pub founding: Arc<Placement>,
    /// Its version is the first new commit.
    pub layout: Arc<Layout>,
    /// Ids that some dictionary holds, and that must not be given out again.
    pub used_ids: Vec<Id>,
    /// The shards whose stores are rolled back or have their hubs spread, in order. Those stores must skip the first new commit.
    pub rewritten: Vec<ShardId>,
}

/// Reads and checks all of the log's files, and changes nothing. This blocks.
pub fn inspect(disk: &Disk) -> Result<LogReport> {
    let disk = &disk.read_only();
    let (mut entries, mut layouts) = (Entries::default(), Vec::new());
    let options = ScanOptions { is_unreadable_damaged: false, through: Commit::MAX };
    let scan = Scan::run(disk, options, |scanned| {
        match scanned {
            Scanned::Snapshot(RaftSnapshot { position, state }) => {
                entries.trimmed_through = if position.index > FOUNDING_COMMIT { position.index } else { 0 };
                entries.last = position.index;
                entries.terms.clone_from(state.history.terms());
                entries.keep_if_loading(&state.layout);
                layouts.push(state.layout.clone());
            }
            Scanned::Entry(entry) => entries.push(entry)?,
            Scanned::Applied { state, .. } => entries.keep_if_loading(&state.layout),
        }
        Ok(())
    })?;

    if let Some(state) = &scan.state {
        entries.committed = scan.applied;
        entries.layouts.push(state.layout.clone());
        for entry in scan.uncommitted() {
            let before = entries.layouts.last().expect("there is one at `committed`");
            let layout = effect_of(entry)?.layout.map(|change| Arc::new(change.apply(before)));
            entries.layouts.extend(layout);
        }
    }
    let saved = match SavedLayout::read(disk) {
        // Every node has a copy, and a plan is refused unless it has a layout that is new enough.
        Err(Error::Corrupt(_)) => None,
        saved => saved?,
    };
    let (layout, saved_history) = saved.map(|saved| (saved.layout, saved.history)).unzip();
    layouts.extend(layout);
    let frames = Frames::find(disk)?;
    let intact = frames.summarize()?;
    // A note that a start has written in place of a lost one says no more than that did.
    let is_noted = scan.is_ballot_intact() && !scan.has_lost_witness() && scan.note.is_intact();
    // The record may have said that the last entries are committed, and here no other voter may be left to say so.
    let doubted = scan.doubted.max(if scan.note.is_last_record_cut() { entries.last } else { 0 });
    // A recovery leaves out entries that no note calls committed. It must not do that unasked on the word of a copy.
    let confirmed = (scan.history().last_term(), scan.confirmed);
    let is_witnessed = scan.unwitnessed().is_none()
        && (scan.is_all_confirmed()
            || storage::unwitnessed::list(disk)?.iter().all(|last| (last.term, last.index) <= confirmed));
    let has_log_files = disk.list(VOTER_FOLDER)?.iter().any(|name| !name.ends_with(".tmp"));
    // A voter saves its incarnation before it counts towards any quorum.
    let has_voter_files = has_log_files || disk.exists(incarnation::FILE)?;
    let synced_max = scan.synced_max();
    // A start has since made the files look sound.
    let is_end_unknown = synced_max.index > scan.synced.index.max(scan.hard_state.lost_through);
    let unknown_end = (is_end_unknown && !scan.has_lost_witness() && scan.damage.is_empty()).then(|| {
        format!("damage to the commit log and its note may have taken entries after {}", entries.last)
    });
    let refilled_at = scan.hard_state.stand_in_until;
    Ok(LogReport {
        is_refilling: entries.end() < (refilled_at.term, refilled_at.index),
        has_never_voted: saved_history.is_some() && !has_voter_files,
        has_discarded_log: disk.exists(storage::DISCARDED_FOLDER)? && !has_log_files,
        has_note: is_witnessed && (is_noted || (!scan.has_lost_witness() && scan.fits_unfinished_note())),
        entries: scan.state.is_some().then_some(entries),
        term: intact.pieces.iter().map(|piece| piece.term).fold(scan.hard_state.term, u64::max),
        known_committed: scan.known_committed.max(scan.hard_state.lost_through),
        confirmed: scan.confirmed,
        doubted,
        layouts,
        saved_history: saved_history.unwrap_or_default(),
        damage: scan.damage.into_iter().chain(unknown_end).chain(frames.unreadable).collect(),
        intact,
        acknowledged_at_most: is_noted.then_some((synced_max.term, synced_max.index)),
    })
}

/// The commits in a folder's log after which fewer than two zones were whole. No zone need be able to recover those
/// alone, so the simulation asks for this before it judges one. This blocks.
pub fn commits_without_two_whole_zones(disk: &Disk) -> Result<Vec<Commit>> {
    let mut commits = Vec::new();
    let options = ScanOptions { is_unreadable_damaged: false, through: Commit::MAX };
    Scan::run(&disk.read_only(), options, |scanned| {
        if let Scanned::Applied { state, .. } = scanned
            && state.zones.iter().filter(|(_, zone)| zone.is_whole()).count() < 2
        {
            commits.push(state.history.through());
        }
        Ok(())
    })?;
    Ok(commits)
}

impl LogReport {
    /// Those that the folder has saved, and those of its committed entries.
    pub fn layouts_known_committed(&self) -> impl Iterator<Item = &Layout> {
        let of_entries = self
            .entries
            .iter()
            .flat_map(|entries| entries.layouts.iter().filter(|layout| layout.version <= entries.committed));
        self.layouts.iter().chain(of_entries).map(Arc::as_ref)
    }
}

impl Adoption {
    /// One for each shard that adopts files in `entry`.
    fn all_in(entry: &Entry) -> Result<Vec<Self>> {
        let mut adoptions = Vec::new();
        for slice in slices_of(entry, ShardId { start: 0, end: BUCKETS as u16 }) {
            if let ShardEvent::Adopt { load, files, .. } = slice.decode()? {
                adoptions.push(Self { commit: entry.index, load, shard: slice.shard, files });
            }
        }
        Ok(adoptions)
    }
}

impl Entries {
    /// The term and the number of the last one.
    pub fn end(&self) -> (u64, Commit) {
        (self.terms.term_at(self.last).unwrap_or(0), self.last)
    }

    /// A recovery may have to stop just before a bulk load, and then needs the layout of that moment.
    fn keep_if_loading(&mut self, layout: &Arc<Layout>) {
        if !layout.loads.is_empty() && self.layouts.last().is_none_or(|last| last.version < layout.version) {
            self.layouts.push(layout.clone());
        }
    }

    fn push(&mut self, entry: &Entry) -> Result<()> {
        self.last = entry.index;
        self.terms.push(entry.index, entry.term);
        self.adoptions.extend(Adoption::all_in(entry)?);
        Ok(())
    }
}

/// Writes one survivor's new log into a folder that no node uses yet. This blocks.
///
/// The voter's folder must hold its [`VOTER_FOLDER`] already, with its entries or a [`NewBase`]. Those files may be hard
/// links, since none is changed in place.
pub fn restart(disk: &Disk, node: NodeId, restart: &Restart) -> Result<()> {
    disk.create_dir(FOLDER)?;
    if node == restart.voter {
        append_layout(disk, restart)?;
    }
    let mut history = History::default();
    history.push(restart.layout.version, restart.term);
    SavedLayout { layout: restart.layout.clone(), history }.write(disk)
}

/// The new layout takes the place of all entries from its own number on.
fn append_layout(disk: &Disk, restart: &Restart) -> Result<()> {
    let Restart { term, layout, used_ids, rewritten, .. } = restart;
    let opened = storage::open_through(disk, layout.version - 1)?;
    let mut state = opened
        .state
        .filter(|_| opened.store.last().index == layout.version - 1)
        .ok_or_else(|| Error::Invalid("the commit log has changed since it was inspected".into()))?;
    for entry in opened.store.cached(opened.applied + 1, Commit::MAX, usize::MAX).unwrap_or_default() {
        state.apply(entry.index, &effect_of(&entry)?);
    }

    let is_new =
        |id: &Id| id.kind().is_some_and(|kind| id.counter() >= state.counters.get(kind, id.bucket()));
    let mut new_ids: Vec<Id> = used_ids.iter().copied().filter(is_new).collect();
    new_ids.sort_unstable();
    // The layout of a new base has the founding's version, so the change must fit the founding's own layout too.
    let old = if restart.keeps_entries { &state.layout.placement } else { &restart.founding };
    let Layout {
        version,
        placement,
        hubs,
        loads,
        tokens,
        awaits_second_zone,
        retired,
        access,
        timeline,
        format,
        bands,
        prefixes,
        purge,
        revoked,
        is_protected,
    } = Layout::clone(layout);
    let change = LayoutChange::new(&state.layout, version)
        .with_placement(old, &placement)
        .awaiting_second_zone(awaits_second_zone)
        .with_retired(retired)
        .with_hubs(hubs.iter().collect())
        .with_all_hubs((hubs.known_from() > 0).then_some(hubs))
        .with_timeline(timeline)
        .with_access(access)
        .with_prefixes((format >= hexad_model::Format::V14).then_some(prefixes))
        .with_purge(purge)
        .with_format(format)
        .with_bands(bands)
        .with_revoked(revoked.ids())
        .protecting(is_protected)
        .with_loads(loads);
    let names = state.layout.tokens.keys().chain(tokens.keys());
    let change = names.fold(change, |change, name| change.with_token(name, tokens.get(name).cloned()));
    let abort_loads = LoadRecord::Expire { idle_since: Commit::MAX };
    // Trimming was allowed on the word of replicas that are now lost, and the survivors may be further behind.
    let trimmable = Some(0);
    let effect =
        Effect { new_ids, layout: Some(change), load: Some(abort_loads), trimmable, ..Effect::default() };

    // The other replicas are to copy a store that is rewritten. So that is recorded as the adoption of a file that no node
    // has, and a replica that gets to it by replaying is copied from a peer instead.
    let adoption =
        ShardEvent::Adopt { load: layout.version, files: vec!["rolledback".into()], clears: Vec::new() };
    let events: Vec<_> = rewritten.iter().map(|&shard| (shard, adoption.clone())).collect();
    let data = encode_payload(&effect, &events).into();
    let previous_term = opened.store.last().term;
    Writer::new(opened.store, u64::MAX).run(&Job {
        previous_term,
        hard_state: Some(HardState { term: *term, ..HardState::default() }),
        entries: vec![Entry { term: *term, index: layout.version, data, ..Entry::default() }],
        committed: layout.version,
        ..Job::default()
    })
}
