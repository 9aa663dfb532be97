//! One run through a request's operations, ending in one try to commit.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use hexad_log::{ReadPattern, Reads};
use hexad_model::{Commit, Error, GraphTarget, Id, Result};
use hexad_runtime::Pool;
use hexad_sparql::{Operation, Transfer};
use rustc_hash::FxHashSet;
use spargebra::algebra::{self, GraphPattern};
use spargebra::term::{GraphName, TriplePattern, Variable};
use tokio::sync::OnceCell;
use tokio::time::Instant;

use super::changes::{Allowance, Changes};
use super::filling::{self, Fill, Filled, Filling};
use super::staging::{self, Trail};
use super::template::{self, Templates};
use super::view::View;
use super::whole_graphs::Modify;
use super::{
    Existence, GraphDigest, UpdateRequest, Updated, graph_name, reads, rights, spooled, transfer, union,
};
use crate::lowering::CancelOnDrop;
use crate::{Node, StagedWrite, WriteRequest};

/// Up to this many quads are converted without a change of thread.
const INLINE_QUADS_MAX: usize = 2000;
const SMALL_QUADS_MAX: usize = 10_000;

/// What the operations have read so far.
#[derive(Default)]
pub(super) struct Seen {
    /// The first snapshot. Later operations may read later ones, which agree with it on all that was read if
    /// the commit goes through.
    snapshot: Option<Commit>,
    patterns: Vec<ReadPattern>,
    pub trail: Trail,
    /// The endpoints that have failed under a `SERVICE SILENT`.
    hidden_failures: BTreeSet<String>,
}

pub(super) async fn run(
    node: &Arc<Node>,
    request: &Arc<UpdateRequest>,
    existence: Option<&Existence>,
    document: Option<&StagedWrite>,
    conflicts: usize,
) -> Result<Updated> {
    let operations = &request.update.operations;
    // Small plain writes keep out of the queries' pool, so that heavy queries cannot hold them up.
    let pool = if operations.iter().all(is_small) { Pool::Client } else { Pool::Query };
    let held_bytes = if pool == Pool::Query { request.held_bytes } else { 0 };
    let allowance = Allowance::new(&node.env().memory, pool, held_bytes);
    let mut changes = Changes::new(allowance, node.env().random.u128());
    changes.spooled = spooled::Spooled::new(request, conflicts);
    let mut seen = Seen::default();
    // When the client hangs up, this future is dropped, and that stops the work on other threads too.
    let cancel = CancelOnDrop::default();

    let (mut key, mut seen_graph) = (request.key, None);
    if let Some(existence) = existence {
        let graph = existence.see(node, request, conflicts, &mut changes).await?;
        if graph.witness.is_none() {
            key = existence.key_if_empty.or(key);
        }
        seen_graph = Some(graph);
    }

    if let Some(precondition) = &request.precondition {
        request.rights.require_read(graph_name(&precondition.graph), "If-Match or If-None-Match")?;
        // The graph counts as read, so the commit goes through only if it is still as it was found here.
        let pattern = any_triple_of(&precondition.graph);
        let reads = reads::reads_of(&pattern, None);
        let view = View::open(node, request, None, &reads, &mut changes).await?;
        let limit = (!precondition.needs_digest()).then_some(1);
        let new_digest = || Ok(GraphDigest::default());
        let digest =
            view.probing().select_into(&pattern, &triple_variables(), false, limit, new_digest).await?.sink;
        if !precondition.holds(&digest) {
            return Err(Error::PreconditionFailed);
        }
        seen.snapshot = Some(view.commit());
        seen.patterns.extend(reads.iter().map(|read| changes.pattern(read)));
    }

    let mut index = 0;
    while index < operations.len() || seen.trail.has_missing_source() {
        let earlier_patterns = seen.patterns.len();
        let outcome = match index < operations.len() {
            true => run_operation(node, request, index, &mut changes, &mut seen, &cancel).await,
            false => {
                Box::pin(staging::refuse_loss(node, request, &mut changes, &mut seen)).await.map(|()| index)
            }
        };
        match outcome {
            Ok(next) => index = next,
            Err(error) => {
                if matches!(error, Error::Invalid(_) | Error::OverBudget(_) | Error::Forbidden(_)) {
                    seen.patterns.truncate(earlier_patterns);
                    confirm_reads(node, seen, &changes, request).await?;
                }
                return Err(error);
            }
        }
        tokio::task::consume_budget().await;
    }
    if !seen.hidden_failures.is_empty()
        && changes.removes_any()
        && let Err(error) = Box::pin(require_out_of_reach(node, &seen.hidden_failures)).await
    {
        confirm_reads(node, seen, &changes, request).await?;
        return Err(error);
    }

    let Changes { terms, clears, deletes, inserts, allowance, spooled, .. } = changes;
    let mut write = WriteRequest {
        reverts: None,
        key,
        terms,
        clears: clears.into_iter().collect(),
        deletes: deletes.into_iter().collect(),
        inserts: inserts.into_iter().collect(),
        reads: seen.snapshot.map(|snapshot| Reads { snapshot, patterns: seen.patterns }),
        seen_graph,
        readable: request.rights.read.clone(),
        size_bound: None,
        author: Some(request.client.clone()),
        deadline: request.deadline,
    };
    let was_graph_empty = seen_graph.is_some_and(|graph| graph.witness.is_none());
    if was_graph_empty && existence.is_some_and(|it| it.is_void_if_empty) {
        // A clear would keep the graph's real deletion from being reverted, and a refusal is not listed as a write.
        (write.clears, write.author) = (Vec::new(), None);
    }
    let (commit, counts) = match document {
        Some(staged) => Box::pin(staged.commit(&write)).await?,
        None => spooled::commit(node, write, spooled, allowance).await?,
    };
    Ok(Updated { commit, was_graph_empty, counts })
}

