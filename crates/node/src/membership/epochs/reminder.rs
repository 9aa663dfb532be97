//! A recovered node that has heard of later writes remembers them until it knows which side stops.
//!
//! That takes the word of most voters, or of one that has a write since the recovery. They may be out of reach, and the
//! old nodes may never be heard again. So the node keeps a reminder in its folder, and keeps telling the voters.
//!
//! No voter may begin to serve beside such a node. One that starts asks the running members for their reminders, and a
//! node that has one does not start until it is settled. So it is missing when the voters call the roll.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::future::pending;

use futures::future::join_all;
use hexad_model::{NodeId, Result};
use hexad_runtime::{Disk, Message, TrafficClass};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::{CONTESTED_FILE, Meeting, Standing, UNTOLD_FILE, remove_untold};
use crate::membership::Bootstrap;
use crate::membership::discovery::FULL_TIMEOUT;

/// It is sent in any format. A build that does not know it answers with an error, which is taken for no reminder.
#[derive(Serialize, Deserialize)]
pub(in crate::membership) struct AskReminder;

impl Message for AskReminder {
    const NAME: &'static str = "node.reminder";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Discovery;
    type Reply = Option<Standing>;
}

impl Bootstrap {
    /// Must come before any peer is answered.
    pub(in crate::membership) async fn read_reminder(&self) -> Result<()> {
        self.remember(self.env().retry_io(|disk| disk.read_record(UNTOLD_FILE)).await?);
        Ok(())
    }

    pub(super) fn remember(&self, old: Option<Standing>) {
        if old.is_some() {
            self.0.reminder.send_replace(old);
        }
    }

    /// As [`Self::remember`], and returns once the folder has that or an earlier reason to doubt the recovery.
    pub(super) async fn remember_durably(&self, old: &Standing) -> Result<()> {
        self.remember(Some(old.clone()));
        let old = old.clone();
        let write = move |disk: &Disk| match disk.exists(CONTESTED_FILE)? || disk.exists(UNTOLD_FILE)? {
            true => disk.sync_dir(""),
            false => disk.write_record(UNTOLD_FILE, &old),
        };
        self.note(write).await
    }

    /// Returns once neither this node nor, if it votes, any member that answers has a reason to doubt the recovery.
    pub(in crate::membership) async fn wait_until_uncontested(&self) {
        let Some(own) = self.standing(None).await else { return };
        let Some(recovery) = &own.recovery else { return };
        if own.last_commit().is_some_and(|last| last <= recovery.commit) {
            let ask = async |node| {
                timeout(FULL_TIMEOUT, self.env().net.call(node, AskReminder)).await.ok()?.ok()?
            };
            let answers = join_all(self.members(|it| it.id != self.env().node).into_iter().map(ask)).await;
            self.remember(answers.into_iter().flatten().max_by_key(Standing::last_commit));
        }
        // An old node, or one that has a reminder, may have called meanwhile.
        let caller = self.0.caller.borrow().clone();
        self.remember(caller.filter(|it| Meeting::of(&own, it, []).is_contested()));
        if self.0.reminder.borrow().is_some() {
            self.report_obstacle(
                "nodes from before the recovery have shown writes that it lacks. This node waits for most of the \
                 voters, which decide whether the recovery stands"
                    .into(),
            );
            self.settle_reminder().await;
        }
    }

    pub(in crate::membership) async fn keep_settling_reminders(&self) -> Infallible {
        let mut reminder = self.0.reminder.subscribe();
        loop {
            drop(reminder.wait_for(Option::is_some).await);
            self.settle_reminder().await;
        }
    }

    /// A node that has yet to start has only its saved layout, and the votes may have moved since.
    fn possible_voters(&self) -> Vec<NodeId> {
        if self.0.log.get().is_some() {
            return self.members(|it| it.voter);
        }
        Vec::from_iter(BTreeSet::from_iter(self.members(|_| true).into_iter().chain(self.other_seeds())))
    }

    /// Returns if the recovery turns out to stand. If it does not, the node stops.
    async fn settle_reminder(&self) {
        // A voter that has answered may stop, so its answer is kept.
        let (mut answers, mut is_saved) = (BTreeMap::new(), false);
        loop {
            let reminder = self.0.reminder.borrow().clone();
            let (Some(old), Some(own)) = (reminder, self.standing(None).await) else { return };
            if !is_saved {
                let old = old.clone();
                is_saved = self.note(move |disk| disk.write_record(UNTOLD_FILE, &old)).await.is_ok();
            }
            answers.extend(self.tell_of_later_writes(Some(&old), self.possible_voters()).await);
            let meeting = Meeting::of(&own, &old, answers.values().cloned());
            if let Some(contest) = meeting.reason_to_go_back() {
                let _ = self.stop_as_contested(contest).await;
                return pending().await;
            }
            if !meeting.is_contested() {
                self.0.reminder.send_replace(None);
                let _ = self.note(remove_untold).await;
                return;
            }
            sleep(self.discovery_pause()).await;
        }
    }
}
