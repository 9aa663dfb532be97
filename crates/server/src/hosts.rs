//! The defence against DNS rebinding.
//!
//! A web page can point its own domain name at our address. It is then our origin as far as the browser knows,
//! and may send anything and read the answer. Only the `Host` header gives it away. So a request without a token
//! is trusted only if it reached us by a name that a stranger cannot own.

use std::net::IpAddr;
use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::uri::Authority;
use axum::http::{HeaderMap, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};

use crate::{Problem, Server, body};

/// Stands before every route. A cluster that asks for no tokens answers nothing under a stranger's name.
pub async fn check(State(server): State<Arc<Server>>, request: Request, next: Next) -> Response {
    if server.settings.admin_token_sha256.is_some() || is_trusted(&server, request.headers()) {
        return next.run(request).await;
    }
    let (head, unread) = request.into_parts();
    body::discard(&head.headers, unread).await;
    refusal().into_response()
}

/// The answer to a request that needs a trusted `Host` and has none.
pub fn refusal() -> Problem {
    let detail = "without a token, use this node's address, or add the name in the Host header to `http.allowed_hosts`";
    Problem::new(StatusCode::FORBIDDEN, detail)
}

/// Whether the `Host` header is one of our names. A request without one does not come from a browser.
pub fn is_trusted(server: &Server, headers: &HeaderMap) -> bool {
    headers.get_all(header::HOST).iter().all(|host| {
        Authority::try_from(host.as_bytes()).is_ok_and(|authority| is_our_name(server, authority.host()))
    })
}

fn is_our_name(server: &Server, name: &str) -> bool {
    let is_address = name.trim_matches(['[', ']']).parse::<IpAddr>().is_ok();
    // Nobody can register a name without a dot, and that is how containers and neighbours call each other.
    let is_neighbours_name = !server.is_loopback && !name.contains('.');
    let is_allowed = |allowed: &String| allowed == "*" || allowed.eq_ignore_ascii_case(name);
    is_address
        || name.eq_ignore_ascii_case("localhost")
        || is_neighbours_name
        || server.settings.allowed_hosts.iter().any(is_allowed)
}
