//! Which calls may be answered by another node than the attempt's replica, and by which.
//!
//! A call can be repeated if it carries all that it needs besides the snapshot, and leaves nothing that a later one relies on.
//! These *pin* it to its node:
//!
//! | | because |
//! | --- | --- |
//! | rows that wait on the node | no other has them |
//! | temporary ids, to give out or to read | each node numbers its own |
//! | an overlay, a visited set, a loaded graph | the node keeps them from one task to the next |
//! | `SERVICE` | the endpoint would be asked twice |
//!
//! A *stand-in* gets the attempt's header as it is. So it sends its rows, and has its terms numbered, where the replica
//! would have. Its tasks have other numbers, and an inbox gives out only the batches of the tasks whose reports counted.

use hexad_model::{Format, NodeId, Placement, ShardId};
use hexad_runtime::Message;

use crate::physical::{Op, Pipeline};
use crate::protocol::{
    Bundle, Call, CallWithTerm, Estimate, EstimateSearch, FindAndCount, FindTerms, Header, Intern, Push,
    RunCell, Source, Target, Task, TermsOf,
};

/// How often one call may be made.
pub(super) const RUNS_MAX: u32 = 4;
/// The bits of a task's number that tell its runs apart: those that its caller makes, and those of its whole cell.
const RUN_SHIFT: u32 = 28;
const CELL_RUN_SHIFT: u32 = 30;
/// The caller keeps a copy of a task for as long as it runs, and does not reserve that.
const SOURCE_BYTES_MAX: usize = 64 << 10;

/// A call to one shard, or to the head of its cell.
pub(crate) trait Request: Message + Clone {
    /// In an earlier format it is pinned.
    const REPEATS_SINCE: Format = Format::FIRST;

    fn can_repeat(&self) -> bool;

    /// The nodes that could answer it, if it is meant for `shard`.
    fn stand_ins(&self, placement: &Placement, shard: ShardId) -> Vec<NodeId> {
        replicas(placement, shard).collect()
    }

    /// Whether its node only passes it on. That node deals with the others that are late, so it is replaced only if it is silent.
    fn is_passed_on(&self) -> bool {
        false
    }

    /// Makes it fit to be sent to `node`, after `run` others.
    fn hand_to(&mut self, _node: NodeId, _run: u32) {}
}

/// A call that a head may be asked to pass on.
pub(crate) trait Bundled: Request {
    /// `None` if it reads no shard.
    fn target(&self) -> Option<Target>;
}

fn replicas(placement: &Placement, shard: ShardId) -> impl Iterator<Item = NodeId> {
    placement.shard(shard).into_iter().flat_map(|shard| shard.serving())
}

/// Whether the tasks of two shards may share a call: it is for the same node, and the same others could stand in.
pub(crate) fn can_share_call(header: &Header, placement: &Placement, tasks: [&Task; 2]) -> bool {
    let [(shard, node), (other, other_node)] = tasks.map(|task| header.routes[usize::from(task.shard)]);
    let has_both = |node| replicas(placement, other).any(|it| it == node);
    node == other_node && (shard == other || replicas(placement, shard).all(has_both))
}

fn can_repeat(header: &Header, pipelines: &[impl AsRef<Pipeline>], tasks: &[Task]) -> bool {
    let carries_all = |task: &Task| {
        let has_source = match task.source {
            Source::Seen(_) => false,
            Source::Rows(_)
            | Source::Relation(_)
            | Source::Graphs(_)
            | Source::AllowedGraphs(..)
            | Source::Candidates(..) => task.source.size_bytes() <= SOURCE_BYTES_MAX,
        };
        has_source && task.overlay.is_none() && task.inputs.iter().all(|input| input.due.is_empty())
    };
    // An attempt that takes turns has no memory to spare.
    !header.takes_turns
        && tasks.iter().all(carries_all)
        && pipelines.iter().all(|pipeline| pipeline.as_ref().ops.iter().all(Op::is_repeatable))
}

