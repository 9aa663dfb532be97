//! Who sent a request, and what they may do.
//!
//! A token is 256 random bits, so one SHA-256 is enough to store it safely: there is no dictionary to try.
//! It comes as `Bearer TOKEN`, or as the password of `Basic` with any user name. So does a [JWT](oidc).
//!
//! Without a token, a web page from [another origin](origins) may never write, and may read only if it is listed or the
//! endpoint has been made public. Its token must come as `Bearer`: a browser adds any `Basic` password that it
//! remembers, even to the request for a `<script>`.

use std::borrow::Cow;
use std::pin::Pin;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use axum::http::request::Parts;
use axum::http::{HeaderMap, StatusCode, header};
use base64::prelude::{BASE64_STANDARD, Engine};
use futures::FutureExt;
use futures::future::try_join;
use hexad_log::{ReadPoint, Warrant};
use hexad_model::{Commit, Error, GraphRights, Layout, Role, Token};
use hexad_node::load::{Call, GetHistory, GetLayout, confined};
use hexad_node::{Confirmation, despite_overload};
use tokio::sync::SetOnce;
use tokio::time::{Instant, timeout, timeout_at};

use crate::admin::tokens;
use crate::connections::Connection;
use crate::parameters::{Parameters, header_text};
use crate::{Problem, Server, Settings, hosts, idempotency, oidc, origins, routes};

/// What an operator or a loader asks during an outage. None of it reads or changes data.
const PATHS_WITHOUT_LOG: [&str; 6] =
    ["/metrics", "/admin/cluster", "/admin/init", "/admin/lost", GetHistory::PATH, GetLayout::PATH];
/// How long those wait for the log, before they go by the policy that the node last heard of.
const BRIEF_CONFIRMATION: Duration = Duration::from_millis(300);

#[derive(Debug, Clone)]
pub struct Client {
    /// Its token's name, or else its address.
    pub name: Arc<str>,
    /// Of its request.
    pub arrived: Instant,
    /// How long the request waited for the commit log to say who may do what.
    pub held_up: Duration,
    /// The hash of its token, which unlike the name is never given to anybody else. All JWTs of a subject have one.
    pub token_sha256: Option<String>,
    role: Option<Role>,
    /// What it gets if its role is too low.
    refusal: StatusCode,
    /// The graphs to which its role applies.
    pub graphs: GraphRights,
    /// Whether it has no token, and is a web page from another origin.
    is_foreign_page: bool,
    /// Whether it has no token, and reached us by a name that [may be a stranger's](hosts).
    may_be_rebound: bool,
    pub check: Option<Check>,
    pub warrant: Warrant,
    /// When its stored token expires. A JWT's end is only that of a session, and binds no token that it makes.
    pub tokens_expire_by: Option<SystemTime>,
}

/// Whom a token or a JWT stands for.
#[derive(Clone)]
pub struct Subject {
    pub name: Arc<str>,
    pub token: Token,
}

/// The check of a token against the log.
#[derive(Debug, Clone)]
pub struct Check {
    /// It is set once the token has passed. Only [a query](beside_check) starts before that.
    point: Confirmation,
    /// What the connection had received before the log was asked.
    received_bytes: u64,
    /// That of the layout in which the token was found.
    layout_version: Commit,
}

impl Check {
    /// The snapshot at which the token is checked, if all of the request had come before. A query can read that, and need
    /// not ask the log again. Otherwise this waits until the token has passed. The body must have been read.
    pub async fn snapshot(&self, connection: &Connection) -> Option<Confirmation> {
        if connection.received_bytes() == self.received_bytes {
            return Some(self.point.clone());
        }
        self.point.wait().await;
        None
    }
}

impl Client {
    /// The sender of a request that has passed the guard.
    pub fn of(head: &Parts) -> &Self {
        head.extensions.get().expect("the guard identifies the client of every request that it lets in")
    }

    /// If the request [is a query](is_plain_query), its token may be yet to pass its check. It must then be handled [`beside_check`].
    pub async fn identify(server: &Server, head: &Parts) -> Result<Self, Problem> {
        Self::identify_as_of(server, head, Instant::now(), is_plain_query(head)).await
    }

