//! Runs a flow's pending operators on the shards, and counts what they send where.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use hexad_model::{Error, Result};
use tokio::time::Instant;

use super::flow::{Branch, Relation, Start};
use super::{Coordinator, Flow, Location};
use crate::operator::Op;
use crate::protocol::{
    Due, ENTRY, Input, Pipeline, Push, RelationId, Report, Route, RunTask, ShardIndex, Source, Usage,
};

/// What the reports of a stage add up to.
#[derive(Default)]
struct Tally {
    parts: BTreeMap<ShardIndex, Vec<Due>>,
    rows: u64,
    hub_rows: u64,
    senders: usize,
}

impl Coordinator<'_> {
    /// The flow that comes back has one branch and no work left, or is empty.
    pub(super) async fn run(&mut self, mut flow: Flow, route: Route) -> Result<Flow> {
        if flow.is_empty() {
            return Ok(flow);
        }
        let (output, started_at) = (self.fresh_number(), Instant::now());
        let steps = self.context.header.analyze.then(|| self.describe_steps(&flow, &route));
        let was_combined = matches!(flow.branches[0].ops.last(), Some(Op::Reduce(_))) && route != Route::Stay;
        let mut tasks = Vec::new();
        // The relations are held until all tasks are made, so that no branch takes itself for their last reader.
        let branches = std::mem::take(&mut flow.branches).into_iter();
        drop(branches.map(|branch| self.add_tasks(branch, &route, output, &mut tasks)).collect::<Vec<_>>());
        let task_count = tasks.len();
        for (shard, input) in
            tasks.iter().flat_map(|task| task.inputs.iter().map(|input| (task.shard, input)))
        {
            let part = (input.relation, shard);
            let _ = if input.last_use { self.unread.remove(&part) } else { self.unread.insert(part) };
        }
        self.pass_gate_if_wide(task_count).await?;
        let tally = self.run_tasks(tasks, output).await?;
        if let Some(steps) = steps {
            self.trace.add_stage(steps, task_count, flow.rows, tally.rows, started_at.elapsed());
        }

        if tally.parts.is_empty() {
            return Ok(Flow::empty());
        }
        let only = tally.parts.keys().next().copied().filter(|_| tally.parts.len() == 1);
        let location = match route {
            _ if self.shards() == 1 => Location::Shard(0),
            Route::Home { var, count_hubs } => {
                Location::Home { var, hub_free: count_hubs && tally.hub_rows == 0 }
            }
            Route::Object(var) if tally.hub_rows == 0 => Location::Home { var, hub_free: true },
            Route::Stay if matches!(flow.location, Location::Home { .. } | Location::Hashed { .. }) => {
                flow.location
            }
            Route::Hash { vars, window } if window.width > 1 => Location::Hashed { vars, window },
            _ => only.map_or(Location::Scattered, Location::Shard),
        };
        self.unread.extend(tally.parts.keys().map(|&shard| (output, shard)));
        let start = Start::Stored(Arc::new(Relation { id: output, parts: tally.parts }));
        let may_repeat = flow.may_repeat || (was_combined && tally.senders > 1);
        Ok(Flow {
            certain: flow.certain,
            may_repeat,
            ..Flow::new(start, flow.vars, location, tally.rows as f64)
        })
    }

    /// Returns the relations that the tasks read.
    fn add_tasks(
        &mut self,
        branch: Branch,
        route: &Route,
        output: RelationId,
        tasks: &mut Vec<RunTask>,
    ) -> Vec<Arc<Relation>> {
        let Branch { start, ops, builds: mut relations, width } = branch;
        let sources = match start {
            Start::Unplaced(batch) => vec![(self.near_shard, Source::Rows(batch))],
            Start::Given(sources) => sources,
            Start::Stored(relation) => {
                let sources =
                    relation.parts.keys().map(|&shard| (shard, Source::Relation(relation.id))).collect();
                relations.push(relation);
                sources
            }
        };
        let pipeline = Arc::new(Pipeline { ops, width, route: route.clone(), output });
        for (shard, source) in sources {
            tasks.push(RunTask {
                header: self.context.header.clone(),
                shard,
                task: self.fresh_number(),
                overlay: self.overlay.get(usize::from(shard)).cloned(),
                source,
                inputs: relations.iter().map(|relation| input(relation, shard)).collect(),
                pipeline: pipeline.clone(),
            });
        }
        relations
    }

    async fn run_tasks(&mut self, mut tasks: Vec<RunTask>, output: RelationId) -> Result<Tally> {
        let (context, mut tally, mut usages) = (&self.context, Tally::default(), Vec::new());
        // A task on this node may need the turn.
        context.end_turn();
        // Other nodes are told first, so that they work while this one does.
        tasks.sort_by_key(|task| context.header.node(task.shard) == context.engine.env.node);
        let is_alone = tasks.len() == 1;
        let run = |task: RunTask| async move {
            let (number, shard) = (task.task, task.shard);
            let report = if is_alone {
                context.call_alone(shard, task).await
            } else {
                context.call(shard, task).await
            };
            Ok::<_, Error>((number, shard, report?))
        };
        let mut running: FuturesUnordered<_> = tasks.into_iter().map(run).collect();
        while let Some(finished) = running.next().await {
            let (task, from, Report { sent, returned, rows, hub_rows, usage }) = finished?;
            let mut batches: BTreeMap<ShardIndex, u32> =
                sent.iter().map(|sent| (sent.to, sent.batches)).collect();
            if let Some(batch) = returned {
                let count = batches.entry(ENTRY).or_default();
                let push = Push {
                    attempt: context.header.id,
                    relation: output,
                    to: ENTRY,
                    task,
                    sequence: *count,
                    batch,
                };
                context.state.accept(&context.engine.budget, push)?;
                *count += 1;
            }
            for (to, batches) in batches {
                tally.parts.entry(to).or_default().push(Due { task, from, batches });
            }
            (tally.rows, tally.hub_rows) = (tally.rows + rows, tally.hub_rows + hub_rows);
            tally.senders += usize::from(rows > 0);
            usages.push(usage);
        }
        drop(running);
        usages.into_iter().try_for_each(|usage| self.absorb(usage))?;
        self.absorb_own_usage()?;
        Ok(tally)
    }

    pub(super) fn absorb_own_usage(&mut self) -> Result<()> {
        let usage = std::mem::take(&mut *self.context.usage.lock());
        self.absorb(usage)
    }

    fn absorb(&mut self, usage: Usage) -> Result<()> {
        for &(node, epoch) in &usage.epochs {
            if *self.epochs.entry(node).or_insert(epoch) != epoch {
                return Err(Error::Unreachable { node, reason: "it lost its part of the query".into() });
            }
        }
        self.truncated |= usage.truncated;
        self.trace.add_usage(&usage);
        Ok(())
    }
}

/// A relation that no flow refers to any more is freed as it is read.
pub(super) fn input(relation: &Arc<Relation>, shard: ShardIndex) -> Input {
    let due = relation.parts.get(&shard).cloned().unwrap_or_default();
    Input { relation: relation.id, due, last_use: Arc::strong_count(relation) == 1 }
}
