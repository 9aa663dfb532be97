//! One HTTP exchange. Each has a connection of its own, so none is left over from a node that was killed.

use std::time::Duration;

use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use ureq::http;

use crate::{PATIENCE, wait_until};

/// The lowest limit of admission: that of an overload, halved while memory is short.
const REFUSED_WAIT_MS_MIN: u64 = 125;
/// The default `query_time_max`.
const TIMEOUT_MAX: Duration = Duration::from_secs(600);

pub struct Request {
    head: http::request::Builder,
    url: String,
    body: Vec<u8>,
    patience: Duration,
}

#[derive(Debug, Clone)]
pub struct Reply {
    /// 0 if no whole reply came; the body then says why.
    pub status: u16,
    pub headers: http::HeaderMap,
    pub body: Vec<u8>,
}

impl Request {
    pub fn new(method: &str, url: impl Into<String>) -> Self {
        Self {
            head: http::Request::builder().method(method),
            url: url.into(),
            body: Vec::new(),
            patience: PATIENCE,
        }
    }

    /// Adds to the URL, percent-encoded.
    pub fn parameter(mut self, name: &str, value: &str) -> Self {
        let separator = if self.url.contains('?') { '&' } else { '?' };
        self.url += &format!("{separator}{name}={}", utf8_percent_encode(value, NON_ALPHANUMERIC));
        self
    }

    pub fn header(self, name: &str, value: &str) -> Self {
        Self { head: self.head.header(name, value), ..self }
    }

    pub fn body(self, content_type: &str, body: impl Into<Vec<u8>>) -> Self {
        Self { body: body.into(), ..self.header("Content-Type", content_type) }
    }

    /// With whatever `Content-Type` has been set, or none.
    pub fn bare_body(self, body: Vec<u8>) -> Self {
        Self { body, ..self }
    }

    /// Allows all the time that a node gives. It is for a query that computes for seconds, in a test that is not about
    /// time: long work gives way to other programs, so on busy cores it takes tens of times as long.
    pub fn unhurried(self) -> Self {
        Self {
            patience: TIMEOUT_MAX + PATIENCE,
            ..self.parameter("timeout", &TIMEOUT_MAX.as_secs().to_string())
        }
    }

    /// Sends what `make` gives, and again only if it was not admitted for want of a core, which other tests may be using.
    pub fn send_until_admitted(make: impl Fn() -> Self) -> Reply {
        let mut reply = None;
        wait_until("the request is admitted", || {
            let reply = reply.insert(make().send());
            let is_refused = reply.status == 429 && reply.text().contains("for a core");
            if is_refused && let Some((before, _)) = reply.text().split_once(" ms for a core") {
                let wait_ms: u64 = before.rsplit(' ').next().unwrap().parse().unwrap();
                assert!(wait_ms >= REFUSED_WAIT_MS_MIN, "a needless refusal: {}", reply.text());
            }
            !is_refused
        });
        reply.expect("it was sent")
    }

    pub fn send(self) -> Reply {
        let config = ureq::Agent::config_builder().http_status_as_error(false).proxy(None);
        let agent: ureq::Agent = config.timeout_global(Some(self.patience)).build().into();
        let exchange = || {
            let (head, mut body) = agent.run(self.head.uri(self.url).body(self.body)?)?.into_parts();
            let body = body.with_config().limit(u64::MAX).read_to_vec()?;
            Ok(Reply { status: head.status.as_u16(), headers: head.headers, body })
        };
        exchange().unwrap_or_else(|error: ureq::Error| Reply {
            status: 0,
            headers: http::HeaderMap::new(),
            body: error.to_string().into(),
        })
    }
}

impl Reply {
    pub fn is_ok(&self) -> bool {
        (200..300).contains(&self.status)
    }

    /// Fails the test unless the status is 2xx.
    #[track_caller]
    pub fn ok(self) -> Self {
        assert!(self.is_ok(), "status {}: {}", self.status, self.text());
        self
    }

    pub fn header(&self, name: &str) -> Option<&str> {
        self.headers.get(name).map(|value| value.to_str().unwrap())
    }

    #[track_caller]
    pub fn commit(&self) -> u64 {
        let commit = self.header("Hexad-Commit");
        commit
            .unwrap_or_else(|| panic!("no commit; status {}: {}", self.status, self.text()))
            .parse()
            .unwrap()
    }

    pub fn text(&self) -> String {
        String::from_utf8_lossy(&self.body).into()
    }

    #[track_caller]
    pub fn json(&self) -> serde_json::Value {
        serde_json::from_slice(&self.body).unwrap_or_else(|error| panic!("{error}: {}", self.text()))
    }

    /// The rows of a TSV answer: terms as in Turtle, and unbound cells empty.
    pub fn rows(&self) -> Vec<Vec<String>> {
        self.text().lines().skip(1).map(|line| line.split('\t').map(String::from).collect()).collect()
    }
}
