//! The routes of bulk loads, dumps and backups. They are for this program's own commands, not a public API.

use std::sync::Arc;

use axum::Router;
use axum::body::Body;
use axum::extract::{Path, State};
use axum::http::{HeaderMap, StatusCode};
use axum::routing::{post, put};
use hexad_log::{LoadId, LoadRecord};
use hexad_model::{Bucket, Error, ShardId};
use hexad_node::load::{
    ADDRESSEE_HEADER, Call, CountQuads, GetEpoch, GetLayout, IdsOf, ListStaged, QuadsAfter, ReadCommit,
    TermsOf, Upload, addressee,
};
use hexad_runtime::Pool;
use http_body::Body as _;
use http_body_util::BodyExt;
use tokio::time::timeout;

use crate::{Problem, Server};

/// Memory for each byte of a call: itself, what it is decoded into, and the answer.
const BYTES_PER_CALL_BYTE: usize = 3;

pub fn routes() -> Router<Arc<Server>> {
    Router::new()
        .route(LoadRecord::PATH, post(answer::<LoadRecord>))
        .route(GetEpoch::PATH, post(answer::<GetEpoch>))
        .route(GetLayout::PATH, post(answer::<GetLayout>))
        .route(ReadCommit::PATH, post(answer::<ReadCommit>))
        .route(IdsOf::PATH, post(answer::<IdsOf>))
        .route(TermsOf::PATH, post(answer::<TermsOf>))
        .route(CountQuads::PATH, post(answer::<CountQuads>))
        .route(QuadsAfter::PATH, post(answer::<QuadsAfter>))
        .route(ListStaged::PATH, post(answer::<ListStaged>))
        .route("/load/files/{load}/{start}/{end}/{name}", put(receive_file))
}

/// Refuses a call that was meant for another node, as if that node were down.
fn check_addressee(server: &Server, headers: &HeaderMap) -> Result<(), Error> {
    let (epoch, node) = (server.node.identity().epoch, server.node.env().node);
    let own = addressee(epoch, Some(node));
    match headers.get(ADDRESSEE_HEADER) {
        Some(meant) if *meant != own && *meant != addressee(epoch, None) => {
            Err(Error::Unavailable(format!("this is {own}, and the call was for {meant:?}")))
        }
        _ => Ok(()),
    }
}

async fn answer<C: Call>(
    State(server): State<Arc<Server>>,
    headers: HeaderMap,
    body: Body,
) -> Result<Vec<u8>, Problem> {
    check_addressee(&server, &headers)?;
    let size_bytes = declared_bytes(&body)? as usize;
    let answer = async {
        let needed_bytes = size_bytes.saturating_mul(BYTES_PER_CALL_BYTE).saturating_add(C::WORKING_BYTES);
        let memory = &server.node.env().memory;
        let pool = if needed_bytes <= memory.limit(Pool::Client) / 2 { Pool::Client } else { Pool::Query };
        let _room = memory.reserve(pool, needed_bytes).await?;
        let request = axum::body::to_bytes(body, size_bytes).await.map_err(broke_off)?;
        let strange = |_| Problem::bad_request("the call does not decode; is the client another version?");
        let call: C = postcard::from_bytes(&request).map_err(strange)?;
        drop(request);
        let reply = call.answer(&server.node).await?;
        Ok(postcard::to_stdvec(&reply).map_err(|error| Error::Internal(error.to_string()))?)
    };
    timeout(C::TIMEOUT, answer).await.map_err(|_| Error::Timeout(C::PATH.into()))?
}

async fn receive_file(
    State(server): State<Arc<Server>>,
    Path((load, start, end, name)): Path<(LoadId, Bucket, Bucket, String)>,
    headers: HeaderMap,
    mut body: Body,
) -> Result<StatusCode, Problem> {
    check_addressee(&server, &headers)?;
    let size_bytes = declared_bytes(&body)?;
    let mut upload = Upload::begin(&server.node, load, ShardId { start, end }, &name, size_bytes).await?;
    let too_slow = |_| Error::Timeout("the file came too slowly".into());
    while let Some(frame) = timeout(server.settings.patience, body.frame()).await.map_err(too_slow)? {
        if let Ok(bytes) = frame.map_err(broke_off)?.into_data() {
            upload.append(bytes).await?;
        }
    }
    upload.finish().await?;
    Ok(StatusCode::CREATED)
}

fn declared_bytes(body: &Body) -> Result<u64, Problem> {
    body.size_hint().exact().ok_or_else(|| Problem::new(StatusCode::LENGTH_REQUIRED, "send a Content-Length"))
}

fn broke_off(error: axum::Error) -> Problem {
    Problem::bad_request(format!("the body broke off: {error}"))
}