    async fn identify_as_of(
        server: &Server,
        head: &Parts,
        arrived: Instant,
        may_defer: bool,
    ) -> Result<Self, Problem> {
        let headers = &head.headers;
        let layout = recent_layout(server, head, arrived).await?;
        let policy = server.node.access_policy(&layout);
        let is_foreign = origins::is_foreign(headers);
        let anonymous = |role: Option<Role>| {
            let may_be_rebound = !server.hosts.are_trusted(headers);
            let is_public_endpoint = policy.admin_token_sha256.is_some() && role == Some(Role::Read);
            // A client without a role is better told to send a token.
            if role.is_some() && !is_public_endpoint {
                let allowed = &server.settings.allowed_origins;
                if is_foreign && !allowed.has_sender(headers) {
                    return Err(origins::refusal(headers));
                }
                // With TLS, a browser would not take our certificate for a stranger's name.
                if may_be_rebound && server.scheme == "http" && !allowed.has_all() {
                    return Err(hosts::refusal());
                }
                if allowed.may_lack_sender(headers) {
                    return Err(origins::refusal_of_unknown_page(headers));
                }
            }
            let is_foreign_page = is_foreign || (may_be_rebound && headers.contains_key(header::ORIGIN));
            Ok(Self {
                name: Connection::of(head).address().clone(),
                arrived,
                held_up: arrived.elapsed(),
                role,
                refusal: StatusCode::UNAUTHORIZED,
                graphs: GraphRights::all(),
                token_sha256: None,
                is_foreign_page,
                may_be_rebound,
                check: None,
                warrant: Warrant::new(&layout, policy, None, None),
                tokens_expire_by: None,
            })
        };
        let Some(admin_hash) = &policy.admin_token_sha256 else {
            return anonymous(policy.anonymous_role.or(Some(Role::Admin)));
        };
        let Some(authorization) = header_text(headers, header::AUTHORIZATION) else {
            return anonymous(policy.anonymous_role);
        };
        let unknown = || Problem::new(StatusCode::UNAUTHORIZED, "this token is unknown, or has been revoked");
        let (token, is_bearer) = token_in(authorization).ok_or_else(unknown)?;
        if !is_bearer && is_foreign && !origins::is_link(headers) {
            let detail = "a web page from another origin must send its token as Bearer";
            return Err(Problem::new(StatusCode::FORBIDDEN, detail));
        }
        let digits = &mut [0; _];
        let hash = tokens::hash_into(&token, digits);
        let (Subject { name, token: found }, check) = match hash == admin_hash {
            true => (
                Subject {
                    name: tokens::FIRST_ADMIN.into(),
                    token: Token::unlimited(hash.to_owned(), Role::Admin),
                },
                None,
            ),
            // The log is asked every time, so that a revocation holds on every node from the moment of its commit.
            false if may_defer && let Some(subject) = stored_bearer(server, &layout, hash) => {
                let (point, received_bytes) = (Arc::default(), Connection::of(head).received_bytes());
                (subject, Some(Check { point, received_bytes, layout_version: layout.version }))
            }
            false => {
                let (layout, point, received_bytes) = confirmed_layout(server, head, arrived).await?;
                let subject =
                    bearer_of(server, (head, arrived), &layout, &token, hash).await?.ok_or_else(unknown)?;
                let point = Arc::new(SetOnce::new_with(Some(point)));
                (subject, Some(Check { point, received_bytes, layout_version: layout.version }))
            }
        };
        // Read after the wait for the log, which may have been long.
        let expired = || Problem::new(StatusCode::UNAUTHORIZED, "this token has expired; get a new one");
        let expires = match found.expires_at {
            Some(end) => {
                let left = Box::pin(server.clocks.left_until(&server.node, end)).await.ok_or_else(expired)?;
                Instant::now().checked_add(left)
            }
            None => None,
        };
        let stored_token = (check.is_some() && !oidc::is_jwt(&token)).then(|| found.id());
        if check.is_some() && stored_token.is_none() {
            server.node.note_jwt_rules(&found.graphs.read);
        }
        let Token { sha256, role, graphs, expires_at } = found;
        // A token takes nothing away, and adds nothing, to what this very request might do without one. But the routes
        // of a higher role might not keep to its graphs.
        let may_anyway = |higher: &Role| {
            Some(*higher) <= policy.anonymous_role
                && anonymous(policy.anonymous_role).is_ok_and(|client| client.require(*higher).is_ok())
        };
        let mut higher = [Role::Admin, Role::Write].into_iter().filter(|&it| it > role && graphs.is_all());
        Ok(Self {
            name,
            arrived,
            held_up: arrived.elapsed(),
            role: higher.find(may_anyway).or(Some(role)),
            refusal: status_for_lack_of_rights(&token, head),
            graphs,
            token_sha256: Some(sha256),
            may_be_rebound: false,
            is_foreign_page: false,
            check,
            warrant: Warrant::new(&layout, policy, stored_token, expires),
            tokens_expire_by: stored_token.and(expires_at),
        })
    }

