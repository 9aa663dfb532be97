//! The file that describes a cluster. It is the same on every machine:
//!
//! ```toml
//! cluster = "genes"
//! memory = "16GiB"
//!
//! [[machines]]
//! zone = "a"
//! host = "10.0.1.1"
//! nodes = 4
//! ```
//!
//! Nodes are numbered from 1 in the order of the file, so machines are only ever added at its end. A local
//! cluster is the same thing, with a loopback address for each "machine".

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr};
use std::num::NonZeroU16;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytesize::ByteSize;
use hexad_model::{CopyCount, MEMORY_BYTES_MIN, Member, NodeId};
use serde::{Deserialize, Serialize};

pub const DEFAULT_PORT: u16 = 7878;
const DEFAULT_MEMORY: &str = "1GiB";
/// By default a machine's peer ports begin this far above its HTTP ports.
const PEER_PORT_OFFSET: u16 = 1000;
const ADDRESSES_PER_OCTET: usize = 250;
/// Durations are added to the clock, which a far longer one would overflow.
const DURATION_MAX: Duration = Duration::from_secs(10_000 * 31_557_600);
/// Better voters are looked for among at most this many nodes and shards, since every use of the file repeats the search.
const SEARCHED_MAX: usize = 64;
/// A further copy is founded only if each node's budget is then this much for each of its triples, which take twice that on disk.
const BUDGET_BYTES_PER_TRIPLE: u64 = 12;
/// Every copy is sent every load, and applies every write.
const FITTED_COPIES_MAX: u16 = 4;

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// A name for people. A folder or a peer of another name is refused, and so is one of another cluster id.
    pub cluster: String,
    /// Each node's budget.
    pub memory: Option<String>,
    /// The budget of the founding voters, if they are to have more.
    pub voter_memory: Option<String>,
    /// How many shards it is founded with. By default, one for each node of a copy.
    pub shards: Option<usize>,
    // Further copies are off by default. On six nodes, two copies took about 1.25 times less CPU for a query of the
    // varied mix than two shards did, and 1.35 times less in the main mix, with much noise; the top rate was not
    // measured. They are off because each takes as much memory and disk again (1.4 GB against 0.6), and applies every
    // write. Turn them on before adding machines for more queries, if the data fits without those. See
    // journal/more-copies.md.
    /// How many copies of the graph each zone is founded with: a number, or `"auto"`. By default, one.
    pub copies: Option<toml::Value>,
    /// How many triples it is expected to grow to, such as `"2G"`. Without `copies`, it is founded with as many as then fit.
    pub expected_triples: Option<String>,
    /// How many threads of a node may compute at once. By default they follow the cores, and the nodes that share them.
    pub threads: Option<usize>,
    // TLS is off by default. It keeps strangers from listening, and from joining as peers; its cost in time was not
    // measured. It is off because it needs certificates, which a cluster on loopback can do without. Turn it on for any
    // other cluster. No journal entry is about that choice; journal/bugs/l4-connections-outside-the-budget.md has its
    // cost in memory, 12 KiB for a connection to a peer in place of 4.
    /// The folder that `hexad certificates` made. With it, clients and peers speak TLS.
    pub certificates: Option<PathBuf>,
    // Off by default. It saves setting up certificates and tokens; no other gain was measured. It is off because
    // whoever can connect can then read and destroy the data. Turn it on only in a closed network, for data that can be
    // lost. It has no journal entry of its own; journal/workbench-and-access.md says what tokens protect.
    /// Listen beyond loopback even without certificates and tokens.
    #[serde(default)]
    pub insecure: bool,
    /// Nodes that have left. They stay in `machines`, which gives the others their numbers.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub retired: BTreeSet<NodeId>,
    /// A [`hexad_node::Settings`]. Kept as written, so that saving the file does not freeze the defaults.
    #[serde(default)]
    pub settings: toml::Table,
    /// A [`hexad_server::Settings`].
    #[serde(default)]
    pub http: toml::Table,
    pub machines: Vec<Machine>,
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Machine {
    pub zone: String,
    /// The name or address by which its peers reach it.
    pub host: String,
    /// The one by which clients reach it, if that is another.
    pub http_host: Option<String>,
    /// Its first node's port for clients; further nodes take the following ones.
    pub port: Option<u16>,
    /// The same for peers.
    pub peer_port: Option<u16>,
    /// How many nodes it runs, if more than one.
    pub nodes: Option<u16>,
    /// Whether it joins the cluster after the founding, and so has no shard and no vote at first.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub joins: bool,
}

