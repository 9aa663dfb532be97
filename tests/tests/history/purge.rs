//! `hexad purge`.

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::Stdio;

use hexad_tests::{Cluster, Request, contents, hexad, wait_until, web_server};

use crate::{decoded, run, update};

const SECRET: &str = "zebulon";
const COUNT: &str = "SELECT (COUNT(*) AS ?count) (SUM(STRLEN(STR(?o))) AS ?length) { GRAPH ?g { ?s ?p ?o } }";

fn start() -> Cluster {
    let builder = Cluster::builder().nodes(3).set("shards", "2").set("piece_bytes_min", "65536");
    builder.set("review_interval", "100ms").set("http.slow_query", "0s").start()
}

fn load(cluster: &Cluster, name: &str) {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("donors.nq");
    let quad = |it| format!("<urn:{name}:{it}> <urn:note> \"{name} gave sample {it}\" <urn:{name}> .\n");
    fs::write(&path, String::from_iter((0..3000).map(quad))).unwrap();
    run(cluster, &["load", path.to_str().unwrap()]).unwrap();
}

/// The folder must not be changing.
fn files_with_secret(folder: &Path) -> Vec<PathBuf> {
    decoded::files_with(SECRET, &contents(folder)).unwrap()
}

#[test]
fn deleted_text_is_in_no_file_afterwards_and_all_else_is_as_it_was() {
    let cluster = start();
    load(&cluster, "alice");
    // Enough for a page of the list of commits, which is a term that no triple uses.
    (0..260).for_each(|it| {
        _ = update(&cluster, &format!("INSERT DATA {{ GRAPH <urn:visits> {{ <urn:a> <urn:p> {it} }} }}"))
    });
    run(&cluster, &["tag", "create", "harmless"]).unwrap();
    let expected = cluster.select(1, COUNT);
    load(&cluster, SECRET);
    let name = format!("GRAPH <urn:alice> {{ <urn:alice:1> <urn:{SECRET}:knows> '{SECRET} Smith'@en }}");
    let named = update(&cluster, &format!("INSERT DATA {{ {name} }}"));
    run(&cluster, &["tag", "create", "cited"]).unwrap();
    wait_until("the text is indexed", || cluster.metric(1, "hexad_search_unindexed_bytes") == 0.0);
    let find = format!("SELECT (COUNT(*) AS ?count) {{ {name} }}");
    assert_eq!(cluster.select(2, &find), [["1"]]);
    update(&cluster, &format!("DROP GRAPH <urn:{SECRET}> ; DELETE DATA {{ {name} }}"));

    let refusal = run(&cluster, &["purge"]).unwrap_err();
    assert!(refusal.contains("409") && refusal.contains("triples: cited."), "{refusal}");
    run(&cluster, &["tag", "delete", "cited"]).unwrap();
    let folder = cluster.data_dir(2);
    for path in [folder.join("before-recovery/1"), folder.with_extension("before-epoch-1")] {
        fs::create_dir_all(&path).unwrap();
        let refusal = run(&cluster, &["purge"]).unwrap_err();
        assert!(refusal.contains("before-") && refusal.contains("1 on node 2"), "{refusal}");
        fs::remove_dir(path).unwrap();
    }
    fs::remove_dir(folder.join("before-recovery")).unwrap();
    assert_eq!(cluster.request(1, "POST", "/admin/purge").parameter("graph", "urn:alice").send().status, 400);
    let at = |at: &str| {
        cluster
            .query_request(1, COUNT)
            .parameter("at", at)
            .header("Accept", "text/tab-separated-values")
            .send()
    };
    assert!(at(&named.to_string()).is_ok(), "a refusal changes nothing");
    cluster.down();
    let before = files_with_secret(cluster.dir());
    for kind in ["run", "words", "segment", "log"] {
        assert!(
            before.iter().any(|path| path.extension().is_some_and(|it| it == kind)),
            "{kind}: {before:?}"
        );
    }
    cluster.up();
    assert_eq!(cluster.select(2, &find), [["0"]], "this has the node cache the ids");

    run(&cluster, &["purge"]).unwrap();
    cluster.ids().into_iter().for_each(|id| cluster.pause(id));
    assert_eq!(files_with_secret(cluster.dir()), [] as [PathBuf; 0]);
    cluster.ids().into_iter().for_each(|id| cluster.resume(id));
    cluster.wait_ready();

    cluster.ids().into_iter().for_each(|id| assert_eq!(cluster.select(id, COUNT), expected));
    assert_eq!((at("harmless").ok().rows(), at(&named.to_string()).status), (expected, 410));
    let log = run(&cluster, &["log", "--limit=1000"]).unwrap();
    assert!(log.matches("urn:visits").count() == 260 && !log.contains(SECRET), "{log}");
    update(&cluster, &format!("INSERT DATA {{ {name} }}"));
    assert_eq!(cluster.select(2, &find), [["1"]]);
}

