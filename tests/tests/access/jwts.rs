//! JWTs from an OpenID Connect provider that runs in the test.

use std::collections::BTreeSet;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::Arc;

use hexad_log::{LoadOutcome, LoadRecord, LoadStep};
use hexad_tests::{Builder, Cluster, Reply, Request, wait_until, web_server};
use jsonwebtoken::jwk::Jwk;
use jsonwebtoken::{Algorithm, EncodingKey, Header, get_current_timestamp};
use p256::pkcs8::EncodePrivateKey;
use parking_lot::Mutex;
use rsa::Generate;
use rsa::pkcs1::EncodeRsaPrivateKey;
use serde_json::{Value, json};

use crate::{ANYTHING, locked, try_up, with};

struct Key {
    header: Header,
    secret: EncodingKey,
}

impl Key {
    fn new(id: &str, algorithm: Algorithm) -> Self {
        let secret = match algorithm {
            Algorithm::RS256 => {
                EncodingKey::from_rsa_der(rsa::PrivateKey::generate().to_pkcs1_der().unwrap().as_bytes())
            }
            Algorithm::ES256 => {
                let key = p256::SecretKey::from_slice(&rand::random::<[u8; 32]>()).unwrap();
                EncodingKey::from_ec_der(key.to_pkcs8_der().unwrap().as_bytes())
            }
            _ => EncodingKey::from_secret(&[7; 64]).unwrap(),
        };
        Self { header: Header { kid: Some(id.into()), ..Header::new(algorithm) }, secret }
    }

    fn public(&self) -> Value {
        let mut jwk = Jwk::from_encoding_key(&self.secret, self.header.alg).unwrap();
        jwk.common.key_id = self.header.kid.clone();
        json!(jwk)
    }
}

struct Provider {
    issuer: String,
    /// `None` while it is down.
    keys: Arc<Mutex<Option<Vec<Value>>>>,
}

impl Provider {
    fn start() -> Self {
        let keys = Arc::new(Mutex::new(None));
        let listed = keys.clone();
        let issuer = web_server(move |mut visit| {
            let own_url = format!("http://{}", visit.socket.local_addr().unwrap());
            let body = match (&*listed.lock(), visit.path.as_str()) {
                (None, _) => return,
                (Some(keys), "/keys") => json!({ "keys": keys }),
                (_, "/.well-known/openid-configuration") => {
                    json!({ "issuer": own_url, "jwks_uri": format!("{own_url}/keys") })
                }
                (_, path) => panic!("{path} was asked for"),
            };
            let _ = write!(visit.socket, "HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n{body}");
        });
        Self { issuer, keys }
    }

    fn list(&self, keys: &[&Key]) {
        *self.keys.lock() =
            Some(keys.iter().map(|key| key.public()).chain([json!({ "kty": "future" })]).collect());
    }

    /// And its first token.
    fn trusting_cluster(&self, key_age_max: &str) -> (Cluster, String) {
        let (builder, admin) = self.trusting_builder(key_age_max);
        (builder.start(), admin)
    }

    fn trusting_builder(&self, key_age_max: &str) -> (Builder, String) {
        let (builder, admin) = locked();
        let builder = builder
            .set("http.oidc.issuer", &format!("'{}'", self.issuer))
            .set("http.oidc.audience", "'hexad'");
        (builder.set("http.oidc_key_age_max", key_age_max), admin)
    }

    /// A curator's, but for the `changes`, in which `null` removes a claim.
    fn jwt(&self, key: &Key, changes: Value) -> String {
        let mut claims = json!({
            "iss": self.issuer, "aud": ["hexad", "wiki"], "sub": "curator-1", "exp": get_current_timestamp() + 3600,
            "hexad_role": ["staff", "read", "write"], "hexad_read_graphs": ["urn:lab:*"], "hexad_write_graphs": "urn:lab:1",
        });
        let fields = claims.as_object_mut().unwrap();
        fields.extend(changes.as_object().unwrap().clone());
        fields.retain(|_, value| !value.is_null());
        jsonwebtoken::encode(&key.header, &claims, &key.secret).unwrap()
    }
}