/// One node, as the file describes it.
#[derive(Debug, Clone)]
pub struct Entry<'a> {
    pub member: Member,
    pub machine: &'a Machine,
    pub http_port: u16,
}

impl Config {
    pub fn read(path: &Path) -> Result<Self> {
        let text =
            std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
        let mut config: Self = toml::from_str(&text).map_err(|error| {
            // The error itself quotes the line, which may have a password.
            let before = text.get(..error.span().map_or(0, |span| span.start)).unwrap_or_default();
            let column = before.chars().rev().take_while(|&it| it != '\n').count() + 1;
            anyhow!(
                "in {}, line {}, column {column}: {}",
                path.display(),
                before.split('\n').count(),
                error.message()
            )
        })?;
        if let Some(folder) = &mut config.certificates {
            *folder = std::path::absolute(path)?.with_file_name("").join(&folder);
        }
        Ok(config)
    }

    /// Applies `KEY=VALUE`. A key without a dot is one of `[settings]`, unless the file has it at its top.
    pub fn set(&mut self, assignment: &str) -> Result<()> {
        let (key, text) = assignment.split_once('=').context("a setting is written KEY=VALUE")?;
        let value = text.parse().unwrap_or_else(|_| toml::Value::String(text.into()));
        match key.split_once('.').unwrap_or(("settings", key)) {
            ("settings", "shards") => self.shards = Some(text.parse().context("shards")?),
            ("settings", "copies") => self.copies = Some(text.parse::<i64>().map_or(text.into(), Into::into)),
            ("settings", "expected_triples") => self.expected_triples = Some(text.into()),
            ("settings", "threads") => self.threads = Some(text.parse().context("threads")?),
            ("settings", "voter_memory") => self.voter_memory = Some(text.into()),
            ("settings", name) => drop(self.settings.insert(name.into(), value)),
            ("http", name) => match name.split_once('.') {
                None => drop(self.http.insert(name.into(), value)),
                Some((table, name)) => {
                    let inner = self.http.entry(table).or_insert(toml::Table::new().into()).as_table_mut();
                    inner.with_context(|| format!("http.{table} is no table"))?.insert(name.into(), value);
                }
            },
            (table, _) => bail!("there is no table of settings called {table}"),
        }
        Ok(())
    }

    pub fn check(&self) -> Result<()> {
        ensure!(!self.cluster.is_empty(), "the cluster needs a name");
        ensure!(!self.entries().is_empty(), "the cluster needs a machine");
        ensure!(self.threads != Some(0), "a node needs a thread");
        for machine in &self.machines {
            let (port, peer_port) = machine.first_ports();
            let fits =
                port.max(peer_port).checked_add(machine.nodes.unwrap_or(1).saturating_sub(1)).is_some();
            ensure!(fits && port > 0 && peer_port > 0, "the ports of {} are out of range", machine.host);
        }
        self.memory_bytes(false)?;
        self.memory_bytes(true)?;
        ensure!((3..=6).contains(&self.node_settings()?.voters_max), "voters_max is from 3 to 6");
        // Once nodes have been retired, the file may list too few for the copies that the cluster was founded with.
        let copies = Some(self.copy_count()?).filter(|_| self.retired.is_empty()).unwrap_or_default();
        hexad_node::initial_placement(&self.founders(), self.shards, copies)?;
        self.check_durations()?;
        let is_hash = |hash: String| hash.len() == 64 && hash.bytes().all(|byte| byte.is_ascii_hexdigit());
        let hexad_server::Settings { admin_token_sha256: hash, oidc, .. } = self.http_settings()?;
        if let Some(provider) = &oidc {
            hexad_server::check_provider(provider)?;
            ensure!(
                hash.is_some(),
                "http.oidc needs a cluster that asks for tokens; see `hexad token first --help`"
            );
        }
        ensure!(hash.is_none_or(is_hash), "admin_token_sha256 is the hash that `hexad token first` prints");
        Ok(())
    }

