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
use spargebra::term::{GraphName, GroundQuad, NamedNode};

use super::attempt::{
    Seen, any_triple_of, has_solution, is_emptied, loses_named_graph, may_have_had_triples, read,
};
use super::changes::Changes;
use super::transfer::target_of;
use super::whole_graphs::{GraphCopy, Modify, WholeGraphs};
use super::wholes::FOLLOWED_MAX;
use super::{UpdateRequest, flows, graph_name, reads, template, transfer};
use crate::Node;

/// What the operations so far have done to whole graphs.
#[derive(Default)]
pub(super) struct Trail {
    /// From the first one with a missing source on.
    steps: Vec<Step>,
    cleared: FxHashSet<GraphTarget>,
    /// What a `DELETE` names.
    reduced: FxHashSet<GraphTarget>,
    /// The second graph has lost whatever the first does not have.
    trimmed: FxHashSet<(GraphName, GraphTarget)>,
    /// What an `INSERT` was to fill from elsewhere, until it is cleared. Such a name is not mistyped.
    expected: FxHashSet<GraphTarget>,
    /// The graphs that have drawn on another, until they are cleared.
    supplied: FxHashSet<GraphTarget>,
    /// The graphs that had lost all their triples when they were filled. A large copy hides that afterwards.
    emptied: FxHashSet<GraphName>,
    /// Those that were checked for that, and that no `DELETE` has named since.
    checked: FxHashSet<GraphName>,
    /// The destinations of the failed `LOAD`s that followed a clear of all graphs, or all named ones.
    failed_after_clear: FxHashMap<GraphName, NamedNode>,
    /// Whether a graph is a staging graph, once that has been asked after the last operation.
    staging: FxHashMap<GraphName, bool>,
}

/// One operation, which reads its sources, then clears, and then fills.
#[derive(Default)]
struct Step {
    cleared: Vec<GraphTarget>,
    fills: Vec<(Source, GraphName)>,
    /// All that it reads, and all that it may insert into.
    consulted: (FxHashSet<GraphTarget>, FxHashSet<GraphTarget>),
    /// The graphs whose triples keep it from deleting, and all that it may delete from.
    spared: (FxHashSet<GraphTarget>, FxHashSet<GraphTarget>),
}

/// What the steps have left.
#[derive(Default)]
struct Lacks<'a> {
    /// The graphs that are incomplete, and why.
    incomplete: FxHashMap<&'a GraphName, (Missing<'a>, Replaces)>,
    /// Those whose new triples may depend on a failed `LOAD`, in whatever way. None may be cleared and stay empty.
    doubtful: FxHashMap<GraphName, &'a NamedNode>,
    /// Those from which a `DELETE` was to spare what a failed `LOAD` would have brought. None may lose a triple.
    unspared: FxHashMap<GraphName, &'a NamedNode>,
}

/// What a graph was to be filled from.
enum Source {
    FailedLoad(NamedNode),
    Copy(GraphName, Content),
    /// A copy of what the destination lacks, which was put in another graph. It counts only beside a trim.
    Additions(GraphName, Content),
    /// Triples are selected or computed. Only a failed `LOAD` is followed through that.
    Selection(GraphName),
}

#[derive(Clone, Copy, PartialEq)]
enum Content {
    Triples,
    RightlyEmpty,
    Missing,
}

#[derive(Clone, Copy)]
enum Missing<'a> {
    Graph(&'a GraphName),
    /// It is never merely empty, so it is followed through lasting graphs too.
    Document(&'a NamedNode),
}

/// Whether an incomplete source has taken the place of a graph's own triples.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Replaces {
    IfCleared,
    IfEmptied,
    Yes,
}

impl Trail {
    pub fn note_clear(&mut self, target: &GraphTarget) {
        self.note(Step { cleared: vec![target.clone()], ..Step::default() });
    }

    pub fn note_deletes(&mut self, data: &[GroundQuad]) {
        let graphs = FxHashSet::from_iter(data.iter().map(|quad| &quad.graph_name));
        graphs.into_iter().for_each(|graph| self.note_reduced(graph.clone().into()));
    }

