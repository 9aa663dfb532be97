//! Clients whose writes exclude each other: conditional writes to one graph, and different updates with one key.

use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, Instant};

use rand::prelude::*;
use ureq::Body;
use ureq::http::{Method, Response};

use super::client::{Request, commit};
use super::{RESEND_FOR, User};
use crate::history::{Event, Failure, Revision, Rivalry};
use crate::lane::NAMESPACE;

const TIMEOUT: Duration = Duration::from_secs(2);

impl User<'_> {
    /// Reads the register, and replaces it by its next revision on condition that it has not changed.
    pub(super) fn swap_register(&mut self) {
        let path = format!("/store?graph={NAMESPACE}register");
        while self.goes_on() {
            let Some((old, tag)) = self.read_register(&path) else { continue };
            let new = Revision { number: old.number + 1, writer: self.all.serial.fetch_add(1, Relaxed) };
            let text = format!("<urn:register> <urn:revision> \"{} {}\" .\n", new.number, new.writer);
            let condition = if tag.is_some() { "If-Match" } else { "If-None-Match" };
            let request = Request::triples(Method::PUT, path.clone(), text)
                .with(condition, tag.unwrap_or_else(|| "*".into()))
                .with("Idempotency-Key", format!("swap-{}", new.writer));
            // A write that has succeeded is sometimes sent again too. Its condition no longer holds, but its key does.
            let began = Instant::now();
            loop {
                let (to, timeout) = (self.choose_node(), self.choose_timeout());
                let start_us = self.all.recorder.now_us();
                let reply = self.client.send(&to, &request, timeout).and_then(|response| commit(&response));
                let is_decided = matches!(reply, Ok(_) | Err(Failure::Status { code: 412, .. }));
                self.note(&to, reply.as_ref().err().filter(|_| !is_decided));
                self.record(Rivalry::Swap { call: self.client.call(&to, start_us), new, reply });
                if is_decided && self.random.random_bool(0.8)
                    || began.elapsed() > RESEND_FOR
                    || !self.goes_on()
                {
                    break;
                }
            }
        }
    }

    /// Gives the revision, and its `ETag` unless the graph does not exist yet.
    fn read_register(&mut self, path: &str) -> Option<(Revision, Option<String>)> {
        let request = Request::bare(Method::GET, path.into()).with("Accept", "application/n-triples");
        let (to, start_us) = (self.choose_node(), self.all.recorder.now_us());
        let reply = match self.client.send(&to, &request, TIMEOUT) {
            Ok(response) => parse_register(response),
            Err(Failure::Status { code: 404, .. }) => Ok((Revision::default(), None)),
            Err(failure) => Err(failure),
        };
        self.note(&to, reply.as_ref().err());
        let seen = reply.clone().map(|(revision, _)| revision);
        self.record(Rivalry::Look { call: self.client.call(&to, start_us), reply: seen });
        reply.ok()
    }

    /// Sends two different updates with a new key at once. Then it sends one of them with an older key, which may
    /// be from before several restarts, and reads which of them that key has applied.
    pub(super) fn reuse_keys(&mut self) {
        let mut keys = Vec::new();
        while self.goes_on() {
            let key = self.all.serial.fetch_add(1, Relaxed);
            keys.push((key, Instant::now()));
            let mut rival = self.all.user(self.random.random(), None);
            thread::scope(|scope| {
                scope.spawn(move || rival.claim(key, 0));
                self.claim(key, 1);
            });
            keys.retain(|(_, sent_at)| sent_at.elapsed() < RESEND_FOR);
            if let Some(&(old_key, _)) = keys.choose(&mut self.random) {
                let variant = self.random.random_range(0..2);
                self.claim(old_key, variant);
                self.read_claims(old_key);
            }
        }
    }

    /// The blank node makes a second application of the same update visible.
    fn claim(&mut self, key: u64, variant: u64) {
        let text = format!("INSERT DATA {{ GRAPH <{NAMESPACE}notes> {{ [] <urn:claim:{variant}> {key} }} }}");
        let request = Request::sparql("update", text).with("Idempotency-Key", format!("claim-{key}"));
        let (to, timeout, start_us) = (self.choose_node(), self.choose_timeout(), self.all.recorder.now_us());
        let reply = self.client.send(&to, &request, timeout).and_then(|response| commit(&response));
        self.record(Rivalry::Claim { call: self.client.call(&to, start_us), key, variant, reply });
    }

    fn read_claims(&mut self, key: u64) {
        let text = format!("SELECT ?p {{ GRAPH <{NAMESPACE}notes> {{ [] ?p {key} }} }}");
        let request = Request::sparql("query", text).with("Accept", "text/csv");
        let (to, start_us) = (self.choose_node(), self.all.recorder.now_us());
        let Ok(mut response) = self.client.send(&to, &request, TIMEOUT) else { return };
        let Ok(body) = response.body_mut().read_to_string() else { return };
        let variants =
            body.lines().filter_map(|line| line.strip_prefix("urn:claim:")?.parse().ok()).collect();
        self.record(Rivalry::Claimed { call: self.client.call(&to, start_us), key, variants });
    }

    fn record(&self, rivalry: Rivalry) {
        self.all.recorder.add(&Event::Rivalry(rivalry));
    }
}

fn parse_register(mut response: Response<Body>) -> Result<(Revision, Option<String>), Failure> {
    let body = response.body_mut().read_to_string().map_err(|error| Failure::Lost(error.to_string()))?;
    let parse = || {
        let tag = response.headers().get("ETag")?.to_str().ok()?;
        let [_, literal, _] = body.split('"').collect::<Vec<_>>()[..] else { return None };
        let (number, writer) = literal.split_once(' ')?;
        Some((Revision { number: number.parse().ok()?, writer: writer.parse().ok()? }, Some(tag.into())))
    };
    parse().ok_or_else(|| Failure::Malformed(body.clone()))
}
