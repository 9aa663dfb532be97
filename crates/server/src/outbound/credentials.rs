//! What a node tells an endpoint of who it is. No query, no error and no log has that.

use std::collections::BTreeMap;
use std::fmt;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use http_auth::{DigestClient, PasswordParams};
use reqwest::Response;
use reqwest::header::{HeaderValue, WWW_AUTHENTICATE};
use serde::de::Error;
use serde::{Deserialize, Deserializer};

use super::by_endpoint::ByEndpoint;

#[derive(Debug, Clone, Default, PartialEq)]
pub struct Credentials(ByEndpoint<Credential>);

#[derive(Clone, PartialEq, Deserialize)]
#[serde(untagged, deny_unknown_fields)]
pub(super) enum Credential {
    Password { user: String, password: String },
    Token { token: String },
}

impl fmt::Debug for Credential {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("(secret)")
    }
}

impl<'de> Deserialize<'de> for Credentials {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        // The library's error would quote the value.
        let written = BTreeMap::deserialize(deserializer).map_err(|_| {
            D::Error::custom(
                r#"write { "URL" = { user = "…", password = "…" } } or { "URL" = { token = "…" } }"#,
            )
        })?;
        let check = |endpoint: &str, credential: Credential| match credential.header() {
            Some(_) => Ok(credential),
            None => Err(format!("the token for {endpoint} has a control character")),
        };
        ByEndpoint::new(written, check).map(Self).map_err(D::Error::custom)
    }
}

impl Credentials {
    pub(super) fn of(&self, endpoint: &str) -> Option<&Credential> {
        self.0.of(endpoint)
    }
}

impl Credential {
    /// The `Authorization` that a request is first sent with.
    pub fn header(&self) -> Option<HeaderValue> {
        sensitive(match self {
            Self::Password { user, password } => {
                format!("Basic {}", BASE64_STANDARD.encode(format!("{user}:{password}")))
            }
            Self::Token { token } => format!("Bearer {token}"),
        })
    }

    /// The `Authorization` for a second try, if the `refusal` of a POST asks for
    /// [Digest](https://www.rfc-editor.org/rfc/rfc7616), as Virtuoso's does.
    pub fn answer_to(&self, refusal: &Response) -> Option<HeaderValue> {
        let Self::Password { user, password } = self else { return None };
        let lines = refusal.headers().get_all(WWW_AUTHENTICATE).iter().filter_map(|line| line.to_str().ok());
        let mut challenges = lines.flat_map(http_auth::ChallengeParser::new).flatten();
        let mut client = challenges.find_map(|challenge| DigestClient::try_from(&challenge).ok())?;
        let url = refusal.url();
        let uri =
            &url.query().map_or_else(|| url.path().to_owned(), |query| format!("{}?{query}", url.path()));
        let params = PasswordParams { username: user, password, uri, method: "POST", body: None };
        sensitive(client.respond(&params).ok()?)
    }
}

/// A header that is never printed.
fn sensitive(text: String) -> Option<HeaderValue> {
    let mut header = HeaderValue::try_from(text).ok()?;
    header.set_sensitive(true);
    Some(header)
}
