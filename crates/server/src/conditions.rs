//! [Conditional requests](https://www.rfc-editor.org/rfc/rfc9110#name-conditional-requests), and the other headers
//! that change what a write does. Each is honoured or refused, and never ignored.
//!
//! A graph's entity tag is `"VERSION-VARIANT"`. The version is a [hash of its triples](GraphDigest). The variant
//! stands for the syntax and compression of the answer, and matters only to caches: a write compares the version.

use axum::http::{HeaderMap, HeaderName, HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use hexad_model::Error;
use hexad_node::{GraphDigest, GraphVersions, Precondition};
use spargebra::term::GraphName;
use xxhash_rust::xxh3::xxh3_64;

use crate::parameters::header_text;
use crate::{Problem, unsupported};

const NEVER_HONOURED: [(&str, &str); 3] = [
    ("Content-Range", "a part of a document would be taken for all of it"),
    ("If-Unmodified-Since", "graphs have no time of modification; use If-Match at /store"),
    ("X-HTTP-Method-Override", "send the method itself"),
];

/// Fails if a write has a header that no write honours.
pub fn refuse_unsupported(headers: &HeaderMap) -> Result<(), Problem> {
    match NEVER_HONOURED.iter().find(|(name, _)| headers.contains_key(*name)) {
        Some((name, reason)) => Err(Problem::bad_request(format!("{name} is not supported: {reason}"))),
        None => unsupported::refuse_headers(headers),
    }
}

/// Fails if `request`, which has no entity tag to compare, is conditional.
pub fn refuse_conditional(headers: &HeaderMap, request: &str) -> Result<(), Problem> {
    if headers.contains_key(header::IF_MATCH) || headers.contains_key(header::IF_NONE_MATCH) {
        return Err(Problem::bad_request(format!(
            "If-Match and If-None-Match are not supported in {request}"
        )));
    }
    Ok(())
}

/// Fails if a read of something without an entity tag depends on one. `If-None-Match` is met by the whole answer.
pub fn refuse_if_match(headers: &HeaderMap) -> Result<(), Problem> {
    match headers.get_all(header::IF_MATCH).iter().all(|tag| tag == "*") {
        true => Ok(()),
        false => Err(Problem::bad_request("If-Match is supported only at /store, which gives entity tags")),
    }
}

/// What the headers ask of `graph`, if anything.
pub fn precondition(headers: &HeaderMap, graph: &GraphName) -> Result<Option<Precondition>, Problem> {
    let if_match = versions(headers, &header::IF_MATCH)?;
    let if_none_match = versions(headers, &header::IF_NONE_MATCH)?;
    let is_conditional = if_match.is_some() || if_none_match.is_some();
    Ok(is_conditional.then(|| Precondition { graph: graph.clone(), if_match, if_none_match }))
}

/// Adds the entity tag to the answer to a `GET` of `graph`, or replaces the answer if a condition says so.
pub fn tag_answer(
    request: &HeaderMap,
    graph: &GraphName,
    digest: &GraphDigest,
    mut response: Response,
) -> Result<Response, Problem> {
    let if_match = versions(request, &header::IF_MATCH)?;
    if !(Precondition { graph: graph.clone(), if_match, if_none_match: None }).holds(digest) {
        return Err(Error::PreconditionFailed.into());
    }
    let headers = response.headers_mut();
    let variant = [header::CONTENT_TYPE, header::CONTENT_ENCODING]
        .map(|name| header_text(headers, name).unwrap_or_default());
    let tag = format!("\"{:032x}-{:08x}\"", digest.version, xxh3_64(variant.concat().as_bytes()) as u32);
    headers.insert(header::ETAG, HeaderValue::from_str(&tag).expect("a tag is ASCII"));

    let cached = entity_tags(request, &header::IF_NONE_MATCH)?;
    if !cached.iter().any(|cached| *cached == "*" || cached.trim_start_matches("W/") == tag) {
        return Ok(response);
    }
    for name in [header::CONTENT_LENGTH, header::CONTENT_TYPE, header::CONTENT_ENCODING] {
        headers.remove(name);
    }
    Ok((StatusCode::NOT_MODIFIED, std::mem::take(headers)).into_response())
}

fn versions(headers: &HeaderMap, name: &HeaderName) -> Result<Option<GraphVersions>, Problem> {
    let tags = entity_tags(headers, name)?;
    if tags.is_empty() {
        return Ok(None);
    }
    if tags.contains(&"*") {
        return Ok(Some(GraphVersions::Any));
    }
    // A tag that we did not make matches no version, and nor does a weak one in `If-Match`.
    let version = |tag: &str| {
        let tag = if name == header::IF_NONE_MATCH { tag.trim_start_matches("W/") } else { tag };
        u128::from_str_radix(tag.strip_prefix('"')?.split_once('-')?.0, 16).ok()
    };
    Ok(Some(GraphVersions::Listed(tags.into_iter().filter_map(version).collect())))
}

/// The tags in all headers of this name. There is at least one if there is such a header.
fn entity_tags<'a>(headers: &'a HeaderMap, name: &HeaderName) -> Result<Vec<&'a str>, Problem> {
    let malformed = || Problem::bad_request(format!("{name} takes `*`, or entity tags in double quotes"));
    let mut tags = Vec::new();
    for value in headers.get_all(name) {
        for tag in value.to_str().map_err(|_| malformed())?.split(',').map(str::trim) {
            let quoted = tag.strip_prefix("W/").unwrap_or(tag).strip_prefix('"');
            if tag != "*" && !quoted.is_some_and(|rest| rest.ends_with('"')) {
                return Err(malformed());
            }
            tags.push(tag);
        }
    }
    Ok(tags)
}
