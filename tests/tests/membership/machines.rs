//! A cluster of several machines, each with one node, a loopback address and a folder of its own.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Output;

use hexad_tests::{NodeId, Port, Reply, Request, hexad, wait_until};
use tempfile::TempDir;

pub struct Machines {
    dir: TempDir,
    port: Port,
    /// Each machine's zone, and the last number of its address.
    pub listed: Vec<(&'static str, u32)>,
    /// Further lines for the `[settings]` of the cluster's file.
    pub settings: &'static str,
}

/// What a command printed: its output if it succeeded, and its complaint if not.
pub fn said(output: Output) -> Result<String, String> {
    let text = |bytes| String::from_utf8(bytes).unwrap();
    if output.status.success() { Ok(text(output.stdout)) } else { Err(text(output.stderr)) }
}

/// Every file under `dir`, with its contents.
pub fn files(dir: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    let read = |path: PathBuf| match path.is_dir() {
        true => files(&path),
        false => BTreeMap::from([(path.clone(), fs::read(path).unwrap())]),
    };
    paths.flat_map(read).collect()
}

impl Machines {
    /// None of them runs yet.
    pub fn new(zones: &[&'static str]) -> Self {
        let listed = zones.iter().copied().zip(1..).collect();
        Self { dir: tempfile::tempdir().unwrap(), port: Port::reserve(), listed, settings: "" }
    }

    /// One machine in each of three zones, founded and ready.
    pub fn founded() -> Self {
        let machines = Self::new(&["a", "b", "c"]);
        machines.start(&[1, 2, 3]);
        machines.init(1).unwrap();
        machines.wait_ready(&[1, 2, 3]);
        machines
    }

    pub fn url(&self, id: NodeId) -> String {
        format!("http://127.0.0.{}:{}", self.listed[id as usize - 1].1, self.port.number)
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    pub fn data_dir(&self, id: NodeId) -> PathBuf {
        self.path(&format!("machine-{id}/node-{id}"))
    }

    pub fn log(&self, id: NodeId) -> String {
        fs::read_to_string(self.path(&format!("machine-{id}/logs/{id}.log"))).unwrap_or_default()
    }

    /// Runs `hexad cluster up` on a machine, with the cluster's file as it is now.
    pub fn up(&self, id: NodeId, flags: &[&str]) -> Result<String, String> {
        let mut file =
            "cluster = 'genes'\nmemory = '256MiB'\n[settings]\nreview_interval = '200ms'\n".to_owned();
        file += self.settings;
        let port = self.port.number;
        for (zone, host) in &self.listed {
            file += &format!("[[machines]]\nzone = '{zone}'\nhost = '127.1.0.{host}'\n");
            file += &format!("http_host = '127.0.0.{host}'\nport = {port}\npeer_port = {port}\n");
        }
        fs::write(self.path("cluster.toml"), file).unwrap();
        let own = [
            format!("--config={}", self.path("cluster.toml").display()),
            format!("--host=127.1.0.{}", self.listed[id as usize - 1].1),
            format!("--owner={}", std::process::id()),
        ];
        let own: Vec<&str> = own.iter().map(String::as_str).collect();
        self.run(id, &[&["cluster", "up"], &own[..], flags].concat())
    }

    /// Runs a command with the machine's folder as its `--dir`.
    pub fn run(&self, id: NodeId, args: &[&str]) -> Result<String, String> {
        said(hexad().args(args).arg("--dir").arg(self.path(&format!("machine-{id}"))).output().unwrap())
    }

    /// Starts these machines' nodes, and waits only until they listen.
    pub fn start(&self, ids: &[NodeId]) {
        for id in ids {
            self.up(*id, &[&format!("--only={id}")]).unwrap();
        }
    }

    pub fn stop(&self, ids: &[NodeId]) {
        for &id in ids {
            self.run(id, &["cluster", "down"]).unwrap();
        }
    }

    pub fn init(&self, id: NodeId) -> Result<String, String> {
        said(hexad().args(["cluster", "init", "--endpoint", &self.url(id)]).output().unwrap())
    }

    /// Recovers the cluster from one machine, which must be stopped, and lets it write alone.
    pub fn recover_from(&self, id: NodeId) {
        let report = self.path("report.json");
        fs::write(&report, self.run(id, &["recover", "--report"]).unwrap()).unwrap();
        self.run(id, &["recover", "--give-up-absent", "--single-copy", report.to_str().unwrap()]).unwrap();
    }

    pub fn get(&self, id: NodeId, path: &str) -> Reply {
        Request::new("GET", self.url(id) + path).send()
    }

    pub fn wait_ready(&self, ids: &[NodeId]) {
        wait_until("the nodes are ready", || ids.iter().all(|&id| self.get(id, "/ready").status == 200));
    }

    pub fn write(&self, id: NodeId, number: usize) -> Reply {
        let update = format!("INSERT DATA {{ <urn:s{number}> <urn:p> {number} }}");
        Request::new("POST", self.url(id) + "/sparql").body("application/sparql-update", update).send()
    }

    pub fn count(&self, id: NodeId) -> usize {
        let request = Request::new("POST", self.url(id) + "/sparql");
        let request = request.body("application/sparql-query", "SELECT (COUNT(*) AS ?n) { ?s ?p ?o }");
        request.header("Accept", "text/tab-separated-values").send().ok().rows()[0][0].parse().unwrap()
    }
}

impl Drop for Machines {
    fn drop(&mut self) {
        for id in 1..=self.listed.len() as NodeId {
            if std::thread::panicking() {
                let log = self.log(id);
                let last: Vec<&str> = log.lines().rev().take(10).collect();
                last.iter().rev().for_each(|line| eprintln!("node {id}: {line}"));
            }
            let _ = self.run(id, &["cluster", "down"]);
        }
    }
}
