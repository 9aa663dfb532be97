//! Keeping the look-up of an idempotency key good for as long as its request runs.
//!
//! A write is taken only while the log remembers every key and withdrawal since its look-up. So the leader is asked
//! now and then whether it would still take the key, and its yes counts as a newer look-up. After a no, or a pause
//! that outlasts the log's memory, the write keeps its old date and is turned away.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use hexad_runtime::Task;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::{Log, append};
use crate::record::{IdempotencyKey, KeyState, Outcome, Record};
use crate::state::REFUSALS_REMEMBERED;

const RENEWAL_INTERVAL: Duration = Duration::from_secs(30);
/// The log forgets refusals by their number, whoever's they are. Each is a commit, so a look-up is renewed after this many too.
const RENEWAL_COMMITS: u64 = REFUSALS_REMEMBERED as u64 / 6;
/// Most requests are over by then, and need not hear of commits at all.
const RENEWAL_INTERVAL_MIN: Duration = Duration::from_millis(250);

/// While it lasts, this node's writes with its key may commit however long ago that was looked up.
pub struct KeyHold {
    _renewals: Task<()>,
}

/// No commit after the key's own date, up to `through`, has used it or withdrawn its sendings.
struct Renewal {
    key: IdempotencyKey,
    through: AtomicU64,
}

#[derive(Default)]
pub(super) struct HeldKeys(Mutex<Vec<Weak<Renewal>>>);

impl HeldKeys {
    pub fn bring_up_to_date(&self, record: &mut Record) {
        let Some(key) = record.key_of_write_mut() else { return };
        let held = self.0.lock();
        let renewed = (held.iter().filter_map(Weak::upgrade))
            .filter(|it| (it.key.name, it.key.unused_through) == (key.name, key.unused_through));
        key.unused_through = renewed.map(|it| it.through.load(Relaxed)).max().or(key.unused_through);
    }

    fn add(&self, renewal: &Arc<Renewal>) {
        let mut held = self.0.lock();
        held.retain(|it| it.strong_count() > 0);
        held.push(Arc::downgrade(renewal));
    }
}

impl Log {
    /// For a key whose look-up has just given this `state`. One that is used needs no hold.
    pub fn hold_key(&self, name: &str, state: KeyState) -> Option<KeyHold> {
        let (KeyState::Unused { through } | KeyState::Refused { commit: through }) = state else {
            return None;
        };
        let key = IdempotencyKey::new(name, 0).unused_through(through);
        let renewal = Arc::new(Renewal { key, through: through.into() });
        Some(KeyHold { _renewals: self.0.env.tasks.spawn(self.clone().keep_renewing(renewal)) })
    }

    async fn keep_renewing(self, renewal: Arc<Renewal>) {
        self.until_renewal(&renewal).await;
        self.0.held_keys.add(&renewal);
        loop {
            let (through, sent_after) = (renewal.through.load(Relaxed), self.known_commit());
            if sent_after > through {
                let record = Record::LookUpKey { key: renewal.key.unused_through(through), sent_after };
                let deadline = Instant::now() + RENEWAL_INTERVAL;
                match Box::pin(append::append(&self.0, record, None, deadline)).await {
                    Ok(Outcome::Key(KeyState::Unused { through })) => {
                        renewal.through.fetch_max(through, Relaxed);
                    }
                    Ok(_) => return,
                    Err(_) => {}
                }
            }
            self.until_renewal(&renewal).await;
        }
    }

    async fn until_renewal(&self, renewal: &Renewal) {
        sleep(RENEWAL_INTERVAL_MIN).await;
        let (mut known, due) =
            (self.0.known_commit.subscribe(), renewal.through.load(Relaxed) + RENEWAL_COMMITS);
        let _ = timeout(RENEWAL_INTERVAL - RENEWAL_INTERVAL_MIN, known.wait_for(|&known| known >= due)).await;
    }
}
