//! Dumps, backups and restores of real clusters.

mod choice;
mod dumps;
mod files;
mod hung_share;
mod keys;
mod s3_faults;

use std::collections::{BTreeMap, BTreeSet};
use std::io::{Read, Write};
use std::os::unix::fs::PermissionsExt;
use std::process::{Output, Stdio};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex};

use hexad_tests::{Cluster, Visit, hexad, quad_lines, web_server};
use rustix::process::{Pid, Signal, kill_process};

/// Enough for several pages in each of two shards.
const QUADS: usize = 150_000;

#[track_caller]
fn run(cluster: &Cluster, args: &[&str], status: i32) -> Output {
    let output = cluster.hexad(args);
    assert_eq!(output.status.code(), Some(status), "{}", String::from_utf8_lossy(&output.stderr));
    output
}

fn line_set(text: &[u8]) -> BTreeSet<String> {
    let text = str::from_utf8(text).unwrap();
    let lines: BTreeSet<String> = quad_lines(text).map(str::to_owned).collect();
    assert_eq!(lines.len(), quad_lines(text).count(), "a quad is in the dump twice");
    lines
}

fn dump(cluster: &Cluster) -> BTreeSet<String> {
    line_set(&run(cluster, &["dump"], 0).stdout)
}

fn loaded(builder: hexad_tests::Builder) -> Cluster {
    let cluster = builder.memory("128MiB").set("shards", "2").start();
    let quad = |n: usize| match n % 4 {
        0 => format!("_:b{} <urn:next> _:b{n} _:g .\n", n / 8),
        1 => format!("<urn:s{n}> <urn:says> \"line\\n{n} \\\"é\\\"\"@fr <urn:g{}> .\n", n % 3),
        2 => format!("<urn:s{n}> <urn:n> \"{n}\"^^<http://www.w3.org/2001/XMLSchema#integer> .\n"),
        _ => format!("<urn:s{n}> <urn:is> <urn:hub> .\n"),
    };
    let path = cluster.dir().join("data.nq");
    std::fs::write(&path, (0..QUADS).map(quad).collect::<String>()).unwrap();
    run(&cluster, &["load", path.to_str().unwrap()], 0);
    cluster
}

/// Moves twenty tokens, which are spread over the shards, from one round to the next in one commit.
fn move_tokens(cluster: &Cluster, round: usize) {
    let tokens =
        |round| (0..20).map(|n| format!("<urn:t{n}> <urn:round> <urn:r{round}> .")).collect::<String>();
    cluster
        .update(2, &format!("DELETE DATA {{ {} }}; INSERT DATA {{ {} }}", tokens(round - 1), tokens(round)))
        .ok();
}

#[test]
fn a_backup_under_writes_restores_to_one_snapshot_on_a_cluster_of_another_size() {
    let source = loaded(Cluster::builder());
    let before = dump(&source);
    assert_eq!(before.len(), QUADS);
    let folder = source.dir().join("backup");
    let place = folder.to_str().unwrap();
    move_tokens(&source, 1);
    let is_done = AtomicBool::new(false);
    let backup = std::thread::scope(|scope| {
        scope.spawn(|| {
            (2..).take_while(|_| !is_done.load(SeqCst)).for_each(|round| move_tokens(&source, round))
        });
        let backup = source.hexad(&["backup", "--threads=1", place]);
        is_done.store(true, SeqCst);
        backup
    });
    assert!(backup.status.success(), "{backup:?}");
    run(&source, &["backup", place], 1);
    run(&source, &["restore", place], 1);

    let target = Cluster::builder().nodes(6).memory("128MiB").set("shards", "7").start();
    let part = folder.join("part-000000.nq.zst");
    let whole = std::fs::read(&part).unwrap();
    std::fs::write(&part, zstd::encode_all(&b"<urn:a> <urn:b> <urn:c> .\n"[..], 1).unwrap()).unwrap();
    assert!(String::from_utf8(run(&target, &["restore", place], 1).stderr).unwrap().contains("damaged"));
    assert!(dump(&target).is_empty());
    std::fs::write(&part, whole).unwrap();

    run(&target, &["restore", place], 0);
    let (tokens, rest): (BTreeSet<_>, BTreeSet<_>) =
        dump(&target).into_iter().partition(|it| it.contains("round"));
    assert!(rest == before, "the restored quads differ");
    let rounds: BTreeSet<_> = tokens.iter().map(|line| line.split(' ').nth(2)).collect();
    assert_eq!((tokens.len(), rounds.len()), (20, 1), "{tokens:?}");
    assert_eq!(target.select(4, "SELECT ?s { ?s ?p <urn:hub> }").len(), QUADS / 4);
}

