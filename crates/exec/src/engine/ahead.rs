//! Has the text of a long answer's next pieces fetched on other cores, while the coordinator writes the last one out.

use std::sync::Arc;
use std::time::Duration;

use hexad_model::{AnswerRows, Error, Result};
use hexad_plan::Var;
use hexad_runtime::Task;
use hexad_scheduler::Job;

use super::answer::{answer_rows, inline_text_bytes};
use crate::budget::Grant;
use crate::operator::Terms;
use crate::protocol::Usage;
use crate::rows::Batch;
use crate::worker::Context;

/// A shorter piece does not pay for a job.
const ROWS_MIN: f64 = 8_192.0;
/// More would only wait for the coordinator.
const PIECES_MAX: usize = 3;
/// About what it costs to list a cell's term, and to put its text in place.
const COST_PER_CELL: Duration = Duration::from_nanos(50);

/// From so many shards on, a piece mostly waits for the network, and takes no core meanwhile.
const WIDE_SHARDS_MIN: f64 = 8.0;
const TERM_BYTES_GUESSED: usize = 32;

fn is_wide(context: &Context) -> bool {
    context.shards() as f64 >= context.worker.tuned(WIDE_SHARDS_MIN)
}

/// A piece that is being fetched. Dropping it stops the work.
pub(super) struct Ahead {
    outcome: Task<Result<(Batch, AnswerRows, Terms, Usage)>>,
    grant: Grant,
}

impl Ahead {
    /// How many pieces may be on their way at once.
    pub fn count_max(context: &Context) -> usize {
        match () {
            () if context.header.takes_turns => 0,
            () if is_wide(context) => PIECES_MAX,
            () => PIECES_MAX.min(context.worker.env.cpu.cores() - 1),
        }
    }

    /// What the text of a first piece is taken to be, where it pays to ask for the next ones before that has come.
    pub fn first_text_bytes(context: &Context, rows: &Batch, columns: &[Var]) -> Option<usize> {
        is_wide(context).then(|| rows.len * columns.len() * TERM_BYTES_GUESSED)
    }

    /// Gives the `rows` back if they are few, or if there is not ample memory for as much text as the last piece had.
    pub fn start(
        coordinator: &Context,
        rows: Batch,
        columns: &[Var],
        last_text_bytes: usize,
    ) -> Result<Result<Self, Batch>> {
        let (mut grant, held_bytes) =
            (coordinator.grant(), rows.size_bytes() + rows.len * inline_text_bytes(&rows, columns));
        if (rows.len as f64) < coordinator.worker.tuned(ROWS_MIN)
            || !grant.try_reserve_spillable(held_bytes + 4 * last_text_bytes)
            || !grant.try_reserve_spillable(held_bytes)
        {
            return Ok(Err(rows));
        }
        let priority =
            coordinator.job.priority_by_own_size(COST_PER_CELL * (rows.len * columns.len()) as u32);
        let (job, columns) = (Arc::new(Job::for_call(priority)), columns.to_vec());
        let context = coordinator.fork(job.clone(), 1)?;
        *context.last_term_bytes.lock() = *coordinator.last_term_bytes.lock();
        context.recurring_text.lock().clone_from(&coordinator.recurring_text.lock());
        let work = async move {
            let mut terms = context.terms(&rows, &columns, 0).await?;
            let piece = answer_rows(&rows, &columns, &mut terms);
            Ok::<_, Error>((rows, piece, terms, context.take_usage()))
        };
        let scheduler = coordinator.worker.scheduler.clone();
        let outcome = coordinator.worker.env.tasks.spawn(async move {
            let (rows, piece, terms, mut usage) = scheduler.run(&job, Box::pin(work)).await?;
            usage.expense.add_serial(job.expense());
            Ok((rows, piece, terms, usage))
        });
        Ok(Ok(Self { outcome, grant }))
    }

    /// Its rows, and as many of the first of them with their text as there was memory for.
    pub async fn finish(self, coordinator: &Context) -> Result<(Batch, AnswerRows, Terms, Grant)> {
        let (rows, piece, terms, usage) = self.outcome.await?;
        coordinator.usage.lock().add(usage);
        Ok((rows, piece, terms, self.grant))
    }
}
