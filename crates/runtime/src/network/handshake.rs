//! The first frame each way. It keeps out nodes of another cluster or another format, and a node that has
//! taken over the address of the one that was meant.

use std::io;

use hexad_model::NodeId;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};

use super::Shared;
use super::frame::{Frame, FrameReader, Kind, decode, encode, malformed, seal};

/// Travels in the header, where every later format can find it.
const FORMAT_VERSION: u32 = 1;
const HELLO_BYTES_MAX: usize = 4 << 10;

#[derive(Serialize, Deserialize)]
struct Hello {
    cluster: String,
    from: NodeId,
    to: NodeId,
}

/// The reason for refusing, if any.
type Verdict = Result<(), String>;

pub(super) async fn greet(
    network: &Shared,
    to: NodeId,
    reader: &mut FrameReader<impl AsyncRead + Unpin>,
    writer: &mut (impl AsyncWrite + Unpin),
) -> io::Result<()> {
    write(writer, &hello(network, to)).await?;
    let verdict: Verdict = decode(&read(reader).await?).map_err(io::Error::other)?;
    verdict.map_err(|reason| malformed(format!("refused: {reason}")))
}

/// Gives the peer's id.
pub(super) async fn answer(
    network: &Shared,
    reader: &mut FrameReader<impl AsyncRead + Unpin>,
    writer: &mut (impl AsyncWrite + Unpin),
) -> io::Result<NodeId> {
    let peer = check(network, &read(reader).await?);
    let verdict: Verdict = peer.clone().map(drop);
    write(writer, &frame(&verdict)).await?;
    peer.map_err(malformed)
}

pub(super) fn hello(network: &Shared, to: NodeId) -> Vec<u8> {
    frame(&Hello { cluster: network.cluster.clone(), from: network.node, to })
}

fn frame(payload: &impl Serialize) -> Vec<u8> {
    seal(encode(payload).expect("a greeting is short"), Kind::Hello, FORMAT_VERSION, 0)
}

fn check(network: &Shared, frame: &Frame) -> Result<NodeId, String> {
    if frame.message_type != FORMAT_VERSION {
        return Err(format!("this node speaks format {FORMAT_VERSION}, not {}", frame.message_type));
    }
    let hello: Hello = decode(frame).map_err(|error| error.to_string())?;
    if hello.cluster != network.cluster {
        return Err(format!("this node belongs to cluster {:?}, not {:?}", network.cluster, hello.cluster));
    }
    if hello.to != network.node {
        return Err(format!("this is node {}, not node {}", network.node, hello.to));
    }
    Ok(hello.from)
}

async fn read(reader: &mut FrameReader<impl AsyncRead + Unpin>) -> io::Result<Frame> {
    let frame = reader.next(HELLO_BYTES_MAX, || ()).await?;
    if frame.kind == Kind::Hello { Ok(frame) } else { Err(malformed("no greeting")) }
}

async fn write(writer: &mut (impl AsyncWrite + Unpin), frame: &[u8]) -> io::Result<()> {
    writer.write_all(frame).await?;
    writer.flush().await
}
