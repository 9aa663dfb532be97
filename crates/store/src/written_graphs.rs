//! The graphs that one commit has written, for those that have too many for their notes.

use hexad_model::{Commit, Id, Order, Result};

use crate::compaction::{Input, Sorted};
use crate::entry::Entry;
use crate::run::Run;
use crate::{IdPage, IdSet, Snapshot};

impl Snapshot {
    /// The graphs that `commit` has cleared, or in which it has written quads with their subjects here: the first `words_max` words of
    /// that set from `first_word` on. A page reads about `entries_max` of each run. The commit must be above the horizon.
    pub fn graphs_written_by(
        &self,
        commit: Commit,
        (first_word, words_max): (u64, usize),
        start: [u64; 3],
        entries_max: usize,
    ) -> Result<IdPage> {
        let mut page = IdPage { ids: IdSet::default(), next: None };
        let add = |graphs: &mut IdSet, graph: Id| {
            if IdSet::place_of(graph).0 >= first_word {
                graphs.insert(graph);
                if graphs.words() > 2 * words_max {
                    graphs.truncate(words_max);
                }
            }
        };
        self.0.clears.graphs_cleared_by(commit).for_each(|graph| add(&mut page.ids, graph));
        let note = |graphs: &mut IdSet, entries: &[Entry]| {
            let mut last = None::<Id>;
            for graph in entries.iter().filter(|entry| entry.commit() == commit).map(Entry::graph) {
                if last.replace(graph) != Some(graph) {
                    add(graphs, graph);
                }
            }
        };
        self.0.memtables().for_each(|memtable| note(&mut page.ids, memtable.index(Order::Spo)));
        for run in self.0.runs().index(Order::Spo) {
            let may_have_it = (run.summary.first_commit..=run.summary.last_commit).contains(&commit);
            let Some(Run::Index(rest)) = Run::Index(run.clone()).above(start).filter(|_| may_have_it) else {
                continue;
            };
            // So a huge load into one graph costs a block, if it only lacks its list because that came late.
            let has_no_other = |found: &IdSet| {
                run.summary
                    .graphs
                    .as_ref()
                    .is_some_and(|all| all.iter().all(|&(graph, _)| found.contains(graph)))
            };
            let (mut input, mut count) = (Input::new(&rest), 0);
            while !has_no_other(&page.ids)
                && let entries @ [first, ..] = input.peek()?
            {
                if count >= entries_max && first.key() > start {
                    page.next = Some(page.next.map_or(first.key(), |next| next.min(first.key())));
                    break;
                }
                note(&mut page.ids, entries);
                let len = entries.len();
                input.take(len);
                count += len;
            }
        }
        page.ids.truncate(words_max);
        Ok(page)
    }
}
