//! Telling the successive processes of one node apart, so that only the latest counts towards a quorum.
//!
//! A node's number says nothing of what its process remembers. It may have restarted on an empty disk and forgotten
//! its votes, and the process before it may be frozen rather than dead. So each start is a new [`Incarnation`], and
//! quorums are *crash-consistent* (Michael, Ports, Sharma and Szekeres, "Recovering Shared Objects Without Stable
//! Storage"):
//!
//! - Before a voter counts, the voters that it surveys record its incarnation. Every majority includes one of them.
//! - Whatever counts towards a quorum (a vote, an acknowledgement, the answer to a probe or a survey) carries the
//!   sender's [`CrashVector`]: the latest incarnation that it knows of each voter.
//! - The receiver discards what an earlier incarnation has said, even if it arrived before.
//!
//! A process that learns of a later incarnation of its own node has been replaced, and stops.

use std::collections::BTreeMap;
use std::sync::Arc;

use hexad_model::{Error, NodeId, Result};
use hexad_runtime::{Disk, Env};
use hexad_stored::Stored;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

pub(crate) const FILE: &str = "log/incarnations";

/// One stretch of a node's life in which it forgets nothing. Later ones compare greater.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Incarnation {
    /// The time at which the process started, or more if a peer knew of a higher number. No answer depends on the
    /// clock. It only puts the process after a failed start of which no peer within reach has heard.
    number: u64,
    /// Random, in case two processes take the same number.
    pub process_id: u32,
    /// How often the process has started its voter, which may cut a damaged log each time.
    voter_starts: u32,
}

/// The latest known incarnation of each node that votes or has voted.
pub(crate) type CrashVector = Arc<BTreeMap<NodeId, Incarnation>>;

#[derive(Default, Serialize, Deserialize)]
struct SavedVector(CrashVector);

impl Stored for SavedVector {
    const KIND: &'static str = "incarnations";
    const VERSION: u32 = 1;
}

/// What this process knows of its own incarnation and of the others'.
pub(crate) struct Incarnations {
    env: Env,
    known: Mutex<Known>,
    /// What was last written to the disk, or failed to be.
    saved: tokio::sync::Mutex<CrashVector>,
}

struct Known {
    own: Incarnation,
    /// Whether a quorum knows `own` as the latest. Until then a higher one is taken for a predecessor's.
    is_established: bool,
    voters: CrashVector,
    /// Of the other nodes that have probed this one. No quorum depends on them, so they are not saved or passed on.
    others: BTreeMap<NodeId, Incarnation>,
}

impl Incarnations {
    /// Begins this process's incarnation.
    pub async fn open(env: &Env) -> Result<Self> {
        let voters = env.read_repairable(read).await?;
        let after_saved = voters.get(&env.node).map_or(0, |saved| saved.number + 1);
        let own = Incarnation {
            number: env.started_at.max(after_saved),
            process_id: env.random.u128() as u32,
            voter_starts: 0,
        };
        let mut known = Known { own, is_established: false, voters: voters.clone(), others: BTreeMap::new() };
        known.set_own(env.node, own);
        Ok(Self { env: env.clone(), known: Mutex::new(known), saved: tokio::sync::Mutex::new(voters) })
    }

    pub fn own(&self) -> Incarnation {
        self.known.lock().own
    }

    pub fn vector(&self) -> CrashVector {
        self.known.lock().voters.clone()
    }

    /// Begins a new incarnation for a voter that is about to start.
    pub fn renew(&self) {
        let known = &mut *self.known.lock();
        known.own.voter_starts += 1;
        Arc::make_mut(&mut known.voters).insert(self.env.node, known.own);
    }

    /// Says that a quorum was told of `announced`, and that its answers have been [merged](Self::merge). Returns
    /// false if this process has since moved on to another incarnation, of which the quorum has yet to be told.
    pub fn establish(&self, announced: Incarnation) -> bool {
        let mut known = self.known.lock();
        known.is_established |= known.own == announced;
        known.own == announced
    }

