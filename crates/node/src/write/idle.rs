//! After a purge, only an insert stores a term or a value. A removal that names erased data must not bring it back.
//!
//! The log numbers no term that is merely removed or read. That leaves two things, for which the shards are asked here:
//!
//! - A tombstone holds a number or a date itself. It is left out if no kept snapshot has its quad. That the latest lacks it
//!   is not enough, since the tombstone must still stand in the way of a revert.
//! - The list of commits can name only a graph with an id, which would tell a limited token what names hidden graphs use.
//!   So where tokens are limited, it names no empty graph that a write only removes from.
//!
//! Neither is a read. If the log doubts an answer, the shards are asked again, and the client sees nothing of that.
//! See journal/bugs/R6-delete-stores-erased-text.md.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use hexad_log::{CommitNote, Idle, Write};
use hexad_model::{Commit, Error, Format, GraphTarget, Id, Layout, Quad, Result, ShardId};
use hexad_runtime::{Message, TrafficClass};
use hexad_scheduler::tuning::{TIMEOUT_MIN, UNAVAILABLE_AFTER};
use hexad_store::Presence;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout_at};

use crate::Node;

const SINCE: Format = Format::V17;
const QUADS_PER_CALL: usize = 4096;
const CALLS_AT_ONCE: usize = 32;
/// About the longest that a replica takes for each, after which another is asked as well.
const TIME_PER_QUAD: Duration = Duration::from_micros(200);
const TIME_PER_GRAPH: Duration = Duration::from_millis(50);

#[derive(Clone, Serialize, Deserialize)]
struct FindRemoved {
    shard: ShardId,
    at_least: Commit,
    quads: Vec<Quad>,
    graphs: Vec<Id>,
}

#[derive(Serialize, Deserialize)]
struct Removed {
    at: Commit,
    quads: Vec<Presence>,
    /// Those that have a quad.
    graphs: Vec<Id>,
}

impl Message for FindRemoved {
    const NAME: &'static str = "node.find_removed";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Query;
    const CANCELLABLE: bool = true;
    const SINCE: Format = SINCE;
    type Reply = Removed;
}

pub(crate) fn answer_peers(node: &Arc<Node>) {
    let this = node.clone();
    node.env().net.handle(move |_, FindRemoved { shard, at_least, quads, graphs }| {
        let node = this.clone();
        async move {
            let snapshot = node.replicas().latest_snapshot(shard, at_least).await?;
            let find = move || {
                let graphs = graphs.into_iter().map(|it| Ok(snapshot.has_quad_in(it)?.then_some(it)));
                let graphs = graphs.filter_map(Result::transpose).collect::<Result<_>>()?;
                Ok(Removed { at: snapshot.at(), quads: snapshot.presence_of(&quads)?, graphs })
            };
            node.env().tasks.blocking(find).await.inspect_err(|it| node.replicas().report_corrupt(shard, it))
        }
    });
}

/// Whether the shards and the log of this cluster can leave idle removals out, and have reason to.
pub(crate) fn leaves_idle_out(layout: &Layout) -> bool {
    !layout.purge.is_blank() && layout.format >= SINCE
}

pub(super) fn columns(quad: &Quad) -> [Id; 4] {
    [quad.subject, quad.predicate, quad.object, quad.graph]
}

pub(super) fn has_ids(quad: &Quad) -> bool {
    !columns(quad).iter().any(|id| id.is_temporary())
}

pub(super) fn has_value(quad: &Quad) -> bool {
    columns(quad).iter().any(|id| id.is_inline())
}

/// The graphs that are cleared one by one.
pub(super) fn cleared_graphs(clears: &[GraphTarget]) -> impl Iterator<Item = Id> {
    clears.iter().filter_map(|it| if let GraphTarget::One(id) = *it { Some(id) } else { None })
}

/// Questions to the shards, whose answers all hold at `looked_at`. A temporary id is taken to have been in no quad then.
pub(super) struct Search<'a> {
    pub node: &'a Node,
    pub at_least: Commit,
    pub deadline: Instant,
    pub looked_at: Commit,
}

