//! A store's part in a [purge](hexad_model::Purge): finding the terms that nothing uses (`unused`), and erasing them.
//!
//! An erasure is a commit like any other, so all replicas lose the same terms at the same point of the log. Each piece that
//! has one of them is written again, and one manifest lists the new pieces and makes the commit durable. They are ordinary
//! pieces, so no reader, merge or repair needs to know that a term was ever there.

mod unused;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use hexad_model::{Commit, Erasure, Result};
use serde::{Deserialize, Serialize};

use crate::ShardStore;
use crate::compaction::DictionaryMerge;
use crate::dictionary::{sorted_term_keys, visit_terms};
use crate::durability::NewPiece;
use crate::piece::{DictionaryPiece, Piece};
use crate::run::{Run, RunFilter, Runs};

/// What purges have done to a store.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Purged {
    swept_through: Commit,
    /// The last erasure that it has applied. `floor` and `tagged` are those of that one.
    pub erased_at: Commit,
    floor: Commit,
    tagged: Vec<Commit>,
    /// Files with lower numbers were begun before the last sweep or erasure had ended.
    first_clean_number: u64,
}

impl Purged {
    /// False if the snapshot may use a term that has been erased.
    #[inline]
    pub fn has_terms_of(&self, snapshot: Commit) -> bool {
        snapshot >= self.floor || self.tagged.contains(&snapshot)
    }

    /// For a store that is cut back to the commit `at`. It lacks the terms of later erasures too, which nothing used at `at`.
    pub fn derived_at(&self, at: Commit) -> Self {
        Self { erased_at: self.erased_at.min(at + 1), ..self.clone() }
    }
}

/// What a sweep or an erasure changes in the manifest.
pub(crate) struct PurgeChange {
    /// The fields of the other are zero.
    purged: Purged,
    pub horizon: Commit,
    /// For each new piece, the number of the one whose place it takes.
    replaced: Vec<u64>,
}

impl PurgeChange {
    pub fn added_to(&self, old: &Purged) -> Purged {
        let new = &self.purged;
        Purged {
            swept_through: old.swept_through.max(new.swept_through),
            first_clean_number: old.first_clean_number.max(new.first_clean_number),
            ..if new.erased_at > 0 { new } else { old }.clone()
        }
    }

    pub fn apply(&self, runs: &Runs, pieces: &[(Piece, Option<Arc<RunFilter>>)]) -> Runs {
        let replace = |old: Piece| {
            self.replaced.iter().position(|&it| it == old.number()).map_or(old, |it| pieces[it].0.clone())
        };
        Runs::from_iter(runs.iter().filter_map(|run| match run {
            Run::Index(_) => Some(run),
            Run::Dictionary(_) => Run::new(run.pieces().into_iter().map(replace), run.floor(), None),
        }))
    }
}

impl ShardStore {
    /// No ordering has an entry of a quad that had been deleted by this commit, unless for a tag.
    pub fn swept_through(&self) -> Commit {
        self.layers().purged.swept_through
    }

    pub(crate) fn note_swept(&self, swept_through: Commit) -> Result<()> {
        let first_clean_number = self.next_run_number.load(Relaxed);
        let purged = Purged { swept_through, first_clean_number, ..Purged::default() };
        self.publish_purge(
            0,
            Vec::new(),
            PurgeChange { purged, horizon: swept_through, replaced: Vec::new() },
        )
    }

    /// Applies a commit that removes terms, durably. Does nothing if it is applied already. After an error nothing has
    /// changed, and the call can be repeated.
    pub fn erase(&self, commit: Commit, erasure: &Erasure) -> Result<()> {
        let _applying = self.applying.lock();
        if commit <= self.applied() {
            return Ok(());
        }
        self.flush()?;
        self.without_dictionary_merges(|| self.replace_pieces(commit, erasure))
    }

    fn replace_pieces(&self, commit: Commit, erasure: &Erasure) -> Result<()> {
        let (_flushing, _charge) = (self.flushing.lock(), self.charge_merge());
        let (wanted, layers) = (sorted_term_keys(&erasure.ids), self.layers());
        let (mut added, mut replaced) = (Vec::<NewPiece>::new(), Vec::new());
        for piece in layers.runs.dictionary_pieces() {
            let written = self.write_without(piece, &wanted);
            if let Some(number) =
                written.inspect_err(|_| self.remove_runs(added.iter().map(|it| it.number)))?
            {
                added.push(NewPiece { number, filter: None, buckets: piece.file.name.buckets });
                replaced.push(piece.file.name.number);
            }
        }
        let purged = Purged {
            swept_through: 0,
            erased_at: commit,
            floor: erasure.floor,
            tagged: erasure.tagged.clone(),
            first_clean_number: self.next_run_number.load(Relaxed),
        };
        self.publish_purge(commit, added, PurgeChange { purged, horizon: erasure.horizon, replaced })
    }

    /// The number of a new piece with the other terms of `piece`. `None` if that has none of the `erased` keys.
    fn write_without(&self, piece: &Arc<DictionaryPiece>, erased: &[(u64, usize)]) -> Result<Option<u64>> {
        let mut keys = Vec::new();
        visit_terms(piece, erased, |_, _, hits| {
            keys.extend(hits.iter().map(|(index, _)| erased[*index].0));
            Ok(true)
        })?;
        // Without its run's floor, below which it still has text.
        let Some(Run::Dictionary(alone)) =
            Run::of(Piece::Dictionary(piece.clone())).filter(|_| !keys.is_empty())
        else {
            return Ok(None);
        };
        self.check_room_to_write(piece.file.bytes)?;
        let (number, sink) = self.create_run()?;
        let mut merge =
            DictionaryMerge::new(&[alone], self.shard(), Commit::MAX, sink, u64::MAX)?.without(keys);
        merge.step(usize::MAX)?;
        merge.finish().map(|()| Some(number))
    }

    /// The files from before the last sweep or erasure that have been replaced, and are still in the folder.
    pub fn unpurged_files(&self) -> Result<Vec<String>> {
        let (layers, names) = (self.layers(), self.disk.list(&self.dir)?);
        let is_replaced = |number: u64| {
            number < layers.purged.first_clean_number && layers.runs.pieces().all(|it| it.number() != number)
        };
        let number_of = |name: &str| name.split('.').next()?.parse().ok();
        let left = names.into_iter().filter(|name| number_of(name).is_some_and(is_replaced));
        Ok(left.map(|name| format!("{}/{name}", self.dir)).collect())
    }
}
