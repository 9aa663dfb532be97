//! Runs a fragment's pending operators on the shards, and counts what they send where.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use hexad_model::{Cause, Error, Result};
use tokio::time::Instant;

use super::explain::Stage;
use super::fragment::{Branch, Relation, Start};
use super::{Coordinator, Fragment, Location};
use crate::budget::Growth;
use crate::physical::{ENTRY, Op, Pipeline, Route, ShardIndex};
use crate::protocol::{Delivery, Due, Input, Output, Push, Report, RunCell, Sent, Source, Task, Usage};
use crate::rows::Batch;
use crate::worker::Addressed;

/// A task that has this much for each shard sends it there itself.
const DIRECT_BYTES_PER_SHARD: f64 = 8_192.0;
/// The most of one stage's rows that pass through the coordinator, and through one shuffle relay.
const RETURNED_BYTES_MAX: f64 = 65_536.0;
const HELD_BYTES_MAX: f64 = 4_194_304.0;
/// About what a task takes before it starts: its source, and its place in a list or two.
const TASK_LISTED_BYTES: usize = 512;

/// What the reports of a stage add up to.
#[derive(Default)]
struct Tally {
    parts: BTreeMap<ShardIndex, Vec<Due>>,
    held: BTreeMap<ShardIndex, Vec<Due>>,
    returned: Batch,
    rows: u64,
    hub_rows: u64,
    senders: u32,
}

