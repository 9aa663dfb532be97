//! Going on from the intact entries of logs that are damaged.
//!
//! A store needs only the entries after the last that it has synced. So it does not matter if an earlier entry or the
//! Raft snapshot is lost, nor whose folder an entry is in. The recovery replays such entries into the stores itself, and
//! the log begins again after them. What the lost part did to the log's own state is known from elsewhere: a node saves
//! the layout before any of its stores syncs a change of it, and the ids in use are in the dictionaries.

use std::collections::BTreeMap;

use hexad_log::recovery::{Chain, Entries, LogReport};
use hexad_model::{Commit, Fork, History, Id, Layout, NodeId};

use super::Report;
use super::history::Committed;
use super::holders::Bridge;
use crate::membership::FOUNDING_VERSION;

/// The chains of intact entries that follow on from some store. Each has the layouts that it makes after `layout`, which
/// is the newest that is known to be committed. Unless some log is damaged, they are only those that a Raft snapshot has
/// cut off.
pub(super) fn salvaged_logs(
    reports: &BTreeMap<NodeId, Report>,
    histories: &[Committed<'_>],
    layout: &Layout,
) -> Vec<Entries> {
    let is_any_damaged = reports.values().any(|report| is_damaged(&report.log));
    let gap_end = reports.values().filter_map(|report| end_of_gap(&report.log)).max();
    if !is_any_damaged && gap_end.is_none() {
        return Vec::new();
    }
    let mut histories = Vec::from_iter(histories.iter().map(|it| History::new(it.terms, it.through)));
    histories.extend(reports.values().map(|report| report.log.saved_history.clone()));
    let chains = Chain::all_of(reports.values().flat_map(|report| &report.log.intact.pieces));
    let logs = chains.into_iter().filter_map(|chain| salvage(chain, reports, &histories, layout));
    logs.filter(|log| is_any_damaged || Some(log.last) < gap_end).collect()
}

/// The commit of its Raft snapshot, if it has earlier entries that do not lead up to that.
fn end_of_gap(log: &LogReport) -> Option<Commit> {
    let (start, pieces) = (log.entries.as_ref()?.trimmed_through, &log.intact.pieces);
    let begin = log.entries.as_ref()?.terms.term_at(start);
    let is_bridged = pieces.iter().any(|it| Some(it.term) == begin && (it.first..=it.last).contains(&start));
    (!is_bridged && pieces.iter().any(|piece| piece.first <= start)).then_some(start)
}

fn is_damaged(log: &LogReport) -> bool {
    let end = log.entries.as_ref().map_or((0, 0), Entries::end);
    !log.damage.is_empty() || log.intact.pieces.iter().any(|piece| (piece.term, piece.last) > end)
}

fn salvage(
    mut chain: Chain,
    reports: &BTreeMap<NodeId, Report>,
    histories: &[History],
    layout: &Layout,
) -> Option<Entries> {
    let start = chain.entries.trimmed_through;
    for history in histories {
        let own = History::new(&chain.entries.terms, chain.entries.last).since(start + 1);
        if let Err(Fork(at)) = own.agrees_with(history) {
            if at <= chain.entries.committed.max(start + 1) {
                return None;
            }
            chain.truncate(at - 1);
        }
    }
    // A store that has one of its commits, or the one before, shows that all which led up to the chain was committed.
    let stores = reports.values().flat_map(|report| &report.stores);
    let witnesses = stores.filter(|store| {
        let shared = store.durable.min(chain.entries.last);
        store.durable >= start && store.lineage.terms.term_at(shared) == chain.entries.terms.term_at(shared)
    });
    let witness = witnesses.map(|store| &store.lineage).min_by_key(|lineage| lineage.layout_version);
    let (mut terms, newest_layout) = match witness {
        _ if start == 0 => Default::default(),
        Some(lineage) => (lineage.terms.slice(0, start), lineage.layout_version.min(start)),
        None => return None,
    };
    let layouts = chain.layouts_after(layout, newest_layout)?;
    terms.extend(&chain.entries.terms);
    Some(Entries { committed: chain.entries.committed.max(start), terms, layouts, ..chain.entries })
}

/// Where the commits of a salvaged log from `after` on and up to `through` are, in order, if they are intact anywhere.
/// The folder of `node` comes first, since nobody has to bring it.
pub(super) fn bridges(
    reports: &BTreeMap<NodeId, Report>,
    log: &Entries,
    node: NodeId,
    after: Commit,
    through: Commit,
) -> Vec<Bridge> {
    let mut held = Vec::new();
    for (&voter, report) in reports {
        for piece in &report.log.intact.pieces {
            let is_kept = |commit: &Commit| log.terms.term_at(*commit) == Some(piece.term);
            let mut kept = (piece.first..=piece.last.min(through)).filter(is_kept);
            let first = kept.next();
            held.extend(first.map(|first| (voter, first, kept.next_back().unwrap_or(first))));
        }
    }
    let (mut bridges, mut next) = (Vec::new(), after.max(FOUNDING_VERSION) + 1);
    loop {
        let ahead = held.iter().filter(|&&(_, _, last)| last >= next);
        let best =
            ahead.min_by_key(|&&(voter, first, last)| (first.max(next), voter != node, Commit::MAX - last));
        let Some(&(voter, first, last)) = best else { return bridges };
        bridges.push(Bridge::new(voter, first.max(next)..=last, &log.terms));
        next = last + 1;
    }
}

/// The ids that replaying a salvaged log may add to the dictionaries. Those of a bulk load are not in its entries.
pub(super) fn new_ids(reports: &BTreeMap<NodeId, Report>, log: &Entries) -> Vec<Id> {
    let mut ids = Vec::new();
    for report in reports.values() {
        ids.extend(&report.log.intact.highest_ids);
        for ((load, shard, file), highest_ids) in &report.staged_ids {
            let mut adoptions = log.adoptions.iter();
            if adoptions.any(|it| (it.load, it.shard) == (*load, *shard) && it.files.contains(file)) {
                ids.extend(highest_ids);
            }
        }
    }
    ids
}

/// Where a log that begins again gets the idempotency keys from.
#[derive(Debug, Clone, Default)]
pub(super) struct KeySources {
    /// The voter's own log gives those up to this commit, unless that is 0.
    pub own_through: Commit,
    pub bridges: Vec<Bridge>,
    /// Whether no commit is left out.
    pub is_complete: bool,
}

impl KeySources {
    /// For a log on `voter` that goes on from `commit` of a salvaged one.
    pub fn new(reports: &BTreeMap<NodeId, Report>, log: &Entries, voter: NodeId, commit: Commit) -> Self {
        let own = reports[&voter].log.entries.as_ref().filter(|own| own.trimmed_through <= commit);
        let own_through = own.map_or(0, |own| own.committed.min(commit));
        let bridges = bridges(reports, log, voter, own_through, commit);
        let found: usize = bridges.iter().map(|bridge| bridge.commits.clone().count()).sum();
        Self { own_through, is_complete: own_through.max(FOUNDING_VERSION) + found as u64 == commit, bridges }
    }
}