#[test]
fn it_waits_for_a_node_that_is_away_which_is_not_ready_until_it_has_purged_itself() {
    let cluster = start();
    load(&cluster, "alice");
    let expected = cluster.select(1, COUNT);
    load(&cluster, SECRET);
    cluster.terminate(3);
    wait_until("the others take a write", || {
        cluster.update(1, &format!("DROP SILENT GRAPH <urn:{SECRET}>")).is_ok()
    });
    assert_eq!(cluster.request(1, "POST", "/admin/purge").send().status, 202);
    wait_until("only that node is left", || {
        let waits = cluster.request(2, "GET", "/admin/purge").send();
        assert_ne!(waits.status, 204);
        waits.text().lines().all(|line| line.starts_with("node 3: it must answer"))
    });
    assert!(!files_with_secret(cluster.data_dir(3)).is_empty());

    cluster.up();
    cluster.kill(3);
    assert_eq!(files_with_secret(cluster.data_dir(3)), [] as [PathBuf; 0]);
    cluster.up();
    run(&cluster, &["purge", "--wait"]).unwrap();
    assert_eq!(cluster.select(3, COUNT), expected);
}

#[test]
fn backups_beside_it_restore_exactly_and_a_dump_from_before_keeps_all_its_text() {
    let (cluster, places) = (start(), tempfile::tempdir().unwrap());
    load(&cluster, "alice");
    let expected = cluster.select(1, COUNT);
    load(&cluster, SECRET);
    // It has its snapshot once it has written a quad, and then waits for its pipe.
    let mut dump =
        hexad().args(["dump", "--endpoint", cluster.url(1)]).stdout(Stdio::piped()).spawn().unwrap();
    let mut dumped = BufReader::new(dump.stdout.take().unwrap())
        .lines()
        .map(Result::unwrap)
        .filter(|it| it.contains("gave"));
    dumped.next().unwrap();
    update(&cluster, &format!("DROP GRAPH <urn:{SECRET}>"));
    assert_eq!(cluster.request(1, "POST", "/admin/purge").send().status, 202);

    let back_up = |name: &str, kind: &[&str]| {
        let place = format!("{}/{name}", places.path().display());
        run(&cluster, &[&["backup", &place], kind].concat()).unwrap();
        place
    };
    let mut backups = vec![back_up("held-files", &["--files"]), back_up("held-quads", &[])];
    assert_eq!(cluster.request(1, "GET", "/admin/purge").send().status, 202);
    assert_eq!((dumped.count() + 1, dump.wait().unwrap().success()), (6000, true));
    backups.push(back_up("racing", &["--files"]));
    run(&cluster, &["purge", "--wait"]).unwrap();
    backups.push(back_up("after", &["--files"]));

    for place in backups {
        let restored = Cluster::start(1);
        run(&restored, &["restore", &place]).unwrap();
        assert_eq!(restored.select(1, COUNT), expected, "{place}");
        restored.down();
        if place.ends_with("after") || place.ends_with("quads") {
            assert_eq!(files_with_secret(restored.dir()), [] as [PathBuf; 0]);
        }
    }
}

#[test]
fn its_exit_status_is_3_if_it_may_have_begun_and_1_if_it_has_not() {
    let cluster = Cluster::start(1);
    load(&cluster, SECRET);
    run(&cluster, &["tag", "create", "cited"]).unwrap();
    update(&cluster, "DROP ALL");
    let status = |url: &str| cluster.hexad(&["purge", "--endpoint", url]).status.code();
    assert_eq!(status(cluster.url(1)), Some(1));
    assert!(run(&cluster, &["purge", "--wait"]).unwrap_err().contains("no purge has been begun"));
    run(&cluster, &["tag", "delete", "cited"]).unwrap();

    let url = format!("{}/admin/purge", cluster.url(1));
    let loses_the_answer = web_server(move |visit| {
        if visit.head[0].starts_with("POST") {
            Request::new("POST", url.clone()).send().ok();
        }
    });
    assert_eq!(status(&loses_the_answer), Some(3));
    run(&cluster, &["purge", "--wait"]).unwrap();
    cluster.down();
    assert_eq!(files_with_secret(cluster.dir()), [] as [PathBuf; 0]);
}

