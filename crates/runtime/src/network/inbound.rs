//! A connection that a peer dialled: its requests each get a task, and their replies go back.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use hexad_model::{Cause, Error, Format, Result};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::io::AsyncRead;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use super::frame::{Frame, FrameReader, Kind, MESSAGE_BYTES_MAX, encode, malformed, seal, signal};
use super::handshake::Peer;
use super::outbound::IDLE_TIMEOUT;
use super::outbox::Outbox;
use super::{Shared, Stream, TrafficClass, format_12, handshake};
use crate::Task;

pub(super) const GREETING_TIMEOUT: Duration = Duration::from_secs(10);
/// A peer that waits for a reply pings every second, so one that is silent for a whole tick is gone.
const TICK: Duration = Duration::from_secs(4);
/// Requests beyond this many, on one connection, are refused as overload.
const RUNNING_HANDLERS_MAX: usize = 16_384;

struct Inbound {
    network: Arc<Shared>,
    peer: Peer,
    outbox: Outbox,
    /// The running handlers that end if their caller goes away, by call number.
    cancellable: Mutex<FxHashMap<u64, Task<()>>>,
    /// A cancellable handler has begun.
    awaited: Notify,
    /// Something arrived since it was last looked at.
    heard: AtomicBool,
}

pub(super) async fn serve(
    network: Arc<Shared>,
    traffic_class: TrafficClass,
    stream: impl Future<Output = io::Result<Stream>>,
) {
    let greeting = async {
        let Stream { reader, mut writer } = stream.await?;
        let mut reader = FrameReader::new(reader, &network.arriving);
        let peer = handshake::answer(&network, &mut reader, &mut writer).await?;
        io::Result::Ok((peer, reader, writer))
    };
    let ((peer, claim), mut reader, mut writer) = match timeout(GREETING_TIMEOUT, greeting).await {
        Ok(Ok(greeted)) => greeted,
        Ok(Err(error)) if error.kind() == io::ErrorKind::InvalidData => {
            return tracing::warn!(%error, "refused a connection");
        }
        _ => return,
    };
    let connection = Arc::new(Inbound {
        outbox: Outbox::new(&network.leaving, traffic_class),
        network,
        peer,
        cancellable: Mutex::default(),
        awaited: Notify::new(),
        heard: AtomicBool::new(false),
    });
    let outcome = tokio::select! {
        biased;
        outcome = connection.network.forks.parted_from(claim) => outcome,
        // The peer then dials again, and is told that it is too old.
        () = connection.network.format.passed(peer.newest_format.unwrap_or(Format::NEWEST)) => Ok(()),
        outcome = connection.outbox.drain_into(&mut writer) => outcome,
        outcome = connection.read_requests(&mut reader) => outcome,
        () = connection.watch() => Ok(()),
    };
    if let Some(error) = outcome.err().filter(|error| error.kind() == io::ErrorKind::InvalidData) {
        tracing::warn!(peer = peer.id, %error, "dropped a connection");
    }
    connection.outbox.close();
    let _aborted = std::mem::take(&mut *connection.cancellable.lock());
}

impl Inbound {
    async fn read_requests(
        self: &Arc<Self>,
        reader: &mut FrameReader<impl AsyncRead + Unpin>,
    ) -> io::Result<()> {
        loop {
            self.outbox.has_room().await;
            let header = reader.header(MESSAGE_BYTES_MAX).await?;
            if let Some(on_excess) = self.network.handlers.exceeded_limit(&header) {
                reader.skip_payload(&header, || self.pong()).await?;
                on_excess(header.payload_bytes());
                continue;
            }
            // The peer's ping may be stuck behind a large request, so we answer it in advance.
            let frame = reader.payload(header, || self.pong()).await?;
            self.heard.store(true, Relaxed);
            match frame.kind {
                Kind::Call | Kind::Send => self.dispatch(frame),
                Kind::Ping => self.pong(),
                Kind::Cancel => {
                    let _aborted = self.cancellable.lock().remove(&frame.call);
                }
                kind => return Err(malformed(format!("a {kind:?} frame where requests were due"))),
            }
        }
    }

    fn pong(&self) {
        self.heard.store(true, Relaxed);
        self.outbox.push(signal(Kind::Pong, 0));
    }

    fn dispatch(self: &Arc<Self>, request: Frame) {
        self.network.received.count(request.size_bytes());
        let call = (request.kind == Kind::Call).then_some(request.call);
        // Each running handler holds one reference.
        if Arc::strong_count(self) > RUNNING_HANDLERS_MAX {
            return self.reply(call, Err(Error::Overloaded("too many requests from one peer".to_owned())));
        }
        let begun = self.network.handlers.get(self.network.node, request.message_type).and_then(|handler| {
            if self.peer.is_discovery && handler.traffic_class() != TrafficClass::Discovery {
                return Err(Error::Invalid("this connection is for discovery only".to_owned()));
            }
            let handling = match self.peer.newest_format {
                Some(_) => handler.begin_frame(self.peer.id, request.payload()),
                None => format_12::begin_frame(&*handler, self.peer.id, &request),
            };
            Ok((handling?, handler))
        });
        let (handling, handler) = match begun {
            Ok(begun) => begun,
            Err(error) => return self.reply(call, Err(error)),
        };
        let cancellable_call = call.filter(|_| handler.is_cancellable());
        let connection = self.clone();
        let work = async move {
            connection.reply(call, handling.await);
            if let Some(finished) =
                cancellable_call.and_then(|call| connection.cancellable.lock().remove(&call))
            {
                finished.detach();
            }
        };
        match cancellable_call {
            // Spawned under the lock, so that the task cannot finish before it is listed.
            Some(call) => {
                let _replaced = self.cancellable.lock().insert(call, handler.tasks().spawn(work));
                self.awaited.notify_one();
            }
            None => handler.tasks().spawn(work).detach(),
        }
    }

    fn reply(&self, call: Option<u64>, encoded: Result<Vec<u8>>) {
        let Some(call) = call else { return };
        let no_room = || Error::Unreachable { node: self.network.node, cause: Cause::QueuesFull };
        let encoded =
            encoded.and_then(|it| self.network.leaving.takes(it.len()).then_some(it).ok_or_else(no_room));
        // An error is encoded alike whatever the type of the reply that it replaces.
        let Ok(reply) = encoded.or_else(|error| encode(&Err::<(), Error>(error))) else { return };
        self.network.sent.count(reply.len());
        self.outbox.push(seal(reply, Kind::Reply, 0, call));
    }

    /// Ends when the peer must be gone. It closes an idle connection itself, well before we would.
    ///
    /// A large cluster has hundreds of idle connections for each node, so those do not tick.
    async fn watch(&self) {
        loop {
            if self.cancellable.lock().is_empty()
                && timeout(IDLE_TIMEOUT * 2, self.awaited.notified()).await.is_err()
                && !self.heard.swap(false, Relaxed)
            {
                return;
            }
            sleep(TICK).await;
            let is_awaited = !self.cancellable.lock().is_empty() && self.outbox.queued_bytes() == 0;
            if is_awaited && !self.heard.swap(false, Relaxed) {
                return;
            }
        }
    }
}
