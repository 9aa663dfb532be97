//! What the steps of a pipeline do. Each turns batches into others, and holds a bounded number of rows.
//!
//! An operator is a [state machine](step) that never waits. The [`Driver`] runs them, on a [`Site`] that gives them the
//! store, the dictionaries and their memory. They know nothing of tasks, messages or other nodes.

mod bounds;
mod by_type;
mod clues;
mod cluster;
mod coroutine;
mod cutoff;
mod driver;
mod feed;
mod formula;
mod graph;
mod graph_filter;
mod join;
mod matching;
mod matching_by_value;
mod nested;
mod parts;
mod reduce;
mod reshape;
mod row_caps;
mod search;
mod service;
mod service_values;
mod sift;
mod site;
mod sort;
mod sort_keys;
mod step;
mod test_here;
mod text;
mod ties;
mod top;
mod workspace;

use hexad_model::Result;
use hexad_sparql::Expr;

use self::coroutine::coroutine;
pub(crate) use self::coroutine::{Rows, paced};
pub(crate) use self::driver::Driver;
pub(crate) use self::feed::{Feed, once, read, read_source};
pub(crate) use self::formula::Metered;
pub(crate) use self::graph::{GraphState, Loaded, read_visited};
pub(crate) use self::graph_filter::{Verdicts, keep_allowed_graphs};
pub(crate) use self::matching::estimate;
pub(crate) use self::search::candidates;
pub use self::service::{FOR_UPDATE, Federation};
pub use self::service_values::TagCase;
pub(crate) use self::site::{Scope, Site};
use self::step::{BoxOperator, flat_map, map};
pub(crate) use self::test_here::Copies;
pub(crate) use self::text::Terms;
pub(crate) use self::top::walk;
pub(crate) use self::workspace::Workspace;
use crate::physical::Op;

/// Gives `add` the operators that carry out `op`, the last first. `rows_wanted` is the size of batch that suits the next.
fn add_operators<'a>(
    site: &'a dyn Site,
    op: &'a Op,
    rows_wanted: usize,
    mut add: impl FnMut(BoxOperator<'a>),
) -> Result<()> {
    let first = match op {
        Op::Match(pattern) => matching::join_index(site, pattern, None, rows_wanted),
        Op::Test(test) => test_here::test_here(site, test),
        Op::Join(join) => join::join(site, join, site.take_input(join.build)?, 0),
        Op::Nested { ops, row, outcome } => nested::nested(site, ops, *row, *outcome),
        Op::Union(arms) => nested::union(site, arms, rows_wanted),
        Op::Filter(expr) => formula::filter(site, expr),
        Op::Extend { var, expr } => formula::extend(site, *var, expr)?,
        Op::Assign { var, value } => map(|batch| reshape::assign(batch, *var, *value)),
        Op::KeepIf { var, bound } => map(|batch| reshape::keep_if(batch, *var, *bound)),
        Op::Project { vars, counted } => map(|batch| reshape::project(batch, vars, *counted)),
        Op::Reduce(reduce) => reduce::reduce(site, reduce, 0),
        Op::SortKeys { partition, keys, tie_breakers, top, distinct } => {
            sort_keys::with_keys(site, partition, keys, tie_breakers, *top, distinct.as_deref(), None)?
        }
        Op::SortKeysWithin { keys, tie_breakers, bounds } => {
            sort_keys::with_keys(site, &[], keys, tie_breakers, None, None, Some(bounds))?
        }
        Op::Sample(stride) => reshape::sample(*stride),
        Op::Call(call) | Op::StrictCall(call) => coroutine(|input| Ok(service::call(site, call, input)))?,
        Op::Rank(ranking) => top::by_number(site, *ranking),
        Op::RankByText(ranking) => top::by_text(site, *ranking),
        Op::SkipRepeats => reshape::skip_repeats(),
        Op::Sort => sort::sort(site),
        Op::Slice { offset, limit } => reshape::slice(*offset, *limit),
        Op::SliceEach { partition, offset, limit } => reshape::slice_each(partition, *offset, *limit),
        Op::Number(var) => reshape::number(*var),
        Op::NumberKeys(var) => reshape::number_keys(*var),
        Op::Truncate(rows) => reshape::truncate(site, *rows),
        Op::Enough(rows) => reshape::enough(*rows),
        Op::Least(rows) => {
            add(cutoff::first(*rows));
            add(sort::sort(site));
            cutoff::drop_beyond(site, *rows)
        }
        Op::Graph(op) => graph::operator(site, op)?,
        Op::Instantiate { triples, output } => reshape::instantiate(site, triples, *output),
    };
    add(first);
    let is_deterministic = match op {
        Op::Filter(expr) | Op::Extend { expr, .. } => expr.is_deterministic(),
        Op::SortKeys { keys, .. } => keys.iter().map(|(key, _)| key).all(Expr::is_deterministic),
        _ => true,
    };
    // A row that occurs twice gets two different random numbers.
    if !is_deterministic {
        add(flat_map(|batch| batch.expand(site.batch_rows(0))));
    }
    Ok(())
}