#[test]
fn one_scan_of_the_store_serves_more_terms_than_one_commit_erases() {
    // A commit then erases 4,096.
    let cluster = Cluster::builder().nodes(1).set("shards", "2").set("piece_bytes_min", "65536").start();
    let path = cluster.dir().join("release.nq");
    let quad = |it| format!("<urn:a> <urn:p> \"{SECRET} {it}\" <urn:g> .\n");
    fs::write(&path, String::from_iter((0..40_000).map(quad))).unwrap();
    run(&cluster, &["load", path.to_str().unwrap()]).unwrap();
    fs::remove_file(path).unwrap();
    update(&cluster, "DROP ALL ; INSERT DATA { GRAPH <urn:g> { <urn:a> <urn:p> 'kept' } }");
    run(&cluster, &["purge"]).unwrap();
    assert!((1.0..=2.0).contains(&cluster.metric(1, "hexad_purge_scans_total")));
    assert_eq!(cluster.select(1, COUNT), [["1", "4"]]);
    cluster.down();
    assert_eq!(files_with_secret(cluster.dir()), [] as [PathBuf; 0]);
}

#[test]
fn requests_that_only_delete_or_read_erased_text_do_not_store_it_again() {
    let cluster = start();
    let quad = format!("GRAPH <urn:{SECRET}> {{ <urn:a> <urn:name> '{SECRET}' }}");
    update(&cluster, &format!("INSERT DATA {{ {quad} }}"));
    update(&cluster, &format!("DELETE DATA {{ {quad} }}"));
    run(&cluster, &["purge"]).unwrap();
    for request in [
        format!("DELETE DATA {{ {quad} }}"),
        format!("DELETE WHERE {{ {quad} }}"),
        format!("DROP SILENT GRAPH <urn:{SECRET}>"),
        format!(
            "INSERT {{ GRAPH <urn:g> {{ <urn:a> <urn:p> 'gone' }} }} WHERE {{ FILTER NOT EXISTS {{ {quad} }} }}"
        ),
    ] {
        cluster.update(1, &request).ok();
    }
    assert_eq!(cluster.select(2, COUNT), [["1", "4"]]);
    run(&cluster, &["log"]).unwrap();
    for id in cluster.ids() {
        cluster.pause(id);
        assert_eq!(files_with_secret(cluster.data_dir(id)), [] as [PathBuf; 0]);
        cluster.resume(id);
    }
    cluster.wait_ready();
    update(&cluster, &format!("INSERT DATA {{ {quad} }}"));
    assert_eq!(cluster.select(2, COUNT), [["2", "11"]]);
    update(&cluster, &format!("DELETE DATA {{ {quad} }}"));
    assert_eq!(cluster.select(2, COUNT), [["1", "4"]]);
}

#[test]
fn it_ends_although_nodes_get_their_first_vote_during_its_last_step() {
    let mut cluster = Cluster::builder().nodes(1).start();
    update(&cluster, &format!("INSERT DATA {{ <urn:s> <urn:p> '{SECRET}' }}"));
    update(&cluster, "DELETE WHERE { ?s ?p ?o }");
    let purge = |cluster: &Cluster, method| cluster.request(1, method, "/admin/purge").send();
    purge(&cluster, "POST").ok();
    wait_until("the terms are erased", || !purge(&cluster, "GET").ok().text().contains("unused terms"));
    cluster.grow_to(3);
    wait_until("the purge ends", || purge(&cluster, "GET").status == 204);
}

#[test]
fn the_log_of_a_retired_node_is_emptied_too() {
    let cluster = Cluster::builder().nodes(4).set("shards", "1").set("http.slow_query", "0s").start();
    cluster.update(4, &format!("INSERT DATA {{ <urn:a> <urn:name> '{SECRET}' }}")).ok();
    wait_until("it has logged the update", || cluster.log(4).contains(SECRET));
    let retired = cluster.hexad(&["cluster", "retire", "4", "--dir", cluster.dir().to_str().unwrap()]);
    assert!(retired.status.success(), "{retired:?}");
    update(&cluster, "DROP ALL");
    run(&cluster, &["purge"]).unwrap();
    cluster.down();
    assert_eq!(files_with_secret(cluster.dir()), [] as [PathBuf; 0]);
}

