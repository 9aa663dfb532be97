//! A `timeout` in a form, for the waits before a request is let in and its body is read.

use std::time::Duration;

use axum::body::Body;
use axum::http::request::Parts;
use axum::http::{Method, header};
use futures::{StreamExt, stream};
use hexad_model::Error;
use http_body::Body as _;
use http_body_util::BodyExt;
use tokio::time::{Instant, sleep, sleep_until};

use crate::body::TAIL_BYTES_MAX;
use crate::parameters::{Parameters, media_type};
use crate::{Problem, Server};

/// Most requests are let in sooner, and their bodies are not touched.
const USUAL_WAIT_MAX: Duration = Duration::from_millis(100);

/// Whether it is a short form that comes with a token, and without being asked for.
pub fn may_have(head: &Parts, body: &Body) -> bool {
    head.method == Method::POST
        && head.headers.contains_key(header::AUTHORIZATION)
        && !head.headers.contains_key(header::EXPECT)
        && body.size_hint().upper().is_some_and(|bytes| bytes <= TAIL_BYTES_MAX as u64)
        && media_type(&head.headers).is_ok_and(|it| it == "application/x-www-form-urlencoded")
}

/// Awaits `admission` until the timeout that is in `body`. That can still be read afterwards.
pub async fn bound<T>(
    server: &Server,
    body: &mut Body,
    admission: impl Future<Output = Result<T, Problem>>,
) -> Result<T, Problem> {
    let (arrived, mut form, mut failure) = (Instant::now(), Vec::new(), None);
    let expiry = async {
        sleep(USUAL_WAIT_MAX).await;
        while let Some(frame) = body.frame().await {
            form.extend(frame.map_err(|error| failure = Some(error)).ok()?.into_data().unwrap_or_default());
        }
        let timeout = {
            let mut parameters = Parameters::default();
            parameters.add_form(&form).ok()?;
            parameters.take_timeout().ok()??
        };
        sleep_until(server.deadline(arrived, Some(timeout))).await;
        Some(Error::Unavailable("its token could not be checked in time".into()))
    };
    let outcome = tokio::select! {
        biased;
        outcome = admission => outcome,
        Some(late) = expiry => Err(late.into()),
    };
    if !form.is_empty() || failure.is_some() {
        let read = stream::iter([Ok(form.into())].into_iter().chain(failure.map(Err)));
        *body = Body::from_stream(read.chain(std::mem::take(body).into_data_stream()));
    }
    outcome
}