fn ask(cluster: &Cluster, jwt: &str) -> Reply {
    let request = || with(jwt, cluster.query_request(1, "SELECT ?g { GRAPH ?g { ?s ?p ?o } } ORDER BY ?g"));
    Request::send_until_admitted(|| request().header("Accept", "text/tab-separated-values"))
}

#[test]
fn a_jwt_gives_exactly_the_rights_of_its_claims() {
    let (provider, key, shared) =
        (Provider::start(), Key::new("1", Algorithm::RS256), Key::new("2", Algorithm::HS256));
    let elliptic = Key::new("3", Algorithm::ES256);
    provider.list(&[&key, &shared, &elliptic]);
    let (cluster, admin) = provider.trusting_cluster("10m");
    let insert = |token: &str, node, graph| {
        let request =
            cluster.update_request(node, &format!("INSERT DATA {{ GRAPH <{graph}> {{ [] a 1 }} }}"));
        with(token, request).header("Idempotency-Key", graph).send()
    };
    insert(&admin, 1, "urn:donors").ok();
    let jwt = provider.jwt(&key, json!({}));
    assert_eq!(insert(&jwt, 1, "urn:lab:2").status, 403);
    // That is final, also for a sending that was held up with a JWT that has the right.
    let wider = provider.jwt(&key, json!({ "hexad_read_graphs": ["*"], "hexad_write_graphs": ["*"] }));
    assert_eq!(insert(&wider, 2, "urn:lab:2").status, 403);
    let commit = insert(&jwt, 1, "urn:lab:1").commit();
    assert_eq!(
        insert(&provider.jwt(&elliptic, json!({ "jti": "renewed" })), 2, "urn:lab:1").commit(),
        commit
    );
    assert_eq!(ask(&cluster, &jwt).ok().rows(), [["<urn:lab:1>"]]);
    assert!(insert(&provider.jwt(&key, json!({ "sub": "curator-2" })), 3, "urn:lab:1").commit() > commit);

    let now = get_current_timestamp();
    for (changes, status, rows) in [
        (json!({ "hexad_read_graphs": ["*", "default"] }), 200, 3),
        (json!({ "hexad_role": "admin", "hexad_read_graphs": null, "hexad_write_graphs": null }), 200, 3),
        (
            json!({ "hexad_role": "admin", "hexad_read_graphs": ["*", "default"], "hexad_write_graphs": [] }),
            200,
            3,
        ),
        (json!({ "hexad_read_graphs": [] }), 200, 0),
        (json!({ "hexad_read_graphs": null }), 200, 0),
        (json!({ "hexad_read_graphs": null, "hexad_write_graphs": null }), 403, 0),
        (json!({ "hexad_read_graphs": [true] }), 403, 0),
        (json!({ "hexad_role": "admin" }), 403, 0),
        (json!({ "hexad_role": "staff" }), 403, 0),
        (json!({ "iss": "https://example.org" }), 401, 0),
        (json!({ "iss": null }), 401, 0),
        (json!({ "iss": [provider.issuer, "https://example.org"] }), 401, 0),
        (json!({ "aud": "wiki" }), 401, 0),
        (json!({ "aud": null }), 401, 0),
        (json!({ "sub": "" }), 401, 0),
        (json!({ "exp": now - 1 }), 401, 0),
        (json!({ "exp": null }), 401, 0),
        (json!({ "nbf": now + 3600 }), 401, 0),
    ] {
        let reply = ask(&cluster, &provider.jwt(&key, changes.clone()));
        assert_eq!((reply.status, reply.rows().len()), (status, rows), "{changes}: {}", reply.text());
    }
    for role in ["read", "staff"] {
        let demoted = provider.jwt(&key, json!({ "hexad_role": role }));
        assert_eq!(with(&demoted, cluster.update_request(1, "CLEAR GRAPH <urn:lab:1>")).send().status, 403);
        // A 403 is final, and this write has been applied.
        assert_eq!(insert(&demoted, 1, "urn:lab:1").status, 401);
    }
    // Its header is `{"alg":"none"}`.
    let unsigned = format!("eyJhbGciOiJub25lIn0.{}.", jwt.split('.').nth(1).unwrap());
    let signed_by = |key: &Key| provider.jwt(key, json!({}));
    for forged in [unsigned, "a.b.c".into(), signed_by(&shared), signed_by(&Key::new("3", Algorithm::ES256))]
    {
        assert_eq!(ask(&cluster, &forged).status, 401, "{forged}");
    }

    let brief = provider.jwt(&key, json!({ "exp": get_current_timestamp() + 3 }));
    wait_until("a JWT that has been accepted expires", || ask(&cluster, &brief).text().contains("expired"));

    cluster.down();
    let other_audience = "--set=http.oidc.audience='other'";
    assert!(try_up(&cluster, &[other_audience]).unwrap_err().contains("http.access_version=1"));
    try_up(
        &cluster,
        &[other_audience, "--set=http.oidc.role_claim='/realm/roles'", "--set=http.access_version=1"],
    )
    .unwrap();
    assert_eq!(ask(&cluster, &jwt).status, 401);
    ask(&cluster, &provider.jwt(&key, json!({ "aud": "other", "realm": { "roles": ["read"] } }))).ok();
}

