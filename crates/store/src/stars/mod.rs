//! The text of each subject's star, kept on the subject's shard.
//!
//! A term is stored on the shard that its own hash names, so in a wide cluster one entity's page has its text on twenty shards.
//! A *star file* has copies of those terms for a range of subjects, and those of one subject are all in one block.
//!
//! An entry says only that an id has some text, which holds for a whole epoch and at every snapshot. Which triples there are is
//! never read from it. So a file can lack anything, such as what was written after it, and can be removed at any time: the
//! dictionaries have the rest. No manifest lists it and no peer copies it. `upkeep` says when one is written, and `build` how.

mod build;
mod upkeep;

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

pub use build::Stars;
use hexad_model::{Commit, Epoch, Error, Id, Result, TermList, TermRef};
use hexad_runtime::File;
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
pub use upkeep::{StarRules, StarUpkeep};

use crate::codec::{TermBlock, Text};
use crate::file::{Directory, Sweep, Table, unseal_as};
use crate::{Cache, ShardStore, Snapshot};

/// One store's star files.
#[derive(Default)]
pub(crate) struct StarFiles {
    /// By subject. Their ranges do not overlap.
    files: RwLock<Arc<Vec<Arc<StarFile>>>>,
    /// As of the last review: see [`StarStats`].
    waiting_entries: AtomicU64,
    covered_entries: AtomicU64,
}

#[derive(Debug, Clone, Copy, Default)]
pub struct StarStats {
    pub bytes: u64,
    /// About how many triples wait for a star file, and how many have theirs.
    pub waiting_entries: u64,
    pub covered_entries: u64,
}

#[derive(Serialize, Deserialize)]
struct StarFileRoot {
    epoch: Epoch,
    subjects: Range<Id>,
    /// How many entries SPO had for those.
    entries: u64,
    /// A block's key is its last subject, and then its first.
    blocks: Directory,
}

struct StarFile {
    name: String,
    /// It shows no triple that was deleted by this commit.
    begun_at: Commit,
    subjects: Range<Id>,
    table: Table<TermBlock>,
    bytes: u64,
    /// The entries of its subjects when they were last counted, and by how much that number has moved up and down since it was written.
    entries: AtomicU64,
    churn: AtomicU64,
    is_damaged: AtomicBool,
}

impl StarFile {
    fn open(file: File, name: String, begun_at: Commit, epoch: Epoch, cache: &Cache) -> Result<Self> {
        file.expect_random_reads();
        let (root, _): (StarFileRoot, _) = unseal_as(&file)?;
        if root.epoch != epoch {
            return Err(Error::Corrupt(format!("{name} is of another epoch")));
        }
        Ok(Self {
            name,
            begun_at,
            subjects: root.subjects,
            bytes: file.len()?,
            table: Table::new(Arc::new(file), root.blocks, cache),
            entries: root.entries.into(),
            churn: 0.into(),
            is_damaged: false.into(),
        })
    }

    /// False if `found` has had enough.
    fn read(&self, wanted: &[[Id; 2]], found: &mut impl FnMut(Id, TermRef<'_>) -> bool) -> Result<bool> {
        let (mut sweep, mut visits, mut text) = (Sweep::new(), Vec::new(), Text::default());
        while sweep.next_group(&self.table, wanted, |[subject, _]| [subject.0, 0, 0], None, &mut visits)? {
            for visit in &visits {
                for &[_, id] in &wanted[visit.keys.clone()] {
                    let Some(position) = visit.block.position(key_in_block(id)) else { continue };
                    text.clear();
                    visit.block.read(visit.block.locate(position), sweep.shared(visit), &mut text)?;
                    if !found(id, TermRef::from_encoded(text.as_str()?)) {
                        return Ok(false);
                    }
                }
            }
        }
        Ok(true)
    }
}

/// Visits the terms that can be read from a star file. One that was never finished has none. This blocks.
pub fn for_each_star_term_in(file: File, cache: &Cache, mut visit: impl FnMut(TermRef<'_>)) -> Result<()> {
    let Ok((StarFileRoot { blocks, .. }, _)) = unseal_as(&file) else { return Ok(()) };
    let mut text = Text::default();
    for read in Table::<TermBlock>::new(Arc::new(file), blocks, cache).readable_blocks() {
        let (block, symbols) = read?;
        for position in 0..block.len() {
            text.clear();
            block.read(block.locate(position), &symbols, &mut text)?;
            visit(TermRef::from_encoded(text.as_str()?));
        }
    }
    Ok(())
}

/// The kind goes below the counter, so that the keys of a block are all small numbers.
fn key_in_block(id: Id) -> u64 {
    id.payload() << 4 | id.tag()
}

impl StarFiles {
    fn list(&self) -> Arc<Vec<Arc<StarFile>>> {
        self.files.read().clone()
    }
}

impl Snapshot {
    pub fn has_star_files(&self) -> bool {
        !self.0.stars.files.read().is_empty()
    }

    /// `wanted` are sorted pairs of a subject and a stored id in one of its quads. It appends those of the ids that star files have,
    /// and their terms, for as long as all `terms` stay within `max_bytes`. A file that cannot be read has nothing.
    pub fn star_terms(&self, wanted: &[[Id; 2]], max_bytes: usize, ids: &mut Vec<Id>, terms: &mut TermList) {
        let (files, mut rest) = (self.0.stars.list(), wanted);
        let mut found = |id, term: TermRef<'_>| {
            let fits = terms.size_bytes() + term.encoded().len() <= max_bytes;
            if fits {
                ids.push(id);
                terms.push(term);
            }
            fits
        };
        for file in files.iter().filter(|file| !file.is_damaged.load(Relaxed)) {
            let place = |bound: Id| rest.partition_point(|[subject, _]| *subject < bound);
            let own;
            (own, rest) = (
                &rest[place(file.subjects.start)..place(file.subjects.end)],
                &rest[place(file.subjects.end)..],
            );
            match if own.is_empty() { Ok(true) } else { file.read(own, &mut found) } {
                Ok(true) => {}
                Ok(false) => return,
                Err(error) => {
                    tracing::warn!(%error, "a star file is written again, and its text is fetched meanwhile");
                    file.is_damaged.store(true, Relaxed);
                }
            }
        }
    }
}

impl ShardStore {
    pub fn star_stats(&self) -> StarStats {
        StarStats {
            bytes: self.stars.list().iter().map(|file| file.bytes).sum(),
            waiting_entries: self.stars.waiting_entries.load(Relaxed),
            covered_entries: self.stars.covered_entries.load(Relaxed),
        }
    }
}