/// The dump is held up by its reader, for longer than old versions are kept for queries.
#[test]
fn a_slow_dump_keeps_its_snapshot_while_everything_is_dropped_and_its_endpoint_dies() {
    let cluster = loaded(
        Cluster::builder().set("query_time_max", "2s").set("history", "0s").set("flush_interval", "200ms"),
    );
    let before = dump(&cluster);
    let mut command = hexad();
    command.args(["dump", "--threads=1", "--endpoint", cluster.url(1)]).stdout(Stdio::piped());
    let mut slow = command.spawn().unwrap();
    // Beyond the first line, which comes before the snapshot is taken.
    let mut text = vec![0; 100];
    slow.stdout.as_mut().unwrap().read_exact(&mut text).unwrap();
    cluster.update(2, "DROP ALL").ok();
    for round in 1..40 {
        move_tokens(&cluster, round);
        std::thread::sleep(std::time::Duration::from_millis(200));
    }
    cluster.kill(1);
    slow.stdout.take().unwrap().read_to_end(&mut text).unwrap();
    assert!(slow.wait().unwrap().success());
    assert!(line_set(&text) == before, "the dump is not the snapshot that it began with");
}

#[test]
fn a_dump_to_a_file_is_compressed_as_its_name_says_and_loads_again() {
    let cluster = Cluster::start(1);
    for name in ["dump.nq", "dump.nq.gz", "dump.nq.zst", "dump.nq.zstd", "dump.nq.GZ"] {
        cluster.update(1, "INSERT DATA { <urn:a> <urn:p> 'x' GRAPH <urn:g> { <urn:a> <urn:p> 2 } }").ok();
        let (before, path) = (dump(&cluster), cluster.dir().join(name));
        run(&cluster, &["dump", path.to_str().unwrap()], 0);
        assert_eq!(std::fs::read(&path).unwrap()[0] == b'#', name == "dump.nq");
        cluster.update(1, "DROP ALL").ok();
        run(&cluster, &["load", path.to_str().unwrap()], 0);
        assert_eq!((before.len(), dump(&cluster)), (2, before));
    }
}

#[test]
fn a_dump_does_not_replace_a_link_and_keeps_a_private_file_private() {
    let cluster = Cluster::start(1);
    let [file, link] = ["file.nq", "link.nq"].map(|name| cluster.dir().join(name));
    std::fs::write(&file, "old").unwrap();
    std::fs::set_permissions(&file, std::fs::Permissions::from_mode(0o600)).unwrap();
    std::os::unix::fs::symlink(&file, &link).unwrap();
    run(&cluster, &["dump", link.to_str().unwrap()], 1);
    assert!(link.is_symlink());
    run(&cluster, &["dump", file.to_str().unwrap()], 0);
    assert!(line_set(&std::fs::read(&file).unwrap()).is_empty());
    assert_eq!(file.metadata().unwrap().permissions().mode() & 0o777, 0o600);
}

#[test]
fn the_output_of_an_interrupted_dump_does_not_load() {
    let cluster = loaded(Cluster::builder());
    let mut command = hexad();
    command.args(["dump", "--threads=1", "--endpoint", cluster.url(1)]).stdout(Stdio::piped());
    let mut dump = command.spawn().unwrap();
    let mut text = vec![0; 100];
    dump.stdout.as_mut().unwrap().read_exact(&mut text).unwrap();
    kill_process(Pid::from_child(&dump), Signal::TERM).unwrap();
    // The dump cannot end while it is not read, so it has this long to take the signal.
    std::thread::sleep(std::time::Duration::from_millis(500));
    dump.stdout.take().unwrap().read_to_end(&mut text).unwrap();
    assert_eq!(dump.wait().unwrap().code(), Some(1));
    let path = cluster.dir().join("interrupted.nq");
    std::fs::write(&path, text).unwrap();
    run(&cluster, &["load", path.to_str().unwrap()], 1);
}