    fn check_durations(&self) -> Result<()> {
        let (node, http) = (self.node_settings()?, self.http_settings()?);
        for (name, duration) in [
            ("query_time_max", node.query_time_max),
            ("dead_after", node.dead_after),
            ("flush_interval", node.flush_interval),
            ("load_timeout", node.load_timeout),
            ("confined_load_time_max", node.confined_load_time_max),
            ("review_interval", node.review_interval),
            ("demand_window", node.demand_window),
            ("founding_delay", node.founding_delay),
            ("http.timeout", http.timeout),
            ("http.oidc_key_age_max", http.oidc_key_age_max),
            ("http.patience", http.patience),
            ("http.drain_time_max", http.drain_time_max),
        ] {
            ensure!(duration <= DURATION_MAX, "{name} may be at most 10,000 years");
        }
        Ok(())
    }

    /// All that the file says about one node. It leaves out the other machines, which change while the node runs.
    pub fn text_for(&self, id: NodeId) -> Result<String> {
        let own = self.all_entries().into_iter().filter(|entry| entry.member.id == id);
        let machines =
            own.map(|entry| Machine { nodes: None, joins: false, ..entry.machine.clone() }).collect();
        Ok(toml::to_string(&Self { machines, retired: BTreeSet::new(), ..self.clone() })?)
    }

    /// How many copies each zone is founded with.
    pub fn copy_count(&self) -> Result<CopyCount> {
        Ok(match &self.copies {
            None => self.copies_that_fit()?,
            Some(toml::Value::String(text)) => text.parse()?,
            Some(other) => other.to_string().parse()?,
        })
    }

    /// The copies of a zone are equally large, or some node would have two shards.
    fn copies_that_fit(&self) -> Result<CopyCount> {
        let Some(text) = &self.expected_triples else { return Ok(CopyCount::default()) };
        let triples =
            hexad_bench::parse_count(text).context("expected_triples is a number, such as \"2G\"")?;
        let nodes_min = triples.div_ceil(self.memory_bytes(false)? as u64 / BUDGET_BYTES_PER_TRIPLE);
        let mut zones = BTreeMap::<&str, u64>::new();
        for machine in self.machines.iter().filter(|machine| !machine.joins) {
            *zones.entry(&machine.zone).or_default() += u64::from(machine.nodes.unwrap_or(1));
        }
        let fits = |count: u64| zones.values().all(|nodes| nodes % count == 0 && nodes / count >= nodes_min);
        let count = (2..=FITTED_COPIES_MAX).rfind(|&count| !zones.is_empty() && fits(count.into()));
        Ok(count.and_then(NonZeroU16::new).map(CopyCount::Fixed).unwrap_or_default())
    }

    pub fn memory_bytes(&self, is_voter: bool) -> Result<usize> {
        let text = self.voter_memory.as_ref().filter(|_| is_voter).or(self.memory.as_ref());
        let text = text.map_or(DEFAULT_MEMORY, String::as_str);
        let Ok(ByteSize(bytes)) = text.parse() else { bail!("{text:?} is not a size, such as 512MiB") };
        ensure!(bytes >= MEMORY_BYTES_MIN as u64, "a node needs at least 128MiB of memory, not {text}");
        Ok(usize::try_from(bytes)?)
    }

    /// The certificate that clients must trust, if the cluster speaks TLS.
    pub fn authority(&self) -> Option<PathBuf> {
        self.certificates.as_ref().map(|folder| folder.join("ca.pem"))
    }

    pub fn node_settings(&self) -> Result<hexad_node::Settings> {
        self.settings.clone().try_into().context("in [settings]")
    }

