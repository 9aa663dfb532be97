//! A cluster's folder on one machine:
//!
//! ```text
//! cluster.toml    its settings
//! peers.key       what its nodes know each other by: see `peer_key`
//! host            which of the file's machines this is; missing if it is all of them
//! unfounded       there from the making of this folder until its nodes have founded their cluster
//! node-3/         a node's data and nothing else, so it can be wiped or swapped for a copy
//! logs/3.log
//! run/3.pid       with run/3.owner, says whether it runs: see `pid_file`
//! run/3.toml      the settings that it was started with
//! ```

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::os::unix::fs::DirBuilderExt;
use std::os::unix::process::CommandExt;
use std::path::{Component, Path, PathBuf};
use std::process::{Child, Command};
use std::sync::mpsc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use hexad_model::{AccessPolicy, Epoch, NodeId};
use hexad_node::Identity;
use hexad_runtime::Disk;
use rustix::process::Pid;

use super::PidFile;
use crate::config::Config;
use crate::peer_key::PeerKey;

const LOG_LINES_SHOWN: usize = 5;
/// A node calls its own disk sick after half of this.
const READ_TIME_MAX: Duration = Duration::from_secs(10);
const LOCK_FILE: &str = "run/launcher.lock";
const UNFOUNDED_FILE: &str = "unfounded";

pub struct Folder(PathBuf);

/// What the launcher needs to know of a node's folder. What cannot be read is left for its node to complain of.
pub struct Contents {
    pub has_data: bool,
    pub epoch: Option<Epoch>,
    /// The latest that the folder knows of.
    pub access_policy: Option<AccessPolicy>,
}

impl Folder {
    pub fn new(path: &Path) -> Result<Self> {
        // A path with `..` would lead through the caller's working folder, which may be gone before the nodes are.
        let mut direct = PathBuf::new();
        for component in std::path::absolute(path)?.components() {
            direct.push(component);
            if component == Component::ParentDir {
                direct = direct.canonicalize().unwrap_or(direct);
            }
        }
        Ok(Self(direct))
    }

    /// Only a file that is known to be missing makes the folder new. Any other failure is left for reading it.
    pub fn has_cluster(&self) -> bool {
        self.config_path().try_exists().unwrap_or(true)
    }

    pub fn require_cluster(&self) -> Result<()> {
        ensure!(
            self.has_cluster(),
            "there is no cluster in {}; `hexad cluster up` makes one",
            self.0.display()
        );
        Ok(())
    }

