//! A store's part in a [purge](hexad_model::Purge): finding the terms that nothing uses (`unused`), and erasing them.
//!
//! An erasure is a commit like any other, so all replicas lose the same terms at the same point of the log. Applying it takes
//! no disk: the terms are [hidden](Hidden). The next flush writes each piece that has one of them again, one at a time, before
//! it makes the commit durable. They are ordinary pieces, so no merge, copy or repair needs to know that a term was ever there.

mod unused;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use hexad_model::{Commit, Erasure, Id, Result};
use hexad_runtime::Pool;
use serde::{Deserialize, Serialize};

use crate::ShardStore;
use crate::compaction::DictionaryMerge;
use crate::dictionary::{sorted_term_keys, visit_terms};
use crate::durability::{NewPiece, room_to_write};
use crate::file::term_key;
use crate::piece::{DictionaryPiece, Piece};
use crate::run::{Run, RunFilter, Runs};
use crate::store::Layers;

/// Hidden terms may pile up until their ids have one part in this many of the memory for memtables.
const HIDDEN_PARTS: usize = 8;

/// The erasures that are applied and not yet durable. Only listed pieces have their terms.
pub(crate) struct Hidden {
    /// Sorted.
    ids: Vec<Id>,
    change: PurgeChange,
}

impl Layers {
    #[inline]
    pub fn hides(&self, id: Id) -> bool {
        self.hidden.as_ref().is_some_and(|hidden| hidden.ids.binary_search(&id).is_ok())
    }