#[test]
fn the_output_of_a_dump_that_cannot_connect_is_not_that_of_an_empty_store() {
    let output = hexad().args(["dump", "--endpoint", "http://127.0.0.1:1"]).output().unwrap();
    assert_eq!(output.status.code(), Some(1));
    assert_eq!(output.stdout, b"# hexad dump begins\n\"<< this dump is incomplete\n");
}

#[test]
fn a_stray_file_with_an_odd_name_does_not_prevent_a_restore() {
    let cluster = Cluster::start(1);
    cluster.update(1, "INSERT DATA { <urn:a> <urn:p> 1 }").ok();
    let (before, folder) = (dump(&cluster), cluster.dir().join("backup"));
    run(&cluster, &["backup", folder.to_str().unwrap()], 0);
    std::fs::write(folder.join("Icon\r"), "").unwrap();
    cluster.update(1, "DROP ALL").ok();
    run(&cluster, &["restore", folder.to_str().unwrap()], 0);
    assert_eq!(dump(&cluster), before);
}

#[test]
fn of_backups_to_one_folder_at_once_one_succeeds_and_restores() {
    let (source, target) = (loaded(Cluster::builder().nodes(1)), Cluster::start(1));
    let place = source.dir().join("backup");
    let start =
        |_| hexad().args(["backup", "--quiet", "--endpoint", source.url(1)]).arg(&place).spawn().unwrap();
    let mut statuses = [(); 4].map(start).map(|mut backup| backup.wait().unwrap().code());
    statuses.sort_unstable();
    assert_eq!(statuses, [0, 1, 1, 1].map(Some));
    run(&target, &["restore", place.to_str().unwrap()], 0);
    assert!(dump(&target) == dump(&source));
}

/// Serves `objects` as the bucket `b` of S3, which takes no notice of `If-None-Match`. Gives its URL.
fn bucket_without_conditions(objects: Arc<Mutex<BTreeMap<String, Vec<u8>>>>) -> String {
    web_server(move |Visit { path, body, mut socket, .. }| {
        let (mut objects, key) = (objects.lock().unwrap(), path.trim_start_matches("/b/"));
        let reply = if path.contains("list-type") {
            let entries = String::from_iter(objects.iter().map(|(key, bytes)| {
                let (size, time) = (bytes.len(), "<LastModified>2020-01-01T00:00:00Z</LastModified>");
                format!("<Contents><Key>{key}</Key><Size>{size}</Size>{time}</Contents>")
            }));
            Some(format!("<ListBucketResult>{entries}</ListBucketResult>").into_bytes())
        } else if path.contains("?delete") {
            objects.retain(|key, _| !String::from_utf8_lossy(&body).contains(key));
            Some(b"<DeleteResult></DeleteResult>".to_vec())
        } else if body.is_empty() {
            objects.get(key).cloned()
        } else {
            objects.insert(key.to_owned(), body);
            Some(Vec::new())
        };
        let (status, reply) = reply.map_or((404, Vec::new()), |reply| (200, reply));
        let headers = "ETag: \"1\"\r\nLast-Modified: Wed, 01 Jan 2020 00:00:00 GMT\r\nConnection: close";
        write!(socket, "HTTP/1.1 {status} \r\n{headers}\r\nContent-Length: {}\r\n\r\n", reply.len()).unwrap();
        socket.write_all(&reply).unwrap();
    })
}

