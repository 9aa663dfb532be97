//! No record is lost within `audit_keep`: not to a clock, a slow or failing disk, a stop, damage or a lost disk.

use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use hexad_tests::{Cluster, contents, preloadable, wait_until};

use crate::{audited, audited_with, folder, list, read, reads, records, run, with};

/// Adds the seconds in the file `$SHIFTS/PID`, or else in `$SHIFTS/all`, to the date.
const SHIFTED_CLOCK: &str = r#"
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    char own[4096], all[4096], text[32] = "";
    if (clock != CLOCK_REALTIME) return result;
    sprintf(own, "%s/%d", getenv("SHIFTS"), getpid());
    sprintf(all, "%s/all", getenv("SHIFTS"));
    if (readlink(own, text, 31) > 0 || readlink(all, text, 31) > 0) time->tv_sec += atol(text);
    return result;
}"#;
const DAY: i64 = 86_400;

fn shift(folder: &Path, name: &str, seconds: i64) {
    std::os::unix::fs::symlink(seconds.to_string(), folder.join("next")).unwrap();
    std::fs::rename(folder.join("next"), folder.join(name)).unwrap();
}

fn with_shifted_clocks(nodes: usize, shifts: &Path) -> Cluster {
    let library = preloadable(shifts, SHIFTED_CLOCK);
    audited_with(Cluster::builder().nodes(nodes).env("LD_PRELOAD", library).env("SHIFTS", shifts))
}

fn own_files(cluster: &Cluster, node: u32) -> Vec<PathBuf> {
    let paths = std::fs::read_dir(folder(cluster, node)).unwrap().map(|entry| entry.unwrap().path());
    let mut files = Vec::from_iter(paths.filter(|path| path.extension().is_some_and(|it| it == "jsonl")));
    files.sort();
    files
}

#[test]
fn no_date_removes_a_record_before_its_time() {
    let shifts = tempfile::tempdir().unwrap();
    let cluster = with_shifted_clocks(1, shifts.path());
    // Even the only clock, and across a restart.
    for (number, days) in [1, 400, 800].into_iter().enumerate() {
        read(&cluster, 1, number);
        let files = own_files(&cluster, 1);
        shift(shifts.path(), "all", days * DAY);
        wait_until("another file is begun", || own_files(&cluster, 1).last() != files.last());
    }
    cluster.down();
    cluster.up();
    shift(shifts.path(), "all", 2 * DAY);
    cluster.down();
    cluster.up();
    assert_eq!(reads(&cluster).len(), 3);
}

#[test]
fn a_node_whose_clock_is_wrong_dates_its_records_by_the_voters() {
    let shifts = tempfile::tempdir().unwrap();
    let cluster = with_shifted_clocks(3, shifts.path());
    shift(shifts.path(), &cluster.pid(2).unwrap().to_string(), -400 * DAY);
    // On a busy machine the voters may have yet to answer.
    wait_until("a read is listed as recent", || {
        read(&cluster, 2, 0);
        !list(&cluster, &["--since=1h", "--graph=urn:read:0"]).records.is_empty()
    });
}

#[test]
fn a_start_with_an_early_date_hides_no_record_from_a_list_of_recent_ones() {
    let shifts = tempfile::tempdir().unwrap();
    let cluster = with_shifted_clocks(1, shifts.path());
    std::thread::sleep(std::time::Duration::from_millis(1500));
    read(&cluster, 1, 0);
    let since = records(&cluster, &["--graph=urn:read:0"])[0]["time"].as_str().unwrap().to_owned();
    for days in [-400, 0] {
        cluster.down();
        shift(shifts.path(), "all", days * DAY);
        cluster.up();
    }
    assert_eq!(records(&cluster, &["--graph=urn:read:0", "--since", &since]).len(), 1);
}

#[test]
fn files_that_were_named_by_a_late_date_hide_no_gap() {
    let shifts = tempfile::tempdir().unwrap();
    let cluster = with_shifted_clocks(3, shifts.path());
    for days in [400, 0] {
        cluster.down();
        shift(shifts.path(), "all", days * DAY);
        cluster.up();
    }
    read(&cluster, 2, 0);
    wait_until("it is copied", || is_copied(&cluster, 2));
    cluster.kill(2);
    std::fs::remove_dir_all(cluster.data_dir(2)).unwrap();
    cluster.up_with(&["--replaces-lost-disk"]);
    let remarks = list(&cluster, &[]).remarks;
    assert!(
        remarks.lines().any(|it| it.contains("may lack records of node 2") && it.contains("until now")),
        "{remarks}"
    );
}

