//! Whether anything of some kind has been written since a commit.

use hexad_model::{Commit, Error, GraphTarget, Id, Order, Quad, Result};

use crate::ShardStore;
use crate::compaction::for_each_batch;
use crate::entry::Entry;
use crate::piece::Piece;
use crate::run::Run;

impl ShardStore {
    /// Whether a commit `after` this one has inserted or deleted a quad that `matches` and has its subject here, or has cleared
    /// graphs that one may be in. It reads the pieces that are that young and hold such graphs. This blocks.
    pub fn is_touched_after(
        &self,
        after: Commit,
        may_be_in: impl Fn(GraphTarget) -> bool,
        matches: impl Fn(Quad) -> bool,
    ) -> Result<bool> {
        let layers = self.layers();
        // The horizon only rises, so no merge had passed it when the layers were taken.
        if self.horizon() > after {
            return Err(Error::Unavailable(format!("shard {} has forgotten commit {after}", self.shard())));
        }
        let has_match = |entries: &[Entry]| {
            entries
                .iter()
                .any(|entry| entry.commit() > after && matches(Order::Spo.quad(entry.columns.map(Id))))
        };
        let mut is_touched = layers.clears.iter().any(|(commit, target)| commit > after && may_be_in(target))
            || layers.memtables.iter().any(|memtable| has_match(memtable.index(Order::Spo)));
        for piece in layers.runs.index(Order::Spo).iter().flat_map(|run| &run.pieces) {
            let has_graph =
                |graphs: &Vec<(Id, u64)>| graphs.iter().any(|&(it, _)| may_be_in(GraphTarget::One(it)));
            if !is_touched
                && piece.summary.last_commit > after
                && piece.summary.graphs.as_ref().is_none_or(has_graph)
                && let Some(Run::Index(alone)) = Run::of(Piece::Index(piece.clone()))
            {
                for_each_batch(&alone, |entries| {
                    is_touched = has_match(entries);
                    Ok(!is_touched)
                })?;
            }
        }
        Ok(is_touched)
    }
}
