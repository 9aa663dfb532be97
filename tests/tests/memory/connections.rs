//! Every limit at once: a node runs the heaviest queries and updates, while clients and peers stall in their thousands.
//!
//! The node may close any of these connections, and refuse any request. So none of that is checked, only its memory.

use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::thread::sleep;
use std::time::{Duration, Instant};

use hexad_tests::Cluster;
use tokio_rustls::rustls::crypto::{CryptoProvider, ring};
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::rustls::{
    ClientConfig, ClientConnection, RootCertStore, ServerConfig, ServerConnection, StreamOwned,
};

use crate::{peak_mib_during, pieces};

const CLIENTS: usize = 600;
const PEER_CONNECTIONS: usize = 1_200;
const DIALLERS: usize = 12;
/// A peer's connection begins with the number of its traffic class. The classes below this one carry ordinary traffic.
const DISCOVERY: u8 = 4;
/// A frame's header is its checksum, its length, its message type, its call number and its kind.
const HEADER_BYTES: usize = 21;
const SEND_KIND: u8 = 2;
const FRAME_BYTES: u16 = 16 << 10;
const PATIENCE: Duration = Duration::from_secs(10);

type Connection = StreamOwned<ClientConnection, TcpStream>;

#[expect(deprecated, reason = "it lacks post-quantum key exchange, but needs no more than a C compiler")]
fn provider() -> Arc<CryptoProvider> {
    Arc::new(ring::default_provider())
}

fn credentials(folder: &Path, host: &str) -> (Vec<CertificateDer<'static>>, PrivateKeyDer<'static>) {
    let certificate = CertificateDer::from_pem_file(folder.join(format!("{host}.pem"))).unwrap();
    (vec![certificate], PrivateKeyDer::from_pem_file(folder.join(format!("{host}.key"))).unwrap())
}

fn client_config(folder: &Path, host: &str) -> Arc<ClientConfig> {
    let (mut roots, (chain, key)) = (RootCertStore::empty(), credentials(folder, host));
    roots.add(CertificateDer::from_pem_file(folder.join("ca.pem")).unwrap()).unwrap();
    let builder = ClientConfig::builder_with_provider(provider());
    let builder = builder.with_safe_default_protocol_versions().unwrap().with_root_certificates(roots);
    Arc::new(builder.with_client_auth_cert(chain, key).unwrap())
}

/// Connects to `address`, and sends `preamble` before the handshake.
fn connect(config: &Arc<ClientConfig>, address: &str, preamble: &[u8]) -> io::Result<Connection> {
    let mut socket = TcpStream::connect(address)?;
    socket.set_nodelay(true)?;
    socket.set_read_timeout(Some(PATIENCE))?;
    socket.set_write_timeout(Some(PATIENCE))?;
    socket.write_all(preamble)?;
    let session = ClientConnection::new(config.clone(), socket.peer_addr()?.ip().into()).unwrap();
    Ok(StreamOwned::new(session, socket))
}

fn read_frame(stream: &mut impl Read) -> io::Result<Vec<u8>> {
    let mut frame = vec![0; HEADER_BYTES];
    stream.read_exact(&mut frame)?;
    frame.resize(HEADER_BYTES + u32::from_le_bytes(frame[4..8].try_into().unwrap()) as usize, 0);
    stream.read_exact(&mut frame[HEADER_BYTES..]).map(|()| frame)
}

/// Listens in the place of a node that is down, until a real peer has greeted it.
fn overhear_greeting(folder: &Path, host: &str, address: &str) -> Vec<u8> {
    let (chain, key) = credentials(folder, host);
    let builder = ServerConfig::builder_with_provider(provider());
    let builder = builder.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
    let config = Arc::new(builder.with_single_cert(chain, key).unwrap());
    let greeting = |mut socket: TcpStream| {
        let mut traffic_class = [0];
        socket.read_exact(&mut traffic_class).ok().filter(|()| traffic_class != [DISCOVERY])?;
        read_frame(&mut StreamOwned::new(ServerConnection::new(config.clone()).unwrap(), socket)).ok()
    };
    TcpListener::bind(address).unwrap().incoming().flatten().find_map(greeting).unwrap()
}

/// Whether the request succeeded.
fn send(config: &Arc<ClientConfig>, address: &str, kind: &str, text: &str) -> bool {
    let request = format!(
        "POST /sparql?timeout=8 HTTP/1.1\r\nHost: {address}\r\nConnection: close\r\n\
         Content-Type: application/sparql-{kind}\r\nContent-Length: {}\r\n\r\n{text}",
        text.len()
    );
    let mut reply = Vec::new();
    if let Ok(mut connection) = connect(config, address, &[]) {
        let _ = connection.write_all(request.as_bytes()).and_then(|()| connection.read_to_end(&mut reply));
    }
    reply.starts_with(b"HTTP/1.1 2")
}