    fn note_reduced(&mut self, target: GraphTarget) {
        match name_of(&target) {
            Some(graph) => _ = self.checked.remove(&graph),
            None => self.checked.retain(|graph| !covers(&target, graph)),
        }
        self.reduced.insert(target);
    }

    /// The `destination` has not been emptied, or the update would have failed already.
    pub fn note_failed_load(&mut self, document: &NamedNode, destination: &GraphName) {
        let fill = (Source::FailedLoad(document.clone()), destination.clone());
        if [GraphTarget::AllGraphs, GraphTarget::NamedGraphs].iter().any(|it| self.cleared.contains(it)) {
            self.failed_after_clear.insert(destination.clone(), document.clone());
        }
        self.note(Step { fills: vec![fill], ..Step::default() });
    }

    pub fn has_missing_source(&self) -> bool {
        !self.steps.is_empty()
    }

    fn note(&mut self, step: Step) {
        self.cleared.extend(step.cleared.iter().cloned());
        for target in &step.cleared {
            for graphs in [&mut self.expected, &mut self.supplied] {
                match target {
                    GraphTarget::AllGraphs => graphs.clear(),
                    GraphTarget::NamedGraphs => graphs.retain(|it| *it == GraphTarget::DefaultGraph),
                    GraphTarget::DefaultGraph | GraphTarget::NamedNode(_) => _ = graphs.remove(target),
                }
            }
        }
        let is_missing = |source: &Source| match source {
            Source::FailedLoad(_) => true,
            Source::Copy(_, content) | Source::Additions(_, content) => *content == Content::Missing,
            Source::Selection(_) => false,
        };
        if self.has_missing_source() || step.fills.iter().any(|(source, ..)| is_missing(source)) {
            self.steps.push(step);
        }
    }

    fn content_without_triples(&self, graph: &GraphName) -> Content {
        match self.expected.contains(&graph.clone().into()) {
            true => Content::RightlyEmpty,
            false => Content::Missing,
        }
    }
}

/// Adds the `DELETE … INSERT … WHERE` at `index` to the trail, before it runs.
pub(super) async fn follow(
    node: &Arc<Node>,
    request: &UpdateRequest,
    index: usize,
    modify: Modify<'_>,
    changes: &mut Changes,
    seen: &mut Seen,
) -> Result<()> {
    let Modify { delete, insert, using, clause, .. } = modify;
    let whole = WholeGraphs::read_by(modify, node, request, changes, seen).await?;
    let copies = whole.copied_by(insert);
    if request.update.operations.len() == 1 && copies.is_empty() {
        return Ok(());
    }
    let (clears, mut fills) = (whole.cleared_by(delete), Vec::new());
    let cleared = Vec::from_iter(clears.iter().map(|(target, _)| target.clone()));
    for GraphCopy { from, to, is_excluded, may_be_empty, is_set_aside } in copies {
        // The default graph is drained into one that has had another source.
        let is_inbox = from == GraphName::DefaultGraph
            && cleared.contains(&GraphTarget::DefaultGraph)
            && seen.trail.supplied.contains(&to.clone().into());
        let content = if transfer::is_step(&request.update.operations, index)
            || !is_excluded && may_have_triples(node, request, &from, changes, seen).await?
        {
            Content::Triples
        } else if may_be_empty || is_inbox {
            Content::RightlyEmpty
        } else if is_excluded {
            Content::Missing
        } else {
            seen.trail.content_without_triples(&from)
        };
        fills.push((if is_set_aside { Source::Additions } else { Source::Copy }(from, content), to));
    }
    let targets = FxHashSet::from_iter(insert.iter().map(|quad| target_of(&quad.graph_name)));
    let needed = flows::needed_by(clause, using);
    if seen.trail.has_missing_source() {
        // A graph that gives no term can still decide whether there is any solution.
        let selections = needed.iter().filter_map(name_of).take(FOLLOWED_MAX).flat_map(|from| {
            targets.iter().filter_map(name_of).map(move |to| (Source::Selection(from.clone()), to))
        });
        fills.extend(selections.take(FOLLOWED_MAX));
        let destinations = FxHashSet::from_iter(fills.iter().map(|(_, to)| to));
        for to in destinations {
            let may_be_emptied = match can_examine(request, to, changes) {
                true => is_emptied(node, request, to, changes, seen).await?,
                false => any_covers(&seen.trail.reduced, to),
            };
            seen.trail.emptied.extend(may_be_emptied.then(|| to.clone()));
            seen.trail.checked.insert(to.clone());
        }
    }
    let consulted = flows::consulted_by(clause, using);
    let reduced = FxHashSet::from_iter(delete.iter().map(|quad| target_of(&quad.graph_name)));
    seen.trail.cleared.extend(cleared.iter().cloned());
    reduced.iter().for_each(|target| seen.trail.note_reduced(target.clone()));
    seen.trail.trimmed.extend(whole.trimmed_by(delete));

    // A graph still lacks what it lacked if it may get some of its triples back, or if that lack may be why it is cleared.
    let is_final =
        |it: &GraphTarget| name_of(it).map_or(targets.is_empty(), |graph| !any_covers(&targets, &graph));
    let cleared = clears.into_iter().filter(|(it, is_certain)| *is_certain && is_final(it));
    let cleared = cleared.map(|(target, _)| target).collect();
    let (spared, consulted) = ((consulted.excluding, reduced), (consulted.graphs, targets.clone()));
    seen.trail.note(Step { cleared, fills, consulted, spared });
    seen.trail.supplied.extend(flows::supplied_by(insert, clause, using));
    seen.trail.expected.extend(targets.difference(&needed).cloned());
    Ok(())
}

