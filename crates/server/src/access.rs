//! Who sent a request, and what they may do.
//!
//! A token is 256 random bits, so one SHA-256 is enough to store it safely: there is no dictionary to try.
//! It comes as `Bearer TOKEN`, or as the password of `Basic` with any user name.
//!
//! Any web page may read, as CORS allows. But a browser also sends a page's forms to any address, with no
//! questions and with any `Basic` password that it remembers. So a request that names another `Origin` may
//! do more than read only if it holds a `Bearer` token, which a browser never adds by itself.

use std::net::IpAddr;

use axum::http::request::Parts;
use axum::http::uri::Authority;
use axum::http::{HeaderMap, StatusCode, header};
use base64::prelude::{BASE64_STANDARD, Engine};
use hexad_model::{Error, Role};
use tokio::time::{Instant, timeout_at};

use crate::admin::tokens;
use crate::parameters::{Parameters, header_text};
use crate::{Problem, Server};

#[derive(Debug, Clone)]
pub struct Client {
    /// Its token's name, or else its address.
    pub name: String,
    /// Of its request.
    pub arrived: Instant,
    role: Option<Role>,
    has_token: bool,
    is_foreign_page: bool,
}

impl Client {
    pub async fn identify(server: &Server, head: &Parts, address: IpAddr) -> Result<Self, Problem> {
        let (settings, headers, arrived) = (&server.settings, &head.headers, Instant::now());
        let anonymous = |role| {
            let is_foreign_page = is_foreign(headers) || is_rebound(headers);
            Ok(Self { name: address.to_string(), arrived, role, has_token: false, is_foreign_page })
        };
        let Some(admin_hash) = &settings.admin_token_sha256 else {
            return anonymous(settings.anonymous_role.or(Some(Role::Admin)));
        };
        let Some(authorization) = header_text(headers, header::AUTHORIZATION) else {
            return anonymous(settings.anonymous_role);
        };
        let unknown = || Problem::new(StatusCode::UNAUTHORIZED, "this token is unknown, or has been revoked");
        let (token, is_bearer) = token_in(authorization).ok_or_else(unknown)?;
        let hash = tokens::token_hash(&token);
        let (name, role) = match hash.eq_ignore_ascii_case(admin_hash) {
            true => (tokens::FIRST_ADMIN.into(), Role::Admin),
            false => {
                let deadline = server.deadline(arrived, Parameters::of_url(head)?.take_timeout()?);
                let found = timeout_at(deadline, tokens::find(server, &hash)).await;
                let late = |_| Error::Timeout("the commit log did not confirm the token in time".into());
                found.map_err(late)??.ok_or_else(unknown)?
            }
        };
        let is_foreign_page = !is_bearer && is_foreign(headers);
        Ok(Self {
            name,
            arrived,
            role: Some(role).max(settings.anonymous_role),
            has_token: true,
            is_foreign_page,
        })
    }

    pub fn require(&self, role: Role) -> Result<(), Problem> {
        if self.role < Some(role) {
            let status = if self.has_token { StatusCode::FORBIDDEN } else { StatusCode::UNAUTHORIZED };
            return Err(Problem::new(status, format!("this needs a token with the {role} role")));
        }
        if self.is_foreign_page && role > Role::Read {
            let detail = "a web page from another origin may only read, unless it sends a Bearer token";
            return Err(Problem::new(StatusCode::FORBIDDEN, detail));
        }
        Ok(())
    }
}

/// The token, and whether it came as `Bearer`.
fn token_in(authorization: &str) -> Option<(String, bool)> {
    let (scheme, rest) = authorization.split_once(' ')?;
    match scheme.to_ascii_lowercase().as_str() {
        "bearer" => Some((rest.trim().to_owned(), true)),
        "basic" => {
            let pair = String::from_utf8(BASE64_STANDARD.decode(rest.trim()).ok()?).ok()?;
            Some((pair.split_once(':')?.1.to_owned(), false))
        }
        _ => None,
    }
}

fn is_foreign(headers: &HeaderMap) -> bool {
    let Some(origin) = headers.get(header::ORIGIN) else { return false };
    let authority = origin.to_str().ok().and_then(|origin| Some(origin.split_once("://")?.1));
    authority.is_none() || authority != header_text(headers, header::HOST)
}

/// A page can point its own domain name at our address, and is then our origin as far as the browser knows.
/// So without a token, only a page that reached us by address, or as `localhost`, counts as ours.
fn is_rebound(headers: &HeaderMap) -> bool {
    let host = header_text(headers, header::HOST).and_then(|host| host.parse::<Authority>().ok());
    let is_ours = |host: &str| host == "localhost" || host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok();
    headers.contains_key(header::ORIGIN) && !host.is_some_and(|host| is_ours(host.host()))
}
