//! `hexad load --graph G --replace`, and loads that must not wait, in real clusters.

use std::path::Path;
use std::process::{Command, Output};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use hexad_log::{LoadOutcome, LoadRecord, LoadStep};
use hexad_model::ShardId;
use hexad_node::load::Call;
use hexad_tests::{Cluster, hexad, wait_until};

/// Each subject has a blank node, a date, a number and a link, so there are four times as many triples.
fn release(cluster: &Cluster, version: usize, subjects: usize) -> String {
    let date = "\"2024-02-29\"^^<http://www.w3.org/2001/XMLSchema#date>";
    let subject = |n: usize| {
        format!(
            "<urn:s{}> <urn:part> [ <urn:version> {version} ]; <urn:on> {date}; <urn:next> <urn:s{n}> .\n",
            n + version
        )
    };
    let path = cluster.dir().join(format!("release{version}.ttl"));
    std::fs::write(&path, (0..subjects).map(subject).collect::<String>()).unwrap();
    path.to_str().unwrap().to_owned()
}

fn load(cluster: &Cluster, arguments: &[&str]) -> Command {
    let mut command = hexad();
    command.args(["load", "--threads=2", "--endpoint", cluster.url(1)]).args(arguments);
    command
}

#[track_caller]
fn expect(command: &mut Command, status: i32) -> String {
    let Output { status: actual, stdout, stderr } = command.output().unwrap();
    let said = String::from_utf8([stdout, stderr].concat()).unwrap();
    assert_eq!(actual.code(), Some(status), "{said}");
    said
}

/// How many blank nodes each version has in the graph.
fn versions(cluster: &Cluster, graph: &str) -> Vec<Vec<String>> {
    let pattern = "?s <urn:part> ?part; <urn:next> ?next . ?part <urn:version> ?version";
    let query =
        format!("SELECT ?version (COUNT(*) AS ?n) {{ GRAPH <{graph}> {{ {pattern} }} }} GROUP BY ?version");
    cluster.select(2, &query)
}

fn only(version: usize, subjects: usize) -> Vec<Vec<String>> {
    vec![vec![version.to_string(), subjects.to_string()]]
}

/// The sizes make loads of every kind follow each other: staged on all shards, and sent as one write.
const SUBJECTS: [usize; 6] = [5000, 3000, 5, 200, 5000, 5000];

fn check_releases(cluster: &Cluster, token: &[&str]) {
    let replace = |graph, path: &str| {
        expect(load(cluster, &["--graph", graph, "--replace", "--allow-shrink", path]).args(token), 0)
    };
    replace("urn:other", &release(cluster, 0, SUBJECTS[0]));
    replace("urn:g", &release(cluster, 0, SUBJECTS[0]));
    let is_done = AtomicBool::new(false);
    std::thread::scope(|scope| {
        let loader = scope.spawn(|| {
            for (version, &subjects) in SUBJECTS.iter().enumerate() {
                replace("urn:g", &release(cluster, version, subjects));
                assert_eq!(versions(cluster, "urn:g"), only(version, subjects));
            }
            is_done.store(true, SeqCst);
        });
        while !loader.is_finished() {
            let seen = versions(cluster, "urn:g");
            assert!((0..SUBJECTS.len()).any(|it| seen == only(it, SUBJECTS[it])), "{seen:?}");
        }
    });
    assert!(is_done.into_inner());

    // Neither a bad file nor one that names another graph changes anything.
    for (name, text) in
        [("bad.ttl", "<urn:s> <urn:p>"), ("stray.nq", "<urn:s> <urn:p> <urn:o> <urn:other> .")]
    {
        let path = cluster.dir().join(name);
        std::fs::write(&path, text).unwrap();
        assert!(
            expect(load(cluster, &["--graph=urn:g", "--replace"]).args(token).arg(path), 1).contains(name)
        );
    }
    cluster.kill_all(&cluster.ids());
    cluster.up();
    assert_eq!(versions(cluster, "urn:g"), only(5, 5000));
    let empty = release(cluster, 9, 0);
    expect(
        load(cluster, &["--graph=urn:g", "--replace", "--allow-empty", "--allow-shrink", &empty]).args(token),
        0,
    );
    assert_eq!(cluster.select(3, "SELECT DISTINCT ?g { GRAPH ?g { ?s ?p ?o } }"), [["<urn:other>"]]);
    assert_eq!(versions(cluster, "urn:other"), only(0, SUBJECTS[0]));
}

#[test]
fn a_reader_sees_one_whole_release_at_a_time() {
    check_releases(&Cluster::builder().memory("128MiB").set("shards", "5").start(), &[]);
}

#[test]
fn a_write_token_is_enough_to_replace_one_graph() {
    let first = hexad().args(["token", "first"]).output().unwrap();
    let hash = String::from_utf8(first.stderr).unwrap().split('"').nth(1).unwrap().to_owned();
    let admin = String::from_utf8(first.stdout).unwrap();
    let builder = Cluster::builder().memory("128MiB").set("shards", "5").set("http.anonymous_role", "'read'");
    let cluster = builder.set("http.admin_token_sha256", &format!("'{hash}'")).start();
    let created = cluster.hexad(&["token", "create", "pipeline", "--role=write", "--token", admin.trim()]);
    let writer = String::from_utf8(created.stdout).unwrap();
    check_releases(&cluster, &["--token", writer.trim()]);

    let path = release(&cluster, 1, 5000);
    assert!(expect(&mut load(&cluster, &["--graph=urn:g", &path]), 1).contains("401"));
    assert!(expect(&mut load(&cluster, &["--token", writer.trim(), &path]), 1).contains("403"));

    // A part of a release is refused to this role too, as one write and as staged lists.
    for (subjects, status) in [(5, 1), (4499, 1), (4500, 0)] {
        let mut replace =
            load(&cluster, &["--graph=urn:other", "--replace", &release(&cluster, 1, subjects)]);
        let said = expect(replace.args(["--token", writer.trim()]), status);
        assert_eq!(said.contains("--allow-shrink"), status == 1, "{said}");
    }
}

