//! A node's face to clients: the SPARQL protocols, access control, metrics and the workbench.
//!
//! A request reads top to bottom: `listen` accepts its connection, `routes` picks its handler, `guard` finds
//! out who sent it, `body` reads it into a `room` of reserved memory, and `protocol` or `graph_store` turns it into a
//! query or an update for the node. `answer` runs a query and `results` writes its rows, into a `spool` that
//! is complete before the status line is sent. Whatever goes wrong becomes a `problem`.

mod access;
mod answer;
mod body;
mod description;
mod documents;
mod expansion;
mod federation;
mod graph_store;
mod guard;
mod gzip;
mod limits;
mod listen;
mod load;
mod metrics;
mod overview;
mod parameters;
mod patience;
mod probes;
mod problem;
mod protocol;
mod resident;
pub mod results;
mod room;
mod routes;
mod running;
mod settings;
mod shards;
mod sink;
mod spool;
mod tokens;
mod workbench;

use std::sync::Arc;

use hexad_model::{Layout, Result, Role};
use hexad_node::Node;
use tokio_util::sync::CancellationToken;

pub use listen::Listener;
pub use probes::Readiness;
pub(crate) use problem::Problem;
pub use resident::resident_bytes;
pub use settings::Settings;
pub use tokens::{new_token, token_hash};

pub struct Server {
    node: Arc<Node>,
    settings: Settings,
    /// `http` or `https`.
    scheme: &'static str,
    rooms: room::Rooms,
    spools: Arc<spool::Spools>,
    limits: limits::Limits,
    running: running::Running,
    metrics: metrics::Metrics,
    /// Cancelled when the node is asked to stop.
    draining: CancellationToken,
}

impl Server {
    /// Serves clients until `stop` is cancelled, then until the requests under way are answered, or
    /// [`Settings::drain_time_max`] has passed.
    pub async fn run(
        node: Arc<Node>,
        settings: Settings,
        listener: Listener,
        stop: CancellationToken,
    ) -> Result<()> {
        let env = node.env();
        node.federate(federation::Endpoints::new(env, &settings.services));
        let server = Arc::new(Self {
            scheme: listener.scheme(),
            rooms: room::Rooms::new(&env.memory),
            spools: spool::Spools::new(env, settings.spool_bytes_max)?,
            limits: limits::Limits::default(),
            running: running::Running::default(),
            metrics: metrics::Metrics::new(),
            draining: stop,
            settings,
            node,
        });
        overview::answer_peers(&server);
        tokens::answer_peers(&server);
        listener.serve(&server, routes::router(&server)).await;
        Ok(())
    }

    /// A layout that holds every change made before the call.
    async fn confirmed_layout(&self) -> Result<Arc<Layout>> {
        let log = self.node.log();
        log.layout_at_least(log.read_commit().await?.layout_version).await
    }
}
