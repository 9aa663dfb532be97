//! A small call and its reply take a datagram each, beside their connection's stream.
//!
//! In a large cluster two nodes seldom speak, so TCP finds no data to put its acknowledgement of a reply on. That makes three
//! packets of a call. Here a reply acknowledges its request, and the next request the reply (journal/datagrams.md).
//!
//! A connection has a few *slots*, with one call in each. The caller keeps its request, and sends it again on the stream if no
//! reply comes soon. The callee remembers each slot's last call, and its reply. So a request is handled at most once, and
//! whatever is lost is made good by the stream, which alone decides whether the peer is alive.
//!
//! Datagrams are used only once one of the largest size has been echoed, and no longer if they go unanswered.

use std::io;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use hexad_model::Format;
use tokio::time::Instant;

use super::frame::{Kind, seal};

pub(super) const SINCE: Format = Format::V17;
/// The calls of one connection that may be under way at once. This is all the congestion control that they need.
const SLOTS: usize = 4;
/// Marks the number of a call that has a slot. Its last bits say which.
const IN_SLOT: u64 = 1 << 63;
/// TCP holds an acknowledgement back for 40 ms. Calls that come this often carry nearly all of them, and can share writes.
const BUSY_GAP: Duration = Duration::from_millis(15);
const GAPS_AVERAGED: u32 = 16;
/// A connection that has had fewer calls is not worth a second socket.
const CALLS_BEFORE_OFFER: u32 = 4;
/// A request that is this old at a tick is sent again. So a loss costs about the 200 ms that it does with TCP.
const RESEND_AFTER: Duration = Duration::from_millis(100);
pub(super) const TICK: Duration = Duration::from_millis(150);
/// After so many calls in a row have been sent again or given up, the path has to be probed anew.
const MISSES_MAX: u32 = 2;
/// Firewalls forget a stream that is never used. So after this long one call takes it.
const STREAM_REST_MAX: Duration = Duration::from_secs(60);
const PROBE_GAP_MIN: Duration = Duration::from_secs(1);
const PROBE_GAP_MAX: Duration = Duration::from_secs(60);

/// The seam between the protocol and real or simulated datagrams. Each end of a connection has one.
pub(crate) trait Door: Send + Sync {
    /// What the dialling end tells the other on the stream.
    fn offer(&self) -> Vec<u8>;

    /// The dialled end gives the `offer` that it got. The other gives none, once it has been answered.
    fn open(&self, offer: Option<&[u8]>) -> io::Result<Arc<dyn Datagrams>>;
}

/// Passes frames whole, or not at all. They may come late, twice, or out of order.
pub(crate) trait Datagrams: Send + Sync {
    fn frame_bytes_max(&self) -> usize;

    /// `kept_bytes` is what its end of the connection holds, in case it must be sent again.
    fn send(&self, frame: &[u8], kept_bytes: usize);

    fn poll_receive(&self, context: &mut Context<'_>) -> Poll<Vec<u8>>;
}

fn slot_of(call: u64) -> Option<usize> {
    (call & IN_SLOT != 0).then_some(call as usize % SLOTS)
}

/// The dialling end.
#[derive(Default)]
pub(super) struct Calling {
    calls: u32,
    /// When the last call came, and a moving average of the time between two.
    pace: Option<(Instant, Duration)>,
    path: Option<Box<Path>>,
}

struct Path {
    datagrams: Arc<dyn Datagrams>,
    slots: [Option<Sent>; SLOTS],
    misses: u32,
    stream_used_at: Instant,
    probe_at: Instant,
    probe_gap: Duration,
}

struct Sent {
    call: u64,
    at: Instant,
    /// Until it has been sent again.
    request: Option<Arc<Vec<u8>>>,
}

/// A frame that is ready to leave, which its sender does without holding a lock.
pub(super) struct Departure {
    datagrams: Arc<dyn Datagrams>,
    frame: Arc<Vec<u8>>,
    kept_bytes: usize,
}

impl Departure {
    pub fn send(self) {
        self.datagrams.send(&self.frame, self.kept_bytes);
    }
}

impl Path {
    fn departure(&self, frame: Arc<Vec<u8>>) -> Departure {
        let kept = self.slots.iter().flatten().filter_map(|sent| sent.request.as_ref());
        Departure { datagrams: self.datagrams.clone(), frame, kept_bytes: kept.map(|it| it.capacity()).sum() }
    }
}

impl Calling {
    /// Notes a call, and says whether they come seldom enough for datagrams to pay.
    pub fn is_quiet(&mut self) -> bool {
        let (now, gap_max) = (Instant::now(), 4 * BUSY_GAP);
        let average = |(last, usual)| (usual * (GAPS_AVERAGED - 1) + gap_max.min(now - last)) / GAPS_AVERAGED;
        let usual = self.pace.map_or(gap_max, |pace: (Instant, Duration)| average(pace));
        self.pace = Some((now, usual));
        usual > BUSY_GAP
    }

    /// Counts a call that could have taken a datagram, and says whether it is time for the offer. That is so only once.
    pub fn is_offer_due(&mut self, format: impl FnOnce() -> Format) -> bool {
        if self.calls > CALLS_BEFORE_OFFER || (self.calls == CALLS_BEFORE_OFFER && format() < SINCE) {
            return false;
        }
        self.calls += 1;
        self.calls > CALLS_BEFORE_OFFER
    }

    pub fn open(&mut self, datagrams: Arc<dyn Datagrams>) {
        let (slots, probe_at, probe_gap) = (Default::default(), Instant::now(), PROBE_GAP_MIN);
        self.path = Some(Box::new(Path {
            datagrams,
            slots,
            misses: MISSES_MAX,
            stream_used_at: probe_at,
            probe_at,
            probe_gap,
        }));
    }

