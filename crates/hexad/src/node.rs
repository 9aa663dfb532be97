//! `hexad node`: one node, in the foreground.
//!
//! SIGTERM drains it: it takes no new clients, answers those that it has, and hands over what it leads.
//! SIGINT stops it at once, which is as safe as any crash. Either way it first notes the last commit that it has seen, and
//! closes its audit.

use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use hexad_model::NodeId;
use hexad_node::{Bootstrap, Node, NodeConfig};
use hexad_runtime::{Env, EnvConfig};
use hexad_server::{Listener, Server};
use rustix::process::{Pid, test_kill_process};
use tokio::signal::unix::{SignalKind, signal};
use tokio_util::sync::CancellationToken;

use crate::cluster::PidFile;
use crate::config::{self, Config, Entry, Machine};
use crate::peer_key::{self, KeyInUse};
use crate::surroundings::NodeFiles;
use crate::{allocator, certificates, process};

/// From this many nodes on one machine, its voters' control threads are given precedence.
const CROWDED_NODES: usize = 16;
const OWNER_CHECK_INTERVAL: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  hexad node --dir data                                   a single node, on 127.0.0.1:7878
  hexad node --dir data --config cluster.toml --id 2      the second node in the file
  hexad node --dir data --cluster genes --id 2 --insecure --peers a=10.0.1.1,b=10.0.2.1,c=10.0.3.1

A node with an empty folder waits until it can join its cluster. `hexad cluster init` founds a new one.
`hexad cluster up --config FILE --host HOST` starts all of one machine's nodes.")]
pub struct Args {
    /// The folder for this node's data
    #[arg(long)]
    dir: PathBuf,
    /// The cluster's TOML file, which is the same on every machine
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// Which node this is, counting from 1 in the order of the file or of --peers
    #[arg(long, env = "HEXAD_ID")]
    id: Option<NodeId>,
    /// Every node, this one included, in the same order everywhere; peers use PORT + 1000
    #[arg(long, value_name = "ZONE=HOST[:PORT],…", value_delimiter = ',', value_parser = parse_peer)]
    #[arg(conflicts_with = "config", requires = "cluster")]
    peers: Vec<Machine>,
    /// The cluster's name
    #[arg(long, conflicts_with = "config")]
    cluster: Option<String>,
    /// The address to listen on for clients, such as 0.0.0.0 [default: this node's host]
    #[arg(long, value_name = "IP")]
    listen: Option<IpAddr>,
    /// If the folder is empty, it replaces a disk that is gone for good
    ///
    /// Without this, only a running majority lets an empty voter in, or many other empty nodes, since a disk may just
    /// have failed to mount. Give it for one start, and never in a service's unit.
    #[arg(long)]
    replaces_lost_disk: bool,
    #[command(flatten)]
    overrides: Overrides,
    /// Stop when this process has gone
    #[arg(long, value_name = "PID", hide = true)]
    owner: Option<i32>,
    /// Found the cluster if this file exists, and then remove the file
    #[arg(long, value_name = "FILE", hide = true)]
    found_if_exists: Option<PathBuf>,
    /// Tell the launcher which process this is, by this file
    #[arg(long, value_name = "FILE", hide = true)]
    pid_file: Option<PathBuf>,
    /// Keep this file, to which standard error appends, from growing without limit
    #[arg(long, value_name = "FILE", hide = true)]
    rotate_log: Option<PathBuf>,
}

/// Flags that take precedence over the cluster's file.
#[derive(Default, clap::Args)]
pub struct Overrides {
    /// Each node's memory budget, 128MiB at least [default: 1GiB]
    #[arg(long, value_name = "SIZE")]
    memory: Option<String>,
    /// How many shards a new cluster has [default: one for each node of a copy]
    #[arg(long)]
    shards: Option<usize>,
    // This switch and the next three are off by default. `Config::copies`,
    // `hexad_server::Settings::union_default_graph`, `Config::certificates` and `Config::insecure` say what each gains,
    // why it is off and when to turn it on, and name the journal's entries.
    /// How many whole copies of the graph each zone of a new cluster holds, or `auto` [default: 1]
    #[arg(long, value_name = "N")]
    copies: Option<hexad_model::CopyCount>,
    /// Make the default graph of queries the union of all graphs
    #[arg(long)]
    union_default_graph: bool,
    /// The folder made by `hexad certificates`; turns TLS on, for clients and between nodes
    #[arg(long, value_name = "FOLDER")]
    certificates: Option<PathBuf>,
    /// Listen beyond loopback without TLS and tokens: whoever can connect can read and destroy the data
    #[arg(long)]
    insecure: bool,
    /// Any other setting, such as hub_entries_min=1000 or http.slow_query=2s; see docs/running/settings.md
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<String>,
}

