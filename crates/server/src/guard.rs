//! What happens around every handler: the client is identified, its role and limits are checked, and a panic
//! becomes a 500.

use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::Request;
use axum::http::request::Parts;
use axum::http::{HeaderMap, HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use futures::{FutureExt, TryFutureExt};
use tokio::time::Instant;

use crate::access::Client;
use crate::admin::orders;
use crate::audit::Note;
use crate::connections::Connection;
use crate::idempotency::ClientKey;
use crate::limits::Admitted;
use crate::parameters::Parameters;
use crate::{Problem, Role, Server, body, hosts, origins, routes};

/// How long a request that is over its client's limits waits to hear whether it repeats a write. No limit counts it.
const LOOK_UP_TIME_MAX: Duration = Duration::from_secs(2);
/// A preflight's list of headers is sent back to anybody, and a connection keeps a buffer as long as its longest head.
const PREFLIGHT_LIST_BYTES_MAX: usize = 4 << 10;
/// What an operator may ask in a format that [is not served](hexad_model::Format::OLDEST_SERVED).
const PATHS_BEFORE_UPGRADE: [&str; 4] = ["/admin/upgrade", "/admin/cluster", "/admin/lost", "/metrics"];

/// Leaves the [`Client`] among the request's extensions. The request keeps the result until it is answered.
pub async fn admit<'a>(server: &'a Server, role: Role, head: &mut Parts) -> Result<Admitted<'a>, Problem> {
    let client = Client::identify(server, head).await?;
    Note::of(server, head).inspect(|note| note.client(&client));
    client.require(role)?;
    if !PATHS_BEFORE_UPGRADE.contains(&head.uri.path()) {
        server.node.log().layout().format.check_is_served()?;
    }
    // Waiting clients pile up during an outage, which is when an operator must get through.
    if role < Role::Admin {
        server.connections.refuse_if_saturated()?;
        Connection::of(head).note_request_at(server.node.log().layout().version);
        if server.node.is_purging_itself() && head.uri.path() != "/metrics" {
            let deadline = server.deadline(client.arrived, Parameters::of_url(head)?.take_timeout()?);
            Box::pin(server.node.wait_until_purged(deadline)).await?;
        }
    }
    let allowance = server.audit.as_ref().map_or(Ok(()), |audit| audit.check_allowance(&client, role));
    let under_way = allowance.and_then(|()| server.limits.admit(&client.name, &server.settings));
    head.extensions.insert(client);
    match under_way {
        Ok(under_way) => {
            if head.uri.path() == orders::DATE_PATH {
                under_way.refund();
            }
            Note::of(server, head).inspect(|note| note.admit(Client::of(head)));
            Ok(under_way)
        }
        Err(error) => {
            let key = ClientKey::look_up(server, head, Instant::now() + LOOK_UP_TIME_MAX);
            Err(key.refuse_unread(server, error.into()).await)
        }
    }
}

/// Stands before every route. It is a plain function, because each layer of a router is copied for every request.
pub fn handle<'a>(
    server: &'a Arc<Server>,
    router: &'a Router,
    request: Request,
) -> impl Future<Output = Response> + 'a {
    match &server.audit {
        None => answer(server, router, request).left_future(),
        Some(audit) => {
            Box::pin(audit.around(request, move |it| Box::pin(answer(server, router, it)))).right_future()
        }
    }
}

async fn answer(server: &Arc<Server>, router: &Router, request: Request) -> Response {
    let list = request.headers().get(header::ACCESS_CONTROL_REQUEST_HEADERS);
    let mut response = if list.is_some_and(|list| list.len() > PREFLIGHT_LIST_BYTES_MAX) {
        let detail = format!("Access-Control-Request-Headers may have {PREFLIGHT_LIST_BYTES_MAX} bytes");
        Problem::new(StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE, detail).into_response()
    } else if server.hosts.lets_in(request.headers()) {
        let (head, mut body) = request.into_parts();
        let unread = body::Lent::replace(&head.headers, &mut body);
        let serves_data = routes::serves_data(head.uri.path());
        let handling = routes::dispatch(server, router, Request::from_parts(head, body));
        if serves_data {
            server.node.expect_to_show_commits();
        }
        let response = or_problem(handling).await.into_response();
        match serves_data {
            true => server.node.note_snapshots_and_appends().await,
            false => server.node.note_shown_commits().await,
        }
        if let Some(Ok(unread)) = unread.map(|mut unread| unread.try_recv()) {
            body::discard_meanwhile(server, &HeaderMap::new(), unread);
        }
        response
    } else {
        let (head, unread) = request.into_parts();
        body::discard_meanwhile(server, &head.headers, unread);
        hosts::refusal().into_response()
    };
    // A cache may otherwise keep an answer for as long as it likes, and give it out after a later write.
    response.headers_mut().insert(header::CACHE_CONTROL, HeaderValue::from_static("no-cache"));
    if response.status() == StatusCode::SERVICE_UNAVAILABLE
        && let Some(recovery) = crate::idempotency::last_recovery(server)
    {
        response.headers_mut().insert(hexad_model::NEW_KEY_HEADER, recovery);
        // A running node never changes its epoch.
        let age = server.started.elapsed().as_millis() as u64;
        response.headers_mut().insert(hexad_model::RECOVERY_AGE_HEADER, age.into());
    }
    origins::isolate(response.headers_mut());
    server.metrics.count_response(response.status());
    response
}

/// Runs `work`, and turns its panic into a problem. What it held is released as it unwinds.
pub fn or_problem<T>(work: impl Future<Output = T>) -> impl Future<Output = Result<T, Problem>> {
    AssertUnwindSafe(work).catch_unwind().map_err(|_| Problem::panicked())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_panic_in_a_requests_task_is_a_500() {
        let tasks = hexad_runtime::Tasks::new();
        let outcome: Result<(), _> = or_problem(tasks.spawn(async { panic!("a bug") })).await;
        assert_eq!(outcome.into_response().status(), 500);
    }
}
