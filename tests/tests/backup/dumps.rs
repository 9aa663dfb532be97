//! What becomes of an earlier dump when a new one takes its name.

use std::fs;
use std::path::Path;

use hexad_tests::{Cluster, contents};

use crate::choice::{copy_running, swap, write};
use crate::run;

/// Says whether the file that had the name is kept, unchanged. Any that was kept before must stay too.
#[track_caller]
fn dump_keeps(cluster: &Cluster, path: &Path) -> bool {
    let folder = path.parent().unwrap();
    let mut before = contents(folder);
    let earlier = before.remove(path);
    let said =
        String::from_utf8(run(cluster, &["dump", "--quiet", path.to_str().unwrap()], 0).stderr).unwrap();
    let mut added = contents(folder);
    added.remove(path).unwrap();
    assert!(before.into_iter().all(|(path, bytes)| added.remove(&path) == Some(bytes)));
    let Some((kept, bytes)) = added.pop_first() else { return false };
    assert!(added.is_empty() && Some(bytes) == earlier && said.contains(kept.to_str().unwrap()), "{said}");
    true
}

#[test]
fn a_nightly_dump_replaces_only_its_own_clusters_and_an_empty_one_replaces_no_data() {
    let ([cluster, other], folder) = ([(); 2].map(|()| Cluster::start(1)), tempfile::tempdir().unwrap());
    let paths = ["all.nq", "all.nq.gz", "all.nq.zst"].map(|name| folder.path().join(name));
    let keeps = |cluster| paths.each_ref().map(|path| dump_keeps(cluster, path));
    for value in 1..=2 {
        write(&cluster, value);
        assert_eq!(keeps(&cluster), [false; 3]);
    }
    cluster.down();
    cluster.up();
    cluster.update(1, "DELETE DATA { <urn:a> <urn:p> 1 }").ok();
    assert_eq!(keeps(&cluster), [false; 3]);
    assert_eq!([keeps(&other), keeps(&other), keeps(&cluster)], [[true; 3], [false; 3], [false; 3]]);
    (1..=3).for_each(|value| _ = write(&other, value));
    assert_eq!([keeps(&other), keeps(&other)], [[true; 3], [false; 3]]);
    other.update(1, "DROP ALL").ok();
    assert_eq!([keeps(&other), keeps(&other)], [[true; 3], [false; 3]]);
}

#[test]
fn a_dump_keeps_one_whose_commit_its_cluster_lacks_or_that_names_none() {
    let (cluster, folder) = (Cluster::start(1), tempfile::tempdir().unwrap());
    let path = &folder.path().join("all.nq");
    write(&cluster, 1);
    fs::write(path, run(&cluster, &["dump"], 0).stdout).unwrap();
    assert!(dump_keeps(&cluster, path));

    let old_disk = &copy_running(&cluster);
    write(&cluster, 2);
    assert!(!dump_keeps(&cluster, path));
    swap(&cluster, old_disk);
    (3..20).for_each(|value| _ = write(&cluster, value));
    assert_eq!([dump_keeps(&cluster, path), dump_keeps(&cluster, path)], [true, false]);

    let backup = cluster.dir().join("backup").display().to_string();
    run(&cluster, &["backup", &backup], 0);
    write(&cluster, 20);
    assert!(!dump_keeps(&cluster, path));
    cluster.update(1, "DROP ALL").ok();
    run(&cluster, &["restore", &backup], 0);
    assert_eq!([dump_keeps(&cluster, path), dump_keeps(&cluster, path)], [true, false]);
}

#[test]
fn a_dump_keeps_one_to_which_something_was_appended() {
    let ([cluster, other], folder) = ([(); 2].map(|()| Cluster::start(1)), tempfile::tempdir().unwrap());
    let path = &folder.path().join("all.nq");
    write(&cluster, 1);
    write(&other, 2);
    for appended in [run(&other, &["dump"], 0).stdout, b"<urn:by> <urn:hand> <urn:o> .\n".into()] {
        assert!(!dump_keeps(&cluster, path));
        fs::write(path, [fs::read(path).unwrap(), appended].concat()).unwrap();
        assert!(dump_keeps(&cluster, path));
    }
}

#[test]
fn a_dump_keeps_one_whose_values_were_edited() {
    let (cluster, folder) = (Cluster::start(1), tempfile::tempdir().unwrap());
    let path = &folder.path().join("all.nq");
    write(&cluster, 1);
    assert!(!dump_keeps(&cluster, path));
    fs::write(path, fs::read_to_string(path).unwrap().replace("<urn:a>", "<urn:b>")).unwrap();
    assert_eq!([dump_keeps(&cluster, path), dump_keeps(&cluster, path)], [true, false]);
}

#[test]
fn a_dump_keeps_one_of_which_most_has_been_deleted() {
    let (cluster, folder) = (Cluster::start(1), tempfile::tempdir().unwrap());
    let path = &folder.path().join("all.nq");
    (1..=5).for_each(|value| _ = write(&cluster, value));
    assert!(!dump_keeps(&cluster, path));
    cluster.update(1, "DELETE DATA { <urn:a> <urn:p> 1, 2, 3 }").ok();
    assert_eq!([dump_keeps(&cluster, path), dump_keeps(&cluster, path)], [true, false]);
}
