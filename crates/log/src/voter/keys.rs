//! What a voter does with its [files of idempotency keys](crate::storage::KeyFiles), none of it on its own task.
//!
//! A key is looked for in the files *before* its write reaches the leader's task, as a term is in the dictionary.
//! The sequencer then need only know the keys that were not yet filed at that moment.
//!
//! A Raft snapshot lists its files but does not hold them, which keeps it small. A voter that is sent one
//! fetches the files first, one at a time, and only then lets Raft see it.

use std::sync::Arc;

use hexad_model::{Commit, Error, NodeId, Result};
use hexad_runtime::{Message, TrafficClass};
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;

use super::{Handle, Input};
use crate::client::Shared;
use crate::sequencer::Filed;
use crate::state::{Generation, Key};
use crate::storage::RaftSnapshot;

/// How many files are read at once.
const READERS_MAX: usize = 2;

#[derive(Serialize, Deserialize)]
pub(crate) struct FetchKeys {
    pub name: Commit,
}

impl Message for FetchKeys {
    const NAME: &'static str = "log.fetch-keys";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Bulk;
    type Reply = Arc<Generation>;
}

pub(super) struct Keys {
    shared: Arc<Shared>,
    readers: Semaphore,
    /// Raft sends a Raft snapshot again and again until it is taken. The files of one are fetched at a time.
    fetching: Semaphore,
}

impl Keys {
    pub fn serve(shared: &Arc<Shared>) -> Arc<Self> {
        let (readers, fetching) = (Semaphore::new(READERS_MAX), Semaphore::new(1));
        let keys = Arc::new(Self { shared: shared.clone(), readers, fetching });
        let lender = keys.clone();
        shared.env.net.handle(move |_, FetchKeys { name }| {
            let lender = lender.clone();
            async move {
                let generation = lender.read(&lender.shared.voter()?, name).await?;
                generation.ok_or_else(|| lender.shared.unreachable("its snapshot has moved on"))
            }
        });
        keys
    }

    pub async fn look_up(&self, voter: &Handle, key: Key) -> Result<Filed> {
        let (candidates, through) = voter.store.key_files.candidates(key);
        for name in candidates {
            let unreadable =
                |error| Error::Unavailable(format!("the commit log's idempotency keys: {error}"));
            let generation = self.read(voter, name).await.map_err(unreadable)?;
            if let Some(first_use) = generation.and_then(|generation| generation.get(key)) {
                return Ok(Filed::At(first_use));
            }
        }
        Ok(Filed::NotThrough(through))
    }

    async fn read(&self, voter: &Handle, name: Commit) -> Result<Option<Arc<Generation>>> {
        let (_reading, store) = (self.readers.acquire().await, voter.store.clone());
        self.shared.env.tasks.blocking(move || store.read_keys(name)).await
    }

    /// If it fails, the leader sends the Raft snapshot again, and the files that have come stay.
    pub async fn receive_snapshot(&self, leader: NodeId, message: raft::prelude::Message) -> Result<()> {
        let (Ok(_fetching), voter) = (self.fetching.try_acquire(), self.shared.voter()?) else {
            return Ok(());
        };
        let snapshot: RaftSnapshot = hexad_stored::named::decode(&message.get_snapshot().data)?;
        // Taking it removes every entry, so it must be of the history that has them.
        self.shared.learn_or_halt(&snapshot.state.history)?;
        // Raft ignores a Raft snapshot that is no newer than what it has.
        let is_newer = snapshot.position.index > voter.view.borrow().news.commit;
        for name in
            snapshot.state.keys.file_names().filter(|&name| is_newer && !voter.store.key_files.has(name))
        {
            voter.store.key_files.add(self.shared.env.net.call(leader, FetchKeys { name }).await?);
            let store = voter.store.clone();
            self.shared.env.tasks.blocking(move || store.key_files.write()).await?;
        }
        let _ = voter.inputs.send(Input::Raft { message: Box::new(message), sender: None }).await;
        Ok(())
    }
}
