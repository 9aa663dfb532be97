//! The date and time, for what people state in those terms, such as the end of a token. It may be wrong, and may jump.

use std::time::SystemTime;

use tokio::time::Instant;

#[derive(Debug, Clone, Copy)]
pub enum WallClock {
    System,
    /// It was 1970 at this moment of a simulation.
    SimulatedSince(Instant),
}

impl WallClock {
    pub fn now(self) -> SystemTime {
        match self {
            Self::System => SystemTime::now(),
            Self::SimulatedSince(start) => SystemTime::UNIX_EPOCH + start.elapsed(),
        }
    }
}
