//! Three rules that keep a mistyped name or a failed download from costing triples.
//!
//! 1. If a source was [missing](Sources::missing), the update removes no stored triple.
//! 2. After a [doubt](Sources::doubt), no graph that it wipes and refills ends up smaller.
//! 3. If it loads a document, no large graph [shrinks by much](refuse_cut_release), unless it ends up empty.
//!
//! They are judged once, on the net effect of all operations, so it does not matter how the update is spelt. Some sound
//! updates look just like accidents, and their clients must allow the loss. See journal/missing-sources.md.
//!
//! A graph that the client may not read is taken to hold whatever would be lost, so a refusal tells nothing about it.

use std::sync::Arc;

use futures::future::try_join_all;
use hexad_log::ReadPattern;
use hexad_model::{AnswerRows, Commit, Error, GraphTarget, Id, Inline, Quad, Result, TermRef};
use rustc_hash::{FxHashMap, FxHashSet};
use spargebra::algebra::{self, GraphPattern};
use spargebra::term::{GraphName, GroundTerm, Variable};

use super::attempt::{any_triple_of, triple_variables};
use super::changes::Changes;
use super::sources::{Sources, has_no_triple, in_words};
use super::view::{RowCount, View};
use super::{UpdateRequest, graph_name};
use crate::load::KEPT_PERCENT_MIN;
use crate::write::{GraphTally, Placeholders};
use crate::{AnswerSink, Node, StagedWrite};

const PROBES_AT_ONCE: usize = 4;
/// How many deleted triples one probe looks for.
const LOOKED_UP_MAX: usize = 1000;
/// A smaller graph is a record that people edit, and may shrink as they like.
const RELEASE_TRIPLES_MIN: u64 = 1000;

/// What the verdict rests on, beyond the operations' own reads: some graphs, as they were at this snapshot.
pub(super) type Checked = Option<(Commit, Vec<ReadPattern>)>;

/// Fails if the update breaks a rule. If it is large, its deletes and inserts are `staged`, and not among the `changes`.
pub(super) async fn judge(
    node: &Arc<Node>,
    request: &UpdateRequest,
    sources: &Sources,
    changes: &mut Changes,
    staged: Option<&StagedWrite>,
) -> Result<Checked> {
    let removes_any = !changes.clears.is_empty()
        || !changes.deletes.is_empty()
        || staged.is_some_and(|it| it.counts.deletes > 0);
    let doubt = sources.doubt.as_ref().filter(|_| sources.filled().next().is_some());
    if !removes_any || sources.missing.is_none() && sources.unchecked.is_empty() && doubt.is_none() {
        return Ok(None);
    }
    let view = View::unchanged(node, request, node.permitted_snapshot(request.deadline).await?).probing();
    let missing = match &sources.missing {
        Some(missing) => Some(missing.clone()),
        None => first_empty(&view, &sources.unchecked).await?.map(has_no_triple),
    };
    let is_unfed = missing.is_none() && sources.unfed.is_some();
    let missing = missing.or_else(|| sources.unfed.clone());
    let Some(reason) = missing.as_ref().or(doubt) else { return Ok(None) };

    let mut effects = match staged {
        Some(staged) => Effects::of_staged(node, staged, view.commit()).await?,
        None => Some(Effects::in_memory(changes)),
    };
    let Some(effects) = &mut effects else {
        return Err(refusal("graphs that are too many to check", reason));
    };
    let must_list = missing.is_some() || fills_any_graph(sources);
    effects.add_clears(changes, sources, must_list.then_some(&view)).await?;

    let judge = Judge { view: &view, request, sources, changes, is_large: staged.is_some() };
    let mut judged = Vec::from_iter(effects.iter().filter(|(name, effect)| match missing {
        Some(_) => (effect.is_cleared || effect.tally.removes > 0) && (!is_unfed || judge.is_refilled(*name)),
        None => judge.may_shrink(*name, effect),
    }));
    // Which graph a refusal names must not depend on ids, which hidden graphs affect. Nor, then, on a part of a listing.
    judged.sort_by_cached_key(|(name, _)| graph_of(*name).as_ref().map(in_words));
    let is_wide = |target: &GraphTarget| must_list && !matches!(target, GraphTarget::One(_));
    let may_name = request.rights.read.is_all() || !changes.clears.iter().any(is_wide);
    for some in judged.chunks(PROBES_AT_ONCE) {
        let verdicts = some.iter().map(|&(name, effect)| judge.breaks_rule(name, effect, missing.is_some()));
        if let Some(position) = try_join_all(verdicts).await?.into_iter().position(|it| it) {
            let name = some[position].0;
            let graph = graph_of(name).as_ref().map_or_else(|| "a graph without an IRI".into(), in_words);
            return Err(refusal(if may_name { &graph } else { "some graph" }, reason));
        }
    }

    // Under the second rule, deletes take only the triples that they list, so other writes to their graphs need not conflict.
    let mut checked = Vec::from_iter(changes.clears.iter().copied().filter(is_wide));
    for (name, _) in judged.into_iter().filter(|(_, effect)| effect.is_cleared || missing.is_some()) {
        checked.push(GraphTarget::One(name.map_or(Id::DEFAULT_GRAPH, |name| changes.terms.id(name))));
    }
    changes.note_reads(checked.len())?;
    Ok((!checked.is_empty())
        .then(|| (view.commit(), checked.into_iter().map(ReadPattern::of_graph).collect())))
}

