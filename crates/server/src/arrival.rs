//! A commit that was made before a request arrived, by which the log can tell how old the request may be.
//!
//! A request can wait in a socket for as long as its node is paused, and no clock of the node need show that. So the
//! node counts time only while it runs: it notes the newest commit that it knows at short intervals, and gives each
//! request the one from some intervals ago. After a pause, all that has waited is read before those have passed.
//!
//! That is not so for a request which waits behind another on its connection. So bytes are dated by the last time that
//! their socket was known to be empty: while a read waited for them, or when one got less than it had room for.
//! A socket that never gets empty is asked how much it holds, since whatever follows that has yet to arrive. This counts
//! only while it holds little. Otherwise the rest may have waited for any time in its sender's buffer, for lack of room here.
//!
//! A node that is starting may know only a very old commit, which would make the first requests after it is ready look
//! too old. Until then it goes by the newest commit, for as long as its clock shows no pause.

use std::collections::VecDeque;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};
use std::time::Duration;

use hexad_model::Commit;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, ReadBuf};
use tokio::net::tcp::ReadHalf;
use tokio::time::Instant;

/// Three seconds of the listener's sweeps.
const NOTES_KEPT: usize = 30;
/// A longer gap between two notes is a pause.
const GAP_MAX: Duration = Duration::from_secs(5);
/// Half of the window that Linux offers a new connection, so a socket that holds no more does not hold its sender back.
const SHORT_BACKLOG_BYTES_MAX: u64 = 32 << 10;

/// Among a request's extensions.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct SentAfter(pub Commit);

/// The commits that this node has lately known.
pub struct KnownCommits(Mutex<Notes>);

struct Notes {
    /// Oldest first.
    commits: VecDeque<Commit>,
    /// When the last was made, until the node has been ready or paused.
    noted_at: Option<Instant>,
}

impl Notes {
    fn is_starting(&self) -> bool {
        self.noted_at.is_some_and(|noted| noted.elapsed() < GAP_MAX)
    }
}

impl KnownCommits {
    /// `is_backlog_new` says that no request can have waited long for the node to start.
    pub fn new(is_backlog_new: bool) -> Self {
        Self(Mutex::new(Notes {
            commits: [0; NOTES_KEPT].into(),
            noted_at: is_backlog_new.then(Instant::now),
        }))
    }

    /// Whether the next note should say if the node is ready.
    pub fn is_starting(&self) -> bool {
        self.0.lock().is_starting()
    }

    /// `commit` is the newest that is known, and was asked for after `is_ready`.
    pub fn note(&self, commit: Commit, is_ready: bool) {
        let mut notes = self.0.lock();
        let is_starting = notes.is_starting();
        if is_starting {
            notes.commits = [commit; NOTES_KEPT].into();
        }
        notes.noted_at = (is_starting && !is_ready).then(Instant::now);
        notes.commits.pop_front();
        notes.commits.push_back(commit);
    }

    /// For bytes that have just arrived, when the `newest` commit is known.
    pub fn sent_after(&self, newest: Commit) -> SentAfter {
        let notes = self.0.lock();
        SentAfter(if notes.is_starting() { newest } else { notes.commits[0] })
    }
}

/// The date of the bytes that were last read from one connection.
#[derive(Clone, Default)]
pub struct Arrival(Arc<AtomicU64>);

impl Arrival {
    /// For a request whose head has just been parsed.
    pub fn sent_after(&self) -> SentAfter {
        SentAfter(self.0.load(Relaxed))
    }

    /// Every read of the connection must pass through the result. `now` dates bytes that have just arrived.
    ///
    /// It goes beneath TLS, whose short reads do not show that nothing is left.
    pub fn watch<S, F: Fn() -> SentAfter>(&self, stream: S, now: F) -> Dated<S, F> {
        Dated { stream, now, arrival: self.clone(), unread: None, backlog_bytes: 0, looks: [None; 2] }
    }
}

