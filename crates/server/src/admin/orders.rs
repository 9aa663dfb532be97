//! [Orders](OrderDate) for tags, tokens and prefixes: none takes effect after a later one for its name has been answered.

use std::sync::Arc;

use axum::extract::State;
use axum::http::request::Parts;
use axum::routing::get;
use axum::{Json, Router};
use hexad_log::{OrderDate, OrderedName};
use hexad_model::Commit;
use hexad_node::load::SENT_AFTER_HEADER;
use tokio::time::Instant;

use crate::access::Client;
use crate::arrival::SentAfter;
use crate::parameters::Parameters;
use crate::{Problem, Server};

pub const DATE_PATH: &str = "/admin/date";

pub fn routes() -> Router<Arc<Server>> {
    Router::new().route(DATE_PATH, get(date))
}

/// What a client puts in the [`SENT_AFTER_HEADER`] of its next order.
async fn date(State(server): State<Arc<Server>>) -> Result<Json<Commit>, Problem> {
    Ok(Json(server.node.read_commit(server.deadline(Instant::now(), None)).await?.commit))
}

fn date_of(head: &Parts) -> Result<OrderDate, Problem> {
    let Some(given) = head.headers.get(SENT_AFTER_HEADER) else {
        let SentAfter(sent_after) = *head.extensions.get().expect("the listener dates every request");
        return Ok(OrderDate { sent_after, undated_since: Some(Client::of(head).arrived) });
    };
    let sent_after = given.to_str().ok().and_then(|text| text.parse().ok());
    let sent_after =
        sent_after.ok_or_else(|| Problem::bad_request("Hexad-Sent-After is what /admin/date gave"))?;
    Ok(OrderDate { sent_after, undated_since: None })
}

/// Runs the `order` for a `name`. Its commit stops the earlier orders that are still on their way, and so must its refusal.
pub async fn carry_out<T>(
    server: &Server,
    head: &Parts,
    name: OrderedName<'_>,
    order: impl Future<Output = hexad_model::Result<T>>,
) -> Result<T, Problem> {
    let outcome = date_of(head)?.scope(order).await.map_err(Problem::from);
    if outcome.as_ref().is_err_and(|problem| problem.is_final()) {
        let deadline = server.deadline(Client::of(head).arrived, Parameters::of_url(head)?.take_timeout()?);
        server.node.log().withdraw_sendings(&name.key(), deadline).await?;
    }
    outcome
}
