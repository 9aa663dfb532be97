//! Each node tells the voters with which file it has started.
//!
//! A folder cannot know what its node did on another one, as before an old copy was put back or a recovery was undone. The
//! [copies](super::copies) may have gone the same way. But any voter that remains shows that a file is missing.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use hexad_model::{Error, Format, NodeId, Result};
use hexad_node::Node;
use hexad_runtime::{Disk, Env, Message, TrafficClass};
use hexad_stored::Stored;
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout};

use super::files::Files;
use super::folder::STARTS_FILE;
use super::lines::FileName;

const FILES_PER_NODE_MAX: usize = 64;
const RETRY_GAP: Duration = Duration::from_secs(1);
const ANSWER_TIME_MAX: Duration = Duration::from_secs(5);
/// A voter may have got a new disk meanwhile.
const REPEAT_GAP: Duration = Duration::from_mins(10);

#[derive(Default, Serialize, Deserialize)]
pub struct AuditStarts(pub BTreeMap<NodeId, BTreeSet<FileName>>);

impl Stored for AuditStarts {
    const KIND: &'static str = "audit-starts";
    const VERSION: u32 = 1;
    const IS_DOUBLED: bool = true;
}

impl AuditStarts {
    /// If both copies in the file are damaged, it is as a new voter's, and the others still know.
    pub fn read(disk: &Disk) -> Result<Self> {
        match disk.read_record(STARTS_FILE) {
            Err(Error::Corrupt(_)) => Ok(Self::default()),
            read => read.map(Option::unwrap_or_default),
        }
    }
}

#[derive(Serialize, Deserialize)]
struct NoteAuditStart {
    node: NodeId,
    files: Vec<FileName>,
}

impl Message for NoteAuditStart {
    const NAME: &'static str = "server.audit-start";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Query;
    const SINCE: Format = Format::V18;
    type Reply = ();
}

impl NoteAuditStart {
    fn store(self, disk: &Disk) -> Result<()> {
        let mut starts = AuditStarts::read(disk)?;
        let known = starts.0.entry(self.node).or_default();
        if self.files.iter().all(|file| known.contains(file)) {
            return Ok(());
        }
        known.extend(self.files);
        while known.len() > FILES_PER_NODE_MAX {
            known.pop_first();
        }
        disk.write_record(STARTS_FILE, &starts)
    }
}

pub fn answer_peers(env: &Env) {
    let (shared, turn) = (env.clone(), Arc::new(Mutex::new(())));
    env.net.handle(move |_, note: NoteAuditStart| {
        let (Env { disk, tasks, .. }, turn) = (shared.clone(), turn.clone());
        async move {
            let _turn = turn.lock().await;
            tasks.blocking(move || note.store(&disk)).await
        }
    });
}

/// Also tells them of each [outage](super::lines::Event::Outage), whose records a crash would lose.
pub async fn tell_voters(node: Arc<Node>, files: Arc<Files>) {
    let (mut tip, mut outage, env) = (files.tip.subscribe(), files.outage.subscribe(), node.env());
    let mut first = None;
    let mut told = BTreeMap::<NodeId, (Vec<FileName>, Instant)>::new();
    loop {
        first = first.or(tip.borrow_and_update().map(|tip| tip.file));
        let names = Vec::from_iter(first.into_iter().chain(*outage.borrow_and_update()));
        told.retain(|_, (known, at)| *known == names && at.elapsed() < REPEAT_GAP);
        let layout = node.log().layout();
        let has_news = !names.is_empty() && layout.format >= Format::V18;
        let untold =
            layout.placement.voters().map(|it| it.id).filter(|it| has_news && !told.contains_key(it));
        let tell = async |voter| {
            let call = env.net.call(voter, NoteAuditStart { node: env.node, files: names.clone() });
            timeout(ANSWER_TIME_MAX, call).await.ok()?.ok().map(|()| (voter, (names.clone(), Instant::now())))
        };
        let answers = join_all(Vec::from_iter(untold.map(tell))).await;
        told.extend(answers.into_iter().flatten());
        let _ = timeout(
            RETRY_GAP,
            if first.is_none() { tip.changed().left_future() } else { outage.changed().right_future() },
        )
        .await;
    }
}
