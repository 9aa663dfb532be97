//! The transport's promises, over simulated streams and over real sockets.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use hexad_model::{Error, Format, NodeId};
use hexad_runtime::{Env, EnvConfig, Message, Meter, Metered, PeerTls, RpcError, TrafficClass, sim};
use serde::{Deserialize, Serialize};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::rustls::pki_types::PrivateKeyDer;
use tokio_rustls::rustls::server::WebPkiClientVerifier;
use tokio_rustls::rustls::{ClientConfig, RootCertStore, ServerConfig};

const SECOND: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
struct Echo {
    text: String,
    after: Duration,
}

impl Message for Echo {
    const NAME: &'static str = "echo";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Query;
    type Reply = (NodeId, String);
}

#[derive(Serialize, Deserialize)]
struct Hang;

impl Message for Hang {
    const NAME: &'static str = "hang";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    const CANCELLABLE: bool = true;
    type Reply = ();
}

fn echo(text: &str) -> Echo {
    Echo { text: text.to_owned(), after: Duration::ZERO }
}

fn echoing(env: Env) -> Env {
    env.net.handle(async |from, echo: Echo| {
        sleep(echo.after).await;
        match echo.text.as_str() {
            "fail" => Err(Error::Conflict("as asked".to_owned())),
            "panic" => panic!("as asked"),
            _ => Ok((from, echo.text)),
        }
    });
    env
}

async fn real(node: NodeId, cluster: &str) -> (Env, TempDir) {
    real_with(node, cluster, None).await
}

async fn real_with(node: NodeId, cluster: &str, tls: Option<PeerTls>) -> (Env, TempDir) {
    let folder = TempDir::new().unwrap();
    let (cluster, listen) = (cluster.to_owned(), "127.0.0.1:0".to_owned());
    let config =
        EnvConfig { node, cluster, listen, folder: folder.path().into(), memory_bytes: 128 << 20, tls };
    (echoing(Env::start(config).await.unwrap()), folder)
}

#[tokio::test(flavor = "multi_thread")]
async fn real_sockets_match_replies_of_every_size_to_their_calls() {
    let ((one, _a), (two, _b)) = (real(1, "c").await, real(2, "c").await);
    one.net.set_address(2, &two.net.address(2).unwrap());
    let texts: Vec<_> =
        (0..2000).map(|n| format!("{n} ").repeat(if n % 200 == 0 { 600_000 } else { n })).collect();
    let replies = try_join_all(texts.iter().map(|text| one.net.call(2, echo(text)))).await.unwrap();
    assert!(replies.iter().zip(&texts).all(|((from, reply), text)| *from == 1 && reply == text));
    assert_eq!(one.net.traffic().messages_sent, 2000);
    assert_eq!(one.net.traffic().bytes_sent, two.net.traffic().bytes_received);
}

#[tokio::test]
async fn strangers_are_refused_and_do_no_harm() {
    let ((one, _a), (two, _b), (alien, _c)) =
        (real(1, "c").await, real(2, "c").await, real(1, "other").await);
    let address = two.net.address(2).unwrap();
    alien.net.set_address(2, &address);
    one.net.set_address(3, &address);
    let error = alien.net.try_call(2, echo("")).await.unwrap_err();
    assert!(
        matches!(&error, RpcError::NotSent(why) if why.to_string().contains("belongs to cluster")),
        "{error:?}"
    );
    let error = one.net.call(3, echo("")).await.unwrap_err();
    assert!(error.to_string().contains("this is node 2, not node 3"), "{error}");

    let mut browser = tokio::net::TcpStream::connect(&address).await.unwrap();
    browser.write_all(b"GET / HTTP/1.1\r\nHost: localhost\r\n\r\n").await.unwrap();
    assert_eq!(browser.read(&mut [0; 64]).await.unwrap_or(0), 0);
    one.net.set_address(2, &address);
    one.net.call(2, echo("")).await.unwrap();
}

type Identity = rcgen::CertifiedKey<rcgen::KeyPair>;

