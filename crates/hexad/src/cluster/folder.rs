//! A cluster's folder on one machine:
//!
//! ```text
//! cluster.toml    its settings
//! host            which of the file's machines this is; missing if it is all of them
//! unfounded       there from the making of this folder until its nodes have founded their cluster
//! node-3/         a node's data and nothing else, so it can be wiped or swapped for a copy
//! logs/3.log
//! run/3.pid
//! ```
//!
//! A process id proves nothing: it may be a zombie's, or have been used again since a reboot. So each node
//! inherits a lock on its pid file, which the kernel releases however the node ends.

use std::fs::{self, File, TryLockError};
use std::io::Write;
use std::os::unix::fs::DirBuilderExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};

use anyhow::{Context, Result, ensure};
use hexad_model::{Epoch, NodeId};
use hexad_node::Identity;
use hexad_runtime::Disk;
use rustix::process::Pid;

use crate::config::Config;

const LOG_LINES_SHOWN: usize = 5;
const UNFOUNDED_FILE: &str = "unfounded";

pub struct Folder(PathBuf);

impl Folder {
    pub fn new(path: &Path) -> Result<Self> {
        Ok(Self(std::path::absolute(path)?))
    }

    /// Only a file that is known to be missing makes the folder new. Any other failure is left for reading it.
    pub fn has_cluster(&self) -> bool {
        self.config_path().try_exists().unwrap_or(true)
    }

    pub fn config(&self) -> Result<Config> {
        ensure!(
            self.has_cluster(),
            "there is no cluster in {}; `hexad cluster up` makes one",
            self.0.display()
        );
        Config::read(&self.config_path())
    }

    /// Which of the file's machines this is, or `None` if it is all of them.
    pub fn host(&self) -> Result<Option<String>> {
        let path = self.0.join("host");
        match fs::read_to_string(&path) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(None),
            host => host.map(Some).with_context(|| format!("cannot read {}", path.display())),
        }
    }

    pub fn save(&self, config: &Config, host: Option<&str>) -> Result<()> {
        if let Some(host) = host {
            self.replace("host", host)?;
        }
        self.replace("cluster.toml", &toml::to_string(config)?)
    }

    /// Lets the nodes found a cluster by themselves. They take the permission away when they have.
    pub fn allow_founding(&self) -> Result<()> {
        self.replace(UNFOUNDED_FILE, "")
    }

    /// Whether the nodes have yet to found their cluster.
    pub fn may_found(&self) -> bool {
        self.0.join(UNFOUNDED_FILE).exists()
    }

    /// Whether anything is in the node's folder. One that cannot be read is left for its node to complain of.
    pub fn has_data(&self, id: NodeId) -> bool {
        match fs::read_dir(self.data_dir(id)) {
            Ok(entries) => entries.flatten().any(|entry| entry.file_name() != "lost+found"),
            Err(error) => error.kind() != std::io::ErrorKind::NotFound,
        }
    }

    /// The epoch of the node's folder, if it has one that can be read.
    pub fn epoch(&self, id: NodeId) -> Option<Epoch> {
        let disk = self.has_data(id).then(|| Disk::new(self.data_dir(id)))?.ok()?;
        Some(Identity::read(&disk).ok()??.epoch)
    }

    /// Durably, because the cluster's name is in there, and its nodes' folders are no use without it.
    fn replace(&self, name: &str, text: &str) -> Result<()> {
        if fs::read_to_string(self.0.join(name)).is_ok_and(|old| old == text) {
            return Ok(());
        }
        let mut file = tempfile::NamedTempFile::new_in(&self.0)?;
        file.write_all(text.as_bytes())?;
        file.persist(self.0.join(name))?.sync_all()?;
        Ok(File::open(&self.0)?.sync_all()?)
    }

    /// Keeps two launchers from starting the same node. It makes the folder if that is missing.
    pub fn lock(&self) -> Result<File> {
        for name in ["run", "logs"] {
            // The logs quote slow queries and updates.
            fs::DirBuilder::new()
                .recursive(true)
                .mode(0o700)
                .create(self.0.join(name))
                .with_context(|| format!("cannot make {}", self.0.display()))?;
        }
        let lock = File::create(self.0.join("run/launcher.lock"))?;
        lock.lock()?;
        Ok(lock)
    }

    pub fn data_dir(&self, id: NodeId) -> PathBuf {
        self.0.join(format!("node-{id}"))
    }

    /// The node's process, if it runs.
    pub fn pid(&self, id: NodeId) -> Option<Pid> {
        let file = File::open(self.pid_path(id)).ok()?;
        let Err(TryLockError::WouldBlock) = file.try_lock_shared() else { return None };
        Pid::from_raw(std::io::read_to_string(file).ok()?.trim().parse().ok()?)
    }

    /// The node outlives us, and Ctrl-C in our terminal does not reach it. It keeps our CPU affinity.
    pub fn start(&self, id: NodeId, owner: Option<i32>) -> Result<Child> {
        let mut pid_file = File::create(self.pid_path(id))?;
        pid_file.lock()?;
        let log = File::options().create(true).append(true).open(self.log_path(id))?;
        let child = Command::new(std::env::current_exe()?)
            .args(["node", "--id", &id.to_string(), "--config"])
            .arg(self.config_path())
            .arg("--dir")
            .arg(self.data_dir(id))
            .arg("--found-if-exists")
            .arg(self.0.join(UNFOUNDED_FILE))
            .args(owner.map(|pid| format!("--owner={pid}")))
            .stdin(pid_file.try_clone()?)
            .stdout(log.try_clone()?)
            .stderr(log)
            .process_group(0)
            .spawn()
            .with_context(|| format!("cannot start node {id}; is `ulimit -u` or the memory exhausted?"))?;
        pid_file.write_all(format!("{}\n", child.id()).as_bytes())?;
        Ok(child)
    }

    pub fn last_words(&self, id: NodeId) -> String {
        let log = fs::read_to_string(self.log_path(id)).unwrap_or_default();
        let lines: Vec<&str> = log.lines().collect();
        let last = &lines[lines.len().saturating_sub(LOG_LINES_SHOWN)..];
        format!("{} ends:\n  {}", self.log_path(id).display(), last.join("\n  "))
    }

    fn config_path(&self) -> PathBuf {
        self.0.join("cluster.toml")
    }

    fn pid_path(&self, id: NodeId) -> PathBuf {
        self.0.join(format!("run/{id}.pid"))
    }

    fn log_path(&self, id: NodeId) -> PathBuf {
        self.0.join(format!("logs/{id}.log"))
    }
}