/// Fails if the update breaks the third rule. A document that ends between two statements looks whole, and only its size gives
/// it away. The count is no read of the commit, so that the writers of one graph do not conflict.
pub(super) async fn refuse_cut_release(
    node: &Arc<Node>,
    request: &UpdateRequest,
    sources: &Sources,
    changes: &Changes,
    staged: Option<&StagedWrite>,
) -> Result<()> {
    let view = View::unchanged(node, request, node.permitted_snapshot(request.deadline).await?).probing();
    let effects = match staged {
        Some(staged) => Effects::of_staged(node, staged, view.commit()).await?,
        None => Some(Effects::in_memory(changes)),
    };
    let Some(mut effects) = effects else { return Ok(()) };
    effects.add_clears(changes, sources, None).await?;
    let judge = Judge { view: &view, request, sources, changes, is_large: staged.is_some() };
    let mut judged = Vec::from_iter(effects.iter().filter_map(|(name, effect)| {
        let graph = graph_of(name).filter(|it| view.may_read(it))?;
        let may_be_cut = match effect.is_cleared {
            true => effect.tally.inserts > 0,
            false => enough_to_spare(effect.tally.removes) > RELEASE_TRIPLES_MIN,
        };
        may_be_cut.then_some((graph, name, effect))
    }));
    judged.sort_by_cached_key(|(graph, ..)| in_words(graph));
    for some in judged.chunks(PROBES_AT_ONCE) {
        let verdicts = some.iter().map(|(graph, name, effect)| judge.is_cut(graph, *name, effect));
        if let Some(position) = try_join_all(verdicts).await?.into_iter().position(|it| it) {
            return Err(Error::Invalid(format!(
                "this would leave {} with under {KEPT_PERCENT_MIN}% of the triples that it has. The document may be \
                 cut short. Nothing was changed. If the graph is meant to shrink, send the request with \
                 allow-loss=true (hexad update --allow-loss)",
                in_words(&some[position].0)
            )));
        }
    }
    Ok(())
}

/// The least size of a graph that can lose so many `triples` without breaking the third rule.
fn enough_to_spare(triples: u64) -> u64 {
    (triples * 100).div_ceil(100 - KEPT_PERCENT_MIN)
}

