//! Gives each file a copy in a second zone, so that one lost disk loses no record.
//!
//! A file is only appended to, and by one node, so a copy is a prefix of it and the longer of two is the better.
//! New lines go to the first of the node's keepers that takes them. Now and then a node also sends all that it holds to the two
//! homes of each file, if they lack it. That brings the second copy back after a disk is replaced or a node is retired.
//! No answer waits for any of this. See journal/audit-kept-like-data.md.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use hexad_model::{Commit, Error, Format, Member, NodeId, Placement, Result};
use hexad_node::{AUDIT_FOLDER, Node};
use hexad_runtime::{Disk, Message, TrafficClass};
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::expiry::{Expiry, FileAge};
use super::files::Files;
use super::folder::{Key, Series};
use super::lines::{FileName, PIECE_BYTES};
use super::writer::{FILE_BYTES, Tip};

/// New lines are gathered for this long, since each sending costs the keeper a sync.
const SENDING_GAP: Duration = Duration::from_millis(200);
const RETRY_GAP: Duration = Duration::from_secs(2);
const REPAIR_GAP: Duration = Duration::from_secs(30);
const ANSWER_TIME_MAX: Duration = Duration::from_secs(5);
const HAND_OVER_TIME: Duration = Duration::from_secs(2);
/// A node keeps this much free for its own records.
const FREE_BYTES_MIN: u64 = 4 * FILE_BYTES;

/// A piece of a file of `node`. It is stored if it continues the copy.
#[derive(Serialize, Deserialize)]
struct KeepAudit {
    node: NodeId,
    file: FileName,
    at: u64,
    bytes: Bytes,
    age: Duration,
    keys: Vec<Vec<u8>>,
}

impl Message for KeepAudit {
    const NAME: &'static str = "server.audit-keep";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Bulk;
    const SINCE: Format = Format::V18;
    /// How much of the file the copy has now.
    type Reply = u64;
}

/// Asks for the lengths of the files of this node that the callee holds.
#[derive(Serialize, Deserialize)]
struct MeasureAudit(NodeId);

impl Message for MeasureAudit {
    const NAME: &'static str = "server.audit-measure";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Bulk;
    const SINCE: Format = Format::V18;
    type Reply = BTreeMap<FileName, u64>;
}

/// Asks a node that leaves, as of this layout, whether the nodes that stay have all its files and copies.
#[derive(Serialize, Deserialize)]
struct HandOverAudit(Commit);

impl Message for HandOverAudit {
    const NAME: &'static str = "server.audit-hand-over";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Bulk;
    const SINCE: Format = Format::V18;
    type Reply = bool;
}

fn staying(placement: &Placement) -> impl Iterator<Item = &Member> {
    placement.members().iter().filter(|it| !placement.draining.contains(&it.id))
}

/// The nodes that may keep copies for `home`, best first. Every node finds the same order.
fn keepers<'a>(placement: &'a Placement, node: NodeId, home: Option<&Member>) -> Vec<&'a Member> {
    let mut others = Vec::from_iter(staying(placement).filter(|it| home.is_none_or(|home| home.id != it.id)));
    others.sort_by_cached_key(|it| {
        let nearness = home.map(|home| (home.zone == it.zone, home.host() == it.host()));
        (nearness, xxh3_64_with_seed(&it.id.to_le_bytes(), node.into()))
    });
    others
}

/// The two members that should hold all the files of `node`. It is the first of them, until it is being retired.
pub fn homes(placement: &Placement, node: NodeId) -> impl Iterator<Item = NodeId> + use<> {
    let first = staying(placement)
        .find(|it| it.id == node)
        .or_else(|| keepers(placement, node, None).first().copied());
    let second = keepers(placement, node, first).first().copied();
    [first, second].map(|home| home.map(|it| it.id)).into_iter().flatten()
}

pub struct Copies {
    pub node: Arc<Node>,
    pub files: Arc<Files>,
    pub expiry: Arc<Expiry>,
    repair_now: Notify,
    has_handed_over: watch::Sender<bool>,
    /// The node's own lines up to here have been given to a keeper.
    sent: tokio::sync::Mutex<Option<Tip>>,
}

impl Copies {
    pub fn new(node: &Arc<Node>, files: &Arc<Files>, expiry: &Arc<Expiry>) -> Arc<Self> {
        let this = Arc::new(Self {
            node: node.clone(),
            files: files.clone(),
            expiry: expiry.clone(),
            repair_now: Notify::new(),
            has_handed_over: watch::Sender::new(false),
            sent: None.into(),
        });
        let (net, keeper, measurer) = (&node.env().net, this.clone(), this.clone());
        net.handle(move |_, piece: KeepAudit| keeper.clone().keep(piece));
        net.handle(move |_, MeasureAudit(node)| measurer.clone().measure_all_of(node));
        let leaver = this.clone();
        net.handle(move |_, HandOverAudit(version)| leaver.clone().hand_over(version));
        this
    }