    pub fn probe_if_due(&mut self) -> Option<Departure> {
        let path =
            self.path.as_mut().filter(|it| it.misses >= MISSES_MAX && it.probe_at <= Instant::now())?;
        path.probe_at = Instant::now() + path.probe_gap;
        path.probe_gap = PROBE_GAP_MAX.min(2 * path.probe_gap);
        Some(path.departure(seal(vec![0; path.datagrams.frame_bytes_max()], Kind::Ping, 0, 0).into()))
    }

    /// The number for the connection's `count`th call, if that can have a slot.
    pub fn number_for(&mut self, count: u64, request_bytes: usize) -> Option<u64> {
        let path = self.path.as_mut().filter(|it| it.misses < MISSES_MAX)?;
        if path.stream_used_at.elapsed() > STREAM_REST_MAX {
            path.stream_used_at = Instant::now();
            return None;
        }
        let slot = path.slots.iter().position(Option::is_none)?;
        (request_bytes <= path.datagrams.frame_bytes_max())
            .then_some(IN_SLOT | (count * SLOTS as u64 + slot as u64))
    }

    /// The `call` has its number from [`Self::number_for`].
    pub fn begin(&mut self, call: u64, request: Vec<u8>) -> Departure {
        let (path, slot) = self.path.as_mut().zip(slot_of(call)).expect("it was given a slot");
        let request = Arc::new(request);
        path.slots[slot] = Some(Sent { call, at: Instant::now(), request: Some(request.clone()) });
        path.departure(request)
    }

    /// Frees the slot of a call that has been answered or given up, if it has one.
    pub fn end(&mut self, call: u64, is_answered: bool) {
        let Some((path, slot)) = self.path.as_mut().zip(slot_of(call)) else { return };
        let sent = path.slots[slot].take_if(|sent| sent.call == call);
        path.misses += u32::from(!is_answered && sent.is_some_and(|sent| sent.request.is_some()));
    }

    /// A small reply says nothing of large ones, so after too many misses only an echo counts.
    pub fn note_arrival(&mut self, is_echo: bool) {
        if let Some(path) = self.path.as_mut().filter(|path| is_echo || path.misses < MISSES_MAX) {
            path.misses = 0;
            // A peer whose calls are all slow echoes too, and must not be probed every second.
            path.probe_gap = if is_echo { path.probe_gap } else { PROBE_GAP_MIN };
        }
    }

    /// How many calls have so far relied on datagrams alone.
    pub fn unsecured(&self) -> usize {
        self.path
            .iter()
            .flat_map(|path| path.slots.iter().flatten())
            .filter(|it| it.request.is_some())
            .count()
    }

    /// Takes the requests that must now go on the stream.
    pub fn overdue(&mut self) -> Vec<Vec<u8>> {
        let Some(path) = &mut self.path else { return Vec::new() };
        let late = path.slots.iter_mut().flatten().filter(|sent| sent.at.elapsed() >= RESEND_AFTER);
        let requests: Vec<_> =
            late.filter_map(|sent| sent.request.take()).map(Arc::unwrap_or_clone).collect();
        path.misses += requests.len() as u32;
        requests
    }
}

/// The dialled end. It has the last call of each slot.
#[derive(Default)]
pub(super) struct Answering([(u64, Answer); SLOTS]);

#[derive(Default)]
enum Answer {
    /// It has gone that way, or will, or is not wanted.
    #[default]
    OnStream,
    Awaited,
    MayBeLost(Arc<Vec<u8>>),
}

pub(super) enum Arrival {
    New,
    /// With its reply, if that must follow on the stream.
    Repeated(Option<Vec<u8>>),
}

impl Answering {
    /// Notes a request. A cancellation counts as one on the stream, so that the datagram is ignored if it comes later.
    pub fn note(&mut self, call: u64, is_datagram: bool) -> Arrival {
        let Some(slot) = slot_of(call) else {
            return if is_datagram { Arrival::Repeated(None) } else { Arrival::New };
        };
        let (last, answer) = &mut self.0[slot];
        if call > *last {
            (*last, *answer) = (call, if is_datagram { Answer::Awaited } else { Answer::OnStream });
            return Arrival::New;
        }
        match (call == *last && !is_datagram).then(|| std::mem::take(answer)) {
            Some(Answer::MayBeLost(reply)) => Arrival::Repeated(Some(Arc::unwrap_or_clone(reply))),
            _ => Arrival::Repeated(None),
        }
    }

    /// Gives the reply back if it must go on the stream.
    pub fn reply(
        &mut self,
        datagrams: &Arc<dyn Datagrams>,
        call: u64,
        reply: Vec<u8>,
    ) -> Result<Departure, Vec<u8>> {
        match slot_of(call).map(|slot| &mut self.0[slot]) {
            Some((last, answer @ Answer::Awaited))
                if *last == call && reply.len() <= datagrams.frame_bytes_max() =>
            {
                let frame = Arc::new(reply);
                *answer = Answer::MayBeLost(frame.clone());
                Ok(self.departure(datagrams, frame))
            }
            _ => Err(reply),
        }
    }

    pub fn echo(&self, datagrams: &Arc<dyn Datagrams>, probe_bytes: usize) -> Departure {
        self.departure(datagrams, seal(vec![0; probe_bytes], Kind::Pong, 0, 0).into())
    }

    fn departure(&self, datagrams: &Arc<dyn Datagrams>, frame: Arc<Vec<u8>>) -> Departure {
        let bytes = |(_, answer): &(u64, Answer)| match answer {
            Answer::MayBeLost(reply) => reply.capacity(),
            Answer::OnStream | Answer::Awaited => 0,
        };
        Departure { datagrams: datagrams.clone(), frame, kept_bytes: self.0.iter().map(bytes).sum() }
    }
}
