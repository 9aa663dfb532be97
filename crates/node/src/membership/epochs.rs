//! Which side stops when a recovered cluster meets nodes from before the recovery.
//!
//! Usually the old nodes do. But the operator may have given up zones that were only out of reach, and those may hold
//! acknowledged writes that the recovery lacks. If so, and the recovered cluster has taken no write of its own, then
//! nothing is lost by going back. The recovered cluster stops instead, and the operator chooses. Old nodes that are
//! serving go on meanwhile. Those that are not stop too, or they would take writes that the operator may yet drop.
//!
//! Both sides put the same question to every node that they know, and so come to the same answer. Whoever stops leaves a note in its
//! folder, which keeps it stopped while the other side is out of reach, and changes nothing else.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use hexad_log::LastWrite;
use hexad_model::{Commit, Epoch, Error, NodeId, Result};
use hexad_runtime::{Disk, Message, TrafficClass};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::{Bootstrap, Identity, notes};

/// In a folder from before a recovery, whose node has met the recovered cluster.
pub(crate) const SUPERSEDED_FILE: &str = "superseded.json";
/// In a folder of a recovered cluster, whose node has met later writes of the epoch before.
pub(crate) const CONTESTED_FILE: &str = "contested.json";
/// A node that is still starting has to read its whole log.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(20);
/// How long an old node that is stopping tries to tell the recovered ones why.
const FAREWELL_TIMEOUT: Duration = Duration::from_millis(500);

/// Where a recovery left the epoch before it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recovery {
    pub from: Epoch,
    /// The last commit that it kept, and the Raft term of that commit.
    pub commit: Commit,
    pub term: u64,
    /// The nodes whose folders it was made from.
    pub survivors: Vec<NodeId>,
    /// The recoveries that came before, latest first, as far as the log would show any write since them. Their own
    /// lists are empty.
    pub earlier: Vec<Recovery>,
}

impl Recovery {
    /// This one and the [earlier](Self::earlier) ones, for the next recovery to note.
    pub(crate) fn with_earlier(mut self) -> Vec<Self> {
        let earlier = std::mem::take(&mut self.earlier);
        std::iter::once(self).chain(earlier).collect()
    }

    /// The Raft term and the number of the last commit of `epoch` that has outlasted every recovery since.
    fn last_kept_of(&self, epoch: Epoch) -> Option<(u64, Commit)> {
        let mut kept = (self.term, self.commit);
        for recovery in std::iter::once(self).chain(&self.earlier) {
            if recovery.commit <= kept.1 {
                kept = (recovery.term, recovery.commit);
            }
            if recovery.from == epoch {
                return Some(kept);
            }
        }
        None
    }
}

/// The first and the last commit of some that only the folders from before a recovery hold.
type Commits = (Commit, Commit);

/// What [`SUPERSEDED_FILE`] holds.
#[derive(Serialize, Deserialize)]
pub(super) struct Superseded {
    pub by: Epoch,
    /// What the recovered cluster is known to lack.
    pub lacks: Option<Commits>,
}

impl Superseded {
    pub fn write(&self, disk: &Disk) -> Result<()> {
        notes::write(disk, SUPERSEDED_FILE, self)
    }

    fn error(&self, own: Epoch) -> Error {
        let writes = match self.lacks {
            Some((first, last)) => format!(
                "The recovery lacks the writes among commits {first} to {last}, and this folder may hold the only copy"
            ),
            None => "It may hold acknowledged writes that the recovery lacks".to_owned(),
        };
        Error::Invalid(format!(
            "this folder belongs to {own}, and the cluster has since been recovered into epoch {number}. {writes}. To \
             keep the recovery, move the folder aside, and the node joins again. To go back, stop every node and run \
             `hexad recover --undo {number}` on every machine; that removes {SUPERSEDED_FILE}, which keeps this node \
             stopped",
            number = self.by.number
        ))
    }
}

fn contested_error(own: Epoch, (first, last): Commits) -> Error {
    Error::Invalid(format!(
        "this folder was recovered into epoch {number}, but nodes from before the recovery have turned up with writes \
         that it lacks, among commits {first} to {last}. To keep those, stop every node and run `hexad recover --undo \
         {number}` on every machine, and likewise for each earlier recovery that they missed. To drop them, stop those \
         nodes, move their folders aside, and delete {CONTESTED_FILE} from every recovered folder",
        number = own.number
    ))
}

impl Identity {
    /// The later epoch that this folder's node has met, if any.
    pub(crate) fn superseded_by(&self, disk: &Disk) -> Result<Option<Epoch>> {
        Ok(self.read_superseded(disk)?.map(|note| note.by))
    }

