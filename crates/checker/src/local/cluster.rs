//! A local cluster, driven by `hexad cluster` and by signals.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process};
use serde::Deserialize;

use super::{disk, run};
use crate::history::{NodeId, Promise, Recorder};
use crate::record::client::Endpoint;
use crate::record::{PATIENCE, eventually, memory};

/// What would take minutes or gigabytes to come about does so within a run.
pub const SETTINGS: [&str; 8] = [
    "--set=dead_after=25s",
    "--set=flush_interval=3s",
    "--set=hub_entries_min=2000",
    "--set=load_timeout=15s",
    "--set=log_retained_bytes=2000000",
    "--set=piece_bytes_min=20000",
    "--set=review_interval=1s",
    "--set=scrub_bytes_per_second=10000000",
];

/// The history tells a replacement from the process that it replaces by adding a multiple of this to its number.
const REPLACEMENT_STRIDE: NodeId = 1000;

#[derive(Debug, Clone, Deserialize)]
pub struct Node {
    pub id: NodeId,
    pub zone: String,
    pub pid: Option<u32>,
    pub address: String,
    pub http: String,
    pub data_dir: PathBuf,
    pub voter: bool,
    pub leader: bool,
    pub state: String,
}

impl Node {
    pub fn endpoint(&self) -> Endpoint {
        Endpoint { node: self.id, url: self.http.clone() }
    }

    pub fn http_address(&self) -> Result<std::net::SocketAddr> {
        Ok(self.http.trim_start_matches("http://").trim_end_matches('/').parse()?)
    }

    pub fn http_host(&self) -> &str {
        self.http.trim_start_matches("http://").split(':').next().unwrap_or_default()
    }
}

pub struct Cluster {
    binary: PathBuf,
    dir: PathBuf,
    budget_bytes: u64,
    recorder: Arc<Recorder>,
    /// Counting those that were retired.
    nodes_ever: usize,
    replacements: NodeId,
    living: Arc<Mutex<BTreeMap<NodeId, Process>>>,
}

struct Process {
    pid: u32,
    may_end: bool,
}

impl Cluster {
    pub fn new(binary: &Path, dir: PathBuf, budget_mib: u64, recorder: Arc<Recorder>) -> Self {
        let budget_bytes = budget_mib << 20;
        Self {
            binary: binary.into(),
            dir,
            budget_bytes,
            recorder,
            nodes_ever: 0,
            replacements: 0,
            living: Arc::default(),
        }
    }

    pub fn grow(&mut self, more: usize, flags: &[&str]) -> Result<()> {
        for _ in 0..more {
            self.nodes_ever += 1;
            disk::mount(&self.dir.join(format!("node-{}", self.nodes_ever)))?;
        }
        self.manage("up", &[flags, &[&format!("--nodes={}", self.nodes_ever)]].concat())?;
        self.watch_new_processes()
    }

    pub fn nodes(&self) -> Result<Vec<Node>> {
        let mut status: serde_json::Value = serde_json::from_str(&self.manage("status", &["--json"])?)?;
        Ok(serde_json::from_value(status["nodes"].take())?)
    }

    /// Each shard's name and holders.
    pub fn shards(&self, ask: &Node) -> Result<Vec<(String, Vec<NodeId>)>> {
        let listing = self.list_shards(ask)?;
        let shard = |line: &str| {
            let (name, holders) = line.split_once(" on nodes ")?;
            Some((name.into(), serde_json::from_str(holders.split_inclusive(']').next()?).ok()?))
        };
        listing.lines().map(|line| shard(line).with_context(|| format!("reading {line:?}"))).collect()
    }

    /// Until no shard has been split, built or moved for that long.
    pub fn wait_until_shards_rest(&self, ask: &Node, time: Duration) -> Result<()> {
        let (mut last, mut since) = (String::new(), Instant::now());
        let is_at_rest = eventually(PATIENCE, || {
            let listing = self.list_shards(ask).unwrap_or_default();
            let is_busy =
                listing.is_empty() || listing.contains("splitting") || listing.contains("being built");
            if is_busy || listing != last {
                (last, since) = (listing, Instant::now());
            }
            since.elapsed() >= time
        });
        ensure!(is_at_rest, "splits and moves end: {last}");
        Ok(())
    }

    pub fn list_shards(&self, ask: &Node) -> Result<String> {
        run(self.hexad().args(["cluster", "shards", "--endpoint", &ask.http]))
    }

    /// Starts those that are down, without waiting for them to catch up.
    pub fn start(&self, nodes: &[Node]) -> Result<()> {
        self.launch(nodes)?;
        self.watch_new_processes()
    }

    /// As `start`, with the operator's word that the empty folders among them replace disks that are gone.
    pub fn start_replacing_lost_disks(&self, nodes: &[Node]) -> Result<()> {
        self.manage("up", &["--only", &ids(nodes), "--replaces-lost-disk"])?;
        self.watch_new_processes()
    }

    /// As `start`, for nodes that may refuse to run.
    pub fn launch(&self, nodes: &[Node]) -> Result<()> {
        self.manage("up", &["--only", &ids(nodes)]).map(drop)
    }

    /// As `launch`, but without root's right to open any file.
    pub fn launch_subject_to_permissions(&self, nodes: &[Node]) -> Result<()> {
        let dropped = "-dac_override,-dac_read_search";
        let mut command = Command::new("setpriv");
        command.args(["--bounding-set", dropped, "--inh-caps", dropped]).arg(&self.binary);
        run(command.args(["cluster", "up", "--only", &ids(nodes), "--dir"]).arg(&self.dir)).map(drop)
    }

