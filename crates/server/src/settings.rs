//! What an operator may tune about HTTP: the `[http]` table of a cluster's file.

use std::time::Duration;

use hexad_model::{AccessPolicy, Role};
use oxrdf::NamedNode;
use serde::de::Error as _;
use serde::{Deserialize, Deserializer};

use crate::outbound::Places;

#[derive(Debug, Clone, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// Whether a query's default graph is the union of all graphs.
    pub union_default_graph: bool,
    /// For requests without `timeout=`.
    #[serde(with = "humantime_serde")]
    pub timeout: Duration,
    /// Requests that take longer are logged with their text.
    #[serde(with = "humantime_serde")]
    pub slow_query: Duration,
    /// How long a client may leave an answer unread, or a request unfinished.
    #[serde(with = "humantime_serde")]
    pub patience: Duration,
    /// How long a stopping node waits for the requests under way.
    #[serde(with = "humantime_serde")]
    pub drain_time_max: Duration,
    /// The disk space for answers that do not fit in memory, all together.
    pub spool_bytes_max: u64,
    /// The hash of the first administrator's token. With it, clients need tokens.
    pub admin_token_sha256: Option<String>,
    /// What clients without a token may do. By default everything, or nothing once there is an administrator.
    pub anonymous_role: Option<Role>,
    /// The two settings above belong to the whole cluster. A file changes them only if it also raises this number.
    pub access_version: u32,
    /// The domain names by which clients without a token may reach a node, besides those of the cluster's
    /// machines. `*` allows any, and so lets a web page take over a cluster that asks for no tokens.
    pub allowed_hosts: Vec<String>,
    /// What relative IRIs in requests are resolved against. `/store/NAME` is the graph `store/NAME` below it.
    #[serde(deserialize_with = "base_iri")]
    pub base_iri: NamedNode,
    /// How many requests one client may have under way on one node. A client is a token, or else an address.
    pub client_requests_max: Option<u32>,
    /// How many requests one client may start on one node in a second.
    pub client_requests_per_second: Option<u32>,
    /// The places below which SPARQL's `LOAD` may read, and JSON-LD contexts may be, such as `file:///srv/rdf` or `https://example.org/data`.
    pub load_from: Places,
    /// The endpoints that SPARQL's `SERVICE` may call, such as `https://sparql.uniprot.org/sparql`.
    pub services: Places,
}

impl Settings {
    /// The policy that these settings ask for. Requests go by the cluster's.
    pub fn access_policy(&self) -> AccessPolicy {
        AccessPolicy {
            version: self.access_version,
            admin_token_sha256: self.admin_token_sha256.as_deref().map(str::to_ascii_lowercase),
            anonymous_role: self.anonymous_role,
        }
    }
}

fn base_iri<'de, D: Deserializer<'de>>(deserializer: D) -> Result<NamedNode, D::Error> {
    let text = String::deserialize(deserializer)?;
    if !text.ends_with('/') || text.contains(['?', '#']) {
        return Err(D::Error::custom("a base IRI ends with `/`, and has no `?` or `#`"));
    }
    NamedNode::new(text).map_err(D::Error::custom)
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            union_default_graph: false,
            timeout: Duration::from_secs(60),
            slow_query: Duration::from_secs(1),
            patience: Duration::from_secs(30),
            drain_time_max: Duration::from_secs(20),
            spool_bytes_max: 8 << 30,
            admin_token_sha256: None,
            anonymous_role: None,
            access_version: 0,
            allowed_hosts: Vec::new(),
            base_iri: NamedNode::new_unchecked("http://localhost/"),
            client_requests_max: None,
            client_requests_per_second: None,
            load_from: Places::default(),
            services: Places::default(),
        }
    }
}
