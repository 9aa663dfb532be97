//! The placement that a cluster is founded with. Every node works it out alone, from the same list.

use std::collections::{BTreeMap, BTreeSet};

use hexad_model::{
    BUCKETS, Bucket, Copies, CopyCount, Error, Member, NodeId, Placement, Replica, Result, Shard, ShardId,
};

/// Equal shards, with one replica of each in each copy, dealt out to the copy's nodes in turn.
pub fn initial_placement(founders: &[Member], shards: Option<usize>, wanted: CopyCount) -> Result<Placement> {
    let mut zones: BTreeMap<&str, Vec<NodeId>> = BTreeMap::new();
    let mut seen = BTreeSet::new();
    for member in founders {
        if !seen.insert(member.id) {
            return Err(Error::Invalid(format!("node {} is listed twice", member.id)));
        }
        zones.entry(&member.zone).or_default().push(member.id);
    }
    zones.values_mut().for_each(|nodes| nodes.sort_unstable());

    wanted.check(zones.values().map(Vec::len).max().unwrap_or_default()).map_err(Error::Invalid)?;

    // A copy is a run of its zone's nodes, since neighbours often share a machine.
    let (mut copies, mut nodes_by_copy) = (Copies::default(), Vec::new());
    copies.wanted = wanted;
    for nodes in zones.values() {
        let count = wanted.in_zone_of(nodes.len()).unwrap_or(1);
        let start = |copy: usize| (copy * nodes.len()).div_ceil(count);
        for (number, copy) in (0..).zip(0..count) {
            let nodes = &nodes[start(copy)..start(copy + 1)];
            nodes.iter().for_each(|&node| copies.assign(node, number));
            nodes_by_copy.push(nodes);
        }
    }

    let largest_copy = nodes_by_copy.iter().map(|nodes| nodes.len()).max().unwrap_or_default();
    let count = shards.unwrap_or(largest_copy.clamp(1, BUCKETS));
    if !(1..=BUCKETS).contains(&count) {
        return Err(Error::Invalid(format!("a cluster has from 1 to {BUCKETS} shards, not {count}")));
    }
    let boundary = |index: usize| (index * BUCKETS / count) as Bucket;
    let shards = (0..count).map(|index| Shard {
        id: ShardId { start: boundary(index), end: boundary(index + 1) },
        replicas: nodes_by_copy
            .iter()
            .map(|nodes| Replica { node: nodes[index % nodes.len()], serving: true })
            .collect(),
    });
    let mut placement = Placement::new(founders.to_vec(), shards.collect());
    placement.copies = copies;
    check_voters(&placement).map(|()| placement)
}

/// A write is acknowledged by a majority of the voters, which must therefore span two zones if there are two.
fn check_voters(placement: &Placement) -> Result<()> {
    let voters = placement.voters().count();
    match placement.ruling_zone() {
        None if voters == 0 => Err(Error::Invalid("a cluster needs at least one voter".into())),
        Some(zone) if !placement.is_one_zone() => Err(Error::Invalid(format!(
            "zone {zone} holds {} of the {voters} voters, so it could acknowledge a write alone",
            placement.voters().filter(|voter| voter.zone == zone).count()
        ))),
        _ => Ok(()),
    }
}

/// A zone of this many nodes has a shard for each of six voters. In a smaller one, some of the first nodes vote.
const SPACED_ZONE_NODES_MIN: usize = 6;
/// Six votes on this many shards leave a majority when any one shard is lost.
const STAGGERED_SHARDS_MIN: usize = 3;
/// On four shards a zone's two votes go to neighbours in its list, which are on different machines if it has several.
const STAGGERED_SHARDS_MAX: usize = 4;

