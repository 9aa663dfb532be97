//! What a recovery makes of a log whose writer was stopped while it removed entries, or whose note was cut.

use std::collections::BTreeMap;

use hexad_model::{Placement, Shard, ShardId};
use hexad_runtime::Random;
use hexad_runtime::sim::{self, World};

use super::*;
use crate::recovery::{LogReport, inspect};
use crate::state::{FOUNDING_TERM, State};

fn snapshot_at(position: Position) -> RaftSnapshot {
    let shard = Shard { id: ShardId::ALL, replicas: Vec::new() };
    RaftSnapshot { position, state: State::founding(&Placement::new(Vec::new(), vec![shard])) }
}

/// Begins a log as a voter does: it opens the empty folder, writes the founding's Raft snapshot, and starts again.
fn found(disk: &Disk) -> Arc<Store> {
    open(disk, OnDamage::Refuse).unwrap();
    snapshot_at(Position { term: FOUNDING_TERM, index: FOUNDING_COMMIT }).write(disk).unwrap();
    open(disk, OnDamage::Refuse).unwrap().store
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
    open_deposed_leader(world, segment_bytes).1
}

fn open_deposed_leader(world: &World, segment_bytes: u64) -> (Arc<Store>, Writer) {
    let disk = world.start(1).disk;
    let store = found(&disk);
    let mut writer = Writer::new(store.clone(), segment_bytes);
    (2..=9).for_each(|index| writer.run(&job(2, index, index.max(5) - 4)).unwrap());
    (store, writer)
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
            if synced::Note::read(&disk).unwrap().is_intact() {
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

/// Cuts the power at each write of `removal`, in a log with a segment for each entry, and finds no doubt.
fn assert_no_doubt_after(prepare: impl Fn(&Store), removal: impl Fn() -> Job) {
    let is_cut_after = |&writes: &u64| {
        sim::run(0, async |world| {
            let (store, mut writer) = open_deposed_leader(&world, 1);
            prepare(&store);
            world.disk(1).stop_process_after(writes);
            let is_cut = writer.run(&removal()).is_err();
            world.crash(1);
            let disk = world.start(1).disk;
            if synced::Note::read(&disk).unwrap().is_intact() {
                assert_eq!(inspect(&disk).unwrap().doubted, 0, "after {writes} writes");
            }
            is_cut
        })
    };
    assert!((0..).take_while(is_cut_after).count() > 0);
}

#[test]
fn overruled_entries_are_no_doubt_although_the_note_begins_again_as_they_are_removed() {
    let fill_note = |store: &Store| {
        let writes = store.disk.read(NOTE).unwrap().unwrap().len() / WRITE_BYTES;
        (writes..4096).for_each(|_| store.note.lock().vote(0, 0).unwrap());
    };
    assert_no_doubt_after(fill_note, || job(3, 6, 5));
}

/// The voter has applied commit 7 and trimmed its log, but its writer has noted only commit 5.
#[test]
fn overruled_entries_are_no_doubt_although_they_follow_a_trim() {
    let trim = |store: &Store| {
        store.advance_snapshot(7).unwrap();
        (2..=9).for_each(|index| store.append(&job(2, index, 0).entries));
        store.forget_through(7);
    };
    assert_no_doubt_after(trim, || job(3, 8, 7));
    assert_no_doubt_after(trim, || Job {
        snapshot: Some(snapshot_at(Position { term: 3, index: 20 })),
        committed: 20,
        ..Job::default()
    });
}

/// A later leader replaces the entries from 6 on, and commits 7. The note then loses its last `writes`.
fn cut_note_after_a_removal(world: &World, writes: usize) {
    let mut writer = deposed_leader(world, u64::MAX);
    writer.run(&job(3, 6, 5)).unwrap();
    writer.run(&Job { previous_term: 3, ..job(3, 7, 6) }).unwrap();
    writer.run(&Job { committed: 7, ..Job::default() }).unwrap();
    world.crash(1);
    world.disk(1).edit(NOTE, |note| note.truncate(note.len() - writes * WRITE_BYTES));
}

#[test]
fn a_note_that_is_cut_back_to_a_removal_does_not_hide_later_commits() {
    sim::run(0, async |world| {
        cut_note_after_a_removal(&world, 3);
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

const NOTE: &str = "log/voter/synced";
/// Two copies of a record.
const WRITE_BYTES: usize = 112;

/// What a voter's writer is given: entries, commits, a later leader's entries in place of others, and Raft snapshots.
fn random_jobs(random: &Random) -> Vec<Job> {
    // The term of each entry, from 0 on.
    let mut terms = vec![FOUNDING_TERM; FOUNDING_COMMIT as usize + 1];
    let (mut jobs, mut term, mut committed) = (Vec::new(), 2, FOUNDING_COMMIT);
    while jobs.len() < 10 {
        let uncommitted = terms.len() as u64 - 1 - committed;
        match random.below(8) {
            0 | 1 if uncommitted > 0 => {
                committed += 1 + random.below(uncommitted);
                jobs.push(Job { committed, ..Job::default() });
                continue;
            }
            2 => {
                (term, committed) = (term + 1, committed + 1 + random.below(4));
                terms.resize(committed as usize, term);
                terms.push(term);
                let snapshot = Some(snapshot_at(Position { term, index: committed }));
                jobs.push(Job { snapshot, committed, ..Job::default() });
                continue;
            }
            3 | 4 => {
                terms.truncate((committed + 1 + random.below(uncommitted + 1)) as usize);
                term += 1;
            }
            _ => {}
        }
        let (first, previous_term) = (terms.len() as u64, terms[terms.len() - 1]);
        let entries =
            (first..=first + random.below(3)).map(|index| Entry { term, index, ..Entry::default() });
        let entries = Vec::from_iter(entries);
        terms.extend(entries.iter().map(|entry| entry.term));
        if random.chance(0.3) {
            committed += random.below(terms.len() as u64 - committed);
        }
        jobs.push(Job { entries, previous_term, committed, ..Job::default() });
    }
    jobs.push(Job { committed: terms.len() as u64 - 1, ..Job::default() });
    jobs
}

/// Runs `jobs` on the empty disk of `node`, and gives the length of the note after each.
fn run_all(world: &World, node: NodeId, segment_bytes: u64, jobs: &[Job]) -> Vec<usize> {
    let disk = world.start(node).disk;
    let store = found(&disk);
    let mut writer = Writer::new(store.clone(), segment_bytes);
    let run = |job: &Job| {
        job.snapshot.iter().for_each(|snapshot| store.reset(snapshot.position));
        writer.run(job).unwrap();
        disk.read(NOTE).unwrap().unwrap().len()
    };
    let note_bytes = jobs.iter().map(run).collect();
    world.crash(node);
    note_bytes
}

/// The files of a voter that has run the first `noted` of `jobs`, and then got the other entries as one job. The power went
/// before it had noted that, so it never acknowledged them, nor any later commit.
fn files_after_a_power_cut(seed: u64, segment_bytes: u64, noted: usize) -> BTreeMap<String, Vec<u8>> {
    sim::run(seed, async |world| {
        let mut jobs = random_jobs(world.random());
        let mut later = jobs.split_off(noted);
        while later.pop_if(|job| job.entries.is_empty() && job.snapshot.is_none()).is_some() {}
        let batch = later.into_iter().reduce(|mut batch, job| {
            batch.merge(job);
            batch
        });
        let unwritten_bytes = if batch.is_some() { WRITE_BYTES } else { 0 };
        jobs.extend(batch);
        run_all(&world, 1, segment_bytes, &jobs);
        world.disk(1).edit(NOTE, |note| note.truncate(note.len() - unwritten_bytes));
        world.disk(1).contents()
    })
}

#[test]
fn a_cut_note_hides_a_commit_only_if_a_power_cut_leaves_the_very_same_files() {
    let mut deepest_cut = 0;
    for (seed, segment_bytes) in (0..200).flat_map(|seed| [(seed, 1), (seed, u64::MAX)]) {
        let hiding_cuts = sim::run(seed, async |world| {
            let jobs = random_jobs(world.random());
            let (note_bytes, mut cuts) = (run_all(&world, 1, segment_bytes, &jobs), Vec::new());
            let (disk, whole_bytes) = (world.start(1).disk, note_bytes[jobs.len() - 1]);
            for writes in 1..whole_bytes / WRITE_BYTES {
                let bytes = whole_bytes - writes * WRITE_BYTES;
                world.disk(1).edit(NOTE, |note| note.truncate(bytes));
                let report = inspect(&disk).unwrap();
                let shown = report.known_committed.max(report.entries.unwrap().committed);
                if shown.max(report.doubted) < jobs[jobs.len() - 1].committed {
                    cuts.push((
                        writes,
                        note_bytes.partition_point(|&it| it <= bytes),
                        world.disk(1).contents(),
                    ));
                }
            }
            cuts
        });
        for (writes, noted, files) in hiding_cuts {
            let is_same = files == files_after_a_power_cut(seed, segment_bytes, noted);
            assert!(is_same, "seed {seed}, segments of {segment_bytes} bytes, a cut of {writes} writes");
            deepest_cut = deepest_cut.max(writes);
        }
    }
    assert!(deepest_cut >= 5, "deep cuts that hide a commit were among the cases");
}

#[test]
fn a_note_that_is_cut_back_to_before_a_removal_does_not_hide_later_commits() {
    sim::run(0, async |world| {
        cut_note_after_a_removal(&world, 4);
        let disk = world.start(1).disk;
        assert_eq!(inspect(&disk).unwrap().doubted, 7);
        Writer::new(open(&disk, OnDamage::Refuse).unwrap().store, u64::MAX).run(&Job::default()).unwrap();
        assert_eq!(inspect(&disk).unwrap().doubted, 7, "a start keeps the doubt");
    });
}

#[test]
fn a_start_keeps_the_doubt_about_a_note_that_is_cut_within_its_last_record() {
    sim::run(0, async |world| {
        deposed_leader(&world, u64::MAX).run(&Job { committed: 9, ..Job::default() }).unwrap();
        world.crash(1);
        world.disk(1).edit(NOTE, |note| note.truncate(note.len() - 100));
        let disk = world.start(1).disk;
        Writer::new(open(&disk, OnDamage::Refuse).unwrap().store, u64::MAX).run(&Job::default()).unwrap();
        assert_eq!(inspect(&disk).unwrap().doubted, 9);
    });
}

/// A later leader's log may have an entry of an earlier term in their place, so such a log does not look short.
#[test]
fn overruled_entries_that_have_come_back_are_not_taken_for_committed_although_their_term_is_later() {
    for last in [10, 11] {
        sim::run(0, async |world| {
            let mut writer = deposed_leader(&world, u64::MAX);
            writer.run(&job(4, 10, 5)).unwrap();
            let path = Segment::new(FOUNDING_COMMIT + 1).path();
            let mut old_copy = Vec::new();
            world.disk(1).edit(&path, |segment| old_copy.clone_from(segment));
            (10..=last).for_each(|index| writer.run(&job(2, index, index)).unwrap());
            world.crash(1);
            world.disk(1).edit(&path, |segment| segment.clone_from(&old_copy));

            for _ in 0..2 {
                let disk = world.start(1).disk;
                let report = inspect(&disk).unwrap();
                let opened = open(&disk, OnDamage::SetAside).unwrap();
                assert_eq!((opened.applied, report.doubted), (5, last));
                assert_eq!(report.known_committed, if last == 10 { 5 } else { last });
                Writer::new(opened.store, u64::MAX).run(&Job::default()).unwrap();
                world.crash(1);
            }
        });
    }
}

/// The hint of the commit index, and a commit beyond the log's end, outlast the start that finds the note not to fit.
#[test]
fn no_other_witness_vouches_for_overruled_entries_that_have_come_back() {
    // The term of entry 10 in the old copy, and the entries that took its place.
    for (overruled_term, term, last) in [(4, 2, 10), (4, 2, 11), (2, 3, 10), (2, 3, 11)] {
        sim::run(0, async |world| {
            let mut writer = deposed_leader(&world, u64::MAX);
            writer.run(&job(overruled_term, 10, 5)).unwrap();
            let path = Segment::new(FOUNDING_COMMIT + 1).path();
            let old_copy = world.disk(1).contents()[&path].clone();
            (10..=last).for_each(|index| writer.run(&job(term, index, index)).unwrap());
            world.kill(1);
            files::write_commit_index(&world.start(1).disk, last).unwrap();
            world.disk(1).edit(&path, |segment| segment.clone_from(&old_copy));

            for _ in 0..2 {
                let disk = world.start(1).disk;
                let options = ScanOptions { is_unreadable_damaged: false, through: Commit::MAX };
                assert_eq!(Scan::run(&disk, options, |_| Ok(())).unwrap().history().through(), 5);
                let report = inspect(&disk).unwrap();
                assert!(report.confirmed < 10 && report.doubted >= 10, "{report:?}");
                let store = open(&disk, OnDamage::SetAside).unwrap().store;
                Writer::new(store, u64::MAX).run(&Job::default()).unwrap();
                world.kill(1);
            }
        });
    }
}

/// Jobs that queue up behind a slow write are merged, so one can hold a Raft snapshot and the entries after it.
#[test]
fn a_power_cut_that_leaves_the_note_intact_is_no_doubt() {
    for (seed, segment_bytes) in (0..24).flat_map(|seed| [(seed, 1), (seed, u64::MAX)]) {
        let is_cut_after = |&writes: &u64| {
            sim::run(seed, async |world| {
                let mut jobs = Vec::<Job>::new();
                for job in random_jobs(world.random()) {
                    match jobs.last_mut() {
                        Some(batch) if world.random().chance(0.5) => batch.merge(job),
                        _ => jobs.push(job),
                    }
                }
                let disk = world.start(1).disk;
                let store = found(&disk);
                let mut writer = Writer::new(store.clone(), segment_bytes);
                world.disk(1).stop_process_after(writes);
                let mut noted = 0;
                let is_cut = jobs.iter().any(|job| {
                    job.snapshot.iter().for_each(|snapshot| store.reset(snapshot.position));
                    writer.run(job).map(|()| noted = noted.max(job.committed)).is_err()
                });
                world.crash(1);
                let disk = world.start(1).disk;
                assert!(synced::Note::read(&disk).unwrap().synced().committed >= noted);
                if synced::Note::read(&disk).unwrap().is_intact() {
                    assert_eq!(inspect(&disk).unwrap().doubted, 0, "seed {seed}, after {writes} writes");
                }
                is_cut
            })
        };
        assert!((0..).take_while(is_cut_after).count() > 0);
    }
}

/// Whether a start finds that entries which the voter may have acknowledged are gone.
fn claims_lost_entries(world: &World) -> bool {
    let store = open(&world.start(1).disk, OnDamage::SetAside).unwrap().store;
    store.synced_at_start > store.last()
}

fn edit_segment(world: &World, edit: impl FnOnce(&mut Vec<u8>)) {
    assert!(world.disk(1).edit(Segment::new(FOUNDING_COMMIT + 1).path(), edit));
}

fn zero_end(bytes: &mut [u8], count: usize) {
    bytes.iter_mut().rev().take(count).for_each(|byte| *byte = 0);
}

/// The first leaves intact frames behind a hole, which are set aside. The second garbles the note's last write.
#[test]
fn two_power_cuts_are_not_taken_for_damage() {
    sim::run(0, async |world| {
        deposed_leader(&world, u64::MAX);
        world.crash(1);
        edit_segment(&world, |bytes| {
            bytes.extend([0; 36]);
            segment::write_frame(bytes, &Entry { term: 2, index: 11, ..Entry::default() }, 5, 2);
        });
        assert!(!claims_lost_entries(&world));
        world.crash(1);
        world.disk(1).edit(NOTE, |note| note.extend([0; WRITE_BYTES]));
        assert!(!claims_lost_entries(&world));
    });
}

/// The disk begins to fail between a job's ballot and its entries, or works again after it has failed the ballot.
#[test]
fn failed_syncs_and_a_power_cut_are_not_taken_for_damage() {
    for (seed, writes) in (0..8).flat_map(|seed| (0..12).map(move |writes| (seed, writes))) {
        sim::run(seed, async |world| {
            let mut writer = deposed_leader(&world, u64::MAX);
            let hard_state = Some(HardState { term: 2, ..HardState::default() });
            writer.run(&Job { hard_state, ..Job::default() }).unwrap();
            world.disk(1).fail_syncs(true);
            let first_try = Job { hard_state: hard_state.filter(|_| seed % 2 == 0), ..job(2, 10, 5) };
            assert!(writer.run(&first_try).is_err());
            world.disk(1).fail_syncs(seed % 2 == 1);
            world.disk(1).stop_process_after(writes);
            let _ = writer.run(&Job { hard_state, ..job(2, 10, 5) });
            world.crash(1);
            world.disk(1).fail_syncs(false);
            assert!(!claims_lost_entries(&world), "seed {seed}, after {writes} writes");
        });
    }
}

#[test]
fn a_start_that_is_cut_short_does_not_forget_that_both_ends_were_damaged() {
    let is_cut_after = |&writes: &u64| {
        sim::run(0, async |world| {
            deposed_leader(&world, u64::MAX);
            world.crash(1);
            edit_segment(&world, |bytes| zero_end(bytes, 50));
            world.disk(1).edit(NOTE, |note| zero_end(note, 2 * WRITE_BYTES));
            let disk = world.start(1).disk;
            world.disk(1).stop_process_after(writes);
            let is_cut = open(&disk, OnDamage::SetAside).is_err();
            world.kill(1);
            let store = open(&world.start(1).disk, OnDamage::SetAside).unwrap().store;
            assert!(store.synced_at_start >= Position { term: 2, index: 9 }, "after {writes} writes");
            is_cut
        })
    };
    assert!((0..).take_while(is_cut_after).count() > 0);
}

/// Such a log has no damaged segment, so all that the start sets aside is the note.
#[test]
fn a_start_that_is_cut_short_does_not_forget_a_log_that_was_cut_between_two_entries() {
    let is_cut_after = |&writes: &u64| {
        sim::run(0, async |world| {
            deposed_leader(&world, u64::MAX);
            world.crash(1);
            edit_segment(&world, |bytes| bytes.truncate(bytes.len() / 8 * 5));
            world.disk(1).edit(NOTE, |note| zero_end(note, 2 * WRITE_BYTES));
            let disk = world.start(1).disk;
            world.disk(1).stop_process_after(writes);
            let is_cut = open(&disk, OnDamage::SetAside).is_err();
            world.kill(1);
            let store = open(&world.start(1).disk, OnDamage::SetAside).unwrap().store;
            assert!(store.synced_at_start >= Position { term: 2, index: 9 }, "after {writes} writes");
            is_cut
        })
    };
    assert!((0..).take_while(is_cut_after).count() > 0);
}

#[test]
fn segments_that_are_cut_to_nothing_do_not_hide_a_cut_in_the_one_before() {
    sim::run(0, async |world| {
        deposed_leader(&world, 1);
        world.crash(1);
        for (first, kept_bytes) in [(7, 20), (8, 0), (9, 0)] {
            assert!(world.disk(1).edit(Segment::new(first).path(), |bytes| bytes.truncate(kept_bytes)));
        }
        world.disk(1).edit(NOTE, |note| note.truncate(note.len() - 3 * WRITE_BYTES + 20));
        let store = open(&world.start(1).disk, OnDamage::SetAside).unwrap().store;
        assert!(store.synced_at_start >= Position { term: 2, index: 9 }, "{:?}", store.synced_at_start);
    });
}

/// Damages the files of a [`deposed_leader`]. No start may then claim fewer than its nine entries, even after one that was cut short.
fn assert_claims_every_entry(segment_bytes: u64, damage: impl Fn(&World)) {
    let is_cut_after = |&writes: &u64| {
        sim::run(0, async |world| {
            deposed_leader(&world, segment_bytes);
            world.crash(1);
            damage(&world);
            let disk = world.start(1).disk;
            world.disk(1).stop_process_after(writes);
            let is_cut = open(&disk, OnDamage::SetAside).is_err();
            world.kill(1);
            let claim = open(&world.start(1).disk, OnDamage::SetAside).unwrap().store.synced_at_start;
            assert!(claim >= Position { term: 2, index: 9 }, "{claim:?} after {writes} writes");
            is_cut
        })
    };
    assert!((0..).take_while(is_cut_after).count() > 0);
}

/// The note ends with entry 7, and a part of a record.
#[test]
fn a_cut_note_is_no_bound_on_a_log_that_was_cut_between_two_entries() {
    for kept_entries in [0, 5] {
        assert_claims_every_entry(u64::MAX, |world| {
            edit_segment(world, |bytes| bytes.truncate(bytes.len() / 8 * kept_entries));
            world.disk(1).edit(NOTE, |note| note.truncate(note.len() - 2 * WRITE_BYTES + 20));
        });
    }
}

#[test]
fn other_damage_does_not_hide_that_a_log_was_cut_between_two_entries() {
    for segment_bytes in [1, u64::MAX] {
        assert_claims_every_entry(segment_bytes, |world| {
            if segment_bytes == 1 {
                (7..=9).for_each(|first| assert!(world.disk(1).edit(Segment::new(first).path(), Vec::clear)));
            } else {
                edit_segment(world, |bytes| bytes.truncate(bytes.len() / 8 * 5));
            }
            edit_segment(world, |bytes| bytes[20] ^= 1);
            world.disk(1).edit(NOTE, |note| zero_end(note, 2 * WRITE_BYTES));
        });
    }
}

#[test]
fn the_torn_write_of_an_earlier_power_cut_does_not_hide_that_a_log_was_cut() {
    assert_claims_every_entry(u64::MAX, |world| {
        let set_aside = format!("{}.1.damaged", Segment::new(FOUNDING_COMMIT + 1).path());
        world.start(1).disk.write_atomically(set_aside, b"\xF8hx").unwrap();
        edit_segment(world, |bytes| bytes.truncate(bytes.len() / 8 * 5));
        world.disk(1).edit(NOTE, |note| zero_end(note, 2 * WRITE_BYTES));
    });
}

/// A leader sends a Raft snapshot, or replaces an entry, or a job is run again after a failure. Each lowers the note.
#[test]
fn a_voter_claims_what_it_may_have_lost_until_it_has_caught_up() {
    let snapshot = || Job { snapshot: Some(snapshot_at(Position { term: 2, index: 7 })), ..Job::default() };
    let removals: [fn() -> Job; 3] = [snapshot, || job(3, 6, 5), || job(2, 6, 5)];
    for (removal, note) in removals.into_iter().flat_map(|it| [(it, Fate::Missing), (it, Fate::CutWithin)]) {
        let is_cut_after = |&writes: &u64| {
            sim::run(writes, async |world| {
                deposed_leader(&world, u64::MAX);
                world.crash(1);
                edit_segment(&world, |bytes| bytes.truncate(bytes.len() / 8 * 5 + 20));
                note.befall(&world, NOTE);
                let start = || open(&world.start(1).disk, OnDamage::SetAside).unwrap().store;
                let mut writer = Writer::new(start(), u64::MAX);
                world.disk(1).stop_process_after(writes);
                let is_cut = writer.run(&removal()).is_err();
                world.crash(1);
                let store = start();
                let claim = store.synced_at_start;
                assert!(store.is_end_unknown && claim.index >= 9, "{claim:?} after {writes} writes");

                let caught_up = Job { has_caught_up: true, ..Job::default() };
                Writer::new(store, u64::MAX).run(&caught_up).unwrap();
                world.crash(1);
                assert!(!start().is_end_unknown, "after {writes} writes");
                is_cut
            })
        };
        assert!((0..).take_while(is_cut_after).count() > 0);
    }
}

/// What can become of a file.
#[derive(Debug, Clone, Copy, PartialEq)]
enum Fate {
    Intact,
    Missing,
    Empty,
    /// It is cut between two entries of the segment, or two writes of the note.
    CutBetween,
    CutWithin,
    Overwritten,
    EndOverwritten,
}

impl Fate {
    fn befall(self, world: &World, path: &str) {
        let edit = |bytes: &mut Vec<u8>| {
            let unit = if path == NOTE { WRITE_BYTES } else { bytes.len() / 8 };
            let kept = if path == NOTE { bytes.len() - 4 * unit } else { 3 * unit };
            match self {
                Self::Intact | Self::Missing => {}
                Self::Empty => bytes.clear(),
                Self::CutBetween => bytes.truncate(kept + if path == NOTE { unit } else { 2 * unit }),
                Self::CutWithin => bytes.truncate(kept + unit / 2 - 1),
                Self::Overwritten => bytes.fill(0xAA),
                Self::EndOverwritten => bytes[kept..].fill(0xAA),
            }
        };
        assert!(world.disk(1).edit(path, edit));
        if self == Self::Missing {
            let disk = world.start(1).disk;
            disk.remove(path).and_then(|()| disk.sync_dir(FOLDER)).unwrap();
        }
    }
}

/// The voter has acknowledged entry 10, the only one of term 3. Whatever is left of its files, it must have that or claim it.
#[test]
fn no_damage_to_a_voters_files_makes_it_forget_how_far_its_log_went() {
    use Fate::*;
    let every = [Intact, Missing, Empty, CutBetween, CutWithin, Overwritten, EndOverwritten];
    let of_small_files = [Intact, Missing, Empty, CutWithin, Overwritten];
    let pairs =
        |fates: &[Fate]| Vec::from_iter(fates.iter().flat_map(|&a| fates.iter().map(move |&b| (a, b))));
    let mut forgetful = Vec::new();
    for ((note, segment), (ballot, base)) in pairs(&every)
        .into_iter()
        .flat_map(|logs| pairs(&of_small_files).into_iter().map(move |it| (logs, it)))
    {
        // Such a note is an older copy, with no sign of damage.
        let is_older_copy = note == CutBetween && segment != Intact;
        // Such a voter is a stand-in, which counts as having had every entry.
        let is_empty_folder = [note, segment, ballot, base] == [Missing; 4];
        if is_older_copy || is_empty_folder {
            continue;
        }
        let is_cut_after = |&writes: &u64| {
            sim::run(writes, async |world| {
                let hard_state = Some(HardState { term: 3, ..HardState::default() });
                deposed_leader(&world, u64::MAX).run(&Job { hard_state, ..job(3, 10, 5) }).unwrap();
                world.crash(1);
                note.befall(&world, NOTE);
                segment.befall(&world, &Segment::new(FOUNDING_COMMIT + 1).path());
                ballot.befall(&world, files::HARD_STATE_FILE);
                base.befall(&world, files::SNAPSHOT_FILE);
                let disk = world.start(1).disk;
                world.disk(1).stop_process_after(writes);
                let is_cut = open(&disk, OnDamage::SetAside).is_err();
                for _ in 0..2 {
                    if writes % 2 == 0 {
                        world.kill(1)
                    } else {
                        world.crash(1)
                    }
                    let store = open(&world.start(1).disk, OnDamage::SetAside).unwrap().store;
                    if store.synced_at_start < (Position { term: 3, index: 10 }) {
                        forgetful.push(format!("{:?} after {writes} writes", [note, segment, ballot, base]));
                        return false;
                    }
                }
                is_cut
            })
        };
        // A start does the same for every kind of damage to a small file, so one kind is enough for cutting it short.
        let first =
            if [ballot, base].iter().all(|fate| [Intact, Overwritten].contains(fate)) { 0 } else { 1000 };
        (first..).take_while(is_cut_after).for_each(drop);
    }
    assert!(forgetful.is_empty(), "note, segment, ballot and base: {forgetful:#?}");
}

/// The power goes at any write of a voter's life, from its empty folder on, and again at a write of each of its next starts.
#[test]
fn power_cuts_alone_never_leave_the_end_of_a_log_unknown() {
    for seed in 0..1000 {
        sim::run(seed, async |world| {
            let (random, segment_bytes) = (world.random(), if seed % 2 == 0 { 1 } else { u64::MAX });
            let disk = world.start(1).disk;
            world.disk(1).stop_process_after(random.below(120));
            let live = || {
                open(&disk, OnDamage::Refuse)?;
                snapshot_at(Position { term: FOUNDING_TERM, index: FOUNDING_COMMIT }).write(&disk)?;
                let store = open(&disk, OnDamage::Refuse)?.store;
                let mut writer = Writer::new(store.clone(), segment_bytes);
                random_jobs(random).iter().try_for_each(|job| {
                    job.snapshot.iter().for_each(|snapshot| store.reset(snapshot.position));
                    writer.run(job)
                })
            };
            let _ = live();
            for _ in 0..4 {
                world.crash(1);
                let disk = world.start(1).disk;
                let options = ScanOptions { is_unreadable_damaged: false, through: Commit::MAX };
                assert!(!Scan::run(&disk, options, |_| Ok(())).unwrap().is_end_unbounded(), "seed {seed}");
                world.disk(1).stop_process_after(random.below(30));
                let _ = open(&disk, OnDamage::SetAside)
                    .and_then(|opened| Writer::new(opened.store, segment_bytes).run(&Job::default()));
            }
        });
    }
}

#[test]
fn two_power_cuts_that_each_garble_the_note_are_not_taken_for_damage() {
    sim::run(0, async |world| {
        deposed_leader(&world, u64::MAX);
        world.crash(1);
        world.disk(1).edit(NOTE, |note| note.extend([0; WRITE_BYTES]));
        let before = world.disk(1).contents()[NOTE].clone();
        let store = open(&world.start(1).disk, OnDamage::SetAside).unwrap().store;
        Writer::new(store, u64::MAX).run(&Job::default()).unwrap();
        world.crash(1);
        // Only a write that was appended can be garbled.
        world.disk(1).edit(NOTE, |note| {
            let appended_bytes = note.strip_prefix(&before[..]).map_or(0, <[u8]>::len);
            zero_end(note, appended_bytes);
        });
        assert!(!claims_lost_entries(&world));
    });
}

#[test]
fn entries_that_are_replaced_across_a_cold_start_are_kept() {
    for (term, way) in [3, 1 << 20].into_iter().flat_map(|term| (0..3).map(move |way| (term, way))) {
        sim::run(0, async |world| {
            let (store, mut writer) = open_deposed_leader(&world, u64::MAX);
            let mut write = job(2, 10, 5);
            let effect = crate::entry::Effect { is_write: true, ..Default::default() };
            write.entries[0].data = crate::entry::encode_payload(&effect, &[]).into();
            writer.run(&write).unwrap();

            let mut snapshot = snapshot_at(Position { term, index: 20 });
            let history = &mut snapshot.state.history;
            [(2, 2), (8, term), (20, term)].into_iter().for_each(|(commit, term)| history.push(commit, term));
            match way {
                0 => writer.run(&job(term, 8, 5)),
                1 => overruled::keep_uncommitted(&store.disk, history),
                _ => writer.run(&Job { snapshot: Some(snapshot), committed: 20, ..Job::default() }),
            }
            .unwrap();
            let kept = Vec::from_iter((term > 3).then_some("overruled/8-10-of-term-2"));
            assert_eq!(LogFiles::find(&store.disk).unwrap().set_aside, kept, "{way}");
        });
    }
}

#[test]
fn a_former_voter_keeps_the_segments_whose_overruled_entries_it_cannot_read() {
    for (term, is_unreadable) in [(2, true), (1 << 20, true), (1 << 20, false)] {
        sim::run(0, async |world| {
            let (store, _) = open_deposed_leader(&world, u64::MAX);
            let segment = world.disk(1).files().into_iter().find(|file| file.ends_with(".segment")).unwrap();
            if is_unreadable {
                world.disk(1).fail_reads(sim::ReadFaults::File(segment));
            } else {
                world.disk(1).edit(segment, |bytes| bytes[0] ^= 1);
            }
            let mut history = snapshot_at(Position::default()).state.history;
            [(2, 2), (8, term), (20, term)].into_iter().for_each(|(commit, term)| history.push(commit, term));
            overruled::keep_uncommitted(&store.disk, &history).unwrap();
            assert_eq!(LogFiles::find(&store.disk).unwrap().set_aside.len(), usize::from(term > 2));
        });
    }
}

fn raft_snapshot_that_keeps_entries() -> Job {
    let snapshot = Some(snapshot_at(Position { term: 2, index: 20 }));
    Job { snapshot, keeps_replaced: true, committed: 20, ..Job::default() }
}

fn intact_entries(disk: &Disk) -> Vec<Commit> {
    let stretches = all_stretches(disk).unwrap().stretches;
    let mut commits = Vec::from_iter(stretches.iter().flat_map(|it| it.before().index + 1..=it.end().index));
    commits.sort_unstable();
    commits
}

/// The voter stops at each write in turn, and so also between the renames and the Raft snapshot.
#[test]
fn entries_that_a_raft_snapshot_replaces_outlast_any_stop_until_the_base_has_reached_it() {
    for (seed, writes) in (0..4).flat_map(|seed| (0..50).map(move |writes| (seed, writes))) {
        sim::run(seed, async |world| {
            let mut writer = deposed_leader(&world, 1);
            world.disk(1).stop_process_after(writes);
            let is_done = writer.run(&raft_snapshot_that_keeps_entries()).is_ok();
            assert!(is_done || writes < 49, "the last stop must come after the job");
            if seed % 2 == 0 {
                world.kill(1)
            } else {
                world.crash(1)
            }

            let disk = world.start(1).disk;
            let store = open(&disk, OnDamage::SetAside).unwrap().store;
            let mut writer = Writer::new(store, 1);
            writer.zone_base = 19;
            for job in [Job::default(), raft_snapshot_that_keeps_entries(), Job::default()] {
                writer.run(&job).unwrap();
                assert_eq!(intact_entries(&disk), Vec::from_iter(2..=9), "{seed}, {writes}");
            }
            writer.zone_base = 20;
            writer.run(&Job::default()).unwrap();
            assert_eq!(intact_entries(&disk), [0; 0], "{seed}, {writes}");
        });
    }
}

/// That is what a job finds when the sync of the folder has failed after a rename.
#[test]
fn a_raft_snapshot_goes_on_after_a_segment_that_it_has_renamed_already() {
    sim::run(0, async |world| {
        let (store, mut writer) = open_deposed_leader(&world, 1);
        let last = store.segments.lock().back().cloned().unwrap();
        replaced::keep(&store.disk, &last, 20).unwrap();
        writer.run(&raft_snapshot_that_keeps_entries()).unwrap();
        assert_eq!(intact_entries(&store.disk), Vec::from_iter(2..=9));
    });
}

#[test]
fn a_replaced_segment_is_not_overwritten_by_a_shorter_one_of_its_name() {
    sim::run(0, async |world| {
        let (store, _) = open_deposed_leader(&world, u64::MAX);
        let whole = store.segments.lock().back().cloned().unwrap();
        replaced::keep(&store.disk, &whole, 20).unwrap();
        store.disk.create(whole.path()).unwrap();
        replaced::keep(&store.disk, &whole, 20).unwrap();
        assert_eq!(intact_entries(&store.disk), Vec::from_iter(2..=9));
    });
}
