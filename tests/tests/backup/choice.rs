//! Which backup by files a restore takes, when several clusters, or copies of one, have used a place.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, mpsc};

use hexad_tests::Cluster;

use crate::files::{back_up, complaint, paths_in, place_beside};
use crate::run;
use crate::s3_faults::{Fault, bucket, run_on};

pub fn write(cluster: &Cluster, value: u32) -> u64 {
    cluster.update(1, &format!("INSERT DATA {{ <urn:a> <urn:p> {value} }}")).ok().commit()
}

fn values(cluster: &Cluster) -> Vec<u32> {
    let rows = cluster.select(1, "SELECT ?o { <urn:a> <urn:p> ?o } ORDER BY ?o");
    rows.iter().map(|row| row[0].split('^').next().unwrap().trim_matches('"').parse().unwrap()).collect()
}

/// What a new cluster has after a restore, or else the choices that it is given.
fn restored(place: &str, flags: &[&str]) -> Result<Vec<u32>, Vec<String>> {
    let target = Cluster::start(1);
    let output = target.hexad(&[&["restore", place], flags].concat());
    if output.status.success() {
        return Ok(values(&target));
    }
    assert_eq!((output.status.code(), values(&target)), (Some(1), Vec::new()));
    let said = String::from_utf8(output.stderr).unwrap();
    Err(said
        .lines()
        .filter_map(|line| Some(line.strip_prefix("  --at ")?.split_once(':')?.0.into()))
        .collect())
}

/// Copies the folder of a cluster's only node as it is at one moment, as a snapshot of its disk would.
pub fn copy_running(cluster: &Cluster) -> PathBuf {
    let copy = cluster.dir().join("copy");
    cluster.pause(1);
    let copied = Command::new("cp").arg("-a").arg(cluster.data_dir(1)).arg(&copy).status();
    cluster.resume(1);
    assert!(copied.unwrap().success());
    copy
}

/// Starts the node on the other folder, which gets its present one.
pub fn swap(cluster: &Cluster, other: &Path) {
    let aside = &*cluster.dir().join("aside");
    cluster.down();
    for (from, to) in [(cluster.data_dir(1), aside), (other, cluster.data_dir(1)), (aside, other)] {
        fs::rename(from, to).unwrap();
    }
    cluster.up();
}

fn manifest_of(place: &str, commit: &str) -> PathBuf {
    let is_it = |path: &PathBuf| path.to_str().unwrap().contains(&format!("-commit-{commit}-"));
    paths_in(Path::new(place)).find(is_it).unwrap()
}

#[test]
fn another_clusters_backup_is_taken_and_restores_ask_until_its_manifest_is_moved_out() {
    let [source, stranger] = [(); 2].map(|()| Cluster::start(1));
    let place = &place_beside(&source);
    write(&source, 1);
    let first = back_up(&source, place);
    write(&stranger, 9);
    let stray = back_up(&stranger, place);
    assert_eq!(restored(place, &[]), Err(vec![stray.clone(), first]));
    assert_eq!(restored(place, &["--at", &stray]), Ok(vec![9]));
    write(&source, 2);
    let second = back_up(&source, place);
    assert_eq!(restored(place, &[]), Err(vec![second, stray.clone()]));
    fs::remove_file(manifest_of(place, &stray)).unwrap();
    assert_eq!(restored(place, &[]), Ok(vec![1, 2]));
}

#[test]
fn a_cluster_that_was_restored_from_another_place_supersedes_nothing() {
    let [source, stranger] = [(); 2].map(|()| Cluster::start(1));
    let (place, elsewhere) = (&place_beside(&source), &place_beside(&stranger));
    write(&source, 1);
    let first = back_up(&source, place);
    write(&stranger, 9);
    back_up(&stranger, elsewhere);
    stranger.update(1, "DROP ALL").ok();
    run(&stranger, &["restore", elsewhere], 0);
    let stray = back_up(&stranger, place);
    assert_eq!(restored(place, &[]), Err(vec![stray, first]));
}

#[test]
fn a_manifest_whose_name_has_no_cluster_is_superseded_only_by_its_own() {
    let [source, stranger] = [(); 2].map(|()| Cluster::start(1));
    let place = &place_beside(&source);
    write(&source, 1);
    let first = back_up(&source, place);
    // As version 0.2.0 named it.
    let manifest = manifest_of(place, &first);
    let (start, _) = manifest.to_str().unwrap().rsplit_once("-write-").unwrap();
    fs::rename(&manifest, format!("{start}.manifest")).unwrap();
    write(&stranger, 9);
    let stray = back_up(&stranger, place);
    assert_eq!(restored(place, &[]), Err(vec![stray.clone(), first]));
    fs::remove_file(manifest_of(place, &stray)).unwrap();
    write(&source, 2);
    back_up(&source, place);
    assert_eq!(restored(place, &[]), Ok(vec![1, 2]));
}

