//! `/admin/tokens`: making, listing and revoking tokens. Each change is a commit, so it is as durable as the
//! data, and every request that begins after it sees it.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::http::request::Parts;
use axum::routing::{get, post};
use axum::{Json, Router};
use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use hexad_log::{OrderedName, Record};
use hexad_model::{AllowedGraphs, Error, GraphRights, GraphRule, Layout, Result, Role, Token};
use humantime_serde::re::humantime;
use ring::rand::{SecureRandom, SystemRandom};
use serde_json::{Value, json};

use crate::access::{Client, Subject};
use crate::parameters::Parameters;
use crate::{Problem, Server};

/// The name of the token whose hash is in the cluster's file.
pub const FIRST_ADMIN: &str = "admin";
const NAME_BYTES_MAX: usize = 64;
const LIFETIME_MAX: Duration = Duration::from_hours(100 * 366 * 24);
const LIMIT_PARAMETERS: [&str; 3] = ["read-graph", "write-graph", "expires"];

pub fn new_token() -> String {
    let mut secret = [0; 32];
    SystemRandom::new().fill(&mut secret).expect("the system gives random bytes");
    format!("hexad_{}", BASE64_URL_SAFE_NO_PAD.encode(secret))
}

pub fn token_hash(token: &str) -> String {
    hash_into(token, &mut [0; _]).to_owned()
}

/// As [`token_hash`], without an allocation.
pub fn hash_into<'a>(token: &str, digits: &'a mut [u8; 2 * ring::digest::SHA256_OUTPUT_LEN]) -> &'a str {
    let digest = ring::digest::digest(&ring::digest::SHA256, token.as_bytes());
    hex::encode_to_slice(digest, digits).expect("there are two digits for each byte");
    str::from_utf8(digits).expect("they are ASCII")
}

/// Fails unless a token may have this name. Such a name stands for itself in a URL's path.
pub fn check_token_name(name: &str) -> Result<()> {
    let is_plain = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.@".contains(&byte));
    if name == FIRST_ADMIN {
        Err(Error::Invalid(format!("{FIRST_ADMIN} is the first token, which is set in the cluster's file")))
    } else if !is_plain || name.len() > NAME_BYTES_MAX || ["", ".", ".."].contains(&name) {
        Err(Error::Invalid(format!(
            "a name is up to {NAME_BYTES_MAX} letters, digits and -_.@, and not . or .."
        )))
    } else {
        Ok(())
    }
}

/// The token with this hash, and its name.
pub fn find(layout: &Layout, sha256: &str) -> Option<Subject> {
    let found = layout.tokens.iter().find(|(_, token)| token.sha256 == sha256);
    found.map(|(name, token)| Subject { name: name.as_str().into(), token: token.clone() })
}

/// A token with limits is made at a path of its own. A node of format 13 would ignore the limits' parameters, and
/// make one without them.
pub fn routes() -> Router<Arc<Server>> {
    Router::new()
        .route("/admin/tokens", get(list))
        .route("/admin/tokens/{name}", post(create_unlimited).delete(revoke))
        .route("/admin/limited-tokens/{name}", post(create))
}

async fn list(State(server): State<Arc<Server>>) -> Result<Json<Value>, Problem> {
    let texts = |graphs: &AllowedGraphs| {
        graphs.rules().map(|rules| Vec::from_iter(rules.iter().map(GraphRule::to_string)))
    };
    let describe = |(name, token): (&String, &Token)| {
        json!({
            "name": name,
            "role": token.role,
            "read_graphs": texts(&token.graphs.read),
            "write_graphs": if token.role == Role::Read { Some(Vec::new()) } else { texts(&token.graphs.write) },
            "expires": token.expires_at.map(|end| humantime::format_rfc3339_seconds(end).to_string()),
        })
    };
    Ok(Json(server.confirmed_layout().await?.tokens.iter().map(describe).collect()))
}

async fn create_unlimited(
    server: State<Arc<Server>>,
    name: Path<String>,
    head: Parts,
) -> Result<(StatusCode, Json<Value>), Problem> {
    let mut parameters = Parameters::of_url(&head)?;
    if LIMIT_PARAMETERS.iter().any(|limit| parameters.take_all(limit).next().is_some()) {
        return Err(Problem::bad_request("a token with limits is made at /admin/limited-tokens/NAME"));
    }
    create(server, name, head).await
}

async fn create(
    State(server): State<Arc<Server>>,
    Path(name): Path<String>,
    head: Parts,
) -> Result<(StatusCode, Json<Value>), Problem> {
    if server.node.access_policy(&server.node.log().layout()).admin_token_sha256.is_none() {
        return Err(Problem::bad_request("this cluster asks for no tokens; see `hexad token first --help`"));
    }
    check_token_name(&name)?;
    let secret = new_token();
    let (maker, now) = (Client::of(&head), server.clocks.agreed(&server.node).await);
    let mut token = described_token(token_hash(&secret), Parameters::of_url(&head)?, now)?;
    token.expires_at = token.expires_at.or(maker.tokens_expire_by);
    maker.require_outliving(&token)?;
    set(&server, &head, &name, Some(token)).await?;
    Ok((StatusCode::CREATED, Json(json!({ "token": secret }))))
}

fn described_token(sha256: String, mut parameters: Parameters, now: SystemTime) -> Result<Token, Problem> {
    let role = serde_json::from_value(parameters.take("role")?.into());
    let role = role.map_err(|_| Problem::bad_request("`role` is read, write or admin"))?;
    let [read, write, expires] = LIMIT_PARAMETERS;
    let mut rules = |name| parameters.take_all(name).map(|rule| rule.parse()).collect::<Result<Vec<_>>>();
    let graphs = match (rules(read)?, rules(write)?) {
        (read, write) if read.is_empty() && write.is_empty() => GraphRights::all(),
        (read, write) if read.is_empty() => GraphRights::limited(role, write.clone(), write)?,
        (read, write) => GraphRights::limited(role, read, write)?,
    };
    let lifetime = parameters.take(expires)?.as_deref().map(parse_token_lifetime).transpose()?;
    // A limit that is misspelt must not be left out.
    parameters.refuse_unknown("a new token")?;
    Ok(Token { sha256, role, graphs, expires_at: lifetime.map(|lifetime| now + lifetime) })
}

/// A length of time with its unit, such as `30d`.
pub fn parse_token_lifetime(text: &str) -> Result<Duration> {
    let lifetime = humantime::parse_duration(text).ok().filter(|it| !it.is_zero() && *it <= LIFETIME_MAX);
    lifetime.ok_or_else(|| {
        Error::Invalid("a token expires after a time such as 90s, 12h or 30d, of up to 100 years".into())
    })
}

/// Once it returns, no node accepts the token for a new request, and none under way commits.
async fn revoke(
    State(server): State<Arc<Server>>,
    Path(name): Path<String>,
    head: Parts,
) -> Result<StatusCode, Problem> {
    set(&server, &head, &name, None).await?;
    Ok(StatusCode::NO_CONTENT)
}

async fn set(server: &Server, head: &Parts, name: &str, token: Option<Token>) -> Result<(), Problem> {
    let order = server.commit(Record::SetToken { name: name.into(), token });
    super::orders::carry_out(server, head, OrderedName::Token(name), order).await
}