/// Adds a transfer to the trail that is skipped, since `from` has no triple. `to` has not been emptied.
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
    let source = Source::Copy(from.clone(), seen.trail.content_without_triples(from));
    let fills = Vec::from_iter((!stays_whole).then(|| (source, to.clone())));
    let cleared = Vec::from_iter((kind == Transfer::Move).then(|| from.clone().into()));
    let filled = fills.iter().map(|(_, to)| to.clone().into()).collect();
    let consulted = (FxHashSet::from_iter([from.clone().into()]), filled);
    seen.trail.note(Step { cleared, fills, consulted, ..Step::default() });
    Ok(())
}

async fn lacks_after<'a>(
    steps: &'a [Step],
    node: &Arc<Node>,
    request: &UpdateRequest,
    changes: &mut Changes,
    seen: &mut Seen,
) -> Result<Lacks<'a>> {
    let Lacks { incomplete: mut lacks, mut doubtful, mut unspared } = Lacks::<'a>::default();
    for Step { cleared, fills, consulted, spared } in steps {
        let failed = || {
            lacks.iter().filter_map(|(&graph, (missing, _))| match *missing {
                Missing::Document(document) => Some((graph, document)),
                Missing::Graph(_) => None,
            })
        };
        let read = failed().chain(doubtful.iter().map(|(graph, &document)| (graph, document)));
        let read = Vec::from_iter(read.filter(|(graph, _)| any_covers(&consulted.0, graph)));
        let doubt = first_staged(&read, node, request, changes, seen).await?;
        // A graph that is tidied by its own triples is judged as a whole.
        let spares = |graph: GraphTarget| spared.0.contains(&graph) && !spared.1.contains(&graph);
        let excluding = Vec::from_iter(failed().filter(|&(graph, _)| spares(graph.clone().into())));
        let unread = first_staged(&excluding, node, request, changes, seen).await?;

        let mut arriving = Vec::new();
        for (source, to) in fills {
            let (from, content, is_copy) = match source {
                Source::FailedLoad(document) => {
                    arriving.push((to, Missing::Document(document), Replaces::IfCleared));
                    continue;
                }
                Source::Additions(from, _)
                    if !seen.trail.trimmed.contains(&(from.clone(), to.clone().into())) =>
                {
                    continue;
                }
                Source::Copy(from, content) | Source::Additions(from, content) => (from, *content, true),
                Source::Selection(from) => (from, Content::Triples, false),
            };
            let inherited = match (lacks.get(from).map(|&(missing, _)| missing), is_copy) {
                (None, _) | (Some(Missing::Graph(_)), false) => None,
                (missing @ Some(Missing::Document(_)), true) => missing,
                (Some(missing), _) => {
                    is_staging(node, request, from, changes, seen).await?.then_some(missing)
                }
            };
            let own = (content == Content::Missing).then_some(Missing::Graph(from));
            let Some(missing) = inherited.or(own) else { continue };
            let replaces = match content {
                _ if seen.trail.trimmed.contains(&(from.clone(), to.clone().into())) => Replaces::Yes,
                Content::Triples => Replaces::IfEmptied,
                _ if matches!(missing, Missing::Document(_)) && seen.trail.emptied.contains(to) => {
                    Replaces::Yes
                }
                // A queue whose items all happen to be deleted is not replaced by its empty inbox.
                Content::RightlyEmpty | Content::Missing => Replaces::IfCleared,
            };
            arriving.push((to, missing, replaces));
        }
        for target in cleared {
            lacks.retain(|graph, _| !covers(target, graph));
            doubtful.retain(|graph, _| !covers(target, graph));
            unspared.retain(|graph, _| !covers(target, graph));
        }
        if let Some(document) = unread {
            let mut graphs = Vec::from_iter(spared.1.iter().filter_map(name_of));
            if spared.1.contains(&GraphTarget::NamedGraphs) {
                let reduced = changes.reduced_named_graphs().into_iter().map(GraphName::from);
                graphs.extend(reduced.filter(|it| !template::is_cleared(changes, it)).take(FOLLOWED_MAX));
            }
            unspared.extend(graphs.into_iter().map(|graph| (graph, document)));
        }
        if let Some(document) = doubt {
            doubtful.extend(consulted.1.iter().filter_map(name_of).map(|graph| (graph, document)));
        }
        for (to, missing, replaces) in arriving {
            let known = lacks.entry(to).or_insert((missing, replaces));
            let worse = if let Missing::Document(_) = missing { missing } else { known.0 };
            *known = (worse, known.1.max(replaces));
        }
        tokio::task::consume_budget().await;
    }
    Ok(Lacks { incomplete: lacks, doubtful, unspared })
}

