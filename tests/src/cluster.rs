//! A local cluster that ends with its value, even if the test panics; and with the test's process, even if
//! that is killed.

use std::ffi::OsString;
use std::net::{TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::process::Output;

use rustix::process::{Pid, Resource, Rlimit, Signal, getrlimit, kill_process, setrlimit};
use serde::Deserialize;
use tempfile::TempDir;

use crate::{Reply, Request, hexad, wait_until};

/// From 1.
pub type NodeId = u32;

/// Below the ports that Linux gives to outgoing connections.
const PORTS: std::ops::Range<u16> = 20_000..30_000;
const RESERVING_HOST: &str = "127.255.255.254";
const LOG_LINES_SHOWN: usize = 15;
const MEMORY_FOLDER: &str = "/dev/shm";
/// In a container it may have only 64 MB, which a node takes for a full disk.
const MEMORY_FOLDER_BYTES_MIN: u64 = 4 << 30;

#[derive(Debug, Clone, Deserialize)]
pub struct NodeStatus {
    pub id: NodeId,
    pub zone: String,
    pub pid: Option<i32>,
    pub address: String,
    pub http: String,
    pub data_dir: PathBuf,
    pub voter: bool,
    pub leader: bool,
    pub state: String,
}

/// A port that no other test takes, even while the nodes on it are down: it is held on an address that no
/// node uses.
pub struct Port {
    pub number: u16,
    _held: TcpListener,
}

impl Port {
    pub fn reserve() -> Self {
        // Tests that run side by side hold more sockets than the usual soft limit of 1,024.
        let limit = getrlimit(Resource::Nofile);
        let _ = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });
        let start = std::process::id() as usize * 31 % PORTS.len();
        let free = PORTS.cycle().skip(start).take(PORTS.len()).find_map(|number| {
            let held = TcpListener::bind((RESERVING_HOST, number)).ok()?;
            // Listening is no way to find out whether it is free: a process that another test is just starting
            // would inherit that socket, and keep the port from our nodes until it has executed its program.
            TcpStream::connect(("127.0.0.1", number)).is_err().then_some(Self { number, _held: held })
        });
        free.expect("a free port")
    }

    /// Waits until no other test has this one. Several may be ahead in the queue, and each has its own limits.
    pub fn wait_for(number: u16) -> Self {
        loop {
            match TcpListener::bind((RESERVING_HOST, number)) {
                Ok(held) => return Self { number, _held: held },
                Err(error) => assert_eq!(error.kind(), std::io::ErrorKind::AddrInUse),
            }
            std::thread::sleep(std::time::Duration::from_millis(50));
        }
    }
}

pub struct Builder {
    nodes: usize,
    memory: String,
    flags: Vec<String>,
    env: Vec<(String, OsString)>,
    parent: PathBuf,
}

/// The hash of a first token, and the token.
pub fn first_token() -> (String, String) {
    let output = hexad().args(["token", "first"]).output().unwrap();
    let hash = String::from_utf8(output.stderr).unwrap().split('"').nth(1).unwrap().to_owned();
    (hash, String::from_utf8(output.stdout).unwrap().trim().to_owned())
}

impl Builder {
    /// Also gives the first administrator's token.
    pub fn asking_for_tokens(self) -> (Self, String) {
        let (hash, token) = first_token();
        (self.set("http.admin_token_sha256", &format!("'{hash}'")), token)
    }

    pub fn nodes(self, nodes: usize) -> Self {
        Self { nodes, ..self }
    }

    pub fn memory(self, size: &str) -> Self {
        Self { memory: size.into(), ..self }
    }

    /// A setting, as for `--set`: `shards`, `hub_entries_min`, `http.slow_query` …
    pub fn set(self, key: &str, value: &str) -> Self {
        self.flag(&format!("--set={key}={value}"))
    }

    /// Any flag of `hexad cluster up`.
    pub fn flag(mut self, flag: &str) -> Self {
        self.flags.push(flag.into());
        self
    }

