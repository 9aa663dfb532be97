//! SPARQL's `LOAD` reads from allowed places, and from nowhere else.

use std::io::Write;
use std::time::{Duration, Instant};

use hexad_tests::{Cluster, Visit, wait_until, web_server};

/// Serves one document, and redirects that lead to it from inside and outside `/data`.
fn web_site() -> String {
    web_server(|Visit { path, mut socket, .. }| {
        let reply = match path.as_str() {
            "/data/moved" => "302 Found\r\nLocation: /data/here\r\n\r\n",
            "/data/escape" => "302 Found\r\nLocation: /private\r\n\r\n",
            _ => {
                "200 OK\r\nContent-Type: text/turtle\r\nContent-Length: 26\r\n\r\n<urn:s> <urn:from> 'web' ."
            }
        };
        write!(socket, "HTTP/1.0 {reply}").unwrap();
    })
}

#[test]
fn load_takes_allowed_documents_whole_or_not_at_all() {
    let (folder, web) = (tempfile::tempdir().unwrap(), web_site());
    let (root, data) = (folder.path(), folder.path().join("data"));
    std::fs::create_dir(&data).unwrap();
    std::fs::write(data.join("good.ttl"), "[] <urn:from> 'file' .").unwrap();
    std::fs::write(data.join("bad.ttl"), "<urn:s> <urn:from> 'bad' . oops").unwrap();
    let compressed = zstd::encode_all(&b"[] <urn:from> 'file' ."[..], 1).unwrap();
    std::fs::write(data.join("good.ttl.zst"), compressed).unwrap();
    std::fs::write(data.join("empty.ttl.gz"), "").unwrap();
    std::fs::write(root.join("secret.ttl"), "<urn:s> <urn:from> 'secret' .").unwrap();
    std::os::unix::fs::symlink(root.join("secret.ttl"), data.join("link.ttl")).unwrap();
    let data = format!("file://{}", data.display());
    let cluster =
        Cluster::builder().nodes(1).set("http.load_from", &format!("['{data}', '{web}/data']")).start();

    for (source, status) in [
        (format!("{data}/../secret.ttl"), 403),
        (format!("{data}/link.ttl"), 403),
        (format!("{web}/private"), 403),
        (format!("{web}/data/escape"), 400),
        (format!("{data}/bad.ttl"), 400),
        (format!("{data}/empty.ttl.gz"), 400),
        (format!("{data}/missing.ttl"), 400),
    ] {
        let update = format!("INSERT DATA {{ <urn:s> <urn:from> 'refused' }} ; LOAD <{source}>");
        assert_eq!(cluster.update_request(1, &update).send().status, status, "{source}");
        cluster.update(1, &format!("LOAD SILENT <{source}>")).ok();
    }
    cluster
        .update(
            1,
            &format!(
                "LOAD <{data}/good.ttl> ; LOAD <{data}/good.ttl.zst> ; LOAD <{data}/good.ttl> ; LOAD <{web}/data/moved> INTO GRAPH <urn:g>"
            ),
        )
        .ok();
    let rows =
        cluster.select(1, "SELECT ?o { { ?s ?p ?o } UNION { GRAPH <urn:g> { ?s ?p ?o } } } ORDER BY ?o");
    assert_eq!(rows.concat(), ["\"file\"", "\"file\"", "\"file\"", "\"web\""]);
}

#[test]
fn a_document_that_has_moved_takes_its_base_and_its_syntax_from_its_new_place() {
    let web = web_server(|Visit { path, mut socket, .. }| {
        let reply = match path.as_str() {
            "/v2/genes.ttl" => "200 OK\r\nContent-Length: 20\r\n\r\n<#brca1> <urn:p> 1 .",
            _ => "302 Found\r\nLocation: /v2/genes.ttl\r\n\r\n",
        };
        write!(socket, "HTTP/1.0 {reply}").unwrap();
    });
    let cluster = Cluster::builder().nodes(1).set("http.load_from", &format!("['{web}']")).start();
    for name in ["latest.ttl", "latest"] {
        cluster.update(1, &format!("CLEAR ALL ; LOAD <{web}/{name}>")).ok();
        assert_eq!(
            cluster.select(1, "SELECT ?s { ?s ?p ?o }").concat(),
            [format!("<{web}/v2/genes.ttl#brca1>")]
        );
    }
}

