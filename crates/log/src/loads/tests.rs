use std::sync::Arc;

use hexad_model::{BUCKETS, Hub, Hubs, Member, Replica, Shard};

use super::*;

const SHARD: ShardId = ShardId { start: 0, end: BUCKETS as Bucket };

/// One shard on nodes 1, 2 and 3. Node 4 shares node 1's zone.
struct Machine {
    loads: Loads,
    layout: Layout,
    counters: Counters,
    commit: Commit,
    effects: LoadEffects,
}

impl Machine {
    fn new() -> Self {
        let member = |id: NodeId| {
            let (zone, peer_address, http) = ((id % 3).to_string(), String::new(), String::new());
            Member { id, zone, peer_address, http, voter: true }
        };
        let replicas = (1..=3).map(|node| Replica { node, serving: true }).collect();
        let placement = Placement::new((1..=4).map(member).collect(), vec![Shard { id: SHARD, replicas }]);
        let layout = Layout::new(1, placement);
        let (loads, counters, effects) = Default::default();
        Self { loads, layout, counters, commit: 1, effects }
    }

    fn apply(&mut self, record: LoadRecord) -> LoadOutcome {
        self.commit += 1;
        self.effects = LoadEffects::default();
        let Self { loads, layout, counters, commit, effects } = self;
        loads.apply(record, LoadContext { commit: *commit, layout, counters, effects })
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
    Staged { shard: SHARD, files: vec!["file".into()], holders: holders.to_vec() }
}

fn counters(commit: Commit, value: u64) -> LoadOutcome {
    LoadOutcome::Counters(commit, ShardCounters::new(SHARD, |_, _| value))
}

#[test]
fn loaders_number_a_shard_in_turn_and_a_late_repeat_changes_nothing() {
    let mut machine = Machine::new();
    let (first, second) = (machine.open(), machine.open());
    let ten = ShardCounters::new(SHARD, |_, _| 10);
    let steps =
        [LoadStep::LockTerms(SHARD), LoadStep::ReserveIds(ten), LoadStep::AdoptTerms(staged(&[1, 2]))];
    let mut answers = Vec::new();
    for step in steps.clone() {
        answers.push(machine.step(first, step));
        let is_waiting = matches!(machine.step(second, LoadStep::LockTerms(SHARD)), LoadOutcome::Wait(_));
        assert_eq!(is_waiting, answers.len() < 3);
    }
    assert!(answers == [counters(4, 0), counters(6, 0), counters(8, 10)]);
    for (step, answer) in steps.into_iter().zip(answers) {
        assert!(machine.step(first, step) == answer && machine.effects.adoptions.is_empty());
    }
    assert_eq!(machine.loads.terms_adopted_at(7), 8);
    assert_eq!(machine.counters.get(TermKind::Iri, 7), 10);
}

#[test]
fn a_commit_waits_for_replicas_in_two_zones_and_for_spreading_hubs() {
    let mut machine = Machine::new();
    let load = machine.open();
    machine.step(load, LoadStep::PinHubs(vec![]));
    let commit = |holders| LoadStep::Commit(vec![staged(holders)]);
    for holders in [&[1][..], &[1, 1], &[2, 4]] {
        assert!(matches!(machine.step(load, commit(holders)), LoadOutcome::Wait(_)), "{holders:?}");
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
fn a_silent_load_expires_and_gives_up_the_lock_and_the_hubs() {
    let mut machine = Machine::new();
    let (silent, alive) = (machine.open(), machine.open());
    machine.step(silent, LoadStep::LockTerms(SHARD));
    machine.step(silent, LoadStep::PinHubs(vec![]));
    let idle_since = machine.commit;
    machine.step(alive, LoadStep::PinHubs(vec![Id(1)]));
    assert!(machine.effects.hubs.is_empty(), "the first load's runs rely on the hubs as they were");

    machine.apply(LoadRecord::Expire { idle_since });
    assert_eq!(machine.loads.open(), [alive]);
    assert_eq!(machine.step(silent, LoadStep::Commit(vec![staged(&[1, 2])])), LoadOutcome::Aborted);
    assert!(matches!(machine.step(alive, LoadStep::LockTerms(SHARD)), LoadOutcome::Counters(..)));
}
