//! The [OpenID Connect](https://openid.net/specs/openid-connect-core-1_0.html) provider that a cluster trusts.

use serde::{Deserialize, Serialize};

/// The table `[http.oidc]`. A claim is given by its name or, if that begins with `/`, by a
/// [JSON Pointer](https://www.rfc-editor.org/rfc/rfc6901).
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct OidcProvider {
    /// Its URL, exactly as in its tokens' `iss`.
    pub issuer: String,
    /// What `aud` holds in the tokens that are meant for this cluster.
    pub audience: String,
    pub role_claim: String,
    pub read_graphs_claim: String,
    pub write_graphs_claim: String,
}

impl Default for OidcProvider {
    fn default() -> Self {
        Self {
            issuer: String::new(),
            audience: String::new(),
            role_claim: "hexad_role".into(),
            read_graphs_claim: "hexad_read_graphs".into(),
            write_graphs_claim: "hexad_write_graphs".into(),
        }
    }
}

impl OidcProvider {
    /// A client with a JWT is named by this and its subject.
    pub const NAME_PREFIX: &str = "oidc:";
}
