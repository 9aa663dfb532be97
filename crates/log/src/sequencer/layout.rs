//! Records that change the layout: placements, hubs, bulk loads, tokens, bands and the format.
//!
//! Splits, spreading hubs and loads each move entries by rules that assume the others stand still, so each
//! is refused while another is under way.

use std::collections::BTreeSet;
use std::sync::Arc;

use hexad_model::{
    AccessPolicy, Band, Bands, Commit, Format, Hub, Id, NodeId, PREFIX_BYTES_MAX, PREFIXES_BYTES_MAX,
    Placement, Prefixes, RandomId, TOKEN_RULES_BYTES_MAX, TOKENS_MAX, Timeline, Token, TokenId,
};

use super::{Draft, Proposal, Sequencer, Verdict, VoterChange};
use crate::record::Outcome;
use crate::state::{LayoutChange, voters, voters_of};

fn refuse<T>(reason: impl Into<String>) -> Result<T, Outcome> {
    Err(Outcome::Refused(reason.into()))
}

impl Sequencer {
    pub(super) fn set_placement(&mut self, based_on: Commit, new: &Placement, draft: &mut Draft) -> Verdict {
        let layout = &self.state.layout;
        if based_on != layout.version || self.state.heir.is_some() {
            return refuse(format!("the layout has changed since version {based_on}"));
        }
        self.check_shards(new)?;
        check_voters(&layout.placement, new)?;

        let (before, after) = (voters(layout), voters_of(new));
        let added: Vec<NodeId> = after.iter().copied().filter(|node| !before.contains(node)).collect();
        let removed: Vec<NodeId> = before.iter().copied().filter(|node| !after.contains(node)).collect();
        // A swap starts with the removal. The voter that goes is usually dead, and the heir has no log yet,
        // so counting both at once would leave no majority that can write.
        (draft.voter_change, draft.effect.heir) = match (&*removed, &*added) {
            ([], []) => (None, None),
            ([], &[node]) => (Some(VoterChange::Add(node)), None),
            (&[node], []) => (Some(VoterChange::Remove(node)), None),
            (&[node], &[heir]) if before.len() > 1 => (Some(VoterChange::Remove(node)), Some(heir)),
            _ => return refuse("voters change one at a time, and the last cannot be swapped"),
        };
        let without_heir = draft.effect.heir.map(|heir| with_vote(new, heir, false));
        let new = without_heir.as_ref().unwrap_or(new);
        // Another zone may rule until the heir is crowned, which is the next entry, but none may be left without a vote.
        let keeps_a_vote = |heir| new.voters().any(|voter| Some(&*voter.zone) == new.zone_of(heir));
        if draft.effect.heir.is_some_and(|heir| !keeps_a_vote(heir)) {
            check_voters(&layout.placement, new)?;
        }
        draft.effect.layout =
            Some(LayoutChange::new(layout, draft.commit).with_placement(&layout.placement, new));
        Ok(draft.committed())
    }

    fn check_shards(&self, new: &Placement) -> Result<(), Outcome> {
        let layout = &self.state.layout;
        let old = &layout.placement;
        // Marking a shard is always allowed. It keeps new loads and hubs from starting, so its turn must come.
        let mut is_splitting = false;
        for shard in new.shards() {
            let whole = old.shards()[old.index_of(shard.id.start)].id;
            if whole != shard.id && whole.halves().is_none_or(|halves| !halves.contains(&shard.id)) {
                return refuse(format!("shard {} is neither an old shard nor half of one", shard.id));
            }
            is_splitting |= whole != shard.id;
            let holders: BTreeSet<NodeId> = shard.replicas.iter().map(|replica| replica.node).collect();
            if holders.len() < shard.replicas.len() {
                return refuse(format!("shard {} lists a node twice", shard.id));
            }
            if shard.replicas.iter().any(|replica| new.member(replica.node).is_none())
                || shard.serving().next().is_none()
            {
                return refuse(format!(
                    "shard {} needs a serving replica, and all must be members",
                    shard.id
                ));
            }
        }
        if is_splitting && !layout.loads.is_empty() {
            return refuse("no shard splits while a load is open");
        }
        if is_splitting && layout.hubs.iter().any(|(_, hub)| hub.spread_from.is_none()) {
            return refuse("no shard splits while a hub is spreading");
        }
        Ok(())
    }

