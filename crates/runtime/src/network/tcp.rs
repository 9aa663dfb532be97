//! Real sockets, with or without TLS.
//!
//! A connection begins with one byte that names its traffic class, so that the listener can hand the socket to that traffic class's
//! threads before anything else is read. Where TLS is [only for tokens](super::admission), that byte also says whether TLS
//! follows, and the first byte that comes back inside it says whether the cluster may still have old builds.

use std::future::ready;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use hexad_model::{Error, NodeId, Result};
use rustix::process::{Resource, getrlimit};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream, lookup_host};
use tokio::sync::Semaphore;
use tokio::time::timeout;
use tokio_rustls::rustls::pki_types::ServerName;
use tokio_rustls::rustls::{ClientConfig, ServerConfig};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use super::metered::{Metered, TLS_SEND_BYTES_MAX};
use super::opening::HANDSHAKE_TIME_MAX;
use super::probing::Probing;
use super::sockets::{PLAIN_BYTES, SocketMeter, Sockets, TLS_BYTES};
use super::strangers::Strangers;
use super::turns::Turns;
use super::udp::{Ends, UdpDoor};
use super::{Admission, Answered, Dialer, Names, Network, Stream, TrafficClass};
use crate::{Descriptors, EnvConfig, Memory, Tasks, ThreadPool};

/// A bit of the first byte. Builds before format 16 hang up on it.
const PROOF_FOLLOWS: u8 = 0x80;
/// Every node of a large cluster may dial at the same moment.
const LISTEN_BACKLOG: u32 = 4096;
/// Bytes that are unacknowledged for this long break the connection, before its back-off has grown.
#[cfg(target_os = "linux")]
const UNACKNOWLEDGED_MS_MAX: u32 = 5_000;
/// Accepting fails when the process is out of file descriptors; trying again at once would spin.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Mutual TLS between nodes: `server` must demand a certificate, and `client` must offer one.
#[derive(Debug, Clone)]
pub struct PeerTls {
    pub server: Arc<ServerConfig>,
    pub client: Arc<ClientConfig>,
    /// The name that a dialled peer's certificate must bear. By default, the host that was dialled.
    pub name: Option<ServerName<'static>>,
    /// Whether it is used only as [`Admission`] says. Otherwise every connection has it.
    pub is_only_for_tokens: bool,
}

impl Network {
    pub(crate) async fn listen(config: &EnvConfig, tasks: &Tasks, memory: &Memory) -> Result<Self> {
        let cannot_listen = |error| Error::Invalid(format!("cannot listen on {}: {error}", config.listen));
        // A socket belongs to the threads that made it, and this one must not wait for queries.
        let control = tasks.in_pool(ThreadPool::Control);
        let listener = control.spawn(bind(config.listen.clone())).await.map_err(cannot_listen)?;
        let address = listener.local_addr().map_err(cannot_listen)?;
        let open_files_max = getrlimit(Resource::Nofile).current.unwrap_or(u32::MAX.into());
        let tcp = Tcp {
            datagram_sockets: Semaphore::new(Descriptors::Datagrams.limit(open_files_max) as usize).into(),
            own_address: address.ip(),
            tls: Arc::new(config.tls.clone().into()),
            names: Names::default(),
            admission: Arc::default(),
            sockets: Sockets::new(memory),
            turns: Arc::default(),
        };
        let network = Self::new(config.node, &config.cluster, memory, tasks, tcp.clone());
        network.set_address(config.node, &address.to_string());
        let strangers = Strangers::new(config.memory_bytes);
        control.spawn_essential(network.clone().accept_from(listener, tcp, strangers)).detach();
        Ok(network)
    }

    async fn accept_from(self, listener: TcpListener, tcp: Tcp, mut strangers: Strangers) {
        let control = self.0.tasks.in_pool(ThreadPool::Control);
        loop {
            match listener.accept().await {
                Ok((socket, from)) => {
                    let handshake =
                        timeout(HANDSHAKE_TIME_MAX, self.clone().hand_to_traffic_class(socket, tcp.clone()));
                    let handshake = control.spawn(async { _ = handshake.await });
                    // Without TLS there are no strangers: whoever reaches the port is trusted.
                    if tcp.offered_tls().is_none() {
                        handshake.detach();
                        continue;
                    }
                    strangers.add(from.ip(), handshake, self.known_nodes());
                    // A burst of real peers gets on with its handshakes before more are let in. Those wait in the kernel.
                    tcp.turns.run(ready(())).await;
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a peer's connection");
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                }
            }
        }
    }

