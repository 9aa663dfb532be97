//! `hexad cluster resume`: going on without voters that the commit log waits for, and keeping them harmless.
//!
//! A node that is absent may hold commits that no other has, and their numbers are about to be used again. So the
//! cluster records a *resumption*. Nodes connect only if they have the same resumptions in force, which shuts out
//! every folder that missed one. Such a folder first sets aside whatever may be newer than the resumption's last
//! commit, and then catches up like an empty one.
//!
//! It takes two phases. Every node that is present *prepares* the resumption, which only notes that its folder
//! need not be set aside. Then it is *put in force*, and spreads from any node that has it. So a command that is cut
//! short either has no effect, or affects only the nodes that were absent.
//!
//! That can still cost acknowledged writes. If the only nodes that have it in force go down, the others can go on with
//! the absent nodes, which later set aside what they have written since. docs/promises.md states this limit.

use std::time::Duration;

use futures::future::join_all;
use hexad_model::{Commit, Epoch, Error, NodeId, RaftTerms, RandomId, Result, ShardId};
use hexad_runtime::{Disk, Env, Message, TrafficClass};
use hexad_store::{Cache, ShardStore};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};
use xxhash_rust::xxh3::xxh3_64;

use super::discovery::{Census, Presence};
use super::{Bootstrap, Identity};
use crate::replicas::folders;
use crate::{Node, load};

pub(crate) const FILE: &str = "resumptions";
/// Holds a numbered folder for each time that this node has set data aside. Only an operator removes them.
const SET_ASIDE_FOLDER: &str = "set-aside";
const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);

/// One use of `hexad cluster resume`, as a folder records it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Resumption {
    pub id: RandomId,
    pub epoch: Epoch,
    /// The history up to this commit is the same on both sides of the resumption.
    pub last_commit: Commit,
    /// The Raft term and the number of the entry that the log goes on from. Only an absent node may know that it was
    /// committed.
    pub last_entry: (u64, Commit),
    /// The Raft terms of the entries after `last_commit`, up to that one.
    #[serde(default)]
    terms: RaftTerms,
    /// The digest of the resumptions that were in force before it.
    earlier: RandomId,
    /// The nodes that were asked to prepare it.
    present: Vec<NodeId>,
    pub is_in_force: bool,
}

impl Resumption {
    /// Whether a store at `applied` holds only the history that goes on. It does if its last commit has the same
    /// Raft term there, by the Log Matching Property.
    pub fn keeps(&self, terms: &RaftTerms, applied: Commit) -> bool {
        let kept_term = self.terms.term_at(applied).filter(|_| applied <= self.last_entry.1);
        applied <= self.last_commit || kept_term.is_some_and(|term| terms.term_at(applied) == Some(term))
    }

    /// Whether each was made without knowledge of the other, and none of the nodes' `records` has both. Being present
    /// at both proves nothing, since a node may have lost its disk in between.
    fn is_rival_of(&self, other: &Self, records: &[Vec<Resumption>]) -> bool {
        let has_both =
            |record: &Vec<Self>| [self.id, other.id].iter().all(|id| record.iter().any(|it| it.id == *id));
        self.id != other.id && self.earlier == other.earlier && !records.iter().any(has_both)
    }
}

/// Asks a node to record a resumption, in either phase.
impl Message for Resumption {
    const NAME: &'static str = "node.resumption";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Discovery;
    type Reply = ();
}

/// Asks a node which resumptions it has recorded, in either phase.
#[derive(Serialize, Deserialize)]
struct AskResumptions;

impl Message for AskResumptions {
    const NAME: &'static str = "node.resumptions";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Discovery;
    type Reply = Vec<Resumption>;
}

/// What an operator says with `hexad cluster resume`, besides which voters to go on without.
#[derive(Debug, Clone, Copy, Default)]
pub struct ResumeOptions {
    /// Only make the checks.
    pub is_dry_run: bool,
    /// The operator vouches that the missing voters are stopped, have not been resumed themselves, and will be started
    /// only where they can reach a node that went on. It is required if they are half of all the voters.
    pub confirms_stopped: bool,
}

/// What [`Node::resume`] found.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Resumed {
    /// Every commit up to this one is kept. A later one is kept if any voter that answered has it.
    pub last_commit: Commit,
    /// The members that did not answer. Each sets aside whatever it holds of later commits, when it returns.
    pub absent: Vec<NodeId>,
    /// The shards that only those members serve. If all of a shard's replicas are set aside, it is out of service.
    pub absent_shards: Vec<ShardId>,
}

