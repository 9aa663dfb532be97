//! Background tasks that look after a running voter's files.

use std::sync::Arc;
use std::time::Duration;

use hexad_model::{Error, Result};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use super::{Handle, Input, View};
use crate::client::{Log, Shared};
use crate::state::voters;
use crate::storage::{HardState, Store, read_commit_index};

const SCRUB_INTERVAL: Duration = Duration::from_secs(20);
/// After each read, of at most about 256 KiB. That makes 4 MiB a second.
const SCRUB_PAUSE: Duration = Duration::from_micros(62_500);
/// A log that has committed nothing for this long is idle, and not merely between two rounds.
const IDLE_AFTER: Duration = super::pacing::WIDE_GAP.saturating_mul(2);
/// A busy log's file of the commit index is no older than this.
const BUSY_NOTE_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_GAP: Duration = Duration::from_secs(1);

/// The passes of the scrub that somebody waits for, by number. They outlast a restart of the voter.
#[derive(Default)]
pub(crate) struct Checks {
    asked: watch::Sender<u64>,
    passed: watch::Sender<u64>,
}

impl Checks {
    /// Waits until one has been asked for, and the voter holds the whole log.
    async fn until_due(&self, mut voter: Handle) {
        let _ = self.asked.subscribe().wait_for(|&asked| asked > *self.passed.borrow()).await.map(drop);
        if voter.view.wait_for(|view| view.is_voting && view.is_fresh).await.is_err() {
            std::future::pending().await
        }
    }
}

impl Log {
    /// Returns once this node's voter has read all its entries afresh and found them sound, or once the node has no vote.
    /// Damage is repaired from the other voters first.
    pub async fn check_files(&self) {
        let (shared, mut number) = (&self.0, 0);
        shared.checks.asked.send_modify(|asked| {
            *asked += 1;
            number = *asked;
        });
        let (mut passed, mut layouts) = (shared.checks.passed.subscribe(), shared.layouts.watch());
        tokio::select! {
            biased;
            _ = passed.wait_for(|&passed| passed >= number) => {}
            _ = layouts.wait_for(|layout| !voters(layout).contains(&shared.env.node)) => {}
        }
    }
}

/// Reads the whole log over and over. The store remembers any damage, and the voter looks at every tick.
pub(super) async fn run(shared: Arc<Shared>, voter: Handle) {
    let checks = &shared.checks;
    loop {
        tokio::select! {
            biased;
            () = checks.until_due(voter.clone()) => {}
            () = sleep(SCRUB_INTERVAL) => {}
        }
        let asked = *checks.asked.borrow();
        match shared.env.retry_io(HardState::read).await {
            Ok(_) => {}
            Err(error @ Error::UnknownFormat(_)) => voter.store.give_up(error),
            Err(error) => {
                tracing::error!("{error}; writing it again");
                let _ = voter.inputs.send(Input::HardStateDamaged).await;
            }
        }
        let view = voter.view.borrow().clone();
        if !view.is_fresh {
            continue;
        }
        match read_all(&shared, &voter.store, &view).await {
            Ok(()) if view.is_voting => _ = checks.passed.send_replace(asked),
            Ok(()) => {}
            // An I/O error gets here only if it lasts. The next start of the voter decides what to do about it.
            Err(error) => {
                voter.store.give_up(error);
                sleep(RETRY_GAP).await;
            }
        }
    }
}

async fn read_all(shared: &Shared, store: &Arc<Store>, view: &View) -> Result<()> {
    let (env, last) = (&shared.env, view.news.commit);
    let reader = store.clone();
    env.retry_io(move |_| reader.read_snapshot().map(drop)).await?;
    let reader = store.clone();
    for name in env.retry_io(move |_| reader.key_files.names()).await? {
        let reader = store.clone();
        env.retry_io(move |_| reader.read_keys(name).map(drop)).await?;
        sleep(SCRUB_PAUSE).await;
    }
    let mut next = store.snapshot_index() + 1;
    while next <= last {
        let reader = store.clone();
        let count = move |_: &_| Ok(reader.read(next, last)?.map(|entries| entries.len() as u64));
        // The log may have been trimmed meanwhile.
        next = env.retry_io(count).await?.map_or(store.snapshot_index() + 1, |count| next + count);
        sleep(SCRUB_PAUSE).await;
    }
    Ok(())
}

/// Writes the commit index whenever the log falls idle. While it is busy, each frame carries the index too, but this
/// file is the only witness once the log and its note have both lost their ends.
pub(super) async fn note_commit_index(shared: Arc<Shared>, mut voter: Handle) {
    // Until then the folder may be another history's.
    if voter.view.wait_for(|view| view.has_surveyed).await.is_err() {
        return;
    }
    let mut due = Instant::now() + BUSY_NOTE_INTERVAL;
    loop {
        // Until a new Raft snapshot is synced, the disk may hold other entries under the numbers that it commits.
        let commit = voter.view.borrow().synced_commit;
        sleep(IDLE_AFTER).await;
        if voter.view.borrow().synced_commit != commit && Instant::now() < due {
            continue;
        }
        due = Instant::now() + BUSY_NOTE_INTERVAL;
        let (store, disk) = (voter.store.clone(), shared.env.disk.clone());
        let write = move || match read_commit_index(&disk) {
            Ok(noted) if noted >= commit => {}
            Err(error @ Error::UnknownFormat(_)) => store.give_up(error),
            // It is only a hint, so a failure can wait for the next round.
            _ => drop(store.write_commit_index(commit)),
        };
        shared.env.tasks.blocking(write).await;
        let has_moved = |view: &View| view.synced_commit != commit;
        if timeout(SCRUB_INTERVAL, voter.view.wait_for(has_moved)).await.is_ok_and(|view| view.is_err()) {
            return;
        }
    }
}

/// Removes the files that were set aside, once the voter's own log holds all that they may have held and its zone still needs.
pub(super) async fn remove_set_aside(shared: Arc<Shared>, mut voter: Handle, paths: Vec<String>) {
    if paths.is_empty() || voter.view.wait_for(|view| view.is_voting && view.is_fresh).await.is_err() {
        return;
    }
    // The voter may have caught up by a Raft snapshot.
    while shared.config.has_replicas && !shared.reporter.has_base(voter.store.trimmed_through()) {
        sleep(RETRY_GAP).await;
    }
    for path in paths {
        let remove = move |disk: &hexad_runtime::Disk| disk.remove(&path);
        let setbacks = shared.env.tasks.setbacks();
        while setbacks
            .note("removing a log that was set aside", shared.env.retry_io(remove.clone()).await)
            .is_none()
        {
            sleep(RETRY_GAP).await;
        }
    }
}
