//! What others take from a store: a checkpoint for a peer to copy, and the highest ids for a recovery.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hexad_model::{Bucket, Commit, Error, Id, Order, Result, ShardId, TermKind, TermRef};
use hexad_runtime::{Disk, Env, File};

use crate::codec::{Symbols, TermBlock, Text};
use crate::file::{Stream, id_of_term_key};
use crate::manifest::{MANIFEST_FILE, Manifest};
use crate::piece::{Piece, piece_name};
use crate::run::{Run, Runs};
use crate::{Cache, ShardStore, Snapshot};

/// The durable state of a store at one moment. Its files stay readable whatever compaction does. Copy them
/// into a folder, the manifest last, and [`ShardStore::open`] opens it.
pub struct Checkpoint {
    commit: Commit,
    manifest: Vec<u8>,
    /// The name and length of each run, and its file.
    runs: Vec<(String, u64, Arc<File>)>,
}

impl Checkpoint {
    /// What is left of the damaged store in `dir`, for a peer to [repair](crate::DamagedStore) its own with. This blocks.
    pub fn of_damaged(disk: &Disk, dir: &str, shard: ShardId) -> Result<Self> {
        let manifest = Manifest::expect_of_shard(Manifest::read_either_copy(disk, dir)?, dir, shard)?;
        let open = |name: String| {
            let file = disk.open(format!("{dir}/{name}")).ok()?;
            Some((name, file.len().ok()?, Arc::new(file)))
        };
        let runs = manifest.runs.iter().filter_map(|name| open(piece_name(name.number))).collect();
        Ok(Self { commit: manifest.durable, manifest: manifest.encode(), runs })
    }

    pub fn commit(&self) -> Commit {
        self.commit
    }

    /// Names and lengths. [`MANIFEST_FILE`] is the last.
    pub fn files(&self) -> Vec<(String, u64)> {
        let runs = self.runs.iter().map(|(name, len, _)| (name.clone(), *len));
        runs.chain([(MANIFEST_FILE.to_owned(), self.manifest.len() as u64)]).collect()
    }

    /// Reads a whole file, and checks every checksum in it. This blocks.
    pub fn verify(&self, name: &str) -> Result<()> {
        let run = self.runs.iter().find(|run| run.0 == name);
        run.map_or(Ok(()), |(_, _, file)| crate::file::verify_open_file(file, usize::MAX))
    }

    /// Up to `len` bytes, fewer at the end of the file. They are not checked here: the receiver scrubs its copy.
    pub fn read_at(&self, name: &str, offset: u64, len: usize) -> Result<Vec<u8>> {
        if name == MANIFEST_FILE {
            return Ok(self.manifest.iter().skip(offset as usize).take(len).copied().collect());
        }
        let run = self.runs.iter().find(|run| run.0 == name);
        let (_, file_len, file) =
            run.ok_or_else(|| Error::Invalid(format!("the checkpoint has no file {name}")))?;
        let mut bytes = vec![0; file_len.saturating_sub(offset).min(len as u64) as usize];
        file.read_at(offset, &mut bytes)?;
        Ok(bytes)
    }
}

/// Moves to the folder `to` those files of a copy in `from` that it needs too, whole or not. Both have the manifests of their
/// checkpoints. Those may be of different replicas, so a file is known by its checksum and not by its name. This blocks.
pub fn take_over_copied_files(disk: &Disk, from: &str, to: &str) -> Result<()> {
    let (Some(old), Some(new)) = (Manifest::read(disk, from)?, Manifest::read(disk, to)?) else {
        return Ok(());
    };
    let copied = BTreeSet::from_iter(disk.list(from)?);
    let names = old.runs.iter().map(|piece| (piece.checksum, piece_name(piece.number)));
    let mut by_checksum = BTreeMap::from_iter(names.filter(|(_, name)| copied.contains(name)));
    for piece in &new.runs {
        if let Some(name) = by_checksum.remove(&piece.checksum) {
            disk.rename(format!("{from}/{name}"), format!("{to}/{}", piece_name(piece.number)))?;
        }
    }
    Ok(())
}

/// A copy of only some lists of a checkpoint. Each is an ordering, or with `None` the dictionary.
pub struct PartialCopy {
    dir: String,
    manifest: Manifest,
}

