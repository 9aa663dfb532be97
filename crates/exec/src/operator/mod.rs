//! The steps of a task. Each turns a stream of batches into another, and holds a bounded number of rows.

mod cutoff;
mod formula;
mod graph;
mod join;
mod matching;
mod rank;
mod reduce;
mod reshape;
mod service;
mod sift;
mod sort;
mod ties;

use std::sync::Arc;
use std::task::Poll;

use async_stream::try_stream;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use hexad_model::{Error, Result};
use hexad_plan::Var;
use hexad_runtime::stack;

pub(crate) use self::graph::{GraphState, Loaded, read_visited};
pub(crate) use self::matching::estimate;
pub use self::service::Federation;
use crate::budget::Forecast;
use crate::physical::Op;
use crate::rows::{Batch, Buffer, hash_rows};
use crate::worker::Context;

pub(crate) type Rows<'a> = BoxStream<'a, Result<Batch>>;

/// How many ways an operator cuts rows that do not fit in memory.
const SPILL_PARTS: usize = 16;
/// The stack is looked at after this many operators. The coordinator cuts nearly every pipeline sooner.
const UNGUARDED_OPS_MAX: usize = 64;
/// About the frame of an operator that can occur thousands of times in a row.
const OP_STACK_BYTES: usize = 2 << 10;

/// `last_rows` is the size of batch that suits whoever reads the output.
pub(crate) fn pipeline<'a>(
    context: &'a Context,
    ops: &'a [Op],
    input: Rows<'a>,
    last_rows: usize,
) -> Rows<'a> {
    // These stop or dwindle by themselves, so what is left of the input says nothing of what is to come.
    if ops.iter().any(Op::stops_early) {
        context.note_progress(1, 1);
    }
    if ops.iter().any(Op::is_uneven) {
        context.note_uneven();
    }
    let rows_wanted = |position: usize| {
        if ops[position + 1..].iter().any(Op::likes_large_batches) { usize::MAX } else { last_rows }
    };
    let apply = |input, position, op: &'a Op| match op {
        Op::Match(pattern) => matching::join_index(context, pattern, rows_wanted(position), input),
        Op::Join(join) => join::join(context, join, input),
        Op::Nested { ops, row, outcome } => join::nested(context, ops, *row, *outcome, input),
        Op::Union(arms) => union(context, arms, rows_wanted(position), input),
        Op::Filter(expr) => formula::filter(context, expr, input),
        Op::Extend { var, expr } => formula::extend(context, *var, expr, input),
        Op::Assign { var, value } => map(input, |batch| reshape::assign(batch, *var, *value)),
        Op::KeepIf { var, bound } => map(input, |batch| reshape::keep_if(batch, *var, *bound)),
        Op::Project { vars, counted } => map(input, |batch| reshape::project(batch, vars, *counted)),
        Op::Reduce(reduce) => reduce::reduce(context, reduce, input, 0),
        Op::SortKeys { partition, keys, tie_breakers, top, distinct } => {
            sort::with_keys(context, partition, keys, tie_breakers, *top, distinct.as_deref(), input)
        }
        Op::Call(call) => service::call(context, call, input),
        Op::Rank(ranking) => rank::best_first(context, *ranking, input),
        Op::Sort => sort::sort(context, input),
        Op::Slice { offset, limit } => reshape::slice(*offset, *limit, input),
        Op::SliceEach { partition, offset, limit } => reshape::slice_each(partition, *offset, *limit, input),
        Op::Number(var) => reshape::number(*var, input),
        Op::Truncate(rows) => reshape::truncate(context, *rows, input),
        Op::Enough(rows) => reshape::enough(*rows, input),
        Op::Least(rows) => cutoff::least(context, *rows, input),
        Op::Graph(op) => op.apply(context, input),
        Op::Instantiate { triples, output } => reshape::instantiate(context, triples, *output, input),
    };
    ops.iter().enumerate().fold(input, |input, (position, op)| {
        let is_guarded = position % UNGUARDED_OPS_MAX == UNGUARDED_OPS_MAX - 1;
        apply(if is_guarded { guard_stack(context, input) } else { input }, position, op)
    })
}

