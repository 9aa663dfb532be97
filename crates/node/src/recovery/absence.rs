//! Whether the folders at hand can speak for every acknowledged write.
//!
//! A write is acknowledged only after a majority of the voters has noted its commit. An absent majority may have gone on
//! by itself, and may still be doing so behind a cut. Even one absent voter may be alone in having a write, if the folders
//! at hand are old copies. No file at hand can rule either out, so it takes the operator's word.

use std::cmp::max_by_key;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hexad_log::recovery::LogReport;
use hexad_model::{Layout, Member, NodeId};

use super::{Plan, SetAside};
use crate::Identity;

/// Whether a folder still shows every commit that its voter has noted. Damaged entries do not matter here: the note
/// says what they were, and a plan that lacks them has a doubt.
pub(super) fn has_sound_log(identity: &Identity, log: &LogReport) -> bool {
    // A start writes a new note into a folder that is empty or has lost its log, and that says nothing of the old one.
    log.has_note && log.known_committed > 0 && !log.is_refilling && !identity.has_lost_log
}

impl Plan {
    /// The voters whose sound logs are neither among the survivors' nor in `set_aside`.
    ///
    /// `listed` are the machines in the cluster's file. One that the survivors have never heard of may be a voter too,
    /// since their folders may be from before the cluster grew.
    pub fn absent_voters<'a>(&'a self, set_aside: &'a [SetAside], listed: &'a [Member]) -> Vec<&'a Member> {
        let absent = self.attendance(set_aside, listed).into_iter().flat_map(|(absent, _)| absent);
        BTreeMap::from_iter(absent.map(|voter| (voter.id, voter))).into_values().collect()
    }

    /// Those of them that are a majority, if any are.
    pub fn absent_majority<'a>(
        &'a self,
        set_aside: &'a [SetAside],
        listed: &'a [Member],
    ) -> Option<Vec<&'a Member>> {
        let mut counts = self.attendance(set_aside, listed).into_iter();
        counts.find_map(|(absent, at_hand)| (absent.len() > at_hand).then_some(absent))
    }

    /// For each set of voters that may be in force, those that are absent and the number of the others.
    fn attendance<'a>(
        &'a self,
        set_aside: &'a [SetAside],
        listed: &'a [Member],
    ) -> Vec<(Vec<&'a Member>, usize)> {
        let survivors = self.reports.values().map(|report| (&report.identity, &report.log));
        let others = set_aside.iter().map(|folder| (&folder.identity, &folder.log));
        let folders = Vec::from_iter(survivors.chain(others).filter(|it| it.0.epoch == self.recovery.from));
        let sound: BTreeSet<NodeId> = folders
            .iter()
            .filter(|(identity, log)| has_sound_log(identity, log))
            .map(|it| it.0.node)
            .collect();

        // The votes may have moved since the survivors last heard.
        let layouts = folders.iter().flat_map(|(_, log)| log.layouts_known_committed());
        let committed = layouts.fold(&self.last_layout, |a, b| max_by_key(a, b, |layout| layout.version));
        // A later change may be committed too, though no log here has noted that. If half of the voters are at hand,
        // one of them has its entry.
        let of_entries =
            folders.iter().flat_map(|(_, log)| &log.entries).flat_map(|entries| &entries.layouts);
        let later = of_entries.map(Arc::as_ref).filter(|layout| layout.version > committed.version);

        let count = |layout: &'a Layout| {
            let is_unknown = |machine: &&Member| {
                layout.placement.member(machine.id).is_none()
                    && !layout.retired.contains(&machine.id)
                    && !folders.iter().any(|(identity, _)| identity.given_up.contains(&machine.id))
            };
            let at_hand = layout.placement.voters().filter(|voter| sound.contains(&voter.id)).count();
            let voters = layout.placement.voters().chain(listed.iter().filter(is_unknown));
            let absent = Vec::from_iter(voters.filter(|voter| !sound.contains(&voter.id)));
            (absent, at_hand)
        };
        [committed].into_iter().chain(later).map(count).collect()
    }

    /// The machines that the plan gives up, at each address where they may still run. The file that has `listed` them may
    /// be older than the survivors' layout. But if this `is_copy`, as in a drill, the layout has the original's addresses.
    pub fn given_up<'a>(&'a self, listed: &'a [Member], is_copy: bool) -> Vec<&'a Member> {
        let others =
            self.last_layout.placement.members().iter().filter(|it| !is_copy && !is_listed(it, listed));
        listed.iter().chain(others).filter(|it| !self.survivors().contains(&it.id)).collect()
    }

    /// Where the survivors themselves still run, if these folders are copies. A copy has no address in common with its
    /// original. That alone shows nothing, since every machine may have moved.
    pub fn possible_originals(&self, listed: &[Member]) -> Vec<&Member> {
        let members = self.last_layout.placement.members();
        let is_apart = !members.iter().any(|it| is_listed(it, listed));
        members.iter().filter(|it| is_apart && self.survivors().contains(&it.id)).collect()
    }

    /// Whether `folder` is the one that its node has used in the survivors' epoch, and its log is no longer sound.
    pub fn has_lost_its_log(&self, folder: &SetAside) -> bool {
        let SetAside { identity, log, .. } = folder;
        identity.epoch == self.recovery.from
            && (identity.has_lost_log || (identity.has_joined && !log.has_note))
    }
}

fn is_listed(member: &Member, listed: &[Member]) -> bool {
    listed.iter().any(|it| it.id == member.id && it.http == member.http)
}
