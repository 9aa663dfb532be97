//! Real datagrams, for a connection's [shortcut](super::shortcut). They have the addresses and ports of its stream.
//!
//! ```text
//! nonce u64 | encrypted frame | tag
//! ```
//!
//! The key is new for each connection, and is sent on the stream. So it is as secret as that, and datagrams of an earlier
//! connection are ignored. The two ends count their nonces in odd and in even numbers.

use std::io;
use std::mem::MaybeUninit;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};

use parking_lot::Mutex;
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, MAX_TAG_LEN, NONCE_LEN, Nonce, UnboundKey};
use ring::rand::{SystemRandom, generate};
use socket2::{Domain, SockRef, Socket, Type};
use tokio::io::ReadBuf;
use tokio::net::{TcpStream, UdpSocket};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::metered::Meter;
use super::shortcut::{Datagrams, Door};
use super::sockets::SocketMeter;

const KEY_BYTES: usize = 32;
const NONCE_BYTES: usize = size_of::<u64>();
const ADDED_BYTES: usize = NONCE_BYTES + MAX_TAG_LEN;
/// Both ends keep a frame until it is known to have come, so a larger one is better left to the stream.
const DATAGRAM_BYTES_MAX: usize = 8 << 10;
/// Every IPv4 host takes segments of this size.
const SEGMENT_BYTES_MIN: usize = 536;
/// The socket, its key and its slots.
const OPEN_BYTES: usize = 2 << 10;

/// What must be noted of a stream before TLS hides it.
pub(super) struct Ends {
    own: SocketAddr,
    peer: SocketAddr,
    /// A larger packet would be cut into fragments.
    segment_bytes: usize,
}

impl Ends {
    pub fn of(stream: &TcpStream) -> io::Result<Self> {
        let canonical = |address: SocketAddr| match address.ip().to_canonical() {
            ip if ip == address.ip() => address,
            ip => SocketAddr::new(ip, address.port()),
        };
        Ok(Self {
            own: canonical(stream.local_addr()?),
            peer: canonical(stream.peer_addr()?),
            segment_bytes: SockRef::from(stream).tcp_mss()? as usize,
        })
    }
}

pub(super) struct UdpDoor {
    ends: Ends,
    /// It is used if this end has dialled.
    key: [u8; KEY_BYTES],
    /// One for each socket that the node may open.
    permits: Arc<Semaphore>,
    meter: SocketMeter,
}

impl UdpDoor {
    pub fn new(ends: Ends, permits: &Arc<Semaphore>, meter: SocketMeter) -> Option<Self> {
        let key = generate(&SystemRandom::new()).ok()?.expose();
        Some(Self { ends, key, permits: permits.clone(), meter })
    }
}

fn route(from: SocketAddr, to: SocketAddr) -> Vec<u8> {
    format!("{} {} {} {}", from.ip(), from.port(), to.ip(), to.port()).into()
}

impl Door for UdpDoor {
    fn offer(&self) -> Vec<u8> {
        [&self.key[..], &route(self.ends.own, self.ends.peer)].concat()
    }

    fn open(&self, offer: Option<&[u8]>) -> io::Result<Arc<dyn Datagrams>> {
        let Ends { own, peer, segment_bytes } = self.ends;
        let key = match offer {
            None => &self.key[..],
            Some(offer) => offer
                .strip_suffix(&route(peer, own)[..])
                .ok_or_else(|| io::Error::other("a proxy or a translation of addresses is in between"))?,
        };
        let key = UnboundKey::new(&CHACHA20_POLY1305, key).map_err(|_| io::ErrorKind::InvalidInput)?;
        let permit = self.permits.clone().try_acquire_owned().map_err(io::Error::other)?;
        let socket = Socket::new(Domain::for_address(own), Type::DGRAM, None)?;
        // A port serves many connections. The kernel tells their datagrams apart by the peer's address.
        socket.set_reuse_address(true)?;
        socket.set_nonblocking(true)?;
        socket.bind(&own.into())?;
        socket.connect(&peer.into())?;
        let mut meter = self.meter.another();
        meter.report(OPEN_BYTES);
        Ok(Arc::new(Udp {
            socket: UdpSocket::from_std(socket.into())?,
            key: LessSafeKey::new(key),
            next_nonce: AtomicU64::new(offer.is_some().into()),
            frame_bytes_max: segment_bytes.clamp(SEGMENT_BYTES_MIN, DATAGRAM_BYTES_MAX) - ADDED_BYTES,
            meter: Mutex::new(meter),
            _permit: permit,
        }))
    }
}