/// Each operator polls the one before it, so a long pipeline is a deep recursion. This reserves the stack that it has
/// taken so far, and fails it well before the stack ends.
fn guard_stack<'a>(context: &'a Context, mut input: Rows<'a>) -> Rows<'a> {
    let mut grant = context.grant();
    Box::pin(futures::stream::poll_fn(move |waker| {
        let used_bytes = stack::used_bytes();
        if used_bytes > stack::SIZE_BYTES / 4 * 3 {
            let why = "the request is too complex: too many of its steps follow each other";
            return Poll::Ready(Some(Err(Error::Invalid(why.into()))));
        }
        if used_bytes > stack::KEPT_BYTES
            && let Err(error) = grant.reserve_required(UNGUARDED_OPS_MAX * OP_STACK_BYTES, "its many steps")
        {
            return Poll::Ready(Some(Err(error)));
        }
        input.poll_next_unpin(waker)
    }))
}

fn union<'a>(context: &'a Context, arms: &'a [Vec<Op>], last_rows: usize, mut input: Rows<'a>) -> Rows<'a> {
    Box::pin(try_stream! {
        let mut buffer = context.buffer();
        while let Some(batch) = input.try_next().await? {
            buffer.push(batch)?;
        }
        context.count_spill(&buffer);
        for (ops, rows) in arms.iter().zip(std::iter::repeat_n(Arc::new(buffer), arms.len())) {
            for await batch in pipeline(context, ops, read(context, rows), last_rows) {
                yield batch?;
            }
        }
    })
}

fn map<'a>(input: Rows<'a>, change: impl FnMut(Batch) -> Batch + Send + 'a) -> Rows<'a> {
    input.map_ok(change).boxed()
}

pub(crate) fn once(context: &Context, batch: Batch) -> Rows<'_> {
    let rows = context.batch_rows(batch.len);
    futures::stream::iter(batch.chunks(rows).map(Ok)).boxed()
}

/// Reads a buffer in batches as large as the task may hold. The more keys a merge join has at once, the
/// closer together they lie.
pub(crate) fn read(context: &Context, buffer: Arc<Buffer>) -> Rows<'_> {
    Box::pin(try_stream! {
        let rows = context.batch_rows(buffer.rows);
        let mut gathered = Batch::default();
        for batch in buffer.read() {
            for piece in batch?.chunks(rows) {
                let has_notes = gathered.notes.is_some();
                if gathered.len + piece.len > rows || has_notes {
                    context.pace(gathered.work_rows()).await?;
                    yield std::mem::take(&mut gathered);
                }
                gathered.append(piece);
            }
        }
        yield gathered;
    })
}

/// As [`read`], for the rows that a task starts from.
pub(crate) fn read_source(context: &Context, buffer: Arc<Buffer>) -> Rows<'_> {
    let (mut read_rows, all_rows) = (0, buffer.rows as u64);
    map(read(context, buffer), move |batch| {
        read_rows += batch.len as u64;
        context.note_progress(read_rows, all_rows);
        batch
    })
}

/// Rows on disk, cut by a hash of some columns so that each part can be handled alone.
struct Parts<'a> {
    context: &'a Context,
    vars: &'a [Var],
    depth: u64,
    buffers: Vec<Buffer>,
    forecast: Forecast,
}

impl<'a> Parts<'a> {
    fn new(context: &'a Context, vars: &'a [Var], depth: u64) -> Self {
        Self {
            context,
            vars,
            depth,
            buffers: (0..SPILL_PARTS).map(|_| context.buffer()).collect(),
            forecast: context.state.share.forecast(),
        }
    }

    fn push(&mut self, batch: Batch) -> Result<()> {
        let hashes = hash_rows(&batch, self.vars, self.depth + 1);
        let parts: Vec<u16> = hashes.into_iter().map(|hash| (hash % SPILL_PARTS as u64) as u16).collect();
        batch
            .split(SPILL_PARTS, &parts)
            .into_iter()
            .try_for_each(|(part, rows)| self.buffers[part].push_to_disk(&rows))?;
        let spilled_bytes = self.buffers.iter().map(Buffer::spilled_bytes).sum();
        self.forecast.revise(spilled_bytes, self.context.growth())
    }

    async fn fill(mut self, mut rows: Rows<'_>) -> Result<Vec<Arc<Buffer>>> {
        while let Some(batch) = rows.try_next().await? {
            self.push(batch)?;
        }
        Ok(self.finish())
    }

    fn finish(self) -> Vec<Arc<Buffer>> {
        self.buffers.into_iter().inspect(|buffer| self.context.count_spill(buffer)).map(Arc::new).collect()
    }
}
