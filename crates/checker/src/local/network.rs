//! Cuts between nodes, by nftables. Clients still reach every node, as they use other addresses.

use std::process::Command;

use anyhow::Result;

use super::cluster::Node;
use super::run;

#[derive(Debug, Clone, Copy)]
pub enum Cut {
    /// Every packet. TCP soon stalls in the other direction too, for want of acknowledgements.
    Packets,
    /// Only the connections that were dialled in this direction, as a stateful firewall does.
    Calls,
    /// One packet in five.
    Lossy,
}

pub fn cut(from: &[Node], to: &[Node], how: Cut) -> Result<()> {
    let (Some(node), Some(_)) = (from.first(), to.first()) else { return Ok(()) };
    let addresses = |nodes: &[Node]| nodes.iter().map(|node| &*node.address).collect::<Vec<_>>().join(", ");
    let condition = match how {
        Cut::Packets => String::new(),
        Cut::Calls => format!("tcp dport {}", node.http.rsplit(':').next().unwrap_or_default()),
        Cut::Lossy => "numgen random mod 5 == 0".into(),
    };
    let rule =
        format!("ip saddr {{ {} }} ip daddr {{ {} }} {condition} drop", addresses(from), addresses(to));
    nft(&format!("table ip checker {{ chain cuts {{ type filter hook input priority 0; {rule}; }}; }}"))
}

pub fn heal() -> Result<()> {
    nft("add table ip checker; delete table ip checker")
}

fn nft(script: &str) -> Result<()> {
    run(Command::new("nft").arg(script)).map(drop)
}