    async fn hand_to_traffic_class(self, mut socket: TcpStream, tcp: Tcp) -> io::Result<()> {
        let first_byte = socket.read_u8().await?;
        let (number, has_proof) = (first_byte & !PROOF_FOLLOWS, first_byte & PROOF_FOLLOWS != 0);
        let traffic_class = *TrafficClass::ALL.get(usize::from(number)).ok_or(io::ErrorKind::InvalidData)?;
        let stream = self
            .0
            .tasks
            .in_pool(traffic_class.pool())
            .spawn(accepted(socket.into_std()?, has_proof, tcp))
            .await;
        self.accept(traffic_class, ready(stream));
        Ok(())
    }
}

#[derive(Clone)]
struct Tcp {
    own_address: IpAddr,
    tls: Arc<parking_lot::Mutex<Option<PeerTls>>>,
    sockets: Arc<Sockets>,
    datagram_sockets: Arc<Semaphore>,
    turns: Arc<Turns>,
    names: Names,
    admission: Arc<Admission>,
}

impl Tcp {
    fn offered_tls(&self) -> Option<PeerTls> {
        self.tls.lock().clone().filter(|tls| !tls.is_only_for_tokens || self.admission.offers_proof())
    }

    async fn connect(&self, peer: SocketAddr, first_byte: u8) -> io::Result<TcpStream> {
        let socket = socket_for(peer)?;
        // One-way rows are not followed by pings. Without this, a connection that was cut would go on
        // swallowing them for as long as the kernel backs off: minutes after the network has healed.
        #[cfg(target_os = "linux")]
        nix::sys::socket::setsockopt(
            &socket,
            nix::sys::socket::sockopt::TcpUserTimeout,
            &UNACKNOWLEDGED_MS_MAX,
        )?;
        // From our own address, so that a firewall rule can name this node.
        if !self.own_address.is_unspecified() && peer.is_ipv4() == self.own_address.is_ipv4() {
            // The port is left to `connect`, which may share it between peers. Otherwise every connection
            // takes one for itself, and a hundred nodes on one address run out.
            #[cfg(target_os = "linux")]
            nix::sys::socket::setsockopt(&socket, nix::sys::socket::sockopt::IpBindAddressNoPort, &true)?;
            socket.bind(SocketAddr::new(self.own_address, 0))?;
        }
        let mut socket = socket.connect(peer).await?;
        socket.set_nodelay(true)?;
        socket.write_u8(first_byte).await?;
        Ok(socket)
    }

    async fn secure(&self, tls: &PeerTls, address: &str, socket: TcpStream) -> io::Result<Stream> {
        let name = tls.name.clone().map_or_else(|| host_name(address), Ok)?;
        let ends = Ends::of(&socket).ok();
        // Making the future already makes a key.
        let handshake =
            async { TlsConnector::from(tls.client.clone()).connect(name, Metered::tls(socket)).await };
        let stream = self.turns.run(Box::pin(handshake)).await;
        let mut stream = stream.map_err(|error| match error.kind() {
            io::ErrorKind::InvalidData if tls.is_only_for_tokens => self.admission.note_other_key(address),
            _ => error,
        })?;
        if tls.is_only_for_tokens && stream.read_u8().await? == u8::from(true) {
            self.admission.trust_format();
        }
        Ok(encrypted(stream.into(), ends, self))
    }

    async fn resolve(&self, address: &str) -> io::Result<SocketAddr> {
        if let Ok(numeric) = address.parse() {
            return Ok(numeric);
        }
        let (host, port) = host_and_port(address).ok_or(io::ErrorKind::InvalidInput)?;
        let found = self.names.resolve(host).await?;
        let best = found.into_iter().min_by_key(|peer| peer.is_ipv4() != self.own_address.is_ipv4());
        Ok(SocketAddr::new(best.ok_or(io::ErrorKind::AddrNotAvailable)?, port))
    }
}

impl Dialer for Tcp {
    fn admission(&self) -> Arc<Admission> {
        self.admission.clone()
    }

    fn set_tls(&self, tls: PeerTls) {
        *self.tls.lock() = Some(tls);
    }

    fn expect(&self, address: &str) {
        if let (Err(_), Some((host, _))) = (address.parse::<SocketAddr>(), host_and_port(address)) {
            self.names.prefetch(host);
        }
    }