/// Adds the operation at `index` to the `changes`, and returns the index of the next one to run.
async fn run_operation(
    node: &Arc<Node>,
    request: &Arc<UpdateRequest>,
    index: usize,
    changes: &mut Changes,
    seen: &mut Seen,
    cancel: &CancelOnDrop,
) -> Result<usize> {
    let operation = &request.update.operations[index];
    match operation {
        Operation::Clear { graph, .. } | Operation::Drop { graph, .. } => seen.trail.note_clear(graph),
        Operation::DeleteData { data } if request.update.operations.len() > 1 => {
            seen.trail.note_deletes(data)
        }
        _ => {}
    }
    match operation {
        Operation::InsertData { data } if data.len() <= INLINE_QUADS_MAX => {
            template::insert_data(changes, data)?
        }
        Operation::DeleteData { data } if data.len() <= INLINE_QUADS_MAX => {
            template::delete_data(changes, data)?
        }
        Operation::InsertData { .. } | Operation::DeleteData { .. } => {
            let request = request.clone();
            off_thread(node, changes, move |changes| match &request.update.operations[index] {
                Operation::InsertData { data } => template::insert_data(changes, data),
                Operation::DeleteData { data } => template::delete_data(changes, data),
                _ => Ok(()),
            })
            .await?;
        }
        Operation::Clear { graph, .. } | Operation::Drop { graph, .. } => match graph {
            algebra::GraphTarget::NamedGraphs | algebra::GraphTarget::AllGraphs
                if !request.rights.read.is_all() =>
            {
                clear_readable_named_graphs(node, request, changes, seen).await?;
                if *graph == algebra::GraphTarget::AllGraphs && request.rights.read.allows_default() {
                    changes.clear(GraphTarget::One(Id::DEFAULT_GRAPH))?;
                }
            }
            _ => template::clear(changes, graph)?,
        },
        Operation::Create { silent: true, .. } => {}
        // A document that could be read has become `INSERT DATA`.
        Operation::Load { silent: true, source, destination } => {
            if let Some(emptied) = emptied_before_load(node, request, destination, changes, seen).await? {
                return Err(Error::Invalid(format!(
                    "this update has emptied {emptied}, and {source} cannot be loaded into it; leave out SILENT to see \
                     why, or leave out the LOAD to go on without it"
                )));
            }
            seen.trail.note_failed_load(source, destination);
        }
        Operation::Transfer { from, to, .. } if from == to => {
            if is_emptied(node, request, to, changes, seen).await?
                && Box::pin(staging::may_lose_triple(node, request, to, changes, seen)).await?
            {
                return Err(Error::Invalid(format!(
                    "this update has emptied the graph {to}, and cannot fill it from itself; correct the source's name"
                )));
            }
        }
        // Its steps follow it, as operations of their own.
        Operation::Transfer { kind, silent, from, to } => {
            if !has_solution(node, request, &any_triple_of(from), changes, seen).await? {
                let is_default = *from == GraphName::DefaultGraph;
                let empty_default = || {
                    format!("the default graph is empty; to remove all triples, write only DROP GRAPH {to}")
                };
                if is_emptied(node, request, to, changes, seen).await? {
                    let lack = match is_default {
                        true => empty_default(),
                        false => format!(
                            "there is no graph {from} to fill it from; correct its name, or leave out that operation"
                        ),
                    };
                    return Err(Error::Invalid(format!(
                        "this update has emptied the graph {to}, and {lack}"
                    )));
                }
                // The default graph exists even when it is empty, so it is refused only where triples may be lost.
                let is_harmless = *silent
                    || is_default
                        && (*kind == Transfer::Add
                            || !has_solution(node, request, &any_triple_of(to), changes, seen).await?
                                && request.rights.read.allows(graph_name(to)))
                        && !reduces_named_graph(node, request, changes, seen).await?;
                if is_harmless {
                    Box::pin(staging::follow_skipped(node, request, *kind, from, to, changes, seen)).await?;
                    return Ok(index + 1 + transfer::step_count(*kind));
                }
                return Err(Error::Invalid(match is_default {
                    true => format!("{}, or write SILENT to skip this operation", empty_default()),
                    false => format!(
                        "there is no graph {from} to add, copy or move; correct its name, or write SILENT to skip this operation"
                    ),
                }));
            }
        }
        Operation::Load { source, .. } => {
            return Err(Error::Invalid(format!("{source} may not be loaded")));
        }
        Operation::Create { graph, .. } => {
            let pattern = any_triple_of(&graph.clone().into());
            if has_solution(node, request, &pattern, changes, seen).await? {
                return Err(Error::Invalid(format!("the graph {graph} already exists")));
            }
        }
        Operation::DeleteInsert { delete, insert, using, pattern, base_iri } => {
            // A lone insert replaces nothing.
            if request.update.operations.len() > 1 || !delete.is_empty() {
                let (using, base_iri) = (using.as_deref(), base_iri.as_ref());
                let modify = Modify { delete, insert, using, clause: pattern, base_iri };
                Box::pin(staging::follow(node, request, index, modify, changes, seen)).await?;
            }
            let calls_service = reads::calls_service(pattern);
            let templates = Templates::new(delete, insert, calls_service);
            let reads = reads::reads_of(pattern, using.as_deref());
            let view = View::open(node, request, using.as_deref(), &reads, changes).await?;
            let view = view.with_base(base_iri.as_ref());
            let view = if !delete.is_empty() {
                view.deleting()
            } else if calls_service && request.update.operations.iter().any(Operation::may_remove) {
                view.replacing()
            } else {
                view
            };
            let (room_bytes, spool) =
                (room_bytes(node, request, index, changes, seen), changes.spooled.spool.take());
            let fill = Fill {
                node,
                request,
                templates: &templates,
                room_bytes,
                numbering: changes.spooled.numbering,
                spool: OnceCell::new_with(spool),
            };
            let needs_distinct =
                !templates.counts_duplicates() && !filling::are_distinct(pattern, &templates.variables);
            let (answer, patterns) = futures::try_join!(
                view.select_into(pattern, &templates.variables, needs_distinct, None, || Ok(Filling::new(
                    &fill
                ))),
                view.read_patterns(&reads, changes),
            )?;
            seen.snapshot.get_or_insert(view.commit());
            seen.patterns.extend(patterns);
            // Its overlay takes memory that the new changes may need.
            drop(view);
            seen.hidden_failures.extend(answer.hidden_failures);
            let filled = answer.sink.finish().await?;
            changes.spooled.spool = fill.spool.into_inner();
            let solutions = match filled {
                Filled::Held(solutions) => solutions,
                Filled::Streamed(step) => {
                    let places = templates.places(changes);
                    changes.spooled.note_places(places);
                    changes.spooled.has_deletes |= templates.has_deletes();
                    return Box::pin(changes.spool_with(step)).await.map(|()| index + 1);
                }
            };
            let (deadline, is_cancelled) = (request.deadline, cancel.flag());
            let must_stop = move || Instant::now() > deadline || is_cancelled.load(Relaxed);
            let writable = request.rights.write.clone();
            off_thread(node, changes, move |changes| {
                let rows = solutions.batches().iter().map(|batch| (batch, 0..batch.rows));
                templates.apply(changes, rows, &writable, &must_stop)
            })
            .await?;
        }
    }
    if let (Operation::DeleteData { data }, true) = (operation, request.union_default_graph) {
        for pattern in union::named_copies(data) {
            if has_solution(node, request, &pattern, changes, seen).await? {
                return Err(union::refusal("deletes a triple from it that a named graph has"));
            }
        }
    }
    Ok(index + 1)
}

