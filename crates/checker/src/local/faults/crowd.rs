//! Overload from many clients. A node tells clients apart by their addresses, so these faults need a run without a token.

use std::net::{Ipv4Addr, SocketAddr};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::runtime::Runtime;

use super::{Blow, HOLD, Nemesis};
use crate::history::{Due, Failure, Promise};
use crate::lane::Lane;
use crate::local::cluster::Node;
use crate::question::Question;
use crate::record::client::Endpoint;

/// Clear of the nodes' addresses.
const FIRST_ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 128, 0, 1);
const CLIENTS: u32 = 300;
const CLIENTS_BESIDE_FLOOD: u32 = 30;
const THEIR_REST: Duration = Duration::from_millis(500);
/// Far fewer than the hogs' spills would take if each kept its file open.
const SCARCE_FILES: u64 = 512;

/// One connection that asks the same question again and again.
struct Asker {
    client: u32,
    question: Question,
    rest: Duration,
}

impl Nemesis<'_> {
    /// Hundreds of clients ask without a pause. Then one does so on as many connections, beside a few modest ones.
    pub(super) fn crowd(&self, blow: &Blow) -> Result<()> {
        ensure!(
            self.clients.options.token().is_none(),
            "the run has no token, which would make one client of all"
        );
        let eager = |client, number: u32| {
            let question = if number.is_multiple_of(5) {
                Question::Point(number.into())
            } else {
                Question::Fan(Lane::BASE)
            };
            Asker { client, question, rest: Duration::from_millis(20) }
        };
        let modest = |client| Asker { client, question: Question::Point(client.into()), rest: THEIR_REST };
        let says = |failures: &[(u32, Failure)], words: &str| {
            failures
                .iter()
                .any(|(_, it)| matches!(it, Failure::Status { code: 429, body } if body.contains(words)))
        };
        self.window(blow, Due::Nothing, || {
            let failures = self.keep_asking(&blow.all, (0..CLIENTS).map(|number| eager(number, number)))?;
            self.recorder.observe(Promise::Evidence, "the crowd was refused", says(&failures, "for a core"));
            let other = failures.iter().find(|(_, it)| !matches!(it, Failure::Status { code: 429, .. }));
            let what = format!("overload gives no failure but a 429: {other:?}");
            self.recorder.observe(Promise::ExplicitFailure, what, other.is_none());
            Ok(())
        })?;
        sleep(HOLD);
        self.window(blow, Due::Nothing, || {
            let flood = (0..CLIENTS).map(|number| eager(0, number));
            let failures =
                self.keep_asking(&blow.all, (1..=CLIENTS_BESIDE_FLOOD).map(modest).chain(flood))?;
            self.recorder.observe(Promise::Evidence, "the flood was refused", says(&failures, "overloaded"));
            let other = failures.iter().find(|(client, _)| *client != 0);
            let what = format!("a flood costs other clients no error: {other:?}");
            self.recorder.observe(Promise::Available, what, other.is_none());
            Ok(())
        })
    }

    /// The hogs, while each node may open only a few files. None may run out of them.
    pub(super) fn scarce_files(&mut self, blow: &Blow) -> Result<()> {
        let maximum = getrlimit(Resource::Nofile).maximum;
        let limit_all = |current| {
            blow.all.iter().try_for_each(|node| {
                let pid = node.pid.and_then(|pid| Pid::from_raw(pid as i32)).context("every node runs")?;
                anyhow::Ok(_ = prlimit(Some(pid), Resource::Nofile, Rlimit { current, maximum })?)
            })
        };
        limit_all(Some(SCARCE_FILES))?;
        self.hogs(blow)?;
        for node in &blow.all {
            let log = std::fs::read_to_string(self.cluster.log_of(node))?;
            let what = format!("node {} never runs out of open files", node.id);
            self.recorder.observe(Promise::Available, what, !log.contains("Too many open files"));
        }
        limit_all(maximum)
    }

    /// Gives every failure, with its client.
    fn keep_asking(
        &self,
        nodes: &[Node],
        askers: impl Iterator<Item = Asker>,
    ) -> Result<Vec<(u32, Failure)>> {
        super::flood::raise_open_files_limit()?;
        let (relays, clients, end) = (Runtime::new()?, self.clients, Instant::now() + 2 * HOLD);
        thread::scope(|scope| {
            let mut threads = Vec::new();
            for (Asker { client, question, rest }, node) in askers.zip(nodes.iter().cycle()) {
                let to = relay(&relays, Ipv4Addr::from_bits(FIRST_ADDRESS.to_bits() + client), node)?;
                threads.push(scope.spawn(move || {
                    let (reader, mut failures) = (clients.client(), Vec::new());
                    while Instant::now() < end {
                        failures.extend(
                            reader.read(&to, question, false, 15 * HOLD).err().map(|it| (client, it)),
                        );
                        sleep(rest);
                    }
                    failures
                }));
            }
            Ok(threads.into_iter().flat_map(|thread| thread.join().expect("clients do not panic")).collect())
        })
    }
}

/// An endpoint whose connections reach `node` from the address `from`, until the runtime is dropped.
fn relay(runtime: &Runtime, from: Ipv4Addr, node: &Node) -> Result<Endpoint> {
    async fn pass_on(mut near: TcpStream, from: Ipv4Addr, to: SocketAddr) -> std::io::Result<()> {
        let socket = TcpSocket::new_v4()?;
        socket.bind((from, 0).into())?;
        let mut far = socket.connect(to).await?;
        near.set_nodelay(true).and(far.set_nodelay(true))?;
        copy_bidirectional(&mut near, &mut far).await.map(drop)
    }
    let (listener, to) = (runtime.block_on(TcpListener::bind("127.0.0.1:0"))?, node.http_address()?);
    let url = format!("http://{}", listener.local_addr()?);
    let tasks = runtime.handle().clone();
    runtime.spawn(async move {
        while let Ok((near, _)) = listener.accept().await {
            tasks.spawn(pass_on(near, from, to));
        }
    });
    Ok(Endpoint { node: node.id, url })
}