    /// Takes what a new manifest says, which may not have come as far as the memory.
    pub fn note_purged(&mut self, purged: &Purged, durable: Commit) {
        self.hidden.take_if(|hidden| hidden.change.purged.erased_at <= durable);
        self.purged =
            Arc::new(self.hidden.as_ref().map_or_else(|| purged.clone(), |it| it.change.added_to(purged)));
    }
}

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
#[derive(Clone)]
pub(crate) struct PurgeChange {
    /// The fields of the other are zero.
    purged: Purged,
    pub horizon: Commit,
    /// For each new piece, the number of the one whose place it takes.
    pub replaced: Vec<u64>,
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
        self.publish_purge(Vec::new(), PurgeChange { purged, horizon: swept_through, replaced: Vec::new() })
    }

    /// Applies a commit that removes terms, durably if the disk allows. Does nothing if it is applied already. After an
    /// error it is not applied, and the call can be repeated.
    pub fn erase(&self, commit: Commit, erasure: &Erasure) -> Result<()> {
        self.erase_in_memory(commit, erasure)?;
        if self.has_hidden_terms()
            && let Err(error) = self.flush()
        {
            tracing::warn!(shard = %self.shard(), %error, "erased terms stay on disk until a flush succeeds");
        }
        Ok(())
    }

    /// As [`Self::erase`], but it leaves the files to the next flush, so that later commits need not wait for that.
    pub fn erase_in_memory(&self, commit: Commit, erasure: &Erasure) -> Result<()> {
        let _applying = self.applying.lock();
        if commit <= self.applied() {
            return Ok(());
        }
        self.advance(commit - 1);
        self.flush().or_else(|error| if self.can_hide(&erasure.ids)? { Ok(()) } else { Err(error) })?;
        self.hide(commit, erasure);
        Ok(())
    }

    /// It is true of a store that has been swept and hides nothing, for which the log's leader waits.
    fn can_hide(&self, ids: &[Id]) -> Result<bool> {
        let (layers, wanted) = (self.layers(), sorted_term_keys(ids));
        for unlisted in &layers.unlisted {
            if let Piece::Dictionary(piece) = &unlisted.piece
                && !visit_terms(piece, &wanted, |_, _, hits| Ok(hits.is_empty()))?
            {
                return Ok(false);
            }
        }
        let is_in_memtable =
            |id: &Id| layers.memtables.iter().any(|it| it.terms.term(term_key(*id)).is_some());
        let hidden_bytes = layers.hidden.as_ref().map_or(0, |hidden| size_of_val(&*hidden.ids));
        Ok(hidden_bytes <= self.memory.limit(Pool::Memtable) / HIDDEN_PARTS
            && !ids.iter().any(is_in_memtable))
    }

    fn hide(&self, commit: Commit, erasure: &Erasure) {
        let _flushing = self.flushing.lock();
        let Erasure { mut ids, floor, tagged, horizon } = erasure.clone();
        ids.extend(self.layers().hidden.iter().flat_map(|earlier| &earlier.ids));
        ids.sort_unstable();
        ids.dedup();
        let purged = Purged { erased_at: commit, floor, tagged, ..Purged::default() };
        let change = PurgeChange { purged, horizon, replaced: Vec::new() };
        self.change_layers(|layers, state| {
            layers.purged = Arc::new(change.added_to(&layers.purged));
            layers.hidden = Some(Arc::new(Hidden { ids, change }));
            (state.applied, state.horizon) = (state.applied.max(commit), state.horizon.max(horizon));
        });
    }

    /// Whether its files may have terms that it has erased.
    pub fn has_hidden_terms(&self) -> bool {
        self.layers().hidden.is_some()
    }

    /// The free disk with which any erasure can be made durable.
    pub fn bytes_to_erase(&self) -> u64 {
        room_to_write(self.layers().runs.dictionary_pieces().map(|piece| piece.file.bytes).max().unwrap_or(0))
    }

    /// Takes the hidden terms out of the files, and returns what the manifest that makes their erasures durable must say. The
    /// caller holds `flushing`.
    pub(crate) fn remove_hidden_terms(&self) -> Result<Option<PurgeChange>> {
        let Some(hidden) = self.layers().hidden.clone() else { return Ok(None) };
        self.without_dictionary_merges(|| self.replace_pieces(&hidden))?;
        let mut change = hidden.change.clone();
        change.purged.first_clean_number = self.next_run_number.load(Relaxed);
        Ok(Some(change))
    }

    /// Each piece is closed and removed before the next is written. A crash between two leaves a store like one that has
    /// been cut back to before the erasure.
    fn replace_pieces(&self, hidden: &Hidden) -> Result<()> {
        let (wanted, durable, _charge) = (sorted_term_keys(&hidden.ids), self.durable(), self.charge_merge());
        let pieces = Vec::from_iter(self.on_disk.lock().runs.dictionary_pieces().cloned());
        for piece in pieces {
            let Some(number) = self.write_without(&piece, &wanted)? else { continue };
            let change = PurgeChange {
                purged: hidden.change.purged.derived_at(durable),
                horizon: hidden.change.horizon.min(durable),
                replaced: vec![piece.file.name.number],
            };
            self.publish_purge(
                vec![NewPiece { number, filter: None, buckets: piece.file.name.buckets }],
                change,
            )?;
        }
        Ok(())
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

    /// The names of the files in its folder that are, or are made from, runs which it does not list: the output of a merge
    /// that is under way, and runs that have been replaced and are still being read.
    pub fn unlisted_files(&self) -> Result<Vec<String>> {
        let (layers, mut names) = (self.layers(), self.disk.list(&self.dir)?);
        let listed = BTreeSet::from_iter(layers.runs.pieces().map(|piece| piece.number()));
        names.retain(|name| number_of(name).is_some_and(|number| !listed.contains(&number)));
        Ok(names)
    }

    /// The files from before the last sweep or erasure that have been replaced, and are still in the folder.
    pub fn unpurged_files(&self) -> Result<Vec<String>> {
        let first_clean = self.layers().purged.first_clean_number;
        let is_old = |name: &String| number_of(name).is_some_and(|number| number < first_clean);
        let left = self.unlisted_files()?.into_iter().filter(is_old);
        Ok(left.map(|name| format!("{}/{name}", self.dir)).collect())
    }
}

/// That of the run which the file `name` is, or is made from.
fn number_of(name: &str) -> Option<u64> {
    name.split('.').next()?.parse().ok()
}