    /// Takes in a peer's vector. It fails, and stops the node, if that shows this process to have been replaced.
    pub fn merge(&self, vector: &CrashVector) -> Result<()> {
        let mut known = self.known.lock();
        for (&node, &theirs) in vector.iter().filter(|&(&node, _)| node != self.env.node) {
            if known.voters.get(&node).is_none_or(|&latest| latest < theirs) {
                Arc::make_mut(&mut known.voters).insert(node, theirs);
            }
        }
        drop(known);
        vector.get(&self.env.node).map_or(Ok(()), |&latest| self.compare_own(latest))
    }

    /// Takes in the latest incarnation that a peer knows of this node. It fails as [`Incarnations::merge`] does.
    pub fn compare_own(&self, latest: Incarnation) -> Result<()> {
        let mut known = self.known.lock();
        if latest <= known.own {
            return Ok(());
        }
        if !known.is_established {
            let own = Incarnation { number: latest.number + 1, ..known.own };
            known.set_own(self.env.node, own);
            return Ok(());
        }
        drop(known);
        let reason = format!(
            "another process has started as node {} since this one did, so this one stops. Its folder is as it was. \
             Start it again only in place of the other process",
            self.env.node
        );
        self.env.halt(Error::Invalid(reason.clone()));
        // The request that has met this is not at fault, and another node can serve it.
        Err(Error::Unavailable(reason))
    }

    /// Notes the incarnation of a node that asks for a snapshot, and gives the latest that is known of that node.
    pub fn note_caller(&self, node: NodeId, theirs: Incarnation) -> Incarnation {
        let known = &mut *self.known.lock();
        let latest = known.others.entry(node).or_insert(theirs);
        *latest = theirs.max(*latest);
        known.voters.get(&node).map_or(*latest, |&as_voter| as_voter.max(*latest))
    }

    /// Whether the `vector` that `sender` sent is from the latest incarnation that is known of it.
    pub fn is_current(&self, sender: NodeId, vector: &CrashVector) -> bool {
        vector.get(&sender) >= self.known.lock().voters.get(&sender)
    }

    /// Waits until the disk holds the latest incarnation of `node`, so that a restart does not forget it.
    ///
    /// A disk that is full must not keep another voter from starting, so a failure is left to [`Incarnations::scrub`].
    /// Until then this disk is like an old copy, which a restart allows for.
    pub async fn save(&self, node: NodeId) {
        let mut saved = self.saved.lock().await;
        let vector = self.vector();
        if saved.get(&node) < vector.get(&node) {
            let (disk, written) = (self.env.disk.clone(), vector.clone());
            self.env.tasks.urgent(move || write(&disk, &written)).await;
            *saved = vector;
        }
    }

    /// Writes the file again if it is damaged or out of date.
    pub async fn scrub(&self) {
        let saved = self.saved.lock().await;
        let (disk, vector) = (self.env.disk.clone(), saved.clone());
        let mend = move || match read_file(&disk) {
            Ok(found) if found == vector => {}
            Err(error @ Error::Corrupt(_)) => {
                tracing::error!("{error}; writing it again");
                write(&disk, &vector);
            }
            _ => write(&disk, &vector),
        };
        self.env.tasks.blocking(mend).await;
    }
}

impl Known {
    fn set_own(&mut self, me: NodeId, own: Incarnation) {
        self.own = own;
        Arc::make_mut(&mut self.voters).entry(me).and_modify(|entry| *entry = own);
    }
}

fn read_file(disk: &Disk) -> Result<CrashVector> {
    Ok(disk.read_record::<SavedVector>(FILE)?.unwrap_or_default().0)
}

fn read(disk: &Disk) -> Result<CrashVector> {
    match read_file(disk) {
        Err(error @ Error::Corrupt(_)) => {
            tracing::error!("{error}; asking the other voters instead");
            Ok(CrashVector::default())
        }
        read => read,
    }
}

fn write(disk: &Disk, vector: &CrashVector) {
    if let Err(error) = disk.write_record(FILE, &SavedVector(vector.clone())) {
        tracing::warn!("the voters' incarnations cannot be saved: {error}");
    }
}

#[cfg(test)]
mod tests;
