//! The steps of a task. Each turns a stream of batches into another, and holds a bounded number of rows.

mod cutoff;
mod dataset;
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
use hexad_model::{Error, Id, Inline, Result};
use hexad_plan::{TieBreakers, Var};
use hexad_runtime::stack;
use hexad_sparql::Expr;
use serde::{Deserialize, Serialize};

pub(crate) use self::dataset::{Dataset, GraphSet, Graphs};
pub(crate) use self::graph::{
    CHOICES_MAX, Choice, Degree, End, GraphOp, GraphState, Intersect, Load, Loaded, Purpose, Reach, id_of,
    number_of, read_visited,
};
pub(crate) use self::join::{Join, JoinKind};
pub(crate) use self::matching::{Match, Place, estimate};
pub(crate) use self::rank::Ranking;
pub(crate) use self::reduce::{Fold, Function, Reduce};
pub(crate) use self::service::Call;
pub use self::service::Federation;
use crate::budget::Forecast;
use crate::rows::{Batch, Buffer, hash_rows};
use crate::worker::Context;

pub(crate) type Rows<'a> = BoxStream<'a, Result<Batch>>;

/// How many ways an operator cuts rows that do not fit in memory.
const SPILL_PARTS: usize = 16;
/// The stack is looked at after this many operators. The coordinator cuts nearly every pipeline sooner.
const UNGUARDED_OPS_MAX: usize = 64;
/// About the frame of an operator that can occur thousands of times in a row.
const OP_STACK_BYTES: usize = 2 << 10;

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Operand {
    Var(Var),
    Const(Id),
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum Op {
    /// The merge join with an index.
    Match(Match),
    /// A join with rows that an earlier stage sent here.
    Join(Join),
    /// `OPTIONAL` or `EXISTS` over the shard's own data. `row` is a spare variable for row numbers.
    Nested {
        ops: Vec<Op>,
        row: Var,
        outcome: Option<Var>,
    },
    /// Passes all the rows through each of several pipelines in turn.
    Union(Vec<Vec<Op>>),
    Filter(Expr),
    Extend {
        var: Var,
        expr: Expr,
    },
    Assign {
        var: Var,
        value: Operand,
    },
    KeepIf {
        var: Var,
        bound: bool,
    },
    /// Drops all other columns, and the weights unless `counted`.
    Project {
        vars: Vec<Var>,
        counted: bool,
    },
    Reduce(Reduce),
    /// A join with another endpoint's solutions.
    Call(Call),
    /// Gives each row its sort key as a note. With `top`, keeps only that many rows of the least keys.
    /// The key begins with the ids of `partition`, so that sorting brings rows that agree on them together.
    SortKeys {
        partition: Vec<Var>,
        keys: Vec<(Expr, bool)>,
        tie_breakers: TieBreakers,
        top: Option<usize>,
        /// With `top`: rows that agree on these variables count once, and have no others.
        distinct: Option<Vec<Var>>,
    },
    /// Hands on the rows that are likeliest to reach the `top` of a later [`Op::SortKeys`], and drops those that cannot.
    Rank(Ranking),
    /// Sorts by notes.
    Sort,
    Slice {
        offset: u64,
        limit: Option<u64>,
    },
    /// A slice of each run of rows that agree on `partition`.
    SliceEach {
        partition: Vec<Var>,
        offset: u64,
        limit: Option<u64>,
    },
    /// Binds the variable to each row's position in the task.
    Number(Var),
    /// Stops after about this many rows, and reports that it did.
    Truncate(u64),
    /// Stops once it has passed on this many rows. It does not cut the last batch, whose rows are found already.
    Enough(u64),
    /// Sorts by notes, and keeps this many of the first rows, with their notes. Unlike a `top`, it can spill.
    Least(u64),
    /// A step of a closure or of a cyclic join.
    Graph(GraphOp),
    /// Fills in a `CONSTRUCT` template.
    Instantiate {
        triples: Vec<[Operand; 3]>,
        output: [Var; 3],
    },
}

impl Op {
    /// About the memory that a copy of it takes. All that can grow with the query's text is counted.
    fn size_bytes(&self) -> usize {
        let heap_bytes = match self {
            Self::Match(pattern) => size_of_val(pattern.within.as_deref().unwrap_or_default()),
            Self::Nested { ops, .. } => size_bytes(ops),
            Self::Union(arms) => arms.iter().map(|ops| size_bytes(ops)).sum(),
            Self::Filter(expr) | Self::Extend { expr, .. } => expr.size_bytes(),
            Self::Project { vars, .. } => size_of_val(&vars[..]),
            Self::Reduce(Reduce { fold: Fold::Aggregates(functions), .. }) => {
                functions.iter().map(Function::size_bytes).sum()
            }
            Self::Call(Call { endpoint_text, remote, .. }) => {
                let names = remote.columns.iter().map(|column| size_of_val(column) + column.name.len());
                endpoint_text.len() + remote.pattern.len() + names.sum::<usize>()
            }
            Self::SortKeys { keys, tie_breakers, .. } => {
                keys.iter().map(|(key, _)| key.size_bytes()).sum::<usize>()
                    + tie_breakers.vars().count() * size_of::<Var>()
            }
            Self::Instantiate { triples, .. } => size_of_val(&triples[..]),
            _ => 0,
        };
        size_of::<Self>() + heap_bytes
    }

    /// The ids that it holds for each row of a batch, besides its output.
    pub fn scratch_ids(&self) -> usize {
        match self {
            Self::Match(_) => 8,
            Self::Rank(_) => 5,
            Self::SortKeys { distinct: Some(vars), .. } => 4 + vars.len(),
            Self::Nested { ops, .. } => ops.iter().map(|op| op.scratch_ids() + 4).sum(),
            Self::Union(arms) => {
                let scratch = |ops: &Vec<Op>| ops.iter().map(|op| op.scratch_ids() + 4).sum();
                arms.iter().map(scratch).max().unwrap_or(0)
            }
            _ => 0,
        }
    }

    /// Whether how many rows it gives for a row depends on the row. A reduction says so itself, once it merges any.
    pub fn is_uneven(&self) -> bool {
        match self {
            Self::Match(pattern) => pattern.places.iter().any(|place| matches!(place, Place::Bound(_))),
            Self::Join(join) => !join.keys.is_empty(),
            Self::Nested { .. }
            | Self::Union(_)
            | Self::Filter(_)
            | Self::KeepIf { .. }
            | Self::Call(_)
            | Self::Rank(_)
            | Self::SliceEach { .. } => true,
            _ => false,
        }
    }

    /// Whether it may leave some of its input unread.
    pub fn stops_early(&self) -> bool {
        matches!(self, Self::Slice { .. } | Self::Truncate(_) | Self::Enough(_))
    }

    /// False only if it surely has no use for the variable's column.
    fn may_read(&self, var: Var) -> bool {
        match self {
            Self::Match(pattern) => {
                pattern.places.iter().chain(&pattern.graph).any(|place| *place == Place::Bound(var))
            }
            Self::Filter(expr) => expr.columns().contains(&var),
            _ => true,
        }
    }

    /// Whether it gives the same rows each time, leaves nothing behind, and costs no more than a seek for each row.
    pub fn is_cheap_to_repeat(&self) -> bool {
        match self {
            Self::Match(_) | Self::Project { .. } | Self::Assign { .. } | Self::KeepIf { .. } => true,
            Self::Reduce(reduce) => matches!(reduce.fold, Fold::Nothing | Fold::Weights),
            Self::Filter(expr) => expr.is_deterministic() && !expr.reads_text(),
            Self::Nested { ops, .. } => ops.iter().all(Self::is_cheap_to_repeat),
            _ => false,
        }
    }

    /// Whether it seeks, or may send a message, for each batch.
    fn likes_large_batches(&self) -> bool {
        !matches!(
            self,
            Self::Join(_)
                | Self::Project { .. }
                | Self::Assign { .. }
                | Self::KeepIf { .. }
                | Self::Reduce(Reduce { fold: Fold::Nothing | Fold::Weights, .. })
        )
    }
}

/// About the memory that a copy of a pipeline takes.
pub(crate) fn size_bytes(ops: &[Op]) -> usize {
    ops.iter().map(Op::size_bytes).sum()
}

/// How many ids a pipeline holds at once for each row of its batch size, if no row has more than `width` columns.
pub(crate) fn ids_per_row(ops: &[Op], width: usize) -> usize {
    // The source and the exchange each hold a batch too.
    (width + 1) * (ops.len() + 2) + ops.iter().map(Op::scratch_ids).sum::<usize>()
}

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

pub(crate) fn truth(value: bool) -> Id {
    Inline::Boolean(value).id().expect("booleans are inline")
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