    pub async fn on_disk<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Disk) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let disk = self.node.env().disk.clone();
        self.node.env().tasks.blocking(move || work(&disk)).await
    }

    pub async fn call<M: Message>(&self, to: NodeId, message: M) -> Result<M::Reply> {
        let silent = |_| Error::Unavailable(format!("node {to} does not answer"));
        timeout(ANSWER_TIME_MAX, self.node.env().net.call(to, message)).await.map_err(silent)?
    }

    async fn keep(self: Arc<Self>, piece: KeepAudit) -> Result<u64> {
        // A disk that has stalled must not gather the pieces in memory.
        let busy = |_| Error::Unavailable("its disk is too slow for copies of the audit".into());
        let _turn = timeout(ANSWER_TIME_MAX, self.expiry.turn.lock()).await.map_err(busy)?;
        let expiry = self.expiry.clone();
        self.on_disk(move |disk| piece.store(disk, &expiry)).await
    }

    async fn measure_all_of(self: Arc<Self>, node: NodeId) -> Result<BTreeMap<FileName, u64>> {
        let mut lengths = self.measure(Series::CopiesOf(node)).await?;
        if node == self.node.env().node {
            for (file, len) in self.measure(Series::Own).await? {
                let longest = lengths.entry(file).or_default();
                *longest = len.max(*longest);
            }
        }
        Ok(lengths)
    }

    /// Beyond the tip, the node's own files may still lose what they have.
    pub async fn measure(&self, series: Series) -> Result<BTreeMap<FileName, u64>> {
        let tip = *self.files.tip.borrow();
        let mut lengths = self
            .on_disk(move |disk| {
                let measure = |file| {
                    Some((file, disk.read_only().open(series.path_of(file)).and_then(|it| it.len()).ok()?))
                };
                Ok(BTreeMap::from_iter(series.list(disk)?.into_iter().filter_map(measure)))
            })
            .await?;
        if series == Series::Own {
            let tip = tip.ok_or_else(|| Error::Disk("the audit has not been opened".into()))?;
            lengths.retain(|&file, _| file <= tip.file);
            lengths.entry(tip.file).and_modify(|len| *len = tip.len);
        }
        Ok(lengths)
    }

    /// Brings the copy at `to` up to `len`. `at` is a guess of what it has.
    async fn send(&self, to: NodeId, series: Series, file: FileName, mut at: u64, len: u64) -> Result<()> {
        let (node, own_key) = match series {
            Series::Own => (self.node.env().node, self.files.key.get()),
            Series::CopiesOf(node) => (node, None),
        };
        let copied_keys = self.on_disk(move |disk| Key::copies_of(disk, node)).await?;
        let keys = Vec::from_iter(copied_keys.iter().chain(own_key).map(|key| key.secret.clone()));
        let age = self.expiry.age_of(&series.path_of(file), len);
        while at < len {
            let read = move |disk: &Disk| {
                let mut bytes = vec![0; PIECE_BYTES.min(len - at) as usize];
                disk.read_only().open(series.path_of(file))?.read_at(at, &mut bytes)?;
                Ok(bytes.into())
            };
            let bytes = self.on_disk(read).await?;
            at = self.call(to, KeepAudit { node, file, at, bytes, age, keys: keys.clone() }).await?;
        }
        Ok(())
    }

    /// Gives the lines that are durable by now to a keeper.
    pub async fn send_new_lines(&self) -> Result<()> {
        let (mut sent, layout, me) = (self.sent.lock().await, self.node.log().layout(), self.node.env().node);
        let Some(tip) = (*self.files.tip.borrow()).filter(|&tip| Some(tip) != *sent) else { return Ok(()) };
        layout.format.require(Format::V18, "a copy of the audit")?;
        let lengths = match *sent {
            Some(sent) if sent.file == tip.file => BTreeMap::from([(tip.file, tip.len)]),
            Some(sent) => self.measure(Series::Own).await?.split_off(&sent.file),
            // The last process may not have sent the end of its file.
            None => self.measure(Series::Own).await?.into_iter().rev().take(2).collect(),
        };
        let mut outcome = Ok(());
        let mut keepers = keepers(&layout.placement, me, layout.placement.member(me));
        // A silent one would hold each sending up for seconds.
        keepers.sort_by_cached_key(|it| self.node.peers().is_down(it.id));
        for keeper in keepers {
            self.node.peers().check(keeper.id);
            outcome = async {
                for (&file, &len) in &lengths {
                    let at = sent.filter(|it| it.file == file).map_or(0, |it| it.len);
                    self.send(keeper.id, Series::Own, file, at, len).await?;
                }
                Ok(())
            }
            .await;
            if outcome.is_ok() {
                break;
            }
        }
        outcome.inspect(|()| *sent = Some(tip))
    }

    pub async fn keep_sending(self: Arc<Self>) {
        let (mut tip, mut has_warned) = (self.files.tip.subscribe(), false);
        loop {
            tip.mark_unchanged();
            match self.send_new_lines().await {
                Ok(()) => {
                    has_warned = false;
                    sleep(SENDING_GAP).await;
                    let _ = tip.changed().await;
                }
                Err(error) => {
                    if !std::mem::replace(&mut has_warned, true) {
                        tracing::warn!(%error, "the newest records of the audit have no second copy yet");
                    }
                    sleep(RETRY_GAP).await;
                }
            }
        }
    }

    pub async fn keep_repairing(self: Arc<Self>) {
        let (mut gap, me) = (RETRY_GAP, self.node.env().node);
        loop {
            let _ = timeout(gap, self.repair_now.notified()).await;
            let layout = self.node.log().layout();
            if layout.format < Format::V18 {
                continue;
            }
            gap = REPAIR_GAP.min(2 * gap);
            let Ok(all) = self.on_disk(Series::all).await else { continue };
            let mut is_all_elsewhere = true;
            for series in all {
                let (node, mut outcomes) = (series.node(me), Vec::new());
                for home in homes(&layout.placement, node).filter(|&home| home != me) {
                    let outcome = self.repair(series, node, home).await;
                    outcomes.push(
                        outcome.inspect_err(
                            |error| tracing::debug!(%error, node, home, "cannot copy the audit"),
                        ),
                    );
                }
                // One is enough, since it gives them to the other.
                is_all_elsewhere &= outcomes.iter().any(Result::is_ok);
            }
            let is_leaving = staying(&layout.placement).all(|it| it.id != me);
            self.has_handed_over.send_replace(is_leaving && is_all_elsewhere);
        }
    }

    async fn hand_over(self: Arc<Self>, layout_version: Commit) -> Result<bool> {
        let mut has_handed_over = self.has_handed_over.subscribe();
        let hand_over = async {
            self.node.log().layout_at_least(layout_version).await?;
            self.repair_now.notify_one();
            let _ = has_handed_over.wait_for(|&it| it).await;
            self.send_new_lines().await
        };
        Ok(matches!(timeout(HAND_OVER_TIME, hand_over).await, Ok(Ok(()))))
    }

    /// Whether `node`, which is being retired or has been, runs and still has files that no node which stays has.
    pub async fn is_handing_over(&self, node: NodeId) -> bool {
        matches!(self.call(node, HandOverAudit(self.node.log().layout().version)).await, Ok(false))
    }

    /// A file that cannot be read does not hold the others back.
    async fn repair(&self, series: Series, node: NodeId, home: NodeId) -> Result<()> {
        let (here, mut outcome) = (self.measure(series).await?, Ok(()));
        if here.is_empty() {
            return outcome;
        }
        let there = self.call(home, MeasureAudit(node)).await?;
        for (file, len) in here.into_iter().rev() {
            match self.send(home, series, file, there.get(&file).copied().unwrap_or(0), len).await {
                unreadable @ Err(Error::Disk(_) | Error::Corrupt(_)) => outcome = unreadable,
                sent => sent?,
            }
        }
        outcome
    }
}

