//! The [`Idempotency-Key`](https://datatracker.ietf.org/doc/draft-ietf-httpapi-idempotency-key-header/) header.
//!
//! A key belongs to the token that sent it. Clients without a token share their keys, since nothing tells them
//! apart on every node. With each key the log remembers a fingerprint of the request, and refuses the key for
//! any other. The fingerprint covers all that decides what a request does, and nothing about how it travels:
//! not the node, the timeout, or whether it was compressed or came in a form.

use axum::http::HeaderMap;
use hexad_log::IdempotencyKey;
use xxhash_rust::xxh3::Xxh3Default;

use crate::access::Client;
use crate::{Problem, token_hash};

const KEY_BYTES_MAX: usize = 255;

/// A client's key, before it is tied to a request.
pub struct ClientKey {
    /// A cryptographic hash of the token and the key, so that nobody can aim at another token's key.
    name: String,
}

impl ClientKey {
    /// The key in `headers`, if there is one.
    pub fn of(client: &Client, headers: &HeaderMap) -> Result<Option<Self>, Problem> {
        let mut keys = headers.get_all("idempotency-key").iter();
        let Some(key) = keys.next() else { return Ok(None) };
        match key.to_str() {
            Ok(key) if (1..=KEY_BYTES_MAX).contains(&key.len()) && keys.next().is_none() => {
                let owner = client.token_sha256.as_deref().unwrap_or("anonymous");
                Ok(Some(Self { name: token_hash(&format!("{owner} {key}")) }))
            }
            _ => Err(Problem::bad_request(format!(
                "a request has one Idempotency-Key, of 1 to {KEY_BYTES_MAX} ASCII characters"
            ))),
        }
    }

    /// Ties the key to a request. `parts` are its texts in a fixed order; each is hashed with its length.
    pub fn for_request<'a>(&self, parts: impl IntoIterator<Item = &'a [u8]>) -> IdempotencyKey {
        let mut hasher = Xxh3Default::new();
        for part in parts {
            hasher.update(&(part.len() as u64).to_le_bytes());
            hasher.update(part);
        }
        IdempotencyKey::new(&self.name, hasher.digest())
    }
}
