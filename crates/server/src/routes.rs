//! Every path, and the role that it needs.
//!
//! The paths that serve data are told apart by a `match`. A router copies its layers and boxes their futures for every
//! request, which costs a short query more than its look-ups do.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::extract::{Request, State};
use axum::http::{HeaderValue, Method, StatusCode, Uri, header};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use futures::FutureExt;
use futures::future::BoxFuture;
use hexad_log::Warrant;
use hexad_node::load::confined;
use tower::{Layer, ServiceExt, service_fn};
use tower_http::cors::{AllowHeaders, AllowOrigin, Any, CorsLayer};

use crate::access::{Client, beside_check};
use crate::revocation::break_off_if_revoked;
use crate::{
    Problem, Role, Server, admin, conditions, form_timeout, graph_store, guard, history, metrics, prefixes,
    probes, protocol, workbench,
};

const PREFLIGHT_KEPT: Duration = Duration::from_secs(3600);

/// A path that serves data.
#[derive(Clone, Copy)]
enum Endpoint {
    Sparql,
    GraphStore,
    Void,
    Shacl,
    Mcp,
}

fn endpoint_at(path: &str) -> Option<Endpoint> {
    Some(match path {
        "/sparql" | "/sparql/" => Endpoint::Sparql,
        "/.well-known/void" => Endpoint::Void,
        "/shacl" => Endpoint::Shacl,
        "/mcp" | "/mcp/" => Endpoint::Mcp,
        "/store" => Endpoint::GraphStore,
        path if path.strip_prefix("/store/").is_some_and(|graph| !graph.is_empty()) => Endpoint::GraphStore,
        _ => return None,
    })
}

pub fn is_sparql(path: &str) -> bool {
    matches!(endpoint_at(path), Some(Endpoint::Sparql))
}

pub fn serves_data(path: &str) -> bool {
    endpoint_at(path).is_some()
}

/// `router` has the paths that serve no data.
pub async fn dispatch(server: &Arc<Server>, router: &Router, request: Request) -> Response {
    let Some(endpoint) = endpoint_at(request.uri().path()) else {
        return router.clone().oneshot(request).await.into_response();
    };
    if request.method() == Method::OPTIONS || request.headers().contains_key(header::ORIGIN) {
        return serve_page(server.clone(), endpoint, request).await;
    }
    let mut response = serve(server, endpoint, request).await;
    response.headers_mut().append(header::VARY, HeaderValue::from_static("origin"));
    response
}

/// As [`serve`], with what [CORS](https://fetch.spec.whatwg.org/#http-cors-protocol) asks for.
fn serve_page(server: Arc<Server>, endpoint: Endpoint, request: Request) -> BoxFuture<'static, Response> {
    let cors = CorsLayer::new()
        .allow_origin(pages_that_see_answers(server.clone()))
        .allow_methods(Any)
        .allow_headers(AllowHeaders::mirror_request())
        .expose_headers(Any)
        .max_age(PREFLIGHT_KEPT);
    let service = service_fn(move |request| {
        let server = server.clone();
        async move { Ok::<_, Infallible>(serve(&server, endpoint, request).await) }
    });
    cors.layer(service).oneshot(request).map(IntoResponse::into_response).boxed()
}

