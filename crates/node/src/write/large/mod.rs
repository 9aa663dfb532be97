//! Writes that are too large for one record of the log.
//!
//! The node that takes one acts as a loader. It numbers the terms a part at a time, keeps the quads on its disk, sorts
//! them into each shard's files, and has the replicas fetch those. One record then commits the load, under a write's
//! conditions and with its key. Until then nothing has changed but that terms have ids.
//!
//! ```text
//! session   the open load
//! turn      holding rivals back after a conflict
//! room      its part of the disk
//! terms     their ids
//! left_out  the deletes that must not be stored
//! lists     the quads on disk
//! staged    sorting them, and the commit
//! tallies   how many there are of each graph
//! ```
//!
//! A node runs one such write at a time, in a fixed part of its query memory.

mod left_out;
mod lists;
mod room;
mod session;
mod staged;
mod tallies;
mod terms;
mod turn;

use std::collections::VecDeque;
use std::sync::Arc;

use futures::FutureExt;
use hexad_model::{GraphTarget, Quad, Result, TermList};
use hexad_runtime::Task;
use parking_lot::Mutex;
use tokio::time::Instant;

use self::left_out::LeftOut;
use self::lists::{Dealt, ListFile, Lists};
use self::room::{Room, blame_node};
use self::session::{AbortOnDrop, Session};
pub use self::staged::StagedWrite;
pub(crate) use self::tallies::GraphTally;
pub(crate) use self::terms::Numbering;
pub(crate) use self::turn::Turn;
use super::{Placeholders, resolve};
use crate::Node;
use crate::load::load_folder;

/// How many parts of one step are on their way to the disk at once.
const PARTS_AT_ONCE: usize = 4;
/// A part is copied as it is dealt out and encoded, and two attempts of one query may each fill a step.
const PART_COPIES: usize = 8;
/// More would only put off the first work, and hold up other writers in the log for longer.
const PART_BYTES_MAX: usize = 2 << 20;
/// In a record, a term takes its text and about this much.
const TERM_BYTES: usize = 16;
/// A write that cannot be split may take one part in this many of the free disk. The rest is for shards and other writes.
const FREE_DISK_PARTS: u64 = 2;

/// A large write on its way to this node's disk. It is a sequence of steps and clears, of which later ones win.
pub struct Spool {
    session: AbortOnDrop,
    file: Arc<ListFile>,
    steps: Vec<Lists>,
    /// Each with the number of steps before it.
    clears: Vec<(usize, GraphTarget)>,
}

/// What a large write is told by its request.
#[derive(Clone, Default)]
pub(crate) struct Sender {
    pub numbering: Numbering,
    pub turn: Turn,
}

/// Some deletes and inserts, whose ids are real ones or placeholders from `terms`.
#[derive(Default)]
pub struct Part {
    pub terms: Placeholders,
    pub deletes: Vec<Quad>,
    pub inserts: Vec<Quad>,
}

/// Deletes, and then inserts, in any number of parts. It has no effect unless it is [added](Spool::add).
pub struct Step {
    session: Arc<Session>,
    file: Arc<ListFile>,
    lists: Arc<Mutex<Lists>>,
    writing: VecDeque<Task<Result<()>>>,
}

impl Spool {
    /// Waits for the node's turn, and opens a load.
    pub async fn open(node: &Arc<Node>, deadline: Instant) -> Result<Self> {
        Self::open_beside(node, 0, Sender::default(), deadline).await
    }

    /// As [`Spool::open`], for a request that holds so much of the query memory. To wait for that would be in vain.
    pub(crate) async fn open_beside(
        node: &Arc<Node>,
        held_bytes: usize,
        sender: Sender,
        deadline: Instant,
    ) -> Result<Self> {
        Self::open_within(node, held_bytes, node.settings().spill_bytes_max, sender, deadline).await
    }

    /// As [`Spool::open`], for a write that its sender cannot split. It may take a part of the free disk.
    pub(crate) async fn open_indivisible(node: &Arc<Node>, turn: Turn, deadline: Instant) -> Result<Self> {
        let share_bytes = node.env().disk.checked_free_bytes() / FREE_DISK_PARTS;
        let bytes_max = share_bytes.max(node.settings().spill_bytes_max);
        Self::open_within(node, 0, bytes_max, Sender { numbering: Numbering::All, turn }, deadline).await
    }

