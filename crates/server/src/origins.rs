//! The defence against web pages from other origins.
//!
//! A browser lets any page send requests to any address that it can reach, loopback included. CORS only hides the
//! answer: the page still sees whether a query failed and how long it took, and so can read the data bit by bit. So a
//! page's request without a token is not run at all, unless the operator has listed its origin. A page that poses as
//! our own origin is left to [`crate::hosts`].

use axum::http::{HeaderMap, HeaderName, HeaderValue, StatusCode, header};
use reqwest::Url;
use serde::Deserialize;

use crate::Problem;
use crate::parameters::header_text;

const ANY: &str = "*";
const FETCH_SITE: &str = "sec-fetch-site";

/// They keep a page from embedding an answer or holding on to its window, and an answer from running as a page.
const ISOLATION: [(HeaderName, HeaderValue); 4] = [
    (HeaderName::from_static("cross-origin-resource-policy"), HeaderValue::from_static("same-origin")),
    (HeaderName::from_static("cross-origin-opener-policy"), HeaderValue::from_static("same-origin")),
    (header::CONTENT_SECURITY_POLICY, HeaderValue::from_static("default-src 'none'; frame-ancestors 'none'")),
    (header::X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff")),
];

/// A list of [origins](https://www.rfc-editor.org/rfc/rfc6454#section-6.2), each spelled as a browser sends it.
#[derive(Debug, Clone, Default, PartialEq, Deserialize)]
#[serde(try_from = "Vec<String>")]
pub struct Origins(Vec<String>);

impl TryFrom<Vec<String>> for Origins {
    type Error = String;

    fn try_from(texts: Vec<String>) -> Result<Self, String> {
        let origin = |text: String| match text.as_str() {
            ANY => Ok(text),
            _ => serialized(&text).ok_or_else(|| {
                format!(
                    "{text:?} is not an origin: give a scheme, a whole host name and perhaps a port, as in \
                     \"http://localhost:3000\", or \"*\" for every web page"
                )
            }),
        };
        texts.into_iter().map(origin).collect::<Result<_, _>>().map(Self)
    }
}

/// `None` if `text` says more than an origin can, as with a path: its writer means fewer pages than would be let in.
fn serialized(text: &str) -> Option<String> {
    let url = Url::parse(text).ok()?;
    let port = url.port().map(|port| format!(":{port}")).unwrap_or_default();
    let origin = format!("{}://{}{port}", url.scheme(), url.host_str()?);
    (url.as_str().trim_end_matches('/') == origin && !origin.contains(ANY)).then_some(origin)
}

impl Origins {
    pub fn has_all(&self) -> bool {
        self.0.iter().any(|listed| listed == ANY)
    }

    /// Whether the page that made a request is on the list.
    pub fn has_sender(&self, headers: &HeaderMap) -> bool {
        let origin = header_text(headers, header::ORIGIN);
        self.has_all() || self.0.iter().any(|listed| Some(listed.as_str()) == origin)
    }

    /// Whether a browser has made the request, and nothing shows that the page was ours or a listed one. Old browsers send
    /// no `Sec-Fetch-Site`, and none does over plain HTTP beyond loopback. A page can withhold its `Referer`, but not forge it.
    pub fn may_lack_sender(&self, headers: &HeaderMap) -> bool {
        let is_known = |page: String| is_ours(&page, headers) || self.0.contains(&page);
        is_browser(headers)
            && !headers.contains_key(FETCH_SITE)
            && !headers.contains_key(header::ORIGIN)
            && !self.has_all()
            && !header_text(headers, header::REFERER)
                .and_then(|page| Url::parse(page).ok())
                .is_some_and(|page| is_known(page.origin().ascii_serialization()))
    }
}

/// Some programs take a browser's name too, but they ask for no language and no image. Qt asks for a language, but
/// names no platform.
fn is_browser(headers: &HeaderMap) -> bool {
    let name = header_text(headers, header::USER_AGENT).unwrap_or_default();
    let names_platform = name.split_once(' ').is_some_and(|(_, rest)| rest.starts_with('('));
    name.starts_with("Mozilla/")
        && (names_platform && headers.contains_key(header::ACCEPT_LANGUAGE)
            || header_text(headers, header::ACCEPT).is_some_and(|types| types.starts_with("image/")))
}

fn is_ours(origin: &str, headers: &HeaderMap) -> bool {
    origin
        .split_once("://")
        .is_some_and(|(_, authority)| Some(authority) == header_text(headers, header::HOST))
}

/// The answer where the list [may lack the sender](Origins::may_lack_sender). The address bar sends the same as a window
/// that a page opens, so its user gets a link to the same URL, which that page cannot click.
pub fn refusal_of_unknown_page(headers: &HeaderMap) -> Problem {
    const LINK: &str = "<!DOCTYPE html><title>hexad</title><p>This browser does not say whether you or a web page opened \
                        this address. If it was you, <a href=\"\" referrerpolicy=\"same-origin\">go on</a>.</p>\n";
    let is_window = header_text(headers, header::ACCEPT).is_some_and(|types| types.contains("text/html"));
    let detail =
        "a browser without a token must show which page is asking; send this node's address as the Referer";
    Problem::new(StatusCode::FORBIDDEN, detail).shown_as(is_window.then_some(LINK))
}

/// The answer to a page that has no token and is not on the list.
pub fn refusal(headers: &HeaderMap) -> Problem {
    let way_on = match header_text(headers, header::ORIGIN).and_then(serialized) {
        Some(origin) => format!(
            "to let this one read, add '{origin}' to `http.allowed_origins` and restart the nodes; `hexad cluster up` \
             takes --set \"http.allowed_origins=['{origin}']\""
        ),
        None if is_link(headers) => "to follow this link, paste it into the address bar of a new tab".into(),
        None => {
            "serve the page from an origin that is in `http.allowed_origins`, and have it use fetch()".into()
        }
    };
    let detail = format!("a web page from another origin may not use this cluster without a token; {way_on}");
    Problem::new(StatusCode::FORBIDDEN, detail)
}

/// Whether a web page from another origin made the request, or led to it.
pub fn is_foreign(headers: &HeaderMap) -> bool {
    // What a page embeds or links to is fetched without an `Origin`.
    if matches!(header_text(headers, FETCH_SITE), Some("cross-site" | "same-site")) {
        return true;
    }
    let Some(origin) = headers.get(header::ORIGIN) else { return false };
    !origin.to_str().is_ok_and(|origin| is_ours(origin, headers))
}

/// Whether the answer will open in a window of its own.
pub fn is_link(headers: &HeaderMap) -> bool {
    header_text(headers, "sec-fetch-dest") == Some("document") && !headers.contains_key(header::ORIGIN)
}

/// Adds the headers that every response has. The workbench keeps its own policy.
pub fn isolate(response: &mut HeaderMap) {
    for (name, value) in ISOLATION {
        response.entry(name).or_insert(value);
    }
}

#[test]
fn an_origin_is_read_as_a_browser_spells_it_or_refused() {
    let read = |text: &str| Origins::try_from(vec![text.to_owned()]).map(|origins| origins.0.concat());
    assert_eq!(read("HTTPS://App.Example:443/").unwrap(), "https://app.example");
    for text in ["*", "http://[::1]:3000", "chrome-extension://abc"] {
        assert_eq!(read(text).unwrap(), text);
    }
    for text in ["", "null", "localhost:3000", "https://*.example", "https://a.example/app", "file:///"] {
        assert!(read(text).is_err(), "{text}");
    }
}