    /// The second half of a swap of voters, if one is due.
    pub fn crown_heir(&mut self, time_ms: u64) -> Option<Proposal> {
        let heir = self.state.heir?;
        let mut draft = self.draft(time_ms);
        let layout = &self.state.layout;
        let new = with_vote(&layout.placement, heir, true);
        draft.effect.layout =
            Some(LayoutChange::new(layout, draft.commit).with_placement(&layout.placement, &new));
        draft.voter_change = Some(VoterChange::Add(heir));
        Some(self.finish(draft))
    }

    pub(super) fn start_hubs(&mut self, objects: &[Id], draft: &mut Draft) -> Verdict {
        let layout = &self.state.layout;
        if self.state.loads.are_hubs_pinned() || !layout.placement.splitting.is_empty() {
            return refuse("no hub starts while a load has pinned the hubs, or a shard is splitting");
        }
        let hubs = self.new_hubs(objects, draft.commit);
        draft.effect.layout = Some(LayoutChange::new(layout, draft.commit).with_hubs(hubs));
        Ok(draft.committed())
    }

    pub(super) fn new_hubs(&self, objects: &[Id], commit: Commit) -> Vec<(Id, Hub)> {
        let plain = objects.iter().filter(|&&object| self.state.layout.hubs.get(object).is_none());
        plain.map(|&object| (object, Hub { spreading_from: commit, spread_from: None })).collect()
    }

    pub(super) fn finish_hubs(&mut self, objects: &[Id], draft: &mut Draft) -> Verdict {
        let layout = &self.state.layout;
        let mut hubs = Vec::new();
        for &object in objects {
            let Some(hub) = layout.hubs.get(object) else {
                return refuse(format!("{object:?} is not a hub"));
            };
            hubs.push((object, Hub { spread_from: hub.spread_from.or(Some(draft.commit)), ..hub }));
        }
        draft.effect.layout = Some(LayoutChange::new(layout, draft.commit).with_hubs(hubs));
        Ok(draft.committed())
    }

    pub(super) fn set_token(&mut self, name: &str, token: Option<&Token>, draft: &mut Draft) -> Verdict {
        let layout = &self.state.layout;
        let rules_bytes: usize = layout.tokens.values().chain(token).map(|it| it.graphs.size_bytes()).sum();
        match (token, layout.tokens.get(name)) {
            (Some(_), Some(_)) => return refuse(format!("there is a token called {name} already")),
            (Some(token), None) if layout.revoked.contains(token) => return refuse("it has been revoked"),
            (Some(_), None) if layout.tokens.len() >= TOKENS_MAX => {
                return refuse("there are too many tokens");
            }
            (Some(_), None) if rules_bytes > TOKEN_RULES_BYTES_MAX => {
                return refuse("the tokens list too many graphs; revoke some, or name graphs by a prefix");
            }
            (None, None) => return refuse(format!("there is no token called {name}")),
            (None, Some(old)) => return self.revoke(&[old.id()], draft),
            (Some(_), None) => {}
        }
        draft.effect.layout = Some(LayoutChange::new(layout, draft.commit).with_token(name, token.cloned()));
        Ok(draft.committed())
    }

    pub(super) fn revoke(&self, ids: &[TokenId], draft: &mut Draft) -> Verdict {
        let layout = &self.state.layout;
        let change = LayoutChange::new(layout, draft.commit).with_revoked(ids);
        let named = layout.tokens.iter().filter(|(_, token)| ids.contains(&token.id()));
        draft.effect.layout = Some(named.fold(change, |change, (name, _)| change.with_token(name, None)));
        Ok(draft.committed())
    }

    pub(super) fn protect(&self, draft: &mut Draft) -> Verdict {
        draft.effect.layout = Some(LayoutChange::new(&self.state.layout, draft.commit).protecting(true));
        Ok(draft.committed())
    }

    pub(super) fn set_prefix(&mut self, name: &str, iri: Option<&str>, draft: &mut Draft) -> Verdict {
        let layout = &self.state.layout;
        let mut prefixes = Prefixes::clone(&layout.prefixes);
        match iri {
            Some(iri) if name.len() + iri.len() > PREFIX_BYTES_MAX => {
                return refuse("this prefix is too long");
            }
            Some(iri) => drop(prefixes.0.insert(name.into(), iri.into())),
            None if prefixes.0.remove(name).is_none() => {
                return refuse(format!("there is no prefix {name}:"));
            }
            None => {}
        }
        if prefixes.size_bytes() > PREFIXES_BYTES_MAX {
            return refuse(format!("the prefixes would take over {PREFIXES_BYTES_MAX} bytes; delete some"));
        }
        draft.effect.layout =
            Some(LayoutChange::new(layout, draft.commit).with_prefixes(Some(prefixes.into())));
        Ok(draft.committed())
    }

