//! One run through a request's operations, ending in one try to commit.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use hexad_log::{ReadPattern, Reads};
use hexad_model::{Commit, Error, Result};
use hexad_runtime::Pool;
use hexad_sparql::Operation;
use spargebra::algebra::GraphPattern;
use spargebra::term::{GraphName, TriplePattern, Variable};
use tokio::time::Instant;

use super::changes::{Allowance, Changes};
use super::template::{self, Templates};
use super::view::View;
use super::{GraphDigest, UpdateRequest, reads, union};
use crate::lowering::CancelOnDrop;
use crate::{Node, WriteRequest};

/// Up to this many quads are converted without a change of thread.
const INLINE_QUADS_MAX: usize = 2000;
const SMALL_QUADS_MAX: usize = 10_000;

/// What the operations have read so far.
#[derive(Default)]
struct Seen {
    /// The first snapshot. Later operations may read later ones, which agree with it on all that was read if
    /// the commit goes through.
    snapshot: Option<Commit>,
    patterns: Vec<ReadPattern>,
}

pub(super) async fn run(node: &Arc<Node>, request: &Arc<UpdateRequest>) -> Result<Commit> {
    let operations = &request.update.operations;
    // Small plain writes keep out of the queries' pool, so that heavy queries cannot hold them up.
    let pool = if operations.iter().all(is_small) { Pool::Client } else { Pool::Query };
    let held_bytes = if pool == Pool::Query { request.held_bytes } else { 0 };
    let allowance = Allowance::new(&node.env().memory, pool, held_bytes);
    let mut changes = Changes::new(allowance, node.env().random.u128());
    let mut seen = Seen::default();
    // When the client hangs up, this future is dropped, and that stops the work on other threads too.
    let cancel = CancelOnDrop::default();

    if let Some(precondition) = &request.precondition {
        // The graph counts as read, so the commit goes through only if it is still as it was found here.
        let pattern = any_triple_of(&precondition.graph);
        let reads = reads::reads_of(&pattern, None);
        let view = View::open(node, request, None, &reads, &mut changes).await?;
        let limit = (!precondition.needs_digest()).then_some(1);
        let new_digest = || Ok(GraphDigest::default());
        let digest = view.select_into(&pattern, &triple_variables(), false, limit, new_digest).await?;
        if !precondition.holds(&digest) {
            return Err(Error::PreconditionFailed);
        }
        seen.snapshot = Some(view.commit());
        seen.patterns.extend(reads.iter().map(|read| changes.pattern(read)));
    }

    for (index, operation) in operations.iter().enumerate() {
        match operation {
            Operation::InsertData { data } if data.len() <= INLINE_QUADS_MAX => {
                template::insert_data(&mut changes, data)?
            }
            Operation::DeleteData { data } if data.len() <= INLINE_QUADS_MAX => {
                template::delete_data(&mut changes, data)?
            }
            Operation::InsertData { .. } | Operation::DeleteData { .. } => {
                let request = request.clone();
                changes = off_thread(node, changes, move |changes| match &request.update.operations[index] {
                    Operation::InsertData { data } => template::insert_data(changes, data),
                    Operation::DeleteData { data } => template::delete_data(changes, data),
                    _ => Ok(()),
                })
                .await?;
            }
            Operation::Clear { graph, .. } | Operation::Drop { graph, .. } => {
                template::clear(&mut changes, graph)?
            }
            Operation::Create { silent: true, .. } | Operation::Load { silent: true, .. } => {}
            // Its steps follow it, as operations of their own.
            Operation::Transfer { from, .. } => {
                if !has_solution(node, request, &any_triple_of(from), &mut changes, &mut seen).await? {
                    return Err(Error::Invalid(format!("there is no graph {from} to copy or move")));
                }
            }
            Operation::Load { source, .. } => {
                return Err(Error::Invalid(format!("{source} may not be loaded")));
            }
            Operation::Create { graph, .. } => {
                let pattern = any_triple_of(&graph.clone().into());
                if has_solution(node, request, &pattern, &mut changes, &mut seen).await? {
                    return Err(Error::Invalid(format!("the graph {graph} already exists")));
                }
            }
            Operation::DeleteInsert { delete, insert, using, pattern, base_iri } => {
                let templates = Templates::new(&mut changes, delete, insert);
                let reads = reads::reads_of(pattern, using.as_ref());
                let view = View::open(node, request, using.as_ref(), &reads, &mut changes).await?;
                let view = view.with_base(base_iri.as_ref());
                let (solutions, patterns) = futures::try_join!(
                    view.select(pattern, &templates.variables, !templates.counts_duplicates(), None),
                    view.read_patterns(&reads, &mut changes),
                )?;
                seen.snapshot.get_or_insert(view.commit());
                seen.patterns.extend(patterns);
                // Its overlay takes memory that the new changes may need.
                drop(view);
                let (deadline, is_cancelled) = (request.deadline, cancel.flag());
                let must_stop = move || Instant::now() > deadline || is_cancelled.load(Relaxed);
                changes = off_thread(node, changes, move |changes| {
                    templates.apply(changes, solutions.batches(), &must_stop)
                })
                .await?;
            }
        }
        if let (Operation::DeleteData { data }, true) = (operation, request.union_default_graph) {
            for pattern in union::named_copies(data) {
                if has_solution(node, request, &pattern, &mut changes, &mut seen).await? {
                    return Err(union::refusal("deletes a triple from it that a named graph has"));
                }
            }
        }
        tokio::task::consume_budget().await;
    }

    let Changes { terms, clears, deletes, inserts, allowance: _held_until_committed, .. } = changes;
    let write = WriteRequest {
        key: request.key,
        terms,
        clears: clears.into_iter().collect(),
        deletes: deletes.into_iter().collect(),
        inserts: inserts.into_iter().collect(),
        reads: seen.snapshot.map(|snapshot| Reads { snapshot, patterns: seen.patterns }),
        deadline: request.deadline,
    };
    node.write(write).await
}

