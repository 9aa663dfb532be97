//! Some endpoints match a string by its value: for `"a"` they also find `"a"^^xsd:token`, and give `"a"` back in its place.
//!
//! Such an endpoint finds the same solutions for any term of that value. So once a string has found one, the
//! [`SERVICE`](super::service) is asked for it again under another type. Unless it then finds nothing, it gets our strings
//! only as text in a `FILTER`, and so answers with its own terms.

use hexad_model::Result;
use xxhash_rust::xxh3::xxh3_128;

use super::Site;
use super::row_caps::{Request, column};

/// `None` if this attempt has not yet tried the `endpoint` on this node.
pub(super) fn known(site: &dyn Site, endpoint: &str) -> Option<bool> {
    site.share.may_match_by_value.lock().get(&xxh3_128(endpoint.as_bytes())).copied()
}

/// Whether the `endpoint` may match by value. It does not if it has no solution for the `request` with the other type.
pub(super) async fn test(site: &dyn Site, endpoint: &str, request: &Request) -> Result<bool> {
    let answer = column(site, endpoint, request.text() + " LIMIT 1", &request.unused_name).await?;
    let may_match = answer.is_none_or(|answer| answer.rows > 0);
    site.share.may_match_by_value.lock().insert(xxh3_128(endpoint.as_bytes()), may_match);
    Ok(may_match)
}