    /// Plans a second process for each of these nodes, as if on a new machine: at other addresses, and on the folder that
    /// `folder_of` names. Each gets a number of its own, by which `kill` and the history know it.
    pub fn replacements(
        &mut self,
        nodes: &[Node],
        folder_of: impl Fn(&Node) -> PathBuf,
    ) -> Result<Vec<Node>> {
        self.replacements += 1;
        let replace = |old: &Node| {
            Ok(Node {
                id: old.id + self.replacements * REPLACEMENT_STRIDE,
                address: elsewhere(&old.address)?,
                http: old.http.replace(old.http_host(), &elsewhere(old.http_host())?),
                data_dir: folder_of(old),
                ..old.clone()
            })
        };
        nodes.iter().map(replace).collect()
    }

    /// Only the replacements are given a cluster file with their addresses.
    pub fn start_replacements(&self, nodes: &[Node], replacements: &[Node]) -> Result<()> {
        let mut settings = std::fs::read_to_string(self.dir.join("cluster.toml"))?;
        for (old, new) in nodes.iter().zip(replacements) {
            for (from, to) in [(&*old.address, &*new.address), (old.http_host(), new.http_host())] {
                settings = settings.replace(&format!("{from:?}"), &format!("{to:?}"));
            }
        }
        let file = self.dir.join("replacements.toml");
        std::fs::write(&file, settings)?;
        for (old, new) in nodes.iter().zip(replacements) {
            let mut child = Command::new(&self.binary)
                .args(["node", "--replaces-lost-disk", &format!("--id={}", old.id), "--config"])
                .args([&file, Path::new("--dir"), &new.data_dir])
                .stderr(std::fs::File::create(self.log_of(new))?)
                .spawn()?;
            self.watch_process(new.id, child.id(), false);
            std::thread::spawn(move || child.wait());
        }
        Ok(())
    }

    pub fn log_of(&self, node: &Node) -> PathBuf {
        self.dir.join(format!("logs/{}.log", node.id))
    }

    pub fn kill(&self, nodes: &[Node]) -> Result<()> {
        self.end(nodes, Signal::KILL)
    }

    pub fn end(&self, nodes: &[Node], signal: Signal) -> Result<()> {
        let pids: Vec<u32> =
            nodes.iter().filter_map(|node| Some(self.living.lock().remove(&node.id)?.pid)).collect();
        pids.iter().for_each(|&pid| send(pid, signal));
        let is_gone = |pid: &u32| !Path::new(&format!("/proc/{pid}")).exists();
        ensure!(eventually(PATIENCE, || pids.iter().all(is_gone)), "nodes end on {signal:?}");
        Ok(())
    }

    /// From now on it is no crash if these end.
    pub fn excuse(&self, nodes: &[Node]) {
        for node in nodes {
            self.living.lock().entry(node.id).and_modify(|process| process.may_end = true);
        }
    }

    pub fn signal(&self, nodes: &[Node], signal: Signal) {
        let living = self.living.lock();
        nodes.iter().filter_map(|node| living.get(&node.id)).for_each(|process| send(process.pid, signal));
    }

    pub fn wait_until_ready(&self) -> Result<Vec<Node>> {
        let mut nodes = Vec::new();
        let is_ready = eventually(PATIENCE, || {
            nodes = self.nodes().unwrap_or_default();
            nodes.iter().any(|node| node.leader) && nodes.iter().all(|node| node.state == "ready")
        });
        let states: Vec<_> = nodes.iter().map(|node| (node.id, &node.state)).collect();
        ensure!(is_ready, "every node becomes ready by itself: {states:?}");
        Ok(nodes)
    }

    pub fn hexad(&self) -> Command {
        let mut command = Command::new("timeout");
        command.arg("--foreground").arg(PATIENCE.as_secs().to_string()).arg(&self.binary);
        command
    }

    pub fn dir(&self) -> &Path {
        &self.dir
    }

    pub fn manage(&self, verb: &str, flags: &[&str]) -> Result<String> {
        run(self.hexad().args(["cluster", verb, "--dir"]).arg(&self.dir).args(flags))
    }

    pub fn watch_new_processes(&self) -> Result<()> {
        self.watch(false)
    }

    /// It is no crash if these end.
    pub fn watch_new_processes_that_may_end(&self) -> Result<()> {
        self.watch(true)
    }

    fn watch(&self, may_end: bool) -> Result<()> {
        for node in self.nodes()? {
            let Some(pid) = node.pid else { continue };
            if self.living.lock().get(&node.id).is_some_and(|process| process.pid == pid) {
                continue;
            }
            self.watch_process(node.id, pid, may_end);
        }
        Ok(())
    }

    fn watch_process(&self, id: NodeId, pid: u32, may_end: bool) {
        self.living.lock().insert(id, Process { pid, may_end });
        let (recorder, living, budget_bytes) =
            (self.recorder.clone(), self.living.clone(), self.budget_bytes);
        std::thread::spawn(move || {
            memory::watch(&recorder, id, pid, budget_bytes);
            if living.lock().get(&id).is_some_and(|process| process.pid == pid && !process.may_end) {
                let what = format!("node {id} still runs at {} us", recorder.now_us());
                recorder.observe(Promise::Memory, what, false);
            }
        });
    }
}

/// As `--only` takes them.
pub fn ids(nodes: &[Node]) -> String {
    nodes.iter().map(|node| node.id.to_string()).collect::<Vec<_>>().join(",")
}

/// Another loopback address, which no local node has.
pub fn elsewhere(address: &str) -> Result<String> {
    let [a, b, c, d] = address.parse::<Ipv4Addr>()?.octets();
    Ok(Ipv4Addr::new(a, b + 64, c, d).to_string())
}

/// A process that has ended by itself is reported by its watcher.
fn send(pid: u32, signal: Signal) {
    if let Some(pid) = Pid::from_raw(pid as i32) {
        kill_process(pid, signal).ok();
    }
}