#[test]
fn a_document_may_move_to_a_url_with_characters_that_an_iri_must_escape() {
    let web = web_server(|Visit { path, mut socket, .. }| {
        let reply = match path.as_str() {
            "/latest" => "302 Found\r\nLocation: /v[2]/genes.ttl?fields=a|b\r\n\r\n",
            _ => "200 OK\r\nContent-Length: 20\r\n\r\n<#brca1> <urn:p> 1 .",
        };
        write!(socket, "HTTP/1.0 {reply}").unwrap();
    });
    let cluster = Cluster::builder().nodes(1).set("http.load_from", &format!("['{web}']")).start();
    cluster.update(1, &format!("LOAD <{web}/latest>")).ok();
    assert_eq!(
        cluster.select(1, "SELECT ?s { ?s ?p ?o }").concat(),
        [format!("<{web}/v%5B2%5D/genes.ttl?fields=a%7Cb#brca1>")]
    );
}

#[test]
fn the_documents_of_one_request_share_its_memory() {
    let folder = tempfile::tempdir().unwrap();
    let triples: String = (0..900).map(|n| format!("<urn:s{n}> <urn:p> <urn:o> .\n")).collect();
    std::fs::write(folder.path().join("small.nt"), triples).unwrap();
    let data = format!("file://{}", folder.path().display());
    let cluster =
        Cluster::builder().nodes(1).memory("128MiB").set("http.load_from", &format!("['{data}']")).start();

    let loads = |count| format!("LOAD <{data}/small.nt> ; ").repeat(count);
    let status = cluster.update(1, &loads(1500)).status;
    assert!(cluster.peak_mib(1) < 128, "{} MiB", cluster.peak_mib(1));
    assert_eq!(status, 422);
    cluster.update(1, &loads(20)).ok();
}

#[test]
fn downloaded_xml_is_read_in_the_charset_that_its_server_declares() {
    let web = web_server(|Visit { mut socket, .. }| {
        let head = "HTTP/1.0 200 OK\r\nContent-Type: application/rdf+xml; charset=ISO-8859-1\r\n\r\n";
        // The two bytes of this letter in UTF-8 are two letters in Latin-1.
        let body = "<r:Description xmlns:r='http://www.w3.org/1999/02/22-rdf-syntax-ns#' r:value='é'/>";
        write!(socket, "{head}{body}").unwrap();
    });
    let cluster = Cluster::builder().nodes(1).set("http.load_from", &format!("['{web}']")).start();
    cluster.update(1, &format!("LOAD <{web}/genes.rdf> ; LOAD <{web}/genes>")).ok();
    assert_eq!(cluster.select(1, "SELECT ?o { ?s ?p ?o }").concat(), ["\"Ã©\""; 2]);
}

#[test]
fn a_compressed_download_keeps_its_charset_and_cannot_be_empty() {
    let web = web_server(|Visit { path, mut socket, .. }| {
        let xml = "<r:Description xmlns:r='http://www.w3.org/1999/02/22-rdf-syntax-ns#' r:value='é'/>";
        let (content_type, body) = match path.as_str() {
            "/xml" => ("application/rdf+xml; charset=ISO-8859-1", xml),
            _ => ("Text/Plain", "<urn:s> <urn:p> 'turtle' ."),
        };
        let body =
            if path == "/empty.ttl" { Vec::new() } else { zstd::encode_all(body.as_bytes(), 1).unwrap() };
        let head = format!(
            "Content-Type: {content_type}\r\nContent-Encoding: zstd\r\nContent-Length: {}",
            body.len()
        );
        write!(socket, "HTTP/1.0 200 OK\r\n{head}\r\n\r\n").unwrap();
        socket.write_all(&body).unwrap();
    });
    let cluster = Cluster::builder().nodes(1).set("http.load_from", &format!("['{web}']")).start();
    cluster.update(1, &format!("LOAD <{web}/xml> ; LOAD <{web}/whole.ttl>")).ok();
    assert_eq!(cluster.update(1, &format!("CLEAR ALL ; LOAD <{web}/empty.ttl>")).status, 400);
    assert_eq!(cluster.select(1, "SELECT ?o { ?s ?p ?o } ORDER BY ?o").concat(), ["\"turtle\"", "\"Ã©\""]);
}