/// The reading half of a socket, which keeps its [`Arrival`] up to date.
pub struct Dated<S, F> {
    stream: S,
    now: F,
    arrival: Arrival,
    /// The date of what is still in the socket, or `None` while a read waits for it to arrive.
    unread: Option<SentAfter>,
    /// How much has yet to be read of what the socket held at the last look.
    backlog_bytes: u64,
    /// The dates of the last two looks, oldest first, if they found a short backlog.
    looks: [Option<SentAfter>; 2],
}

/// A socket that can say how many bytes have arrived and are unread.
pub trait Backlog {
    fn backlog_bytes(&self) -> Option<u64>;
}

impl Backlog for ReadHalf<'_> {
    fn backlog_bytes(&self) -> Option<u64> {
        rustix::io::ioctl_fionread(self.as_ref()).ok()
    }
}

impl<S: Backlog, F> Dated<S, F> {
    /// Notes a read that may have left bytes behind, and gives a later date for those if there is one.
    fn note_full_read(&mut self, read_bytes: u64, now: SentAfter) -> Option<SentAfter> {
        self.backlog_bytes = self.backlog_bytes.saturating_sub(read_bytes);
        if self.backlog_bytes > 0 {
            return None;
        }
        let backlog_bytes = self.stream.backlog_bytes();
        self.backlog_bytes = backlog_bytes.unwrap_or(0);
        let look = backlog_bytes.filter(|&bytes| bytes <= SHORT_BACKLOG_BYTES_MAX).map(|_| now);
        let [older, last] = self.looks;
        self.looks = [last, look];
        // What is left arrived after the last look. But many tiny packets can fill a socket with few bytes. A sender
        // that they held back sends large ones once there is room, so three looks in a row must find a short backlog.
        older.filter(|_| last.is_some() && look.is_some())
    }
}