struct Udp {
    socket: UdpSocket,
    key: LessSafeKey,
    next_nonce: AtomicU64,
    frame_bytes_max: usize,
    meter: Mutex<SocketMeter>,
    _permit: OwnedSemaphorePermit,
}

fn nonce(bytes: [u8; NONCE_BYTES]) -> Nonce {
    let mut whole = [0; NONCE_LEN];
    whole[..NONCE_BYTES].copy_from_slice(&bytes);
    Nonce::assume_unique_for_key(whole)
}

impl Udp {
    fn decrypt(&self, datagram: &mut [u8]) -> Option<Vec<u8>> {
        let (number, rest) = datagram.split_first_chunk_mut::<NONCE_BYTES>()?;
        let is_own = u64::from_le_bytes(*number) % 2 == self.next_nonce.load(Relaxed) % 2;
        let frame = self.key.open_in_place(nonce(*number), Aad::empty(), rest).ok()?;
        (!is_own).then(|| frame.to_vec())
    }
}

impl Datagrams for Udp {
    fn frame_bytes_max(&self) -> usize {
        self.frame_bytes_max
    }

    fn send(&self, frame: &[u8], kept_bytes: usize) {
        let number = self.next_nonce.fetch_add(2, Relaxed).to_le_bytes();
        let mut datagram = [&number[..], frame, &[0; MAX_TAG_LEN]].concat();
        let (text, tag) = datagram[NONCE_BYTES..].split_at_mut(frame.len());
        if let Ok(made) = self.key.seal_in_place_separate_tag(nonce(number), Aad::empty(), text) {
            tag.copy_from_slice(made.as_ref());
            // Tokio would refuse until it has polled a new socket. A failure is a loss like any other.
            let _ = SockRef::from(&self.socket).send(&datagram);
        }
        self.meter.lock().report(OPEN_BYTES + kept_bytes);
    }

    fn poll_receive(&self, context: &mut Context<'_>) -> Poll<Vec<u8>> {
        loop {
            let mut stack = [MaybeUninit::uninit(); DATAGRAM_BYTES_MAX];
            let mut datagram = ReadBuf::uninit(&mut stack);
            match ready!(self.socket.poll_recv(context, &mut datagram)) {
                Ok(()) if let Some(frame) = self.decrypt(datagram.filled_mut()) => return Poll::Ready(frame),
                // The kernel passes on, once, that an earlier datagram was refused.
                Err(error) if error.raw_os_error().is_none() => return Poll::Pending,
                Ok(()) | Err(_) => {}
            }
        }
    }
}

#[tokio::test]
async fn only_what_the_other_end_has_sealed_comes_through() {
    use tokio::net::TcpListener;

    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let dialled = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let (accepted, permits) = (listener.accept().await.unwrap().0, Arc::new(Semaphore::new(2)));
    let sockets = super::sockets::Sockets::new(&crate::Memory::new(128 << 20));
    let door = |stream| UdpDoor::new(Ends::of(stream).unwrap(), &permits, sockets.add(0)).unwrap();
    let (caller, callee) = (door(&dialled), door(&accepted));
    let receiver = callee.open(Some(&caller.offer())).unwrap();

    let tap = UdpSocket::bind(caller.ends.own).await.unwrap();
    let mut reflected = [0; 100];
    receiver.send(b"its own", 0);
    let bytes = tap.recv(&mut reflected).await.unwrap();
    assert!(!reflected.windows(7).any(|it| it == b"its own"));
    for junk in [&reflected[..bytes], &[0; 100], &[0; 3]] {
        tap.send_to(junk, caller.ends.peer).await.unwrap();
    }
    drop(tap);
    door(&dialled).open(None).unwrap().send(b"of another connection", 0);
    let sender = caller.open(None).unwrap();
    sender.send(b"true", 0);
    assert_eq!(std::future::poll_fn(|context| receiver.poll_receive(context)).await, b"true");
    assert!(caller.open(None).is_err(), "there is no permit left");
}
