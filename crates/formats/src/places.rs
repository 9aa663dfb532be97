//! Which URLs an operator's permission to fetch from one place covers.

use percent_encoding::percent_decode_str;
use url::Url;

/// Whether `url` is `place`, or below it. A place that has parameters is one document, with nothing below it.
pub fn is_within(url: &Url, place: &Url) -> bool {
    // Parsing has resolved any plain `..`.
    let has_path_within = match place.query() {
        Some(query) => url.path() == place.path() && url.query() == Some(query),
        None => (url.path().strip_prefix(place.path().trim_end_matches('/'))).is_some_and(|rest| {
            (rest.is_empty() || rest.starts_with('/')) && rest.split('/').all(is_plain_name)
        }),
    };
    (url.scheme(), url.authority()) == (place.scheme(), place.authority()) && has_path_within
}

/// Whether no server would take this segment of a path for a way up, or for several segments. Behind a proxy a
/// path may be decoded twice, and servlet containers drop all that follows a semicolon.
fn is_plain_name(segment: &str) -> bool {
    let decode = |text: &str| percent_decode_str(text).decode_utf8_lossy().into_owned();
    let name = decode(&decode(segment));
    !name.contains(['/', '\\']) && name.split(';').next() != Some("..")
}

/// What a request for a JSON-LD context accepts.
pub const CONTEXT_MEDIA_TYPES: &str = "application/ld+json, application/json;q=0.9";

/// Where the context really is, if the server at `url` answered with something other than JSON and an
/// [alternate link](https://www.w3.org/TR/json-ld11/#alternate-document-location), as schema.org does.
pub fn alternate_context<'a>(
    url: &Url,
    content_type: &str,
    link_headers: impl Iterator<Item = &'a str>,
) -> Option<Url> {
    let is_alternate = |link: &&str| link.contains("alternate") && link.contains("application/ld+json");
    let link = link_headers.flat_map(|header| header.split('<')).find(is_alternate)?;
    url.join(link.split_once('>')?.0).ok().filter(|_| !content_type.contains("json"))
}
