//! A run on real machines, with several nodes on each, and one more machine for the clients.
//!
//! Each machine breaks its own nodes by a [`timetable`], so their clocks must agree when they start. Power cuts come
//! from outside, once the single faults are over: cut the power, and run the machine's command again.

mod timetable;

use std::fmt::Write as _;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use rand::prelude::*;
use rustix::process::Signal;

use self::timetable::{Blow, Harm, ZONES, timetable};
use crate::history::{Due, Event, NodeId, Promise, Recorder, Window};
use crate::local::cluster::{Cluster, Node, SETTINGS};
use crate::local::look_for_panics;
use crate::local::network::{self, Cut};
use crate::main_job::MainJob;
use crate::record::client::Endpoint;
use crate::record::{self, Clients, PATIENCE, eventually};

const PORT: u32 = 7878;
const PEER_PORT: u32 = 8878;

#[derive(Debug, Clone, clap::Args)]
pub struct Options {
    #[command(flatten)]
    pub clients: record::Options,
    /// The machines' addresses. They take the three zones in turn
    #[arg(long, value_delimiter = ',', required = true)]
    pub hosts: Vec<String>,
    #[arg(long, default_value_t = 16)]
    pub nodes_each: u32,
    #[arg(long, default_value_t = 256)]
    pub memory_mib: u64,
    /// When the traffic starts, in seconds since 1970. Leave time for the load
    #[arg(long)]
    pub start: u64,
    /// For the histories. It must outlast a power cut
    #[arg(long)]
    pub dir: PathBuf,
    /// For `hexad cluster up`; a setting here replaces the checker's own
    #[arg(last = true)]
    pub flags: Vec<String>,
}

impl Options {
    fn timetable(&self) -> Vec<Blow> {
        timetable(
            self.clients.seed,
            self.hosts.len(),
            self.nodes_each as usize,
            self.clients.main_job.seconds,
        )
    }

    /// From now on, the clock may jump.
    fn start(&self) -> Instant {
        match (UNIX_EPOCH + Duration::from_secs(self.start)).duration_since(SystemTime::now()) {
            Ok(ahead) => Instant::now() + ahead,
            Err(behind) => Instant::now() - behind.duration(),
        }
    }

    fn machine_of(&self, node: NodeId) -> usize {
        ((node - 1) / self.nodes_each) as usize
    }

    fn recorder(&self, name: &str) -> Result<Arc<Recorder>> {
        std::fs::create_dir_all(&self.dir)?;
        Ok(Arc::new(Recorder::create(&self.dir.join(format!("{name}-{}.jsonl", std::process::id())))?))
    }

    fn cluster_file(&self) -> String {
        let mut file = format!("cluster = \"check\"\nmemory = \"{}MiB\"\ninsecure = true\n", self.memory_mib);
        for (host, zone) in self.hosts.iter().zip(('a'..).take(ZONES).cycle()) {
            let nodes = self.nodes_each;
            write!(file, "[[machines]]\nzone = \"{zone}\"\nhost = \"{host}\"\nnodes = {nodes}\n").ok();
        }
        file
    }
}

/// Returns never, unless it fails: the nodes are watched until the machine is turned off.
pub fn host(options: &Options, host: &str, data: &Path) -> Result<()> {
    let machine = options.hosts.iter().position(|other| other == host).context("--host is not in --hosts")?;
    let (start, recorder) = (options.start(), options.recorder(host)?);
    let cluster = Cluster::new(&options.clients.binary, data.into(), options.memory_mib, recorder.clone());
    let file = options.dir.join("cluster.toml");
    std::fs::write(&file, options.cluster_file())?;
    network::heal()?;
    let ids =
        (0..options.nodes_each).map(|index| (machine as u32 * options.nodes_each + index + 1).to_string());
    let only = format!("--only={}", ids.collect::<Vec<_>>().join(","));
    let mut own = vec![format!("--config={}", file.display()), format!("--host={host}"), only];
    own.extend(options.clients.token_setting()?);
    let flags = SETTINGS.into_iter().chain(own.iter().chain(&options.flags).map(String::as_str));
    cluster.manage("up", &flags.collect::<Vec<_>>())?;
    cluster.watch_new_processes()?;

    let mut nodes = cluster.nodes()?;
    nodes.retain(|node| options.machine_of(node.id) == machine);
    for blow in options.timetable().iter().filter(|blow| blow.machines.contains(&machine)) {
        if start + Duration::from_millis(blow.end_ms) > Instant::now() {
            nodes.shuffle(&mut StdRng::seed_from_u64(blow.start_ms));
            sleep_until(start, blow.start_ms);
            eprintln!("{blow:?}");
            let hold = || sleep_until(start, blow.end_ms);
            if let Err(error) = strike(options, &cluster, blow.harm, &nodes[..blow.nodes], hold) {
                recorder.observe(Promise::Repairs, format!("{host}, {blow:?}: {error:#}"), false);
            }
        }
    }
    loop {
        look_for_panics(&recorder, &data.join("logs"));
        sleep(Duration::from_secs(10));
    }
}

