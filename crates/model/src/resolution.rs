//! [Resolves](https://www.rfc-editor.org/rfc/rfc3986#section-5.2) relative IRIs, in the same way for every syntax.

use oxiri::{Iri, IriParseError, IriRef};

/// The IRI that `reference` stands for. One that is already absolute stays as it is written.
///
/// The library's own resolution keeps the dot segments of the base, and those that follow `//host`.
pub fn resolve_iri(base: &Iri<String>, reference: &str) -> Result<Iri<String>, IriParseError> {
    let parts = IriRef::parse(reference)?;
    let path = parts.path();
    if parts.is_absolute() || path.is_empty() {
        return base.resolve(reference);
    }
    let folder = match base.path().rfind('/') {
        _ if path.starts_with('/') => "",
        Some(last_slash) => &base.path()[..=last_slash],
        None if base.authority().is_some() => "/",
        None => "",
    };
    let path = without_dot_segments(&[folder, path].concat());
    let query_and_fragment = reference.find(['?', '#']).map_or("", |start| &reference[start..]);
    let (slashes, authority) = match parts.authority().or(base.authority()) {
        Some(authority) => ("//", authority),
        // Such a path would be read as a host. The `/.` keeps it a path.
        None if path.starts_with("//") => ("/.", ""),
        None => ("", ""),
    };
    Iri::parse([base.scheme(), ":", slashes, authority, &path, query_and_fragment].concat())
}

/// The IRI of a document whose `url` is spelled [as browsers do](https://url.spec.whatwg.org/). They leave
/// characters such as `[` and `|` as they are, which an IRI must escape.
pub fn iri_of_url(url: &str) -> Result<Iri<String>, IriParseError> {
    // Brackets are in order before the path, around an IPv6 address.
    let path_start = url.match_indices('/').nth(2).map_or(url.len(), |(position, _)| position);
    let mut iri = url[..path_start].to_owned();
    for character in url[path_start..].chars() {
        if "[]{}|^`\\".contains(character) {
            iri.push_str(&format!("%{:02X}", u32::from(character)));
        } else {
            iri.push(character);
        }
    }
    Iri::parse(iri)
}

/// <https://www.rfc-editor.org/rfc/rfc3986#section-5.2.4>
fn without_dot_segments(path: &str) -> String {
    let mut segments = path.split('/').skip_while(|segment| matches!(*segment, "." | "..")).peekable();
    let mut kept = segments.next().unwrap_or_default().to_owned();
    while let Some(segment) = segments.next() {
        if segment == ".." {
            kept.truncate(kept.rfind('/').unwrap_or(0));
        }
        if !matches!(segment, "." | "..") {
            kept.extend(["/", segment]);
        } else if segments.peek().is_none() {
            kept.push('/');
        }
    }
    kept
}
