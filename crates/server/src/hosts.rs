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

use crate::{Listener, Problem, Settings, body};

/// The names by which a client without a token may reach this node.
pub struct Hosts {
    allowed: Vec<String>,
    /// Whether only this machine can connect.
    pub is_loopback: bool,
    asks_for_tokens: bool,
}

/// A layer for a router: it refuses what [`Hosts::lets_in`] does not.
pub async fn check(State(hosts): State<Arc<Hosts>>, request: Request, next: Next) -> Response {
    if hosts.lets_in(request.headers()) { next.run(request).await } else { refuse(request).await }
}

/// Turns away a request that came under a stranger's name.
async fn refuse(request: Request) -> Response {
    let (head, unread) = request.into_parts();
    body::discard(&head.headers, unread).await;
    refusal().into_response()
}

/// The answer to a request that needs a trusted `Host` and has none.
pub fn refusal() -> Problem {
    let detail = "without a token, use this node's address, or add the name in the Host header to `http.allowed_hosts`";
    Problem::new(StatusCode::FORBIDDEN, detail)
}

impl Hosts {
    pub fn new(settings: &Settings, listener: &Listener) -> Arc<Self> {
        Arc::new(Self {
            allowed: settings.allowed_hosts.clone(),
            is_loopback: listener.is_loopback(),
            asks_for_tokens: settings.admin_token_sha256.is_some(),
        })
    }

    /// A cluster that asks for no tokens answers nothing under a stranger's name.
    pub fn lets_in(&self, headers: &HeaderMap) -> bool {
        self.asks_for_tokens || self.are_trusted(headers)
    }

    /// Whether the `Host` header is one of our names. A request without one does not come from a browser.
    pub fn are_trusted(&self, headers: &HeaderMap) -> bool {
        headers.get_all(header::HOST).iter().all(|host| {
            Authority::try_from(host.as_bytes()).is_ok_and(|authority| self.is_our_name(authority.host()))
        })
    }

    fn is_our_name(&self, name: &str) -> bool {
        let is_address = name.trim_matches(['[', ']']).parse::<IpAddr>().is_ok_and(|address| {
            // `0.0.0.0` and `::ffff:127.0.0.1` lead to loopback too. But a browser does not count them as local, and so
            // leaves out the headers that show which page is asking.
            let is_disguised = address.is_unspecified() || address.to_canonical() != address;
            !(self.is_loopback && is_disguised)
        });
        // Nobody can register a name without a dot, and that is how containers and neighbours call each other.
        let is_neighbours_name = !self.is_loopback && !name.contains('.');
        let is_allowed = |allowed: &String| allowed == "*" || allowed.eq_ignore_ascii_case(name);
        is_address
            || name.eq_ignore_ascii_case("localhost")
            || is_neighbours_name
            || self.allowed.iter().any(is_allowed)
    }
}