/// The document that the first staging graph among these lacks.
async fn first_staged<'a>(
    graphs: &[(&GraphName, &'a NamedNode)],
    node: &Arc<Node>,
    request: &UpdateRequest,
    changes: &mut Changes,
    seen: &mut Seen,
) -> Result<Option<&'a NamedNode>> {
    for &(graph, document) in graphs.iter().take(FOLLOWED_MAX) {
        if is_staging(node, request, graph, changes, seen).await? {
            return Ok(Some(document));
        }
    }
    Ok(None)
}

/// Uses the trail up, and fails if a missing source would cost a graph a triple. Each step takes a few queries at most.
pub(super) async fn refuse_loss(
    node: &Arc<Node>,
    request: &UpdateRequest,
    changes: &mut Changes,
    seen: &mut Seen,
) -> Result<()> {
    let steps = std::mem::take(&mut seen.trail.steps);
    let Lacks { incomplete, doubtful, unspared } = lacks_after(&steps, node, request, changes, seen).await?;
    let mut failed = Vec::from_iter(std::mem::take(&mut seen.trail.failed_after_clear));
    for (graph, (missing, replaces)) in incomplete {
        let is_replaced = match replaces {
            _ if is_cleared(request, graph, changes, seen) => true,
            Replaces::IfCleared => false,
            Replaces::IfEmptied if seen.trail.emptied.contains(graph) => true,
            Replaces::IfEmptied if can_examine(request, graph, changes) => {
                is_emptied(node, request, graph, changes, seen).await?
            }
            // Deletes whose outcome cannot be seen may have taken all.
            Replaces::IfEmptied => {
                !seen.trail.checked.contains(graph) && any_covers(&seen.trail.reduced, graph)
            }
            Replaces::Yes => true,
        };
        if is_replaced && may_lose_triple(node, request, graph, changes, seen).await? {
            return Err(refusal(graph, missing));
        }
        if let Missing::Document(document) = missing {
            failed.push((graph.clone(), document.clone()));
        }
    }
    for (graph, document) in &doubtful {
        if is_cleared(request, graph, changes, seen)
            && !may_have_triples(node, request, graph, changes, seen).await?
            && may_have_had_triples(node, request, graph, changes, seen).await?
        {
            return Err(refusal(graph, Missing::Document(document)));
        }
    }
    for (graph, document) in &unspared {
        if may_lose_triple(node, request, graph, changes, seen).await? {
            return Err(Error::Invalid(format!(
                "this update has emptied the graph {graph} of what {document} does not have, which cannot be loaded; \
                 leave out SILENT to see why, or leave out the LOAD to go on without it"
            )));
        }
    }
    for (graph, document) in &failed {
        if loses_graph_cleared_with(node, request, graph, changes, seen).await? {
            return Err(Error::Invalid(format!(
                "this update has emptied other graphs along with {graph}, and {document} cannot be loaded in their \
                 place; leave out SILENT to see why, or leave out the LOAD to go on without it"
            )));
        }
    }
    Ok(())
}