    /// An environment variable for the nodes.
    pub fn env(mut self, name: &str, value: impl Into<OsString>) -> Self {
        self.env.push((name.into(), value.into()));
        self
    }

    /// Keeps the nodes' files in memory, if the machine has the room. It is for tests that are not about disks, and whose
    /// settings leave a write only seconds: a disk that others use too may take as long over its syncs.
    pub fn with_files_in_memory(self) -> Self {
        let free_bytes = rustix::fs::statvfs(MEMORY_FOLDER).map_or(0, |it| it.f_bavail * it.f_frsize);
        if free_bytes < MEMORY_FOLDER_BYTES_MIN {
            self
        } else {
            Self { parent: MEMORY_FOLDER.into(), ..self }
        }
    }

    /// `{port}` in a setting or a flag stands for the cluster's port.
    pub fn start(self) -> Cluster {
        let mut cluster = Cluster {
            dir: tempfile::tempdir_in(&self.parent).unwrap(),
            port: Port::reserve(),
            env: self.env,
            token: None,
            nodes: Vec::new(),
        };
        let size = [format!("--nodes={}", self.nodes), format!("--memory={}", self.memory)];
        let port = cluster.port.number.to_string();
        let flags: Vec<_> = self.flags.iter().map(|flag| flag.replace("{port}", &port)).collect();
        let flags = [&size[..], &[format!("--port={port}")], &flags].concat();
        cluster.up_with(&flags.iter().map(String::as_str).collect::<Vec<_>>());
        cluster.nodes = cluster.status();
        cluster
    }
}

pub struct Cluster {
    dir: TempDir,
    port: Port,
    env: Vec<(String, OsString)>,
    /// Sent with every request and command.
    pub token: Option<String>,
    /// As they were at the start, for what does not change.
    nodes: Vec<NodeStatus>,
}

impl Cluster {
    /// Three nodes in three zones, unless told otherwise.
    pub fn builder() -> Builder {
        Builder {
            nodes: 3,
            memory: "256MiB".into(),
            flags: Vec::new(),
            env: Vec::new(),
            parent: std::env::temp_dir(),
        }
    }

    pub fn start(nodes: usize) -> Self {
        Self::builder().nodes(nodes).start()
    }

    /// The cluster whose folder is `dir`. Its nodes are down until [`Cluster::up`].
    pub fn stopped_in(dir: TempDir, port: Port, token: Option<String>) -> Self {
        let mut cluster = Self { dir, port, env: Vec::new(), token, nodes: Vec::new() };
        cluster.nodes = cluster.status();
        cluster
    }

    fn node(&self, id: NodeId) -> &NodeStatus {
        self.nodes.iter().find(|node| node.id == id).unwrap_or_else(|| panic!("there is no node {id}"))
    }

    pub fn dir(&self) -> &Path {
        self.dir.path()
    }

    pub fn ids(&self) -> Vec<NodeId> {
        self.nodes.iter().map(|node| node.id).collect()
    }

    pub fn url(&self, id: NodeId) -> &str {
        &self.node(id).http
    }

    pub fn data_dir(&self, id: NodeId) -> &Path {
        &self.node(id).data_dir
    }

    pub fn log(&self, id: NodeId) -> String {
        std::fs::read_to_string(self.dir().join(format!("logs/{id}.log"))).unwrap_or_default()
    }

    pub fn request(&self, id: NodeId, method: &str, path: &str) -> Request {
        let request = Request::new(method, format!("{}{path}", self.url(id)));
        match &self.token {
            Some(token) => request.header("Authorization", &format!("Bearer {token}")),
            None => request,
        }
    }

    pub fn query_request(&self, id: NodeId, text: &str) -> Request {
        self.request(id, "POST", "/sparql").body("application/sparql-query", text)
    }

    pub fn update_request(&self, id: NodeId, text: &str) -> Request {
        self.request(id, "POST", "/sparql").body("application/sparql-update", text)
    }