    pub(super) fn set_access(&mut self, policy: &Arc<AccessPolicy>, draft: &mut Draft) -> Verdict {
        let layout = &self.state.layout;
        if layout.access.as_ref().is_some_and(|old| !policy.supersedes(old)) {
            return refuse("the access policy has been changed meanwhile");
        }
        draft.effect.layout = Some(LayoutChange::new(layout, draft.commit).with_access(Some(policy.clone())));
        Ok(draft.committed())
    }

    /// A write that is on its way does no harm, since its terms are still text, and get their buckets here. A load is
    /// another matter: it chooses them itself.
    pub(super) fn set_bands(&mut self, list: &[Band], draft: &mut Draft) -> Verdict {
        let layout = &self.state.layout;
        let bands = Bands::new(list.to_vec(), draft.commit).or_else(|error| refuse(error.to_string()))?;
        // The earlier entry may not be committed yet, so this one is needed to vouch for it.
        if layout.bands.are_like(bands.list()) {
            return Ok(draft.committed());
        }
        if !layout.bands.is_empty() {
            return refuse("the cluster has other bands already, and they never change");
        }
        if !self.state.counters.are_unused() {
            return refuse(
                "the cluster has held data, and deleting it does not free its terms. Bands need a new cluster",
            );
        }
        if !layout.loads.is_empty() {
            return refuse("a load or a dump is under way");
        }
        draft.effect.layout = Some(LayoutChange::new(layout, draft.commit).with_bands(bands));
        Ok(draft.committed())
    }

    pub(super) fn upgrade(
        &mut self,
        format: Format,
        known_by: &[NodeId],
        random: RandomId,
        draft: &mut Draft,
    ) -> Verdict {
        let layout = &self.state.layout;
        if format > Format::NEWEST {
            return refuse(format!("the leader of the commit log does not know format {format}"));
        }
        if let Some(member) = layout.placement.members().iter().find(|it| !known_by.contains(&it.id)) {
            return refuse(format!("node {} has joined meanwhile", member.id));
        }
        let mut timeline = Timeline::clone(&layout.timeline);
        if layout.format < Timeline::SINCE && format >= Timeline::SINCE {
            timeline = Timeline::starting_at(draft.commit);
        }
        if layout.format < Timeline::OWN_NUMBERS_SINCE && format >= Timeline::OWN_NUMBERS_SINCE {
            timeline.draw_numbers_from(draft.commit, random);
        }
        let change = LayoutChange::new(layout, draft.commit).with_format(format);
        draft.effect.layout = Some(change.with_timeline(Arc::new(timeline)));
        Ok(draft.committed())
    }
}

/// A majority acknowledges a write, so once every majority spans two zones, it stays so. That ends only when
/// the nodes of all zones but one are being retired.
fn check_voters(old: &Placement, new: &Placement) -> Result<(), Outcome> {
    let is_last_zone =
        |zone: &str| new.members().iter().all(|it| it.zone == zone || new.draining.contains(&it.id));
    match new.ruling_zone() {
        None if new.voters().next().is_none() => refuse("a cluster needs a voter"),
        Some(zone) if old.ruling_zone() != Some(zone) && !is_last_zone(zone) => {
            refuse(format!("zone {zone} would hold a majority of the voters"))
        }
        _ => Ok(()),
    }
}

fn with_vote(placement: &Placement, node: NodeId, voter: bool) -> Placement {
    let mut members = placement.members().to_vec();
    members.iter_mut().filter(|member| member.id == node).for_each(|member| member.voter = voter);
    let mut changed = Placement::new(members, placement.shards().to_vec());
    changed.draining.clone_from(&placement.draining);
    changed.given_up.clone_from(&placement.given_up);
    changed.splitting.clone_from(&placement.splitting);
    changed.copies.clone_from(&placement.copies);
    changed.extras.clone_from(&placement.extras);
    changed
}
