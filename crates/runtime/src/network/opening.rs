//! Opening a connection, on a network that may be slow, cut or just healed.
//!
//! A dial that has had no answer may have met a cut, and then a fresh one is the first to notice the healing. Or the
//! network may only be slow, and then the oldest one opens first. So dials overlap, and the first to end counts.
//!
//! Once the peer's machine has answered, only a lack of cores at one end makes the rest slow, and another handshake would
//! add to that lack. So there is one for each connection. If it is late its callers are told, but it goes on for the next.
//!
//! A proxy answers dials even during a cut, though, and may never pass those on. So a few late handshakes get a spare beside them.

use std::future::pending;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::SetOnce;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use super::addresses::Source;
use super::forks::Claim;
use super::frame::FrameReader;
use super::outbound::{Outbound, SILENCE_MAX};
use super::{Answered, Door, Reader, Shared, Stream, TrafficClass, Writer, handshake};

/// How long a dial, or an address, has to itself.
const DIAL_GAP: Duration = Duration::from_secs(1);
/// A small cluster dials this often for the log's sake. Otherwise an outage could end a second later on one node than on another.
const URGENT_DIAL_GAP: Duration = Duration::from_millis(250);
const URGENT_NODES_MAX: usize = 48;
/// Linux sends a lost SYN again after 1, 2, 3 and 4 s, or before version 6.5 after 1 and 3 s. A longer wait would
/// delay the news that a shard is cut off.
const DIAL_TIME_MAX: Duration = Duration::from_millis(4_500);
/// Either end gives a handshake up after this long.
pub(super) const HANDSHAKE_TIME_MAX: Duration = Duration::from_secs(30);
const OPENING_TIME_LIFE: Duration = Duration::from_secs(20);
/// All nodes may spend theirs on the same slow peer, so the limit is for the whole cluster.
const SPARES_PER_DIAL_GAP: u32 = 16;

pub(super) struct Opened {
    pub reader: FrameReader<Reader>,
    pub writer: Writer,
    pub claim: Option<Claim>,
    pub is_proven: bool,
    pub door: Option<Box<dyn Door>>,
}

/// How long connections have lately taken to open.
#[derive(Default)]
pub(super) struct OpeningTimes(Mutex<[Option<(Duration, Instant)>; 2]>);

impl OpeningTimes {
    fn note(&self, time: Duration) {
        let latest = &mut *self.0.lock();
        *latest = [Some((time, Instant::now())), latest[0]];
    }

    /// The shorter of the last two, since one may have met a cut or a frozen peer.
    pub fn usual(&self) -> Duration {
        let recent = self.0.lock().map(|sample| sample.filter(|(_, at)| at.elapsed() < OPENING_TIME_LIFE));
        recent[0].min(recent[1]).map_or(Duration::ZERO, |(time, _)| time)
    }
}

/// A node makes one at a time. After one that has not helped, this holds the time for the next.
pub(super) type SpareHandshakes = tokio::sync::Mutex<Option<Instant>>;

/// Opens one connection, in as many tries as that takes.
pub(super) struct Opener<'a> {
    network: &'a Shared,
    began: Instant,
    /// The handshakes that were too late for the last try, by address.
    late: Mutex<FxHashMap<Option<String>, Handshake<'a>>>,
}

/// All that follows the answer to a dial: TLS, if there is any, and the greeting.
struct Handshake<'a> {
    outcome: BoxFuture<'a, io::Result<Opened>>,
    is_greeting: Arc<SetOnce<()>>,
}

impl<'a> Opener<'a> {
    pub fn new(network: &'a Shared) -> Self {
        Self { network, began: Instant::now(), late: Mutex::default() }
    }

    /// Whether a try that has failed has left something for the next to finish.
    pub fn has_unfinished(&self) -> bool {
        !self.late.lock().is_empty() && self.began.elapsed() < HANDSHAKE_TIME_MAX
    }