#[test]
fn a_response_is_loaded_only_if_it_is_known_to_be_whole() {
    let triple = "<urn:s> <urn:p> <urn:o> .\n";
    let xml = "<r:RDF xmlns:r='http://www.w3.org/1999/02/22-rdf-syntax-ns#'><r:Description r:value='1'/>";
    let json = r#"[{"@id": "urn:s", "urn:p": 1}"#;
    let chunk = format!("Transfer-Encoding: chunked\r\n\r\n1a\r\n{triple}\r\n");
    let replies = [
        ("nt", format!("Content-Length: 26\r\n\r\n{triple}"), 204),
        ("nt", format!("{chunk}0\r\n\r\n"), 204),
        ("rdf", format!("\r\n{xml}</r:RDF>"), 204),
        ("jsonld", format!("\r\n{json}]"), 204),
        ("nt", format!("\r\n{triple}"), 400),
        ("ttl", "\r\n".to_owned(), 400),
        ("nt", format!("Content-Length: 52\r\n\r\n{triple}"), 400),
        ("nt", format!("Transfer-Encoding: identity\r\nContent-Length: 52\r\n\r\n{triple}"), 400),
        ("nt", format!("Transfer-Encoding: chunked\r\nTransfer-Encoding: é\r\n\r\n{triple}"), 400),
        ("nt", format!("Content-Range: bytes 0-25/26\r\nContent-Length: 26\r\n\r\n{triple}"), 204),
        ("nt", format!("Content-Range: bytes 0-25/52\r\nContent-Length: 26\r\n\r\n{triple}"), 400),
        ("nt", format!("Content-Range: bytes 0-25/*\r\nContent-Length: 26\r\n\r\n{triple}"), 400),
        ("nt", format!("Content-Range: bytes 26-51/*\r\nContent-Length: 26\r\n\r\n{triple}"), 400),
        ("nt", format!("X-SQL-State: S1TAT\r\nContent-Length: 26\r\n\r\n{triple}"), 400),
        ("nt", format!("X-SPARQL-MaxRows: 1\r\nContent-Length: 26\r\n\r\n{triple}"), 400),
        ("nt", chunk, 400),
        ("rdf", format!("\r\n{xml}"), 400),
        ("rdf", "\r\n<?xml version='1.0'?>\n".to_owned(), 400),
        ("jsonld", format!("\r\n{json}"), 400),
        ("jsonld", "\r\n\n".to_owned(), 400),
    ];
    let mut served = replies.clone().into_iter();
    let web = web_server(move |Visit { mut socket, .. }| {
        write!(socket, "HTTP/1.1 200 OK\r\nConnection: close\r\n{}", served.next().unwrap().1).unwrap();
    });
    let cluster = Cluster::builder().nodes(1).set("http.load_from", &format!("['{web}']")).start();
    for (extension, reply, status) in replies {
        assert_eq!(
            cluster.update(1, &format!("CLEAR ALL ; LOAD <{web}/a.{extension}>")).status,
            status,
            "{reply}"
        );
        assert_eq!(cluster.select(1, "SELECT * { ?s ?p ?o }").len(), 1, "{reply}");
    }
}

#[test]
fn a_compressed_response_that_is_cut_between_two_members_is_not_loaded() {
    let member = zstd::encode_all(&b"<urn:s> <urn:p> <urn:o> .\n"[..], 1).unwrap();
    let web = web_server(move |Visit { mut socket, .. }| {
        socket.write_all(&[b"HTTP/1.0 200 OK\r\n\r\n", &member[..]].concat()).unwrap();
    });
    let cluster = Cluster::builder().nodes(1).set("http.load_from", &format!("['{web}']")).start();
    assert_eq!(cluster.update(1, &format!("LOAD <{web}/a.nt.zst>")).status, 400);
}