/// Picks the voters of a new cluster: the zones take turns, and none gets a majority.
pub fn choose_voters(members: &mut [Member], voters_max: usize) {
    let mut zones: BTreeMap<String, Vec<usize>> = BTreeMap::new();
    for (index, member) in members.iter().enumerate() {
        zones.entry(member.zone.clone()).or_default().push(index);
    }
    let votes = votes_by_zone(&zones.values().map(Vec::len).collect::<Vec<_>>(), voters_max);
    let smallest_zone = zones.values().map(Vec::len).min().unwrap_or(0);
    let is_staggered = votes.iter().sum::<usize>() > STAGGERED_SHARDS_MIN
        && (STAGGERED_SHARDS_MIN..SPACED_ZONE_NODES_MIN).contains(&smallest_zone);
    let mut dealt = 0;
    members.iter_mut().for_each(|member| member.voter = false);
    for (zone, (nodes, votes)) in zones.values().zip(votes).enumerate() {
        // The n-th nodes of all zones hold the same shard, and neighbours in a zone often share a machine. So where
        // there is room the voters are spaced out. Queries can then leave a busy voter for another replica, and
        // losing a shard or a machine takes one vote. With less room, the first shards take the votes in turn.
        let slots = votes * zones.len();
        let has_room = nodes.len() >= slots.max(SPACED_ZONE_NODES_MIN);
        for turn in 0..votes {
            let position = if is_staggered {
                dealt % smallest_zone.min(STAGGERED_SHARDS_MAX)
            } else if has_room {
                (turn * zones.len() + zone) * nodes.len() / slots
            } else {
                turn
            };
            members[nodes[position]].voter = true;
            dealt += 1;
        }
    }
}

