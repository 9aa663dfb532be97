//! The simulated disk must act as a real one until a fault, and then be as cruel as POSIX allows.

use std::collections::BTreeSet;
use std::io::IoSliceMut;

use hexad_model::{Error, Result};
use hexad_runtime::Disk;
use hexad_runtime::sim::World;
use proptest::prelude::*;

const PATHS: [&str; 6] = ["a", "b", "d", "d/a", "d/e", "d/e/a"];

fn step(disk: &Disk, (operation, path, other): (u8, &str, &str)) -> Result<String> {
    Ok(match operation {
        0 => format!("{:?}", disk.create(path)?.append(other.as_bytes())?),
        1 => format!("{:?}", disk.open(path)?.append(other.as_bytes())?),
        2 => format!("{:?}", disk.open(path)?.truncate(2)?),
        3 => format!("{:?}", disk.create_dir(path)?),
        4 => format!("{:?}", disk.hard_link(path, other)?),
        5 => format!("{:?}", disk.remove(path)?),
        6 => format!("{:?}", disk.remove_dir(path)?),
        7 => format!("{:?}", disk.write_atomically(path, other.as_bytes())?),
        8 => format!("{:?}", disk.list(path)?),
        _ => format!("{:?}", disk.read(path)?),
    })
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]
    #[test]
    fn the_simulated_disk_matches_a_real_folder(
        steps in prop::collection::vec((0..11u8, prop::sample::select(&PATHS), prop::sample::select(&PATHS)), 0..40)
    ) {
        let (folder, world) = (tempfile::tempdir().unwrap(), World::new(0));
        let (real, simulated) = (Disk::new(folder.path()).unwrap(), world.start(1).disk);
        for action in steps {
            prop_assert_eq!(step(&real, action).ok(), step(&simulated, action).ok(), "{:?}", action);
        }
    }
}

#[test]
fn a_read_that_does_not_wait_fills_every_buffer_or_says_no() {
    let (folder, world) = (tempfile::tempdir().unwrap(), World::new(0));
    for disk in [Disk::new(folder.path()).unwrap(), world.start(1).disk] {
        let file = disk.create("f").unwrap();
        file.append(b"abcdefg").unwrap();
        file.expect_random_reads();
        file.read_ahead(0..100);
        let (mut first, mut second) = ([0; 2], [0; 3]);
        let mut try_at = |offset| {
            file.try_read_at(offset, &mut [IoSliceMut::new(&mut first), IoSliceMut::new(&mut second)])
        };
        assert!(!try_at(3), "the file ends within the second buffer");
        // Some file systems say no to all such reads.
        assert!(!try_at(1) || (&first, &second) == (b"bc", b"def"));
    }
}

/// What file `f` may hold after `work` and a power cut, over many seeds.
fn outcomes(work: impl Fn(&World, &Disk) -> Result<()>) -> BTreeSet<Option<Vec<u8>>> {
    let outcome = |seed| {
        let world = World::new(seed);
        let _ = work(&world, &world.start(1).disk);
        world.crash(1);
        world.start(1).disk.read("f").unwrap()
    };
    (0..300).map(outcome).collect()
}

#[test]
fn a_power_cut_keeps_what_was_synced_and_may_tear_the_rest() {
    let outcomes = outcomes(|_, disk| {
        disk.write_atomically("f", b"safe")?;
        disk.open("f")?.append(b"tail")
    });
    assert!(outcomes.iter().all(|bytes| bytes.as_ref().unwrap().starts_with(b"safe")));
    for possible in [&b"safe"[..], b"safeta", b"safetail"] {
        assert!(outcomes.contains(&Some(possible.to_vec())));
    }
    assert!(outcomes.iter().flatten().any(|bytes| !b"safetail".starts_with(bytes)));
}

#[test]
fn a_name_is_lost_unless_its_folder_is_synced() {
    assert_eq!(outcomes(|_, disk| disk.create("f")?.sync()), [None, Some(vec![])].into());
}

#[test]
fn an_atomic_write_leaves_the_old_or_the_new_wherever_it_is_stopped() {
    let outcomes = outcomes(|world, disk| {
        disk.write_atomically("f", b"old")?;
        world.disk(1).stop_process_after(world.random().below(8));
        disk.write_atomically("f", b"new")
    });
    assert_eq!(outcomes, [Some(b"old".to_vec()), Some(b"new".to_vec())].into());
}

