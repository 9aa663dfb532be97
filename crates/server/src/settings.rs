//! What an operator may tune about HTTP: the `[http]` table of a cluster's file.

use std::time::Duration;

use hexad_model::{AccessPolicy, AllowedGraphs, OidcProvider, Role};
use oxrdf::NamedNode;
use serde::de::Error as _;
use serde::{Deserialize, Deserializer};

use crate::inference;
use crate::origins::Origins;
use crate::outbound::{Credentials, Places, TagCases};

#[derive(Debug, Clone, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    // Off by default. It lets a query find the triples of named graphs without `GRAPH`; neither gain nor cost was
    // measured. It is off because it changes answers, and updates must then name their graphs. Turn it on for clients
    // that expect a union. See journal/bugs/c1-union-default-graph.md.
    /// Whether a query's default graph is the union of all graphs.
    pub union_default_graph: bool,
    /// Where `infer` takes its axioms from, for requests without `axioms=`. Each is written as for a token.
    /// Without it they come from the default graph, and such a request is refused while another graph has any.
    #[serde(deserialize_with = "inference::setting")]
    pub axiom_graphs: Option<AllowedGraphs>,
    /// For requests without `timeout=`.
    #[serde(with = "humantime_serde")]
    pub timeout: Duration,
    /// Requests that take longer are logged with their text.
    #[serde(with = "humantime_serde")]
    pub slow_query: Duration,
    // Off by default. It shows who read which graphs. It is off because each answer then waits for a sync, and a node
    // whose disk fails gives out no data. Turn it on for data about people. journal/audit.md has its cost.
    /// For how long the records of who read what are kept. Without it there are none.
    #[serde(deserialize_with = "audit_keep")]
    pub audit_keep: Option<Duration>,
    /// How long a client may leave an answer unread, or a request unfinished.
    #[serde(with = "humantime_serde")]
    pub patience: Duration,
    /// How long a stopping node waits for the requests under way.
    #[serde(with = "humantime_serde")]
    pub drain_time_max: Duration,
    /// The disk space for answers that do not fit in memory, all together.
    pub spool_bytes_max: u64,
    // Off by default. Tokens keep strangers from reading and writing. They are off so that a cluster on loopback needs
    // no set-up, and they cost a request one more shared round trip to the voters, which was not timed. Turn them on if
    // anybody else can reach a node; that cannot be undone. See journal/workbench-and-access.md.
    /// The hash of the first administrator's token. With it, clients need tokens.
    pub admin_token_sha256: Option<String>,
    /// What clients without a token may do. By default everything, or nothing once there is an administrator.
    pub anonymous_role: Option<Role>,
    // Off by default. It lets people in with their organisation's own accounts, and has no gain to measure. It is off
    // because it has to name a provider. Set it if you have one. See journal/jwts.md.
    /// The OpenID Connect provider whose JWTs count as tokens.
    pub oidc: Option<OidcProvider>,
    /// The three settings above belong to the whole cluster. A file changes them only if it also raises this number.
    pub access_version: u32,
    /// For how long after the provider has last listed a key JWTs with that key are accepted.
    #[serde(with = "humantime_serde")]
    pub oidc_key_age_max: Duration,
    // Empty by default. It lets clients without a token come through a proxy or an alias, and has no gain to measure.
    // It is empty because a web page can point a name of its own at a node. List the names that you control, when
    // clients use them. See journal/workbench-and-access.md.
    /// The domain names by which clients without a token may reach a node, besides those of the cluster's
    /// machines. `*` allows any, and so lets a web page take over a cluster that asks for no tokens.
    pub allowed_hosts: Vec<String>,
    // Empty by default. It lets a web application query without a token, and has no gain to measure. It is empty because
    // any page that is open in a browser could otherwise read a cluster which that browser reaches. List your own
    // applications, or `*` for public data. See journal/bugs/m7-any-web-page-reads.md.
    /// The web origins whose pages may read without a token, such as `http://localhost:3000`. `*` allows any.
    pub allowed_origins: Origins,
    /// What relative IRIs in requests are resolved against. `/store/NAME` is the graph `store/NAME` below it.
    #[serde(deserialize_with = "base_iri")]
    pub base_iri: NamedNode,
    // This limit and the next are off by default. They keep one client from taking a node's capacity; the gain was not
    // measured. They are off because all clients behind a proxy have one address, and one client already gets at most
    // four fifths of any queue. Set them when clients have tokens or addresses of their own, and one crowds out the
    // others. journal/one-client.md has that reasoning, but no entry is about these two.
    /// How many requests one client may have under way on one node. A client is a token, or else an address.
    pub client_requests_max: Option<u32>,
    /// How many requests one client may start on one node in a second.
    pub client_requests_per_second: Option<u32>,
    // Off by default. It lets a node fetch documents itself; no gain over sending them was measured. It is off because
    // a client could otherwise read the node's files, or reach hosts behind it. List the places that clients need and
    // may all read. See journal/bugs/c4-cut-off-load.md and journal/bugs/d11-slow-context-server.md.
    /// The places below which SPARQL's `LOAD` may read, and JSON-LD contexts may be, such as `file:///srv/rdf` or `https://example.org/data`.
    pub load_from: Places,
    // Off by default. It lets queries join with other stores; nothing about it was timed. It is off because a query's
    // values are sent to the endpoint, whose data is not part of our snapshot. List the endpoints that you trust with
    // those values, when queries need them. See journal/federation.md.
    /// The endpoints that SPARQL's `SERVICE` may call, such as `https://sparql.uniprot.org/sparql`.
    pub services: Places,
    // Empty by default. It lets an endpoint look labels up in its index, where it would otherwise filter the whole pattern
    // by their text. It is empty because a wrong entry loses rows. List a large endpoint whose tags you know, if queries
    // join with it on labels. See journal/terms-sent-to-a-service.md.
    /// The case of all language tags at some of the `services`: `"lower"` or `"conventional"`.
    pub service_tags: TagCases,
    /// A user and a password, or a token, for some of the `services`. Every client that may query can use them.
    pub service_credentials: Credentials,
}

impl Settings {
    /// The policy that these settings ask for. Requests go by the cluster's.
    pub fn access_policy(&self) -> AccessPolicy {
        AccessPolicy {
            version: self.access_version,
            admin_token_sha256: self.admin_token_sha256.as_deref().map(str::to_ascii_lowercase),
            anonymous_role: self.anonymous_role,
            oidc: self.oidc.clone(),
        }
    }
}

/// A 0 is meant as "for ever" as often as "never".
fn audit_keep<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<Duration>, D::Error> {
    match humantime_serde::deserialize::<Duration, D>(deserializer)? {
        keep if keep < Duration::from_secs(1) => {
            Err(D::Error::custom("give a time such as \"90d\", or leave it out"))
        }
        keep => Ok(Some(keep)),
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
            axiom_graphs: None,
            timeout: Duration::from_secs(60),
            slow_query: Duration::from_secs(1),
            audit_keep: None,
            patience: Duration::from_secs(30),
            drain_time_max: Duration::from_secs(20),
            spool_bytes_max: 8 << 30,
            admin_token_sha256: None,
            anonymous_role: None,
            oidc: None,
            access_version: 0,
            oidc_key_age_max: Duration::from_secs(600),
            allowed_hosts: Vec::new(),
            allowed_origins: Origins::default(),
            base_iri: NamedNode::new_unchecked("http://localhost/"),
            client_requests_max: None,
            client_requests_per_second: None,
            load_from: Places::default(),
            services: Places::default(),
            service_tags: TagCases::default(),
            service_credentials: Credentials::default(),
        }
    }
}
