//! The difference between one layout and the next.
//!
//! A layout grows with the nodes and goes to every node, so sending it whole would be quadratic.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hexad_model::{
    AccessPolicy, Bands, Commit, CommitNumber, Copies, Extra, Format, Hub, Hubs, Id, Layout, Member, NodeId,
    Placement, Prefixes, Purge, Revoked, Shard, ShardId, Timeline, Token, TokenId,
};
use hexad_stored::is_default;
use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LayoutChange {
    pub from_version: Commit,
    pub version: Commit,
    placement: Option<PlacementChange>,
    hubs: Vec<(Id, Hub)>,
    loads: Vec<Commit>,
    /// Names, each with its token unless that is revoked.
    tokens: Vec<(String, Option<Token>)>,
    awaits_second_zone: bool,
    retired: BTreeSet<NodeId>,
    /// Set only if it has changed.
    access: Option<Arc<AccessPolicy>>,
    /// Likewise.
    #[serde(default, skip_serializing_if = "is_default")]
    timeline: Option<Arc<Timeline>>,
    /// Set only if it may have risen.
    #[serde(default, skip_serializing_if = "is_default")]
    format: Option<Format>,
    /// Empty unless it sets them.
    #[serde(default, skip_serializing_if = "is_default")]
    bands: Bands,
    /// Set only if they have changed.
    #[serde(default, skip_serializing_if = "is_default")]
    prefixes: Option<Arc<Prefixes>>,
    /// Blank unless it has changed.
    #[serde(default, skip_serializing_if = "is_default")]
    purge: Purge,
    /// Those that are to be remembered as revoked from now on.
    #[serde(default, skip_serializing_if = "is_default")]
    revoked: Vec<TokenId>,
    /// The first commit of a new leader, and the number that it has drawn.
    #[serde(default, skip_serializing_if = "is_default")]
    first_number: Option<(Commit, CommitNumber)>,
    /// Set if some go. To name those would keep what a purge erases.
    #[serde(default, skip_serializing_if = "is_default")]
    all_hubs: Option<Arc<Hubs>>,
    /// Nothing takes that back.
    #[serde(default, skip_serializing_if = "is_default")]
    protects: bool,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
struct PlacementChange {
    /// New or changed.
    members: Vec<Member>,
    departed: Vec<NodeId>,
    /// Each replaces those that it overlaps.
    shards: Vec<Shard>,
    draining: BTreeSet<NodeId>,
    given_up: BTreeSet<NodeId>,
    splitting: BTreeSet<ShardId>,
    /// Set only if they have changed.
    copies: Option<Copies>,
    /// Likewise.
    #[serde(default, skip_serializing_if = "is_default")]
    extras: Option<Vec<Extra>>,
}

impl LayoutChange {
    /// A change of nothing but the version.
    pub fn new(from: &Layout, version: Commit) -> Self {
        Self {
            from_version: from.version,
            version,
            placement: None,
            hubs: Vec::new(),
            loads: from.loads.clone(),
            tokens: Vec::new(),
            awaits_second_zone: from.awaits_second_zone,
            retired: from.retired.clone(),
            access: None,
            timeline: None,
            format: None,
            bands: Bands::NONE,
            prefixes: None,
            purge: Purge::default(),
            revoked: Vec::new(),
            first_number: None,
            all_hubs: None,
            protects: false,
        }
    }

    pub fn with_hubs(self, hubs: Vec<(Id, Hub)>) -> Self {
        Self { hubs, ..self }
    }

    pub fn with_all_hubs(self, all_hubs: Option<Arc<Hubs>>) -> Self {
        Self { all_hubs, ..self }
    }

    pub fn with_loads(self, loads: Vec<Commit>) -> Self {
        Self { loads, ..self }
    }

    pub fn awaiting_second_zone(self, awaits_second_zone: bool) -> Self {
        Self { awaits_second_zone, ..self }
    }

    pub fn with_retired(self, retired: BTreeSet<NodeId>) -> Self {
        Self { retired, ..self }
    }

    pub fn with_token(mut self, name: &str, token: Option<Token>) -> Self {
        self.tokens.push((name.to_owned(), token));
        self
    }

    pub fn with_revoked(self, ids: &[TokenId]) -> Self {
        Self { revoked: ids.to_vec(), ..self }
    }

    pub fn protecting(self, protects: bool) -> Self {
        Self { protects, ..self }
    }

    pub fn with_access(self, access: Option<Arc<AccessPolicy>>) -> Self {
        Self { access, ..self }
    }

    pub fn with_prefixes(self, prefixes: Option<Arc<Prefixes>>) -> Self {
        Self { prefixes, ..self }
    }

    pub fn with_timeline(self, timeline: Arc<Timeline>) -> Self {
        Self { timeline: Some(timeline).filter(|it| !it.is_blank()), ..self }
    }

    pub fn counting_from(self, commit: Commit, number: CommitNumber) -> Self {
        Self { first_number: Some((commit, number)), ..self }
    }

    pub fn with_purge(self, purge: Purge) -> Self {
        Self { purge, ..self }
    }

    pub fn with_format(self, format: Format) -> Self {
        Self { format: Some(format), ..self }
    }

    pub fn with_bands(self, bands: Bands) -> Self {
        Self { bands, ..self }
    }

    pub fn with_placement(mut self, old: &Placement, new: &Placement) -> Self {
        let change = PlacementChange {
            members: new.members().iter().filter(|it| old.member(it.id) != Some(it)).cloned().collect(),
            departed: old.members().iter().map(|it| it.id).filter(|&id| new.member(id).is_none()).collect(),
            shards: new.shards().iter().filter(|it| old.shard(it.id) != Some(it)).cloned().collect(),
            draining: new.draining.clone(),
            given_up: new.given_up.clone(),
            splitting: new.splitting.clone(),
            copies: (new.copies != old.copies).then(|| new.copies.clone()),
            extras: (new.extras != old.extras).then(|| new.extras.clone()),
        };
        self.retired.extend(&change.departed);
        let awaits_second_zone = self.awaits_second_zone && new.is_one_zone();
        Self { placement: Some(change), awaits_second_zone, ..self }
    }

    pub fn apply(&self, from: &Layout) -> Layout {
        assert_eq!(from.version, self.from_version, "a change applies to the layout that it was made from");
        let mut layout = Layout { version: self.version, loads: self.loads.clone(), ..from.clone() };
        layout.awaits_second_zone = self.awaits_second_zone;
        layout.is_protected |= self.protects;
        layout.retired.clone_from(&self.retired);
        layout.hubs = self.all_hubs.clone().unwrap_or(layout.hubs);
        for &(object, hub) in &self.hubs {
            Arc::make_mut(&mut layout.hubs).insert(object, hub);
        }
        for (name, token) in self.tokens.clone() {
            let tokens = Arc::make_mut(&mut layout.tokens);
            match token {
                Some(token) => tokens.insert(name, token),
                None => tokens.remove(&name),
            };
        }
        if !self.revoked.is_empty() {
            Arc::<Revoked>::make_mut(&mut layout.revoked).add(&self.revoked);
        }
        if !self.purge.is_blank() {
            layout.purge = self.purge;
        }
        layout.prefixes = self.prefixes.clone().unwrap_or(layout.prefixes);
        layout.timeline = self.timeline.clone().unwrap_or(layout.timeline);
        if let Some((commit, number)) = self.first_number {
            Arc::make_mut(&mut layout.timeline).count_from(commit, number);
        }
        layout.access = self.access.clone().or(layout.access);
        layout.format = layout.format.max(self.format.unwrap_or_default());
        if !self.bands.is_empty() {
            layout.bands = self.bands.clone();
        }
        if let Some(change) = &self.placement {
            layout.placement = Arc::new(change.apply(&from.placement));
        }
        layout
    }
}

impl PlacementChange {
    fn apply(&self, old: &Placement) -> Placement {
        let staying = old.members().iter().filter(|member| !self.departed.contains(&member.id));
        let members: BTreeMap<NodeId, &Member> =
            staying.chain(&self.members).map(|member| (member.id, member)).collect();
        let kept = old.shards().iter().filter(|old| !self.shards.iter().any(|new| old.id.overlaps(new.id)));
        let shards = kept.chain(&self.shards).cloned().collect();
        let mut placement = Placement::new(members.into_values().cloned().collect(), shards);
        placement.draining = self.draining.clone();
        placement.given_up = self.given_up.clone();
        placement.splitting = self.splitting.clone();
        placement.copies = self.copies.as_ref().unwrap_or(&old.copies).clone();
        placement.extras = self.extras.as_ref().unwrap_or(&old.extras).clone();
        placement
    }
}
