//! Accepting clients' connections, and letting go of them when the node stops.

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use hexad_node::NodeState;
use hexad_runtime::{Descriptors, Memory, Metered, Pool, TLS_SEND_BYTES_MAX};
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use parking_lot::Mutex;
use rustix::process::getrlimit;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::server::TlsStream;

use crate::arrival::Arrival;
use crate::connections::{Capacity, Connection, Hold, Resource};
use crate::patience::{BUFFER_BYTES_MAX, Patient, WatchedBody};
use crate::unparsed::Exchanges;
use crate::{Server, Settings, guard};

const BACKLOG: u32 = 4096;
/// One connection is allowed for each so much of the memory budget. Beyond that, an idle one makes way for a new one.
const BUDGET_BYTES_PER_CONNECTION: usize = 256 << 10;
const BUDGET_PARTS_FOR_BUFFERS: usize = 10;
/// A URL is held once as it came, and about twice more as parameters.
const BYTES_PER_URL_BYTE: usize = 2;
/// A stream buffers about a quarter of this. It also keeps a query running, and only so many may run.
const CLIENT_BYTES_PER_STREAM: usize = 4 << 20;
const STREAMS_MAX: usize = 16;
/// Longer than most clients keep an idle connection, so that they close it first and never race with us.
const IDLE_TIME_MAX: Duration = Duration::from_secs(120);
/// Accepting fails when the process is out of file descriptors; trying again at once would spin.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// Well within the time for which the log keeps idempotency keys beyond its promise.
const NEW_TIME_MAX: Duration = Duration::from_secs(20);
/// A backlog is empty if no client has been accepted for this long.
const EMPTY_BACKLOG_TIME: Duration = Duration::from_millis(5);

/// How often a stopping node looks whether all its clients have gone.
const DRAIN_INTERVAL: Duration = Duration::from_millis(5);

/// What a node's connections may hold before slow ones make way.
pub(crate) fn capacity(memory: &Memory, settings: &Settings) -> Capacity {
    let files_max = getrlimit(rustix::process::Resource::Nofile).current.unwrap_or(u64::MAX);
    Capacity {
        sockets: ((memory.budget() / BUDGET_BYTES_PER_CONNECTION) as u64)
            .min(Descriptors::Clients.limit(files_max)),
        buffer_bytes: (memory.budget() / BUDGET_PARTS_FOR_BUFFERS) as u64,
        streams: (memory.limit(Pool::Client) / CLIENT_BYTES_PER_STREAM).clamp(2, STREAMS_MAX) as u64,
        spool_bytes: settings.spool_bytes_max / 2,
    }
}

/// Bound before the node starts, so that a port in use is found before anything is touched.
pub struct Listener {
    pub(crate) socket: TcpListener,
    pub(crate) tls: Option<TlsAcceptor>,
    /// Nothing in its backlog is older.
    emptied_at: Mutex<Instant>,
}

impl Listener {
    pub fn bind(address: SocketAddr, tls: Option<Arc<ServerConfig>>) -> io::Result<Self> {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        Ok(Self {
            socket: socket.listen(BACKLOG)?,
            tls: tls.map(TlsAcceptor::from),
            emptied_at: Mutex::new(Instant::now()),
        })
    }

    /// Whether nothing can have waited long in its backlog.
    pub(crate) fn is_new(&self) -> bool {
        self.emptied_at.lock().elapsed() < NEW_TIME_MAX
    }

    /// Accepts a client of a node that is still starting. That keeps the listener [new](Self::is_new) for as long as
    /// the node is not paused.
    pub(crate) async fn accept_while_starting(&self) -> io::Result<(TcpStream, SocketAddr)> {
        let note_emptiness = async {
            loop {
                // The time from before the wait, which a pause may lengthen.
                let began = Instant::now();
                sleep(EMPTY_BACKLOG_TIME).await;
                *self.emptied_at.lock() = began;
                sleep(NEW_TIME_MAX / 10).await;
            }
        };
        tokio::select! {
            biased;
            accepted = self.socket.accept() => accepted,
            never = note_emptiness => never,
        }
    }

