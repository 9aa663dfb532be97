//! What a node still has that a purge must remove. It is judged from the disk, so that no step is merely believed done.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use hexad_log::{LogFiles, LogStatus, PurgeStep, Record};
use hexad_model::{Commit, Error, Layout, NodeId, Purge, Result};
use hexad_runtime::{Message, TrafficClass};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use super::{APPEND_TIMEOUT, Purging, RETRY_GAP};
use crate::recovery::{KEPT_FOLDER, undo::UNDONE_FOLDER};
use crate::{Node, load};

const CALL_TIMEOUT: Duration = Duration::from_secs(5);
/// A node that has missed nothing needs a look at its files to know that, and its clients wait so long.
const HOLD_TIME_MAX: Duration = Duration::from_secs(3);
const HOLD_GAP: Duration = Duration::from_millis(20);
/// Each request to trim the log is a commit, and makes every store flush. The gap doubles up to the maximum.
const TRIM_GAP_MIN: Duration = Duration::from_secs(2);
const TRIM_GAP_MAX: Duration = Duration::from_secs(30);

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Remains {
    /// Files from before the purge, which the node is getting rid of.
    pub old: Vec<String>,
    /// Work that is under way, and may have begun before the purge.
    pub unfinished: Vec<String>,
    /// The paths of what may be a write's only copy.
    pub set_aside: Vec<String>,
    /// Whether a store has yet to be swept, or could not make an erasure durable.
    pub has_unswept_store: bool,
    /// That of the node's zone.
    pub base: Commit,
    has_old_entries: bool,
}

impl Remains {
    pub(super) fn into_lines(self) -> Vec<String> {
        let set_aside = self.set_aside.into_iter().map(|path| format!("{path} is set aside"));
        self.old.into_iter().chain(self.unfinished).chain(set_aside).collect()
    }
}

#[derive(Serialize, Deserialize)]
struct AskRemains {
    layout_version: Commit,
}

impl Message for AskRemains {
    const NAME: &'static str = "node.purge_remains";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Bulk;
    const IS_NAMED: bool = true;
    type Reply = Remains;
}

pub(super) fn answer_peers(node: &Arc<Node>) {
    let this = node.clone();
    node.env().net.handle(move |_, AskRemains { layout_version }| {
        let node = this.clone();
        async move {
            let remains = find(&node, node.log().layout_at_least(layout_version).await?).await?;
            node.purging.must_look_again.fetch_or(!remains.old.is_empty(), Relaxed);
            Ok(remains)
        }
    });
}

async fn find(node: &Arc<Node>, layout: Arc<Layout>) -> Result<Remains> {
    let own = node.clone();
    node.env().tasks.blocking(move || own.find_remains(&layout)).await
}

/// Does what the node's other parts would otherwise put off, until it has no old file.
pub(super) async fn keep_cleaning(node: Arc<Node>) {
    let (log, Purging { cleaned_for, must_look_again, .. }) = (node.log(), &node.purging);
    let (mut layouts, mut trim_gap, mut next_trim) = (log.watch_layout(), TRIM_GAP_MIN, Instant::now());
    let mut had_log = false;
    while layouts.wait_for(|layout| !layout.purge.is_blank()).await.is_ok() {
        sleep(RETRY_GAP).await;
        // A new voter is sent the entries that the leader has yet to trim.
        let LogStatus { disk_bytes, is_abstaining, .. } = log.status();
        let has_log = disk_bytes > 0 && !is_abstaining;
        must_look_again.fetch_or(!std::mem::replace(&mut had_log, has_log) && has_log, Relaxed);
        if log.layout().purge.began_at <= cleaned_for.load(Relaxed) && !must_look_again.load(Relaxed) {
            continue;
        }
        // Until then the layout may be another history's.
        if node.arrival.get().is_none() {
            continue;
        }
        let layout = log.layout();
        let needed = if layout.purge.is_erasing() { layout.erasure_horizon() } else { layout.purge.began_at };
        if !log.has_base(needed) {
            log.hasten_base(needed);
        }
        if layout.purge.is_erasing() {
            continue;
        }
        let found = find(&node, layout.clone()).await;
        let Some(remains) = node.env().tasks.setbacks().note("finding what a purge left", found) else {
            continue;
        };
        if remains.old.is_empty() {
            node.forget_cached_terms();
            cleaned_for.store(layout.purge.ended_at, Relaxed);
            must_look_again.store(false, Relaxed);
            trim_gap = TRIM_GAP_MIN;
        } else if remains.has_old_entries && log.has_base(needed) && Instant::now() >= next_trim {
            // A later turn makes up for a failure.
            let outcome = log.append(Record::Purge(PurgeStep::Trim), Instant::now() + APPEND_TIMEOUT).await;
            node.env().tasks.setbacks().note("trimming the log after a purge", outcome);
            (next_trim, trim_gap) = (Instant::now() + trim_gap, TRIM_GAP_MAX.min(2 * trim_gap));
        }
    }
}

