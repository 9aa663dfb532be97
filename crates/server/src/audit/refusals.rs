//! Anybody can be refused at will. So only so many refusals get a record each, and the others are counted.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::AuditRecord;
use super::files::Files;

/// So many in a row get a record, and then one in each [`GAP`].
const BURST: u32 = 200;
const GAP: Duration = Duration::from_secs(1);
const COUNTING_TIME: Duration = Duration::from_secs(60);
/// Further users are counted together, as `*`.
const COUNTS_MAX: usize = 16;

#[derive(Default)]
pub struct Refusals(Mutex<State>);

#[derive(Default)]
struct State {
    /// When the burst is whole again: for strangers, and for clients with a token, whom they must not crowd out.
    rested_at: [Option<Instant>; 2],
    /// By user and status.
    counts: BTreeMap<(Arc<str>, u16), AuditRecord>,
}

impl Refusals {
    /// Whether it may have a record of its own. Otherwise it has been counted.
    pub fn admit(&self, record: &AuditRecord, has_token: bool, has_room: bool) -> bool {
        let (mut state, now) = (self.0.lock(), Instant::now());
        let rested_at = state.rested_at[usize::from(has_token)].get_or_insert(now);
        if has_room && *rested_at < now + GAP * BURST {
            *rested_at = now.max(*rested_at) + GAP;
            return true;
        }
        let mut key = (record.user.clone(), record.status);
        if state.counts.len() >= COUNTS_MAX && !state.counts.contains_key(&key) {
            key.0 = "*".into();
        }
        let (user, status, any) = (key.0.clone(), key.1, || "*".to_owned());
        let first = || AuditRecord {
            node: record.node,
            user,
            address: "*".into(),
            method: any(),
            route: any(),
            status,
            ..Default::default()
        };
        *state.counts.entry(key).or_insert_with(first).count.get_or_insert(0) += 1;
        false
    }

    pub fn flush(&self, files: &Files) {
        let counts = std::mem::take(&mut self.0.lock().counts);
        counts.into_values().for_each(|record| drop(files.add(record)));
    }

    /// The room that was set aside is for the answers, so the counts wait until there is more.
    pub async fn record_counts(self: Arc<Self>, files: Arc<Files>) {
        loop {
            sleep(COUNTING_TIME).await;
            if files.has_room() {
                self.flush(&files);
            }
        }
    }
}
