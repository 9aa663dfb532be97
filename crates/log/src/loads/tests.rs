use std::sync::Arc;

use hexad_model::{BUCKETS, Hub, Hubs, Member, Placement, Replica, Shard};

use super::*;
use crate::state::ZoneChange;

const SHARD: ShardId = ShardId { start: 0, end: BUCKETS as Bucket };

/// One shard on nodes 1, 2 and 3. Node 4 shares node 1's zone.
struct Machine {
    loads: Loads,
    layout: Layout,
    zones: Zones,
    counters: Counters,
    commit: Commit,
    effects: LoadEffects,
}

impl Machine {
    fn new() -> Self {
        Self::with_replicas(&[(1, true), (2, true), (3, true)])
    }

    /// The shard has these replicas, each with whether it serves.
    fn with_replicas(replicas: &[(NodeId, bool)]) -> Self {
        let replicas = replicas.iter().map(|&(node, serving)| Replica { node, serving }).collect();
        Self::with_shards(1..=4, vec![Shard { id: SHARD, replicas }])
    }

    fn with_shards(nodes: impl IntoIterator<Item = NodeId>, shards: Vec<Shard>) -> Self {
        let member = |id: NodeId| {
            let (zone, peer_address, http) = ((id % 3).to_string(), String::new(), String::new());
            Member { id, zone, peer_address, http, voter: true, memory_bytes: 256 << 20 }
        };
        let placement = Placement::new(nodes.into_iter().map(member).collect(), shards);
        let (zones, layout) = (Zones::founding(&placement), Layout::new(1, placement));
        let (loads, counters, effects) = Default::default();
        Self { loads, layout, zones, counters, commit: 1, effects }
    }

    fn apply(&mut self, record: LoadRecord) -> LoadOutcome {
        self.commit += 1;
        self.effects = LoadEffects::default();
        let Self { loads, layout, zones, counters, commit, effects } = self;
        let outcome = loads.apply(record, LoadContext { commit: *commit, layout, zones, counters, effects });
        zones.adopt(*commit, layout, effects.adoptions.iter().map(|(_, staged)| staged));
        outcome
    }

    /// The outcome of a whole load that has these files.
    fn load(&mut self, staged: Vec<Staged>) -> LoadOutcome {
        let load = self.open();
        self.step(load, LoadStep::PinHubs(vec![]));
        self.step(load, LoadStep::Commit(staged))
    }

    /// Whether a load with these files commits. If not, that must be for want of zones.
    fn commits(&mut self, staged: Vec<Staged>) -> bool {
        let outcome = self.load(staged);
        assert!(matches!(outcome, LoadOutcome::Committed(_) | LoadOutcome::TooFewZones(_)), "{outcome:?}");
        matches!(outcome, LoadOutcome::Committed(_))
    }

    fn open(&mut self) -> LoadId {
        self.apply(LoadRecord::Open { token: self.commit });
        self.commit
    }

    fn step(&mut self, load: LoadId, step: LoadStep) -> LoadOutcome {
        self.apply(LoadRecord::Step(load, step))
    }
}

fn staged(holders: &[NodeId]) -> Staged {
    Staged { shard: SHARD, files: vec!["file".into()], holders: holders.to_vec(), offered_after: 1 }
}

fn counters(commit: Commit, value: u64) -> LoadOutcome {
    LoadOutcome::Counters(commit, ShardCounters::new(SHARD, |_, _| value))
}

/// The three steps of a load that has ten new terms of each kind in each bucket.
fn term_steps() -> [LoadStep; 3] {
    let ten = ShardCounters::new(SHARD, |_, _| 10);
    [LoadStep::StartTerms(SHARD), LoadStep::ReserveIds(ten), LoadStep::AdoptTerms(staged(&[1, 2]))]
}

#[test]
fn a_repeated_step_gets_the_same_answer_and_a_late_one_changes_nothing() {
    let mut machine = Machine::new();
    let load = machine.open();
    let answers = [counters(3, 0), counters(3, 0), LoadOutcome::Adopted { commit: 7, is_contested: false }];
    for (step, answer) in term_steps().into_iter().zip(answers) {
        assert!(machine.step(load, step.clone()) == answer);
        assert!(machine.step(load, step) == answer && machine.effects.adoptions.is_empty());
    }
    for step in term_steps() {
        machine.step(load, step);
        assert!(machine.effects.adoptions.is_empty());
    }
    assert_eq!(machine.loads.terms_adopted_at(7), 7);
    assert_eq!(machine.counters.get(TermKind::Iri, 7), 10);
}

