//! The two ways in which a client can have a node fetch something: `LOAD` and `SERVICE`. The contexts of
//! JSON-LD documents are fetched as `LOAD` fetches documents.
//!
//! A request that could name any IRI could read this machine's files, and call whatever lies behind its
//! firewall. So each has a list of allowed [`Places`], which is empty until an operator fills it.

mod by_endpoint;
mod credentials;
mod json_solutions;
mod json_text;
mod load;
mod parser_thread;
mod service;

use std::borrow::Cow;
use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::LazyLock;
use std::time::Duration;

pub use credentials::Credentials;
use hexad_runtime::Names;
pub use load::{fetch_context, load_documents};
use reqwest::dns::{Addrs, Name, Resolve, Resolving};
use reqwest::header::{HeaderMap, HeaderValue};
use reqwest::{Client, ClientBuilder, Response, Url, header, redirect};
use serde::Deserialize;
pub use service::{Endpoints, TagCases};

use crate::parameters::header_text;

/// How much of the reason for a refusal is passed on, and how long it is waited for.
const REASON_CHARS_MAX: usize = 300;
const REASON_WAIT: Duration = Duration::from_secs(1);
const DATASET_PARAMETERS: [&str; 2] = ["default-graph-uri", "named-graph-uri"];

/// URLs that an operator has allowed. `LOAD` may also read all that is below them.
#[derive(Debug, Clone, Default, PartialEq, Deserialize)]
#[serde(try_from = "Vec<String>")]
pub struct Places(Vec<Url>);

impl TryFrom<Vec<String>> for Places {
    type Error = String;

    fn try_from(places: Vec<String>) -> Result<Self, String> {
        let parse = |place: &String| {
            let url = Url::parse(place).ok().filter(|url| ["file", "http", "https"].contains(&url.scheme()));
            url.ok_or_else(|| format!("{place:?} is not a URL that begins with file://, http:// or https://"))
        };
        places.iter().map(parse).collect::<Result<_, _>>().map(Self)
    }
}

impl Places {
    /// Its URL, if `iri` is allowed.
    fn admit(&self, iri: &str) -> Option<Url> {
        iri.parse().ok().filter(|url| self.contain(url))
    }

    /// Its URL, if `iri` is one of the places itself, with at most a dataset added to its parameters.
    ///
    /// A `SERVICE` is a POST that any reader can cause. Stores take updates at paths below their query endpoints,
    /// or from an `update` parameter, so neither the path nor other parameters are the client's to choose.
    fn admit_endpoint(&self, iri: &str) -> Option<Url> {
        let url: Url = iri.parse().ok()?;
        let is_dataset = |(name, _): &(Cow<str>, Cow<str>)| DATASET_PARAMETERS.contains(&&**name);
        let is_endpoint = |place: &Url| {
            // A listed parameter may be what confines the endpoint, so it can be neither dropped nor widened.
            let (listed, given): (Vec<_>, Vec<_>) =
                (place.query_pairs().collect(), url.query_pairs().collect());
            let may_add_dataset = !listed.iter().any(is_dataset);
            (url.scheme(), url.authority()) == (place.scheme(), place.authority())
                && url.path().trim_end_matches('/') == place.path().trim_end_matches('/')
                && listed.iter().all(|pair| given.contains(pair))
                && given.iter().all(|pair| listed.contains(pair) || (may_add_dataset && is_dataset(pair)))
        };
        // Some servers take a semicolon to begin another parameter.
        let hides_a_parameter = url.query().is_some_and(|query| query.contains(';'));
        (!hides_a_parameter && self.0.iter().any(is_endpoint)).then_some(url)
    }

    fn contain(&self, url: &Url) -> bool {
        self.0.iter().any(|place| hexad_formats::is_within(url, place))
    }

    /// Those on this machine, with their symbolic links followed.
    fn folders(&self) -> impl Iterator<Item = PathBuf> {
        let local = self.0.iter().filter(|place| place.scheme() == "file");
        local.filter_map(|place| place.to_file_path().ok()?.canonicalize().ok())
    }

    fn client(&self, redirects: redirect::Policy) -> ClientBuilder {
        client(redirects, self.0.iter().any(|place| place.scheme() == "https"))
    }
}

pub fn client(redirects: redirect::Policy, uses_tls: bool) -> ClientBuilder {
    let builder = Client::builder()
        .dns_resolver(SharedLookUps)
        .redirect(redirects)
        // Without this header, a server [may use any coding](https://www.rfc-editor.org/rfc/rfc9110#section-12.5.3).
        .default_headers(HeaderMap::from_iter([(
            header::ACCEPT_ENCODING,
            HeaderValue::from_static("identity"),
        )]))
        .user_agent(concat!("hexad/", env!("CARGO_PKG_VERSION")));
    // The system's authorities take long to read, and may be missing.
    if uses_tls { builder } else { builder.tls_certs_only([]) }
}

