//! The bundle of seams that one node runs on.

use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use hexad_model::{Error, NodeId, Result};

use crate::{Cpu, Disk, Memory, Network, PeerTls, Random, Tasks, ThreadPool, WallClock};

/// How often, and how far apart, [`Env::retry_io`] tries.
const IO_TRIES: usize = 10;
const IO_RETRY_GAP: Duration = Duration::from_millis(200);

#[derive(Clone)]
pub struct Env {
    pub node: NodeId,
    pub net: Network,
    pub disk: Disk,
    pub memory: Memory,
    pub cpu: Cpu,
    pub tasks: Tasks,
    pub random: Random,
    pub clock: WallClock,
    /// When this process started, in microseconds since 1970 by a clock that may be wrong.
    pub started_at: u64,
}

#[derive(Debug, Clone)]
pub struct EnvConfig {
    pub node: NodeId,
    /// Peers that name another cluster are refused.
    pub cluster: String,
    /// The `host:port` to listen on for peers. They are dialled from the same host.
    pub listen: String,
    /// Made if it is missing, and locked against other processes.
    pub folder: PathBuf,
    pub memory_bytes: usize,
    /// Without it, whoever can reach `listen` and knows the cluster's name is trusted as a peer.
    pub tls: Option<PeerTls>,
}

impl Env {
    /// A real machine. It listens for peers from now on.
    pub async fn start(config: EnvConfig) -> Result<Self> {
        let tasks = Tasks::with_own_threads()
            .map_err(|error| Error::Invalid(format!("cannot start threads: {error}")))?;
        let memory = Memory::new(config.memory_bytes);
        Ok(Self {
            node: config.node,
            disk: Disk::exclusive(&config.folder)?,
            net: Network::listen(&config, &tasks, &memory).await?,
            memory,
            cpu: Cpu::default(),
            tasks,
            random: Random::from_entropy(),
            clock: WallClock::System,
            started_at: micros_now(),
        })
    }

    /// A real folder and real threads, but no peers: for offline tools and tests. Making one needs no
    /// tokio runtime.
    pub fn offline(node: NodeId, folder: impl AsRef<Path>, memory_bytes: usize) -> Result<Self> {
        let tasks = Tasks::new();
        Ok(Self {
            node,
            disk: Disk::new(folder)?,
            net: Network::offline(node, &tasks),
            memory: Memory::new(memory_bytes),
            cpu: Cpu::default(),
            tasks,
            random: Random::from_entropy(),
            clock: WallClock::System,
            started_at: micros_now(),
        })
    }

    /// Runs blocking work on the disk, and repeats it for two seconds while it fails with an I/O error. It is for
    /// work that has no loop of its own to try it again, such as that of a node's start.
    pub async fn retry_io<T: Send + 'static>(
        &self,
        work: impl Fn(&Disk) -> Result<T> + Clone + Send + 'static,
    ) -> Result<T> {
        let mut tries_left = IO_TRIES;
        loop {
            tries_left -= 1;
            let (work, disk) = (work.clone(), self.disk.clone());
            match self.tasks.blocking(move || work(&disk)).await {
                Err(error @ Error::Disk(_)) if tries_left > 0 => tracing::warn!("{error}; trying again"),
                outcome => return outcome,
            }
            tokio::time::sleep(IO_RETRY_GAP).await;
        }
    }

    /// As [`Env::retry_io`], for reading files that are repaired from elsewhere. If the error lasts, `read` gets one more
    /// try, in which [what is unreadable is damaged](Disk::with_unreadable_as_damage).
    pub async fn read_repairable<T: Send + 'static>(
        &self,
        read: impl Fn(&Disk) -> Result<T> + Clone + Send + 'static,
    ) -> Result<T> {
        match self.retry_io(read.clone()).await {
            Err(lasting @ Error::Disk(_)) => {
                let disk = self.disk.with_unreadable_as_damage();
                let outcome = self.tasks.blocking(move || read(&disk)).await;
                outcome.map_err(|error| if matches!(error, Error::Corrupt(_)) { lasting } else { error })
            }
            outcome => outcome,
        }
    }

    /// Stops the node at once, because going on could harm what it has stored.
    pub fn halt(&self, error: Error) {
        self.tasks.halt(error);
        self.shutdown();
    }

    /// Completes with the reason if the node [halts](Env::halt).
    pub async fn halted(&self) -> Error {
        let mut fatal = self.tasks.watch_fatal();
        let fatal = fatal.wait_for(Option::is_some).await.expect("`self` holds the sender");
        fatal.clone().expect("it was waited for")
    }

    /// The same machine, for a part of the node whose tasks belong on the control threads.
    pub fn for_control_plane(&self) -> Self {
        Self { tasks: self.tasks.in_pool(ThreadPool::Control), ..self.clone() }
    }

    /// Ends every task and connection, and drops the message handlers with all that they keep alive.
    pub fn shutdown(&self) {
        self.tasks.shutdown();
        self.net.stop_handling();
    }
}

fn micros_now() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |time| time.as_micros() as u64)
}
