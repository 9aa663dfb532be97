//! `hexad cluster up`: settle the cluster's file, start the nodes that are not running, and wait for them.

use std::collections::{BTreeMap, BTreeSet};
use std::net::TcpListener;
use std::path::PathBuf;
use std::process::Child;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use hexad_model::{Epoch, Member, NodeId};
use hexad_node::NodeState;
use hexad_server::Readiness;

use super::folder::Contents;
use super::status::Prober;
use super::{Folder, POLL_INTERVAL, limits};
use crate::config::{Config, DEFAULT_PORT, Entry, Machine};
use crate::node::{Overrides, resolve};
use crate::peer_key::PeerKey;
use crate::{certificates, process};

const DEFAULT_NODES: usize = 6;
const DEFAULT_ZONES: usize = 3;
/// Local zones are named by a letter.
const ZONES_MAX: usize = 26;
/// A node that is silent but holds its lock may be on its way out: killed a moment ago, or draining.
const EXIT_TIME_MAX: Duration = Duration::from_secs(5);
/// On a new machine, nodes that have found no cluster after this long are taken to be waiting for its founding.
const NEW_JOIN_TIME_MAX: Duration = Duration::from_secs(2);
/// On a machine that has lost its folders, the others get this long to start too.
const JOIN_TIME_MAX: Duration = Duration::from_secs(15);
/// Voters that find commits missing look again every two seconds, and may then hear from a node that was slow to start.
const MISSING_COMMITS_TIME_MAX: Duration = Duration::from_secs(6);
/// Asking a thousand starting nodes too often would be much of their work.
const POLL_TIME_PER_NODE: Duration = Duration::from_millis(1);

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  hexad cluster up --dir /tmp/genes                       six nodes in three zones, on 127.0.0.1:7878
  hexad cluster up --dir /tmp/genes --nodes 9             grows it
  hexad cluster up --dir /data --config cluster.toml --host 10.0.1.1      this machine's share of a cluster")]
pub struct Args {
    /// The cluster's folder, which remembers these settings
    #[arg(long)]
    pub dir: PathBuf,
    /// How many nodes; more than before adds some [default: 6]
    #[arg(long, value_parser = clap::builder::RangedU64ValueParser::<usize>::new().range(1..=10_000))]
    pub nodes: Option<usize>,
    /// How many zones, each of which keeps a copy of the data; new nodes can bring new ones [default: 3]
    #[arg(long, value_parser = clap::builder::RangedU64ValueParser::<usize>::new().range(1..=ZONES_MAX as u64))]
    pub zones: Option<usize>,
    /// The port of the first node, at 127.0.0.1 [default: 7878]
    #[arg(long)]
    pub port: Option<u16>,
    /// Start only these nodes, and do not wait for them to catch up
    #[arg(long, value_name = "ID,…", value_delimiter = ',')]
    pub only: Vec<NodeId>,
    /// The TOML file of a cluster on several machines
    #[arg(long, value_name = "FILE", conflicts_with_all = ["nodes", "zones", "port"])]
    pub config: Option<PathBuf>,
    /// Which of that file's machines this is [default: all of them]
    #[arg(long, requires = "config")]
    pub host: Option<String>,
    /// The empty folders among the nodes being started replace disks that are gone for good
    ///
    /// Without this, only a running majority lets an empty voter in, or many other empty nodes, since their disks may
    /// just have failed to mount. It is not remembered, and says nothing of nodes that are running already.
    #[arg(long)]
    pub replaces_lost_disk: bool,
    /// How long to wait for the nodes to be ready
    #[arg(long, value_name = "SECONDS", default_value_t = 300)]
    pub wait: u64,
    #[command(flatten)]
    pub overrides: Overrides,
    /// The nodes stop when this process has gone
    #[arg(long, value_name = "PID", hide = true)]
    pub owner: Option<i32>,
}

