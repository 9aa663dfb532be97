//! A secret goes to its own endpoint, and into no error.

use std::io::Write;
use std::sync::mpsc::channel;

use hexad_tests::{Cluster, Visit, hexad, web_server};

use super::NO_SOLUTION;

fn authorization(head: &[String]) -> String {
    head.iter().find_map(|line| line.strip_prefix("authorization: ")).unwrap_or_default().to_owned()
}

fn node_with(endpoints: &[String], credentials: &str) -> Cluster {
    let builder = Cluster::builder().nodes(1).set("http.services", &format!("{endpoints:?}"));
    builder.set("http.service_credentials", credentials).start()
}

#[test]
fn an_endpoint_with_a_dataset_gets_the_credentials_of_its_own_entry() {
    let (headers, received) = channel();
    let web = web_server(move |Visit { head, mut socket, .. }| {
        headers.send(authorization(&head)).unwrap();
        write!(socket, "{NO_SOLUTION}").unwrap();
    });
    let (all, public) = (format!("{web}/a"), format!("{web}/a?default-graph-uri=urn:public"));
    let credentials = format!("{{ '{all}' = {{ token = 'staff' }}, '{public}' = {{ token = 'guest' }} }}");
    let cluster = node_with(&[all.clone(), public.clone()], &credentials);
    for (endpoint, expected) in [(public, "Bearer guest"), (all, "Bearer staff")] {
        cluster.query(1, &format!("ASK {{ SERVICE <{endpoint}> {{ ?s ?p ?o }} }}")).ok();
        assert_eq!(received.recv().unwrap(), expected);
    }
}

#[test]
fn an_error_does_not_quote_an_endpoint_that_repeats_its_credentials() {
    let web = web_server(|Visit { head, mut socket, path, .. }| {
        let (sent, json) = (authorization(&head), "200 OK\r\nContent-Type: application/sparql-results+json");
        let reply = match path.as_str() {
            "/body" => format!("401 No\r\n\r\n{sent} has expired"),
            "/place" => format!("302 Found\r\nLocation: /sign-in?as={sent}\r\n\r\n"),
            "/coding" => format!("{json}\r\nContent-Encoding: {sent}\r\n\r\n"),
            _ => format!("{json}\r\n\r\n\"{sent}\""),
        };
        write!(socket, "HTTP/1.0 {reply}").unwrap();
    });
    let endpoints = ["body", "place", "coding", "answer"].map(|path| format!("{web}/{path}"));
    let entries = endpoints.each_ref().map(|url| format!("'{url}' = {{ token = 'sesame' }}"));
    let cluster = node_with(&endpoints, &format!("{{ {} }}", entries.join(", ")));
    for endpoint in endpoints {
        let reply = cluster.query(1, &format!("ASK {{ SERVICE <{endpoint}> {{ ?s ?p ?o }} }}"));
        assert!(reply.status == 400 && !reply.text().contains("sesame"), "{}", reply.text());
    }
    assert!(!cluster.log(1).contains("sesame"));
}

#[test]
fn a_password_answers_a_challenge_for_digest() {
    let web = web_server(|Visit { head, mut socket, .. }| {
        // The MD5 of `MD5(ann:SPARQL:sesame):7:MD5(POST:/sparql-auth)`.
        let reply = match authorization(&head) {
            sent if sent.contains("2c4486a6da0475a5439bfb3f2ffd49c9") => NO_SOLUTION,
            // As Virtuoso does, it tells only a stranger how to sign in.
            sent if !sent.is_empty() => "HTTP/1.0 401 No\r\n\r\n",
            _ => "HTTP/1.0 401 No\r\nWWW-Authenticate: Digest realm=\"SPARQL\", nonce=\"7\"\r\n\r\n",
        };
        write!(socket, "{reply}").unwrap();
    });
    let endpoint = format!("{web}/sparql-auth");
    let credentials = format!("{{ '{endpoint}' = {{ user = 'ann', password = 'sesame' }} }}");
    let cluster = node_with(std::slice::from_ref(&endpoint), &credentials);
    cluster.query(1, &format!("ASK {{ SERVICE <{endpoint}> {{ ?s ?p ?o }} }}")).ok();
}

#[test]
fn a_mistake_in_the_settings_does_not_show_a_password() {
    let folder = tempfile::tempdir().unwrap();
    let (file, data) = (folder.path().join("cluster.toml"), folder.path().join("data"));
    let in_file = |credentials: &str| {
        let machines = "[[machines]]\nzone = 'a'\nhost = '127.0.0.1'";
        std::fs::write(
            &file,
            format!("cluster = 'c'\n[http]\nservice_credentials = {credentials}\n{machines}"),
        )
        .unwrap();
        hexad().args(["node", "--id=1", "--dir"]).arg(&data).arg("--config").arg(&file).output().unwrap()
    };
    let as_flag = |credentials: &str| {
        let flag = format!("--set=http.service_credentials={credentials}");
        hexad().args(["cluster", "up", &flag, "--dir"]).arg(&data).output().unwrap()
    };
    for credentials in [
        r#"{ "http://h/" = { user = "ann", password = "sesame\q" } }"#,
        r#"{ "http://h/" = { user = "ann", password = sesame } }"#,
        r#""ann:sesame""#,
        r#"{ "http://h/a" = { token = "sesame" }, "http://h/a/" = { token = "other" } }"#,
    ] {
        for output in [in_file(credentials), as_flag(credentials)] {
            let said = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
            assert!(!output.status.success() && !said.contains("sesame"), "{said}");
            assert!(said.contains("line 3, column") || said.contains("service_credentials"), "{said}");
        }
    }
}
