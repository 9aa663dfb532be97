//! Limits for each client, on this node: requests under way, a token bucket one second deep, and the disk space
//! in which its requests wait.

use std::collections::HashMap;
use std::sync::Arc;

use hexad_model::{Error, Result};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::Settings;

/// Beyond this many, idle clients are forgotten. Busy ones are bounded by the connections.
const CLIENTS_REMEMBERED: usize = 4096;

#[derive(Default)]
pub struct Limits {
    clients: Mutex<HashMap<Arc<str>, Usage>>,
}

struct Usage {
    under_way: u32,
    /// Requests started, less those that time has paid off, as of `debt_at`.
    debt: f64,
    debt_at: Instant,
    spooled_bytes: u64,
}

/// One request under way.
pub struct Admitted<'a> {
    limits: &'a Limits,
    client: Arc<str>,
}

/// The disk space that one request's body takes, counted against its client.
pub struct SpoolShare<'a> {
    limits: &'a Limits,
    client: &'a str,
    bytes: u64,
}

impl Limits {
    /// An empty share, for a request of `client` that has been admitted.
    pub fn spool_share<'a>(&'a self, client: &'a str) -> SpoolShare<'a> {
        SpoolShare { limits: self, client, bytes: 0 }
    }

    pub fn admit(&self, client: &Arc<str>, settings: &Settings) -> Result<Admitted<'_>> {
        let now = Instant::now();
        let mut clients = self.clients.lock();
        if clients.len() >= CLIENTS_REMEMBERED {
            clients.retain(|_, usage| usage.under_way > 0);
        }
        let usage = clients.entry(client.clone()).or_insert(Usage {
            under_way: 0,
            debt: 0.0,
            debt_at: now,
            spooled_bytes: 0,
        });
        if let Some(most) = settings.client_requests_max.filter(|&most| usage.under_way >= most) {
            return Err(Error::Overloaded(format!("{client} may have {most} requests under way")));
        }
        if let Some(rate) = settings.client_requests_per_second.map(f64::from) {
            usage.debt = (usage.debt - (now - usage.debt_at).as_secs_f64() * rate).max(0.0);
            usage.debt_at = now;
            if usage.debt + 1.0 > rate {
                return Err(Error::Overloaded(format!("{client} may start {rate} requests a second")));
            }
            usage.debt += 1.0;
        }
        usage.under_way += 1;
        Ok(Admitted { limits: self, client: client.clone() })
    }
}

impl Admitted<'_> {
    /// Takes the request out of its client's rate again, since it only prepares another.
    pub fn refund(&self) {
        if let Some(usage) = self.limits.clients.lock().get_mut(&self.client) {
            usage.debt = (usage.debt - 1.0).max(0.0);
        }
    }
}

impl Drop for Admitted<'_> {
    fn drop(&mut self) {
        if let Some(usage) = self.limits.clients.lock().get_mut(&self.client) {
            usage.under_way -= 1;
        }
    }
}

impl SpoolShare<'_> {
    pub fn bytes_max(settings: &Settings) -> u64 {
        settings.spool_bytes_max / 4 * 3
    }

    /// Fails if its client's bodies then take more than three quarters of the spools. That is more than the half
    /// at which slow senders make way, so they alone never cause a refusal.
    pub fn grow_to(&mut self, bytes: u64, settings: &Settings) -> Result<()> {
        if self.resize(bytes) > Self::bytes_max(settings) {
            return Err(Error::Overloaded(format!("{} has too many long requests waiting", self.client)));
        }
        Ok(())
    }

    /// Gives the client's total.
    fn resize(&mut self, bytes: u64) -> u64 {
        let mut clients = self.limits.clients.lock();
        let Some(usage) = clients.get_mut(self.client) else { return 0 };
        usage.spooled_bytes = usage.spooled_bytes + bytes - std::mem::replace(&mut self.bytes, bytes);
        usage.spooled_bytes
    }
}

impl Drop for SpoolShare<'_> {
    fn drop(&mut self) {
        if self.bytes > 0 {
            self.resize(0);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn each_client_has_limits_of_its_own() {
        let settings = Settings {
            client_requests_max: Some(2),
            client_requests_per_second: Some(3),
            ..Settings::default()
        };
        let limits = Limits::default();
        let admit = |client: &str| limits.admit(&client.into(), &settings);

        let under_way = [admit("a").unwrap(), admit("a").unwrap()];
        assert!(admit("a").is_err(), "a third at once");
        assert!(admit("b").is_ok());
        drop(under_way);
        assert!(admit("a").is_ok());
        assert!(admit("a").is_err(), "a fourth in one second");
        tokio::time::advance(Duration::from_millis(400)).await;
        assert!(admit("a").is_ok());
        assert!(admit("a").is_err());
    }
}