    /// Asks the log whether the token, which this node has taken for good, still is.
    async fn finish_check(&self, server: &Server, head: &Parts, check: &Check) -> Result<(), Problem> {
        let (layout, point, _) = confirmed_layout(server, head, self.arrived).await?;
        if layout.version != check.layout_version || self.warrant.check_expiry().is_err() {
            let now = Box::pin(Self::identify_as_of(server, head, self.arrived, false)).await?;
            if now.graphs != self.graphs {
                return Err(
                    Error::Unavailable("this token's rights have just changed; try again".into()).into()
                );
            }
        }
        let _ = check.point.set(point);
        Ok(())
    }

    /// A layout that holds every change made before its request began.
    pub async fn current_layout(&self, server: &Server, deadline: Instant) -> Result<Arc<Layout>, Error> {
        if let Some(check) = &self.check {
            check.point.wait().await;
            return Ok(server.node.log().layout());
        }
        let late = |_| server.node.out_of_time("the commit log did not answer in time; nothing was changed");
        let layout = timeout_at(deadline, server.confirmed_layout()).await.map_err(late)?;
        server.node.unless_log_is_late(layout, deadline).await
    }

    /// Fails if this client may not add `token`, by which it could go on after its own has expired.
    pub fn require_outliving(&self, token: &Token) -> Result<(), Error> {
        if self.tokens_expire_by.is_some_and(|own| token.expires_at.is_none_or(|end| end > own)) {
            return Err(Error::Forbidden("a token cannot outlive the one that adds it".into()));
        }
        Ok(())
    }

    /// For a request whose answer depends on all graphs. `reason` says why, or what to do instead.
    pub fn require_all_graphs(&self, reason: &str) -> Result<(), Error> {
        if self.graphs.read.is_all() {
            return Ok(());
        }
        Err(Error::Forbidden(format!("this needs a token that may read all graphs: {reason}")))
    }

    pub fn require(&self, role: Role) -> Result<(), Problem> {
        if self.role < Some(role) {
            return Err(Problem::new(self.refusal, format!("this needs a token with the {role} role")));
        }
        // A page's own GET carries no `Origin`, and an administrator's GET shows more than the data.
        if self.may_be_rebound && role == Role::Admin {
            return Err(hosts::refusal());
        }
        if self.is_foreign_page && role > Role::Read {
            let detail = "a web page from another origin may only read, unless it sends a Bearer token";
            return Err(Problem::new(StatusCode::FORBIDDEN, detail));
        }
        Ok(())
    }
}

/// Whether the request can only be a query, and can leave nothing behind. The refusal of one with a key would be recorded.
fn is_plain_query(head: &Parts) -> bool {
    routes::is_sparql(head.uri.path()) && !may_write(head) && !idempotency::has_key(head)
}

/// Runs `work` while the log is asked about the client's token, unless that has passed already. Nothing comes of the work until it
/// has: a query waits for the check as for its snapshot, and no response leaves before it. If the token fails, the work is dropped.
pub async fn beside_check<T>(
    server: &Server,
    head: &Parts,
    work: Pin<&mut impl Future<Output = Result<T, Problem>>>,
) -> Result<T, Problem> {
    let client = Client::of(head);
    let Some(check) = client.check.as_ref().filter(|it| !it.point.initialized()) else { return work.await };
    try_join(Box::pin(client.finish_check(server, head, check)), work.map(Ok)).await?.1
}

/// A 403 would say that no sending with the request's key is ever applied. But another JWT of the same subject may have the right.
fn status_for_lack_of_rights(token: &str, head: &Parts) -> StatusCode {
    if oidc::is_jwt(token) && idempotency::has_key(head) {
        StatusCode::UNAUTHORIZED
    } else {
        StatusCode::FORBIDDEN
    }
}

fn stored_bearer(server: &Server, layout: &Layout, sha256: &str) -> Option<Subject> {
    tokens::find(layout, sha256).filter(|found| !server.node.is_withdrawn(&found.token))
}