/// Whether `pattern` matches after the `changes` so far. It counts as read.
async fn has_solution(
    node: &Arc<Node>,
    request: &UpdateRequest,
    pattern: &GraphPattern,
    changes: &mut Changes,
    seen: &mut Seen,
) -> Result<bool> {
    let reads = reads::reads_of(pattern, None);
    let view = View::open(node, request, None, &reads, changes).await?;
    seen.snapshot.get_or_insert(view.commit());
    seen.patterns.extend(view.read_patterns(&reads, changes).await?);
    Ok(view.select(pattern, &[], true, Some(1)).await?.rows() > 0)
}

fn is_small(operation: &Operation) -> bool {
    match operation {
        Operation::InsertData { data } => data.len() <= SMALL_QUADS_MAX,
        Operation::DeleteData { data } => data.len() <= SMALL_QUADS_MAX,
        operation => !matches!(operation, Operation::DeleteInsert { .. }),
    }
}

async fn off_thread(
    node: &Node,
    mut changes: Changes,
    work: impl FnOnce(&mut Changes) -> Result<()> + Send + 'static,
) -> Result<Changes> {
    node.env().tasks.blocking(move || work(&mut changes).map(|()| changes)).await
}

pub(super) fn triple_variables() -> [Variable; 3] {
    ["s", "p", "o"].map(Variable::new_unchecked)
}

pub(super) fn any_triple_of(graph: &GraphName) -> GraphPattern {
    let [subject, predicate, object] = triple_variables();
    let inner = GraphPattern::Bgp {
        patterns: vec![TriplePattern {
            subject: subject.into(),
            predicate: predicate.into(),
            object: object.into(),
        }],
    };
    match graph {
        GraphName::NamedNode(iri) => GraphPattern::Graph { name: iri.clone().into(), inner: Box::new(inner) },
        GraphName::DefaultGraph => inner,
    }
}