    fn read_superseded(&self, disk: &Disk) -> Result<Option<Superseded>> {
        Ok(notes::read::<Superseded>(disk, SUPERSEDED_FILE)?.filter(|note| note.by.supersedes(self.epoch)))
    }

    /// Fails if this folder's node has given way to another epoch.
    pub(super) fn check_may_start(&self, disk: &Disk) -> Result<()> {
        if let Some(note) = self.read_superseded(disk)? {
            return Err(note.error(self.epoch));
        }
        notes::read(disk, CONTESTED_FILE)?.map_or(Ok(()), |lacks| Err(contested_error(self.epoch, lacks)))
    }
}

/// How far one node has come in its epoch. It is both the question and the answer.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Standing {
    epoch: Epoch,
    recovery: Option<Recovery>,
    /// `None` unless it is a voter that has a log.
    last_write: Option<LastWrite>,
    /// How many voters its layout has.
    voters: usize,
}

impl Message for Standing {
    const NAME: &'static str = "node.standing";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Discovery;
    type Reply = Option<Standing>;
}

/// What is known of an epoch and of a later one.
struct Meeting {
    old: Epoch,
    new: Epoch,
    standings: Vec<Standing>,
}

impl Meeting {
    fn writes_in(&self, epoch: Epoch) -> impl Iterator<Item = LastWrite> {
        self.standings.iter().filter(move |it| it.epoch == epoch).filter_map(|it| it.last_write)
    }

    fn recovery(&self) -> Option<&Recovery> {
        self.standings.iter().filter(|it| it.epoch == self.new).find_map(|it| it.recovery.as_ref())
    }

    /// The commits of the old epoch that the recovery left behind, if a write is among them.
    fn lacks(&self) -> Option<Commits> {
        let (term, kept) = self.recovery()?.last_kept_of(self.old)?;
        let later = self.writes_in(self.old).filter(|write| write.is_after(term, kept));
        later.map(|write| write.commit).max().map(|last| (last.min(kept + 1), last))
    }

    /// Whether going back to the old epoch would drop a write, or nothing shows that it would not.
    fn is_new_final(&self) -> bool {
        self.recovery().is_some_and(|recovery| {
            let has_written = |(_, kept)| self.writes_in(self.new).any(|write| write.commit > kept);
            recovery.last_kept_of(self.old).is_none_or(has_written)
        })
    }

    /// Whether the old epoch has writes that the new one lacks, and no node of the new one has shown a write.
    fn is_contested(&self) -> bool {
        self.lacks().is_some() && !self.is_new_final()
    }

    /// As [`Meeting::lacks`], if the new epoch is the one that stops. It takes a majority of its voters to show that it
    /// has acknowledged nothing.
    fn reason_to_go_back(&self) -> Option<Commits> {
        let voters = self.standings.iter().filter(|it| it.epoch == self.new).map(|it| it.voters).max()?;
        self.lacks().filter(|_| self.is_contested() && self.writes_in(self.new).count() * 2 > voters)
    }
}

impl Bootstrap {
    /// `None` while the folder is empty.
    async fn standing(&self) -> Option<Standing> {
        let identity = self.0.identity.get()?;
        let last_write = match self.0.log.get() {
            Some(log) => log.last_write(),
            None => {
                let read = async || self.env().retry_io(LastWrite::read).await.ok().flatten();
                *self.0.saved_last_write.get_or_init(read).await
            }
        };
        let voters = self.layout().map_or(0, |layout| layout.placement.voters().count());
        Some(Standing { epoch: identity.epoch, recovery: identity.recovery.clone(), last_write, voters })
    }

    /// Answers a node that has met this one's epoch. It may stop on the answer, so this node keeps what it was told.
    pub(super) async fn answer_standing(&self, theirs: Standing) -> Option<Standing> {
        let own = self.standing().await?;
        // A caller from a later epoch may be a drill, and so never stops a node that serves, or that lacks later writes.
        let meeting =
            Meeting { old: own.epoch, new: theirs.epoch, standings: vec![own.clone(), theirs.clone()] };
        if own.epoch.supersedes(theirs.epoch) || (meeting.is_contested() && !self.is_serving()) {
            let progress = |it: &Standing| (it.epoch, it.last_write.map(|write| write.commit));
            self.0
                .caller
                .send_modify(|kept| *kept = kept.take().into_iter().chain([theirs]).max_by_key(progress));
        }
        Some(own)
    }