const SLOW_SYNCS: &str = r#"
#define _GNU_SOURCE
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int file) {
    char link[32], path[4096] = "";
    sprintf(link, "/proc/self/fd/%d", file);
    if (readlink(link, path, 4000) > 0 && strstr(path, "/audit/")) usleep(700000);
    return syscall(SYS_fdatasync, file);
}
int fsync(int file) { return fdatasync(file); }"#;

#[test]
fn long_records_on_a_slow_disk_crowd_out_no_others() {
    let scratch = tempfile::tempdir().unwrap();
    let cluster =
        audited_with(Cluster::builder().nodes(1).env("LD_PRELOAD", preloadable(scratch.path(), SLOW_SYNCS)));
    let graphs = String::from_iter((0..110).map(|number| format!("FROM <urn:{number:0100}> ")));
    let is_over = AtomicBool::new(false);
    let statuses = std::thread::scope(|scope| {
        for _ in 0..200 {
            scope.spawn(|| {
                while !is_over.load(Relaxed) {
                    cluster.query(1, &format!("ASK {graphs} {{ ?s ?p ?o }}"));
                }
            });
        }
        let insert =
            |number| cluster.update(1, &format!("INSERT DATA {{ <urn:w> <urn:p> {number} }}")).status;
        let statuses = Vec::from_iter((0..4).map(insert));
        is_over.store(true, Relaxed);
        statuses
    });
    assert_eq!(statuses, [204; 4]);
    let all = records(&cluster, &[]);
    assert_eq!(all.iter().filter(|it| it["status"] == 204).count(), 1 + 4);
    assert!(all.iter().all(|it| it["status"] != 503));
}

#[test]
fn a_stop_keeps_the_counts_of_refusals() {
    let mut cluster = audited(1);
    for (round, stop) in [Cluster::down, |cluster: &Cluster| cluster.terminate(1)].into_iter().enumerate() {
        with(&mut cluster, None, |cluster| {
            (0..400).for_each(|_| assert_eq!(cluster.query(1, "ASK {}").status, 401))
        });
        stop(&cluster);
        cluster.up();
        let refused = records(&cluster, &[]).into_iter().filter(|it| it["status"] == 401);
        assert_eq!(
            refused.map(|it| it["count"].as_u64().unwrap_or(1)).sum::<u64>(),
            400 * (round as u64 + 1)
        );
    }
}

#[test]
fn a_node_that_cannot_record_is_not_ready_revokes_tokens_and_records_that_later() {
    let cluster = audited(1);
    run(&cluster, &["token", "create", "leaked", "--role=read"]);
    let (folder, moved) = (folder(&cluster, 1), cluster.dir().join("moved"));
    std::fs::rename(&folder, &moved).unwrap();
    std::fs::write(&folder, "").unwrap();
    assert_eq!(cluster.query(1, "ASK {}").status, 503);
    assert_eq!(cluster.request(1, "GET", "/ready").send().status, 503);
    run(&cluster, &["token", "revoke", "leaked"]);

    std::fs::remove_file(&folder).unwrap();
    wait_until("it is ready", || cluster.request(1, "GET", "/ready").send().is_ok());
    let found = list(&cluster, &[]).records;
    assert!(found.iter().any(|it| it["method"] == "DELETE" && it["status"] == 204), "{found:?}");
}

/// Whether a node in another zone has all that `node` has written.
fn is_copied(cluster: &Cluster, node: u32) -> bool {
    let nodes = cluster.status();
    let zone = &nodes.iter().find(|it| it.id == node).unwrap().zone;
    own_files(cluster, node).iter().all(|path| {
        let copy_at = |id| folder(cluster, id).join(format!("copies/{node}")).join(path.file_name().unwrap());
        let mut others = nodes.iter().filter(|it| it.zone != *zone);
        others.any(|it| std::fs::read(copy_at(it.id)).ok() == std::fs::read(path).ok())
    })
}