fn append(cluster: &Cluster, record: &LoadRecord) -> LoadOutcome {
    let request =
        cluster.request(1, "POST", LoadRecord::PATH).bare_body(postcard::to_stdvec(record).unwrap());
    postcard::from_bytes(&request.send().ok().body).unwrap()
}

/// The abandoned load never expires here, so a load that waited for it, or for the split that it holds up, would fail.
#[test]
fn loads_wait_neither_for_a_dead_loader_nor_small_ones_for_a_split() {
    let cluster = Cluster::builder().set("shards", "1").set("load_timeout", "10h").start();
    let LoadOutcome::Done(dead) = append(&cluster, &LoadRecord::Open { token: 1 }) else { panic!() };
    append(&cluster, &LoadRecord::Step(dead, LoadStep::StartTerms(ShardId::ALL)));
    let finishes = |graph: &str, version, subjects| {
        let path = release(&cluster, version, subjects);
        let mut load = load(&cluster, &["--quiet", "--graph", graph]).arg(Path::new(&path)).spawn().unwrap();
        wait_until("the load ends", || load.try_wait().unwrap().is_some());
        assert!(load.wait().unwrap().success());
        assert_eq!(versions(&cluster, graph), only(version, subjects));
    };
    finishes("urn:large", 1, 5000);

    let mut split = hexad();
    let split = split.args(["cluster", "split", &ShardId::ALL.to_string(), "--endpoint", cluster.url(1)]);
    let mut split = split.spawn().unwrap();
    let must_wait = |token| matches!(append(&cluster, &LoadRecord::Open { token }), LoadOutcome::Wait(_));
    let mut tokens = 2..;
    wait_until("the shard is splitting", || must_wait(tokens.next().unwrap()));
    finishes("urn:tiny", 2, 6);
    finishes("urn:small", 3, 2000);
    split.kill().unwrap();
    split.wait().unwrap();
}

#[test]
fn a_restore_does_not_commit_after_a_write_that_inserted() {
    let cluster = Cluster::start(1);
    let restore_beside = |token, update: &str| {
        let empty_at = cluster.latest_position();
        cluster.update(1, update).ok();
        let LoadOutcome::Done(load) = append(&cluster, &LoadRecord::Open { token }) else { panic!() };
        let take = |step| append(&cluster, &LoadRecord::Step(load, step));
        take(LoadStep::RequireNoInsertAfter(empty_at));
        take(LoadStep::PinHubs(Vec::new()));
        take(LoadStep::Commit(Vec::new()))
    };
    assert!(matches!(restore_beside(1, "DROP ALL"), LoadOutcome::Committed(_)));
    assert!(matches!(restore_beside(2, "INSERT DATA { <urn:s> <urn:p> 1 }"), LoadOutcome::Refused(_)));
}

#[test]
fn data_that_is_named_like_a_note_is_not_passed_over() {
    let (cluster, triple) = (Cluster::start(1), "<urn:s> <urn:p> <urn:o> .\n");
    let xml = "<rdf:RDF xmlns:rdf='http://www.w3.org/1999/02/22-rdf-syntax-ns#'><rdf:Bag/></rdf:RDF>";
    for (name, text, status) in [
        ("genes.txt", triple, 1),
        ("genes.txt", &triple.repeat(200_000), 1),
        ("genes.txt", &format!("Exported on Monday\n{triple}"), 1),
        ("genes.log", "@prefix : <urn:> . :s :p 1 .", 1),
        ("release7", xml, 1),
        ("release-42-genes.txt", &format!("<urn:a b> <urn:p> 1 .\n{triple}"), 1),
        ("release-42-genes.txt", &format!("Exported on Monday\n{triple}{triple}"), 1),
        ("genes.txt", "ex:s a ex:Gene ;\n  ex:p 1 .\n", 1),
        ("genes.txt", &String::from_iter(triple.chars().flat_map(|it| [it, '\0'])), 1),
        ("README.txt", "(2026) Gene release\n", 0),
        ("export.log", "12:00:01 began.\nINFO:root:wrote 5 files.\nNote: done.\nhttp://e/ is up.\n", 0),
        ("changes.txt", r#"{"@id": "urn:s", "urn:p": 1}"#, 1),
        ("README.md", &format!("An example:\n{triple}"), 0),
        ("counts.txt", "450 genes\n", 0),
        ("empty.txt", "", 0),
    ] {
        let folder = tempfile::tempdir().unwrap();
        std::fs::write(folder.path().join("papers.nt"), triple).unwrap();
        std::fs::write(folder.path().join(name), text).unwrap();
        let said = expect(load(&cluster, &["--graph=urn:g", "--replace"]).arg(folder.path()), status);
        assert!(said.contains(name), "{said}");
    }
}
