//! Real sockets.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use futures::future::BoxFuture;
use hexad_model::{Error, NodeId, Result};
use tokio::net::{TcpListener, TcpSocket, TcpStream, lookup_host};

use super::{Dialer, Network, Stream};
use crate::{EnvConfig, Tasks};

/// Every node of a large cluster may dial at the same moment.
const LISTEN_BACKLOG: u32 = 4096;
/// Accepting fails when the process is out of file descriptors; trying again at once would spin.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

impl Network {
    pub(crate) async fn listen(config: &EnvConfig, tasks: &Tasks) -> Result<Self> {
        let cannot_listen = |error| Error::Invalid(format!("cannot listen on {}: {error}", config.listen));
        let listener = bind(&config.listen).await.map_err(cannot_listen)?;
        let address = listener.local_addr().map_err(cannot_listen)?;
        let network = Self::new(config.node, &config.cluster, tasks, Tcp { own_address: address.ip() });
        network.set_address(config.node, &address.to_string());
        tasks.spawn(network.clone().accept_from(listener)).detach();
        Ok(network)
    }

    async fn accept_from(self, listener: TcpListener) {
        loop {
            match listener.accept().await {
                Ok((socket, _)) => self.accept(async { into_stream(socket) }),
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a peer's connection");
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                }
            }
        }
    }
}

struct Tcp {
    own_address: IpAddr,
}

impl Dialer for Tcp {
    fn dial(&self, _: NodeId, address: Option<String>) -> BoxFuture<'_, io::Result<Stream>> {
        Box::pin(async move {
            let address = address.ok_or_else(|| io::Error::other("its address is not known"))?;
            let peer = lookup_host(&address)
                .await?
                .min_by_key(|peer| peer.is_ipv4() != self.own_address.is_ipv4())
                .ok_or(io::ErrorKind::AddrNotAvailable)?;
            let socket = socket_for(peer)?;
            // From our own address, so that a firewall rule can name this node.
            if !self.own_address.is_unspecified() && peer.is_ipv4() == self.own_address.is_ipv4() {
                socket.bind(SocketAddr::new(self.own_address, 0))?;
            }
            into_stream(socket.connect(peer).await?)
        })
    }
}

async fn bind(address: &str) -> io::Result<TcpListener> {
    let address = lookup_host(address).await?.next().ok_or(io::ErrorKind::AddrNotAvailable)?;
    let socket = socket_for(address)?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

fn socket_for(address: SocketAddr) -> io::Result<TcpSocket> {
    if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }
}

fn into_stream(socket: TcpStream) -> io::Result<Stream> {
    socket.set_nodelay(true)?;
    let (reader, writer) = socket.into_split();
    Ok(Stream { reader: Box::new(reader), writer: Box::new(writer) })
}