    pub fn http_settings(&self) -> Result<hexad_server::Settings> {
        let mut settings: hexad_server::Settings = self.http.clone().try_into().context("in [http]")?;
        let names = self.machines.iter().flat_map(|machine| [machine.host.as_str(), machine.http_host()]);
        settings.allowed_hosts.extend(names.filter(|name| name.parse::<IpAddr>().is_err()).map(String::from));
        Ok(settings)
    }

    /// The nodes that have not been retired.
    pub fn entries(&self) -> Vec<Entry<'_>> {
        self.all_entries().into_iter().filter(|entry| !self.retired.contains(&entry.member.id)).collect()
    }

    /// The first members of a cluster that is founded from this file.
    pub fn founders(&self) -> Vec<Member> {
        let entries = self.entries();
        let (mut founders, joiners): (Vec<_>, Vec<_>) = entries.iter().partition(|it| !it.machine.joins);
        // Such a file has outlived one cluster, and may be used to found another to restore a backup into.
        let has_history = founders.is_empty() || !self.retired.is_empty();
        if has_history {
            founders.extend(joiners);
        }
        let mut founders: Vec<Member> = founders.into_iter().map(|entry| entry.member.clone()).collect();
        if has_history {
            hexad_node::choose_voters(&mut founders, self.node_settings().unwrap_or_default().voters_max);
            self.spread_votes(&mut founders);
        }
        founders
    }

    /// Every node of the file, retired or not.
    pub fn all_entries(&self) -> Vec<Entry<'_>> {
        let scheme = if self.certificates.is_some() { "https" } else { "http" };
        let mut entries = Vec::new();
        let mut founders = Vec::new();
        for machine in &self.machines {
            let (port, peer_port) = machine.first_ports();
            for index in 0..machine.nodes.unwrap_or(1) {
                let member = Member {
                    id: entries.len() as NodeId + 1,
                    zone: machine.zone.clone(),
                    peer_address: with_port(&machine.host, peer_port + index),
                    http: format!("{scheme}://{}", with_port(machine.http_host(), port + index)),
                    voter: false,
                    memory_bytes: 0,
                };
                founders.extend((!machine.joins).then(|| (index, member.clone())));
                entries.push(Entry { member, machine, http_port: port + index });
            }
        }
        // Each machine's first node comes before any machine's second, so that voters do not share one.
        founders.sort_by_key(|&(index, _)| index);
        let mut founders: Vec<Member> = founders.into_iter().map(|(_, member)| member).collect();
        let voters_max = self.node_settings().unwrap_or_default().voters_max;
        hexad_node::choose_voters(&mut founders, voters_max);
        // Shards are dealt out by id. Where zones have unlike machines, the other order can heap votes on one.
        if has_shard_with_half_of_the_votes(&founders) {
            let mut by_id = founders.clone();
            by_id.sort_by_key(|founder| founder.id);
            hexad_node::choose_voters(&mut by_id, voters_max);
            if !has_shard_with_half_of_the_votes(&by_id) {
                founders = by_id;
            }
        }
        self.spread_votes(&mut founders);
        founders.iter().for_each(|founder| entries[founder.id as usize - 1].member.voter = founder.voter);
        // `check` has reported a size that does not parse.
        let budgets = [false, true].map(|is_voter| self.memory_bytes(is_voter).unwrap_or(MEMORY_BYTES_MIN));
        for Entry { member, .. } in &mut entries {
            member.memory_bytes = budgets[usize::from(member.voter)];
        }
        entries
    }

    /// Moves votes within their zones, if that leaves no shard with three of six. A zone that has fewer nodes than there
    /// are shards gives each several, so votes that were dealt out by position can meet on one.
    fn spread_votes(&self, founders: &mut [Member]) {
        let mut voters: Vec<&Member> = founders.iter().filter(|founder| founder.voter).collect();
        if voters.len() != 6 || founders.len().max(self.shards.unwrap_or(0)) > SEARCHED_MAX {
            return;
        }
        let copies = self.copy_count().unwrap_or_default();
        let Ok(placement) = hexad_node::initial_placement(founders, self.shards, copies) else { return };
        let excess = |voters: &Vec<&Member>| -> usize {
            let is_voter = |&node: &NodeId| voters.iter().any(|voter| voter.id == node);
            let votes = placement.shards().iter().map(|shard| shard.serving().filter(is_voter).count());
            votes.map(|votes| votes.saturating_sub(2)).sum()
        };
        while excess(&voters) > 0 {
            let mut choices = Vec::new();
            for heir in founders.iter().filter(|founder| !voters.contains(founder)) {
                for seat in (0..voters.len()).filter(|&seat| voters[seat].zone == heir.zone) {
                    choices.push([&voters[..seat], &[heir], &voters[seat + 1..]].concat());
                }
            }
            match choices.into_iter().min_by_key(excess) {
                Some(better) if excess(&better) < excess(&voters) => voters = better,
                _ => return,
            }
        }
        let ids: Vec<NodeId> = voters.iter().map(|voter| voter.id).collect();
        founders.iter_mut().for_each(|founder| founder.voter = ids.contains(&founder.id));
    }
}

