//! How busy a node has lately been, so that a repair adds no shard to one of the busiest.

use std::time::Duration;

use tokio::time::Instant;

const MEMORY: Duration = Duration::from_secs(60);

/// A moving average of the share of time that is spent working.
pub(crate) struct BusyShare {
    read_at: Instant,
    used: Duration,
    share: f64,
}

impl BusyShare {
    pub fn new() -> Self {
        Self { read_at: Instant::now(), used: Duration::ZERO, share: 0.0 }
    }

    /// Given all the time that has been `used` until now. What was used `memory` ago counts for about a third.
    pub fn read(&mut self, used: Duration, memory: Duration) -> f64 {
        let elapsed = self.read_at.elapsed().as_secs_f64();
        if elapsed >= 1.0 {
            let share = used.saturating_sub(self.used).as_secs_f64() / elapsed;
            self.share = share + (self.share - share) * (-elapsed / memory.as_secs_f64()).exp();
            (self.read_at, self.used) = (Instant::now(), used);
        }
        self.share
    }
}

pub(crate) struct CpuUse {
    cores: usize,
    busy: BusyShare,
}

impl CpuUse {
    pub fn new(cores: usize) -> Self {
        Self { cores, busy: BusyShare::new() }
    }

    /// Of its cores, given all the CPU time that it has `used` until now.
    pub fn percent(&mut self, used: Duration) -> u8 {
        (self.busy.read(used, MEMORY) / self.cores as f64 * 100.0) as u8
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_busy_spell_fades() {
        let (mut cpu, used) = (CpuUse::new(2), Duration::from_secs(600));
        tokio::time::sleep(used).await;
        assert_eq!(cpu.percent(used), 49);
        tokio::time::sleep(2 * MEMORY).await;
        assert_eq!(cpu.percent(used), 6);
    }
}