/// Whether a template inserts into `GRAPH ?g`.
fn fills_any_graph(sources: &Sources) -> bool {
    sources.filled().any(|it| *it == algebra::GraphTarget::NamedGraphs)
}

fn refusal(graph: &str, reason: &str) -> Error {
    Error::Invalid(format!(
        "this update would remove triples from {graph}, although {reason}. Nothing was changed. Correct the source, \
         or if this is meant, send the update with allow-loss=true (hexad update --allow-loss)"
    ))
}

async fn first_empty<'a>(view: &View<'_>, graphs: &'a FxHashSet<GraphName>) -> Result<Option<&'a GraphName>> {
    for some in Vec::from_iter(graphs).chunks(PROBES_AT_ONCE) {
        let counts = try_join_all(some.iter().map(|graph| count(view, any_triple_of(graph), 1))).await?;
        if let Some(position) = counts.iter().position(|&count| count == 0) {
            return Ok(Some(some[position]));
        }
    }
    Ok(None)
}

async fn count(view: &View<'_>, pattern: GraphPattern, limit: u64) -> Result<u64> {
    let answer = view.select_into(&pattern, &[], false, Some(limit as usize), || Ok(RowCount(0))).await?;
    Ok(answer.sink.0 as u64)
}

/// The name of a graph, unless it is the default graph.
type Name<'a> = Option<TermRef<'a>>;

/// What an update does to one graph.
#[derive(Default)]
struct Effect {
    is_cleared: bool,
    tally: GraphTally,
    /// The quads that it removes, if they are in memory.
    removed: Vec<Quad>,
}

#[derive(Default)]
struct Effects {
    names: Placeholders,
    /// By the placeholders of those names.
    of_graph: FxHashMap<Id, Effect>,
}

impl Effects {
    fn in_memory(changes: &Changes) -> Self {
        let mut of_graph = FxHashMap::<Id, Effect>::default();
        for quad in &changes.deletes {
            let effect = of_graph.entry(quad.graph).or_default();
            effect.tally.deletes += 1;
            if !changes.inserts.contains(quad) {
                effect.tally.removes += 1;
                effect.removed.push(*quad);
            }
        }
        changes.inserts.iter().for_each(|quad| of_graph.entry(quad.graph).or_default().tally.inserts += 1);
        let mut effects = Self::default();
        for (graph, effect) in of_graph {
            *effects.entry(name_of(graph, &changes.terms)) = effect;
        }
        effects
    }