/// Whether the loss of one shard would stop the log too.
fn has_shard_with_half_of_the_votes(founders: &[Member]) -> bool {
    hexad_node::initial_placement(founders, None, CopyCount::default()).is_ok_and(|placement| {
        let is_voter = |&node: &NodeId| placement.member(node).is_some_and(|member| member.voter);
        let votes = placement.shards().iter().map(|shard| shard.serving().filter(is_voter).count());
        2 * votes.max().unwrap_or(0) >= placement.voters().count()
    })
}

impl Machine {
    /// The `index`th node of a local cluster.
    ///
    /// On Linux all of 127/8 is loopback, so every listener of a cluster can have the same port, and clusters
    /// on different ports never collide. Peers use other addresses than clients do: a firewall rule then cuts
    /// a node off from its peers, and leaves it free to be asked what it knows. Elsewhere there is only
    /// 127.0.0.1, and each node takes two ports.
    pub fn local(index: usize, zone: String, port: u16) -> Self {
        if !cfg!(target_os = "linux") {
            let port = port.saturating_add(2 * index as u16);
            let (port, peer_port) = (Some(port), Some(port.saturating_add(1)));
            return Self { zone, host: Ipv4Addr::LOCALHOST.to_string(), port, peer_port, ..Self::default() };
        }
        let (high, low) = (index / ADDRESSES_PER_OCTET, index % ADDRESSES_PER_OCTET + 1);
        let network = usize::from(port) % ADDRESSES_PER_OCTET + 1;
        let (host, http_host) = (format!("127.{network}.{high}.{low}"), Some(format!("127.0.{high}.{low}")));
        Self { zone, host, http_host, port: Some(port), peer_port: Some(port), ..Self::default() }
    }

    pub fn http_host(&self) -> &str {
        self.http_host.as_ref().unwrap_or(&self.host)
    }

    pub fn is_loopback(&self) -> bool {
        hexad_runtime::is_loopback(&self.host)
    }

    pub fn first_ports(&self) -> (u16, u16) {
        let port = self.port.unwrap_or(DEFAULT_PORT);
        (port, self.peer_port.unwrap_or(port.saturating_add(PEER_PORT_OFFSET)))
    }
}