pub async fn run(args: Args) -> Result<()> {
    let folder = Folder::new(&args.dir)?;
    folder.refuse_foreign_files()?;
    let launcher = folder.lock()?;
    let is_new = !folder.has_cluster();
    let config = settle(&args, &folder)?;
    let host = args.host.clone().or(folder.host()?);
    let entries = config.entries();
    let here: Vec<&Entry<'_>> =
        entries.iter().filter(|entry| host.as_ref().is_none_or(|host| *host == entry.machine.host)).collect();
    ensure!(!here.is_empty(), "no machine of the cluster has the host {}", host.unwrap_or_default());
    if let Some(unknown) = args.only.iter().find(|&&id| here.iter().all(|entry| entry.member.id != id)) {
        bail!("there is no node {unknown} on this machine");
    }
    let is_wanted = |member: &&Member| args.only.is_empty() || args.only.contains(&member.id);
    let wanted: Vec<&Member> = here.iter().map(|entry| &entry.member).filter(is_wanted).collect();

    let read = |entry: &&Entry<'_>| Ok((entry.member.id, folder.contents(entry.member.id)?));
    let contents: BTreeMap<NodeId, Contents> = here.iter().map(read).collect::<Result<_>>()?;
    check_access(&config, &contents)?;
    // If all the machines are this one, there is nobody to carry certificates to.
    if let Some(certificates) = config.certificates.as_ref().filter(|_| host.is_none()) {
        certificates::issue(certificates, certificates::names_in(&config))?;
    }
    let prober = Prober::new(&config)?;
    let stuck = wait_for_the_dying(&folder, &prober, &wanted).await;
    check_running_settings(&args, &folder, &config, &here)?;
    let mut missing: Vec<&Member> =
        wanted.iter().copied().filter(|member| !folder.is_running(member.id)).collect();
    limits::check(
        missing.len(),
        entries.len(),
        config.threads.unwrap_or(process::worker_threads(here.len(), config.memory_bytes(false)?)),
    )?;
    if is_new {
        here.iter().try_for_each(|entry| check_ports(entry))?;
    }
    let has_all_nodes = here.len() == entries.len();
    if is_new && has_all_nodes {
        folder.allow_founding()?;
    }
    let has_lost_all = !is_new && !folder.may_found() && !contents.values().any(|it| it.has_data);
    // One machine of several gets its data back from the others.
    ensure!(
        !(has_lost_all && has_all_nodes),
        "the cluster in {} has lost every node's folder, and only a new --dir founds a cluster. Is a disk not \
         mounted? Put the folders back, or start a new cluster elsewhere and restore a backup into it",
        args.dir.display()
    );
    check_epochs(&folder, &contents, &missing)?;
    folder.save(&config, host.as_deref())?;
    if let Some(file) = args.config.as_ref().filter(|_| config.certificates.is_none()) {
        let is_in_use = here.iter().any(|entry| folder.is_running(entry.member.id));
        folder.peer_key()?.take_from(&PeerKey::beside(file)?, is_in_use)?;
    }
    // Voters first: everybody else waits for them.
    missing.sort_by_key(|member| !member.voter);
    let start = |member: &&Member| {
        Ok((member.id, folder.start(member.id, &config, args.owner, args.replaces_lost_disk)?))
    };
    let children: Result<BTreeMap<NodeId, Child>> = missing.iter().map(start).collect();
    drop(launcher);

    if !stuck.is_empty() {
        eprintln!("warning: nodes {stuck:?} are running but do not answer, and are left as they are.");
    }
    let awaited = wanted.iter().copied().filter(|member| !stuck.contains(&member.id)).collect();
    // How long the nodes may go on finding no cluster to join.
    let join_time_max = match (has_all_nodes, is_new) {
        (false, true) => Some(NEW_JOIN_TIME_MAX),
        (false, false) if has_lost_all => Some(JOIN_TIME_MAX),
        _ => None,
    };
    // A new cluster has no commits to miss. Its log only waits for members that are slow to answer.
    let may_be_stranded = has_all_nodes && stuck.is_empty() && !is_new;
    let waited =
        async { wait(&args, &folder, &prober, awaited, children?, join_time_max, may_be_stranded).await }
            .await;
    if waited.is_err() && is_new {
        super::down(&folder).await?;
    }
    let url = &wanted[0].http;
    match waited? {
        Waited::Started { retired } => report(&args, &entries, &retired, url, missing.len()),
        Waited::MissingCommits(reason) => bail!(
            "the nodes are running, but answer 503: {reason}. If the missing disks are gone for good, this goes on \
             from the folders as they are, without any writes that only those held:\n  \
             hexad cluster down --dir {dir}\n  hexad recover --dir {dir} --give-up-absent\n  hexad cluster up --dir {dir}\n\
             If the folders show that commits would be dropped, the recovery names them and asks for --roll-back too.",
            dir = args.dir.display()
        ),
        Waited::DisksAway(reason) => bail!(
            "the nodes are running, but answer 503: {reason}. That flag counts only for the nodes that a command \
             starts. So first:\n  hexad cluster down --dir {dir}\nThen put the disks back and run this again; or, if \
             they are gone for good:\n  hexad cluster up --dir {dir} --replaces-lost-disk",
            dir = args.dir.display()
        ),
        Waited::Upgrade => bail!(
            "the nodes are running, but answer 503: this version of hexad serves nothing in the cluster's format. Until \
             it is upgraded, the earlier version can come back. Once every machine runs this one:\n  \
             hexad cluster upgrade --endpoint {url}"
        ),
        Waited::NoCluster if is_new => println!(
            "This machine's nodes are waiting for their cluster. If it is a new one, start its other machines, \
             and then run: hexad cluster init --endpoint {url}"
        ),
        Waited::NoCluster => bail!(
            "every node's folder in {} is empty, and no other machine answers as a member. The nodes keep \
             waiting for one. Is a disk not mounted? If the cluster has never been founded, run: hexad cluster \
             init --endpoint {url}",
            args.dir.display()
        ),
    }
    Ok(())
}

