//! How an empty node learns that its cluster still runs builds which cannot give the [proof](super::Admission).
//!
//! It dials the addresses in its own file, and believes what most of them say. A stranger can take the address of a node
//! that is down, but not those of a running majority.

use std::time::Duration;

use futures::{StreamExt, stream};
use hexad_model::NodeId;
use tokio::time::{sleep, timeout};

use super::admission::LAST_FORMAT_WITHOUT_PROOF;
use super::outbound::SILENCE_MAX;
use super::{Network, handshake};

const GAP: Duration = Duration::from_secs(2);
const ASKED_AT_ONCE: usize = 8;

impl Network {
    /// Returns once this node knows whether to demand the proof. `others` are the other nodes in its file.
    pub async fn look_for_old_builds(self, others: Vec<NodeId>) {
        loop {
            sleep(GAP).await;
            if !self.admission().is_undecided() {
                return;
            }
            let mut answers =
                stream::iter(others.clone()).map(|node| self.is_old(node)).buffer_unordered(ASKED_AT_ONCE);
            let (mut old, mut proven) = (0, 0);
            // Hundreds of new nodes that await their founding must not all dial each other.
            while proven < ASKED_AT_ONCE + old
                && let Some(answer) = answers.next().await
            {
                old += usize::from(answer == Some(true));
                proven += usize::from(answer.is_none());
            }
            if 2 * old > others.len() {
                self.admission().trust_format();
            }
        }
    }

    /// `None` if it gives the proof.
    async fn is_old(&self, node: NodeId) -> Option<bool> {
        if self.would_admit(node).await {
            return None;
        }
        let ask = async {
            let stream = self.0.dialer.dial_unproven(self.address(node)?).await.ok()?;
            handshake::newest_format_of(&self.0, node, stream).await
        };
        Some(
            matches!(timeout(SILENCE_MAX, ask).await, Ok(Some(newest)) if newest <= LAST_FORMAT_WITHOUT_PROOF),
        )
    }
}
