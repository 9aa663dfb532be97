//! Which tokens' prefixes the erased name of a graph had, so that its commits stay on their lists.
//!
//! Before a purge erases such a name, it stores a *mark* for each prefix: a term that is made from that and the graph's id.
//! A mark is found by its text, so nothing has to point to it.

use hexad_log::Notes;
use hexad_model::{
    AllowedGraphs, Commit, Format, GraphRule, GraphTarget, Id, Result, TermList, TermParts, TermRef,
};
use hexad_store::IdSet;
use rustc_hash::FxHashSet;
use sha2::{Digest, Sha256};
use tokio::time::Instant;

use super::APPEND_TIMEOUT;
use super::many_graphs::WrittenGraphs;
use crate::Node;

const SINCE: Format = Format::V16;
const MARKS_AT_ONCE: usize = 1024;
/// A purge spares it, as it does [a page](Notes::is_page).
const LABEL_START: &str = "graphs1_mark_";

impl Node {
    /// Stores the marks of the listed graphs among the terms that the purge up to `through` is about to erase.
    pub(crate) async fn mark_graphs_to_erase(&self, terms: &IdSet, through: Commit) -> Result<()> {
        let layout = self.log().layout();
        let all = FxHashSet::from_iter(layout.tokens.values().flat_map(|it| prefixes(&it.graphs.read)));
        if all.is_empty() || terms.is_empty() || layout.format < SINCE {
            return Ok(());
        }
        let (at_least, mut graphs) = self.listed_graphs_among(terms, through).await?;
        while !graphs.is_empty() {
            let (some, mut pairs) = (Vec::from_iter(graphs.iter().take(MARKS_AT_ONCE)), Vec::new());
            graphs.remove_all(&some.iter().copied().collect());
            // An earlier leader's erasure may have come late.
            let (some, _) = self.partition_by_erasure(some, at_least).await?;
            let add = |id, name: TermRef<'_>| {
                if let TermParts::Iri(name) = name.parts() {
                    pairs.extend(all.iter().filter(|&prefix| name.starts_with(prefix)).map(|&it| (it, id)));
                }
                true
            };
            self.visit_terms(some, at_least, add).await?;
            for pairs in pairs.chunks(MARKS_AT_ONCE) {
                self.intern(&marks(pairs), Instant::now() + APPEND_TIMEOUT).await?;
            }
        }
        Ok(())
    }

    /// With a commit by which all of them were made.
    async fn listed_graphs_among(&self, terms: &IdSet, through: Commit) -> Result<(Commit, IdSet)> {
        let (at_least, mut notes) = self.latest_notes(through, Instant::now() + APPEND_TIMEOUT).await?;
        let (mut graph_list, mut found) = (notes.graph_list, IdSet::default());
        loop {
            for (commit, note) in notes.latest().iter().rev() {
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
            let Some((_, page)) = notes.page_towards(Commit::MAX) else { return Ok((at_least, found)) };
            notes = self.read_page(page, at_least, Notes::of_page).await?;
        }
    }

    /// Those of the `erased` graphs that are known to have been `readable`.
    pub(super) async fn readable_among_erased(
        &self,
        erased: &[Id],
        readable: &AllowedGraphs,
        at_least: Commit,
    ) -> Result<FxHashSet<Id>> {
        if readable.allows_all_named() {
            return Ok(erased.iter().copied().collect());
        }
        let mut marked = FxHashSet::default();
        for prefix in prefixes(readable) {
            for graphs in erased.chunks(MARKS_AT_ONCE) {
                let pairs = Vec::from_iter(graphs.iter().map(|&id| (prefix, id)));
                let found = self.find(&marks(&pairs), at_least, Instant::now() + APPEND_TIMEOUT).await?;
                marked.extend(graphs.iter().zip(found.ids).filter_map(|(&id, mark)| mark.and(Some(id))));
            }
        }
        Ok(marked)
    }
}

fn prefixes(graphs: &AllowedGraphs) -> Vec<&str> {
    let rules = graphs.rules().filter(|_| !graphs.allows_all_named()).unwrap_or_default().iter();
    rules
        .filter_map(|rule| if let GraphRule::Prefix(prefix) = rule { Some(&**prefix) } else { None })
        .collect()
}

fn marks(pairs: &[(&str, Id)]) -> TermList {
    let mut marks = TermList::default();
    for (prefix, graph) in pairs {
        let hash = Sha256::new().chain_update(graph.0.to_le_bytes()).chain_update(prefix).finalize();
        let number = hash[..size_of::<u128>()].iter().fold(0, |number, &byte| number << 8 | u128::from(byte));
        marks.push_parts(TermParts::Blank(&format!("{LABEL_START}{number:032x}")));
    }
    marks
}