    fn is_serving(&self) -> bool {
        self.0.log.get().is_some_and(|log| log.status().is_in_touch)
    }

    /// Compares this node's epoch with `other`, an earlier or a later one of the same cluster. Fails if this node is to
    /// stop, after noting that in its folder.
    pub(super) async fn meet(&self, other: Epoch) -> Result<()> {
        let own = self.standing().await.expect("a node that is in an epoch has an identity");
        let is_old = other.supersedes(own.epoch);
        let (old, new) = if is_old { (own.epoch, other) } else { (other, own.epoch) };
        // The caller may be out of this node's reach, or not in its file.
        let caller = self.0.caller.borrow().clone();
        let mut meeting = Meeting { old, new, standings: caller.into_iter().chain([own.clone()]).collect() };
        let ask = |seed| timeout(ANSWER_TIMEOUT, self.env().net.call(seed, own.clone()));
        let mut peers = BTreeSet::from_iter(self.other_seeds());
        peers.extend(self.layout().iter().flat_map(|it| it.placement.members()).map(|member| member.id));
        peers.remove(&self.env().node);
        let mut calls: FuturesUnordered<_> = peers.into_iter().map(ask).collect();
        while !meeting.is_new_final()
            && meeting.reason_to_go_back().is_none()
            && let Some(answer) = calls.next().await
        {
            meeting.standings.extend(answer.ok().and_then(Result::ok).flatten());
        }
        drop(calls);
        // An old node may have called meanwhile, and stopped before its answer was sent.
        meeting.standings.extend(self.0.caller.borrow().clone().filter(|_| !is_old));

        // Recovered nodes that are silent may have stopped for this very reason. If not, they are met again.
        let may_be_contested = meeting.recovery().is_none() || meeting.is_contested();
        match (is_old, meeting.reason_to_go_back(), meeting.lacks()) {
            (true, _, lacks) if !(may_be_contested && self.is_serving()) => {
                let note = Superseded { by: new, lacks };
                let give_way = self.give_way(note.error(old), move |disk| note.write(disk));
                Err(tokio::join!(biased; give_way, self.tell_of_later_writes(&meeting)).0)
            }
            (false, Some(lacks), _) => {
                let write = move |disk: &Disk| notes::write(disk, CONTESTED_FILE, &lacks);
                Err(self.give_way(contested_error(new, lacks), write).await)
            }
            (_, _, Some((first, last))) => {
                tracing::warn!(
                    "{new} lacks writes that folders of {old} hold, among commits {first} to {last}"
                );
                Ok(())
            }
            (_, _, None) => Ok(()),
        }
    }

    /// An answer that is on its way is lost when this node stops. If every old node did that, the recovered ones would go
    /// on without ever hearing of the writes that they lack.
    async fn tell_of_later_writes(&self, meeting: &Meeting) {
        let old = meeting.standings.iter().filter(|it| it.epoch == meeting.old);
        let furthest = old.max_by_key(|it| it.last_write.map(|write| write.commit));
        let Some((furthest, recovery)) = furthest.zip(meeting.recovery()).filter(|_| meeting.is_contested())
        else {
            return;
        };
        let survivors = recovery.survivors.iter().filter(|&&node| node != self.env().node);
        let calls = survivors.map(|&node| self.env().net.call(node, furthest.clone()));
        let _ = timeout(FAREWELL_TIMEOUT, join_all(calls)).await;
    }

    async fn give_way(
        &self,
        reason: Error,
        note: impl FnOnce(&Disk) -> Result<()> + Send + 'static,
    ) -> Error {
        let disk = self.env().disk.clone();
        if let Err(error) = self.env().tasks.blocking(move || note(&disk)).await {
            tracing::warn!(%error, "cannot note why this node stops");
        }
        reason
    }

    /// Meets each other epoch that shows itself to the running node. Returns only if the node is to stop.
    pub(super) async fn watch_epochs(&self) -> Result<Infallible> {
        let (mut later, mut caller) = (self.env().net.watch_later_epoch(), self.0.caller.subscribe());
        // Either may have been set while the node was starting.
        later.mark_changed();
        caller.mark_changed();
        loop {
            let other = tokio::select! {
                biased;
                Ok(()) = later.changed() => *later.borrow_and_update(),
                Ok(()) = caller.changed() => caller.borrow_and_update().as_ref().map(|it| it.epoch),
            };
            if let Some(other) = other {
                self.meet(other).await?;
                tokio::time::sleep(self.discovery_pause()).await;
            }
        }
    }
}