    /// Rows come as TSV (see [`Reply::rows`]), and triples as N-Triples.
    pub fn tsv_request(&self, id: NodeId, text: &str) -> Request {
        self.query_request(id, text).header("Accept", "text/tab-separated-values, application/n-triples")
    }

    pub fn query(&self, id: NodeId, text: &str) -> Reply {
        self.tsv_request(id, text).send()
    }

    /// The rows of a query that must succeed.
    #[track_caller]
    pub fn select(&self, id: NodeId, text: &str) -> Vec<Vec<String>> {
        self.query(id, text).ok().rows()
    }

    pub fn update(&self, id: NodeId, text: &str) -> Reply {
        self.update_request(id, text).send()
    }

    /// The first node's newest commit as a position in the log, which is how loaders and statuses name it.
    pub fn latest_position(&self) -> u64 {
        let view = self.request(1, "GET", "/admin/cluster").send().ok().json();
        view["nodes"][0]["report"]["status"]["commit"].as_u64().unwrap()
    }

    /// A metric's value, summed over its labels.
    pub fn metric(&self, id: NodeId, name: &str) -> f64 {
        let page = self.request(id, "GET", "/metrics").send().ok().text();
        assert!(page.contains(&format!("# TYPE {name} ")), "there is no metric {name}");
        let samples = page.lines().filter(|line| line.split(['{', ' ']).next() == Some(name));
        samples.map(|line| line.rsplit(' ').next().unwrap().parse::<f64>().unwrap()).sum()
    }

    /// Runs a command, with the first node as its default endpoint.
    pub fn hexad(&self, args: &[&str]) -> Output {
        let token = self.token.iter().map(|token| ("HEXAD_TOKEN", token));
        hexad().args(args).env("HEXAD_ENDPOINT", self.url(1)).envs(token).output().unwrap()
    }

    pub fn status(&self) -> Vec<NodeStatus> {
        let mut status: serde_json::Value =
            serde_json::from_slice(&self.manage("status", &["--json"])).unwrap();
        serde_json::from_value(status["nodes"].take()).unwrap()
    }

    /// Waits for there to be one.
    pub fn leader(&self) -> NodeId {
        let mut leader = None;
        wait_until("there is a leader", || {
            leader = self.status().iter().find(|node| node.leader).map(|node| node.id);
            leader.is_some()
        });
        leader.unwrap()
    }

    /// Until every node that runs is ready.
    pub fn wait_ready(&self) {
        let is_settled = |node: &NodeStatus| node.state == "ready" || node.state == "down";
        wait_until("the nodes are ready", || self.status().iter().all(is_settled));
    }

    /// Starts the nodes that are down, and waits until all are ready.
    pub fn up(&self) {
        self.up_with(&[]);
    }

    pub fn grow_to(&mut self, nodes: usize) {
        self.up_with(&[&format!("--nodes={nodes}")]);
        self.nodes = self.status();
    }

    pub fn down(&self) {
        self.manage("down", &[]);
    }

    /// Starts a node that is down, without waiting for it to catch up.
    pub fn restart(&self, id: NodeId) {
        self.up_with(&[&format!("--only={id}")]);
    }

    pub fn kill(&self, id: NodeId) {
        self.end(&[id], Signal::KILL);
    }

    /// All at the same moment.
    pub fn kill_all(&self, ids: &[NodeId]) {
        self.end(ids, Signal::KILL);
    }

    /// Sends SIGTERM, and waits for the node to drain and exit.
    pub fn terminate(&self, id: NodeId) {
        self.end(&[id], Signal::TERM);
    }

    /// Returns once every thread has stopped, which on busy cores is well after the signal.
    pub fn pause(&self, id: NodeId) {
        self.signal(id, Signal::STOP);
        let threads = format!("/proc/{}/task", self.pid(id).unwrap());
        let runs = |status: String| !status.contains("State:\tT");
        wait_until("the node has stopped", || {
            let statuses = std::fs::read_dir(&threads).unwrap().flatten().map(|it| it.path().join("status"));
            !statuses.flat_map(std::fs::read_to_string).any(runs)
        });
    }