#[test]
fn in_every_interleaving_no_loader_waits_and_the_later_one_learns_of_the_contest() {
    for turns in (0u32..64).filter(|turns| turns.count_ones() == 3) {
        let mut machine = Machine::new();
        let loads = [machine.open(), machine.open()];
        let mut answers = [Vec::new(), Vec::new()];
        for loader in (0..6).map(|turn| (turns >> turn & 1) as usize) {
            let step = term_steps()[answers[loader].len()].clone();
            answers[loader].push(machine.step(loads[loader], step));
        }
        let mut summaries = answers.map(|answers| match &answers[..] {
            [
                LoadOutcome::Counters(started_at, _),
                LoadOutcome::Counters(_, first),
                LoadOutcome::Adopted { commit, is_contested },
            ] => (*commit, *started_at, first.max(), *is_contested),
            _ => panic!("a loader had to wait in {turns:06b}"),
        });
        summaries.sort_unstable();
        let [(adopted_at, _, first, _), (_, started_at, other_first, is_contested)] = summaries;
        assert_eq!(first.abs_diff(other_first), 10);
        assert_eq!(is_contested, started_at < adopted_at, "{turns:06b}");
    }
}

#[test]
fn a_term_that_a_writer_numbers_at_any_point_contests_the_adoption() {
    for steps_before in [1, 2] {
        let mut machine = Machine::new();
        let load = machine.open();
        let mut outcome = None;
        for (index, step) in term_steps().into_iter().enumerate() {
            *machine.counters.get_mut(TermKind::Literal, 9) += u64::from(index == steps_before);
            outcome = Some(machine.step(load, step));
        }
        assert!(matches!(outcome, Some(LoadOutcome::Adopted { is_contested: true, .. })));
    }
}

#[test]
fn a_commit_waits_for_replicas_in_two_zones_and_for_spreading_hubs() {
    let mut machine = Machine::new();
    let load = machine.open();
    machine.step(load, LoadStep::PinHubs(vec![]));
    let commit = |holders| LoadStep::Commit(vec![staged(holders)]);
    for holders in [&[1][..], &[1, 1], &[2, 4]] {
        assert!(matches!(machine.step(load, commit(holders)), LoadOutcome::TooFewZones(_)), "{holders:?}");
    }
    let mut hubs = Hubs::default();
    hubs.insert(Id(1), Hub { spreading_from: 1, spread_from: None });
    machine.layout.hubs = Arc::new(hubs);
    assert!(matches!(machine.step(load, commit(&[1, 3])), LoadOutcome::Wait(_)));

    machine.layout.hubs = Arc::default();
    let committed = machine.step(load, commit(&[1, 3]));
    assert_eq!((&committed, machine.effects.adoptions.len()), (&LoadOutcome::Committed(machine.commit), 1));
    for late in [commit(&[1, 3]), LoadStep::Abort] {
        assert_eq!((&machine.step(load, late), machine.effects.adoptions.len()), (&committed, 0));
    }
}

#[test]
fn a_replica_that_is_still_being_built_does_not_stand_in_for_a_serving_one() {
    let commits = |nodes: &[NodeId], serving: &[NodeId], building: NodeId, holders: &[NodeId]| {
        let holding = serving.iter().copied().chain([building]);
        let replicas = holding.map(|node| Replica { node, serving: node != building }).collect();
        Machine::with_shards(nodes.to_vec(), vec![Shard { id: SHARD, replicas }])
            .commits(vec![staged(holders)])
    };
    let (one_zone, all) = (&[1, 4], &[1, 2, 3, 4]);
    assert!(!commits(one_zone, &[1], 4, &[4]) && commits(one_zone, &[1], 4, &[1]));
    assert!(!commits(all, &[1], 4, &[4]) && !commits(all, &[1], 4, &[1]));
    assert!(!commits(all, &[1, 2, 3], 4, &[2, 4]) && commits(all, &[1, 2, 3], 4, &[2, 3]));
    // After a recovery only one zone serves, and a load waits until another's copy is done.
    assert!(!commits(all, &[1], 2, &[1]) && !commits(all, &[1], 2, &[1, 2]));
}