fn tls(own: &Identity, trusted: &Identity) -> Option<PeerTls> {
    let mut roots = RootCertStore::empty();
    roots.add(trusted.cert.der().clone()).unwrap();
    let (chain, key) =
        (vec![own.cert.der().clone()], PrivateKeyDer::Pkcs8(own.signing_key.serialize_der().into()));
    #[expect(deprecated, reason = "it lacks post-quantum key exchange, but needs no more than a C compiler")]
    let provider = Arc::new(tokio_rustls::rustls::crypto::ring::default_provider());
    let verifier =
        WebPkiClientVerifier::builder_with_provider(roots.clone().into(), provider.clone()).build().unwrap();
    let server = ServerConfig::builder_with_provider(provider.clone())
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_client_cert_verifier(verifier)
        .with_single_cert(chain.clone(), key.clone_key());
    let client = ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(roots)
        .with_client_auth_cert(chain, key);
    Some(PeerTls {
        server: server.unwrap().into(),
        client: client.unwrap().into(),
        name: None,
        is_only_for_tokens: false,
    })
}

#[tokio::test]
async fn with_tls_only_a_trusted_certificate_gets_in() {
    let [ours, theirs] =
        [(); 2].map(|()| rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap());
    let (two, _folder) = real_with(2, "c", tls(&ours, &ours)).await;
    for (tls, gets_in) in [(tls(&theirs, &ours), false), (None, false), (tls(&ours, &ours), true)] {
        let (one, _folder) = real_with(1, "c", tls).await;
        one.net.set_address(2, &two.net.address(2).unwrap());
        assert_eq!(one.net.call(2, echo(&"long ".repeat(500_000))).await.is_ok(), gets_in);
    }
    assert_eq!(two.net.traffic().messages_received, 1);
}

async fn two_with_tls() -> [(Env, TempDir); 2] {
    let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    [real_with(1, "c", tls(&identity, &identity)).await, real_with(2, "c", tls(&identity, &identity)).await]
}

fn upgrade(nodes: [&Env; 2], format: Format) {
    nodes.iter().for_each(|node| node.net.format().raise(format));
}

/// Makes calls one by one, and gives the share of their requests and replies that took datagrams.
async fn share_of_datagrams(one: &Env, two: &Env, text_bytes: usize) -> f64 {
    let datagrams = || one.net.traffic().datagrams_received + two.net.traffic().datagrams_received;
    let (before, text) = (datagrams(), "x".repeat(text_bytes));
    for _ in 0..40 {
        assert_eq!(one.net.call(2, echo(&text)).await.unwrap().1, text);
        sleep(SECOND / 50).await;
    }
    (datagrams() - before) as f64 / 80.0
}

#[tokio::test]
async fn small_calls_take_datagrams_from_format_17_on_with_or_without_tls() {
    for [(one, _first), (two, _second)] in [two_with_tls().await, [real(1, "c").await, real(2, "c").await]] {
        one.net.set_address(2, &two.net.address(2).unwrap());
        upgrade([&one, &two], Format::V16);
        assert_eq!(share_of_datagrams(&one, &two, 100).await, 0.0);
        upgrade([&one, &two], Format::V17);
        // On a busy machine some calls are late, which looks like a loss.
        let all_take_them = async { while share_of_datagrams(&one, &two, 1_000).await < 1.0 {} };
        timeout(120 * SECOND, all_take_them).await.unwrap();
        assert_eq!(share_of_datagrams(&one, &two, 9_000).await, 0.0);
    }
}

#[tokio::test]
async fn no_datagram_goes_round_a_proxy() {
    let [(one, _first), (two, _second)] = two_with_tls().await;
    upgrade([&one, &two], Format::V17);
    let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let beside_proxy = tokio::net::UdpSocket::bind(proxy.local_addr().unwrap()).await.unwrap();
    one.net.set_address(2, &proxy.local_addr().unwrap().to_string());
    let pass_on = async {
        let mut onward = TcpStream::connect(two.net.address(2).unwrap()).await.unwrap();
        tokio::io::copy_bidirectional(&mut proxy.accept().await.unwrap().0, &mut onward).await
    };
    tokio::select! {
        _ = pass_on => panic!("it has hung up"),
        _ = beside_proxy.peek_sender() => panic!("the proxy was sent a datagram"),
        share = share_of_datagrams(&one, &two, 100) => assert_eq!(share, 0.0),
    }
}

#[test]
fn a_firewall_against_datagrams_delays_two_calls_and_they_are_used_again_once_it_has_gone() {
    sim::run(7, async |world| {
        let (one, two) = (world.start(1), echoing(world.start(2)));
        upgrade([&one, &two], Format::V17);
        assert!(share_of_datagrams(&one, &two, 100).await > 0.8);
        world.set_datagram_loss(1.0);
        let mut late = Vec::new();
        for _ in 0..1_000 {
            let began = Instant::now();
            one.net.call(2, echo("")).await.unwrap();
            late.extend(Some(began.elapsed()).filter(|&took| took > SECOND / 50));
            sleep(SECOND / 50).await;
        }
        assert!(late.len() == 2 && late.iter().all(|&took| took < SECOND / 4), "{late:?}");
        world.set_datagram_loss(0.0);
        sleep(60 * SECOND).await;
        assert!(share_of_datagrams(&one, &two, 100).await > 0.8);
    });
}