    /// `None` if it changes too many graphs. Their names have ids at the commit `at`.
    async fn of_staged(node: &Node, staged: &StagedWrite, at: Commit) -> Result<Option<Self>> {
        let (Some(tallies), mut effects) = (&staged.tallies, Self::default()) else { return Ok(None) };
        effects.entry(None).tally = tallies.get(&Id::DEFAULT_GRAPH).copied().unwrap_or_default();
        for (&graph, &tally) in tallies.iter().filter(|(graph, _)| graph.is_temporary()) {
            effects.entry(Some(staged.absent_term(graph))).tally = tally;
        }
        let named = tallies.keys().copied().filter(|graph| graph.is_stored()).collect();
        let visit = |graph, name: TermRef<'_>| {
            effects.entry(Some(name)).tally = tallies[&graph];
            true
        };
        Ok(node.visit_terms(named, at, visit).await?.then_some(effects))
    }

    /// Of the graphs that a clear of all named ones empties, it adds those that were to be filled by name, and enough
    /// from the store's `listing` to show a loss.
    async fn add_clears(
        &mut self,
        changes: &Changes,
        sources: &Sources,
        listing: Option<&View<'_>>,
    ) -> Result<()> {
        let mut clears_named = false;
        for target in &changes.clears {
            match *target {
                GraphTarget::One(graph) => self.entry(name_of(graph, &changes.terms)).is_cleared = true,
                GraphTarget::Named => clears_named = true,
                GraphTarget::All => (clears_named, self.entry(None).is_cleared) = (true, true),
            }
        }
        if !clears_named {
            return Ok(());
        }
        for target in sources.filled() {
            if let algebra::GraphTarget::NamedNode(iri) = target {
                let graph = self.names.id_of_parts(oxrdf::TermRef::from(iri).into());
                self.of_graph.entry(graph).or_default();
            }
        }
        if let Some(view) = listing {
            // Any graph that gets no insert, and was not cleared again by its name, breaks the rule.
            let limit = self.of_graph.len() + sources.clear_count() + 1;
            let (name, inner) =
                (Variable::new_unchecked("g"), any_triple_of(&GraphName::DefaultGraph).into());
            let pattern = GraphPattern::Graph { name: name.clone().into(), inner };
            for batch in view.select(&pattern, &[name], true, Some(limit)).await?.batches() {
                (0..batch.rows).flat_map(|row| batch.row(row)).for_each(|name| _ = self.entry(name));
            }
        }
        let named = self.of_graph.iter_mut().filter(|(graph, _)| **graph != Id::DEFAULT_GRAPH);
        named.for_each(|(_, effect)| effect.is_cleared = true);
        Ok(())
    }

    fn entry(&mut self, name: Name<'_>) -> &mut Effect {
        self.of_graph.entry(name.map_or(Id::DEFAULT_GRAPH, |name| self.names.id(name))).or_default()
    }

    fn iter(&self) -> impl Iterator<Item = (Name<'_>, &Effect)> {
        self.of_graph.iter().map(|(&graph, effect)| (name_of(graph, &self.names), effect))
    }
}

fn name_of(graph: Id, terms: &Placeholders) -> Name<'_> {
    (graph != Id::DEFAULT_GRAPH).then(|| terms.terms().get(graph.counter() as usize))
}

/// `None` for a blank node, which no query can name.
fn graph_of(name: Name<'_>) -> Option<GraphName> {
    match name.map(ground) {
        None => Some(GraphName::DefaultGraph),
        Some(Some(GroundTerm::NamedNode(iri))) => Some(iri.into()),
        Some(_) => None,
    }
}

fn ground(term: TermRef<'_>) -> Option<GroundTerm> {
    term.to_rdf().into_owned().try_into().ok()
}

struct Judge<'a> {
    view: &'a View<'a>,
    request: &'a UpdateRequest,
    sources: &'a Sources,
    changes: &'a Changes,
    /// Then only the number of changes is known, and each delete is taken to hit a stored triple.
    is_large: bool,
}

