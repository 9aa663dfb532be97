//! Runs one stage at a time for the planner, and keeps track of where its rows are.
//!
//! A stage has a task for each shard and branch. The tasks are the same however they are driven:
//!
//! | | suits | who calls a shard | where the rows wait |
//! | --- | --- | --- | --- |
//! | [`direct`] | few tasks, or few rows on some dozens of nodes | the entry node | at the entry node if they are few, and otherwise as below |
//! | [`relayed`](super::relayed) | anything | the head of its cell | at the shards and shuffle relays, unless they are few |
//!
//! Either way reads what the other has made, so the choice is made anew for each stage. A query that turns out to be
//! large goes on from where it is, and one that has dwindled goes back to direct calls. A stage that reads no index,
//! and whose rows are all at the entry node, is *gathered* into one task on that node's own shard.

use std::collections::BTreeMap;
use std::sync::Arc;

use hexad_model::Result;

use super::{Branch, Dispatch, Dispatcher, Ending, Outcome, Relation, Stage, Start, direct};
use crate::physical::{Pipeline, ShardIndex};
use crate::protocol::{Due, Input, Output, Report, Sent, Source, Task, Usage};
use crate::rows::Batch;
use crate::worker::{Addressed, Context};

/// A task that has this much for each shard sends it there itself.
const UNRELAYED_BYTES_PER_SHARD: f64 = 8_192.0;
/// About what a task takes before it starts: its source, and its place in a list or two.
const TASK_LISTED_BYTES: usize = 512;

/// A stage, cut into tasks.
#[derive(Default)]
pub(super) struct Work {
    /// One for each branch.
    pub pipelines: Vec<Arc<Pipeline>>,
    pub tasks: Vec<Task>,
    /// What the tasks read, each once.
    pub inputs: Vec<Arc<Relation>>,
    /// The size of the rows that the tasks have been given in place of such inputs.
    gathered_bytes: usize,
}

/// What the reports of a stage add up to. See [`Relation`].
#[derive(Default)]
pub(super) struct Tally {
    pub parts: BTreeMap<ShardIndex, Vec<Due>>,
    held: BTreeMap<ShardIndex, Vec<Due>>,
    returned: Batch,
    kept: BTreeMap<ShardIndex, Arc<Batch>>,
    rows: u64,
    hub_rows: u64,
    senders: u32,
    usage: Usage,
}

impl Tally {
    pub fn add(&mut self, report: Report, context: &Context, output: &Output, ending: &mut Ending) {
        report.texts.into_iter().for_each(|(ids, terms)| context.state.brought_text.write().add(ids, terms));
        for Sent { relation, to, due } in report.sent {
            ending.unread.insert((relation, to));
            let parts = if relation == output.held { &mut self.held } else { &mut self.parts };
            parts.entry(to).or_default().push(due);
        }
        for shard in report.reached.iter() {
            self.parts.entry(shard).or_default();
        }
        for (shard, rows) in report.kept {
            self.parts.entry(shard).or_default();
            Arc::make_mut(self.kept.entry(shard).or_default()).append(rows);
        }
        report.returned.into_iter().for_each(|rows| self.returned.append(rows));
        self.rows += report.rows;
        self.hub_rows += report.hub_rows;
        self.senders += report.senders;
        self.usage.add(report.usage);
    }
}

