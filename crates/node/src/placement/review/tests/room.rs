//! Repairs in a zone that is short of room.

use super::*;

const MIB: u64 = 1 << 20;

/// One review after the nodes `dead` have died, where zone z0 is the nodes 0 to 2 and every shard has 1,000 MiB.
/// Gives the nodes that build, and what the leader says.
fn repair(dead: &[NodeId], free_mib: [u64; 3]) -> (Vec<NodeId>, Vec<String>) {
    repair_among_busy(dead, free_mib, [0; 3])
}

fn repair_among_busy(
    dead: &[NodeId],
    free_mib: [u64; 3],
    cpu_percent: [u8; 3],
) -> (Vec<NodeId>, Vec<String>) {
    let mut model = Model::new(&[3, 3, 3], None);
    model.dead.extend(dead);
    let mut observations = model.observe();
    for observation in observations.values_mut() {
        let Observation::Answered(status) = observation else { continue };
        status.free_bytes = free_mib.get(status.id as usize).map_or(u64::MAX, |free| free * MIB);
        status.cpu_percent = cpu_percent[status.id as usize % 3];
        status.replicas.iter_mut().for_each(|replica| replica.disk_bytes = 1000 * MIB);
    }
    let needs = model.lasting_needs(&observations);
    let review = Review { shard_bytes_max: u64::MAX, needs: &needs, ..model.first_review(&observations) };
    let next = review.next_replicas(&model.placement).unwrap_or(model.placement.clone());
    let replicas = next.shards().iter().flat_map(|shard| &shard.replicas);
    let builders = replicas.filter(|replica| !replica.serving).map(|replica| replica.node).collect();
    (builders, review.stalled_repairs(&next).iter().map(ToString::to_string).collect())
}

#[test]
fn a_lost_shard_goes_to_the_least_busy_node_that_has_room() {
    assert_eq!(repair_among_busy(&[0], [0, 9000, 2000], [0, 40, 10]).0, [2]);
    assert_eq!(repair_among_busy(&[0], [0, 2000, 9000], [0, 10, 40]).0, [1]);
    assert_eq!(repair_among_busy(&[0], [0, 9000, 1300], [0, 40, 10]).0, [1]);
}

#[test]
fn with_bands_a_node_that_would_stay_uncrowded_spares_an_emptier_and_busier_one() {
    let mut model = Model { has_bands: true, shard_bytes_max: u64::MAX, ..Model::new(&[3, 3, 3], None) };
    model.dead.insert(0);
    let mut observations = model.observe();
    // Each disk has 2,000 MiB, and only node 1 has twice the lost shard free.
    for observation in observations.values_mut() {
        let Observation::Answered(status) = observation else { continue };
        let holder = model.placement.shard(status.replicas[0].shard).unwrap().serving().min().unwrap();
        let held_mib = [900, 100, 250][holder as usize];
        (status.replicas[0].disk_bytes, status.free_bytes) = (held_mib * MIB, (2000 - held_mib) * MIB);
        status.cpu_percent = if holder == 1 { 40 } else { 10 };
    }
    assert_eq!(model.review(&observations).unwrap().shards_of(2).count(), 2);
}

#[test]
fn a_lost_shard_goes_to_the_node_with_the_most_room_if_none_has_twice_its_size() {
    assert_eq!(repair(&[0], [0, 1380, 1300]), (vec![1], vec![]));
    assert_eq!(repair(&[0], [0, 1249, 1250]), (vec![2], vec![]));
    assert_eq!(repair(&[0], [0, 1380, 2000]), (vec![2], vec![]));
}

#[test]
fn the_leader_says_why_a_lost_shard_is_not_rebuilt() {
    assert_eq!(repair(&[], [1, 1, 1]), (vec![], vec![]));
    for (dead, free_mib, builders, reason) in [
        (&[0][..], [0, 1249, 100], &[][..], "a node with 1250 MiB free, and none has over 1249 MiB"),
        (&[0], [0, 1249, 900], &[], "yet: another copy or a split"),
        (&[0, 3, 4, 5], [0, 1249, 900], &[], "in two other zones"),
        (&[0, 1], [0, 0, 1380], &[2], "yet: another copy"),
        (&[0, 1, 2], [0; 3], &[], "and 2 more: none of its nodes is ready"),
        (&[0, 3, 4, 5, 6, 7, 8], [9000; 3], &[], "no replica is sound"),
    ] {
        let (building, said) = repair(dead, free_mib);
        assert_eq!(building, builders);
        assert!(
            said[0].starts_with("zone z0 is not rebuilding shard") && said[0].contains(reason),
            "{said:?}"
        );
    }
}