fn renumber(tasks: &mut [Task], step: u32) {
    tasks.iter_mut().for_each(|task| task.number = task.number.wrapping_add(step));
}

impl Request for Call {
    /// Earlier inboxes refuse the batches of a task that has lost.
    const REPEATS_SINCE: Format = Format::V17;

    fn can_repeat(&self) -> bool {
        can_repeat(&self.header, &self.pipelines, &self.tasks)
    }

    fn hand_to(&mut self, _: NodeId, run: u32) {
        renumber(&mut self.tasks, run << RUN_SHIFT);
    }
}

/// Replicas may differ in whether they know a term that is newer than the snapshot. It matches nothing either way.
impl Request for CallWithTerm {
    const REPEATS_SINCE: Format = Call::REPEATS_SINCE;

    fn can_repeat(&self) -> bool {
        self.call.can_repeat()
    }

    fn hand_to(&mut self, node: NodeId, run: u32) {
        self.call.hand_to(node, run);
    }
}

impl RunCell {
    fn members(&self) -> impl Iterator<Item = NodeId> {
        self.tasks.iter().map(|task| self.header.node(task.shard))
    }
}

/// Any member can be the head. A head with no other member is replaced by another replica.
impl Request for RunCell {
    const REPEATS_SINCE: Format = Call::REPEATS_SINCE;

    fn can_repeat(&self) -> bool {
        can_repeat(&self.header, &self.pipelines, &self.tasks)
            && self.deliveries.iter().all(|delivery| delivery.held.is_none())
    }

    fn stand_ins(&self, placement: &Placement, shard: ShardId) -> Vec<NodeId> {
        if self.is_passed_on() { self.members().collect() } else { replicas(placement, shard).collect() }
    }

    fn is_passed_on(&self) -> bool {
        self.members().any(|node| node != self.header.node(self.head))
    }

    fn hand_to(&mut self, node: NodeId, run: u32) {
        if self.header.node(self.head) != node
            && let Some(task) = self.tasks.iter().find(|task| self.header.node(task.shard) == node)
        {
            self.head = task.shard;
        }
        self.number = self.number.wrapping_add(run << CELL_RUN_SHIFT);
        renumber(&mut self.tasks, run << CELL_RUN_SHIFT);
    }
}

impl<M: Bundled> Request for Bundle<M>
where
    Self: Message,
{
    fn can_repeat(&self) -> bool {
        self.calls.iter().all(|(_, call)| call.can_repeat())
    }

    fn stand_ins(&self, _: &Placement, _: ShardId) -> Vec<NodeId> {
        self.calls.iter().map(|(node, _)| *node).collect()
    }

    fn is_passed_on(&self) -> bool {
        true
    }
}

/// A replica that lacks a term which is newer than the snapshot fails the call.
impl Request for TermsOf {
    fn can_repeat(&self) -> bool {
        !self.ids.column(0).iter().any(|id| id.is_temporary())
    }
}

/// Even if its terms are all stored: a replica that is behind would go on to give one of them a second id.
impl Request for Intern {
    fn can_repeat(&self) -> bool {
        false
    }
}

impl Request for Push {
    fn can_repeat(&self) -> bool {
        false
    }
}

/// Says of messages that they only read a replica, or what any node may have kept.
macro_rules! repeatable {
    ($($message:ty),*) => {$(
        impl $crate::dispatch::Request for $message {
            fn can_repeat(&self) -> bool {
                true
            }
        }
    )*};
}
pub(crate) use repeatable;

repeatable!(Estimate, EstimateSearch, FindAndCount, FindTerms);

impl Bundled for Push {
    fn target(&self) -> Option<Target> {
        None
    }
}

macro_rules! bundled {
    ($($message:ty),*) => {$(
        impl Bundled for $message {
            fn target(&self) -> Option<Target> {
                Some(self.target)
            }
        }
    )*};
}

bundled!(Estimate, Intern, TermsOf);