impl Node {
    /// Whether it has started after the end of `purge`, and may still have files from before. It is not ready then.
    pub(crate) fn has_missed_purge(&self, purge: Purge) -> bool {
        purge.has_ended()
            && self.arrival.get().is_none_or(|arrival| arrival.newest >= purge.ended_at)
            && self.may_have_remains(purge)
    }

    /// Whether it has yet to find that no file from before the last purge that has ended is left.
    pub(crate) fn may_have_remains(&self, purge: Purge) -> bool {
        self.purging.cleaned_for.load(Relaxed) < purge.ended_at
    }

    /// Holds a client's request back while this node [has missed a purge](Self::has_missed_purge).
    pub async fn wait_until_purged(&self, deadline: Instant) -> Result<()> {
        let give_up = deadline.min(Instant::now() + HOLD_TIME_MAX);
        while self.is_purging_itself() {
            if Instant::now() + HOLD_GAP >= give_up {
                return Err(Error::Unavailable(
                    "this node has missed a purge, and is erasing its own files; try another".into(),
                ));
            }
            sleep(HOLD_GAP).await;
        }
        Ok(())
    }

    /// A full disk may keep every node from finishing, and reads must go on then.
    pub fn is_purging_itself(&self) -> bool {
        self.has_missed_purge(self.log().layout().purge) && !self.replicas().cannot_write()
    }

    /// Asks every member.
    pub(super) async fn ask_for_remains(&self, layout: &Layout) -> Vec<(NodeId, Result<Remains>)> {
        let ask = |node| async move {
            let call = self.env().net.call(node, AskRemains { layout_version: layout.version });
            let late = |_| Err(Error::Unavailable("it is silent".into()));
            (node, timeout(CALL_TIMEOUT, call).await.unwrap_or_else(late))
        };
        join_all(Vec::from_iter(layout.placement.members().iter().map(|member| ask(member.id)))).await
    }

    /// This blocks.
    fn find_remains(&self, layout: &Layout) -> Result<Remains> {
        let (disk, purge, mut remains) = (&self.env().disk, layout.purge, Remains::default());
        remains.base = self.log().standing().base;
        self.replicas().find_remains(purge, &mut remains)?;
        if remains.has_unswept_store && remains.base < purge.began_at {
            remains.old.push("it waits for every replica of its zone to catch up".into());
        }
        remains.unfinished.extend(self.purging.obstacle.lock().clone());
        // Until then they may as well finish.
        if let Some(requests) = self.purging.requests.get().filter(|_| purge.has_ended())
            && let count @ 1.. = requests.end_outdated(purge)
        {
            remains.unfinished.push(format!("requests from before the purge have yet to end: {count}"));
        }

        let LogFiles { first_commit, set_aside } = LogFiles::find(disk)?;
        remains.set_aside.extend(set_aside);
        remains.has_old_entries = first_commit.is_some_and(|first| first <= layout.last_purged_commit());
        remains.old.extend(remains.has_old_entries.then(|| "the commit log has yet to be trimmed".into()));
        let is_old = |name: &String| name.parse().is_ok_and(|load: Commit| load <= purge.through);
        let staged = disk.list(load::STAGING_FOLDER)?.into_iter().find(is_old);
        remains
            .old
            .extend(staged.map(|name| format!("{}/{name} has the files of a load", load::STAGING_FOLDER)));
        // Or a power cut could bring back what was removed.
        if disk.exists(load::STAGING_FOLDER)? {
            disk.sync_dir(load::STAGING_FOLDER)?;
        }

        for folder in [KEPT_FOLDER, UNDONE_FOLDER] {
            remains.set_aside.extend(disk.list(folder)?.into_iter().map(|name| format!("{folder}/{name}")));
        }
        if let Some(surroundings) = self.purging.surroundings.get() {
            remains.set_aside.extend(surroundings.set_aside()?);
            if purge.has_ended() {
                surroundings.empty_logs(layout.timeline.number_of(purge.ended_at), &layout.placement)?;
            }
        }
        Ok(remains)
    }
}
