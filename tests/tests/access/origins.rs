//! A web page from another origin gets nothing run without a token, unless it is in `http.allowed_origins`.

use hexad_tests::{Cluster, Reply};

use crate::{locked, try_up, with};

const ASK: &str = "/sparql?query=ASK%7B%7D";
const ALLOW: &str = "Access-Control-Allow-Origin";
const STRANGER: &str = "https://stranger.example";
/// What a browser adds to a script's request, to what a page embeds, and to a window that it opens.
const PAGES: [&[(&str, &str)]; 7] = [
    &[("Origin", STRANGER)],
    &[("Origin", "null")],
    &[("Origin", "http://127.0.0.1:1")],
    &[("Sec-Fetch-Site", "cross-site"), ("Sec-Fetch-Dest", "empty")],
    &[("Sec-Fetch-Site", "cross-site"), ("Sec-Fetch-Dest", "script")],
    &[("Sec-Fetch-Site", "same-site"), ("Sec-Fetch-Dest", "iframe")],
    &[("Sec-Fetch-Site", "cross-site"), ("Sec-Fetch-Dest", "document")],
];

fn get(cluster: &Cluster, path: &str, headers: &[(&str, &str)]) -> Reply {
    headers.iter().fold(cluster.request(1, "GET", path), |it, (name, value)| it.header(name, value)).send()
}

fn preflight(cluster: &Cluster) -> Reply {
    let request = cluster.request(1, "OPTIONS", "/sparql").header("Origin", STRANGER);
    request.header("Access-Control-Request-Method", "POST").send()
}

#[test]
fn by_default_no_page_reads_a_cluster_without_tokens() {
    let cluster = Cluster::start(1);
    for path in [ASK, "/sparql", "/store?default", "/.well-known/void", "/metrics", "/admin/cluster"] {
        for headers in PAGES {
            let reply = get(&cluster, path, headers);
            assert_eq!((reply.status, reply.header(ALLOW)), (403, None), "{path} {headers:?}");
        }
        for host in ["0.0.0.0:7878", "[::]:7878", "[::ffff:7f00:1]:7878"] {
            assert_eq!(get(&cluster, path, &[("Host", host)]).status, 403, "{path} at {host}");
        }
        let typed = get(&cluster, path, &[("Sec-Fetch-Site", "none"), ("Sec-Fetch-Dest", "document")]).ok();
        assert_eq!(typed.header("Cross-Origin-Resource-Policy"), Some("same-origin"));
    }
    let made_up_token = get(&cluster, ASK, &[("Origin", STRANGER), ("Authorization", "Bearer any")]);
    assert!(made_up_token.text().contains(&format!("http.allowed_origins=['{STRANGER}']")));
    assert_eq!(preflight(&cluster).header(ALLOW), None);
    get(&cluster, "/", PAGES[6]).ok();
}

#[test]
fn a_browser_without_sec_fetch_site_must_name_a_known_page() {
    let cluster = Cluster::builder().nodes(1).set("http.allowed_origins", "['http://app.example']").start();
    let agent = ("User-Agent", "Mozilla/5.0 (X11; Linux x86_64; rv:78.0) Gecko/20100101 Firefox/78.0");
    let browse = |header| get(&cluster, ASK, &[agent, ("Accept-Language", "en"), header]);
    let (own, lookalike) = (format!("{}/", cluster.url(1)), format!("{}@stranger.example/", cluster.url(1)));
    for header in [("Accept", "*/*"), ("Referer", STRANGER), ("Referer", &lookalike), ("Referer", "")] {
        assert_eq!(browse(header).status, 403, "{header:?}");
    }
    let window = browse(("Accept", "text/html,*/*"));
    assert!(window.status == 403 && window.text().contains("<a href=\"\""), "{}", window.text());
    for header in [
        ("Referer", &*own),
        ("Referer", "http://app.example/a"),
        ("Sec-Fetch-Site", "none"),
        ("Origin", cluster.url(1)),
    ] {
        browse(header).ok();
    }
    get(&cluster, ASK, &[agent]).ok();
    get(&cluster, ASK, &[("Accept-Language", "en"), ("Referer", STRANGER)]).ok();
    get(&cluster, "/", &[agent, ("Accept-Language", "en"), ("Accept", "text/html")]).ok();
}

#[test]
fn a_program_with_the_default_headers_of_qt_is_no_browser() {
    let cluster = Cluster::start(1);
    for name in ["Mozilla/5.0", "Mozilla/5.0 QGIS/32216/Debian GNU/Linux 12 (bookworm)"] {
        get(&cluster, ASK, &[("User-Agent", name), ("Accept-Language", "en,*")]).ok();
    }
}

#[test]
fn the_refusals_advice_lets_in_that_origin_and_no_other() {
    let cluster = Cluster::start(1);
    cluster.down();
    let complaint = try_up(&cluster, &["--set", "http.allowed_origins=['stranger.example']"]).unwrap_err();
    assert!(complaint.contains("is not an origin"), "{complaint}");
    cluster.up_with(&["--set", &format!("http.allowed_origins=['{STRANGER}']")]);
    let reply = get(&cluster, ASK, PAGES[0]).ok();
    assert_eq!(reply.header(ALLOW), Some(STRANGER));
    assert!(reply.headers.get_all("Vary").iter().any(|it| it.to_str().unwrap().contains("origin")));
    for origin in ["http://stranger.example", "https://stranger.example:8", "https://stranger.example.test"] {
        assert_eq!(get(&cluster, ASK, &[("Origin", origin)]).status, 403, "{origin}");
    }
    assert_eq!(get(&cluster, "/admin/cluster", PAGES[0]).status, 403);

    cluster.down();
    cluster.up_with(&["--set", "http.allowed_origins=['*']"]);
    for headers in PAGES {
        get(&cluster, ASK, headers).ok();
    }
    assert_eq!(cluster.update_request(1, "DROP ALL").header("Origin", STRANGER).send().status, 403);
}

#[test]
fn with_tokens_a_page_needs_one_unless_the_endpoint_is_public() {
    let (builder, admin) = locked();
    let cluster = builder.nodes(1).set("http.anonymous_role", "'admin'").start();
    let rebound: &[_] = &[("Host", "stranger.example")];
    get(&cluster, ASK, &[]).ok();
    for headers in PAGES.into_iter().chain([rebound]) {
        assert_eq!(get(&cluster, ASK, headers).status, 403, "{headers:?}");
    }
    assert_eq!(preflight(&cluster).header(ALLOW), Some(STRANGER));
    let reply = with(&admin, cluster.request(1, "GET", ASK).header("Origin", STRANGER)).send().ok();
    assert_eq!(reply.header(ALLOW), Some(STRANGER));

    cluster.down();
    cluster.up_with(&["--set=http.anonymous_role='read'", "--set=http.access_version=1"]);
    for headers in PAGES.into_iter().chain([rebound]) {
        get(&cluster, ASK, headers).ok();
    }
}

#[test]
fn a_read_token_does_not_give_a_page_the_anonymous_role() {
    let (builder, admin) = locked();
    let cluster = builder.nodes(1).set("http.anonymous_role", "'admin'").start();
    let reader = crate::create(&cluster, &admin, "reader", "read");
    let drop_all = || with(&reader, cluster.update_request(1, "DROP ALL"));
    assert_eq!(drop_all().header("Origin", STRANGER).send().status, 403);
    assert_eq!(drop_all().send().status, 204);
}