#[test]
fn copies_make_up_for_damage_and_for_one_lost_disk_after_another() {
    let cluster = audited(6);
    (0..60).for_each(|number| read(&cluster, 3, number));
    cluster.query(3, "ASK { <urn:sought> ?p ?o }").ok();
    wait_until("they are copied", || is_copied(&cluster, 3));
    let check = || {
        assert_eq!(reads(&cluster), Vec::from_iter(0..60));
        assert_eq!(records(&cluster, &["--query=ASK { <urn:sought> ?p ?o }"]).len(), 1);
    };
    let file = own_files(&cluster, 3).remove(0);
    let (whole, name) = (std::fs::read(&file).unwrap(), file.file_name().unwrap());
    crate::gaps::damage(&file, 4096, &[0; 4096]);
    check();

    let copy_at = |id: u32| folder(&cluster, id).join("copies/3").join(name);
    let keeper = cluster.ids().into_iter().find(|&id| copy_at(id).exists()).unwrap();
    for lost in [3, keeper] {
        cluster.kill(lost);
        std::fs::remove_dir_all(cluster.data_dir(lost)).unwrap();
        cluster.up_with(&["--replaces-lost-disk"]);
        check();
        wait_until("the new disk has a copy", || {
            std::fs::read(copy_at(lost)).is_ok_and(|it| it.starts_with(&whole))
        });
    }
    run(&cluster, &["cluster", "retire", "3"]);
    check();
}

/// The node that has the copy of this file of `node`, and that copy.
fn copy_of(cluster: &Cluster, node: u32, file: &Path) -> (u32, PathBuf) {
    let copy_at =
        |id| (id, folder(cluster, id).join(format!("copies/{node}")).join(file.file_name().unwrap()));
    cluster.ids().into_iter().map(copy_at).find(|(_, path)| path.exists()).unwrap()
}

#[test]
fn a_file_and_its_copy_that_are_damaged_in_different_places_mend_each_other() {
    let cluster = audited(3);
    (0..100).for_each(|number| read(&cluster, 2, number));
    wait_until("they are copied", || is_copied(&cluster, 2));
    let file = first_file(&cluster, 2);
    let (whole, (_, copy)) = (std::fs::read(&file).unwrap(), copy_of(&cluster, 2, &file));
    crate::gaps::damage(&file, 4096, &[0; 4096]);
    crate::gaps::damage(&copy, 12_288, &[b'\n'; 4096]);
    let is_whole = |path: &PathBuf| std::fs::read(path).unwrap().starts_with(&whole);
    wait_until("both are mended", || is_whole(&file) && is_whole(&copy));
    read(&cluster, 2, 100);
    assert_eq!(reads(&cluster), Vec::from_iter(0..=100));
}

#[test]
fn a_file_that_is_cut_short_while_it_is_written_loses_nothing() {
    let cluster = audited(3);
    (0..40).for_each(|number| read(&cluster, 2, number));
    wait_until("they are copied", || is_copied(&cluster, 2));
    let file = first_file(&cluster, 2);
    let whole = std::fs::read(&file).unwrap();
    std::fs::File::options().write(true).open(&file).unwrap().set_len(4000).unwrap();
    (40..80).for_each(|number| read(&cluster, 2, number));
    wait_until("it is mended", || std::fs::read(&file).unwrap().starts_with(&whole));
    assert_eq!(reads(&cluster), Vec::from_iter(0..80));
}

#[test]
fn a_node_and_its_keeper_that_are_retired_together_hand_the_records_over() {
    let cluster = audited(6);
    let zone_of = |node| cluster.status()[node as usize - 1].zone.clone();
    wait_until("they are copied", || (2..=6).all(|node| is_copied(&cluster, node)));
    let mut pairs = (2..=6).map(|node| (node, copy_of(&cluster, node, &first_file(&cluster, node)).0));
    // The commands go through node 1.
    let (node, keeper) =
        pairs.find(|&(node, keeper)| keeper != 1 && zone_of(node) != zone_of(keeper)).unwrap();
    (0..10).for_each(|number| read(&cluster, node, number));
    run(&cluster, &["cluster", "retire", &node.to_string(), &keeper.to_string()]);
    cluster.kill_all(&[node, keeper]);
    assert_eq!(reads(&cluster), Vec::from_iter(0..10));
}

#[test]
fn a_new_disk_may_have_the_old_ones_audit() {
    let cluster = audited(3);
    read(&cluster, 3, 0);
    cluster.kill(3);
    let (old, kept) = (cluster.dir().join("old-disk"), contents(&folder(&cluster, 3)));
    std::fs::rename(cluster.data_dir(3), &old).unwrap();
    std::fs::create_dir(cluster.data_dir(3)).unwrap();
    std::fs::rename(old.join("audit"), folder(&cluster, 3)).unwrap();
    cluster.up_with(&["--replaces-lost-disk"]);
    assert!(
        kept.keys().filter(|path| path.extension().is_some_and(|it| it == "jsonl")).all(|path| path.exists())
    );
    assert_eq!(reads(&cluster), [0]);
}

pub fn first_file(cluster: &Cluster, node: u32) -> PathBuf {
    own_files(cluster, node).remove(0)
}
