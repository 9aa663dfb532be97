//! Random orders and deaths, each of which may come while earlier ones are still being carried out.

use proptest::test_runner::RngSeed;

use super::*;
use crate::placement::pending_votes::due_a_vote;
use crate::placement::{PlacementOrder, is_vote_stuck};

#[derive(Debug, Clone)]
enum Event {
    Join {
        zone: usize,
    },
    /// Nodes are picked by their position among the members.
    Retire {
        nodes: Vec<usize>,
        allows_fewer_zones: bool,
    },
    RetireZone {
        zone: usize,
    },
    SetCopies(&'static str),
    Die {
        node: usize,
    },
    AllReturn,
}

fn event() -> impl Strategy<Value = Event> {
    prop_oneof![
        (0..4usize).prop_map(|zone| Event::Join { zone }),
        (prop::collection::vec(0..60usize, 1..4), any::<bool>())
            .prop_map(|(nodes, allows_fewer_zones)| Event::Retire { nodes, allows_fewer_zones }),
        (0..4usize).prop_map(|zone| Event::RetireZone { zone }),
        prop::sample::select(&["1", "2", "3", "auto"]).prop_map(Event::SetCopies),
        (0..60usize).prop_map(|node| Event::Die { node }),
        Just(Event::AllReturn),
    ]
}

impl Model {
    /// An order that is refused changes nothing.
    fn give(&mut self, order: PlacementOrder) {
        if let Ok(placement) = order.applied_to(&self.placement) {
            self.placement = placement;
        }
    }

    fn has_quorum(&self) -> bool {
        self.voters().iter().filter(|voter| !self.dead.contains(&voter.id)).count() * 2 > self.voters().len()
    }

    fn meet(&mut self, event: Event, new_id: NodeId) {
        let members = self.placement.members().to_vec();
        let pick = |position: usize| members[position % members.len()].id;
        match event {
            Event::AllReturn => self.dead.clear(),
            Event::Die { node } => drop(self.dead.insert(pick(node))),
            _ if !self.has_quorum() => {}
            Event::Join { zone } => self.add(new_id, &format!("z{zone}")),
            Event::Retire { nodes, allows_fewer_zones } => {
                let nodes = nodes.into_iter().map(pick).collect();
                self.give(PlacementOrder::DrainAll { nodes, allows_fewer_zones });
            }
            Event::RetireZone { zone } => {
                let nodes =
                    members.iter().filter(|it| it.zone == format!("z{zone}")).map(|it| it.id).collect();
                self.give(PlacementOrder::DrainAll { nodes, allows_fewer_zones: true });
            }
            Event::SetCopies(count) => self.give(PlacementOrder::SetCopies(count.parse().unwrap())),
        }
    }

    /// One review, whose result the log must be willing to take. False if it changed nothing.
    fn carry_on(&mut self) -> bool {
        let Some(next) = self.review(&self.observe()).filter(|_| self.has_quorum()) else { return false };
        for shard in next.shards() {
            let holders: BTreeSet<NodeId> = shard.replicas.iter().map(|replica| replica.node).collect();
            assert_eq!(holders.len(), shard.replicas.len(), "no node is listed twice");
            assert!(shard.serving().next().is_some());
        }
        let is_last_zone =
            Draft::of(&next).staying_zones().iter().all(|zone| Some(&**zone) == next.ruling_zone());
        let has_ruled = self.placement.ruling_zone() == next.ruling_zone() && self.strengthens_no_rule(&next);
        assert!(next.ruling_zone().is_none() || has_ruled || is_last_zone, "no zone comes to rule");
        self.placement = next;
        true
    }

    fn settle_orders(&mut self) {
        assert!((0..500).any(|_| !self.carry_on()), "the reviews never come to rest");
    }

    fn stuck_voters(&self) -> BTreeSet<NodeId> {
        self.placement.draining.iter().copied().filter(|&node| is_vote_stuck(&self.placement, node)).collect()
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 2_000, rng_seed: RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn every_order_that_is_taken_ends_or_is_known_to_need_a_third_zone(
        zone_sizes in prop::collection::vec(1..4usize, 1..5),
        voters_max in 3..7usize,
        events in prop::collection::vec((event(), 0..8usize), 1..8),
    ) {
        let mut model = Model::with_voters(&zone_sizes, None, voters_max);
        for (new_id, (event, reviews)) in (100..).zip(events) {
            model.meet(event, new_id);
            for _ in 0..reviews {
                model.carry_on();
            }
        }
        model.dead.clear();
        let stuck = model.stuck_voters();
        model.settle_orders();
        prop_assert!(stuck.is_subset(&model.placement.draining), "an order that could end was given up");
        prop_assert_eq!(&model.placement.draining, &model.stuck_voters(), "a retirement never ends");

        model.add(99, "third");
        model.settle_orders();
        let placement = &model.placement;
        prop_assert!(placement.draining.is_empty() && placement.has_wanted_copies());
        prop_assert!(placement.indispensable_zone().is_none() && due_a_vote(placement, voters_max).is_empty());
    }
}
