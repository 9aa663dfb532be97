//! No graph may lose a triple by being replaced from a source that is missing, directly or by way of staging graphs.
//!
//! A *staging graph* is one that the update creates, clears or removes. Any other outlasts the update, so that it is as
//! whole as it was if a source for it is missing, as an empty inbox is. Which is which, and whether a triple is lost, is
//! known only after the last operation. So the operations leave a trail, which is judged then.

use std::sync::Arc;

use hexad_model::{Error, Result};
use hexad_sparql::Transfer;
use rustc_hash::{FxHashMap, FxHashSet};
use spargebra::algebra::GraphTarget;
use spargebra::term::{GraphName, GroundQuadPattern, NamedNode, QuadPattern};

use super::attempt::{Seen, any_triple_of, has_solution, is_emptied, may_have_had_triples, read};
use super::changes::Changes;
use super::transfer::target_of;
use super::whole_graphs::{GraphCopy, WholeGraphs};
use super::{UpdateRequest, graph_name, reads, template, transfer};
use crate::Node;

/// What a graph was to be filled from.
pub(super) enum Source {
    Graph(GraphName),
    /// A graph that may rightly have no triple, and has none.
    Empty(GraphName),
    /// A graph from which triples are selected or computed. Only a failed `LOAD` is followed through that.
    Selected(GraphName),
    Missing(Missing),
}

pub(super) enum Missing {
    Graph(GraphName),
    /// It is never merely empty, so it is followed through lasting graphs too.
    Document(NamedNode),
}

/// What the operations so far have done to whole graphs.
#[derive(Default)]
pub(super) struct Trail {
    /// From the first one with a missing source on.
    steps: Vec<Step>,
    cleared: FxHashSet<GraphTarget>,
    /// What the templates of `DELETE` name.
    reduced: FxHashSet<GraphTarget>,
    /// What the templates of `INSERT` name, until it is cleared. Such a name is not mistyped.
    filled: FxHashSet<GraphTarget>,
    /// The graphs that had lost all their triples when they were filled. A large copy hides that afterwards.
    emptied: FxHashSet<GraphName>,
}

/// One operation, which reads its sources, then clears, and then fills.
struct Step {
    cleared: Vec<GraphTarget>,
    filled: Vec<(Source, GraphName)>,
}

/// Why a graph is incomplete.
#[derive(Clone, Copy)]
struct Lack<'a> {
    missing: &'a Missing,
    is_passed_on: bool,
}

impl Trail {
    pub fn note(&mut self, cleared: Vec<GraphTarget>, filled: Vec<(Source, GraphName)>) {
        self.cleared.extend(cleared.iter().cloned());
        for target in &cleared {
            match target {
                GraphTarget::AllGraphs => self.filled.clear(),
                GraphTarget::NamedGraphs => self.filled.retain(|it| *it == GraphTarget::DefaultGraph),
                GraphTarget::DefaultGraph | GraphTarget::NamedNode(_) => _ = self.filled.remove(target),
            }
        }
        if self.has_missing_source() || filled.iter().any(|(source, _)| matches!(source, Source::Missing(_)))
        {
            self.steps.push(Step { cleared, filled });
        }
    }

    pub fn has_missing_source(&self) -> bool {
        !self.steps.is_empty()
    }

    fn source_without_triples(&self, graph: GraphName) -> Source {
        match self.filled.contains(&graph.clone().into()) {
            true => Source::Empty(graph),
            false => Source::Missing(Missing::Graph(graph)),
        }
    }
}

