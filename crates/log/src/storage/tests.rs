//! What a recovery makes of a log whose writer was stopped while it removed entries.

use hexad_model::{Placement, Shard, ShardId};
use hexad_runtime::sim::{self, World};

use super::*;
use crate::recovery::{LogReport, inspect};
use crate::state::{FOUNDING_TERM, State};

fn snapshot_at(position: Position) -> RaftSnapshot {
    let shard = Shard { id: ShardId::ALL, replicas: Vec::new() };
    RaftSnapshot { position, state: State::founding(&Placement::new(Vec::new(), vec![shard])) }
}

fn job(term: u64, index: Commit, committed: Commit) -> Job {
    let previous_term = if index == FOUNDING_COMMIT + 1 { FOUNDING_TERM } else { 2 };
    Job {
        entries: vec![Entry { term, index, ..Entry::default() }],
        previous_term,
        committed,
        ..Job::default()
    }
}

/// A leader has written the entries up to 9, each while the three before it were under way. So 5 is its last commit.
fn deposed_leader(world: &World, segment_bytes: u64) -> Writer {
    let disk = world.start(1).disk;
    disk.create_dir(FOLDER).unwrap();
    snapshot_at(Position { term: FOUNDING_TERM, index: FOUNDING_COMMIT }).write(&disk).unwrap();
    let mut writer = Writer::new(open(&disk, OnDamage::Refuse).unwrap().store, segment_bytes);
    (2..=9).for_each(|index| writer.run(&job(2, index, index.max(5) - 4)).unwrap());
    writer
}

/// Cuts the power at each write of `removal`, and checks the report on what is left.
fn for_each_crash(removal: impl Fn() -> Job, check: impl Fn(LogReport)) {
    for (seed, writes) in (0..8).flat_map(|seed| (0..40).map(move |writes| (seed, writes))) {
        sim::run(seed, async |world| {
            let mut writer = deposed_leader(&world, if seed % 2 == 0 { 1 } else { u64::MAX });
            world.disk(1).stop_process_after(writes);
            let _ = writer.run(&removal());
            world.crash(1);
            let disk = world.start(1).disk;
            // Damage to a finished record leaves the same bytes as a crash within it, so that has to be a doubt.
            if is_synced_note_intact(&disk).unwrap() {
                check(inspect(&disk).unwrap());
            }
        });
    }
}

#[test]
fn entries_that_a_later_leader_was_about_to_replace_are_no_doubt() {
    for_each_crash(
        || job(3, 6, 5),
        |report| assert_eq!((report.known_committed, report.doubted, report.has_note), (5, 0, true)),
    );
}

#[test]
fn a_log_that_a_raft_snapshot_was_about_to_replace_still_knows_its_last_commit() {
    for_each_crash(
        || Job {
            snapshot: Some(snapshot_at(Position { term: 3, index: 20 })),
            committed: 20,
            ..Job::default()
        },
        |report| assert!(report.known_committed >= 5 && report.doubted == 0, "{report:?}"),
    );
}

#[test]
fn a_note_that_is_cut_back_to_a_removal_does_not_hide_later_commits() {
    sim::run(0, async |world| {
        let mut writer = deposed_leader(&world, u64::MAX);
        writer.run(&job(3, 6, 5)).unwrap();
        writer.run(&Job { previous_term: 3, ..job(3, 7, 6) }).unwrap();
        writer.run(&Job { committed: 7, ..Job::default() }).unwrap();
        world.crash(1);
        world.disk(1).edit("log/voter/synced", |note| note.truncate(note.len() - 3 * 112));
        assert_eq!(inspect(&world.start(1).disk).unwrap().doubted, 7);
    });
}

/// The segment is an old copy, so the note's commit index is about other entries than the log's.
#[test]
fn overruled_entries_that_have_come_back_are_not_taken_for_committed_while_they_are_removed() {
    let snapshot = || Job { snapshot: Some(snapshot_at(Position { term: 3, index: 20 })), ..Job::default() };
    for (removal, writes) in (0..20).flat_map(|writes| [(job(3, 6, 5), writes), (snapshot(), writes)]) {
        sim::run(0, async |world| {
            let mut writer = deposed_leader(&world, u64::MAX);
            let path = Segment::new(FOUNDING_COMMIT + 1).path();
            let mut old_copy = Vec::new();
            world.disk(1).edit(&path, |segment| old_copy.clone_from(segment));
            writer.run(&job(3, 6, 6)).unwrap();
            world.crash(1);
            world.disk(1).edit(&path, |segment| segment.clone_from(&old_copy));

            let opened = open(&world.start(1).disk, OnDamage::SetAside).unwrap();
            assert_eq!(opened.applied, 5);
            world.disk(1).stop_process_after(writes);
            let _ = Writer::new(opened.store, u64::MAX).run(&removal);
            world.crash(1);
            let disk = world.start(1).disk;
            let report = inspect(&disk).unwrap();
            assert!(report.known_committed >= 6, "after {writes} writes: {report:?}");
            let opened = open(&disk, OnDamage::SetAside).unwrap();
            assert!(opened.applied != 6 || opened.store.tail.lock().term(6) == 3, "after {writes} writes");
        });
    }
}