    pub fn config(&self) -> Result<Config> {
        self.require_cluster()?;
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

    pub fn peer_key(&self) -> Result<PeerKey> {
        PeerKey::beside(&self.config_path())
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
    fn has_data(&self, id: NodeId) -> bool {
        match fs::read_dir(self.data_dir(id)) {
            Ok(entries) => entries.flatten().any(|entry| {
                ["lost+found", hexad_node::AUDIT_FOLDER].iter().all(|&name| entry.file_name() != name)
            }),
            Err(error) => error.kind() != std::io::ErrorKind::NotFound,
        }
    }

    /// Reads the node's folder, on a thread that is left behind if its disk has stalled.
    pub fn contents(&self, id: NodeId) -> Result<Contents> {
        let (folder, (sender, receiver)) = (Self(self.0.clone()), mpsc::channel());
        std::thread::Builder::new()
            .spawn(move || drop(sender.send(folder.read_contents(id))))
            .context("cannot start threads; is `ulimit -u` too low?")?;
        Ok(receiver.recv_timeout(READ_TIME_MAX).unwrap_or_else(|_| {
            eprintln!("warning: the disk of {} does not answer.", self.data_dir(id).display());
            Contents { has_data: true, epoch: None, access_policy: None }
        }))
    }

    fn read_contents(&self, id: NodeId) -> Contents {
        let has_data = self.has_data(id);
        let disk = has_data.then(|| Disk::new(self.data_dir(id)).ok()).flatten();
        let identity = disk.as_ref().and_then(|disk| Identity::read(disk).ok()?);
        let epoch = identity.as_ref().map(|identity| identity.epoch);
        let access_policy = identity.zip(disk).and_then(|(it, disk)| it.saved_access_policy(&disk).ok());
        Contents { has_data, epoch, access_policy }
    }

    /// Durably, because the cluster's name is in there, and its nodes' folders are no use without it.
    fn replace(&self, name: &str, text: &str) -> Result<()> {
        if fs::read_to_string(self.0.join(name)).is_ok_and(|old| old == text) {
            return Ok(());
        }
        crate::durable::persist(crate::durable::draft(&self.0, text)?, &self.0.join(name))
    }

    /// Fails if no launcher has used the folder, and it has a file with a name that the launcher would write to.
    pub fn refuse_foreign_files(&self) -> Result<()> {
        let is_of_node = |path: &PathBuf| {
            path.file_stem().and_then(|stem| stem.to_str()).is_some_and(|stem| stem.parse::<NodeId>().is_ok())
        };
        let listed = ["run", "logs"].into_iter().flat_map(|name| fs::read_dir(self.0.join(name))).flatten();
        let of_nodes = listed.flatten().map(|entry| entry.path()).filter(is_of_node);
        let found = ["host", UNFOUNDED_FILE]
            .map(|name| self.0.join(name))
            .into_iter()
            .chain(of_nodes)
            .find(|it| it.exists());
        // This is asked last, since another launcher may be making those files just now.
        match found.filter(|_| !self.has_cluster() && !self.0.join(LOCK_FILE).exists()) {
            Some(path) => {
                bail!("{} is not hexad's, and would be written to; choose another --dir", path.display())
            }
            None => Ok(()),
        }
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
        let lock = File::create(self.0.join(LOCK_FILE))?;
        lock.lock()?;
        Ok(lock)
    }

    pub fn data_dir(&self, id: NodeId) -> PathBuf {
        self.0.join(format!("node-{id}"))
    }

    /// Every node that a launcher has ever started in this folder.
    pub fn started_nodes(&self) -> Result<BTreeSet<NodeId>> {
        let path = self.0.join("run");
        let entries: Vec<_> = fs::read_dir(&path)
            .and_then(Iterator::collect)
            .with_context(|| format!("cannot list {}", path.display()))?;
        let node_of = |entry: &fs::DirEntry| entry.path().file_stem()?.to_str()?.parse().ok();
        Ok(entries.iter().filter_map(node_of).collect())
    }

    /// Whether the node runs, here or anywhere else that has this folder.
    pub fn is_running(&self, id: NodeId) -> bool {
        PidFile::new(self.pid_path(id)).is_locked()
    }

    /// Whether the node has data here that no process is using, however it may have been started.
    pub fn has_idle_data(&self, id: NodeId) -> bool {
        self.has_data(id) && !self.is_running(id) && Disk::exclusive(self.data_dir(id)).is_ok()
    }

    /// The node's process, if it runs where we can signal it. Without one it may still [run](Self::is_running).
    pub fn pid(&self, id: NodeId) -> Option<Pid> {
        PidFile::new(self.pid_path(id)).pid()
    }

    /// Whether the node, when it was last started, had the settings that `config` gives it.
    pub fn was_started_with(&self, id: NodeId, config: &Config) -> Result<bool> {
        let settings = config.text_for(id)?;
        Ok(fs::read_to_string(self.settings_path(id)).is_ok_and(|old| old == settings))
    }

    /// As [`Self::was_started_with`], whatever the table of `settings` held. Nodes need not agree on that.
    pub fn differs_only_in_tuning(&self, id: NodeId, config: &Config) -> Result<bool> {
        let old = fs::read_to_string(self.settings_path(id)).ok().and_then(|text| toml::from_str(&text).ok());
        let Some(Config { settings, .. }) = old else { return Ok(false) };
        self.was_started_with(id, &Config { settings, ..config.clone() })
    }

    /// The node outlives us, and Ctrl-C in our terminal does not reach it. It keeps our CPU affinity.
    ///
    /// `config` is what the folder's file holds.
    pub fn start(
        &self,
        id: NodeId,
        config: &Config,
        owner: Option<i32>,
        replaces_lost_disk: bool,
    ) -> Result<Child> {
        let pid_file = PidFile::new(self.pid_path(id)).lock()?;
        if !self.was_started_with(id, config)? {
            fs::write(self.settings_path(id), config.text_for(id)?)?;
        }
        let log = File::options().create(true).append(true).open(self.log_path(id))?;
        Command::new(std::env::current_exe()?)
            .args(["node", "--id", &id.to_string(), "--config"])
            .arg(self.config_path())
            .arg("--dir")
            .arg(self.data_dir(id))
            .arg("--found-if-exists")
            .arg(self.0.join(UNFOUNDED_FILE))
            .arg("--pid-file")
            .arg(self.pid_path(id))
            .arg("--rotate-log")
            .arg(self.log_path(id))
            .args(owner.map(|pid| format!("--owner={pid}")))
            .args(replaces_lost_disk.then_some("--replaces-lost-disk"))
            .stdin(pid_file)
            .stdout(log.try_clone()?)
            .stderr(log)
            .process_group(0)
            .spawn()
            .with_context(|| format!("cannot start node {id}; is `ulimit -u` or the memory exhausted?"))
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

    fn settings_path(&self, id: NodeId) -> PathBuf {
        self.0.join(format!("run/{id}.toml"))
    }

    fn log_path(&self, id: NodeId) -> PathBuf {
        self.0.join(format!("logs/{id}.log"))
    }
}

#[test]
fn a_clusters_path_does_not_lead_through_a_folder_that_it_leaves_again() {
    let top = tempfile::tempdir().unwrap();
    std::fs::create_dir(top.path().join("work")).unwrap();
    let folder = Folder::new(&top.path().join("work/../cluster")).unwrap();
    assert_eq!(folder.0, top.path().canonicalize().unwrap().join("cluster"));
}