impl KeepAudit {
    fn store(self, disk: &Disk, expiry: &Expiry) -> Result<u64> {
        let (series, end) = (Series::CopiesOf(self.node), self.at + self.bytes.len() as u64);
        if self.age >= expiry.keep {
            return Ok(u64::MAX);
        }
        // The copies of one node never take more than they leave.
        if disk.free_bytes_in(AUDIT_FOLDER)? < FREE_BYTES_MIN.max(expiry.bytes_in(series)) {
            return Err(Error::Unavailable("it has no room for copies of the audit".into()));
        }
        self.keys.into_iter().try_for_each(|secret| Key::new(secret).keep_copy(disk, self.node))?;
        let path = series.path_of(self.file);
        let file = match disk.exists(&path)? {
            true => disk.open(&path)?,
            false => disk.create(&path)?,
        };
        let len = file.len()?;
        if len == 0 {
            disk.sync_dir(series.folder())?;
        }
        if !(self.at..end).contains(&len) {
            return Ok(len);
        }
        if let Err(error) = file.append(&self.bytes[(len - self.at) as usize..]).and_then(|()| file.sync()) {
            file.truncate(len)?;
            return Err(error);
        }
        expiry.inherit(path, FileAge { len: end, age: self.age });
        Ok(end)
    }
}
