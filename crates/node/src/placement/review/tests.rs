mod copies;
mod extras;
mod orders;
mod passing;
mod room;

use hexad_model::Member;
use proptest::prelude::*;

use super::*;
use crate::placement::initial::initial_placement;
use crate::placement::initial::tests::members;

/// A cluster whose living nodes build whatever they are assigned at once.
struct Model {
    placement: Placement,
    founders: BTreeSet<NodeId>,
    dead: BTreeSet<NodeId>,
    full: BTreeSet<NodeId>,
    bytes_per_bucket: u64,
    shard_bytes_max: u64,
    has_bands: bool,
    voters_max: usize,
    has_had_copies: bool,
    /// Whether the zones' stores have synced all that a drained node held.
    has_synced: bool,
    /// What each copy asks of each shard, by its position, lately and for long.
    demands: Vec<[u32; 2]>,
    /// A shard whose queries all end up in one of three zones.
    overflow: Option<(ShardId, &'static str)>,
    disk_bytes: u64,
    no_needs: Needs,
}

const SHARD_BYTES_MAX: u64 = 1 << 20;
const SHORTAGE_TIME: Duration = Duration::from_secs(180);
const EXTRA_RULES: ExtraRules =
    ExtraRules { busy_from: 100.0, waits_from_ms: 0, copy_bytes_per_second: 1, is_erasing: false };

impl Model {
    fn new(zone_sizes: &[usize], shards: Option<usize>) -> Self {
        Self::with_voters(zone_sizes, shards, 6)
    }

    fn with_voters(zone_sizes: &[usize], shards: Option<usize>, voters_max: usize) -> Self {
        let mut members = members(zone_sizes);
        crate::choose_voters(&mut members, voters_max);
        let placement = initial_placement(&members, shards, Default::default()).unwrap();
        let founders = placement.members().iter().map(|member| member.id).collect();
        Self {
            placement,
            founders,
            dead: BTreeSet::new(),
            full: BTreeSet::new(),
            bytes_per_bucket: 1,
            shard_bytes_max: SHARD_BYTES_MAX,
            voters_max,
            has_bands: false,
            has_had_copies: false,
            has_synced: true,
            demands: Vec::new(),
            overflow: None,
            disk_bytes: u64::MAX,
            no_needs: Needs::default(),
        }
    }

    fn add(&mut self, id: NodeId, zone: &str) {
        let mut draft = Draft::of(&self.placement);
        let member = Member { id, zone: zone.into(), voter: false, ..self.placement.members()[0].clone() };
        draft.members.insert(id, member);
        self.placement = draft.finish();
    }

    fn observe(&self) -> BTreeMap<NodeId, Observation> {
        let holdings = Draft::of(&self.placement).holdings();
        let observe = |(id, mut shards): (NodeId, Vec<ShardId>)| {
            if self.dead.contains(&id) {
                return (id, Observation::Dead);
            }
            shards.extend(self.placement.extras.iter().filter(|it| it.node == id).map(|it| it.shard));
            let free_bytes = self.disk_bytes - buckets(&shards) as u64 * self.bytes_per_bucket;
            let splitting = self.placement.splitting.iter().filter(|shard| shards.contains(shard));
            let halves: Vec<ShardId> = splitting.flat_map(|shard| shard.halves().unwrap()).collect();
            shards.extend(halves);
            let replicas = shards.into_iter().map(|shard| ReplicaStatus {
                shard,
                state: ReplicaState::Current,
                applied: 0,
                durable: 0,
                horizon: 0,
                is_marked: false,
                disk_bytes: buckets(&[shard]) as u64 * self.bytes_per_bucket,
                problem: None,
                is_checked: true,
                demand: self.demand(shard, id),
            });
            let status = NodeStatus {
                id,
                zone: String::new(),
                voter: self.placement.member(id).unwrap().voter,
                leader: false,
                state: crate::NodeState::Ready,
                is_current: true,
                can_vote: true,
                commit: 0,
                layout_version: 0,
                free_bytes: if self.full.contains(&id) { 0 } else { free_bytes },
                disk_sickness: None,
                has_kept_failing: false,
                log_problem: None,
                clear_room: hexad_log::ClearRoom::UNLIMITED,
                replicas: replicas.collect(),
                cpu_percent: 0,
                core_waits_ms: 0,
                disk_use: crate::DiskUse::default(),
                is_purging: false,
            };
            (id, Observation::Answered(status))
        };
        holdings.into_iter().map(observe).collect()
    }