impl Node {
    /// Has the commit log go on without voters that it is waiting for, and returns once it has a leader.
    ///
    /// An acknowledged write is dropped if its only remaining copies are on nodes that are absent. It fails with
    /// [`Error::Conflict`], and changes nothing, if any node that answers knows of such a write.
    pub async fn resume(
        &self,
        without: &[NodeId],
        options: ResumeOptions,
        deadline: Instant,
    ) -> Result<Resumed> {
        let assessment = self.log().assess_waiver(without).await?;
        if assessment.is_half_missing && !options.confirms_stopped {
            return Err(Error::Conflict(format!(
                "half of the voters are missing. {}",
                hexad_log::HALF_MISSING_ADVICE
            )));
        }
        let (layout, absent) = (self.log().layout(), assessment.absent);
        let shards = layout.placement.shards().iter();
        let absent_shards =
            shards.filter(|it| it.serving().all(|node| absent.contains(&node))).map(|it| it.id).collect();
        let resumed = Resumed { last_commit: assessment.last_commit, absent, absent_shards };
        if options.is_dry_run {
            return Ok(resumed);
        }
        let (id, epoch) = (RandomId(self.env().random.u128()), self.identity().epoch);
        let earlier = RandomId(self.env().net.resumptions());
        for is_in_force in [false, true] {
            let resumption = Resumption {
                id,
                epoch,
                last_commit: resumed.last_commit,
                last_entry: assessment.last_entry,
                terms: assessment.terms.clone(),
                earlier,
                present: assessment.present.clone(),
                is_in_force,
            };
            let tell = async |&node: &NodeId| {
                let told = timeout(ANSWER_TIMEOUT, self.env().net.call(node, resumption.clone())).await;
                let reason = match told {
                    Ok(told) => told.err()?.to_string(),
                    Err(_) => "it does not answer".to_owned(),
                };
                Some(format!("node {node} did not record the decision ({reason}); run the command again"))
            };
            if let Some(failure) =
                join_all(assessment.present.iter().map(tell)).await.into_iter().flatten().next()
            {
                return Err(if is_in_force { Error::Timeout(failure) } else { Error::Unavailable(failure) });
            }
        }
        tracing::warn!(
            ?without,
            commit = resumed.last_commit,
            "going on without voters, as an operator asked"
        );
        self.log().waive(without, deadline).await?;
        Ok(resumed)
    }
}

impl Bootstrap {
    /// Reads the folder's resumptions, and answers other nodes about them from now on.
    pub(super) async fn load_resumptions(&self) -> Result<()> {
        let env = self.env();
        let mut recorded = env.retry_io(read).await?;
        // A recovery begins a new epoch, and settles for itself which commits count.
        let epoch = self.0.identity.get().map(|identity| identity.epoch);
        recorded.retain(|resumption| Some(resumption.epoch) == epoch);
        env.net.set_resumptions(digest(&recorded));
        *self.0.resumptions.lock().await = recorded;

        let this = self.clone();
        env.net.handle(move |_, AskResumptions| {
            let this = this.clone();
            async move { Ok(this.0.resumptions.lock().await.clone()) }
        });
        let this = self.clone();
        env.net.handle(move |_, resumption: Resumption| {
            let this = this.clone();
            async move {
                // A node that has restarted since it was assessed may have another disk by now.
                let is_expected = match resumption.is_in_force {
                    true => this.has_prepared(&resumption).await,
                    false => this.0.log.get().is_some_and(|log| log.known_commit() <= resumption.last_commit),
                };
                if !is_expected || this.0.identity.get().is_none_or(|own| own.epoch != resumption.epoch) {
                    return Err(Error::Conflict("it has changed since it was checked".into()));
                }
                this.record(resumption).await
            }
        });
        Ok(())
    }

    async fn has_prepared(&self, resumption: &Resumption) -> bool {
        self.0.resumptions.lock().await.iter().any(|own| own.id == resumption.id)
    }

    /// Saves `resumption`, and only then acts on it.
    async fn record(&self, resumption: Resumption) -> Result<()> {
        let mut recorded = self.0.resumptions.lock().await;
        let mut next = recorded.clone();
        next.retain(|own| own.id != resumption.id || own.is_in_force);
        if next.iter().all(|own| own.id != resumption.id) {
            next.push(resumption);
        }
        let (disk, saved) = (self.env().disk.clone(), next.clone());
        self.env().tasks.blocking(move || write(&disk, &saved)).await?;
        self.env().net.set_resumptions(digest(&next));
        *recorded = next;
        Ok(())
    }