#[test]
fn a_quiet_connection_uses_its_stream_once_a_minute() {
    sim::run(9, async |world| {
        let (one, two) = (world.start(1), echoing(world.start(2)));
        upgrade([&one, &two], Format::V17);
        share_of_datagrams(&one, &two, 0).await;
        let before = two.net.traffic().datagrams_received;
        for _ in 0..200 {
            sleep(SECOND).await;
            one.net.call(2, echo("")).await.unwrap();
        }
        assert_eq!(two.net.traffic().datagrams_received - before, 197);
    });
}

#[test]
fn a_busy_connection_keeps_to_its_stream() {
    sim::run(8, async |world| {
        let (one, two) = (world.start(1), echoing(world.start(2)));
        upgrade([&one, &two], Format::V17);
        for _ in 0..1_000 {
            one.net.call(2, echo("")).await.unwrap();
        }
        assert!((1..50).contains(&two.net.traffic().datagrams_received));
    });
}

/// Is answered with its number, that many times.
#[derive(Serialize, Deserialize)]
struct Numbered {
    number: u32,
    times: usize,
    after: Duration,
}

impl Message for Numbered {
    const NAME: &'static str = "numbered";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Query;
    const CANCELLABLE: bool = true;
    type Reply = Vec<u32>;
}

#[test]
fn while_datagrams_are_lost_late_and_doubled_each_call_is_handled_once_and_answered_or_cancelled() {
    for seed in sim::seeds(0..8) {
        sim::run(seed, async |world| {
            let (one, two, random) = (world.start(1), world.start(2), world.random());
            upgrade([&one, &two], Format::V17);
            let handled = Arc::new(parking_lot::Mutex::new(std::collections::BTreeSet::new()));
            let weak = Arc::downgrade(&handled);
            two.net.handle(move |_, Numbered { number, times, after }| {
                let handled = weak.upgrade().unwrap();
                assert!(handled.lock().insert(number));
                async move {
                    let _held = handled;
                    sleep(after).await;
                    Ok(vec![number; times])
                }
            });
            world.set_delay(SECOND / 100, SECOND / 2);
            world.set_datagram_loss(0.05);
            let caller = async |first: u32| {
                for number in first..first + 300 {
                    let long = *random.choose(&[SECOND / 30, SECOND / 5, 3_600 * SECOND]).unwrap();
                    let after = if random.chance(0.15) { long } else { Duration::ZERO };
                    let times = *random.choose(&[1, 1, 1, 2_000]).unwrap();
                    let call = one.net.call(2, Numbered { number, times, after });
                    match after > SECOND {
                        true => assert!(
                            timeout(random.duration(Duration::ZERO, SECOND / 20), call).await.is_err()
                        ),
                        false => assert_eq!(timeout(2 * SECOND, call).await, Ok(Ok(vec![number; times]))),
                    }
                    sleep(random.duration(Duration::ZERO, SECOND / 4)).await;
                }
            };
            futures::future::join_all((0..6).map(|it| caller(1_000 * it))).await;
            sleep(2 * SECOND).await;
            assert_eq!((Arc::strong_count(&handled), world.panics()), (1, 0));
            assert!(two.net.traffic().datagrams_received > 300, "{:?}", two.net.traffic());
        });
    }
}

#[tokio::test]
async fn a_late_handshake_fails_its_callers_but_is_not_made_again() {
    let [(one, _first), (two, _second)] = two_with_tls().await;
    let slow_peer = TcpListener::bind("127.0.0.1:0").await.unwrap();
    one.net.set_address(2, &slow_peer.local_addr().unwrap().to_string());
    assert!(matches!(one.net.try_call(2, echo("given up")).await, Err(RpcError::NotSent(_))));

    let (mut first_dial, _) = slow_peer.accept().await.unwrap();
    let mut onward = TcpStream::connect(two.net.address(2).unwrap()).await.unwrap();
    tokio::select! {
        biased;
        _ = slow_peer.accept() => panic!("it has dialled again"),
        _ = tokio::io::copy_bidirectional(&mut first_dial, &mut onward) => panic!("it has hung up"),
        reply = one.net.call(2, echo("later")) => assert_eq!(reply.unwrap().1, "later"),
    }
    assert_eq!(two.net.traffic().messages_received, 1);
}

