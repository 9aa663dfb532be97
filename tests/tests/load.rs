//! Bulk loads into real clusters.

use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, Output, Stdio};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::time::{Duration, Instant};

use hexad_log::{LoadRecord, LoadStep};
use hexad_node::load::Call;
use hexad_tests::{Cluster, NodeId, Request, Visit, hexad, wait_until, web_server};
use rustix::process::{Pid, Signal, kill_process};

fn cluster() -> Cluster {
    Cluster::builder().memory("128MiB").set("shards", "5").set("load_timeout", "8s").start()
}

fn file(cluster: &Cluster, name: &str, bytes: impl AsRef<[u8]>) -> PathBuf {
    let path = cluster.dir().join(name);
    std::fs::write(&path, bytes).unwrap();
    path
}

fn lines(numbers: impl Iterator<Item = usize>, line: impl Fn(usize) -> String) -> String {
    numbers.map(|number| line(number) + "\n").collect()
}

fn links(count: usize) -> String {
    lines(0..count, |n| format!("<urn:s{n}> <urn:p{}> <urn:s{}> .", n % 7, n * 31 % count))
}

/// With so little memory that even these small inputs make several chunks.
fn start_load(cluster: &Cluster, node: NodeId, files: &[&Path]) -> Child {
    let mut command = hexad();
    command.args(["load", "--memory=4MiB", "--endpoint", cluster.url(node)]).args(files);
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
}

#[track_caller]
fn finish(load: Child, status: i32) -> String {
    let Output { status: actual, stderr, .. } = load.wait_with_output().unwrap();
    let stderr = String::from_utf8(stderr).unwrap();
    assert_eq!(actual.code(), Some(status), "{stderr}");
    stderr
}

#[track_caller]
fn count(cluster: &Cluster, node: NodeId, pattern: &str) -> usize {
    let rows = cluster.select(node, &format!("SELECT (COUNT(*) AS ?n) {{ {pattern} }}"));
    rows[0][0].trim_start_matches('"').split('"').next().unwrap().parse().unwrap()
}

fn staged_loads(cluster: &Cluster, node: NodeId) -> usize {
    std::fs::read_dir(cluster.data_dir(node).join("loads")).map_or(0, Iterator::count)
}

fn wait_until_nothing_is_staged(cluster: &Cluster) {
    wait_until("no staged file is left", || cluster.ids().iter().all(|&id| staged_loads(cluster, id) == 0));
}

/// Returns as soon as the first dictionary is on its way, which is well before the commit.
fn wait_for_staging(cluster: &Cluster, load: &mut Child) {
    while cluster.ids().iter().all(|&id| staged_loads(cluster, id) == 0) {
        assert!(load.try_wait().unwrap().is_none(), "the load ended before it staged anything");
        std::thread::sleep(Duration::from_millis(1));
    }
}

