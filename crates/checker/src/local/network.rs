//! Cuts between nodes, by nftables. Clients still reach every node, as they use other addresses.

use std::ops::RangeInclusive;
use std::process::Command;

use anyhow::{Context, Result};

use super::cluster::Node;
use super::run;

const HEAL: &str = "add table ip checker; delete table ip checker";
const LONG: &str = "meta length > 2000";

#[derive(Debug, Clone, Copy)]
pub enum Cut {
    /// Every packet. TCP soon stalls in the other direction too, for want of acknowledgements.
    Packets,
    /// Only the connections that were dialled in this direction, as a stateful firewall does.
    Calls,
    /// One packet in five.
    Lossy,
    /// Those that carry more than a few small messages.
    LongPackets,
}

pub fn cut(from: &[Node], to: &[Node], how: Cut) -> Result<()> {
    let (Some(node), Some(_)) = (from.first(), to.first()) else { return Ok(()) };
    let condition = match how {
        Cut::Packets => String::new(),
        Cut::Calls => format!("tcp dport {}", node.http.rsplit(':').next().unwrap_or_default()),
        Cut::Lossy => "numgen random mod 5 == 0".into(),
        Cut::LongPackets => LONG.into(),
    };
    let rule =
        format!("ip saddr {{ {} }} ip daddr {{ {} }} {condition} drop", addresses(from), addresses(to));
    nft(&format!("table ip checker {{ chain cuts {{ type filter hook input priority 0; {rule}; }}; }}"))
}

/// Cuts this machine's nodes off from those on other machines. Clients use other ports.
pub fn cut_machine(peer_ports: RangeInclusive<u32>, how: Cut) -> Result<()> {
    let ports = format!("{}-{}", peer_ports.start(), peer_ports.end());
    let (calls, replies) = (format!("iif != lo tcp dport {ports}"), format!("iif != lo tcp sport {ports}"));
    let rules = match how {
        Cut::Packets => format!("{calls} drop; {replies} drop"),
        Cut::Calls => format!("{calls} drop"),
        Cut::Lossy => format!("{calls} numgen random mod 5 == 0 drop"),
        Cut::LongPackets => format!("{calls} {LONG} drop"),
    };
    nft(&format!("table ip checker {{ chain cuts {{ type filter hook input priority 0; {rules}; }}; }}"))
}

/// Puts one partition in the place of all other cuts, in a single step.
pub fn repartition(some: &[Node], rest: &[Node]) -> Result<()> {
    let rule = |from, to| format!("ip saddr {{ {} }} ip daddr {{ {} }} drop", addresses(from), addresses(to));
    let rules = format!("{}; {}", rule(some, rest), rule(rest, some));
    nft(&format!(
        "{HEAL}; table ip checker {{ chain cuts {{ type filter hook input priority 0; {rules}; }}; }}"
    ))
}

/// Drops each new connection's SYNs for 2.5 s, so that the one which is sent after 3 s opens it.
pub fn slow_dials(nodes: &[Node]) -> Result<()> {
    let (flow, peers) = ("ip saddr . tcp sport . ip daddr", addresses(nodes));
    let set = "type ipv4_addr . inet_service . ipv4_addr; flags dynamic, timeout";
    let syn = format!("ip saddr {{ {peers} }} ip daddr {{ {peers} }} tcp flags & (syn | ack) == syn");
    nft(&format!(
        "table ip checker {{ counter slowed {{ }}; set known {{ {set}; timeout 30s; }}; \
         set young {{ {set}; timeout 2s500ms; }}; chain cuts {{ type filter hook input priority 0; \
         {syn} {flow} != @known add @known {{ {flow} }} add @young {{ {flow} }} counter name slowed; \
         {syn} {flow} @young drop; }}; }}"
    ))
}

/// How many connections [`slow_dials`] has held up.
pub fn dials_slowed() -> Result<u64> {
    let listing = run(Command::new("nft").arg("list counter ip checker slowed"))?;
    let count = listing.split_whitespace().skip_while(|&word| word != "packets").nth(1);
    Ok(count.context("a counter has packets")?.parse()?)
}

fn addresses(nodes: &[Node]) -> String {
    nodes.iter().map(|node| &*node.address).collect::<Vec<_>>().join(", ")
}

pub fn heal() -> Result<()> {
    nft(HEAL)
}

fn nft(script: &str) -> Result<()> {
    run(Command::new("nft").arg(script)).map(drop)
}
