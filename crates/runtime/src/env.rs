//! The bundle of seams that one node runs on.

use std::path::{Path, PathBuf};

use hexad_model::{NodeId, Result};

use crate::{Disk, Memory, Network, PeerTls, Random, Tasks};

#[derive(Clone)]
pub struct Env {
    pub node: NodeId,
    pub net: Network,
    pub disk: Disk,
    pub memory: Memory,
    pub tasks: Tasks,
    pub random: Random,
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
        let tasks = Tasks::new();
        Ok(Self {
            node: config.node,
            disk: Disk::exclusive(&config.folder)?,
            net: Network::listen(&config, &tasks).await?,
            memory: Memory::new(config.memory_bytes),
            tasks,
            random: Random::from_entropy(),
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
            tasks,
            random: Random::from_entropy(),
        })
    }

    /// Ends every task and connection, and drops the message handlers with all that they keep alive.
    pub fn shutdown(&self) {
        self.tasks.shutdown();
        self.net.stop_handling();
    }
}
