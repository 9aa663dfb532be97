//! Every path, and the role that it needs.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::http::{Method, StatusCode, Uri};
use axum::middleware::from_fn_with_state;
use axum::routing::get;
use tower_http::cors::{AllowHeaders, AllowOrigin, Any, CorsLayer};

use crate::{
    Problem, Role, Server, admin, description, graph_store, guard, metrics, probes, protocol, workbench,
};

const PREFLIGHT_KEPT: Duration = Duration::from_secs(3600);

pub fn router(server: &Arc<Server>) -> Router {
    let needing = |role, routes: Router<Arc<Server>>| {
        routes.route_layer(from_fn_with_state((server.clone(), role), guard::admit))
    };
    let cors = CorsLayer::new()
        .allow_origin(pages_that_see_answers(server.clone()))
        .allow_methods(Any)
        .allow_headers(AllowHeaders::mirror_request())
        .expose_headers(Any)
        .max_age(PREFLIGHT_KEPT);
    // These take updates too, and ask for the write role once they know that a request is one.
    let protocols =
        protocol::routes().merge(graph_store::routes()).route("/.well-known/void", get(description::void));
    // Set before the CORS layer too, or it would take the place of that layer's answer to a preflight.
    let wrong_method = async |method: Method| method_not_allowed(&method);
    Router::new()
        .merge(probes::routes())
        .merge(workbench::routes())
        .merge(needing(Role::Read, protocols).method_not_allowed_fallback(wrong_method).layer(cors))
        .merge(needing(Role::Read, Router::new().route("/metrics", get(metrics::scrape))))
        .merge(needing(Role::Write, admin::confined_routes()))
        .merge(needing(Role::Admin, admin::routes()))
        .fallback(async |uri: Uri| {
            Problem::new(StatusCode::NOT_FOUND, format!("there is nothing at {}; try /sparql", uri.path()))
        })
        .method_not_allowed_fallback(wrong_method)
        .with_state(server.clone())
}

/// Where there are tokens any page may send one, and a preflight does not show whether it will. The guard refuses the rest.
fn pages_that_see_answers(server: Arc<Server>) -> AllowOrigin {
    AllowOrigin::predicate(move |_, head| {
        server.settings.allowed_origins.has_sender(&head.headers)
            || server.node.access_policy(&server.node.log().layout()).admin_token_sha256.is_some()
    })
}

pub fn method_not_allowed(method: &Method) -> Problem {
    Problem::new(StatusCode::METHOD_NOT_ALLOWED, format!("{method} is not allowed here"))
}
