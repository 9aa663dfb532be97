//! [JWTs](https://www.rfc-editor.org/rfc/rfc7519) from the cluster's OpenID Connect provider.
//!
//! `discovery` fetches the provider's public keys, `keys` checks a JWT with them, and `claims` turns it into a token
//! like any other. This file decides when to fetch. Nothing in a JWT says where to fetch from.
//!
//! Keys are trusted only for a while after the provider last listed them. So one that it has withdrawn stops working even
//! if the provider cannot be reached. Left out: logging in, introspection and encrypted JWTs.

mod claims;
mod discovery;
mod es512;
mod keys;

use std::sync::Arc;
use std::time::Duration;

use axum::http::StatusCode;
use hexad_model::{Error, OidcProvider, Result};
use hexad_runtime::Env;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until, timeout, timeout_at};

pub use self::discovery::check_provider;
use self::keys::KeySet;
use crate::Problem;
use crate::access::Subject;

const JWT_BYTES_MAX: usize = 64 << 10;
/// Anybody can cause a fetch, by naming a key that we do not know. So fetches begin at least this far apart.
const FETCH_GAP_MIN: Duration = Duration::from_secs(2);
const FETCH_TIMEOUT: Duration = Duration::from_secs(5);
/// Keys that are in use are fetched again this many times within their life, so a short outage is not noticed.
const REFRESHES_PER_LIFE: u32 = 10;

pub struct Verifier {
    env: Env,
    key_age_max: Duration,
    keys: Mutex<Option<Arc<KeySet>>>,
    /// Whoever holds this may fetch.
    last_fetch: Arc<tokio::sync::Mutex<Option<Fetch>>>,
}

struct Fetch {
    began: Instant,
    failure: Option<Error>,
}

/// A stored token has no dot.
pub fn is_jwt(token: &str) -> bool {
    token.contains('.')
}

fn invalid(reason: impl std::fmt::Display) -> Problem {
    Problem::new(StatusCode::UNAUTHORIZED, format!("this JWT is not accepted: {reason}"))
}

impl Verifier {
    pub fn new(env: &Env, key_age_max: Duration) -> Arc<Self> {
        Arc::new(Self { env: env.clone(), key_age_max, keys: Mutex::default(), last_fetch: Arc::default() })
    }

    /// `sha256` is the JWT's own. The caller checks that the subject's token has not expired.
    pub async fn verify(
        self: &Arc<Self>,
        provider: &OidcProvider,
        jwt: &str,
        sha256: &str,
        deadline: Instant,
    ) -> Result<Subject, Problem> {
        if jwt.len() > JWT_BYTES_MAX {
            return Err(invalid(format_args!("it has over {JWT_BYTES_MAX} bytes")));
        }
        let (arrived, signer) = (Instant::now(), keys::Signer::of(jwt)?);
        let keys = match self.trusted_keys(provider).filter(|keys| keys.has(&signer)) {
            Some(keys) => {
                self.refresh_if_due(&keys);
                keys
            }
            None => {
                let fetch = async {
                    let (this, provider, mut last) =
                        (self.clone(), provider.clone(), self.last_fetch.clone().lock_owned().await);
                    // It outlives the request, or clients with short timeouts would never get a slow provider's keys.
                    let (send, fetched) = tokio::sync::oneshot::channel();
                    let fetch =
                        async move { _ = send.send(this.fetched_since(arrived, &provider, &mut last).await) };
                    self.env.tasks.spawn(fetch).detach();
                    fetched.await.ok()
                };
                let late = || {
                    Error::Unavailable("the OpenID Connect provider has not given its keys in time".into())
                };
                timeout_at(deadline, fetch).await.ok().flatten().ok_or_else(late)??
            }
        };
        keys.verify(&signer, jwt, sha256)
    }

    fn trusted_keys(&self, provider: &OidcProvider) -> Option<Arc<KeySet>> {
        let keys = self.keys.lock().clone();
        keys.filter(|keys| keys.provider == *provider && keys.listed_at.elapsed() < self.key_age_max)
    }

    fn refresh_if_due(self: &Arc<Self>, keys: &KeySet) {
        if keys.listed_at.elapsed() >= self.key_age_max / REFRESHES_PER_LIFE
            && let Ok(mut last) = self.last_fetch.clone().try_lock_owned()
        {
            let (this, provider) = (self.clone(), keys.provider.clone());
            // A failure is logged, and leaves the keys as they are.
            let refresh = async move { _ = this.fetched_since(Instant::now(), &provider, &mut last).await };
            self.env.tasks.spawn(refresh).detach();
        }
    }

    /// The outcome of a fetch that began at `since` or later. All who have waited for the same one share it.
    async fn fetched_since(
        &self,
        since: Instant,
        provider: &OidcProvider,
        last: &mut Option<Fetch>,
    ) -> Result<Arc<KeySet>> {
        if let Some(keys) = self.trusted_keys(provider).filter(|keys| keys.listed_at >= since) {
            return Ok(keys);
        }
        match last {
            Some(Fetch { began, failure: Some(failure) }) if *began >= since => return Err(failure.clone()),
            Some(Fetch { began, .. }) => sleep_until(*began + FETCH_GAP_MIN).await,
            None => {}
        }
        let fetch = last.insert(Fetch { began: Instant::now(), failure: None });
        let listed = timeout(FETCH_TIMEOUT, discovery::fetch_keys(&provider.issuer)).await;
        match listed.unwrap_or(Err(discovery::FetchError::Silent)) {
            Ok(listed) => {
                let keys = Arc::new(KeySet::new(provider.clone(), &listed, fetch.began, &self.env.memory));
                *self.keys.lock() = Some(keys.clone());
                Ok(keys)
            }
            Err(error) => {
                tracing::warn!(issuer = provider.issuer, %error, "cannot fetch the provider's keys");
                let reason = "this JWT cannot be checked, since the OpenID Connect provider does not give its keys; the \
                              node's log says why";
                Err(fetch.failure.insert(Error::Unavailable(reason.into())).clone())
            }
        }
    }
}