/// A `SERVICE` that has failed silently joins with every row. An endpoint that is up may have failed only because hexad's
/// requests, of this update or of an earlier one, have used up a quota. No status shows that for sure.
async fn require_out_of_reach(node: &Node, endpoints: &BTreeSet<String>) -> Result<()> {
    for endpoint in endpoints {
        if !node.is_out_of_reach(endpoint).await {
            return Err(Error::Invalid(format!(
                "SERVICE SILENT <{endpoint}> failed although it may be up, and this update would delete \
                 without its answer; try again later, leave out SILENT to see why, or leave out the SERVICE to go on without it"
            )));
        }
    }
    Ok(())
}

/// How much memory the changes of the operation at `index` may take before they are spooled.
fn room_bytes(node: &Node, request: &UpdateRequest, index: usize, changes: &Changes, seen: &Seen) -> usize {
    let is_blind = |operation: &Operation| {
        matches!(
            operation,
            Operation::InsertData { .. } | Operation::DeleteData { .. } | Operation::Drop { .. }
        )
    };
    match node.settings().logged_quads_max {
        Some(quads)
            if !seen.trail.has_missing_source()
                && request.update.operations[index + 1..].iter().all(is_blind) =>
        {
            Changes::bytes_for(quads, 0)
        }
        _ => changes.allowance.room_bytes(),
    }
}