#[test]
fn late_uploads_to_an_emptied_prefix_spoil_no_backup_although_the_store_ignores_conditions() {
    let (cluster, objects) = (Cluster::start(1), Arc::new(Mutex::default()));
    let bucket = bucket_without_conditions(objects.clone());
    let run = |command| {
        let mut hexad = hexad();
        hexad.args([command, "--endpoint", cluster.url(1), "s3://b/nightly"]).env("AWS_ENDPOINT", &bucket);
        hexad.envs([("AWS_ALLOW_HTTP", "true"), ("AWS_ACCESS_KEY_ID", "i"), ("AWS_SECRET_ACCESS_KEY", "s")]);
        let output = hexad.output().unwrap();
        assert!(output.status.success(), "{output:?}");
    };
    run("backup");
    let earlier = std::mem::take(&mut *objects.lock().unwrap());
    assert_eq!(earlier.len(), 2, "a part and a manifest");
    cluster.update(1, "INSERT DATA { <urn:a> <urn:p> 1, 2 }").ok();
    let before = dump(&cluster);
    run("backup");
    let later = objects.lock().unwrap().clone();
    for late in earlier {
        *objects.lock().unwrap() = later.clone().into_iter().chain([late]).collect();
        cluster.update(1, "DROP ALL").ok();
        run("restore");
        assert_eq!(dump(&cluster), before);
    }
}

#[test]
fn a_backup_that_is_killed_is_not_taken_for_a_whole_one() {
    let (source, target) = (loaded(Cluster::builder().nodes(1)), Cluster::start(1));
    let folder = source.dir().join("backup");
    let place = folder.to_str().unwrap();
    let mut backup =
        hexad().args(["backup", "--threads=1", "--endpoint", source.url(1), place]).spawn().unwrap();
    while !folder.join("unfinished").exists() {
        assert!(backup.try_wait().unwrap().is_none(), "the backup never claimed its folder");
    }
    backup.kill().unwrap();
    backup.wait().unwrap();
    let complaint = String::from_utf8(run(&target, &["restore", place], 1).stderr).unwrap();
    assert!(complaint.contains("interrupted"), "{complaint}");

    let left = folder.join("part-000000.nq.zst");
    std::fs::write(&left, "of the killed backup").unwrap();
    run(&source, &["backup", place], 0);
    assert!(!left.exists());
    run(&target, &["restore", place], 0);
    assert!(dump(&target) == dump(&source));
}

#[test]
fn a_backup_whose_manifest_is_edited_is_refused_in_either_version() {
    use serde_json::{Value, json};

    let cluster = Cluster::start(1);
    let folder = cluster.dir().join("backup");
    let (place, manifest_path) = (folder.to_str().unwrap(), folder.join("manifest.json"));
    let write_manifest = |manifest: &Value| std::fs::write(&manifest_path, manifest.to_string()).unwrap();
    cluster.update(1, "INSERT DATA { <urn:a> <urn:p> 1, 2 }").ok();
    run(&cluster, &["backup", place], 0);
    cluster.update(1, "DROP ALL").ok();
    let mut manifest: Value = serde_json::from_slice(&std::fs::read(&manifest_path).unwrap()).unwrap();
    manifest["commit"] = json!(999);
    write_manifest(&manifest);
    run(&cluster, &["restore", place], 1);

    // Version 1 had no checksum of the manifest, and could hold a label that N-Quads cannot spell.
    let texts = ["<urn:a> <urn:p> _:a. .\n", "_:a. <urn:p> <urn:b> .\n", "<urn:c> <urn:p> <urn:d> .\n"];
    let write_part = |number: usize| {
        let (name, bytes) =
            (format!("part-{number:06}.nq.zst"), zstd::encode_all(texts[number].as_bytes(), 1).unwrap());
        std::fs::write(folder.join(&name), &bytes).unwrap();
        json!({"name": name, "size_bytes": bytes.len(), "xxh3": format!("{:016x}", xxhash_rust::xxh3::xxh3_64(&bytes))})
    };
    let parts = [0, 1, 2].map(write_part);
    let restore = |numbers: &[usize], quads: usize, status| {
        let parts: Vec<_> = numbers.iter().map(|&number| &parts[number]).collect();
        write_manifest(&json!({"format_version": 1, "commit": 5, "quads": quads, "parts": parts}));
        run(&cluster, &["restore", place], status);
    };
    restore(&[0, 1], 2, 1);
    restore(&[0, 2], 2, 1);
    restore(&[0, 0, 2], 3, 1);
    restore(&[0, 1, 2], 4, 1);
    std::fs::remove_file(folder.join("part-000002.nq.zst")).unwrap();
    restore(&[0, 1, 2], 3, 1);
    restore(&[0, 1], 3, 1);
    assert!(dump(&cluster).is_empty());
    write_part(2);
    restore(&[0, 1, 2], 3, 0);
    assert_eq!(cluster.select(1, "SELECT ?o { <urn:a> <urn:p>/<urn:p> ?o }"), [["<urn:b>"]]);
}