#[test]
fn a_file_that_changes_while_load_reads_it_is_refused() {
    let folder = tempfile::tempdir().unwrap();
    let place = format!("file://{}/", folder.path().canonicalize().unwrap().display());
    let cluster = Cluster::builder().nodes(1).set("http.load_from", &format!("['{place}']")).start();
    let mut file = std::fs::File::create(folder.path().join("a.nt")).unwrap();
    file.write_all("# padding\n".repeat(100_000).as_bytes()).unwrap();
    let load = || cluster.update(1, &format!("LOAD <{place}a.nt>"));
    std::thread::scope(|scope| {
        let loading = scope.spawn(|| {
            wait_until("a change falls within a read", || {
                load().text().contains("changed while it was read")
            });
        });
        while !loading.is_finished() {
            file.set_modified(std::time::SystemTime::now()).unwrap();
            std::thread::yield_now();
        }
    });
    load().ok();
}

#[test]
fn a_file_replaces_a_graph_only_a_second_after_its_last_write() {
    let folder = tempfile::tempdir().unwrap();
    let place = format!("file://{}/", folder.path().canonicalize().unwrap().display());
    let cluster = Cluster::builder().nodes(1).set("http.load_from", &format!("['{place}']")).start();
    cluster.update(1, "INSERT DATA { <urn:s> <urn:p> 1, 2 }").ok();
    let mut file = std::fs::File::create(folder.path().join("a.nt")).unwrap();
    let replace = || cluster.update(1, &format!("CLEAR ALL ; LOAD <{place}a.nt>"));
    let mut write = || {
        let began = Instant::now();
        file.write_all(b"<urn:s> <urn:p> <urn:o> .\n").unwrap();
        began
    };
    let mut writes = vec![write()];
    let reply = std::thread::scope(|scope| {
        let loading = scope.spawn(replace);
        while !loading.is_finished() {
            std::thread::sleep(Duration::from_millis(100));
            writes.push(write());
        }
        loading.join().unwrap()
    });
    // A busy machine may have held the writer up for so long that it seemed to have finished.
    writes.push(Instant::now());
    if writes.windows(3).all(|times| times[2] - times[0] < Duration::from_millis(900)) {
        assert!(reply.text().contains("changed while it was read"), "{}", reply.status);
        assert_eq!(cluster.select(1, "SELECT * { ?s ?p ?o }").len(), 2);
    }
    replace().ok();
    assert_eq!(cluster.select(1, "SELECT * { ?s ?p ?o }").len(), 1);
}

#[test]
fn silent_does_not_excuse_the_timeout_of_the_update_itself() {
    let mut unanswered = Vec::new();
    let web = web_server(move |Visit { socket, .. }| unanswered.push(socket));
    let cluster = Cluster::builder().nodes(1).set("http.load_from", &format!("['{web}']")).start();
    cluster.update(1, "INSERT DATA { <urn:s> <urn:p> 1 }").ok();
    let update = format!("CLEAR ALL ; LOAD SILENT <{web}/slow.nt>");
    let request = cluster.request(1, "POST", "/sparql?timeout=0.5");
    assert_eq!(request.body("application/sparql-update", update).send().status, 504);
    // This commits after whatever that has sent to the log.
    cluster.update(1, "INSERT DATA { <urn:s> <urn:p> 2 }").ok();
    assert_eq!(cluster.select(1, "SELECT * { ?s ?p ?o }").len(), 2);
}