impl Search<'_> {
    /// What the log is told of a small `write`.
    pub async fn idle_part_of(mut self, write: &Write) -> Result<Idle> {
        let filled = BTreeSet::from_iter(write.inserts.iter().map(|quad| quad.graph));
        let mut graphs = BTreeSet::new();
        if self.node.hides_graphs(&self.node.log().layout()) {
            graphs.extend(write.deletes.iter().map(|quad| quad.graph).chain(cleared_graphs(&write.clears)));
            graphs.retain(|graph| *graph != Id::DEFAULT_GRAPH && !filled.contains(graph));
        }
        let may_unlist = graphs.is_empty() || fit_in_note(graphs.len() + filled.len());
        if !may_unlist {
            graphs.clear();
        }

        // One stored quad shows that its graph is not empty, without a question to every shard.
        let mut unsampled = graphs.clone();
        let mut is_asked = |quad: &Quad| (has_ids(quad) && unsampled.remove(&quad.graph)) | has_value(quad);
        let positions = (0..write.deletes.len() as u32).filter(|&it| is_asked(&write.deletes[it as usize]));
        let (positions, quads): (Vec<_>, Vec<_>) =
            positions.map(|it| (it, write.deletes[it as usize])).unzip();
        let mut deletes = Vec::new();
        for ((position, quad), presence) in
            positions.into_iter().zip(&quads).zip(self.presence_of(&quads).await?)
        {
            match presence {
                Presence::Now => _ = graphs.remove(&quad.graph),
                Presence::Never if has_value(quad) => deletes.push(position),
                Presence::Never | Presence::Earlier => {}
            }
        }
        let graphs = self.empty_among(graphs).await?;
        Ok(Idle { looked_at: self.looked_at, deletes, graphs: may_unlist.then_some(graphs) })
    }

    pub async fn presence_of(&mut self, quads: &[Quad]) -> Result<Vec<Presence>> {
        let mut presence = vec![Presence::Never; quads.len()];
        let mut open = Vec::from_iter((0..quads.len()).filter(|&it| has_ids(&quads[it])));
        // A shard that has split leaves its quads for another round.
        while !open.is_empty() {
            let (placement, mut by_shard) = (self.node.log().layout().placement.clone(), BTreeMap::new());
            for position in open.drain(..) {
                let shard = placement.shards()[placement.index_of(quads[position].subject.bucket())].id;
                by_shard.entry(shard).or_insert_with(Vec::new).push(position);
            }
            let mut calls = Vec::new();
            for (&shard, positions) in &by_shard {
                for some in positions.chunks(QUADS_PER_CALL) {
                    let answer = self.ask(shard, some.iter().map(|&it| quads[it]).collect(), Vec::new());
                    calls.push(async move { (some, answer.await) });
                }
            }
            let answers =
                stream::iter(calls).buffer_unordered(CALLS_AT_ONCE).boxed().collect::<Vec<_>>().await;
            for (positions, answer) in answers {
                let Some(found) = answer? else {
                    open.extend(positions);
                    continue;
                };
                self.looked_at = self.looked_at.min(found.at);
                positions.iter().zip(found.quads).for_each(|(&position, it)| presence[position] = it);
            }
        }
        Ok(presence)
    }

    /// It needs an answer from every shard only if one of the `graphs` is empty and has an id.
    pub async fn empty_among(&mut self, mut graphs: BTreeSet<Id>) -> Result<Vec<Id>> {
        let has_id = |graph: &Id| !graph.is_temporary();
        let mut must_ask = true;
        while std::mem::take(&mut must_ask) && graphs.iter().any(has_id) {
            let asked = Vec::from_iter(graphs.iter().copied().filter(has_id));
            let placement = self.node.log().layout().placement.clone();
            let calls = Vec::from_iter(
                placement.shards().iter().map(|it| self.ask(it.id, Vec::new(), asked.clone())),
            );
            let (mut answers, mut failure) =
                (stream::iter(calls).buffer_unordered(CALLS_AT_ONCE).boxed(), None);
            while graphs.iter().any(has_id) {
                match answers.next().await {
                    Some(Ok(Some(found))) => {
                        self.looked_at = self.looked_at.min(found.at);
                        found.graphs.iter().for_each(|graph| _ = graphs.remove(graph));
                    }
                    Some(Ok(None)) => must_ask = true,
                    Some(Err(error)) => failure = Some(error),
                    None => match failure {
                        Some(error) => return Err(error),
                        None => break,
                    },
                }
            }
        }
        Ok(graphs.into_iter().collect())
    }

    /// `None` if the shard has been split.
    fn ask<'a>(
        &self,
        shard: ShardId,
        quads: Vec<Quad>,
        graphs: Vec<Id>,
    ) -> impl Future<Output = Result<Option<Removed>>> + Send + use<'a>
    where
        Self: 'a,
    {
        let (node, deadline): (&'a Node, _) = (self.node, self.deadline);
        let work = TIME_PER_QUAD * quads.len() as u32 + TIME_PER_GRAPH * graphs.len() as u32;
        let question = FindRemoved { shard, at_least: self.at_least, quads, graphs };
        let rounds = async move {
            let give_up = Instant::now() + UNAVAILABLE_AFTER;
            loop {
                match node.ask_shard_for(shard, question.clone(), work).await {
                    Err(Error::Unavailable(_)) if Instant::now() < give_up => sleep(TIMEOUT_MIN).await,
                    Err(Error::Overloaded(_)) => sleep(TIMEOUT_MIN).await,
                    answer => return answer,
                }
            }
        };
        let late = |_| Error::Timeout("a shard did not answer in time".into());
        async move { timeout_at(deadline, rounds).await.map_err(late)? }
    }
}

/// Whether a commit's note lists so many graphs itself, beside the default graph and the clears of all. Otherwise the shards
/// list them by what they have stored, and then every name needs an id.
pub(super) fn fit_in_note(graphs: usize) -> bool {
    graphs + 3 <= CommitNote::GRAPHS_MAX
}

impl Node {
    /// Whether some client may be unable to read all graphs.
    pub(super) fn hides_graphs(&self, layout: &Layout) -> bool {
        layout.tokens.values().any(|token| !token.graphs.read.is_all())
            || self.access_policy(layout).oidc.is_some()
    }
}
