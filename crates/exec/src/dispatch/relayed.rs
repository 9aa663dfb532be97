//! Runs a stage through the heads of its [cells](crate::cells), so that the entry node sends few messages and sees few rows.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use hexad_model::Result;

use super::stages::{Tally, Work};
use super::{Dispatch, Dispatcher, Relation};
use crate::budget::Growth;
use crate::physical::{ENTRY, ShardIndex};
use crate::protocol::{Due, Output, Push, RunCell, Task};
use crate::worker::Addressed;

/// The most of one stage's rows that pass through the entry node, and through one shuffle relay.
const RETURNED_BYTES_MAX: f64 = 65_536.0;
pub(super) const HELD_BYTES_MAX: f64 = 4_194_304.0;

impl Dispatcher<'_> {
    pub(super) async fn run_relayed(&mut self, work: Work, output: Output) -> Result<(Arc<Output>, Tally)> {
        let context = self.context;
        let (output, calls) = self.calls_to_heads(work, output);
        let (mut grant, mut delivered_bytes) = (context.grant(), 0);
        for (head, cell) in &calls {
            context
                .count_shipped(*head, cell.tasks.iter().flat_map(Task::carried).map(|rows| rows.len).sum());
            for delivery in &cell.deliveries {
                delivery.held.iter().for_each(|held| self.ending.note_read(held, *head));
                context.count_shipped(*head, delivery.rows.len);
                delivered_bytes += delivery.rows.size_bytes();
            }
        }
        grant.reserve_required(delivered_bytes, "handing rows to the shards")?;
        let at_once = context.tasks_at_once(&calls, &self.layout.placement)?;
        let (mut waiting, mut tally) = (context.calls(calls), Tally::default());
        let mut running: FuturesUnordered<_> = waiting.by_ref().take(at_once).collect();
        while let Some(finished) = running.next().await {
            let (head, mut report) = finished?;
            running.extend(waiting.next());
            context.count_shipped(head, report.carried_rows());
            let last_rows = report.returned.take_if(|_| output.is_for_entry());
            tally.add(report, context, &output, self.ending);
            // They may be many, so they go where they can spill.
            if let Some(batch) = last_rows {
                let (attempt, relation, task) = (context.header.id, output.relation, self.fresh_number());
                let push =
                    Push { attempt, relation, to: ENTRY, task, sequence: 0, growth: Growth::NONE, batch };
                context.state.accept(push)?;
                tally.parts.entry(ENTRY).or_default().push(Due { task, from: head, batches: 1 });
            }
        }
        Ok((output, tally))
    }

    /// A message for each cell that has any task.
    fn calls_to_heads(
        &mut self,
        Work { pipelines, tasks, inputs, .. }: Work,
        output: Output,
    ) -> (Arc<Output>, Vec<(ShardIndex, RunCell)>) {
        let context = self.context;
        let (header, worker) = (&context.header, &context.worker);
        let cells = header.cells.gather(header.id.entry, tasks, |task| task.shard);
        let output = Arc::new(Output {
            head_bytes_max: (worker.tuned(RETURNED_BYTES_MAX) / cells.len() as f64) as usize,
            shuffle_relay_bytes_max: (worker.tuned(HELD_BYTES_MAX) / cells.len() as f64) as usize,
            ..output
        });
        let by_cell = |input: &Arc<Relation>| {
            let rows = Addressed::new(context, &self.layout.hubs, &input.route, input.returned.clone());
            BTreeMap::from_iter(rows.cut(|shard| header.cells.shuffle_relay(shard)))
        };
        let mut returned: Vec<_> = inputs.iter().map(by_cell).collect();
        let call = |(head, tasks): (ShardIndex, Vec<Task>)| {
            let shuffle_relay = header.cells.shuffle_relay(head);
            let deliveries: Vec<_> = inputs
                .iter()
                .zip(&mut returned)
                .filter_map(|(input, rows)| input.delivery(shuffle_relay, rows.remove(&shuffle_relay)))
                .collect();
            let is_relay_needed = deliveries.iter().any(|delivery| delivery.held.is_some())
                || tasks.iter().any(|task| task.shard == shuffle_relay);
            let cell = RunCell {
                header: header.clone(),
                priority: context.job.priority(),
                head: if is_relay_needed { shuffle_relay } else { head },
                number: self.fresh_number(),
                pipelines: pipelines.clone(),
                output: output.clone(),
                deliveries,
                tasks,
            };
            (cell.head, cell)
        };
        let calls = cells.into_iter().map(call).collect();
        (output, calls)
    }
}
