//! What a node serves before it belongs to a cluster: its probes, `POST /admin/init`, and a 503 for the rest.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use axum::middleware::from_fn_with_state;
use axum::response::Response;
use axum::routing::{get, post};
use axum::{Extension, Json, Router};
use hexad_model::{Epoch, Result};
use hexad_node::{Bootstrap, Node, NodeState};
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::{sleep, timeout};
use tower::Service;

use crate::connections::{Capacity, Connection, Connections};
use crate::hosts::{self, Hosts};
use crate::unparsed::Exchanges;
use crate::{Listener, Problem, Readiness, Settings, access, listen, probes};

/// Few enough that their buffers need not be counted. Such a node has no streams and no spools.
const CAPACITY: Capacity = Capacity { sockets: 128, buffer_bytes: u64::MAX, streams: 0, spool_bytes: 0 };
/// A connection carries one request, and none takes longer than a founding.
const CONNECTION_TIME_MAX: Duration = Duration::from_secs(40);
const CONNECTION_BUFFER_BYTES_MAX: usize = 72 << 10;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

struct Waiting {
    bootstrap: Bootstrap,
    settings: Settings,
}

/// Runs [`Bootstrap::start`], and answers clients whenever that has to wait for other nodes.
pub async fn start_node(
    bootstrap: &Bootstrap,
    settings: &Settings,
    listener: &Listener,
) -> Result<Arc<Node>> {
    tokio::select! {
        biased;
        node = bootstrap.start() => node,
        never = serve(bootstrap, settings, listener) => never,
    }
}

async fn serve<Never>(bootstrap: &Bootstrap, settings: &Settings, listener: &Listener) -> Never {
    // A node that starts at once leaves its first clients in the kernel's backlog, and so refuses none.
    bootstrap.obstacle().await;
    let router = Router::new()
        .route("/health", get(async || "alive\n"))
        .route("/ready", get(ready))
        .route("/admin/init", post(init))
        .fallback(unavailable)
        .layer(from_fn_with_state(Hosts::new(settings, listener), hosts::check))
        .with_state(Arc::new(Waiting { bootstrap: bootstrap.clone(), settings: settings.clone() }));
    let connections = Connections::new(CAPACITY, &bootstrap.env().memory);
    loop {
        let Ok((socket, address)) = listener.accept_while_starting().await else {
            sleep(ACCEPT_RETRY_DELAY).await;
            continue;
        };
        let (router, tls) = (router.clone(), listener.tls.clone());
        let registration = connections.register(address.ip());
        let connection = registration.connection.clone();
        let session = async move {
            match tls {
                None => answer(socket, router, connection).await,
                Some(tls) => {
                    if let Ok(stream) = listen::accept_tls(&tls, socket, &connection).await {
                        answer(stream, router, connection).await;
                    }
                }
            }
        };
        let serve = async move {
            tokio::select! {
                biased;
                () = registration.connection.closing() => {}
                _ = timeout(CONNECTION_TIME_MAX, session) => {}
            }
            drop(registration);
        };
        // It outlives this loop, which ends when the founding that it asked for succeeds.
        bootstrap.env().tasks.spawn(serve).detach();
        // A burst of clients is answered before more are let in, or some would have to make way.
        tokio::task::yield_now().await;
    }
}

async fn answer(stream: impl AsyncRead + AsyncWrite + Unpin, router: Router, connection: Connection) {
    let exchanges = Exchanges::default();
    let service = service_fn(|mut request: hyper::Request<Incoming>| {
        request.extensions_mut().insert(connection.clone());
        exchanges.track(router.clone().call(request))
    });
    let mut builder = http1::Builder::new();
    builder.keep_alive(false).max_buf_size(CONNECTION_BUFFER_BYTES_MAX).title_case_headers(true);
    // An error here is the client's hanging up.
    let _ = builder.serve_connection(TokioIo::new(exchanges.watch(stream)), service).await;
}

async fn ready(State(waiting): State<Arc<Waiting>>) -> Response {
    let env = waiting.bootstrap.env();
    let readiness = Readiness {
        cluster: env.net.cluster().to_owned(),
        epoch: None,
        waits_in: waiting.bootstrap.epoch(),
        id: env.node,
        state: NodeState::CatchingUp,
        voter: false,
        leader: false,
        commit: 0,
        outage: None,
        missing_commits: None,
        waits_for_disks: false,
        waits_for_votes: false,
        waits_for_upgrade: false,
        retired: false,
        stalled_repairs: Vec::new(),
    };
    probes::not_ready(&readiness, &waiting.bootstrap.obstacle().await)
}

async fn init(
    State(waiting): State<Arc<Waiting>>,
    Extension(connection): Extension<Connection>,
    headers: HeaderMap,
) -> Result<Json<Epoch>, Problem> {
    access::require_first_admin(&waiting.settings, &headers)?;
    // Nothing else here takes long, so every other connection may be closed to make way.
    let _busy = connection.busy();
    Ok(Json(waiting.bootstrap.found().await?))
}

async fn unavailable(State(waiting): State<Arc<Waiting>>) -> Problem {
    Problem::new(StatusCode::SERVICE_UNAVAILABLE, waiting.bootstrap.obstacle().await)
}