fn strike(options: &Options, cluster: &Cluster, harm: Harm, nodes: &[Node], hold: impl Fn()) -> Result<()> {
    let cut = |how| {
        network::cut_machine(PEER_PORT..=PEER_PORT + options.nodes_each - 1, how)?;
        hold();
        network::heal()
    };
    match harm {
        Harm::Cut => cut(Cut::Packets),
        Harm::NoCallsIn => cut(Cut::Calls),
        Harm::Lossy => cut(Cut::Lossy),
        Harm::Pause => {
            cluster.signal(nodes, Signal::STOP);
            hold();
            cluster.signal(nodes, Signal::CONT);
            Ok(())
        }
        Harm::Kill | Harm::StayDead | Harm::Wipe => {
            cluster.kill(nodes)?;
            if harm == Harm::Wipe {
                nodes.iter().try_for_each(|node| std::fs::remove_dir_all(&node.data_dir))?;
            }
            hold();
            if harm == Harm::Wipe { cluster.start_replacing_lost_disks(nodes) } else { cluster.start(nodes) }
        }
    }
}

pub fn record(options: &Options) -> Result<()> {
    let (start, recorder) = (options.start(), options.recorder("clients")?);
    // The machines take turns, as they would behind a load balancer. So the first three are in three zones.
    let places =
        (0..options.nodes_each).flat_map(|index| (0..).zip(&options.hosts).map(move |at| (at, index)));
    let endpoints: Vec<_> = places
        .map(|((machine, host), index): ((u32, _), _)| Endpoint {
            node: machine * options.nodes_each + index + 1,
            url: format!("http://{host}:{}", PORT + index),
        })
        .collect();
    let are_ready = || endpoints.iter().all(is_ready);
    // Founding fails until every machine has started its nodes.
    let mut init = Command::new(&options.clients.binary);
    init.args(["cluster", "init", "--endpoint", &endpoints[0].url]);
    ensure!(eventually(PATIENCE, || init.output().is_ok() && are_ready()), "the cluster starts");

    let clients = Clients::new(&recorder, &options.clients, &options.dir, endpoints.clone());
    let job = MainJob::new(&clients).context("--triples is needed")?;
    let outcome = clients.run(|| {
        job.load(&endpoints[..ZONES])?;
        recorder.observe(Promise::Evidence, "the graph was loaded in time", Instant::now() < start);
        sleep_until(start, 0);
        job.run(|_| {
            for blow in options.timetable().iter().filter(|blow| blow.is_single) {
                // A fault on a cluster that has not got over the last is not a single one.
                sleep_until(start, blow.start_ms - 2000);
                let due = if are_ready() { Due::Service } else { Due::Nothing };
                let [start_us, end_us] =
                    [blow.start_ms, blow.end_ms].map(|ms| recorder.us_at(start + Duration::from_millis(ms)));
                let ids = endpoints.iter().map(|to| to.node);
                let (struck, serving) = ids.partition(|&id| blow.machines.contains(&options.machine_of(id)));
                let fault = format!("{:?} of machines {:?}, owing {due:?}", blow.harm, blow.machines);
                recorder.add(&Event::Window(Window { fault, struck, serving, start_us, end_us, due }));
            }
            Ok(())
        })?;
        ensure!(eventually(PATIENCE, are_ready), "every node becomes ready by itself");
        job.export(&endpoints[..ZONES]);
        Ok(())
    });
    if let Err(error) = outcome {
        recorder.observe(Promise::Repairs, format!("{error:#}"), false);
    }
    Ok(())
}

fn is_ready(node: &Endpoint) -> bool {
    let request = ureq::get(format!("{}/ready", node.url)).config().proxy(None);
    request.timeout_global(Some(Duration::from_secs(1))).build().call().is_ok()
}

fn sleep_until(start: Instant, offset_ms: u64) {
    sleep((start + Duration::from_millis(offset_ms)).saturating_duration_since(Instant::now()));
}
