//! An old node that gives way keeps telling the recovered cluster of its writes, until a node of that has them on its disk.
//!
//! A recovered node answers only once it has noted them. Before that it may be killed, and would start again knowing
//! nothing. So the old node stays, without taking part in its log, and a file has it go on after a restart of its own.

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use hexad_log::Log;
use hexad_model::{Epoch, Error, Result};
use hexad_runtime::Disk;
use tokio::time::{sleep, timeout};

use super::{ANSWER_TIMEOUT, Standing, Superseded, UNTOLD_FILE, remove_untold};
use crate::Identity;
use crate::membership::Bootstrap;

impl Identity {
    /// The writes of its own epoch of which this folder's node has yet to tell a later one.
    pub(super) fn read_untold(&self, disk: &Disk) -> Result<Option<Standing>> {
        Ok(disk.read_record::<Standing>(UNTOLD_FILE)?.filter(|untold| untold.epoch == self.epoch))
    }
}

impl Bootstrap {
    /// The last steps of a node of the `own` epoch that stops for a later one, and its reason.
    pub(super) async fn give_way(&self, own: Epoch, note: Superseded, untold: Option<Standing>) -> Error {
        self.0.log.get().into_iter().for_each(Log::stand_down);
        let (reason, later, saved) = (note.error(own), note.by, untold.clone());
        let write = move |disk: &Disk| {
            // First, since the note alone would end the next start at once.
            let written = saved.iter().try_for_each(|untold| disk.write_record(UNTOLD_FILE, untold));
            note.write(disk).and(written)
        };
        let noting = async {
            if let Err(error) = self.note(write).await {
                tracing::warn!(%error, "cannot note why this node stops");
            }
        };
        let Some(untold) = untold else {
            noting.await;
            return reason;
        };
        tokio::join!(biased; noting, self.tell_until_noted(&untold, later, &reason));
        let _ = self.note(remove_untold).await;
        reason
    }

    /// Fails if this folder's node has given way, once it has told what it still had to.
    pub(in crate::membership) async fn go_on_telling(&self, identity: &Identity) -> Result<()> {
        let own = identity.clone();
        let read = move |disk: &Disk| match own.read_superseded(disk)? {
            Some(note) => Ok(Some((note, own.read_untold(disk)?))),
            None => Ok(None),
        };
        match self.env().retry_io(read).await? {
            Some((note, untold)) => Err(self.give_way(identity.epoch, note, untold).await),
            None => Ok(()),
        }
    }

    async fn tell_until_noted(&self, untold: &Standing, later: Epoch, reason: &Error) {
        // A recovered node with other keys refuses every call.
        while !self.env().net.admission().is_shut_out_of_later_epoch() {
            let tell = |node| timeout(ANSWER_TIMEOUT, self.env().net.call(node, untold.clone()));
            let mut calls: FuturesUnordered<_> = self.known_peers().into_iter().map(tell).collect();
            while let Some(answer) = calls.next().await {
                if matches!(answer, Ok(Ok(Some(theirs))) if theirs.epoch.supersedes(untold.epoch)) {
                    return;
                }
            }
            self.report_obstacle(format!(
                "this node serves nothing, and stops once a node of epoch {} has noted its last write: {reason}",
                later.number
            ));
            sleep(self.discovery_pause()).await;
        }
    }
}
