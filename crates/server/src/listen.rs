//! Accepting clients' connections, and letting go of them when the node stops.

use std::io;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tower_service::Service;

use crate::Server;
use crate::patience::{HangUp, Patient};

const BACKLOG: u32 = 4096;
/// Bounds a request's head, and so the query of a GET.
const CONNECTION_BUFFER_BYTES_MAX: usize = 72 << 10;
/// One connection is allowed for each so much of the memory budget. Others wait in the kernel's backlog. The
/// last quarter of the places are not kept alive, so idle clients cannot shut everybody else out.
const BUDGET_BYTES_PER_CONNECTION: usize = 256 << 10;
/// Longer than most clients keep an idle connection, so that they close it first and never race with us.
const IDLE_TIME_MAX: Duration = Duration::from_secs(120);
/// Accepting fails when the process is out of file descriptors; trying again at once would spin.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Bound before the node starts, so that a port in use is found before anything is touched.
pub struct Listener {
    pub(crate) socket: TcpListener,
    pub(crate) tls: Option<TlsAcceptor>,
}

impl Listener {
    pub fn bind(address: SocketAddr, tls: Option<Arc<ServerConfig>>) -> io::Result<Self> {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        Ok(Self { socket: socket.listen(BACKLOG)?, tls: tls.map(TlsAcceptor::from) })
    }

    pub(crate) fn scheme(&self) -> &'static str {
        if self.tls.is_some() { "https" } else { "http" }
    }

    pub(crate) fn is_loopback(&self) -> bool {
        self.socket.local_addr().is_ok_and(|address| address.ip().is_loopback())
    }

    pub(crate) async fn serve(self, server: &Arc<Server>, router: Router) {
        let env = server.node.env();
        let connections_max = env.memory.budget() / BUDGET_BYTES_PER_CONNECTION;
        let places = Arc::new(Semaphore::new(connections_max));
        let accept = async {
            loop {
                let place = places.clone().acquire_owned().await.expect("the semaphore is never closed");
                match self.socket.accept().await {
                    Ok((socket, address)) => {
                        let keep_alive = places.available_permits() > connections_max / 4;
                        let connection = Connection {
                            server: server.clone(),
                            router: router.clone(),
                            address,
                            keep_alive,
                        };
                        let served = connection.open(socket, self.tls.clone());
                        env.tasks.spawn(async move { (served.await, drop(place)) }).detach();
                    }
                    Err(error) => {
                        tracing::warn!(%error, "cannot accept a client; is `ulimit -n` too low?");
                        tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                    }
                }
            }
        };
        server.draining.run_until_cancelled(accept).await;
        drop(self);
        let all_closed = places.acquire_many(connections_max as u32);
        if timeout(server.settings.drain_time_max, all_closed).await.is_err() {
            tracing::warn!("stopping with requests still under way");
        }
    }
}

struct Connection {
    server: Arc<Server>,
    router: Router,
    address: SocketAddr,
    keep_alive: bool,
}

impl Connection {
    async fn open(self, socket: TcpStream, tls: Option<TlsAcceptor>) -> io::Result<()> {
        socket.set_nodelay(true)?;
        match tls {
            Some(tls) => {
                let stream = timeout(self.server.settings.patience, tls.accept(socket)).await??;
                self.serve(Box::new(stream)).await
            }
            None => self.serve(Box::new(socket)).await,
        }
        .map_err(io::Error::other)
    }

    /// When the client hangs up, hyper drops the handler's future, and that cancels the query on every node.
    async fn serve(self, stream: Box<dyn Stream>) -> hyper::Result<()> {
        let hang_up = HangUp::default();
        let sent_bytes = self.server.metrics.sent_bytes.clone();
        let stream = Patient::new(stream, self.server.settings.patience, hang_up.clone(), sent_bytes);
        let service = hyper::service::service_fn(|mut request: hyper::Request<Incoming>| {
            request.extensions_mut().insert(self.address);
            request.extensions_mut().insert(hang_up.clone());
            self.router.clone().call(request)
        });
        let mut connection = pin!(
            http1::Builder::new()
                .keep_alive(self.keep_alive)
                .timer(TokioTimer::new())
                .header_read_timeout(IDLE_TIME_MAX)
                .max_buf_size(CONNECTION_BUFFER_BYTES_MAX)
                .title_case_headers(true)
                .serve_connection(TokioIo::new(stream), service)
        );
        if let Some(outcome) = self.server.draining.run_until_cancelled(connection.as_mut()).await {
            return outcome;
        }
        connection.as_mut().graceful_shutdown();
        connection.await
    }
}

trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<S: AsyncRead + AsyncWrite + Send + Unpin> Stream for S {}