/// The content codings of a response, in lower case. A server can apply one although every request declines them.
fn codings_of(response: &Response) -> Vec<String> {
    let lines = response.headers().get_all(header::CONTENT_ENCODING).iter();
    let lines =
        Vec::from_iter(lines.map(|line| String::from_utf8_lossy(line.as_bytes()).to_ascii_lowercase()));
    let codings = lines.iter().flat_map(|line| line.split(',')).map(str::trim);
    codings.filter(|coding| !["", "identity"].contains(coding)).map(String::from).collect()
}

/// Why a request failed. The error itself says only that it did.
fn cause_of(error: &reqwest::Error) -> String {
    causes(error).last().unwrap_or(error).to_string()
}

fn causes(error: &reqwest::Error) -> impl Iterator<Item = &(dyn std::error::Error + 'static)> {
    std::iter::successors(Some(error as &(dyn std::error::Error + 'static)), |cause| cause.source())
}

/// The status of a response that is of no use, with where it redirects to, or the reason that it gives.
async fn refusal_of(mut response: Response) -> String {
    let status = response.status();
    if status.is_redirection()
        && let Some(place) = header_text(response.headers(), header::LOCATION)
    {
        return format!("{status}, and redirects to {place:.REASON_CHARS_MAX$}, which is not followed");
    }
    match tokio::time::timeout(REASON_WAIT, response.chunk()).await {
        Ok(Ok(Some(start))) if !status.is_success() => {
            let reason = Vec::from_iter(String::from_utf8_lossy(&start).split_whitespace()).join(" ");
            format!("{status}: {reason:.REASON_CHARS_MAX$}")
        }
        _ => status.to_string(),
    }
}

/// A look-up outlives a request that times out. The usual resolver gives each a thread of the node's, until none is left.
struct SharedLookUps;

impl Resolve for SharedLookUps {
    fn resolve(&self, name: Name) -> Resolving {
        // It holds only the hosts that an operator has allowed.
        static NAMES: LazyLock<Names> = LazyLock::new(Names::default);
        Box::pin(async move {
            let unknown = |error| io::Error::new(io::ErrorKind::HostUnreachable, error);
            let hosts = NAMES.resolve_afresh(name.as_str()).await.map_err(unknown)?.into_iter();
            Ok(Box::new(hosts.map(|host| SocketAddr::new(host, 0))) as Addrs)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_place_that_could_allow_nothing_is_refused() {
        for place in ["/srv/rdf", "example.org:80/sparql"] {
            assert!(Places::try_from(vec![place.to_owned()]).is_err(), "{place}");
        }
    }

    #[test]
    fn only_what_is_below_a_place_is_allowed() {
        let places =
            Places::try_from(vec!["https://example.org/data".into(), "file:///srv/rdf/".into()]).unwrap();
        let allowed = |url: &str| places.admit(url).is_some();
        assert!(allowed("https://example.org/data/a.ttl") && allowed("file:///srv/rdf/b/a.nt"));
        for url in [
            "https://example.org/database/a.ttl",
            "https://example.org/data/../secret",
            "https://example.org/data/%2E%2e/secret",
            "https://example.org/data/..%2Fsecret",
            "https://example.org/data/..;/secret",
            "https://example.org/data/%2e%2e;a=b/secret",
            "https://example.org/data/%252e%252e/secret",
            "https://example.org/data/..%255csecret",
            "https://example.org.evil.test/data/a.ttl",
            "https://example.org@evil.test/data/a.ttl",
            "https://example.org:8443/data/a.ttl",
            "http://example.org/data/a.ttl",
            "file:///srv/rdf/../../etc/passwd",
        ] {
            assert!(!allowed(url), "{url}");
        }
    }

    #[test]
    fn listed_parameters_cannot_be_changed_or_dropped() {
        let listed = ["http://h/a?set=public", "http://h/b?default-graph-uri=urn:public"];
        let places = Places::try_from(listed.map(String::from).to_vec()).unwrap();
        for url in listed {
            assert!(places.admit(url).is_some() && places.admit_endpoint(url).is_some(), "{url}");
        }
        assert!(places.admit_endpoint("http://h/a?default-graph-uri=urn:g&set=public").is_some());
        for url in [
            "http://h/a",
            "http://h/a?set=private",
            "http://h/a?set=public&set=private",
            "http://h/a/more?set=public",
            "http://h/b",
            "http://h/b?default-graph-uri=urn:public&default-graph-uri=urn:private",
        ] {
            assert!(places.admit(url).is_none() && places.admit_endpoint(url).is_none(), "{url}");
        }
    }
}
