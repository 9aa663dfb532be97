//! `hexad purge`: removing what has been deleted from every file of every node.
//!
//! ```text
//! Begin    a commit: the snapshots before it are given up
//! sweep    each replica merges its orderings whole, which drops the deleted quads    replicas::purging
//! Erase…   commits: the terms that no stored quad uses leave their dictionaries      terms
//! End      a commit: each node gets rid of its old log, staged files and logs        remains
//! ```
//!
//! The layout says how far it has come, and every part follows the layout. So a purge goes on through any crash, with or
//! without the client that began it, and a node that was away does its part when it returns.

mod remains;
mod tags;
mod terms;

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use hexad_log::{Outcome, PurgeStep, Record};
use hexad_model::{Commit, Error, Layout, Placement, Purge, Result};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

pub(crate) use self::remains::Remains;
use crate::Node;

const RETRY_GAP: Duration = Duration::from_millis(500);
/// For what the nodes remove by themselves. A replica's folder also looks set aside just before it opens, and as it goes.
const SET_ASIDE_WAIT: Duration = Duration::from_secs(15);
const APPEND_TIMEOUT: Duration = Duration::from_secs(10);

/// What a node's process has outside its folder.
pub trait Surroundings: Send + Sync + 'static {
    /// The paths of whole folders that a recovery has set aside. This blocks.
    fn set_aside(&self) -> Result<Vec<String>>;
    /// Empties its log, and those beside it of nodes that are not among the `members`. It does so once for the purge with
    /// this number. This blocks.
    fn empty_logs(&self, purge: hexad_model::CommitNumber, members: &Placement) -> Result<()>;
    /// The `peers.key` that it runs with, if that is in a file.
    fn peer_key(&self) -> Option<String>;
    /// Keeps `key` in its place, durably. This blocks.
    fn replace_peer_key(&self, key: &str) -> Result<hexad_runtime::PeerTls>;
}

/// The requests of a node's clients. One from before a purge may have spooled or spilled what that removes.
pub trait Requests: Send + Sync + 'static {
    /// Cuts off the answers that `purge` outdates and that wait for their clients. Returns how many requests from before it
    /// have yet to end, with those.
    fn end_outdated(&self, purge: Purge) -> usize;
}

#[derive(Default)]
pub(crate) struct Purging {
    requests: OnceLock<Arc<dyn Requests>>,
    surroundings: OnceLock<Box<dyn Surroundings>>,
    /// The end of the last purge after which this process has found no old file.
    cleaned_for: AtomicU64,
    /// Whether it may have got one since. It stays ready meanwhile.
    must_look_again: AtomicBool,
    scans: AtomicU64,
    /// What keeps this node from erasing terms, if it leads.
    obstacle: Mutex<Option<String>>,
}

pub(crate) fn start(node: &Arc<Node>) {
    remains::answer_peers(node);
    tags::answer_peers(node);
    crate::id_scans::answer_peers(node);
    node.spawn_once_served(remains::keep_cleaning(node.clone()));
    node.spawn_once_served(terms::keep_erasing(node.clone()));
}

impl Node {
    /// Only the first call counts.
    pub fn set_surroundings(&self, surroundings: impl Surroundings) {
        let _ = self.purging.surroundings.set(Box::new(surroundings));
    }

    /// Only the first call counts.
    pub fn set_requests(&self, requests: Arc<dyn Requests>) {
        let _ = self.purging.requests.set(requests);
    }

    pub(crate) fn surroundings(&self) -> Result<&dyn Surroundings> {
        let found = self.purging.surroundings.get().map(Box::as_ref);
        found.ok_or_else(|| Error::Unavailable("the node is starting".into()))
    }

    /// How often this node has had the whole store read for unused terms.
    pub fn purge_scans(&self) -> u64 {
        self.purging.scans.load(std::sync::atomic::Ordering::Relaxed)
    }

