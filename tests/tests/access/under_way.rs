//! Rights end for a request that has begun, and for what a token has made.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;

use hexad_tests::{Cluster, hexad, preloadable, wait_until};

use crate::revocations::run;
use crate::{ANYTHING, INSERT, create, first_token, locked, try_up, with};

/// Sends a request's head, and waits until it has been let in. The result sends the body, and gives the status.
fn begin(
    cluster: &Cluster,
    token: &str,
    target: &str,
    media_type: &str,
    body: &'static str,
) -> impl FnOnce() -> u16 + use<> {
    let mut socket = TcpStream::connect(cluster.url(1).trim_start_matches("http://")).unwrap();
    let headers = format!(
        "Authorization: Bearer {token}\r\nContent-Type: application/{media_type}\r\nExpect: 100-continue"
    );
    write!(
        socket,
        "{target} HTTP/1.1\r\nHost: localhost\r\n{headers}\r\nContent-Length: {}\r\n\r\n",
        body.len()
    )
    .unwrap();
    let lines = BufReader::new(socket.try_clone().unwrap()).lines().map(Result::unwrap);
    let mut statuses = lines.filter_map(|line| line.strip_prefix("HTTP/1.1 ")?[..3].parse().ok());
    assert_eq!(statuses.next(), Some(100));
    move || {
        socket.write_all(body.as_bytes()).unwrap();
        statuses.next().unwrap()
    }
}

/// The statuses of requests whose bodies come after `end` has ended the token's rights.
fn statuses_across(cluster: &Cluster, token: &str, end: impl FnOnce()) -> [u16; 3] {
    let requests = [
        ("PUT /store?default", "n-triples", "<urn:s> <urn:p> <urn:o> ."),
        ("POST /sparql", "sparql-update", INSERT),
        ("POST /sparql", "sparql-query", ANYTHING),
    ];
    let begun = requests.map(|(target, media_type, body)| begin(cluster, token, target, media_type, body));
    end();
    wait_until("it is refused", || with(token, cluster.query_request(1, ANYTHING)).send().status == 401);
    begun.map(|finish| finish())
}

#[test]
fn a_request_ends_with_the_rights_of_its_token() {
    let (builder, admin) = locked();
    let cluster = builder.start();
    let (leaked, (hash, new_admin)) = (create(&cluster, &admin, "leaked", "write"), first_token());
    let revoke = || drop(run(&cluster, &["token", "revoke", "leaked", "--token", &admin]));
    assert_eq!(statuses_across(&cluster, &leaked, revoke), [403; 3]);

    let brief =
        run(&cluster, &["token", "create", "brief", "--role=write", "--expires=5s", "--token", &admin]);
    assert_eq!(statuses_across(&cluster, &brief, || ()), [403; 3]);

    cluster.terminate(3);
    wait_until("the others go on", || with(&admin, cluster.query_request(1, ANYTHING)).send().is_ok());
    let flags =
        ["--only=3", &format!("--set=http.admin_token_sha256='{hash}'"), "--set=http.access_version=1"];
    assert_eq!(statuses_across(&cluster, &admin, || try_up(&cluster, &flags).unwrap()), [503; 3]);
    assert_eq!(with(&new_admin, cluster.query_request(1, ANYTHING)).send().ok().json()["boolean"], false);
}

#[test]
fn a_token_does_not_outlive_the_one_that_made_it() {
    let (builder, admin) = locked();
    let cluster = builder.nodes(1).start();
    let deputy =
        run(&cluster, &["token", "create", "deputy", "--role=admin", "--expires=1h", "--token", &admin]);
    let make = |path: &str| with(&deputy, cluster.request(1, "POST", path)).send().status;
    assert_eq!(make("/admin/limited-tokens/heir?role=admin&expires=2h"), 403);
    assert_eq!(make("/admin/tokens/heir?role=admin"), 201);
    let listed = with(&admin, cluster.request(1, "GET", "/admin/tokens")).send().json();
    assert_eq!(listed[0]["expires"], listed[1]["expires"]);
}

const AN_HOUR_BEHIND: &str = "
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec -= 3600;
    return result;
}";

#[test]
fn a_node_whose_clock_is_behind_refuses_an_expired_token() {
    let (builder, admin) = locked();
    let cluster = builder.start();
    let brief =
        run(&cluster, &["token", "create", "brief", "--role=write", "--expires=1ms", "--token", &admin]);
    cluster.kill(3);
    let mut up = hexad();
    up.args(["cluster", "up", &format!("--owner={}", std::process::id()), "--dir"]).arg(cluster.dir());
    assert!(
        up.env("LD_PRELOAD", preloadable(cluster.dir(), AN_HOUR_BEHIND)).output().unwrap().status.success()
    );
    wait_until("it is refused", || with(&brief, cluster.query_request(3, ANYTHING)).send().status == 401);
}