#[test]
fn of_restores_that_run_at_once_only_one_commits() {
    let cluster = Cluster::builder().nodes(1).start();
    let places = [0, 1, 2].map(|n| {
        let place = cluster.dir().join(format!("backup{n}"));
        cluster.update(1, &format!("INSERT DATA {{ <urn:s> <urn:p> {n} }}")).ok();
        run(&cluster, &["backup", place.to_str().unwrap()], 0);
        cluster.update(1, "DROP ALL").ok();
        place
    });
    let restore =
        |place| hexad().args(["restore", "-q", "--endpoint", cluster.url(1)]).arg(place).spawn().unwrap();
    let mut statuses = places.map(restore).map(|mut restore| restore.wait().unwrap().code().unwrap());
    statuses.sort_unstable();
    assert_eq!(statuses, [0, 1, 1]);
    assert_eq!(dump(&cluster).len(), 1);
}

/// Runs a command, and returns the most anonymous memory that it was seen to hold.
#[cfg(target_os = "linux")]
fn peak_mib(cluster: &Cluster, args: &[&str]) -> u64 {
    let mut command = hexad().args(args).args(["-q", "--endpoint", cluster.url(1)]).spawn().unwrap();
    let mut peak_kib = 0;
    while command.try_wait().unwrap().is_none() {
        let status = std::fs::read_to_string(format!("/proc/{}/status", command.id())).unwrap_or_default();
        let kib = status
            .lines()
            .find_map(|line| line.strip_prefix("RssAnon:")?.trim_end_matches("kB").trim().parse().ok());
        peak_kib = peak_kib.max(kib.unwrap_or(0));
        std::thread::sleep(std::time::Duration::from_millis(2));
    }
    assert!(command.wait().unwrap().success(), "{args:?}");
    peak_kib >> 10
}

#[cfg(target_os = "linux")]
#[test]
fn long_lines_in_many_files_are_loaded_backed_up_and_restored_in_bounded_memory() {
    let cluster = Cluster::builder().nodes(1).start();
    let files = (0..16).map(|n| {
        let path = cluster.dir().join(format!("{n}.{}.zst", ["nt", "nt", "ttl"][n % 3]));
        // Lines of 6 and of 24 MiB. The longer need the longest escape, since a term may have only 2.5 MiB.
        let escapes = if n % 3 == 2 { "\\u0001".repeat(1 << 20) } else { "\\U00000001".repeat(2_517_000) };
        let text = format!("<urn:s> <urn:p> \"{n}{escapes}\" .\n");
        std::fs::write(&path, zstd::encode_all(text.as_bytes(), 1).unwrap()).unwrap();
        path.to_str().unwrap().to_owned()
    });
    let files: Vec<_> = files.collect();
    let place = cluster.dir().join("backup");
    let place = place.to_str().unwrap();
    let load = ["load", "--memory=320MiB", "--threads=8"].into_iter().chain(files.iter().map(String::as_str));
    let load = peak_mib(&cluster, &load.collect::<Vec<_>>());
    let backup = peak_mib(&cluster, &["backup", "--threads=1", place]);
    cluster.update(1, "DROP ALL").ok();
    let restore = peak_mib(&cluster, &["restore", "--memory=320MiB", "--threads=8", place]);
    assert!(load.max(backup).max(restore) < 320, "{load}, {backup} and {restore} MiB");
    assert_eq!(cluster.select(1, "SELECT (COUNT(*) AS ?n) { ?s ?p ?o }"), [["16"]]);
}