    /// Puts in force the resumptions that this node had prepared and that the seeds have in force. Gives those that
    /// it has missed altogether, and leaves in `census` only the seeds whose commits mean the same as its own will.
    pub(super) async fn missed_resumptions(
        &self,
        epoch: Epoch,
        census: &mut Census,
    ) -> Result<Vec<Resumption>> {
        let (net, mut missed) = (&self.env().net, Vec::new());
        let digest_of = |presence: &Presence| match *presence {
            Presence::Member { epoch: theirs, resumptions, .. } if theirs == epoch => Some(resumptions),
            _ => None,
        };
        let (mut asked, mut records) = (vec![0], Vec::new());
        for (&seed, presence) in &census.answers {
            let Some(theirs) =
                digest_of(presence).filter(|it| *it != net.resumptions() && !asked.contains(it))
            else {
                continue;
            };
            let Some(record) = self.ask_resumptions(seed).await else { continue };
            asked.push(theirs);
            for resumption in record.iter().filter(|it| it.is_in_force && it.epoch == epoch).cloned() {
                if self.has_prepared(&resumption).await {
                    self.record(resumption).await?;
                } else if !missed.contains(&resumption) {
                    missed.push(resumption);
                }
            }
            records.push(record);
        }
        if self.check_no_rivals(&missed, &records).await.is_err() {
            // Only one seed was asked for each digest. Another may have prepared both resumptions.
            let answers = join_all(census.answers.keys().map(|&seed| self.ask_resumptions(seed))).await;
            records.extend(answers.into_iter().flatten());
            self.check_no_rivals(&missed, &records).await?;
        }
        let own = net.resumptions() ^ digest(&missed);
        census.answers.retain(|_, presence| digest_of(presence).is_none_or(|theirs| theirs == own));
        Ok(missed)
    }

    async fn ask_resumptions(&self, node: NodeId) -> Option<Vec<Resumption>> {
        timeout(ANSWER_TIMEOUT, self.env().net.call(node, AskResumptions)).await.ok()?.ok()
    }

    /// Fails if two parts of the cluster have each gone on. Each would set its log aside for the other, and none be left.
    async fn check_no_rivals(&self, missed: &[Resumption], records: &[Vec<Resumption>]) -> Result<()> {
        let recorded = self.0.resumptions.lock().await;
        for one in recorded.iter().filter(|it| it.is_in_force).chain(missed) {
            if let Some(other) = missed.iter().find(|other| one.is_rival_of(other, records)) {
                return Err(Error::Invalid(format!(
                    "the cluster was resumed twice, by nodes {:?} and by nodes {:?}, each unaware of the other. Stop \
                     every node, keep one of the two groups, and move the other's folders aside. A node that is in both \
                     belongs to the group that was resumed last. Keep the folders that you move, \
                     since they hold the only copy of what was written there",
                    one.present, other.present
                )));
            }
        }
        Ok(())
    }

    /// Before the folder is opened: sets aside what may conflict with the `missed` resumptions, and records them.
    pub(super) async fn catch_up_on(&self, missed: &[Resumption], identity: &mut Identity) -> Result<()> {
        let Some(last_commit) = missed.iter().map(|it| it.last_commit).min() else { return Ok(()) };
        let (env, all) = (self.env().clone(), missed.to_vec());
        self.env().tasks.blocking(move || set_aside(&env, &all, last_commit)).await?;
        identity.known_commit = last_commit;
        self.save(identity.clone()).await?;
        for resumption in missed {
            self.record(resumption.clone()).await?;
        }
        Ok(())
    }

    /// Whether the node was [expelled](Bootstrap::expelled) only because it has missed a resumption. Starting it
    /// again then brings it back.
    pub fn must_start_again(&self) -> bool {
        self.0.has_missed_resumption.get().is_some()
    }