#[test]
fn an_update_reads_nothing_that_was_written_after_its_token_was_revoked() {
    let (builder, admin) = locked();
    let cluster = builder.nodes(1).start();
    let leaked = create(&cluster, &admin, "leaked", "write");
    // What they read would get each a 400, before any commit.
    let begun = [
        ("POST /sparql", "sparql-update", "CREATE GRAPH <urn:new>"),
        ("PUT /store?graph=urn:new", "n-triples", "# none"),
    ]
    .map(|(target, media_type, body)| begin(&cluster, &leaked, target, media_type, body));
    run(&cluster, &["token", "revoke", "leaked", "--token", &admin]);
    let insert = "INSERT DATA { GRAPH <urn:new> { <urn:s> <urn:p> 1 } }";
    with(&admin, cluster.update_request(1, insert)).send().ok();
    assert_eq!(begun.map(|finish| finish()), [403; 2]);
}

/// Polls until the token is unknown, and gives all that was sent, even of streams that broke.
fn mirror(url: &str, token: &str, after: u64) -> Vec<u8> {
    let mut received = Vec::new();
    loop {
        let mut socket = TcpStream::connect(url.trim_start_matches("http://")).unwrap();
        let headers = format!("Host: localhost\r\nAuthorization: Bearer {token}\r\nConnection: close");
        write!(socket, "GET /changes?after={after}&stream=true HTTP/1.1\r\n{headers}\r\n\r\n").unwrap();
        let start = received.len();
        _ = socket.read_to_end(&mut received);
        if received[start..].starts_with(b"HTTP/1.1 401") {
            return received;
        }
    }
}

#[test]
fn a_streamed_patch_has_nothing_that_was_written_after_its_token_was_revoked() {
    let (builder, admin) = locked();
    let cluster = builder.start();
    // Each pause is likely to catch a request between its token's check and its snapshot.
    for (paused, other) in [(1, 2), (2, 3), (3, 1)] {
        let name = format!("mirror{paused}");
        let token = create(&cluster, &admin, &name, "read");
        let update = |text: &str| with(&admin, cluster.update_request(other, text)).send().ok().commit();
        let after = update(&format!("INSERT DATA {{ <urn:a> <urn:b> {paused} }}"));
        let secrets = (0..2000).map(|it| format!("<urn:p{it}> <urn:has> 'secret {paused:060}' . "));
        let received = std::thread::scope(|scope| {
            let mirrors = [(); 8].map(|()| scope.spawn(|| mirror(cluster.url(paused), &token, after)));
            std::thread::sleep(std::time::Duration::from_millis(300));
            cluster.pause(paused);
            wait_until("the others answer", || {
                with(&admin, cluster.query_request(other, ANYTHING)).send().is_ok()
            });
            with(&admin, cluster.request(other, "DELETE", &format!("/admin/tokens/{name}"))).send().ok();
            update(&format!("INSERT DATA {{ {} }}", String::from_iter(secrets)));
            cluster.resume(paused);
            mirrors.map(|it| it.join().unwrap()).concat()
        });
        assert!(!String::from_utf8_lossy(&received).contains("secret"));
    }
}

#[test]
fn a_long_answer_breaks_off_once_its_token_is_revoked() {
    let (builder, admin) = locked();
    let cluster = builder.nodes(1).start();
    let triples = String::from_iter((0..700).map(|it| format!("<urn:s{it}> <urn:p> '{it:0100}' . ")));
    with(&admin, cluster.update_request(1, &format!("INSERT DATA {{ {triples} }}"))).send().ok();
    // Its answer has 100 MB, and the sockets' buffers hold a few.
    let query = "SELECT+?o+?z+%7B+?s+?p+?o.+?x+?y+?z+%7D&order=any&format=csv";
    for streams in [true, false] {
        let token = create(&cluster, &admin, "leaked", "read");
        let mut socket = TcpStream::connect(cluster.url(1).trim_start_matches("http://")).unwrap();
        let headers = format!("Host: localhost\r\nAuthorization: Bearer {token}\r\nConnection: close");
        write!(socket, "GET /sparql?query={query}&stream={streams} HTTP/1.1\r\n{headers}\r\n\r\n").unwrap();
        let (mut start, mut rest) = ([0; 12], Vec::new());
        socket.read_exact(&mut start).unwrap();
        assert_eq!(&start, b"HTTP/1.1 200");
        run(&cluster, &["token", "revoke", "leaked", "--token", &admin]);
        _ = socket.read_to_end(&mut rest);
        assert!(rest.len() < 40 << 20, "stream={streams}: {} bytes", rest.len());
        assert_eq!(String::from_utf8_lossy(&rest).contains("revoked"), streams);
    }
}
