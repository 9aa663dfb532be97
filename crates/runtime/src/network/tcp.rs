//! Real sockets, with or without TLS.
//!
//! A connection begins with one byte that names its traffic class, so that the listener can hand the socket to that traffic class's
//! threads before anything else is read.

use std::future::ready;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use hexad_model::{Error, NodeId, Result};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream, lookup_host};
use tokio::time::timeout;
use tokio_rustls::rustls::pki_types::ServerName;
use tokio_rustls::rustls::{ClientConfig, ServerConfig};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use super::inbound::GREETING_TIMEOUT;
use super::strangers::Strangers;
use super::{Dialer, Names, Network, Stream, TrafficClass};
use crate::{EnvConfig, Tasks, ThreadPool};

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
}

impl Network {
    pub(crate) async fn listen(config: &EnvConfig, tasks: &Tasks) -> Result<Self> {
        let cannot_listen = |error| Error::Invalid(format!("cannot listen on {}: {error}", config.listen));
        // A socket belongs to the threads that made it, and this one must not wait for queries.
        let control = tasks.in_pool(ThreadPool::Control);
        let listener = control.spawn(bind(config.listen.clone())).await.map_err(cannot_listen)?;
        let address = listener.local_addr().map_err(cannot_listen)?;
        let network = Self::new(
            config.node,
            &config.cluster,
            config.memory_bytes,
            tasks,
            Tcp { own_address: address.ip(), tls: config.tls.clone(), names: Names::default() },
        );
        network.set_address(config.node, &address.to_string());
        let strangers = Strangers::new(config.memory_bytes);
        control.spawn(network.clone().accept_from(listener, config.tls.clone(), strangers)).detach();
        Ok(network)
    }

    async fn accept_from(self, listener: TcpListener, tls: Option<PeerTls>, mut strangers: Strangers) {
        let control = self.0.tasks.in_pool(ThreadPool::Control);
        loop {
            match listener.accept().await {
                Ok((socket, from)) => {
                    let handshake =
                        timeout(GREETING_TIMEOUT, self.clone().hand_to_traffic_class(socket, tls.clone()));
                    let handshake = control.spawn(async { _ = handshake.await });
                    // Without TLS there are no strangers: whoever reaches the port is trusted.
                    if tls.is_none() {
                        handshake.detach();
                        continue;
                    }
                    strangers.add(from.ip(), handshake);
                    // A burst of real peers gets on with its handshakes before more are let in.
                    tokio::task::yield_now().await;
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a peer's connection");
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                }
            }
        }
    }

    async fn hand_to_traffic_class(self, mut socket: TcpStream, tls: Option<PeerTls>) -> io::Result<()> {
        let number = socket.read_u8().await?;
        let traffic_class = *TrafficClass::ALL.get(usize::from(number)).ok_or(io::ErrorKind::InvalidData)?;
        let stream =
            self.0.tasks.in_pool(traffic_class.pool()).spawn(accepted(socket.into_std()?, tls)).await;
        self.accept(traffic_class, ready(stream));
        Ok(())
    }
}

struct Tcp {
    own_address: IpAddr,
    tls: Option<PeerTls>,
    names: Names,
}

impl Tcp {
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
    ) -> BoxFuture<'_, io::Result<Stream>> {
        Box::pin(async move {
            let address = address.ok_or_else(|| io::Error::other("its address is not known"))?;
            let peer = self.resolve(&address).await?;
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
            socket.write_u8(traffic_class as u8).await?;
            let Some(tls) = &self.tls else { return Ok(plain(socket)) };
            let name = tls.name.clone().map_or_else(|| host_name(&address), Ok)?;
            Ok(encrypted(TlsConnector::from(tls.client.clone()).connect(name, socket).await?.into()))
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

async fn accepted(socket: std::net::TcpStream, tls: Option<PeerTls>) -> io::Result<Stream> {
    let socket = TcpStream::from_std(socket)?;
    socket.set_nodelay(true)?;
    match tls {
        Some(tls) => Ok(encrypted(Box::pin(TlsAcceptor::from(tls.server).accept(socket)).await?.into())),
        None => Ok(plain(socket)),
    }
}

fn plain(socket: TcpStream) -> Stream {
    let (reader, writer) = socket.into_split();
    Stream { reader: Box::new(reader), writer: Box::new(writer) }
}

fn encrypted(socket: TlsStream<TcpStream>) -> Stream {
    let (reader, writer) = tokio::io::split(socket);
    Stream { reader: Box::new(reader), writer: Box::new(writer) }
}
