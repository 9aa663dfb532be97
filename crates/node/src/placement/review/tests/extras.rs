//! Extra replicas for busy shards.

use hexad_model::Extra;

use super::*;
use crate::Demand;

impl Model {
    /// The part of its copy's demand for `shard` that reaches `node`.
    pub(super) fn demand(&self, shard: ShardId, node: NodeId) -> Demand {
        let placement = &self.placement;
        let is_near = |it: &&Extra| it.is_ready && placement.copy_of(it.node) == placement.copy_of(node);
        let mut extras = placement.extras_of(shard).filter(is_near);
        let per_mille = match placement.is_extra(shard, node) {
            true => extras.find(|it| it.node == node).map_or(0, |it| it.per_mille),
            false => 1000 - extras.map(|it| it.per_mille).sum::<u16>(),
        };
        let whole = self.demands.get(placement.index_of(shard.start)).copied().unwrap_or_default();
        let times = match self.overflow {
            Some((busy, zone)) if busy == shard => 3 * u32::from(placement.zone_of(node) == Some(zone)),
            _ => 1,
        };
        let [recent, lasting] = whole.map(|it| it / 1000 * u32::from(per_mille) * times);
        Demand { recent, lasting: Some(lasting) }
    }

    fn ask(&mut self, demands: impl IntoIterator<Item = u32>) {
        self.demands = demands.into_iter().map(|it| [it * 1000; 2]).collect();
        self.settle();
    }

    fn busiest_over_mean(&self) -> f64 {
        let work = |it: &Member| -> f64 {
            self.placement.shards_of(it.id).map(|shard| f64::from(self.demand(shard.id, it.id).recent)).sum()
        };
        let all = Vec::from_iter(self.placement.members().iter().map(work));
        all.iter().copied().fold(0.0, f64::max) * all.len() as f64 / all.iter().sum::<f64>()
    }
}

/// A band of three shards in twenty has four times the demand of the others.
fn banded() -> impl Iterator<Item = u32> {
    (0..20).map(|shard| if shard < 3 { 40 } else { 10 })
}

#[test]
fn a_busy_band_gets_extras_and_gives_them_back_once_it_has_long_been_calm() {
    let mut model = Model::new(&[20, 20, 20], None);
    let founding = model.placement.clone();
    model.ask([12, 8].repeat(10));
    assert_eq!(model.placement, founding);
    model.ask(banded());
    assert!(model.busiest_over_mean() <= 1.3, "{}", model.busiest_over_mean());
    assert!(model.placement.extras.len() <= 3 * 9 && model.placement.has_wanted_copies());

    let spread = model.placement.clone();
    model.demands.iter_mut().for_each(|[recent, _]| *recent = 0);
    assert!(!model.step(), "a pause costs no copy: {spread:?}");
    model.ask([10; 20]);
    assert_eq!(model.placement, founding);
}

#[test]
fn extras_for_past_traffic_give_way_when_another_shard_needs_their_nodes() {
    let mut model = Model::new(&[12, 12, 12], None);
    model.ask([1200]);
    model.demands = vec![[0, 1_200_000], [1_200_000, 0]];
    model.settle();
    assert!(model.busiest_over_mean() <= 1.45, "{}", model.busiest_over_mean());
}

#[test]
fn every_zone_gets_extras_although_one_takes_the_overflow_of_the_others() {
    let mut model = Model::new(&[13, 13, 13], None);
    let shard = model.placement.shards()[1].id;
    model.overflow = Some((shard, "z1"));
    model.ask((0..13).map(|index| if index == 1 { 30 } else { 10 }));
    let in_zone = |zone| {
        model.placement.extras_of(shard).filter(|it| model.placement.zone_of(it.node) == Some(zone)).count()
    };
    let counts = ["z0", "z1", "z2"].map(in_zone);
    assert!(counts[0] > 0 && counts == [counts[0]; 3], "{counts:?}");
}

#[test]
fn extras_of_idle_shards_give_their_hosts_up_although_those_shards_nodes_have_other_work() {
    let cases = [
        [
            [0, 0, 7, 0, 2, 0, 2, 6, 7, 8, 8, 11, 0, 0, 0, 0],
            [0, 0, 0, 0, 0, 0, 0, 0, 5, 0, 0, 0, 4, 7, 0, 10],
        ],
        [[0, 8, 0, 0, 4, 2, 4, 7, 0, 7, 5, 10, 0, 5, 7, 6], [0, 0, 5, 0, 0, 0, 0, 0, 8, 0, 0, 0, 0, 0, 0, 0]],
    ];
    for phases in cases {
        let mut model = Model::new(&[16], None);
        phases.iter().for_each(|phase| model.ask(phase.map(|it: u32| 5 + it.pow(3))));
        assert!(model.busiest_over_mean() <= 1.45, "{}", model.busiest_over_mean());
    }
}