    async fn open_within(
        node: &Arc<Node>,
        held_bytes: usize,
        bytes_max: u64,
        sender: Sender,
        deadline: Instant,
    ) -> Result<Self> {
        let replicas = node.replicas().clone();
        // For as much as it must leave free. Running out of time is noticed below.
        let _ = tokio::time::timeout_at(deadline, replicas.make_room(2 * room::FREE_BYTES_MIN)).boxed().await;
        // Boxed, or the server's futures are nested too deeply for the compiler.
        let session = AbortOnDrop(Arc::new(Session::open(node, held_bytes, sender, deadline).boxed().await?));
        let (disk, path) = (node.env().disk.clone(), load_folder(session.0.load).join("lists"));
        let create = move || ListFile::create(Room::measure(&disk, bytes_max, replicas)?, path);
        let file = Arc::new(node.env().tasks.blocking(create).await.map_err(blame_node)?);
        Ok(Self { session, file, steps: Vec::new(), clears: Vec::new() })
    }

    pub fn new_step(&self) -> Step {
        let lists = Arc::new(Mutex::new(Lists::new(&self.session.0.layout)));
        Step { session: self.session.0.clone(), file: self.file.clone(), lists, writing: VecDeque::new() }
    }

    pub async fn add(&mut self, mut step: Step) -> Result<()> {
        step.leave_writing(0).await?;
        self.steps.push(std::mem::replace(&mut step.lists.lock(), Lists::new(&step.session.layout)));
        Ok(())
    }

    /// Adds changes that are in memory, and may have placeholders from `terms`. The `clears` leave out what earlier steps do
    /// in their graphs, and must be among those of the [commit](StagedWrite::commit) too.
    pub async fn add_changes(
        &mut self,
        terms: &TermList,
        clears: &[GraphTarget],
        deletes: &[Quad],
        inserts: &[Quad],
    ) -> Result<()> {
        if clears.is_empty() && deletes.is_empty() && inserts.is_empty() {
            return Ok(());
        }
        let (mut step, ids) =
            (self.new_step(), terms::of_changes(&self.session.0, terms, clears, deletes, inserts).await?);
        let resolve = |id| resolve(id, &ids);
        self.clears.extend(clears.iter().map(|target| (self.steps.len(), target.map_ids(resolve))));
        let quads_max = step.part_bytes() / size_of::<Quad>();
        let resolved = |quads: &[Quad]| quads.iter().map(|quad| quad.map_ids(resolve)).collect();
        for quads in deletes.chunks(quads_max) {
            step.write(None, resolved(quads), Vec::new()).await?;
        }
        for quads in inserts.chunks(quads_max) {
            step.write(None, Vec::new(), resolved(quads)).await?;
        }
        self.add(step).await
    }
}

impl Part {
    pub fn size_bytes(&self) -> usize {
        let terms = self.terms.terms();
        (self.deletes.len() + self.inserts.len()) * size_of::<Quad>()
            + terms.size_bytes()
            + terms.len() * TERM_BYTES
    }
}

impl Step {
    /// The size at which a part should be pushed.
    pub fn part_bytes(&self) -> usize {
        PART_BYTES_MAX.min(self.session.memory.bytes() / (PARTS_AT_ONCE + 1) / PART_COPIES)
    }

    /// Waits only while too many parts are on their way.
    pub async fn push(&mut self, Part { terms, deletes, inserts }: Part) -> Result<()> {
        self.write(Some(terms), deletes, inserts).await
    }

    /// Without `terms`, a temporary id is that of an absent term.
    async fn write(
        &mut self,
        terms: Option<Placeholders>,
        mut deletes: Vec<Quad>,
        mut inserts: Vec<Quad>,
    ) -> Result<()> {
        self.leave_writing(PARTS_AT_ONCE - 1).await?;
        let (session, file, lists) = (self.session.clone(), self.file.clone(), self.lists.clone());
        let write = async move {
            if let Some(terms) = terms {
                let ids = terms::of_changes(&session, terms.terms(), &[], &deletes, &inserts).await?;
                for quad in deletes.iter_mut().chain(&mut inserts) {
                    *quad = quad.map_ids(|id| resolve(id, &ids));
                }
            }
            LeftOut::note(&session, &deletes).await?;
            let tasks = session.node.env().tasks.clone();
            let append = move || {
                session.check_alive()?;
                file.append(&lists, Dealt::new(&session.layout, &deletes, &inserts))
                    .map_err(|error| file.room.explain(error))
            };
            tasks.blocking(append).await
        };
        self.writing.push_back(self.session.node.env().tasks.spawn(write));
        Ok(())
    }

    async fn leave_writing(&mut self, parts: usize) -> Result<()> {
        while self.writing.len() > parts {
            self.writing.pop_front().expect("there is one").await?;
        }
        Ok(())
    }
}
