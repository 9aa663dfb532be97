//! Tells the sender of JSON-LD which of its keys were dropped.

use std::convert::Infallible;

use axum::http::HeaderValue;
use axum::response::{IntoResponseParts, ResponseParts};
use hexad_formats::UnmappedKeys;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};

/// Lists the keys of JSON-LD that no context maps, percent-encoded. A last `...` says that there may be others.
pub const UNMAPPED_KEYS_HEADER: &str = "hexad-unmapped-keys";
/// Proxies take only about 4 KiB of headers.
const LIST_BYTES_MAX: usize = 1024;
const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'_').remove(b'-');

/// Adds that header to a response, if there are any keys.
pub(crate) struct Header(pub UnmappedKeys);

impl IntoResponseParts for Header {
    type Error = Infallible;

    fn into_response_parts(self, mut response: ResponseParts) -> Result<ResponseParts, Infallible> {
        let (mut names, mut bytes, mut has_more) = (Vec::new(), 0, self.0.is_full());
        for key in self.0.iter() {
            let name = utf8_percent_encode(key, ESCAPED).to_string();
            if bytes + name.len() > LIST_BYTES_MAX {
                has_more = true;
                continue;
            }
            bytes += name.len();
            names.push(name);
        }
        names.extend(has_more.then(|| "...".into()));
        if !names.is_empty() {
            let list = HeaderValue::try_from(names.join(", ")).expect("it is encoded");
            response.headers_mut().insert(UNMAPPED_KEYS_HEADER, list);
        }
        Ok(response)
    }
}