    pub(crate) fn scheme(&self) -> &'static str {
        if self.tls.is_some() { "https" } else { "http" }
    }

    pub(crate) fn is_loopback(&self) -> bool {
        self.socket.local_addr().is_ok_and(|address| address.ip().is_loopback())
    }

    pub(crate) async fn serve(self, server: &Arc<Server>, router: Router) {
        let (env, connections) = (server.node.env(), &server.connections);
        let accept = async {
            loop {
                match self.socket.accept().await {
                    Ok((socket, address)) => {
                        let (registration, tls) = (connections.register(address.ip()), self.tls.clone());
                        let connection = registration.connection.clone();
                        let session = Session { server: server.clone(), router: router.clone(), connection };
                        let serve = async move {
                            tokio::select! {
                                biased;
                                () = registration.connection.closing() => {}
                                _ = session.open(socket, tls) => {}
                            }
                            drop(registration);
                        };
                        env.tasks.spawn(serve).detach();
                    }
                    Err(error) => {
                        tracing::warn!(%error, "cannot accept a client; is `ulimit -n` too low?");
                        connections.close_slowest(Resource::Sockets);
                        sleep(ACCEPT_RETRY_DELAY).await;
                    }
                }
            }
        };
        let sweep = async {
            loop {
                connections.next_sweep().await;
                let is_ready =
                    !server.known_commits.is_starting() || server.node.status().state == NodeState::Ready;
                server.known_commits.note(server.node.log().known_commit(), is_ready);
                connections.enforce_limits();
            }
        };
        server.draining.run_until_cancelled(futures::future::join(accept, sweep)).await;
        drop(self);
        let all_closed = async {
            while !connections.is_empty() {
                sleep(DRAIN_INTERVAL).await;
            }
        };
        if timeout(server.settings.drain_time_max, all_closed).await.is_err() {
            tracing::warn!("stopping with requests still under way");
        }
    }
}

/// Makes the handshake. From then on, what TLS buffers counts against the limit on all connections' buffers.
pub(crate) async fn accept_tls<S: AsyncRead + AsyncWrite + Unpin>(
    tls: &TlsAcceptor,
    socket: S,
    connection: &Connection,
) -> io::Result<TlsStream<Metered<S, Hold>>> {
    let mut stream = tls.accept(Metered::tls(socket)).await?;
    let (socket, session) = stream.get_mut();
    socket.start(connection.hold(Resource::BufferBytes, 0));
    session.set_buffer_limit(Some(TLS_SEND_BYTES_MAX));
    Ok(stream)
}

/// Serves the requests of one connection.
struct Session {
    server: Arc<Server>,
    router: Router,
    connection: Connection,
}

impl Session {
    async fn open(self, mut socket: TcpStream, tls: Option<TlsAcceptor>) -> io::Result<()> {
        socket.set_nodelay(true)?;
        let (arrival, server) = (Arrival::default(), self.server.clone());
        let now = move || server.known_commits.sent_after(server.node.log().known_commit());
        let (reading, writing) = socket.split();
        let socket = tokio::io::join(arrival.watch(reading, now), writing);
        match tls {
            Some(tls) => {
                let stream =
                    timeout(self.server.settings.patience, accept_tls(&tls, socket, &self.connection))
                        .await??;
                self.serve(Box::new(stream), arrival).await
            }
            None => self.serve(Box::new(socket), arrival).await,
        }
        .map_err(io::Error::other)
    }

    /// When the client hangs up, hyper drops the handler's future, and that cancels the query on every node.
    async fn serve(self, stream: Box<dyn Stream + '_>, arrival: Arrival) -> hyper::Result<()> {
        let sent_bytes = self.server.metrics.sent_bytes.clone();
        let stream = Patient::new(stream, self.connection.clone(), self.server.settings.patience, sent_bytes);
        let exchanges = Exchanges::default();
        let service = hyper::service::service_fn(|mut request: hyper::Request<Incoming>| {
            request.extensions_mut().insert(arrival.sent_after());
            request.extensions_mut().insert(self.connection.clone());
            let url_bytes = request.uri().query().map_or(0, str::len) * BYTES_PER_URL_BYTE;
            let held =
                (self.connection.busy(), self.connection.hold(Resource::BufferBytes, url_bytes as u64));
            let request = request.map(|body| Body::new(WatchedBody::new(body, self.connection.clone())));
            let (server, router) = (&self.server, &self.router);
            exchanges.track(async move {
                let _held = held;
                Ok::<_, Infallible>(guard::handle(server, router, request).await)
            })
        });
        let mut connection = pin!(
            http1::Builder::new()
                .timer(TokioTimer::new())
                .header_read_timeout(IDLE_TIME_MAX)
                .max_buf_size(BUFFER_BYTES_MAX)
                .title_case_headers(true)
                .serve_connection(TokioIo::new(exchanges.watch(stream)), service)
        );
        // Every poll takes the token's lock, so each connection has a token of its own.
        let draining = self.server.draining.child_token();
        if let Some(outcome) = draining.run_until_cancelled(connection.as_mut()).await {
            if let Some((audit, status)) = self.server.audit.as_ref().zip(exchanges.refusal()) {
                audit.note_unparsed(self.connection.address(), status);
            }
            return outcome;
        }
        connection.as_mut().graceful_shutdown();
        connection.await
    }
}

trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<S: AsyncRead + AsyncWrite + Send + Unpin> Stream for S {}

#[cfg(test)]
mod costs;

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_listener_stays_new_through_a_slow_start_but_not_through_a_pause() {
        let listener = Listener::bind(([127, 0, 0, 1], 0).into(), None).unwrap();
        let waited = tokio::time::timeout(10 * NEW_TIME_MAX, listener.accept_while_starting()).await;
        assert!(waited.is_err() && listener.is_new());
        tokio::time::advance(NEW_TIME_MAX).await;
        assert!(!listener.is_new());
    }
}