#[test]
fn a_node_that_was_away_answers_no_query_until_it_has_purged_itself() {
    let cluster = start();
    load(&cluster, "alice");
    load(&cluster, SECRET);
    cluster.terminate(3);
    wait_until("the others take a write", || {
        cluster.update(1, &format!("DROP SILENT GRAPH <urn:{SECRET}>")).is_ok()
    });
    assert_eq!(cluster.request(1, "POST", "/admin/purge").send().status, 202);
    wait_until("only that node is left", || {
        cluster.request(2, "GET", "/admin/purge").send().text().lines().all(|line| line.starts_with("node 3"))
    });
    // The launcher must have ended before the pause, or the kernel hangs the stopped node up as an orphan.
    std::thread::scope(|scope| {
        scope.spawn(|| cluster.restart(3));
        wait_until("it answers", || cluster.query_request(3, COUNT).send().is_ok());
    });
    cluster.pause(3);
    let found = files_with_secret(cluster.data_dir(3));
    cluster.resume(3);
    assert_eq!(found, [] as [PathBuf; 0]);
    cluster.up();
}

#[test]
fn a_number_that_was_a_hub_is_in_no_file_afterwards_even_of_a_zone_that_slept() {
    const NUMBER: &str = "87345120968431";
    let builder = Cluster::builder().nodes(3).set("shards", "2").set("review_interval", "100ms");
    let cluster = builder.set("flush_interval", "200ms").set("hub_entries_min", "100").start();
    let insert = |number: &str, count| {
        let triples = String::from_iter((0..count).map(|it| format!("<urn:s{it}> <urn:donor> {number} . ")));
        update(&cluster, &format!("INSERT DATA {{ {triples} }}"));
    };
    let expect = |number: &str, count: &str| {
        for pattern in [format!("?s ?p {number}"), format!("?s ?p ?o FILTER(STR(?o) = '{number}')")] {
            let query = format!("SELECT (COUNT(*) AS ?n) {{ {pattern} }}");
            cluster.ids().into_iter().for_each(|id| assert_eq!(cluster.select(id, &query), [[count]]));
        }
    };
    let has =
        |count: u64, what: &str| cluster.request(1, "GET", "/admin/cluster").send().json()[what] == count;
    let files = || decoded::files_with(NUMBER, &contents(cluster.dir())).unwrap();
    insert(NUMBER, 5000);
    insert("7", 5000);
    wait_until("both are hubs", || has(2, "hubs"));
    cluster.down();
    for end in ["layout", ".run"] {
        assert!(files().iter().any(|path| path.to_str().unwrap().ends_with(end)), "{end}");
    }
    cluster.up();

    cluster.pause(3);
    wait_until("the others take a write", || {
        cluster.update(1, &format!("DELETE WHERE {{ ?s ?p {NUMBER} }}")).is_ok()
    });
    assert_eq!(cluster.request(1, "POST", "/admin/purge").send().status, 202);
    wait_until("only that node is left", || {
        let waits = cluster.request(2, "GET", "/admin/purge").send();
        waits.text().contains("erases a hub") || waits.text().lines().all(|line| line.starts_with("node 3"))
    });
    cluster.resume(3);
    wait_until("a split beside it", || run(&cluster, &["cluster", "split", "0000-2048"]).is_ok());
    run(&cluster, &["purge", "--wait"]).unwrap();
    expect(NUMBER, "0");
    cluster.down();
    assert_eq!(files(), [] as [PathBuf; 0]);

    cluster.up();
    assert!(has(1, "hubs"));
    insert(NUMBER, 50);
    run(&cluster, &["cluster", "split", "2048-4096"]).unwrap();
    expect(NUMBER, "50");
    insert(NUMBER, 5000);
    wait_until("it is a hub again", || has(2, "hubs"));
    [NUMBER, "7"].into_iter().for_each(|number| expect(number, "5000"));
}