impl Coordinator<'_> {
    /// The fragment that comes back has one branch and no work left, or is empty.
    pub(super) async fn run(&mut self, mut fragment: Fragment, route: Route) -> Result<Fragment> {
        if fragment.is_empty() {
            return Ok(fragment);
        }
        fragment.check_fits_in_messages()?;
        self.ending.free_unneeded();
        let started_at = Instant::now();
        let steps = self.context.header.analyze.then(|| self.steps_to_list(&fragment, &route));
        let was_combined =
            matches!(fragment.branches[0].ops.last(), Some(Op::Reduce(_))) && route != Route::Stay;
        let (output, cells) = self.divide(std::mem::take(&mut fragment.branches), &route);
        let task_count: usize = cells.iter().map(|cell| cell.tasks.len()).sum();
        let mut listed = self.context.grant();
        listed.reserve_required(task_count * TASK_LISTED_BYTES, "the list of a stage's tasks")?;
        let tally = self.run_cells(cells, &output).await?;
        drop(listed);
        if let Some(steps) = steps {
            let (estimated_rows, took) = (fragment.rows, started_at.elapsed());
            self.trace_stage(Stage { steps, tasks: task_count, estimated_rows, rows: tally.rows, took })?;
        }

        if tally.parts.is_empty() {
            return Ok(Fragment::empty());
        }
        let only = tally.parts.keys().next().copied().filter(|_| tally.parts.len() == 1);
        let location = match route {
            _ if self.shards() == 1 => Location::Shard(0),
            Route::Home { var, count_hubs } => {
                Location::Home { var, hub_free: count_hubs && tally.hub_rows == 0 }
            }
            Route::Object(var) if tally.hub_rows == 0 => Location::Home { var, hub_free: true },
            Route::Stay if matches!(fragment.location, Location::Home { .. } | Location::Hashed { .. }) => {
                fragment.location
            }
            Route::Hash { vars, shards } if shards.len() > 1 => Location::Hashed { vars, shards },
            _ => only.map_or(Location::Scattered, Location::Shard),
        };
        let returned = Addressed::new(&self.context, &self.layout.hubs, &output.route, tally.returned);
        let returned: BTreeMap<_, _> =
            returned.cut(|shard| self.context.header.cells.shuffle_relay(shard)).collect();
        let mut grant = self.context.grant();
        grant.reserve_required(
            returned.values().map(Batch::size_bytes).sum(),
            "keeping rows between stages",
        )?;
        let start = Start::Stored(Arc::new(Relation {
            id: output.relation,
            parts: tally.parts,
            route: output.route.clone(),
            held: tally.held,
            held_id: output.held,
            returned,
            dropped: self.ending.dropped.clone(),
            _grant: grant,
        }));
        let may_repeat = fragment.may_repeat || (was_combined && tally.senders > 1);
        let mut stored = Fragment {
            certain: fragment.certain,
            may_repeat,
            value_counts: fragment.value_counts,
            ..Fragment::new(start, fragment.vars.clone(), location, tally.rows as f64)
        };
        fragment.vars.iter().for_each(|var| stored.limit_values(var, tally.rows as f64));
        Ok(stored)
    }

    /// Makes the tasks of a stage, and a message for each cell that has any.
    fn divide(&mut self, branches: Vec<Branch>, route: &Route) -> (Arc<Output>, Vec<RunCell>) {
        // The relations are held until all tasks are made, so that no branch takes itself for their last reader.
        let (mut pipelines, mut tasks, mut relations) = (Vec::new(), Vec::new(), Vec::new());
        for Branch { start, ops, builds, width, .. } in branches {
            relations.extend(self.add_tasks(start, builds, pipelines.len(), &mut tasks));
            pipelines.push(Arc::new(Pipeline { ops, width }));
        }
        relations.sort_unstable_by_key(|relation| relation.id);
        relations.dedup_by_key(|relation| relation.id);

        let header = self.context.header.clone();
        let cells = header.cells.gather(header.id.entry, tasks, |task| task.shard);
        let output = Arc::new(Output {
            route: route.clone(),
            relation: self.fresh_number(),
            held: self.fresh_number(),
            task_bytes_max: self.tuned(DIRECT_BYTES_PER_SHARD * self.shards() as f64) as usize,
            head_bytes_max: (self.tuned(RETURNED_BYTES_MAX) / cells.len() as f64) as usize,
            shuffle_relay_bytes_max: (self.tuned(HELD_BYTES_MAX) / cells.len() as f64) as usize,
        });
        let message = |(head, tasks): (ShardIndex, Vec<Task>)| {
            let shuffle_relay = header.cells.shuffle_relay(head);
            let deliveries: Vec<_> =
                relations.iter().filter_map(|relation| delivery(relation, shuffle_relay)).collect();
            let has_rows = deliveries.iter().any(|delivery| delivery.held.is_some());
            RunCell {
                header: header.clone(),
                priority: self.context.job.priority(),
                head: if has_rows || tasks.iter().any(|task| task.shard == shuffle_relay) {
                    shuffle_relay
                } else {
                    head
                },
                number: self.fresh_number(),
                pipelines: pipelines.clone(),
                output: output.clone(),
                deliveries,
                tasks,
            }
        };
        let cells = cells.into_iter().map(message).collect();
        (output, cells)
    }

    /// Returns the relations that the tasks read.
    fn add_tasks(
        &mut self,
        start: Start,
        mut relations: Vec<Arc<Relation>>,
        branch: usize,
        tasks: &mut Vec<Task>,
    ) -> Vec<Arc<Relation>> {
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
        for (shard, source) in sources {
            tasks.push(Task {
                shard,
                number: self.fresh_number(),
                branch,
                overlay: self.overlay.get(usize::from(shard)).cloned(),
                source,
                inputs: relations.iter().map(|relation| input(relation, shard)).collect(),
            });
        }
        relations
    }

    async fn run_cells(&mut self, cells: Vec<RunCell>, output: &Output) -> Result<Tally> {
        cells.iter().for_each(|cell| self.ending.note_start(cell));
        let (context, mut tally, mut usage) = (&self.context, Tally::default(), Usage::default());
        for cell in &cells {
            context.count_shipped(cell.head, cell.deliveries.iter().map(|delivery| delivery.rows.len).sum());
        }
        let calls: Vec<_> = cells.into_iter().map(|cell| (cell.head, cell)).collect();
        let at_once = context.tasks_at_once(&calls, &self.layout.placement)?;
        let mut waiting = context.calls(calls);
        let mut running: FuturesUnordered<_> = waiting.by_ref().take(at_once).collect();
        while let Some(finished) = running.next().await {
            let (head, report) = finished?;
            running.extend(waiting.next());
            let Report { sent, returned, reached, rows, hub_rows, senders, usage: used } = report;
            for Sent { relation, to, due } in sent {
                self.ending.unread.insert((relation, to));
                let parts = if relation == output.held { &mut tally.held } else { &mut tally.parts };
                parts.entry(to).or_default().push(due);
            }
            for shard in reached.iter() {
                tally.parts.entry(shard).or_default();
            }
            if let Some(batch) = returned {
                context.count_shipped(head, batch.len);
                if output.is_for_entry() {
                    self.next_number += 1;
                    let (attempt, relation, task) = (context.header.id, output.relation, self.next_number);
                    let push =
                        Push { attempt, relation, to: ENTRY, task, sequence: 0, growth: Growth::NONE, batch };
                    context.state.accept(push)?;
                    tally.parts.entry(ENTRY).or_default().push(Due { task, from: head, batches: 1 });
                } else {
                    tally.returned.append(batch);
                }
            }
            (tally.rows, tally.hub_rows) = (tally.rows + rows, tally.hub_rows + hub_rows);
            tally.senders += senders;
            usage.add(used);
        }
        drop((running, waiting));
        self.ending.running.clear();
        self.absorb(usage)?;
        self.absorb_own_usage()?;
        Ok(tally)
    }

    pub(super) fn absorb_own_usage(&mut self) -> Result<()> {
        let usage = self.context.take_usage();
        self.absorb(usage)
    }

    fn absorb(&mut self, usage: Usage) -> Result<()> {
        for &(node, epoch) in &usage.epochs {
            if *self.ending.epochs.entry(node).or_insert(epoch) != epoch {
                return Err(Error::Unreachable {
                    node,
                    cause: Cause::Failed("it lost its part of the query".into()),
                });
            }
        }
        usage.slow_nodes.iter().for_each(|&node| self.context.engine.peers.check(node));
        self.context.job.charge(usage.expense);
        self.truncated |= usage.truncated;
        self.trace.add_usage(&usage);
        Ok(())
    }
}

/// A relation that no fragment refers to any more is freed as it is read.
pub(super) fn input(relation: &Arc<Relation>, shard: ShardIndex) -> Input {
    let due = relation.parts.get(&shard).cloned().unwrap_or_default();
    Input { relation: relation.id, due, rows: None, last_use: Arc::strong_count(relation) == 1 }
}

fn delivery(relation: &Arc<Relation>, shuffle_relay: ShardIndex) -> Option<Delivery> {
    let (rows, last_use) = (relation.returned.get(&shuffle_relay), Arc::strong_count(relation) == 1);
    let held = relation.held.get(&shuffle_relay);
    let held = held.map(|due| Input { relation: relation.held_id, due: due.clone(), rows: None, last_use });
    (rows.is_some() || held.is_some()).then(|| Delivery {
        relation: relation.id,
        route: relation.route.clone(),
        rows: rows.cloned().unwrap_or_default(),
        held,
    })
}
