//! Repairs in a zone that is short of room.

use super::*;

const MIB: u64 = 1 << 20;

/// One review after the nodes `dead` have died, where zone z0 is the nodes 0 to 2 and every shard has 1,000 MiB.
/// Gives the nodes that build, and what the leader says.
fn repair(dead: &[NodeId], free_mib: [u64; 3]) -> (Vec<NodeId>, Vec<String>) {
    let mut model = Model::new(&[3, 3, 3], None);
    model.dead.extend(dead);
    let mut observations = model.observe();
    for observation in observations.values_mut() {
        let Observation::Answered(status) = observation else { continue };
        status.free_bytes = free_mib.get(status.id as usize).map_or(u64::MAX, |free| free * MIB);
        status.replicas.iter_mut().for_each(|replica| replica.disk_bytes = 1000 * MIB);
    }
    let review = Review {
        observations: &observations,
        founders: &model.founders,
        free_to_leave: &[],
        voters_max: model.voters_max,
        shard_bytes_max: u64::MAX,
        splits_from: Some(0),
    };
    let next = review.next_replicas(&model.placement).unwrap_or(model.placement.clone());
    let replicas = next.shards().iter().flat_map(|shard| &shard.replicas);
    let builders = replicas.filter(|replica| !replica.serving).map(|replica| replica.node).collect();
    (builders, review.stalled_repairs(&next).iter().map(ToString::to_string).collect())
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
        (&[0][..], [0, 1249, 900], &[][..], "a node with 1250 MiB free, and none has over 1249 MiB"),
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
