//! Keeps a restored cluster from using the commit numbers that clients know from the one that was backed up.

use std::time::UNIX_EPOCH;

use hexad_log::TimelineChange;
use hexad_model::{Commit, Result};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::Node;
use crate::load::Call;

/// Gives every commit a new number, if the cluster is still empty. The reply is the version of a layout that has them.
#[derive(Serialize, Deserialize)]
pub struct Renumber {
    pub empty_at: Commit,
}

impl Call for Renumber {
    const PATH: &'static str = "/load/backup/renumber";
    type Reply = Commit;

    async fn answer(self, node: &Node) -> Result<Commit> {
        let now_unix_us =
            node.env().clock.now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_micros() as u64);
        let (change, deadline) = (
            TimelineChange::Renumber { empty_at: self.empty_at, now_unix_us },
            Instant::now() + Self::TIMEOUT,
        );
        node.change_timeline(change, deadline).await?;
        Ok(node.read_commit(deadline).await?.layout_version)
    }
}
