//! Which clients' rules the erased name of a graph matched, so that its commits stay on their lists.
//!
//! Before a purge erases such a name, it stores a [`Mark`] for each prefix of a token, and each [rule of a JWT](super::jwt_rules):
//! a term that is made from that and the graph's id. A mark is found by its text, so nothing has to point to it.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::BoxFuture;
use hexad_log::Notes;
use hexad_model::{
    AllowedGraphs, Commit, CommitNumber, GraphRule, GraphTarget, Id, Result, TermList, TermParts, TermRef,
};
use hexad_store::IdSet;
use rustc_hash::FxHashSet;
use sha2::{Digest, Sha256};
use tokio::time::Instant;

use super::APPEND_TIMEOUT;
use super::many_graphs::WrittenGraphs;
use crate::Node;

const MARKS_AT_ONCE: usize = 1024;
/// A purge spares it, as it does [a page](Notes::is_page).
const LABEL_START: &str = "graphs1_";
/// No IRI has it.
const NAME_END: char = '>';

/// A fact about a [stem](stems), which holds if its term is stored.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Mark {
    /// One erased graph began with it.
    OfGraph(u128),
    /// It is all of some erased graph's name. This spares readers a look-up for each of their names and each graph.
    OfWholeName(u128),
    /// A JWT has had it.
    OfJwt(u128),
    /// A JWT has had one of so many bytes.
    StemLength(usize),
}

impl Mark {
    /// It holds for the commits of one [epoch](hexad_model::Timeline::epoch_of), since in another the id may be another graph's.
    fn of_graph(stem: &[u8], graph: Id, epoch: CommitNumber) -> Self {
        Self::OfGraph(hash(&[&epoch.0.to_le_bytes()[..], stem].concat(), graph))
    }

    fn of_whole_name(stem: &[u8]) -> Self {
        Self::OfWholeName(hash(stem, Id::DEFAULT_GRAPH))
    }

    pub fn of_jwt(stem: &[u8]) -> Self {
        Self::OfJwt(hash(stem, Id::DEFAULT_GRAPH))
    }

    fn label(self) -> String {
        match self {
            Self::OfGraph(hash) => format!("{LABEL_START}mark_{hash:032x}"),
            Self::OfWholeName(hash) => format!("{LABEL_START}name_{hash:032x}"),
            Self::OfJwt(hash) => format!("{LABEL_START}rule_{hash:032x}"),
            Self::StemLength(bytes) => format!("{LABEL_START}length_{bytes}"),
        }
    }
}