/// Adds the `DELETE … INSERT … WHERE` at `index` to the trail, before it runs.
pub(super) async fn follow(
    node: &Arc<Node>,
    request: &UpdateRequest,
    index: usize,
    whole: &WholeGraphs<'_>,
    (delete, insert): (&[GroundQuadPattern], &[QuadPattern]),
    changes: &mut Changes,
    seen: &mut Seen,
) -> Result<()> {
    let (cleared, mut filled) = (whole.cleared_by(delete), Vec::new());
    for GraphCopy { from, to, is_excluded, may_be_empty } in whole.copied_by(insert) {
        // The default graph is drained into one that has had another source.
        let is_inbox = from == GraphName::DefaultGraph
            && cleared.contains(&GraphTarget::DefaultGraph)
            && seen.trail.filled.contains(&to.clone().into());
        let source = if transfer::is_step(&request.update.operations, index)
            || !is_excluded && has_solution(node, request, &any_triple_of(&from), changes, seen).await?
        {
            Source::Graph(from)
        } else if may_be_empty || is_inbox {
            Source::Empty(from)
        } else if is_excluded {
            Source::Missing(Missing::Graph(from))
        } else {
            seen.trail.source_without_triples(from)
        };
        filled.push((source, to));
    }
    if seen.trail.has_missing_source() {
        filled.extend(whole.selected_by(insert).into_iter().map(|(from, to)| (Source::Selected(from), to)));
        let destinations = FxHashSet::from_iter(filled.iter().map(|(_, to)| to));
        for to in destinations {
            let may_be_emptied = match can_examine(request, to, changes) {
                true => is_emptied(node, request, to, changes, seen).await?,
                false => any_covers(&seen.trail.reduced, to),
            };
            seen.trail.emptied.extend(may_be_emptied.then(|| to.clone()));
        }
    }
    // A graph that is rewritten in place is replaced, but lacks what it lacked before.
    let targets = FxHashSet::from_iter(insert.iter().map(|quad| target_of(&quad.graph_name)));
    let (rewritten, cleared): (Vec<_>, Vec<_>) = cleared.into_iter().partition(|it| match it {
        GraphTarget::DefaultGraph => targets.contains(it),
        GraphTarget::NamedNode(iri) => any_covers(&targets, &iri.clone().into()),
        GraphTarget::NamedGraphs | GraphTarget::AllGraphs => !targets.is_empty(),
    });
    seen.trail.note(cleared, filled);
    seen.trail.cleared.extend(rewritten);
    seen.trail.reduced.extend(delete.iter().map(|quad| target_of(&quad.graph_name)));
    seen.trail.filled.extend(targets);
    Ok(())
}

/// Adds a transfer to the trail that is skipped, since `from` has no triple.
pub(super) async fn follow_skipped(
    node: &Arc<Node>,
    request: &UpdateRequest,
    kind: Transfer,
    from: &GraphName,
    to: &GraphName,
    changes: &mut Changes,
    seen: &mut Seen,
) -> Result<()> {
    // An `ADD` was to bring a part. The others were to override what is there, which stays whole.
    let stays_whole = kind != Transfer::Add
        && (!can_examine(request, to, changes)
            || has_solution(node, request, &any_triple_of(to), changes, seen).await?);
    let filled = (!stays_whole).then(|| (seen.trail.source_without_triples(from.clone()), to.clone()));
    let moved = (kind == Transfer::Move).then(|| from.clone().into());
    seen.trail.note(Vec::from_iter(moved), Vec::from_iter(filled));
    Ok(())
}

/// Uses the trail up, and fails if a missing source would cost a graph a triple. Each step takes a few queries at most.
pub(super) async fn refuse_loss(
    node: &Arc<Node>,
    request: &UpdateRequest,
    changes: &mut Changes,
    seen: &mut Seen,
) -> Result<()> {
    let steps = std::mem::take(&mut seen.trail.steps);
    let mut lacks = FxHashMap::<&GraphName, Lack<'_>>::default();
    for Step { cleared, filled } in &steps {
        let mut arriving = Vec::new();
        for (source, to) in filled {
            match source {
                Source::Missing(missing) => arriving.push((to, Lack { missing, is_passed_on: false })),
                Source::Graph(from) | Source::Empty(from) => {
                    if let Some(&Lack { missing, is_passed_on: _ }) = lacks.get(from)
                        && (matches!(missing, Missing::Document(_))
                            || is_staging(node, request, from, changes, seen).await?)
                    {
                        arriving
                            .push((to, Lack { missing, is_passed_on: matches!(source, Source::Graph(_)) }));
                    }
                }
                Source::Selected(from) => {
                    if let Some(&Lack { missing: missing @ Missing::Document(_), is_passed_on: _ }) =
                        lacks.get(from)
                        && is_staging(node, request, from, changes, seen).await?
                    {
                        arriving.push((to, Lack { missing, is_passed_on: true }));
                    }
                }
            }
        }
        for target in cleared {
            lacks.retain(|graph, _| !covers(target, graph));
        }
        for (to, lack) in arriving {
            let known = lacks.entry(to).or_insert(lack);
            known.is_passed_on |= lack.is_passed_on;
            if let Missing::Document(_) = lack.missing {
                known.missing = lack.missing;
            }
        }
        tokio::task::consume_budget().await;
    }
    for (graph, Lack { missing, is_passed_on }) in lacks {
        // A queue whose items all happen to be deleted is not replaced by its empty inbox.
        let is_replaced = is_cleared(request, graph, changes, seen)
            || is_passed_on
                && (seen.trail.emptied.contains(graph)
                    || can_examine(request, graph, changes)
                        && is_emptied(node, request, graph, changes, seen).await?);
        if is_replaced && may_lose_triple(node, request, graph, changes, seen).await? {
            let (source, advice) = match missing {
                Missing::Graph(source) => {
                    (format!("the graph {source}, which has no triple"), "correct its name")
                }
                Missing::Document(source) => {
                    (format!("{source}, which cannot be loaded"), "leave out SILENT to see why")
                }
            };
            return Err(Error::Invalid(format!(
                "this update has emptied the graph {graph} to fill it from {source}; {advice}, or leave that source \
                 out to go on without it"
            )));
        }
    }
    Ok(())
}

