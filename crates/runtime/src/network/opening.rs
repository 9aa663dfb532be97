//! Opening a connection, on a network that may be slow, cut or just healed.
//!
//! A dial that has had no answer may have met a cut, and then a fresh one is the first to notice the healing. Or the
//! network may only be slow, and then the oldest one opens first. So dials overlap, and the first to end counts.

use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::timeout;

use super::addresses::Source;
use super::forks::Claim;
use super::frame::FrameReader;
use super::outbound::{Outbound, SILENCE_MAX};
use super::{Reader, Shared, Stream, Writer, handshake};

/// How long a dial, or an address, has to itself.
const DIAL_GAP: Duration = Duration::from_secs(1);
/// Linux sends a lost SYN again after 1, 2, 3 and 4 s, or before version 6.5 after 1 and 3 s. A longer wait would
/// delay the news that a shard is cut off.
const DIAL_TIME_MAX: Duration = Duration::from_millis(4_500);

pub(super) struct Opened {
    pub reader: FrameReader<Reader>,
    pub writer: Writer,
    pub claim: Option<Claim>,
    pub is_proven: bool,
}

/// Tries each address of the peer. If all fail, the error is that of the most promising.
pub(super) async fn open(network: &Shared, connection: &Outbound) -> io::Result<Opened> {
    let begin =
        |is_first: bool, address| async move { (is_first, open_at(network, connection, address).await) };
    let mut untried = network.addresses.candidates(connection.peer).into_iter();
    let (mut openings, mut first_error) = (FuturesUnordered::from_iter([begin(true, untried.next())]), None);
    loop {
        match timeout(DIAL_GAP, openings.next()).await {
            Ok(Some((_, Ok(opened)))) => return Ok(opened),
            Ok(Some((true, Err(error)))) => first_error = Some(error),
            Ok(Some((false, Err(_)))) | Err(_) => {}
            Ok(None) => return Err(first_error.expect("every address has failed")),
        }
        openings.extend(untried.next().map(|address| begin(false, Some(address))));
    }
}

async fn open_at(network: &Shared, connection: &Outbound, address: Option<String>) -> io::Result<Opened> {
    let &Outbound { peer, traffic_class, .. } = connection;
    let dialling = async {
        let mut dials = FuturesUnordered::new();
        loop {
            dials.push(network.dialer.dial(peer, address.clone(), traffic_class));
            if let Ok(Some(outcome)) = timeout(DIAL_GAP, dials.next()).await {
                return outcome;
            }
        }
    };
    let Stream { reader, mut writer, is_proven } = timeout(DIAL_TIME_MAX, dialling).await??;
    connection.is_dialling.store(false, Relaxed);
    let mut reader = FrameReader::new(reader, &network.arriving);
    let is_hearsay = network.addresses.is_hearsay(network.node, peer, address.as_deref());
    let greeting = handshake::greet(network, peer, traffic_class, is_hearsay, &mut reader, &mut writer);
    let claim = timeout(SILENCE_MAX, greeting).await??;
    if let Some(address) = address {
        network.addresses.set(peer, Source::LastConnection, &address);
    }
    Ok(Opened { reader, writer, claim, is_proven })
}
