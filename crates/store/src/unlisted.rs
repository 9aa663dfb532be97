//! Adopting a bulk load on a disk that is full or failing, so that reads go on.
//!
//! The load's staged files are synced, and can be read where they are. They must come after everything older, so
//! the memtables are turned into runs too, which stay in memory. No manifest lists any of these runs. The next flush
//! that succeeds puts them into the folder, and until then a crash takes the store back to before the load.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use hexad_model::{Commit, Error, GraphTarget, Result};
use hexad_runtime::{File, Pool};

use crate::ShardStore;
use crate::piece::Piece;
use crate::run::Run;

const COPY_BYTES: u64 = 256 << 10;

/// A run that readers see, and that is not in the store's folder.
#[derive(Clone)]
pub(crate) struct Unlisted {
    pub piece: Piece,
    /// The file that it is read from, unless it is in memory.
    staged: Option<PathBuf>,
}

impl Unlisted {
    pub fn run(&self) -> Option<Run> {
        Run::of(self.piece.clone())
    }
}

impl ShardStore {
    /// As [`ShardStore::adopt`], but it writes nothing, and so [`ShardStore::durable`] stays as it is. The caller keeps
    /// `files` for as long as [`ShardStore::has_unlisted_runs`].
    pub fn adopt_in_memory(
        &self,
        commit: Commit,
        files: &[impl AsRef<Path>],
        clears: impl IntoIterator<Item = GraphTarget>,
    ) -> Result<()> {
        let (_applying, _flushing) = (self.applying.lock(), self.flushing.lock());
        if commit <= self.applied() {
            return Ok(());
        }
        let open = |file, number, adopted_at| Piece::of_file(file, number, adopted_at, None, &self.cache);
        let next_number = || self.next_run_number.fetch_add(1, Relaxed);
        let (mut added, _charge) = (Vec::new(), self.charge_merge());
        let hold = |number, mut bytes: Vec<u8>, _filter| {
            bytes.shrink_to_fit();
            // The memtables that it replaces are about to give back more than this.
            let mut charge = self.memory.empty(Pool::Memtable);
            charge.force_grow(bytes.len());
            added.push(Unlisted { piece: open(File::in_memory(bytes, charge), number, 0)?, staged: None });
            Ok(())
        };
        self.write_runs(&self.layers().memtables, || Ok((next_number(), Vec::new())), hold)?;
        for path in files {
            let piece = open(self.disk.read_only().open(path)?, next_number(), commit)?;
            added.push(Unlisted { piece, staged: Some(path.as_ref().to_owned()) });
        }

        let _arranging = self.arranging.lock();
        let (cleared, mut clears) = (Vec::from_iter(clears), self.layers().clears.clone());
        clears.add(commit, &cleared);
        self.change_layers(|layers, state| {
            Arc::make_mut(&mut layers.runs).extend(added.iter().filter_map(Unlisted::run));
            layers.unlisted.extend(added);
            (layers.memtables, layers.clears) = (Vec::new(), clears);
            state.applied = state.applied.max(commit);
        });
        Ok(())
    }

    /// Whether a load has been [adopted in memory](ShardStore::adopt_in_memory) since the last flush.
    pub fn has_unlisted_runs(&self) -> bool {
        !self.layers().unlisted.is_empty()
    }

    /// Puts the run into the folder, under a new number, which is returned.
    pub(crate) fn put_into_folder(&self, unlisted: &Unlisted) -> Result<u64> {
        if let Some(path) = &unlisted.staged {
            return self.link_run(path);
        }
        let (source, (number, mut sink)) = (unlisted.piece.file(), self.create_run()?);
        for offset in (0..source.bytes).step_by(COPY_BYTES as usize) {
            let mut piece = vec![0; COPY_BYTES.min(source.bytes - offset) as usize];
            source.file.read_at(offset, &mut piece)?;
            sink.write_all(&piece).map_err(|error| Error::Disk(error.to_string()))?;
        }
        sink.finish().map(|()| number)
    }
}