/// The cluster's settings: those that the folder remembers, with what the flags change.
fn settle(args: &Args, folder: &Folder) -> Result<Config> {
    let old = folder.has_cluster().then(|| folder.config()).transpose()?;
    let mut config = match (&args.config, old.clone()) {
        (Some(path), _) => Config::read(path)?,
        (None, Some(old)) => grown(old, args)?,
        (None, None) => {
            ensure!(
                args.only.is_empty() || args.nodes.is_some(),
                "there is no cluster in {}",
                args.dir.display()
            );
            let (zones, port) = (args.zones.unwrap_or(DEFAULT_ZONES), args.port.unwrap_or(DEFAULT_PORT));
            let machine = |index| Machine::local(index, zone_name(index % zones), port);
            let machines = (0..args.nodes.unwrap_or(DEFAULT_NODES)).map(machine).collect();
            let cluster = format!("local-{:08x}", rand::random::<u32>());
            let mut config = Config { cluster, machines, ..Config::default() };
            // The name has just been drawn, so no cluster of that name can exist.
            config.set("founding_delay=0s")?;
            config
        }
    };
    args.overrides.apply(&mut config)?;
    if let Some(old) = old {
        ensure!(old.cluster == config.cluster, "{} holds the cluster {}", args.dir.display(), old.cluster);
        config.retired.extend(&old.retired);
        ensure!(old.shards == config.shards, "the number of shards is chosen only when a cluster is founded");
        ensure!(
            old.copies == config.copies || old.copy_count()? == config.copy_count()?,
            "this cluster has been founded already; `hexad cluster copies` changes its number of copies"
        );
    }
    Ok(config)
}

fn zone_name(index: usize) -> String {
    char::from(b'a' + index as u8).into()
}

/// Adds the nodes that `--nodes` asks for, in the zones that `--zones` asks for.
fn grown(mut config: Config, args: &Args) -> Result<Config> {
    let (nodes, (port, _)) = (config.machines.len(), config.machines[0].first_ports());
    ensure!(args.port.is_none_or(|new| new == port), "this cluster's port is {port}, and cannot change");
    let wanted = args.nodes.unwrap_or(nodes);
    ensure!(wanted >= nodes, "this cluster has had {nodes} nodes; `hexad cluster retire` removes some");
    ensure!(
        wanted == nodes || config.machines[0].is_loopback(),
        "add machines to the file, and pass --config"
    );

    let mut zones: BTreeSet<String> = config.entries().into_iter().map(|entry| entry.member.zone).collect();
    // As in a new cluster, there are no more zones than nodes.
    let (had, zones_wanted) = (zones.len(), args.zones.map_or(zones.len(), |zones| zones.min(wanted)));
    ensure!(
        zones_wanted >= had,
        "this cluster has {had} zones; `hexad cluster retire` removes one with its nodes"
    );
    ensure!(
        zones_wanted - had <= wanted - nodes,
        "this cluster has {had} zones, and its nodes stay where they are; each new zone needs a new node"
    );
    let unused =
        (0..ZONES_MAX).map(zone_name).filter(|name| config.machines.iter().all(|it| it.zone != *name));
    zones.extend(unused.take(zones_wanted - had));
    ensure!(zones.len() == zones_wanted, "there is no letter left to name another zone");
    for index in nodes..wanted {
        let size = |zone: &&String| config.machines.iter().filter(|machine| machine.zone == **zone).count();
        let smallest = zones.iter().min_by_key(size).context("the cluster has no node left")?.clone();
        config.machines.push(Machine { joins: true, ..Machine::local(index, smallest, port) });
    }
    Ok(config)
}

