//! No record may be dropped, so no client may cause so many that they fill the disk.
//!
//! Each has a token bucket of bytes, whose size follows the room that is free. At once it may use a quarter of that, and for ever
//! a rate that takes half of it within `audit_keep`. So the more room records take, the less each client gets, and none of them
//! is held back while the disk can keep what it causes.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use hexad_model::{Error, Result};
use parking_lot::Mutex;
use tokio::time::Instant;

/// A client may use this much even on a full disk, where it comes from the room that was set aside.
const BURST_BYTES_MIN: f64 = (4 << 20) as f64;
/// Beyond so many clients, the half that have used the least are forgotten.
const CLIENTS_MAX: usize = 4096;

pub struct Allowances {
    keep: Duration,
    debts: Mutex<HashMap<Arc<str>, Debt>>,
}

/// The bytes of a client's records, less those that time has paid off, as of `at`.
struct Debt {
    bytes: f64,
    at: Instant,
}

impl Allowances {
    pub fn new(keep: Duration) -> Self {
        Self { keep, debts: Mutex::default() }
    }

    pub fn check(&self, client: &str, free_bytes: u64) -> Result<()> {
        let (mut debts, now) = (self.debts.lock(), Instant::now());
        let Some(debt) = debts.get_mut(client) else { return Ok(()) };
        let burst_bytes = BURST_BYTES_MIN.max(free_bytes as f64 / 4.0);
        let paid_bytes = 2.0 * burst_bytes * (now - debt.at).div_duration_f64(self.keep);
        *debt = Debt { bytes: (debt.bytes - paid_bytes).max(0.0), at: now };
        if debt.bytes <= burst_bytes {
            return Ok(());
        }
        Err(Error::Overloaded(format!(
            "the audit's records of {client} have used up its share of this node's free disk; try another node, or ask \
             the operator for more room"
        )))
    }

    pub fn charge(&self, client: &Arc<str>, bytes: usize) {
        let mut debts = self.debts.lock();
        if debts.len() >= CLIENTS_MAX {
            let mut sizes = Vec::from_iter(debts.values().map(|debt| debt.bytes));
            let median = *sizes.select_nth_unstable_by(CLIENTS_MAX / 2, f64::total_cmp).1;
            debts.retain(|_, debt| debt.bytes > median);
        }
        debts.entry(client.clone()).or_insert_with(|| Debt { bytes: 0.0, at: Instant::now() }).bytes +=
            bytes as f64;
    }
}

#[tokio::test(start_paused = true)]
async fn a_client_is_held_back_only_if_the_disk_could_not_keep_its_records() {
    const HOUR: Duration = Duration::from_hours(1);
    let (allowances, disk_bytes) = (Allowances::new(90 * 24 * HOUR), 1u64 << 40);
    // Each hour the first makes the records of 100 short queries a second, and the second of a hundred times as many.
    let (mut kept, mut refusals) = (std::collections::VecDeque::new(), [0; 2]);
    let clients: [(Arc<str>, u64); 2] =
        [("steady".into(), 100 * 300 * 3600), ("flood".into(), 10_000 * 300 * 3600)];
    for _ in 0..365 * 24 {
        let free_bytes = disk_bytes - kept.iter().sum::<u64>();
        assert!(free_bytes > disk_bytes / 5);
        kept.push_back(0);
        for ((client, bytes), refusals) in clients.iter().zip(&mut refusals) {
            if allowances.check(client, free_bytes).is_ok() {
                allowances.charge(client, *bytes as usize);
                *kept.back_mut().unwrap() += bytes;
            } else {
                *refusals += 1;
            }
        }
        kept.drain(..kept.len().saturating_sub(90 * 24));
        tokio::time::advance(HOUR).await;
    }
    assert!(refusals[0] == 0 && refusals[1] > 0, "{refusals:?}");
}
