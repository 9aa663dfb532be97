//! With their defaults, commands give neither data nor tokens to anybody who should not have them.

use std::sync::mpsc::channel;

use hexad_tests::{binary, web_server};

use super::*;

#[track_caller]
fn said(output: std::process::Output, status: i32) -> String {
    let said = String::from_utf8(output.stderr).unwrap();
    assert_eq!(output.status.code(), Some(status), "{said}");
    said
}

#[test]
fn a_proxy_gets_nothing_that_is_meant_for_this_machine() {
    let (seen, visits) = channel();
    let proxy = web_server(move |visit| seen.send(visit.path).unwrap());
    let builder = Cluster::builder().nodes(1).env("HTTP_PROXY", &proxy).env("NO_PROXY", "");
    let cluster = builder.set("http.services", "['http://127.0.0.1:{port}/sparql']").start();
    let run = |endpoint: &str, args: &[&str]| {
        let variables = [("HTTP_PROXY", &*proxy), ("NO_PROXY", ""), ("HEXAD_ENDPOINT", endpoint)];
        hexad().envs(variables).args(args).output().unwrap()
    };
    let service = format!("ASK {{ SERVICE <{}/sparql> {{ ?s ?p ?o }} }}", cluster.url(1));
    for args in [&["update", INSERT][..], &["query", &service], &["dump"]] {
        said(run(cluster.url(1), args), 0);
    }
    said(run("http://elsewhere.invalid", &["query", ANYTHING]), 1);
    let visits = Vec::from_iter(visits.try_iter());
    assert!(!visits.is_empty() && visits.iter().all(|url| url.contains("elsewhere.invalid")), "{visits:?}");
}

#[test]
fn a_token_is_not_sent_in_clear_to_a_port_that_does_not_answer_so() {
    // As the proxy, this stands for the network. Like a port with TLS, it hangs up.
    let (seen, heads) = channel();
    let network = web_server(move |visit| seen.send(visit.head.concat()).unwrap());
    for args in [
        &["update", INSERT][..],
        &["query", ANYTHING],
        &["dump"],
        &["load"],
        &["token", "list"],
        &["bench", "--triples=100000"],
    ] {
        let mut command = hexad();
        command.envs([("HTTP_PROXY", &*network), ("NO_PROXY", ""), ("HEXAD_TOKEN", "secret")]);
        let output = command.env("HEXAD_ENDPOINT", "http://elsewhere.invalid").args(args).output().unwrap();
        assert!(!heads.try_iter().any(|head| head.contains("secret")), "{args:?}");
        assert!(said(output, 1).contains("write https://"), "{args:?}");
    }
}

