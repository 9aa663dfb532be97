//! One step of a pipeline, and what the planner and the workers need to know about it.

use hexad_model::{Id, Inline};
use hexad_plan::{Remote, TieBreakers, Var};
use hexad_sparql::Expr;
use serde::{Deserialize, Serialize};

use super::{Fold, Function, GraphOp, Match, Place, Reduce, RelationId, Test};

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
    /// What the previous build plans for a query's `SERVICE`. It runs as [`Op::StrictCall`].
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
    /// Stops once it has passed on this many rows. It does not cut the last batch. Only a node of an earlier release sends this.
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
    Test(Test),
    /// `DISTINCT` for rows of which equal ones are side by side. A task puts it in for itself, so it is never sent.
    SkipRepeats,
    /// Keeps one row in so many.
    Sample(u32),
    /// As [`Op::SortKeys`], and drops the rows beyond `bounds`. One row with an empty note stands for all that come before.
    SortKeysWithin {
        keys: Vec<(Expr, bool)>,
        tie_breakers: TieBreakers,
        bounds: Bounds,
    },
    /// As [`Op::Rank`], by text. Only a cluster of format 15 is sent this.
    RankByText(TextRanking),
    /// A join with another endpoint's solutions. An answer that may be cut fails.
    StrictCall(Call),
    /// Binds the variable to the rank of each row's note among the sorted notes. It came with format 18.
    NumberKeys(Var),
}

/// The starts of two sort keys. A key is within them unless it differs from one and is beyond it, so an empty one bounds nothing.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Bounds {
    pub first: Vec<u8>,
    pub last: Vec<u8>,
}

impl Bounds {
    const BYTES_MAX: usize = 256;

    pub fn set(bound: &mut Vec<u8>, key: &[u8]) {
        key[..key.len().min(Self::BYTES_MAX)].clone_into(bound);
    }
}