/// Whether `graph`, which has been emptied, lacks any triple that it had. If that cannot be seen, it may.
pub(super) async fn may_lose_triple(
    node: &Arc<Node>,
    request: &UpdateRequest,
    graph: &GraphName,
    changes: &mut Changes,
    seen: &mut Seen,
) -> Result<bool> {
    let had_triples = may_have_had_triples(node, request, graph, changes, seen).await?;
    if !had_triples || !can_examine(request, graph, changes) {
        return Ok(had_triples);
    }
    // It has lost one if it would be larger without the removals. All that it has now are among the inserts.
    let (pattern, limit) = (any_triple_of(graph), Some(changes.inserts.len() + 1));
    let view = read(node, request, &pattern, changes, seen).await?;
    let size = view.probing().select(&pattern, &[], false, limit).await?.rows();
    drop(view);
    let removals = (std::mem::take(&mut changes.clears), std::mem::take(&mut changes.deletes));
    let view = read(node, request, &pattern, changes, seen).await;
    (changes.clears, changes.deletes) = removals;
    Ok(view?.probing().select(&pattern, &[], false, Some(size + 1)).await?.rows() > size)
}

async fn is_staging(
    node: &Arc<Node>,
    request: &UpdateRequest,
    graph: &GraphName,
    changes: &mut Changes,
    seen: &mut Seen,
) -> Result<bool> {
    Ok(is_cleared(request, graph, changes, seen)
        || !may_have_had_triples(node, request, graph, changes, seen).await?)
}

/// Whether an operation has removed all of `graph`, whatever it held.
fn is_cleared(request: &UpdateRequest, graph: &GraphName, changes: &mut Changes, seen: &Seen) -> bool {
    // Patterns do not reach a graph that the client cannot read.
    template::is_cleared(changes, graph)
        || request.rights.read.allows(graph_name(graph)) && any_covers(&seen.trail.cleared, graph)
}

fn can_examine(request: &UpdateRequest, graph: &GraphName, changes: &mut Changes) -> bool {
    let reads = reads::reads_of(&any_triple_of(graph), None);
    let patterns = Vec::from_iter(reads.iter().map(|read| changes.pattern(read)));
    request.rights.read.allows(graph_name(graph)) && changes.spooled.check_unseen(&patterns, true).is_ok()
}

fn any_covers(targets: &FxHashSet<GraphTarget>, graph: &GraphName) -> bool {
    let candidates = [GraphTarget::AllGraphs, GraphTarget::NamedGraphs, graph.clone().into()];
    candidates.iter().any(|target| covers(target, graph) && targets.contains(target))
}

fn covers(target: &GraphTarget, graph: &GraphName) -> bool {
    match target {
        GraphTarget::AllGraphs => true,
        GraphTarget::NamedGraphs => *graph != GraphName::DefaultGraph,
        GraphTarget::DefaultGraph => *graph == GraphName::DefaultGraph,
        GraphTarget::NamedNode(iri) => matches!(graph, GraphName::NamedNode(name) if name == iri),
    }
}
