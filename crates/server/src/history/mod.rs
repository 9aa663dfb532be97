//! The past: the tags that keep snapshots.

mod tags;

use std::sync::Arc;

use axum::Router;
use axum::routing::{get, post};

use crate::Server;

/// Those that need the read role.
pub fn routes() -> Router<Arc<Server>> {
    Router::new().route("/tags", get(tags::list))
}

/// A tag holds disk for good, and a paper may cite it, so only an administrator makes or deletes one.
pub fn admin_routes() -> Router<Arc<Server>> {
    Router::new().route("/tags/{name}", post(tags::create).delete(tags::delete))
}