impl<S: AsyncRead + Backlog + Unpin, F: Fn() -> SentAfter + Unpin> AsyncRead for Dated<S, F> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let room_bytes = buffer.remaining();
        let read = Pin::new(&mut self.stream).poll_read(context, buffer);
        if read.is_ready() {
            let now = (self.now)();
            let date = self.unread.unwrap_or(now);
            self.arrival.0.store(date.0, Relaxed);
            if buffer.remaining() > 0 {
                (self.unread, self.backlog_bytes, self.looks) = (Some(now), 0, [None; 2]);
            } else {
                self.unread = Some(self.note_full_read(room_bytes as u64, now).unwrap_or(date));
            }
        } else if tokio::task::coop::has_budget_remaining() {
            // A task that has used up its turn is told to wait whatever the socket holds.
            (self.unread, self.backlog_bytes, self.looks) = (None, 0, [None; 2]);
        }
        read
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    const REQUEST_BYTES: u64 = 1 << 10;

    impl Backlog for tokio::io::DuplexStream {
        fn backlog_bytes(&self) -> Option<u64> {
            None
        }
    }

    /// A socket that is filled up again after every read.
    struct Refilled {
        backlog_bytes: u64,
    }

    impl Backlog for Refilled {
        fn backlog_bytes(&self) -> Option<u64> {
            Some(self.backlog_bytes)
        }
    }

    impl AsyncRead for Refilled {
        fn poll_read(
            self: Pin<&mut Self>,
            _: &mut Context<'_>,
            buffer: &mut ReadBuf<'_>,
        ) -> Poll<io::Result<()>> {
            buffer.put_slice(&vec![0; buffer.remaining()]);
            Poll::Ready(Ok(()))
        }
    }

    /// The dates of 1,000 requests, of which each makes one commit, while `waiting` more are always in the socket.
    fn dates_in_pipeline(waiting: u64) -> Vec<Commit> {
        let (arrival, commit) = (Arrival::default(), AtomicU64::new(0));
        let socket = Refilled { backlog_bytes: waiting * REQUEST_BYTES };
        let mut socket = arrival.watch(socket, || SentAfter(commit.load(Relaxed)));
        let date = |number| {
            commit.store(number, Relaxed);
            socket.read(&mut [0; REQUEST_BYTES as usize]).now_or_never().unwrap().unwrap();
            arrival.sent_after().0
        };
        (0..1000).map(date).collect()
    }

    /// No request may be dated after its arrival, or long before.
    fn assert_dated_well(waiting: u64) {
        for (number, date) in (0_u64..).zip(dates_in_pipeline(waiting)) {
            let arrived = number.saturating_sub(waiting);
            assert!(date <= arrived && arrived - date <= 3 * waiting, "request {number} has the date {date}");
        }
    }

    #[test]
    fn a_pipeline_that_never_fits_in_one_read_does_not_keep_the_date_of_its_first_request() {
        [1, 5, 32].into_iter().for_each(assert_dated_well);
    }

    /// The node sees the same as in the next test, where the sender has written everything at the start.
    #[test]
    #[should_panic(expected = "has the date 0")]
    fn a_pipeline_that_keeps_its_socket_full_does_not_keep_the_date_of_its_first_request() {
        assert_dated_well(100);
    }

    #[test]
    fn requests_that_may_have_waited_in_the_buffer_of_their_sender_keep_their_date() {
        assert_eq!(dates_in_pipeline(100), [0; 1000]);
    }

    #[tokio::test]
    async fn a_socket_tells_how_much_it_holds() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut theirs = tokio::net::TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (mut ours, _) = listener.accept().await.unwrap();
        theirs.write_all(b"123").await.unwrap();
        ours.read_u8().await.unwrap();
        assert_eq!(ours.split().0.backlog_bytes(), Some(2));
    }

    #[tokio::test]
    async fn a_request_that_waits_behind_another_keeps_the_date_of_its_arrival() {
        let (ours, mut theirs) = tokio::io::duplex(100);
        let (arrival, commit) = (Arrival::default(), AtomicU64::new(5));
        let mut ours = arrival.watch(ours, || SentAfter(commit.load(Relaxed)));
        theirs.write_all(b"12").await.unwrap();
        for _ in 0..2 {
            ours.read_u8().await.unwrap();
            assert_eq!(arrival.sent_after(), SentAfter(5));
            commit.store(900, Relaxed);
        }
        assert!(ours.read_u8().now_or_never().is_none());
        theirs.write_all(b"3").await.unwrap();
        ours.read_u8().await.unwrap();
        assert_eq!(arrival.sent_after(), SentAfter(900));
    }

    #[tokio::test]
    async fn a_pipeline_that_never_runs_dry_does_not_keep_the_date_of_its_first_request() {
        let (ours, mut theirs) = tokio::io::duplex(100);
        let (arrival, commit) = (Arrival::default(), AtomicU64::new(0));
        let mut ours = arrival.watch(ours, || SentAfter(commit.load(Relaxed)));
        for round in 0..5 {
            theirs.write_all(b"12").await.unwrap();
            commit.store(round, Relaxed);
            assert_eq!(ours.read(&mut [0; 10]).await.unwrap(), 2);
            // They may have come at any time since the read before.
            assert_eq!(arrival.sent_after(), SentAfter(round.saturating_sub(1)));
        }
    }

    #[test]
    fn what_is_read_soon_after_a_pause_counts_as_sent_before_it() {
        let known = KnownCommits::new(true);
        known.note(5, true);
        for _ in 0..NOTES_KEPT {
            assert_eq!(known.sent_after(900), SentAfter(5));
            known.note(900, true);
        }
        assert_eq!(known.sent_after(900), SentAfter(900));
    }

    #[tokio::test(start_paused = true)]
    async fn the_first_requests_after_a_start_are_new_unless_it_was_paused() {
        let [running, paused] = [true; 2].map(KnownCommits::new);
        running.note(1, false);
        paused.note(1, false);
        assert_eq!(running.sent_after(900), SentAfter(900));
        running.note(900, true);
        assert_eq!(running.sent_after(901), SentAfter(900));

        tokio::time::advance(GAP_MAX).await;
        paused.note(900, true);
        assert_eq!(paused.sent_after(900), SentAfter(1));
        assert_eq!(KnownCommits::new(false).sent_after(900), SentAfter(0));
    }
}