#[test]
fn a_jwt_that_names_no_key_may_be_of_any() {
    let provider = Provider::start();
    let [first, second, stranger] =
        [(); 3].map(|()| Key { header: Header::new(Algorithm::ES256), ..Key::new("", Algorithm::ES256) });
    provider.list(&[&first, &second]);
    let (cluster, _) = provider.trusting_cluster("1h");
    let status = |key| ask(&cluster, &provider.jwt(key, json!({}))).status;
    assert_eq!([&first, &second, &stranger].map(status), [200, 200, 401]);
}

#[test]
fn a_short_key_of_the_provider_is_left_out() {
    let (provider, sound) = (Provider::start(), Key::new("1", Algorithm::ES256));
    let short = json!({ "kid": "short", "kty": "OKP", "crv": "Ed25519", "x": "A".repeat(42) });
    *provider.keys.lock() = Some(vec![short, sound.public()]);
    let (cluster, _) = provider.trusting_cluster("1h");
    ask(&cluster, &provider.jwt(&sound, json!({}))).ok();
    // Its header is {"alg":"EdDSA","kid":"short"}.
    let jwt = format!("eyJhbGciOiJFZERTQSIsImtpZCI6InNob3J0In0.e30.{}", "A".repeat(86));
    assert_eq!(ask(&cluster, &jwt).status, 401);
}

#[test]
fn a_keyed_write_that_outlasts_its_jwt_is_taken_with_a_fresh_one() {
    let (provider, key) = (Provider::start(), Key::new("1", Algorithm::ES256));
    provider.list(&[&key]);
    let (cluster, _) = provider.trusting_cluster("1h");
    let (fresh, text) = (provider.jwt(&key, json!({})), "INSERT DATA { GRAPH <urn:lab:1> { [] a 1 } }");
    ask(&cluster, &fresh).ok();
    let brief = provider.jwt(&key, json!({ "exp": get_current_timestamp() + 10 }));
    let mut first = TcpStream::connect(cluster.url(1).trim_start_matches("http://")).unwrap();
    write!(
        first,
        "POST /sparql HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nAuthorization: Bearer {brief}\r\n\
         Idempotency-Key: once\r\nExpect: 100-continue\r\nContent-Type: application/sparql-update\r\n\
         Content-Length: {}\r\n\r\n",
        text.len()
    )
    .unwrap();
    let mut status_line = [0; 12];
    first.read_exact(&mut status_line).unwrap();
    assert_eq!(&status_line, b"HTTP/1.1 100");
    wait_until("the JWT expires", || ask(&cluster, &brief).status == 401);
    // Each request reckons the end for itself.
    std::thread::sleep(std::time::Duration::from_secs(2));
    first.write_all(text.as_bytes()).unwrap();
    let answer = std::io::read_to_string(first).unwrap();

    with(&fresh, cluster.update_request(1, text)).header("Idempotency-Key", "once").send().ok();
    assert!(answer.contains("HTTP/1.1 401"), "{answer}");
    assert_eq!(ask(&cluster, &fresh).ok().rows(), [["<urn:lab:1>"]]);
}

