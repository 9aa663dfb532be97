//! What each node used during the window, from its Prometheus metrics.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use hyper::Uri;
use serde::Serialize;
use tokio::sync::watch;
use tokio::time::{sleep_until, timeout};

use super::{Client, Window};

/// Reading in between keeps most of the counts of a node that is killed or restarted.
const READ_EVERY: Duration = Duration::from_secs(15);
const PATIENCE: Duration = Duration::from_secs(3);

const COUNTERS: [&str; 4] = [
    "process_cpu_seconds_total",
    "hexad_network_sent_bytes_total",
    "hexad_network_sent_messages_total",
    "hexad_http_sent_bytes_total",
];
const MEMORY_GAUGES: [&str; 2] = ["hexad_memory_resident_bytes", "hexad_memory_peak_bytes"];

/// A figure is `None` if the node never gave it.
#[derive(Debug, Serialize)]
pub struct NodeUse {
    pub node: String,
    pub cpu_s: Option<f64>,
    pub sent_to_peers_bytes: Option<f64>,
    pub sent_to_peers_messages: Option<f64>,
    pub sent_to_clients_bytes: Option<f64>,
    /// Since the node started.
    pub peak_memory_bytes: Option<f64>,
}

/// Reads every node from the window's start until its end, or until `stop` is dropped.
pub async fn watch_nodes(
    client: &Arc<Client>,
    urls: &[Uri],
    window: Window,
    stop: watch::Receiver<()>,
) -> Result<Vec<NodeUse>> {
    let start = |url: &Uri| tokio::spawn(watch_node(client.clone(), url.clone(), window, stop.clone()));
    let mut nodes = Vec::new();
    for watcher in urls.iter().map(start).collect::<Vec<_>>() {
        nodes.push(watcher.await??);
    }
    nodes.retain(|node| node.cpu_s.is_some());
    Ok(nodes)
}

async fn watch_node(
    client: Arc<Client>,
    url: Uri,
    window: Window,
    mut stop: watch::Receiver<()>,
) -> Result<NodeUse> {
    let connections = client.connect_to(&url)?;
    let (mut latest, mut used, mut peak) = ([None; COUNTERS.len()], [None; COUNTERS.len()], None);
    let (mut next, mut is_last) = (window.start, false);
    while !is_last {
        is_last = tokio::select! {
            () = sleep_until(next.into()) => next == window.end,
            _ = stop.changed() => true,
        };
        next = window.end.min(Instant::now() + READ_EVERY);
        let Ok(Ok(text)) = timeout(PATIENCE, client.get(&connections, "/metrics")).await else { continue };
        for (index, name) in COUNTERS.into_iter().enumerate() {
            let Some(now) = sum_of(&text, name) else { continue };
            if let Some(before) = latest[index].replace(now) {
                // A counter that went down started again from zero.
                *used[index].get_or_insert(0.0) += if now < before { now } else { now - before };
            }
        }
        peak = MEMORY_GAUGES.iter().filter_map(|name| sum_of(&text, name)).chain(peak).reduce(f64::max);
    }
    let [cpu_s, sent_to_peers_bytes, sent_to_peers_messages, sent_to_clients_bytes] = used;
    let node = url.authority().map(ToString::to_string).unwrap_or_default();
    Ok(NodeUse {
        node,
        cpu_s,
        sent_to_peers_bytes,
        sent_to_peers_messages,
        sent_to_clients_bytes,
        peak_memory_bytes: peak,
    })
}

/// Of a metric, over all its labels.
pub fn sum_of(text: &str, name: &str) -> Option<f64> {
    let samples =
        text.lines().filter_map(|line| line.strip_prefix(name)).filter(|rest| rest.starts_with([' ', '{']));
    samples.filter_map(|rest| rest.rsplit(' ').next()?.parse::<f64>().ok()).reduce(|sum, value| sum + value)
}