#[test]
fn a_write_that_waits_for_a_document_is_listed_and_can_be_cancelled() {
    let mut unanswered = Vec::new();
    let web = web_server(move |Visit { socket, .. }| unanswered.push(socket));
    let cluster = Cluster::builder().nodes(1).set("http.load_from", &format!("['{web}']")).start();
    let document = format!(r#"{{"@context": "{web}/context"}}"#);
    for request in [
        cluster.update_request(1, &format!("LOAD <{web}/slow.nt>")),
        cluster.request(1, "PUT", "/store?default").body("application/ld+json", document),
    ] {
        let sending = std::thread::spawn(move || request.send());
        let mut id = None;
        wait_until("the write is listed", || {
            let page = cluster.request(1, "GET", "/admin/cluster").send().json();
            id = page["nodes"][0]["report"]["requests"][0]["id"].as_str().map(String::from);
            id.is_some() || sending.is_finished()
        });
        cluster.request(1, "DELETE", &format!("/admin/nodes/1/requests/{}", id.unwrap())).send().ok();
        assert!(sending.join().unwrap().text().contains("cancelled"));
    }
}

#[test]
fn a_compressed_document_that_is_empty_replaces_nothing() {
    let empty = zstd::encode_all(&b""[..], 1).unwrap();
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join("empty.ttl.zst"), &empty).unwrap();
    let place = format!("file://{}", folder.path().display());
    let cluster = Cluster::builder().nodes(1).set("http.load_from", &format!("['{place}']")).start();
    cluster.update(1, &format!("INSERT DATA {{ <urn:s> <urn:p> 1 }} ; LOAD <{place}/empty.ttl.zst>")).ok();
    assert_eq!(cluster.update(1, &format!("CLEAR ALL ; LOAD <{place}/empty.ttl.zst>")).status, 400);
    let put = cluster.request(1, "PUT", "/store?default").body("text/turtle", empty);
    assert_eq!(put.send().status, 400);
    assert_eq!(cluster.select(1, "SELECT (COUNT(*) AS ?n) { ?s ?p ?o }"), [["1"]]);
}

#[test]
fn an_empty_file_replaces_nothing() {
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join("empty.nt"), "").unwrap();
    let place = format!("file://{}", folder.path().display());
    let cluster = Cluster::builder().nodes(1).set("http.load_from", &format!("['{place}']")).start();
    cluster.update(1, &format!("INSERT DATA {{ <urn:s> <urn:p> 1 }} ; LOAD <{place}/empty.nt>")).ok();
    assert_eq!(cluster.update(1, &format!("CLEAR ALL ; LOAD <{place}/empty.nt>")).status, 400);
    std::fs::write(folder.path().join("comment.nt"), "# Release 7\n").unwrap();
    assert_eq!(cluster.update(1, &format!("CLEAR ALL ; LOAD <{place}/comment.nt>")).status, 400);
    assert_eq!(cluster.select(1, "SELECT (COUNT(*) AS ?n) { ?s ?p ?o }"), [["1"]]);
}

#[test]
fn the_sender_of_json_ld_learns_which_keys_were_dropped() {
    let folder = tempfile::tempdir().unwrap();
    let json = r#"{"@id": "urn:s", "urn:p": 1, "consent": "withdrawn", "é,\n": 2}"#;
    std::fs::write(folder.path().join("donor.jsonld"), json).unwrap();
    let place = format!("file://{}", folder.path().display());
    let cluster = Cluster::builder().nodes(1).set("http.load_from", &format!("['{place}']")).start();
    let send = |method, json: &str| {
        cluster.request(1, method, "/store?graph=urn:g").body("application/ld+json", json).send()
    };
    let load = format!("LOAD <{place}/donor.jsonld>");
    for reply in [send("PUT", json), send("POST", json), cluster.update(1, &load)] {
        assert_eq!(reply.ok().header("Hexad-Unmapped-Keys"), Some("consent, %C3%A9%2C%0A"));
    }
    assert!(String::from_utf8(cluster.hexad(&["update", &load]).stderr).unwrap().contains("consent"));
    assert_eq!(send("PUT", r#"{"urn:p": 1}"#).ok().header("Hexad-Unmapped-Keys"), None);
}

#[test]
fn a_file_without_triples_is_loaded_by_an_update_that_removes_none() {
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join("today.ttl"), "@prefix : <urn:> .").unwrap();
    let place = format!("file://{}", folder.path().display());
    let cluster = Cluster::builder().nodes(1).set("http.load_from", &format!("['{place}']")).start();
    for (rest, status) in [
        ("INSERT { <urn:run> <urn:at> ?t } WHERE { BIND(NOW() AS ?t) }", 204),
        ("ADD DEFAULT TO <urn:all>", 204),
        ("COPY DEFAULT TO <urn:all>", 400),
        ("DELETE WHERE { ?s ?p ?o }", 400),
    ] {
        assert_eq!(cluster.update(1, &format!("LOAD <{place}/today.ttl> ; {rest}")).status, status, "{rest}");
    }
}
