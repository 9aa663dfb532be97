//! The cluster's file: which machines there are, in which zones and at which addresses.

use std::collections::{BTreeMap, BTreeSet};

use hexad_model::{Member, NodeId};
use hexad_node::testing::TestConfig;
use hexad_node::{NodeConfig, choose_voters};

/// What an operator has changed about the machines. By default, they are as [`TestConfig`] describes them.
#[derive(Default)]
pub struct Site {
    /// Zones, by number.
    pub zones: BTreeMap<NodeId, u32>,
    pub addresses: BTreeMap<NodeId, String>,
    /// Machines that are switched off for good, and that the file no longer lists.
    pub retired: BTreeSet<NodeId>,
    /// Machines that the operator keeps switched off for now.
    pub held: BTreeSet<NodeId>,
    /// What the file lists on those machines that have not been given its latest version.
    pub stale_files: BTreeMap<NodeId, Vec<Member>>,
}

impl Site {
    pub fn member(&self, config: &TestConfig, id: NodeId) -> Member {
        let usual = config.member(id);
        Member {
            zone: self.zones.get(&id).map_or(usual.zone, |zone| format!("zone{zone}")),
            peer_address: self.addresses.get(&id).cloned().unwrap_or(usual.peer_address),
            ..usual
        }
    }

    /// What the latest file lists, when the highest number in use is `last`.
    pub fn listed(&self, config: &TestConfig, last: NodeId) -> Vec<Member> {
        let ids = (1..=last.max(config.nodes)).filter(|id| !self.retired.contains(id));
        ids.map(|id| self.member(config, id)).collect()
    }

    /// What a node reads from its machine's file.
    pub fn node_config(&self, config: &TestConfig, id: NodeId, last: NodeId) -> NodeConfig {
        let seeds = self.stale_files.get(&id).cloned().unwrap_or_else(|| self.listed(config, last));
        // As in a real file, the machines that joined count as founders once any has been retired.
        let is_founder = |seed: &&Member| seed.id <= config.nodes || !self.retired.is_empty();
        let mut founders: Vec<Member> = seeds.iter().filter(is_founder).cloned().collect();
        choose_voters(&mut founders, config.settings.voters_max);
        let voter = founders.iter().any(|founder| founder.id == id && founder.voter);
        NodeConfig { me: Member { voter, ..self.member(config, id) }, seeds, founders, ..config.node(id) }
    }
}
