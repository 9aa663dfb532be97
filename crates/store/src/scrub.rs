//! Reading everything back, to find damage before a query or a crash does.

use hexad_model::{Error, Result};

use crate::ShardStore;
use crate::file::unseal;
use crate::manifest::Manifest;
use crate::piece::{Piece, piece_name};

/// One pass over a store, in steps that the caller can pace. It holds no file open between steps, and skips
/// runs that were merged away meanwhile: merging checked them.
#[derive(Debug, Clone, Default)]
pub struct Scrub {
    /// `None` until the manifest is checked.
    runs_left: Option<Vec<u64>>,
    index_page: usize,
}

impl ShardStore {
    /// Checks about half a megabyte on disk, past the cache. Returns how many bytes, or `None` once the pass
    /// is complete. Damage is [`Error::Corrupt`].
    pub fn scrub_step(&self, scrub: &mut Scrub) -> Result<Option<u64>> {
        let Some(runs_left) = &mut scrub.runs_left else {
            let on_disk = self.on_disk.lock();
            let missing = || Error::Corrupt(format!("the manifest of {} is missing", self.dir));
            Manifest::read(&self.disk, &self.dir)?.ok_or_else(missing)?;
            // By name, because an open file outlives its removal or replacement.
            for name in &on_disk.manifest.runs {
                let path = format!("{}/{}", self.dir, piece_name(name.number));
                if !self.disk.exists(&path)? || unseal(&self.disk.open(&path)?)?.1 != name.checksum {
                    return Err(Error::Corrupt(format!("{path} is missing or was replaced")));
                }
            }
            scrub.runs_left = Some(on_disk.manifest.runs.iter().map(|name| name.number).collect());
            return Ok(Some(0));
        };
        while let Some(&number) = runs_left.last() {
            let piece = self.layers().runs.pieces().find(|piece| piece.number() == number);
            if let Some(bytes) = piece.and_then(|piece| verify_index_page(&piece, scrub.index_page)) {
                scrub.index_page += 1;
                return bytes.map(Some);
            }
            runs_left.pop();
            scrub.index_page = 0;
        }
        Ok(None)
    }

    /// A whole pass at once.
    pub fn verify(&self) -> Result<()> {
        let mut scrub = Scrub::default();
        while self.scrub_step(&mut scrub)?.is_some() {}
        Ok(())
    }
}

/// Index pages are counted through all of a piece's tables, and then its word file. `None` past the last.
fn verify_index_page(piece: &Piece, mut index_page: usize) -> Option<Result<u64>> {
    for directory in piece.directories() {
        if index_page < directory.len() {
            return Some(directory.verify_index_page(&piece.file().file, index_page, usize::MAX));
        }
        index_page -= directory.len();
    }
    let Piece::Dictionary(piece) = piece else { return None };
    piece.word_file.scrub(index_page).map(Ok)
}
