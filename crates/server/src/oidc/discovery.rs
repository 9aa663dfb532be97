//! [Finding](https://openid.net/specs/openid-connect-discovery-1_0.html#ProviderConfig) and fetching a provider's keys.

use hexad_model::{Error, OidcProvider};
use jsonwebtoken::jwk::Jwk;
use reqwest::{Client, Url, redirect};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::value::RawValue;

use crate::outbound;

/// Some dozen keys, each with a chain of certificates.
const DOCUMENT_BYTES_MAX: usize = 128 << 10;

#[derive(Debug, thiserror::Error)]
pub enum FetchError {
    #[error("it does not answer in time")]
    Silent,
    // Only this form has the cause, such as an unknown authority.
    #[error("{0:?}")]
    Http(#[from] reqwest::Error),
    #[error("{0} answers {1}")]
    Status(String, reqwest::StatusCode),
    #[error("{0} has over {DOCUMENT_BYTES_MAX} bytes")]
    TooLong(String),
    #[error("{0} is not the JSON that is due there: {1}")]
    Malformed(String, serde_json::Error),
    #[error("it calls itself {0:?}; make that http.oidc.issuer")]
    OtherIssuer(String),
    #[error("its keys are at {0:?}, which is not https")]
    Unprotected(String),
}

#[derive(Deserialize)]
struct Metadata {
    issuer: String,
    jwks_uri: String,
}

#[derive(Deserialize)]
struct Keys {
    keys: Vec<Box<RawValue>>,
}

/// Fails unless a cluster may trust a provider with these settings.
pub fn check_provider(provider: &OidcProvider) -> Result<(), Error> {
    if !is_protected(&provider.issuer) || provider.issuer.contains(['?', '#']) {
        return Err(Error::Invalid(
            "http.oidc.issuer is the provider's URL, as in its tokens' `iss`. It begins with https://, unless it is on \
             loopback"
                .into(),
        ));
    }
    if provider.audience.is_empty() {
        return Err(Error::Invalid(
            "set http.oidc.audience to the `aud` of the tokens that are meant for this cluster".into(),
        ));
    }
    Ok(())
}

/// Whether nobody on the network could put keys of their own in what this URL gives.
fn is_protected(url: &str) -> bool {
    let is_local =
        |url: Url| url.scheme() == "http" && url.host_str().is_some_and(hexad_runtime::is_loopback);
    Url::parse(url).is_ok_and(|url| url.scheme() == "https" || is_local(url))
}

fn uses_tls(url: &str) -> bool {
    Url::parse(url).is_ok_and(|url| url.scheme() == "https")
}

/// Keys of a kind that we do not know are [left out](https://www.rfc-editor.org/rfc/rfc7517#section-5).
pub async fn fetch_keys(issuer: &str) -> Result<Vec<Jwk>, FetchError> {
    let client = outbound::client(redirect::Policy::none(), uses_tls(issuer)).build()?;
    let url = format!("{}/.well-known/openid-configuration", issuer.trim_end_matches('/'));
    let Metadata { issuer: own_name, jwks_uri } = fetch(&client, url).await?;
    if own_name != issuer {
        return Err(FetchError::OtherIssuer(own_name));
    }
    if !is_protected(&jwks_uri) || uses_tls(issuer) && !uses_tls(&jwks_uri) {
        return Err(FetchError::Unprotected(jwks_uri));
    }
    let Keys { keys } = fetch(&client, jwks_uri).await?;
    Ok(keys.iter().filter_map(|key| serde_json::from_str(key.get()).ok()).collect())
}

async fn fetch<T: DeserializeOwned>(client: &Client, url: String) -> Result<T, FetchError> {
    let (mut response, mut body) = (client.get(&url).send().await?, Vec::new());
    if !response.status().is_success() {
        return Err(FetchError::Status(url, response.status()));
    }
    while let Some(chunk) = response.chunk().await? {
        if body.len() + chunk.len() > DOCUMENT_BYTES_MAX {
            return Err(FetchError::TooLong(url));
        }
        body.extend_from_slice(&chunk);
    }
    serde_json::from_slice(&body).map_err(|error| FetchError::Malformed(url, error))
}
