//! Data as it is published: folders, JSON-LD and its contexts, invalid statements, and formats that cannot be read.

use std::io::Write;
use std::path::Path;

use hexad_tests::{Cluster, Visit, web_server};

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
