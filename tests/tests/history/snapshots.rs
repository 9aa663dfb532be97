//! `at=` and `hexad tag`.

use hexad_tests::{Cluster, Reply, wait_until};

use crate::{run, update};

const VALUES: &str = "SELECT ?o { GRAPH ?g { <urn:s> <urn:p> ?o } } ORDER BY ?o";

fn replace(cluster: &Cluster, value: &str) -> u64 {
    update(
        cluster,
        &format!("DROP ALL ; INSERT DATA {{ GRAPH <urn:g> {{ <urn:s> <urn:p> <urn:{value}> }} }}"),
    )
}

fn ask(cluster: &Cluster, at: impl ToString) -> Reply {
    cluster
        .query_request(1, VALUES)
        .parameter("at", &at.to_string())
        .header("Accept", "text/tab-separated-values")
        .send()
}

#[track_caller]
fn value_at(cluster: &Cluster, at: impl ToString) -> String {
    ask(cluster, at).ok().rows().concat().concat()
}

#[test]
fn a_tag_outlasts_the_history_and_a_restart_and_anything_else_is_gone_or_never_was() {
    let builder = Cluster::builder().nodes(3).set("history", "3s").set("query_time_max", "3s");
    let cluster = builder.set("review_interval", "100ms").set("flush_interval", "200ms").start();
    let [first, second, _] = ["a", "b", "c"].map(|value| replace(&cluster, value));
    assert_eq!((value_at(&cluster, second), ask(&cluster, second).commit()), ("<urn:b>".into(), second));
    let tagged = run(&cluster, &["tag", "create", "v1.0", "--at", &first.to_string()]);
    assert_eq!(tagged.unwrap(), format!("Tagged commit {first} as v1.0.\n"));
    assert!(run(&cluster, &["tag", "create", "v1.0"]).unwrap_err().contains("409"));
    assert!(run(&cluster, &["tag", "create", "2027"]).unwrap_err().contains("only digits"));
    for never in ["0", "999999", "99999999999999999999999", "v2", "", "a b"] {
        assert_eq!(ask(&cluster, never).status, 400, "{never}");
    }
    let past_update = cluster.update_request(1, "DROP ALL").parameter("at", "v1.0");
    assert_eq!(past_update.send().status, 400);

    wait_until("the second snapshot is given up", || ask(&cluster, second).status == 410);
    assert!(
        run(&cluster, &["tag", "create", "late", "--at", &second.to_string()]).unwrap_err().contains("410")
    );
    cluster.down();
    cluster.up();
    assert_eq!([value_at(&cluster, "v1.0"), value_at(&cluster, first)], ["<urn:a>"; 2]);
    for stream in ["true", "false"] {
        let get = cluster.request(2, "GET", "/store?graph=urn:g&at=v1.0").parameter("stream", stream);
        let graph = get.header("Accept", "application/n-triples").send().ok();
        assert_eq!((graph.text().trim(), graph.commit()), ("<urn:s> <urn:p> <urn:a> .", first));
    }
    assert!(run(&cluster, &["query", "--at", "v1.0", VALUES]).unwrap().contains("<urn:a>"));
    assert!(run(&cluster, &["tag", "list"]).unwrap().contains("v1.0"));

    run(&cluster, &["tag", "delete", "v1.0"]).unwrap();
    assert_eq!([ask(&cluster, "v1.0").status, ask(&cluster, first).status], [410; 2]);
}

#[test]
fn a_recovery_gives_no_number_to_a_second_snapshot() {
    let cluster = Cluster::start(1);
    let first = replace(&cluster, "a");
    run(&cluster, &["tag", "create", "before"]).unwrap();
    cluster.down();
    let (old, folder) = (tempfile::tempdir().unwrap(), cluster.data_dir(1));
    let copy = |from: &std::path::Path, to: &std::path::Path| {
        let mut copy = std::process::Command::new("cp");
        assert!(copy.arg("-aT").arg(from).arg(to).status().unwrap().success());
    };
    copy(folder, old.path());
    cluster.up();

    // Each recovery starts from the same old folder, which knows nothing of those before it.
    let mut dropped = vec![replace(&cluster, "b")];
    for value in ["c", "d"] {
        cluster.down();
        std::fs::remove_dir_all(folder).unwrap();
        copy(old.path(), folder);
        let recovered = cluster.hexad(&["recover", "--dir", cluster.dir().to_str().unwrap()]);
        assert!(recovered.status.success(), "{recovered:?}");
        cluster.up();
        let commits = [(); 5].map(|()| replace(&cluster, value));
        assert!(dropped.iter().all(|&it| it < commits[0] && ask(&cluster, it).status == 410));
        assert_eq!(value_at(&cluster, commits[0]), format!("<urn:{value}>"));
        assert_eq!([value_at(&cluster, first), value_at(&cluster, "before")], ["<urn:a>"; 2]);
        dropped.extend(commits);
    }
}

#[test]
fn a_past_snapshot_is_read_with_the_rights_of_today() {
    let (builder, admin) = Cluster::builder().nodes(1).asking_for_tokens();
    let mut cluster = builder.start();
    cluster.token = Some(admin);
    let past = update(
        &cluster,
        "INSERT DATA { GRAPH <urn:g> { <urn:s> <urn:p> 1 } GRAPH <urn:h> { <urn:s> <urn:p> 2 } }",
    );
    update(&cluster, "DROP ALL");
    let create = ["token", "create", "g", "--role", "write", "--write-graph", "urn:g"];
    let token = run(&cluster, &create).unwrap();
    let query = ["query", "--at", &past.to_string(), "--format", "csv", VALUES, "--token", token.trim()];
    assert_eq!(run(&cluster, &query).unwrap(), "o\r\n1\r\n");
    assert!(run(&cluster, &["tag", "create", "mine", "--token", token.trim()]).unwrap_err().contains("403"));
}

#[test]
fn no_number_of_one_cluster_names_anything_in_another() {
    let clusters = [(); 2].map(|()| Cluster::start(1));
    let commits =
        clusters.each_ref().map(|it| Vec::from_iter((0..30).map(|n| replace(it, &format!("v{n}")))));
    for (cluster, foreign) in clusters.iter().zip(commits.iter().rev()) {
        let list = cluster.request(1, "GET", "/log?before=5000").send();
        assert!(list.status == 400 && !list.text().contains("latest"), "{}", list.text());
        for commit in foreign {
            let patch = cluster.request(1, "GET", &format!("/changes?after={commit}")).send();
            let revert = cluster.request(1, "POST", &format!("/log/{commit}/revert")).send();
            assert_eq!([patch.status, ask(cluster, commit).status, revert.status], [400; 3], "{commit}");
        }
    }
}

#[test]
fn an_idle_history_is_no_failing_job() {
    let cluster = Cluster::builder().nodes(1).set("history", "1s").set("review_interval", "100ms").start();
    // A job counts once it has failed for a minute.
    std::thread::sleep(std::time::Duration::from_secs(70));
    assert_eq!(cluster.metric(1, "hexad_failing_jobs"), 0.0);
}
