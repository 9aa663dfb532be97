//! `hexad cluster status`: asks all the nodes at once, and waits for none of them for long.

use std::io::Write;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use hexad_model::{Member, NodeId};
use hexad_node::NodeState;
use hexad_server::Readiness;
use serde::Serialize;
use tokio::time::{Instant, timeout_at};

use super::Folder;
use crate::config::{Config, Entry};

const ANSWER_TIME_MAX: Duration = Duration::from_millis(1200);

#[derive(Serialize)]
struct Status {
    nodes: Vec<Row>,
    #[serde(skip_serializing_if = "Option::is_none")]
    outage: Option<String>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    stalled_repairs: Vec<String>,
}

impl Status {
    fn into_text(self) -> String {
        let mut paragraphs = vec![table(self.nodes)];
        paragraphs.extend(self.outage.map(|outage| format!("Outage: {outage}")));
        paragraphs.extend(self.stalled_repairs.iter().map(|stall| format!("Repair: {stall}")));
        paragraphs.join("\n\n")
    }
}

#[derive(Serialize)]
struct Row {
    id: NodeId,
    zone: String,
    pid: Option<i32>,
    address: String,
    http: String,
    data_dir: PathBuf,
    voter: bool,
    leader: bool,
    state: &'static str,
}

pub struct Prober {
    client: reqwest::Client,
    cluster: String,
}

impl Prober {
    pub fn new(config: &Config) -> Result<Self> {
        let client = crate::client::builder("http", config.authority().as_deref())?
            .no_proxy()
            .pool_max_idle_per_host(0)
            .build()?;
        Ok(Self { client, cluster: config.cluster.clone() })
    }

    /// What each node says of itself. Some other cluster's node on its port counts as silence.
    pub async fn ask<'a>(&self, members: impl Iterator<Item = &'a Member>) -> Vec<Option<Readiness>> {
        let deadline = Instant::now() + ANSWER_TIME_MAX;
        join_all(members.map(async |member| {
            let ask = async { self.client.get(format!("{}/ready", member.http)).send().await?.json().await };
            let answer: Readiness = timeout_at(deadline, ask).await.ok()?.ok()?;
            (answer.cluster == self.cluster && answer.id == member.id).then_some(answer)
        }))
        .await
    }
}

pub async fn print(folder: &Folder, as_json: bool) -> Result<()> {
    let config = folder.config()?;
    let entries = config.entries();
    let answers = Prober::new(&config)?.ask(entries.iter().map(|entry| &entry.member)).await;
    // A leader that was cut off may not know yet that it has been replaced. Its successor has committed more.
    let leader = answers.iter().flatten().filter(|answer| answer.leader).max_by_key(|answer| answer.commit);
    let stalled_repairs = leader.map(|answer| answer.stalled_repairs.clone()).unwrap_or_default();
    let leader = leader.map(|answer| answer.id);
    // A node that is merely cut off also finds no leader, so its word counts only if no other leads.
    let outage =
        answers.iter().flatten().find_map(|answer| answer.outage.clone()).filter(|_| leader.is_none());
    let host = folder.host()?;
    let row = |(entry, answer): (Entry<'_>, Option<Readiness>)| {
        let Entry { member, machine, .. } = entry;
        let pid = folder.pid(member.id).map(|pid| pid.as_raw_nonzero().get());
        let is_here = host.as_ref().is_none_or(|host| *host == machine.host);
        let state = match answer.as_ref().map(|answer| answer.state) {
            Some(NodeState::Ready) => "ready",
            Some(NodeState::CatchingUp) => "catching-up",
            None if is_here && !folder.is_running(member.id) => "down",
            Some(NodeState::Unreachable) | None => "unreachable",
        };
        Row {
            id: member.id,
            pid,
            address: machine.host.clone(),
            data_dir: folder.data_dir(member.id),
            voter: answer.filter(|answer| answer.epoch.is_some()).map_or(member.voter, |answer| answer.voter),
            leader: leader == Some(member.id),
            state,
            zone: member.zone,
            http: member.http,
        }
    };
    let status =
        Status { nodes: entries.into_iter().zip(answers).map(row).collect(), outage, stalled_repairs };
    let text = if as_json { format!("{:#}", serde_json::to_value(status)?) } else { status.into_text() };
    Ok(writeln!(std::io::stdout(), "{text}")?)
}

fn table(rows: Vec<Row>) -> String {
    let mut table = crate::client::table(["id", "zone", "state", "log", "pid", "http", "address"]);
    for Row { id, zone, pid, address, http, voter, leader, state, .. } in rows {
        let part = if leader {
            "leader"
        } else if voter {
            "voter"
        } else {
            ""
        };
        let pid = pid.map(|pid| pid.to_string()).unwrap_or_default();
        table.add_row([id.to_string(), zone, state.into(), part.into(), pid, http, address]);
    }
    table.to_string()
}