/// Reviews until nothing changes, where node 0 is dead, each shard has 1,000 MiB, and the disks of nodes 1 and 2, and of those in
/// other zones, have these sizes. Gives the number of shards, and whether zone z0 has them all without node 0.
fn repair_in_parts([first_mib, second_mib, others_mib]: [u64; 3]) -> (usize, bool) {
    let mut model = Model {
        bytes_per_bucket: 3000 * MIB / 4096,
        shard_bytes_max: u64::MAX,
        ..Model::new(&[3, 3, 3], None)
    };
    model.dead.insert(0);
    for _ in 0..100 {
        let (mut observations, holdings) = (model.observe(), Draft::of(&model.placement).holdings());
        for observation in observations.values_mut() {
            let Observation::Answered(status) = observation else { continue };
            let disk_mib = [0, first_mib, second_mib].get(status.id as usize).copied().unwrap_or(others_mib);
            status.free_bytes =
                disk_mib * MIB - buckets(&holdings[&status.id]) as u64 * model.bytes_per_bucket;
        }
        let Some(next) = model.review(&observations) else {
            let is_whole = holdings[&0].is_empty() && Draft::of(&model.placement).serves_every_shard("z0");
            return (model.placement.shards().len(), is_whole);
        };
        model.placement = next;
    }
    panic!("the reviews never come to rest");
}

#[test]
fn a_lost_shard_is_cut_into_as_few_parts_as_its_zone_has_room_for_and_not_in_vain() {
    assert_eq!(repair_in_parts([2300, 1100, 1300]), (3, true));
    assert_eq!(repair_in_parts([1700, 1700, 1300]), (4, true));
    assert_eq!(repair_in_parts([1950, 1350, 3000]), (5, true));
    assert_eq!(repair_in_parts([1500, 1500, 3000]), (3, false));
    assert_eq!(repair_in_parts([1700, 1700, 1200]), (3, false), "the others have no room to split");
}

/// Reviews until nothing changes, where each zone has eight disks of 2,500 MiB. Each eighth of the buckets takes 500 MiB, but
/// the first takes `band_mib`. Gives the number of shards, and what the fullest node holds.
fn grow_band(band_mib: u64) -> (usize, u64) {
    let mut model = Model { has_bands: true, shard_bytes_max: u64::MAX, ..Model::new(&[8, 8, 8], None) };
    let bytes = |shard: ShardId| {
        buckets(&[shard]) as u64 * if shard.start < 512 { band_mib } else { 500 } * MIB / 512
    };
    for _ in 0..100 {
        let (mut observations, holdings) = (model.observe(), Draft::of(&model.placement).holdings());
        let held = |node: &NodeId| holdings[node].iter().copied().map(bytes).sum::<u64>();
        for observation in observations.values_mut() {
            let Observation::Answered(status) = observation else { continue };
            status.free_bytes = 2500 * MIB - held(&status.id);
            status.replicas.iter_mut().for_each(|replica| replica.disk_bytes = bytes(replica.shard));
        }
        let Some(next) = model.review(&observations) else {
            return (model.placement.shards().len(), holdings.keys().map(held).max().unwrap() / MIB);
        };
        model.placement = next;
    }
    panic!("the reviews never come to rest");
}

#[test]
fn a_band_that_crowds_its_nodes_is_split_and_spread_but_no_sooner() {
    assert_eq!(grow_band(1600), (8, 1600));
    let (shards, fullest_mib) = grow_band(1800);
    assert!((9..=11).contains(&shards) && fullest_mib <= 1400, "{shards} shards, {fullest_mib} MiB");
}