impl Judge<'_> {
    /// Whether the second rule can be broken, whatever the graph holds.
    fn may_shrink(&self, name: Name<'_>, Effect { is_cleared, tally, .. }: &Effect) -> bool {
        (*is_cleared || tally.inserts < tally.deletes) && self.is_refilled(name)
    }

    fn is_refilled(&self, name: Name<'_>) -> bool {
        graph_of(name).map_or_else(|| fills_any_graph(self.sources), |it| self.sources.is_refilled(&it))
    }

    async fn breaks_rule(&self, name: Name<'_>, effect: &Effect, is_source_missing: bool) -> Result<bool> {
        let graph = graph_of(name).filter(|graph| self.request.rights.read.allows(graph_name(graph)));
        let Some(triples) = graph.as_ref().map(any_triple_of) else { return Ok(true) };
        let GraphTally { deletes, inserts, .. } = effect.tally;
        match (is_source_missing, effect.is_cleared) {
            (true, _) if self.is_large => Ok(count(self.view, triples, 1).await? > 0),
            (true, true) => {
                Ok(self.compare(name, &triples, &[&self.changes.inserts], inserts).await?.others > 0)
            }
            (true, false) => self.has_any(&triples, &effect.removed).await,
            (false, true) => Ok(count(self.view, triples, inserts + 1).await? > inserts),
            (false, false) if self.is_large => {
                Ok((inserts + 1..=deletes).contains(&count(self.view, triples, deletes + 1).await?))
            }
            (false, false) => {
                let deleted = [&self.changes.deletes];
                let stored = self.compare(name, &triples, &deleted, deletes).await?;
                Ok(stored.others == 0 && stored.among > inserts)
            }
        }
    }

    /// Whether the third rule is broken.
    async fn is_cut(&self, graph: &GraphName, name: Name<'_>, effect: &Effect) -> Result<bool> {
        let (triples, GraphTally { removes, inserts, .. }) = (any_triple_of(graph), effect.tally);
        let too_many = |left: u64| (left * 100 / KEPT_PERCENT_MIN + 1).max(RELEASE_TRIPLES_MIN);
        if effect.is_cleared {
            return Ok(count(self.view, triples, too_many(inserts)).await? == too_many(inserts));
        }
        let before = count(self.view, triples.clone(), enough_to_spare(removes)).await?;
        let left_at_least = before.saturating_sub(removes).max(inserts);
        if before == enough_to_spare(removes) || before < too_many(left_at_least) {
            return Ok(false);
        }
        let left = match self.is_large {
            true => left_at_least,
            false => {
                let Changes { deletes, inserts: inserted, .. } = self.changes;
                inserts + self.compare(name, &triples, &[deletes, inserted], before).await?.others
            }
        };
        Ok(left > 0 && before >= too_many(left))
    }

    /// Reads up to one more than `count` of a graph's `triples`, to tell which are among the `quads`.
    async fn compare<'a>(
        &'a self,
        name: Name<'_>,
        triples: &GraphPattern,
        quads: &'a [&'a FxHashSet<Quad>],
        count: u64,
    ) -> Result<Comparison<'a>> {
        let terms = &self.changes.terms;
        let graph = name.map_or(Some(Id::DEFAULT_GRAPH), |name| terms.get(name));
        let new_sink = || Ok(Comparison { terms, quads, graph, among: 0, others: 0 });
        let limit = Some(count as usize + 1);
        Ok(self.view.select_into(triples, &triple_variables(), false, limit, new_sink).await?.sink)
    }

    /// Whether any of the `quads` is among the `triples`. A blank node matches any term.
    async fn has_any(&self, triples: &GraphPattern, quads: &[Quad]) -> Result<bool> {
        let term = |id: Id| match Inline::from_id(id) {
            Some(inline) => ground(inline.to_term().as_ref()),
            None => ground(self.changes.terms.terms().get(id.counter() as usize)),
        };
        for some in quads.chunks(LOOKED_UP_MAX) {
            let bindings =
                some.iter().map(|it| [it.subject, it.predicate, it.object].map(term).to_vec()).collect();
            let values = GraphPattern::Values { variables: triple_variables().to_vec(), bindings };
            let pattern = GraphPattern::Join { left: values.into(), right: triples.clone().into() };
            if count(self.view, pattern, 1).await? > 0 {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// Counts the triples of a graph that are among some quads, and the others.
struct Comparison<'a> {
    terms: &'a Placeholders,
    quads: &'a [&'a FxHashSet<Quad>],
    graph: Option<Id>,
    among: u64,
    others: u64,
}

impl AnswerSink for Comparison<'_> {
    async fn rows(&mut self, rows: AnswerRows) -> Result<()> {
        let quad = |row| {
            let mut ids = rows.row(row).map(|term| self.terms.get(term?));
            Some(Quad {
                subject: ids.next()??,
                predicate: ids.next()??,
                object: ids.next()??,
                graph: self.graph?,
            })
        };
        let among = (0..rows.rows)
            .filter_map(quad)
            .filter(|quad| self.quads.iter().any(|it| it.contains(quad)))
            .count();
        self.among += among as u64;
        self.others += (rows.rows - among) as u64;
        Ok(())
    }
}