    pub fn resume(&self, id: NodeId) {
        self.signal(id, Signal::CONT);
    }

    /// Read from its pid file and the lock on that, because `status` takes a second while a node is paused.
    pub fn pid(&self, id: NodeId) -> Option<i32> {
        let file = std::fs::File::open(self.dir().join(format!("run/{id}.pid"))).ok()?;
        file.try_lock_shared().err()?;
        std::io::read_to_string(file).ok()?.trim().parse().ok()
    }

    /// The most that the node's process has held, as the kernel counts it. That includes its code.
    pub fn peak_mib(&self, id: NodeId) -> u64 {
        self.status_mib(id, "VmHWM:")
    }

    /// Without the code, of which the kernel maps up to 20 MiB more or less, by how it has cached the file.
    pub fn peak_data_mib(&self, id: NodeId) -> u64 {
        self.peak_mib(id) - self.status_mib(id, "RssFile:")
    }

    /// What the node's process has used since it started.
    pub fn cpu_time(&self, id: NodeId) -> std::time::Duration {
        const TICK: std::time::Duration = std::time::Duration::from_millis(10);
        let stat = std::fs::read_to_string(format!("/proc/{}/stat", self.pid(id).unwrap())).unwrap();
        let fields = stat.rsplit_once(')').unwrap().1.split_whitespace();
        TICK * fields.skip(11).take(2).map(|ticks| ticks.parse::<u32>().unwrap()).sum::<u32>()
    }

    fn status_mib(&self, id: NodeId, field: &str) -> u64 {
        let status = std::fs::read_to_string(format!("/proc/{}/status", self.pid(id).unwrap())).unwrap();
        let kib = status.lines().find_map(|line| line.strip_prefix(field)?.trim().strip_suffix(" kB"));
        kib.unwrap().parse::<u64>().unwrap() >> 10
    }

    /// What the budget bounds, as it is now: `RssAnon` and `RssShmem`.
    pub fn resident_mib(&self, id: NodeId) -> u64 {
        let status = std::fs::read_to_string(format!("/proc/{}/status", self.pid(id).unwrap())).unwrap();
        let lines = status.lines().filter(|line| line.starts_with("RssAnon") || line.starts_with("RssShmem"));
        lines.map(|line| line.split_whitespace().nth(1).unwrap().parse::<u64>().unwrap()).sum::<u64>() >> 10
    }

    fn signal(&self, id: NodeId, signal: Signal) {
        let pid = self.pid(id).and_then(Pid::from_raw).unwrap_or_else(|| panic!("node {id} is not running"));
        kill_process(pid, signal).unwrap();
    }

    fn end(&self, ids: &[NodeId], signal: Signal) {
        ids.iter().for_each(|&id| self.signal(id, signal));
        wait_until("the nodes have exited", || ids.iter().all(|&id| self.pid(id).is_none()));
    }

    pub fn up_with(&self, flags: &[&str]) {
        self.manage("up", &[flags, &[&format!("--owner={}", std::process::id()), "--wait=120"]].concat());
    }

    fn manage(&self, verb: &str, flags: &[&str]) -> Vec<u8> {
        let output = hexad()
            .envs(self.env.clone())
            .args(["cluster", verb, "--dir"])
            .arg(self.dir())
            .args(flags)
            .output()
            .unwrap();
        assert!(output.status.success(), "cluster {verb}: {}", String::from_utf8_lossy(&output.stderr));
        output.stdout
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if std::thread::panicking() {
            for id in self.ids() {
                let log = self.log(id);
                let last: Vec<&str> = log.lines().rev().take(LOG_LINES_SHOWN).collect();
                last.iter().rev().for_each(|line| eprintln!("node {id}: {line}"));
            }
        }
        let _ = hexad().args(["cluster", "down", "--dir"]).arg(self.dir()).output();
    }
}
