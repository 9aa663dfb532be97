//! `hexad cluster bands`, and what must hold of a cluster afterwards.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::process::Stdio;

use hexad_log::{LoadOutcome, LoadRecord, LoadStep};
use hexad_node::load::Call;
use hexad_tests::{Builder, Cluster, wait_until};

const THINGS: usize = 4_000;
const QUARTER: usize = THINGS / 4;

/// Four kinds of thing. Each links to twenty of the next kind, and has a label.
fn graph() -> String {
    let thing = |number: usize| format!("<http://e/kind{}/{}>", number % 4, number % THINGS);
    let describe = |number: usize| {
        let links =
            (0..20).map(|link| format!("{} <urn:to> {} .\n", thing(number), thing(number + 1 + 4 * link)));
        format!("{}{} <urn:label> \"thing {number}\" .\n", String::from_iter(links), thing(number))
    };
    (0..THINGS).map(describe).collect()
}

fn builder() -> Builder {
    Cluster::builder().memory("128MiB").set("shards", "16").set("review_interval", "200ms")
}

/// Gives what the command said.
#[track_caller]
fn run(cluster: &Cluster, args: &[&str], status: i32) -> String {
    let output = cluster.hexad(args);
    let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert_eq!(output.status.code(), Some(status), "{said}");
    said
}

fn file(cluster: &Cluster, name: &str, text: &str) -> String {
    let path = format!("{}/{name}", cluster.dir().display());
    fs::write(&path, text).unwrap();
    path
}

fn loaded_with_bands() -> Cluster {
    let cluster = builder().start();
    let data = &file(&cluster, "data.nt", &graph());
    let said = run(&cluster, &["cluster", "bands", "--band-literals", data], 0);
    assert!(said.contains("(literals)"), "{said}");
    assert!((0..4).all(|kind| said.contains(&format!("http://e/kind{kind}/\n"))), "{said}");
    run(&cluster, &["load", data], 0);
    cluster
}

/// The most tasks that a stage has, of two hops from one thing.
fn widest_stage(cluster: &Cluster, node: u32) -> u64 {
    let query = "SELECT ?c { <http://e/kind0/0> <urn:to> ?b . ?b <urn:to> ?c }";
    let analysis = cluster.query_request(node, query).parameter("explain", "analyze").send().ok().json();
    analysis["stages"].as_array().unwrap().iter().map(|stage| stage["tasks"].as_u64().unwrap()).max().unwrap()
}

/// Finds old terms by their text, from both ends of a triple, and adds a new one beside them.
#[track_caller]
fn check_terms(cluster: &Cluster, node: u32) {
    let count = |pattern: &str| cluster.select(node, &format!("SELECT * {{ {pattern} }}")).len();
    cluster.update(node, "INSERT DATA { <http://e/kind1/new> <urn:to> <http://e/kind2/6> }").ok();
    assert_eq!(count("?s <urn:to> <http://e/kind2/6>"), 21);
    assert_eq!(count("<http://e/kind1/new> <urn:to> ?o . ?o <urn:label> 'thing 6'"), 1);
    assert_eq!(count("BIND(IRI(CONCAT('http://e/kind', '3/7')) AS ?s) ?s <urn:to> ?o"), 20);
    assert_eq!(count("?s <urn:label> ?l FILTER(STRSTARTS(STR(?s), 'http://e/kind3/'))"), QUARTER);
    cluster.update(node, "DELETE DATA { <http://e/kind1/new> <urn:to> <http://e/kind2/6> }").ok();
    assert_eq!(count("?s <urn:to> <http://e/kind2/6>"), 20);
}

#[test]
fn a_hop_wakes_only_its_band_also_after_a_restart_a_repair_a_split_and_a_recovery() {
    let cluster = loaded_with_bands();
    assert!(widest_stage(&cluster, 1) <= 8);
    check_terms(&cluster, 1);
    // The planner's counts are of all shards, although most have no such subject.
    let plan = cluster.query_request(2, "SELECT * { ?s <urn:label> ?l }").parameter("explain", "analyze");
    let estimate = plan.send().ok().json()["stages"][0]["estimated_rows"].as_f64().unwrap();
    assert!((0.8..1.25).contains(&(estimate / THINGS as f64)), "{estimate}");

    cluster.down();
    cluster.up();
    cluster.kill(2);
    fs::remove_dir_all(cluster.data_dir(2)).unwrap();
    cluster.up();
    run(&cluster, &["cluster", "split", "0256-0512"], 0);
    check_terms(&cluster, 2);

    let leader = cluster.leader();
    let zone = cluster.status().into_iter().find(|node| node.id == leader).unwrap().zone;
    cluster.kill_all(&cluster.ids());
    run(
        &cluster,
        &["recover", "--dir", cluster.dir().to_str().unwrap(), "--zone", &zone, "--single-copy"],
        0,
    );
    cluster.restart(leader);
    wait_until("it serves", || cluster.query_request(leader, "ASK { ?s ?p ?o }").send().is_ok());
    check_terms(&cluster, leader);
}

#[test]
fn both_kinds_of_backup_bring_their_bands_and_fit_a_cluster_with_others() {
    let source = loaded_with_bands();
    let [portable, files] = &["portable", "files"].map(|name| format!("{}/{name}", source.dir().display()));
    run(&source, &["backup", portable], 0);
    run(&source, &["backup", "--files", files], 0);
    for args in [&["restore", portable][..], &["restore", files], &["restore", "--on-client", files]] {
        let target = builder().nodes(1).start();
        assert!(!run(&target, args, 0).contains("warning"));
        assert!(widest_stage(&target, 1) <= 8);
        check_terms(&target, 1);
    }

    let target = builder().nodes(1).start();
    run(&target, &["cluster", "bands", &file(&target, "other.nt", &graph().replace("kind1", "kind9"))], 0);
    assert!(run(&target, &["restore", files], 0).contains("other bands"));
    check_terms(&target, 1);
}