#[test]
fn a_silent_load_expires_and_gives_up_the_hubs() {
    let mut machine = Machine::new();
    let (silent, alive) = (machine.open(), machine.open());
    machine.step(silent, LoadStep::StartTerms(SHARD));
    machine.step(silent, LoadStep::PinHubs(vec![]));
    let idle_since = machine.commit;
    machine.step(alive, LoadStep::PinHubs(vec![Id(1)]));
    assert!(machine.effects.hubs.is_empty(), "the first load's runs rely on the hubs as they were");

    machine.apply(LoadRecord::Expire { idle_since });
    assert_eq!(machine.loads.open(), [alive]);
    assert_eq!(machine.step(silent, LoadStep::Commit(vec![staged(&[1, 2])])), LoadOutcome::Aborted);
    assert!(matches!(machine.step(alive, LoadStep::StartTerms(SHARD)), LoadOutcome::Counters(..)));
}

#[test]
fn files_are_durable_by_zones_and_not_on_the_word_of_a_replica_that_is_being_built() {
    let commits = |replicas, holders| Machine::with_replicas(replicas).commits(vec![staged(holders)]);
    assert!(!commits(&[(1, true), (4, true), (2, true)], &[1, 4]));
    assert!(commits(&[(1, true), (4, true), (2, true)], &[4, 2]));
    assert!(!commits(&[(1, true), (4, false), (2, true)], &[4, 2]));
    assert!(!commits(&[(1, true), (4, false)], &[4]));
    assert!(!commits(&[(1, true), (2, false), (3, false)], &[1, 3]));
    assert!(!commits(&[(1, true), (2, false), (3, false)], &[2, 3]));
}

#[test]
fn the_same_two_zones_must_have_the_files_of_every_shard() {
    let [first, second] = SHARD.halves().unwrap();
    let shard = |id| Shard { id, replicas: (1..=3).map(|node| Replica { node, serving: true }).collect() };
    let mut machine = Machine::with_shards(1..=3, vec![shard(first), shard(second)]);
    let files = |shard, holders| Staged { shard, ..staged(holders) };
    assert!(!machine.commits(vec![files(first, &[1, 2]), files(second, &[1, 3])]));
    assert!(machine.commits(vec![files(first, &[1, 2]), files(second, &[1, 2, 3])]));
    // Node 3 has missed a file of the first shard, so what it gets of a later load does not help.
    assert!(!machine.commits(vec![files(second, &[1, 3])]));
}

#[test]
fn two_copies_that_each_missed_another_load_do_not_make_their_zone_whole() {
    let mut machine = Machine::with_replicas(&[(1, true), (4, true), (2, true)]);
    assert!(machine.commits(vec![staged(&[1, 2])]));
    assert!(!machine.commits(vec![staged(&[4, 2])]));
}

#[test]
fn files_are_offered_again_if_a_holder_has_restarted_since_it_was_asked() {
    let mut machine = Machine::new();
    let started = machine.open();
    machine.zones.apply(started, &machine.layout, &[ZoneChange::Started { node: 3, process_id: 7 }]);
    let LoadOutcome::OfferAgain(offered_after) = machine.load(vec![staged(&[1, 2, 3])]) else { panic!() };
    assert!(machine.commits(vec![Staged { offered_after, ..staged(&[1, 2, 3]) }]));
}

impl Machine {
    fn try_open(&mut self, owner: &str) -> Option<LoadId> {
        let confinement = Confinement { owner: owner.into(), graph: Id(1), hash_key: 0 };
        let outcome = self.apply(LoadRecord::OpenConfined { token: self.commit, confinement });
        matches!(outcome, LoadOutcome::Done(_)).then_some(self.commit)
    }

    /// Whether the load was allowed to reserve ids.
    fn try_reserve(&mut self, load: LoadId) -> bool {
        let [start, reserve, _] = term_steps();
        self.step(load, start);
        matches!(self.step(load, reserve), LoadOutcome::Counters(..))
    }

    /// Takes all that `owner` is allowed, and says how many loads could reserve ids.
    fn take_everything(&mut self, owner: &str) -> usize {
        let loads: Vec<LoadId> = std::iter::from_fn(|| self.try_open(owner)).collect();
        loads.into_iter().filter(|&load| self.try_reserve(load)).count()
    }
}