    /// That of a new leader, which knows of no need yet.
    fn first_review<'a>(&'a self, observations: &'a BTreeMap<NodeId, Observation>) -> Review<'a> {
        Review {
            observations,
            free_to_leave: &[],
            founders: &self.founders,
            voters_max: self.voters_max,
            shard_bytes_max: self.shard_bytes_max,
            has_bands: self.has_bands,
            splits_from: Some(0),
            extra_rules: Some(EXTRA_RULES),
            needs: &self.no_needs,
            shortage_time: SHORTAGE_TIME,
        }
    }

    /// Those of a leader to whom the nodes have said the same for a day.
    fn lasting_needs(&self, observations: &BTreeMap<NodeId, Observation>) -> Needs {
        let first = self.first_review(observations);
        let seen = first.needs_after(Duration::ZERO, &self.placement);
        Review { needs: &seen, ..first }.needs_after(Duration::from_secs(86_400), &self.placement)
    }

    fn review(&self, observations: &BTreeMap<NodeId, Observation>) -> Option<Placement> {
        let placement = &self.placement;
        let has_nothing = |&node: &NodeId| {
            placement.shards_of(node).count() == 0 && placement.voters().all(|voter| voter.id != node)
        };
        let free_to_leave =
            placement.draining.iter().copied().filter(has_nothing).filter(|_| self.has_synced);
        let free_to_leave = Vec::from_iter(free_to_leave);
        let first = Review { free_to_leave: &free_to_leave, ..self.first_review(observations) };
        let needs = self.lasting_needs(observations);
        let review = Review { needs: &needs, ..first };
        // As in the controller, both steps are taken on the same observations.
        let moved = review.next_replicas(&self.placement);
        review.next_voters(moved.as_ref().unwrap_or(&self.placement)).or(moved)
    }

    /// One review, checked for what must hold at every step. False if it changed nothing.
    fn step(&mut self) -> bool {
        let Some(next) = self.review(&self.observe()) else { return false };
        for shard in next.shards() {
            let before = &self.placement.shards()[self.placement.index_of(shard.id.start)];
            let serving_zones = |placement: &Placement, shard: &hexad_model::Shard| -> Vec<String> {
                let serving = shard.replicas.iter().filter(|replica| replica.serving);
                serving.map(|replica| placement.member(replica.node).unwrap().zone.clone()).collect()
            };
            let holders: BTreeSet<NodeId> = shard.replicas.iter().map(|replica| replica.node).collect();
            assert_eq!(holders.len(), shard.replicas.len(), "no node is listed twice");
            let zones = serving_zones(&next, shard);
            if !self.has_had_copies {
                assert_eq!(zones.len(), zones.iter().collect::<BTreeSet<_>>().len(), "one to a zone");
            }
            assert!(serving_zones(&self.placement, before).iter().all(|zone| zones.contains(zone)));
            for replica in shard.replicas.iter().filter(|replica| replica.serving) {
                assert!(before.replicas.iter().any(|old| old.node == replica.node), "built before it serves");
            }
        }
        assert!(self.strengthens_no_rule(&next));
        self.placement = next;
        true
    }

