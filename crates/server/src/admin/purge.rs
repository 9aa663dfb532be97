//! `/admin/purge`: a `POST` begins one, and a `GET` answers 202 with what it is waiting for, until it is done.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::http::StatusCode;
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use serde_json::{Value, json};
use tokio::time::Instant;

use crate::parameters::Parameters;
use crate::{Problem, Server};

/// Comparing an old tag with the latest snapshot reads all that has been written since.
const BEGIN_TIME_MAX: Duration = Duration::from_secs(80);
const STATUS_TIME_MAX: Duration = Duration::from_secs(20);
const LINES_MAX: usize = 20;

pub fn routes() -> Router<Arc<Server>> {
    Router::new().route("/admin/purge", get(status).post(begin))
}

async fn begin(State(server): State<Arc<Server>>, head: Parts) -> Result<(StatusCode, Json<Value>), Problem> {
    // It cannot be undone, so `?dry-run` or `?graph=` must not be ignored.
    Parameters::of_url(&head)?.refuse_unknown("a purge")?;
    let through = server.node.begin_purge(Instant::now() + BEGIN_TIME_MAX).await?;
    Ok((StatusCode::ACCEPTED, Json(json!({ "commit": server.node.number_of(through) }))))
}

async fn status(State(server): State<Arc<Server>>) -> Result<Response, Problem> {
    let mut waits = server.node.purge_waits(Instant::now() + STATUS_TIME_MAX).await?;
    if waits.is_empty() {
        return Ok(StatusCode::NO_CONTENT.into_response());
    }
    if waits.len() > LINES_MAX {
        let more = waits.split_off(LINES_MAX).len();
        waits.push(format!("and {more} more"));
    }
    Ok((StatusCode::ACCEPTED, waits.join("\n") + "\n").into_response())
}