    fn dial(
        &self,
        _: NodeId,
        address: Option<String>,
        traffic_class: TrafficClass,
    ) -> BoxFuture<'_, io::Result<Answered<'_>>> {
        Box::pin(async move {
            let address = address.ok_or_else(|| io::Error::other("its address is not known"))?;
            let (peer, tls) = (self.resolve(&address).await?, self.offered_tls());
            let flag = if tls.as_ref().is_some_and(|tls| tls.is_only_for_tokens) { PROOF_FOLLOWS } else { 0 };
            let socket = self.connect(peer, traffic_class.number() | flag).await?;
            let probing = Some(Probing::start(&socket)?);
            let stream = Box::pin(async move {
                let Some(tls) = tls else { return Ok(plain(socket, self)) };
                match self.secure(&tls, &address, socket).await {
                    // It may have yet to be given the key, or be an old build that a recovery has left out.
                    Err(_) if tls.is_only_for_tokens && !self.admission.demands_proof() => {
                        Ok(plain(self.connect(peer, traffic_class.number()).await?, self))
                    }
                    outcome => outcome,
                }
            });
            Ok(Answered { stream, probing })
        })
    }
}

async fn bind(address: String) -> io::Result<TcpListener> {
    let address = lookup_host(address).await?.next().ok_or(io::ErrorKind::AddrNotAvailable)?;
    let socket = socket_for(address)?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

fn socket_for(address: SocketAddr) -> io::Result<TcpSocket> {
    if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }
}

fn host_and_port(address: &str) -> Option<(&str, u16)> {
    let (host, port) = address.rsplit_once(':')?;
    Some((host.trim_matches(['[', ']']), port.parse().ok()?))
}

fn host_name(address: &str) -> io::Result<ServerName<'static>> {
    let host = host_and_port(address).map_or(address, |(host, _port)| host);
    ServerName::try_from(host.to_owned()).map_err(io::Error::other)
}

async fn accepted(socket: std::net::TcpStream, has_proof: bool, tcp: Tcp) -> io::Result<Stream> {
    let socket = TcpStream::from_std(socket)?;
    socket.set_nodelay(true)?;
    let Some(tls) = tcp.tls.lock().clone().filter(|tls| has_proof || !tls.is_only_for_tokens) else {
        return Ok(plain(socket, &tcp));
    };
    let ends = Ends::of(&socket).ok();
    let mut stream =
        tcp.turns.run(Box::pin(TlsAcceptor::from(tls.server).accept(Metered::tls(socket)))).await?;
    if tls.is_only_for_tokens {
        stream.write_u8(tcp.admission.is_before_proofs().into()).await?;
        stream.flush().await?;
    }
    Ok(encrypted(stream.into(), ends, &tcp))
}

fn plain(socket: TcpStream, tcp: &Tcp) -> Stream {
    let ends = Ends::of(&socket).ok();
    let (reader, writer) = socket.into_split();
    metered(reader, writer, tcp.sockets.add(PLAIN_BYTES), false, ends, tcp)
}

/// A connection is counted only after its handshake, so that strangers cannot have peers' connections closed.
fn encrypted(
    mut stream: TlsStream<Metered<TcpStream, SocketMeter>>,
    ends: Option<Ends>,
    tcp: &Tcp,
) -> Stream {
    let meter = tcp.sockets.add(TLS_BYTES);
    stream.get_mut().0.start(meter.another());
    match &mut stream {
        TlsStream::Client(stream) => stream.get_mut().1.set_buffer_limit(Some(TLS_SEND_BYTES_MAX)),
        TlsStream::Server(stream) => stream.get_mut().1.set_buffer_limit(Some(TLS_SEND_BYTES_MAX)),
    }
    let (reader, writer) = tokio::io::split(stream);
    metered(reader, writer, meter, true, ends, tcp)
}

fn metered(
    reader: impl AsyncRead + Send + Unpin + 'static,
    writer: impl AsyncWrite + Send + Unpin + 'static,
    meter: SocketMeter,
    is_proven: bool,
    ends: Option<Ends>,
    tcp: &Tcp,
) -> Stream {
    let door = ends.and_then(|ends| UdpDoor::new(ends, &tcp.datagram_sockets, meter.another()));
    let writer = Box::new(Metered::frames(writer, meter.another()));
    Stream {
        reader: Box::new(Metered::frames(reader, meter)),
        writer,
        is_proven,
        door: door.map(|it| Box::new(it) as _),
    }
}