#[test]
fn the_prefix_of_a_band_is_in_no_file_afterwards_and_terms_are_still_found() {
    let (cluster, folder) = (start(), tempfile::tempdir().unwrap());
    let path = |name: &str| format!("{}/{name}", folder.path().display());
    let quad = |host, it| format!("<http://{host}.example/{it}> <urn:p> \"x\" <urn:{host}> .\n");
    let sample = (0..6000).flat_map(|it| [quad(SECRET, it), quad("drugs", it)]);
    fs::write(path("sample.nq"), String::from_iter(sample)).unwrap();
    let fill = || {
        run(&cluster, &["cluster", "bands", &path("sample.nq")]).unwrap();
        run(&cluster, &["load", &path("sample.nq")]).unwrap();
    };
    let drugs = String::from_iter((0..50).map(|it| format!("<http://drugs.example/{it}>")));
    let find = format!("SELECT (COUNT(*) AS ?n) {{ VALUES ?s {{ {drugs} }} GRAPH ?g {{ ?s ?p 'x' }} }}");
    let check = |cluster: &Cluster| {
        assert_eq!(cluster.select(1, &find), [["50"]]);
        cluster.down();
        assert_eq!(files_with_secret(cluster.dir()), [] as [PathBuf; 0]);
    };
    fill();
    update(&cluster, &format!("DROP GRAPH <urn:{SECRET}>"));
    run(&cluster, &["purge"]).unwrap();
    check(&cluster);
    cluster.up();
    for (place, kind) in [(path("files"), &["--files"][..]), (path("quads"), &[])] {
        run(&cluster, &[&["backup", &place], kind].concat()).unwrap();
        let restored = Cluster::start(1);
        run(&restored, &["restore", &place]).unwrap();
        run(&restored, &["cluster", "bands", &path("sample.nq")]).expect("it has the same bands");
        check(&restored);
    }
    fill();
    assert_eq!(cluster.select(2, COUNT), [["12000", "12000"]]);
}

#[test]
fn nor_do_large_updates_or_those_that_read_their_own_changes_store_erased_text() {
    let cluster = Cluster::builder().nodes(1).set("shards", "2").start();
    let quad = format!("GRAPH <urn:{SECRET}> {{ <urn:a> <urn:name> '{SECRET}' }}");
    let numbers = String::from_iter((0..330).map(|it| format!("{it} ")));
    let many = format!("VALUES ?a {{ {numbers} }} VALUES ?b {{ {numbers} }} BIND(1000 * ?a + ?b AS ?o)");
    let large = |verb, more: &str| {
        format!("{verb} {{ GRAPH <urn:g> {{ <urn:a> <urn:p> ?o }} {more} }} WHERE {{ {many} }}")
    };
    update(&cluster, &format!("INSERT DATA {{ {quad} }}"));
    update(&cluster, "DROP ALL");
    run(&cluster, &["purge"]).unwrap();
    let new = "GRAPH <urn:new> { <urn:new> <urn:new> 'new' }";
    for (request, count) in [
        (format!("DELETE DATA {{ {quad} }} ; DELETE WHERE {{ GRAPH ?g {{ ?s ?p ?o }} }}"), "0"),
        (
            format!("DROP SILENT GRAPH <urn:{SECRET}> ; DELETE WHERE {{ {quad} }} ; {}", large("INSERT", "")),
            "108900",
        ),
        (format!("DELETE DATA {{ {quad} }} ; {}", large("DELETE", &quad)), "0"),
        (format!("{} ; INSERT DATA {{ {new} }}", large("DELETE", new)), "1"),
        (large("DELETE", new), "0"),
    ] {
        let before = update(&cluster, "CLEAR DEFAULT");
        let commits = update(&cluster, &request) - before;
        assert!(commits > 1 || !request.contains(&many), "a large update opens a load before it commits");
        assert_eq!(cluster.select(1, COUNT)[0][0], count);
    }
    cluster.down();
    assert_eq!(files_with_secret(cluster.data_dir(1)), [] as [PathBuf; 0]);
}

#[test]
fn a_large_delete_takes_a_triple_whose_term_is_first_stored_while_it_runs() {
    let cluster = Cluster::builder().nodes(1).set("shards", "2").start();
    run(&cluster, &["purge"]).unwrap();
    let numbers = String::from_iter((0..330).map(|it| format!("{it} ")));
    let delete = format!(
        "DELETE {{ <urn:a> <urn:p> ?o, ?name }} WHERE {{ VALUES ?a {{ {numbers} }} VALUES ?b {{ {numbers} }}
         BIND(1000 * ?a + ?b AS ?o) BIND(STR(?a) AS ?name) }}"
    );
    std::thread::scope(|scope| {
        let (deleting, mut inserted_at) = (scope.spawn(|| update(&cluster, &delete)), Vec::new());
        for name in (0..330).take_while(|_| !deleting.is_finished()) {
            inserted_at.push(update(&cluster, &format!("INSERT DATA {{ <urn:a> <urn:p> '{name}' }}")));
            std::thread::sleep(std::time::Duration::from_millis(20));
        }
        let deleted_at = deleting.join().unwrap();
        let later = inserted_at.iter().filter(|&&commit| commit > deleted_at).count();
        assert_eq!(cluster.select(1, "SELECT * { <urn:a> <urn:p> ?o }").len(), later);
    });
}