#[test]
fn keys_rotate_and_a_provider_that_is_down_lets_nobody_in() {
    let provider = Provider::start();
    let (cluster, admin) = provider.trusting_cluster("4s");
    let [old, new] = ["old", "new"].map(|id| Key::new(id, Algorithm::ES256));
    let status = |key| ask(&cluster, &provider.jwt(key, json!({}))).status;
    assert_eq!(status(&old), 503);
    with(&admin, cluster.query_request(1, ANYTHING)).send().ok();

    provider.list(&[&old]);
    assert_eq!([status(&old), status(&new)], [200, 401]);
    provider.list(&[&old, &new]);
    assert_eq!([status(&new), status(&old)], [200, 200]);
    provider.list(&[&new]);
    wait_until("a withdrawn key is refused", || status(&old) == 401);

    *provider.keys.lock() = None;
    assert_eq!(status(&old), 503);
    wait_until("the last keys are too old", || status(&new) == 503);
    provider.list(&[&new]);
    assert_eq!(status(&new), 200);
}

#[test]
fn a_narrower_jwt_cannot_go_on_with_a_load_of_its_subject() {
    let (provider, key) = (Provider::start(), Key::new("1", Algorithm::ES256));
    provider.list(&[&key]);
    let (cluster, _) = provider.trusting_cluster("10m");
    let append = |graph: &str, record: LoadRecord| {
        let jwt =
            provider.jwt(&key, json!({ "hexad_read_graphs": ["*", "default"], "hexad_write_graphs": graph }));
        let request = cluster.request(1, "POST", "/confined/load/log").header("Hexad-Graph", graph);
        with(&jwt, request.bare_body(postcard::to_stdvec(&record).unwrap())).send()
    };
    let opened = append("urn:donors", LoadRecord::Open { token: 1 }).ok();
    let LoadOutcome::Done(load) = postcard::from_bytes(&opened.body).unwrap() else { panic!() };
    let step = |graph| append(graph, LoadRecord::Step(load, LoadStep::PinHubs(Vec::new()))).status;
    assert_eq!(["urn:notes", "urn:donors"].map(step), [403, 200]);
}

#[test]
fn a_timeout_bounds_the_wait_for_a_silent_provider() {
    let (provider, key) = (Provider::start(), Key::new("1", Algorithm::ES256));
    let (cluster, _) = provider.trusting_cluster("10m");
    let (jwt, _silent) = (provider.jwt(&key, json!({})), provider.keys.lock());
    let began = std::time::Instant::now();
    assert!(!with(&jwt, cluster.request(1, "GET", "/sparql?query=ASK%7B%7D&timeout=1")).send().is_ok());
    assert!(began.elapsed().as_secs() < 5, "it has waited for the whole fetch");
}

