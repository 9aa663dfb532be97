//! The wire format: a fixed header, then a postcard payload. Within that, some messages have [names](Message::IS_NAMED).
//!
//! ```text
//! checksum u32 | payload length u32 | message type u32 | call number u64 | kind u8 | payload
//! ```
//!
//! Numbers are little-endian. The checksum covers all that follows it: TCP's own is 16 bits, and a flipped
//! bit in an id would be a wrong answer. From format 17 on, the reply to a query's call ends with its [`Spent`].

use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::task::Poll;

use hexad_model::{Error, Result};
use hexad_stored::named::Named;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::time::timeout;
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use super::backlog::{Backlog, TICK};
use super::read_ahead::{AHEAD_BYTES_MAX, ReadAhead};
use super::{Datagrams, Message};
use crate::Spent;

pub const MESSAGE_BYTES_MAX: usize = 256 << 20;
pub(super) const HEADER_BYTES: usize = 21;
/// Most messages fit in this, and so are encoded without being moved.
const USUAL_BYTES_MAX: usize = 1 << 10;
/// A payload's buffer grows by this much at a time, so a false length claims no memory.
const READ_STEP_BYTES: usize = 256 << 10;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Kind {
    Hello,
    Call,
    Send,
    Reply,
    Cancel,
    Ping,
    Pong,
    /// Asks for a [shortcut](super::shortcut), or grants it.
    Offer,
}

pub(super) const KINDS: [Kind; 8] =
    [Kind::Hello, Kind::Call, Kind::Send, Kind::Reply, Kind::Cancel, Kind::Ping, Kind::Pong, Kind::Offer];

pub(super) struct Frame {
    pub kind: Kind,
    pub message_type: u32,
    pub call: u64,
    /// Header and payload.
    bytes: Vec<u8>,
}

impl Frame {
    pub fn payload(&self) -> &[u8] {
        &self.bytes[HEADER_BYTES..]
    }

    pub fn into_payload(self) -> bytes::Bytes {
        bytes::Bytes::from(self.bytes).slice(HEADER_BYTES..)
    }

    pub fn size_bytes(&self) -> usize {
        self.bytes.len()
    }
}

/// A payload behind room for its header, which [`seal`] fills in.
pub(super) fn encode(payload: &impl Serialize) -> Result<Vec<u8>> {
    let mut bytes = Vec::with_capacity(USUAL_BYTES_MAX);
    bytes.resize(HEADER_BYTES, 0);
    let bytes = postcard::to_extend(payload, bytes)
        .map_err(|error| Error::Internal(format!("cannot encode a message: {error}")))?;
    if bytes.len() - HEADER_BYTES > MESSAGE_BYTES_MAX {
        return Err(Error::OverBudget(format!("a message between nodes is over {MESSAGE_BYTES_MAX} bytes")));
    }
    Ok(bytes)
}

pub(super) fn seal(mut bytes: Vec<u8>, kind: Kind, message_type: u32, call: u64) -> Vec<u8> {
    let payload_bytes = (bytes.len() - HEADER_BYTES) as u32;
    bytes[4..8].copy_from_slice(&payload_bytes.to_le_bytes());
    bytes[8..12].copy_from_slice(&message_type.to_le_bytes());
    bytes[12..20].copy_from_slice(&call.to_le_bytes());
    bytes[20] = kind as u8;
    let checksum = checksum(&bytes);
    bytes[..4].copy_from_slice(&checksum.to_le_bytes());
    bytes
}

/// A payload behind room for its header.
pub(super) fn unsealed(payload: &[u8]) -> Vec<u8> {
    [&[0; HEADER_BYTES], payload].concat()
}

/// A frame without a payload.
pub(super) fn signal(kind: Kind, call: u64) -> Vec<u8> {
    seal(vec![0; HEADER_BYTES], kind, 0, call)
}

pub(super) fn decode<T: DeserializeOwned>(payload: &[u8]) -> Result<T> {
    take(payload).map(|(decoded, _)| decoded)
}

/// With the bytes that follow it.
fn take<T: DeserializeOwned>(payload: &[u8]) -> Result<(T, &[u8])> {
    postcard::take_from_bytes(payload)
        .map_err(|error| Error::Internal(format!("cannot decode a peer's message: {error}")))
}

pub(super) fn encode_request<M: Message>(message: &M) -> Result<Vec<u8>> {
    if M::IS_NAMED { encode(&Named(message)) } else { encode(message) }
}

pub(super) fn decode_request<M: Message>(payload: &[u8]) -> Result<M> {
    if M::IS_NAMED { decode(payload).map(|Named(message)| message) } else { decode(payload) }
}

pub(super) fn encode_reply<M: Message>(reply: Result<M::Reply>) -> Result<Vec<u8>> {
    if M::IS_NAMED { encode(&reply.map(Named)) } else { encode(&reply) }
}

/// Follows a reply with where its handler's time went.
pub(super) fn append_spent(reply: Vec<u8>, spent: &Spent) -> Result<Vec<u8>> {
    postcard::to_extend(spent, reply)
        .map_err(|error| Error::Internal(format!("cannot encode a reply: {error}")))
}

pub(super) fn decode_reply<M: Message>(payload: &[u8]) -> Result<(Result<M::Reply>, Spent)> {
    let (reply, rest) = if M::IS_NAMED {
        take::<Result<_>>(payload).map(|(reply, rest)| (reply.map(|Named(reply)| reply), rest))?
    } else {
        take(payload)?
    };
    Ok((reply, if rest.is_empty() { Spent::default() } else { decode(rest)? }))
}