/// `CLEAR NAMED`, for a client to which some graphs do not exist.
async fn clear_readable_named_graphs(
    node: &Arc<Node>,
    request: &UpdateRequest,
    changes: &mut Changes,
    seen: &mut Seen,
) -> Result<()> {
    let readable = &request.rights.read;
    if readable.allows_all_named() {
        return changes.clear(GraphTarget::Named);
    }
    let graphs: FxHashSet<Id> = if let Some(names) = rights::listed_names(readable) {
        names.into_iter().map(|name| changes.id(name)).collect()
    } else {
        let name = Variable::new_unchecked("g");
        let inner = Box::new(any_triple_of(&GraphName::DefaultGraph));
        let pattern = GraphPattern::Graph { name: name.clone().into(), inner };
        let solutions =
            read(node, request, &pattern, changes, seen).await?.select(&pattern, &[name], true, None).await?;
        let names =
            solutions.batches().iter().flat_map(|batch| (0..batch.rows).flat_map(|row| batch.row(row)));
        names.flatten().map(|name| changes.terms.id(name)).collect()
    };
    changes.clear_each(&graphs)
}

/// Fails with a conflict if anything that was `seen` has changed since.
///
/// An operation reads a snapshot of its own, under changes that were computed from older ones. Unless those agree, it may
/// have failed on a state that never existed.
async fn confirm_reads(node: &Node, seen: Seen, changes: &Changes, request: &UpdateRequest) -> Result<()> {
    let may_be_stale = |&snapshot: &Commit| !seen.patterns.is_empty() && snapshot < node.log().known_commit();
    let Some(snapshot) = seen.snapshot.filter(may_be_stale) else { return Ok(()) };
    let mut write =
        WriteRequest { readable: request.rights.read.clone(), ..WriteRequest::new(request.deadline) };
    let mut patterns = seen.patterns;
    for ReadPattern { subject, predicate, object, graph } in &mut patterns {
        let graph = if let GraphTarget::One(id) = graph { Some(id) } else { None };
        let ids = [subject.as_mut(), predicate.as_mut(), object.as_mut(), graph].into_iter().flatten();
        for id in ids.filter(|id| id.is_temporary()) {
            *id = write.terms.id(changes.terms.terms().get(id.counter() as usize));
        }
    }
    node.write(WriteRequest { reads: Some(Reads { snapshot, patterns }), ..write }).await.map(drop)
}

