//! Data as it is published: folders, JSON-LD and its contexts, invalid statements, and formats that cannot be read.

use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;

use hexad_tests::{Cluster, Request, Visit, hexad, wait_until, web_server};

fn write(folder: &Path, name: &str, text: impl AsRef<[u8]>) -> String {
    let path = folder.join(name);
    std::fs::create_dir_all(path.parent().unwrap()).unwrap();
    std::fs::write(&path, text).unwrap();
    path.to_str().unwrap().to_owned()
}

/// Gives what the command wrote to standard error.
#[track_caller]
fn load(cluster: &Cluster, arguments: &[&str], status: i32) -> String {
    let output = cluster.hexad(&[&["load", "--graph=urn:g", "--replace"], arguments].concat());
    let said = String::from_utf8(output.stderr).unwrap();
    assert_eq!(output.status.code(), Some(status), "{said}");
    said
}

fn subjects(cluster: &Cluster) -> Vec<String> {
    cluster.select(1, "SELECT ?s { GRAPH <urn:g> { ?s <urn:p> ?o } } ORDER BY ?s").concat()
}

#[test]
fn a_folder_is_loaded_whole_and_what_is_left_out_or_ill_typed_is_named() {
    let (cluster, folder) = (Cluster::start(1), tempfile::tempdir().unwrap());
    let (root, whole) = (folder.path(), folder.path().to_str().unwrap());
    assert!(load(&cluster, &[whole], 1).contains("no file to load"));
    let typed = "PREFIX xsd: <http://www.w3.org/2001/XMLSchema#> <urn:a> <urn:p> 'n/a'^^xsd:integer;
        <urn:q> 'n/a'^^xsd:integer, '2023-02-31'^^xsd:date, '01'^^xsd:integer, 'any'^^<urn:type> .";
    write(root, "a.ttl", typed);
    write(root, "deep/er/b.jsonld", r#"{"@id": "urn:b", "urn:p": 1}"#);
    write(root, ".git/hidden.nt", "<urn:hidden> <urn:p> <urn:o> .");
    write(root, "README.md", "About");
    let said = load(&cluster, &[whole], 0);
    assert!(said.contains("README.md is not loaded") && said.contains("3 triples have ill-typed"), "{said}");
    assert_eq!(subjects(&cluster), ["<urn:a>", "<urn:b>"]);

    write(root, "c.nt", "<urn:c> <urn:p> <urn:o> .\n<urn:bad> <urn:p> <urn:a b> .\n");
    assert!(load(&cluster, &[whole], 1).contains("c.nt:2:"));
    let said = load(&cluster, &["--lenient", whole], 0);
    assert!(said.contains("c.nt:2:") && said.contains("1 invalid statement was left out"), "{said}");

    let rubbish = write(cluster.dir(), "rubbish.nt", "Service unavailable\n");
    assert!(load(&cluster, &["--lenient", &rubbish], 1).contains("no statement"));
    let functional = write(cluster.dir(), "go.owl", "Prefix(:=<urn:>)\nOntology()");
    assert!(load(&cluster, &["--lenient", &functional], 1).contains("OWL functional syntax"));
    write(root, "go.obo.gz", "");
    assert!(load(&cluster, &[whole], 1).contains("robot convert"));
    assert_eq!(subjects(&cluster), ["<urn:a>", "<urn:b>", "<urn:c>"]);
}

#[test]
fn a_context_can_be_read_from_a_file_that_stands_for_its_url() {
    let cluster = Cluster::start(1);
    let copy = |url: &str, name, text| format!("--context={url}={}", write(cluster.dir(), name, text));
    let outer = copy("https://contexts.invalid/", "outer.json", r#"{"@context": {"@import": "inner?v=1"}}"#);
    let inner =
        copy("https://contexts.invalid/inner?v=1", "inner.json", r#"{"@context": {"name": "urn:p"}}"#);
    let document = r#"{"@context": "https://contexts.invalid", "@id": "urn:a", "name": {"@value": "a", "@direction": "rtl"}}"#;
    let document = write(cluster.dir(), "a.jsonld", document);
    assert!(load(&cluster, &[&outer, &document], 1).contains("--context URL=FILE"));
    assert!(load(&cluster, &[&outer, &inner, &document], 0).contains("no @direction"));
    assert_eq!(subjects(&cluster), ["<urn:a>"]);

    // The specification gives these no triple, which must not empty a graph.
    for text in [r#"{"@value": "lost"}"#, r#"{"@id": "urn:a", "urn:p": null}"#] {
        let empty = write(cluster.dir(), "empty.jsonld", text);
        assert!(load(&cluster, &["--allow-empty", "--allow-shrink", &empty], 1).contains("no triple"));
        let put = cluster.request(1, "PUT", "/store?graph=urn:g").body("application/ld+json", text);
        assert_eq!(put.send().status, 400);
    }
}

#[test]
fn json_ld_contexts_come_only_from_allowed_places() {
    const CONTEXT: &str = r#"{"@context": {"name": "urn:p"}}"#;
    let web = web_server(|Visit { path, mut socket, .. }| {
        let page = |to| {
            format!(
                "200 OK\r\nContent-Type: text/html\r\nLink: <{to}>; rel=\"alternate\"; type=\"application/ld+json\"\r\n\r\n<p>"
            )
        };
        let reply = match path.as_str() {
            "/open/moved" => "302 Found\r\nLocation: /open/context\r\n\r\n".into(),
            "/open/escape" => "302 Found\r\nLocation: /private\r\n\r\n".into(),
            "/open/page" => page("context"),
            "/open/trap" => page("/private"),
            "/open/nested" => "200 OK\r\n\r\n{\"@context\": \"/private\"}".into(),
            _ => format!("200 OK\r\nContent-Type: application/ld+json\r\n\r\n{CONTEXT}"),
        };
        write!(socket, "HTTP/1.0 {reply}").unwrap();
    });
    let folder = tempfile::tempdir().unwrap();
    let (open, secret) = (folder.path().join("open"), write(folder.path(), "secret.json", CONTEXT));
    write(&open, "context.json", CONTEXT);
    std::os::unix::fs::symlink(&secret, open.join("link.json")).unwrap();
    let (local, remote) = (format!("file://{}", open.display()), format!("{web}/open"));
    let cluster =
        Cluster::builder().nodes(1).set("http.load_from", &format!("['{local}', '{remote}']")).start();

    let allowed = ["context", "moved", "page"].map(|name| format!("{remote}/{name}"));
    let refused = ["escape", "trap", "nested", "../private"].map(|name| format!("{remote}/{name}"));
    let allowed = allowed.into_iter().chain([format!("{local}/context.json")]).map(|url| (url, true));
    let refused = refused.into_iter().chain([format!("{local}/link.json"), format!("file://{secret}")]);
    for (context, is_allowed) in allowed.chain(refused.map(|url| (url, false))) {
        let text = format!(r#"{{"@context": "{context}", "@id": "urn:s", "name": "x"}}"#);
        let path = write(&open, "data.jsonld", &text);
        assert!(load(&cluster, &[&path], 1).contains("--contexts-from"));
        let ways: [&dyn Fn() -> bool; 3] = [
            &|| {
                let places = ["--contexts-from", open.to_str().unwrap(), "--contexts-from", &remote];
                cluster.hexad(&[&["load", "--graph=urn:g", &path], &places[..]].concat()).status.success()
            },
            &|| {
                cluster
                    .request(1, "PUT", "/store?graph=urn:g")
                    .body("application/ld+json", &*text)
                    .send()
                    .is_ok()
            },
            &|| cluster.update(1, &format!("LOAD <file://{path}> INTO GRAPH <urn:g>")).is_ok(),
        ];
        for way in ways {
            assert_eq!((way(), subjects(&cluster).len()), (is_allowed, usize::from(is_allowed)), "{context}");
            cluster.update(1, "DROP ALL").ok();
        }
    }
}

fn triples(subjects: std::ops::Range<usize>) -> String {
    subjects.map(|n| format!("<urn:{n}> <urn:p> <urn:o> .\n")).collect()
}

#[test]
fn a_failed_download_does_not_replace_a_graph() {
    let cluster = Cluster::start(1);
    let good = write(cluster.dir(), "good.nt", triples(0..1000));
    load(&cluster, &[&good], 0);
    let junk = |lines| "Bad gateway\n".repeat(lines);
    for text in [junk(1), junk(2) + &triples(0..1), junk(20) + &triples(0..100)] {
        let bad = write(cluster.dir(), "bad.nt", text);
        assert!(load(&cluster, &["--lenient", &good, &bad], 1).contains("is it the right file"));
    }
    for json in [r#"{"@context": {}, "error": "not found"}"#, r#"{"@context": {"name": "urn:p"}}"#] {
        load(&cluster, &["--allow-shrink", &write(cluster.dir(), "error.jsonld", json)], 1);
        let reply = cluster.request(1, "PUT", "/store?graph=urn:g").body("application/ld+json", json).send();
        assert_eq!(reply.status, 400, "{}", reply.text());
    }
    assert_eq!(subjects(&cluster).len(), 1000);

    load(
        &cluster,
        &["--lenient", "--allow-shrink", &write(cluster.dir(), "dirty.nt", junk(20) + &triples(0..200))],
        0,
    );
    assert_eq!(subjects(&cluster).len(), 200);
    let put_nothing =
        || cluster.request(1, "PUT", "/store?graph=urn:g").body("application/ld+json", "[]").send();
    assert_eq!((put_nothing().status, subjects(&cluster).len()), (400, 200));
    cluster.request(1, "DELETE", "/store?graph=urn:g").send().ok();
    put_nothing().ok();
    assert!(subjects(&cluster).is_empty());
}

#[test]
fn a_short_document_may_lose_all_its_statements_unless_it_replaces_a_graph() {
    let cluster = Cluster::start(1);
    let good = write(cluster.dir(), "good.nt", triples(0..1));
    let add = |file: &str| cluster.hexad(&["load", "--graph=urn:g", "--lenient", &good, file]);
    let invalid = |count| "<urn:s> <urn:p> <urn:a b> .\n".repeat(count);
    for (name, text) in [("a.nt", invalid(1)), ("a.ttl", invalid(11))] {
        let output = add(&write(cluster.dir(), name, text));
        assert!(String::from_utf8(output.stderr).unwrap().contains("no statement of it is valid"), "{name}");
    }
    for (name, text) in [("a.ttl", invalid(10)), ("a.jsonld", r#"{"@id": "urn:a b", "urn:p": 1}"#.into())] {
        let file = write(cluster.dir(), name, text);
        let output = add(&file);
        let said = String::from_utf8(output.stderr).unwrap();
        assert!(output.status.success() && said.contains(&format!("{name}:1:")), "{said}");
        let flags = ["--lenient", "--allow-empty", "--allow-shrink", &file];
        assert!(load(&cluster, &flags, 1).contains("no statement of it is valid"));
        assert_eq!(subjects(&cluster), ["<urn:0>"]);
    }
}

#[test]
fn a_few_triples_and_a_line_of_text_do_not_replace_a_graph() {
    let cluster = Cluster::start(1);
    for message in ["upstream connect error\n", "{\"error\": \"not found\"}\n", "<Error>SlowDown</Error>\n"] {
        let short = write(cluster.dir(), "short.nt", triples(0..1) + message);
        assert!(load(&cluster, &["--lenient", &short], 1).contains("is it the right file"));
    }
    assert!(subjects(&cluster).is_empty());
}

#[test]
fn a_folder_with_an_unfinished_download_does_not_replace_a_graph() {
    let (cluster, folder) = (Cluster::start(1), tempfile::tempdir().unwrap());
    let whole = folder.path().to_str().unwrap();
    write(folder.path(), "a.nt", triples(0..1));
    write(folder.path(), "a.nt.md5", "");
    write(folder.path(), ".a.nt.swp", "");
    for name in ["b.nt.part", "b.ttl.gz.crdownload", "b.nt.tmp", ".b.nt.Xq3b7Z"] {
        let unfinished = write(folder.path(), name, triples(1..2));
        assert!(load(&cluster, &[whole], 1).contains(name));
        std::fs::remove_file(unfinished).unwrap();
    }
    // `rsync` may draw such a name too, but then keeps the file to itself.
    let hidden = write(folder.path(), ".a.nt.backup", triples(1..2));
    let set_mode = |mode| std::fs::set_permissions(&hidden, PermissionsExt::from_mode(mode)).unwrap();
    set_mode(0o600);
    assert!(load(&cluster, &[whole], 1).contains(".a.nt.backup"));
    set_mode(0o644);
    load(&cluster, &[whole], 0);
    assert!(Command::new("mkfifo").arg(folder.path().join("c.nt")).status().unwrap().success());
    assert!(load(&cluster, &[whole], 1).contains("c.nt"));
    assert_eq!(subjects(&cluster), ["<urn:0>"]);
}

#[test]
fn a_window_is_refused_once_it_has_filled_more_than_the_memory_has_left() {
    let cluster = Cluster::start(1);
    let file = |name, blank_lines| {
        let mut encoder = zstd::Encoder::new(Vec::new(), 1).unwrap();
        encoder.window_log(26).unwrap();
        encoder.write_all(triples(0..1).as_bytes()).unwrap();
        let line = " ".repeat(64 << 10) + "\n";
        (0..blank_lines).for_each(|_| encoder.write_all(line.as_bytes()).unwrap());
        write(cluster.dir(), name, encoder.finish().unwrap())
    };
    for name in ["long.nt.zst", "long.ttl.zst"] {
        let long = file(name, 1100);
        assert!(load(&cluster, &["--memory=64MiB", &long], 1).contains("raise --memory"));
        load(&cluster, &["--memory=128MiB", "--threads=2", &long, &long, &long], 0);
    }
    load(&cluster, &["--memory=64MiB", &file("short.nt.zst", 1)], 0);

    // This window fits alone, but not beside full chunks.
    let (long, data) = (file("long.nt.zst", 1100), write(cluster.dir(), "data.nt", triples(0..400_000)));
    assert!(load(&cluster, &["--memory=128MiB", "--threads=1", &data, &long], 1).contains("raise --memory"));
}

#[test]
fn a_file_that_changes_during_a_load_fails_it() {
    let cluster = Cluster::start(1);
    let (pipe, release) = (cluster.dir().join("pipe"), write(cluster.dir(), "release.nt", triples(0..10)));
    assert!(Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    let mut command = hexad();
    command.args(["load", "--endpoint", cluster.url(1), "--threads=1", "--graph=urn:g", "--replace"]);
    let loading = command.arg(&pipe).arg(&release).stderr(Stdio::piped()).spawn().unwrap();
    // The pipe opens once the command has listed its inputs, and its one reader then waits for the pipe to end.
    let mut pipe = std::fs::File::options().write(true).open(pipe).unwrap();
    std::fs::write(&release, triples(0..5)).unwrap();
    pipe.write_all(triples(10..11).as_bytes()).unwrap();
    drop(pipe);
    let output = loading.wait_with_output().unwrap();
    let said = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.code() == Some(1) && said.contains("it has changed"), "{said}");
    assert!(subjects(&cluster).is_empty());
}

#[test]
fn a_file_that_is_still_being_written_replaces_nothing() {
    let cluster = Cluster::start(1);
    let (release, pipe) = (write(cluster.dir(), "release.nt", triples(0..10)), cluster.dir().join("pipe"));
    assert!(Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    let mut command = hexad();
    command.args(["load", "--endpoint", cluster.url(1), "--threads=1", "--graph=urn:g", "--replace"]);
    let loading = command.arg(&release).arg(&pipe).stderr(Stdio::piped()).spawn().unwrap();
    // The pipe opens once the command's one reader has come to the end of the file.
    let mut pipe = std::fs::File::options().write(true).open(pipe).unwrap();
    std::fs::write(&release, triples(0..20)).unwrap();
    pipe.write_all(triples(20..21).as_bytes()).unwrap();
    drop(pipe);
    let output = loading.wait_with_output().unwrap();
    let said = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.code() == Some(1) && said.contains("it has changed"), "{said}");
    assert!(subjects(&cluster).is_empty());

    let started = std::time::Instant::now();
    load(&cluster, &[&write(cluster.dir(), "new.nt", triples(0..1))], 0);
    assert!(started.elapsed() > Duration::from_millis(800), "its writer had no time to go on");
}

#[cfg(target_os = "linux")]
#[test]
fn a_file_whose_writer_has_stalled_replaces_nothing() {
    let cluster = Cluster::start(1);
    let release = write(cluster.dir(), "release.nt", triples(0..1));
    let output = std::fs::File::options().append(true).open(&release).unwrap();
    let stalled = Command::new("cat").stdin(Stdio::piped()).stdout(output.try_clone().unwrap()).spawn();
    assert!(load(&cluster, &[&release], 1).contains("still has it open for writing"));
    let linked = cluster.dir().join("linked.nt");
    std::fs::hard_link(&release, &linked).unwrap();
    if std::fs::read_to_string("/proc/self/fdinfo/2").unwrap().contains("ino:") {
        assert!(load(&cluster, &[linked.to_str().unwrap()], 1).contains("still has it open for writing"));
    }
    assert!(subjects(&cluster).is_empty());
    stalled.unwrap().wait().unwrap();
    drop(output);

    // Like some downloaders, this one has the file open both ways.
    let both_ways = std::fs::File::options().read(true).write(true).open(&release).unwrap();
    let mut stalled = Command::new("cat").stdin(Stdio::piped()).stdout(both_ways).spawn().unwrap();
    assert!(load(&cluster, &[&release], 1).contains(&format!("process {} still", stalled.id())));
    stalled.wait().unwrap();
    load(&cluster, &[&release], 0);

    let mut temporary = tempfile::NamedTempFile::with_suffix(".nt").unwrap();
    temporary.write_all(triples(0..2).as_bytes()).unwrap();
    temporary.as_file().set_modified(std::time::SystemTime::now() + Duration::from_secs(86_400)).unwrap();
    load(&cluster, &[temporary.path().to_str().unwrap()], 0);
    assert_eq!(subjects(&cluster).len(), 2);
}

#[cfg(target_os = "linux")]
#[test]
fn a_script_may_keep_a_finished_file_open_but_not_in_a_subshell() {
    let cluster = Cluster::start(1);
    // The command starts once `beside` has printed a line. Both inherit the descriptor.
    let load_beside = |beside: &str| {
        let begin = r#"exec 3>release.nt; echo '<urn:a> <urn:p> "1" .' >&3"#;
        let script = format!(r#"{begin}; {beside} | {{ read line; "$0" "$@" release.nt; }}"#);
        let mut shell = Command::new("sh");
        shell.current_dir(cluster.dir()).args(["-c", &script]).arg(hexad().get_program());
        shell.args(["load", "--endpoint", cluster.url(1), "--graph=urn:g", "--replace"]);
        String::from_utf8(shell.output().unwrap().stderr).unwrap()
    };
    assert!(load_beside("while echo; do :; done").contains("still has it open for writing"));
    let said = load_beside("yes");
    assert_eq!(subjects(&cluster), ["<urn:a>"], "{said}");
}

#[cfg(target_os = "linux")]
#[test]
fn a_script_that_keeps_a_finished_file_open_may_start_one_program_after_another() {
    let cluster = Cluster::start(1);
    let script = r#"exec 3>release.nt; echo '<urn:a> <urn:p> "1" .' >&3
        ("$0" "$@" release.nt; : >done) &
        until [ -e done ]; do (sleep 0.6; :); done"#;
    let mut shell = Command::new("sh");
    shell.current_dir(cluster.dir()).args(["-c", script]).arg(hexad().get_program());
    shell.args(["load", "--endpoint", cluster.url(1), "--graph=urn:g", "--replace"]);
    let said = String::from_utf8(shell.output().unwrap().stderr).unwrap();
    assert_eq!(subjects(&cluster), ["<urn:a>"], "{said}");
}

/// Each writer stalls until the command has ended.
#[cfg(target_os = "linux")]
#[test]
fn a_stalled_writer_is_not_taken_for_a_program_that_only_inherited_the_file() {
    let cluster = Cluster::start(1);
    let line = r#"echo '<urn:a> <urn:p> "1" .'"#;
    let load = r#""$0" "$@" release.nt"#;
    let scripts = [
        // It has the script's own output.
        format!("exec >release.nt; {line}; cat <&4 & {load} >&2; true"),
        // It has opened the file itself, and got the number under which the script has it.
        format!("exec 3>release.nt; {line} >&3; cat <&4 3>>release.nt & {load}; true"),
        // It is a part of the script, and the command does not inherit the file.
        format!("exec 3>release.nt; {line} >&3; read more <&4 & ({load} 3>&-); true"),
        // The shell has made way for the command, and got the file from a caller that is no shell.
        format!(
            r#"exec 3>release.nt; {line} >&3; exec timeout 60 sh -c 'read more <&4 & exec {load}' "$0" "$@""#
        ),
    ];
    for script in scripts {
        let mut shell = Command::new("sh");
        shell
            .current_dir(cluster.dir())
            .args(["-c", &format!("exec 4<&0; {script}")])
            .arg(hexad().get_program());
        shell.args(["load", "--endpoint", cluster.url(1), "--graph=urn:g", "--replace"]);
        let mut shell = shell.stdin(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        let stall = shell.stdin.take();
        shell.wait().unwrap();
        drop(stall);
        let said = std::io::read_to_string(shell.stderr.unwrap()).unwrap();
        assert!(said.contains("still has it open for writing"), "{script}: {said}");
    }
    assert!(subjects(&cluster).is_empty());
}

#[test]
fn a_folder_that_gains_a_file_during_the_load_replaces_nothing() {
    let (cluster, folder) = (Cluster::start(1), tempfile::tempdir().unwrap());
    write(folder.path(), "a.nt", triples(0..1));
    let mut command = hexad();
    command
        .args(["load", "--endpoint", cluster.url(1), "--graph=urn:g", "--replace"])
        .arg(folder.path())
        .arg("-");
    let mut command = command.stdin(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    // This is more than a pipe holds, so the command has listed its inputs and is reading them.
    command.stdin.as_ref().unwrap().write_all(triples(1..2).repeat(20_000).as_bytes()).unwrap();
    write(folder.path(), "more/b.nt", triples(2..3));
    drop(command.stdin.take());
    let said = String::from_utf8(command.wait_with_output().unwrap().stderr).unwrap();
    assert!(said.contains("b.nt: it has appeared"), "{said}");
    assert!(subjects(&cluster).is_empty());
}

/// A known issue. The file and its metadata are those of a finished release of one triple.
#[test]
#[should_panic(expected = "a part of a release replaces the graph")]
fn a_file_whose_writer_has_closed_it_for_a_while_replaces_nothing() {
    let cluster = Cluster::start(1);
    let release = write(cluster.dir(), "release.nt", triples(0..1));
    cluster.hexad(&["load", "--graph=urn:g", "--replace", &release]);
    std::fs::File::options()
        .append(true)
        .open(&release)
        .unwrap()
        .write_all(triples(1..2).as_bytes())
        .unwrap();
    assert!(subjects(&cluster).is_empty(), "a part of a release replaces the graph");
}

#[test]
fn xml_with_nothing_in_the_namespace_of_rdf_replaces_no_graph() {
    let folder = tempfile::tempdir().unwrap();
    let place = format!("file://{}/", folder.path().display());
    let cluster = Cluster::builder().nodes(1).set("http.load_from", &format!("['{place}']")).start();
    let put = |graph: &str, xml: &str| {
        let target = format!("/store?graph={graph}");
        cluster.request(1, "PUT", &target).body("application/rdf+xml", xml).send()
    };
    let data = "<Thing xmlns='urn:' xmlns:r='http://www.w3.org/1999/02/22-rdf-syntax-ns#' r:about='urn:a'><p>1</p></Thing>";
    load(&cluster, &[&write(folder.path(), "data.rdf", data)], 0);
    put("urn:g", data).ok();
    for (number, page) in [
        "<Outage xmlns='urn:api:'><reason>Locked</reason></Outage>",
        "<Fehler xmlns='http://e/api#' ID='f1'><Grund>Nicht gefunden</Grund></Fehler>",
    ]
    .into_iter()
    .enumerate()
    {
        assert!(load(&cluster, &[&write(folder.path(), "page.rdf", page)], 1).contains("replaces no graph"));
        assert_eq!(put("urn:g", page).status, 400);
        let reload = format!("CLEAR GRAPH <urn:g>; LOAD <{place}page.rdf> INTO GRAPH <urn:g>");
        assert_eq!(cluster.update(1, &reload).status, 400);
        assert_eq!(subjects(&cluster), ["<urn:a>"]);

        // It is valid RDF/XML, and is taken where nothing can be lost.
        put(&format!("urn:new{number}"), page).ok();
        cluster.update(1, &format!("LOAD <{place}page.rdf>")).ok();
    }
}

#[test]
fn a_body_that_decompresses_to_nothing_is_given_up_with_its_request() {
    const EMPTY_BZIP2: &[u8] = b"BZh9\x17\x72\x45\x38\x50\x90\0\0\0\0";
    let cluster = Cluster::builder().nodes(1).memory("1GiB").start();
    // The time that the node has used, in hundredths of a second. A busy machine does not add to it.
    let used = || -> u64 {
        let stat = std::fs::read_to_string(format!("/proc/{}/stat", cluster.pid(1).unwrap())).unwrap();
        stat.split(' ').skip(13).take(2).map(|ticks| ticks.parse::<u64>().unwrap()).sum()
    };
    let put = cluster.request(1, "PUT", "/store?graph=urn:g&timeout=2");
    put.body("text/turtle", EMPTY_BZIP2.repeat(1_400_000)).send();
    let when_answered = used();
    let mut last = when_answered;
    wait_until("the node is idle", || {
        std::thread::sleep(Duration::from_secs(1));
        let now = used();
        assert!(now - when_answered < 300, "the node works on after its answer");
        now - std::mem::replace(&mut last, now) < 10
    });
}

#[test]
fn documents_that_wait_for_their_contexts_hold_no_thread() {
    const DOCUMENTS: usize = 24;
    let (visitors, visits) = std::sync::mpsc::channel();
    let web = web_server(move |visit| visitors.send(visit).unwrap());
    let cluster = Cluster::builder().nodes(1).set("http.load_from", &format!("['{web}']")).start();
    std::thread::scope(|scope| {
        for n in 0..DOCUMENTS {
            // The first node's triple is read twice, and must be stored once.
            let text = format!(r#"[{{"urn:p": 1}}, {{"@context": "{web}/{n}", "name": 2}}]"#);
            let post = cluster.request(1, "POST", "/store?graph=urn:g").body("application/ld+json", text);
            scope.spawn(|| post.send().ok());
        }
        // There are more of them than the node has threads.
        let next =
            |_| visits.recv_timeout(Duration::from_secs(50)).expect("every document asks for its context");
        let waiting: Vec<Visit> = (0..DOCUMENTS).map(next).collect();
        cluster.request(1, "PUT", "/store?graph=urn:h").body("text/turtle", triples(0..1)).send().ok();
        for Visit { mut socket, .. } in waiting {
            socket.write_all(b"HTTP/1.0 200 OK\r\n\r\n{\"@context\": {\"name\": \"urn:p\"}}").unwrap();
        }
    });
    assert_eq!(subjects(&cluster).len(), 2 * DOCUMENTS);
}

/// Sends more of `stalling` than fit in a client's share of memory. It is given the URL of a server that does not answer.
fn assert_a_write_passes_beside(count: usize, stalling: impl Fn(&Cluster, &str) -> Request) {
    let (visitors, visits) = std::sync::mpsc::channel();
    let web = web_server(move |visit| _ = visitors.send(visit));
    let cluster =
        Cluster::builder().nodes(1).memory("128MiB").set("http.load_from", &format!("['{web}']")).start();
    std::thread::scope(|scope| {
        for _ in 0..count {
            let request = stalling(&cluster, &web);
            scope.spawn(|| request.send());
        }
        // Each may wait for 20 s or more, or until its visit is dropped.
        let waiting = (visits.recv_timeout(Duration::from_secs(50)).unwrap(), visits);
        std::thread::sleep(Duration::from_millis(500));
        cluster
            .request(1, "PUT", "/store?graph=urn:h&timeout=16")
            .body("text/turtle", triples(0..1))
            .send()
            .ok();
        drop(waiting);
    });
}

#[test]
fn documents_that_wait_for_their_contexts_leave_memory_for_their_clients_other_writes() {
    assert_a_write_passes_beside(40, |cluster, web| {
        let text = format!(r#"{{"@context": "{web}/context", "urn:p": "{}"}}"#, "x".repeat(30_000));
        cluster.request(1, "POST", "/store?graph=urn:g").body("application/ld+json", text)
    });
}

#[test]
fn loads_that_wait_for_their_documents_leave_memory_for_their_clients_other_writes() {
    assert_a_write_passes_beside(130, |cluster, web| {
        cluster.update_request(1, &format!("LOAD <{web}/a.nt>"))
    });
}

#[test]
fn json_whose_context_is_in_a_link_header_is_not_read_without_it() {
    const TEXT: &str = r#"{"@id": "urn:a", "urn:p": 1, "dose": "5 mg"}"#;
    const LINK: &str = r#"<context.jsonld>; rel="http://www.w3.org/ns/json-ld#context""#;
    let web = web_server(|Visit { mut socket, .. }| {
        write!(socket, "HTTP/1.0 200 OK\r\nContent-Type: application/json\r\nLink: {LINK}\r\n\r\n{TEXT}")
            .unwrap();
    });
    let cluster = Cluster::builder().nodes(1).set("http.load_from", &format!("['{web}']")).start();
    let load = format!("LOAD <{web}/a.json> INTO GRAPH <urn:g>");
    let put = || cluster.request(1, "PUT", "/store?graph=urn:g").header("Link", LINK);
    let requests = [
        cluster.request(1, "POST", "/sparql").body("application/sparql-update", load),
        put().body("application/json", TEXT),
    ];
    for request in requests {
        assert_eq!(request.send().status, 400);
    }
    assert!(subjects(&cluster).is_empty());
    // With this type the header means nothing.
    put().body("application/ld+json", TEXT).send().ok();
}

#[test]
fn a_folder_replaces_nothing_if_a_file_that_may_be_data_would_be_passed_over() {
    let (cluster, folder) = (Cluster::start(1), tempfile::tempdir().unwrap());
    let (root, whole) = (folder.path(), folder.path().to_str().unwrap());
    write(root, "a.nt", "<urn:a> <urn:p> <urn:o> .");
    for note in ["LICENSE", "notes.txt", "a.nt.md5", "SHA256SUMS"] {
        write(root, note, "No data");
    }
    for name in ["b.n3", "b.json", "b.nt.1", "b.nt.lz4", "b.ttl.txt", "release.n3", "xaa"] {
        let path = write(root, name, "<urn:b> <urn:p> <urn:o> .");
        assert!(load(&cluster, &[whole], 1).contains(&format!("{name} may be a part of the release")));
        std::fs::remove_file(path).unwrap();
    }
    assert!(subjects(&cluster).is_empty());
    load(&cluster, &[whole], 0);
    assert_eq!(subjects(&cluster), ["<urn:a>"]);
}

#[test]
fn keys_that_no_context_mentions_are_named_once() {
    let cluster = Cluster::start(1);
    let json = r#"{"@context": {"p": "urn:p", "ignored": null}, "@id": "urn:a", "consent": "withdrawn",
        "ignored": 1, "nothing": null, "p": {"@id": "urn:b", "consent": "given", "age": 4}}"#;
    let said = load(&cluster, &[&write(cluster.dir(), "a.jsonld", json)], 0);
    let mut named = Vec::from_iter(said.lines().filter_map(|line| line.split('"').nth(1)));
    named.sort_unstable();
    assert_eq!(named, ["age", "consent"]);
}

#[test]
fn tables_are_loaded_through_a_mapping_with_every_guard_of_a_release() {
    let (cluster, folder) = (Cluster::start(1), tempfile::tempdir().unwrap());
    let (root, whole) = (folder.path(), folder.path().to_str().unwrap());
    let text =
        "CONSTRUCT { ?s <urn:p> ?n } { BIND(IRI(CONCAT('urn:', ?id)) AS ?s) BIND(xsd:integer(?size) AS ?n) }";
    let mapping = &format!("--mapping={}", write(cluster.dir(), "mapping.rq", text));
    let rows: String = (0..70_000).map(|row| format!("{row:05};1\r\n")).collect();
    let long =
        write(root, "a.csv.zst", zstd::encode_all(format!("id;size\r\n{rows}").as_bytes(), 1).unwrap());
    let short = write(root, "b.tsv", "size\tid\n2\tb\n3\t\n");
    assert!(load(&cluster, &[&long], 1).contains("needs --mapping"));
    assert!(load(&cluster, &[mapping, whole], 0).contains("b.tsv: line 3 gave no triple"));
    let count = || cluster.select(1, "SELECT (SUM(?n) AS ?sum) { GRAPH <urn:g> { ?s <urn:p> ?n } }").concat();
    assert_eq!((count(), subjects(&cluster)[7].as_str()), (vec!["70002".to_owned()], "<urn:00007>"));

    assert!(load(&cluster, &[mapping, &short], 1).contains("--allow-shrink"));
    for name in ["c.csv.part", "c.txt"] {
        let stray = write(root, name, "id,size\nc,1\n");
        assert!(load(&cluster, &[mapping, whole], 1).contains(name));
        std::fs::remove_file(stray).unwrap();
    }
    write(root, "c.csv", "id,size\nc,4\nd,n/a\n");
    assert!(load(&cluster, &[mapping, whole], 1).contains("c.csv: line 3, column 2 (size): \"n/a\""));
    assert_eq!(count(), ["70002"]);
    assert!(load(&cluster, &[mapping, "--lenient", whole], 0).contains("c.csv: left out: line 3, column 2"));
    assert_eq!(count(), ["70006"]);
}

#[test]
fn a_lenient_load_counts_a_tables_rows_and_not_their_statements() {
    let (cluster, folder) = (Cluster::start(1), tempfile::tempdir().unwrap());
    let template = String::from_iter((0..20).map(|n| format!("?s <urn:p{n}> ?n . ")));
    let text = format!("CONSTRUCT {{ {template} }} {{ BIND(IRI(CONCAT('urn:', ?id)) AS ?s) }}");
    let mapping = &format!("--mapping={}", write(folder.path(), "mapping.rq", text));
    let table = |bad: usize| {
        let rows = (0..1000).map(|row| format!("{row},1{}\n", if row < bad { ",surplus" } else { "" }));
        write(folder.path(), "a.csv", format!("id,n\n{}", String::from_iter(rows)))
    };
    assert!(load(&cluster, &[mapping, "--lenient", &table(600)], 1).contains("600 of its 1000 rows"));
    load(&cluster, &[mapping, "--lenient", &table(100)], 0);
}

#[test]
fn a_folder_whose_files_may_hold_deleted_or_unfinished_rows_is_refused() {
    let cluster = Cluster::start(1);
    let mapping =
        &format!("--mapping={}", write(cluster.dir(), "m.rq", "CONSTRUCT { <urn:s> <urn:p> ?n } {}"));
    let with = |name: &str, status| {
        let folder = tempfile::tempdir().unwrap();
        std::fs::create_dir_all(folder.path().join(name).parent().unwrap()).unwrap();
        write(folder.path(), name, "n\n2\n");
        write(folder.path(), "part-0.csv", "n\n1\n");
        load(&cluster, &[mapping, folder.path().to_str().unwrap()], status)
    };
    for name in [
        "_temporary/0/part-1.csv",
        "_delta_log/0.json",
        ".hoodie/1.commit",
        "metadata/v1.metadata.json",
        "_committed_1",
    ] {
        assert!(with(name, 1).contains("deleted or unfinished"), "{name}");
    }
    let table = tempfile::tempdir().unwrap();
    let partition = table.path().join("year=2020");
    [&partition, &table.path().join("_delta_log")].iter().for_each(|it| std::fs::create_dir(it).unwrap());
    write(&partition, "part-0.csv", "n\n1\n");
    assert!(load(&cluster, &[mapping, partition.to_str().unwrap()], 1).contains("deleted or unfinished"));
    with("_SUCCESS", 0);
    with("_year=2020/part-1.csv", 0);
}

#[test]
fn a_file_is_known_by_its_start_whatever_its_name_says() {
    let (cluster, folder) = (Cluster::start(1), tempfile::tempdir().unwrap());
    let turtle = "# Genes\n@prefix : <urn:> . :a :p 1 .";
    write(folder.path(), "a.owl", turtle);
    write(folder.path(), "b.owl", r#" {"@id": "urn:b", "urn:p": 1}"#);
    write(
        folder.path(),
        "catalog-v001.xml",
        "<catalog xmlns='urn:oasis:names:tc:entity:xmlns:xml:catalog'/>",
    );
    assert!(load(&cluster, &[folder.path().to_str().unwrap()], 0).contains("catalog-v001.xml is not loaded"));

    let triple = "<urn:s> <urn:p> <urn:o> .\n";
    let (mut archive, mut header) = (tar::Builder::new(Vec::new()), tar::Header::new_gnu());
    header.set_size(triple.len() as u64);
    archive.append_data(&mut header, "part.nt", triple.as_bytes()).unwrap();
    let gzip = |bytes: &[u8]| {
        let mut encoder = flate2::write::GzEncoder::new(Vec::new(), Default::default());
        encoder.write_all(bytes).and_then(|()| encoder.finish()).unwrap()
    };
    let (archive, packed) = (gzip(&archive.into_inner().unwrap()), gzip(triple.as_bytes()));
    let trix = "<TriX xmlns='http://www.w3.org/2004/03/trix/trix-1/'><graph><triple/></graph></TriX>";
    for (name, bytes, cause) in [
        ("genes.nt.tar.gz", archive.clone(), "tar -xf"),
        ("genes.nt.gz", archive, "tar -xf"),
        ("twice.nt.gz", gzip(&packed), "compressed twice"),
        ("padded.nt.gz", [packed, vec![0; 1024]].concat(), "such as zeros"),
        ("trix.xml", trix.into(), "TriX"),
        ("turtle.rdf", turtle.into(), "this is Turtle, not RDF/XML"),
        ("xml.nt", "<?xml version='1.0'?>\n<rdf:RDF/>".into(), "--format rdf"),
        ("json.ttl", "{\n  \"@context\": {}}".into(), "this is JSON-LD"),
    ] {
        let said = load(&cluster, &["--lenient", &write(cluster.dir(), name, bytes)], 1);
        assert!(said.contains(cause), "{said}");
    }
    assert_eq!(subjects(&cluster), ["<urn:a>", "<urn:b>"]);

    let shapes = format!("<http://rdf4j.org/schema/rdf4j#SHACLShapeGraph> {{ {triple} }}");
    let output = cluster.hexad(&["load", &write(cluster.dir(), "shapes.trig", shapes)]);
    assert!(
        output.status.success() && String::from_utf8_lossy(&output.stderr).contains("special graph of RDF4J")
    );
}
