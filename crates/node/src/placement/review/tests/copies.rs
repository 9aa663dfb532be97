use super::*;

impl Model {
    fn set_copies(&mut self, count: &str) {
        self.placement.copies.wanted = count.parse().unwrap();
        self.has_had_copies = true;
    }

    /// For each shard, the nodes of zone z0 that serve it.
    fn holders(&self) -> Vec<BTreeSet<NodeId>> {
        let is_here = |&node: &NodeId| self.placement.zone_of(node) == Some("z0");
        self.placement.shards().iter().map(|shard| shard.serving().filter(is_here).collect()).collect()
    }
}

#[test]
fn copies_are_added_and_removed_on_the_same_nodes() {
    let mut model = Model::new(&[2, 2, 2], None);
    model.set_copies("2");
    assert!(!model.placement.has_wanted_copies());
    model.settle();
    assert_eq!(model.holders(), [[0, 1].into(), [0, 1].into()]);
    assert!(model.placement.has_wanted_copies());

    model.set_copies("1");
    assert!(model.step() && !model.step(), "nothing has to be built");
    assert!((0..6).all(|node| model.buckets_of(node) == 2048));
}

#[test]
fn a_cluster_that_is_founded_with_copies_is_at_rest() {
    let mut model = Model::new(&[4, 3, 1], None);
    model.placement = initial_placement(model.placement.members(), None, "2".parse().unwrap()).unwrap();
    assert_eq!(model.holders(), [[0, 2].into(), [1, 3].into()]);
    assert!(model.placement.has_wanted_copies() && !model.step());
    assert!(initial_placement(model.placement.members(), None, "5".parse().unwrap()).is_err());
}

#[test]
fn machines_that_join_one_by_one_hold_a_further_copy_and_split_nothing() {
    let mut model = Model::new(&[2, 2, 2], None);
    model.set_copies("auto");
    for id in 6..12 {
        model.add(id, &format!("z{}", id % 3));
        model.settle();
    }
    assert_eq!(model.placement.shards().len(), 2);
    assert!((0..12).all(|node| model.buckets_of(node) == 2048));

    model.placement.draining.extend(6..12);
    model.settle();
    assert_eq!(model.holders(), [[0].into(), [1].into()]);
}

#[test]
fn newcomers_wait_until_there_are_enough_to_hold_a_copy() {
    let mut model = Model::new(&[4, 4, 4], None);
    model.set_copies("auto");
    model.bytes_per_bucket = SHARD_BYTES_MAX / 2048;
    model.add(20, "z0");
    assert!(!model.step());
    model.add(21, "z0");
    model.settle();
    assert_eq!([20, 21].map(|node| model.buckets_of(node)), [2048, 2048]);
}

#[test]
fn a_copy_ends_with_its_last_node_and_is_built_again_when_that_returns() {
    let mut model = Model::new(&[2, 2, 2], Some(1));
    model.set_copies("2");
    model.settle();
    model.dead.insert(0);
    model.settle();
    assert_eq!((model.holders(), model.placement.copies.number_of(1)), (vec![[1].into()], 0));
    model.dead.clear();
    model.settle();
    assert_eq!(model.holders(), [[0, 1].into()]);
}

#[test]
fn a_split_waits_for_every_zone_but_not_for_a_further_copy() {
    for (silent, shards_then) in [(&[1][..], 2), (&[0, 1], 1)] {
        let mut model = Model::new(&[2, 2, 2], Some(1));
        model.set_copies("2");
        model.settle();
        model.placement.splitting.insert(ShardId::ALL);
        let mut observations = model.observe();
        observations.extend(silent.iter().map(|&node| (node, Observation::Silent)));
        model.placement = model.review(&observations).unwrap_or(model.placement.clone());
        assert_eq!(model.placement.shards().len(), shards_then);
        model.settle();
        assert!(model.placement.has_wanted_copies());
    }
}

#[test]
fn two_copies_in_one_zone_do_not_make_up_for_a_zone_that_leaves() {
    let mut model = Model::new(&[2, 2, 1, 1], Some(1));
    model.set_copies("2");
    model.settle();
    model.placement.draining.insert(5);
    model.dead.insert(4);
    while let Some(next) = model.review(&model.observe()) {
        model.placement = next;
    }
    assert_eq!(model.buckets_of(5), 4096);
}

#[test]
fn a_new_zone_gets_its_first_replica_before_any_zone_gets_a_further_one() {
    let mut model = Model::new(&[2, 2], Some(1));
    model.set_copies("2");
    model.add(8, "z2");
    model.add(9, "z2");
    assert!(model.step());
    let builders = model.placement.shards()[0].replicas.iter().filter(|replica| !replica.serving);
    assert_eq!(Vec::from_iter(builders.map(|replica| replica.node)), [8]);
    model.settle();
    assert!(model.placement.has_wanted_copies());
}

proptest! {
    #[test]
    fn any_history_of_copies_keeps_every_zone_whole_and_comes_to_rest(
        events in prop::collection::vec((0..8u8, 0..12 as NodeId), 0..60),
    ) {
        let mut model = Model::new(&[3, 2, 2], None);
        for (event, node) in events {
            let may_leave = model.placement.member(node).is_some() && ![0, 3, 5].contains(&node);
            match event {
                0 if model.placement.member(node).is_none() => model.add(node, &format!("z{}", node % 3)),
                1 if may_leave => drop(model.placement.draining.insert(node)),
                2 if may_leave => drop(model.dead.insert(node)),
                3 => drop(model.dead.remove(&node)),
                4 => model.set_copies(["auto", "1", "2", "3"][node as usize % 4]),
                _ => drop(model.step()),
            }
        }
        model.dead.clear();
        model.settle();
        prop_assert!(model.placement.draining.is_empty() && model.placement.has_wanted_copies());
    }
}