#[test]
fn a_shard_that_has_more_than_its_share_of_the_hosts_gives_one_up() {
    let mut model = Model::new(&[16], None);
    let phases = [
        [0, 11, 0, 0, 0, 0, 4, 9, 11, 4, 6, 11, 8, 7, 3, 10],
        [0, 2, 6, 0, 0, 0, 8, 2, 2, 0, 0, 3, 0, 0, 0, 7],
    ];
    phases.iter().for_each(|phase| model.ask(phase.map(|it: u32| 5 + it.pow(3))));
    assert!(model.busiest_over_mean() < 1.7, "{}", model.busiest_over_mean());
}

#[test]
fn an_extra_that_was_only_just_worth_its_copy_is_not_dropped_again() {
    let cases: [&[[u32; 16]]; 2] = [
        &[[0, 10, 11, 0, 1, 0, 11, 3, 4, 11, 0, 8, 9, 10, 1, 1]],
        &[
            [0, 0, 10, 1, 10, 8, 1, 10, 1, 9, 8, 1, 9, 0, 3, 5],
            [2, 6, 9, 0, 0, 0, 7, 3, 8, 9, 0, 0, 2, 0, 2, 4],
        ],
    ];
    for phases in cases {
        let mut model = Model::new(&[16], None);
        phases.iter().for_each(|phase| model.ask(phase.map(|it| 5 + it.pow(3))));
        assert!(!model.step());
    }
}

#[test]
fn one_popular_key_is_served_by_most_nodes() {
    let mut model = Model::new(&[12, 12, 12], None);
    model.ask([0, 0, 1200]);
    assert!(model.busiest_over_mean() <= 1.3, "{}", model.busiest_over_mean());
}

#[test]
fn a_busy_machine_lends_one_shard_at_a_time_and_only_to_other_machines() {
    let mut model = Model::new(&[20], None);
    let mut draft = Draft::of(&model.placement);
    draft.members.values_mut().for_each(|it| it.peer_address = format!("machine{}:{}", it.id / 5, it.id));
    model.placement = draft.finish();
    model.demands = banded().map(|it| [it * 1000; 2]).collect();
    while model.step() {
        let unbuilt = model.placement.extras.iter().filter(|it| !it.is_ready);
        assert!(BTreeSet::from_iter(unbuilt.map(|it| it.shard)).len() <= 1);
    }
    assert!(model.busiest_over_mean() <= 1.3 && model.placement.extras.iter().all(|it| it.node >= 5));
}

#[test]
fn an_extra_takes_the_place_of_a_dead_replica() {
    let mut model = Model::new(&[20, 20, 20], None);
    model.ask(banded());
    let (before, shard) = (model.placement.clone(), model.placement.shards()[1].clone());
    model.dead.insert(shard.replicas[0].node);
    model.settle();
    let heirs =
        Vec::from_iter(model.placement.shards()[1].serving().filter(|&it| before.is_extra(shard.id, it)));
    assert_eq!(heirs.len(), 1);
}

#[test]
fn extras_leave_room_for_repairs_and_go_when_the_data_grows() {
    // A node has room for its own shard and one more.
    let mut model = Model { disk_bytes: 205 * 3, ..Model::new(&[20, 20, 20], None) };
    model.ask([2000]);
    assert_eq!(model.placement.extras.len(), 3 * 15);
    model.disk_bytes = 205 * 2 + 20;
    model.settle();
    assert_eq!(model.placement.extras, []);
}

#[test]
fn a_shard_that_splits_loses_its_extras() {
    let mut model = Model::new(&[20, 20, 20], None);
    model.ask(banded());
    let shard = model.placement.shards()[0].id;
    let next = crate::PlacementOrder::Split(shard).applied_to(&model.placement).unwrap();
    assert_eq!((next.extras_of(shard).count(), next.shards()[0].replicas.len()), (0, 3));
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2_000))]
    #[test]
    fn any_skew_comes_to_rest_without_a_busy_node(
        phases in proptest::collection::vec(proptest::collection::vec(0..12u32, 16), 1..3),
    ) {
        let mut model = Model::new(&[16], None);
        for (number, phase) in phases.iter().enumerate() {
            model.ask(phase.iter().map(|it| 5 + it.pow(3)));
            let hosts = BTreeSet::from_iter(model.placement.extras.iter().map(|it| it.node));
            prop_assert_eq!(hosts.len(), model.placement.extras.len());
            prop_assert!(model.busiest_over_mean() < 1.7, "{} in phase {number}", model.busiest_over_mean());
        }
    }
}