async fn bearer_of(
    server: &Server,
    (head, arrived): (&Parts, Instant),
    layout: &Layout,
    token: &str,
    sha256: &str,
) -> Result<Option<Subject>, Problem> {
    match &server.node.access_policy(layout).oidc {
        Some(provider) if oidc::is_jwt(token) => {
            let deadline = server.deadline(arrived, Parameters::of_url(head)?.take_timeout()?);
            match Box::pin(server.jwts.verify(provider, token, sha256, deadline)).await {
                Err(problem) if problem.status == StatusCode::FORBIDDEN => {
                    Err(Problem::new(status_for_lack_of_rights(token, head), problem.detail))
                }
                outcome => outcome.map(Some),
            }
        }
        _ => Ok(stored_bearer(server, layout, sha256)),
    }
}

/// A layout whose policy a request may be judged by. A node that was down, frozen or cut off may have missed that
/// tokens were turned on, or that the first one was replaced.
async fn recent_layout(server: &Server, head: &Parts, arrived: Instant) -> Result<Arc<Layout>, Problem> {
    if server.node.is_layout_current() {
        return Ok(server.node.log().layout());
    }
    let path = head.uri.path();
    if !PATHS_WITHOUT_LOG.contains(&path.strip_prefix(confined::PATH_PREFIX).unwrap_or(path)) {
        return Ok(confirmed_layout(server, head, arrived).await?.0);
    }
    // If this succeeds, the node has the layout. If not, there is no better one to be had.
    let _ = timeout(BRIEF_CONFIRMATION, server.confirmed_layout()).await;
    Ok(server.node.log().layout())
}

/// With the snapshot, and with what the connection had received before the log was asked.
async fn confirmed_layout(
    server: &Server,
    head: &Parts,
    arrived: Instant,
) -> Result<(Arc<Layout>, ReadPoint, u64), Problem> {
    // Anybody can get this far, and it takes long while the log is out of reach.
    server.connections.refuse_if_saturated()?;
    let deadline = server.deadline(arrived, Parameters::of_url(head)?.take_timeout()?);
    let late = |_| {
        server.node.out_of_time("the commit log did not confirm in time who may do this; nothing was changed")
    };
    let ask = || async move {
        let (log, received_bytes) = (server.node.log(), Connection::of(head).received_bytes());
        let point = log.read_commit_for_query(server.node.snapshot_slack()).await?;
        Ok((log.layout_at_least(point.layout_version).await?, point, received_bytes))
    };
    let confirm = || async move {
        let outcome = timeout_at(deadline, ask()).await.map_err(late)?;
        server.node.unless_log_is_late(outcome, deadline).await
    };
    Ok(if may_write(head) { despite_overload(deadline, confirm).await? } else { confirm().await? })
}

/// Only its body would tell whether a form is a query or an update.
fn may_write(head: &Parts) -> bool {
    let media_type = header_text(&head.headers, header::CONTENT_TYPE).unwrap_or_default();
    !head.method.is_safe() && !media_type.starts_with("application/sparql-query")
}

/// Admits an administrator to a node that has no commit log yet, and so knows only the token in its file.
/// The founding is refused unless the node that carries it out has the same one.
pub fn require_first_admin(settings: &Settings, headers: &HeaderMap) -> Result<(), Problem> {
    // A browser names the page behind every POST, and such a node serves no page of its own.
    if headers.contains_key(header::ORIGIN) {
        return Err(Problem::new(StatusCode::FORBIDDEN, "a web page may not do this"));
    }
    let Some(admin_hash) = &settings.admin_token_sha256 else { return Ok(()) };
    match header_text(headers, header::AUTHORIZATION).and_then(token_in) {
        Some((token, _)) if tokens::token_hash(&token).eq_ignore_ascii_case(admin_hash) => Ok(()),
        _ => Err(Problem::new(StatusCode::UNAUTHORIZED, "this needs the token from `hexad token first`")),
    }
}

/// The token, and whether it came as `Bearer`.
fn token_in(authorization: &str) -> Option<(Cow<'_, str>, bool)> {
    let (scheme, rest) = authorization.split_once(' ')?;
    if scheme.eq_ignore_ascii_case("basic") {
        let pair = String::from_utf8(BASE64_STANDARD.decode(rest.trim()).ok()?).ok()?;
        return Some((pair.split_once(':')?.1.to_owned().into(), false));
    }
    scheme.eq_ignore_ascii_case("bearer").then(|| (rest.trim().into(), true))
}

#[cfg(test)]
mod simulation;
