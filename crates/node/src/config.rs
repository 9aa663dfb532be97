//! What a node is told when it starts.

use std::time::Duration;

use hexad_model::{AccessPolicy, CopyCount, Member};
use serde::{Deserialize, Serialize};

#[derive(Debug, Clone)]
pub struct NodeConfig {
    /// The cluster's name, which catches a node that was given the wrong file. Its identity is its random id.
    pub cluster: String,
    /// This node.
    pub me: Member,
    /// Every node that the configuration lists. They are where to look for the cluster; who belongs to it is
    /// in the commit log.
    pub seeds: Vec<Member>,
    /// The first members, if a cluster is founded from this configuration. After that it is not used.
    pub founders: Vec<Member>,
    /// How many shards such a cluster is founded with. By default, as many as its largest copy has nodes.
    pub shards: Option<usize>,
    /// How many copies of the graph each zone of such a cluster holds.
    pub copies: CopyCount,
    /// The policy in the cluster's file. [`Node::access_policy`](crate::Node::access_policy) is the one in force.
    pub access: AccessPolicy,
    pub settings: Settings,
    // Off by default. It lets the log go on when a voter's disk is lost and no majority runs. It is off because an empty
    // folder may be a sound disk that failed to mount, with the last copy of a write. Turn it on for one start, when the
    // disk is known to be gone. See journal/bugs/m8-unmounted-disk.md.
    /// The operator's word that this folder, if it is empty or has lost its log, replaces a disk that is gone for good.
    pub replaces_lost_disk: bool,
}

/// What an operator may tune. Nodes should agree on `voters_max`, and need not on the rest.
/// Durations are written like `2s` or `10min`.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// The longest that a query may run, and so the least for which overwritten versions are kept.
    #[serde(with = "humantime_serde")]
    pub query_time_max: Duration,
    /// For how long a snapshot can be asked for after a write has replaced it. The log's leader decides.
    #[serde(with = "humantime_serde")]
    pub history: Duration,
    /// The most memory that one operator of a query takes before it spills, if the budget allows that much.
    pub operator_bytes_max: usize,
    /// The most rows that the operators of a query pass on at a time.
    pub batch_rows_max: usize,
    // Off by default. It lets the fuzzer reach joins and exchanges that otherwise need thousands of rows; the gain was
    // not measured. It is off because the plans are bad on purpose. Turn it on only in tests. See
    // journal/conformance.md.
    /// For tests: plans from random statistics and thresholds, so that small graphs meet the plans of large ones.
    pub scramble_plans: bool,
    // Off by default. It lets the simulation and the fuzzer reach large updates with a few triples. It is off because a load
    // takes ten times as long as a small write. Turn it on only in tests. See journal/large-updates.md.
    /// For tests: an update of more quads than this is committed as a load, however well it fits in the log.
    pub logged_quads_max: Option<usize>,
    /// The most disk space that queries may spill to, all together.
    pub spill_bytes_max: u64,
    /// An object with more entries than this becomes a hub. By default it grows with the number of shards.
    pub hub_entries_min: Option<u64>,
    /// How long a node may be silent before its replicas and its vote go to others in its zone.
    #[serde(with = "humantime_serde")]
    pub dead_after: Duration,
    /// The most voters that the commit log has, from 3 to 6. With five or six, one can restart while another is down.
    /// With three, fewer nodes matter: it goes on while two voters run, whichever other nodes fail.
    pub voters_max: usize,
    /// A shard that is larger than this is split in two.
    pub shard_bytes_max: u64,
    /// A shard gets extra replicas only if queries give its node this many milliseconds of work a second. 0 allows none.
    pub extra_replicas_from_ms: u32,
    /// And only once queries have waited for the average core of the shard's nodes for this many milliseconds a second, for as long
    /// as a copy of the shard takes. With 0, the work alone decides.
    pub extra_replicas_from_waits_ms: u32,
    /// That work is averaged over about this long. An extra replica goes when forty times as long has not needed it.
    #[serde(with = "humantime_serde")]
    pub demand_window: Duration,
    /// Merges write files of a 64th of their shard, and at most 256 MiB, but of at least this size.
    pub piece_bytes_min: u64,
    /// How fast one node sends files to replicas that are being built, unless its queries are waiting.
    pub copy_bytes_per_second: u64,
    /// How fast one node re-reads its own files in search of corruption.
    pub scrub_bytes_per_second: u64,
    /// The longest that an applied commit stays only in memory, and so keeps the log from being trimmed.
    #[serde(with = "humantime_serde")]
    pub flush_interval: Duration,
    /// How much of the log is kept so that a replica that was away can replay it, rather than be copied.
    pub log_retained_bytes: u64,
    /// How long a bulk load may be silent before it is aborted and its files are removed.
    #[serde(with = "humantime_serde")]
    pub load_timeout: Duration,
    /// How long a load without the admin role may stay open. Splits and new hubs wait for it meanwhile.
    #[serde(with = "humantime_serde")]
    pub confined_load_time_max: Duration,
    /// How often the leader reviews the placement, and each node its hubs.
    #[serde(with = "humantime_serde")]
    pub review_interval: Duration,
    /// How long a node must have run before it founds a cluster, so that an existing one can make itself known.
    /// It covers an election and a `review_interval`.
    #[serde(with = "humantime_serde")]
    pub founding_delay: Duration,
}

impl Settings {
    /// In the units of a [`Demand`](crate::Demand).
    pub(crate) fn busy_from(&self) -> Option<f64> {
        (self.extra_replicas_from_ms > 0).then(|| f64::from(self.extra_replicas_from_ms) * 1e3)
    }
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            query_time_max: Duration::from_secs(600),
            history: Duration::from_secs(3600),
            operator_bytes_max: 1 << 30,
            batch_rows_max: 64 << 10,
            scramble_plans: false,
            logged_quads_max: None,
            spill_bytes_max: 4 << 30,
            hub_entries_min: None,
            dead_after: Duration::from_secs(120),
            voters_max: 6,
            shard_bytes_max: 64 << 30,
            extra_replicas_from_ms: 20,
            extra_replicas_from_waits_ms: 100,
            demand_window: Duration::from_secs(15),
            piece_bytes_min: hexad_store::PIECE_BYTES_MIN,
            copy_bytes_per_second: 256 << 20,
            scrub_bytes_per_second: 2 << 20,
            flush_interval: Duration::from_secs(30),
            log_retained_bytes: 512 << 20,
            load_timeout: Duration::from_secs(20),
            confined_load_time_max: Duration::from_secs(4 * 3600),
            review_interval: Duration::from_secs(2),
            founding_delay: Duration::from_secs(4),
        }
    }
}
