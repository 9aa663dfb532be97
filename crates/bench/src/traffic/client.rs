//! The SPARQL 1.1 Protocol, spread in turn over several endpoints.

use std::path::PathBuf;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::SeqCst};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use http_body_util::Full;
use hyper::header::{ACCEPT, ACCEPT_ENCODING, AUTHORIZATION, CONTENT_TYPE, HeaderName, HeaderValue};
use hyper::{HeaderMap, Method, Request, StatusCode, Uri};
use parking_lot::Mutex;
use tokio::time::timeout;

use super::UNTIMED_AT_ONCE;
use super::connections::{Connections, Reply};
use super::identities::{Identities, Identity, Token};
use crate::command::parse_seconds;

/// How long an endpoint that failed is passed over, with `--failover`.
const SHUN_FOR: Duration = Duration::from_secs(10);
const ERROR_CHARACTERS: usize = 300;

#[derive(Debug, Clone, clap::Args)]
#[command(next_help_heading = "The store")]
pub struct ClientArgs {
    /// A SPARQL endpoint, or a base URL, to which /sparql is added. Several are used in turn.
    #[arg(long, value_name = "URL", value_delimiter = ',', default_value = "http://127.0.0.1:7878")]
    #[arg(env = "HEXAD_ENDPOINT")]
    pub endpoint: Vec<Uri>,
    /// Where updates go, if not to the same endpoints.
    #[arg(long, value_name = "URL", value_delimiter = ',')]
    pub update_endpoint: Vec<Uri>,
    /// A parameter for every request's URL, such as disable-caching=true.
    #[arg(long, value_name = "NAME=VALUE")]
    pub param: Vec<String>,
    // Off by default. It gets answers from Virtuoso 7.2.5, which never replies to a query that is posted directly; its
    // cost was not measured. It is off because other stores need no such encoding. Turn it on for a store like that
    // one. See journal/benchmark-oracle.md.
    /// Posts queries and updates as forms, for a store that does not take them directly (Virtuoso 7.2.5).
    #[arg(long)]
    pub form: bool,
    // Off by default. It sends a thirteenth of the bytes of a long answer. It is off so that runs stay comparable with earlier
    // ones, and because on one machine it only costs. Turn it on to measure a client across a network. See journal/long-answers.md.
    /// Asks for compressed answers, as browsers and most HTTP libraries do. Decompressing them counts in the wait.
    #[arg(long, value_name = "CODING", value_parser = ["gzip", "zstd"])]
    pub compressed: Option<String>,
    /// Sent as a bearer token.
    #[arg(long, env = "HEXAD_TOKEN", hide_env_values = true)]
    pub token: Option<String>,
    /// The certificate authority for https, in PEM. Otherwise the system's are used.
    #[arg(long, value_name = "FILE", env = "HEXAD_CA")]
    pub ca: Option<PathBuf>,
    /// The most connections for queries to each endpoint. The wait for a free one counts.
    #[arg(long, value_name = "N", default_value_t = 1000, value_parser = clap::value_parser!(u16).range(1..))]
    pub connections: u16,
    /// When to give up on a request.
    #[arg(long, value_name = "SECONDS", default_value = "60", value_parser = parse_seconds)]
    pub timeout: Duration,
    // Off by default. It keeps a dead endpoint from counting as failed queries; the gain was not measured apart. It is
    // off because a real client gets those errors. Turn it on to measure a cluster through a fault, as from behind a
    // load balancer. See journal/benchmark-oracle.md.
    /// Acts as a load balancer would: a request whose endpoint is down, or silent for this long, is sent to
    /// the next endpoint as well, and the first reply counts. The report says how often.
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
    pub failover: Option<Duration>,
}

struct Endpoint {
    host: String,
    connections: Connections,
    path_and_query: Uri,
    shunned_until: Mutex<Instant>,
    index: usize,
    requests: AtomicUsize,
}

struct Endpoints {
    all: Vec<Endpoint>,
    turn: AtomicUsize,
    /// Unset while all requests are one client's.
    identities: OnceLock<Identities>,
}

pub struct Client {
    args: ClientArgs,
    headers: HeaderMap,
    /// Updates have connections of their own, so that they never wait for a query's.
    readers: Endpoints,
    writers: Endpoints,
    /// The highest commit in any reply so far. No later request may be served from before it.
    highest_commit: AtomicU64,
    failovers: AtomicU64,
}

#[derive(Debug, thiserror::Error)]
pub enum QueryFailure {
    #[error("{complaint}")]
    Status { status: StatusCode, complaint: String },
    #[error("{0}")]
    NoReply(String),
    #[error("abandoned, because too many others were late")]
    Abandoned,
}

impl QueryFailure {
    pub fn is_overload(&self) -> bool {
        matches!(self, Self::Status { status: StatusCode::TOO_MANY_REQUESTS, .. })
    }
}

impl Reply {
    pub fn commit(&self) -> Option<u64> {
        self.headers.get("hexad-commit")?.to_str().ok()?.parse().ok()
    }