impl Dispatcher<'_> {
    pub(super) async fn run_stage(&mut self, stage: Stage<'_>) -> Result<Outcome> {
        let context = self.context;
        self.ending.free_unneeded();
        let mut work =
            if stage.is_gathered { self.gather(stage.branches) } else { self.divide(stage.branches) };
        let (tasks, mut grant) = (work.tasks.len(), context.grant());
        grant.reserve_required(
            tasks * TASK_LISTED_BYTES + work.gathered_bytes,
            "the list of a stage's tasks",
        )?;

        let output = Output {
            route: stage.route.clone(),
            relation: self.fresh_number(),
            held: self.fresh_number(),
            task_bytes_max: context.worker.tuned(UNRELAYED_BYTES_PER_SHARD * context.shards() as f64)
                as usize,
            head_bytes_max: 0,
            shuffle_relay_bytes_max: 0,
            // Heads pass the text on without a reservation.
            text_columns: if tasks <= direct::TASKS_MAX { stage.text_columns.to_vec() } else { Vec::new() },
        };
        let returned_bytes_max = direct::returned_bytes_max(context, &work, &output, stage.expected_bytes);
        let was_direct = returned_bytes_max.is_some();
        let anchor = match self.anchor {
            Some(anchor) if anchor.prepare(context, &mut work, was_direct).await? => Some(anchor),
            _ => None,
        };
        let (output, mut tally) = match returned_bytes_max {
            Some(bytes) => self.run_direct(work, output, bytes, anchor).await?,
            None => {
                self.cover(tasks).await?;
                self.ending.note_start(&work.tasks);
                Box::pin(self.run_relayed(work, output)).await?
            }
        };
        self.ending.running.clear();

        let returned = Addressed::new(context, &self.layout.hubs, stage.route, tally.returned);
        if was_direct {
            // Heads have done this for the rows that they return.
            tally.hub_rows += returned.hub_rows;
            let receivers = (0..).zip(returned.bytes_by_shard()).filter(|(_, bytes)| *bytes > 0);
            receivers.for_each(|(shard, _)| _ = tally.parts.entry(shard).or_default());
        }
        let kept_bytes: usize = tally.kept.values().map(|rows| rows.size_bytes()).sum();
        let carried_bytes = returned.delivered_bytes() + kept_bytes;
        let (has_copies, returned) = (returned.copy_to.len() > 1, returned.into_rows());
        grant.reserve_required(returned.size_bytes() + kept_bytes, "keeping rows between stages")?;
        let Tally { parts, held, kept, rows, hub_rows, senders, usage, .. } = tally;
        let relation = (!parts.is_empty()).then(|| {
            Arc::new(Relation {
                id: output.relation,
                rows,
                parts,
                route: stage.route.clone(),
                held,
                held_id: output.held,
                returned,
                has_copies,
                kept,
                carried_bytes,
                dropped: self.ending.dropped.clone(),
                _grant: grant,
            })
        });
        Ok(Outcome { relation, tasks, was_direct, rows, hub_rows, senders, spent: self.settle(usage)? })
    }

    /// Waits until the attempt may start so many `tasks`.
    pub(super) async fn cover(&mut self, tasks: usize) -> Result<()> {
        let Some(stake) = self.stake else { return Ok(()) };
        // Between two stages no rows are astray, so only the nodes that hold some need word of the end.
        stake.cover(tasks).await.inspect_err(|_| self.ending.is_complete = true)
    }

    fn gather(&mut self, branches: Vec<Branch>) -> Work {
        let mut work = Work::default();
        for Branch { start, ops, builds, width, .. } in branches {
            let source = match start {
                Start::Unplaced(batch) => Source::Rows(batch),
                Start::Given(mut sources) => sources.swap_remove(0).1,
                Start::Stored(relation) => Source::Rows(relation.rows_at_hand()),
            };
            // Both sides of a join are cut by its keys, so the parts joined together give what they would apart.
            let whole = |build: &Arc<Relation>| Input {
                relation: build.id,
                due: Vec::new(),
                rows: Some(Arc::new(build.rows_at_hand())),
                last_use: true,
            };
            let (number, branch, inputs) =
                (self.fresh_number(), work.pipelines.len(), builds.iter().map(whole).collect());
            let task = Task { shard: self.near_shard, number, branch, overlay: None, source, inputs };
            work.gathered_bytes +=
                task.source.size_bytes() + task.carried().map(Batch::size_bytes).sum::<usize>();
            work.tasks.push(task);
            work.pipelines.push(Arc::new(Pipeline { ops, width }));
        }
        work
    }

    fn divide(&mut self, branches: Vec<Branch>) -> Work {
        // The inputs are held until all tasks are made, so that no branch takes itself for their last reader.
        let mut work = Work::default();
        for Branch { start, ops, builds: mut inputs, width, .. } in branches {
            let sources = match start {
                Start::Unplaced(batch) => vec![(self.near_shard, Source::Rows(batch))],
                Start::Given(sources) => sources,
                Start::Stored(relation) => {
                    let sources =
                        relation.parts.keys().map(|&shard| (shard, Source::Relation(relation.id))).collect();
                    inputs.push(relation);
                    sources
                }
            };
            work.tasks.extend(sources.into_iter().map(|(shard, source)| Task {
                shard,
                number: self.fresh_number(),
                branch: work.pipelines.len(),
                overlay: self.overlay.get(usize::from(shard)).cloned(),
                source,
                inputs: inputs.iter().map(|relation| relation.input(shard)).collect(),
            }));
            work.inputs.extend(inputs);
            work.pipelines.push(Arc::new(Pipeline { ops, width }));
        }
        work.inputs.sort_unstable_by_key(|relation| relation.id);
        work.inputs.dedup_by_key(|relation| relation.id);
        work
    }
}
