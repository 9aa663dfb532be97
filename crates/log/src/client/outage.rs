//! Telling an operator why the log has no leader, and what would give it one.

use std::collections::BTreeMap;

use hexad_model::{NodeId, Placement};

use crate::state::majority;
use crate::voter::allows_stand_ins;

pub(super) const NO_LEADER: &str = "the commit log has no leader that a majority confirms";

/// Where a voter stood when it was last asked to confirm a snapshot.
pub(super) enum Standing {
    /// It did not answer, for this reason if one is known.
    Missing(Option<String>),
    /// It has not caught up since it started. It may have found that commits are lost.
    Restarted { problem: Option<String> },
    InTerm {
        term: u64,
        /// Why it cannot write its log, and so perhaps cannot vote.
        disk_problem: Option<String>,
    },
}

impl Standing {
    /// Whether the voter has answered, and said that it may be unable to vote.
    pub fn is_hindered(&self) -> bool {
        matches!(self, Self::Restarted { .. } | Self::InTerm { disk_problem: Some(_), .. })
    }
}

/// What the last attempt to reach the log found, if it failed.
pub(super) struct Outage {
    pub description: String,
    /// The voters that are [hindered](Standing::is_hindered).
    pub hindered: Vec<NodeId>,
}

/// The body of a 503.
pub(super) fn describe(placement: &Placement, voters: &BTreeMap<NodeId, Standing>) -> String {
    let mut facts = Vec::new();
    let (mut missing, mut is_waiting, mut problem) = (Vec::new(), false, None);
    for (&voter, standing) in voters {
        facts.push(match standing {
            Standing::Missing(reason) => {
                missing.push(voter);
                reason.clone().unwrap_or_else(|| format!("node {voter} does not answer"))
            }
            Standing::Restarted { problem: its_own } => {
                (is_waiting, problem) = (true, problem.or(its_own.as_ref()));
                format!("node {voter} has restarted")
            }
            Standing::InTerm { term, disk_problem: None } => format!("node {voter} is in term {term}"),
            Standing::InTerm { disk_problem: Some(problem), .. } => format!("on node {voter}, {problem}"),
        });
    }
    let mut text = format!("{NO_LEADER} ({})", facts.join("; "));

    let is_lost = |shard: &&hexad_model::Shard| shard.serving().all(|node| missing.contains(&node));
    if let Some(shard) = placement.shards().iter().find(is_lost) {
        text += &format!(", and no replica of shard {} answers", shard.id);
    }
    if let Some(problem) = problem {
        text += &format!(", and {problem}");
    }
    if missing.is_empty() {
        return text;
    }
    let machines = name_machines(placement, &missing);
    let is_half = missing.len() * 2 == voters.len();
    if missing.len() >= majority(voters.len()) {
        text += &format!(
            ". It needs {} of its {} voters, and waits for {machines}. If too many are gone for good, stop the \
             other nodes and run `hexad recover`",
            majority(voters.len()),
            voters.len()
        );
    } else if problem.is_some() {
        text += &format!(". It waits for {machines}. Only `hexad recover` goes on without those commits");
    } else if is_waiting || is_half {
        text += &format!(
            ". It waits for {machines}, where the only copy of an acknowledged write may be if another disk is \
             old or empty. "
        );
        text += match allows_stand_ins(placement, &missing) {
            true => {
                "Start what is down. Only for a disk that is gone for good, start an empty node in its place, \
                 with `--replaces-lost-disk`. "
            }
            false => {
                "Start what is down. Empty nodes, started with `--replaces-lost-disk`, can take the place of some of \
                 them, but not of all. "
            }
        };
        text += "Or stop every node and run `hexad recover`, which drops the writes that only the absent folders hold";
    }
    text
}

/// For example "node 3 (zone c, 10.0.3.1) and node 6 (zone c, 10.0.3.2)".
pub(crate) fn name_machines(placement: &Placement, nodes: &[NodeId]) -> String {
    let name = |&node: &NodeId| match placement.member(node) {
        Some(member) => format!("node {node} (zone {}, {})", member.zone, member.host()),
        None => format!("node {node}"),
    };
    nodes.iter().map(name).collect::<Vec<_>>().join(" and ")
}