/// No output at all would be a valid dump of an empty store.
#[test]
fn a_dump_that_cannot_even_try_to_connect_ends_in_an_invalid_line() {
    let cluster = Cluster::start(1);
    let missing = cluster.dir().join("missing.pem");
    let output = cluster.hexad(&["dump", "--ca", missing.to_str().unwrap()]);
    assert!(!output.status.success() && String::from_utf8_lossy(&output.stderr).contains("missing.pem"));
    assert!(output.stdout.ends_with(b"this dump is incomplete\n"));
}

#[test]
fn a_dump_replaces_an_earlier_dump_but_not_a_file_that_was_meant_to_be_loaded() {
    let cluster = Cluster::start(1);
    let [source, earlier] = ["genes.ttl", "all.nt.gz"].map(|name| cluster.dir().join(name));
    let only_copy = "<urn:the> <urn:only> <urn:copy> .";
    std::fs::write(&source, only_copy).unwrap();
    run(&cluster, &["dump", source.to_str().unwrap()], 1);
    assert_eq!(std::fs::read_to_string(source).unwrap(), only_copy);
    for _ in 0..2 {
        run(&cluster, &["dump", earlier.to_str().unwrap()], 0);
    }
    for name in ["genes.nq", "genes.n3", "genes.json"] {
        let folder = tempfile::tempdir().unwrap();
        let source = folder.path().join(name);
        std::fs::write(&source, only_copy).unwrap();
        for _ in 0..2 {
            run(&cluster, &["dump", source.to_str().unwrap()], 0);
        }
        let others =
            std::fs::read_dir(&folder).unwrap().map(|it| it.unwrap().path()).filter(|it| *it != source);
        let kept: Vec<_> = others.map(|it| std::fs::read_to_string(it).unwrap()).collect();
        assert_eq!(kept, [only_copy], "{name}");
    }
}

#[test]
fn joined_parts_of_two_backups_are_refused() {
    let (source, target) = (Cluster::start(1), Cluster::start(1));
    let [stale, whole] = ["given", "withdrawn"].map(|consent| {
        source.update(1, &format!("DROP ALL ; INSERT DATA {{ <urn:donor> <urn:consent> '{consent}' }}")).ok();
        let place = source.dir().join(consent);
        run(&source, &["backup", place.to_str().unwrap()], 0);
        std::fs::read(place.join("part-000000.nq.zst")).unwrap()
    });
    for name in ["joined.nq.zst", "joined.ttl.zst"] {
        let joined = target.dir().join(name);
        for (parts, status) in [([&stale[..], &whole], 1), ([&whole, &stale], 1), ([&whole, &[]], 0)] {
            std::fs::write(&joined, parts.concat()).unwrap();
            run(&target, &["load", joined.to_str().unwrap()], status);
        }
        assert_eq!(dump(&target), dump(&source));
    }
}

#[test]
fn a_dump_takes_no_name_under_which_it_would_not_load() {
    let cluster = Cluster::start(1);
    let dump_to = |name, status| {
        let path = cluster.dir().join(name);
        run(&cluster, &["dump", path.to_str().unwrap()], status);
        assert_eq!(path.exists(), status == 0, "{name}");
        run(&cluster, &["load", path.to_str().unwrap()], status);
    };
    cluster.update(1, "INSERT DATA { <urn:a> <urn:p> 1 }").ok();
    for (name, status) in [("a.ttl", 0), ("a.rdf", 1), ("a.jsonld", 1), ("a.nq.xz", 1)] {
        dump_to(name, status);
    }
    cluster.update(1, "COPY DEFAULT TO <urn:g>").ok();
    for (name, status) in [("b.nq", 0), ("b.ttl", 1), ("b.trig", 1), ("b.nt.gz", 1)] {
        dump_to(name, status);
    }
}

#[test]
fn a_restore_without_data_refuses_a_wrong_commit() {
    let cluster = Cluster::start(1);
    let place = cluster.dir().join("backup").display().to_string();
    run(&cluster, &["backup", &place], 0);
    run(&cluster, &["restore", "--no-data", "--at=5", &place], 1);
    run(&cluster, &["restore", "--no-data", &place], 0);
}