impl Node {
    /// Stores the marks of the listed graphs among the terms that the purge up to `through` is about to erase.
    pub(crate) async fn mark_graphs_to_erase(&self, terms: &IdSet, through: Commit) -> Result<()> {
        let layout = self.log().layout();
        let of_tokens = layout.tokens.values().flat_map(|token| stems(&token.graphs.read));
        let prefixes = FxHashSet::from_iter(of_tokens.filter(|stem| !stem.ends_with(NAME_END)));
        let takes_jwts = self.access_policy(&layout).oidc.is_some();
        if prefixes.is_empty() && !takes_jwts || terms.is_empty() {
            return Ok(());
        }
        let (at_least, mut epochs) = self.listed_graphs_among(terms, through).await?;
        epochs.retain(|_, graphs| !graphs.is_empty());
        let lengths = match takes_jwts && !epochs.is_empty() {
            true => self.stem_lengths(at_least).await?,
            false => Vec::new(),
        };
        while let Some((epoch, mut graphs)) = epochs.pop_first() {
            let some = Vec::from_iter(graphs.iter().take(MARKS_AT_ONCE));
            graphs.remove_all(&some.iter().copied().collect());
            epochs.extend((!graphs.is_empty()).then_some((epoch, graphs)));
            // An earlier leader's erasure may have come late.
            let (some, _) = self.partition_by_erasure(some, at_least).await?;
            // The second mark of a guess is due if the first is stored.
            let (mut marks, mut guesses) = (Vec::new(), Vec::new());
            let add = |id, name: TermRef<'_>| {
                let TermParts::Iri(name) = name.parts() else { return true };
                let matching = prefixes.iter().filter(|&prefix| name.starts_with(prefix));
                marks.extend(matching.map(|prefix| Mark::of_graph(prefix.as_bytes(), id, epoch)));
                let whole = format!("{name}{NAME_END}").into_bytes();
                for stem in lengths.iter().filter_map(|&length| whole.get(..length)) {
                    let rule = Mark::of_jwt(stem);
                    guesses.push((rule, Mark::of_graph(stem, id, epoch)));
                    guesses.extend((stem == whole).then(|| (rule, Mark::of_whole_name(stem))));
                }
                true
            };
            self.visit_terms(some, at_least, add).await?;
            let rules = self.stored_marks(guesses.iter().map(|&(rule, _)| rule), at_least).await?;
            marks.extend(guesses.iter().filter(|(rule, _)| rules.contains(rule)).map(|&(_, mark)| mark));
            self.store_marks(&marks).await?;
        }
        Ok(())
    }

    /// By the epochs that list them, and with a commit by which all of them were made.
    async fn listed_graphs_among(
        &self,
        terms: &IdSet,
        through: Commit,
    ) -> Result<(Commit, BTreeMap<CommitNumber, IdSet>)> {
        let (at_least, mut notes) = self.latest_notes(through, Instant::now() + APPEND_TIMEOUT).await?;
        let (mut graph_list, mut epochs) = (notes.graph_list, BTreeMap::<_, IdSet>::new());
        let layout = self.log().layout();
        loop {
            for (commit, note) in notes.latest().iter().rev() {
                let found = epochs.entry(layout.timeline.epoch_of(*commit)).or_default();
                for target in &note.graphs {
                    if let GraphTarget::One(id) = *target
                        && terms.contains(id)
                    {
                        found.insert(id);
                    }
                }
                if note.has_more_graphs && *commit <= through {
                    let mut written = WrittenGraphs::open(self, *commit, &mut graph_list, at_least).await?;
                    while let graphs = written.next(self).await?
                        && !graphs.is_empty()
                    {
                        found.insert_all(&graphs.into_iter().filter(|&id| terms.contains(id)).collect());
                    }
                }
            }
            let Some((_, page)) = notes.page_towards(Commit::MAX) else { return Ok((at_least, epochs)) };
            notes = self.read_page(page, at_least, Notes::of_page).await?;
        }
    }

    /// Those of the `erased` graphs of one `epoch` that are known to have been `readable`.
    pub(super) async fn readable_among_erased(
        &self,
        erased: &[Id],
        epoch: CommitNumber,
        readable: &AllowedGraphs,
        at_least: Commit,
    ) -> Result<FxHashSet<Id>> {
        if erased.is_empty() || readable.allows_all_named() {
            return Ok(erased.iter().copied().collect());
        }
        let (mut names, prefixes): (Vec<_>, Vec<_>) =
            stems(readable).into_iter().partition(|stem| stem.ends_with(NAME_END));
        let of_name = |name: &String| Mark::of_whole_name(name.as_bytes());
        let erased_names = self.stored_marks(names.iter().map(of_name), at_least).await?;
        names.retain(|name| erased_names.contains(&of_name(name)));
        let mut marked = FxHashSet::default();
        for stem in prefixes.into_iter().chain(names) {
            for graphs in erased.chunks(MARKS_AT_ONCE) {
                let marks =
                    Vec::from_iter(graphs.iter().map(|&id| Mark::of_graph(stem.as_bytes(), id, epoch)));
                let stored = self.stored_marks(marks.iter().copied(), at_least).await?;
                marked
                    .extend(graphs.iter().zip(marks).filter(|(_, it)| stored.contains(it)).map(|(id, _)| id));
            }
        }
        Ok(marked)
    }

    pub(super) async fn store_marks(&self, marks: &[Mark]) -> Result<()> {
        for marks in marks.chunks(MARKS_AT_ONCE) {
            self.intern(&terms_of(marks), Instant::now() + APPEND_TIMEOUT).await?;
        }
        Ok(())
    }

    /// Those of `marks` that are stored.
    pub(super) fn stored_marks(
        &self,
        marks: impl Iterator<Item = Mark>,
        at_least: Commit,
    ) -> BoxFuture<'_, Result<FxHashSet<Mark>>> {
        // A look-up answers once for a term that it is given twice.
        let marks = Vec::from_iter(BTreeSet::from_iter(marks));
        Box::pin(async move {
            let mut stored = FxHashSet::default();
            for marks in marks.chunks(MARKS_AT_ONCE) {
                let found = self.find(&terms_of(marks), at_least, Instant::now() + APPEND_TIMEOUT).await?;
                stored.extend(marks.iter().zip(found.ids).filter_map(|(&mark, id)| id.and(Some(mark))));
            }
            Ok(stored)
        })
    }
}

/// For each rule, the *stem* that a name and [`NAME_END`] begin with if they match it. A reader of all named graphs needs none.
pub(super) fn stems(graphs: &AllowedGraphs) -> Vec<String> {
    let stem = |rule: &GraphRule| match rule {
        GraphRule::Default => None,
        GraphRule::Iri(name) => Some(format!("{name}{NAME_END}")),
        GraphRule::Prefix(prefix) => Some(prefix.clone()),
    };
    graphs
        .rules()
        .filter(|_| !graphs.allows_all_named())
        .unwrap_or_default()
        .iter()
        .filter_map(stem)
        .collect()
}

fn hash(stem: &[u8], graph: Id) -> u128 {
    let hash = Sha256::new().chain_update(graph.0.to_le_bytes()).chain_update(stem).finalize();
    hash[..size_of::<u128>()].iter().fold(0, |number, &byte| number << 8 | u128::from(byte))
}

fn terms_of(marks: &[Mark]) -> TermList {
    let mut terms = TermList::default();
    marks.iter().for_each(|mark| terms.push_parts(TermParts::Blank(&mark.label())));
    terms
}