#[test]
fn a_restore_waits_for_an_open_load_to_set_its_bands() {
    let source = loaded_with_bands();
    let place = &format!("{}/files", source.dir().display());
    run(&source, &["backup", "--files", place], 0);
    let target = builder().nodes(1).start();
    let append = |record: LoadRecord| {
        let request = target.request(1, "POST", LoadRecord::PATH);
        request.bare_body(postcard::to_stdvec(&record).unwrap()).send()
    };
    let opened = append(LoadRecord::Open { token: 1 }).ok();
    let LoadOutcome::Done(load) = postcard::from_bytes(&opened.body).unwrap() else { panic!() };
    let args = ["restore", place, "--endpoint", target.url(1)];
    let mut restore = hexad_tests::hexad().args(args).stderr(Stdio::piped()).spawn().unwrap();
    for line in BufReader::new(restore.stderr.take().unwrap()).lines().map(Result::unwrap) {
        assert!(!line.contains("left out"), "{line}");
        // On busy cores it may have expired by itself.
        if line.contains("under way") {
            append(LoadRecord::Step(load, LoadStep::Abort));
        }
    }
    assert!(restore.wait().unwrap().success());
    assert!(widest_stage(&target, 1) <= 8);
}

fn largest_file(folder: &Path) -> Option<(u64, PathBuf)> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let sized = |path: PathBuf| match path.is_dir() {
        true => largest_file(&path),
        false => Some((path.metadata().unwrap().len(), path)),
    };
    paths.filter_map(sized).max()
}

#[test]
fn a_restore_that_refuses_a_damaged_backup_sets_no_bands() {
    let source = loaded_with_bands();
    let [portable, files] = &["portable", "files"].map(|name| format!("{}/{name}", source.dir().display()));
    run(&source, &["backup", portable], 0);
    run(&source, &["backup", "--files", files], 0);
    for place in [portable, &format!("{files}/chunks")] {
        let (size_bytes, path) = largest_file(place.as_ref()).unwrap();
        fs::write(path, vec![0; size_bytes as usize]).unwrap();
    }
    for args in [&["restore", portable][..], &["restore", files], &["restore", "--on-client", files]] {
        let target = builder().nodes(1).start();
        assert!(run(&target, args, 1).contains("is damaged"));
        let other = &file(&target, "other.nt", &graph().replace("kind1", "kind9"));
        let set = || target.hexad(&["cluster", "bands", other]);
        // On busy cores, a load that was given up may be left to expire.
        wait_until("no load is open", || !String::from_utf8_lossy(&set().stderr).contains("under way"));
        run(&target, &["cluster", "bands", other], 0);
    }
}

#[test]
fn bands_are_refused_after_the_first_term_and_for_samples_that_say_too_little() {
    let cluster = builder().nodes(1).start();
    let set = |text: &str, flags: &[&str], status| {
        run(&cluster, &[&["cluster", "bands", &file(&cluster, "sample.nt", text)], flags].concat(), status)
    };
    assert!(set("<urn:a> <urn:b> <urn:c> .", &[], 1).contains("the sample has 1 triples"));
    let one_namespace = (0..4).fold(graph(), |text, kind| text.replace(&format!("kind{kind}/"), "thing/"));
    assert!(set(&one_namespace, &[], 1).contains("would gain nothing"));
    let said = set(&graph(), &["--dry-run"], 0);
    assert!(said.contains("Nothing was changed") && !said.contains("(literals)"), "{said}");
    assert_eq!(set(&graph(), &["--dry-run", "--hash-literals"], 0), said);

    cluster.update(1, "INSERT DATA { <http://e/kind0/0> <urn:to> 1 }").ok();
    cluster.update(1, "DROP ALL").ok();
    assert!(set(&graph(), &[], 1).contains("has held data"));
    run(&cluster, &["load", &file(&cluster, "data.nt", &graph())], 0);
    assert!(widest_stage(&cluster, 1) > 8);
    check_terms(&cluster, 1);
}

#[test]
fn a_load_that_was_reading_when_the_bands_were_set_changes_nothing() {
    let cluster = builder().nodes(1).start();
    let mut load = hexad_tests::hexad();
    load.args(["load", "--endpoint", cluster.url(1)]).stdin(Stdio::piped()).stderr(Stdio::piped());
    let mut load = load.spawn().unwrap();
    // It is more than a pipe holds, so the command has its layout by the time that this returns.
    load.stdin.as_mut().unwrap().write_all(graph().as_bytes()).unwrap();
    let data = &file(&cluster, "data.nt", &graph());
    run(&cluster, &["cluster", "bands", data], 0);
    let output = load.wait_with_output().unwrap();
    assert!(String::from_utf8(output.stderr).unwrap().contains("bands were set"));
    assert_eq!(output.status.code(), Some(1));

    run(&cluster, &["cluster", "bands", data], 0);
    let other = &file(&cluster, "other.nt", &graph().replace("kind1", "kind9"));
    assert!(run(&cluster, &["cluster", "bands", other], 1).contains("other bands already"));
    run(&cluster, &["load", data], 0);
    check_terms(&cluster, 1);
}