    /// Fails if the running node has missed a resumption, since it cannot set aside files that are in use.
    pub(super) async fn check_resumptions(&self, epoch: Epoch, census: &mut Census) -> Result<()> {
        match self.missed_resumptions(epoch, census).await {
            Ok(missed) if missed.is_empty() => Ok(()),
            Ok(_) => {
                self.0.has_missed_resumption.get_or_init(|| ());
                Err(Error::Unavailable(
                    "the cluster has gone on without this node, which must start again".into(),
                ))
            }
            Err(rivalry @ Error::Invalid(_)) => Err(rivalry),
            Err(error) => {
                tracing::warn!(%error, "cannot record that the cluster has been resumed");
                census.answers.clear();
                Ok(())
            }
        }
    }
}

/// What two nodes compare when they connect. It is zero in a cluster that has never been resumed.
fn digest(resumptions: &[Resumption]) -> u128 {
    resumptions.iter().filter(|it| it.is_in_force).fold(0, |digest, it| digest ^ it.id.0)
}

/// Moves away the node's log, and every replica that the `missed` resumptions are not known to keep. This blocks.
///
/// The log always goes: its last entries may be acknowledged writes although it never learned that they were
/// committed, and a leader would overwrite them.
fn set_aside(env: &Env, missed: &[Resumption], last_commit: Commit) -> Result<()> {
    let (disk, cache) = (&env.disk, Cache::new(&env.memory));
    let mut paths = Vec::new();
    for folder in folders::list(disk)? {
        let is_kept =
            |store: ShardStore| missed.iter().all(|it| it.keeps(&store.lineage().terms, store.applied()));
        if !folder.open(env, &cache).is_ok_and(is_kept) {
            paths.push(folder.path());
        }
    }
    paths.extend(disk.exists("log")?.then(|| "log".to_owned()));
    // A load is named by the commit that opened it. An earlier one may be committed, with its only files here.
    let is_later = |name: &String| name.parse::<Commit>().is_ok_and(|opened| opened > last_commit);
    let later_loads = disk.list(load::FOLDER)?.into_iter().filter(is_later);
    paths.extend(later_loads.map(|name| format!("{}/{name}", load::FOLDER)));
    if paths.is_empty() {
        return Ok(());
    }
    let number = disk.list(SET_ASIDE_FOLDER)?.iter().filter_map(|name| name.parse::<u32>().ok()).max();
    let target = format!("{SET_ASIDE_FOLDER}/{}", number.unwrap_or(0) + 1);
    let parents =
        [folders::FOLDER, load::FOLDER].map(|name| [format!("{target}/{name}"), name.to_owned()]).concat();
    parents.iter().try_for_each(|folder| disk.create_dir(folder))?;
    // With its identity, what is set aside can be read as a node's folder.
    Identity::read(disk)?.map_or(Ok(()), |identity| identity.write(&disk.within(&target)))?;
    paths.iter().try_for_each(|path| disk.rename(path, format!("{target}/{path}")))?;
    for folder in parents.iter().map(String::as_str).chain([&target, ""]) {
        disk.sync_dir(folder)?;
    }
    tracing::warn!(
        "the cluster went on from commit {last_commit} without this node. What it held beyond that is kept in \
         {target}: {}",
        paths.join(", ")
    );
    Ok(())
}

/// The file holds its list twice, and a damaged half is mended from the other. No peer could stand in for it: a node
/// that forgot a resumption would set aside every write since, and it may hold their last copy.
pub(crate) fn read(disk: &Disk) -> Result<Vec<Resumption>> {
    let Some(bytes) = disk.read(FILE)? else { return Ok(Vec::new()) };
    let (first, second) = bytes.split_at(bytes.len() / 2);
    let intact = [first, second].into_iter().find_map(|half| {
        let (json, checksum) = half.split_last_chunk()?;
        (xxh3_64(json) == u64::from_le_bytes(*checksum)).then_some(json)
    });
    let json = intact.ok_or_else(|| {
        Error::Corrupt(format!(
            "the file {FILE} fails its checksum; move the folder aside and keep it, and the node rebuilds it"
        ))
    })?;
    let resumptions: Vec<Resumption> = serde_json::from_slice(json)
        .map_err(|error| Error::UnknownFormat(format!("the file {FILE}: {error}")))?;
    if first != second {
        tracing::error!("half of the file {FILE} fails its checksum; writing it again");
        let _ = write(disk, &resumptions);
    }
    Ok(resumptions)
}

fn write(disk: &Disk, resumptions: &[Resumption]) -> Result<()> {
    let mut bytes = serde_json::to_vec(resumptions).expect("it is plain data");
    bytes.extend(xxh3_64(&bytes).to_le_bytes());
    disk.write_atomically(FILE, &bytes.repeat(2))
}