#[test]
fn a_client_leaves_room_for_others_and_all_clients_for_administrators() {
    let mut machine = Machine::new();
    assert!(machine.take_everything("greedy") > 0 && machine.take_everything("another") > 0);
    (0..100).for_each(|owner| _ = machine.take_everything(&owner.to_string()));
    let admins: Vec<LoadId> = (0..100).map(|_| machine.open()).collect();
    let numbering = admins.iter().filter(|&&load| machine.try_reserve(load)).count();
    assert!((1..=16).contains(&numbering), "{numbering}");

    // One that has ended its numbering makes way for the next.
    let [.., adopt] = term_steps();
    machine.step(admins[0], adopt);
    assert!(machine.try_reserve(admins[99]));
    machine.apply(LoadRecord::ExpireConfined { opened_by: machine.commit });
    assert_eq!(machine.loads.open(), admins);
}

#[test]
fn a_confined_load_that_holds_up_a_split_holds_up_no_other_load() {
    let mut machine = Machine::new();
    let stubborn = machine.try_open("stubborn").unwrap();
    Arc::make_mut(&mut machine.layout.placement).splitting.insert(SHARD);
    let (backup, other) = (machine.open(), machine.try_open("other").unwrap());
    assert_eq!(machine.loads.open(), [stubborn, backup, other]);

    machine.step(stubborn, LoadStep::Abort);
    assert_eq!(machine.try_open("stubborn"), None, "the split's turn has come");
}

#[test]
fn a_wave_is_whole_shards_that_are_in_no_other_wave_and_its_files_are_judged_together() {
    let range = |start: Bucket, end: Bucket| ShardId { start: start * 1024, end: end * 1024 };
    let replicas = Vec::from([1, 2, 3].map(|node| Replica { node, serving: true }));
    let shards = (0..4).map(|it| Shard { id: range(it, it + 1), replicas: replicas.clone() });
    let mut machine = Machine::with_shards(1..=3, shards.collect());
    let (load, wave) = (machine.open(), range(1, 3));
    let is_refused =
        |machine: &mut Machine, step| matches!(machine.step(load, step), LoadOutcome::Refused(_));
    machine.layout.format = Format::FIRST;
    assert!(is_refused(&mut machine, LoadStep::StartTerms(wave)));
    machine.layout.format = Format::V14;
    assert!(!is_refused(&mut machine, LoadStep::StartTerms(wave)));
    for other in [
        range(2, 3),
        range(0, 2),
        range(0, 4),
        range(3, 5),
        range(3, 3),
        range(4, 3),
        ShardId { start: 0, end: 9 },
    ] {
        assert!(is_refused(&mut machine, LoadStep::StartTerms(other)), "{other}");
    }

    machine.step(load, LoadStep::ReserveIds(ShardCounters::new(wave, |_, bucket| bucket.into())));
    let reserved = |shard| machine.loads.open[&load].describe(Some(shard)).reserved.map(|ids| ids.counts);
    assert!(reserved(range(2, 3)) == Some(ShardCounters::new(range(2, 3), |_, bucket| bucket.into())));
    assert!(reserved(range(0, 1)).is_none());

    let adopt = |files: [(Bucket, &[NodeId]); 2]| {
        LoadStep::adopt(
            wave,
            files.map(|(it, holders)| Staged { shard: range(it, it + 1), ..staged(holders) }).into(),
        )
    };
    for shards in [[1, 1], [2, 1], [1, 3]] {
        assert!(is_refused(&mut machine, adopt(shards.map(|it| (it, &[1, 2, 3][..])))));
    }
    // Either alone would leave two zones whole.
    assert!(matches!(machine.step(load, adopt([(1, &[1, 2]), (2, &[2, 3])])), LoadOutcome::TooFewZones(_)));
    let outcome = machine.step(load, adopt([(1, &[1, 2]), (2, &[1, 2, 3])]));
    assert_eq!(outcome, LoadOutcome::Adopted { commit: machine.commit, is_contested: false });
    assert_eq!(machine.effects.adoptions.len(), 2);
    let adopted_at = [1023, 1024, 3071, 3072].map(|bucket| machine.loads.terms_adopted_at(bucket));
    assert_eq!(adopted_at, [0, machine.commit, machine.commit, 0]);
}