#[tokio::test]
async fn a_handshake_that_a_proxy_has_swallowed_does_not_keep_a_healed_peer_away() {
    let [(one, _first), (two, _second)] = two_with_tls().await;
    let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
    one.net.set_address(2, &proxy.local_addr().unwrap().to_string());
    assert!(matches!(one.net.try_call(2, echo("cut")).await, Err(RpcError::NotSent(_))));

    let (_swallowed, address) = (proxy.accept().await.unwrap(), two.net.address(2).unwrap());
    let tasks = two.tasks.clone();
    let _healed = two.tasks.spawn(async move {
        while let Ok((mut dial, _)) = proxy.accept().await {
            let mut onward = TcpStream::connect(&address).await.unwrap();
            tasks
                .spawn(async move { drop(tokio::io::copy_bidirectional(&mut dial, &mut onward).await) })
                .detach();
        }
    });
    // The swallowed one would outlast five more calls.
    for _ in 0..4 {
        if one.net.try_call(2, echo("healed")).await.is_ok() {
            return;
        }
    }
    panic!("it still waits for the first handshake");
}

#[tokio::test]
async fn the_handshakes_of_a_whole_cluster_do_not_end_each_other() {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
    // As a node does when it starts.
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
    let [(voter, _folder), _] = two_with_tls().await;
    (2..=100).for_each(|node| voter.net.set_address(node, "127.0.0.1:1"));
    let mut unfinished = Vec::new();
    for _ in 0..200 {
        unfinished.push(TcpStream::connect(voter.net.address(1).unwrap()).await.unwrap());
    }
    assert!(timeout(SECOND, unfinished[0].read_u8()).await.is_err(), "the oldest was closed");
}

struct NoMeter;

impl Meter for NoMeter {
    fn report(&mut self, _: usize) {}
}

#[tokio::test]
async fn a_long_request_right_behind_the_handshake_is_read_but_a_long_handshake_is_not() {
    let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let PeerTls { server, client, .. } = tls(&identity, &identity).unwrap();
    let accept = |socket| tokio_rustls::TlsAcceptor::from(server.clone()).accept(Metered::tls(socket));
    let ((ours, theirs), request) = (tokio::io::duplex(1 << 20), vec![7; 100_000]);
    let send = async {
        let connecting =
            tokio_rustls::TlsConnector::from(client).connect("127.0.0.1".try_into().unwrap(), theirs);
        let mut stream = connecting.await.unwrap();
        stream.write_all(&request).await.unwrap();
        stream
    };
    let (accepted, _sender) = tokio::join!(accept(ours), send);
    let (mut stream, mut read) = (accepted.unwrap(), vec![0; request.len()]);
    stream.get_mut().0.start(NoMeter);
    stream.read_exact(&mut read).await.unwrap();
    assert_eq!(read, request);

    // The start of a handshake record of 16 KiB.
    let (ours, mut theirs) = tokio::io::duplex(1 << 20);
    theirs.write_all(&[&[22, 3, 1, 0x40, 0][..], &[0; 15_000]].concat()).await.unwrap();
    assert!(accept(ours).await.err().unwrap().to_string().contains("too long"));
}

#[test]
fn errors_keep_their_class_and_a_panic_becomes_one() {
    sim::run(1, async |world| {
        let (one, _two) = (echoing(world.start(1)), echoing(world.start(2)));
        for to in [1, 2] {
            assert!(matches!(one.net.call(to, echo("fail")).await, Err(Error::Conflict(_))));
            assert!(matches!(one.net.call(to, echo("panic")).await, Err(Error::Internal(_))));
            assert!(matches!(one.net.call(to, Hang).await, Err(Error::Unreachable { .. })));
        }
        assert_eq!(world.panics(), 2);
    });
}

