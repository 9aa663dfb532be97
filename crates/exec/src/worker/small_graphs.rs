//! A long scan for the quads of a few small named graphs becomes a join with [their subjects](hexad_store::Snapshot::subjects_in).

use std::sync::Arc;

use hexad_model::{HubState, Hubs, Id, Order, Result};
use hexad_plan::Var;
use hexad_runtime::{Message, TrafficClass};
use serde::{Deserialize, Serialize};

use super::{Context, Worker};
use crate::operator::{self, Feed, Site};
use crate::physical::{Graphs, Match, Place};
use crate::protocol::Target;
use crate::rows::Batch;

/// Seeking a subject takes as long as scanning so many entries, on the several cores that a scan may use.
const ENTRIES_PER_SUBJECT: f64 = 100.0;
/// A large graph under a `LIMIT` is met soon by a scan, which need not list its subjects first.
const LIMITED_SUBJECTS_MAX: usize = 32 << 10;
/// They are read and sorted without a pause, which for so many takes some tens of milliseconds.
const SUBJECTS_MAX: usize = 512 << 10;
/// In a list that may be half empty, in a column, and as the number of a row.
const SUBJECT_BYTES: usize = 64;
/// With no more subjects on a shard, a graph is read through them, although its objects' text is then on other shards.
const SMALL_GRAPH_SUBJECTS_MAX: usize = 2_000;

/// Asks whether a named graph has few subjects on the shard.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct IsSmallGraph {
    pub target: Target,
    pub graph: Id,
}

impl Message for IsSmallGraph {
    const NAME: &'static str = "query.IsSmallGraph";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Query;
    const CANCELLABLE: bool = true;
    type Reply = bool;
}

crate::dispatch::repeatable!(IsSmallGraph);

pub(super) async fn is_small(
    worker: Arc<Worker>,
    IsSmallGraph { target, graph }: IsSmallGraph,
) -> Result<bool> {
    let is_few = |count| count <= SMALL_GRAPH_SUBJECTS_MAX;
    worker
        .read(target, |it| Ok(graph != Id::DEFAULT_GRAPH && it.subjects_in(&[graph], is_few)?.is_some()))
        .await
}

/// A scan in a few graphs, as a join with rows that bind its subject.
pub(super) struct BySubjects {
    join: Match,
    subject: Var,
}

impl BySubjects {
    /// `None` unless `scan` names its graphs or takes them from its rows, and finds its entries beside their subjects.
    pub fn of(context: &Context, hubs: &Hubs, scan: &Match) -> Option<Self> {
        let has_few_graphs = match (&scan.graphs, scan.graph) {
            (Graphs::Only(graph), _) => graph.is_some_and(|graph| graph != Id::DEFAULT_GRAPH),
            (Graphs::ListedDefault | Graphs::ListedNamed, _) | (_, Some(Place::Bound(_))) => true,
            _ => false,
        };
        if !has_few_graphs || scan.within.is_some() || !scan.repeats().is_empty() {
            return None;
        }
        let is_spread = |object| hubs.state(object, context.header.commit) == HubState::Spread;
        let (order, mut places) = match (scan.order, scan.places) {
            (Order::Pso, [predicate @ Place::Free(_), subject, object]) => {
                (Order::Spo, [subject, predicate, object])
            }
            (Order::Pos, [Place::Const(_), Place::Const(object), _]) if is_spread(object) => {
                (Order::Pos, scan.places)
            }
            (order @ (Order::Spo | Order::Pso), places) => (order, places),
            _ => return None,
        };
        let place = places.iter_mut().find(|place| !matches!(place, Place::Const(_)))?;
        let Place::Free(subject) = *place else { return None };
        *place = Place::Bound(subject);
        Some(Self { join: Match { order, places, may_be_long: false, ..scan.clone() }, subject })
    }

    /// Each of `rows` with each subject that it may match, and the join that then gives what `scan` would. `None` if that is
    /// no faster.
    pub fn apply<'a>(
        self,
        context: &'a Context,
        scan: &Match,
        rows: &Batch,
        stops_early: bool,
    ) -> Result<Option<(Feed<'a>, Match)>> {
        let of_rows = if let Some(Place::Bound(var)) = scan.graph { Some(rows.column(var)) } else { None };
        let mut graphs = match (&of_rows, &scan.graphs) {
            (Some(graphs), _) => graphs.to_vec(),
            (None, Graphs::Only(graph)) => Vec::from_iter(*graph),
            (None, Graphs::ListedDefault) => context.header.dataset.default.clone(),
            (None, _) => context.header.dataset.named.clone(),
        };
        graphs.sort_unstable();
        graphs.dedup();
        if graphs.first() == Some(&Id::DEFAULT_GRAPH) {
            return Ok(None);
        }
        let worthwhile = scan.entries(context)? as f64 / context.worker.tuned(ENTRIES_PER_SUBJECT);
        let subjects_max =
            (worthwhile as usize).min(if stops_early { LIMITED_SUBJECTS_MAX } else { SUBJECTS_MAX });
        let (mut grant, mut granted) = (context.grant(), 0);
        let mut accepts = |count: usize| {
            if count > granted && grant.try_reserve_spillable(count.next_power_of_two() * SUBJECT_BYTES) {
                granted = count.next_power_of_two();
            }
            count <= granted.min(subjects_max)
        };
        let Some(mut pairs) = context.snapshot().subjects_in(&graphs, &mut accepts)? else { return Ok(None) };
        if of_rows.is_none() {
            // The join finds all of a subject's quads at once.
            pairs.iter_mut().for_each(|(graph, _)| *graph = Id::UNBOUND);
            pairs.sort_unstable();
            pairs.dedup();
        }
        let pairs_of = |row: usize| {
            let graph = of_rows.as_ref().map_or(Id::UNBOUND, |graphs| graphs[row]);
            &pairs
                [pairs.partition_point(|pair| pair.0 < graph)..pairs.partition_point(|pair| pair.0 <= graph)]
        };
        // Each row is there once for each of its subjects.
        if !accepts(
            (0..rows.len).map(|row| pairs_of(row).len()).sum::<usize>()
                * rows.columns.len().div_ceil(2).max(1),
        ) {
            return Ok(None);
        }
        let each = (0..rows.len)
            .flat_map(|row| pairs_of(row).iter().map(move |&(_, subject)| (row as u32, subject)));
        let (picked, subjects): (Vec<u32>, Vec<Id>) = each.unzip();
        let batches = operator::once(context, rows.take(&picked).bind([(self.subject, subjects)]));
        Ok(Some((Feed::new(batches.inspect(move |_| _ = &grant)), self.join)))
    }
}