/// Whether `pattern` matches after the `changes` so far. It counts as read.
pub(super) async fn has_solution(
    node: &Arc<Node>,
    request: &UpdateRequest,
    pattern: &GraphPattern,
    changes: &mut Changes,
    seen: &mut Seen,
) -> Result<bool> {
    let view = read(node, request, pattern, changes, seen).await?;
    Ok(view.select(pattern, &[], true, Some(1)).await?.rows() > 0)
}

/// A view for `pattern`, which counts as read.
pub(super) async fn read<'a>(
    node: &'a Arc<Node>,
    request: &'a UpdateRequest,
    pattern: &GraphPattern,
    changes: &mut Changes,
    seen: &mut Seen,
) -> Result<View<'a>> {
    read_in(node, request, None, pattern, changes, seen).await
}

/// As [`read`], in an operation's own dataset.
pub(super) async fn read_in<'a>(
    node: &'a Arc<Node>,
    request: &'a UpdateRequest,
    using: Option<&'a algebra::QueryDataset>,
    pattern: &GraphPattern,
    changes: &mut Changes,
    seen: &mut Seen,
) -> Result<View<'a>> {
    let reads = reads::reads_of(pattern, using);
    let view = View::open(node, request, using, &reads, changes).await?;
    seen.snapshot.get_or_insert(view.commit());
    seen.patterns.extend(view.read_patterns(&reads, changes).await?);
    Ok(view)
}

/// Whether `graph` had triples, and the operations so far have removed them all. What they have put in their place does
/// not count, since it may be only one part of a release.
pub(super) async fn is_emptied(
    node: &Arc<Node>,
    request: &UpdateRequest,
    graph: &GraphName,
    changes: &mut Changes,
    seen: &mut Seen,
) -> Result<bool> {
    if !template::is_cleared(changes, graph) {
        if changes.deletes.is_empty() && !changes.spooled.has_deletes {
            return Ok(false);
        }
        let inserts = std::mem::take(&mut changes.inserts);
        let has_kept_any = has_solution(node, request, &any_triple_of(graph), changes, seen).await;
        changes.inserts = inserts;
        if has_kept_any? {
            return Ok(false);
        }
    }
    may_have_had_triples(node, request, graph, changes, seen).await
}

/// Names a graph that a failed `LOAD` into `destination` may have been meant to fill, and that would lose its triples.
async fn emptied_before_load(
    node: &Arc<Node>,
    request: &UpdateRequest,
    destination: &GraphName,
    changes: &mut Changes,
    seen: &mut Seen,
) -> Result<Option<String>> {
    let mut graphs = vec![destination.clone()];
    // Without `INTO`, the sender may expect the document to name its graphs itself.
    if *destination == GraphName::DefaultGraph {
        if (changes.clears.contains(&GraphTarget::Named) || changes.clears.contains(&GraphTarget::All))
            && had_named_graph(node, request, changes, seen).await?
        {
            return Ok(Some("a named graph".into()));
        }
        if changes.spooled.has_deletes {
            return Err(spooled::reads_too_much());
        }
        graphs.extend(changes.reduced_named_graphs().into_iter().map(GraphName::from));
    }
    // Each takes one or two short queries, and the request's deadline bounds them.
    for graph in graphs {
        if is_emptied(node, request, &graph, changes, seen).await? {
            return Ok(Some(format!("the graph {graph}")));
        }
    }
    Ok(None)
}