    fn strengthens_no_rule(&self, next: &Placement) -> bool {
        let voters: Vec<_> = next.members().iter().filter(|member| member.voter).collect();
        let in_zone = |zone: &str| voters.iter().filter(|voter| voter.zone == zone).count();
        let was_one_zone = self.voters().iter().all(|voter| voter.zone == voters[0].zone);
        // The rule of a first zone ends in steps, none of which may strengthen it.
        let is_rule_ending = self.placement.ruling_zone().is_some_and(|zone| {
            let (own, others): (Vec<_>, Vec<_>) = self.voters().into_iter().partition(|it| it.zone == zone);
            next.ruling_zone() == Some(zone)
                && in_zone(zone) <= own.len()
                && voters.len() - in_zone(zone) >= others.len()
        });
        was_one_zone || is_rule_ending || next.ruling_zone().is_none()
    }

    fn settle(&mut self) {
        assert!((0..500).any(|_| !self.step()), "the reviews never come to rest");
    }

    fn voters(&self) -> Vec<&Member> {
        self.placement.members().iter().filter(|member| member.voter).collect()
    }

    fn buckets_of(&self, node: NodeId) -> usize {
        buckets(&Draft::of(&self.placement).holdings()[&node])
    }
}

#[test]
fn a_healthy_cluster_is_left_alone() {
    for (sizes, shards) in
        [(&[1][..], None), (&[3, 2, 2], None), (&[4, 4, 4], Some(1)), (&[3, 3, 3], Some(7))]
    {
        assert!(!Model::new(sizes, shards).step(), "{sizes:?}");
    }
}

#[test]
fn a_silent_node_is_waited_for() {
    let model = Model::new(&[2, 2, 2], None);
    let mut observations = model.observe();
    observations.insert(0, Observation::Silent);
    assert_eq!(model.review(&observations), None);
}

#[test]
fn a_dead_voter_loses_its_replicas_and_its_vote_to_its_zone() {
    let mut model = Model::new(&[3, 3, 3], Some(6));
    model.dead.insert(0);
    model.settle();
    assert_eq!([0, 1, 2].map(|node| model.buckets_of(node)), [0, 2048, 2048]);
    assert!(!model.placement.member(0).unwrap().voter);

    model.dead.clear();
    model.settle();
    assert!(model.buckets_of(0) > 1300, "it takes its share again when it returns");
}

#[test]
fn a_replica_that_is_behind_does_not_take_over() {
    let mut model = Model::with_voters(&[2, 2, 2], None, 3);
    model.placement.draining.insert(1);
    assert!(model.step());
    let mut observations = model.observe();
    let Some(Observation::Answered(builder)) = observations.get_mut(&0) else { panic!() };
    builder.replicas[1].state = ReplicaState::CatchingUp;
    assert_eq!(model.review(&observations), None);
}

#[test]
fn doubling_the_nodes_splits_and_spreads_every_shard() {
    let mut model = Model::new(&[2, 2, 2], None);
    (6..12).for_each(|id| model.add(id, &format!("z{}", id % 3)));
    model.settle();
    assert!((0..12).all(|node| model.buckets_of(node) == 1024), "{:?}", model.placement.shards());
}

#[test]
fn a_new_zone_gets_a_whole_copy() {
    let mut model = Model::new(&[2, 2], None);
    model.add(9, "z2");
    model.settle();
    assert_eq!(model.buckets_of(9), 4096);
}

#[test]
fn a_newcomer_without_room_has_no_shard_split() {
    let mut model = Model::new(&[1, 1, 1], None);
    model.add(3, "z0");
    model.full.insert(3);
    model.settle();
    assert_eq!(model.placement.shards().len(), 1);
    model.full.clear();
    model.settle();
    assert_eq!([0, 3].map(|node| model.buckets_of(node)), [2048; 2]);
}

#[test]
fn no_split_begins_in_the_review_that_ends_the_last() {
    let mut model = Model::new(&[1, 1, 1], None);
    model.bytes_per_bucket = SHARD_BYTES_MAX / 600;
    assert!(model.step() && model.step());
    assert!(model.placement.shards().len() == 2 && model.placement.splitting.is_empty());
}

#[test]
fn a_shard_is_not_moved_to_a_node_that_holds_it() {
    let mut model = Model::new(&[1, 1, 1], Some(8));
    model.has_had_copies = true;
    model.add(3, "z0");
    // As after two copies were joined. Neither holder is sound, so neither replica is dropped.
    let mut draft = Draft::of(&model.placement);
    let mut first = draft.shards.first_entry().unwrap();
    first.get_mut().push(Replica { node: 3, serving: true });
    let shared = *first.key();
    model.placement = draft.finish();
    let mut observations = model.observe();
    for node in [0, 3] {
        let Some(Observation::Answered(status)) = observations.get_mut(&node) else { panic!() };
        status.replicas.retain(|replica| replica.shard != shared);
    }
    let next = model.review(&observations).unwrap();
    assert_eq!(next.shard(shared), model.placement.shard(shared));
}

#[test]
fn large_shards_split_until_they_fit() {
    let mut model = Model::new(&[1, 1, 1], None);
    model.bytes_per_bucket = SHARD_BYTES_MAX / 600;
    model.settle();
    assert_eq!(model.placement.shards().len(), 8);
}

#[test]
fn a_vote_is_not_handed_over_while_the_others_could_not_commit_alone() {
    let mut model = Model::with_voters(&[2, 2, 2], None, 3);
    model.placement.draining.insert(0);
    let mut observations = model.observe();
    observations.insert(2, Observation::Silent);
    while let Some(next) = model.review(&observations) {
        model.placement = next;
    }
    assert!(model.placement.member(0).unwrap().voter);
    model.settle();
    assert!(model.placement.member(0).is_none());
}

#[test]
fn a_cluster_that_grows_gets_the_voters_of_its_new_size() {
    for (founders, nodes, voters) in [(1, 3, 3), (1, 4, 3), (3, 6, 3), (1, 6, 6), (1, 15, 6), (3, 9, 6)] {
        let mut model = Model::new(&[founders], None);
        (founders as NodeId..nodes).for_each(|id| model.add(id, &format!("z{}", id % 3)));
        for _ in 0..nodes {
            model.step();
            assert!(model.voters().len() >= founders.min(2), "no disk comes to have the only log");
        }
        model.settle();
        assert_eq!(model.voters().len(), voters);
        assert_eq!(model.voters().iter().map(|voter| &voter.zone).collect::<BTreeSet<_>>().len(), 3);
    }
}

#[test]
fn the_only_voter_retires_although_a_second_zone_is_ready_before_its_heir() {
    let mut model = Model::new(&[2], None);
    let mut draft = Draft::of(&model.placement);
    draft.draining.insert(0);
    model.placement = draft.finish();
    model.add(7, "elsewhere");
    let without_heir = |model: &Model| model.observe().into_iter().filter(|&(id, _)| id != 1).collect();
    while let Some(next) = model.review(&without_heir(&model)) {
        model.placement = next;
    }
    model.settle();
    assert_eq!(Vec::from_iter(model.placement.voters().map(|voter| voter.id)), [1, 7]);
    assert!(model.placement.member(0).is_none());
}

#[test]
fn a_drained_node_stays_until_the_only_replica_has_synced_what_it_had() {
    let mut model = Model::new(&[2], None);
    model.has_synced = false;
    let mut draft = Draft::of(&model.placement);
    draft.draining.insert(1);
    model.placement = draft.finish();
    while !Draft::of(&model.placement).holdings()[&1].is_empty() {
        assert!(model.step());
    }

    assert!(!model.step());
    model.has_synced = true;
    model.settle();
    assert!(model.placement.member(1).is_none());
}

#[test]
fn a_voter_that_has_no_heir_takes_its_vote_with_it() {
    let votes = |model: &Model| {
        ["z0", "z1", "z2"].map(|zone| model.voters().iter().filter(|it| it.zone == zone).count())
    };
    for (sizes, while_dead) in [([2, 2, 2], [1, 2, 2]), ([1, 1, 1], [0, 1, 1])] {
        let mut model = Model::new(&sizes, None);
        model.dead.insert(0);
        model.settle();
        assert_eq!(votes(&model), while_dead);
        model.dead.clear();
        model.settle();
        assert_eq!(votes(&model), sizes);
    }

    // With two of four voters, zone z2 could stop the log by failing.
    let mut model = Model::new(&[2, 2, 2], None);
    model.placement.draining.extend([0, 2]);
    model.settle();
    assert_eq!((votes(&model), model.placement.members().len()), ([1, 1, 1], 4));
}

#[test]
fn nothing_is_built_on_a_full_disk_and_a_split_that_meets_one_is_called_off() {
    let mut model = Model::new(&[3, 3, 3], None);
    model.dead.insert(2);
    model.full.insert(0);
    model.settle();
    assert_eq!([0, 1].map(|node| model.buckets_of(node)), [1365, 2731]);

    let shard = model.placement.shards()[0].id;
    model.placement.splitting.insert(shard);
    let mut observations = model.observe();
    let Some(Observation::Answered(full)) = observations.get_mut(&0) else { panic!() };
    full.replicas[1].problem = Some("no room".into());
    let next = model.review(&observations).unwrap();
    assert!(next.splitting.is_empty() && next.shard(shard).is_some());
}

#[test]
fn a_fourth_zone_can_leave_but_not_while_its_copy_is_one_of_three() {
    let mut model = Model::new(&[1, 1, 1, 1], None);
    model.placement.draining.insert(3);
    model.dead.insert(0);
    while let Some(next) = model.review(&model.observe()) {
        model.placement = next;
    }
    assert_eq!(model.buckets_of(3), 4096);

    model.dead.clear();
    while let Some(next) = model.review(&model.observe()) {
        model.placement = next;
    }
    assert_eq!((model.placement.members().len(), model.voters().len()), (3, 3));
}

#[test]
fn a_split_goes_on_without_a_silent_fourth_replica_but_waits_for_a_third() {
    for (sizes, shards_then) in [(&[1, 1, 1, 1][..], 2), (&[1, 1, 1], 1)] {
        let mut model = Model::new(sizes, None);
        model.placement.splitting.insert(ShardId::ALL);
        let mut observations = model.observe();
        observations.insert(2, Observation::Silent);
        model.placement = model.review(&observations).unwrap_or(model.placement.clone());
        assert_eq!(model.placement.shards().len(), shards_then);
        model.settle();
        assert!(model.placement.shards().iter().all(|shard| shard.replicas.len() == sizes.len()));
    }
}

proptest! {
    #[test]
    fn any_history_keeps_every_zone_whole_and_comes_to_rest(
        events in prop::collection::vec((0..6u8, 0..12 as NodeId), 0..40),
    ) {
        let mut model = Model::new(&[3, 2, 2], None);
        for (event, node) in events {
            // The first node of each zone stays, so that there is somewhere to go.
            let may_leave = model.placement.member(node).is_some() && ![0, 3, 5].contains(&node);
            match event {
                0 if model.placement.member(node).is_none() => model.add(node, &format!("z{}", node % 3)),
                1 if may_leave => drop(model.placement.draining.insert(node)),
                2 if may_leave => drop(model.dead.insert(node)),
                3 => drop(model.dead.remove(&node)),
                _ => drop(model.step()),
            }
        }
        model.dead.clear();
        model.settle();
        prop_assert!(model.placement.draining.is_empty() && model.placement.splitting.is_empty());
        prop_assert!(model.placement.shards().iter().all(|shard| shard.replicas.len() == 3));
    }
}

#[test]
fn no_zone_begins_to_leave_until_the_last_has_checked_its_replicas() {
    let mut model = Model::new(&[1, 1, 1], None);
    model.placement.draining.extend([1, 2]);
    let mut observations = model.observe();
    assert!(model.review(&observations).is_some());
    for observation in observations.values_mut() {
        let Observation::Answered(status) = observation else { continue };
        status.replicas.iter_mut().for_each(|replica| replica.is_checked = false);
    }
    assert!(model.review(&observations).is_none(), "the other zones begin to leave");
}