#[test]
fn a_restored_cluster_supersedes_the_backups_that_its_restore_saw_and_no_later_one() {
    let [source, heir] = [(); 2].map(|()| Cluster::start(1));
    let place = &place_beside(&source);
    let [first, _] = [1, 2].map(|value| {
        write(&source, value);
        back_up(&source, place)
    });
    run(&heir, &["restore", "--at", &first, place], 0);
    assert_eq!(restored(place, &[]), Ok(vec![1, 2]), "a drill alone changes nothing");
    write(&heir, 3);
    assert_eq!(complaint(&heir, &["backup", "--files", place], 0), "");
    assert_eq!(restored(place, &[]), Ok(vec![1, 3]));

    write(&source, 4);
    let of_source = back_up(&source, place);
    let of_heir = back_up(&heir, place);
    assert_eq!(restored(place, &[]), Err(vec![of_heir, of_source]));
}

#[test]
fn a_restore_that_an_earlier_version_noted_supersedes_the_backups_up_to_its_number() {
    let [source, heir] = [(); 2].map(|()| Cluster::start(1));
    let place = &place_beside(&source);
    write(&source, 1);
    let first = back_up(&source, place);
    run(&heir, &["restore", place], 0);
    let note = paths_in(Path::new(place)).find(|path| path.to_str().unwrap().contains("/restored-")).unwrap();
    fs::remove_file(&note).unwrap();
    write(&heir, 2);
    let of_heir = back_up(&heir, place);
    assert_eq!(restored(place, &[]), Err(vec![of_heir.clone(), first]));
    let old_note = note.to_str().unwrap().replace("-commit-", "-after-000001-commit-");
    fs::write(old_note, "This cluster may back up here next.\n").unwrap();
    assert_eq!(restored(place, &[]), Ok(vec![1, 2]));
    write(&source, 3);
    let of_source = back_up(&source, place);
    assert_eq!(restored(place, &[]), Err(vec![of_source, of_heir]));
}

#[test]
fn a_copy_of_a_running_node_is_restored_only_until_the_original_backs_up_a_write_of_its_own() {
    let cluster = Cluster::start(1);
    let place = &place_beside(&cluster);
    write(&cluster, 1);
    back_up(&cluster, place);
    let other = &copy_running(&cluster);
    // The original goes on under the same leader, whose numbers the copy has too.
    write(&cluster, 2);
    swap(&cluster, other);
    write(&cluster, 9);
    let of_copy = back_up(&cluster, place);
    assert_eq!(restored(place, &[]), Ok(vec![1, 9]));

    swap(&cluster, other);
    let of_original = back_up(&cluster, place);
    assert_eq!(restored(place, &[]), Err(vec![of_original.clone(), of_copy.clone()]));
    assert_eq!(restored(place, &["--at", &of_original]), Ok(vec![1, 2]));
    assert_eq!(restored(place, &["--at", &of_copy]), Ok(vec![1, 9]));
}

#[test]
fn an_idle_copy_never_outranks_the_original_even_if_its_numbers_are_higher() {
    let cluster = Cluster::start(1);
    let place = &place_beside(&cluster);
    write(&cluster, 1);
    back_up(&cluster, place);
    let other = &copy_running(&cluster);
    // One election skips fewer numbers than this.
    let out_of_reach = write(&cluster, 2) + (1 << 37);
    swap(&cluster, other);
    while cluster.query(1, "ASK { ?s ?p ?o }").ok().commit() <= out_of_reach {
        cluster.down();
        cluster.up();
    }
    back_up(&cluster, place);
    swap(&cluster, other);
    assert_eq!(complaint(&cluster, &["backup", "--files", place], 0), "");
    swap(&cluster, other);
    assert!(complaint(&cluster, &["backup", "--files", place], 0).contains("which this cluster lacks"));
    assert_eq!(restored(place, &[]), Ok(vec![1, 2]));
}

#[test]
fn a_drill_that_finishes_its_backup_after_the_originals_does_not_hide_that() {
    for slow_file in ["chunks", "manifest"] {
        let [source, drill] = [(); 2].map(|()| Cluster::start(1));
        let (is_slow, (held, is_held)) = (Arc::new(AtomicBool::new(false)), mpsc::channel());
        let (holds, mut held_path) = (is_slow.clone(), None);
        let bucket = bucket(move |visit| {
            if holds.load(SeqCst)
                && visit.head[0].starts_with("PUT")
                && visit.path.contains(slow_file)
                && *held_path.get_or_insert_with(|| visit.path.clone()) == visit.path
            {
                _ = held.send(());
                return Some(Fault::Refusal(503, "SlowDown"));
            }
            visit.path.contains("?delete").then_some(Fault::Refusal(403, "AccessDenied"))
        });
        let back_up = |cluster| run_on(&bucket, cluster, &["backup", "--files"], 0);
        write(&source, 1);
        back_up(&source);
        run_on(&bucket, &drill, &["restore"], 0);
        write(&source, 2);
        is_slow.store(true, SeqCst);
        std::thread::scope(|scope| {
            scope.spawn(|| back_up(&drill));
            is_held.recv_timeout(std::time::Duration::from_secs(120)).unwrap();
            back_up(&source);
            is_slow.store(false, SeqCst);
        });
        drill.update(1, "DROP ALL").ok();
        let said = String::from_utf8(run_on(&bucket, &drill, &["restore"], 1).stderr).unwrap();
        let choice = said.lines().find_map(|line| line.strip_prefix("  --at ")?.split_once(": 2 quads"));
        run_on(&bucket, &drill, &["restore", "--at", choice.unwrap().0], 0);
        assert_eq!(values(&drill), [1, 2]);
    }
}