#[test]
fn a_purge_leaves_the_commits_to_an_erased_graph_on_the_lists_of_the_jwts_that_may_read_it() {
    let (provider, key) = (Provider::start(), Key::new("1", Algorithm::ES256));
    provider.list(&[&key]);
    let (builder, admin) = provider.trusting_builder("1h");
    let cluster = builder.nodes(1).start();
    let update = |text: &str| with(&admin, cluster.update_request(1, text)).send().commit();
    let [one, longer, hidden] = ["urn:lab:quenneville", "urn:lab:quenneville2", "urn:hidden"]
        .map(|graph| update(&format!("INSERT DATA {{ GRAPH <{graph}> {{ [] a 1 }} }}")));
    let dropped = update("DROP GRAPH <urn:lab:quenneville>");
    let deleted = update("DELETE WHERE { GRAPH ?g { ?s ?p ?o } }");
    let readers = [
        ("urn:lab:*", vec![deleted, dropped, longer, one]),
        ("urn:lab:quenneville", vec![dropped, one]),
        ("urn:lab:quenneville2*", vec![deleted, longer]),
        ("urn:hidden", vec![deleted, hidden]),
        ("urn:lab:x*", vec![]),
        ("urn:lab:", vec![]),
    ];
    let readers = readers.map(|(rule, commits)| {
        (provider.jwt(&key, json!({ "hexad_read_graphs": [rule, "urn:other", "default"] })), commits)
    });
    readers.iter().for_each(|(jwt, _)| _ = ask(&cluster, jwt).ok());
    wait_until("the hashes of their seven rules are in the log", || {
        let is_rule = |it: &&[u8]| {
            it.strip_prefix(b"graphs1_rule_").is_some_and(|it| it.iter().all(u8::is_ascii_hexdigit))
        };
        let files = std::fs::read_dir(cluster.data_dir(1).join("log/voter")).unwrap().flatten();
        let files = Vec::from_iter(files.flat_map(|file| std::fs::read(file.path())));
        BTreeSet::from_iter(files.iter().flat_map(|bytes| bytes.windows(45)).filter(is_rule)).len() == 7
    });
    // They are committed once a later entry is.
    update("INSERT DATA { GRAPH <urn:last> { [] a 1 } }");
    cluster.down();
    cluster.up();
    for _ in 0..2 {
        let purge = cluster.hexad(&["purge", "--token", &admin]);
        assert!(purge.status.success(), "{purge:?}");
    }
    for (jwt, commits) in readers {
        let list = with(&jwt, cluster.request(1, "GET", "/log")).send().ok().json();
        let listed = list["commits"].as_array().unwrap().iter().map(|it| json!([it["commit"], it["graphs"]]));
        assert_eq!(Value::from_iter(listed), Value::from_iter(commits.iter().map(|it| json!([it, []]))));
    }
    cluster.down();
    let files = hexad_tests::contents(cluster.data_dir(1));
    assert!(!files.values().flat_map(|bytes| bytes.windows(11)).any(|it| it == b"quenneville"));
}

#[test]
fn a_jwt_whose_rules_a_purge_did_not_know_is_told_where_its_list_is_complete() {
    let (provider, key) = (Provider::start(), Key::new("1", Algorithm::ES256));
    provider.list(&[&key]);
    let (builder, admin) = provider.trusting_builder("1h");
    let cluster = builder.nodes(1).start();
    let update = |text: &str| with(&admin, cluster.update_request(1, text)).send().commit();
    let jwt = provider.jwt(&key, json!({ "hexad_read_graphs": ["urn:lab:*"] }));
    // No rule is stored before the first named graph, and the node forgets them.
    update("INSERT DATA { [] a 1 }");
    ask(&cluster, &jwt).ok();
    cluster.down();
    cluster.up();
    update("INSERT DATA { GRAPH <urn:lab:1> { [] a 1 } }");
    let deleted = update("DELETE WHERE { GRAPH ?g { ?s ?p ?o } }");
    let purge = cluster.hexad(&["purge", "--token", &admin]);
    assert!(purge.status.success(), "{purge:?}");
    let later = update("INSERT DATA { GRAPH <urn:lab:2> { [] a 1 } }");

    let list = with(&jwt, cluster.request(1, "GET", "/log")).send().ok().json();
    assert!((deleted..later).contains(&list["complete_after"].as_u64().unwrap()), "{list}");
    assert_eq!(Vec::from_iter(list["commits"].as_array().unwrap().iter().map(|it| &it["commit"])), [later]);
}