/// Sorts, groups, deep queries, the largest updates and many `DROP`s. Each sending puts a new number for `#`.
fn heavy_requests() -> Vec<(&'static str, String)> {
    let (subjects, objects) = (pieces(220, |n| format!("<urn:s{n}>")), pieces(220, |n| n.to_string()));
    let pairs = format!("VALUES ?s {{ {subjects} }} VALUES ?o {{ {objects} }}");
    let nested = "?s <urn:q> 1 FILTER EXISTS {".repeat(100);
    let requests = [
        ("query", "SELECT * { ?s ?p ?o } ORDER BY ?o OFFSET 300000 LIMIT 5".into()),
        ("query", "SELECT ?o (COUNT(DISTINCT ?s) AS ?n) { ?s <urn:p> ?o; <urn:q> ?x } GROUP BY ?o".into()),
        ("query", format!("ASK {{ {nested} ?s <urn:q> 1 {}", "}".repeat(101))),
        ("update", format!("INSERT {{ ?s <urn:w#> ?o }} WHERE {{ {pairs} }}")),
    ];
    let drops = ("update", pieces(2_000, |n| format!("DROP SILENT GRAPH <urn:g{n}> ;")));
    requests.iter().cycle().take(3 * requests.len()).cloned().chain([drops]).collect()
}

/// The connections that `dial` makes of `count`, from several threads. On a slow machine it gives up on the rest.
fn crowd(count: usize, dial: impl Fn(usize) -> io::Result<Connection> + Sync) -> Vec<Connection> {
    let (next, began) = (AtomicUsize::new(0), Instant::now());
    let is_due = |number: &usize| *number < count && began.elapsed() < 3 * PATIENCE;
    let numbers = || std::iter::repeat_with(|| next.fetch_add(1, Relaxed)).take_while(is_due);
    let made = crate::at_once(DIALLERS, || numbers().flat_map(&dial).collect::<Vec<_>>());
    made.into_iter().flatten().collect()
}

/// Sends most of a frame, and then most of the TLS record that would have its end.
fn stall_in_frame(connection: &mut Connection) -> io::Result<()> {
    let most = vec![0; usize::from(FRAME_BYTES) - 100];
    let header = [&[0; 4][..], &u32::from(FRAME_BYTES).to_le_bytes(), &[0; 12], &[SEND_KIND]].concat();
    connection.write_all(&[&header[..], &most].concat())?;
    connection.flush()?;
    connection.sock.write_all(&[&[0x17, 3, 3][..], &(FRAME_BYTES + 17).to_be_bytes(), &most].concat())
}

#[test]
fn a_busy_node_on_which_clients_and_peers_stall_stays_within_its_budget() {
    let folder = tempfile::tempdir().unwrap();
    let certificates = format!("--certificates={}", folder.path().display());
    let cluster = Cluster::builder().memory("128MiB").set("threads", "8").flag(&certificates).start();
    let hosts: Vec<String> = cluster.status().into_iter().map(|node| node.address).collect();
    let for_clients = cluster.url(3).trim_start_matches("https://").trim_end_matches('/');
    let for_peers = format!("{}:{}", hosts[2], for_clients.rsplit(':').next().unwrap());
    cluster.kill(3);
    let greeting = overhear_greeting(folder.path(), &hosts[2], &for_peers);
    cluster.up();

    let (input, ca) = (cluster.dir().join("input.trig"), folder.path().join("ca.pem"));
    let triples = pieces(200_000, |n| format!("<urn:s{n}> <urn:p> \"value number {n}\"; <urn:q> {n} .\n"));
    let graphs = pieces(2_000, |n| format!("<urn:g{n}> {{ <urn:a> <urn:p> 1 }}"));
    std::fs::write(&input, triples + &graphs).unwrap();
    assert!(cluster.hexad(&["load", input.to_str().unwrap(), "--ca", ca.to_str().unwrap()]).status.success());

    let config = client_config(folder.path(), &hosts[0]);
    let (numbers, is_over) = (AtomicUsize::new(0), AtomicBool::new(false));
    let keep_sending = |kind, text: String| {
        while !is_over.load(Relaxed) {
            if !send(
                &config,
                for_clients,
                kind,
                &text.replace('#', &numbers.fetch_add(1, Relaxed).to_string()),
            ) {
                sleep(Duration::from_millis(100));
            }
        }
    };
    let stall_in_head = |_| {
        let mut connection = connect(&config, for_clients, &[])?;
        write!(connection, "POST /sparql HTTP/1.1\r\nX: {}", "a".repeat(50_000))?;
        connection.flush().map(|()| connection)
    };
    let greet = |number| {
        let mut connection = connect(&config, &for_peers, &[number as u8 % DISCOVERY])?;
        connection.write_all(&greeting)?;
        read_frame(&mut connection).map(|_| connection)
    };
    let mut greeted = 0;
    let peak_mib = peak_mib_during(&cluster, &[3], || {
        std::thread::scope(|scope| {
            for (kind, text) in heavy_requests() {
                scope.spawn(move || keep_sending(kind, text));
            }
            sleep(Duration::from_secs(8));
            let _clients = crowd(CLIENTS, stall_in_head);
            let mut peers = crowd(PEER_CONNECTIONS, greet);
            peers.iter_mut().for_each(|connection| _ = stall_in_frame(connection));
            greeted = peers.len();
            sleep(Duration::from_secs(8));
            is_over.store(true, Relaxed);
        });
    });
    println!("{greeted} connections of peers were made, and the node took {peak_mib} MiB");
    assert!(greeted > 0 && peak_mib < 128);
    hexad_tests::wait_until("the node answers again", || send(&config, for_clients, "query", "ASK {}"));
}
