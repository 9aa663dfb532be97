//! Reads every file now and then, and mends what is damaged from another copy, before that one is lost too.
//!
//! All copies of a file have each line at the same offset. So two that are damaged in different places mend each other.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use hexad_model::{Error, Format, NodeId, Result};
use hexad_runtime::{Disk, Env, Message, TrafficClass};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::copies::{Copies, homes};
use super::folder::{MENDED_FILE, Series};
use super::lines::{self, FileName, PIECE_BYTES};

const FIRST_GAP: Duration = Duration::from_secs(5);
/// Between these limits, the gap is so many times as long as the last round.
const GAP_PER_ROUND: u32 = 50;
const GAP_MIN: Duration = Duration::from_secs(30);
const GAP_MAX: Duration = Duration::from_hours(24);
/// That makes about 10 MB a second.
const PIECE_GAP: Duration = Duration::from_millis(25);
/// With so many in memory, a file is written before the rest of it is looked at.
const PATCHES_MAX: usize = 16;

/// Asks for a piece of a file of `node`, from each copy that the callee has.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct FetchAudit {
    node: NodeId,
    file: FileName,
    at: u64,
    len: u64,
}

impl Message for FetchAudit {
    const NAME: &'static str = "server.audit-fetch";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Bulk;
    const SINCE: Format = Format::V18;
    type Reply = Vec<Bytes>;
}

impl FetchAudit {
    fn read(self, disk: &Disk, series: Series) -> Result<Vec<u8>> {
        let file = disk.read_only().open(series.path_of(self.file))?;
        let mut bytes = vec![0; self.len.min(PIECE_BYTES).min(file.len()?.saturating_sub(self.at)) as usize];
        file.read_at(self.at, &mut bytes)?;
        Ok(bytes)
    }

    /// What cannot be read counts as zeros, and so as damaged.
    fn read_or_zeros(self, disk: &Disk, series: Series) -> Vec<u8> {
        let mut bytes = self.read(disk, series).unwrap_or_default();
        bytes.resize(self.len as usize, 0);
        bytes
    }
}

pub fn answer_peers(env: &Env) {
    let shared = env.clone();
    env.net.handle(move |_, piece: FetchAudit| {
        let Env { disk, tasks, node, .. } = shared.clone();
        let held =
            [Series::CopiesOf(piece.node)].into_iter().chain((node == piece.node).then_some(Series::Own));
        let read =
            move || Ok(held.filter_map(|series| piece.read(&disk, series).ok().map(Bytes::from)).collect());
        async move { tasks.blocking(read).await }
    });
}

/// The length of the lines at the start of `text` that are sound, or of those that are not.
fn leading_bytes(text: &[u8], file: FileName, are_sound: bool) -> usize {
    let is_sound = |line: &[u8]| lines::number_of(line, file).is_some() || lines::is_unnumbered(line);
    lines::split(text).take_while(|line| is_sound(line) == are_sound).map(<[u8]>::len).sum()
}

impl Copies {
    pub async fn keep_mending(self: Arc<Self>) {
        sleep(FIRST_GAP).await;
        loop {
            let began = Instant::now();
            let may_fetch = self.node.log().layout().format >= Format::V18;
            for series in self.on_disk(Series::all).await.into_iter().flatten().filter(|_| may_fetch) {
                for (file, len) in self.measure(series).await.into_iter().flatten().rev() {
                    if let Err(error) = self.mend(series, file, len).await {
                        tracing::warn!(%error, path = series.path_of(file), "cannot mend a file of the audit");
                    }
                }
            }
            sleep((began.elapsed() * GAP_PER_ROUND).clamp(GAP_MIN, GAP_MAX)).await;
        }
    }

    async fn mend(&self, series: Series, file: FileName, len: u64) -> Result<()> {
        let node = series.node(self.node.env().node);
        let (mut at, mut patches) = (0, Vec::new());
        while at < len {
            let piece = FetchAudit { node, file, at, len: PIECE_BYTES.min(len - at) };
            let read = move |disk: &Disk| {
                let own = piece.read_or_zeros(disk, series);
                Ok((leading_bytes(&own, file, true), own))
            };
            at += match self.on_disk(read).await? {
                (0, own) => self.find_patch(piece, &own, &mut patches).await,
                (sound_bytes, _) => sound_bytes,
            } as u64;
            if patches.len() == PATCHES_MAX || (at >= len && !patches.is_empty()) {
                self.rewrite(series, piece, std::mem::take(&mut patches)).await?;
            }
            if at < len {
                sleep(PIECE_GAP).await;
            }
        }
        Ok(())
    }

    /// For a piece that begins with damage. Gives the distance to the next place at which any copy has a sound line to go on from.
    async fn find_patch(&self, piece: FetchAudit, own: &[u8], patches: &mut Vec<(u64, Bytes)>) -> usize {
        let mut damaged_bytes = leading_bytes(own, piece.file, false);
        for home in homes(&self.node.log().layout().placement, piece.node) {
            for other in self.call(home, piece).await.into_iter().flatten().filter(|it| !it.is_empty()) {
                match leading_bytes(&other, piece.file, true) {
                    0 => damaged_bytes = damaged_bytes.min(leading_bytes(&other, piece.file, false)),
                    sound_bytes => {
                        patches.push((piece.at, other.slice(..sound_bytes)));
                        return sound_bytes;
                    }
                }
            }
        }
        damaged_bytes
    }

    /// Replaces the file of which `piece` is a part.
    async fn rewrite(&self, series: Series, piece: FetchAudit, patches: Vec<(u64, Bytes)>) -> Result<()> {
        let is_written_to =
            || series == Series::Own && self.files.tip.borrow().is_some_and(|tip| tip.file == piece.file);
        if is_written_to() {
            self.files.wants_new_file.store(true, Relaxed);
            self.files.flush().await?;
        }
        if is_written_to() {
            return Err(Error::Disk("no other file could be begun".into()));
        }
        let (_turn, path) = (self.expiry.turn.lock().await, series.path_of(piece.file));
        tracing::warn!(path, "a file of the audit is damaged, and is mended from its copy");
        self.on_disk(move |disk| {
            let (len, mended) = (disk.open(&path)?.len()?, disk.create(MENDED_FILE)?);
            let mut at = 0;
            for (start, patch) in patches.into_iter().chain([(len, Bytes::new())]) {
                while at < start {
                    let piece = FetchAudit { at, len: PIECE_BYTES.min(start - at), ..piece };
                    // A read that fails only now must not turn sound lines into zeros.
                    mended.append(&piece.read(disk, series)?)?;
                    at += piece.len;
                }
                mended.append(&patch)?;
                at += patch.len() as u64;
            }
            mended.sync()?;
            disk.rename(MENDED_FILE, &path)?;
            disk.sync_dir(series.folder())
        })
        .await
    }
}