#[test]
fn only_their_owner_may_read_a_new_dump_or_backup() {
    let cluster = Cluster::start(1);
    for verb in ["dump", "backup"] {
        let (mut command, path) = (Command::new("sh"), cluster.dir().join(verb));
        command.args(["-c", r#"umask 022 && exec "$@""#, "sh"]).arg(binary());
        said(command.args([verb, "--endpoint", cluster.url(1)]).arg(&path).output().unwrap(), 0);
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o077, 0, "{verb}");
    }
}

#[test]
fn a_restore_does_not_publish_what_needed_a_token() {
    let (builder, admin) = locked();
    let source = builder.nodes(1).start();
    let place = source.dir().join("backup").display().to_string();
    said(source.hexad(&["update", INSERT, "--token", &admin]), 0);
    said(source.hexad(&["backup", &place, "--token", &admin]), 0);
    said(source.hexad(&["update", "DROP ALL", "--token", &admin]), 0);
    said(source.hexad(&["restore", &place, "--token", &admin]), 0);
    said(Cluster::start(1).hexad(&["restore", &place]), 0);

    let (builder, admin) = locked();
    let public = builder.nodes(1).set("http.anonymous_role", "'read'").start();
    assert!(said(public.hexad(&["restore", &place, "--token", &admin]), 1).contains("--allow-public"));
    assert!(public.select(1, "SELECT * { ?s ?p ?o }").is_empty());
    said(public.hexad(&["restore", &place, "--token", &admin, "--allow-public"]), 0);
    assert_eq!(public.select(1, "SELECT * { ?s ?p ?o }").len(), 1);
}

#[test]
fn data_that_needed_a_token_stays_protected_through_a_cluster_without_tokens() {
    let (builder, admin) = locked();
    let source = builder.nodes(1).start();
    let place = |name: &str| source.dir().join(name).display().to_string();
    said(source.hexad(&["update", INSERT, "--token", &admin]), 0);
    create(&source, &admin, "pipeline", "read");
    said(source.hexad(&["backup", "--files", &place("first"), "--token", &admin]), 0);

    let successor = Cluster::start(1);
    let advice = said(successor.hexad(&["restore", &place("first")]), 0);
    successor.down();
    successor.up();
    let (builder, admin) = locked();
    let public = builder.nodes(1).set("http.anonymous_role", "'read'").start();
    for (name, flags) in [("first", &["--files"][..]), ("second", &["--files"]), ("third", &[])] {
        said(successor.hexad(&[&["backup", &place(name)], flags].concat()), 0);
        assert!(
            said(public.hexad(&["restore", &place(name), "--token", &admin]), 1).contains("--allow-public")
        );
    }

    let later = |flags: &[&str]| {
        said(public.hexad(&[&["restore", &place("first"), "--token", &admin], flags].concat()), 0)
    };
    assert!(later(&["--no-data"]).contains("has no tokens"));
    let advised = advice.split_once("restore with ").unwrap().1.split_once('.').unwrap().0;
    later(&Vec::from_iter(advised.split(' ')));
    assert!(crate::revocations::run(&public, &["token", "list", "--token", &admin]).contains("pipeline"));

    let published = Cluster::start(1);
    said(published.hexad(&["restore", &place("first"), "--allow-public"]), 0);
    said(published.hexad(&["backup", &place("fourth")]), 0);
    said(public.hexad(&["restore", &place("fourth"), "--token", &admin]), 0);
}

#[test]
fn undoing_a_recovery_revives_no_token_unasked() {
    let (builder, admin) = locked();
    let cluster = builder.nodes(1).start();
    let dir = cluster.dir().to_str().unwrap();
    let recover =
        |flags: &[&str], status| said(cluster.hexad(&[&["recover", "--dir", dir], flags].concat()), status);
    create(&cluster, &admin, "leaver", "read");
    create(&cluster, &admin, "stayer", "read");
    cluster.down();
    recover(&[], 0);
    cluster.up();
    said(cluster.hexad(&["token", "revoke", "leaver", "--token", &admin]), 0);
    cluster.kill(1);
    let refusal = recover(&["--undo"], 1);
    assert!(
        refusal.contains("the token leaver. Add --roll-back") && !refusal.contains("stayer"),
        "{refusal}"
    );
    assert!(recover(&["--undo", "--roll-back"], 0).contains("the token leaver"));
}

#[test]
fn a_restore_asks_every_node_whether_it_listens_beyond_loopback() {
    let (builder, admin) = locked();
    let source = builder.nodes(1).start();
    let place = source.dir().join("backup").display().to_string();
    said(source.hexad(&["update", INSERT, "--token", &admin]), 0);
    said(source.hexad(&["backup", &place, "--token", &admin]), 0);

    let (target, port) = (Cluster::start(3), hexad_tests::Port::reserve());
    target.down();
    let path = target.dir().join("cluster.toml");
    let file = std::fs::read_to_string(&path).unwrap().replace("insecure = false", "insecure = true");
    let others = &file[..file.rfind("[[machines]]").unwrap()];
    // The reservation itself listens on its number, so only its port for peers is free on every address.
    let (peer_port, port) = (port.number, port.number + 1000);
    let last = format!(
        "zone = 'c'\nhost = '127.0.0.3'\nhttp_host = '0.0.0.0'\nport = {port}\npeer_port = {peer_port}"
    );
    std::fs::write(path, format!("{others}[[machines]]\n{last}\n")).unwrap();
    target.up();
    assert!(said(target.hexad(&["restore", &place]), 1).contains("anybody who reaches"));
}

#[test]
fn a_dump_or_backup_is_private_although_its_place_was_open() {
    let cluster = Cluster::start(1);
    let cases = [
        (&["dump"][..], 0o644, 0o600),
        (&["backup"], 0o755, 0o700),
        (&["backup", "--files"], 0o775, 0o700),
        (&["backup", "--files"], 0o2775, 0o2770),
    ];
    for (command, before, after) in cases {
        let path = cluster.dir().join(format!("{before:o}"));
        if command == ["dump"] { std::fs::write(&path, "") } else { std::fs::create_dir(&path) }.unwrap();
        std::fs::set_permissions(&path, std::fs::Permissions::from_mode(before)).unwrap();
        said(cluster.hexad(&[command, &[path.to_str().unwrap()]].concat()), 0);
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o7777, after, "{command:?}");
    }
}

#[test]
fn a_backup_that_does_not_say_counts_as_protected() {
    let (source, (builder, admin)) = (Cluster::start(1), locked());
    let public = builder.nodes(1).set("http.anonymous_role", "'read'").start();
    let place = source.dir().join("backup").display().to_string();
    said(source.hexad(&["backup", &place]), 0);
    said(public.hexad(&["restore", &place, "--token", &admin]), 0);

    let manifest = format!("{place}/manifest.json");
    let json = std::fs::read_to_string(&manifest).unwrap();
    std::fs::write(manifest, json.replace("needs_token", "needs_tokeo")).unwrap();
    assert!(said(public.hexad(&["restore", &place, "--token", &admin]), 1).contains("--allow-public"));
}

#[test]
fn limits_in_a_form_are_not_dropped() {
    let (builder, admin) = locked();
    let cluster = builder.nodes(1).start();
    for (path, form) in [("/admin/limited-tokens/lab?role=write", "expires=1h"), ("/tags/release", "at=1")] {
        let post = |form| {
            let request = cluster.request(1, "POST", path).body("application/x-www-form-urlencoded", form);
            with(&admin, request).send()
        };
        assert_eq!(post(form).status, 400);
        post("").ok();
    }
}

#[test]
fn a_token_is_not_sent_to_a_port_that_refuses_plain_http() {
    for (status, may_be_sent) in
        [("400 Bad Request", false), ("301 Moved", false), ("401 Unauthorized", true)]
    {
        let (seen, heads) = channel();
        let port = web_server(move |mut visit| {
            let _ = seen.send(visit.head.concat());
            let _ = write!(visit.socket, "HTTP/1.1 {status}\r\nConnection: close\r\n\r\n");
        });
        // This reaches the same port, but is not known as loopback.
        let endpoint = port.replace("127.0.0.1", "0.0.0.0");
        for args in [&["query", ANYTHING][..], &["bench", "--triples=100000"]] {
            let output =
                hexad().args(args).args(["--token=secret", "--endpoint", &endpoint]).output().unwrap();
            let heads = Vec::from_iter(heads.try_iter());
            assert!(!heads.is_empty(), "{output:?}");
            assert_eq!(heads.concat().contains("secret"), may_be_sent, "{status}, {args:?}");
        }
    }
}
