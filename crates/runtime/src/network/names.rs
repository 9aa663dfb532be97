//! Host names and their addresses, such that a slow or silent name server stops nothing that was working.
//!
//! The last answer for each name is used at once, and refreshed in the background. A stale one does no harm: the
//! handshake names the node that is meant, and the next dial has the new answer. A look-up cannot be cancelled, so
//! there is one at a time for each name, on a few threads that nothing else needs.

use std::collections::VecDeque;
use std::io;
use std::net::{IpAddr, ToSocketAddrs};
use std::sync::Arc;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::watch;

const THREADS_MAX: usize = 16;
/// The resolver's functions keep large buffers on the stack.
const STACK_BYTES: usize = 512 << 10;

type LookUp = dyn Fn(&str) -> io::Result<Vec<IpAddr>> + Send + Sync;

/// Remembers where each host was last found.
#[derive(Clone)]
pub struct Names {
    state: Arc<Mutex<State>>,
    look_up: Arc<LookUp>,
}

#[derive(Default)]
struct State {
    hosts: FxHashMap<String, watch::Sender<Host>>,
    queue: VecDeque<String>,
    threads: usize,
}

#[derive(Default)]
struct Host {
    /// The last answer that had any.
    addresses: Vec<IpAddr>,
    is_being_looked_up: bool,
    last_failure: String,
}

impl Default for Names {
    /// Asks the system's resolver.
    fn default() -> Self {
        Self::with(|host| Ok((host, 0).to_socket_addrs()?.map(|address| address.ip()).collect()))
    }
}

impl Names {
    fn with(look_up: impl Fn(&str) -> io::Result<Vec<IpAddr>> + Send + Sync + 'static) -> Self {
        Self { state: Arc::default(), look_up: Arc::new(look_up) }
    }

    /// The addresses of a host. Only the first call for it waits, and its answer is kept even if that call gives up.
    pub async fn resolve(&self, host: &str) -> io::Result<Vec<IpAddr>> {
        self.addresses_when(host, |host| !host.addresses.is_empty() || !host.is_being_looked_up).await
    }

    /// The addresses of a host that has no handshake to show a stale one. This waits for a look-up to end, which it
    /// shares with all other calls.
    pub async fn resolve_afresh(&self, host: &str) -> io::Result<Vec<IpAddr>> {
        self.addresses_when(host, |host| !host.is_being_looked_up).await
    }

    async fn addresses_when(&self, host: &str, has_answer: fn(&Host) -> bool) -> io::Result<Vec<IpAddr>> {
        let mut host = self.refresh(host);
        let host = host.wait_for(has_answer).await.map_err(io::Error::other)?;
        if host.addresses.is_empty() {
            return Err(io::Error::other(host.last_failure.clone()));
        }
        Ok(host.addresses.clone())
    }

    /// Looks up a host that is new, so that its address is known if the name server falls silent before it is needed.
    pub(super) fn prefetch(&self, host: &str) {
        if !self.state.lock().hosts.contains_key(host) {
            self.refresh(host);
        }
    }

    fn refresh(&self, name: &str) -> watch::Receiver<Host> {
        let mut state = self.state.lock();
        let host = state.hosts.entry(name.to_owned()).or_default().clone();
        let start = |host: &mut Host| !std::mem::replace(&mut host.is_being_looked_up, true);
        if host.send_if_modified(start) {
            state.queue.push_back(name.to_owned());
        }
        if state.threads < THREADS_MAX && !state.queue.is_empty() {
            let (names, thread) = (self.clone(), std::thread::Builder::new().name("names".into()));
            // If there is no thread to be had, the next call tries again.
            state.threads += usize::from(thread.stack_size(STACK_BYTES).spawn(move || names.work()).is_ok());
        }
        host.subscribe()
    }

    fn work(&self) {
        while let Some((name, host)) = self.next_or_end_thread() {
            let found = (self.look_up)(&name);
            host.send_modify(|host| {
                host.is_being_looked_up = false;
                match found {
                    Ok(addresses) if addresses.is_empty() => {
                        host.last_failure = format!("{name} has no address")
                    }
                    Ok(addresses) => host.addresses = addresses,
                    Err(error) => host.last_failure = format!("{name}: {error}"),
                }
            });
        }
    }

    fn next_or_end_thread(&self) -> Option<(String, watch::Sender<Host>)> {
        let mut state = self.state.lock();
        let Some(name) = state.queue.pop_front() else {
            state.threads -= 1;
            return None;
        };
        let host = state.hosts[&name].clone();
        Some((name, host))
    }
}

/// Whether this name or address stands for this machine alone. It asks no name server.
pub fn is_loopback(host: &str) -> bool {
    host == "localhost"
        || host.trim_matches(['[', ']']).parse().is_ok_and(|address: IpAddr| address.is_loopback())
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::time::Duration;

    use futures::FutureExt;

    use super::*;

    const OLD: IpAddr = IpAddr::V4(std::net::Ipv4Addr::new(127, 0, 0, 1));
    const NEW: IpAddr = IpAddr::V4(std::net::Ipv4Addr::new(127, 0, 0, 2));

    /// Each look-up waits for an answer from the channel.
    fn name_server() -> (Names, mpsc::SyncSender<io::Result<Vec<IpAddr>>>) {
        let (server, answers) = mpsc::sync_channel(0);
        let answers = Mutex::new(answers);
        (Names::with(move |_| answers.lock().recv().map_err(io::Error::other)?), server)
    }

    #[tokio::test]
    async fn an_answer_that_comes_too_late_for_one_dial_serves_the_next() {
        let (names, server) = name_server();
        for _ in 0..100 {
            assert!(names.resolve("peer").now_or_never().is_none());
        }
        server.send(Ok(vec![OLD])).unwrap();
        assert_eq!(names.resolve("peer").await.unwrap(), [OLD]);
    }

    #[tokio::test]
    async fn a_known_address_is_used_while_the_name_server_is_silent_or_fails_and_follows_a_move() {
        let (names, server) = name_server();
        names.prefetch("peer");
        server.send(Ok(vec![OLD])).unwrap();
        for mut answer in [Err(io::Error::other("timed out")), Ok(vec![NEW])] {
            // The server takes an answer only while a look-up waits for it.
            loop {
                assert_eq!(names.resolve("peer").await.unwrap(), [OLD]);
                match server.try_send(answer) {
                    Err(mpsc::TrySendError::Full(unsent)) => answer = unsent,
                    sent => break sent.unwrap(),
                }
            }
        }
        while names.resolve("peer").await.unwrap() != [NEW] {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    }
}