    /// Tries each address of the peer. If all fail, the error is that of the most promising.
    pub async fn open(&self, connection: &Outbound) -> io::Result<Opened> {
        let begin =
            |is_first: bool, address| async move { (is_first, self.open_at(connection, address).await) };
        let mut untried = self.network.addresses.candidates(connection.peer).into_iter();
        let (mut openings, mut first_error) =
            (FuturesUnordered::from_iter([begin(true, untried.next())]), None);
        loop {
            match timeout(DIAL_GAP, openings.next()).await {
                Ok(Some((_, Ok(opened)))) => {
                    self.network.opening_times.note(self.began.elapsed());
                    return Ok(opened);
                }
                Ok(Some((true, Err(error)))) => first_error = Some(error),
                Ok(Some((false, Err(_)))) | Err(_) => {}
                Ok(None) => return Err(first_error.expect("every address has failed")),
            }
            openings.extend(untried.next().map(|address| begin(false, Some(address))));
        }
    }

    async fn open_at(&self, connection: &Outbound, address: Option<String>) -> io::Result<Opened> {
        let deadline = Instant::now() + DIAL_TIME_MAX;
        loop {
            let late = self.late.lock().remove(&address);
            let (is_new, mut handshake) = match late {
                Some(handshake) => (false, handshake),
                None => (true, timeout_at(deadline, self.dial(connection, address.clone())).await??),
            };
            let lateness = async {
                timeout_at(deadline, handshake.is_greeting.wait()).await?;
                connection.dialled_at.get_or_init(Instant::now);
                timeout(SILENCE_MAX, pending()).await?
            };
            tokio::select! {
                biased;
                // The end of an old one says nothing of the peer as it is now, which may have restarted.
                outcome = &mut handshake.outcome => if is_new || outcome.is_ok() {
                    return outcome;
                },
                opened = self.open_spare(connection, address.clone()), if !is_new => return Ok(opened),
                timed_out = lateness => {
                    self.late.lock().insert(address, handshake);
                    return timed_out;
                }
            }
        }
    }

    /// Completes once a fresh handshake is quick, which shows that the peer is not slow.
    async fn open_spare(&self, connection: &Outbound, address: Option<String>) -> Opened {
        sleep(DIAL_GAP).await;
        loop {
            let mut next_at = self.network.spare_handshakes.lock().await;
            sleep_until(next_at.unwrap_or_else(Instant::now)).await;
            let gaps = (self.network.addresses.nodes() as u32).div_ceil(SPARES_PER_DIAL_GAP).max(1);
            *next_at = Some(Instant::now() + DIAL_GAP * gaps);
            let spare = async { self.dial(connection, address.clone()).await?.outcome.await };
            if let Ok(Ok(opened)) = timeout(DIAL_GAP, spare).await {
                *next_at = None;
                return opened;
            }
        }
    }

    async fn dial(&self, connection: &Outbound, address: Option<String>) -> io::Result<Handshake<'a>> {
        let (network, &Outbound { peer, traffic_class, .. }) = (self.network, connection);
        let is_urgent =
            traffic_class == TrafficClass::Control && network.addresses.nodes() <= URGENT_NODES_MAX;
        let gap = if is_urgent { URGENT_DIAL_GAP } else { DIAL_GAP };
        let mut dials = FuturesUnordered::new();
        let Answered { stream, probing } = loop {
            dials.push(network.dialer.dial(peer, address.clone(), traffic_class));
            if let Ok(Some(outcome)) = timeout(gap, dials.next()).await {
                break outcome?;
            }
        };
        let is_greeting = Arc::new(SetOnce::new());
        let has_stream = is_greeting.clone();
        let outcome = Box::pin(async move {
            let _probing = probing;
            let Stream { reader, mut writer, is_proven, door } = stream.await?;
            let _ = has_stream.set(());
            let mut reader = FrameReader::new(reader, &network.arriving);
            let is_hearsay = network.addresses.is_hearsay(network.node, peer, address.as_deref());
            let claim =
                handshake::greet(network, peer, traffic_class, is_hearsay, &mut reader, &mut writer).await?;
            if let Some(address) = address {
                network.addresses.set(peer, Source::LastConnection, &address);
            }
            Ok(Opened { reader, writer, claim, is_proven, door })
        });
        Ok(Handshake { outcome, is_greeting })
    }
}