    /// Begins to remove all that has been deleted so far, and returns the commit by which that was. Only after
    /// [`Error::Timeout`] may a failure have changed anything.
    pub async fn begin_purge(&self, deadline: Instant) -> Result<Commit> {
        self.check_nothing_is_set_aside().await?;
        while Instant::now() + APPEND_TIMEOUT < deadline {
            let point = self.read_commit(deadline).await?;
            let (through, layout) = (point.commit, self.log().layout_at_least(point.layout_version).await?);
            // Stores would keep the snapshot from before that hub began to spread.
            if layout.hubs.last_commit_without_spreading(through) == through {
                let checked_tags = self.check_tags(&layout, through).await?;
                match self.complete_notes(0, through).await {
                    // The leader was doing the same.
                    Err(Error::Conflict(_)) => continue,
                    outcome => outcome?,
                }
                match self
                    .log()
                    .append(Record::Purge(PurgeStep::Begin { through, checked_tags }), deadline)
                    .await?
                {
                    Outcome::Committed { .. } | Outcome::Repeated { .. } => return Ok(through),
                    Outcome::Conflict => {}
                    other => return Err(Error::Internal(format!("the log answered a purge with {other:?}"))),
                }
            }
            sleep(RETRY_GAP).await;
        }
        Err(Error::Unavailable("a hub is spreading, or tags keep changing; nothing was changed".into()))
    }

    /// What the latest purge is waiting for, a line each. It is done if there are none.
    pub async fn purge_waits(&self, deadline: Instant) -> Result<Vec<String>> {
        let layout = self.log().layout_at_least(self.read_commit(deadline).await?.layout_version).await?;
        if layout.purge.is_blank() {
            return Err(Error::Invalid("no purge has been begun".into()));
        }
        let mut waits = Vec::from_iter(
            layout.purge.is_erasing().then(|| "unused terms have yet to be erased".to_owned()),
        );
        for (node, remains) in self.ask_for_remains(&layout).await {
            let lines = match remains {
                Ok(remains) => remains.into_lines(),
                Err(error) => {
                    vec![format!("it must answer, or be retired and have its disk wiped ({error})")]
                }
            };
            waits.extend(lines.into_iter().map(|line| format!("node {node}: {line}")));
        }
        Ok(waits)
    }

    /// Those of a node that is away are found when it returns.
    async fn check_nothing_is_set_aside(&self) -> Result<()> {
        let give_up = Instant::now() + SET_ASIDE_WAIT;
        let named = loop {
            let (mut named, mut may_pass) = (Vec::new(), true);
            for (node, remains) in self.ask_for_remains(&self.log().layout()).await {
                for path in remains.into_iter().flat_map(|remains| remains.set_aside) {
                    may_pass &= path.starts_with("shards/") || path.starts_with("log/");
                    named.push(format!("{path} on node {node}"));
                }
            }
            if named.is_empty() {
                return Ok(());
            }
            if !may_pass || Instant::now() >= give_up {
                break named;
            }
            sleep(RETRY_GAP).await;
        };
        Err(Error::Conflict(format!(
            "these are set aside, and may hold the only copy of a write: {}. A node removes those in `log` and `shards` \
             once it has caught up; remove the others when you are sure that you do not need them. Nothing was changed",
            named.join(", ")
        )))
    }

    /// Fails if a tag has a triple that the snapshot `through` has not. Returns the commits of those that it has checked.
    async fn check_tags(&self, layout: &Layout, through: Commit) -> Result<Vec<Commit>> {
        let older = || layout.timeline.tags().iter().filter(|(_, tag)| **tag < through);
        let tagged = BTreeSet::from_iter(older().flat_map(|(_, &tag)| layout.snapshots_kept_for(tag)));
        let found = tags::holders(self, &tagged, through).await?;
        if found.is_empty() {
            return Ok(Vec::from_iter(tagged));
        }
        let holders =
            older().filter(|(_, tag)| layout.snapshots_kept_for(**tag).any(|it| found.contains(&it)));
        Err(Error::Conflict(format!(
            "these tags hold deleted triples: {}. Delete them first, with `hexad tag delete`. Nothing was changed",
            Vec::from_iter(holders.map(|(name, _)| name.as_str())).join(", ")
        )))
    }
}