#[test]
fn every_syntax_and_compression_loads_and_terms_come_back_as_written() {
    let cluster = cluster();
    let xsd = "http://www.w3.org/2001/XMLSchema#";
    let objects = [
        format!(r#""01"^^<{xsd}integer>"#),
        format!(r#""1"^^<{xsd}integer>"#),
        format!(r#""1.50"^^<{xsd}decimal>"#),
        format!(r#""2024-02-29"^^<{xsd}date>"#),
        format!(r#""not a number"^^<{xsd}int>"#),
        r#""""#.into(),
        r#""a \"quote\", a\ttab and a\nbreak""#.into(),
        r#""größer 🧬"@de-ch"#.into(),
        format!(r#""{}""#, "long ".repeat(300_000)),
        "<http://example.org/ü?q=%20#f>".into(),
    ];
    let triples: String = objects.iter().map(|object| format!("<urn:nt> <urn:p> {object} .\n")).collect();
    let mut gzip = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
    gzip.write_all(b"@prefix u: <urn:> . u:ttl u:p 1.0 .").unwrap();
    let xml = r#"<rdf:RDF xmlns:rdf="http://www.w3.org/1999/02/22-rdf-syntax-ns#" xmlns:u="urn:">
        <rdf:Description rdf:about="urn:xml"><u:p>x</u:p></rdf:Description></rdf:RDF>"#;
    let files = [
        file(&cluster, "a.nt", &triples),
        file(&cluster, "again.nt", &triples),
        file(&cluster, "b.nq.zst", zstd::encode_all(&b"<urn:nq> <urn:p> <urn:o> <urn:g> ."[..], 1).unwrap()),
        file(&cluster, "c.ttl.gz", gzip.finish().unwrap()),
        file(&cluster, "d.trig", "<urn:g> { <urn:trig> <urn:p> <urn:o> }"),
        file(&cluster, "e.rdf", xml),
        file(&cluster, "empty.nt", ""),
        "-".into(),
    ];
    let mut load = start_load(&cluster, 2, &files.each_ref().map(PathBuf::as_path));
    load.stdin.take().unwrap().write_all(b"<urn:stdin> <urn:p> <urn:o> .\r\n").unwrap();
    finish(load, 0);

    let others = [
        format!(r#"<urn:ttl> <urn:p> "1.0"^^<{xsd}decimal> ."#),
        r#"<urn:xml> <urn:p> "x" ."#.into(),
        "<urn:nq> <urn:p> <urn:o> <urn:g> .".into(),
        "<urn:trig> <urn:p> <urn:o> <urn:g> .".into(),
        "<urn:stdin> <urn:p> <urn:o> .".into(),
    ];
    let mut expected: Vec<&str> = triples.lines().chain(others.iter().map(String::as_str)).collect();
    let dump = String::from_utf8(cluster.hexad(&["dump"]).stdout).unwrap();
    let mut dumped: Vec<&str> = hexad_tests::quad_lines(&dump).collect();
    expected.sort_unstable();
    dumped.sort_unstable();
    assert!(dumped == expected, "{:.200?}", dumped.iter().map(|line| line.get(..100)).collect::<Vec<_>>());
    for object in objects.iter().filter(|object| object.len() < 100) {
        assert_eq!(count(&cluster, 3, &format!("?s <urn:p> {object}")), 1, "{object}");
    }
    wait_until_nothing_is_staged(&cluster);
}

#[test]
fn a_blank_node_label_holds_for_one_whole_file() {
    let cluster = cluster();
    let text = format!("_:a <urn:first> <urn:o> .\n{}_:a <urn:last> <urn:o> .\n", links(60_000));
    let (one, two) = (file(&cluster, "one.nt", &text), file(&cluster, "two.nt", &text));
    finish(start_load(&cluster, 1, &[&one, &two]), 0);
    finish(start_load(&cluster, 1, &[&one]), 0);
    assert_eq!(count(&cluster, 1, "?a <urn:first> ?o"), 3);
    assert_eq!(count(&cluster, 1, "?a <urn:first> ?o; <urn:last> ?o"), 3);
    assert_eq!(count(&cluster, 1, "?s ?p ?o"), 60_000 + 6);
}

/// Its terms take several batches, and several requests to each shard for a batch.
#[test]
fn a_large_load_reads_back_term_for_term() {
    let cluster = Cluster::builder().set("shards", "2").start();
    let text = links(100_000);
    finish(start_load(&cluster, 1, &[&file(&cluster, "links.nt", &text)]), 0);
    let rows = cluster.select(2, "SELECT ?s ?p ?o { ?s ?p ?o }");
    let mut found: Vec<String> = rows.iter().map(|row| row.join(" ") + " .").collect();
    let mut expected: Vec<&str> = text.lines().collect();
    found.sort_unstable();
    expected.sort_unstable();
    assert!(found == expected);
}

/// Sixteen runs, or a group of sixteen blocks, or a page of a dump, would each be too much to hold at once.
#[test]
fn long_terms_are_merged_read_and_dumped_within_the_budget_and_longer_ones_are_refused() {
    let cluster = Cluster::builder().nodes(1).memory("128MiB").set("threads", "2").start();
    let load = |numbers: std::ops::Range<usize>, bytes: usize, status| {
        let text =
            lines(numbers, |n| format!("<urn:s{n}> <urn:p> \"{n}\", \"{n:03}{}\" .", "x".repeat(bytes - 3)));
        finish(start_load(&cluster, 1, &[&file(&cluster, "long.ttl", text)]), status)
    };
    (0..3).for_each(|part| drop(load(part * 24..part * 24 + 24, 2 << 20, 0)));
    let lengths = cluster.select(1, "SELECT (SUM(STRLEN(?o)) AS ?n) { ?s ?p ?o FILTER(CONTAINS(?o, 'x')) }");
    assert_eq!(lengths, [[(72 * (2 << 20)).to_string()]]);
    let dump = String::from_utf8(cluster.hexad(&["dump"]).stdout).unwrap();
    assert_eq!(hexad_tests::quad_lines(&dump).count(), 2 * 72);
    assert!(cluster.peak_mib(1) < 128, "{} MiB", cluster.peak_mib(1));

    let complaint = load(100..101, 3 << 20, 1);
    assert!(complaint.contains("none may have more than"), "{complaint}");
    assert_eq!(count(&cluster, 1, "?s ?p ?o"), 2 * 72);
}

#[test]
fn bad_input_is_named_and_changes_nothing() {
    let cluster = cluster();
    let good = file(&cluster, "good.nt", links(1000));
    let cut_short = zstd::encode_all(links(1000).as_bytes(), 1).unwrap();
    let bad_twice = format!("{0}<urn:s> <urn:p> oops .\n{0}<urn:s> .\n", links(50_000));
    for (bad, complaint) in [
        (file(&cluster, "bad.nt", bad_twice), "bad.nt:50001:"),
        (file(&cluster, "iri.nt", "<urn:s> <urn:p> <urn:o> .\n<relative> <urn:p> <urn:o> .\n"), "iri.nt:2:"),
        (file(&cluster, "dot.nt", "<urn:s> <urn:p> <urn:o> .\n<urn:s> <urn:p> <urn:o>\n\n"), "dot.nt:2:"),
        (file(&cluster, "bytes.nt", b"\n\n<urn:s> <urn:p> \"\xff\" .\n"), "bytes.nt:3:"),
        (file(&cluster, "bad.ttl", "<urn:s> <urn:p> 1 .\n\n<urn:s> u:p 2 .\n"), "bad.ttl:3:"),
        (
            file(
                &cluster,
                "bad.rdf",
                "<rdf:RDF xmlns:rdf='http://www.w3.org/1999/02/22-rdf-syntax-ns#'>\n\n</x>",
            ),
            "bad.rdf:3:",
        ),
        (
            file(&cluster, "cut.rdf", "<rdf:RDF xmlns:rdf='http://www.w3.org/1999/02/22-rdf-syntax-ns#'>\n"),
            "cut.rdf",
        ),
        (file(&cluster, "cut.trig", "<urn:g> { <urn:s> <urn:p> <urn:o> .\n"), "cut.trig"),
        (file(&cluster, "cut.nt.zst", &cut_short[..cut_short.len() - 9]), "cut.nt.zst"),
        (file(&cluster, "empty.nt.gz", ""), "empty.nt.gz"),
        (file(&cluster, "empty.ttl.zst", ""), "empty.ttl.zst"),
        (file(&cluster, "empty.rdf", ""), "empty.rdf"),
        (file(&cluster, "what.txt", ""), "--format"),
        (cluster.dir().join("missing.nt"), "missing.nt"),
    ] {
        let stderr = finish(start_load(&cluster, 1, &[&good, &bad]), 1);
        assert!(stderr.contains(complaint), "{stderr}");
    }
    assert_eq!(count(&cluster, 1, "?s ?p ?o"), 0);
    assert_eq!(staged_loads(&cluster, 1), 0);
}

/// A term with two ids would show as a join that loses rows.
#[test]
fn loaders_and_writers_that_race_for_new_terms_agree_on_them() {
    const TERMS: usize = 40_000;
    const BATCH: usize = 20;
    let cluster = cluster();
    let text_of = |loader| lines(0..TERMS, |n| format!("<urn:s{n}> <urn:loader{loader}> \"v{n}\" ."));
    let files = [1, 2, 3].map(|loader| file(&cluster, &format!("{loader}.nt"), text_of(loader)));
    let (is_loading, written) = (AtomicBool::new(true), AtomicUsize::new(0));
    let write = |node| {
        while is_loading.load(SeqCst) && written.load(SeqCst) < TERMS - 4 * BATCH {
            let first = written.fetch_add(BATCH, SeqCst);
            let data = lines(first..first + BATCH, |n| format!("<urn:s{n}> <urn:writer> \"v{n}\" ."));
            cluster.update(node, &format!("INSERT DATA {{ {data} }}")).ok();
        }
    };
    std::thread::scope(|scope| {
        let loads = [1, 2, 3].map(|node| start_load(&cluster, node, &[&files[node as usize - 1]]));
        for node in cluster.ids() {
            scope.spawn(move || write(node));
        }
        let outputs = loads.map(|load| load.wait_with_output().unwrap());
        is_loading.store(false, SeqCst);
        outputs.iter().for_each(|output| assert!(output.status.success(), "{output:?}"));
    });
    let written = written.into_inner();
    let loaded = "?s <urn:loader1> ?o; <urn:loader2> ?o; <urn:loader3> ?o";
    for node in cluster.ids() {
        assert_eq!(count(&cluster, node, loaded), TERMS);
        assert_eq!(count(&cluster, node, &format!("{loaded}; <urn:writer> ?o")), written);
    }
    // Looking each term up must give the id that the quads have.
    for batch in (0..written).step_by(2000) {
        let data =
            lines(batch..written.min(batch + 2000), |n| format!("<urn:s{n}> <urn:loader1> \"v{n}\" ."));
        cluster.update(1, &format!("DELETE DATA {{ {data} }}")).ok();
    }
    assert_eq!(count(&cluster, 2, "?s <urn:loader1> ?o"), TERMS - written);
}

#[test]
fn a_load_that_makes_a_hub_of_an_object_with_entries_doubles_none_of_them() {
    let cluster = cluster();
    let members = |numbers| lines(numbers, |n| format!("<urn:s{n}> <urn:in> <urn:hub> ."));
    cluster.update(1, &format!("INSERT DATA {{ {} }}", members(0..1000))).ok();
    cluster.update(1, &format!("DELETE DATA {{ {} }}", members(400..600))).ok();
    finish(start_load(&cluster, 1, &[&file(&cluster, "members.nt", members(500..5000))]), 0);
    assert_eq!(count(&cluster, 2, "?s ?p <urn:hub>"), 4900);
    cluster.update(1, &format!("DELETE DATA {{ {} }}", members(0..2000))).ok();
    assert_eq!(count(&cluster, 3, "?s ?p <urn:hub>"), 3000);
    assert_eq!(count(&cluster, 3, "?s ?p ?o"), 3000);
}

#[test]
fn a_load_that_is_killed_leaves_nothing_visible_and_no_files() {
    let cluster = cluster();
    let data = file(&cluster, "links.nt", links(200_000));
    let mut load = start_load(&cluster, 1, &[&data]);
    wait_for_staging(&cluster, &mut load);
    load.kill().unwrap();
    load.wait().unwrap();
    wait_until_nothing_is_staged(&cluster);
    assert_eq!(count(&cluster, 1, "?s ?p ?o"), 0);

    // It died holding a shard's terms, and with ids reserved.
    finish(start_load(&cluster, 2, &[&data]), 0);
    assert_eq!(count(&cluster, 1, "?s ?p ?o . ?o ?q ?r"), 200_000);
}

#[test]
fn a_load_outlives_its_endpoint_and_the_replica_that_missed_it_catches_up() {
    let cluster = cluster();
    let leader = cluster.leader();
    let mut load = start_load(&cluster, leader, &[&file(&cluster, "links.nt", links(200_000))]);
    wait_for_staging(&cluster, &mut load);
    cluster.kill(leader);
    finish(load, 0);
    cluster.up();
    // The others lose their disks in turn, so the node that missed the load must have it to lend.
    for other in cluster.ids().into_iter().filter(|&id| id != leader) {
        cluster.kill(other);
        std::fs::remove_dir_all(cluster.data_dir(other)).unwrap();
        cluster.up();
    }
    assert_eq!(count(&cluster, leader, "?s ?p ?o . ?o ?q ?r"), 200_000);
    wait_until_nothing_is_staged(&cluster);
}

#[test]
fn a_load_goes_around_a_frozen_replica_which_then_catches_up() {
    let cluster = cluster();
    let mut load = start_load(&cluster, 1, &[&file(&cluster, "links.nt", links(200_000))]);
    wait_for_staging(&cluster, &mut load);
    cluster.pause(3);
    finish(load, 0);
    cluster.resume(3);
    cluster.wait_ready();
    assert_eq!(count(&cluster, 3, "?s ?p ?o . ?o ?q ?r"), 200_000);
    wait_until_nothing_is_staged(&cluster);
}

/// Ctrl-C also ends whatever feeds the pipe, and that must not look like the end of the input.
#[test]
fn an_interrupted_load_does_not_commit_what_it_had_read() {
    let cluster = cluster();
    let mut load = start_load(&cluster, 1, &[]);
    // More than a pipe holds, so the load is reading by now.
    load.stdin.as_mut().unwrap().write_all(links(50_000).as_bytes()).unwrap();
    kill_process(Pid::from_child(&load), Signal::INT).unwrap();
    assert!(finish(load, 1).contains("interrupted"));
    assert_eq!(count(&cluster, 1, "?s ?p ?o"), 0);
}

#[test]
fn a_load_survives_the_death_of_every_node_once_it_has_exited_with_0() {
    let cluster = cluster();
    finish(start_load(&cluster, 1, &[&file(&cluster, "links.nt", links(20_000))]), 0);
    cluster.kill_all(&cluster.ids());
    cluster.up();
    assert_eq!(count(&cluster, 2, "?s ?p ?o . ?o ?q ?r"), 20_000);
    wait_until_nothing_is_staged(&cluster);
}

/// Nodes 4 and 5 hold no vote, so the log is well and only a shard is short of zones.
#[test]
fn a_load_that_only_one_zone_could_hold_does_not_commit() {
    let cluster = Cluster::builder().nodes(6).memory("128MiB").start();
    cluster.kill_all(&[4, 5]);
    let mut load = start_load(&cluster, 1, &[&file(&cluster, "links.nt", links(1000))]);
    // It waits for the shard to be rebuilt, which begins after two minutes.
    std::thread::sleep(Duration::from_secs(35));
    assert_eq!(load.try_wait().unwrap(), None);
    kill_process(Pid::from_child(&load), Signal::INT).unwrap();
    let stderr = finish(load, 1);
    assert!(stderr.contains("two zones"), "{stderr}");
    cluster.up();
    assert_eq!(count(&cluster, 1, "?s ?p ?o"), 0);
    wait_until_nothing_is_staged(&cluster);
}

#[test]
fn a_load_gives_up_on_silent_nodes_a_minute_after_the_cluster_would() {
    let cluster = Cluster::builder().nodes(3).set("dead_after", "5s").start();
    cluster.kill_all(&[2, 3]);
    wait_until("the log is out of reach", || cluster.query(1, "ASK { ?s ?p ?o }").status == 503);
    let started = Instant::now();
    let said = finish(start_load(&cluster, 1, &[&file(&cluster, "links.nt", links(1000))]), 1);
    assert!((65..120).contains(&started.elapsed().as_secs()), "{:?}: {said}", started.elapsed());
}

/// A gateway to a node that passes the commit on, and hides the answer. It then refuses a question about
/// the outcome too, if it `stays_shut`.
fn gateway_that_loses_the_commit(node_url: &str, stays_shut: bool) -> String {
    let (node_url, mut is_shut) = (node_url.to_owned(), false);
    web_server(move |Visit { path, body, mut socket, .. }| {
        let is_commit = path == LoadRecord::PATH
            && matches!(
                postcard::from_bytes(&body),
                Ok(LoadRecord::Step(_, LoadStep::Commit(_) | LoadStep::CommitBounded { .. }))
            );
        let reply =
            (!is_shut).then(|| Request::new("POST", format!("{node_url}{path}")).bare_body(body).send());
        is_shut |= is_commit && stays_shut;
        let (status, body) =
            reply.filter(|_| !is_commit).map_or((403, Vec::new()), |it| (it.status, it.body));
        let _ = socket.write_all(&[format!("HTTP/1.0 {status} \r\n\r\n").into_bytes(), body].concat());
    })
}

#[test]
fn a_load_that_misses_the_answer_to_its_commit_finds_out_or_exits_with_3() {
    let cluster = Cluster::start(1);
    let data = file(&cluster, "links.nt", links(1000));
    for (stays_shut, status) in [(false, 0), (true, 3)] {
        cluster.update(1, "DROP ALL").ok();
        let gateway = gateway_that_loses_the_commit(cluster.url(1), stays_shut);
        let load = hexad().args(["load", "--endpoint", &gateway]).arg(&data).stderr(Stdio::piped()).spawn();
        let stderr = finish(load.unwrap(), status);
        assert_eq!(stderr.contains("not known whether the load committed"), stays_shut, "{stderr}");
        assert_eq!(count(&cluster, 1, "?s ?p ?o"), 1000, "so 1, for nothing changed, would have been a lie");
    }
}

#[test]
fn a_files_own_url_does_not_depend_on_the_path_that_leads_to_it() {
    let cluster = Cluster::builder().nodes(1).start();
    let direct = file(&cluster, "relative.ttl", "<#s> <urn:p> <o> .");
    std::fs::create_dir(cluster.dir().join("below")).unwrap();
    finish(start_load(&cluster, 1, &[&direct, &cluster.dir().join("below/../relative.ttl")]), 0);
    assert_eq!(count(&cluster, 1, "?s ?p ?o"), 1);
}

#[test]
fn a_file_is_a_base_even_if_its_name_has_characters_that_an_iri_must_escape() {
    let cluster = Cluster::start(1);
    let path = file(&cluster, "genes[1]|^.ttl", "<#brca1> <urn:p> 1 .");
    finish(start_load(&cluster, 1, &[&path]), 0);
    let subject = &cluster.select(1, "SELECT ?s { ?s ?p ?o }")[0][0];
    assert!(subject.ends_with("/genes%5B1%5D%7C%5E.ttl#brca1>"), "{subject}");
}

#[test]
fn a_load_makes_a_few_commits_however_many_shards_there_are() {
    let cluster = Cluster::builder().nodes(1).set("shards", "40").start();
    let commit = || cluster.query(1, "ASK { ?s ?p ?o }").ok().commit();
    let before = commit();
    finish(start_load(&cluster, 1, &[&file(&cluster, "links.nt", links(2000))]), 0);
    assert!(commit() - before < 20, "{}", commit() - before);
    assert_eq!(count(&cluster, 1, "?s ?p ?o . ?o ?q ?r"), 2000);
}

#[test]
fn a_load_outlasts_two_silent_zones_and_says_what_it_waits_for() {
    let cluster = Cluster::start(3);
    let mut load = start_load(&cluster, 1, &[&file(&cluster, "links.nt", links(200_000))]);
    wait_for_staging(&cluster, &mut load);
    (2..=3).for_each(|id| cluster.pause(id));
    // Longer than it waits for a failure that no silent node explains.
    std::thread::sleep(Duration::from_secs(42));
    (2..=3).for_each(|id| cluster.resume(id));
    let said = finish(load, 0);
    assert!(said.contains("waiting: nodes [2, 3] are silent"), "{said}");
    assert_eq!(count(&cluster, 1, "?s ?p ?o . ?o ?q ?r"), 200_000);
}

/// A load of many billions of triples has that much in every partition.
#[test]
fn a_loader_keeps_to_its_memory_although_one_partitions_terms_take_twice_as_much() {
    const MEMORY_MIB: usize = 96;
    let cluster = Cluster::start(1);
    let terms = (0..).map(|n| hexad_model::Term::iri(&format!("urn:{n}:{}", "x".repeat(8 << 10))));
    let mut command = hexad();
    command.args(["load", &format!("--memory={MEMORY_MIB}MiB"), "--endpoint", cluster.url(1)]);
    let mut load = command.stdin(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let (mut input, triples) = (load.stdin.take().unwrap(), 2 * MEMORY_MIB * 128);
    for term in terms.filter(|term| term.as_ref().hashed_bucket() < 16).take(triples) {
        writeln!(input, "<urn:s> <urn:p> {} .", term.as_ref().to_rdf()).unwrap();
    }
    drop(input);
    let mut peak_kib = 0;
    while load.try_wait().unwrap().is_none() {
        let status = std::fs::read_to_string(format!("/proc/{}/status", load.id())).unwrap();
        let kib = status
            .lines()
            .find_map(|line| line.strip_prefix("RssAnon:")?.trim().strip_suffix(" kB")?.parse().ok());
        peak_kib = peak_kib.max(kib.unwrap_or(0));
        std::thread::sleep(Duration::from_millis(2));
    }
    finish(load, 0);
    assert!((1..MEMORY_MIB << 10).contains(&peak_kib), "{peak_kib} KiB");
    assert_eq!(count(&cluster, 1, "?s ?p ?o FILTER(STRLEN(STR(?o)) > 8192)"), triples);
}

#[test]
fn a_load_that_begins_during_a_cold_start_says_that_it_waits_and_then_commits() {
    let cluster = Cluster::start(3);
    cluster.kill_all(&[1, 2, 3]);
    let owner = format!("--owner={}", std::process::id());
    // It fails, since the two wait for the third.
    cluster.hexad(&["cluster", "up", "--dir", cluster.dir().to_str().unwrap(), "--only=1,2", &owner]);
    assert_eq!(cluster.query(1, "ASK { ?s ?p ?o }").status, 503);
    let mut load = start_load(&cluster, 1, &[&file(&cluster, "links.nt", links(10))]);
    let mut said = BufReader::new(load.stderr.as_mut().unwrap()).lines();
    // Ten seconds pass between the two.
    for line in [said.next(), said.next()].map(|line| line.unwrap().unwrap()) {
        assert!(line.starts_with("waiting: ") && line.contains("node 3"), "{line}");
    }
    cluster.up();
    finish(load, 0);
    assert_eq!(count(&cluster, 3, "?s ?p ?o"), 10);
}

#[test]
fn a_load_fails_if_its_temporary_files_change() {
    use std::os::unix::fs::FileExt;

    let (cluster, folder) = (cluster(), tempfile::tempdir().unwrap());
    for round in 0..4 {
        let mut load = hexad();
        load.args(["load", "--memory=4MiB", "--threads=1", "--endpoint", cluster.url(1), "--temp-dir"]);
        let mut load = load.arg(folder.path()).stdin(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        load.stdin.as_mut().unwrap().write_all(links(100_000).as_bytes()).unwrap();
        let large_files = || {
            let open =
                std::fs::read_dir(format!("/proc/{}/fd", load.id())).unwrap().flatten().map(|it| it.path());
            let temporary =
                open.filter(|path| path.read_link().is_ok_and(|it| it.starts_with(folder.path())));
            Vec::from_iter(temporary.filter(|path| path.metadata().is_ok_and(|it| it.len() > 100_000)))
        };
        wait_until("its terms and quads are on disk", || large_files().len() >= 2);
        let file = std::fs::File::options().read(true).write(true).open(&large_files()[round % 2]).unwrap();
        let (place, mut byte) = (4000 + 4 * round as u64, [0]);
        file.read_exact_at(&mut byte, place).unwrap();
        file.write_all_at(&[byte[0] ^ 1], place).unwrap();
        let said = finish(load, 1);
        assert!(said.contains("--temp-dir") && said.contains("other bytes"), "{said}");
    }
    assert_eq!(count(&cluster, 1, "?s ?p ?o"), 0);
}
