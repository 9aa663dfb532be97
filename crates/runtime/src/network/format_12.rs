//! Answering a node of [format 12](hexad_stored::format_12) that was left out of a recovery. It would otherwise go on
//! acknowledging writes that the recovered cluster never sees. It may ask only what it takes to find that out.

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use hexad_model::{Error, NodeId, Result};
use hexad_stored::format_12::Question;

use super::frame::{Frame, HEADER_BYTES, decode, encode};
use super::handlers::{AnyHandler, type_of_name};

/// As [`AnyHandler::begin_frame`], for a request from such a node.
pub(super) fn begin_frame(
    handler: &dyn AnyHandler,
    from: NodeId,
    request: &Frame,
) -> Result<BoxFuture<'static, Result<Vec<u8>>>> {
    let asked = Question::ALL.into_iter().find(|(_, name)| type_of_name(name) == request.message_type);
    let (question, _) =
        asked.ok_or_else(|| Error::Invalid("this node runs a later version of hexad".into()))?;
    let request = encode(&Bytes::from(question.request(request.payload())?))?;
    let handling = handler.begin_frame(from, &request[HEADER_BYTES..])?;
    let translated = async move {
        let reply = handling.await?;
        let (header, payload) = reply.split_at(HEADER_BYTES);
        Ok([header, &question.reply(&decode::<Result<Bytes>>(payload)??)?].concat())
    };
    Ok(translated.boxed())
}
