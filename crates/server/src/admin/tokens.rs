//! `/admin/tokens`: making, listing and revoking tokens. Each change is a commit, so it is as durable as the
//! data, and every request that begins after it sees it.

use std::sync::Arc;

use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::http::request::Parts;
use axum::routing::{get, post};
use axum::{Json, Router};
use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use hexad_log::{Outcome, Record};
use hexad_model::{Error, Layout, Result, Role, Token};
use ring::rand::{SecureRandom, SystemRandom};
use serde_json::{Value, json};
use tokio::time::Instant;

use crate::parameters::Parameters;
use crate::{Problem, Server};

/// The name of the token whose hash is in the cluster's file.
pub const FIRST_ADMIN: &str = "admin";
const NAME_BYTES_MAX: usize = 64;

pub fn new_token() -> String {
    let mut secret = [0; 32];
    SystemRandom::new().fill(&mut secret).expect("the system gives random bytes");
    format!("hexad_{}", BASE64_URL_SAFE_NO_PAD.encode(secret))
}

pub fn token_hash(token: &str) -> String {
    let digest = ring::digest::digest(&ring::digest::SHA256, token.as_bytes());
    digest.as_ref().iter().map(|byte| format!("{byte:02x}")).collect()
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

/// The name and role of the token with this hash.
pub fn find(layout: &Layout, sha256: &str) -> Option<(String, Role)> {
    let found = layout.tokens.iter().find(|(_, token)| token.sha256 == sha256);
    found.map(|(name, token)| (name.clone(), token.role))
}

pub fn routes() -> Router<Arc<Server>> {
    Router::new().route("/admin/tokens", get(list)).route("/admin/tokens/{name}", post(create).delete(revoke))
}

async fn list(State(server): State<Arc<Server>>) -> Result<Json<Value>, Problem> {
    let layout = server.confirmed_layout().await?;
    Ok(Json(layout.tokens.iter().map(|(name, token)| json!({ "name": name, "role": token.role })).collect()))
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
    let role = serde_json::from_value(Parameters::of_url(&head)?.take("role")?.into());
    let role = role.map_err(|_| Problem::bad_request("`role` is read, write or admin"))?;
    let token = new_token();
    commit(&server, name, Some(Token { sha256: token_hash(&token), role })).await?;
    Ok((StatusCode::CREATED, Json(json!({ "token": token }))))
}

/// Once it returns, no node accepts the token for a new request.
async fn revoke(State(server): State<Arc<Server>>, Path(name): Path<String>) -> Result<StatusCode, Problem> {
    commit(&server, name, None).await?;
    Ok(StatusCode::NO_CONTENT)
}

async fn commit(server: &Server, name: String, token: Option<Token>) -> Result<()> {
    let deadline = server.deadline(Instant::now(), None);
    match server.node.log().append(Record::SetToken { name, token }, deadline).await? {
        Outcome::Committed { .. } | Outcome::Repeated { .. } => Ok(()),
        Outcome::Refused(reason) => Err(Error::Invalid(reason)),
        other => Err(Error::Internal(format!("the log answered a token with {other:?}"))),
    }
}