impl PartialCopy {
    /// `dir` must have the checkpoint's manifest. This blocks.
    pub fn begin(disk: &Disk, dir: String, shard: ShardId, lists: &[Option<Order>]) -> Result<Self> {
        let mut manifest = Manifest::expect_of_shard(Manifest::read(disk, &dir)?, &dir, shard)?;
        manifest.runs.retain(|name| lists.contains(&name.order));
        Ok(Self { dir, manifest })
    }

    /// The other files that the folder needs.
    pub fn files(&self) -> BTreeSet<String> {
        self.manifest.runs.iter().map(|name| piece_name(name.number)).collect()
    }

    /// The other lists are empty in it. This blocks.
    pub fn open(self, env: &Env, cache: &Cache, at: Commit) -> Result<Snapshot> {
        let runs = self.manifest.open_runs(&env.disk, &self.dir, cache)?;
        ShardStore::with_runs(env, &self.dir, self.manifest, runs, cache).snapshot(at)
    }
}

impl ShardStore {
    pub fn checkpoint(&self) -> Checkpoint {
        let on_disk = self.on_disk.lock();
        let listed = |it: Piece| (piece_name(it.number()), it.file().bytes, it.file().file.clone());
        Checkpoint {
            commit: on_disk.manifest.durable,
            manifest: on_disk.manifest.encode(),
            runs: on_disk.runs.pieces().map(listed).collect(),
        }
    }

    /// The highest id of each kind and bucket on the disk, for a cluster that has lost its log's counters. It
    /// reads the whole dictionary.
    pub fn highest_ids(&self, listed_by: ListedIds) -> Result<Vec<Id>> {
        highest_ids(&self.layers().runs, listed_by)
    }
}

/// The ids that a blank node's label lists. They stay in use there even after a purge has erased their terms.
pub type ListedIds = fn(TermRef<'_>) -> Vec<Id>;

/// As [`ShardStore::highest_ids`], for the run in one file. A run of an ordering has none. This blocks.
pub fn highest_ids_in(file: File, cache: &Cache, listed_by: ListedIds) -> Result<Vec<Id>> {
    highest_ids(&Runs::from_iter(Run::of(Piece::of_file(file, 0, 0, None, cache)?)), listed_by)
}

/// The graphs of the quads in one file of a bulk load, unless they are too many to list. Only SPO has any. This blocks.
pub fn graphs_in(file: File, cache: &Cache) -> Result<Option<Vec<Id>>> {
    Ok(match Piece::of_file(file, 0, 0, None, cache)? {
        Piece::Index(piece) if piece.order == hexad_model::Order::Spo => {
            piece.summary.graphs.as_ref().map(|graphs| graphs.iter().map(|&(graph, _)| graph).collect())
        }
        _ => Some(Vec::new()),
    })
}

/// The highest id of each kind and bucket in the dictionary of `runs`.
fn highest_ids(runs: &Runs, listed_by: ListedIds) -> Result<Vec<Id>> {
    let mut highest = HighestIds::default();
    for piece in runs.dictionary_pieces() {
        let mut terms = Stream::<TermBlock>::new();
        while terms.advance(&piece.terms)?
            && let Some((block, symbols)) = terms.block(&piece.terms)?
        {
            highest.note_block(block, symbols, listed_by)?;
        }
    }
    Ok(highest.into_vec())
}

/// The highest id of each kind and bucket so far.
#[derive(Default)]
pub(crate) struct HighestIds(BTreeMap<(u64, Bucket), Id>);

impl HighestIds {
    pub fn note(&mut self, id: Id) {
        let known = self.0.entry((id.tag(), id.bucket())).or_insert(id);
        *known = id.max(*known);
    }

    pub fn note_term(&mut self, id: Id, term: TermRef<'_>, listed_by: ListedIds) {
        listed_by(term).into_iter().chain([id]).for_each(|id| self.note(id));
    }

    /// It reads the text of blank nodes only.
    pub fn note_block(&mut self, block: &TermBlock, symbols: &Symbols, listed_by: ListedIds) -> Result<()> {
        let mut text = Text::default();
        for index in 0..block.len() {
            let id = id_of_term_key(block.key(index));
            if id.kind() == Some(TermKind::Blank) {
                text.clear();
                block.read(block.locate(index), symbols, &mut text)?;
                self.note_term(id, TermRef::from_encoded(text.as_str()?), listed_by);
            } else {
                self.note(id);
            }
        }
        Ok(())
    }

    pub fn into_vec(self) -> Vec<Id> {
        self.0.into_values().collect()
    }
}