fn refusal(graph: &GraphName, missing: Missing<'_>) -> Error {
    let (source, advice) = match missing {
        Missing::Graph(source) => (format!("the graph {source}, which has no triple"), "correct its name"),
        Missing::Document(source) => {
            (format!("{source}, which cannot be loaded"), "leave out SILENT to see why")
        }
    };
    Error::Invalid(format!(
        "this update has emptied the graph {graph} to fill it from {source}; {advice}, or leave that source out to go on \
         without it"
    ))
}

/// Whether `graph` was cleared as one of all graphs, or all named ones, and another of those has gone for good.
async fn loses_graph_cleared_with(
    node: &Arc<Node>,
    request: &UpdateRequest,
    graph: &GraphName,
    changes: &mut Changes,
    seen: &mut Seen,
) -> Result<bool> {
    let [all, named] = [GraphTarget::AllGraphs, GraphTarget::NamedGraphs]
        .map(|target| covers(&target, graph) && seen.trail.cleared.contains(&target));
    let default = &GraphName::DefaultGraph;
    Ok((all || named) && loses_named_graph(node, request, changes, seen).await?
        || all
            && request.rights.read.allows_default()
            && may_have_had_triples(node, request, default, changes, seen).await?
            && !may_have_triples(node, request, default, changes, seen).await?)
}

/// Whether the client would find a triple in `graph` now. If spooled changes hide that, it may.
async fn may_have_triples(
    node: &Arc<Node>,
    request: &UpdateRequest,
    graph: &GraphName,
    changes: &mut Changes,
    seen: &mut Seen,
) -> Result<bool> {
    match can_examine(request, graph, changes) {
        true => has_solution(node, request, &any_triple_of(graph), changes, seen).await,
        false => Ok(request.rights.read.allows(graph_name(graph))),
    }
}

/// Whether `graph` lacks any triple that it had. If that cannot be seen, it may.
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
    // It has lost one if it would be larger without the removals.
    let pattern = any_triple_of(graph);
    let view = read(node, request, &pattern, changes, seen).await?;
    let size = view.probing().select(&pattern, &[], false, None).await?.rows();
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
    if let Some(&known) = seen.trail.staging.get(graph) {
        return Ok(known);
    }
    let is_staging = is_cleared(request, graph, changes, seen)
        || !may_have_had_triples(node, request, graph, changes, seen).await?;
    seen.trail.staging.insert(graph.clone(), is_staging);
    Ok(is_staging)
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

fn name_of(target: &GraphTarget) -> Option<GraphName> {
    match target {
        GraphTarget::NamedNode(iri) => Some(iri.clone().into()),
        GraphTarget::DefaultGraph => Some(GraphName::DefaultGraph),
        GraphTarget::NamedGraphs | GraphTarget::AllGraphs => None,
    }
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