/// The length of the payload that follows this header.
pub(super) fn payload_bytes(header: &[u8; HEADER_BYTES]) -> usize {
    u32::from_le_bytes([header[4], header[5], header[6], header[7]]) as usize
}

fn checksum(frame: &[u8]) -> u32 {
    xxh3_64(&frame[4..]) as u32
}

pub(super) fn malformed(reason: impl Into<String>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, reason.into())
}

/// The beginning of a frame, which no checksum has vouched for yet.
pub(super) struct Header([u8; HEADER_BYTES]);

impl Header {
    fn word(&self, at: usize) -> u32 {
        u32::from_le_bytes(self.0[at..at + 4].try_into().expect("four bytes"))
    }

    fn kind(&self) -> io::Result<Kind> {
        KINDS.get(usize::from(self.0[20])).copied().ok_or_else(|| malformed("unknown kind of frame"))
    }

    fn verify(&self, checksum: u32) -> io::Result<()> {
        if checksum == self.word(0) { Ok(()) } else { Err(malformed("a frame fails its checksum")) }
    }

    /// `bytes` begin with this header.
    fn frame(&self, bytes: Vec<u8>) -> io::Result<Frame> {
        self.verify(checksum(&bytes))?;
        let call = u64::from(self.word(12)) | u64::from(self.word(16)) << 32;
        Ok(Frame { kind: self.kind()?, message_type: self.message_type(), call, bytes })
    }

    pub fn message_type(&self) -> u32 {
        self.word(8)
    }

    pub fn payload_bytes(&self) -> usize {
        payload_bytes(&self.0)
    }
}

pub(super) struct FrameReader<R> {
    reader: ReadAhead<R>,
    backlog: Arc<Backlog>,
}

impl<R: AsyncRead + Unpin> FrameReader<R> {
    pub fn new(reader: R, backlog: &Arc<Backlog>) -> Self {
        Self { reader: ReadAhead::new(reader), backlog: backlog.clone() }
    }

    /// Whether some of the next frame has come with the last.
    pub fn has_more(&self) -> bool {
        self.reader.has_more()
    }

    /// Gives a frame from the `datagrams`, or `None` as soon as it is time to read one from the stream.
    pub async fn datagram(&mut self, datagrams: Option<&Arc<dyn Datagrams>>) -> io::Result<Option<Frame>> {
        let Some(datagrams) = datagrams.filter(|_| !self.has_more()) else { return Ok(None) };
        poll_fn(|context| match datagrams.poll_receive(context) {
            Poll::Ready(bytes) => {
                let header = bytes
                    .first_chunk()
                    .copied()
                    .map(Header)
                    .ok_or_else(|| malformed("a frame is too short"))?;
                Poll::Ready(header.frame(bytes).map(Some))
            }
            Poll::Pending => self.reader.poll_fill(context).map_ok(|()| None),
        })
        .await
    }

    /// Reads a frame. `progressed` is called now and then while a large one arrives, or waits for room.
    pub async fn next(&mut self, max_payload_bytes: usize, progressed: impl FnMut()) -> io::Result<Frame> {
        let header = self.header(max_payload_bytes).await?;
        self.payload(header, progressed).await
    }

    /// Reads the beginning of a frame. [`Self::payload`] or [`Self::skip_payload`] must follow.
    pub async fn header(&mut self, max_payload_bytes: usize) -> io::Result<Header> {
        let mut header = Header([0; HEADER_BYTES]);
        self.reader.read_exact(&mut header.0).await?;
        header.kind()?;
        if header.payload_bytes() > max_payload_bytes {
            return Err(malformed("a frame is too long"));
        }
        Ok(header)
    }

    /// Reads the rest of a frame without keeping it. If this succeeds, the header was not damaged.
    pub async fn skip_payload(&mut self, header: &Header, mut progressed: impl FnMut()) -> io::Result<()> {
        let (mut hasher, mut buffer) = (Box::new(Xxh3::new()), vec![0; READ_STEP_BYTES]);
        hasher.update(&header.0[4..]);
        for offset in (0..header.payload_bytes()).step_by(READ_STEP_BYTES) {
            let step = &mut buffer[..READ_STEP_BYTES.min(header.payload_bytes() - offset)];
            self.backlog.unless_stalled(|| 0, self.reader.read_exact(step)).await?;
            hasher.update(step);
            progressed();
        }
        header.verify(hasher.digest() as u32)
    }

    /// Reads the rest of a frame.
    pub async fn payload(&mut self, header: Header, mut progressed: impl FnMut()) -> io::Result<Frame> {
        let payload_bytes = header.payload_bytes();
        let (backlog, frame_bytes) = (&self.backlog, HEADER_BYTES + payload_bytes);
        let mut _held = None;
        if payload_bytes > AHEAD_BYTES_MAX {
            while timeout(TICK, backlog.has_room_for(frame_bytes)).await.is_err() {
                progressed();
            }
            _held = Some(backlog.hold(frame_bytes));
        }
        let mut bytes = Vec::with_capacity(HEADER_BYTES + payload_bytes.min(READ_STEP_BYTES));
        bytes.extend_from_slice(&header.0);
        while bytes.len() < frame_bytes {
            let step_bytes = (frame_bytes - bytes.len()).min(READ_STEP_BYTES);
            bytes.reserve(step_bytes);
            let mut step = (&mut self.reader).take(step_bytes as u64);
            while step.limit() > 0 {
                if backlog.unless_stalled(|| frame_bytes, step.read_buf(&mut bytes)).await? == 0 {
                    return Err(io::ErrorKind::UnexpectedEof.into());
                }
            }
            if bytes.len() < frame_bytes {
                progressed();
            }
        }
        header.frame(bytes)
    }
}
