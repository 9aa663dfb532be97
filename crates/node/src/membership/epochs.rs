//! Which side stops when a recovered cluster meets nodes from before the recovery.
//!
//! Usually the old nodes do. But the operator may have given up zones that were only out of reach, and those may hold
//! acknowledged writes that the recovery lacks. If so, and the recovered cluster has taken no write of its own, then
//! nothing is lost by going back. The recovered cluster stops instead, and the operator chooses. Old nodes that are
//! serving go on meanwhile. Those that are not stop too, or they would take writes that the operator may yet drop.
//!
//! Both sides put the same question to every node that they know, and so come to the same answer. Whoever stops leaves a note in its
//! folder, which keeps it stopped while the other side is out of reach, and changes nothing else. `reminder` is for a
//! recovered node that has heard of later writes, and cannot yet tell which side stops, and `telling` for an old
//! node that has such writes, until the other side has noted that.

mod reminder;
mod telling;

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use hexad_log::{LastWrite, Log, LoggedWrites};
use hexad_model::{Commit, Epoch, Error, History, Member, NodeId, Result};
use hexad_runtime::{Disk, Message, TrafficClass};
use hexad_stored::{Stored, Syntax};
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

pub(super) use self::reminder::AskReminder;
use super::{Bootstrap, Identity};

/// In a folder from before a recovery, whose node has met the recovered cluster.
pub(crate) const SUPERSEDED_FILE: &str = "superseded.json";
/// In a folder of a recovered cluster, whose node has met later writes of the epoch before.
pub(crate) const CONTESTED_FILE: &str = "contested.json";
/// In a folder of a recovered cluster, whose node has heard of such writes, until it knows whether it must stop. And in
/// one from before the recovery, until a recovered node has noted them.
pub(crate) const UNTOLD_FILE: &str = "untold.json";
/// A node that is still starting has to read its whole log.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(20);
/// How long one attempt to tell recovered nodes of later writes may take. A node that is stopping waits for it.
const TELL_TIMEOUT: Duration = Duration::from_millis(500);

/// Where a recovery left the epoch before it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recovery {
    pub from: Epoch,
    /// The last commit that it kept, and the Raft term of that commit.
    pub commit: Commit,
    pub term: u64,
    /// The nodes whose folders it was made from.
    pub survivors: Vec<NodeId>,
    /// Whether the cluster had refused every write since the recovery before.
    pub follows_no_write: bool,
    /// The recoveries that came before, latest first, as far as the log would show any write since them. Their own
    /// lists are empty.
    pub earlier: Vec<Recovery>,
}