/// How many voters each zone should have, given how many nodes it has.
///
/// Three zones or more get up to `voters_max` voters, and at most two each. Of six, a majority is four, of which two are
/// outside any one zone. One of them can restart while another is down.
/// Two zones get one voter each: any odd number would let one of them acknowledge a write alone.
pub(super) fn votes_by_zone(zone_sizes: &[usize], voters_max: usize) -> Vec<usize> {
    let deal = |total: usize, in_zone_max: usize| {
        let mut votes = vec![0; zone_sizes.len()];
        let turns = (0..in_zone_max).flat_map(|turn| (0..zone_sizes.len()).map(move |zone| (turn, zone)));
        turns.filter(|&(turn, zone)| turn < zone_sizes[zone]).take(total).for_each(|(_, it)| votes[it] += 1);
        votes
    };
    match zone_sizes.iter().filter(|&&size| size > 0).count() {
        0 | 1 if zone_sizes.iter().sum::<usize>() < 3 => deal(1, 1),
        1 => deal(3, 3),
        2 => deal(2, 1),
        _ => {
            // Of four voters, a zone with two would take the majority with it when it failed.
            let votes = deal(voters_max, 2);
            if votes.iter().sum::<usize>() > 4 { votes } else { deal(voters_max, 1) }
        }
    }
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;

    /// Members numbered from 0, with `zone_sizes[z]` of them in zone `z`.
    pub fn members(zone_sizes: &[usize]) -> Vec<Member> {
        let zones = zone_sizes.iter().enumerate().flat_map(|(zone, &size)| std::iter::repeat_n(zone, size));
        let mut members: Vec<Member> = (0..)
            .zip(zones)
            .map(|(id, zone)| Member {
                id,
                zone: format!("z{zone}"),
                peer_address: format!("node{id}:1"),
                http: format!("http://node{id}"),
                voter: false,
                memory_bytes: 256 << 20,
            })
            .collect();
        choose_voters(&mut members, 6);
        members
    }

    /// Every start works the founding's placement out again, so these are part of the format.
    #[test]
    fn a_founding_gives_the_placement_that_it_gave_in_format_12() {
        let mut described = String::new();
        for zone_sizes in [&[1][..], &[1, 1, 1], &[2, 2, 2], &[3, 1], &[5, 4, 3, 2], &[133, 133, 133]] {
            let mut founders = members(zone_sizes);
            founders.reverse();
            for (shards, copies) in [1, 2, 7, 133, 4096]
                .into_iter()
                .flat_map(|it| ["1", "2", "3", "auto"].map(|copies| (it, copies)))
            {
                let Ok(placement) = initial_placement(&founders, Some(shards), copies.parse().unwrap())
                else {
                    continue;
                };
                let copy =
                    |member: &Member| format!("{}:{} ", member.id, placement.copies.number_of(member.id));
                let holders = |shard: &Shard| format!("{}{:?} ", shard.id, Vec::from_iter(shard.serving()));
                described.extend(
                    placement.members().iter().map(copy).chain(placement.shards().iter().map(holders)),
                );
            }
        }
        assert_eq!(
            (described.len(), xxhash_rust::xxh3::xxh3_64(described.as_bytes())),
            (2_057_131, 7_273_264_060_377_337_945)
        );
    }

    #[test]
    fn no_two_voters_of_a_large_cluster_hold_the_same_shard() {
        let placement = initial_placement(
            &crate::testing::TestConfig::new(30).node(1).founders,
            None,
            Default::default(),
        )
        .unwrap();
        let is_voter = |&node: &NodeId| placement.member(node).unwrap().voter;
        assert_eq!(placement.voters().count(), 6);
        assert!(placement.shards().iter().all(|shard| shard.serving().filter(is_voter).count() <= 1));
    }

    #[test]
    fn from_nine_nodes_on_the_voters_outside_any_shard_are_a_majority() {
        let even = (9..200).map(|nodes| [2, 1, 0].map(|later_zones| (nodes + later_zones) / 3));
        for sizes in even.chain([[3, 3, 4], [3, 6, 3], [5, 4, 3], [4, 20, 9]]) {
            let placement = initial_placement(&members(&sizes), None, Default::default()).unwrap();
            let is_voter = |&node: &NodeId| placement.member(node).unwrap().voter;
            let votes = placement.shards().iter().map(|shard| shard.serving().filter(is_voter).count());
            assert!(placement.voters().count() == 6 && votes.max() <= Some(2), "{sizes:?}");
        }
    }

    #[test]
    fn every_shard_is_once_in_every_zone_and_every_node_has_one() {
        for sizes in [&[1][..], &[4], &[1, 1], &[2, 1], &[2, 2, 2], &[5, 3, 1], &[13, 1, 1], &[334, 333, 333]]
        {
            let placement = initial_placement(&members(sizes), None, Default::default()).unwrap();
            assert_eq!(placement.shards().len(), *sizes.iter().max().unwrap());
            let mut holders = BTreeSet::new();
            for shard in placement.shards() {
                let zones: BTreeSet<_> = shard
                    .replicas
                    .iter()
                    .map(|replica| &placement.member(replica.node).unwrap().zone)
                    .collect();
                assert_eq!((zones.len(), shard.replicas.len()), (sizes.len(), sizes.len()));
                holders.extend(shard.replicas.iter().map(|replica| replica.node));
            }
            assert_eq!(holders.len(), sizes.iter().sum::<usize>());
        }
    }

    #[test]
    fn voters_are_two_in_each_zone_unless_losing_a_zone_would_then_stop_the_log() {
        let cases: [(&[usize], &[usize]); 9] = [
            (&[2], &[1]),
            (&[5, 0], &[3, 0]),
            (&[4, 4], &[1, 1]),
            (&[13, 1, 1], &[1, 1, 1]),
            (&[2, 1, 2], &[2, 1, 2]),
            (&[2, 2, 2], &[2, 2, 2]),
            (&[33, 33, 33], &[2, 2, 2]),
            (&[1, 1, 1, 1], &[1, 1, 1, 1]),
            (&[3, 3, 3, 3], &[2, 2, 1, 1]),
        ];
        cases.iter().for_each(|(sizes, votes)| assert_eq!(votes_by_zone(sizes, 6), *votes, "{sizes:?}"));
    }

    #[test]
    fn the_order_of_the_list_does_not_matter() {
        let mut founders = members(&[3, 2, 2]);
        let placement = initial_placement(&founders, Some(7), Default::default()).unwrap();
        founders.reverse();
        assert_eq!(initial_placement(&founders, Some(7), Default::default()).unwrap(), placement);
    }

    #[test]
    fn a_zone_with_most_of_the_voters_is_refused() {
        let mut founders = members(&[2, 1]);
        founders.iter_mut().for_each(|member| member.voter = true);
        let error = initial_placement(&founders, None, Default::default()).unwrap_err();
        assert!(error.to_string().contains("zone z0 holds 2 of the 3 voters"), "{error}");
    }
}
