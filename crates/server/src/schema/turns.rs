//! A schema keeps the rows of its first queries while it runs the others. Many at once would all hold memory and wait for
//! more, so they take turns, and hold nothing until theirs has come.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;

use hexad_runtime::{Memory, Pool};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// One more schema is read at once for so much memory for queries.
const POOL_BYTES_PER_TURN: usize = 128 << 20;
const TURNS_MAX: usize = 4;
const CLIENT_QUEUES: usize = 64;

/// The first are for samples and small stores. The second are for `exact`, which can take minutes.
pub struct Turns([Lane; 2]);

struct Lane {
    /// Only the first in each of these waits for a turn, so one client's flood holds others up by one request.
    clients: Vec<Semaphore>,
    turns: Arc<Semaphore>,
}

#[derive(Default)]
pub struct Turn {
    _permit: Option<OwnedSemaphorePermit>,
}

impl Turns {
    pub fn new(memory: &Memory) -> Self {
        let lane = |turns| Lane {
            clients: (0..CLIENT_QUEUES).map(|_| Semaphore::new(1)).collect(),
            turns: Arc::new(Semaphore::new(turns)),
        };
        Self([(memory.limit(Pool::Query) / POOL_BYTES_PER_TURN).clamp(1, TURNS_MAX), 1].map(lane))
    }

    pub async fn wait(&self, client: &str, is_exact: bool) -> Turn {
        let lane = &self.0[usize::from(is_exact)];
        let queue = BuildHasherDefault::<DefaultHasher>::default().hash_one(client) as usize % CLIENT_QUEUES;
        let _first = lane.clients[queue].acquire().await;
        Turn { _permit: lane.turns.clone().acquire_owned().await.ok() }
    }
}