    pub fn complaint(&self) -> String {
        let body: String =
            String::from_utf8_lossy(&self.body.concat()).chars().take(ERROR_CHARACTERS).collect();
        format!("{}: {}", self.status, body.split_whitespace().collect::<Vec<_>>().join(" "))
    }
}

impl Endpoints {
    fn new(urls: &[Uri], limit: usize, args: &ClientArgs) -> Result<Endpoints> {
        let endpoint = |(index, url): (usize, &Uri)| {
            let mut query = form_urlencoded::Serializer::new(url.query().unwrap_or_default().to_owned());
            for parameter in &args.param {
                let (name, value) = parameter.split_once('=').context("a --param is written NAME=VALUE")?;
                query.append_pair(name, value);
            }
            let path = if url.path() == "/" { "/sparql" } else { url.path() };
            Ok(Endpoint {
                host: url.host().unwrap_or_default().to_owned(),
                connections: Connections::new(url, limit, args.ca.as_deref())?,
                path_and_query: format!("{path}?{}", query.finish()).trim_end_matches('?').parse()?,
                shunned_until: Mutex::new(Instant::now()),
                index,
                requests: AtomicUsize::new(0),
            })
        };
        let all = urls.iter().enumerate().map(endpoint).collect::<Result<_>>()?;
        Ok(Endpoints { all, turn: AtomicUsize::new(0), identities: OnceLock::new() })
    }

    fn next_sender(&self, to: &Endpoint) -> Identity<'_> {
        let Some(identities) = self.identities.get() else { return Identity::default() };
        identities.sender(to.index, self.all.len(), to.requests.fetch_add(1, SeqCst))
    }

    /// The next that is not shunned, if there is any.
    fn next(&self) -> &Endpoint {
        let take_turn = || &self.all[self.turn.fetch_add(1, SeqCst) % self.all.len()];
        let mut turns = std::iter::repeat_with(take_turn).take(self.all.len());
        turns.find(|endpoint| *endpoint.shunned_until.lock() <= Instant::now()).unwrap_or_else(take_turn)
    }
}

fn bearer(token: &str) -> Result<HeaderValue> {
    format!("Bearer {token}").parse().context("the token is not valid")
}

impl Client {
    pub fn new(args: &ClientArgs) -> Result<Client> {
        let mut headers = HeaderMap::new();
        if let Some(token) = &args.token {
            headers.insert(AUTHORIZATION, bearer(token)?);
        }
        if let Some(coding) = &args.compressed {
            headers.insert(ACCEPT_ENCODING, coding.parse()?);
        }
        let update_urls =
            if args.update_endpoint.is_empty() { &args.endpoint } else { &args.update_endpoint };
        Ok(Client {
            args: args.clone(),
            headers,
            readers: Endpoints::new(&args.endpoint, args.connections.into(), args)?,
            writers: Endpoints::new(update_urls, u16::MAX.into(), args)?,
            highest_commit: AtomicU64::new(0),
            failovers: AtomicU64::new(0),
        })
    }

    /// From now on, queries come from so many clients in turn. Call [`Client::revoke_tokens`] afterwards, even if this
    /// fails. Updates stay one client's, since an idempotency key belongs to a token.
    pub async fn query_as_many(&self, clients: usize) -> Result<()> {
        if self.args.token.is_none() {
            for endpoint in &self.readers.all {
                let advice =
                    "--clients needs an administrator's --token, unless the store is on this machine";
                endpoint.connections.loopback_address().await.context(advice)?;
            }
            self.readers.identities.get_or_init(|| Identities::Addresses(clients));
            return Ok(());
        }
        let run = SystemTime::UNIX_EPOCH.elapsed()?.as_micros();
        let (mut tokens, mut made) = (Vec::new(), Ok(()));
        // Those under way are waited for after a failure, so that they can be revoked.
        for batch in Vec::from_iter(1..=clients).chunks(UNTIMED_AT_ONCE) {
            for token in
                join_all(batch.iter().map(|client| self.make_token(format!("bench-{run:x}-{client}")))).await
            {
                made = made.and(token.map(|token| tokens.push(token)));
            }
            if made.is_err() {
                break;
            }
        }
        self.readers.identities.get_or_init(|| Identities::Tokens(tokens));
        made.context("cannot make a token for each of --clients, which takes an administrator's --token")
    }

    async fn make_token(&self, name: String) -> Result<Token> {
        let reply = self.administer(Method::POST, &format!("/admin/tokens/{name}?role=read")).await?;
        let reply: serde_json::Value = serde_json::from_str(&reply)?;
        Ok(Token { name, authorization: bearer(reply["token"].as_str().context("the reply has no token")?)? })
    }

    /// Those that [`Client::query_as_many`] made.
    pub async fn revoke_tokens(&self) -> Result<()> {
        let Some(Identities::Tokens(tokens)) = self.readers.identities.get() else { return Ok(()) };
        for batch in tokens.chunks(UNTIMED_AT_ONCE) {
            let revoke = async |token: &Token| {
                self.administer(Method::DELETE, &format!("/admin/tokens/{}", token.name)).await
            };
            try_join_all(batch.iter().map(revoke)).await.with_context(|| {
                format!("tokens from {} on are left for `hexad token revoke`", batch[0].name)
            })?;
        }
        Ok(())
    }