/// Refuses settings for tokens that the nodes would refuse, before they are saved.
fn check_access(config: &Config, contents: &BTreeMap<NodeId, Contents>) -> Result<()> {
    let policies = contents.values().filter_map(|it| it.access_policy.clone());
    match policies.reduce(|latest, other| if other.supersedes(&latest) { other } else { latest }) {
        Some(in_force) => Ok(config.http_settings()?.access_policy().check_against(&in_force)?),
        None => Ok(()),
    }
}

/// A node reads its file once. So this fails if a node that is asked for is running with other settings. Mere
/// tuning does not keep it from starting the nodes that are down.
fn check_running_settings(args: &Args, folder: &Folder, config: &Config, here: &[&Entry<'_>]) -> Result<()> {
    let starts_some = here.iter().any(|entry| !folder.is_running(entry.member.id));
    let (mut outdated, mut is_refused) = (Vec::new(), false);
    for id in here.iter().map(|entry| entry.member.id).filter(|&id| folder.is_running(id)) {
        if !folder.was_started_with(id, config)? {
            outdated.push(id);
            is_refused |= args.only.contains(&id)
                || (args.only.is_empty() && !(starts_some && folder.differs_only_in_tuning(id, config)?));
        }
    }
    ensure!(
        !is_refused,
        "nodes {outdated:?} are running with other settings, and nothing has been changed. Run `hexad cluster down \
         --dir {}` and then this command again; or stop one node at a time, and start it with --only",
        args.dir.display()
    );
    if !outdated.is_empty() {
        eprintln!("warning: nodes {outdated:?} keep their old settings until they are started again.");
    }
    Ok(())
}

/// Refuses to start a node on a folder from before a recovery that another folder here has been through. The nodes
/// find that out by themselves, but only while both run.
fn check_epochs(folder: &Folder, contents: &BTreeMap<NodeId, Contents>, starting: &[&Member]) -> Result<()> {
    let epochs: BTreeMap<NodeId, Epoch> =
        contents.iter().filter_map(|(&id, it)| Some((id, it.epoch?))).collect();
    for (id, own) in starting.iter().filter_map(|member| epochs.get_key_value(&member.id)) {
        if let Some((other, later)) = epochs.iter().find(|(_, epoch)| epoch.supersedes(*own)) {
            bail!(
                "{} belongs to {own}, and node {other} has since been recovered into epoch {number}. If that \
                 recovery was cut short, run `hexad recover` again. Otherwise this folder may hold writes that the \
                 recovery lacks. To drop them, move the folder aside, and the node joins again. To keep them, stop \
                 every node and run `hexad recover --undo {number}` on every machine",
                folder.data_dir(*id).display(),
                number = later.number
            );
        }
    }
    Ok(())
}

/// Returns the nodes that neither answer nor exit, as when they are paused.
async fn wait_for_the_dying(folder: &Folder, prober: &Prober, members: &[&Member]) -> BTreeSet<NodeId> {
    let deadline = Instant::now() + EXIT_TIME_MAX;
    let mut silent = members.to_vec();
    loop {
        silent.retain(|member| folder.is_running(member.id));
        let mut answers = prober.ask(silent.iter().copied()).await.into_iter();
        silent.retain(|_| answers.next().flatten().is_none());
        if silent.is_empty() || Instant::now() > deadline {
            return silent.iter().map(|member| member.id).filter(|&id| folder.is_running(id)).collect();
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

fn check_ports(entry: &Entry<'_>) -> Result<()> {
    for address in
        [resolve((entry.machine.http_host(), entry.http_port))?, resolve(&entry.member.peer_address)?]
    {
        TcpListener::bind(address)
            .with_context(|| format!("cannot listen on {address}; try another --port"))?;
    }
    Ok(())
}

enum Waited {
    /// The file still lists the `retired` nodes, as after a `retire` that was interrupted.
    Started { retired: BTreeSet<NodeId> },
    /// The nodes run, but have found no cluster to join.
    NoCluster,
    /// The nodes run, and wait for `hexad cluster upgrade`.
    Upgrade,
    /// Every node runs, but for this reason their folders are not enough, so waiting longer would not help.
    MissingCommits(String),
    /// The same, but it would be enough to declare the disks of the empty nodes lost.
    DisksAway(String),
}

/// Until each node is ready; or with `--only`, until it listens. A node that exits is reported at once.
///
/// `may_be_stranded` says that the cluster has no other nodes, which might bring commits that these lack.
async fn wait(
    args: &Args,
    folder: &Folder,
    prober: &Prober,
    mut awaited: Vec<&Member>,
    mut children: BTreeMap<NodeId, Child>,
    join_time_max: Option<Duration>,
    may_be_stranded: bool,
) -> Result<Waited> {
    let is_brief = !args.only.is_empty();
    let deadline = Instant::now() + if is_brief { EXIT_TIME_MAX } else { Duration::from_secs(args.wait) };
    ensure!(is_brief || !awaited.is_empty(), "the nodes are running, but none answers; are they paused?");
    let mut join_deadline = join_time_max.map(|time| Instant::now() + time);
    let (mut missing_since, mut retired, members) = (None, BTreeSet::new(), awaited.clone());
    loop {
        let answers = prober.ask(awaited.iter().copied()).await;
        if answers.iter().flatten().any(|answer| answer.epoch.is_some()) {
            join_deadline = None;
        }
        if answers.iter().all(Option::is_some) && join_deadline.is_some_and(|at| Instant::now() > at) {
            return Ok(Waited::NoCluster);
        }
        if !is_brief
            && !answers.is_empty()
            && answers.iter().all(|it| it.as_ref().is_some_and(|it| it.waits_for_upgrade))
        {
            return Ok(Waited::Upgrade);
        }
        let has_all_answers = may_be_stranded && !is_brief && answers.iter().all(Option::is_some);
        let dead_end = |it: &Readiness| {
            it.missing_commits.clone().map(if it.waits_for_disks {
                Waited::DisksAway
            } else {
                Waited::MissingCommits
            })
        };
        match answers.iter().flatten().find_map(dead_end).filter(|_| has_all_answers) {
            Some(dead_end) => {
                if missing_since.get_or_insert_with(Instant::now).elapsed() > MISSING_COMMITS_TIME_MAX {
                    return Ok(dead_end);
                }
            }
            None => missing_since = None,
        }
        retired.extend(answers.iter().flatten().filter(|it| it.retired).map(|it| it.id));
        let mut answers = answers.into_iter();
        let is_done = |it: Readiness| is_brief || it.retired || it.state == NodeState::Ready;
        awaited.retain(|_| !answers.next().flatten().is_some_and(is_done));
        // Nodes that join can change the votes of those that were ready before they came.
        if awaited.is_empty() && !is_brief {
            let answers = prober.ask(members.iter().copied()).await;
            let waits = |answer: &Option<Readiness>| answer.as_ref().is_some_and(|it| it.waits_for_votes);
            awaited
                .extend(members.iter().zip(&answers).filter(|(_, it)| waits(it)).map(|(&member, _)| member));
        }
        for (&id, child) in &mut children {
            if let Some(status) = child.try_wait()? {
                bail!("node {id} stopped ({status}). {}", folder.last_words(id));
            }
        }
        // One that was still answering when we began may have been on its way out all the same.
        for member in &awaited {
            if !children.contains_key(&member.id) && !folder.is_running(member.id) {
                let _launcher = folder.lock()?;
                if !folder.is_running(member.id) {
                    children.insert(
                        member.id,
                        folder.start(member.id, &folder.config()?, args.owner, args.replaces_lost_disk)?,
                    );
                }
            }
        }
        let Some(first) = awaited.first() else { return Ok(Waited::Started { retired }) };
        if Instant::now() > deadline {
            ensure!(is_brief, "{} nodes are not ready yet. {}", awaited.len(), folder.last_words(first.id));
            return Ok(Waited::Started { retired });
        }
        tokio::time::sleep(POLL_INTERVAL + POLL_TIME_PER_NODE * awaited.len() as u32).await;
    }
}

fn report(args: &Args, entries: &[Entry<'_>], retired: &BTreeSet<NodeId>, url: &str, started: usize) {
    for id in retired {
        eprintln!(
            "warning: node {id} has been retired. To stop it for good, run: hexad cluster retire --dir {} {id}",
            args.dir.display()
        );
    }
    let members = || entries.iter().map(|it| &it.member).filter(|it| !retired.contains(&it.id));
    let (nodes, zones) = (members().count(), members().map(|it| &it.zone).collect::<BTreeSet<_>>().len());
    if !args.only.is_empty() {
        return println!("Started {started} of the cluster's {nodes} nodes.");
    }
    match (nodes, zones) {
        (1, _) => println!("One node is ready at {url}"),
        (_, 1) => println!("{nodes} nodes in one zone are ready at {url}"),
        _ => println!("{nodes} nodes in {zones} zones are ready at {url}"),
    }
    match zones {
        1 => eprintln!(
            "warning: this cluster keeps a single copy of its data. If a disk is lost, so is the data."
        ),
        2 => eprintln!("warning: with two zones, the cluster stops while either is down. It takes three."),
        _ => {}
    }
}
