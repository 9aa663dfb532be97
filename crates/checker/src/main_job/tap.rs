//! A relay in front of each node, which writes the main job's requests and their replies to the history.
//!
//! It passes on a hang-up in either direction, and never sends anything twice.

use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::header::{CONTENT_LENGTH, CONTENT_TYPE, HOST, RETRY_AFTER};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Request, Response, StatusCode};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::{TokioExecutor, TokioIo};
use tokio::net::TcpListener;
use tokio::runtime::Runtime;
use xxhash_rust::xxh3::xxh3_64;

use super::triples;
use crate::history::{Answer, Call, Change, Digest, Event, Failure, Read, Recorder, Write};
use crate::question::Question;
use crate::record::client::Endpoint;

struct Tap {
    to: Endpoint,
    recorder: Arc<Recorder>,
    client: Client<HttpConnector, Full<Bytes>>,
}

/// A request under way. It is recorded when dropped, which is also what a hang-up does to it.
struct Pending<'a> {
    tap: &'a Tap,
    /// Only updates have one.
    key: Option<u64>,
    start_us: u64,
    reply: Result<u64, Failure>,
}

/// Gives the URL that stands for the node until the runtime is dropped.
pub fn open(runtime: &Runtime, to: Endpoint, recorder: Arc<Recorder>) -> Result<String> {
    let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0"))?;
    let url = format!("http://{}", listener.local_addr()?);
    let mut connector = HttpConnector::new();
    connector.set_nodelay(true);
    let client = Client::builder(TokioExecutor::new()).build(connector);
    let (tap, tasks) = (Arc::new(Tap { to, recorder, client }), runtime.handle().clone());
    runtime.spawn(async move {
        loop {
            let Ok((stream, _)) = listener.accept().await else { continue };
            stream.set_nodelay(true).ok();
            let tap = tap.clone();
            let service = service_fn(move |request| tap.clone().relay(request));
            tasks.spawn(http1::Builder::new().serve_connection(TokioIo::new(stream), service));
        }
    });
    Ok(url)
}

impl Tap {
    async fn relay(self: Arc<Self>, request: Request<Incoming>) -> Result<Response<Full<Bytes>>> {
        let (mut head, body) = request.into_parts();
        let text = body.collect().await?.to_bytes();
        head.uri = format!("{}{}", self.to.url, head.uri).parse()?;
        head.headers.remove(HOST);
        let key = head.headers.get("Idempotency-Key").map(|key| xxh3_64(key.as_bytes()));
        if let Some(key) = key {
            let [deleted, inserted] = triples::deleted_and_inserted(str::from_utf8(&text)?);
            self.recorder.add(&Event::Effect { key, deleted, inserted });
        }
        let request = Request::from_parts(head, Full::new(text));
        if request.uri().path() != "/sparql" {
            return Ok(self.send(request).await?.map(Full::new));
        }
        let reply = Err(Failure::Lost("the client hung up".into()));
        let mut pending = Pending { tap: &self, key, start_us: self.recorder.now_us(), reply };
        let response = self.send(request).await;
        pending.reply = match &response {
            Ok(response) => committed(response, key.is_none()),
            Err(error) => Err(Failure::Lost(format!("{error:#}"))),
        };
        Ok(response?.map(Full::new))
    }

    async fn send(&self, request: Request<Full<Bytes>>) -> Result<Response<Bytes>> {
        let (head, body) = self.client.request(request).await?.into_parts();
        Ok(Response::from_parts(head, body.collect().await?.to_bytes()))
    }
}

/// Also holds the reply to the headers that the interface promises.
fn committed(response: &Response<Bytes>, is_query: bool) -> Result<u64, Failure> {
    let (status, headers) = (response.status(), response.headers());
    let lacks = |what: &str| Failure::Malformed(format!("{status} without {what}"));
    if status.is_success() {
        if is_query && !headers.contains_key(CONTENT_LENGTH) {
            return Err(lacks("Content-Length"));
        }
        let commit = headers.get("Hexad-Commit").and_then(|value| value.to_str().ok()?.parse().ok());
        commit.ok_or_else(|| lacks("Hexad-Commit"))
    } else if headers.get(CONTENT_TYPE).is_none_or(|name| name != "application/problem+json") {
        Err(lacks("application/problem+json"))
    } else if status == StatusCode::TOO_MANY_REQUESTS && !headers.contains_key(RETRY_AFTER) {
        Err(lacks("Retry-After"))
    } else {
        Err(Failure::Status { code: status.as_u16(), body: String::from_utf8_lossy(response.body()).into() })
    }
}

impl Drop for Pending<'_> {
    fn drop(&mut self) {
        let Tap { to, recorder, .. } = self.tap;
        let call = Call { node: to.node, start_us: self.start_us, end_us: recorder.now_us() };
        let reply = self.reply.clone();
        let answer = |commit| Answer { commit, numbers: Vec::new(), rows: Digest::default() };
        recorder.add(&match self.key {
            Some(key) => Event::Write(Write { call, change: Change::Job { key }, reply }),
            None => Event::Read(Read {
                call,
                question: Question::Job,
                timeout_us: None,
                reply: reply.map(answer),
            }),
        });
    }
}