/// Whether any operation, earlier or later, clears or deletes by a pattern from a named graph that had triples.
async fn reduces_named_graph(
    node: &Arc<Node>,
    request: &UpdateRequest,
    changes: &mut Changes,
    seen: &mut Seen,
) -> Result<bool> {
    for target in transfer::reduced_by_expanded(&request.update.operations) {
        let had_triples = match target {
            algebra::GraphTarget::DefaultGraph => false,
            algebra::GraphTarget::NamedNode(iri) => {
                may_have_had_triples(node, request, &iri.into(), changes, seen).await?
            }
            algebra::GraphTarget::NamedGraphs | algebra::GraphTarget::AllGraphs => {
                had_named_graph(node, request, changes, seen).await?
            }
        };
        if had_triples {
            return Ok(true);
        }
    }
    Ok(false)
}

async fn had_named_graph(
    node: &Arc<Node>,
    request: &UpdateRequest,
    changes: &mut Changes,
    seen: &mut Seen,
) -> Result<bool> {
    let (name, inner) =
        (Variable::new_unchecked("g").into(), Box::new(any_triple_of(&GraphName::DefaultGraph)));
    had_solution(node, request, &GraphPattern::Graph { name, inner }, changes, seen).await
}

/// Whether a named graph that had triples has none now, after all were cleared. If spooled changes hide that, it may.
pub(super) async fn loses_named_graph(
    node: &Arc<Node>,
    request: &UpdateRequest,
    changes: &mut Changes,
    seen: &mut Seen,
) -> Result<bool> {
    let refilled = FxHashSet::from_iter(changes.inserts.iter().map(|quad| quad.graph));
    let (name, inner) = (Variable::new_unchecked("g"), Box::new(any_triple_of(&GraphName::DefaultGraph)));
    let pattern = GraphPattern::Graph { name: name.clone().into(), inner };
    let view = read_unchanged(node, request, &pattern, changes, seen).await?;
    let solutions = view.select(&pattern, &[name], true, Some(refilled.len() + 1)).await?;
    let names = solutions.batches().iter().flat_map(|batch| (0..batch.rows).flat_map(|row| batch.row(row)));
    Ok(names.flatten().any(|name| !refilled.contains(&changes.terms.id(name))))
}

/// Whether `graph` has triples without the `changes`. One that the client cannot read is guarded as if it had.
pub(super) async fn may_have_had_triples(
    node: &Arc<Node>,
    request: &UpdateRequest,
    graph: &GraphName,
    changes: &mut Changes,
    seen: &mut Seen,
) -> Result<bool> {
    Ok(!request.rights.read.allows(graph_name(graph))
        || had_solution(node, request, &any_triple_of(graph), changes, seen).await?)
}

/// Whether `pattern` matches without the `changes`. It counts as read.
async fn had_solution(
    node: &Arc<Node>,
    request: &UpdateRequest,
    pattern: &GraphPattern,
    changes: &mut Changes,
    seen: &mut Seen,
) -> Result<bool> {
    let view = read_unchanged(node, request, pattern, changes, seen).await?;
    Ok(view.select(pattern, &[], false, Some(1)).await?.rows() > 0)
}

/// As [`read`], without the `changes`.
async fn read_unchanged<'a>(
    node: &'a Arc<Node>,
    request: &'a UpdateRequest,
    pattern: &GraphPattern,
    changes: &mut Changes,
    seen: &mut Seen,
) -> Result<View<'a>> {
    let view = View::unchanged(node, request, node.permitted_snapshot(request.deadline).await?);
    seen.snapshot.get_or_insert(view.commit());
    seen.patterns.extend(reads::reads_of(pattern, None).iter().map(|read| changes.pattern(read)));
    Ok(view)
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
    changes: &mut Changes,
    work: impl FnOnce(&mut Changes) -> Result<()> + Send + 'static,
) -> Result<()> {
    let stand_in = Changes::new(Allowance::new(&node.env().memory, Pool::Client, 0), 0);
    let mut moved = std::mem::replace(changes, stand_in);
    let outcome;
    (outcome, *changes) = node.env().tasks.blocking(move || (work(&mut moved), moved)).await;
    outcome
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