fn with_port(host: &str, port: u16) -> String {
    if host.contains(':') { format!("[{host}]:{port}") } else { format!("{host}:{port}") }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cluster_is_founded_with_as_many_equal_copies_as_its_expected_size_allows() {
        let copies = |nodes: u16, assignments: &[&str]| {
            let machine =
                |zone: &str| Machine { zone: zone.into(), nodes: Some(nodes), ..Machine::default() };
            let machines = ["a", "b", "c"].map(machine).into();
            let mut config = Config { machines, memory: Some("3GiB".into()), ..Config::default() };
            assignments.iter().for_each(|it| config.set(it).unwrap());
            config.copy_count().map(|count| count.to_string()).ok()
        };
        for (nodes, triples, count) in
            [(133, "40G", 1), (132, "16G", 2), (132, "2G", 4), (15, "1G", 3), (13, "1M", 1)]
        {
            assert_eq!(copies(nodes, &[&format!("expected_triples={triples}")]), Some(count.to_string()));
        }
        assert_eq!(copies(12, &[]).unwrap(), "1");
        assert_eq!(copies(12, &["expected_triples=1M", "copies=2"]).unwrap(), "2");
        assert_eq!(copies(12, &["expected_triples=many"]), None);
    }

    #[test]
    fn voters_are_on_different_machines_that_have_two_nodes_each() {
        let machine = |at: usize| {
            let (zone, host) = (["a", "b", "c"][at / 2].into(), format!("10.0.0.{at}"));
            Machine { zone, host, nodes: Some(2), ..Machine::default() }
        };
        let config = Config { machines: (0..6).map(machine).collect(), ..Config::default() };
        let entries = config.entries();
        let voters = entries.iter().filter(|entry| entry.member.voter);
        assert_eq!(voters.map(|entry| &entry.machine.host).collect::<BTreeSet<_>>().len(), 6);
    }

    #[test]
    fn no_shard_has_half_of_the_votes_where_zones_have_unlike_machines() {
        let machine = |(at, (zone, nodes)): (usize, (&str, u16))| {
            let (zone, host) = (zone.into(), format!("10.0.0.{at}"));
            Machine { zone, host, nodes: Some(nodes), ..Machine::default() }
        };
        let cases: [&[_]; _] = [
            &[("a", 3), ("b", 2), ("b", 1), ("c", 3)],
            &[("a", 4), ("b", 2), ("b", 2), ("c", 4)],
            &[("a", 7), ("b", 6), ("c", 4), ("c", 4), ("c", 4)],
            &[("a", 3), ("b", 3), ("c", 7), ("d", 2), ("d", 2)],
        ];
        for sizes in cases {
            let machines = sizes.iter().copied().enumerate().map(machine).collect();
            let founders = Config { machines, ..Config::default() }.founders();
            assert!(!has_shard_with_half_of_the_votes(&founders), "{sizes:?}");
        }
    }

    #[test]
    fn voters_are_on_different_machines() {
        let machine = |at: usize| {
            let (zone, host) = (["a", "b", "c"][at / 2].into(), format!("10.0.0.{at}"));
            Machine { zone, host, nodes: Some(25), ..Machine::default() }
        };
        let config =
            Config { cluster: "c".into(), machines: (0..6).map(machine).collect(), ..Config::default() };
        config.check().unwrap();
        let entries = config.entries();
        let voters = entries.iter().filter(|entry| entry.member.voter);
        assert_eq!(voters.map(|entry| &entry.machine.host).collect::<BTreeSet<_>>().len(), 6);
        assert_eq!(entries[26].member.http, "http://10.0.0.1:7879");
        assert_eq!(entries[26].member.peer_address, "10.0.0.1:8879");
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn local_clusters_on_neighbouring_ports_share_no_socket() {
        let mut sockets = BTreeSet::new();
        for port in [7878, 7879] {
            let machines = (0..1000).map(|index| Machine::local(index, "a".into(), port)).collect();
            for Entry { member, .. } in (Config { machines, ..Config::default() }).entries() {
                assert!(
                    sockets.insert(member.http) && sockets.insert(format!("http://{}", member.peer_address))
                );
            }
        }
        assert!(sockets.contains("http://127.0.0.1:7878"));
    }

    #[test]
    fn a_duration_that_would_overflow_the_clock_is_refused() {
        let machines = vec![Machine::local(0, "a".into(), DEFAULT_PORT)];
        let mut config = Config { cluster: "c".into(), machines, ..Config::default() };
        config.set("query_time_max=10000y").unwrap();
        config.check().unwrap();
        config.set("query_time_max=500000000000y").unwrap();
        assert!(config.check().unwrap_err().to_string().contains("query_time_max"));
    }

    #[test]
    fn a_misspelt_setting_is_named() {
        let mut config = Config::default();
        config.set("http.slow_query=2s").unwrap();
        assert_eq!(config.http_settings().unwrap().slow_query.as_secs(), 2);
        config.set("hub_entires_min=5").unwrap();
        assert!(format!("{:#}", config.node_settings().unwrap_err()).contains("hub_entires_min"));
    }
}