#[test]
fn a_second_sync_does_not_save_what_the_first_one_dropped() {
    let outcomes = outcomes(|world, disk| {
        disk.write_atomically("f", b"a")?;
        let file = disk.open("f")?;
        file.append(b"b")?;
        world.disk(1).fail_syncs(true);
        assert!(file.sync().is_err());
        world.disk(1).fail_syncs(false);
        file.append(b"c")?;
        file.sync()
    });
    assert_eq!(outcomes, [Some(b"a\0c".to_vec())].into());
}

#[test]
fn a_full_disk_takes_part_of_a_write_and_an_image_rolls_back() {
    let world = World::new(0);
    let disk = world.start(1).disk;
    disk.write_atomically("f", b"ab").unwrap();
    let image = world.disk(1).image();
    world.disk(1).set_capacity(Some(3));
    assert!(disk.open("f").unwrap().append(b"cd").is_err());
    assert_eq!(disk.read("f").unwrap().unwrap(), b"abc");
    world.kill(1);
    assert!(disk.remove("f").is_err(), "a dead process can touch nothing");
    world.disk(1).restore(&image);
    assert_eq!(world.start(1).disk.read("f").unwrap().unwrap(), b"ab");
}

#[test]
fn a_real_folder_has_one_owner_at_a_time() {
    let folder = tempfile::tempdir().unwrap();
    let first = Disk::exclusive(folder.path()).unwrap();
    assert!(Disk::exclusive(folder.path()).is_err());
    drop(first);
    assert!(Disk::exclusive(folder.path()).is_ok());
}

#[test]
fn an_error_about_the_folder_itself_names_it() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("node");
    let disk = Disk::new(&path).unwrap();
    std::fs::remove_dir(&path).unwrap();
    let error = disk.sync_dir("").unwrap_err().to_string();
    assert!(error.contains(&format!("cannot sync {}: ", path.display())), "{error}");
}

#[test]
fn an_open_file_is_in_place_only_while_its_name_leads_to_it() {
    let (folder, world) = (tempfile::tempdir().unwrap(), World::new(0));
    for disk in [Disk::new(folder.path()).unwrap(), world.start(1).disk] {
        disk.create_dir("d").unwrap();
        let file = disk.within("d").create("f").unwrap();
        let is_lost = || matches!(disk.check_is_in_place(&file), Err(Error::Corrupt(_)));
        disk.hard_link("d/f", "second-name").unwrap();
        disk.check_is_in_place(&file).unwrap();
        disk.rename("d", "moved").unwrap();
        assert!(is_lost() && disk.check_is_there("d/f").is_err());
        disk.rename("moved", "d").unwrap();
        disk.check_is_in_place(&file).unwrap();
        disk.write_atomically("d/f", b"").unwrap();
        assert!(is_lost() && disk.check_is_there("d/f").is_ok());
        disk.remove("d/f").unwrap();
        assert!(is_lost());
    }
}

#[test]
fn a_folder_that_is_moved_while_in_use_fails_as_a_disk_until_it_is_back() {
    let parent = tempfile::tempdir().unwrap();
    let (path, moved) = (parent.path().join("node"), parent.path().join("moved"));
    let disk = Disk::exclusive(&path).unwrap();
    let file = disk.create("f").unwrap();
    let assert_all_fail = || {
        let outcomes = [
            disk.check_is_in_place(&file),
            disk.check_is_there("f"),
            disk.create("g").map(drop),
            disk.open("f").map(drop),
            disk.read("f").map(drop),
            disk.exists("f").map(drop),
            disk.list("").map(drop),
            disk.create_dir("d"),
            disk.hard_link("f", "g"),
            disk.rename("f", "g"),
            disk.remove("f"),
            disk.remove_dir(""),
            disk.sync_dir(""),
        ];
        for (call, outcome) in outcomes.iter().enumerate() {
            assert!(matches!(outcome, Err(Error::Disk(_))), "call {call}: {outcome:?}");
        }
    };
    std::fs::rename(&path, &moved).unwrap();
    assert_all_fail();
    assert!(!path.exists());

    let other = Disk::exclusive(&path).unwrap();
    other.write_atomically("f", b"other").unwrap();
    assert_all_fail();
    assert_eq!(other.list("").unwrap(), ["f"]);
    assert_eq!(other.read("f").unwrap().unwrap(), b"other");

    std::fs::remove_dir_all(&path).unwrap();
    std::fs::rename(&moved, &path).unwrap();
    disk.check_is_in_place(&file).unwrap();
    std::fs::remove_dir_all(&path).unwrap();
    assert_all_fail();
}