impl Overrides {
    pub fn apply(&self, config: &mut Config) -> Result<()> {
        config.memory = self.memory.clone().or(config.memory.take());
        config.shards = self.shards.or(config.shards);
        if let Some(copies) = self.copies {
            config.set(&format!("copies={copies}"))?;
        }
        config.insecure |= self.insecure;
        if let Some(folder) = &self.certificates {
            config.certificates = Some(std::path::absolute(folder)?);
        }
        if self.union_default_graph {
            config.set("http.union_default_graph=true")?;
        }
        self.set.iter().try_for_each(|assignment| config.set(assignment))?;
        config.check()
    }
}

fn parse_peer(text: &str) -> Result<Machine> {
    let (zone, address) = text.split_once('=').context("a peer is written ZONE=HOST[:PORT]")?;
    let (host, port) = match address.rsplit_once(':').filter(|_| !address.ends_with(']')) {
        Some((host, port)) => (host, Some(port.parse()?)),
        None => (address, None),
    };
    Ok(Machine { zone: zone.into(), host: host.trim_matches(['[', ']']).into(), port, ..Machine::default() })
}

pub fn run(args: Args) -> Result<()> {
    let _claim = args.pid_file.as_deref().map(|path| PidFile::new(path.into()).claim()).transpose()?;
    let mut plan = Plan::new(&args)?;
    // Among dozens of busy nodes, a voter's fair share of the cores is less than the commit log needs. So every
    // thread gives way but the voters' control threads. All the nodes' queries are then still on equal terms.
    if plan.is_crowded && !plan.is_voter {
        process::give_way();
    }
    process::start_logging(args.rotate_log.clone())
        .context("cannot start threads; is `ulimit -u` too low?")?;
    let threads_max = process::threads_max(plan.env.memory_bytes);
    if plan.threads > threads_max {
        tracing::warn!(
            "`threads` is lowered from {} to {threads_max}, which this node has memory for",
            plan.threads
        );
        plan.threads = threads_max;
    }
    let guard = allocator::guard(plan.env.memory_bytes, plan.threads)?;
    let runtime = hexad_runtime::ordinary_threads(plan.threads, plan.is_crowded && plan.is_voter)
        .context("cannot start threads; is `ulimit -u` too low?")?;
    let outcome = runtime.block_on(async {
        let (mut terminate, mut interrupt) =
            (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
        let stop = CancellationToken::new();
        let drain_on_signal = async {
            terminate.recv().await;
            tracing::info!("draining");
            stop.cancel();
            std::future::pending().await
        };
        let running = OnceLock::new();
        let files = NodeFiles { dir: args.dir.clone(), log: args.rotate_log.clone(), key: None };
        tokio::select! {
            outcome = plan.serve(stop.clone(), &guard, &running, files) => return outcome,
            never = drain_on_signal => never,
            _ = interrupt.recv() => {}
            () = owner_gone(args.owner) => {}
        }
        if let Some((node, server)) = running.get() {
            server.close_audit().await;
            node.note_last_commit().await;
        }
        Ok(())
    });
    runtime.shutdown_background();
    outcome
}

async fn owner_gone(owner: Option<i32>) {
    let Some(owner) = owner.and_then(Pid::from_raw) else { return std::future::pending().await };
    while test_kill_process(owner).is_ok() {
        tokio::time::sleep(OWNER_CHECK_INTERVAL).await;
    }
}

/// All that this node needs from the flags and the file.
struct Plan {
    env: EnvConfig,
    node: NodeConfig,
    http: hexad_server::Settings,
    http_address: SocketAddr,
    http_tls: Option<Arc<rustls::ServerConfig>>,
    threads: usize,
    /// Whether many nodes share this machine with a voter.
    is_crowded: bool,
    is_voter: bool,
    key: Option<KeyInUse>,
    /// The launcher's permission to found a cluster, if it has given one.
    founding_permit: Option<PathBuf>,
    machine_note: Option<hexad_node::MachineNote>,
}

impl Plan {
    fn new(args: &Args) -> Result<Self> {
        let mut config = match &args.config {
            Some(path) => Config::read(path)?,
            None => {
                let alone = || vec![Machine::local(0, "a".into(), config::DEFAULT_PORT)];
                let machines = if args.peers.is_empty() { alone() } else { args.peers.clone() };
                Config {
                    cluster: args.cluster.clone().unwrap_or("hexad".into()),
                    machines,
                    ..Config::default()
                }
            }
        };
        args.overrides.apply(&mut config)?;
        let entries = config.entries();
        let Some(id) = args.id.or((entries.len() == 1).then_some(1)) else {
            bail!("say which of the {} nodes this is, with --id", entries.len());
        };
        let me = entries.iter().find(|entry| entry.member.id == id);
        let me = me.with_context(|| format!("there is no node {id}, or it has been retired"))?;

        let http_address = match args.listen {
            Some(address) => SocketAddr::new(address, me.http_port),
            None => resolve((me.machine.http_host(), me.http_port))?,
        };
        check_doors(&config, http_address, resolve(&me.member.peer_address)?)?;
        let is_here =
            |other: &&Entry<'_>| other.machine.host == me.machine.host || other.machine.is_loopback();
        let here: Vec<_> = entries.iter().filter(is_here).collect();
        let memory_bytes = config.memory_bytes(me.member.voter)?;
        let tls = config.certificates.as_ref().map(|folder| certificates::load(folder, &me.machine.host));
        let (http_tls, peer_tls) = tls.transpose()?.unzip();
        if let Some(folder) = config.certificates.as_ref().filter(|_| entries.len() > 1) {
            certificates::check_as_peers_do(folder, &me.machine.host)?;
        }
        let key = if peer_tls.is_none() { shared_key(args, &config)? } else { None };
        let peer_tls =
            peer_tls.map_or_else(|| peer_key::tls(key.as_ref().map(KeyInUse::pem).as_deref()), Ok)?;
        Ok(Self {
            key,
            env: EnvConfig {
                node: id,
                cluster: config.cluster.clone(),
                listen: me.member.peer_address.clone(),
                folder: args.dir.clone(),
                memory_bytes,
                tls: Some(peer_tls),
            },
            node: NodeConfig {
                cluster: config.cluster.clone(),
                me: me.member.clone(),
                seeds: entries.iter().map(|entry| entry.member.clone()).collect(),
                founders: config.founders(),
                shards: config.shards,
                copies: config.copy_count()?,
                access: config.http_settings()?.access_policy(),
                settings: config.node_settings()?,
                replaces_lost_disk: args.replaces_lost_disk,
            },
            http: config.http_settings()?,
            http_address,
            http_tls,
            threads: config.threads.unwrap_or(process::worker_threads(here.len(), memory_bytes)),
            founding_permit: args.found_if_exists.clone().filter(|path| path.exists()),
            machine_note: args
                .config
                .as_deref()
                .map(crate::recover::machine_note_beside)
                .transpose()?
                .flatten(),
            is_crowded: here.len() >= CROWDED_NODES && here.iter().any(|it| it.member.voter),
            is_voter: me.member.voter,
        })
    }

    /// Puts the node and its server in `running` once it has started.
    async fn serve(
        self,
        stop: CancellationToken,
        guard: &allocator::Guard,
        running: &OnceLock<(Arc<Node>, Arc<Server>)>,
        files: NodeFiles,
    ) -> Result<()> {
        let listener = Listener::bind(self.http_address, self.http_tls)
            .with_context(|| format!("cannot listen on {}", self.http_address))?;
        let me = self.node.me.clone();
        if self.node.seeds.iter().all(|seed| seed.zone == me.zone) {
            tracing::warn!("there is one zone, so this cluster keeps a single copy of its data");
        }
        let is_first_founder = self.node.founders.first().is_some_and(|founder| founder.id == me.id);
        let bootstrap = Bootstrap::new(Env::start(self.env).await?, self.node);
        self.machine_note.into_iter().for_each(|note| bootstrap.set_machine_note(note));
        guard.count_against(&bootstrap.env().memory);
        if self.founding_permit.is_some() && is_first_founder {
            let founder = bootstrap.clone();
            bootstrap
                .env()
                .tasks
                .spawn_essential(async move { founder.found_when_possible().await })
                .detach();
        }
        let starting = hexad_server::start_node(&bootstrap, &self.http, &listener);
        let started = tokio::select! {
            biased;
            reason = bootstrap.env().halted() => return Err(reason.into()),
            started = stop.run_until_cancelled(starting) => started,
        };
        let Some(node) = started.transpose()? else { return Ok(()) };
        node.set_surroundings(NodeFiles { key: self.key, ..files });
        let server = Server::new(node.clone(), self.http, &listener, stop)?;
        running.get_or_init(|| (node.clone(), server.clone()));
        // Before any write is taken. From then on, empty folders mean that data has been lost.
        if let Some(path) = &self.founding_permit {
            remove_durably(path).with_context(|| format!("cannot remove {}", path.display()))?;
        }
        tracing::info!(node = me.id, zone = me.zone, http = me.http, threads = self.threads, "listening");
        tokio::select! {
            biased;
            reason = bootstrap.env().halted() => return Err(reason.into()),
            reason = bootstrap.expelled() => return Err(reason.into()),
            // On this thread, which is not one of the pool's, each of its timers and connections would wake two.
            () = node.env().tasks.spawn(server.run(listener)) => {}
        }
        node.hand_over().await;
        tracing::info!("drained");
        Ok(())
    }
}

/// A node runs without one too, since its cluster may have no tokens, or be in the middle of its upgrade.
fn shared_key(args: &Args, config: &Config) -> Result<Option<KeyInUse>> {
    if args.config.is_none() && args.peers.is_empty() {
        return Ok(None);
    }
    let key = KeyInUse::find(args.config.as_deref(), &args.dir);
    if let (Err(error), Some(_)) = (&key, config.http_settings()?.admin_token_sha256) {
        eprintln!(
            "warning: this node cannot prove to others that it belongs: {error:#}. Put the cluster's key there, owned by \
             this node's user, and restart it. If no machine has a key yet, make one for all of them:\n  \
             (umask 077; openssl genpkey -algorithm EC -pkeyopt ec_paramgen_curve:P-256 -out peers.key)"
        );
    }
    Ok(key.ok())
}

fn remove_durably(path: &Path) -> std::io::Result<()> {
    match std::fs::remove_file(path) {
        Err(error) if error.kind() != std::io::ErrorKind::NotFound => Err(error),
        _ => std::fs::File::open(std::path::absolute(path)?.with_file_name(""))?.sync_all(),
    }
}

pub fn resolve(address: impl ToSocketAddrs + std::fmt::Debug) -> Result<SocketAddr> {
    let found = address.to_socket_addrs().ok().and_then(|mut addresses| addresses.next());
    found.with_context(|| format!("cannot find the address of {address:?}"))
}

/// Whoever reaches the peer port can do anything, so that door matters as much as the one for clients.
fn check_doors(config: &Config, http: SocketAddr, peer: SocketAddr) -> Result<()> {
    let is_locked = config.certificates.is_some() && config.http_settings()?.admin_token_sha256.is_some();
    for address in [http, peer] {
        ensure!(
            address.ip().is_loopback() || is_locked || config.insecure,
            "refusing to listen on {address} without credentials. Set `certificates` (see `hexad certificates`) \
             and `http.admin_token_sha256` (see `hexad token first`); or, on a network that you trust wholly, \
             pass --insecure"
        );
    }
    Ok(())
}