#[test]
fn a_slow_handler_is_waited_for_but_a_silent_peer_is_not() {
    sim::run(2, async |world| {
        let (one, _two) = (world.start(1), echoing(world.start(2)));
        let slow = || Echo { text: String::new(), after: 600 * SECOND };
        one.net.call(2, slow()).await.unwrap();

        let faults: [&dyn Fn(); 3] = [&|| world.cut(1, 2), &|| world.cut(2, 1), &|| world.pause(2)];
        for fault in faults {
            fault();
            let error = timeout(5 * SECOND, one.net.try_call(2, slow())).await.unwrap().unwrap_err();
            assert!(matches!(error, RpcError::Failed(Error::Unreachable { node: 2, .. })), "{error:?}");
            assert!(matches!(
                one.net.try_call(2, echo("")).await,
                Err(RpcError::NotSent(Error::Unreachable { .. }))
            ));
            world.heal();
            world.resume(2);
            one.net.call(2, echo("")).await.unwrap();
        }
    });
}

#[test]
fn a_killed_peer_fails_its_calls_without_a_timeout() {
    sim::run(3, async |world| {
        let (one, _two) = (world.start(1), echoing(world.start(2)));
        let call = one.net.call(2, Echo { text: String::new(), after: 600 * SECOND });
        let kill = async {
            sleep(SECOND).await;
            world.kill(2);
        };
        let (outcome, ()) = tokio::join!(timeout(SECOND + SECOND / 10, call), kill);
        assert!(matches!(outcome, Ok(Err(Error::Unreachable { node: 2, .. }))));
        echoing(world.start(2));
        one.net.call(2, echo("")).await.unwrap();
    });
}

#[test]
fn a_cancellable_handler_ends_with_its_caller() {
    sim::run(4, async |world| {
        let (one, two) = (world.start(1), world.start(2));
        let held = Arc::new(());
        let weak = Arc::downgrade(&held);
        two.net.handle(move |_, Hang| {
            let held = weak.upgrade();
            async move {
                let _held = held;
                std::future::pending().await
            }
        });
        for (caller, is_cut) in [(&one, false), (&two, false), (&one, true)] {
            let mut call = Box::pin(caller.net.call(2, Hang));
            assert!(timeout(60 * SECOND, &mut call).await.is_err());
            assert_eq!(Arc::strong_count(&held), 2);
            if is_cut {
                world.isolate(1);
            }
            drop(call);
            sleep(if is_cut { 10 * SECOND } else { SECOND / 10 }).await;
            assert_eq!(Arc::strong_count(&held), 1);
        }
    });
}

#[test]
fn an_idle_connection_closes_and_reopens() {
    sim::run(5, async |world| {
        let (one, two) = (world.start(1), echoing(world.start(2)));
        for _ in 0..2 {
            one.net.call(2, echo("")).await.unwrap();
            // The ticker has a task too, until the connection rests.
            sleep(2 * SECOND).await;
            assert_eq!((one.tasks.running(), two.tasks.running()), (1, 1));
            sleep(128 * SECOND).await;
            assert_eq!((one.tasks.running(), two.tasks.running()), (0, 0));
        }
    });
}

#[test]
fn a_connection_whose_caller_gave_up_is_kept_only_if_the_peer_still_answers() {
    sim::run(6, async |world| {
        let (one, _two) = (world.start(1), echoing(world.start(2)));
        for is_cut in [false, true] {
            one.net.call(2, echo("")).await.unwrap();
            if is_cut {
                world.isolate(2);
            }
            let slow = one.net.call(2, Echo { text: String::new(), after: 600 * SECOND });
            assert!(timeout(SECOND / 10, slow).await.is_err());
            sleep(2 * SECOND).await;
            assert_eq!(one.tasks.running(), usize::from(!is_cut));
        }
    });
}

#[test]
fn a_seed_replays_and_another_does_not() {
    let record = |seed| {
        sim::run(seed, async |world| {
            let (one, _two, began) = (world.start(1), echoing(world.start(2)), Instant::now());
            world.set_loss(0.05);
            let mut record = Vec::new();
            for _ in 0..200 {
                let branch = tokio::select! { () = async {} => 0, () = async {} => 1 };
                record.push((branch, one.net.call(2, echo("")).await.is_ok(), began.elapsed()));
            }
            record
        })
    };
    assert_eq!(record(6), record(6));
    assert_ne!(record(6), record(7));
}

#[test]
fn the_simulated_date_owes_nothing_to_the_real_clock() {
    sim::run(0, async |world| {
        sleep(SECOND).await;
        assert_eq!(world.start(1).clock.now(), std::time::UNIX_EPOCH + SECOND);
    });
}

proptest::proptest! {
    #[test]
    fn garbage_is_no_cause_for_panic(bytes in proptest::collection::vec(0..12u8, 0..200)) {
        sim::run(0, async |world| echoing(world.start(1)).net.decode_arbitrary(&bytes).await);
    }
}