/// The handlers take updates too, and ask for the write role once they know that a request is one.
async fn serve(server: &Arc<Server>, endpoint: Endpoint, request: Request) -> Response {
    let (mut head, mut body) = request.into_parts();
    let admitted = match matches!(endpoint, Endpoint::Sparql) && form_timeout::may_have(&head, &body) {
        true => {
            Box::pin(form_timeout::bound(server, &mut body, guard::admit(server, Role::Read, &mut head)))
                .await
        }
        false => guard::admit(server, Role::Read, &mut head).await,
    };
    let _under_way = match admitted {
        Ok(under_way) => under_way,
        Err(problem) => return problem.into_response(),
    };
    let warrant = Some(Client::of(&head).warrant);
    // Every connection keeps room for this future, so all but a query's is boxed.
    let outcome = match (endpoint, &head.method) {
        (Endpoint::Sparql, &(Method::GET | Method::HEAD | Method::POST)) => {
            beside_check(server, &head, pin!(Warrant::scope(warrant, protocol::handle(server, &head, body))))
                .await
        }
        (Endpoint::Sparql, method) => {
            return ([(header::ALLOW, "GET,HEAD,POST")], method_not_allowed(method)).into_response();
        }
        (Endpoint::GraphStore, _) => {
            Warrant::scope(warrant, Box::pin(graph_store::handle(server, head, body))).await
        }
        (Endpoint::Shacl, &Method::POST) => {
            Warrant::scope(warrant, Box::pin(crate::validation::handle(server, &head, body))).await
        }
        (Endpoint::Mcp, &Method::POST) => Box::pin(crate::mcp::handle(server, &head, body)).await,
        (Endpoint::Shacl | Endpoint::Mcp, method) => {
            return ([(header::ALLOW, "POST")], method_not_allowed(method)).into_response();
        }
        (Endpoint::Void, &(Method::GET | Method::HEAD)) => {
            Warrant::scope(warrant, Box::pin(crate::void::handle(server, &head))).await
        }
        (Endpoint::Void, method) => {
            return ([(header::ALLOW, "GET,HEAD")], method_not_allowed(method)).into_response();
        }
    };
    break_off_if_revoked(&server.node, warrant, outcome.into_response())
}

pub fn router(server: &Arc<Server>) -> Router {
    async fn guarded(
        State((server, role)): State<(Arc<Server>, Role)>,
        request: Request,
        next: Next,
    ) -> Result<Response, Problem> {
        let (mut head, body) = request.into_parts();
        let _under_way = guard::admit(&server, role, &mut head).await?;
        let body = if takes_body(head.uri.path()) { body } else { refuse_body(body).await? };
        if head.method.is_safe() {
            conditions::refuse_if_match(&head.headers)?;
        } else if !head.uri.path().starts_with("/log/") {
            // A revert asks for its key first.
            conditions::refuse_unsupported(&head.headers)?;
            conditions::refuse_conditional(&head.headers, "this request")?;
        }
        crate::audit::Announcement::make(&head).await?;
        let warrant = Some(Client::of(&head).warrant);
        let response = Warrant::scope(warrant, next.run(Request::from_parts(head, body))).await;
        Ok(break_off_if_revoked(&server.node, warrant, response))
    }
    let needing = |role, routes: Router<Arc<Server>>| {
        routes.route_layer(from_fn_with_state((server.clone(), role), guarded))
    };
    Router::new()
        .merge(probes::routes())
        .merge(workbench::routes())
        .merge(needing(Role::Read, Router::new().route("/metrics", get(metrics::scrape))))
        .merge(needing(Role::Read, prefixes::reader_routes()))
        .merge(needing(Role::Admin, prefixes::admin_routes()))
        .merge(needing(Role::Read, history::routes()))
        .merge(needing(Role::Admin, history::admin_routes()))
        .merge(needing(Role::Write, admin::confined_routes()))
        .merge(needing(Role::Admin, admin::routes()))
        .merge(needing(Role::Admin, crate::audit::routes()))
        .fallback(async |uri: Uri| {
            Problem::new(StatusCode::NOT_FOUND, format!("there is nothing at {}; try /sparql", uri.path()))
        })
        .method_not_allowed_fallback(async |method: Method| method_not_allowed(&method))
        .with_state(server.clone())
}

/// Of the router's paths, only the loader's and the audit's do.
fn takes_body(path: &str) -> bool {
    path.strip_prefix(confined::PATH_PREFIX).unwrap_or(path).starts_with("/load/")
        || path.starts_with(crate::audit::PAGE_PATH)
}

/// Parameters that were posted as a form must not be left out without a word.
async fn refuse_body(body: Body) -> Result<Body, Problem> {
    let refusal = |_| Problem::bad_request("this request takes no body; put its parameters in the URL");
    axum::body::to_bytes(body, 0).await.map(Body::from).map_err(refusal)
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
