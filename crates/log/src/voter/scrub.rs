//! Background tasks that look after a running voter's files.

use std::sync::Arc;
use std::time::Duration;

use hexad_model::{Error, Result};
use tokio::time::{Instant, sleep, timeout};

use super::{Handle, Input, View};
use crate::client::Shared;
use crate::storage::{HardState, Store, read_commit_index};

const SCRUB_INTERVAL: Duration = Duration::from_secs(20);
/// After each read, of at most about 256 KiB. That makes 4 MiB a second.
const SCRUB_PAUSE: Duration = Duration::from_micros(62_500);
/// A log that has committed nothing for this long is idle, and not merely between two rounds.
const IDLE_AFTER: Duration = super::pacing::GATHERING.saturating_mul(2);
/// A busy log's file of the commit index is no older than this.
const BUSY_NOTE_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_GAP: Duration = Duration::from_secs(1);

/// Reads the whole log over and over. The store remembers any damage, and the voter looks at every tick.
pub(super) async fn run(shared: Arc<Shared>, voter: Handle) {
    loop {
        sleep(SCRUB_INTERVAL).await;
        match shared.env.retry_io(HardState::read).await {
            Ok(_) => {}
            Err(error @ Error::UnknownFormat(_)) => voter.store.give_up(error),
            Err(error) => {
                tracing::error!("{error}; writing it again");
                let _ = voter.inputs.send(Input::HardStateDamaged).await;
            }
        }
        let view = voter.view.borrow().clone();
        if view.is_fresh
            && let Err(error) = read_all(&shared, &voter.store, &view).await
        {
            // An I/O error gets here only if it lasts. The next start of the voter decides what to do about it.
            voter.store.give_up(error);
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
        let Some(count) = env.retry_io(count).await? else { break };
        next += count;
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

/// Removes the files that were set aside, once the voter's own log holds all that they may have held.
pub(super) async fn remove_set_aside(shared: Arc<Shared>, mut voter: Handle, paths: Vec<String>) {
    if paths.is_empty() || voter.view.wait_for(|view| view.is_voting && view.is_fresh).await.is_err() {
        return;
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