impl Recovery {
    /// Notes `previous`, and the recoveries before that, as the [earlier](Self::earlier) ones.
    ///
    /// A log that begins again forgets its last write. So unless it `keeps_log`, the list ends where a write was possible.
    pub(crate) fn follow(&mut self, mut previous: Self, keeps_log: bool) {
        let (before_previous, mut is_unwritten) =
            (std::mem::take(&mut previous.earlier), self.follows_no_write);
        let is_kept = |it: &Self| std::mem::replace(&mut is_unwritten, it.follows_no_write) || keeps_log;
        self.earlier = std::iter::once(previous).chain(before_previous).take_while(is_kept).collect();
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

/// No peer has a copy of a note, so each carries its own.
impl Stored for Superseded {
    const KIND: &'static str = "superseded";
    const VERSION: u32 = 1;
    const IS_DOUBLED: bool = true;
    const SYNTAX: Syntax = Syntax::Text;
}

/// Why a recovered node stops: the commits that it lacks, and the old node that has them.
pub(super) type Contest = (Commits, Standing);

/// What [`CONTESTED_FILE`] holds.
#[derive(Serialize, Deserialize)]
struct Contested {
    lacks: Commits,
}

impl Stored for Contested {
    const KIND: &'static str = "contested";
    const VERSION: u32 = 1;
    const IS_DOUBLED: bool = true;
    const SYNTAX: Syntax = Syntax::Text;
}

impl Superseded {
    pub fn write(&self, disk: &Disk) -> Result<()> {
        disk.write_record(SUPERSEDED_FILE, self)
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

fn remove_untold(disk: &Disk) -> Result<()> {
    disk.remove(UNTOLD_FILE)?;
    disk.sync_dir("")
}

fn note_contested(disk: &Disk, lacks: Commits) -> Result<()> {
    disk.write_record(CONTESTED_FILE, &Contested { lacks })?;
    // An operator who keeps the recovery deletes only the one file, and the voters must then go on.
    remove_untold(disk)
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
        Ok(disk.read_record::<Superseded>(SUPERSEDED_FILE)?.filter(|note| note.by.supersedes(self.epoch)))
    }

    /// Fails if this folder's node has given way to another epoch, unless it has yet to [tell](Bootstrap::go_on_telling) that one
    /// of its writes.
    pub(super) fn check_may_start(&self, disk: &Disk) -> Result<()> {
        if let Some(note) = self.read_superseded(disk)? {
            return self.read_untold(disk)?.map(drop).ok_or_else(|| note.error(self.epoch));
        }
        disk.read_record(CONTESTED_FILE)?
            .map_or(Ok(()), |Contested { lacks }| Err(contested_error(self.epoch, lacks)))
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

/// In [`UNTOLD_FILE`].
impl Stored for Standing {
    const KIND: &'static str = "untold";
    const VERSION: u32 = 1;
    const IS_DOUBLED: bool = true;
    const SYNTAX: Syntax = Syntax::Text;
}

impl Standing {
    fn last_commit(&self) -> Option<Commit> {
        self.last_write.map(|write| write.commit)
    }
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
    fn of(new: &Standing, old: &Standing, others: impl IntoIterator<Item = Standing>) -> Self {
        let standings = [new.clone(), old.clone()].into_iter().chain(others).collect();
        Self { old: old.epoch, new: new.epoch, standings }
    }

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

    /// Whether the recovery has left behind a write of this `old` node.
    fn is_lacking(&self, old: &Standing) -> bool {
        let kept = self.recovery().and_then(|it| it.last_kept_of(self.old));
        kept.zip(old.last_write).is_some_and(|((term, commit), write)| write.is_after(term, commit))
    }

    /// The old node that has come furthest, if any has a write.
    fn furthest_old(&self) -> Option<&Standing> {
        let old = self.standings.iter().filter(|it| it.epoch == self.old && it.last_commit() > Some(0));
        old.max_by_key(|it| it.last_commit())
    }

    /// The same, if the new epoch [is contested](Self::is_contested).
    fn contesting(&self) -> Option<&Standing> {
        self.furthest_old().filter(|_| self.is_contested())
    }

    /// As [`Meeting::lacks`], if the new epoch is the one that stops. It takes a majority of its voters to show that it
    /// has acknowledged nothing.
    fn reason_to_go_back(&self) -> Option<Contest> {
        let voters = self.standings.iter().filter(|it| it.epoch == self.new).map(|it| it.voters).max()?;
        self.lacks().zip(self.contesting().cloned()).filter(|_| self.writes_in(self.new).count() * 2 > voters)
    }
}

impl Bootstrap {
    /// What this node shows to those of the `other` epoch. `None` while the folder is empty.
    ///
    /// A write that damage or an error may hide counts on the old side, and not on the new. Either way it is the recovered cluster
    /// that stops, which loses nothing.
    async fn standing(&self, other: Option<Epoch>) -> Option<Standing> {
        let identity = self.0.identity.get()?;
        let is_old = other.is_some_and(|other| other.supersedes(identity.epoch));
        let read = || self.env().read_repairable(LoggedWrites::read);
        let writes = match self.0.log.get().map(|log| log.logged_writes()) {
            None => self.0.saved_writes.get_or_try_init(read).await.copied(),
            Some(Some(running)) => Ok(running),
            // Its voter may be failing to open the log.
            Some(None) if is_old && !self.members(|it| it.voter && it.id == identity.node).is_empty() => {
                read().await
            }
            Some(None) => Ok(LoggedWrites::NoLog),
        };
        let last_write = match (writes, is_old) {
            (Ok(writes), true) => writes.last_possible(),
            (Ok(writes), false) => writes.intact().map(|intact| intact.last),
            (Err(_), true) => Some(LastWrite::unknown(self.env().net.forks().with_history(History::through))),
            (Err(_), false) => None,
        };
        let voters = self.layout().map_or(0, |layout| layout.placement.voters().count());
        Some(Standing { epoch: identity.epoch, recovery: identity.recovery.clone(), last_write, voters })
    }

    /// Answers a node that has met this one's epoch. It may stop on the answer, so this node keeps what it was told.
    pub(super) async fn answer_standing(&self, theirs: Standing) -> Option<Standing> {
        let own = self.standing(Some(theirs.epoch)).await?;
        if own.epoch.supersedes(theirs.epoch) {
            // In a task, since the caller may not wait for it.
            let (this, (reply, answer)) = (self.clone(), oneshot::channel());
            let hear = async move {
                let noted = this.stop_if_contested(&own, &theirs).await;
                this.keep_caller(theirs);
                let _ = reply.send(noted.is_ok().then_some(own));
            };
            self.env().tasks.spawn(hear).detach();
            return answer.await.ok()?;
        }
        // A caller from a later epoch may be a drill, and so never stops a node that serves, or that lacks later writes.
        if Meeting::of(&theirs, &own, []).is_contested() && !self.is_serving() {
            self.keep_caller(theirs);
        }
        Some(own)
    }

    fn keep_caller(&self, theirs: Standing) {
        self.0.caller.send_modify(|kept| {
            let earlier = kept.take().filter(|it| it.epoch == theirs.epoch);
            *kept = earlier.into_iter().chain([theirs]).max_by_key(Standing::last_commit);
        });
    }

    /// The caller may stop on a recovered node's answer. So if `old` is a reason to stop, or may be one, that is noted first.
    async fn stop_if_contested(&self, own: &Standing, old: &Standing) -> Result<()> {
        let mut meeting = Meeting::of(own, old, []);
        let ask = |voter| timeout(TELL_TIMEOUT / 2, self.env().net.call(voter, own.clone()));
        let voters = self.members(|member| member.voter && member.id != self.env().node);
        let mut calls: FuturesUnordered<_> = voters.into_iter().map(ask).collect();
        while meeting.is_contested() {
            if let Some(contest) = meeting.reason_to_go_back() {
                return self.stop_as_contested(contest).await;
            }
            let Some(answer) = calls.next().await else { return self.remember_durably(old).await };
            meeting.standings.extend(answer.ok().and_then(Result::ok).flatten());
        }
        Ok(())
    }

    /// Stops the node, whether it runs or is still starting, and whether or not it can note why. Nothing else writes
    /// [`CONTESTED_FILE`].
    async fn stop_as_contested(&self, (lacks, old): Contest) -> Result<()> {
        let _ = self.0.contest.set((lacks, old));
        self.0.log.get().into_iter().for_each(Log::stand_down);
        let note = || self.note(move |disk| note_contested(disk, lacks));
        self.0.contest_noted.get_or_try_init(note).await.copied()
    }

    /// The last steps of a node that [stops](Self::stop_as_contested) so, and its reason.
    pub(super) async fn leave(&self, contest: &Contest) -> Error {
        // The old nodes may know nothing of those that have joined since the recovery.
        let tell = self.tell_of_later_writes(Some(&contest.1), self.members(|_| true));
        if let (Err(error), _) = tokio::join!(biased; self.stop_as_contested(contest.clone()), tell) {
            tracing::warn!(%error, "cannot note why this node stops");
        }
        // The old nodes keep calling until they have an answer.
        sleep(self.discovery_pause() * 2 + TELL_TIMEOUT).await;
        contested_error(self.0.identity.wait().await.epoch, contest.0)
    }

    fn is_serving(&self) -> bool {
        self.0.log.get().is_some_and(|log| log.status().is_in_touch)
    }

    /// Compares this node's epoch with `other`, an earlier or a later one of the same cluster. Fails if this node is to
    /// stop, after noting that in its folder.
    pub(super) async fn meet(&self, other: Epoch) -> Result<()> {
        let own = self.standing(Some(other)).await.expect("a node that is in an epoch has an identity");
        let is_old = other.supersedes(own.epoch);
        let (old, new) = if is_old { (own.epoch, other) } else { (other, own.epoch) };
        // The caller may be out of this node's reach, or not in its file.
        let caller = self.0.caller.borrow().clone();
        let mut meeting = Meeting { old, new, standings: caller.into_iter().chain([own.clone()]).collect() };
        let ask = |seed| timeout(ANSWER_TIMEOUT, self.env().net.call(seed, own.clone()));
        let mut calls: FuturesUnordered<_> = self.known_peers().into_iter().map(ask).collect();
        let mut is_answered = false;
        while !meeting.is_new_final() && meeting.reason_to_go_back().is_none() {
            if !is_old {
                self.remember(meeting.contesting().cloned());
            }
            let Some(answer) = calls.next().await else { break };
            let answer = answer.ok().and_then(Result::ok).flatten();
            is_answered |= answer.as_ref().is_some_and(|it| it.epoch == new);
            meeting.standings.extend(answer);
        }
        drop(calls);
        // An old node may have called meanwhile, and stopped before its answer was sent.
        meeting.standings.extend(self.0.caller.borrow().clone().filter(|_| !is_old));

        // Recovered nodes that are silent may have stopped for this very reason. If not, they are met again.
        let is_silent =
            meeting.recovery().is_none() && !self.env().net.admission().is_shut_out_of_later_epoch();
        let may_be_contested = is_silent || meeting.is_contested();
        match (is_old, meeting.reason_to_go_back(), meeting.lacks()) {
            (true, _, lacks) if !(may_be_contested && self.is_serving()) => {
                // An answer shows only that what this node has itself is noted.
                let is_told = is_answered && meeting.is_lacking(&own);
                let untold = meeting.furthest_old().filter(|_| may_be_contested && !is_told);
                let give_way = self.give_way(old, Superseded { by: new, lacks }, untold.cloned());
                let survivors = meeting.recovery().map(|it| it.survivors.clone()).unwrap_or_default();
                Err(tokio::join!(biased; give_way, self.tell_of_later_writes(meeting.contesting(), survivors)).0)
            }
            (false, Some(contest), _) => {
                let _ = self.stop_as_contested(contest).await;
                std::future::pending().await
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

    /// Calls the `recovered` nodes with the standing that shows later writes, and gives their answers. One that has to
    /// stop answers only if it has noted that.
    async fn tell_of_later_writes(
        &self,
        old: Option<&Standing>,
        recovered: Vec<NodeId>,
    ) -> BTreeMap<NodeId, Standing> {
        let tell = async |node| {
            Some((node, timeout(TELL_TIMEOUT, self.env().net.call(node, old?.clone())).await.ok()?.ok()??))
        };
        let others = recovered.into_iter().filter(|&node| node != self.env().node);
        join_all(others.map(tell)).await.into_iter().flatten().collect()
    }

    fn members(&self, is_wanted: impl Fn(&Member) -> bool) -> Vec<NodeId> {
        let layout = self.layout();
        let members = layout.iter().flat_map(|layout| layout.placement.members());
        members.filter(|member| is_wanted(member)).map(|member| member.id).collect()
    }

    /// Those of the cluster's file, and those of the layout.
    fn known_peers(&self) -> BTreeSet<NodeId> {
        let known = self.other_seeds().into_iter().chain(self.members(|_| true));
        known.filter(|&node| node != self.env().node).collect()
    }

    async fn note(&self, write: impl FnOnce(&Disk) -> Result<()> + Send + 'static) -> Result<()> {
        let (disk, turn) = (self.env().disk.clone(), self.0.noting.clone().lock_owned().await);
        let identity = self.0.identity.get().cloned();
        let write_in_turn = move || {
            let _turn = turn;
            // A build of format 12 could not read the note.
            if let Some(identity) = identity
                && Identity::admits_format_12(&disk).unwrap_or(false)
            {
                identity.leave_format_12(&disk)?;
            }
            write(&disk)
        };
        self.env().tasks.blocking(write_in_turn).await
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
                sleep(self.discovery_pause()).await;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use hexad_stored::format_12::Question;
    use hexad_stored::{decode_record, named};

    use super::*;

    fn read_old<T: Stored>(line: &str) -> T {
        // Its first copy is damaged.
        decode_record(format!("{}\n{line}\n", line.replacen('7', "6", 1)).as_bytes(), "note").unwrap().value
    }

    #[test]
    fn the_notes_of_format_12_are_read() {
        let superseded: Superseded = read_old(
            r#"{"by":{"cluster_id":"bf769a9f147859ff83fded883666950a","number":2,"recovery_id":"c88bcf48aef0ec16731d9c4139454def"},"lacks":[7,8]} 92f3341bc94f0e73"#,
        );
        assert_eq!((superseded.by.number, superseded.lacks), (2, Some((7, 8))));
        assert_eq!(read_old::<Contested>("[7,8] 90348d8f48c27af4").lacks, (7, 8));

        let json = r#"{"epoch":{"cluster_id":"7","number":1,"recovery_id":"0"},"recovery":null,"last_write":{"commit":8,"term":2},"voters":3}"#;
        let untold: Standing =
            read_old(&format!("{json} {:016x}", xxhash_rust::xxh3::xxh3_64(json.as_bytes())));
        assert_eq!((untold.last_commit(), untold.voters), (Some(8), 3));

        // A node of that format is sent `Ok(Some(…))` around what it would ask with.
        let reply = Question::Standing.reply(&named::encode(&Some(&untold))).unwrap();
        let asked = Question::Standing.request(reply.strip_prefix(&[0, 1]).unwrap()).unwrap();
        assert_eq!(named::decode::<Standing>(&asked).unwrap().last_write, untold.last_write);
    }
}