impl Op {
    /// About the memory that a copy of it takes. All that can grow with the query's text is counted.
    pub fn size_bytes(&self) -> usize {
        let heap_bytes = match self {
            Self::Match(pattern) => {
                size_of_val(pattern.within.as_deref().unwrap_or_default()) + pattern.graphs.size_bytes()
            }
            Self::Nested { ops, .. } => size_bytes(ops),
            Self::Union(arms) => arms.iter().map(|ops| size_bytes(ops)).sum(),
            Self::Filter(expr) | Self::Extend { expr, .. } => expr.size_bytes(),
            Self::Project { vars, .. } => size_of_val(&vars[..]),
            Self::Reduce(Reduce { fold: Fold::Aggregates(functions), .. }) => {
                functions.iter().map(Function::size_bytes).sum()
            }
            Self::Call(Call { endpoint_text, remote, .. })
            | Self::StrictCall(Call { endpoint_text, remote, .. }) => {
                let names = remote.columns.iter().map(|column| size_of_val(column) + column.name.len());
                endpoint_text.len() + remote.pattern.len() + names.sum::<usize>()
            }
            Self::SortKeys { keys, tie_breakers, .. } | Self::SortKeysWithin { keys, tie_breakers, .. } => {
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
            Self::Test(_) => 4,
            Self::Rank(_) | Self::RankByText(_) => 5,
            // The rows wait while their terms are sought in the order of the dictionary.
            Self::SortKeys { top: Some(_), distinct: None, .. } | Self::SortKeysWithin { .. } => 4,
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
            | Self::Test(_)
            | Self::KeepIf { .. }
            | Self::Call(_)
            | Self::StrictCall(_)
            | Self::Rank(_)
            | Self::RankByText(_)
            | Self::SortKeysWithin { .. }
            | Self::SkipRepeats
            | Self::SliceEach { .. } => true,
            _ => false,
        }
    }

    /// Whether it may leave some of its input unread.
    pub fn stops_early(&self) -> bool {
        matches!(self, Self::Slice { .. } | Self::Truncate(_) | Self::Enough(_))
    }

    /// False only if it surely has no use for the variable's column.
    pub fn may_read(&self, var: Var) -> bool {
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

    /// Whether a task that has it may also run on another replica, and either be the one to count.
    pub fn is_repeatable(&self) -> bool {
        match self {
            Self::Graph(op) => {
                matches!(op, GraphOp::Degree(_) | GraphOp::KeepChoice { .. } | GraphOp::Sample { .. })
            }
            Self::Call(_) | Self::StrictCall(_) => false,
            Self::Nested { ops, .. } => ops.iter().all(Self::is_repeatable),
            Self::Union(arms) => arms.iter().flatten().all(Self::is_repeatable),
            Self::Match(_)
            | Self::Join(_)
            | Self::Filter(_)
            | Self::Extend { .. }
            | Self::Assign { .. }
            | Self::KeepIf { .. }
            | Self::Project { .. }
            | Self::Reduce(_)
            | Self::SortKeys { .. }
            | Self::Rank(_)
            | Self::Sort
            | Self::Slice { .. }
            | Self::SliceEach { .. }
            | Self::Number(_)
            | Self::NumberKeys(_)
            | Self::Truncate(_)
            | Self::Enough(_)
            | Self::Least(_)
            | Self::Instantiate { .. }
            | Self::Test(_)
            | Self::SkipRepeats
            | Self::Sample(_)
            | Self::SortKeysWithin { .. }
            | Self::RankByText(_) => true,
        }
    }

    /// Whether it would give the same rows on any shard.
    pub fn runs_anywhere(&self) -> bool {
        match self {
            // Which rows share a request to an endpoint is planned by tasks.
            Self::Match(_) | Self::Test(_) | Self::Graph(_) | Self::Call(_) | Self::StrictCall(_) => false,
            Self::Nested { ops, .. } => ops.iter().all(Self::runs_anywhere),
            Self::Union(arms) => arms.iter().flatten().all(Self::runs_anywhere),
            _ => true,
        }
    }

    /// Whether it seeks, or may send a message, for each batch.
    pub fn likes_large_batches(&self) -> bool {
        !matches!(
            self,
            Self::Join(_)
                | Self::Test(_)
                | Self::Project { .. }
                | Self::Assign { .. }
                | Self::KeepIf { .. }
                | Self::SkipRepeats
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

pub(crate) fn truth(value: bool) -> Id {
    Inline::Boolean(value).id().expect("booleans are inline")
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Join {
    pub build: RelationId,
    /// These must be equal, unbound or not. Any other variable of both sides must be compatible.
    pub keys: Vec<Var>,
    pub kind: JoinKind,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum JoinKind {
    Inner,
    /// Also keeps the rows that have no partner.
    Left,
    /// Binds the variable to whether the row has a partner.
    Mark(Var),
    /// Keeps the rows that have no partner. With `needs_overlap`, a partner must share a bound variable
    /// other than the keys.
    Minus {
        needs_overlap: bool,
    },
}

/// The first key of an `ORDER BY` whose `top` rows are wanted.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Ranking {
    pub var: Var,
    pub descending: bool,
    pub top: usize,
}

impl Ranking {
    /// Adds it to a pipeline, before as many of the last operators as treat each row by itself and leave its key alone.
    pub fn push_down(mut self, ops: &mut Vec<Op>) {
        let mut position = ops.len();
        while let Some(op) = ops[..position].last() {
            match *op {
                // Where the source is bound, the key has its value. Elsewhere no row is ruled out.
                Op::Assign { var, value: Operand::Var(from) } if var == self.var => self.var = from,
                _ if self.may_precede(op) => {}
                _ => break,
            }
            position -= 1;
        }
        ops.insert(position, Op::Rank(self));
    }

    fn may_precede(self, op: &Op) -> bool {
        match op {
            Op::Match(pattern) => pattern.free().all(|(_, var)| var != self.var),
            Op::Extend { var, .. } | Op::Assign { var, .. } => *var != self.var,
            Op::Filter(_) | Op::Project { .. } | Op::Nested { outcome: Some(_), .. } => true,
            Op::Nested { ops, .. } => ops.iter().all(|op| match op {
                Op::Match(pattern) => pattern.free().all(|(_, var)| var != self.var),
                _ => true,
            }),
            _ => false,
        }
    }
}

/// The first or the second key of such an `ORDER BY`, for rows that are beside its text.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct TextRanking {
    /// If it is the second: the first, and whether that is descending.
    pub after: Option<(Var, bool)>,
    pub by: Ranking,
}

impl TextRanking {
    /// Adds it to a pipeline, before the joins among the last `steady_ops` that leave its keys alone, if there are any.
    pub fn push_down(self, ops: &mut Vec<Op>, steady_ops: usize) {
        let keys = [self.by.var, self.after.map_or(self.by.var, |(var, _)| var)];
        let may_follow = |op: &&Op| match op {
            Op::Match(pattern) => {
                let mut changed = pattern.free().map(|(_, var)| var).chain(pattern.dropped.iter().copied());
                !changed.any(|var| keys.contains(&var))
            }
            Op::Project { vars, .. } => keys.iter().all(|key| vars.contains(key)),
            // It changes no value that is bound, and only those rule a row out.
            Op::Nested { outcome: None, .. } => true,
            _ => false,
        };
        let position = ops.len() - ops.iter().rev().take(steady_ops).take_while(may_follow).count();
        if ops[position..].iter().any(|op| !matches!(op, Op::Project { .. })) {
            ops.insert(position, Op::RankByText(self));
        }
    }
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Call {
    pub endpoint: Var,
    /// The endpoint as the query writes it, for error messages.
    pub endpoint_text: String,
    pub remote: Remote,
    /// Is bound to the endpoint in the rows whose request failed silently.
    pub failed_endpoint: Var,
    /// Whether all of a task's rows for one endpoint go in one request, however many they are.
    pub is_single_request: bool,
}
