//! Answers that describe the node or the cluster, and grow with its nodes and shards.
//!
//! They are needed most when a disk is sick or the pools are full, so they go by no spool and wait for no memory. They
//! count as their connections' buffers instead, and clients that do not read them make way.

use std::convert::Infallible;

use axum::body::Body;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use serde_json::Value;
use tokio::sync::Semaphore;

use crate::connections::{Connection, Resource};

pub const JSON: &str = "application/json";

const PIECE_BYTES: usize = 16 << 10;
/// How many requests may gather a report at once. Further ones wait, and share.
const GATHERINGS_MAX: usize = 4;

/// A response whose `body` is counted until it has been sent.
pub fn respond(connection: &Connection, content_type: &'static str, body: Bytes) -> Response {
    let headers = ([(header::CONTENT_TYPE, content_type)], [(header::CONTENT_LENGTH, body.len())]);
    let hold = connection.hold(Resource::BufferBytes, body.len() as u64);
    let pieces = (0..body.len()).step_by(PIECE_BYTES).map(move |start| {
        let _counted = &hold;
        // A slice would keep all of the body after its count has ended.
        Ok::<_, Infallible>(Bytes::copy_from_slice(&body[start..body.len().min(start + PIECE_BYTES)]))
    });
    (headers, Body::from_stream(futures::stream::iter(pieces))).into_response()
}

/// The text of `value`, in no more memory than its length.
pub fn json_bytes(value: &Value) -> Bytes {
    value.to_string().into_bytes().into_boxed_slice().into()
}

/// A report that takes much memory while it is gathered, and may wait for a silent node meanwhile.
pub struct SharedReport {
    turns: Semaphore,
    state: parking_lot::Mutex<State>,
}

#[derive(Default)]
struct State {
    /// How many gatherings have begun.
    begun: u64,
    /// The number of the newest one that has ended, and its result.
    newest: (u64, Bytes),
}

impl SharedReport {
    pub fn new() -> Self {
        Self { turns: Semaphore::new(GATHERINGS_MAX), state: Default::default() }
    }

    /// A report whose gathering began after this call did.
    pub async fn fresh(&self, gather: impl Future<Output = Bytes>) -> Bytes {
        let begun_before = self.state.lock().begun;
        let _turn = self.turns.acquire().await;
        let number = {
            let mut state = self.state.lock();
            if state.newest.0 > begun_before {
                return state.newest.1.clone();
            }
            state.begun += 1;
            state.begun
        };
        let report = gather.await;
        let mut state = self.state.lock();
        if number > state.newest.0 {
            state.newest = (number, report.clone());
        }
        report
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use hexad_runtime::Memory;

    use super::*;
    use crate::connections::{Capacity, Connections};

    #[tokio::test(start_paused = true)]
    async fn a_report_counts_as_a_buffer_until_it_has_been_sent() {
        let capacity = Capacity { sockets: 4, buffer_bytes: 1_000_000, streams: 1, spool_bytes: 0 };
        let client = Connections::new(capacity, &Memory::new(128 << 20)).register([127, 0, 0, 1].into());
        let connection = &client.connection;
        let report = Bytes::from_iter((0..600_000).map(|at| (at % 251) as u8));
        for _ in 0..2 {
            let body = respond(connection, JSON, report.clone()).into_body();
            assert!(axum::body::to_bytes(body, usize::MAX).await.unwrap() == report);
        }
        assert!(connection.closing().now_or_never().is_none());
        let _unread = [(); 2].map(|()| respond(connection, JSON, report.clone()));
        assert!(connection.closing().now_or_never().is_some());
    }
}