    async fn administer(&self, method: Method, path: &str) -> Result<String> {
        timeout(self.args.timeout, self.call(&self.readers.next().connections, method, path)).await?
    }

    pub fn highest_commit(&self) -> u64 {
        self.highest_commit.load(SeqCst)
    }

    /// How many requests went to a second endpoint since the last call.
    pub fn take_failovers(&self) -> u64 {
        self.failovers.swap(0, SeqCst)
    }

    /// Anything but a success is an error.
    pub async fn query(&self, text: String, keep_body: bool) -> Result<Reply, QueryFailure> {
        let accept = (ACCEPT, HeaderValue::from_static("application/sparql-results+json"));
        let reply = self.post(&self.readers, "query", accept, text.into(), keep_body).await;
        match reply {
            Ok(reply) if reply.status.is_success() => Ok(reply),
            Ok(reply) => Err(QueryFailure::Status { status: reply.status, complaint: reply.complaint() }),
            Err(error) => Err(QueryFailure::NoReply(format!("{error:#}"))),
        }
    }

    /// An error means that no reply came.
    pub async fn update(&self, text: Bytes, idempotency_key: &str) -> Result<Reply> {
        let key = (HeaderName::from_static("idempotency-key"), idempotency_key.parse()?);
        self.post(&self.writers, "update", key, text, false).await
    }

    /// Connections for [`Client::get`].
    pub fn connect_to(&self, url: &Uri) -> Result<Connections> {
        Connections::new(url, 1, self.args.ca.as_deref())
    }

    pub async fn get(&self, node: &Connections, path: &str) -> Result<String> {
        self.call(node, Method::GET, path).await
    }

    async fn call(&self, node: &Connections, method: Method, path: &str) -> Result<String> {
        let mut request = Request::builder().method(method).uri(path).body(Full::default())?;
        *request.headers_mut() = self.headers.clone();
        let reply = node.send(None, request, true).await?;
        ensure!(reply.status.is_success(), "{}", reply.complaint());
        Ok(String::from_utf8(reply.body.concat())?)
    }

    async fn post(
        &self,
        endpoints: &Endpoints,
        operation: &str,
        header: (HeaderName, HeaderValue),
        text: Bytes,
        keep_body: bool,
    ) -> Result<Reply> {
        let (media_type, body) = if self.args.form {
            let field = [operation, "="].into_iter().chain(form_urlencoded::byte_serialize(&text));
            ("application/x-www-form-urlencoded".to_owned(), field.collect::<String>().into())
        } else {
            (format!("application/sparql-{operation}"), text)
        };
        let request = Request::post("/").header(CONTENT_TYPE, media_type).header(header.0, header.1);
        let mut request = request.body(Full::new(body))?;
        request.headers_mut().extend(self.headers.clone());
        let tried = Mutex::new(Vec::new());
        let spare_tries = endpoints.all.len().min(3) - 1;
        let sent = self.send(endpoints, endpoints.next(), &request, keep_body, spare_tries, &tried);
        let reply = timeout(self.args.timeout, sent).await.map_err(|_| {
            anyhow!("no reply within {:?} from {}", self.args.timeout, tried.lock().join(" or "))
        })??;
        self.highest_commit.fetch_max(reply.commit().unwrap_or(0), SeqCst);
        Ok(reply)
    }

    async fn send(
        &self,
        endpoints: &Endpoints,
        endpoint: &Endpoint,
        request: &Request<Full<Bytes>>,
        keep_body: bool,
        spare_tries: usize,
        tried: &Mutex<Vec<String>>,
    ) -> Result<Reply> {
        tried.lock().push(endpoint.host.clone());
        let mut addressed = request.clone();
        *addressed.uri_mut() = endpoint.path_and_query.clone();
        let Identity { address, authorization } = endpoints.next_sender(endpoint);
        if let Some(authorization) = authorization {
            addressed.headers_mut().insert(AUTHORIZATION, authorization.clone());
        }
        let mut first = std::pin::pin!(endpoint.connections.send(address, addressed, keep_body));
        let Some(patience) = self.args.failover.filter(|_| spare_tries > 0) else {
            return first.await;
        };
        let is_waiting = match timeout(patience, &mut first).await {
            Ok(Ok(reply)) => return Ok(reply),
            Ok(Err(_)) => false,
            Err(_) => true,
        };
        *endpoint.shunned_until.lock() = Instant::now() + SHUN_FOR;
        self.failovers.fetch_add(1, SeqCst);
        // In the order of the list, so that one in which the zones take turns is sure to lead out of a lost zone.
        let next = &endpoints.all[(endpoint.index + 1) % endpoints.all.len()];
        tokio::select! {
            Ok(reply) = first, if is_waiting => {
                *endpoint.shunned_until.lock() = Instant::now();
                Ok(reply)
            }
            second = Box::pin(self.send(endpoints, next, request, keep_body, spare_tries - 1, tried)) => second,
        }
    }
}
