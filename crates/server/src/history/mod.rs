//! The past: the tags that keep snapshots, the list of commits, what they changed, and undoing one.

mod changes;
mod commits;
mod shuffle;
mod tags;

use std::sync::Arc;

use axum::Router;
use axum::routing::{get, post};

use crate::Server;

/// Those that need the read role. A revert asks for more itself.
pub fn routes() -> Router<Arc<Server>> {
    Router::new()
        .route("/tags", get(tags::list))
        .route("/changes", get(changes::get))
        .route("/log", get(commits::list))
        .route("/log/{commit}/revert", post(commits::revert))
}

/// A tag holds disk for good, and a paper may cite it, so only an administrator makes or deletes one.
pub fn admin_routes() -> Router<Arc<Server>> {
    Router::new().route("/tags/{name}", post(tags::create).delete(tags::delete))
}
