//! The routes that need the admin role: an operator's view and orders, and what bulk loads and backups call.

mod bulk;
mod nodes;
pub mod orders;
mod purge;
mod shards;
pub mod tokens;

use std::sync::Arc;

use axum::Router;

pub use self::bulk::confined_routes;
pub use self::nodes::{NOT_MEMBERS, ORDER_STUCK, answer_peers};
use crate::Server;

pub fn routes() -> Router<Arc<Server>> {
    nodes::routes()
        .merge(shards::routes())
        .merge(tokens::routes())
        .merge(orders::routes())
        .merge(bulk::routes())
        .merge(purge::routes())
}
