//! An answer that is still being sent ends with the rights of its token.

use std::sync::Arc;

use axum::body::Body;
use axum::http::header;
use axum::response::Response;
use futures::StreamExt;
use hexad_log::Warrant;
use hexad_model::Result;
use hexad_node::Node;

use crate::parameters::header_text;

/// A shorter body goes into the socket's buffer at once.
const WATCHED_BYTES_MIN: u64 = 64 << 10;

/// Gives a function that fails once this node has heard that `warrant` no longer holds. A token that merely expires meanwhile
/// was good for the whole answer.
pub fn watch(node: &Arc<Node>, warrant: Option<Warrant>) -> impl Fn() -> Result<()> + use<> {
    let node = node.clone();
    move || warrant.iter().try_for_each(|it| it.check(&node.log().layout()))
}

/// For a body of a known length, whose client then gets too few bytes. A [stream](crate::streaming) ends in its own way.
pub fn break_off_if_revoked(node: &Arc<Node>, warrant: Option<Warrant>, response: Response) -> Response {
    let length = header_text(response.headers(), header::CONTENT_LENGTH).and_then(|it| it.parse().ok());
    if length < Some(WATCHED_BYTES_MIN) {
        return response;
    }
    let check = watch(node, warrant);
    let pass = move |chunk| check().map_err(axum::Error::new).and(chunk);
    response.map(|body| Body::from_stream(body.into_data_stream().map(pass)))
}
