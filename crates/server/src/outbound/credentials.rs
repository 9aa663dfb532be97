//! What a node tells an endpoint of who it is. No query and no log has that.

use std::collections::BTreeMap;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use reqwest::header::HeaderValue;
use serde::Deserialize;

use super::Places;

/// The header `Authorization` for each of some endpoints.
#[derive(Debug, Clone, Default, PartialEq, Deserialize)]
#[serde(try_from = "BTreeMap<String, Written>")]
pub struct Credentials(Vec<(Places, HeaderValue)>);

#[derive(Deserialize)]
#[serde(untagged, deny_unknown_fields, expecting = "write { user = …, password = … } or { token = … }")]
enum Written {
    Basic { user: String, password: String },
    Bearer { token: String },
}

impl TryFrom<BTreeMap<String, Written>> for Credentials {
    type Error = String;

    fn try_from(written: BTreeMap<String, Written>) -> Result<Self, String> {
        let parse = |(endpoint, written)| {
            let text = match written {
                Written::Basic { user, password } => {
                    format!("Basic {}", BASE64_STANDARD.encode(format!("{user}:{password}")))
                }
                Written::Bearer { token } => format!("Bearer {token}"),
            };
            let mut header = HeaderValue::try_from(text)
                .map_err(|_| format!("the token for {endpoint} has a control character"))?;
            // It is then not printed.
            header.set_sensitive(true);
            Ok((Places::try_from(vec![endpoint])?, header))
        };
        written.into_iter().map(parse).collect::<Result<_, _>>().map(Self)
    }
}

impl Credentials {
    pub(super) fn of(&self, endpoint: &str) -> Option<HeaderValue> {
        self.0.iter().find_map(|(place, header)| place.admit_endpoint(endpoint).map(|_| header.clone()))
    }
}
