//! A connection that a peer dialled: its requests each get a task, and their replies go back.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::FutureExt;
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
use super::ticker::{Ticker, Watched};
use super::{Shared, Stream, TrafficClass, format_12, handshake};
use crate::Task;

pub(super) const GREETING_TIMEOUT: Duration = Duration::from_secs(10);
/// A peer that waits for a reply pings every second, so one that is silent for a whole tick is gone.
pub(super) const TICK: Duration = Duration::from_secs(4);
/// Requests beyond this many, on one connection, are refused as overload.
const RUNNING_HANDLERS_MAX: usize = 16_384;

struct Inbound {
    network: Arc<Shared>,
    peer: Peer,
    outbox: Outbox,
    ticker: Arc<Ticker>,
    cancellable: Mutex<Cancellable>,
    /// How often something has arrived.
    heard: AtomicU64,
    /// The peer has fallen silent while a handler ran for it.
    deserted: Notify,
}

/// The running handlers that end if their caller goes away.
#[derive(Default)]
struct Cancellable {
    by_call: FxHashMap<u64, Task<()>>,
    is_ticking: bool,
    heard_at_tick: u64,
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
    let ((peer, claim), mut reader, writer) = match timeout(GREETING_TIMEOUT, greeting).await {
        Ok(Ok(greeted)) => greeted,
        Ok(Err(error)) if error.kind() == io::ErrorKind::InvalidData => {
            return tracing::warn!(%error, "refused a connection");
        }
        _ => return,
    };
    let connection = Arc::new(Inbound {
        outbox: Outbox::new(&network.leaving, &network.tasks, traffic_class),
        ticker: network.inbound_tickers.of(traffic_class.pool()),
        network,
        peer,
        cancellable: Mutex::default(),
        deserted: Notify::new(),
        heard: AtomicU64::new(0),
    });
    let outcome = tokio::select! {
        biased;
        outcome = connection.network.forks.parted_from(claim) => outcome,
        // The peer then dials again, and is told that it is too old.
        () = connection.network.format.passed(peer.newest_format.unwrap_or(Format::NEWEST)) => Ok(()),
        outcome = connection.outbox.drain_into(writer) => outcome,
        outcome = connection.read_requests(&mut reader) => outcome,
        () = connection.deserted.notified() => Ok(()),
        () = connection.left_idle() => Ok(()),
    };
    if let Some(error) = outcome.err().filter(|error| error.kind() == io::ErrorKind::InvalidData) {
        tracing::warn!(peer = peer.id, %error, "dropped a connection");
    }
    connection.outbox.close();
    let _aborted = std::mem::take(&mut connection.cancellable.lock().by_call);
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
            self.heard.fetch_add(1, Relaxed);
            match frame.kind {
                Kind::Call | Kind::Send => self.dispatch(frame),
                Kind::Ping => self.pong(),
                Kind::Cancel => {
                    let _aborted = self.cancellable.lock().by_call.remove(&frame.call);
                }
                kind => return Err(malformed(format!("a {kind:?} frame where requests were due"))),
            }
        }
    }

    fn pong(&self) {
        self.heard.fetch_add(1, Relaxed);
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
        let (mut handling, handler) = match begun {
            Ok(begun) => begun,
            Err(error) => return self.reply(call, Err(error)),
        };
        if handler.is_brief()
            && let Some(reply) = (&mut handling).now_or_never()
        {
            return self.reply(call, reply);
        }
        let cancellable_call = call.filter(|_| handler.is_cancellable());
        let connection = self.clone();
        let work = async move {
            connection.reply(call, handling.await);
            if let Some(finished) =
                cancellable_call.and_then(|call| connection.cancellable.lock().by_call.remove(&call))
            {
                finished.detach();
            }
        };
        match cancellable_call {
            // Spawned under the lock, so that the task cannot finish before it is listed.
            Some(call) => {
                let mut cancellable = self.cancellable.lock();
                let _replaced = cancellable.by_call.insert(call, handler.tasks().spawn(work));
                if !std::mem::replace(&mut cancellable.is_ticking, true) {
                    self.ticker.add(Arc::<Self>::downgrade(self));
                }
                drop(cancellable);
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
    async fn left_idle(&self) {
        loop {
            let heard = self.heard.load(Relaxed);
            sleep(IDLE_TIMEOUT * 2).await;
            if self.heard.load(Relaxed) == heard && self.cancellable.lock().by_call.is_empty() {
                return;
            }
        }
    }
}

impl Watched for Inbound {
    /// A large cluster has hundreds of idle connections for each node, so those do not tick.
    fn tick(&self) -> bool {
        let (heard, mut cancellable) = (self.heard.load(Relaxed), self.cancellable.lock());
        cancellable.is_ticking = !cancellable.by_call.is_empty();
        let is_awaited = cancellable.is_ticking && self.outbox.queued_bytes() == 0;
        if is_awaited && std::mem::replace(&mut cancellable.heard_at_tick, heard) == heard {
            self.deserted.notify_one();
        }
        cancellable.is_ticking
    }
}
